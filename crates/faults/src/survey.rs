//! Follows steps exactly, by auditing on both sides of each the destinations that it touches.
//!
//! A step opens or ends a cause only there. A fault that opens under a survey has an *extent*, the
//! destinations of the steps after which it was seen, and it clears when it stands nowhere in that.
//! To clear any other takes all the tables. If those are too large, it is cleared when there is no
//! sign of it elsewhere, until an audit or a later step shows that it still stands.

use std::collections::BTreeSet;

use hopcheck_cluster::reads;
use hopcheck_engine::{Audit, Engine};
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Fault, Judgement, Key, Moment, Name, Position, Scope};

use crate::register::{Register, id_of};
use crate::tracker::{before, moment_of};

/// A tracker that is further behind than this follows probes instead.
const MOST_STEPS: u64 = 2000;
/// An extent with more ranges is given up, so that the register stays small.
const MOST_RANGES: usize = 256;

/// How many rules a survey may hold.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Tables with more are large.
    pub whole: usize,
    /// Of large tables. All filters count.
    pub touched: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { whole: 250_000, touched: 1_500_000 }
    }
}

pub(crate) fn has_at_most(
    ledger: &Ledger,
    scope: &Scope,
    position: Position,
    most: usize,
) -> Result<bool, Error> {
    let mut count = 0;
    for rules in ledger.tables(scope, position)? {
        count += rules?.len();
        if count > most {
            return Ok(false);
        }
    }
    Ok(true)
}

pub(crate) struct Survey<'a> {
    engine: Engine,
    register: &'a mut Register,
    /// The open faults that stand outside the engine's scope, where no step changes anything.
    elsewhere: BTreeSet<Name>,
    /// The faults that were seen, and so have new witnesses.
    seen: BTreeSet<Name>,
    now_ms: u64,
}

impl Survey<'_> {
    /// Takes the register as far towards `to` as it can, and returns the faults that it saw.
    /// `most_rules` is `None` if the tables are small.
    pub fn run(
        register: &mut Register,
        ledger: &Ledger,
        (to, now_ms): (Position, u64),
        most_rules: Option<usize>,
        is_late: &dyn Fn() -> bool,
    ) -> Result<BTreeSet<Name>, Error> {
        let from = register.through;
        let is_over = |at: Position| is_late() || ledger.head().stored.0 > at.0 + MOST_STEPS;
        if is_over(from) {
            return Ok(BTreeSet::new());
        }
        let steps = ledger.verdicts(from).take((to.0 - from.0) as usize);
        let steps: Vec<_> = steps.collect::<Result<_, _>>()?;
        let mut touched = reads::touched(ledger, from, steps.iter().map(|it| &*it.0.step))?;
        let mut scope = Scope::everything();
        if let Some(most) = most_rules {
            // One broad step shouldn't cost the narrow ones before it their survey.
            loop {
                let own = union(&touched);
                let meets =
                    |it: &&Scope| it.ranges().iter().any(|&it| own.within(it).next().is_some());
                let extents = register.open.values().filter_map(|record| record.extent.as_ref());
                scope = union(extents.filter(meets).chain([&own]));
                if touched.is_empty() {
                    return Ok(BTreeSet::new());
                } else if has_at_most(ledger, &scope, from, most)? {
                    break;
                }
                let broad = touched.iter().position(|it| *it == Scope::everything());
                touched.truncate(broad.unwrap_or(touched.len() / 2));
            }
        }
        let engine = reads::engine_at(ledger, from, &scope, &ledger.head().targets, |_| true)?;
        let (elsewhere, seen) = Default::default();
        let mut survey = Survey { engine, register, elsewhere, seen, now_ms };
        survey.begin();
        for ((placed, judgement), touched) in steps.iter().zip(&touched) {
            if is_over(survey.register.through) {
                break;
            }
            survey.follow(placed, judgement, touched);
        }
        if survey.register.through > from {
            // A fault that was last seen in a part lacks its other addresses.
            survey.audit(&before(survey.register.through, now_ms), false);
        }
        Ok(survey.seen)
    }

    fn is_whole(&self) -> bool {
        *self.engine.scope() == Scope::everything()
    }

    fn begin(&mut self) {
        let from = self.register.through;
        let since = *self.register.surveyed_from.get_or_insert(from);
        if self.is_whole() && self.register.audited == Some(from) {
            return;
        }
        let audit = self.engine.audit();
        if !self.is_whole() {
            let inside = ids(&audit);
            let is_outside = |header| !self.engine.scope().holds(Key::of(header));
            let open = self.register.open.iter();
            let open =
                open.filter(|(id, it)| !inside.contains(*id) || it.probes.iter().any(is_outside));
            self.elsewhere = open.map(|(id, _)| id.clone()).collect();
        }
        // Had any step since then touched these, it would have shown them.
        audit.faults.iter().for_each(|fault| self.register.reopen(&id_of(fault), since));
        self.take(&audit, &before(since, self.now_ms), &before(from, self.now_ms), false);
    }

    fn follow(&mut self, placed: &Placed, judgement: &Judgement, touched: &Scope) {
        let is_all = touched == self.engine.scope();
        let old = (!is_all).then(|| ids(&self.engine.audit_within(touched)));
        let is_complete = self.register.is_complete();
        self.engine.apply(&placed.step);
        self.register.through = placed.position;
        let moment = moment_of(placed, self.engine.network(), self.now_ms);
        let (new, expected) = (self.engine.audit_within(touched), judgement.is_expected());
        let mut opening = ids(&new);
        opening.retain(|id| is_complete && self.register.is_surely_absent(id));
        match old {
            None => self.take(&new, &moment, &moment, expected),
            Some(old) if old.is_subset(&ids(&new)) => self.sight(&new.faults, &moment, expected),
            Some(_) => self.audit(&moment, expected),
        }
        for id in ids(&new) {
            let Some(record) = self.register.open.get_mut(&id) else { continue };
            let known =
                if opening.contains(&id) { Some(Scope::default()) } else { record.extent.take() };
            let extent = known.map(|known| union([&known, touched]));
            record.extent =
                extent.filter(|it| it.ranges().len() <= MOST_RANGES && *it != Scope::everything());
        }
        // An alarm about a fault that was expected so far means that it has grown past that.
        let witnesses = judgement.violations.iter().filter(|_| judgement.unexpected);
        let headers: Vec<_> =
            witnesses.filter_map(|it| it.header.resolve(self.engine.network())).collect();
        let grown = headers.iter().flat_map(|header| self.engine.faults_of(header));
        for fault in grown.filter(|it| judgement.kinds().contains(&it.witness.kind)) {
            let record = self.register.open.get_mut(&id_of(&fault));
            record.into_iter().for_each(|it| it.tracked.expected = false);
        }
    }

    fn audit(&mut self, moment: &Moment, expected: bool) {
        let audit = self.engine.audit();
        self.take(&audit, moment, moment, expected);
    }

    /// Takes in an audit of the engine's whole scope.
    fn take(&mut self, audit: &Audit, opened: &Moment, cleared: &Moment, expected: bool) {
        if audit.too_complex.is_empty() {
            let standing = ids(audit);
            self.register
                .clear_unless(|id| standing.contains(id) || self.elsewhere.contains(id), cleared);
        }
        self.sight(&audit.faults, opened, expected);
        if self.is_whole() {
            self.register.audited = Some(self.register.through);
        }
    }

    fn sight(&mut self, faults: &[Fault], moment: &Moment, expected: bool) {
        for fault in faults {
            if let Some(record) = self.register.sight(fault, moment, expected)
                && !self.elsewhere.contains(&record.tracked.id)
            {
                record.tracked.fault = fault.clone();
                self.seen.insert(record.tracked.id.clone());
            }
        }
    }
}

fn ids(audit: &Audit) -> BTreeSet<Name> {
    audit.faults.iter().map(id_of).collect()
}

fn union<'a>(scopes: impl IntoIterator<Item = &'a Scope>) -> Scope {
    scopes.into_iter().flat_map(Scope::ranges).copied().collect()
}
