//! The filters on peering ports and on server ports.

use super::{Cdn, Service};
use crate::control::graph::ports;
use crate::control::{VRF, inside, v4};
use crate::fabric::{Rng, rng_for};
use crate::rule::{TCP, UDP, filter, set, set_route, tcp};
use hopcheck_model::{Action, Family, Filter, Interval, Match, Name, Op, PortSet, Prefix, Stage};
use rand::Rng as _;
use rand::seq::{IndexedRandom, IteratorRandom};

/// A router's first ports lead to transit providers, and take any source. The rest lead to peers.
pub const TRANSIT_PORTS: usize = 4;
/// No other entry of a service's policy names it.
const TRIAL_DPORT: u16 = 8443;
const VIPS_PER_RACK: usize = 4;
/// The source ports of the usual reflection attacks.
const REFLECTORS: [u16; 8] = [19, 53, 111, 123, 161, 389, 1900, 11211];

pub mod priority {
    pub const REST: i64 = 0;
    pub const SOURCES: std::ops::Range<i64> = 100..1000;
    pub const SERVICES: std::ops::Range<i64> = 500..2000;
    pub const NEW_SOURCE: i64 = 5000;
}

pub fn edge_ports(numbers: impl IntoIterator<Item = usize>) -> PortSet {
    numbers.into_iter().map(|number| format!("x{number}")).collect()
}

pub fn on_port(
    port: usize,
    id: impl Into<Name>,
    priority: i64,
    matching: Match,
    action: Action,
) -> Filter {
    Filter { ports: Some(edge_ports([port])), ..filter(id, priority, matching, action) }
}

pub fn from(src: Prefix) -> Match {
    Match { src: Some(src.into()), ..Match::ANY }
}

/// A peer's sources all lie in this, which is outside 128.0.0.0/1. Peers meet at several routers.
fn cone(router: usize, port: usize, family: Family) -> Prefix {
    let peer = (router * 37 + port * 101) % 1500;
    match family {
        Family::V4 => v4((32 << 24) + (peer << 20), 12),
        Family::V6 => Prefix::new(family, (0x2a00_0000 + ((peer as u128) << 4)) << 96, 28),
    }
}

impl Cdn {
    fn some_backbone_link(&self, router: usize, rng: &mut Rng) -> Action {
        let link = self.graph.routed(router).choose(rng).expect("a router has a partner").link;
        Action::Ports(ports(1 << link))
    }

    /// For one service on one port: an attack is dropped, or some of the peer's traffic is taken to another
    /// router, from where it follows the routes.
    pub fn flow_rule(
        &self,
        id: String,
        (router, port): (usize, usize),
        dst: Prefix,
        rng: &mut Rng,
    ) -> Filter {
        let own = cone(router, port, dst.family());
        let (src, dst) =
            (inside(own, own.length() + rng.random_range(0..12), rng), Some(dst.into()));
        let sport = Interval::only(*REFLECTORS.choose(rng).expect("there are some"));
        let (matching, action) = match rng.random_range(0..4) {
            0 => (Match { dst, ..from(src) }, self.some_backbone_link(router, rng)),
            1 => (Match { dst, proto: TCP, ..from(src) }, Action::Deny),
            _ => (Match { dst, proto: UDP, sport, ..Match::ANY }, Action::Deny),
        };
        on_port(port, id, rng.random_range(priority::SERVICES), matching, action)
    }

    pub fn peer_policies(&self, router: usize, rng: &mut Rng) -> Vec<Op> {
        let mut filters = Vec::new();
        for port in 0..self.peer_ports {
            let rest = if port < TRANSIT_PORTS { Action::Permit } else { Action::Deny };
            filters.push(on_port(port, format!("x{port}"), priority::REST, Match::ANY, rest));
            for number in 0..rng.random_range(2..2 * self.entries_per_peer) {
                let id = format!("x{port}-{number}");
                if rng.random_bool(0.3) {
                    let dst = self.services[rng.random_range(0..self.services.len())].prefix();
                    filters.push(self.flow_rule(id, (router, port), dst, rng));
                    continue;
                }
                let own =
                    cone(router, port, if rng.random_bool(0.7) { Family::V4 } else { Family::V6 });
                let src = inside(own, own.length() + rng.random_range(4..=12), rng);
                let action = match rng.random_range(0..20) {
                    0 => self.some_backbone_link(router, rng),
                    1..3 => Action::Deny,
                    _ => Action::Permit,
                };
                filters.push(on_port(
                    port,
                    id,
                    rng.random_range(priority::SOURCES),
                    from(src),
                    action,
                ));
            }
        }
        filters.into_iter().map(set).collect()
    }

    /// A server sends from its own address or a service's, and is managed from its own point of presence.
    pub fn server_policies(&self, rack: usize, rng: &mut Rng) -> Vec<Op> {
        let mut filters = Vec::new();
        for port in 0..self.server_ports {
            let own = v4(self.address(rack, port + 1), 32);
            let managed =
                tcp(*[22, 623, 9100].choose(rng).expect("there are some"), Match::route(VRF, own));
            let local = Some(super::pop_prefix(self.places[rack].1).into());
            let entries = [
                (Stage::In, Match::ANY, Action::Deny),
                (Stage::In, from(own), Action::Permit),
                (Stage::In, from(v4(11 << 24, 8)), Action::Permit),
                (Stage::Out, managed, Action::Deny),
                (Stage::Out, Match { src: local, ..managed }, Action::Permit),
            ];
            filters.extend((0..).zip(entries).map(|(rank, (stage, matching, action))| Filter {
                stage,
                ..on_port(port, format!("x{port}-{rank}"), rank, matching, action)
            }));
        }
        filters.into_iter().map(set).collect()
    }

    /// The ports of the rack's servers that run the service, and the addresses that are pinned to one.
    pub fn servers(&self, service: &Service, rack: usize) -> (Vec<usize>, Vec<Prefix>) {
        let rng = &mut rng_for(&[self.seed, service.number as u64, rack as u64]);
        let (count, prefix) = (rng.random_range(1..=4), service.prefix());
        let vips =
            (0..VIPS_PER_RACK).map(|_| inside(prefix, prefix.family().width(), rng)).collect();
        ((0..self.server_ports).choose_multiple(rng, count), vips)
    }

    fn service_entry(&self, service: &Service, rack: usize, rank: i64, matching: Match) -> Filter {
        let action = if rank == 0 { Action::Deny } else { Action::Permit };
        let matching = Match { dst: Some(service.prefix().into()), ..matching };
        let entry = filter(format!("s{}-{rank}", service.number), rank, matching, action);
        Filter {
            stage: Stage::Out,
            ports: Some(edge_ports(self.servers(service, rack).0)),
            ..entry
        }
    }

    pub fn trial_entry(&self, service: &Service, rack: usize) -> Filter {
        self.service_entry(service, rack, 9, tcp(TRIAL_DPORT, Match::ANY))
    }

    /// The first is the service's route.
    pub fn serving_rules(&self, service: &Service, rack: usize) -> Vec<Op> {
        let (servers, vips) = self.servers(service, rack);
        let mut ops =
            vec![set_route(VRF, service.prefix(), Action::Ports(edge_ports(servers.clone())))];
        let pinned = vips.into_iter().zip(servers.into_iter().cycle());
        ops.extend(
            pinned.map(|(vip, port)| set_route(VRF, vip, Action::Ports(edge_ports([port])))),
        );
        let own = 1000 + (service.number % 700) as u16 * 10;
        let entries = [
            Match::ANY,
            tcp(443, Match::ANY),
            Match { proto: UDP, dport: Interval::only(443), ..Match::ANY },
            Match {
                proto: TCP,
                dport: Interval::new(own, own + service.number as u16 % 9),
                ..Match::ANY
            },
        ];
        ops.extend(
            (0..).zip(entries).map(|(rank, it)| set(self.service_entry(service, rack, rank, it))),
        );
        ops.extend(service.has_trial_port.then(|| set(self.trial_entry(service, rack))));
        ops
    }
}
