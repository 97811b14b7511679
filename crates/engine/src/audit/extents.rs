//! Says for which headers a fault stands, where an audit shows only one of them.
//!
//! The search finds the classes, and a walk of each tells its headers apart. Each answer is exact
//! unless that is too complex, and says to which side it errs then.

use std::collections::BTreeMap;
use std::iter::zip;
use std::ops::RangeInclusive;

use hopcheck_core::{Causes, Listing};
use hopcheck_model::{
    Key, KeyRange, Kind, Match, Network, Prefix, Scope, Step, SwitchId,
};

use super::{Excuses, search};
use crate::Engine;
use crate::area::{Area, clip};
use crate::budget::Job;
use crate::sets::{Bdd, MatchExcept, Set};
use crate::store::{Dest, Plane, Side};
use crate::walk::{Analysis, Class, State, Walker};

/// A set of headers: for each match of the other fields, the destinations that go with it.
pub type Extent = BTreeMap<MatchExcept, Scope>;

/// A class whose part of an extent takes more matches than this is too complex.
const MOST_MATCHES: usize = 4096;

/// Headers of which a step may make a switch deliver fewer.
pub struct Deliveries {
    pub switch: SwitchId,
    pub matches: Vec<Match>,
}

impl Engine {
    /// The classes of a part of the scope in which some header has a root cause that `is_sought`, and
    /// those that are too complex. Broken intents aren't sought.
    pub fn classes_with(&mut self, part: &Scope, is_sought: impl Fn(Kind, &str) -> bool) -> Scope {
        self.classes_beyond(part, None, is_sought)
    }

    /// The same for some causes, which takes far less if there are many others. A link's own addresses
    /// don't count for a black hole.
    pub fn classes_of<'a>(&mut self, part: &Scope, causes: impl IntoIterator<Item = &'a str>) -> Scope {
        let mut sought = Excuses::default();
        causes.into_iter().for_each(|it| sought.insert(it, [].into_iter()));
        self.classes_beyond(part, Some(&sought), |_, cause| sought.own.contains_key(cause))
    }

    fn classes_beyond(
        &mut self,
        part: &Scope,
        excuses: Option<&Excuses>,
        is_sought: impl Fn(Kind, &str) -> bool,
    ) -> Scope {
        self.auditing(part, |plane, walker| {
            let mut known = Causes::new(Listing::ALL_CLASSES);
            let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
            let left = search::search(plane, &mut walker.core, (&areas, excuses), &mut known);
            let sought = known.classes(|it| is_sought(it.kind(), &it.describe(plane.network())));
            let ranges = sought.flat_map(|dest| own_ranges(plane, dest));
            let ranges = ranges.chain(left.iter().map(|it| it.dest.range()));
            ranges.flat_map(|it| part.within(it)).collect()
        })
    }

    /// Applies a step. For each of `watched`, it returns the headers that were delivered from that
    /// switch and no longer are, for some arrival port. Those that it was losing anyway count too, since
    /// they may not come back. So does all of a class that is too complex.
    pub fn apply_watching(&mut self, step: &Step, watched: &[Deliveries]) -> Vec<Extent> {
        self.across(step, |plane, walker| {
            let ended = |Deliveries { switch, matches }: &Deliveries| {
                extent(plane, walker, matches.iter().copied(), Set::ALL, |walker, class| {
                    no_longer_delivered(walker, class, *switch)
                })
            };
            watched.iter().map(ended).collect()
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

/// `None` if the open step adds or removes the switch.
fn no_longer_delivered(walker: &mut Walker, class: &Class, switch: SwitchId) -> Option<Set> {
    let views = [Side::Before, Side::After].map(|side| class.plane.view(side));
    let has_both = |it: &Network| it.has_switch(switch) && it.has_vrf(class.dest.vrf);
    views.iter().all(|it| has_both(it.network)).then_some(())?;
    let ports = views[0].network.switch(switch).ports.keys().cloned();
    let states =
        Vec::from_iter(ports.map(Some).chain([None]).map(|arrival| State { switch, arrival }));
    let [before, after] = views.map(|view| {
        let roots = || states.iter().map(|it| it.vertex(view));
        let analysis = Analysis::new(walker, view, class, roots());
        Vec::from_iter(roots().map(|root| analysis.fate(analysis.graph.id(root))))
    });
    let own = (before.last()?.lost, after.last()?.delivered);
    let pairs = zip(before, after).map(|(old, new)| (old.delivered, new.delivered)).chain([own]);
    let ended = Vec::from_iter(pairs.map(|(old, new)| walker.bdd.minus(old, new)));
    Some(walker.bdd.union(&ended))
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

/// Disjoint ones are preferred.
pub(super) fn matches_of(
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
