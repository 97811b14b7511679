//! The state of a cluster as its leader sees it. As JSON, this is what `hopcheck status` prints.

use hopcheck_model::{Name, Position, Seq};
use hopcheck_order::{ClusterTime, OpenCase, StaleSwitch, TrustedSwitch, WrongClock};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub leader: String,
    pub term: u64,
    /// The number of the format that nodes send and store in.
    #[serde(default)]
    pub format: u32,
    /// When the log was founded, which tells a cluster from an earlier one at the same address.
    #[serde(default)]
    pub founded_us: u64,
    /// Each restore or recovery that the log has come through, the oldest first.
    #[serde(default)]
    pub restores: Vec<crate::Restore>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_branch: Option<crate::LostBranch>,
    /// The last position that is acknowledged.
    pub position: Position,
    /// Every verdict through this position is on disk, or is `owed`.
    pub stored: Position,
    /// `None` if none is.
    #[serde(default)]
    pub owed: Option<OwedStatus>,
    /// The oldest position whose verdict and cut can still be had.
    pub retained_from: Position,
    /// Whether `max_mib` has left less history than the retention's other settings ask for.
    #[serde(default)]
    pub history_cut_short: bool,
    /// How many acknowledged steps have no verdict yet.
    pub lag: u64,
    pub base: BaseStatus,
    /// Whether there is a base, and every shard has a replica that has caught up.
    pub ready: bool,
    /// Whether every log node that votes is caught up, and every shard has all its replicas, caught
    /// up, and none is being moved.
    pub redundant: bool,
    /// Summed over the shards. A rule that covers several counts in each.
    pub rules: u64,
    pub classes: u64,
    /// How many switches have rules that the model can't express.
    #[serde(default)]
    pub unmodelled_switches: u64,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
    /// Summed over the replicas that there are now, each since it was built.
    #[serde(default)]
    pub decided: Vec<Decided>,
    /// How many changes are held. `held` lists the first thousand.
    pub held_count: u64,
    pub held: Vec<HeldStatus>,
    /// How many changes were waited for, and then neither confirmed nor undone in time. `overdue` lists
    /// the first thousand, each by its switch and `seq`.
    #[serde(default)]
    pub overdue_count: u64,
    #[serde(default)]
    pub overdue: Vec<(Name, Seq)>,
    /// How many switches report their progress.
    pub sources: u64,
    /// The sources that are too far behind to be waited for, furthest first.
    pub stale: Vec<StaleSwitch>,
    /// The switches that an administrator has retired, or vouches for.
    pub trusted: Vec<TrustedSwitch>,
    /// Those that an administrator says need no agent.
    #[serde(default)]
    pub agentless: Vec<TrustedSwitch>,
    pub wrong_clocks: Vec<WrongClock>,
    #[serde(default)]
    pub time: ClusterTime,
    /// How far back a late report has the past judged again.
    #[serde(default)]
    pub rewind_us: u64,
    /// Late reports for which the past has yet to be judged again.
    pub late_reports: u64,
    /// How often, under this leader, a change's past couldn't be judged in full.
    pub crowded_changes: u64,
    /// Changes with a suspected fault that has yet to be confirmed or withdrawn.
    pub suspicions: u64,
    /// The first of the changes that are under review.
    #[serde(default)]
    pub oldest_case: Option<OpenCase>,
    /// The switches whose tables aren't known, past which the gate lets nothing.
    pub blind_spots: Vec<BlindSpot>,
    /// How many faults the tracker has open. It may be some seconds behind. `None` until the base has
    /// been audited.
    pub open_faults: Option<u64>,
    /// More may stand, which only an audit would find.
    #[serde(default)]
    pub faults_may_be_missing: bool,
    /// Where alerts go, in the order of the settings, and then former ones. None if alerts are off.
    #[serde(default)]
    pub webhooks: Vec<WebhookStatus>,
}

/// The steps that have had no verdict for over a second, and that `watch` has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwedStatus {
    pub steps: u64,
    pub first: Position,
    /// How long ago that one was recorded.
    pub age_us: u64,
    /// When all should be settled, at the pace of the last half minute. `None` unless their number is falling.
    pub done_in_us: Option<u64>,
}

impl Status {
    /// The log that its positions are of.
    pub fn ancestry(&self) -> crate::Ancestry {
        crate::Ancestry { founded_us: self.founded_us, restores: self.restores.clone() }
    }

    pub fn has_failing_webhook(&self) -> bool {
        self.webhooks.iter().any(|it| !it.former && it.failure.is_some())
    }

    /// Releases up to 0.4.0 took changes without a base, and such a cluster has started with no rules.
    pub fn has_base(&self) -> bool {
        self.base == BaseStatus::Loaded || self.position > Position(0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BaseStatus {
    #[default]
    Empty,
    Loading,
    Loaded,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    /// `log`, `verifier` or `gateway`.
    pub role: String,
    pub address: Option<String>,
    /// Whether the leader hears from it.
    pub up: bool,
    pub caught_up: bool,
    /// The version that it runs.
    #[serde(default)]
    pub release: Option<String>,
    #[serde(default)]
    pub newest_format: Option<u32>,
    /// Resident memory, of the leader and of verifiers.
    pub memory_bytes: Option<u64>,
    /// How far its clock is ahead of most machines', if it is off by more than the clock error.
    #[serde(default)]
    pub clock_ahead_us: Option<i64>,
    /// Anything else that an operator should know.
    pub note: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub id: u64,
    /// The first and last destination, each as `VRF ADDRESS`, or `start` and `end`.
    pub first: String,
    pub last: String,
    /// `serving`; `building`, to take over from others; or `retiring`, once others have.
    pub state: String,
    pub rules: u64,
    pub classes: u64,
    pub replicas: Vec<ReplicaStatus>,
    /// Of the last five to ten minutes, slowest first.
    #[serde(default)]
    pub slowest: Vec<SlowStep>,
}

/// The steps that one method decided.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decided {
    pub method: String,
    pub steps: u64,
    pub seconds: f64,
}

/// A step that one replica took long to judge, and the sizes that say why.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowStep {
    /// Of its first change. An edit of the network or of the intents may have none.
    pub switch: Option<Name>,
    pub seq: Option<Seq>,
    /// `None` for the gate and for dry runs, which judge a step before it has one.
    pub position: Option<Position>,
    pub took_us: u64,
    pub age_s: u64,
    pub method: String,
    /// Those that were looked at one by one.
    pub classes: u64,
}

impl SlowStep {
    /// For each shard.
    pub const KEPT: usize = 5;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub verifier: String,
    pub caught_up: bool,
    /// How many positions it is behind. `None` while it is being built or can't be reached.
    pub lag: Option<u64>,
    /// The share of one core that it has lately used.
    pub load: f32,
}

/// It lacks the URL, which only an administrator may see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebhookStatus {
    /// Why the last post or probe failed, and for how long they have.
    pub failure: Option<String>,
    pub failing_s: u64,
    /// How many alerts' beginnings and ends it has yet to take.
    pub unsent: u64,
    /// It is no longer in the settings, and has yet to hear that its alerts are over.
    pub former: bool,
    /// It has yet to take a post, so its URL may be wrong although nothing fails.
    #[serde(default)]
    pub unproved: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldStatus {
    pub switch: Name,
    pub seq: Seq,
    pub waits_for: Vec<(Name, Seq)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindSpot {
    pub switch: Name,
    /// For people.
    pub why: String,
    pub cause: BlindCause,
    /// In Unix time.
    pub since_us: u64,
    /// Up to when its source has reported, if it has. Only the leader's own alerts get this.
    #[serde(skip)]
    pub known_us: Option<u64>,
    /// It is only stale, and by no more than its source means to be. Likewise.
    #[serde(skip)]
    pub keeps_its_lag: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlindCause {
    /// A report was refused, and has left a gap.
    #[default]
    Refused,
    /// A report was refused because another change has its `seq`.
    Clash,
    /// It hasn't resynced since the log was restored or recovered.
    Restored,
    Held,
    Stale,
    /// The cluster has agents, and this switch has never had one.
    NoAgent,
}

/// Nodes send a status as JSON, so that a release can add a field with no new format.
pub(crate) mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    use super::Status;

    pub fn serialize<S: Serializer>(status: &Status, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(status).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Box<Status>, D::Error> {
        serde_json::from_str(<&str>::deserialize(from)?).map_err(de::Error::custom)
    }
}
