//! The candidates that wait only for room in the line.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use hopcheck_model::{Seq, SwitchId};

use crate::candidate::Candidate;

pub struct Ready<T> {
    all: VecDeque<Candidate<T>>,
    by_submission: HashMap<u64, Lines>,
}

/// As [`Candidate::own_seq`] gives it.
type OwnSeq = Option<(SwitchId, Seq)>;

/// One submission's candidates, in their order.
#[derive(Default)]
struct Lines {
    seqs: VecDeque<OwnSeq>,
    /// How many of them the `seq`s alone wouldn't keep behind the one before.
    breaks: usize,
}

fn must_follow(earlier: OwnSeq, later: OwnSeq) -> bool {
    earlier.zip(later).is_some_and(|(earlier, later)| earlier.0 == later.0 && earlier.1 < later.1)
}

impl Lines {
    fn would_all_follow(&self, seq: OwnSeq) -> bool {
        self.breaks == 0 && !self.breaks_behind(seq)
    }

    fn breaks_behind(&self, seq: OwnSeq) -> bool {
        self.seqs.front().is_some_and(|&first| !must_follow(seq, first))
    }
}

impl<T> Ready<T> {
    pub fn new() -> Self {
        Self { all: VecDeque::new(), by_submission: HashMap::default() }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Candidate<T>> {
        self.all.iter()
    }

    /// Their `seq`s and submissions must stay as they are.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Candidate<T>> {
        self.all.iter_mut()
    }

    /// Whether the lines of the candidate's submission can only be recorded after it. `None` if there are none here.
    pub fn all_follow(&self, candidate: &Candidate<T>) -> Option<bool> {
        let lines = self.by_submission.get(&candidate.origin.submission)?;
        Some(lines.would_all_follow(candidate.own_seq()))
    }

    pub fn push_back(&mut self, candidate: Candidate<T>) {
        let (seq, lines) = (candidate.own_seq(), self.lines_of(&candidate));
        lines.breaks += usize::from(lines.seqs.back().is_some_and(|&it| !must_follow(it, seq)));
        lines.seqs.push_back(seq);
        self.all.push_back(candidate);
    }

    pub fn extend(&mut self, candidates: impl IntoIterator<Item = Candidate<T>>) {
        candidates.into_iter().for_each(|it| self.push_back(it));
    }

    pub fn push_front(&mut self, candidate: Candidate<T>) {
        let (seq, lines) = (candidate.own_seq(), self.lines_of(&candidate));
        lines.breaks += usize::from(lines.breaks_behind(seq));
        lines.seqs.push_front(seq);
        self.all.push_front(candidate);
    }

    pub fn pop_front(&mut self) -> Option<Candidate<T>> {
        self.pop_front_if(|_| true)
    }

    pub fn pop_front_if(&mut self, is_due: impl Fn(&Candidate<T>) -> bool) -> Option<Candidate<T>> {
        let first = self.all.pop_front_if(|it| is_due(it))?;
        let Entry::Occupied(mut entry) = self.by_submission.entry(first.origin.submission) else {
            unreachable!("each candidate is among its submission's lines")
        };
        let lines = entry.get_mut();
        let seq = lines.seqs.pop_front().flatten();
        lines.breaks -= usize::from(lines.breaks_behind(seq));
        if lines.seqs.is_empty() {
            entry.remove();
        }
        Some(first)
    }

    fn lines_of(&mut self, candidate: &Candidate<T>) -> &mut Lines {
        self.by_submission.entry(candidate.origin.submission).or_default()
    }
}
