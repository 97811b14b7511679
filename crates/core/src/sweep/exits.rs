//! Lets the lanes of a block share a few symbols for the ACLs of their exits.
//!
//! Each host may have an ACL of its own, and a value would need an item for each. But no two lanes are
//! ever compared, so one symbol may name another ACL in each.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::values::{Guard, Guards, Lanes};

#[derive(Clone, Copy)]
struct Symbol<const W: usize> {
    guard: Guard,
    lanes: Lanes<W>,
}

#[derive(Default)]
pub(super) struct ExitSymbols<const W: usize> {
    /// Each with the lanes in which it names something.
    shared: Vec<Symbol<W>>,
    /// By an ACL's own symbol, the shared ones that name it.
    names: HashMap<Guard, SmallVec<[Symbol<W>; 1]>>,
}

impl<const W: usize> ExitSymbols<W> {
    /// For the next block.
    pub fn emptied(mut self) -> Self {
        self.shared.iter_mut().for_each(|it| it.lanes = Lanes::NONE);
        self.names.clear();
        self
    }

    pub fn symbol(&mut self, guards: &mut Guards, acl: Guard, lanes: Lanes<W>) -> Guard {
        let names = self.names.entry(acl).or_default();
        let own = |guard| names.iter().position(|it| it.guard == guard);
        let is_free = |it: &Symbol<W>| {
            !(it.lanes & (lanes - own(it.guard).map_or(Lanes::NONE, |place| names[place].lanes)))
                .any()
        };
        let place = self.shared.iter().position(is_free).unwrap_or_else(|| {
            self.shared.push(Symbol { guard: guards.new_symbol(), lanes });
            self.shared.len() - 1
        });
        let shared = &mut self.shared[place];
        shared.lanes |= lanes;
        match own(shared.guard) {
            Some(place) => names[place].lanes |= lanes,
            None => names.push(Symbol { guard: shared.guard, lanes }),
        }
        shared.guard
    }
}
