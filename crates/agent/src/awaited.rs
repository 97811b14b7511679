//! What a controller has recorded, and the switch doesn't show yet.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hopcheck_model::{Name, Op, Tables};

use crate::inheritance::Standing;
use crate::names::stands_for;
use crate::undone::Undone;

#[derive(Default)]
pub struct Awaited {
    /// In the order of the record, each with the time since which it is known. A key may have several,
    /// which the switch is to go through in turn.
    ops: Vec<(Op, Instant)>,
    /// By a digest of its key, that of the switch's last write in a change that was refused or never
    /// sent. Unless it installs a recorded one, it is reported, whatever a controller has recorded.
    unreported: HashMap<u64, u64>,
    hasher: RandomState,
    /// No key has steps both here and in `ops`.
    pub undone: Undone,
}

impl Awaited {
    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.ops.iter().map(|it| &it.0)
    }

    /// The switch has done this. Returns what was its own doing, and not awaited.
    pub fn handle_written(&mut self, mut ops: Vec<Op>) -> Vec<Op> {
        let keys = HashSet::<_>::from_iter(self.ops().map(|it| self.key_of(it)));
        ops.retain(|op| {
            self.undone.handle_written(op);
            if keys.is_empty() || !keys.contains(&self.key_of(op)) {
                return true;
            }
            let installed = self.ops().position(|it| it == op);
            self.end(self.key_of(op), installed);
            installed.is_none()
        });
        ops
    }

    /// An agent has reported this, which has replaced all steps for its keys in the record.
    pub fn handle_reported(&mut self, ops: &[Op]) {
        let keys = HashSet::<_>::from_iter(ops.iter().map(Op::written));
        self.ops.retain(|it| !keys.contains(&it.0.written()));
    }

    /// The switch has been read for the first time. That is no write: a key stands at the last step that
    /// it shows, or `before` them all. A route that does neither was written while no agent ran.
    pub fn handle_first_reading(&mut self, actual: &Tables, before: &Standing) {
        let is_shown = |op: &Op| match op {
            Op::SetRoute { vrf, dst, action } => actual.routes.get(&(*vrf, *dst)) == Some(action),
            Op::DeleteRoute { vrf, dst } => !actual.routes.contains_key(&(*vrf, *dst)),
            Op::SetPort { port, up } => actual.down.contains(port) != *up,
            _ => false,
        };
        let shown =
            HashSet::<_>::from_iter(self.ops().filter(|it| is_shown(it)).filter_map(Op::route));
        let has_moved =
            |key| before.get(&key).is_some_and(|it| it.as_ref() != actual.routes.get(&key));
        self.ops
            .retain(|it| it.0.route().is_none_or(|key| shown.contains(&key) || !has_moved(key)));
        self.end_up_to_each(is_shown);
    }

    pub fn handle_unreported(&mut self, ops: &[Op]) {
        for op in ops {
            self.unreported.insert(self.key_of(op), self.hasher.hash_one(op));
        }
    }

    /// Takes what is awaited out of a report that would bring the record to the switch's tables.
    pub fn spare(&self, report: &mut Vec<Op>) {
        let keys = HashSet::<_>::from_iter(self.ops.iter().map(|it| it.0.written()));
        report.retain(|op| !keys.contains(&op.written()));
    }

    /// All that the switch has done is in reports again.
    pub fn handle_caught_up(&mut self) {
        self.unreported = HashMap::new();
    }

    pub fn handle_recorded(&mut self, ops: Vec<Op>, now: Instant) {
        ops.iter().for_each(|op| self.ops.append(&mut self.undone.take_before(op)));
        // By key, how many of these the switch has passed.
        let mut passed = HashMap::<u64, usize>::new();
        for (op, count) in ops.iter().zip(1..) {
            if self.unreported.get(&self.key_of(op)) == Some(&self.hasher.hash_one(op)) {
                passed.insert(self.key_of(op), count);
            }
        }
        passed.keys().for_each(|key| _ = self.unreported.remove(key));
        let hasher = &self.hasher;
        self.ops.retain(|it| !passed.contains_key(&hasher.hash_one(it.0.written())));
        for (op, count) in ops.into_iter().zip(1..) {
            let key = self.key_of(&op);
            if !self.unreported.contains_key(&key) && passed.get(&key).is_none_or(|&it| it < count)
            {
                self.ops.push((op, now));
            }
        }
    }

    /// Forgets what the switch shows. `unlike` leads from the record to its tables, which `named` has
    /// in the controller's names. A filter counts as shown whatever its priority there.
    pub fn confirm(
        &mut self,
        unlike: &[Op],
        named: &Tables,
        ports: &[Name],
        is_behind: impl Fn(&Name) -> bool,
    ) {
        if self.ops.is_empty() {
            return;
        }
        let keys = HashSet::<_>::from_iter(unlike.iter().map(Op::written));
        self.undone.extend(self.ops.extract_if(.., |(op, _)| match op {
            Op::SetGroup { id, .. } => !is_behind(id),
            _ => !keys.contains(&op.written()),
        }));
        let is_shown = |op: &Op| match op {
            Op::SetFilter(it) => {
                named.filters.get(&it.id).is_some_and(|own| stands_for(own, it, ports))
            }
            _ => false,
        };
        self.end_up_to_each(is_shown);
    }

    fn end_up_to_each(&mut self, is_shown: impl Fn(&Op) -> bool) {
        let (mut ended, hasher) = (HashSet::new(), &self.hasher);
        self.ops.reverse();
        self.ops.retain(|(op, _)| {
            let key = hasher.hash_one(op.written());
            ended.extend(is_shown(op).then_some(key));
            !ended.contains(&key)
        });
        self.ops.reverse();
    }

    /// Gives up on what has been awaited for this long. Says whether there was any.
    pub fn give_up(&mut self, patience: Duration, now: Instant) -> bool {
        let overdue = self.ops.extract_if(.., |(_, since)| now - *since >= patience);
        let log = |(op, _): &(Op, _)| {
            tracing::error!(key = ?op.written(), "a recorded change never showed up on the switch");
        };
        overdue.inspect(log).count() > 0
    }

    fn key_of(&self, op: &Op) -> u64 {
        self.hasher.hash_one(op.written())
    }

    /// Ends the wait for a key's operations up to the one at `last`, or for all of them.
    fn end(&mut self, key: u64, last: Option<usize>) {
        let (hasher, mut places) = (&self.hasher, 0..);
        self.ops.retain(|it| {
            last.is_some_and(|last| places.next() > Some(last))
                || hasher.hash_one(it.0.written()) != key
        });
    }
}
