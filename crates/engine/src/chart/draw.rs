//! Makes a chart from the tables. Any ranks and colours would be sound, since all is then tried
//! against them. These are the ones that the head's own routes fit best.

use hopcheck_model::{End, SwitchId};

use super::fit::Fitting;
use super::harm::Harm;
use super::longer::Fit;
use super::marks::{Chart, Defect, Ending, Part};
use super::paint::Draft;
use super::ranks::Ranks;
use super::within::MOST_MATCHES;
use crate::Hits;
use crate::store::{ClassId, Dest};
use crate::walk::{FanId, Target};

/// Each takes a look at its peers' fans.
const MOST_MENDED: usize = 64;

impl Fitting<'_> {
    /// `None` if too little would fit. `new_heads` gets the prefixes that need charts of their own.
    pub fn draw(&mut self, new_heads: &mut Vec<Dest>, hits: &mut Hits) -> Option<Chart> {
        let network = self.view.network;
        let switches = || (0..network.switch_slots() as u32).map(SwitchId);
        let fans: Vec<FanId> = switches()
            .map(|switch| {
                let route = self.head_route(switch).filter(|_| network.has_switch(switch));
                self.fans.of_route(self.view, switch, route)
            })
            .collect();
        let (ending, ends) = self.ends(&fans);
        let denies_the_fence =
            |end: &SwitchId| fans[end.index()].end().is_none() && self.booths.get(*end).is_fenced;
        let is_fenced = !self.fence.is_empty()
            && (ending == Ending::Nowhere || ends.iter().all(denies_the_fence));
        let ranks = Ranks::new(self.fans, &self.as_if_mended(&fans, hits));
        let draft = Draft { ranks, ending, ends, is_fenced };
        // A few denies that only some parallel paths have are better left out of the colours. They are
        // then defects for their own headers alone.
        let (mut chart, odd) = self.paint(&draft, &[])?;
        if (1..=MOST_MATCHES).contains(&odd.len()) {
            hits.charted_odd_denies += 1;
            chart = self.paint(&draft, &odd)?.0;
        }
        let is_as_painted = |this: &Self, switch: SwitchId| {
            let booth = this.booths.get(switch);
            odd.is_empty()
                && booth.arriving.len().max(booth.leaving.len()) <= 1
                && this.view.config(switch).plain_doors
        };
        let mut fitted = None;
        for (switch, _) in network.switches() {
            let style = *chart.style(switch);
            hits.charted_by_door += u64::from(style.ported.is_some());
            let key = Some((fans[switch.index()], style));
            if fitted != key {
                let defect = self.route_defect(&chart, switch, fans[switch.index()]);
                fitted = key.filter(|_| !defect.harm.is_some() && !style.is_end);
                chart.defects.extend(defect.harm.is_some().then_some(defect));
            }
            if style.is_end || !self.booths.is_plain(switch) && !is_as_painted(self, switch) {
                let defect = self.filter_defect(&chart, switch);
                chart.defects.extend(defect.harm.is_some().then_some(defect));
            }
            if chart.style(switch).is_mixed {
                chart.defects.push(Defect::new(switch, Part::Style, Harm::MIXED));
            }
        }
        chart.sum_up_defects();
        // Even with too many defects: they may be for the prefixes that get charts of their own.
        self.fit_region(&mut chart, new_heads, hits)?;
        chart.finish();
        Some(chart)
    }

    /// The fans, with a switch that has lost its route taken to do as one beside it does. It then has
    /// the only defect, and loses that when it is mended.
    fn as_if_mended(&self, fans: &[FanId], hits: &mut Hits) -> Vec<FanId> {
        let is_stuck = |fan: FanId| matches!(fan.end(), Some(End::NoRoute | End::NoLivePort));
        let mut mended = fans.to_vec();
        let stuck = (0..).map(SwitchId).zip(fans).filter(|it| is_stuck(*it.1));
        for (switch, _) in stuck.take(MOST_MENDED) {
            let beside = self.view.config(switch).peers.iter().find_map(|peer| {
                let mut next =
                    self.fans.spokes(fans[peer.index()]).filter_map(|spoke| match spoke.to {
                        Target::Door(door) => Some(door.switch),
                        _ => None,
                    });
                next.clone().find(|&it| it == switch)?;
                next.find(|it| fans[it.index()].end().is_none())
            });
            if let Some(beside) = beside {
                hits.charted_as_if_mended += 1;
                mended[switch.index()] = fans[beside.index()];
            }
        }
        mended
    }

    /// The switches at which the head's paths are meant to end.
    fn ends(&self, fans: &[FanId]) -> (Ending, Box<[SwitchId]>) {
        let those = |is_end: &dyn Fn(FanId) -> bool| -> Box<[SwitchId]> {
            (0..).zip(fans).filter(|it| is_end(*it.1)).map(|it| SwitchId(it.0)).collect()
        };
        let delivering = those(&|fan| {
            self.fans.delivers(fan)
                && self.fans.spokes(fan).all(|spoke| matches!(spoke.to, Target::Edge(_)))
        });
        match delivering.len() {
            0 => {
                (Ending::Nowhere, those(&|it| matches!(it.end(), Some(End::Discard | End::Denied))))
            }
            1 if self.fans.spokes(fans[delivering[0].index()]).len() <= 1 => {
                (Ending::Home, delivering)
            }
            _ => (Ending::Anycast, delivering),
        }
    }

    /// Tries every longer prefix of the region.
    fn fit_region(
        &mut self,
        chart: &mut Chart,
        new_heads: &mut Vec<Dest>,
        hits: &mut Hits,
    ) -> Option<()> {
        let (plane, head) = (self.view.plane, self.head);
        let mut holes = Vec::new();
        plane.routes.visit_trunks_inside(head, |id| {
            let trunk = plane.routes.trunk(id);
            if self.heads.find(trunk.dest).is_none() {
                if chart.has_too_many_misfits()
                    || self.prefix(chart, ClassId::Trunk(id)) != Fit::Misfit
                {
                    return true;
                }
                if !self.heads.deserves_a_chart(plane, trunk, new_heads.len()) {
                    return chart.misfits.insert(trunk.dest);
                }
                new_heads.push(trunk.dest);
            }
            holes.push(trunk.dest);
            false
        });
        for leaf in plane.routes.leaves_between(head, &holes).flat_map(|cell| cell.leaves()) {
            (!chart.is_overrun()).then_some(())?;
            match self.prefix(chart, ClassId::Leaf(leaf)) {
                Fit::Plain => {}
                Fit::Unfenced => hits.charted_unfenced += 1,
                Fit::ByOwnPaths => hits.charted_own_paths += 1,
                Fit::Misfit => _ = chart.misfits.insert(plane.routes.leaves().get(leaf).dest),
            }
        }
        (!chart.is_overrun()).then_some(())
    }
}
