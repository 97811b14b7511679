//! An administrator's calls have one outcome, however many copies of them come, and however late.
//!
//! The attempt is looked up before anything is checked, since the grounds for a rejection come and
//! go. Its outcome is logged in one entry with what it has done, and answered only after that.

use hopcheck_ledger::Entry;

use super::Leader;

/// A copy is told this much of why its attempt was rejected.
const KEPT_REASON_CHARS: usize = 400;

/// Calls of different kinds may use the same number. The order of these is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Trust,
    Alerts,
    Waiver,
    Intents,
    Undo,
    Retirement,
    Revocation,
}

impl Order {
    fn key(self, attempt: u64) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&attempt.to_le_bytes(), self as u64)
    }
}

/// The calls whose steps the gate knows by their attempts. The order of these is a stored format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StepKind {
    Edit,
    Intents,
    Undo,
}

impl StepKind {
    pub const ALL: [Self; 3] = [Self::Edit, Self::Intents, Self::Undo];

    /// An outcome is kept under this if the kind was the first to use the number.
    pub fn claim(self, attempt: u64) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&attempt.to_le_bytes(), !(self as u64))
    }
}

/// What has become of an order that isn't rejected.
pub enum Taken {
    Done,
    /// It is a step, whose outcome the gate remembers.
    AsStep(super::PendingEdit),
}

impl Leader {
    /// Whether [`Self::obey_once`] may be called now. If not, ask again after each round of events.
    pub fn can_obey(&mut self, order: Order, attempt: u64) -> bool {
        // A copy can't be rejected while the gate may yet record its original.
        let is_undecided = order == Order::Intents
            && [attempt, StepKind::Intents.claim(attempt)]
                .into_iter()
                .any(|it| self.gating.gate.memory.is_in_gate(it));
        !is_undecided && self.recalls_with(attempt, Some(order.key(attempt)))
    }

    /// What the gate is to know a call by. The first kind to use a number keeps it, as earlier releases stored it.
    pub(super) fn attempt_in_gate(&mut self, kind: StepKind, attempt: u64) -> u64 {
        let memory = &mut self.gating.gate.memory;
        match StepKind::ALL
            .into_iter()
            .find(|it| memory.outcome_of_order(it.claim(attempt)).is_some())
        {
            Some(first) if first != kind => return kind.claim(attempt),
            Some(_) => {}
            None => {
                for (name, value) in memory.note_order(kind.claim(attempt), Ok(())) {
                    self.log(&Entry::Blob { name, value });
                }
            }
        }
        attempt
    }

    /// Runs `obey`, unless the attempt has an outcome. Answer only once a later entry is committed.
    pub fn obey_once(
        &mut self,
        order: Order,
        attempt: u64,
        obey: impl FnOnce(&mut Self) -> Result<Taken, String>,
    ) -> Result<Taken, String> {
        if let Some(earlier) = self.gating.gate.memory.outcome_of_order(order.key(attempt)) {
            return earlier.map(|()| Taken::Done).map_err(|why| {
                format!("{why} (when this attempt first came; send it again under another)")
            });
        }
        self.log_together(|leader| {
            let taken = obey(leader);
            let outcome = match &taken {
                Ok(Taken::AsStep(_)) => return taken,
                Ok(Taken::Done) => Ok(()),
                Err(why) => Err(why.chars().take(KEPT_REASON_CHARS).collect()),
            };
            for (name, value) in leader.gating.gate.memory.note_order(order.key(attempt), outcome) {
                leader.log(&Entry::Blob { name, value });
            }
            taken
        })
    }
}
