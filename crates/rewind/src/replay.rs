//! Takes back the recent steps that touch a scope, and does them again, perhaps in another order.
//!
//! Operations on other headers commute with these, and stay as they are. Each switch's own order is
//! kept, so once every step has been done again the tables are as they were.

use foldhash::{HashMap, HashSet};
use hopcheck_engine::{Detour, Engine};
use hopcheck_model::{Change, Op, Position, Scope, Step, SwitchId};
use hopcheck_order::review::Review;

use crate::gather::{gather, id_of};
use crate::history::{Past, Record};
use crate::reach;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    Positions,
    Time,
}

pub(crate) struct Replay<'a> {
    engine: &'a mut Engine,
    pub review: &'a Review,
    pub order: Order,
    /// In the order in which they are done.
    pub steps: Vec<Past>,
    /// The index of the upcoming step.
    pub next: usize,
    /// Steps that have been passed, to be applied as one when the engine is next needed.
    passed: Vec<Change>,
    detour: Option<Detour>,
}

impl<'a> Replay<'a> {
    /// Goes back to just before the first step that is out of order or `is_named`.
    pub fn new<'r>(
        records: impl Iterator<Item = &'r Record>,
        scope: &Scope,
        order: Order,
        review: &'a Review,
        is_named: impl Fn(Position) -> bool,
        engine: &'a mut Engine,
    ) -> Self {
        let mut steps = gather(records.collect(), scope);
        let mut places: Vec<usize> = (0..steps.len()).collect();
        if order == Order::Time {
            keep_switch_order(&mut steps);
            places.sort_by_key(|&place| {
                if steps[place].position > review.through {
                    u64::MAX
                } else {
                    steps[place].stamp.at_us
                }
            });
        }
        let kept = places
            .iter()
            .enumerate()
            .take_while(|&(index, &place)| index == place && !is_named(steps[place].position))
            .count();
        let detour = begin_detour(engine, &steps, scope);
        let passed = Vec::new();
        let mut replay =
            Self { engine, review, order, steps: Vec::new(), next: kept, passed, detour };
        for past in steps[kept..].iter().rev() {
            replay.queue(past.undo.clone());
        }
        let mut steps: Vec<_> = steps.into_iter().map(Some).collect();
        replay.steps = places.into_iter().filter_map(|place| steps[place].take()).collect();
        replay
    }

    /// The next step to do. `None` once the engine is back in the present.
    pub fn upcoming(&mut self) -> Option<usize> {
        if self.next == self.steps.len() {
            self.flush();
        }
        (self.next < self.steps.len()).then_some(self.next)
    }

    /// Does the upcoming step without judging it.
    pub fn pass(&mut self) {
        self.queue(self.steps[self.next].step.clone());
        self.next += 1;
    }

    /// The engine, just before the upcoming step, and all the steps. Whoever moves it on moves `next` too.
    pub fn engine(&mut self) -> (&mut Engine, &[Past]) {
        self.flush();
        (self.engine, &self.steps)
    }

    fn queue(&mut self, step: Step) {
        if reach::is_global(&step) {
            self.flush();
            self.engine.apply(&step);
        } else {
            self.passed.extend(step.changes);
        }
    }

    fn flush(&mut self) {
        apply_net(self.engine, std::mem::take(&mut self.passed));
    }
}

impl Drop for Replay<'_> {
    /// Does the steps that are left, which brings the engine back to the present.
    fn drop(&mut self) {
        while self.upcoming().is_some() {
            self.pass();
        }
        self.detour.take().into_iter().for_each(|it| self.engine.end_detour(it));
    }
}

/// Applies changes as one step. Over seconds most are undone by others, and a broad one is dear even
/// if it comes to nothing, so only the operations that leave a mark are kept.
pub(crate) fn apply_net(engine: &mut Engine, changes: Vec<Change>) {
    let mut step = Step { changes: changes.into(), ..Step::default() };
    if step.changes.len() > 1 && step.ops().all(|(_, op)| *op != Op::Clear) {
        let mut written = HashSet::default();
        for Change { switch, ops, .. } in step.changes.iter_mut().rev() {
            ops.reverse();
            ops.retain(|op| {
                let name = match op {
                    Op::SetPort { port, .. } => Some(port),
                    op => id_of(op),
                };
                let table = match op {
                    Op::SetFilter(_) | Op::DeleteFilter { .. } => 0,
                    Op::SetGroup { .. } | Op::DeleteGroup { .. } => 1,
                    Op::SetUnmodelled(_) | Op::DeleteUnmodelled { .. } => 2,
                    _ => 3,
                };
                written.insert((*switch, table, op.route(), name.cloned()))
            });
        }
        let present = engine.inverse(&step);
        for (change, present) in step.changes.iter_mut().zip(present.changes) {
            let mut present = present.ops.iter();
            change.ops.retain(|op| present.next() != Some(op));
        }
        step.changes.retain(|change| !change.ops.is_empty());
    }
    if !step.changes.is_empty() {
        engine.apply(&step);
    }
}

/// For moving among these steps, unless one may bear on addresses that it doesn't name.
pub(crate) fn begin_detour(engine: &mut Engine, steps: &[Past], scope: &Scope) -> Option<Detour> {
    steps.iter().all(|past| past.is_local).then(|| engine.begin_detour(scope))
}

/// Stamps keep each switch's order, except where a new leader didn't know its predecessor's.
pub(crate) fn keep_switch_order(steps: &mut [Past]) {
    let mut latest_us: HashMap<SwitchId, u64> = HashMap::default();
    for past in steps {
        let before_us =
            past.step.changes.iter().filter_map(|change| latest_us.get(&change.switch)).copied();
        past.stamp.at_us = before_us.fold(past.stamp.at_us, u64::max);
        latest_us.extend(past.step.changes.iter().map(|change| (change.switch, past.stamp.at_us)));
    }
}
