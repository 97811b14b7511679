//! Leaves a change by hand `unknown` where the tables can't show what it does: on a switch that an
//! earlier release imported, or if its filter or opening does more than it says.

use std::sync::Arc;

use hopcheck_engine::Audit;
use hopcheck_model::{EarlierImports, Judgement, Network, Op, PortRoles, Reason, Step, SwitchId};

use super::Checker;

pub struct ByHand {
    checker: &'static mut dyn Checker,
    network: Arc<Network>,
    imports: EarlierImports,
    roles: PortRoles,
    earlier: Vec<Step>,
}

impl ByHand {
    pub fn new(checker: &'static mut dyn Checker, network: Arc<Network>) -> Self {
        let (imports, roles, earlier) = Default::default();
        Self { checker, network, imports, roles, earlier }
    }

    fn edit(&mut self, step: &Step) {
        for edit in &step.edits {
            Arc::make_mut(&mut self.network).apply(edit).expect("it was read against this network");
        }
    }

    fn learn<'a>(&mut self, ops: impl Iterator<Item = (SwitchId, &'a Op)>) {
        for (switch, op) in ops {
            self.imports.learn(switch, op);
            self.roles.learn(switch, op);
        }
    }
}

impl Checker for ByHand {
    fn load(&mut self, switch: SwitchId, ops: &[Op]) {
        self.learn(ops.iter().map(|op| (switch, op)));
        self.checker.load(switch, ops);
    }

    fn finish_load(&mut self) {
        self.checker.finish_load();
    }

    fn apply(&mut self, step: &Step) {
        self.edit(step);
        self.learn(step.ops());
        self.checker.apply(step);
    }

    fn judge(&mut self, step: &Step) -> Judgement {
        self.edit(step);
        // A timed change is a switch's own report.
        let mut by_hand = step.changes.iter().filter(|it| it.time_us.is_none());
        let detail = by_hand.find_map(|it| {
            let misjudged = || self.roles.misjudged_filter(it, &self.network).map(|it| it.1);
            self.imports.doubt(it).map(String::from).or_else(misjudged)
        });
        self.learn(step.ops());
        let doubt = self.checker.doubt_by_hand(step, &mut self.earlier);
        let mut judgement = self.checker.judge(step);
        judgement.merge(doubt);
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
