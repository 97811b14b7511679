//! A prefix in a VRF.

use hopcheck_model::{Family, Key, KeyRange, Match, Prefix, VrfId};

/// Ordered like [`Key`], with each prefix right before those inside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Dest {
    pub vrf: VrfId,
    pub prefix: Prefix,
}

impl Default for Dest {
    fn default() -> Self {
        Self::root(VrfId(0), Family::V4)
    }
}

impl Dest {
    pub fn root(vrf: VrfId, family: Family) -> Self {
        Self { vrf, prefix: Prefix::all(family) }
    }

    pub fn host(key: Key) -> Self {
        Self { vrf: key.vrf, prefix: Prefix::host(key.family, key.dst) }
    }

    pub fn family(self) -> Family {
        self.prefix.family()
    }

    pub fn is_root(self) -> bool {
        self.prefix.length() == 0
    }

    pub fn is_host(self) -> bool {
        self.prefix.length() == self.family().width()
    }

    /// Whether the match's VRF, family and `dst` take in some of it.
    #[inline]
    pub fn is_named_by(self, matching: &Match) -> bool {
        matching.vrf.is_none_or(|vrf| vrf == self.vrf)
            && matching.family().is_none_or(|family| family == self.family())
            && matching.dst.is_none_or(|dst| dst.overlaps(self.prefix.into()))
    }

    /// Whether `other` is this prefix or lies inside it.
    pub fn contains(self, other: Self) -> bool {
        self.vrf == other.vrf && self.prefix.covers(other.prefix)
    }

    pub fn range(self) -> KeyRange {
        KeyRange::of(self.vrf, self.prefix)
    }

    pub fn first(self) -> Key {
        Key::first_of(self.vrf, self.prefix)
    }

    pub fn last(self) -> Key {
        self.range().last
    }
}
