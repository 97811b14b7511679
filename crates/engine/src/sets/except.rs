//! Sets of headers that take too many disjoint matches.
//!
//! What 65 filters by source port and 65 by destination port leave takes 4,356 of those, since fields
//! multiply. As one match with exceptions that may overlap, it takes as many as there are filters.

use std::sync::Arc;

use foldhash::HashSet;
use hopcheck_model::{Family, Header, Interval, Masked, Match, Prefix, VrfId};

use super::bdd::{Bdd, Set};
use super::diagram::Diagram;
use super::headers::NUMBERS;

/// The headers of a match, less those of some others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MatchExcept {
    pub matching: Match,
    pub except: Arc<[Match]>,
    /// If exceptions would be too many, just these of its headers are left.
    pub only: Option<Diagram>,
}

impl From<Match> for MatchExcept {
    fn from(matching: Match) -> Self {
        Self { matching, except: Arc::default(), only: None }
    }
}

impl MatchExcept {
    /// Whether it has all of its match.
    pub fn is_plain(&self) -> bool {
        self.except.is_empty() && self.only.is_none()
    }

    pub fn holds(&self, header: &Header) -> bool {
        self.matching.holds(header)
            && !self.except.iter().any(|it| it.holds(header))
            && self.only.as_ref().is_none_or(|it| it.holds(header))
    }
}

impl Bdd {
    /// A set that doesn't depend on `dst`, as its own matches or as exceptions to one, whichever are
    /// fewer. `None` if both are more than `most`, or the work runs out.
    pub fn overlapping_matches(
        &mut self,
        set: Set,
        family: Family,
        most: usize,
    ) -> Option<Vec<MatchExcept>> {
        let (mut inside, mut outside) = (Vec::new(), Vec::new());
        let mut left = [set, !set];
        while inside.len() <= most && !self.exhausted() {
            if left[0].is_empty() {
                return Some(inside.into_iter().map(MatchExcept::from).collect());
            } else if left[1].is_empty() {
                return Some(vec![MatchExcept { except: outside.into(), ..Match::ANY.into() }]);
            }
            for (left, (whole, matches)) in
                left.iter_mut().zip([(set, &mut inside), (!set, &mut outside)])
            {
                let header = self.least_header(*left, Header::to(VrfId(0), family, 0));
                let widest = self.widest_around(&header, whole);
                let own = self.matching(&widest);
                *left = self.minus(*left, own);
                matches.push(widest);
            }
        }
        None
    }

    /// A match of the set around one of its headers. Whole fields go first, as in the filters behind it.
    fn widest_around(&mut self, header: &Header, set: Set) -> Match {
        let mut widest = Match {
            src: Some(Prefix::host(header.family, header.src).into()),
            proto: Interval::only(header.proto.into()),
            sport: Interval::only(header.sport),
            dport: Interval::only(header.dport),
            dscp: Interval::only(header.dscp.into()),
            ..Match::ANY
        };
        let mut widen = |how: &dyn Fn(&mut Match)| {
            let mut wider = widest;
            how(&mut wider);
            let is_wider = wider != widest && self.holds_all(set, &wider);
            widest = if is_wider { wider } else { widest };
            is_wider
        };
        let whole = NUMBERS.map(|number| (number, *number(&mut { Match::ANY })));
        widen(&|it| it.src = None);
        for (number, all) in whole {
            widen(&|it| *number(it) = all);
        }
        for bit in (0..128).map(|it| 1u128 << it) {
            let open = |src: Masked| Masked { bits: src.bits & !bit, mask: src.mask & !bit, ..src };
            widen(&|it| it.src = it.src.map(open));
        }
        for (number, all) in whole {
            for (down, up) in [(1u16, 0u16), (0, 1)] {
                let mut stretch = |power: u32| {
                    widen(&|it| {
                        let Interval { first, last } = number(it);
                        *first = first.saturating_sub(down << power);
                        *last = last.saturating_add(up << power).min(all.last);
                    })
                };
                if stretch(0) {
                    (0..16).rev().for_each(|power| _ = stretch(power));
                }
            }
        }
        widest
    }

    fn holds_all(&mut self, set: Set, matching: &Match) -> bool {
        let (mut open, mut seen) = (vec![(self.matching(matching), set)], HashSet::default());
        while let Some((part, whole)) = open.pop() {
            if part.is_empty() || whole == Set::ALL || !seen.insert((part, whole)) {
                continue;
            } else if part == Set::ALL || whole.is_empty() {
                return false;
            }
            self.spend(1);
            let level = self.level(part).min(self.level(whole));
            let (part, whole) = (self.branches(part, level), self.branches(whole, level));
            open.extend([(part.1, whole.1), (part.0, whole.0)]);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn random_match(rng: &mut StdRng) -> Match {
        let mut own = Match::ANY;
        for _ in 0..rng.random_range(1..=2) {
            let first = rng.random_range(..60u16);
            match NUMBERS.get(rng.random_range(..=NUMBERS.len())) {
                Some(number) => {
                    *number(&mut own) = Interval::new(first, first + rng.random_range(..4u16))
                }
                None => {
                    own.src =
                        Some(Prefix::new(Family::V4, rng.random(), first as u8 % 32 + 1).into())
                }
            }
        }
        own
    }

    fn union_of(bdd: &mut Bdd, matches: &[Match]) -> Set {
        let sets = Vec::from_iter(matches.iter().map(|it| bdd.matching(it)));
        bdd.union(&sets)
    }

    #[test]
    fn a_grid_of_filters_takes_an_exception_for_each_within_the_work_of_one_class() {
        let (bdd, ports) = (&mut Bdd::new(), (1..=1000).map(|it| Interval::only(2 * it)));
        let both =
            |port| [Match { sport: port, ..Match::ANY }, Match { dport: port, ..Match::ANY }];
        bdd.allow(crate::Settings::default().work_limit);
        let picked = union_of(bdd, &Vec::from_iter(ports.flat_map(both)));
        let rest = bdd.overlapping_matches(!picked, Family::V4, 4096).unwrap();
        assert_eq!(Vec::from_iter(rest.iter().map(|it| it.except.len())), [2000]);
    }

    #[test]
    fn the_matches_make_up_just_the_set_that_random_filters_pick() {
        for seed in 0..40 {
            let (rng, bdd) = (&mut StdRng::seed_from_u64(seed), &mut Bdd::new());
            bdd.allow(u64::MAX / 2);
            let mut set = if rng.random() { Set::ALL } else { Set::NONE };
            for _ in 0..12 {
                let own = bdd.matching(&random_match(rng));
                set = if rng.random() { bdd.or(set, own) } else { bdd.minus(set, own) };
            }
            let mut made_up = Set::NONE;
            for MatchExcept { matching, except, .. } in
                bdd.overlapping_matches(set, Family::V4, 4096).unwrap()
            {
                let (own, except) = (bdd.matching(&matching), union_of(bdd, &except));
                bdd.grow_by_excess(&mut made_up, own, except);
            }
            assert_eq!(made_up, set, "seed {seed}");
        }
    }
}
