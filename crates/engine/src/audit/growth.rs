//! Says whether a step makes one root cause worse, whatever it does to the others.
//!
//! A verdict can't: an entry's finding doesn't name the cause.

use std::collections::BTreeMap;
use std::iter::zip;

use hopcheck_model::{End, Match, Scope, Step};

use super::extents::{Extent, extent};
use crate::Engine;
use crate::area::{Area, clip};
use crate::sets::Set;
use crate::store::{Side, View};
use crate::walk::{Analysis, Class, Ending, Fate, Finding, State, Walker};

impl Engine {
    /// Applies a step, and returns the headers in a part of the scope for which it makes a root cause
    /// no worse. That must be a loss or a deny. Classes cost and are left out as in [`Self::headers_without`].
    pub fn apply_sparing(
        &mut self,
        step: &Step,
        cause: &str,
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

/// The headers for which an entry comes to have a finding with a path to the cause, which must be
/// a loss or a deny. `None` if the open step adds or removes their VRF.
fn worsened(walker: &mut Walker, class: &Class, cause: &str) -> Option<Set> {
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
    cause: &str,
) -> BTreeMap<Finding, Set> {
    // A step may part entries that were alike, so none stands for another.
    let entries = Vec::from_iter(view.network.switches().flat_map(|(switch, _)| {
        view.entry_ports(switch).map(move |port| State { switch, arrival: port.cloned() })
    }));
    let analysis = Analysis::new(walker, view, class, entries.iter().map(|it| it.vertex(view)));
    let (graph, bdd) = (&analysis.graph, &mut walker.bdd);
    let is_own = |it: &Ending| {
        it.end != End::Delivered && analysis.cause_of(it).describe(view.network) == cause
    };
    let roots = Vec::from_iter(entries.iter().map(|it| graph.id(it.vertex(view))));
    let (leads_there, reach) = (graph.ending_in(bdd, is_own), analysis.reach(bdd, &roots));
    let stuck = graph.endings().iter().filter(|it| it.is_stuck() && is_own(it));
    let stuck = Vec::from_iter(stuck.map(|it| bdd.and(reach.crossed[it.vertex], it.set)));
    let mut findings = BTreeMap::from([(Finding::DeadEnd, bdd.union(&stuck))]);
    for (entry, root) in zip(entries, roots).filter(|it| !leads_there[it.1].is_empty()) {
        for (kind, row) in Fate::ROWS {
            let set = analysis.fate(root).finding(bdd, kind, row);
            let finding = Finding::Entry { kind, row, entry: entry.clone() };
            findings.insert(finding, bdd.and(set, leads_there[root]));
        }
    }
    findings
}
