//! What a restored log takes over from the [`Debts`] of a log that was given up.

use std::collections::BTreeSet;

use hopcheck_cluster::message::Restore;
use hopcheck_model::{Header, KeyRange, Match, Moment, Network, Position, Scope, VrfId};

use super::Debts;
use super::accepted::{Accepted, Suspended, tidy};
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
        let own_id = |vrf: VrfId| network.past_vrf_id(lost.vrfs.get(vrf.index())?);
        if lost.swept_ms > self.adopted_ms {
            (self.adopted_ms, self.outdated) = (lost.swept_ms, self.accepted.clone());
            self.outdated.retain(|it| knows_of(&it.cause));
            // What was expected after the restore is newer still.
            let newer =
                self.since_restore.as_ref().map(SinceRestore::withdrawn).unwrap_or_default();
            for Accepted { headers, .. } in &mut self.outdated {
                headers.within = difference(&headers.within, &newer);
            }
        }
        let own_header = |it: Header| Some(Header { vrf: own_id(it.vrf)?, ..it });
        let own_scope = |scope: Scope| {
            let routes = scope.ranges().iter().copied().flat_map(prefixes);
            routes.filter_map(|(vrf, dst)| Some(KeyRange::of(own_id(vrf)?, dst))).collect()
        };
        let own_headers = |Headers { matching, within, except }| Headers {
            matching: Match { vrf: None, ..matching },
            within: own_scope(within),
            except,
        };
        if lost.swept_ms == self.adopted_ms {
            // What both have accepted isn't outdated.
            for Accepted { cause, headers, .. } in &lost.accepted {
                let Headers { matching, within, except } = own_headers(headers.clone());
                let own = self
                    .outdated
                    .iter_mut()
                    .filter(|it| it.cause == *cause)
                    .map(|it| &mut it.headers);
                let alike = own.filter(|it| it.matching == matching && it.except == except);
                alike.for_each(|it| it.within = difference(&it.within, &within));
            }
        }
        if is_resynced {
            self.end_outdated();
        }
        if lost.swept_ms == self.adopted_ms {
            let accepted = lost.accepted.into_iter();
            self.accepted
                .extend(accepted.map(|it| Accepted { headers: own_headers(it.headers), ..it }));
            let provisional = lost.provisional.into_iter();
            self.provisional
                .extend(provisional.map(|it| Accepted { headers: own_headers(it.headers), ..it }));
            let renumbered = |it: Suspended| {
                Some(Suspended {
                    header: own_header(it.header)?,
                    headers: own_headers(it.headers),
                    ..it
                })
            };
            // The lost log knew what became of these, and its own name positions that are gone.
            self.lapsed.clear();
            self.suspended = lost.suspended.into_iter().filter_map(renumbered).collect();
            self.losing = union([&self.losing, &own_scope(lost.losing)]);
            self.denied.extend(lost.denied.into_iter().map(own_headers));
        }
        self.accepted = tidy(self.accepted.drain(..));
    }

    /// A lost log's record without its acceptances of these root causes.
    pub(crate) fn less_acceptances(&self, causes: &BTreeSet<&str>) -> Self {
        let mut own = self.clone();
        own.accepted.retain(|it| !causes.contains(it.cause.as_str()));
        // It may itself have been given up before its resyncs.
        own.end_outdated();
        own
    }

    fn end_outdated(&mut self) {
        for Accepted { cause, headers, .. } in self.outdated.drain(..) {
            let own = self.accepted.iter_mut().filter(|it| it.cause == cause);
            own.for_each(|it| it.headers.within = difference(&it.headers.within, &headers.within));
        }
    }

    /// Once an acceptance of the backup has ended, a later one of the same fault is this log's own.
    pub(crate) fn trim_outdated(&mut self) {
        self.outdated.retain(|it| !it.headers.within.ranges().is_empty());
        for Accepted { cause, headers, .. } in &mut self.outdated {
            let own = self.accepted.iter().filter(|it| it.cause == *cause);
            headers.within =
                intersection(&headers.within, &union(own.map(|it| &it.headers.within)));
        }
    }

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
        self.accepted.extend(other.accepted.iter().filter(|it| of_cause(&it.cause)).cloned());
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

/// What a step has retired, whether or not it was owed.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Retired {
    pub position: Position,
    pub fields: Match,
    pub length: u8,
    pub within: Scope,
}
