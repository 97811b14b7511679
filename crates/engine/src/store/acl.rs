//! The filters that apply at one port and stage, indexed by destination.

use std::ops::Range;
use std::sync::Arc;

use hopcheck_model::{Action, Filter, Header, Match, Prefix};
use smallvec::SmallVec;

use super::Dest;
use super::ranked::Ranked;

/// Never changed: an edit makes a new one, with a new `serial`.
#[derive(Debug)]
pub(crate) struct Acl {
    /// No other list of this engine ever has it, so caches can use it as a key.
    pub serial: u64,
    /// The one that wins comes first. A filter's place here is its rank.
    pub filters: Ranked,
    /// Set if it was made from another list by one edit.
    origin: Option<Origin>,
    /// Whether it does nothing but permit and deny.
    pub only_denies: bool,
    /// The ranks of those that do something else.
    pub steering: Box<[u32]>,
    /// The ranks of the filters that leave `dst` open.
    wide: Box<[u32]>,
    /// The others, each before those inside it.
    specific: Box<[Specific]>,
}

#[derive(Clone, Copy, Debug)]
struct Origin {
    /// Of the list that was edited.
    serial: u64,
    /// Of the filter that came or went, in the longer of the two.
    rank: u32,
}

#[derive(Clone, Copy, Debug)]
struct Specific {
    prefix: Prefix,
    rank: u32,
    /// The place of the nearest earlier one that covers this one.
    cover: Option<u32>,
}

impl Acl {
    pub fn new(serial: u64, filters: Ranked) -> Self {
        let (mut wide, mut specific) = (Vec::new(), Vec::new());
        for (rank, filter) in (0..).zip(&filters) {
            match named_prefix(filter) {
                Some(prefix) => specific.push(Specific { prefix, rank, cover: None }),
                None => wide.push(rank),
            }
        }
        specific.sort_unstable_by_key(|entry| entry.prefix);
        for place in 1..specific.len() {
            let cover = covers_before(&specific, place, specific[place].prefix).next();
            specific[place].cover = cover;
        }
        let steering: Box<[u32]> =
            (0..).zip(&filters).filter(|it| steers(it.1)).map(|it| it.0).collect();
        let only_denies = steering.is_empty();
        Self {
            serial,
            filters,
            origin: None,
            only_denies,
            steering,
            wide: wide.into(),
            specific: specific.into(),
        }
    }

    /// The list with this filter put in at the rank or, given none, with that rank's taken out.
    pub fn edited(&self, serial: u64, rank: u32, new: Option<&Arc<Filter>>) -> Self {
        let moved = |old: u32| {
            if new.is_some() { old + u32::from(old >= rank) } else { old - u32::from(old > rank) }
        };
        let renumbered = |ranks: &[u32], takes_it: bool| -> Box<[u32]> {
            let (earlier, later) = ranks.split_at(ranks.partition_point(|&old| old < rank));
            let later =
                if new.is_none() { later.strip_prefix(&[rank]).unwrap_or(later) } else { later };
            let ranks = earlier.iter().copied().chain(takes_it.then_some(rank));
            ranks.chain(later.iter().map(|&old| moved(old))).collect()
        };
        let prefix = named_prefix(new.unwrap_or_else(|| &self.filters[rank as usize]));
        let mut specific = Vec::with_capacity(self.specific.len() + 1);
        specific.extend_from_slice(&self.specific);
        if let Some(prefix) = prefix.filter(|_| new.is_none()) {
            remove_specific(&mut specific, prefix, rank);
        }
        specific.iter_mut().for_each(|entry| entry.rank = moved(entry.rank));
        if let Some(prefix) = prefix.filter(|_| new.is_some()) {
            insert_specific(&mut specific, prefix, rank);
        }
        let steering = renumbered(&self.steering, new.is_some_and(|new| steers(new)));
        Self {
            serial,
            filters: self.filters.edited(rank as usize, new),
            origin: Some(Origin { serial: self.serial, rank }),
            only_denies: steering.is_empty(),
            steering,
            wide: renumbered(&self.wide, new.is_some() && prefix.is_none()),
            specific: specific.into(),
        }
    }

    /// If this list is `old` with one filter more or less: the longer of the two, and its rank there.
    pub fn edit_of<'a>(&'a self, old: &'a Acl) -> Option<(&'a Acl, u32)> {
        let origin = self.origin.filter(|origin| origin.serial == old.serial)?;
        Some((if self.filters.len() > old.filters.len() { self } else { old }, origin.rank))
    }

    /// How many of the filters win over this one.
    pub fn rank_of(&self, filter: &Filter) -> u32 {
        let (mut low, mut high) = (0, self.filters.len());
        while low < high {
            let (middle, other) = (low.midpoint(high), &self.filters[low.midpoint(high)]);
            let wins = (filter.priority, &other.id) < (other.priority, &filter.id);
            (low, high) = if wins { (middle + 1, high) } else { (low, middle) };
        }
        low as u32
    }

    /// In order, those of the ranks whose filters are `chosen` and overlap the one with this rank.
    pub fn overlapping(
        &self,
        rank: u32,
        among: Range<u32>,
        chosen: impl Fn(&Action) -> bool,
    ) -> SmallVec<[u32; 4]> {
        let own = &self.filters[rank as usize];
        let overlaps = |&other: &u32| {
            let other = &self.filters[other as usize];
            chosen(&other.action) && other.matching.overlaps(&own.matching)
        };
        let Some(prefix) = named_prefix(own) else { return among.filter(overlaps).collect() };
        let near = self.ranks_near(prefix);
        let mut ranks: SmallVec<[u32; 4]> =
            near.filter(|other| among.contains(other)).filter(overlaps).collect();
        ranks.sort_unstable();
        ranks
    }

    /// The filter that acts on a header.
    pub fn acting(&self, header: &Header) -> Option<&Filter> {
        let ranks = self.ranks_near(Prefix::host(header.family, header.dst));
        let holding = ranks.filter(|&rank| self.filters[rank as usize].matching.holds(header));
        Some(&self.filters[holding.min()? as usize])
    }

    /// False if it at most permits and denies these destinations.
    pub fn may_steer(&self, dest: Dest) -> bool {
        let within = Match::route(dest.vrf, dest.prefix);
        let steers_within = |rank: u32| {
            let filter = &self.filters[rank as usize];
            steers(filter) && filter.matching.overlaps(&within)
        };
        match self.steering.len() <= self.wide.len() + 4 {
            true => self.steering.iter().copied().any(steers_within),
            false => self.ranks_near(dest.prefix).any(steers_within),
        }
    }

    /// The ranks of all the filters whose `dst` may overlap the prefix, in no order.
    #[inline]
    pub fn ranks_near(&self, prefix: Prefix) -> impl Iterator<Item = u32> {
        self.wide.iter().copied().chain(self.specific_ranks(prefix))
    }

    pub fn wide_ranks(&self) -> &[u32] {
        &self.wide
    }

    /// The ranks of the other filters whose `dst` may overlap the prefix, in no order.
    #[inline]
    pub fn specific_ranks(&self, prefix: Prefix) -> impl Iterator<Item = u32> {
        let place = self.specific.partition_point(|entry| entry.prefix < prefix);
        let inside =
            self.specific[place..].iter().take_while(move |entry| prefix.covers(entry.prefix));
        let around = covers_before(&self.specific, place, prefix)
            .map(|cover| &self.specific[cover as usize]);
        inside.chain(around).map(|entry| entry.rank)
    }
}

/// Whether the filter does something other than permit or deny.
pub(crate) fn steers(filter: &Filter) -> bool {
    !matches!(filter.action, Action::Permit | Action::Deny)
}

/// `None` if the filter leaves `dst` open.
fn named_prefix(filter: &Filter) -> Option<Prefix> {
    filter.matching.dst.filter(|dst| dst.mask != 0).map(|dst| dst.enclosing())
}

fn insert_specific(specific: &mut Vec<Specific>, prefix: Prefix, rank: u32) {
    let place = specific.partition_point(|entry| entry.prefix <= prefix);
    let (cover, own) = (covers_before(specific, place, prefix).next(), Some(place as u32));
    let inside = specific[place..].partition_point(|entry| prefix.covers(entry.prefix));
    for (later, entry) in specific[place..].iter_mut().enumerate() {
        if entry.cover >= own {
            entry.cover = entry.cover.map(|cover| cover + 1);
        } else if later < inside {
            entry.cover = own;
        }
    }
    specific.insert(place, Specific { prefix, rank, cover });
}

fn remove_specific(specific: &mut Vec<Specific>, prefix: Prefix, rank: u32) {
    let first = specific.partition_point(|entry| entry.prefix < prefix);
    let place = first + specific[first..].iter().position(|it| it.rank == rank).expect("indexed");
    let (gone, own) = (specific.remove(place), Some(place as u32));
    for entry in specific[place..].iter_mut().filter(|entry| entry.cover >= own) {
        entry.cover = if entry.cover == own { gone.cover } else { entry.cover.map(|it| it - 1) };
    }
}

/// The places before `place` whose prefixes cover this one, longest first.
fn covers_before(specific: &[Specific], place: usize, prefix: Prefix) -> impl Iterator<Item = u32> {
    std::iter::successors((place as u32).checked_sub(1), |&earlier| {
        specific[earlier as usize].cover
    })
    .filter(move |&earlier| specific[earlier as usize].prefix.covers(prefix))
}
