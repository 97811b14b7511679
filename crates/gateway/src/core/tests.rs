//! Races between a gateway's clients and its leaders, as scripts.

use hopcheck_api::Verdict;
use hopcheck_messages::{Answer, ToGateway};
use hopcheck_model::json::parse_network;
use hopcheck_model::{Position, Seq};
use hopcheck_net::Access;

use super::crowding::SEARCH_EVERY_US;
use super::*;

mod lanes;
mod owing;
mod restores;
mod resyncs;
mod sizes;
mod steps;

const NETWORK: &[u8] = br#"{"switches": [{"name": "a"}, {"name": "b"}], "links": []}"#;

/// A core may hold a quarter of these.
const HELD_CHANGES: usize = 400;

struct Script {
    core: Core,
    now_us: u64,
}

impl Script {
    fn new() -> Self {
        let mut script = Self { core: Core::new(HELD_CHANGES), now_us: 0 };
        script.new_leader();
        script
    }

    fn new_leader(&mut self) {
        self.core.handle_lead(Lineage::default());
        self.tell(ToGateway::Network(parse_network(NETWORK).unwrap().into()));
    }

    fn open(&mut self, adjust: impl FnOnce(&mut Settings)) -> CallId {
        let caller = Arc::new(Access::Admin.into());
        let mut settings = Settings {
            mode: Mode::Record,
            caller,
            attempt: Default::default(),
            is_keyed: true,
            deadline_us: None,
            will_confirm: false,
            acks: false,
            sending: Sendings::Own(0),
            is_in_hand: false,
            release_us: None,
        };
        adjust(&mut settings);
        self.core.open(settings)
    }

    /// Sends lines written like `a1`, `a` for one with no `seq`, or `a1!` for a malformed one.
    fn send(&mut self, call: CallId, lines: &str) {
        let line = |word: &str| {
            let ops = if word.ends_with('!') { "7" } else { "[]" };
            let (switch, seq) = word.trim_end_matches('!').split_at(1);
            let seq = if seq.is_empty() { String::new() } else { format!(r#""seq": {seq},"#) };
            let json = format!(r#"{{"switch": "{switch}", {seq} "ops": {ops}}}"#);
            Line { id: 0, json: json.into(), parsed: None }
        };
        self.core.handle_lines(call, lines.split(' ').map(line), (0, 0), self.now_us);
    }

    fn messages(&mut self) -> Vec<ToLeader> {
        std::iter::from_fn(|| self.core.poll_to_leader(self.now_us)).collect()
    }

    /// The lines that reach a leader which confirms the network whenever it is asked to.
    fn forwarded(&mut self) -> Vec<Ticket> {
        let mut changes = Vec::new();
        while let Some(message) = self.core.poll_to_leader(self.now_us) {
            match message {
                ToLeader::Submit(more) => {
                    changes.extend(more.iter().map(|it| (it.ticket, it.decode().unwrap())))
                }
                ToLeader::Gate(gate) => {
                    changes.extend(gate.changes.into_iter().map(|it| (it.0.0, it.1)))
                }
                ToLeader::IfSafe(more) => changes.extend(more.into_iter().map(|it| (it.0.0, it.2))),
                ToLeader::Refuse(lines) => {
                    let answers =
                        lines.into_iter().map(|it| (it.ticket, Answer::Judged(it.verdict.into())));
                    self.tell(ToGateway::Answers(answers.collect()));
                }
                ToLeader::ConfirmNetwork(ticket) => {
                    self.tell(ToGateway::Barrier { ticket, held: Vec::new() });
                }
                _ => {}
            }
        }
        changes.into_iter().map(|(ticket, _)| ticket).collect()
    }

    fn barrier(&mut self) -> Option<Ticket> {
        let ticket =
            |it| if let ToLeader::WhichAreHeld(ticket, _) = it { Some(ticket) } else { None };
        self.messages().into_iter().find_map(ticket)
    }

    fn tell(&mut self, message: ToGateway) {
        self.core.handle_message(message, self.now_us);
    }

    fn safe(&mut self, ticket: Ticket) {
        self.tell(ToGateway::Answers(vec![(ticket, Answer::Safe(Position(ticket)))]));
    }

    fn held(&mut self, ticket: Ticket) {
        self.tell(ToGateway::Answers(vec![(ticket, Answer::Held("waits".into()))]));
    }

    /// The call's new verdicts, like `a1 safe, a2 held`.
    fn read(&mut self, call: CallId) -> String {
        let brief = |message: Verdict| {
            let verdict = message.decode_verdict().unwrap();
            let word =
                verdict.unknown_reason().map_or(verdict.result.to_string(), |it| it.to_string());
            let mark = if verdict.settles { " settles" } else { "" };
            format!("{}{} {word}{mark}", message.switch, message.seq)
        };
        let responses = std::iter::from_fn(|| self.core.poll_response(call));
        responses.flat_map(|it| it.encode().verdicts).map(brief).collect::<Vec<_>>().join(", ")
    }
}

#[test]
fn a_switchs_verdicts_keep_seq_order_and_hold_up_no_other_switch() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    script.send(call, "a2 a1 b1 a3!");
    let [a2, a1, b1] = script.forwarded()[..] else { panic!() };
    script.safe(a2);
    script.safe(b1);
    assert_eq!(script.read(call), "b1 safe");
    script.safe(a1);
    assert_eq!(script.read(call), "a1 safe, a2 safe, a3 refused");
}

#[test]
fn a_new_leader_is_sent_just_what_is_unanswered_in_the_same_order() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    script.send(call, "b1 a1 a2 b2");
    let [b1, a1, a2, b2] = script.forwarded()[..] else { panic!() };
    script.safe(a2);
    script.core.handle_lost();
    script.send(call, "a3");
    assert!(script.forwarded().is_empty());
    script.new_leader();
    assert_eq!(script.forwarded(), [b1, a1, b2, b2 + 1]);
    script.safe(a1);
    assert_eq!(script.read(call), "a1 safe, a2 safe");
}

#[test]
fn lines_behind_a_refusal_are_given_up_only_when_nothing_can_release_them() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    script.send(call, "a1! a2 b2 b1");
    script.core.handle_end(call);
    let [a2, b2, b1] = script.forwarded()[..] else { panic!() };
    script.held(a2);
    script.held(b2);
    assert_eq!(script.barrier(), None);
    script.safe(b1);
    let ticket = script.barrier().unwrap();
    script.tell(ToGateway::Barrier { ticket, held: vec![a2] });
    assert_eq!(script.read(call), "a1 refused, b1 safe");
    script.safe(b2);
    let ticket = script.barrier().unwrap();
    script.tell(ToGateway::Barrier { ticket, held: vec![a2] });
    assert_eq!(script.read(call), "b2 safe, a2 held");
    assert!(script.core.is_done(call));
}

#[test]
fn an_early_line_is_waited_for_and_a_refusal_behind_it_is_not() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    script.send(call, "a2 a3!");
    let [a2] = script.forwarded()[..] else { panic!() };
    script.held(a2);
    assert_eq!((script.read(call).as_str(), script.barrier()), ("a3 refused", None));
    script.safe(a2);
    assert_eq!(script.read(call), "a2 safe");
}

#[test]
fn a_deadline_is_kept_with_no_leader_and_the_line_is_still_delivered() {
    let mut script = Script { core: Core::new(HELD_CHANGES), now_us: 0 };
    let call = script.open(|settings| settings.deadline_us = Some(50));
    script.send(call, "a1");
    assert_eq!(script.core.next_wake_us(0), Some(50));
    script.now_us = 50;
    script.core.handle_time(50);
    assert_eq!(script.read(call), "a1 deadline");
    script.new_leader();
    let [a1] = script.forwarded()[..] else { panic!() };
    script.safe(a1);
    assert_eq!(script.read(call), "");
}

#[test]
fn a_flood_is_pushed_back_and_another_call_goes_out_in_the_first_message() {
    let mut script = Script::new();
    let (flood, other) = (script.open(|_| {}), script.open(|_| {}));
    let mut seq = 0;
    while script.core.has_room(flood) {
        seq += 1;
        script.send(flood, &format!("a{seq}"));
    }
    assert!(script.core.has_room(other));
    script.send(other, "b1");
    let Some(ToLeader::Submit(first)) = script.core.poll_to_leader(0) else { panic!() };
    assert!(
        first
            .iter()
            .filter_map(|it| it.decode())
            .any(|change| (change.switch.0, change.seq) == (1, Seq(1)))
    );

    // Answers make room only once the client has read them.
    let rest = script.forwarded();
    first.iter().map(|it| it.ticket).chain(rest).for_each(|ticket| script.safe(ticket));
    assert!(!script.core.has_room(flood));
    script.read(flood);
    assert!(script.core.has_room(flood));
}

#[test]
fn a_credential_covers_only_its_switches() {
    let mut script = Script::new();
    let call = script.open(|it| it.caller = Arc::new(Access::Switches(vec!["a*".into()]).into()));
    script.send(call, "a1 b1");
    assert_eq!((script.forwarded().len(), script.read(call).as_str()), (1, "b1 refused"));
    let report = Progress { switch: "b".into(), ..Progress::default() };
    assert_eq!(script.core.handle_progress(call, vec![report]), Err(Forbidden("b".into())));
}

#[test]
fn one_bad_line_stops_a_whole_atomic_step() {
    let mut script = Script::new();
    let call = script.open(|settings| settings.mode = Mode::Atomic);
    script.send(call, "a1 b1!");
    script.core.handle_end(call);
    assert!(script.forwarded().is_empty());
    assert_eq!(script.read(call), "b1 refused, a1 refused");
}

#[test]
fn a_closed_call_leaves_nothing_behind_and_withdraws_its_gated_lines() {
    let mut script = Script::new();
    let call = script.open(|it| (it.mode, it.deadline_us) = (Mode::IfSafe, Some(9)));
    script.send(call, "a2 b1");
    let [a2, b1] = script.forwarded()[..] else { panic!() };
    script.held(a2);
    script.send(call, "b2");
    script.core.close(call);
    assert!(matches!(&script.messages()[..], [ToLeader::Withdraw(it)] if *it == [a2, b1]));
    script.safe(b1);
    let core = &script.core;
    assert_eq!((core.entries.len(), core.deadlines.len(), core.load.lines), (0, 0, 0));
}

#[test]
fn a_line_for_a_switch_that_was_just_added_is_not_refused() {
    let edited = br#"{"switches": [{"name": "a"}, {"name": "b"}, {"name": "c"}], "links": []}"#;
    for (mode, sent_early) in [(Mode::Record, 1), (Mode::IfSafe, 1), (Mode::Atomic, 0)] {
        let mut script = Script::new();
        let call = script.open(|it| it.mode = mode);
        script.send(call, "a1 c1 b1");
        script.core.handle_end(call);
        let mut messages = script.messages();
        let Some(ToLeader::ConfirmNetwork(ticket)) = messages.pop() else { panic!() };
        messages.retain(|it| !matches!(it, ToLeader::Progress(_)));
        assert_eq!(messages.len(), sent_early);
        script.tell(ToGateway::Network(parse_network(edited).unwrap().into()));
        script.tell(ToGateway::Barrier { ticket, held: Vec::new() });
        let rest = script.forwarded();
        assert!(rest.len() == 3 - sent_early && rest.is_sorted());
        assert_eq!(script.read(call), "");
    }
}

#[test]
fn a_beacon_takes_only_new_genuine_datagrams_and_ends_with_the_sign_off() {
    use hopcheck_api::{BeaconKey, Datagram};

    let mut script = Script::new();
    script.core.take_datagrams(Inlet { port: 7, core: 0 });
    let call = script.open(|_| ());
    let report = |script: &mut Script, time_us, sign_off| {
        let report = Progress { switch: "a".into(), time_us, sign_off, ..Progress::default() };
        script.core.handle_progress(call, vec![report.clone()]).unwrap();
        script.core.handle_beacon_wish(call, &report);
        script.core.poll_response(call).and_then(|response| response.rest.beacon)
    };
    let beacon = report(&mut script, 1_000_000, false).unwrap();
    assert!(!beacon.is_heard);
    let is_taken = |script: &mut Script, time_us, key: &[u8]| {
        let before = script.core.stats().progress_datagrams;
        let report =
            Progress { time_us, installed: Some(4), is_quiet: true, ..Progress::default() };
        script.core.handle_datagram(&Datagram::new(beacon.id, &report, &BeaconKey::new(key)));
        script.core.stats().progress_datagrams > before
    };
    assert!(!is_taken(&mut script, 1_020_000, b"another key"));
    assert!(is_taken(&mut script, 1_020_000, &beacon.key));
    assert!(!is_taken(&mut script, 1_020_000, &beacon.key));
    let [ToLeader::Progress(told)] = &script.messages()[..] else { panic!("no progress") };
    assert_eq!(told[0].time_us, 1_020_000);
    assert_eq!((told[0].installed.map(|it| it.0), told[0].is_quiet), (Some(4), true));

    assert!(report(&mut script, 1_040_000, false).unwrap().is_heard);
    assert_eq!(report(&mut script, 1_060_000, false), None);
    assert!(!report(&mut script, 2_000_000, false).unwrap().is_heard);
    assert_eq!(report(&mut script, 2_020_000, true), None);
    assert!(!is_taken(&mut script, 2_010_000, &beacon.key));
}

impl Script {
    /// Sends a switch's lines from `seq` 2 for as long as the call is read, and has each held.
    fn crowd(&mut self, call: CallId, switch: char) -> Vec<Ticket> {
        let mut held = Vec::new();
        while self.core.has_room(call) {
            assert!(held.len() < HELD_CHANGES, "the call is read for ever");
            self.send(call, &format!("{switch}{}", held.len() + 2));
            held.extend(self.forwarded());
            self.held(*held.last().unwrap());
            self.core.handle_time(self.now_us);
            self.read(call);
        }
        held
    }

    fn search_for_stuck_calls(&mut self) {
        self.now_us += SEARCH_EVERY_US;
        self.core.handle_time(self.now_us);
    }
}

#[test]
fn held_lines_slow_their_senders_and_never_the_line_that_they_wait_for() {
    let mut script = Script::new();
    let [first, second, awaited] = [(); 3].map(|()| script.open(|_| {}));
    let held = script.crowd(first, 'a');
    assert_eq!((held.len(), script.crowd(second, 'b').len()), (101, LEAST_WINDOW.lines));
    assert!(script.core.has_room(awaited));
    held.into_iter().for_each(|ticket| script.safe(ticket));
    while script.core.poll_woken().is_some() {}
    script.core.handle_time(0);
    assert_eq!((script.core.poll_woken(), script.core.has_room(second)), (Some(second), true));
    script.tell(ToGateway::Crowded(true));
    assert!(!script.core.has_room(second) && script.core.has_room(awaited));
}

#[test]
fn a_call_that_is_stuck_is_ended_with_nothing_refused_and_one_that_moves_is_not() {
    let mut script = Script::new();
    let [stuck, moving, file] =
        [false, false, true].map(|has| script.open(|it| it.is_in_hand = has));
    let held = script.crowd(stuck, 'a');
    let released = script.crowd(moving, 'b');
    script.crowd(file, 'a');
    assert_eq!(script.core.failure(stuck), None);
    script.search_for_stuck_calls();
    let [ToLeader::Abandon(lines), ..] = &script.messages()[..] else { panic!() };
    assert!(lines.iter().map(|it| it.0).eq(held));
    script.tell(ToGateway::Crowded(true));
    script.safe(released[0]);
    script.crowd(moving, 'b');
    script.search_for_stuck_calls();
    let failures = [stuck, moving, file].map(|call| script.core.failure(call).cloned());
    assert!(matches!(failures, [Some(Failure::OutOfOrder(_)), None, None]), "{failures:?}");
    assert_eq!(script.read(stuck), "");
    assert!(script.core.has_room(file) && !script.core.has_room(moving));
    [stuck, moving, file].into_iter().for_each(|call| script.core.close(call));
    assert_eq!((script.core.crowding.held.lines, script.core.crowding.held.bytes), (0, 0));
}

#[test]
fn one_that_is_stuck_in_the_crowd_of_others_may_just_be_sent_again() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    script.tell(ToGateway::Crowded(true));
    script.crowd(call, 'a');
    script.search_for_stuck_calls();
    script.search_for_stuck_calls();
    assert_eq!(script.core.failure(call), Some(&Failure::Stuck));
}

#[test]
fn a_refusal_waits_for_a_leader_and_names_its_sending_alike_each_time() {
    let mut script = Script::new();
    let call = script.open(|it| it.sending = Sendings::Given(0));
    script.send(call, "c1 a1!");
    let [.., ToLeader::ConfirmNetwork(ticket)] = script.messages()[..] else { panic!() };
    script.tell(ToGateway::Barrier { ticket, held: Vec::new() });
    let Call { settings, unsent, .. } = &script.core.calls[&call];
    let own = Vec::from_iter(
        unsent.iter().map(|&it| settings.sending_of(it, &script.core.entry(it).line)),
    );
    let mut first = None;
    for _leader in 0..2 {
        let [ToLeader::Refuse(lines), ..] = &script.messages()[..] else { panic!() };
        let told: Vec<_> = lines.iter().map(|it| (it.sending, !it.reports.is_empty())).collect();
        // The malformed line's isn't the one that it would have once mended.
        assert!(
            matches!(told[..], [(Some(a), true), (Some(b), true)] if a == own[0] && b != own[1]),
            "{told:?}"
        );
        assert_eq!((&told, script.read(call).as_str()), (&*first.get_or_insert(told.clone()), ""));
        script.new_leader();
    }
}

#[test]
fn a_malformed_report_is_not_refused_until_a_leader_has_logged_that() {
    let mut script = Script { core: Core::new(HELD_CHANGES), now_us: 0 };
    let call = script.open(|settings| settings.deadline_us = Some(50));
    script.send(call, "a1!");
    script.core.handle_time(50);
    assert_eq!(script.read(call), "a1 deadline");
}

#[test]
fn lines_with_no_seq_do_not_pass_those_of_their_switch_that_were_given_up() {
    let mut script = Script::new();
    let call = script.open(|it| it.mode = Mode::IfSafe);
    script.core.handle_give_up(call);
    let mut held = Vec::new();
    while script.core.has_room(call) {
        script.send(call, "a");
        held.extend(script.forwarded());
        script.held(*held.last().unwrap());
        script.core.handle_time(0);
        script.read(call);
    }
    (0..2).for_each(|_| script.search_for_stuck_calls());
    let ticket = script.barrier().unwrap();
    script.tell(ToGateway::Barrier { ticket, held });
    script.read(call);
    script.send(call, "a b a1");
    assert_eq!((script.forwarded().len(), script.read(call).as_str()), (2, "a0 held"));
}

#[test]
fn the_leader_is_told_when_a_line_came_if_it_has_been_sent_before() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    let transits = |script: &mut Script| {
        let [ToLeader::Submit(lines), ..] = &script.messages()[..] else { panic!() };
        (lines.sent_us, Vec::from_iter(lines.iter().map(|it| it.came_us)))
    };
    script.now_us = 1000;
    script.send(call, "a1");
    assert_eq!(transits(&mut script), (Some(1000), vec![None]));

    script.now_us = 5000;
    script.new_leader();
    script.now_us = 6000;
    script.send(call, "a2");
    let (other, json) = (script.open(|_| {}), r#"{"switch": "b", "seq": 1, "ops": []}"#.into());
    script.core.handle_lines(other, [Line { id: 0, json, parsed: None }], (0, 9000), 6000);
    assert_eq!(transits(&mut script), (Some(1000), vec![Some(-4000), None, Some(-8000)]));
}
