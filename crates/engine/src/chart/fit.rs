//! Whether an action, a switch's filters or a longer prefix fits a chart.
//!
//! By induction on rank: if all that acts at and below a switch fits, then every path from it ends
//! in the class's tail, and pays just the tolls that its colour stands for. Each route is tried by
//! itself, so that holds for any class, whichever prefixes its routes come from.

use std::sync::Arc;

use hopcheck_model::{End, Match, SwitchId};
use smallvec::SmallVec;

use super::gates::{Gates, Lists, names, steering};
use super::harm::Harm;
use super::heads::{ChartId, Heads};
use super::marks::{Chart, Defect, Ending, Part};
use super::tolls::{Toll, Tolls};
use super::within::Within;
use crate::store::{Acl, ActionId, ClassId, Dest, Rule, Rules, TrunkId, View};
use crate::walk::{FanId, Fans, Spoke, Target};

/// Each takes a look at every list on a link.
const MOST_UNFENCED: usize = 64;
/// A switch with more steering filters than this for one region keeps its routes in them.
const MOST_STEERING: usize = 128;

/// What it takes to try things against one chart.
pub(super) struct Fitting<'a> {
    pub view: View<'a>,
    pub fans: &'a mut Fans,
    pub heads: &'a Heads,
    pub gates: &'a Gates,
    pub tolls: &'a mut Tolls,
    pub fence: &'a [Match],
    pub id: ChartId,
    pub head: Dest,
    pub trunk: Option<TrunkId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fit {
    /// Each of its routes does.
    Plain,
    /// Its routes take over from the chart, and lead to a tail of their own.
    ByOwnPaths,
    /// Either, but with a tail that lets the fence through.
    Unfenced,
    Misfit,
}

/// The last switch of a leaf's own paths, and then the tolls on the way to it, from the last.
type OwnColour = SmallVec<[(SwitchId, Toll); 3]>;

#[derive(Clone, PartialEq)]
enum Own {
    Untried,
    /// Some path leaves the leaf's own routes, or comes back, or they don't all fare alike.
    No,
    Yes(OwnColour),
}

fn meets_region(heads: &Heads, id: ChartId, matching: &Match) -> bool {
    let head = heads.dest(id);
    names(head, matching)
        && matching.dst.map(|dst| dst.enclosing()).is_none_or(|prefix| {
            prefix.length() <= head.prefix.length() || heads.over(Dest { prefix, ..head }) == id
        })
}

impl Fitting<'_> {
    /// The route that the head has at a switch, or inherits.
    #[inline]
    pub fn head_route(&self, switch: SwitchId) -> Option<ActionId> {
        let routes = &self.view.plane.routes;
        std::iter::successors(self.trunk, |&id| routes.trunk(id).parent)
            .find_map(|id| routes.trunk(id).rules.get(switch))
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
        let mut defect = Defect::new(switch, Part::Route, Harm::NONE);
        self.add_harm(chart, fan, &mut defect);
        defect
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
            None => Harm::NONE,
            Some(End::Delivered) => {
                let is_free = ends(Ending::Anycast) && style.delivering == Toll::FREE;
                stray.when(chart.is_fenced || !ends(Ending::Home) && !is_free)
            }
            Some(End::Denied) => Harm::MIXED.when(!ends(Ending::Home) && !ends(Ending::Nowhere)),
            Some(End::Discard) => Harm::LOSS.when(!ends(Ending::Nowhere)),
            Some(_) => Harm::LOSS,
        };
        let (is_lone, ported) = (spokes.len() == 1, chart.ported(style));
        for spoke in spokes {
            defect.harm |= match spoke.to {
                Target::Door(door) => {
                    let next = chart.style(door.switch);
                    let onward = ported.map_or(Some(style.onward), |it| it.onward(spoke.departure));
                    let is_alike = onward == Some(chart.colour(door));
                    let climbs = next.rank >= style.rank || next.is_source;
                    if climbs {
                        defect.climbs.push(door.switch);
                    }
                    Harm::LOOP.when(climbs)
                        | Harm::MIXED.when(!is_alike && !style.is_mixed || style.is_end)
                }
                Target::Edge(_) => {
                    stray.when(!(ends(Ending::Anycast) || ends(Ending::Home) && is_lone))
                }
                // No toll accounts for the filters of a port that faces nothing.
                Target::Unlinked(_) => Harm::LOSS | Harm::MIXED.when(spoke.departure.is_some()),
            };
        }
    }

    /// A filter that steers counts as one more action, whatever hides it.
    pub fn filter_defect(&mut self, chart: &Chart, switch: SwitchId) -> Defect {
        let mut defect = Defect::new(switch, Part::Filters, Harm::NONE);
        let (style, gate) = (chart.style(switch), self.gates.get(switch));
        let config = self.view.config(switch);
        let within = &mut defect.within;
        let (arriving, leaving) = match chart.ported(style) {
            Some(ported) => {
                *within = self.compare_doors(chart, switch, ported);
                (None, (!within.is_nowhere()).then_some(false))
            }
            None => (
                self.compare(chart, &gate.arriving, style.arriving, within),
                self.compare(chart, &gate.leaving, style.leaving, within),
            ),
        };
        // What all of a source's paths pay, its own entries being all that it has, sets none apart.
        let is_free_to_differ = style.is_source && !style.is_end;
        defect.harm = match (arriving, leaving) {
            (None, None) => Harm::NONE,
            (_, None | Some(true)) if is_free_to_differ => Harm::RETOLLED,
            _ if is_free_to_differ && self.head_leaves_by_one_door(switch) => {
                Harm::RETOLLED | Harm::BY_HEAD_ALONE
            }
            _ => Harm::MIXED,
        };
        if style.is_end && chart.ending == Ending::Anycast {
            let delivering = self.compare(chart, &gate.delivering, style.delivering, within);
            defect.harm |= Harm::MIXED.when(delivering.is_some());
        }
        let may_deliver =
            style.is_end && chart.ending != Ending::Nowhere || chart.is_on_own_path(switch);
        if may_deliver && chart.is_fenced && !gate.is_fenced || !config.u_turns {
            defect.harm |= Harm::MIXED | Harm::LOSS.when(!config.u_turns);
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
                defect.harm |= Harm::MIXED.when(style.is_end || others.has(Harm::BY_HEAD_ALONE));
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

    /// Of a longer prefix in the region.
    ///
    /// A tail that lets the fence through, as a switch's own address does, fits all the same if no
    /// link denies any of the prefix inside the fence: the tolls then leave nothing out.
    pub fn prefix(&mut self, chart: &mut Chart, class: ClassId) -> Fit {
        let (dest, _) = self.view.plane.routes.dest_and_rules(class);
        let fit = self.routes_of(chart, class);
        let was_unfenced = !chart.unfenced.is_empty() && chart.unfenced.remove(&dest);
        if fit != Fit::Misfit
            || !chart.is_fenced
            || chart.ending == Ending::Anycast
            || chart.unfenced.len() >= MOST_UNFENCED
        {
            return fit;
        }
        chart.is_fenced = false;
        let fit = self.routes_of(chart, class);
        chart.is_fenced = true;
        let switches = (0..self.view.network.switch_slots() as u32).map(SwitchId);
        let mut gates =
            switches.filter(|&it| !self.gates.is_plain(it)).map(|it| self.gates.get(it));
        // The open step's filters may be looked at only later.
        let is_known = was_unfenced && self.view.plane.delta.refiltered.is_empty();
        if fit == Fit::Misfit || !is_known && gates.any(|gate| gate.veils(self.fence, dest)) {
            return Fit::Misfit;
        }
        chart.unfenced.insert(dest);
        Fit::Unfenced
    }

    fn routes_of(&mut self, chart: &mut Chart, class: ClassId) -> Fit {
        let (view, (dest, rules)) = (self.view, self.view.plane.routes.dest_and_rules(class));
        rules.iter().for_each(|rule| chart.note_longer_route(rule.switch));
        if !rules.any(|rule| !self.fits(view, chart, rule)) {
            return Fit::Plain;
        }
        // A class inside it could come back from its own paths to the chart's.
        let is_leaf = matches!(class, ClassId::Leaf(_));
        match is_leaf.then(|| self.own_paths(chart, dest, rules)).flatten() {
            Some(switches) => {
                switches.into_iter().for_each(|switch| chart.put_on_own_path(switch));
                chart.has_wide_own_paths |= !dest.is_host();
                Fit::ByOwnPaths
            }
            None => Fit::Misfit,
        }
    }

    /// The switches at which a leaf doesn't follow the chart, if it is sound all the same.
    ///
    /// From each of them all paths stay on the leaf's routes and fare alike. No action that fits can
    /// come to one of the chart's ends without coming to one of them first, where only the chart's
    /// tail is left, and all those have the same paths. So the leaf just has a longer tail.
    fn own_paths(
        &mut self,
        chart: &Chart,
        dest: Dest,
        rules: &Rules,
    ) -> Option<SmallVec<[SwitchId; 16]>> {
        let view = self.view;
        let rules: SmallVec<[Rule; 16]> =
            rules.iter().filter(|rule| view.network.has_switch(rule.switch)).collect();
        let mut colours: SmallVec<[Own; 16]> = rules.iter().map(|_| Own::Untried).collect();
        for (place, &rule) in rules.iter().enumerate() {
            if colours[place] == Own::Untried && !self.fits(view, chart, rule) {
                self.colour_own(chart, dest, &rules, place, &mut colours);
                (colours[place] != Own::No).then_some(())?;
            }
        }
        let tried = rules.iter().zip(&colours).filter(|(_, colour)| **colour != Own::Untried);
        let mut own: SmallVec<[SwitchId; 16]> = tried.map(|(rule, _)| rule.switch).collect();
        let is_own = |switch: &SwitchId| own.binary_search(switch).is_ok();
        let is_entered = |switch: SwitchId| {
            let style = chart.style(switch);
            let sends = |peer: &SwitchId| chart.style(*peer).rank > style.rank && !is_own(peer);
            // Peers of one tier are usually numbered together, so one at either end is likely to do.
            let peers = &view.config(switch).peers;
            !style.is_source && peers.last().into_iter().chain(peers.iter()).any(sends)
        };
        let mut tail = None;
        for (rule, colour) in rules.iter().zip(colours) {
            let Own::Yes(mut colour) = colour else { continue };
            if !is_entered(rule.switch) {
                continue;
            }
            let style = chart.style(rule.switch);
            if style.is_end && chart.ending == Ending::Home {
                pay(&mut colour, rule.switch, style.arriving);
            }
            (style.is_last && *tail.get_or_insert_with(|| colour.clone()) == colour)
                .then_some(())?;
        }
        let bypassed: SmallVec<[SwitchId; 2]> =
            chart.ends.iter().copied().filter(|end| !is_own(end)).collect();
        if bypassed.iter().any(|&end| chart.ending == Ending::Nowhere || is_entered(end)) {
            return None;
        }
        own.extend(bypassed);
        Some(own)
    }

    fn colour_own(
        &mut self,
        chart: &Chart,
        dest: Dest,
        rules: &[Rule],
        place: usize,
        colours: &mut [Own],
    ) {
        if colours[place] == Own::Untried {
            colours[place] = Own::No;
            colours[place] =
                self.own_colour(chart, dest, rules, place, colours).map_or(Own::No, Own::Yes);
        }
    }

    fn own_colour(
        &mut self,
        chart: &Chart,
        dest: Dest,
        rules: &[Rule],
        place: usize,
        colours: &mut [Own],
    ) -> Option<OwnColour> {
        let (Rule { switch, action }, gates) = (rules[place], self.gates);
        if !gates.is_plain(switch) && steering(self.view.config(switch), dest).next().is_some() {
            return None;
        }
        let fan = self.fans.of_route(self.view, switch, Some(action));
        let span = self.fans.span(fan);
        let is_tail = match fan.end() {
            Some(end) => end == End::Denied || end == End::Delivered && !chart.is_fenced,
            None if span.len() == 1 && self.fans.delivers(fan) => {
                !chart.is_fenced || gates.get(switch).is_fenced
            }
            _ => false,
        };
        let mut colour = is_tail.then(|| [(switch, Toll::UNTOLD)].into_iter().collect());
        for spoke in span.filter(|_| !is_tail) {
            let Spoke { departure, to: Target::Door(door) } = self.fans.spoke(spoke) else {
                return None;
            };
            let next = rules.binary_search_by_key(&door.switch, |rule| rule.switch).ok()?;
            self.colour_own(chart, dest, rules, next, colours);
            let Own::Yes(mut beyond) = colours[next].clone() else { return None };
            let (near, far) = (chart.style(switch), chart.style(door.switch));
            let arriving = chart.ported(far).map_or(far.arriving, |it| it.arriving(door));
            pay(&mut beyond, door.switch, arriving);
            let leaving = chart.ported(near).map_or(near.leaving, |it| it.leaving(departure));
            pay(&mut beyond, switch, leaving);
            (*colour.get_or_insert_with(|| beyond.clone()) == beyond).then_some(())?;
        }
        colour
    }
}

fn pay(colour: &mut OwnColour, switch: SwitchId, toll: Toll) {
    match toll {
        Toll::FREE => {}
        Toll::UNTOLD => colour.push((switch, toll)),
        _ => colour.push((SwitchId(0), toll)),
    }
}
