//! Who waits for whom at the gate.

use hopcheck_cluster::message::{EditFile, GateMode};
use hopcheck_model::{Change, Outcome, Position, Reason, Seq, SwitchId};
use hopcheck_order::Refusal;

use crate::THREE;
use crate::gate::unrecorded;
use crate::ring::{Ring, set_route};
use crate::world::World;

pub fn ring_world() -> World {
    ring_world_retaining(Default::default())
}

pub fn ring_world_retaining(retention: hopcheck_ledger::Settings) -> World {
    let ring = Ring::new(0);
    let mut world = World::retaining(retention, 0, ring.network.clone(), Some(3));
    world.engine.quick_visits = 1_000;
    THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
    world.load(&ring.base);
    world.run_until("every replica is up", |it| {
        it.leader.status().nodes.iter().all(|it| it.caught_up)
    });
    world
}

pub fn route(switch: u32, seq: u64, dst: &str, port: &str) -> Change {
    Change::new(SwitchId(switch), Seq(seq), vec![set_route(dst, port)])
}

#[test]
fn thousands_of_attempts_for_one_seq_hold_up_neither_others_nor_the_last_of_them() {
    let mut world = ring_world();
    let looping = route(2, 1, "10.0.3.0/24", "left");
    (0..3_000).for_each(|_| world.submit_if_safe(looping.clone()));
    world.submit_if_safe(route(1, 1, "10.0.8.0/24", "host"));
    world.tick();
    let lines = vec![(1, r#"{"edits": [{"op": "add_vrf", "vrf": "blue"}]}"#.into())];
    let mode = Some(GateMode::IfSafe);
    let edit =
        world.leader.edit(EditFile { mode, attempt: u64::MAX, lines, sender: None, intents: None });
    for _ in 0..200 {
        world.submit_if_safe(looping.clone());
        world.tick();
    }
    assert!(!world.sent[3_000].1.is_empty(), "another switch's change is answered");
    assert!(edit.outcome().is_some(), "the edit is answered");
    let attempts = world.sent[..3_100].iter().filter(|(change, _)| *change == looping);
    assert!(attempts.into_iter().all(|(_, answers)| unrecorded(answers).is_some()));
}

#[test]
fn an_attempt_is_not_turned_down_on_a_cut_from_before_it_was_sent() {
    let mut world = ring_world();
    // It is a loop only until switch 1 delivers the prefix itself.
    let turn = route(2, 1, "10.0.3.0/24", "left");
    (0..50).for_each(|_| world.submit_if_safe(turn.clone()));
    world.tick();
    world.verifiers.values_mut().for_each(|it| it.paused = true);
    world.submit(route(1, 1, "10.0.3.0/24", "host"));
    world.run_until("the report has its position", |it| it.leader.committed().0 == 1);
    world.submit_if_safe(turn);
    world.verifiers.values_mut().for_each(|it| it.paused = false);
    world.run_until("all is answered", World::is_answered);
    assert_eq!(unrecorded(&world.sent[51].1), None);
}

#[test]
fn a_change_whose_seq_a_held_report_has_is_told_so() {
    let mut world = ring_world();
    let change = route(1, 1, "10.0.8.0/24", "host");
    world.submit(Change { after: [(SwitchId(0), Seq(5))].into_iter().collect(), ..change.clone() });
    world.submit_if_safe(change);
    world.run_until("both are held", |it| it.holds.len() == 2);
    assert_eq!(world.holds[&0], "waits for s0 seq 5");
    assert_eq!(world.holds[&1], "waits because a report that is held already has s1 seq 1");
}

#[test]
fn status_lists_a_gated_change_that_is_held() {
    let mut world = ring_world();
    world.submit_if_safe(route(1, 2, "10.0.8.0/24", "host"));
    world.run_until("it is held", |it| it.holds.len() == 1);
    let status = world.leader.status();
    assert_eq!((status.held_count, status.held[0].seq), (1, Seq(2)));
    assert_eq!(status.held[0].waits_for, [("s1".into(), Seq(1))]);
}

#[test]
fn the_gated_change_that_closes_a_cycle_is_refused_and_its_seq_stays_free() {
    let after = |switch, other| Change {
        after: vec![(SwitchId(other), Seq(1))],
        ..Change::new(SwitchId(switch), Seq(1), Vec::new())
    };
    for first_is_a_report in [false, true] {
        let mut world = ring_world();
        match first_is_a_report {
            true => world.submit(after(0, 1)),
            false => world.submit_if_safe(after(0, 1)),
        }
        world.submit_if_safe(after(2, 0));
        world.submit_if_safe(after(1, 2));
        world.run_until("the last is answered", |it| !it.sent[2].1.is_empty());
        let reason = unrecorded(&world.sent[2].1).and_then(|it| it.reason.clone());
        assert_eq!(reason, Some(Refusal::Cycle.to_string()));
        world.submit_if_safe(Change::new(SwitchId(1), Seq(1), Vec::new()));
        world.run_until("the others are recorded", |it| it.leader.committed().0 == 3);
    }
}

pub fn empty(switch: u32, seq: u64, after: &[(u32, u64)]) -> Change {
    let after = after.iter().map(|&(switch, seq)| (SwitchId(switch), Seq(seq))).collect();
    Change { after, ..Change::new(SwitchId(switch), Seq(seq), Vec::new()) }
}

#[test]
fn of_two_atomic_steps_that_wait_for_each_other_the_later_is_refused() {
    let by_after = [
        [empty(0, 1, &[(1, 1)]), empty(1, 1, &[(2, 1)])],
        [empty(2, 1, &[]), empty(3, 1, &[(0, 1)])],
    ];
    let by_seq = [[empty(0, 1, &[]), empty(2, 2, &[])], [empty(2, 1, &[]), empty(0, 2, &[])]];
    for [first, second] in [by_after, by_seq] {
        let mut world = ring_world();
        world.submit_atomic(first.into());
        world.submit_atomic(second.into());
        world.run_until("the later is answered", |it| !it.sent[3].1.is_empty());
        let reason = unrecorded(&world.sent[3].1).and_then(|it| it.reason.clone());
        assert_eq!(reason, Some(Refusal::Cycle.to_string()));
        world.submit_if_safe(empty(2, 1, &[]));
        world.run_until("the first is recorded", |it| it.leader.committed().0 == 2);
    }
}

#[test]
fn atomic_steps_whose_lines_name_each_other_wait_in_turn() {
    let mut world = ring_world();
    world.submit_atomic(vec![empty(0, 2, &[(1, 2)]), empty(1, 2, &[(0, 2)])]);
    world.submit_atomic(vec![empty(1, 1, &[(0, 1)]), empty(0, 1, &[(2, 1)])]);
    (0..1_000).for_each(|_| world.tick());
    assert_eq!((world.holds.len(), world.leader.committed().0), (4, 0));
    world.submit_if_safe(empty(2, 1, &[]));
    world.run_until("all are recorded", |it| it.leader.committed().0 == 3);
}

#[test]
fn an_atomic_step_with_a_gap_inside_is_refused() {
    let mut world = ring_world();
    world.submit_atomic(vec![empty(0, 1, &[]), empty(0, 3, &[])]);
    world.run_until("it is answered", World::is_answered);
    let answer = format!("{:?}", world.sent[0].1);
    assert!(answer.contains("before and after seq 2"), "{answer}");
}

#[test]
fn a_change_that_passed_on_one_base_is_judged_again_if_another_is_loaded_first() {
    let mut world = ring_world();
    let turn = route(2, 1, "10.0.3.0/24", "left");
    // The change is a loop unless switch 1 delivers the prefix itself.
    let base = Ring::new(0).base;
    world.load_as(8, &[&base[..], &[route(1, 0, "10.0.3.0/24", "host")]].concat());
    world.submit_if_safe(turn);
    world.tick();
    (0..20).for_each(|_| world.deliver());
    world.load_as(9, &base);
    world.run_until("it is answered", World::is_answered);
    assert!(unrecorded(&world.sent[0].1).is_some(), "{:?}", world.sent[0].1);
}

/// Has the switches of the ring report for a while, all but `stalled` up to the present.
pub fn run_with_stall(world: &mut World, ticks: usize, stalled: (u32, u64)) {
    for _ in 0..ticks {
        let now_us = world.leader.now_us();
        for switch in 0..world.leader.network().switch_slots() as u32 {
            world.report_progress(switch, if switch == stalled.0 { stalled.1 } else { now_us });
        }
        world.tick();
    }
}

#[test]
fn a_stalled_switch_is_waited_for_only_until_it_has_reported_past_the_moment_of_asking() {
    for mode in [GateMode::IfSafe, GateMode::DryRun] {
        let mut world = ring_world();
        let stalled_us = world.leader.now_us();
        run_with_stall(&mut world, 100, (1, stalled_us));
        let asked_us = world.leader.now_us();
        world.submit_step(mode, vec![route(1, 1, "10.0.8.0/24", "host")]);
        run_with_stall(&mut world, 400, (1, stalled_us));
        run_with_stall(&mut world, 100, (1, asked_us - 500_000));
        assert!(!world.is_answered());
        // It is still stale.
        run_with_stall(&mut world, 50, (1, asked_us + 500_000));
        assert_eq!(world.leader.status().blind_spots.len(), 1);
        assert!(world.is_answered());
        assert!(unrecorded(&world.sent[0].1).is_none_or(|it| it.result == Outcome::Safe));

        // One that stays silent is given up, and then no longer waited for.
        for (ticket, ticks) in [(1, 1_500), (2, 150)] {
            world.submit_step(
                mode,
                vec![route(1, world.leader.committed().0 + 1, "10.0.9.0/24", "host")],
            );
            run_with_stall(&mut world, ticks, (1, asked_us + 500_000));
            let verdict = unrecorded(&world.sent[ticket].1).expect("it is answered");
            assert_eq!(verdict.unknown_reason(), Some(Reason::BlindSpot));
        }
    }
}

#[test]
fn reports_wait_for_the_gate_only_on_the_destinations_that_it_is_judging() {
    let mut world = ring_world();
    world.verifiers.values_mut().for_each(|it| it.paused = true);
    world.submit_if_safe(route(1, 1, "10.0.8.0/24", "host"));
    world.tick();
    // This one gets in its way, so the gate reserves the prefix.
    world.submit(route(2, 1, "10.0.8.0/24", "host"));
    world.tick();
    world.submit(route(2, 2, "10.0.8.0/25", "host"));
    world.submit(route(3, 1, "10.0.9.0/24", "host"));
    world.tick();
    assert_eq!(world.leader.last_placed().0, 2);
    assert_eq!(world.leader.seq_at(SwitchId(3), world.leader.last_placed()), Seq(1));
    world.verifiers.values_mut().for_each(|it| it.paused = false);
    world.run_until("all is answered", World::is_answered);
}

#[test]
fn unnumbered_changes_are_recorded_once_and_in_order_however_often_the_leader_changes() {
    for seed in 0..20 {
        let mut world = ring_world();
        let changes: Vec<_> =
            (0..30).map(|it| route(it % 2, 0, &format!("10.0.8.{it}"), "host")).collect();
        changes.iter().for_each(|it| world.submit_if_safe(it.clone()));
        for ticks in (0..12).map(|it| 1 + (seed + it) % 7) {
            (0..ticks).for_each(|_| world.tick());
            world.replace_leader();
        }
        world.run_until("all is answered", World::is_answered);
        let steps = world.ledger.steps(Position(0)).map(|it| it.unwrap().step.changes[0].clone());
        let mut recorded: Vec<_> = steps.map(|it| (it.seq.0, it.switch, it.ops)).collect();
        recorded.sort_by_key(|it| (it.0, it.1));
        let sent =
            changes.into_iter().zip(0..).map(|(it, index)| (index / 2 + 1, it.switch, it.ops));
        assert_eq!(recorded, Vec::from_iter(sent), "seed {seed}");
    }
}

#[test]
fn a_dry_run_is_judged_with_the_reports_that_have_made_its_switches_known() {
    let mut world = ring_world();
    // It is a loop only until switch 1 delivers the prefix itself.
    world.log_is_stalled = true;
    world.submit(route(1, 1, "10.0.3.0/24", "host"));
    world.tick();
    world.submit_step(GateMode::DryRun, vec![route(2, 0, "10.0.3.0/24", "left")]);
    (0..20).for_each(|_| world.tick());
    world.log_is_stalled = false;
    world.run_until("all is answered", World::is_answered);
    let verdict = unrecorded(&world.sent[1].1).unwrap();
    assert_eq!((verdict.result, verdict.position), (Outcome::Safe, Some(Position(1))));
}

#[test]
fn a_burst_passes_during_a_stall_that_is_not_on_its_paths() {
    let mut world = ring_world();
    let stalled = (3, world.leader.now_us());
    run_with_stall(&mut world, 50, stalled);
    // Each lies within one that the switch has just begun to deliver itself.
    world.submit(route(1, 1, "10.200.0.0/24", "host"));
    (2..62).for_each(|seq| world.submit_if_safe(route(1, seq, &format!("10.200.0.{seq}"), "host")));
    run_with_stall(&mut world, 500, stalled);
    assert!(world.is_answered());
    assert_eq!((world.leader.committed().0, world.leader.status().blind_spots.len()), (61, 1));
}
