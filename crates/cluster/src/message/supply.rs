//! How a replica is built and catches up: on a link of its own, from any log node.
//!
//! A log node gives out only what is committed, so one that lags is slow but never wrong. A need
//! comes behind the lineage of the verifier's leader, and a node of another doesn't answer it.

use hopcheck_ledger::{Rules, Setup};
use hopcheck_model::{Position, Scope, SwitchId, Targets};
use serde::{Deserialize, Serialize};

use super::{Assignment, Feed};

pub const SUPPLY_SERVICE: &str = "supply";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Need {
    /// Gets [`Supply::Start`], then [`Supply::Rules`].
    Tables(Assignment),
    /// Gets [`Supply::Feed`], as far as the node has got, for the range and these targets.
    Steps(Assignment, Position, Targets),
    /// Gets [`Supply::Rules`] for these targets, as they were at the position: their routes, and those of
    /// their filters that can't match in the range.
    Mirror(Assignment, Position, Targets),
    /// Like `Tables`, as they were at the position.
    TablesAt(Assignment, Position),
    /// Gets [`Supply::Rules`] with all the routes of these switches, as they were at the position.
    Routes(Assignment, Position, Vec<SwitchId>),
    /// Like `TablesAt`, with the routes that touch this scope in place of the assignment's.
    Within(Assignment, Position, Scope),
}

/// If the link ends before `Done` or `Gone`, try another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Supply {
    /// The node is working on it.
    Wait,
    /// Unless the position was asked for, every verdict through it is stored.
    Start(Position, Setup),
    Rules(Rules),
    Feed(Feed),
    Done,
    /// The steps are no longer retained, so start again from the tables.
    Gone,
}
