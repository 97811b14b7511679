//! Answers copies of attempts that are decided.
//!
//! One that was turned down gets the verdict that the history keeps. One that was recorded gets its
//! first verdict too, but whoever retries under a key is about to install the change again. So if
//! a later change has undone it, `safe` would be a claim that nobody has checked, and it is refused.
//! With no key it keeps its verdict, which says so. Each waits for the log, or a deposed leader could
//! miss the change that has undone it.

use std::sync::Arc;

use hopcheck_messages::Answer;
use hopcheck_model::{Step, Verdict};

use crate::candidate::Candidate;
use crate::{Action, Asker, Gate, KeyedLine, Lookup, Retried, Undoing, View};

const FORGOTTEN: &str = "the gate has turned this attempt down, and no longer retains its verdict; \
                         submit it under a new key";

/// One look-up is under way at a time, and serves all that waited for it.
pub struct Retries<T> {
    waiting: Copies<T>,
    asked: Option<Copies<T>>,
}

struct Copies<T> {
    /// Each with the number of its verdict in the history.
    turned_down: Vec<(Asker<T>, u64)>,
    /// Those whose switches have later changes.
    recorded: Vec<(Asker<T>, Arc<Step>, Option<KeyedLine>)>,
    latest: Vec<(Asker<T>, Arc<Step>)>,
}

impl<T> Copies<T> {
    fn new() -> Self {
        Self { turned_down: Vec::new(), recorded: Vec::new(), latest: Vec::new() }
    }

    fn is_empty(&self) -> bool {
        self.turned_down.is_empty() && self.recorded.is_empty() && self.latest.is_empty()
    }
}

impl<T> Retries<T> {
    pub fn new() -> Self {
        Self { waiting: Copies::new(), asked: None }
    }
}

impl<T: Clone> Gate<T> {
    /// Gives the candidate back, unless its attempt has been turned down.
    pub(crate) fn unless_turned_down(&mut self, candidate: Candidate<T>) -> Option<Candidate<T>> {
        let Some(number) = self.memory.turned_down(candidate.attempt) else {
            return Some(candidate);
        };
        self.retries.waiting.turned_down.push((candidate.asker, number));
        None
    }

    /// For a candidate whose `seq`s are used up.
    pub(crate) fn repeat(&mut self, candidate: Candidate<T>, view: &View<T>) {
        let has_later = candidate.seqs().any(|(switch, seq)| seq < view.placed_seq(switch));
        let Candidate { asker, step, keyed, .. } = candidate;
        match has_later {
            true => self.retries.waiting.recorded.push((asker, step, keyed)),
            false => self.retries.waiting.latest.push((asker, step)),
        }
    }

    pub(crate) fn ask_about_retries(&mut self, view: &View<T>) {
        let Retries { waiting, asked } = &mut self.retries;
        if asked.is_some() || waiting.is_empty() {
            return;
        }
        let copies = asked.insert(std::mem::replace(waiting, Copies::new()));
        let keys =
            copies.recorded.iter().filter_map(|(.., line)| Some(line.as_ref()?.key)).collect();
        let lacks_key = copies.recorded.iter().any(|(.., line)| line.is_none());
        self.out.actions.push(Action::LookUp(Lookup::Retries(Retried {
            turned_down: copies.turned_down.iter().map(|(_, number)| *number).collect(),
            recorded: copies.recorded.iter().map(|(_, step, line)| (step.clone(), *line)).collect(),
            lines: self.memory.lines_under(&keys),
            submissions: if lacks_key { self.memory.submissions() } else { Default::default() },
            through: view.last(),
        })));
    }

    pub(crate) fn finish_retries(
        &mut self,
        verdicts: Vec<Option<Verdict>>,
        undoings: Vec<Option<Undoing>>,
        view: &View<T>,
    ) {
        let copies = self.retries.asked.take().expect("it was asked");
        for ((asker, _), verdict) in copies.turned_down.into_iter().zip(verdicts) {
            match verdict {
                Some(verdict) => self.out.actions.push(Action::Answer(asker, verdict)),
                None => self.out.refuse(asker, FORGOTTEN),
            }
        }
        let repeat = |asker: Asker<T>, step| Action::Repeat(asker.tags().into(), step);
        for ((asker, step, keyed), undoing) in copies.recorded.into_iter().zip(undoings) {
            if let Some(undoing) = undoing {
                let anew = if keyed.is_some() { "under a new key" } else { "as a new change" };
                let how = undoing.describe(view.network);
                let why = format!("{how}; don't install it, or have it judged afresh {anew}");
                if keyed.is_some() {
                    self.out.refuse(asker, why);
                    continue;
                }
                let tell = |tag: &T| Action::Tell(tag.clone(), Answer::Undone(why.clone()));
                self.out.actions.extend(asker.tags().iter().map(tell));
            }
            self.out.actions.push(repeat(asker, step));
        }
        self.out.actions.extend(copies.latest.into_iter().map(|(asker, step)| repeat(asker, step)));
    }
}
