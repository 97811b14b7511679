//! Numbers the prefixes of a load, in the order in which they first come.
//!
//! Nearly every look-up misses the cache twice. A library's map takes one miss after another, where
//! this one has those of a whole batch under way at once.

use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::RandomState;

use crate::Dest;

const BATCH: usize = 64;

#[derive(Clone, Copy, Default)]
struct Cell {
    /// Odd, or 0 if the cell is free.
    hash: u32,
    number: u32,
}

#[derive(Default)]
pub(crate) struct Numbering {
    dests: Vec<Dest>,
    /// At most half are taken. A prefix has the first that was free from its [`Self::home`] on.
    cells: Vec<Cell>,
    hasher: RandomState,
}

impl Numbering {
    /// Tells `note` of each prefix's place in the list, and its number.
    pub fn number(&mut self, dests: &[Dest], mut note: impl FnMut(usize, u32)) {
        for (count, batch) in dests.chunks(BATCH).enumerate() {
            self.make_room();
            let mut hashes = [0; BATCH];
            for (hash, dest) in hashes.iter_mut().zip(batch) {
                *hash = self.hasher.hash_one(dest) as u32 | 1;
            }
            let hashes = &hashes[..batch.len()];
            self.fetch(hashes);
            for (place, (&dest, &hash)) in batch.iter().zip(hashes).enumerate() {
                note(count * BATCH + place, self.find_or_add(dest, hash));
            }
        }
    }

    /// The prefixes in order, and the place there of each number.
    pub fn into_sorted(self) -> (Vec<Dest>, Vec<u32>) {
        drop(self.cells);
        let mut numbered: Vec<(Dest, u32)> = self.dests.into_iter().zip(0..).collect();
        numbered.sort_unstable();
        let mut ranks = vec![0; numbered.len()];
        numbered.iter().zip(0..).for_each(|(it, rank)| ranks[it.1 as usize] = rank);
        (numbered.into_iter().map(|it| it.0).collect(), ranks)
    }

    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.cells.len() as u64) >> 32) as usize
    }

    /// The first cell from a hash's home on that is free, or that `is_sought`.
    #[inline]
    fn probe(&self, hash: u32, is_sought: impl Fn(Cell) -> bool) -> usize {
        let mut place = self.home(hash);
        while self.cells[place].hash != 0 && !is_sought(self.cells[place]) {
            place = (place + 1) & (self.cells.len() - 1);
        }
        place
    }

    /// Brings what the look-ups will read into the cache, in loops that wait for none of it.
    fn fetch(&self, hashes: &[u32]) {
        black_box(hashes.iter().fold(0, |all, &hash| all ^ self.cells[self.home(hash)].hash));
        let mut numbers = [0; BATCH];
        for (number, &hash) in numbers.iter_mut().zip(hashes) {
            *number = self.cells[self.probe(hash, |cell| cell.hash == hash)].number;
        }
        let dests = numbers[..hashes.len()].iter().filter_map(|&it| self.dests.get(it as usize));
        black_box(dests.fold(0, |all, dest| all ^ dest.vrf.0 ^ dest.prefix.bits() as u32));
    }

    fn find_or_add(&mut self, dest: Dest, hash: u32) -> u32 {
        let place =
            self.probe(hash, |cell| cell.hash == hash && self.dests[cell.number as usize] == dest);
        if self.cells[place].hash == 0 {
            self.cells[place] = Cell { hash, number: self.dests.len() as u32 };
            self.dests.push(dest);
        }
        self.cells[place].number
    }

    fn make_room(&mut self) {
        let needed = (self.dests.len() + BATCH) * 2;
        if needed > self.cells.len() {
            let free = vec![Cell::default(); needed.next_power_of_two()];
            for cell in std::mem::replace(&mut self.cells, free) {
                if cell.hash != 0 {
                    let place = self.probe(cell.hash, |_| false);
                    self.cells[place] = cell;
                }
            }
        }
    }
}
