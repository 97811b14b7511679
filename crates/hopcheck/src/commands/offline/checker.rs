//! One interface to the engine and to the from-scratch checker.

use hopcheck_engine::{Audit, Blind, Engine};
use hopcheck_model::{Judgement, Network, Op, Scope, Step, SwitchId};
use hopcheck_oracle::{Limits, Oracle};
use std::sync::{Arc, Once};

#[derive(clap::Args)]
pub struct Method {
    /// Use the slow from-scratch checker instead of the engine, for a second opinion
    #[arg(long)]
    pub from_scratch: bool,
}

impl Method {
    /// An empty checker. It is never freed: at full size that takes seconds, just before the exit.
    pub fn checker(&self, network: &Arc<Network>) -> &'static mut dyn Checker {
        if self.from_scratch {
            let limits = Limits::for_switches(network.switch_slots());
            return Box::leak(Box::new(Oracle::new(network.clone()).with_limits(limits)));
        }
        Box::leak(Box::new(Engine::new(network.clone(), Scope::everything())))
    }
}

/// Holds the tables of a whole network, and judges steps on them.
pub trait Checker {
    fn load(&mut self, switch: SwitchId, ops: &[Op]);
    fn finish_load(&mut self);
    fn apply(&mut self, step: &Step);
    /// Applies the step too.
    fn judge(&mut self, step: &Step) -> Judgement;
    fn audit(&mut self) -> Audit;
    fn unmodelled_switches(&self) -> usize;

    /// As [`Engine::doubt_by_hand`], and adds the step to the earlier ones if it counts. The from-scratch checker allows for nothing unmodelled.
    fn doubt_by_hand(&mut self, _: &Step, _earlier: &mut Vec<Step>) -> Judgement {
        Judgement::default()
    }

    /// The part of an audit that is about intents.
    fn audit_intents(&mut self) -> Audit {
        let mut audit = self.audit();
        audit.faults.retain(|fault| fault.witness.intent.is_some());
        audit
    }
}

impl Checker for Engine {
    fn load(&mut self, switch: SwitchId, ops: &[Op]) {
        Engine::load(self, switch, ops);
    }

    fn finish_load(&mut self) {
        Engine::finish_load(self);
    }

    fn apply(&mut self, step: &Step) {
        Engine::apply(self, step);
    }

    fn judge(&mut self, step: &Step) -> Judgement {
        Engine::judge(self, step)
    }

    fn doubt_by_hand(&mut self, step: &Step, earlier: &mut Vec<Step>) -> Judgement {
        let doubt = Engine::doubt_by_hand(self, step, &*earlier, &Blind::default());
        earlier.extend(self.writes_static_multipath(step).then(|| step.clone()));
        doubt.unwrap_or_default().0
    }

    fn audit(&mut self) -> Audit {
        Engine::audit(self)
    }

    fn unmodelled_switches(&self) -> usize {
        Engine::unmodelled_switches(self)
    }

    fn audit_intents(&mut self) -> Audit {
        Engine::audit_intents(self)
    }
}

impl Checker for Oracle {
    fn load(&mut self, switch: SwitchId, ops: &[Op]) {
        Oracle::load(self, switch, ops);
    }

    fn finish_load(&mut self) {}

    fn apply(&mut self, step: &Step) {
        Oracle::apply(self, step);
    }

    fn judge(&mut self, step: &Step) -> Judgement {
        let judgement = Oracle::judge(self, step);
        if judgement.doubt.is_some() {
            explain_limit();
        }
        judgement
    }

    fn audit(&mut self) -> Audit {
        let (faults, unfinished) = self.audit_as_far_as_possible();
        if !unfinished.is_empty() {
            explain_limit();
        }
        let named = |(vrf, prefix)| format!("{prefix} in {}", self.network().vrf_name(vrf));
        Audit { faults, too_complex: unfinished.into_iter().map(named).collect() }
    }

    fn unmodelled_switches(&self) -> usize {
        Oracle::unmodelled_switches(self)
    }
}

fn explain_limit() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        eprintln!(
            "unknown: the from-scratch checker has reached its limit on work or memory; \
             the engine may still decide this, without --from-scratch"
        );
    });
}
