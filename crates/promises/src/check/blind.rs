//! The cluster claims nothing about what it can't know.

use super::history::History;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, Way};
use crate::world::Switch;
use hopcheck_model::{Outcome, Position};

pub fn check(history: &History, findings: &Findings) {
    before_the_base(history, findings);
    through_blind_spots(history, findings);
    of_old_reports(history, findings);
}

fn before_the_base(history: &History, findings: &Findings) {
    for (index, event) in history.record.iter().take(history.record.loaded().0) {
        match event {
            Event::Sent(_) | Event::Rejected(_) => {}
            Event::Answered(_, _, verdict) if verdict.result == Outcome::Refused => {}
            _ => findings.fail(Promise::Base, index, show(event)),
        }
    }
}

/// A time in which the cluster lacked a change of `far`.
struct Spell<'a> {
    cause: &'a str,
    /// The event that began it.
    since: usize,
    /// Where the missing change was recorded in the end, and the request that brought it.
    mended_at: Position,
    mended_by: Id,
    /// The next request to trust `far`.
    trusted_by: Id,
}

fn spells<'a>(history: &History<'a>) -> Vec<Spell<'a>> {
    let (record, far) = (history.record, Switch::Far.name());
    let spell = |(since, event): (usize, &'a Event)| {
        let Event::Blind(seq, cause) = event else { return None };
        let mended = history.changes.get(&(far.as_str().into(), *seq));
        let mended_at = mended.map_or(Position(u64::MAX), |it| history.entries[it.0].position);
        let next = |is_it: &dyn Fn(Way, &str) -> bool| {
            let mut later =
                (since..record.events.len()).filter_map(|id| Some((id, record.find_request(id)?)));
            later.find(|(_, it)| is_it(it.way, &it.client)).map_or(Id::MAX, |it| it.0)
        };
        let mended_by = next(&|way, client| client == "blind" && way != Way::Trust);
        Some(Spell {
            cause,
            since,
            mended_at,
            mended_by,
            trusted_by: next(&|way, _| way == Way::Trust),
        })
    };
    record.iter().filter_map(spell).collect()
}

/// What is asked of `near` during a spell is unknown, or is judged with the missing change, or was
/// answered after `far` was to be trusted. Any list says that it is incomplete.
fn through_blind_spots(history: &History, findings: &Findings) {
    let (record, spells) = (history.record, spells(history));
    let mut names_far = Vec::new();
    for (index, event) in record.iter() {
        let (Event::Answered(id, ..)
        | Event::Audited(id, _)
        | Event::Replied(id, _)
        | Event::Incomplete(id, _)) = event
        else {
            continue;
        };
        let spell = spells.iter().rfind(|it| it.since < *id);
        let Some(spell) = spell.filter(|it| index < it.trusted_by) else { continue };
        let request = record.request(*id);
        let holds = match event {
            Event::Incomplete(_, line) => {
                names_far.extend(line.contains("\"far\"").then_some(*id));
                continue;
            }
            Event::Answered(_, _, verdict) if request.client == "near" => {
                let has_change = verdict.position >= Some(spell.mended_at);
                if has_change && *id > spell.mended_by {
                    continue;
                }
                has_change || verdict.result == Outcome::Unknown && verdict.recorded == Some(false)
            }
            _ if matches!(request.way, Way::Audit | Way::Faults) && index < spell.mended_by => {
                names_far.contains(id)
            }
            _ => continue,
        };
        findings.count(format!("questions in a blind spot: {}", spell.cause), 1);
        if !holds {
            let (cause, line) = (spell.cause, spell.since + 1);
            findings.fail(
                Promise::Blind,
                index,
                format!("far is blind ({cause}) since line {line}: {}", show(event)),
            );
        }
    }
}

/// Only the reports of `tardy` are older than the rewind window.
fn of_old_reports(history: &History, findings: &Findings) {
    let tardy = Switch::Tardy.name();
    for (index, event) in history.record.iter() {
        let (Event::Answered(_, _, verdict) | Event::Saw(_, verdict)) = event else { continue };
        let is_old = verdict.switch.as_deref() == Some(&tardy);
        findings.count("verdicts of reports that are too old", usize::from(is_old));
        if verdict.unchecked != is_old {
            findings.fail(Promise::Unchecked, index, show(verdict));
        }
    }
}
