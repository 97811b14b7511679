//! A map that is kept in the log, in pages, and forgets its oldest values.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::blobs::{self, Blob, Blobs};

pub const PAGES: u64 = 128;
const PAGE_WEIGHT: usize = 512;

/// A new value rewrites only one page.
pub struct Ring<V> {
    name: &'static str,
    /// Numbered, oldest first.
    pages: VecDeque<(u64, Vec<(u64, V)>)>,
    /// How full the last page is.
    weight: usize,
    pub index: HashMap<u64, V>,
    unlogged: BTreeSet<u64>,
}

impl<V: Clone + Serialize + DeserializeOwned> Ring<V> {
    pub fn read(blobs: &Blobs, name: &'static str) -> Self {
        let pages: VecDeque<(u64, Vec<(u64, V)>)> = read_pages(blobs, name, PAGES);
        Self {
            name,
            weight: pages.back().map_or(PAGE_WEIGHT, |(_, last)| last.len()),
            index: pages.iter().flat_map(|(_, page)| page).cloned().collect(),
            pages,
            unlogged: BTreeSet::new(),
        }
    }

    pub fn insert(&mut self, id: u64, value: V, weight: usize) {
        if self.index.contains_key(&id) {
            return;
        }
        if self.weight >= PAGE_WEIGHT {
            let number = self.pages.back().map_or(0, |(number, _)| number + 1);
            self.pages.push_back((number, Vec::new()));
            self.weight = 0;
        }
        if self.pages.len() as u64 > PAGES {
            let (_, forgotten) = self.pages.pop_front().expect("there are pages");
            forgotten.iter().for_each(|(id, _)| _ = self.index.remove(id));
        }
        let (number, page) = self.pages.back_mut().expect("there is a page with room");
        page.push((id, value.clone()));
        self.index.insert(id, value);
        self.weight += weight;
        self.unlogged.insert(*number);
    }

    pub fn retain(&mut self, is_kept: impl Fn(u64, &V) -> bool) {
        self.index.retain(|id, value| is_kept(*id, value));
        for (number, page) in &mut self.pages {
            if page.extract_if(.., |(id, value)| !is_kept(*id, value)).count() > 0 {
                self.unlogged.insert(*number);
            }
        }
    }

    pub fn take_blobs(&mut self) -> Vec<Blob> {
        let numbers = std::mem::take(&mut self.unlogged).into_iter();
        let pages = numbers.filter_map(|number| self.pages.iter().rfind(|it| it.0 == number));
        pages.map(|page| blobs::write(&format!("{}.{}", self.name, page.0 % PAGES), page)).collect()
    }
}

pub fn read_pages<V: DeserializeOwned>(
    blobs: &Blobs,
    name: &str,
    count: u64,
) -> VecDeque<(u64, V)> {
    let mut pages: Vec<(u64, V)> =
        (0..count).filter_map(|it| blobs::read(blobs, &format!("{name}.{it}"))).collect();
    pages.sort_unstable_by_key(|(number, _)| *number);
    pages.into()
}
