//! Every fan's spokes, kept once, at four bytes each, for as long as something holds the fan.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use hopcheck_model::{End, SwitchId};
use smallvec::SmallVec;

use super::fan::{ENDS, FanId, Spoke, Target};
use crate::store::{Door, Index, make_room};

/// A spoke to a door 0 with no `out` filters is its switch's number. Any other has this bit, and
/// its place in a table.
const UNUSUAL: u32 = 1 << 31;

#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    len: u32,
}

pub(super) struct Spokes {
    codes: Vec<u32>,
    /// Never freed, since a network has only so many ports and doors.
    unusual: Vec<Spoke>,
    unusual_places: Index,
    /// By fan, as are the next two.
    spans: Vec<Span>,
    delivering: Vec<bool>,
    holders: Vec<u32>,
    ids: Index,
    /// By number of spokes. A new fan takes over both the id and the span.
    free: Vec<Vec<FanId>>,
    hasher: RandomState,
}

impl Spokes {
    pub fn new() -> Self {
        Self {
            codes: Vec::new(),
            unusual: Vec::new(),
            unusual_places: Index::default(),
            spans: vec![Span::default(); ENDS.len()],
            delivering: ENDS.map(|end| end == End::Delivered).into(),
            holders: vec![0; ENDS.len()],
            ids: Index::default(),
            free: Vec::new(),
            hasher: RandomState::default(),
        }
    }

    pub fn make_room(&mut self) {
        make_room(&mut self.codes);
        make_room(&mut self.spans);
        make_room(&mut self.unusual);
    }

    #[inline]
    pub fn span(&self, fan: FanId) -> Range<usize> {
        let Span { start, len } = self.spans[fan.index()];
        start as usize..start as usize + len as usize
    }

    #[inline(always)]
    pub fn at(&self, place: usize) -> Spoke {
        let code = self.codes[place];
        if code & UNUSUAL != 0 {
            return self.unusual[(code ^ UNUSUAL) as usize];
        }
        Spoke { departure: None, to: Target::Door(Door { switch: SwitchId(code), index: 0 }) }
    }

    #[inline]
    pub fn delivers(&self, fan: FanId) -> bool {
        self.delivering[fan.index()]
    }

    /// Counts one more holder of the fan with these spokes, which are sorted and distinct.
    pub fn acquire(&mut self, spokes: &[Spoke]) -> FanId {
        let codes: SmallVec<[u32; 64]> = spokes.iter().map(|&spoke| self.code(spoke)).collect();
        let hash = self.hasher.hash_one(&codes[..]);
        let known = self.ids.find(hash, |id| self.codes[self.span(FanId(id))] == codes[..]);
        let fan = known.map(FanId).unwrap_or_else(|| {
            let fan = self.vacant(codes.len());
            let span = self.span(fan);
            self.codes[span].copy_from_slice(&codes);
            self.delivering[fan.index()] = spokes.iter().any(|it| matches!(it.to, Target::Edge(_)));
            self.ids.insert(hash, fan.0);
            fan
        });
        self.holders[fan.index()] += 1;
        fan
    }

    /// Counts one holder fewer. With none left, the id may come to stand for another fan.
    pub fn release(&mut self, fan: FanId) {
        if fan.end().is_some() {
            return;
        }
        self.holders[fan.index()] -= 1;
        if self.holders[fan.index()] == 0 {
            let codes = &self.codes[self.span(fan)];
            self.ids.remove(self.hasher.hash_one(codes), fan.0);
            if codes.len() >= self.free.len() {
                self.free.resize_with(codes.len() + 1, Vec::new);
            }
            self.free[codes.len()].push(fan);
        }
    }

    fn vacant(&mut self, len: usize) -> FanId {
        self.free.get_mut(len).and_then(Vec::pop).unwrap_or_else(|| {
            let start = u32::try_from(self.codes.len()).expect("a shard has under 2^32 spokes");
            self.spans.push(Span { start, len: len as u32 });
            self.codes.resize(self.codes.len() + len, 0);
            self.delivering.push(false);
            self.holders.push(0);
            FanId(self.spans.len() as u32 - 1)
        })
    }

    fn code(&mut self, spoke: Spoke) -> u32 {
        if let Spoke { departure: None, to: Target::Door(Door { switch, index: 0 }) } = spoke
            && switch.0 & UNUSUAL == 0
        {
            return switch.0;
        }
        let hash = self.hasher.hash_one(spoke);
        let known = self.unusual_places.find(hash, |place| self.unusual[place as usize] == spoke);
        UNUSUAL
            | known.unwrap_or_else(|| {
                self.unusual_places.insert(hash, self.unusual.len() as u32);
                self.unusual.push(spoke);
                self.unusual.len() as u32 - 1
            })
    }
}
