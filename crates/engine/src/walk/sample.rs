//! Some of the paths of a class whose rewrites multiply its packets past any limit.
//!
//! Only the first rewritten packet to come to an ECMP set takes all its ways, and later ones take one. So
//! the graph still crosses each link, and follows some packet from there to its end, but doesn't
//! multiply. Its paths are true ones. No finding is known to be absent.

use foldhash::HashSet;

use super::{EcmpSetId, Nesting, Vertex, VertexId, Walker};
use crate::store::View;

impl Walker {
    /// The graphs that `look` builds are samples. Says whether they left paths out, which is then forgotten.
    pub fn sampling<T>(
        owner: &mut T,
        walker: impl Fn(&mut T) -> &mut Walker,
        look: impl FnOnce(&mut T),
    ) -> bool {
        let own = std::mem::replace(&mut walker(owner).nesting, Nesting::SAMPLING);
        look(owner);
        std::mem::replace(&mut walker(owner).nesting, own).omissions > 0
    }
}

/// Goes along with the building of a graph.
#[derive(Default)]
pub(super) struct Sample {
    /// For each vertex, whether an entry led to it first. Losses count only for those packets, so they
    /// have a first turn of their own.
    is_from_entry: Vec<bool>,
    at: VertexId,
    visited: HashSet<(EcmpSetId, bool)>,
}

impl Sample {
    pub fn begin(&mut self, view: View, roots: &[Vertex]) {
        let has_entries =
            |root: &Vertex| root.switch().is_some_and(|it| !view.config(it).entries.is_empty());
        *self = Self { is_from_entry: roots.iter().map(has_entries).collect(), ..Self::default() };
    }

    /// The vertex at hand has been expanded, and the graph has grown to this length.
    pub fn go_on(&mut self, length: usize) {
        self.is_from_entry.resize(length, self.is_from_entry[self.at]);
        self.at += 1;
    }

    /// For the packet at hand.
    pub fn is_first_at(&mut self, ecmp_set: EcmpSetId) -> bool {
        self.visited.insert((ecmp_set, self.is_from_entry[self.at]))
    }
}
