//! Tags on the ends of paths, so that one formula can say which ends a header comes to.
//!
//! A mark is one value of a few selector variables near the top of the order. A union of marked
//! formulas is then no larger than its parts, which it wouldn't be with a variable for each mark.

use foldhash::HashMap;

use super::atoms::FENCED;
use crate::audit::Cause;
use crate::sets::{Bdd, Level, Set};

const SELECTOR: std::ops::Range<Level> = 2..26;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Mark {
    DeadEnd,
    Cause(Cause),
}

/// Valid until the [`Bdd`] is cleared.
#[derive(Default)]
pub(super) struct Marks {
    sets: HashMap<Mark, Set>,
    by_number: Vec<Mark>,
}

impl Marks {
    pub fn set(&mut self, bdd: &mut Bdd, mark: &Mark) -> Set {
        self.sets.get(mark).copied().unwrap_or_else(|| {
            let number = self.sets.len();
            let set = SELECTOR.rev().zip(0..).fold(Set::ALL, |below, (level, bit)| {
                match number >> bit & 1 {
                    0 => bdd.branch(level, below, Set::NONE),
                    _ => bdd.branch(level, Set::NONE, below),
                }
            });
            self.sets.insert(mark.clone(), set);
            self.by_number.push(mark.clone());
            set
        })
    }

    /// Each mark in a formula, with what is left of the formula under it, and whether that is so
    /// only inside the fence.
    pub fn split(&self, bdd: &Bdd, set: Set, found: &mut impl FnMut(&Mark, Set, bool)) {
        let mut open = vec![(set, 0, 0, false)];
        while let Some((set, level, number, fenced)) = open.pop() {
            if set.is_empty() {
                continue;
            }
            if level == SELECTOR.end {
                found(&self.by_number[number], set, fenced);
                continue;
            }
            let (low, high) = bdd.branches(set, level);
            let bit = usize::from(SELECTOR.contains(&level));
            open.push((low, level + 1, number << bit, fenced));
            open.extend((high != low || bit == 1).then_some((
                high,
                level + 1,
                number << bit | bit,
                fenced || level == FENCED,
            )));
        }
    }
}
