//! Random traces with edits and untimed changes that make and end faults, among changes that the clocks can't order.

use std::collections::BTreeSet;

use hopcheck_model::{Header, Notice, Op, Outcome, Row, Violation};
use hopcheck_oracle::{Oracle, Site};
use hopcheck_order::Settings;
use hopcheck_truth::stands;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::mixed::edits;
use crate::random::{seeds, trace};
use crate::service::{Log, Placed, START_US, Trace};

fn place(step: &Placed) -> (u64, hopcheck_model::Position) {
    (step.stamp.unwrap().at_us, step.position)
}

fn is_untimed(step: &Placed) -> bool {
    !step.stamp.unwrap().is_timed()
}

/// Every step with its true time. An untimed one comes after those that are stamped before it.
fn true_order<'a>(trace: &Trace, log: &'a Log) -> Vec<(u64, &'a Placed)> {
    let timed = trace.changes.iter().filter(|it| it.0.time_us.is_some());
    let mut all = Vec::from_iter(timed.map(|(it, us)| (*us, log.find(it))));
    let mut untimed =
        Vec::from_iter(log.steps.iter().chain(&log.edited).filter(|it| is_untimed(it)));
    untimed.sort_by_key(|it| place(it));
    for edit in untimed {
        let earlier = all.iter().filter(|it| place(it.1) < place(edit)).map(|it| it.0);
        all.push((earlier.fold(place(edit).0.saturating_sub(START_US), u64::max), edit));
    }
    all.sort_by_key(|it| it.0);
    all
}

/// `None` if that turns on the switch's other rules.
fn touches(placed: &Placed, header: &Header) -> Option<bool> {
    let each = Vec::from_iter(placed.step.ops().map(|(_, op)| match op {
        Op::SetFilter(filter) => filter.matching.holds(header).then_some(true),
        _ => op.route().map(|(vrf, dst)| vrf == header.vrf && dst.holds(header.family, header.dst)),
    }));
    if each.contains(&Some(true)) { Some(true) } else { (!each.contains(&None)).then_some(false) }
}

/// Whether this is the header's only true order. A change that comes before an edit, though it is stamped
/// after it, may as well come after it, unless a change that is stamped before the edit lies between.
fn is_settled(order: &[(u64, &Placed)], header: &Header) -> bool {
    let edits = order.iter().enumerate().filter(|it| is_untimed(it.1.1));
    edits.into_iter().all(|(end, &(_, edit))| {
        let mut last_first = order[..end].iter().rev().map(|it| it.1);
        let is_sure = |it: &Placed| touches(it, header) == Some(true);
        let is_ahead = |it: &Placed| place(it) > place(edit) && touches(it, header) != Some(false);
        let mut between =
            last_first.by_ref().take_while(|it| place(it) > place(edit) || !is_sure(it));
        !between.any(is_ahead) && last_first.filter(|it| is_ahead(it)).all(is_sure)
    })
}

/// To [`stands`], an intent's `cuts off` goes on while only its `from` does, which may be no news.
/// So does a `spread` that is only as short of ports as it was `before`.
fn stands_as_shown(witness: &Violation, before: &Oracle, state: &Oracle) -> bool {
    let (network, first) = (state.network(), &witness.paths[0].hops[0]);
    let shortfalls = |state: &Oracle| {
        let all = state.all_findings_of(&witness.header.resolve(network).unwrap());
        let is_own = |site: &Site| matches!(site, Site::Spread(it, _) if Some(*it) == network.switch_id(&first.switch));
        let own = all.iter().filter(|it| it.intent == witness.intent && is_own(&it.site));
        BTreeSet::from_iter(own.map(|it| it.site.clone()))
    };
    let is_old_spread = || {
        let now = shortfalls(state);
        witness.finding == Some(Row::At) && !now.is_empty() && now.is_subset(&shortfalls(before))
    };
    let cuts_off = || {
        let entry = Site::Entry(network.switch_id(&first.switch).unwrap(), first.arrival.clone());
        let all = state.all_findings_of(&witness.header.resolve(network).unwrap());
        all.iter()
            .any(|it| it.intent == witness.intent && it.row == Row::CutsOff && it.site == entry)
    };
    stands(witness, state)
        && (witness.finding != Some(Row::CutsOff) || cuts_off())
        && !is_old_spread()
}

/// Returns how many faults stood for long enough within the clock error of an untimed step.
fn check(seed: u64) -> Result<usize, String> {
    let mut trace = trace(seed, [700, 3000][seed as usize / 4 % 2], 1000);
    let until_us = trace.changes.last().map_or(0, |it| it.1) + 50_000;
    trace.edits = edits(&trace, until_us, &mut ChaCha8Rng::seed_from_u64(!seed));
    check_trace(seed, trace)
}

/// Likewise, with the changes of some switches untimed, in place of the edits.
fn check_untimed(seed: u64) -> Result<usize, String> {
    let mut trace = trace(seed, 700, 1000);
    // The first is a source, so that every step has a stamp.
    let switches = trace.network.switches().map(|it| it.0);
    trace.without_progress = switches.skip(1).step_by(3).collect();
    for (change, _) in &mut trace.changes {
        change.after.clear();
        change.time_us.take_if(|_| trace.without_progress.contains(&change.switch));
    }
    check_trace(seed, trace)
}

fn check_trace(seed: u64, trace: Trace) -> Result<usize, String> {
    let (log, mut oracle, mut faults) = (trace.run(Settings::default()), trace.oracle(), 0);
    let (order, base) = (true_order(&trace, &log), oracle.clone());
    let is_due = |it: &&Violation| is_settled(&order, &it.header.resolve(&trace.network).unwrap());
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
        if let Some(it) =
            sure.iter().filter(is_due).find(|it| !states[index..].iter().any(|s| stands(it, s)))
        {
            return fail("phantom", it);
        }
        let soon = Vec::from_iter(order[index..].iter().take_while(|it| it.0 <= true_us + 4000));
        let stood = |it: &&Violation| {
            let before = index.checked_sub(1).map_or(&base, |before| &states[before]);
            let is_old = index == 0 || stands(it, before);
            let lasts = |s| if is_old { stands_as_shown(it, before, s) } else { stands(it, s) };
            states[index..][..soon.len()].iter().all(lasts)
        };
        for witness in judgements[index].violations.iter().filter(is_due).filter(stood) {
            if late.clone().chain(sure).all(|it| it.topic() != witness.topic()) {
                return fail("missed", witness);
            }
            faults += usize::from(soon.iter().any(|it| is_untimed(it.1)));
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
fn nor_do_untimed_changes() {
    let results: Vec<_> = seeds(200).into_par_iter().map(check_untimed).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|it| it.as_ref().err()));
    assert!(failures.is_empty(), "{} fail: {failures:#?}", failures.len());
    assert!(results.iter().flatten().sum::<usize>() > 0);
}

#[test]
fn a_fault_that_lasts_only_because_of_an_edit_is_found() {
    check(876).unwrap();
}

#[test]
fn an_edit_may_come_after_both_of_two_changes_that_the_clocks_have_swapped() {
    for seed in [1017, 1392, 2250, 3025, 3832, 4889, 7594] {
        check(seed).unwrap();
    }
}

#[test]
fn the_findings_of_an_entry_that_such_an_edit_adds_are_new() {
    for seed in [580, 1288, 1363, 1496, 1773, 2056, 6385] {
        check(seed).unwrap();
    }
}

#[test]
fn a_spread_that_is_worse_for_only_a_moment_need_not_be_reported() {
    check(2403).unwrap();
}

#[test]
fn an_untimed_change_is_not_blamed_for_the_order_of_two_around_it() {
    check_untimed(1660).unwrap();
}

#[test]
fn even_if_the_report_of_the_second_is_late() {
    check_untimed(5120).unwrap();
}
