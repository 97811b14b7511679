//! Says which headers are delivered, and of which a step ends a delivery.
//!
//! An audit takes a header that nothing delivers for unused, so whoever follows outages has to ask.
//! A header is delivered if that is so from some *start*: an entry, or any switch's own packet. Each class
//! is walked from the nearest starts that settle the question. An answer is exact but for the
//! destinations that it calls unknown, which are too complex.

use std::iter::zip;

use hopcheck_model::{End, Key, KeyRange, Match, Prefix, Scope, Stage, Step, SwitchId};
use hopcheck_tables::ActionId;

use super::extents::own_ranges;
use super::local::excused;
use crate::Engine;
use crate::area::{Area, Areas, areas, changed_switches, clip};
use crate::budget::Job;
use crate::sets::{Bdd, FieldSets, Fields, Set};
use crate::store::{Plane, Side, View};
use crate::walk::{Analysis, Class, Fate, Packet, State, VertexId, Walker};

/// A class is unknown if its answer takes more ranges of destinations than this.
const MOST_RANGES: usize = 65_536;

/// Some sets of headers, as far as they could be worked out.
#[derive(Clone, Debug)]
pub struct Bounded<const N: usize> {
    /// The pieces of each set are disjoint.
    pub found: [Vec<Piece>; N],
    pub unknown: Scope,
}

#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub range: KeyRange,
    pub fields: Fields,
    /// That of its class, if the set has some header for each of that's destinations.
    pub prefix: Option<Prefix>,
}

impl Engine {
    /// Without one, its routes alone say what it delivers.
    pub fn has_filters(&self, switch: SwitchId) -> bool {
        self.plane.view(Side::After).config(switch).acls().next().is_some()
    }

    /// Whether it may let in by some port what it denies to its own packets.
    pub fn admits_by_port(&self, switch: SwitchId) -> bool {
        let ways = &self.plane.view(Side::After).config(switch).arrivals.ways;
        let filters = &self.plane.tables.switch(switch).filters;
        let has = |is_bound: bool, is_a_deny: bool| {
            filters.iter(Side::After).any(|(_, entry)| {
                let list = filters.list(entry.list);
                (list.stage, list.ports.is_some(), entry.action == ActionId::DENY)
                    == (Stage::In, is_bound, is_a_deny)
            })
        };
        ways.len() > 1 && ways[0].acl.is_some() && has(false, true) && has(true, false)
    }

    /// The headers in a part of the scope that are delivered by way of a switch.
    pub fn delivered_by(
        &mut self,
        switch: SwitchId,
        part: &Scope,
        own: &mut FieldSets,
    ) -> Bounded<1> {
        self.ask(part, own, |walk| [walk.delivered_by(switch, &[Reach::Neighbours, Reach::All])])
    }

    /// Those of them that start there or at a neighbour. That is mostly all, and quick in any network.
    pub fn delivered_near(
        &mut self,
        switch: SwitchId,
        part: &Scope,
        own: &mut FieldSets,
    ) -> Bounded<1> {
        self.ask(part, own, |walk| [walk.delivered_by(switch, &[Reach::Neighbours])])
    }

    /// The others that it would deliver from some port, if they came there.
    pub fn withheld_from(
        &mut self,
        switch: SwitchId,
        part: &Scope,
        own: &mut FieldSets,
    ) -> Bounded<1> {
        self.ask(part, own, |walk| {
            let view = walk.class.plane.view(Side::After);
            let possible = walk.delivered(view, &states_of(view, &[switch]));
            let sure = walk.delivered_by(switch, &[Reach::Neighbours]);
            [walk.bdd().minus(possible, sure)]
        })
    }

    /// The whole destinations that it delivers from there, which is quicker still.
    pub fn reached_near(
        &mut self,
        switch: SwitchId,
        part: &Scope,
        own: &mut FieldSets,
    ) -> Bounded<1> {
        self.ask(part, own, |walk| {
            let view = walk.class.plane.view(Side::After);
            let own = walk.delivered(view, &[State { switch, arrival: None }]);
            let some = match walk.bdd().whole_destinations(own) {
                Set::ALL => own,
                _ => walk.delivered_by(switch, &[Reach::Neighbours]),
            };
            [walk.bdd().whole_destinations(some)]
        })
    }

    /// The headers in a part of the scope that are delivered, and not just to a local prefix.
    pub fn delivered(&mut self, part: &Scope, own: &mut FieldSets) -> Bounded<1> {
        self.ask(part, own, |walk| {
            let view = walk.class.plane.view(Side::After);
            let (analysis, roots) = walk.analyse(view, &starts(view));
            let all = Vec::from_iter(roots.iter().map(|&it| analysis.fate(it).delivered));
            let local = excused(walk.walker, &analysis, &roots, End::NoRoute);
            let all = walk.bdd().union(&all);
            [walk.bdd().minus(all, local)]
        })
    }

    /// Applies a step. Returns headers in a part of the scope that were delivered before it, among them all
    /// whose last delivery it ends. Others may still be delivered. A link's own addresses are left out.
    ///
    /// 1. Those that it has turned into a loss or a loop.
    /// 2. Those that it has denied, if they are lost elsewhere or their whole destination is denied.
    /// 3. The others that it has denied.
    pub fn apply_ending(&mut self, step: &Step, part: &Scope, own: &mut FieldSets) -> Bounded<3> {
        let mut before = self.fork();
        let mut ended = self.across_within(step, Some(part), |plane, walker| {
            Job::Audit.run(plane, walker, |plane, walker| {
                each_class(plane, walker, areas(plane), own, |walk| walk.ended())
            })
        });
        let all = Scope::from_iter(ended.found.iter().flatten().map(|it| it.range));
        if !all.ranges().is_empty() {
            let Bounded { found: [others], unknown } = before.ask(&all, own, |walk| {
                let links = walk.a_links_own();
                [walk.bdd().whole_destinations(!links)]
            });
            let others = Scope::from_iter(others.iter().map(|it| it.range));
            for pieces in &mut ended.found {
                let cut =
                    |it: Piece| others.within(it.range).map(move |range| Piece { range, ..it });
                *pieces = pieces.drain(..).flat_map(cut).collect();
            }
            ended.unknown =
                ended.unknown.ranges().iter().chain(unknown.ranges()).copied().collect();
        }
        ended
    }

    fn ask<const N: usize>(
        &mut self,
        part: &Scope,
        sets: &mut FieldSets,
        sets_of: impl FnMut(&mut Walk) -> [Set; N],
    ) -> Bounded<N> {
        self.auditing(part, |plane, walker| {
            let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
            each_class(plane, walker, areas, sets, sets_of)
        })
    }
}

fn each_class<const N: usize>(
    plane: &Plane,
    walker: &mut Walker,
    areas: Areas,
    sets: &mut FieldSets,
    mut sets_of: impl FnMut(&mut Walk) -> [Set; N],
) -> Bounded<N> {
    let (mut found, mut unknown) = ([(); N].map(|()| Vec::new()), Vec::new());
    for area in areas {
        // What becomes of a header can depend on the others of its destination.
        for class in (Area { focus: None, ..area }).classes(plane) {
            let own = own_ranges(plane, class.dest).into_iter();
            let own = Scope::from_iter(own.flat_map(|it| plane.scope().within(it)));
            if own.ranges().is_empty() {
                continue;
            }
            let prefix = class.dest.prefix;
            let runs = walker.within_limits(plane, |walker| {
                let all = sets_of(&mut Walk { walker, class: &class });
                all.iter().map(|&it| walker.bdd.by_dst(it, prefix, MOST_RANGES)).collect()
            });
            let Some::<Vec<_>>(runs) = runs else {
                unknown.extend(own.ranges());
                continue;
            };
            let key = |&dst: &u128| Key { dst, ..class.dest.first() };
            for (pieces, runs) in zip(&mut found, runs) {
                let known = pieces.len();
                for (dsts, set) in runs {
                    let whole = KeyRange { first: key(dsts.start()), last: key(dsts.end()) };
                    let fields = sets.copy(&walker.bdd, set);
                    pieces.extend(own.within(whole).map(|range| Piece {
                        range,
                        fields,
                        prefix: None,
                    }));
                }
                let new = &mut pieces[known..];
                if Scope::from_iter(new.iter().map(|it| it.range)) == own {
                    new.iter_mut().for_each(|it| it.prefix = Some(prefix));
                }
            }
        }
    }
    Bounded { found, unknown: unknown.into_iter().collect() }
}

/// How far from some switches the starts lie that are tried.
#[derive(Clone, Copy)]
enum Reach {
    Own,
    Neighbours,
    All,
}

/// The work on one class.
struct Walk<'a> {
    walker: &'a mut Walker,
    class: &'a Class<'a>,
}

impl<'a> Walk<'a> {
    fn bdd(&mut self) -> &mut Bdd {
        &mut self.walker.bdd
    }

    fn analyse(&mut self, view: View<'a>, states: &[State]) -> (Analysis<'a>, Vec<VertexId>) {
        let roots = Vec::from_iter(states.iter().map(|it| it.vertex(view)));
        let analysis = Analysis::new(self.walker, view, self.class, roots.iter().copied());
        let roots = Vec::from_iter(roots.into_iter().map(|it| analysis.graph.id(it)));
        (analysis, roots)
    }

    fn fates(&mut self, view: View<'a>, states: &[State]) -> Vec<Fate> {
        let (analysis, roots) = self.analyse(view, states);
        roots.into_iter().map(|it| analysis.fate(it)).collect()
    }

    fn any_delivered(&mut self, fates: &[Fate]) -> Set {
        let mut all = Vec::from_iter(fates.iter().map(|it| it.delivered));
        all.dedup();
        self.bdd().union(&all)
    }

    fn delivered(&mut self, view: View<'a>, states: &[State]) -> Set {
        let fates = self.fates(view, states);
        self.any_delivered(&fates)
    }

    fn delivered_by(&mut self, switch: SwitchId, reaches: &[Reach]) -> Set {
        let view = self.class.plane.view(Side::After);
        let mut sure = self.delivered(view, &starts_around(view, &[switch], Reach::Own));
        if sure == Set::ALL {
            return sure;
        }
        let possible = self.delivered(view, &states_of(view, &[switch]));
        for &reach in reaches {
            if self.bdd().minus(possible, sure).is_empty() {
                break;
            }
            let (analysis, roots) = self.analyse(view, &starts_around(view, &[switch], reach));
            let (graph, bdd) = (&analysis.graph, self.bdd());
            let reached = graph.forward(bdd, roots.iter().map(|&it| (it, Set::ALL)), |_| true);
            for id in (0..graph.len()).filter(|&it| graph.vertex(it).switch() == Some(switch)) {
                let own = bdd.and(reached[id], analysis.fate(id).delivered);
                bdd.grow_by(&mut sure, own);
            }
        }
        sure
    }

    fn ended(&mut self) -> [Set; 3] {
        let plane = self.class.plane;
        let views @ [before, after] = Side::BOTH.map(|side| plane.view(side));
        if !views.iter().all(|it| it.network.has_vrf(self.class.dest.vrf)) {
            return [Set::NONE; 3];
        }
        // A path is the same up to its first changed switch, and few lie downstream of those.
        let changed = changed_switches(self.class);
        let mut states =
            if plane.is_edited() { starts(before) } else { states_of(before, &changed) };
        states.retain(|State { switch, arrival }| {
            let has_it = |port| after.network.switch(*switch).ports.contains_key(port);
            after.network.has_switch(*switch) && arrival.as_ref().is_none_or(has_it)
        });
        let old = self.fates(before, &states);
        if old.iter().all(|it| it.delivered.is_empty()) {
            return [Set::NONE; 3];
        }
        let new = self.fates(after, &states);
        let (mut ended, mut lost) = (Set::NONE, Set::NONE);
        for (old, new) in zip(&old, &new) {
            let bdd = self.bdd();
            let (own, failing) =
                (bdd.minus(old.delivered, new.delivered), bdd.or(new.lost, new.looping));
            let spoiled = bdd.and(own, failing);
            bdd.grow_by(&mut ended, own);
            bdd.grow_by(&mut lost, spoiled);
        }
        // No packet need come to a state.
        let mut unproved = ended;
        for reach in [Reach::Own, Reach::Neighbours, Reach::All] {
            if !unproved.is_empty() {
                let delivered = self.delivered(before, &starts_around(before, &changed, reach));
                unproved = self.bdd().minus(unproved, delivered);
            }
        }
        let left = self.any_delivered(&new);
        let bdd = self.bdd();
        let (ended, lost) = (bdd.minus(ended, unproved), bdd.minus(lost, unproved));
        let (denied, used) = (bdd.minus(ended, lost), bdd.whole_destinations(left));
        let mut harmless = bdd.and(denied, used);
        if !harmless.is_empty() {
            let starts = starts(after);
            let (fates, mut failing) = (self.fates(after, &starts), Set::NONE);
            let (left, bdd) = (self.any_delivered(&fates), self.bdd());
            for (State { switch, arrival }, fate) in zip(starts, fates) {
                bdd.grow_by(&mut failing, fate.looping);
                if arrival.is_some() || !after.network.switch(switch).transit {
                    bdd.grow_by(&mut failing, fate.lost);
                }
            }
            let (used, unlost) = (bdd.whole_destinations(left), bdd.minus(harmless, failing));
            harmless = bdd.and(unlost, used);
        }
        [lost, self.bdd().minus(denied, harmless), harmless]
    }

    fn a_links_own(&mut self) -> Set {
        let (plane, dest) = (self.class.plane, self.class.dest);
        let has_a_link = |(vrf, _)| plane.local.overlapping(vrf, dest.prefix).any(|it| it.is_link);
        if !plane.network().vrfs().any(has_a_link) {
            return Set::NONE;
        }
        let view = plane.view(Side::After);
        let (analysis, roots) = self.analyse(view, &starts(view));
        let own = excused(self.walker, &analysis, &roots, End::Discard);
        let leaked = self.leaked_to_links(&analysis, &roots);
        self.bdd().union(&[own, leaked])
    }

    /// What is delivered only in other VRFs, by switches that declare it there as a link's.
    fn leaked_to_links(&mut self, analysis: &Analysis, starts: &[VertexId]) -> Set {
        let (class, graph, bdd) = (self.class, &analysis.graph, &mut self.walker.bdd);
        let reached = graph.forward(bdd, starts.iter().map(|&it| (it, Set::ALL)), |_| true);
        let (mut all, mut others) = (Set::NONE, Set::NONE);
        for ending in graph.endings().iter().filter(|it| it.end == End::Delivered) {
            let seen = Packet::of(class, graph.vertex(ending.vertex).parts().0).map(|it| it.dest());
            let seen = seen.filter(|it| it.vrf != class.dest.vrf && it.prefix == class.dest.prefix);
            let local =
                seen.iter().flat_map(|it| class.plane.local.declarations(it.vrf, it.prefix));
            let links = local.filter(|(switch, it)| *switch == ending.switch && it.is_link);
            let links = Vec::from_iter(links.map(|it| Match::route(class.dest.vrf, it.1.dst)));
            let (links, delivered) =
                (class.set_of(bdd, &links), bdd.and(reached[ending.vertex], ending.set));
            let undeclared = bdd.minus(delivered, links);
            bdd.grow_by(&mut all, delivered);
            bdd.grow_by(&mut others, undeclared);
        }
        bdd.minus(all, others)
    }
}

fn starts(view: View) -> Vec<State> {
    starts_around(view, &[], Reach::All)
}

/// For each switch, its leading entries and its own packets.
fn starts_around(view: View, switches: &[SwitchId], reach: Reach) -> Vec<State> {
    let own = switches.iter().copied().filter(|&it| view.network.has_switch(it));
    let mut all: Vec<SwitchId> = match reach {
        Reach::Own => own.collect(),
        Reach::Neighbours => own.flat_map(|it| view.far_ends(it)).collect(),
        Reach::All => view.network.switches().map(|it| it.0).collect(),
    };
    all.sort_unstable();
    all.dedup();
    let starts = |switch| {
        let entries = view.config(switch).leading_entries().iter().filter_map(|it| it.1.clone());
        entries.map(Some).chain([None]).map(move |arrival| State { switch, arrival })
    };
    all.into_iter().flat_map(starts).collect()
}

/// With each arrival port, and with none.
pub(super) fn states_of(view: View, switches: &[SwitchId]) -> Vec<State> {
    let own = |&switch: &SwitchId| {
        let ports = view.network.switch(switch).ports.keys().cloned();
        ports.map(Some).chain([None]).map(move |arrival| State { switch, arrival })
    };
    switches.iter().filter(|&&it| view.network.has_switch(it)).flat_map(own).collect()
}
