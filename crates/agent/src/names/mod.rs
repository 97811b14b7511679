//! The names that a controller has given to groups and filters.
//!
//! A router knows neither: its routes list their ports, and its filters get ids from the agent. The
//! record keeps the controller's names, or its next change under one would alter nothing, and pass.
//! Likewise it keeps their priorities, and the filters that are idle on the switch.

mod equal_filters;
mod renaming;

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{Action, Filter, Hook, Match, Name, Op, PortSet, Prefix, Tables, VrfId};

use self::renaming::Renaming;
use crate::filter_order::as_idle;
use crate::listing::Listing;

/// For each name, what the switch may have under it: the recorded value, last, and those before it
/// while that is awaited. `None` stands for a deletion.
type Values<T> = BTreeMap<Name, Vec<Option<T>>>;

#[derive(Default)]
pub struct Names {
    groups: Values<PortSet>,
    /// For each group, the ports that it may have lost with their links since a controller last set it.
    dropped: BTreeMap<Name, BTreeSet<Name>>,
    /// The groups that no controller has set since they were taken from the record, as they were then.
    /// It doesn't say which ports an earlier agent has taken out of them.
    inherited_groups: BTreeMap<Name, PortSet>,
    /// The routes that have gone by those ever since.
    inherited_routes: BTreeSet<(VrfId, Prefix)>,
    filters: Values<Arc<Filter>>,
    /// The routes that are recorded as going by a group.
    routes: BTreeMap<(VrfId, Prefix), Name>,
    /// Of their groups' values, the one that each has come to. One that goes back has left its group.
    reached: BTreeMap<(VrfId, Prefix), usize>,
    /// The filters that the switch was seen to lack where they would have acted.
    missed: BTreeSet<Name>,
    listing: Listing,
    /// The filters that have left that.
    unlisted: BTreeSet<Name>,
    /// For those that have only been merged with other members of a set, the wider rule that it has.
    merged: BTreeMap<Name, Filter>,
    /// Until the switch has been read, the filters that were recorded, under whose ids ever.
    inherited: Vec<Arc<Filter>>,
    /// The ids of those that still are.
    standing: BTreeSet<Name>,
    last_renaming: Cell<Option<Renaming>>,
}

/// The switch's tables, to be held against a controller's operations.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub actual: &'a Tables,
    pub names: &'a Names,
    pub ports: &'a [Name],
}

impl View<'_> {
    /// A filter counts as shown whatever its priority.
    pub fn shows(self, op: &Op) -> bool {
        let View { actual, names, ports } = self;
        let has = |it: &Filter| {
            actual.filters.values().any(|own| stands_for(own, it, ports)) || self.has_pieces_of(it)
        };
        match op {
            Op::SetRoute { vrf, dst, action: Action::Group(id) } => {
                names.value_shown(&(*vrf, *dst), id, actual).is_some()
            }
            Op::SetRoute { vrf, dst, action } => actual.routes.get(&(*vrf, *dst)) == Some(action),
            Op::DeleteRoute { vrf, dst } => !actual.routes.contains_key(&(*vrf, *dst)),
            Op::SetPort { port, up } => actual.down.contains(port) != *up,
            Op::SetGroup { id, ports } => self.routes_by(id, ports).next().is_some(),
            Op::SetFilter(it) => has(it),
            Op::DeleteFilter { id } => {
                let mut values = names.filters.get(id).into_iter().flatten().flatten();
                !actual.filters.contains_key(id) && !values.any(|it| has(it))
            }
            _ => false,
        }
    }

    pub fn has_pieces_of(self, filter: &Filter) -> bool {
        !self.names.listing.pieces_of(filter, self.actual, self.ports).is_empty()
    }

    /// The packets whose fate these steps for one key may alter, while the switch shows the first.
    pub fn packets_of(self, steps: &[Op]) -> Vec<(Match, Option<Hook>)> {
        let routed = |(vrf, dst): (VrfId, Prefix)| {
            (Match::route(vrf, dst), Some(Hook::Route { length: dst.length() }))
        };
        let filtered =
            |op: &Op| if let Op::SetFilter(it) = op { Some((it.matching, None)) } else { None };
        match &steps[0] {
            Op::SetRoute { vrf, dst, .. } | Op::DeleteRoute { vrf, dst } => {
                vec![routed((*vrf, *dst))]
            }
            Op::SetGroup { id, ports } => self.routes_by(id, ports).map(routed).collect(),
            Op::SetFilter(_) | Op::DeleteFilter { .. } => {
                steps.iter().filter_map(filtered).collect()
            }
            _ => vec![(Match::ANY, None)],
        }
    }

    /// Whether this may send packets to the port, or take away another way for them.
    pub fn may_lead_to(self, op: &Op, port: &Name) -> bool {
        let action = match op {
            Op::SetRoute { action, .. } => action,
            // It may replace one that stopped other packets.
            Op::SetFilter(it) if self.names.filters.get(&it.id).is_none_or(|it| it.len() < 2) => {
                &it.action
            }
            Op::SetGroup { ports, .. } => return ports.contains(port),
            Op::SetPort { up, .. } => return !up,
            _ => return true,
        };
        match action.forwarding() {
            Action::Ports(ports) => ports.contains(port),
            Action::Group(id) => self
                .names
                .groups
                .get(id)
                .into_iter()
                .flatten()
                .flatten()
                .any(|it| it.contains(port)),
            Action::Deliver | Action::Deny | Action::Discard => false,
            Action::Permit | Action::Rewrite(_) => true,
        }
    }

    /// Whether a route by this port has none left that is up, other than a link's own.
    pub fn strands(self, port: &Name) -> bool {
        let Tables { routes, down, local, .. } = self.actual;
        routes.iter().any(|(&(vrf, dst), action)| {
            matches!(action.forwarding(), Action::Ports(own)
                if own.contains(port) && own.iter().all(|it| down.contains(it)))
                && !local.values().any(|it| it.is_link && it.vrf == vrf && it.dst.covers(dst))
        })
    }

    fn routes_by(self, group: &Name, ports: &PortSet) -> impl Iterator<Item = (VrfId, Prefix)> {
        let live = move |all: &PortSet| {
            PortSet::from_iter(all.iter().filter(|it| !self.actual.down.contains(*it)))
        };
        let wanted = live(ports);
        let has_them = move |key| ports_of(self.actual, key).is_some_and(|it| live(it) == wanted);
        self.names.routes.iter().filter(move |it| it.1 == group && has_them(it.0)).map(|it| *it.0)
    }
}

impl Names {
    /// A controller has recorded this.
    pub fn handle_recorded(&mut self, op: &Op) {
        if let Some(key) = op.route() {
            self.reached.remove(&key);
            self.inherited_routes.remove(&key);
        }
        match op.clone() {
            Op::SetGroup { id, ports } => {
                self.dropped.remove(&id);
                self.inherited_groups.remove(&id);
                self.groups.entry(id).or_default().push(Some(ports));
            }
            Op::DeleteGroup { id } => {
                self.inherited_groups.remove(&id);
                self.groups.entry(id).or_default().push(None);
            }
            Op::SetFilter(it) => {
                self.missed.remove(&it.id);
                self.unlisted.remove(&it.id);
                self.merged.remove(&it.id);
                self.filters.entry(it.id.clone()).or_default().push(Some(it));
            }
            Op::DeleteFilter { id } => self.filters.entry(id).or_default().push(None),
            Op::SetRoute { vrf, dst, action: Action::Group(id) } => {
                self.routes.insert((vrf, dst), id);
            }
            _ => _ = op.route().map(|key| self.routes.remove(&key)),
        }
    }

    /// The record has this group, or this route by one, at the agent's start.
    pub fn handle_inherited_group(&mut self, op: &Op) {
        self.handle_recorded(op);
        self.inherited_routes.extend(op.route());
        if let Op::SetGroup { id, ports } = op {
            self.inherited_groups.insert(id.clone(), ports.clone());
        }
    }

    /// An earlier agent has reported this, so no route had the group's earlier ports any more.
    pub fn handle_reported(&mut self, op: &Op) {
        let Op::SetGroup { id, ports } = op else { return };
        let earlier = self.groups.insert(id.clone(), vec![Some(ports.clone())]);
        let earlier = earlier.iter().flatten().flatten().flat_map(|it| it.iter());
        let lost = earlier.filter(|it| !ports.contains(it)).map(Name::from);
        self.dropped.entry(id.clone()).or_default().extend(lost);
    }

    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Says whether one of the controller's filters has come or gone.
    pub fn handle_listing(&mut self, listing: Listing, ports: &[Name]) -> bool {
        self.last_renaming.set(None);
        let (old, mut bears) = (std::mem::replace(&mut self.listing, listing), false);
        for filter in self.filters.values().filter_map(|it| it.last()?.as_ref()) {
            let merged = self.merged.remove(&filter.id);
            let listed = merged.as_ref().unwrap_or(filter);
            match [old.has(listed, ports), self.listing.has(filter, ports)] {
                [true, false] => {
                    let successors = old
                        .rules_for(listed, ports)
                        .filter_map(|it| self.listing.successor_of(it, filter))
                        // A reload may give its handle to a wider rule that was there all along.
                        .filter(|it| !old.has(it, ports));
                    let mut holders = successors.chain(self.listing.rules_for(listed, ports));
                    if let Some(rule) = holders.next() {
                        self.merged.insert(filter.id.clone(), rule.clone());
                        continue;
                    }
                    self.unlisted.insert(filter.id.clone());
                }
                [false, true] => {
                    self.unlisted.remove(&filter.id);
                    self.missed.remove(&filter.id);
                }
                _ => continue,
            }
            bears = true;
        }
        bears
    }

    /// The record has this filter at the agent's start, or had it a little earlier.
    pub fn handle_inherited(&mut self, filter: &Arc<Filter>, still_stands: bool) {
        self.standing.extend(still_stands.then(|| filter.id.clone()));
        self.inherited.push(filter.clone());
    }

    /// The record doesn't say whose an id is. It is kept if it stands for a filter whose own id isn't
    /// recorded, or for such a rule, unless it is that id but for its numbers, as after a reload of the rules.
    pub fn handle_first_reading(&mut self, actual: &Tables, ports: &[Name]) {
        for id in self.inherited_groups.keys() {
            self.dropped.entry(id.clone()).or_default().extend(actual.down.iter().cloned());
        }
        let standing = std::mem::take(&mut self.standing);
        let unnamed =
            Vec::from_iter(actual.filters.values().filter(|it| !standing.contains(&it.id)));
        let letters = |id: &str| {
            String::from_iter(id.replace(", leaving", "").chars().filter(|it| it.is_alphabetic()))
        };
        for filter in std::mem::take(&mut self.inherited) {
            if actual.filters.contains_key(&filter.id) {
                continue;
            }
            let own = unnamed.iter().find(|own| stands_for(own, &filter, ports));
            let is_unnamed = |_: &&Filter| {
                let pieces = self.listing.pieces_of(&filter, actual, ports);
                standing.contains(&filter.id) && pieces.iter().all(|it| !standing.contains(&it.id))
            };
            let listed = || self.listing.rules_for(&filter, ports).next().filter(is_unnamed);
            let own_id = own.map(|it| &it.id).or_else(|| listed().map(|it| &it.id));
            if own_id.is_some_and(|it| letters(it) != letters(&filter.id)) {
                let id = filter.id.clone();
                let whole = own.and_then(|it| self.listing.whole_of(it, actual, ports));
                let whole = whole.map(|it| Filter { id: id.clone(), ..it.clone() }.into());
                self.filters.entry(id).or_default().insert(0, whole.or(Some(filter)));
            }
        }
        // An earlier agent has seen these go. They are back only if they are listed, and not as another's.
        self.missed = self.filters.keys().filter(|id| !standing.contains(*id)).cloned().collect();
        self.forget_replaced_values((actual, ports), &BTreeSet::new());
        self.missed.clear();
        let last = self.filters.values().filter_map(|it| it.last()?.as_ref());
        let gone = last.filter(|it| !standing.contains(&it.id) && !self.listing.has(it, ports));
        self.unlisted.extend(gone.map(|it| it.id.clone()));
    }

    /// A router takes a next hop out with its link, and may or may not put it back. A group that no route
    /// has any more does as its routes did, so that they stay by it, and have just the router's ports.
    /// The routes that are `joining` a group never had its ports, so they have dropped none.
    pub fn follow_links(&mut self, actual: &Tables, joining: &BTreeSet<(VrfId, Prefix)>) {
        let mut shown = BTreeMap::<&Name, Vec<(&PortSet, bool, bool)>>::new();
        for (key, id) in &self.routes {
            let all = shown.entry(id).or_default();
            let kind = |own| (own, joining.contains(key), self.inherited_routes.contains(key));
            all.extend(ports_of(actual, key).map(kind).filter(|it| !all.contains(it)));
        }
        let is_down = |port: &str| actual.down.contains(port);
        for (id, shown) in shown {
            let Some(values) = self.groups.get_mut(id) else { continue };
            let dropped = self.dropped.entry(id.clone()).or_default();
            for &(own, is_joining, is_inherited) in &shown {
                // A port beside all of those may be one that it has dropped. If that goes again, it wasn't.
                let inherited = self.inherited_groups.get(id).filter(|_| is_inherited);
                let has_all = inherited.is_some_and(|all| all.iter().all(|it| own.contains(it)));
                let may_come = |port: &str| dropped.contains(port) || has_all;
                let may_go = |port: &str| {
                    is_down(port) && !is_joining || inherited.is_some_and(|it| !it.contains(port))
                };
                let has_become = |old: &&mut PortSet| {
                    shown.iter().all(|it| it.0 != *old)
                        && old.iter().all(|it| own.contains(it) || may_go(it))
                        && own.iter().all(|it| old.contains(it) || may_come(it))
                };
                if !values.iter().flatten().any(|it| it == own)
                    && let Some(old) = values.iter_mut().flatten().rfind(has_become)
                {
                    let lost = old.iter().filter(|it| !own.contains(it) && is_down(it));
                    dropped.extend(lost.map(Name::from));
                    *old = own.clone();
                }
            }
        }
    }

    /// Whether the group lacks this port because of its link.
    pub fn has_dropped(&self, group: &Name, port: &Name) -> bool {
        let last = self.groups.get(group).and_then(|it| it.last()?.as_ref());
        self.dropped.get(group).is_some_and(|it| it.contains(port))
            && last.is_some_and(|it| !it.contains(port))
    }

    /// Whether a filter has a priority that no agent or import gives.
    pub fn shows_a_controller(&self) -> bool {
        self.filters.values().flatten().flatten().any(|it| it.priority > 0)
    }

    /// Whether some of these may have to be reported under other ids.
    pub fn bears_on(&self, ops: &[Op]) -> bool {
        !self.filters.is_empty()
            && ops.iter().any(|op| matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. }))
    }

    /// The switch's tables in the controller's names.
    pub fn applied_to<'a>(&self, actual: &'a Tables, ports: &[Name]) -> Cow<'a, Tables> {
        let mut named = Cow::Borrowed(actual);
        for (id, values) in &self.groups {
            let last = values.last().cloned().flatten();
            last.into_iter().for_each(|it| _ = named.to_mut().groups.insert(id.clone(), it));
        }
        for (key, id) in &self.routes {
            if self.value_shown(key, id, actual).is_some() {
                named.to_mut().routes.insert(*key, Action::Group(id.clone()));
            }
        }
        if !self.filters.is_empty() {
            named.to_mut().filters = self.renamed_filters(actual, ports);
        }
        named
    }

    /// The controller's filters that the named tables lack, and that would be idle there.
    pub fn idle_in(&self, named: &Tables, ports: &[Name]) -> BTreeMap<Name, Arc<Filter>> {
        let last = self.filters.values().filter_map(|it| it.last()?.as_ref());
        let is_gone = |id| self.missed.contains(id) || self.unlisted.contains(id);
        let lacking = last.filter(|it| !named.filters.contains_key(&it.id) && !is_gone(&it.id));
        lacking.filter_map(|it| Some((it.id.clone(), as_idle(named, it, ports)?.into()))).collect()
    }

    /// What the record is to have for these tables, but for the operations that are awaited.
    pub fn follow<'a, 'b>(
        &mut self,
        (actual, ports): (&'a Tables, &[Name]),
        awaited: impl Iterator<Item = &'b Op>,
    ) -> Cow<'a, Tables> {
        for (key, id) in &self.routes {
            let first = self.values_shown(key, id, actual).next();
            self.reached.extend(first.filter(|&it| it > 0).map(|it| (*key, it)));
        }
        let mut named = self.applied_to(actual, ports);
        for (id, filter) in self.idle_in(&named, ports) {
            named.to_mut().filters.insert(id, filter);
        }
        let lacking = self.filters.keys().filter(|id| !named.filters.contains_key(*id));
        self.missed = lacking.cloned().collect();
        for op in awaited {
            if let Op::SetFilter(it) = op {
                self.missed.remove(&it.id);
            }
        }
        named
    }

    /// Which of the group's values the route has, the latest if several.
    fn value_shown(&self, key: &(VrfId, Prefix), id: &Name, actual: &Tables) -> Option<usize> {
        self.values_shown(key, id, actual).last()
    }

    fn values_shown(
        &self,
        key: &(VrfId, Prefix),
        id: &Name,
        actual: &Tables,
    ) -> impl Iterator<Item = usize> {
        let own = ports_of(actual, key);
        let is_own = move |it: &PortSet| own == Some(it);
        let values = self.groups.get(id).into_iter().flatten().enumerate();
        let ahead = values.skip(self.reached.get(key).copied().unwrap_or_default());
        ahead.filter(move |it| it.1.as_ref().is_some_and(is_own)).map(|it| it.0)
    }

    /// Whether some route still has earlier ports of this group.
    pub fn is_behind(&self, group: &Name, actual: &Tables) -> bool {
        let mut users = self.routes.iter().filter(|it| it.1 == group);
        users.any(|(key, id)| {
            self.value_shown(key, id, actual).is_some_and(|it| it + 1 < self.groups[id].len())
        })
    }

    /// Forgets the earlier values, and the deleted names, that none of these operations is about.
    pub fn keep_for<'a>(&mut self, awaited: impl Iterator<Item = &'a Op>) {
        let (mut groups, mut filters) = (Vec::new(), Vec::new());
        for op in awaited {
            match op {
                Op::SetGroup { id, .. } | Op::DeleteGroup { id } => groups.push(id),
                Op::SetFilter(filter) => filters.push(&filter.id),
                Op::DeleteFilter { id } => filters.push(id),
                _ => {}
            }
        }
        self.reached.retain(|key, _| groups.contains(&&self.routes[key]));
        settle(&mut self.groups, &groups);
        settle(&mut self.filters, &filters);
        self.unlisted.retain(|id| self.filters.contains_key(id));
        self.merged.retain(|id, _| self.filters.contains_key(id));
        self.dropped.retain(|id, _| self.groups.contains_key(id));
    }
}

fn ports_of<'a>(actual: &'a Tables, key: &(VrfId, Prefix)) -> Option<&'a PortSet> {
    if let Action::Ports(own) = actual.routes.get(key)? { Some(own) } else { None }
}

fn settle<T>(all: &mut Values<T>, awaited: &[&Name]) {
    all.retain(|id, values| {
        awaited.contains(&id) || {
            values.drain(..values.len() - 1);
            values[0].is_some()
        }
    });
}

/// The agent names the VRF and the family, and may list the ports, where a controller leaves them out.
pub fn stands_for(own: &Filter, recorded: &Filter, ports: &[Name]) -> bool {
    let own_match = Match {
        vrf: recorded.matching.vrf.and(own.matching.vrf.or(recorded.matching.vrf)),
        ..own.matching
    };
    let has = |it: &Filter, port: &Name| it.ports.as_ref().is_none_or(|all| all.contains(port));
    own_match.covers(&recorded.matching)
        && recorded.matching.covers(&own_match)
        && (own.stage, &own.action) == (recorded.stage, &recorded.action)
        && ports.iter().all(|port| has(own, port) == has(recorded, port))
}
