//! Answers copies of attempts that are decided.
//!
//! One that was turned down gets the verdict that the history keeps. One that was recorded gets its
//! first verdict too, but whoever retries under a key is about to install the change again. So if
//! a later change has undone it, `safe` would be a claim that nobody has checked, and it is refused.
//! With no key it keeps its verdict, which says so. Each waits for the log, or a deposed leader could
//! miss the change that has undone it.
//!
//! A later line of its first submission excuses it only if that passes again too. Under the same key the
//! ledger tells. Otherwise the copy waits among the [`Doubts`].

use std::sync::Arc;

use foldhash::HashSet;
use hopcheck_messages::{Answer, Attempt};
use hopcheck_model::{Seq, Step, SwitchId, Verdict};

use crate::candidate::Candidate;
use crate::copy_order::CopyOrder;
use crate::doubts::Doubts;
use crate::{Action, Asker, Gate, Lookup, Retried, Undoing, View};

const FORGOTTEN: &str = "the gate has turned this attempt down, and no longer retains its verdict; \
                         submit it under a new key";
/// Further copies that wait are called held, since a call with too many other unanswered lines isn't read.
const MOST_UNTOLD: usize = 4096;

/// One look-up is under way at a time, and serves all that waited for it.
pub struct Retries<T> {
    waiting: Copies<T>,
    asked: Option<Copies<T>>,
    order: CopyOrder<T>,
    doubts: Doubts<T>,
}

/// A copy of a recorded step.
pub(crate) struct Resent<T> {
    asker: Asker<T>,
    pub step: Arc<Step>,
    pub origin: Attempt,
    pub is_numbered: bool,
}

impl<T> Resent<T> {
    pub fn numbered_line(&self) -> Option<(SwitchId, Seq)> {
        let [change] = &self.step.changes[..] else { return None };
        self.is_numbered.then_some((change.switch, change.seq))
    }
}

struct Copies<T> {
    /// Each with the number of its verdict in the history.
    turned_down: Vec<(Asker<T>, u64)>,
    /// Those whose switches have later changes.
    recorded: Vec<Resent<T>>,
    latest: Vec<Resent<T>>,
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
        Self { waiting: Copies::new(), asked: None, order: CopyOrder::new(), doubts: Doubts::new() }
    }
}

impl<T: Clone> Gate<T> {
    /// Gives the candidate back, unless its attempt has been turned down.
    pub(crate) fn unless_turned_down(&mut self, candidate: Candidate<T>) -> Option<Candidate<T>> {
        let Some(&number) = candidate.fate.turned_down.get() else {
            return Some(candidate);
        };
        self.retries.waiting.turned_down.push((candidate.asker, number));
        None
    }

    /// For a candidate whose `seq`s are used up.
    pub(crate) fn repeat(&mut self, candidate: Candidate<T>, view: &View<T>) {
        let has_later = candidate.seqs().any(|(switch, seq)| seq < view.placed_seq(switch));
        let Candidate { asker, step, origin, turn, .. } = candidate;
        let copy = Resent { asker, step, origin, is_numbered: turn.is_none() };
        let Copies { recorded, latest, .. } = &mut self.retries.waiting;
        if has_later { recorded } else { latest }.push(copy);
    }

    pub(crate) fn ask_about_retries(&mut self, view: &View<T>) {
        if self.retries.asked.is_some() {
            return;
        }
        self.give_up_on_sequels(view);
        let Retries { waiting, asked, .. } = &mut self.retries;
        if waiting.is_empty() {
            return;
        }
        let copies = asked.insert(std::mem::replace(waiting, Copies::new()));
        let all = copies.recorded.iter().chain(&copies.latest);
        let numbered = Vec::from_iter(all.filter_map(Resent::numbered_line));
        let needs_lines = !copies.recorded.is_empty() || !numbered.is_empty();
        self.out.actions.push(Action::LookUp(Lookup::Retries(Retried {
            numbered,
            turned_down: copies.turned_down.iter().map(|(_, number)| *number).collect(),
            recorded: copies
                .recorded
                .iter()
                .map(|it| (it.step.clone(), it.origin, it.is_numbered))
                .collect(),
            lines: if needs_lines { self.memory.latest_lines() } else { Default::default() },
            through: view.last(),
        })));
    }

    pub(crate) fn finish_retries(
        &mut self,
        verdicts: Vec<Option<Verdict>>,
        undoings: Vec<Option<Undoing>>,
        ahead: &HashSet<(SwitchId, Seq)>,
        view: &View<T>,
    ) {
        let copies = self.retries.asked.take().expect("it was asked");
        for ((asker, _), verdict) in copies.turned_down.into_iter().zip(verdicts) {
            match verdict {
                Some(verdict) => self.out.actions.push(Action::Answer(asker, verdict)),
                None => self.out.refuse(asker, FORGOTTEN),
            }
        }
        let recorded = copies.recorded.into_iter().zip(undoings);
        let mut all =
            Vec::from_iter(recorded.chain(copies.latest.into_iter().map(|it| (it, None))));
        // A file's lines may be in any order, and a copy must be here before the line that excuses it.
        all.sort_by_key(|(copy, _)| {
            copy.step.changes.first().filter(|_| copy.is_numbered).map(|it| it.seq)
        });
        for copy in all {
            let was_ahead = copy.0.numbered_line().is_some_and(|it| ahead.contains(&it));
            let tags = copy.0.asker.tags().to_vec();
            let ready = self.retries.order.handle_copy(copy, was_ahead, view.now_us);
            if ready.is_empty() {
                self.tell_if_crowded(&tags, "waits for the lower seqs to be sent again too");
            }
            ready.into_iter().for_each(|(copy, undoing)| self.take_resent(copy, undoing, view));
        }
    }

    fn take_resent(&mut self, copy: Resent<T>, undoing: Option<Undoing>, view: &View<T>) {
        if let Some(&Undoing { position, .. }) = undoing.as_ref() {
            // A file's next step is sent only once this one is known to be recorded.
            let ack = |tag: &T| Action::Tell(tag.clone(), Answer::Acked(position));
            self.out.actions.extend(copy.asker.tags().iter().map(ack));
        }
        if undoing.as_ref().is_some_and(|it| !it.sequels.is_empty()) {
            let why = "waits for the later line that has replaced it to be sent again too";
            self.tell_if_crowded(copy.asker.tags(), why);
        }
        for (copy, undoing) in self.retries.doubts.handle_copy(copy, undoing, view.now_us) {
            self.answer_resent(copy, undoing, view);
        }
    }

    fn tell_if_crowded(&mut self, tags: &[T], why: &str) {
        if self.retries.order.len() + self.retries.doubts.len() >= MOST_UNTOLD {
            let held = |tag: &T| Action::Tell(tag.clone(), Answer::Held(why.into()));
            self.out.actions.extend(tags.iter().map(held));
        }
    }

    fn give_up_on_sequels(&mut self, view: &View<T>) {
        for (copy, undoing) in self.retries.order.handle_time(view.now_us) {
            self.take_resent(copy, undoing, view);
        }
        let Retries { waiting, order, doubts, .. } = &mut self.retries;
        let copies = waiting
            .recorded
            .iter()
            .chain(&waiting.latest)
            .chain(order.iter())
            .map(|it| (it.origin, &*it.step));
        let queued = self.queue.ready.iter().chain(self.queue.order.halted_lines().map(|it| &*it));
        let come = copies.chain(queued.map(|it| (it.origin, &*it.step)));
        for (copy, undoing) in doubts.handle_time(view.now_us, come) {
            self.answer_resent(copy, undoing, view);
        }
    }

    fn answer_resent(&mut self, copy: Resent<T>, undoing: Option<Undoing>, view: &View<T>) {
        let Resent { asker, step, origin, .. } = copy;
        if let Some(undoing) = undoing {
            let anew = if origin.has_key { "under a new key" } else { "as a new change" };
            let how = undoing.describe(view.network);
            let why = format!("{how}; don't install it, or have it judged afresh {anew}");
            if origin.has_key {
                return self.out.refuse(asker, why);
            }
            let tell = |tag: &T| Action::Tell(tag.clone(), Answer::Undone(why.clone()));
            self.out.actions.extend(asker.tags().iter().map(tell));
        }
        self.out.actions.push(Action::Repeat(asker.tags().into(), step));
    }
}
