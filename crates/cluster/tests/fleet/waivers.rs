//! How long a waiver or a vouch lasts under leaders whose clocks differ.

use std::time::Duration;

use hopcheck_cluster::message::{TrustOrder, TrustTerm};
use hopcheck_model::{Outcome, json};

use crate::gate_queue::ring_world;
use crate::lines::out_of;
use crate::world::World;

const HOUR: Duration = Duration::from_secs(3600);
const LENGTH: Duration = Duration::from_secs(2);

/// Loops are waived for `LENGTH`.
fn waived() -> World {
    let mut world = ring_world();
    world.stop_for(2 * HOUR);
    let expect = br#"{"kind": "loop", "match": {"dst": "10.0.0.0/8"}}"#;
    let expect = json::parse_expect(world.leader.network(), expect).unwrap();
    let length_us = LENGTH.as_micros() as u64;
    world
        .leader
        .grant_waiver(
            "w".into(),
            (expect, hopcheck_model::Purpose::Findings),
            "work".into(),
            length_us,
            None,
        )
        .unwrap();
    world.ticks(10);
    world
}

fn pass(world: &mut World, time: Duration) {
    let end_us = world.leader.now_us() + time.as_micros() as u64;
    world.run_until("the time is up", |it| it.leader.now_us() > end_us);
    world.ticks(10);
}

fn gate_a_loop(world: &mut World) -> Result<u64, Outcome> {
    let ticket = world.gate("s2", r#""seq": 1,"#, &[&out_of("10.0.3.0/24", "left")]);
    world.fate(ticket)
}

#[test]
fn a_withdrawn_waiver_does_not_come_back_under_a_slow_leader() {
    let mut world = waived();
    world.leader.withdraw_waiver("w", None).unwrap();
    world.ticks(10);
    world.replace_leader_by_a_slow_one(HOUR);
    assert_eq!(gate_a_loop(&mut world), Err(Outcome::Unsafe));
}

#[test]
fn nor_does_one_that_has_expired() {
    let mut world = waived();
    pass(&mut world, LENGTH);
    world.replace_leader_by_a_slow_one(LENGTH * 3 / 4);
    assert_eq!(gate_a_loop(&mut world), Err(Outcome::Unsafe));
}

#[test]
fn one_in_force_holds_under_a_slow_leader() {
    let mut world = waived();
    world.replace_leader_by_a_slow_one(HOUR);
    assert_eq!(gate_a_loop(&mut world), Ok(1));
}

#[test]
fn but_for_no_more_than_its_length() {
    let mut world = waived();
    world.replace_leader_by_a_slow_one(HOUR);
    pass(&mut world, LENGTH);
    assert_eq!(gate_a_loop(&mut world), Err(Outcome::Unsafe));
}

/// s0 is vouched for, for `LENGTH`, and silent.
fn vouched() -> World {
    let mut world = waived();
    let (switches, term) = (vec!["s0".into()], TrustTerm::Seconds(LENGTH.as_secs()));
    let order = TrustOrder { switches, term, reason: "work".into(), sender: None, attempt: 0 };
    world.leader.set_trust(order).unwrap();
    world.report_progress(0, world.leader.now_us());
    world
}

fn gate_at_s0(world: &mut World) -> Result<u64, Outcome> {
    let ticket = world.gate("s0", r#""seq": 1,"#, &[&out_of("10.9.0.0/24", "host")]);
    world.fate(ticket)
}

/// The vouch runs for so long before and after a slow leader comes.
fn gate_under_a_vouch(before: Duration, after: Duration) -> Result<u64, Outcome> {
    let mut world = vouched();
    pass(&mut world, before);
    world.replace_leader_by_a_slow_one(HOUR);
    assert_eq!(world.leader.status().trusted.len(), 1);
    pass(&mut world, after);
    gate_at_s0(&mut world)
}

#[test]
fn nor_does_a_vouch() {
    assert_eq!(gate_under_a_vouch(Duration::ZERO, LENGTH), Err(Outcome::Unknown));
}

#[test]
fn its_time_under_the_last_leader_counts_too() {
    assert_eq!(gate_under_a_vouch(LENGTH * 3 / 4, LENGTH / 2), Err(Outcome::Unknown));
}

#[test]
fn but_what_is_left_of_it_holds() {
    assert_eq!(gate_under_a_vouch(LENGTH / 4, LENGTH / 4), Ok(1));
}

#[test]
fn a_waiver_lasts_its_length_under_one_slow_leader_after_another() {
    for behind in [Duration::ZERO, LENGTH / 5, HOUR / 2] {
        for (last, fate) in [(LENGTH / 10, Ok(1)), (LENGTH / 2, Err(Outcome::Unsafe))] {
            let mut world = waived();
            for _ in 0..2 {
                pass(&mut world, LENGTH / 4);
                world.replace_leader_by_a_slow_one(behind);
                world.replace_leader();
            }
            pass(&mut world, last);
            assert_eq!(gate_a_loop(&mut world), fate, "{behind:?}");
        }
    }
}

#[test]
fn the_time_with_no_leader_counts_once() {
    for (outage, holds) in [(LENGTH / 4, true), (LENGTH * 5 / 8, false)] {
        let [waiver, vouch] = [waived(), vouched()].map(|mut world| {
            pass(&mut world, LENGTH / 4);
            world.stop_for(outage);
            world.ticks(10);
            world.replace_leader();
            pass(&mut world, LENGTH / 4);
            world
        });
        let fates = [gate_a_loop(&mut { waiver }), gate_at_s0(&mut { vouch })];
        assert_eq!(fates.map(|it| it.is_ok()), [holds; 2], "{outage:?}");
    }
}
