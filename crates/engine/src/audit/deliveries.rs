//! Says which headers are delivered, and of which a step ends the last delivery.
//!
//! An audit takes a header that nothing delivers for unused, so whoever follows outages has to ask.
//! Each class is walked, and takes one of the caller's `visits` for each vertex. An answer is exact
//! but for the destinations that it calls unknown.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hopcheck_model::{End, Key, KeyRange, Match, Scope, Step, SwitchId};

use super::extents::own_ranges;
use super::local::excused;
use crate::Engine;
use crate::area::{Area, Areas, areas, changed_switches, clip};
use crate::budget::Job;
use crate::sets::{Bdd, Set};
use crate::store::{Plane, Side, View};
use crate::walk::{Analysis, Class, Fate, State, Walker};

/// A class is unknown if its answer takes more ranges of destinations than this,
const MOST_RANGES: usize = 65_536;
/// or more matches of the other fields.
const MOST_MATCHES: usize = 256;

/// Some headers, as far as they could be worked out.
#[derive(Clone, Debug, Default)]
pub struct Bounded {
    /// For each of some disjoint matches of the other fields, the destinations that go with it.
    pub found: BTreeMap<Match, Scope>,
    pub unknown: Scope,
}

type Parts = Vec<(RangeInclusive<u128>, Match)>;

impl Engine {
    /// Without one, its routes alone say what it delivers.
    pub fn has_filters(&self, switch: SwitchId) -> bool {
        self.plane.view(Side::After).config(switch).acls().next().is_some()
    }

    /// The destinations in a part of the scope for which some start's packet with these fields is
    /// delivered, and could be by way of this switch. Each is found whole.
    pub fn delivered_by(
        &mut self,
        switch: SwitchId,
        (fields, part): (Match, &Scope),
        visits: &mut usize,
    ) -> Bounded {
        self.ask((fields, part), visits, |walk| {
            let view = walk.class.plane.view(Side::After);
            let possible = walk.delivered(view, &states_of(view, &[switch]));
            let mut sure = walk.delivered(view, &[State { switch, arrival: None }]);
            if walk.destinations(sure)? != walk.destinations(possible)? {
                let wanted = walk.delivered(view, &starts(view));
                sure = walk.bdd().and(wanted, possible);
            }
            walk.destinations(sure)
        })
    }

    /// The headers with these fields, in a part of the scope, that are delivered from no start.
    pub fn undelivered(&mut self, headers: (Match, &Scope), visits: &mut usize) -> Bounded {
        self.ask(headers, visits, |walk| {
            let view = walk.class.plane.view(Side::After);
            let wanted = walk.delivered(view, &starts(view));
            walk.matches(!wanted)
        })
    }

    /// Applies a step, and returns the headers in a part of the scope whose last delivery it turns into
    /// a loss or a loop. A link's own addresses aren't among them.
    pub fn apply_losing(&mut self, step: &Step, part: &Scope, visits: &mut usize) -> Bounded {
        let mut before = self.fork();
        let mut lost = self.across_within(step, Some(part), |plane, walker| {
            Job::Audit.run(plane, walker, |plane, walker| {
                each_class(plane, walker, areas(plane), visits, |walk| {
                    let lost = walk.lost();
                    walk.matches(lost)
                })
            })
        });
        for within in lost.found.values_mut() {
            let mut others = before.ask((Match::ANY, within), visits, |walk| {
                let own = walk.a_links_own();
                walk.destinations(!own)
            });
            *within = others.found.remove(&Match::ANY).unwrap_or_default();
            lost.unknown =
                lost.unknown.ranges().iter().chain(others.unknown.ranges()).copied().collect();
        }
        lost
    }

    fn ask(
        &mut self,
        (fields, part): (Match, &Scope),
        visits: &mut usize,
        parts_of: impl FnMut(&mut Walk) -> Option<Parts>,
    ) -> Bounded {
        self.auditing(part, |plane, walker| {
            let areas = clip(plane, Area::of(plane, &fields).collect());
            each_class(plane, walker, areas, visits, parts_of)
        })
    }
}

fn each_class(
    plane: &Plane,
    walker: &mut Walker,
    areas: Areas,
    visits: &mut usize,
    mut parts_of: impl FnMut(&mut Walk) -> Option<Parts>,
) -> Bounded {
    let (mut found, mut unknown) = (BTreeMap::<Match, Vec<KeyRange>>::new(), Vec::new());
    for area in areas {
        if *visits == 0 {
            unknown.extend(plane.scope().within(area.dest.range()));
            continue;
        }
        for class in area.classes(plane) {
            let own = own_ranges(plane, class.dest).into_iter();
            let own = Scope::from_iter(own.flat_map(|it| plane.scope().within(it)));
            if own.ranges().is_empty() {
                continue;
            }
            let parts = walker.within_limits(plane, |walker| {
                (*visits > 0).then(|| parts_of(&mut Walk { walker, class: &class, visits }))?
            });
            let Some(parts) = parts else {
                unknown.extend(own.ranges());
                continue;
            };
            let key = |&dst: &u128| Key { dst, ..class.dest.first() };
            for (dsts, fields) in parts {
                let range = KeyRange { first: key(dsts.start()), last: key(dsts.end()) };
                own.within(range).for_each(|it| found.entry(fields).or_default().push(it));
            }
        }
    }
    let found = found.into_iter().map(|(fields, all)| (fields, all.into_iter().collect()));
    Bounded { found: found.collect(), unknown: unknown.into_iter().collect() }
}

/// The work on one class.
struct Walk<'a> {
    walker: &'a mut Walker,
    class: &'a Class<'a>,
    visits: &'a mut usize,
}

impl Walk<'_> {
    fn bdd(&mut self) -> &mut Bdd {
        &mut self.walker.bdd
    }

    fn fates(&mut self, view: View, states: &[State]) -> Vec<Fate> {
        let roots = Vec::from_iter(states.iter().map(|it| it.vertex(view)));
        let analysis = Analysis::new(self.walker, view, self.class, roots.iter().copied());
        *self.visits = self.visits.saturating_sub(analysis.graph.len());
        roots.into_iter().map(|root| analysis.fate(analysis.graph.id(root))).collect()
    }

    fn delivered(&mut self, view: View, states: &[State]) -> Set {
        let mut all = Vec::from_iter(self.fates(view, states).into_iter().map(|it| it.delivered));
        all.dedup();
        self.bdd().union(&all)
    }

    /// What one of the states delivered before the open step, and now loses or sends round.
    fn spoiled(&mut self, [before, after]: [View; 2], mut states: Vec<State>) -> Set {
        states.retain(|State { switch, arrival }| {
            let has_it = |port| after.network.switch(*switch).ports.contains_key(port);
            after.network.has_switch(*switch) && arrival.as_ref().is_none_or(has_it)
        });
        let mut all = Set::NONE;
        for (old, new) in self.fates(before, &states).into_iter().zip(self.fates(after, &states)) {
            let bdd = self.bdd();
            let (ended, failing) =
                (bdd.minus(old.delivered, new.delivered), bdd.union(&[new.lost, new.looping]));
            let own = bdd.and(ended, failing);
            bdd.grow_by(&mut all, own);
        }
        all
    }

    fn lost(&mut self) -> Set {
        let views @ [before, after] = Side::BOTH.map(|side| self.class.plane.view(side));
        if !views.iter().all(|it| it.network.has_vrf(self.class.dest.vrf)) {
            return Set::NONE;
        }
        // A path is the same up to its first changed switch, and few lie downstream of those.
        let changed = states_of(before, &changed_switches(self.class));
        if !self.class.plane.is_edited() && self.spoiled(views, changed).is_empty() {
            return Set::NONE;
        }
        let (spoiled, wanted) =
            (self.spoiled(views, starts(before)), self.delivered(after, &starts(after)));
        self.bdd().minus(spoiled, wanted)
    }

    fn a_links_own(&mut self) -> Set {
        let (plane, dest) = (self.class.plane, self.class.dest);
        if !plane.local.overlapping(dest.vrf, dest.prefix).any(|it| it.is_link) {
            return Set::NONE;
        }
        let view = plane.view(Side::After);
        let roots = Vec::from_iter(starts(view).iter().map(|it| it.vertex(view)));
        let analysis = Analysis::new(self.walker, view, self.class, roots.iter().copied());
        *self.visits = self.visits.saturating_sub(analysis.graph.len());
        let roots = Vec::from_iter(roots.into_iter().map(|it| analysis.graph.id(it)));
        excused(self.walker, &analysis, &roots, End::Discard)
    }

    /// Those of which the set has any header.
    fn destinations(&mut self, set: Set) -> Option<Parts> {
        let (class, mut all) = (self.class, Parts::new());
        let set = class.focused(self.bdd(), set);
        let runs = self.bdd().by_dst(set, class.dest.prefix, MOST_RANGES)?;
        for (dsts, _) in runs.into_iter().filter(|it| !it.1.is_empty()) {
            let joined = all.pop_if(|(last, _)| last.end().checked_add(1) == Some(*dsts.start()));
            all.push((
                *joined.as_ref().map_or(&dsts, |it| &it.0).start()..=*dsts.end(),
                Match::ANY,
            ));
        }
        Some(all)
    }

    fn matches(&mut self, set: Set) -> Option<Parts> {
        let class = self.class;
        let set = class.focused(self.bdd(), set);
        let all = self.bdd().matches(set, class.dest.prefix, MOST_RANGES)?;
        let distinct = foldhash::HashSet::from_iter(all.iter().map(|it| it.1)).len();
        (distinct <= MOST_MATCHES).then_some(all)
    }
}

/// The leading entries, and every switch with no arrival port.
fn starts(view: View) -> Vec<State> {
    let own = |(switch, _)| {
        let entries = view.config(switch).leading_entries().iter().filter_map(|it| it.1.clone());
        entries.map(Some).chain([None]).map(move |arrival| State { switch, arrival })
    };
    view.network.switches().flat_map(own).collect()
}

/// With each arrival port, and with none.
fn states_of(view: View, switches: &[SwitchId]) -> Vec<State> {
    let own = |&switch: &SwitchId| {
        let ports = view.network.switch(switch).ports.keys().cloned();
        ports.map(Some).chain([None]).map(move |arrival| State { switch, arrival })
    };
    switches.iter().filter(|&&it| view.network.has_switch(it)).flat_map(own).collect()
}
