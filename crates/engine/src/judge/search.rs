//! The judgement so far, and what is still worth looking for.
//!
//! One witness settles a kind, unless all that has been found is expected: then the search goes on
//! among the headers that `expect` leaves out.

use std::rc::Rc;

use hopcheck_model::{Judgement, Kind, Step, Violation};

use super::Expectations;
use crate::kinds::Kinds;
use crate::sets::{Bdd, Set};
use crate::sketch::Entries;
use crate::walk::Class;

/// What the caller has no need of.
#[derive(Clone, Copy, Default)]
pub(crate) struct Known {
    /// It has a witness of these kinds, or wants none. Only an unexpected one matters.
    pub witnessed: Kinds,
    /// No finding of these matters.
    pub told: Kinds,
}

pub(super) struct Search<'a> {
    pub step: &'a Step,
    /// The kinds that the classes at hand may have new findings of.
    pub kinds: Kinds,
    /// The entries that may have them, if a chart has told.
    pub only_from: Option<Rc<Entries>>,
    known: Known,
    expectations: Expectations<'a>,
    judgement: Judgement,
    has_given_up: bool,
}

impl<'a> Search<'a> {
    pub fn new(step: &'a Step, known: Known) -> Self {
        let (expectations, judgement) = (Expectations::of(step), Judgement::default());
        Self {
            step,
            kinds: Kinds::all(),
            only_from: None,
            known,
            expectations,
            judgement,
            has_given_up: false,
        }
    }

    /// Whether the kind needs no witness but an unexpected one.
    fn has_witness(&self, kind: Kind) -> bool {
        self.known.witnessed.has(kind)
            || self.judgement.violations.iter().any(|witness| witness.kind == kind)
    }

    /// Whether no finding of this kind, in any class, can alter the judgement.
    pub fn is_settled(&self, kind: Kind) -> bool {
        self.known.told.has(kind)
            || self.has_witness(kind)
                && (self.judgement.unexpected || self.expectations.blanket.has(kind))
    }

    /// Whether every kind is still sought for every header.
    pub fn is_blank(&self) -> bool {
        let passes_over = !self.known.witnessed.is_empty() && !self.expectations.is_empty();
        !passes_over
            && self.known.told.is_empty()
            && self.judgement.violations.is_empty()
            && self.kinds.is_all()
    }

    /// Those of these kinds that aren't settled.
    pub fn unsettled(&self, kinds: Kinds) -> Kinds {
        kinds.those(|kind| !self.is_settled(kind))
    }

    pub fn has_settled(&self, kinds: Kinds) -> bool {
        self.unsettled(kinds).is_empty()
    }

    pub fn is_over(&self) -> bool {
        self.has_given_up || self.has_settled(self.kinds)
    }

    /// The class's headers that `expect` doesn't cover for this kind.
    pub fn unexpected(&self, bdd: &mut Bdd, class: &Class, kind: Kind) -> Set {
        self.expectations.unexpected(bdd, class, kind, None)
    }

    /// The class's headers for which a new finding of this kind would alter the judgement.
    pub fn sought(&self, bdd: &mut Bdd, class: &Class, kind: Kind) -> Set {
        match self.has_witness(kind) {
            _ if !self.kinds.has(kind) || self.known.told.has(kind) => Set::NONE,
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
