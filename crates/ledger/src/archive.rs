//! The files that are retained, when to add a checkpoint to them, and which to let go.
//!
//! The segments have consecutive numbers. They begin at 1, or right after the oldest checkpoint,
//! so the tables can be rebuilt at any position that they hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_model::Position;

use crate::Settings;
use crate::part::{Part, Summary};

/// A reader of the tables merges about this many segments at most.
const SEGMENTS_PER_CHECKPOINT: usize = 64;
/// Nobody reads during a load, so a checkpoint then only bounds the width of the last merge.
const SEGMENTS_PER_CHECKPOINT_IN_A_LOAD: usize = 256;
/// A checkpoint is also due once the segments since hold this fraction of its rules.
const FRACTION: u64 = 4;
/// Verdicts are stored within this time of their steps, unless something holds them up.
const OVERDUE_US: u64 = 1_000_000;

#[derive(Clone, Default)]
pub(crate) struct Archive {
    /// Steps are retained after this position, and cuts and tables from it.
    pub oldest: Position,
    pub checkpoints: Vec<Arc<Part>>,
    pub segments: Vec<Arc<Part>>,
    /// The checkpoints whose verdicts were overdue, each with when those were first seen to be stored.
    pub delayed: BTreeMap<Position, Option<u64>>,
}

/// What retention must know of the present.
pub(crate) struct Present {
    /// The steps after this may yet have to be judged.
    pub settled: Position,
    /// A reader or a review needs the steps after this.
    pub held: Option<Position>,
    /// Sweeps have yet to read the steps after this.
    pub swept: Option<Position>,
    pub elapsed_us: u64,
    /// How long it is known to have been since `elapsed_us` last moved.
    pub quiet_us: u64,
    /// None has been turned down or shelved.
    pub has_no_attempts: bool,
}

pub(crate) fn total<'a>(
    parts: impl IntoIterator<Item = &'a Arc<Part>>,
    count: impl Fn(&Summary) -> u64,
) -> u64 {
    parts.into_iter().map(|part| count(&part.summary)).sum()
}

impl Archive {
    pub fn parts(&self) -> impl Iterator<Item = &Arc<Part>> {
        self.checkpoints.iter().chain(&self.segments)
    }

    fn segments_after(&self, checkpoint: Option<&Arc<Part>>) -> &[Arc<Part>] {
        let number = checkpoint.map_or(0, |checkpoint| checkpoint.summary.number);
        &self.segments[self.segments.partition_point(|it| it.summary.number <= number)..]
    }

    /// The fewest files, oldest first, whose runs make the tables as near to a position as whole
    /// files can without passing it.
    pub fn runs_through(&self, position: Position) -> Vec<Arc<Part>> {
        let reached = |part: &&Arc<Part>| part.summary.through <= position;
        let checkpoint = self.checkpoints.iter().rfind(reached);
        let segments = self.segments_after(checkpoint).iter().take_while(reached);
        checkpoint.into_iter().chain(segments).cloned().collect()
    }

    pub fn latest_runs(&self) -> Vec<Arc<Part>> {
        self.runs_through(Position(u64::MAX))
    }

    pub fn checkpoint_is_due(&self, loading: bool, settings: &Settings) -> bool {
        let checkpoint = self.checkpoints.last();
        let segments = self.segments_after(checkpoint);
        if loading {
            return segments.len() >= SEGMENTS_PER_CHECKPOINT_IN_A_LOAD;
        }
        let rules = total(segments, |it| it.rules);
        segments.len() >= SEGMENTS_PER_CHECKPOINT
            || rules * FRACTION > total(checkpoint, |it| it.rules)
            // History goes a checkpoint at a time, so none may hold back most of the allowance.
            || total(segments, |it| it.bytes) > settings.max_bytes / FRACTION
    }

    fn note_delays(&mut self, present: &Present) {
        for Summary { through, elapsed_us, .. } in self.checkpoints.iter().map(|it| &it.summary) {
            if *through > present.settled && elapsed_us + OVERDUE_US < present.elapsed_us {
                self.delayed.insert(*through, None);
            }
        }
        for (_, judged_us) in self.delayed.range_mut(..=present.settled) {
            judged_us.get_or_insert(present.elapsed_us);
        }
        self.delayed.retain(|&through, _| through > self.oldest);
    }

    /// Lets go of the history that retention no longer asks for.
    pub fn trim(&mut self, present: &Present, settings: &Settings) {
        self.note_delays(present);
        let mut next = 0;
        while let Some(checkpoint) = self.checkpoints.get(next) {
            let Summary { number, through, elapsed_us, .. } = checkpoint.summary;
            let age = Duration::from_micros(present.elapsed_us.saturating_sub(elapsed_us));
            let later = self.segments_after(Some(checkpoint));
            let outlived = age >= settings.time
                && total(later, |it| it.changes) >= settings.changes
                && present.swept.is_none_or(|swept| through <= swept);
            let too_large = total(self.parts(), |it| it.bytes) > settings.max_bytes;
            // A sender has as long to ask again for a verdict that was delayed.
            let judged_us = self.delayed.get(&through).copied().flatten().unwrap_or(elapsed_us);
            let judged_for_us = present.elapsed_us.saturating_sub(judged_us) + present.quiet_us;
            let needed = through > present.settled
                || present.held.is_some_and(|it| through > it)
                || Duration::from_micros(judged_for_us) < settings.rewind;
            // A checkpoint that replaces just a base's segments costs no history.
            let is_free = through == Position(0) && present.has_no_attempts;
            if !is_free && (needed || !(outlived || too_large)) {
                return;
            }
            self.oldest = through;
            self.segments.retain(|segment| segment.summary.number > number);
            self.checkpoints.drain(..next);
            next = 1;
        }
    }
}
