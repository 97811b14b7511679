//! A ledger's tables as they would be after one more step.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use hopcheck_ledger::{Error, Ledger, Rules};
use hopcheck_model::{Network, Op, Position, Scope, Step, SwitchId, Tables, Written};

pub struct Proposed<'a> {
    ledger: &'a Ledger,
    position: Position,
    step: &'a Step,
    /// `None` stands for a `clear`.
    written: HashSet<(SwitchId, Option<Written<'a>>)>,
    implied: Vec<(SwitchId, Op)>,
}

impl<'a> Proposed<'a> {
    /// The step may be empty. Its edits must have been checked against the network at the position.
    pub fn new(ledger: &'a Ledger, position: Position, step: &'a Step) -> Self {
        let written = step.ops().map(|(switch, op)| (switch, op.written())).collect();
        let implied = step.ops().filter_map(|(switch, op)| Some((switch, op.implied()?))).collect();
        Self { ledger, position, step, written, implied }
    }

    pub fn network(&self) -> Result<Arc<Network>, Error> {
        let mut network = self.ledger.tables(&Scope::default(), self.position)?.setup.network;
        for edit in &self.step.edits {
            Arc::make_mut(&mut network).apply(edit).expect("the edits were checked");
        }
        Ok(network)
    }

    /// The routes that touch a scope, and all other rules, in no particular order.
    pub fn tables(
        &self,
        scope: &Scope,
    ) -> Result<impl Iterator<Item = Result<Rules, Error>> + use<'_, 'a>, Error> {
        let kept = self.ledger.tables(scope, self.position)?.map(|rules| {
            if self.written.is_empty() {
                return rules;
            }
            let mut kept = Rules::default();
            rules?
                .iter()
                .filter(|it| self.keeps(it.0, &it.1))
                .for_each(|it| kept.push(it.0, &it.1));
            Ok(kept)
        });
        let (mut own, mut added) = (BTreeMap::<SwitchId, Tables>::new(), Rules::default());
        let is_within = |op: &Op| op.route().is_none_or(|(vrf, dst)| scope.touches(vrf, dst));
        for (switch, op) in self.step.ops().filter(|it| is_within(it.1)) {
            own.entry(switch).or_default().apply(op);
        }
        for (switch, tables) in own {
            tables.to_ops().iter().for_each(|op| added.push(switch, op));
        }
        Ok(kept.chain([Ok(added)]))
    }

    fn keeps(&self, switch: SwitchId, op: &Op) -> bool {
        let outlasts_a_clear = op.written().is_some_and(Written::outlasts_a_clear);
        let is_implied = |it: &(_, Op)| it.0 == switch && it.1.written() == op.written();
        let is_written = self.written.contains(&(switch, op.written()))
            || op.writes_an_implied_key() && self.implied.iter().any(is_implied);
        !is_written && (outlasts_a_clear || !self.written.contains(&(switch, None)))
    }
}
