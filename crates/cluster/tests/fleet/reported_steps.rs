//! Reports that have to wait, alone or as a step.

use hopcheck_cluster::message::ToLeader;
use hopcheck_model::{Change, Outcome};

use crate::gate_queue::{empty, ring_world, route};
use crate::world::{GATEWAY, World};

impl World {
    /// Sends it at once, and returns its first ticket.
    pub fn report_step(&mut self, changes: &[Change]) -> usize {
        let first = self.sent.len();
        self.sent.extend(changes.iter().map(|it| (it.clone(), Vec::new())));
        let lines = (first as u64..).map(|it| (it, it)).zip(changes.to_vec());
        self.leader
            .handle_gateway(GATEWAY, ToLeader::SubmitStep(lines.collect(), Default::default()));
        first
    }
}

#[test]
fn steps_of_reports_neither_starve_a_gated_change_nor_make_later_reports_seem_held() {
    let mut world = ring_world();
    world.verifiers.values_mut().for_each(|it| it.question_ticks = 3);
    world.submit_if_safe(route(1, 1, "10.0.1.1", "host"));
    for seq in 1..200 {
        world.report_step(&[route(2, 2 * seq - 1, "10.0.1.1", "right"), empty(3, seq, &[])]);
        world.submit(empty(2, 2 * seq, &[]));
        world.tick();
        assert!(world.blind().is_empty());
    }
    assert!(!world.sent[0].1.is_empty() && world.holds.is_empty());
    (0..world.sent.len()).for_each(|ticket| assert!(world.fate(ticket).is_ok()));
}

#[test]
fn a_step_that_has_overtaken_an_earlier_report_waits_a_moment_for_it() {
    let mut world = ring_world();
    let third = world.report_step(&[empty(1, 3, &[]), empty(2, 2, &[])]);
    let second = world.report_step(&[empty(1, 2, &[]), empty(2, 1, &[])]);
    world.ticks(20);
    assert_eq!(world.blind(), ["s1", "s2"]);
    world.submit(empty(1, 1, &[]));
    assert_eq!([world.fate(second), world.fate(third)], [Ok(2), Ok(3)]);
    assert!(world.blind().is_empty());

    let behind_a_gap = world.report_step(&[empty(1, 5, &[]), empty(2, 3, &[])]);
    assert_eq!(world.fate(behind_a_gap), Err(Outcome::Refused));
    assert_eq!(world.blind(), ["s1", "s2"]);
}

#[test]
fn steps_behind_one_gap_do_not_each_wait_for_it() {
    let mut world = ring_world();
    let first = world.report_step(&[empty(1, 2, &[])]);
    assert_eq!(world.fate(first), Err(Outcome::Refused));
    let second = world.report_step(&[empty(1, 3, &[])]);
    world.ticks(20);
    assert!(!world.sent[second].1.is_empty());
    assert_eq!(world.fate(second), Err(Outcome::Refused));
}

#[test]
fn a_sender_hears_of_a_hold_only_once_a_new_leader_would_know_of_it() {
    let mut world = ring_world();
    world.log_is_stalled = true;
    world.submit(empty(1, 2, &[]));
    world.ticks(20);
    assert!(world.holds.is_empty());
    world.log_is_stalled = false;
    world.run_until("it is told", |it| !it.holds.is_empty());
    world.replace_leader_after(0);
    assert_eq!(world.blind(), ["s1"]);
}

/// Open: see "Smaller gaps" in the known issues.
#[test]
#[should_panic = "Refused"]
fn a_step_waits_as_long_as_a_single_report_for_an_earlier_one() {
    let mut world = ring_world();
    let step = world.report_step(&[empty(1, 2, &[]), empty(2, 1, &[])]);
    world.ticks(3_000_000 / crate::world::TICK_US as usize);
    world.submit(empty(1, 1, &[]));
    assert_eq!(world.fate(step), Ok(2));
}
