//! A retry under a key gets the first verdict, unless the change has been undone. Then it is refused.

use super::answers::gist;
use super::history::History;
use super::{Findings, Promise, show};
use crate::record::{Event, Id};
use hopcheck_model::{Op, Outcome, Verdict};
use std::collections::BTreeMap;

pub fn check(history: &History, findings: &Findings) {
    let outcome = |it: &Verdict| (it.switch.clone(), it.seq, it.recorded, gist(it));
    let (mut first, mut answered) = (BTreeMap::new(), BTreeMap::new());
    // A client sends a retry only after it has begun its latest request.
    let mut latest: BTreeMap<&str, Id> = BTreeMap::new();
    for (event, what) in history.record.iter() {
        let (Event::Answered(id, line, verdict) | Event::Retried(id, line, verdict)) = what else {
            continue;
        };
        let request = history.record.request(*id);
        let began = latest.entry(&request.client).or_default();
        *began = (*began).max(*id);
        answered.entry(*id).or_insert(event);
        if !request.is_unnumbered() {
            continue;
        }
        let is_retry = matches!(what, Event::Retried(..));
        findings.count("retries under a key", usize::from(is_retry));
        let undoer = undoer(history, *id);
        if verdict.result == Outcome::Refused && undoer.is_some_and(|it| it < event) {
            findings.count("retries under a key that were refused as undone", 1);
            continue;
        }
        if let Some(undoer) = undoer.filter(|it| answered.get(it).is_some_and(|at| at < began)) {
            let problem = format!("{} after request {undoer} undid it", show(verdict));
            findings.fail(Promise::Key, event, problem);
        }
        let first = *first.entry((id, line)).or_insert(verdict);
        if outcome(first) != outcome(verdict) {
            let problem = format!("{} in place of {}", show(verdict), show(first));
            let is_turned_down = first.leaves_gap() && verdict.leaves_gap();
            let promise = if is_turned_down { Promise::Retry } else { Promise::Key };
            findings.fail(promise, event, problem);
        }
    }
}

/// The first request that left something otherwise than this one, which was recorded, had set it.
/// The clients that have keys never `clear`.
pub fn undoer(history: &History, id: Id) -> Option<Id> {
    let index = *history.requests.get(&id)?;
    let own: Vec<_> = history.entries[index].step.ops().collect();
    fn last<'a>(ops: impl Iterator<Item = &'a Op>, like: &Op) -> Option<&'a Op> {
        ops.filter(|it| it.written() == like.written()).last()
    }
    let later = history.entries[index + 1..].iter();
    let mut changes = later.flat_map(|entry| entry.step.changes.iter().map(move |it| (entry, it)));
    let found = changes.find(|(_, change)| {
        let own = || own.iter().filter(|it| it.0 == change.switch).map(|it| it.1);
        own().any(|op| last(change.ops.iter(), op).is_some_and(|it| Some(it) != last(own(), op)))
    });
    found.map(|(entry, _)| entry.request)
}
