//! A long queue that is quick to copy, since the copies share its chunks until one writes to them.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

const CHUNK: usize = 512;

#[derive(Clone, Debug)]
pub(crate) struct SharedDeque<T> {
    /// All but the last are full.
    chunks: VecDeque<Arc<Vec<T>>>,
    /// How many items of the first are no longer in the queue.
    dropped: usize,
    len: usize,
}

impl<T> Default for SharedDeque<T> {
    fn default() -> Self {
        Self { chunks: VecDeque::new(), dropped: 0, len: 0 }
    }
}

impl<T: Clone> SharedDeque<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn back(&self) -> Option<&T> {
        self.len.checked_sub(1).map(|last| &self[last])
    }

    pub fn push_back(&mut self, item: T) {
        match self.chunks.back_mut().filter(|last| last.len() < CHUNK) {
            Some(last) => Arc::make_mut(last).push(item),
            None => self.chunks.push_back(Arc::new(vec![item])),
        }
        self.len += 1;
    }

    /// Drops the items at the front for which `is_old` holds.
    pub fn drop_while(&mut self, is_old: impl Fn(&T) -> bool) {
        while self.len > 0 && is_old(&self[0]) {
            (self.dropped, self.len) = ((self.dropped + 1) % CHUNK, self.len - 1);
            if self.dropped == 0 {
                self.chunks.pop_front();
            }
        }
    }

    /// As for a slice.
    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if is_before(&self[middle]) { (middle + 1, high) } else { (low, middle) };
        }
        low
    }

    pub fn range(&self, indexes: Range<usize>) -> impl Iterator<Item = &T> {
        indexes.map(|index| &self[index])
    }

    pub fn iter_from(&self, first: usize) -> impl Iterator<Item = &T> {
        self.range(first..self.len)
    }
}

impl<T> Index<usize> for SharedDeque<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        let place = self.dropped + index;
        &self.chunks[place / CHUNK][place % CHUNK]
    }
}

impl<T: Clone> IndexMut<usize> for SharedDeque<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        let place = self.dropped + index;
        &mut Arc::make_mut(&mut self.chunks[place / CHUNK])[place % CHUNK]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_keeps_its_items_whatever_becomes_of_the_original() {
        let (mut queue, mut plain, mut copies) = (SharedDeque::default(), VecDeque::new(), vec![]);
        for round in 0..40 {
            (round * 333..(round + 1) * 333).for_each(|it| queue.push_back((it, 0)));
            plain.extend((round * 333..(round + 1) * 333).map(|it| (it, 0)));
            (queue[round * 7].1, plain[round * 7].1) = (round, round);
            let floor = if round % 9 == 8 { usize::MAX } else { round * 256 };
            queue.drop_while(|it| it.0 < floor);
            plain.retain(|it| it.0 >= floor);
            copies.push((queue.clone(), plain.clone()));
        }
        for (queue, plain) in copies {
            assert!(queue.iter_from(0).eq(&plain) && queue.back() == plain.back());
            let is_before = |it: &(usize, usize)| it.0 < 5000;
            assert_eq!(queue.partition_point(is_before), plain.partition_point(is_before));
        }
    }
}
