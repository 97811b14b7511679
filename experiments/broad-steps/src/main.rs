//! Times each sort of broad change of a full-size wave in some of 15 shards, and checks its kinds
//! against the generator's labels as far as those shards can.
//!
//! `cargo run --release -- [SHAPE] [WORD...] SECONDS [SHARD...]`; the README lists the words.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_model::{
    Action, Change, Edit, Expect, Filter, Match, Network, Op, PortSet, Scope, Stage, Step, Target,
    Targets,
};
use hopcheck_workload::{Event, Scenario, Shape, Spec, Storm, Workload};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREADS: usize = 5;
const BROAD_PER_S: f64 = 20.0;

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let has = |word: &str| words.iter().any(|it| it == word);
    let setting = |name: &str| -> Option<f64> {
        words.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
    };
    let (shape, scale, shard_count) = match () {
        () if has("mesh") => (Shape::Mesh, 1.0, 15),
        () if has("peer") => (Shape::Peer, 1.0, 1),
        () if has("five-regions") => (Shape::FiveRegions, 0.2, 15),
        () if has("many-vrfs") => (Shape::ManyVrfs, 1.0, 15),
        () if has("no-aggregates") => (Shape::NoAggregates, 1.0, 15),
        () if has("ipv6-only") => (Shape::Ipv6Only, 1.0, 15),
        () if has("overlay") => (Shape::Overlay, 1.0, 15),
        () if has("wan") => (Shape::Wan, 1.0, 15),
        () => (Shape::Larkspur, 1.0, 15),
    };
    let numbers: Vec<usize> = words.iter().filter_map(|word| word.parse().ok()).collect();
    let (seconds, shards) = numbers.split_first().expect("give the seconds and the shards");
    let shard_count = setting("of").map_or(shard_count, |it| it as u64);
    let all: Vec<usize> = (0..shard_count as usize).collect();
    let shards = if shards.is_empty() { &all } else { shards };
    let (scale, seed) = (setting("scale").unwrap_or(scale), setting("seed").unwrap_or(1.0) as u64);
    let workload = Workload::new(Spec { shape, scale, seed });
    let mut scenario = Scenario::wave(*seconds as f64);
    scenario.rate = setting("rate").unwrap_or(scenario.rate);
    scenario.broad = setting("broad").unwrap_or((BROAD_PER_S / scenario.rate).min(0.01));
    scenario.storms.extend(has("default-route").then_some((Storm::DefaultRoute, 0.0)));
    scenario.storms.extend(has("wide-acl").then_some((Storm::WideAcl, 0.0)));
    let ranges = common::shards(&workload, shard_count);
    let scopes: Vec<Scope> = shards.iter().map(|&shard| ranges[shard].into()).collect();
    let mirrors = if has("overlay") { mirrors(&workload, &scopes) } else { Vec::new() };
    let is_needed = |(vrf, dst)| {
        scopes.iter().any(|scope| scope.touches(vrf, dst))
            || mirrors.iter().any(|it| it.touches(Target { vrf: Some(vrf), dst }))
    };
    let base = in_parallel(workload.base_parts(), |part| {
        let mut changes = workload.base_part(part);
        for change in &mut changes {
            change.ops =
                change.ops.iter().filter(|op| op.route().is_none_or(is_needed)).cloned().collect();
            let name = &workload.network().switch(change.switch).name;
            if has(&format!("empty={name}")) {
                change.ops = Default::default();
            }
            if has("bound") {
                bind_to_uplinks(workload.network(), change);
            }
        }
        changes
    });
    let network = workload.network();
    let network =
        Arc::new(if has("no-u-turns") { without_u_turns(network) } else { network.clone() });

    let has_labels =
        !has("bound") && !has("no-u-turns") && !words.iter().any(|word| word.starts_with("empty="));
    let (over, setting_step) = (setting("over"), setting("step").map(|it| it as usize));
    let engines = in_parallel(shards.len(), |place| {
        let shard = shards[place];
        let mut engine = Engine::new(network.clone(), ranges[shard].into());
        mirrors.get(place).inspect(|targets| engine.mirror(targets));
        base.iter().flatten().for_each(|change| engine.load(change.switch, &change.ops));
        name_thread("indexing");
        eprintln!("shard {shard}: indexed in {:.0} ms", timed(|| engine.finish_load()).0);
        Mutex::new((engine, BTreeMap::<String, Vec<f64>>::new()))
    });
    drop(base);
    let expects = has("expected");
    let skipped = setting("skip").unwrap_or(0.0) as usize;
    let play = |place: usize, first: usize, events: &[Event]| {
        let (shard, (engine, times)) = (shards[place], &mut *engines[place].lock().unwrap());
        for (number, event) in (first..).zip(events) {
            let mut change = event.change.clone();
            if expects {
                let expect = |&kind| Expect { kind, matching: Match::ANY, intent: None };
                change.expect = event.kinds.iter().map(expect).collect();
            }
            let step = Step::from(change);
            if !step.footprint().touches(engine.scope()) && !engine.mirrored().is_written_by(&step)
            {
                continue;
            }
            if setting_step.is_some_and(|chosen| number > chosen) {
                break;
            }
            if number < skipped {
                engine.apply(&step);
                continue;
            }
            let had = over.map(|_| engine.hits());
            let sort = sort_of(event);
            let is_named = event.broad || setting_step == Some(number) || has("narrow");
            if is_named {
                name_thread(if setting_step == Some(number) { "chosen" } else { &sort });
            }
            let (ms, judgement) = timed(|| engine.judge(&step));
            if is_named {
                name_thread("between");
            }
            assert!(
                !has_labels || judgement.violations.iter().all(|it| event.kinds.contains(&it.kind))
            );
            if judgement.doubt.is_some() {
                println!("step {number} shard {shard} {ms:.2} too complex");
            }
            if over.is_some_and(|over| ms > over) {
                let hits = engine.hits().named().into_iter().zip(had.unwrap().named());
                let hits = hits.filter(|(now, had)| now != had);
                let hits: Vec<_> = hits.map(|(a, b)| format!("{}={}", a.0, a.1 - b.1)).collect();
                let (name, found) =
                    (&network.switch(event.change.switch).name, judgement.violations.len());
                println!(
                    "step {number} shard {shard} {ms:.2} {sort} on {name} found {found}: {}",
                    hits.join(" ")
                );
            }
            times.entry(sort).or_default().push(ms);
        }
    };
    let (mut wave, mut played) = (workload.wave(), 0);
    for _ in 0..setting("waves").unwrap_or(1.0) as usize {
        let mut events = wave.run(&scenario);
        events.retain(|event| event.installed_us < *seconds as u64 * 1_000_000);
        in_parallel(shards.len(), |place| play(place, played, &events));
        played += events.len();
        eprintln!("{played} steps played");
    }
    let timings: Vec<_> = engines.into_iter().map(|it| it.into_inner().unwrap().1).collect();

    println!("mean / longest ms in shards {shards:?}");
    let sorts: BTreeMap<_, _> = timings.iter().flatten().map(|it| (it.0, it.1.len())).collect();
    for (sort, count) in sorts {
        let cells = timings.iter().map(|times| {
            let times = times.get(sort).map_or(&[][..], |times| times);
            let mean = times.iter().sum::<f64>() / times.len().max(1) as f64;
            format!("{mean:7.3} /{:6.1}", times.iter().copied().fold(0.0, f64::max))
        });
        println!("{sort:34} {count:6} {}", cells.collect::<Vec<_>>().join(" |"));
    }
    let broad = timings.iter().flatten().filter(|it| it.0 != "narrow").flat_map(|it| it.1);
    let narrow = timings.iter().filter_map(|times| times.get("narrow")).flatten();
    println!("narrow steps in all: {:.0} ms", narrow.sum::<f64>());
    println!("broad steps in all: {:.0} ms", broad.sum::<f64>());
}

/// Limits an aggregation switch's policy to its uplinks. The labels then no longer hold.
fn bind_to_uplinks(network: &Network, change: &mut Change) {
    let switch = network.switch(change.switch);
    let uplinks: PortSet = switch.ports.keys().filter(|name| name.starts_with("up")).collect();
    let bind = |op: &Op| match op {
        Op::SetFilter(filter) if filter.id.starts_with("acl") && filter.stage == Stage::In => {
            Op::SetFilter(Filter { ports: Some(uplinks.clone()), ..Filter::clone(filter) }.into())
        }
        op => op.clone(),
    };
    if switch.name.contains("agg") {
        change.ops = change.ops.iter().map(bind).collect();
    }
}

/// On its transit switches. The labels then no longer hold.
fn without_u_turns(network: &Network) -> Network {
    let mut changed = network.clone();
    for (id, _) in network.switches().filter(|(_, switch)| switch.transit) {
        let removal = Edit::RemoveSwitch(id);
        let mut edits = changed.inverse(&removal);
        if let Edit::AddSwitch { u_turns, .. } = &mut edits[0] {
            *u_turns = false;
        }
        [removal].iter().chain(&edits).for_each(|edit| changed.apply(edit).unwrap());
    }
    changed
}

/// Lets `perf report --sort comm,sym` tell the sorts apart.
fn name_thread(name: &str) {
    let _ = rustix::thread::set_name(&CString::new(name.replace("delete", "del")).unwrap());
}

fn in_parallel<T: Send>(count: usize, make: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let next = std::sync::atomic::AtomicUsize::new(0);
    let take =
        || Some(next.fetch_add(1, std::sync::atomic::Ordering::Relaxed)).filter(|&it| it < count);
    let mut made: Vec<(usize, T)> = std::thread::scope(|threads| {
        let work = || std::iter::from_fn(take).map(|it| (it, make(it))).collect::<Vec<_>>();
        let running: Vec<_> = (0..THREADS).map(|_| threads.spawn(work)).collect();
        running.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    made.sort_by_key(|it| it.0);
    made.into_iter().map(|it| it.1).collect()
}

/// For each scope, where the base's rewrites send its packets.
fn mirrors(workload: &Workload, scopes: &[Scope]) -> Vec<Targets> {
    let ends = in_parallel(workload.base_parts(), |part| {
        let changes = workload.base_part(part);
        changes.iter().flat_map(|it| it.ops.iter()).flat_map(Op::targets).collect::<Vec<_>>()
    });
    let of_scope = |scope: &Scope| {
        let is_own = |from: &Target| from.vrf.is_none_or(|vrf| scope.touches(vrf, from.dst));
        let mut targets = Targets::default();
        targets.extend(ends.iter().flatten().filter(|it| is_own(&it.1)).map(|it| it.0));
        targets
    };
    scopes.iter().map(of_scope).collect()
}

fn sort_of(event: &Event) -> String {
    let what = match event.change.ops.last() {
        _ if !event.broad => return "narrow".into(),
        _ if event.storm.is_some() => return format!("{:?}", event.storm.unwrap()),
        Some(Op::SetFilter(filter)) if filter.action == Action::Permit => "permit".into(),
        Some(Op::SetFilter(filter)) => {
            let stem = filter.id.trim_end_matches(|it: char| it.is_ascii_digit());
            format!("set {stem} {:?}", filter.stage)
        }
        Some(Op::DeleteFilter { id }) => {
            format!("delete {}", id.trim_end_matches(|it: char| it.is_ascii_digit()))
        }
        Some(Op::SetGroup { .. }) => "group".into(),
        Some(Op::SetPort { up, .. }) => {
            let many = if event.change.ops.len() > 1 { "uplinks" } else { "port" };
            format!("{many} {}", if *up { "up" } else { "down" })
        }
        Some(Op::DeleteRoute { .. }) => "delete default".into(),
        _ => "default".into(),
    };
    let kinds: String = event.kinds.iter().map(|kind| format!("{kind:?}").remove(0)).collect();
    format!("{what} {kinds}")
}

fn timed<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    let done = work();
    ((now() - start).as_secs_f64() * 1e3, done)
}
