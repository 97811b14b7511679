//! Shows that each check can fail, by telling it one lie at a time.

use crate::check::{as_settled, check_some};
use crate::record::{Event, LateCopy, Mode, Request, Way};
use crate::{Promise, Record};
use hopcheck_model::{Kind, Notice, Outcome, Position, Seq, Verdict};
use rayon::prelude::*;
use serde_json::{Value, json};

/// `None` if the record has nothing to tell this lie about. What a lie needs of a load is in `wants`.
pub(crate) type Lie = fn(&mut Record) -> Option<()>;

/// Each lie, the promise that it breaks, and whether the check said so. `record` must be sound.
pub fn tamper(record: &Record) -> Vec<(&'static str, Promise, bool)> {
    let first_scene = record.iter().position(|(_, it)| matches!(it, Event::Scene(_)));
    let (load, scenes) = record.events.split_at(first_scene.unwrap_or(record.events.len()));
    let [load, scenes] = [load, scenes].map(|events| Record { events: events.to_vec() });
    let settled = as_settled(&load).into_owned();
    let parts = [(settled, LIES), (load, OWED_LIES), (scenes, crate::calls::LIES)];
    let parts = parts.into_iter().filter(|(part, _)| part.has_load() || part.has_scenes());
    parts.flat_map(|(part, lies)| tell(&part, lies)).collect()
}

fn tell(
    record: &Record,
    lies: &[(&'static str, Promise, Lie)],
) -> Vec<(&'static str, Promise, bool)> {
    let try_lie = |&(text, promise, lie): &(&'static str, Promise, Lie)| {
        let mut altered = record.clone();
        let is_caught = lie(&mut altered).is_some() && {
            let differs = |event: usize| altered.events.get(event) != record.events.get(event);
            let report = check_some(&altered, |it| it == promise, differs);
            report.broken.iter().any(|it| it.promise == promise)
        };
        (text, promise, is_caught)
    };
    lies.par_iter().map(try_lie).collect()
}

const OWED_LIES: &[(&str, Promise, Lie)] = &[
    ("a client's owed verdict is never settled", Promise::Owed, |record| {
        settling(record, is_orderly).map(|it| *it = nothing())
    }),
    ("a verdict stays owed in the history", Promise::Owed, |record| {
        settling(record, is_history).map(|it| *it = nothing())
    }),
    ("a live watch misses a settling line", Promise::Owed, |record| {
        settling(record, |it| it.client == "follower").map(|it| *it = nothing())
    }),
    ("a settling line names another cut", Promise::Owed, |record| {
        let Event::Settled(_, it) = settling(record, is_history)? else { return None };
        it.position.as_mut().map(|it| it.0 += 1_000_000)
    }),
    ("a client's settling line differs from the history's", Promise::Repeat, |record| {
        let Event::Settled(_, it) = settling(record, is_orderly)? else { return None };
        it.expected ^= true;
        Some(())
    }),
    ("the gate passes a change that is owed", Promise::Owed, |record| {
        let owe = |it: &mut Verdict| {
            (it.result, it.reason) = (Outcome::Unknown, Some("owed".into()));
            it.recorded.take().map(drop)
        };
        alter(record, |it| it.client == "gate4", owe)
    }),
];

/// The first line that settles a verdict for the chosen requests.
fn settling(record: &mut Record, chosen: fn(&Request) -> bool) -> Option<&mut Event> {
    let is_own = |it: &Event| matches!(it, Event::Settled(id, _) if chosen(record.request(*id)));
    let index = record.iter().position(|(_, it)| is_own(it))?;
    Some(&mut record.events[index].1)
}

const LIES: &[(&str, Promise, Lie)] = &[
    ("an acknowledged change is gone", Promise::Durable, lose_a_change),
    ("the history has a gap", Promise::SwitchOrder, |record| {
        let seq = before_a_plain_change(record)?;
        erase_from_history(record, |it| {
            (it.switch.as_deref(), it.seq) == (Some("spine0"), Some(seq))
        })
    }),
    ("a watch saw what the history lacks", Promise::Watch, lose_a_watched_change),
    ("the history has a change that nobody sent", Promise::NothingElse, |record| {
        let is_single = |it: &&mut Verdict| it.switch.as_deref() == Some("spine0");
        history(record).find(is_single)?.meta.take().map(drop)
    }),
    ("a dry run misses an acknowledged change", Promise::Counts, |record| {
        alter(record, |it| it.client == "dry", |it| it.position.replace(Position(0)).map(drop))
    }),
    ("an unsafe change is called safe", Promise::Exact, |record| {
        alter(record, is_history, |it| it.violations.pop().map(|_| make_safe(it)))
    }),
    ("an unsafe change is called expected", Promise::Exact, |record| {
        alter(record, is_orderly, |it| (!it.violations.is_empty()).then(|| it.expected ^= true))
    }),
    ("a withdrawn waiver still applies", Promise::Exact, revive_a_waiver),
    ("a safe dry run is called unsafe", Promise::Exact, |record| {
        let accuse = |it: &mut Verdict| is_safe(it).then(|| it.result = Outcome::Unsafe);
        alter(record, |it| it.client == "dry", accuse)
    }),
    ("a witness takes a wrong turn", Promise::Witness, |record| {
        let turn = |it: &mut Verdict| {
            let out = &mut it.violations.first_mut()?.paths[0].hops[0].out;
            *out = Some(if out.as_deref() == Some("l9") { "l8" } else { "l9" }.into());
            Some(())
        };
        alter(record, is_orderly, turn)
    }),
    ("a witness is of another cut", Promise::Witness, |record| {
        let age =
            |it: &mut Verdict| it.violations.first_mut().map(|it| it.paths[0].hops[0].seq.0 += 1);
        alter(record, is_orderly, age)
    }),
    ("a change comes before its `after`", Promise::After, |record| {
        alter_request(record, "hurried", |line| line["after"] = json!({"leaf0": 1_000_000}))
    }),
    ("a client gets two verdicts in the wrong order", Promise::ClientOrder, |record| {
        let is_recorded = |event: &Event| match event {
            Event::Answered(id, _, it) => record.request(*id).client == "gate2" && !it.leaves_gap(),
            _ => false,
        };
        let answers: Vec<usize> =
            record.iter().filter(|(_, it)| is_recorded(it)).map(|it| it.0).collect();
        record.events.swap(*answers.first()?, *answers.get(1)?);
        Some(())
    }),
    ("a repeat gets another result", Promise::Repeat, |record| {
        let accuse = |it: &mut Verdict| is_safe(it).then(|| it.result = Outcome::Unsafe);
        alter(record, |it| it.client == "repeater", accuse)
    }),
    ("a good change is refused", Promise::Refusal, |record| {
        alter(record, is_orderly, |it| is_safe(it).then(|| it.result = Outcome::Refused))
    }),
    ("a gated refusal names a cut", Promise::Refusal, |record| {
        let is_gated = |it: &Request| it.client == "early" && it.way.mode() == Some(Mode::Gated);
        verdicts(record, is_gated).next().map(|it| it.position = Some(Position(1)))
    }),
    ("a refused change is in the history", Promise::Unrecorded, |record| {
        alter(
            record,
            |it| it.client == "gate3",
            |it| (it.recorded == Some(true)).then(|| it.result = Outcome::Refused),
        )
    }),
    ("a change is refused as undone before it is", Promise::Unrecorded, |record| {
        let mut undone = std::collections::BTreeSet::new();
        for (_, event) in record.events.iter_mut().rev() {
            match event {
                Event::Retried(id, _, it) if it.result == Outcome::Refused => {
                    undone.insert(*id);
                }
                Event::Answered(id, _, it) if undone.contains(id) => it.result = Outcome::Refused,
                _ => {}
            }
        }
        (!undone.is_empty()).then_some(())
    }),
    ("a change of a flood is refused", Promise::Refusal, |record| {
        alter(record, is_of_a_flood, |it| is_safe(it).then(|| it.result = Outcome::Refused))
    }),
    ("a repeat with other operations is accepted", Promise::Refusal, |record| {
        alter_request(record, "repeater", |line| line["ops"] = json!([{"op": "clear"}]))
    }),
    ("a change is `unknown` for no reason", Promise::Unknown, |record| {
        let doubt = |it: &mut Verdict| {
            is_safe(it).then(|| (it.result, it.reason) = (Outcome::Unknown, Some("stale".into())))
        };
        alter(record, is_orderly, doubt)
    }),
    ("the gate records unsafe changes", Promise::Gate, |record| {
        let way = Way::Changes { mode: Mode::Gated, atomic: false, deadline: false };
        requests_of(record, "orderly").for_each(|request| request.way = way);
        Some(())
    }),
    ("a change that the gate turned down is recorded", Promise::Gate, |record| {
        let deny =
            |it: &mut Verdict| (it.recorded == Some(true)).then(|| it.recorded = Some(false));
        alter(record, |it| it.client == "gate3", deny)
    }),
    ("a part of an atomic step is missing", Promise::Atomic, |record| {
        let is_second = |it: &Verdict| {
            it.switch.as_deref() == Some("leaf6")
                && it.meta.as_ref().is_some_and(|it| it.json().ends_with(",1]"))
        };
        erase_from_history(record, is_second)
    }),
    ("a retry under a key gets another seq", Promise::Key, |record| {
        record.events.iter_mut().find_map(|(_, event)| match event {
            Event::Retried(_, _, it) => it.seq.as_mut().map(|seq| seq.0 += 1),
            _ => None,
        })
    }),
    ("a turned-down change's retry gets a later cut", Promise::Retry, |record| {
        record.events.iter_mut().find_map(|(_, event)| match event {
            Event::Retried(_, _, it) if it.leaves_gap() => it.position.as_mut().map(|at| at.0 += 1),
            _ => None,
        })
    }),
    ("a turned-down change passes when it is retried", Promise::Key, |record| {
        record.events.iter_mut().find_map(|(_, event)| match event {
            Event::Retried(_, _, it) if it.position.is_some() => {
                it.leaves_gap().then(|| it.recorded = Some(true))
            }
            _ => None,
        })
    }),
    ("a change that was undone passes when it is retried", Promise::Key, |record| {
        let mut first = std::collections::BTreeMap::new();
        let mut count = 0;
        for (_, event) in &mut record.events {
            match event {
                Event::Answered(id, line, it) => _ = first.insert((*id, *line), it.clone()),
                Event::Retried(id, line, it) if it.result == Outcome::Refused => {
                    it.clone_from(&first[&(*id, *line)]);
                    count += 1;
                }
                _ => {}
            }
        }
        (count > 0).then_some(())
    }),
    ("a retry under a key is recorded again", Promise::Key, |record| {
        let mut lines = history(record).filter(|it| it.switch.as_deref() == Some("leaf8"));
        let meta = lines.next()?.meta.clone();
        lines.for_each(|it| it.meta.clone_from(&meta));
        Some(())
    }),
    ("the gate gives a seq that isn't the next", Promise::Key, |record| {
        let last = history(record).filter(|it| it.switch.as_deref() == Some("leaf9")).last()?;
        last.seq.as_mut().map(|seq| seq.0 += 1)
    }),
    ("an edit's late copy gets a new position", Promise::LateCopy, |record| {
        let copy = copies(record).find(|it| it.switch.is_none() && !it.leaves_gap())?;
        copy.position.as_mut().map(|at| at.0 += 1)
    }),
    ("an atomic step that is sent again gets a new position", Promise::LateCopy, |record| {
        let copy = copies(record).find(|it| it.switch.is_some() && !it.leaves_gap())?;
        copy.position.as_mut().map(|at| at.0 += 1)
    }),
    ("a turned-down atomic step's late copy passes", Promise::LateCopy, |record| {
        let is_turned_down = |it: &Verdict| it.leaves_gap() && it.position.is_some();
        let copy = copies(record).find(|it| it.switch.is_some() && is_turned_down(it))?;
        copy.recorded.replace(true).map(drop)
    }),
    ("an atomic step's copy is called undone before it is", Promise::LateCopy, |record| {
        let (index, id) = record.iter().find_map(|(index, event)| match event {
            Event::Copied(it) if is_undone_step(it) => Some((index, it.of)),
            _ => None,
        })?;
        // No later step was sent before this one's first answer.
        let first =
            record.iter().position(|it| matches!(it.1, Event::Answered(of, ..) if *of == id))?;
        record.events.swap(index, first);
        Some(())
    }),
    ("a change is safe before there is a base", Promise::Base, |record| {
        verdicts(record, |it| it.client == "early").next().map(make_safe)
    }),
    ("the gate passes a change through a blind spot", Promise::Blind, |record| {
        verdicts(record, |it| it.client == "near").for_each(make_safe);
        Some(())
    }),
    ("lists keep quiet about blind spots", Promise::Blind, |record| {
        erase(record, |it| matches!(it, Event::Incomplete(..)))
    }),
    ("a day-old report passes as checked", Promise::Unchecked, |record| {
        alter(record, |it| it.client == "tardy", |it| it.unchecked.then(|| it.unchecked = false))
    }),
    ("a timely report is called unchecked", Promise::Unchecked, |record| {
        verdicts(record, |it| it.client == "ring").next().map(|it| it.unchecked = true)
    }),
    ("a search misses a change", Promise::Search, |record| {
        let (id, _) = record.requests().rfind(|(_, it)| it.way == Way::Search)?;
        reply_to(record, id).map(|lines| lines.retain(|it| !it.contains("\"spine0\"")))
    }),
    ("a search calls a turned-down change safe", Promise::Search, |record| {
        let (id, _) = record
            .requests()
            .find(|(_, it)| it.way == Way::Search && it.lines[0].contains("true"))?;
        let line = reply_to(record, id)?.first_mut()?;
        let mut change: serde_json::Value = line.parse().ok()?;
        change["standing"] = json!("safe");
        *line = change.to_string();
        Some(())
    }),
    ("a search misses what the gate turned down", Promise::Search, |record| {
        let (id, _) = record
            .requests()
            .find(|(_, it)| it.way == Way::Search && it.lines[0].contains("true"))?;
        reply_to(record, id)?.pop().map(drop)
    }),
    ("a cut has a wrong seq", Promise::Cut, |record| {
        let (id, _) = record.requests().rfind(|(_, it)| matches!(it.way, Way::Cut(_)))?;
        reply_to(record, id).map(|lines| lines[0] = lines[0].replace("\"leaf0\":", "\"leaf0\":1"))
    }),
    ("the tables lack a switch", Promise::Tables, |record| {
        let (id, _) = record.requests().rfind(|(_, it)| matches!(it.way, Way::Tables(_)))?;
        reply_to(record, id)?.pop().map(drop)
    }),
    ("audits leave out loops", Promise::Audit, |record| {
        for (_, event) in &mut record.events {
            if let Event::Audited(_, faults) = event {
                faults.retain(|fault| fault.witness.kind != Kind::Loop);
            }
        }
        Some(())
    }),
    ("audits show one black hole for all", Promise::Audit, |record| {
        for (_, event) in &mut record.events {
            if let Event::Audited(_, faults) = event {
                faults.dedup_by(|a, b| [a.witness.kind, b.witness.kind] == [Kind::BlackHole; 2]);
            }
        }
        Some(())
    }),
    ("faults open a step before their causes", Promise::Lives, |record| {
        alter_lives(record, "opened", -1)
    }),
    ("faults open a step after their causes", Promise::Lives, |record| {
        alter_lives(record, "opened", 1)
    }),
    ("faults clear a step before they are mended", Promise::Lives, |record| {
        alter_lives(record, "cleared", -1)
    }),
    ("faults clear a step after they are mended", Promise::Lives, |record| {
        alter_lives(record, "cleared", 1)
    }),
    ("faults are unsure of an opening before which they didn't stand", Promise::Lives, |record| {
        alter_moments(
            record,
            "opened",
            |at| json!({"position": at.saturating_sub(1), "unsure": true}),
        )
    }),
    ("an idle cluster is unsure of a fault's dates", Promise::Lives, |record| {
        alter_moments(record, "cleared", |at| json!({"position": at, "unsure": true}))
    }),
    ("no fault is ever listed as open", Promise::Faults, |record| {
        let asked = record.requests().filter(|(_, it)| it.way == Way::Faults);
        for id in asked.map(|(id, _)| id).collect::<Vec<_>>() {
            reply_to(record, id).into_iter().for_each(Vec::clear);
        }
        Some(())
    }),
    ("a fault that never stood is listed as beyond an audit", Promise::Faults, |record| {
        let (id, _) = record.requests().rfind(|(_, it)| it.way == Way::Faults)?;
        let lines = reply_to(record, id)?;
        let mut fault: Value = lines.first()?.parse().ok()?;
        (fault["kind"], fault["beyond_audit"]) = (json!("inconsistent"), json!(true));
        lines.push(fault.to_string());
        Some(())
    }),
    ("a sound base is blamed for the last fault", Promise::Faults, |record| {
        let (id, _) = record.requests().rfind(|(_, it)| it.way == Way::Faults)?;
        let line = reply_to(record, id)?.first_mut()?;
        let mut fault: Value = line.parse().ok()?;
        fault["opened"] = json!({"position": 0});
        *line = fault.to_string();
        Some(())
    }),
    ("the last timed change is blamed for faults that were over", Promise::NoPhantom, |record| {
        let (id, _) = record.requests().rfind(|(_, it)| it.client == "ring")?;
        let meta = format!("[{id},0]");
        let all: Vec<_> = history(record)
            .flat_map(|it| [it.suspected.clone(), it.violations.clone()])
            .flatten()
            .collect();
        let last =
            history(record).find(|it| it.meta.as_ref().is_some_and(|it| it.json() == meta))?;
        last.violations = all.into_iter().filter(|it| it.header.vrf == "timed").collect();
        Some(())
    }),
    ("an untimed change is audited for no reason", Promise::NoPhantom, |record| {
        add_audit(record).map(|[ground, _]| ground.unchecked = false)
    }),
    ("its audit's witness takes a wrong turn", Promise::NoPhantom, |record| {
        add_audit(record).map(|[_, it]| it.violations[0].paths[0].hops[0].out = Some("none".into()))
    }),
    ("its audit is of no cut", Promise::NoPhantom, |record| {
        add_audit(record).map(|[_, it]| _ = it.seqs.insert("none".into(), Seq(1)))
    }),
    ("timed alarms are left out", Promise::NoneMissed, |record| {
        history(record).for_each(make_safe);
        erase_notices(record)
    }),
    ("suspicions never end", Promise::Suspicion, erase_notices),
    ("a change is never answered", Promise::OnlyTime, |record| {
        let (_, answer) =
            record.events.iter_mut().find(|(_, it)| matches!(it, Event::Answered(..)))?;
        *answer = nothing();
        Some(())
    }),
];

/// Takes an event's place, since requests are known by their index.
fn nothing() -> Event {
    Event::Moved(String::new())
}

fn is_history(request: &Request) -> bool {
    request.way == Way::History
}

fn is_orderly(request: &Request) -> bool {
    request.client == "orderly"
}

pub(crate) fn is_of_a_flood(request: &Request) -> bool {
    request.client == "disorderly" && request.lines[0].contains(r#""ops":[]"#)
}

pub(crate) fn is_undone_step(copy: &LateCopy) -> bool {
    copy.verdicts
        .iter()
        .any(|it| it.switch.is_some() && (it.undone || it.result == Outcome::Refused))
}

/// A `seq` of spine0 whose loss the next change shows, which a resync wouldn't.
pub(crate) fn before_a_plain_change(record: &Record) -> Option<Seq> {
    let answers =
        record.answers_to("orderly").filter(|it| it.2.switch.as_deref() == Some("spine0"));
    let mut plain = answers.filter(|it| !record.request(it.0).lines[0].contains("\"resync\""));
    plain.find_map(|(.., it)| it.seq.filter(|seq| seq.0 > 1).map(|seq| Seq(seq.0 - 1)))
}

fn is_safe(verdict: &Verdict) -> bool {
    verdict.result == Outcome::Safe
}

fn make_safe(verdict: &mut Verdict) {
    (verdict.result, verdict.violations) = (Outcome::Safe, Vec::new());
}

/// The verdicts that were given for the chosen requests.
fn verdicts(
    record: &mut Record,
    chosen: fn(&Request) -> bool,
) -> impl DoubleEndedIterator<Item = &mut Verdict> {
    let ids: Vec<usize> =
        record.requests().filter(|(_, it)| chosen(it)).map(|(id, _)| id).collect();
    record.events.iter_mut().filter_map(move |(_, event)| match event {
        Event::Answered(id, _, it) | Event::Saw(id, it) if ids.binary_search(id).is_ok() => {
            Some(&mut **it)
        }
        _ => None,
    })
}

fn history(record: &mut Record) -> impl Iterator<Item = &mut Verdict> {
    verdicts(record, is_history)
}

fn copies(record: &mut Record) -> impl Iterator<Item = &mut Verdict> {
    record.events.iter_mut().flat_map(|(_, event)| match event {
        Event::Copied(copy) => &mut copy.verdicts[..],
        _ => &mut [],
    })
}

/// Changes the last verdict of the chosen requests that `lie` can be told of.
fn alter(
    record: &mut Record,
    chosen: fn(&Request) -> bool,
    lie: fn(&mut Verdict) -> Option<()>,
) -> Option<()> {
    verdicts(record, chosen).rev().find_map(lie)
}

fn requests_of<'a>(
    record: &'a mut Record,
    client: &'a str,
) -> impl Iterator<Item = &'a mut Request> {
    record.events.iter_mut().filter_map(move |(_, event)| match event {
        Event::Sent(request) if request.client == client => Some(request),
        _ => None,
    })
}

fn alter_request(record: &mut Record, client: &str, lie: fn(&mut Value)) -> Option<()> {
    requests_of(record, client).try_for_each(|request| {
        let mut line = request.lines[0].parse().ok()?;
        lie(&mut line);
        request.lines[0] = line.to_string();
        Some(())
    })
}

fn reply_to(record: &mut Record, request: usize) -> Option<&mut Vec<String>> {
    record.events.iter_mut().find_map(|(_, event)| match event {
        Event::Replied(id, lines) if *id == request => Some(lines),
        _ => None,
    })
}

/// Moves this moment of each cleared fault by some positions.
fn alter_lives(record: &mut Record, moment: &str, by: i64) -> Option<()> {
    alter_moments(record, moment, |at| json!({"position": at.saturating_add_signed(by)}))
}

fn alter_moments(record: &mut Record, moment: &str, lie: impl Fn(u64) -> Value) -> Option<()> {
    let asked = record.requests().filter(|(_, it)| it.way == Way::ClearedFaults);
    for id in asked.map(|(id, _)| id).collect::<Vec<_>>() {
        for line in reply_to(record, id).into_iter().flatten() {
            let mut fault: Value = line.parse().ok()?;
            fault[moment] = lie(fault[moment]["position"].as_u64()?);
            *line = fault.to_string();
        }
    }
    Some(())
}

/// The unsafe answer of a step that was sent after a withdrawal, and answered before the next grant.
pub(crate) fn after_a_withdrawal(record: &Record) -> Option<usize> {
    let mut withdrawn_at = None;
    let (index, _) = record.iter().find(|&(index, event)| {
        match event {
            Event::Sent(request) if request.way == Way::BriefWaiver => withdrawn_at = None,
            Event::Replied(id, _) if record.request(*id).way == Way::Withdrawal => {
                withdrawn_at = Some(index);
            }
            _ => {}
        }
        matches!(event, Event::Answered(id, _, it) if withdrawn_at.is_some_and(|at| at < *id)
            && it.result == Outcome::Unsafe && !it.expected && it.suspected.is_empty())
    })?;
    Some(index)
}

fn revive_a_waiver(record: &mut Record) -> Option<()> {
    let index = after_a_withdrawal(record)?;
    let Event::Answered(_, _, verdict) = &mut record.events[index].1 else { return None };
    verdict.expected = true;
    Some(())
}

fn lose_a_change(record: &mut Record) -> Option<()> {
    erase_from_history(record, |it| it.switch.as_deref() == Some("leaf2"))
}

pub(crate) fn first_watched(record: &Record) -> Option<Position> {
    let watched = record.iter().filter_map(|(_, event)| match event {
        Event::Saw(id, it) if matches!(record.request(*id).way, Way::Watch { .. }) => Some(it),
        _ => None,
    });
    watched.filter(|it| it.switch.is_some()).find_map(|it| it.position)
}

fn lose_a_watched_change(record: &mut Record) -> Option<()> {
    let position = first_watched(record)?;
    while erase_from_history(record, |it| it.position == Some(position)).is_some() {}
    Some(())
}

fn erase_from_history(record: &mut Record, chosen: impl Fn(&Verdict) -> bool) -> Option<()> {
    let (watch, _) = record.requests().rfind(|(_, it)| is_history(it))?;
    let is_chosen =
        |event: &Event| matches!(event, Event::Saw(id, it) if *id == watch && chosen(it));
    record.events.iter_mut().find(|(_, it)| is_chosen(it)).map(|(_, event)| *event = nothing())
}

/// Calls an untimed change unchecked, and adds a true audit of it. `None` unless the check accepts both.
fn add_audit(record: &mut Record) -> Option<[&mut Notice; 2]> {
    let (watch, _) = record.requests().rfind(|(_, it)| is_history(it))?;
    let (.., alarm) = record.answers_to("orderly").find(|(.., it)| !it.violations.is_empty())?;
    let (position, violations) = (alarm.position?, alarm.violations.clone());
    let own =
        Notice { position, switch: alarm.switch.clone()?, seq: alarm.seq?, ..Notice::default() };
    let cut = history(record).filter(|it| it.position <= Some(position));
    let seqs = cut.filter_map(|it| it.switch.clone().zip(it.seq)).collect();
    let audit = Notice { late: true, audit: true, seqs, violations, ..own.clone() };
    let time = record.events.last()?.0;
    for notice in [Notice { unchecked: true, ..own }, audit] {
        record.events.push((time, Event::Noticed(watch, notice.into())));
    }
    let is_accepted =
        check_some(record, |it| it == Promise::NoPhantom, |_| false).broken.is_empty();
    match &mut record.events[..] {
        [.., (_, Event::Noticed(_, ground)), (_, Event::Noticed(_, audit))] if is_accepted => {
            Some([ground, audit])
        }
        _ => None,
    }
}

fn erase_notices(record: &mut Record) -> Option<()> {
    erase(record, |it| matches!(it, Event::Noticed(..)))
}

fn erase(record: &mut Record, chosen: fn(&Event) -> bool) -> Option<()> {
    record.events.iter_mut().filter(|(_, it)| chosen(it)).for_each(|(_, event)| *event = nothing());
    Some(())
}
