//! Once its sender has waited for it, or said that it will confirm it, a change counts as installed only on evidence.

use hopcheck_model::Origin;

use super::*;

const A: &str = "10.0.8.1";
const LATE: &str = "s0 seq 1, which wasn't confirmed in time";

impl World {
    pub fn must_be_clear(&mut self, switch: &str, seq: u64) {
        let ticket = self.wait(switch, seq);
        assert_eq!(self.told(ticket), InstallAnswer::Clear);
    }

    /// A new change of s2 must wait for just this one.
    fn must_hold_up_others(&mut self, switch: &str, seq: u64) {
        self.pass("s2", A);
        let behind = self.wait("s2", 1);
        assert!(self.still_waits(behind), "{:?}", self.installs[behind]);
        self.confirm(switch, seq);
        assert_eq!(self.told(behind), InstallAnswer::Clear);
    }
}

#[test]
fn a_confirmation_is_answered_although_nothing_has_ever_been_gated() {
    let mut world = ring_world();
    world.report("s0", 1, &[&out_of(A, "host")]);
    world.confirm("s0", 1);
}

#[test]
fn a_change_that_runs_out_after_a_wait_is_overdue_until_someone_says_what_became_of_it() {
    let ends: [fn(&mut World); 3] = [
        |world| world.confirm("s0", 1),
        |world| {
            world.take_back("s0", 1);
            world.confirm("s0", 2);
        },
        |world| {
            let resync =
                world.change("s0", r#""seq": 2, "resync": true,"#, &[r#"{"op": "clear"}"#]);
            let ops = resync.ops.iter().cloned().chain(Ring::new(0).base.remove(0).ops).collect();
            world.submit(Change { ops, ..resync });
            world.verdict(world.sent.len() - 1);
        },
    ];
    for (end, fails_over) in ends.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = ring_world();
        let fail_over = |world: &mut World| fails_over.then(|| world.replace_leader_after(0));
        world.pass("s0", A);
        world.must_be_clear("s0", 1);
        fail_over(&mut world);
        for seq in [1, 3] {
            world.ticks(40 * SECOND);
            fail_over(&mut world);
            world.pass("s1", A);
            let behind = world.wait("s1", seq);
            assert!(!world.still_waits(behind));
            assert_eq!(world.told(behind), gate_again(LATE));
            world.take_back("s1", seq);
        }
        assert_eq!(world.leader.status().overdue, [("s0".into(), Seq(1))]);
        end(&mut world);
        fail_over(&mut world);
        world.pass("s1", A);
        world.must_be_clear("s1", 5);
        assert_eq!(world.leader.status().overdue_count, 0);
    }
}

#[test]
fn a_change_that_nobody_waits_for_counts_as_installed_in_time() {
    let mut world = ring_world();
    world.pass("s0", A);
    world.ticks(31 * SECOND);
    world.pass("s1", A);
    world.must_be_clear("s1", 1);
}

/// The end of the change may or may not have reached the log when the leader goes.
#[test]
fn the_inverse_of_a_change_that_may_have_been_installed_is_waited_for() {
    let ends: [fn(&mut World); 3] = [
        |world| _ = world.ask_about_install("s0", Seq(1), InstallStage::Installed),
        |world| world.ticks(30 * SECOND),
        |world| {
            world.must_be_clear("s0", 1);
            world.ticks(30 * SECOND);
        },
    ];
    for (end, pause) in ends.into_iter().flat_map(|it| [None, Some(0), Some(30)].map(|p| (it, p))) {
        let mut world = ring_world();
        world.pass("s0", A);
        end(&mut world);
        world.roll_back("s0", 1);
        if let Some(pause) = pause {
            world.ticks(pause);
            world.replace_leader_after(0);
        }
        world.must_hold_up_others("s0", 2);
    }
}

#[test]
fn so_is_one_that_its_sender_has_numbered() {
    let mut world = ring_world();
    world.report("s0", 1, &[&out_of(A, "host")]);
    let delete = r#"{"op": "delete_route", "dst": "10.0.8.1"}"#;
    world.submit(world.change("s0", r#""seq": 2, "meta": {"undoes": 1},"#, &[delete]));
    world.verdict(1);
    world.replace_leader_after(0);
    world.must_hold_up_others("s0", 2);
}

/// The first undo leaves the route to the second change, so only the second undo takes it away.
#[test]
fn so_is_one_that_takes_back_an_earlier_installed_change_too() {
    let mut world = ring_world();
    world.pass("s1", A);
    world.confirm("s1", 1);
    let second = world.gate("s1", "", &[&crate::lines::forked(A)]);
    world.fate(second).unwrap();
    world.roll_back("s1", 1);
    world.take_back("s1", 2);
    world.must_hold_up_others("s1", 4);
}

#[test]
fn a_sender_that_undoes_its_change_in_time_says_that_it_was_not_installed() {
    for sender in [None, Some("another".into())] {
        let (mut world, is_own) = (ring_world(), sender.is_none());
        world.pass("s0", A);
        world.must_be_clear("s0", 1);
        let undo = Undo { switch: "s0".into(), seq: Seq(1), attempt: 1 << 50, sender };
        let undo = world.leader.undo(undo, terms(true)).unwrap();
        crate::undo::finish(&mut world, undo).unwrap();
        world.replace_leader_after(0);
        if is_own {
            world.pass("s2", A);
            world.must_be_clear("s2", 1);
        } else {
            world.must_hold_up_others("s0", 2);
        }
    }
}

/// As when a job is run again, and takes `not_pending` for a failure.
#[test]
fn but_if_it_counted_as_installed_time_does_not_end_its_inverse() {
    for (is_confirmed, fails_over) in [(true, false), (true, true), (false, false)] {
        let mut world = ring_world();
        world.pass("s0", A);
        world.must_be_clear("s0", 1);
        is_confirmed.then(|| world.confirm("s0", 1));
        let undo = Undo { switch: "s0".into(), seq: Seq(1), attempt: 1 << 50, sender: None };
        let undo = world.leader.undo(undo, terms(true)).unwrap();
        crate::undo::finish(&mut world, undo).unwrap();
        fails_over.then(|| world.replace_leader_after(0));
        world.ticks(31 * SECOND);
        world.pass("s1", A);
        let behind = world.wait("s1", 1);
        let late = gate_again("s0 seq 2, which wasn't confirmed in time");
        assert_eq!(world.told(behind), if is_confirmed { late } else { InstallAnswer::Clear });
        world.take_back("s1", 1);
        world.pass("s0", A);
        world.must_be_clear("s0", 3);
    }
}

#[test]
fn a_change_that_is_installed_after_a_report_replaced_it_sets_back_those_judged_without_it() {
    let mut world = ring_world();
    world.pass("s1", A);
    world.must_be_clear("s1", 1);
    world.report("s1", 2, &[&out_of(A, "right")]);
    world.pass("s2", A);
    world.confirm("s1", 1);
    let behind = world.wait("s2", 1);
    assert!(matches!(world.told(behind), InstallAnswer::GateAgain(_)));
}

#[test]
fn a_rollback_that_finishes_an_earlier_one_is_not_ended_by_time() {
    let mut world = ring_world();
    world.pass("s1", A);
    world.confirm("s1", 1);
    let second = world.gate("s1", "", &[r#"{"op": "delete_route", "dst": "10.0.8.1"}"#]);
    world.fate(second).unwrap();
    world.roll_back("s1", 1);
    world.take_back("s1", 2);
    world.ticks(31 * SECOND);
    assert_eq!(world.leader.status().overdue, [("s1".into(), Seq(4))]);
}

#[test]
fn the_inverse_of_an_installed_change_is_not_clear_if_one_that_it_counted_on_fails() {
    let failovers = [None, Some((false, 0)), Some((false, SECOND)), Some((true, 0))];
    for case in ["fails", "installed", "alone"] {
        for (failover, waits_first) in
            failovers.into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let mut world = ring_world();
            let fail_over = |world: &mut World, is_after| {
                if let Some((_, pause)) = failover.filter(|it| it.0 == is_after) {
                    world.ticks(pause);
                    world.replace_leader_after(0);
                }
            };
            for switch in ["s0", "s2"] {
                world.pass(switch, A);
                world.confirm(switch, 1);
            }
            world.pass("s1", A);
            world.must_be_clear("s1", 1);
            world.roll_back("s0", 1);
            (case != "alone").then(|| world.roll_back("s2", 1));
            if waits_first {
                let early = world.wait("s0", 2);
                assert!(world.still_waits(early));
            }
            fail_over(&mut world, false);
            match case {
                "installed" => world.confirm("s1", 1),
                _ => world.take_back("s1", 1),
            }
            fail_over(&mut world, true);
            let inverse = world.wait("s0", 2);
            if case == "installed" {
                assert_eq!(world.told(inverse), InstallAnswer::Clear);
                continue;
            }
            assert_eq!(world.told(inverse), gate_again("s1 seq 1, which has been undone"));
            // Its own inverse brings back what the switch has, so the setbacks end here.
            world.take_back("s0", 2);
            if case != "alone" {
                world.take_back("s2", 2);
            }
            let last = world.wait("s0", 3);
            assert_eq!(world.told(last), InstallAnswer::NotPending);
            // A sender that had yet to wait might have installed it, and never have been told.
            let named = (case == "fails" && !waits_first).then(|| ("s0".into(), Seq(2)));
            assert_eq!(unchecked_lines(&mut world), Vec::from_iter(named));
        }
    }
}

#[test]
fn nor_is_it_if_a_gated_change_takes_the_place_of_an_inverse_that_it_counted_on() {
    let mut world = ring_world();
    for switch in ["s0", "s2"] {
        world.pass(switch, A);
        world.confirm(switch, 1);
    }
    ["s0", "s2"].into_iter().for_each(|it| world.roll_back(it, 1));
    world.ticks(SECOND);
    world.pass("s0", A);
    let inverse = world.wait("s2", 2);
    assert_eq!(world.told(inverse), gate_again("s0 seq 2, which has been undone"));
}

fn unchecked_lines(world: &mut World) -> Vec<(hopcheck_model::Name, Seq)> {
    world.ticks(SECOND);
    let notices = world.ledger.notices(Position(1), 0, 9).unwrap().into_iter().map(|it| it.notice);
    let mut named = Vec::from_iter(notices.map(|it| {
        assert!(it.unchecked);
        (it.switch, it.seq)
    }));
    named.dedup();
    named
}

/// s0's first change is installed, and its undo leaves the route to the second. So that one's inverse
/// alters the switch, and is all that can. Nobody was to confirm the second. s1's change is pending ahead of it.
fn finish_a_rollback(world: &mut World, is_alone: bool) {
    for switch in ["s0", "s2"] {
        world.pass(switch, A);
        world.confirm(switch, 1);
    }
    let second = world.gate("s0", "", &[&crate::lines::forked(A)]);
    world.fate(second).unwrap();
    world.roll_back("s0", 1);
    world.pass("s1", A);
    world.take_back("s0", 2);
    (!is_alone).then(|| world.roll_back("s2", 1));
}

/// With no later change, the failed one's undo is judged on the very state that the inverse leads to.
#[test]
fn an_inverse_that_finishes_a_rollback_is_not_clear_if_a_change_that_it_counted_on_fails() {
    for case in ["fails", "failover", "installed", "alone"] {
        let mut world = ring_world();
        finish_a_rollback(&mut world, case == "alone");
        match case {
            "installed" => world.confirm("s1", 1),
            _ => world.take_back("s1", 1),
        }
        (case == "failover").then(|| world.replace_leader_after(0));
        let inverse = world.wait("s0", 4);
        let due = match case {
            "installed" => InstallAnswer::Clear,
            _ => gate_again("s1 seq 1, which has been undone"),
        };
        assert_eq!(world.told(inverse), due);
        // A sender that had yet to wait might have installed it.
        let is_unchecked = matches!(case, "fails" | "failover");
        let named = Vec::from_iter(is_unchecked.then(|| ("s0".into(), Seq(4))));
        assert_eq!(unchecked_lines(&mut world), named);
    }
}

#[test]
fn nor_is_that_of_a_change_which_has_taken_the_place_of_an_installed_ones_inverse() {
    let mut world = ring_world();
    world.pass("s0", A);
    world.confirm("s0", 1);
    world.roll_back("s0", 1);
    world.ticks(SECOND);
    world.pass("s0", A);
    world.pass("s1", A);
    world.take_back("s0", 3);
    world.take_back("s1", 1);
    let inverse = world.wait("s0", 4);
    assert_eq!(world.told(inverse), gate_again("s1 seq 1, which has been undone"));
    // That would bring in the second change, which the switch has never had.
    let undo = world.undo("s0", Seq(4), 1 << 51);
    assert_eq!(crate::undo::finish(&mut world, undo), None);
    world.confirm("s0", 4);
}

#[test]
fn no_inverse_brings_back_the_value_of_a_change_that_has_failed() {
    let mut world = ring_world();
    world.pass("s0", A);
    let second = world.gate("s0", super::random::EXPECT, &[&out_of(A, "right")]);
    world.fate(second).unwrap();
    world.roll_back("s0", 2);
    world.take_back("s0", 1);
    let inverse = world.wait("s0", 3);
    assert_eq!(world.told(inverse), InstallAnswer::NotPending);
    world.must_hold_up_others("s0", 4);
}

/// To undo it instead would bring back a value that has never been clear.
#[test]
fn the_inverse_of_a_pending_change_outwaits_an_overdue_one_and_keeps_nobody_else_waiting() {
    let mut world = ring_world();
    world.pass("s0", "10.0.8.0/25");
    world.must_be_clear("s0", 1);
    let wide = world.gate("s1", super::random::EXPECT, &[&out_of("10.0.8.0/24", "host")]);
    world.fate(wide).unwrap();
    world.roll_back("s1", 1);
    let inverse = world.wait("s1", 2);
    world.pass("s2", "10.0.8.200");
    let behind = world.wait("s2", 1);
    world.ticks(40 * SECOND);
    assert_eq!(world.told(behind), gate_again("s1 seq 2, which wasn't confirmed in time"));
    assert!(world.still_waits(inverse));
    world.confirm("s0", 1);
    assert_eq!(world.told(inverse), InstallAnswer::Clear);
}

#[test]
fn a_change_that_is_gated_again_takes_the_place_of_its_own_inverse() {
    let mut world = ring_world();
    world.pass("s0", A);
    world.ticks(31 * SECOND);
    world.take_back("s0", 1);
    world.pass("s0", A);
    world.must_be_clear("s0", 3);
    world.take_back("s0", 3);
    world.must_hold_up_others("s0", 4);
}

#[test]
fn a_new_leader_knows_that_it_has() {
    for pause in 0..10 {
        let mut world = ring_world();
        world.pass("s0", A);
        world.roll_back("s0", 1);
        world.ticks(SECOND + 4 * pause);
        world.pass("s0", A);
        world.must_be_clear("s0", 3);
        world.replace_leader_after(0);
        let inverse = world.wait("s0", 2);
        assert_eq!(world.told(inverse), InstallAnswer::NotPending);
    }
}

#[test]
fn a_new_leader_takes_the_confirmation_of_an_overdue_change_at_its_word() {
    let mut world = ring_world();
    world.pass("s0", A);
    world.must_be_clear("s0", 1);
    world.ticks(31 * SECOND);
    world.replace_leader();
    world.pass("s1", A);
    world.confirm("s0", 1);
    world.must_be_clear("s1", 1);
}

#[test]
fn a_change_that_lands_after_a_report_replaced_it_leaves_its_switch_blind() {
    let mut world = ring_world();
    world.pass("s1", A);
    world.must_be_clear("s1", 1);
    world.report("s1", 2, &[&out_of(A, "right")]);
    world.confirm("s1", 1);
    world.replace_leader_after(0);
    assert_eq!(world.blind(), ["s1"], "the record lacks it");
}

#[test]
fn a_resync_ends_a_clear_change_only_once_its_sender_has_spoken_or_its_time_is_over() {
    for (lands, fails_over) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = ring_world();
        world.pass("s1", A);
        world.must_be_clear("s1", 1);
        world.submit(crate::gate_blind::resync(2));
        world.verdict(1);
        fails_over.then(|| world.replace_leader_after(0));
        if lands {
            world.pass("s2", A);
            let behind = world.wait("s2", 1);
            assert!(world.still_waits(behind));
            world.confirm("s1", 1);
            assert!(matches!(world.told(behind), InstallAnswer::GateAgain(_)));
        } else {
            world.ticks(31 * SECOND);
            world.pass("s2", A);
            world.must_be_clear("s2", 1);
        }
        assert_eq!(world.blind().len(), usize::from(lands));
    }
}

#[test]
fn a_change_that_lands_after_another_has_undone_it_is_not_forgotten() {
    for is_rolled_back_first in [false, true] {
        let mut world = ring_world();
        world.pass("s0", A);
        world.must_be_clear("s0", 1);
        let sender = Some("another".into());
        let undo = Undo { switch: "s0".into(), seq: Seq(1), attempt: 1 << 50, sender };
        let undo = world.leader.undo(undo, terms(true)).unwrap();
        crate::undo::finish(&mut world, undo).unwrap();
        match is_rolled_back_first {
            true => world.confirm("s0", 2),
            false => world.replace_leader_after(0),
        }
        world.confirm("s0", 1);
        world.ticks(31 * SECOND);
        assert_eq!(world.leader.status().overdue.len(), usize::from(!is_rolled_back_first));
        assert_eq!(world.blind().len(), usize::from(is_rolled_back_first));
    }
}

#[test]
fn nor_is_it_by_a_new_leader() {
    for pause in [0, SECOND] {
        let mut world = ring_world();
        world.pass("s0", A);
        world.must_be_clear("s0", 1);
        let sender = Some("another".into());
        let undo = Undo { switch: "s0".into(), seq: Seq(1), attempt: 1 << 50, sender };
        let undo = world.leader.undo(undo, terms(true)).unwrap();
        crate::undo::finish(&mut world, undo).unwrap();
        world.ticks(pause);
        world.replace_leader_after(0);
        world.must_be_clear("s0", 2);
        world.confirm("s0", 2);
        world.replace_leader_after(0);
        assert!(world.blind().is_empty());
        world.confirm("s0", 1);
        assert_eq!(world.blind(), ["s0"], "the record lacks it");
    }
}

#[test]
fn a_proxys_resync_ends_its_own_clear_change_and_leaves_anothers_its_time() {
    let lookalike = hopcheck_model::Meta::parse(r#"{"controller":"127.0.0.1:9","proxy":"write"}"#);
    for (origin, meta) in
        [(Origin::Proxy, None), (Origin::Unstated, lookalike.ok()), (Origin::Unstated, None)]
    {
        for fails_over in [false, true] {
            let (mut world, is_own) = (ring_world(), origin == Origin::Proxy);
            let write = world.change("s1", "", &[&out_of(A, "host")]);
            world.submit_if_safe(Change { origin, meta: meta.clone(), ..write });
            world.fate(0).unwrap();
            world.must_be_clear("s1", 1);
            fails_over.then(|| world.replace_leader_after(0));
            world.submit(Change { origin: Origin::Proxy, ..crate::gate_blind::resync(2) });
            world.verdict(1);
            world.pass("s2", A);
            let behind = world.wait("s2", 1);
            assert_eq!(world.still_waits(behind), !is_own);
            world.confirm("s1", 1);
            assert_eq!(world.told(behind) == InstallAnswer::Clear, is_own);
        }
    }
}

#[test]
fn nor_does_it_end_a_change_of_another_credential_whatever_its_origin() {
    let mut world = ring_world();
    let gated = world.gate("s1", r#""origin": "proxy","#, &[&out_of(A, "host")]);
    world.fate(gated).unwrap();
    world.must_be_clear("s1", 1);
    world.submit(Change {
        origin: Origin::Proxy,
        sender: Some("proxy".into()),
        ..crate::gate_blind::resync(2)
    });
    world.verdict(1);
    world.pass("s2", A);
    let behind = world.wait("s2", 1);
    assert!(world.still_waits(behind));
}

/// Over HTTP its sender has no verdict until every line has one.
#[test]
fn a_change_stays_pending_while_another_line_of_its_call_is_held() {
    let mut world = ring_world();
    let lines = [("s0", ""), ("s3", r#""seq": 2,"#)];
    for (line, (switch, more)) in (1..).zip(lines) {
        world.submit_under(1, line, world.change(switch, more, &[&out_of(A, "host")]));
    }
    let withhold =
        |world: &mut World| world.ask_about_install("s0", Seq(1), InstallStage::Withheld);
    for _ in 0..8 {
        world.ticks(4 * SECOND);
        withhold(&mut world);
    }
    world.pass("s1", A);
    let behind = world.wait("s1", 1);
    assert!(world.still_waits(behind), "it counts as installed");
    // The held line may be waiting for what that sender does next.
    withhold(&mut world);
    assert_eq!(world.told(behind), gate_again(LATE));
    world.ticks(31 * SECOND);
    assert!(world.leader.status().overdue.iter().all(|it| it.0 != "s0"));
}

#[test]
fn a_new_leader_sees_that_a_report_overwrites_an_overdue_change() {
    for port in ["right", "host"] {
        let mut world = ring_world();
        world.pass("s1", A);
        world.must_be_clear("s1", 1);
        world.ticks(31 * SECOND);
        world.replace_leader();
        world.pass("s2", A);
        world.report("s1", 2, &[&out_of(A, port)]);
        world.confirm("s1", 1);
        let behind = world.wait("s2", 1);
        assert_eq!(
            world.told(behind),
            gate_again("s1 seq 1, which a report has since overwritten")
        );
        assert_eq!(world.blind().is_empty(), port == "host");
    }
}

#[test]
fn a_new_leader_knows_which_steps_took_back_what_was_never_installed() {
    let mut world = ring_world();
    world.pass("s0", A);
    world.must_be_clear("s0", 1);
    world.take_back("s0", 1);
    world.replace_leader_after(0);
    assert_eq!(world.leader.retractions(), [Position(2)]);
    world.ticks(SECOND);
    world.leader.uninstalled(Position(2), Position(2)).unwrap();
    world.ticks(SECOND);
    world.replace_leader_after(0);
    assert_eq!(world.leader.retractions(), []);
}

#[test]
fn the_inverse_of_a_clear_change_is_pending_unless_its_sender_says_otherwise() {
    let mut world = ring_world();
    world.pass("s0", A);
    world.must_be_clear("s0", 1);
    world.roll_back("s0", 1);
    world.must_be_clear("s0", 2);
}
