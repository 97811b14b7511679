//! Watches, cuts, tables and audits, against the history.

use super::answers::gist;
use super::history::{History, Seqs};
use super::order::acknowledged_before;
use super::verdicts::has_seqs;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, Way};
use hopcheck_model::{
    Change, Fault, Kind, Name, Position, Scope, Seq, SwitchId, Tables, Verdict, json,
};
use hopcheck_oracle::{Finding, Oracle, Site};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// A watch gives exactly the history's verdicts from its start on, and no notice that is later lost.
pub fn check_watches(history: &History, findings: &Findings) {
    let all: Vec<&Verdict> =
        history.entries.iter().flat_map(|it| &it.verdicts).map(|it| it.1).collect();
    let first_from = |position| all.partition_point(|it| it.position < Some(position));
    let identity = |it: &Verdict| (it.switch.clone(), it.seq, gist(it));
    let notices: BTreeSet<String> = history.notices.iter().map(|(_, it)| show(it)).collect();
    let mut next: BTreeMap<Id, usize> = BTreeMap::new();
    for (index, event) in history.record.iter() {
        let (Event::Saw(id, _) | Event::Noticed(id, _) | Event::Replied(id, _)) = event else {
            continue;
        };
        let Way::Watch { from, until } = history.record.request(*id).way else { continue };
        let next = next.entry(*id).or_insert_with(|| first_from(from));
        match event {
            Event::Saw(_, verdict) => {
                findings.count("verdicts watched", 1);
                let due = all.get(*next);
                if due.is_none_or(|due| identity(due) != identity(verdict)) {
                    let problem = format!("{} in place of {}", show(verdict), show(&due));
                    findings.fail(Promise::Watch, index, problem);
                }
                *next += 1;
            }
            Event::Noticed(_, notice) if !notices.contains(&show(notice)) => {
                findings.fail(Promise::Watch, index, format!("{} is lost", show(notice)));
            }
            Event::Replied(..) if until.is_none_or(|it| *next != first_from(it.next())) => {
                findings.fail(Promise::Watch, index, "the watch ended in the wrong place");
            }
            _ => {}
        }
    }
}

pub fn check_questions(history: &History, findings: &Findings) {
    let known = acknowledged_before(history);
    history.record.events.par_iter().enumerate().for_each(|(index, (_, event))| {
        let (promise, outcome) = match event {
            Event::Audited(id, faults) => {
                (Promise::Audit, audit(history, known[*id], index, faults, |_| true))
            }
            Event::Replied(id, lines) => match history.record.request(*id).way {
                Way::Cut(position) => (Promise::Cut, cut(history, position, &lines.concat())),
                Way::Tables(position) => (Promise::Tables, tables(history, position, lines)),
                Way::Intents => (Promise::Audit, broken_intents(history, *id, index, lines)),
                Way::Faults => (Promise::Faults, open_faults(history, known[*id], index, lines)),
                _ => return,
            },
            _ => return,
        };
        findings.count(format!("questions: {promise:?}"), 1);
        outcome.unwrap_or_else(|problem| findings.fail(promise, index, problem));
    });
}

fn cut(history: &History, position: Position, text: &str) -> Result<(), String> {
    #[derive(serde::Deserialize)]
    struct Cut {
        position: Position,
        seqs: Seqs,
    }
    let mut cut: Cut = serde_json::from_str(text).map_err(|error| error.to_string())?;
    cut.seqs.retain(|_, seq| *seq != Seq(0));
    let (_, seqs) = history.after(history.count_through(position));
    match cut.position == position && cut.seqs == seqs {
        true => Ok(()),
        false => Err(format!("{text} in place of {seqs:?} at {position}")),
    }
}

fn tables(history: &History, position: Position, lines: &[String]) -> Result<(), String> {
    fn apply(all: &mut BTreeMap<SwitchId, Tables>, change: &Change) {
        let tables = all.entry(change.switch).or_default();
        change.ops.iter().for_each(|op| tables.apply(op));
    }
    let (mut given, mut due) = (BTreeMap::new(), BTreeMap::new());
    for line in lines {
        let line = json::parse_base_line(&history.network, line.as_bytes());
        apply(&mut given, &line.map_err(|error| error.to_string())?);
    }
    history.base_lines().for_each(|line| apply(&mut due, &line));
    let entries = &history.entries[..history.count_through(position)];
    entries.iter().flat_map(|it| &it.step.changes).for_each(|change| apply(&mut due, change));
    match due.iter().find(|(switch, tables)| given.get(switch) != Some(tables)) {
        Some((switch, _)) => {
            Err(format!("{} has other tables at {position}", history.network.switch_name(*switch)))
        }
        None => Ok(()),
    }
}

/// The lines of a list of faults that an audit has too, and the others.
pub fn split_off_beyond_audit(lines: &[String]) -> (Vec<String>, Vec<String>) {
    let is_beyond =
        |it: &String| it.parse::<serde_json::Value>().is_ok_and(|it| it["beyond_audit"] == true);
    lines.iter().cloned().partition(|it| !is_beyond(it))
}

/// Such a fault's header has findings of its kind on some cut in the call's time, delivered or not.
fn stood_in_time(history: &History, earliest: Position, event: usize, fault: &Fault) -> bool {
    let first = history.count_through(earliest);
    let (mut oracle, mut seqs) = history.after(first);
    let mut later = history.entries[first..].iter().take_while(|entry| entry.request < event);
    let Some(header) = fault.witness.header.resolve(&history.network) else { return false };
    while oracle.all_findings_of(&header).iter().all(|it| it.kind != fault.witness.kind) {
        let Some(entry) = later.next() else { return false };
        history.advance(&mut oracle, &mut seqs, &entry.step);
    }
    true
}

/// They are an audit, and the change that opened each is one of the history's, and left such a fault.
/// Any others say that they are beyond an audit, and stand.
fn open_faults(
    history: &History,
    earliest: Position,
    event: usize,
    lines: &[String],
) -> Result<(), String> {
    #[derive(serde::Deserialize)]
    struct Open {
        kind: Kind,
        opened: Opened,
    }
    #[derive(serde::Deserialize)]
    struct Opened {
        position: Position,
        switch: Option<Name>,
        seq: Option<Seq>,
        #[serde(default)]
        or_before: bool,
    }
    let (lines, others) = &split_off_beyond_audit(lines);
    let others: Vec<Fault> = parse_all(others)?;
    if let Some(false_one) = others.iter().find(|it| !stood_in_time(history, earliest, event, it)) {
        return Err(format!("from position {earliest} on, {} didn't stand", show(false_one)));
    }
    let mut blamed = BTreeSet::new();
    for Open { kind, opened: Opened { position, switch, seq, or_before } } in parse_all(lines)? {
        let entry = |key| history.changes.get(&key).map(|&(entry, _)| &history.entries[entry]);
        if switch.zip(seq).is_some_and(|key| entry(key).is_none_or(|it| it.position != position)) {
            return Err(format!("position {position} has another change: {lines:?}"));
        }
        if !or_before && blamed.insert((position, kind)) {
            let (oracle, _) = history.after(history.count_through(position));
            if oracle.standing(&Scope::everything(), |it| it.kind == kind).is_empty() {
                return Err(format!("no {kind} stood at position {position}: {lines:?}"));
            }
        }
    }
    audit(history, earliest, event, &parse_all(lines)?, |_| true)
}

pub fn parse_all<T: serde::de::DeserializeOwned>(lines: &[String]) -> Result<Vec<T>, String> {
    lines
        .iter()
        .map(|line| serde_json::from_str(line).map_err(|it| format!("{it}: {line}")))
        .collect()
}

/// Declaring intents prints those that are already broken.
fn broken_intents(history: &History, id: Id, event: usize, lines: &[String]) -> Result<(), String> {
    let entry = history.entries.iter().find(|entry| entry.request == id).ok_or("it has no step")?;
    audit(history, entry.position, event, &parse_all(lines)?, |kind| kind == Kind::Intent)
}

/// An audit names no position, so it must be true of some cut that has all that was acknowledged
/// when it was asked for, and nothing that was sent after it came.
fn audit(
    history: &History,
    earliest: Position,
    event: usize,
    faults: &[Fault],
    counts: fn(Kind) -> bool,
) -> Result<(), String> {
    let first = history.count_through(earliest);
    let (mut oracle, mut seqs) = history.after(first);
    let mut later = history.entries[first..].iter().take_while(|entry| entry.request < event);
    let mut problem = "its hops have the seqs of no cut in its time".to_owned();
    loop {
        if faults.iter().all(|fault| has_seqs(&fault.witness, &seqs).is_ok()) {
            match is_audit_of(&oracle, faults, counts) {
                Ok(()) => return Ok(()),
                Err(why) => problem = why,
            }
        }
        let Some(entry) = later.next() else {
            return Err(format!("from position {earliest} on, {problem}: {}", show(&faults)));
        };
        history.advance(&mut oracle, &mut seqs, &entry.step);
    }
}

fn is_audit_of(oracle: &Oracle, faults: &[Fault], counts: fn(Kind) -> bool) -> Result<(), String> {
    for fault in faults {
        oracle.confirm_standing(&fault.witness).map_err(|error| error.to_string())?;
    }
    let standing = oracle.standing(&Scope::everything(), |finding| counts(finding.kind));
    let due: BTreeSet<_> = standing.keys().map(|it| (it.kind, it.intent.as_ref())).collect();
    if due != faults.iter().map(|fault| fault.witness.topic()).collect() {
        return Err(format!("what stands is {due:?}"));
    }
    let has_line = |place| faults.iter().any(|fault| places_of(fault).contains(&place));
    match standing.keys().filter_map(|it| place_of(oracle, it)).find(|&it| !has_line(it)) {
        Some((kind, switch)) => Err(format!("no line has the {kind} at {switch}")),
        None => Ok(()),
    }
}

/// The switch that is on the loop, or loses the packet.
pub fn place_of<'a>(oracle: &'a Oracle, finding: &Finding) -> Option<(Kind, &'a str)> {
    match (finding.kind, &finding.site) {
        (Kind::Loop, Site::Step(switch, _)) | (Kind::BlackHole, Site::Switch(switch)) => {
            Some((finding.kind, oracle.network().switch_name(*switch).as_str()))
        }
        _ => None,
    }
}

/// The switches that its cause names. A witness shows only one cycle of a loop.
pub fn places_of(fault: &Fault) -> Vec<(Kind, &str)> {
    let switches: Vec<&str> = match fault.witness.kind {
        Kind::Loop => fault.cause.trim_start_matches("packets go round ").split(", ").collect(),
        Kind::BlackHole => fault.cause.split(' ').take(1).collect(),
        _ => Vec::new(),
    };
    switches.into_iter().map(|switch| (fault.witness.kind, switch)).collect()
}
