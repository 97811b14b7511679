//! Threads that search slow steps slice by slice. The step that has had the least work goes first.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use hopcheck_core::{Core, Inquest, Part};
use hopcheck_model::Judgement;
use hopcheck_tables::Tables;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::subject::{ns, thread_ns};

/// One idle thread looks out for this long, so that the in-order thread needn't wake any.
const SPIN: Duration = Duration::from_micros(500);
const STACK_BYTES: usize = 64 << 20;
const NICENESS: i32 = 10;

#[derive(Clone, Copy, clap::Args)]
pub struct Settings {
    #[arg(long, default_value_t = 9)]
    pub workers: usize,
    /// The most threads that work on one step
    #[arg(long, default_value_t = 64)]
    pub width: usize,
    /// Work after which a part hands back its rest
    #[arg(long, default_value_t = 30_000)]
    pub slice: u64,
    /// Begin each part with no caches, so that counted work doesn't depend on who ran what
    #[arg(long)]
    pub cold: bool,
}

pub struct Task {
    pub tables: Arc<Tables>,
    pub inquest: Inquest,
    /// How much its waiting costs.
    pub weight: u64,
    pub done: Box<dyn FnOnce(Judgement, Cost) + Send + Sync>,
}

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub work: u64,
    pub cpu_ns: u64,
    /// The longest chain of parts, each of which came from the one before.
    pub chain_ns: u64,
    pub longest_part_ns: u64,
    pub parts: u64,
}

#[expect(clippy::vec_box, reason = "a core is large, and moves under the lock")]
struct Job {
    task: Arc<Task>,
    /// Each with the length of its chain.
    parts: VecDeque<(Part, u64)>,
    running: usize,
    is_queued: bool,
    /// Those whose caches are of its tables.
    cores: Vec<Box<Core>>,
    cost: Cost,
}

#[derive(Default)]
#[expect(clippy::vec_box, reason = "a core is large, and moves under the lock")]
struct State {
    jobs: HashMap<u64, Job>,
    queue: BinaryHeap<Reverse<(u64, u64)>>,
    spare: Vec<Box<Core>>,
    next_id: u64,
    has_lookout: bool,
}

pub struct Pool {
    settings: Settings,
    state: Mutex<State>,
    wake: Condvar,
    queued: AtomicUsize,
    pub most_jobs: AtomicUsize,
    pub cpu_ns: AtomicU64,
}

impl Pool {
    pub fn start(settings: Settings) -> Arc<Self> {
        let (state, wake, queued, most_jobs, cpu_ns) = Default::default();
        let pool = Arc::new(Self { settings, state, wake, queued, most_jobs, cpu_ns });
        for _ in 0..settings.workers {
            let (pool, thread) =
                (pool.clone(), std::thread::Builder::new().stack_size(STACK_BYTES));
            thread.spawn(move || pool.work()).unwrap();
        }
        pool
    }

    pub fn add(&self, task: Task) {
        let parts: VecDeque<_> = task.inquest.first_parts().into_iter().map(|it| (it, 0)).collect();
        if parts.is_empty() {
            drop(task.tables);
            return (task.done)(Judgement::default(), Cost::default());
        }
        let (task, cores, cost) = (Arc::new(task), Vec::new(), Cost::default());
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        state.jobs.insert(id, Job { task, parts, running: 0, is_queued: false, cores, cost });
        self.most_jobs.fetch_max(state.jobs.len(), Relaxed);
        self.offer(&mut state, id);
    }

    /// Queues the job if another thread could work on it.
    fn offer(&self, state: &mut State, id: u64) {
        let job = state.jobs.get_mut(&id).unwrap();
        if !job.is_queued && !job.parts.is_empty() && job.running < self.settings.width {
            job.is_queued = true;
            let had = job.cost.cpu_ns + job.running as u64 * 500_000;
            state.queue.push(Reverse((had / job.task.weight, id)));
        }
        self.queued.store(state.queue.len(), Relaxed);
        if !state.queue.is_empty() && !state.has_lookout {
            self.wake.notify_one();
        }
    }

    fn next(&self, state: &mut MutexGuard<State>) -> u64 {
        loop {
            if let Some(Reverse((_, id))) = state.queue.pop() {
                return id;
            }
            self.queued.store(0, Relaxed);
            if !std::mem::replace(&mut state.has_lookout, true) {
                let begun = Instant::now();
                MutexGuard::unlocked(state, || {
                    while self.queued.load(Relaxed) == 0 && begun.elapsed() < SPIN {
                        std::hint::spin_loop();
                    }
                });
                state.has_lookout = false;
            }
            if state.queue.is_empty() {
                self.wake.wait(state);
            }
        }
    }

    fn work(&self) {
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS).unwrap();
        let mut state = self.state.lock();
        loop {
            let id = self.next(&mut state);
            let State { jobs, spare, .. } = &mut *state;
            let job = jobs.get_mut(&id).unwrap();
            let (part, chain_ns) = job.parts.pop_front().expect("a queued job has a part");
            (job.is_queued, job.running) = (false, job.running + 1);
            let (task, warm) = (job.task.clone(), job.cores.pop());
            let is_cold = warm.is_none() || self.settings.cold;
            let mut core = warm.or_else(|| spare.pop()).unwrap_or_default();
            self.offer(&mut state, id);

            let (left, spent) = MutexGuard::unlocked(&mut state, || {
                let (begun, wall, task) = (thread_ns(), Instant::now(), task);
                if is_cold {
                    core.forget();
                }
                let mut left = Vec::new();
                if task.inquest.wants(&part) {
                    left = core.run(&task.tables, &task.inquest, part, self.settings.slice);
                }
                (left, ns(wall).min(thread_ns() - begun))
            });
            self.cpu_ns.fetch_add(spent, Relaxed);
            let is_crowded = state.jobs.len() > 4 * self.settings.workers;
            let State { jobs, spare, .. } = &mut *state;
            let job = jobs.get_mut(&id).unwrap();
            let (late, next): (Vec<_>, Vec<_>) = left.into_iter().partition(Part::is_late);
            next.into_iter().rev().for_each(|it| job.parts.push_front((it, chain_ns + spent)));
            job.parts.extend(late.into_iter().map(|it| (it, chain_ns + spent)));
            job.running -= 1;
            if is_crowded {
                spare.push(core)
            } else {
                job.cores.push(core)
            }
            let cost = &mut job.cost;
            (cost.cpu_ns, cost.parts) = (cost.cpu_ns + spent, cost.parts + 1);
            cost.chain_ns = cost.chain_ns.max(chain_ns + spent);
            cost.longest_part_ns = cost.longest_part_ns.max(spent);
            if job.running > 0 || !job.parts.is_empty() {
                self.offer(&mut state, id);
                continue;
            }
            let Job { task, mut cores, mut cost, .. } = jobs.remove(&id).unwrap();
            spare.append(&mut cores);
            MutexGuard::unlocked(&mut state, || {
                let Task { tables, inquest, done, .. } = Arc::into_inner(task).unwrap();
                cost.work = inquest.work();
                done(inquest.judgement(), cost);
                let begun = Instant::now();
                drop((tables, inquest));
                self.cpu_ns.fetch_add(ns(begun), Relaxed);
            });
        }
    }
}
