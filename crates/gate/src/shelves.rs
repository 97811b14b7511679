//! What is known of the values that have left the rings for the ledger.
//!
//! A page stays here until the ledger has it, and until no read is under way that may have missed it.
//! What a read has found stays until the next one ends, so that all who waited for it have had a turn.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use hopcheck_model::{Name, Shelf, ShelfKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Action, Lookup, blobs};

/// A value is stored like a named one, with its version.
const NAME: &str = "gate.shelves";

#[derive(Default)]
pub struct Shelves {
    leaving: HashMap<ShelfKey, Bytes>,
    /// The keys of each of those pages, oldest first, and how many of the pages the ledger has.
    pages: VecDeque<Vec<ShelfKey>>,
    stored: usize,
    unlogged: Vec<Shelving>,
    recalled: HashMap<ShelfKey, Option<Bytes>>,
    wanted: Vec<ShelfKey>,
    /// The one read that is under way.
    asked: Option<Vec<ShelfKey>>,
}

/// A page that leaves its ring.
#[derive(Debug)]
pub struct Shelving {
    pub shelf: Shelf,
    pub values: Vec<(u64, Bytes)>,
    /// The named value that has held them so far.
    pub page: Name,
}

impl Shelves {
    pub fn get(&self, key: ShelfKey) -> Option<&[u8]> {
        self.leaving.get(&key).or_else(|| self.recalled.get(&key)?.as_ref()).map(|it| &it[..])
    }

    pub fn leaving(&self, shelf: Shelf) -> impl Iterator<Item = (u64, &[u8])> {
        self.leaving.iter().filter(move |it| it.0.0 == shelf).map(|(key, it)| (key.1, &it[..]))
    }

    pub fn put(&mut self, shelf: Shelf, values: Vec<(u64, Bytes)>, page: Name) {
        self.leaving.extend(values.iter().map(|(id, value)| ((shelf, *id), value.clone())));
        self.pages.push_back(values.iter().map(|(id, _)| (shelf, *id)).collect());
        self.unlogged.push(Shelving { shelf, values, page });
    }

    /// Whether [`Self::get`] is right about all these keys. If not, they will be read.
    pub fn recall(&mut self, mut keys: Vec<ShelfKey>) -> bool {
        keys.retain(|key| !self.leaving.contains_key(key));
        let knows_all = keys.iter().all(|key| self.recalled.contains_key(key));
        if !knows_all {
            self.wanted.append(&mut keys);
        }
        knows_all
    }

    pub fn handle_stored(&mut self) {
        self.stored += 1;
    }

    pub fn handle_recalled(&mut self, values: Vec<Option<Bytes>>) {
        self.recalled = self.asked.take().expect("it was asked").into_iter().zip(values).collect();
    }

    pub fn take_actions<T>(&mut self) -> Vec<Action<T>> {
        let mut actions = Vec::from_iter(self.unlogged.drain(..).map(Action::Shelve));
        if self.asked.is_none() {
            for key in self.pages.drain(..std::mem::take(&mut self.stored)).flatten() {
                if let Some(value) = self.leaving.remove(&key) {
                    self.recalled.entry(key).and_modify(|it| *it = Some(value));
                }
            }
            self.wanted.sort_unstable();
            self.wanted.dedup();
            self.asked = Some(std::mem::take(&mut self.wanted)).filter(|it| !it.is_empty());
            actions.extend(self.asked.clone().map(|keys| Action::LookUp(Lookup::Shelved(keys))));
        }
        actions
    }
}

pub fn encode(value: &impl Serialize) -> Bytes {
    blobs::write(NAME, value).1.expect("it is a value")
}

/// Reads a value from a shelf.
pub fn decode<T: DeserializeOwned>(stored: &[u8]) -> T {
    blobs::decode(NAME, stored)
}
