//! Random traces with edits that make and end faults, among changes that the clocks can't order.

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

/// Every step with its true time. An edit comes after the changes that are stamped before it.
fn true_order<'a>(trace: &Trace, log: &'a Log) -> Vec<(u64, &'a Placed)> {
    let mut all = Vec::from_iter(trace.changes.iter().map(|(it, us)| (*us, log.find(it))));
    for edit in &log.edited {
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
    let edits = order.iter().enumerate().filter(|it| it.1.1.step.changes.is_empty());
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
fn stands_as_shown(witness: &Violation, state: &Oracle) -> bool {
    let cuts_off = || {
        let (network, first) = (state.network(), &witness.paths[0].hops[0]);
        let entry = Site::Entry(network.switch_id(&first.switch).unwrap(), first.arrival.clone());
        let all = state.all_findings_of(&witness.header.resolve(network).unwrap());
        all.iter()
            .any(|it| it.intent == witness.intent && it.row == Row::CutsOff && it.site == entry)
    };
    stands(witness, state) && (witness.finding != Some(Row::CutsOff) || cuts_off())
}

/// Returns how many faults stood for long enough within the clock error of an edit.
fn check(seed: u64) -> Result<usize, String> {
    let mut trace = trace(seed, [700, 3000][seed as usize / 4 % 2], 1000);
    let until_us = trace.changes.last().map_or(0, |it| it.1) + 50_000;
    trace.edits = edits(&trace, until_us, &mut ChaCha8Rng::seed_from_u64(!seed));
    let (log, mut oracle, mut faults) = (trace.run(Settings::default()), trace.oracle(), 0);
    let order = true_order(&trace, &log);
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
            let is_old = index.checked_sub(1).is_none_or(|before| stands(it, &states[before]));
            let lasts = if is_old { stands_as_shown } else { stands };
            states[index..][..soon.len()].iter().all(|s| lasts(it, s))
        };
        for witness in judgements[index].violations.iter().filter(is_due).filter(stood) {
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
