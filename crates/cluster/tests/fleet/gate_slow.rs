//! A gated change that is slow to judge holds up only its own switch, and those that conflict with it.

use hopcheck_model::Outcome;

use crate::gate_queue::ring_world;
use crate::lines::out_of;
use crate::world::World;

const ANYTHING: &str =
    r#""expect": [{"kind": "loop"}, {"kind": "black_hole"}, {"kind": "inconsistent"}],"#;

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
    let shut = r#"{"op": "set_port", "port": "right", "up": false}"#;
    let tickets = [
        world.gate("s2", ANYTHING, &[shut]),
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
