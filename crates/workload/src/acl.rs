//! The base's access lists. No two are alike, yet they leave the wave's labels alone.
//!
//! A list may be anything where all of an entry's paths meet it. On one of several paths it may
//! differ from its neighbours' only in what is denied further on anyway, or in a few denies that
//! one pinned path has all of and another has none of: those are standing inconsistencies.

use crate::fabric::{Block, Fabric, FabricSwitch, Rng, rng_for};
use crate::rule::{self, TCP, UDP, dports, priority};
use hopcheck_model::{Action, Family, Filter, Interval, Match, Op, PortSet, Prefix, Stage};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use std::ops::Range;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Acl {
    #[default]
    None,
    /// On a switch where paths only begin or end.
    Leaf { entries: usize },
    /// On a switch that has edge ports and carries other switches' traffic too.
    Relay { entries: usize },
    /// On one of a pod's aggregation switches, which share a policy. `drift` is the share of the
    /// pod's stray denies that this one has.
    Pod { entries: usize, pod: usize, drift: f64 },
    /// All borders share what may leave.
    Border { entries: usize },
    /// Denies only what is denied further on.
    Early { entries: usize },
}

const STRAY_DENIES: usize = 6;

struct List<'a> {
    fabric: &'a Fabric,
    node: &'a FabricSwitch,
    ops: Vec<Op>,
}

pub fn filters(fabric: &Fabric, switch: usize) -> Vec<Op> {
    let node = &fabric.nodes[switch];
    let own = &mut rng_for(&[fabric.seed, 1 << 40, switch as u64]);
    let mut list = List { fabric, node, ops: Vec::new() };
    let edges = Some(node.port_set(&node.edges));
    if !node.edges.is_empty() {
        list.add_guards();
    }
    match node.acl {
        Acl::None => {}
        Acl::Leaf { entries } => {
            let links = Some(node.port_set(&node.linked()));
            let places = [
                (Stage::In, &None),
                (Stage::In, &edges),
                (Stage::In, &links),
                (Stage::Out, &edges),
            ];
            let home = fabric.blocks.iter().find(|block| block.owner == Some(switch));
            for _ in 0..entries {
                let (stage, ports) = places[own.random_range(0..places.len())];
                let near = home.filter(|_| own.random_bool(0.4));
                list.add_policy(stage, ports, near, own);
            }
        }
        Acl::Relay { entries } => {
            for _ in 0..entries {
                match own.random_range(0..3) {
                    0 => list.add_policy(Stage::In, &edges, None, own),
                    1 => list.add_policy(Stage::Out, &edges, None, own),
                    _ => list.add_early(own),
                }
            }
        }
        Acl::Pod { entries, pod, drift } => list.add_pod_policy(entries, pod, drift, own),
        Acl::Border { entries } => {
            let shared = &mut rng_for(&[fabric.seed, 3 << 40]);
            for _ in 0..entries / 2 {
                list.add_policy(Stage::Out, &edges, None, shared);
                list.add_policy(Stage::In, &edges, None, own);
            }
        }
        Acl::Early { entries } => (0..entries).for_each(|_| list.add_early(own)),
    }
    list.ops
}

impl<'a> List<'a> {
    fn add(&mut self, stage: Stage, ports: &Option<PortSet>, matching: Match, action: Action) {
        let number = self.ops.len();
        let plain = rule::filter(format!("acl-{number}"), 0, matching, action);
        let priority = priority::BASE - number as i64;
        self.ops.push(rule::set(Filter { stage, ports: ports.clone(), priority, ..plain }));
    }

    /// The few entries that every switch with edge ports has.
    fn add_guards(&mut self) {
        let edges = &Some(self.node.port_set(&self.node.edges));
        let guarded = Interval::new(dports::GUARDED.start, dports::GUARDED.end - 1);
        self.add(
            Stage::Out,
            edges,
            Match { proto: UDP, dport: guarded, ..Match::ANY },
            Action::Deny,
        );
        self.add(Stage::In, edges, rule::tcp(23, Match::ANY), Action::Deny);
        for family in Family::ALL {
            let src = Some(bogus_sources(family).into());
            self.add(Stage::In, edges, Match { src, ..Match::ANY }, Action::Deny);
        }
    }

    fn add_pod_policy(&mut self, entries: usize, pod: usize, drift: f64, own: &mut Rng) {
        let shared = &mut rng_for(&[self.fabric.seed, 2 << 40, pod as u64]);
        for _ in 0..entries * 3 / 4 {
            self.add_policy(Stage::In, &None, None, shared);
        }
        for _ in 0..STRAY_DENIES {
            let block = self.any_block(shared);
            let dst = Match::route(block.space.vrf, block.regular_part(shared));
            let matching = Match { proto: TCP, dport: some_ports(dports::BASE, shared), ..dst };
            if own.random_bool(drift) {
                self.add(Stage::In, &None, matching, Action::Deny);
            }
        }
        while self.ops.len() < entries {
            if drift > 0.0 {
                self.add_early(own);
            } else {
                let matching = self.policy_match(None, own);
                self.add(Stage::In, &None, matching, Action::Permit);
            }
        }
    }

    fn add_policy(
        &mut self,
        stage: Stage,
        ports: &Option<PortSet>,
        near: Option<&Block>,
        rng: &mut Rng,
    ) {
        let matching = self.policy_match(near, rng);
        let action = if rng.random_bool(0.7) { Action::Deny } else { Action::Permit };
        self.add(stage, ports, matching, action);
    }

    fn add_early(&mut self, rng: &mut Rng) {
        let block = self.any_block(rng);
        let mut matching = Match::route(block.space.vrf, block.regular_part(rng));
        if let Some(halves) = self.fabric.lower_halves.filter(|_| rng.random_bool(0.1)) {
            matching = Match { dst: Some(halves), ..rule::whole(self.fabric.main()) };
        }
        let src = self.any_block(rng).prefix;
        matching.src = (matching.family() == Some(src.family())).then(|| src.into());
        let matching = Match { proto: UDP, dport: some_ports(dports::GUARDED, rng), ..matching };
        let stage = if rng.random_bool(0.8) { Stage::In } else { Stage::Out };
        self.add(stage, &None, matching, Action::Deny);
    }

    fn policy_match(&self, near: Option<&Block>, rng: &mut Rng) -> Match {
        let block = near.unwrap_or(self.any_block(rng));
        let family = block.space.family;
        let widened =
            |prefix: Prefix, by: u8| Prefix::new(family, prefix.bits(), prefix.length() - by);
        let mut matching = match rng.random_range(0..10) {
            0..=2 => Match::route(block.space.vrf, block.regular_part(rng)),
            3..=5 => Match::route(block.space.vrf, block.prefix),
            6..=7 => Match { dst: Some(widened(block.prefix, 6).into()), ..Match::ANY },
            _ => Match::ANY,
        };
        if rng.random_bool(0.04) {
            return Match { src: Some(bogus_sources(family).into()), ..matching };
        }
        let source = self.any_block(rng).prefix;
        if source.family() == family {
            matching.src = Some(widened(source, rng.random_range(0..=6)).into());
        }
        matching.proto = if rng.random_bool(0.7) { TCP } else { UDP };
        matching.dport = some_ports(dports::BASE, rng);
        match rng.random_range(0..20) {
            0..=1 => matching.sport = Interval::new(1024, u16::MAX),
            2 => matching.dscp = Interval::only(rng.random_range(0..64)),
            _ => {}
        }
        matching
    }

    fn any_block(&self, rng: &mut Rng) -> &'a Block {
        &self.fabric.blocks[*self.fabric.busy_blocks.choose(rng).expect("a shape has blocks")]
    }
}

/// One port of the range or, less often, a short run of them.
pub fn some_ports(range: Range<u16>, rng: &mut Rng) -> Interval {
    let first = rng.random_range(range.clone());
    let more = if rng.random_bool(0.25) { rng.random_range(1..200) } else { 0 };
    Interval::new(first, (first + more).min(range.end - 1))
}

fn bogus_sources(family: Family) -> Prefix {
    match family {
        Family::V4 => Prefix::new(family, 0xc612 << 112, 15),
        Family::V6 => Prefix::new(family, 0x2001_0002 << 96, 48),
    }
}
