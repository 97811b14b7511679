//! A *toll* is what a filter list denies within a region. Lists with the same toll deny the same there.
//!
//! Tolls go by what the filters say, not by which list or filter says it, so one that a chart holds
//! keeps its meaning when lists are replaced.

use foldhash::HashMap;
use hopcheck_model::{Action, Filter, Match, Prefix};
use smallvec::SmallVec;

use super::gates::count_through;
use crate::Settings;
use crate::sketch::covers;
use crate::store::Acl;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Toll(pub u32);

impl Toll {
    pub const FREE: Self = Self(0);
    /// Any toll, as long as all of the switch's links have the same. It equals no other switch's.
    pub const UNTOLD: Self = Self(u32::MAX);
}

/// The filters of a list that bear on what it denies.
struct List {
    acl: Acl,
    /// By rank.
    terms: Box<[u32]>,
    /// An id for each run of the first filters that leave `dst` open, from none to all.
    openings: Box<[u32]>,
    /// The rank of the last of those that denies.
    last_wide_deny: Option<u32>,
}

#[derive(Default)]
pub(super) struct Tolls {
    /// By serial, and whether denies inside the fence are left out.
    lists: HashMap<(u64, bool), List>,
    /// By a match, and whether it is denied.
    terms: HashMap<(Match, bool), u32>,
    /// By a shorter opening and the next term.
    openings: HashMap<(u32, u32), u32>,
    /// By an opening, and for each other term how many of the opening's come before it.
    tolls: HashMap<Box<[u32]>, Toll>,
    size_when_loaded: usize,
}

impl Tolls {
    fn size(&self) -> usize {
        8 * self.terms.len() + self.openings.len() + 2 * self.tolls.len()
    }

    pub fn note_size(&mut self) {
        self.size_when_loaded = self.size();
    }

    /// Ids are never freed one by one, since charts hold them.
    pub fn is_overgrown(&self, settings: &Settings) -> bool {
        self.size() > 2 * self.size_when_loaded + 8 * settings.cache_items
    }

    pub fn forget_list(&mut self, serial: u64) {
        [false, true].into_iter().for_each(|fenced| _ = self.lists.remove(&(serial, fenced)));
    }

    #[cold]
    fn list(&mut self, acl: &Acl, fence: &[Match]) -> List {
        let is_moot = |filter: &Filter| {
            filter.action == Action::Deny && fence.iter().any(|it| covers(it, &filter.matching))
        };
        let count = count_through(acl, |filter| filter.action == Action::Deny && !is_moot(filter));
        let kept = acl.filters.iter().take(count).filter(|filter| !is_moot(filter));
        let acl = Acl::new(acl.serial, kept.cloned().collect());
        let terms = acl.filters.iter().map(|filter| {
            let next = self.terms.len() as u32;
            *self.terms.entry((filter.matching, filter.action == Action::Deny)).or_insert(next)
        });
        let terms: Box<[u32]> = terms.collect();
        let longer = acl.wide_ranks().iter().scan(0, |opening, &rank| {
            let next = self.openings.len() as u32 + 1;
            *opening = *self.openings.entry((*opening, terms[rank as usize])).or_insert(next);
            Some(*opening)
        });
        let openings = [0].into_iter().chain(longer).collect();
        let denies = |rank: &u32| acl.filters[*rank as usize].action == Action::Deny;
        let last_wide_deny = acl.wide_ranks().iter().copied().rfind(denies);
        List { acl, terms, openings, last_wide_deny }
    }

    /// Within a prefix, of which only what `bears` accepts counts. Denies inside `fence` are left out.
    pub fn toll(
        &mut self,
        acl: &Acl,
        fence: &[Match],
        prefix: Prefix,
        bears: impl Fn(&Match) -> bool,
    ) -> Toll {
        let key = (acl.serial, !fence.is_empty());
        let Some(List { acl, terms, openings, last_wide_deny }) = self.lists.get(&key) else {
            let list = self.list(acl, fence);
            self.lists.insert(key, list);
            return self.toll(acl, fence, prefix, bears);
        };
        let filter = |rank: u32| &acl.filters[rank as usize];
        let mut ranks: SmallVec<[u32; 8]> =
            acl.specific_ranks(prefix).filter(|&rank| bears(&filter(rank).matching)).collect();
        let denies = ranks.iter().copied().filter(|&rank| filter(rank).action == Action::Deny);
        let Some(last) = denies.max().max(*last_wide_deny) else { return Toll::FREE };
        ranks.retain(|rank| *rank <= last);
        ranks.sort_unstable();
        let wide_through = |rank: u32| acl.wide_ranks().partition_point(|&wide| wide <= rank);
        let mut key: SmallVec<[u32; 16]> = SmallVec::new();
        key.push(openings[wide_through(last)]);
        key.extend(ranks.iter().flat_map(|&it| [wide_through(it) as u32, terms[it as usize]]));
        self.tolls.get(&key[..]).copied().unwrap_or_else(|| {
            let toll = Toll(self.tolls.len() as u32 + 1);
            self.tolls.insert(key[..].into(), toll);
            toll
        })
    }
}
