//! The verdicts that are old enough to page, and have yet to be looked at.
//!
//! The newest go first, so neither a storm of unsafe changes nor the history from before alerts were
//! turned on holds up the page for what breaks next.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Judgement, Position, Reason};
use serde::{Deserialize, Serialize};

use super::{MOST_MARKS, STRETCH};

/// A round reads this many stretches of verdicts.
const ROUND_READS: usize = 256;

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Arrears(Vec<Span>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Span {
    after: Position,
    through: Position,
    /// When the service had them. `None` if alerts were off then.
    unix_ms: Option<u64>,
}

impl Arrears {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn waiting_since_ms(&self) -> Option<u64> {
        self.0.iter().find_map(|it| it.unix_ms)
    }

    pub fn take_back(&mut self, now_ms: u64) {
        self.0.iter_mut().flat_map(|it| &mut it.unix_ms).for_each(|it| *it = now_ms.min(*it));
    }

    pub fn push(&mut self, after: Position, through: Position, unix_ms: Option<u64>) {
        let is_full = self.0.len() >= MOST_MARKS;
        match self.0.last_mut() {
            _ if after >= through => {}
            Some(last) if is_full && last.through == after => last.through = through,
            _ => self.0.push(Span { after, through, unix_ms }),
        }
    }

    /// Up to `wanted` of the newest verdicts after `floor` that may page, each with its time.
    pub fn take(
        &mut self,
        ledger: &Ledger,
        floor: Position,
        wanted: usize,
    ) -> Result<Vec<(Position, Judgement, Option<u64>)>, Error> {
        let (mut taken, oldest) = (Vec::new(), ledger.oldest());
        self.0.retain(|it| it.through > oldest);
        let may_page = |it: &Judgement| {
            it.unexpected || !it.suspected.is_empty() || it.doubt == Some(Reason::TooComplex)
        };
        let mut read = 0;
        while let Some(span) = self.0.last_mut().filter(|it| it.through > floor)
            && taken.len() < wanted
            && read < ROUND_READS as u64 * STRETCH
        {
            let end = span.after.max(oldest);
            let after = end.max(Position(span.through.0.saturating_sub(STRETCH)));
            let verdicts = ledger.exceptions(after.next()..=span.through)?.into_iter().rev();
            read += span.through.0 - after.0;
            span.through = after;
            for (position, judgement) in verdicts.filter(|it| may_page(&it.1)) {
                if taken.len() == wanted {
                    span.through = position;
                    break;
                }
                taken.push((position, judgement, span.unix_ms));
            }
            if span.through <= end {
                self.0.pop();
            }
        }
        Ok(taken)
    }
}
