//! Gives each cause in small tables the history that an audit after every step would.

use hopcheck_cluster::reads;
use hopcheck_engine::{Audit, Engine};
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Footprint, KeyRange, Moment, Position, Scope};

use crate::moments::moment_of;
use crate::probes::causes_behind;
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
            let has_same_causes = self.apply(&placed);
            let network = self.engine.network().clone();
            let occasion = Occasion { judgement: &judgement, given, network: &network };
            if !has_same_causes {
                let Audit { faults, too_complex } = self.engine.audit();
                // What the last audit couldn't see may have begun or ended before this step.
                let is_sure = too_complex.is_empty() && register.too_complex.is_empty();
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

    /// Says whether the step is known to open and clear nothing, by auditing what it touches on both
    /// sides of it, if that is little.
    fn apply(&mut self, Placed { step, .. }: &Placed) -> bool {
        let Footprint::Routes(routes) = step.footprint() else {
            self.engine.apply(step);
            return false;
        };
        let scope: Scope = routes.iter().map(|&(vrf, dst)| KeyRange::of(vrf, dst)).collect();
        let before = self.engine.audit_within(&scope);
        self.engine.apply(step);
        let after = self.engine.audit_within(&scope);
        before.too_complex.is_empty()
            && after.too_complex.is_empty()
            && before.faults.iter().map(id_of).eq(after.faults.iter().map(id_of))
    }
}
