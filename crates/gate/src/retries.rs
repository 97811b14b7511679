//! Answers copies of attempts that are decided.
//!
//! One that was turned down gets the verdict that the history keeps. One that was recorded gets its
//! first verdict too, but whoever retries under a key is about to install the change again. So if
//! a later change has undone it, `safe` would be a claim that nobody has checked, and it is refused.

use std::sync::Arc;

use hopcheck_model::{Seq, Step, Verdict};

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
    recorded: Vec<(Asker<T>, Arc<Step>, KeyedLine)>,
}

impl<T> Copies<T> {
    fn new() -> Self {
        Self { turned_down: Vec::new(), recorded: Vec::new() }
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
        match keyed {
            Some(line) if has_later => self.retries.waiting.recorded.push((asker, step, line)),
            _ => self.out.actions.push(Action::Repeat(asker.tags().into(), step)),
        }
    }

    pub(crate) fn ask_about_retries(&mut self, view: &View<T>) {
        let Retries { waiting, asked } = &mut self.retries;
        if asked.is_some() || waiting.turned_down.is_empty() && waiting.recorded.is_empty() {
            return;
        }
        let copies = asked.insert(std::mem::replace(waiting, Copies::new()));
        let keys = copies.recorded.iter().map(|(.., line)| line.key).collect();
        self.out.actions.push(Action::LookUp(Lookup::Retries(Retried {
            turned_down: copies.turned_down.iter().map(|(_, number)| *number).collect(),
            recorded: copies.recorded.iter().map(|(_, step, line)| (step.clone(), *line)).collect(),
            lines: self.memory.lines_under(&keys),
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
        for ((asker, step, _), undoing) in copies.recorded.into_iter().zip(undoings) {
            let Some(Undoing { switch, undone: Seq(undone), by: Seq(by) }) = undoing else {
                self.out.actions.push(Action::Repeat(asker.tags().into(), step));
                continue;
            };
            let name = view.network.switch_name(switch);
            let why = format!(
                "it was recorded as {name} seq {undone}, which seq {by} has since undone or \
                 replaced; don't install it, or have it judged afresh under a new key"
            );
            self.out.refuse(asker, why);
        }
    }
}
