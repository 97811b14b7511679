//! Faults on single addresses, and moves of an address that are safe only in the right order.
//!
//! A partial fault adds a bad path and keeps a good one, so it may lie anywhere. A total one would
//! turn a broad partial fault into a cut-off, so it stays out of the main space. Each spare address
//! has one use, on one switch, so its episodes follow each other in that switch's order.

use super::popular::Popular;
use super::{BLACK_HOLE, INCONSISTENT, Kinds, LOOP, Planned};
use crate::acl::Acl;
use crate::fabric::{Block, Fabric, Rng};
use crate::overlay::tunnel_slot;
use crate::rule::{self, TCP, UNPLUGGED};
use foldhash::HashSet;
use hopcheck_model::{Action, Match, Op, Stage};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use std::collections::VecDeque;

/// How many stand at once in a wave. At the usual rate each then stands for about a second.
const STANDING_AT_ONCE: usize = 24;

/// A block and one of its slots.
pub type Address = (usize, u32);

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Partial,
    Total,
    Move,
}

#[derive(Clone)]
struct PlantedFault {
    address: Address,
    repair: Planned,
}

#[derive(Clone, Default)]
pub struct NarrowFaults {
    taken: HashSet<Address>,
    standing: VecDeque<PlantedFault>,
    planted: usize,
}

impl NarrowFaults {
    /// Plants a fault, or repairs the oldest.
    pub fn next(&mut self, fabric: &Fabric, popular: &Popular, rng: &mut Rng) -> Option<Planned> {
        if self.standing.len() >= STANDING_AT_ONCE {
            let PlantedFault { address, repair } = self.standing.pop_front()?;
            self.taken.remove(&address);
            return Some(repair);
        }
        let kinds = [LOOP, BLACK_HOLE, INCONSISTENT][self.planted % 3];
        let (address, plant, repair) =
            (0..1000).find_map(|_| self.plant(fabric, popular.block(rng), kinds, rng))?;
        self.planted += 1;
        self.standing.push_back(PlantedFault { address, repair });
        Some(plant)
    }

    /// Faults of each kind that are never repaired, in each sort of block, with the block's number.
    /// Whatever lets traffic into the main space again therefore has new findings of each kind.
    pub fn lasting(&mut self, fabric: &Fabric, rng: &mut Rng) -> Vec<(usize, Planned)> {
        let mut faults = Vec::new();
        for sort in [(true, true), (true, false), (false, true)] {
            let of_sort = |block: &Block| (block.space == fabric.main(), block.dense) == sort;
            let mut blocks = fabric.busy_blocks.clone();
            blocks.retain(|&number| of_sort(&fabric.blocks[number]));
            for kinds in [LOOP, BLACK_HOLE, INCONSISTENT].repeat(3) {
                let mut tries = std::iter::from_fn(|| {
                    let block = *blocks.choose(rng)?;
                    Some(self.plant(fabric, block, kinds, rng))
                });
                faults.extend(tries.find_map(|made| made).map(|(at, plant, _)| (at.0, plant)));
            }
        }
        faults
    }

    fn take(&mut self, fabric: &Fabric, number: usize, wanted: Use, rng: &mut Rng) -> Option<u32> {
        let block = &fabric.blocks[number];
        let slot = rng.random_range(block.first_spare()..block.slots());
        let ends_tunnels = fabric.overlay.is_some() && slot == tunnel_slot(block);
        let reached = (block.owner.is_some() || block.has_host(slot)) && !ends_tunnels;
        let used_for = match slot % 3 {
            _ if block.space == fabric.main() => Use::Partial,
            third => [Use::Partial, Use::Total, Use::Move][third as usize],
        };
        (reached && used_for == wanted && self.taken.insert((number, slot))).then_some(slot)
    }

    fn plant(
        &mut self,
        fabric: &Fabric,
        number: usize,
        kinds: Kinds,
        rng: &mut Rng,
    ) -> Option<(Address, Planned, Planned)> {
        let block = &fabric.blocks[number];
        let total = block.space != fabric.main() && kinds != INCONSISTENT && rng.random_bool(0.7);
        let slot = self.take(fabric, number, if total { Use::Total } else { Use::Partial }, rng)?;
        let (switch, plant, repair) = if total {
            total_fault(fabric, block, slot, kinds)
        } else {
            partial_fault(fabric, (number, slot), kinds, rng)
        };
        let plant = Planned { kinds, ..Planned::safe(switch, plant) };
        Some(((number, slot), plant, Planned::safe(switch, repair)))
    }

    /// Hands an address from its owner to a neighbour, and takes it back. Done in order it is
    /// safe. If `hasty`, the owner lets go before the neighbour is ready, and packets loop between.
    pub fn handover(
        &mut self,
        fabric: &Fabric,
        popular: &Popular,
        hasty: bool,
        rng: &mut Rng,
    ) -> Option<(Address, Vec<Planned>)> {
        let (number, slot, owner) = (0..100).find_map(|_| {
            let number = popular.block(rng);
            let owner =
                fabric.blocks[number].owner.filter(|&s| fabric.nodes[s].acl == Acl::None)?;
            Some((number, self.take(fabric, number, Use::Move, rng)?, owner))
        })?;
        let (block, node) = (&fabric.blocks[number], &fabric.nodes[owner]);
        let port = fabric.routing.way_back(&fabric.nodes, block);
        let neighbour = node.peers[usize::from(port)].expect("a link");
        let (vrf, dst) = (block.space.vrf, block.address(slot));
        let set = |switch, action| Planned::safe(switch, vec![rule::set_route(vrf, dst, action)]);
        let delete = |switch| Planned::safe(switch, vec![Op::DeleteRoute { vrf, dst }]);
        let let_go = set(owner, Action::Ports(node.port_set(&[port])));
        let take_over = set(neighbour, Action::Deliver);
        let middle = if hasty {
            [Planned { kinds: LOOP, ..let_go }, take_over]
        } else {
            [take_over, let_go]
        };
        let back = [set(owner, Action::Deliver), delete(neighbour), delete(owner)];
        let steps = [set(owner, Action::Deliver)].into_iter().chain(middle).chain(back);
        Some(((number, slot), steps.collect()))
    }

    pub fn release(&mut self, address: Address) {
        self.taken.remove(&address);
    }
}

type Episode = (usize, Vec<Op>, Vec<Op>);

fn total_fault(fabric: &Fabric, block: &Block, slot: u32, kinds: Kinds) -> Episode {
    let owner = block.owner.expect("blocks outside the main space have owners");
    let (vrf, dst) = (block.space.vrf, block.address(slot));
    let back = fabric.nodes[owner].port_set(&[fabric.routing.way_back(&fabric.nodes, block)]);
    let action = if kinds == LOOP { Action::Ports(back) } else { Action::Discard };
    (owner, vec![rule::set_route(vrf, dst, action)], vec![Op::DeleteRoute { vrf, dst }])
}

fn partial_fault(fabric: &Fabric, (number, slot): Address, kinds: Kinds, rng: &mut Rng) -> Episode {
    let block = &fabric.blocks[number];
    let site = fabric.routing.site(&fabric.nodes, block);
    let node = &fabric.nodes[site.switch];
    let (vrf, dst) = (block.space.vrf, block.address(slot));
    let own = fabric.host_rules(number, slot).into_iter().find(|rule| rule.0 == site.switch);
    let restore = match &own {
        Some((_, hops)) => rule::set_route(vrf, dst, node.forward(hops)),
        None => Op::DeleteRoute { vrf, dst },
    };
    let good = own.map(|rule| rule.1).or_else(|| fabric.hops(site.switch, block));
    let good = node.port_set(&good.expect("the address is reached").ports);
    let also = |name: &str| rule::set_route(vrf, dst, Action::Ports(rule::with_port(&good, name)));
    let deny = |stage, ports| {
        let matching = Match { proto: TCP, ..Match::route(vrf, dst) };
        rule::set_and_delete(rule::deny(format!("block-{number}-{slot}"), stage, ports, matching))
    };
    let route = match kinds {
        LOOP => also(&node.ports[usize::from(site.back)]),
        BLACK_HOLE if site.branch && rng.random() => rule::set_route(vrf, dst, Action::Discard),
        BLACK_HOLE => also(UNPLUGGED),
        _ if site.branch && rng.random() => rule::set_route(vrf, dst, Action::Deny),
        _ if site.branch => {
            let (set, delete) = deny(Stage::In, None);
            return (site.switch, vec![set], vec![delete]);
        }
        _ => {
            let (set, delete) = deny(Stage::Out, Some(node.port_set(&node.edges[1..2])));
            let route = also(&node.ports[usize::from(node.edges[1])]);
            return (site.switch, vec![set, route], vec![restore, delete]);
        }
    };
    (site.switch, vec![route], vec![restore])
}
