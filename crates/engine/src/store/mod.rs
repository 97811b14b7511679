//! The tables, stored compactly, on both sides of the step being judged.
//!
//! Nothing here knows about paths or findings.

mod acl;
mod actions;
mod config;
mod dest;
mod doors;
mod filters;
mod followed;
mod index;
mod inverse;
mod leaves;
mod outdated;
mod plane;
mod pool;
mod prefixed;
mod ranked;
mod rewire;
mod rewrites;
mod routes;
mod rows;
mod rules;
mod search;
mod slab;
mod stacks;
mod write;

pub(crate) use acl::{Acl, steers};
pub(crate) use actions::{ActionId, Actions};
pub(crate) use config::Config;
pub(crate) use dest::Dest;
pub(crate) use doors::{Door, Doors, Doorway};
pub(crate) use filters::Filters;
pub(crate) use index::Index;
pub(crate) use leaves::{Cell, LeafId};
pub(crate) use plane::{FilterEdit, GroupEdit, Plane, RouteEdit, Side, Sided, View};
pub(crate) use prefixed::ByPrefix;
pub(crate) use rewrites::{Rewrites, end_of, is_mark, only_tunnels, reads_dscp};
pub(crate) use routes::{ClassId, Routes, Trunk, TrunkId};
pub(crate) use rows::RowId;
pub(crate) use rules::{Rule, Rules, ones};
pub(crate) use search::count_while;
pub(crate) use slab::{Slab, make_room};
pub(crate) use stacks::{Stack, StackId, Stacks};
pub(crate) use write::Closed;
