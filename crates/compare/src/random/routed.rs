//! Rules that routing and everyday work would make.

use super::{Destination, Draw};
use hopcheck_model::{Action, Filter, Name, Op, Port, PortSet, SwitchId};
use rand::prelude::*;
use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

impl Draw {
    fn neighbours(&self, switch: SwitchId) -> impl Iterator<Item = (&Name, SwitchId)> {
        self.network.switch(switch).ports.iter().filter_map(|(name, port)| match port {
            Port::Link { peer, .. } => Some((name, *peer)),
            Port::Edge => None,
        })
    }

    pub(super) fn distances(&self, owner: SwitchId) -> BTreeMap<SwitchId, usize> {
        let mut distances = BTreeMap::new();
        // A dry run may have added the owner, which is then gone again.
        let exists = owner.index() < self.network.switch_slots();
        let mut queue = VecDeque::from_iter(exists.then_some((owner, 0)));
        while let Some((switch, distance)) = queue.pop_front() {
            if let Entry::Vacant(entry) = distances.entry(switch) {
                entry.insert(distance);
                let next = self.neighbours(switch).filter(|(_, it)| !distances.contains_key(it));
                queue.extend(next.map(|(_, peer)| (peer, distance + 1)));
            }
        }
        distances
    }

    /// All shortest paths, or with `narrow` some of them.
    pub(super) fn toward(&mut self, switch: SwitchId, owner: SwitchId, narrow: bool) -> Action {
        if switch == owner {
            let edge = self.network.switch(switch).edge_ports().choose(&mut self.rng).cloned();
            let edge = edge.filter(|_| self.chance(if self.is_well_kept { 0.95 } else { 0.6 }));
            return edge.map_or(Action::Deliver, |port| Action::Ports(PortSet::from_iter([port])));
        }
        let distances = self.distances(owner);
        let nearer =
            self.neighbours(switch).filter(|it| distances.get(&it.1) < distances.get(&switch));
        let mut ports: Vec<Name> = nearer.map(|(port, _)| port.clone()).collect();
        if narrow && ports.len() > 1 {
            ports.shuffle(&mut self.rng);
            ports.truncate(1 + self.below(ports.len() - 1));
        }
        let ports: PortSet = ports.into_iter().collect();
        let groups = &self.tables.entry(switch).or_default().groups;
        let group = groups.iter().find(|(_, own)| **own == ports).map(|(id, _)| id.clone());
        group.filter(|_| self.chance(0.7)).map_or(Action::Ports(ports), Action::Group)
    }

    pub(super) fn route_everything(&mut self) {
        for switch in self.switches() {
            if let Action::Ports(ports) = self.toward(switch, self.destinations[0].owner, false)
                && self.chance(0.4)
            {
                self.install(switch, &Op::SetGroup { id: "up".into(), ports });
            }
        }
        for destination in self.destinations.clone() {
            self.route(destination);
        }
    }

    /// Routes a destination on all switches, on those near its owner, or along a way to it from the
    /// owner of its parent. The others fall back to a shorter prefix.
    fn route(&mut self, Destination { vrf, prefix: dst, owner }: Destination) {
        let around = |it: &&Destination| it.vrf == vrf && it.prefix.covers(dst) && it.prefix != dst;
        let parent = self.destinations.iter().filter(around).max_by_key(|it| it.prefix.length());
        let (here, there) =
            (self.distances(owner), self.distances(parent.map_or(owner, |it| it.owner)));
        let reach = if parent.is_none() { self.one_of(&[0, 0, 0, 0, 0, 3]) } else { self.below(5) };
        let is_aggregate = self.chance(0.2);
        for switch in self.switches() {
            let has_route = match reach {
                0 | 1 => true,
                2 => here[&switch] + there[&switch] == there[&owner],
                3 => here[&switch] <= 1,
                _ => here[&switch] <= there[&owner],
            };
            let narrow = self.chance(0.2);
            let action = match switch == owner && is_aggregate {
                true => Action::Discard,
                false => self.toward(switch, owner, narrow),
            };
            if has_route {
                self.install(switch, &Op::SetRoute { vrf, dst, action });
            }
        }
    }

    /// A plain permit or deny, more often on edge ports than in the middle of the network.
    pub(super) fn acl_entry(&mut self, switch: SwitchId) -> Op {
        let edge: PortSet = self.network.switch(switch).edge_ports().collect();
        let ports = (!edge.is_empty() && self.chance(0.6)).then_some(edge);
        let action = if self.chance(0.25) { Action::Permit } else { Action::Deny };
        Op::SetFilter(Filter { ports, action, ..self.blind_filter(switch) }.into())
    }

    pub(super) fn routine_op(&mut self, switch: SwitchId) -> Op {
        if self.is_well_kept && self.chance(0.15) {
            return self.early_deny(switch);
        }
        if self.chance(self.filtering) {
            return match self.below(3) {
                0 => Op::DeleteFilter { id: self.filter_id(switch) },
                _ => self.acl_entry(switch),
            };
        }
        if self.rewriting && self.chance(0.25) {
            return self.overlay_op(switch);
        }
        let Destination { vrf, prefix: mut dst, owner } = self.destination();
        let narrow = self.chance(0.6);
        match self.below(20) {
            0..3 => return Op::DeleteRoute { vrf, dst },
            3 | 4 => return Op::SetPort { port: self.port(switch), up: self.chance(0.3) },
            5 | 6 => {
                if let Action::Ports(ports) =
                    self.toward(switch, self.destinations[0].owner, narrow)
                {
                    return Op::SetGroup { id: "up".into(), ports };
                }
            }
            7..10 => {
                dst = self.inside(dst);
                self.destinations.push(Destination { vrf, prefix: dst, owner });
            }
            _ => {}
        }
        Op::SetRoute { vrf, dst, action: self.toward(switch, owner, narrow) }
    }
}
