//! The causes that have been found, and the destinations that each stands for.
//!
//! A fault's `addresses` hold every destination that has it, unless its `prefixes` says that there are
//! more. Paging relies on that, so a cause is sought until its list is cut short.
//!
//! Its classes are then counted for a while. After that, each inquiry that is spared any work on its account
//! counts in full. So a count is never too low.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_model::{Fault, Header, Key, Violation};
use hopcheck_tables::{Cube, Dest, Side, Tables};
use smallvec::SmallVec;

use super::cause::Cause;
use super::extent::{Unsought, class_over, has_longer_routes, upper_bound};

/// The search tries so many of the latest witnesses first.
const RECENT_WITNESSES: usize = 4;

/// How much an audit says of each cause's destinations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listing {
    /// A fault lists at most this many of its prefixes.
    pub most_addresses: usize,
    /// The others are counted one by one until the audit has done this much work, and then bounded.
    pub counting_work: u64,
}

impl Listing {
    /// It counts every class one by one, and so finds them all.
    pub const ALL_CLASSES: Self = Self { most_addresses: 0, counting_work: u64::MAX };
}

impl Default for Listing {
    fn default() -> Self {
        Self { most_addresses: 32, counting_work: 2_000_000 }
    }
}

/// The causes that have been found, each with a witness.
pub struct Causes {
    found: BTreeMap<Cause, Found>,
    /// With the work that is left.
    listing: Listing,
    /// How many prefixes have been noted for them all.
    noted: usize,
    recent: VecDeque<Cube>,
    /// Those that the inquiry at hand has stopped seeking.
    spared: RefCell<BTreeSet<Cause>>,
}

struct Found {
    /// It is for the first of the parts.
    witness: Violation,
    /// By class, its prefixes that have a header with the cause. None is inside another.
    parts: BTreeMap<Dest, SmallVec<[Dest; 1]>>,
    /// Whether it has ever had more parts than are listed.
    is_cut_short: bool,
    /// Where it wasn't sought, since it had enough.
    unsought: Vec<Unsought>,
}

impl Causes {
    pub fn new(listing: Listing) -> Self {
        let (found, recent, spared) = Default::default();
        Self { found, listing, noted: 0, recent, spared }
    }

    pub(super) fn has_a_recent_witness_in(&self, cube: &Cube) -> bool {
        self.recent.iter().any(|it| cube.covers(it))
    }

    pub(super) fn noted(&self) -> usize {
        self.noted
    }

    pub(super) fn charge(&mut self, work: u64) {
        self.listing.counting_work = self.listing.counting_work.saturating_sub(work);
    }

    /// Whether no more of its destinations are sought.
    pub fn has_enough_of(&self, cause: &Cause) -> bool {
        self.listing.counting_work == 0 && self.found.get(cause).is_some_and(|it| it.is_cut_short)
    }

    /// The same, for an inquiry. Whoever makes that must [take](Self::take_spared) these afterwards.
    pub(super) fn spares(&self, cause: &Cause) -> bool {
        let has_enough = self.has_enough_of(cause);
        if has_enough && !self.spared.borrow().contains(cause) {
            self.spared.borrow_mut().insert(cause.clone());
        }
        has_enough
    }

    pub fn take_spared(&mut self) -> BTreeSet<Cause> {
        self.spared.take()
    }

    /// A cause that needs no witness any more leaves less to be sought, as a new one does.
    pub(super) fn note_sighting(&mut self, cause: &Cause) {
        self.noted += usize::from(self.has_enough_of(cause));
    }

    /// Whether it is known for a prefix, less that one's longer routes.
    pub(super) fn has(&self, tables: &Tables, cause: &Cause, dest: Dest) -> bool {
        let parts = self.found.get(cause).and_then(|it| it.parts.get(&class_over(tables, dest)));
        parts.is_some_and(|all| {
            all.len() > self.listing.most_addresses || all.iter().any(|it| it.contains(dest))
        })
    }

    /// Notes that it stands for a header, which speaks for the prefix `around` it within its class.
    pub fn add(
        &mut self,
        tables: &Tables,
        cause: Cause,
        (header, around): (&Header, Dest),
        mut witness: impl FnMut() -> Violation,
    ) {
        if !self.recent.contains(&header.into()) {
            self.recent.truncate(RECENT_WITNESSES - 1);
            self.recent.push_front(header.into());
        }
        let class = class_over(tables, Dest::host(Key::of(header)));
        let part = if class.contains(around) { around } else { class };
        let found = self.found.entry(cause).or_insert_with(|| {
            let (parts, unsought) = Default::default();
            Found { witness: witness(), parts, is_cut_short: false, unsought }
        });
        if found.parts.first_key_value().is_some_and(|(&it, all)| (class, part) < (it, all[0])) {
            found.witness = witness();
        }
        let parts = found.parts.entry(class).or_default();
        if !parts.iter().any(|it| it.contains(part)) {
            parts.retain(|it| !part.contains(*it));
            parts.insert(parts.partition_point(|&it| it < part), part);
            let mut all = found.parts.values().flatten();
            found.is_cut_short |= all.nth(self.listing.most_addresses).is_some();
            self.noted += 1;
        }
    }

    /// Says whether it has enough of a cause. If so, all of these classes count for it.
    pub fn passes_over(&mut self, cause: &Cause, classes: Unsought) -> bool {
        let has_enough = self.has_enough_of(cause);
        if has_enough && let Some(Found { unsought, .. }) = self.found.get_mut(cause) {
            unsought.extend((unsought.last() != Some(&classes)).then_some(classes));
        }
        has_enough
    }

    /// The classes in which some of the causes have been found.
    pub fn classes(&self, is_sought: impl Fn(&Cause) -> bool) -> impl Iterator<Item = Dest> {
        let sought = self.found.iter().filter(move |(cause, _)| is_sought(cause));
        sought.flat_map(|(_, found)| found.parts.keys().copied())
    }

    pub fn into_faults(self, tables: &Tables) -> impl Iterator<Item = Fault> {
        self.found.into_iter().map(move |(cause, found)| {
            let Found { mut witness, parts, is_cut_short, unsought } = found;
            for &part in parts.values().flatten().take(self.listing.most_addresses) {
                let words = match has_longer_routes(tables, part) {
                    true => format!("{} less its longer routes", part.prefix),
                    false => part.prefix.to_string(),
                };
                witness.addresses.extend((!witness.addresses.contains(&words)).then_some(words));
            }
            let unlisted = parts.len().saturating_sub(witness.addresses.len());
            let repeats = if is_cut_short { 0 } else { unlisted as u64 };
            let prefixes = is_cut_short.then(|| {
                let count = upper_bound(tables, parts.into_keys(), &unsought);
                count.max(witness.addresses.len() as u64 + 1)
            });
            Fault {
                prefixes,
                repeats,
                ..Fault::new(witness, cause.describe(tables.network(Side::After)))
            }
        })
    }
}
