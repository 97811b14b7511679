//! A network that works, and jobs that an operator rolls out on it, change by change.
//!
//! The proof clears a step only where nearly everything fits, and its arguments turn on how two or three
//! exceptions combine. So each case has only a few kinds of job, whose matches come from so small a set
//! that they overlap. Jobs are interleaved, reordered, left unfinished and taken back.

mod acls;
mod flows;
mod habits;
mod routes;
mod shapes;
mod variations;

pub use variations::variation;

use super::Draw;
use crate::{Turn, Way};
use hopcheck_model::{Change, Interval, Masked, Match, Name, Op, Port, PortSet, Seq, Step};
use hopcheck_model::{SwitchId, Tables};
use rand::prelude::*;
use std::cmp::Ordering;
use std::collections::VecDeque;

/// How many turns take the place of one of the other generators'.
pub(super) const TURNS: usize = 4;

/// Changes in the order that is meant.
type Job = VecDeque<(SwitchId, Vec<Op>)>;
type MakeJob = fn(&mut Rollouts, &mut Draw) -> Job;

/// Each kind of job, with the share of the cases that have it.
const JOBS: [(MakeJob, f64); 19] = [
    (Rollouts::acl, 0.5),
    (Rollouts::exit_acl, 0.25),
    (Rollouts::early_deny, 0.3),
    (Rollouts::stray_filter, 0.3),
    (Rollouts::flow, 0.35),
    (Rollouts::flow_tree, 0.15),
    (Rollouts::follower, 0.25),
    (Rollouts::second_table, 0.3),
    (Rollouts::reroute, 0.4),
    (Rollouts::specific, 0.5),
    (Rollouts::stray_route, 0.5),
    (Rollouts::ports, 0.4),
    (Rollouts::tweak, 0.5),
    (Rollouts::blind, 0.1),
    (Rollouts::respelling, 0.25),
    (Rollouts::pick_ports, 0.3),
    (Rollouts::pin_to_edge_ports, 0.2),
    (Rollouts::hand_to_a_neighbour, 0.15),
    (Rollouts::detour, 0.2),
];

/// What a case is about. One with a theme has that theme's jobs, and few others.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Theme {
    #[default]
    Any,
    Zones,
    Flows,
    Ends,
    Prefixes,
    HalfRolledAcls,
    Aggregates,
    Anycast,
    SharedPermit,
    Detours,
    Firewalls,
    Handovers,
}

impl Theme {
    fn jobs(self) -> Vec<MakeJob> {
        use Rollouts as R;
        match self {
            Self::Any => vec![R::stray_route],
            Self::Zones => vec![R::acl, R::reroute, R::specific, R::stray_route, R::stray_route],
            Self::Flows => vec![R::flow, R::flow_tree, R::repoint, R::repoint, R::tweak],
            Self::Ends => vec![R::aggregate, R::specific, R::stray_end, R::stray_end, R::exit_acl],
            Self::HalfRolledAcls => vec![R::acl, R::acl, R::acl, R::pick_ports, R::pick_ports],
            Self::Aggregates => vec![R::acl, R::stray_route, R::stray_end, R::pin_to_edge_ports],
            Self::Anycast => vec![R::pin_to_edge_ports, R::exit_acl, R::reroute, R::stray_route],
            Self::SharedPermit => vec![R::flow, R::follower, R::tweak, R::tweak, R::repoint],
            Self::Detours => vec![R::detour, R::detour, R::tweak, R::pick_ports, R::stray_route],
            Self::Firewalls => vec![R::tweak, R::ports, R::stray_filter, R::stray_route],
            Self::Handovers => vec![R::hand_to_a_neighbour, R::stray_filter, R::acl, R::reroute],
            Self::Prefixes => {
                vec![R::specific, R::follower, R::flow, R::stray_route, R::stray_route, R::ports]
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Rollouts {
    theme: Theme,
    kinds: Vec<MakeJob>,
    /// Switches that lie on parallel paths.
    tiers: Vec<Vec<SwitchId>>,
    policies: Vec<acls::Policy>,
    /// The share of routes that use a group, and that of owners that deliver without an edge port.
    grouping: f64,
    delivering: f64,
    /// The share of jobs that are shuffled, and that of changes that are left out.
    sloppiness: f64,
    /// How many turns of a hundred are dry runs.
    dry_runs: usize,
    /// Those under way, each with what would take back its changes so far. That of a retreat isn't kept.
    open: Vec<(Job, Option<Job>)>,
    retreats: Vec<Job>,
    names: usize,
}

impl Rollouts {
    /// Also lays the base.
    pub(super) fn new(draw: &mut Draw) -> Self {
        (draw.chaos, draw.has_few_u_turns) = (0.0, draw.has_few_u_turns || draw.chance(0.15));
        use Theme::*;
        let theme = match draw.chance(0.4) {
            true => draw.one_of(&[Any, Any, Zones, Flows, Ends, Prefixes]),
            false if draw.chance(0.25) => HalfRolledAcls,
            false => {
                draw.one_of(&[Aggregates, Anycast, SharedPermit, Detours, Firewalls, Handovers])
            }
        };
        let (mut kinds, others) = (theme.jobs(), if theme == Any { 1.0 } else { 0.25 });
        kinds.extend(JOBS.into_iter().filter(|it| draw.chance(it.1 * others)).map(|it| it.0));
        let mut own = Self {
            theme,
            kinds,
            tiers: draw.shape(),
            grouping: draw.one_of(&[0.0, 0.3, 0.9]),
            delivering: draw.one_of(&[0.0, 0.0, 0.1, 0.6]),
            sloppiness: draw.one_of(&[0.0, 0.05, 0.2]),
            dry_runs: 40,
            ..Self::default()
        };
        own.lay_routes(draw);
        match theme {
            HalfRolledAcls | Aggregates => own.lay_even_acls(draw),
            _ if matches!(theme, Any | Zones) || draw.chance(0.3) => own.lay_acls(draw),
            _ if draw.chance(0.3) => own.lay_even_acls(draw),
            _ => {}
        }
        match theme {
            Aggregates => own.lay_aggregate(draw),
            SharedPermit => own.lay_shared_permit(draw),
            Firewalls => own.lay_firewalls(draw),
            _ => {}
        }
        if draw.rewriting {
            draw.lay_overlay();
            own.kinds.push(|_, draw| single(draw, Draw::overlay_op));
        }
        for _ in 0..draw.one_of(&[0, 2, 4, 10]) {
            let (mut job, mut retreat) = (own.job(draw), Job::new());
            while let Some(change) = job.pop_front() {
                retreat.push_front(carry_out(draw, &change));
            }
            own.retreats.push(retreat);
        }
        own
    }

    fn job(&mut self, draw: &mut Draw) -> Job {
        let job = draw.one_of(&self.kinds)(self, draw);
        self.spoil(draw, job)
    }

    fn spoil(&self, draw: &mut Draw, mut job: Job) -> Job {
        if draw.chance(self.sloppiness * 2.0) {
            job.make_contiguous().shuffle(&mut draw.rng);
        }
        job.retain(|_| !draw.chance(self.sloppiness / 2.0));
        job
    }

    pub(super) fn turn(&mut self, draw: &mut Draw, editing: bool) -> Turn {
        let way = match draw.below(100).cmp(&self.dry_runs) {
            Ordering::Less => Way::DryRun,
            Ordering::Equal => Way::Audit,
            Ordering::Greater => Way::Judge,
        };
        let kept = (way == Way::DryRun)
            .then(|| (draw.network.clone(), draw.tables.clone(), draw.destinations.clone()));
        let mut step = Step::default();
        if editing && draw.chance(if way == Way::DryRun { 0.2 } else { 0.06 }) {
            let edit = |draw: &mut Draw| if draw.chance(0.5) { draw.cable() } else { draw.edit() };
            step.edits = draw.several(1, 2, edit).into_iter().flatten().collect();
        }
        if step.edits.is_empty() || draw.chance(0.3) {
            let count = draw.one_of(&[1, 1, 1, 1, 1, 1, 1, 2, 3, 20]);
            let changes = match way {
                Way::DryRun => self.proposal(draw, count),
                _ => self.progress(draw, count),
            };
            step.changes = changes.into_iter().map(|it| Change::new(it.0, Seq(0), it.1)).collect();
        }
        if let Some(change) = step.changes.first_mut().filter(|_| draw.chance(0.15)) {
            change.expect = draw.expectations();
        }
        if let Some(kept) = kept {
            (draw.network, draw.tables, draw.destinations) = kept;
        }
        Turn { way, step }
    }

    /// Some changes of a new job, or of a retreat, out of their turn.
    fn proposal(&mut self, draw: &mut Draw, count: usize) -> Job {
        let mut job = match self.retreats.choose(&mut draw.rng) {
            Some(retreat) if draw.chance(0.25) => retreat.clone(),
            _ => self.job(draw),
        };
        job.retain(|change| fits(draw, change));
        job.make_contiguous().shuffle(&mut draw.rng);
        job.truncate(count);
        job
    }

    /// The next changes of one job, or of two.
    fn progress(&mut self, draw: &mut Draw, count: usize) -> Job {
        if self.open.is_empty() || self.open.len() < 3 && draw.chance(0.15) {
            let next = if draw.below(self.retreats.len() + 3) >= 3 {
                let place = draw.below(self.retreats.len()).max(draw.below(self.retreats.len()));
                let retreat = self.retreats.remove(place);
                (self.spoil(draw, retreat), None)
            } else {
                (self.job(draw), Some(Job::new()))
            };
            self.open.push(next);
        }
        let place = draw.below(self.open.len());
        let (job, retreat) = &mut self.open[place];
        job.retain(|change| fits(draw, change));
        let mut changes: Job = job.drain(..count.min(job.len())).collect();
        for change in &changes {
            let back = carry_out(draw, change);
            retreat.iter_mut().for_each(|retreat| retreat.push_front(back.clone()));
        }
        if job.is_empty() {
            self.retreats.extend(self.open.remove(place).1);
        }
        if draw.chance(if changes.is_empty() { 0.9 } else { 0.08 }) {
            changes.append(&mut self.progress(draw, 1));
        }
        changes
    }

    fn blind(&mut self, draw: &mut Draw) -> Job {
        single(draw, Draw::blind_op)
    }

    /// Names come round again, so that filters replace each other, and ties go either way.
    fn name(&mut self, draw: &mut Draw) -> Name {
        self.names += 1;
        format!("{}{}", draw.one_of(&["a", "m", "z"]), self.names % 12).into()
    }
}

fn single(draw: &mut Draw, op: impl FnOnce(&mut Draw, SwitchId) -> Op) -> Job {
    let switch = draw.switch();
    [(switch, vec![op(draw, switch)])].into()
}

/// Whether edits have left all that a change names.
fn fits(draw: &Draw, (switch, ops): &(SwitchId, Vec<Op>)) -> bool {
    draw.network.has_switch(*switch) && draw.fit(ops)
}

/// Returns what would take the change back.
fn carry_out(draw: &mut Draw, (switch, ops): &(SwitchId, Vec<Op>)) -> (SwitchId, Vec<Op>) {
    let tables: &mut Tables = draw.tables.entry(*switch).or_default();
    let before = tables.clone();
    ops.iter().for_each(|op| tables.apply(op));
    (*switch, tables.ops_to_reach(&before))
}

impl Draw {
    /// Each link's port, with the switch and the port at its far end.
    pub(super) fn links(&self, switch: SwitchId) -> Vec<(Name, SwitchId, Name)> {
        let ports = self.network.switch(switch).ports.iter();
        let links = ports.filter_map(|(name, port)| match port {
            Port::Link { peer, peer_port } => Some((name.clone(), *peer, peer_port.clone())),
            Port::Edge => None,
        });
        links.collect()
    }

    pub(super) fn edge_ports(&self, switch: SwitchId) -> PortSet {
        self.network.switch(switch).edge_ports().collect()
    }

    /// One of few, so that most pairs overlap.
    fn usual_match(&mut self) -> Match {
        if !self.matches.is_empty() && self.chance(0.3) {
            let place = self.matches.len() - 1 - self.below(self.matches.len().min(6));
            return self.matches[place];
        }
        let destination = self.destination();
        let (dst, family) = (destination.prefix, destination.prefix.family());
        let (first, last) =
            self.one_of(&[(22, 22), (23, 23), (22, 23), (80, 80), (81, 81), (23, 81), (80, 81)]);
        let matching = Match {
            vrf: self.chance(0.15).then_some(destination.vrf),
            dst: match self.below(20) {
                0..7 => None,
                7 => Some(Masked::new(family, dst.bits(), dst.mask() | 1 << 96)),
                8..10 => Some(self.inside(dst).into()),
                _ => Some(dst.into()),
            },
            dport: if self.chance(0.75) { Interval::new(first, last) } else { Interval::ANY_PORT },
            proto: if self.chance(0.15) { Interval::only(6) } else { Interval::ANY_PROTO },
            ..Match::ANY
        };
        self.matches.push(matching);
        matching
    }
}
