//! What gated changes wait for: a wave through the real leader and replicas, on a clock that counts CPU time.
//!
//! The leader and each replica have a core to themselves, and each replica's pool a few. A message takes
//! a fixed time, and so does a commit. So designs can be compared on a busy machine, but the waits aren't
//! those of a cluster.
//!
//! Arguments: a shape, a scale, a seed, seconds, and any runs. A run is `1/N` to gate one switch in N, or
//! `1/0` for none, and may go on with `+timed`, `+trace` or an incident such as `+rack`. With `+freeze`, the
//! replicas stand still for 10 s, and each second's backlog is printed.

mod base;
mod rig;
mod switches;

use clap::ValueEnum;
use hopcheck_workload::{Incident, Scenario, Shape, Spec, Timing, Workload};

use crate::base::Base;
use crate::rig::Rig;
use crate::switches::Switches;

/// The seconds of a run in which `+freeze` stops the replicas.
const FROZEN: std::ops::Range<u64> = 3..13;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [scale, seed, seconds] = [1, 2, 3].map(|it| args[it].parse::<f64>().expect("a number"));
    let spec = Spec { shape: Shape::from_str(&args[0], true).unwrap(), scale, seed: seed as u64 };
    let mut base = Base::new(Workload::new(spec));
    for run in &args[4..] {
        let words = Vec::from_iter(run.split(['/', '+']));
        let scenario = Scenario {
            timing: words.contains(&"timed").then(Timing::default),
            incident: words.iter().find_map(|it| Incident::from_str(it, true).ok()),
            faults: spec.usual_faults(),
            ..Scenario::wave(seconds)
        };
        let wave = base.workload.wave().run(&scenario);
        let count = base.workload.network().switch_slots();
        let mut rig = Rig::new(&mut base, words.contains(&"trace"));
        let mut switches = Switches::new(wave, count, words[1].parse().expect("1/N"), rig.now_us());
        let (freezes, began_us) = (words.contains(&"freeze"), rig.now_us());
        while !switches.have_ended(rig.now_us()) {
            let run_us = rig.now_us() - began_us;
            if freezes && run_us.is_multiple_of(1_000_000) {
                let second = run_us / 1_000_000;
                rig.is_frozen = FROZEN.contains(&second);
                println!(
                    "{second} s: {} wait, {} holds, {rig}",
                    switches.backlog(),
                    switches.holds
                );
            }
            let answers = rig.tick(switches.poll_messages(rig.now_us()));
            switches.handle_answers(answers, rig.now_us());
        }
        println!("== {run}\n{switches}{rig}");
    }
}
