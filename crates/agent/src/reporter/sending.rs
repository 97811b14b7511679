//! Makes the reports that bring the record to the switch's tables.

use hopcheck_model::{Change, Meta, Name, Op, Tables, limits};

use super::Reporter;
use crate::doubts::Doubt;
use crate::names::View;
use crate::undone;

/// A change that is too large for a line is sent in pieces of so many bytes.
const PIECE_BYTES: usize = 8 << 20;
/// A change with no more operations than this isn't weighed.
const FEW_OPS: usize = 100;
const UNCHECKED_META: &str = r#"{"unchecked": "the agent didn't see every state of this switch"}"#;
const NEVER_INSTALLED: &str = r#"{"agent": "a recorded change never showed up on the switch"}"#;

impl Reporter {
    /// The rule stands for the whole time, so that no rewind judges others on tables that were gone.
    fn send_gap(&mut self, since_us: i64) {
        let time_us = self.time_us.replace(since_us - 1);
        self.send(vec![Doubt::Unseen.begin()], false);
        self.time_us = self.time_us.max(time_us);
        self.send(vec![Doubt::Unseen.end()], false);
    }

    pub(super) fn catch_up(&mut self, since_us: i64) {
        let has_merged = std::mem::take(&mut self.merged) > 1 && self.recorded.is_some();
        let unseen_us = self.unseen_us.take_if(|_| self.time_us.is_some());
        if let Some(since_us) = unseen_us.or(has_merged.then_some(since_us)) {
            self.send_gap(since_us);
        }
        self.awaited.handle_caught_up();
        self.update_names();
        let named = self.names.follow((&self.actual, &self.ports), self.awaited.ops());
        let switch = View { actual: &self.actual, names: &self.names, ports: &self.ports };
        let rules = match self.has_tables {
            true => self.awaited.undone.follow(switch),
            false => Tables::default(),
        };
        let end = |id: &Name| Op::DeleteLocal { id: id.clone() };
        let Some(recorded) = &self.recorded else {
            if self.time_us.is_none() {
                return;
            }
            // With no tables yet, a resync would take the recorded routes away.
            if !self.has_tables {
                let is_away = Doubt::Zebra.is_in(&self.actual);
                return self.send(
                    vec![if is_away { Doubt::Zebra.begin() } else { Doubt::Zebra.end() }],
                    false,
                );
            }
            // `clear` leaves port states alone, so those that were recorded as down are set too.
            let up = self.ports.iter().filter(|port| !self.actual.down.contains(*port));
            let up = up.map(|port| Op::SetPort { port: port.clone(), up: true });
            let awaited = self.awaited.ops().cloned();
            let ops = [Op::Clear].into_iter().chain(up).chain(named.to_ops()).chain(awaited);
            let ops = ops.chain(rules.to_ops()).chain(self.ended_local.iter().map(end));
            return self.send(ops.chain([self.claim.clone()]).collect(), true);
        };
        let mut ops = recorded.ops_to_reach(&named);
        ops.extend(Vec::from_iter(
            self.ending_local.keys().map(end).filter(|op| !ops.contains(op)),
        ));
        self.awaited.spare(&mut ops, switch);
        // The switch's own write gets a firm verdict, so no rule that is about gated steps goes with it.
        let standing = undone::rules_in(recorded);
        ops.retain(
            |op| !matches!(op, Op::DeleteUnmodelled { id } if standing.unmodelled.contains_key(id)),
        );
        let (ending, beginning) = (standing.ops_to_reach(&rules).into_iter())
            .partition(|op| matches!(op, Op::DeleteUnmodelled { .. }));
        let first = self.unsent.len();
        self.send_aside(ending);
        if !ops.is_empty() {
            self.send(ops, false);
        }
        self.send_aside(beginning);
        self.keep_together(first);
    }

    /// Lets no gated change come between a write and the rules around it, which are unsent from this
    /// place on. They get one time, and the first goes last, so the cluster holds the others until it has all.
    fn keep_together(&mut self, first: usize) {
        let ids = &mut self.unsent.make_contiguous()[first..];
        let is_piece = |id| self.under_way[id].ops.contains(&Doubt::Pieces.end());
        // Pieces are too large to be held.
        if ids.len() > 1 && !ids.iter().any(is_piece) {
            ids.rotate_left(1);
            for id in ids {
                self.under_way.entry(*id).and_modify(|it| it.time_us = self.time_us);
            }
        }
    }

    /// For what corrects no recorded change.
    fn send_aside(&mut self, ops: Vec<Op>) {
        if !ops.is_empty() {
            let is_flagged = std::mem::take(&mut self.is_flagged);
            self.send(ops, false);
            self.is_flagged = is_flagged;
        }
    }

    /// The states between the pieces of a change never existed, so they lie under a rule.
    pub(super) fn send(&mut self, mut ops: Vec<Op>, mut resync: bool) {
        let bytes = |op: &Op| (self.weigh)(op) + 1;
        let fits = ops.len() <= FEW_OPS
            || ops.len() <= limits::OPS
                && ops.iter().map(bytes).sum::<usize>() <= limits::LINE_BYTES - PIECE_BYTES;
        if fits {
            return self.send_whole(ops, resync);
        }
        // These make the first piece a resync, and this agent's claim.
        let leads =
            |op: &mut Op| matches!(op, Op::Clear | Op::SetInterfaces(_)) || *op == self.claim;
        let first = ops.extract_if(.., leads).chain([Doubt::Pieces.begin()]).collect();
        let (mut pieces, mut room) = (vec![first], 0);
        for op in ops {
            let size = bytes(&op);
            if size > room {
                pieces.push(Vec::new());
                room = PIECE_BYTES;
            }
            room = room.saturating_sub(size);
            pieces.last_mut().expect("there is a first").push(op);
        }
        for piece in pieces.into_iter().chain([vec![Doubt::Pieces.end()]]) {
            self.send_whole(piece, std::mem::take(&mut resync));
        }
    }

    fn send_whole(&mut self, ops: Vec<Op>, resync: bool) {
        let is_of =
            |doubt: Doubt| matches!(&ops[..], [op] if op.written() == doubt.end().written());
        let is_gap = is_of(Doubt::Unseen) || is_of(Doubt::Reading);
        let is_flagged = !is_gap && std::mem::take(&mut self.is_flagged);
        let meta = is_gap.then_some(UNCHECKED_META).or(is_flagged.then_some(NEVER_INSTALLED));
        let meta = meta.map(|it| Meta::parse(it).expect("it is JSON"));
        // A progress report has already covered the last time that was observed.
        self.time_us = self.time_us.map(|time_us| time_us + 1);
        // The change that takes a link's subnet away also ends its declaration.
        let ending =
            self.ending_local.iter().filter_map(|(id, it)| Some((id.clone(), it.clone()?)));
        let ending = Tables { local: ending.collect(), ..Tables::default() };
        let change = Change {
            resync,
            meta,
            time_us: self.time_us,
            expect: [&self.actual, &ending].map(|it| it.link_expectations(&ops)).concat(),
            ..Change::new(self.switch, self.last_sent().next(), ops)
        };
        self.last_id += 1;
        self.under_way.insert(self.last_id, change);
        self.unsent.push_back(self.last_id);
    }
}
