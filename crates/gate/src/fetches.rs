//! Takes a step out of the line while shards fetch the tables that its rewrite leads to, or the routes
//! that its premise is about.
//!
//! Such a step conflicts with every other, reports too, and a leaked VRF takes many seconds to
//! fetch. So once its round is overdue, all others go on. The round stays out, only so that its answer
//! tells when the shards have those tables. They keep them for a while, so the next round is quick.

use std::collections::BTreeSet;

use hopcheck_model::{Prefix, Target};

use crate::candidate::Candidate;
use crate::queue::Awaited;
use crate::reservation::lasts_us;
use crate::{Gate, TrialId, View};

/// The trials of the rounds that are waited for.
pub type Fetches = BTreeSet<TrialId>;

impl<T: Clone> Gate<T> {
    /// A step has longer each time, so that even the slowest gets through.
    pub(crate) fn leave_line_to_fetch(&mut self, view: &View<T>) {
        // A target that the log has already may still be new to the step's own shard.
        let is_large = |it: Target| it.dst != Prefix::host(it.dst.family(), it.dst.bits());
        let may_fetch = |it: &Candidate<T>| {
            let mut targets = it.step.ops().flat_map(|(_, op)| op.targets());
            targets.any(|(target, _)| is_large(target) || !view.targets.covers(target))
                || it.step.ops().any(|(_, op)| op.reaches_far())
        };
        let tied = self.line.iter().filter(|it| it.packed.may_need_other_rules);
        let overdue = tied.filter(|it| may_fetch(&it.candidate)).find_map(|entry| {
            let by_us = view.now_us.checked_sub(lasts_us(entry.candidate.fetches))?;
            self.rounds.take_unapplied(entry.round()?, by_us)
        });
        let Some(trial) = overdue else { return };
        let (fetching, others): (Vec<_>, _) = self.line.dissolve().into_iter().partition(may_fetch);
        self.queue.put_back(others);
        self.fetches.insert(trial);
        for mut candidate in fetching {
            candidate.fetches += 1;
            self.queue.wait_for(Awaited::Fetch(trial), candidate);
        }
        self.reservation.release();
    }

    /// Readies the steps whose rounds have been answered, or else `all`.
    pub(crate) fn end_fetches(&mut self, all: bool) {
        self.fetches.retain(|&trial| {
            let is_over = all || self.out.answered.contains_key(&trial);
            if is_over {
                self.out.forget(trial);
                self.queue.end_wait(Awaited::Fetch(trial));
            }
            !is_over
        });
    }
}
