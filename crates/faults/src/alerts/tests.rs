use hopcheck_ledger::{Base, Head};

use super::*;
use crate::register::id_of;
use crate::register::tests::{a_loop, at};
use crate::stored;

/// Sends what is due at a time, with the log at a position, and returns whether each alert fires.
fn send(outbox: &mut Outbox, register: &Register, (now_ms, stored): (u64, u64)) -> Vec<bool> {
    // Alarms that began later than every fault answer for none.
    let mut alarms = Alarms::default();
    alarms.handle_progress(&Head { stored: Position(1_000_000), ..Head::default() }, now_ms);
    let (alarms, stored, waivers, blind_spots) = (&alarms, Position(stored), &[][..], &[][..]);
    outbox.update(
        "w",
        &Situation { register, alarms, waivers, blind_spots, stored, after_ms: 10, now_ms },
    );
    let Some(due) = outbox.poll_notification(now_ms) else { return Vec::new() };
    let fires = due.alerts.iter().map(|alert| alert.1.is_none()).collect();
    outbox.handle_sent(due);
    fires
}

const LATER: (u64, u64) = (10, 0);

#[test]
fn an_alert_outlasts_clearings_that_no_audit_has_confirmed() {
    let (fault, mut register, outbox) = (a_loop(), Register::default(), &mut Outbox::default());
    register.sight(&fault, &at(1), None);
    assert_eq!(send(outbox, &register, LATER), [true]);
    for position in [2, 4] {
        register.sight(&fault, &at(position - 1), None);
        register.clear(&id_of(&fault), &at(position));
        assert!(send(outbox, &register, LATER).is_empty() && outbox.awaits_an_audit(&register));
    }
    register.audited = Some(Position(4));
    assert_eq!(send(outbox, &register, LATER), [false]);
    assert!(send(outbox, &register, LATER).is_empty() && !outbox.awaits_an_audit(&register));
}

#[test]
fn an_alert_is_resolved_by_a_new_base_unless_that_has_the_fault_too() {
    for (faults, sent) in [(&[][..], &[false][..]), (&[a_loop()], &[])] {
        let (mut register, outbox) = (Register::default(), &mut Outbox::default());
        register.sight(&a_loop(), &at(0), None);
        assert_eq!(send(outbox, &register, LATER), [true]);
        register = register.rebased(Base::Done { load: 2 }, 0);
        assert!(send(outbox, &register, LATER).is_empty());
        register.take_audit(faults, true, &at(0), None);
        register.audited = Some(Position(0));
        assert_eq!(send(outbox, &register, LATER), sent);
        assert_eq!(outbox.alerts.len(), faults.len());
    }
}

#[test]
fn a_fault_pages_only_once_the_tracker_has_seen_it_last() {
    let (mut register, outbox) = (Register::default(), &mut Outbox::default());
    register.sight(&a_loop(), &at(1), None);
    assert!(send(outbox, &register, (9, 0)).is_empty());
    assert!(send(outbox, &register, (1000, 5)).is_empty());
    register.through_ms = 10;
    assert_eq!(send(outbox, &register, (1000, 5)), [true]);
}

#[test]
fn an_alert_that_an_older_release_fired_is_not_sent_again_but_is_resolved() {
    let mut register = Register::default();
    register.sight(&a_loop(), &at(1), None);
    let mut old = serde_json::to_value(&register).unwrap();
    let record = &mut old["open"][id_of(&a_loop()).as_str()];
    record.as_object_mut().unwrap().remove("is_reported").unwrap();
    record["firing"] = true.into();
    for bytes in [[&[1], old.to_string().as_bytes()].concat(), stored::encode(&old)] {
        let mut register: Register = stored::decode(&bytes).unwrap();
        let outbox = &mut Outbox::inherited(&register, "w");
        assert!(send(outbox, &register, LATER).is_empty());
        register.take_audit(&[], true, &at(2), None);
        register.audited = Some(Position(2));
        assert_eq!(send(outbox, &register, LATER), [false]);
    }
}
