//! Times the from-scratch checker as it rules out the kinds that a generated wave's labels lack.

use clap::Parser;
use hopcheck_model::{Op, Step};
use hopcheck_oracle::Oracle;
use hopcheck_workload::{Scenario, Shape, Spec, Workload};
use std::collections::BTreeMap;
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(value_enum, default_value = "larkspur")]
    shape: Shape,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// How many changes of each sort to judge
    #[arg(long, default_value_t = 3)]
    each: usize,
    /// Judge the broad changes, and not the narrow ones
    #[arg(long)]
    broad: bool,
}

fn main() {
    let args = Args::parse();
    let workload = Workload::new(Spec { shape: args.shape, scale: args.scale, seed: 1 });
    let mut oracle = Oracle::new(workload.network().clone().into());
    let start = Instant::now();
    workload.base_batches().for_each(|lines| oracle.load_all(lines));
    println!("{:>9.3} s  to load", start.elapsed().as_secs_f64());
    let mut counts = BTreeMap::new();
    for event in workload.wave().run(&Scenario::wave(1.0)) {
        let what = match event.change.ops.first() {
            Some(Op::SetRoute { dst, .. } | Op::DeleteRoute { dst, .. }) => {
                if dst.length() == dst.family().width() { "host" } else { "prefix" }
            }
            Some(Op::SetFilter(_) | Op::DeleteFilter { .. }) => "filter",
            Some(Op::SetPort { .. }) => "port",
            _ => "group",
        };
        let sort = (what, event.broad, event.kinds.to_vec());
        let count = counts.entry(sort.clone()).or_insert(0);
        *count += 1;
        let step = Step::from(event.change);
        if *count <= args.each && event.broad == args.broad {
            let start = Instant::now();
            let others = oracle.other_kinds(&step, event.kinds, 4);
            let (seconds, name) = (
                start.elapsed().as_secs_f64(),
                oracle.network().switch_name(step.changes[0].switch),
            );
            println!(
                "{seconds:>9.3} s  {sort:?} on {name}{}",
                if others.is_ok() { "" } else { ", in part" }
            );
            assert_eq!(others.unwrap_or_else(|found| found), [], "{step:?}");
        }
        oracle.apply(&step);
    }
    std::mem::forget(oracle);
}
