//! The pending changes, and which of them wait for which.
//!
//! Nothing is worked out for a change until its sender waits for it. It then waits for one earlier
//! change at a time, the latest that overlaps it. Time alone ends only a change that nobody is to
//! confirm, and that no agent watches. Any other becomes **overdue**, and nothing that overlaps it is
//! clear until it has ended.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::ops::RangeInclusive;

use hopcheck_model::{Footprint, Name, Position, Seq, SwitchId};

use super::change::{PendingInstall, Setback, shutting};
use super::overlaps::{ChangeId, OverlapMap};
use super::overtaking::TimedReport;
use super::state::{Stage, State};
use super::stored::Unstored;
use super::unchecked::UncheckedInverses;
use super::undone::UndoneWhileClear;
use super::uninstalled::UninstalledChange;

/// How long a change has to be installed, once nobody waits for it.
pub const INSTALL_WITHIN_US: u64 = 30_000_000;
/// A sender that hasn't said that it will confirm has this long for its first wait. After that it
/// is taken to be one that never waits, and may be told that its change isn't pending, or to gate it again.
const FIRST_WAIT_WITHIN_US: u64 = 250_000;
/// The most operations that the pending changes may have in all.
pub const MOST_OPS: usize = 1_000_000;

#[derive(Debug, Default)]
pub struct InstallTable {
    /// Counts from any start, and stands still while the leader does.
    now_us: u64,
    pub(super) changes: OverlapMap<PendingInstall>,
    ids: BTreeMap<(SwitchId, Seq), ChangeId>,
    /// By the hash of each rule that they write, and of each port that they shut, with that of its value.
    writers: BTreeMap<(u64, ChangeId), u64>,
    ops: usize,
    /// Those with no setback, and the rollbacks. A setback looks only at these, so each change costs it once.
    undenied: OverlapMap<()>,
    rollbacks: OverlapMap<()>,
    /// One for each change in time, which is no later than its own, and those of changes that have ended.
    deadlines: BinaryHeap<Reverse<(u64, ChangeId)>>,
    waiting: OverlapMap<()>,
    pub(super) overdue: OverlapMap<()>,
    /// Each of those that wait, behind the change that it waits for.
    queued: BTreeSet<(ChangeId, ChangeId)>,
    /// Changes that the table lacks are pending until then.
    incomplete_until_us: Option<u64>,
    pub(super) ended_waits: Vec<(ChangeId, Clearance)>,
    pub(super) unstored: Unstored,
    /// The changes that were taken back uninstalled, each after the position of the step that did it.
    pub(super) retractions: VecDeque<(Position, UninstalledChange)>,
    /// The changes that have come or been widened since this was last emptied, and those that have ended.
    pub(super) altered: Vec<ChangeId>,
    pub(super) ended: Vec<(ChangeId, SwitchId, Seq, Footprint)>,
    /// The reports that a new leader has found behind changes which they may have overtaken.
    pub(super) timed: BTreeMap<Position, (TimedReport, Footprint)>,
    /// Those whose rules a new leader doesn't know.
    pub(super) unread: BTreeSet<(SwitchId, ChangeId)>,
    /// The pending inverses, by the change that each takes back.
    inverses: BTreeMap<(SwitchId, Seq), ChangeId>,
    pub(super) undone_while_clear: UndoneWhileClear,
    pub(super) unchecked_inverses: UncheckedInverses,
    /// The switches that have installed a change which the record no longer has.
    pub(super) unrecorded: Vec<SwitchId>,
}

/// How a wait ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clearance {
    Clear,
    Confirmed,
    Denied(Setback),
    /// Its own time has run out, or another has taken its place.
    NotPending,
}

impl InstallTable {
    pub(super) fn id_of(&self, switch: SwitchId, seq: Seq) -> Option<ChangeId> {
        self.ids.get(&(switch, seq)).copied()
    }

    pub(super) fn get(&self, id: ChangeId) -> &(Footprint, PendingInstall) {
        self.changes.get(id).expect("it is pending")
    }

    /// Whether its sender is to say what becomes of it, or may be about to wait for it.
    pub(super) fn expects_word(&self, change: &PendingInstall) -> bool {
        change.state.needs_evidence || self.now_us < change.since_us + FIRST_WAIT_WITHIN_US
    }

    pub(super) fn of_switch(
        &self,
        switch: SwitchId,
        seqs: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = ChangeId> {
        self.ids.range((switch, Seq(*seqs.start()))..=(switch, Seq(*seqs.end()))).map(|it| *it.1)
    }

    /// Each with the hash of the value that it gives the rule.
    pub(super) fn writers_of(&self, rule: u64) -> impl DoubleEndedIterator<Item = (ChangeId, u64)> {
        let writers = self.writers.range((rule, ChangeId::MIN)..(rule, ChangeId::MAX));
        writers.map(|(&(_, id), &value)| (id, value))
    }

    /// Whether a change before this position that shuts the port is pending.
    pub(super) fn shuts(&self, switch: SwitchId, port: &Name, before: Position) -> bool {
        self.writers_of(shutting(switch, port)).next().is_some_and(|it| it.0.position < before)
    }

    pub(super) fn is_incomplete(&self) -> bool {
        self.incomplete_until_us.is_some()
    }

    /// Some change is pending from now on, which any later one may overlap.
    pub(super) fn note_untracked(&mut self) {
        self.incomplete_until_us = Some(self.now_us + INSTALL_WITHIN_US);
    }

    /// `has_agent` says whether one will tell what a switch has.
    pub(super) fn handle_elapsed(&mut self, elapsed_us: u64, has_agent: impl Fn(SwitchId) -> bool) {
        self.now_us += elapsed_us;
        self.incomplete_until_us.take_if(|it| *it <= self.now_us);
        while let Some(&Reverse((due_us, id))) = self.deadlines.peek()
            && due_us <= self.now_us
        {
            self.deadlines.pop();
            if self.waiting.get(id).is_some() {
                self.renew(id);
                // It may be waiting for an overdue change, and so for ever.
                if self.get(id).1.state.goes_ahead_anyway() {
                    self.deny_waiting_behind(id);
                }
            }
            match self.changes.get(id).map(|(_, change)| change.deadline_us) {
                Some(due_us) if due_us > self.now_us => self.deadlines.push(Reverse((due_us, id))),
                Some(_) => self.expire(id, has_agent(self.get(id).1.switch)),
                None => {}
            }
        }
    }

    /// The wait's end comes in `ended_waits`, at once or later.
    pub(super) fn wait_for(&mut self, id: ChangeId) {
        if self.overdue.get(id).is_some() {
            if !self.get(id).1.state.is_rollback {
                return self.ended_waits.push((id, Clearance::NotPending));
            }
            // An inverse can't be gated again. Nothing that overlaps it has been clear meanwhile.
            self.overdue.remove(id);
            self.unstored.note_state(id);
            self.renew(id);
            self.deadlines.push(Reverse((self.get(id).1.deadline_us, id)));
        }
        self.note(id, |it| (it.stage, it.needs_evidence) = (it.stage.max(Stage::HeldBack), true));
        let (footprint, change) = self.changes.get(id).expect("it is pending");
        if self.waiting.get(id).is_none() {
            self.waiting.insert(id, footprint.clone(), ());
            match change.setback.as_deref() {
                Some(&setback) => self.end_wait(id, Clearance::Denied(setback)),
                None if change.state.was_clear() => self.end_wait(id, Clearance::Clear),
                None => self.queue(id),
            }
        }
    }

    /// Takes a sender's word that it is installed.
    pub(super) fn confirm(&mut self, id: ChangeId) {
        let &(ref footprint, PendingInstall { switch, seq, state, .. }) = self.get(id);
        // Those behind it were judged without the values that the switch has now.
        if state.stage == Stage::Overwritten {
            self.set_back(id, &footprint.clone(), Setback::Overwritten { switch, seq });
            self.unrecorded.push(switch);
            self.unstored.is_urgent = true;
        }
        self.end(id, Clearance::Confirmed);
    }

    /// The same for one that isn't pending. If it has been undone, its inverse must really be installed.
    pub(super) fn confirm_ended(&mut self, switch: SwitchId, seq: Seq) {
        let inverse = self.inverses.get(&(switch, seq)).copied();
        let may_be_last = inverse.is_none_or(|id| self.get(id).1.state.was_clear());
        if self.undone_while_clear.remove(switch, seq) && may_be_last {
            self.unrecorded.push(switch);
        }
        inverse.into_iter().for_each(|id| self.note(id, |it| it.needs_evidence |= it.is_rollback));
    }

    /// Its sender has yet to be given its verdict, perhaps because of a line that waits for one of the
    /// changes behind it. So those wait no longer than they otherwise would.
    pub(super) fn withhold(&mut self, id: ChangeId) {
        self.renew(id);
        if self.get(id).1.since_us + INSTALL_WITHIN_US <= self.now_us {
            self.deny_waiting_behind(id);
        }
    }

    /// Takes an agent's word that the record has its router's values in place of those changes'. That
    /// says nothing of one whose sender may install it yet, even if it has the same values: by then they
    /// may have been replaced. The agent confirms by itself each install that it sees.
    pub(super) fn confirm_through(&mut self, switch: SwitchId, seq: Seq) {
        let mut ended = Vec::new();
        for id in self.of_switch(switch, 0..=seq.0) {
            let change = &self.get(id).1;
            let may_wait = self.expects_word(change) && change.setback.is_none();
            match change.state.stage {
                _ if self.overdue.get(id).is_some() => ended.push(id),
                Stage::Overwritten => {}
                // The router may have a later change's values only because this one is still to come.
                Stage::Clear => break,
                Stage::Recorded | Stage::HeldBack if may_wait => break,
                Stage::Recorded | Stage::HeldBack | Stage::Reported => ended.push(id),
            }
        }
        ended.into_iter().rev().for_each(|id| self.end(id, Clearance::Confirmed));
    }

    pub(super) fn add(&mut self, id: ChangeId, footprint: Footprint, mut change: PendingInstall) {
        self.unstored.note_place(id);
        if self.ops + change.writes.len().max(1) > MOST_OPS {
            return self.note_untracked();
        }
        (change.since_us, change.deadline_us) = (self.now_us, self.now_us + INSTALL_WITHIN_US);
        change.setback = self.is_incomplete().then(|| Setback::Untracked.into());
        self.deadlines.push(Reverse((change.deadline_us, id)));
        self.insert(id, footprint, change);
    }

    pub(super) fn add_overdue(
        &mut self,
        id: ChangeId,
        footprint: Footprint,
        change: PendingInstall,
    ) {
        self.overdue.insert(id, footprint.clone(), ());
        self.insert(id, footprint, change);
    }

    fn insert(&mut self, id: ChangeId, footprint: Footprint, change: PendingInstall) {
        self.ops += change.writes.len().max(1);
        self.ids.insert((change.switch, change.seq), id);
        self.inverses.extend(change.undoes.map(|it| ((change.switch, it), id)));
        self.altered.push(id);
        self.writers.extend(change.writes.iter().map(|it| ((it.rule, id), it.value)));
        if change.setback.is_none() {
            self.undenied.insert(id, footprint.clone(), ());
        }
        if change.state.is_rollback {
            self.rollbacks.insert(id, footprint.clone(), ());
        }
        self.changes.insert(id, footprint, change);
    }

    /// It is pending no longer. `clearance` is for its own sender, if that waits.
    pub(super) fn end(&mut self, id: ChangeId, clearance: Clearance) {
        self.end_wait(id, clearance);
        let (footprint, change) = self.changes.remove(id).expect("it is pending");
        let was_overdue = self.overdue.remove(id).is_some();
        self.undenied.remove(id);
        self.rollbacks.remove(id);
        self.ops -= change.writes.len().max(1);
        self.ids.remove(&(change.switch, change.seq));
        self.unread.remove(&(change.switch, id));
        change.undoes.into_iter().for_each(|it| _ = self.inverses.remove(&(change.switch, it)));
        self.ended.push((id, change.switch, change.seq, footprint));
        change.writes.iter().for_each(|it| _ = self.writers.remove(&(it.rule, id)));
        self.unstored.note_end(id, was_overdue || change.state != State::default());
        self.wake_behind(id);
    }

    /// It overlaps every other change from now on.
    pub(super) fn widen(&mut self, id: ChangeId) {
        self.altered.extend(self.changes.widen(id).then_some(id));
        self.waiting.widen(id);
        self.undenied.widen(id);
        self.rollbacks.widen(id);
        if self.overdue.widen(id) {
            self.unstored.note_state(id);
        }
    }

    pub(super) fn note(&mut self, id: ChangeId, learn: impl FnOnce(&mut State)) {
        let Some(PendingInstall { state, .. }) = self.changes.get_mut(id) else { return };
        let before = *state;
        learn(state);
        let after = *state;
        if after != before {
            self.unstored.note_state(id);
        }
        match [before.is_rollback, after.is_rollback] {
            [false, true] => self.rollbacks.insert(id, self.get(id).0.clone(), ()),
            [true, false] => _ = self.rollbacks.remove(id),
            _ => {}
        }
    }

    fn expire(&mut self, id: ChangeId, has_agent: bool) {
        self.deny_waiting_behind(id);
        let (footprint, change) = self.changes.get(id).expect("it is pending");
        if change.state.needs_evidence || has_agent {
            self.overdue.insert(id, footprint.clone(), ());
            self.unstored.note_state(id);
        } else {
            self.end(id, Clearance::NotPending);
        }
    }

    fn deny_waiting_behind(&mut self, id: ChangeId) {
        let (footprint, change) = self.get(id);
        let setback = Setback::OutOfTime { switch: change.switch, seq: change.seq };
        let later = ChangeId::first_at(id.position)..ChangeId::MAX;
        let behind =
            (!self.waiting.is_empty()).then(|| self.waiting.all_overlapping(footprint, later));
        for id in behind.into_iter().flatten() {
            if !self.get(id).1.state.goes_ahead_anyway() {
                self.deny(id, setback);
            }
        }
    }

    /// Denies every change whose verdict counted on this one, those of its own step too. The inverse of a
    /// pending change goes ahead, so what is denied and undone sets off no endless chain of undos.
    pub(super) fn set_back(&mut self, id: ChangeId, footprint: &Footprint, setback: Setback) {
        for rollback in self.deny_from(id, footprint, setback).into_iter().filter(|&it| it > id) {
            let state = self.get(rollback).1.state;
            if !state.goes_ahead_anyway() {
                self.deny(rollback, setback);
                // Only a sender that waits hears of that.
                if state.stage == Stage::HeldBack {
                    continue;
                }
            }
            // Without a later change, it leads to the cut of the step that has brought this about.
            let later = ChangeId::first_at(rollback.position.next())..ChangeId::MAX;
            let (footprint, change) = self.get(rollback);
            if !change.is_unchecked && self.changes.last_overlapping(footprint, later).is_some() {
                let change = self.changes.get_mut(rollback).expect("it is pending");
                change.is_unchecked = true;
                self.unchecked_inverses.insert(rollback.position, change.switch, change.seq);
            }
        }
    }

    /// Denies those that overlap the footprint, from this step on. Returns the rollbacks, which it spares.
    pub(super) fn deny_from(
        &mut self,
        first: ChangeId,
        footprint: &Footprint,
        setback: Setback,
    ) -> BTreeSet<ChangeId> {
        let later = ChangeId::first_at(first.position)..ChangeId::MAX;
        let rollbacks = self.rollbacks.all_overlapping(footprint, later.clone());
        for &id in self.undenied.all_overlapping(footprint, later).difference(&rollbacks) {
            self.deny(id, setback);
        }
        rollbacks
    }

    pub(super) fn deny_all(&mut self, setback: Setback) {
        for rollback in self.deny_from(ChangeId::MIN, &Footprint::Everything, setback) {
            if !self.get(rollback).1.state.goes_ahead_anyway() {
                self.deny(rollback, setback);
            }
        }
    }

    pub(super) fn deny(&mut self, id: ChangeId, setback: Setback) {
        if let Some(change) = self.changes.get_mut(id).filter(|it| it.setback.is_none()) {
            change.setback = Some(setback.into());
            self.undenied.remove(id);
            self.unstored.note_place(id);
            self.end_wait(id, Clearance::Denied(setback));
        }
    }

    fn wake_behind(&mut self, ended: ChangeId) {
        let behind = (ended, ChangeId::MIN)..(ended, ChangeId::MAX);
        for (_, id) in Vec::from_iter(self.queued.extract_if(behind, |_| true)) {
            self.queue(id);
        }
    }

    fn queue(&mut self, id: ChangeId) {
        let Some((footprint, ())) = self.waiting.get(id) else { return };
        let earlier = ChangeId::MIN..ChangeId::first_at(id.position);
        if !self.get(id).1.state.goes_ahead_anyway()
            && let Some(overdue) = self.overdue.last_overlapping(footprint, earlier.clone())
        {
            let PendingInstall { switch, seq, .. } = self.get(overdue).1;
            self.deny(id, Setback::OutOfTime { switch, seq });
        } else if let Some(ahead) = self.changes.last_overlapping(footprint, earlier) {
            self.queued.insert((ahead, id));
        } else {
            self.note(id, |it| it.stage = Stage::Clear);
            self.end_wait(id, Clearance::Clear);
        }
    }

    /// Its sender then has the whole time, to install it or to undo it.
    pub(super) fn end_wait(&mut self, id: ChangeId, clearance: Clearance) {
        if self.waiting.remove(id).is_some() {
            self.ended_waits.push((id, clearance));
            self.renew(id);
        }
    }

    pub(super) fn renew(&mut self, id: ChangeId) {
        if let Some(change) = self.changes.get_mut(id) {
            change.deadline_us = self.now_us + INSTALL_WITHIN_US;
        }
    }
}
