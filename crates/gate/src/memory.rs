//! What the gate keeps in the log, so that an attempt has one outcome however often it is sent.
//!
//! A paused gateway may deliver its copy of an attempt long after the client was told, through
//! another, that nothing was recorded. And neither an edit nor an unnumbered change has a `seq` by
//! which to know a repeat.
//!
//! The latest attempts are in rings, and the rest on the ledger's shelves. So before anything is asked
//! about a line or an attempt that has just come, [`Memory::recall`] must have said yes to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use foldhash::HashMap;
use hopcheck_messages::Sending;
use hopcheck_model::{Name, Position, Seq, Shelf, ShelfKey, Step, SwitchId, Verdict};

use crate::blobs::{self, Blob, Blobs};
use crate::held_lines::HeldLines;
use crate::ring::{Ring, read_pages};
use crate::shelves::{self, Shelves};
use crate::{Action, Ground, KeyedLine};

/// Where releases up to 0.4.0 kept the edits' positions.
const OLD_EDITS: &str = "gate.edits";
/// Where those up to 0.5.0 kept the attempts that were turned down, and the latest verdicts.
const OLD_TURNED_DOWN: &str = "gate.turned-down";
const OLD_VERDICTS: &str = "gate.verdicts";
/// The history counts from 1, so it has no verdict under this number.
const NO_VERDICT: u64 = 0;
/// So much of the reason for a rejection takes the room of one more value.
const REASON_BYTES: usize = 16;

/// A step's position, and the `seq` that each of its unnumbered switches had before it.
pub type Recorded = (Position, BTreeMap<SwitchId, Seq>);

/// What has become of an attempt. Its copies share one for as long as any is undecided, however many
/// other attempts are decided meanwhile.
#[derive(Default)]
pub struct Fate {
    /// The number of its verdict in the history of turned-down steps.
    pub turned_down: OnceLock<u64>,
    pub recorded: OnceLock<Recorded>,
}

/// Each ring is logged just before the steps that it speaks of.
pub struct Memory {
    turned_down: Ring<u64>,
    last_number: u64,
    unlogged: Vec<(Arc<Step>, Verdict)>,
    recorded: Ring<Recorded>,
    lines: Ring<KeyedLine>,
    refused: Ring<Ground>,
    orders: Ring<Result<(), String>>,
    pub(crate) held: HeldLines,
    pub(crate) shelves: Shelves,
    /// By attempt. Those that no candidate has any more are swept out once there are `most_fates`.
    fates: HashMap<u64, Weak<Fate>>,
    most_fates: usize,
    /// What an earlier release stored, to be deleted once it is logged anew.
    outdated: Vec<Name>,
}

impl Memory {
    /// For a log that ends at `position`, and has turned down so many steps.
    pub(crate) fn new(blobs: &Blobs, position: Position, turned_down: u64) -> Self {
        let mut memory = Self {
            turned_down: Ring::read(blobs, "gate.verdict-numbers", Shelf::TurnedDown),
            last_number: turned_down,
            unlogged: Vec::new(),
            recorded: Ring::read(blobs, "gate.recorded", Shelf::Recorded),
            lines: Ring::read(blobs, "gate.keyed-lines", Shelf::Lines),
            refused: Ring::read(blobs, "gate.refused", Shelf::Refused),
            orders: Ring::read(blobs, "gate.orders", Shelf::Orders),
            held: HeldLines::new(blobs),
            shelves: Shelves::default(),
            fates: HashMap::default(),
            most_fates: 0,
            outdated: Vec::new(),
        };
        // The last leader may have logged a position or a number, but not its step. Nobody was told
        // of that one. It is put right before any other step, which could be taken for it.
        memory.turned_down.retain(|_, number| *number <= turned_down);
        memory.take_over_old(blobs);
        memory.recorded.retain(|_, (at, _)| *at <= position);
        memory.lines.retain(|at, _| at <= position.0);
        memory
    }

    /// Whether these may be asked about now. If not, the ledger is read
    /// first: call this again after each event. `may_have` is false for a key that the ledger lacks.
    pub fn recall(
        &mut self,
        sendings: impl Iterator<Item = Sending>,
        attempts: impl Iterator<Item = u64>,
        may_have: impl Fn(ShelfKey) -> bool,
    ) -> bool {
        let mut keys = Vec::new();
        if self.refused.has_overflowed() {
            keys.extend(sendings.filter_map(|it| self.refused.lacked(it)));
        }
        let Self { recorded, turned_down, orders, .. } = self;
        if recorded.has_overflowed() || turned_down.has_overflowed() || orders.has_overflowed() {
            let lacked = |it| [recorded.lacked(it), turned_down.lacked(it), orders.lacked(it)];
            keys.extend(attempts.flat_map(lacked).flatten());
        }
        keys.retain(|key| may_have(*key));
        self.shelves.recall(keys)
    }

    /// The ledger has the oldest [`Action::Shelve`] that hasn't been reported.
    pub fn handle_shelved(&mut self) {
        self.shelves.handle_stored();
    }

    pub fn refusal(&self, sending: Sending) -> Option<Ground> {
        self.refused.get(sending, &self.shelves)
    }

    /// Answer the line only once the gate's next actions are committed.
    pub fn refuse(&mut self, sending: Sending, ground: Ground) {
        self.refused.insert(sending, ground, 1);
    }

    /// Has the copies of an attempt that are already in the gate share a refusal.
    pub fn refuse_undecided(&mut self, attempt: u64, refusal: &Verdict) {
        if self.is_in_gate(attempt) {
            self.turn_down(attempt, None, Verdict { recorded: Some(false), ..refusal.clone() });
        }
    }

    /// Whether the attempt has been turned down, or has been recorded under `seq`s that the gate chose.
    pub fn is_decided(&self, attempt: u64) -> bool {
        self.turned_down(attempt).is_some() || self.recorded(attempt).is_some()
    }

    /// For an administrator's call. `None` for a new attempt.
    pub fn outcome_of_order(&self, key: u64) -> Option<Result<(), String>> {
        self.orders.get(key, &self.shelves)
    }

    /// Returns what to log.
    pub fn note_order(&mut self, key: u64, outcome: Result<(), String>) -> Vec<Blob> {
        let weight = 1 + outcome.as_ref().map_or_else(|why| why.len() / REASON_BYTES, |()| 0);
        self.orders.insert(key, outcome, weight);
        self.orders.take_blobs()
    }

    /// Whether a copy of the attempt has yet to be dealt with.
    pub fn is_in_gate(&self, attempt: u64) -> bool {
        self.fates.get(&attempt).is_some_and(|it| it.strong_count() > 0)
    }

    /// For a candidate that has just come.
    pub(crate) fn fate(&mut self, attempt: u64) -> Arc<Fate> {
        if let Some(shared) = self.fates.get(&attempt).and_then(Weak::upgrade) {
            return shared;
        }
        if self.fates.len() >= self.most_fates {
            self.fates.retain(|_, it| it.strong_count() > 0);
            self.most_fates = 2 * self.fates.len() + 1024;
            self.fates.shrink_to(self.most_fates);
        }
        let fate = Arc::new(Fate {
            turned_down: self.turned_down(attempt).map(OnceLock::from).unwrap_or_default(),
            recorded: self.recorded(attempt).map(OnceLock::from).unwrap_or_default(),
        });
        self.fates.insert(attempt, Arc::downgrade(&fate));
        fate
    }

    fn turned_down(&self, attempt: u64) -> Option<u64> {
        self.turned_down.get(attempt, &self.shelves)
    }

    /// From now on every copy of the attempt gets this verdict. Searches list it only if it has a step.
    pub(crate) fn turn_down(&mut self, attempt: u64, step: Option<Arc<Step>>, verdict: Verdict) {
        self.last_number += 1;
        self.held.remove_attempt(attempt);
        self.turned_down.insert(attempt, self.last_number, 1);
        self.unlogged.push((step.unwrap_or_default(), verdict));
        if let Some(fate) = self.fates.get(&attempt).and_then(Weak::upgrade) {
            fate.turned_down.get_or_init(|| self.last_number);
        }
    }

    pub fn recorded(&self, attempt: u64) -> Option<Recorded> {
        self.recorded.get(attempt, &self.shelves)
    }

    pub(crate) fn record(&mut self, attempt: u64, recorded: Recorded) {
        if let Some(fate) = self.fates.get(&attempt).and_then(Weak::upgrade) {
            fate.recorded.get_or_init(|| recorded.clone());
        }
        let weight = recorded.1.len().max(1);
        self.recorded.insert(attempt, recorded, weight);
    }

    /// The positions of the gated changes after this one, and whether none of them can have been shelved.
    pub(crate) fn gated_after(&self, position: Position) -> (BTreeSet<Position>, bool) {
        let all = self.lines.index.keys().map(|&it| Position(it));
        let later = BTreeSet::from_iter(all.filter(|&it| it > position));
        let are_all = !self.lines.has_overflowed() || later.len() < self.lines.index.len();
        (later, are_all)
    }

    pub(crate) fn record_line(&mut self, position: Position, line: KeyedLine) {
        self.lines.insert(position.0, line, 1);
        self.held.remove(line, None);
    }

    /// By position, those that the ledger may lack.
    pub(crate) fn latest_lines(&self) -> HashMap<u64, KeyedLine> {
        let mut lines = self.lines.index.clone();
        lines.extend(self.shelves.leaving(Shelf::Lines).map(|(at, it)| (at, shelves::decode(it))));
        lines
    }

    /// Logs what has changed since the last call, and reads what is to be recalled.
    pub(crate) fn take_actions<T>(&mut self) -> impl Iterator<Item = Action<T>> + use<T> {
        self.turned_down.shelve(&mut self.shelves);
        self.recorded.shelve(&mut self.shelves);
        self.lines.shelve(&mut self.shelves);
        self.refused.shelve(&mut self.shelves);
        self.orders.shelve(&mut self.shelves);
        let mut rings = self.turned_down.take_blobs();
        rings.append(&mut self.recorded.take_blobs());
        rings.append(&mut self.lines.take_blobs());
        rings.append(&mut self.refused.take_blobs());
        rings.extend(self.held.take_blobs());
        let steps = std::mem::take(&mut self.unlogged);
        let deletions: Vec<_> = self.outdated.drain(..).map(|name| (name, None)).collect();
        let actions = [
            (!rings.is_empty()).then_some(Action::Log(rings)),
            (!steps.is_empty()).then_some(Action::TurnedDown(steps)),
            (!deletions.is_empty()).then_some(Action::Log(deletions)),
        ];
        self.shelves.take_actions().into_iter().chain(actions.into_iter().flatten())
    }

    fn take_over_old(&mut self, blobs: &Blobs) {
        let edits: Option<Vec<(u64, Position)>> = blobs::read(blobs, OLD_EDITS);
        for (attempt, position) in edits.into_iter().flatten() {
            self.record(attempt, (position, BTreeMap::new()));
        }
        let verdicts = read_pages::<Vec<(u64, Verdict)>>(blobs, OLD_VERDICTS);
        let mut verdicts: HashMap<_, _> =
            verdicts.into_iter().flat_map(|page| page.values).collect();
        let attempts = read_pages::<Vec<u64>>(blobs, OLD_TURNED_DOWN);
        for attempt in attempts.into_iter().flat_map(|page| page.values) {
            match verdicts.remove(&attempt).filter(|_| self.turned_down(attempt).is_none()) {
                Some(verdict) => self.turn_down(attempt, None, verdict),
                None => self.turned_down.insert(attempt, NO_VERDICT, 1),
            }
        }
        let is_old = |name: &&Name| {
            [OLD_EDITS, OLD_TURNED_DOWN, OLD_VERDICTS].iter().any(|it| name.starts_with(it))
        };
        self.outdated = blobs.keys().filter(is_old).cloned().collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Carries out the first so many of its actions.
    fn log(memory: &mut Memory, most: usize, blobs: &mut Blobs, history: &mut Vec<Verdict>) {
        for action in memory.take_actions::<()>().take(most) {
            match action {
                Action::Log(all) => all.into_iter().for_each(|(name, value)| {
                    blobs.remove(&name);
                    blobs.extend(value.map(|value| (name, value)));
                }),
                Action::TurnedDown(steps) => history.extend(steps.into_iter().map(|it| it.1)),
                _ => unreachable!(),
            }
        }
    }

    #[test]
    fn the_attempts_of_an_earlier_release_are_kept_but_not_an_edit_that_the_log_lost() {
        // Edits 5 and 6 at positions 2 and 3, and page 0 of those turned down, with attempt 9.
        let old = [("gate.edits", &[2, 5, 2, 6, 3][..]), ("gate.turned-down.0", &[0, 1, 9])];
        let mut blobs: Blobs = old.map(|(name, bytes)| (name.into(), bytes.into())).into();
        for position in [2, 3] {
            let mut memory = Memory::new(&blobs, Position(position), 0);
            let positions = [5, 6].map(|attempt| memory.recorded(attempt).map(|it| it.0));
            assert_eq!(positions, [Some(Position(2)), None]);
            assert_eq!(memory.turned_down(9), Some(NO_VERDICT));
            log(&mut memory, usize::MAX, &mut blobs, &mut Vec::new());
        }
    }

    fn shelvings(memory: &mut Memory) -> Vec<Name> {
        let page = |action| match action {
            Action::Shelve(it) => Some(it.page),
            _ => None,
        };
        memory.take_actions::<()>().filter_map(page).collect()
    }

    #[test]
    fn a_full_ring_of_an_earlier_release_is_shelved_oldest_first() {
        let page = |number: u64| {
            let values = Vec::from_iter((0..512).map(|it| (number * 512 + it, Ground::Names)));
            blobs::write(&format!("gate.refused.{}", number % 128), &(number, values))
        };
        let blobs = (130..258).map(page).map(|(name, bytes)| (name, bytes.unwrap())).collect();
        let mut memory = Memory::new(&blobs, Position(0), 0);
        memory.refuse(1, Ground::NoBase);
        assert_eq!(shelvings(&mut memory), ["gate.refused.2"]);
        assert_eq!(memory.refusal(130 * 512), Some(Ground::Names));
    }

    #[test]
    fn an_attempt_is_known_all_the_way_to_the_ledger_and_back() {
        let mut memory = Memory::new(&Blobs::new(), Position(0), 0);
        let copy = memory.fate(0);
        (0..66_000).for_each(|attempt| memory.record(attempt, (Position(attempt), [].into())));
        assert!(shelvings(&mut memory).is_empty(), "its step isn't logged yet");
        assert_eq!(shelvings(&mut memory), ["gate.recorded.0"]);

        // A read that began before the ledger had the page may have missed it.
        let recall = |memory: &mut Memory, attempt| {
            memory.recall([].into_iter(), [attempt].into_iter(), |it| it.0 == Shelf::Recorded)
        };
        assert!(!recall(&mut memory, 70_000));
        shelvings(&mut memory);
        memory.handle_shelved();
        shelvings(&mut memory);
        assert!(recall(&mut memory, 1) && memory.recorded(1).is_some());
        memory.shelves.handle_recalled(vec![None]);
        shelvings(&mut memory);
        assert!(recall(&mut memory, 70_000));

        assert!(copy.recorded.get().is_some() && !recall(&mut memory, 1));
        shelvings(&mut memory);
        let recorded: Recorded = (Position(1), [].into());
        memory.shelves.handle_recalled(vec![Some(shelves::encode(&recorded))]);
        assert!(recall(&mut memory, 1) && memory.recorded(1) == Some(recorded));
    }

    #[test]
    fn the_verdicts_of_0_5_0_move_to_the_history_wherever_a_leader_fails() {
        let verdict = Verdict::refused(None, None, "the first");
        for logged in 0..=3 {
            let old = [
                blobs::write("gate.turned-down.0", &(0u64, vec![(8u64, ()), (9, ())])),
                blobs::write("gate.verdicts.0", &(0u64, vec![(9u64, &verdict)])),
            ];
            let mut blobs: Blobs = old.map(|(name, bytes)| (name, bytes.unwrap())).into();
            let mut history = Vec::new();
            for most in [logged, usize::MAX, usize::MAX] {
                let mut memory = Memory::new(&blobs, Position(0), history.len() as u64);
                assert_eq!([8, 9].map(|it| memory.turned_down(it)), [Some(NO_VERDICT), Some(1)]);
                log(&mut memory, most, &mut blobs, &mut history);
            }
            assert_eq!(history, std::slice::from_ref(&verdict));
            assert_eq!(Vec::from_iter(blobs.keys()), ["gate.verdict-numbers.0"]);
        }
    }
}
