//! The family: networks whose topology, routes, filters, state and changes a seed draws.
//!
//! Labels rest on three rules. Ordinary changes only choose among next hops that work, and keep the
//! pinned one. Narrow faults lie on spare addresses, one script at a time. And where a choice of
//! paths could let packets into a fault, the label leaves those kinds open.

mod addresses;
mod base;
mod broad;
mod churn;
mod draw;
mod flood;
mod graph;
mod lists;
mod operators;
mod respell;
mod routes;
mod scripts;
mod specifics;
mod topology;
mod wave;

pub use draw::Draw;
pub use wave::DrawnMix;

use crate::fabric::{Rng, Space, rng_for};
use crate::kinds::{EVERY_KIND, Kinds, LOOP};
use addresses::{DrawnBlock, STANDING};
use flood::Flood;
use graph::{Graph, Role};
use hopcheck_model::{Match, Network, Op, Prefix, VrfId};
use lists::{Guard, MOST_ENTRIES};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use routes::RoutingPlan;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const SWITCHES: f64 = 6000.0;
const RULES: f64 = 45e6;
/// Longer prefixes in one part of the base.
const SPECIFICS_PER_PART: u32 = 20_000;

/// A draw at one size.
pub struct Drawn {
    seed: u64,
    draw: Draw,
    /// Whether each switch's lists are written in yet another way.
    respelled: bool,
    graph: Graph,
    plan: RoutingPlan,
    /// By switch, the blocks that it delivers.
    owned: Vec<Vec<usize>>,
    table_routers: Vec<usize>,
    /// The blocks whose longer prefixes make one part of the base.
    batches: Vec<Range<usize>>,
    guard: Guard,
    /// On a switch that has lists: those that permit or deny, and those that forward by destination.
    list_entries: usize,
    forwarding_entries: usize,
    /// Each steers some sources to a site of its own, whatever the destination.
    policies: Vec<Flood>,
    /// The kinds that a choice of paths to a spare address may bring.
    exposed: Kinds,
    /// Faults, rewrites and the wave's first keys.
    preset: BTreeMap<usize, Vec<Op>>,
}

impl Drawn {
    pub fn new(draw: Draw, seed: u64, scale: f64, respelled: bool) -> Drawn {
        let rng = |part| rng_for(&[seed, 0xfa, part]);
        let switches = (SWITCHES * scale.sqrt()).max(24.0);
        let rules = RULES * (switches / SWITCHES).powi(2);
        let mut graph = Graph::new(&draw, switches as usize, &mut rng(1));

        let filters = &draw.filters;
        let holds = |node: &&graph::DrawnSwitch| {
            if node.transit { filters.on_transit } else { filters.on_edges }
        };
        let holders = graph.nodes.iter().filter(holds).count().max(1) as f64;
        let each = |share: f64| {
            ((rules * filters.share * share / holders).ceil() as usize).min(MOST_ENTRIES)
        };
        let list_entries = each(1.0 - filters.by_destination - filters.by_source);
        let list_entries = if list_entries > 0 { list_entries.max(6) } else { 0 };
        let forwarding_entries = each(filters.by_destination);
        let steering = rules * filters.share * filters.by_source;
        let policies = policies(&graph, steering, &mut rng(2));
        let routes = rules - steering - (list_entries + forwarding_entries) as f64 * holders;

        let anycast = draw.habits.anycast * routes;
        let mut plan = RoutingPlan::new(&graph, &draw.routes, scale, routes - anycast, &mut rng(3));
        plan.add_anycast(&mut graph, anycast, &mut rng(8));
        for vrf in 0..=plan.spaces[plan.spaces.len() - 1].vrf.0 {
            let name = if vrf == 0 { "default".into() } else { format!("tenant{vrf}") };
            graph.network.add_vrf(&name).expect("each has a name of its own");
        }
        let mut owned = vec![Vec::new(); graph.nodes.len()];
        for (number, block) in plan.blocks.iter().enumerate().filter(|it| it.1.flood != 0) {
            owned[plan.flood(block).origin].push(number);
        }
        let has_table = |&switch: &usize| {
            graph.nodes[switch].role != Role::Dead
                && plan.public.iter().any(|&it| plan.announced[it].flood.is_carried(&graph, switch))
        };
        let exposed = match () {
            () if draw.state.midway || !policies.is_empty() => EVERY_KIND,
            // A loop counts even for packets that no path delivers.
            () if filters.are_on_the_way() => LOOP,
            () => &[],
        };
        let mut drawn = Drawn {
            table_routers: (0..graph.nodes.len()).filter(has_table).collect(),
            batches: batches(&plan.blocks),
            guard: Guard::new(&mut rng(4)),
            preset: BTreeMap::new(),
            seed,
            draw,
            respelled,
            graph,
            plan,
            owned,
            list_entries,
            forwarding_entries,
            policies,
            exposed,
        };
        let faults = drawn.standing_faults(scale, &mut rng(5));
        for (switch, op) in
            [faults, drawn.rewrites(&mut rng(6)), drawn.unmodelled(&mut rng(7))].concat()
        {
            drawn.preset.entry(switch).or_default().push(op);
        }
        drawn
    }

    pub fn network(&self) -> &Network {
        &self.graph.network
    }

    pub fn describe(&self) -> String {
        format!("diameter {}, {}", self.graph.diameter(), self.draw)
    }

    pub fn blocks(&self) -> impl Iterator<Item = (VrfId, Prefix)> {
        self.plan.blocks.iter().map(|block| (block.space.vrf, block.prefix))
    }

    pub fn unmodelled_matches(&self) -> Vec<Match> {
        let matching =
            |op: &Op| if let Op::SetUnmodelled(it) = op { Some(it.matching) } else { None };
        self.preset.values().flatten().filter_map(matching).collect()
    }

    pub fn spaces(&self) -> &[Space] {
        &self.plan.spaces
    }

    pub fn is_in_service(&self, switch: usize) -> bool {
        matches!(self.graph.nodes[switch].role, Role::Relay | Role::Server | Role::Border)
    }

    pub fn is_border(&self, switch: usize) -> bool {
        self.graph.nodes[switch].role == Role::Border
    }

    fn main(&self) -> Space {
        self.plan.spaces[0]
    }

    fn any_block(&self, rng: &mut Rng) -> &DrawnBlock {
        self.plan.blocks.choose(rng).expect("a draw has blocks")
    }

    fn faulty_blocks(&self) -> Vec<usize> {
        (0..self.plan.blocks.len()).filter(|&block| self.plan.blocks[block].faulty).collect()
    }

    fn standing_faults(&self, scale: f64, rng: &mut Rng) -> Vec<(usize, Op)> {
        let blocks = self.faulty_blocks();
        let count = (self.draw.state.faults as f64 * scale.sqrt().max(0.01)).ceil() as usize;
        let place = |_| (*blocks.choose(rng).expect("some are faulty"), rng.random_range(STANDING));
        let places: BTreeSet<_> = (0..count).map(place).collect();
        let steps = places
            .into_iter()
            .flat_map(|(block, slot)| self.fault(&self.plan.blocks[block], slot, rng).forth);
        steps.flat_map(|step| step.ops.into_iter().map(move |op| (step.switch, op))).collect()
    }
}

/// Policies that take about `rules` filters: some on every switch, and some only near their site.
fn policies(graph: &Graph, rules: f64, rng: &mut Rng) -> Vec<Flood> {
    let (mut policies, mut left) = (Vec::new(), rules);
    while left > 0.0 && policies.len() < MOST_ENTRIES {
        let site = *graph.sites.choose(rng).expect("a draw has sites");
        let count = graph.nodes.len().div_ceil(*[1, 1, 4, 20].choose(rng).expect("not empty"));
        policies.push(Flood::nearest(graph, site, None, count));
        left -= count as f64;
    }
    policies
}

fn batches(blocks: &[DrawnBlock]) -> Vec<Range<usize>> {
    let (mut batches, mut first, mut count) = (Vec::new(), 0, 0);
    for (number, block) in blocks.iter().enumerate() {
        count += block.specifics;
        if count >= SPECIFICS_PER_PART || number + 1 == blocks.len() {
            batches.push(first..number + 1);
            (first, count) = (number + 1, 0);
        }
    }
    batches
}
