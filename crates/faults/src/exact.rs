//! Gives each cause in small tables the history that an audit after every step would.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::reads;
use hopcheck_engine::{Audit, Engine, Excuses};
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Fault, Footprint, KeyRange, Moment, Name, Position, Scope};

use crate::moments::moment_of;
use crate::probes::{causes_behind, headers_of};
use crate::register::{Register, id_of};
use crate::waivers::{Given, Occasion};

/// All tables, at the register's position.
pub(crate) struct Exact {
    engine: Engine,
}

impl Exact {
    /// `None` if there are more rules than this.
    pub fn load(ledger: &Ledger, position: Position, most: usize) -> Result<Option<Self>, Error> {
        let (all, mut count) = (Scope::everything(), 0);
        for rules in ledger.tables(&all, position)? {
            count += rules?.len();
            if count > most {
                return Ok(None);
            }
        }
        let engine = reads::engine_at(ledger, position, &all, &ledger.head().targets, |_| true)?;
        Ok(Some(Self { engine }))
    }

    /// Whether it is still small, and mirrors all that rewrites send packets to.
    pub fn is_usable(&self, ledger: &Ledger, most: usize) -> bool {
        let stats = self.engine.stats();
        (stats.routes + stats.filters) as usize <= most
            && self.engine.mirrored().iter().eq(ledger.head().targets.iter())
    }

    pub fn audit(&mut self) -> Audit {
        self.engine.audit()
    }

    pub fn audit_beyond(&mut self, excuses: &Excuses) -> Audit {
        self.engine.audit_beyond(excuses)
    }

    /// Takes the register through the steps up to `to`, or as far as it gets until it `is_late`.
    pub fn follow(
        &mut self,
        ledger: &Ledger,
        register: &mut Register,
        (to, now_ms): (Position, u64),
        is_late: &dyn Fn() -> bool,
    ) -> Result<(), Error> {
        let steps = ledger.verdicts(register.through).take((to.0 - register.through.0) as usize);
        for verdict in steps.take_while(|_| !is_late()) {
            let (placed, judgement) = verdict?;
            let given = Given::to(ledger, &placed)?;
            let around = self.apply(&placed, !given.own.is_empty());
            let network = self.engine.network().clone();
            let occasion = Occasion {
                position: placed.position,
                step: &placed.step,
                judgement: &judgement,
                given,
                network: &network,
            };
            if !occasion.given.own.is_empty() {
                around.iter().for_each(|it| self.note_meant(register, &occasion, it));
            }
            if around.as_ref().is_none_or(|it| !it.has_same_causes) {
                let Audit { faults, too_complex } = self.engine.audit();
                let is_sure = too_complex.is_empty();
                let moment = Moment { unsure: !is_sure, ..moment_of(&placed, &network, now_ms) };
                register.take_audit(&faults, &too_complex, &moment, Some(&occasion));
                register.too_complex = too_complex;
            }
            if judgement.unexpected && register.has_expected() {
                let kinds = judgement.kinds();
                let headers =
                    judgement.violations.iter().filter_map(|it| it.header.resolve(&network));
                let ids = headers.flat_map(|it| causes_behind(&mut self.engine, &it, &kinds));
                ids.for_each(|id| register.alarm(&id));
            }
            (register.through, register.audited) = (placed.position, Some(placed.position));
        }
        Ok(())
    }

    /// Gives the open faults their latest witnesses and blast radius.
    pub fn describe(&mut self, register: &mut Register) {
        let faults = if register.open.is_empty() { Vec::new() } else { self.engine.audit().faults };
        for fault in faults {
            let Some(record) = register.open.get_mut(&id_of(&fault)) else { continue };
            record.probes =
                fault.witness.header.resolve(self.engine.network()).into_iter().collect();
            record.tracked.blast = self.engine.blast(&fault);
            record.tracked.fault = fault;
        }
    }

    /// Audits what the step touches on both sides of it, if that is little or it `has_expect`.
    fn apply(&mut self, Placed { step, .. }: &Placed, has_expect: bool) -> Option<Around> {
        let scope: Scope = match step.footprint() {
            Footprint::Routes(all) => {
                all.iter().map(|&(vrf, dst)| KeyRange::of(vrf, dst)).collect()
            }
            Footprint::Everything if has_expect => Scope::everything(),
            Footprint::Everything => {
                self.engine.apply(step);
                return None;
            }
        };
        let before = self.engine.audit_within(&scope);
        self.engine.apply(step);
        let after = self.engine.audit_within(&scope);
        let has_same_causes = before.too_complex.is_empty()
            && after.too_complex.is_empty()
            && before.faults.iter().map(id_of).eq(after.faults.iter().map(id_of));
        Some(Around { before: before.faults, after: after.faults, has_same_causes })
    }

    /// Gives a step's own `expect` to the open faults that it has added to.
    fn note_meant(&mut self, register: &mut Register, occasion: &Occasion, around: &Around) {
        let shown = headers_of(occasion.judgement, occasion.network);
        let shown = shown.iter().filter_map(|it| self.engine.faults_of(it)).flatten();
        let shown: BTreeSet<Name> = shown.map(|it| id_of(&it)).collect();
        let earlier = BTreeMap::from_iter(around.before.iter().map(|it| (&it.cause, it)));
        let extent = |it: &Fault| (it.witness.addresses.clone(), it.prefixes);
        for after in &around.after {
            let (id, before) = (id_of(after), earlier.get(&after.cause).copied());
            let has_grown = shown.contains(&id) || before.map(extent) != Some(extent(after));
            if let Some(record) = register.open.get_mut(&id).filter(|_| has_grown) {
                record.note_meant(occasion, before, after);
            }
        }
    }
}

/// The faults in what a step touches.
struct Around {
    before: Vec<Fault>,
    after: Vec<Fault>,
    has_same_causes: bool,
}
