//! What gives an alert a reason to fire.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_cluster::message::BlindSpot;
use hopcheck_cluster::{Standing, UnmodelledIndex};
use hopcheck_model::{MaintenanceWindow, Match, Network, Position, Waiver};

use super::{Alert, Source};
use crate::pages::Paging;
use crate::register::Register;

/// A switch that stalls for a moment pages no one, however short `after_ms` is.
const LEAST_BLIND_MS: u64 = 5000;
/// A sweep is overdue once it has been wanted for this long.
const OVERDUE_MS: u64 = 300_000;
/// Steps that no sweep has read are told of for this long.
const GAP_MS: u64 = 900_000;
const SHOWN_DESTINATIONS: usize = 8;

/// All that alerts follow from.
pub struct Situation<'a> {
    pub paging: &'a Paging,
    pub network: Option<&'a Network>,
    /// Since when a sweep has been wanted, if one is.
    pub unswept_ms: Option<u64>,
    /// It only names the change that mended a fault.
    pub register: &'a Register,
    /// Those in force for findings, and the matches of those for unmodelled rules.
    pub waivers: &'a [Waiver],
    pub accepted: &'a [Match],
    /// Those that are open.
    pub windows: &'a [Arc<MaintenanceWindow>],
    pub blind_spots: &'a [BlindSpot],
    /// The last position that had been given out when those were listed.
    pub placed: Position,
    /// `None` until they have been read.
    pub unmodelled: Option<&'a UnmodelledIndex>,
    /// The last position that has a verdict.
    pub stored: Position,
    pub after_ms: u64,
    pub now_ms: u64,
}

impl Situation<'_> {
    /// One for each switch with rules that may lose traffic unseen. `firing` are those that fire now.
    pub(super) fn of_unmodelled<'a>(&self, firing: impl Iterator<Item = &'a Alert>) -> Vec<Alert> {
        let firing = firing.filter(|it| it.unmodelled_switch().is_some());
        let Some(index) = self.unmodelled else { return firing.cloned().collect() };
        let paged = BTreeSet::from_iter(firing.filter_map(Alert::unmodelled_switch));
        let is_waived =
            |it: &Standing| self.accepted.iter().any(|own| own.covers(&it.rule.matching));
        let alerts = index.standing.iter().filter_map(|(switch, all)| {
            let is_old = |it: &Standing| {
                self.is_lasting(it.since_ms) || it.is_inherited && paged.contains(switch.as_str())
            };
            let mut due = Vec::from_iter(all.iter().filter(|it| is_old(it) && !is_waived(it)));
            let since_ms = due.iter().map(|it| it.since_ms).max()?;
            let rules = Vec::from_iter(due.drain(..).map(|it| &*it.rule));
            Some(Alert::of_unmodelled(switch, &rules, since_ms))
        });
        alerts.collect()
    }

    /// Whether the alert is only what work on the switches in a window would bring.
    pub(super) fn is_of_maintenance(&self, alert: &Alert) -> bool {
        let is_worked_on =
            |switch: &str| self.windows.iter().any(|it| it.switches.contains(switch));
        let Some(Source { switch, vrf, destinations }) = &alert.source else {
            return alert.blind_switch().or(alert.unmodelled_switch()).is_some_and(is_worked_on);
        };
        let is_theirs = |&dst| self.windows.iter().any(|it| it.has_subnet(vrf, dst));
        switch.as_deref().is_some_and(is_worked_on)
            || !destinations.is_empty() && destinations.iter().all(is_theirs)
    }

    /// Why a fault may be missing from the alerts, if one may.
    pub(super) fn why_unchecked(&self) -> Option<String> {
        let Paging { too_complex, gap_ms, unsure_ms, .. } = self.paging;
        if self.unswept_ms.is_some_and(|it| it + OVERDUE_MS <= self.now_ms) {
            return Some("the verifiers haven't finished an audit for five minutes".into());
        }
        if let Some(cause) = &self.paging.lacks_an_edit {
            return Some(format!(
                "{cause}, perhaps since the restore has lost an edit of the network; repeat that, or \
                 this pages an hour after the restore"
            ));
        }
        if gap_ms.is_some_and(|it| self.now_ms < it + GAP_MS) {
            return Some("the history reached max_mib before its changes were audited".into());
        }
        if unsure_ms.is_some_and(|it| self.now_ms < it + GAP_MS) {
            return Some("it was too much to work out what had been delivered or expected, so a page may be missing or needless".into());
        }
        let shown = too_complex[..too_complex.len().min(SHOWN_DESTINATIONS)].join(", ");
        let more = too_complex.len().checked_sub(SHOWN_DESTINATIONS).filter(|&it| it > 0);
        let more = more.map(|it| format!(", and {it} more")).unwrap_or_default();
        (!shown.is_empty()).then(|| format!("these destinations are too complex: {shown}{more}"))
    }

    /// Whether a blind spot, an unmodelled rule or a doubt is old enough to page.
    pub(super) fn is_lasting(&self, since_ms: u64) -> bool {
        since_ms.saturating_add(self.after_ms.max(LEAST_BLIND_MS)) <= self.now_ms
    }
}
