//! What the lies of `tamper` need of a load. On a starved machine one pass through the faults can
//! end before some client has had any answer, so the load goes on until nothing here is lacking.

use crate::Record;
use crate::record::{Event, Way};
use crate::tamper::{
    after_a_withdrawal, before_a_plain_change, first_watched, is_of_a_flood, is_undone_step,
};
use hopcheck_model::{Outcome, Position, Verdict};

pub type Want = (&'static str, fn(&Record) -> bool);

pub const WANTS: &[Want] = &[
    ("a watched change", |record| first_watched(record).is_some()),
    ("two changes of spine0", |record| before_a_plain_change(record).is_some()),
    ("a safe change", |record| any(record, "orderly", is_safe)),
    ("an unexpected fault", |record| any(record, "orderly", is_alarm)),
    ("a fault after a waiver's withdrawal", |record| after_a_withdrawal(record).is_some()),
    ("a change with a deadline", |record| any(record, "hurried", |_| true)),
    ("an owed verdict on a call", |record| has_settling(record, "orderly")),
    ("an owed verdict in a watch", |record| has_settling(record, "follower")),
    ("a safe repeat", |record| any(record, "repeater", is_safe)),
    ("a change of a flood", |record| {
        record.answers().any(|(id, _, it)| is_of_a_flood(record.request(id)) && is_safe(it))
    }),
    ("a safe dry run", |record| any(record, "dry", is_safe)),
    ("a dry run after an acknowledgement", |record| {
        let firsts = record.answers_to("dry").filter(|&(_, line, _)| line == 0);
        firsts.filter(|(.., it)| it.position > Some(Position(0))).count() >= 2
    }),
    ("two gated changes of leaf2", |record| count(record, "gate2", is_recorded) >= 2),
    ("a change of leaf2 that is turned down", |record| any(record, "gate2", is_alarm)),
    ("a gated change of leaf3", |record| any(record, "gate3", is_recorded)),
    ("an atomic step with a second line for leaf6", |record| {
        let mut answers = record.answers_to("atomic");
        answers.any(|(_, line, it)| line == 1 && is_of(it, "leaf6") && is_recorded(it))
    }),
    ("a change of leaf9", |record| {
        record.answers().any(|(.., it)| is_of(it, "leaf9") && is_recorded(it))
    }),
    ("a recorded change's retry", |record| any_retry(record, is_recorded)),
    ("a turned-down change's retry", |record| any_retry(record, is_turned_down)),
    ("an undone change's retry", |record| any_retry(record, |it| it.result == Outcome::Refused)),
    ("a late copy of an edit", |record| {
        any_copy(record, |it| it.switch.is_none() && !it.leaves_gap())
    }),
    ("a recorded atomic step's copy", |record| {
        any_copy(record, |it| it.switch.is_some() && is_recorded(it))
    }),
    ("a turned-down atomic step's copy", |record| {
        any_copy(record, |it| it.switch.is_some() && is_turned_down(it))
    }),
    ("an undone atomic step's copy", |record| {
        record.iter().any(|(_, event)| matches!(event, Event::Copied(it) if is_undone_step(it)))
    }),
    ("a question in a blind spot", has_question_in_a_blind_spot),
    ("a suspicion", |record| any(record, "ring", |it| !it.suspected.is_empty())),
    // Of so many, some were true for long enough, and some are over by the end.
    ("twenty timed faults", |record| count(record, "ring", |it| !is_safe(it)) >= 20),
];

fn count(record: &Record, client: &str, is_wanted: fn(&Verdict) -> bool) -> usize {
    record.answers_to(client).filter(|(.., it)| is_wanted(it)).count()
}

fn any(record: &Record, client: &str, is_wanted: fn(&Verdict) -> bool) -> bool {
    count(record, client, is_wanted) > 0
}

fn has_settling(record: &Record, client: &str) -> bool {
    record
        .iter()
        .any(|(_, it)| matches!(it, Event::Settled(id, _) if record.request(*id).client == client))
}

fn any_retry(record: &Record, is_wanted: fn(&Verdict) -> bool) -> bool {
    record.iter().any(|(_, event)| matches!(event, Event::Retried(_, _, it) if is_wanted(it)))
}

fn any_copy(record: &Record, is_wanted: fn(&Verdict) -> bool) -> bool {
    record
        .iter()
        .any(|(_, event)| matches!(event, Event::Copied(it) if it.verdicts.iter().any(is_wanted)))
}

fn is_of(verdict: &Verdict, switch: &str) -> bool {
    verdict.switch.as_deref() == Some(switch)
}

fn is_safe(verdict: &Verdict) -> bool {
    verdict.result == Outcome::Safe
}

fn is_alarm(verdict: &Verdict) -> bool {
    verdict.result == Outcome::Unsafe && !verdict.expected
}

fn is_recorded(verdict: &Verdict) -> bool {
    verdict.recorded == Some(true)
}

fn is_turned_down(verdict: &Verdict) -> bool {
    verdict.leaves_gap() && verdict.position.is_some()
}

/// It is asked and answered before anything is done about the blind spot.
fn has_question_in_a_blind_spot(record: &Record) -> bool {
    let mut since = None;
    record.iter().any(|(index, event)| {
        match event {
            Event::Blind(..) => since = Some(index),
            Event::Sent(it) if it.client == "blind" || it.way == Way::Trust => since = None,
            _ => {}
        }
        matches!(event, Event::Answered(id, ..)
            if since.is_some_and(|at| at < *id) && record.request(*id).client == "near")
    })
}
