//! Random changes while one source is cut off, and comes back in one of several ways, or is removed.
//! Meanwhile others take its `seq`s, and leaders change. The network is that of [`crate::scripts`].

use hopcheck_model::{Change, Edit, Op, Seq, Step, SwitchId};
use hopcheck_order::Settings;
use hopcheck_truth::stands;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::endings::{SWITCHES, random_route};
use crate::gaps::ops;
use crate::random::seeds;
use crate::scripts::{told, trace};
use crate::service::{START_US, Trace};

/// The source is silent between these times.
const FROM_US: u64 = 650_000;
const UNTIL_US: u64 = 1_650_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Comeback {
    LateReports,
    InOneStep,
    Resync,
    ResyncInAStep,
    /// As an agent does, under a rule that is dated too late.
    Restart,
    /// It reports again, but only once it has been removed.
    Removed,
}

/// What happened, and what the service is told of that.
fn mishap(seed: u64) -> (Trace, Trace, Comeback) {
    use Comeback::*;
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let base = Vec::from_iter(SWITCHES[..3].iter().map(|&it| (it, random_route(it, rng))));
    let how =
        *[LateReports, InOneStep, Resync, ResyncInAStep, Restart, Removed].choose(rng).unwrap();
    let changes = Vec::from_iter((0..if how == Removed { 7 } else { 11 }).map(|index| {
        let (switch, time_ms) = (*SWITCHES.choose(rng).unwrap(), f64::from(100 + 200 * index));
        (switch, random_route(switch, rng), time_ms, time_ms + 1.0)
    }));
    let (truth, silent) = (trace(&base, &changes), SwitchId(rng.random_range(1..=2)));
    let mut told = truth.clone();
    told.silences_us = vec![(silent, FROM_US..UNTIL_US + 1000)];
    told.failovers_us = (0..seed % 3).map(|_| rng.random_range(200_000..2_500_000)).collect();
    let own =
        |until_us| truth.changes.iter().filter(move |it| it.0.switch == silent && it.1 < until_us);
    let later =
        Vec::from_iter(told.changes.extract_if(.., |it| it.0.switch == silent && it.1 > FROM_US));
    let mut seq = Seq(own(FROM_US).count() as u64);
    let mut next = |ops, time_us: Option<u64>| {
        seq = seq.next();
        let at_us = time_us.map(|it| UNTIL_US.max(it + 1000));
        Change { time_us: time_us.map(|it| it as i64), at_us, ..Change::new(silent, seq, ops) }
    };
    if rng.random() {
        let undo = ops(&truth, r#"{"op": "delete_route", "dst": "192.0.2.0/24"}"#);
        told.edits.push((next(undo, None).into(), 1000 * rng.random_range(800..1600)));
    }
    let last =
        truth.base.iter().chain(own(UNTIL_US).map(|it| &it.0)).rfind(|it| it.switch == silent);
    let whole = [vec![Op::Clear], last.unwrap().ops.clone()].concat();
    let (unseen, seen) = later.split_at(later.partition_point(|it| it.1 < UNTIL_US));
    let mut back = Vec::new();
    if how == Restart {
        let rule = r#"{"op": "set_unmodelled", "id": "u", "match": {}, "why": "unseen"}"#;
        back.push(next(ops(&truth, rule), Some(1000 * rng.random_range(700..1600))));
    }
    match how {
        LateReports | InOneStep => {
            back.extend(unseen.iter().map(|it| next(it.0.ops.clone(), Some(it.1))))
        }
        Removed => {
            let edits = vec![Edit::RemoveSwitch(silent)];
            told.edits.push((Step { edits, ..Step::default() }, UNTIL_US));
        }
        _ => back.push(Change { resync: true, ..next(whole, Some(UNTIL_US - 1000)) }),
    }
    if matches!(how, InOneStep | ResyncInAStep) && !back.is_empty() {
        told.edits.push((
            Step { changes: std::mem::take(&mut back).into(), ..Step::default() },
            UNTIL_US,
        ));
    }
    back.extend(seen.iter().map(|it| next(it.0.ops.clone(), Some(it.1))));
    told.changes.extend(back.into_iter().map(|it| (it.clone(), it.time_us.unwrap() as u64)));
    (truth, told, how)
}

/// How many faults were new in truth, and how many of those have an alarm.
fn check(seed: u64) -> Result<[usize; 2], String> {
    let (truth, trace, how) = mishap(seed);
    let log = trace.run(Settings::default());
    let fail = |what| Err(format!("seed {seed}, {how:?}: {what}: {}", told(&trace, &log)));
    let (mut states, mut counts) = (vec![truth.oracle()], [0; 2]);
    for (change, _) in &truth.changes {
        let mut state = states[states.len() - 1].clone();
        let kinds = state.judge(&change.clone().into()).kinds();
        states.push(state);
        // A report that was lost has no line.
        let has_it = |step: &Step| {
            step.changes.iter().any(|it| {
                it.time_us == change.time_us.map(|it| it + START_US as i64) && it.ops == change.ops
            })
        };
        let Some(placed) = log.steps.iter().chain(&log.edited).find(|it| has_it(&it.step)) else {
            continue;
        };
        let last = placed.step.changes.last().unwrap();
        let id = (truth.network.switch_name(last.switch), last.seq);
        let notices = || log.notices.iter().map(|it| &it.0).filter(|it| (&it.switch, it.seq) == id);
        let own = notices().filter(|it| !it.audit).flat_map(|it| &it.violations);
        let is_redated = placed.stamp.unwrap().at_us as i64 != last.time_us.unwrap();
        if !is_redated && !own.clone().all(|it| stands(it, &states[states.len() - 1])) {
            return fail("a late finding is a phantom");
        }
        for kind in kinds {
            let is_told =
                own.clone().chain(&placed.judgement().violations).any(|it| it.kind == kind);
            if !is_told && !notices().any(|it| it.unchecked || it.expired) && is_redated {
                return fail("a fault is missed in silence");
            }
            let is_seen = !(FROM_US..UNTIL_US).contains(&(change.time_us.unwrap() as u64));
            if !is_told && is_seen && trace.failovers_us.is_empty() {
                return fail("a fault is missed while all was seen");
            }
            counts = [counts[0] + 1, counts[1] + usize::from(is_told)];
        }
    }
    let mut alarms = log.steps.iter().flat_map(|it| &it.judgement().violations);
    match alarms.all(|witness| states.iter().any(|it| stands(witness, it))) {
        true => Ok(counts),
        false => fail("a verdict is a phantom"),
    }
}

#[test]
fn nothing_vouches_for_a_silent_source_and_most_faults_still_get_an_alarm() {
    let all: Vec<_> = seeds(400).into_par_iter().map(check).collect();
    let failures = Vec::from_iter(all.iter().filter_map(|it| it.as_ref().err()));
    assert!(
        failures.is_empty(),
        "{} fail: {:#?}",
        failures.len(),
        &failures[..failures.len().min(8)]
    );
    let [faults, alarms] =
        [0, 1].map(|index| all.iter().flatten().map(|it| it[index]).sum::<usize>());
    println!("{alarms} of {faults} faults have an alarm");
    assert!(faults > all.len() && 100 * alarms >= 70 * faults);
}
