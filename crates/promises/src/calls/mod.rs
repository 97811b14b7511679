//! The second part of a run: set scenes, on a new cluster, in which each call has one right answer.
//!
//! The load's clients use the Rust client, which makes up for a missing answer and drops a call that
//! it has left. Here each call goes to one gateway as it is, and all that comes back is noted. A
//! paused gateway keeps a copy, and delivers it once the state has moved on.

mod check;
mod director;
mod lies;
mod scenes;
mod wire;

pub(crate) use check::check;
pub(crate) use director::Director;
pub(crate) use lies::LIES;
pub(crate) use scenes::play;

use hopcheck_model::{Outcome, Reason, Verdict};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Stands for a call's `attempt`, `sending` and key, which its retries and copies share.
pub type Number = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SceneEntry {
    /// `due` has the right answer of each line.
    Call {
        number: Number,
        ask: Ask,
        due: Vec<DueOutcome>,
        reply: Reply,
    },
    /// The reply to a late copy of the last call with this number.
    Copy(Number, Reply),
    Look(Box<AlterableState>, Since),
    /// All that `watch` gives at the end.
    History(Vec<Verdict>),
}

/// Each change has `"meta": [number, index]`, by which it is known again in `watch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Load,
    Submit { gated: bool, deadline: bool, lines: Vec<Value> },
    Propose { dry_run: bool, atomic: bool, lines: Vec<Value> },
    Edit { gated: bool, edits: Value },
    Undo(String, u64),
    Intents(Vec<Value>),
    Grant(Value),
    Withdraw(String),
    Vouch(String),
    Unvouch(String),
    Webhook(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// Each with its line's index, as they came.
    Verdicts(Vec<(usize, Verdict)>),
    Done(Vec<String>),
    Rejected(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DueOutcome {
    /// And safe.
    Recorded,
    /// In a dry run.
    Safe,
    /// And not recorded.
    Unsafe,
    Refused,
    /// Refused, since it was recorded and has been undone.
    Undone,
    Held,
    Overdue,
    /// An order that has no verdict.
    Done,
    /// No scene has another.
    Other,
}

/// All that a call can alter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlterableState {
    pub position: u64,
    pub network: String,
    pub tables: Vec<String>,
    pub intents: Vec<String>,
    pub waivers: Vec<String>,
    pub trusted: Vec<String>,
    pub blind_spots: Vec<String>,
    pub webhooks: String,
}

/// What has happened since the last look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Since {
    Calls,
    Copies,
    Restart,
    /// Each change of the tables has been undone.
    Undoing,
}

impl Ask {
    /// Empty unless it has a verdict for each.
    fn lines(&self) -> &[Value] {
        match self {
            Ask::Submit { lines, .. } | Ask::Propose { lines, .. } => lines,
            _ => &[],
        }
    }
}

impl Reply {
    fn verdicts(&self) -> &[(usize, Verdict)] {
        match self {
            Reply::Verdicts(verdicts) => verdicts,
            _ => &[],
        }
    }

    /// Each with its line's index, and in their order.
    fn fates(&self) -> Vec<(usize, DueOutcome)> {
        let mut fates: Vec<_> = match self {
            Reply::Verdicts(all) => {
                all.iter().map(|(line, it)| (*line, DueOutcome::of(it))).collect()
            }
            Reply::Done(_) => vec![(0, DueOutcome::Done)],
            Reply::Rejected(_) => vec![(0, DueOutcome::Refused)],
        };
        fates.sort_by_key(|it| it.0);
        fates
    }
}

impl DueOutcome {
    fn of(verdict: &Verdict) -> DueOutcome {
        let is_undone = verdict.reason.as_ref().is_some_and(|it| it.contains("since undone"));
        match (verdict.result, verdict.recorded, verdict.unknown_reason()) {
            (Outcome::Refused, Some(false), _) if is_undone => DueOutcome::Undone,
            (Outcome::Refused, None | Some(false), _) => DueOutcome::Refused,
            (Outcome::Safe, None | Some(true), _) => DueOutcome::Recorded,
            (Outcome::Safe, Some(false), _) => DueOutcome::Safe,
            (Outcome::Unsafe, Some(false), _) => DueOutcome::Unsafe,
            (_, None, Some(Reason::Held)) => DueOutcome::Held,
            (_, None, Some(Reason::Deadline)) => DueOutcome::Overdue,
            _ => DueOutcome::Other,
        }
    }
}
