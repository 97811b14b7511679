//! Times searches of a generated wave. Each switch is a sender of its own, which is the most that
//! there is to index. The folder takes about 90 bytes a change, and is emptied at the end.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use hopcheck_ledger::{Batch, Entry, Ledger, LedgerMachine, Placed, Query, Senders, Settings};
use hopcheck_log::Machine;
use hopcheck_model::{Judgement, Outcome, Position, Reason, Step, SwitchId};
use hopcheck_workload::{Scenario, Shape, Spec, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_US: u64 = 1_800_000_000_000_000;
const US_A_CHANGE: u64 = 50;
const PAGE: usize = 100;

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Millions of changes to record
    #[arg(long, default_value_t = 50)]
    millions: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let workload = Workload::new(Spec { shape: Shape::Larkspur, scale: args.scale, seed: 1 });
    let network = workload.network();
    let mut machine = LedgerMachine::open(&args.dir, Settings::default())?;
    machine.restore(None)?;
    machine.apply(0, Entry::Start(network.clone().into()).encode())?;
    let (mut wave, mut position, mut first) = (workload.wave(), Position(0), None);
    let mut counts = vec![0u64; network.switch_slots()];
    while position.0 < args.millions * 1_000_000 {
        for events in wave.run(&Scenario::wave(5.0)).chunks(20) {
            let (mut senders, mut steps, mut exceptions) = (Senders::default(), vec![], vec![]);
            for change in events.iter().map(|event| &event.change) {
                position = position.next();
                counts[change.switch.index()] += 1;
                first = first.or(change.ops[0].route().map(|(_, dst)| dst));
                senders.push(Some(network.switch_name(change.switch)));
                steps.push(Placed {
                    position,
                    step: Step::from(change.clone()).into(),
                    stamp: None,
                });
                let unknown = Judgement { doubt: Some(Reason::Stale), ..Judgement::default() };
                exceptions.extend(position.0.is_multiple_of(1000).then_some((position, unknown)));
            }
            let batch = Batch { steps, unix_us: START_US + position.0 * US_A_CHANGE };
            machine.apply(0, Entry::SentBatch(senders, batch).encode())?;
            machine.apply(0, Entry::Verdicts { through: position, exceptions }.encode())?;
        }
    }
    let ledger = machine.ledger();
    while ledger.usage().backlog > 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    println!("{position} changes, {:?}", ledger.usage());

    let mut ranked: Vec<_> = (0..).map(SwitchId).zip(counts).filter(|it| it.1 > 0).collect();
    ranked.sort_by_key(|&(_, count)| count);
    let (quiet, busy) = (Some(ranked[0].0), Some(ranked[ranked.len() - 1].0));
    let other = Some(network.switch_name(ranked[ranked.len() - 2].0).clone());
    let (any, prefix) = (Query::default, |text: &str| text.parse().ok());
    let minute = Some(START_US..=START_US + 60_000_000);
    let queries = [
        ("the latest", any()),
        ("the quietest switch", Query { switch: quiet, ..any() }),
        ("the first prefix", Query { prefix: first, ..any() }),
        ("the first prefix, exactly", Query { prefix: first, exact: true, ..any() }),
        ("that, in the first minute", Query { prefix: first, unix_us: minute, ..any() }),
        ("that, on the quietest switch", Query { prefix: first, switch: quiet, ..any() }),
        (
            "an IPv6 host, on the busiest",
            Query { prefix: prefix("2001:db8:0:7::9"), switch: busy, ..any() },
        ),
        (
            "all IPv4, on the quietest",
            Query { prefix: prefix("0.0.0.0/0"), switch: quiet, ..any() },
        ),
        (
            "the same, and unknown",
            Query {
                prefix: prefix("0.0.0.0/0"),
                switch: quiet,
                results: vec![Outcome::Unknown],
                ..any()
            },
        ),
        ("a result that none has", Query { results: vec![Outcome::Unsafe], ..any() }),
        ("the busiest switch, by another", Query { switch: busy, sender: other, ..any() }),
    ];
    queries.iter().try_for_each(|(name, query)| time(&ledger, name, query))?;
    let start = Instant::now();
    let found = ledger.position_at(START_US + 1_000_000)?;
    println!("{:>9.1?}  the position after one second: {found}", start.elapsed());
    Ok(())
}

fn time(ledger: &Ledger, name: &str, query: &Query) -> Result<()> {
    let (start, mut found) = (Instant::now(), 0);
    let reached = ledger.search(query, |_, _| {
        found += 1;
        if found < PAGE { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    let reached = reached.unwrap_or_default();
    println!("{:>9.1?}  {name}: {found} found, back to position {reached}", start.elapsed());
    Ok(())
}
