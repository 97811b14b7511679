//! Bloom filters over the shelves' keys, so that a new attempt needs no reading.
//!
//! A filter has every key that is retained, from the moment that it is applied. It can't drop one, or
//! grow, so once it is full it is built again from the files.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::{Shelf, ShelfKey};
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_128;

use crate::part::Part;
use crate::{Error, Ledger};

/// A key sets one bit in each word of one row.
type Row = [u64; 8];
/// With this many, about one new key in 50,000 gets through.
const KEYS_A_ROW: usize = 16;
/// 2 MiB and 64 MiB. Past 16 million keys more get through: one in a hundred at 50 million.
const FEWEST_ROWS: usize = 1 << 15;
const MOST_ROWS: usize = 1 << 20;

/// Reads only memory. Cheap to clone.
#[derive(Clone, Default)]
pub struct ShelfFilters(Arc<RwLock<Filters>>);

#[derive(Default)]
pub(crate) struct Filters(BTreeMap<Shelf, Filter>);

struct Filter {
    rows: Vec<Row>,
    keys: usize,
    /// It is built again once it has more.
    room: usize,
}

impl Filter {
    /// With room for as many keys again.
    fn for_keys(keys: usize) -> Self {
        let room = (2 * keys).max(FEWEST_ROWS * KEYS_A_ROW);
        Self { rows: vec![Row::default(); (room / KEYS_A_ROW).min(MOST_ROWS)], keys: 0, room }
    }

    fn bits_of(&self, id: u64) -> (usize, Row) {
        let hash = xxh3_128(&id.to_le_bytes());
        let row = (hash >> 64) as u64 % self.rows.len() as u64;
        (row as usize, std::array::from_fn(|word| 1 << (hash >> (6 * word) & 63)))
    }
}

impl Filters {
    pub fn of(segments: &[Arc<Part>]) -> Result<Self, Error> {
        let mut counts = BTreeMap::<Shelf, usize>::new();
        for segment in segments {
            segment.count_shelved(&mut counts)?;
        }
        let counts = counts.into_iter().filter(|(shelf, _)| is_filtered(*shelf));
        let mut filters = Self(counts.map(|(it, keys)| (it, Filter::for_keys(keys))).collect());
        segments.iter().try_for_each(|it| it.visit_shelved_keys(|key| filters.insert(key)))?;
        Ok(filters)
    }

    fn insert(&mut self, (shelf, id): ShelfKey) {
        if is_filtered(shelf) {
            let filter = self.0.entry(shelf).or_insert_with(|| Filter::for_keys(0));
            let (row, bits) = filter.bits_of(id);
            filter.rows[row].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
            filter.keys += 1;
        }
    }
}

/// Positions are looked up only for a retry, and a segment's directory rules most of them out.
fn is_filtered(shelf: Shelf) -> bool {
    shelf != Shelf::Lines
}

impl ShelfFilters {
    /// False only if the ledger has no value for the key.
    pub fn may_have(&self, (shelf, id): ShelfKey) -> bool {
        let has = |filter: &Filter| {
            let (row, bits) = filter.bits_of(id);
            filter.rows[row].iter().zip(bits).all(|(word, bit)| word & bit != 0)
        };
        !is_filtered(shelf) || self.0.read().0.get(&shelf).is_some_and(has)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.read().0.is_empty()
    }

    /// To be called under the lock on the state, which gets the same keys.
    pub(crate) fn extend(&self, keys: impl Iterator<Item = ShelfKey>) {
        let mut filters = self.0.write();
        keys.for_each(|key| filters.insert(key));
    }

    pub(crate) fn replace(&self, filters: Filters) -> Filters {
        std::mem::replace(&mut self.0.write(), filters)
    }
}

impl Ledger {
    pub(crate) fn renew_full_filters(&self) -> Result<(), Error> {
        if self.shelf_filters().0.read().0.values().all(|it| it.keys <= it.room) {
            return Ok(());
        }
        let mut read = self.state().archive.clone();
        let mut filters = Filters::of(&read.segments)?;
        loop {
            let state = self.state();
            let last = read.segments.last().map(|it| it.summary.number);
            let is_new = |it: &&Arc<Part>| Some(it.summary.number) > last;
            if !state.archive.segments.iter().any(|it| is_new(&it)) {
                state.recent().flat_map(|it| it.shelved.keys()).for_each(|it| filters.insert(*it));
                let replaced = self.shelf_filters().replace(filters);
                drop(state);
                drop(replaced);
                return Ok(());
            }
            let archive = state.archive.clone();
            drop(state);
            read = archive;
            for segment in read.segments.iter().filter(is_new) {
                segment.visit_shelved_keys(|key| filters.insert(key))?;
            }
        }
    }
}
