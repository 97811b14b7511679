//! Searches of the history, against the history that `watch` gives.

use super::answers::gist;
use super::history::History;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, Mode, Search, Way};
use hopcheck_model::{Name, Notice, Outcome, Position, Prefix, Verdict};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// A line of a request.
type Line = (Id, usize);

pub fn check(history: &History, findings: &Findings) {
    history.record.events.par_iter().enumerate().for_each(|(index, (_, event))| {
        let Event::Replied(id, lines) = event else { return };
        let request = history.record.request(*id);
        if request.way == Way::Search {
            let search = serde_json::from_str(&request.lines[0]).expect("it is a search");
            findings.count("questions: Search", 1);
            findings.count("changes found by a search", lines.len());
            if let Err(problem) = compare(history, *id, &search, lines) {
                findings.fail(Promise::Search, index, format!("{problem}, for {search:?}"));
            }
        }
    });
}

/// `asked` is the search's own event.
fn compare(history: &History, asked: Id, search: &Search, lines: &[String]) -> Result<(), String> {
    let mut due = if search.turned_down { turned_down(history) } else { recorded(history, search) };
    due.retain(|&line, _| is_picked(search, &sent(history, line)));
    let (mut latest, mut found, mut told) = (Position(u64::MAX), BTreeMap::new(), BTreeMap::new());
    for text in lines {
        let mut value: Value = text.parse().map_err(|_| format!("{text} isn't JSON"))?;
        let fields = value.as_object_mut().ok_or("a line is no object")?;
        let [ops, late, others] = ["ops", "late_findings", "notices"].map(|it| fields.remove(it));
        let standing = fields.remove("standing");
        for field in ["time", "sender", "turned_down", "edits", "sets_intents"] {
            fields.remove(field);
        }
        let verdict: Verdict =
            serde_json::from_value(value.clone()).map_err(|it| format!("{it}: {text}"))?;
        // Edits and intents belong to no switch.
        let Ok(line) = serde_json::from_value::<Line>(value["meta"].take()) else { continue };
        let count = |ops: &Value| ops.as_array().map_or(0, Vec::len);
        if count(&ops.unwrap_or_default()) != count(&sent(history, line)["ops"]) {
            return Err(format!("{text} has other operations"));
        }
        if !search.turned_down
            && std::mem::replace(&mut latest, verdict.position.unwrap_or_default()) < latest
        {
            return Err(format!("{text} is out of order"));
        }
        let list = |it: Option<Value>| it.and_then(|it| it.as_array().cloned()).unwrap_or_default();
        let (late, others) = (list(late), list(others));
        let is_clear = verdict.result == Outcome::Safe
            && !verdict.unchecked
            && late.is_empty()
            && !others.iter().any(|it| it["unchecked"] == true || it["expired"] == true);
        if is_clear != (standing == Some(json!("safe"))) {
            return Err(format!("{text} has the wrong standing"));
        }
        told.insert(line, [(true, late), (false, others)]);
        if found.insert(line, verdict).is_some() && !search.turned_down {
            return Err(format!("{text} is listed twice"));
        }
    }
    // Notices that stand before a position that was known before the search began can't be missing.
    let known = search.positions.map_or(Position(0), |it| it.1);
    let mut unwanted = Vec::new();
    for (line, verdict) in &due {
        let all = if search.turned_down { Vec::new() } else { notices_of(history, verdict) };
        let is_wanted = match told.get(line) {
            Some(told) => has_result(search, verdict, &shown_among(&all, told, known)?),
            // It may have been searched for when only some of the later ones had come.
            None => (all.iter().filter(|it| it.position < known).count()..=all.len())
                .all(|count| has_result(search, verdict, &all[..count])),
        };
        unwanted.extend((!is_wanted).then_some(*line));
    }
    unwanted.iter().for_each(|line| _ = due.remove(line));
    if let Some((_, extra)) = found.iter().find(|(line, _)| !due.contains_key(line)) {
        return Err(format!("{} doesn't belong", show(extra)));
    }
    // A change shows as `deadline` or `owed`, or is left out as owed, only if nobody had its verdict when the
    // search began.
    let admits_debts =
        lines.iter().any(|it| it.parse::<Value>().is_ok_and(|it| it["owed"].is_u64()));
    let agrees = |line, due: &Verdict| match found.get(line) {
        Some(it) => gist(it) == gist(due) || !it.is_final() && !was_given(history, asked, due),
        None => admits_debts && due.settles && !was_given(history, asked, due),
    };
    match due.iter().find(|(line, verdict)| !agrees(line, verdict)) {
        Some((line, verdict)) => {
            Err(format!("{} in place of {}", show(&found.get(line)), show(verdict)))
        }
        None => Ok(()),
    }
}

/// A change is `safe` only while nothing is said against it.
fn has_result(search: &Search, verdict: &Verdict, notices: &[&Notice]) -> bool {
    let is_late = notices.iter().any(|it| it.late);
    let is_unchecked = verdict.unchecked || notices.iter().any(|it| it.unchecked || it.expired);
    match search.result {
        None => true,
        Some(Outcome::Safe) => verdict.result == Outcome::Safe && !is_late && !is_unchecked,
        Some(Outcome::Unsafe) => verdict.result == Outcome::Unsafe || is_late,
        Some(wanted) => verdict.result == wanted || is_unchecked,
    }
}

/// The notices that a found line has. Its late findings, and its others, must be the first of their sort.
fn shown_among<'a>(
    all: &[&'a Notice],
    told: &[(bool, Vec<Value>); 2],
    known: Position,
) -> Result<Vec<&'a Notice>, String> {
    let mut shown = Vec::new();
    for (is_late, told) in told {
        let own = Vec::from_iter(all.iter().copied().filter(|it| it.late == *is_late));
        let gist = |it: &Notice| {
            (it.position, json!(it.violations), it.withdrawn.clone(), it.expired, it.unchecked)
        };
        let read = |it: &Value| serde_json::from_value(it.clone()).ok().as_ref().map(gist);
        let is_first =
            own.iter().take(told.len()).map(|it| Some(gist(it))).eq(told.iter().map(read));
        if !is_first || told.len() < own.iter().filter(|it| it.position < known).count() {
            return Err(format!("a change with the notices {} has {}", show(&own), show(told)));
        }
        shown.extend(&own[..told.len()]);
    }
    Ok(shown)
}

fn notices_of<'a>(history: &History<'a>, verdict: &Verdict) -> Vec<&'a Notice> {
    let entry = |switch: &Name, seq| history.changes.get(&(switch.clone(), seq)).map(|it| it.0);
    let own = verdict.switch.as_ref().zip(verdict.seq).and_then(|(switch, seq)| entry(switch, seq));
    let all = history.notices.iter().map(|it| it.1);
    let counts_it = |notice: &Notice| {
        let has_it =
            |&[first, last]: &[Position; 2]| (Some(first)..=Some(last)).contains(&verdict.position);
        notice.other_positions.iter().any(has_it)
    };
    all.filter(|it| own.is_some() && (entry(&it.switch, it.seq) == own || counts_it(it))).collect()
}

fn was_given(history: &History, before: Id, due: &Verdict) -> bool {
    history.record.events[..before].iter().any(|(_, event)| match event {
        Event::Answered(_, _, it) | Event::Saw(_, it) if it.settles => false,
        Event::Answered(_, _, it) | Event::Saw(_, it) | Event::Settled(_, it) => {
            it.is_final()
                && it.recorded != Some(false)
                && gist(it) == gist(due)
                && it.position == due.position
        }
        _ => false,
    })
}

fn sent(history: &History, (id, index): Line) -> Value {
    let line = history.record.find_request(id).and_then(|it| it.lines.get(index));
    line.and_then(|line| line.parse().ok()).unwrap_or_default()
}

fn recorded<'a>(history: &History<'a>, search: &Search) -> BTreeMap<Line, &'a Verdict> {
    let (from, until) = search.positions.unwrap_or((Position(0), Position(u64::MAX)));
    let entries = history.entries.iter().filter(|it| (from..=until).contains(&it.position));
    let lines = entries.flat_map(|entry| {
        entry.verdicts.iter().enumerate().map(|(index, it)| ((entry.request, index), it.1))
    });
    lines.filter(|(_, verdict)| verdict.switch.is_some()).collect()
}

fn turned_down<'a>(history: &History<'a>) -> BTreeMap<Line, &'a Verdict> {
    let line = |(_, event): (usize, &'a Event)| match event {
        Event::Answered(id, index, verdict)
            if verdict.recorded == Some(false)
                && verdict.result != Outcome::Refused
                && history.record.request(*id).way.mode() == Some(Mode::Gated) =>
        {
            Some(((*id, *index), &**verdict))
        }
        _ => None,
    };
    history.record.iter().filter_map(line).collect()
}

/// By all but its result.
fn is_picked(search: &Search, change: &Value) -> bool {
    let names = |wanted: &String| {
        let wanted: Prefix = wanted.parse().expect("it is a prefix");
        let ops = change["ops"].as_array().into_iter().flatten();
        let named = ops.filter_map(|op| op["dst"].as_str().or(op["match"]["dst"].as_str()));
        named.filter_map(|it| it.parse().ok()).any(|it: Prefix| it.overlaps(wanted))
    };
    search.switch.as_ref().is_none_or(|it| change["switch"] == *it)
        && search.prefix.as_ref().is_none_or(names)
}
