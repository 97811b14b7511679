//! What the gate keeps in the log, so that an attempt has one outcome however often it is sent.
//!
//! A paused gateway may deliver its copy of an attempt long after the client was told, through
//! another, that nothing was recorded. And an edit has no `seq` by which to know a repeat.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashSet;
use hopcheck_ledger::{Entry, Head};
use hopcheck_model::{Name, Position, Verdict};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The attempts turned down are kept in a ring of pages, so that a new one rewrites only one page.
const PAGES: u64 = 128;
const PAGE_ATTEMPTS: usize = 512;
/// The latest verdicts are kept too, a page for each entry, since a failure may have lost them.
const VERDICT_PAGES: u64 = 64;
const VERDICT_PAGE_BYTES: usize = 64 << 10;
const EDITS_BLOB: &str = "gate.edits";
const EDITS: usize = 1024;

pub struct Memory {
    /// Numbered, oldest first.
    pages: VecDeque<(u64, Vec<u64>)>,
    turned_down: HashSet<u64>,
    unlogged_pages: BTreeSet<u64>,
    /// Numbered, oldest first.
    verdict_pages: VecDeque<(u64, Vec<(u64, Verdict)>)>,
    unlogged_verdicts: Vec<(u64, Verdict)>,
    /// Each attempt's position. It is logged just before the step itself.
    edits: VecDeque<(u64, Position)>,
    /// The last leader logged an edit's position, but not its step.
    has_lost_edits: bool,
}

impl Memory {
    pub fn new(head: &Head) -> Self {
        let mut pages: Vec<(u64, Vec<u64>)> =
            (0..PAGES).filter_map(|it| read(head, &page_name(it))).collect();
        pages.sort_unstable();
        let mut verdict_pages: Vec<(u64, _)> =
            (0..VERDICT_PAGES).filter_map(|it| read(head, &verdict_page_name(it))).collect();
        verdict_pages.sort_unstable_by_key(|(number, _)| *number);
        let mut edits: VecDeque<(u64, Position)> = read(head, EDITS_BLOB).unwrap_or_default();
        let count = edits.len();
        edits.retain(|&(_, position)| position <= head.position);
        Self {
            turned_down: pages.iter().flat_map(|(_, attempts)| attempts).copied().collect(),
            pages: pages.into(),
            unlogged_pages: BTreeSet::new(),
            verdict_pages: verdict_pages.into(),
            unlogged_verdicts: Vec::new(),
            has_lost_edits: edits.len() < count,
            edits,
        }
    }

    /// What a new leader logs before any step, which could otherwise be taken for a lost edit.
    pub fn correction(&self) -> Option<Entry> {
        self.has_lost_edits.then(|| write(EDITS_BLOB, &self.edits))
    }

    pub fn was_turned_down(&self, attempt: u64) -> bool {
        self.turned_down.contains(&attempt)
    }

    /// What an attempt that was turned down was told, if that was lately.
    pub fn verdict_of(&self, attempt: u64) -> Option<Verdict> {
        self.turned_down.get(&attempt)?;
        let logged = self.verdict_pages.iter().flat_map(|(_, verdicts)| verdicts);
        let mut all = logged.chain(&self.unlogged_verdicts);
        all.find(|(known, _)| *known == attempt).map(|(_, verdict)| verdict.clone())
    }

    /// Returns the verdict to give, which for a copy is the first one.
    pub fn turn_down(&mut self, attempt: u64, verdict: Verdict) -> Verdict {
        self.verdict_of(attempt).unwrap_or_else(|| {
            self.close(attempt);
            self.unlogged_verdicts.push((attempt, verdict.clone()));
            verdict
        })
    }

    /// From now on no copy of the attempt passes.
    fn close(&mut self, attempt: u64) {
        if !self.turned_down.insert(attempt) {
            return;
        }
        if self.pages.back().is_none_or(|(_, attempts)| attempts.len() == PAGE_ATTEMPTS) {
            self.pages
                .push_back((self.pages.back().map_or(0, |(number, _)| number + 1), Vec::new()));
        }
        if self.pages.len() as u64 > PAGES {
            let (_, forgotten) = self.pages.pop_front().expect("there are pages");
            forgotten.iter().for_each(|attempt| _ = self.turned_down.remove(attempt));
        }
        let (number, attempts) = self.pages.back_mut().expect("there is a page with room");
        attempts.push(attempt);
        self.unlogged_pages.insert(*number);
    }

    /// The entries that record the attempts turned down since the last call.
    pub fn take_entries(&mut self) -> Vec<Entry> {
        let unlogged = std::mem::take(&mut self.unlogged_pages);
        let pages = self.pages.iter().filter(|(number, _)| unlogged.contains(number));
        let pages: Vec<_> = pages.map(|page| write(&page_name(page.0), page)).collect();
        // Verdicts come last, so that none is ever given for an attempt that could still pass.
        pages.into_iter().chain(self.take_verdict_page()).collect()
    }

    fn take_verdict_page(&mut self) -> Option<Entry> {
        let (mut verdicts, mut bytes) = (std::mem::take(&mut self.unlogged_verdicts), 0);
        let has_room = |(_, verdict): &&(u64, Verdict)| {
            bytes += postcard::to_stdvec(verdict).expect("it is plain data").len();
            bytes <= VERDICT_PAGE_BYTES
        };
        verdicts.truncate(verdicts.iter().take_while(has_room).count());
        verdicts.first()?;
        let page = (self.verdict_pages.back().map_or(0, |(number, _)| number + 1), verdicts);
        let entry = write(&verdict_page_name(page.0), &page);
        self.verdict_pages.retain(|(number, _)| number + VERDICT_PAGES > page.0);
        self.verdict_pages.push_back(page);
        Some(entry)
    }

    pub fn position_of_edit(&self, attempt: u64) -> Option<Position> {
        self.edits.iter().find(|(known, _)| *known == attempt).map(|&(_, position)| position)
    }

    pub fn note_edit(&mut self, attempt: u64, position: Position) -> Entry {
        self.edits.push_back((attempt, position));
        self.edits.drain(..self.edits.len().saturating_sub(EDITS));
        write(EDITS_BLOB, &self.edits)
    }
}

fn page_name(number: u64) -> String {
    format!("gate.turned-down.{}", number % PAGES)
}

fn verdict_page_name(number: u64) -> String {
    format!("gate.verdicts.{}", number % VERDICT_PAGES)
}

pub fn read<T: DeserializeOwned>(head: &Head, name: &str) -> Option<T> {
    head.blobs
        .get(name)
        .map(|bytes| postcard::from_bytes(bytes).expect("the ledger checks its files"))
}

pub fn write(name: &str, value: &impl Serialize) -> Entry {
    let value = postcard::to_stdvec(value).expect("it is plain data");
    Entry::Blob { name: Name::new(name), value: Some(value.into()) }
}
