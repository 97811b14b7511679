//! Shows by one path that a state still delivers all that it did.
//!
//! If a state reaches no uneven site, all its paths that meet no fault end alike, and as they did before a
//! steady step. So one such path will do, whatever ACLs it passes, where a value would take all paths.

use hopcheck_tables::Side::After;

use super::GaveUp;
use super::block::{Block, DEEPEST, DELIVERED, DENIED, ENDS, NodeId};
use super::values::Lanes;

/// What is known of one node.
#[derive(Clone, Copy)]
pub(super) struct Escape<const W: usize> {
    asked: Lanes<W>,
    /// A lane that is still being followed isn't among these, so a cycle errs towards no.
    found: Lanes<W>,
}

impl<const W: usize> Block<'_, W> {
    /// Some of these lanes, in which each header has a path from the node that is delivered or denied.
    pub fn escapes(
        &mut self,
        id: NodeId,
        lanes: Lanes<W>,
        depth: usize,
    ) -> Result<Lanes<W>, GaveUp> {
        if id < ENDS || depth > DEEPEST {
            return Ok(lanes.when(id == DELIVERED || id == DENIED));
        }
        let (store, place) = (&mut *self.store, id as usize);
        let unknown = Escape { asked: Lanes::NONE, found: Lanes::NONE };
        store.escapes.resize(store.escapes.len().max(place + 1), unknown);
        let mut new = lanes - store.escapes[place].asked;
        store.escapes[place].asked |= new;
        if new.any() && !self.floor.spares(&store.base, store.nodes[place].switch) {
            let mut arcs = self.arcs(After, id)?.peekable();
            while let Some(&first) = arcs.peek() {
                let group = self.store.arcs[first].group;
                let mut lacking = new & self.store.groups[group as usize].lanes;
                while let Some(arc) = arcs.next_if(|&it| self.store.arcs[it].group == group) {
                    if lacking.any() {
                        lacking -= self.escapes(self.store.arcs[arc].to, lacking, depth + 1)?;
                    }
                }
                new -= lacking;
            }
        }
        self.store.escapes[place].found |= new;
        Ok(lanes & self.store.escapes[place].found)
    }
}
