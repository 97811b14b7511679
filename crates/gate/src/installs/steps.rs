//! What a step that gets a position does to the pending changes: it adds to them, widens them, undoes
//! them or overwrites them.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Change, Footprint, Origin, Position, Seq, Step, SwitchId, Target, Targets, UndoNote,
};

use super::change::{PendingInstall, Setback, Write, writes_of};
use super::overlaps::ChangeId;
use super::state::{Before, Stage, State};
use super::table::{Clearance, InstallTable};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepKind {
    Gated,
    /// It isn't gated, and takes back a change that may have been installed. So it has to be installed too.
    Rollback,
    /// It counts as installed.
    Report,
}

const NOT_INSTALLED: Origin = Origin::Undo { is_not_installed: true };

pub fn note_of(change: &Change) -> Option<UndoNote> {
    change.meta.as_ref().and_then(UndoNote::of).filter(|it| it.undoes < change.seq)
}

/// The step's inverses, but for those that say when the switch installed them.
pub fn untimed_inverses(step: &Step) -> impl Iterator<Item = (&Change, Seq)> {
    let untimed = step.changes.iter().filter(|it| it.time_us.is_none());
    untimed.filter_map(|it| Some((it, note_of(it)?.undoes)))
}

/// Whether an inverse says that nothing was installed. For a sender to report one, in place of a
/// confirmation, says so too.
fn disowns(inverse: &Change) -> bool {
    inverse.origin != Origin::Undo { is_not_installed: false }
}

impl InstallTable {
    /// For a step that isn't gated.
    pub(super) fn kind_of(&self, step: &Step, has_agent: bool) -> StepKind {
        let may_be_installed = |(inverse, seq): (&Change, _)| {
            self.id_of(inverse.switch, seq)
                .is_none_or(|id| self.may_be_installed(id, inverse, has_agent))
        };
        match untimed_inverses(step).any(may_be_installed) {
            true => StepKind::Rollback,
            false => StepKind::Report,
        }
    }

    pub(super) fn may_be_installed(&self, id: ChangeId, inverse: &Change, has_agent: bool) -> bool {
        let undone = &self.get(id).1;
        // A sender confirms what it has installed, unless it leaves that to an agent. Once a change that was
        // clear is overdue, the word may be that of anybody who clears up after its sender.
        let is_believed =
            !has_agent && (self.overdue.get(id).is_none() || !undone.state.was_clear());
        let is_disowned = is_believed && undone.has_the_sender_of(inverse) && disowns(inverse);
        undone.state.needs_its_inverse()
            || undone.state.stage != Stage::HeldBack && !is_disowned
            || !self.rollbacks_to(id, inverse).is_empty()
    }

    /// The later inverses that would bring back values of this change, which is being undone. Its own inverse
    /// has to take their changes back in their place.
    fn rollbacks_to(&self, undone: ChangeId, inverse: &Change) -> BTreeSet<ChangeId> {
        let writers = writes_of(inverse).flat_map(|it| self.writers_of(it.rule)).map(|it| it.0);
        writers.filter(|&id| id > undone && self.get(id).1.state.is_rollback).collect()
    }

    pub(super) fn handle_step(
        &mut self,
        position: Position,
        step: &Step,
        narrowed: Option<&Footprint>,
        kind: StepKind,
    ) {
        self.widen_for(step);
        for (change, index) in step.changes.iter().zip(0..) {
            let note = note_of(change);
            let footprint = (kind == StepKind::Gated || note.is_some())
                .then(|| self.footprint_of(change, step, narrowed));
            let mut state = match note {
                Some(note) => self.state_of_inverse(change, note.undoes),
                None => State::default(),
            };
            state.is_rollback = kind == StepKind::Rollback;
            state.needs_evidence |= change.will_confirm;
            if let Some((note, footprint)) = note.zip(footprint.as_ref()) {
                self.undo(change, note, footprint, kind != StepKind::Report);
            }
            if kind == StepKind::Report {
                self.handle_report(change, note);
            } else if kind == StepKind::Gated {
                state.before = self.take_over_rollback(change).unwrap_or(state.before);
            }
            let is_pending =
                kind == StepKind::Gated || kind == StepKind::Rollback && !change.ops.is_empty();
            if let Some(footprint) = footprint.filter(|_| is_pending) {
                let id = ChangeId { position, index };
                self.add_unless_known(id, footprint, change);
                if self.overdue.get(id).is_none() {
                    self.note(id, |it| *it = state);
                }
            }
        }
    }

    /// Whoever was to tell of a change's install is to tell of its inverse's, unless that is needless.
    fn state_of_inverse(&self, inverse: &Change, undoes: Seq) -> State {
        let (before, needs_evidence) = match self.id_of(inverse.switch, undoes) {
            Some(id) => {
                let undone = self.get(id).1.state;
                let is_owed = undone.needs_evidence && !disowns(inverse)
                    || !self.rollbacks_to(id, inverse).is_empty();
                (undone.before_its_inverse(), is_owed || undone.needs_its_inverse())
            }
            // The change counted as installed, so one of two words is wrong. Time can't tell which.
            None if inverse.origin == NOT_INSTALLED => (Before::AsRecordedOrOwn, true),
            None => (Before::AsRecorded, false),
        };
        State { before, needs_evidence, ..State::default() }
    }

    /// For a step from before the checkpoint, which has all that it did to others but for widening them.
    pub(super) fn handle_stored_step(
        &mut self,
        position: Position,
        step: &Step,
        is_pending: impl Fn(ChangeId) -> bool,
    ) {
        self.widen_for(step);
        for (change, index) in step.changes.iter().zip(0..) {
            let id = ChangeId { position, index };
            if is_pending(id) {
                self.add_unless_known(id, self.footprint_of(change, step, None), change);
            }
        }
    }

    /// A new leader has the overdue changes before it comes to their steps.
    fn add_unless_known(&mut self, id: ChangeId, footprint: Footprint, change: &Change) {
        if self.overdue.get(id).is_none() {
            self.add(id, footprint, PendingInstall::of(change));
        }
    }

    fn footprint_of(
        &self,
        change: &Change,
        step: &Step,
        narrowed: Option<&Footprint>,
    ) -> Footprint {
        // A filter is narrowed by the one that it replaces in the record, and the switch may have another.
        let replaces_a_pending_filter = || {
            let mut writes = change.ops.iter().zip(writes_of(change));
            writes.any(|(op, it)| op.route().is_none() && self.writers_of(it.rule).next().is_some())
                || self.unread_of(change.switch).next().is_some()
        };
        match narrowed {
            Some(it) if step.changes.len() == 1 && !replaces_a_pending_filter() => it.clone(),
            _ if step.entangled => Footprint::Everything,
            _ => Footprint::of(&change.ops),
        }
    }

    pub(super) fn unread_of(&self, switch: SwitchId) -> impl Iterator<Item = ChangeId> {
        self.unread.range((switch, ChangeId::MIN)..(switch, ChangeId::MAX)).map(|it| it.1)
    }

    /// A step that brings a target, or has a switch followed, entangles the pending changes that write
    /// there. Later verdicts for any destination may read those.
    fn widen_for(&mut self, step: &Step) {
        let followed = step.ops().filter(|it| it.1.reaches_far()).map(|it| it.0);
        let followed = BTreeSet::from_iter(followed).into_iter();
        let mut reached = Vec::from_iter(followed.flat_map(|it| self.of_switch(it, 0..=u64::MAX)));
        if step.entangled && !self.changes.is_empty() {
            let mut targets = Targets::default();
            targets.note(step.ops().map(|it| it.1));
            let places = targets.iter().flat_map(|Target { vrf, dst }| {
                let all = vrf.is_none().then(|| self.changes.vrfs()).into_iter().flatten();
                all.chain(vrf).map(move |vrf| (vrf, dst))
            });
            reached.extend(self.changes.all_writing_to(places));
        }
        reached.into_iter().for_each(|id| self.widen(id));
    }

    /// Ends a rollback that nobody waits for, if this change writes all its rules, as one does that is
    /// gated again. Returns what the switch then has for those.
    fn take_over_rollback(&mut self, change: &Change) -> Option<Before> {
        let id = writes_of(change).find_map(|it| Some(self.writers_of(it.rule).next_back()?.0))?;
        let last @ PendingInstall { state, .. } = &self.get(id).1;
        let before = match () {
            () if !state.is_rollback || state.stage != Stage::Recorded => return None,
            () if state.goes_ahead_anyway() => state.before,
            // If this change failed too, its inverse could neither go ahead nor be undone.
            () if self.expects_word(last) && last.origin != NOT_INSTALLED => return None,
            () => Before::Unknown,
        };
        self.end_if_covered(id, change).then_some(before)
    }

    /// Ends a rollback if this change writes all its rules, and says whether it does.
    fn end_if_covered(&mut self, id: ChangeId, change: &Change) -> bool {
        let (footprint, rollback) = self.get(id);
        let rules = BTreeSet::from_iter(writes_of(change).map(|it| it.rule));
        let is_covered = rollback.writes.iter().all(|it| rules.contains(&it.rule));
        if is_covered {
            let (footprint, switch, seq) = (footprint.clone(), rollback.switch, rollback.seq);
            self.end_wait(id, Clearance::NotPending);
            self.set_back(id, &footprint, Setback::Undone { switch, seq });
            self.end(id, Clearance::NotPending);
            self.unstored.is_urgent = true;
        }
        is_covered
    }

    /// Notes whether the record has all of a change's values after a report that writes some.
    fn compare(&mut self, id: ChangeId, values: &BTreeMap<u64, u64>, is_whole: bool) {
        let change = self.changes.get_mut(id).expect("it is pending");
        // A new leader doesn't know which were replaced.
        let were_all = change.state.stage == Stage::Overwritten
            && !change.writes.iter().any(|it| it.is_replaced);
        for write in &mut change.writes {
            let is_replaced = values.get(&write.rule).map(|&it| it != write.value);
            write.is_replaced = is_replaced.unwrap_or(write.is_replaced || is_whole || were_all);
        }
        let differs = change.writes.is_empty() || change.writes.iter().any(|it| it.is_replaced);
        self.note(id, |it| match it.stage {
            _ if differs && it.was_clear() => it.stage = Stage::Overwritten,
            Stage::Overwritten => it.stage = Stage::Reported,
            _ => {}
        });
    }

    /// Ends the undone change, and sets back those that counted on it. `footprint` is its inverse's.
    fn undo(
        &mut self,
        inverse: &Change,
        note: UndoNote,
        footprint: &Footprint,
        may_be_installed: bool,
    ) {
        let switch = inverse.switch;
        let setback = Setback::Undone { switch, seq: note.undoes };
        // These may have the rules that the inverse leaves alone.
        let later = self.of_switch(switch, note.undoes.next().0..=u64::MAX);
        let later = Vec::from_iter(later.take_while(|_| note.overtaken > 0));
        // The gate's own undo has been able to tell which.
        if may_be_installed && !matches!(inverse.origin, Origin::Undo { .. }) {
            later.iter().for_each(|&id| self.note(id, |it| it.before = Before::Unknown));
        }
        if let Some(id) = self.id_of(switch, note.undoes) {
            if may_be_installed && self.get(id).1.state.was_clear() {
                self.undone_while_clear.insert(switch, note.undoes);
            }
            for rollback in self.rollbacks_to(id, inverse) {
                if !self.end_if_covered(rollback, inverse) {
                    self.note(rollback, |it| it.before = Before::Unknown);
                }
            }
            self.set_back(id, &self.get(id).0.clone(), setback);
            return self.end(id, Clearance::Denied(setback));
        }
        // Its position isn't known, so only its own switch's changes can be told to be earlier.
        let footprints = later.iter().map(|&id| &self.get(id).0).chain([footprint]);
        let routes: Option<Vec<_>> = (footprints.map(|it| match it {
            Footprint::Everything => None,
            Footprint::Routes(routes) => Some(&routes[..]),
        }))
        .collect();
        let footprint =
            routes.map_or(Footprint::Everything, |it| Footprint::Routes(it.concat().into()));
        if footprint != Footprint::Routes(Default::default()) {
            let before = self.of_switch(switch, 0..=note.undoes.0).next_back();
            let first = before.map_or(ChangeId::MIN, |it| ChangeId::first_at(it.position.next()));
            self.deny_from(first, &footprint, setback);
        }
    }

    /// The pending changes whose rules a report writes stay pending, since they may have others. Only a
    /// resync ends them, and not an agent's, which keeps the pending values. One whose sender may be
    /// installing it just now has the rest of its time.
    fn handle_report(&mut self, report: &Change, note: Option<UndoNote>) {
        let earlier = || self.of_switch(report.switch, 0..=report.seq.0);
        if earlier().next().is_none() {
            return;
        }
        // An inverse that brings back an earlier change's value leaves all up to that one as they were.
        let overwritten_by = |Write { rule, value, .. }| {
            let table = &*self;
            let is_restored = move |&(id, own): &_| {
                own == value && note.is_some_and(|it| table.get(id).1.seq < it.undoes)
            };
            table.writers_of(rule).rev().take_while(move |it| !is_restored(it)).map(|it| it.0)
        };
        let is_whole = report.ops.iter().any(|op| op.written().is_none());
        let may_be_written = |&id: &ChangeId| {
            let own = id..ChangeId { index: id.index + 1, ..id };
            !report.ops.is_empty()
                && self.changes.last_overlapping(&Footprint::of(&report.ops), own).is_some()
        };
        let unread = Vec::from_iter(
            self.unread_of(report.switch).filter(|it| note.is_none() && may_be_written(it)),
        );
        let overwritten: BTreeSet<_> = match is_whole {
            true => earlier().collect(),
            false => writes_of(report).flat_map(overwritten_by).chain(unread).collect(),
        };
        let values = writes_of(report).take_while(|_| !overwritten.is_empty());
        let values = values.map(|it| (it.rule, it.value)).collect();
        // A proxy reports nothing of a switch while an install of its own may land.
        let is_a_proxys = report.origin == Origin::Proxy;
        // A busy rule has many pending changes, and the first sets back all that the later ones would.
        let mut last_footprint = None;
        for id in overwritten {
            let (footprint, change) = self.get(id);
            let setback = Setback::Overwritten { switch: change.switch, seq: change.seq };
            let is_settled =
                is_a_proxys && change.origin == Origin::Proxy && change.has_the_sender_of(report);
            if last_footprint.as_ref() != Some(footprint) {
                let footprint = last_footprint.insert(footprint.clone());
                self.set_back(id, footprint, setback);
            }
            self.deny(id, setback);
            if !is_settled {
                self.compare(id, &values, is_whole);
            }
            if report.may_skip() && !report.is_an_agents_resync() {
                let is_in_time = self.overdue.get(id).is_none();
                match self.get(id).1.state.stage == Stage::Overwritten && is_in_time && !is_settled
                {
                    true => self.note(id, |it| it.needs_evidence = false),
                    false => self.end(id, Clearance::Denied(setback)),
                }
            }
        }
    }
}
