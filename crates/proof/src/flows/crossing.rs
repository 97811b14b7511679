//! A closed flow has no colour, so its headers may be inconsistent wherever a loud deny matches them.

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{List, Probe, Shelf, Side, Switch};

use super::{FilterId, FlowProver};
use crate::marks::{Flaws, Mark, Owner};

/// Whether packets can meet a list after their entry.
pub(crate) fn is_on_the_way(switch: &Switch, list: &List) -> bool {
    list.stage == Stage::Out || list.binds_any(&switch.wiring(Side::After).links)
}

impl FlowProver<'_, '_> {
    /// With `Some`, the filter ends a flow, and the value says whether it delivers.
    pub(super) fn set_end(&mut self, end: FilterId, delivers: Option<bool>) {
        let was = self.flows.ends.of(end).next().map(|it| *it.1);
        if was == delivers {
            return;
        }
        let (tables, cube) =
            (&*self.prover.tables, self.prover.tables.switch(end.0).filters.cube(end.1));
        self.flows.has_lost_an_exit |= was == Some(true);
        self.prover.routes.has_moved = true;
        self.flows.ends.set(end, &Vec::from_iter(delivers.map(|it| (cube, it))));
        let probe = Probe::from(cube);
        for &id in &self.flows.denying {
            let switch = tables.switch(id);
            let lists =
                [Stage::In, Stage::Out].into_iter().flat_map(|stage| switch.filters.lists(stage));
            for list in lists.filter(|list| delivers.is_none() || is_on_the_way(switch, list)) {
                switch.filters.overlapping((list, Shelf::Deny), &probe, |slot, deny| {
                    let stands = delivers.is_some() && switch.filters.entry(slot).exists.after;
                    let mark = deny.and(&cube).filter(|_| stands).map(|it| (it, crossing_at(id)));
                    self.prover.marks.set(Owner::Crossing([end, (id, slot)]), mark.as_slice());
                });
            }
        }
    }

    /// Takes up a loud deny that came or went.
    pub fn note_deny(&mut self, deny @ (id, slot): FilterId) {
        let switch = self.prover.tables.switch(id);
        let (cube, filters) = (switch.filters.cube(slot), &switch.filters);
        let stands =
            filters.entry(slot).exists.after && is_on_the_way(switch, filters.list_of(slot));
        self.flows.is_denying.resize(self.prover.tables.switch_ids().len(), false);
        if stands && !std::mem::replace(&mut self.flows.is_denying[id.index()], true) {
            self.flows.denying.push(id);
        }
        if self.flows.is_denying[id.index()] {
            self.flows.ends.overlapping(&cube, |end, own, _| {
                let mark = own.and(&cube).filter(|_| stands).map(|it| (it, crossing_at(id)));
                self.prover.marks.set(Owner::Crossing([end, deny]), mark.as_slice());
            });
        }
    }
}

fn crossing_at(switch: SwitchId) -> Mark {
    Mark { switch, flaws: Flaws::UNEVEN, length: None }
}
