//! Keeps an unmodelled rule for each place where a switch's routes, filters or ports break one of its premises.
//!
//! A shard can tell that for the prefixes whose routes it holds, and for all those of a switch that it follows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{
    Action, DoubtedExits, Filter, Interface, Longest, Match, Name, Network, Op, Port, PortSet,
    Prefix, Premise, Premises, Scope, SwitchId, Unmodelled, VrfId,
};
use hopcheck_tables::{Shared, Tables};
use imbl::OrdMap;

use super::followed::Followed;
use super::unmodelled::Id;
use super::{Dest, Plane, Side};

/// What is held against a switch's premises as one.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    /// Its ports, and its filters that forward.
    Ports,
    Route(Dest),
    Filter(Name),
    /// The filters that come of this rule of the device's.
    Pieces(Name),
    /// All switches' default routes.
    Defaults,
}

type Place = (SwitchId, Part);
type Groups = BTreeMap<Name, PortSet>;

#[derive(Clone, Default)]
pub(crate) struct Outdated {
    premises: OrdMap<SwitchId, Shared<Premises>>,
    no_premises: Premises,
    /// How many unmodelled rules each place has, if it has any or is a flushed route's.
    counts: OrdMap<Place, usize>,
    /// The switches whose premises the open step changed, but for those of single filters.
    renewed: BTreeSet<SwitchId>,
    /// The filters whose premises the open step changed, and the foreign pieces that it did.
    refiltered: Vec<Place>,
    /// The filters for other shards' addresses that concern every shard, such as the pieces of a rule.
    foreign_pieces: OrdMap<SwitchId, Shared<BTreeMap<Name, Arc<Filter>>>>,
    interfaces: OrdMap<SwitchId, Arc<[Interface]>>,
    /// The switches whose interfaces the open step declared.
    redeclared: Vec<SwitchId>,
    /// Only for the switches that have any.
    exits: OrdMap<SwitchId, DoubtedExits>,
    /// As from [`Premises::disputed_ports`], for the switches that have any.
    disputed: OrdMap<SwitchId, Vec<Name>>,
    /// As from [`Premises::opened`], likewise.
    opened: OrdMap<SwitchId, Vec<Name>>,
    /// For each default route that a premise has been about, the switches where it leads outside.
    default_exits: OrdMap<Dest, BTreeSet<SwitchId>>,
    /// Steps that are taken back lack their operations for other addresses, so only these are kept up.
    pub rewound: Option<Scope>,
    pub followed: Followed,
    /// The routes of followed switches that the open step changed.
    rerouted: Vec<(SwitchId, Dest)>,
    /// The rules that the last step brought.
    came: Vec<(SwitchId, Arc<Unmodelled>)>,
    /// See [`Engine::far_doubts_moved`](crate::Engine::far_doubts_moved).
    pub far_moves: Vec<(SwitchId, Match, bool)>,
}

impl Outdated {
    pub fn premises(&self, switch: SwitchId) -> &Premises {
        self.premises.get(&switch).map_or(&self.no_premises, |it| it)
    }

    pub fn has_no_premises(&self) -> bool {
        self.premises.is_empty()
    }

    pub fn disputed_ports(&self) -> impl Iterator<Item = (SwitchId, Name)> {
        self.disputed
            .iter()
            .flat_map(|(&switch, own)| own.iter().map(move |it| (switch, it.clone())))
    }

    pub fn opened_ports(&self) -> impl Iterator<Item = (SwitchId, Name)> {
        self.opened.iter().flat_map(|(&switch, own)| own.iter().map(move |it| (switch, it.clone())))
    }

    pub fn interfaces(&self, switch: SwitchId) -> Arc<[Interface]> {
        self.interfaces.get(&switch).cloned().unwrap_or_default()
    }

    /// By each switch's name.
    pub fn declarations<'a>(
        &'a self,
        network: &'a Network,
    ) -> impl Iterator<Item = (&'a Name, &'a [Interface])> {
        let present = self.interfaces.iter().filter(|it| network.has_switch(*it.0));
        present.map(|(&switch, all)| (network.switch_name(switch), &**all))
    }

    pub fn foreign_piece(&self, switch: SwitchId, id: &Name) -> Option<&Arc<Filter>> {
        self.foreign_pieces.get(&switch)?.get(id)
    }

    pub fn foreign_pieces(&self, switch: SwitchId) -> impl Iterator<Item = &Arc<Filter>> {
        self.foreign_pieces.get(&switch).into_iter().flat_map(|it| it.values())
    }

    /// Takes note of the filter that has an id now, if that is one which the shard doesn't keep.
    fn note_foreign(&mut self, switch: SwitchId, id: &Name, new: Option<&Arc<Filter>>) {
        let new = new.filter(|it| it.concerns_every_shard());
        if self.foreign_piece(switch, id) != new {
            let own = self.foreign_pieces.entry(switch).or_default();
            own.remove(id);
            own.extend(new.map(|it| (id.clone(), it.clone())));
            self.refiltered.push((switch, Part::Filter(id.clone())));
        }
    }

    fn places_of(&self, switch: SwitchId) -> impl Iterator<Item = Place> {
        let from = self.counts.range((switch, Part::Ports)..).map(|it| it.0);
        from.take_while(move |it| it.0 == switch).cloned()
    }

    /// Those inside a route, whose packets it may take if theirs are flushed.
    fn places_falling_to(&self, switch: SwitchId, dest: Dest) -> impl Iterator<Item = Place> {
        let last = Dest { prefix: Prefix::host(dest.prefix.family(), dest.prefix.last()), ..dest };
        let flushing = self.exits.get(&switch).into_iter().filter(|it| it.has_flushed_any());
        let [first, last] = [dest, last].map(|it| (switch, Part::Route(it)));
        let inside = flushing.flat_map(move |_| self.counts.range(first.clone()..=last.clone()));
        inside.map(|it| it.0.clone())
    }

    /// The prefixes within this one that have a claim of the switch's, or of a neighbour's about it.
    fn keys_within(&self, switch: SwitchId, within: Dest) -> impl Iterator<Item = (VrfId, Prefix)> {
        let Dest { vrf, prefix } = within;
        let exits = self.exits.get(&switch).into_iter();
        let own = self.premises(switch).keys_within(vrf, prefix);
        own.chain(exits.flat_map(move |it| it.bypasses.keys_within(vrf, prefix)))
    }

    /// Whether a route of the switch can bring a rule.
    fn checks_routes(&self, switch: SwitchId) -> bool {
        self.premises(switch).bear_on_routes() || self.exits.contains_key(&switch)
    }

    /// Passes over operations on anything but premises, ports, interfaces, filters and routes.
    #[inline]
    pub(super) fn apply(&mut self, switch: SwitchId, op: &Op, tables: &Tables) {
        match *op {
            Op::SetPort { .. } if !self.premises(switch).is_empty() => {
                op.implied().iter().for_each(|it| self.apply(switch, it, tables));
            }
            Op::SetFilter(ref new) => {
                let foreign = Some(new).filter(|it| !tables.keeps_filter(&it.matching));
                self.note_foreign(switch, &new.id, foreign);
            }
            Op::DeleteFilter { ref id } => self.note_foreign(switch, id, None),
            Op::SetPremise(ref new) => self.write_premise(switch, &new.id, Some(new)),
            Op::DeletePremise { ref id } => self.write_premise(switch, id, None),
            Op::SetInterfaces(ref all) => {
                self.interfaces.insert(switch, all.clone());
                self.redeclared.push(switch);
            }
            Op::SetRoute { vrf, dst, ref action } => {
                self.write_followed(switch, Dest { vrf, prefix: dst }, Some(action));
            }
            Op::DeleteRoute { vrf, dst } => {
                self.write_followed(switch, Dest { vrf, prefix: dst }, None);
            }
            Op::Clear => {
                self.foreign_pieces.remove(&switch);
                self.renewed.extend(self.premises.remove(&switch).map(|_| switch));
                for dest in Vec::from_iter(self.followed.of(switch).map(|it| it.0)) {
                    self.write_followed(switch, dest, None);
                }
            }
            _ => {}
        }
    }

    fn write_premise(&mut self, switch: SwitchId, id: &Name, new: Option<&Arc<Premise>>) {
        let premises = self.premises.entry(switch).or_default();
        let mut both = premises.by_id().get(id).into_iter().chain(new);
        // Source NAT bears on the denies by hand too.
        let is_of_a_filter =
            both.all(|it| it.claim.filter().is_some_and(|it| !it.translates_sources()));
        match premises.put(id, new) {
            true if is_of_a_filter => self.refiltered.push((switch, Part::Filter(id.clone()))),
            true => _ = self.renewed.insert(switch),
            false => {}
        }
    }

    /// A rewind may reach back to before the switch was followed, so it leaves these routes alone.
    fn write_followed(&mut self, switch: SwitchId, dest: Dest, action: Option<&Action>) {
        if self.rewound.is_none() && self.followed.put(switch, dest, action) {
            self.rerouted.push((switch, dest));
        }
    }
}

impl Plane {
    /// Names a premise that the open step has broken, for people. Shards agree on which comes first.
    pub fn newly_broken(&self) -> Option<String> {
        let describe = |(switch, rule): &(SwitchId, Arc<Unmodelled>)| {
            format!("{}: {} ({})", self.network().switch_name(*switch), rule.id, rule.why)
        };
        self.outdated.came.iter().map(describe).min()
    }

    /// Has the next step look at the lowered filters that the shard should have, now that it mirrors
    /// more, and lacks. No operation will come for one that was deleted. Says whether there are any.
    pub fn miss_lowered_filters(&mut self) -> bool {
        let Self { tables, outdated, .. } = self;
        for (&switch, premises) in &outdated.premises {
            let lowered = premises.lowered_filters();
            let absent = lowered.filter(|it| tables.switch(switch).filters.find(&it.id).is_none());
            let held = absent.filter(|it| tables.keeps_filter(&it.matching));
            outdated.refiltered.extend(held.map(|it| (switch, Part::Filter(it.id.clone()))));
        }
        !outdated.refiltered.is_empty()
    }

    /// A switch's route for a prefix, as far as the shard knows.
    pub(crate) fn known_route(&self, switch: SwitchId, dest: Dest) -> Option<Action> {
        if !self.tables.holds(dest.into()) {
            return self.outdated.followed.get(switch, dest).cloned();
        }
        let route = self.tables.layers[self.tables.layers.find(dest)?].get(switch)?.route()?;
        Some(self.tables.switch(switch).action(route))
    }

    /// Those of a followed switch's routes that the shard has no other use for.
    pub(super) fn foreign_routes(&self, switch: SwitchId) -> impl Iterator<Item = (Dest, &Action)> {
        self.outdated.followed.of(switch).filter(|it| !self.tables.holds(it.0.into()))
    }

    /// The ports that a switch and each of its peers have reported down.
    fn down_around(&self, switch: SwitchId) -> BTreeMap<SwitchId, BTreeSet<Name>> {
        let down = |at| {
            let own = self.tables.switch(at);
            let ports = own.wiring(Side::After).down.iter();
            (at, ports.map(|it| own.port_name(it).clone()).collect())
        };
        let peers = self.network().switch(switch).ports.values().filter_map(|it| match it {
            Port::Link { peer, .. } => Some(*peer),
            _ => None,
        });
        peers.chain([switch]).map(down).collect()
    }

    /// Returns the switches whose doubted exits the open step has changed.
    fn review_exits(&mut self, renewed: &BTreeSet<SwitchId>) -> Vec<SwitchId> {
        let mut due = std::mem::take(&mut self.outdated.redeclared);
        // A port's state also bears on the links of the ports that it carries.
        let carrying = self
            .tables
            .delta
            .rewired
            .iter()
            .filter(|&&it| self.outdated.premises(it).has_carried_ports());
        due.extend(carrying.flat_map(|&it| self.view(Side::After).far_ends(it)));
        due.extend(&self.tables.delta.rewired);
        due.extend(renewed.iter().flat_map(|&it| self.view(Side::After).far_ends(it).chain([it])));
        due.extend(self.tables.switch_ids().take_while(|_| self.is_edited()));
        due.sort_unstable();
        due.dedup();
        due.retain(|&switch| {
            let (down, interfaces) = (self.down_around(switch), self.outdated.interfaces(switch));
            let of = |at| (&down[&at], self.outdated.premises(at));
            let new = DoubtedExits::of((self.network(), switch), &interfaces, of);
            let opened =
                Vec::from_iter(self.outdated.premises(switch).opened(&down[&switch]).cloned());
            match Premises::disputed_ports((self.network(), switch), of) {
                ports if ports.is_empty() => self.outdated.disputed.remove(&switch),
                ports => self.outdated.disputed.insert(switch, ports),
            };
            match opened.is_empty() {
                true => self.outdated.opened.remove(&switch),
                false => self.outdated.opened.insert(switch, opened),
            };
            match new.is_empty() {
                true => self.outdated.exits.remove(&switch).is_some(),
                false => self.outdated.exits.insert(switch, new.clone()) != Some(new),
            }
        });
        due
    }

    /// Returns the switches whose claims about default exits the open step may have broken or mended.
    fn review_defaults(&mut self, renewed: &BTreeSet<SwitchId>) -> Vec<SwitchId> {
        let (outdated, delta) = (&self.outdated, &self.tables.delta);
        let watched = |&it: &SwitchId| outdated.premises(it).watched_defaults();
        let mut due =
            Vec::from_iter(renewed.iter().copied().filter(|it| watched(it).next().is_some()));
        let claimed = renewed.iter().flat_map(watched).map(|(vrf, prefix)| Dest { vrf, prefix });
        let mut all = outdated.default_exits.clone();
        for dest in BTreeSet::from_iter(claimed.chain(outdated.default_exits.keys().copied())) {
            let old = outdated.default_exits.get(&dest).filter(|_| !self.is_edited());
            let rerouted = delta.routes.iter().filter(|it| self.dest_of(it.layer) == dest);
            let changed = (rerouted.map(|it| it.switch))
                .chain(delta.groups.iter().map(|it| it.switch))
                .chain(outdated.redeclared.iter().copied())
                .chain(self.tables.switch_ids().take_while(|_| old.is_none()));
            let mut exits = old.cloned().unwrap_or_default();
            for switch in changed.filter(|&it| self.network().has_switch(it)) {
                let (own, interfaces) =
                    (self.network().switch(switch), outdated.interfaces(switch));
                let route =
                    self.known_route(switch, dest).filter(|_| self.tables.holds(dest.into()));
                match route
                    .is_some_and(|it| own.leads_outside(&interfaces, &it, &self.groups(switch)))
                {
                    true => exits.insert(switch),
                    false => exits.remove(&switch),
                };
            }
            if old != Some(&exits) {
                all.insert(dest, exits);
                due.extend(outdated.premises.keys().filter(|it| watched(it).next().is_some()));
            }
        }
        self.outdated.default_exits = all;
        due
    }

    /// Call it after the last write of a step, so that a premise and its routes can change together.
    pub(super) fn review_premises(&mut self) {
        self.outdated.came.clear();
        self.outdated.far_moves.clear();
        let mut whole = std::mem::take(&mut self.outdated.renewed);
        let rerouted = std::mem::take(&mut self.outdated.rerouted);
        let mut places = std::mem::take(&mut self.outdated.refiltered);
        let Outdated { premises, interfaces, .. } = &self.outdated;
        if whole.is_empty() && premises.is_empty() && interfaces.is_empty() {
            self.outdated.default_exits.clear();
            return;
        }
        // What a deny stops depends on the switch's addresses and links.
        let relinked = self.tables.switch_ids().take_while(|_| self.is_edited());
        let changed =
            relinked.chain(self.outdated.redeclared.iter().copied()).chain(whole.iter().copied());
        for switch in changed.filter(|&it| self.outdated.premises(it).bear_on_filters()) {
            let own = self.tables.switch(switch).filters.iter(Side::After).map(|it| it.1);
            let ids = own.filter(|it| it.priority >= 0).map(|it| &it.id);
            let foreign = self.outdated.foreign_pieces(switch).filter(|it| it.may_stop_discovery());
            places.extend(
                ids.chain(foreign.map(|it| &it.id)).map(|id| (switch, Part::Filter(id.clone()))),
            );
        }
        let redeclared = self.outdated.redeclared.iter();
        let redeclared = redeclared.filter(|&&it| self.outdated.premises(it).remember_shuts());
        places.extend(redeclared.map(|&it| (it, Part::Ports)));
        places.extend(self.review_defaults(&whole).into_iter().map(|it| (it, Part::Defaults)));
        whole.extend(self.review_exits(&whole));
        let (tables, delta, outdated) = (&self.tables, &self.tables.delta, &self.outdated);
        let premises = |switch| outdated.premises(switch);
        let regrouped = delta.groups.iter().filter(|it| {
            let own = tables.switch(it.switch);
            let sides = [&it.before, &own.actions.get(it.action).ports];
            outdated.exits.contains_key(&it.switch)
                || !premises(it.switch).is_empty()
                    && premises(it.switch)
                        .tell_apart(sides.map(|it| own.port_set(it)).each_ref().map(Some))
        });
        whole.extend(regrouped.map(|it| it.switch));
        let is_checked = |switch| !premises(switch).is_empty() || outdated.checks_routes(switch);
        for edit in delta.filters.iter().filter(|it| is_checked(it.switch)) {
            let own = tables.switch(edit.switch);
            let entry = own.filters.entry(edit.slot);
            if own.action(entry.action).steers() {
                places.push((edit.switch, Part::Ports));
            }
            if premises(edit.switch).bear_on_filters() {
                places.push((edit.switch, Part::Filter(entry.id.clone())));
            }
        }
        let rewired = delta.rewired.iter().filter(|&&it| is_checked(it));
        places.extend(rewired.map(|&it| (it, Part::Ports)));
        let dest = |(vrf, prefix)| Part::Route(Dest { vrf, prefix });
        let edits =
            delta.routes.iter().map(|it| (it.switch, self.dest_of(it.layer))).chain(rerouted);
        for (switch, edited) in edits.filter(|it| outdated.checks_routes(it.0)) {
            let inside = outdated.keys_within(switch, edited);
            places.extend(inside.map(dest).chain([Part::Route(edited)]).map(|it| (switch, it)));
            places.extend(outdated.places_falling_to(switch, edited));
        }
        for &switch in &whole {
            let bound = outdated.exits.get(&switch).into_iter().flat_map(|it| it.bypasses.keys());
            let own = premises(switch).keys().chain(bound).map(dest).chain([Part::Ports]);
            places.extend(own.map(|it| (switch, it)));
            if premises(switch).bear_on_filters() {
                let present = tables.switch(switch).filters.iter(Side::After).map(|it| &it.1.id);
                let ids = present.chain(premises(switch).lowered_filters().map(|it| &it.id));
                places.extend(ids.map(|id| (switch, Part::Filter(id.clone()))));
            }
            places.extend(self.view(Side::After).far_ends(switch).map(|it| (it, Part::Ports)));
            places.extend(outdated.places_of(switch));
            if outdated.checks_routes(switch) {
                let breaking = self.breaking_routes(switch).into_iter();
                places.extend(breaking.map(|it| (switch, Part::Route(it))));
            }
        }
        let rules = places.iter().filter_map(|(switch, part)| match part {
            Part::Filter(id) => Some((*switch, Part::Pieces(Filter::rule_of(id).into()))),
            _ => None,
        });
        places.extend(Vec::from_iter(rules));
        places.sort_unstable();
        places.dedup();
        for own in places.chunk_by(|a, b| a.0 == b.0) {
            let groups = self.groups(own[0].0);
            own.iter().for_each(|it| self.review(it, &groups));
        }
    }

    fn groups(&self, switch: SwitchId) -> Groups {
        let own = self.tables.switch(switch);
        let groups = own.actions.defined_groups();
        groups.map(|(name, it)| (name.clone(), own.port_set(&own.actions.get(it).ports))).collect()
    }

    fn breaking_routes(&self, switch: SwitchId) -> Vec<Dest> {
        let groups = self.groups(switch);
        let held = self.tables.routes_of(switch).into_iter();
        let held = held.map(|it| (self.dest_of(it.0), self.tables.switch(switch).action(it.1)));
        let routes = held.chain(self.foreign_routes(switch).map(|it| (it.0, it.1.clone())));
        let breaks = |(dest, action): &(Dest, Action)| {
            !self.broken_at((switch, *dest), Some((dest.prefix, action)), &groups).is_empty()
                || self.is_flushed(switch, *dest, &groups)
        };
        routes.filter(breaks).map(|it| it.0).collect()
    }

    fn is_flushed(&self, switch: SwitchId, dest: Dest, groups: &Groups) -> bool {
        let exits = self.outdated.exits.get(&switch).filter(|it| it.has_flushed_any());
        exits.filter(|_| dest.vrf.index() < self.network().vrf_slots()).is_some_and(|exits| {
            let route = self.known_route(switch, dest);
            route.is_some_and(|it| exits.has_flushed((dest.vrf, dest.prefix), &it, groups))
        })
    }

    fn broken_at(
        &self,
        (switch, dest): (SwitchId, Dest),
        route: Longest,
        groups: &Groups,
    ) -> Vec<Unmodelled> {
        let key = (dest.vrf, dest.prefix);
        let mut rules = self.outdated.premises(switch).broken_at(key, route, groups);
        let exits = self.outdated.exits.get(&switch);
        rules.extend(exits.into_iter().flat_map(|it| it.bypasses.broken_at(key, route, groups)));
        let own = exits.zip(route.filter(|it| it.0 == dest.prefix));
        let routes = |prefix| self.known_route(switch, Dest { prefix, ..dest });
        rules
            .extend(own.and_then(|(exits, (_, it))| exits.taken_by_route(key, it, groups, routes)));
        rules
    }

    fn broken(&self, &(switch, ref part): &Place, groups: &Groups) -> Vec<Unmodelled> {
        let (premises, own) = (self.outdated.premises(switch), self.tables.switch(switch));
        match part {
            Part::Ports => {
                let down = self.down_around(switch);
                let of = |at| (&down[&at], self.outdated.premises(at));
                let interfaces = self.outdated.interfaces(switch);
                let mut rules =
                    Premises::broken_by_ports((self.network(), switch), &interfaces, of);
                let filters =
                    Vec::from_iter(own.filters.iter(Side::After).map(|it| own.filter(it.0)));
                rules.extend(premises.broken_by_filters(&filters, groups));
                if let Some(exits) = self.outdated.exits.get(&switch) {
                    rules.extend(exits.taken_by_filters(&filters, groups));
                }
                rules
            }
            Part::Defaults => {
                premises.broken_by_exits((self.network(), switch), |(vrf, prefix)| {
                    self.outdated
                        .default_exits
                        .get(&Dest { vrf, prefix })
                        .cloned()
                        .unwrap_or_default()
                })
            }
            Part::Route(dest) => self.broken_by_route(switch, *dest, groups),
            Part::Filter(id) => {
                let present = own.filters.find(id).map(|slot| own.filter(slot));
                let mut rules = premises
                    .broken_by_edit(id, present.as_ref(), |it| self.tables.keeps_filter(it));
                let foreign = self.outdated.foreign_piece(switch, id).map(|it| &**it);
                rules.extend(
                    present.iter().chain(foreign).flat_map(|it| self.broken_by_deny(switch, it)),
                );
                rules
            }
            Part::Pieces(rule) => {
                let has = |piece: &Filter| match own.filters.find(&piece.id) {
                    Some(slot) => own.filter(slot) == *piece,
                    None => self
                        .outdated
                        .foreign_piece(switch, &piece.id)
                        .is_some_and(|it| **it == *piece),
                };
                premises.broken_by_missing_piece(rule, has, |it| self.tables.keeps_filter(it))
            }
        }
    }

    pub(crate) fn broken_by_deny(&self, switch: SwitchId, filter: &Filter) -> Vec<Unmodelled> {
        if !filter.may_stop_discovery() {
            return Vec::new();
        }
        let (premises, interfaces) =
            (self.outdated.premises(switch), self.outdated.interfaces(switch));
        premises.broken_by_deny(filter, &interfaces, (self.network(), switch))
    }

    fn broken_by_route(&self, switch: SwitchId, dest: Dest, groups: &Groups) -> Vec<Unmodelled> {
        let (premises, Dest { vrf, prefix }) = (self.outdated.premises(switch), dest);
        let is_held = self.tables.holds(dest.into());
        let is_known = is_held || self.outdated.followed.has(switch);
        if !is_known || vrf.index() >= self.network().vrf_slots() {
            return Vec::new();
        }
        let route = (0..=prefix.length()).rev().find_map(|length| {
            let prefix = Prefix::new(prefix.family(), prefix.bits(), length);
            Some((prefix, self.known_route(switch, Dest { vrf, prefix })?))
        });
        let route = route.as_ref().map(|it| (it.0, &it.1));
        // A deleted route's addresses are left to the place around them.
        let is_a_place = route.is_some_and(|it| it.0 == prefix)
            || self.outdated.keys_within(switch, dest).any(|it| it.1 == prefix);
        let mut rules =
            if is_a_place { self.broken_at((switch, dest), route, groups) } else { Vec::new() };
        let premise = |rule: &Unmodelled| premises.by_id().get(&rule.id);
        rules.retain(|it| is_held || premise(it).is_some_and(|it| it.claim.reaches_far()));
        rules
    }

    fn review(&mut self, place @ &(switch, ref part): &Place, groups: &Groups) {
        if let (Some(scope), &Part::Route(dest)) = (&self.outdated.rewound, part)
            && !(scope.touches(dest.vrf, dest.prefix) && self.tables.holds(dest.into()))
        {
            return;
        }
        let id = |number| Id::Broken(part.clone(), number);
        let new = Vec::from_iter(self.broken(place, groups).into_iter().map(Arc::new));
        let count = self.outdated.counts.remove(place).unwrap_or_default();
        let old = Vec::from_iter((0..count).filter_map(|it| self.unmodelled.get(switch, &id(it))));
        let came = new.iter().filter(|it| !old.contains(it));
        self.outdated.came.extend(came.map(|it| (switch, it.clone())));
        if let Part::Route(Dest { vrf, prefix }) = *part {
            let came =
                new.iter().filter(|it| !old.contains(it)).map(|it| (switch, it.matching, true));
            let went =
                old.iter().filter(|it| !new.contains(it)).map(|it| (switch, it.matching, false));
            let is_far = |it: &Match| {
                it.vrf != Some(vrf) || it.dst.is_none_or(|it| !prefix.covers(it.enclosing()))
            };
            self.outdated.far_moves.extend(went.chain(came).filter(|it| is_far(&it.1)));
        }
        if !new.is_empty()
            || matches!(*part, Part::Route(it) if self.is_flushed(switch, it, groups))
        {
            self.outdated.counts.insert(place.clone(), new.len());
        }
        for number in 0..count.max(new.len()) {
            self.unmodelled.put(switch, &id(number), new.get(number));
        }
    }
}
