//! The alerts of root causes, which back the alarms up.
//!
//! A cause that stands beyond its excuses fires, unless an alarm fires for it or for its step. An
//! alert ends only once an audit has shown that its cause is gone or excused, or another fires for it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Fault, Position, Prefix, TrackedFault};

use super::{Alert, Entry, Firing, Situation};
use crate::cover::Cover;
use crate::growth::{Addition, Delivered};
use crate::probes::listed_prefixes;
use crate::register::{Record, Register};

#[derive(Default)]
pub(super) struct Causes {
    pub firing: Vec<Alert>,
    /// The ids of those whose alerts can't be ended yet.
    pub undecided: BTreeSet<String>,
    /// Whether an audit would begin or end an alert.
    pub await_an_audit: bool,
}

impl Situation<'_> {
    /// The alerts of additions that have stood long enough, and that no earlier page has told of.
    pub(super) fn of_additions(&self, firing: &Firing) -> Vec<Alert> {
        let Situation { register, waivers, stored, after_ms, now_ms, .. } = *self;
        let known_ms = if register.through >= stored { now_ms } else { register.through_ms };
        let mut alerts = Vec::new();
        for record in register.open.values().filter(|it| !it.additions.is_empty()) {
            let (tracked, excuses) = (&record.tracked, record.excuses(waivers));
            let own = firing.values().map(|it| &it.alert);
            let own = Vec::from_iter(own.filter(|it| it.fault() == Some(tracked.id.as_str())));
            for Addition { opened, destinations } in &record.additions {
                let left =
                    destinations.iter().filter(|it| !excuses.iter().any(|own| own.holds(&it.0)));
                let addresses = Vec::from_iter(left.map(|it| it.1.clone()));
                let is_second = own.iter().any(|it| {
                    it.position.is_some() || it.starts_ms.saturating_add(after_ms) <= opened.unix_ms
                });
                let fires = own.iter().any(|it| it.position == Some(opened.position.0));
                let is_old = opened.unix_ms.saturating_add(after_ms) <= known_ms;
                if !addresses.is_empty() && (fires || is_second && is_old) {
                    let mut shown =
                        TrackedFault { opened: opened.clone(), blast: None, ..tracked.clone() };
                    shown.fault.witness.addresses = addresses;
                    alerts.push(Alert::of_alarm(&shown, false));
                }
            }
        }
        alerts
    }

    /// `unheld` are the alerts that no alarm fires.
    pub(super) fn of_causes<'a>(&self, unheld: impl Iterator<Item = &'a Entry>) -> Causes {
        let Situation { register, alarms, waivers, stored, after_ms, now_ms, .. } = *self;
        // A cause takes over the alert of an alarm that has ended, unless it has one of its own.
        let mut own = BTreeMap::<&str, &Alert>::new();
        let unheld = Vec::from_iter(unheld.filter_map(|it| Some((it.alert.fault()?, &it.alert))));
        for &(id, alert) in &unheld {
            if own.get(id).is_none_or(|it| it.position.is_some()) {
                own.insert(id, alert);
            }
        }
        let alarmed: BTreeSet<&str> = alarms.alerts().filter_map(Alert::fault).collect();
        let critical = alarms.alerts().filter(|it| it.is_critical()).filter_map(Alert::fault);
        let critical = BTreeSet::from_iter(critical);
        let (steps, is_settled) = (alarms.firing_steps(), alarms.settled(waivers));
        // Whatever is behind the log may not know yet that a fault has cleared.
        let known_ms = |at: Position, at_ms| if at >= stored { now_ms } else { at_ms };
        let (mut causes, mut untold, mut excused) =
            (Causes::default(), Vec::new(), BTreeSet::new());
        for record @ Record { tracked, .. } in register.open.values() {
            let (id, earlier) = (tracked.id.as_str(), own.get(tracked.id.as_str()).copied());
            let fires = earlier.is_some_and(|it| it.position.is_none());
            if record.is_doubted && !fires {
                continue;
            }
            let is_theirs = alarmed.contains(id)
                || steps.contains(&(tracked.opened.position, tracked.fault.witness.topic()));
            match record.cover(waivers) {
                Cover::Whole(answer) => {
                    // An alarm may have fired for something that has come since the last answer.
                    let is_stale = answer.is_some_and(|it| Some(it.position) < register.audited);
                    if is_stale && earlier.is_some() && !fires {
                        causes.undecided.insert(id.into());
                        causes.await_an_audit = true;
                    }
                    excused.insert(id);
                    continue;
                }
                Cover::Unknown => causes.await_an_audit |= fires || !is_theirs,
                Cover::Partial(fault, age, answer) => {
                    let seen = answer.map(|it| (it.position, it.unix_ms));
                    let (at, at_ms) = seen.unwrap_or((register.through, register.through_ms));
                    let due_ms = age.unix_ms.saturating_add(after_ms);
                    // A warning doesn't speak for a prefix that something delivers.
                    let is_due = |it: &Delivered| {
                        it.unix_ms.saturating_add(after_ms)
                            <= known_ms(register.through, register.through_ms)
                            && is_settled(it.position)
                            && !record.excuses(waivers).iter().any(|own| own.holds(&it.header))
                    };
                    let is_outgrown = record.delivered.iter().any(is_due)
                        && !critical.contains(id)
                        && earlier.map_or(alarmed.contains(id), |it| !it.is_critical());
                    let may_begin = !is_theirs && is_settled(age.position);
                    if fires || is_outgrown || may_begin && due_ms <= known_ms(at, at_ms) {
                        let mut alert = alert_of(record, fault, earlier.filter(|_| !is_outgrown));
                        let apart = ("position".into(), tracked.opened.position.0.to_string());
                        alert.labels.extend(is_outgrown.then_some(apart));
                        causes.firing.push(alert);
                        continue;
                    }
                    causes.await_an_audit |= may_begin && answer.is_some() && due_ms <= now_ms;
                }
            }
            if fires || earlier.is_some() && !alarmed.contains(id) {
                causes.undecided.insert(id.into());
            } else if !is_theirs {
                untold.push((tracked, Vec::from_iter(listed_prefixes(&tracked.fault.witness))));
            }
        }
        let is_ending = |id: &&str| {
            !untold.is_empty() && (excused.contains(id) || !register.open.contains_key(*id))
        };
        let ending =
            unheld.iter().filter(|(id, alert)| is_ending(id) && goes_on(alert, register, &untold));
        causes.undecided.extend(ending.map(|it| it.0.into()));
        for record in register.cleared.iter().filter(|it| register.is_unconfirmed(it)) {
            let id = record.tracked.id.as_str();
            let fires =
                own.get(id).is_some_and(|it| it.position.is_none() || !alarmed.contains(id));
            if fires && !register.open.contains_key(id) {
                causes.await_an_audit = true;
                if !matches!(record.cover(waivers), Cover::Whole(_)) {
                    causes.undecided.insert(id.into());
                }
            }
        }
        causes
    }
}

/// Whether what an alert was about stands with another root cause, which has yet to fire.
fn goes_on(alert: &Alert, register: &Register, untold: &[(&TrackedFault, Vec<Prefix>)]) -> bool {
    let is_of_its_step = |it: &TrackedFault| {
        alert.position == Some(it.opened.position.0) && alert.is_about(&it.fault.witness)
    };
    let cleared = register.cleared.iter().rev().map(|it| &it.tracked);
    let last = cleared.clone().find(|it| Some(it.id.as_str()) == alert.fault());
    let last = last.filter(|it| !register.open.contains_key(&it.id));
    let all = cleared.chain(register.open.values().map(|it| &it.tracked));
    let earlier = last.into_iter().chain(all.filter(|it| is_of_its_step(it)));
    // A cause that stays open for what is excused no longer lists what the alert named.
    let prefixes = earlier.flat_map(|it| listed_prefixes(&it.fault.witness));
    let prefixes = Vec::from_iter(prefixes.chain(alert.destinations()));
    let overlaps = |new: &Prefix| prefixes.iter().any(|it| it.overlaps(*new));
    untold.iter().any(|(new, listed)| {
        alert.is_about(&new.fault.witness) && (is_of_its_step(new) || listed.iter().any(overlaps))
    })
}

/// It keeps the labels of an `earlier` one, and so goes on as that.
fn alert_of(record: &Record, left: &Fault, earlier: Option<&Alert>) -> Alert {
    let shown = TrackedFault { fault: record.blamed(left.clone()), ..record.tracked.clone() };
    let mut alert = Alert::of_fault(&shown);
    earlier.inspect(|it| alert.labels.clone_from(&it.labels));
    alert
}
