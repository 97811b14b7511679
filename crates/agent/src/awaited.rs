//! What a controller has recorded, and the switch doesn't show yet.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hopcheck_model::{Match, Name, Op, Prefix, Tables, VrfId};

use crate::inheritance::Earlier;
use crate::names::{View, stands_for};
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
    pub undone: Undone,
}

impl Awaited {
    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.ops.iter().map(|it| &it.0)
    }

    /// The routes for which a step is awaited, or which stand at an undone step that names no group.
    pub fn unfinished_routes(&self, actual: &Tables) -> BTreeSet<(VrfId, Prefix)> {
        let is_taken = |op: &&Op| {
            matches!(op, Op::SetRoute { vrf, dst, action }
                if actual.routes.get(&(*vrf, *dst)) == Some(action))
        };
        self.ops().chain(self.undone.ops().filter(is_taken)).filter_map(Op::route).collect()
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

    /// An earlier agent has reported this, so it didn't take it for an installation.
    pub fn handle_reported(&mut self, ops: &[Op], ports: &[Name]) {
        if !self.ops.is_empty() {
            let keys = HashSet::<_>::from_iter(ops.iter().map(Op::written));
            let ended = self.ops.extract_if(.., |it| keys.contains(&it.0.written())).collect();
            self.keep_as_undone(ended);
        }
        self.undone.handle_reported(ops, ports);
    }

    /// The switch has been read for the first time. That is no write: a key stands at the last step that
    /// it shows, or before them all. Only a route that is neither has been written meanwhile.
    pub fn handle_first_reading(&mut self, switch: View, earlier: Option<&Earlier>) {
        let has_moved =
            |op: &Op| earlier.and_then(|it| it.stood(op)).is_some_and(|it| !switch.shows(&it));
        let mut ended =
            self.end_up_to_each(|op| !matches!(op, Op::SetGroup { .. }) && switch.shows(op));
        let reached = HashSet::<_>::from_iter(ended.iter().filter_map(|it| it.0.route()));
        self.ops
            .retain(|(op, _)| op.route().is_none_or(|it| reached.contains(&it) || !has_moved(op)));
        // A key that has moved has surely passed the steps up to the first that it shows.
        let mut passed = HashSet::new();
        ended.retain(|(op, _)| {
            let may_follow = !has_moved(op) || passed.contains(&self.key_of(op));
            passed.extend(switch.shows(op).then(|| self.key_of(op)));
            may_follow
        });
        self.put_back_before_later_steps(&mut ended);
        self.keep_as_undone(ended);
    }

    pub fn handle_unreported(&mut self, ops: &[Op]) {
        for op in ops {
            self.unreported.insert(self.key_of(op), self.hasher.hash_one(op));
        }
    }

    /// Takes what is awaited out of a report that would bring the record to the switch's tables. So too an
    /// undone step that the switch has taken, while the record is further on in the plan for its packets:
    /// the two together are no state of the switch's. A port whose loss strands a route was never drained, so that is reported.
    pub fn spare(&self, report: &mut Vec<Op>, switch: View) {
        let packets = |ops: &[Op]| {
            let all = Vec::from_iter(switch.packets_of(ops).into_iter().map(|it| it.0));
            if all.is_empty() { vec![Match::ANY] } else { all }
        };
        let is_overtaken = |(steps, since): &(&[Op], Instant)| {
            let mut later = self.ops.iter().filter(|it| it.1 >= *since && !it.0.is_of_a_premise());
            if let Op::SetPort { port, up: false } = &steps[0] {
                return later.any(|it| switch.may_lead_to(&it.0, port)) && !switch.strands(port);
            }
            let own = packets(steps);
            let mut later = later.flat_map(|it| packets(std::slice::from_ref(&it.0)));
            later.any(|it| own.iter().any(|own| own.overlaps(&it)))
        };
        let overtaken = Vec::from_iter(self.undone.begun().filter(is_overtaken).map(|it| &it.0[0]));
        for step in &overtaken {
            let Op::SetPort { port, .. } = step else { continue };
            report.retain(
                |op| !matches!(op, Op::SetGroup { id, .. } if switch.names.has_dropped(id, port)),
            );
        }
        let keys = HashSet::<_>::from_iter(self.ops().chain(overtaken).map(Op::written));
        report.retain(|op| !keys.contains(&op.written()));
    }

    /// All that the switch has done is in reports again.
    pub fn handle_caught_up(&mut self) {
        self.unreported = HashMap::new();
        // Nobody installs a premise. It stays with the rules that came with it, and then the router's own is back.
        let rules = self.ops.iter().filter(|it| !it.0.is_of_a_premise());
        let times = HashSet::<_>::from_iter(rules.map(|it| it.1));
        self.ops.retain(|it| times.contains(&it.1));
    }

    pub fn handle_recorded(&mut self, ops: Vec<Op>, now: Instant) {
        // The switch may still go through undone steps on its way to these.
        let keys = HashSet::<_>::from_iter(ops.iter().map(Op::written));
        let mut all = self.undone.take(|it| keys.contains(&it.written()));
        all.extend(ops);
        let ops = all;
        // By key, how many of these the switch has passed at least.
        let mut passed = HashMap::<u64, usize>::new();
        for (op, count) in ops.iter().zip(1..) {
            if self.unreported.get(&self.key_of(op)) == Some(&self.hasher.hash_one(op)) {
                passed.entry(self.key_of(op)).or_insert(count);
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
    pub fn confirm(&mut self, unlike: &[Op], named: &Tables, switch: View) {
        if self.ops.is_empty() {
            return;
        }
        self.end_filter_steps_taken(switch);
        let keys = HashSet::<_>::from_iter(unlike.iter().map(Op::written));
        let is_reached = |(op, _): &mut (Op, _)| match &*op {
            Op::SetGroup { id, .. } => !switch.names.is_behind(id, switch.actual),
            op => !keys.contains(&op.written()),
        };
        let mut ended = Vec::from_iter(self.ops.extract_if(.., is_reached));
        let is_shown = |op: &Op| match op {
            Op::SetFilter(it) => named
                .filters
                .get(&it.id)
                .is_some_and(|own| stands_for(own, it, switch.ports) || switch.has_pieces_of(it)),
            _ => false,
        };
        let mut shown = self.end_up_to_each(is_shown);
        self.put_back_before_later_steps(&mut shown);
        ended.extend(shown);
        self.keep_as_undone(ended);
    }

    /// The switch writes a filter under an id of its own, so only its tables tell that it has taken the
    /// next step. A filter's last step is left to be confirmed.
    fn end_filter_steps_taken(&mut self, switch: View) {
        let last = HashMap::<_, _>::from_iter(self.ops().map(|it| self.key_of(it)).zip(0..));
        let (hasher, mut places, mut stopped) = (&self.hasher, 0.., HashSet::new());
        self.ops.retain(|(op, _)| {
            let key = hasher.hash_one(op.written());
            let is_taken = places.next() != Some(last[&key])
                && matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. })
                && !stopped.contains(&key)
                && switch.shows(op);
            stopped.extend((!is_taken).then_some(key));
            !is_taken
        });
    }

    /// Steps that only seem to be passed stay in their place while a later one is awaited, and for as long.
    /// They aren't undone, since they don't end where the record does.
    fn put_back_before_later_steps(&mut self, ended: &mut Vec<(Op, Instant)>) {
        let next = self.ops.iter().rev().map(|(op, since)| (self.key_of(op), *since));
        let next = HashMap::<_, _>::from_iter(next);
        let before = ended.extract_if(.., |it| next.contains_key(&self.key_of(&it.0)));
        let before = Vec::from_iter(before.map(|(op, _)| (next[&self.key_of(&op)], op)));
        self.ops.splice(0..0, before.into_iter().map(|(since, op)| (op, since)));
    }

    /// Returns what has ended, in its order.
    fn end_up_to_each(&mut self, is_shown: impl Fn(&Op) -> bool) -> Vec<(Op, Instant)> {
        let (mut keys, hasher) = (HashSet::new(), &self.hasher);
        self.ops.reverse();
        let mut ended = Vec::from_iter(self.ops.extract_if(.., |(op, _)| {
            let key = hasher.hash_one(op.written());
            keys.extend(is_shown(op).then_some(key));
            keys.contains(&key)
        }));
        self.ops.reverse();
        ended.reverse();
        ended
    }

    fn keep_as_undone(&mut self, mut ended: Vec<(Op, Instant)>) {
        ended.sort_by_cached_key(|it| self.key_of(&it.0));
        for steps in ended.chunk_by(|a, b| a.0.written() == b.0.written()) {
            self.undone
                .add(steps.iter().map(|it| it.0.clone()).collect(), steps[steps.len() - 1].1);
        }
    }

    /// Gives up on what has been awaited for this long. Says whether there was any that could have shown.
    pub fn give_up(
        &mut self,
        (patience, now): (Duration, Instant),
        is_idle: impl Fn(&Name) -> bool,
    ) -> bool {
        self.undone.give_up(patience, now);
        let overdue = self.ops.extract_if(.., |(_, since)| now - *since >= patience);
        let log = |(op, _): &(Op, _)| {
            tracing::error!(key = ?op.written(), "a recorded change never showed up on the switch");
        };
        let could_show = |(op, _): &(Op, _)| match op {
            Op::SetFilter(it) => !is_idle(&it.id),
            op => !op.is_of_a_premise(),
        };
        overdue.filter(could_show).inspect(log).count() > 0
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
