//! A draw's ordinary changes: routes, filters and groups that come and go.
//!
//! They only choose among working next hops, or deny what no other path delivers. Apart from those
//! to a whole block, they keep off the spare addresses.

use super::Drawn;
use super::addresses::{DrawnBlock, REGULAR};
use super::base::narrowed;
use super::draw::ChangedTable;
use super::graph::{FROM_FIREWALL, edge_port};
use super::lists::priority;
use super::specifics::Extent;
use crate::fabric::{Hops, Rng};
use crate::rule;
use crate::wave::{Planned, Popular};
use hopcheck_model::{Action, Filter, Name, Op, Stage};
use rand::Rng as _;
use rand::seq::IndexedRandom;

/// The share of changes that have hundreds or thousands of operations, where a draw has such.
const BULK: f64 = 0.001;

/// Something that was added, and will be taken back.
#[derive(Clone, Default)]
struct Live {
    undo: Planned,
    group: Option<(Name, Hops)>,
}

#[derive(Clone)]
pub struct Churn {
    live: Vec<Live>,
    steady: usize,
    names: u64,
}

/// A change under construction, with its undoing.
struct Draft<'a> {
    drawn: &'a Drawn,
    switch: usize,
    ops: Vec<Op>,
    live: Live,
}

impl Churn {
    pub fn new(steady: usize) -> Churn {
        Churn { live: Vec::new(), steady, names: 0 }
    }

    pub fn next(&mut self, drawn: &Drawn, popular: &Popular, rng: &mut Rng) -> Planned {
        let at = rng.random_range(0..self.live.len().max(1));
        if let Some(Live { undo, group: Some((id, hops)) }) = self.live.get(at)
            && rng.random_bool(0.4)
        {
            let ports = drawn.graph.ports(undo.switch, &narrowed(hops, rng).ports);
            return Planned::safe(undo.switch, vec![Op::SetGroup { id: id.clone(), ports }]);
        }
        if rng.random_range(0..self.live.len() + self.steady) < self.live.len() {
            return self.live.swap_remove(at).undo;
        }
        self.add(drawn, popular, false, rng)
    }

    /// For the base, it adds only keys that the base has no other rule for.
    pub fn add(
        &mut self,
        drawn: &Drawn,
        popular: &Popular,
        for_base: bool,
        rng: &mut Rng,
    ) -> Planned {
        let changes = &drawn.draw.changes;
        let count = match changes.most_ops {
            most @ 100.. if rng.random_bool(BULK) => rng.random_range(100..=most),
            most if rng.random_bool(0.3) => rng.random_range(1..=most.min(8)),
            _ => 1,
        };
        let usual = if rng.random_bool(0.75) { changes.mostly } else { ChangedTable::Routes };
        let table = match rng.random_range(0..30) {
            0 if drawn.list_entries > 0 => ChangedTable::Filters,
            1 => ChangedTable::Groups,
            _ => usual,
        };
        let mut draft =
            Draft { drawn, switch: popular.switch(rng), ops: Vec::new(), live: Live::default() };
        for _ in 0..count {
            let block = popular.block(rng);
            self.names += 1;
            let name = || Name::from(format!("w{}", self.names));
            match table {
                ChangedTable::Filters => draft.filter(name(), block, rng),
                ChangedTable::Groups => draft.group(name(), &drawn.plan.blocks[block], rng),
                ChangedTable::Routes if for_base => draft.new_route(&drawn.plan.blocks[block], rng),
                ChangedTable::Routes => draft.route(block, rng),
            }
        }
        let Draft { switch, ops, mut live, .. } = draft;
        live.undo.switch = switch;
        let planned = Planned { open: live.undo.open, ..Planned::safe(switch, ops) };
        self.live.push(live);
        planned
    }
}

impl Draft<'_> {
    fn push(&mut self, (op, undo): (Op, Op)) {
        self.ops.push(op);
        self.live.undo.ops.push(undo);
    }

    fn hops(&self, block: &DrawnBlock) -> Hops {
        self.drawn.plan.flood(block).hops(&self.drawn.graph, self.switch)
    }

    fn new_route(&mut self, block: &DrawnBlock, rng: &mut Rng) {
        let action = self.drawn.forward(self.switch, &narrowed(&self.hops(block), rng));
        let (vrf, dst) = (block.space.vrf, block.part(REGULAR, rng));
        self.push((rule::set_route(vrf, dst, action), Op::DeleteRoute { vrf, dst }));
    }

    fn route(&mut self, number: usize, rng: &mut Rng) {
        let (drawn, block) = (self.drawn, &self.drawn.plan.blocks[number]);
        let is_done = match rng.random_range(0..10) {
            0..2 if block.flood != 0 => {
                let is_done = self.narrow(block.flood, (block.space.vrf, block.prefix), rng);
                if is_done && block.faulty {
                    self.live.undo.open = drawn.exposed;
                }
                is_done
            }
            2 if self.ops.is_empty() && block.specifics > 0 => self.withdraw(number, rng),
            3 => drawn.plan.public.choose(rng).is_some_and(|&flood| {
                if self.ops.is_empty() {
                    self.switch = *drawn.table_routers.choose(rng).expect("the borders have them");
                }
                let prefix = drawn.plan.announced[flood].prefixes.choose(rng);
                prefix.is_some_and(|&prefix| self.narrow(flood, prefix, rng))
            }),
            _ => false,
        };
        if !is_done {
            self.new_route(block, rng);
        }
    }

    /// A route of the base loses some next hops, if the switch has it.
    fn narrow(
        &mut self,
        flood: usize,
        (vrf, dst): (hopcheck_model::VrfId, hopcheck_model::Prefix),
        rng: &mut Rng,
    ) -> bool {
        let (drawn, switch) = (self.drawn, self.switch);
        let flood = &drawn.plan.announced[flood].flood;
        if !flood.is_carried(&drawn.graph, switch) {
            return false;
        }
        let hops = flood.hops(&drawn.graph, switch);
        let [fewer, all] = [narrowed(&hops, rng), hops].map(|it| drawn.forward(switch, &it));
        self.push((rule::set_route(vrf, dst, fewer), rule::set_route(vrf, dst, all)));
        true
    }

    /// A longer prefix of the base is withdrawn, on the switch that has its first rule.
    fn withdraw(&mut self, number: usize, rng: &mut Rng) -> bool {
        let block = &self.drawn.plan.blocks[number];
        let slot = block.slot_of(rng.random_range(0..block.specifics));
        let (Extent::Local, rules) = self.drawn.specific(number, slot) else { return false };
        self.switch = rules[0].0;
        let delete = Op::DeleteRoute { vrf: block.space.vrf, dst: block.specific(slot) };
        self.push((delete, self.drawn.route(self.switch, block, slot, &rules[0].1)));
        true
    }

    /// A new group, with a few routes.
    fn group(&mut self, id: Name, block: &DrawnBlock, rng: &mut Rng) {
        let hops = self.hops(block);
        let ports = self.drawn.graph.ports(self.switch, &narrowed(&hops, rng).ports);
        self.push((Op::SetGroup { id: id.clone(), ports }, Op::DeleteGroup { id: id.clone() }));
        for _ in 0..rng.random_range(1..=3) {
            let (vrf, dst) = (block.space.vrf, block.part(REGULAR, rng));
            let route = rule::set_route(vrf, dst, Action::Group(id.clone()));
            self.push((route, Op::DeleteRoute { vrf, dst }));
        }
        self.live.group = Some((id, hops));
    }

    fn filter(&mut self, id: Name, block: usize, rng: &mut Rng) {
        let (drawn, switch) = (self.drawn, self.switch);
        let (node, block) = (&drawn.graph.nodes[switch], &drawn.plan.blocks[block]);
        let matching = drawn.traffic(block, block.matching(block.part(REGULAR, rng)), rng);
        let priority = priority::WAVE + rng.random_range(0..1000);
        let deny = rule::filter(id.clone(), priority, matching, Action::Deny);
        let edges = || Some(drawn.graph.ports(switch, &[]));
        let habits = &drawn.draw.habits;
        let entries = match () {
            () if habits.firewalls => Some([FROM_FIREWALL].into_iter().collect()),
            () if habits.per_port_lists => {
                Some([edge_port(rng.random_range(1..=habits.edge_ports))].into_iter().collect())
            }
            () => edges(),
        };
        let own = drawn.owned[switch].choose(rng);
        let filter = match (rng.random_range(0..10), own) {
            (0..3, Some(&own)) => {
                let matching = drawn.own_traffic(&drawn.plan.blocks[own], rng);
                Filter { stage: Stage::Out, ports: edges(), matching, ..deny }
            }
            (0..6, _) if !node.transit => Filter { ports: entries, ..deny },
            (6, _) if !node.transit => Filter { ports: entries, action: Action::Permit, ..deny },
            (0..9, _) if drawn.draw.filters.are_on_the_way() => {
                Filter { matching: drawn.guard.within(matching, rng), ..deny }
            }
            _ => drawn.forwarding_filter(id, switch, block, rng),
        };
        self.push(rule::set_and_delete(filter));
    }
}
