//! Each line leaves its lane once, and in order.

use super::*;

#[test]
fn a_deadline_frees_the_verdicts_behind_it_and_its_line_is_still_resent() {
    let mut script = Script::new();
    let call = script.open(|settings| settings.deadline_us = Some(50));
    script.send(call, "a1 a2 a3!");
    script.core.handle_end(call);
    let [a1, a2] = script.forwarded()[..] else { panic!() };
    script.safe(a2);
    script.now_us = 50;
    script.core.handle_time(50);
    assert_eq!(script.read(call), "a1 deadline, a2 safe, a3 refused");
    assert!(script.core.is_done(call));
    script.new_leader();
    assert_eq!(script.forwarded(), [a1]);
    script.safe(a1);
    assert_eq!((script.read(call).as_str(), script.core.entries.len()), ("", 0));
}

#[test]
fn a_line_that_was_overdue_before_it_was_sent_holds_up_no_other() {
    let mut script = Script::new();
    let call = script.open(|settings| settings.deadline_us = Some(50));
    script.send(call, "a1");
    script.now_us = 50;
    script.core.handle_time(50);
    script.send(call, "a2");
    let [_, a2] = script.forwarded()[..] else { panic!() };
    script.safe(a2);
    assert_eq!(script.read(call), "a1 deadline, a2 safe");
}

fn gated(lines: &str) -> (Script, CallId, Ticket, Ticket) {
    let mut script = Script::new();
    let call = script.open(|it| it.mode = Mode::IfSafe);
    script.send(call, lines);
    let [first, second] = script.forwarded()[..] else { panic!() };
    (script, call, first, second)
}

fn record_as(script: &mut Script, ticket: Ticket, seq: u64) {
    script.tell(ToGateway::Answers(vec![(ticket, Answer::Numbered(Seq(seq)))]));
    script.safe(ticket);
}

#[test]
fn a_line_with_no_seq_follows_those_that_came_before_it() {
    for is_recorded in [true, false] {
        let (mut script, call, numbered, bare) = gated("a1 a");
        if is_recorded {
            record_as(&mut script, bare, 2)
        } else {
            script.unsafe_at(&[bare], 9)
        }
        assert_eq!(script.read(call), "");
        script.safe(numbered);
        let second = if is_recorded { "a2 safe" } else { "a0 unsafe" };
        assert_eq!(script.read(call), format!("a1 safe, {second}"));
    }
}

#[test]
fn the_seq_that_the_gate_gives_decides_over_the_order_of_arrival() {
    let (mut script, call, numbered, bare) = gated("a2 a");
    script.held(numbered);
    record_as(&mut script, bare, 1);
    script.safe(numbered);
    assert_eq!(script.read(call), "a1 safe, a2 safe");

    let (mut script, call, bare, numbered) = gated("a a1");
    script.held(bare);
    script.safe(numbered);
    record_as(&mut script, bare, 2);
    assert_eq!(script.read(call), "a1 safe, a2 safe");
}
