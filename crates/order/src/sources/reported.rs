//! The time that each source has reported, kept so that the slowest is found without a scan.
//!
//! Nearly every message moves the slowest source. So those that keep up are in a tree of minimums, which a report
//! updates in a few steps. The few that are left behind are set apart, or each search would have to pass them.

use std::collections::BTreeSet;
use std::ops::{Deref, Range};

pub(super) const NOT_A_SOURCE: u64 = u64::MAX;

/// It reads as a slice, by the switches' indexes.
#[derive(Debug, Default)]
pub(super) struct Reported {
    times_us: Vec<u64>,
    /// Node 1 is the root, the children of `n` are `2n` and `2n + 1`, and the second half are the leaves.
    tree: Vec<u64>,
    /// The time and index of each source that isn't in the tree.
    behind: BTreeSet<(u64, usize)>,
}

impl Deref for Reported {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        &self.times_us
    }
}

impl Reported {
    /// The new ones are no sources.
    pub fn grow(&mut self, count: usize) {
        self.times_us.resize(count, NOT_A_SOURCE);
        if count > self.leaves() {
            let old = std::mem::replace(
                &mut self.tree,
                vec![NOT_A_SOURCE; 2 * count.next_power_of_two()],
            );
            old[old.len() / 2..]
                .iter()
                .enumerate()
                .for_each(|(index, &it)| self.set_leaf(index, it));
        }
    }

    pub fn set(&mut self, index: usize, time_us: u64) {
        let before_us = std::mem::replace(&mut self.times_us[index], time_us);
        if self.tree[self.leaves() + index] != before_us {
            self.behind.remove(&(before_us, index));
        }
        self.set_leaf(index, time_us);
    }

    /// Makes searches from this time on quick. It alters no answer.
    pub fn set_apart_before(&mut self, time_us: u64) {
        while self.tree.get(1).is_some_and(|&it| it < time_us) {
            let mut node = 1;
            while node < self.leaves() {
                node = 2 * node + usize::from(self.tree[2 * node] != self.tree[node]);
            }
            self.behind.insert((self.tree[node], node - self.leaves()));
            self.set_leaf(node - self.leaves(), NOT_A_SOURCE);
        }
    }

    /// The earliest time that isn't before this one, or [`NOT_A_SOURCE`].
    pub fn first_from(&self, time_us: u64) -> u64 {
        let behind = self.behind.range((time_us, 0)..).next();
        self.first_under(1, time_us).min(behind.map_or(NOT_A_SOURCE, |it| it.0))
    }

    /// The index and time of each source in a span, whose end has been [set apart](Self::set_apart_before).
    pub fn within(&self, span_us: Range<u64>) -> impl Iterator<Item = (usize, u64)> {
        debug_assert!(self.tree.get(1).is_none_or(|&it| it >= span_us.end));
        let since = self.behind.range((span_us.start, 0)..);
        since.take_while(move |it| it.0 < span_us.end).map(|&(time_us, index)| (index, time_us))
    }

    fn first_under(&self, node: usize, time_us: u64) -> u64 {
        match self.tree.get(node) {
            None => NOT_A_SOURCE,
            Some(&least_us) if least_us >= time_us => least_us,
            Some(_) => {
                self.first_under(2 * node, time_us).min(self.first_under(2 * node + 1, time_us))
            }
        }
    }

    fn leaves(&self) -> usize {
        self.tree.len() / 2
    }

    fn set_leaf(&mut self, index: usize, time_us: u64) {
        let (mut node, mut least_us) = (self.leaves() + index, time_us);
        while node > 0 && self.tree[node] != least_us {
            self.tree[node] = least_us;
            (node, least_us) = (node / 2, least_us.min(self.tree[node ^ 1]));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_answers_as_a_scan_would() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut reported = Reported::default();
        for round in 0..20_000 {
            reported.grow(1 + round / 200);
            let time_us =
                if rng.random_bool(0.1) { NOT_A_SOURCE } else { rng.random_range(0..100) };
            reported.set(rng.random_range(0..reported.len()), time_us);
            let [from_us, to_us] = [0; 2].map(|_| rng.random_range(0..110));
            let later = reported.iter().copied().filter(|&it| it >= from_us);
            assert_eq!(reported.first_from(from_us), later.min().unwrap_or(NOT_A_SOURCE));
            if round % 7 == 0 {
                reported.set_apart_before(to_us);
                let all = reported.iter().copied().enumerate();
                let scanned =
                    BTreeSet::from_iter(all.filter(|it| (from_us..to_us).contains(&it.1)));
                assert_eq!(BTreeSet::from_iter(reported.within(from_us..to_us)), scanned);
            }
        }
    }
}
