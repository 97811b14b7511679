//! Chooses the candidates that join the line, and sets aside those that can't yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_messages::Answer;
use hopcheck_model::{Change, Outcome, Reason, Seq, SwitchId, Verdict};
use hopcheck_order::{Obstacle, Refusal, Wait};
use smallvec::SmallVec;

use crate::candidate::Candidate;
use crate::numbering::{Ahead, Earlier, number};
use crate::queue::Awaited;
use crate::walks::is_worth_it;
use crate::{Action, Asker, Gate, Spots, View, stray};

/// The candidates that have been chosen so far, and what the next is held against.
struct Choice<T> {
    chosen: Vec<Candidate<T>>,
    ahead: Ahead,
    /// The attempts of the unnumbered ones that are ahead.
    attempts: BTreeSet<u64>,
    /// The `seq`s of the candidates that are being judged, but that none may follow yet.
    aside: BTreeSet<(SwitchId, Seq)>,
    /// The submissions of those.
    halted: BTreeSet<u64>,
    spots: Option<Spots>,
}

impl<T: Clone> Gate<T> {
    /// Up to `most` candidates that could be placed one after another behind the line, if all passed.
    /// An edit goes alone.
    pub(crate) fn choose(&mut self, most: usize, view: &View<T>) -> Vec<Candidate<T>> {
        let (ahead, aside) = (self.line.ahead(), self.seqs_aside());
        self.queue.end_delays(
            &self.pending,
            &self.installs,
            self.walks.room(view.now_us, view.network),
            view,
        );
        self.queue
            .wake(view, &ahead, |it| ahead.seqs.get(&it.0) >= Some(&it.1) || aside.contains(&it));
        let halted = self.line.followable().filter(|it| !it.1).map(|(it, _)| it.submission());
        let halted = BTreeSet::from_iter(halted);
        let stirred = self.queue.order.take_stirred(|it| halted.contains(it));
        self.queue.resume(stirred);
        let unnumbered = self.line.followable().filter(|it| it.1 && it.0.candidate.turn.is_some());
        let attempts = unnumbered.map(|(it, _)| it.candidate.attempt).collect();
        let mut choice = Choice { chosen: Vec::new(), ahead, attempts, aside, halted, spots: None };
        while choice.chosen.len() < most
            && choice.chosen.last().is_none_or(|it| it.edit.is_none())
            && self.rounds.is_settled(view)
            && let Some(candidate) = self.queue.ready.pop_front()
        {
            let turns: SmallVec<[_; 1]> = candidate.turns().collect();
            let submission = candidate.origin.submission;
            self.queue.order.end_wait(&candidate);
            if let Some(candidate) = self.consider(candidate, &mut choice, view) {
                self.queue.put_back(vec![candidate]);
                break;
            }
            self.queue.pass_turns(&turns, &choice.ahead);
            self.queue.resume(Some(submission).filter(|it| !choice.halted.contains(it)));
        }
        choice.chosen
    }

    /// Gives the candidate back if it has to wait a moment, and all behind it too.
    fn consider(
        &mut self,
        candidate: Candidate<T>,
        choice: &mut Choice<T>,
        view: &View<T>,
    ) -> Option<Candidate<T>> {
        if self.queue.must_discard(&candidate) {
            self.queue.discard(candidate);
            return None;
        }
        if choice.halted.contains(&candidate.origin.submission)
            || self.queue.order.has_one_waiting_before(candidate.rank())
        {
            self.queue.halt(candidate);
            return None;
        }
        let is_edit = candidate.edit.is_some();
        let is_at_rest = self.line.is_empty() && view.committed == view.last();
        let must_wait = !is_at_rest && (is_edit || candidate.must_settle(view));
        // Shards keep what they have fetched only for the first step of a round.
        let must_lead =
            |first: &Candidate<T>| is_edit || candidate.fetches > 0 && first.fetches == 0;
        if must_wait || choice.chosen.first().is_some_and(must_lead) {
            if choice.chosen.is_empty() {
                self.rounds.settle(view.last());
            }
            return Some(candidate);
        }
        // A copy would get the next `seq`s, so it waits to see what becomes of its original.
        if candidate.turn.is_some() && choice.attempts.contains(&candidate.attempt) {
            return Some(candidate);
        }
        let candidate = self.refresh(candidate, view)?;
        // Here, so that the next `seq` of its switch waits too, and isn't told that it is held.
        let is_judged = candidate.edit.as_ref().is_none_or(|it| it.file.mode.is_some());
        if is_judged && candidate.asked.awaits_turns(view) {
            self.queue.wait_for(Awaited::Turns, candidate);
            return None;
        }
        let candidate = self.take_turn(candidate, &choice.ahead, view)?;
        let contested =
            candidate.seqs().find(|it| choice.aside.contains(it) || self.queue.is_delayed(*it));
        match view.sequencer.can_place_after(&choice.ahead.seqs, candidate.changes()) {
            Ok(()) if let Some(wanted) = contested => self.queue.add_rival(candidate, wanted),
            Ok(()) if candidate.edit.as_ref().is_some_and(|it| it.file.mode.is_none()) => {
                // The shards must have it before any round.
                self.place(vec![(candidate, None)], view);
                self.rounds.settle(view.last().next());
            }
            Ok(()) if self.port_checks.must_wait(&candidate, &choice.ahead, view) => {
                return Some(candidate);
            }
            Ok(()) => {
                let mut candidate = self.check_ports(candidate, &mut choice.aside, view)?;
                candidate = self.unless_delayed(candidate, view)?;
                let spots = choice.spots.get_or_insert_with(|| view.spots());
                candidate.is_walked = spots.has_stall(candidate.asked, view.now_us);
                let is_worth_it = || is_worth_it(&candidate.step, view.network);
                if candidate.is_walked
                    && !(is_worth_it() && self.walks.take(view.now_us, view.network))
                {
                    self.queue.wait_for(Awaited::Walk, candidate);
                    return None;
                }
                choice.ahead.push(&candidate);
                self.queue.unpark_behind(&candidate);
                choice.attempts.extend(candidate.turn.as_ref().map(|_| candidate.attempt));
                choice.chosen.push(candidate);
            }
            Err((index, obstacle)) => {
                // An agent's report has the `seq`, and mostly waits only for its time.
                let candidate = match obstacle {
                    Obstacle::Taken if candidate.turn.is_some() && contested.is_none() => {
                        self.unless_delayed(candidate, view)?
                    }
                    _ => candidate,
                };
                self.set_aside(candidate, index, obstacle, &choice.ahead.seqs, view)
            }
        }
        None
    }

    /// Saves judging one that couldn't be placed. A blind switch has its own wait, and its own answer.
    fn unless_delayed(&mut self, candidate: Candidate<T>, view: &View<T>) -> Option<Candidate<T>> {
        match self.pending.delay_of(&candidate, &self.installs, view) {
            Some(delay) if !delay.is_of_a_blind_switch(&candidate, view) => {
                self.delay(candidate, &delay, view);
                None
            }
            _ => Some(candidate),
        }
    }

    pub(crate) fn refuse_cycles(&mut self, view: &View<T>) {
        for candidate in self.queue.take_cycle_closers(view, &self.line) {
            self.refuse(candidate, Refusal::Cycle, view);
        }
    }

    fn seqs_aside(&mut self) -> BTreeSet<(SwitchId, Seq)> {
        let unfollowed = self.line.followable().filter(|it| !it.1).map(|(it, _)| &it.candidate);
        let aside = unfollowed.chain(self.port_checks.candidates().map(|it| &*it));
        aside.flat_map(Candidate::seqs).collect()
    }

    /// Brings the candidate's step up to date, and gives it back unless it is dealt with.
    fn refresh(&mut self, candidate: Candidate<T>, view: &View<T>) -> Option<Candidate<T>> {
        let mut candidate = self.unless_turned_down(candidate)?;
        if candidate.edit.is_some() {
            return self.read_edit(candidate, view);
        }
        let is_numbered = candidate.turn.is_none();
        if !is_numbered && let Some((_, before)) = candidate.fate.recorded.get() {
            number(&mut candidate.step, |it| before.get(&it).copied().unwrap_or_default());
            self.tell_seqs(&candidate);
            self.repeat(candidate, view);
            return None;
        }
        let may_repeat = |it: &&Change| is_numbered && view.sequencer.has_taken(it.switch, it.seq);
        let mut new = candidate.changes().iter().filter(|it| !may_repeat(it));
        if let Some(problem) = new.find_map(|it| stray(it, view.network)) {
            self.refuse(candidate, problem, view);
            return None;
        }
        self.queue.renew(&mut candidate, view);
        let waived = view.waived_for(&candidate.step);
        if waived != candidate.step.expect {
            Arc::make_mut(&mut candidate.step).expect = waived;
        }
        Some(candidate)
    }

    /// Numbers a candidate that came without `seq`s, and gives it back unless an earlier one is in its way.
    fn take_turn(
        &mut self,
        mut candidate: Candidate<T>,
        ahead: &Ahead,
        view: &View<T>,
    ) -> Option<Candidate<T>> {
        let before = |switch| ahead.seq_of(switch, view.sequencer);
        match self.queue.turns.earlier(&candidate, ahead) {
            Some(Earlier::Undecided(switch)) => {
                self.queue.order.begin_wait(&candidate);
                self.queue.turns.wait(candidate, switch);
            }
            Some(Earlier::Held { wait, seqs }) => {
                number(&mut candidate.step, |it| seqs.get(&it).copied().unwrap_or(before(it)));
                let why = wait.describe(view.network);
                let why = format!("{why}, behind an earlier change of its switch that has no seq");
                self.park(candidate, wait, why, view);
            }
            None if let Some(line) = self.queue.given_up.before(&candidate) => {
                self.queue.given_up.insert(&candidate);
                self.memory.held.insert(&candidate, view.now_us);
                let why = format!("waits for line {line}, which was held too, to be sent again");
                let verdict = Verdict {
                    result: Outcome::Unknown,
                    detail: Some(why),
                    ..Verdict::refused(None, None, Reason::Held)
                };
                self.out.answers.push((candidate.asker, vec![verdict]));
            }
            None => {
                if candidate.turn.is_some() {
                    number(&mut candidate.step, before);
                }
                return Some(candidate);
            }
        }
        None
    }

    /// The ground may pass, and a late copy of the attempt must not be recorded then.
    pub(crate) fn refuse(&mut self, candidate: Candidate<T>, why: impl ToString, view: &View<T>) {
        let refusal = Verdict { recorded: Some(false), ..Verdict::refused(None, None, why) };
        self.turn_down(candidate, refusal, view);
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
        let network = candidate.network(view).clone();
        let name = network.switch_name(switch);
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
                self.refuse(candidate, why, view);
            }
            Obstacle::Refused(refusal) => self.refuse(candidate, refusal, view),
            // It gets a lower `seq` if one that is ahead of it drops out.
            Obstacle::Taken
                if candidate.turn.is_some()
                    && let Some(&last) = assumed.get(&switch) =>
            {
                self.queue.add_rival(candidate, (switch, last));
            }
            Obstacle::Taken => {
                let why =
                    format!("waits because a report that is held already has {name} seq {seq}");
                self.park(candidate, Wait { switch, seq }, why, view);
            }
            Obstacle::Waits(wait) => self.park(candidate, wait, wait.describe(&network), view),
        }
    }

    fn park(&mut self, candidate: Candidate<T>, wait: Wait, why: String, view: &View<T>) {
        let Asker::Changes(tags) = &candidate.asker else {
            return self.refuse(candidate, format!("one of its changes {why}"), view);
        };
        if candidate.is_withdrawn {
            return self.queue.discard(candidate);
        }
        let held = tags.iter().map(|tag| Action::Tell(tag.clone(), Answer::Held(why.clone())));
        self.out.actions.extend(held);
        self.queue.park(candidate, wait, view.last());
    }
}
