//! Compares variations of whichever cases reach the rarest branches of the proof and the core.
//!
//! `guided FIRST_SEED SECONDS FOLDER...` starts from the cases in the folders. It writes a shrunk case for
//! each rare branch to `rare/`, and each failure to `failing/`. `plant.py` builds it.

#![allow(unsafe_code)]

use hopcheck_compare::{Case, Features, compare_verdicts, random_case, shrink, variation};
use rand::prelude::*;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The lot that draws the mixed settings.
const MIXED: u64 = 30;
const SLOW_CASE: Duration = Duration::from_millis(30);
const SHRINKING: Duration = Duration::from_millis(700);
const VARIATIONS: usize = 200;

/// The addresses of the compiler's counters, one byte for each branch.
static COUNTERS: Mutex<(usize, usize)> = Mutex::new((0, 0));

#[unsafe(no_mangle)]
extern "C" fn __sanitizer_cov_8bit_counters_init(start: usize, end: usize) {
    *COUNTERS.lock().unwrap() = (start, end);
}

fn take_branches() -> Vec<usize> {
    let (start, end) = *COUNTERS.lock().unwrap();
    // Only this thread runs the code that is counted.
    let counters = unsafe { std::slice::from_raw_parts_mut(start as *mut u8, end - start) };
    let taken = counters.iter().enumerate().filter(|it| *it.1 != 0).map(|it| it.0).collect();
    counters.fill(0);
    taken
}

#[derive(Clone, Default)]
struct Branch {
    /// The cases that took it, and some for each time that it was picked.
    attention: usize,
    smallest: Option<(usize, Rc<Case>)>,
    is_shrunk: bool,
}

#[derive(Default)]
struct Search {
    branches: Vec<Branch>,
    steps: u64,
}

impl Search {
    fn run(&mut self, mut case: Case, seed: u64, is_shrunk: bool) {
        take_branches();
        let started = Instant::now();
        match compare_verdicts(&case, MIXED) {
            Ok(tally) => self.steps += tally.get("steps"),
            Err(mismatch) => {
                println!("seed {seed}, after {} steps: {mismatch}", self.steps);
                case.turns.truncate(mismatch.turn + 1);
                let case = shrink(case, |it| compare_verdicts(it, MIXED).is_err());
                return std::fs::write(format!("failing/{seed}.txt"), case.to_string()).unwrap();
            }
        }
        if started.elapsed() > SLOW_CASE {
            return;
        }
        let changes = case.base.iter().chain(case.turns.iter().flat_map(|it| &it.step.changes));
        let (size, case) = (changes.map(|it| it.ops.len()).sum(), Rc::new(case));
        for place in take_branches() {
            self.branches.resize(self.branches.len().max(place + 1), Branch::default());
            let branch = &mut self.branches[place];
            branch.attention += 1;
            if branch.smallest.as_ref().is_none_or(|it| size < it.0) {
                (branch.smallest, branch.is_shrunk) = (Some((size, case.clone())), is_shrunk);
            }
        }
    }

    fn rarest(&mut self, seed: u64) -> Case {
        let known = self.branches.iter_mut().enumerate().filter(|it| it.1.smallest.is_some());
        let (place, branch) = known.min_by_key(|it| it.1.attention).unwrap();
        branch.attention += VARIATIONS;
        let mut case = Case::clone(&branch.smallest.as_ref().unwrap().1);
        if !std::mem::replace(&mut branch.is_shrunk, true) {
            let started = Instant::now();
            case = shrink(case, |it| {
                take_branches();
                started.elapsed() < SHRINKING
                    && it.network.switches().count() > 1
                    && compare_verdicts(it, MIXED).is_ok()
                    && take_branches().contains(&place)
            });
            if case.to_string().parse::<Case>().is_ok() {
                std::fs::write(format!("rare/{seed}.txt"), case.to_string()).unwrap();
            }
            self.run(case.clone(), seed, true);
        }
        case
    }
}

fn search(args: &[String]) {
    let (mut rng, started) = (StdRng::seed_from_u64(args[1].parse().unwrap()), Instant::now());
    let mut search = Search::default();
    for mut case in args[3..].iter().flat_map(|it| Case::read_all(it.as_ref()).unwrap()) {
        search.run(case.clone(), rng.random(), true);
        case.low_thresholds = rng.random();
        search.run(case, rng.random(), true);
    }
    while started.elapsed().as_secs() < args[2].parse().unwrap() {
        let (seed, dense) = (rng.random(), rng.random_bool(0.3));
        let (rollouts, no_rewrites, no_intents) = (!dense, !dense, true);
        let features = Features { rollouts, dense, no_rewrites, no_intents, ..Features::default() };
        search.run(random_case(seed, features), seed, false);
        let original = search.rarest(seed);
        let begun = Instant::now();
        for _ in (0..VARIATIONS).take_while(|_| begun.elapsed() < SHRINKING) {
            let (seed, low_thresholds) = (rng.random(), original.low_thresholds);
            let mut case = Case { intents: Vec::new(), ..variation(&original, seed) };
            case.low_thresholds = low_thresholds | case.low_thresholds & rng.random::<u64>();
            search.run(case, seed, false);
        }
    }
    let taken = search.branches.iter().filter(|it| it.smallest.is_some()).count();
    println!("{} steps, {taken} of {} branches", search.steps, search.branches.len());
}

fn main() {
    ["rare", "failing"].iter().for_each(|it| std::fs::create_dir_all(it).unwrap());
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| search(&Vec::from_iter(std::env::args())));
}
