//! Plays some shards' lines in virtual time, and says why narrow changes are late.
//!
//! Copy it into `crates/compare/examples`, and add `postcard` to that crate's dev-dependencies. It keeps each
//! shard's base in the temporary folder. Run it as `line larkspur 15102 pod,plane --shards 4,12`.

use clap::{Parser, ValueEnum};
use hopcheck_engine::{Ask, Begun, Engine, Haste, Progress, Scratch, Settings, Slice};
use hopcheck_model::{KeyRange, Op, Scope, Step, json::Json};
use hopcheck_workload::{Event, Incident, Scenario, Shape, Spec, Workload};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    shape: String,
    seed: u64,
    #[arg(value_delimiter = ',')]
    incidents: Vec<String>,
    #[arg(long, value_delimiter = ',', default_value = "0")]
    shards: Vec<usize>,
    #[arg(long, default_value_t = 15)]
    of: usize,
    /// For one narrow step in the pool
    #[arg(long, default_value_t = 0.03)]
    pool_s: f64,
    /// Search one in so many of the narrow steps that leave the line
    #[arg(long, default_value_t = 10)]
    every: usize,
    #[arg(long, default_value_t = 3)]
    show: usize,
}

fn cpu() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn on<T: Send>(name: &str, work: impl FnOnce() -> T + Send) -> (T, f64) {
    std::thread::scope(|s| {
        let b = std::thread::Builder::new().name(name.into()).stack_size(64 << 20);
        b.spawn_scoped(s, || {
            let t = cpu();
            (work(), cpu() - t)
        })
        .unwrap()
        .join()
        .unwrap()
    })
}

fn main() {
    let args = Args::parse();
    let spec =
        Spec { shape: Shape::from_str(&args.shape, false).unwrap(), scale: 1.0, seed: args.seed };
    let workload = Workload::new(spec);
    let began = std::time::Instant::now();
    let file = std::env::temp_dir().join(format!("line-keys-{}-{}", args.shape, args.seed));
    let keys: Vec<hopcheck_model::Key> =
        std::fs::read(&file).map(|it| postcard::from_bytes(&it).unwrap()).unwrap_or_else(|_| {
            let (mut keys, mut seen) = (Vec::new(), 0);
            for line in workload.base_batches().flatten() {
                for (vrf, dst) in line.ops.iter().filter_map(Op::route) {
                    seen += 1;
                    keys.extend((seen % 1009 == 0).then(|| KeyRange::of(vrf, dst).first));
                }
            }
            keys.sort_unstable();
            std::fs::write(&file, postcard::to_stdvec(&keys).unwrap()).unwrap();
            keys
        });
    let scopes = Vec::from_iter(
        KeyRange::cut_at(Vec::from_iter((1..args.of).map(|it| keys[it * keys.len() / args.of])))
            .into_iter()
            .map(Scope::from),
    );
    let network = Arc::new(workload.network().clone());
    let mut engines = Vec::from_iter(args.shards.iter().map(|&it| {
        Engine::with_settings(network.clone(), scopes[it].clone(), Settings::default())
    }));
    engines.iter_mut().for_each(|it| it.leave_out_later_vrfs());
    let file = |it: usize| {
        std::env::temp_dir().join(format!("line-base-{}-{}-{it}", args.shape, args.seed))
    };
    let lacking = Vec::from_iter(
        args.shards.iter().copied().filter(|&it| !std::fs::exists(file(it)).unwrap()),
    );
    let mut made = vec![Vec::new(); lacking.len()];
    for lines in workload.base_batches().take_while(|_| !lacking.is_empty()) {
        made.par_iter_mut().zip(&lacking).for_each(|(bytes, &shard)| {
            for line in &lines {
                let ops =
                    Vec::from_iter(line.ops.iter().filter(|op| {
                        op.route().is_none_or(|it| scopes[shard].touches(it.0, it.1))
                    }));
                postcard::to_io(&(line.switch, ops), &mut *bytes).unwrap();
            }
        });
    }
    made.into_iter().zip(lacking).for_each(|(bytes, it)| std::fs::write(file(it), bytes).unwrap());
    engines.par_iter_mut().zip(&args.shards).for_each(|(engine, &it)| {
        let bytes = std::fs::read(file(it)).unwrap();
        let mut rest = &bytes[..];
        while let Ok(((switch, ops), more)) =
            postcard::take_from_bytes::<(hopcheck_model::SwitchId, Vec<Op>)>(rest)
        {
            engine.load(switch, &ops);
            rest = more;
        }
    });
    engines.par_iter_mut().for_each(|it| it.finish_load());
    println!("loaded {:?}", began.elapsed());
    for name in &args.incidents {
        let incident = Incident::from_str(name, false).ok();
        let events = workload.wave().run(&Scenario {
            incident,
            faults: spec.usual_faults(),
            ..Scenario::wave(14.0)
        });
        let ops = |scope: &Scope| {
            events
                .iter()
                .filter(|it| {
                    it.incident && Step::from(it.change.clone()).footprint().touches(scope)
                })
                .count()
        };
        println!(
            "==== {name}: incident's steps by shard {:?}",
            Vec::from_iter(scopes.iter().map(ops))
        );
        let forks = Vec::from_iter(engines.iter().map(Engine::fork));
        let texts: Vec<_> =
            forks.into_par_iter().map(|it| on("line", || play(&args, it, &events)).0).collect();
        args.shards
            .iter()
            .zip(texts)
            .for_each(|(shard, text)| println!("-- shard {shard}: {text}"));
    }
    std::process::exit(0);
}

fn kind(event: &Event) -> String {
    let ops = &event.change.ops;
    let what = match ops.first() {
        Some(Op::Clear) => "clear",
        Some(Op::SetPort { up: true, .. }) => "up",
        Some(Op::SetPort { .. }) => "down",
        Some(Op::SetRoute { .. }) if ops.len() > 16 => "bulk+",
        Some(_) if ops.len() > 16 => "bulk-",
        Some(Op::SetRoute { .. } | Op::DeleteRoute { .. }) => "route",
        Some(Op::SetFilter(_) | Op::DeleteFilter { .. }) => "filter",
        _ => "group",
    };
    format!(
        "{} {what}",
        if event.incident {
            "inc"
        } else if event.broad {
            "broad"
        } else {
            "wave"
        }
    )
}

fn play(args: &Args, mut engine: Engine, events: &[Event]) -> String {
    engine.set_postponing(true);
    let scope = engine.scope().clone();
    let (mut clock, mut rests, mut scratch) = (0f64, 0f64, Scratch::default());
    let mut fork: Option<(Engine, f64, f64, Vec<Step>)> = None;
    let (mut held, mut kinds) = (VecDeque::new(), BTreeMap::<String, [f64; 8]>::new());
    let (mut narrow, mut late, mut slow, mut slowest, mut pooled) =
        (0, 0, 0, Vec::new(), Vec::new());
    let (mut seconds, mut swaps, mut fork_s, mut left) = ([[0f64; 3]; 15], 0, 0.0, 0);
    let (mut excess, mut since, mut skipped, mut trail) = (0usize, 0.0, 0, None);
    for (index, event) in events.iter().enumerate() {
        let step: Step = event.change.clone().into();
        if !step.footprint().touches(&scope) {
            continue;
        }
        let due = event.installed_us as f64 / 1e6;
        clock = clock.max(due);
        if let Some((own, began, at, steps)) = &mut fork
            && *at <= clock
        {
            let todo = std::mem::take(steps);
            let took = on("fork", || todo.iter().for_each(|it| own.apply(it))).1;
            (*at, fork_s) = (clock + took, fork_s + took);
            if todo.iter().map(|it| 1 + it.ops().count()).sum::<usize>() <= 64 {
                engine.swap_with(own);
                (rests, swaps) = (clock + clock - *began, swaps + 1);
                let old = fork.take();
                on("fork", || drop(old));
            }
        }
        if fork.is_none() && engine.has_postponed() && clock >= rests {
            let mut own = engine.fork();
            let took = on("fork", || {
                let t = cpu();
                own.set_postponing(false);
                while own.reprove() && cpu() - t < 1.0 {}
                own.set_postponing(true);
            })
            .1;
            fork_s += took;
            fork = Some((own, clock, clock + took, Vec::new()));
        }
        let t = cpu();
        excess = excess.min(25 * 64).saturating_sub(1);
        if clock <= due {
            since = due;
        }
        let haste = if clock - since < 0.01 || std::env::var_os("CALM").is_some() {
            Haste::None
        } else if excess < 24 * 64 {
            Haste::Defers
        } else {
            Haste::SkipsWide
        };
        let begun = engine.begin_in_haste(&step, Ask::default(), haste);
        if begun.is_none() {
            skipped += 1;
            trail.get_or_insert_with(|| engine.fork());
        }
        let mut took = cpu() - t;
        let is_narrow = !event.broad && !event.incident;
        let (row, mut pool) = (kinds.entry(kind(event)).or_default(), 0.0);
        let second = &mut seconds[(due as usize).min(14)];
        if let Some(Begun::Deferred(judging)) = begun {
            excess += 64 * usize::from(judging.is_wide());
            row[3] += 1.0;
            row[6] += took;
            left += usize::from(is_narrow);
            second[2] += f64::from(u8::from(is_narrow));
            if is_narrow && left % args.every == 0 {
                pool = on("pool", || {
                    let (t, mut slices) = (cpu(), VecDeque::from([judging.first_slice()]));
                    while cpu() - t < args.pool_s {
                        match slices.pop_front().unwrap().run(&mut scratch) {
                            Progress::Decided(_) => break,
                            Progress::Left(left) => Slice::queue(left, &mut slices),
                        }
                    }
                })
                .1;
                row[4] += pool * args.every as f64;
                slow += usize::from(pool >= args.pool_s) * args.every;
                pooled.push((pool, index, format!("{:?}", scratch.take_counts())));
            } else {
                held.push_back(judging);
                let t = cpu();
                (held.len() > 24).then(|| held.pop_front());
                took += cpu() - t;
                row[7] += cpu() - t;
            }
        }
        clock += took;
        (row[0], row[1], row[2], row[5]) = (
            row[0] + 1.0,
            row[1] + took,
            row[2].max(took),
            row[5] + if took > 0.005 { took } else { 0.0 },
        );
        narrow += usize::from(is_narrow);
        late += usize::from(is_narrow && clock - due + pool > 0.08);
        (second[0], second[1]) = (second[0] + took, second[1].max(clock - due));
        slowest.push((took, index));
        fork.iter_mut().for_each(|it| it.3.push(step.clone()));
    }
    let mut text = format!(
        "{narrow} narrow, {:.2}% behind the line, {:.2}% slow; {skipped} skipped, {swaps} swaps, fork {fork_s:.1} s; proof {:?}\n",
        100.0 * late as f64 / narrow as f64,
        100.0 * slow as f64 / narrow as f64,
        engine.proof_size()
    );
    text += &format!(
        "  busy/queue ms/left: {}\n",
        Vec::from_iter(seconds[..14].iter().map(|it| format!(
            "{:.0}/{:.0}/{:.0}",
            it[0] * 1e3,
            it[1] * 1e3,
            it[2]
        )))
        .join(" ")
    );
    for (kind, r) in kinds.iter().filter(|it| it.1[1] + it.1[4] > 0.03) {
        text += &format!(
            "  {kind:<13}{:>7} {:>6.2} s {:>6.0} us, max {:>4.0} ms, {:.2} s in long, {:.2} dropping; {:>6} left at {:.0} us, pool {:.2} s\n",
            r[0],
            r[1],
            r[1] / r[0] * 1e6,
            r[2] * 1e3,
            r[5],
            r[7],
            r[3],
            r[6] / r[3].max(1.0) * 1e6,
            r[4]
        );
    }
    slowest.sort_by(|a, b| b.0.total_cmp(&a.0));
    pooled.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut show = |what: &str, took: f64, index: usize, more: &str| {
        let (e, network) = (&events[index], workload_network(&engine));
        let more = Vec::from_iter(
            more.split([',', '{', '}']).skip(1).map(str::trim).filter(|it| !it.ends_with(" 0")),
        )
        .join(" ");
        text += &format!(
            "  {what} #{index} {:.2}s {:.1} ms {} {} ops {:.130} {more}\n",
            e.installed_us as f64 / 1e6,
            took * 1e3,
            network.switch_name(e.change.switch),
            e.change.ops.len(),
            e.change.ops.first().map(|op| Json(&*network, op).to_string()).unwrap_or_default()
        );
    };
    slowest.iter().take(args.show).for_each(|it| show("line", it.0, it.1, ""));
    (0..args.show)
        .filter_map(|it| pooled.get(it * pooled.len() / args.show / 2))
        .for_each(|it| show("pool", it.0, it.1, &it.2));
    std::mem::forget((engine, held, fork, trail));
    text
}

fn workload_network(engine: &Engine) -> Arc<hopcheck_model::Network> {
    engine.network().clone()
}
