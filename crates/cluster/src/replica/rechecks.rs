//! Judges a sample of safe steps a second time, by the search alone.
//!
//! A bug in the proof or the sweep would show as a wrong `safe`, which nothing else would notice. One
//! step is sampled at a time, and only when the shell says that there is time to spare.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_engine::{Engine, contain};
use hopcheck_ledger::Placed;
use hopcheck_model::{Judgement, Position, Step};
use hopcheck_order::{Stamp, Timing};
use hopcheck_pool::Class;

use super::host::{Host, Job, Mailbox};

/// About 30 ms of search.
const MOST_WORK: u64 = 1_000_000;
/// After each, a replica rests this many times as long as it took.
const REST_FACTOR: u32 = 500;

pub struct Rechecks {
    host: Host,
    stage: Stage,
    mailbox: Arc<Mailbox<Rechecked>>,
}

enum Stage {
    Resting { until: Duration },
    AwaitingStep,
    AwaitingAnswer(Box<Sample>),
    Searching { _job: Job },
}

struct Sample {
    position: Position,
    step: Arc<Step>,
    before: Engine,
}

/// The second judgement of a step that was safe in this shard.
pub struct Rechecked {
    pub position: Position,
    /// `None` if the search gave up.
    pub judgement: Option<Judgement>,
    took: Duration,
}

/// Whether a step's verdict is that of its cut in the log. Any other may have been weighed against times.
pub fn is_judged_in_place(stamp: Option<Stamp>) -> bool {
    stamp.is_none_or(|it| it.timing == Timing::Gated)
}

impl Rechecks {
    pub fn new(host: Host) -> Self {
        Self { mailbox: Mailbox::new(&host), host, stage: Stage::Resting { until: Duration::ZERO } }
    }

    pub fn handle_spare_time(&mut self) {
        if matches!(self.stage, Stage::Resting { until } if until <= (self.host.clock)()) {
            self.stage = Stage::AwaitingStep;
        }
    }

    pub fn awaits_step(&self) -> bool {
        matches!(self.stage, Stage::AwaitingStep)
    }

    /// The engine has yet to take the step.
    pub fn sample(&mut self, engine: &Engine, placed: &Placed) {
        let (position, step, before) = (placed.position, placed.step.clone(), engine.snapshot());
        self.stage = Stage::AwaitingAnswer(Box::new(Sample { position, step, before }));
    }

    pub fn note_answer(&mut self, position: Position, answer: &Judgement) {
        let Some(sample) = self.take_sample_if(|own| own == position) else { return };
        if answer.is_safe() {
            let (mailbox, clock) = (self.mailbox.clone(), self.host.clock);
            let _job = Job(self.host.pool.spawn(Class::Audit, move || {
                let began = clock();
                let judgement =
                    contain(|| sample.before.recheck(&sample.step, MOST_WORK)).flatten();
                mailbox.post(Rechecked { position, judgement, took: clock() - began });
            }));
            self.stage = Stage::Searching { _job };
        }
    }

    /// No answer will come for the steps through here.
    pub fn forget_through(&mut self, position: Position) {
        self.take_sample_if(|own| own <= position);
    }

    pub fn poll(&mut self) -> Option<Rechecked> {
        let (rechecked, now) = (self.mailbox.take().pop()?, (self.host.clock)());
        self.stage = Stage::Resting { until: now + rechecked.took * REST_FACTOR };
        Some(rechecked)
    }

    fn take_sample_if(&mut self, is_it: impl Fn(Position) -> bool) -> Option<Box<Sample>> {
        match std::mem::replace(&mut self.stage, Stage::AwaitingStep) {
            Stage::AwaitingAnswer(sample) if is_it(sample.position) => return Some(sample),
            stage => self.stage = stage,
        }
        None
    }
}
