//! Decides whose slice runs next. It has no threads and no clock.
//!
//! - Classes go in their order. Within one, the job that has had the least time goes first, so a short job
//!   never waits for a long one.
//! - That alone would have like jobs all end last, and a restart would lose all their work. So once a class's
//!   oldest job has waited a while, it gets at least half of the class's time.
//! - Each class can always run one slice, so none starves.
//! - Some slices can't pause. So a job that has hardly run may start even when all cores are taken, and the
//!   system shares them out until it is done.
//! - A verdict that takes long sinks to the last two classes. A search's memory grows with its work, so only
//!   a few jobs of the last are served at a time, and the others wait as small as they came.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Until it has had this much time, a job may be a short one.
const SHORT: Duration = Duration::from_millis(1);
/// After this much a verdict is [`Class::Slow`].
const FRESH: Duration = Duration::from_millis(5);
/// What a slice is taken to cost until it ends.
const GUESS: Duration = Duration::from_micros(500);
/// A job is overdue once the others of its class have had this much of each core since it came.
const OVERDUE: Duration = Duration::from_millis(100);

/// What a job is for, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Verdict,
    Gate,
    Rewind,
    Question,
    /// It may take minutes, so it runs at a lower priority.
    Audit,
    /// A verdict that isn't prompt any more, but may still end soon.
    Slow,
    /// One that hasn't.
    Long,
}

impl Class {
    const ALL: [Self; 7] = {
        use Class::*;
        [Verdict, Gate, Rewind, Question, Audit, Slow, Long]
    };

    /// How many of so many cores its long jobs may take.
    fn share(self, cores: usize) -> usize {
        match self {
            Self::Verdict | Self::Slow | Self::Long => cores,
            Self::Gate => (cores * 3).div_ceil(4),
            Self::Rewind | Self::Question | Self::Audit => cores.div_ceil(2),
        }
    }

    /// Likewise, together with those that may be short.
    fn most_turns(self, cores: usize) -> usize {
        let may_be_short = matches!(self, Self::Verdict | Self::Gate | Self::Question);
        self.share(cores) * if may_be_short { 2 } else { 1 }
    }
}

/// A thread's priority with the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    Usual,
    /// For most of a backlog, which so takes only the cores that nothing else on the machine wants.
    Low,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobId(u64);

struct Account {
    class: Class,
    /// In all classes.
    served: Duration,
    /// After this much it is [`Class::Long`], if it is a verdict.
    long_after: Duration,
    running: u32,
    is_ready: bool,
    /// What its class, and it, had been served when it came to that class.
    came_at: (Duration, Duration),
}

impl Account {
    fn had(&self) -> Duration {
        self.served + GUESS * self.running
    }

    fn due_class(&self) -> Class {
        match self.class {
            Class::Verdict | Class::Slow if self.served >= self.long_after => Class::Long,
            Class::Verdict if self.served >= FRESH => Class::Slow,
            class => class,
        }
    }
}

/// The right to run one slice. Give it back to [`Schedule::end_turn`].
#[must_use]
pub(crate) struct Turn {
    pub job: JobId,
    pub class: Class,
    priority: Priority,
    is_oldest: bool,
}

/// One class's jobs.
#[derive(Default)]
struct Queue {
    /// Those that have a slice to run.
    by_time_had: BTreeSet<(Duration, JobId)>,
    by_age: BTreeSet<JobId>,
    jobs: usize,
    /// By priority, how many slices are running.
    running: [usize; 2],
    served: Duration,
    /// How much more time the others have had than the oldest, since that was overdue.
    owed: Duration,
}

impl Queue {
    fn remove(&mut self, id: JobId, account: &Account) {
        self.by_time_had.remove(&(account.had(), id));
        self.by_age.remove(&id);
    }

    fn running(&self) -> usize {
        self.running.iter().sum()
    }
}

pub(crate) struct Schedule {
    cores: usize,
    accounts: BTreeMap<JobId, Account>,
    queues: [Queue; Class::ALL.len()],
    /// The long jobs that aren't served yet.
    waiting: BTreeSet<JobId>,
    added: u64,
}

impl Schedule {
    pub fn new(cores: usize) -> Self {
        let (accounts, queues, waiting, added) = Default::default();
        Self { cores, accounts, queues, waiting, added }
    }

    /// No more slices than this ever run at once.
    pub fn most_turns(&self, priority: Priority) -> usize {
        match priority {
            Priority::Usual => Class::ALL.map(|it| it.most_turns(self.cores)).into_iter().sum(),
            Priority::Low => self.cores,
        }
    }

    /// Whether slow verdicts would fill the cores for a while.
    pub fn has_backlog(&self) -> bool {
        self.queue(Class::Slow).jobs + self.queue(Class::Long).jobs > 2 * self.cores
    }

    pub fn add(&mut self, class: Class, long_after: Duration) -> JobId {
        let id = JobId(self.added);
        self.added += 1;
        let (served, came_at) = Default::default();
        let account = Account { class, served, long_after, running: 0, is_ready: true, came_at };
        self.join(id, account);
        id
    }

    /// Call it after each of the job's turns has begun or ended, if it has a slice to run.
    pub fn set_ready(&mut self, id: JobId) {
        let account = self.accounts.get_mut(&id).expect("only jobs have slices");
        account.is_ready = true;
        if !self.waiting.contains(&id) {
            let queue = &mut self.queues[account.class as usize];
            queue.by_time_had.insert((account.had(), id));
            queue.by_age.insert(id);
        }
    }

    pub fn remove(&mut self, id: JobId) {
        self.leave(id);
        self.admit();
    }

    /// The time that a job has had, and whether it has come to be long.
    pub fn standing(&self, id: JobId) -> Option<(Duration, bool)> {
        self.accounts.get(&id).map(|it| (it.served, it.class == Class::Long))
    }

    pub fn next(&self, priority: Priority) -> Option<JobId> {
        let firsts = self.queues.iter().flat_map(|queue| {
            let is_owed = |id: &JobId| queue.owed > GUESS * self.accounts[id].running;
            [
                queue.by_age.first().copied().filter(is_owed),
                queue.by_time_had.first().map(|it| it.1),
            ]
        });
        firsts.flatten().find(|id| self.may_run(&self.accounts[id], priority))
    }

    pub fn begin_turn(&mut self, priority: Priority) -> Option<Turn> {
        let job = self.next(priority)?;
        let account = self.accounts.get_mut(&job).expect("a job that is ready has an account");
        let queue = &mut self.queues[account.class as usize];
        let is_oldest = queue.by_age.first() == Some(&job);
        queue.remove(job, account);
        queue.running[priority as usize] += 1;
        (account.running, account.is_ready) = (account.running + 1, false);
        Some(Turn { job, class: account.class, priority, is_oldest })
    }

    pub fn end_turn(&mut self, Turn { job, class, priority, is_oldest }: Turn, took: Duration) {
        let queue = &mut self.queues[class as usize];
        queue.running[priority as usize] -= 1;
        let oldest = queue.by_age.first().map(|it| &self.accounts[it]);
        let waited =
            oldest.map(|it| (queue.served - it.came_at.0).saturating_sub(it.served - it.came_at.1));
        queue.owed = match waited {
            _ if is_oldest => queue.owed.saturating_sub(took),
            Some(waited) if waited >= OVERDUE * self.cores as u32 => queue.owed + took,
            _ => Duration::ZERO,
        };
        queue.served += took;
        let Some(account) = self.accounts.get_mut(&job) else { return };
        self.queues[account.class as usize].remove(job, account);
        (account.running, account.is_ready) = (account.running - 1, false);
        account.served += took;
        let class = account.due_class();
        if class != account.class
            && let Some(account) = self.leave(job)
        {
            self.join(job, Account { class, ..account });
        }
    }

    fn queue(&self, class: Class) -> &Queue {
        &self.queues[class as usize]
    }

    fn may_run(&self, account: &Account, priority: Priority) -> bool {
        let (class, cores) = (account.class, self.cores);
        let running = self.queue(class).running();
        let urgent: usize = self.queues[..Class::Audit as usize].iter().map(Queue::running).sum();
        if class < Class::Slow {
            // Later classes' slices may be long, so verdicts don't wait for them.
            let has_a_core = urgent < cores || class == Class::Verdict;
            return priority == Priority::Usual
                && (running == 0
                    || running < class.share(cores) && has_a_core
                    || running < class.most_turns(cores) && account.had() < SHORT);
        }
        let last = || self.queues[Class::Slow as usize..].iter();
        let has_a_core = urgent + last().map(Queue::running).sum::<usize>() < cores;
        let usual = |queue: &Queue| queue.running[Priority::Usual as usize];
        let is_urgent_enough = !self.has_backlog() || last().map(usual).sum::<usize>() < cores / 4;
        match priority {
            Priority::Usual => usual(self.queue(class)) == 0 || has_a_core && is_urgent_enough,
            Priority::Low => has_a_core && !is_urgent_enough,
        }
    }

    fn join(&mut self, id: JobId, mut account: Account) {
        let (queue, is_ready) = (&mut self.queues[account.class as usize], account.is_ready);
        queue.jobs += 1;
        account.came_at = (queue.served, account.served);
        self.waiting.extend((account.class == Class::Long).then_some(id));
        self.accounts.insert(id, account);
        self.admit();
        if is_ready {
            self.set_ready(id);
        }
    }

    fn leave(&mut self, id: JobId) -> Option<Account> {
        let account = self.accounts.remove(&id)?;
        let queue = &mut self.queues[account.class as usize];
        queue.remove(id, &account);
        queue.jobs -= 1;
        self.waiting.remove(&id);
        Some(account)
    }

    /// Serves the oldest long job that waits, if there is room. With two more than there are cores,
    /// a few that take minutes don't hold up all the rest.
    fn admit(&mut self) {
        if self.queue(Class::Long).jobs - self.waiting.len() < self.cores + 2
            && let Some(id) = self.waiting.pop_first()
            && self.accounts[&id].is_ready
        {
            self.set_ready(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_millis(1);
    const LONG: Duration = Duration::from_millis(25);

    /// One core's jobs, with how many slices each has left.
    struct Backlog(Schedule, BTreeMap<JobId, u32>, Class);

    impl Backlog {
        fn add(&mut self, slices: u32) -> JobId {
            let id = self.0.add(self.2, LONG);
            self.1.insert(id, slices);
            id
        }

        fn run(&mut self, slices: u32) {
            for _ in 0..slices {
                let turn = self.0.begin_turn(Priority::Usual).unwrap();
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
        let mut backlog = Backlog(Schedule::new(1), BTreeMap::new(), Class::Gate);
        let jobs = Vec::from_iter((0..100).map(|_| backlog.add(300)));
        backlog.run(200 + 10 * 2 * 300);
        assert!(jobs[..10].iter().all(|it| !backlog.1.contains_key(it)));
    }

    #[test]
    fn a_long_job_and_a_stream_of_short_ones_starve_neither() {
        let mut backlog = Backlog(Schedule::new(1), BTreeMap::new(), Class::Gate);
        let long = backlog.add(1000);
        for _ in 0..1200 {
            backlog.add(2);
            backlog.run(2);
        }
        assert!(!backlog.1.contains_key(&long));

        let mut backlog = Backlog(Schedule::new(1), BTreeMap::new(), Class::Gate);
        backlog.add(30_000);
        backlog.run(10);
        for _ in 0..1000 {
            let short = backlog.add(3);
            backlog.run(7);
            assert!(!backlog.1.contains_key(&short));
        }
    }

    #[test]
    fn few_long_verdicts_are_served_at_a_time_and_a_short_one_waits_for_none() {
        let mut backlog = Backlog(Schedule::new(1), BTreeMap::new(), Class::Verdict);
        let jobs = Vec::from_iter((0..100).map(|_| backlog.add(300)));
        backlog.run(100 * 25);
        while backlog.1.len() > 3 {
            let served = backlog.1.values().map(|&left| left < 300 - 25);
            assert!(!served.skip(3).any(|it| it), "only the three oldest are served");
            let short = backlog.add(20);
            backlog.run(20);
            assert!(!backlog.1.contains_key(&short));
            backlog.run(100);
        }
        // Those that are served together share the core, and may end in any order.
        assert!(backlog.1.contains_key(&jobs[99]));
    }

    #[test]
    fn a_backlog_has_few_cores_at_the_usual_priority_but_never_none() {
        let turns = |schedule: &mut Schedule, priority| {
            Vec::from_iter(std::iter::from_fn(|| schedule.begin_turn(priority)).map(|it| it.class))
        };
        let with = |jobs: &[(usize, Class)]| {
            let mut schedule = Schedule::new(8);
            let classes = jobs.iter().flat_map(|&(count, class)| std::iter::repeat_n(class, count));
            classes.for_each(|it| _ = schedule.add(it, LONG));
            schedule
        };
        let mut calm = with(&[(10, Class::Long)]);
        assert_eq!(turns(&mut calm, Priority::Low), []);
        assert_eq!(turns(&mut calm, Priority::Usual).len(), 8);

        let mut idle = with(&[(30, Class::Long)]);
        assert_eq!(turns(&mut idle, Priority::Usual).len(), 2);
        assert_eq!(turns(&mut idle, Priority::Low).len(), 6);

        let mut busy = with(&[(30, Class::Long), (30, Class::Slow), (30, Class::Verdict)]);
        assert_eq!(turns(&mut busy, Priority::Usual)[16..], [Class::Slow, Class::Long]);
        assert_eq!(turns(&mut busy, Priority::Low), []);
    }
}
