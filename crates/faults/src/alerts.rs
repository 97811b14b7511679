//! Decides which alerts are due, and words them as Alertmanager does.

use std::time::{Duration, UNIX_EPOCH};

use hopcheck_model::{Kind, Moment, Name, TrackedFault, Waiver};
use serde_json::{Value, json};

use crate::register::{Record, Register};

const ALERT_NAME: &str = "HopcheckFault";
/// Alertmanager's spelling of "no end yet".
const NEVER: &str = "0001-01-01T00:00:00Z";

/// Alerts to send together. Those that are resolved come first.
pub struct Notification {
    alerts: Vec<(TrackedFault, bool)>,
    now_ms: u64,
}

impl Register {
    /// The alerts that begin or end now, and with `repeat`, those that go on. A fault fires once it
    /// has stood for `after_ms`, unless it is expected or one of the waivers in force covers it. It
    /// is resolved only once an audit has confirmed that it cleared.
    pub fn due_alerts(
        &self,
        after_ms: u64,
        waivers: &[Waiver],
        repeat: bool,
        now_ms: u64,
    ) -> Option<Notification> {
        let fires = |record: &Record| {
            let tracked = &record.tracked;
            (tracked.cleared.is_none() || record.firing && self.is_unconfirmed(record))
                && (record.firing || tracked.opened.unix_ms.saturating_add(after_ms) <= now_ms)
                && !tracked.expected
                && record.waiver(waivers).is_none()
        };
        let records = self.cleared.iter().chain(self.open.values()).map(|it| (it, fires(it)));
        let due = records.filter(|&(record, fires)| fires != record.firing || fires && repeat);
        let mut alerts: Vec<_> =
            due.map(|(record, fires)| (record.tracked.clone(), fires)).collect();
        alerts.sort_by_key(|&(_, fires)| fires);
        (!alerts.is_empty()).then_some(Notification { alerts, now_ms })
    }

    /// Whether an alert waits for an audit, to be resolved.
    pub fn holds_an_alert(&self) -> bool {
        self.cleared.iter().any(|record| record.firing && self.is_unconfirmed(record))
    }

    /// The webhook has taken it.
    pub fn note_sent(&mut self, sent: &Notification) {
        for (fault, fires) in &sent.alerts {
            let is_it =
                |it: &&mut Record| it.tracked.id == fault.id && it.tracked.opened == fault.opened;
            let open = self.open.get_mut(&fault.id).into_iter();
            open.chain(&mut self.cleared).find(is_it).into_iter().for_each(|it| it.firing = *fires);
        }
    }
}

impl Notification {
    /// As Alertmanager posts to a webhook receiver.
    pub fn for_receiver(&self) -> Value {
        let alerts = self.alerts.iter().map(|(fault, fires)| {
            let mut alert = self.alert(fault, *fires);
            alert["status"] = status(*fires).into();
            alert["fingerprint"] = fault.id.as_str().into();
            alert["generatorURL"] = "".into();
            alert
        });
        json!({
            "version": "4",
            "groupKey": format!("{{}}:{{alertname=\"{ALERT_NAME}\"}}"),
            "truncatedAlerts": 0,
            "status": status(self.alerts.iter().any(|&(_, fires)| fires)),
            "receiver": "hopcheck",
            "groupLabels": {"alertname": ALERT_NAME},
            "commonLabels": {"alertname": ALERT_NAME},
            "commonAnnotations": {},
            "externalURL": "",
            "alerts": alerts.collect::<Vec<_>>(),
        })
    }

    /// As Alertmanager itself takes them.
    pub fn for_alertmanager(&self) -> Value {
        self.alerts.iter().map(|(fault, fires)| self.alert(fault, *fires)).collect()
    }

    /// Labels name the alert, so they hold nothing that changes while the fault stands.
    fn alert(&self, tracked: &TrackedFault, fires: bool) -> Value {
        let witness = &tracked.fault.witness;
        let severity = if witness.kind == Kind::Inconsistent { "warning" } else { "critical" };
        let mut labels = json!({"alertname": ALERT_NAME, "fault": tracked.id, "kind": witness.kind, "severity": severity});
        witness.intent.iter().for_each(|id: &Name| labels["intent"] = id.as_str().into());
        let shown = &witness.addresses[..witness.addresses.len().min(8)];
        let mut annotations = json!({
            "summary": tracked.fault.cause,
            "destinations": shown.join(", "),
            "opened": tracked.opened.to_string(),
        });
        tracked.blast.iter().for_each(|blast| annotations["blast"] = blast.to_string().into());
        let cleared = tracked.cleared.iter().filter(|_| !fires);
        cleared.for_each(|at| annotations["cleared"] = at.to_string().into());
        let ended_ms = tracked.cleared.as_ref().map_or(self.now_ms, |at: &Moment| at.unix_ms);
        json!({
            "labels": labels,
            "annotations": annotations,
            "startsAt": time(tracked.opened.unix_ms),
            "endsAt": if fires { NEVER.to_owned() } else { time(ended_ms) },
        })
    }
}

fn status(fires: bool) -> &'static str {
    if fires { "firing" } else { "resolved" }
}

fn time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

#[cfg(test)]
mod tests {
    use hopcheck_ledger::Base;
    use hopcheck_model::Position;

    use super::*;
    use crate::register::id_of;
    use crate::register::tests::{a_loop, at};

    /// Sends what is due, and returns whether each alert fires.
    fn send(register: &mut Register) -> Vec<bool> {
        let Some(due) = register.due_alerts(0, &[], false, 0) else { return Vec::new() };
        register.note_sent(&due);
        due.alerts.iter().map(|alert| alert.1).collect()
    }

    #[test]
    fn an_alert_outlasts_clearings_that_no_audit_has_confirmed() {
        let (fault, mut register) = (a_loop(), Register::default());
        register.sight(&fault, &at(1), false);
        assert_eq!(send(&mut register), [true]);
        for position in [2, 4] {
            register.sight(&fault, &at(position - 1), false);
            register.clear(&id_of(&fault), &at(position));
            assert!(send(&mut register).is_empty() && register.holds_an_alert());
        }
        register.audited = Some(Position(4));
        assert_eq!(send(&mut register), [false]);
        assert!(send(&mut register).is_empty() && !register.holds_an_alert());
    }

    #[test]
    fn an_alert_is_resolved_by_a_new_base_unless_that_has_the_fault_too() {
        for (faults, sent) in [(&[][..], &[false][..]), (&[a_loop()], &[])] {
            let mut register = Register::default();
            register.sight(&a_loop(), &at(0), false);
            assert_eq!(send(&mut register), [true]);
            register = register.rebased(Base::Done { load: 2 }, 0);
            assert!(send(&mut register).is_empty());
            register.take_audit(faults, true, &at(0));
            register.audited = Some(Position(0));
            assert_eq!(send(&mut register), sent);
            assert_eq!(register.open.values().filter(|it| it.firing).count(), faults.len());
        }
    }
}
