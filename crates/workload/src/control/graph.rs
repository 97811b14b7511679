//! Switches, links with metrics, and shortest paths.

use crate::fabric::{Rng, id};
use hopcheck_model::{Action, Network, PortSet};
use rand::Rng as _;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

const SOUND: &str = "a generated network names nothing twice";
pub const UNREACHED: u32 = u32::MAX / 2;

/// Some of a switch's links, with a bit for each in the order in which they were added.
pub type Links = u64;

#[derive(Clone, Copy)]
pub struct Link {
    pub peer: usize,
    /// None if the routing protocol doesn't run over it.
    pub metric: Option<u32>,
}

/// A link that the routing protocol runs over.
pub struct Adjacency {
    /// Its number on its own switch.
    pub link: usize,
    pub peer: usize,
    pub metric: u32,
}

pub struct MetricGraph {
    pub network: Network,
    pub links: Vec<Vec<Link>>,
}

pub fn port_name(link: usize) -> String {
    format!("e{link}")
}

pub fn each(mut links: Links) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let link = (links != 0).then_some(links.trailing_zeros() as usize)?;
        links &= links - 1;
        Some(link)
    })
}

pub fn ports(links: Links) -> PortSet {
    each(links).map(port_name).collect()
}

/// Spells each set of links once, as a table has few.
#[derive(Clone, Default)]
pub struct Actions(foldhash::HashMap<Links, Action>);

impl Actions {
    pub fn via(&mut self, links: Links) -> Action {
        self.0.entry(links).or_insert_with(|| Action::Ports(ports(links))).clone()
    }
}

impl MetricGraph {
    pub fn new() -> MetricGraph {
        let mut network = Network::default();
        network.add_vrf("default").expect(SOUND);
        MetricGraph { network, links: Vec::new() }
    }

    pub fn add(&mut self, name: &str, transit: bool, edge_ports: &PortSet) -> usize {
        let switch = self.network.add_switch(name, transit).expect(SOUND);
        edge_ports.iter().for_each(|port| self.network.add_edge_port(switch, port).expect(SOUND));
        self.links.push(Vec::new());
        switch.index()
    }

    pub fn link(&mut self, a: usize, b: usize, metric: Option<u32>) {
        let [near, far] = [(a, b), (b, a)].map(|(switch, peer)| {
            let link = self.links[switch].len();
            assert!(link < Links::BITS as usize, "a switch has too many links");
            self.links[switch].push(Link { peer, metric });
            port_name(link)
        });
        self.network.add_link((id(a), &near), (id(b), &far)).expect(SOUND);
    }

    /// Joins cities, each a pair of routers, in two planes: round a ring, and each to its nearest.
    /// Metrics follow the distance, in steps that are coarse enough to tie.
    pub fn add_backbone(&mut self, cities: &[[usize; 2]], rng: &mut Rng) {
        let mut places: Vec<(f64, f64)> = cities
            .iter()
            .map(|_| (rng.random_range(-2.0..2.0), rng.random_range(-1.0..1.0)))
            .collect();
        let bearing = |&(x, y): &(f64, f64)| y.atan2(x);
        places.sort_by(|a, b| bearing(a).total_cmp(&bearing(b)));
        let metric = |a: usize, b: usize| {
            let [(ax, ay), (bx, by)] = [places[a], places[b]];
            10 + 10 * (8.0 * (ax - bx).hypot(ay - by)) as u32
        };
        let mut spans = BTreeSet::new();
        for (city, pair) in cities.iter().enumerate() {
            self.link(pair[0], pair[1], Some(5));
            let mut others: Vec<_> = (0..cities.len()).filter(|&it| it != city).collect();
            others.sort_by_key(|&other| metric(city, other));
            for plane in 0..2 {
                let nearest = others.iter().copied().take(rng.random_range(1..=3));
                for other in nearest.chain([(city + 1) % cities.len()]) {
                    spans.insert((city.min(other), city.max(other), plane));
                }
            }
        }
        for (a, b, plane) in spans {
            self.link(cities[a][plane], cities[b][plane], Some(metric(a, b)));
        }
    }

    pub fn links_to(&self, switch: usize, suits: impl Fn(usize) -> bool) -> Links {
        let suiting = self.links[switch].iter().enumerate().filter(|(_, link)| suits(link.peer));
        suiting.map(|(link, _)| 1 << link).sum()
    }

    pub fn routed(&self, switch: usize) -> impl Iterator<Item = Adjacency> {
        let links = self.links[switch].iter().enumerate();
        links.filter_map(|(link, it)| Some(Adjacency { link, peer: it.peer, metric: it.metric? }))
    }

    /// From each of the first `routers` switches to the nearest home. No other has a link with a metric.
    pub fn distances(&self, routers: usize, homes: impl IntoIterator<Item = usize>) -> Vec<u32> {
        let mut distances = vec![UNREACHED; routers];
        let mut queue: BinaryHeap<_> = homes.into_iter().map(|home| Reverse((0, home))).collect();
        while let Some(Reverse((distance, switch))) = queue.pop() {
            if distances[switch] == UNREACHED {
                distances[switch] = distance;
                let onward = self.routed(switch).filter(|it| distances[it.peer] == UNREACHED);
                queue.extend(onward.map(|it| Reverse((distance + it.metric, it.peer))));
            }
        }
        distances
    }

    /// The first hops of all shortest paths. A home has none.
    pub fn next_hops(&self, switch: usize, distance: impl Fn(usize) -> u32) -> Links {
        let own = distance(switch);
        self.routed(switch)
            .filter(|it| distance(it.peer) + it.metric == own)
            .map(|it| 1 << it.link)
            .sum()
    }
}
