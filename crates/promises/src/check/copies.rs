//! A late copy gets its call's verdicts, and a step's says whether it has been undone. The other
//! checks show that it has altered nothing, since they know only of the call.

use super::answers::gist;
use super::history::History;
use super::keys::undoer;
use super::{Findings, Promise, show};
use crate::record::{Event, Id, LateCopy, Way};
use hopcheck_model::{Outcome, Verdict};
use std::collections::BTreeMap;

/// For each request, the event of its first answer, and its verdicts.
type Answers<'a> = BTreeMap<Id, (usize, Vec<&'a Verdict>)>;

pub fn check(history: &History, findings: &Findings) {
    let mut answers = Answers::new();
    for (event, what) in history.record.iter() {
        if let Event::Answered(id, _, verdict) = what {
            answers.entry(*id).or_insert((event, Vec::new())).1.push(verdict);
        }
    }
    for (event, what) in history.record.iter() {
        let Event::Copied(copy) = what else { continue };
        let sort = match history.record.request(copy.of).way {
            Way::Changes { .. } => "atomic steps".into(),
            way => format!("{way:?}"),
        };
        findings.count(format!("late copies: {sort}"), 1);
        if let Err(problem) = check_one(history, &answers, event, copy) {
            let (request, verdicts) = (copy.of, show(&copy.verdicts));
            findings.fail(
                Promise::LateCopy,
                event,
                format!("request {request} {problem}: {verdicts}"),
            );
        }
    }
}

fn check_one(
    history: &History,
    answers: &Answers,
    event: usize,
    LateCopy { of, sent_at, has_key, verdicts }: &LateCopy,
) -> Result<(), &'static str> {
    let first = answers.get(of).map_or(&[][..], |it| &it.1);
    if matches!(history.record.request(*of).way, Way::Changes { .. }) {
        let is_refused = *has_key && verdicts.iter().all(|it| it.result == Outcome::Refused);
        let says_undone = is_refused || !has_key && verdicts.iter().any(|it| it.undone);
        let undoer = undoer(history, *of);
        if says_undone && undoer.is_none_or(|it| it > event) {
            return Err("is called undone before it is");
        }
        if !says_undone && undoer.and_then(|it| answers.get(&it)).is_some_and(|it| it.0 < *sent_at)
        {
            return Err("passes although it has been undone");
        }
        if is_refused && verdicts.len() == first.len() {
            return Ok(());
        }
    }
    let outcome = |it: &Verdict| (it.switch.clone(), it.seq, it.recorded, gist(it));
    let is_same = verdicts.iter().map(outcome).eq(first.iter().copied().map(outcome));
    is_same.then_some(()).ok_or("gets other verdicts than at first")
}
