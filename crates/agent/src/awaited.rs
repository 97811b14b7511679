//! What a controller has recorded, and the switch doesn't show yet.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hopcheck_model::{Name, Op, Tables};

use crate::names::stands_for;

#[derive(Default)]
pub struct Awaited {
    /// In the order of the record, each with the time since which it is known. A key may have several,
    /// which the switch is to go through in turn.
    ops: Vec<(Op, Instant)>,
    /// By a digest of its key, that of the switch's last write in a change that was refused or never
    /// sent. Unless it installs a recorded one, it is reported, whatever a controller has recorded.
    unreported: HashMap<u64, u64>,
    hasher: RandomState,
}

impl Awaited {
    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.ops.iter().map(|it| &it.0)
    }

    /// The switch has done this. Returns what was its own doing, and not awaited.
    pub fn handle_written(&mut self, mut ops: Vec<Op>) -> Vec<Op> {
        let keys = HashSet::<_>::from_iter(self.ops().map(|it| self.key_of(it)));
        ops.retain(|op| {
            if keys.is_empty() || !keys.contains(&self.key_of(op)) {
                return true;
            }
            let installed = self.ops().position(|it| it == op);
            self.end(self.key_of(op), installed);
            installed.is_none()
        });
        ops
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
        // Steps that end where the switch stands may all be yet to come.
        let (mut seen, hasher) = (HashSet::new(), &self.hasher);
        let routes = self.ops().filter(|it| it.route().is_some()).map(|it| self.key_of(it));
        let repeated = HashSet::<_>::from_iter(routes.filter(|&it| !seen.insert(it)));
        self.ops.retain(|(op, _)| match op {
            Op::SetGroup { id, .. } => is_behind(id),
            _ => keys.contains(&op.written()) || repeated.contains(&hasher.hash_one(op.written())),
        });
        let is_shown = |op: &Op| match op {
            Op::SetFilter(it) => {
                named.filters.get(&it.id).is_some_and(|own| stands_for(own, it, ports))
            }
            _ => false,
        };
        while let Some(place) = self.ops.iter().rposition(|it| is_shown(&it.0)) {
            self.end(self.key_of(&self.ops[place].0), Some(place));
        }
    }

    /// Gives up on what has been awaited for this long. Says whether the switch lacks any of that.
    pub fn give_up(&mut self, unlike: &[Op], patience: Duration, now: Instant) -> bool {
        let overdue =
            Vec::from_iter(self.ops.extract_if(.., |(_, since)| now - *since >= patience));
        let keys = HashSet::<_>::from_iter(
            unlike.iter().take_while(|_| !overdue.is_empty()).map(Op::written),
        );
        let is_lacking = |(op, _): &&(Op, _)| op.route().is_none() || keys.contains(&op.written());
        let log = |(op, _): &&(Op, _)| {
            tracing::error!(key = ?op.written(), "a recorded change never showed up on the switch");
        };
        overdue.iter().filter(is_lacking).inspect(log).count() > 0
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
