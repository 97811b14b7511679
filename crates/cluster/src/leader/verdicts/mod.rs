//! Joins the shards' answers into verdicts, gives them out, and stores them.
//!
//! A verdict is given out before it is stored. That is sound because it follows from the log: if
//! this leader dies first, the next one gets the same result from the verifiers. The few that might
//! come out otherwise are stored first, at once, even if an earlier step is still being judged.

mod acks;
mod window;

use std::sync::Arc;

use hopcheck_ledger::{Entry, Placed};
use hopcheck_model::{Change, Judgement, Network, Position, Seq, SwitchId, Verdict};
use hopcheck_order::Stamp;
use hopcheck_order::review::Reviewer;

use self::acks::Acks;
pub use self::window::Waiters;
use self::window::{Placing, Slot, Whereabouts, Window};
use super::{Outbox, Tag};
use crate::message::Answer;

/// Between them, these bound the leader's memory.
const UNSTORED_STEPS: usize = 1_000_000;
const UNSTORED_BYTES: usize = 64 << 20;
/// Verdicts are stored at most this often, with a batch if there is one, so as to share its sync.
const STORE_US: u64 = 4_000;
/// How long they wait for a batch to go with.
const STORE_ALONE_US: u64 = 8_000;
const EXCEPTIONS_PER_ENTRY: usize = 2048;
/// An entry also ends once its witnesses have so many hops, which is about 1 MiB.
const HOPS_PER_ENTRY: usize = 25_000;

/// The steps that have a position and no stored verdict, and who waits for each.
pub struct Verdicts {
    window: Window,
    acks: Acks,
    committed: Position,
    /// Earlier leaders may have given out the verdicts through here.
    inherited: Position,
    /// While an entry of verdicts is under way, the steps past its mark that it has verdicts of.
    ahead: Option<Vec<Position>>,
    proposed_us: u64,
    do_engines_differ: bool,
}

/// What a change with a used `seq` turns out to be.
pub enum Repeat {
    /// It gets its original's answers.
    Joined,
    OtherOps,
    Skipped,
    /// Only the ledger can tell.
    Stored,
}

impl Verdicts {
    /// The switches, by index, stand at `seqs` after the `stored` step. The log ends at `inherited`.
    pub fn new(stored: Position, seqs: &[Seq], inherited: Position) -> Self {
        let (window, acks) = (Window::new(stored, seqs), Acks::default());
        Self {
            window,
            acks,
            committed: stored,
            inherited,
            ahead: None,
            proposed_us: 0,
            do_engines_differ: false,
        }
    }

    pub fn has_room(&self) -> bool {
        self.window.len() < UNSTORED_STEPS && self.window.bytes() < UNSTORED_BYTES
    }

    pub fn stored(&self) -> Position {
        self.window.stored()
    }

    /// Every step through here has its verdict.
    pub fn answered(&mut self) -> Position {
        self.window.answered()
    }

    pub fn last(&self) -> Position {
        self.window.last()
    }

    /// How many committed steps have no verdict.
    pub fn lag(&self) -> u64 {
        self.window.lag(self.committed)
    }

    pub fn seq_at(&self, switch: SwitchId, position: Position) -> Seq {
        self.window.seq_at(switch, position)
    }

    /// For a step that isn't committed, or is stamped and has no verdict.
    pub fn placed(&self, position: Position) -> Placed {
        self.window.placed(position)
    }

    /// Takes the next step, with each change's digest. It waits for its commit and for so many `shards`.
    pub fn handle_placed(
        &mut self,
        (position, stamp): (Position, Option<Stamp>),
        digests: impl Iterator<Item = (SwitchId, Seq, u64)>,
        encoded: &[u8],
        shards: u32,
        waiters: Waiters,
    ) {
        self.window.push(position, digests, stamp, encoded, shards + 1, waiters);
    }

    /// For a step that waits for no shard, since the gate or an earlier leader has judged it.
    pub fn handle_known(&mut self, position: Position, judgement: Judgement, is_stored: bool) {
        let slot = self.window.slot_mut(position);
        slot.add(judgement);
        slot.is_stored = is_stored;
    }

    pub fn handle_committed(
        &mut self,
        through: Position,
        now_us: u64,
        network: &Network,
        outbox: &mut Outbox,
    ) {
        let after = std::mem::replace(&mut self.committed, through);
        self.acks.plan(after, through, &self.window, now_us);
        for position in (after.0 + 1..=through.0).map(Position) {
            self.handle_answer(position, None, network, outbox);
        }
    }

    /// Counts one of the things that a verdict needs, and answers if it was the last.
    pub fn handle_answer(
        &mut self,
        position: Position,
        found: Option<Judgement>,
        network: &Network,
        outbox: &mut Outbox,
    ) {
        let window = &mut self.window;
        let slot = window.slot_mut(position);
        if let Some(found) = found {
            slot.add(found);
        }
        slot.needs -= 1;
        if slot.needs > 0 {
            return;
        }
        if slot.is_stamped
            && !slot.weighed
            && !slot.is_stored
            && slot.judgement.as_deref().is_some_and(Reviewer::must_weigh)
        {
            return window.accuse(position);
        }
        if let Some(mut judgement) = slot.judgement.take() {
            let seq_of = |switch| window.seq_at(switch, position);
            judgement.fill_seqs(|name| network.past_switch_id(name).map_or(Seq(0), seq_of));
            window.slot_mut(position).judgement = Some(judgement);
        }
        let slot = window.slot_mut(position);
        slot.may_differ |= self.do_engines_differ;
        if slot.must_be_stored_first() {
            window.to_store.push_back(position);
        } else {
            answer_waiters(slot, outbox);
        }
    }

    /// A stamped step that the shards have found unsafe. It waits for one more answer: the reviewer's.
    pub fn poll_alarm(&mut self) -> Option<(Placed, Judgement)> {
        let position = self.window.pop_accused()?;
        let judgement = self.window.slot_mut(position).judgement.take();
        Some((self.window.placed(position), *judgement.expect("only unsafe steps are weighed")))
    }

    pub fn set_engines_differ(&mut self, do_differ: bool) {
        if std::mem::replace(&mut self.do_engines_differ, do_differ) || !do_differ {
            return;
        }
        for position in (self.stored().0 + 1..=self.last().0).map(Position) {
            let slot = self.window.slot_mut(position);
            if slot.needs == 0 && !slot.is_stored && !slot.must_be_stored_first() {
                slot.may_differ = true;
                self.window.to_store.push_back(position);
            }
        }
    }

    pub fn handle_repeat(&mut self, tag: Tag, change: &Change, outbox: &mut Outbox) -> Repeat {
        let Placing { position, digest, index, .. } =
            match self.window.find(change.switch, change.seq) {
                Whereabouts::At(placing) => placing,
                Whereabouts::BeforeWindow => return Repeat::Stored,
                Whereabouts::Skipped => return Repeat::Skipped,
            };
        if digest != change.ops_digest() {
            return Repeat::OtherOps;
        }
        let slot = self.window.slot_mut(position);
        slot.waiters.push((tag, index));
        if slot.needs == 0 && !slot.must_be_stored_first() {
            answer_waiters(slot, outbox);
        } else if position <= self.committed {
            outbox.answer(tag, Answer::Acked(position));
        }
        Repeat::Joined
    }

    /// Call this after each round of events.
    pub fn advance(&mut self, now_us: u64, outbox: &mut Outbox) {
        self.window.shed(self.committed);
        self.acks.send(&mut self.window, now_us, outbox);
    }

    /// See [`Leader::given_verdicts`](super::Leader::given_verdicts).
    pub fn given(&self, steps: &[Position]) -> Option<(Position, Vec<Verdict>)> {
        let (stored, last) = (self.window.stored(), self.window.last());
        let unstored = steps.iter().filter(|&&it| stored < it && it <= last);
        let slots = unstored.flat_map(|&it| self.window.span(Position(it.0 - 1), it));
        let mut given = Vec::new();
        for slot in slots {
            if slot.needs > 0 && slot.position <= self.inherited {
                return None;
            } else if slot.needs == 0 && !slot.must_be_stored_first() {
                given.push(slot);
            }
        }
        let verdict = |slot: &Slot| {
            Verdict::of_step(slot.position, slot.judgement.as_deref().cloned().unwrap_or_default())
        };
        Some((stored, given.into_iter().map(verdict).collect()))
    }

    /// See [`Leader::given_judgement`](super::Leader::given_judgement).
    pub fn given_judgement(&self, position: Position) -> Option<Option<Judgement>> {
        if position <= self.window.stored() {
            return Some(None);
        }
        (position <= self.window.last()).then_some(())?;
        let slot = self.window.span(Position(position.0 - 1), position).next()?;
        (slot.needs == 0 && !slot.must_be_stored_first())
            .then(|| Some(slot.judgement.as_deref().cloned().unwrap_or_default()))
    }

    pub fn next_wake_us(&mut self) -> Option<u64> {
        let store_us = self.has_verdicts_to_store().then(|| self.store_due_us(false));
        store_us.into_iter().chain(self.acks.next_due_us()).min()
    }

    /// An entry of verdicts, if one is due. Give its mark to [`Self::handle_stored`] once it is committed.
    pub fn poll_entry(&mut self, now_us: u64, with_a_batch: bool) -> Option<(Entry, Position)> {
        if now_us < self.store_due_us(with_a_batch) || !self.has_verdicts_to_store() {
            return None;
        }
        let (mut through, mut exceptions) = (self.window.stored(), Vec::new());
        let (answered, mut hops) = (self.window.answered(), 0);
        for slot in self.window.span(through, answered) {
            through = slot.position;
            let unstored = slot.judgement.as_deref().filter(|_| !slot.is_stored);
            exceptions.extend(unstored.map(|it| (through, it.clone())));
            hops += unstored.map_or(0, Judgement::hops);
            if exceptions.len() == EXCEPTIONS_PER_ENTRY || hops >= HOPS_PER_ENTRY {
                break;
            }
        }
        self.window.to_store.retain(|&position| position > through);
        let mut ahead = Vec::new();
        while exceptions.len() + ahead.len() < EXCEPTIONS_PER_ENTRY
            && hops < HOPS_PER_ENTRY
            && let Some(position) = self.window.to_store.pop_front()
        {
            hops += self.window.slot_mut(position).judgement.as_deref().map_or(0, Judgement::hops);
            ahead.push(position);
        }
        ahead.sort_unstable();
        for &position in &ahead {
            let judgement = self.window.slot_mut(position).judgement.as_deref().cloned();
            exceptions.push((position, judgement.unwrap_or_default()));
        }
        (self.ahead, self.proposed_us) = (Some(ahead), now_us);
        Some((Entry::Verdicts { through, exceptions }, through))
    }

    pub fn handle_stored(&mut self, through: Position, outbox: &mut Outbox) {
        self.window.remove_through(through, |slot| answer_waiters(slot, outbox));
        for position in self.ahead.take().expect("the entry was under way") {
            let slot = self.window.slot_mut(position);
            slot.is_stored = true;
            answer_waiters(slot, outbox);
        }
    }

    fn store_due_us(&self, with_a_batch: bool) -> u64 {
        let pause_us = if with_a_batch { STORE_US } else { STORE_ALONE_US };
        self.proposed_us + if self.window.to_store.is_empty() { pause_us } else { 0 }
    }

    fn has_verdicts_to_store(&mut self) -> bool {
        self.ahead.is_none()
            && (self.window.answered() > self.window.stored() || !self.window.to_store.is_empty())
    }
}

fn answer_waiters(slot: &mut Slot, outbox: &mut Outbox) {
    let answer = || answer_of(slot.position, slot.judgement.as_deref(), slot.unchecked);
    slot.waiters.iter().for_each(|&(tag, _)| outbox.answer_for(tag, slot.position, answer));
    slot.waiters.clear();
}

/// The final answer for each of a step's changes. No judgement means safe.
pub fn answer_of(position: Position, judgement: Option<&Judgement>, unchecked: bool) -> Answer {
    if judgement.is_none() && !unchecked {
        return Answer::Safe(position);
    }
    let verdict = Verdict::of_step(position, judgement.cloned().unwrap_or_default());
    Answer::Judged(Arc::new(Verdict { unchecked, ..verdict }))
}
