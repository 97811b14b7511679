//! The work and the messages that large input causes are bounded.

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
    script.core.handle_lines(call, [Line { id: 0, json, parsed }], 0, 0);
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
