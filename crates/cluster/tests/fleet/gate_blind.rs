//! A gated change is no report, and passes only beside the blind spots that it was judged with.

use hopcheck_cluster::message::{
    BlindCause, GateMode, Refused, RefusedReport, ToLeader, TrustOrder, TrustTerm,
};
use hopcheck_model::{Change, Meta, Op, Outcome, Reason, Verdict};

use crate::gate_queue::{empty, ring_world, route};
use crate::ring::Ring;
use crate::world::{GATEWAY, World};

impl World {
    /// Has a report refused as if it had an unknown field.
    pub fn refuse(&mut self, report: &Change) {
        let (ticket, name) = (self.sent.len(), self.leader.network().switch_name(report.switch));
        let reports = vec![(name.clone(), RefusedReport::of(report))];
        let verdict = Verdict::refused(None, None, "malformed").into();
        let line =
            Refused { ticket: ticket as u64, reports, sending: None, attempt: None, verdict };
        self.sent.push((report.clone(), Vec::new()));
        self.leader.handle_gateway(GATEWAY, ToLeader::Refuse(vec![line]));
        assert_eq!(self.verdict(ticket).result, Outcome::Refused);
    }

    pub fn blind(&self) -> Vec<String> {
        self.leader.status().blind_spots.iter().map(|it| it.switch.to_string()).collect()
    }

    fn ask(&mut self, mode: GateMode, step: Vec<Change>) -> Verdict {
        self.submit_step(mode, step);
        self.verdict(self.sent.len() - 1)
    }
}

#[test]
fn a_gated_change_with_the_seq_of_a_refused_report_is_not_taken_for_it() {
    let mut world = ring_world();
    let reports = [route(1, 1, "10.0.8.1", "host"), route(1, 2, "10.0.8.2", "host")];
    let other = route(1, 1, "10.0.9.1", "host");
    world.refuse(&reports[0]);
    for mode in [GateMode::DryRun, GateMode::IfSafe] {
        for change in [other.clone(), empty(1, 1, &[])] {
            assert_eq!(world.ask(mode, vec![change]).unknown_reason(), Some(Reason::BlindSpot));
        }
    }
    world.refuse(&reports[1]);
    let half = world.ask(GateMode::IfSafe, vec![other, reports[1].clone()]);
    assert_eq!(half.unknown_reason(), Some(Reason::BlindSpot));
    assert_eq!(world.blind(), ["s1"]);
    // Their own operations leave the record as the switch is.
    assert_eq!(world.ask(GateMode::IfSafe, reports.into()).result, Outcome::Safe);
    assert!(world.blind().is_empty());
}

#[test]
fn a_change_does_not_pass_if_a_switch_on_its_way_goes_blind_while_it_is_judged() {
    let refused = |world: &mut World| world.refuse(&route(2, 1, "10.0.3.0/25", "left"));
    let held = |world: &mut World| world.submit(route(2, 2, "10.0.3.0/25", "left"));
    let causes: [&dyn Fn(&mut World); 2] = [&refused, &held];
    for mode in [GateMode::IfSafe, GateMode::DryRun] {
        for go_blind in causes {
            let mut world = ring_world();
            world.submit(route(1, 1, "10.0.3.0/25", "host"));
            world.verdict(0);
            world.pause_verifiers(true);
            world.submit_step(mode, vec![route(1, 2, "10.0.3.0/25", "right")]);
            world.ticks(2);
            go_blind(&mut world);
            world.tick();
            assert_eq!(world.blind(), ["s2"]);
            world.pause_verifiers(false);
            assert_eq!(world.verdict(1).unknown_reason(), Some(Reason::BlindSpot), "{mode:?}");
        }
    }
}

#[test]
fn brief_holds_that_never_cease_do_not_starve_a_change() {
    let mut world = ring_world();
    let added =
        (4..200).map(|it| format!(r#"{{"op": "add_switch", "switch": "s{it}", "transit": true}}"#));
    world.edit(None, &[&format!(r#"{{"edits": [{}]}}"#, Vec::from_iter(added).join(","))]);
    world.submit_if_safe(route(1, 1, "10.0.1.1", "host"));
    for switch in 5..200 {
        world.submit(empty(switch, 2, &[]));
        world.submit(empty(switch - 1, 1, &[]));
        world.tick();
    }
    assert!(!world.sent[0].1.is_empty() && world.fate(0).is_ok());
}

#[test]
fn a_gated_change_does_not_stand_for_the_report_that_a_held_one_waits_for() {
    let mut world = ring_world();
    world.submit(empty(1, 2, &[]));
    world.ticks(5);
    let verdict = world.ask(GateMode::IfSafe, vec![empty(1, 1, &[])]);
    assert_eq!(verdict.unknown_reason(), Some(Reason::BlindSpot));
    assert_eq!(world.blind(), ["s1"]);
}

/// Of switch 1, with its tables in the base.
pub fn resync(seq: u64) -> Change {
    let ops = [Op::Clear].into_iter().chain(Ring::new(0).base.swap_remove(1).ops).collect();
    Change { resync: true, ops, ..empty(1, seq, &[]) }
}

#[test]
fn a_switch_is_blind_again_if_the_resync_that_made_it_known_is_undone() {
    for was_blind in [false, true] {
        let mut world = ring_world();
        if was_blind {
            world.refuse(&route(1, 1, "10.0.8.1", "host"));
        }
        assert_eq!(world.ask(GateMode::IfSafe, vec![resync(1)]).result, Outcome::Safe);
        world.ticks(100);
        world.replace_leader();
        assert!(world.blind().is_empty());
        let meta = Meta::parse(r#"{"undoes": 1}"#).ok();
        world.submit(Change { meta, ..empty(1, 2, &[]) });
        world.run_until("it is answered", World::is_answered);
        world.replace_leader();
        assert_eq!(world.blind().len(), usize::from(was_blind));
        world.submit(resync(3));
        world.run_until("it is answered", World::is_answered);
        assert!(world.blind().is_empty());
    }
}

#[test]
fn the_changes_behind_an_undone_resync_can_be_undone_too() {
    let mut world = ring_world();
    world.refuse(&route(1, 1, "10.0.8.1", "host"));
    assert_eq!(world.ask(GateMode::IfSafe, vec![resync(1)]).result, Outcome::Safe);
    ["10.0.8.2", "10.0.8.3"].into_iter().for_each(|it| world.pass("s1", it));
    for seq in 1..=3 {
        world.take_back("s1", seq);
        world.replace_leader();
        assert_eq!(world.blind(), ["s1"]);
    }
    world.submit(resync(7));
    world.run_until("it is answered", World::is_answered);
    assert!(world.blind().is_empty());
}

#[test]
fn a_resync_from_before_a_restore_leaves_its_switch_blind() {
    let mut world = ring_world();
    let timed =
        |seq, world: &World| Change { time_us: Some(world.leader.now_us() as i64), ..resync(seq) };
    let old = timed(1, &world);
    world.ticks(300);
    world.restore();
    for (change, stays_blind) in [(old, true), (timed(2, &world), false)] {
        world.submit(change);
        world.run_until("it is answered", World::is_answered);
        let spots = world.leader.status().blind_spots;
        assert_eq!(
            spots.iter().any(|it| &*it.switch == "s1" && it.cause == BlindCause::Restored),
            stays_blind
        );
    }
}

#[test]
fn so_it_does_if_the_switch_was_blind_before() {
    let mut world = ring_world();
    world.restore();
    world.ticks(300);
    let old = Change { time_us: Some(world.leader.now_us() as i64), ..resync(1) };
    world.ticks(300);
    world.restore();
    world.submit(old);
    world.run_until("it is answered", World::is_answered);
    let spots = world.leader.status().blind_spots;
    assert!(spots.iter().any(|it| &*it.switch == "s1" && it.cause == BlindCause::Restored));
}

#[test]
fn so_it_does_after_a_failover() {
    let mut world = ring_world();
    let timed =
        |seq, world: &World| Change { time_us: Some(world.leader.now_us() as i64), ..resync(seq) };
    world.restore();
    world.ticks(300);
    let old = timed(1, &world);
    world.ticks(300);
    world.restore();
    let new = timed(2, &world);
    world.ticks(300);
    world.replace_leader();
    for (change, stays_blind) in [(old, true), (new, false)] {
        world.submit(change);
        world.run_until("it is answered", World::is_answered);
        let mut spots = world.leader.status().blind_spots.into_iter();
        let is_blind = spots.any(|it| &*it.switch == "s1" && it.cause == BlindCause::Restored);
        assert_eq!(is_blind, stays_blind);
    }
}

#[test]
fn a_vouch_leaves_a_retirement_alone() {
    let mut world = ring_world();
    for term in [TrustTerm::Retired, TrustTerm::Seconds(1), TrustTerm::Withdrawn] {
        let (switches, reason) = (vec!["s1".into()], "a test".into());
        world
            .leader
            .set_trust(TrustOrder { switches, term, reason, sender: None, attempt: 0 })
            .unwrap();
        world.ticks(200);
        assert_eq!(world.leader.status().trusted.len(), 1, "{term:?}");
    }
}
