//! Changes and their answers, on a gateway's standing link to the leader.
//!
//! The leader forgets a link's tickets when the link ends, and the gateway sends whatever is
//! unanswered again. A leader that has too much to do stops reading; a gateway must always read.

use std::sync::Arc;

use hopcheck_model::{Change, Network, Position, Verdict};
use hopcheck_order::Progress;
use serde::{Deserialize, Serialize};

pub const GATEWAY_SERVICE: &str = "gateway";

/// A gateway's own number for something that it wants answered.
pub type Ticket = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToLeader {
    /// Records these changes. A repeat gets the answer of the original.
    Submit(crate::Submission),
    /// Asks for [`ToGateway::Barrier`] once everything sent before has been dealt with.
    Barrier(Ticket),
    Gate(Gate),
    /// Drops gated changes that are still held. Recorded changes stay held without their sender.
    Withdraw(Vec<Ticket>),
    Progress(Vec<Progress>),
    /// A report of this switch was malformed, so its tables are no longer known. The refusal comes
    /// back as its answer, once that is logged.
    Malformed(Ticket, hopcheck_model::SwitchId, Box<Verdict>),
    /// Gated changes that are each a step of their own.
    IfSafe(#[serde(with = "super::sent")] Vec<(Ticket, Attempt, Change)>),
}

/// Changes to be judged before they are recorded, if at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gate {
    pub mode: GateMode,
    /// Whether all the changes are one step.
    pub atomic: bool,
    pub attempt: Attempt,
    #[serde(with = "super::sent")]
    pub changes: Vec<(Ticket, Change)>,
}

/// Tells a copy of a gated step from a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Chosen by the client, and the same each time that it sends the submission again.
    pub submission: u64,
    /// The line's id, if the submission's lines are steps of their own.
    pub line: u64,
    /// `submission` stands for a user's key, so a copy may come long after the first was answered.
    pub has_key: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GateMode {
    DryRun,
    IfSafe,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToGateway {
    /// Comes first on every link, and again after each edit.
    Network(#[serde(with = "super::packed")] Arc<Network>),
    /// Different tickets' answers come in any order, even those of one switch.
    Answers(Vec<(Ticket, Answer)>),
    /// `held` are this link's tickets that wait for a `seq` or an `after`.
    Barrier { ticket: Ticket, held: Vec<Ticket> },
    /// The leader is busy, so gather changes for this many microseconds, unless they fill a message.
    Spacing(u64),
    /// Whether a base is loaded. It follows the first network, and comes again when that changes.
    HasBase(bool),
}

/// A ticket gets exactly one final answer, perhaps after `Held` and `Acked`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Not final. It waits for a `seq` or an `after`, as the text says.
    Held(String),
    /// Not final. It is durable. A final answer with a position says so too, and may come alone.
    Acked(Position),
    /// Safe, with nothing to add.
    Safe(Position),
    /// Any other verdict. The gateway adds `meta`.
    Judged(Box<Verdict>),
    Refused(String),
    /// Not final. The gate has given the change this `seq`, which holds if it is then recorded.
    Numbered(hopcheck_model::Seq),
}
