//! Plays one shard's part of a full-size wave in real time, under three designs, with no log or
//! network. A snapshot is a forked process, so the kernel copies pages as they are written.
//!
//! `cargo run --release -- [mesh] SHARD...`, where the addresses are cut into 15 shards.

mod designs;

use std::collections::HashMap;
use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{Scope, Step};
use hopcheck_workload::{Scenario, Shape, Spec, Workload};

use crate::designs::{Due, Given};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: u64 = 15;
const SECONDS: f64 = 10.0;

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let shape = if words.iter().any(|it| it == "mesh") { Shape::Mesh } else { Shape::Larkspur };
    let workload = Workload::new(Spec { shape, scale: 1.0, seed: 1 });
    let ranges = common::shards(&workload, SHARDS);
    for shard in words.iter().filter_map(|word| word.parse::<usize>().ok()) {
        let scope = Scope::from(ranges[shard]);
        let events = workload.wave().run(&Scenario::wave(SECONDS)).into_iter();
        let steps = events.map(|it| Due { at_us: it.installed_us, step: Step::from(it.change) });
        let steps: Vec<_> = steps.filter(|due| due.step.footprint().touches(&scope)).collect();
        println!("shard {shard}, {} steps; waits in ms as p50 / p90 / p99 / longest", steps.len());

        let load = || load(&workload, &scope);
        print("snapshots", &steps, designs::snapshots(load(), &steps));
        print("in order", &steps, designs::in_order(load(), &steps));
        print("two replicas", &steps, designs::replicas([load(), load()], &steps));
    }
}

fn load(workload: &Workload, scope: &Scope) -> Engine {
    let mut engine = Engine::new(Arc::new(workload.network().clone()), scope.clone());
    for change in (0..workload.base_parts()).flat_map(|part| workload.base_part(part)) {
        engine.load(change.switch, &change.ops);
    }
    engine.finish_load();
    engine
}

fn print(design: &str, steps: &[Due], given: Vec<Given>) {
    // A switch's verdicts are given in its own order.
    let mut last_us = HashMap::new();
    let wait_us = |(due, given): (&Due, &Given)| {
        let last_us = last_us.entry(due.step.changes[0].switch).or_insert(0);
        *last_us = given.at_us.max(*last_us);
        *last_us - due.at_us
    };
    let waits = spread(steps.iter().zip(&given).map(wait_us).collect());
    println!("  {design}: {waits}; {} unsafe", given.iter().filter(|it| !it.is_safe).count());
}

fn spread(mut times_us: Vec<u64>) -> String {
    times_us.sort_unstable();
    let at = |share: f64| times_us[((times_us.len() - 1) as f64 * share) as usize] as f64 / 1e3;
    [0.5, 0.9, 0.99, 1.0].map(|share| format!("{:.2}", at(share))).join(" / ")
}
