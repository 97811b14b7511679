//! The few switches from which a chart's classes may loop or be lost.

use hopcheck_model::SwitchId;

use super::harm::Harm;
use super::marks::{Chart, Defect};
use super::{Charts, Suspect};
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
        let ([_, seeks_losses, seeks_mixed], view) = (suspect.kinds, plane.view(Side::After));
        if !suspect.needs_a_defect || seeks_mixed {
            return None;
        }
        let mut faulty = Vec::new();
        for defect in chart.defects.iter().filter(|it| it.within.may_name(suspect.dest)) {
            if defect.harm.has(Harm::LOOP) || seeks_losses && defect.harm.has(Harm::LOSS) {
                let spoils_own_paths =
                    chart.is_on_own_path(defect.switch) && !view.config(defect.switch).u_turns;
                (!spoils_own_paths).then_some(())?;
                faulty.push(defect.switch);
            }
        }
        let faulty = upstream_of(view, chart, &faulty)?;
        let mut changed = faulty.clone();
        if let Some(upstream) = upstream_of_change(view, chart, step) {
            changed.retain(|switch| upstream.contains(switch));
        }
        Some(Entries { faulty, changed })
    }
}

/// The switches that may lead to a changed one. `None` if they are many.
fn upstream_of_change(view: View, chart: &Chart, step: &Disturbance) -> Option<Vec<SwitchId>> {
    let disturbed = (0..step.switch_count()).map(|place| step.switch(place));
    let mut found: Vec<SwitchId> =
        view.plane.delta.routes.iter().map(|edit| edit.switch).chain(disturbed).collect();
    loop {
        // Any switch may lead to a leaf's own paths.
        found = upstream_of(view, chart, &found)
            .filter(|all| !all.iter().any(|&it| chart.is_on_own_path(it)))?;
        let climbs_in = |defect: &&Defect| {
            defect.climbs.iter().any(|it| found.contains(it)) && !found.contains(&defect.switch)
        };
        match chart.defects.iter().find(climbs_in) {
            Some(defect) => found.push(defect.switch),
            None => return Some(found),
        }
    }
}

/// The switches that may lead to one of these by actions that fit. `None` if they are many.
pub(super) fn upstream_of(
    view: View,
    chart: &Chart,
    switches: &[SwitchId],
) -> Option<Vec<SwitchId>> {
    let most = (view.network.switch_slots() / 8).max(view.plane.settings.fewest_together * 8);
    let mut found: super::tolls::IndexSet<SwitchId> = switches.iter().copied().collect();
    let mut next = 0;
    while let Some(&switch) = found.get_index(next) {
        let (style, peers) = (chart.style(switch), view.config(switch).peers.iter());
        found.extend(peers.filter(|&&it| !style.is_source && chart.style(it).rank > style.rank));
        next += 1;
        (found.len() <= most).then_some(())?;
    }
    Some(found.into_iter().collect())
}
