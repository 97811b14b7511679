//! Holds a record against the promises.
//!
//! The **history** is what `watch` gives once the faults are over. Everything that any client was
//! ever told has to agree with it, and it has to agree with the from-scratch checker.

mod answers;
mod blind;
mod copies;
mod history;
mod keys;
mod lives;
mod order;
mod owed;
mod reads;
mod searches;
mod time;
mod verdicts;
mod waivers;

pub(crate) use answers::gist;
pub(crate) use owed::as_settled;
pub(crate) use reads::split_off_beyond_audit;

use crate::record::{Event, Record};
use history::History;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fmt;

/// Each is a row of the table in the manual's page on promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    NothingElse,
    Counts,
    Exact,
    Witness,
    SwitchOrder,
    After,
    ClientOrder,
    Repeat,
    Owed,
    Refusal,
    Unrecorded,
    Unknown,
    Gate,
    Atomic,
    Key,
    Retry,
    Base,
    Blind,
    Unchecked,
    Watch,
    Cut,
    Tables,
    Search,
    Audit,
    Faults,
    Lives,
    NoPhantom,
    NoneMissed,
    Suspicion,
    OnlyTime,
    OneAnswer,
    DueAnswer,
    LateCopy,
    Turn,
    Undo,
}

#[derive(Debug)]
pub struct Broken {
    pub promise: Promise,
    /// The index in the record of the event that shows it.
    pub event: usize,
    pub evidence: String,
}

#[derive(Default)]
pub struct Report {
    pub broken: Vec<Broken>,
    /// How much of each thing was checked.
    pub counts: BTreeMap<String, usize>,
}

/// A report that is being written, by several threads.
#[derive(Default)]
pub(crate) struct Findings(Mutex<Report>);

impl Findings {
    pub fn fail(&self, promise: Promise, event: usize, evidence: impl ToString) {
        self.0.lock().broken.push(Broken { promise, event, evidence: evidence.to_string() });
    }

    pub fn count(&self, what: impl ToString, more: usize) {
        *self.0.lock().counts.entry(what.to_string()).or_default() += more;
    }
}

pub fn check(record: &Record) -> Report {
    check_some(record, |_| true, |_| true)
}

/// Leaves out the slow checks of promises that aren't `wanted`, and decides only the verdicts of
/// events that are `in_doubt` again.
pub(crate) fn check_some(
    record: &Record,
    wanted: impl Fn(Promise) -> bool,
    in_doubt: impl Fn(usize) -> bool + Sync,
) -> Report {
    use Promise::{Audit, Cut, Exact, Gate, NoPhantom, NoneMissed, Tables, Unknown, Witness};
    let findings = Findings::default();
    for (index, event) in record.iter() {
        match event {
            Event::Trouble(text) => findings.fail(Promise::OnlyTime, index, text),
            Event::Hurt(fault, _) => findings.count(format!("fault: {fault}"), 1),
            Event::Moved(_) => findings.count("fault: shards moved", 1),
            Event::Wanting(all) => {
                all.iter().for_each(|what| findings.count(format!("went on for: {what}"), 1));
            }
            Event::Relayed(what, count) => findings.count(format!("relayed: {what}"), *count),
            _ => {}
        }
    }
    crate::calls::check(record, &findings);
    if wanted(Promise::Owed) {
        owed::check(record, &findings);
    }
    let record = &*as_settled(record);
    if (record.has_load() || !record.has_scenes())
        && let Some(history) = History::read(record, &findings)
    {
        let any = |promises: &[Promise]| promises.iter().any(|&promise| wanted(promise));
        answers::check(&history, &findings);
        order::check(&history, &findings);
        keys::check(&history, &findings);
        copies::check(&history, &findings);
        blind::check(&history, &findings);
        if wanted(Promise::Search) {
            searches::check(&history, &findings);
        }
        reads::check_watches(&history, &findings);
        if any(&[Cut, Tables, Audit, Promise::Faults]) {
            reads::check_questions(&history, &findings);
        }
        if wanted(Promise::Lives) {
            lives::check(&history, &findings);
        }
        if any(&[Exact, Witness, Gate, Unknown]) {
            verdicts::check(&history, &findings, in_doubt);
        }
        if any(&[NoPhantom, NoneMissed, Promise::Suspicion]) {
            time::check(&history, &findings);
        }
    }
    let mut report = findings.0.into_inner();
    report.broken.sort_by_key(|it| (it.promise, it.event));
    report
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(f, "{count:>8} {what}")?;
        }
        for all in self.broken.chunk_by(|a, b| a.promise == b.promise) {
            writeln!(f, "BROKEN {:?}, {} times", all[0].promise, all.len())?;
            for Broken { event, evidence, .. } in all.iter().take(4) {
                writeln!(f, "  line {} of the record: {evidence:.1500}", event + 1)?;
            }
        }
        if self.broken.is_empty() { writeln!(f, "Every promise held.") } else { Ok(()) }
    }
}

pub(crate) fn show(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("it was JSON before")
}
