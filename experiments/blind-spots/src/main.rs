//! Counts the changes of the timed wave that a stale switch would keep from passing the gate.
//!
//! One engine has the whole network. A switch is stale while a report of it is more than 50 ms late.
//! Each sampled change is tried as the gate tries it: at once, and again whenever the switch that kept
//! it back has caught up, for up to a second.
//!
//! `cargo run --release -- SCALE SEED`

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_engine::{Depth, Engine};
use hopcheck_model::{Scope, Step, SwitchId};
use hopcheck_workload::{Scenario, Shape, Spec, Timing, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_WAIT_US: u64 = 50_000;
const PATIENCE_US: u64 = 1_000_000;
/// The longest stalls have begun to end by then.
const SAMPLED_US: std::ops::Range<u64> = 5_000_000..9_000_000;
const ONE_IN: usize = 10;

fn main() {
    let mut numbers = std::env::args().skip(1).map(|it| it.parse::<f64>().expect("a number"));
    let (scale, seed) = (numbers.next().expect("a scale"), numbers.next().expect("a seed") as u64);
    let workload = Workload::new(Spec { shape: Shape::Larkspur, scale, seed });
    let mut engine = Engine::new(Arc::new(workload.network().clone()), Scope::everything());
    for change in (0..workload.base_parts()).flat_map(|part| workload.base_part(part)) {
        engine.load(change.switch, &change.ops);
    }
    engine.finish_load();

    let mut events =
        workload.wave().run(&Scenario { timing: Some(Timing::default()), ..Scenario::wave(10.0) });
    events.sort_by_key(|event| event.installed_us);
    let late = events.iter().map(|it| {
        (it.installed_us + MAX_WAIT_US..it.change.at_us.expect("a trace") as u64, it.change.switch)
    });
    let late: Vec<_> = late.filter(|(span, _)| !span.is_empty()).collect();
    let stale_at = |now_us: u64| -> Vec<SwitchId> {
        let stale =
            late.iter().filter(|(span, _)| span.contains(&now_us)).map(|(_, switch)| *switch);
        stale.collect::<BTreeSet<_>>().into_iter().collect()
    };

    // For narrow and for broad changes: how many pass at once, after a wait, and not at all.
    let (mut counts, mut stale_sum) = ([[0; 3]; 2], 0);
    for (number, event) in events.iter().enumerate() {
        let (step, sent_us) = (Step::from(event.change.clone()), event.installed_us);
        if SAMPLED_US.contains(&sent_us)
            && (event.broad || number % ONE_IN == 0)
            && event.kinds.is_empty()
            && !event.stalled
        {
            let (undo, mut now_us) = (engine.inverse(&step), sent_us);
            stale_sum += stale_at(now_us).len();
            while now_us <= sent_us + PATIENCE_US {
                let (_, met) = engine.judge_and_meet(&step, Depth::Alarm, &stale_at(now_us));
                engine.apply(&undo);
                let Some(met) = met else { break };
                let own =
                    late.iter().filter(|(span, switch)| *switch == met && span.contains(&now_us));
                now_us = own.map(|(span, _)| span.end).max().expect("it is stale");
            }
            let outcome =
                usize::from(now_us > sent_us) + usize::from(now_us > sent_us + PATIENCE_US);
            counts[usize::from(event.broad)][outcome] += 1;
        }
        engine.apply(&step);
    }
    let (all, switches) =
        (counts.iter().flatten().sum::<usize>(), workload.network().switch_slots());
    println!("{} of {switches} switches were stale, on average", stale_sum / all);
    for (sort, [at_once, later, never]) in ["narrow", "broad"].into_iter().zip(counts) {
        println!("{sort}: {at_once} pass at once, {later} after a wait, {never} are blind_spot");
    }
}
