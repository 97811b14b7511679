//! A few switches whose leaks, NAT and tunnels lead into one another, and that nearly work.
//!
//! The shortcuts around rewrites are for steady steps in classes with few marks. So each class is routed to
//! a few owners, most rewrites lead to the next class of one chain, and many changes only pick other next hops.

use std::collections::BTreeMap;

use super::{Destination, Draw};
use hopcheck_model::{
    Action, Family, Filter, Header, Interval, Match, Op, PortSet, Prefix, Rewrite, Stage, SwitchId,
    VrfId,
};

const VRFS: [&str; 3] = ["default", "blue", "red"];
/// Each with its VRF.
const CLASSES: [(u32, &str); 6] = [
    (0, "128.0.0.0/2"),
    (0, "192.0.0.0/2"),
    (0, "64.0.0.0/3"),
    (1, "64.0.0.0/3"),
    (1, "128.0.0.0/2"),
    (2, "128.0.0.0/2"),
];
/// Filters match these, and rewrites set them.
const PORTS: [u16; 2] = [0, 4789];

#[derive(Clone)]
pub(super) struct Class {
    vrf: VrfId,
    prefix: Prefix,
    /// Whether outer headers come to it.
    has_ends: bool,
    /// How far each switch is from an owner.
    distances: BTreeMap<SwitchId, usize>,
    /// What leads on to the next class. Its owners do that too, unless it is a tunnel, which they may end.
    rewrite: Option<Rewrite>,
    /// The shares of its other switches that rewrite, and that have a route at all.
    rewriting: f64,
    routed: f64,
}

impl Draw {
    pub(super) fn lay_chains(&mut self) {
        VRFS.iter().for_each(|it| _ = self.network.add_vrf(it).expect("the names differ"));
        (self.chaos, self.has_few_u_turns) = (self.chaos.min(0.1), self.chance(0.4));
        for place in 0..3 + self.below(4) {
            let (mut earlier, transit) = (self.switches(), place > 0 && self.chance(0.6));
            let edge_ports = usize::from(self.chance(if transit { 0.2 } else { 0.8 }));
            let switch = self.add_switch(transit, edge_ports);
            for _ in 0..self.one_of(&[1, 2, 2, 3]).min(place) {
                let peer = earlier.swap_remove(self.below(earlier.len()));
                self.link(peer, switch);
            }
        }
        self.lay_classes();
        let has_dead_ports = self.chance(0.3);
        for class in self.chains.clone() {
            let mut switches = self.switches();
            switches.sort_by_key(|it| class.distances[it]);
            for switch in switches {
                if class.distances[&switch] == 0 || self.chance(class.routed) {
                    let action = self.chain_action(switch, &class);
                    if action != Action::Ports(PortSet::default()) {
                        self.install(
                            switch,
                            &Op::SetRoute { vrf: class.vrf, dst: class.prefix, action },
                        );
                    }
                }
            }
        }
        for switch in self.switches() {
            for port in self.edge_ports(switch).iter().filter(|_| has_dead_ports) {
                let up = self.chance(0.6);
                self.install(switch, &Op::SetPort { port: port.into(), up });
            }
            while self.chance(self.filtering / 2.0) {
                let filter = self.chain_filter(switch);
                self.install(switch, &filter);
            }
        }
        if self.chance(0.3) {
            let dport = Interval::only(self.one_of(&PORTS));
            self.fence_off(Match { dport, ..Match::ANY });
        }
    }

    /// Every edge port denies a match. Some switches deny it early, but for what comes by their links.
    fn fence_off(&mut self, matching: Match) {
        self.deny_at_edges(matching);
        let share = self.one_of(&[0.0, 0.5, 1.0]);
        for switch in self.switches() {
            let links = Some(self.links(switch).iter().map(|it| &it.0).collect());
            let pair = [("early", 2, None, Action::Deny), ("inner", 3, links, Action::Permit)];
            let count = if self.chance(share) { pair.len() } else { 0 };
            for (id, priority, ports, action) in pair.into_iter().take(count) {
                let filter =
                    Filter { id: id.into(), stage: Stage::In, priority, ports, matching, action };
                self.install(switch, &Op::SetFilter(filter.into()));
            }
        }
    }

    /// Lays a chain from its head, and then some classes inside and around its own.
    fn lay_classes(&mut self) {
        let (mut left, mut has_ends) = (CLASSES.to_vec(), false);
        for place in 0..self.one_of(&[1, 2, 2, 3, 3, 4]) {
            let (vrf, prefix) =
                left.swap_remove(if place == 0 { 0 } else { self.below(left.len()) });
            let (vrf, prefix) = (VrfId(vrf), prefix.parse().expect("it is a prefix"));
            let tunnels = place > 0 && self.chance(if has_ends { 0.3 } else { 0.6 });
            has_ends |= tunnels;
            let class = self.new_class(vrf, prefix, has_ends);
            let rewrite = self.rewrite_into(&class, tunnels);
            let shares = self.one_of(&[
                (0.0, 1.0),
                (0.0, 0.3),
                (0.4, 1.0),
                (1.0, 1.0),
                (1.0, 0.5),
                (1.0, 0.5),
            ]);
            if let Some(last) = self.chains.last_mut() {
                (last.rewrite, (last.rewriting, last.routed)) = (Some(rewrite), shares);
            }
            self.chains.push(class);
        }
        while self.chance(0.3) {
            let near @ Class { vrf, prefix, .. } = self.class();
            let length = self.one_of(&[0, prefix.length() + 1]);
            let own =
                self.new_class(vrf, Prefix::new(Family::V4, prefix.bits(), length), near.has_ends);
            let (rewrite, routed) =
                (near.rewrite.filter(|_| self.chance(0.5)), self.one_of(&[0.3, 1.0]));
            self.chains.push(Class { rewrite, routed, rewriting: near.rewriting, ..own });
        }
    }

    fn new_class(&mut self, vrf: VrfId, prefix: Prefix, has_ends: bool) -> Class {
        let mut open = self.several(1, 3, Draw::switch);
        let mut distances = BTreeMap::from_iter(open.iter().map(|&it| (it, 0)));
        self.destinations.push(Destination { vrf, prefix, owner: open[0] });
        while !open.is_empty() {
            let switch = open.remove(0);
            for (_, peer, _) in self.links(switch) {
                let distance = distances[&switch] + 1;
                open.extend((!distances.contains_key(&peer)).then_some(peer));
                distances.entry(peer).or_insert(distance);
            }
        }
        Class { vrf, prefix, has_ends, distances, rewrite: None, rewriting: 0.0, routed: 1.0 }
    }

    fn class(&mut self) -> Class {
        let known = self.chains.iter().filter(|it| self.network.has_vrf(it.vrf));
        self.one_of(&Vec::from_iter(known.cloned()))
    }

    fn chain_rewrite(&mut self) -> Rewrite {
        let class = self.class();
        let tunnels = class.has_ends && self.chance(0.7);
        self.rewrite_into(&class, tunnels)
    }

    fn rewrite_into(&mut self, &Class { vrf, prefix, .. }: &Class, tunnels: bool) -> Rewrite {
        let dport = self.one_of(&PORTS);
        if tunnels {
            return Rewrite::encap([Header {
                dport,
                ..Header::to(vrf, Family::V4, prefix.bits())
            }]);
        }
        let (mut rewrite, is_a_leak) =
            (Rewrite::lookup(vrf), self.chains.last().is_some_and(|it| it.prefix == prefix));
        rewrite.set.dst = (!is_a_leak).then(|| Family::V4.address(prefix.bits()));
        rewrite.set.dport = self.chance(0.2).then_some(dport);
        rewrite
    }

    /// Links towards an owner, and now and then another.
    fn chain_hops(&mut self, switch: SwitchId, class: &Class) -> PortSet {
        let rank = |it: SwitchId| (class.distances.get(&it).copied().unwrap_or(usize::MAX), it);
        let is_any = self.chance(0.03 + self.chaos);
        let routes = |peer| {
            let ops = self.tables.get(&peer).map(|it| it.to_ops()).unwrap_or_default();
            ops.iter().any(|it| it.route() == Some((class.vrf, class.prefix)))
        };
        let links = self.links(switch).into_iter();
        let links = links.filter(|it| is_any || rank(it.1) < rank(switch) && routes(it.1));
        self.some_of(&Vec::from_iter(links.map(|it| it.0)))
    }

    fn chain_action(&mut self, switch: SwitchId, class: &Class) -> Action {
        let (is_an_owner, edges) =
            (class.distances.get(&switch) == Some(&0), self.edge_ports(switch));
        let share = class.rewrite.as_ref().map_or(0.0, |it| match is_an_owner {
            true => {
                if it.encap.is_empty() {
                    0.9
                } else {
                    0.1
                }
            }
            false => class.rewriting,
        });
        let mut rewrite = match () {
            () if self.chance(self.chaos) => {
                return self.one_of(&[Action::Discard, Action::Discard, Action::Deny]);
            }
            () if self.chance(0.03) => self.chain_rewrite(),
            () if self.chance(share) => class.rewrite.clone().expect("only then has it a share"),
            () if is_an_owner && class.has_ends && self.chance(0.85) => self.chain_decap(),
            () if !is_an_owner => return Action::Ports(self.chain_hops(switch, class)),
            () if edges.is_empty() => return Action::Deliver,
            () => return Action::Ports(edges),
        };
        rewrite.then =
            self.chance(0.2).then(|| Action::Ports([self.port(switch)].iter().collect()));
        rewrite.into()
    }

    fn chain_decap(&mut self) -> Rewrite {
        let mut rewrite = Rewrite::decap();
        rewrite.set.vrf = self.chance(0.15).then(|| self.vrf());
        rewrite
    }

    fn chain_filter(&mut self, switch: SwitchId) -> Op {
        let (class, mut matching) = (self.class(), Match::ANY);
        matching.vrf = self.chance(0.6).then_some(class.vrf);
        matching.dst = self.chance(0.8).then(|| class.prefix.into());
        if matching.dst.is_none() || self.chance(0.4) {
            matching.dport = Interval::only(self.one_of(&PORTS));
        }
        let stage = if self.chance(0.15) { Stage::Out } else { Stage::In };
        let action = match self.below(if stage == Stage::In { 10 } else { 3 }) {
            0 => Action::Permit,
            1 | 2 => {
                if self.chance(0.4) {
                    matching = Match { dscp: Interval::only(self.one_of(&[0, 5])), ..Match::ANY };
                }
                Action::Deny
            }
            3 => {
                let mut marking = Rewrite::default();
                marking.set.dscp = Some(self.one_of(&[0, 5]));
                marking.into()
            }
            4 | 5 => self.chain_rewrite().into(),
            6 if class.has_ends => self.chain_decap().into(),
            _ => self.chain_action(switch, &class),
        };
        let ports = match self.below(4) {
            0 => None,
            1 => Some([self.port(switch)].iter().collect()),
            _ => Some(self.edge_ports(switch)).filter(|it| !it.is_empty()),
        };
        let (id, priority) = self.one_of(&[("a", 1), ("b", 11), ("c", 12)]);
        Op::SetFilter(Filter { id: id.into(), stage, priority, ports, matching, action }.into())
    }

    pub(super) fn chains_op(&mut self, switch: SwitchId) -> Op {
        let class @ Class { vrf, prefix: dst, .. } = self.class();
        match self.below(16) {
            0..6 if class.distances.get(&switch) != Some(&0) => {
                Op::SetRoute { vrf, dst, action: Action::Ports(self.chain_hops(switch, &class)) }
            }
            0..10 => Op::SetRoute { vrf, dst, action: self.chain_action(switch, &class) },
            10..13 => self.chain_filter(switch),
            13 => Op::DeleteRoute { vrf, dst },
            14 => Op::DeleteFilter { id: self.filter_id(switch) },
            _ => Op::SetPort { port: self.port(switch), up: self.chance(0.3) },
        }
    }
}
