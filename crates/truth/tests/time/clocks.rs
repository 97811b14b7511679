//! Random changes, some untimed, while the nodes' clocks are off or are set, reports run late and
//! leaders change. The network is that of [`crate::scripts`].

use hopcheck_model::SwitchId;
use hopcheck_order::Settings;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::endings::{SWITCHES, has_silent_miss, random_route};
use crate::random::seeds;
use crate::scripts::{told, trace};
use crate::service::{Backlog, Trace};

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
    let run = |seed| {
        run(seed, &mut ChaCha8Rng::seed_from_u64(seed)).map_err(|it| format!("seed {seed}: {it}"))
    };
    let all: Vec<_> = seeds(400).into_par_iter().map(run).collect();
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

#[test]
fn sources_that_measure_get_the_answers_of_right_clocks() {
    let stories = check(|seed, rng| {
        let right = Trace { measures: true, ..migration(seed, rng) };
        let nodes_skews_us = vec![(0, *SKEWS_US.choose(rng).unwrap())];
        let [right, off] = [&right, &Trace { nodes_skews_us, ..right.clone() }].map(honest_story);
        let (right, off) = (right?, off?);
        if right == off { Ok(off) } else { Err(format!("{off}, but with right clocks {right}")) }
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
    let proved = percent(&stories, is_proved);
    println!("{proved}% are proved");
    assert!(proved >= 40, "only {proved}% are proved");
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

#[test]
fn nor_while_they_follow_that_one_by_one() {
    let stories = check(|seed, rng| {
        let (trace, skew_us) = (migration(seed, rng), *SKEWS_US.choose(rng).unwrap());
        // A clock that steps back has its reports dated by their arrival, which a backlog makes wrong.
        let skew_us = if trace.backlog.delay_us > 0 { skew_us.abs() } else { skew_us };
        let set_us = rng.random_range(250_000..600_000);
        let again = |it| (SwitchId(it), set_us + rng.random_range(0..2_000_000));
        honest_story(&Trace {
            nodes_skews_us: vec![(set_us, skew_us)],
            measures: true,
            remeasures_us: (0..5).map(again).collect(),
            failovers_us: vec![],
            ..trace
        })
    });
    let proved = percent(&stories, is_proved);
    println!("{proved}% are proved");
    assert!(proved >= 10, "only {proved}% are proved");
}

#[test]
fn nor_when_one_source_has_set_its_clock_by_fast_nodes_and_the_others_have_not() {
    check(|seed, rng| {
        let mut unmeasured = Vec::from_iter([0, 2, 3, 4].map(SwitchId));
        unmeasured.remove(rng.random_range(0..3));
        let nodes_skews_us = vec![(0, SKEWS_US.choose(rng).unwrap().abs())];
        honest_story(&Trace { nodes_skews_us, measures: true, unmeasured, ..migration(seed, rng) })
    });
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
