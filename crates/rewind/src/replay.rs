//! Takes back the recent steps that touch a scope, and does them again, perhaps in another order.
//!
//! Operations on other headers commute with these, and stay as they are. Each switch's own order is
//! kept. All of it happens on a snapshot, so there is no way back to the present to pay for.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_engine::{Detour, Engine};
use hopcheck_model::{Position, Scope, SwitchId};
use hopcheck_order::review::Review;

use crate::gather::gather;
use crate::history::{Body, Past, Record};
use crate::net::apply_net;
use crate::rewrites::Rewritten;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    Positions,
    Time,
}

pub(crate) struct Replay<'a> {
    engine: Engine,
    pub review: &'a Review,
    pub order: Order,
    /// In the order in which they are done.
    pub steps: Vec<Past>,
    /// The index of the upcoming step.
    pub next: usize,
    /// The engine has yet to take back these, and then to do the steps that have been passed. It
    /// catches up only when it is needed.
    undone: Vec<Arc<Body>>,
    passed: Range<usize>,
}

impl<'a> Replay<'a> {
    /// Goes back to just before the first step that is out of order or `is_named`.
    pub fn new<'r>(
        records: impl Iterator<Item = &'r Record>,
        (scope, rewritten): (&Scope, &Rewritten),
        order: Order,
        review: &'a Review,
        is_named: impl Fn(Position) -> bool,
        present: &Engine,
    ) -> Self {
        Self::of(gather(records, scope, rewritten), scope, order, review, is_named, present)
    }

    /// The same for steps that have been gathered.
    pub fn of(
        mut steps: Vec<Past>,
        scope: &Scope,
        order: Order,
        review: &'a Review,
        is_named: impl Fn(Position) -> bool,
        present: &Engine,
    ) -> Self {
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
        let mut engine = present.snapshot();
        let _for_good = begin_detour(&mut engine, &steps, scope);
        let undone = steps[kept..].iter().rev().map(|past| past.body.clone()).collect();
        let mut steps: Vec<_> = steps.into_iter().map(Some).collect();
        let steps = places.into_iter().filter_map(|place| steps[place].take()).collect();
        Self { engine, review, order, steps, next: kept, undone, passed: kept..kept }
    }

    /// The next step to do.
    pub fn upcoming(&self) -> Option<usize> {
        (self.next < self.steps.len()).then_some(self.next)
    }

    /// Does the upcoming step without judging it.
    pub fn pass(&mut self) {
        let first = if self.passed.is_empty() { self.next } else { self.passed.start };
        self.next += 1;
        self.passed = first..self.next;
    }

    /// The engine, just before the upcoming step, and all the steps. Whoever moves it on moves `next` too.
    pub fn engine(&mut self) -> (&mut Engine, &[Past]) {
        self.flush();
        (&mut self.engine, &self.steps)
    }

    fn flush(&mut self) {
        let (undone, passed) = (std::mem::take(&mut self.undone), std::mem::take(&mut self.passed));
        let back = undone.iter().map(|body| &body.undo);
        apply_net(&mut self.engine, back.chain(self.steps[passed].iter().map(|past| &past.step)));
    }
}

/// For moving among these steps. The charts are spared, unless one may bear on addresses that it doesn't name.
pub(crate) fn begin_detour(engine: &mut Engine, steps: &[Past], scope: &Scope) -> Detour {
    let is_local = steps.iter().all(|past| past.is_local);
    if is_local { engine.begin_detour(scope) } else { engine.begin_rewind(scope) }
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
