//! Answers [`Output::LookUp`](crate::Output::LookUp) from the ledger.
//!
//! When a gateway's clients move, thousands of repeats come at once. Their witnesses can be a thousand times
//! their size, so they are answered in parts.

use hopcheck_gate::FORGOTTEN;
use hopcheck_ledger::{Error, Ledger, Placed, Placement};
use hopcheck_model::{Change, Judgement, Position};
use hopcheck_order::Refusal;

use crate::leader::{Tag, answer_of};
use crate::message::{Answer, bulk};
use crate::old_repeats;

/// A part ends with the verdict that takes its witnesses past this.
const WITNESS_BYTES: usize = 4 << 20;

/// Those that are still to be answered. They come switch by switch, and are read by position, from the last
/// of this list to its first.
pub struct Repeats(Vec<(Tag, Change, Placement)>);

impl Repeats {
    pub fn find(ledger: &Ledger, repeats: Vec<(Tag, Change)>) -> Result<Self, Error> {
        let find = |(tag, change): (Tag, Change)| {
            ledger.find(change.switch, change.seq).map(|placement| (tag, change, placement))
        };
        let mut all: Vec<_> = repeats.into_iter().map(find).collect::<Result<_, _>>()?;
        all.sort_by_key(|it| match it.2 {
            Placement::Placed { position, .. } => Some(position),
            _ => None,
        });
        all.reverse();
        Ok(Self(all))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next_part(&mut self, ledger: &Ledger) -> Result<Vec<(Tag, Answer)>, Error> {
        let unplaced = self.0.partition_point(|it| matches!(it.2, Placement::Placed { .. }));
        let old =
            Vec::from_iter(self.0.extract_if(unplaced.., |it| it.2 == Placement::NotRetained));
        let mut part = Vec::new();
        if !old.is_empty() {
            let changes = Vec::from_iter(old.iter().rev().map(|it| &it.1));
            part.extend(
                old.iter().rev().map(|it| it.0).zip(old_repeats::answers(ledger, &changes)?),
            );
        }
        let (mut reader, mut bytes) = (StoredVerdicts { ledger, stretch: Vec::new() }, 0);
        while bytes < WITNESS_BYTES
            && let Some((tag, change, placement)) = self.0.pop()
        {
            let answer = match repeat(&mut reader, &change, placement) {
                Err(Error::NotRetained { .. }) => Answer::Refused(FORGOTTEN.into()),
                answer => answer?,
            };
            if let Answer::Judged(verdict) = &answer
                && part.last().is_none_or(|(_, last)| !answer.shares_with(last))
            {
                bytes += bulk(verdict.violations.iter().chain(&verdict.suspected));
            }
            part.push((tag, answer));
        }
        Ok(part)
    }
}

fn repeat(
    stored: &mut StoredVerdicts,
    change: &Change,
    placement: Placement,
) -> Result<Answer, Error> {
    let refused = |refusal: Refusal| Ok(Answer::Refused(refusal.to_string()));
    match placement {
        Placement::Placed { position, digest } if digest == change.ops_digest() => {
            stored.get(position)
        }
        Placement::Placed { .. } => refused(Refusal::OtherOps),
        Placement::Skipped => refused(Refusal::Skipped),
        Placement::NotRetained => Ok(Answer::Refused(FORGOTTEN.into())),
        // The ledger was replaced by a peer's copy meanwhile, so this node no longer leads.
        Placement::NotPlaced => Err(Error::Interrupted),
    }
}

/// Repeats are of nearby positions, so verdicts are read a stretch at a time.
struct StoredVerdicts<'a> {
    ledger: &'a Ledger,
    stretch: Vec<(Position, Answer)>,
}

impl StoredVerdicts<'_> {
    const STRETCH: u64 = 256;

    fn get(&mut self, position: Position) -> Result<Answer, Error> {
        let find = |stretch: &[(Position, Answer)]| {
            stretch.binary_search_by_key(&position, |it| it.0).ok()
        };
        if find(&self.stretch).is_none() {
            let before = position.0 - 1;
            let after = (before - before % Self::STRETCH).max(self.ledger.oldest().0).min(before);
            let verdicts = self.ledger.verdicts(Position(after)).take(Self::STRETCH as usize);
            let answer = |(placed, judgement): (Placed, Judgement)| {
                let judgement = Some(&judgement).filter(|it| **it != Judgement::default());
                let unchecked = placed.stamp.is_some_and(|stamp| stamp.unchecked);
                (placed.position, answer_of(placed.position, judgement, unchecked))
            };
            // The leader itself answers for a step that is owed.
            let verdicts = verdicts.filter(|it| !it.as_ref().is_ok_and(|it| it.1.is_owed()));
            self.stretch = verdicts.map(|it| it.map(answer)).collect::<Result<_, _>>()?;
        }
        Ok(self.stretch[find(&self.stretch).ok_or(Error::Interrupted)?].1.clone())
    }
}
