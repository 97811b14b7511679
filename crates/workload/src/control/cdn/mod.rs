//! A content network: points of presence on a weighted backbone, which announce thousands of anycast
//! services as RFC 4786 describes. Every peering port and every server port has a policy of its own.
//!
//! Each service is a lane, and has one policy on all its server ports whenever its routes change. Of what
//! is in no lane, a transit port goes down only beside one that stays up, and a peer's new source meets
//! faults of every kind, which stand for good.

mod jobs;
mod policies;

use super::fates::Hop;
use super::graph::{Actions, Links, MetricGraph};
use super::{Base, Planner, VRF, v4, v6};
use crate::fabric::{Rng, rng_for};
use crate::rule::{deny, set, set_route};
use crate::shapes::Size;
use hopcheck_model::{Action, Family, Match, Network, Op, PortSet, Prefix, Stage};
use policies::{TRANSIT_PORTS, edge_ports};
use rand::Rng as _;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Rack,
    Spine,
    Router,
}

#[derive(Clone)]
struct Service {
    number: usize,
    /// By point of presence, the racks that announce it. There are at least two of each.
    sites: BTreeMap<usize, Vec<usize>>,
    has_trial_port: bool,
    /// Of each router from the nearest site.
    distances: Arc<[u32]>,
}

impl Service {
    fn prefix(&self) -> Prefix {
        if self.number % 3 == 2 { v6(self.number) } else { v4(11 << 24 | self.number << 8, 24) }
    }
}

struct Pop {
    routers: [usize; 2],
    spines: Vec<usize>,
    racks: Vec<usize>,
}

struct Cdn {
    seed: u64,
    /// The routers come first.
    graph: MetricGraph,
    pops: Vec<Pop>,
    /// Each switch's tier and point of presence.
    places: Vec<(Tier, usize)>,
    /// Each switch's links to the tier above it.
    uplinks: Vec<Links>,
    services: Vec<Service>,
    /// For each point of presence, the routers' distances from it.
    distances: Vec<Vec<u32>>,
    peer_ports: usize,
    server_ports: usize,
    entries_per_peer: usize,
}

pub(super) fn build(size: Size, seed: u64, rng: &mut Rng) -> (Arc<dyn Base>, Box<dyn Planner>) {
    let (count, peer_ports, server_ports) = (size.side(150, 4), size.side(48, 6), size.side(32, 3));
    let (mut graph, mut places) = (MetricGraph::new(), Vec::new());
    let mut add = |tier, name: &str, each, ports: PortSet| -> Vec<Vec<usize>> {
        let mut switch = |pop, number| {
            places.push((tier, pop));
            graph.add(&format!("p{pop}{name}{number}"), false, &ports)
        };
        (0..count).map(|pop| (0..each).map(|number| switch(pop, number)).collect()).collect()
    };
    let routers = add(Tier::Router, "edge", 2, edge_ports(0..peer_ports));
    let spines = add(Tier::Spine, "spine", size.side(4, 2), edge_ports(0..0));
    let racks = add(Tier::Rack, "rack", size.side(34, 3), edge_ports(0..server_ports));
    let cities: Vec<_> = routers.iter().map(|pair| [pair[0], pair[1]]).collect();
    graph.add_backbone(&cities, rng);
    let pop = |((routers, spines), racks)| Pop { routers, spines, racks };
    let pops: Vec<_> = cities.into_iter().zip(spines).zip(racks).map(pop).collect();
    for pop in &pops {
        for &spine in &pop.spines {
            pop.routers.iter().chain(&pop.racks).for_each(|&peer| graph.link(spine, peer, None));
        }
    }
    let uplinks = |switch| graph.links_to(switch, |peer| places[peer].0 > places[switch].0);
    let uplinks = (0..places.len()).map(uplinks).collect();
    let distances = pops.iter().map(|pop| graph.distances(2 * count, pop.routers)).collect();
    let (services, entries_per_peer) = (Vec::new(), size.root(150, 4));
    let mut net = Cdn {
        seed,
        graph,
        pops,
        places,
        uplinks,
        services,
        distances,
        peer_ports,
        server_ports,
        entries_per_peer,
    };
    for number in 0..size.root(6700, 24) {
        // Most are regional, and a few are nearly everywhere.
        let most = if rng.random_bool(0.05) { count } else { size.side(16, 2) };
        let wanted = rng.random_range(2..=most);
        let pops = (0..count).choose_multiple(rng, wanted);
        let sites = pops.into_iter().map(|pop| (pop, net.some_racks(pop, rng))).collect();
        net.services.push(net.service(number, sites, false));
    }
    let net = Arc::new(net);
    (net.clone(), Box::new(jobs::Operations::new(net, rng)))
}

fn pop_prefix(pop: usize) -> Prefix {
    v4(10 << 24 | pop << 13, 19)
}

impl Cdn {
    fn routers(&self) -> usize {
        2 * self.pops.len()
    }

    fn some_racks(&self, pop: usize, rng: &mut Rng) -> Vec<usize> {
        let count = rng.random_range(2..=4);
        self.pops[pop].racks.iter().copied().choose_multiple(rng, count)
    }

    fn service(
        &self,
        number: usize,
        sites: BTreeMap<usize, Vec<usize>>,
        has_trial_port: bool,
    ) -> Service {
        let nearest =
            |router| sites.keys().map(|&pop| self.distances[pop][router]).fold(u32::MAX, u32::min);
        let distances = (0..self.routers()).map(nearest).collect();
        Service { number, sites, has_trial_port, distances }
    }

    /// The address of a rack's server, or with 0 the first of the rack's /25.
    fn address(&self, rack: usize, server: usize) -> usize {
        let pop = self.places[rack].1;
        10 << 24 | pop << 13 | (rack - self.pops[pop].racks[0]) << 7 | server
    }

    fn to_spines(&self, router: usize) -> Links {
        self.graph.links_to(router, |peer| self.places[peer].0 == Tier::Spine)
    }

    fn hop(&self, service: &Service, switch: usize) -> Hop {
        let (tier, pop) = self.places[switch];
        Hop::Via(match (tier, service.sites.get(&pop)) {
            (Tier::Rack, Some(racks)) if racks.contains(&switch) => return Hop::Deliver,
            (Tier::Spine, Some(racks)) => self.graph.links_to(switch, |peer| racks.contains(&peer)),
            (Tier::Router, Some(_)) => self.to_spines(switch),
            (Tier::Router, None) => self.graph.next_hops(switch, |it| service.distances[it]),
            _ => self.uplinks[switch],
        })
    }

    /// The default routes, and those to the servers' own addresses.
    fn unicast_routes(&self, switch: usize, actions: &mut Actions) -> Vec<Op> {
        let ((tier, own), up) = (self.places[switch], actions.via(self.uplinks[switch]));
        let transit = Action::Ports(edge_ports(0..TRANSIT_PORTS));
        let default = if tier == Tier::Router { transit } else { up.clone() };
        let mut routes = Vec::from(Family::ALL.map(|it| (Prefix::all(it), default.clone())));
        for (pop, distances) in self.distances.iter().enumerate() {
            let action = match tier {
                Tier::Router if pop == own => actions.via(self.to_spines(switch)),
                Tier::Router => actions.via(self.graph.next_hops(switch, |it| distances[it])),
                Tier::Spine if pop == own => Action::Discard,
                _ => up.clone(),
            };
            routes.push((pop_prefix(pop), action));
        }
        if tier == Tier::Spine {
            for &rack in &self.pops[own].racks {
                let down = self.graph.links_to(switch, |peer| peer == rack);
                routes.push((v4(self.address(rack, 0), 25), actions.via(down)));
            }
        } else if tier == Tier::Rack {
            routes.push((v4(self.address(switch, 0), 25), Action::Deliver));
            let server =
                |port| (v4(self.address(switch, port + 1), 32), Action::Ports(edge_ports([port])));
            routes.extend((0..self.server_ports).map(server));
        }
        routes.into_iter().map(|(dst, action)| set_route(VRF, dst, action)).collect()
    }

    /// One of each kind, on spare addresses of the first rack, which every router sends to this spine.
    fn standing_faults(&self, spine: usize, actions: &mut Actions) -> [Op; 3] {
        let spare = |host| v4(self.address(self.pops[self.places[spine].1].racks[0], host), 32);
        [
            set_route(VRF, spare(100), Action::Discard),
            set_route(VRF, spare(101), actions.via(self.uplinks[spine])),
            set(deny("forgotten", Stage::In, None, Match::route(VRF, spare(102)))),
        ]
    }
}

impl Base for Cdn {
    fn network(&self) -> &Network {
        &self.graph.network
    }

    fn rules(&self, switch: usize) -> Vec<Op> {
        let ((tier, pop), mut actions) = (self.places[switch], Actions::default());
        let mut ops = self.unicast_routes(switch, &mut actions);
        for service in &self.services {
            match self.hop(service, switch) {
                Hop::Deliver => ops.extend(self.serving_rules(service, switch)),
                Hop::Via(links) => ops.push(set_route(VRF, service.prefix(), actions.via(links))),
            }
        }
        let rng = &mut rng_for(&[self.seed, switch as u64]);
        match tier {
            Tier::Rack => ops.extend(self.server_policies(switch, rng)),
            Tier::Router => ops.extend(self.peer_policies(switch, rng)),
            Tier::Spine if pop % 8 == 0 && self.pops[pop].spines[0] == switch => {
                ops.extend(self.standing_faults(switch, &mut actions));
            }
            Tier::Spine => {}
        }
        ops
    }
}
