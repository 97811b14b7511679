//! Remembers the values of a sketch's fans, and settles them on cycles.
//!
//! A walk that comes back to a fan that it is inside uses a guess for it, and is made again until
//! the guesses hold. Every cycle passes a fan.

use hopcheck_model::SwitchId;

use super::Sketch;
use super::outcome::OutcomeId;
use crate::store::{Side, Sided};

/// A cycle whose outcomes haven't settled after this many walks is left to the exact core.
const MOST_ROUNDS: u32 = 40;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Value {
    pub outcome: OutcomeId,
    /// The most links on a path, unless `cyclic`.
    pub height: u16,
    /// Some path may come to a state that the step changed.
    pub disturbed: bool,
    /// Some path comes to a cycle, if filters are ignored.
    pub cyclic: bool,
}

impl Value {
    pub fn of(outcome: OutcomeId) -> Self {
        Self { outcome, ..Self::default() }
    }

    /// With the paths of both, and this outcome.
    pub fn merged(self, other: Self, outcome: OutcomeId) -> Self {
        let height = self.height.max(other.height);
        Self {
            outcome,
            height,
            disturbed: self.disturbed | other.disturbed,
            cyclic: self.cyclic | other.cyclic,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Done,
    /// The walk is inside it, and its value is a guess.
    Open,
    /// The same, and the guess has been used.
    Guessed,
    /// To be walked again, with its value as the guess.
    Again,
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub(super) struct Memo {
    epoch: u32,
    progress: Sided<Progress>,
    values: Sided<Value>,
}

/// Until shown otherwise a cycle loops, and leads to nothing else.
const FIRST_GUESS: Value =
    Value { outcome: OutcomeId::LOOPING, height: 0, disturbed: false, cyclic: true };

impl Sketch<'_> {
    /// Runs a walk until the guesses that it made on cycles hold. Every walk starts here.
    #[inline]
    pub(super) fn settled(&mut self, mut walk: impl FnMut(&mut Self) -> Value) -> Value {
        for _ in 0..MOST_ROUNDS {
            self.sketcher.on_cycles.clear();
            self.unsettled = false;
            let value = walk(self);
            if !self.unsettled {
                return value;
            }
            for &(side, key) in &self.sketcher.on_cycles {
                self.sketcher.memos[key].progress[side] = Progress::Again;
            }
        }
        self.sketcher.outcomes.bdd.give_up();
        Value::default()
    }

    /// A key is a switch's index, for its route's fan if that is short, or comes after all those.
    #[inline(always)]
    pub(super) fn recall(&self, side: Side, key: usize) -> Option<Value> {
        let memo = self.sketcher.memos.get(key)?;
        (memo.epoch == self.sketcher.epoch && memo.progress[side] == Progress::Done)
            .then(|| memo.values[side])
    }

    /// Works out a fan that couldn't be recalled. `switch` is one that has it, and `walk` joins the values of its spokes.
    #[inline]
    pub(super) fn memoised(
        &mut self,
        side: Side,
        switch: SwitchId,
        key: usize,
        walk: impl FnOnce(&mut Self) -> Value,
    ) -> Value {
        let (epoch, memos) = (self.sketcher.epoch, &mut self.sketcher.memos);
        if key >= memos.len() {
            memos.resize(key + 1, Memo::default());
        }
        let memo = &mut memos[key];
        if memo.epoch != epoch {
            *memo = Memo {
                epoch,
                progress: Sided::from_fn(|_| Progress::Again),
                values: Sided::from_fn(|_| FIRST_GUESS),
            };
        }
        let guess = memo.values[side];
        let progress = std::mem::replace(&mut memo.progress[side], Progress::Open);
        if progress != Progress::Again {
            memo.progress[side] = Progress::Guessed;
            self.has_cycles = true;
            self.guesses_open += u32::from(progress == Progress::Open);
            if let Some(surveyed) = &mut self.surveyed {
                surveyed.switches.push(switch);
            }
            return guess;
        }
        if self.hops >= self.class.plane.settings.sketch_hops {
            self.sketcher.outcomes.bdd.give_up();
        }
        self.class.plane.budget.charge(1);
        self.hops += 1;
        let mut value = if self.gave_up() { Value::default() } else { walk(self) };
        self.hops -= 1;
        value.height = if value.cyclic { 0 } else { value.height.saturating_add(1) };

        let (memo, outcomes) = (&mut self.sketcher.memos[key], &mut self.sketcher.outcomes);
        if memo.progress[side] == Progress::Guessed {
            value.outcome = outcomes.hiding(value.outcome, outcomes.get(guess.outcome).hidden);
            self.unsettled |= value != guess;
            self.guesses_open -= 1;
        }
        (memo.progress[side], memo.values[side]) = (Progress::Done, value);
        if value.cyclic {
            self.sketcher.on_cycles.push((side, key));
        } else if !value.disturbed {
            (memo.progress, memo.values) =
                (Sided::from_fn(|_| Progress::Done), Sided::from_fn(|_| value));
        }
        value
    }
}
