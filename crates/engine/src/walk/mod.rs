//! The exact core: what happens to every header of one class, on one side of a step.
//!
//! It takes no shortcuts and draws no verdicts. From the bottom up:
//!
//! - a [`Class`] says which route acts at each switch;
//! - a [`Walker`] turns filter lists into sets of headers, and actions into next doors, and caches both;
//! - a [`Graph`] holds all that can be reached from some roots, with a set of headers on each arc,
//!   and carries sets forward and backward along them;
//! - an [`Analysis`] adds each vertex's fate, and derives [`Finding`]s;
//! - a [`Tracer`] follows one header port by port, to make witnesses.
//!
//! Every set is *relative* to its class: it says nothing of the class's own `dst` bits, and may
//! hold anything outside the class's focus. [`Class::pick`] finds a real header in one. Sets last
//! until the step ends, and mean nothing once [`Bdd::exhausted`] is true.

mod analysis;
mod class;
mod cycles;
mod entries;
mod explore;
mod fan;
mod graph;
mod guard;
mod halves;
mod mask;
mod onward;
mod ports;
mod rewrite;
mod spokes;
mod trace;
mod tunnel;
mod twins;
mod union;
mod witness;

use hopcheck_model::Stage;

pub(crate) use analysis::{Analysis, Fate, Finding, State};
pub(crate) use class::Class;
pub(crate) use entries::entry_doors;
pub(crate) use fan::{FanId, Fans, Spoke, Target};
pub(crate) use graph::{Ending, Graph, Spot, Vertex, VertexId};
pub(crate) use guard::{GuardId, Guards};
pub(crate) use mask::{Mask, Masked};
pub(crate) use trace::Tracer;
pub(crate) use tunnel::{Ends, Search, Tunnels};
pub(crate) use twins::Twins;

use crate::chart::Charts;
use crate::sets::Bdd;
use crate::sketch::{Digests, Sketcher};
use crate::store::{Closed, Door, View};
use crate::{Hits, Settings};

/// Scratch space and caches. Emptying it changes no answer.
pub(crate) struct Walker {
    pub bdd: Bdd,
    pub guards: Guards,
    pub fans: Fans,
    pub tunnels: Tunnels,
    pub sketcher: Sketcher,
    pub digests: Digests,
    pub charts: Charts,
    pub hits: Hits,
}

impl Walker {
    pub fn new() -> Self {
        Self {
            bdd: Bdd::new(),
            guards: Guards::new(),
            fans: Fans::new(),
            tunnels: Tunnels::default(),
            sketcher: Sketcher::new(),
            digests: Digests::default(),
            charts: Charts::default(),
            hits: Hits::default(),
        }
    }

    /// What the filters at a door of this stage do within the class.
    #[inline]
    pub fn guard(&mut self, view: View, class: &Class, stage: Stage, door: Door) -> GuardId {
        let config = view.config(door.switch);
        let doors = if stage == Stage::In { &config.arrivals } else { &config.departures };
        doors.ways[door.index as usize]
            .acl
            .as_ref()
            .map_or(GuardId::PERMIT, |acl| self.guards.within(acl, class))
    }

    /// Drops what a closed step made invalid.
    pub fn forget(&mut self, closed: &Closed) {
        self.tunnels.forget();
        self.fans.forget(closed);
    }

    /// Empties the caches that have grown too large. No set, guard or fan may be held across it.
    pub fn tidy(&mut self, settings: &Settings) {
        if self.bdd.exhausted() || self.bdd.node_count() > settings.cache_items / 2 {
            self.bdd.clear();
            self.guards.forget_sets();
        }
        if self.guards.items() > settings.cache_items / 12 {
            self.guards = Guards::new();
        }
        if self.fans.limit_actions(settings.cache_items / 2) {
            self.tunnels.forget();
        }
    }
}
