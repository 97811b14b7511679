//! Filters that forward: pinned flows, service chains, and second tables for some arrivals.

use super::routes::downstream;
use super::{Draw, Job, Rollouts, Theme, single};
use hopcheck_model::{Action, Filter, Match, Name, Op, PortSet, Stage, SwitchId};
use rand::prelude::*;

pub(super) fn set(switch: SwitchId, filter: Filter) -> (SwitchId, Vec<Op>) {
    (switch, vec![Op::SetFilter(filter.into())])
}

impl Rollouts {
    pub(super) fn pattern(&mut self, draw: &mut Draw, matching: Match) -> Filter {
        let is_tied = self.theme == Theme::Flows && draw.chance(0.6);
        let (id, priority) =
            (self.name(draw), if is_tied { 10 } else { draw.one_of(&[5, 10, 10, 10, 20]) });
        Filter { id, stage: Stage::In, priority, ports: None, matching, action: Action::Permit }
    }

    /// A walk that is laid from its end backward. One that is bound to its arrivals may pass a switch twice.
    pub(super) fn chain(
        &mut self,
        draw: &mut Draw,
        pattern: &Filter,
        is_bound: bool,
        ends: bool,
    ) -> Job {
        let (mut at, mut job, mut seen) = (draw.switch(), Job::new(), Vec::new());
        let mut ports = if draw.chance(0.5) { draw.any_ports(at) } else { None };
        let length = 1 + draw.below(5);
        for place in 0.. {
            seen.push(at);
            let mut links = draw.links(at);
            links.retain(|it| is_bound || !seen.contains(&it.1));
            let goes_on = place < length || ends && draw.edge_ports(at).is_empty() && place < 8;
            let next = links.choose(&mut draw.rng).cloned().filter(|_| goes_on);
            let action = match &next {
                Some((port, ..)) => Action::Ports(PortSet::from_iter([port])),
                None if !ends => break,
                None if draw.chance(0.1) => Action::Discard,
                None => self.exit(draw, at),
            };
            let id =
                if is_bound { format!("{}.{place}", pattern.id) } else { pattern.id.to_string() };
            job.push_front(set(at, Filter { id: id.into(), ports, action, ..pattern.clone() }));
            let Some((_, peer, arrival)) = next else { break };
            (at, ports) = (peer, is_bound.then(|| PortSet::from_iter([arrival])));
        }
        job
    }

    pub(super) fn flow(&mut self, draw: &mut Draw) -> Job {
        let (matching, is_bound, ends) = (draw.usual_match(), draw.chance(0.4), draw.chance(0.85));
        let pattern = self.pattern(draw, matching);
        self.chain(draw, &pattern, is_bound, ends)
    }

    /// A flow with forks, from one switch or from all.
    pub(super) fn flow_tree(&mut self, draw: &mut Draw) -> Job {
        let (matching, owners, from) = (draw.usual_match(), draw.owners(None), draw.switch());
        let (pattern, tree) = (self.pattern(draw, matching), draw.tree(&owners, true));
        let tree = if draw.chance(0.5) { downstream(draw, tree, from) } else { tree };
        // Ties between flows then go otherwise from switch to switch.
        let has_local_names = draw.chance(0.4);
        let changes = tree.iter().map(|branch| {
            let (action, mut ops) = self.hop(draw, branch);
            let id = if has_local_names { self.name(draw) } else { pattern.id.clone() };
            ops.push(Op::SetFilter(Filter { id, action, ..pattern.clone() }.into()));
            (branch.0, ops)
        });
        changes.collect()
    }

    /// A filter that forwards leads over another link, under its own name or a new one.
    pub(super) fn repoint(&mut self, draw: &mut Draw) -> Job {
        let switch = draw.switch();
        let filters = draw.tables.entry(switch).or_default().filters.values();
        let forwarding = filters.filter(|it| !matches!(it.action, Action::Permit | Action::Deny));
        let old = forwarding.choose(&mut draw.rng).cloned();
        let Some((old, link)) = old.zip(draw.links(switch).choose(&mut draw.rng).cloned()) else {
            return self.flow_tree(draw);
        };
        let id = if draw.chance(0.3) { self.name(draw) } else { old.id.clone() };
        let action = Action::Ports(PortSet::from_iter([link.0]));
        let new = Op::SetFilter(Filter { id, action, ..Filter::clone(&old) }.into());
        [(switch, vec![Op::DeleteFilter { id: old.id.clone() }, new])].into()
    }

    /// One filter that sends some packets about where the routes would.
    pub(super) fn follower(&mut self, draw: &mut Draw) -> Job {
        let (switch, to, mut matching) = (draw.switch(), draw.destination(), draw.usual_match());
        if draw.chance(0.7) {
            matching.dst = Some(to.prefix.into());
        }
        let (ports, action) = (draw.any_ports(switch), self.stray_action(draw, switch, to.owner));
        [set(switch, Filter { ports, action, ..self.pattern(draw, matching) })].into()
    }

    /// Filters for a whole prefix that are bound to links: a chain, a permit, or a visit to a neighbour.
    pub(super) fn second_table(&mut self, draw: &mut Draw) -> Job {
        let (switch, to) = (draw.switch(), draw.destination());
        let dst = draw.chance(0.85).then(|| to.prefix.into());
        let matching = Match { vrf: draw.chance(0.5).then_some(to.vrf), dst, ..Match::ANY };
        let pattern = self.pattern(draw, matching);
        let Some((port, peer, far)) = draw.links(switch).choose(&mut draw.rng).cloned() else {
            return Job::new();
        };
        let only = |port: &Name| PortSet::from_iter([port]);
        let onward = Filter {
            ports: if draw.chance(0.8) { Some(only(&port)) } else { draw.any_ports(switch) },
            action: self.stray_action(draw, switch, to.owner),
            ..pattern.clone()
        };
        match draw.below(6) {
            0 => {
                let ends = draw.chance(0.5);
                self.chain(draw, &pattern, true, ends)
            }
            1 => [set(switch, Filter { action: Action::Permit, ..onward })].into(),
            2 | 3 => [set(switch, onward)].into(),
            _ => {
                let route = |port| {
                    vec![Op::SetRoute { vrf: to.vrf, dst: to.prefix, action: Action::Ports(port) }]
                };
                let (ports, action) = (Some(only(&far)), Action::Ports(only(&far)));
                let back = match draw.chance(0.7) {
                    true => set(peer, Filter { ports, action, ..pattern }),
                    false => (peer, route(only(&far))),
                };
                [set(switch, onward), back, (switch, route(only(&port)))].into()
            }
        }
    }

    /// Takes a filter that stands away, alters one thing about it, or puts a rival beside it.
    pub(super) fn tweak(&mut self, draw: &mut Draw) -> Job {
        let tables = draw.tables.iter().filter(|it| draw.network.has_switch(*it.0));
        let all = tables.flat_map(|(&id, tables)| tables.filters.values().map(move |it| (id, it)));
        let Some((switch, old)) = all.choose(&mut draw.rng) else {
            return single(draw, Draw::routine_op);
        };
        let (mut filter, owner) = (Filter::clone(old), draw.owner());
        let delete = Op::DeleteFilter { id: filter.id.clone() };
        let is_rival = draw.chance(0.4);
        if is_rival {
            filter.id = self.name(draw);
        }
        for _ in 0..1 + usize::from(is_rival) {
            match draw.below(8) {
                0 | 1 if !is_rival => return [(switch, vec![delete])].into(),
                0 | 2 => filter.priority = filter.priority.saturating_add(draw.one_of(&[-5, 1, 5])),
                3 => filter.ports = draw.any_ports(switch),
                4 => filter.matching.dport = draw.usual_match().dport,
                5 => filter.matching.dst = draw.usual_match().dst,
                6 | 7 if filter.stage == Stage::In && draw.chance(0.8) => {
                    filter.action = self.stray_action(draw, switch, owner)
                }
                _ => filter.action = draw.one_of(&[Action::Permit, Action::Deny]),
            }
        }
        let deletes = (is_rival && draw.chance(0.3)).then_some(delete);
        [(switch, deletes.into_iter().chain([Op::SetFilter(filter.into())]).collect())].into()
    }
}
