//! Brings the register up to a position, and into line with an audit.

use std::collections::BTreeSet;

use hopcheck_engine::Audit;
use hopcheck_ledger::{Error, Head, Ledger};
use hopcheck_model::{Fault, Name, Position};

use crate::exact::Exact;
use crate::moments::before;
use crate::network_of;
use crate::probes::{Probes, date_faults};
use crate::register::{AUDIT_RULES, Record, Register, id_of};

/// Small tables are audited after each step only if there are no more steps to follow than this.
const MOST_EXACT_STEPS: u64 = 20_000;

#[derive(Clone, Copy)]
pub struct Limits {
    /// Tables with more rules are large. They are never loaded whole.
    pub whole: usize,
    /// After this many looks at probes a round only applies steps, and looks again at its end. On a small
    /// network nearly every step is near every probe.
    pub looks: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { whole: 250_000, looks: 100_000 }
    }
}

#[derive(Default)]
pub struct Tracker {
    pub register: Register,
    pub limits: Limits,
    probes: Probes,
    exact: Option<Box<Exact>>,
    is_large: bool,
    /// Whether it has had a round, in which it finds out the size of the tables.
    has_begun: bool,
}

/// After an error a tracker is in no known state, so work on a [`Self::fork`].
impl Tracker {
    pub fn new(register: Register, limits: Limits) -> Self {
        Self { register, limits, ..Self::default() }
    }

    /// A copy, which takes the loaded tables with it.
    pub fn fork(&mut self) -> Self {
        let (register, probes) = (self.register.clone(), self.probes.clone());
        Self { register, probes, exact: self.exact.take(), ..*self }
    }

    /// Whether an audit by the shards takes long.
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// Whether an audit could correct it.
    pub fn is_in_doubt(&self) -> bool {
        self.register.is_in_doubt()
    }

    /// Whether the log has gone on since its last round.
    pub fn is_behind(&self, head: &Head) -> bool {
        !self.has_begun(head) || self.register.through < head.settled()
    }

    /// Whether it has had a round on this base, and so knows whether that [is large](Self::is_large).
    pub fn has_begun(&self, head: &Head) -> bool {
        self.has_begun && self.register.base == head.base
    }

    /// Follows the steps through `to`, whose verdicts must be stored, and not as owed. In small tables it does so
    /// exactly until it `is_late`. It follows probes through the rest.
    pub fn advance(
        &mut self,
        ledger: &Ledger,
        to: Position,
        now_ms: u64,
        is_late: &dyn Fn() -> bool,
    ) -> Result<(), Error> {
        // A round may begin at the oldest position, and each next one would meet a drop again.
        let (_held, base) = (ledger.hold_history(), ledger.head().base);
        if self.register.base != base {
            *self =
                Self::new(std::mem::take(&mut self.register).rebased(base, now_ms), self.limits);
        }
        if self.register.through < ledger.oldest() {
            self.register.through = ledger.oldest();
            (self.exact, self.probes) = Default::default();
        }
        let to = to.max(self.register.through);
        self.has_begun = true;
        let exact = self.exact.take().filter(|it| it.is_usable(ledger, self.limits.whole));
        if !self.is_large && to.0 - self.register.through.0 <= MOST_EXACT_STEPS && !is_late() {
            self.follow_exactly(ledger, exact, (to, now_ms), is_late)?;
        }
        if self.register.through < to {
            if self.exact.take().is_some() {
                self.probes.choose(ledger, &mut self.register, now_ms)?;
            }
            self.probes.follow(ledger, &mut self.register, to, self.limits.looks, now_ms)?;
            self.register.through = to;
        }
        let (network, cut) = (network_of(ledger)?, ledger.cut(to)?);
        let seq_of =
            |name: &Name| network.past_switch_id(name).and_then(|it| cut.get(it.index()).copied());
        for record in self.register.open.values_mut() {
            record.tracked.fault.witness.fill_seqs(|name| seq_of(name).unwrap_or_default());
        }
        Ok(())
    }

    fn follow_exactly(
        &mut self,
        ledger: &Ledger,
        mut loaded: Option<Box<Exact>>,
        (to, now_ms): (Position, u64),
        is_late: &dyn Fn() -> bool,
    ) -> Result<(), Error> {
        if loaded.is_none() {
            loaded = Exact::load(ledger, self.register.through, self.limits.whole)?.map(Box::new);
        }
        self.is_large = loaded.is_none();
        let Some(mut exact) = loaded else { return Ok(()) };
        if self.is_in_doubt() {
            self.take_audit(ledger, &exact.audit(), now_ms)?;
        }
        exact.follow(ledger, &mut self.register, (to, now_ms), is_late)?;
        exact.describe(&mut self.register);
        (self.exact, self.probes) = (Some(exact), Probes::default());
        Ok(())
    }

    /// Takes in an audit at the position that the tracker has reached.
    pub fn reconcile(&mut self, ledger: &Ledger, audit: &Audit, now_ms: u64) -> Result<(), Error> {
        let _held = ledger.hold_history();
        if self.is_in_doubt() {
            self.take_audit(ledger, audit, now_ms)?;
            return self.probes.choose(ledger, &mut self.register, now_ms);
        }
        self.register.too_complex.clone_from(&audit.too_complex);
        // It can differ only where something was too complex.
        let moment = before(self.register.through, now_ms);
        self.register.take_audit(&audit.faults, &audit.too_complex, &moment, None);
        for Record { tracked, .. } in self.register.open.values_mut() {
            tracked.blast.iter_mut().for_each(|it| it.prefixes = tracked.fault.prefix_count());
        }
        Ok(())
    }

    /// Opens and clears faults by it, and looks back for the steps that opened those it didn't know.
    fn take_audit(&mut self, ledger: &Ledger, audit: &Audit, now_ms: u64) -> Result<(), Error> {
        let to = self.register.through;
        let from = self.register.audited.unwrap_or_default().max(ledger.oldest());
        let network = network_of(ledger)?;
        let is_unseen = |fault: &&Fault| {
            let probes = self.register.open.get(&id_of(fault)).map(|record| &record.probes);
            let header = fault.witness.header.resolve(&network);
            probes.zip(header).is_none_or(|(probes, header)| !probes.contains(&header))
        };
        let unseen: BTreeSet<Name> = audit.faults.iter().filter(is_unseen).map(id_of).collect();
        self.register.take_audit(&audit.faults, &audit.too_complex, &before(to, now_ms), None);
        (self.register.audited, self.register.audit_rules) = (Some(to), AUDIT_RULES);
        self.register.too_complex.clone_from(&audit.too_complex);
        date_faults(ledger, &mut self.register, from, &unseen, self.limits.looks, now_ms)
    }
}
