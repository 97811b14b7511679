//! A converged fixed and mobile carrier: access rings on aggregation rings on a backbone, in one
//! link-state area with weighted shortest paths. Links fail, are drained and return, and the routers
//! reconverge one prefix after another, with the micro-loops of RFC 8541.
//!
//! All that routing does is in one lane. Outside it, subscribers' routes come and go on their own
//! router, which delivers them either way, and denies are added where packets come in, which only takes
//! paths away. Nothing is denied between routers, apart from faults that are planted at rest.

mod episode;
mod reroute;

use super::graph::{Actions, Links, MetricGraph};
use super::{Base, Job, JobSort, Lane, Planner, VRF, inside, tagged, v4, v6};
use crate::fabric::{Rng, rng_for};
use crate::rule::{TCP, UDP, deny, filter, set, set_and_delete, set_route};
use crate::shapes::Size;
use crate::wave::{Planned, Popular};
use foldhash::HashSet;
use hopcheck_model::{
    Action, Family, Filter, Interval, Match, Network, Op, PortSet, Prefix, Stage,
};
use rand::Rng as _;
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use std::collections::VecDeque;
use std::sync::Arc;

const ROUTING: Lane = 0;
const CUSTOMER_PORTS: usize = 8;
const INTERNET: &str = "internet";

/// Prefixes that are routed to the nearest of the same routers.
struct Destination {
    prefixes: Vec<Prefix>,
    /// What a home does.
    last_hop: Action,
    distances: Vec<u32>,
}

impl Destination {
    fn next_hops(&self, graph: &MetricGraph, router: usize) -> Links {
        graph.next_hops(router, |it| self.distances[it])
    }
}

struct Backhaul {
    seed: u64,
    graph: MetricGraph,
    /// The default routes, the anycast services, and then each router's own.
    destinations: Vec<Destination>,
    subscribers: usize,
    acl_entries: usize,
}

fn customer_port(number: usize) -> PortSet {
    [format!("c{number}")].into_iter().collect()
}

fn customer_ports() -> PortSet {
    (0..CUSTOMER_PORTS).map(|number| format!("c{number}")).collect()
}

fn pool(router: usize) -> Prefix {
    v4(10 << 24 | router << 10, 22)
}

/// Returns each metro's two core routers.
fn cable(graph: &mut MetricGraph, size: Size, rng: &mut Rng) -> Vec<[usize; 2]> {
    let customers = customer_ports();
    let core_ports: PortSet = customers.iter().chain([INTERNET]).collect();
    let ring = |graph: &mut MetricGraph, name: String, ends: [usize; 2], metrics: Vec<u32>| {
        let inner =
            (1..metrics.len()).map(|at| graph.add(&format!("{name}n{at}"), false, &customers));
        let routers: Vec<_> = [ends[0]].into_iter().chain(inner).chain([ends[1]]).collect();
        for (pair, metric) in routers.windows(2).zip(metrics) {
            graph.link(pair[0], pair[1], Some(metric));
        }
        routers
    };
    let mut cores = Vec::new();
    for metro in 0..size.side(50, 3) {
        let pair = [0, 1].map(|side| graph.add(&format!("m{metro}core{side}"), false, &core_ports));
        let mut spans = Vec::new();
        for number in 0..size.side(2, 1) {
            let metrics = (0..=size.side(7, 2)).map(|_| 10 * rng.random_range(1..=3)).collect();
            let routers = ring(graph, format!("m{metro}agg{number}"), pair, metrics);
            spans.extend(routers.windows(2).map(|pair| [pair[0], pair[1]]));
        }
        for number in 0..size.side(13, 2) {
            // A microwave hop costs more than one of fibre.
            let hops = 0..rng.random_range(4..=if size.0 > 0.001 { 14 } else { 5 });
            let metrics = hops.map(|_| if rng.random_bool(0.2) { 300 } else { 100 }).collect();
            let ends = spans[rng.random_range(0..spans.len())];
            ring(graph, format!("m{metro}acc{number}"), ends, metrics);
        }
        cores.push(pair);
    }
    graph.add_backbone(&cores, rng);
    cores
}

pub(super) fn build(size: Size, seed: u64, rng: &mut Rng) -> (Arc<dyn Base>, Box<dyn Planner>) {
    let mut graph = MetricGraph::new();
    let cores = cable(&mut graph, size, rng);
    let routers = graph.links.len();
    let mut some_cores = |count| cores.iter().flatten().copied().choose_multiple(rng, count);
    let internet = Action::Ports([INTERNET].into_iter().collect());
    let mut all =
        vec![(Family::ALL.map(Prefix::all).to_vec(), internet, some_cores(size.side(8, 2)))];
    for service in 0..size.side(40, 2) {
        let prefixes = vec![v4(172 << 24 | 16 << 16 | service << 8, 24)];
        all.push((prefixes, Action::Deliver, some_cores(2 + service % size.side(20, 2))));
    }
    for router in 0..routers {
        let prefixes = [pool(router)].into_iter().chain(rng.random_bool(0.25).then(|| v6(router)));
        all.push((prefixes.collect(), Action::Ports(customer_port(0)), vec![router]));
    }
    let destination = |(prefixes, last_hop, homes)| Destination {
        prefixes,
        last_hop,
        distances: graph.distances(routers, homes),
    };
    let destinations = all.into_par_iter().map(destination).collect();
    let (subscribers, acl_entries) = (size.root(250, 3), size.root(40, 3));
    let net = Arc::new(Backhaul { seed, graph, destinations, subscribers, acl_entries });
    let everyone = Vec::from_iter(0..routers);
    let popular = Popular::among(&everyone, &everyone, 1.0, rng);
    let (sessions, to_lift) = Default::default();
    (
        net.clone(),
        Box::new(Operations { net, popular, sessions, to_lift, faults_due: 0, blocks: 0 }),
    )
}

fn subscriber(router: usize, rng: &mut Rng) -> (Prefix, Action) {
    let port = customer_port(rng.random_range(0..CUSTOMER_PORTS));
    (inside(pool(router), 32, rng), Action::Ports(port))
}

impl Base for Backhaul {
    fn network(&self) -> &Network {
        &self.graph.network
    }

    fn rules(&self, router: usize) -> Vec<Op> {
        let (mut ops, mut actions) = (Vec::new(), Actions::default());
        for destination in &self.destinations {
            let action = match destination.next_hops(&self.graph, router) {
                0 => destination.last_hop.clone(),
                links => actions.via(links),
            };
            ops.extend(destination.prefixes.iter().map(|&dst| set_route(VRF, dst, action.clone())));
        }
        let rng = &mut rng_for(&[self.seed, router as u64]);
        for _ in 0..self.subscribers {
            let (dst, action) = subscriber(router, rng);
            ops.push(set_route(VRF, dst, action));
        }
        // Each port takes its own sources alone.
        for port in 0..CUSTOMER_PORTS {
            let own = Match { src: Some(inside(pool(router), 25, rng).into()), ..Match::ANY };
            let entry = filter(format!("source{port}"), 20, own, Action::Permit);
            ops.push(set(Filter { ports: Some(customer_port(port)), ..entry }));
        }
        let rest = filter("spoofed", 10, Match::ANY, Action::Deny);
        ops.push(set(Filter { ports: Some(customer_ports()), ..rest }));
        for number in 0..self.acl_entries {
            let matching = Match {
                dst: Some(inside(pool(router), rng.random_range(22..=32), rng).into()),
                proto: if rng.random() { TCP } else { UDP },
                dport: Interval::only(rng.random_range(1..2000)),
                ..Match::ANY
            };
            ops.push(set(deny(
                format!("protect{number}"),
                Stage::Out,
                Some(customer_ports()),
                matching,
            )));
        }
        ops
    }
}

#[derive(Clone)]
struct Operations {
    net: Arc<Backhaul>,
    popular: Popular,
    sessions: VecDeque<(usize, Prefix)>,
    /// Lifting a deny lets packets into whatever fault stands, so it waits until routing is at rest.
    to_lift: Vec<Planned>,
    faults_due: usize,
    blocks: u64,
}

impl Operations {
    fn session(&mut self, rng: &mut Rng) -> Planned {
        if let Some((router, dst)) = self.sessions.pop_front_if(|_| rng.random_bool(0.49)) {
            return tagged("subscriber", router, vec![Op::DeleteRoute { vrf: VRF, dst }]);
        }
        let router = self.popular.switch(rng);
        let (dst, action) = subscriber(router, rng);
        self.sessions.push_back((router, dst));
        tagged("subscriber", router, vec![set_route(VRF, dst, action)])
    }

    fn block_attack(&mut self, rng: &mut Rng) -> Planned {
        self.blocks += 1;
        let matching = Match { proto: UDP, dport: Interval::only(rng.random()), ..Match::ANY };
        let entry =
            deny(format!("attack{}", self.blocks), Stage::In, Some(customer_ports()), matching);
        let ((block, lift), router) = (set_and_delete(entry), self.popular.switch(rng));
        let step = |op| Planned { broad: true, ..tagged("attack", router, vec![op]) };
        self.to_lift.push(step(lift));
        step(block)
    }
}

impl Planner for Operations {
    fn main_jobs(&self) -> (f64, usize) {
        (0.7, 1)
    }

    fn plan(&mut self, sort: JobSort, _: &HashSet<Lane>, rng: &mut Rng) -> Job {
        match sort {
            JobSort::Main => {
                let faults = self.net.uneven_denies(std::mem::take(&mut self.faults_due) / 2, rng);
                let at_rest = self.to_lift.drain(..).chain(faults);
                Job::in_lane(ROUTING, at_rest.chain(self.net.episode(rng)))
            }
            JobSort::Routine => Job::free([self.session(rng)]),
            JobSort::Broad => Job::free([self.block_attack(rng)]),
            JobSort::Fault => {
                self.faults_due += 1;
                Job::default()
            }
        }
    }

    fn boxed_clone(&self) -> Box<dyn Planner> {
        Box::new(self.clone())
    }
}
