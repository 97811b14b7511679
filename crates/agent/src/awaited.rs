//! What a controller has recorded, and the switch doesn't show yet.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hopcheck_model::{Action, Filter, Name, Op, Tables};

#[derive(Default)]
pub struct Awaited {
    /// Each with the time since which it is known.
    ops: Vec<(Op, Instant)>,
    /// Digests of the keys that the switch has written, in changes that were refused or never sent.
    /// Its own write is reported, whatever a controller has recorded.
    unreported: HashSet<u64>,
    hasher: RandomState,
}

impl Awaited {
    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.ops.iter().map(|it| &it.0)
    }

    /// The switch has done this.
    pub fn handle_written(&mut self, ops: &[Op]) {
        self.keep(ops, false);
    }

    pub fn handle_unreported(&mut self, ops: &[Op]) {
        self.unreported.extend(ops.iter().map(|op| self.hasher.hash_one(op.written())));
    }

    /// Takes what is awaited out of a report that would bring the record to the switch's tables.
    pub fn spare(&self, report: &mut Vec<Op>) {
        let keys = HashSet::<_>::from_iter(self.ops.iter().map(|it| it.0.written()));
        report.retain(|op| !keys.contains(&op.written()));
    }

    /// All that the switch has done is in reports again.
    pub fn handle_caught_up(&mut self) {
        self.unreported = HashSet::new();
    }

    pub fn handle_recorded(&mut self, ops: Vec<Op>, now: Instant) {
        self.keep(&ops, false);
        let is_written = |op: &Op| self.unreported.contains(&self.hasher.hash_one(op.written()));
        self.ops.extend(ops.into_iter().filter(|op| !is_written(op)).map(|op| (op, now)));
    }

    /// Forgets what the switch shows. `unlike` leads from the record to `actual`.
    ///
    /// The agent has ids of its own for filters, and none for groups. So those are known by their
    /// content, and then give way to what the agent reports.
    pub fn confirm(&mut self, unlike: &[Op], actual: &Tables, ports: &[Name]) {
        self.keep(unlike, true);
        self.ops.retain(|(op, _)| match op {
            Op::SetFilter(filter) => {
                !actual.filters.values().any(|it| stands_for(it, filter, ports))
            }
            _ => true,
        });
        let group = |op: &Op| match op {
            Op::SetRoute { action: Action::Group(id), .. } => Some(id.clone()),
            _ => None,
        };
        let needed = HashSet::<_>::from_iter(self.ops().filter_map(group));
        self.ops.retain(|(op, _)| match op {
            Op::SetGroup { id, ports } if !needed.contains(id) => {
                !actual.routes.values().any(|it| matches!(it, Action::Ports(own) if own == ports))
            }
            _ => true,
        });
    }

    /// Gives up on what has been awaited for this long. Says whether there was any.
    pub fn give_up(&mut self, patience: Duration, now: Instant) -> bool {
        let overdue = self.ops.extract_if(.., |(_, since)| now - *since >= patience);
        let log = |(op, _): &(Op, _)| {
            tracing::error!(key = ?op.written(), "a recorded change never showed up on the switch");
        };
        overdue.inspect(log).count() > 0
    }

    /// Keeps those whose keys are among these operations', or those whose keys aren't.
    fn keep(&mut self, ops: &[Op], is_among: bool) {
        if !self.ops.is_empty() {
            let keys = HashSet::<_>::from_iter(ops.iter().map(Op::written));
            self.ops.retain(|it| keys.contains(&it.0.written()) == is_among);
        }
    }
}

/// The agent names the VRF, and may list the ports, where a controller leaves them out.
fn stands_for(own: &Filter, recorded: &Filter, ports: &[Name]) -> bool {
    let mut matching = own.matching;
    matching.vrf = recorded.matching.vrf.and(matching.vrf.or(recorded.matching.vrf));
    let has = |it: &Filter, port: &Name| it.ports.as_ref().is_none_or(|all| all.contains(port));
    (matching, &own.action) == (recorded.matching, &recorded.action)
        && ports.iter().all(|port| has(own, port) == has(recorded, port))
}
