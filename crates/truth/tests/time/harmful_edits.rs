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

/// Every step with its true time. An edit comes after the changes that are stamped before it. Also
/// says whether some that are stamped after it then come first, as the clocks have swapped two.
fn true_order<'a>(trace: &Trace, log: &'a Log) -> (Vec<(u64, &'a Placed)>, bool) {
    let mut all = Vec::from_iter(trace.changes.iter().map(|(it, us)| (*us, log.find(it))));
    let (place, mut is_straddled) = (|it: &Placed| (it.stamp.unwrap().at_us, it.position), false);
    for edit in &log.edited {
        let earlier = all.iter().filter(|it| place(it.1) < place(edit)).map(|it| it.0);
        let true_us = earlier.fold(place(edit).0.saturating_sub(START_US), u64::max);
        is_straddled |= all.iter().any(|it| place(it.1) > place(edit) && it.0 <= true_us);
        all.push((true_us, edit));
    }
    all.sort_by_key(|it| it.0);
    (all, is_straddled)
}

/// Returns how many faults stood for long enough within the clock error of an edit.
fn check(seed: u64, even_if_straddled: bool) -> Result<usize, String> {
    let mut trace = trace(seed, [700, 3000][seed as usize / 4 % 2], 1000);
    let until_us = trace.changes.last().map_or(0, |it| it.1) + 50_000;
    trace.edits = edits(&trace, until_us, &mut ChaCha8Rng::seed_from_u64(!seed));
    let (log, mut oracle, mut faults) = (trace.run(Settings::default()), trace.oracle(), 0);
    let (order, is_straddled) = true_order(&trace, &log);
    if is_straddled && !even_if_straddled {
        return Ok(0);
    }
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
    let results: Vec<_> = seeds(200).into_par_iter().map(|seed| check(seed, false)).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|it| it.as_ref().err()));
    assert!(failures.is_empty(), "{} fail: {failures:#?}", failures.len());
    assert!(results.iter().flatten().sum::<usize>() > 0);
}

#[test]
fn a_fault_that_lasts_only_because_of_an_edit_is_found() {
    check(876, false).unwrap();
}

#[test]
#[should_panic = "has a missed"]
fn known_issue_an_edit_may_come_after_both_of_two_changes_that_the_clocks_have_swapped() {
    check(1017, true).unwrap();
}
