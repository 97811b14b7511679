//! Routes: trees of shortest paths, detours, longer prefixes, groups and ports.

use super::{Draw, Job, Rollouts, Theme, carry_out, single};
use crate::random::Destination;
use hopcheck_model::{Action, Family, Name, Op, PortSet, Prefix, SwitchId, VrfId};
use rand::prelude::*;
use std::collections::BTreeMap;

/// Switches with their ports towards some owners, nearest first. An owner has none.
pub(super) type Tree = Vec<(SwitchId, Vec<Name>)>;

impl Draw {
    /// With `detours`, some switches cost more to pass than others.
    pub(super) fn tree(&mut self, owners: &[SwitchId], detours: bool) -> Tree {
        let costs: &[usize] = if detours { &[1, 1, 1, 2, 9] } else { &[1] };
        let cost: BTreeMap<_, _> =
            self.switches().into_iter().map(|it| (it, self.one_of(costs))).collect();
        let owners = owners.iter().filter(|it| cost.contains_key(it));
        let mut open: Vec<(usize, SwitchId)> = owners.map(|&it| (0, it)).collect();
        let (mut distances, mut tree) = (BTreeMap::new(), Tree::new());
        while let Some(place) = (0..open.len()).min_by_key(|&it| open[it]) {
            let (distance, switch) = open.swap_remove(place);
            if distances.contains_key(&switch) {
                continue;
            }
            let links = self.links(switch);
            let is_best = |peer| distances.get(&peer) == Some(&distance);
            let ports = links.iter().filter(|it| is_best(it.1)).map(|it| it.0.clone());
            tree.push((switch, ports.collect()));
            distances.insert(switch, distance + cost[&switch]);
            open.extend(links.iter().map(|it| (distance + cost[&switch], it.1)));
        }
        tree
    }

    /// Now and then several, as for anycast.
    pub(super) fn owners(&mut self, first: Option<SwitchId>) -> Vec<SwitchId> {
        let more = self.one_of(&[0, 0, 0, 1, 1, 2]) + usize::from(first.is_none());
        let exits = self.network.switches().filter(|it| it.1.edge_ports().next().is_some());
        let exits: Vec<SwitchId> = exits.map(|it| it.0).collect();
        let other = |draw: &mut Draw| match exits.choose(&mut draw.rng) {
            Some(&exit) if draw.chance(0.97) => exit,
            _ => draw.switch(),
        };
        first.into_iter().chain(self.several(more, more, other)).collect()
    }

    pub(in crate::random) fn some_of(&mut self, ports: &[Name]) -> PortSet {
        let count = 1 + self.below(ports.len().max(1));
        ports.choose_multiple(&mut self.rng, count).collect()
    }
}

/// The switches of a tree that packets from one of them pass.
pub(super) fn downstream(draw: &Draw, mut tree: Tree, from: SwitchId) -> Tree {
    let mut reached = vec![from];
    for (switch, ports) in tree.iter().rev() {
        if reached.contains(switch) {
            let links = draw.links(*switch).into_iter();
            reached.extend(links.filter(|it| ports.contains(&it.0)).map(|it| it.1));
        }
    }
    tree.retain(|it| reached.contains(&it.0));
    tree
}

impl Rollouts {
    pub(super) fn lay_routes(&mut self, draw: &mut Draw) {
        let family = draw.one_of(&[Family::V4, Family::V4, Family::V6]);
        let has_default = draw.chance(0.7);
        for vrf in (0..draw.network.vrf_slots() as u32).map(VrfId) {
            let owners = draw.owners(None);
            let prefix = Prefix::new(family, 10 << 120, if has_default { 0 } else { 8 });
            let root = Destination { vrf, prefix, owner: owners[0] };
            draw.destinations.push(root);
            let tree = draw.tree(&owners, false);
            self.along(draw, root, tree).iter().for_each(|it| _ = carry_out(draw, it));
        }
        // Many that lie side by side, and that few switches have.
        for _ in 0..if self.theme == Theme::Prefixes { 6 } else { 0 } {
            let (root, from, tail) = (draw.destinations[0], draw.switch(), draw.below(256) as u128);
            let owners = if draw.chance(0.5) { vec![root.owner] } else { draw.owners(None) };
            let prefix = Prefix::new(family, 10 << 120 | tail << 112, 16);
            let own = Destination { prefix, owner: owners[0], ..root };
            let tree = draw.tree(&owners, true);
            let tree = downstream(draw, tree, from);
            self.along(draw, own, tree).iter().for_each(|it| _ = carry_out(draw, it));
            draw.destinations.push(own);
        }
        for _ in 0..draw.one_of(&[0, 1, 3, 6]) {
            self.specific(draw).iter().for_each(|it| _ = carry_out(draw, it));
        }
    }

    pub(super) fn exit(&self, draw: &mut Draw, switch: SwitchId) -> Action {
        let edges: Vec<Name> = draw.network.switch(switch).edge_ports().cloned().collect();
        match edges.is_empty() || draw.chance(self.delivering) {
            true => Action::Deliver,
            false => Action::Ports(draw.some_of(&edges)),
        }
    }

    /// The action, and the group that it may need first.
    pub(super) fn hop(
        &self,
        draw: &mut Draw,
        (switch, ports): &(SwitchId, Vec<Name>),
    ) -> (Action, Vec<Op>) {
        let action = match draw.below(6) {
            _ if ports.is_empty() => self.exit(draw, *switch),
            0 => Action::Ports(draw.some_of(ports)),
            _ => Action::Ports(ports.iter().collect()),
        };
        match action {
            Action::Ports(ports) if draw.chance(self.grouping) => {
                let id: Name = Vec::from_iter(ports.iter()).join("-").into();
                (Action::Group(id.clone()), vec![Op::SetGroup { id, ports }])
            }
            action => (action, Vec::new()),
        }
    }

    pub(super) fn along(&self, draw: &mut Draw, to: Destination, tree: Tree) -> Job {
        let changes = tree.iter().map(|branch| {
            let (action, mut ops) = self.hop(draw, branch);
            ops.push(Op::SetRoute { vrf: to.vrf, dst: to.prefix, action });
            (branch.0, ops)
        });
        changes.collect()
    }

    /// Other paths for a known prefix, from one switch or from all, and perhaps to another owner.
    pub(super) fn reroute(&mut self, draw: &mut Draw) -> Job {
        let (destination, from) = (draw.destination(), draw.switch());
        let first = draw.chance(0.7).then_some(destination.owner);
        let owners = draw.owners(first);
        let tree = draw.tree(&owners, true);
        let tree = if draw.chance(0.5) { downstream(draw, tree, from) } else { tree };
        self.along(draw, destination, tree)
    }

    /// A longer prefix: everywhere, or only on the way from the owner of the one around it.
    pub(super) fn specific(&mut self, draw: &mut Draw) -> Job {
        let last = draw.destinations.last().copied().filter(|it| draw.network.has_vrf(it.vrf));
        let parent = last.filter(|_| draw.chance(0.4)).unwrap_or_else(|| draw.destination());
        let first = draw.chance(0.35).then_some(parent.owner);
        let (owners, detours) = (draw.owners(first), draw.chance(0.3));
        let own = Destination { prefix: draw.inside(parent.prefix), owner: owners[0], ..parent };
        let place = draw.destinations.len().min(12);
        draw.destinations.truncate(place);
        draw.destinations.push(own);
        let tree = draw.tree(&owners, detours);
        let from = if draw.chance(0.7) { parent.owner } else { draw.switch() };
        let tree = if draw.chance(0.6) { downstream(draw, tree, from) } else { tree };
        let mut job = self.along(draw, own, tree);
        if let Some((_, ops)) = job.front_mut().filter(|_| draw.chance(0.15)) {
            let action = draw.one_of(&[Action::Discard, Action::Discard, Action::Deny]);
            ops.push(Op::SetRoute { vrf: own.vrf, dst: own.prefix, action });
        }
        job
    }

    /// A prefix that its owners drop, for the sake of longer ones.
    pub(super) fn aggregate(&mut self, draw: &mut Draw) -> Job {
        let (destination, from) = (draw.destination(), draw.switch());
        let owners = if draw.chance(0.5) { vec![from] } else { draw.owners(None) };
        let (tree, end) =
            (draw.tree(&owners, false), draw.one_of(&[Action::Discard, Action::Deny]));
        let mut job = self.along(draw, destination, tree);
        for (_, ops) in job.iter_mut().filter(|it| owners.contains(&it.0)) {
            let Destination { vrf, prefix: dst, .. } = destination;
            ops.push(Op::SetRoute { vrf, dst, action: end.clone() });
        }
        job
    }

    pub(super) fn stray_end(&mut self, draw: &mut Draw) -> Job {
        single(draw, |draw, switch| {
            let Destination { vrf, prefix: dst, .. } = draw.destination();
            let ends = [Action::Discard, Action::Deny, self.exit(draw, switch)];
            Op::SetRoute { vrf, dst, action: draw.one_of(&ends) }
        })
    }

    /// Often right, and otherwise a little wrong.
    pub(super) fn stray_action(&self, draw: &mut Draw, switch: SwitchId, to: SwitchId) -> Action {
        let detours = draw.chance(0.5);
        let own = draw.tree(&[to], detours).into_iter().find(|it| it.0 == switch);
        let mut ports = own.map(|it| it.1).unwrap_or_default();
        match draw.below(12) {
            0 => draw.one_of(&[Action::Discard, Action::Deny]),
            1 => self.exit(draw, switch),
            2 => Action::Ports(PortSet::from_iter([draw.port(switch)])),
            3 | 4 => {
                ports.push(draw.port(switch));
                Action::Ports(ports.into_iter().collect())
            }
            _ if ports.is_empty() => self.exit(draw, switch),
            _ => Action::Ports(draw.some_of(&ports)),
        }
    }

    pub(super) fn stray_route(&mut self, draw: &mut Draw) -> Job {
        single(draw, |draw, switch| {
            let Destination { vrf, prefix, owner } = draw.destination();
            let own = draw.tables.entry(switch).or_default().routes.keys().choose(&mut draw.rng);
            let own = own.copied().filter(|it| draw.network.has_vrf(it.0));
            if let Some((vrf, dst)) = own.filter(|_| draw.chance(0.25)) {
                return Op::DeleteRoute { vrf, dst };
            }
            let dst = if draw.chance(0.15) { draw.inside(prefix) } else { prefix };
            Op::SetRoute { vrf, dst, action: self.stray_action(draw, switch, owner) }
        })
    }

    /// A port fails, or a group gains a port or loses some.
    pub(super) fn ports(&mut self, draw: &mut Draw) -> Job {
        single(draw, |draw, switch| {
            let port = draw.port(switch);
            let tables = draw.tables.entry(switch).or_default();
            let up = tables.down.contains(&port);
            let group = tables.groups.iter().choose(&mut draw.rng);
            let group = group.map(|it| (it.0.clone(), Vec::from_iter(it.1.iter().map(Name::from))));
            match (group, draw.below(12)) {
                (Some((id, _)), 0) => Op::DeleteGroup { id },
                (Some((id, old)), 1..4) => Op::SetGroup { id, ports: draw.some_of(&old) },
                (Some((id, old)), 4..6) => {
                    Op::SetGroup { id, ports: old.into_iter().chain([port]).collect() }
                }
                (Some((id, _)), 6) => Op::SetGroup { id, ports: PortSet::from_iter([port]) },
                _ => Op::SetPort { port, up },
            }
        })
    }
}
