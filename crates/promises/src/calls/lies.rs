//! A lie for each check of the scenes.

use super::{AlterableState, Ask, DueOutcome, Reply, SceneEntry, Since};
use crate::Promise;
use crate::record::{Event, Record};
use crate::tamper::Lie;
use hopcheck_model::{Outcome, Position, Verdict};
use serde_json::json;

pub(crate) const LIES: &[(&str, Promise, Lie)] = &[
    ("a line behind an overdue one gets no answer", Promise::OneAnswer, |record| {
        answers(record, is_hurried)?.pop().map(drop)
    }),
    ("a line is answered in place of another", Promise::OneAnswer, |record| {
        answers(record, is_hurried).map(|all| all[1].0 = all[0].0)
    }),
    ("a dry run's loop is called safe", Promise::DueAnswer, |record| {
        answers(record, is_dry_run)
            .map(|all| all.iter_mut().for_each(|it| it.1.result = Outcome::Safe))
    }),
    ("a large atomic step is judged in two parts", Promise::Atomic, |record| {
        let is_large = |it: &Ask| is_atomic(it) && it.lines().len() > 4096;
        answers(record, is_large).map(|all| all[4096].1.position = Some(Position(0)))
    }),
    ("a dry run is judged on two cuts", Promise::Atomic, |record| {
        let last = answers(record, is_dry_run)?.iter_mut().rfind(|it| it.1.position.is_some());
        last.map(|it| it.1.position = Some(Position(0)))
    }),
    ("a rejected order's copy is carried out", Promise::LateCopy, |record| {
        copies(record)
            .find(|it| matches!(it, Reply::Rejected(_)))
            .map(|it| *it = Reply::Done(Vec::new()))
    }),
    ("a copy gets another position", Promise::LateCopy, |record| {
        copies(record).find_map(|reply| match reply {
            Reply::Verdicts(all) if DueOutcome::of(&all[0].1) == DueOutcome::Recorded => {
                all[0].1.position.replace(Position(0)).map(drop)
            }
            _ => None,
        })
    }),
    ("a copy brings a vouch back", Promise::LateCopy, |record| {
        look(record, Since::Copies).map(|it| it.trusted.push("far".into()))
    }),
    ("a restart loses a waiver", Promise::Durable, |record| {
        look(record, Since::Restart)?.waivers.pop().map(drop)
    }),
    ("an undone route stays", Promise::Undo, |record| {
        look(record, Since::Undoing).map(|it| it.tables[0].push(' '))
    }),
    ("a held line is overtaken", Promise::Turn, |record| {
        let mut lines = history(record)?.iter_mut().filter(|it| is_of(it, "leaf6"));
        let (first, second) = (lines.next()?, lines.next()?);
        std::mem::swap(&mut first.meta, &mut second.meta);
        Some(())
    }),
    ("a line with no seq doesn't wait for its `after`", Promise::After, |record| {
        history(record).map(|all| all.sort_by_key(|it| is_of(it, "leaf7")))
    }),
    ("a switch that returns starts again at seq 1", Promise::SwitchOrder, |record| {
        let last = history(record)?.iter_mut().rfind(|it| is_of(it, "spare"))?;
        last.seq.as_mut().map(|seq| seq.0 = 1)
    }),
    ("a part of a large step is lost", Promise::Durable, |record| {
        let all = history(record)?;
        all.iter().rposition(|it| is_of(it, "leaf9")).map(|last| _ = all.remove(last))
    }),
    ("an edit is lost", Promise::Durable, |record| {
        history(record).map(|all| all.retain(|it| it.switch.is_some()))
    }),
    ("a line is recorded twice", Promise::Key, |record| {
        history(record).map(|all| all.extend(all.last().cloned()))
    }),
    ("a line that nobody sent is recorded", Promise::NothingElse, |record| {
        history(record)?.last_mut().map(|it| it.meta = serde_json::from_str("[0,0]").ok())
    }),
    ("a refused line is recorded", Promise::Unrecorded, |record| {
        record_one(record, DueOutcome::Refused)
    }),
    ("a turned-down line is recorded", Promise::Gate, |record| {
        record_one(record, DueOutcome::Unsafe)
    }),
];

fn is_hurried(ask: &Ask) -> bool {
    matches!(ask, Ask::Submit { deadline: true, .. })
}

fn is_dry_run(ask: &Ask) -> bool {
    matches!(ask, Ask::Propose { dry_run: true, .. })
}

fn is_atomic(ask: &Ask) -> bool {
    matches!(ask, Ask::Propose { atomic: true, .. })
}

fn is_of(verdict: &Verdict, switch: &str) -> bool {
    verdict.switch.as_deref() == Some(switch)
}

fn entries(record: &mut Record) -> impl Iterator<Item = &mut SceneEntry> {
    record.events.iter_mut().filter_map(|(_, event)| match event {
        Event::Scene(entry) => Some(entry),
        _ => None,
    })
}

/// Those of the first chosen call.
fn answers(record: &mut Record, chosen: fn(&Ask) -> bool) -> Option<&mut Vec<(usize, Verdict)>> {
    entries(record).find_map(|entry| match entry {
        SceneEntry::Call { ask, reply: Reply::Verdicts(all), .. } if chosen(ask) => Some(all),
        _ => None,
    })
}

fn copies(record: &mut Record) -> impl Iterator<Item = &mut Reply> {
    let load = entries(record).find_map(|entry| match entry {
        SceneEntry::Call { number, ask: Ask::Load, .. } => Some(*number),
        _ => None,
    });
    entries(record).filter_map(move |entry| match entry {
        SceneEntry::Copy(number, reply) if Some(*number) != load => Some(reply),
        _ => None,
    })
}

fn look(record: &mut Record, chosen: Since) -> Option<&mut AlterableState> {
    entries(record).find_map(|entry| match entry {
        SceneEntry::Look(state, since) if *since == chosen => Some(&mut **state),
        _ => None,
    })
}

fn history(record: &mut Record) -> Option<&mut Vec<Verdict>> {
    entries(record).find_map(|entry| match entry {
        SceneEntry::History(all) => Some(all),
        _ => None,
    })
}

/// Has the history end with the first line that was to have this fate.
fn record_one(record: &mut Record, fate: DueOutcome) -> Option<()> {
    let meta = entries(record).find_map(|entry| match entry {
        SceneEntry::Call { number, ask, due, .. } if !ask.lines().is_empty() => {
            Some(json!([number, due.iter().position(|it| *it == fate)?]))
        }
        _ => None,
    })?;
    history(record)?.last_mut().map(|it| it.meta = serde_json::from_str(&meta.to_string()).ok())
}
