//! What each step since the last sweep did to its switches' own handling of destinations.
//!
//! It keeps plain tables, with only the rules that those steps can have to do with. So its time and
//! memory follow the steps, and not the size of the network.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hopcheck_engine::RuleReader;
use hopcheck_model::{
    Action, Edit, Filter, KeyRange, LocalPrefixes, Match, Name, Network, Op, Port, PortSet, Prefix,
    Scope, Step, SwitchId, Tables, Unmodelled,
};
use xxhash_rust::xxh3::Xxh3;

use super::claims::{Handling, View, diverts, prefix_in_doubt};
use super::ranges::{LongestMatch, RangeMap, destinations, outside, prefixes};

/// A switch's longest route for a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub prefix: Prefix,
    pub handling: Handling,
    pub has_ports: bool,
    pub rewrites: bool,
    /// Of its action and its live ports.
    pub digest: u64,
}

/// Whether a route of this length or more takes packets on.
pub(super) fn leads_on(route: Option<Route>, length: u8) -> bool {
    route.is_some_and(|it| {
        it.prefix.length() >= length && !matches!(it.handling, Handling::Drops | Handling::Denies)
    })
}

/// A range that a switch routes otherwise after a step.
#[derive(Clone, Copy)]
pub(super) struct RouteMove {
    pub switch: SwitchId,
    pub range: KeyRange,
    pub before: Option<Route>,
    pub after: Option<Route>,
    /// The step wrote routes there, and didn't just alter ports, groups or links.
    pub is_rerouted: bool,
}

impl RouteMove {
    /// Whether the switch had these addresses as its own, or took them to where they belong.
    pub fn was_at_home(&self) -> bool {
        self.before.is_some_and(|it| {
            it.prefix.length() > 0 && (it.rewrites || it.handling == Handling::Claims)
        })
    }
}

/// A filter as it was before a step, and as it is after it.
pub(super) struct FilterMove {
    pub switch: SwitchId,
    pub before: Option<(Arc<Filter>, Option<Handling>)>,
    pub after: Option<(Arc<Filter>, Option<Handling>)>,
}

impl FilterMove {
    /// The match of a new deny, and that of a filter which no longer lets packets pass the denies below it.
    pub fn may_deny(&self) -> impl Iterator<Item = Match> {
        let [old, new] =
            [&self.before, &self.after].map(|it| it.as_ref().map(|(filter, _)| filter));
        let is_renumbered = old.zip(new).is_some_and(|(old, new)| {
            (&old.action, old.stage, &old.ports) == (&new.action, new.stage, &new.ports)
                && old.matching == new.matching
                && match new.action {
                    Action::Deny => new.priority <= old.priority,
                    _ => new.priority >= old.priority,
                }
        });
        let gone = old.filter(|it| it.action != Action::Deny);
        let all = gone.into_iter().chain(new.filter(|it| it.action == Action::Deny));
        all.filter(move |_| !is_renumbered).map(|it| it.matching)
    }
}

#[derive(Default)]
pub(super) struct Moves {
    pub routes: Vec<RouteMove>,
    pub filters: Vec<FilterMove>,
    /// The ports that it has shut, each with the destinations that its switch had sent out of it to hosts.
    pub shut: Vec<(SwitchId, Name, Scope)>,
    pub opened: Vec<(SwitchId, Name)>,
}

impl Moves {
    /// The shut ports that a range may have been delivered by: its own edge ports, or else any.
    pub fn shut_for(&self, range: KeyRange, network: &Network) -> Vec<(Name, Name)> {
        let mut own =
            Vec::from_iter(self.shut.iter().filter(|it| it.2.within(range).next().is_some()));
        if own.is_empty() {
            own.extend(&self.shut);
        }
        own.iter().map(|it| (network.switch_name(it.0).clone(), it.1.clone())).collect()
    }

    /// Of the filters, on both sides.
    pub fn matches(&self) -> impl Iterator<Item = &Match> {
        self.filters
            .iter()
            .flat_map(|it| it.before.iter().chain(&it.after))
            .map(|it| &it.0.matching)
    }

    pub fn destinations(&self, network: &Network) -> Scope {
        let filtered = self.matches().flat_map(|it| destinations(it, network).ranges().to_vec());
        self.routes.iter().map(|it| it.range).chain(filtered).collect()
    }
}

/// Which of a switch's rules the steps can have to do with.
#[derive(Default)]
pub(super) struct Interest {
    routes: Vec<KeyRange>,
    ports: BTreeSet<Name>,
    groups: BTreeSet<Name>,
    /// Those that are set to hold each port.
    group_ports: BTreeSet<Name>,
    filters: HashSet<Name>,
    is_whole: bool,
    /// Even what can't alter a claim matters: a step has an `expect`, or may end a retirement.
    is_close: bool,
}

/// Gathers each switch's [`Interest`], before any rule is read.
pub(super) struct Survey {
    network: Network,
    switches: HashMap<SwitchId, Interest>,
}

impl Survey {
    pub fn new(network: Network) -> Self {
        Self { network, switches: HashMap::default() }
    }

    pub fn watch_closely(&mut self, switch: SwitchId) {
        self.switches.entry(switch).or_default().is_close = true;
    }

    pub fn note(&mut self, step: &Step, is_expecting: bool) {
        for switch in switches_beside(&self.network, step, is_expecting) {
            self.switches.entry(switch).or_default().is_whole = true;
        }
        edit(&mut self.network, step);
        for (switch, op) in step.ops() {
            let own = self.switches.entry(switch).or_default();
            own.is_close |= is_expecting;
            match op {
                Op::SetPort { port, .. } => _ = own.ports.insert(port.clone()),
                Op::SetGroup { id, ports } => {
                    own.groups.insert(id.clone());
                    own.group_ports.extend(ports.iter().map(Name::from));
                }
                Op::DeleteGroup { id } => _ = own.groups.insert(id.clone()),
                Op::SetFilter(filter) => _ = own.filters.insert(filter.id.clone()),
                Op::DeleteFilter { id } => _ = own.filters.insert(id.clone()),
                Op::Clear => own.is_whole = true,
                Op::SetUnmodelled(rule) => {
                    own.routes.extend(in_doubt(rule, &self.network).ranges())
                }
                _ => own.routes.extend(op.route().map(|(vrf, dst)| KeyRange::of(vrf, dst))),
            }
        }
    }

    /// The destinations whose routes are worth reading.
    pub fn scope(&self) -> Scope {
        let is_broad =
            |it: &Interest| it.is_whole || !(it.ports.is_empty() && it.groups.is_empty());
        match self.switches.values().any(is_broad) {
            true => Scope::everything(),
            false => self.switches.values().flat_map(|it| &it.routes).copied().collect(),
        }
    }
}

/// The switches that a step can alter without an operation of theirs.
fn switches_beside(network: &Network, step: &Step, is_expecting: bool) -> BTreeSet<SwitchId> {
    let ports = |switch| network.has_switch(switch).then(|| &network.switch(switch).ports);
    let peer = |port: &Port| if let Port::Link { peer, .. } = port { Some(*peer) } else { None };
    let mut switches = BTreeSet::new();
    for edit in &step.edits {
        match edit {
            Edit::AddSwitch { id, .. } | Edit::AddEdgePort(id, _) | Edit::RemoveEdgePort(id, _) => {
                switches.insert(*id);
            }
            Edit::RemoveSwitch(id) => {
                switches.insert(*id);
                switches.extend(ports(*id).into_iter().flat_map(BTreeMap::values).filter_map(peer));
            }
            Edit::AddLink(ends) | Edit::RemoveLink(ends) => {
                switches.extend(ends.iter().map(|(switch, _)| switch));
            }
            Edit::AddVrf { .. } | Edit::RemoveVrf(_) => {}
        }
    }
    // The far end of a link claims nothing by it, but an `expect` covers what that end loses.
    for (switch, op) in step.ops().filter(|_| is_expecting) {
        if let Op::SetPort { port, .. } = op {
            switches.extend(ports(switch).and_then(|all| peer(all.get(port)?)));
        }
    }
    switches
}

/// Where a new rule may make a route unmodelled, although that stays as it is.
fn in_doubt(rule: &Unmodelled, network: &Network) -> Scope {
    prefix_in_doubt(rule).map(|_| destinations(&rule.matching, network)).unwrap_or_default()
}

fn edit(network: &mut Network, step: &Step) {
    for edit in &step.edits {
        network.apply(edit).expect("the log's edits were admitted");
    }
}

/// The tables of the switches that the steps concern, from one step to the next.
pub(super) struct Switches {
    pub network: Network,
    pub local: LocalPrefixes,
    scope: Scope,
    tables: HashMap<SwitchId, Tables>,
    interests: HashMap<SwitchId, (Interest, Scope)>,
}

impl RuleReader for Switches {
    fn take(&mut self, switch: SwitchId, rule: &Op) {
        self.load(switch, rule);
    }

    fn needs_acl_entry(&self, switch: SwitchId, id: &Name) -> bool {
        self.interests.get(&switch).is_some_and(|(it, _)| it.is_whole || it.filters.contains(id))
    }
}

impl Switches {
    /// `network` is the one before the first step.
    pub fn new(network: Network, scope: Scope, survey: Survey) -> Self {
        let interests = survey.switches.into_iter().map(|(switch, mut interest)| {
            let written = std::mem::take(&mut interest.routes).into_iter().collect();
            (switch, (interest, written))
        });
        let (local, tables) = (LocalPrefixes::new(network.clone().into()), HashMap::default());
        Self { network, local, scope, tables, interests: interests.collect() }
    }

    /// Routes must come last.
    pub fn load(&mut self, switch: SwitchId, op: &Op) {
        self.local.apply(switch, op);
        let is_wanted = match (op, self.interests.get(&switch)) {
            (Op::SetPort { .. }, _) => true,
            (_, None) => false,
            (Op::SetRoute { vrf, dst, .. }, Some((interest, written))) => {
                interest.is_whole || written.touches(*vrf, *dst) || self.has_broad_steps(switch)
            }
            (Op::SetFilter(it), _) => diverts(it) || self.needs_acl_entry(switch, &it.id),
            _ => true,
        };
        if is_wanted {
            self.tables.entry(switch).or_default().apply(op);
        }
    }

    /// The destinations whose routes it needs, once it has all other rules.
    pub fn wanted_routes(&mut self) -> Scope {
        let all = Vec::from_iter(self.interests.keys().copied());
        match all.into_iter().any(|it| self.interests[&it].0.is_whole || self.has_broad_steps(it)) {
            true => Scope::everything(),
            false => self.interests.values().flat_map(|it| it.1.ranges()).copied().collect(),
        }
    }

    /// Whether some step alters a port or a group that matters, and so any of its routes.
    fn has_broad_steps(&mut self, switch: SwitchId) -> bool {
        let (interest, _) = &self.interests[&switch];
        let is_broad = match interest.is_close {
            true => !(interest.ports.is_empty() && interest.groups.is_empty()),
            false => {
                let groups = self.tables.get(&switch).map(|it| &it.groups);
                let old = interest.groups.iter().filter_map(|id| groups?.get(id));
                let named = interest.ports.iter().chain(&interest.group_ports).map(Name::as_str);
                named.chain(old.flat_map(PortSet::iter)).any(|it| self.is_edge(switch, it))
            }
        };
        // That is settled for all its other routes.
        let (interest, _) = self.interests.get_mut(&switch).expect("it was just read");
        (interest.ports, interest.groups, interest.group_ports) = Default::default();
        interest.is_whole = is_broad;
        is_broad
    }

    fn is_edge(&self, switch: SwitchId, port: &str) -> bool {
        self.network.has_switch(switch)
            && self.network.switch(switch).ports.get(port) == Some(&Port::Edge)
    }

    /// Applies a step, and says what it moved. Unless it `is_expecting`, that may leave out what
    /// has no bearing on claims and retirements. Local prefixes are left for [`Self::declare`].
    pub fn apply(&mut self, step: &Step, is_expecting: bool) -> Moves {
        let beside = switches_beside(&self.network, step, is_expecting);
        let all = BTreeSet::from_iter(step.ops().map(|it| it.0).chain(beside.iter().copied()));
        let look = |switch| {
            self.tables.entry(switch).or_default();
            let reach = self.reach(switch, step, beside.contains(&switch), is_expecting);
            let down = self.tables[&switch].down.clone();
            (
                switch,
                self.routes(switch, &reach.routes),
                self.filters(switch, &reach),
                (reach, down),
            )
        };
        let before = Vec::from_iter(all.into_iter().map(look));
        let mut ways = self.edge_routes(step);
        edit(&mut self.network, step);
        for (switch, op) in step.ops() {
            if op.route().is_none_or(|(vrf, dst)| self.scope.touches(vrf, dst)) {
                self.tables.entry(switch).or_default().apply(op);
            }
        }
        let mut moves = Moves::default();
        for (switch, routes, mut filters, (reach, was_down)) in before {
            let down = &self.tables[&switch].down;
            moves.opened.extend(was_down.difference(down).map(|it| (switch, it.clone())));
            for port in down.difference(&was_down) {
                let own = ways.remove(&(switch, port.clone())).unwrap_or_default();
                moves.shut.push((switch, port.clone(), own.into_iter().collect()));
            }
            for (range, before, after) in differences(&routes, &self.routes(switch, &reach.routes))
            {
                let is_rerouted = reach.written.within(range).next().is_some();
                moves.routes.push(RouteMove { switch, range, before, after, is_rerouted });
            }
            for (id, after) in self.filters(switch, &reach) {
                let (before, after) = (filters.remove(&id), Some(after));
                moves.filters.extend((before != after).then_some(FilterMove {
                    switch,
                    before,
                    after,
                }));
            }
            let gone = filters.into_values().map(Some);
            moves.filters.extend(gone.map(|before| FilterMove { switch, before, after: None }));
        }
        moves
    }

    /// The routes that lead out of each edge port that a step shuts.
    fn edge_routes(&self, step: &Step) -> BTreeMap<(SwitchId, Name), Vec<KeyRange>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (switch, op) in step.ops() {
            if let Op::SetPort { port, up: false } = op
                && self.is_edge(switch, port)
            {
                let view = self.view(switch);
                let own = view
                    .tables
                    .routes
                    .iter()
                    .filter(|it| view.ports(it.1).is_some_and(|own| own.contains(port)));
                all.insert(
                    (switch, port.clone()),
                    own.map(|(&(vrf, dst), _)| KeyRange::of(vrf, dst)).collect(),
                );
            }
        }
        all
    }

    pub fn declare(&mut self, step: &Step) {
        step.edits.iter().for_each(|edit| self.local.edit(edit));
        step.ops().for_each(|(switch, op)| self.local.apply(switch, op));
    }

    fn view(&self, id: SwitchId) -> View<'_> {
        View { network: &self.network, id, tables: &self.tables[&id] }
    }

    fn reach<'a>(
        &self,
        switch: SwitchId,
        step: &'a Step,
        is_beside: bool,
        is_expecting: bool,
    ) -> Reach<'a> {
        let tables = &self.tables[&switch];
        let is_close = is_expecting || self.interests[&switch].0.is_close;
        let matters = |port: &str| is_close || self.is_edge(switch, port);
        let (mut written, mut filters, mut is_whole) = (Vec::new(), Vec::new(), is_beside);
        let (mut ports, mut groups, mut doubted) = (Vec::new(), Vec::new(), Vec::<KeyRange>::new());
        for (_, op) in step.ops().filter(|it| it.0 == switch) {
            let had_one = |id| tables.groups.get(id).is_some_and(|it| it.iter().any(matters));
            match op {
                Op::SetPort { port, .. } if matters(port) => ports.push(port),
                Op::SetGroup { id, ports } if had_one(id) || ports.iter().any(matters) => {
                    groups.push(id)
                }
                Op::DeleteGroup { id } if had_one(id) => groups.push(id),
                Op::SetFilter(filter) => filters.push(&filter.id),
                Op::DeleteFilter { id } => filters.push(id),
                Op::SetUnmodelled(rule) => doubted.extend(in_doubt(rule, &self.network).ranges()),
                Op::Clear => {
                    is_whole = true;
                    written.push(KeyRange::ALL);
                }
                _ => written.extend(op.route().map(|(vrf, dst)| KeyRange::of(vrf, dst))),
            }
        }
        let is_broad = is_whole || !(ports.is_empty() && groups.is_empty());
        let is_altered = |action: &Action| {
            let has_one = |own: &PortSet| ports.iter().any(|it| own.contains(it));
            is_whole
                || matches!(action.forwarding(), Action::Group(id) if groups.contains(&id))
                || self.view(switch).ports(action).is_some_and(has_one)
        };
        let altered = is_broad.then_some(&tables.routes).into_iter().flatten();
        let altered = altered.filter(|it| is_altered(it.1)).map(|it| *it.0);
        let set = step.ops().filter(|it| it.0 == switch).filter_map(|(_, op)| op.route());
        let routes = altered.chain(set).map(|(vrf, dst)| KeyRange::of(vrf, dst));
        Reach {
            routes: routes.chain(doubted).flat_map(|it| self.scope.within(it)).collect(),
            written: written.into_iter().collect(),
            filters: (!is_broad).then_some(filters),
        }
    }

    fn routes(&self, switch: SwitchId, scope: &Scope) -> RangeMap<Route> {
        let (view, mut parts) = (self.view(switch), RangeMap::default());
        let all = &view.tables.routes;
        let blocks = scope.ranges().iter().filter(|_| self.network.has_switch(switch));
        for (vrf, block) in blocks.copied().flat_map(prefixes) {
            let shorter =
                (0..block.length()).map(|it| Prefix::new(block.family(), block.bits(), it));
            let around = shorter.rev().find_map(|dst| all.get_key_value(&(vrf, dst)));
            let inside =
                all.range((vrf, block)..=(vrf, Prefix::host(block.family(), block.last())));
            let mut take = |range: KeyRange, route: &Route| {
                let part = range.intersection(&KeyRange::of(vrf, block));
                part.into_iter().for_each(|part| parts.insert(part, *route));
            };
            let mut longest = LongestMatch::default();
            for (&(vrf, prefix), action) in around.into_iter().chain(inside) {
                let (handling, digest) =
                    (view.route((vrf, prefix), action), self.digest(view, action));
                let (has_ports, rewrites) =
                    (view.ports(action).is_some(), matches!(action, Action::Rewrite(_)));
                longest.push(
                    KeyRange::of(vrf, prefix),
                    Route { prefix, handling, has_ports, rewrites, digest },
                    &mut take,
                );
            }
            longest.finish(take);
        }
        parts
    }

    fn digest(&self, view: View, action: &Action) -> u64 {
        let mut hasher = Xxh3::new();
        action.hash(&mut hasher);
        let is_down = |switch: &SwitchId, port: &str| {
            self.tables.get(switch).is_some_and(|it| it.down.contains(port))
        };
        for name in view.ports(action).into_iter().flat_map(PortSet::iter) {
            match view.port(name) {
                _ if is_down(&view.id, name) => {}
                Some(Port::Link { peer, peer_port }) if is_down(peer, peer_port) => {}
                Some(Port::Link { peer, .. }) => (name, peer).hash(&mut hasher),
                port => (name, port.is_some()).hash(&mut hasher),
            }
        }
        hasher.finish()
    }

    fn filters(
        &self,
        switch: SwitchId,
        reach: &Reach,
    ) -> BTreeMap<Name, (Arc<Filter>, Option<Handling>)> {
        let view = self.view(switch);
        let filters: Vec<&Arc<Filter>> = match &reach.filters {
            _ if !self.network.has_switch(switch) => Vec::new(),
            Some(ids) => ids.iter().filter_map(|&id| view.tables.filters.get(id)).collect(),
            None => view.tables.filters.values().collect(),
        };
        filters.into_iter().map(|it| (it.id.clone(), (it.clone(), view.filter(it)))).collect()
    }
}

/// What a step may alter on one switch.
struct Reach<'a> {
    routes: Scope,
    /// Where it writes routes.
    written: Scope,
    /// `None` for all.
    filters: Option<Vec<&'a Name>>,
}

fn differences(
    before: &RangeMap<Route>,
    after: &RangeMap<Route>,
) -> Vec<(KeyRange, Option<Route>, Option<Route>)> {
    let unrouted = |routes: &RangeMap<Route>, range| {
        outside(range, &routes.within(range).map(|(part, _)| part).collect())
    };
    let mut all = Vec::new();
    for &(range, old) in before.iter() {
        let other = after.within(range).filter(|(_, new)| **new != old);
        all.extend(other.map(|(part, &new)| (part, Some(old), Some(new))));
        all.extend(unrouted(after, range).into_iter().map(|part| (part, Some(old), None)));
    }
    for &(range, new) in after.iter() {
        all.extend(unrouted(before, range).into_iter().map(|part| (part, None, Some(new))));
    }
    all
}
