//! What the gate keeps in the log, so that an attempt has one outcome however often it is sent.
//!
//! A paused gateway may deliver its copy of an attempt long after the client was told, through
//! another, that nothing was recorded. And neither an edit nor an unnumbered change has a `seq` by
//! which to know a repeat.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Name, Position, Seq, Step, SwitchId, Verdict};

use crate::blobs::{self, Blobs};
use crate::ring::{PAGES, Ring, read_pages};
use crate::{Action, KeyedLine};

/// Where releases up to 0.4.0 kept the edits' positions.
const OLD_EDITS: &str = "gate.edits";
/// Where those up to 0.5.0 kept the attempts that were turned down, and the latest verdicts.
const OLD_TURNED_DOWN: &str = "gate.turned-down";
const OLD_VERDICTS: &str = "gate.verdicts";
/// The history counts from 1, so it has no verdict under this number.
const NO_VERDICT: u64 = 0;

/// A step's position, and the `seq` that each of its unnumbered switches had before it.
pub type Recorded = (Position, BTreeMap<SwitchId, Seq>);

/// Each ring is logged just before the steps that it speaks of.
pub struct Memory {
    /// By attempt, its number in the history of turned-down steps, which has its verdict.
    turned_down: Ring<u64>,
    last_number: u64,
    unlogged: Vec<(Arc<Step>, Verdict)>,
    /// By attempt.
    recorded: Ring<Recorded>,
    /// By position, the steps that were recorded under a key.
    lines: Ring<KeyedLine>,
    /// By position, the submission that each gated step was of.
    submissions: Ring<u64>,
    /// What an earlier release stored, to be deleted once it is logged anew.
    outdated: Vec<Name>,
}

impl Memory {
    /// For a log that ends at `position`, and has turned down so many steps.
    pub fn new(blobs: &Blobs, position: Position, turned_down: u64) -> Self {
        let mut memory = Self {
            turned_down: Ring::read(blobs, "gate.verdict-numbers"),
            last_number: turned_down,
            unlogged: Vec::new(),
            recorded: Ring::read(blobs, "gate.recorded"),
            lines: Ring::read(blobs, "gate.keyed-lines"),
            submissions: Ring::read(blobs, "gate.submissions"),
            outdated: Vec::new(),
        };
        // The last leader may have logged a position or a number, but not its step. Nobody was told
        // of that one. It is put right before any other step, which could be taken for it.
        memory.turned_down.retain(|_, number| *number <= turned_down);
        memory.take_over_old(blobs);
        memory.recorded.retain(|_, (at, _)| *at <= position);
        memory.lines.retain(|at, _| at <= position.0);
        memory.submissions.retain(|at, _| at <= position.0);
        memory
    }

    /// The number of the attempt's verdict, if it was turned down.
    pub fn turned_down(&self, attempt: u64) -> Option<u64> {
        self.turned_down.index.get(&attempt).copied()
    }

    /// From now on every copy of the attempt gets this verdict. Searches list it only if it has a step.
    pub fn turn_down(&mut self, attempt: u64, step: Option<Arc<Step>>, verdict: Verdict) {
        self.last_number += 1;
        self.turned_down.insert(attempt, self.last_number, 1);
        self.unlogged.push((step.unwrap_or_default(), verdict));
    }

    pub fn recorded(&self, attempt: u64) -> Option<&Recorded> {
        self.recorded.index.get(&attempt)
    }

    pub fn record(&mut self, attempt: u64, recorded: Recorded) {
        let weight = recorded.1.len().max(1);
        self.recorded.insert(attempt, recorded, weight);
    }

    pub fn record_line(&mut self, position: Position, line: KeyedLine) {
        self.lines.insert(position.0, line, 1);
    }

    pub fn record_submission(&mut self, position: Position, submission: u64) {
        self.submissions.insert(position.0, submission, 1);
    }

    pub fn submissions(&self) -> HashMap<u64, u64> {
        self.submissions.index.clone()
    }

    pub fn lines_under(&self, keys: &HashSet<u64>) -> HashMap<Position, KeyedLine> {
        let all = (!keys.is_empty()).then_some(&self.lines.index).into_iter().flatten();
        all.filter(|(_, it)| keys.contains(&it.key)).map(|(&at, &it)| (Position(at), it)).collect()
    }

    /// Logs what has changed since the last call.
    pub fn take_actions<T>(&mut self) -> impl Iterator<Item = Action<T>> + use<T> {
        let mut rings = self.turned_down.take_blobs();
        rings.append(&mut self.recorded.take_blobs());
        rings.append(&mut self.lines.take_blobs());
        rings.append(&mut self.submissions.take_blobs());
        let steps = std::mem::take(&mut self.unlogged);
        let deletions: Vec<_> = self.outdated.drain(..).map(|name| (name, None)).collect();
        let actions = [
            (!rings.is_empty()).then_some(Action::Log(rings)),
            (!steps.is_empty()).then_some(Action::TurnedDown(steps)),
            (!deletions.is_empty()).then_some(Action::Log(deletions)),
        ];
        actions.into_iter().flatten()
    }

    fn take_over_old(&mut self, blobs: &Blobs) {
        let edits: Option<Vec<(u64, Position)>> = blobs::read(blobs, OLD_EDITS);
        for (attempt, position) in edits.into_iter().flatten() {
            self.record(attempt, (position, BTreeMap::new()));
        }
        let verdicts = read_pages::<Vec<(u64, Verdict)>>(blobs, OLD_VERDICTS, PAGES);
        let mut verdicts: HashMap<_, _> = verdicts.into_iter().flat_map(|(_, page)| page).collect();
        let attempts = read_pages::<Vec<u64>>(blobs, OLD_TURNED_DOWN, PAGES);
        for attempt in attempts.into_iter().flat_map(|(_, page)| page) {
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
