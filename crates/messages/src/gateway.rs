//! Changes and their answers, on a gateway's standing link to the leader.
//!
//! The leader forgets a link's tickets when the link ends, and the gateway sends whatever is
//! unanswered again. A leader that has too much to do stops reading; a gateway must always read.

use std::sync::Arc;

use hopcheck_model::{Change, Network, Position, Seq, SwitchId, Verdict};
use hopcheck_order::Progress;
use serde::{Deserialize, Serialize};

pub const GATEWAY_SERVICE: &str = "gateway";

/// A gateway's own number for something that it wants answered.
pub type Ticket = u64;

/// Names one sending of one line. The copies that failures make of it have the same, on any gateway,
/// while a line that its sender chooses to send again has another, unless it is under a key.
pub type Sending = u64;

/// A line that has been sent, and the change that it is.
pub type Named = (Ticket, SwitchId, Seq);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToLeader {
    /// Records these changes. A repeat gets the answer of the original.
    Submit(crate::Submission),
    /// Asks for [`ToGateway::Barrier`] once everything sent before has been dealt with.
    Barrier(Ticket),
    Gate(Gate),
    /// Drops gated changes that are still held.
    Withdraw(Vec<Ticket>),
    Progress(Vec<Progress>),
    /// Each refusal comes back as its line's answer, once what it implies is logged.
    Refuse(Vec<Refused>),
    /// Gated changes that are each a step of their own.
    IfSafe(#[serde(with = "super::sent")] Vec<((Ticket, Sending), Attempt, Change)>),
    /// The sender of these reports has gone. They stay held without it, while there is room.
    Abandon(Vec<Named>),
    /// A barrier whose answer says which of these lines are held.
    WhichAreHeld(Ticket, Vec<Named>),
    /// A barrier by whose answer the gateway has heard of every edit that has been acknowledged.
    ConfirmNetwork(Ticket),
    /// Records these changes at one position, or refuses them all.
    SubmitStep(#[serde(with = "super::sent")] Vec<((Ticket, Sending), Change)>, crate::Transit),
    /// Each is answered once, in a [`ToGateway::Installs`].
    Installs(Vec<(Ticket, crate::InstallRequest)>),
}

/// A line that a gateway has found bad.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refused {
    pub ticket: Ticket,
    /// The reports that it is, or may hold pieces of. Their switches' tables are no longer known.
    pub reports: Vec<(hopcheck_model::Name, crate::RefusedReport)>,
    /// Set if a copy of it could pass after an edit of the network or with more rights, or could make
    /// its switch blind again.
    pub sending: Option<Sending>,
    /// Set if it was to be a gated step by itself.
    pub attempt: Option<Attempt>,
    pub verdict: Box<Verdict>,
}

/// Changes to be judged before they are recorded, if at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gate {
    pub mode: GateMode,
    /// Whether all the changes are one step.
    pub atomic: bool,
    pub attempt: Attempt,
    #[serde(with = "super::sent")]
    pub changes: Vec<((Ticket, Sending), Change)>,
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
    Answers(#[serde(with = "super::shared")] Vec<(Ticket, Answer)>),
    /// For [`ToLeader::WhichAreHeld`], `held` has those that wait for a `seq` or an `after`.
    Barrier {
        ticket: Ticket,
        held: Vec<Ticket>,
    },
    /// The leader is busy, so gather changes for this many microseconds, unless they fill a message.
    Spacing(u64),
    /// Whether a base is loaded. It follows the first network, and comes again when that changes.
    HasBase(bool),
    /// Whether so much is held that those who send more of it should be slowed. At first it isn't.
    Crowded(bool),
    Installs(Vec<(Ticket, crate::InstallAnswer)>),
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
    /// Any other verdict. The gateway adds `switch`, `seq` and `meta`, so a step's lines share it.
    Judged(Arc<Verdict>),
    Refused(String),
    /// Not final. The gate has given the change this `seq`, which holds if it is then recorded.
    Numbered(Seq),
    /// Not final. The change is a repeat, and has since been undone. The text is its verdict's `detail`.
    Undone(String),
}
