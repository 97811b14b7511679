//! Has the pool do the re-proofs that would hold up a replica's own thread.
//!
//! A fork proves afresh what the replica has postponed, takes the steps that have come meanwhile, and changes
//! places with the replica's engine. Only the proof is ever out of date, and that costs time but no answer.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_engine::{Engine, contain};
use hopcheck_model::Step;
use hopcheck_pool::Class;

use super::host::{Host, Job, Mailbox};
use super::trial::Ahead;

/// A fork proves afresh for about so long, and then catches up, since the rest may be of no use by then.
const PROVING: Duration = Duration::from_secs(1);
/// The replica's own thread applies the last so many operations to it.
const LAST_OPS: usize = 64;
/// With so many still to come, it is given up.
const MOST_OPS: usize = 500_000;

pub struct Reproof {
    host: Host,
    running: Option<Running>,
    /// It rests for as long as the last took, so that one engine's proof takes half a core at most.
    rests_until: Duration,
}

struct Running {
    _job: Job,
    /// `None` after a panic.
    mailbox: Arc<Mailbox<Option<Box<Engine>>>>,
    began: Duration,
    /// Those that the fork has yet to be given.
    steps: Vec<Arc<Step>>,
    ops: usize,
}

impl Reproof {
    pub fn new(host: Host) -> Self {
        Self { host, running: None, rests_until: Duration::ZERO }
    }

    /// Takes each step that the engine has applied for good.
    pub fn note_step(&mut self, step: &Arc<Step>) {
        if let Some(running) = &mut self.running {
            running.steps.push(step.clone());
            running.ops += 1 + step.ops().count();
            if running.ops > MOST_OPS {
                self.end();
            }
        }
    }

    /// Call it too whenever the engine changes by other means than a step.
    pub fn end(&mut self) {
        if let Some(Running { began, .. }) = self.running.take() {
            let now = (self.host.clock)();
            self.rests_until = now + (now - began);
        }
    }

    /// It may replace the engine, once that has taken back what it is `ahead` by.
    pub fn poll(&mut self, engine: &mut Engine, ahead: &mut Ahead) {
        let clock = self.host.clock;
        let Some(running) = &mut self.running else {
            if engine.has_postponed() && clock() >= self.rests_until {
                ahead.take_back(engine);
                self.start(engine.fork().into(), clock(), move |fork| {
                    let began = clock();
                    fork.set_postponing(false);
                    while fork.reprove() && clock() - began < PROVING {}
                    fork.set_postponing(true);
                });
            }
            return;
        };
        let Some(fork) = running.mailbox.take().pop() else { return };
        let (steps, began, ops) = (std::mem::take(&mut running.steps), running.began, running.ops);
        let catch_up = move |fork: &mut Engine| steps.iter().for_each(|it| fork.apply(it));
        match fork {
            Some(fork) if ops > LAST_OPS => self.start(fork, began, catch_up),
            Some(mut fork) => {
                catch_up(&mut fork);
                ahead.take_back(engine);
                engine.swap_with(&mut fork);
                self.host.pool.spawn(Class::Slow, move || drop(fork));
                self.end();
            }
            None => self.end(),
        }
    }

    fn start(
        &mut self,
        mut fork: Box<Engine>,
        began: Duration,
        work: impl FnOnce(&mut Engine) + Send + 'static,
    ) {
        let mailbox = Mailbox::new(&self.host);
        let own = mailbox.clone();
        let work = move || own.post(contain(|| work(&mut fork)).map(|()| fork));
        // Fresh steps are cleared by the proof, so it comes before the backlog.
        let _job = Job(self.host.pool.spawn(Class::Question, work));
        self.running = Some(Running { _job, mailbox, began, steps: Vec::new(), ops: 0 });
    }
}
