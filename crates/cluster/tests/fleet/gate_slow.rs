//! A gated change that is slow to judge holds up only its own switch, and those that conflict with it.

use hopcheck_model::Outcome;

use crate::THREE;
use crate::gate_queue::ring_world;
use crate::lines::{out_of, via};
use crate::ring::Ring;
use crate::world::World;

const ANYTHING: &str =
    r#""expect": [{"kind": "loop"}, {"kind": "black_hole"}, {"kind": "inconsistent"}],"#;
const SHUT: &str = r#"{"op": "set_port", "port": "right", "up": false}"#;

/// Only what the proof clears is judged.
fn world_without_pools() -> World {
    let mut world = ring_world();
    world.set_pools(0);
    world
}

fn answered<const N: usize>(world: &mut World, tickets: [usize; N]) -> [bool; N] {
    world.ticks(50);
    tickets.map(|it| !world.sent[it].1.is_empty())
}

#[test]
fn a_narrow_one_is_passed_by_all_but_its_switch_and_its_destinations() {
    let mut world = world_without_pools();
    let filter = r#"{"op": "set_filter", "id": "f", "stage": "in", "priority": 1, "action": "permit",
        "match": {"dst": "10.0.12.0/24"}}"#;
    let tickets = [
        world.gate("s2", "", &[&out_of("10.0.3.0/24", "left")]),
        world.gate("s2", "", &[&out_of("10.0.8.0/25", "right")]),
        world.gate("s0", "", &[&out_of("10.0.3.0/25", "right")]),
        world.gate("s1", "", &[filter]),
        // It overlaps only the second, which isn't slow itself.
        world.gate("s3", "", &[&out_of("10.0.8.0/26", "right")]),
    ];
    assert_eq!(answered(&mut world, tickets), [false, false, false, true, true]);
    world.set_pools(usize::MAX);
    assert_eq!(
        tickets.map(|it| world.fate(it)).map(|it| it.map(|at| at > 2)),
        [Err(Outcome::Unsafe), Ok(true), Ok(true), Ok(false), Ok(false)]
    );
}

#[test]
fn a_wide_one_is_overtaken_and_then_has_the_verdict_of_its_own_position() {
    let mut world = world_without_pools();
    let tickets = [
        world.gate("s2", ANYTHING, &[SHUT]),
        world.gate("s1", "", &[&out_of("10.0.8.0/25", "right")]),
    ];
    assert_eq!(answered(&mut world, tickets), [false, true]);
    world.set_pools(usize::MAX);
    assert_eq!(tickets.map(|it| world.fate(it)), [Ok(2), Ok(1)]);
    assert_eq!(world.verdict(tickets[0]).kinds(), [hopcheck_model::Kind::BlackHole]);
}

#[test]
fn a_long_queue_behind_it_leaves_room_for_other_switches() {
    let mut world = world_without_pools();
    world.gate("s2", "", &[&out_of("10.0.3.0/24", "left")]);
    (0..2_000).for_each(|_| _ = world.gate("s2", "", &[&out_of("10.0.8.0/25", "right")]));
    let other = world.gate("s1", "", &[&out_of("10.0.12.0/25", "right")]);
    assert_eq!(answered(&mut world, [other]), [true]);
    world.set_pools(usize::MAX);
    assert_eq!(world.fate(other - 1), Ok(2_001));
}

/// A later line may be safe only on top of it.
#[test]
fn it_is_passed_by_other_submissions_but_never_by_its_own() {
    for (slow, followers) in [(SHUT, 1), (&out_of("10.0.3.0/24", "left"), 1), (SHUT, 1_000)] {
        let mut world = world_without_pools();
        let own = world.change("s2", ANYTHING, &[&out_of("10.0.8.0/25", "right")]);
        let mut file = vec![world.change("s2", ANYTHING, &[slow])];
        file.extend(std::iter::repeat_n(own, followers));
        file.extend(["s1", "s0"].map(|it| world.change(it, "", &[])));
        let mut tickets = Vec::new();
        for (line, change) in (0..).zip(file) {
            // The last comes when the first is known to be slow.
            world.ticks(if change.switch.0 == 0 { 300 } else { 0 });
            tickets.push(world.submit_under(1, line, change));
        }
        let other = world.gate("s3", "", &[&out_of("10.0.12.0/25", "right")]);
        assert_eq!(answered(&mut world, [other]), [true]);
        world.set_pools(usize::MAX);
        (2..).zip(tickets).for_each(|(position, it)| assert_eq!(world.fate(it), Ok(position)));
    }
}

#[test]
fn one_that_is_aside_is_judged_for_a_rewrite_that_is_reported_meanwhile() {
    let ring = Ring::new(0);
    let mut world = World::new(0, ring.network.clone(), Some(3));
    // So a /20 is wide.
    world.engine.quick_visits = 8;
    THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
    world.load(&ring.base);
    world.run_until("all are up", |it| it.leader.status().nodes.iter().all(|it| it.caught_up));
    world.set_pools(0);
    let expect = r#""expect": [{"kind": "black_hole", "match": {"dst": "10.0.2.0/24"}}],"#;
    let delete = |dst| format!(r#"{{"op": "delete_route", "dst": "{dst}"}}"#);
    let slow = world.gate("s1", expect, &[&delete("10.0.2.0/24"), &delete("10.0.0.0/20")]);
    let overtaker = world.gate("s3", "", &[&out_of("10.0.2.128/25", "right")]);
    assert_eq!(answered(&mut world, [slow, overtaker]), [false, true]);
    // Another shard's packets now go that way too, and their loss isn't expected.
    let rewrite = via("10.0.60.0/24", r#"{"set": {"dst": "10.0.2.1"}}"#);
    world.submit(world.change("s0", r#""seq": 1,"#, &[&rewrite]));
    world.ticks(50);
    world.set_pools(usize::MAX);
    assert_eq!(world.fate(slow), Err(Outcome::Unsafe));
}

#[test]
fn a_narrow_one_makes_way_for_a_wide_one() {
    let mut world = world_without_pools();
    let tickets = [
        world.gate("s2", ANYTHING, &[&out_of("10.0.3.0/24", "left")]),
        world.gate("s1", "", &[r#"{"op": "delete_route", "dst": "0.0.0.0/0"}"#]),
    ];
    assert_eq!(answered(&mut world, tickets), [false, true]);
    world.set_pools(usize::MAX);
    assert_eq!(tickets.map(|it| world.fate(it)), [Ok(2), Ok(1)]);
}

#[test]
fn a_rewrite_whose_tables_are_slow_to_come_holds_up_only_its_own_submission() {
    let mut world = ring_world();
    world.set_fork_chance(0.0);
    let rewrite = via("10.0.60.0/24", r#"{"set": {"dst": "10.0.0.1"}}"#);
    let file = [
        world.submit_under(1, 0, world.change("s2", ANYTHING, &[&rewrite])),
        world.submit_under(1, 1, world.change("s0", "", &[])),
    ];
    for seq in 1..=40 {
        let began_us = world.leader.now_us();
        world.report("s1", seq, &[&out_of(&format!("10.0.0.{seq}/32"), "right")]);
        let other = world.gate("s3", "", &[&out_of(&format!("10.0.60.{seq}/32"), "right")]);
        assert_eq!(world.fate(other), Ok(2 * seq));
        assert!(world.leader.now_us() < began_us + 500_000, "{seq}");
    }
    world.set_fork_chance(1.0);
    assert_eq!(file.map(|it| world.fate(it)), [Ok(81), Ok(82)]);
    world.ticks(100);
    let stopped: usize = world.verifiers.values().map(|it| it.feeds_stopped).sum();
    assert_eq!(stopped, 1, "the replica that judged it has the tables already");
}
