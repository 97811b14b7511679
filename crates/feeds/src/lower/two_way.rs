//! Rules that work only if both directions of a flow pass the router, where a neighbour's ECMP can send one round it.
//!
//! Each router declares which destinations it shares between a port and another way. Connection tracking takes
//! the later packets of a flow that it has seen only half of for invalid or new ones.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Family, Hook, Match, Name, Port, Prefix, Stage, Switch, SwitchId, Unmodelled,
};

use super::Surroundings;
use crate::device::{Device, DeviceRoute, NextHop, RouteTarget, RoutingTable, RuleAction};
use crate::device::{around, is_dead, whole_port};
use crate::linux::{Direction, IpNextHop, IpRoute, TwoWayRule, two_way_rules};

const WHY: &str =
    "it needs both directions of a flow, and a neighbour's ECMP may send one round this router";
/// Past this many for a port and family, all its shared traffic is in doubt.
const MOST_MATCHES: usize = 32;

/// The interfaces of these next hops, unless all lead to one neighbour.
fn sharing<'a>(hops: &'a [NextHop], switch: &Switch) -> impl Iterator<Item = &'a Name> {
    let live = || hops.iter().filter(|it| !is_dead(&it.interface));
    let way = |hop: &'a NextHop| match switch.ports.get(&hop.interface) {
        Some(Port::Link { peer, .. }) => Ok(*peer),
        _ => Err(hop),
    };
    let first = live().next().map(way);
    let has_a_choice = live().any(|it| Some(way(it)) != first);
    live().filter(move |_| has_a_choice).map(|it| &it.interface)
}

impl Device {
    /// For each interface and family, a prefix that holds all the destinations which it shares.
    pub(super) fn shares(&self, switch: &Switch) -> BTreeMap<(&Name, Family), Prefix> {
        let mut all = BTreeMap::new();
        for route in self.routes.iter().filter(|it| self.may_look_up(it)) {
            let RouteTarget::Forward(hops) = &route.target else { continue };
            for port in sharing(hops, switch) {
                let own = all.entry((port, route.dst.family())).or_insert(route.dst);
                *own = around(*own, route.dst);
            }
        }
        all
    }

    fn may_look_up(&self, route: &DeviceRoute) -> bool {
        let may_ask = |action: &RuleAction| match action {
            RuleAction::Lookup { table, .. } => *table == route.table,
            other => matches!(other, RuleAction::Unmodelled(_)),
        };
        matches!(route.table, RoutingTable::Vrf(_))
            || (self.route_rules.get(&route.dst.family()))
                .is_none_or(|all| all.iter().any(|it| may_ask(&it.action)))
    }
}

impl Surroundings {
    /// Whether the switch has declared all that this route of its own shares.
    pub fn declares_shares_of(&self, route: &IpRoute) -> bool {
        let used = route.hops.iter().filter(|it| !it.is_dead && !it.lacks_carrier);
        let hop =
            |it: &IpNextHop| Some(NextHop { interface: it.dev.clone()?, gateway: it.gateway });
        let (hops, switch) =
            (Vec::from_iter(used.filter_map(hop)), self.network.switch(self.switch));
        sharing(&hops, switch)
            .all(|port| self.directory.shares(&switch.name, port).any(|it| it.covers(route.dst)))
    }

    fn far_end(&self, switch: SwitchId, port: &str) -> Option<(SwitchId, &Name)> {
        match self.network.switch(switch).ports.get(port)? {
            Port::Link { peer, peer_port } => Some((*peer, peer_port)),
            Port::Edge => None,
        }
    }

    fn shares_of(&self, (switch, port): (SwitchId, &Name)) -> Vec<Prefix> {
        self.directory.shares(self.network.switch_name(switch), &whole_port(port)).collect()
    }

    /// The destinations whose packets may come by this link or go another way. The choice is the neighbour's or,
    /// if that only joins this router to one other switch, that switch's.
    fn shared_towards(&self, port: &Name) -> BTreeSet<Prefix> {
        let links = |switch| {
            let ports = self.network.switch(switch).ports.keys();
            ports.filter_map(move |it| self.far_end(switch, it))
        };
        let Some(end @ (neighbour, _)) = self.far_end(self.switch, port) else { return [].into() };
        let beyond = Vec::from_iter(links(neighbour).filter(|it| it.0 != self.switch));
        let neighbours = BTreeSet::from_iter(links(self.switch).map(|it| it.0));
        // Where all its ways lead to this router's neighbours, they meet again here.
        let has_a_way_round = |&&(switch, _): &&(SwitchId, &Name)| {
            self.network.switch(switch).ports.keys().any(|port| {
                !self.shares_of((switch, port)).is_empty()
                    && self.far_end(switch, port).is_none_or(|it| !neighbours.contains(&it.0))
            })
        };
        let is_in_line = beyond.iter().all(|it| it.0 == beyond[0].0);
        let farther = beyond.iter().filter(|_| is_in_line).filter(has_a_way_round);
        farther.chain([&end]).flat_map(|&it| self.shares_of(it)).collect()
    }
}

pub(super) fn doubts(device: &Device, around: &Surroundings) -> Vec<Unmodelled> {
    let links =
        around.peers.keys().filter(|it| device.stateful_rules.is_some() && device.is_up(it));
    let shared = links.map(|it| (it, around.shared_towards(it)));
    let shared = Vec::from_iter(shared.filter(|it| !it.1.is_empty()));
    let rules = if shared.is_empty() { Vec::new() } else { two_way_rules(device) };
    let mut doubts = Vec::new();
    for (port, prefixes) in shared {
        for stage in [Stage::In, Stage::Out] {
            let flows = harmed_flows(&rules, &whole_port(port), stage);
            for &dst in &prefixes {
                // The direction that comes by the port is the one that ECMP spreads.
                let coming = Match { dst: Some(dst.into()), ..Match::ANY };
                let spread = if stage == Stage::In { coming } else { reversed(&coming) };
                doubts.extend(within(&flows, spread).into_iter().map(|(matching, id)| {
                    let ports = Some([port].into_iter().collect());
                    let hook = Some(Hook::Filter { stage, priority: i64::MAX, ports });
                    let id = format!("{id}, beside ECMP on {port}").into();
                    Unmodelled { id, matching, hook, why: WHY.into() }
                }));
            }
        }
    }
    doubts
}

/// The first packets of the flows that come by a port, or leave by it, and that a rule may harm. Each with that rule.
fn harmed_flows<'a>(
    rules: &'a [TwoWayRule],
    port: &Name,
    stage: Stage,
) -> BTreeMap<Match, &'a Name> {
    let mut flows = BTreeMap::new();
    for rule in rules {
        let coming =
            rule.arrivals.as_ref().is_none_or(|it| it.contains(port)).then_some(rule.arriving);
        let going = rule.departure.as_ref().is_none_or(|it| it == port).then_some(rule.leaving);
        let (own, opposite) = if stage == Stage::In { (coming, going) } else { (going, coming) };
        let own = own.filter(|_| rule.harms != Direction::Opposite);
        let opposite = opposite.filter(|_| rule.harms != Direction::Own).map(|it| reversed(&it));
        own.into_iter().chain(opposite).for_each(|it| _ = flows.entry(it).or_insert(&rule.id));
    }
    flows
}

fn within<'a>(flows: &BTreeMap<Match, &'a Name>, spread: Match) -> BTreeMap<Match, &'a Name> {
    let parts =
        BTreeMap::from_iter(flows.iter().filter_map(|(it, &id)| Some((it.and(&spread)?, id))));
    match parts.get(&spread).or(parts.values().nth(MOST_MATCHES)) {
        Some(&id) => [(spread, id)].into(),
        None => parts,
    }
}

fn reversed(&Match { dst, src, proto, sport, dport, .. }: &Match) -> Match {
    Match { dst: src, src: dst, proto, sport: dport, dport: sport, ..Match::ANY }
}
