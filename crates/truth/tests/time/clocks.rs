//! Random changes, some untimed, while the nodes' clocks are off or are set, reports run late and
//! leaders change. The network is that of [`crate::scripts`].

use std::collections::BTreeMap;

use hopcheck_model::{Change, Seq, SwitchId};
use hopcheck_order::Settings;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::endings::{SWITCHES, has_silent_miss, random_route};
use crate::random::seeds;
use crate::scripts::{told, trace};
use crate::service::{Backlog, START_US, Trace};

/// Its controller sends no times.
const A: SwitchId = SwitchId(1);
const SKEWS_US: [i64; 6] = [300_000, -300_000, 2_000_000, -2_000_000, 5_000_000, -5_000_000];

/// With right clocks. Six changes come a fifth of a second apart or more, so none is close to another.
fn migration(seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let base = Vec::from_iter(SWITCHES[..3].iter().map(|&it| (it, random_route(it, rng))));
    let delay_us = *[0, 400_000, 2_000_000].choose(rng).unwrap();
    let backlog = Backlog { from_us: *[-9_000_000, 200_000].choose(rng).unwrap(), delay_us };
    let changes = Vec::from_iter((1..=6).map(|index| {
        let switch = *["in", "a", "a", "b", "b", "out"].choose(rng).unwrap();
        let time_ms = f64::from(300 * index + rng.random_range(0..100));
        let late_ms = if switch == "a" { 0.0 } else { 1.0 + delay_us as f64 / 1e3 };
        (switch, random_route(switch, rng), time_ms, time_ms + late_ms)
    }));
    let mut trace = trace(&base, &changes);
    trace.changes.iter_mut().filter(|it| it.0.switch == A).for_each(|it| it.0.time_us = None);
    let failovers_us = (0..seed % 3).map(|_| rng.random_range(250_000..4_000_000)).collect();
    Trace { without_progress: vec![A], backlog, failovers_us, ..trace }
}

/// The story, unless it has a phantom or a miss that no line owns up to.
fn honest_story(trace: &Trace) -> Result<String, String> {
    let log = trace.run(Settings::default());
    let (story, Trace { nodes_skews_us, backlog, failovers_us, .. }) = (told(trace, &log), trace);
    let scene = format!("{nodes_skews_us:?}, {backlog:?}, {failovers_us:?}: {story}");
    match trace.tally(&log, 1000).phantoms.is_empty() {
        false => Err(format!("a phantom with {scene}")),
        true if has_silent_miss(trace, &log) => Err(format!("a silent miss with {scene}")),
        true => Ok(story),
    }
}

/// Returns the stories.
fn check(run: impl Fn(u64, &mut ChaCha8Rng) -> Result<String, String> + Sync) -> Vec<String> {
    check_so_many(400, &[], run)
}

fn check_so_many(
    count: u64,
    once_failed: &[u64],
    run: impl Fn(u64, &mut ChaCha8Rng) -> Result<String, String> + Sync,
) -> Vec<String> {
    let run = |seed| {
        run(seed, &mut ChaCha8Rng::seed_from_u64(seed)).map_err(|it| format!("seed {seed}: {it}"))
    };
    let all: Vec<_> = seeds(count).into_par_iter().chain(once_failed.to_vec()).map(run).collect();
    let failures = Vec::from_iter(all.iter().filter_map(|it| it.as_ref().err()));
    assert!(
        failures.is_empty(),
        "{} fail: {:#?}",
        failures.len(),
        &failures[..failures.len().min(12)]
    );
    all.into_iter().flatten().collect()
}

fn percent(stories: &[String], has_it: impl Fn(&str) -> bool) -> usize {
    100 * stories.iter().filter(|it| has_it(it)).count() / stories.len()
}

fn is_proved(story: &str) -> bool {
    !story.contains("unchecked") && !story.contains("expired")
}

fn assert_proved(stories: &[String], least_percent: usize) {
    let proved = percent(stories, is_proved);
    println!("{proved}% are proved");
    assert!(proved >= least_percent, "only {proved}% are proved");
}

fn same_story(right: &Trace, off: &Trace) -> Result<String, String> {
    let (right, off) = (honest_story(right)?, honest_story(off)?);
    if right == off { Ok(off) } else { Err(format!("{off}, but with right clocks {right}")) }
}

#[test]
fn sources_that_measure_get_the_answers_of_right_clocks() {
    let stories = check(|seed, rng| {
        let right = Trace { measures: true, ..migration(seed, rng) };
        let nodes_skews_us = vec![(0, *SKEWS_US.choose(rng).unwrap())];
        same_story(&right, &Trace { nodes_skews_us, ..right.clone() })
    });
    assert_eq!(percent(&stories, is_proved), 100);
    assert!(percent(&stories, |it| it.contains("late:")) >= 20, "the traces prove nothing");
}

#[test]
fn others_get_no_phantom_and_no_silent_miss() {
    let stories = check(|seed, rng| {
        let (trace, skew_us) = (migration(seed, rng), *SKEWS_US.choose(rng).unwrap());
        // Slow nodes that have never heard a prompt report can't know how slow they are.
        let skew_us = if trace.backlog.from_us < 0 { skew_us.max(0) } else { skew_us };
        honest_story(&Trace { nodes_skews_us: vec![(0, skew_us)], ..trace })
    });
    assert_proved(&stories, 40);
}

#[test]
fn nor_does_any_when_the_nodes_clocks_are_set() {
    check(|seed, rng| {
        let (trace, skew_us) = (migration(seed, rng), *SKEWS_US.choose(rng).unwrap());
        let skew_us = if trace.backlog.from_us < 0 { skew_us.abs() } else { skew_us };
        let nodes_skews_us = vec![(rng.random_range(250_000..2_000_000), skew_us)];
        honest_story(&Trace {
            nodes_skews_us,
            measures: rng.random(),
            failovers_us: vec![],
            ..trace
        })
    });
}

/// Sources measure again within 2 s of this time. A third never do, like `replay`.
fn remeasures_us(from_us: u64, rng: &mut ChaCha8Rng) -> BTreeMap<SwitchId, u64> {
    let again = |it| (SwitchId(it), from_us + rng.random_range(0..3_000_000));
    (0..5).map(again).filter(|it| it.1 < from_us + 2_000_000).collect()
}

/// Some of the timed switches, but not all.
fn some_sources(rng: &mut ChaCha8Rng) -> Vec<SwitchId> {
    let count = rng.random_range(1..=3);
    [0, 2, 3, 4].map(SwitchId).choose_multiple(rng, count).copied().collect()
}

#[test]
fn sources_that_measure_lose_nothing_when_the_nodes_clocks_are_set() {
    let stories = check(|seed, rng| {
        let set_us = rng.random_range(100_000..1_500_000);
        let remeasures_us = remeasures_us(set_us, rng);
        let right = Trace { measures: true, remeasures_us, ..migration(seed, rng) };
        let nodes_skews_us = vec![(set_us, *SKEWS_US.choose(rng).unwrap())];
        same_story(&right, &Trace { nodes_skews_us, ..right.clone() })
    });
    assert_proved(&stories, 100);
}

#[test]
fn fast_nodes_mislead_nobody_whichever_sources_measure() {
    let stories = check(|seed, rng| {
        let unmeasured = some_sources(rng);
        let nodes_skews_us = vec![(0, SKEWS_US.choose(rng).unwrap().abs())];
        honest_story(&Trace { nodes_skews_us, measures: true, unmeasured, ..migration(seed, rng) })
    });
    assert_proved(&stories, 20);
}

#[test]
fn nor_do_nodes_whose_clocks_are_set_wrong_or_put_right() {
    let stories = check(|seed, rng| {
        let (set_us, skew_us) =
            (rng.random_range(100_000..1_500_000), *SKEWS_US.choose(rng).unwrap());
        let nodes_skews_us = match rng.random() {
            true => vec![(set_us, skew_us)],
            false => vec![(0, skew_us.abs()), (set_us, 0)],
        };
        honest_story(&Trace {
            nodes_skews_us,
            measures: true,
            unmeasured: some_sources(rng),
            remeasures_us: remeasures_us(set_us, rng),
            ..migration(seed, rng)
        })
    });
    assert_proved(&stories, 40);
}

/// Every change is timed, and one switch's reports stall for longer than the changes are apart.
fn stalled_migration(seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let base = Vec::from_iter(SWITCHES[..3].iter().map(|&it| (it, random_route(it, rng))));
    let (stalled, from_ms) = (*["in", "a", "b"].choose(rng).unwrap(), rng.random_range(200..1200));
    let stall_ms = from_ms..from_ms + rng.random_range(400..3000);
    let apart_ms = *[30, 300, 300].choose(rng).unwrap();
    let changes = Vec::from_iter((1..=6).map(|index| {
        let switch = *["in", "a", "a", "b", "b", "out"].choose(rng).unwrap();
        let time_ms = 300 + apart_ms * index + rng.random_range(0..apart_ms / 3);
        let at_ms =
            if switch == stalled && stall_ms.contains(&time_ms) { stall_ms.end } else { time_ms };
        (switch, random_route(switch, rng), f64::from(time_ms), f64::from(at_ms + 1))
    }));
    let failovers_us = (0..seed % 3).map(|_| rng.random_range(250_000..4_000_000)).collect();
    Trace { failovers_us, measures: true, ..trace(&base, &changes[..rng.random_range(2..=6)]) }
}

/// `a` measures and stalls, and `b` has a right clock. So the dates put `b`'s change first.
#[test]
fn a_stalled_change_is_not_taken_to_follow_a_later_one_on_another_clock() {
    let story = |base: &[_], [first, second]: [&str; 2]| {
        let changes = [("a", first, 300.0, 900.0), ("b", second, 600.0, 601.0)];
        let (nodes_skews_us, unmeasured) = (vec![(0, 2_000_000)], vec![SwitchId(2)]);
        honest_story(&Trace { nodes_skews_us, measures: true, unmeasured, ..trace(base, &changes) })
    };
    let safe_migration = story(&[], ["out", "a"]);
    let passing_loop = story(&[("a", "out"), ("b", "a")], ["b", "out"]);
    assert!(safe_migration.is_ok() && passing_loop.is_ok(), "{safe_migration:?} {passing_loop:?}");
}

#[test]
fn fast_nodes_mislead_nobody_in_a_stall() {
    let stories = check(|seed, rng| {
        let unmeasured = some_sources(rng);
        let nodes_skews_us = vec![(0, SKEWS_US.choose(rng).unwrap().abs())];
        honest_story(&Trace { nodes_skews_us, unmeasured, ..stalled_migration(seed, rng) })
    });
    assert_proved(&stories, 20);
}

#[test]
fn right_clocks_leave_all_proved_in_a_stall_whichever_sources_measure() {
    let stories = check(|seed, rng| {
        honest_story(&Trace { unmeasured: some_sources(rng), ..stalled_migration(seed, rng) })
    });
    assert_proved(&stories, 100);
}

fn fast_restart_in_a_stall(seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let restart = prompt_restart(SKEWS_US.choose(rng).unwrap().abs(), seed, rng);
    let Trace { base, changes, .. } = stalled_migration(seed, rng);
    let stalls = changes.iter().map(|(it, true_us)| (it.switch, *true_us..it.at_us.unwrap()));
    let silences_us = if rng.random() { stalls.collect() } else { Vec::new() };
    Trace { base, changes, silences_us, without_progress: vec![], ..restart }
}

#[test]
fn nor_do_nodes_that_come_back_fast_in_a_stall() {
    check_so_many(100, &[1873, 2161, 2296, 3748], |seed, rng| {
        honest_story(&fast_restart_in_a_stall(seed, rng))
    });
}

#[test]
fn nor_does_a_roster_that_does_not_say_who_measures() {
    check_so_many(100, &[], |seed, rng| {
        let trace = [fast_restart_in_a_stall, outage, last_outage].choose(rng).unwrap()(seed, rng);
        honest_story(&Trace { measures: true, upgrade_us: trace.failovers_us[0], ..trace })
    });
}

/// Every log node restarts, and comes back with its clock so far ahead.
fn restart(skew_us: i64, seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let back_us = 1000 * rng.random_range(100..1500);
    Trace {
        nodes_skews_us: vec![(back_us, skew_us)],
        failovers_us: vec![back_us],
        restarts: true,
        measures: rng.random(),
        unmeasured: if rng.random() { some_sources(rng) } else { Vec::new() },
        remeasures_us: remeasures_us(back_us, rng),
        ..migration(seed, rng)
    }
}

#[test]
fn nor_do_nodes_that_come_back_fast_from_a_restart() {
    check_so_many(100, &[], |seed, rng| {
        honest_story(&restart(SKEWS_US.choose(rng).unwrap().abs(), seed, rng))
    });
}

fn prompt_restart(skew_us: i64, seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let mut traces = std::iter::repeat_with(|| restart(skew_us, seed, rng));
    traces.find(|it| it.backlog.delay_us == 0).unwrap()
}

/// Slow nodes that have never heard a prompt report can't know how slow they are.
#[test]
fn nor_slow_ones_while_reports_are_prompt() {
    check_so_many(100, &[494, 545], |seed, rng| {
        honest_story(&prompt_restart(-SKEWS_US.choose(rng).unwrap().abs(), seed, rng))
    });
}

#[test]
fn right_clocks_and_prompt_reports_leave_all_proved_through_a_restart() {
    let stories = check(|seed, rng| honest_story(&prompt_restart(0, seed, rng)));
    assert_proved(&stories, 100);
}

/// No source measures, and every log node is away while changes are made. Each switch then sends its
/// changes again, and only after them its progress, as a session does. Some find the leader late.
fn outage(seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let (mut trace, from_us) = (stalled_migration(seed, rng), 200_000);
    let back_us = 1000 * rng.random_range(400..2500);
    for switch in (0..5).map(SwitchId) {
        let found_us = back_us + *[0, 0, 3000, 20_000, 600_000].choose(rng).unwrap();
        for (change, _) in trace.changes.iter_mut().filter(|it| it.0.switch == switch) {
            change.at_us = change.at_us.max(Some(found_us));
        }
        trace.silences_us.push((switch, from_us..found_us + rng.random_range(1000..100_000)));
    }
    Trace { failovers_us: vec![back_us], restarts: true, measures: false, ..trace }
}

#[test]
fn and_so_they_do_if_the_changes_of_the_outage_come_ahead_of_any_progress() {
    let stories = check(|seed, rng| honest_story(&outage(seed, rng)));
    assert_proved(&stories, 100);
    assert!(percent(&stories, |it| it.contains("late:")) >= 10, "the traces prove nothing");
}

/// Every source signs off before the log nodes are back, so the new leader hears nothing else of any.
/// The old one may have placed some changes, and overtaken the stalled switch's.
fn last_outage(seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let (mut trace, back_us) = (stalled_migration(seed, rng), 6_000_000);
    let from_us = *[200_000, 800_000, 1_400_000].choose(rng).unwrap();
    for switch in (0..5).map(SwitchId) {
        let found_us = back_us + *[0, 3000, 20_000, 600_000, 2_500_000].choose(rng).unwrap();
        for (change, _) in &mut trace.changes {
            if change.switch == switch && change.at_us > Some(from_us) {
                change.at_us = Some(found_us);
            }
        }
        trace.silences_us.push((switch, from_us..found_us + rng.random_range(1000..400_000)));
    }
    let (failovers_us, sign_off_us) = (vec![back_us], Some(2_500_000));
    let unmeasured = if rng.random() { some_sources(rng) } else { Vec::new() };
    Trace { failovers_us, sign_off_us, restarts: true, measures: rng.random(), unmeasured, ..trace }
}

/// The story, if it has no phantom, misses nothing, and leaves nothing in doubt.
fn proved_story(trace: &Trace) -> Result<String, String> {
    honest_story(trace).and_then(|it| if is_proved(&it) { Ok(it) } else { Err(it) })
}

#[test]
fn a_loop_is_found_though_a_new_leader_hears_its_switches_only_sign_off() {
    let changes = [("b", "a", 300.0, 2600.0), ("a", "out", 422.0, 2000.0)];
    let silence = |it| (SwitchId(it), 200_000..if it == 2 { 2_600_000 } else { 2_000_000 });
    for (measures, unmeasured) in [(false, vec![]), (true, vec![]), (true, vec![A])] {
        let story = proved_story(&Trace {
            failovers_us: vec![2_000_000],
            restarts: true,
            sign_off_us: Some(1_000_000),
            silences_us: (0..5).map(silence).collect(),
            measures,
            unmeasured,
            ..trace(&[], &changes)
        });
        assert_eq!(story.as_deref(), Ok("safe safe late:b1:loop"));
    }
}

#[test]
fn sources_that_sign_off_in_an_outage_leave_all_proved() {
    let stories = check_so_many(200, &[], |seed, rng| {
        proved_story(&Trace { restarts: rng.random_bool(0.75), ..last_outage(seed, rng) })
    });
    assert!(percent(&stories, |it| it.contains("late:")) >= 10, "the traces prove nothing");
}

fn last_outage_with_untimed_changes(seed: u64, rng: &mut ChaCha8Rng) -> Trace {
    let mut trace = Trace { measures: false, restarts: rng.random(), ..last_outage(seed, rng) };
    trace.failovers_us.extend(rng.random_bool(0.5).then(|| rng.random_range(6_001_000..9_000_000)));
    // An untimed change may be dated up to the longest wait before it came, so none is that close.
    if trace.changes[1].1 > trace.changes[0].1 + 200_000 && rng.random_bool(0.75) {
        trace.changes.iter_mut().filter(|it| it.0.switch == A).for_each(|(change, true_us)| {
            (change.time_us, *true_us) = (None, change.at_us.unwrap());
        });
        trace.changes.sort_by_key(|it| it.1);
        trace.without_progress = vec![A];
    }
    trace
}

#[test]
fn and_beside_untimed_changes_and_further_failovers_if_none_measures() {
    check_so_many(200, &[], |seed, rng| {
        let trace = last_outage_with_untimed_changes(seed, rng);
        // With the time lost, these are the very reports of prompt sources to nodes that came back fast.
        let is_open = trace.restarts && !trace.without_progress.is_empty();
        if is_open { honest_story(&trace) } else { proved_story(&trace) }
    });
}

#[test]
fn sign_offs_in_an_outage_do_not_hide_that_some_sources_measured_a_wrong_time() {
    check_so_many(100, &[], |seed, rng| {
        let (nodes_skews_us, unmeasured) = (vec![(0, 2_000_000)], some_sources(rng));
        let mut trace = last_outage(seed, rng);
        trace.failovers_us.retain(|_| rng.random());
        honest_story(&Trace { nodes_skews_us, measures: true, unmeasured, ..trace })
    });
}

/// The sign-offs seem to be from the outage, but changes went on after it, on both times. Beside untimed
/// changes, the last leader must hear some source's progress, or it sees just what right clocks would show.
#[test]
fn nor_that_the_nodes_came_back_fast() {
    check_so_many(100, &[], |seed, rng| {
        let mut trace = prompt_restart(5_000_000, seed, rng);
        let (back_us, mut stalled) = (trace.failovers_us[0], some_sources(rng));
        if rng.random() {
            trace.changes.iter_mut().for_each(|it| it.0.time_us = Some(it.1 as i64));
            trace
                .failovers_us
                .extend(rng.random_bool(0.5).then(|| rng.random_range(back_us..3_000_000)));
            trace.without_progress.clear();
            stalled = (0..5).map(SwitchId).filter(|_| rng.random_bool(0.7)).collect();
        }
        stalled.into_iter().for_each(|it| stall(&mut trace, it, rng));
        honest_story(&Trace { sign_off_us: Some(2_500_000), ..trace })
    });
}

#[test]
fn nor_if_all_sources_stall_beside_untimed_changes() {
    check_so_many(100, &[], |seed, rng| {
        let mut trace = prompt_restart(5_000_000, seed, rng);
        [0, 2, 3, 4].into_iter().for_each(|it| stall(&mut trace, SwitchId(it), rng));
        honest_story(&Trace { sign_off_us: Some(2_500_000), ..trace })
    });
}

/// From the restart until after the sign-offs.
fn stall(trace: &mut Trace, switch: SwitchId, rng: &mut ChaCha8Rng) {
    let (back_us, found_us) = (trace.failovers_us[0], rng.random_range(2_600_000..4_500_000));
    for (change, _) in &mut trace.changes {
        if change.switch == switch && change.at_us >= Some(back_us) {
            change.at_us = Some(found_us);
        }
    }
    trace.silences_us.push((switch, back_us..found_us));
    trace.remeasures_us.remove(&switch);
}

/// `a` turns away from `b`, with no time, and a second later `b` turns to `a`.
#[test]
fn nor_do_they_if_the_leader_hears_nothing_else() {
    let mut trace = trace(&[], &[("a", "out", 1000.0, 1000.0), ("b", "a", 2000.0, 2200.0)]);
    trace.changes[0].0.time_us = None;
    for restarts in [false, true] {
        let story = honest_story(&Trace {
            nodes_skews_us: vec![(500_000, 10_000_000)],
            failovers_us: vec![500_000],
            restarts,
            sign_off_us: Some(2_100_000),
            silences_us: (0..5).map(|it| (SwitchId(it), 400_000..2_200_000)).collect(),
            without_progress: vec![A],
            ..trace.clone()
        });
        assert!(story.is_ok(), "{story:?}");
    }
}

/// With the time lost, a delay that equals the nodes' error looks like no delay.
#[test]
#[should_panic = "a phantom"]
fn known_issue_nodes_that_reboot_slow_into_a_backlog_mislead_nobody() {
    check_so_many(100, &[], |seed, rng| honest_story(&restart(-2_000_000, seed, rng)));
}

#[test]
fn a_switch_that_reports_no_more_progress_after_a_restart_holds_changes_up_only_once() {
    let changes = [("a", "out", 600.0, 601.0), ("a", "b", 900.0, 901.0)];
    let (failovers_us, silences_us) = (vec![200_000], vec![(A, 200_000..2_000_000)]);
    let trace = Trace { failovers_us, restarts: true, silences_us, ..trace(&[], &changes) };
    let log = trace.run(Settings::default());
    let placed_ms = Vec::from_iter(log.steps.iter().map(|it| (it.placed_us - START_US) / 1000));
    assert!(placed_ms[0] <= 860 && placed_ms[1] <= 960, "{placed_ms:?}");
}

#[test]
fn an_untimed_change_leaves_lagging_reports_about_other_packets_proved() {
    let changes = [("a", "b", 300.0, 300.0), ("b", "a", 600.0, 601.0), ("b", "out", 900.0, 901.0)];
    let mut trace = Trace { nodes_skews_us: vec![(0, 2_000_000)], ..trace(&[], &changes) };
    trace.changes[0].0.time_us = None;
    trace.without_progress = vec![A];
    trace.silences_us = vec![(A, 0..3_000_000)];
    trace.changes[0].0.ops = Vec::new();
    assert_eq!(honest_story(&trace).unwrap(), "safe stale safe late:b1:loop");
}

/// The idle switch keeps the cluster's time: it measures, or it sends untimed changes that touch nothing.
#[test]
fn slow_sources_that_share_no_packets_with_others_leave_all_proved() {
    let stories = check_so_many(200, &[], |seed, rng| {
        let (mut trace, idle) = (stalled_migration(seed, rng), SwitchId(4));
        if rng.random() {
            let untimed = Change { at_us: Some(100_000), ..Change::new(idle, Seq(1), Vec::new()) };
            trace.changes.insert(0, (untimed, 100_000));
            trace.without_progress = vec![idle];
        }
        let (nodes_skews_us, unmeasured) = (vec![(0, 3_000_000)], (0..4).map(SwitchId).collect());
        proved_story(&Trace { nodes_skews_us, unmeasured, ..trace })
    });
    assert!(percent(&stories, |it| it.contains("late:")) >= 5, "the traces prove nothing");
}

/// `b` keeps the time from before the restart, which is 2 s ahead, and its report comes once that date has passed.
#[test]
fn a_date_that_may_be_on_the_time_before_a_restart_is_not_taken_to_follow_an_untimed_change() {
    let changes = [("b", "out", 1000.0, 3500.0), ("a", "b", 2000.0, 2000.0)];
    let mut trace = trace(&[("a", "out"), ("b", "a")], &changes);
    trace.changes[1].0.time_us = None;
    let remeasured_us = |it| (SwitchId(it), if it == 2 { 3_400_000 } else { 500_000 });
    let story = honest_story(&Trace {
        nodes_skews_us: vec![(500_000, -2_000_000)],
        failovers_us: vec![500_000],
        restarts: true,
        measures: true,
        remeasures_us: (0..5).map(remeasured_us).collect(),
        silences_us: vec![(SwitchId(2), 400_000..3_500_000)],
        without_progress: vec![A],
        ..trace
    });
    assert!(story.is_ok(), "{story:?}");
}

/// The nodes are fast, and only `b` doesn't measure. Its first word is a change, just ahead of its progress.
#[test]
fn a_clock_that_has_yet_to_be_compared_is_not_believed() {
    let mut trace = trace(&[], &[("a", "out", 3000.0, 3001.0), ("b", "a", 3500.0, 3501.0)]);
    (trace.measures, trace.unmeasured) = (true, vec![SwitchId(2)]);
    trace.silences_us = vec![(SwitchId(2), 0..3_550_000)];
    let story = honest_story(&Trace { nodes_skews_us: vec![(0, 2_000_000)], ..trace });
    assert!(story.is_ok(), "{story:?}");
}

/// All reports take 80 ms, and `out` gets an untimed change while `b`'s is on its way.
#[test]
fn a_lag_hides_no_loop_that_stood_whichever_came_first() {
    let changes =
        [("b", "a", 600.0, 681.0), ("b", "out", 610.0, 691.0), ("out", "deliver", 675.0, 675.0)];
    let mut trace = trace(&[], &changes);
    trace.changes[2].0.time_us = None;
    trace.without_progress = vec![SwitchId(3)];
    trace.silences_us = vec![(A, 500_000..900_000)];
    trace.backlog = Backlog { from_us: -9_000_000, delay_us: 80_000 };
    let story = honest_story(&trace).unwrap();
    assert!(story.contains("late:b1:loop"), "{story}");
}

#[test]
#[should_panic = "unchecked"]
fn known_issue_with_the_time_lost_sign_offs_leave_all_proved_beside_untimed_changes_too() {
    check_so_many(40, &[], |seed, rng| proved_story(&last_outage_with_untimed_changes(seed, rng)));
}
