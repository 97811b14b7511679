//! Joins the shards' answers into verdicts, stores them, and only then gives them out.
//!
//! Whether a search gives up depends on a replica's past, and a weighing on what was known at the time.
//! So a verdict doesn't follow from the log, and the next leader could come to another one. Verdicts are
//! stored in any order, so a slow step holds up no other. After a second it is stored as [`owed`], and the
//! mark passes it.

mod acks;
mod owed;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hopcheck_ledger::{Entry, Placed};
use hopcheck_model::{Change, Judgement, Network, Position, Seq, SwitchId, Verdict};
use hopcheck_order::Stamp;

use self::acks::Acks;
use self::owed::Owed;
pub use self::window::Waiters;
use self::window::{Placing, Slot, Storage, Whereabouts, Window};
use super::batches::SPACING_US;
use super::{Outbox, Tag};
use crate::message::{Answer, OwedStatus};

/// Between them, these bound the leader's memory. What is owed counts too.
const UNSTORED_STEPS: usize = 1_000_000;
const UNSTORED_BYTES: usize = 64 << 20;
/// About 16 MiB of witnesses.
const SETTLING_HOPS: usize = 100_000;
const ENTRIES_UNDER_WAY: usize = 4;
/// How long an entry that only moves the mark waits for a batch to go with.
const MARK_ALONE_US: u64 = 8_000;
/// An entry ends once its verdicts weigh as much as so many hops, which is about 1 MiB.
const HOPS_PER_ENTRY: usize = 25_000;
/// What a judgement weighs at least, unless it is plainly safe.
const HOPS_PER_EXCEPTION: usize = 12;

/// The steps that have a position and no stored verdict, and who waits for each.
pub struct Verdicts {
    window: Window,
    owed: Owed,
    acks: Acks,
    committed: Position,
    /// The steps that have yet to be handed to the reviewer.
    accused: Vec<Position>,
    /// Verdicts of steps before the window, whose witnesses lack the `seq`s that only the ledger knows.
    lacking_seqs: Vec<(Position, Judgement)>,
    /// The hops of the witnesses that owed steps have come to have, until those are stored, and their sum.
    settling: BTreeMap<Position, usize>,
    settling_hops: usize,
    /// The stamped steps that have become owed, or with `false` been settled, since the reviewer was last told.
    stamped_news: Vec<(Position, bool)>,
    /// The steps whose verdicts have yet to be handed to the log.
    decided: VecDeque<Position>,
    /// For each entry of verdicts that is under way, the steps that it has verdicts of out of turn.
    under_way: VecDeque<Vec<Position>>,
    /// The mark of the last one.
    proposed: Position,
    proposed_us: u64,
}

/// What the log is doing, which decides when verdicts go to it.
#[derive(Clone, Copy)]
pub struct Traffic {
    /// The last step that it has been given.
    pub logged: Position,
    pub has_uncommitted: bool,
    /// The least time between entries that go alone, which is 0 unless the cluster is short of cores.
    pub spacing_us: u64,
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
    /// The switches, by index, stand at `seqs` after the `stored` step.
    pub fn new(stored: Position, seqs: &[Seq]) -> Self {
        Self {
            window: Window::new(stored, seqs),
            owed: Owed::default(),
            acks: Acks::default(),
            committed: stored,
            accused: Vec::new(),
            lacking_seqs: Vec::new(),
            settling: BTreeMap::new(),
            settling_hops: 0,
            stamped_news: Vec::new(),
            decided: VecDeque::new(),
            under_way: VecDeque::new(),
            proposed: stored,
            proposed_us: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        self.window.len() + self.owed.len() < UNSTORED_STEPS
            && self.window.bytes() + self.owed.bytes() < UNSTORED_BYTES
    }

    /// If not, the backlog is judged faster than its verdicts are stored.
    pub fn has_room_to_settle(&self) -> bool {
        self.settling_hops < SETTLING_HOPS
    }

    pub fn stored(&self) -> Position {
        self.window.stored()
    }

    /// Every step through here has its verdict, or is owed.
    pub fn answered(&mut self) -> Position {
        self.window.answered()
    }

    pub fn last(&self) -> Position {
        self.window.last()
    }

    /// How many committed steps have no verdict.
    pub fn lag(&self) -> u64 {
        self.window.lag(self.committed) + self.owed.len() as u64
    }

    pub fn owed_status(&self, now_us: u64) -> Option<OwedStatus> {
        self.owed.status(now_us)
    }

    pub fn seq_at(&self, switch: SwitchId, position: Position) -> Seq {
        self.window.seq_at(switch, position)
    }

    /// For a step that isn't committed, or is stamped and has no verdict.
    pub fn placed(&self, position: Position) -> Placed {
        let encoded =
            self.owed.encoded(position).map_or_else(|| self.window.encoded(position), Vec::from);
        postcard::from_bytes(&encoded).expect("it was encoded here")
    }

    fn slot_mut(&mut self, position: Position) -> &mut Slot {
        match position <= self.window.stored() {
            true => self.owed.slot_mut(position),
            false => self.window.slot_mut(position),
        }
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

    /// For a step that waits for no shard, since the gate has judged it. Its verdict can follow it into
    /// the log at once, and share its sync.
    pub fn handle_known(&mut self, position: Position, judgement: Judgement, network: &Network) {
        let slot = self.window.slot_mut(position);
        slot.add(judgement);
        if slot.needs == 1 && !slot.awaits_weighing() {
            self.decide(position, network);
        }
    }

    /// For a step whose verdict an earlier leader has stored.
    pub fn handle_inherited(&mut self, position: Position, judgement: Judgement) {
        let slot = self.window.slot_mut(position);
        slot.add(judgement);
        slot.storage = Storage::Stored;
    }

    /// For a step that an earlier leader has stored as owed. It waits for so many `shards`.
    pub fn handle_inherited_debt(&mut self, placed: &Placed, shards: u32, network: &Network) {
        let Placed { position, ref step, stamp } = *placed;
        let mut slot = Slot::new(position, stamp, shards + 1, Waiters::new());
        slot.is_owed = true;
        slot.changes.extend(step.changes.iter().map(|it| (it.switch, it.seq)));
        let placing = |(index, it): (u32, &Change)| Placing {
            position,
            seq: it.seq,
            digest: it.ops_digest(),
            index,
        };
        self.owed.insert(slot, &Vec::from_iter((0..).zip(&step.changes).map(placing)));
        if stamp.is_some() {
            let encoded = postcard::to_stdvec(placed).expect("a step is plain data");
            self.owed.keep_encoded(position, encoded);
            self.stamped_news.push((position, true));
        }
        self.handle_answer(position, None, network);
    }

    /// When the steps through a position were logged, for those that are inherited as owed.
    pub fn note_logged(&mut self, through: Position, unix_us: u64) {
        self.owed.note_old_commit(through, unix_us);
    }

    pub fn handle_committed(&mut self, through: Position, now_us: u64, network: &Network) {
        let after = std::mem::replace(&mut self.committed, through);
        self.acks.plan(after, through, now_us);
        self.owed.note_commit(through, now_us);
        for position in (after.0 + 1..=through.0).map(Position) {
            self.handle_answer(position, None, network);
        }
    }

    /// Counts one of the things that a verdict needs.
    pub fn handle_answer(
        &mut self,
        position: Position,
        found: Option<Judgement>,
        network: &Network,
    ) {
        let slot = self.slot_mut(position);
        if let Some(found) = found {
            slot.add(found);
        }
        slot.needs -= 1;
        if slot.needs > 0 || slot.storage != Storage::Undecided {
            return;
        }
        if slot.awaits_weighing() {
            (slot.weighed, slot.needs) = (true, 1);
            self.accused.push(position);
        } else {
            self.decide(position, network)
        }
    }

    fn decide(&mut self, position: Position, network: &Network) {
        let mut judgement = self.slot_mut(position).judgement.take();
        if let Some(found) = judgement.take_if(|it| position <= self.stored() && it.hops() > 0) {
            let hops = found.hops().max(HOPS_PER_EXCEPTION);
            self.settling.insert(position, hops);
            self.settling_hops += hops;
            return self.lacking_seqs.push((position, *found));
        }
        if let Some(judgement) = &mut judgement {
            let seq_of = |switch| self.window.seq_at(switch, position);
            judgement.fill_seqs(|name| network.past_switch_id(name).map_or(Seq(0), seq_of));
        }
        self.handle_whole(position, judgement);
    }

    /// Have the ledger fill in their witnesses' `seq`s, and give each to [`Self::handle_whole`].
    pub fn take_lacking_seqs(&mut self) -> Vec<(Position, Judgement)> {
        std::mem::take(&mut self.lacking_seqs)
    }

    /// Takes a verdict that is ready for the log. `None` is safe.
    pub fn handle_whole(&mut self, position: Position, judgement: Option<Box<Judgement>>) {
        let slot = self.slot_mut(position);
        (slot.judgement, slot.storage) = (judgement, Storage::Decided);
        self.decided.push_back(position);
    }

    /// The stamped steps that the ledger now has as owed, and with `false`, as settled.
    pub fn take_stamped_news(&mut self) -> Vec<(Position, bool)> {
        std::mem::take(&mut self.stamped_news)
    }

    /// A stamped step that the shards have found unsafe. It waits for one more answer: the reviewer's.
    pub fn poll_alarm(&mut self) -> Option<(Placed, Judgement)> {
        let position = self.accused.pop()?;
        let judgement = self.slot_mut(position).judgement.take();
        Some((self.placed(position), *judgement.expect("only unsafe steps are weighed")))
    }

    pub fn handle_repeat(&mut self, tag: Tag, change: &Change, outbox: &mut Outbox) -> Repeat {
        let Placing { position, digest, index, .. } =
            match self.window.find(change.switch, change.seq) {
                Whereabouts::At(placing) => placing,
                Whereabouts::BeforeWindow => match self.owed.find(change.switch, change.seq) {
                    Some(placing) => placing,
                    None => return Repeat::Stored,
                },
                Whereabouts::Skipped => return Repeat::Skipped,
            };
        if digest != change.ops_digest() {
            return Repeat::OtherOps;
        }
        let slot = self.slot_mut(position);
        slot.waiters.push((tag, index));
        if slot.storage == Storage::Stored {
            answer_waiters(slot, outbox);
        } else if position <= self.committed {
            outbox.answer(tag, Answer::Acked(position));
        }
        Repeat::Joined
    }

    /// Call this after each round of events.
    pub fn advance(&mut self, now_us: u64, outbox: &mut Outbox) {
        self.window.shed(self.committed);
        self.acks.send(&self.window, now_us, outbox);
        self.owed.advance(self.window.answered(), now_us);
    }

    /// Whether its real verdict is.
    pub fn is_stored(&self, position: Position) -> bool {
        if position <= self.window.stored() {
            return !self.owed.has(position);
        }
        position <= self.window.last() && self.window.slot(position).storage == Storage::Stored
    }

    pub fn next_wake_us(&mut self, traffic: Traffic) -> Option<u64> {
        self.due_us(traffic).into_iter().chain(self.acks.next_due_us()).min()
    }

    /// An entry of verdicts, if one is due, as it always is beside a batch. Give its mark to
    /// [`Self::handle_stored`] once it is committed.
    pub fn poll_entry(
        &mut self,
        now_us: u64,
        traffic: Traffic,
        with_a_batch: bool,
    ) -> Option<(Entry, Position)> {
        self.due_us(traffic).filter(|&it| with_a_batch || it <= now_us)?;
        let (mut exceptions, mut ahead, mut hops) = (Vec::new(), Vec::new(), 0);
        while hops < HOPS_PER_ENTRY && self.may_move_mark() {
            self.proposed = self.proposed.next();
            let slot = self.window.slot_mut(self.proposed);
            if slot.storage == Storage::Undecided {
                slot.is_owed = true;
                if slot.is_stamped {
                    self.owed.keep_encoded(self.proposed, self.window.encoded(self.proposed));
                }
                hops += 1;
                exceptions.push((self.proposed, Judgement::owed()));
            } else if let Some(Some(judgement)) = slot.propose() {
                hops += judgement.hops().max(HOPS_PER_EXCEPTION);
                exceptions.push((self.proposed, judgement.clone()));
            }
        }
        let is_owed = |it| it <= self.window.stored() || self.window.slot(it).is_owed;
        self.decided.retain(|&position| position > self.proposed || is_owed(position));
        let mut later = Vec::new();
        while hops < HOPS_PER_ENTRY
            && let Some(position) = self.decided.pop_front()
        {
            if position > traffic.logged {
                later.push(position);
            } else if let Some(judgement) = self.slot_mut(position).propose() {
                hops += judgement.map_or(1, |it| it.hops().max(HOPS_PER_EXCEPTION));
                exceptions.push((position, judgement.cloned().unwrap_or_default()));
                ahead.push(position);
            }
        }
        self.decided.extend(later);
        exceptions.sort_unstable_by_key(|it| it.0);
        // A switch's verdicts are given out in the order of their positions.
        ahead.sort_unstable();
        self.under_way.push_back(ahead);
        self.proposed_us = now_us;
        Some((Entry::Verdicts { through: self.proposed, exceptions }, self.proposed))
    }

    pub fn handle_stored(&mut self, through: Position, outbox: &mut Outbox) {
        self.window.remove_through(through, |mut slot, placings| {
            if slot.is_owed {
                self.stamped_news.extend(slot.is_stamped.then_some((slot.position, true)));
                self.owed.insert(slot, placings);
            } else {
                answer_waiters(&mut slot, outbox);
            }
        });
        for position in self.under_way.pop_front().expect("the entry was under way") {
            self.settling_hops -= self.settling.remove(&position).unwrap_or(0);
            let slot = self.slot_mut(position);
            slot.storage = Storage::Stored;
            answer_waiters(slot, outbox);
            if slot.is_owed && self.owed.remove(position).is_stamped {
                self.stamped_news.push((position, false));
            }
        }
        self.owed.forget_commits(through);
    }

    fn may_move_mark(&mut self) -> bool {
        self.proposed < self.owed.overdue() || self.proposed < self.window.answered()
    }

    fn due_us(&mut self, Traffic { logged, has_uncommitted, spacing_us }: Traffic) -> Option<u64> {
        let pause_us = if self.decided.iter().any(|&it| it <= logged) {
            // An entry that followed another at once would only wait for that one's sync.
            spacing_us.max(if has_uncommitted { SPACING_US } else { 0 })
        } else if self.may_move_mark() {
            MARK_ALONE_US
        } else {
            return None;
        };
        (self.under_way.len() < ENTRIES_UNDER_WAY).then_some(self.proposed_us + pause_us)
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
