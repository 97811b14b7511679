//! What a chart can still say of one address that doesn't fit it.
//!
//! A faulty address differs from its region at a few switches. With those taken as defects of its
//! own, the chart's claims hold for it too. Its own paths, if it has any, are just more such defects.

use hopcheck_model::SwitchId;
use smallvec::SmallVec;

use super::Charts;
use super::colours::Colour;
use super::fit::Fitting;
use super::harm::{Harm, Reach};
use super::marks::{Chart, Defect, Ending};
use crate::sketch::Sketcher;
use crate::store::{Dest, Door, Plane, Side, Sided};
use crate::walk::{Class, Fans, Spoke, Target};

/// The lists that deny inside the fence are remembered for this many addresses.
const MOST_VEILED: usize = 256;

/// What the open step may do to one address.
pub(crate) enum Outlook {
    /// Every state keeps its outcome.
    Steady,
    /// By kind, whether it may have any finding after the step.
    Kinds([bool; 3]),
}

type Defects = SmallVec<[Defect; 2]>;

impl Charts {
    /// The class must be a single address.
    pub fn outlook(&mut self, class: &Class, fans: &mut Fans, sketcher: &Sketcher) -> Outlook {
        let (plane, id) = (class.plane, self.heads.over(class.dest));
        let (delta, is_mended) = (&plane.delta, self.mended.contains(&(id, class.dest)));
        let switches = crate::judge::own_changed_switches(class);
        let mut veiled = std::mem::take(&mut self.veiled);
        let (mut fitting, sheet, distances) = self.fitting(plane, fans, id);
        let mut outlook = Outlook::Kinds([true; 3]);
        if let Some(chart) = sheet.chart.as_ref().filter(|_| !delta.edited) {
            let mut reach = Reach { view: fitting.view, distances };
            let defects = fitting.defects_of(chart, class, is_mended);
            let is_one_route = delta.routes.len() == 1
                && delta.refiltered.is_empty()
                && !delta.everywhere
                && !is_mended;
            let is_steady = is_one_route && switches.len() == 1 && {
                if veiled.len() > MOST_VEILED {
                    veiled.clear();
                }
                let has_odd_tail = defects.iter().any(|it| chart.style(it.switch).is_end);
                let veils: &[SwitchId] = match has_odd_tail && chart.is_fenced {
                    true => {
                        veiled.entry(class.dest).or_insert_with(|| fitting.veils(class, sketcher))
                    }
                    false => &[],
                };
                let mut spot =
                    Spot { dest: class.dest, chart, reach: &mut reach, defects: &defects, veils };
                spot.absorbs(fitting.fans, class, switches[0])
            };
            outlook = match is_steady {
                true => Outlook::Steady,
                false => {
                    Outlook::Kinds(harm(chart, &mut reach, class.dest, &defects, &switches).kinds())
                }
            };
        }
        self.veiled = veiled;
        outlook
    }

    /// Call it for each step that writes filters.
    pub(super) fn forget_veils(&mut self, plane: &Plane) {
        let mut matches = plane.delta.matches.iter();
        if matches.any(|matching| self.fence.iter().any(|it| it.overlaps(matching))) {
            self.veiled.clear();
        }
    }
}

/// A new finding is had from upstream of a changed switch, and needs a defect of its kind below that.
fn harm(
    chart: &Chart,
    reach: &mut Reach,
    dest: Dest,
    defects: &[Defect],
    changed: &[SwitchId],
) -> Harm {
    // Whether the address is wanted, and so whether null routes and denies count, may have changed.
    let mut harm = (Harm::LOSS | Harm::MIXED).when(chart.ending == Ending::Nowhere);
    defects.iter().for_each(|defect| harm |= defect.harm);
    let ends = defects.iter().flat_map(|defect| defect.climbs.iter().chain([&defect.switch]));
    for &switch in changed.iter().chain(ends) {
        if !harm.has(Harm::ALL) {
            harm |= reach.around(chart, switch).at(dest);
        }
    }
    harm | Harm::MIXED.when(harm.has(Harm::RETOLLED))
}

impl Fitting<'_> {
    /// Where the address doesn't fit after the step, apart from the chart's own defects.
    fn defects_of(&mut self, chart: &Chart, class: &Class, is_mended: bool) -> Defects {
        let mut defects = Defects::new();
        let (head, is_unfit) = (self.head, |dest: Dest| chart.misfits.contains(&dest));
        let is_in_a_misfit = class.levels[1..].iter().any(|level| is_unfit(level.dest));
        // Once it is mended its own paths are sound, unless a prefix around it spoils them.
        let unknown = if is_in_a_misfit { class.levels.len() } else { usize::from(!is_mended) };
        for level in class.levels[..unknown].iter().take_while(|level| level.dest != head) {
            for rule in level.rules.iter().filter(|it| self.view.network.has_switch(it.switch)) {
                let fan = self.fans.of_route(self.view, rule.switch, Some(rule.action));
                let defect = self.route_defect(chart, rule.switch, fan);
                defects.extend(defect.harm.is_some().then_some(defect));
            }
        }
        defects
    }

    /// The switches whose links may deny some of the address inside the fence. Tolls leave that out,
    /// which is right only for a tail that denies it all.
    fn veils(&self, class: &Class, sketcher: &Sketcher) -> Box<[SwitchId]> {
        let is_veiled = |&switch: &SwitchId| {
            let gate = self.gates.get(switch);
            let mut lists = gate.arriving.iter().chain(&gate.leaving).flatten();
            lists.any(|acl| sketcher.may_deny_inside_the_fence(acl, class))
        };
        let all = (0..self.view.network.switch_slots() as u32).map(SwitchId);
        all.filter(|&switch| !self.gates.is_plain(switch)).filter(is_veiled).collect()
    }
}

/// One address in a chart.
struct Spot<'a, 'r> {
    dest: Dest,
    chart: &'a Chart,
    reach: &'a mut Reach<'r>,
    defects: &'a [Defect],
    veils: &'a [SwitchId],
}

impl Spot<'_, '_> {
    /// Whether the switch is on no cycle, and each port that came or went fares as one that stays.
    ///
    /// From a clean spoke all paths pay its colour's tolls and come to the home's route. Whatever
    /// that does, it does alike to all of them.
    fn absorbs(&mut self, fans: &mut Fans, class: &Class, switch: SwitchId) -> bool {
        if self.chart.ending != Ending::Home
            || !self.reach.view.config(switch).u_turns
            || self.may_be_on_a_cycle(switch)
        {
            return false;
        }
        let fan =
            |side: Side| fans.of_route(class.plane.view(side), switch, class.action(side, switch));
        let Sided { before, after } = Sided::from_fn(fan);
        let (kept, differing) = fans.compare(before, after);
        let mut covered = None;
        !kept.is_empty()
            && differing.into_iter().all(|spoke| {
                let look = self.look(spoke).filter(|_| self.is_clean(switch, spoke));
                look.is_some()
                    && (std::mem::replace(&mut covered, look) == look
                        || kept
                            .iter()
                            .any(|&it| self.look(it) == look && self.is_clean(switch, it)))
            })
    }

    /// Clean spokes that look alike have the same outcome.
    fn look(&self, spoke: Spoke) -> Option<(Option<Door>, Colour)> {
        let Target::Door(door) = spoke.to else { return None };
        Some((spoke.departure, self.chart.colour(door)))
    }

    /// A cycle has a climb, from which it comes to each of its switches by actions that fit, or by
    /// another climb.
    fn may_be_on_a_cycle(&mut self, switch: SwitchId) -> bool {
        let (chart, reach) = (self.chart, &mut *self.reach);
        reach.below(chart, switch).at(self.dest).has(Harm::LOOP)
            || self.defects.iter().flat_map(|defect| &defect.climbs).any(|&climbed| {
                reach.may_descend(chart, climbed, switch, climbed)
                    || reach.below(chart, climbed).at(self.dest).has(Harm::LOOP)
            })
    }

    /// Whether all that acts beyond the spoke fits, up to the home's route.
    fn is_clean(&mut self, from: SwitchId, spoke: Spoke) -> bool {
        let Target::Door(door) = spoke.to else { return false };
        let (chart, next) = (self.chart, door.switch);
        let is_tail = |it: &&Defect| chart.style(it.switch).is_end;
        let unfit = self.defects.iter().filter(|it| !is_tail(it)).map(|defect| &defect.switch);
        // One list on all the home's links is a part of the tail.
        let view = self.reach.view;
        let is_met_by_all = |it: SwitchId| chart.style(it).is_end && view.has_one_link_door(it);
        let mut obstacles = unfit.chain(self.veils.iter().filter(|&&it| !is_met_by_all(it)));
        !chart.style(next).is_source
            && chart.style(next).rank < chart.style(from).rank
            && !self.reach.below(chart, next).at(self.dest).is_some()
            && !obstacles.any(|&obstacle| self.reach.may_descend(chart, next, obstacle, obstacle))
    }
}
