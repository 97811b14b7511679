//! Confines the cost of rewrites to the addresses that they act on.
//!
//! A header whose destination no rule rewrites keeps it all the way, so only the steps that touch it
//! bear on it, just as if there were no rewrites. A rewritten header may come to any address that some
//! rewrite acts on or leads to. So each step that touches one of those is taken to touch all rewritten headers.

use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{KeyRange, Op, Scope, Step, Target};

use crate::history::{History, Record};
use crate::reach;

/// With more prefixes than this, every address is taken to be rewritten. Each review sorts them.
const MOST_PREFIXES: usize = 1 << 16;
/// With more ranges than this, the addresses in the narrowest gaps between them are.
const MOST_RANGES: usize = 2048;

/// What the rewrites that one step adds or removes act on, and lead to.
#[derive(Clone, Debug)]
pub(crate) struct Rewriting {
    sources: Arc<[Target]>,
    targets: Arc<[Target]>,
}

impl Rewriting {
    /// `None` if there are none.
    pub fn new(step: &Step, undo: &Step) -> Option<Self> {
        let ops =
            || step.ops().chain(undo.ops()).map(|it| it.1).filter(|op| op.rewrite().is_some());
        ops().next()?;
        let sources = ops().filter_map(reach::of_op).flat_map(|it| Target::around(&it)).collect();
        let targets = ops().flat_map(Op::targets).map(|it| it.0).collect();
        Some(Self { sources, targets })
    }
}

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
        let past = || history.rewriting.values();
        let sources = sources.chain(past().flat_map(|it| it.sources.iter().copied()));
        let targets = targets.chain(past().flat_map(|it| it.targets.iter().copied()));
        let sources = Vec::from_iter(sources.take(MOST_PREFIXES + 1));
        let targets = Vec::from_iter(targets.take(MOST_PREFIXES + 1));
        if sources.len().max(targets.len()) > MOST_PREFIXES {
            return Self { sources: engine.scope().clone(), passed: Scope::everything() };
        }
        let slots = engine.network().vrf_slots();
        let ranges = |it: Target| it.vrfs(slots).map(move |vrf| KeyRange::of(vrf, it.dst));
        let sources = with_few_ranges(sources.into_iter().flat_map(ranges).collect());
        let passed = targets.into_iter().flat_map(ranges).chain(sources.ranges().iter().copied());
        Self {
            sources: reach::intersection(engine.scope(), &sources),
            passed: with_few_ranges(passed.collect()),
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

/// The scope, with its narrowest gaps closed until it has no more than [`MOST_RANGES`].
fn with_few_ranges(scope: Scope) -> Scope {
    let ranges = scope.ranges();
    if ranges.len() <= MOST_RANGES {
        return scope;
    }
    let width = |&at: &usize| {
        let (from, to) = (ranges[at - 1].last, ranges[at].first);
        match (from.vrf, from.family) == (to.vrf, to.family) {
            true => to.dst - from.dst,
            false => u128::MAX,
        }
    };
    let mut gaps = Vec::from_iter(1..ranges.len());
    let (closed, ..) = gaps.select_nth_unstable_by_key(ranges.len() - MOST_RANGES, width);
    let joined = closed.iter().map(|&at| KeyRange { first: ranges[at - 1].first, ..ranges[at] });
    joined.chain(ranges.iter().copied()).collect()
}
