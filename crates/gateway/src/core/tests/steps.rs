//! A dry run or an atomic step has one answer.

use hopcheck_model::Outcome;

use super::*;

fn whole(mode: Mode, lines: &str) -> (Script, CallId, Vec<Ticket>) {
    let mut script = Script::new();
    let call = script.open(|it| it.mode = mode);
    script.send(call, lines);
    script.core.handle_end(call);
    let tickets = script.forwarded();
    (script, call, tickets)
}

#[test]
fn a_leader_that_answers_only_some_lines_has_answered_none() {
    for mode in [Mode::Atomic, Mode::DryRun { atomic: true }, Mode::DryRun { atomic: false }] {
        let (mut script, call, tickets) = whole(mode, "a1 b1 b2");
        script.unsafe_at(&tickets[..2], 4);
        assert_eq!(script.read(call), "");
        script.new_leader();
        assert_eq!(script.forwarded(), tickets);
        script.unsafe_at(&tickets[..1], 5);
        assert_eq!(script.read(call), "");
        script.unsafe_at(&tickets[1..], 5);
        assert_eq!(script.read(call), "a1 unsafe, b1 unsafe, b2 unsafe");
        assert!(script.core.is_done(call));
    }
}

#[test]
fn an_atomic_step_is_a_repeat_only_if_all_its_lines_repeat_one_step() {
    let at = |position| Answer::Safe(Position(position));
    for (second, verdicts) in [
        (at(1), "a1 safe, b1 safe"),
        (at(2), "a1 refused, b1 refused"),
        (Answer::Refused("other ops".into()), "a1 refused, b1 refused"),
    ] {
        let (mut script, call, tickets) = whole(Mode::Atomic, "a1 b1");
        script.tell(ToGateway::Answers(tickets.into_iter().zip([at(1), second]).collect()));
        assert_eq!(script.read(call), verdicts);
    }
}

#[test]
fn the_lines_of_a_step_pass_their_deadline_together() {
    let mut script = Script::new();
    let call = script.open(|it| (it.mode, it.deadline_us) = (Mode::Atomic, Some(50)));
    script.send(call, "a1!");
    script.now_us = 30;
    script.send(call, "b1");
    script.core.handle_end(call);
    script.core.handle_time(50);
    script.forwarded();
    assert_eq!(script.read(call), "a1 deadline, b1 deadline");
}

impl Script {
    /// Turns these lines down, in one message.
    pub(super) fn unsafe_at(&mut self, tickets: &[Ticket], position: u64) {
        let verdict = Arc::new(hopcheck_model::Verdict {
            result: Outcome::Unsafe,
            position: Some(Position(position)),
            recorded: Some(false),
            ..Default::default()
        });
        let answers = tickets.iter().map(|&it| (it, Answer::Judged(verdict.clone())));
        self.tell(ToGateway::Answers(answers.collect()));
    }
}

#[test]
fn lines_with_one_id_are_one_attempt_only_if_the_client_has_named_that() {
    for is_keyed in [false, true] {
        let mut script = Script::new();
        let call = script.open(|it| (it.mode, it.is_keyed) = (Mode::IfSafe, is_keyed));
        script.send(call, "a1 a1");
        let [.., ToLeader::IfSafe(lines), ToLeader::Progress(_)] = &script.messages()[..] else {
            panic!()
        };
        assert_eq!(lines[0].1 == lines[1].1, is_keyed);
    }
}

#[test]
fn a_line_is_numbered_as_gateways_of_every_release_do() {
    let mut script = Script::new();
    let call = script.open(|it| it.sending = Sendings::Given(1));
    script.send(call, "a1");
    let [ToLeader::Submit(lines), ..] = &script.messages()[..] else { panic!() };
    assert_eq!(Vec::from_iter(lines.iter().map(|it| it.sending)), [0x9e37_79b9_7f4a_7c15]);
}

#[test]
fn a_gated_line_that_retention_has_dropped_is_not_said_to_be_unrecorded() {
    let forgotten =
        "this seq was used up so long ago that its verdict is no longer retained; send a later one";
    let agrees = hopcheck_model::Verdict {
        reason: Some(hopcheck_model::Reason::NotRetained.to_string()),
        ..Default::default()
    };
    for (answer, recorded) in [
        (Answer::Refused(forgotten.into()), None),
        (Answer::Judged(agrees.into()), None),
        (Answer::Refused("other ops".into()), Some(false)),
    ] {
        let (mut script, call, tickets) = whole(Mode::IfSafe, "a1");
        script.tell(ToGateway::Answers(vec![(tickets[0], answer)]));
        let verdicts = script.core.poll_response(call).unwrap().encode().verdicts;
        assert_eq!(verdicts[0].decode_verdict().unwrap().recorded, recorded);
    }
}
