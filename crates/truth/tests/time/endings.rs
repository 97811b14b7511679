//! Every doubt ends in a proof, or in a line that says there is none. The network is that of
//! [`crate::scripts`].

use hopcheck_model::{Notice, Op, SwitchId};
use hopcheck_order::Settings;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::random::seeds;
use crate::scripts::{told, trace};
use crate::service::{Log, Trace};

pub const SWITCHES: [&str; 4] = ["in", "a", "b", "out"];
const IDLE: SwitchId = SwitchId(4);

pub fn random_route(switch: &str, rng: &mut ChaCha8Rng) -> &'static str {
    let routes: &[&str] = match switch {
        "in" => &["a", "b", "a,b"],
        "a" => &["b", "out", "in", "deny", "b,out", "in,out", "b,in", "discard"],
        "b" => &["a", "out", "in", "deny", "a,out", "in,out", "a,in", "discard"],
        _ => &["deliver", "deny", "a", "b"],
    };
    routes.choose(rng).unwrap()
}

/// Three switches change at about 300 ms. The first has stalled and changes twice more, perhaps with
/// a resync, and its reports come in any order. The second may stall too, for a shorter time.
fn stalled(seed: u64) -> Trace {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let base = Vec::from_iter(SWITCHES[..3].iter().map(|&it| (it, random_route(it, rng))));
    let mut order = [0, 1, 2, 3];
    order.shuffle(rng);
    let [first, second, third, _] = order.map(|it| SWITCHES[it]);
    let mut arrivals_ms = [1500.0, 1520.0, *[1540.0, 1840.0].choose(rng).unwrap()];
    arrivals_ms.shuffle(rng);
    // A resync that came ahead of the first report would skip it.
    let has_resync = arrivals_ms[0] < arrivals_ms[1];
    let times_ms = [*[200.0, 300.0].choose(rng).unwrap(), 940.0, 1000.0];
    let own = times_ms.into_iter().zip(arrivals_ms);
    let mut changes = Vec::from_iter(own.map(|it| (first, random_route(first, rng), it.0, it.1)));
    let mut silences_us = vec![(SwitchId(order[0] as u32), 100_000..1_850_000)];
    let second_stalls = rng.random_bool(0.3);
    for (switch, stalls) in [(second, second_stalls), (third, false)] {
        let time_ms = 299.2 + f64::from(rng.random_range(0..17)) / 10.0;
        let at_ms = if stalls { 700.0 } else { time_ms + 1.0 };
        changes.push((switch, random_route(switch, rng), time_ms, at_ms));
    }
    silences_us.extend(second_stalls.then_some((SwitchId(order[1] as u32), 100_000..700_000)));
    changes.sort_by(|a, b| a.2.total_cmp(&b.2));
    let mut trace = Trace { silences_us, ..trace(&base, &changes) };
    if has_resync {
        let resync = &mut trace.changes[3].0;
        resync.resync = true;
        resync.ops.insert(0, Op::Clear);
    }
    trace
}

fn notices_of<'a>(trace: &Trace, log: &'a Log, index: usize) -> Vec<&'a Notice> {
    let change = &trace.changes[index].0;
    let id = (trace.network.switch_name(change.switch), change.seq);
    log.notices.iter().map(|it| &it.0).filter(|it| (&it.switch, it.seq) == id).collect()
}

/// Whether a change's fault is missed, and no line says that the change is unproved.
pub fn has_silent_miss(trace: &Trace, log: &Log) -> bool {
    has_silent_miss_past(trace, log, 1000)
}

pub fn has_silent_miss_past(trace: &Trace, log: &Log, clock_error_us: u64) -> bool {
    let is_unproved = |it: &&Notice| it.unchecked || it.expired;
    let is_silent = |index| !notices_of(trace, log, index).iter().any(is_unproved);
    trace.tally(log, clock_error_us).missed.iter().any(|it| is_silent(it.0))
}

/// What is wrong with how the trace's doubts ended, if anything.
fn flaw(trace: &Trace, log: &Log) -> Option<&'static str> {
    let is_too_soon = |index| {
        let notices = notices_of(trace, log, index);
        (0..notices.len()).filter(|&at| !notices[at].expired).any(|at| {
            let mut later = notices[at..].iter().flat_map(|it| &it.violations);
            later.any(|it| notices[at].withdrawn.contains(&it.kind))
        })
    };
    if has_silent_miss(trace, log) {
        Some("a miss has no line")
    } else {
        (0..trace.changes.len()).any(is_too_soon).then_some("a withdrawal came too soon")
    }
}

#[test]
fn no_miss_is_silent_and_no_withdrawal_is_taken_back() {
    let once_failed = [64, 420, 1033, 1159, 1743, 2289, 2500, 2690, 2940];
    let runs = seeds(400).into_par_iter().chain(once_failed).flat_map_iter(|seed| {
        let at_ms = [1200, 1450, 1510, 1530, 1560, 1700][seed as usize % 6];
        [vec![], vec![at_ms * 1000]].map(|failovers_us| {
            let trace = Trace { failovers_us, ..stalled(seed) };
            let log = trace.run(Settings::default());
            let (story, failovers_us) = (told(&trace, &log), &trace.failovers_us);
            // Only a resync leaves anything unknown for good.
            let has_resync = trace.changes.iter().any(|it| it.0.resync);
            assert!(has_resync || !story.contains("expired"), "{seed}: {story}");
            let flaw =
                flaw(&trace, &log).map(|it| format!("{seed} {failovers_us:?}: {it}: {story}"));
            (flaw, story)
        })
    });
    let (flaws, stories): (Vec<_>, Vec<_>) = runs.unzip();
    let flaws = Vec::from_iter(flaws.into_iter().flatten());
    let share = |word| 100 * stories.iter().filter(|it| it.contains(word)).count() / stories.len();
    let [late, withdrawn, unchecked] = ["late:", "withdrawn:", "unchecked:"].map(share);
    println!("late {late}%, withdrawn {withdrawn}%, unchecked {unchecked}%");
    assert!(flaws.is_empty(), "{} fail: {flaws:#?}", flaws.len());
    assert!(late >= 40 && withdrawn >= 7 && unchecked <= 15, "most doubts must end in a proof");
}

#[test]
fn a_stale_switch_that_no_packet_reaches_holds_up_no_withdrawal() {
    let withdrawals = seeds(200).into_par_iter().map(|seed| {
        let mut trace = stalled(seed);
        let withdrawn = |trace: &Trace| {
            let story = told(trace, &trace.run(Settings::default()));
            let mut words = Vec::from_iter(story.split(' ').map(String::from));
            words.retain(|it| it.starts_with("withdrawn:"));
            words.sort();
            words
        };
        let usual = withdrawn(&trace);
        trace.silences_us.push((IDLE, 100_000..1_850_000));
        trace.lost_us.insert(IDLE, 0);
        assert_eq!(withdrawn(&trace), usual, "seed {seed}");
        usual.len()
    });
    assert!(withdrawals.sum::<usize>() >= 20);
}

/// `a` has stopped pointing at `b`, but its report waits for one of `idle`'s.
#[test]
fn a_source_that_signs_off_stays_stale_while_its_change_is_held() {
    let changes =
        [("idle", "deny", 100.0, 900.0), ("a", "out", 200.0, 201.0), ("b", "a", 300.0, 301.0)];
    let mut trace = Trace { sign_off_us: Some(500_000), ..trace(&[], &changes) };
    let first = &trace.changes[0].0;
    trace.changes[1].0.after = [(first.switch, first.seq)].into_iter().collect();
    assert_eq!(told(&trace, &trace.run(Settings::default())), "safe safe stale withdrawn:b1");
}

/// `b` points at `a`, which is stale until it reports another change. `idle` changes much later.
fn held_up(a_to: &str) -> Trace {
    let changes =
        [("b", "a", 300.0, 301.0), ("a", a_to, 200.0, 900.0), ("idle", "deny", 40_000.0, 40_001.0)];
    trace(&[], &changes)
}

#[test]
fn a_rewind_that_never_ends_is_given_up_and_holds_up_no_other() {
    // The report that came meanwhile has a rewind of its own. If it changed no path, that has nothing
    // to judge, and the audit finds the loop.
    for (a_to, finding) in [("b,out", "late"), ("b", "audit")] {
        let trace = Trace { stuck_us: 0..30_000_000, ..held_up(a_to) };
        let log = trace.run(Settings::new(1000, 50, 1));
        let story = told(&trace, &log);
        assert_eq!(story, format!("stale safe safe expired:b1 unchecked:b1 {finding}:b1:loop"));
        let oldest_us = log.oldest_cases.iter().flatten().map(|it| it.age_us).max();
        assert!((30_000_000..33_000_000).contains(&oldest_us.unwrap()), "{oldest_us:?}");
        assert_eq!(log.oldest_cases.last(), Some(&None));
    }
}

#[test]
fn but_not_one_that_waits_for_a_replica() {
    let trace = Trace { away_us: 400_000..38_000_000, ..held_up("b") };
    assert_eq!(
        told(&trace, &trace.run(Settings::new(1000, 50, 1))),
        "stale safe safe late:b1:loop"
    );
}
