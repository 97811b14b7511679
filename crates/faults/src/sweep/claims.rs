//! Which destinations a switch has as its own.
//!
//! A switch *claims* an address if its longest route for it delivers it, or leaves by a live edge
//! port. It *relays* one that it translates, tunnels or leaks to another VRF, which gets it
//! delivered only if the rest of the way works.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_engine::{MatchExcept, RuleReader};
use hopcheck_model::{
    Action, Filter, Hook, KeyRange, Local, LocalPrefixes, Match, Name, Network, Op, Port, PortSet,
    Prefix, Scope, Stage, SwitchId, Tables, Target, Unmodelled, VrfId,
};

use super::ranges::{LongestMatch, destinations, intersection, outside, prefixes, union};

/// What a rule does with packets, as far as its own switch can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Handling {
    Claims,
    /// It translates or tunnels them.
    Relays,
    Leaks(VrfId),
    Forwards,
    Denies,
    Drops,
    /// The route delivers, in place of one that the model can't express.
    Unmodelled,
    /// The same, where the switch is known to have had no claim. The tables alone never say so.
    Unused,
}

/// One switch. Its tables may lack rules that don't matter to the questions that it is asked.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub network: &'a Network,
    pub id: SwitchId,
    pub tables: &'a Tables,
}

impl<'a> View<'a> {
    /// The ports that an action names.
    pub fn ports(&self, action: &'a Action) -> Option<&'a PortSet> {
        match action.forwarding() {
            Action::Ports(ports) => Some(ports),
            Action::Group(id) => self.tables.groups.get(id),
            _ => None,
        }
    }

    pub fn port(&self, name: &str) -> Option<&'a Port> {
        self.network.switch(self.id).ports.get(name)
    }

    pub fn route(&self, (vrf, dst): (VrfId, Prefix), action: &Action) -> Handling {
        let own = Match::route(vrf, dst);
        let is_its_rule =
            |it: &Arc<Unmodelled>| prefix_in_doubt(it) == Some(dst) && it.matching.covers(&own);
        let is_a_stand_in =
            *action == Action::Deliver && self.tables.unmodelled.values().any(is_its_rule);
        if is_a_stand_in { Handling::Unmodelled } else { self.handling(Some(vrf), dst, action) }
    }

    /// One that names no prefix claims and relays nothing.
    pub fn filter(&self, filter: &Filter) -> Option<Handling> {
        let dst = filter.matching.dst?.as_prefix().filter(|_| filter.stage == Stage::In)?;
        Some(self.handling(filter.matching.vrf, dst, &filter.action))
    }

    fn handling(&self, vrf: Option<VrfId>, dst: Prefix, action: &Action) -> Handling {
        if !self.network.has_switch(self.id) {
            return Handling::Drops;
        }
        let ports = self.ports(action).into_iter().flat_map(PortSet::iter);
        let mut live = ports.filter(|it| !self.tables.down.contains(*it)).map(|it| self.port(it));
        let has_a_way = live.clone().flatten().next().is_some();
        match action {
            Action::Deliver => Handling::Claims,
            Action::Deny => Handling::Denies,
            _ if live.any(|it| it == Some(&Port::Edge)) => Handling::Claims,
            Action::Rewrite(it) if it.decap => Handling::Claims,
            Action::Rewrite(it) if it.set.dst.is_some() => Handling::Relays,
            Action::Rewrite(it) if !it.encap.is_empty() && !Local::is_summary(dst) => {
                Handling::Relays
            }
            Action::Rewrite(it) => match it.set.vrf.filter(|&to| Some(to) != vrf) {
                Some(to) if it.encap.is_empty() => Handling::Leaks(to),
                _ if has_a_way || it.then.is_none() => Handling::Forwards,
                _ => Handling::Drops,
            },
            _ if has_a_way => Handling::Forwards,
            _ => Handling::Drops,
        }
    }
}

/// The prefix of the routes that a rule may be about.
pub(crate) fn prefix_in_doubt(rule: &Unmodelled) -> Option<Prefix> {
    rule.matching.dst?.as_prefix().filter(|_| !matches!(rule.hook, Some(Hook::Filter { .. })))
}

/// Whether a filter can keep its own switch from delivering an address, other than by policy.
pub(super) fn diverts(filter: &Filter) -> bool {
    !matches!(filter.action, Action::Permit | Action::Deny)
}

/// The part of a route's range that isn't a local prefix, by those declarations that `count`: the
/// switch's own, and those of others that overrule the route.
pub(super) fn undeclared(
    (local, network): (&LocalPrefixes, &Network),
    (switch, route): (SwitchId, Prefix),
    range: KeyRange,
    count: impl Fn(&Local) -> bool,
) -> Vec<KeyRange> {
    let mut declared = Vec::new();
    for (vrf, dst) in prefixes(range).filter(|it| local.overlapping(it.0, it.1).next().is_some()) {
        let own = local.declarations(vrf, dst).filter(|it| it.0 == switch && count(it.1));
        declared.extend(own.map(|it| it.1).chain(local.overruling(
            route,
            (vrf, dst),
            network,
            &count,
        )));
    }
    outside(range, &declared.into_iter().map(|it| KeyRange::of(it.vrf, it.dst)).collect())
}

/// The claims at one position.
#[derive(Default)]
pub(super) struct Claims {
    pub by_switch: BTreeMap<SwitchId, Scope>,
    /// What is relayed, or claimed under a filter that diverts. It may be lost on every path, which
    /// a plain audit takes for unused address space. Local prefixes are left out.
    pub fragile: Scope,
    /// The same for filters that relay.
    pub fragile_matches: Vec<MatchExcept>,
    /// All that is claimed under a filter that diverts.
    pub diverted: Scope,
    /// What some switch's route denies.
    pub denied: Scope,
    /// What each switch gives to an unmodelled route, and so may only seem to deliver.
    pub unmodelled: BTreeMap<SwitchId, Scope>,
    /// The destinations of all rules that rewrite.
    pub rewritten: Scope,
    /// The same for each rule by itself, with where it sends them.
    pub relays: BTreeMap<KeyRange, Vec<Target>>,
    /// Those destinations, each under one switch that has such a rule.
    pub relayed: BTreeMap<SwitchId, Scope>,
    /// What routes and filters leak, each with the VRF that it goes to.
    pub leaks: BTreeSet<(KeyRange, VrfId)>,
    /// The destinations of all filters that divert.
    pub diverting: Scope,
    pub local: LocalPrefixes,
    pub down: BTreeSet<(SwitchId, Name)>,
}

impl Claims {
    /// A scope, and the destinations that rewrites may send into it.
    pub fn with_sources(&self, scope: &Scope, network: &Network) -> Scope {
        let (mut all, mut left) = (scope.clone(), Vec::from_iter(&self.relays));
        loop {
            let is_met =
                |it: &Target| it.vrfs(network.vrf_slots()).any(|vrf| all.touches(vrf, it.dst));
            let sources =
                Scope::from_iter(left.extract_if(.., |it| it.1.iter().any(is_met)).map(|it| *it.0));
            if sources.ranges().is_empty() {
                return all;
            }
            all = union([&all, &sources]);
        }
    }

    /// The part of a scope that a switch declares as a link's.
    pub fn links_of(&self, switch: SwitchId, scope: &Scope) -> Scope {
        let all = scope.ranges().iter().copied().flat_map(prefixes);
        let all = all.flat_map(|(vrf, dst)| self.local.declarations(vrf, dst));
        let own = all.filter(|it| it.0 == switch && it.1.is_link);
        own.flat_map(|it| scope.within(KeyRange::of(it.1.vrf, it.1.dst))).collect()
    }
}

/// Works [`Claims`] out from a stream of rules, and keeps no route.
pub(super) struct ClaimsReader {
    network: Arc<Network>,
    scope: Scope,
    local: LocalPrefixes,
    relays: BTreeMap<KeyRange, (SwitchId, Vec<Target>)>,
    switches: HashMap<SwitchId, Reading>,
}

#[derive(Default)]
struct Reading {
    tables: Tables,
    longest: LongestMatch<(Prefix, Handling)>,
    parts: Parts,
}

/// A switch's destinations by what its longest routes do. The first two are each with that route.
#[derive(Default)]
struct Parts {
    claimed: Vec<(KeyRange, Prefix)>,
    relayed: Vec<(KeyRange, Prefix)>,
    unmodelled: Vec<KeyRange>,
    denied: Vec<KeyRange>,
    leaked: Vec<(KeyRange, VrfId)>,
}

impl RuleReader for ClaimsReader {
    fn take(&mut self, switch: SwitchId, rule: &Op) {
        self.push(switch, rule);
    }

    fn needs_acl_entry(&self, _: SwitchId, _: &Name) -> bool {
        false
    }
}

impl ClaimsReader {
    pub fn new(network: Arc<Network>, scope: Scope) -> Self {
        let (relays, switches) = Default::default();
        let local = LocalPrefixes::new(network.clone());
        Self { network, scope, local, relays, switches }
    }

    pub fn push(&mut self, id: SwitchId, op: &Op) {
        let Reading { tables, longest, parts } = self.switches.entry(id).or_default();
        let mut note = |range: KeyRange| {
            let targets = || op.targets().into_iter().map(|it| it.0).collect();
            self.relays.entry(range).or_insert_with(|| (id, targets()));
        };
        match op {
            _ if op.rewrite().is_none() => {}
            Op::SetFilter(it) => {
                destinations(&it.matching, &self.network).ranges().iter().copied().for_each(note)
            }
            _ => op.route().into_iter().for_each(|(vrf, dst)| note(KeyRange::of(vrf, dst))),
        }
        match op {
            Op::SetRoute { vrf, dst, action } => {
                let view = View { network: &self.network, id, tables };
                let route = (*dst, view.route((*vrf, *dst), action));
                longest.push(KeyRange::of(*vrf, *dst), route, |part, it| parts.add(part, it));
            }
            Op::SetFilter(filter) if !diverts(filter) => {}
            Op::SetLocal(_) | Op::SetInterfaces(_) => self.local.apply(id, op),
            _ => tables.apply(op),
        }
    }

    pub fn finish(self) -> Claims {
        let ClaimsReader { network, scope, local, relays, switches } = self;
        let (mut claims, [mut fragile, mut all_diverted, mut all_denied]) =
            (Claims::default(), <[Vec<KeyRange>; 3]>::default());
        let mut diverting = BTreeSet::new();
        for (id, Reading { tables, longest, mut parts }) in switches {
            longest.finish(|part, it| parts.add(part, it));
            let Parts { claimed, relayed, unmodelled, denied, leaked } = parts;
            claims.leaks.extend(leaked);
            all_denied.extend(denied);
            claims.down.extend(tables.down.iter().map(|port| (id, port.clone())));
            claims.unmodelled.insert(id, unmodelled.into_iter().collect());
            let view = View { network: &network, id, tables: &tables };
            let filters = tables.filters.values();
            diverting.extend(filters.clone().map(|it| it.matching));
            for filter in filters.clone() {
                let Some(Handling::Leaks(vrf)) = view.filter(filter) else { continue };
                let own = destinations(&filter.matching, &network);
                claims.leaks.extend(own.ranges().iter().map(|&it| (it, vrf)));
            }
            let relaying = filters.clone().filter(|it| view.filter(it) == Some(Handling::Relays));
            claims.fragile_matches.extend(relaying.map(|it| it.matching.into()));
            // The switch's own packets meet no filter that is limited to ports.
            let diverted = filters.filter(|it| it.ports.is_none());
            let diverted = diverted.map(|it| destinations(&it.matching, &network));
            let diverted = Scope::from_iter(diverted.flat_map(|it| it.ranges().to_vec()));
            let diverted = claimed
                .iter()
                .flat_map(|&(range, route)| diverted.within(range).map(move |it| (it, route)));
            let diverted = Vec::from_iter(diverted);
            all_diverted.extend(diverted.iter().map(|it| it.0));
            for (part, route) in diverted.into_iter().chain(relayed) {
                fragile.extend(undeclared((&local, &network), (id, route), part, |_| true));
            }
            let claimed = claimed.iter().map(|&(part, _)| part).collect();
            claims.by_switch.insert(id, intersection(&claimed, &scope));
        }
        claims.fragile_matches.sort_unstable();
        claims.fragile_matches.dedup();
        claims.diverting =
            union(&Vec::from_iter(diverting.iter().map(|it| destinations(it, &network))));
        claims.rewritten = intersection(&relays.keys().copied().collect(), &scope);
        let mut relayed = BTreeMap::<_, Vec<_>>::new();
        for (range, (switch, targets)) in relays {
            relayed.entry(switch).or_default().extend(scope.within(range));
            claims.relays.insert(range, targets);
        }
        claims.relayed =
            relayed.into_iter().map(|(it, all)| (it, all.into_iter().collect())).collect();
        let fragile = intersection(&fragile.into_iter().collect(), &scope);
        let [diverted, denied] = [all_diverted, all_denied].map(Scope::from_iter);
        Claims { fragile, diverted, denied, local, ..claims }
    }
}

impl Parts {
    fn add(&mut self, part: KeyRange, &(route, handling): &(Prefix, Handling)) {
        match handling {
            Handling::Claims => self.claimed.push((part, route)),
            Handling::Relays => self.relayed.push((part, route)),
            Handling::Unmodelled => self.unmodelled.push(part),
            Handling::Denies => self.denied.push(part),
            Handling::Leaks(vrf) => self.leaked.push((part, vrf)),
            _ => {}
        }
    }
}
