//! The step that takes another back.

use hopcheck_model::{Action, Change, Edit, Name, Network, Op, Seq, Step, SwitchId, Tables};

use super::{Dest, Filters, Plane};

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
        let empty = Tables::default();
        let tables = self.tables.get(switch.index()).unwrap_or(&empty);
        let filters = self.filters.get(switch.index());
        let set_route = |dest: Dest, action: &Action| Op::SetRoute {
            vrf: dest.vrf,
            dst: dest.prefix,
            action: action.clone(),
        };
        let filter = |id: &Name| {
            filters
                .and_then(|filters| filters.get(id))
                .or_else(|| self.outdated.foreign_piece(switch, id))
                .cloned()
                .map_or(Op::DeleteFilter { id: id.clone() }, Op::SetFilter)
        };
        let unmodelled = |id: &Name| {
            tables
                .unmodelled
                .get(id)
                .cloned()
                .map_or(Op::DeleteUnmodelled { id: id.clone() }, Op::SetUnmodelled)
        };
        vec![match op {
            &Op::SetRoute { vrf, dst, .. } | &Op::DeleteRoute { vrf, dst } => {
                let dest = Dest { vrf, prefix: dst };
                let action = self.known_route(switch, dest);
                action.map_or(Op::DeleteRoute { vrf, dst }, |action| set_route(dest, action))
            }
            Op::SetGroup { id, .. } | Op::DeleteGroup { id } => match tables.groups.get(id) {
                Some(ports) => Op::SetGroup { id: id.clone(), ports: ports.clone() },
                None => Op::DeleteGroup { id: id.clone() },
            },
            Op::SetFilter(new) => filter(&new.id),
            Op::DeleteFilter { id } => filter(id),
            Op::SetUnmodelled(new) => unmodelled(&new.id),
            Op::DeleteUnmodelled { id } => unmodelled(id),
            Op::SetLocal(new) => self.local.restoring(switch, &new.id),
            Op::DeleteLocal { id } => self.local.restoring(switch, id),
            Op::SetPremise(new) => tables.premises.restoring(&new.id),
            Op::DeletePremise { id } => tables.premises.restoring(id),
            Op::SetInterfaces(_) => Op::SetInterfaces(tables.interfaces.clone()),
            Op::SetPort { port, .. } => {
                Op::SetPort { port: port.clone(), up: !tables.down.contains(port) }
            }
            Op::Clear => {
                let held = self.routes.of_switch(switch).map(|it| (it.0, self.actions.get(it.1)));
                let routes =
                    held.chain(self.foreign_routes(switch)).map(|it| set_route(it.0, it.1));
                let filters = filters.into_iter().flat_map(Filters::iter);
                let filters =
                    filters.chain(self.outdated.foreign_pieces(switch)).cloned().map(Op::SetFilter);
                return tables.to_ops().into_iter().chain(filters).chain(routes).collect();
            }
        }]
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
