//! A prefix in a VRF.

use hopcheck_model::{Family, Key, KeyRange, Match, Prefix, Target, VrfId};

/// Ordered like [`Key`], with each prefix right before those inside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Dest {
    pub vrf: VrfId,
    pub prefix: Prefix,
}

impl Default for Dest {
    fn default() -> Self {
        Self::root(VrfId(0), Family::V4)
    }
}

impl From<Dest> for Target {
    fn from(dest: Dest) -> Self {
        Self { vrf: Some(dest.vrf), dst: dest.prefix }
    }
}

impl Dest {
    pub fn root(vrf: VrfId, family: Family) -> Self {
        Self { vrf, prefix: Prefix::all(family) }
    }

    pub fn host(key: Key) -> Self {
        Self { vrf: key.vrf, prefix: Prefix::host(key.family, key.dst) }
    }

    #[inline]
    pub fn family(self) -> Family {
        self.prefix.family()
    }

    #[inline]
    pub fn is_root(self) -> bool {
        self.prefix.length() == 0
    }

    #[inline]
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
    #[inline]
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

    /// The fewest prefixes that make up a range of this one's addresses, in order.
    pub fn pieces(self, range: KeyRange) -> impl Iterator<Item = Self> {
        let (family, last) = (self.family(), range.last.dst);
        let mut next = Some(range.first.dst);
        std::iter::from_fn(move || {
            let first = next.filter(|&first| first <= last)?;
            let shortest = self.prefix.length().max(128 - first.trailing_zeros() as u8);
            let prefixes = (shortest..=family.width()).map(|it| Prefix::new(family, first, it));
            let prefix = prefixes.into_iter().find(|prefix| prefix.last() <= last)?;
            next = prefix.last().checked_add(1);
            Some(Self { prefix, ..self })
        })
    }
}
