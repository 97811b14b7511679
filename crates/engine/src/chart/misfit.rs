//! What a chart can still say of one address that doesn't fit it.
//!
//! A faulty address differs from its region at a few switches. With those taken as defects of its
//! own, the chart's claims hold for it too. Its own paths, if it has any, are just more such defects.

use hopcheck_model::{End, Match, SwitchId};
use smallvec::SmallVec;

use super::Charts;
use super::absorb::Spot;
use super::booths::steering;
use super::fit::{Defects, Fitting};
use super::harm::{Harm, Reach};
use super::marks::{Chart, Defect, Ending};
use super::tolls::Toll;
use super::upstream::upstream_of;
use super::veils::Veils;
use crate::kinds::Kinds;
use crate::sketch::Sketcher;
use crate::store::{Door, Side};
use crate::walk::{Class, FanId, Fans, Spoke, Target};

/// What the open step may do to one address.
pub(crate) enum Outlook {
    /// No state takes other steps.
    Unchanged,
    /// Every state keeps its outcome.
    Steady,
    /// Those of which it may have any finding after the step.
    Kinds(Kinds),
    /// It can have no finding but an inconsistency, from an entry of one of these switches.
    MixedFrom { switches: Vec<SwitchId>, is_handed_over: bool, is_narrowed: bool },
}

impl Charts {
    /// The class must be a single address.
    pub fn outlook(&mut self, class: &Class, fans: &mut Fans, sketcher: &Sketcher) -> Outlook {
        let id = self.heads.over(class.dest);
        let is_mended = self.mended.contains(&(id, class.dest));
        let mut veils = std::mem::take(&mut self.veils);
        let (fitting, sheet, distances) = self.fitting(class.plane, fans, id);
        let outlook = match sheet.chart.as_ref().filter(|_| !class.plane.delta.edited) {
            None => Outlook::Kinds(Kinds::all()),
            Some(chart) => {
                let reach = Reach::new(fitting.view, distances);
                Address { class, chart, fitting, reach, sketcher, is_mended }.outlook(&mut veils)
            }
        };
        self.veils = veils;
        outlook
    }
}

struct Address<'a> {
    class: &'a Class<'a>,
    chart: &'a Chart,
    fitting: Fitting<'a>,
    reach: Reach<'a>,
    sketcher: &'a Sketcher,
    /// Whether the open step made it fit again.
    is_mended: bool,
}

impl Address<'_> {
    fn outlook(mut self, veils: &mut Veils) -> Outlook {
        let (class, chart, delta) = (self.class, self.chart, &self.class.plane.delta);
        let changed = crate::judge::own_changed_switches(class);
        if changed.is_empty() {
            return Outlook::Unchanged;
        }
        let defects = self.defects();
        let is_one_route = delta.routes.len() == 1 && !delta.everywhere && changed.len() == 1;
        if (is_one_route || delta.routes.is_empty())
            && delta.refiltered.is_empty()
            && !self.is_mended
            && chart.ending == Ending::Home
        {
            let has_odd_tail = defects.iter().any(|it| chart.style(it.switch).is_end);
            let veils = if has_odd_tail && chart.is_fenced { self.veils(veils) } else { &[] };
            if changed.iter().all(|&it| self.keeps_its_outcome(it, &defects, veils)) {
                return Outlook::Steady;
            }
        }
        let around = self.harm_around(&defects, &changed);
        if !around.is_some() && self.only_opens_the_fence(&defects) {
            let is_met = |fenced: &Match| class.restrict(fenced).is_some();
            let veils = if self.fitting.fence.iter().any(is_met) { self.veils(veils) } else { &[] };
            if let Some(outlook) = self.mixed_from(&changed, veils, defects.len() > 1) {
                return outlook;
            }
        }
        Outlook::Kinds((around | self.own_harm(&defects)).kinds())
    }

    /// The entries that may come both to a veil and to a changed state, where all else that acts fits.
    fn mixed_from(
        &mut self,
        changed: &[SwitchId],
        veils: &[SwitchId],
        is_handed_over: bool,
    ) -> Option<Outlook> {
        let (chart, view) = (self.chart, self.fitting.view);
        if is_handed_over || veils.is_empty() {
            let switches = upstream_of(view, chart, veils)?;
            return Some(Outlook::MixedFrom { switches, is_handed_over, is_narrowed: false });
        }
        let differing: SmallVec<[SwitchId; 4]> =
            changed.iter().copied().filter(|&it| !self.only_has_other_ports(it)).collect();
        let mut may_descend = |from, to, centre| self.reach.may_descend(chart, from, to, centre);
        let mut met = veils.to_vec();
        met.retain(|&veil| {
            differing.iter().any(|&it| !chart.style(it).is_origin || may_descend(it, veil, it))
        });
        let mut switches =
            if met.is_empty() { Vec::new() } else { upstream_of(view, chart, &met)? };
        let count = switches.len();
        switches.retain(|&from| differing.iter().any(|&to| may_descend(from, to, to)));
        let is_narrowed = met.len() < veils.len() || switches.len() < count;
        Some(Outlook::MixedFrom { switches, is_handed_over, is_narrowed })
    }

    /// Whether the switch's states lead to the doors that they did, as most do when a port comes up.
    fn only_has_other_ports(&mut self, switch: SwitchId) -> bool {
        let delta = &self.class.plane.delta;
        delta.routes.is_empty()
            && delta.refiltered.is_empty()
            && self.is_led_by_its_route(switch)
            && self.leads_as_it_did(switch)
    }

    fn is_led_by_its_route(&self, switch: SwitchId) -> bool {
        !self.is_steered(switch) && self.fitting.view.config(switch).u_turns
    }

    fn leads_as_it_did(&mut self, switch: SwitchId) -> bool {
        let view = self.class.plane.view(Side::Before);
        let route = self.class.action(Side::Before, switch);
        self.fitting.fans.of_route(view, switch, route) == self.fan_at(switch)
    }

    /// For a switch whose route, groups or live ports changed.
    fn keeps_its_outcome(
        &mut self,
        switch: SwitchId,
        defects: &[Defect],
        veils: &[SwitchId],
    ) -> bool {
        let (class, chart) = (self.class, self.chart);
        let is_replugged = class.plane.delta.routes.is_empty();
        if is_replugged && !self.is_led_by_its_route(switch) {
            return false;
        }
        let leads_as_it_did = is_replugged && self.leads_as_it_did(switch);
        let mut spot = Spot { dest: class.dest, chart, reach: &mut self.reach, defects, veils };
        match leads_as_it_did {
            // On a cycle, a port beside a parallel one is a new step.
            true => !spot.may_be_on_a_cycle(switch),
            false => !chart.style(switch).is_end && spot.absorbs(self.fitting.fans, class, switch),
        }
    }

    fn fan_at(&mut self, switch: SwitchId) -> FanId {
        self.fitting.fans.of_route(
            self.fitting.view,
            switch,
            self.class.action(Side::After, switch),
        )
    }

    /// Where the address doesn't fit after the step, apart from the chart's own defects.
    fn defects(&mut self) -> Defects {
        let levels = &self.class.levels;
        let is_in_a_misfit =
            levels[1..].iter().any(|level| self.chart.misfits.contains(&level.dest));
        // Once it is mended its own paths are sound, unless a prefix around it spoils them.
        let unknown = if is_in_a_misfit { levels.len() } else { usize::from(!self.is_mended) };
        self.fitting.unfit_routes(self.chart, &levels[..unknown])
    }

    /// A new finding is had from upstream of a changed switch, and needs a defect of its kind below
    /// that. These are the chart's.
    fn harm_around(&mut self, defects: &[Defect], changed: &[SwitchId]) -> Harm {
        let ends = defects.iter().flat_map(|defect| defect.climbs.iter().chain([&defect.switch]));
        let mut harm = Harm::empty();
        for &switch in changed.iter().chain(ends) {
            if !harm.contains(Harm::ALL_KINDS) {
                harm |= self.reach.around(self.chart, switch).at(self.class.dest);
            }
        }
        harm | Harm::MIXED.when(harm.contains(Harm::RETOLLED))
    }

    fn own_harm(&mut self, defects: &[Defect]) -> Harm {
        let mut harm = defects.iter().fold(Harm::empty(), |harm, defect| harm | defect.harm);
        // No cycle goes up to a switch at which all paths end.
        if defects.iter().flat_map(|it| &it.climbs).all(|&climbed| self.ends_at(climbed)) {
            harm -= Harm::LOOP;
        }
        // The address may be wanted, and then null routes and denies count.
        if self.chart.ending == Ending::Nowhere {
            harm |= Harm::MIXED.when(self.chart.has_stray_delivery);
            for &end in &self.chart.ends {
                harm |= Harm::LOSS
                    .when(self.is_steered(end) || self.fan_at(end).end() == Some(End::Discard));
            }
        }
        harm
    }

    fn is_steered(&self, switch: SwitchId) -> bool {
        steering(self.fitting.view.config(switch), self.class.dest).next().is_some()
    }

    fn ends_at(&mut self, switch: SwitchId) -> bool {
        let fan = self.fan_at(switch);
        !self.is_steered(switch)
            && self.fitting.fans.spokes(fan).all(|spoke| !matches!(spoke.to, Target::Door(_)))
    }

    /// Whether all that is odd is a `deliver` at the home or just before it, as when an address is handed
    /// over. Paths then differ only by their veils.
    fn only_opens_the_fence(&mut self, defects: &[Defect]) -> bool {
        let chart = self.chart;
        let Some(home) = defects.iter().find(|it| chart.style(it.switch).is_end) else {
            return false;
        };
        let style = chart.style(home.switch);
        let others_deliver = defects.iter().filter(|it| it.switch != home.switch).all(|it| {
            style.arriving == Toll::FREE
                && chart.style(it.switch).is_last
                && self.delivers(it.switch)
        });
        chart.ending == Ending::Home
            && others_deliver
            && (self.delivers(home.switch) || defects.len() == 2 && self.hands_over(home.switch))
    }

    fn delivers(&mut self, switch: SwitchId) -> bool {
        self.fan_at(switch).end() == Some(End::Delivered)
    }

    /// Whether the home sends the address back to one switch, which delivers it. Paths by the home pay
    /// that switch's toll once more, but any entry with a path straight to it pays that on all of them.
    fn hands_over(&mut self, home: SwitchId) -> bool {
        let (chart, view, fan) = (self.chart, self.fitting.view, self.fan_at(home));
        let spokes: SmallVec<[Spoke; 2]> = self.fitting.fans.spokes(fan).collect();
        let [Spoke { to: Target::Door(Door { switch: next, .. }), .. }] = spokes[..] else {
            return false;
        };
        chart.style(home).leaving == Toll::FREE
            && !chart.style(next).is_origin
            && view.has_one_link_door(next)
            && !self.is_steered(next)
            && self.delivers(next)
    }

    fn veils<'v>(&self, known: &'v mut Veils) -> &'v [SwitchId] {
        known.of(self.fitting.booths, self.fitting.fence, self.sketcher, self.class)
    }
}
