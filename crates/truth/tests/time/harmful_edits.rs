//! Random traces with edits that make and end faults, among changes that the clocks can't order.

use hopcheck_model::{Notice, Outcome, Violation};
use hopcheck_order::Settings;
use hopcheck_truth::stands;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::mixed::edits;
use crate::random::{seeds, trace};
use crate::service::{Log, Placed, START_US, Trace};

/// Every step with its true time. An edit counts as made between the changes that are stamped before
/// it and those after it. `None` if there is no such moment, as the clocks have swapped two of them.
fn true_order<'a>(trace: &Trace, log: &'a Log) -> Option<Vec<(u64, &'a Placed)>> {
    let mut all = Vec::from_iter(trace.changes.iter().map(|(it, us)| (*us, log.find(it))));
    let place = |it: &Placed| (it.stamp.unwrap().at_us, it.position);
    for edit in &log.edited {
        let (earlier, later): (Vec<_>, Vec<_>) =
            all.iter().partition(|it| place(it.1) < place(edit));
        let stamp_us = place(edit).0.saturating_sub(START_US);
        let true_us = earlier.iter().map(|it: &&(u64, _)| it.0).fold(stamp_us, u64::max);
        later.iter().all(|it| it.0 > true_us).then_some(())?;
        all.push((true_us, edit));
    }
    all.sort_by_key(|it| it.0);
    Some(all)
}

/// Returns how many faults stood for long enough within the clock error of an edit.
fn check(seed: u64) -> Result<usize, String> {
    let mut trace = trace(seed, [700, 3000][seed as usize / 4 % 2], 1000);
    let until_us = trace.changes.last().map_or(0, |it| it.1) + 50_000;
    trace.edits = edits(&trace, until_us, &mut ChaCha8Rng::seed_from_u64(!seed));
    let (log, mut oracle, mut faults) = (trace.run(Settings::default()), trace.oracle(), 0);
    let Some(order) = true_order(&trace, &log) else { return Ok(0) };
    let (judgements, states): (Vec<_>, Vec<_>) =
        order.iter().map(|it| (oracle.judge(&it.1.step), oracle.clone())).unzip();
    for (index, &(true_us, placed)) in order.iter().enumerate() {
        let change = placed.step.changes.first();
        let name = change.map(|it| (trace.network.switch_name(it.switch), it.seq));
        let fail = |what, it: &Violation| {
            Err(format!("seed {seed}: {name:?} at {true_us} has a {what} {}", it.kind))
        };
        let is_own =
            |it: &&Notice| Some((&it.switch, it.seq)) == name || it.edit == Some(placed.position);
        let late = log.notices.iter().map(|it| &it.0).filter(is_own).flat_map(|it| &it.violations);
        let verdict = Some(placed.judgement()).filter(|it| it.outcome() == Outcome::Unsafe);
        let sure = verdict.map_or(&[][..], |it| &it.violations);
        if let Some(it) = sure.iter().find(|it| !states[index..].iter().any(|s| stands(it, s))) {
            return fail("phantom", it);
        }
        let soon = Vec::from_iter(order[index..].iter().take_while(|it| it.0 <= true_us + 4000));
        let stood = |it: &&Violation| states[index..][..soon.len()].iter().all(|s| stands(it, s));
        for witness in judgements[index].violations.iter().filter(stood) {
            if late.clone().chain(sure).all(|it| it.topic() != witness.topic()) {
                return fail("missed", witness);
            }
            faults += usize::from(soon.iter().any(|it| it.1.step.changes.is_empty()));
        }
    }
    Ok(faults)
}

#[test]
fn they_cause_no_false_verdict_and_hide_nothing() {
    let results: Vec<_> = seeds(200).into_par_iter().map(check).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|it| it.as_ref().err()));
    assert!(failures.is_empty(), "{} fail: {failures:#?}", failures.len());
    assert!(results.iter().flatten().sum::<usize>() > 0);
}

#[test]
fn a_fault_that_lasts_only_because_of_an_edit_is_found() {
    check(876).unwrap();
}
