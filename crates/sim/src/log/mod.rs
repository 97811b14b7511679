//! The log alone: whichever node leads proposes numbered entries and reads, as fast as it is let.
//!
//! A run fails if two nodes ever apply different entries, an acknowledged entry is lost, a term's
//! entries have a gap, a read misses an acknowledged entry, a node stops by itself, or the log
//! doesn't come back once the faults end.

pub mod congestion;
mod history;
pub mod members;
pub mod rejoining;
pub mod room;
pub mod slow;
pub mod stage;
pub mod stalls;
pub mod votes;

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use hopcheck_log::{LeaderState, Log, Term};
use parking_lot::Mutex;

use crate::faults::Faults;
use crate::logs::{Logs, Opener, log_nodes};
use crate::world::{Dice, Program, World};
use crate::{Bug, Failures, Outcome, RECOVERY_MS};
use history::{Chain, History, Numbered};

const FAULTS_MS: u64 = 15_000;

#[derive(Clone)]
struct Run {
    logs: Logs,
    history: Arc<Mutex<History>>,
    failures: Failures,
    bug: Option<Bug>,
}

pub fn run(seed: u64, bug: Option<Bug>) -> Result<Outcome, String> {
    let mut world = World::new(seed);
    let run = Run::start(&mut world, bug, log_nodes(seed));
    let (Run { logs, history, failures, .. }, program) = (run.clone(), run.program());
    let founders = logs.listed();

    let mut faults = Faults::new(&world);
    let replace_at_ms = world.dice.within(1000, 2 * FAULTS_MS);
    let mut goal = None;
    loop {
        let has_faults = world.now_ms < FAULTS_MS;
        let targets = || logs.targets(Vec::new());
        faults.step(&mut world, has_faults.then_some(targets));
        logs.tend(&mut world, &mut faults);
        if has_faults && world.now_ms == replace_at_ms {
            logs.replace_one(&mut world, &mut faults, program.clone());
        }
        failures.check(world.now_ms)?;
        if !has_faults {
            let goal = *goal.get_or_insert(history.lock().last_acknowledged + 20);
            if history.lock().last_acknowledged >= goal && logs.have_applied(goal) {
                break;
            }
            if world.now_ms > FAULTS_MS + RECOVERY_MS {
                return Err(format!("the log didn't come back:{}", logs.describe()));
            }
        }
    }
    let history = history.lock();
    let counts = [
        ("acknowledged", history.acknowledged),
        ("reads", history.reads),
        ("terms", history.terms()),
        ("restores", history.restores),
        ("replacements", u64::from(logs.listed() != founders)),
    ];
    Ok(Outcome::new(&world, &faults, FAULTS_MS, counts))
}

impl Run {
    fn start(world: &mut World, bug: Option<Bug>, count: usize) -> Self {
        let failures = Failures::default();
        let logs = Logs::new(world, bug, &failures, count);
        let run = Self { logs, history: Arc::default(), failures, bug };
        run.logs.listed().iter().for_each(|name| world.add(name, run.program()));
        run
    }

    fn program(&self) -> Program {
        let run = self.clone();
        Rc::new(move |environment| {
            let run = run.clone();
            Box::pin(async move {
                run.logs
                    .keep_running(&environment, |opener| run.clone().node(opener).boxed())
                    .await;
            })
        })
    }

    async fn node(self, opener: &Opener) -> anyhow::Result<()> {
        let environment = &opener.environment;
        let mut links = environment.network.listen(&environment.name);
        let chain = Chain::new(self.history.clone(), self.failures.clone(), self.bug);
        let log = opener.open(chain.clone()).await?;
        let mut leadership = log.leadership();
        let leading = async {
            loop {
                let now = leadership.borrow_and_update().clone();
                if let LeaderState::Leading(term) = now {
                    // They go on until the log refuses them, whatever the watch says meanwhile.
                    let dice = &environment.dice;
                    tokio::spawn(self.clone().propose(log.clone(), term, dice.clone()));
                    tokio::spawn(self.clone().read(log.clone(), term, chain.clone(), dice.clone()));
                }
                _ = leadership.changed().await;
            }
        };
        let serving = async {
            while let Some(link) = links.recv().await {
                log.serve(link);
            }
        };
        tokio::select! {
            () = leading => Ok(()),
            () = serving => Ok(()),
            error = log.failed() => Err(error.into()),
        }
    }

    async fn propose(self, log: Log, term: Term, dice: Dice) {
        let mut under_way = VecDeque::new();
        let mut deposed = false;
        for number in 0.. {
            let entry = Numbered { term, number };
            let mut bytes = postcard::to_stdvec(&entry).expect("plain data");
            let padding = if dice.percent(1) { 40_000 } else { 100 };
            bytes.resize(bytes.len() + dice.within(0, padding) as usize, 1);
            under_way.push_back((entry, log.propose(term, bytes.into())));
            dice.sleep_ms(0, dice.pick(&[0, 10, 30])).await;
            while let Some((entry, proposal)) = under_way.front_mut() {
                let Some(outcome) = proposal.now_or_never() else { break };
                match outcome {
                    Ok(index) => self.history.lock().acknowledge(index, *entry, &self.failures),
                    Err(_) => deposed = true,
                }
                under_way.pop_front();
            }
            if deposed && under_way.is_empty() {
                return;
            }
            if under_way.len() > 100 {
                dice.sleep_ms(100, 500).await;
            }
        }
    }

    async fn read(self, log: Log, term: Term, chain: Chain, dice: Dice) {
        loop {
            let needed = self.history.lock().last_acknowledged;
            let is_confirmed = match self.bug {
                Some(Bug::ReadWithoutQuorum) => {
                    *log.leadership().borrow() == LeaderState::Leading(term)
                }
                _ => log.read_index(term).await.is_ok(),
            };
            if !is_confirmed {
                return;
            }
            self.history.lock().reads += 1;
            if chain.applied() < needed {
                self.failures.report(format!("a read missed entry {needed}"));
            }
            dice.sleep_ms(1, 40).await;
        }
    }
}
