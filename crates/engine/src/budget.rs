//! One count of all the work on a step, an audit or a question, and the limit on it.
//!
//! A unit is about one step of a diagram. Once the budget is spent, the exact core's sets are
//! [exhausted](crate::sets::Bdd::exhausted) and every search is broken
//! off. What was found until then is true, but nothing is known to be absent. The upkeep of the proof
//! never asks, so all that outlives the step is as it would have been.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Engine;
use crate::store::Plane;
use crate::walk::Walker;

/// A shard gets [`Settings::step_work`](crate::Settings::step_work), and as much again for each so many rules.
const RULES_PER_ALLOWANCE: u64 = 500_000;
/// An audit looks at every class, so it gets this many times the first allowance, and the others.
const AUDIT_FACTORS: [u64; 2] = [4, 16];
/// Likewise, a graph gets [`Settings::graph_limit`](crate::Settings::graph_limit) again for each so many switches.
const SWITCHES_PER_ALLOWANCE: usize = 1000;
/// What a stack of headers takes up, in arcs.
pub(crate) const STACK_SIZE: usize = 32;
/// Likewise, a node of the core's graph with its hop.
const NODE_SIZE: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Job {
    Step,
    Audit,
}

/// Its clones share the count. Only one thread uses them at a time, and a snapshot has its own.
#[derive(Clone, Default)]
pub(crate) struct Budget(Arc<Count>);

#[derive(Default)]
struct Count {
    used: AtomicU64,
    /// With 0 there is none.
    limit: AtomicU64,
    /// What had been used when the limit was set.
    start: AtomicU64,
}

impl Budget {
    #[inline]
    pub fn charge(&self, work: usize) {
        self.0.used.store(self.0.used.load(Relaxed).saturating_add(work as u64), Relaxed);
    }

    /// Spends all that is left.
    fn forfeit(&self) {
        self.charge(usize::MAX);
    }

    #[inline]
    pub fn is_spent(&self) -> bool {
        let limit = self.0.limit.load(Relaxed);
        limit != 0 && self.0.used.load(Relaxed) > limit
    }

    /// As far as it counts toward [`Engine::work`](crate::Engine::work).
    pub fn used(&self) -> u64 {
        self.0.used.load(Relaxed).min(self.0.limit.load(Relaxed)).min(u32::MAX.into())
    }

    pub fn left(&self) -> u64 {
        match self.0.limit.load(Relaxed) {
            0 => u64::MAX,
            limit => limit.saturating_sub(self.0.used.load(Relaxed)),
        }
    }

    /// Lends the core what is left, up to `most`, and charges what it uses.
    pub fn lend<T>(
        &self,
        most: u64,
        work: impl FnOnce(&mut hopcheck_tables::Budget) -> T,
    ) -> (T, u64) {
        let allowed = self.left().min(most);
        let mut own = hopcheck_tables::Budget(allowed);
        let done = work(&mut own);
        self.charge((allowed - own.0) as usize);
        (done, allowed - own.0)
    }

    pub fn is_half_spent(&self) -> bool {
        let limit = self.0.limit.load(Relaxed);
        limit != 0 && self.0.used.load(Relaxed) > self.0.start.load(Relaxed).midpoint(limit)
    }

    /// For so many pieces of work, which are done in turn.
    pub fn shares(&self, count: usize) -> Shares<'_> {
        Shares { count: &self.0, own: self.0.limit.load(Relaxed) / 2 / count.max(1) as u64 }
    }

    /// Starts a new count. With 0 it has no limit.
    pub fn renew(&self, limit: u64) {
        self.0.used.store(0, Relaxed);
        self.0.start.store(0, Relaxed);
        self.0.limit.store(limit, Relaxed);
    }
}

/// Half as much again as the budget, in equal parts that no other piece of work can use up.
pub(crate) struct Shares<'a> {
    count: &'a Count,
    own: u64,
}

impl Shares<'_> {
    /// Gives some work its own part, and half of what the earlier ones have left. Says whether that sufficed.
    pub fn spend(&self, work: impl FnOnce()) -> bool {
        let Count { used, limit, start } = self.count;
        let (whole, before) = (limit.load(Relaxed), used.load(Relaxed));
        let allowed = before.midpoint(whole).min(whole).saturating_add(self.own).max(1);
        start.store(before, Relaxed);
        limit.store(allowed, Relaxed);
        work();
        limit.store(whole.saturating_add(self.own), Relaxed);
        used.load(Relaxed) <= allowed
    }
}

impl Job {
    /// Returns the limit.
    pub fn renew_budget(self, plane: &Plane) -> u64 {
        let [first, others] = match self {
            Job::Step => [1, 1],
            Job::Audit => AUDIT_FACTORS,
        };
        let own = plane.settings.step_work;
        let more = own.saturating_mul(plane.size() as u64) / RULES_PER_ALLOWANCE;
        let limit = own.saturating_mul(first).saturating_add(more * others).max(1);
        plane.budget.renew(limit);
        limit
    }

    /// Does the job on a budget of its own, which replaces that of any job around it.
    pub fn run<T>(
        self,
        plane: &Plane,
        walker: &mut Walker,
        work: impl FnOnce(&Plane, &mut Walker) -> T,
    ) -> T {
        walker.bdd.settle_up();
        let limit = self.renew_budget(plane);
        walker.core.limit_graphs(plane.most_nodes());
        let done = work(plane, walker);
        walker.work += plane.budget.0.used.load(Relaxed).min(limit).min(u32::MAX.into());
        plane.budget.renew(0);
        done
    }
}

impl Plane {
    /// Its rules, and the routes that the open step wrote.
    pub(crate) fn size(&self) -> usize {
        self.tables.route_count() + self.tables.filter_count() + self.tables.delta.routes.len()
    }

    /// The most that one graph may hold, in arcs.
    pub(crate) fn graph_limit(&self) -> usize {
        let allowances = 1 + self.network().switch_slots() / SWITCHES_PER_ALLOWANCE;
        self.settings.graph_limit.saturating_mul(allowances)
    }

    /// The same for a graph of the core, in nodes.
    pub(crate) fn most_nodes(&self) -> usize {
        self.graph_limit() / NODE_SIZE
    }

    /// Stacks last until the step ends, so they are bounded for all graphs together.
    fn most_stacks(&self) -> usize {
        2 * self.graph_limit() / STACK_SIZE + self.size()
    }

    pub(crate) fn check_stacks(&self) {
        if self.stacks.len() > self.most_stacks() {
            self.budget.forfeit();
        }
    }

    /// An audit calls this between classes, so that it never comes to that bound. No id may be held.
    pub(crate) fn forget_many_stacks(&self) {
        if self.stacks.len() > self.graph_limit() / STACK_SIZE / 2 {
            self.stacks.clear();
        }
    }
}

impl Engine {
    /// Answers a question while no step is open, on a step's budget.
    pub(crate) fn between_steps<T>(&mut self, work: impl FnOnce(&Plane, &mut Walker) -> T) -> T {
        let done = Job::Step.run(&self.plane, &mut self.walker, work);
        self.plane.stacks.clear();
        done
    }
}
