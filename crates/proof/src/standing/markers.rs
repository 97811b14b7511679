//! Filters that only mark packets as they enter, such as by their DSCP.
//!
//! One of these may match every destination. But the marked packet goes on by the switch's routes, and
//! fails only where the proof fails for its new header. So it can add a cause only where one is left
//! unlisted for that header.

use hopcheck_core::{Inquiry, KINDS, Place};
use hopcheck_model::{Fields, Rewrite, Stage, SwitchId};
use hopcheck_tables::{Cube, Does, Probe, Shelf, Side, Tables};

use super::Audit;
use crate::flows::FilterId;

pub(super) struct Marker {
    pub filter: FilterId,
    source: Cube,
    set: Fields,
}

impl Marker {
    /// `None` if the filter does more. An audit treats it as one only if no link leads to it.
    pub fn of(tables: &Tables, filter @ (id, slot): FilterId) -> Option<Self> {
        let switch = tables.switch(id);
        let action = switch.filters.entry(slot).action;
        let rewrite = (switch.actions.get(action).does == Does::Rewrite)
            .then(|| switch.actions.rewrite(action))?;
        let Rewrite { decap, set, encap, then } = &**rewrite;
        let only_marks =
            !decap && encap.is_empty() && then.is_none() && set.vrf.is_none() && set.dst.is_none();
        only_marks.then(|| Self { filter, source: switch.filters.cube(slot), set: *set })
    }
}

impl Audit<'_> {
    /// `asked` has the inquiries that between them cover every place that a marked packet can fail at.
    pub(super) fn of_marker(&mut self, marker: &Marker, asked: &[Inquiry]) {
        let (tables, id) = (self.tables, marker.filter.0);
        for source in self.parts(marker.source) {
            let marked = source.with_set(&marker.set);
            let mut doubtful = Vec::new();
            for cube in self.unproved(id, &marked) {
                doubtful.extend(KINDS.map(|kind| (cube, kind)));
            }
            for &inquiry in asked {
                let Some(cube) = inquiry.cube.and(&marked) else { continue };
                let switch = inquiry.place.switch().expect("a mark has one");
                let is_apart = tables.switch(switch).wiring(Side::After).is_cut_off();
                // At its own switch a marked packet is past all filters, as no plain one is.
                if switch == id || !is_apart && self.inquirer.may_add(Inquiry { cube, ..inquiry }) {
                    doubtful.push((cube, inquiry.kind));
                }
            }
            doubtful.sort_unstable();
            doubtful.dedup();
            for (cube, kind) in doubtful {
                let cube = cube.with_unset(&marker.set).and(&source).expect("it was marked so");
                let place = Place::Rewritten(id);
                self.inquirer.ask(Inquiry { place, ..Inquiry::whole(cube, kind) });
            }
        }
    }

    /// The parts of a cube for which the proof may not have checked a switch's own route: it has none, or a
    /// filter takes all of a prefix from it.
    pub(super) fn unproved(&self, id: SwitchId, cube: &Cube) -> Vec<Cube> {
        let (tables, filters) = (self.tables, &self.tables.switch(id).filters);
        let dest = cube.dest().expect("it has one VRF and one family");
        if !tables.routes_all_of(Side::After, dest, id) {
            return vec![*cube];
        }
        let (mut parts, probe) = (Vec::new(), Probe::from(*cube));
        for list in filters.lists(Stage::In).filter(|_| self.proof.routes.steers.has_any_at(id)) {
            filters.overlapping((list, Shelf::Steer), &probe, |_, own| {
                parts.extend(own.and(cube).filter(|_| own.is_prefix()));
            });
        }
        parts
    }
}
