//! Reduced ordered binary decision diagrams with complement edges, and a budget counted in steps.
//!
//! Nodes are never freed one by one: the owner calls [`Bdd::clear`] between steps, when no
//! [`Set`] is held. Once the budget is spent every result is meaningless until the next `clear`,
//! so whoever draws a conclusion asks [`Bdd::exhausted`] first.

use std::ops::Not;

use crate::budget::Budget;

/// A set of headers. Two sets from one [`Bdd`] are equal exactly when their handles are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct Set(u32);

impl Set {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(1);

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn is_constant(self) -> bool {
        self.0 < 2
    }

    fn node(self) -> usize {
        (self.0 >> 1) as usize
    }

    fn negated_if(self, other: Self) -> Self {
        Self(self.0 ^ (other.0 & 1))
    }
}

impl Not for Set {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// A variable's place in the order. The terminal sits below them all.
pub(crate) type Level = u32;

/// `low` is never complemented, which makes handles canonical.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Node {
    level: Level,
    low: Set,
    high: Set,
}

const TERMINAL: Node = Node { level: Level::MAX, low: Set::NONE, high: Set::NONE };
/// Bounds the stack. A header has only 302 bits, but a sketch may have any number of variables.
const MOST_DEPTH: u32 = 4000;
const FIRST_TABLE_SIZE: usize = 1 << 10;

pub(crate) struct Bdd {
    nodes: Vec<Node>,
    /// Open addressing over node indexes, at most half full. Zero marks a free slot.
    unique: Vec<u32>,
    /// Direct-mapped `[a, b, a and b]`.
    computed: Vec<[Set; 3]>,
    steps: u64,
    step_limit: u64,
    depth: u32,
    exhausted: bool,
    budget: Budget,
    /// How many of the steps that has been charged with.
    charged: u64,
}

fn mix(a: u32, b: u32, c: u32) -> usize {
    let packed =
        (u64::from(a) << 32 | u64::from(b)) ^ u64::from(c).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    let product = u128::from(packed) * 0x9E37_79B9_7F4A_7C15;
    ((product >> 64) as u64 ^ product as u64) as usize
}

impl Bdd {
    pub fn new() -> Self {
        Self::on(Budget::default())
    }

    /// One whose work counts against a wider budget too, and ends with it.
    pub fn on(budget: Budget) -> Self {
        Self {
            nodes: vec![TERMINAL],
            unique: vec![0; FIRST_TABLE_SIZE],
            computed: vec![[Set::NONE; 3]; FIRST_TABLE_SIZE / 2],
            steps: 0,
            step_limit: u64::MAX,
            depth: 0,
            exhausted: false,
            budget,
            charged: 0,
        }
    }

    /// Frees every node. All handles but the two constants become invalid. Memory for up to
    /// `room` nodes is kept, since the first touch of fresh memory can take milliseconds.
    pub fn clear(&mut self, room: usize) {
        if self.unique.capacity() > 2 * room.next_power_of_two().max(FIRST_TABLE_SIZE) {
            let Self { steps, charged, .. } = *self;
            *self = Self { steps, charged, ..Self::on(self.budget.clone()) };
        }
        self.nodes.truncate(1);
        self.empty_tables(FIRST_TABLE_SIZE);
        (self.step_limit, self.exhausted) = (u64::MAX, false);
    }

    /// Lifts the allowance. Sets from before it was spent stay valid, and all later results are forgotten.
    pub fn resume(&mut self) {
        if std::mem::take(&mut self.exhausted) {
            self.computed.fill([Set::NONE; 3]);
        }
        self.step_limit = u64::MAX;
    }

    fn empty_tables(&mut self, slots: usize) {
        self.unique.clear();
        self.unique.resize(slots, 0);
        self.computed.clear();
        self.computed.resize(slots / 2, [Set::NONE; 3]);
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// The steps taken since this manager was made.
    pub fn steps(&self) -> u64 {
        self.steps
    }

    /// Allows this many steps from now on.
    pub fn allow(&mut self, steps: u64) {
        self.step_limit = self.steps.saturating_add(steps);
        self.spend(0);
    }

    /// Charges the wider budget with other work on these sets, and gives up if it is spent.
    #[inline]
    pub fn spend(&mut self, work: usize) {
        self.settle_up();
        self.budget.charge(work);
        self.exhausted |= self.budget.is_spent();
    }

    /// Charges the wider budget with the steps taken so far.
    #[inline]
    pub fn settle_up(&mut self) {
        self.budget.charge((self.steps - self.charged) as usize);
        self.charged = self.steps;
    }

    /// Whether the wider budget is.
    pub fn is_spent(&self) -> bool {
        self.budget.is_spent()
    }

    pub fn exhausted(&self) -> bool {
        self.exhausted
    }

    /// Ends the work at once, for something already known to be beyond the budget.
    pub fn give_up(&mut self) {
        self.exhausted = true;
    }

    pub fn level(&self, set: Set) -> Level {
        self.nodes[set.node()].level
    }

    /// The set with the variable at `level` false, and true. `level` must not be below its top.
    pub fn branches(&self, set: Set, level: Level) -> (Set, Set) {
        let node = self.nodes[set.node()];
        if node.level == level {
            (node.low.negated_if(set), node.high.negated_if(set))
        } else {
            (set, set)
        }
    }

    /// `high` where the variable at `level` is true, else `low`. Both must lie below `level`.
    pub fn branch(&mut self, level: Level, low: Set, high: Set) -> Set {
        if low == high {
            return low;
        }
        let node = Node { level, low: low.negated_if(low), high: high.negated_if(low) };
        let slot = self.slot_of(node);
        let mut index = self.unique[slot];
        if index == 0 {
            index = self.nodes.len() as u32;
            self.nodes.push(node);
            self.unique[slot] = index;
            if self.nodes.len() * 2 > self.unique.len() {
                self.grow();
            }
        }
        Set(index << 1).negated_if(low)
    }

    fn slot_of(&self, node: Node) -> usize {
        let mask = self.unique.len() - 1;
        let mut slot = mix(node.low.0, node.high.0, node.level) & mask;
        while self.unique[slot] != 0 && self.nodes[self.unique[slot] as usize] != node {
            slot = (slot + 1) & mask;
        }
        slot
    }

    #[cold]
    fn grow(&mut self) {
        self.empty_tables(self.unique.len() * 2);
        for index in 1..self.nodes.len() {
            let slot = self.slot_of(self.nodes[index]);
            self.unique[slot] = index as u32;
        }
    }

    #[inline]
    pub fn and(&mut self, a: Set, b: Set) -> Set {
        let (a, b) = if a < b { (a, b) } else { (b, a) };
        if a == Set::ALL || a == b {
            b
        } else if a == Set::NONE || a == !b {
            Set::NONE
        } else {
            self.and_nodes(a, b)
        }
    }

    fn and_nodes(&mut self, a: Set, b: Set) -> Set {
        let hash = mix(a.0, b.0, 0);
        let [known_a, known_b, known] = self.computed[hash & (self.computed.len() - 1)];
        if (known_a, known_b) == (a, b) {
            return known;
        }
        self.steps += 1;
        self.exhausted |= self.steps > self.step_limit || self.depth >= MOST_DEPTH;
        if self.exhausted {
            return Set::NONE;
        }
        let level = self.level(a).min(self.level(b));
        let (a_low, a_high) = self.branches(a, level);
        let (b_low, b_high) = self.branches(b, level);
        self.depth += 1;
        let low = self.and(a_low, b_low);
        let high = self.and(a_high, b_high);
        self.depth -= 1;
        let result = self.branch(level, low, high);
        let slot = hash & (self.computed.len() - 1);
        self.computed[slot] = [a, b, result];
        result
    }

    #[inline]
    pub fn or(&mut self, a: Set, b: Set) -> Set {
        !self.and(!a, !b)
    }

    #[inline]
    pub fn minus(&mut self, a: Set, b: Set) -> Set {
        self.and(a, !b)
    }

    /// Adds `more` to `set`, and says whether that made it larger.
    #[inline]
    pub fn grow_by(&mut self, set: &mut Set, more: Set) -> bool {
        let union = self.or(*set, more);
        std::mem::replace(set, union) != union
    }

    /// Adds to `total` what `set` has and `less` lacks.
    pub fn grow_by_excess(&mut self, total: &mut Set, set: Set, less: Set) {
        let excess = self.minus(set, less);
        self.grow_by(total, excess);
    }

    /// The union of many sets, taken in pairs so that the large operands come last and are few.
    pub fn union(&mut self, sets: &[Set]) -> Set {
        match sets {
            [] => Set::NONE,
            [only] => *only,
            _ => {
                let (left, right) = sets.split_at(sets.len() / 2);
                let (left, right) = (self.union(left), self.union(right));
                self.or(left, right)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variable(bdd: &mut Bdd, level: Level) -> Set {
        bdd.branch(level, Set::NONE, Set::ALL)
    }

    #[test]
    fn equal_functions_get_one_handle() {
        let mut bdd = Bdd::new();
        let [a, b, c] = [0, 1, 2].map(|level| variable(&mut bdd, level));
        let either = bdd.or(b, c);
        let factored = bdd.and(a, either);
        let terms = [bdd.and(a, b), bdd.and(c, a)];
        assert_eq!(bdd.union(&terms), factored);
        assert_eq!(bdd.minus(factored, a), Set::NONE);
    }

    #[test]
    fn a_blow_up_stops_at_the_budget() {
        let mut bdd = Bdd::new();
        bdd.allow(10_000);
        let mut set = Set::NONE;
        for level in 0..40 {
            let (early, late) = (variable(&mut bdd, level), variable(&mut bdd, level + 40));
            let pair = bdd.and(early, late);
            set = bdd.or(set, pair);
        }
        assert!(bdd.exhausted());
        assert!(bdd.node_count() < 11_000);
    }
}
