//! An audit that leaves some headers out, and so says exactly whether they hold all of a fault.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use hopcheck_core::{Cause, Excuse, Excusing};
use hopcheck_model::{Expect, Fault, Header, Kind, Local, Match, Name, Scope, Step, Violation};
use hopcheck_tables::Cube;
use serde::{Deserialize, Serialize};

use super::{Audit, Auditor, Standing};
use crate::Engine;
use crate::sets::{Bdd, MatchExcept, Set};
use crate::store::Plane;
use crate::walk::Class;

/// Each new witness may have excuses of its own, up to this many times.
const MOST_AUDITS: usize = 4;

/// The root causes that are asked about, and the headers that don't count for them. Nor do a link's
/// own addresses count for a black hole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excuses {
    /// By a fault's `cause`.
    pub own: BTreeMap<String, Vec<Match>>,
    /// For each of those causes that is of their kind.
    pub common: Vec<Expect>,
    /// More for the causes of `own`. Only sweeps have these, and send them nowhere.
    #[serde(skip)]
    pub with_exceptions: BTreeMap<String, Vec<MatchExcept>>,
}

impl Excuses {
    /// Asks about a cause.
    pub fn insert(&mut self, cause: &str, excused: impl Iterator<Item = MatchExcept>) {
        let (plain, others): (Vec<_>, _) = excused.partition(MatchExcept::is_plain);
        self.own.insert(cause.into(), plain.into_iter().map(|it| it.matching).collect());
        self.with_exceptions.insert(cause.into(), others);
    }

    /// Whether one of a cause's own holds the header.
    pub fn hold(&self, cause: &str, header: &Header) -> bool {
        self.own.get(cause).into_iter().flatten().any(|it| it.holds(header))
            || self.with_exceptions.get(cause).into_iter().flatten().any(|it| it.holds(header))
    }

    /// `None` if the cause isn't asked about.
    pub(crate) fn of(
        &self,
        cause: &str,
        kind: Kind,
        intent: Option<&Name>,
    ) -> Option<Vec<MatchExcept>> {
        let is_about =
            |it: &&Expect| it.kind == kind && (it.intent.is_none() || it.intent.as_ref() == intent);
        let common = self.common.iter().filter(is_about).map(|it| it.matching);
        let plain = self.own.get(cause)?.iter().copied().chain(common).map(MatchExcept::from);
        Some(plain.chain(self.with_exceptions.get(cause).into_iter().flatten().cloned()).collect())
    }

    /// The matches in which only a walk can tell what is excused.
    pub(super) fn with_diagrams(&self) -> impl Iterator<Item = &Match> {
        let all = self.with_exceptions.values().flatten();
        all.filter(|it| it.only.is_some()).map(|it| &it.matching)
    }

    /// No header counts for a cause that isn't asked about.
    fn for_cause(&self, plane: &Plane, cause: &Cause) -> Vec<MatchExcept> {
        self.of(&cause.describe(plane.network()), cause.kind(), None)
            .unwrap_or(vec![Match::ANY.into()])
    }
}

impl Engine {
    /// Those of the causes asked about that stand for other headers than their excuses hold, each
    /// with such a witness.
    pub fn audit_beyond(&mut self, excuses: &Excuses) -> Audit {
        self.between_steps(|plane, walker| super::audit_with(plane, walker, Some(excuses)))
    }

    /// The same for a part of the scope.
    pub fn audit_within_beyond(&mut self, part: &Scope, excuses: &Excuses) -> Audit {
        self.across_within(&Step::default(), Some(part), |plane, walker| {
            super::audit_with(plane, walker, Some(excuses))
        })
    }

    /// The faults that stand in a part of the scope. `meant` gives the headers that may excuse a
    /// witness, and a fault that stands for others too has one of those.
    pub fn faults_within(
        &mut self,
        part: &Scope,
        meant: impl Fn(&Violation) -> Vec<Match>,
    ) -> Vec<Fault> {
        let (mut faults, mut excuses) = (self.audit_within(part).faults, Excuses::default());
        for _ in 0..MOST_AUDITS {
            let mut has_news = false;
            for Fault { witness, cause, .. } in &faults {
                let (header, matches) = (witness.header.resolve(self.network()), meant(witness));
                let holds =
                    |all: &[Match]| header.is_some_and(|own| all.iter().any(|it| it.holds(&own)));
                if holds(&matches) && !excuses.own.get(cause).is_some_and(|it| holds(it)) {
                    excuses.own.entry(cause.clone()).or_default().extend(matches);
                    has_news = true;
                }
            }
            if !has_news {
                break;
            }
            let left = self.audit_within_beyond(part, &excuses);
            for fault in faults.iter_mut().filter(|it| excuses.own.contains_key(&it.cause)) {
                left.faults
                    .iter()
                    .find(|it| it.cause == fault.cause)
                    .inspect(|it| fault.clone_from(it));
            }
        }
        faults
    }
}

impl Class<'_> {
    pub fn excused_by(&self, bdd: &mut Bdd, excuses: &[MatchExcept]) -> Set {
        let own = excuses.iter().filter(|it| self.restrict(&it.matching).is_some());
        let sets = Vec::from_iter(own.map(|MatchExcept { matching, except, only }| {
            let (own, except) = (self.set_of(bdd, [matching]), self.set_of(bdd, &**except));
            let only = only.as_ref().map_or(Set::ALL, |it| bdd.import(it));
            let own = bdd.and(own, only);
            bdd.minus(own, except)
        }));
        bdd.union(&sets)
    }
}

impl Auditor<'_> {
    /// The part of a set of the class's headers that counts for the cause.
    pub(super) fn unexcused(&mut self, standing: &Standing, cause: &Cause, set: Set) -> Set {
        let Some(matches) = self.excuses.map(|it| it.for_cause(self.plane, cause)) else {
            return set;
        };
        let (class, bdd) = (standing.analysis.class, &mut self.walker.bdd);
        let mut excused = class.excused_by(bdd, &matches);
        if cause.kind() == Kind::BlackHole {
            let local = self.plane.local.overlapping(class.dest.vrf, class.dest.prefix);
            let links = Vec::from_iter(local.filter(|it| it.is_link).map(Local::matching));
            let links = class.set_of(bdd, &links);
            let rightful = bdd.and(links, standing.excused(cause.end()));
            bdd.grow_by(&mut excused, rightful);
        }
        bdd.minus(set, excused)
    }
}

/// The same for the core, which asks about each cause many times.
pub(super) struct Excuser<'a> {
    plane: &'a Plane,
    excuses: &'a Excuses,
    known: RefCell<BTreeMap<Cause, Rc<[Excuse]>>>,
}

impl<'a> Excuser<'a> {
    pub fn new(plane: &'a Plane, excuses: &'a Excuses) -> Self {
        Self { plane, excuses, known: RefCell::default() }
    }
}

impl Excusing for Excuser<'_> {
    fn of(&self, cause: &Cause) -> Rc<[Excuse]> {
        // It can't read a diagram, so it skips all of that one's match.
        let in_cubes = |MatchExcept { matching, except, .. }| {
            Some(Excuse {
                cube: Cube::of(&matching)?,
                except: except.iter().filter_map(Cube::of).collect(),
            })
        };
        let cubes =
            || self.excuses.for_cause(self.plane, cause).into_iter().filter_map(in_cubes).collect();
        self.known.borrow_mut().entry(cause.clone()).or_insert_with(cubes).clone()
    }
}
