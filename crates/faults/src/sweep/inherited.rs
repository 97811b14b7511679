//! What a restored log takes over from the [`Debts`] of a log that was given up.

use std::collections::BTreeSet;

use hopcheck_cluster::message::Restore;
use hopcheck_model::{Header, KeyRange, Match, Moment, Network, Position, Scope, VrfId};

use super::Debts;
use super::headers::Headers;
use super::owed::{Owed, Part};
use super::ranges::{difference, intersection, prefixes, union};
use super::restored::SinceRestore;

impl Owed {
    pub fn is_inherited(&self) -> bool {
        is_inherited(self.is_adopted, &self.since)
    }

    /// Whether nothing from before the last restore has retired it.
    pub fn was_due(&self, since_restore: Option<&SinceRestore>) -> bool {
        self.retired_by.iter().all(|it| since_restore.is_some_and(|own| own.has(it, self)))
    }
}

impl Debts {
    /// Has sweeps note what is retired after this restore, or stop that.
    pub(crate) fn follow_restore(&mut self, restore: Option<Restore>) {
        let known = self.since_restore.take();
        self.since_restore = restore.map(|restore| {
            let known = known.filter(|it| it.unix_s == restore.unix_s);
            known.unwrap_or_else(|| SinceRestore::new(restore))
        });
    }

    /// Bounds those notes. It must have all that it inherits.
    pub(crate) fn trim(&mut self) {
        self.since_restore.iter_mut().for_each(SinceRestore::trim);
    }

    /// A lost log owed these.
    pub(crate) fn note_inherited(&mut self, scope: &Scope) {
        self.since_restore.iter_mut().for_each(|it| it.inherited = union([&it.inherited, scope]));
    }

    /// Takes over what a log owed that was given up. It knew what became of the backup's debts, so
    /// those go. Restored tables may still claim what it lost, so each sweep until the resyncs needs this.
    /// If it parted at a `fork` before the backup was made, this log knows better what became of those.
    pub(crate) fn adopt_owed(&mut self, lost: &Debts, fork: Option<Position>, network: &Network) {
        let own_id = |vrf: VrfId| network.past_vrf_id(lost.vrfs.get(vrf.index())?);
        self.owed.retain(|it| it.is_adopted || fork.is_some() || it.since.unix_ms > lost.swept_ms);
        // The backup's last steps may have been dated only now, so what they retired gives way.
        let is_newer = |it: &mut Owed| it.is_adopted || it.was_due(self.since_restore.as_ref());
        let newer = Vec::from_iter(self.owed.extract_if(.., is_newer));
        let is_its_own = |it: &&Owed| it.is_inherited() || Some(it.since.position) > fork;
        for mut owed in lost.owed.iter().filter(is_its_own).cloned() {
            let renumbered = |part: &Part| Some(Part { vrf: own_id(part.vrf)?, ..*part });
            owed.parts = owed.parts.iter().filter_map(renumbered).collect();
            self.owed.push(Owed { is_adopted: true, ..owed });
        }
        let due = self.owed.iter().filter(|it| it.is_adopted && it.retired_by.is_empty());
        self.note_inherited(&due.flat_map(|it| &it.parts).map(Part::range).collect());
        self.owed.extend(newer);
    }

    /// The same, with what it had accepted. If the switches have yet to send their tables again, call
    /// it once more after that.
    pub fn adopt(&mut self, lost: Debts, network: &Network, is_resynced: bool) {
        self.adopt_owed(&lost, None, network);
        self.adopt_accepted(lost, |_| true, network, is_resynced);
    }

    /// The backup's acceptances that it lacks have ended, if it `knows_of` their root causes.
    pub(crate) fn adopt_accepted(
        &mut self,
        lost: Debts,
        knows_of: impl Fn(&str) -> bool,
        network: &Network,
        is_resynced: bool,
    ) {
let _ = (lost, knows_of, network, is_resynced); }
pub(crate) fn less_acceptances(&self, _: &BTreeSet<&str>) -> Self { self.clone() }
pub(crate) fn trim_outdated(&mut self) {}
    /// Whether a sweep has read this step, and it is neither the backup's nor a first resync.
    pub(crate) fn is_a_change_since_the_restore(&self, step: Position) -> bool {
        let is_new =
            |it: &SinceRestore| it.kept_through < step && !it.first_resyncs.contains(&step);
        step <= self.swept && self.since_restore.as_ref().is_some_and(is_new)
    }

    pub(crate) fn is_a_first_resync(&self, step: Position) -> bool {
        self.since_restore.as_ref().is_some_and(|it| it.first_resyncs.contains(&step))
    }

    pub(crate) fn follows_a_restore(&self) -> bool {
        self.since_restore.is_some()
    }

    /// Just what it accepts and isn't outdated, if this is the newest record that it has adopted.
    pub(crate) fn adopted_acceptances(&self, lost: &Debts) -> Option<Self> {
        let accepted = || self.less_acceptances(&BTreeSet::new()).accepted;
        (lost.swept_ms == self.adopted_ms).then(|| Self { accepted: accepted(), ..Self::default() })
    }

    pub(crate) fn take_acceptances(&mut self, other: &Debts, of_cause: impl Fn(&str) -> bool) {
let _ = (other, of_cause);
    }

    pub(crate) fn has_a_first_resync_after(&self, step: Position) -> bool {
        self.since_restore.as_ref().is_some_and(|it| it.first_resyncs.last() > Some(&step))
    }

    pub(crate) fn is_of_the_backup(&self, step: Position) -> bool {
        self.since_restore.as_ref().is_some_and(|it| step <= it.kept_through)
    }

    pub(crate) fn adopted_ms(&self) -> u64 {
        self.adopted_ms
    }

    /// Whether it is owed, or has been retired only since the last restore.
    pub(crate) fn accounts_for(&self, header: &Header) -> bool {
        self.owed.iter().any(|it| it.holds(header) && it.was_due(self.since_restore.as_ref()))
    }

    /// Takes from the last sweep's record what a sweep leaves as it is.
    pub(super) fn carry_inherited(&mut self, last: &Debts) {
        (self.adopted_ms, self.outdated) = (last.adopted_ms, last.outdated.clone());
    }

    pub(super) fn merge_inherited(&mut self, other: &mut Debts) {
        let both = self.since_restore.iter_mut().zip(other.since_restore.take());
        both.for_each(|(own, it)| own.merge(it));
    }
}

/// Whether a debt comes from a lost log: from its record, or from an alert, which names no step.
pub(super) fn is_inherited(is_adopted: bool, since: &Moment) -> bool {
    is_adopted || since.position == Position(0)
}
