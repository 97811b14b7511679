//! Requests, each on a link of its own, so that a slow reader holds up nothing but its own reply.
//!
//! The caller sends one [`Request`]. The leader sends [`Reply::Network`], then the replies that the
//! request calls for, then [`Reply::Done`] or [`Reply::Failed`]. If the link ends before either,
//! leadership has moved, and the caller asks again.

use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{
    Fault, Intent, Judgement, Meta, Network, Notice, Op, Position, Seq, SwitchId,
};
use serde::{Deserialize, Serialize};

use super::{GateMode, Status};

pub const REQUEST_SERVICE: &str = "request";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Gets [`Reply::Status`].
    Status,
    /// Gets [`Reply::Cut`], at the latest position if none is named.
    Cut(Option<Position>),
    /// Gets [`Reply::Watching`], and then [`Reply::Verdicts`] and [`Reply::Late`] in position
    /// order. Both bounds are inclusive. With no `from`, it starts with whatever comes next.
    Watch {
        from: Option<Position>,
        until: Option<Position>,
    },
    /// Gets [`Reply::Faults`].
    Audit,
    /// Gets [`Reply::Tables`] and then any number of [`Reply::Rules`]: for one switch or all, at
    /// the latest position if none is named.
    Tables {
        switch: Option<hopcheck_model::Name>,
        at: Option<Position>,
        within: Vec<super::Destination>,
    },
    /// Replaces the base of a cluster that has no changes, if it starts with chunk 0. `id` is random,
    /// and the same when one load is taken up again. Gets [`Reply::Loaded`] at once, and again as
    /// the link's chunks become durable. `Done` follows [`Load::Finish`] once the cluster can judge changes.
    Load {
        id: u64,
    },
    /// Moves every replica off a verifier, and is done when the verifier can be stopped.
    Retire {
        verifier: String,
        /// The same in each copy of one call.
        attempt: u64,
    },
    /// Gets [`Reply::Verdicts`] if the step is recorded, and otherwise [`Reply::NotRecorded`].
    Edit(EditFile),
    /// Gets [`Reply::Inverse`].
    Inverse {
        switch: hopcheck_model::Name,
        seq: Seq,
    },
    /// Gets [`Reply::Changes`].
    Changes {
        switch: hopcheck_model::Name,
        after: Option<Seq>,
    },
    Inquire(super::Inquiry),
    /// Is answered like [`Request::Edit`].
    Undo(Undo, UndoTerms),
    /// Has the cluster use at least this format, if every node knows it.
    RaiseFormat(u32),
}

impl Request {
    /// Whether it can leave something in the log.
    pub fn may_alter(&self) -> bool {
        use super::Inquiry::{Alerts, Declare, Trust, Waivers};
        match self {
            Self::Edit(file) => file.mode != Some(GateMode::DryRun),
            Self::Load { .. } | Self::Retire { .. } | Self::Undo(..) | Self::RaiseFormat(_) => true,
            Self::Inquire(it) => {
                matches!(it, Declare { .. } | Waivers(Some(_)) | Alerts(Some(_)) | Trust(_))
            }
            _ => false,
        }
    }
}

/// What follows [`Request::Load`]. Chunks may be sent without waiting for replies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Load {
    /// [`Rules`](hopcheck_model::rules::Rules) in postcard. Chunks count from 0, and one sent again must be the same.
    Chunk {
        index: u64,
        rules: Bytes,
        /// None of its lines was malformed. Otherwise the load can't be finished.
        is_whole: bool,
    },
    Finish {
        chunks: u64,
    },
    /// Drops the chunks so far. Changes are refused until another load finishes.
    Abort {
        chunks: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// Asking again won't help. The text is for the user.
    Failed(String),
    /// Names the ids in the replies that follow.
    Network(#[serde(with = "super::packed")] Arc<Network>),
    Status(#[serde(with = "super::status::as_json")] Box<Status>),
    /// Switches that are at 0 are left out.
    Cut {
        position: Position,
        seqs: Vec<(SwitchId, Seq)>,
    },
    /// Where the watch starts: its own `from`, or the oldest position retained. One with no `from`
    /// starts at the latest, where notices may yet come, and is to `skip` the entries so far.
    Watching {
        from: Position,
        skip: u64,
        log: super::Ancestry,
        /// From the oldest cut that can be had to the latest.
        retained: std::ops::RangeInclusive<Position>,
    },
    Verdicts(#[serde(with = "super::shared::watched")] Vec<Watched>),
    Late(Notice),
    /// Verdicts that were owed, which stand after the verdict at this position.
    Settled(Position, #[serde(with = "super::shared::watched")] Vec<Watched>),
    Faults {
        position: Position,
        faults: Vec<Fault>,
    },
    /// The network, intents and cut that go with the rules to come.
    Tables {
        position: Position,
        network: Arc<Network>,
        intents: Arc<[Intent]>,
    },
    /// To be applied in order. A switch may come more than once.
    Rules(Vec<(SwitchId, Vec<Op>)>),
    /// How many chunks of the load are durable.
    Loaded {
        chunks: u64,
    },
    NotRecorded(Box<hopcheck_model::Verdict>),
    /// The switch's next change, which takes the named one back. It leaves alone the keys that later
    /// changes have altered, which `overtaken` counts.
    Inverse {
        change: Box<hopcheck_model::Change>,
        overtaken: u64,
    },
    /// The switch's last `seq`, and its changes after the one named, if they can all be had.
    Changes {
        last: Seq,
        changes: Option<Vec<hopcheck_model::Change>>,
        /// The last agent's resync among them, even if they can't be had, and the name that it gives.
        claim: Option<(Seq, Option<hopcheck_model::Name>)>,
    },
    /// Each is one JSON object.
    Lines(Vec<String>),
    /// Comes ahead of the verdict of a gated edit that is sent again, and is that verdict's `detail`.
    Undone(String),
    /// This comes ahead of [`Reply::Changes`]: the switch's pending changes, if any, whose
    /// senders have waited for them and still have time.
    Awaited(Vec<Seq>),
    /// Likewise, its pending inverses.
    Rollbacks(Vec<Seq>),
    /// Likewise, if one of the changes writes a route for an address that a rewrite gives packets.
    RewrittenInto,
}

/// The final verdict of one change, or of a step that belongs to no switch. The changes of an
/// atomic step share a position, and come in the same reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    pub position: Position,
    pub change: Option<(SwitchId, Seq)>,
    pub meta: Option<Meta>,
    /// `None` is safe. The changes of a step share it.
    pub judgement: Option<Arc<Judgement>>,
    pub unchecked: bool,
    pub sets_intents: bool,
}

/// A recorded change, whose inverse is to be recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undo {
    pub switch: hopcheck_model::Name,
    pub seq: Seq,
    /// As in an [`EditFile`].
    pub attempt: u64,
    pub sender: Option<hopcheck_model::Name>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UndoTerms {
    /// Its sender may declare blanket local prefixes.
    pub may_expect_anything: bool,
    /// Its sender says so of the change. That counts only from the change's own sender.
    pub is_not_installed: bool,
    /// As in the inverse.
    pub will_confirm: bool,
}

/// A file of topology edits, perhaps with changes among them, which is one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EditFile {
    /// `None` records it whatever its verdict.
    pub mode: Option<GateMode>,
    /// As in a [`Gate`](super::Gate).
    pub attempt: u64,
    /// Each with its line number. The leader parses them, since only its network is sure to be the
    /// latest.
    pub lines: Vec<(u64, Bytes)>,
    pub sender: Option<hopcheck_model::Name>,
    /// Replaces the set of intents.
    pub intents: Option<Arc<[hopcheck_model::Intent]>>,
}
