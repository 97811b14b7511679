//! Each acknowledgement and answer, against the history.

use super::history::{History, UNNUMBERED};
use super::keys::undoer;
use super::order::acknowledged_before;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, Mode, Way};
use hopcheck_model::{Change, Kind, Outcome, Position, Reason, Tables, UnknownPorts, Verdict};
use std::collections::BTreeMap;

/// What must be the same each time that a verdict is given.
pub fn gist(verdict: &Verdict) -> (Option<Position>, Outcome, Vec<Kind>, bool, Option<Reason>) {
    (verdict.position, verdict.result, verdict.kinds(), verdict.expected, verdict.unknown_reason())
}

/// Whether a proposal names a port that neither the network nor its switch's tables had, on some cut
/// between its sending and the event. That happens while a link is removed.
pub fn names_a_missing_port(history: &History, id: Id, index: usize, event: usize) -> bool {
    let request = history.record.request(id);
    let lines = match request.way {
        Way::Changes { mode: Mode::Plain, .. } => return false,
        Way::Changes { atomic: true, .. } => 0..request.lines.len(),
        _ => index..index + 1,
    };
    let first = history.count_through(acknowledged_before(history)[id]);
    let meanwhile = history.entries[first..].iter().take_while(|it| it.request < event).count();
    let is_missing = |change: &Change, count| {
        let (cut, _) = history.after(count);
        let mut unknown = UnknownPorts::of([change], cut.network());
        if !unknown.is_empty() {
            let (base, mut tables) = (Vec::from_iter(history.base_lines()), Tables::default());
            let recorded = history.entries[..count].iter().flat_map(|it| &it.step.changes);
            let own = base.iter().chain(recorded).filter(|it| it.switch == change.switch);
            own.flat_map(|it| &it.ops).for_each(|op| tables.apply(op));
            tables.to_ops().iter().for_each(|op| unknown.learn(change.switch, op));
        }
        unknown.check(change, cut.network()).is_err()
    };
    lines
        .filter_map(|line| history.change(id, line))
        .any(|change| (first..=first + meanwhile).any(|count| is_missing(&change, count)))
}

pub fn check(history: &History, findings: &Findings) {
    let record = history.record;
    let mut answers: BTreeMap<(Id, usize), usize> = BTreeMap::new();
    for (event, what) in record.iter() {
        let check = |id, index| Check { history, findings, event, id, index };
        match what {
            Event::Acked(id, position) => _ = check(*id, 0).placed(*position),
            Event::Answered(id, index, verdict) => {
                *answers.entry((*id, *index)).or_default() += 1;
                check(*id, *index).answer(verdict);
            }
            _ => {}
        }
    }
    for (id, request) in record.requests().filter(|(_, request)| request.way.mode().is_some()) {
        for index in 0..request.lines.len() {
            let count = answers.get(&(id, index)).copied().unwrap_or(0);
            if count != 1 {
                findings.fail(Promise::OnlyTime, id, format!("a line has {count} answers"));
            }
        }
    }
}

/// Of one event, about one line of a request.
struct Check<'a> {
    history: &'a History<'a>,
    findings: &'a Findings,
    event: usize,
    id: Id,
    index: usize,
}

impl Check<'_> {
    fn fail(&self, promise: Promise, problem: impl std::fmt::Display) {
        let line = &self.history.record.request(self.id).lines[self.index];
        self.findings.fail(promise, self.event, format!("{problem}, for {line}"));
    }

    /// `None` for an edit, or a malformed line.
    fn change(&self) -> Option<Change> {
        self.history.change(self.id, self.index)
    }

    fn answer(&self, verdict: &Verdict) {
        let way = self.history.record.request(self.id).way;
        let sort = match way {
            Way::Changes { mode, atomic: true, .. } => format!("{mode:?} atomic"),
            Way::Changes { mode, .. } => format!("{mode:?}"),
            _ => format!("{way:?}"),
        };
        let reason = verdict.unknown_reason().map(|it| format!(" {it}")).unwrap_or_default();
        self.findings.count(format!("answer: {sort}, {}{reason}", verdict.result), 1);

        let is_keyed = self.history.record.request(self.id).is_unnumbered();
        let may_be_undone = || undoer(self.history, self.id).is_some_and(|it| it < self.event);
        if is_keyed && verdict.result == Outcome::Refused && may_be_undone() {
            return;
        }
        if let Some(change) = self.change()
            && (verdict.switch.clone(), verdict.seq)
                != (
                    Some(self.history.name(&change)),
                    Some(change.seq).filter(|&it| it != UNNUMBERED),
                )
        {
            self.fail(Promise::NothingElse, format!("{} is another change's", show(verdict)));
        }
        if verdict.result == Outcome::Refused {
            self.refusal(verdict);
        } else if !verdict.is_final() {
            let gave_up = verdict.unknown_reason() == Some(Reason::Held)
                && self.history.record.request(self.id).client == "blind";
            if !gave_up && !matches!(way, Way::Changes { deadline: true, .. }) {
                self.fail(Promise::Unknown, format!("{} with no deadline", show(verdict)));
            }
            verdict.position.map(|position| self.placed(position));
        } else if verdict.recorded == Some(false) {
            self.turned_down(verdict, way);
        } else {
            self.recorded(verdict, way);
        }
    }

    fn recorded(&self, verdict: &Verdict, way: Way) {
        if way.mode() != Some(Mode::Plain) && verdict.recorded.is_none() {
            self.fail(Promise::Gate, format!("{} lacks `recorded`", show(verdict)));
        }
        let Some(stored) = self.placed(verdict.position.unwrap_or_default()) else { return };
        if gist(stored) != gist(verdict) {
            let (told, kept) = (gist(verdict), gist(stored));
            self.fail(Promise::Repeat, format!("a client got {told:?}, and watch has {kept:?}"));
        }
    }

    /// Returns the verdict that the history has for the line, if it has it at this position.
    fn placed(&self, position: Position) -> Option<&Verdict> {
        let history = self.history;
        let Some(change) = self.change() else {
            let entry = history.entries[..history.count_through(position)].last();
            let entry = entry.filter(|it| (it.position, it.request) == (position, self.id));
            if entry.is_none() {
                self.fail(Promise::Durable, format!("it isn't at position {position}"));
            }
            return entry.map(|entry| entry.verdicts[0].1);
        };
        let Some((entry, kept)) = history.find(&change) else {
            self.fail(Promise::Durable, format!("position {position} was given, and is lost"));
            return None;
        };
        let is_repeat = entry.request != self.id;
        self.findings.count("repeats", usize::from(is_repeat));
        if kept.ops != change.ops {
            self.fail(Promise::Refusal, format!("request {} has its seq", entry.request));
        } else if entry.position != position {
            let promise = if is_repeat { Promise::Repeat } else { Promise::Durable };
            self.fail(promise, format!("position {position} became {}", entry.position));
        } else {
            return Some(entry.verdicts[0].1);
        }
        None
    }

    fn turned_down(&self, verdict: &Verdict, way: Way) {
        let entry = self.change().and_then(|change| Some(self.history.find(&change)?.0));
        if let Some(entry) = entry.filter(|entry| entry.request == self.id) {
            self.fail(Promise::Gate, format!("not recorded, yet at position {}", entry.position));
        }
        if way.mode() == Some(Mode::Plain) {
            self.fail(Promise::Gate, format!("{} for an ungated change", show(verdict)));
        }
    }

    /// The reason must be one that the history shows: other operations have the `seq`, a resync
    /// has skipped it, or a port is missing. Load is never one.
    fn refusal(&self, verdict: &Verdict) {
        let history = self.history;
        if let Some(&entry) = history.requests.get(&self.id) {
            let position = history.entries[entry].position;
            self.fail(Promise::Unrecorded, format!("refused, yet at position {position}"));
        }
        let is_plain = history.record.request(self.id).way.mode() == Some(Mode::Plain);
        if verdict.position.is_some() || verdict.recorded != (!is_plain).then_some(false) {
            self.fail(
                Promise::Refusal,
                format!("{} names a cut, or has a wrong `recorded`", show(verdict)),
            );
        }
        let is_due = match (self.change(), history.record.request(self.id).way) {
            (_, Way::Edit(_)) => false,
            _ if self.event < history.record.loaded().0 => true,
            (None, _) => true,
            (Some(change), _) => match history.find(&change) {
                Some((_, kept)) => kept.ops != change.ops,
                None => {
                    let next = history.changes.range((history.name(&change), change.seq)..).next();
                    next.is_some_and(|(_, &(entry, place))| {
                        let next = &history.entries[entry].step.changes[place];
                        next.switch == change.switch && next.may_skip()
                    })
                }
            },
        };
        if !is_due && !names_a_missing_port(history, self.id, self.index, self.event) {
            self.fail(Promise::Refusal, format!("{} has no ground", show(verdict)));
        }
    }
}
