//! What gives an alert a reason to fire, beside the alarms.

use std::collections::BTreeSet;

use hopcheck_cluster::message::BlindSpot;
use hopcheck_cluster::{Standing, UnmodelledIndex};
use hopcheck_model::{Match, Position, Waiver};

use super::Alert;
use crate::alarms::Alarms;
use crate::register::Register;

/// A switch that stalls for a moment pages no one, however short `after_ms` is.
const LEAST_BLIND_MS: u64 = 5000;
/// It is an alert of its own if verdicts wait this much longer than they should to be looked at.
const BACKLOG_MS: u64 = 60_000;

/// All that alerts follow from.
pub struct Situation<'a> {
    pub register: &'a Register,
    pub alarms: &'a Alarms,
    /// Those in force for findings, and the matches of those for unmodelled rules.
    pub waivers: &'a [Waiver],
    pub accepted: &'a [Match],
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

    /// No verdict counts as waiting before `led_ms`.
    pub(super) fn of_backlog(&self, led_ms: u64) -> Option<Alert> {
        let most_ms = self.after_ms.saturating_add(BACKLOG_MS);
        let is_old = |since_ms: &u64| led_ms.max(*since_ms).saturating_add(most_ms) <= self.now_ms;
        self.alarms.waiting_since_ms().filter(is_old).map(Alert::of_backlog)
    }

    /// Whether a blind spot or an unmodelled rule is old enough to page.
    pub(super) fn is_lasting(&self, since_ms: u64) -> bool {
        since_ms.saturating_add(self.after_ms.max(LEAST_BLIND_MS)) <= self.now_ms
    }
}
