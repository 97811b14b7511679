//! What the gate keeps in the log, so that an attempt has one outcome however often it is sent.
//!
//! A paused gateway may deliver its copy of an attempt long after the client was told, through
//! another, that nothing was recorded. And neither an edit nor an unnumbered change has a `seq` by
//! which to know a repeat.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::HashMap;
use hopcheck_model::{Position, Seq, SwitchId, Verdict};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::blobs::{self, Blob, Blobs};

const PAGES: u64 = 128;
const PAGE_ATTEMPTS: usize = 512;
/// The latest verdicts are kept too, a page for each entry, since a failure may have lost them.
const VERDICT_PAGES: u64 = 64;
const VERDICT_PAGE_BYTES: usize = 64 << 10;
/// Where releases up to 0.4.0 kept the edits' positions.
const OLD_EDITS_BLOB: &str = "gate.edits";

/// A step's position, and the `seq` that each of its unnumbered switches had before it.
pub type Recorded = (Position, BTreeMap<SwitchId, Seq>);

pub struct Memory {
    turned_down: Ring<()>,
    /// Logged just before the steps themselves.
    recorded: Ring<Recorded>,
    /// Numbered, oldest first.
    verdict_pages: VecDeque<(u64, Vec<(u64, Verdict)>)>,
    unlogged_verdicts: Vec<(u64, Verdict)>,
    has_old_edits: bool,
}

impl Memory {
    /// For a log that ends at `position`.
    pub fn new(blobs: &Blobs, position: Position) -> Self {
        let mut recorded = Ring::read(blobs, "gate.recorded");
        let old: Option<Vec<(u64, Position)>> = blobs::read(blobs, OLD_EDITS_BLOB);
        for &(attempt, position) in old.iter().flatten() {
            recorded.insert(attempt, (position, BTreeMap::new()), 1);
        }
        // The last leader may have logged a position, but not its step. That is put right before any
        // other step, which could be taken for it.
        recorded.retain(|(at, _): &Recorded| *at <= position);
        Self {
            turned_down: Ring::read(blobs, "gate.turned-down"),
            recorded,
            verdict_pages: read_pages(blobs, "gate.verdicts", VERDICT_PAGES),
            unlogged_verdicts: Vec::new(),
            has_old_edits: old.is_some(),
        }
    }

    pub fn was_turned_down(&self, attempt: u64) -> bool {
        self.turned_down.index.contains_key(&attempt)
    }

    /// What an attempt that was turned down was told, if that was lately.
    pub fn verdict_of(&self, attempt: u64) -> Option<Verdict> {
        self.turned_down.index.get(&attempt)?;
        let logged = self.verdict_pages.iter().flat_map(|(_, verdicts)| verdicts);
        let mut all = logged.chain(&self.unlogged_verdicts);
        all.find(|(known, _)| *known == attempt).map(|(_, verdict)| verdict.clone())
    }

    /// From now on no copy of the attempt passes. Returns the verdict to give, which for a copy is
    /// the first one.
    pub fn turn_down(&mut self, attempt: u64, verdict: Verdict) -> Verdict {
        self.verdict_of(attempt).unwrap_or_else(|| {
            self.turned_down.insert(attempt, (), 1);
            self.unlogged_verdicts.push((attempt, verdict.clone()));
            verdict
        })
    }

    pub fn recorded(&self, attempt: u64) -> Option<&Recorded> {
        self.recorded.index.get(&attempt)
    }

    pub fn record(&mut self, attempt: u64, recorded: Recorded) {
        let weight = recorded.1.len().max(1);
        self.recorded.insert(attempt, recorded, weight);
    }

    /// What has changed since the last call.
    pub fn take_blobs(&mut self) -> Vec<Blob> {
        let mut blobs = self.turned_down.take_blobs();
        blobs.append(&mut self.recorded.take_blobs());
        // Verdicts come after, so that none is ever given for an attempt that could still pass.
        blobs.extend(self.take_verdict_page());
        blobs
            .extend(std::mem::take(&mut self.has_old_edits).then(|| (OLD_EDITS_BLOB.into(), None)));
        blobs
    }

    fn take_verdict_page(&mut self) -> Option<Blob> {
        let (mut verdicts, mut bytes) = (std::mem::take(&mut self.unlogged_verdicts), 0);
        let has_room = |(_, verdict): &&(u64, Verdict)| {
            bytes += postcard::to_stdvec(verdict).expect("it is plain data").len();
            bytes <= VERDICT_PAGE_BYTES
        };
        verdicts.truncate(verdicts.iter().take_while(has_room).count());
        verdicts.first()?;
        let page = (self.verdict_pages.back().map_or(0, |(number, _)| number + 1), verdicts);
        let blob = blobs::write(&format!("gate.verdicts.{}", page.0 % VERDICT_PAGES), &page);
        self.verdict_pages.retain(|(number, _)| number + VERDICT_PAGES > page.0);
        self.verdict_pages.push_back(page);
        Some(blob)
    }
}

/// The latest attempts, each with a value, in pages so that a new one rewrites only one page.
struct Ring<V> {
    name: &'static str,
    /// Numbered, oldest first.
    pages: VecDeque<(u64, Vec<(u64, V)>)>,
    /// How full the last page is.
    weight: usize,
    index: HashMap<u64, V>,
    unlogged: BTreeSet<u64>,
}

impl<V: Clone + Serialize + DeserializeOwned> Ring<V> {
    fn read(blobs: &Blobs, name: &'static str) -> Self {
        let pages: VecDeque<(u64, Vec<(u64, V)>)> = read_pages(blobs, name, PAGES);
        Self {
            name,
            weight: pages.back().map_or(PAGE_ATTEMPTS, |(_, last)| last.len()),
            index: pages.iter().flat_map(|(_, page)| page).cloned().collect(),
            pages,
            unlogged: BTreeSet::new(),
        }
    }

    fn insert(&mut self, attempt: u64, value: V, weight: usize) {
        if self.index.contains_key(&attempt) {
            return;
        }
        if self.weight >= PAGE_ATTEMPTS {
            let number = self.pages.back().map_or(0, |(number, _)| number + 1);
            self.pages.push_back((number, Vec::new()));
            self.weight = 0;
        }
        if self.pages.len() as u64 > PAGES {
            let (_, forgotten) = self.pages.pop_front().expect("there are pages");
            forgotten.iter().for_each(|(attempt, _)| _ = self.index.remove(attempt));
        }
        let (number, page) = self.pages.back_mut().expect("there is a page with room");
        page.push((attempt, value.clone()));
        self.index.insert(attempt, value);
        self.weight += weight;
        self.unlogged.insert(*number);
    }

    fn retain(&mut self, is_kept: impl Fn(&V) -> bool) {
        self.index.retain(|_, value| is_kept(value));
        for (number, page) in &mut self.pages {
            if page.extract_if(.., |(_, value)| !is_kept(value)).count() > 0 {
                self.unlogged.insert(*number);
            }
        }
    }

    fn take_blobs(&mut self) -> Vec<Blob> {
        let numbers = std::mem::take(&mut self.unlogged).into_iter();
        let pages = numbers.filter_map(|number| self.pages.iter().rfind(|it| it.0 == number));
        pages.map(|page| blobs::write(&format!("{}.{}", self.name, page.0 % PAGES), page)).collect()
    }
}

fn read_pages<V: DeserializeOwned>(blobs: &Blobs, name: &str, count: u64) -> VecDeque<(u64, V)> {
    let mut pages: Vec<(u64, V)> =
        (0..count).filter_map(|it| blobs::read(blobs, &format!("{name}.{it}"))).collect();
    pages.sort_unstable_by_key(|(number, _)| *number);
    pages.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_attempts_of_an_earlier_release_are_kept_but_not_an_edit_that_the_log_lost() {
        // Edits 5 and 6 at positions 2 and 3, and page 0 of those turned down, with attempt 9.
        let old = [("gate.edits", &[2, 5, 2, 6, 3][..]), ("gate.turned-down.0", &[0, 1, 9])];
        let mut blobs: Blobs = old.map(|(name, bytes)| (name.into(), bytes.into())).into();
        for position in [2, 3] {
            let mut memory = Memory::new(&blobs, Position(position));
            let positions = [5, 6].map(|attempt| memory.recorded(attempt).map(|it| it.0));
            assert_eq!(positions, [Some(Position(2)), None]);
            assert!(memory.was_turned_down(9));
            for (name, value) in memory.take_blobs() {
                blobs.remove(&name);
                blobs.extend(value.map(|value| (name, value)));
            }
        }
    }
}
