//! Judges the narrow changes of a wave in one engine, and groups them by the shortcuts they took.
//!
//! `cargo run --release -- [mesh | peer] [drain | hot-prefix] [SECONDS [SCALE]]`
//!
//! The judging runs on a thread named `wave`, so `perf report --comm wave` leaves the loading out.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use hopcheck_engine::Engine;
use hopcheck_model::{Action, Judgement, Name, Op, Scope, Stage, Step};
use hopcheck_workload::{Event, Scenario, Shape, Spec, Storm, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let has = |word: &str| words.iter().any(|it| it == word);
    let shapes = [("mesh", Shape::Mesh), ("peer", Shape::Peer), ("wan", Shape::Wan)];
    let shape = shapes.into_iter().find(|it| has(it.0)).map_or(Shape::Larkspur, |it| it.1);
    let mut numbers = words.iter().filter_map(|word| word.parse().ok());
    let (seconds, scale) = (numbers.next().unwrap_or(10.0), numbers.next().unwrap_or(1.0));
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let workload = Workload::new(Spec { shape, scale, seed });
    let mut scenario = Scenario { broad: 0.0, ..Scenario::wave(seconds) };
    let storms = [("hot-prefix", Storm::HotPrefix), ("drain", Storm::Drain)];
    scenario.storms = storms.into_iter().filter(|it| has(it.0)).map(|it| (it.1, seconds)).collect();
    let events = workload.wave().run(&scenario);

    let mut engine = Engine::new(Arc::new(workload.network().clone()), Scope::everything());
    let (send, receive) = std::sync::mpsc::sync_channel(64);
    std::thread::scope(|threads| {
        for turn in 0..3 {
            let (workload, send) = (&workload, send.clone());
            let parts = (0..workload.base_parts()).filter(move |part| part % 3 == turn);
            threads.spawn(move || parts.for_each(|it| send.send(workload.base_part(it)).unwrap()));
        }
        drop(send);
        receive.iter().flatten().for_each(|line| engine.load(line.switch, &line.ops));
    });
    engine.finish_load();
    std::thread::scope(|threads| {
        let wave = std::thread::Builder::new().name("wave".into()).stack_size(8 << 20);
        wave.spawn_scoped(threads, || judge(&mut engine, &events)).unwrap();
    });
    std::mem::forget(engine);
}

fn judge(engine: &mut Engine, events: &[Event]) {
    let mut timed = Vec::with_capacity(events.len());
    let mut out_filters = HashSet::new();
    for event in events {
        let (step, before) = (Step::from(event.change.clone()), engine.hits().named());
        let judge = frame_for(event, &mut out_filters);
        let start = Instant::now();
        let judgement = judge(engine, &step);
        let us = start.elapsed().as_secs_f64() * 1e6;
        assert_eq!(judgement.kinds(), event.kinds, "{:?}", event.change);
        let moved = engine.hits().named().into_iter().zip(before).filter(|(new, old)| new != old);
        timed.push((us, event, moved.map(|it| it.0.0).collect::<Vec<_>>().to_vec()));
    }
    let mut groups = BTreeMap::<_, Vec<(f64, &Event)>>::new();
    for (us, event, shortcuts) in timed {
        let all = event.storm.map_or("wave".into(), |storm| format!("{storm:?}"));
        for name in [all, format!("{}: {}", sort_of(event), shortcuts.join(" "))] {
            groups.entry(name).or_default().push((us, event));
        }
    }
    let total = |group: &[(f64, &Event)]| group.iter().map(|it| it.0).sum::<f64>();
    let mut groups: Vec<_> = groups.into_iter().collect();
    groups.sort_by(|a, b| total(&b.1).total_cmp(&total(&a.1)));
    println!("total ms   count  mean us   p50 us   p99 us  longest");
    for (name, group) in groups.iter_mut().take(36) {
        group.sort_by(|a, b| a.0.total_cmp(&b.0));
        let at = |share: f64| group[((group.len() - 1) as f64 * share) as usize];
        let (total, count) = (total(group), group.len());
        print!("{:8.0} {count:7} {:8.1} ", total / 1e3, total / count as f64);
        println!("{:8.1} {:8.0} {:8.0} {name}", at(0.5).0, at(0.99).0, at(1.0).0);
        if std::env::var("EXAMPLES").is_ok() {
            let change = &at(0.8).1.change;
            let switch = engine.network().switch_name(change.switch);
            println!("{:>12} {switch} {:.330}", "", format!("{:?}", change.ops));
        }
    }
}

/// Judges under a function named for the sort of step, so that a profile can be split by it.
fn frame_for(event: &Event, out: &mut HashSet<Name>) -> fn(&mut Engine, &Step) -> Judgement {
    macro_rules! frame {
        ($name:ident) => {{
            #[inline(never)]
            fn $name(engine: &mut Engine, step: &Step) -> Judgement {
                std::hint::black_box((engine.judge(step), stringify!($name))).0
            }
            $name
        }};
    }
    match &event.change.ops[..] {
        _ if event.storm.is_some() => frame!(sort_storm),
        _ if !event.kinds.is_empty() => frame!(sort_unsafe),
        [Op::SetFilter(it)] if it.stage == Stage::Out && out.insert(it.id.clone()) => frame!(sort_out),
        [Op::DeleteFilter { id }] if out.remove(id) => frame!(sort_out_gone),
        [Op::SetFilter(_) | Op::DeleteFilter { .. }] => frame!(sort_filter),
        [Op::SetRoute { action: Action::Deliver, .. }] => frame!(sort_deliver),
        [_] => frame!(sort_route),
        _ => frame!(sort_several),
    }
}

fn sort_of(event: &Event) -> String {
    let what = match event.change.ops.first() {
        Some(Op::SetFilter(filter)) => {
            format!("set {:?} {:.4}", filter.stage, format!("{:?}", filter.action))
        }
        Some(Op::DeleteFilter { .. }) => "delete filter".into(),
        _ if event.change.ops.len() > 1 => "several".into(),
        _ => "route".into(),
    };
    let result = if event.kinds.is_empty() { "" } else { " UNSAFE" };
    event.storm.map_or(format!("{what}{result}"), |storm| format!("{storm:?}"))
}
