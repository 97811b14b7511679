//! Gated changes with no `seq` keep their order, and one that waits is seen to wait.

use hopcheck_cluster::message::ToLeader;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Outcome, Position, Reason, Scope, Seq, Step};
use hopcheck_order::Refusal;
use rand::Rng;

use crate::THREE;
use crate::gate_queue::{empty, ring_world, route, run_with_stall};
use crate::lines::{forked, out_of};
use crate::ring::Ring;
use crate::world::{GATEWAY, World};

/// Two for s1, of which the first waits for s0.
fn held_pair() -> [Change; 2] {
    let after = empty(1, 0, &[(0, 1)]).after;
    [Change { after, ..route(1, 0, "10.0.8.1", "host") }, route(1, 0, "10.0.8.2", "host")]
}

fn recorded(world: &World) -> Vec<Change> {
    world.ledger.steps(Position(0)).map(|it| it.unwrap().step.changes[0].clone()).collect()
}

#[test]
fn a_line_behind_a_held_one_is_held_too() {
    let mut world = ring_world();
    held_pair().into_iter().for_each(|it| world.submit_if_safe(it));
    world.run_until("both are held", |it| it.holds.len() == 2);
    let status = world.leader.status();
    assert_eq!(Vec::from_iter(status.held.iter().map(|it| it.seq.0)), [1, 2]);
    assert_eq!(status.held_count, 2);
    world.report("s0", 1, &[]);
    assert_eq!([0, 1].map(|it| world.fate(it)), [Ok(2), Ok(3)]);
}

#[test]
fn lines_that_are_withdrawn_leave_together_and_their_copies_keep_the_order() {
    // With no ticks, the first has yet to be found to be held.
    for (link_closes, ticks) in [(true, 0), (true, 20), (false, 0), (false, 20)] {
        let mut world = ring_world();
        (0..).zip(held_pair()).for_each(|(line, it)| _ = world.submit_under(1, line, it));
        world.deliver();
        world.ticks(ticks);
        if link_closes {
            world.leader.handle_closed(GATEWAY);
            world.leader.handle_gateway_connected(GATEWAY, "gateway".into());
        } else {
            world.leader.handle_gateway(GATEWAY, ToLeader::Withdraw(vec![0, 1]));
        }
        world.ticks(50);
        assert_eq!((world.leader.status().held_count, world.leader.last_placed().0), (0, 0));
        let other = world.gate("s1", "", &[]);
        assert_eq!(world.fate(other), Ok(1));
        (0..).zip(held_pair()).for_each(|(line, it)| _ = world.submit_under(1, line, it));
        world.report("s0", 1, &[]);
        assert_eq!([3, 4].map(|it| world.fate(it)), [Ok(3), Ok(4)]);
    }
}

#[test]
fn a_line_goes_on_when_another_callers_that_held_it_is_withdrawn() {
    let mut world = ring_world();
    held_pair().into_iter().for_each(|it| world.submit_if_safe(it));
    world.run_until("both are held", |it| it.holds.len() == 2);
    world.leader.handle_gateway(GATEWAY, ToLeader::Withdraw(vec![0]));
    assert_eq!(world.fate(1), Ok(1));
    assert_eq!(recorded(&world)[0].seq, Seq(1));
}

#[test]
fn the_step_that_closes_a_cycle_of_unnumbered_ones_is_refused() {
    let mut world = ring_world();
    world.submit_if_safe(empty(1, 0, &[(0, 1)]));
    world.tick();
    world.submit_atomic(vec![empty(0, 0, &[]), empty(1, 0, &[])]);
    assert_eq!(world.verdict(1).reason, Some(Refusal::Cycle.to_string()));
    world.submit_if_safe(empty(0, 0, &[]));
    assert_eq!([3, 0].map(|it| world.fate(it)), [Ok(1), Ok(2)]);
}

#[test]
fn a_file_is_decided_in_its_order_across_switches() {
    let mut world = ring_world();
    let tickets = [
        world.gate("s1", "", &[&out_of("10.0.3.0/25", "left")]),
        world.gate("s1", "", &[&out_of("10.0.7.0/24", "host")]),
        world.gate("s1", "", &[&out_of("10.0.11.0/24", "host")]),
        // It loops unless s1 delivers the prefix.
        world.gate("s2", "", &[&out_of("10.0.11.0/24", "left")]),
    ];
    assert_eq!(tickets.map(|it| world.fate(it)), [Err(Outcome::Unsafe), Ok(1), Ok(2), Ok(3)]);
    assert_eq!(Vec::from_iter(recorded(&world).iter().map(|it| it.seq.0)), [1, 2, 1]);
}

#[test]
fn copies_that_come_while_the_originals_are_judged_are_recorded_once() {
    for ticks in 0..8 {
        let mut world = ring_world();
        let lines =
            || (0..20).map(|it| (it, route(it as u32 % 2, 0, &format!("10.0.8.{it}"), "host")));
        for _ in 0..3 {
            lines().for_each(|(line, it)| _ = world.submit_under(1, line, it));
            world.ticks(ticks);
        }
        let fates = Vec::from_iter((0..60).map(|it| world.fate(it)));
        assert_eq!(fates, Vec::from_iter((0..60).map(|it| Ok(it % 20 + 1))), "{ticks}");
        assert_eq!(world.leader.last_placed().0, 20);
    }
}

#[test]
fn a_line_does_not_overtake_one_of_its_switch_that_waits_for_a_stall() {
    let mut world = ring_world();
    let stalled = (2, world.leader.now_us());
    run_with_stall(&mut world, 100, stalled);
    let through_it = world.gate("s1", "", &[&forked("10.0.3.0/25")]);
    let local = world.gate("s1", "", &[&out_of("10.0.1.0/25", "host")]);
    run_with_stall(&mut world, 200, stalled);
    assert_eq!((world.leader.last_placed().0, world.holds.len()), (0, 0));
    run_with_stall(&mut world, 200, (9, 0));
    assert_eq!([through_it, local].map(|it| world.fate(it)), [Ok(1), Ok(2)]);
}

/// Lines overlap and many are unsafe, so most verdicts depend on the order. Copies of the file's start
/// come too, as when a client moves to another gateway.
#[test]
fn a_random_file_fares_as_if_each_line_waited_for_the_answer_before() {
    for seed in 0..std::env::var("HOPCHECK_SEEDS").map_or(40, |it| it.parse().unwrap()) {
        let mut ring = Ring::new(seed);
        let mut world = World::new(seed, ring.network.clone(), Some(3));
        world.engine.quick_visits = 16_000;
        THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        world.load(&ring.base);
        let unnumbered = |_| Change { seq: Seq(0), ..ring.change_among(3) };
        let (file, mut tickets) = (Vec::from_iter((0..120).map(unnumbered)), Vec::new());
        for (line, change) in (0..).zip(&file) {
            tickets.push((line, world.submit_under(1, line, change.clone())));
            if world.rng.random_bool(0.02) {
                for line in line.saturating_sub(10)..=line {
                    tickets.push((line, world.submit_under(1, line, file[line as usize].clone())));
                }
            }
            while world.rng.random_bool(0.3) {
                world.verifiers.values_mut().for_each(|it| it.paused = world.rng.random_bool(0.3));
                world.tick();
            }
        }
        world.pause_verifiers(false);
        let mut whole = Engine::new(ring.network.clone(), Scope::everything());
        ring.base.iter().for_each(|line| whole.load(line.switch, &line.ops));
        whole.finish_load();
        let mut position = 0;
        let fates = Vec::from_iter(file.into_iter().map(Step::from).map(|step| {
            let undo = whole.inverse(&step);
            if !whole.judge(&step).is_safe() {
                whole.apply(&undo);
                return Err(Outcome::Unsafe);
            }
            position += 1;
            Ok(position)
        }));
        for (line, ticket) in tickets {
            let why = world.verdict(ticket).reason;
            assert_eq!(
                world.fate(ticket),
                fates[line as usize],
                "seed {seed}, line {line}: {why:?}"
            );
        }
        assert_eq!(world.leader.last_placed().0, position);
    }
}

#[test]
fn a_line_that_a_withdrawal_releases_counts_as_asked_then() {
    let mut world = ring_world();
    run_with_stall(&mut world, 10, (9, 0));
    let other = world.gate("s1", r#""after": {"s0": 5},"#, &[]);
    let held = world.gate("s1", "", &[&forked("10.0.3.0/25")]);
    run_with_stall(&mut world, 100, (9, 0));
    let between = world.gate("s0", r#""seq": 1,"#, &[&out_of("10.0.0.0/25", "host")]);
    run_with_stall(&mut world, 100, (9, 0));
    assert_eq!(world.fate(between), Ok(1));
    let stalled = (2, world.leader.now_us());
    run_with_stall(&mut world, 1_700, stalled);
    world.leader.handle_gateway(GATEWAY, ToLeader::Withdraw(vec![other as u64]));
    run_with_stall(&mut world, 500, stalled);
    assert_eq!(world.fate(held), Err(Outcome::Unknown));
    assert_eq!(world.verdict(held).unknown_reason(), Some(Reason::BlindSpot));
}
