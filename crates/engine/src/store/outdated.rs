//! Keeps an unmodelled rule for each place where a switch's routes, filters or ports break one of its premises.
//!
//! A shard can tell that for the prefixes whose routes it holds, and for all those of a switch that it follows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{
    Action, DoubtedExits, Filter, Longest, Name, Op, Prefix, Premises, Scope, SwitchId, Unmodelled,
};

use super::followed::Followed;
use super::{Dest, Plane};

/// What is held against a switch's premises as one.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// Its ports, and its filters that forward.
    Ports,
    Route(Dest),
    Filter(Name),
    /// The filters that come of this rule of the device's.
    Pieces(Name),
}

type Place = (SwitchId, Part);

#[derive(Default)]
pub(crate) struct Outdated {
    rules: BTreeMap<Place, Vec<Arc<Unmodelled>>>,
    /// The switches whose premises the open step changed, but for those of single filters.
    pub(super) renewed: BTreeSet<SwitchId>,
    /// The filters whose premises the open step changed, and the foreign pieces that it did.
    refiltered: Vec<Place>,
    /// The filters for other shards' addresses that may be pieces of a rule.
    foreign_pieces: BTreeMap<SwitchId, BTreeMap<Name, Arc<Filter>>>,
    /// Only for the switches that have any.
    exits: BTreeMap<SwitchId, DoubtedExits>,
    /// The switches whose interfaces the open step declared.
    redeclared: Vec<SwitchId>,
    /// Steps that are taken back lack their operations for other addresses, so only these are kept up.
    pub rewound: Option<Scope>,
    pub followed: Followed,
    /// The routes of followed switches that the open step changed.
    rerouted: Vec<(SwitchId, Dest)>,
    /// The rules that the last step brought.
    came: Vec<(SwitchId, Arc<Unmodelled>)>,
}

impl Outdated {
    pub fn of(&self, switch: SwitchId) -> impl Iterator<Item = &Arc<Unmodelled>> {
        self.places_of(switch).flat_map(|it| it.1)
    }

    pub fn foreign_piece(&self, switch: SwitchId, id: &Name) -> Option<&Arc<Filter>> {
        self.foreign_pieces.get(&switch)?.get(id)
    }

    pub fn foreign_pieces(&self, switch: SwitchId) -> impl Iterator<Item = &Arc<Filter>> {
        self.foreign_pieces.get(&switch).into_iter().flat_map(BTreeMap::values)
    }

    /// Takes note of the filter that has an id now, if that is one which the shard doesn't keep.
    pub fn note_foreign(&mut self, switch: SwitchId, id: &Name, new: Option<&Arc<Filter>>) {
        let new = new.filter(|it| it.may_be_a_piece());
        if self.foreign_piece(switch, id) != new {
            let own = self.foreign_pieces.entry(switch).or_default();
            own.remove(id);
            own.extend(new.map(|it| (id.clone(), it.clone())));
            self.refiltered.push((switch, Part::Filter(id.clone())));
        }
    }

    fn places_of(&self, switch: SwitchId) -> impl Iterator<Item = (&Place, &Vec<Arc<Unmodelled>>)> {
        self.rules.range((switch, Part::Ports)..).take_while(move |it| it.0.0 == switch)
    }
}

impl Plane {
    /// Those that a switch declares after the open step, and those for its broken premises.
    pub fn unmodelled_rules(&self, switch: SwitchId) -> impl Iterator<Item = &Arc<Unmodelled>> {
        self.tables(switch).unmodelled.values().chain(self.outdated.of(switch))
    }

    /// Names a premise that the open step has broken, for people. Shards agree on which comes first.
    pub fn newly_broken(&self) -> Option<String> {
        let describe = |(switch, rule): &(SwitchId, Arc<Unmodelled>)| {
            format!("{}: {} ({})", self.network().switch_name(*switch), rule.id, rule.why)
        };
        self.outdated.came.iter().map(describe).min()
    }

    /// Has the next step look again at the rules for prefixes that the shard doesn't hold, or no
    /// longer. Says whether there are any.
    pub fn disown_outdated(&mut self) -> bool {
        let places = self.outdated.rules.keys();
        let foreign = places.filter(|it| match it.1 {
            Part::Ports => false,
            Part::Route(dest) => !self.holds(dest.into()),
            Part::Filter(_) | Part::Pieces(_) => true,
        });
        self.outdated.renewed = foreign.map(|it| it.0).collect();
        !self.outdated.renewed.is_empty()
    }

    /// Has the next step look at the lowered filters that the shard should have, now that it mirrors
    /// more, and lacks. No operation will come for one that was deleted. Says whether there are any.
    pub fn miss_lowered_filters(&mut self) -> bool {
        let mut missing = Vec::new();
        for switch in (0..self.tables.len() as u32).map(SwitchId) {
            let lowered = self.tables(switch).premises.lowered_filters();
            let absent = lowered.filter(|it| self.filters(switch).get(&it.id).is_none());
            let held = absent.filter(|it| self.keeps_filter(&it.matching));
            missing.extend(held.map(|it| (switch, Part::Filter(it.id.clone()))));
        }
        self.outdated.refiltered.append(&mut missing);
        !self.outdated.refiltered.is_empty()
    }

    pub(super) fn write_premise(&mut self, switch: SwitchId, id: &Name, op: &Op) {
        let new = if let Op::SetPremise(it) = op { Some(it) } else { None };
        let premises = &mut self.tables[switch.index()].premises;
        let mut both = premises.by_id().get(id).into_iter().chain(new);
        let is_of_a_filter = both.all(|it| it.claim.filter().is_some());
        match premises.put(id, new) {
            true if is_of_a_filter => {
                self.outdated.refiltered.push((switch, Part::Filter(id.clone())))
            }
            true => _ = self.outdated.renewed.insert(switch),
            false => {}
        }
    }

    pub(super) fn write_interfaces(&mut self, switch: SwitchId, op: &Op) {
        self.tables[switch.index()].apply(op);
        self.local.apply(switch, op);
        self.outdated.redeclared.push(switch);
    }

    /// A rewind may reach back to before the switch was followed, so it leaves these routes alone.
    pub(super) fn write_followed(&mut self, switch: SwitchId, dest: Dest, action: Option<&Action>) {
        let outdated = &mut self.outdated;
        if outdated.rewound.is_none() && outdated.followed.put(switch, dest, action) {
            outdated.rerouted.push((switch, dest));
        }
    }

    /// A switch's route for a prefix, as far as the shard knows.
    pub(super) fn known_route(&self, switch: SwitchId, dest: Dest) -> Option<&Action> {
        if !self.holds(dest.into()) {
            return self.outdated.followed.get(switch, dest);
        }
        let is_known = dest.vrf.index() < self.network().vrf_slots();
        is_known.then(|| self.routes.get(dest, switch))?.map(|it| self.actions.get(it))
    }

    /// Those of a followed switch's routes that the shard has no other use for.
    pub(super) fn foreign_routes(&self, switch: SwitchId) -> impl Iterator<Item = (Dest, &Action)> {
        self.outdated.followed.of(switch).filter(|it| !self.holds(it.0.into()))
    }

    /// Returns the switches whose doubted exits the open step has changed.
    fn review_exits(&mut self, renewed: &BTreeSet<SwitchId>) -> Vec<SwitchId> {
        let mut due = std::mem::take(&mut self.outdated.redeclared);
        due.extend(&self.delta.replugged);
        due.extend(renewed.iter().flat_map(|&it| self.peers(it).chain([it])));
        let all = (0..self.tables.len() as u32).map(SwitchId);
        due.extend(all.take_while(|_| self.delta.edited));
        due.sort_unstable();
        due.dedup();
        due.retain(|&switch| {
            let of = |at| (&self.tables(at).down, &self.tables(at).premises);
            let new =
                DoubtedExits::of((self.network(), switch), &self.tables(switch).interfaces, of);
            match new.is_empty() {
                true => self.outdated.exits.remove(&switch).is_some(),
                false => self.outdated.exits.insert(switch, new.clone()) != Some(new),
            }
        });
        due
    }

    /// Whether a route of the switch can bring a rule.
    fn checks_routes(&self, switch: SwitchId) -> bool {
        self.tables(switch).premises.bear_on_routes() || self.outdated.exits.contains_key(&switch)
    }

    /// Call it after the last write of a step, so that a premise and its routes can change together.
    pub(super) fn review_premises(&mut self) {
        self.outdated.came.clear();
        let mut whole = std::mem::take(&mut self.outdated.renewed);
        whole.extend(self.review_exits(&whole));
        let rerouted = std::mem::take(&mut self.outdated.rerouted);
        let mut places = std::mem::take(&mut self.outdated.refiltered);
        let premises = |switch| &self.tables(switch).premises;
        let regrouped = self.delta.regrouped.iter().filter(|it| {
            let after = self.tables(it.switch).groups.get(&it.id);
            premises(it.switch).tell_apart([it.before.as_ref(), after])
                || self.outdated.exits.contains_key(&it.switch)
        });
        whole.extend(regrouped.map(|it| it.switch));
        let forwards = |it: &Action| matches!(it.forwarding(), Action::Ports(_) | Action::Group(_));
        let steered = self.delta.filters.iter().filter(|it| forwards(&it.filter.action));
        let changed = self.delta.replugged.iter().copied().chain(steered.map(|it| it.switch));
        let changed = changed.filter(|&it| !premises(it).is_empty() || self.checks_routes(it));
        places.extend(changed.map(|it| (it, Part::Ports)));
        let filter = |it: &Arc<Filter>| Part::Filter(it.id.clone());
        let edited = self.delta.filters.iter().filter(|it| premises(it.switch).is_lowered());
        places.extend(edited.map(|it| (it.switch, filter(&it.filter))));
        let dest = |(vrf, prefix)| Part::Route(Dest { vrf, prefix });
        let edits = self.delta.routes.iter().map(|it| (it.switch, it.dest)).chain(rerouted);
        for (switch, edited) in edits.filter(|it| self.checks_routes(it.0)) {
            let inside = premises(switch).keys_within(edited.vrf, edited.prefix);
            places.extend(inside.map(dest).chain([Part::Route(edited)]).map(|it| (switch, it)));
        }
        for &switch in &whole {
            let own = premises(switch).keys().map(dest).chain([Part::Ports]);
            places.extend(own.map(|it| (switch, it)));
            if premises(switch).is_lowered() {
                let all = self.filters(switch).iter().chain(premises(switch).lowered_filters());
                places.extend(all.map(|it| (switch, filter(it))));
            }
            places.extend(self.peers(switch).map(|it| (it, Part::Ports)));
            places.extend(self.outdated.places_of(switch).map(|it| it.0.clone()));
        }
        let rules = places.iter().filter_map(|(switch, part)| match part {
            Part::Filter(id) => Some((*switch, Part::Pieces(Filter::rule_of(id).into()))),
            _ => None,
        });
        places.extend(Vec::from_iter(rules));
        places.sort_unstable();
        places.dedup();
        whole.retain(|&it| self.checks_routes(it));
        places.extend(self.breaking_routes(&whole));
        places.into_iter().for_each(|it| self.review(it));
    }

    fn breaking_routes(&self, switches: &BTreeSet<SwitchId>) -> Vec<Place> {
        let mut found = Vec::new();
        let mut check = |switch, dest: Dest, action| {
            let is_sound = self.broken_at(switch, dest, Some((dest.prefix, action))).is_empty();
            found.extend((!is_sound).then_some((switch, Part::Route(dest))));
        };
        for &switch in switches {
            self.foreign_routes(switch).for_each(|(dest, it)| check(switch, dest, it));
        }
        // A switch's routes are found by a look at every trunk, which a base can't afford for each.
        if switches.len() > 8 {
            for (dest, rules) in self.routes.iter() {
                let rules = rules.iter().filter(|it| switches.contains(&it.switch));
                rules.for_each(|it| check(it.switch, dest, self.actions.get(it.action)));
            }
        } else {
            for &switch in switches {
                let own = self.routes.of_switch(switch);
                own.for_each(|(dest, it)| check(switch, dest, self.actions.get(it)));
            }
        }
        found
    }

    fn broken_at(&self, switch: SwitchId, dest: Dest, route: Longest) -> Vec<Unmodelled> {
        let tables = self.tables(switch);
        let (key, groups) = ((dest.vrf, dest.prefix), &tables.groups);
        let mut rules = tables.premises.broken_at(key, route, groups);
        let own = self.outdated.exits.get(&switch).zip(route.filter(|it| it.0 == dest.prefix));
        rules
            .extend(own.and_then(|(exits, (_, action))| exits.taken_by_route(key, action, groups)));
        rules
    }

    fn broken(&self, &(switch, ref part): &Place) -> Vec<Unmodelled> {
        let tables = self.tables(switch);
        match part {
            Part::Ports => {
                let of = |at| (&self.tables(at).down, &self.tables(at).premises);
                let mut rules = Premises::broken_by_ports((self.network(), switch), of);
                let filters = || self.filters(switch).iter().map(|it| &**it);
                rules.extend(tables.premises.broken_by_filters(filters(), &tables.groups));
                if let Some(exits) = self.outdated.exits.get(&switch) {
                    rules.extend(exits.taken_by_filters(filters(), &tables.groups));
                }
                rules
            }
            Part::Route(dest) => self.broken_by_route(switch, *dest),
            Part::Filter(id) => {
                let present = self.filters(switch).get(id).map(|it| &**it);
                tables.premises.broken_by_edit(id, present, |it| self.keeps_filter(it))
            }
            Part::Pieces(rule) => {
                let has = |piece: &Filter| {
                    let held = self.filters(switch).get(&piece.id);
                    let present = held.or_else(|| self.outdated.foreign_piece(switch, &piece.id));
                    present.is_some_and(|it| **it == *piece)
                };
                tables.premises.broken_by_missing_piece(rule, has, |it| self.keeps_filter(it))
            }
        }
    }

    fn broken_by_route(
        &self,
        switch: SwitchId,
        dest @ Dest { vrf, prefix }: Dest,
    ) -> Vec<Unmodelled> {
        let tables = self.tables(switch);
        let is_held = self.holds(dest.into());
        let is_known = is_held || self.outdated.followed.has(switch);
        if !is_known || vrf.index() >= self.network().vrf_slots() {
            return Vec::new();
        }
        let route = (0..=prefix.length()).rev().find_map(|length| {
            let prefix = Prefix::new(prefix.family(), prefix.bits(), length);
            Some((prefix, self.known_route(switch, Dest { vrf, prefix })?))
        });
        // A deleted route's addresses are left to the place around them.
        let is_a_place = route.is_some_and(|it| it.0 == prefix)
            || tables.premises.keys_within(vrf, prefix).next() == Some((vrf, prefix));
        let mut rules = if is_a_place { self.broken_at(switch, dest, route) } else { Vec::new() };
        let premise = |rule: &Unmodelled| tables.premises.by_id().get(&rule.id);
        rules.retain(|it| is_held || premise(it).is_some_and(|it| it.claim.reaches_far()));
        rules
    }

    fn review(&mut self, place: Place) {
        if let (Some(scope), &Part::Route(dest)) = (&self.outdated.rewound, &place.1)
            && !(scope.touches(dest.vrf, dest.prefix) && self.holds(dest.into()))
        {
            return;
        }
        let (switch, new) =
            (place.0, Vec::from_iter(self.broken(&place).into_iter().map(Arc::new)));
        let old = self.outdated.rules.remove(&place).unwrap_or_default();
        let differs = old != new;
        let came = new.iter().filter(|it| differs && !old.contains(it));
        self.outdated.came.extend(came.map(|it| (switch, it.clone())));
        if !new.is_empty() {
            self.outdated.rules.insert(place, new);
        }
        if differs {
            self.remodel(switch, old);
        }
    }
}
