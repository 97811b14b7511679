//! Sources that read their changes late, and say how late they may be.

use hopcheck_model::json::Json;
use hopcheck_model::{Change, Seq, Step, SwitchId};
use hopcheck_order::Settings;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::endings::{SWITCHES, has_silent_miss, random_route};
use crate::random::{check_answers, seeds};
use crate::scripts::{self, told};
use crate::service::{Log, Trace};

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

fn is_right(trace: &Trace, log: &Log) -> bool {
    trace.tally(log, 1000).phantoms.is_empty() && !has_silent_miss(trace, log)
}

fn story(trace: &Trace, log: &Log) -> String {
    let line = |(change, true_us): &(Change, u64)| {
        format!("{true_us}: {} {:?}\n", Json(&trace.network, change), log.find(change).stamp)
    };
    let lines = String::from_iter(trace.changes.iter().map(line));
    format!("{lines}{}\n{:?}", told(trace, log), trace.tally(log, 1000))
}

/// Returns how many changes were left unchecked, and how many there were.
fn check(count: u64, trace: impl Fn(u64) -> Trace + Sync) -> (u64, u64) {
    let run = |seed| {
        let trace = trace(seed);
        let log = trace.run(Settings::default());
        check_answers(&trace, &log, seed);
        let unchecked = trace.changes.iter().filter(|(change, _)| {
            let id = (trace.network.switch_name(change.switch), change.seq);
            log.notices.iter().any(|(it, _)| it.unchecked && (&it.switch, it.seq) == id)
        });
        (
            (!is_right(&trace, &log)).then_some(seed),
            unchecked.count() as u64,
            trace.changes.len() as u64,
        )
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
    assert!(unchecked < all / 5, "{unchecked} of {all} are unchecked");
}

#[test]
fn they_do_if_they_keep_their_spans_to_themselves() {
    let is_wrong = |&seed: &u64| {
        let mut trace = read_late(contended(seed), lateness(seed), seed);
        trace.changes.iter_mut().for_each(|it| it.0.span_us = 0);
        !is_right(&trace, &trace.run(Settings::default()))
    };
    let count = (0..600).into_par_iter().filter(is_wrong).count();
    println!("{count} of 600 are wrong");
    assert!(count > 30, "the traces prove little");
}

#[test]
fn an_edit_inside_a_span_hides_no_fault_of_a_later_change() {
    let flaw = |seed| {
        let mut trace = read_late(contended(seed), lateness(seed), seed);
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 99);
        let mut times_us = [0; 3].map(|_| rng.random_range(280_000..600_000));
        times_us.sort_unstable();
        let step = Step { intents: Some(trace.intents.clone()), ..Step::default() };
        trace.edits = times_us.map(|at_us| (step.clone(), at_us)).into();
        let mut log = trace.run(Settings::default());
        // The edits alter no finding, and a line about one excuses no other change.
        assert!(log.notices.iter().all(|it| it.0.edit.is_none() || it.0.violations.is_empty()));
        log.notices.retain(|it| it.0.edit.is_none());
        (!is_right(&trace, &log)).then(|| format!("seed {seed}:\n{}", story(&trace, &log)))
    };
    let flaws: Vec<_> = seeds(600).into_par_iter().filter_map(flaw).collect();
    assert!(flaws.is_empty(), "{}", flaws.join("\n"));
}

/// Two switches give no times, and each of their changes is held behind the one before it.
fn with_held_changes(mut trace: Trace, seed: u64) -> Trace {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    trace.without_progress = [0, 1].map(|it| SwitchId((seed as u32 + it) % 4)).into();
    let (mut previous, mut arrivals_us) = (None, [0; 4]);
    for (change, true_us) in &mut trace.changes {
        if trace.without_progress.contains(&change.switch) {
            (change.time_us, change.span_us, change.at_us) = (None, 0, Some(*true_us));
            change.after = previous.into_iter().collect();
        } else {
            let arrival_us = &mut arrivals_us[change.switch.index()];
            let delay_us = [0, 20_000, 45_000, 300_000].choose(rng).unwrap();
            *arrival_us = (change.at_us.unwrap() + delay_us).max(*arrival_us);
            change.at_us = Some(*arrival_us);
        }
        previous = Some((change.switch, change.seq)).filter(|_| rng.random_bool(0.7));
    }
    trace
}

#[test]
fn nor_do_untimed_changes_that_are_held_behind_them() {
    let flaw = |seed| {
        let timed = read_late(contended(seed), (lateness(seed).0 / 4.0, 30_000), seed);
        let trace = with_held_changes(timed, seed);
        let log = trace.run(Settings::default());
        (!is_right(&trace, &log)).then(|| format!("seed {seed}:\n{}", story(&trace, &log)))
    };
    let flaws: Vec<_> = seeds(600).into_par_iter().chain([10321, 12128]).filter_map(flaw).collect();
    assert!(flaws.is_empty(), "{}", flaws.join("\n"));
}

/// No log has its arrival, but its gateway knows how long it has waited.
#[test]
fn a_held_change_keeps_its_date_through_a_failover() {
    let flaw = |seed| {
        let timed = read_late(contended(seed), (lateness(seed).0 / 4.0, 30_000), seed);
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 7);
        let failover_us = if seed == 165 { 541_000 } else { rng.random_range(300_000..700_000) };
        let recall_us = [0, 0, 30_000, 200_000][seed as usize % 4];
        let trace =
            Trace { failovers_us: vec![failover_us], recall_us, ..with_held_changes(timed, seed) };
        let log = trace.run(Settings::default());
        let story = || format!("seed {seed}, at {failover_us}:\n{}", story(&trace, &log));
        (!is_right(&trace, &log)).then(story)
    };
    let flaws: Vec<_> = seeds(600).into_par_iter().filter_map(flaw).collect();
    assert!(flaws.is_empty(), "{}", flaws.join("\n"));
}

#[test]
fn one_that_is_held_for_longer_than_the_rewind_window_is_unchecked() {
    let changes =
        [("idle", "deny", 50.0, 2500.0), ("b", "a", 100.0, 100.0), ("a", "out", 2000.0, 2001.0)];
    let mut trace = scripts::trace(&[], &changes);
    (trace.changes[1].0.time_us, trace.changes[1].0.after) = (None, vec![(SwitchId(4), Seq(1))]);
    trace.without_progress = vec![SwitchId(2)];
    let told = told(&trace, &trace.run(Settings::new(1000, 50, 1)));
    assert!(
        told.starts_with("safe+unchecked safe safe") && told.contains("unchecked:b1"),
        "{told}"
    );
}

#[test]
fn nor_do_those_of_random_networks_through_stalls_and_failovers() {
    let trace = |seed| read_late(crate::random::trace(seed, 10_000, 1000), lateness(seed), seed);
    let (unchecked, all) = check(40, trace);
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
    let after = |it: &mut Change| it.after = vec![(SwitchId(1), Seq(1))];
    assert_eq!(told_of([("a", "out"), ("b", "a")], after), "safe safe");
}

#[test]
fn spans_that_only_the_clock_error_lets_meet_hide_no_lasting_fault() {
    let just_after = |it: &mut Change| {
        (it.time_us, it.span_us, it.at_us) = (Some(150_000), 19_700, Some(151_000));
    };
    assert_eq!(told_of([("a", "out"), ("b", "a")], just_after), "safe safe");
}

#[test]
fn a_fault_that_no_order_lacks_is_still_an_alarm() {
    assert!(told_of([("b", "a"), ("out", "deny")], |_| {}).starts_with("unsafe"));
}

/// As when a source polls for what its switch doesn't announce, and goes on reporting progress.
#[test]
fn a_span_may_reach_back_behind_its_sources_progress() {
    let mut trace = scripts::trace(&[], &[("b", "a", 100.0, 301.0), ("a", "out", 200.0, 201.0)]);
    (trace.changes[0].0.time_us, trace.changes[0].0.span_us) = (Some(300_000), 210_000);
    trace.polls = true;
    let log = trace.run(Settings::default());
    assert_eq!(told(&trace, &log), "safe safe unchecked:b1");
    assert!(log.statuses.iter().all(|it| it.stale.is_empty() && it.wrong_clocks.is_empty()));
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
