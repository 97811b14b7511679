//! What an operator is told about held changes, stale switches and wrong clocks.

use std::fmt;

use hopcheck_model::{Name, Network, Position, Seq, SwitchId};
use serde::{Deserialize, Serialize};

use crate::Trust;

/// The change that a held change waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub switch: SwitchId,
    pub seq: Seq,
}

impl Wait {
    /// For people: "waits for tor1 seq 7".
    pub fn describe(&self, network: &Network) -> String {
        format!("waits for {} seq {}", network.switch_name(self.switch), self.seq)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// How many switches report their progress.
    pub sources: usize,
    /// Furthest behind first.
    pub stale: Vec<StaleSwitch>,
    pub trusted: Vec<TrustedSwitch>,
    pub wrong_clocks: Vec<WrongClock>,
    pub rewind_us: u64,
    pub held_count: usize,
    /// The first few held changes of each switch.
    pub held: Vec<HeldChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleSwitch {
    pub switch: Name,
    /// How long ago its tables were last known. `None` if it hasn't reported to a new leader.
    pub behind_us: Option<u64>,
}

/// Where the cluster's time stands between the nodes' clocks and the sources'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterTime {
    /// How far most sources are ahead of the nodes. The time is theirs.
    pub lead_us: u64,
    /// How far the nodes' clocks were set back, or forward if it is negative, without the time following.
    #[serde(default)]
    pub kept_us: i64,
    /// How far nearly all sources are behind, if that makes them stale.
    pub lag_us: u64,
    /// Most sources neither measure their clocks nor have been abreast, so a lag may be the clocks' fault.
    pub may_be_fast: bool,
}

/// A step whose past has yet to be judged again, or whose suspicion is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenCase {
    pub position: Position,
    /// How long ago it took that position.
    pub age_us: u64,
}

/// A switch that an administrator has retired, or vouches for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustedSwitch {
    pub switch: Name,
    pub trust: Trust,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongClock {
    pub switch: Name,
    pub fault: ClockFault,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClockFault {
    Ahead {
        by_us: u64,
    },
    /// By more than the rewind window. A report that was on its way that long looks the same.
    Behind {
        by_us: u64,
    },
    SteppedBack {
        by_us: u64,
    },
}

impl fmt::Display for ClockFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |us: u64| us as f64 / 1e6;
        match *self {
            Self::Ahead { by_us } => write!(f, "is {:.3} s ahead", seconds(by_us)),
            Self::Behind { by_us } => write!(f, "is {:.3} s behind", seconds(by_us)),
            Self::SteppedBack { by_us } => write!(f, "stepped back by {:.3} s", seconds(by_us)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldChange {
    pub switch: Name,
    pub seq: Seq,
    pub waits_for_switch: Name,
    pub waits_for_seq: Seq,
}
