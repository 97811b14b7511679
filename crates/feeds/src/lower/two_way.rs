//! Rules that work only if both directions of a flow pass the router. Connection tracking takes the later
//! packets of a flow that it has seen only half of for invalid or new ones.
//!
//! A [`Bypass`] premise covers the flows whose ends the network's own cables join. The cables beyond its edge
//! ports aren't known, so each router also declares its exits, and the destinations that its ECMP shares.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Bypass, Claim, Family, Hook, Match, Name, Op, Port, Prefix, Premise, Stage};
use hopcheck_model::{Outside, Switch, SwitchId, Tables, Unmodelled, Way};

use super::fib::Fibs;
use super::sides::{Side, has_interface, towards_tunnels};
use super::{DECAP_LINK, Surroundings, add_unmodelled};
use crate::device::{DEFAULT_VRF, around, is_dead, whole_port};
use crate::device::{Device, DeviceRoute, NextHop, RouteTarget, RoutingTable, RuleAction};
use crate::linux::{Direction, IpNextHop, IpRoute, TwoWayRule, two_way_rules};

const WHY: &str = "it needs both directions of a flow, and one may go round its router";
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

    /// Its default routes that leave by an edge port, each with that port.
    pub(super) fn exits(&self, switch: &Switch) -> impl Iterator<Item = (&Name, Prefix)> {
        let defaults = self.routes.iter().filter(|it| it.dst.length() == 0 && self.may_look_up(it));
        let all =
            defaults.flat_map(|it| it.target.interfaces().into_iter().map(|own| (own, it.dst)));
        all.filter(|it| switch.ports.get(it.0) == Some(&Port::Edge))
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

    /// Whether the switch would declare this route of its own as an exit.
    pub fn is_an_exit(&self, route: &IpRoute) -> bool {
        let (switch, mut ports) =
            (self.network.switch(self.switch), route.hops.iter().filter_map(|it| it.dev.as_ref()));
        route.dst.length() == 0 && ports.any(|it| switch.ports.get(it) == Some(&Port::Edge))
    }

    pub(super) fn far_end(&self, switch: SwitchId, port: &str) -> Option<(SwitchId, &Name)> {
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

/// Returns whether any doubt was worked out from the routes, beyond what the premises say.
pub(super) fn doubt(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) -> bool {
    let has_neighbours = !around.peers.is_empty() || !device.tunnels.is_empty();
    let has_any = device.stateful_rules.is_some() && has_neighbours;
    let rules = if has_any { two_way_rules(device) } else { Vec::new() };
    if rules.is_empty() {
        return false;
    }
    let sides = around.sides();
    for side in &sides {
        // Ports that are alike share a premise.
        let mut alike = BTreeMap::<_, Vec<&Name>>::new();
        for port in &side.ports {
            let mut shared = BTreeSet::new();
            if device.is_up(port) {
                shared.extend(around.shared_towards(port).iter().chain(&side.shared));
                doubt_shared(&rules, port, &shared, tables);
            }
            let whole = whole_port(port);
            let vrf = device.interfaces.get(&whole).map_or(DEFAULT_VRF, |it| it.vrf());
            let flows = within(&harmed_flows(&rules, &whole, Stage::In), Match::ANY);
            alike.entry((vrf, flows, shared)).or_default().push(port);
        }
        claim_outside((device, around), &rules, side, tables);
        for ((name, flows, shared), ports) in alike {
            let (Ok(vrf), Some(rule)) = (around.vrf(&name), flows.values().next()) else {
                continue;
            };
            let bypass = Bypass {
                vrf,
                ports: ports.iter().copied().collect(),
                flows: flows.keys().map(|&it| Match { vrf: None, ..it }).collect(),
                side: side.ports.iter().collect(),
                is_hairpin: side.is_hairpin,
                destinations: side.destinations(device, fibs, &name, &shared),
            };
            for port in ports.iter().filter(|it| device.is_up(it)) {
                doubt_translations(&rules, port, &bypass, tables);
            }
            let id = format!("{rule}, for flows from {}", ports[0]).into();
            let premise = Premise { id, claim: Claim::Bypass(bypass.into()), why: WHY.into() };
            tables.apply(&Op::SetPremise(premise.into()));
        }
    }
    doubt_tunnelled((device, around, fibs), &rules, &sides, tables)
}

/// A default exit that any router gains later must do what one in [`Side::shared`] does.
fn claim_outside(
    (device, around): (&Device, &Surroundings),
    rules: &[TwoWayRule],
    side: &Side,
    tables: &mut Tables,
) {
    let mut alike = BTreeMap::<_, Vec<&Name>>::new();
    let defaults = Family::ALL.map(Prefix::all).into_iter().filter(|it| !side.shared.contains(it));
    for (dst, port) in defaults.flat_map(|dst| side.ports.iter().map(move |it| (dst, it))) {
        let whole = whole_port(port);
        let vrf = device.interfaces.get(&whole).map_or(DEFAULT_VRF, |it| it.vrf());
        for (stage, way) in [(Stage::In, "from"), (Stage::Out, "to")] {
            let of_family = Match { dst: Some(dst.into()), ..Match::ANY };
            let flows = within(&harmed_flows(rules, &whole, stage), of_family);
            alike.entry((vrf.clone(), dst, stage, way, flows)).or_default().push(port);
        }
    }
    for ((vrf, dst, stage, way, flows), ports) in alike {
        let (Ok(vrf), Some(rule)) = (around.vrf(&vrf), flows.values().next()) else { continue };
        let id = format!("{rule}, for flows {way} {} beside {dst}", ports[0]).into();
        let flows = flows.keys().map(|&it| Match { vrf: None, ..it }).collect();
        let (side, ports) = (side.ports.iter().collect(), ports.into_iter().collect());
        let claim = Claim::Outside(Outside { vrf, dst, side, flows, stage, ports }.into());
        tables.apply(&Op::SetPremise(Premise { id, claim, why: WHY.into() }.into()));
    }
}

/// No premise binds the far end of a tunnel, which may send the router anything.
fn doubt_tunnelled(
    (device, around, fibs): (&Device, &Surroundings, &Fibs),
    rules: &[TwoWayRule],
    sides: &[Side],
    tables: &mut Tables,
) -> bool {
    let mut has_any = false;
    for ((name, family), fib) in fibs.merged() {
        let own = device.interfaces.iter().filter(|(own, it)| {
            it.master.is_none() && it.vrf() == *name && device.is_over_vxlan(own)
        });
        let flows = BTreeMap::from_iter(own.flat_map(|it| harmed_flows(rules, it.0, Stage::In)));
        let Some(vrf) = around.vrf(name).ok().filter(|_| !flows.is_empty()) else { continue };
        has_any = true;
        let back = towards_tunnels(device, sides, fib, *family);
        let ending = sides.iter().filter(|it| it.has_tunnel_ends);
        // The router's own routes must go on keeping the rest from tunnels.
        let bypass = Bypass {
            vrf,
            ports: [&DECAP_LINK[1]].into_iter().collect(),
            flows: flows
                .keys()
                .filter_map(|&it| {
                    Match { vrf: None, ..it }
                        .and(&Match { dst: Some(Prefix::all(*family).into()), ..Match::ANY })
                })
                .collect(),
            side: ending.flat_map(|it| &it.ports).collect(),
            is_hairpin: false,
            destinations: back.iter().map(|&it| (it, Way::Any)).collect(),
        };
        let id = format!("flows from tunnels to {} in {name}", Prefix::all(*family)).into();
        let premise = Premise { id, claim: Claim::Bypass(bypass.into()), why: WHY.into() };
        tables.apply(&Op::SetPremise(premise.into()));
        let mut doubts = BTreeMap::new();
        back.iter().for_each(|&dst| doubts.extend(within(&flows, Match::route(vrf, dst))));
        let goes_back = |rule: &&TwoWayRule| {
            rule.leaving.dst != rule.arriving.dst
                && flows.contains_key(&rule.arriving)
                && rule
                    .leaving
                    .dst
                    .is_some_and(|own| back.iter().any(|it| it.covers(own.enclosing())))
        };
        let translated = rules.iter().filter(goes_back).map(|it| (it.arriving, &it.id)).collect();
        doubts.extend(within(&translated, Match::route(vrf, Prefix::all(*family))));
        if around.has_decap_link() {
            doubt_on(&DECAP_LINK[1], Stage::In, doubts, tables);
            continue;
        }
        for (matching, id) in doubts {
            let id = format!("{id}, bypassed by a tunnel").into();
            add_unmodelled(tables, Unmodelled { id, matching, hook: None, why: WHY.into() });
        }
    }
    has_any
}

fn doubt_on(port: &Name, stage: Stage, flows: BTreeMap<Match, &Name>, tables: &mut Tables) {
    for (matching, id) in flows {
        let ports = Some([port].into_iter().collect());
        let hook = Some(Hook::Filter { stage, priority: i64::MAX, ports });
        let id = format!("{id}, bypassed on {port}").into();
        add_unmodelled(tables, Unmodelled { id, matching, hook, why: WHY.into() });
    }
}

/// Packets for these prefixes may come by the port, or go another way.
fn doubt_shared(rules: &[TwoWayRule], port: &Name, shared: &BTreeSet<Prefix>, tables: &mut Tables) {
    for stage in [Stage::In, Stage::Out].into_iter().filter(|_| !shared.is_empty()) {
        let flows = harmed_flows(rules, &whole_port(port), stage);
        for &dst in shared {
            let coming = Match { dst: Some(dst.into()), ..Match::ANY };
            let spread = if stage == Stage::In { coming } else { reversed(&coming) };
            doubt_on(port, stage, within(&flows, spread), tables);
        }
    }
}

/// No neighbour's route shows that a translated packet goes back to its own side.
fn doubt_translations(rules: &[TwoWayRule], port: &Name, bypass: &Bypass, tables: &mut Tables) {
    let goes_back = |rule: &&TwoWayRule| {
        rule.leaving.dst != rule.arriving.dst
            && rule.leaving.dst.is_some_and(|it| bypass.way(it.enclosing()) == Way::Back)
            && rule.arrivals.as_ref().is_none_or(|it| it.contains(&whole_port(port)))
            && rule.departure.as_ref().is_none_or(|own| has_interface(&bypass.side, own))
    };
    let flows = rules.iter().filter(goes_back).map(|it| (it.arriving, &it.id)).collect();
    doubt_on(port, Stage::In, within(&flows, Match::ANY), tables);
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
