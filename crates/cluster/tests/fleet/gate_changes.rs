//! What a gated change was judged or checked on changes before it is decided.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::message::GateMode;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Kind, Outcome, Position, Reason, Scope, Seq, Step};
use rand::Rng;

use crate::THREE;
use crate::gate_queue::{ring_world, run_with_stall};
use crate::lines::{DECLARE, forked, out_of, via};
use crate::ring::Ring;
use crate::world::World;

#[test]
fn a_change_is_judged_again_when_a_report_takes_the_seq_of_the_one_before_it() {
    for more in ["", r#""expect": [{"kind": "loop", "match": {"dst": "203.0.113.0/24"}}],"#] {
        let mut world = ring_world();
        let group = r#"{"op": "set_group", "id": "old", "ports": ["right"]}"#;
        world.report("s1", 1, &[group, &via("10.0.3.0/24", r#"{"group": "old"}"#)]);
        world.pause_verifiers(true);
        let first = world.gate("s1", r#""seq": 2,"#, &[&out_of("10.0.3.0/24", "right")]);
        let delete = r#"{"op": "delete_group", "id": "old"}"#;
        let second = world.gate("s1", &format!(r#""seq": 3, {more}"#), &[delete]);
        world.tick();
        world.submit(world.change("s1", r#""seq": 2,"#, &[&out_of("10.0.60.0/24", "right")]));
        world.ticks(20);
        world.pause_verifiers(false);
        assert_eq!(world.fate(second), Err(Outcome::Unsafe));
        assert_eq!(world.verdict(second).kinds(), [Kind::BlackHole]);
        assert_eq!((world.fate(first), world.leader.last_placed().0), (Err(Outcome::Refused), 2));
    }
}

#[test]
fn lines_behind_an_unsafe_one_are_decided_in_order() {
    for seqs in [[r#""seq": 1,"#, r#""seq": 2,"#], ["", ""]] {
        let mut world = ring_world();
        let left = |dst| out_of(dst, "left");
        world.report("s3", 1, &[&left("10.0.2.0/24"), &left("10.0.6.0/24")]);
        let tickets = [
            world.gate("s3", seqs[1], &[&via("10.0.2.0/24", r#""discard""#)]),
            // This one is unsafe only on top of the first.
            world.gate("s0", seqs[0], &[&left("10.0.2.0/24")]),
            world.gate("s0", seqs[1], &[&left("10.0.6.0/24")]),
            // Each of these loops without one of those.
            world.gate("s1", seqs[0], &[&left("10.0.6.0/24")]),
            world.gate("s1", seqs[1], &[&left("10.0.2.0/24")]),
        ];
        let fates = tickets.map(|it| world.fate(it));
        assert_eq!(fates, [Err(Outcome::Unsafe), Ok(2), Ok(3), Ok(4), Ok(5)], "{seqs:?}");
    }
}

#[test]
fn a_switch_that_goes_stale_while_a_change_is_held_stands_in_its_way() {
    for is_released_by_a_report in [true, false] {
        let mut world = ring_world();
        run_with_stall(&mut world, 10, (9, 0));
        let ops = [&*forked("10.0.3.0/25")];
        let held = world.gate("s1", r#""seq": 1, "after": {"s0": 1},"#, &ops);
        run_with_stall(&mut world, 100, (9, 0));
        let stalled = (2, world.leader.now_us());
        run_with_stall(&mut world, 1_700, stalled);
        let awaited = world.change("s0", r#""seq": 1,"#, &[&out_of("10.0.0.0/25", "host")]);
        match is_released_by_a_report {
            true => world.submit(awaited),
            false => world.submit_if_safe(awaited),
        }
        run_with_stall(&mut world, 500, stalled);
        assert_eq!(world.fate(held), Err(Outcome::Unknown));
        assert_eq!(world.verdict(held).unknown_reason(), Some(Reason::BlindSpot));
    }
}

#[test]
fn lines_behind_one_that_waits_for_a_lagging_switch_do_not_each_wait_anew() {
    let mut world = ring_world();
    let lag = |world: &mut World, ticks| {
        for _ in 0..ticks {
            let time_us = world.leader.now_us().saturating_sub(2_000_000);
            run_with_stall(world, 1, (2, time_us));
        }
    };
    lag(&mut world, 300);
    for seq in 1..=30 {
        world.gate("s1", &format!(r#""seq": {seq},"#), &[&forked(&format!("10.0.3.{seq}"))]);
    }
    lag(&mut world, 600);
    assert_eq!(world.leader.committed().0, 30);
}

#[test]
fn a_held_change_is_refused_once_a_switch_that_it_names_is_removed() {
    let mut world = ring_world();
    let own = world.gate("s2", r#""seq": 1, "after": {"s0": 1},"#, &[]);
    let follower = world.gate("s1", r#""seq": 1, "after": {"s2": 7},"#, &[]);
    world.run_until("both are held", |it| it.holds.len() == 2);
    world.edit(None, &[r#"{"edits": [{"op": "remove_switch", "switch": "s2"}]}"#]);
    world.report("s0", 1, &[]);
    for ticket in [own, follower] {
        assert_eq!(world.fate(ticket), Err(Outcome::Refused));
        assert!(world.verdict(ticket).reason.unwrap().contains(r#"the switch "s2""#));
    }
}

#[test]
fn a_dry_run_that_waits_is_refused_once_its_switch_is_removed() {
    let mut world = ring_world();
    let stalled = (2, world.leader.now_us());
    run_with_stall(&mut world, 100, stalled);
    let change = world.change("s2", "", &[&via("10.0.2.0/24", r#""discard""#)]);
    world.submit_step(GateMode::DryRun, vec![change]);
    run_with_stall(&mut world, 50, stalled);
    assert!(!world.is_answered());
    world.edit(None, &[r#"{"edits": [{"op": "remove_switch", "switch": "s2"}]}"#]);
    assert_eq!(world.fate(0), Err(Outcome::Refused));
}

#[test]
fn a_change_that_is_recorded_as_expected_keeps_that_verdict_when_a_switch_goes_stale() {
    for fails_over in [false, true] {
        let mut world = ring_world();
        run_with_stall(&mut world, 10, (9, 0));
        world.pause_verifiers(true);
        let expect = r#""seq": 1, "expect": [{"kind": "black_hole"}],"#;
        let ticket = world.gate("s2", expect, &[&via("10.0.2.0/24", r#""discard""#)]);
        run_with_stall(&mut world, 2, (9, 0));
        // Every switch falls silent.
        world.ticks(20);
        world.pause_verifiers(false);
        if fails_over {
            world.run_until("it is placed", |it| it.leader.last_placed().0 == 1);
            world.pause_verifiers(true);
            world.run_until("it is logged", |it| it.ledger.head().position.0 == 1);
            assert_eq!(world.ledger.head().stored.0, 0);
            world.replace_leader();
            world.pause_verifiers(false);
        }
        assert_eq!(world.fate(ticket), Ok(1));
        world.run_until("it is stored", |it| it.ledger.head().stored.0 == 1);
        let stored = world.ledger.verdicts(Default::default()).next().unwrap().unwrap().1;
        let verdict = world.verdict(ticket);
        assert_eq!((verdict.result, verdict.expected), (Outcome::Unsafe, true), "{verdict:?}");
        assert!(stored.is_expected(), "{stored:?}");
    }
}

#[test]
fn a_route_may_not_leave_by_a_management_port_in_a_group() {
    for fails_over in [false, true] {
        let mut world = ring_world();
        let group = |port| format!(r#"{{"op": "set_group", "id": "g", "ports": ["{port}"]}}"#);
        world.report("s1", 1, &[DECLARE, &group("host")]);
        if fails_over {
            world.replace_leader();
        }
        let route = via("10.0.3.0/24", r#"{"group": "g"}"#);
        let tickets = [
            world.gate("s1", "", &[&route]),
            world.gate("s1", "", &[&via("192.168.0.0/24", r#"{"group": "g"}"#)]),
            world.gate("s1", "", &[&group("right"), &via("192.168.0.0/24", r#""deliver""#)]),
            world.gate("s1", "", &[&route]),
        ];
        assert_eq!(tickets.map(|it| world.fate(it)), [Err(Outcome::Refused), Ok(2), Ok(3), Ok(4)]);
    }
}

#[test]
fn a_route_is_held_against_the_roles_that_the_changes_ahead_of_it_declare() {
    let stray = out_of("10.0.3.0/24", "host");
    let mut world = ring_world();
    // Without this, the declaration would put the ring's own routes by that port in doubt.
    let admitted = r#"{"op": "set_premise", "id": "p", "subject": "route", "dst": "0.0.0.0/0", "never": [], "unrouted": true, "why": ""}"#;
    let declared = world.gate("s1", r#""seq": 1,"#, &[DECLARE, admitted]);
    let refused = world.gate("s1", r#""seq": 2,"#, &[&stray]);
    assert_eq!([declared, refused].map(|it| world.fate(it)), [Ok(1), Err(Outcome::Refused)]);

    let withdrawn = world.gate("s1", r#""seq": 2,"#, &[&DECLARE.replace("management", "data")]);
    let passed = world.gate("s1", r#""seq": 3,"#, &[&stray]);
    assert_eq!([withdrawn, passed].map(|it| world.fate(it)), [Ok(2), Ok(3)]);
}

/// Reports take the `seq`s that the line has counted on, so its entries keep being dropped or renumbered.
#[test]
fn whatever_gets_in_their_way_gated_changes_have_the_verdicts_of_their_cuts() {
    for seed in 0..std::env::var("HOPCHECK_SEEDS").map_or(30, |it| it.parse().unwrap()) {
        let mut ring = Ring::new(seed);
        let mut world = World::new(seed, ring.network.clone(), Some(3));
        world.engine.quick_visits = [32, 16_000][seed as usize % 2];
        THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        world.load(&ring.base);
        let mut reported = BTreeSet::new();
        for _ in 0..150 {
            let mut change = ring.change_among(3);
            let port = ["left", "right"][world.rng.random_range(0..2)];
            let group = format!(r#"{{"op": "set_group", "id": "g", "ports": ["{port}"]}}"#);
            let grouped = [group, via("10.0.2.0/24", r#"{"group": "g"}"#)];
            if let Some(op) = grouped.get(world.rng.random_range(0..6)) {
                change.ops = world.change("s0", "", &[op]).ops;
            }
            let next = world.leader.seq_at(change.switch, world.leader.last_placed()).next();
            if world.rng.random_bool(0.1) && reported.insert((change.switch, next)) {
                world.submit(Change { seq: next, ..change });
                world.tick();
            } else {
                let seq = if world.rng.random_bool(0.2) { next } else { Seq(0) };
                world.submit_if_safe(Change { seq, ..change });
            }
            while world.rng.random_bool(0.4) {
                world.verifiers.values_mut().for_each(|it| it.paused = world.rng.random_bool(0.4));
                world.tick();
            }
        }
        world.pause_verifiers(false);
        let mut by_cut: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for ticket in 0..world.sent.len() {
            let verdict = world.verdict(ticket);
            let Some(Position(at)) = verdict.position else { continue };
            let is_recorded = verdict.recorded != Some(false);
            // A gated line may be a repeat of a report.
            let change = &world.sent[ticket].0;
            let is_gated = !reported.contains(&(change.switch, change.seq));
            assert!(!is_gated || is_recorded == (verdict.result == Outcome::Safe), "seed {seed}");
            by_cut.entry(at - u64::from(is_recorded)).or_default().push((ticket, verdict.result));
        }
        let mut whole = Engine::new(ring.network.clone(), Scope::everything());
        ring.base.iter().for_each(|line| whole.load(line.switch, &line.ops));
        whole.finish_load();
        let mut steps = world.ledger.steps(Position(0));
        for cut in 0..=world.ledger.head().position.0 {
            for (ticket, result) in by_cut.remove(&cut).unwrap_or_default() {
                let step = Step::from(world.sent[ticket].0.clone());
                let undo = whole.inverse(&step);
                assert_eq!(result, whole.judge(&step).outcome(), "seed {seed}, ticket {ticket}");
                whole.apply(&undo);
            }
            steps.next().into_iter().for_each(|it| whole.apply(&it.unwrap().step));
        }
        assert!(by_cut.is_empty());
    }
}
