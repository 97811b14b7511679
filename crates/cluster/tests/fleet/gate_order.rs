//! A submission's lines are decided in their order, wherever one of them has to wait.
//!
//! The judge knows only the verdicts: each names a cut, which must have every earlier line that was recorded.

use hopcheck_model::{Change, Op, Outcome};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::gate_queue::{ring_world, route, run_with_stall};
use crate::world::World;

const NOBODY: (u32, u64) = (9, 0);

/// Some pass, some loop, some go by every switch, and some name a port that only the tables know.
fn random_line(rng: &mut ChaCha8Rng) -> Change {
    let dst = format!("10.0.{}.{}", rng.random_range(0..8), rng.random_range(0..4));
    let port = ["host", "host", "right", "left"][rng.random_range(0..4)];
    let mut line = route(rng.random_range(0..4), 0, &dst, port);
    line.ops.extend(rng.random_bool(0.1).then(|| Op::SetPort { port: "spare".into(), up: false }));
    line
}

#[test]
fn no_line_overtakes_another_that_waits_for_a_turn_a_stall_or_the_tables() {
    let (mut recorded, mut turned_down) = (0, 0);
    for seed in 0..24 {
        let (mut world, mut rng) = (ring_world(), ChaCha8Rng::seed_from_u64(seed));
        for switch in ["s0", "s1", "s2", "s3"] {
            world.report(switch, 1, &[r#"{"op": "set_port", "port": "spare", "up": false}"#]);
        }
        let mut submissions = vec![Vec::new(); 4];
        for _ in 0..6 {
            let stalled = (rng.random_range(0..8), world.leader.now_us());
            run_with_stall(&mut world, 30, stalled);
            for _ in 0..20 {
                let key = rng.random_range(0..submissions.len());
                let line = submissions[key].len() as u64 + 1;
                submissions[key].push(world.submit_under(
                    key as u64 + 1,
                    line,
                    random_line(&mut rng),
                ));
                run_with_stall(&mut world, rng.random_range(0..2), stalled);
            }
            if rng.random_bool(0.2) {
                world.replace_leader();
            }
            run_with_stall(&mut world, rng.random_range(1..40), NOBODY);
        }
        for _ in 0..3_000 {
            let ticks = usize::from(!world.is_answered());
            run_with_stall(&mut world, ticks, NOBODY);
        }
        assert!(World::is_answered(&world), "seed {seed}");
        for tickets in submissions {
            let mut reached = 0;
            for ticket in tickets {
                let verdict = world.verdict(ticket);
                assert_ne!(verdict.result, Outcome::Refused, "seed {seed}: {verdict:?}");
                let (position, is_recorded) =
                    (verdict.position.unwrap().0, world.fate(ticket).is_ok());
                assert!(
                    position - u64::from(is_recorded) >= reached,
                    "seed {seed}, ticket {ticket}"
                );
                reached = position;
                *if is_recorded { &mut recorded } else { &mut turned_down } += 1;
            }
        }
    }
    assert!(recorded > 1_000 && turned_down > 200, "{recorded}, {turned_down}");
}

#[test]
fn attempts_at_one_seq_that_pile_up_behind_a_waiting_line_take_a_round_each() {
    let mut world = ring_world();
    world.submit(route(3, 5, "10.0.3.1", "host"));
    world.ticks(5);
    for line in 1..=400 {
        let meta = hopcheck_model::Meta::parse(&line.to_string()).ok();
        let attempt = Change { meta, ..route(2, 1, "10.0.2.0/24", "left") };
        let change = if line == 3 { route(3, 0, "10.0.3.1", "host") } else { attempt };
        world.submit_under(1, line, change);
        world.ticks(usize::from(line > 300));
    }
    world.ticks(2_000);
    assert!(world.sent[1..].iter().all(|it| !it.1.is_empty()));
}

/// Out of order, a late one would be readied in vain ahead of each that the wait has held back.
#[test]
fn so_they_do_if_more_come_just_as_the_wait_ends() {
    let mut world = ring_world();
    world.submit(route(3, 5, "10.0.3.1", "host"));
    world.ticks(5);
    for line in 1..=400 {
        let meta = hopcheck_model::Meta::parse(&line.to_string()).ok();
        let attempt = Change { meta, ..route(2, 1, "10.0.2.0/24", "left") };
        let change = if line == 3 { route(3, 0, "10.0.3.1", "host") } else { attempt };
        world.submit_under(1, line, change);
        world.ticks(if line == 300 { 1450 } else { usize::from(line > 300) });
    }
    world.ticks(350);
    assert!(world.sent[1..].iter().all(|it| !it.1.is_empty()));
}
