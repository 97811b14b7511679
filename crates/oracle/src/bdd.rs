//! Textbook reduced ordered binary decision diagrams, with no garbage collection.
//!
//! The engine uses a library for the same job. This copy is kept apart from it on purpose, so that
//! the two checkers can't share a fault. A diagram lives as long as its [`Diagrams`].

use crate::limits::Meter;
use foldhash::HashMap;
use std::rc::Rc;

/// A Boolean function. Two functions of one [`Diagrams`] are equal exactly when their ids are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Bdd(u32);

impl Bdd {
    pub const FALSE: Bdd = Bdd(0);
    pub const TRUE: Bdd = Bdd(1);

    pub fn constant(value: bool) -> Bdd {
        Bdd(value.into())
    }

    pub fn is_empty(self) -> bool {
        self == Bdd::FALSE
    }
}

/// A test of one variable. Lower variables are nearer the root.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Node {
    pub var: u32,
    pub low: Bdd,
    pub high: Bdd,
}

/// The variable of the two constants, which sorts after all others.
pub(crate) const LEAF: u32 = u32::MAX;

pub(crate) struct Diagrams {
    nodes: Vec<Node>,
    ids: HashMap<Node, Bdd>,
    known: HashMap<(Bdd, Bdd, Bdd), Bdd>,
    pub meter: Rc<Meter>,
}

impl Default for Diagrams {
    fn default() -> Self {
        let leaf = |value| Node { var: LEAF, low: value, high: value };
        Diagrams {
            nodes: vec![leaf(Bdd::FALSE), leaf(Bdd::TRUE)],
            ids: HashMap::default(),
            known: HashMap::default(),
            meter: Rc::default(),
        }
    }
}

impl Diagrams {
    /// A measure of the memory in use.
    pub fn entries(&self) -> usize {
        self.nodes.len() + self.known.len()
    }

    pub fn node(&self, f: Bdd) -> Node {
        self.nodes[f.0 as usize]
    }

    /// `high` where `var` is set and `low` elsewhere. Both must test only later variables.
    pub fn branch(&mut self, var: u32, low: Bdd, high: Bdd) -> Bdd {
        if low == high {
            return low;
        }
        let node = Node { var, low, high };
        *self.ids.entry(node).or_insert_with(|| {
            self.meter.make(1);
            self.nodes.push(node);
            Bdd(u32::try_from(self.nodes.len() - 1).expect("memory runs out before ids do"))
        })
    }

    /// `then` where `test` holds and `otherwise` elsewhere.
    pub fn choose(&mut self, test: Bdd, then: Bdd, otherwise: Bdd) -> Bdd {
        let then = if then == test { Bdd::TRUE } else { then };
        let otherwise = if otherwise == test { Bdd::FALSE } else { otherwise };
        if test == Bdd::TRUE || then == otherwise {
            return then;
        }
        if test == Bdd::FALSE {
            return otherwise;
        }
        if then == Bdd::TRUE && otherwise == Bdd::FALSE {
            return test;
        }
        let key = [test, then, otherwise];
        if let Some(&result) = self.known.get(&key.into()) {
            return result;
        }
        if self.meter.has_run_out() {
            return Bdd::FALSE;
        }
        self.meter.make(1);
        let nodes = key.map(|f| self.node(f));
        let var = nodes[0].var.min(nodes[1].var).min(nodes[2].var);
        let [f, g, h] = [0, 1, 2].map(|i| {
            if nodes[i].var == var { (nodes[i].low, nodes[i].high) } else { (key[i], key[i]) }
        });
        let low = self.choose(f.0, g.0, h.0);
        let high = self.choose(f.1, g.1, h.1);
        let result = self.branch(var, low, high);
        self.known.insert(key.into(), result);
        result
    }

    pub fn and(&mut self, a: Bdd, b: Bdd) -> Bdd {
        self.choose(a.min(b), a.max(b), Bdd::FALSE)
    }

    pub fn or(&mut self, a: Bdd, b: Bdd) -> Bdd {
        self.choose(a.min(b), Bdd::TRUE, a.max(b))
    }

    pub fn minus(&mut self, a: Bdd, b: Bdd) -> Bdd {
        if a == b { Bdd::FALSE } else { self.choose(b, Bdd::FALSE, a) }
    }

    /// Where just one of the two holds.
    pub fn differing(&mut self, a: Bdd, b: Bdd) -> Bdd {
        let (only_a, only_b) = (self.minus(a, b), self.minus(b, a));
        self.or(only_a, only_b)
    }

    pub fn not(&mut self, a: Bdd) -> Bdd {
        self.minus(Bdd::TRUE, a)
    }

    pub fn any(&mut self, sets: impl IntoIterator<Item = Bdd>) -> Bdd {
        let mut sets: Vec<Bdd> = sets.into_iter().collect();
        if sets.contains(&Bdd::TRUE) {
            return Bdd::TRUE;
        }
        // In pairs, so that the large operands come last and are few.
        while sets.len() > 1 {
            sets.dedup();
            sets = sets.chunks(2).map(|pair| self.or(pair[0], pair[pair.len() - 1])).collect();
        }
        sets.pop().unwrap_or(Bdd::FALSE)
    }

    /// The number in `field` lies in one of `ranges`, which are inclusive, sorted and disjoint.
    pub fn within(&mut self, field: Field, ranges: &[(u128, u128)]) -> Bdd {
        self.within_block(field, 0, ranges)
    }

    fn within_block(&mut self, field: Field, first: u128, ranges: &[(u128, u128)]) -> Bdd {
        let last = first + field.largest();
        match ranges {
            [] => return Bdd::FALSE,
            [(from, to)] if *from <= first && last <= *to => return Bdd::TRUE,
            _ => {}
        }
        let rest = Field { first_var: field.first_var + 1, bits: field.bits - 1 };
        let middle = first + rest.largest() + 1;
        let below = &ranges[..ranges.partition_point(|range| range.0 < middle)];
        let above = &ranges[ranges.partition_point(|range| range.1 < middle)..];
        let low = self.within_block(rest, first, below);
        let high = self.within_block(rest, middle, above);
        self.branch(field.first_var, low, high)
    }

    /// The number in `field` equals `value` on the bits of `mask`.
    pub fn masked(&mut self, field: Field, value: u128, mask: u128) -> Bdd {
        (0..field.bits).filter(|bit| mask >> bit & 1 == 1).fold(Bdd::TRUE, |rest, bit| {
            let var = field.first_var + field.bits - 1 - bit;
            if value >> bit & 1 == 1 {
                self.branch(var, Bdd::FALSE, rest)
            } else {
                self.branch(var, rest, Bdd::FALSE)
            }
        })
    }

    /// The number in `field` in the smallest assignment that satisfies `f`, which isn't empty.
    pub fn smallest(&self, mut f: Bdd, field: Field) -> u128 {
        assert!(!f.is_empty());
        let mut value = 0;
        while f != Bdd::TRUE {
            let Node { var, low, high } = self.node(f);
            if low.is_empty() && (field.first_var..field.end()).contains(&var) {
                value |= 1 << (field.end() - 1 - var);
            }
            f = if low.is_empty() { high } else { low };
        }
        value
    }
}

/// Neighbouring variables that spell a number, highest bit first.
#[derive(Clone, Copy)]
pub(crate) struct Field {
    pub first_var: u32,
    pub bits: u32,
}

impl Field {
    /// The first variable after the field.
    pub const fn end(self) -> u32 {
        self.first_var + self.bits
    }

    /// A field of `bits` variables right after this one.
    pub const fn then(self, bits: u32) -> Field {
        Field { first_var: self.end(), bits }
    }

    fn largest(self) -> u128 {
        u128::MAX.checked_shr(128 - self.bits).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIELD: Field = Field { first_var: 2, bits: 4 };

    fn members(diagrams: &mut Diagrams, set: Bdd) -> Vec<u128> {
        let holds = |value: &u128| {
            let point = diagrams.masked(FIELD, *value, 15);
            !diagrams.and(set, point).is_empty()
        };
        (0..16).filter(holds).collect()
    }

    #[test]
    fn every_range_and_mask_agrees_with_arithmetic() {
        let mut diagrams = Diagrams::default();
        for (from, to, mask) in (0..4096).map(|n| (n & 15, n >> 4 & 15, n >> 8)) {
            if from > to {
                continue;
            }
            let range = diagrams.within(FIELD, &[(from, to)]);
            let masked = diagrams.masked(FIELD, 5, mask);
            let rest = diagrams.minus(range, masked);
            let expected: Vec<_> = (from..=to).filter(|n| n & mask != 5 & mask).collect();
            assert_eq!(members(&mut diagrams, rest), expected);
            if let Some(&first) = expected.first() {
                assert_eq!(diagrams.smallest(rest, FIELD), first);
            }
            let both = diagrams.and(range, masked);
            assert_eq!(diagrams.or(rest, both), range);
        }
    }

    #[test]
    fn a_field_may_be_128_bits_wide() {
        let mut diagrams = Diagrams::default();
        let field = Field { first_var: 0, bits: 128 };
        assert_eq!(diagrams.within(field, &[(0, 6), (7, u128::MAX)]), Bdd::TRUE);
        let last = diagrams.within(field, &[(u128::MAX, u128::MAX)]);
        assert_eq!(diagrams.smallest(last, field), u128::MAX);
    }
}
