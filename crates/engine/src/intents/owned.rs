//! The built-in intents of the subnets that have owners.
//!
//! One can be broken only while it is *exposed*: a switch that isn't an owner has a rule that would deliver
//! some of its packets, whatever the states of its ports. In a healthy network none is, and steps pass them all by.
//! Only the switches whose rules a step writes have to be looked at to keep that true.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_model::{Intent, Match, Op, Owners, Prefix, SwitchId};
use hopcheck_tables::{ActionId, Does, Shared, User};
use imbl::OrdMap;

use super::places::Picked;
use super::watched::Watched;
use crate::area::Area;
use crate::store::{Dest, Plane, Rule, Side};
use crate::walk::Class;

#[derive(Clone, Default)]
pub(crate) struct OwnedSubnets {
    /// All of them, in the scope or not.
    pub declared: Shared<Owners>,
    /// As they were before the open step, if that changed them, and the subnets in which it did.
    earlier: Option<(Shared<Owners>, Vec<Dest>)>,
    /// Those in the scope.
    watched: OrdMap<Dest, Arc<Watched>>,
    /// Each with the switches that expose it, on either side of the open step.
    exposed: OrdMap<Dest, BTreeSet<SwitchId>>,
    /// A rewritten packet may be delivered anywhere, so all count as exposed.
    has_rewrites: bool,
    /// The subnets and switches for which the open step may have begun or ended an exposure.
    due: Vec<(Dest, SwitchId)>,
}

impl OwnedSubnets {
    /// Passes over operations on anything else.
    #[inline]
    pub fn apply(&mut self, switch: SwitchId, op: &Op, is_loading: bool) {
        if !self.declared.is_changed_by(switch, op) {
            return;
        }
        if !is_loading {
            self.earlier.get_or_insert_with(|| (self.declared.clone(), Vec::new()));
        }
        let subnets = self.declared.apply(switch, op);
        if let Some((_, changed)) = &mut self.earlier {
            changed.extend(subnets.into_iter().map(|(vrf, prefix)| Dest { vrf, prefix }));
        }
    }

    pub(super) fn take_if_used(&mut self) -> Option<Self> {
        (!self.declared.is_empty() || self.earlier.is_some()).then(|| std::mem::take(self))
    }

    fn at_risk(&self) -> impl Iterator<Item = &Watched> {
        let all = self.watched.values().take_while(|_| self.has_rewrites);
        let exposed = self.exposed.keys().take_while(|_| !self.has_rewrites);
        all.chain(exposed.filter_map(|it| self.watched.get(it))).map(|it| &**it)
    }

    pub(super) fn intents(&self) -> impl Iterator<Item = &Intent> {
        self.at_risk().map(|it| &it.intent)
    }

    pub(super) fn none_is_exposed(&self) -> bool {
        self.watched.is_empty() || !self.has_rewrites && self.exposed.is_empty()
    }

    /// Each exposed one that shares an address with the area, with the part of the area that holds those.
    pub(super) fn within(&self, area: Area) -> impl Iterator<Item = (&Watched, Area)> {
        let (all, exposed) = match self.none_is_exposed() {
            true => Default::default(),
            false if self.has_rewrites => (Some(overlapping(&self.watched, area.dest)), None),
            false => (None, Some(overlapping(&self.exposed, area.dest))),
        };
        let subnets = all.into_iter().flatten().chain(exposed.into_iter().flatten());
        subnets.filter_map(move |subnet| {
            let dest = if subnet.contains(area.dest) { area.dest } else { subnet };
            Some((&**self.watched.get(&subnet)?, Area { dest, ..area }))
        })
    }

    /// Whether a switch that exposes the subnet may deliver this class of it, after the open step.
    pub(super) fn exposes(&self, watched: &Watched, class: &Class) -> bool {
        let view = class.plane.view(Side::After);
        let may_deliver = |&switch: &SwitchId| {
            class.action(Side::After, switch).is_some_and(|it| delivers(class.plane, it))
                || class.may_be_steered(view, switch)
        };
        let subnet =
            watched.intent.matching.dst.map(|it| Dest { prefix: it.enclosing(), ..class.dest });
        self.has_rewrites
            || subnet
                .and_then(|it| self.exposed.get(&it))
                .is_some_and(|it| it.iter().any(may_deliver))
    }

    /// Whether the open step could break one of them, alone or together with another step.
    pub fn may_matter(&self, plane: &Plane) -> bool {
        let is_met = |&area: &Area| self.within(area).next().is_some();
        self.earlier.is_some()
            || !self.due.is_empty()
            || !self.none_is_exposed() && crate::area::areas(plane).iter().any(is_met)
    }

    /// Call it once loading has ended.
    pub(super) fn begin(&mut self, plane: &Plane) {
        self.watch_all(plane);
        self.has_rewrites = !plane.rewrites.is_empty();
    }

    /// Call it once a step is open.
    pub(super) fn open(&mut self, plane: &Plane) {
        self.has_rewrites = !plane.rewrites.is_empty();
        if plane.is_edited() {
            self.earlier.get_or_insert_with(|| (self.declared.clone(), Vec::new()));
            return self.watch_all(plane);
        }
        let changed = self.earlier.as_ref().map(|it| it.1.clone());
        self.watch_around(plane, &changed.unwrap_or_default());
        if self.watched.is_empty() {
            return;
        }
        let (tables, mut due) = (&plane.tables, Vec::new());
        let mut note = |switch, dest| due.extend(self.foreign(switch, dest));
        for edit in &tables.delta.routes {
            let around = tables.layers.outward(edit.layer);
            let routes = around.filter_map(|it| tables.route(Side::After, it, edit.switch));
            let dest = plane.dest_of(edit.layer);
            // The routes around it count, since taking back another step may lay one of them bare.
            if self.foreign(edit.switch, dest).next().is_some()
                && routes
                    .chain(edit.actions.before)
                    .any(|action| delivers(plane, Rule { switch: edit.switch, action }))
            {
                note(edit.switch, dest);
            }
        }
        let mut users = Vec::new();
        for edit in &tables.delta.groups {
            let (switch, action) = (edit.switch, edit.action);
            let edges = &plane.view(Side::After).wiring(switch).edges;
            if edit.before.meets(edges) || delivers(plane, Rule { switch, action }) {
                users.extend(tables.unsorted_users(switch, action).map(|it| (switch, it)));
            }
        }
        for edit in &tables.delta.filters {
            let action = tables.switch(edit.switch).filters.entry(edit.slot).action;
            let is_one = delivers(plane, Rule { switch: edit.switch, action });
            users.extend(is_one.then_some((edit.switch, User::Filter(edit.slot))));
        }
        for (switch, user) in users {
            match user {
                User::Route(layer) => note(switch, plane.dest_of(layer)),
                User::Filter(slot) => {
                    let matching = tables.switch(switch).filter(slot).matching;
                    Area::of(plane, &matching).for_each(|it| note(switch, it.dest));
                }
            }
        }
        due.sort_unstable();
        due.dedup();
        due.iter().for_each(|&(subnet, switch)| self.expose(plane, subnet, switch));
        self.due = due;
    }

    /// Call it once the step is closed.
    pub(super) fn close(&mut self, plane: &Plane, was_edited: bool) {
        self.has_rewrites = !plane.rewrites.is_empty();
        for (subnet, switch) in std::mem::take(&mut self.due) {
            if let Some(all) = self.exposed.get(&subnet).filter(|it| it.contains(&switch))
                && !self.is_exposed_by(plane, subnet, switch)
            {
                match all.len() {
                    1 => _ = self.exposed.remove(&subnet),
                    _ => _ = self.exposed[&subnet].remove(&switch),
                }
            }
        }
        match self.earlier.take() {
            Some(_) if was_edited => self.watch_all(plane),
            Some((_, changed)) => self.watch_around(plane, &changed),
            None => {}
        }
    }

    fn watch_all(&mut self, plane: &Plane) {
        (self.watched, self.exposed) = Default::default();
        let all = self.declared.subnets().map(|(vrf, prefix)| Dest { vrf, prefix });
        self.watch(plane, all.collect());
    }

    /// A subnet's declarations bear on those around it too.
    fn watch_around(&mut self, plane: &Plane, changed: &[Dest]) {
        let around = changed.iter().flat_map(|own| {
            let all = self.declared.overlapping((own.vrf, own.prefix));
            all.map(|(vrf, prefix)| Dest { vrf, prefix }).filter(|it| it.contains(*own))
        });
        self.watch(plane, around.chain(changed.iter().copied()).collect());
    }

    /// Makes their intents afresh, and looks at all switches' rules for them.
    fn watch(&mut self, plane: &Plane, subnets: BTreeSet<Dest>) {
        if subnets.is_empty() {
            return;
        }
        let (network, earlier) = (plane.network(), self.earlier.clone());
        let before = earlier.as_ref().map_or(&self.declared, |it| &it.0).clone();
        let [all, none] = [None, Some(&[][..])].map(|it| Arc::new(Picked::new(network, it)));
        let mut added = OrdMap::new();
        for subnet @ Dest { vrf, prefix } in subnets {
            self.watched.remove(&subnet);
            self.exposed.remove(&subnet);
            let sides =
                [(&*before, plane.view(Side::Before).network), (&*self.declared, &**network)];
            let is_in_scope = plane.tables.scope.touches(vrf, prefix);
            let Some(intent) =
                is_in_scope.then(|| Intent::of_owners(sides, (vrf, prefix))).flatten()
            else {
                continue;
            };
            let to = Arc::new(Picked::new(network, intent.to.as_deref()));
            let (from, via) = (all.clone(), none.clone());
            // No range has that number.
            let watched = Watched { number: usize::MAX, intent, from, to, via, focus: None };
            self.watched.insert(subnet, Arc::new(watched));
            added.insert(subnet, ());
        }
        let (tables, mut layers, mut due) = (&plane.tables, BTreeSet::new(), BTreeSet::new());
        for &subnet in added.keys() {
            layers.extend(tables.layers.outward(plane.class_over(subnet)));
            layers.extend(plane.classes_inside(subnet));
        }
        for layer in layers {
            for Rule { switch, .. } in plane.rules(layer).filter(|&it| delivers(plane, it)) {
                due.extend(overlapping(&added, plane.dest_of(layer)).map(|it| (it, switch)));
            }
        }
        for switch in tables.switch_ids().take_while(|_| !added.is_empty()) {
            let filters = plane.view(Side::After).steering(switch, &Match::ANY);
            if filters.iter().any(|it| delivers(plane, it.rule)) {
                due.extend(added.keys().map(|&it| (it, switch)));
            }
        }
        due.into_iter().for_each(|(subnet, switch)| self.expose(plane, subnet, switch));
    }

    /// The subnets in a prefix that a switch doesn't own, each with that switch.
    fn foreign(&self, switch: SwitchId, dest: Dest) -> impl Iterator<Item = (Dest, SwitchId)> {
        let all = self.declared.overlapping((dest.vrf, dest.prefix));
        let all = all.map(|(vrf, prefix)| Dest { vrf, prefix });
        let is_foreign =
            move |it: &Dest| self.watched.get(it).is_some_and(|it| !it.to.has_whole(switch));
        all.filter(is_foreign).map(move |it| (it, switch))
    }

    fn expose(&mut self, plane: &Plane, subnet: Dest, switch: SwitchId) {
        if self.is_exposed_by(plane, subnet, switch) {
            self.exposed.entry(subnet).or_default().insert(switch);
        }
    }

    fn is_exposed_by(&self, plane: &Plane, subnet: Dest, switch: SwitchId) -> bool {
        let Some(watched) = self.watched.get(&subnet) else { return false };
        if watched.to.has_whole(switch) || !plane.network().has_switch(switch) {
            return false;
        }
        let around = Class::over(plane, subnet).action(Side::After, switch);
        let inside = plane.unlike_routes(switch, subnet, |it| !watched.excepts(plane.dest_of(it)));
        let filters = plane.view(Side::After).steering(switch, &watched.intent.matching);
        (around.into_iter().chain(inside.iter().map(|it| it.0)))
            .chain(filters.iter().map(|it| it.rule))
            .any(|it| delivers(plane, it))
    }
}

/// True only if every path that is delivered after the open step was there before it.
pub(super) fn only_removes_paths(plane: &Plane) -> bool {
    let (tables, delta) = (&plane.tables, &plane.tables.delta);
    let ports = |switch, action: Option<ActionId>| {
        let act = tables.switch(switch).actions.get(action?);
        (act.does == Does::Forward).then_some(&act.ports)
    };
    let dead = |switch, side| &tables.switch(switch).wiring(side).dead;
    !plane.is_edited()
        && plane.rewrites.is_empty()
        && delta.filters.is_empty()
        && delta
            .rewired
            .iter()
            .all(|&it| dead(it, Side::Before).minus(dead(it, Side::After)).is_empty())
        && delta.groups.iter().all(|it| {
            ports(it.switch, Some(it.action)).is_none_or(|own| own.minus(&it.before).is_empty())
        })
        && delta.routes.iter().all(|it| {
            let both = ports(it.switch, it.actions.after).zip(ports(it.switch, it.actions.before));
            both.is_some_and(|(after, before)| after.minus(before).is_empty())
        })
}

/// Whether it may, with all ports up. A tunnel's end delivers what comes bare.
fn delivers(plane: &Plane, Rule { switch, action }: Rule) -> bool {
    let own = plane.tables.switch(switch);
    action == ActionId::DELIVER || {
        let act = own.actions.get(action);
        act.does == Does::Rewrite
            || act.does == Does::Forward && act.ports.meets(&own.wiring(Side::After).edges)
    }
}

/// The keys that share an address with a prefix.
fn overlapping<T: Clone>(all: &OrdMap<Dest, T>, dest: Dest) -> impl Iterator<Item = Dest> {
    let (family, prefix) = (dest.family(), dest.prefix);
    let around = (0..prefix.length())
        .map(move |length| Dest { prefix: Prefix::new(family, prefix.bits(), length), ..dest });
    let last = Dest { prefix: Prefix::host(family, prefix.last()), ..dest };
    around.filter(|it| all.contains_key(it)).chain(all.range(dest..=last).map(|it| *it.0))
}
