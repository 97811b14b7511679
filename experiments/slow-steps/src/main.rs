//! Times every step of a wave in every shard, once judged in full and once in a hurry, and works
//! out from those times how long steps would queue under each way of handling slow ones.
//!
//! `cargo run --release -- [mesh] [storms] [SHARDS [CLASS_WEIGHT]]`
//!
//! Times are each thread's processor time, and the queues assume a free core for every replica.

mod queues;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_model::{KeyRange, Op, Scope, Step};
use hopcheck_workload::{Event, Scenario, Shape, Spec, Storm, Workload};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What one step costs in one shard, in milliseconds.
#[derive(Clone, Copy)]
struct Cost {
    event: usize,
    at_ms: f64,
    thorough_ms: f64,
    hurried_ms: f64,
    is_left: bool,
}

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let has = |word: &str| words.iter().any(|it| it == word);
    let shape = if has("mesh") { Shape::Mesh } else { Shape::Larkspur };
    let mut numbers = words.iter().filter_map(|word| word.parse().ok());
    let shards = numbers.next().unwrap_or(9);
    let class_weight = numbers.next().unwrap_or(common::CLASS_WEIGHT);
    let workload = Workload::new(Spec { shape, scale: 1.0, seed: 1 });
    let mut scenario = Scenario::wave(10.0);
    if has("storms") {
        scenario.storms = [Storm::Drain, Storm::DefaultRoute, Storm::WideAcl, Storm::HotPrefix]
            .map(|storm| (storm, 1.0))
            .into();
    }
    let mut events = workload.wave().run(&scenario);
    events.retain(|event| event.installed_us < 10_000_000);
    let base: Vec<_> = std::thread::scope(|threads| {
        let workload = &workload;
        let parts = move |turn| (0..workload.base_parts()).filter(move |part| part % 8 == turn);
        let make = |turn| {
            threads.spawn(move || {
                parts(turn).flat_map(|it| workload.base_part(it)).collect::<Vec<_>>()
            })
        };
        let making: Vec<_> = (0..8).map(make).collect();
        making.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    let network = Arc::new(workload.network().clone());
    let load = |scope: &Scope| {
        let mut engine = Engine::new(network.clone(), scope.clone());
        base.iter().for_each(|change| engine.load(change.switch, &change.ops));
        engine.finish_load();
        engine
    };
    let ranges = common::cut(&common::weights(&workload, class_weight), shards);
    let costs: Vec<Vec<Cost>> = std::thread::scope(|threads| {
        let (load, events) = (&load, &events);
        let run = |&range: &KeyRange| {
            threads.spawn(move || measure([(); 2].map(|()| load(&range.into())), events))
        };
        let running: Vec<_> = ranges.iter().map(run).collect();
        running.into_iter().map(|it| it.join().unwrap()).collect()
    });
    print_costs(&events, &costs);
    queues::print(&events, &costs);
}

fn measure([mut thorough, mut hurried]: [Engine; 2], events: &[Event]) -> Vec<Cost> {
    let steps = events.iter().map(|event| Step::from(event.change.clone())).enumerate();
    let steps: Vec<_> = steps.filter(|it| it.1.footprint().touches(thorough.scope())).collect();
    let in_full = |(event, step): &(usize, Step)| {
        let (ms, judgement) = timed(|| thorough.judge(step));
        if ms > 500.0 {
            let Event { installed_us, change, .. } = &events[*event];
            eprintln!("{ms:.0} ms, at {installed_us} us: {:.300}", format!("{change:?}"));
        }
        (ms, judgement)
    };
    let in_full: Vec<_> = steps.iter().map(in_full).collect();
    let in_a_hurry = |((event, step), (thorough_ms, judgement)): ((usize, Step), _)| {
        let (hurried_ms, quick) =
            timed(|| (hurried.inverse(&step), hurried.judge_if_quick(&step)).1);
        let judgement: hopcheck_model::Judgement = judgement;
        assert!(quick.as_ref().is_none_or(|quick| quick.is_safe() == judgement.is_safe()));
        let at_ms = events[event].installed_us as f64 / 1e3;
        Cost { event, at_ms, thorough_ms, hurried_ms, is_left: quick.is_none() }
    };
    steps.into_iter().zip(in_full).map(in_a_hurry).collect()
}

fn print_costs(events: &[Event], shards: &[Vec<Cost>]) {
    println!("milliseconds in one shard, as p50 / p90 / p99 / longest (total)");
    let mut sorts = BTreeMap::<_, Vec<&Cost>>::new();
    for cost in shards.iter().flatten() {
        sorts.entry(sort_of(&events[cost.event])).or_default().push(cost);
    }
    for (sort, costs) in sorts {
        let of = |time: fn(&Cost) -> f64| {
            let times = || costs.iter().map(|it| time(it));
            format!("{} ({:.0})", spread(times()), times().sum::<f64>())
        };
        let left = costs.iter().filter(|cost| cost.is_left).count();
        let (thorough, hurried) = (of(|it| it.thorough_ms), of(|it| it.hurried_ms));
        println!("{sort}: {}, {left} left; thorough {thorough}; hurried {hurried}", costs.len());
    }
    let busy = |time: fn(&Cost) -> f64| -> Vec<u64> {
        shards.iter().map(|costs| costs.iter().map(time).sum::<f64>() as u64).collect()
    };
    println!("by shard: thorough {:?}", busy(|it| it.thorough_ms));
    println!("by shard: hurried {:?}", busy(|it| it.hurried_ms));
}

fn sort_of(event: &Event) -> String {
    let what = match event.change.ops.first() {
        Some(Op::SetFilter(_) | Op::DeleteFilter { .. }) => "filter",
        Some(Op::SetGroup { .. } | Op::DeleteGroup { .. }) => "group",
        Some(Op::SetPort { .. }) => "port",
        _ => "route",
    };
    let width = if event.broad { "broad" } else { "narrow" };
    let result = if event.kinds.is_empty() { "safe" } else { "unsafe" };
    event.storm.map_or(format!("{width} {what} {result}"), |storm| format!("{storm:?}"))
}

fn timed<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    let done = work();
    ((now() - start).as_secs_f64() * 1e3, done)
}

fn spread(times: impl Iterator<Item = f64>) -> String {
    let mut times: Vec<f64> = times.collect();
    times.sort_by(f64::total_cmp);
    let at = |share: f64| format!("{:.2}", times[((times.len() - 1) as f64 * share) as usize]);
    [0.5, 0.9, 0.99, 1.0].map(at).join(" / ")
}
