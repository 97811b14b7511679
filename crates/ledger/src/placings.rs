//! Where each switch's changes were placed, which answers repeats and spells out cuts.

use hopcheck_model::{Position, Seq, SwitchId};
use serde::{Deserialize, Serialize};

use crate::state::Recent;
use crate::{Error, Ledger};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Placing {
    pub seq: Seq,
    pub position: Position,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

/// What became of a switch's `seq`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// It is above the switch's latest.
    NotPlaced,
    /// `digest` is the change's [`ops_digest`](hopcheck_model::Change::ops_digest).
    Placed { position: Position, digest: u64 },
    /// A resync went past it.
    Skipped,
    /// It was placed or skipped before the history that is retained.
    NotRetained,
}

impl From<Option<&Placing>> for Placement {
    /// The outcome of a search in the segment in which the switch went past the `seq`.
    fn from(found: Option<&Placing>) -> Self {
        found.map_or(Self::Skipped, |&Placing { position, digest, .. }| Self::Placed {
            position,
            digest,
        })
    }
}

pub(crate) fn seq_of(cut: &[Seq], switch: SwitchId) -> Seq {
    cut.get(switch.index()).copied().unwrap_or_default()
}

fn advance(cut: &mut Vec<Seq>, switch: SwitchId, seq: Seq) {
    if cut.len() <= switch.index() {
        cut.resize(switch.index() + 1, Seq(0));
    }
    cut[switch.index()] = seq;
}

impl Recent {
    fn find(&self, switch: SwitchId, seq: Seq) -> Placement {
        let placings = self.placings.get(switch.index()).map_or(&[][..], Vec::as_slice);
        let found = placings.binary_search_by_key(&seq, |placing| placing.seq);
        found.ok().map(|index| &placings[index]).into()
    }

    /// `None` if the switch had made no change in the segment by then.
    fn own_seq_at(&self, switch: SwitchId, position: Position) -> Option<Seq> {
        let placings = self.placings.get(switch.index())?;
        let placed = placings.partition_point(|placing| placing.position <= position);
        placings[..placed].last().map(|placing| placing.seq)
    }

    fn seq_at(&self, switch: SwitchId, position: Position) -> Seq {
        self.own_seq_at(switch, position).unwrap_or(seq_of(&self.cut_before, switch))
    }

    fn cut(&self, position: Position) -> Vec<Seq> {
        let mut cut = self.cut_before.clone();
        for switch in (0..self.placings.len() as u32).map(SwitchId) {
            if let Some(seq) = self.own_seq_at(switch, position) {
                advance(&mut cut, switch, seq);
            }
        }
        cut
    }
}

impl Ledger {
    /// Looks up a change that may be a repeat. A recent one is answered from memory.
    pub fn find(&self, switch: SwitchId, seq: Seq) -> Result<Placement, Error> {
        let state = self.state();
        if seq > seq_of(&state.cut, switch) {
            return Ok(Placement::NotPlaced);
        }
        if let Some(recent) = state.recent().rev().find(|it| seq_of(&it.cut_before, switch) < seq) {
            return Ok(recent.find(switch, seq));
        }
        let archive = state.archive.clone();
        drop(state);

        // The segment wanted is the last that began below the `seq`.
        let (mut low, mut high) = (0, archive.segments.len());
        while low < high {
            let middle = low.midpoint(high);
            if seq_of(&archive.segments[middle].index()?.cut_before, switch) < seq {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        let Some(segment) = archive.segments[..low].last() else {
            return Ok(Placement::NotRetained);
        };
        let index = segment.index()?;
        let blocks = index.placings.partition_point(|(first, _)| *first <= (switch, seq));
        let Some(&(_, block)) = index.placings[..blocks].last() else {
            return Ok(Placement::Skipped);
        };
        let placings = segment.cached::<Vec<(SwitchId, Placing)>>(block)?;
        let found = placings.binary_search_by_key(&(switch, seq), |(id, it)| (*id, it.seq));
        Ok(found.ok().map(|index| &placings[index].1).into())
    }

    /// One switch's `seq` at a position. It costs far less than the whole cut.
    pub fn seq_at(&self, switch: SwitchId, position: Position) -> Result<Seq, Error> {
        let state = self.state();
        state.require(position)?;
        let segments = &state.archive.segments;
        let Some(segment) = segments.iter().find(|it| it.summary.through > position).cloned()
        else {
            let recent = state.recent().rev().find(|recent| recent.after <= position);
            return Ok(recent
                .expect("memory begins where the segments end")
                .seq_at(switch, position));
        };
        drop(state);
        let index = segment.index()?;
        let first = index.placings.partition_point(|((first, _), _)| *first < switch);
        let end = index.placings.partition_point(|((first, _), _)| *first <= switch);
        for &(_, block) in index.placings[first.saturating_sub(1)..end].iter().rev() {
            let placings = segment.cached::<Vec<(SwitchId, Placing)>>(block)?;
            let placed =
                placings.partition_point(|(id, it)| (*id, it.position) <= (switch, position));
            if let Some((_, placing)) = placings[..placed].last().filter(|it| it.0 == switch) {
                return Ok(placing.seq);
            }
        }
        Ok(seq_of(&index.cut_before, switch))
    }

    /// Each switch's `seq` at a position, by switch id. A switch past the end is at 0.
    pub fn cut(&self, position: Position) -> Result<Vec<Seq>, Error> {
        let state = self.state();
        state.require(position)?;
        let segments = &state.archive.segments;
        let Some(segment) = segments.iter().find(|it| it.summary.through > position).cloned()
        else {
            let recent = state.recent().rev().find(|recent| recent.after <= position);
            return Ok(recent.expect("memory begins where the segments end").cut(position));
        };
        drop(state);
        let index = segment.index()?;
        let mut cut = index.cut_before.clone();
        let blocks = index.placings.iter().map(|(_, block)| *block).collect();
        for placings in segment.read_each::<Vec<(SwitchId, Placing)>>(blocks) {
            for (switch, placing) in placings? {
                if placing.position <= position {
                    advance(&mut cut, switch, placing.seq);
                }
            }
        }
        Ok(cut)
    }
}
