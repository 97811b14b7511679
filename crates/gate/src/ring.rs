//! A map that is kept in the log, in pages, and hands its oldest values on to a shelf.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use foldhash::HashMap;
use hopcheck_model::{Name, Shelf, ShelfKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::blobs::{self, Blob, Blobs};
use crate::shelves::{self, Shelves};

const PAGES: usize = 128;
const PAGE_WEIGHT: usize = 512;

/// A new value rewrites only one page.
pub struct Ring<V> {
    name: &'static str,
    shelf: Shelf,
    /// Oldest first.
    pages: VecDeque<Page<Vec<(u64, V)>>>,
    /// How full the last page is.
    weight: usize,
    pub index: HashMap<u64, V>,
    unlogged: BTreeSet<u64>,
}

pub struct Page<T> {
    name: Name,
    /// They count from 0. Earlier releases used their names again, so a name doesn't tell it.
    number: u64,
    pub values: T,
}

impl<V: Clone + Serialize + DeserializeOwned> Ring<V> {
    pub fn read(blobs: &Blobs, name: &'static str, shelf: Shelf) -> Self {
        let pages = VecDeque::from(read_pages::<Vec<(u64, V)>>(blobs, name));
        Self {
            name,
            shelf,
            weight: pages.back().map_or(PAGE_WEIGHT, |last| last.values.len()),
            index: pages.iter().flat_map(|page| &page.values).cloned().collect(),
            pages,
            unlogged: BTreeSet::new(),
        }
    }

    /// `shelves` must know the id.
    pub fn get(&self, id: u64, shelves: &Shelves) -> Option<V> {
        self.index.get(&id).cloned().or_else(|| shelves.get((self.shelf, id)).map(shelves::decode))
    }

    /// The id's key on the shelf, unless it is still here.
    pub fn lacked(&self, id: u64) -> Option<ShelfKey> {
        (!self.index.contains_key(&id)).then_some((self.shelf, id))
    }

    /// Whether any value has left it.
    pub fn has_overflowed(&self) -> bool {
        self.pages.front().is_some_and(|first| first.number > 0)
    }

    pub fn insert(&mut self, id: u64, value: V, weight: usize) {
        if self.index.contains_key(&id) {
            return;
        }
        if self.weight >= PAGE_WEIGHT {
            let number = self.pages.back().map_or(0, |last| last.number + 1);
            let name = format!("{}.{number}", self.name).into();
            self.pages.push_back(Page { name, number, values: Vec::new() });
            self.weight = 0;
        }
        let page = self.pages.back_mut().expect("there is a page with room");
        page.values.push((id, value.clone()));
        self.index.insert(id, value);
        self.weight += weight;
        self.unlogged.insert(page.number);
    }

    pub fn retain(&mut self, is_kept: impl Fn(u64, &V) -> bool) {
        self.index.retain(|id, value| is_kept(*id, value));
        for page in &mut self.pages {
            if page.values.extract_if(.., |(id, value)| !is_kept(*id, value)).count() > 0 {
                self.unlogged.insert(page.number);
            }
        }
    }

    /// Moves the pages that it has too many to the shelves. One that has yet to be logged stays,
    /// since so have its steps, and a shelved value can't be taken back if a failover loses those.
    pub fn shelve(&mut self, shelves: &mut Shelves) {
        while self.pages.len() > PAGES
            && let Some(page) = self.pages.pop_front_if(|it| !self.unlogged.contains(&it.number))
        {
            let take_out = |(id, value): (u64, V)| -> (u64, Bytes) {
                self.index.remove(&id);
                (id, shelves::encode(&value))
            };
            shelves.put(self.shelf, page.values.into_iter().map(take_out).collect(), page.name);
        }
    }

    pub fn take_blobs(&mut self) -> Vec<Blob> {
        let numbers = std::mem::take(&mut self.unlogged).into_iter();
        let pages = numbers.filter_map(|number| self.pages.iter().rfind(|it| it.number == number));
        pages.map(|page| blobs::write(&page.name, &(page.number, &page.values))).collect()
    }
}

/// Oldest first.
pub fn read_pages<T: DeserializeOwned>(blobs: &Blobs, ring: &str) -> Vec<Page<T>> {
    let prefix = format!("{ring}.");
    let read = |name: &Name| {
        let (number, values) = blobs::read(blobs, name)?;
        Some(Page { name: name.clone(), number, values })
    };
    let mut pages =
        Vec::from_iter(blobs.keys().filter(|it| it.starts_with(&prefix)).filter_map(read));
    pages.sort_unstable_by_key(|page| page.number);
    pages
}
