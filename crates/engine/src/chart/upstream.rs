//! The few switches from which a chart's classes may loop or be lost.

use hopcheck_model::SwitchId;

use super::harm::Harm;
use super::marks::{Chart, Defect};
use super::{Charts, Suspect};
use crate::kinds::Kinds;
use crate::sketch::{Disturbance, Entries};
use crate::store::{Plane, Side, View};

impl Charts {
    /// If only loops and black holes are sought, the switches whose entries can have any after the
    /// step. `None` if they are many.
    ///
    /// Such a path comes, by actions that fit, to a defect of its kind or to a climb. A leaf's own
    /// paths are sound, and never return to the chart's.
    pub fn faulty_entries(
        &self,
        plane: &Plane,
        step: &Disturbance,
        suspect: &Suspect,
    ) -> Option<Entries> {
        let chart = self.sheets[self.heads.over(suspect.dest)].chart.as_ref()?;
        let (seeks_losses, view) =
            (suspect.kinds.contains(Kinds::BLACK_HOLE), plane.view(Side::After));
        if !suspect.needs_a_defect || suspect.kinds.contains(Kinds::INCONSISTENT) {
            return None;
        }
        let mut faulty = Vec::new();
        for defect in chart.defects.iter().filter(|it| it.within.may_name(suspect.dest)) {
            if defect.harm.contains(Harm::LOOP) || seeks_losses && defect.harm.contains(Harm::LOSS)
            {
                faulty.push(defect.switch);
            }
        }
        let faulty = upstream_of(view, chart, &faulty)?;
        let mut changed = faulty.clone();
        if let Some(upstream) = Upstream::of_change(view, chart, step) {
            changed.retain(|switch| upstream.is_found[switch.index()]);
        }
        Some(Entries { faulty, changed })
    }
}

/// The switches that may lead to one of these by actions that fit. `None` if they are many.
pub(super) fn upstream_of(
    view: View,
    chart: &Chart,
    switches: &[SwitchId],
) -> Option<Vec<SwitchId>> {
    let mut upstream = Upstream::new(view, chart);
    switches.iter().try_for_each(|&switch| upstream.add(switch))?;
    Some(upstream.found)
}

struct Upstream<'a> {
    view: View<'a>,
    chart: &'a Chart,
    found: Vec<SwitchId>,
    /// By switch.
    is_found: Vec<bool>,
}

impl<'a> Upstream<'a> {
    fn new(view: View<'a>, chart: &'a Chart) -> Self {
        Self { view, chart, found: Vec::new(), is_found: vec![false; view.network.switch_slots()] }
    }

    /// The switches that may lead to a changed one, by any route of a class that fits.
    fn of_change(view: View<'a>, chart: &'a Chart, step: &Disturbance) -> Option<Self> {
        let mut upstream = Self::new(view, chart);
        let disturbed = (0..step.switch_count()).map(|place| step.switch(place));
        let rerouted = view.plane.delta.routes.iter().map(|edit| edit.switch);
        upstream.add_through(chart.defects.iter(), rerouted.chain(disturbed))?;
        // Any switch may lead to a leaf's own paths.
        (!upstream.found.iter().any(|&switch| chart.is_on_own_path(switch))).then_some(upstream)
    }

    /// Adds switches, and those that may lead to them by actions that fit and by the defects' climbs.
    fn add_through<'d>(
        &mut self,
        defects: impl Iterator<Item = &'d Defect> + Clone,
        mut switches: impl Iterator<Item = SwitchId>,
    ) -> Option<()> {
        switches.try_for_each(|switch| self.add(switch))?;
        while let Some(defect) = defects.clone().find(|defect| self.is_climbed_into(defect)) {
            self.add(defect.switch)?;
        }
        Some(())
    }

    fn is_climbed_into(&self, defect: &Defect) -> bool {
        !self.is_found[defect.switch.index()]
            && defect.climbs.iter().any(|it| self.is_found[it.index()])
    }

    /// Adds a switch, and those that may lead to it by actions that fit. `None` once they are many.
    fn add(&mut self, switch: SwitchId) -> Option<()> {
        let (view, chart, mut next) = (self.view, self.chart, self.found.len());
        let most = (self.is_found.len() / 8).max(view.plane.settings.fewest_together * 8);
        self.note(switch);
        while let Some(&switch) = self.found.get(next) {
            next += 1;
            let style = chart.style(switch);
            for &peer in view.config(switch).peers.iter().take_while(|_| !style.is_origin) {
                if chart.style(peer).rank > style.rank {
                    self.note(peer);
                }
            }
            (self.found.len() <= most).then_some(())?;
        }
        Some(())
    }

    fn note(&mut self, switch: SwitchId) {
        if !std::mem::replace(&mut self.is_found[switch.index()], true) {
            self.found.push(switch);
        }
    }
}
