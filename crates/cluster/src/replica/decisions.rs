//! Counts how a replica's steps were decided, and keeps the slowest. No result depends on it.

use std::cmp::Reverse;
use std::time::Duration;

use hopcheck_engine::{Decision, Method};
use hopcheck_model::{Network, Position, Seq, Step, SwitchId};

use super::host::Clock;
use crate::message::{Decided, SlowStep};

/// The slowest steps are those of this span of time and the one before it.
const SPAN: Duration = Duration::from_secs(300);

/// How many steps each method decided, and in how much time.
#[derive(Clone, Copy, Default)]
pub struct Totals([(u64, Duration); Method::ALL.len()]);

impl Totals {
    pub fn add(&mut self, other: &Totals) {
        for (own, other) in self.0.iter_mut().zip(other.0) {
            *own = (own.0 + other.0, own.1 + other.1);
        }
    }

    pub fn by_method(&self) -> Vec<Decided> {
        let row = |(method, (steps, took)): (Method, (u64, Duration))| Decided {
            method: method.name().into(),
            steps,
            seconds: took.as_secs_f64(),
        };
        Method::ALL.into_iter().zip(self.0).map(row).collect()
    }
}

struct Slow {
    first_change: Option<(SwitchId, Seq)>,
    position: Option<Position>,
    ended: Duration,
    took: Duration,
    decision: Decision,
}

pub struct Decisions {
    clock: Clock,
    /// Before the last [`Decisions::take_new`], and since.
    taken: Totals,
    new: Totals,
    /// Of the last span with any steps and of the one before it, each slowest first.
    slowest: [Vec<Slow>; 2],
    span_ends: Duration,
}

impl Decisions {
    pub fn new(clock: Clock) -> Self {
        let (none, slowest) = (Totals::default(), Default::default());
        Self { clock, taken: none, new: none, slowest, span_ends: Duration::ZERO }
    }

    pub fn now(&self) -> Duration {
        (self.clock)()
    }

    /// Notes a step that has just been decided.
    pub fn count(
        &mut self,
        (position, first_change): (Option<Position>, Option<(SwitchId, Seq)>),
        began: Duration,
        decision: Decision,
    ) {
        let ended = self.now();
        self.note(Slow { first_change, position, ended, took: ended - began, decision });
    }

    fn note(&mut self, step: Slow) {
        let (steps, took) = &mut self.new.0[step.decision.method as usize];
        (*steps, *took) = (*steps + 1, *took + step.took);
        if step.ended >= self.span_ends {
            self.slowest.swap(0, 1);
            self.slowest[0].clear();
            self.span_ends = step.ended + SPAN;
        }
        let slowest = &mut self.slowest[0];
        let place = slowest.partition_point(|it| it.took >= step.took);
        if place < SlowStep::KEPT {
            slowest.truncate(SlowStep::KEPT - 1);
            slowest.insert(place, step);
        }
    }

    /// What has been decided since the last call.
    pub fn take_new(&mut self) -> Totals {
        self.taken.add(&self.new);
        std::mem::take(&mut self.new)
    }

    pub fn totals(&self) -> Totals {
        let mut totals = self.taken;
        totals.add(&self.new);
        totals
    }

    pub fn slowest(&self, network: &Network) -> Vec<SlowStep> {
        let now = (self.clock)();
        let is_recent = |it: &&Slow| now - it.ended < 2 * SPAN;
        let mut recent = Vec::from_iter(self.slowest.iter().flatten().filter(is_recent));
        recent.sort_by_key(|it| Reverse(it.took));
        let describe = |it: &Slow| {
            // A dry run may have added the switch, and taken it back.
            let change = it.first_change.filter(|it| it.0.index() < network.switch_slots());
            SlowStep {
                switch: change.map(|(switch, _)| network.switch_name(switch).clone()),
                seq: change.map(|(_, seq)| seq),
                position: it.position,
                took_us: it.took.as_micros() as u64,
                age_s: (now - it.ended).as_secs(),
                method: it.decision.method.name().into(),
                classes: it.decision.classes,
            }
        };
        recent.into_iter().take(SlowStep::KEPT).map(describe).collect()
    }
}

pub fn first_change(step: &Step) -> Option<(SwitchId, Seq)> {
    step.changes.first().map(|change| (change.switch, change.seq))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(decisions: &mut Decisions, ended_s: u64, took_us: u64) {
        decisions.note(Slow {
            first_change: None,
            position: None,
            ended: Duration::from_secs(ended_s),
            took: Duration::from_micros(took_us),
            decision: Decision { method: Method::Exact, classes: 1 },
        });
    }

    fn slowest(decisions: &Decisions) -> Vec<u64> {
        decisions.slowest(&Network::default()).iter().map(|it| it.took_us).collect()
    }

    #[test]
    fn the_slowest_steps_are_kept_until_they_are_old_and_all_are_counted() {
        let mut decisions = Decisions::new(|| Duration::from_secs(400));
        [3, 90, 1, 70, 5, 80, 2].into_iter().for_each(|us| note(&mut decisions, 10, us));
        assert_eq!(decisions.take_new().by_method()[Method::Exact as usize].steps, 7);
        note(&mut decisions, 390, 4);
        assert_eq!(slowest(&decisions), [90, 80, 70, 5, 4]);

        decisions.clock = || Duration::from_secs(620);
        assert_eq!(slowest(&decisions), [4]);
        let exact = &decisions.totals().by_method()[Method::Exact as usize];
        assert_eq!((&*exact.method, exact.steps, exact.seconds), ("exact", 8, 255e-6));
    }
}
