//! What an agent takes over from the record at its start, since it keeps nothing on disk.

use hopcheck_model::{Action, Change, Op, Tables};

#[derive(Default)]
pub struct Inheritance {
    /// The record's filters, groups and local prefixes, and at least the routes by those.
    pub tables: Tables,
    /// The changes that may be yet to be installed.
    pub latest: Vec<Change>,
    /// The tables before those, with at least the routes that a controller has written since.
    pub earlier: Option<Tables>,
}

/// The agent's own reports are the timed ones.
pub fn gated_ops(changes: &[Change]) -> impl Iterator<Item = &Op> {
    changes.iter().filter(|it| it.time_us.is_none()).flat_map(|it| &it.ops)
}

impl Inheritance {
    /// The groups, and the routes by them.
    pub fn groups(&self) -> impl Iterator<Item = Op> {
        self.tables.to_ops().into_iter().filter(|op| {
            matches!(op, Op::SetGroup { .. } | Op::SetRoute { action: Action::Group(_), .. })
        })
    }
}

/// Follows the latest changes, to tell what the switch last reported.
pub struct Earlier {
    recorded: Tables,
    /// Without the latest gated changes.
    reported: Tables,
}

impl Earlier {
    /// From the tables before the switch's latest changes.
    pub fn new(tables: Tables) -> Earlier {
        Earlier { recorded: tables.clone(), reported: tables }
    }

    /// Takes one of those. Returns what it altered, if it is an agent's resync.
    pub fn handle_change(&mut self, change: &Change) -> Option<Vec<Op>> {
        let is_reported = change.time_us.is_some();
        let before = (is_reported && change.resync).then(|| self.recorded.clone());
        change.ops.iter().for_each(|op| self.recorded.apply(op));
        let altered = before.map(|it| it.ops_to_reach(&self.recorded));
        if is_reported {
            altered.as_ref().unwrap_or(&change.ops).iter().for_each(|op| self.reported.apply(op));
        }
        altered
    }

    /// What the switch has for this step's route or port, if it has done nothing since its last report.
    pub fn stood(&self, step: &Op) -> Option<Op> {
        if let Op::SetPort { port, .. } = step {
            return Some(Op::SetPort {
                port: port.clone(),
                up: !self.reported.down.contains(port),
            });
        }
        let (vrf, dst) = step.route()?;
        Some(match self.reported.routes.get(&(vrf, dst)).cloned() {
            Some(action) => Op::SetRoute { vrf, dst, action },
            None => Op::DeleteRoute { vrf, dst },
        })
    }
}
