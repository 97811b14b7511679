//! Chooses the candidates that join the line, and sets aside those that can't yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_messages::Answer;
use hopcheck_model::{Seq, SwitchId, Verdict};
use hopcheck_order::{Obstacle, Refusal, Wait};

use crate::candidate::Candidate;
use crate::numbering::number;
use crate::round::must_settle;
use crate::walks::is_worth_it;
use crate::{Action, Asker, Gate, View};

impl<T: Clone> Gate<T> {
    /// Up to `most` candidates that could be placed one after another behind the line, if all passed.
    /// An edit goes alone.
    pub(crate) fn choose(&mut self, most: usize, view: &View<T>) -> Vec<Candidate<T>> {
        let (mut chosen, mut assumed, mut aside) =
            (Vec::new(), self.line.seqs(), self.seqs_aside());
        let mut spots = None;
        self.queue.wake(view, self.walks.room(view.now_us), |it| {
            assumed.get(&it.0) >= Some(&it.1) || aside.contains(&it)
        });
        while chosen.len() < most
            && self.rounds.is_settled(view)
            && let Some(candidate) = self.queue.ready.pop_front()
        {
            let is_edit = candidate.edit.is_some();
            let is_at_rest = self.line.is_empty() && view.committed == view.last();
            let must_wait = !is_at_rest && (is_edit || must_settle(&candidate.step, view.targets));
            if must_wait || is_edit && !chosen.is_empty() {
                if chosen.is_empty() {
                    self.rounds.settle(view.last());
                }
                self.queue.ready.push_front(candidate);
                break;
            }
            let Some(candidate) = self.refresh(candidate, &assumed, view) else { continue };
            let contested =
                candidate.seqs().find(|it| aside.contains(it) || self.queue.is_blinded(*it));
            match view.sequencer.can_place_after(&assumed, candidate.changes()) {
                Ok(()) if let Some(wanted) = contested => self.queue.add_rival(candidate, wanted),
                Ok(()) if candidate.edit.as_ref().is_some_and(|it| it.file.mode.is_none()) => {
                    // The shards must have it before any round.
                    self.place(vec![(candidate, None)], view);
                    self.rounds.settle(view.last().next());
                }
                Ok(()) => {
                    let Some(mut candidate) = self.check_ports(candidate, &mut aside, view) else {
                        continue;
                    };
                    let spots = spots.get_or_insert_with(|| view.spots());
                    candidate.is_walked = spots.has_stall(candidate.asked, view.now_us);
                    let is_worth_it = || is_worth_it(&candidate.step, view.network);
                    if candidate.is_walked && !(is_worth_it() && self.walks.take(view.now_us)) {
                        self.queue.wait_for_blind(candidate, None);
                        continue;
                    }
                    assumed.extend(candidate.seqs());
                    chosen.push(candidate);
                    if is_edit {
                        break;
                    }
                }
                Err((index, obstacle)) => {
                    self.set_aside(candidate, index, obstacle, &assumed, view)
                }
            }
        }
        chosen
    }

    pub(crate) fn refuse_cycles(&mut self, view: &View<T>) {
        for candidate in self.queue.take_cycle_closers(view) {
            let refusal = Verdict::refused(None, None, Refusal::Cycle);
            self.turn_down(candidate, Verdict { recorded: Some(false), ..refusal }, view);
        }
    }

    /// The `seq`s of the candidates that are being judged, but that the line doesn't count on.
    fn seqs_aside(&self) -> BTreeSet<(SwitchId, Seq)> {
        let suspects = self.line.entries.iter().filter(|it| it.is_suspect).map(|it| &it.candidate);
        let explained = self.explanations.iter().map(|it| &it.candidate);
        let yielding = self.overtaking.iter().flat_map(|it| &it.yielding);
        let aside = suspects.chain(explained).chain(yielding).chain(self.port_checks.candidates());
        aside.flat_map(Candidate::seqs).collect()
    }

    /// Brings the candidate's step up to date, and gives it back unless it is dealt with.
    fn refresh(
        &mut self,
        candidate: Candidate<T>,
        assumed: &BTreeMap<SwitchId, Seq>,
        view: &View<T>,
    ) -> Option<Candidate<T>> {
        let mut candidate = self.unless_turned_down(candidate)?;
        if candidate.edit.is_some() {
            return self.read_edit(candidate, view);
        }
        if candidate.turn.is_some() {
            if let Some((_, before)) = self.memory.recorded(candidate.attempt) {
                number(&mut candidate.step, |it| before.get(&it).copied().unwrap_or_default());
                self.tell_seqs(&candidate);
                self.repeat(candidate, view);
                return None;
            }
            let before = |it| assumed.get(&it).copied().unwrap_or_else(|| view.placed_seq(it));
            number(&mut candidate.step, before);
        }
        let waived = view.waived_for(&candidate.step);
        if waived != candidate.step.expect {
            Arc::make_mut(&mut candidate.step).expect = waived;
        }
        Some(candidate)
    }

    /// Deals with a candidate that can't be placed now.
    fn set_aside(
        &mut self,
        candidate: Candidate<T>,
        index: usize,
        obstacle: Obstacle,
        assumed: &BTreeMap<SwitchId, Seq>,
        view: &View<T>,
    ) {
        let (switch, seq) = (candidate.changes()[index].switch, candidate.changes()[index].seq);
        let is_used = |(switch, seq)| seq <= view.placed_seq(switch);
        let name = view.network.switch_name(switch);
        match obstacle {
            Obstacle::Repeat if candidate.edit.is_none() && candidate.seqs().all(is_used) => {
                self.repeat(candidate, view);
            }
            Obstacle::Repeat if !is_used((switch, seq)) && assumed.get(&switch) >= Some(&seq) => {
                self.queue.add_rival(candidate, (switch, seq));
            }
            // A failover may lose the step that has the `seq`, and a late copy mustn't pass then.
            Obstacle::Repeat => {
                let why = format!(
                    "{name} seq {seq} is used up or comes twice, so none of this step is judged"
                );
                let refusal =
                    Verdict { recorded: Some(false), ..Verdict::refused(None, None, why) };
                self.turn_down(candidate, refusal, view);
            }
            Obstacle::Refused(refusal) => self.out.refuse(candidate.asker, refusal),
            Obstacle::Taken => {
                let why =
                    format!("waits because a report that is held already has {name} seq {seq}");
                self.park(candidate, Wait { switch, seq }, why);
            }
            Obstacle::Waits(wait) => self.park(candidate, wait, wait.describe(view.network)),
        }
    }

    fn park(&mut self, candidate: Candidate<T>, wait: Wait, why: String) {
        let Asker::Changes(tags) = &candidate.asker else {
            return self.out.refuse(candidate.asker, format!("one of its changes {why}"));
        };
        let held = tags.iter().map(|tag| Action::Tell(tag.clone(), Answer::Held(why.clone())));
        self.out.actions.extend(held);
        self.queue.park(candidate, wait);
    }
}
