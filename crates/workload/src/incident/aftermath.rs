//! The parts of an incident that depend on the wave around it.

use crate::Event;
use crate::kinds::EVERY_KIND;
use hopcheck_model::{Op, Prefix, Tables, VrfId};
use std::collections::BTreeMap;
use std::hash::BuildHasher;

/// A switch learns its tables again in changes of about this size, but no more than so many.
const OPS_PER_BATCH: usize = 1000;
const MOST_BATCHES: usize = 32;

#[derive(Default)]
pub struct Aftermath {
    /// The destinations whose packets an incident that stays handles otherwise.
    pub bears_on: Vec<(VrfId, Prefix)>,
    reloads: BTreeMap<usize, Reload>,
}

struct Reload {
    /// As they would be without the incident.
    tables: Tables,
    batches: usize,
    done: usize,
}

impl Aftermath {
    /// Returns how many empty changes the incident must give the switch, to be filled in later.
    pub fn reload(&mut self, switch: usize, base: &[Op]) -> usize {
        let mut tables = Tables::default();
        base.iter().for_each(|op| tables.apply(op));
        let batches = base.len().div_ceil(OPS_PER_BATCH).clamp(2, MOST_BATCHES);
        self.reloads.insert(switch, Reload { tables, batches, done: 0 });
        batches
    }

    /// Takes the events in true order.
    pub fn apply(mut self, events: &mut [Event]) {
        for event in events {
            let bears = |op: &Op| {
                let overlaps = |it: &(VrfId, Prefix)| {
                    op.route().is_none_or(|(vrf, dst)| vrf == it.0 && dst.overlaps(it.1))
                };
                self.bears_on.iter().any(overlaps)
            };
            if event.change.ops.iter().any(bears) {
                event.open = EVERY_KIND;
            }
            let Some(reload) = self.reloads.get_mut(&event.change.switch.index()) else { continue };
            if !event.incident {
                event.change.ops.iter().for_each(|op| reload.tables.apply(op));
            } else if event.change.ops.is_empty() {
                (event.change.ops, event.broad) = (reload.next_batch(), true);
            }
        }
    }
}

impl Reload {
    /// Groups and filters come first, and then the routes in no order.
    fn next_batch(&mut self) -> Vec<Op> {
        let hasher = foldhash::fast::FixedState::default();
        let batch_of = |op: &Op| {
            op.route().map_or(0, |key| 1 + hasher.hash_one(key) as usize % (self.batches - 1))
        };
        let mut ops = self.tables.to_ops();
        ops.retain(|op| batch_of(op) == self.done);
        self.done += 1;
        ops
    }
}
