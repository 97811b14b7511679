//! Rules that work only if both directions of a flow pass the router, where a neighbour's ECMP can send one round it.
//!
//! Each router declares which destinations it shares between a port and another way. Connection tracking takes
//! the later packets of a flow that it has seen only half of for invalid or new ones.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Family, Hook, Match, Name, Port, Prefix, Stage, Switch, SwitchId, Unmodelled,
};

use super::Surroundings;
use crate::device::{Device, NextHop, RouteTarget, around, is_dead, whole_port};
use crate::linux::{IpRoute, TwoWayRule, two_way_rules};

const WHY: &str =
    "it needs both directions of a flow, and a neighbour's ECMP may send one round this router";
/// How many switches with no other way are looked past, for one that has a choice.
const FARTHEST: usize = 4;
/// Past this many for a port, all its shared traffic is in doubt.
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
        for route in &self.routes {
            let RouteTarget::Forward(hops) = &route.target else { continue };
            for port in sharing(hops, switch) {
                let own = all.entry((port, route.dst.family())).or_insert(route.dst);
                *own = around(*own, route.dst);
            }
        }
        all
    }
}

impl Surroundings {
    /// Whether the switch has declared all that this route of its own shares.
    pub fn declares_shares_of(&self, route: &IpRoute) -> bool {
        let used = route.hops.iter().filter(|it| !it.is_dead && !it.lacks_carrier);
        let hop = |it: &crate::linux::IpNextHop| {
            Some(NextHop { interface: it.dev.clone()?, gateway: it.gateway })
        };
        let (hops, switch) =
            (Vec::from_iter(used.filter_map(hop)), self.network.switch(self.switch));
        sharing(&hops, switch)
            .all(|port| self.directory.shares(&switch.name, port).any(|it| it.covers(route.dst)))
    }

    /// The destinations whose packets may come by this link or go another way.
    fn shared_towards(&self, (switch, port): (SwitchId, &Name), left: usize) -> BTreeSet<Prefix> {
        let Some(Port::Link { peer, peer_port }) = self.network.switch(switch).ports.get(port)
        else {
            return BTreeSet::new();
        };
        let far = self.network.switch(*peer);
        let mut all = BTreeSet::from_iter(self.directory.shares(&far.name, &whole_port(peer_port)));
        let onward = Vec::from_iter(far.ports.iter().filter_map(|(name, it)| match *it {
            Port::Link { peer, .. } if peer != switch => Some((name, peer)),
            _ => None,
        }));
        if left > 0 && onward.iter().all(|it| it.1 == onward[0].1) {
            let beyond = onward.iter().filter(|it| it.1 != self.switch);
            all.extend(beyond.flat_map(|it| self.shared_towards((*peer, it.0), left - 1)));
        }
        all
    }
}

pub(super) fn doubts(device: &Device, around: &Surroundings) -> Vec<Unmodelled> {
    let links =
        around.peers.keys().filter(|it| device.stateful_rules.is_some() && device.is_up(it));
    let shared = links.map(|it| (it, around.shared_towards((around.switch, it), FARTHEST)));
    let shared = Vec::from_iter(shared.filter(|it| !it.1.is_empty()));
    let rules = if shared.is_empty() { Vec::new() } else { two_way_rules(device) };
    let mut doubts = Vec::new();
    for (port, prefixes) in shared {
        let whole = whole_port(port);
        // Each as the packets that come by the port. The others are their flows' opposite direction.
        let mut flows = BTreeMap::new();
        for TwoWayRule { id, arriving, leaving, arrivals, departure } in &rules {
            let comes = arrivals.as_ref().is_none_or(|it| it.contains(&whole));
            let leaves = departure.as_ref().is_none_or(|it| *it == whole);
            let own =
                comes.then_some(*arriving).into_iter().chain(leaves.then(|| reversed(leaving)));
            own.for_each(|it| _ = flows.entry(it).or_insert(id));
        }
        if let Some(&id) = flows.get(&Match::ANY).or(flows.values().nth(MOST_MATCHES)) {
            flows = [(Match::ANY, id)].into();
        }
        for (flow, id) in flows {
            let within = |&dst: &Prefix| flow.and(&Match { dst: Some(dst.into()), ..Match::ANY });
            for coming in prefixes.iter().filter_map(within) {
                let doubt = |(stage, matching)| {
                    let ports = Some([port].into_iter().collect());
                    let hook = Some(Hook::Filter { stage, priority: i64::MAX, ports });
                    let id = format!("{id}, beside ECMP on {port}").into();
                    Unmodelled { id, matching, hook, why: WHY.into() }
                };
                doubts.extend([(Stage::In, coming), (Stage::Out, reversed(&coming))].map(doubt));
            }
        }
    }
    doubts
}

fn reversed(&Match { dst, src, proto, sport, dport, .. }: &Match) -> Match {
    Match { dst: src, src: dst, proto, sport: dport, dport: sport, ..Match::ANY }
}
