//! Decides which findings a step makes new.
//!
//! [`reach`] finds the areas that the step may touch. The charts clear most of them, and
//! [`suspects`] goes through the rest. [`family`] covers each one's classes with a few sketches, or
//! [`rows`] does in a full table, and [`single`] takes the classes that those leave open. Only what
//! a sketch can't rule out comes to the exact core: [`gains`] looks downstream of the changed
//! states, and [`exact`] compares findings. [`rewritten`] is a second pass, for tunnels and other
//! rewrites. [`search`] keeps the witnesses, and knows when no more can be learnt.

mod acyclic;
mod blame;
mod clip;
mod exact;
mod expectations;
mod family;
mod gains;
mod reach;
mod redundant;
mod rewritten;
mod rows;
mod search;
mod single;
mod sorter;
mod suspects;
mod unreal;
mod upstream;

use std::ops::ControlFlow;

use foldhash::HashMap;
use hopcheck_model::{Judgement, Step};

use crate::kinds::Kinds;
use crate::store::{Plane, Sided};
use crate::walk::Walker;
use search::Search;

pub(crate) use blame::blame;
pub(crate) use clip::{clip, clip_to};
pub(crate) use exact::Comparison;
pub(crate) use expectations::Expectations;
pub(crate) use gains::changed_pairs;
pub(crate) use gains::gaining;
pub(crate) use gains::may_gain;
pub(crate) use gains::suspected_kinds;
pub(crate) use reach::{Area, areas, changed_switches, hull, own_areas, own_changed_switches};
pub(crate) use search::Known;
pub(crate) use upstream::Upstream;

/// Cutting a class in two takes a look at every filter, so a verdict does that later than an audit.
pub(crate) const HALVING_FACTOR: u64 = 10;

pub(crate) fn judge(plane: &Plane, walker: &mut Walker, step: &Step, known: Known) -> Judgement {
    walker.tunnels.abridged = plane.settings.shortcuts && plane.rewrites.tunnels_begin_inside();
    let search = Search::new(step, known);
    // No sketch will show what a settled kind's findings stir.
    walker.sketcher.stirred += u64::from(!search.unsettled(Kinds::all()).is_all());
    let (covered, unreal) = Default::default();
    let mut judge = Judge {
        plane,
        walker,
        search,
        shown: None,
        probes_in_vain: 0,
        oversized: 0,
        covered,
        unreal,
    };
    let mut areas = reach::own_areas(plane);
    if let Some(leaks) = plane
        .settings
        .shortcuts
        .then(|| judge.walker.sketcher.leaks(plane, &mut judge.walker.fans))
        .flatten()
    {
        judge.walker.hits.denied_inside_the_fence += 1;
        areas = reach::narrowed_to(plane, &areas, &leaks);
    }
    let is_narrow = areas.iter().all(|area| area.dest.is_host());
    if plane.settings.shortcuts
        && !is_narrow
        && let Some(overridden) = redundant::overridden(plane)
    {
        judge.walker.hits.redundant_filter += 1;
        areas = reach::narrowed_to(plane, &areas, &overridden);
    }
    let _ = match plane.rewrites.is_empty() {
        true => areas.iter().try_for_each(|area| judge.area(area)),
        false => judge.with_rewrites(&areas),
    };
    let mut judgement = judge.search.finish();
    walker.tunnels.abridged = false;
    // The search has allowed for its own. What follows it hasn't.
    let graphs_given_up = walker.graphs_given_up;
    if !walker.sketcher.pace.has_stopped() {
        crate::doubt::note_filters(plane, walker);
        crate::intents::judge(plane, walker, step, &mut judgement);
        judgement = crate::doubt::qualify(plane, walker, step, judgement);
    }
    let lacks_some = walker.nesting.omissions > 0 || walker.graphs_given_up > graphs_given_up;
    if lacks_some || walker.sketcher.pace.has_stopped() {
        walker.sketcher.stirred += 1;
        let suspected = std::mem::take(&mut judgement.violations);
        judgement.merge(Judgement { suspected, ..Judgement::too_complex() });
        judgement.unexpected = false;
    }
    judgement
}

struct Judge<'a> {
    plane: &'a Plane,
    walker: &'a mut Walker,
    search: Search<'a>,
    /// While one header is tried in place of many, the addresses that it stands for.
    shown: Option<String>,
    /// By block, the changed leaves that their family's sketch stood for.
    covered: HashMap<u32, u64>,
    /// How often entries near the change showed nothing in a class that looked faulty.
    probes_in_vain: usize,
    /// How many classes were within the work limit only piece by piece.
    oversized: usize,
    unreal: unreal::Unreal<'a>,
}

impl Judge<'_> {
    fn area(&mut self, area: &Area) -> ControlFlow<()> {
        let plane = self.plane;
        self.walker.sketcher.pace.allow(0)?;
        let exists = Sided::from_fn(|side| plane.view(side).network.has_vrf(area.dest.vrf));
        if !exists.after {
            return ControlFlow::Continue(());
        }
        if !plane.settings.shortcuts || !exists.before {
            return area.classes(plane).try_for_each(|class| self.class(&class, Kinds::all()));
        }
        self.suspects_in(area)
    }
}
