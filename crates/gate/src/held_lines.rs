//! The undecided lines with no `seq` whose senders may have been told `held`, as the log has them.
//!
//! A new leader takes them for [given up](crate::given_up), so that no later line passes them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::SwitchId;
use serde::{Deserialize, Serialize};

use crate::KeyedLine;
use crate::blobs::{self, Blob, Blobs};
use crate::candidate::Candidate;

const BLOB: &str = "gate.held-lines";
/// They are logged whole. So many of the latest submissions' are kept, and as many more that are each
/// the first of a switch in its submission.
const MOST_LINES: usize = 4096;

#[derive(Default)]
pub struct HeldLines {
    /// By submission and line. This is a stored format.
    lines: BTreeMap<(u64, u64), Held>,
    has_news: bool,
}

#[derive(Serialize, Deserialize)]
struct Held {
    switch: SwitchId,
    attempt: u64,
    since_us: u64,
}

impl HeldLines {
    pub fn new(blobs: &Blobs) -> Self {
        Self { lines: blobs::read(blobs, BLOB).unwrap_or_default(), has_news: false }
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyedLine, SwitchId)> {
        self.lines.iter().map(|(&(key, line), it)| (KeyedLine { key, line }, it.switch))
    }

    /// Says whether the log has yet to get something.
    pub fn insert<T>(&mut self, candidate: &Candidate<T>, now_us: u64) -> bool {
        let (KeyedLine { key, line }, attempt) = (candidate.origin.into(), candidate.attempt);
        let is_decided =
            candidate.fate.recorded.get().is_some() || candidate.fate.turned_down.get().is_some();
        if let Some(switch) = candidate.turns().next()
            && candidate.edit.is_none()
            && !is_decided
            && !self.lines.contains_key(&(key, line))
        {
            let first = self.lines.range((key, 0)..=(key, u64::MAX)).next();
            let since_us = first.map_or(now_us, |(_, it)| it.since_us);
            self.lines.insert((key, line), Held { switch, attempt, since_us });
            self.has_news = true;
        }
        self.has_news
    }

    /// Forgets the line, unless it is this attempt.
    pub fn remove(&mut self, KeyedLine { key, line }: KeyedLine, unless: Option<u64>) {
        if self.lines.get(&(key, line)).is_some_and(|it| Some(it.attempt) != unless) {
            self.lines.remove(&(key, line));
            self.has_news = true;
        }
    }

    pub fn remove_attempt(&mut self, attempt: u64) {
        self.has_news |= self.lines.extract_if(.., |_, it| it.attempt == attempt).count() > 0;
    }

    pub fn take_blob(&mut self) -> Option<Blob> {
        std::mem::take(&mut self.has_news).then(|| {
            if self.lines.len() > MOST_LINES {
                let mut all = Vec::from_iter(std::mem::take(&mut self.lines));
                all.sort_by_key(|(_, it)| Reverse(it.since_us));
                let mut seen = BTreeSet::new();
                let kept = all.into_iter().enumerate().filter(|(index, ((key, _), it))| {
                    seen.insert((*key, it.switch)) || *index < MOST_LINES
                });
                self.lines.extend(kept.map(|it| it.1).take(2 * MOST_LINES));
            }
            blobs::write(BLOB, &self.lines)
        })
    }
}
