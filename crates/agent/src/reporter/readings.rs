//! When the record is read, and what a controller's changes in it mean.

use std::time::Instant;

use hopcheck_model::{Change, Op, Seq};

use super::Reporter;
use crate::inheritance::{Earlier, Inheritance};
use crate::names::View;

/// A reading of the record that is due.
#[derive(Clone, Copy)]
pub struct Reading {
    pub after: Seq,
    /// The last refusal was at the same point, so it should pause first.
    pub is_retry: bool,
    pub asks_if_blind: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fetch {
    Idle,
    Wanted(Why),
    Started,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Why {
    Refusal,
    /// The reports after a refusal have been recorded.
    Mended,
    Comparison,
}

impl Reporter {
    pub fn handle_comparison_due(&mut self) {
        if self.fetch == Fetch::Idle && self.recorded.is_some() {
            self.fetch = Fetch::Wanted(Why::Comparison);
        }
    }

    /// Has it compare, and find out whether the switch is a blind spot, as soon as it can.
    pub fn handle_review_due(&mut self) {
        self.owes_a_review = true;
    }

    /// The log has come to this `seq`, perhaps by another's change.
    pub fn handle_last_seq(&mut self, seq: Seq) {
        if seq > self.last_sent() {
            self.handle_comparison_due();
        }
    }

    pub fn poll_fetch(&mut self) -> Option<Reading> {
        if self.owes_a_review {
            self.handle_comparison_due();
        }
        let Fetch::Wanted(why) = self.fetch else { return None };
        self.under_way.is_empty().then(|| {
            (self.fetch, self.read) = (Fetch::Started, self.observed);
            let is_retry =
                why == Why::Refusal && self.refused_seq.replace(self.seq) == Some(self.seq);
            let asks_if_blind = std::mem::take(&mut self.owes_a_review) || why == Why::Mended;
            Reading { after: self.seq, is_retry, asks_if_blind }
        })
    }

    /// Call it first.
    pub fn handle_inheritance(&mut self, inheritance: Inheritance, now: Instant) {
        if let Some(earlier) = &inheritance.earlier {
            for (id, ports) in earlier.groups.clone() {
                self.names.handle_recorded(&Op::SetGroup { id, ports });
            }
            earlier.filters.values().for_each(|it| self.names.handle_inherited(it, false));
        }
        for op in inheritance.groups() {
            self.is_shared = true;
            self.names.handle_inherited_group(&op);
        }
        inheritance.tables.filters.values().for_each(|it| self.names.handle_inherited(it, true));
        self.earlier = inheritance.earlier.map(Earlier::new);
        self.handle_latest_changes(inheritance.latest, now);
    }

    fn handle_foreign(&mut self, ops: Vec<Op>, now: Instant) {
        self.is_shared |= !ops.is_empty();
        ops.iter().for_each(|op| self.names.handle_recorded(op));
        self.awaited.handle_recorded(ops, now);
    }

    /// Some of the switch's last changes, on top of tables that aren't known here. A resync must keep
    /// what a controller has recorded in them.
    pub fn handle_latest_changes(&mut self, changes: Vec<Change>, now: Instant) {
        for change in changes {
            let altered = self.earlier.as_mut().and_then(|it| it.handle_change(&change));
            let Change { ops, time_us, resync, .. } = change;
            self.awaited.undone.handle_earlier_rules(&ops);
            if time_us.is_none() {
                let ops =
                    Vec::from_iter(ops.into_iter().filter(|it| can_show(it) && *it != Op::Clear));
                self.handle_foreign(ops, now);
            } else if let Some(written) = if resync { altered } else { Some(ops) } {
                written.iter().for_each(|op| self.names.handle_reported(op));
                self.awaited.handle_reported(&written, &self.ports);
            }
        }
    }

    /// `changes` is `None` if they can't all be had.
    pub fn handle_recorded_changes(
        &mut self,
        last_seq: Seq,
        changes: Option<Vec<Change>>,
        now: Instant,
    ) {
        let has_lost_some = last_seq < self.seq && self.has_tables;
        (self.fetch, self.seq) = (Fetch::Idle, if has_lost_some { self.seq } else { last_seq });
        self.recorded.take_if(|_| has_lost_some || changes.is_none());
        let Some(recorded) = &mut self.recorded else {
            self.handle_latest_changes(changes.unwrap_or_default(), now);
            self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
            return;
        };
        let mut foreign = Vec::new();
        for change in changes.into_iter().flatten() {
            // The agent's own reports are the timed ones.
            let before = change.time_us.is_none().then(|| recorded.clone());
            let ops = change.ops.iter().filter(|op| before.is_none() || can_show(op));
            ops.for_each(|op| recorded.apply(op));
            let Some(altered) = before.map(|it| it.ops_to_reach(recorded)) else { continue };
            // Amid steps the record has the switch's own write, so a further step may alter nothing in it.
            let is_hidden = |op: &&Op| altered.iter().all(|it| it.written() != op.written());
            foreign.extend(self.awaited.undone.amid(&change.ops).filter(is_hidden).cloned());
            // A controller that knows nothing of premises doesn't mean its `clear` to end them.
            let names_premises = change.ops.iter().any(Op::is_of_a_premise);
            foreign
                .extend(altered.into_iter().filter(|op| names_premises || !op.is_of_a_premise()));
        }
        self.handle_foreign(foreign, now);
        self.update_names();
        let (actual, names) = (&self.actual, &mut self.names);
        let named = names.applied_to(actual, &self.ports);
        let unlike = self.recorded.as_ref().map(|it| it.ops_to_reach(&named)).unwrap_or_default();
        self.awaited.confirm(&unlike, &named, View { actual, names, ports: &self.ports });
        let idle = names.idle_in(&named, &self.ports);
        let has_given_up =
            self.awaited.give_up((self.install_within, now), |id| idle.contains_key(id));
        let is_filter = |op: &&Op| matches!(op, Op::SetFilter(_));
        names.keep_for(self.awaited.ops().chain(self.awaited.undone.ops().filter(is_filter)));
        self.is_flagged |= has_given_up;
        let is_back = |id| self.recorded.as_ref().is_some_and(|it| !it.filters.contains_key(id));
        if has_given_up || !unlike.is_empty() || idle.keys().any(is_back) {
            self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
        }
    }
}

/// Whether a router can show it. A local prefix is only ever declared, and another's stays as it is.
fn can_show(op: &Op) -> bool {
    !matches!(op, Op::SetLocal(_) | Op::DeleteLocal { .. })
}
