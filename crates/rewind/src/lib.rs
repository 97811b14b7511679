//! A shard's part in judging only what really happened: it keeps what takes its recent steps back,
//! and answers the leader's [`Review`]s by undoing some of them and doing them again.
//!
//! A review alters neither the engine nor the steps, so it can run on any thread, on copies of both.
//!
//! | module | job |
//! |---|---|
//! | `history`, `backfill`, `deque`, `reach`, `rewrites`, `premises` | the recent steps, and the headers that each may alter |
//! | `plan`, `inert`, `leads`, `spans`, `held` | which steps to judge again, for which headers and on which cuts |
//! | `rewind`, `piece`, `budget` | carry such plans out,  within bounds |
//! | `gather`, `replay`, `window`, `net` | take steps back and do them again, in one order or in several |
//! | `audit` | what stands where the past can't be judged |
//! | `verdict`, `doubts`, `blockers` | judge one step on the way, and tell firm witnesses from suspected ones |

mod audit;
mod backfill;
mod blockers;
mod budget;
mod deque;
mod doubts;
mod gather;
mod held;
mod history;
mod inert;
mod lagging;
mod leads;
mod net;
mod piece;
mod plan;
mod premises;
mod reach;
mod replay;
mod rewind;
mod rewrites;
mod spans;
mod verdict;
mod window;

use std::collections::BTreeMap;

use hopcheck_engine::Engine;
use hopcheck_model::{Judgement, Key, KeyRange, Position, Scope};
use hopcheck_order::review::{Found, Review, Task};

pub use backfill::Backfill;
use budget::Budget;
use gather::gather;
use held::Dates;
pub use history::History;
use replay::{Order, Replay};
use rewrites::Rewritten;
use spans::Extent;

/// Each piece of a rewind takes back every broad step, so smaller ones take longer in all.
const PIECE_STEPS: usize = 8192;

/// For each step, the time to go back to, the addresses in question, and its judgement there if that is known.
type Accused = BTreeMap<Position, (u64, Scope, Option<Judgement>)>;

impl History {
    /// Answers for the steps that this shard has. Those that it has forgotten are left out.
    pub fn review(&self, engine: &Engine, review: &Review) -> Vec<Found> {
        self.with_far_doubts(review, |review| self.answer(engine, review))
    }

    fn answer(&self, engine: &Engine, review: &Review) -> Vec<Found> {
        match &review.task {
            Task::Weigh(steps) => self.weigh(engine, review, steps),
            Task::Rewind { .. } => self.rewind(engine, review, PIECE_STEPS),
            Task::Given { afters, task } => {
                let review = Review { task: Task::clone(task), ..review.clone() };
                self.with_afters(afters).answer(engine, &review)
            }
            Task::Audit { touched, at, as_of_us } => {
                self.audit(engine, review, touched, *at, *as_of_us)
            }
        }
    }

    /// The answer to a review that has panicked. It confirms nothing, and disproves nothing.
    pub fn give_up(&self, task: &Task) -> Vec<Found> {
        *self.learned.lock() = Default::default();
        match task {
            Task::Weigh(steps) => {
                let own = steps.iter().filter_map(|it| self.get(it.0)).filter(|it| !it.was_safe);
                own.map(|it| Found::new(it.position, Judgement::too_complex())).collect()
            }
            Task::Rewind { late, again, fresh, .. } => {
                let named = late.iter().chain(again).filter_map(|&it| self.get(it));
                let all = named.chain(self.between(fresh.clone()));
                all.map(|it| piece::crowded(it.position)).collect()
            }
            Task::Given { task, .. } => self.give_up(task),
            // Its steps have been called unchecked.
            Task::Audit { .. } => Vec::new(),
        }
    }

    fn weigh(
        &self,
        engine: &Engine,
        review: &Review,
        steps: &[(Position, Option<Judgement>)],
    ) -> Vec<Found> {
        let (mut accused, rewritten) = (Accused::new(), Rewritten::new(self, engine));
        for (position, first) in steps {
            let Some(record) = self.get(*position).filter(|it| !it.was_safe) else { continue };
            let (scope, known) = match first {
                Some(first) => own_part(first, engine.scope(), engine),
                None => (rewritten.scope_of(record, engine), record.alarm.as_deref().cloned()),
            };
            if !scope.ranges().is_empty() {
                let looks_back = verdict::looks_back(record.stamp, review);
                let since_us = if looks_back { record.stamp.at_us } else { record.frontier_us };
                accused.insert(*position, (since_us, scope, known));
            }
        }
        let Some((since_us, scope)) = span_of(&accused) else { return Vec::new() };
        let undated = self.undated_scope(since_us, (&scope, &rewritten), review, engine);
        let weigh = |accused, dates| self.weigh_accused(engine, review, &rewritten, accused, dates);
        let mut found = if undated.ranges().is_empty() {
            weigh(accused, Dates::Kept)
        } else {
            let part = |within: &Scope| narrowed(&accused, within, review, engine);
            let mut found = weigh(part(&reach::complement(&undated)), Dates::Kept);
            found.extend(weigh(part(&undated), Dates::Dropped));
            found
        };
        // The first witnesses are weighed in a hurry, and a search follows if any is doubtful.
        if !review.task.is_brief() {
            self.name_blockers(&mut found, review, engine);
        }
        found
    }

    fn weigh_accused(
        &self,
        engine: &Engine,
        review: &Review,
        rewritten: &Rewritten,
        accused: Accused,
        dates: Dates,
    ) -> Vec<Found> {
        let Some((since_us, scope)) = span_of(&accused) else { return Vec::new() };
        let steps = dates.apply(gather(self.since(since_us, review), &scope, rewritten));
        let is_accused = |it| accused.contains_key(&it);
        let mut replay = Replay::of(steps, &scope, Order::Positions, review, is_accused, engine);
        let (mut budget, mut found) = (Budget::new(engine.network().switch_slots(), 0), Vec::new());
        while let Some(index) = replay.upcoming() {
            match accused.get(&replay.steps[index].position) {
                Some((_, scope, known)) => found.extend(verdict::judge(
                    &mut replay,
                    scope,
                    (known.as_ref(), None),
                    Extent::default(),
                    &mut budget,
                )),
                None => replay.pass(),
            }
        }
        found
    }
}

fn span_of(accused: &Accused) -> Option<(u64, Scope)> {
    let scope = accused.values().flat_map(|it| it.1.ranges().iter().copied()).collect();
    Some((accused.values().map(|it| it.0).min()?, scope))
}

fn narrowed(accused: &Accused, within: &Scope, review: &Review, engine: &Engine) -> Accused {
    let narrow = |(&position, (since_us, whole, known)): (_, &(_, Scope, Option<Judgement>))| {
        let scope = reach::intersection(within, whole);
        let known = match known {
            _ if scope == *whole => known.clone(),
            Some(first) if review.task.is_brief() => own_part(first, &scope, engine).1,
            _ => None,
        };
        (!scope.ranges().is_empty()).then_some((position, (*since_us, scope, known)))
    };
    accused.iter().filter_map(narrow).collect()
}

/// The witnesses that are for these addresses, and their own.
fn own_part(judgement: &Judgement, within: &Scope, engine: &Engine) -> (Scope, Option<Judgement>) {
    let own = judgement.violations.iter().filter_map(|witness| {
        let key = Key::of(&witness.header.resolve(engine.network())?);
        within.holds(key).then(|| (KeyRange { first: key, last: key }, witness.clone()))
    });
    let (addresses, violations): (Vec<_>, _) = own.unzip();
    (addresses.into_iter().collect(), Some(Judgement { violations, ..Judgement::default() }))
}
