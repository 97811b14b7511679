//! Times the sweeps and diffs of one shard of a generated network, on one thread, as its wave goes on.

use std::collections::VecDeque;
use std::sync::Arc;

use clap::Parser;
use hopcheck_cluster::message::{Assignment, Need, Question, Supply};
use hopcheck_cluster::{ShardId, reads};
use hopcheck_engine::{Diff, Engine};
use hopcheck_faults::sweep::{Debts, Snapshot, Supplier, Sweep, Swept, Unsupplied};
use hopcheck_ledger::{Batch, Entry, Ledger, LedgerMachine, Placed, Rules, Settings};
use hopcheck_log::Machine;
use hopcheck_model::{
    Change, Expect, Judgement, KeyRange, Kind, Op, Port, Position, Scope, Seq, Step,
};
use hopcheck_workload::{Event, Incident, Scenario, Shape, Spec, Workload};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(value_enum, default_value = "larkspur")]
    shape: Shape,
    #[arg(value_enum)]
    incident: Option<Incident>,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 15)]
    shards: usize,
    /// By default, the one with the most of the incident's routes
    #[arg(long)]
    shard: Option<usize>,
    #[arg(long, default_value_t = 4.0)]
    seconds: f64,
    #[arg(long, default_value_t = 20_000.0)]
    rate: f64,
    /// The seconds of the wave between two sweeps
    #[arg(long, default_value_t = 2.0)]
    every: f64,
    /// Make diffs in place of sweeps
    #[arg(long)]
    diffs: bool,
    /// Begin by shutting so many of one switch's host ports, with a blanket `expect`
    #[arg(long, default_value_t = 0)]
    shut: usize,
    /// Likewise all of its links
    #[arg(long)]
    drain: bool,
    /// Keep the shard's base in this file, or read it from there
    #[arg(long)]
    keep: Option<std::path::PathBuf>,
}

struct Shard {
    range: KeyRange,
    engine: Engine,
    machine: LedgerMachine,
    entries: u64,
    position: Position,
    seqs: Vec<u64>,
}

fn main() {
    let args = Args::parse();
    let workload = Workload::new(Spec { shape: args.shape, scale: args.scale, seed: args.seed });
    let dir = tempfile::tempdir().expect("there is a folder for temporary files");
    let machine = LedgerMachine::open_inline(dir.path(), Settings::default()).unwrap();
    let scenario =
        Scenario { incident: args.incident, rate: args.rate, ..Scenario::wave(args.seconds) };
    let mut events = VecDeque::from(workload.wave().run(&scenario));
    let mut shard = timed("load", || Shard::load(&workload, &args, &events, machine));
    println!("{} classes", shard.engine.stats().classes);
    let (mut debts, mut first) = (Debts::default(), expected_steps(&shard.engine, &args));
    let (mut last, mut steps, mut until_s) = (shard.snapshot(), Vec::new(), 0.0);
    loop {
        if !args.diffs {
            debts = shard.sweep(debts, &last);
        } else if !steps.is_empty() {
            shard.diff(&steps, &last);
        }
        if events.is_empty() {
            break;
        }
        (last, until_s) = (shard.snapshot(), until_s + args.every);
        let due = std::iter::from_fn(|| {
            events.pop_front_if(|it| it.installed_us as f64 <= until_s * 1e6)
        });
        steps = timed("wave", || {
            let expected = Vec::from_iter(first.drain(..).map(|it| shard.take(it, true, true)));
            expected.into_iter().chain(due.map(|it| shard.take_event(it))).collect()
        });
        println!("{} steps, to {until_s} s", steps.len());
    }
    std::mem::forget(shard);
}

/// Of the switch with edge ports that has the most routes which deliver.
fn expected_steps(engine: &Engine, args: &Args) -> Vec<Change> {
    if args.shut == 0 && !args.drain {
        return Vec::new();
    }
    let network = engine.network();
    let mut counts = vec![0; network.switch_slots()];
    engine.read_rules(engine.scope(), &mut |id: hopcheck_model::SwitchId, op: &Op| {
        if let Op::SetRoute { action: hopcheck_model::Action::Ports(ports), .. } = op {
            let is_edge = |it: &str| network.switch(id).ports.get(it) == Some(&Port::Edge);
            counts[id.index()] += usize::from(ports.iter().any(is_edge));
        }
    });
    let (id, switch) = network.switches().max_by_key(|it| counts[it.0.index()]).unwrap();
    let links = switch.ports.iter().filter(|it| args.drain && matches!(it.1, Port::Link { .. }));
    let hosts = switch.edge_ports().take(args.shut).map(|it| vec![it.clone()]);
    let links = Some(Vec::from_iter(links.map(|it| it.0.clone()))).filter(|it| !it.is_empty());
    let shut = |ports: Vec<_>| Change {
        expect: [Kind::Loop, Kind::BlackHole, Kind::Inconsistent]
            .map(|kind| Expect { kind, matching: hopcheck_model::Match::ANY, intent: None })
            .into(),
        ..Change::new(
            id,
            Seq(0),
            ports.into_iter().map(|port| Op::SetPort { port, up: false }).collect(),
        )
    };
    hosts.chain(links).map(shut).collect()
}

/// The shard's range, and the rules that bear on that.
fn own_base(
    workload: &Workload,
    args: &Args,
    events: &VecDeque<Event>,
) -> (KeyRange, Vec<(hopcheck_model::SwitchId, Vec<Op>)>) {
    let sample = |lines: Vec<Change>| {
        let routes = lines.iter().flat_map(|it| &it.ops).filter_map(Op::route).step_by(61);
        Vec::from_iter(routes.map(|it| KeyRange::of(it.0, it.1).first))
    };
    let mut keys = Vec::from_iter(workload.map_base(sample).flatten());
    keys.sort_unstable();
    let cuts = (1..args.shards).map(|it| keys[it * keys.len() / args.shards]);
    let written = |range: &KeyRange| {
        let routes = events.iter().filter(|it| it.incident).flat_map(|it| &it.change.ops);
        let own = Scope::from(*range);
        routes.filter_map(Op::route).filter(|it| own.touches(it.0, it.1)).count()
    };
    let ranges = KeyRange::cut_at(cuts);
    let range = args
        .shard
        .map_or_else(|| *ranges.iter().max_by_key(|it| written(it)).unwrap(), |it| ranges[it]);
    let scope = Scope::from(range);
    let is_own = |op: &Op| match op {
        Op::SetFilter(it) => scope.can_match(&it.matching),
        _ => op.route().is_none_or(|it| scope.touches(it.0, it.1)),
    };
    let own = |lines: Vec<Change>| {
        Vec::from_iter(
            lines.into_iter().map(|it| (it.switch, it.ops.into_iter().filter(is_own).collect())),
        )
    };
    let own = (range, workload.map_base(own).flatten().collect());
    args.keep.iter().for_each(|it| std::fs::write(it, postcard::to_stdvec(&own).unwrap()).unwrap());
    own
}

impl Shard {
    /// Its ledger has only the shard's own routes.
    fn load(
        workload: &Workload,
        args: &Args,
        events: &VecDeque<Event>,
        mut machine: LedgerMachine,
    ) -> Self {
        let kept = args.keep.as_ref().and_then(|it| std::fs::read(it).ok());
        let (range, base) = kept.map_or_else(
            || own_base(workload, args, events),
            |it| postcard::from_bytes(&it).unwrap(),
        );
        let (network, scope) = (Arc::new(workload.network().clone()), Scope::from(range));
        let (mut engine, mut rules) =
            (Engine::new(network.clone(), scope.clone()), Rules::default());
        for (switch, ops) in base {
            engine.load(switch, &ops);
            ops.iter().for_each(|op| rules.push(switch, op));
        }
        engine.finish_load();
        machine.restore(None).unwrap();
        let seqs = vec![0; network.switch_slots()];
        let mut own = Self { range, engine, machine, entries: 0, position: Position(0), seqs };
        let base = [Entry::BaseBegin { load: 1 }, Entry::BaseRules(rules), Entry::BaseDone];
        [Entry::Start(network)].into_iter().chain(base).for_each(|it| own.log(it));
        own
    }

    fn log(&mut self, entry: Entry) {
        self.entries += 1;
        self.machine.apply(self.entries, entry.encode()).unwrap();
    }

    fn snapshot(&self) -> Snapshot {
        Snapshot { at: self.position, engine: self.engine.snapshot() }
    }

    fn take_event(&mut self, Event { change, kinds, open, incident, .. }: Event) -> Arc<Step> {
        let may_harm = kinds.iter().chain(open.iter()).any(|it| *it != Kind::Inconsistent);
        self.take(change, !incident, may_harm)
    }

    /// An incident's steps are too slow to judge here. Their labels speak for them, and for other shards.
    fn take(&mut self, mut change: Change, is_judged: bool, may_harm: bool) -> Arc<Step> {
        self.seqs[change.switch.index()] += 1;
        change.seq = Seq(self.seqs[change.switch.index()]);
        let (step, position) = (Arc::new(Step::from(change)), self.position.next());
        let mut judgement = Judgement::default();
        match step.footprint().touches(self.engine.scope()) {
            true if is_judged => judgement = self.engine.judge(&step),
            true => self.engine.apply(&step),
            false => {}
        }
        if may_harm && judgement.is_safe() && step.changes[0].expect.is_empty() {
            judgement = Judgement::too_complex();
        }
        let steps = vec![Placed { position, step: step.clone(), stamp: None }];
        self.log(Entry::Batch(Batch { unix_us: 0, steps }));
        let exceptions = Vec::from_iter((!judgement.is_safe()).then_some((position, judgement)));
        self.log(Entry::Verdicts { through: position, exceptions });
        self.position = position;
        step
    }

    fn sweep(&mut self, debts: Debts, last: &Snapshot) -> Debts {
        let ledger = self.machine.ledger();
        let Question::Sweep(question) = Sweep::new(&ledger, debts, 0).unwrap().question() else {
            unreachable!("it is a sweep")
        };
        let assignment = Assignment { shard: ShardId(0), range: self.range, base: Some(1) };
        let (snapshots, supplier) =
            (vec![last.share(), self.snapshot()], &mut FromLedger(ledger, VecDeque::new()));
        let sweeping = Sweep::respond(&question, assignment, snapshots, supplier);
        let response = timed("sweep", || futures::executor::block_on(sweeping)).unwrap();
        let Swept { debts, found, standing, too_complex, .. } =
            Swept::merge(vec![response]).unwrap();
        let counts = [found.len(), standing.len(), too_complex.len()];
        println!(
            "found, standing and too complex: {counts:?}, debts of {} bytes",
            hopcheck_faults::stored::encode(&debts).len()
        );
        debts
    }

    fn diff(&self, steps: &[Arc<Step>], last: &Snapshot) {
        let changes = steps.iter().flat_map(|it| it.changes.clone()).collect();
        let (step, mut diff) =
            (Step { changes, ..Step::default() }, Diff::new(2_400_000, Arc::default()));
        timed("diff", || last.engine.snapshot().diff(&step, &self.range.into(), &mut diff));
        let (is_complete, shifts) = (diff.is_complete(), diff.into_shifts());
        let prefixes: u64 = shifts.iter().map(|it| it.prefixes).sum();
        println!("{} shifts, {prefixes} prefixes, complete: {is_complete}", shifts.len());
    }
}

struct FromLedger(Ledger, VecDeque<Supply>);

impl Supplier for FromLedger {
    async fn ask(&mut self, need: Need) -> Result<(), Unsupplied> {
        self.1.clear();
        let queue = |supply| (self.1.push_back(supply), true).1;
        reads::supply(&self.0, need, queue).map_err(|error| Unsupplied(error.to_string()))
    }

    async fn next(&mut self) -> Result<Supply, Unsupplied> {
        self.1.pop_front().ok_or(Unsupplied("there is no more".into()))
    }
}

/// Begins a line with the processor time that it took.
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let done = work();
    let spent = clock_gettime(ClockId::ThreadCPUTime) - start;
    print!("{:>8.2} s  {name}: ", spent.tv_sec as f64 + spent.tv_nsec as f64 / 1e9);
    done
}
