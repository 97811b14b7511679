//! Storing verdicts and notices, and knowing which verdicts are owed.
//!
//! A step that was owed has two exceptions: `owed`, and later the one that settles it. A watch replays both,
//! and every other reader wants only the last.

use hopcheck_model::{Judgement, Notice, Outcome, Position};

use crate::pages::Stream;
use crate::state::State;
use crate::{Error, Ledger};

/// A watch reads all the steps that one notice settles together.
const SETTLED_A_NOTICE: usize = 256;

impl State {
    /// See [`Entry::Verdicts`](crate::Entry::Verdicts).
    pub fn store_verdicts(
        &mut self,
        through: Position,
        exceptions: &[(Position, Judgement)],
        page_bytes: usize,
    ) -> Result<(), Error> {
        let highest = exceptions.iter().map(|(position, _)| *position).fold(through, Position::max);
        if highest > self.head.position {
            return Err(Error::BadEntry(format!("the verdict at {highest} comes before its step")));
        }
        let mut settled = Vec::new();
        for &(position, ref judgement) in exceptions {
            let is_first = position > self.head.stored;
            if is_first && judgement.is_owed() {
                if position > through {
                    return Err(Error::BadEntry(format!("{position} is owed ahead of the mark")));
                }
                self.owed.insert(position);
            } else if !judgement.is_owed() && self.owed.remove(&position) {
                settled.push(position);
            } else if !is_first {
                continue;
            }
            self.open.pages[Stream::Exceptions as usize].push(position, judgement, page_bytes);
            let outcome = Some(judgement.outcome()).filter(|it| *it != Outcome::Safe);
            self.open.results.extend(outcome.map(|it| (position, it)));
        }
        settled.sort_unstable();
        for settled in settled.chunks(SETTLED_A_NOTICE).map(Vec::from) {
            let notice = Notice { position: self.head.position, settled, ..Notice::default() };
            self.store_notice(&notice, page_bytes);
        }
        self.head.stored = self.head.stored.max(through);
        self.head.first_owed = self.owed.first().copied();
        Ok(())
    }

    pub fn store_notice(&mut self, notice: &Notice, page_bytes: usize) {
        self.head.notices += 1;
        let (position, record) = (self.head.position, (self.head.notices, notice));
        self.open.pages[Stream::Notices as usize].push(position, &record, page_bytes);
    }
}

impl Ledger {
    /// The steps whose verdicts are owed, in order.
    pub fn owed(&self) -> Vec<Position> {
        self.state().owed.iter().copied().collect()
    }

    /// How many of those there are in a range.
    pub fn count_owed(&self, range: &std::ops::RangeInclusive<Position>) -> usize {
        if range.is_empty() { 0 } else { self.state().owed.range(range.clone()).count() }
    }
}
