//! What operators do, and the proof has a shortcut for. Other jobs seldom set the scene for one by chance.

use super::flows::set;
use super::{Draw, Job, Rollouts, carry_out, single};
use crate::random::Destination;
use hopcheck_model::{Action, Filter, Match, Name, Op, PortSet, Stage};
use rand::prelude::*;

impl Rollouts {
    /// A permit that nearly every switch has, above some flows and below others.
    pub(super) fn lay_shared_permit(&mut self, draw: &mut Draw) {
        let matching = draw.usual_match();
        let permit = Filter { id: "shared".into(), priority: 11, ..self.pattern(draw, matching) };
        for switch in draw.switches() {
            if draw.chance(0.97) {
                carry_out(draw, &set(switch, permit.clone()));
            }
        }
        self.flow(draw).iter().for_each(|change| _ = carry_out(draw, change));
    }

    /// What enters by an edge port first goes round a cable, as through a firewall.
    pub(super) fn lay_firewalls(&mut self, draw: &mut Draw) {
        for switch in draw.exits() {
            draw.link(switch, switch);
            let cable = draw.links(switch).into_iter().find(|it| it.1 == switch);
            let (near, _, far) = cable.expect("it was just added");
            let (action, mut ops) = self.hop(draw, &(switch, vec![near]));
            let (ports, pattern) = (Some(draw.edge_ports(switch)), self.pattern(draw, Match::ANY));
            let divert = Filter { id: "divert".into(), priority: 0, ports, action, ..pattern };
            let (ports, matching) = (Some(PortSet::from_iter([far])), draw.usual_match());
            let deny = Filter { ports, action: Action::Deny, ..self.pattern(draw, matching) };
            ops.extend([divert, deny].map(|it| Op::SetFilter(it.into())));
            carry_out(draw, &(switch, ops));
        }
    }

    /// An aggregate that one tier drops, and longer prefixes that only the switches beyond it know.
    pub(super) fn lay_aggregate(&mut self, draw: &mut Draw) {
        let (root, aggregators) = (draw.destinations[0], draw.one_of(&self.tiers));
        let tree = draw.tree(&aggregators, false);
        let mut job = self.along(draw, root, tree);
        let null = Op::SetRoute { vrf: root.vrf, dst: root.prefix, action: Action::Discard };
        job.extend(aggregators.iter().map(|&it| (it, vec![null.clone()])));
        for _ in 0..2 {
            let owners = draw.owners(None);
            let own = Destination { prefix: draw.inside(root.prefix), owner: owners[0], ..root };
            draw.destinations.insert(1, own);
            let tree = draw.tree(&owners, false);
            for &from in &aggregators {
                let tree = super::routes::downstream(draw, tree.clone(), from);
                job.extend(self.along(draw, own, tree));
            }
        }
        job.iter().for_each(|change| _ = carry_out(draw, change));
    }

    /// A filter is written otherwise, under its own name or a new one.
    pub(super) fn respelling(&mut self, draw: &mut Draw) -> Job {
        let switch = draw.switch();
        let filters = draw.tables.entry(switch).or_default().filters.values();
        let Some(old) = filters.choose(&mut draw.rng).cloned() else { return self.tweak(draw) };
        let id = if draw.chance(0.6) { self.name(draw) } else { old.id.clone() };
        let priority = old.priority.saturating_add(draw.one_of(&[0, 0, 0, 1, -6]));
        let new = draw.respell(Filter { id, priority, ..Filter::clone(&old) });
        let mut ops = vec![Op::DeleteFilter { id: old.id.clone() }];
        ops.extend(new.into_iter().map(|it| Op::SetFilter(it.into())));
        [(switch, ops)].into()
    }

    /// A route, or a longer one, picks among the ports that would do.
    pub(super) fn pick_ports(&mut self, draw: &mut Draw) -> Job {
        single(draw, |draw, switch| {
            let Destination { vrf, prefix, owner } = draw.destination();
            let branch = draw.tree(&[owner], false).into_iter().find(|it| it.0 == switch);
            let action = match branch.filter(|it| !it.1.is_empty()) {
                Some((_, ports)) => Action::Ports(draw.some_of(&ports)),
                None => self.exit(draw, switch),
            };
            let dst = if draw.chance(0.3) { draw.inside(prefix) } else { prefix };
            Op::SetRoute { vrf, dst, action }
        })
    }

    /// A prefix leaves by some edge ports of one switch, which may deliver the one around it too.
    pub(super) fn pin_to_edge_ports(&mut self, draw: &mut Draw) -> Job {
        let mut own = draw.destination();
        if draw.chance(0.5) && draw.destinations.len() < 12 {
            own.prefix = draw.inside(own.prefix);
            draw.destinations.push(own);
        }
        let is_at_home = draw.chance(0.5) && draw.network.has_switch(own.owner);
        let switch = if is_at_home { own.owner } else { draw.owners(None)[0] };
        let edges = Vec::from_iter(draw.edge_ports(switch).iter().map(Name::from));
        let action = Action::Ports(draw.some_of(&edges));
        [(switch, vec![Op::SetRoute { vrf: own.vrf, dst: own.prefix, action }])].into()
    }

    /// Some of what enters by edge ports goes to one neighbour.
    pub(super) fn hand_to_a_neighbour(&mut self, draw: &mut Draw) -> Job {
        let (switch, matching) = (draw.owners(None)[0], draw.usual_match());
        let branch = (switch, vec![draw.port(switch)]);
        let ((action, mut ops), ports) = (self.hop(draw, &branch), Some(draw.edge_ports(switch)));
        let filter = Filter { stage: Stage::In, ports, action, ..self.pattern(draw, matching) };
        ops.push(Op::SetFilter(filter.into()));
        [(switch, ops)].into()
    }

    /// Filters carry some packets a few hops, and leave them to the routes there.
    pub(super) fn detour(&mut self, draw: &mut Draw) -> Job {
        let (dst, is_bound) = (Some(draw.destination().prefix.into()), draw.chance(0.6));
        let matching = Match { vrf: Some(draw.destinations[0].vrf), dst, ..draw.usual_match() };
        let pattern = self.pattern(draw, matching);
        self.chain(draw, &pattern, is_bound, false)
    }
}
