//! The step that takes another back.

use hopcheck_model::{Change, Edit, Network, Op, Seq, Step, SwitchId, Written};

use super::{Dest, Plane};

impl Plane {
    /// Restores whatever the step writes, as far as this shard holds it.
    pub fn inverse(&self, step: &Step) -> Step {
        // Each operation is undone to the present state, so their order doesn't matter.
        let changes = step.changes.iter().map(|change| {
            let ops = change.ops.iter().flat_map(|op| self.restoring(change.switch, op));
            Change::new(change.switch, Seq(0), ops.collect())
        });
        Step {
            changes: changes.collect(),
            edits: inverse_edits(self.network(), &step.edits),
            intents: step.intents.as_ref().map(|_| self.intents.declared.clone()),
            ..Step::default()
        }
    }

    pub fn restoring(&self, switch: SwitchId, op: &Op) -> Vec<Op> {
        if let Some(Written::Filter(id)) = op.written()
            && let Some(piece) = self.outdated.foreign_piece(switch, id)
        {
            return vec![Op::SetFilter(piece.clone())];
        }
        match op {
            Op::SetUnmodelled(new) => vec![self.unmodelled.restoring(switch, &new.id)],
            Op::DeleteUnmodelled { id } => vec![self.unmodelled.restoring(switch, id)],
            Op::SetLocal(new) => vec![self.local.restoring(switch, &new.id)],
            Op::DeleteLocal { id } => vec![self.local.restoring(switch, id)],
            Op::SetOwned(new) => vec![self.intents.owned.declared.restoring(switch, &new.id)],
            Op::DeleteOwned { id } => vec![self.intents.owned.declared.restoring(switch, id)],
            Op::SetPremise(new) => vec![self.outdated.premises(switch).restoring(&new.id)],
            Op::DeletePremise { id } => vec![self.outdated.premises(switch).restoring(id)],
            Op::SetInterfaces(_) => vec![Op::SetInterfaces(self.outdated.interfaces(switch))],
            &Op::SetRoute { vrf, dst, .. } | &Op::DeleteRoute { vrf, dst } => {
                let action = self.known_route(switch, Dest { vrf, prefix: dst });
                vec![action.map_or(Op::DeleteRoute { vrf, dst }, |action| Op::SetRoute {
                    vrf,
                    dst,
                    action,
                })]
            }
            Op::SetPort { port, .. } => {
                let mut ops = self.tables.restoring(switch, op);
                ops.extend(self.outdated.premises(switch).unshut(port));
                ops
            }
            Op::Clear => {
                let rules = self.unmodelled.declared(switch).cloned().map(Op::SetUnmodelled);
                let premises = self.outdated.premises(switch).by_id().values().cloned();
                let foreign = self.foreign_routes(switch).map(|(Dest { vrf, prefix: dst }, it)| {
                    Op::SetRoute { vrf, dst, action: it.clone() }
                });
                let pieces = self.outdated.foreign_pieces(switch).cloned().map(Op::SetFilter);
                let own = self.tables.restoring(switch, op).into_iter().chain(pieces);
                rules.chain(premises.map(Op::SetPremise)).chain(own).chain(foreign).collect()
            }
            _ => self.tables.restoring(switch, op),
        }
    }
}

fn inverse_edits(network: &Network, edits: &[Edit]) -> Vec<Edit> {
    if edits.is_empty() {
        return Vec::new();
    }
    let mut network = network.clone();
    let undone = edits.iter().map(|edit| {
        let inverse = network.inverse(edit);
        network.apply(edit).expect("a step's edits are checked before it gets a position");
        inverse
    });
    undone.collect::<Vec<_>>().into_iter().rev().flatten().collect()
}
