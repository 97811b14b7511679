//! A list in which any two items can be compared at once, and moved in logarithmic time.
//!
//! Each item has a label, and labels rise along the list. When there is no room for a new one, its
//! neighbours are spread out, as in Dietz and Sleator's order maintenance.

/// Leaves room behind the last item for many more.
const WIDEST_STEP: u64 = 1 << 32;

/// An item's place, which stays valid as it moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(u32);

#[derive(Clone, Copy, Debug, Default)]
struct Item {
    /// Counted from the label of [`Ranks::ENDS`], modulo 2^64.
    label: u64,
    previous: Rank,
    next: Rank,
}

#[derive(Debug)]
pub(super) struct Ranks {
    /// A ring.
    items: Vec<Item>,
    free: Vec<Rank>,
}

impl Ranks {
    /// It joins the last item to the first. To go before it is to go last.
    pub const ENDS: Rank = Rank(0);

    pub fn new() -> Self {
        Self { items: vec![Item::default()], free: Vec::new() }
    }

    /// Rises along the list. It holds until the list is next changed.
    pub fn label(&self, rank: Rank) -> u64 {
        self.item(rank).label.wrapping_sub(self.item(Self::ENDS).label)
    }

    pub fn insert_before(&mut self, next: Rank) -> Rank {
        let rank = self.free.pop().unwrap_or_else(|| {
            self.items.push(Item::default());
            Rank(self.items.len() as u32 - 1)
        });
        self.link(rank, next);
        rank
    }

    pub fn move_before(&mut self, rank: Rank, next: Rank) {
        self.unlink(rank);
        self.link(rank, next);
    }

    pub fn remove(&mut self, rank: Rank) {
        self.unlink(rank);
        self.free.push(rank);
    }

    fn link(&mut self, rank: Rank, next: Rank) {
        let previous = self.item(next).previous;
        if self.distance(previous, next) < 2 {
            self.spread(previous);
        }
        let step = (self.distance(previous, next) / 2).min(WIDEST_STEP);
        let label = self.item(previous).label.wrapping_add(step);
        *self.item_mut(rank) = Item { label, previous, next };
        (self.item_mut(previous).next, self.item_mut(next).previous) = (rank, rank);
    }

    fn unlink(&mut self, rank: Rank) {
        let Item { previous, next, .. } = *self.item(rank);
        (self.item_mut(previous).next, self.item_mut(next).previous) = (next, previous);
    }

    /// Spaces evenly the fewest items after `first` that have room enough.
    fn spread(&mut self, first: Rank) {
        let (mut count, mut end) = (1u64, self.item(first).next);
        while self.distance(first, end) <= count * count {
            (count, end) = (count + 1, self.item(end).next);
        }
        let (step, mut rank) = (self.distance(first, end) / count, first);
        for _ in 1..count {
            let Item { label, next, .. } = *self.item(rank);
            self.item_mut(next).label = label.wrapping_add(step);
            rank = next;
        }
    }

    /// From an item to itself, it is the whole way round.
    fn distance(&self, from: Rank, to: Rank) -> u64 {
        if from == to { u64::MAX } else { self.item(to).label.wrapping_sub(self.item(from).label) }
    }

    fn item(&self, rank: Rank) -> &Item {
        &self.items[rank.0 as usize]
    }

    fn item_mut(&mut self, rank: Rank) -> &mut Item {
        &mut self.items[rank.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn labels_follow_the_list_however_crowded_one_place_gets() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut ranks, mut list) = (Ranks::new(), Vec::new());
        for _ in 0..5000 {
            let place = [0, list.len() / 2, list.len()][rng.random_range(0..3)];
            let next = list.get(place).copied().unwrap_or(Ranks::ENDS);
            list.insert(place, ranks.insert_before(next));
            if rng.random_bool(0.1) {
                ranks.remove(list.remove(rng.random_range(0..list.len())));
            }
            assert!(list.is_sorted_by(|&a, &b| ranks.label(a) < ranks.label(b)));
        }
    }
}
