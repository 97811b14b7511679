//! The filters that apply at one port and stage. Only those that meet some headers are ever read.

use hopcheck_model::{Match, Name, Stage, SwitchId};
use hopcheck_tables::{ActionId, Cube, Entry, Filters, List, ListId, Probe, Shelf, Slot};
use smallvec::SmallVec;

use super::{Rule, View};

/// The shelves of the filters that do more than permit and deny.
pub(super) const STEERING: [Shelf; 2] = [Shelf::Steer, Shelf::Closed];

/// Some lists of one switch. It lasts until that switch's filters change.
#[derive(Clone, Debug)]
pub(crate) struct Acl {
    /// No other one of this engine or its snapshots ever has it, so caches can use it as a key.
    pub serial: u64,
    pub switch: SwitchId,
    pub(super) lists: SmallVec<[ListId; 2]>,
    /// Whether it does nothing but permit and deny.
    pub only_denies: bool,
}

/// What walks need of a filter.
#[derive(Clone, Copy)]
pub(crate) struct Clause<'a> {
    pub id: &'a Name,
    pub priority: i64,
    pub matching: Match,
    pub rule: Rule,
}

impl<'a> View<'a> {
    pub fn filters(self, switch: SwitchId) -> &'a Filters {
        &self.plane.tables.switch(switch).filters
    }

    /// Visits the filters that overlap some headers, in no order.
    #[inline]
    pub fn overlapping(self, acl: &Acl, headers: &Cube, visit: impl FnMut(Slot, &Cube)) {
        let lists = acl.lists.iter().map(|&id| self.filters(acl.switch).list(id));
        self.scan(acl.switch, lists, &Shelf::ALL, headers, visit);
    }

    /// The same filters, with the one that wins first.
    pub fn ranked(self, acl: &Acl, headers: &Cube) -> Vec<Clause<'a>> {
        let mut slots = Vec::new();
        self.overlapping(acl, headers, |slot, _| slots.push(slot));
        self.in_order(acl.switch, slots).collect()
    }

    pub fn in_order(
        self,
        switch: SwitchId,
        mut slots: Vec<Slot>,
    ) -> impl Iterator<Item = Clause<'a>> {
        slots.sort_unstable_by_key(|&slot| self.filters(switch).entry(slot).rank());
        slots.into_iter().map(move |slot| self.clause(switch, slot))
    }

    /// The `in` filters of any port that overlap the match, and do more than permit and deny.
    pub fn steering(self, switch: SwitchId, matching: &Match) -> Vec<Clause<'a>> {
        let (filters, mut found) = (self.filters(switch), Vec::new());
        if STEERING.iter().any(|&shelf| filters.count(Stage::In, shelf) > 0)
            && let Some(headers) = Cube::of(matching)
        {
            let add = |slot, _: &Cube| found.push(self.clause(switch, slot));
            self.scan(switch, filters.lists(Stage::In), &STEERING, &headers, add);
        }
        found
    }

    /// Whether some deny covers the match, and nothing but denies before it overlaps it.
    pub fn denies_all(self, acl: &Acl, matching: &Match) -> bool {
        let Some(headers) = Cube::of(matching) else { return false };
        let mut first: Option<&Entry> = None;
        self.overlapping(acl, &headers, |slot, cube| {
            let entry = self.filters(acl.switch).entry(slot);
            let decides = entry.action != ActionId::DENY || cube.covers(&headers);
            if decides && first.is_none_or(|first| entry.is_above(first)) {
                first = Some(entry);
            }
        });
        first.is_some_and(|entry| entry.action == ActionId::DENY)
    }

    fn clause(self, switch: SwitchId, slot: Slot) -> Clause<'a> {
        let filters = self.filters(switch);
        let &Entry { ref id, priority, action, .. } = filters.entry(slot);
        Clause { id, priority, matching: filters.matching(slot), rule: Rule { switch, action } }
    }

    #[inline]
    fn scan(
        self,
        switch: SwitchId,
        lists: impl Iterator<Item = &'a List>,
        shelves: &[Shelf],
        headers: &Cube,
        mut visit: impl FnMut(Slot, &Cube),
    ) {
        let (filters, probe) = (self.filters(switch), Probe::from(*headers));
        let is_steady = self.plane.tables.delta.filters_of(switch).is_empty();
        for on in lists.flat_map(|list| shelves.iter().map(move |&shelf| (list, shelf))) {
            filters.overlapping(on, &probe, |slot, cube| {
                if is_steady || filters.entry(slot).exists[self.side] {
                    visit(slot, cube);
                }
            });
        }
    }
}
