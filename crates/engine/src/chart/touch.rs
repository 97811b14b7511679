//! What the open step does to which chart. A chart that it doesn't touch has no class that changed.

use hopcheck_model::{Action, Match, PortSet, SwitchId};

use super::Charts;
use super::booths::{Lists, deny_alike};
use super::fit::MOST_STEERING;
use super::harm::Harm;
use super::heads::{ChartId, is_widely_routed};
use super::marks::{Defect, Part};
use crate::judge::Area;
use crate::sketch::Sketcher;
use crate::store::{ActionId, ClassId, Dest, Doors, Plane, RouteEdit, Side, Sided, steers};
use crate::walk::{Fans, Twins};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum What {
    /// The switch may take other steps, but each action leads to the switches that it did.
    Steps,
    /// The route that the head has there, or inherits, may lead elsewhere.
    Route,
    /// Its filters, or where they steer, and whether a path from another switch is denied otherwise.
    Filters { denies_otherwise: bool },
    /// Those of the step's route edits at this place, which is of a longer prefix.
    Edit(u32),
    /// A route of a longer prefix that the step didn't write may have ceased to fit.
    Class(ClassId),
}

#[derive(Clone, Copy)]
pub(super) struct Touch {
    pub chart: ChartId,
    pub switch: SwitchId,
    pub what: What,
}

impl Charts {
    pub(super) fn touch_routes(&mut self, plane: &Plane) {
        let mut first = 0;
        for edits in plane.delta.routes.chunk_by(|a, b| a.dest == b.dest) {
            let (dest, places) = (edits[0].dest, first..first + edits.len() as u32);
            first = places.end;
            let chart = self.heads.over(dest);
            let is_head = self.heads.dest(chart) == dest;
            for (place, &RouteEdit { switch, after, .. }) in places.zip(edits) {
                if is_head {
                    self.heads.note_route(chart, switch, after.is_some());
                }
                if plane.network().has_switch(switch) {
                    let what = if is_head { What::Route } else { What::Edit(place) };
                    self.touches.push(Touch { chart, switch, what });
                    // One with a longer route that the step has written is touched for that.
                    for chart in self.heads.heirs(dest, switch).collect::<Vec<_>>() {
                        let own = self.heads.trunk(plane, chart);
                        let trunks = plane.routes.outward(own);
                        let between = trunks.skip(1).map(|id| plane.routes.trunk(id));
                        let mut between = between.take_while(|trunk| trunk.dest != dest);
                        if between.all(|trunk| trunk.rules.get(switch).is_none()) {
                            self.touches.push(Touch { chart, switch, what: What::Route });
                        }
                    }
                }
            }
        }
    }

    /// Gives charts to the prefixes that the step has spread widely, and takes them from those gone.
    pub(super) fn follow_heads(&mut self, plane: &Plane) {
        for edit in plane.delta.routes.iter().filter(|edit| !edit.dest.is_root()) {
            if edit.before.is_some() == edit.after.is_some() {
                continue;
            }
            let (_, rules) = plane.routes.dest_and_rules(plane.routes.class_over(edit.dest).0);
            if is_widely_routed(plane, rules) && self.heads.find(edit.dest).is_none() {
                self.add_head(plane, edit.dest);
            } else if let Some(id) = rules.is_empty().then(|| self.heads.find(edit.dest)).flatten()
            {
                self.remove_head(id);
            }
        }
    }

    /// Says whether some state may deny other headers than it did.
    pub(super) fn touch_filters(
        &mut self,
        plane: &Plane,
        sketcher: &mut Sketcher,
        switch: SwitchId,
        areas: &[Dest],
    ) -> bool {
        let configs = Sided::from_fn(|side| plane.view(side).config(switch));
        let old = self.booths.renew(plane.view(Side::After), switch, sketcher);
        let new = self.booths.get(switch).clone();
        let gone = old.acls().filter(|old| new.acls().all(|new| new.serial != old.serial));
        gone.for_each(|old| self.tolls.replace_list(old, new.acls().map(|acl| &**acl)));

        let moves_ports = !configs.before.arrivals.same_ports(&configs.after.arrivals)
            || !configs.before.departures.same_ports(&configs.after.departures)
            || !configs.before.departures.same_guarded(&configs.after.departures);
        if moves_ports && old.linked.iter().any(|doors| doors.len() > 1) {
            let charts = self.sheets.iter_mut().filter_map(|sheet| sheet.chart.as_mut());
            for chart in charts.filter(|chart| chart.style(switch).ported.is_some()) {
                chart.note(Defect::new(switch, Part::Style, Harm::MIXED));
            }
        }

        let differ = |before: &Doors, after: &Doors| {
            let acl = |doors: &Doors, index: u32| doors.ways[index as usize].acl.clone();
            let mut pairs = before.pairs(after).into_iter();
            pairs.any(|pair| !deny_alike(&acl(before, pair.before), &acl(after, pair.after)))
        };
        let arrivals = differ(&configs.before.arrivals, &configs.after.arrivals);
        let departures = differ(&configs.before.departures, &configs.after.departures);
        let all_alike = |a: &Lists, b: &Lists| a.iter().all(|a| b.iter().all(|b| deny_alike(a, b)));
        let denies_otherwise = departures || arrivals && !all_alike(&old.arriving, &new.arriving);
        let edits = plane.delta.filters_of(switch);
        let what = match denies_otherwise
            || edits.iter().any(|edit| steers(&edit.filter))
            || plane.delta.is_rewired(switch)
        {
            true => What::Filters { denies_otherwise },
            false => What::Steps,
        };
        for &area in areas.iter().filter(|_| what != What::Steps || !sketcher.step.is_empty()) {
            let charts = [self.heads.over(area)].into_iter().chain(self.heads.inside(area));
            self.touches.extend(charts.map(|chart| Touch { chart, switch, what }));
        }

        // A leaf's own paths go by the chart's tolls. Only these two things can spoil them otherwise.
        let splits_tails = departures && old.delivering.len().max(new.delivering.len()) > 1;
        let filters = edits.iter().map(|edit| &edit.filter);
        let matches = filters.filter(|it| splits_tails || steers(it)).map(|it| &it.matching);
        for area in matches.flat_map(|matching| Area::of(plane, matching)) {
            self.touch_classes(plane, switch, area.dest, |charts, chart, _| {
                charts.sheets[chart]
                    .chart
                    .as_ref()
                    .is_some_and(|chart| chart.is_on_own_path(switch) || chart.style(switch).is_end)
            });
        }
        arrivals || departures
    }

    /// Touches those of the longer prefixes that meet an area whose route at the switch `matters`.
    fn touch_classes(
        &mut self,
        plane: &Plane,
        switch: SwitchId,
        area: Dest,
        matters: impl Fn(&Self, ChartId, ActionId) -> bool,
    ) {
        let routes = &plane.routes;
        let (first, trunk) = routes.class_over(area);
        let around = routes.outward(Some(trunk));
        let leaves = routes.leaves().column_within(switch, area).flat_map(|cell| cell.leaves());
        let trunks = around.chain(routes.trunks_in(area)).map(ClassId::Trunk);
        for class in [first].into_iter().chain(trunks).chain(leaves.map(ClassId::Leaf)) {
            let (dest, rules) = routes.dest_and_rules(class);
            let Some(action) = rules.get(switch) else { continue };
            let chart = self.heads.over(dest);
            if self.heads.dest(chart) != dest && matters(self, chart, action) {
                self.touches.push(Touch { chart, switch, what: What::Class(class) });
            }
        }
    }

    /// For a switch whose groups or live ports changed. Says whether its states lead where they did.
    pub(super) fn touch_ports(&mut self, plane: &Plane, fans: &mut Fans, switch: SwitchId) -> bool {
        let (is_changed, grown) = changed_actions(plane, fans, switch);
        let what = match !plane.view(Side::After).config(switch).filters_forward {
            true if is_changed => What::Route,
            true => What::Steps,
            false => What::Filters { denies_otherwise: false },
        };
        let start = self.touches.len();
        self.touches.extend(self.heads.all().map(|chart| Touch { chart, switch, what }));
        if grown.is_empty() {
            return !is_changed
                && plane.view(Side::After).config(switch).u_turns
                && filters_lead_alike(plane, fans, switch);
        }
        // Usually all the routes with such an action are heads', and the others needn't be read.
        let count = |&id: &ActionId| plane.actions.find(switch, plane.actions.get(id));
        let mut routes: usize = grown.iter().filter_map(count).map(|(_, routes)| routes).sum();
        for place in start..self.touches.len() {
            let trunk = self.heads.trunk(plane, self.touches[place].chart);
            let route = trunk.and_then(|id| plane.routes.trunk(id).rules.get(switch));
            routes -= usize::from(route.is_some_and(|route| grown.binary_search(&route).is_ok()));
        }
        for area in Area::of(plane, &Match::ANY).filter(|_| routes > 0) {
            let matters = |_: &Self, _, action| grown.binary_search(&action).is_ok();
            self.touch_classes(plane, switch, area.dest, matters);
        }
        false
    }
}

/// Whether each of the switch's filters leads to the doors that it did.
fn filters_lead_alike(plane: &Plane, fans: &mut Fans, switch: SwitchId) -> bool {
    let acls = plane.view(Side::After).config(switch).acls();
    let mut steering =
        acls.flat_map(|acl| acl.steering.iter().map(|&rank| &acl.filters[rank as usize]));
    let are_alike = steering.by_ref().take(MOST_STEERING).all(|filter| {
        let leads = |side| fans.of_action(plane.view(side), switch, &filter.action, None);
        let Sided { before, after } = Sided::from_fn(leads);
        before == after
    });
    are_alike && steering.next().is_none()
}

/// Whether any of the switch's actions leads to other switches than it did, and, sorted, those that
/// do more than drop some. What is left of an action that fits still does.
fn changed_actions(plane: &Plane, fans: &mut Fans, switch: SwitchId) -> (bool, Vec<ActionId>) {
    let (delta, views) = (&plane.delta, Sided::from_fn(|side| plane.view(side)));
    let twins = Twins::new(views, switch);
    let may_change = |named: &PortSet| twins.may_lead_elsewhere(named);
    let (mut is_changed, mut grown) = (false, Vec::new());
    for id in plane.actions.of_switch(switch) {
        let action = plane.actions.get(id);
        let is_candidate = match action {
            Action::Ports(named) => may_change(named),
            Action::Group(group) => {
                delta.regrouped.iter().any(|edit| edit.switch == switch && edit.id == *group)
                    || views.after.group(switch, group).is_some_and(may_change)
            }
            _ => false,
        };
        if is_candidate {
            let leads = Sided::from_fn(|side| fans.of_action(views[side], switch, action, None));
            let (mut old, mut new) = (fans.spokes(leads.before), fans.spokes(leads.after));
            let shrinks = new.len() > 0 && new.all(|spoke| old.any(|known| known == spoke));
            is_changed |= leads.before != leads.after;
            grown.extend((leads.before != leads.after && !shrinks).then_some(id));
        }
    }
    grown.sort_unstable();
    (is_changed, grown)
}
