//! Whether an action, or a switch's filters, fit a chart.
//!
//! By induction on rank: if all that acts at and below a switch fits, then every path from it ends
//! in the class's tail, and pays just the tolls that its colour stands for. Each route is tried by
//! itself, so that holds for any class, whichever prefixes its routes come from.

use std::sync::Arc;

use hopcheck_model::{End, Match, SwitchId};
use smallvec::SmallVec;

use super::booths::{Booths, Lists, steering};
use super::harm::Harm;
use super::heads::{ChartId, Heads};
use super::marks::{Chart, Defect, Ending, Part};
use super::tolls::{Toll, Tolls};
use super::within::Within;
use crate::store::{Acl, ActionId, Dest, Rule, TrunkId, View};
use crate::walk::{FanId, Fans, Level, Target};

/// A switch with more steering filters than this for one region keeps its routes in them.
pub(super) const MOST_STEERING: usize = 128;

pub(super) type Defects = SmallVec<[Defect; 2]>;

/// What it takes to try things against one chart.
pub(super) struct Fitting<'a> {
    pub view: View<'a>,
    pub fans: &'a mut Fans,
    pub heads: &'a Heads,
    pub booths: &'a Booths,
    pub tolls: &'a mut Tolls,
    pub fence: &'a [Match],
    pub id: ChartId,
    pub head: Dest,
    pub trunk: Option<TrunkId>,
}

fn meets_region(heads: &Heads, id: ChartId, matching: &Match) -> bool {
    let head = heads.dest(id);
    head.is_named_by(matching)
        && matching.dst.map(|dst| dst.enclosing()).is_none_or(|prefix| {
            prefix.length() <= head.prefix.length() || heads.over(Dest { prefix, ..head }) == id
        })
}

impl Fitting<'_> {
    /// The route that the head has at a switch, or inherits.
    #[inline]
    pub fn head_route(&self, switch: SwitchId) -> Option<ActionId> {
        self.head_route_and_prefix(switch).map(|(action, _)| action)
    }

    #[inline]
    pub fn head_route_and_prefix(&self, switch: SwitchId) -> Option<(ActionId, Dest)> {
        let routes = &self.view.plane.routes;
        let mut trunks = routes.outward(self.trunk).map(|id| routes.trunk(id));
        trunks.find_map(|trunk| Some((trunk.rules.get(switch)?, trunk.dest)))
    }

    /// What a list denies in the region.
    pub fn toll(&mut self, acl: &Option<Arc<Acl>>, is_fenced: bool) -> Toll {
        let (fence, heads, id) = (if is_fenced { self.fence } else { &[] }, self.heads, self.id);
        acl.as_ref().map_or(Toll::FREE, |acl| {
            self.tolls.toll(acl, fence, self.head.prefix, |it| meets_region(heads, id, it))
        })
    }

    /// Adds the headers for which some list departs from the charted toll. If any does, says whether
    /// the lists are alike all the same.
    fn compare(
        &mut self,
        chart: &Chart,
        lists: &Lists,
        charted: Toll,
        within: &mut Within,
    ) -> Option<bool> {
        if charted == Toll::UNTOLD && lists.len() == 1 {
            return None;
        }
        let tolls: SmallVec<[Toll; 2]> =
            lists.iter().map(|acl| self.toll(acl, chart.is_fenced)).collect();
        let charted = if charted == Toll::UNTOLD { *tolls.first()? } else { charted };
        let mut departing = tolls.iter().filter(|&&toll| toll != charted).peekable();
        departing.peek()?;
        departing.for_each(|&toll| within.add(&self.tolls.difference(toll, charted)));
        Some(tolls.iter().all(|&toll| toll == tolls[0]))
    }

    #[inline]
    pub fn route_defect(&mut self, chart: &Chart, switch: SwitchId, fan: FanId) -> Defect {
        let mut defect = Defect::new(switch, Part::Route, Harm::empty());
        self.add_harm(chart, fan, &mut defect);
        defect
    }

    /// The routes that don't fit, of those of a class's prefixes that are longer than the head.
    pub fn unfit_routes(&mut self, chart: &Chart, levels: &[Level]) -> Defects {
        let (view, head, mut defects) = (self.view, self.head, Defects::new());
        for level in levels.iter().take_while(|level| level.dest != head) {
            for rule in level.rules.iter().filter(|it| view.network.has_switch(it.switch)) {
                let fan = self.fans.of_route(view, rule.switch, Some(rule.action));
                let defect = self.route_defect(chart, rule.switch, fan);
                defects.extend(defect.harm.is_some().then_some(defect));
            }
        }
        defects
    }

    pub fn fits(&mut self, view: View, chart: &Chart, Rule { switch, action }: Rule) -> bool {
        !view.network.has_switch(switch) || {
            let fan = self.fans.of_route(view, switch, Some(action));
            !self.route_defect(chart, switch, fan).harm.is_some()
        }
    }

    #[inline]
    fn add_harm(&self, chart: &Chart, fan: FanId, defect: &mut Defect) {
        let (style, spokes) = (chart.style(defect.switch), self.fans.spokes(fan));
        let ends = |ending: Ending| style.is_end && chart.ending == ending;
        let stray = Harm::MIXED | Harm::DELIVERS;
        defect.harm |= match fan.end() {
            None => Harm::empty(),
            Some(End::Delivered) => {
                let is_free = ends(Ending::Anycast) && style.delivering == Toll::FREE;
                stray.when(chart.is_fenced || !ends(Ending::Home) && !is_free)
            }
            Some(End::Denied) => Harm::MIXED.when(!ends(Ending::Home) && !ends(Ending::Nowhere)),
            Some(End::Discard) => Harm::LOSS.when(!ends(Ending::Nowhere)),
            Some(_) => Harm::LOSS,
        };
        let (is_lone, ported) = (spokes.len() == 1, chart.ported(style));
        // A path that only goes down never asks for the port that it came by.
        let bars = |switch: SwitchId| !self.view.config(switch).u_turns;
        for spoke in spokes {
            defect.harm |= match spoke.to {
                Target::Door(door) => {
                    let next = chart.style(door.switch);
                    let onward = ported.map_or(Some(style.onward), |it| it.onward(spoke.departure));
                    let is_alike = onward == Some(chart.colour(door));
                    let climbs = next.rank >= style.rank || next.is_origin;
                    if climbs {
                        defect.climbs.push(door.switch);
                    }
                    Harm::LOOP.when(climbs)
                        | Harm::LOSS.when(climbs && (bars(defect.switch) || bars(door.switch)))
                        | Harm::MIXED.when(!is_alike && !style.is_mixed || style.is_end)
                }
                Target::Edge(_) if ends(Ending::Anycast) || ends(Ending::Home) && is_lone => {
                    Harm::empty()
                }
                Target::Edge(_) => stray | Harm::LOSS.when(bars(defect.switch)),
                // No toll accounts for the filters of a port that faces nothing.
                Target::Unlinked(_) => Harm::LOSS | Harm::MIXED.when(spoke.departure.is_some()),
            };
        }
    }

    /// A filter that steers counts as one more action, whatever hides it.
    pub fn filter_defect(&mut self, chart: &Chart, switch: SwitchId) -> Defect {
        let mut defect = Defect::new(switch, Part::Filters, Harm::empty());
        let (style, booth) = (chart.style(switch), self.booths.get(switch));
        let config = self.view.config(switch);
        let within = &mut defect.within;
        let (arriving, leaving) = match chart.ported(style) {
            Some(ported) => {
                *within = self.compare_doors(chart, switch, ported);
                (None, (!within.is_nowhere()).then_some(false))
            }
            None => (
                self.compare(chart, &booth.arriving, style.arriving, within),
                self.compare(chart, &booth.leaving, style.leaving, within),
            ),
        };
        // What all of an origin's paths pay, its own entries being all that it has, sets none apart.
        let is_free_to_differ = style.is_origin && !style.is_end;
        defect.harm = match (arriving, leaving) {
            (None, None) => Harm::empty(),
            (_, None | Some(true)) if is_free_to_differ => Harm::RETOLLED,
            _ if is_free_to_differ && self.head_leaves_by_one_door(switch) => {
                Harm::RETOLLED | Harm::BY_HEAD_ALONE
            }
            _ => Harm::MIXED,
        };
        if style.is_end && chart.ending == Ending::Anycast {
            let delivering = self.compare(chart, &booth.delivering, style.delivering, within);
            defect.harm |= Harm::MIXED.when(delivering.is_some());
        }
        let may_deliver =
            style.is_end && chart.ending != Ending::Nowhere || chart.is_on_own_path(switch);
        // Its own entries can't leave by the edge port that they came in at.
        let bars_an_edge = style.is_end && chart.ending != Ending::Nowhere && !config.u_turns;
        if may_deliver && chart.is_fenced && !booth.is_fenced || bars_an_edge {
            defect.harm |= Harm::MIXED | Harm::LOSS.when(bars_an_edge);
            defect.within = Within::Anywhere;
        }
        let mut room = 0..MOST_STEERING;
        for filter in steering(config, self.head) {
            if meets_region(self.heads, self.id, &filter.matching) {
                if room.next().is_none() {
                    return Defect::new(switch, Part::Filters, Harm::UNCHARTED);
                }
                let fan = self.fans.of_action(self.view, switch, &filter.action, None);
                let others = std::mem::take(&mut defect.harm);
                self.add_harm(chart, fan, &mut defect);
                // It may act at some doors only, and then the class has two tails.
                defect.harm |=
                    Harm::MIXED.when(style.is_end || others.contains(Harm::BY_HEAD_ALONE));
                if defect.harm.is_some() {
                    defect.within.add_match(&filter.matching);
                }
                defect.harm |= others;
            }
        }
        defect
    }

    fn head_leaves_by_one_door(&mut self, switch: SwitchId) -> bool {
        let fan = self.fans.of_route(self.view, switch, self.head_route(switch));
        let mut links = self.fans.spokes(fan).filter(|spoke| matches!(spoke.to, Target::Door(_)));
        links.next().is_none_or(|first| links.all(|spoke| spoke.departure == first.departure))
    }
}
