//! An audit follows the packets of every rule that rewrites, so to it each has a mark.

use hopcheck_tables::{Cube, Tables};

use crate::Proof;
use crate::flows::FilterId;
use crate::marks::{Flaws, Mark, Owner};
use crate::rewrites::{Access, Batch, Group};

pub(super) fn marks_of(
    tables: &Tables,
    group: &Group,
    batch: &Batch,
) -> impl Iterator<Item = (Owner, Mark)> {
    let layer = group.length.and_then(|_| tables.layers.find(group.source.dest()?));
    let flaws =
        Flaws::ANYTHING | Flaws::REWRITE | Flaws::AT_ENTRIES.when(batch.access == Access::Entries);
    batch.rules.iter().map(move |rule| {
        let owner = match rule.slot {
            Some(slot) => Owner::Flow(rule.switch, slot),
            None => Owner::Member(layer.expect("a route has its layer"), rule.switch),
        };
        (owner, Mark { switch: rule.switch, flaws, length: group.length })
    })
}

impl Proof {
    /// With those of the batches that are `followed`.
    pub(super) fn loud_marks<'a>(
        &'a self,
        tables: &'a Tables,
        followed: impl Fn(&Group, &Batch) -> bool + Copy,
    ) -> impl Iterator<Item = (Owner, Cube, Mark)> {
        let rewriting = self.marks.rewrites.groups().flat_map(move |group| {
            let batches = group.batches.iter().filter(move |it| followed(group, it));
            batches
                .flat_map(|it| marks_of(tables, group, it))
                .map(|(owner, mark)| (owner, group.source, mark))
        });
        let others = self.marks.loud.iter().copied().filter(|it| !matches!(it.0, Owner::Dead(_)));
        others.chain(self.marks.dead.itemised(tables)).chain(rewriting)
    }

    pub(super) fn loud_marks_on(
        &self,
        tables: &Tables,
        cube: &Cube,
        mut visit: impl FnMut(Owner, &Cube, &Mark),
    ) {
        self.marks.loud.overlapping(cube, &mut visit);
        self.marks.rewrites.overlapping(cube, |group| {
            let marks = group.batches.iter().flat_map(|it| marks_of(tables, group, it));
            marks.for_each(|(owner, mark)| visit(owner, &group.source, &mark));
        });
    }

    /// The ends of flows, and the filters for entries that rewrite. Each with whether it may deliver.
    pub(super) fn filter_ends_on(
        &self,
        cube: &Cube,
        mut visit: impl FnMut(FilterId, &Cube, &bool),
    ) {
        let rewrites = &self.marks.rewrites;
        self.flows.ends.overlapping(cube, &mut visit);
        rewrites.filters.overlapping(cube, |id, source, _| {
            let batches =
                rewrites.group(id).batches.iter().filter(|it| it.access == Access::Entries);
            for rule in batches.flat_map(|it| &it.rules) {
                visit((rule.switch, rule.slot.expect("it is a filter")), source, &true);
            }
        });
    }
}
