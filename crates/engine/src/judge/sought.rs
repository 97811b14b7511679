//! The judgement so far, and what is still worth looking for.
//!
//! One witness settles a kind, unless all that has been found is expected: then the search goes on
//! among the headers that `expect` leaves out.

use hopcheck_core::KINDS;
use hopcheck_model::{Judgement, Kind, Step, Violation};

use super::{Expectations, Known};
use crate::sets::{Bdd, Set};
use crate::walk::Class;

pub(super) struct Sought<'a> {
    known: Known,
    expectations: Expectations<'a>,
    judgement: Judgement,
    has_given_up: bool,
}

impl<'a> Sought<'a> {
    /// It keeps the witnesses of a search that was broken off.
    pub fn new(step: &'a Step, known: Known, so_far: Judgement) -> Self {
        let (expectations, judgement) =
            (Expectations::of(step), Judgement { doubt: None, ..so_far });
        Self { known, expectations, judgement, has_given_up: false }
    }

    /// Whether the kind needs no witness but an unexpected one.
    fn has_witness(&self, kind: Kind) -> bool {
        self.known.witnessed.has(kind)
            || self.judgement.violations.iter().any(|witness| witness.kind == kind)
    }

    /// Whether no finding of this kind, in any class, can alter the judgement.
    fn is_settled(&self, kind: Kind) -> bool {
        self.known.told.has(kind)
            || self.has_witness(kind)
                && (self.judgement.unexpected || self.expectations.blanket.has(kind))
    }

    pub fn is_over(&self) -> bool {
        self.has_given_up || KINDS.into_iter().all(|kind| self.is_settled(kind))
    }

    /// The class's headers that `expect` doesn't cover for this kind.
    pub fn unexpected(&self, bdd: &mut Bdd, class: &Class, kind: Kind) -> Set {
        self.expectations.unexpected(bdd, class, kind, None)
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
        self.pass_over_a_class();
        self.has_given_up = true;
    }

    /// The step can't be decided any more, but its other classes may show what to suspect.
    pub fn pass_over_a_class(&mut self) {
        self.judgement.doubt = Judgement::too_complex().doubt;
    }

    pub fn finish(mut self) -> Judgement {
        self.judgement.violations.sort_by_key(|witness| witness.kind);
        self.judgement
    }
}
