//! The variables of a sketch.
//!
//! An *atom* is a filter's match less the earlier matches that would act otherwise, so a list denies
//! the union of its deny atoms, whatever their order. Atoms that always come together share one
//! variable: "the header is in one of them". A policy of 1,000 entries that eight switches have, with
//! a little drift, is then a handful of variables.
//!
//! Every header gives each variable a value, so a formula that nothing satisfies has no header.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use hopcheck_model::{Filter, Match};
use smallvec::SmallVec;

use super::real::Formula;
use crate::sets::{Bdd, Level, Set};
use crate::store::{Dest, Index, Slab};
use crate::walk::Class;

/// The header is inside the fence.
pub(super) const FENCED: Level = 0;
/// The last switch of a leaf's own path denies the header.
pub(super) const TAIL: Level = 1;

/// New variables go above the older ones, so that adding one to a long union takes one step.
const FIRST_LEVEL: Level = Level::MAX - 1;

pub(super) type AtomId = u32;

/// Equal to any filter with the same match.
#[derive(Clone)]
pub(crate) struct ByMatch(pub Arc<Filter>);

impl PartialEq for ByMatch {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.matching == other.0.matching
    }
}

impl Eq for ByMatch {}

impl Hash for ByMatch {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.matching.hash(state);
    }
}

#[derive(Default)]
struct Atom {
    /// The filter, followed by those taken from it. Empty once it is freed.
    key: SmallVec<[ByMatch; 2]>,
    /// The variable that it shares, once a list has needed one.
    level: Option<Level>,
    /// The last round of the sweep in which it was seen.
    mark: u8,
    /// Whether some variable stands for it and others, which may outlive it.
    has_company: bool,
}

impl Atom {
    fn matching(&self) -> &Match {
        &self.key[0].0.matching
    }
}

/// The headers for which a formula may hold.
#[derive(Clone, Debug, Default)]
pub(crate) struct Leads {
    /// It may hold for a header that matches no filter.
    pub anywhere: bool,
    /// Otherwise the header meets one of these.
    pub matches: Vec<Match>,
    /// Some of those are the fence's.
    pub fenced: bool,
    pub(super) formula: Option<Formula>,
}

/// With more leads than this, one exact look at a whole class is cheaper than one at each.
pub(crate) const MOST_LEADS: usize = 16;

impl Leads {
    pub fn anywhere_if(anywhere: bool) -> Self {
        Self { anywhere, ..Self::default() }
    }

    pub fn may_name(&self, dest: Dest) -> bool {
        let names = |matching: &Match| {
            matching.vrf.is_none_or(|vrf| vrf == dest.vrf)
                && matching.dst.is_none_or(|dst| dst.overlaps(dest.prefix.into()))
        };
        self.anywhere || self.matches.iter().any(names)
    }

    /// The part of the class that meets each match.
    pub fn parts_of<'a>(&self, class: &Class<'a>) -> Vec<Class<'a>> {
        self.matches.iter().filter_map(|matching| class.meeting(matching)).collect()
    }
}

#[derive(Default)]
pub(super) struct Atoms {
    atoms: Slab<Atom>,
    /// By key.
    ids: Index,
    /// By variable, from the first. Its meaning lasts until it is freed, even once its atoms have moved on.
    members: Slab<SmallVec<[AtomId; 4]>>,
    /// The variables that stand for exactly these atoms, sorted, whatever else they share.
    unions: HashMap<Box<[AtomId]>, Level>,
    /// Rises whenever atoms leave a variable for finer ones, if one of them leaves `dst` open.
    pub wide_splits: u32,
    round: u8,
}

impl Atoms {
    pub fn atom_count(&self) -> usize {
        self.atoms.len()
    }

    pub fn variable_count(&self) -> usize {
        self.members.len()
    }

    /// One more than the highest atom.
    pub fn bound(&self) -> AtomId {
        self.atoms.bound() as AtomId
    }

    pub fn intern(&mut self, key: &[ByMatch]) -> AtomId {
        let hash = FixedState::default().hash_one(key);
        let atom =
            self.ids.find(hash, |atom| self.atoms[atom].key[..] == *key).unwrap_or_else(|| {
                let atom = self.atoms.insert(Atom { key: key.into(), ..Atom::default() });
                self.ids.insert(hash, atom);
                atom
            });
        self.mark(atom);
        atom
    }

    pub fn unmark_all(&mut self) {
        self.round = self.round.wrapping_add(1);
    }

    pub fn mark(&mut self, atom: AtomId) {
        self.atoms[atom].mark = self.round;
    }

    /// Frees its variables with it, and says whether it did.
    pub fn free_if_unmarked(&mut self, atom: AtomId) -> bool {
        let Atom { ref key, mark, has_company, .. } = self.atoms[atom];
        if key.is_empty() || mark == self.round || has_company {
            return false;
        }
        let Atom { key, level, .. } = self.atoms.remove(atom);
        self.ids.remove(FixedState::default().hash_one(&key[..]), atom);
        for level in level.into_iter().chain(self.unions.remove(&[atom][..])) {
            self.members.remove(FIRST_LEVEL - level);
        }
        true
    }

    fn fresh(&mut self, atoms: &[AtomId]) -> Level {
        atoms.iter().for_each(|&atom| self.atoms[atom].has_company |= atoms.len() > 1);
        FIRST_LEVEL - self.members.insert(atoms.into())
    }

    fn members(&self, level: Level) -> &[AtomId] {
        let number = FIRST_LEVEL - level;
        if (number as usize) < self.members.bound() { &self.members[number] } else { &[] }
    }

    /// The filters of each atom that a variable stands for. `None` if it stands for no atoms.
    pub fn keys_of(&self, level: Level) -> Option<impl Iterator<Item = &[ByMatch]>> {
        let members = Some(self.members(level)).filter(|members| !members.is_empty())?;
        Some(members.iter().map(|&atom| &self.atoms[atom].key[..]))
    }

    /// A variable for just these atoms, which must be sorted.
    pub fn union(&mut self, atoms: &[AtomId]) -> Level {
        self.unions.get(atoms).copied().unwrap_or_else(|| {
            let level = self.fresh(atoms);
            self.unions.insert(atoms.into(), level);
            level
        })
    }

    /// Of an atom that has been given to [`Self::share`].
    pub fn level(&self, atom: AtomId) -> Level {
        self.atoms[atom].level.expect("the atom has a variable")
    }

    /// Whether this is still the variable that its atoms share.
    pub fn is_current(&self, level: Level) -> bool {
        self.level(self.members(level)[0]) == level
    }

    /// Refines the shared variables until these atoms, sorted and distinct, are a union of them.
    pub fn share(&mut self, atoms: &[AtomId]) {
        let mut by_level: Vec<_> =
            atoms.iter().map(|&atom| (self.atoms[atom].level, atom)).collect();
        by_level.sort_unstable();
        for together in by_level.chunk_by(|a, b| a.0 == b.0) {
            let known = together[0].0.map_or(&[][..], |level| self.members(level));
            if known.len() == together.len() {
                continue;
            }
            let inside: Vec<AtomId> = together.iter().map(|&(_, atom)| atom).collect();
            let outside: Vec<AtomId> =
                known.iter().copied().filter(|atom| inside.binary_search(atom).is_err()).collect();
            let is_wide =
                |&atom: &AtomId| self.atoms[atom].matching().dst.is_none_or(|dst| dst.mask == 0);
            self.wide_splits += u32::from(known.iter().any(is_wide));
            for part in [inside, outside].iter().filter(|part| !part.is_empty()) {
                let level = Some(self.fresh(part));
                part.iter().for_each(|&atom| self.atoms[atom].level = level);
            }
        }
    }

    /// For the union of the sets, within `dest`. `fence` is what [`FENCED`] stands for. If they must be
    /// `narrow`, only matches whose `dst` is a longer prefix may be leads.
    pub fn leads(
        &self,
        bdd: &Bdd,
        sets: &[Set],
        fence: &[Match],
        dest: Dest,
        narrow: bool,
    ) -> Leads {
        let is_narrow =
            |it: &Match| it.dst.is_some_and(|dst| dst.enclosing().length() > dest.prefix.length());
        let (mut leads, mut seen, mut is_lead) =
            (Leads::default(), HashSet::default(), HashMap::default());
        let mut open = sets.to_vec();
        while let Some(set) = open.pop() {
            leads.anywhere |= set == Set::ALL;
            if set.is_constant() || !seen.insert(set) {
                continue;
            }
            let level = bdd.level(set);
            let (low, high) = bdd.branches(set, level);
            open.push(low);
            if high.is_empty() {
                continue;
            }
            let is_lead = *is_lead.entry(level).or_insert_with(|| {
                let members = self.members(level);
                let matches = members.iter().map(|&atom| self.atoms[atom].matching());
                let named = matches.filter(|it| dest.is_named_by(it));
                if level == FENCED && !narrow {
                    leads.matches.extend(fence);
                    leads.fenced = true;
                } else if !members.is_empty() && (!narrow || named.clone().all(is_narrow)) {
                    leads.matches.extend(named);
                } else {
                    return false;
                }
                true
            });
            open.extend((!is_lead).then_some(high));
        }
        leads
    }
}
