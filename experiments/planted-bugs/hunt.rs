//! Seeks a case that shows one planted bug, among variations of cases in which its guard matters.
//!
//! `hunt FILE SECONDS FOLDER...` starts from the cases in the folders, and writes what it finds to FILE.
//! With `AUDITS` set, it compares audits too.
//! `plant.py` builds it and runs it.

use hopcheck_compare::{Case, Features, Mismatch, Tally, compare, compare_thoroughly, random_case, shrink, variation};
use hopcheck_tables::{BUG, HAS_ACTED};
use rand::prelude::*;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The lot that draws the mixed settings.
const MIXED: u64 = 30;
const SHRINKING: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Effect {
    None,
    TurnsTheGuard,
    AltersTheWork,
    WrongAnswer,
}

fn check(case: &Case) -> Result<Tally, Mismatch> {
    match std::env::var("AUDITS") {
        Ok(_) => compare(case),
        Err(_) => compare_thoroughly(case, Some(MIXED)),
    }
}

fn effect(case: &Case) -> Effect {
    HAS_ACTED.store(false, Relaxed);
    let Ok(with) = check(case) else { return Effect::WrongAnswer };
    if !HAS_ACTED.load(Relaxed) || case.network.switches().count() < 2 {
        return Effect::None;
    }
    let bug = BUG.swap(0, Relaxed);
    let without = check(case).map(|it| it.to_string());
    BUG.store(bug, Relaxed);
    if without.ok() == Some(with.to_string()) { Effect::TurnsTheGuard } else { Effect::AltersTheWork }
}

fn hunt(args: &[String]) {
    let (mut rng, started) = (StdRng::seed_from_u64(std::process::id().into()), Instant::now());
    let mut known = Vec::from_iter(args[3..].iter().flat_map(|it| Case::read_all(it.as_ref()).unwrap()));
    known.retain(|it| (2..32).contains(&it.network.switches().count()));
    let (mut near, mut best, mut shrinking) = (Vec::new(), Effect::None, Duration::ZERO);
    for turn in (0..).take_while(|_| started.elapsed().as_secs() < args[2].parse().unwrap()) {
        let (seed, sort) = (rng.random(), rng.random_range(0..6));
        let (rollouts, dense, chains) = (sort > 1, sort == 0, sort == 1);
        let (only_rewrites, few_u_turns, marks) = (sort == 2, sort == 3, sort == 4);
        let features =
            Features { rollouts, dense, chains, only_rewrites, few_u_turns, marks, no_intents: true, ..Features::default() };
        let weight = |it: &(Effect, Case)| if it.0 == Effect::AltersTheWork { 5 } else { 1 };
        let mut case = match (turn % 32, near.choose_weighted(&mut rng, weight)) {
            _ if turn < known.len() => known[turn].clone(),
            (0, _) => random_case(seed, features),
            (4.., Ok((_, it))) => Case { low_thresholds: it.low_thresholds, ..variation(it, seed) },
            _ => variation(known.choose(&mut rng).unwrap(), seed),
        };
        case.intents.clear();
        let (own, begun) = (effect(&case), Instant::now());
        if own == Effect::WrongAnswer {
            case.turns.truncate(check(&case).unwrap_err().turn + 1);
            let case = shrink(case, |it| check(it).is_err());
            if case.to_string().parse::<Case>().is_ok() {
                BUG.store(0, Relaxed);
                println!("{} in {} s", if check(&case).is_ok() { "caught" } else { "WRONG WITH NO BUG" }, (begun - started).as_secs());
                return std::fs::write(&args[1], case.to_string()).unwrap();
            }
        } else if own > best || own > Effect::None && shrinking * (if own == best { 3 } else { 8 }) < started.elapsed() {
            near.push((own, shrink(case, |it| begun.elapsed() < SHRINKING && effect(it) >= own)));
            shrinking += begun.elapsed();
            best = if own > best { own } else { best };
        }
    }
    println!("missed {best:?}");
}

fn main() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| hunt(&Vec::from_iter(std::env::args())));
}
