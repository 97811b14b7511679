//! The undecided lines with no `seq` whose senders may have been told `held`, as the log has them.
//!
//! A new leader takes them for [given up](crate::given_up), so that no later line passes them. They are
//! stored in pages, so that news of one costs little however many there are.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Name, SwitchId};
use serde::{Deserialize, Serialize};

use crate::KeyedLine;
use crate::blobs::{self, Blob, Blobs};
use crate::candidate::Candidate;
use crate::given_up::MOST_LINES;

/// A dot and a page's number follow. Release 0.6.0 had one page, with neither.
const BLOB: &str = "gate.held-lines";
const PAGE_LINES: usize = 1024;

/// A submission, and a line of it.
type Id = (u64, u64);
/// This is a stored format.
type Page = BTreeMap<Id, Held>;

#[derive(Serialize, Deserialize)]
struct Held {
    switch: SwitchId,
    attempt: u64,
    since_us: u64,
}

#[derive(Default)]
pub struct HeldLines {
    pages: Vec<Page>,
    page_of: BTreeMap<Id, usize>,
    by_attempt: BTreeSet<(u64, Id)>,
    by_age: BTreeSet<(u64, Id)>,
    unlogged_pages: BTreeSet<usize>,
    has_old_blob: bool,
}

impl HeldLines {
    pub fn new(blobs: &Blobs) -> Self {
        let mut lines = Self::default();
        for (name, stored) in blobs {
            let number = name.strip_prefix(BLOB).and_then(|it| it.strip_prefix('.')?.parse().ok());
            let Some(number) = number else { continue };
            let page: Page = blobs::decode(name, stored);
            page.into_iter().for_each(|(id, held)| lines.put(number, id, held));
        }
        lines.unlogged_pages.clear();
        let old: Option<Page> = blobs::read(blobs, BLOB);
        lines.has_old_blob = old.is_some();
        old.into_iter().flatten().for_each(|(id, held)| lines.add(id, held));
        lines
    }

    /// The oldest comes first.
    pub fn iter(&self) -> impl Iterator<Item = (KeyedLine, SwitchId)> {
        let switch_of = |id| self.pages[self.page_of[id]][id].switch;
        self.by_age.iter().map(move |(_, id)| (KeyedLine { key: id.0, line: id.1 }, switch_of(id)))
    }

    /// Says whether the log has yet to get something.
    pub fn insert<T>(&mut self, candidate: &Candidate<T>, now_us: u64) -> bool {
        let (KeyedLine { key, line }, attempt) = (candidate.origin.into(), candidate.attempt);
        let is_decided =
            candidate.fate.recorded.get().is_some() || candidate.fate.turned_down.get().is_some();
        if let Some(switch) = candidate.turns().next()
            && candidate.edit.is_none()
            && !is_decided
        {
            self.add((key, line), Held { switch, attempt, since_us: now_us });
        }
        !self.unlogged_pages.is_empty()
    }

    /// Forgets the line, unless it is this attempt.
    pub fn remove(&mut self, KeyedLine { key, line }: KeyedLine, unless: Option<u64>) {
        if unless.is_none_or(|attempt| !self.by_attempt.contains(&(attempt, (key, line)))) {
            self.take((key, line));
        }
    }

    pub fn remove_attempt(&mut self, attempt: u64) {
        let lines = (attempt, (0, 0))..=(attempt, (u64::MAX, u64::MAX));
        while let Some(&(_, id)) = self.by_attempt.range(lines.clone()).next() {
            self.take(id);
        }
    }

    /// To be logged in this order.
    pub fn take_blobs(&mut self) -> Vec<Blob> {
        let pages = std::mem::take(&mut self.unlogged_pages).into_iter().map(|number| {
            let (name, page) = (format!("{BLOB}.{number}"), &self.pages[number]);
            if page.is_empty() { (Name::new(&name), None) } else { blobs::write(&name, page) }
        });
        let old = std::mem::take(&mut self.has_old_blob).then(|| (Name::new(BLOB), None));
        pages.chain(old).collect()
    }

    fn add(&mut self, id: Id, held: Held) {
        if self.page_of.contains_key(&id) {
            return;
        }
        if let Some(&(_, oldest)) = self.by_age.first().filter(|_| self.by_age.len() >= MOST_LINES)
        {
            self.take(oldest);
        }
        let with_room = self.pages.iter().position(|page| page.len() < PAGE_LINES);
        self.put(with_room.unwrap_or(self.pages.len()), id, held);
    }

    fn put(&mut self, number: usize, id: Id, held: Held) {
        // A leader may have died between logging a line's new page and its old one.
        self.take(id);
        self.pages.resize_with(self.pages.len().max(number + 1), Page::new);
        self.page_of.insert(id, number);
        self.by_attempt.insert((held.attempt, id));
        self.by_age.insert((held.since_us, id));
        self.pages[number].insert(id, held);
        self.unlogged_pages.insert(number);
    }

    fn take(&mut self, id: Id) {
        let Some(number) = self.page_of.remove(&id) else { return };
        let held = self.pages[number].remove(&id).expect("it is on its page");
        self.by_attempt.remove(&(held.attempt, id));
        self.by_age.remove(&(held.since_us, id));
        self.unlogged_pages.insert(number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(lines: &mut HeldLines, blobs: &mut Blobs) -> usize {
        let news = lines.take_blobs();
        for (name, value) in news.clone() {
            match value {
                Some(value) => blobs.insert(name, value),
                None => blobs.remove(&name),
            };
        }
        news.len()
    }

    #[test]
    fn the_lines_of_0_6_0_are_taken_over_whole_and_then_logged_a_page_at_a_time() {
        let held = |line| ((7, line), Held { switch: SwitchId(1), attempt: line, since_us: 9 });
        let (name, old) = blobs::write(BLOB, &Page::from_iter((0..8192).map(held)));
        let mut blobs = Blobs::from([(name, old.unwrap())]);
        log(&mut HeldLines::new(&blobs), &mut blobs);
        let mut lines = HeldLines::new(&blobs);
        assert!(lines.iter().map(|it| it.0.line).eq(0..8192) && !blobs.contains_key(BLOB));
        lines.remove_attempt(5000);
        assert_eq!(log(&mut lines, &mut blobs), 1);
        assert_eq!(HeldLines::new(&blobs).iter().count(), 8191);
    }
}
