//! Decides whose slice runs next. It has no threads and no clock.
//!
//! - Classes go in their order. Within one, the job that has had the least time for its weight goes first,
//!   so a short job never waits for a long one.
//! - That alone would have like jobs all end last, and a restart would lose all their work. So once a class's
//!   oldest job has waited a while, it gets at least half of the class's time.
//! - Each class can always run one slice, so none starves. None but verdicts can take all the cores.
//! - Some slices can't pause. So a job that has hardly run may start even when all cores are taken, and the
//!   system shares them out until it is done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Until it has had this much time, a job may be a short one.
const SHORT: Duration = Duration::from_millis(1);
/// What a slice is taken to cost until it ends.
const GUESS: Duration = Duration::from_micros(500);
/// A job is overdue once the others of its class have had this much of each core since it came.
const OVERDUE: Duration = Duration::from_millis(100);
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
    /// What its class had been served when it came.
    came_at: Duration,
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
    is_oldest: bool,
}

/// One class's jobs that have a slice to run.
#[derive(Default)]
struct Ready {
    by_time_had: BTreeSet<(Duration, JobId)>,
    by_age: BTreeSet<JobId>,
    served: Duration,
    /// How much more time the others have had than the oldest, since that was overdue.
    owed: Duration,
}

impl Ready {
    fn remove(&mut self, place: (Duration, JobId)) {
        self.by_time_had.remove(&place);
        self.by_age.remove(&place.1);
    }
}

pub(crate) struct Schedule {
    cores: usize,
    accounts: BTreeMap<JobId, Account>,
    ready: [Ready; CLASSES],
    /// By class, how many slices are running.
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
        let came_at = self.ready[class.rank()].served;
        self.accounts.insert(id, Account { class, served: Duration::ZERO, running: 0, came_at });
        self.set_ready(id);
        id
    }

    /// Call it after each of the job's turns has begun or ended, if it has a slice to run.
    pub fn set_ready(&mut self, id: JobId) {
        let account = &self.accounts[&id];
        let ready = &mut self.ready[account.class.rank()];
        ready.by_time_had.insert(account.place(id));
        ready.by_age.insert(id);
    }

    pub fn remove(&mut self, id: JobId) {
        if let Some(account) = self.accounts.remove(&id) {
            self.ready[account.class.rank()].remove(account.place(id));
        }
    }

    pub fn next(&self) -> Option<JobId> {
        let has_an_idle_core =
            self.running[..Class::Audit.rank()].iter().sum::<usize>() < self.cores;
        let firsts = self.ready.iter().flat_map(|ready| {
            let is_owed = |id: &JobId| ready.owed > GUESS * self.accounts[id].running;
            [
                ready.by_age.first().copied().filter(is_owed),
                ready.by_time_had.first().map(|it| it.1),
            ]
        });
        firsts.flatten().find(|id| {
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
        let ready = &mut self.ready[account.class.rank()];
        let is_oldest = ready.by_age.first() == Some(&job);
        ready.remove(account.place(job));
        self.running[account.class.rank()] += 1;
        account.running += 1;
        Some(Turn { job, class: account.class, is_oldest })
    }

    pub fn end_turn(&mut self, Turn { job, class, is_oldest }: Turn, took: Duration) {
        self.running[class.rank()] -= 1;
        let ready = &mut self.ready[class.rank()];
        let oldest = ready.by_age.first().map(|it| &self.accounts[it]);
        let waited = oldest.map(|it| ready.served - it.came_at - it.served);
        ready.owed = match waited {
            _ if is_oldest => ready.owed.saturating_sub(took),
            Some(waited) if waited >= OVERDUE * self.cores as u32 => ready.owed + took,
            _ => Duration::ZERO,
        };
        ready.served += took;
        if let Some(account) = self.accounts.get_mut(&job) {
            ready.remove(account.place(job));
            account.running -= 1;
            account.served += took;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_millis(1);

    /// One core's jobs, with how many slices each has left.
    struct Backlog(Schedule, BTreeMap<JobId, u32>);

    impl Backlog {
        fn add(&mut self, slices: u32) -> JobId {
            let id = self.0.add(Class::Verdict { weight: 1 });
            self.1.insert(id, slices);
            id
        }

        fn run(&mut self, slices: u32) {
            for _ in 0..slices {
                let turn = self.0.begin_turn().unwrap();
                let (id, left) = (turn.job, self.1.remove(&turn.job).unwrap() - 1);
                self.0.end_turn(turn, SLICE);
                if left == 0 {
                    self.0.remove(id);
                } else {
                    self.1.insert(id, left);
                    self.0.set_ready(id);
                }
            }
        }
    }

    #[test]
    fn a_backlog_of_like_jobs_ends_oldest_first_at_half_speed_or_better() {
        let mut backlog = Backlog(Schedule::new(1), BTreeMap::new());
        let jobs = Vec::from_iter((0..100).map(|_| backlog.add(300)));
        backlog.run(200 + 10 * 2 * 300);
        assert!(jobs[..10].iter().all(|it| !backlog.1.contains_key(it)));
    }

    #[test]
    fn a_long_job_and_a_stream_of_short_ones_starve_neither() {
        let mut backlog = Backlog(Schedule::new(1), BTreeMap::new());
        let long = backlog.add(1000);
        for _ in 0..1200 {
            backlog.add(2);
            backlog.run(2);
        }
        assert!(!backlog.1.contains_key(&long));

        let mut backlog = Backlog(Schedule::new(1), BTreeMap::new());
        backlog.add(30_000);
        backlog.run(10);
        for _ in 0..1000 {
            let short = backlog.add(3);
            backlog.run(7);
            assert!(!backlog.1.contains_key(&short));
        }
    }
}
