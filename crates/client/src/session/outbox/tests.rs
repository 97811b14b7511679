//! What is sent again, and what is reported.

use std::time::Duration;

use hopcheck_api::Verdict;

use super::*;

fn outbox(lines: &[(&str, u64)], deadline: Option<Instant>) -> Outbox {
    let mut outbox = Outbox::default();
    for (id, (switch, seq)) in lines.iter().enumerate() {
        let line = format!(r#"{{"switch": "{switch}", "seq": {seq}, "ops": []}}"#);
        outbox.push(id as u64, line.into(), deadline);
    }
    outbox
}

fn sent(outbox: &mut Outbox) -> Vec<u64> {
    outbox.poll_request().unwrap_or_default().changes.iter().map(|it| it.id).collect()
}

fn answer(outbox: &mut Outbox, number: u64) -> Vec<Event> {
    let verdicts = vec![Verdict::safe(number, "a", Seq(1), Position(1))];
    let mut events = Vec::new();
    let response = SubmitResponse { verdicts, ..SubmitResponse::default() };
    outbox.handle_response(response, &mut events).unwrap();
    events
}

#[test]
fn a_resend_has_the_unanswered_lines_with_each_switch_in_seq_order() {
    let mut outbox = outbox(&[("c", 1), ("a", 7), ("b", 1), ("a", 6), ("b", 2)], None);
    assert_eq!(sent(&mut outbox), [1, 2, 3, 4, 5]);
    answer(&mut outbox, 1);
    outbox.restart();
    assert_eq!(sent(&mut outbox), [3, 4, 2, 5]);
}

#[test]
fn after_a_call_with_held_lines_the_input_is_read_further_and_unsent_lines_go_first() {
    let mut outbox = outbox(&[("a", 2), ("a", 3)], None);
    assert_eq!(sent(&mut outbox), [1, 2]);
    let holds = [1, 2].map(|id| hopcheck_api::Hold { id, waits_for: "a1".into() }).into();
    let response = SubmitResponse { holds, ..SubmitResponse::default() };
    outbox.handle_response(response, &mut Vec::new()).unwrap();
    while outbox.has_room() {
        outbox.push(9, r#"{"switch": "b", "ops": []}"#.into(), None);
    }
    outbox.restart();
    assert!(outbox.has_room());
    assert_eq!(outbox.unsent, Vec::from_iter((3..3 + WINDOW_LINES as u64).chain([1, 2])));
    // A gateway in a crowd reads only a few lines, so the search mustn't go by those alone.
    for _ in 0..WINDOW_LINES {
        assert!(outbox.has_room());
        outbox.push(9, r#"{"switch": "b", "ops": []}"#.into(), None);
    }
}

#[test]
fn a_resync_doesnt_pass_a_line_whose_predecessor_has_been_answered_since_its_hold() {
    let resent = |is_answered: bool| {
        let mut outbox = outbox(&[("a", 1), ("a", 2 + u64::from(!is_answered))], None);
        outbox.push(2, r#"{"switch": "a", "seq": 4, "resync": true, "ops": []}"#.into(), None);
        outbox.restart();
        assert_eq!(sent(&mut outbox), [1, 2, 3]);
        let holds = vec![hopcheck_api::Hold { id: 2, waits_for: "a".into() }];
        let response = SubmitResponse { holds, ..SubmitResponse::default() };
        outbox.handle_response(response, &mut Vec::new()).unwrap();
        answer(&mut outbox, 1);
        outbox.restart();
        sent(&mut outbox)
    };
    assert_eq!((resent(true), resent(false)), (vec![2, 3], vec![3, 2]));
}

#[test]
fn a_first_call_has_the_lines_as_they_were_given() {
    let mut outbox = outbox(&[("a", 7), ("a", 6)], None);
    outbox.restart();
    assert_eq!(sent(&mut outbox), [1, 2]);
}

#[test]
fn an_overdue_line_is_answered_once_and_still_delivered() {
    let start = Instant::now();
    let deadline = start + Duration::from_secs(1);
    let (mut outbox, mut events) = (outbox(&[("a", 1)], Some(deadline)), Vec::new());
    assert_eq!(outbox.handle_time(start, &mut events), Some(deadline));
    assert_eq!(outbox.handle_time(deadline, &mut events), None);
    let [Event::Answered { id: 0, verdict }] = &events[..] else { panic!("{events:?}") };
    assert_eq!((verdict.unknown_reason(), verdict.seq), (Some(Reason::Deadline), Some(Seq(1))));
    assert!(outbox.is_answered() && !outbox.is_delivered());
    assert_eq!(sent(&mut outbox), [1]);
    assert!(answer(&mut outbox, 1).is_empty() && outbox.is_empty());
}

#[test]
fn a_resync_that_was_resent_ahead_of_held_lines_is_reported_after_them() {
    let mut outbox = outbox(&[("a", 2), ("a", 3)], None);
    outbox.push(2, r#"{"switch": "a", "seq": 4, "resync": true, "ops": []}"#.into(), None);
    outbox.restart();
    assert_eq!(sent(&mut outbox), [1, 2, 3]);
    let holds = vec![hopcheck_api::Hold { id: 1, waits_for: "a".into() }];
    let mut events = Vec::new();
    outbox.handle_response(SubmitResponse { holds, ..Default::default() }, &mut events).unwrap();
    outbox.restart();
    assert_eq!(sent(&mut outbox), [3, 1, 2]);
    // Another client has sent `seq` 1.
    let verdicts = [3, 1, 2].map(|it| Verdict::safe(it, "a", Seq(it + 1), Position(it + 1))).into();
    outbox.handle_response(SubmitResponse { verdicts, ..Default::default() }, &mut events).unwrap();
    let answered = |event| if let Event::Answered { id, .. } = event { Some(id) } else { None };
    assert_eq!(Vec::from_iter(events.into_iter().filter_map(answered)), [0, 1, 2]);
}

#[test]
fn a_line_with_no_seq_is_not_resent_without_an_earlier_one_of_its_switch_that_was_given_up() {
    let mut outbox = Outbox { is_gated: true, ..Outbox::default() };
    for (id, switch) in (0..).zip(["a", "a", "b", "a"]) {
        outbox.push(id, format!(r#"{{"switch": "{switch}", "ops": []}}"#).into(), None);
    }
    outbox.push(4, r#"{"switch": "a", "seq": 9, "ops": []}"#.into(), None);
    outbox.finish(false);
    assert_eq!(sent(&mut outbox), [1, 2, 3, 4, 5]);
    let held = Heading::of(br#"{"switch": "a"}"#).left_open(Reason::Held, Some("waits".into()));
    let verdicts = vec![Verdict::encode_verdict(2, &held)];
    let mut events = Vec::new();
    outbox.handle_response(SubmitResponse { verdicts, ..Default::default() }, &mut events).unwrap();
    outbox.give_up_followers(&mut events);
    outbox.restart();
    assert_eq!(sent(&mut outbox), [1, 3, 5]);
    let [_, Event::Answered { id: 3, verdict }] = &events[..] else { panic!("{events:?}") };
    assert_eq!(*verdict, held);
}

#[test]
fn a_call_that_breaks_before_it_hears_of_a_hold_does_not_undo_giving_up() {
    let mut outbox = outbox(&Vec::from_iter((2..2000).map(|seq| ("a", seq))), None);
    let gives_up = |outbox: &mut Outbox| {
        outbox.restart();
        outbox.poll_request().unwrap().give_up_held
    };
    outbox.finish(true);
    assert!(!gives_up(&mut outbox), "a later line may release the first");
    let holds = vec![hopcheck_api::Hold { id: 1, waits_for: "seq 1".into() }];
    outbox
        .handle_response(SubmitResponse { holds, ..Default::default() }, &mut Vec::new())
        .unwrap();
    assert!(gives_up(&mut outbox) && gives_up(&mut outbox));
}

/// What each call says, of a source that couldn't send from before its second line until after it.
fn said_after_a_stall(second: &str) -> [String; 2] {
    let mark = |time_us, seq| Mark::new("a".into(), time_us, Seq(seq));
    let mut outbox = outbox(&[("a", 1)], None);
    (1..=100).for_each(|time_us| outbox.lone_mark(mark(time_us, 1)));
    outbox.push(2, format!(r#"{{"switch": "a", {second}, "ops": []}}"#).into(), None);
    (102..=200).for_each(|time_us| outbox.lone_mark(mark(time_us, 2)));
    [(); 2].map(|()| {
        outbox.restart();
        let said = std::iter::from_fn(|| outbox.poll_request()).flat_map(|request| {
            let lines = request.changes.into_iter().map(|it| format!("a{}", it.id));
            lines.chain(request.progress.into_iter().map(|it| format!("t{}", it.time_us)))
        });
        Vec::from_iter(said).join(" ")
    })
}

#[test]
fn the_progress_from_before_a_resync_goes_ahead_of_it_in_every_call() {
    assert_eq!(said_after_a_stall(r#""seq": 2, "resync": true"#), ["a1 t100 a2 t200"; 2]);
}

#[test]
fn any_other_progress_is_merged() {
    assert_eq!(said_after_a_stall(r#""seq": 2, "resync": false"#), ["a1 a2 t200"; 2]);
}

#[test]
fn a_line_that_is_sent_again_says_how_long_it_has_waited() {
    let (mut outbox, start) = (Outbox::default(), Instant::now());
    let at = |ms| Some(start + Duration::from_millis(ms));
    let waits = |outbox: &mut Outbox| {
        let requests = std::iter::from_fn(|| outbox.poll_request());
        Vec::from_iter(requests.map(|it| (it.changes.len(), it.waited_us)))
    };
    for (id, ms) in [(1, 0), (2, 0), (3, 10)] {
        outbox.now = at(ms);
        outbox.push(id, "{}".into(), None);
    }
    outbox.restart();
    assert_eq!(waits(&mut outbox), [(3, 0)]);

    outbox.now = at(500);
    outbox.restart();
    outbox.now = at(501);
    outbox.push(4, "{}".into(), None);
    assert_eq!(waits(&mut outbox), [(2, 500_000), (1, 490_000), (1, 0)]);
}

#[test]
fn a_line_is_owed_once_and_settled_once_whatever_later_gateways_say() {
    let mut outbox = outbox(&[("a", 1)], None);
    let owed = hopcheck_model::Verdict::unknown("a".into(), Seq(1), Reason::Owed);
    let owed = hopcheck_model::Verdict { position: Some(Position(1)), ..owed };
    let mut events = Vec::new();
    for _ in 0..2 {
        assert_eq!(sent(&mut outbox), [1]);
        let verdicts = vec![Verdict::encode_verdict(1, &owed)];
        let response = SubmitResponse { verdicts, ..SubmitResponse::default() };
        outbox.handle_response(response, &mut events).unwrap();
        assert_eq!(outbox.window_lines(), 0);
        outbox.restart();
    }
    events.extend(answer(&mut outbox, 1));
    let [Event::Answered { verdict: first, .. }, Event::Settled { verdict, .. }] = &events[..]
    else {
        panic!("{events:?}");
    };
    assert!(first.is_owed() && verdict.settles && outbox.is_empty());
}
