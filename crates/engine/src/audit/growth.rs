//! Says whether a step makes one root cause worse, whatever it does to the others.
//!
//! A verdict can't: an entry's finding doesn't name the cause.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use hopcheck_core::Cause;
use hopcheck_model::{End, Kind, Match, Scope, Step};

use super::causes::Cycle;
use super::extents::{Extent, extent};
use crate::Engine;
use crate::area::{Area, clip};
use crate::sets::Set;
use crate::store::{Side, View};
use crate::walk::{Analysis, Class, Ending, Fate, Finding, State, VertexId, Walker};

impl Engine {
    /// Applies a step, and returns the headers in a part of the scope for which it makes a root cause
    /// no worse. That can't be an intent's. Classes cost and are left out as in [`Self::headers_without`].
    pub fn apply_sparing(
        &mut self,
        step: &Step,
        cause: (Kind, &str),
        part: &Scope,
        visits: &mut usize,
    ) -> Extent {
        self.across_within(step, Some(part), |plane, walker| {
            let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
            let all = areas.iter().map(|it| Match::route(it.dest.vrf, it.dest.prefix));
            extent(plane, walker, all, Set::NONE, |walker, class| {
                *visits = visits.checked_sub(plane.network().switch_slots())?;
                Some(!worsened(walker, class, cause)?)
            })
        })
    }
}

/// The headers for which an entry comes to have a finding with a path to the cause.
/// `None` if the open step adds or removes their VRF.
fn worsened(walker: &mut Walker, class: &Class, cause: (Kind, &str)) -> Option<Set> {
    let views = [Side::Before, Side::After].map(|side| class.plane.view(side));
    views.iter().all(|it| it.network.has_vrf(class.dest.vrf)).then_some(())?;
    let [before, after] = views.map(|view| findings_of(walker, view, class, cause));
    let new = Vec::from_iter(after.into_iter().map(|(finding, set)| {
        walker.bdd.minus(set, before.get(&finding).copied().unwrap_or_default())
    }));
    Some(walker.bdd.union(&new))
}

/// Those in which the cause has a part, as if all headers were wanted.
fn findings_of(
    walker: &mut Walker,
    view: View,
    class: &Class,
    (own_kind, cause): (Kind, &str),
) -> BTreeMap<Finding, Set> {
    // A step may part entries that were alike, so none stands for another.
    let entries = Vec::from_iter(view.network.switches().flat_map(|(switch, _)| {
        view.entry_ports(switch).map(move |port| State { switch, arrival: port.cloned() })
    }));
    let origins = view.network.switches().filter(|_| own_kind == Kind::Loop);
    let origins = origins.map(|(switch, _)| State { switch, arrival: None }.vertex(view));
    let starts = Vec::from_iter(entries.iter().map(|it| it.vertex(view)).chain(origins));
    let analysis = Analysis::new(walker, view, class, starts.iter().copied());
    let roots = Vec::from_iter(starts.into_iter().map(|it| analysis.graph.id(it)));
    let at_the_cause = if own_kind == Kind::Loop { at_a_cycle } else { at_an_ending };
    let AtCause { mut findings, leads_there } = at_the_cause(walker, &analysis, &roots, cause);
    let bdd = &mut walker.bdd;
    for (entry, root) in zip(entries, roots).filter(|it| !leads_there[it.1].is_empty()) {
        for (kind, row) in Fate::ROWS {
            let set = analysis.fate(root).finding(bdd, kind, row);
            let finding = Finding::Entry { kind, row, entry: entry.clone() };
            findings.insert(finding, bdd.and(set, leads_there[root]));
        }
    }
    findings
}

struct AtCause {
    /// Those that are no entry's.
    findings: BTreeMap<Finding, Set>,
    /// For each vertex, the headers with a path to the cause.
    leads_there: Vec<Set>,
}

fn at_an_ending(
    walker: &mut Walker,
    analysis: &Analysis,
    roots: &[VertexId],
    cause: &str,
) -> AtCause {
    let (graph, bdd) = (&analysis.graph, &mut walker.bdd);
    let cause_of = |it: &Ending| (it.end != End::Delivered).then(|| analysis.cause_of(it));
    let mut own = BTreeSet::from_iter(graph.endings().iter().filter_map(cause_of));
    own.retain(|it| it.describe(analysis.view.network) == cause);
    let is_own = |ending: &Ending| cause_of(ending).is_some_and(|it| own.contains(&it));
    let (leads_there, reach) = (graph.ending_in(bdd, is_own), analysis.reach(bdd, roots));
    let stuck = graph.endings().iter().filter(|it| it.is_stuck() && is_own(it));
    let stuck = Vec::from_iter(stuck.map(|it| bdd.and(reach.crossed[it.vertex], it.set)));
    AtCause { findings: [(Finding::DeadEnd, bdd.union(&stuck))].into(), leads_there }
}

fn at_a_cycle(
    walker: &mut Walker,
    analysis: &Analysis,
    roots: &[VertexId],
    cause: &str,
) -> AtCause {
    let (mut findings, mut seeds) = (BTreeMap::new(), Vec::new());
    for Cycle { switches, headers, knot } in analysis.cycles(&mut walker.bdd, roots) {
        if Cause::Cycle(switches).describe(analysis.view.network) != cause {
            continue;
        }
        let own = Vec::from_iter(knot.iter().map(|&(it, set)| (it, walker.bdd.and(set, headers))));
        let leads_back = analysis.graph.backward(&mut walker.bdd, own.iter().copied(), |_| true);
        for &(vertex, set) in &own {
            for (step, to, taken) in analysis.steps_from(walker, vertex) {
                let taken = walker.bdd.and(set, taken);
                let round = walker.bdd.and(taken, leads_back[to]);
                walker.bdd.grow_by(findings.entry(step).or_default(), round);
            }
        }
        seeds.extend(own);
    }
    AtCause { findings, leads_there: analysis.graph.backward(&mut walker.bdd, seeds, |_| true) }
}
