//! The candidates that are being judged, in the order in which they will be decided.
//!
//! Each is judged on the committed cut, then the steps placed since, then the candidates before it,
//! as if those had all passed. When that turns out wrong, by a candidate dropping out or another step
//! getting in, only the headers of that step can fare differently. So the rest keep their order and
//! their judgements, and are judged again for those headers alone.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::{Footprint, Judgement, Seq, SwitchId};
use smallvec::SmallVec;

use super::Candidate;
use super::decide::{Outcomes, passes};
use super::touched::Touched;
use crate::message::{Packed, Role};

pub struct Entry {
    /// Rises along the line.
    pub id: usize,
    pub candidate: Candidate,
    pub packed: Packed,
    pub footprint: Footprint,
    /// Once nothing is awaited, and until it is doubted, these two say whether it passes.
    pub judgement: Judgement,
    pub blind: Option<SwitchId>,
    /// The rounds that have yet to answer for it.
    awaited: SmallVec<[u64; 2]>,
    /// Several rounds each speak for some of its headers. That can show only that it passes.
    is_patched: bool,
    is_unjudged: bool,
    /// Its screening has found something. It keeps its place, but nothing is judged on top of it.
    pub is_suspect: bool,
}

#[derive(Default)]
pub struct Line {
    pub entries: VecDeque<Entry>,
    /// Steps that the entries were judged on top of, and that won't be placed, each with its id.
    dropped: Vec<(usize, Packed)>,
    /// What those may have altered, and the steps that got in.
    doubted: Touched,
    /// The latter alone.
    pub intruded: Touched,
    /// It has a step that no other may be judged on top of, and takes no more.
    pub is_closed: bool,
    ids: usize,
}

impl Entry {
    fn is_plainly_safe(&self) -> bool {
        self.judgement == Judgement::default() && self.blind.is_none()
    }
}

impl Line {
    pub fn push(&mut self, candidate: Candidate) {
        self.ids += 1;
        self.entries.push_back(Entry {
            id: self.ids,
            packed: Packed::new(&candidate.step),
            footprint: candidate.step.footprint(),
            candidate,
            judgement: Judgement::default(),
            blind: None,
            awaited: SmallVec::new(),
            is_patched: false,
            is_unjudged: true,
            is_suspect: false,
        });
    }

    pub fn counted_on(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| !entry.is_suspect)
    }

    /// Each switch's last `seq` in the line.
    pub fn seqs(&self) -> BTreeMap<SwitchId, Seq> {
        let changes = self.counted_on().flat_map(|entry| &entry.candidate.step.changes);
        changes.map(|change| (change.switch, change.seq)).collect()
    }

    /// The first entry, if it is a suspect, or its judgement is that of the next position.
    pub fn pop_judged(&mut self) -> Option<Entry> {
        self.entries.pop_front_if(|first| {
            first.is_suspect
                || !first.is_unjudged
                    && first.awaited.is_empty()
                    && !self.doubted.meets(&first.footprint)
        })
    }

    /// Call this for each entry that is taken out and not placed.
    pub fn note_dropped(&mut self, entry: &Entry) {
        if !entry.is_suspect {
            self.doubted.add(&entry.footprint);
            self.dropped.push((entry.id, entry.packed.clone()));
        }
    }

    pub fn has_dropped(&self) -> bool {
        !self.dropped.is_empty()
    }

    /// Another step is placed ahead of the line.
    pub fn note_intruder(&mut self, footprint: &Footprint) {
        self.doubted.add(footprint);
        self.intruded.add(footprint);
    }

    /// Whether some entry waits for a round that hasn't been sent.
    pub fn needs_round(&self) -> bool {
        self.counted_on().any(|entry| entry.is_unjudged || self.doubted.meets(&entry.footprint))
    }

    /// What each step is to do in a new round, in order. Nothing is doubted afterwards.
    pub fn cast(&mut self, round: u64) -> Vec<(Packed, Role)> {
        let mut dropped = std::mem::take(&mut self.dropped);
        dropped.sort_unstable_by_key(|(id, _)| *id);
        let (mut dropped, mut cast) = (dropped.into_iter().peekable(), Vec::new());
        for entry in self.entries.iter_mut().filter(|entry| !entry.is_suspect) {
            while let Some((_, packed)) = dropped.next_if(|(id, _)| *id < entry.id) {
                cast.push((packed, Role::Dropped));
            }
            let is_doubted = self.doubted.meets(&entry.footprint);
            let is_thorough = entry.candidate.is_thorough;
            let role =
                if entry.is_unjudged || is_doubted && (is_thorough || !entry.is_plainly_safe()) {
                    (entry.is_unjudged, entry.is_patched) = (false, false);
                    entry.awaited = SmallVec::from_slice(&[round]);
                    if is_thorough { Role::Judged(entry.id) } else { Role::Screened(entry.id) }
                } else if is_doubted {
                    entry.is_patched = true;
                    entry.awaited.push(round);
                    Role::Rescreened(entry.id)
                } else {
                    Role::Given
                };
            cast.push((entry.packed.clone(), role));
        }
        self.forget_doubts();
        cast
    }

    /// For when they bear on no entry.
    pub fn forget_doubts(&mut self) {
        self.dropped.clear();
        (self.doubted, self.intruded) = Default::default();
    }

    /// Takes in what a round found, or with `None`, that it has to be sent again.
    pub fn handle_round(&mut self, round: u64, mut outcomes: Option<Outcomes>) {
        for entry in self.entries.iter_mut().filter(|entry| entry.awaited.contains(&round)) {
            entry.awaited.retain(|awaited| *awaited != round);
            let Some(outcomes) = &mut outcomes else {
                entry.is_unjudged = true;
                continue;
            };
            entry.judgement = outcomes.judgements.remove(&entry.id).unwrap_or_default();
            entry.blind = outcomes.blinded.remove(&entry.id);
            entry.is_unjudged |= entry.is_patched && !entry.is_plainly_safe();
            if !entry.candidate.is_thorough && !passes(&entry.judgement) {
                entry.is_suspect = true;
                entry.awaited.clear();
                self.doubted.add(&entry.footprint);
                self.dropped.push((entry.id, entry.packed.clone()));
            }
        }
    }

    /// Empties the line.
    pub fn dissolve(&mut self) -> Vec<Candidate> {
        self.forget_doubts();
        self.entries.drain(..).map(|entry| entry.candidate).collect()
    }
}
