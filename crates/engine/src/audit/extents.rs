//! Says for which headers a fault stands, where an audit shows only one of them.
//!
//! The search finds the classes, and a walk of each tells its headers apart. Each answer is exact
//! unless that is too complex, and says to which side it errs then.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hopcheck_core::{Causes, Listing};
use hopcheck_model::{Fault, Key, KeyRange, Kind, Match, Name, Prefix, Scope, Step};

use super::{Standing, search};
use crate::Engine;
use crate::area::{Area, clip};
use crate::budget::Job;
use crate::intents::Breaches;
use crate::sets::{Bdd, MatchExcept, Set};
use crate::store::{Dest, Plane, Side};
use crate::walk::{Class, Walker};

/// A set of headers: for each match of the other fields, the destinations that go with it.
pub type Extent = BTreeMap<MatchExcept, Scope>;

/// A class whose part of an extent takes more matches than this is too complex.
const MOST_MATCHES: usize = 4096;

impl Engine {
    /// The classes of a part of the scope in which some header has a root cause that `is_sought`, and
    /// those that are too complex. Broken intents aren't sought.
    pub fn classes_with(&mut self, part: &Scope, is_sought: impl Fn(Kind, &str) -> bool) -> Scope {
        self.auditing(part, |plane, walker| {
            let mut known = Causes::new(Listing::ALL_CLASSES);
            let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
            let left = search::search(plane, &mut walker.core, (&areas, None), &mut known);
            let sought = known.classes(|it| is_sought(it.kind(), &it.describe(plane.network())));
            let ranges = sought.flat_map(|dest| own_ranges(plane, dest));
            let ranges = ranges.chain(left.iter().map(|it| it.dest.range()));
            ranges.flat_map(|it| part.within(it)).collect()
        })
    }

    /// The headers in a part of the scope that don't have a fault's root cause. It leaves out the
    /// classes that are too complex. Each other takes one of the `visits` for every switch.
    pub fn headers_without(&mut self, fault: &Fault, part: &Scope, visits: &mut usize) -> Extent {
        self.auditing(part, |plane, walker| {
            let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
            let all = areas.iter().map(|it| Match::route(it.dest.vrf, it.dest.prefix));
            extent(plane, walker, all, Set::NONE, |walker, class| match &fault.witness.intent {
                Some(id) => {
                    let found = Breaches::of(class, id, &[]).map(|it| it.on(walker, Side::After));
                    let sets = Vec::from_iter(found.into_iter().flatten().map(|(_, set)| set));
                    Some(!walker.bdd.union(&sets))
                }
                None => {
                    *visits = visits.checked_sub(plane.network().switch_slots())?;
                    let mut causes = Standing::new(walker, class).causes(walker).into_iter();
                    let own = causes.find(|(it, _)| it.describe(plane.network()) == fault.cause);
                    Some(own.map_or(Set::ALL, |(_, set)| !set))
                }
            })
        })
    }

    /// Whether all the headers of each class in a part of the scope that break an intent do so with the
    /// same findings. False if that is too complex.
    pub fn break_alike(&mut self, intent: &Name, part: &Scope) -> bool {
        self.auditing(part, |plane, walker| {
            let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
            areas.into_iter().flat_map(|it| it.classes(plane)).all(|class| {
                let is_alike = walker.within_limits(plane, |walker| {
                    let found =
                        Breaches::of(&class, intent, &[]).map(|it| it.on(walker, Side::After));
                    let mut sets = Vec::from_iter(found.into_iter().flatten().map(|(_, set)| set));
                    sets.retain(|it| !it.is_empty());
                    Some(sets.iter().all(|it| *it == sets[0]))
                });
                is_alike == Some(true)
            })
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

/// Those headers of some matches that are in the `set_of` their class, or in `fallback` if it has none.
pub(super) fn extent(
    plane: &Plane,
    walker: &mut Walker,
    matches: impl Iterator<Item = Match>,
    fallback: Set,
    mut set_of: impl FnMut(&mut Walker, &Class) -> Option<Set>,
) -> Extent {
    let mut all = BTreeMap::<MatchExcept, Vec<KeyRange>>::new();
    for matching in matches {
        for class in Area::of(plane, &matching).flat_map(|area| area.classes(plane)) {
            let own = own_ranges(plane, class.dest).into_iter();
            let own = Scope::from_iter(own.flat_map(|it| plane.scope().within(it)));
            if own.ranges().is_empty() {
                continue;
            }
            let whole = (class.focus.unwrap_or_default().into(), class.dest.range());
            let parts = parts(walker, &class, &mut set_of);
            let parts = parts.unwrap_or(Vec::from_iter((fallback == Set::ALL).then_some(whole)));
            for (fields, range) in parts {
                own.within(range).for_each(|it| all.entry(fields.clone()).or_default().push(it));
            }
        }
    }
    all.into_iter().map(|(fields, ranges)| (fields, ranges.into_iter().collect())).collect()
}

/// The `set_of` a class, whose ranges may take in longer classes. `None` if that is too complex.
fn parts(
    walker: &mut Walker,
    class: &Class,
    set_of: &mut impl FnMut(&mut Walker, &Class) -> Option<Set>,
) -> Option<Vec<(MatchExcept, KeyRange)>> {
    let set = walker.within_limits(class.plane, |walker| {
        let set = set_of(walker, class)?;
        Some(class.focused(&mut walker.bdd, set))
    })?;
    let key = |dst| Key { dst, ..class.dest.first() };
    let parts = matches_of(&mut walker.bdd, set, class.dest.prefix)?.into_iter();
    let keys =
        |dsts: RangeInclusive<u128>| KeyRange { first: key(*dsts.start()), last: key(*dsts.end()) };
    Some(parts.map(|(dsts, fields)| (fields, keys(dsts))).collect())
}

impl Walker {
    /// Does the work on one class. `None` if that is too complex.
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
        work(self).filter(|_| !self.bdd.exhausted() && self.nesting.omissions == omissions)
    }
}

/// Disjoint ones are preferred, since a sweep follows a header of each.
fn matches_of(
    bdd: &mut Bdd,
    set: Set,
    prefix: Prefix,
) -> Option<Vec<(RangeInclusive<u128>, MatchExcept)>> {
    if let Some(disjoint) = bdd.matches(set, prefix, MOST_MATCHES) {
        return Some(disjoint.into_iter().map(|(dsts, fields)| (dsts, fields.into())).collect());
    }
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
    let (mut ranges, mut next) = (Vec::new(), Some(dest.first()));
    for inner in plane.classes_inside(dest).map(|id| plane.dest_of(id)) {
        if next.is_some_and(|it| it <= inner.first()) {
            ranges.extend(next.zip(inner.first().previous()));
            next = inner.last().next();
        }
    }
    ranges.extend(next.zip(Some(dest.last())));
    let ranges = ranges.into_iter().map(|(first, last)| KeyRange { first, last });
    ranges.filter(|it| it.first <= it.last).collect()
}
