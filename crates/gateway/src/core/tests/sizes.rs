//! The work and the messages that large input causes are bounded.

use hopcheck_model::{Hop, Judgement, Violation};
use prost::Message;

use super::*;

#[test]
fn a_bad_line_that_was_parsed_aside_is_not_parsed_again() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    let bad = br#"{"switch": "a", "seq": 1, "ops": 7}"#;
    let parsed = Some(script.core.parser().unwrap().parse(bad, true).into());
    // This text would pass, so a second look at it shows.
    let json = r#"{"switch": "a", "seq": 1, "ops": []}"#.into();
    script.core.handle_lines(call, [Line { id: 0, json, parsed }], (0, 0), 0);
    assert!(script.forwarded().is_empty());
    assert_eq!(script.read(call), "a1 refused");
}

#[test]
fn the_holds_of_a_long_step_come_in_small_responses_and_before_its_verdicts() {
    const LINES: usize = 50_000;
    let mut script = Script::new();
    let call = script.open(|it| it.mode = Mode::Atomic);
    script.send(call, &vec!["a"; LINES].join(" "));
    script.core.handle_end(call);
    let tickets = script.forwarded();
    tickets.iter().for_each(|&ticket| script.held(ticket));
    script.unsafe_at(&tickets, 1);
    let (mut holds, mut verdicts) = (0, 0);
    while let Some(response) = script.core.poll_response(call).map(Response::encode) {
        assert!(response.encoded_len() < 2 * hopcheck_api::BATCH_BYTES);
        (holds, verdicts) = (holds + response.holds.len(), verdicts + response.verdicts.len());
        assert!(verdicts == 0 || holds == LINES);
    }
    assert_eq!(verdicts, LINES);
}

/// Answers a call's lines with loops of 100 hops, and returns the hops that it sent.
fn storm(script: &mut Script, call: CallId, seqs: std::ops::RangeInclusive<u64>) -> Vec<Vec<Hop>> {
    script.send(call, &Vec::from_iter(seqs.map(|seq| format!("a{seq}"))).join(" "));
    let answer = |ticket| {
        let hop = |n| {
            format!(
                r#"{{"switch": "r{n}", "seq": {ticket}, "in": "w", "out": "e", "rule": "route"}}"#
            )
        };
        let witness: Violation = serde_json::from_str(&format!(
            r#"{{"kind": "loop", "paths": [{{"end": "loop", "hops": [{}]}}], "header":
                {{"vrf": "default", "dst": "10.0.0.1", "src": "0.0.0.0", "proto": 0, "sport": 0, "dport": 0, "dscp": 0}}}}"#,
            Vec::from_iter((0..100).map(hop)).join(",")
        ))
        .unwrap();
        let hops = Vec::from_iter(witness.hops().cloned());
        let judgement = Judgement { violations: vec![witness], ..Judgement::default() };
        let verdict = hopcheck_model::Verdict::of_step(Position(ticket), judgement);
        (ticket, Answer::Judged(verdict.into()), hops)
    };
    let answers = Vec::from_iter(script.forwarded().into_iter().map(answer));
    let tell = |(ticket, answer, hops)| {
        script.tell(ToGateway::Answers(vec![(ticket, answer)]));
        hops
    };
    answers.into_iter().map(tell).collect()
}

#[test]
fn unread_witnesses_wait_packed_and_come_out_whole() {
    let mut script = Script::new();
    // As they come, they would take five times this.
    script.core.most_unread_weight = 4 << 20;
    let call = script.open(|_| {});
    let sent = storm(&mut script, call, 1..=1000);
    assert_eq!(script.core.failure(call), None);
    let responses = std::iter::from_fn(|| script.core.poll_response(call));
    let hops =
        |it: Verdict| Vec::from_iter(it.decode_verdict().unwrap().violations[0].hops().cloned());
    assert!(responses.flat_map(|it| it.encode().verdicts).map(hops).eq(sent));
    assert_eq!(script.core.unread_weight, 0);
}

#[test]
fn only_the_call_with_most_unread_is_ended_once_they_are_too_many() {
    let mut script = Script::new();
    script.core.most_unread_weight = 256 << 10;
    let [stopped, slow] = [(); 2].map(|()| script.open(|_| {}));
    storm(&mut script, stopped, 1..=10);
    storm(&mut script, slow, 1..=2);
    storm(&mut script, stopped, 11..=1000);
    assert_eq!(script.core.failure(stopped), Some(&Failure::Unread));
    assert_eq!(script.read(slow), "a1 unsafe, a2 unsafe");
    assert_eq!(script.core.unread_weight, 0);
}
