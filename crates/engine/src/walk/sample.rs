//! Some of the paths of a class whose rewrites multiply its packets past any limit.
//!
//! Only the first rewritten packet to come to an ECMP set takes all its ways, and later ones take one. So
//! the graph still crosses each link, and follows some packet from there to its end, but doesn't
//! multiply. Its paths are true ones. No finding is known to be absent.
//!
//! A sample may be *aimed* at a filter. Packets then have a turn of their own for each set of the filter's
//! fields that they meet, so any combination of rewrites that leads to the filter is followed there.

use foldhash::HashSet;
use hopcheck_model::{Family, Fields, Masked, Match};

use super::{EcmpSetId, Nesting, Vertex, VertexId, Walker};
use crate::store::View;

impl Walker {
    /// The graphs that `look` builds are samples. Says whether they left paths out, which is then forgotten.
    pub fn sampling<T>(
        owner: &mut T,
        walker: impl Fn(&mut T) -> &mut Walker,
        look: impl FnOnce(&mut T),
    ) -> bool {
        Self::sampling_towards(Match::ANY, owner, walker, look)
    }

    pub fn sampling_towards<T>(
        aim: Match,
        owner: &mut T,
        walker: impl Fn(&mut T) -> &mut Walker,
        look: impl FnOnce(&mut T),
    ) -> bool {
        let own = std::mem::replace(&mut walker(owner).nesting, Nesting::sampling(aim));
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
    visited: HashSet<(EcmpSetId, bool, [bool; 5])>,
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

    /// For the packet at hand, which has had these fields set.
    pub fn is_first_at(&mut self, ecmp_set: EcmpSetId, set: &Fields, aim: &Match) -> bool {
        let src = set.src.map(Family::split).zip(aim.src);
        let misses = [
            src.is_some_and(|((family, bits), it): (_, Masked)| !it.holds(family, bits)),
            set.proto.is_some_and(|it| !aim.proto.holds(it.into())),
            set.sport.is_some_and(|it| !aim.sport.holds(it)),
            set.dport.is_some_and(|it| !aim.dport.holds(it)),
            set.dscp.is_some_and(|it| !aim.dscp.holds(it.into())),
        ];
        self.visited.insert((ecmp_set, self.is_from_entry[self.at], misses))
    }
}
