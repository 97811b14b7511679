//! The candidates that are being judged, in the order in which they will be decided.
//!
//! Each is judged on the committed cut, then the steps placed since, then the candidates before it,
//! as if those had all passed. When that turns out wrong, only the headers in the footprint of the step
//! that dropped out or got in can fare differently. So the rest keep their order, and those whose
//! footprints miss it keep their judgements. A footprint holds whatever the tables are. What the shards
//! say that a step reaches doesn't, and so never vouches for a judgement here.

use std::collections::VecDeque;

use hopcheck_model::{Footprint, Judgement, KeyRange, Scope, SwitchId};
use smallvec::SmallVec;

use crate::candidate::Candidate;
use crate::footprints::{Footprints, ranges};
use crate::numbering::Ahead;
use crate::slow::Proof;
use crate::trial::{Outcomes, Packed, Role, Trial, passes};

pub struct LineEntry<T> {
    /// Rises along the line.
    pub id: usize,
    pub candidate: Candidate<T>,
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
    /// Its screening has found something, or a shard has left it as slow. It keeps its place, but
    /// nothing is judged on top of it.
    pub is_suspect: bool,
    /// It became a suspect on top of another state than the one that it follows, and may well pass.
    pub may_be_cleared: bool,
    /// What it bears on, if the shards have said so. The footprint says little of a filter or group.
    reach: Option<Vec<KeyRange>>,
    reach_round: Option<u64>,
    pub is_wide: bool,
    /// It was found to pass beside the line, and is first in it.
    proof: Option<Proof>,
}

pub struct Line<T> {
    pub entries: VecDeque<LineEntry<T>>,
    /// An entry has left without being placed, and others may have counted on its `seq`s.
    pub has_dropped: bool,
    /// What the steps that got in may have altered.
    intruded: Footprints,
    /// It has a step that no other may be judged on top of, and takes no more.
    pub is_closed: bool,
    ids: usize,
}

impl<T> LineEntry<T> {
    /// The destinations that it may bear on.
    pub fn ranges(&self) -> impl Iterator<Item = KeyRange> {
        let footprint = self.reach.is_none().then(|| ranges(&self.footprint));
        self.reach.iter().flatten().copied().chain(footprint.into_iter().flatten())
    }

    /// A step that it may have been judged on top of won't come before it.
    fn note_dropped(&mut self, dropped: &Footprints) {
        if !dropped.meets(ranges(&self.footprint)) {
            return;
        }
        self.may_be_cleared = self.is_suspect;
        self.is_unjudged = !self.is_suspect;
        self.awaited.clear();
    }

    /// Says whether that makes it a suspect.
    fn handle_round(&mut self, round: u64, outcomes: &mut Outcomes) -> bool {
        self.judgement = outcomes.judgements.remove(&self.id).unwrap_or_default();
        self.blind = outcomes.blinded.remove(&self.id);
        self.is_unjudged |= self.is_patched && !self.is_plainly_safe();
        self.is_wide |= outcomes.wide.contains(&self.id);
        if self.reach_round == Some(round) {
            self.reach = Some(outcomes.reaches.remove(&self.id).unwrap_or_default());
        }
        if let Some(proof) = &self.proof {
            match proof.updated(std::mem::take(&mut self.judgement)) {
                Some(judgement) => self.judgement = judgement,
                None => (self.proof, self.is_unjudged) = (None, true),
            }
        }
        self.is_suspect = outcomes.left.contains(&self.id)
            || !self.candidate.is_thorough && !passes(&self.judgement);
        if self.is_suspect {
            // A later round may have been about to clear it.
            self.may_be_cleared = !std::mem::take(&mut self.awaited).is_empty();
        }
        self.is_suspect
    }

    fn is_plainly_safe(&self) -> bool {
        self.judgement == Judgement::default() && self.blind.is_none()
    }

    fn can_be_patched(&self) -> bool {
        !self.candidate.is_thorough && self.is_plainly_safe()
    }

    fn cast_afresh(&mut self, round: u64, is_hurried: bool, trial: &mut Trial) -> Role {
        (self.is_unjudged, self.is_patched, self.is_wide) = (false, false, false);
        self.awaited = SmallVec::from_slice(&[round]);
        let is_hurried = is_hurried && self.candidate.may_be_left;
        trial.hurried.extend(is_hurried.then_some(self.id));
        // A proof doesn't say whether the step meets a blind switch.
        self.proof.take_if(|_| !trial.blind.is_empty());
        // With one, the shards in which nothing overtook the step wouldn't tell their part.
        let wants_reach =
            trial.wants_reaches && self.proof.is_none() && self.footprint == Footprint::Everything;
        (self.reach, self.reach_round) = (None, wants_reach.then_some(round));
        match &self.proof {
            Some(proof) => {
                trial.overtaken = proof.overtaken.to_scope();
                trial.witnessed = proof.lasting_kinds();
                Role::Updated(self.id)
            }
            None if self.candidate.is_thorough => Role::Judged(self.id),
            None => Role::Screened(self.id),
        }
    }
}

impl<T> Line<T> {
    pub fn new() -> Self {
        let (entries, intruded) = Default::default();
        Self { entries, has_dropped: false, intruded, is_closed: false, ids: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn push(&mut self, candidate: Candidate<T>) {
        self.ids += 1;
        self.entries.push_back(LineEntry {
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
            may_be_cleared: false,
            reach: None,
            reach_round: None,
            is_wide: false,
            proof: None,
        });
    }

    /// Starts an empty line with one that was found to pass on an earlier cut.
    pub fn begin_with(&mut self, candidate: Candidate<T>, proof: Proof) {
        assert!(self.entries.is_empty(), "a proof holds only for what has been placed");
        self.push(candidate);
        self.entries[0].proof = Some(proof);
    }

    /// Whether a step that has got in may bear on the entry.
    fn is_doubted(&self, entry: &LineEntry<T>) -> bool {
        self.intruded.meets(ranges(&entry.footprint))
    }

    pub fn counted_on(&self) -> impl Iterator<Item = &LineEntry<T>> {
        self.entries.iter().filter(|entry| !entry.is_suspect)
    }

    /// What one that joins the line is behind. A suspect has its `seq`s for as long as its place.
    pub fn ahead(&self) -> Ahead {
        let mut ahead = Ahead::default();
        self.entries.iter().for_each(|entry| ahead.push(&entry.candidate));
        ahead
    }

    /// The first entry, if it is a suspect, or its judgement is that of the next position.
    pub fn first_judged(&self) -> Option<&LineEntry<T>> {
        let is_judged =
            |it: &LineEntry<T>| !it.is_unjudged && it.awaited.is_empty() && !self.is_doubted(it);
        self.entries.front().filter(|first| first.is_suspect || is_judged(first))
    }

    pub fn pop(&mut self, is_placed: bool) -> LineEntry<T> {
        let mut first = self.entries.pop_front().expect("the line has a first entry");
        first.may_be_cleared |= self.is_doubted(&first);
        self.has_dropped |= !is_placed;
        if !is_placed && !first.is_suspect {
            let mut dropped = Footprints::default();
            dropped.add(ranges(&first.footprint));
            self.entries.iter_mut().for_each(|entry| entry.note_dropped(&dropped));
        }
        first
    }

    /// Takes out those that can't follow the ones before them any more. `fits` may renumber one.
    pub fn take_misfits(
        &mut self,
        mut fits: impl FnMut(&mut Candidate<T>, &Ahead) -> bool,
    ) -> Vec<Candidate<T>> {
        let (mut misfits, mut ahead, mut dropped) =
            (Vec::new(), Ahead::default(), Footprints::default());
        for mut entry in std::mem::take(&mut self.entries) {
            let first_seqs: SmallVec<[_; 1]> = entry.candidate.seqs().collect();
            if fits(&mut entry.candidate, &ahead) {
                if !entry.candidate.seqs().eq(first_seqs) {
                    entry.packed = Packed::new(&entry.candidate.step);
                }
                entry.note_dropped(&dropped);
                ahead.push(&entry.candidate);
                self.entries.push_back(entry);
            } else {
                dropped.add(ranges(&entry.footprint).filter(|_| !entry.is_suspect));
                misfits.push(entry.candidate);
            }
        }
        self.has_dropped = false;
        misfits
    }

    /// Whether a report has got in the way of an entry.
    pub fn has_conflict(&self) -> bool {
        self.counted_on().any(|entry| self.intruded.meets(ranges(&entry.footprint)))
    }

    /// The destinations on which a report would.
    pub fn scope(&self) -> Scope {
        self.counted_on().flat_map(|entry| ranges(&entry.footprint)).collect()
    }

    /// Another step is placed ahead of the line.
    pub fn note_intruder(&mut self, footprint: &Footprint) {
        if self.entries.is_empty() {
            return;
        }
        self.intruded.add(ranges(footprint));
        if let Some(proof) = self.entries.front_mut().and_then(|first| first.proof.as_mut()) {
            proof.overtaken.add(ranges(footprint));
        }
    }

    /// Whether some entry waits for a round that hasn't been sent.
    pub fn needs_round(&self) -> bool {
        self.counted_on().any(|entry| entry.is_unjudged || self.is_doubted(entry))
    }

    /// Adds to a new round what each step is to do in it. Nothing is doubted afterwards.
    pub fn cast(&mut self, round: u64, is_hurried: bool, trial: &mut Trial) {
        trial.intruded = self.intruded.to_scope();
        let doubts: Vec<bool> = self.counted_on().map(|entry| self.is_doubted(entry)).collect();
        for (entry, is_doubted) in self.entries.iter_mut().filter(|it| !it.is_suspect).zip(doubts) {
            let role = if entry.is_unjudged || is_doubted && !entry.can_be_patched() {
                entry.cast_afresh(round, is_hurried, trial)
            } else if is_doubted {
                // A report may have altered what its filter or group replaces.
                (entry.reach, entry.reach_round) = (None, None);
                entry.is_patched = true;
                entry.awaited.push(round);
                Role::Rescreened(entry.id)
            } else {
                Role::Given
            };
            trial.steps.push((entry.packed.clone(), role));
        }
        self.forget_doubts();
    }

    /// For when they bear on no entry but suspects.
    pub fn forget_doubts(&mut self) {
        let intruded = std::mem::take(&mut self.intruded);
        for entry in self.entries.iter_mut().filter(|it| it.is_suspect) {
            entry.may_be_cleared |= intruded.meets(ranges(&entry.footprint));
        }
    }

    /// Takes in what a round found, or with `None`, that it has to be sent again.
    pub fn handle_round(&mut self, round: u64, mut outcomes: Option<Outcomes>) {
        let mut suspected = Footprints::default();
        for entry in &mut self.entries {
            let mut is_new_suspect = false;
            if let Some(index) = entry.awaited.iter().position(|it| *it == round) {
                entry.awaited.remove(index);
                match &mut outcomes {
                    Some(outcomes) => is_new_suspect = entry.handle_round(round, outcomes),
                    None => entry.is_unjudged = true,
                }
            }
            entry.note_dropped(&suspected);
            if is_new_suspect {
                suspected.add(ranges(&entry.footprint));
            }
        }
    }

    /// Empties the line.
    pub fn dissolve(&mut self) -> Vec<Candidate<T>> {
        self.forget_doubts();
        self.entries.drain(..).map(|entry| entry.candidate).collect()
    }
}
