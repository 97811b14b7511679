//! A draw's starting state, in parts that can be made and loaded in any order.

use super::Drawn;
use super::addresses::{self, DrawnBlock, PLAIN, REGULAR};
use super::graph::{Role, mix};
use super::lists::{OPEN_PORT, priority};
use super::specifics::{self, Extent, Rules};
use crate::base::lines;
use crate::fabric::{Hops, Rng, id, rng_for};
use crate::rule::{self, TCP};
use foldhash::HashMap;
use hopcheck_model::{
    Action, Change, Fields, Filter, Header, Interval, Match, Name, Op, Rewrite, Seq, Unmodelled,
};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A switch has groups for the next hops of this many floods at most.
const MOST_GROUPS: usize = 64;

impl Drawn {
    pub fn parts(&self) -> usize {
        self.graph.nodes.len() + self.batches.len()
    }

    pub fn part(&self, index: usize) -> Vec<Change> {
        let Some(batch) = index.checked_sub(self.graph.nodes.len()) else {
            return lines(index, self.switch_ops(index));
        };
        let mut ops = BTreeMap::<usize, Vec<Op>>::new();
        for number in self.batches[batch].clone() {
            let block = &self.plan.blocks[number];
            for slot in (0..block.specifics).map(|it| block.slot_of(it)) {
                for (switch, hops) in self.specific(number, slot).1 {
                    let route = self.route(switch, block, slot, &hops);
                    ops.entry(switch).or_default().push(route);
                }
            }
        }
        ops.into_iter().map(|(switch, ops)| Change::new(id(switch), Seq(0), ops)).collect()
    }

    /// A longer prefix of the base.
    pub fn specific(&self, block: usize, slot: u32) -> (Extent, Rules) {
        let rng = &mut rng_for(&[self.seed, (block as u64) << 16 | u64::from(slot)]);
        let (course, extent) = (self.plan.blend.course(rng), self.plan.blend.extent(rng));
        let flood = self.plan.flood(&self.plan.blocks[block]);
        (extent, specifics::rules(&self.graph, flood, course, extent, rng))
    }

    pub fn forward(&self, switch: usize, hops: &Hops) -> Action {
        Action::Ports(self.graph.ports(switch, &hops.ports))
    }

    pub fn route(&self, switch: usize, block: &DrawnBlock, slot: u32, hops: &Hops) -> Op {
        rule::set_route(block.space.vrf, block.specific(slot), self.forward(switch, hops))
    }

    /// The switch's groups. The first is that of its default routes.
    pub fn groups(&self, switch: usize) -> Vec<(Name, Hops)> {
        let mut all: Vec<Hops> = Vec::new();
        if (mix(switch, 1) % 100) < (self.draw.routes.grouped * 100.0) as usize {
            let announced = &self.plan.announced;
            for it in announced.iter().step_by(announced.len().div_ceil(MOST_GROUPS)) {
                let hops = self.graph.hops_in_turn(switch, it.flood.origin);
                all.extend((!hops.ports.is_empty() && !all.contains(&hops)).then_some(hops));
            }
        }
        (0..).zip(all).map(|(number, hops)| (format!("nh{number}").into(), hops)).collect()
    }

    /// What a route of the base does with these next hops.
    pub fn base_action(&self, switch: usize, hops: &Hops) -> Action {
        let group = self.groups(switch).into_iter().find(|group| group.1 == *hops);
        group.map_or_else(|| self.forward(switch, hops), |group| Action::Group(group.0))
    }

    pub fn steering_filter(&self, policy: usize, action: Action) -> Op {
        let src = Some(addresses::steered_sources(self.main().family, policy).into());
        let matching = Match { src, ..Match::ANY };
        rule::set(rule::filter(format!("steer-{policy}"), priority::BY_SOURCE, matching, action))
    }

    /// Picks among the next hops for some traffic to a block.
    pub fn forwarding_filter(
        &self,
        id: Name,
        switch: usize,
        block: &DrawnBlock,
        rng: &mut Rng,
    ) -> Filter {
        let matching = self.traffic(block, block.matching(block.part(PLAIN, rng)), rng);
        let hops = narrowed(&self.plan.flood(block).hops(&self.graph, switch), rng);
        let priority = priority::BY_DESTINATION + rng.random_range(0..10_000);
        rule::filter(id, priority, matching, self.forward(switch, &hops))
    }

    fn switch_ops(&self, switch: usize) -> Vec<Op> {
        let (graph, mut ops) = (&self.graph, Vec::new());
        if graph.nodes[switch].role == Role::Dead {
            let ports = graph.link_ports(switch);
            ops.extend(ports.iter().map(|port| Op::SetPort { port: port.into(), up: false }));
        }
        let mut actions = HashMap::<Hops, Action>::default();
        for (id, hops) in self.groups(switch) {
            ops.push(Op::SetGroup { id: id.clone(), ports: graph.ports(switch, &hops.ports) });
            actions.insert(hops, Action::Group(id));
        }
        let mut toward = |origin| {
            let hops = graph.hops_in_turn(switch, origin);
            actions.entry(hops).or_insert_with_key(|hops| self.forward(switch, hops)).clone()
        };
        for it in &self.plan.announced {
            if !it.prefixes.is_empty() && it.flood.is_carried(graph, switch) {
                let is_null = it.aggregates && it.flood.origin == switch;
                let action = if is_null { Action::Discard } else { toward(it.flood.origin) };
                let route = |&(vrf, dst)| rule::set_route(vrf, dst, action.clone());
                ops.extend(it.prefixes.iter().map(route));
            }
        }
        for (policy, flood) in self.policies.iter().enumerate() {
            if flood.is_carried(graph, switch) {
                ops.push(self.steering_filter(policy, toward(flood.origin)));
            }
        }
        let rng = &mut rng_for(&[self.seed, 0xf0d, switch as u64]);
        for number in (0..self.forwarding_entries).filter(|_| self.has_list(switch)) {
            let (id, block) = (format!("flow-{number}").into(), self.any_block(rng));
            ops.push(rule::set(self.forwarding_filter(id, switch, block, rng)));
        }
        self.list_ops(switch, &mut ops);
        ops.extend(self.preset.get(&switch).into_iter().flatten().cloned());
        ops
    }

    /// Static NAT, a load balancer's tunnel and a leak on the borders, and a mark at a site, in turn.
    pub fn rewrites(&self, rng: &mut Rng) -> Vec<(usize, Op)> {
        let (main, mut all) = (self.main(), Vec::new());
        let targets: Vec<_> = self.plan.blocks.iter().filter(|it| it.space == main).collect();
        let tenants: Vec<_> =
            self.plan.spaces[1..].iter().filter(|it| it.family == main.family).collect();
        for number in 0..self.draw.state.rewrites {
            let block = *targets.choose(rng).expect("the main space has blocks");
            let host = block.specific(rng.random_range(REGULAR)).bits();
            let public = addresses::outside_address(main.family, 1000 + number as u16);
            let is_clear = |tenant: &&&crate::fabric::Space| {
                !self
                    .plan
                    .blocks
                    .iter()
                    .any(|it| it.space == ***tenant && it.prefix == block.prefix)
            };
            let route = match (number % 4, tenants.choose(rng).filter(is_clear)) {
                (1, Some(tenant)) => rule::set_route(
                    tenant.vrf,
                    block.lower_half(),
                    Rewrite::lookup(main.vrf).into(),
                ),
                (2, _) => {
                    let outer = Header::to(main.vrf, main.family, host).vxlan();
                    // The guard can't see into a tunnel, so nothing that it denies may enter one.
                    let service = rule::tcp(OPEN_PORT, Match::route(main.vrf, public));
                    let action = Rewrite::encap([outer]).into();
                    rule::set(rule::filter(
                        format!("vip-{number}"),
                        priority::MARK,
                        service,
                        action,
                    ))
                }
                (3, _) => {
                    let site = *self.graph.sites.choose(rng).expect("a draw has sites");
                    let set = Fields { dscp: Some(46), ..Fields::default() };
                    let voice =
                        Match { proto: rule::UDP, dport: Interval::only(5060), ..Match::ANY };
                    let action = Rewrite { set, ..Rewrite::default() }.into();
                    let mark = rule::filter("mark", priority::MARK, voice, action);
                    all.push((
                        site,
                        rule::set(Filter { ports: Some(self.graph.ports(site, &[])), ..mark }),
                    ));
                    continue;
                }
                _ => {
                    let set = Fields { dst: Some(main.family.address(host)), ..Fields::default() };
                    rule::set_route(main.vrf, public, Rewrite { set, ..Rewrite::default() }.into())
                }
            };
            all.extend(self.graph.borders.iter().map(|&border| (border, route.clone())));
        }
        all
    }

    /// Each polices BGP to one block, at that block's own switch.
    pub fn unmodelled(&self, rng: &mut Rng) -> Vec<(usize, Op)> {
        let owned: Vec<_> = self.plan.blocks.iter().filter(|block| block.flood != 0).collect();
        let one = |number| {
            let block = *owned.choose(rng).expect("a draw has sites");
            let matching =
                Match { proto: TCP, dport: Interval::only(179), ..block.matching(block.prefix) };
            let rule = Unmodelled {
                id: format!("copp-{number}").into(),
                matching,
                why: "rate limit".into(),
                hook: None,
            };
            (self.plan.flood(block).origin, Op::SetUnmodelled(Arc::new(rule)))
        };
        (0..self.draw.state.unmodelled).map(one).collect()
    }
}

/// Some of the next hops, the pinned one among them.
pub fn narrowed(hops: &Hops, rng: &mut Rng) -> Hops {
    if hops.ports.len() < 2 { hops.clone() } else { hops.subset(rng) }
}
