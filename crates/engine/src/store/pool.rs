//! One copy of each filter for all the engines of a process.
//!
//! Switches often have the same filter, and every shard has those that leave `dst` open. Which copy
//! an engine gets alters no answer.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, PoisonError};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hopcheck_model::Filter;

/// So many that sweeping one takes microseconds, and that engines seldom wait for each other.
const PARTS: usize = 4096;

struct Part {
    filters: HashTable<Arc<Filter>>,
    /// Filters that nothing else holds are dropped once there are more than this.
    sweep_at: usize,
}

static POOL: [Mutex<Part>; PARTS] =
    [const { Mutex::new(Part { filters: HashTable::new(), sweep_at: 0 }) }; PARTS];

pub(super) fn pooled(filter: &Filter) -> Arc<Filter> {
    let hash_of = |filter: &Filter| FixedState::default().hash_one(filter);
    let hash = hash_of(filter);
    let part = &POOL[(hash >> 32) as usize % PARTS];
    let Part { filters, sweep_at } = &mut *part.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(known) = filters.find(hash, |known| **known == *filter) {
        return known.clone();
    }
    if filters.len() > *sweep_at {
        filters.retain(|filter| Arc::strong_count(filter) > 1);
        *sweep_at = filters.len() + filters.len() / 16;
    }
    // A copy, since a count of holders that the caller shares might never fall to one.
    filters.insert_unique(hash, Arc::new(filter.clone()), |it| hash_of(it)).get().clone()
}
