//! Judges a folder's changes in one engine, and prints the CPU time for each sort that `meta` names.
//!
//! `cargo run --release -- FOLDER [SECONDS]`, on a folder that `make.py` wrote. It stops judging
//! after SECONDS. `AUDIT=1` also times an audit, `SLOW_MS=N` prints each step that takes longer,
//! and `RECHECK=N` has the from-scratch checker decide every Nth verdict again.

use std::collections::BTreeMap;
use std::path::Path;

use hopcheck_compare::Case;
use hopcheck_engine::Engine;
use hopcheck_model::Scope;
use hopcheck_model::json::Json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn cpu_ms() -> f64 {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut now) };
    now.tv_sec as f64 * 1e3 + now.tv_nsec as f64 / 1e6
}

fn setting(name: &str) -> Option<usize> {
    std::env::var(name).ok().map(|text| text.parse().unwrap())
}

#[derive(Default)]
struct Sort {
    times_ms: Vec<f64>,
    unsafe_ones: usize,
    unknown: usize,
}

fn main() {
    let mut words = std::env::args().skip(1);
    let case = Case::read(Path::new(&words.next().unwrap()), "").unwrap();
    let limit_ms = words.next().map_or(60e3, |seconds| seconds.parse::<f64>().unwrap() * 1e3);
    let started = cpu_ms();
    let mut engine = Engine::new(case.network.clone(), Scope::everything());
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    println!("loaded in {:.0} ms: {:?}", cpu_ms() - started, engine.stats());
    let mut recheck = setting("RECHECK").map(|every| (every, case.oracle()));
    let (mut sorts, mut total_ms) = (BTreeMap::<String, Sort>::new(), 0.0);
    for (number, turn) in case.turns.iter().enumerate() {
        let (change, started, before) = (&turn.step.changes[0], cpu_ms(), engine.hits().named());
        let judgement = engine.judge(&turn.step);
        let ms = cpu_ms() - started;
        if setting("SLOW_MS").is_some_and(|slow| ms > slow as f64) {
            let hits = engine.hits().named().into_iter().zip(before);
            let moved: Vec<_> = hits.filter(|(a, b)| a != b).map(|(a, b)| (a.0, a.1 - b.1)).collect();
            let (line, kinds) = (Json(&*case.network, change), judgement.kinds());
            println!("{ms:.0} ms, {kinds:?} {:?}: {line}\n    {moved:?}", judgement.doubt);
        }
        for name in ["all".into(), change.meta.as_ref().map_or(String::new(), |it| it.json().into())] {
            let sort = sorts.entry(name).or_default();
            sort.times_ms.push(ms);
            sort.unsafe_ones += usize::from(!judgement.violations.is_empty());
            sort.unknown += usize::from(judgement.doubt.is_some());
        }
        match &mut recheck {
            Some((every, oracle)) if number % *every == 0 && judgement.doubt.is_none() => {
                oracle.confirm(&turn.step, &judgement.violations).unwrap();
                assert_eq!(judgement.kinds(), oracle.judge(&turn.step).kinds(), "change {number}");
            }
            Some((_, oracle)) => oracle.apply(&turn.step),
            None => {}
        }
        total_ms += ms;
        if total_ms > limit_ms {
            break;
        }
    }
    let total = |sort: &Sort| sort.times_ms.iter().sum::<f64>();
    let mut sorts: Vec<_> = sorts.into_iter().collect();
    sorts.sort_by(|a, b| total(&b.1).total_cmp(&total(&a.1)));
    println!("total ms  count unsafe unknown   p50 ms   p99 ms  longest");
    for (name, sort) in sorts.iter_mut().take(setting("ROWS").unwrap_or(12)) {
        sort.times_ms.sort_by(f64::total_cmp);
        let count = sort.times_ms.len();
        let [p50, p99, most] = [0.5, 0.99, 1.0].map(|it| sort.times_ms[((count - 1) as f64 * it) as usize]);
        print!("{:8.0} {count:6} {:6} {:7} ", total(sort), sort.unsafe_ones, sort.unknown);
        println!("{p50:8.3} {p99:8.2} {most:8.1} {name}");
    }
    if setting("AUDIT").is_some() {
        let started = cpu_ms();
        let audit = engine.audit();
        println!("audit: {} faults in {:.0} ms", audit.faults.len(), cpu_ms() - started);
    }
}
