//! Owed verdicts: who may be told `owed`, and that each is settled once, alike for all who watch.
//!
//! The other checks get a record in which each settling line stands in the place of its `owed`. So they hold it to
//! all that they hold any verdict to, and its `owed` to the order of verdicts.

use super::answers::gist;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, Mode, RELEASED, Record, Way};
use hopcheck_model::{Name, Position, Seq, Verdict};
use std::borrow::Cow;
use std::collections::BTreeMap;

type PlacedChange<'a> = (Option<Position>, &'a Option<Name>, Option<Seq>);

fn change_of(verdict: &Verdict) -> PlacedChange<'_> {
    (verdict.position, &verdict.switch, verdict.seq)
}

fn history_of(record: &Record) -> Option<Id> {
    record.requests().rfind(|(_, request)| request.way == Way::History).map(|it| it.0)
}

/// A substitute keeps its mark of `settles`, since it came later than where it stands.
pub fn as_settled(record: &Record) -> Cow<'_, Record> {
    let settling = record.iter().filter_map(|(_, event)| match event {
        Event::Settled(id, verdict) => Some(((*id, change_of(verdict)), verdict)),
        _ => None,
    });
    let (settling, history) = (BTreeMap::from_iter(settling), history_of(record));
    let mut settled = Cow::Borrowed(record);
    for (index, event) in record.iter() {
        let own = |id: Id, it| settling.get(&(id, change_of(it))).map(|&it| it.clone());
        let substitute = match event {
            Event::Answered(id, line, it) if it.is_owed() => {
                own(*id, it).map(|it| Event::Answered(*id, *line, it))
            }
            // A watch may end before the line that settles it.
            Event::Saw(id, it) if it.is_owed() => {
                own(*id, it).or_else(|| own(history?, it)).map(|it| Event::Saw(*id, it))
            }
            _ => None,
        };
        substitute.into_iter().for_each(|it| settled.to_mut().events[index].1 = it);
    }
    settled
}

pub fn check(record: &Record, findings: &Findings) {
    check_pairs(record, findings);
    check_watches(record, findings);
}

fn check_pairs(record: &Record, findings: &Findings) {
    let fail = |event, problem: &str, it| {
        findings.fail(Promise::Owed, event, format!("{} {problem}", show(it)));
    };
    let mut open = BTreeMap::new();
    for (index, event) in record.iter() {
        match event {
            Event::Answered(id, _, it) | Event::Saw(id, it) if it.is_owed() => {
                let request = record.request(*id);
                let is_asked = match request.way.mode() {
                    Some(mode) => mode == Mode::Plain && RELEASED.contains(&&*request.client),
                    None => true,
                };
                if !is_asked || it.position.is_none() || it.recorded.is_some() {
                    fail(index, "wasn't asked for, or lacks its position", it);
                }
                open.insert((*id, change_of(it)), (index, it));
            }
            Event::Answered(_, _, it) | Event::Saw(_, it) if it.settles => {
                fail(index, "stands among the first answers", it);
            }
            Event::Settled(id, it) => {
                let way = record.request(*id).way;
                let is_from_before =
                    matches!(way, Way::Watch { from, .. } if it.position < Some(from));
                match open.remove(&(*id, change_of(it))) {
                    _ if !it.settles || !it.is_final() => fail(index, "settles nothing", it),
                    Some((_, owed)) if owed.meta != it.meta => {
                        fail(index, "has another `meta`", it)
                    }
                    None if !is_from_before => fail(index, "follows no `owed`", it),
                    _ => {}
                }
                let sort = if way.mode().is_some() { "on a call" } else { "in a watch" };
                findings.count(format!("owed verdicts settled {sort}"), 1);
            }
            _ => {}
        }
    }
    for ((id, _), (index, owed)) in open {
        if matches!(record.request(id).way, Way::History | Way::Changes { deadline: false, .. }) {
            fail(index, "is never settled", owed);
        }
    }
}

/// Each watch gives the history's `owed` and settling lines, in their places.
fn check_watches(record: &Record, findings: &Findings) {
    let mut watches = BTreeMap::<Id, Vec<(usize, &Verdict)>>::new();
    for (index, event) in record.iter() {
        if let Event::Saw(id, it) | Event::Settled(id, it) = event
            && record.request(*id).way.mode().is_none()
        {
            watches.entry(*id).or_default().push((index, it));
        }
    }
    let Some(history) = history_of(record).and_then(|id| watches.remove(&id)) else { return };
    let place = |it: &Verdict| it.stands_at.or(it.position);
    for pair in history.windows(2).filter(|it| it[1].1.settles && place(it[0].1) != place(it[1].1))
    {
        findings.fail(Promise::Owed, pair[1].0, format!("{} stands elsewhere", show(pair[1].1)));
    }
    for (id, lines) in watches {
        let Way::Watch { from, .. } = record.request(id).way else { continue };
        let due = &history[history.partition_point(|it| place(it.1) < Some(from))..];
        let is_about_debt = |it: &Verdict| it.is_owed() || it.settles;
        let differs = |(own, due): &(&(usize, &Verdict), &(usize, &Verdict))| {
            let identity = |it| (change_of(it), gist(it), it.stands_at);
            (is_about_debt(own.1) || is_about_debt(due.1)) && identity(own.1) != identity(due.1)
        };
        if let Some((&(index, own), &(_, due))) = lines.iter().zip(due).find(differs) {
            findings.fail(Promise::Owed, index, format!("{} in place of {}", show(own), show(due)));
        }
    }
}
