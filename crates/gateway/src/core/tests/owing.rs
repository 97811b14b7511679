//! Late verdicts, in calls that ask to be released from them.

use super::*;

const RELEASE_US: u64 = 50_000;

impl Script {
    /// A call whose lines have all reached the leader.
    fn releasing(&mut self, lines: &str, adjust: impl FnOnce(&mut Settings)) -> CallId {
        let call = self.open(|it| {
            it.release_us = Some(RELEASE_US);
            adjust(it);
        });
        self.send(call, lines);
        self.core.handle_end(call);
        self.forwarded();
        call
    }

    fn acked(&mut self, ticket: Ticket, position: u64) {
        self.tell(ToGateway::Answers(vec![(ticket, Answer::Acked(Position(position)))]));
    }

    fn pass(&mut self, us: u64) {
        self.now_us += us;
        self.core.handle_time(self.now_us);
    }

    fn assert_is_done(&mut self, call: CallId) {
        assert!(self.core.is_done(call));
        self.core.close(call);
        let Core { load, late, unread, releases, .. } = &self.core;
        assert_eq!([load.lines, load.bytes, late.lines, *unread, releases.len()], [0; 5]);
    }
}

#[test]
fn owed_takes_a_late_verdicts_place_and_any_leader_settles_it() {
    let mut script = Script::new();
    let call = script.releasing("a1 a2 a3", |_| {});
    script.safe(2);
    script.pass(2 * RELEASE_US);
    assert_eq!(script.read(call), "", "only an acknowledged change is owed");
    script.acked(1, 1);
    script.pass(0);
    assert_eq!(script.read(call), "a1 owed, a2 safe");
    script.new_leader();
    assert_eq!(script.forwarded(), [1, 3]);
    script.acked(1, 1);
    script.safe(3);
    script.pass(RELEASE_US);
    assert_eq!(script.read(call), "a3 safe");
    assert!(!script.core.is_done(call));
    script.safe(1);
    assert_eq!(script.read(call), "a1 safe settles");
    script.assert_is_done(call);
}

#[test]
fn a_verdict_that_comes_before_its_turn_is_never_owed() {
    let mut script = Script::new();
    let call = script.releasing("a1 a2 b1", |_| {});
    script.acked(2, 2);
    script.acked(3, 3);
    script.pass(RELEASE_US - 1);
    script.safe(3);
    script.pass(1);
    script.safe(2);
    script.safe(1);
    assert_eq!(script.read(call), "b1 safe, a1 safe, a2 safe");
    script.assert_is_done(call);
}

#[test]
fn time_spent_held_is_not_lateness() {
    let mut script = Script::new();
    let call = script.releasing("a2", |_| {});
    script.held(1);
    script.pass(2 * RELEASE_US);
    script.acked(1, 2);
    script.pass(RELEASE_US - 1);
    assert_eq!(script.read(call), "");
    script.pass(1);
    assert_eq!(script.read(call), "a2 owed");
}

#[test]
fn a_deadline_ends_the_wait_for_what_is_owed() {
    let mut script = Script::new();
    let call = script.releasing("a1 b1 b2", |it| it.deadline_us = Some(2 * RELEASE_US));
    script.acked(1, 1);
    script.acked(3, 3);
    script.pass(RELEASE_US);
    script.pass(RELEASE_US);
    assert_eq!(script.read(call), "a1 owed, b1 deadline, b2 owed");
    script.safe(1);
    assert_eq!(script.read(call), "");
    script.assert_is_done(call);
}

#[test]
fn a_gated_change_is_never_owed() {
    for mode in [Mode::IfSafe, Mode::Atomic] {
        let mut script = Script::new();
        let call = script.releasing("a1", |it| it.mode = mode);
        script.acked(1, 1);
        script.pass(2 * RELEASE_US);
        script.safe(1);
        assert_eq!(script.read(call), "a1 safe");
    }
}

#[test]
fn the_lines_of_one_step_are_owed_together_and_those_of_two_never() {
    for (second, told) in [(1, "a1 owed, b1 owed"), (2, "")] {
        let mut script = Script::new();
        let call = script.releasing("a1 b1", |it| it.mode = Mode::RecordStep);
        script.acked(1, 1);
        script.pass(RELEASE_US);
        assert_eq!(script.read(call), "");
        script.acked(2, second);
        script.pass(0);
        assert_eq!(script.read(call), told);
    }
}

#[test]
fn owed_lines_leave_room_for_more_and_keep_no_held_one_waiting() {
    let mut script = Script::new();
    let call = script.open(|it| it.release_us = Some(RELEASE_US));
    let count = CALL_WINDOW.lines as u64;
    (1..=count).for_each(|seq| script.send(call, &format!("a{seq}")));
    script.forwarded();
    assert!(!script.core.has_room(call));
    (1..=count).for_each(|ticket| script.acked(ticket, ticket));
    script.pass(RELEASE_US);
    script.read(call);
    assert!(script.core.has_room(call));

    script.send(call, "b2");
    script.core.handle_give_up(call);
    script.core.handle_end(call);
    script.forwarded();
    script.held(count + 1);
    let ticket = script.barrier().unwrap();
    script.tell(ToGateway::Barrier { ticket, held: vec![count + 1] });
    assert_eq!(script.read(call), "b2 held");
}
