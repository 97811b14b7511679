//! Leaves a change by hand `unknown` on a switch that an earlier release imported.

use hopcheck_engine::Audit;
use hopcheck_model::{EarlierImports, Judgement, Op, Reason, Step, SwitchId};

use super::Checker;

pub struct BesideEarlierImports {
    checker: &'static mut dyn Checker,
    imports: EarlierImports,
}

impl BesideEarlierImports {
    pub fn new(checker: &'static mut dyn Checker) -> Self {
        Self { checker, imports: EarlierImports::default() }
    }

    fn learn(&mut self, step: &Step) {
        step.ops().for_each(|(switch, op)| self.imports.learn(switch, op));
    }
}

impl Checker for BesideEarlierImports {
    fn load(&mut self, switch: SwitchId, ops: &[Op]) {
        ops.iter().for_each(|op| self.imports.learn(switch, op));
        self.checker.load(switch, ops);
    }

    fn finish_load(&mut self) {
        self.checker.finish_load();
    }

    fn apply(&mut self, step: &Step) {
        self.learn(step);
        self.checker.apply(step);
    }

    fn judge(&mut self, step: &Step) -> Judgement {
        // A timed change is a switch's own report.
        let mut by_hand = step.changes.iter().filter(|it| it.time_us.is_none());
        let detail = by_hand.find_map(|it| self.imports.doubt(it)).map(String::from);
        self.learn(step);
        let judgement = self.checker.judge(step);
        if detail.is_none() {
            return judgement;
        }
        let suspected = [judgement.violations, judgement.suspected].concat();
        Judgement { suspected, doubt: Some(Reason::Unmodelled), detail, ..Judgement::default() }
    }

    fn audit(&mut self) -> Audit {
        self.checker.audit()
    }

    fn audit_intents(&mut self) -> Audit {
        self.checker.audit_intents()
    }

    fn unmodelled_switches(&self) -> usize {
        self.checker.unmodelled_switches()
    }
}
