//! How untimed steps are dated, and what the gate waits for, while sources are behind.

use std::ops::Range;
use std::time::Duration;

use hopcheck_cluster::message::ToLeader;
use hopcheck_model::{Kind, Outcome, Position, Seq, SwitchId};
use hopcheck_order::{Progress, Settings};

use crate::gate_queue::ring_world;
use crate::lines::out_of;
use crate::world::{GATEWAY, World};

const DELAY_US: u64 = 5_000_000;

fn report(world: &mut World, switches: Range<u32>, delay_us: u64, for_us: u64) {
    let end_us = world.leader.now_us() + for_us;
    while world.leader.now_us() < end_us {
        let time_us = world.leader.now_us() - delay_us;
        switches.clone().for_each(|switch| world.report_progress(switch, time_us));
        world.ticks(10);
    }
}

/// How far back an untimed step is dated, 8 s after a change of leader.
fn dated_back_us() -> u64 {
    let mut world = ring_world();
    world.stop_for(Duration::from_secs(60));
    report(&mut world, 0..4, DELAY_US, 1_000_000);
    world.replace_leader();
    report(&mut world, 0..4, DELAY_US, 8_000_000);
    assert_eq!(world.leader.status().sources, 4);
    let sent_us = world.leader.now_us();
    world.submit(world.change("s0", r#""seq": 1,"#, &[]));
    report(&mut world, 0..4, DELAY_US, 1_000_000);
    let record = world.ledger.steps(Position(0)).next().unwrap().unwrap();
    sent_us.saturating_sub(record.stamp.unwrap().at_us)
}

#[test]
fn a_backlog_dates_no_untimed_step_back_across_a_change_of_leader() {
    let back_us = dated_back_us();
    assert!(back_us <= Settings::default().patience_us(), "it is dated {back_us} µs back");
}

const PREFIX: &str = "10.0.0.128/25";

/// Both s0 and s1 deliver the prefix, so either alone may turn it to the other.
fn with_two_owners() -> World {
    let mut world = ring_world();
    world.report("s1", 1, &[&out_of(PREFIX, "host")]);
    world.stop_for(Duration::from_secs(60));
    world
}

/// s0 has turned the prefix towards s1, and the service hasn't heard. Gates the turn back.
fn gate_the_other_half_of_a_loop(world: &mut World) -> usize {
    world.gate("s1", r#""seq": 2,"#, &[&out_of(PREFIX, "left")])
}

fn assert_turned_down_as_a_loop(world: &mut World, ticket: usize) {
    let verdict = world.verdict(ticket);
    assert_eq!((verdict.result, verdict.recorded), (Outcome::Unsafe, Some(false)), "{verdict:?}");
    assert!(verdict.violations.iter().any(|it| it.kind == Kind::Loop), "{verdict:?}");
}

/// Every report is `DELAY_US` late, and s0 made its half of the loop a second ago.
fn assert_that_the_gate_waits(mut world: World) {
    let installed_us = world.leader.now_us() - 1_000_000;
    let ticket = gate_the_other_half_of_a_loop(&mut world);
    report(&mut world, 0..4, DELAY_US, DELAY_US - 1_100_000);
    assert!(world.sent[ticket].1.is_empty(), "{:?}", world.sent[ticket].1);
    let more = format!(r#""seq": 1, "time_us": {installed_us},"#);
    world.submit(world.change("s0", &more, &[&out_of(PREFIX, "right")]));
    report(&mut world, 0..4, DELAY_US, 2_000_000);
    assert_turned_down_as_a_loop(&mut world, ticket);
}

fn in_a_backlog(for_us: u64) -> World {
    let mut world = with_two_owners();
    report(&mut world, 0..4, 0, 3_000_000);
    report(&mut world, 0..0, 0, DELAY_US);
    report(&mut world, 0..4, DELAY_US, for_us);
    world
}

#[test]
fn the_gate_waits_for_reports_that_all_run_late_together() {
    let world = in_a_backlog(3_000_000);
    assert_eq!(world.leader.status().stale.len(), 4);
    assert_that_the_gate_waits(world);
}

#[test]
fn however_long_they_have_and_under_the_next_leader_too() {
    assert_that_the_gate_waits(in_a_backlog(100_000_000));
    let mut world = in_a_backlog(100_000_000);
    world.replace_leader();
    report(&mut world, 0..4, DELAY_US, 1_000_000);
    assert_that_the_gate_waits(world);
}

#[test]
fn and_if_they_have_from_the_first() {
    let mut world = with_two_owners();
    report(&mut world, 0..4, DELAY_US, 4_000_000);
    assert_that_the_gate_waits(world);
}

#[test]
fn a_steady_lag_delays_a_harmless_change_and_shows() {
    let mut world = with_two_owners();
    report(&mut world, 0..4, DELAY_US, 4_000_000);
    let ticket = gate_the_other_half_of_a_loop(&mut world);
    report(&mut world, 0..4, DELAY_US, DELAY_US + 200_000);
    assert_eq!(world.verdict(ticket).result, Outcome::Safe);
    (0..4).for_each(|it| world.report_progress(it, world.leader.now_us() - DELAY_US));
    assert_eq!(world.leader.status().blind_spots.len(), 4);
}

#[test]
fn a_lag_that_the_gate_does_not_wait_out_is_shown_whatever_its_cause() {
    let mut world = with_two_owners();
    report(&mut world, 0..4, 6 * DELAY_US, 4_000_000);
    let ticket = gate_the_other_half_of_a_loop(&mut world);
    report(&mut world, 0..4, 6 * DELAY_US, 2_000_000);
    assert_eq!(world.verdict(ticket).result, Outcome::Unknown);
    assert_eq!(world.leader.status().blind_spots.len(), 4);
    assert!(most_behind_us(&world).abs_diff(6 * DELAY_US) < 50_000);
}

/// s0 has been silent for a second, and comes back with a resync.
fn wait_for_resync(seq: u64, signs_off: bool) {
    let mut world = with_two_owners();
    report(&mut world, 0..4, 0, 1_000_000);
    report(&mut world, 1..4, 0, 500_000);
    let ticket = gate_the_other_half_of_a_loop(&mut world);
    report(&mut world, 1..4, 0, 500_000);
    let time_us = world.leader.now_us();
    let more = format!(r#""seq": {seq}, "resync": true, "time_us": {time_us},"#);
    let resync = world.change("s0", &more, &[r#"{"op": "clear"}"#, &out_of(PREFIX, "right")]);
    world.submit(resync);
    world.tick();
    if signs_off {
        let last = Progress { sign_off: true, ..Progress::new(SwitchId(0), time_us, Seq(seq)) };
        world.leader.handle_gateway(GATEWAY, ToLeader::Progress(vec![last]));
    }
    world.ticks(30);
    report(&mut world, signs_off.into()..4, 0, 500_000);
    assert_turned_down_as_a_loop(&mut world, ticket);
}

#[test]
fn the_gate_waits_until_a_resync_that_skips_a_lost_report_has_its_position() {
    wait_for_resync(2, false);
}

#[test]
fn or_one_that_takes_its_seq() {
    wait_for_resync(1, false);
}

#[test]
fn also_if_the_switch_then_signs_off() {
    wait_for_resync(2, true);
}

/// How far behind the sources are said to be, beyond the 100 ms between their reports.
fn most_behind_us(world: &World) -> u64 {
    let stale = world.leader.status().stale;
    stale.iter().map(|it| it.behind_us.unwrap()).max().unwrap_or(0).saturating_sub(100_000)
}

#[test]
fn fast_switches_that_are_put_right_are_not_stale_for_it() {
    let mut world = with_two_owners();
    for _ in 0..30 {
        let time_us = world.leader.now_us() + 60_000_000;
        (0..4).for_each(|switch| world.report_progress(switch, time_us));
        world.ticks(10);
    }
    report(&mut world, 0..4, 30_000, 4_000_000);
    assert!(most_behind_us(&world) < 50_000);
}

#[test]
fn a_backlog_shows_although_no_prompt_report_came_before_it() {
    let mut world = with_two_owners();
    report(&mut world, 0..4, DELAY_US, 4_000_000);
    assert!(most_behind_us(&world) > DELAY_US / 2, "the backlog doesn't show");
}

#[test]
fn and_for_as_long_as_it_lasts() {
    let mut world = with_two_owners();
    report(&mut world, 0..4, 0, 3_000_000);
    report(&mut world, 0..0, 0, DELAY_US);
    report(&mut world, 0..4, DELAY_US, 100_000_000);
    assert!(most_behind_us(&world) > DELAY_US / 2, "the backlog doesn't show");
}
