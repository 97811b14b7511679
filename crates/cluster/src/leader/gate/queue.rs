//! Candidates that wait for a round, and the choice of those that can be in the next.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::{Seq, Step, SwitchId, Verdict};
use hopcheck_order::{Obstacle, Refusal, Wait};

use super::{Asker, Candidate, cycles};
use crate::leader::{Leader, LinkId, Output, Tag};
use crate::message::{Answer, HeldStatus, Status, Ticket};

/// Held lines don't count toward a gateway's window, so the leader bounds them.
const MOST_PARKED: usize = 200_000;
const MOST_LISTED: usize = 1000;
const REST_US: u64 = 20_000;
/// The pause between searches for cycles, and what each held change adds to it.
const CYCLE_SEARCH_US: u64 = 50_000;
const CYCLE_SEARCH_EACH_US: u64 = 100;

#[derive(Default)]
pub struct Queue {
    /// In order of arrival.
    ready: VecDeque<Candidate>,
    /// By the switch, and then the `seq`, of the change that they wait for.
    parked: BTreeMap<SwitchId, BTreeMap<Seq, Vec<Candidate>>>,
    parked_count: usize,
    arrivals: u64,
    next_cycle_search_us: u64,
    /// Each with when to look at it again, and the blind switch that kept it back, if one did.
    resting: VecDeque<(u64, Option<SwitchId>, Candidate)>,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    pub fn len(&self) -> usize {
        self.ready.len()
    }

    pub fn push(&mut self, candidate: Candidate) {
        self.ready.push_back(candidate);
    }

    /// Has these judged again before any others.
    pub fn put_back(&mut self, candidates: Vec<Candidate>) {
        candidates.into_iter().rev().for_each(|candidate| self.ready.push_front(candidate));
    }

    pub fn rest(&mut self, candidate: Candidate, blind: Option<SwitchId>, now_us: u64) {
        self.resting.push_back((now_us + REST_US, blind, candidate));
    }

    pub fn withdraw(&mut self, is_withdrawn: impl Fn(&Tag) -> bool) {
        self.take_parked(|it| tags(it).iter().any(&is_withdrawn));
    }

    fn take_parked(&mut self, is_taken: impl Fn(&Candidate) -> bool) -> Vec<Candidate> {
        let mut taken = Vec::new();
        self.parked.retain(|_, by_seq| {
            by_seq.retain(|_, candidates| {
                taken.extend(candidates.extract_if(.., |it| is_taken(it)));
                !candidates.is_empty()
            });
            !by_seq.is_empty()
        });
        self.parked_count -= taken.len();
        taken
    }

    /// Readies those whose wait may be over. A switch's whole line is looked at again, since the
    /// first of it may take the others along into one round.
    fn unpark(&mut self, placed: impl Fn(SwitchId) -> Seq) {
        let is_over = |switch: &SwitchId, by_seq: &mut BTreeMap<Seq, _>| {
            by_seq.first_key_value().is_some_and(|(seq, _)| *seq <= placed(*switch))
        };
        let woken =
            self.parked.extract_if(.., is_over).flat_map(|(_, by_seq)| by_seq.into_values());
        let woken: Vec<Candidate> = woken.flatten().collect();
        self.parked_count -= woken.len();
        self.put_back(woken);
    }
}

fn tags(candidate: &Candidate) -> &[Tag] {
    match &candidate.asker {
        Asker::Gateway(tags) => tags,
        Asker::Editor(_) | Asker::Barrier(_) => &[],
    }
}

impl Leader {
    pub(super) fn enqueue(&mut self, step: Step, asker: Asker, attempt: u64) {
        if let Some(first) = self.gate.memory.verdict_of(attempt) {
            return self.tell_once_logged(Vec::new(), vec![(asker, vec![first])]);
        }
        self.gate.queue.arrivals += 1;
        self.gate.queue.push(Candidate {
            step: step.into(),
            asker,
            attempt,
            arrival: self.gate.queue.arrivals,
            came_at: self.sequencer.position(),
            patient_until_us: None,
            is_thorough: false,
            may_be_left: true,
        });
    }

    /// Readies those whose wait may be over. One isn't judged again while its blind switch stays so.
    pub(super) fn wake_queue(&mut self) {
        let (now_us, mut blind) = (self.now_us, None);
        while let Some((_, switch, candidate)) =
            self.gate.queue.resting.pop_front_if(|it| it.0 <= now_us)
        {
            let blind = blind.get_or_insert_with(|| self.blind_switches());
            if switch.is_some_and(|it| blind.contains_key(&it))
                && candidate.patient_until_us > Some(now_us)
            {
                self.gate.queue.rest(candidate, switch, now_us);
            } else {
                self.gate.queue.ready.push_back(candidate);
            }
        }
        self.gate.queue.unpark(|switch| self.sequencer.placed_seq(switch));
        self.wake_rivals();
    }

    /// Refuses the gated changes that close a cycle of held ones. They are parked anew after each
    /// round, so this looks at all of them now and then, and not at each as it is parked.
    pub(super) fn refuse_cycles(&mut self) {
        let queue = &mut self.gate.queue;
        if queue.parked.is_empty() || self.now_us < queue.next_cycle_search_us {
            return;
        }
        let mut parked: Vec<_> =
            queue.parked.values().flat_map(BTreeMap::values).flatten().collect();
        parked.sort_unstable_by_key(|it| it.arrival);
        let steps: Vec<_> = parked.iter().map(|it| &it.step.changes[..]).collect();
        let lines = steps.iter().map(|it| it.len()).sum::<usize>() + self.sequencer.held().count();
        let closing = cycles::closing(&self.sequencer, &steps);
        let closing: Vec<_> = closing.into_iter().map(|index| parked[index].arrival).collect();
        queue.next_cycle_search_us =
            self.now_us + CYCLE_SEARCH_US + CYCLE_SEARCH_EACH_US * lines as u64;
        let mut answers = Vec::new();
        for candidate in queue.take_parked(|it| closing.binary_search(&it.arrival).is_ok()) {
            let refusal = Verdict::refused(None, None, Refusal::Cycle);
            answers.extend(self.turn_down(candidate, Verdict { recorded: Some(false), ..refusal }));
        }
        self.tell_turned_down(answers);
    }

    /// The link's gated changes that wait for another change.
    pub(in crate::leader) fn held_at_gate(&mut self, link: LinkId) -> Vec<Ticket> {
        self.wake_queue();
        let parked = self.gate.queue.parked.values().flat_map(BTreeMap::values).flatten();
        parked.flat_map(tags).filter(|tag| tag.link == link).map(|tag| tag.ticket).collect()
    }

    /// Adds the gated changes that wait for another to the held reports.
    pub(in crate::leader) fn fill_gate_status(&self, status: &mut Status) {
        let name = |switch| self.network.switch_name(switch).clone();
        let waits = self.gate.queue.parked.iter().flat_map(|(&switch, by_seq)| {
            by_seq.iter().flat_map(move |(&seq, all)| all.iter().map(move |it| (switch, seq, it)))
        });
        let held = waits.filter_map(|(switch, seq, candidate)| {
            let own = candidate.step.changes.first()?;
            // One whose `seq` a held report has waits for whatever that report does.
            let waits_for = vec![(name(switch), seq)];
            ((own.switch, own.seq) != (switch, seq)).then(|| HeldStatus {
                switch: name(own.switch),
                seq: own.seq,
                waits_for,
            })
        });
        status.held.extend(held.take(MOST_LISTED));
        status.held_count += self.gate.queue.parked_count as u64;
    }

    /// The candidates that could be placed one after another, if all passed. An edit goes alone.
    pub(super) fn choose_round(&mut self, most: usize) -> Vec<Candidate> {
        let (mut chosen, mut assumed, aside) =
            (Vec::new(), self.gate.line.seqs(), self.seqs_aside());
        // An edit that isn't gated is placed here, and the shards must have it before any round.
        while chosen.len() < most
            && self.is_settled()
            && let Some(mut candidate) = self.gate.queue.ready.pop_front()
        {
            let is_edit = matches!(candidate.asker, Asker::Editor(_));
            let must_wait = (is_edit || self.must_settle(&candidate.step)) && !self.is_at_rest();
            if must_wait || is_edit && !chosen.is_empty() {
                if chosen.is_empty() {
                    self.settle();
                }
                self.gate.queue.ready.push_front(candidate);
                break;
            }
            if is_edit {
                let Some(current) = self.refresh_edit(candidate) else { continue };
                candidate = current;
            } else if let waived = self.waived_for(&candidate.step)
                && waived != candidate.step.expect
            {
                std::sync::Arc::make_mut(&mut candidate.step).expect = waived;
            }
            let changes = &candidate.step.changes;
            let contested =
                changes.iter().map(|it| (it.switch, it.seq)).find(|it| aside.contains(it));
            match self.sequencer.can_place_after(&assumed, changes) {
                Ok(()) if let Some(wanted) = contested => {
                    self.gate.rivals.entry(wanted).or_default().push_back(candidate);
                }
                Ok(()) => {
                    assumed.extend(changes.iter().map(|change| (change.switch, change.seq)));
                    chosen.push(candidate);
                    if is_edit {
                        break;
                    }
                }
                Err((index, obstacle)) => self.set_aside(candidate, index, obstacle, &assumed),
            }
        }
        chosen
    }

    /// Deals with a candidate that can't be placed now.
    fn set_aside(
        &mut self,
        candidate: Candidate,
        index: usize,
        obstacle: Obstacle,
        assumed: &BTreeMap<SwitchId, Seq>,
    ) {
        let changes = &candidate.step.changes;
        let (switch, seq) = (changes[index].switch, changes[index].seq);
        let is_used = |switch, seq| seq <= self.sequencer.placed_seq(switch);
        let name = self.network.switch_name(switch).clone();
        match (obstacle, &candidate.asker) {
            (Obstacle::Repeat, Asker::Gateway(tags))
                if changes.iter().all(|it| is_used(it.switch, it.seq)) =>
            {
                let repeats = tags
                    .iter()
                    .zip(changes)
                    .filter_map(|(&tag, it)| self.repeat(tag, it.clone(), false));
                let look_ups: Vec<_> = repeats.collect();
                if !look_ups.is_empty() {
                    self.looking_up += look_ups.len();
                    self.outbox.push(Output::LookUp(look_ups));
                }
            }
            (Obstacle::Repeat, _)
                if !is_used(switch, seq) && assumed.get(&switch) >= Some(&seq) =>
            {
                self.gate.rivals.entry((switch, seq)).or_default().push_back(candidate);
            }
            (Obstacle::Repeat, _) => {
                let reason = format!(
                    "{name} seq {seq} is used up or comes twice, so none of this step is judged"
                );
                self.refuse_asker(candidate.asker, reason);
            }
            (Obstacle::Refused(refusal), _) => self.refuse_asker(candidate.asker, refusal),
            (Obstacle::Taken, _) => {
                let why =
                    format!("waits because a report that is held already has {name} seq {seq}");
                self.park(candidate, Wait { switch, seq }, why);
            }
            (Obstacle::Waits(wait), _) => self.park(candidate, wait, wait.describe(&self.network)),
        }
    }

    fn park(&mut self, candidate: Candidate, wait: Wait, waits_for: String) {
        if matches!(candidate.asker, Asker::Editor(_)) {
            return self.refuse_asker(candidate.asker, format!("one of its changes {waits_for}"));
        }
        if self.gate.queue.parked_count >= MOST_PARKED {
            return self.refuse_asker(candidate.asker, Refusal::TooManyHeld);
        }
        for &tag in tags(&candidate) {
            self.outbox.answer(tag, Answer::Held(waits_for.clone()));
        }
        self.gate.queue.parked_count += 1;
        self.gate
            .queue
            .parked
            .entry(wait.switch)
            .or_default()
            .entry(wait.seq)
            .or_default()
            .push(candidate);
    }
}
