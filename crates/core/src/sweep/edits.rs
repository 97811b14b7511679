//! Where a filter that overlaps a cube came or went.
//!
//! A step may have a suspect for each of its filters, so each suspect can't afford to read them all.

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{ActionId, Probe, Shelf, Slot, Tables};

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Edit {
    pub switch: SwitchId,
    pub stage: Stage,
    pub is_deny: bool,
}

/// Distinct, and sorted by switch.
#[derive(Default)]
pub(super) struct Edits(Vec<Edit>);

impl Edits {
    /// Returns how many filters it read. A switch with `many` edits for each of its lists has the lists' own
    /// indexes asked instead.
    pub fn find(&mut self, tables: &Tables, probe: &Probe, many: usize) -> usize {
        self.0.clear();
        let (mut rest, mut read) = (&tables.delta.filters[..], 0);
        while let Some(switch) = rest.first().map(|it| it.switch) {
            let edits = rest.split_off(..rest.partition_point(|it| it.switch == switch));
            let edits = edits.expect("they are among the rest");
            let (filters, first) = (&tables.switch(switch).filters, self.0.len());
            let mut add = |slot: Slot| {
                let is_deny = filters.entry(slot).action == ActionId::DENY;
                let own = Edit { switch, stage: filters.list_of(slot).stage, is_deny };
                if !self.0[first..].contains(&own) && filters.cube(slot).overlaps(&probe.cube) {
                    self.0.push(own);
                }
            };
            let lists = [Stage::In, Stage::Out].into_iter().flat_map(|it| filters.lists(it));
            let most_lists = edits.len() / many;
            if lists.clone().nth(most_lists).is_some() {
                edits.iter().for_each(|it| add(it.slot));
                read += edits.len();
                continue;
            }
            for row in lists.flat_map(|list| Shelf::ALL.map(|shelf| (list, shelf))) {
                filters.overlapping(row, probe, |slot, _| {
                    read += 1;
                    let exists = filters.entry(slot).exists;
                    if exists.before != exists.after {
                        add(slot);
                    }
                });
            }
        }
        read
    }

    pub fn iter(&self) -> impl Iterator<Item = &Edit> {
        self.0.iter()
    }

    #[inline]
    pub fn at(&self, switch: SwitchId) -> impl Iterator<Item = &Edit> {
        let later = &self.0[self.0.partition_point(|it| it.switch < switch)..];
        later.iter().take_while(move |it| it.switch == switch)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
