//! Finds small ids by the hash of values that are stored elsewhere.

use hashbrown::HashTable;

const PARTS: usize = 64;

/// It grows a part at a time and never reads a value to do so, which keeps every insertion short.
pub(crate) struct Index(Box<[HashTable<Entry>]>);

struct Entry {
    hash: u32,
    id: u32,
}

impl Default for Index {
    fn default() -> Self {
        Self((0..PARTS).map(|_| HashTable::new()).collect())
    }
}

/// A table takes its tags from the top bits and its slots from the bottom ones.
fn widened(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn part_and_rest(hash: u64) -> (usize, u32) {
    ((hash >> 32) as usize % PARTS, hash as u32)
}

impl Index {
    #[inline]
    pub fn find(&self, hash: u64, mut is_it: impl FnMut(u32) -> bool) -> Option<u32> {
        let (part, hash) = part_and_rest(hash);
        self.0[part].find(widened(hash), |it| it.hash == hash && is_it(it.id)).map(|it| it.id)
    }

    /// The id must not be there yet.
    pub fn insert(&mut self, hash: u64, id: u32) {
        let (part, hash) = part_and_rest(hash);
        self.0[part].insert_unique(widened(hash), Entry { hash, id }, |it| widened(it.hash));
    }

    pub fn remove(&mut self, hash: u64, id: u32) {
        let (part, hash) = part_and_rest(hash);
        let entry = self.0[part].find_entry(widened(hash), |it| it.id == id);
        entry.ok().expect("the id was inserted under this hash").remove();
    }
}
