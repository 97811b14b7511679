//! A long list of rows of numbers, each stored as its difference from the row before.
//!
//! The rewind window has a row for every change of the last minute, and few are ever read. So a row
//! takes a few bytes, and reading one decodes its block. No push copies more than a block.

use std::collections::VecDeque;

const BLOCK_ROWS: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct DeltaList<const N: usize> {
    /// The last rows. It is empty only if the list is.
    open: Block<N>,
    /// All but the first are full.
    sealed: VecDeque<Block<N>>,
}

/// Where the rows with some property end.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Split<const N: usize> {
    pub before: Option<[u64; N]>,
    pub after: Option<[u64; N]>,
}

#[derive(Clone, Debug)]
struct Block<const N: usize> {
    last: [u64; N],
    len: usize,
    /// Zigzag varints. The first row's are its differences from zero.
    bytes: Vec<u8>,
}

impl<const N: usize> DeltaList<N> {
    pub fn push(&mut self, row: [u64; N]) {
        if self.is_block_full() {
            self.sealed.push_back(self.open.clone());
            (self.open.last, self.open.len) = ([0; N], 0);
            self.open.bytes.clear();
        }
        self.open.push(row);
    }

    /// It is so once in many pushes, which is often enough to trim.
    pub fn is_block_full(&self) -> bool {
        self.open.len == BLOCK_ROWS
    }

    pub fn clear(&mut self) {
        if self.open.len > 0 {
            *self = Self::default();
        }
    }

    pub fn last(&self) -> Option<[u64; N]> {
        (self.open.len > 0).then_some(self.open.last)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = [u64; N]> {
        self.sealed.iter().chain([&self.open]).flat_map(Block::rows)
    }

    pub fn nth_back(&self, index: usize) -> Option<[u64; N]> {
        let (block, index) = match index.checked_sub(self.open.len) {
            Some(rest) => (self.sealed.iter().nth_back(rest / BLOCK_ROWS)?, rest % BLOCK_ROWS),
            None => (&self.open, index),
        };
        block.rows().into_iter().nth_back(index)
    }

    /// The rows that are `is_early` must come before all others.
    pub fn split(&self, is_early: impl Fn(&[u64; N]) -> bool) -> Split<N> {
        let index = self.sealed.partition_point(|it| is_early(&it.last));
        let rows = self.sealed.get(index).unwrap_or(&self.open).rows();
        let (early, late) = rows.split_at(rows.partition_point(is_early));
        let in_earlier_block = || Some(self.sealed[index.checked_sub(1)?].last);
        Split {
            before: early.last().copied().or_else(in_earlier_block),
            after: late.first().copied(),
        }
    }

    /// Forgets the rows before that split.
    pub fn trim(&mut self, is_early: impl Fn(&[u64; N]) -> bool) {
        self.sealed.drain(..self.sealed.partition_point(|it| is_early(&it.last)));
        let first = self.sealed.front_mut().unwrap_or(&mut self.open);
        std::mem::take(first).rows().into_iter().skip_while(is_early).for_each(|it| first.push(it));
    }
}

impl<const N: usize> FromIterator<[u64; N]> for DeltaList<N> {
    fn from_iter<I: IntoIterator<Item = [u64; N]>>(rows: I) -> Self {
        let mut list = Self::default();
        rows.into_iter().for_each(|it| list.push(it));
        list
    }
}

impl<const N: usize> Default for Block<N> {
    fn default() -> Self {
        Self { last: [0; N], len: 0, bytes: Vec::new() }
    }
}

impl<const N: usize> Block<N> {
    fn push(&mut self, row: [u64; N]) {
        for (new, old) in row.into_iter().zip(self.last) {
            let delta = new.wrapping_sub(old).cast_signed();
            let mut zigzag = (delta << 1 ^ delta >> 63).cast_unsigned();
            while zigzag >= 0x80 {
                self.bytes.push(zigzag as u8 | 0x80);
                zigzag >>= 7;
            }
            self.bytes.push(zigzag as u8);
        }
        (self.last, self.len) = (row, self.len + 1);
    }

    fn rows(&self) -> Vec<[u64; N]> {
        let mut deltas = self.bytes.split_inclusive(|&it| it < 0x80).map(|varint| {
            let zigzag = varint.iter().rev().fold(0, |sum, it| sum << 7 | u64::from(it & 0x7f));
            zigzag >> 1 ^ (zigzag & 1).wrapping_neg()
        });
        let mut row = [0u64; N];
        let next = |_| {
            row.iter_mut().zip(&mut deltas).for_each(|(it, delta)| *it = it.wrapping_add(delta));
            row
        };
        (0..self.len).map(next).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_like_a_plain_list() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut list, mut plain, mut key) = (DeltaList::default(), Vec::new(), 0);
        for _ in 0..2000 {
            for _ in 0..rng.random_range(0..200) {
                key += rng.random_range(0..3);
                let row = [key, rng.random::<u64>() >> rng.random_range(0..64)];
                list.push(row);
                plain.push(row);
            }
            let limit = (key + 50).saturating_sub(rng.random_range(0..1000));
            let is_early = |it: &[u64; 2]| it[0] < limit;
            let (early, late) = plain.split_at(plain.partition_point(is_early));
            let (before, after) = (early.last().copied(), late.first().copied());
            assert_eq!(list.split(is_early), Split { before, after });
            assert_eq!(list.nth_back(late.len()), before);
            if rng.random_bool(0.3) {
                list.trim(is_early);
                plain = late.to_vec();
            }
            assert!(list.iter().eq(plain.iter().copied()) && list.last() == plain.last().copied());
        }
    }
}
