//! Requests about intents, faults and past cuts. They name things as users do, since only the leader
//! can tell what the names meant at a position.

use bytes::Bytes;
use hopcheck_model::{At, Name, Outcome, Position, Prefix};
use serde::{Deserialize, Serialize};

/// Each is answered with [`Reply::Lines`](super::Reply::Lines). Where a position is left out, it is
/// the latest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// A line for each intent.
    Intents,
    /// Replaces the set with a file's, and gets a line for each intent that is already broken.
    Declare {
        attempt: u64,
        /// Whether a file with no intents may remove them all.
        allow_empty: bool,
        file: Bytes,
        sender: Option<Name>,
    },
    Trace {
        /// `None` is the network as it is now.
        of: Option<TraceOf>,
        switch: Name,
        port: Option<Name>,
        header: String,
        most_paths: u32,
    },
    /// From one cut to another, and then on by the lines of `proposed`.
    Diff {
        from: Option<Position>,
        to: Option<Position>,
        proposed: Vec<(u64, Bytes)>,
        within: Vec<Destination>,
    },
    Faults {
        cleared: bool,
        quick: bool,
    },
    Waivers(Option<WaiverOrder>),
    /// The faults that their own changes expected.
    Excuses,
    /// Sets where alerts go, or with `None`, only tells.
    Alerts(Option<(AlertSettings, u64)>),
    /// Posts a trial alert to each webhook.
    TestAlerts,
    History(Search),
    /// Gets one line: the latest position that had been logged by then.
    Locate {
        unix_us: u64,
    },
    /// A line for each of its switches that is then trusted.
    Trust(TrustOrder),
    /// Gets a line with a safe order for these lines, or one for each reason that there is none.
    Plan {
        changes: Vec<(u64, Bytes)>,
        effort: Option<u64>,
    },
    /// A heading, and a line for each switch whose interfaces have changed since this cursor.
    Interfaces {
        after: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub switch: Option<Name>,
    pub prefix: Option<Prefix>,
    pub exact: bool,
    pub results: Vec<Outcome>,
    pub sender: Option<Name>,
    pub from: Option<At>,
    pub until: Option<At>,
    pub turned_down: bool,
    pub limit: u32,
    /// The step to go on from, and how many of its lines earlier pages had.
    pub cursor: Option<(Position, u32)>,
    /// The log that the cursor is of, if it says.
    pub log: Option<super::Ancestry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    /// Empty for every VRF.
    pub vrf: Name,
    pub prefix: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WaiverOrder {
    /// `expect` is one entry of a change's `expect`. A maintenance window has `switches` instead.
    Grant {
        attempt: u64,
        expect: String,
        switches: Vec<String>,
        reason: String,
        seconds: u64,
        sender: Option<Name>,
    },
    /// The waiver's id, and the sender.
    Withdraw(Name, Option<Name>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertSettings {
    /// Empty turns alerts off.
    pub webhook: String,
    /// How long a fault must have stood.
    pub after_ms: u64,
    /// Each is sent every alert too, as the instances of an Alertmanager must be.
    #[serde(default)]
    pub more_webhooks: Vec<String>,
}

impl AlertSettings {
    pub fn urls(&self) -> Vec<String> {
        let first =
            Some(&self.webhook).filter(|it| !it.is_empty() || !self.more_webhooks.is_empty());
        first.into_iter().chain(&self.more_webhooks).cloned().collect()
    }
}

/// An administrator's word that the tables of some switches are as reported.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrustOrder {
    /// The same in each copy of one call.
    pub attempt: u64,
    pub switches: Vec<Name>,
    pub term: TrustTerm,
    pub reason: String,
    pub sender: Option<Name>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrustTerm {
    /// Until they report again.
    Retired,
    Seconds(u64),
    Withdrawn,
    /// They need no agent.
    Agentless,
}

/// Whose tables a trace follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TraceOf {
    Cut(Position),
    /// By its number.
    TurnedDown(Position),
    /// By where it stands.
    LateFinding(Position),
    /// And by how many stand there before it. It needs the second format.
    NthLateFinding(Position, u32),
}
