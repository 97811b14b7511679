//! A hash table that a switch shares with its snapshots.
//!
//! Most have a few items, in one page. A large one has about as many pages as a page has items, so the first
//! write after a snapshot copies the square root of it.

use std::hash::{BuildHasher, Hash};

use ecow::EcoVec;
use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::Shared;

pub(crate) fn hash(key: &(impl Hash + ?Sized)) -> u64 {
    FixedState::default().hash_one(key)
}

/// The caller hashes and compares the items, so an item needn't hold its key.
#[derive(Clone, Debug)]
pub(crate) struct SharedTable<T>(EcoVec<Shared<HashTable<T>>>);

impl<T> Default for SharedTable<T> {
    fn default() -> Self {
        Self(EcoVec::new())
    }
}

impl<T: Clone> SharedTable<T> {
    const SMALL_PAGE: usize = 112;

    /// A page's own table goes by the hash's lowest and highest bits.
    #[inline]
    fn page_of(&self, hash: u64) -> usize {
        (hash >> 32) as usize & self.0.len().wrapping_sub(1)
    }

    #[inline]
    pub fn find(&self, hash: u64, is_it: impl FnMut(&T) -> bool) -> Option<&T> {
        self.0.get(self.page_of(hash))?.find(hash, is_it)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flat_map(|page| page.iter())
    }

    /// No item with its key may be there.
    pub fn insert(&mut self, item: T, hash: impl Fn(&T) -> u64) {
        let own = hash(&item);
        let most = Self::SMALL_PAGE.max(2 * self.0.len());
        if self.0.get(self.page_of(own)).is_none_or(|page| page.len() >= most) {
            let pages = (0..(2 * self.0.len()).max(1)).map(|_| Shared::default());
            let old = std::mem::replace(self, Self(pages.collect()));
            old.iter().for_each(|it| self.place(hash(it), it.clone(), &hash));
        }
        self.place(own, item, &hash);
    }

    fn place(&mut self, own: u64, item: T, hash: impl Fn(&T) -> u64) {
        let page = self.page_of(own);
        self.0.make_mut()[page].insert_unique(own, item, hash);
    }

    /// It must be there.
    pub fn remove(&mut self, hash: u64, is_it: impl FnMut(&T) -> bool) -> T {
        let page = self.page_of(hash);
        let found = self.0.make_mut()[page].find_entry(hash, is_it).ok();
        found.expect("only what is there is removed").remove().0
    }
}

/// One of pairs is a map.
impl<K: Clone + Hash, V: Clone> SharedTable<(K, V)> {
    #[inline]
    pub fn get<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: std::borrow::Borrow<Q>,
    {
        self.find(hash(key), |it| it.0.borrow() == key).map(|it| &it.1)
    }

    pub fn add(&mut self, key: K, value: V) {
        self.insert((key, value), |it| hash(&it.0));
    }

    pub fn take(&mut self, key: &K) -> V
    where
        K: Eq,
    {
        self.remove(hash(key), |it| it.0 == *key).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_copy_keeps_its_own_items_as_the_pages_multiply() {
        let (mut table, mut copies) = (SharedTable::default(), Vec::new());
        for key in 0..6_000u32 {
            table.add(key, key + 1);
            if key % 2 == 1 {
                assert_eq!(table.take(&(key / 2)), key / 2 + 1);
            }
            copies.extend((key % 500 == 1).then(|| (key / 2 + 1..=key, table.clone())));
        }
        assert!(table.0.len() > 8);
        for (keys, copy) in copies {
            assert_eq!(copy.iter().count(), keys.clone().count());
            assert!((0..6_000).all(|it| copy.get(&it) == keys.contains(&it).then_some(&(it + 1))));
        }
    }
}
