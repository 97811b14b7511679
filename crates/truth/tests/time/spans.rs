//! Sources that read their changes late, and say how late they may be.

use hopcheck_model::{Change, Seq};
use hopcheck_order::Settings;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::endings::{SWITCHES, has_silent_miss, random_route};
use crate::random::{check_answers, seeds};
use crate::scripts::{self, told};
use crate::service::Trace;

/// Each change is read up to `longest_us` late with this chance, and is dated then.
fn read_late(mut trace: Trace, (chance, longest_us): (f64, u32), seed: u64) -> Trace {
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    // For each switch, the span of its last report, and when that arrived.
    let mut lasts = vec![(0, 0, 0); trace.network.switch_slots()];
    for (change, _) in &mut trace.changes {
        let (last, own_us) = (&mut lasts[change.switch.index()], change.time_us.unwrap());
        let [early_us, late_us] = match rng.random_bool(chance) {
            true => [0; 2].map(|_| i64::from(rng.random_range(0..longest_us))),
            false => [0; 2],
        };
        let (since_us, time_us) = ((own_us - early_us).max(last.0), (own_us + late_us).max(last.1));
        let at_us = (change.at_us.unwrap() + (time_us - own_us) as u64).max(last.2);
        (change.time_us, change.span_us) = (Some(time_us), (time_us - since_us) as u32);
        (change.at_us, *last) = (Some(at_us), (since_us, time_us, at_us));
    }
    trace
}

/// Six changes of one prefix.
fn contended(seed: u64) -> Trace {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let base = Vec::from_iter(SWITCHES[..3].iter().map(|&it| (it, random_route(it, rng))));
    let mut time_ms = 300.0;
    let change = |_| {
        let switch = *SWITCHES.choose(rng).unwrap();
        time_ms += f64::from(rng.random_range(7..40));
        (switch, random_route(switch, rng), time_ms, time_ms + 1.0)
    };
    scripts::trace(&base, &Vec::from_iter((0..6).map(change)))
}

/// Returns how many changes were left unchecked, and how many there were.
fn check(count: u64, trace: impl Fn(u64) -> Trace + Sync) -> (u64, u64) {
    let run = |seed| {
        let trace = trace(seed);
        let log = trace.run(Settings::default());
        check_answers(&trace, &log, seed);
        let is_right =
            trace.tally(&log, 1000).phantoms.is_empty() && !has_silent_miss(&trace, &log);
        let unchecked = trace.changes.iter().filter(|(change, _)| {
            let id = (trace.network.switch_name(change.switch), change.seq);
            log.notices.iter().any(|(it, _)| it.unchecked && (&it.switch, it.seq) == id)
        });
        ((!is_right).then_some(seed), unchecked.count() as u64, trace.changes.len() as u64)
    };
    let runs: Vec<_> = seeds(count).into_par_iter().map(run).collect();
    let failed = Vec::from_iter(runs.iter().filter_map(|it| it.0));
    assert!(
        failed.is_empty(),
        "{} seeds have a phantom or a silent miss: {failed:?}",
        failed.len()
    );
    let counts = (runs.iter().map(|it| it.1).sum(), runs.iter().map(|it| it.2).sum());
    println!("{} of {} changes are unchecked", counts.0, counts.1);
    counts
}

fn lateness(seed: u64) -> (f64, u32) {
    ([0.1, 0.3, 1.0][seed as usize % 3], [4000, 20_000, 45_000, 150_000][seed as usize / 3 % 4])
}

#[test]
fn slow_readers_of_one_prefix_cause_no_phantom_and_no_silent_miss() {
    let (unchecked, all) = check(600, |seed| read_late(contended(seed), lateness(seed), seed));
    assert!(unchecked < all / 2, "{unchecked} of {all} are unchecked");
}

#[test]
fn nor_do_those_of_random_networks_through_stalls_and_failovers() {
    let trace = |seed| read_late(crate::random::trace(seed, 10_000, 1000), lateness(seed), seed);
    let (unchecked, all) = check(120, trace);
    assert!(unchecked < all / 2, "{unchecked} of {all} are unchecked");
}

/// The first change is read 30 ms late, and the second comes 10 ms after it.
fn told_of(changes: [(&str, &str); 2], alter: impl Fn(&mut Change)) -> String {
    let [(first, to), (second, then_to)] = changes;
    let mut trace =
        scripts::trace(&[], &[(first, to, 100.0, 131.0), (second, then_to, 110.0, 111.0)]);
    (trace.changes[0].0.time_us, trace.changes[0].0.span_us) = (Some(130_000), 31_000);
    alter(&mut trace.changes[1].0);
    told(&trace, &trace.run(Settings::default()))
}

#[test]
fn a_span_leaves_a_change_unchecked_only_if_some_order_has_a_fault() {
    assert_eq!(told_of([("a", "out"), ("in", "b")], |_| {}), "safe safe");
    assert_eq!(told_of([("a", "out"), ("b", "a")], |_| {}), "safe safe unchecked:b1");
    let after = |it: &mut Change| it.after = vec![(hopcheck_model::SwitchId(1), Seq(1))];
    assert_eq!(told_of([("a", "out"), ("b", "a")], after), "safe safe");
}

#[test]
fn a_fault_that_no_order_lacks_is_still_an_alarm() {
    assert!(told_of([("b", "a"), ("out", "deny")], |_| {}).starts_with("unsafe"));
}

#[test]
fn an_untimed_change_inside_a_span_is_in_no_order_with_it() {
    let untimed = |it: &mut Change| it.time_us = None;
    for changes in [[("a", "out"), ("b", "a")], [("b", "a"), ("a", "out")]] {
        let told = told_of(changes, untimed);
        assert!(told.contains("unchecked:b1") || told.contains("expired:b1"), "{told}");
        assert!(!told.contains("unsafe") && !told.contains("late"), "{told}");
    }
}
