//! The prefixes that hold no other prefix and that few switches have: nearly all host routes.
//!
//! They are disjoint, and lie in address order in blocks of up to 64, so that a set of leaves is one
//! mask for each block. A leaf keeps its slot until its block is split or merged. Each switch has a
//! column: the leaves for which it has a rule, as masks in block order.

use std::ops::Range;

use hopcheck_model::{Key, SwitchId};
use smallvec::SmallVec;

use super::rows::Rows;
use super::rules::ones;
use super::search::count_while;
use super::slab::Slab;
use super::{ActionId, Dest, Rules};

#[derive(Debug, Default)]
pub(crate) struct Leaf {
    pub dest: Dest,
    pub rules: Rules,
}

/// Valid until the next leaf is inserted or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LeafId {
    pub block: u32,
    pub slot: u32,
}

/// Some leaves of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed(4))]
pub(crate) struct Cell {
    pub block: u32,
    pub mask: u64,
}

impl Cell {
    pub fn leaves(self) -> impl Iterator<Item = LeafId> {
        ones(self.mask).map(move |slot| LeafId { block: self.block, slot })
    }
}

#[derive(Debug, Default)]
struct Block {
    slots: Vec<Leaf>,
    /// The slots in use, in address order.
    order: SmallVec<[u8; 64]>,
    used: u64,
}

impl Block {
    /// How many of the leaves start at or before the key.
    fn count_through(&self, key: Key) -> usize {
        count_while(&self.order, |&slot| self.slots[slot as usize].dest.first() <= key)
    }

    /// The leaves that start between these keys, inclusive.
    fn between(&self, first: Key, last: Key) -> u64 {
        let start =
            count_while(&self.order, |&slot| self.slots[slot as usize].dest.first() < first);
        self.order[start..self.count_through(last)].iter().fold(0, |mask, slot| mask | 1 << slot)
    }

    fn add(&mut self, leaf: Leaf) -> u32 {
        let slot = self.used.trailing_ones();
        self.order.insert(self.count_through(leaf.dest.first()), slot as u8);
        if slot as usize == self.slots.len() {
            self.slots.push(leaf);
        } else {
            self.slots[slot as usize] = leaf;
        }
        self.used |= 1 << slot;
        slot
    }
}

#[derive(Debug)]
pub(crate) struct Leaves {
    blocks: Slab<Block>,
    /// The blocks in address order. A block's place here is its rank.
    ranked: Vec<u32>,
    /// By rank, the lowest key that belongs in the block.
    starts: Vec<Key>,
    /// By block.
    ranks: Vec<u32>,
    columns: Vec<Vec<Cell>>,
    altered: Vec<LeafId>,
    block_slots: usize,
    len: usize,
}

impl Leaves {
    /// Takes disjoint leaves in address order.
    pub fn from_sorted(sorted: impl Iterator<Item = Leaf>, block_slots: usize) -> Self {
        let mut leaves = Self {
            blocks: Slab::default(),
            ranked: vec![],
            starts: vec![],
            ranks: vec![],
            columns: vec![],
            altered: vec![],
            block_slots,
            len: 0,
        };
        let mut block = leaves.open_block(0, Key::MIN);
        for leaf in sorted {
            if leaves.blocks[block].order.len() == leaves.roomy_slots() {
                block = leaves.open_block(leaves.ranked.len(), leaf.dest.first());
            }
            leaves.place(block, leaf);
            leaves.altered.clear();
        }
        leaves.columns.iter_mut().for_each(Vec::shrink_to_fit);
        leaves
    }

    /// How full a block is left when no more keys are known to be coming for it.
    fn roomy_slots(&self) -> usize {
        self.block_slots - self.block_slots.div_ceil(12)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, id: LeafId) -> &Leaf {
        &self.blocks[id.block].slots[id.slot as usize]
    }

    #[inline]
    pub fn rank(&self, block: u32) -> usize {
        self.ranks[block as usize] as usize
    }

    fn rank_of(&self, key: Key) -> usize {
        count_while(&self.starts, |&start| start <= key) - 1
    }

    /// The leaf that holds the key, if there is one.
    pub fn holding(&self, key: Key) -> Option<LeafId> {
        let rank = self.rank_of(key);
        // A leaf is filed by its first address, and may reach into the next block's range.
        let id = self.ranked[..=rank].iter().rev().find_map(|&block| {
            let place = self.blocks[block].count_through(key).checked_sub(1)?;
            Some(LeafId { block, slot: self.blocks[block].order[place].into() })
        })?;
        (self.get(id).dest.last() >= key).then_some(id)
    }

    /// The leaves that start at or after the key, in address order.
    pub fn from(&self, key: Key) -> impl Iterator<Item = &Leaf> {
        let blocks = self.ranked[self.rank_of(key)..].iter().map(|&block| &self.blocks[block]);
        let leaves =
            blocks.flat_map(|block| block.order.iter().map(|&slot| &block.slots[slot as usize]));
        leaves.skip_while(move |leaf| leaf.dest.first() < key)
    }

    /// The leaves inside a prefix, in address order.
    pub fn inside(&self, dest: Dest) -> impl Iterator<Item = (LeafId, &Leaf)> {
        let blocks = self.ranked[self.ranks_between(dest.first(), dest.last())].iter();
        let leaves = blocks.flat_map(|&block| {
            let Block { slots, order, .. } = &self.blocks[block];
            order
                .iter()
                .map(move |&slot| (LeafId { block, slot: slot.into() }, &slots[slot as usize]))
        });
        leaves.filter(move |(_, leaf)| dest.contains(leaf.dest))
    }

    /// The ranks of the blocks where leaves that start between these keys, inclusive, belong.
    pub fn ranks_between(&self, first: Key, last: Key) -> Range<usize> {
        self.rank_of(first)..self.rank_of(last) + 1
    }

    /// The leaves that start between these keys, inclusive: one cell for each block, in order.
    pub fn between(&self, first: Key, last: Key) -> impl Iterator<Item = Cell> {
        let ranks = self.ranks_between(first, last);
        ranks.clone().map(move |rank| {
            let block = &self.blocks[self.ranked[rank]];
            let is_end = rank == ranks.start || rank + 1 == ranks.end;
            Cell {
                block: self.ranked[rank],
                mask: if is_end { block.between(first, last) } else { block.used },
            }
        })
    }

    /// The leaves for which the switch has a rule, in block order.
    pub fn column(&self, switch: SwitchId) -> &[Cell] {
        self.columns.get(switch.index()).map_or(&[], Vec::as_slice)
    }

    /// Those of them that are inside a prefix.
    pub fn column_within(&self, switch: SwitchId, dest: Dest) -> impl Iterator<Item = Cell> {
        let (ranks, column) = (self.ranks_between(dest.first(), dest.last()), self.column(switch));
        let cells =
            column[count_while(column, |cell| self.rank(cell.block) < ranks.start)..].iter();
        let ranked = cells.map(|&cell| (self.rank(cell.block), cell));
        ranked.take_while(move |&(rank, _)| rank < ranks.end).map(move |(rank, cell)| {
            let is_end = rank == ranks.start || rank + 1 == ranks.end;
            let inside = if is_end {
                self.blocks[cell.block].between(dest.first(), dest.last())
            } else {
                u64::MAX
            };
            Cell { mask: cell.mask & inside, ..cell }
        })
    }

    /// The slots whose leaves came, went or changed since this was last asked.
    pub fn take_altered(&mut self) -> impl Iterator<Item = Cell> {
        self.altered.drain(..).map(|id| Cell { block: id.block, mask: 1 << id.slot })
    }

    /// Sets or deletes a switch's rule for a leaf, and returns the one it had.
    pub(super) fn put(
        &mut self,
        id: LeafId,
        switch: SwitchId,
        action: Option<ActionId>,
        rows: &mut Rows,
    ) -> Option<ActionId> {
        let old =
            rows.put(&mut self.blocks[id.block].slots[id.slot as usize].rules, switch, action);
        self.altered.push(id);
        if old.is_some() != action.is_some() {
            flip(&mut self.columns, &self.ranks, switch, id);
        }
        old
    }

    /// Adds a leaf that overlaps no other.
    pub fn insert(&mut self, leaf: Leaf) -> LeafId {
        let mut rank = self.rank_of(leaf.dest.first());
        if self.blocks[self.ranked[rank]].order.len() == self.block_slots {
            self.split(rank, leaf.dest.first());
            rank = self.rank_of(leaf.dest.first());
        }
        self.place(self.ranked[rank], leaf)
    }

    pub fn remove(&mut self, id: LeafId) -> Leaf {
        let leaf = self.take(id);
        let rank = self.rank(id.block);
        let size = |rank: usize| self.ranked.get(rank).map(|&block| self.blocks[block].order.len());
        let mergeable = |left: &usize| match (size(*left), size(left + 1)) {
            (Some(a), Some(b)) => a + b <= self.block_slots * 3 / 4 || a.min(b) == 0,
            _ => false,
        };
        if let Some(left) = (rank.saturating_sub(1)..=rank).find(mergeable) {
            self.merge(left);
        }
        leaf
    }

    fn place(&mut self, block: u32, leaf: Leaf) -> LeafId {
        let id = LeafId { block, slot: self.blocks[block].add(leaf) };
        self.flip_rules(id);
        self.len += 1;
        id
    }

    fn take(&mut self, id: LeafId) -> Leaf {
        self.flip_rules(id);
        self.len -= 1;
        let block = &mut self.blocks[id.block];
        block.used &= !(1 << id.slot);
        block.order.retain(|slot| u32::from(*slot) != id.slot);
        std::mem::take(&mut block.slots[id.slot as usize])
    }

    fn flip_rules(&mut self, id: LeafId) {
        self.altered.push(id);
        for rule in self.blocks[id.block].slots[id.slot as usize].rules.iter() {
            flip(&mut self.columns, &self.ranks, rule.switch, id);
        }
    }

    /// Makes room for a leaf at the key. Keys that come in rising order leave full blocks behind.
    fn split(&mut self, rank: usize, key: Key) {
        let full = &self.blocks[self.ranked[rank]];
        let kept = full.count_through(key).clamp(self.block_slots / 2, self.roomy_slots());
        let start = full.slots[full.order[kept] as usize].dest.first();
        let block = self.open_block(rank + 1, start);
        self.shift(self.ranked[rank], kept, block);
    }

    fn merge(&mut self, left: usize) {
        let emptied = self.ranked[left + 1];
        self.shift(emptied, 0, self.ranked[left]);
        self.blocks.remove(emptied);
        self.ranked.remove(left + 1);
        self.starts.remove(left + 1);
        self.renumber(left + 1);
    }

    /// Moves all but the first `kept` leaves of one block to another.
    fn shift(&mut self, from: u32, kept: usize, to: u32) {
        while let Some(&slot) = self.blocks[from].order.get(kept) {
            let leaf = self.take(LeafId { block: from, slot: slot.into() });
            self.place(to, leaf);
        }
    }

    fn open_block(&mut self, rank: usize, start: Key) -> u32 {
        let block = self.blocks.insert(Block::default());
        self.ranked.insert(rank, block);
        self.starts.insert(rank, start);
        self.ranks.resize(self.blocks.bound(), 0);
        self.renumber(rank);
        block
    }

    fn renumber(&mut self, from_rank: usize) {
        for (rank, &block) in self.ranked.iter().enumerate().skip(from_rank) {
            self.ranks[block as usize] = rank as u32;
        }
    }
}

/// Adds the leaf to the switch's column, or takes it out.
fn flip(columns: &mut Vec<Vec<Cell>>, ranks: &[u32], switch: SwitchId, id: LeafId) {
    if switch.index() >= columns.len() {
        columns.resize_with(switch.index() + 1, Vec::new);
    }
    let column = &mut columns[switch.index()];
    let (rank, rank_of) = (ranks[id.block as usize], |cell: &Cell| ranks[cell.block as usize]);
    // Loading goes in address order, so it only ever touches the end.
    let found = match column.last().map(rank_of) {
        Some(last) if last == rank => Ok(column.len() - 1),
        Some(last) if last > rank => {
            let place = count_while(column, |cell| rank_of(cell) < rank);
            if column[place].block == id.block { Ok(place) } else { Err(place) }
        }
        _ => Err(column.len()),
    };
    match found {
        Ok(place) if { column[place].mask } == 1 << id.slot => drop(column.remove(place)),
        Ok(place) => column[place].mask ^= 1 << id.slot,
        Err(place) => {
            if column.len() == column.capacity() {
                column.reserve_exact(column.len() / 8 + 4);
            }
            column.insert(place, Cell { block: id.block, mask: 1 << id.slot });
        }
    }
}
