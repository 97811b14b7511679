//! Confines the cost of rewrites to the addresses that they act on.
//!
//! A header whose destination no rule rewrites keeps it all the way, so only the steps that touch it
//! bear on it, just as if there were no rewrites. A rewritten header may come to any address that some
//! rewrite acts on or leads to. So each step that touches one of those is taken to touch all rewritten headers.

use hopcheck_engine::Engine;
use hopcheck_model::{KeyRange, Op, Scope, Target};

use crate::history::{History, Record};
use crate::reach;

/// With more prefixes than this, every address is taken to be rewritten.
const MOST_PREFIXES: usize = 2048;

/// It covers every version of the tables that the history has.
#[derive(Default)]
pub(crate) struct Rewritten {
    /// The shard's addresses that a rule may rewrite.
    pub sources: Scope,
    /// All that their packets may be looked up under.
    pub passed: Scope,
}

impl Rewritten {
    pub fn new(history: &History, engine: &Engine) -> Self {
        let (sources, targets) = engine.rewritten();
        let mut sources: Vec<Target> = sources.take(MOST_PREFIXES + 1).collect();
        let mut targets: Vec<Target> = targets.take(MOST_PREFIXES + 1).collect();
        for past in history.rewriting().take(MOST_PREFIXES + 1 - sources.len()).map(Record::unpack)
        {
            for (_, op) in past.step.ops().chain(past.undo.ops()).filter(|it| is_rewrite(it.1)) {
                sources.extend(reach::of_op(op).iter().flat_map(Target::around));
                targets.extend(op.targets().into_iter().map(|it| it.0));
            }
        }
        if sources.len().max(targets.len()) > MOST_PREFIXES {
            return Self { sources: engine.scope().clone(), passed: Scope::everything() };
        }
        let slots = engine.network().vrf_slots();
        let ranges = |it: &Target| {
            let dst = it.dst;
            it.vrfs(slots).map(move |vrf| KeyRange::of(vrf, dst))
        };
        Self {
            sources: sources
                .iter()
                .flat_map(ranges)
                .flat_map(|it| engine.scope().within(it))
                .collect(),
            passed: sources.iter().chain(&targets).flat_map(ranges).collect(),
        }
    }

    pub fn meets(&self, scope: &Scope) -> bool {
        self.sources.ranges().iter().any(|&it| scope.within(it).next().is_some())
    }

    /// Whether the step may bear on rewritten headers.
    pub fn rests_on(&self, record: &Record) -> bool {
        let touches = |hull| self.passed.within(hull).next().is_some();
        !self.sources.ranges().is_empty()
            && record.hull.is_some_and(touches)
            && reach::touches(&record.unpack().reach, &self.passed)
    }

    /// The shard's addresses whose paths the step may alter.
    pub fn scope_of(&self, record: &Record, engine: &Engine) -> Scope {
        let own = reach::scope_of([record.unpack()], engine);
        if self.rests_on(record) { reach::union(&own, &self.sources) } else { own }
    }
}

pub(crate) fn is_rewrite(op: &Op) -> bool {
    op.rewrite().is_some()
}
