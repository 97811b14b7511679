//! One switch's filters, by id, at a pointer each.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hopcheck_model::{Filter, Name};

#[derive(Clone, Default)]
pub(crate) struct Filters(HashTable<Arc<Filter>>);

fn hash_of(id: &Name) -> u64 {
    FixedState::default().hash_one(id)
}

impl Filters {
    pub fn get(&self, id: &Name) -> Option<&Arc<Filter>> {
        self.0.find(hash_of(id), |filter| filter.id == *id)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Filter>> {
        self.0.iter()
    }

    /// Sets or deletes a filter, and returns the one that had its id.
    pub fn put(&mut self, id: &Name, new: Option<Arc<Filter>>) -> Option<Arc<Filter>> {
        let hash = hash_of(id);
        let old = self.0.find_entry(hash, |filter| filter.id == *id).ok().map(|it| it.remove().0);
        new.map(|new| self.0.insert_unique(hash, new, |filter| hash_of(&filter.id)));
        old
    }
}
