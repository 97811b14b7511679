//! What routing does: a link goes and returns, and the routers reconverge after each.

use super::Backhaul;
use super::reroute::{self, Span};
use crate::control::fates::{Found, Hop, Walker};
use crate::control::graph::{Actions, Links, each, port_name, ports};
use crate::control::{VRF, tagged};
use crate::fabric::Rng;
use crate::kinds::{BLACK_HOLE, INCONSISTENT};
use crate::rule::{deny, set_and_delete, set_route, tcp};
use crate::wave::Planned;
use foldhash::HashMap;
use hopcheck_model::{Match, Op, Stage};
use rand::Rng as _;
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use std::collections::BTreeMap;

/// By router: each destination's number, and the next hops for it.
type Updates = BTreeMap<usize, Vec<(usize, Links)>>;

/// In which order the routers update their tables.
#[derive(Clone, Copy, PartialEq)]
enum Order {
    /// Each as soon as it hears and its own timer lets it, and at its own pace.
    Flooded,
    /// One after another, much as RFC 6976 has them do when a link goes.
    FarthestFirst,
    /// And when one comes.
    NearestFirst,
}

struct Episode<'a> {
    net: &'a Backhaul,
    span: Span,
    /// Of each router from the link.
    distances: Vec<u32>,
    /// By destination and router, the next hops that have been installed since the start.
    installed: HashMap<(usize, usize), Links>,
    steps: Vec<Planned>,
}

impl Backhaul {
    /// It leaves the tables as it found them. One link in three is drained by its metric, and stays up.
    pub fn episode(&self, rng: &mut Rng) -> Vec<Planned> {
        let (graph, routers) = (&self.graph, self.graph.links.len());
        let near = rng.random_range(0..routers);
        let far = graph.links[near][rng.random_range(0..graph.links[near].len())].peer;
        let span =
            Span([(near, far), (far, near)].map(|(a, b)| (a, graph.links_to(a, |it| it == b))));
        let rerouted: Vec<_> = self
            .destinations
            .par_iter()
            .map(|it| reroute::without(graph, &it.distances, span))
            .collect();
        let (mut away, mut back) = (Updates::new(), Updates::new());
        let mut strands = false;
        for (number, changes) in rerouted.into_iter().enumerate() {
            for (router, hops) in changes {
                let usual = self.destinations[number].next_hops(graph, router);
                strands |= usual == span.at(router);
                away.entry(router).or_default().push((number, hops));
                back.entry(router).or_default().push((number, usual));
            }
        }

        let (distances, fails) = (graph.distances(routers, [near, far]), rng.random_ratio(2, 3));
        let mut episode = Episode {
            net: self,
            span,
            distances,
            installed: HashMap::default(),
            steps: Vec::new(),
        };
        let [going, coming] = [Order::FarthestFirst, Order::NearestFirst]
            .map(|ordered| if rng.random() { ordered } else { Order::Flooded });
        if fails {
            episode.set_ports(false);
            episode.steps[0].kinds = if strands { BLACK_HOLE } else { &[] };
        }
        episode.converge(&away, going, fails, rng);
        if fails {
            episode.set_ports(true);
        }
        episode.converge(&back, coming, false, rng);
        episode.steps
    }

    /// Denies on one of several next hops, each for a port number of its own, and then their repairs.
    pub fn uneven_denies(&self, count: usize, rng: &mut Rng) -> Vec<Planned> {
        const TRIES: usize = 10_000;
        let (mut faults, mut repairs) = (Vec::new(), Vec::new());
        for dport in (10_000..u16::MAX).take(count) {
            let forking = (0..TRIES).find_map(|_| {
                let router = rng.random_range(0..self.graph.links.len());
                let destination = &self.destinations[rng.random_range(1..self.destinations.len())];
                let hops = destination.next_hops(&self.graph, router);
                (hops.count_ones() > 1).then_some((router, destination.prefixes[0], hops))
            });
            let Some((router, dst, hops)) = forking else { break };
            let port = each(hops).choose(rng).map(|link| ports(1 << link));
            let matching = tcp(dport, Match::route(VRF, dst));
            let (plant, repair) =
                set_and_delete(deny(format!("stray{dport}"), Stage::Out, port, matching));
            faults.push(Planned { kinds: INCONSISTENT, ..tagged("fault", router, vec![plant]) });
            repairs.push(tagged("fault", router, vec![repair]));
        }
        faults.into_iter().chain(repairs).collect()
    }
}

impl Episode<'_> {
    fn set_ports(&mut self, up: bool) {
        for (router, link) in self.span.0 {
            let ops =
                each(link).map(|link| Op::SetPort { port: port_name(link).into(), up }).collect();
            self.steps.push(Planned { broad: true, ..tagged("link", router, ops) });
        }
    }

    fn converge(&mut self, updates: &Updates, order: Order, is_down: bool, rng: &mut Rng) {
        let mut batches = Vec::new();
        for (&router, updates) in updates {
            let distance = f64::from(self.distances[router]);
            // Most routers report each prefix by itself.
            let size = match rng.random_range(0..20) {
                0 => rng.random_range(100..1000),
                1..6 => rng.random_range(2..32),
                _ => 1,
            };
            let (start, pace) = match order {
                Order::Flooded => {
                    (distance + rng.random_range(0.0..400.0), rng.random_range(0.1..0.4))
                }
                Order::FarthestFirst => (-distance, 0.0),
                Order::NearestFirst => (distance, 0.0),
            };
            let timed = |(number, batch)| (start + pace * (number * size) as f64, router, batch);
            batches.extend(updates.chunks(size).enumerate().map(timed));
        }
        batches.sort_by(|a, b| a.0.total_cmp(&b.0));

        let (Backhaul { graph, destinations, .. }, span) = (self.net, self.span);
        let (mut walker, mut actions) = (Walker::new(graph), Actions::default());
        for (_, router, batch) in batches {
            let (mut found, mut ops) = (Found::default(), Vec::new());
            for &(number, hops) in batch {
                let hop = |router| {
                    let installed = self.installed.get(&(number, router)).copied();
                    match installed.unwrap_or_else(|| destinations[number].next_hops(graph, router))
                    {
                        0 => Hop::Deliver,
                        links if is_down => Hop::Via(links & !span.at(router)),
                        links => Hop::Via(links),
                    }
                };
                found.add(walker.change(router, [hop(router), Hop::Via(hops)], hop));
                self.installed.insert((number, router), hops);
                let prefixes = destinations[number].prefixes.iter();
                ops.extend(prefixes.map(|&dst| set_route(VRF, dst, actions.via(hops))));
            }
            let tag = if order == Order::Flooded { "flooded" } else { "ordered" };
            let has_default = batch[0].0 == 0;
            self.steps
                .push(found.label(Planned { broad: has_default, ..tagged(tag, router, ops) }));
        }
    }
}
