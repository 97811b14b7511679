//! Variations of a given case.
//!
//! A case that once failed has what an argument of the engine needs, and little else. Random networks take
//! millions of steps to come there. So a variation keeps the case's network and steps, and mixes in a few
//! jobs that are drawn from its own prefixes, matches and rules.

use super::{JOBS, Job, MakeJob, Rollouts, carry_out, fits, single};
use crate::random::{Destination, Draw, Features, number_changes};
use crate::{Case, Turn, Way};
use hopcheck_model::{Action, Edit, Family, Filter, Op, Prefix, SwitchId, VrfId};
use rand::prelude::*;

/// Earlier steps go into the base, so that variations of variations stay short.
const MOST_KEPT_TURNS: usize = 12;
const NEW_TURNS: usize = 24;

pub fn variation(case: &Case, seed: u64) -> Case {
    let mut draw = Draw::around(case, seed);
    let mut jobs = Rollouts::around(&mut draw);
    let editing = draw.chance(0.2);

    let folded = if draw.chance(0.4) { draw.below(case.turns.len() + 1) } else { 0 };
    let (past, kept) =
        case.turns.split_at(folded.max(case.turns.len().saturating_sub(MOST_KEPT_TURNS)));
    past.iter().for_each(|turn| _ = draw.replay(turn.clone()));
    for _ in 0..draw.one_of(&[0, 0, 0, 1, 2]) {
        match draw.below(3) {
            0 => draw.add_a_twin(),
            1 => drop(draw.cable()),
            _ => drop(draw.edit()),
        }
    }
    for _ in 0..draw.one_of(&[0, 0, 0, 0, 1, 2]) {
        draw.add_like_prefixes();
    }
    for _ in 0..draw.one_of(&[0, 0, 1, 1, 2, 4]) {
        jobs.job(&mut draw).iter().for_each(|change| _ = carry_out(&mut draw, change));
    }
    let (network, base) = (draw.network.clone().into(), draw.as_base());

    let mut turns = Vec::new();
    for Turn { step, .. } in kept {
        if draw.chance(0.15) {
            turns.push(jobs.turn(&mut draw, editing));
        }
        let way = if draw.chance(0.15) { Way::DryRun } else { Way::Judge };
        turns.push(draw.replay(Turn { way, step: step.clone() }));
    }
    turns.extend((0..NEW_TURNS).map(|_| jobs.turn(&mut draw, editing)));
    number_changes(&mut turns);
    let intents = if draw.chance(0.1) { draw.intents() } else { Vec::new() };
    let cuts = draw.several(1, 3, Draw::cut);
    Case { network, base, intents, turns, cuts, low_thresholds: draw.rng.random() }
}

impl Draw {
    fn around(case: &Case, seed: u64) -> Self {
        let mut draw = Self::new(SeedableRng::seed_from_u64(seed), seed, Features::default());
        draw.network = (*case.network).clone();
        (draw.chaos, draw.rewriting) = (0.0, false);
        for line in &case.base {
            line.ops.iter().for_each(|op| draw.install(line.switch, op));
        }
        let steps = case.turns.iter().flat_map(|turn| turn.step.ops());
        let base = case.base.iter().flat_map(|it| it.ops.iter().map(|op| (it.switch, op)));
        base.chain(steps).for_each(|(switch, op)| draw.learn(switch, op));
        if draw.destinations.iter().all(|it| it.vrf != VrfId(0)) {
            let (prefix, owner) = (Prefix::all(Family::V4), draw.owner());
            draw.destinations.push(Destination { vrf: VrfId(0), prefix, owner });
        }
        draw.destinations.sort_by_key(|it| (it.vrf, it.prefix.length()));
        draw.rewriting |= draw.chance(0.05);
        draw
    }

    /// Adds a rule's prefix or match to those that are drawn from.
    fn learn(&mut self, switch: SwitchId, op: &Op) {
        self.rewriting |= op.rewrite().is_some();
        match *op {
            Op::SetFilter(ref filter) if !self.matches.contains(&filter.matching) => {
                let place = self.below(self.matches.len() + 1);
                self.matches.insert(place, filter.matching);
            }
            Op::SetRoute { vrf, dst: prefix, ref action } if self.network.has_switch(switch) => {
                let edges = self.edge_ports(switch);
                let is_exit = match action {
                    Action::Ports(ports) => ports.iter().any(|it| edges.contains(it)),
                    action => *action == Action::Deliver,
                };
                match self.destinations.iter_mut().find(|it| (it.vrf, it.prefix) == (vrf, prefix)) {
                    Some(known) if is_exit => known.owner = switch,
                    Some(_) => {}
                    None => self.destinations.push(Destination { vrf, prefix, owner: switch }),
                }
            }
            _ => {}
        }
    }

    /// Carries out as much of a turn as still fits the network, and returns that.
    fn replay(&mut self, mut turn: Turn) -> Turn {
        let kept = (turn.way == Way::DryRun).then(|| (self.network.clone(), self.tables.clone()));
        turn.step.edits.retain(|edit| {
            let is_last = matches!(edit, Edit::RemoveSwitch(_)) && self.switches().len() == 1;
            !is_last && self.network.apply(edit).is_ok()
        });
        turn.step.changes.retain(|it| fits(self, &(it.switch, it.ops.clone())));
        turn.step.intents = None;
        turn.step.ops().for_each(|(switch, op)| self.install(switch, op));
        if let Some(kept) = kept {
            (self.network, self.tables) = kept;
        }
        turn
    }

    /// Adds a switch that has another's neighbours and rules, and so is a parallel path.
    fn add_a_twin(&mut self) {
        let first = self.switch();
        let twin =
            self.add_switch(self.network.switch(first).transit, self.edge_ports(first).len());
        self.links(first).into_iter().for_each(|(_, peer, _)| self.link(twin, peer));
        let tables = self.tables.entry(first).or_default().clone();
        self.tables.insert(twin, tables);
    }

    /// Gives a few prefixes, inside one or beside it, nearly the routes that it has. The engine clears
    /// such classes together, and must notice where they differ.
    fn add_like_prefixes(&mut self) {
        let model @ Destination { vrf, prefix, .. } = self.destination();
        let length = prefix.length().saturating_sub(self.one_of(&[0, 0, 2]));
        let around = Prefix::new(prefix.family(), prefix.bits(), length);
        let (mut switches, share) = (self.switches(), self.one_of(&[0.3, 0.7, 0.7, 1.0]));
        switches.retain(|_| self.chance(share));
        for dst in self.several(2, 4, |draw| draw.inside(around)) {
            for &switch in &switches {
                let route = self.tables.entry(switch).or_default().routes.get(&(vrf, prefix));
                if let Some(action) = route.cloned().filter(|_| self.chance(0.95)) {
                    self.install(switch, &Op::SetRoute { vrf, dst, action });
                }
            }
            self.destinations.push(Destination { prefix: dst, ..model });
        }
    }

    /// A rule that stands, with its switch.
    fn standing_rule(&mut self) -> Option<(SwitchId, Op)> {
        let switch = self.switch();
        let ops = self.tables.entry(switch).or_default().to_ops();
        let op = ops.choose(&mut self.rng)?.clone();
        self.fit(std::slice::from_ref(&op)).then_some((switch, op))
    }
}

impl Rollouts {
    fn around(draw: &mut Draw) -> Self {
        let mut kinds: Vec<MakeJob> = vec![Self::stray_route];
        let near: [MakeJob; 6] =
            [Self::copy, Self::withdraw, Self::fork, Self::stray_end, Self::tweak, Self::repoint];
        kinds.extend(near.into_iter().filter(|_| draw.chance(0.6)));
        kinds.extend(JOBS.into_iter().filter(|it| draw.chance(it.1 / 2.0)).map(|it| it.0));
        if draw.rewriting {
            kinds.extend([Self::blind as MakeJob; 2]);
        }
        // Switches that have a filter of one name are likely to share an ACL.
        let mut tiers = vec![draw.switches()];
        for id in draw.tables.values().flat_map(|it| it.filters.keys()) {
            let sharing = draw.tables.iter().filter(|it| it.1.filters.contains_key(id));
            tiers.push(sharing.map(|it| *it.0).collect());
        }
        let dry_runs = draw.one_of(&[40, 70, 90]);
        Self { kinds, tiers, dry_runs, grouping: 0.1, delivering: 0.1, ..Self::default() }
    }

    /// A route's action for another prefix, or a filter for another switch.
    fn copy(&mut self, draw: &mut Draw) -> Job {
        let (switch, op) = match draw.standing_rule() {
            Some((switch, Op::SetRoute { vrf, dst, action })) => {
                let dst =
                    if draw.chance(0.3) { draw.inside(dst) } else { draw.destination().prefix };
                (switch, Op::SetRoute { vrf, dst, action })
            }
            Some((_, Op::SetFilter(filter))) => {
                let switch = draw.switch();
                let ports =
                    if draw.chance(0.5) { filter.ports.clone() } else { draw.any_ports(switch) };
                (switch, Op::SetFilter(Filter { ports, ..Filter::clone(&filter) }.into()))
            }
            _ => return self.stray_route(draw),
        };
        [(switch, vec![op])].into()
    }

    fn withdraw(&mut self, draw: &mut Draw) -> Job {
        let (switch, op) = match draw.standing_rule() {
            Some((switch, Op::SetRoute { vrf, dst, .. })) => (switch, Op::DeleteRoute { vrf, dst }),
            Some((switch, Op::SetFilter(it))) => (switch, Op::DeleteFilter { id: it.id.clone() }),
            _ => return self.ports(draw),
        };
        [(switch, vec![op])].into()
    }

    /// A route gains a next hop.
    fn fork(&mut self, draw: &mut Draw) -> Job {
        single(draw, |draw, switch| {
            let Destination { vrf, prefix: dst, .. } = draw.destination();
            let mut ports = vec![draw.port(switch)];
            let routes = draw.tables.entry(switch).or_default().routes.iter();
            let around = routes.filter(|it| it.0.0 == vrf && it.0.1.covers(dst));
            if let Some((_, Action::Ports(old))) = around.max_by_key(|it| it.0.1.length()) {
                ports.extend(old.iter().map(Into::into));
            }
            Op::SetRoute { vrf, dst, action: Action::Ports(ports.into_iter().collect()) }
        })
    }
}
