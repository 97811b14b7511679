//! Sets of values of the fields other than the destination, for a caller that keeps them across steps.

use foldhash::HashMap;
use hopcheck_model::{Family, Match};

use super::bdd::{Bdd, Set};
use super::except::MatchExcept;

/// One operation takes so many steps at most. Past that its result errs towards more headers.
const MOST_STEPS: u64 = 20_000_000;

/// One of the [`FieldSets`]. Its destination tells the family of its sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fields(Set);

pub struct FieldSets(Bdd);

impl Fields {
    pub const NONE: Self = Self(Set::NONE);
    pub const ALL: Self = Self(Set::ALL);

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }
}

impl Default for FieldSets {
    fn default() -> Self {
        Self(Bdd::new())
    }
}

impl FieldSets {
    /// The VRFs and destinations of the matches are ignored.
    pub fn of(&mut self, matching: &Match, except: &[Match]) -> Fields {
        let set_of = |bdd: &mut Bdd, it: &Match| bdd.matching(&Match { dst: None, ..*it });
        let holes = self.bounded(|bdd| {
            let all = Vec::from_iter(except.iter().map(|it| set_of(bdd, it)));
            Some(bdd.union(&all))
        });
        let whole = Fields(set_of(&mut self.0, matching));
        self.minus(whole, holes.map_or(Fields::NONE, Fields))
    }

    /// Those of a set that are in another, and the rest. If that is too complex, all are the rest.
    pub fn split(&mut self, set: Fields, by: Fields) -> (Fields, Fields) {
        let both = self.bounded(|bdd| Some((bdd.and(set.0, by.0), bdd.minus(set.0, by.0))));
        both.map_or((Fields::NONE, set), |(inside, rest)| (Fields(inside), Fields(rest)))
    }

    pub fn minus(&mut self, set: Fields, less: Fields) -> Fields {
        self.split(set, less).1
    }

    pub fn union(&mut self, a: Fields, b: Fields) -> Fields {
        self.bounded(|bdd| Some(bdd.or(a.0, b.0))).map_or(Fields::ALL, Fields)
    }

    /// Matches that may overlap, and make up the set. `None` if that takes more than `most`.
    pub fn matches(
        &mut self,
        set: Fields,
        family: Family,
        most: usize,
    ) -> Option<Vec<MatchExcept>> {
        match set {
            Fields::ALL => Some(vec![Match::ANY.into()]),
            _ => self.bounded(|bdd| bdd.overlapping_matches(set.0, family, most)),
        }
    }

    /// Takes over a set of another manager's, which mustn't depend on `dst`.
    pub(crate) fn copy(&mut self, from: &Bdd, set: Set) -> Fields {
        fn copy(to: &mut Bdd, from: &Bdd, set: Set, known: &mut HashMap<Set, Set>) -> Set {
            if let Some(own) = set.is_constant().then_some(set).or(known.get(&set).copied()) {
                return own;
            }
            let level = from.level(set);
            let (low, high) = from.branches(set, level);
            let (low, high) = (copy(to, from, low, known), copy(to, from, high, known));
            let own = to.branch(level, low, high);
            known.insert(set, own);
            own
        }
        Fields(copy(&mut self.0, from, set, &mut HashMap::default()))
    }

    fn bounded<T>(&mut self, work: impl FnOnce(&mut Bdd) -> Option<T>) -> Option<T> {
        self.0.allow(MOST_STEPS);
        let result = work(&mut self.0).filter(|_| !self.0.exhausted());
        self.0.resume();
        result
    }
}
