//! Says for which headers a fault stands, where an audit shows only one of them.
//!
//! The search finds the classes, and a walk of each tells its headers apart. Each answer is exact
//! unless that is too complex, and says to which side it errs then.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hopcheck_core::{Causes, KINDS, Listing};
use hopcheck_model::{KeyRange, Kind, Match, Prefix, Scope, Step};

use super::{Excuses, search};
use crate::Engine;
use crate::area::{Area, clip};
use crate::budget::Job;
use crate::sets::{Bdd, MatchExcept, Set};
use crate::store::{Dest, Plane};
use crate::walk::Walker;

/// A set of headers: for each match of the other fields, the destinations that go with it.
pub type Extent = BTreeMap<MatchExcept, Scope>;

/// A class whose part of an extent takes more matches than this has a diagram instead.
const MOST_MATCHES: usize = 4096;
/// So has one whose matches take more steps than this to find, or whose diagram is so large that they would.
const MOST_STEPS: u64 = 4_000_000;
const MOST_NODES: usize = 16_384;

impl Engine {
    /// The classes of a part of the scope in which some header has a root cause that `is_sought`, and
    /// those that are too complex. Broken intents aren't sought.
    pub fn classes_with(&mut self, part: &Scope, is_sought: impl Fn(Kind, &str) -> bool) -> Scope {
        self.classes_beyond(part, (&KINDS, None), is_sought)
    }

    /// The same for black holes and loops. It spares the search among denies, which can take far longer.
    pub fn classes_with_a_loss(&mut self, part: &Scope) -> Scope {
        let kinds = [Kind::BlackHole, Kind::Loop];
        self.classes_beyond(part, (&kinds, None), |kind, _| kinds.contains(&kind))
    }

    /// The same for some causes, which takes far less if there are many others. A link's own addresses
    /// don't count for a black hole.
    pub fn classes_of<'a>(
        &mut self,
        part: &Scope,
        causes: impl IntoIterator<Item = &'a str>,
    ) -> Scope {
        let mut sought = Excuses::default();
        causes.into_iter().for_each(|it| sought.insert(it, [].into_iter()));
        self.classes_beyond(part, (&KINDS, Some(&sought)), |_, cause| {
            sought.own.contains_key(cause)
        })
    }

    fn classes_beyond(
        &mut self,
        part: &Scope,
        (kinds, excuses): (&[Kind], Option<&Excuses>),
        is_sought: impl Fn(Kind, &str) -> bool,
    ) -> Scope {
        self.auditing(part, |plane, walker| {
            let mut known = Causes::new(Listing::ALL_CLASSES);
            let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
            let left =
                search::search(plane, &mut walker.core, (&areas, excuses), kinds, &mut known);
            let sought = known.classes(|it| is_sought(it.kind(), &it.describe(plane.network())));
            let ranges = sought.flat_map(|dest| own_ranges(plane, dest));
            let ranges = ranges.chain(left.iter().map(|it| it.dest.range()));
            ranges.flat_map(|it| part.within(it)).collect()
        })
    }

    pub(super) fn auditing<T>(
        &mut self,
        part: &Scope,
        work: impl FnOnce(&Plane, &mut Walker) -> T,
    ) -> T {
        self.across_within(&Step::default(), Some(part), |plane, walker| {
            Job::Audit.run(plane, walker, work)
        })
    }
}

impl Walker {
    /// Does the work on one class. `None` if that is too complex. Only classes that are can use up the budget,
    /// so no number of others does.
    pub(super) fn within_limits<T>(
        &mut self,
        plane: &Plane,
        work: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        let omissions = self.nesting.omissions;
        (!plane.budget.is_spent()).then_some(())?;
        plane.forget_many_stacks();
        self.tidy(&plane.settings);
        self.bdd.allow(plane.settings.work_limit);
        let done =
            work(self).filter(|_| !self.bdd.exhausted() && self.nesting.omissions == omissions);
        done.filter(|_| !plane.budget.is_spent()).inspect(|_| _ = Job::Audit.renew_budget(plane))
    }
}

type Matches = Vec<(RangeInclusive<u128>, MatchExcept)>;

/// Disjoint ones are preferred. `None` if the work ran out before, so that the set means nothing.
pub(super) fn matches_of(bdd: &mut Bdd, set: Set, prefix: Prefix) -> Option<Matches> {
    (!bdd.exhausted()).then_some(())?;
    if let Some(disjoint) = bdd.matches(set, prefix, MOST_MATCHES) {
        return Some(disjoint.into_iter().map(|(dsts, fields)| (dsts, fields.into())).collect());
    }
    let (diagram, mut matches) = (bdd.export(set), None);
    if diagram.size() <= MOST_NODES {
        bdd.allow(MOST_STEPS);
        matches = with_exceptions(bdd, set, prefix).filter(|_| !bdd.exhausted());
        bdd.resume();
    }
    let whole = MatchExcept { only: Some(diagram), ..Match::ANY.into() };
    Some(matches.unwrap_or(vec![(prefix.bits()..=prefix.last(), whole)]))
}

fn with_exceptions(bdd: &mut Bdd, set: Set, prefix: Prefix) -> Option<Matches> {
    let (mut all, mut room) = (Vec::new(), MOST_MATCHES);
    for (dsts, rest) in bdd.by_dst(set, prefix, MOST_MATCHES)? {
        for fields in bdd.overlapping_matches(rest, prefix.family(), room)? {
            room = room.checked_sub(1 + fields.except.len())?;
            all.push((dsts.clone(), fields));
        }
    }
    Some(all)
}

/// A prefix, less the classes inside it.
pub(super) fn own_ranges(plane: &Plane, dest: Dest) -> Vec<KeyRange> {
    outside(dest.range(), plane.classes_inside(dest).map(|id| plane.dest_of(id).range()))
}

/// A range, less some inside it. Those come in order, and each before any that it holds.
pub(super) fn outside(whole: KeyRange, holes: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
    let (mut ranges, mut next) = (Vec::new(), Some(whole.first));
    for hole in holes {
        if next.is_some_and(|it| it <= hole.first) {
            ranges.extend(next.zip(hole.first.previous()));
            next = hole.last.next();
        }
    }
    ranges.extend(next.zip(Some(whole.last)));
    let ranges = ranges.into_iter().map(|(first, last)| KeyRange { first, last });
    ranges.filter(|it| it.first <= it.last).collect()
}
