//! Says which headers are delivered, and of which a step ends the last delivery.
//!
//! An audit takes a header that nothing delivers for unused, so whoever follows outages has to ask.
//! Each class is walked, and takes one of the caller's `visits` for each vertex. An answer is exact
//! but for the destinations that it calls unknown, and for headers that take too many matches.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hopcheck_model::{
    End, Interval, Key, KeyRange, Masked, Match, Port, Prefix, Scope, Stage, Step, SwitchId,
};
use hopcheck_tables::ActionId;

use super::extents::own_ranges;
use super::local::excused;
use crate::Engine;
use crate::area::{Area, Areas, areas, changed_switches, clip};
use crate::budget::Job;
use crate::sets::{Bdd, Set};
use crate::store::{Plane, Side, View};
use crate::walk::{Analysis, Class, Fate, Packet, State, VertexId, Walker};

/// A class is unknown if its answer takes more ranges of destinations than this.
const MOST_RANGES: usize = 65_536;
/// Past so many matches of the other fields, a class's answer has a few wider ones that hold them.
const MOST_MATCHES: usize = 256;

/// Some headers, as far as they could be worked out.
#[derive(Clone, Debug, Default)]
pub struct Bounded {
    /// For each of some disjoint matches of the other fields, the destinations that go with it.
    pub found: BTreeMap<Match, Scope>,
    pub unknown: Scope,
    /// The classes of which every destination is found: each of their ranges, with their prefix.
    pub classes: Vec<(KeyRange, Prefix)>,
}

type Parts = Vec<(RangeInclusive<u128>, Match)>;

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

    /// The destinations in a part of the scope for which some start's packet with these fields is
    /// delivered by way of this switch. Each is found whole.
    pub fn delivered_by(
        &mut self,
        switch: SwitchId,
        (fields, part): (Match, &Scope),
        visits: &mut usize,
    ) -> Bounded {
        self.ask((fields, part), visits, |walk| {
            let view = walk.class.plane.view(Side::After);
            let mut sure = walk.delivered(view, &[State { switch, arrival: None }]);
            let (own, prefix) = (walk.destinations(sure)?, walk.class.dest.prefix);
            if own == [(prefix.bits()..=prefix.last(), Match::ANY)] {
                return Some(own);
            }
            let possible = walk.delivered(view, &states_of(view, &[switch]));
            if own != walk.destinations(possible)? {
                let passing = walk.delivered_through(switch);
                sure = walk.bdd().and(passing, possible);
            }
            walk.destinations(sure)
        })
    }

    /// The destinations in a part of the scope for which the switch would get a packet delivered that
    /// came in by a live link, but not the same packet of its own. None need come. Each is found whole.
    pub fn admitted_by(&mut self, switch: SwitchId, part: &Scope, visits: &mut usize) -> Bounded {
        self.ask((Match::ANY, part), visits, |walk| {
            let view = walk.class.plane.view(Side::After);
            let mut arrivals = states_of(view, &[switch]);
            arrivals.retain(|it| {
                it.arrival.as_ref().is_some_and(|port| {
                    matches!(&view.network.switch(switch).ports[port], Port::Link { peer, peer_port }
                        if !view.is_down(switch, port) && !view.is_down(*peer, peer_port))
                })
            });
            let own = walk.delivered(view, &[State { switch, arrival: None }]);
            let linked = walk.delivered(view, &arrivals);
            let admitted = walk.bdd().minus(linked, own);
            walk.destinations(admitted)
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

    /// The headers in a part of the scope that are delivered, and not just to a local prefix.
    pub fn delivered_beyond_local(&mut self, part: &Scope, visits: &mut usize) -> Bounded {
        self.ask((Match::ANY, part), visits, |walk| {
            let (analysis, roots) = walk.analyse_starts();
            let all = Vec::from_iter(roots.iter().map(|&it| analysis.fate(it).delivered));
            let local = excused(walk.walker, &analysis, &roots, End::NoRoute);
            let all = walk.bdd().union(&all);
            let beyond = walk.bdd().minus(all, local);
            walk.matches(beyond)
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
                    // Wider matches would hold packets that were being lost anyway, and may never come back.
                    (!(walk.takes_many_matches(lost) && walk.lost_others_before(lost)))
                        .then_some(())?;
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
    let mut classes = Vec::new();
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
            let mut named = Vec::new();
            for (dsts, fields) in parts {
                for it in own.within(KeyRange { first: key(dsts.start()), last: key(dsts.end()) }) {
                    found.entry(fields).or_default().push(it);
                    named.push(it);
                }
            }
            if Scope::from_iter(named) == own {
                classes.extend(own.ranges().iter().map(|&it| (it, class.dest.prefix)));
            }
        }
    }
    let found = found.into_iter().map(|(fields, all)| (fields, all.into_iter().collect()));
    Bounded { found: found.collect(), unknown: unknown.into_iter().collect(), classes }
}

/// The work on one class.
struct Walk<'a> {
    walker: &'a mut Walker,
    class: &'a Class<'a>,
    visits: &'a mut usize,
}

impl<'a> Walk<'a> {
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

    fn takes_many_matches(&mut self, set: Set) -> bool {
        let (class, bdd) = (self.class, self.bdd());
        let set = class.focused(bdd, set);
        bdd.matches(set, class.dest.prefix, MOST_RANGES).is_none_or(|all| are_many(&all))
    }

    fn lost_others_before(&mut self, set: Set) -> bool {
        let (class, view) = (self.class, self.class.plane.view(Side::Before));
        let fates = self.fates(view, &starts(view));
        let bdd = self.bdd();
        let failing = bdd.union(&Vec::from_iter(fates.iter().flat_map(|it| [it.lost, it.looping])));
        let others = bdd.minus(failing, set);
        !class.focused(bdd, others).is_empty()
    }

    fn analyse_starts(&mut self) -> (Analysis<'a>, Vec<VertexId>) {
        let view = self.class.plane.view(Side::After);
        let roots = Vec::from_iter(starts(view).iter().map(|it| it.vertex(view)));
        let analysis = Analysis::new(self.walker, view, self.class, roots.iter().copied());
        *self.visits = self.visits.saturating_sub(analysis.graph.len());
        let roots = Vec::from_iter(roots.into_iter().map(|it| analysis.graph.id(it)));
        (analysis, roots)
    }

    /// What comes to the switch from some start, and is delivered from there.
    fn delivered_through(&mut self, switch: SwitchId) -> Set {
        let (analysis, roots) = self.analyse_starts();
        let (graph, bdd, mut all) = (&analysis.graph, self.bdd(), Set::NONE);
        let reached = graph.forward(bdd, roots.iter().map(|&it| (it, Set::ALL)), |_| true);
        for id in (0..graph.len()).filter(|&it| graph.vertex(it).switch() == Some(switch)) {
            let own = bdd.and(reached[id], analysis.fate(id).delivered);
            bdd.grow_by(&mut all, own);
        }
        all
    }

    fn a_links_own(&mut self) -> Set {
        let (plane, dest) = (self.class.plane, self.class.dest);
        let has_a_link = |(vrf, _)| plane.local.overlapping(vrf, dest.prefix).any(|it| it.is_link);
        if !plane.network().vrfs().any(has_a_link) {
            return Set::NONE;
        }
        let (analysis, roots) = self.analyse_starts();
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
        let Some(all) = self.bdd().matches(set, class.dest.prefix, MOST_RANGES) else {
            let fields = class.focus.unwrap_or_default();
            return Some(self.destinations(set)?.into_iter().map(|it| (it.0, fields)).collect());
        };
        // Lists of sources are the usual cause, so the ports are kept if they can be.
        let all = joined_if_many(all, |it| Match { src: None, ..it });
        Some(joined_if_many(all, |_| Match::ANY))
    }
}

fn are_many(all: &Parts) -> bool {
    foldhash::HashSet::from_iter(all.iter().map(|it| it.1)).len() > MOST_MATCHES
}

/// Has one match for all that have the same destinations and the same `key`.
fn joined_if_many(all: Parts, key: fn(Match) -> Match) -> Parts {
    if !are_many(&all) {
        return all;
    }
    let mut joined = BTreeMap::<_, Match>::new();
    for (dsts, fields) in all {
        let own = joined.entry((dsts.into_inner(), key(fields))).or_insert(fields);
        *own = around(own, &fields);
    }
    joined.into_iter().map(|(((first, last), _), fields)| (first..=last, fields)).collect()
}

/// The narrowest match of the other fields that holds both.
fn around(a: &Match, b: &Match) -> Match {
    let shared = |(a, b): (Masked, Masked)| {
        Masked::new(a.family, a.bits, a.mask & b.mask & !(a.bits ^ b.bits))
    };
    let src = a.src.zip(b.src).map(shared).filter(|it| it.mask != 0);
    let [proto, sport, dport, dscp] = std::array::from_fn(|field| {
        let (a, b) = (a.intervals()[field], b.intervals()[field]);
        Interval::new(a.first.min(b.first), a.last.max(b.last))
    });
    Match { src, proto, sport, dport, dscp, ..Match::ANY }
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
