//! A *toll* is what a filter list denies within a region. Lists with the same toll deny the same there.
//!
//! Tolls go by what the filters say, not by which list or filter says it, so one that a chart holds
//! keeps its meaning when lists are replaced.

use std::collections::BTreeSet;

use foldhash::HashMap;
use hopcheck_model::{Action, Filter, Match, Prefix};
use smallvec::SmallVec;

use super::booths::{count_through, is_fenced_deny};
use super::within::{MOST_MATCHES, Within};
use crate::Settings;
use crate::sketch::ByMatch;
use crate::store::Acl;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Toll(pub u32);

impl Toll {
    pub const FREE: Self = Self(0);
    /// Any toll, as long as all of the switch's links have the same. It equals no other switch's.
    pub const UNTOLD: Self = Self(u32::MAX);
}

pub(super) type IndexSet<T> = indexmap::IndexSet<T, foldhash::fast::RandomState>;

/// The id of a match, together with whether it is denied.
pub(super) type Clause = u32;

/// The filters of a list that bear on what it denies.
struct List {
    acl: Acl,
    /// They are among this many of the list's first.
    count: usize,
    /// By rank.
    clauses: Box<[u32]>,
    /// An id for each run of the first filters that leave `dst` open, from none to all.
    openings: Box<[u32]>,
    /// The rank of the last of those that denies.
    last_wide_deny: Option<u32>,
}

#[derive(Default)]
pub(super) struct Tolls {
    /// By serial, and whether denies inside the fence are left out.
    lists: HashMap<(u64, bool), List>,
    /// A match, and whether it is denied.
    clauses: IndexSet<(ByMatch, bool)>,
    /// A shorter opening and the next clause. Opening 0 is the empty one.
    openings: IndexSet<(u32, u32)>,
    /// An opening, and for each other clause how many of the opening's come before it.
    tolls: IndexSet<Box<[u32]>>,
    size_when_loaded: usize,
}

impl Tolls {
    fn size(&self) -> usize {
        8 * self.clauses.len() + self.openings.len() + 2 * self.tolls.len()
    }

    pub fn note_size(&mut self) {
        self.size_when_loaded = self.size();
    }

    /// Ids are never freed one by one, since charts hold them.
    pub fn is_overgrown(&self, settings: &Settings) -> bool {
        self.size() > 2 * self.size_when_loaded + 8 * settings.cache_items
    }

    /// Forgets a list. What is known of it passes to one that differs only after its last deny.
    pub fn replace_list<'a>(&mut self, old: &Acl, mut new: impl Iterator<Item = &'a Acl>) {
        let heir = new.find_map(|new| {
            let (longer, rank) = new.edit_of(old)?;
            let denies = longer.filters[rank as usize].action == Action::Deny;
            (!denies).then_some((new.serial, rank as usize))
        });
        for fenced in [false, true] {
            if let Some(list) = self.lists.remove(&(old.serial, fenced))
                && let Some((serial, _)) = heir.filter(|&(_, rank)| rank >= list.count)
            {
                self.lists.insert((serial, fenced), list);
            }
        }
    }

    #[cold]
    fn list(&mut self, acl: &Acl, fence: &[Match]) -> List {
        let is_moot = |filter: &Filter| is_fenced_deny(fence, filter);
        let count = count_through(acl, |filter| filter.action == Action::Deny && !is_moot(filter));
        let kept = acl.filters.iter().take(count).filter(|filter| !is_moot(filter));
        let acl = Acl::new(acl.serial, kept.cloned().collect());
        let clauses = acl.filters.iter().map(|filter| {
            self.clauses.insert_full((ByMatch(filter.clone()), filter.action == Action::Deny)).0
                as Clause
        });
        let clauses: Box<[u32]> = clauses.collect();
        let longer = acl.wide_ranks().iter().scan(0, |opening, &rank| {
            *opening = self.openings.insert_full((*opening, clauses[rank as usize])).0 as u32 + 1;
            Some(*opening)
        });
        let openings = [0].into_iter().chain(longer).collect();
        let denies = |rank: &u32| acl.filters[*rank as usize].action == Action::Deny;
        let last_wide_deny = acl.wide_ranks().iter().copied().rfind(denies);
        List { acl, count, clauses, openings, last_wide_deny }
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
        let Some(List { acl, clauses, openings, last_wide_deny, .. }) = self.lists.get(&key) else {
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
        key.extend(ranks.iter().flat_map(|&it| [wide_through(it) as u32, clauses[it as usize]]));
        self.intern(&key)
    }

    fn intern(&mut self, key: &[u32]) -> Toll {
        let known = self.tolls.get_index_of(key);
        Toll(known.unwrap_or_else(|| self.tolls.insert_full(key.into()).0) as u32 + 1)
    }

    /// In the order in which they act.
    fn clauses_of(&self, toll: Toll) -> Vec<Clause> {
        let Some(key) = self.tolls.get_index((toll.0 as usize).wrapping_sub(1)) else {
            return Vec::new();
        };
        let step = |opening: u32| self.openings.get_index((opening as usize).wrapping_sub(1));
        let steps = std::iter::successors(step(key[0]), |&&(shorter, _)| step(shorter));
        let mut clauses: Vec<Clause> = steps.map(|&(_, clause)| clause).collect();
        clauses.reverse();
        key[1..].chunks(2).rev().for_each(|pair| clauses.insert(pair[0] as usize, pair[1]));
        clauses
    }

    fn denies(&self, clause: Clause) -> bool {
        self.clauses[clause as usize].1
    }

    /// The toll's denies.
    pub fn denies_of(&self, toll: Toll) -> impl Iterator<Item = Clause> {
        self.clauses_of(toll).into_iter().filter(|&clause| self.denies(clause))
    }

    /// Takes clauses out, and with them the permits that then come last.
    fn strike(&self, clauses: &mut Vec<Clause>, is_struck: impl Fn(Clause) -> bool) {
        clauses.retain(|&clause| !is_struck(clause));
        while clauses.pop_if(|clause| !self.denies(*clause)).is_some() {}
    }

    /// The toll of a list that lacked these clauses.
    pub fn without(&mut self, toll: Toll, struck: &[Clause]) -> Toll {
        if struck.is_empty() || toll == Toll::FREE {
            return toll;
        }
        let mut clauses = self.clauses_of(toll);
        self.strike(&mut clauses, |clause| struck.contains(&clause));
        let (mut key, mut wide) = (vec![0], 0);
        for &clause in &clauses {
            if self.clauses[clause as usize].0.0.matching.dst.is_none_or(|dst| dst.mask == 0) {
                key[0] = self.openings.insert_full((key[0], clause)).0 as u32 + 1;
                wide += 1;
            } else {
                key.extend([wide, clause]);
            }
        }
        if clauses.is_empty() { Toll::FREE } else { self.intern(&key) }
    }

    /// Matches outside which two tolls deny the same, if a few will do.
    pub fn difference(&self, a: Toll, b: Toll) -> Within {
        let (mut a, mut b, mut odd) = (self.clauses_of(a), self.clauses_of(b), Vec::new());
        // A permit that is only there for the sake of an odd deny goes with it.
        for denies in [true, false] {
            let sorted =
                [&a, &b].map(|clauses| clauses.iter().copied().collect::<BTreeSet<Clause>>());
            let differing = sorted[0].symmetric_difference(&sorted[1]).copied();
            odd.extend(differing.filter(|&clause| self.denies(clause) == denies));
            if odd.len() > MOST_MATCHES {
                return Within::Anywhere;
            }
            [&mut a, &mut b]
                .into_iter()
                .for_each(|it| self.strike(it, |clause| odd.contains(&clause)));
        }
        let matches = odd.iter().map(|&clause| self.clauses[clause as usize].0.0.matching);
        if a == b { Within::Matches(matches.collect()) } else { Within::Anywhere }
    }
}
