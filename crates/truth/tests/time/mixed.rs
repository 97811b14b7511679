//! Random traces with untimed changes, harmful edits, new intents, outages and lost reports.
//!
//! An untimed step counts as installed at its stamp, which is checked against the moment at which it
//! was placed. The clocks are right, and no two timed changes are close.

use std::ops::Range;
use std::sync::Arc;

use hopcheck_model::{Change, Edit, Network, Notice, Op, Outcome, Seq, Step, SwitchId, Violation};
use hopcheck_order::Settings;
use hopcheck_truth::stands;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::random::{seeds, trace};
use crate::service::{Log, Placed, START_US, Trace};

struct Mixed {
    trace: Trace,
    /// Changes that were installed and never reported, each with its time.
    lost: Vec<(Change, u64)>,
    /// From their switch's last report until its resync.
    gap_us: Range<u64>,
}

fn mixed(seed: u64) -> Mixed {
    let (mut trace, mut rng) = (trace(seed, 10_000, 0), ChaCha8Rng::seed_from_u64(!seed));
    let switches = Vec::from_iter(trace.network.switches().map(|it| it.0));
    // The first is a source, so that every step has a stamp.
    trace.without_progress =
        switches[1..].iter().copied().filter(|_| rng.random_bool(0.25)).collect();
    let mut end_us = 0;
    for (index, (change, true_us)) in (1..).zip(&mut trace.changes) {
        *true_us += 7000 * index;
        change.time_us = Some(*true_us as i64);
        change.at_us = change.at_us.map(|it| it + 7000 * index);
        if trace.without_progress.contains(&change.switch) {
            (change.time_us, change.at_us) = (None, Some(*true_us));
        }
        (end_us, change.after) = (*true_us, Vec::new());
    }
    if seed % 7 < 3 {
        let from_us = rng.random_range(1..=end_us + 1);
        switches.iter().for_each(|&it| cut_off(&mut trace, it, from_us..from_us + 300_000));
    }
    trace.edits = edits(&trace, end_us + 100_000, &mut rng);
    let (lost, gap_us) = if seed % 11 < 5 { lose(&mut trace, &mut rng) } else { (vec![], 0..0) };
    Mixed { trace, lost, gap_us }
}

/// A source's reports of this time come at its end.
fn cut_off(trace: &mut Trace, switch: SwitchId, times_us: Range<u64>) {
    let own = trace.changes.iter_mut().filter(|it| it.0.switch == switch && it.0.time_us.is_some());
    for (change, _) in own.filter(|it| times_us.contains(&it.0.at_us.unwrap())) {
        change.at_us = Some(times_us.end);
    }
    trace.silences_us.push((switch, times_us));
}

/// Links, edge ports and the intents go, and come back.
pub fn edits(trace: &Trace, until_us: u64, rng: &mut ChaCha8Rng) -> Vec<(Step, u64)> {
    let mut network = Network::clone(&trace.network);
    let links = network.links().map(|it| Edit::RemoveLink(it.map(|(id, port)| (id, port.clone()))));
    let ports = network.switches().flat_map(|(id, switch)| {
        switch.edge_ports().map(move |port| Edit::RemoveEdgePort(id, port.clone()))
    });
    let (mut possible, mut has_intents) = (Vec::from_iter(links.chain(ports)), true);
    let mut times_us = Vec::from_iter((0..6).map(|_| rng.random_range(0..until_us)));
    times_us.sort_unstable();
    let step = |at_us| {
        if possible.is_empty() || !trace.intents.is_empty() && rng.random_bool(0.4) {
            has_intents = !has_intents;
            let intents = if has_intents { trace.intents.clone() } else { Arc::default() };
            return (Step { intents: Some(intents), ..Step::default() }, at_us);
        }
        let edit = possible.swap_remove(rng.random_range(0..possible.len()));
        possible.extend(network.inverse(&edit));
        network.apply(&edit).unwrap();
        (Step { edits: vec![edit], ..Step::default() }, at_us)
    };
    times_us.into_iter().map(step).collect()
}

/// Up to three reports of a source are lost, and its next change comes as a resync.
fn lose(trace: &mut Trace, rng: &mut ChaCha8Rng) -> (Vec<(Change, u64)>, Range<u64>) {
    let timed = trace.changes.iter().filter(|it| it.0.time_us.is_some() && it.0.seq > Seq(1));
    let Some((resync, until_us)) = Vec::from_iter(timed).choose(rng).map(|&it| it.clone()) else {
        return (Vec::new(), 0..0);
    };
    let own = trace.base.iter().chain(trace.changes.iter().map(|it| &it.0));
    let own = own.filter(|it| it.switch == resync.switch && it.seq <= resync.seq);
    let ops = [Op::Clear].into_iter().chain(own.flat_map(|it| it.ops.clone())).collect();
    let seqs = Seq(resync.seq.0.saturating_sub(rng.random_range(1..=3)))..resync.seq;
    let is_lost = |it: &mut (Change, u64)| it.0.switch == resync.switch && seqs.contains(&it.0.seq);
    let lost = Vec::from_iter(trace.changes.extract_if(.., is_lost));
    trace.silences_us.push((resync.switch, lost[0].1 - 1000..resync.at_us.unwrap()));
    let is_own = |it: &&mut (Change, u64)| it.0.switch == resync.switch && it.0.seq <= resync.seq;
    let mut own = trace.changes.iter_mut().filter(is_own).rev();
    own.next().unwrap().0 = Change { resync: true, ops, ..resync.clone() };
    // All that any leader surely knows of the switch is its last change.
    let known_us = own.next().map_or(0, |it| it.1);
    (lost, known_us.saturating_sub(6000)..until_us + 6000)
}

#[derive(Debug, Default)]
struct Counts {
    faults: usize,
    faults_of_edits: usize,
    expired: usize,
}

/// Every step with its time, in true order. Those that were reported come with their place in the log.
fn true_order<'a>(mixed: &Mixed, log: &'a Log) -> Vec<(u64, Step, Option<&'a Placed>)> {
    let reported = log.steps.iter().chain(&log.edited).map(|placed| {
        let at_us = match placed.step.changes.first().and_then(|it| it.time_us) {
            Some(time_us) => time_us as u64,
            None => placed.stamp.unwrap().at_us,
        };
        (at_us.saturating_sub(START_US), placed.step.clone(), Some(placed))
    });
    let lost = mixed.lost.iter().map(|(change, us)| (*us, change.clone().into(), None));
    let mut all = Vec::from_iter(reported.chain(lost));
    all.sort_by_key(|it| (it.0, it.2.map(|it| it.position)));
    all
}

fn check(seed: u64) -> Result<Counts, String> {
    let (mixed, settings) = (mixed(seed), Settings::default());
    let (network, log) = (&mixed.trace.network, mixed.trace.run(settings));
    let (order, mut oracle) = (true_order(&mixed, &log), mixed.trace.oracle());
    let (judgements, states): (Vec<_>, Vec<_>) =
        order.iter().map(|it| (oracle.judge(&it.1), oracle.clone())).unzip();
    let mut counts = Counts::default();
    for (index, &(at_us, ref step, placed)) in order.iter().enumerate() {
        let Some(placed) = placed else { continue };
        let name = step.changes.first().map(|it| (network.switch_name(it.switch).clone(), it.seq));
        let fail = |what: String| Err(format!("seed {seed}: {name:?} at {at_us} {what}"));
        let stamp = placed.stamp.unwrap();
        if !stamp.is_timed() && stamp.at_us < placed.placed_us {
            return fail("is dated back".into());
        }
        // A notice about an edit doesn't say which.
        let is_own = |it: &&Notice| (it.switch.clone(), it.seq) == name.clone().unwrap_or_default();
        let notices = Vec::from_iter(log.notices.iter().map(|it| &it.0).filter(is_own));
        let verdict = Some(placed.judgement()).filter(|it| it.outcome() == Outcome::Unsafe);
        let alarms = notices.iter().flat_map(|it| &it.violations);
        let alarms = Vec::from_iter(alarms.chain(verdict.iter().flat_map(|it| &it.violations)));
        let since = if name.is_some() { index } else { 0 };
        if let Some(it) = alarms.iter().find(|it| !states[since..].iter().any(|s| stands(it, s))) {
            return fail(format!("has a phantom {} of {:?}", it.kind, it.header));
        }
        let is_ended = |witness: &&Violation| {
            alarms.iter().any(|it| it.kind == witness.kind)
                || notices.iter().any(|it| it.withdrawn.contains(&witness.kind))
        };
        if let Some(it) = placed.judgement().suspected.iter().find(|it| !is_ended(it)) {
            return fail(format!("is suspected of a {} for ever", it.kind));
        }
        counts.expired += notices.iter().filter(|it| it.expired).count();
        if mixed.gap_us.contains(&at_us) {
            continue;
        }
        let soon = order[index..].iter().take_while(|it| it.0 <= at_us + 4000).count();
        let stood = |it: &&Violation| states[index..][..soon].iter().all(|state| stands(it, state));
        for witness in judgements[index].violations.iter().filter(stood) {
            if alarms.iter().all(|it| it.topic() != witness.topic()) {
                return fail(format!("has a missed {} of {:?}", witness.kind, witness.header));
            }
            counts.faults += 1;
            counts.faults_of_edits += usize::from(name.is_none());
        }
    }
    Ok(counts)
}

#[test]
fn untimed_steps_and_lost_reports_cause_no_phantom_and_hide_nothing_that_was_reported() {
    let results: Vec<_> = seeds(200).into_par_iter().map(check).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|it| it.as_ref().err()));
    assert!(failures.is_empty(), "{} fail: {failures:#?}", failures.len());
    let sum = |count: fn(&Counts) -> usize| results.iter().flatten().map(count).sum::<usize>();
    assert!(sum(|it| it.faults) > sum(|it| it.faults_of_edits));
    assert!(sum(|it| it.faults_of_edits) > 0 && sum(|it| it.expired) > 0);
}

#[test]
fn a_backlog_of_all_sources_does_not_date_an_edit_back() {
    check(4298).unwrap();
}
