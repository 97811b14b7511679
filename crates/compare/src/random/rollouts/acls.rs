//! ACLs that a tier shares however each switch spells them, and denies that every edge port has.

use super::{Draw, Job, Rollouts, Theme, carry_out, single};
use hopcheck_model::{Action, Filter, Interval, Match, Name, Op, PortSet, Stage, SwitchId};
use rand::prelude::*;

/// What every edge port denies, or else all that it permits.
const FENCED: Interval = Interval::new(22, 23);
const SERVED: Interval = Interval::new(24, 1023);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Binding {
    Unbound,
    Links,
    Earlier,
    Later,
    Edges,
    FirstEdge,
}

/// Where one list is in force.
#[derive(Clone)]
pub(super) struct Policy {
    switches: Vec<SwitchId>,
    stage: Stage,
    binding: Binding,
    is_respelled: bool,
}

impl Draw {
    fn bound(&self, switch: SwitchId, binding: Binding) -> Option<PortSet> {
        let links = |keep: &dyn Fn(SwitchId) -> bool| {
            self.links(switch).into_iter().filter(|it| keep(it.1)).map(|it| it.0).collect()
        };
        Some(match binding {
            Binding::Unbound => return None,
            Binding::Links => links(&|_| true),
            Binding::Earlier => links(&|peer| peer < switch),
            Binding::Later => links(&|peer| peer > switch),
            Binding::Edges => self.edge_ports(switch),
            Binding::FirstEdge => self.edge_ports(switch).iter().take(1).collect(),
        })
    }

    fn binding(&mut self) -> Binding {
        use Binding::*;
        self.one_of(&[Unbound, Unbound, Unbound, Links, Links, Earlier, Later])
    }

    /// Any of the usual sets, or some ports.
    pub(super) fn any_ports(&mut self, switch: SwitchId) -> Option<PortSet> {
        let binding = if self.chance(0.2) { Binding::Edges } else { self.binding() };
        if self.chance(0.25) { Some(self.ports(switch)) } else { self.bound(switch, binding) }
    }

    fn stage(&mut self) -> Stage {
        self.one_of(&[Stage::In, Stage::In, Stage::Out])
    }

    pub(super) fn exits(&self) -> Vec<SwitchId> {
        self.switches().into_iter().filter(|&it| !self.edge_ports(it).is_empty()).collect()
    }

    /// Filters that together do what one does: its two halves, or itself over a copy that it shadows.
    pub(super) fn respell(&mut self, filter: Filter) -> Vec<Filter> {
        let Interval { first, last } = filter.matching.dport;
        let with = |id: Name, dport| Filter {
            id,
            matching: Match { dport, ..filter.matching },
            ..filter.clone()
        };
        let (own, other): (_, Name) = (filter.id.clone(), format!("{}+", filter.id).into());
        match self.below(3) {
            0 if first < last => {
                vec![with(own, Interval::only(first)), with(other, Interval::new(first + 1, last))]
            }
            1 => {
                let action = self.one_of(&[Action::Permit, Action::Deny]);
                vec![Filter { action, ..with(other, Interval::only(last)) }, filter]
            }
            _ => vec![filter],
        }
    }
}

impl Rollouts {
    pub(super) fn lay_acls(&mut self, draw: &mut Draw) {
        let mut jobs = Vec::new();
        if draw.chance(0.35) {
            let binding = draw.one_of(&[Binding::Edges, Binding::Edges, Binding::Unbound]);
            let is_respelled = draw.chance(0.3);
            let policy =
                Policy { switches: draw.exits(), stage: Stage::Out, binding, is_respelled };
            let entries: &[_] = match draw.chance(0.35) {
                true => &[(SERVED, 31, Action::Permit), (Interval::ANY_PORT, 30, Action::Deny)],
                false => &[(FENCED, 30, Action::Deny)],
            };
            for (dport, priority, action) in entries.iter().cloned() {
                let entry = (Match { dport, ..Match::ANY }, priority, action);
                jobs.push(roll_out(draw, &policy, format!("fence{priority}").into(), entry));
            }
            jobs.push(self.early_deny(draw));
            self.kinds.push(Self::early_deny);
        }
        for _ in 0..draw.one_of(&[0, 0, 1, 1, 2, 4, 8]) {
            let policy = self.new_policy(draw);
            for _ in 0..draw.one_of(&[1, 1, 2, 4]) {
                jobs.push(self.entry(draw, &policy));
            }
            // A list that is long is a zone by itself.
            for port in 0..if draw.chance(0.15) { 9 } else { 0 } {
                let matching = Match { dport: Interval::only(500 + port), ..Match::ANY };
                let id = format!("long{port}").into();
                jobs.push(roll_out(draw, &policy, id, (matching, 15, Action::Deny)));
            }
            self.policies.push(policy);
        }
        // Lists of single switches, so that a path passes more zones than a colour can name.
        let share = if self.theme == Theme::Zones { draw.one_of(&[0.0, 0.3, 0.9]) } else { 0.0 };
        for switch in draw.switches() {
            for (stage, binding) in [(Stage::In, draw.binding()), (Stage::Out, Binding::Links)] {
                let policy = Policy { switches: vec![switch], stage, binding, is_respelled: false };
                let first = 600 + 2 * draw.below(8) as u16;
                for port in first..first + if draw.chance(share) { 2 } else { 0 } {
                    let matching = Match { dport: Interval::only(port), ..Match::ANY };
                    let id = format!("own{stage:?}{port}").into();
                    jobs.push(roll_out(draw, &policy, id, (matching, 15, Action::Deny)));
                }
            }
        }
        jobs.iter().flatten().for_each(|change| _ = carry_out(draw, change));
    }

    /// Most tiers get a list that leaves no path uneven, so that a roll-out is all that can.
    pub(super) fn lay_even_acls(&mut self, draw: &mut Draw) {
        for switches in self.tiers.clone() {
            let (stage, is_respelled) = (draw.stage(), false);
            let binding = draw.one_of(&[Binding::Links, Binding::Links, Binding::Unbound]);
            let policy = Policy { switches, stage, binding, is_respelled };
            let dport = Interval::only(500 + draw.below(6) as u16);
            if draw.chance(0.6) {
                let entry = (Match { dport, ..Match::ANY }, 15, Action::Deny);
                let job = roll_out(draw, &policy, "even".into(), entry);
                job.iter().for_each(|change| _ = carry_out(draw, change));
                self.policies.push(policy);
            }
        }
    }

    fn new_policy(&self, draw: &mut Draw) -> Policy {
        let switches = match draw.below(8) {
            0 => draw.switches(),
            1 | 2 => draw.exits(),
            _ => draw.one_of(&self.tiers),
        };
        let (stage, binding, is_respelled) = (draw.stage(), draw.binding(), draw.chance(0.3));
        Policy { switches, stage, binding, is_respelled }
    }

    fn entry(&mut self, draw: &mut Draw, policy: &Policy) -> Job {
        let action = if draw.chance(0.25) { Action::Permit } else { Action::Deny };
        let mut matching = draw.usual_match();
        if matching.dport == Interval::ANY_PORT && draw.chance(0.7) {
            matching.dport = Interval::only(80);
        }
        let (id, priority) = (self.name(draw), draw.one_of(&[5, 10, 10, 20]));
        roll_out(draw, policy, id, (matching, priority, action))
    }

    /// One more entry of a list that stands, or the first of a new one.
    pub(super) fn acl(&mut self, draw: &mut Draw) -> Job {
        let known = self.policies.choose(&mut draw.rng).cloned().filter(|_| draw.chance(0.85));
        let policy = known.unwrap_or_else(|| self.new_policy(draw));
        self.entry(draw, &policy)
    }

    pub(super) fn exit_acl(&mut self, draw: &mut Draw) -> Job {
        let (stage, binding) = draw.one_of(&[
            (Stage::Out, Binding::Edges),
            (Stage::Out, Binding::FirstEdge),
            (Stage::In, Binding::Edges),
            (Stage::In, Binding::Links),
        ]);
        let switches = if draw.chance(0.7) { draw.exits() } else { draw.owners(None) };
        self.entry(draw, &Policy { switches, stage, binding, is_respelled: false })
    }

    /// Denies early what the edge ports may deny anyway, or opens one of those.
    pub(super) fn early_deny(&mut self, draw: &mut Draw) -> Job {
        let (switches, stage, binding) = (vec![draw.switch()], draw.stage(), draw.binding());
        let mut policy = Policy { switches, stage, binding, is_respelled: false };
        let (own, dport) = (draw.usual_match(), Interval::only(draw.one_of(&[22, 23])));
        let entries = match draw.below(6) {
            0 => {
                let binding = draw.one_of(&[Binding::Edges, Binding::FirstEdge]);
                policy =
                    Policy { switches: draw.owners(None), stage: Stage::Out, binding, ..policy };
                vec![(Match { dport, ..own }, 40, Action::Permit)]
            }
            1 => vec![
                (Match { dport: Interval::new(24, 81), ..own }, 12, Action::Permit),
                (Match { dport: Interval::new(22, 81), ..own }, 11, Action::Deny),
            ],
            2 => vec![
                (Match { dport: SERVED, ..Match::ANY }, 2, Action::Permit),
                (Match::ANY, 1, Action::Deny),
            ],
            _ => vec![(Match { dport, ..own }, draw.one_of(&[5, 10, 20]), Action::Deny)],
        };
        let jobs = entries.into_iter().flat_map(|entry| {
            let id = self.name(draw);
            roll_out(draw, &policy, id, entry)
        });
        jobs.collect()
    }

    pub(super) fn stray_filter(&mut self, draw: &mut Draw) -> Job {
        single(draw, |draw, switch| {
            let filter = Filter {
                id: self.name(draw),
                stage: draw.stage(),
                priority: draw.one_of(&[5, 10, 20, 40]),
                ports: draw.any_ports(switch),
                matching: draw.usual_match(),
                action: draw.one_of(&[Action::Permit, Action::Deny]),
            };
            Op::SetFilter(filter.into())
        })
    }
}

fn roll_out(draw: &mut Draw, policy: &Policy, id: Name, entry: (Match, i64, Action)) -> Job {
    let (matching, priority, action) = entry;
    let filter = Filter { id, stage: policy.stage, priority, ports: None, matching, action };
    let mut switches = policy.switches.clone();
    switches.retain(|&it| draw.network.has_switch(it));
    switches.shuffle(&mut draw.rng);
    let changes = switches.into_iter().map(|switch| {
        let own = Filter { ports: draw.bound(switch, policy.binding), ..filter.clone() };
        let all = if policy.is_respelled { draw.respell(own) } else { vec![own] };
        (switch, all.into_iter().map(|it| Op::SetFilter(it.into())).collect())
    });
    changes.collect()
}
