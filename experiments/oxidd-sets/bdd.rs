//! The engine's `Bdd`, on `oxidd`'s diagrams with complement edges.
//!
//! A [`Set`] is a place in a list of `oxidd`'s counted handles. The budget is counted in nodes,
//! between operations, since nothing can stop one but a full store.

use std::cell::RefCell;
use std::ops::Not;

use foldhash::HashMap;
use oxidd::bcdd::{BCDDFunction, BCDDManagerRef};
use oxidd::{BooleanFunction, Function, HasLevel, Manager, ManagerRef, Node};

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

const MOST_NODES: usize = 4_000_000;
const CACHE_SLOTS: usize = 1 << 16;
/// Header bits and marks lie below this. A sketch's variables count down from the last level, and
/// `oxidd` can only add levels at the bottom, so they get a fixed number.
const LOW_LEVELS: u32 = 512;
const HIGH_LEVELS: u32 = 1 << 18;

#[derive(Default)]
struct Handles {
    /// Each with its level, and its branches once they have been asked for.
    list: Vec<(BCDDFunction, Level, Option<(Set, Set)>)>,
    sets: HashMap<BCDDFunction, Set>,
    functions: Vec<BCDDFunction>,
}

pub(crate) struct Bdd {
    handles: RefCell<Handles>,
    variables: HashMap<Level, Set>,
    manager: BCDDManagerRef,
    operations: u64,
    nodes: u64,
    freed: u64,
    limit: u64,
    exhausted: bool,
}

fn to_oxidd(level: Level) -> u32 {
    if level < LOW_LEVELS { level } else { LOW_LEVELS + HIGH_LEVELS - (Level::MAX - level) }
}

impl Handles {
    fn set_of(&mut self, function: BCDDFunction) -> Set {
        if let Some(&set) = self.sets.get(&function) {
            return set;
        }
        let level = function.with_manager_shared(|manager, edge| match manager.get_node(edge) {
            Node::Inner(node) if node.level() < LOW_LEVELS => node.level(),
            Node::Inner(node) => Level::MAX - (LOW_LEVELS + HIGH_LEVELS - node.level()),
            Node::Terminal(_) => Level::MAX,
        });
        let (set, negated) = (Set((self.list.len() as u32) << 1), function.not().unwrap());
        self.sets.extend([(function.clone(), set), (negated.clone(), !set)]);
        self.functions.extend([function.clone(), negated]);
        self.list.push((function, level, None));
        set
    }

    fn get(&self, set: Set) -> &BCDDFunction {
        &self.functions[set.0 as usize]
    }
}

impl Bdd {
    pub fn new() -> Self {
        let manager = oxidd::bcdd::new_manager(MOST_NODES, CACHE_SLOTS, 1);
        manager.with_manager_exclusive(|manager| manager.add_vars(LOW_LEVELS));
        let (handles, variables, operations, nodes, freed, exhausted) = Default::default();
        let mut bdd =
            Self { handles, variables, manager, operations, nodes, freed, limit: 0, exhausted };
        bdd.clear(0);
        bdd
    }

    pub fn clear(&mut self, _room: usize) {
        *self.handles.get_mut() = Handles::default();
        self.variables.clear();
        let none = self.manager.with_manager_shared(|manager| {
            manager.gc();
            BCDDFunction::f(manager)
        });
        self.handles.get_mut().set_of(none);
        (self.freed, self.nodes) = (self.steps(), 0);
        (self.limit, self.exhausted) = (u64::MAX, false);
    }

    pub fn node_count(&self) -> usize {
        self.nodes as usize
    }

    pub fn steps(&self) -> u64 {
        self.freed + self.nodes
    }

    pub fn allow(&mut self, steps: u64) {
        self.limit = self.steps().saturating_add(steps);
    }

    pub fn exhausted(&self) -> bool {
        self.exhausted
    }

    pub fn give_up(&mut self) {
        self.exhausted = true;
    }

    pub fn level(&self, set: Set) -> Level {
        self.handles.borrow().list[set.node()].1
    }

    pub fn branches(&self, set: Set, level: Level) -> (Set, Set) {
        let handles = &mut *self.handles.borrow_mut();
        let (function, own_level, known) = &handles.list[set.node()];
        if *own_level != level {
            return (set, set);
        }
        let (low, high) = match *known {
            Some(known) => known,
            None => {
                let (high, low) = function.cofactors().expect("it isn't constant");
                let branches = (handles.set_of(low), handles.set_of(high));
                *handles.list[set.node()].2.insert(branches)
            }
        };
        (low.negated_if(set), high.negated_if(set))
    }

    pub fn branch(&mut self, level: Level, low: Set, high: Set) -> Set {
        if low == high {
            return low;
        }
        let (variable, handles) = (self.variable(level), self.handles.get_mut());
        let made = handles.get(variable).ite(handles.get(high), handles.get(low));
        self.keep(made.ok())
    }

    pub fn variable(&mut self, level: Level) -> Set {
        if let Some(&set) = self.variables.get(&level) {
            return set;
        }
        let made = self.manager.with_manager_exclusive(|manager| {
            if level >= LOW_LEVELS && manager.num_vars() == LOW_LEVELS {
                manager.add_vars(HIGH_LEVELS);
            }
            BCDDFunction::var(manager, to_oxidd(level))
        });
        let set = self.keep(made.ok());
        *self.variables.entry(level).or_insert(set)
    }

    fn keep(&mut self, made: Option<BCDDFunction>) -> Set {
        self.operations += 1;
        if self.operations.is_multiple_of(64) {
            self.nodes = self.manager.with_manager_shared(|it| it.approx_num_inner_nodes()) as u64;
        }
        self.exhausted |= made.is_none() || self.steps() > self.limit;
        made.map_or(Set::NONE, |made| self.handles.get_mut().set_of(made))
    }

    #[inline]
    pub fn and(&mut self, a: Set, b: Set) -> Set {
        let (a, b) = if a < b { (a, b) } else { (b, a) };
        if a == Set::ALL || a == b {
            b
        } else if a == Set::NONE || a == !b || self.exhausted {
            Set::NONE
        } else {
            let handles = self.handles.get_mut();
            let made = handles.get(a).and(handles.get(b));
            self.keep(made.ok())
        }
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
