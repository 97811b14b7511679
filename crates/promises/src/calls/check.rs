//! Holds the scenes' calls against their right answers, their copies and the history.

use super::{AlterableState, Ask, DueOutcome, Number, Reply, SceneEntry, Since};
use crate::check::{Findings, Promise, gist, show};
use crate::record::{Event, Record};
use hopcheck_model::{Outcome, Position, Seq, Verdict};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// What was asked under each number, and the replies to it and its retries, each with its event.
type Calls<'a> = BTreeMap<Number, (&'a Ask, Vec<(usize, &'a Reply)>)>;

pub(crate) fn check(record: &Record, findings: &Findings) {
    let (mut calls, mut last_look) = (Calls::new(), None);
    for (event, what) in record.iter() {
        let Event::Scene(entry) = what else { continue };
        let fail = |promise, problem: String| findings.fail(promise, event, problem);
        match entry {
            SceneEntry::Call { number, ask, due, reply } => {
                findings.count("scenes: calls", 1);
                calls.entry(*number).or_insert((ask, Vec::new())).1.push((event, reply));
                answers(ask, due, reply, fail);
            }
            SceneEntry::Copy(number, reply) => {
                findings.count("scenes: late copies", 1);
                let (ask, replies) = &calls[number];
                let (_, first) = replies[replies.len() - 1];
                // Nobody promises that a load is still confirmed once there are changes.
                if **ask != Ask::Load && outcome(reply) != outcome(first) {
                    let [ask, reply, first] = [show(ask), show(reply), show(first)];
                    fail(Promise::LateCopy, format!("{ask:.400} got {reply:.500} after {first}"));
                }
            }
            SceneEntry::Look(state, since) => {
                if let Some(before) = last_look.replace(state) {
                    compare(before, state, *since, fail);
                }
            }
            SceneEntry::History(history) => against_the_history(&calls, history, event, findings),
        }
    }
}

fn answers(ask: &Ask, due: &[DueOutcome], reply: &Reply, fail: impl Fn(Promise, String)) {
    let (fates, call) = (reply.fates(), format!("{:.500}", show(ask)));
    if !fates.iter().map(|it| it.0).eq(0..due.len()) {
        let counts = format!("{} lines, and {} answers", due.len(), fates.len());
        return fail(Promise::OneAnswer, format!("{counts}: {call} got {}", show(reply)));
    }
    let is_hurried = matches!(ask, Ask::Submit { deadline: true, .. });
    let is_right = |&(line, fate): &(usize, DueOutcome)| {
        fate == due[line] || is_hurried && fate == DueOutcome::Overdue
    };
    if let Some((line, fate)) = fates.into_iter().find(|it| !is_right(it)) {
        let problem = format!("line {line} is {fate:?}, and not {:?}", due[line]);
        fail(Promise::DueAnswer, format!("{problem}: {call} got {}", show(reply)));
    }
    let gists: BTreeSet<_> = reply.verdicts().iter().map(|it| show(&gist(&it.1))).collect();
    if matches!(ask, Ask::Propose { atomic: true, .. }) && gists.len() > 1 {
        fail(Promise::Atomic, format!("{call} has the verdicts {gists:?}"));
    }
    let cuts: BTreeSet<_> = reply.verdicts().iter().filter_map(|it| it.1.position).collect();
    if matches!(ask, Ask::Propose { dry_run: true, .. }) && cuts.len() > 1 {
        fail(Promise::Atomic, format!("{call} is judged on the cuts {cuts:?}"));
    }
}

/// What a copy has to get too.
fn outcome(reply: &Reply) -> (Vec<(usize, DueOutcome)>, BTreeSet<String>) {
    let judged = reply.verdicts().iter().filter(|it| it.1.result != Outcome::Refused);
    (reply.fates(), judged.map(|(line, it)| show(&(line, it.seq, gist(it)))).collect())
}

fn compare(
    before: &AlterableState,
    after: &AlterableState,
    since: Since,
    fail: impl Fn(Promise, String),
) {
    let promise = match since {
        Since::Calls => return,
        Since::Copies => Promise::LateCopy,
        Since::Restart => Promise::Durable,
        Since::Undoing => Promise::Undo,
    };
    let (before, after) = (json!(before), json!(after));
    for (part, now) in after.as_object().into_iter().flatten() {
        if before[part] != *now && (since != Since::Undoing || part == "tables") {
            fail(promise, format!("{part} went from {:.600} to {now}", show(&before[part])));
        }
    }
}

fn against_the_history(calls: &Calls, history: &[Verdict], event: usize, findings: &Findings) {
    let (mut lines, mut others) = (BTreeMap::new(), BTreeSet::new());
    let (mut seqs, mut last_lines) = (BTreeMap::new(), BTreeMap::new());
    for verdict in history {
        let fail = |promise, problem| {
            findings.fail(promise, event, format!("{problem}: {}", show(verdict)))
        };
        let switch = verdict.switch.as_deref().unwrap_or_default();
        let seq = verdict.seq.unwrap_or_default().0;
        if verdict.switch.is_some() && seqs.insert(switch, seq).unwrap_or(0) + 1 != seq {
            fail(Promise::SwitchOrder, "its seq isn't the next");
        }
        let meta = verdict.meta.as_ref().and_then(|it| serde_json::from_str(it.json()).ok());
        let Some((number, line)): Option<(Number, usize)> = meta else {
            others.insert(verdict.position);
            continue;
        };
        let Some(sent) = calls.get(&number).and_then(|it| it.0.lines().get(line)) else {
            fail(Promise::NothingElse, "nobody sent it");
            continue;
        };
        if lines.insert((number, line), verdict).is_some() {
            fail(Promise::Key, "it is recorded twice");
        } else if last_lines.insert((number, switch), line) > Some(line) {
            fail(Promise::Turn, "a later line of its file has overtaken it");
        }
        let is_met = |(name, seq): (&String, &Value)| seqs.get(&**name).copied() >= seq.as_u64();
        if !sent["after"].as_object().into_iter().flatten().all(is_met) {
            fail(Promise::After, "it comes before its `after`");
        }
    }
    findings.count("scenes: lines in the history", history.len());
    for (&number, (ask, replies)) in calls {
        let told =
            replies.iter().flat_map(|(event, it)| it.verdicts().iter().map(|it| (*event, it)));
        for (event, (line, told)) in told {
            let kept = lines.get(&(number, *line));
            let is_as_told = match ask.lines().is_empty() {
                true => others.contains(&told.position),
                false => kept.is_some_and(|it| place(it) == place(told)),
            };
            let promise = match DueOutcome::of(told) {
                DueOutcome::Recorded if !is_as_told => Promise::Durable,
                DueOutcome::Refused | DueOutcome::Held if kept.is_some() => Promise::Unrecorded,
                DueOutcome::Safe | DueOutcome::Unsafe if kept.is_some() => Promise::Gate,
                _ => continue,
            };
            findings.fail(promise, event, format!("{}, and watch has {}", show(told), show(&kept)));
        }
    }
}

fn place(verdict: &Verdict) -> (Option<Position>, Option<Seq>, DueOutcome) {
    (verdict.position, verdict.seq, DueOutcome::of(verdict))
}
