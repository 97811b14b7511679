//! What the search of one step has found, and what it still seeks. All of the step's parts share it.
//!
//! One witness settles a kind, unless all that has been found is expected: then the search begins again
//! among the headers that `expect` leaves out. So the kinds, and whether any is unexpected, don't depend
//! on the order of the parts.

use std::sync::{Mutex, MutexGuard};

use hopcheck_model::{Judgement, Match, Scope, Step, Violation};
use hopcheck_tables::{Cube, Tables};

use crate::expected::Expectations;
use crate::{KINDS, Kinds, Part, Proved, Suspect, Sweeping};

/// All that the search of the open step reads.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub tables: &'a Tables,
    pub suspects: &'a [Suspect],
    pub scope: &'a Scope,
    /// As in a [`Query`](crate::Query).
    pub fence: &'a [Cube],
    pub fewest_broad: usize,
    pub proved: Option<&'a dyn Proved>,
    pub sweeping: Option<Sweeping>,
}

pub struct StepSearch {
    /// By kind.
    pub(crate) expected: [Expectations; 3],
    /// The kinds that matter, and may have an unexpected finding.
    may_surprise: Kinds,
    limit: u64,
    findings: Mutex<Findings>,
}

#[derive(Default)]
struct Findings {
    /// By kind.
    witnesses: [Option<Violation>; 3],
    /// Whether one of those is unexpected.
    is_unexpected: bool,
    /// What those show, together with the caller's.
    shown: Shown,
    work: u64,
    /// The kinds whose search ran out of work, for any finding and for an unexpected one.
    given_up: [Kinds; 2],
}

/// The kinds that have a witness, and whether any of those is unexpected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shown {
    pub kinds: Kinds,
    pub is_unexpected: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Sought {
    pub kinds: Kinds,
    /// Whether each kind has a witness, which was expected.
    pub only_unexpected: bool,
}

impl Shown {
    /// The kinds for which a finding would still alter the judgement.
    fn leaves(self, Sought { kinds, only_unexpected }: Sought) -> Kinds {
        if only_unexpected { kinds.when(!self.is_unexpected) } else { kinds - self.kinds }
    }
}

impl StepSearch {
    /// Returns its first part too. Past `limit` steps of work in all parts together, the judgement is
    /// `too_complex`.
    pub fn open(step: &Step, kinds: Kinds, limit: u64) -> (Self, Part) {
        let is_expected_everywhere =
            |kind| step.expectations().any(|it| it.kind == kind && it.matching == Match::ANY);
        let step_search = Self {
            expected: KINDS.map(|kind| Expectations::of(step, kind)),
            may_surprise: kinds.those(|kind| !is_expected_everywhere(kind)),
            limit,
            findings: Mutex::default(),
        };
        (step_search, Part::whole(Sought { kinds, only_unexpected: false }))
    }

    /// Takes up witnesses that the caller has. Returns the search for an unexpected finding, if that is
    /// now needed.
    #[must_use]
    pub fn hear(&self, shown: Shown) -> Option<Part> {
        self.add(&mut self.findings().shown, shown)
    }

    fn add(&self, known: &mut Shown, new: Shown) -> Option<Part> {
        let kinds = (new.kinds - known.kinds) & self.may_surprise;
        known.kinds |= new.kinds;
        known.is_unexpected |= new.is_unexpected;
        let again = Sought { kinds, only_unexpected: true };
        (!known.leaves(again).is_empty()).then(|| Part::whole(again))
    }

    /// Likewise for one of its own, which takes the place of an expected one.
    #[must_use]
    pub fn record(&self, witness: Violation, is_unexpected: bool) -> Option<Part> {
        let (findings, kind) = (&mut *self.findings(), witness.kind);
        let own = &mut findings.witnesses[kind as usize];
        if own.is_none() || is_unexpected && !findings.is_unexpected {
            *own = Some(witness);
            findings.is_unexpected |= is_unexpected;
        }
        self.add(&mut findings.shown, Shown { kinds: Kinds::only(kind), is_unexpected })
    }

    pub(crate) fn wanted(&self, sought: Sought) -> Kinds {
        self.findings().shown.leaves(sought)
    }

    pub(crate) fn give_up(&self, sought: Sought) {
        self.findings().given_up[usize::from(sought.only_unexpected)] |= sought.kinds;
    }

    pub(crate) fn charge(&self, work: u64) {
        self.findings().work += work;
    }

    pub fn work(&self) -> u64 {
        self.findings().work.min(self.limit)
    }

    pub(crate) fn work_left(&self) -> u64 {
        self.limit - self.work()
    }

    /// It lacks the caller's witnesses, and is whole once all parts have been run.
    pub fn judgement(&self) -> Judgement {
        let findings = self.findings();
        let is_open =
            [false, true].into_iter().zip(findings.given_up).any(|(only_unexpected, kinds)| {
                !findings.shown.leaves(Sought { kinds, only_unexpected }).is_empty()
            });
        Judgement {
            violations: findings.witnesses.iter().flatten().cloned().collect(),
            unexpected: findings.is_unexpected,
            doubt: Judgement::too_complex().doubt.filter(|_| is_open),
            ..Judgement::default()
        }
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().expect("a panic stops the node")
    }
}
