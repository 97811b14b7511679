//! The union of some steps' footprints, which tells the candidates that must be judged again.

use std::collections::BTreeMap;

use hopcheck_model::{Footprint, Key, KeyRange, Scope};

/// The last key of each range, by its first. Ranges of prefixes nest or are disjoint, and only the
/// outermost are kept.
#[derive(Default)]
pub struct Footprints(BTreeMap<Key, Key>);

impl Footprints {
    pub fn add(&mut self, ranges: impl Iterator<Item = KeyRange>) {
        for range in ranges {
            if !self.covers(range) {
                self.0.extract_if(range.first..=range.last, |_, _| true).for_each(drop);
                self.0.insert(range.first, range.last);
            }
        }
    }

    pub fn meets(&self, mut ranges: impl Iterator<Item = KeyRange>) -> bool {
        !self.0.is_empty()
            && ranges.any(|range| self.last_up_to(range).is_some_and(|it| it.last >= range.first))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn covers(&self, range: KeyRange) -> bool {
        self.last_up_to(range).is_some_and(|known| known.covers(&range))
    }

    /// The parts that lie in a prefix's range.
    pub fn within(&self, range: KeyRange) -> impl Iterator<Item = KeyRange> {
        let whole = self.covers(range).then_some(range);
        let inside = self.0.range(range.first..=range.last).take_while(move |_| whole.is_none());
        inside.map(|(&first, &last)| KeyRange { first, last }).chain(whole)
    }

    pub fn to_scope(&self) -> Scope {
        self.0.iter().map(|(&first, &last)| KeyRange { first, last }).collect()
    }

    fn last_up_to(&self, range: KeyRange) -> Option<KeyRange> {
        self.0.range(..=range.last).next_back().map(|(&first, &last)| KeyRange { first, last })
    }
}

impl FromIterator<KeyRange> for Footprints {
    fn from_iter<I: IntoIterator<Item = KeyRange>>(ranges: I) -> Self {
        let mut all = Self::default();
        all.add(ranges.into_iter());
        all
    }
}

/// Whether the range may be much of a network. It is only a guess at cost.
pub fn is_vast(range: KeyRange) -> bool {
    const LONGEST_PREFIX: u32 = 8;
    (range.first.dst ^ range.last.dst).leading_zeros() <= LONGEST_PREFIX
}

pub fn ranges(footprint: &Footprint) -> impl Iterator<Item = KeyRange> {
    let (all, routes) = match footprint {
        Footprint::Everything => (Some(KeyRange::ALL), &[][..]),
        Footprint::Routes(routes) => (None, &routes[..]),
    };
    all.into_iter().chain(routes.iter().map(|&(vrf, prefix)| KeyRange::of(vrf, prefix)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopcheck_model::VrfId;

    fn route(dst: &str) -> Footprint {
        Footprint::Routes([(VrfId(0), dst.parse().unwrap())].into())
    }

    #[test]
    fn prefixes_meet_those_inside_and_around_them_and_no_others() {
        let mut touched = Footprints::default();
        for dst in ["10.1.2.0/24", "10.1.0.0/16", "10.1.3.0/24", "10.3.0.1"] {
            touched.add(ranges(&route(dst)));
        }
        for (dst, meets) in
            [("10.1.200.9", true), ("10.2.0.0/15", true), ("10.2.0.0/16", false), ("::/0", false)]
        {
            assert_eq!(touched.meets(ranges(&route(dst))), meets, "{dst}");
        }
        assert!(touched.meets(ranges(&Footprint::Everything)));
        touched.add(ranges(&Footprint::Everything));
        assert!(touched.meets(ranges(&route("::1"))));
    }
}
