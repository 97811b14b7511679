//! What gives an alert a reason to fire, beside the alarms.

use std::collections::BTreeSet;

use hopcheck_cluster::message::BlindSpot;
use hopcheck_cluster::{Standing, UnmodelledIndex};
use hopcheck_model::{Kind, Position, Waiver};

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
    /// Those in force.
    pub waivers: &'a [Waiver],
    pub blind_spots: &'a [BlindSpot],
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
        let is_waived = |it: &Standing| {
            let mut all = self.waivers.iter().map(|waiver| &waiver.expect);
            all.any(|own| own.kind == Kind::BlackHole && own.matching.covers(&it.rule.matching))
        };
        let alerts = index.standing.iter().filter_map(|(switch, all)| {
            let is_old = |it: &Standing| {
                it.since_ms.saturating_add(self.after_ms.max(LEAST_BLIND_MS)) <= self.now_ms
                    || it.is_inherited && paged.contains(switch.as_str())
            };
            let mut due = Vec::from_iter(all.iter().filter(|it| is_old(it) && !is_waived(it)));
            let since_ms = due.iter().map(|it| it.since_ms).max()?;
            let rules = Vec::from_iter(due.drain(..).map(|it| &*it.rule));
            Some(Alert::of_unmodelled(switch, &rules, since_ms))
        });
        alerts.collect()
    }

    /// What keeps the service from seeing faults. No verdict counts as waiting before `led_ms`.
    pub(super) fn of_service(&self, led_ms: u64) -> Vec<Alert> {
        let Situation { alarms, blind_spots, after_ms, now_ms, .. } = *self;
        let is_old = |since_ms: u64, age_ms: u64| since_ms.saturating_add(age_ms) <= now_ms;
        let blind = blind_spots.iter().map(|it| (it, it.since_us / 1000));
        let blind = blind.filter(|it| is_old(it.1, after_ms.max(LEAST_BLIND_MS)));
        let blind = blind.map(|(it, since_ms)| Alert::of_blind_spot(&it.switch, &it.why, since_ms));
        let most_ms = after_ms.saturating_add(BACKLOG_MS);
        let backlog = alarms.waiting_since_ms().filter(|&it| is_old(it.max(led_ms), most_ms));
        blind.chain(backlog.map(Alert::of_backlog)).collect()
    }
}
