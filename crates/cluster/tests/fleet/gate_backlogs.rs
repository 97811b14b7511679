//! What a change that is turned down costs behind a backlog, counted in holds and rounds.

use hopcheck_cluster::message::{EditFile, GateMode};
use hopcheck_model::Change;

use crate::gate::unrecorded;
use crate::gate_queue::{empty, ring_world, route};
use crate::world::World;

/// It is a loop unless switch 1 delivers the prefix itself.
fn turn(seq: u64) -> Change {
    route(2, seq, "10.0.3.0/24", "left")
}

fn run_until_turned_down(world: &mut World, ticket: usize) {
    world.run_until("it is answered", |it| !it.sent[ticket].1.is_empty());
    assert!(unrecorded(&world.sent[ticket].1).is_some());
}

/// Four switches each send so many changes in a session of their own. One is turned down, and replaced.
fn holds_behind_a_backlog(each: u64) -> usize {
    let mut world = ring_world();
    for (seq, switch) in (1..=each).flat_map(|seq| (0..4).map(move |switch| (seq, switch))) {
        let change = if (switch, seq) == (2, 1) { turn(1) } else { empty(switch, seq, &[]) };
        world.submit_under(u64::from(switch) + 1, seq, change);
    }
    run_until_turned_down(&mut world, 2);
    world.submit_under(3, each + 1, empty(2, 1, &[]));
    world.run_until("all are recorded", |it| it.leader.committed().0 == 4 * each);
    world.holds.len()
}

#[test]
fn a_change_that_is_turned_down_holds_no_more_behind_a_longer_backlog() {
    let [short, long] = [3_000, 12_000].map(holds_behind_a_backlog);
    assert!(short > 0 && long < 2 * short, "{short} and {long} were held");
}

#[test]
fn a_change_that_others_wait_for_stays_behind_the_earlier_lines_of_its_submission() {
    let mut world = ring_world();
    world.submit_under(1, 1, turn(1));
    world.submit_under(1, 2, empty(2, 2, &[]));
    run_until_turned_down(&mut world, 0);
    world.submit_under(1, 3, empty(2, 3, &[]));
    world.submit_under(1, 4, route(1, 1, "10.0.3.0/24", "host"));
    let again = world.submit_under(1, 5, turn(1));
    world.run_until("it is answered", |it| !it.sent[again].1.is_empty());
    assert_eq!(unrecorded(&world.sent[again].1), None);
}

#[test]
fn vain_attempts_at_a_gap_starve_no_edit() {
    let mut world = ring_world();
    world.submit_if_safe(empty(2, 2, &[]));
    world.run_until("it is held", |it| it.holds.len() == 1);
    let lines = vec![(1, r#"{"edits": [{"op": "add_vrf", "vrf": "blue"}]}"#.into())];
    let mode = Some(GateMode::IfSafe);
    let edit =
        world.leader.edit(EditFile { mode, attempt: u64::MAX, lines, sender: None, intents: None });
    for _ in 0..200 {
        world.submit_if_safe(turn(1));
        world.tick();
    }
    assert!(edit.outcome().is_some());
}

#[test]
fn a_held_chain_of_afters_is_judged_in_few_rounds() {
    const LINKS: u64 = 2_000;
    let mut world = ring_world();
    let link = |index: u64| ((index % 4) as u32, index / 4 + 1);
    for index in 1..LINKS {
        let (switch, seq) = link(index);
        let ops = route(switch, seq, "10.0.8.0/24", "host").ops;
        world.submit_if_safe(Change { ops, ..empty(switch, seq, &[link(index - 1)]) });
    }
    world.run_until("they are held", |it| it.holds.len() as u64 == LINKS - 1);
    world.rounds = Some(Vec::new());
    world.submit_if_safe(empty(0, 1, &[]));
    world.run_until("all are recorded", |it| it.leader.committed().0 == LINKS);
    let rounds = world.rounds.unwrap().len() as u64;
    assert!(rounds < LINKS / 50, "{rounds} rounds");
}

#[test]
fn reports_go_on_beside_a_busy_gate_that_has_once_waited_for_the_log() {
    const BURST: u64 = 5_000;
    let mut world = ring_world();
    world.verifiers.values_mut().for_each(|it| it.question_ticks = 3);
    world.log_is_stalled = true;
    (1..=BURST).for_each(|seq| world.submit(empty(3, seq, &[])));
    world.run_until("the burst is placed", |it| it.leader.last_placed().0 == BURST);
    world.submit_if_safe(route(1, 1, "10.0.1.1", "host"));
    world.ticks(5);
    world.log_is_stalled = false;
    let report = world.sent.len();
    world.submit(route(3, BURST + 1, "10.0.3.1", "host"));
    for seq in 2..500 {
        world.submit_if_safe(route(1, seq, "10.0.1.1", "host"));
        world.tick();
    }
    assert!(!world.sent[report].1.is_empty(), "the report is still kept off");
}

#[test]
fn and_bursts_of_reports_still_starve_no_gated_change() {
    const BURST: u64 = 5_000;
    let mut world = ring_world();
    world.verifiers.values_mut().for_each(|it| it.question_ticks = 3);
    world.log_is_stalled = true;
    let burst = |world: &mut World, round: u64| {
        world.submit(route(2, round + 1, "10.0.1.1", "left"));
        (1..=BURST).for_each(|seq| world.submit(empty(3, round * BURST + seq, &[])));
    };
    burst(&mut world, 0);
    world.ticks(5);
    let gated = world.sent.len();
    world.submit_if_safe(route(1, 1, "10.0.1.1", "host"));
    for round in 1..12 {
        burst(&mut world, round);
        world.ticks(3);
        world.log_is_stalled = false;
        world.tick();
        world.log_is_stalled = true;
    }
    assert!(!world.sent[gated].1.is_empty(), "it is still being judged");
}
