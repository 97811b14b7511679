//! Rules that a switch has and the model can't express.

use crate::{Interval, Masked, Match, Name, PortSet, Stage, VrfId};
use serde::{Deserialize, Serialize};

/// Declares that a switch does something to these headers that the model can't express. It changes
/// no path, but a verdict that depends on a packet that comes to it is `unknown`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredUnmodelled", into = "StoredUnmodelled")]
pub struct Unmodelled {
    pub id: Name,
    pub matching: Match,
    /// With none, a packet comes to it in every state of the switch, and as a rewrite sends it out.
    pub hook: Option<Hook>,
    /// What the real rule is, for people.
    pub why: String,
}

/// Where an unmodelled rule stands among its switch's other rules.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Hook {
    /// A packet comes to it as it would to such a filter: unless one of higher priority matches.
    Filter { stage: Stage, priority: i64, ports: Option<PortSet> },
    /// A packet comes to it when its route is looked up, unless that route is longer than this.
    Route { length: u8 },
}

/// The bytes of a rule with no hook are those of its id, `Match` and `why`, as logs already hold them.
#[derive(Serialize, Deserialize)]
struct StoredUnmodelled(Name, StoredHead, [Option<Masked>; 2], [Interval; 4], String);

/// The first two variants are written as the `Option` that begins a `Match`.
#[derive(Serialize, Deserialize)]
enum StoredHead {
    AnyVrf,
    Vrf(VrfId),
    Hooked(Option<VrfId>, Hook),
}

impl From<Unmodelled> for StoredUnmodelled {
    fn from(Unmodelled { id, matching, hook, why }: Unmodelled) -> StoredUnmodelled {
        let head = match (matching.vrf, hook) {
            (None, None) => StoredHead::AnyVrf,
            (Some(vrf), None) => StoredHead::Vrf(vrf),
            (vrf, Some(hook)) => StoredHead::Hooked(vrf, hook),
        };
        StoredUnmodelled(id, head, [matching.dst, matching.src], matching.intervals(), why)
    }
}

impl From<StoredUnmodelled> for Unmodelled {
    fn from(
        StoredUnmodelled(id, head, [dst, src], [proto, sport, dport, dscp], why): StoredUnmodelled,
    ) -> Unmodelled {
        let (vrf, hook) = match head {
            StoredHead::AnyVrf => (None, None),
            StoredHead::Vrf(vrf) => (Some(vrf), None),
            StoredHead::Hooked(vrf, hook) => (vrf, Some(hook)),
        };
        Unmodelled { id, matching: Match { vrf, dst, src, proto, sport, dport, dscp }, hook, why }
    }
}
