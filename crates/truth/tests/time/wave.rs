//! The timed wave of `bench`, on the simulated clock. Waits leave out the log and the shards' work.

use std::collections::BTreeMap;

use hopcheck_model::{KeyRange, Outcome};
use hopcheck_order::Settings;
use hopcheck_truth::{Installed, Tally};
use hopcheck_workload::{Event, Scenario, Shape, Spec, Timing, Workload};

use crate::service::{Log, Trace};

fn tally(trace: &Trace, events: &[Event], log: &Log, error_us: u64) -> Tally {
    let installed = events.iter().map(|it| Installed {
        change: &it.change,
        true_us: it.installed_us,
        kinds: Some(it.kinds),
    });
    hopcheck_truth::check(
        trace.oracle(),
        &installed.collect::<Vec<_>>(),
        &trace.alarms(log),
        error_us,
    )
}

/// `HOPCHECK_WAVE=SCALE,RATE,SECONDS,CLOCK_ERROR_US,BROAD_SHARE` measures another one.
#[test]
fn the_wave_has_no_phantom_and_none_missed_unless_taken_as_it_arrives() {
    let numbers = std::env::var("HOPCHECK_WAVE").unwrap_or("0.001,4000,3,1000,0".into());
    let numbers: Vec<f64> = numbers.split(',').map(|it| it.parse().unwrap()).collect();
    let (workload, error_us) = (
        Workload::new(Spec { shape: Shape::Larkspur, scale: numbers[0], seed: 1 }),
        numbers[3] as u64,
    );
    // As large a share of the switches is stalled as at full size.
    let stalls_per_s = 20.0 * workload.network().switch_slots() as f64 / 6000.0;
    let timing = Some(Timing {
        stalls_per_s,
        silent_s: numbers[2] / 2.0,
        clock_error_us: error_us,
        ..Timing::default()
    });
    let mut events = workload.wave().run(&Scenario {
        rate: numbers[1],
        broad: numbers[4],
        timing,
        ..Scenario::wave(numbers[2])
    });
    events.sort_by_key(|event| event.installed_us);
    let skew = |it: &Event| (it.change.switch, it.change.time_us.unwrap() - it.installed_us as i64);
    let firsts: Vec<_> =
        workload.blocks().map(|(vrf, prefix)| KeyRange::of(vrf, prefix).first).collect();
    let trace = Trace {
        network: workload.network().clone().into(),
        base: workload.base().collect(),
        changes: events.iter().map(|event| (event.change.clone(), event.installed_us)).collect(),
        cuts: firsts.iter().step_by(firsts.len().div_ceil(4)).copied().collect(),
        skews_us: events.iter().map(skew).collect(),
        ..Trace::default()
    };
    let log = trace.run(Settings::new(error_us, 50, 60));
    let placed: BTreeMap<_, _> = log
        .steps
        .iter()
        .map(|it| ((it.step.changes[0].switch, it.step.changes[0].seq), it))
        .collect();
    let (mut waits_us, mut faults, mut alarms) = (Vec::new(), 0, 0);
    for event in events.iter().filter(|event| !event.stalled) {
        let (judgement, at_us) =
            placed[&(event.change.switch, event.change.seq)].answer.as_ref().unwrap();
        waits_us.push(if judgement.outcome() == Outcome::Unknown {
            u64::MAX
        } else {
            at_us - event.installed_us
        });
        faults += usize::from(!event.kinds.is_empty());
        alarms += usize::from(!event.kinds.is_empty() && judgement.outcome() == Outcome::Unsafe);
    }
    waits_us.sort_unstable();
    let late = log.steps.iter().filter(|it| it.stamp.is_some_and(|stamp| stamp.is_late())).count();
    let unknown =
        log.steps.iter().filter(|it| it.judgement().outcome() == Outcome::Unknown).count();
    println!(
        "{} switches, {} changes, {late} placed out of time order, {unknown} unknown; waits p50 {} us, p99 {} us\n\
         {alarms} of {faults} faults unsafe, {} notices; judging, weighing and rewinding took {:.2?}\n\
         the longest review in a shard took {:.2?}, and {} steps were crowded",
        trace.network.switch_slots(),
        events.len(),
        waits_us[waits_us.len() / 2],
        waits_us[waits_us.len() * 99 / 100],
        log.notices.len(),
        log.spent,
        log.longest_review,
        log.crowded,
    );
    let (ours, naive) = (
        tally(&trace, &events, &log, error_us),
        tally(&trace, &events, &trace.run_in_arrival_order(), error_us),
    );
    println!(
        "phantoms and misses: {} and {} ({} too brief), or {} and {} in arrival order",
        ours.phantoms.len(),
        ours.missed.len(),
        ours.too_brief,
        naive.phantoms.len(),
        naive.missed.len(),
    );
    assert_eq!((ours.phantoms, ours.missed), (vec![], vec![]));
    assert!(!naive.phantoms.is_empty() || !naive.missed.is_empty(), "the wave proves nothing");
}
