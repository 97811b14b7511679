//! How a new leader dates untimed steps while every source is behind.

use hopcheck_model::Position;
use hopcheck_order::Settings;

use crate::gate_queue::ring_world;
use crate::world::World;

const DELAY_US: u64 = 5_000_000;

fn report_late(world: &mut World, for_us: u64) {
    let end_us = world.leader.now_us() + for_us;
    while world.leader.now_us() < end_us {
        let time_us = world.leader.now_us() - DELAY_US;
        (0..4).for_each(|switch| world.report_progress(switch, time_us));
        world.ticks(10);
    }
}

/// How far back an untimed step is dated, 8 s after a change of leader.
fn dated_back_us(verifiers_behind_us: u64) -> u64 {
    let mut world = ring_world();
    world.stop_for(std::time::Duration::from_secs(60));
    report_late(&mut world, 1_000_000);
    world.verifiers.values_mut().for_each(|it| it.behind_us = verifiers_behind_us);
    world.replace_leader();
    report_late(&mut world, 8_000_000);
    assert_eq!(world.leader.status().sources, 4);
    let sent_us = world.leader.now_us();
    world.submit(world.change("s0", r#""seq": 1,"#, &[]));
    report_late(&mut world, 1_000_000);
    let record = world.ledger.steps(Position(0)).next().unwrap().unwrap();
    sent_us.saturating_sub(record.stamp.unwrap().at_us)
}

#[test]
fn a_backlog_dates_no_untimed_step_back_across_a_change_of_leader() {
    let back_us = dated_back_us(0);
    assert!(back_us <= Settings::default().patience_us(), "it is dated {back_us} µs back");
}

#[test]
fn a_new_leader_that_is_ahead_of_the_verifiers_too_goes_by_the_sources() {
    assert!(dated_back_us(DELAY_US) >= DELAY_US - 100_000);
}
