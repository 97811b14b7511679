//! Tells quickly that nothing in the network delivers a class, so that its losses raise no alarm.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hopcheck_model::{Action, Filter, Match, Port, Switch, SwitchId};

use smallvec::SmallVec;

use super::{Sketcher, Variant};
use crate::store::{ActionId, Dest, Plane, Rules, Side};
use crate::walk::{Class, Fans};

/// Past this many, it is cheaper to list the trunks' deliveries again.
const MOST_UNSURE: usize = 64;
/// A switch with more filters than this that neither permit nor deny is taken to deliver anything.
const MOST_STEERING: usize = 512;

#[derive(Default)]
pub(super) struct Deliveries {
    /// For a prefix with many rules, all the switches whose rule delivers, and perhaps more.
    by_trunk: HashMap<Dest, SmallVec<[SwitchId; 4]>>,
    /// Switches whose edge ports came and went since those lists were made.
    unsure: Vec<SwitchId>,
    /// The matches of the filters that may deliver, on either side of the switch's last step.
    filters: BTreeMap<SwitchId, Vec<Match>>,
}

impl Deliveries {
    pub fn learn_trunks(&mut self, plane: &Plane, fans: &mut Fans) {
        for trunk in plane
            .routes
            .trunks()
            .map(|id| plane.routes.trunk(id))
            .filter(|trunk| trunk.rules.is_many())
        {
            self.of_trunk(plane, fans, trunk.dest, &trunk.rules);
        }
    }

    fn of_trunk(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        dest: Dest,
        rules: &Rules,
    ) -> &[SwitchId] {
        self.by_trunk.entry(dest).or_insert_with(|| {
            rules
                .iter()
                .filter(|rule| delivers(plane, fans, Side::After, rule.switch, Some(rule.action)))
                .map(|rule| rule.switch)
                .collect()
        })
    }

    pub fn delivering_filters(&self) -> impl Iterator<Item = &Match> {
        self.filters.values().flatten()
    }

    pub fn note_filters(&mut self, plane: &Plane, switch: SwitchId) {
        let mut matches = Vec::new();
        for view in [Side::Before, Side::After]
            .map(|side| plane.view(side))
            .iter()
            .filter(|view| view.network.has_switch(switch))
        {
            if view.config(switch).acls().map(|acl| acl.steering.len()).sum::<usize>()
                > MOST_STEERING
            {
                matches = vec![Match::ANY];
                break;
            }
            let acls = view.config(switch).acls();
            let filters =
                acls.flat_map(|acl| acl.steering.iter().map(|&rank| &acl.filters[rank as usize]));
            let delivering =
                filters.filter(|filter| may_deliver(view.network.switch(switch), filter));
            matches.extend(delivering.map(|filter| filter.matching));
        }
        match matches.is_empty() {
            true => self.filters.remove(&switch),
            false => self.filters.insert(switch, matches),
        };
    }

    pub fn note_step(&mut self, plane: &Plane, fans: &mut Fans) {
        let delta = &plane.delta;
        for &switch in &delta.refiltered {
            let mut came = delta.filters_of(switch).iter().filter(|edit| edit.came);
            if delta.edited
                || self.filters.contains_key(&switch)
                || came.any(|edit| may_deliver(plane.network().switch(switch), &edit.filter))
            {
                self.note_filters(plane, switch);
            }
        }
        for &switch in &delta.replugged {
            let replugs_an_edge =
                [Side::Before, Side::After].map(|side| plane.view(side)).iter().any(|view| {
                    let config = view.config(switch);
                    let changed = delta
                        .regrouped
                        .iter()
                        .filter(|edit| edit.switch == switch)
                        .filter_map(|edit| view.group(switch, &edit.id));
                    let mut named = config
                        .down
                        .iter()
                        .map(|port| port.as_str())
                        .chain(changed.flat_map(|ports| ports.iter()));
                    delta.edited
                        || named.any(|name| {
                            view.network.switch(switch).ports.get(name) == Some(&Port::Edge)
                        })
                });
            if replugs_an_edge && !self.unsure.contains(&switch) {
                self.unsure.push(switch);
            }
        }
        if self.unsure.len() > MOST_UNSURE + delta.replugged.len() {
            self.by_trunk.clear();
            self.unsure.clone_from(&delta.replugged);
        }
        for edit in &delta.routes {
            if let Some(switches) = self.by_trunk.get_mut(&edit.dest)
                && delivers(plane, fans, Side::After, edit.switch, edit.after)
                && !switches.contains(&edit.switch)
            {
                switches.push(edit.switch);
            }
        }
    }
}

fn may_deliver(switch: &Switch, filter: &Filter) -> bool {
    match &filter.action {
        Action::Permit | Action::Deny | Action::Discard => false,
        Action::Ports(named) => {
            named.iter().any(|name| switch.ports.get(name) == Some(&Port::Edge))
        }
        Action::Group(_) => switch.edge_ports().next().is_some(),
        _ => true,
    }
}

fn delivers(
    plane: &Plane,
    fans: &mut Fans,
    side: Side,
    switch: SwitchId,
    route: Option<ActionId>,
) -> bool {
    let view = plane.view(side);
    view.network.has_switch(switch) && {
        let fan = fans.of_route(view, switch, route);
        fans.delivers(fan)
    }
}

impl Sketcher {
    /// How to sketch a prefix for the sake of its whole family.
    pub fn first_variant(&mut self, fans: &mut Fans, head: &Class) -> Variant<'static> {
        for level in &head.levels {
            let delivering: SmallVec<[SwitchId; 4]> = match level.rules.is_many() {
                true => self.wanted.of_trunk(head.plane, fans, level.dest, level.rules).into(),
                false => level
                    .rules
                    .iter()
                    .filter(|rule| {
                        delivers(head.plane, fans, Side::After, rule.switch, Some(rule.action))
                    })
                    .map(|rule| rule.switch)
                    .collect(),
            };
            let mut acting = delivering.into_iter().filter(|&switch| {
                delivers(head.plane, fans, Side::After, switch, head.action(Side::After, switch))
            });
            if let Some(first) = acting.next() {
                return Variant {
                    home: acting.next().is_none().then_some(first),
                    ..Variant::default()
                };
            }
        }
        Variant { unwanted: self.is_unwanted(fans, head), ..Variant::default() }
    }

    /// Whether, on both sides, no filter and no route that acts on the class can deliver it.
    pub fn is_unwanted(&mut self, fans: &mut Fans, class: &Class) -> bool {
        self.no_route_delivers(fans, class)
            && self.delivering_filters().all(|matching| class.restrict(matching).is_none())
    }

    /// The matches of the filters that may deliver a packet themselves.
    pub fn delivering_filters(&self) -> impl Iterator<Item = &Match> {
        self.wanted.delivering_filters()
    }

    pub fn no_route_delivers(&mut self, fans: &mut Fans, class: &Class) -> bool {
        let delivers_at = |fans: &mut Fans, switch: SwitchId| {
            [Side::After, Side::Before]
                .into_iter()
                .any(|side| delivers(class.plane, fans, side, switch, class.action(side, switch)))
        };
        for level in &class.levels {
            let delivered = if level.rules.is_many() {
                self.wanted
                    .of_trunk(class.plane, fans, level.dest, level.rules)
                    .iter()
                    .any(|&switch| delivers_at(fans, switch))
            } else {
                level.rules.iter().any(|rule| delivers_at(fans, rule.switch))
            };
            if delivered || level.edits.iter().any(|edit| delivers_at(fans, edit.switch)) {
                return false;
            }
        }
        !self.wanted.unsure.iter().any(|&switch| delivers_at(fans, switch))
    }
}
