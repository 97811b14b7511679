//! Puts real sets of headers in place of a formula's variables.
//!
//! A sketch doesn't know how unequal matches overlap, so it may suspect headers that don't exist. The
//! exact core would find that out again for each class. Here it is found out once for a whole prefix.

use foldhash::HashMap;
use hopcheck_model::Match;

use super::atoms::FENCED;
use super::labels::Labels;
use super::{Leads, Sketcher};
use crate::sets::{Bdd, Level, Set};
use crate::store::Dest;
use crate::walk::Class;

/// A formula of the sketches' diagrams, which is lost when those are cleared.
#[derive(Clone, Copy, Debug)]
pub(super) struct Formula {
    pub set: Set,
    pub clearings: u64,
}

/// The meanings of formulas within one prefix and focus, during one step.
pub(crate) struct Meanings<'a> {
    /// Only its prefix and focus matter.
    within: Class<'a>,
    bdd: Bdd,
    variables: HashMap<Level, Set>,
    /// Of the sketches' diagrams as they were after this many clearings.
    formulas: (u64, HashMap<Set, Set>),
}

impl<'a> Meanings<'a> {
    pub fn new(within: Class<'a>) -> Self {
        let mut bdd = Bdd::on(within.plane.budget.clone());
        bdd.allow(within.plane.settings.work_limit / 4);
        Self { within, bdd, variables: HashMap::default(), formulas: Default::default() }
    }

    /// False if no header to `dest` satisfies the formula that the leads came from. They must be of a
    /// sketch with the same focus.
    pub fn may_hold(&mut self, sketcher: &Sketcher, leads: &Leads, dest: Dest) -> bool {
        let clearings = sketcher.outcomes.clearings;
        let usable = |it: &Formula| it.clearings == clearings && self.within.dest.contains(dest);
        let Some(formula) = leads.formula.filter(usable) else { return true };
        if self.formulas.0 != clearings {
            self.formulas = (clearings, HashMap::default());
        }
        let set = self.of_formula(sketcher, formula.set);
        let set = self.within.focused(&mut self.bdd, set);
        self.bdd.spend(1);
        self.bdd.exhausted() || self.bdd.least_dst(set, dest.prefix, dest.prefix.bits()).is_some()
    }

    fn of_formula(&mut self, sketcher: &Sketcher, formula: Set) -> Set {
        let diagrams = &sketcher.outcomes.bdd;
        let mut open = vec![formula];
        while let Some(&top) = open.last().filter(|_| !self.bdd.exhausted()) {
            if self.known(top).is_some() {
                open.pop();
                continue;
            }
            let level = diagrams.level(top);
            let (low, high) = diagrams.branches(top, level);
            let (Some(low), Some(high)) = (self.known(low), self.known(high)) else {
                open.extend([low, high]);
                continue;
            };
            let (low, high) = match self.of_variable(&sketcher.labels, level) {
                Some(holds) => (self.bdd.minus(low, holds), self.bdd.and(high, holds)),
                None => (low, high),
            };
            self.formulas.1.insert(top, self.bdd.or(low, high));
        }
        self.known(formula).unwrap_or(Set::ALL)
    }

    fn known(&self, formula: Set) -> Option<Set> {
        if formula.is_constant() { Some(formula) } else { self.formulas.1.get(&formula).copied() }
    }

    /// `None` for a tail or a mark, which may have either value for any header.
    fn of_variable(&mut self, labels: &Labels, level: Level) -> Option<Set> {
        if let Some(&set) = self.variables.get(&level) {
            return Some(set);
        }
        let (within, bdd) = (&self.within, &mut self.bdd);
        let set = if level == FENCED {
            within.set_of(bdd, labels.fence())
        } else {
            let atoms = labels.atoms.keys_of(level)?.filter_map(|key| {
                let own: Match = within.restrict(&key[0].0.matching)?;
                let taken = within.set_of(bdd, key[1..].iter().map(|it| &it.0.matching));
                let own = bdd.matching(&own);
                Some(bdd.minus(own, taken))
            });
            let atoms: Vec<Set> = atoms.collect();
            bdd.union(&atoms)
        };
        self.variables.insert(level, set);
        Some(set)
    }
}
