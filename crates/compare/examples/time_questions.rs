//! Times audits and a diff of a whole generated network on one thread, in the middle of its wave.

use anyhow::Context;
use clap::Parser;
use hopcheck_compare::Case;
use hopcheck_engine::{Audit, Diff, Engine, Excuses};
use hopcheck_model::{Change, KeyRange, Match, Network, Op, Port, Prefix, Scope, Seq, Step};
use hopcheck_workload::{Incident, Scenario, Shape, Spec, Workload};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::path::PathBuf;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(value_enum, default_value = "larkspur")]
    shape: Shape,
    #[arg(value_enum)]
    incident: Option<Incident>,
    /// Read the network and its base from here instead
    #[arg(long)]
    folder: Option<PathBuf>,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Audit so many parts of the address space in turn, as a cluster's shards do side by side
    #[arg(long, default_value_t = 1)]
    shards: usize,
    /// Also make the further audits of a paging sweep
    #[arg(long)]
    excuses: bool,
    /// Ask what the death of each of these switches would do, and make no audits
    #[arg(long, value_delimiter = ',')]
    dead: Vec<String>,
    /// Likewise, ask what so many of the wave's next changes do together
    #[arg(long, value_delimiter = ',')]
    next: Vec<usize>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let (mut engine, later) = timed("load", || loaded(&args))?;
    let stats = engine.stats();
    println!(
        "{} switches, {} rules",
        engine.network().switch_slots(),
        stats.routes + stats.filters
    );
    if args.dead.is_empty() && args.next.is_empty() {
        for range in KeyRange::cut_at(engine.split_keys(args.shards)) {
            let audit = timed("audit", || engine.audit_within(&range.into()));
            show(&audit);
            if args.excuses {
                time_excuses(&mut engine, &audit);
            }
        }
    }
    for name in &args.dead {
        let id = engine.network().switch_id(name).context("there is no such switch")?;
        time_diff(&engine, name, &death(engine.network(), id));
    }
    for &count in &args.next {
        let step = Step { changes: later.iter().take(count).cloned().collect(), ..Step::default() };
        time_diff(&engine, &format!("{} changes", step.changes.len()), &step);
    }
    std::mem::forget(engine);
    Ok(())
}

/// Also returns the changes that are yet to come.
fn loaded(args: &Args) -> anyhow::Result<(Engine, Vec<Change>)> {
    if let Some(folder) = &args.folder {
        let case = Case::read(folder, "")?;
        let mut engine = Engine::new(case.network, Scope::everything());
        case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        let (earlier, later) = case.turns.split_at(case.turns.len() / 2);
        earlier.iter().for_each(|turn| engine.apply(&turn.step));
        return Ok((engine, later.iter().flat_map(|it| it.step.changes.clone()).collect()));
    }
    let workload = Workload::new(Spec { shape: args.shape, scale: args.scale, seed: args.seed });
    let mut engine = Engine::new(workload.network().clone().into(), Scope::everything());
    workload.base().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    let scenario = Scenario { incident: args.incident, ..Scenario::wave(2.0) };
    let mut events = workload.wave().run(&scenario).into_iter().peekable();
    while let Some(event) = events.next_if(|it| it.installed_us < 1_000_000) {
        engine.apply(&event.change.into());
    }
    Ok((engine, events.map(|it| it.change).collect()))
}

/// Audits beyond each witness's address, and then just those addresses.
fn time_excuses(engine: &mut Engine, audit: &Audit) {
    let hosts = Vec::from_iter(audit.faults.iter().filter_map(|fault| {
        let header = fault.witness.header.resolve(engine.network())?;
        Some((&fault.cause, header.vrf, Prefix::host(header.family, header.dst)))
    }));
    let own = hosts.iter().map(|&(cause, vrf, dst)| (cause.clone(), vec![Match::route(vrf, dst)]));
    let excuses = Excuses { own: own.collect(), ..Excuses::default() };
    show(&timed("beyond", || engine.audit_beyond(&excuses)));
    let part = hosts.iter().map(|&(_, vrf, dst)| KeyRange::of(vrf, dst)).collect();
    show(&timed("within", || engine.audit_within(&part)));
}

fn show(Audit { faults, too_complex }: &Audit) {
    let prefixes: u64 = faults.iter().map(|it| it.prefix_count()).sum();
    println!("{} causes, {prefixes} prefixes, {} too complex", faults.len(), too_complex.len());
}

fn time_diff(engine: &Engine, name: &str, step: &Step) {
    let mut diff = Diff::default();
    timed(name, || engine.snapshot().diff(step, &Scope::everything(), &mut diff));
    let (is_complete, shifts) = (diff.is_complete(), diff.into_shifts());
    let prefixes: u64 = shifts.iter().map(|it| it.prefixes).sum();
    println!("{} shifts, {prefixes} prefixes, complete: {is_complete}", shifts.len());
}

/// Both ends of each of its links go down.
fn death(network: &Network, dead: hopcheck_model::SwitchId) -> Step {
    let mut ops = BTreeMap::<_, Vec<Op>>::new();
    for (id, switch) in network.switches() {
        for (name, port) in &switch.ports {
            if matches!(port, Port::Link { peer, .. } if id == dead || *peer == dead) {
                ops.entry(id).or_default().push(Op::SetPort { port: name.clone(), up: false });
            }
        }
    }
    let changes = ops.into_iter().map(|(id, ops)| Change::new(id, Seq(0), ops));
    Step { changes: changes.collect(), ..Step::default() }
}

/// Begins a line with the processor time that it took.
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let done = work();
    let spent = clock_gettime(ClockId::ThreadCPUTime) - start;
    print!("{:>8.2} s  {name}: ", spent.tv_sec as f64 + spent.tv_nsec as f64 / 1e9);
    done
}
