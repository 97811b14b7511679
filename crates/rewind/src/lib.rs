//! A shard's part in judging only what really happened: it keeps what takes its recent steps back,
//! and answers the leader's [`Review`]s by undoing some of them and doing them again.
//!
//! A review alters neither the engine nor the steps, so it can run on any thread, on copies of both.
//!
//! | module | job |
//! |---|---|
//! | `history`, `backfill`, `deque`, `reach`, `rewrites` | the recent steps, and the headers that each may alter |
//! | `plan`, `inert`, `leads` | which steps to judge again, for which headers and on which cuts |
//! | `rewind`, `piece`, `budget` | carry such plans out,  within bounds |
//! | `gather`, `replay`, `window`, `net` | take steps back and do them again, in one order or in several |
//! | `verdict`, `doubts`, `blockers` | judge one step on the way, and tell firm witnesses from suspected ones |

mod backfill;
mod blockers;
mod budget;
mod deque;
mod doubts;
mod gather;
mod history;
mod inert;
mod lagging;
mod leads;
mod net;
mod piece;
mod plan;
mod reach;
mod replay;
mod rewind;
mod rewrites;
mod verdict;
mod window;

use std::collections::BTreeMap;

use hopcheck_engine::Engine;
use hopcheck_model::{Judgement, Key, KeyRange, Position, Scope, Violation};
use hopcheck_order::review::{Found, Review, Task};

pub use backfill::Backfill;
use budget::Budget;
pub use history::History;
use replay::{Order, Replay};
use rewrites::Rewritten;

/// Each piece of a rewind takes back every broad step, so smaller ones take longer in all.
const PIECE_STEPS: usize = 8192;

impl History {
    /// Answers for the steps that this shard has. Those that it has forgotten are left out.
    pub fn review(&self, engine: &Engine, review: &Review) -> Vec<Found> {
        match &review.task {
            Task::Weigh(steps) => self.weigh(engine, review, steps),
            Task::Rewind { .. } => self.rewind(engine, review, PIECE_STEPS),
            Task::Audit { touched, at, as_of_us } => {
                self.audit(engine, review, touched, *at, *as_of_us)
            }
        }
    }

    fn weigh(
        &self,
        engine: &Engine,
        review: &Review,
        steps: &[(Position, Option<Judgement>)],
    ) -> Vec<Found> {
        let (mut accused, rewritten) = (BTreeMap::new(), Rewritten::new(self, engine));
        for (position, first) in steps {
            let Some(record) = self.get(*position).filter(|it| !it.was_safe) else { continue };
            let (scope, known) = match first {
                Some(first) => own_part(first, engine),
                None => (rewritten.scope_of(record, engine), record.alarm.as_deref().cloned()),
            };
            if !scope.ranges().is_empty() {
                let looks_back = verdict::looks_back(record.stamp, review);
                let since_us = if looks_back { record.stamp.at_us } else { record.frontier_us };
                accused.insert(*position, (since_us, scope, known));
            }
        }
        let Some(earliest_us) = accused.values().map(|it| it.0).min() else { return Vec::new() };
        let scope = accused.values().flat_map(|it| it.1.ranges().iter().copied()).collect();
        let (records, is_accused) =
            (self.since(earliest_us, review), |it| accused.contains_key(&it));
        let mut budget = Budget::new(engine.network().switch_slots(), 0);
        let mut replay = Replay::new(
            records,
            (&scope, &rewritten),
            Order::Positions,
            review,
            is_accused,
            engine,
        );
        let mut found = Vec::new();
        while let Some(index) = replay.upcoming() {
            match accused.get(&replay.steps[index].position) {
                Some((_, scope, known)) => found.extend(verdict::judge(
                    &mut replay,
                    scope,
                    (known.as_ref(), None),
                    &mut budget,
                )),
                None => replay.pass(),
            }
        }
        // The first witnesses are weighed in a hurry, and a search follows if any is doubtful.
        if !review.task.is_brief() {
            self.name_blockers(&mut found, review, engine);
        }
        found
    }

    fn audit(
        &self,
        engine: &Engine,
        review: &Review,
        touched: &[Position],
        at: Position,
        as_of_us: u64,
    ) -> Vec<Found> {
        let rewritten = Rewritten::new(self, engine);
        let touched: Vec<_> = touched
            .iter()
            .filter_map(|&position| self.get(position))
            .map(|it| if rewritten.rests_on(it) { it.unpack().widened() } else { it.unpack() })
            .collect();
        let scope: Scope = reach::scope_of(&touched, engine);
        if scope.ranges().is_empty() {
            return Vec::new();
        }
        let network = engine.network().clone();
        let cause_of = |witness: &Violation| {
            let header = witness.header.resolve(&network)?;
            touched.iter().rev().find(|past| past.reach.iter().any(|it| it.holds(&header)))
        };
        let meant = |witness: &Violation| {
            Vec::from_iter(
                cause_of(witness)
                    .into_iter()
                    .flat_map(|it| verdict::expected_by(&it.step, witness)),
            )
        };
        let mut replay = Replay::new(
            self.since(as_of_us, review),
            (&scope, &rewritten),
            Order::Positions,
            review,
            |position| position > at,
            engine,
        );
        let witnesses = verdict::standing(&mut replay, &scope, as_of_us, meant);
        let found = witnesses.into_iter().filter_map(|witness| {
            let cause = cause_of(&witness)?;
            let unexpected = !verdict::expects(&cause.step, &witness, &network);
            let judgement =
                Judgement { violations: vec![witness], unexpected, ..Judgement::default() };
            Some(Found::new(cause.position, judgement))
        });
        Found::merge(found)
    }
}

/// The witnesses that are for this shard's addresses, and those addresses.
fn own_part(judgement: &Judgement, engine: &Engine) -> (Scope, Option<Judgement>) {
    let own = judgement.violations.iter().filter_map(|witness| {
        let key = Key::of(&witness.header.resolve(engine.network())?);
        engine.scope().holds(key).then(|| (KeyRange { first: key, last: key }, witness.clone()))
    });
    let (addresses, violations): (Vec<_>, _) = own.unzip();
    (addresses.into_iter().collect(), Some(Judgement { violations, ..Judgement::default() }))
}
