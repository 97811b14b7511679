//! The candidates that are being judged, in the order in which they will be decided.
//!
//! Each is judged on the committed cut, then the steps placed since, then the candidates before it,
//! as if those had all passed. When that turns out wrong, by a candidate dropping out or another step
//! getting in, only the headers of that step can fare differently. So the rest keep their order and
//! their judgements, and are judged again for those headers alone.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::{Footprint, Judgement, KeyRange, Scope, Seq, SwitchId};
use hopcheck_order::Sequencer;
use smallvec::SmallVec;

use crate::candidate::Candidate;
use crate::footprints::{Footprints, ranges};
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
    /// What it bears on, if the shards have said so. The footprint says little of a filter or group.
    reach: Option<Vec<KeyRange>>,
    reach_round: Option<u64>,
    pub is_wide: bool,
    /// It was found to pass beside the line, and is first in it.
    proof: Option<Proof>,
}

pub struct Line<T> {
    pub entries: VecDeque<LineEntry<T>>,
    /// Steps that the entries were judged on top of, and that won't be placed, each with its id.
    dropped: Vec<(usize, Packed)>,
    /// What those may have altered.
    doubted: Footprints,
    /// What the steps that got in may have.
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
        let (entries, dropped, doubted, intruded) = Default::default();
        Self { entries, dropped, doubted, intruded, is_closed: false, ids: 0 }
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

    /// Whether a step ahead of the entry has dropped out or got in, and may bear on it.
    fn is_doubted(&self, entry: &LineEntry<T>) -> bool {
        self.intruded.meets(ranges(&entry.footprint))
            || self.doubted.meets(entry.ranges())
                && self.dropped.iter().any(|(id, _)| *id < entry.id)
    }

    pub fn counted_on(&self) -> impl Iterator<Item = &LineEntry<T>> {
        self.entries.iter().filter(|entry| !entry.is_suspect)
    }

    /// Each switch's last `seq` in the line.
    pub fn seqs(&self) -> BTreeMap<SwitchId, Seq> {
        self.counted_on().flat_map(|entry| entry.candidate.seqs()).collect()
    }

    /// The first entry, if it is a suspect, or its judgement is that of the next position.
    pub fn first_judged(&self) -> Option<&LineEntry<T>> {
        let is_judged =
            |it: &LineEntry<T>| !it.is_unjudged && it.awaited.is_empty() && !self.is_doubted(it);
        self.entries.front().filter(|first| first.is_suspect || is_judged(first))
    }

    pub fn pop(&mut self, is_placed: bool) -> LineEntry<T> {
        let first = self.entries.pop_front().expect("the line has a first entry");
        if !is_placed {
            self.note_dropped(&first);
        }
        first
    }

    /// Takes out those whose `seq` or `after` counted on one that has dropped out. `assumed` has the
    /// `seq`s of those that are about to be placed.
    pub fn drop_followers(
        &mut self,
        mut assumed: BTreeMap<SwitchId, Seq>,
        sequencer: &Sequencer<T>,
    ) -> Vec<Candidate<T>> {
        let mut followers = Vec::new();
        for entry in std::mem::take(&mut self.entries) {
            if sequencer.can_place_after(&assumed, entry.candidate.changes()).is_ok() {
                assumed.extend(entry.candidate.seqs().filter(|_| !entry.is_suspect));
                self.entries.push_back(entry);
            } else {
                self.note_dropped(&entry);
                followers.push(entry.candidate);
            }
        }
        followers
    }

    fn note_dropped(&mut self, entry: &LineEntry<T>) {
        if !entry.is_suspect {
            self.doubted.add(entry.ranges());
            self.dropped.push((entry.id, entry.packed.clone()));
        }
    }

    /// Whether a report has got in the way of an entry.
    pub fn has_conflict(&self) -> bool {
        self.counted_on().any(|entry| self.intruded.meets(ranges(&entry.footprint)))
    }

    /// The destinations on which a report would.
    pub fn scope(&self) -> Scope {
        self.counted_on().flat_map(|entry| ranges(&entry.footprint)).collect()
    }

    pub fn has_dropped(&self) -> bool {
        !self.dropped.is_empty()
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
        self.dropped.sort_unstable_by_key(|(id, _)| *id);
        let mut dropped = std::mem::take(&mut self.dropped).into_iter().peekable();
        for (entry, is_doubted) in self.entries.iter_mut().filter(|it| !it.is_suspect).zip(doubts) {
            while let Some((_, packed)) = dropped.next_if(|(id, _)| *id < entry.id) {
                trial.steps.push((packed, Role::Dropped));
            }
            let role = if entry.is_unjudged || is_doubted && !entry.can_be_patched() {
                entry.cast_afresh(round, is_hurried, trial)
            } else if is_doubted {
                // A report may have altered what its filter or group replaces.
                if !trial.intruded.ranges().is_empty() {
                    (entry.reach, entry.reach_round) = (None, None);
                }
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
            entry.is_wide |= outcomes.wide.contains(&entry.id);
            if entry.reach_round == Some(round) {
                entry.reach = Some(outcomes.reaches.remove(&entry.id).unwrap_or_default());
            }
            if let Some(proof) = &entry.proof {
                match proof.updated(std::mem::take(&mut entry.judgement)) {
                    Some(judgement) => entry.judgement = judgement,
                    None => (entry.proof, entry.is_unjudged) = (None, true),
                }
            }
            if outcomes.left.contains(&entry.id)
                || !entry.candidate.is_thorough && !passes(&entry.judgement)
            {
                entry.is_suspect = true;
                entry.awaited.clear();
                self.doubted.add(entry.ranges());
                self.dropped.push((entry.id, entry.packed.clone()));
            }
        }
    }

    /// Empties the line.
    pub fn dissolve(&mut self) -> Vec<Candidate<T>> {
        self.forget_doubts();
        self.entries.drain(..).map(|entry| entry.candidate).collect()
    }
}
