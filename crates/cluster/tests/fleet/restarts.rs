//! A restart of every log node leaves a backlog, which is told from wrong clocks by waiting for its end.

use std::time::Duration;

use hopcheck_model::Position;
use hopcheck_order::Timing;

use crate::gate_queue::ring_world;
use crate::lines::out_of;
use crate::world::{TICK_US, World};

const OUTAGE: Duration = Duration::from_secs(3);
const LAG_US: u64 = OUTAGE.as_micros() as u64;

/// Three switches report their progress for so many seconds, each time so far behind.
fn report_for(world: &mut World, seconds: u64, lag_us: u64) {
    for _ in 0..seconds * 1_000_000 / TICK_US {
        let time_us = world.leader.now_us() - lag_us;
        (0..3).for_each(|switch| world.report_progress(switch, time_us));
        world.tick();
    }
}

/// The sources have been so far behind, and the cluster has just come back.
fn restarted(lag_us: u64) -> World {
    let mut world = ring_world();
    world.stop_for(Duration::from_secs(60));
    report_for(&mut world, 1, lag_us);
    world.restart_after(OUTAGE);
    report_for(&mut world, 1, LAG_US);
    world
}

/// The stamp of a lagging source's change, which arrives after an untimed one to the same route.
/// From a second later, the sources are so far behind.
fn timing_of_an_overtaken_report(world: &mut World, last_lag_us: u64) -> Timing {
    let route = out_of("10.0.9.9", "host");
    world.submit(world.change("s3", r#""seq": 1,"#, &[&route]));
    report_for(world, 1, LAG_US);
    let timed = format!(r#""seq": 1, "time_us": {},"#, world.leader.now_us() - LAG_US + 1);
    world.submit(world.change("s0", &timed, &[&route]));
    report_for(world, 1, LAG_US);
    report_for(world, 2, last_lag_us);
    let is_prompt = world.is_answered();
    report_for(world, 28, last_lag_us);
    world.run_until("both are answered", World::is_answered);
    let last = world.ledger.steps(Position(0)).last().unwrap().unwrap();
    assert!(last.step.changes[0].time_us.is_some());
    assert!(is_prompt || last_lag_us > 0, "it waits although the backlog has ended");
    last.stamp.unwrap().timing
}

#[test]
fn sources_that_were_level_have_their_backlog_put_in_order() {
    assert_eq!(timing_of_an_overtaken_report(&mut restarted(0), 0), Timing::Reported);
}

#[test]
fn but_not_if_it_never_ends_since_the_nodes_may_have_come_back_fast() {
    assert_eq!(timing_of_an_overtaken_report(&mut restarted(0), LAG_US), Timing::Lagging);
}

#[test]
fn even_if_the_leader_changes_before_they_have_caught_up() {
    let mut world = restarted(0);
    world.replace_leader();
    report_for(&mut world, 1, LAG_US);
    assert_eq!(timing_of_an_overtaken_report(&mut world, 0), Timing::Reported);
}

#[test]
fn sources_that_never_were_level_are_still_doubted() {
    for last_lag_us in [0, LAG_US] {
        let timing = timing_of_an_overtaken_report(&mut restarted(LAG_US), last_lag_us);
        assert_eq!(timing, Timing::Lagging);
    }
}

#[test]
fn so_are_those_that_do_not_catch_up_and_a_restart_does_not_end_that() {
    let mut world = restarted(0);
    report_for(&mut world, 30, LAG_US);
    assert!(world.leader.status().time.may_be_fast);
    world.restart_after(OUTAGE);
    report_for(&mut world, 1, LAG_US);
    assert_eq!(timing_of_an_overtaken_report(&mut world, 0), Timing::Lagging);
}
