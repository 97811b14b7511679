//! The space of destinations, and the parts of it that shards own.

use crate::{Family, Header, Match, Prefix, VrfId};
use serde::{Deserialize, Serialize};

/// A point in the one order of all destinations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub vrf: VrfId,
    pub family: Family,
    pub dst: u128,
}

impl Key {
    pub const MIN: Key = Key { vrf: VrfId(0), family: Family::V4, dst: 0 };
    pub const MAX: Key = Key { vrf: VrfId(u32::MAX), family: Family::V6, dst: u128::MAX };

    /// The first key of a prefix. Ranges are cut only at such keys, so none splits an IPv4 address.
    #[inline]
    pub fn first_of(vrf: VrfId, prefix: Prefix) -> Key {
        Key { vrf, family: prefix.family(), dst: prefix.bits() }
    }

    pub fn of(header: &Header) -> Key {
        Key { vrf: header.vrf, family: header.family, dst: header.dst }
    }

    pub fn previous(self) -> Option<Key> {
        let dst = self.dst.wrapping_sub(1);
        Some(match self.family {
            _ if self.dst > 0 => Key { dst, ..self },
            Family::V6 => Key { family: Family::V4, dst, ..self },
            Family::V4 => Key { vrf: VrfId(self.vrf.0.checked_sub(1)?), family: Family::V6, dst },
        })
    }

    pub fn next(self) -> Option<Key> {
        let dst = self.dst.wrapping_add(1);
        Some(match self.family {
            _ if dst > 0 => Key { dst, ..self },
            Family::V4 => Key { family: Family::V6, dst, ..self },
            Family::V6 => Key { vrf: VrfId(self.vrf.0.checked_add(1)?), family: Family::V4, dst },
        })
    }
}

/// The keys from `first` to `last`, both included. It is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Key,
    pub last: Key,
}

impl KeyRange {
    pub const ALL: KeyRange = KeyRange { first: Key::MIN, last: Key::MAX };

    #[inline]
    pub fn of(vrf: VrfId, prefix: Prefix) -> KeyRange {
        let first = Key::first_of(vrf, prefix);
        KeyRange { first, last: Key { dst: prefix.last(), ..first } }
    }

    /// All keys, in ranges that begin at the given keys.
    pub fn cut_at(cuts: impl IntoIterator<Item = Key>) -> Vec<KeyRange> {
        let mut firsts: Vec<Key> = cuts.into_iter().chain([Key::MIN]).collect();
        firsts.sort_unstable();
        firsts.dedup();
        let lasts = firsts[1..].iter().filter_map(|key| key.previous()).chain([Key::MAX]);
        firsts.iter().zip(lasts).map(|(&first, last)| KeyRange { first, last }).collect()
    }

    pub fn holds(&self, key: Key) -> bool {
        self.first <= key && key <= self.last
    }

    pub fn covers(&self, other: &KeyRange) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    #[inline]
    pub fn intersection(&self, other: &KeyRange) -> Option<KeyRange> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(KeyRange { first, last })
    }
}

/// A set of keys, as sorted ranges that neither overlap nor adjoin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope(Vec<KeyRange>);

impl Scope {
    pub fn everything() -> Scope {
        KeyRange::ALL.into()
    }

    pub fn ranges(&self) -> &[KeyRange] {
        &self.0
    }

    /// The scope's parts that lie in `range`.
    #[inline]
    pub fn within(&self, range: KeyRange) -> impl Iterator<Item = KeyRange> {
        let start = self.0.partition_point(|own| own.last < range.first);
        self.0[start..].iter().map_while(move |own| own.intersection(&range))
    }

    pub fn holds(&self, key: Key) -> bool {
        self.within(KeyRange { first: key, last: key }).next().is_some()
    }

    /// Whether a route for this prefix can act on a header in the scope.
    #[inline]
    pub fn touches(&self, vrf: VrfId, prefix: Prefix) -> bool {
        self.within(KeyRange::of(vrf, prefix)).next().is_some()
    }

    /// Whether all of the prefix is in the scope.
    pub fn covers(&self, vrf: VrfId, prefix: Prefix) -> bool {
        let range = KeyRange::of(vrf, prefix);
        self.within(range).next() == Some(range)
    }

    /// The part for which a shard keeps filters, in a network with this many VRFs.
    ///
    /// The last shard also has the VRFs that are yet to come, on which every filter that names no VRF would
    /// act. It does without those until one comes, unless it has a whole VRF already.
    pub fn for_filters(&self, vrf_slots: usize) -> Scope {
        let last = VrfId(vrf_slots.saturating_sub(1) as u32);
        if !self.holds(Key::MAX) || Family::ALL.iter().all(|&it| self.covers(last, Prefix::all(it)))
        {
            return self.clone();
        }
        let KeyRange { last, .. } = KeyRange::of(last, Prefix::all(Family::V6));
        self.within(KeyRange { first: Key::MIN, last }).collect()
    }

    /// Whether a header of the scope may match, in any VRF that there is or may come to be.
    pub fn can_match(&self, matching: &Match) -> bool {
        let families = Family::ALL
            .into_iter()
            .filter(|&family| matching.family().is_none_or(|own| own == family));
        let prefixes =
            families.map(|family| matching.dst.map_or(Prefix::all(family), |dst| dst.enclosing()));
        let meets = |range: &KeyRange| {
            // If a range has a third VRF, it has the whole of its second.
            let (first, last) =
                (range.first.vrf.0, range.last.vrf.0.min(range.first.vrf.0.saturating_add(1)));
            let mut vrfs = matching.vrf.map_or(first..=last, |vrf| vrf.0..=vrf.0);
            vrfs.any(|vrf| {
                let mut prefixes = prefixes.clone();
                prefixes.any(|it| range.intersection(&KeyRange::of(VrfId(vrf), it)).is_some())
            })
        };
        self.ranges().iter().any(meets)
    }
}

impl From<KeyRange> for Scope {
    fn from(range: KeyRange) -> Scope {
        Scope(vec![range])
    }
}

impl FromIterator<KeyRange> for Scope {
    fn from_iter<I: IntoIterator<Item = KeyRange>>(ranges: I) -> Scope {
        let mut ranges: Vec<KeyRange> = ranges.into_iter().collect();
        ranges.sort_unstable();
        ranges.dedup_by(|later, kept| {
            let joins = kept.last.next().is_none_or(|after| later.first <= after);
            if joins {
                kept.last = kept.last.max(later.last);
            }
            joins
        });
        Scope(ranges)
    }
}
