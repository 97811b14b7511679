//! Random networks and changes, with random delays, stalls, clocks and failovers.

use std::collections::BTreeSet;
use std::ops::Range;

use hopcheck_compare::{Features, random_case};
use hopcheck_model::{Change, Kind, Match, Op, Outcome, Reason, Seq, Step, SwitchId, json};
use hopcheck_order::Settings;
use hopcheck_truth::stands;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::endings::{has_silent_miss, has_silent_miss_past};
use crate::service::{Log, Placed, Trace};

const UNSURE_CYCLES: [u64; 4] = [7320346, 7322151, 23002701, 23009179];

/// Changes come `gap_us` apart on average, and clocks are up to `error_us` off.
pub fn trace(seed: u64, gap_us: u64, error_us: i64) -> Trace {
    let case = random_case(
        seed,
        Features { no_intents: seed.is_multiple_of(2), no_edits: true, ..Features::default() },
    );
    let (mut rng, switches) = (ChaCha8Rng::seed_from_u64(seed), case.network.switch_slots());
    let skews_us = (0..switches as u32)
        .map(|switch| (SwitchId(switch), rng.random_range(-error_us..=error_us)));
    // Shards that follow rewrites mirror each other's tables, which takes a ledger to supply them.
    let changes = case.turns.iter().flat_map(|turn| &turn.step.changes).chain(&case.base);
    let rewrites = changes.flat_map(|change| &change.ops).any(|op| op.rewrite().is_some());
    let mut trace = Trace {
        network: case.network,
        base: case.base,
        intents: case.intents.into(),
        cuts: if rewrites { Vec::new() } else { case.cuts },
        sizes: if seed % 4 < 2 { hopcheck_engine::Settings::tiny() } else { Default::default() },
        skews_us: skews_us.collect(),
        piece_steps: (seed % 5 < 2).then_some(2 + seed as usize % 7),
        ..Trace::default()
    };
    let (mut true_us, mut last) = (error_us as u64, vec![(Seq(0), 0); switches]);
    for change in case.turns.into_iter().flat_map(|turn| turn.step.changes) {
        true_us += rng.random_range(1..=2 * gap_us);
        let delay_us = if rng.random_bool(0.08) {
            rng.random_range(60_000..400_000)
        } else {
            rng.random_range(0..30_000)
        };
        let (seq, at_us) = &mut last[change.switch.index()];
        (*seq, *at_us) = (seq.next(), (true_us + delay_us).max(*at_us));
        let previous = trace
            .changes
            .last()
            .filter(|_| rng.random_bool(0.1))
            .map(|(it, _)| (it.switch, it.seq));
        let time_us = Some(true_us as i64 + trace.skews_us[&change.switch]);
        let after = previous.into_iter().collect();
        trace.changes.push((
            Change { seq: *seq, after, time_us, at_us: Some(*at_us), resync: false, ..change },
            true_us,
        ));
    }
    trace.failovers_us = (0..seed % 3).map(|_| rng.random_range(0..true_us + 400_000)).collect();
    trace
}

/// Each verdict is that of its own cut, each late finding is new on the cut that it names, and each
/// suspected kind is confirmed or withdrawn.
pub fn check_answers(trace: &Trace, log: &Log, seed: u64) {
    let mut oracle = trace.oracle();
    for placed in &log.steps {
        let (judgement, change) = (placed.judgement(), &placed.step.changes[0]);
        let all = [&judgement.violations[..], &judgement.suspected].concat();
        oracle.confirm(&placed.step, &all).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let kinds: BTreeSet<_> = all.iter().map(|witness| witness.kind).collect();
        assert_eq!(Vec::from_iter(kinds), oracle.judge(&placed.step).kinds(), "seed {seed}");
        if judgement.doubt == Some(Reason::Clock) && !judgement.suspected.is_empty() {
            assert!(has_close_change(trace, log, placed), "seed {seed}: {change:?} is `clock`");
        }
        let name = trace.network.switch_name(change.switch);
        let notices = log
            .notices
            .iter()
            .map(|it| &it.0)
            .filter(|it| (&it.switch, it.seq) == (name, change.seq));
        let settled: Vec<_> = notices
            .flat_map(|it| it.violations.iter().map(|it| it.kind).chain(it.withdrawn.clone()))
            .collect();
        assert!(
            judgement.suspected.iter().all(|witness| settled.contains(&witness.kind)),
            "seed {seed}: {name} {}",
            change.seq
        );
    }
    for (notice, _) in log.notices.iter().filter(|it| it.0.late) {
        let (mut oracle, mut cause) = (trace.oracle(), None);
        for (change, _) in &trace.changes {
            let name = trace.network.switch_name(change.switch);
            if (name, change.seq) == (&notice.switch, notice.seq) && !notice.audit {
                assert_eq!(notice.seqs[name], change.seq, "seed {seed}");
                cause = Some(Step::from(change.clone()));
            } else if notice.seqs.get(name).is_some_and(|&seq| change.seq <= seq) {
                oracle.load(change.switch, &change.ops);
            }
        }
        if notice.audit {
            for witness in &notice.violations {
                assert!(stands(witness, &oracle), "seed {seed}: audit");
                let confirmed = oracle.confirm_standing(witness);
                confirmed.unwrap_or_else(|error| panic!("seed {seed}: audit: {error}"));
            }
            continue;
        }
        oracle
            .confirm(&cause.unwrap(), &notice.violations)
            .unwrap_or_else(|error| panic!("seed {seed}: late: {error}"));
    }
}

/// Whether another change that may touch a suspected witness is within twice the clock error.
fn has_close_change(trace: &Trace, log: &Log, own: &Placed) -> bool {
    let (time_us, suspected) = (own.step.changes[0].time_us.unwrap(), &own.judgement().suspected);
    let headers: Vec<_> =
        suspected.iter().filter_map(|it| it.header.resolve(&trace.network)).collect();
    let mut ops =
        trace.base.iter().chain(trace.changes.iter().map(|it| &it.0)).flat_map(|it| &it.ops);
    let has_rewrites = ops.any(|op| op.rewrite().is_some());
    let touches = |op: &Op| match op.route() {
        Some((vrf, dst)) if !has_rewrites => {
            headers.iter().any(|it| Match::route(vrf, dst).holds(it))
        }
        _ => true,
    };
    let others =
        log.steps.iter().filter(|it| !std::ptr::eq(*it, own)).map(|it| &it.step.changes[0]);
    others
        .filter(|it| it.earliest_us() <= Some(time_us + 2000))
        .filter(|it| own.step.changes[0].earliest_us() <= it.time_us.map(|it| it + 2000))
        .flat_map(|it| &it.ops)
        .any(touches)
}

#[derive(Debug, Default)]
pub struct Counts {
    violations: usize,
    unsafe_: usize,
    stale: usize,
    clock: usize,
    pub late: usize,
    pub withdrawn: usize,
    pub phantoms: Vec<u64>,
    /// Those of the phantoms that are late findings, and stood in an order which gives the same reports.
    within_clock_error: usize,
    /// In the order that the clocks give.
    pub missed: Vec<u64>,
    /// In true order. Whether a finding is new can turn on which of two close changes came first.
    pub truly_missed: Vec<u64>,
    /// Changes that were called unchecked. That excuses no miss here.
    unchecked: u64,
    amid_rewinds: usize,
    naive_phantoms: usize,
    naive_missed: usize,
}

/// The first so many, unless `HOPCHECK_SEEDS=FIRST..LAST` names others.
pub fn seeds(count: u64) -> Range<u64> {
    let Ok(seeds) = std::env::var("HOPCHECK_SEEDS") else { return 0..count };
    let (first, last) = seeds.split_once("..").expect("a range of seeds");
    first.parse().unwrap()..last.parse().unwrap()
}

fn run(seeds: impl IntoParallelIterator<Item = u64>, gap_us: u64, error_us: u64) -> Counts {
    run_traces(seeds, error_us, |seed| trace(seed, gap_us, error_us as i64))
}

/// The trace, if its clocks were right.
fn by_clocks(trace: &Trace, log: &Log) -> Trace {
    let mut trace = trace.clone();
    trace.changes.iter_mut().for_each(|(change, us)| *us = log.find(change).stamp.unwrap().at_us);
    trace.changes.sort_by_key(|&(_, us)| us);
    trace
}

pub fn run_traces(
    seeds: impl IntoParallelIterator<Item = u64>,
    error_us: u64,
    trace: impl Fn(u64) -> Trace + Sync,
) -> Counts {
    let runs = seeds.into_par_iter().map(|seed: u64| {
        let trace = trace(seed);
        let log = trace.run(Settings::new(error_us, 50, 60));
        check_answers(&trace, &log, seed);
        let delay_us = trace.longest_delay_us(&log, error_us);
        assert!(delay_us <= 1_000_000, "seed {seed}: a late finding is overdue, at {delay_us} µs");
        let missed = by_clocks(&trace, &log).tally(&log, error_us / 2).missed.len();
        let mut tally = trace.tally(&log, error_us);
        let excused = trace.excuse_late_findings(&log, &mut tally, error_us);
        (seed, tally, excused, missed, trace.tally(&trace.run_in_arrival_order(), error_us), log)
    });
    let mut counts = Counts::default();
    for (seed, tally, excused, missed, naive, log) in runs.collect::<Vec<_>>() {
        let unknown = |reason| {
            log.steps
                .iter()
                .filter(|it| {
                    it.judgement().violations.is_empty() && it.judgement().doubt == Some(reason)
                })
                .count()
        };
        counts.violations += tally.violations;
        counts.unsafe_ +=
            log.steps.iter().filter(|it| it.judgement().outcome() == Outcome::Unsafe).count();
        counts.stale += unknown(Reason::Stale);
        counts.clock += unknown(Reason::Clock);
        counts.late += log.notices.iter().filter(|it| it.0.late).count();
        counts.withdrawn += log.notices.iter().filter(|it| !it.0.withdrawn.is_empty()).count();
        counts.within_clock_error += excused;
        let phantoms = tally.phantoms.len() + excused;
        counts.phantoms.extend(std::iter::repeat_n(seed, phantoms));
        counts.missed.extend(std::iter::repeat_n(seed, missed));
        counts.truly_missed.extend(tally.missed.iter().map(|_| seed));
        counts.unchecked += log.crowded;
        counts.amid_rewinds += log.amid_rewinds;
        counts.naive_phantoms += naive.phantoms.len();
        counts.naive_missed += naive.missed.len();
    }
    println!("{counts:?}");
    counts
}

#[test]
fn with_right_clocks_there_is_no_phantom_and_none_missed() {
    let counts = run(seeds(150), 10_000, 0);
    assert_eq!((&counts.phantoms, &counts.missed), (&vec![], &vec![]), "these seeds fail");
    assert!(counts.truly_missed.is_empty(), "these seeds fail: {:?}", counts.truly_missed);
    assert!(counts.unsafe_ > 0 && counts.stale > 0 && counts.late > 0 && counts.withdrawn > 0);
    assert!(counts.naive_phantoms > 0 && counts.naive_missed > 0, "the traces prove nothing");
}

#[test]
fn nor_when_changes_are_closer_than_the_clocks_can_tell() {
    let counts = run(seeds(150), 3000, 1000);
    assert_eq!((&counts.phantoms, &counts.missed), (&vec![], &vec![]), "these seeds fail");
    assert!(counts.truly_missed.is_empty(), "these seeds fail: {:?}", counts.truly_missed);
    assert!(counts.clock > 0 && counts.violations > 0 && counts.amid_rewinds > 0);
}

#[test]
fn nor_when_many_are() {
    let counts = run(seeds(150), 700, 1000);
    assert_eq!((&counts.phantoms, &counts.missed), (&vec![], &vec![]), "these seeds fail");
    assert!(counts.truly_missed.is_empty(), "these seeds fail: {:?}", counts.truly_missed);
}

#[test]
fn nor_when_a_second_look_only_follows_the_leads_of_the_first() {
    let trace = |seed| Trace { is_busy: true, ..trace(seed, 3000 + seed % 3 * 15_000, 1000) };
    let counts = run_traces(seeds(150), 1000, trace);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
    assert!(counts.late > 0 && counts.withdrawn > 0);
}

#[test]
fn nor_in_the_traces_that_once_had_a_miss() {
    let counts = run([177, 186, 204, 293, 385, 2724, 5681, 6164], 3000, 1000);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
}

#[test]
fn nor_when_a_late_report_follows_a_change_that_an_earlier_leader_stamped() {
    let counts = run([7304933, 7315447, 23006572], 700, 1000);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
}

#[test]
fn nor_in_crowds_of_broad_changes_on_a_small_network() {
    let counts = run([20741, 22391], 700, 1000);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
}

#[test]
fn a_passing_cycle_that_another_order_lacks_is_never_shown() {
    for seed in UNSURE_CYCLES {
        let trace = trace(seed, 700, 1000);
        let log = trace.run(Settings::new(1000, 50, 60));
        check_answers(&trace, &log, seed);
        assert!(trace.tally(&log, 1000).phantoms.is_empty(), "seed {seed}");
        assert!(!has_silent_miss(&trace, &log), "seed {seed}");
        assert!(!has_silent_miss_past(&by_clocks(&trace, &log), &log, 500), "seed {seed}");
    }
}

/// Another truth behind the same reports, if it keeps to `after`. Its times are all 2 ms later.
fn with_other_clocks(trace: &Trace, rng: &mut ChaCha8Rng) -> Option<Trace> {
    let mut other = trace.clone();
    other.skews_us.values_mut().for_each(|it| *it = rng.random_range(-1000..=1000));
    for (change, true_us) in &mut other.changes {
        *true_us = (change.time_us? - other.skews_us[&change.switch] + 2000) as u64;
    }
    other.changes.sort_by_key(|&(_, true_us)| true_us);
    let mut done = BTreeSet::new();
    let is_in_order = other.changes.iter().all(|(change, _)| {
        done.insert((change.switch, change.seq)) && change.after.iter().all(|it| done.contains(it))
    });
    is_in_order.then_some(other)
}

#[test]
fn a_truth_that_has_such_a_loop_gets_a_line_that_owns_up_to_it() {
    let seed = 23002701;
    let trace = trace(seed, 700, 1000);
    let log = trace.run(Settings::new(1000, 50, 60));
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let others = (0..40).filter_map(|_| with_other_clocks(&trace, &mut rng));
    for truth in others.chain([trace.clone()]) {
        assert!(!has_silent_miss(&truth, &log));
    }
    assert!(log.notices.iter().any(|it| it.0.unchecked));
}

/// Two changes 0.5 ms apart, the first at `a` and the second at `b`, whose clocks swap them.
fn swapped(base: [&str; 2], actions: [&str; 2]) -> Trace {
    let network = json::parse_network(br#"{"switches": [{"name": "a"}, {"name": "b"}]}"#).unwrap();
    let route = |switch: &str, action: &str| {
        let op = format!(r#"{{"op": "set_route", "dst": "10.0.0.0/8", "action": "{action}"}}"#);
        let line = format!(r#"{{"switch": "{switch}", "ops": [{op}]}}"#);
        json::parse_base_line(&network, line.as_bytes()).unwrap()
    };
    let mut trace =
        Trace { base: vec![route("a", base[0]), route("b", base[1])], ..Trace::default() };
    for (change, true_us, skew_us) in
        [(route("a", actions[0]), 10_000, 900), (route("b", actions[1]), 10_500, -400)]
    {
        trace.skews_us.insert(change.switch, skew_us);
        let (time_us, at_us) = (Some(true_us as i64 + skew_us), Some(true_us));
        trace.changes.push((Change { seq: Seq(1), time_us, at_us, ..change }, true_us));
    }
    Trace { network: network.into(), ..trace }
}

/// The switch and kind of each late finding, where both verdicts are `safe`.
fn late_findings(trace: &Trace) -> Vec<(String, Kind)> {
    let log = trace.run(Settings::new(1000, 50, 60));
    check_answers(trace, &log, 0);
    let tally = trace.tally(&log, 1000);
    assert_eq!((tally.phantoms, tally.missed), (vec![], vec![]));
    assert!(log.steps.iter().all(|it| it.judgement().is_safe()));
    log.notices.iter().map(|(it, _)| (it.switch.to_string(), it.violations[0].kind)).collect()
}

#[test]
fn a_fault_that_is_new_only_in_the_order_that_the_clocks_deny_is_a_late_finding() {
    let mut wanted_then_lost = swapped(["deny", "deny"], ["deliver", "discard"]);
    assert_eq!(late_findings(&wanted_then_lost), [("b".into(), Kind::BlackHole)]);
    let lost_then_unwanted = swapped(["deny", "deliver"], ["discard", "deny"]);
    assert_eq!(late_findings(&lost_then_unwanted), [("a".into(), Kind::BlackHole)]);
    for at_ms in (5..150).step_by(4) {
        wanted_then_lost.failovers_us = vec![at_ms * 1000];
        assert_eq!(late_findings(&wanted_then_lost).len(), 1, "failover at {at_ms} ms");
    }
}

#[test]
fn it_is_found_when_either_report_is_late() {
    for index in 0..2 {
        let mut trace = swapped(["deny", "deny"], ["deliver", "discard"]);
        trace.changes[index].0.at_us = Some(500_000);
        let log = trace.run(Settings::new(1000, 50, 60));
        check_answers(&trace, &log, 0);
        let tally = trace.tally(&log, 1000);
        assert_eq!((tally.violations, tally.phantoms, tally.missed), (1, vec![], vec![]));
    }
}

#[test]
fn the_other_order_raises_nothing_if_its_fault_passes_or_after_rules_it_out() {
    // By the clocks, `a` would still discard when `b` starts to deliver.
    assert_eq!(late_findings(&swapped(["discard", "deny"], ["deny", "deliver"])), []);
    let mut ordered = swapped(["deny", "deny"], ["discard", "deliver"]);
    ordered.changes[1].0.after = vec![(ordered.changes[0].0.switch, Seq(1))];
    assert_eq!(late_findings(&ordered), []);
}
