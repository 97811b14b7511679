//! `cargo run --release -- SHAPE SEED [INCIDENT]` plays a full-size wave on one engine and one thread.
//!
//! All times are CPU time, so a busy machine will do. A deferred step's snapshot is kept for `LAG` more
//! steps, and then its slices are timed, and dealt to `CORES` imagined cores that have nothing else to do.

use std::collections::{HashMap, VecDeque};

use clap::ValueEnum;
use hopcheck_engine::{Ask, Begun, Decided, Engine, Judging, Progress, Scratch, Settings, Slice};
use hopcheck_model::{Scope, Step};
use hopcheck_workload::{Incident, Scenario, Shape, Spec, Workload, labels};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn cpu_ms() -> f64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    now.tv_sec as f64 * 1e3 + now.tv_nsec as f64 / 1e6
}

/// For picking out the samples of `perf record -k mono` that fell in slow work.
fn log_if_slow(stage: &str, ms: f64) {
    if ms > 15.0 {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        eprintln!("slow {stage} {ms:.0} {}.{:09}", now.tv_sec, now.tv_nsec);
    }
}

fn resident_mib() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap();
    text.split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}

#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    in_order: f64,
    off_line: f64,
    /// The first slice names the suspects.
    first: f64,
    longest_other: f64,
    on_many_cores: f64,
    slices: usize,
}

/// Gives up after so much time.
fn judge(judging: Judging, scratch: &mut Scratch, cost: &mut Cost) -> Option<Decided> {
    let (cores, most_ms) = (knob("CORES", 16) as usize, knob("STEP_MS", 3000) as f64);
    let (mut ready, mut running) = (VecDeque::from([judging.first_slice()]), Vec::new());
    while cost.off_line < most_ms {
        if running.len() < cores
            && let Some(slice) = ready.pop_front()
        {
            let began = cpu_ms();
            let (progress, took) = (slice.run(scratch), cpu_ms() - began);
            let longest = if cost.slices == 0 { &mut cost.first } else { &mut cost.longest_other };
            log_if_slow(if cost.slices == 0 { "first" } else { "other" }, took);
            *longest = longest.max(took);
            (cost.off_line, cost.slices) = (cost.off_line + took, cost.slices + 1);
            let end = cost.on_many_cores + took;
            match progress {
                Progress::Left(left) => running.push((end, left)),
                Progress::Decided(decided) => {
                    cost.on_many_cores = running.iter().fold(end, |all, it| it.0.max(all));
                    return Some(decided);
                }
            }
        } else {
            running.sort_by(|a, b| b.0.total_cmp(&a.0));
            let (end, left) = running.pop().unwrap();
            cost.on_many_cores = end;
            Slice::queue(left, &mut ready);
        }
    }
    None
}

fn quantiles(mut all: Vec<f64>) -> String {
    all.sort_by(f64::total_cmp);
    let at = |share: f64| all.get(((all.len() as f64 - 1.0) * share) as usize).unwrap_or(&0.0);
    format!("p50 {:.4} p99 {:.2} longest {:.1} ms", at(0.5), at(0.99), at(1.0))
}

fn play(args: Vec<String>) {
    let (shape, seed) = (Shape::from_str(&args[0], false).unwrap(), args[1].parse().unwrap());
    let incident = args.get(2).map(|it| Incident::from_str(it, false).unwrap());
    let spec = Spec { shape, scale: 1.0, seed };
    let seconds = if incident.is_some() { Incident::SECONDS } else { knob("WAVE_S", 5) as f64 };
    let scenario = Scenario { faults: spec.usual_faults(), incident, ..Scenario::wave(seconds) };
    let (workload, usual) = (Workload::new(spec), Settings::default());
    let events = workload.wave().run(&scenario);
    let labels = labels(&events, |index| Some(index as u64 + 1));
    let work_in_order = knob("IN_ORDER", usual.work_in_order as u64) as usize;
    let settings = Settings { work_in_order, slice_work: knob("SLICE", usual.slice_work), ..usual };
    let network = workload.network().clone().into();
    let mut engine = Engine::with_settings(network, Scope::everything(), settings);
    workload.base().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    println!("{args:?} loaded in {:.0} s, {} MiB", cpu_ms() / 1e3, resident_mib());

    let (lag, end) = (knob("LAG", 20) as usize, cpu_ms() + knob("CPU_S", 15) as f64 * 1e3);
    let (mut costs, mut held, mut scratch) = (Vec::new(), VecDeque::new(), Scratch::default());
    let (mut wrong, mut undecided) = (0, 0);
    let mut check = |index: usize, decided: Option<Decided>| match decided.map(|it| it.judgement) {
        Some(it) if it.doubt.is_none() => wrong += u64::from(!labels[index].allows(&it.kinds())),
        _ => undecided += 1,
    };
    let (mut most_bytes, mut most_mib) = (0, 0);
    for (index, event) in events.iter().enumerate() {
        let (step, began) = (Step::from(event.change.clone()), cpu_ms());
        let begun = engine.begin(&step, Ask::default());
        costs.push(Cost { in_order: cpu_ms() - began, ..Cost::default() });
        log_if_slow("order", costs[index].in_order);
        match begun {
            Begun::Decided(decided) => check(index, Some(decided)),
            Begun::Deferred(judging) => held.push_back((index, judging)),
        }
        let is_last = began > end || index + 1 == events.len();
        if is_last {
            (most_bytes, most_mib) = (engine.snapshot_bytes(), resident_mib());
        }
        while let Some((own, judging)) = held.pop_front_if(|it| is_last || it.0 + lag <= index) {
            check(own, judge(judging, &mut scratch, &mut costs[own]));
        }
        if is_last {
            break;
        }
    }

    let (mut line, mut latest, mut lags, mut waits) = (0f64, HashMap::new(), vec![], vec![]);
    for (event, cost) in events.iter().zip(&costs) {
        let due = event.installed_us as f64 / 1e3;
        line = line.max(due) + cost.in_order;
        let own: &mut f64 = latest.entry(event.change.switch).or_default();
        *own = own.max(line + cost.on_many_cores);
        lags.push(line - due);
        waits.push(*own - due);
    }
    let (wave_ms, deferred) =
        (events[costs.len() - 1].installed_us as f64 / 1e3, engine.hits().deferred_step);
    println!("{} steps, {deferred} deferred, {wrong} wrong, {undecided} undecided", costs.len());
    println!(
        "at the end {most_mib} MiB, of which snapshots are taken to hold {}",
        most_bytes >> 20
    );
    println!("waits in order: {}; in all: {}", quantiles(lags), quantiles(waits));
    let began = cpu_ms();
    (0..1000).for_each(|_| drop(engine.snapshot()));
    println!("a snapshot, taken and dropped: {:.1} µs", cpu_ms() - began);
    let measures: [(_, fn(&Cost) -> f64); 3] = [
        ("in order", |it| it.in_order),
        ("sifting", |it| it.first),
        ("off the line", |it| it.off_line),
    ];
    for (name, of) in measures {
        let all = Vec::from_iter(costs.iter().map(of).filter(|&it| it > 0.0));
        println!("{name}: {:.2} cores, {}", all.iter().sum::<f64>() / wave_ms, quantiles(all));
        let mut slowest = Vec::from_iter(costs.iter().zip(&events).filter(|it| of(it.0) > 20.0));
        slowest.sort_by(|a, b| of(b.0).total_cmp(&of(a.0)));
        for (cost, event) in slowest.iter().take(knob("TOP", 2) as usize) {
            let (ops, at) = (&event.change.ops, engine.network().switch_name(event.change.switch));
            println!("  {cost:.0?} {at} {}x {:.70}", ops.len(), format!("{:?}", ops[0]));
        }
    }
    std::process::exit(0);
}

fn main() {
    let thread = std::thread::Builder::new().stack_size(64 << 20);
    thread.spawn(|| play(std::env::args().skip(1).collect())).unwrap().join().unwrap();
}
