//! The ways in which operators cable switches, each at about a given size.

use super::draw::Topology;
use crate::fabric::Rng;
use rand::Rng as _;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::BTreeSet;
use std::ops::Range;

/// A connected graph.
#[derive(Default)]
pub struct Cabling {
    /// By switch.
    pub transit: Vec<bool>,
    /// Each with the lower switch first.
    pub links: BTreeSet<(usize, usize)>,
    /// Where the borders are plugged in.
    pub core: Vec<usize>,
    /// Whether each border has a pair of those to itself, and no link to the other borders.
    pub borders_apart: bool,
    /// Whether the switches with hosts are servers, which no path leads through.
    pub has_servers: bool,
}

impl Cabling {
    fn add(&mut self, count: usize, transit: bool) -> Range<usize> {
        let first = self.transit.len();
        self.transit.resize(first + count, transit);
        first..first + count
    }

    pub fn link(&mut self, a: usize, b: usize) {
        if a != b {
            self.links.insert((a.min(b), a.max(b)));
        }
    }

    fn link_all(&mut self, some: Range<usize>, others: Range<usize>) {
        some.for_each(|a| others.clone().for_each(|b| self.link(a, b)));
    }

    fn chain(&mut self, switches: impl IntoIterator<Item = usize>) {
        let switches: Vec<_> = switches.into_iter().collect();
        switches.windows(2).for_each(|pair| self.link(pair[0], pair[1]));
    }

    /// For graphs without tiers: a share of the switches has hosts, and the borders are side by side.
    fn flat(mut self, rng: &mut Rng) -> Cabling {
        let share = *[0.1, 0.3, 0.6].choose(rng).expect("not empty");
        self.transit.iter_mut().skip(4).for_each(|transit| *transit = rng.random_bool(share));
        self.core = (0..3).collect();
        self
    }
}

pub fn cable(topology: Topology, switches: usize, rng: &mut Rng) -> Cabling {
    match topology {
        Topology::Clos => clos(switches, rng),
        Topology::Dragonfly => dragonfly(switches).flat(rng),
        Topology::Jellyfish => jellyfish(switches, rng).flat(rng),
        Topology::ScaleFree => scale_free(switches, rng).flat(rng),
        Topology::Torus => torus(switches, rng).flat(rng),
        Topology::Rings => rings(switches, rng),
        Topology::Campus => campus(switches, rng),
        Topology::Pops => pops(switches, rng),
        Topology::Rails => rails(switches),
    }
}

/// A dimension that is `full` with 6,000 switches, and follows a root of their number.
fn side(full: usize, switches: usize, root: f64, least: usize) -> usize {
    ((full as f64 * (switches as f64 / 6000.0).powf(1.0 / root)).round() as usize).max(least)
}

/// Pods of racks, with one aggregation switch for each plane of spines.
fn clos(switches: usize, rng: &mut Rng) -> Cabling {
    let mut cabling = Cabling::default();
    let planes = side(rng.random_range(4..=8), switches, 6.0, 2);
    let width = side(rng.random_range(8..=48), switches, 2.0, 2);
    let racks = side(rng.random_range(24..=64), switches, 2.0, 3);
    let spines = cabling.add(planes * width, true);
    while cabling.transit.len() + racks / 2 < switches {
        let aggs = cabling.add(planes, true);
        let racks = cabling.add(racks, false);
        cabling.link_all(aggs.clone(), racks);
        for (plane, agg) in aggs.enumerate() {
            cabling.link_all(agg..agg + 1, plane * width..(plane + 1) * width);
        }
    }
    cabling.core = spines.collect();
    cabling
}

/// Groups that are full meshes, and one link between any two groups.
fn dragonfly(switches: usize) -> Cabling {
    let mut cabling = Cabling::default();
    let size = (switches / 4).isqrt().max(3);
    let groups = switches / size;
    for group in 0..groups {
        let members = cabling.add(size, false);
        cabling.link_all(members.clone(), members);
        (0..group).for_each(|to| cabling.link(group * size + to % size, to * size + group % size));
    }
    cabling
}

/// A random graph of even degree: several rings, each in an order of its own.
fn jellyfish(switches: usize, rng: &mut Rng) -> Cabling {
    let mut cabling = Cabling::default();
    let mut order: Vec<_> = cabling.add(switches, false).collect();
    for _ in 0..side(*[2, 4, 8, 16].choose(rng).expect("not empty"), switches, 4.0, 2) {
        cabling.chain(order.iter().chain(&order[..1]).copied());
        order.shuffle(rng);
    }
    cabling
}

/// Each new switch prefers those that have many links, up to the ports of a large chassis.
fn scale_free(switches: usize, rng: &mut Rng) -> Cabling {
    const MOST_LINKS: usize = 512;
    let mut cabling = Cabling::default();
    let uplinks = rng.random_range(2..=4);
    let (mut ends, mut degrees) = (vec![0], vec![0; switches]);
    for switch in cabling.add(switches, false).skip(1) {
        for _ in 0..uplinks {
            let liked = *ends.choose(rng).expect("not empty");
            let peer = if degrees[liked] < MOST_LINKS { liked } else { switch - 1 };
            cabling.link(switch, peer);
            degrees[peer] += 1;
            ends.push(peer);
        }
        ends.extend(std::iter::repeat_n(switch, uplinks));
    }
    cabling
}

/// In two dimensions or three, and square or oblong.
fn torus(switches: usize, rng: &mut Rng) -> Cabling {
    let mut cabling = Cabling::default();
    let mut sides = match rng.random_range(0..3) {
        0 => vec![side(18, switches, 3.0, 3); 2],
        1 => vec![side(77, switches, 2.0, 3)],
        _ => vec![side(38, switches, 2.0, 3)],
    };
    sides.push((switches / sides.iter().product::<usize>()).max(3));
    for switch in cabling.add(sides.iter().product(), false) {
        let mut stride = 1;
        for &side in &sides {
            let place = switch / stride % side;
            cabling.link(switch, switch - place * stride + (place + 1) % side * stride);
            stride *= side;
        }
    }
    cabling
}

/// A carrier: a backbone ring with a few express links, metro rings that hang between two of its
/// routers, and access rings that hang between two of theirs.
fn rings(switches: usize, rng: &mut Rng) -> Cabling {
    let mut cabling = Cabling::default();
    let count = side(rng.random_range(40..=120), switches, 2.0, 4);
    let backbone = cabling.add(count, true);
    cabling.chain(backbone.chain([0]));
    for _ in 0..count / 6 {
        let from = rng.random_range(0..count);
        cabling.link(from, (from + rng.random_range(2..=2 + count / 5)) % count);
    }
    let longest = side(rng.random_range(8..=24), switches, 4.0, 3);
    while cabling.transit.len() < switches {
        let at = rng.random_range(0..count);
        let metro = cabling.add(rng.random_range(2..=longest), true);
        cabling.chain([at].into_iter().chain(metro.clone()).chain([(at + 1) % count]));
        for first in (metro.start..metro.end - 1).step_by(2) {
            let access = cabling.add(rng.random_range(2..=longest), false);
            cabling.chain([first].into_iter().chain(access).chain([first + 1]));
        }
    }
    cabling.core = vec![0, 1];
    cabling
}

/// A tree of pairs: core, sites, buildings, and access switches, some of them in a daisy chain.
fn campus(switches: usize, rng: &mut Rng) -> Cabling {
    let mut cabling = Cabling::default();
    let pair_under = |cabling: &mut Cabling, above: Range<usize>| {
        let pair = cabling.add(2, true);
        cabling.link(pair.start, pair.start + 1);
        cabling.link_all(above, pair.clone());
        pair
    };
    let core = pair_under(&mut cabling, 0..0);
    while cabling.transit.len() < switches {
        let site = pair_under(&mut cabling, core.clone());
        for _ in 0..rng.random_range(1..=side(16, switches, 3.0, 2)) {
            let building = pair_under(&mut cabling, site.clone());
            for _ in 0..rng.random_range(2..=side(40, switches, 3.0, 3)) {
                let stack = cabling.add(*[1, 1, 1, 2, 4].choose(rng).expect("not empty"), false);
                cabling.chain([building.start].into_iter().chain(stack).chain([building.end - 1]));
            }
        }
    }
    cabling.core = core.collect();
    cabling
}

/// Points of presence at random places, each with a core router in each of two planes. A plane links a
/// point to the nearest that came before it, and to its three nearest of all.
fn pops(switches: usize, rng: &mut Rng) -> Cabling {
    let mut cabling = Cabling::default();
    let count = side(80, switches, 2.0, 3);
    let places: Vec<[i64; 2]> =
        (0..count).map(|_| [4000, 1500].map(|it| rng.random_range(0..it))).collect();
    cabling.add(2 * count, true);
    for (pop, [x, y]) in places.iter().enumerate() {
        let mut others: Vec<_> = (0..count).filter(|&it| it != pop).collect();
        others.sort_by_key(|&it| (places[it][0] - x).pow(2) + (places[it][1] - y).pow(2));
        for &other in others.iter().take(3).chain(others.iter().find(|&&it| it < pop)) {
            (0..2).for_each(|plane| cabling.link(2 * pop + plane, 2 * other + plane));
        }
        cabling.link(2 * pop, 2 * pop + 1);
    }
    while cabling.transit.len() < switches {
        // The first points are the large cities.
        let pop = rng.random_range(0..count).min(rng.random_range(0..count));
        let pair = cabling.add(2, true);
        cabling.link_all(2 * pop..2 * pop + 2, pair.clone());
        let edges = cabling.add(rng.random_range(2..=side(30, switches, 3.0, 3)), false);
        cabling.link_all(pair, edges);
    }
    (cabling.core, cabling.borders_apart) = ((0..2 * count).collect(), true);
    cabling
}

/// Units of servers with one leaf for each rail. A rail's leaves share its spines, and the spines of
/// all rails meet in a small core.
fn rails(switches: usize) -> Cabling {
    let mut cabling = Cabling::default();
    let (rails, width) = (side(8, switches, 4.0, 2), side(32, switches, 2.0, 2));
    let core = cabling.add(side(16, switches, 2.0, 2), true);
    let spines = cabling.add(rails * width, true);
    cabling.link_all(core.clone(), spines.clone());
    while cabling.transit.len() < switches {
        let leaves = cabling.add(rails, true);
        let servers = cabling.add(side(32, switches, 2.0, 4), false);
        cabling.link_all(leaves.clone(), servers);
        for (leaf, first) in leaves.zip(spines.clone().step_by(width)) {
            cabling.link_all(leaf..leaf + 1, first..first + width);
        }
    }
    (cabling.core, cabling.has_servers) = (core.collect(), true);
    cabling
}
