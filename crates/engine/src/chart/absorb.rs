//! Clears a change of a route's ports for an address that is faulty somewhere else.

use hopcheck_model::SwitchId;

use super::colours::Colour;
use super::harm::{Harm, Reach};
use super::marks::{Chart, Defect};
use crate::store::{Dest, Door, Side, Sided};
use crate::walk::{Class, Fans, Spoke, Target};

/// One address in a chart that has a home.
pub(super) struct Spot<'a, 'r> {
    pub dest: Dest,
    pub chart: &'a Chart,
    pub reach: &'a mut Reach<'r>,
    pub defects: &'a [Defect],
    pub veils: &'a [SwitchId],
}

impl Spot<'_, '_> {
    /// Whether the switch is on no cycle, and each port that came or went fares as one that stays.
    ///
    /// From a clean spoke all paths pay its colour's tolls and come to the home's route. Whatever
    /// that does, it does alike to all of them.
    pub fn absorbs(&mut self, fans: &mut Fans, class: &Class, switch: SwitchId) -> bool {
        if !self.reach.view.config(switch).u_turns || self.may_be_on_a_cycle(switch) {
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
    pub fn may_be_on_a_cycle(&mut self, switch: SwitchId) -> bool {
        let (chart, reach) = (self.chart, &mut *self.reach);
        reach.straight_below(chart, switch).at(self.dest).contains(Harm::LOOP)
            || self.defects.iter().flat_map(|defect| &defect.climbs).any(|&climbed| {
                reach.may_descend(chart, climbed, switch, switch)
                    || reach.straight_below(chart, climbed).at(self.dest).contains(Harm::LOOP)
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
        !chart.style(next).is_origin
            && chart.style(next).rank < chart.style(from).rank
            && !self.reach.straight_below(chart, next).at(self.dest).is_some()
            && !obstacles.any(|&obstacle| self.reach.may_descend(chart, next, obstacle, next))
    }
}
