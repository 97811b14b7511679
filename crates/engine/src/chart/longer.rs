//! Whether a longer prefix in a chart's region fits it.

use hopcheck_model::{End, SwitchId};
use smallvec::SmallVec;

use super::booths::steering;
use super::fit::Fitting;
use super::marks::{Chart, Ending};
use super::tolls::Toll;
use crate::store::{ClassId, Dest, Rule, Rules};
use crate::walk::{Spoke, Target};

/// Each takes a look at every list on a link.
const MOST_UNFENCED: usize = 64;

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

impl Fitting<'_> {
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
        let mut booths =
            switches.filter(|&it| !self.booths.is_plain(it)).map(|it| self.booths.get(it));
        // The open step's filters may be looked at only later.
        let is_known = was_unfenced && self.view.plane.delta.refiltered.is_empty();
        if fit == Fit::Misfit || !is_known && booths.any(|booth| booth.veils(self.fence, dest)) {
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
            !style.is_origin && peers.last().into_iter().chain(peers.iter()).any(sends)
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
        let (Rule { switch, action }, booths) = (rules[place], self.booths);
        if !booths.is_plain(switch) && steering(self.view.config(switch), dest).next().is_some() {
            return None;
        }
        let fan = self.fans.of_route(self.view, switch, Some(action));
        let span = self.fans.span(fan);
        let is_tail = match fan.end() {
            Some(end) => end == End::Denied || end == End::Delivered && !chart.is_fenced,
            None if span.len() == 1 && self.fans.delivers(fan) => {
                (!chart.is_fenced || booths.get(switch).is_fenced)
                    && self.view.config(switch).u_turns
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
