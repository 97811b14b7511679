//! One count of all the work on a step, an audit or a question, and the limit on it.
//!
//! A unit is about one step of a diagram. Once the budget is spent, the exact core's sets are
//! [exhausted](crate::sets::Bdd::exhausted) and the [`Pace`](crate::hurry::Pace) breaks every search
//! off. What was found until then is true, but nothing is known to be absent. The upkeep of charts and
//! digests never asks, so all that outlives the step is as it would have been.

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

#[derive(Clone, Copy, Debug)]
pub(crate) enum Job {
    Step,
    Audit,
}

/// Its clones share the count. Only the engine's one thread uses them.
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

    pub fn is_half_spent(&self) -> bool {
        let limit = self.0.limit.load(Relaxed);
        limit != 0 && self.0.used.load(Relaxed) > self.0.start.load(Relaxed).midpoint(limit)
    }

    /// Gives some work half of what is left, so that it can't starve what comes after it. Says whether
    /// that sufficed.
    pub fn share(&self, work: impl FnOnce()) -> bool {
        let (whole, used) = (self.0.limit.load(Relaxed), self.0.used.load(Relaxed));
        self.0.start.store(used, Relaxed);
        self.0.limit.store(used.midpoint(whole).min(whole).max(1), Relaxed);
        work();
        let sufficed = !self.is_spent();
        self.0.limit.store(whole, Relaxed);
        sufficed
    }

    fn renew(&self, limit: u64) {
        self.0.used.store(0, Relaxed);
        self.0.start.store(0, Relaxed);
        self.0.limit.store(limit, Relaxed);
    }
}

impl Job {
    /// Does the job on a budget of its own, which replaces that of any job around it.
    pub fn run<T>(
        self,
        plane: &Plane,
        walker: &mut Walker,
        work: impl FnOnce(&Plane, &mut Walker) -> T,
    ) -> T {
        let [first, others] = match self {
            Job::Step => [1, 1],
            Job::Audit => AUDIT_FACTORS,
        };
        let own = plane.settings.step_work;
        let more = own.saturating_mul(plane.size() as u64) / RULES_PER_ALLOWANCE;
        walker.bdd.settle_up();
        plane.budget.renew(own.saturating_mul(first).saturating_add(more * others).max(1));
        let done = work(plane, walker);
        plane.budget.renew(0);
        done
    }
}

impl Plane {
    /// Its rules, and the routes that the open step wrote.
    fn size(&self) -> usize {
        self.routes.rule_count() + self.filter_count + self.delta.routes.len()
    }

    /// The most that one graph may hold, in arcs.
    pub(crate) fn graph_limit(&self) -> usize {
        let allowances = 1 + self.network().switch_slots() / SWITCHES_PER_ALLOWANCE;
        self.settings.graph_limit.saturating_mul(allowances)
    }

    /// Stacks last until the step ends, so they are bounded for all graphs together.
    pub(crate) fn check_stacks(&self) {
        if self.stacks.len() > 2 * self.graph_limit() / STACK_SIZE + self.size() {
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
