//! The changes that are recorded for a switch with an agent, and that the agent has yet to see installed.
//!
//! Such a switch's record is its router's tables, plus at most one pending value for each [`Key`]. So
//! the agent never has to guess which of several steps the router has come to. The gate keeps that true:
//!
//! - It writes no key that is pending.
//! - It takes a `seq` only while the agent is quiet, so only a lone report can want the same one.
//! - It refuses what a router has no name for.
//!
//! What an agent says stays true however late it comes, so only the highest `seq`s are kept. Nothing
//! is stored: a new leader takes all that it inherits to be pending.

use std::collections::VecDeque;

use foldhash::HashMap;
use hopcheck_model::json::Malformed;
use hopcheck_model::{
    Action, Change, Judgement, Name, Network, Op, Outline, PortSet, Position, Prefix, Reason, Seq,
    Step, SwitchId, Verdict, VrfId, Written,
};
use hopcheck_order::{Progress, Sequencer};

use crate::agents::Agents;
use crate::candidate::Candidate;
use crate::installs::{INSTALL_WITHIN_US, Installs};
use crate::queue::Awaited;
use crate::shuts::{End, LinkChange, Shuts};
use crate::{Gate, Moment, View};

/// How long a candidate waits for an agent.
pub(crate) const PATIENCE_US: u64 = 1_000_000;
const SILENCE_US: u64 = 5_000_000;
/// With more pending than this, a switch's overdue changes are dropped, as its agent may be gone.
const MOST_CHANGES: usize = 100_000;

/// What a router installs as a whole.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Key {
    Route(VrfId, Prefix),
    Port(Name),
    /// All of them, since they are worked out together, with their premises and unmodelled rules.
    Filters,
    /// For a `clear`, and for changes that this leader hasn't seen.
    Everything,
}

#[derive(Default)]
pub struct Pending {
    routers: HashMap<SwitchId, Router>,
    shuts: Shuts,
    /// The last position that an earlier leader gave out.
    inherited: Position,
}

/// A switch that has had an agent.
#[derive(Default)]
struct Router {
    /// The highest `seq` after which the agent has promised to send one report alone.
    quiet_at: Option<Seq>,
    /// The highest `seq` that may be one of its reports.
    busy_at: Seq,
    /// The highest that may be another's.
    last_foreign: Seq,
    /// In `seq` order.
    changes: VecDeque<PendingChange>,
    /// The last of those that writes each key.
    keys: HashMap<Key, Seq>,
    last_gated: Seq,
    last_gated_us: u64,
}

struct PendingChange {
    seq: Seq,
    /// In Unix time.
    since_us: u64,
    keys: Vec<Key>,
    /// The ports of its routes that have several.
    multipaths: Vec<PortSet>,
}

/// Why a step can't be placed just now.
pub struct Delay {
    switch: SwitchId,
    cause: Cause,
}

enum Cause {
    Busy,
    /// This change writes one of its keys, or is the last of those that this leader hasn't seen.
    Rewrites(Seq),
    /// It shuts the link at this port, which a multipath route of that change uses. Whether the
    /// router will leave a dead port out depends on how the route is installed.
    Shuts(Name, Seq),
    /// It opens the link at this port, whose agent has yet to see that it was shut.
    Reopens(Name),
}

impl Key {
    /// A local prefix or an owned subnet is only declared, so nothing has to install it.
    fn of(op: &Op) -> Option<Self> {
        Some(match op.written() {
            Some(Written::Route(vrf, dst)) => Self::Route(vrf, dst),
            Some(Written::Port(port)) => Self::Port(port.clone()),
            Some(Written::Local(_) | Written::Owned(_)) => return None,
            Some(_) => Self::Filters,
            None => Self::Everything,
        })
    }
}

impl PendingChange {
    fn is_overdue(&self, now_us: u64) -> bool {
        self.since_us + INSTALL_WITHIN_US <= now_us
    }
}

impl Router {
    /// For one whose changes up to `seq` this leader hasn't seen.
    fn unseen_through(seq: Seq, since_us: u64) -> Self {
        let mut router = Self { busy_at: seq, ..Self::default() };
        let (keys, multipaths) = (vec![Key::Everything], Vec::new());
        router.push(PendingChange { seq, since_us, keys, multipaths });
        router
    }

    fn add(&mut self, change: &Change, now_us: u64) {
        if self.changes.len() >= MOST_CHANGES {
            self.end_while(|it| it.is_overdue(now_us));
        }
        let keys = change.ops.iter().filter_map(Key::of).collect();
        let multipaths = change.ops.iter().filter_map(multipath_of).cloned().collect();
        self.push(PendingChange { seq: change.seq, since_us: now_us, keys, multipaths });
    }

    fn push(&mut self, change: PendingChange) {
        self.last_foreign = change.seq;
        self.keys.extend(change.keys.iter().map(|key| (key.clone(), change.seq)));
        self.changes.push_back(change);
    }

    fn end_while(&mut self, has_ended: impl Fn(&PendingChange) -> bool) {
        while let Some(change) = self.changes.pop_front_if(|it| has_ended(it)) {
            for key in change.keys {
                if self.keys.get(&key) == Some(&change.seq) {
                    self.keys.remove(&key);
                }
            }
        }
    }

    /// Whether one of `changes` still counts. Only time ends it where no agent will confirm it.
    fn awaits<T>(&self, seq: Seq, switch: SwitchId, view: &View<T>) -> bool {
        let change = &self.changes[self.changes.partition_point(|it| it.seq < seq)];
        view.sequencer.reports_progress(switch) || !change.is_overdue(view.now_us)
    }

    fn is_quiet(&self, placed: Seq, received: Seq) -> bool {
        let is_promised = self.quiet_at.is_some_and(|it| self.busy_at <= it && it <= placed);
        received == placed && is_promised
    }

    fn writer_of(&self, key: &Key) -> Option<Seq> {
        self.keys.get(key).max(self.keys.get(&Key::Everything)).copied()
    }

    fn multipath_by(&self, port: &str) -> Option<Seq> {
        let uses_it = |it: &&PendingChange| it.multipaths.iter().any(|it| it.contains(port));
        self.changes.iter().rfind(uses_it).map(|it| it.seq).max(self.writer_of(&Key::Everything))
    }
}

impl Pending {
    pub fn new<T>(agents: &Agents, sequencer: &Sequencer<T>, now_us: u64) -> Self {
        let inherit = |switch| {
            let seq = sequencer.placed_seq(switch);
            let is_claim = agents.owners.latest_claim(switch, sequencer) == Some(seq);
            (switch, Router::unseen_through(seq, if is_claim { 0 } else { now_us }))
        };
        Self {
            routers: agents.switches().map(inherit).collect(),
            shuts: Shuts::default(),
            inherited: sequencer.position(),
        }
    }

    /// Whether [`Self::handle_placed`] needs this change.
    pub fn concerns(&self, outline: &Outline) -> bool {
        outline.time_us.is_none() && self.routers.contains_key(&outline.switch)
    }

    /// Like [`Self::handle_placed`], for a change that it doesn't [concern](Self::concerns).
    pub fn handle_outline(&mut self, outline: &Outline) {
        if let Some(router) =
            self.routers.get_mut(&outline.switch).filter(|it| it.last_gated < outline.seq)
        {
            router.busy_at = router.busy_at.max(outline.seq);
        }
    }

    pub(crate) fn has_any(&self) -> bool {
        !self.routers.is_empty()
    }

    /// Whether an agent will tell what has become of the switch's changes.
    pub(crate) fn confirms<T>(&self, switch: SwitchId, view: &View<T>) -> bool {
        self.may_confirm(switch, view) && view.sequencer.reports_progress(switch)
    }

    /// The same, or it will once it runs again.
    pub(crate) fn may_confirm<T>(&self, switch: SwitchId, view: &View<T>) -> bool {
        self.router(switch, view).is_some()
    }

    /// Says whether the progress counts. An agent's doesn't if it may rest on a report whose `seq` another
    /// change has taken, since it would vouch for a record that lacks that report.
    pub fn admit<T>(&mut self, report: &Progress, sequencer: &Sequencer<T>) -> bool {
        // An agent's first makes its switch a source.
        if report.installed.is_none()
            || report.is_quiet
            || !sequencer.reports_progress(report.switch)
        {
            return true;
        }
        let Some(router) = self.routers.get_mut(&report.switch) else { return true };
        router.busy_at = router.busy_at.max(report.last_seq);
        report.last_seq > router.last_foreign
    }

    /// Whether the switch's agent may have a report on its way that others follow.
    /// One that has long been silent has none, and resyncs when it is back.
    pub(crate) fn is_amid_a_burst<T>(&self, switch: SwitchId, view: &View<T>) -> bool {
        let since_us = view.sequencer.reached_us().saturating_sub(SILENCE_US);
        self.is_busy(switch, view)
            && view.sequencer.reporting_after(since_us).any(|it| it == switch)
    }

    fn is_busy<T>(&self, switch: SwitchId, view: &View<T>) -> bool {
        let sequencer = view.sequencer;
        let is_quiet =
            |it: &Router| it.is_quiet(sequencer.placed_seq(switch), sequencer.received_seq(switch));
        sequencer.reports_progress(switch) && !self.router(switch, view).is_none_or(is_quiet)
    }

    /// Returns the `seq` up to which the report confirms the switch's changes.
    pub(crate) fn handle_progress<T>(
        &mut self,
        report: &Progress,
        sequencer: &Sequencer<T>,
    ) -> Option<Seq> {
        let router = self.routers.get_mut(&report.switch).filter(|_| !report.sign_off)?;
        let installed = report.installed?;
        match report.is_quiet {
            true => router.quiet_at = router.quiet_at.max(Some(report.last_seq)),
            false => router.busy_at = router.busy_at.max(report.last_seq),
        }
        // It may have overtaken the report that says what the router has in place of a pending value.
        if report.last_seq > sequencer.placed_seq(report.switch) {
            return None;
        }
        router.end_while(|it| it.seq <= installed);
        Some(installed)
    }

    /// Call this for every step that gets a position. An undo and an untimed report are pending like
    /// a gated change.
    pub fn handle_placed(&mut self, step: &Step, network: &Network, now_us: u64) {
        for change in &step.changes {
            if change.is_an_agents_resync() {
                let first = || Router::unseen_through(change.seq, 0);
                let router = self.routers.entry(change.switch).or_insert_with(first);
                // An earlier agent may have counted reports that it never sent.
                (router.quiet_at, router.busy_at) = (None, change.seq);
                router.last_foreign = Seq(change.seq.0 - 1);
            }
            match self.routers.get_mut(&change.switch) {
                Some(router) if change.seq <= router.last_gated => {}
                Some(router) if change.time_us.is_some() => {
                    router.busy_at = router.busy_at.max(change.seq);
                    self.shuts.handle_recorded(change, network, None);
                }
                _ => self.add(change, network, now_us),
            }
        }
    }

    /// The step has passed, and takes a position ahead of any that is decided after it.
    pub(crate) fn handle_passed<T>(&mut self, candidate: &Candidate<T>, view: &View<T>) {
        for change in candidate.changes() {
            self.add(change, candidate.network(view), view.now_us);
            if let Some(router) = self.routers.get_mut(&change.switch) {
                (router.last_gated, router.last_gated_us) = (change.seq, view.now_us);
            }
        }
    }

    fn add(&mut self, change: &Change, network: &Network, now_us: u64) {
        if self.routers.is_empty() {
            return;
        }
        self.shuts.handle_recorded(change, network, Some(now_us));
        if let Some(router) = self.routers.get_mut(&change.switch) {
            router.add(change, now_us);
        }
    }

    /// Refuses what a router has no name for. A later `set_group` would alter nothing there, and pass.
    pub(crate) fn check<T>(&self, change: &Change, view: &View<T>) -> Result<(), Malformed> {
        let index = self
            .router(change.switch, view)
            .and_then(|_| change.ops.iter().position(|op| *op == Op::Clear || names_a_group(op)));
        let Some(index) = index else { return Ok(()) };
        let name = view.network.switch_name(change.switch);
        let advice = match change.ops[index] {
            Op::Clear => "a router can't be cleared; delete or replace its rules",
            _ => "a router has no named groups; list the ports in each route",
        };
        Err(Malformed::new(&format!("ops[{index}]"), format!("{name} has an agent, and {advice}")))
    }

    /// What keeps the candidate from being placed, as of the last step that has passed.
    pub(crate) fn delay_of<T>(
        &self,
        candidate: &Candidate<T>,
        installs: &Installs<T>,
        view: &View<T>,
    ) -> Option<Delay> {
        if self.routers.is_empty() {
            return None;
        }
        let own = |change: &Change| {
            Some(Delay {
                switch: change.switch,
                cause: self.own_cause(change, candidate.asked, view)?,
            })
        };
        let opened = |LinkChange { near, far, .. }| {
            self.router(far.0, view).filter(|_| view.sequencer.reports_progress(far.0))?;
            let is_pending = |through| installs.may_shut(near.0, &near.1, through);
            let is_awaited = match self.shuts.unfollowed_since_us(&near) {
                Some(since_us) => {
                    view.now_us < since_us + INSTALL_WITHIN_US || is_pending(view.last())
                }
                // A new leader can't tell which of the shuts that it inherits have been followed.
                None => is_pending(self.inherited) && !self.shuts.is_down(&far),
            };
            is_awaited.then_some(Delay { switch: far.0, cause: Cause::Reopens(far.1) })
        };
        let (changes, network) = (candidate.changes().iter(), candidate.network(view));
        let links = changes.flat_map(|it| LinkChange::all_of(it, network));
        (candidate.changes().iter().find_map(own))
            .or_else(|| self.delay_of_shuts([candidate.changes(); 2], network, view))
            .or_else(|| links.filter(|it| it.up).find_map(opened))
    }

    /// The routes of the changes `beside` count as pending too.
    fn delay_of_shuts<T>(
        &self,
        [changes, beside]: [&[Change]; 2],
        network: &Network,
        view: &View<T>,
    ) -> Option<Delay> {
        let shut = |(switch, port): End| {
            let router = self.router(switch, view)?;
            let earlier = router.multipath_by(&port).filter(|&it| router.awaits(it, switch, view));
            let mut with_it = beside.iter().filter(|it| it.switch == switch);
            let uses_it = |op| multipath_of(op).is_some_and(|it| it.contains(&port));
            let seq = earlier.or_else(|| Some(with_it.find(|it| it.ops.iter().any(uses_it))?.seq));
            Some(Delay { switch, cause: Cause::Shuts(port, seq?) })
        };
        let links = changes.iter().flat_map(|it| LinkChange::all_of(it, network));
        links.filter(|it| !it.up).flat_map(|it| [it.near, it.far]).find_map(shut)
    }

    /// For a step of a dry run that shuts a link which a pending multipath route uses. The engine judges
    /// the run's own routes.
    pub(crate) fn doubt_shuts<T>(
        &self,
        step: &Step,
        network: &Network,
        view: &View<T>,
    ) -> Option<Judgement> {
        let detail = self.delay_of_shuts([&step.changes, &[]], network, view)?.describe(network);
        Some(Judgement {
            doubt: Some(Reason::Pending),
            detail: Some(detail),
            ..Judgement::default()
        })
    }

    fn own_cause<T>(&self, change: &Change, asked: Moment, view: &View<T>) -> Option<Cause> {
        let (switch, sequencer) = (change.switch, view.sequencer);
        let router = self.router(switch, view)?;
        // A report that is held up would get a later `seq`, and with it a later date than its own.
        let is_held_up = view.now_us < asked.wall_us + PATIENCE_US / 2
            && sequencer.reports_progress(switch)
            && sequencer.lags_gated_steps(switch);
        if is_held_up || self.is_busy(switch, view) {
            return Some(Cause::Busy);
        }
        let writer = change.ops.iter().filter_map(|op| router.writer_of(&Key::of(op)?)).max();
        writer.filter(|&it| router.awaits(it, switch, view)).map(Cause::Rewrites)
    }

    /// Whether the candidate would still wait, if it were looked at now.
    pub(crate) fn is_awaited<T>(
        &self,
        candidate: &Candidate<T>,
        installs: &Installs<T>,
        view: &View<T>,
    ) -> bool {
        // Each of a long run of a switch's changes gets its own second, but only while they pass.
        let routers = candidate.seqs().filter_map(|(switch, _)| self.routers.get(&switch));
        let since_us = routers.map(|it| it.last_gated_us).fold(candidate.asked.wall_us, u64::max);
        view.now_us < since_us + PATIENCE_US && self.delay_of(candidate, installs, view).is_some()
    }

    /// `None` too if an administrator has said that the switch has no agent any more.
    fn router<T>(&self, switch: SwitchId, view: &View<T>) -> Option<&Router> {
        let has_agent =
            || !view.blind.agents.is_exempt(switch) && !view.sequencer.is_retired(switch);
        self.routers.get(&switch).filter(|_| has_agent())
    }
}

impl Delay {
    pub(crate) fn is_of_a_blind_switch<T>(&self, candidate: &Candidate<T>, view: &View<T>) -> bool {
        view.spots().is_blind(self.switch, candidate.asked)
    }

    fn describe(&self, network: &Network) -> String {
        let name = network.switch_name(self.switch);
        match &self.cause {
            Cause::Busy => format!("the agent of {name} is busy reporting; send this again"),
            Cause::Rewrites(seq) => format!(
                "{name} has yet to be seen to install its changes up to seq {seq}, which may write \
                 the same route, port or filters; install them, and send this again"
            ),
            Cause::Shuts(port, seq) => format!(
                "{name} has yet to be seen to install its changes up to seq {seq}, which may have a \
                 multipath route by {port}; install them, and then gate the shut"
            ),
            Cause::Reopens(port) => format!(
                "the agent of {name} has yet to see {port} go down; install the link's shut, and send \
                 this again"
            ),
        }
    }
}

impl<T: Clone> Gate<T> {
    /// Has the candidate wait for an agent, or turns it down once it has waited for long enough.
    pub(crate) fn delay(&mut self, candidate: Candidate<T>, delay: &Delay, view: &View<T>) {
        if self.pending.is_awaited(&candidate, &self.installs, view) {
            return self.queue.wait_for(Awaited::Agent, candidate);
        }
        let judgement = Judgement { doubt: Some(Reason::Pending), ..Judgement::default() };
        let (recorded, detail) = (Some(false), Some(delay.describe(candidate.network(view))));
        let verdict = Verdict { recorded, detail, ..Verdict::of_step(view.last(), judgement) };
        self.turn_down(candidate, verdict, view);
    }
}

/// What a route or filter does in the end, after any rewrite.
fn final_action(op: &Op) -> Option<&Action> {
    match op {
        Op::SetRoute { action, .. } => Some(action.forwarding()),
        Op::SetFilter(filter) => Some(filter.action.forwarding()),
        _ => None,
    }
}

fn names_a_group(op: &Op) -> bool {
    matches!(op.written(), Some(Written::Group(_)))
        || matches!(final_action(op), Some(Action::Group(_)))
}

fn multipath_of(op: &Op) -> Option<&PortSet> {
    match final_action(op) {
        Some(Action::Ports(ports)) if op.route().is_some() && ports.len() > 1 => Some(ports),
        _ => None,
    }
}
