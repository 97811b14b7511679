//! The verdicts that are old enough to page, and have yet to be looked at.
//!
//! The newest go first, so neither a storm of unsafe changes nor the history from before alerts were
//! turned on holds up the page for what breaks next. Most of a storm has been taken back by then, so
//! a few verdicts whose rules are still there go out of turn.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Judgement, Position, Reason, Row};
use serde::{Deserialize, Serialize};

use super::{MOST_MARKS, STRETCH};
use crate::cuts::MOST_REPLAYED;

/// A round reads this many stretches of verdicts.
const ROUND_READS: usize = 256;
/// A verdict that goes out of turn divides a span, so none does once there are this many.
const MOST_SPANS: usize = 16 * MOST_MARKS;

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

    /// The same, of those that have cut an entry off, by a step with a rule that no later one has altered.
    pub fn take_lasting(
        &mut self,
        ledger: &Ledger,
        floor: Position,
        wanted: usize,
    ) -> Result<Vec<(Position, Judgement, Option<u64>)>, Error> {
        let (mut taken, wanted) = (Vec::new(), wanted.min(MOST_SPANS.saturating_sub(self.0.len())));
        let last = self.0.last().map(|it| it.through).filter(|&it| it > floor && wanted > 0);
        let Some(last) = last else { return Ok(taken) };
        for position in lasting(ledger, floor, last)?.into_iter().rev().take(wanted) {
            let at = self.0.partition_point(|it| it.through < position);
            let span = self.0[at];
            let Some(judgement) = ledger.verdict(position)?.filter(|_| span.after < position)
            else {
                continue;
            };
            let rest = [
                Span { through: Position(position.0 - 1), ..span },
                Span { after: position, ..span },
            ];
            self.0.splice(at..=at, rest.into_iter().filter(|it| it.after < it.through));
            taken.push((position, judgement, span.unix_ms));
        }
        Ok(taken)
    }
}

fn may_page(verdict: &Judgement) -> bool {
    verdict.unexpected || !verdict.suspected.is_empty() || verdict.doubt == Some(Reason::TooComplex)
}

/// This only decides whose turn it is, so hashes stand for the rules and their keys.
fn lasting(ledger: &Ledger, floor: Position, last: Position) -> Result<BTreeSet<Position>, Error> {
    let after = floor.max(Position(last.0.saturating_sub(MOST_REPLAYED / 2))).max(ledger.oldest());
    let count = ledger.head().stored.0.saturating_sub(after.0).min(MOST_REPLAYED);
    let (hasher, mut writers) =
        (foldhash::quality::FixedState::default(), foldhash::HashMap::default());
    for verdict in ledger.verdicts(after).take(count as usize) {
        let (placed, judgement) = verdict?;
        if placed.position > last && writers.is_empty() {
            break;
        }
        let mut witnesses = judgement.violations.iter().chain(&judgement.suspected);
        let counts = placed.position <= last
            && may_page(&judgement)
            && witnesses.any(|it| it.finding == Some(Row::CutsOff));
        for (switch, op) in placed.step.ops() {
            let key = hasher.hash_one((switch, op.written()));
            if counts {
                writers.insert(key, (placed.position, hasher.hash_one(op)));
            } else if writers.get(&key).is_some_and(|it| it.1 != hasher.hash_one(op)) {
                writers.remove(&key);
            }
        }
    }
    Ok(writers.into_values().map(|it| it.0).collect())
}
