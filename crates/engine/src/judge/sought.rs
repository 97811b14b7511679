//! The judgement so far, and what is still worth looking for.
//!
//! One witness settles a kind, unless all that has been found is expected: then the search goes on
//! among the headers that `expect` leaves out.

use hopcheck_core::KINDS;
use hopcheck_model::{Expect, Judgement, Kind, Match, Step, Violation};

use super::Known;
use crate::sets::{Bdd, Set};
use crate::walk::Class;

pub(super) struct Sought<'a> {
    step: &'a Step,
    known: Known,
    judgement: Judgement,
}

impl<'a> Sought<'a> {
    /// It keeps the witnesses of a search that was broken off.
    pub fn new(step: &'a Step, known: Known, so_far: Judgement) -> Self {
        Self { step, known, judgement: Judgement { doubt: None, ..so_far } }
    }

    /// Whether the kind needs no witness but an unexpected one.
    fn has_witness(&self, kind: Kind) -> bool {
        self.known.witnessed.has(kind)
            || self.judgement.violations.iter().any(|witness| witness.kind == kind)
    }

    /// Whether no finding of this kind, in any class, can alter the judgement.
    fn is_settled(&self, kind: Kind) -> bool {
        let expects_all = |it: &Expect| it.kind == kind && it.matching == Match::ANY;
        self.known.told.has(kind)
            || self.has_witness(kind)
                && (self.judgement.unexpected || self.step.expectations().any(expects_all))
    }

    pub fn is_over(&self) -> bool {
        self.judgement.doubt.is_some() || KINDS.into_iter().all(|kind| self.is_settled(kind))
    }

    /// The class's headers that `expect` doesn't cover for this kind.
    pub fn unexpected(&self, bdd: &mut Bdd, class: &Class, kind: Kind) -> Set {
        let expectations = self.step.expectations().filter(|expect| expect.kind == kind);
        !class.set_of(bdd, expectations.map(|expect| &expect.matching))
    }

    /// The class's headers for which a new finding of this kind would alter the judgement.
    pub fn headers(&self, bdd: &mut Bdd, class: &Class, kind: Kind) -> Set {
        match self.has_witness(kind) {
            _ if self.known.told.has(kind) => Set::NONE,
            false => Set::ALL,
            true if self.judgement.unexpected => Set::NONE,
            true => self.unexpected(bdd, class, kind),
        }
    }

    /// Takes the witness of a sought header, in place of an expected one of its kind.
    pub fn record(&mut self, witness: Violation, unexpected: bool) {
        self.judgement.violations.retain(|known| known.kind != witness.kind);
        self.judgement.violations.push(witness);
        self.judgement.unexpected |= unexpected;
    }

    pub fn give_up(&mut self) {
        self.judgement.doubt = Judgement::too_complex().doubt;
    }

    pub fn finish(mut self) -> Judgement {
        self.judgement.violations.sort_by_key(|witness| witness.kind);
        self.judgement
    }
}
