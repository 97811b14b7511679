//! A draw's broad changes: default routes, groups, ports and wide filters, each with its undoing.

use super::Drawn;
use super::addresses;
use super::base::narrowed;
use super::draw::ChangedTable;
use super::flood::Flood;
use super::graph::{Role, edge_port};
use super::lists::{OPEN_PORT, priority};
use crate::fabric::{Hops, Rng};
use crate::kinds::{BLACK_HOLE, EVERY_KIND, Kinds, LOOP};
use crate::rule::{self, TCP};
use crate::wave::Planned;
use hopcheck_model::{Action, Filter, Interval, Match, Name, Op, Prefix, Stage};
use rand::Rng as _;
use rand::seq::IndexedRandom;

fn pair(switch: usize, (forth, back): (Vec<Op>, Vec<Op>), open: [Kinds; 2]) -> [Planned; 2] {
    [(forth, open[0]), (back, open[1])].map(|(ops, open)| Planned {
        broad: true,
        open,
        ..Planned::safe(switch, ops)
    })
}

fn one((forth, back): (Op, Op)) -> (Vec<Op>, Vec<Op>) {
    (vec![forth], vec![back])
}

fn flap<'a>(ports: impl Iterator<Item = &'a str> + Clone) -> (Vec<Op>, Vec<Op>) {
    let set = |up| ports.clone().map(|port| Op::SetPort { port: port.into(), up }).collect();
    (set(false), set(true))
}

impl Drawn {
    fn default_route(&self, switch: usize) -> Op {
        let hops = self.graph.hops(switch, self.graph.outside());
        rule::set_default(self.main(), self.base_action(switch, &hops))
    }

    /// A change that breaks nothing, though it may steer packets into a fault that stands.
    pub fn broad_change(&self, switch: usize, id: Name, rng: &mut Rng) -> [Planned; 2] {
        let tables = [ChangedTable::Routes, ChangedTable::Filters, ChangedTable::Groups];
        let table = match rng.random_range(0..6) {
            0..2 => Some(self.draw.changes.mostly),
            throw => tables.get(throw - 2).copied(),
        };
        let made = match table {
            Some(ChangedTable::Routes) => None,
            Some(ChangedTable::Groups) => self.regroup(switch, rng),
            Some(ChangedTable::Filters) => {
                self.resteer(switch, rng).or_else(|| self.wide_deny(switch, id, rng))
            }
            None => self.flap_spare_ports(switch, rng),
        };
        made.unwrap_or_else(|| {
            let hops = narrowed(&self.graph.hops(switch, self.graph.outside()), rng);
            let fewer = rule::set_default(self.main(), self.forward(switch, &hops));
            pair(switch, one((fewer, self.default_route(switch))), [self.exposed; 2])
        })
    }

    fn regroup(&self, switch: usize, rng: &mut Rng) -> Option<[Planned; 2]> {
        let groups = self.groups(switch);
        let (id, hops) = if rng.random() { groups.first() } else { groups.choose(rng) }?;
        let set = |hops: &Hops| Op::SetGroup {
            id: id.clone(),
            ports: self.graph.ports(switch, &hops.ports),
        };
        Some(pair(switch, one((set(&narrowed(hops, rng)), set(hops))), [self.exposed; 2]))
    }

    /// A filter that forwards by source loses some next hops.
    fn resteer(&self, switch: usize, rng: &mut Rng) -> Option<[Planned; 2]> {
        let policy = rng.random_range(0..self.policies.len().max(1));
        let flood = self.policies.get(policy).filter(|it| it.is_carried(&self.graph, switch))?;
        let hops = flood.hops(&self.graph, switch);
        let set = |hops: &Hops| self.steering_filter(policy, self.forward(switch, hops));
        let ops = one((set(&narrowed(&hops, rng)), set(&hops)));
        rng.random::<bool>().then(|| pair(switch, ops, [&[]; 2]))
    }

    fn wide_deny(&self, switch: usize, id: Name, rng: &mut Rng) -> Option<[Planned; 2]> {
        let dport = Interval::only(rng.random_range(1024..60_000));
        let mut matching = Match { proto: TCP, dport, ..Match::ANY };
        let (mut ports, mut lifting) = (None, self.exposed);
        if !self.graph.nodes[switch].transit {
            (ports, lifting) = (Some(self.graph.ports(switch, &[])), EVERY_KIND);
        } else if self.draw.filters.are_on_the_way() {
            matching = self.guard.within(matching, rng);
        } else {
            return None;
        }
        // The lower halves have no fault to let packets back into, unless null routes catch steered ones.
        if rng.random() && self.policies.is_empty() {
            matching.dst = Some(addresses::lower_halves(&self.draw.routes, self.main().family));
            lifting = if self.may_open_a_dead_end(switch, dport.first) { BLACK_HOLE } else { &[] };
        }
        let deny = Filter { ports, ..rule::filter(id, priority::WAVE, matching, Action::Deny) };
        Some(pair(switch, one(rule::set_and_delete(deny)), [&[], lifting]))
    }

    /// In a VRF that lacks the main family, a packet crosses the link to its rack's firewall and then has no
    /// route. That is new only if no other rack's list lets it through, and all let the guard's open ports.
    fn may_open_a_dead_end(&self, switch: usize, dport: u16) -> bool {
        let spaces = &self.plan.spaces;
        let has_main =
            |vrf| spaces.iter().any(|it| it.vrf == vrf && it.family == self.main().family);
        self.draw.habits.firewalls
            && !self.graph.nodes[switch].transit
            && self.guard.closes(TCP, dport)
            && !spaces.iter().all(|it| has_main(it.vrf))
    }

    /// Members of trunks, or else edge ports, that no rule relies on alone.
    fn flap_spare_ports(&self, switch: usize, rng: &mut Rng) -> Option<[Planned; 2]> {
        let node = &self.graph.nodes[switch];
        let edges: Vec<_> = (4..=self.draw.habits.edge_ports).map(edge_port).collect();
        let mut spare: Vec<_> = node.trunks.iter().flat_map(|trunk| trunk.iter().skip(1)).collect();
        // Each end spares its own first member, and those must be one link.
        spare.retain(|port| self.is_spare_at_far_end(switch, port));
        // A member that comes up is a new step of any loop over its trunk.
        let open = if spare.is_empty() { &[] } else { LOOP };
        if spare.is_empty() && !node.transit {
            spare.extend(edges.iter().map(Name::as_str));
        }
        let count = rng.random_range(1..=self.draw.changes.most_ops.min(8));
        let chosen: Vec<_> = spare.choose_multiple(rng, count).copied().collect();
        (!chosen.is_empty()).then(|| pair(switch, flap(chosen.into_iter()), [&[], open]))
    }

    fn is_spare_at_far_end(&self, switch: usize, port: &str) -> bool {
        match &self.graph.network.switch(crate::fabric::id(switch)).ports[port] {
            hopcheck_model::Port::Link { peer, peer_port } => {
                let trunk = self.graph.trunk_to(peer.index(), switch);
                self.graph.ports(peer.index(), &[trunk]).iter().next() != Some(peer_port)
            }
            hopcheck_model::Port::Edge => false,
        }
    }

    /// A mistake on a switch that packets surely pass, and its repair. No label holds between them.
    pub fn broad_fault(&self, id: Name, rng: &mut Rng) -> [Planned; 2] {
        let (graph, main) = (&self.graph, self.main());
        let entry = *graph.sites.choose(rng).expect("a draw has sites");
        let path = Flood::everywhere(graph.outside()).pinned_path(graph, entry);
        let place = rng.random_range(0..path.len() - 1);
        let (mut switch, onward) = (path[place], graph.trunk_to(path[place], path[place + 1]));
        let replace = |op| one((op, self.default_route(path[place])));
        let (ops, kinds): (_, Kinds) = match rng.random_range(0..6) {
            0 if place > 0 => {
                let back =
                    self.forward(switch, &Hops::only(graph.trunk_to(switch, path[place - 1])));
                (
                    replace(rule::set_default(main, back)),
                    if self.draw.wiring.u_turns { LOOP } else { &[] },
                )
            }
            0 | 1 => (
                replace(Op::DeleteRoute { vrf: main.vrf, dst: Prefix::all(main.family) }),
                BLACK_HOLE,
            ),
            2 => (flap(graph.ports(switch, &[onward]).iter()), &[]),
            3 => {
                switch = entry;
                let trunks = graph.nodes[entry].trunks.iter().zip(&graph.nodes[entry].peers);
                let live = trunks.filter(|it| graph.nodes[*it.1].role != Role::Dead);
                (flap(live.flat_map(|it| it.0.iter())), BLACK_HOLE)
            }
            4 => {
                let matching = rule::tcp(OPEN_PORT, rule::whole(main));
                let deny = rule::filter(id, priority::FAULT, matching, Action::Deny);
                let ports = Some(graph.ports(switch, &[onward]));
                (one(rule::set_and_delete(Filter { stage: Stage::Out, ports, ..deny })), &[])
            }
            // The default is written again, and with it comes a filter that loses a single flow.
            _ => {
                let [dst, src] =
                    [1, 2].map(|it| Some(addresses::outside_address(main.family, it).into()));
                let flow = Match { dst, src, sport: Interval::only(40_000), ..rule::whole(main) };
                let lose =
                    rule::filter(id, priority::FAULT, rule::tcp(OPEN_PORT, flow), Action::Discard);
                let (mut forth, back) = one(rule::set_and_delete(lose));
                forth.insert(0, self.default_route(switch));
                ((forth, back), BLACK_HOLE)
            }
        };
        let [fault, repair] = pair(switch, ops, [EVERY_KIND; 2]);
        [Planned { kinds, ..fault }, repair]
    }
}
