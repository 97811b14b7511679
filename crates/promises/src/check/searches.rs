//! Searches of the history, against the history that `watch` gives.

use super::answers::gist;
use super::history::History;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, Mode, Search, Way};
use hopcheck_model::{Outcome, Position, Prefix, Verdict};
use rayon::prelude::*;
use serde_json::Value;
use std::collections::BTreeMap;

/// A search waits this long for verdicts to be stored.
const STORING_MS: u64 = 2000;

/// A line of a request.
type Line = (Id, usize);

pub fn check(history: &History, findings: &Findings) {
    history.record.events.par_iter().enumerate().for_each(|(index, (ms, event))| {
        let Event::Replied(id, lines) = event else { return };
        let request = history.record.request(*id);
        if request.way == Way::Search {
            let search = serde_json::from_str(&request.lines[0]).expect("it is a search");
            findings.count("questions: Search", 1);
            findings.count("changes found by a search", lines.len());
            let may_lack_verdicts = ms - history.record.events[*id].0 >= STORING_MS;
            if let Err(problem) = compare(history, &search, lines, may_lack_verdicts) {
                findings.fail(Promise::Search, index, format!("{problem}, for {search:?}"));
            }
        }
    });
}

fn compare(
    history: &History,
    search: &Search,
    lines: &[String],
    may_lack_verdicts: bool,
) -> Result<(), String> {
    let mut due = if search.turned_down { turned_down(history) } else { recorded(history, search) };
    due.retain(|&line, verdict| is_picked(search, &sent(history, line), verdict));
    let (mut latest, mut found) = (Position(u64::MAX), BTreeMap::new());
    for text in lines {
        let mut value: Value = text.parse().map_err(|_| format!("{text} isn't JSON"))?;
        let fields = value.as_object_mut().ok_or("a line is no object")?;
        let [ops, ..] = ["ops", "time", "sender", "turned_down", "edits", "sets_intents"]
            .map(|it| fields.remove(it));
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
        if found.insert(line, verdict).is_some() && !search.turned_down {
            return Err(format!("{text} is listed twice"));
        }
    }
    if let Some((_, extra)) = found.iter().find(|(line, _)| !due.contains_key(line)) {
        return Err(format!("{} doesn't belong", show(extra)));
    }
    // A verdict that isn't stored in time shows as `deadline`.
    let agrees = |line, due: &Verdict| match found.get(line) {
        Some(it) => gist(it) == gist(due) || may_lack_verdicts && !it.is_final(),
        None => false,
    };
    match due.iter().find(|(line, verdict)| !agrees(line, verdict)) {
        Some((line, verdict)) => {
            Err(format!("{} in place of {}", show(&found.get(line)), show(verdict)))
        }
        None => Ok(()),
    }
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

fn is_picked(search: &Search, change: &Value, verdict: &Verdict) -> bool {
    let names = |wanted: &String| {
        let wanted: Prefix = wanted.parse().expect("it is a prefix");
        let ops = change["ops"].as_array().into_iter().flatten();
        let named = ops.filter_map(|op| op["dst"].as_str().or(op["match"]["dst"].as_str()));
        named.filter_map(|it| it.parse().ok()).any(|it: Prefix| it.overlaps(wanted))
    };
    search.switch.as_ref().is_none_or(|it| change["switch"] == *it)
        && search.result.is_none_or(|it| it == verdict.result)
        && search.prefix.as_ref().is_none_or(names)
}
