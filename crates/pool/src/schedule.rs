//! Decides whose slice runs next. It has no threads and no clock.
//!
//! - Classes go in their order. Within one, the job that has had the least time for its weight goes first,
//!   so a short job never waits for a long one.
//! - Each class can always run one slice, so none starves. None but verdicts can take all the cores.
//! - Some slices can't pause. So a job that has hardly run may start even when all cores are taken, and the
//!   system shares them out until it is done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Until it has had this much time, a job may be a short one.
const SHORT: Duration = Duration::from_millis(1);
/// What a slice is taken to cost until it ends.
const GUESS: Duration = Duration::from_micros(500);
const CLASSES: usize = 5;

/// What a job is for, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A switch's later changes wait for this one, so give a busy switch more weight.
    Verdict {
        weight: u32,
    },
    Gate,
    Rewind,
    Question,
    /// It may take minutes, so it runs at a lower priority.
    Audit,
}

impl Class {
    fn rank(self) -> usize {
        match self {
            Self::Verdict { .. } => 0,
            Self::Gate => 1,
            Self::Rewind => 2,
            Self::Question => 3,
            Self::Audit => 4,
        }
    }

    fn weight(self) -> u32 {
        if let Self::Verdict { weight } = self { weight.max(1) } else { 1 }
    }

    /// How many of so many cores its long jobs may take.
    fn share(self, cores: usize) -> usize {
        match self {
            Self::Verdict { .. } => cores,
            Self::Gate => (cores * 3).div_ceil(4),
            Self::Rewind | Self::Question | Self::Audit => cores.div_ceil(2),
        }
    }

    /// Likewise, together with those that may be short.
    fn most_turns(self, cores: usize) -> usize {
        self.share(cores) * if matches!(self, Self::Rewind | Self::Audit) { 1 } else { 2 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobId(u64);

struct Account {
    class: Class,
    served: Duration,
    running: u32,
}

impl Account {
    fn had(&self) -> Duration {
        self.served + GUESS * self.running
    }

    fn place(&self, id: JobId) -> (Duration, JobId) {
        (self.had() / self.class.weight(), id)
    }
}

/// The right to run one slice. Give it back to [`Schedule::end_turn`].
#[must_use]
pub(crate) struct Turn {
    pub job: JobId,
    pub class: Class,
}

pub(crate) struct Schedule {
    cores: usize,
    accounts: BTreeMap<JobId, Account>,
    /// By class, the jobs that have a slice to run, and how many slices are running.
    ready: [BTreeSet<(Duration, JobId)>; CLASSES],
    running: [usize; CLASSES],
    added: u64,
}

impl Schedule {
    pub fn new(cores: usize) -> Self {
        let (accounts, ready, running, added) = Default::default();
        Self { cores, accounts, ready, running, added }
    }

    /// No more slices than this ever run at once.
    pub fn most_turns(&self) -> usize {
        let classes = [
            Class::Verdict { weight: 1 },
            Class::Gate,
            Class::Rewind,
            Class::Question,
            Class::Audit,
        ];
        classes.map(|it| it.most_turns(self.cores)).into_iter().sum()
    }

    pub fn add(&mut self, class: Class) -> JobId {
        let id = JobId(self.added);
        self.added += 1;
        self.accounts.insert(id, Account { class, served: Duration::ZERO, running: 0 });
        self.set_ready(id);
        id
    }

    /// Call it after each of the job's turns has begun or ended, if it has a slice to run.
    pub fn set_ready(&mut self, id: JobId) {
        let account = &self.accounts[&id];
        self.ready[account.class.rank()].insert(account.place(id));
    }

    pub fn remove(&mut self, id: JobId) {
        if let Some(account) = self.accounts.remove(&id) {
            self.ready[account.class.rank()].remove(&account.place(id));
        }
    }

    pub fn next(&self) -> Option<JobId> {
        let has_an_idle_core =
            self.running[..Class::Audit.rank()].iter().sum::<usize>() < self.cores;
        self.ready.iter().filter_map(|it| Some(it.first()?.1)).find(|id| {
            let account = &self.accounts[id];
            let (rank, share) = (account.class.rank(), account.class.share(self.cores));
            let running = self.running[rank];
            // Later classes' slices may be long, so verdicts don't wait for them.
            running == 0
                || running < share && (has_an_idle_core || rank == 0)
                || running < account.class.most_turns(self.cores) && account.had() < SHORT
        })
    }

    pub fn begin_turn(&mut self) -> Option<Turn> {
        let job = self.next()?;
        let account = self.accounts.get_mut(&job).expect("a job that is ready has an account");
        self.ready[account.class.rank()].remove(&account.place(job));
        self.running[account.class.rank()] += 1;
        account.running += 1;
        Some(Turn { job, class: account.class })
    }

    pub fn end_turn(&mut self, Turn { job, class }: Turn, took: Duration) {
        self.running[class.rank()] -= 1;
        if let Some(account) = self.accounts.get_mut(&job) {
            self.ready[class.rank()].remove(&account.place(job));
            account.running -= 1;
            account.served += took;
        }
    }
}
