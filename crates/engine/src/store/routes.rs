//! Every route of the shard, by prefix. Each prefix here is a class: its addresses less those of
//! the prefixes inside it.
//!
//! A prefix is a *trunk* if another lies inside it or many switches have it, and otherwise a leaf.
//! Every VRF and family has its /0 as a trunk, so every address is in exactly one class. Only trunks know
//! their parent, so a new short prefix costs nothing for the leaves under it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use hopcheck_model::{Family, Key, Network, SwitchId, VrfId};

use super::leaves::{Cell, Leaf, LeafId, Leaves};
use super::rows::Rows;
use super::slab::Slab;
use super::{ActionId, Dest, Rules};
use crate::Settings;

pub(crate) type TrunkId = u32;

#[derive(Debug, Default)]
pub(crate) struct Trunk {
    pub dest: Dest,
    pub rules: Rules,
    /// `None` for a /0.
    pub parent: Option<TrunkId>,
    /// Whether another prefix lies inside this one.
    pub inner: bool,
}

/// Names a class. Valid until the routes next change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ClassId {
    Trunk(TrunkId),
    Leaf(LeafId),
}

#[derive(Debug)]
pub(crate) struct Routes {
    trunks: Slab<Trunk>,
    /// Address order, with each prefix before those inside it.
    order: BTreeMap<Dest, TrunkId>,
    leaves: Leaves,
    rows: Rows,
    rule_count: usize,
    /// The last answer of [`Self::class_over`], which one step asks several times.
    last_found: std::cell::Cell<Option<(Dest, (ClassId, TrunkId))>>,
}

impl Routes {
    /// Takes distinct prefixes, each with at least one rule.
    pub fn new(network: &Network, mut prefixes: Vec<(Dest, Rules)>, settings: &Settings) -> Self {
        let rows = Rows::new(network.switch_slots(), settings);
        let block_slots = settings.block_slots.clamp(2, 64);
        prefixes.sort_unstable_by_key(|&(dest, _)| dest);
        let rule_count = prefixes.iter().map(|(_, rules)| rules.len()).sum();
        let leaves = Leaves::from_sorted(std::iter::empty(), block_slots);
        let (trunks, order, last_found) = Default::default();
        let mut routes = Self { trunks, order, leaves, rows, rule_count, last_found };
        (0..network.vrf_slots() as u32).for_each(|vrf| routes.add_vrf(VrfId(vrf)));

        let mut rest = prefixes.into_iter().peekable();
        let sorted_leaves = std::iter::from_fn(|| {
            loop {
                let (dest, mut rules) = rest.next()?;
                let inner = rest.peek().is_some_and(|&(next, _)| dest.contains(next));
                let over = routes.trunk_over(dest);
                rules.shrink_to_fit();
                routes.rows.share(&mut rules);
                if dest.is_root() {
                    routes.trunks[over].rules = rules;
                    continue;
                }
                routes.trunks[over].inner = true;
                if !inner && !rules.is_many() {
                    return Some(Leaf { dest, rules });
                }
                routes.add_trunk(dest, rules, over, inner);
            }
        });
        routes.leaves = Leaves::from_sorted(sorted_leaves, block_slots);
        routes
    }

    pub fn add_vrf(&mut self, vrf: VrfId) {
        for dest in Family::ALL.map(|family| Dest::root(vrf, family)) {
            self.order
                .entry(dest)
                .or_insert_with(|| self.trunks.insert(Trunk { dest, ..Trunk::default() }));
        }
    }

    pub fn leaves(&self) -> &Leaves {
        &self.leaves
    }

    /// The slots whose leaves came, went or changed since this was last asked.
    pub fn take_altered(&mut self) -> impl Iterator<Item = Cell> {
        self.leaves.take_altered()
    }

    #[inline]
    pub fn trunk(&self, id: TrunkId) -> &Trunk {
        &self.trunks[id]
    }

    /// The trunk and those around it, longest first.
    #[inline]
    pub fn outward(&self, from: Option<TrunkId>) -> impl Iterator<Item = TrunkId> {
        std::iter::successors(from, |&id| self.trunk(id).parent)
    }

    pub fn rule_count(&self) -> usize {
        self.rule_count
    }

    pub fn class_count(&self) -> usize {
        self.order.len() + self.leaves.len()
    }

    /// Whether a fair share of the classes have rows, and there are far fewer rows.
    pub fn is_full_table(&self, settings: &Settings) -> bool {
        let prefixes = self.rows.prefix_count();
        prefixes * 4 >= self.class_count() && prefixes > self.rows.len() * settings.fewest_together
    }

    /// The classes strictly inside a prefix, each before those inside it.
    pub fn classes_inside(&self, dest: Dest) -> impl Iterator<Item = (ClassId, Dest, &Rules)> {
        let trunks = self
            .trunks_in(dest)
            .map(|id| (ClassId::Trunk(id), self.trunks[id].dest, &self.trunks[id].rules));
        let leaves =
            self.leaves.inside(dest).map(|(id, leaf)| (ClassId::Leaf(id), leaf.dest, &leaf.rules));
        let (mut trunks, mut leaves) = (trunks.peekable(), leaves.peekable());
        let merged = std::iter::from_fn(move || {
            trunks
                .next_if(|trunk| leaves.peek().is_none_or(|leaf| trunk.1 < leaf.1))
                .or_else(|| leaves.next())
        });
        merged.filter(move |class| class.1 != dest)
    }

    pub fn dest_and_rules(&self, class: ClassId) -> (Dest, &Rules) {
        match class {
            ClassId::Trunk(id) => (self.trunks[id].dest, &self.trunks[id].rules),
            ClassId::Leaf(id) => (self.leaves.get(id).dest, &self.leaves.get(id).rules),
        }
    }

    /// Every trunk, each before those inside it.
    pub fn trunks(&self) -> impl Iterator<Item = TrunkId> {
        self.order.values().copied()
    }

    /// The trunks that are this prefix or inside it, each before those inside it.
    pub fn trunks_in(&self, dest: Dest) -> impl Iterator<Item = TrunkId> {
        self.order
            .range(dest..)
            .take_while(move |&(&inside, _)| dest.contains(inside))
            .map(|(_, &id)| id)
    }

    /// Visits the trunks strictly inside a prefix in address order. `visit` says whether to go on
    /// to those inside the one that it is given.
    pub fn visit_trunks_inside(&self, dest: Dest, mut visit: impl FnMut(TrunkId) -> bool) {
        let mut rest = self.order.range((Excluded(dest), Unbounded));
        while let Some((&inside, &id)) = rest.next().filter(|&(&inside, _)| dest.contains(inside)) {
            if !visit(id) && self.trunks[id].inner {
                rest = self.order.range((Excluded(Dest::host(inside.last())), Unbounded));
            }
        }
    }

    /// The leaves inside a prefix, less those inside some sorted, disjoint ones. A block may come twice.
    pub fn leaves_between(&self, dest: Dest, holes: &[Dest]) -> impl Iterator<Item = Cell> {
        let firsts =
            [Some(dest.first())].into_iter().chain(holes.iter().map(|hole| hole.last().next()));
        let lasts = holes.iter().map(|hole| hole.first().previous()).chain([Some(dest.last())]);
        firsts
            .zip(lasts)
            .filter_map(|(first, last): (Option<Key>, _)| first.zip(last))
            .filter(|(first, last)| first <= last)
            .flat_map(|(first, last)| self.leaves.between(first, last))
    }

    /// The longest trunk that holds the whole prefix, which may be the prefix itself.
    pub fn trunk_over(&self, dest: Dest) -> TrunkId {
        let (_, &(mut id)) =
            self.order.range(..=dest).next_back().expect("every VRF has its roots");
        while !self.trunks[id].dest.contains(dest) {
            id = self.trunks[id].parent.expect("a root holds every address");
        }
        id
    }

    /// The class of the longest prefix that holds the whole of this one, and the longest such trunk.
    pub fn class_over(&self, dest: Dest) -> (ClassId, TrunkId) {
        if let Some((_, found)) = self.last_found.get().filter(|&(last, _)| last == dest) {
            return found;
        }
        let trunk = self.trunk_over(dest);
        let leaf = self.trunks[trunk].inner.then(|| self.leaves.holding(dest.first())).flatten();
        let leaf = leaf.filter(|&leaf| self.leaves.get(leaf).dest.contains(dest));
        let found = (leaf.map_or(ClassId::Trunk(trunk), ClassId::Leaf), trunk);
        self.last_found.set(Some((dest, found)));
        found
    }

    /// The first address at or after `from` that belongs to the trunk's own class.
    pub fn own_address(&self, id: TrunkId, mut from: u128) -> Option<u128> {
        let dest = self.trunks[id].dest;
        while self.trunks[id].inner && from <= dest.last().dst {
            let key = Key { dst: from, ..dest.first() };
            match self.class_over(Dest::host(key)) {
                (ClassId::Trunk(over), _) if over == id => break,
                (ClassId::Leaf(leaf), over) if over == id => {
                    // Host routes are often packed by the thousand, so pass them without a search each.
                    for leaf in self.leaves.from(self.leaves.get(leaf).dest.first()) {
                        if leaf.dest.first() > (Key { dst: from, ..key }) {
                            break;
                        }
                        from = leaf.dest.last().dst.checked_add(1)?;
                    }
                }
                (_, mut child) => {
                    while let Some(parent) =
                        self.trunks[child].parent.filter(|&parent| parent != id)
                    {
                        child = parent;
                    }
                    from = self.trunks[child].dest.last().dst.checked_add(1)?;
                }
            }
        }
        (from <= dest.last().dst).then_some(from)
    }

    pub fn get(&self, dest: Dest, switch: SwitchId) -> Option<ActionId> {
        let (found, rules) = self.dest_and_rules(self.class_over(dest).0);
        (found == dest).then(|| rules.get(switch)).flatten()
    }

    /// All of a switch's routes.
    pub fn of_switch(&self, switch: SwitchId) -> impl Iterator<Item = (Dest, ActionId)> {
        let leaves =
            self.leaves.column(switch).iter().flat_map(|cell| cell.leaves()).map(ClassId::Leaf);
        self.trunks().map(ClassId::Trunk).chain(leaves).filter_map(move |class| {
            let (dest, rules) = self.dest_and_rules(class);
            Some((dest, rules.get(switch)?))
        })
    }

    /// Sets or deletes a route, and returns the action that it had. A prefix that loses its last
    /// rule stays a class until [`Self::settle`], so that both sides of a step have the same classes.
    pub fn put(
        &mut self,
        dest: Dest,
        switch: SwitchId,
        action: Option<ActionId>,
    ) -> Option<ActionId> {
        let (mut class, over) = self.class_over(dest);
        if self.dest_and_rules(class).0 != dest {
            action?;
            class = self.add_class(dest, class, over);
        }
        let old = match class {
            ClassId::Trunk(id) => self.rows.put(&mut self.trunks[id].rules, switch, action),
            ClassId::Leaf(id) => {
                let old = self.leaves.put(id, switch, action, &mut self.rows);
                if self.leaves.get(id).rules.is_many() {
                    self.promote(id);
                }
                old
            }
        };
        self.rule_count =
            self.rule_count + usize::from(action.is_some()) - usize::from(old.is_some());
        old
    }

    fn add_class(&mut self, dest: Dest, around: ClassId, over: TrunkId) -> ClassId {
        let parent = if let ClassId::Leaf(leaf) = around { self.promote(leaf) } else { over };
        let was_inner = std::mem::replace(&mut self.trunks[parent].inner, true);
        let (class, trunk) = if was_inner && self.holds_another(dest) {
            let id = self.add_trunk(dest, Rules::default(), parent, true);
            (ClassId::Trunk(id), id)
        } else {
            (ClassId::Leaf(self.leaves.insert(Leaf { dest, rules: Rules::default() })), parent)
        };
        self.last_found.set(Some((dest, (class, trunk))));
        class
    }

    fn holds_another(&self, dest: Dest) -> bool {
        !dest.is_host()
            && (self.trunks_in(dest).any(|id| self.trunks[id].dest != dest)
                || self.leaves.between(dest.first(), dest.last()).any(|cell| cell.mask != 0))
    }

    fn promote(&mut self, leaf: LeafId) -> TrunkId {
        self.last_found.take();
        let Leaf { dest, rules } = self.leaves.remove(leaf);
        self.add_trunk(dest, rules, self.trunk_over(dest), false)
    }

    fn add_trunk(&mut self, dest: Dest, rules: Rules, parent: TrunkId, inner: bool) -> TrunkId {
        let id = self.trunks.insert(Trunk { dest, rules, parent: Some(parent), inner });
        self.reparent(dest, parent, id);
        self.order.insert(dest, id);
        id
    }

    fn reparent(&mut self, within: Dest, from: TrunkId, to: TrunkId) {
        for (_, &child) in
            self.order.range(within..).take_while(|&(&inside, _)| within.contains(inside))
        {
            if self.trunks[child].parent == Some(from) {
                self.trunks[child].parent = Some(to);
            }
        }
    }

    /// Merges a prefix without rules back into its parent, and turns trunks that need no longer be
    /// trunks into leaves.
    pub fn settle(&mut self, dest: Dest) {
        let (class, over) = self.class_over(dest);
        self.last_found.take();
        let (found, rules) = self.dest_and_rules(class);
        match class {
            _ if found != dest => {}
            ClassId::Leaf(id) if rules.is_empty() => {
                self.leaves.remove(id);
                self.settle_trunk(over);
            }
            ClassId::Leaf(_) => {}
            ClassId::Trunk(id) => self.settle_trunk(id),
        }
    }

    fn settle_trunk(&mut self, id: TrunkId) {
        let dest = self.trunks[id].dest;
        self.trunks[id].inner = self.trunks[id].inner && self.holds_another(dest);
        let Trunk { ref rules, parent: Some(parent), inner, .. } = self.trunks[id] else { return };
        if !rules.is_empty() && (inner || rules.is_many()) {
            return;
        }
        self.order.remove(&dest);
        self.reparent(dest, id, parent);
        match self.trunks.remove(id).rules {
            rules if rules.is_empty() => self.settle_trunk(parent),
            rules => drop(self.leaves.insert(Leaf { dest, rules })),
        }
    }

    /// Every prefix with its rules: the trunks in address order, then the leaves in address order.
    pub fn iter(&self) -> impl Iterator<Item = (Dest, &Rules)> {
        let trunks = self.trunks().map(|id| self.dest_and_rules(ClassId::Trunk(id)));
        trunks.chain(self.leaves.from(Key::MIN).map(|leaf| (leaf.dest, &leaf.rules)))
    }
}
