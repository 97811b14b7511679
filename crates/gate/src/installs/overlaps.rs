//! Changes in the log's order, which can also be found by the destinations that they touch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use hopcheck_model::{Family, Footprint, Position, Prefix, VrfId};

/// A change's place in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChangeId {
    pub position: Position,
    /// Among the changes of its step.
    pub index: u32,
}

impl ChangeId {
    pub const MIN: Self = Self::first_at(Position(0));
    pub const MAX: Self = Self::first_at(Position(u64::MAX));

    pub const fn first_at(position: Position) -> Self {
        Self { position, index: 0 }
    }
}

/// `None` is all of them.
type Destination = Option<(VrfId, Prefix)>;

#[derive(Debug)]
pub struct OverlapMap<V> {
    values: BTreeMap<ChangeId, (Footprint, V)>,
    by_destination: BTreeSet<(Destination, ChangeId)>,
    /// How many of those prefixes have each length, so that few of a prefix's ancestors are looked for.
    lengths: BTreeMap<(Family, u8), usize>,
}

impl<V> Default for OverlapMap<V> {
    fn default() -> Self {
        let (values, by_destination, lengths) = Default::default();
        Self { values, by_destination, lengths }
    }
}

impl<V> OverlapMap<V> {
    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn get(&self, id: ChangeId) -> Option<&(Footprint, V)> {
        self.values.get(&id)
    }

    pub fn get_mut(&mut self, id: ChangeId) -> Option<&mut V> {
        self.values.get_mut(&id).map(|(_, value)| value)
    }

    pub fn range(&self, ids: Range<ChangeId>) -> impl DoubleEndedIterator<Item = (ChangeId, &V)> {
        self.values.range(ids).map(|(&id, (_, value))| (id, value))
    }

    /// The id must be new.
    pub fn insert(&mut self, id: ChangeId, footprint: Footprint, value: V) {
        for destination in destinations(&footprint) {
            if self.by_destination.insert((destination, id))
                && let Some((_, prefix)) = destination
            {
                *self.lengths.entry((prefix.family(), prefix.length())).or_default() += 1;
            }
        }
        self.values.insert(id, (footprint, value));
    }

    pub fn remove(&mut self, id: ChangeId) -> Option<(Footprint, V)> {
        let (footprint, value) = self.values.remove(&id)?;
        for destination in destinations(&footprint) {
            if self.by_destination.remove(&(destination, id))
                && let Some((_, prefix)) = destination
            {
                *self.lengths.entry((prefix.family(), prefix.length())).or_default() -= 1;
            }
        }
        Some((footprint, value))
    }

    /// Gives it every destination. Says whether it was there, with fewer.
    pub fn widen(&mut self, id: ChangeId) -> bool {
        let is_narrow = self.get(id).is_some_and(|it| it.0 != Footprint::Everything);
        if let Some((_, value)) = is_narrow.then(|| self.remove(id)).flatten() {
            self.insert(id, Footprint::Everything, value);
        }
        is_narrow
    }

    /// Those in which some change has a prefix.
    pub fn vrfs(&self) -> impl Iterator<Item = VrfId> {
        let last = self.by_destination.last().and_then(|it| it.0);
        last.into_iter().flat_map(|(vrf, _)| (0..=vrf.0).map(VrfId))
    }

    /// The changes that overlap one of these prefixes, but for those that overlap everything.
    pub fn all_writing_to(
        &self,
        prefixes: impl Iterator<Item = (VrfId, Prefix)>,
    ) -> BTreeSet<ChangeId> {
        let met = prefixes.flat_map(|(vrf, prefix)| self.met_by(vrf, prefix));
        let (met, all) = (met.filter(Option::is_some), ChangeId::MIN..ChangeId::MAX);
        BTreeSet::from_iter(met).into_iter().flat_map(|it| self.writing_to(it, &all)).collect()
    }

    pub fn last_overlapping(&self, with: &Footprint, ids: Range<ChangeId>) -> Option<ChangeId> {
        let Footprint::Routes(routes) = with else { return Some(self.range(ids).next_back()?.0) };
        let met = routes.iter().flat_map(|&(vrf, prefix)| self.met_by(vrf, prefix));
        met.filter_map(|it| self.writing_to(it, &ids).next_back()).max()
    }

    pub fn all_overlapping(&self, with: &Footprint, ids: Range<ChangeId>) -> BTreeSet<ChangeId> {
        let Footprint::Routes(routes) = with else {
            return self.range(ids).map(|(id, _)| id).collect();
        };
        let met = routes.iter().flat_map(|&(vrf, prefix)| self.met_by(vrf, prefix));
        BTreeSet::from_iter(met).into_iter().flat_map(|it| self.writing_to(it, &ids)).collect()
    }

    fn writing_to(
        &self,
        destination: Destination,
        ids: &Range<ChangeId>,
    ) -> impl DoubleEndedIterator<Item = ChangeId> {
        let range = (destination, ids.start)..(destination, ids.end);
        self.by_destination.range(range).map(|&(_, id)| id)
    }

    /// At least those destinations in use that are around the prefix or inside it, and no others.
    fn met_by(&self, vrf: VrfId, prefix: Prefix) -> impl Iterator<Item = Destination> {
        let family = prefix.family();
        let around = (self.lengths.range((family, 0)..(family, prefix.length())))
            .filter(|&(_, &count)| count > 0)
            .map(move |(&(_, length), _)| Prefix::new(family, prefix.bits(), length));
        let inside = std::iter::successors(Some(prefix), move |&last| {
            let after = Bound::Excluded((Some((vrf, last)), ChangeId::MAX));
            let (next_vrf, next) = self.by_destination.range((after, Bound::Unbounded)).next()?.0?;
            (next_vrf == vrf && prefix.covers(next)).then_some(next)
        });
        around.chain(inside).map(move |it| Some((vrf, it))).chain([None])
    }
}

fn destinations(footprint: &Footprint) -> impl Iterator<Item = Destination> {
    let (all, routes) = match footprint {
        Footprint::Everything => (Some(None), &[][..]),
        Footprint::Routes(routes) => (None, &routes[..]),
    };
    routes.iter().copied().map(Some).chain(all)
}
