//! Decides every verdict again from scratch, and walks every witness.

use super::answers::names_a_missing_port;
use super::history::{History, Seqs};
use super::waivers::BriefWaivers;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, Mode, Way};
use hopcheck_model::{Judgement, Outcome, Reason, Step, Verdict, Violation};
use hopcheck_oracle::Oracle;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// Verdicts, each with its event.
type Said<'a> = Vec<(usize, &'a Verdict)>;

pub fn check(history: &History, findings: &Findings, in_doubt: impl Fn(usize) -> bool + Sync) {
    let mut recorded: Vec<Said> = history.entries.iter().map(|it| it.verdicts.clone()).collect();
    let mut trials: BTreeMap<Id, Vec<(usize, usize, &Verdict)>> = BTreeMap::new();
    for (event, what) in history.record.iter().skip(history.record.loaded().0) {
        match what {
            // It has no cut. The check of answers demands its ground.
            Event::Answered(id, line, verdict)
                if verdict.result == Outcome::Refused
                    && (history.record.request(*id).way.mode() == Some(Mode::Gated)
                        || names_a_missing_port(history, *id, *line, event)) => {}
            Event::Answered(id, line, verdict) if verdict.recorded == Some(false) => {
                trials.entry(*id).or_default().push((*line, event, verdict));
            }
            Event::Answered(_, _, verdict) | Event::Saw(_, verdict) if verdict.is_final() => {
                let Some(position) = verdict.position else { continue };
                if let Ok(entry) = history.entries.binary_search_by_key(&position, |it| it.position)
                {
                    recorded[entry].push((event, verdict));
                }
            }
            _ => {}
        }
    }
    let brief = BriefWaivers::read(history);
    recorded.par_iter().enumerate().for_each(|(index, said)| {
        let entry = &history.entries[index];
        if !in_doubt(entry.request) && !said.iter().any(|&(event, _)| in_doubt(event)) {
            return;
        }
        let mut step = history.waived(&entry.step, entry.position);
        step.expect.extend(brief.at(entry.position, entry.verdicts[0].1.expected));
        let truth = decide(history, findings, &mut history.after(index), &step, said);
        if history.record.request(entry.request).way.mode() == Some(Mode::Gated) {
            findings.count("gated steps recorded", 1);
            if !truth.is_safe() && !truth.is_expected() {
                let problem = format!("it was recorded at {}: {}", entry.position, show(&truth));
                findings.fail(Promise::Gate, entry.request, problem);
            }
        }
    });
    trials.retain(|_, answers| answers.iter().any(|&(_, event, _)| in_doubt(event)));
    trials
        .par_iter()
        .for_each(|(&id, answers)| check_trial(history, findings, &brief, id, answers));
}

/// A dry run, or a step that the gate turned down. Each answer has its line and its event.
fn check_trial(
    history: &History,
    findings: &Findings,
    brief: &BriefWaivers,
    id: Id,
    answers: &[(usize, usize, &Verdict)],
) {
    let (_, event, first) = answers[0];
    let is_on_one_cut = answers.iter().all(|(.., it)| it.position == first.position);
    let Some(position) =
        first.position.filter(|&it| is_on_one_cut && it <= history.last_position())
    else {
        return findings.fail(Promise::Exact, event, format!("{} names no cut", show(first)));
    };
    let mut state = history.after(history.count_through(position));
    let mut whole = match history.step_of(id, state.0.network()) {
        Ok(step) => step,
        Err(problem) => return findings.fail(Promise::Refusal, event, problem),
    };
    history.number(&mut whole, &state.1);
    let way = history.record.request(id).way;
    let is_one_step = !matches!(way, Way::Changes { atomic: false, .. });
    let steps = match is_one_step {
        true => vec![whole],
        false => whole.changes.into_iter().map(Step::from).collect(),
    };
    let mut is_late = None;
    for (index, step) in steps.iter().enumerate() {
        let own = answers.iter().filter(|(line, ..)| is_one_step || *line == index);
        let said: Said = own.map(|&(_, event, verdict)| (event, verdict)).collect();
        // A line that was refused isn't part of the dry run.
        if said.is_empty() {
            continue;
        }
        // A waiver that was granted at this very position may have come before the trial or after.
        // The first step to which that makes a difference decides for all.
        let is_expected = said.iter().any(|(_, it)| it.expected);
        let [early, late] = [position, position.next()].map(|it| {
            let mut step = history.waived(step, it);
            step.expect.extend(brief.during(id..event, is_expected));
            step
        });
        let is_covered = |step| state.0.clone().judge(step).is_expected();
        if is_late.is_none() && early != late && is_covered(&early) != is_covered(&late) {
            is_late = Some(is_expected);
        }
        let step = if is_late == Some(true) { late } else { early };
        let truth = decide(history, findings, &mut state, &step, &said);
        let passes = truth.is_safe() || truth.is_expected();
        if way.mode() == Some(Mode::Gated) && passes && first.result != Outcome::Unknown {
            findings.fail(Promise::Gate, event, format!("turned down: {}", show(first)));
        }
    }
}

/// Takes the step, and holds all that was said of it against the checker's answer.
fn decide(
    history: &History,
    findings: &Findings,
    (oracle, seqs): &mut (Oracle, Seqs),
    step: &Step,
    said: &Said,
) -> Judgement {
    let before = oracle.clone();
    let truth = oracle.clone().judge(step);
    history.advance(oracle, seqs, step);
    findings.count("steps decided again", 1);
    truth.kinds().iter().for_each(|kind| findings.count(format!("steps with a new {kind}"), 1));
    let mut walked: Vec<&Violation> = Vec::new();
    for &(event, verdict) in said {
        if let Err((promise, problem)) = agrees(verdict, &truth, step) {
            let (verdict, truth) = (show(verdict), show(&truth));
            findings.fail(promise, event, format!("{problem}: {verdict}; from scratch: {truth}"));
        }
        for witness in &verdict.violations {
            if walked.contains(&witness) {
                continue;
            }
            walked.push(witness);
            let walk = before.confirm(step, std::slice::from_ref(witness));
            if let Err(problem) = walk.map_err(|it| it.to_string()).and(has_seqs(witness, seqs)) {
                findings.fail(Promise::Witness, event, format!("{problem}: {}", show(verdict)));
            }
        }
    }
    findings.count("witnesses walked again", walked.len());
    truth
}

pub fn has_seqs(witness: &Violation, seqs: &Seqs) -> Result<(), String> {
    let seq_of = |switch| seqs.get(switch).copied().unwrap_or_default();
    match witness.hops().find(|hop| hop.seq != seq_of(&hop.switch)) {
        Some(hop) => Err(format!("{} is at seq {} in the cut", hop.switch, seq_of(&hop.switch))),
        None => Ok(()),
    }
}

fn agrees(
    verdict: &Verdict,
    truth: &Judgement,
    step: &Step,
) -> Result<(), (Promise, &'static str)> {
    // Only these can have a finding in the ring's VRF, so nothing stale bears on the others.
    let may_be_doubted =
        !step.edits.is_empty() || step.changes.iter().any(|it| it.time_us.is_some());
    match verdict.unknown_reason() {
        Some(Reason::BlindSpot) if verdict.recorded == Some(false) => return Ok(()),
        Some(Reason::Stale | Reason::Clock) if may_be_doubted && !truth.is_safe() => return Ok(()),
        _ if verdict.result == Outcome::Unknown => return Err((Promise::Unknown, "no ground")),
        _ => {}
    }
    let suspected = verdict.suspected.iter().filter(|_| may_be_doubted);
    let topics: BTreeSet<_> =
        verdict.violations.iter().chain(suspected).map(Violation::topic).collect();
    if verdict.result != truth.outcome() {
        Err((Promise::Exact, "wrong result"))
    } else if topics != truth.violations.iter().map(Violation::topic).collect()
        || verdict.violations.is_empty() != truth.is_safe()
    {
        Err((Promise::Exact, "wrong kinds"))
    } else if verdict.suspected.is_empty() && verdict.expected != truth.is_expected() {
        Err((Promise::Exact, "wrong `expected`"))
    } else {
        Ok(())
    }
}
