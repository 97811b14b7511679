//! Shards are repaired, moved, split and merged under a stream of changes, while verifiers and
//! leaders die. Every verdict is compared with one engine that holds everything.

mod backlogs;
mod early_intents;
mod filters;
mod gaps;
mod gate;
mod gate_backlogs;
mod gate_blind;
mod gate_changes;
mod gate_edits;
mod gate_order;
mod gate_queue;
mod gate_slow;
mod gate_turns;
mod holding;
mod installs;
mod lines;
mod lone_leader;
mod near_limits;
mod orders;
mod owed;
mod past_retention;
mod pending;
mod questions;
mod refusals;
mod reported_steps;
mod restarts;
mod restores;
mod retries;
mod ring;
mod sign_offs;
mod slow_steps;
mod steps;
mod strain;
mod trail;
mod undo;
mod unseen_holds;
mod untimed;
mod waivers;
mod world;

use std::collections::BTreeSet;

use hopcheck_cluster::message::{Answer, Question, Response, Status};
use hopcheck_model::{Change, Meta};
use rand::Rng;

use self::ring::Ring;
use self::world::World;

fn start(seed: u64, verifiers: &[(&str, &str)], shards: Option<usize>) -> (World, Ring) {
    let ring = Ring::new(seed);
    let mut world = World::new(seed, ring.network.clone(), shards);
    verifiers.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
    world.load(&ring.base);
    (world, ring)
}

const THREE: [(&str, &str); 3] = [("a", "a"), ("b", "b"), ("c", "c")];

/// Keeps changes coming until the status is as wanted, and then checks them all.
fn stream_until(world: &mut World, ring: &mut Ring, what: &str, done: impl Fn(&Status) -> bool) {
    for _ in 0..30_000 {
        world.submit(ring.change());
        world.tick();
        if done(&world.leader.status()) {
            return ring.check(world);
        }
    }
    panic!("never: {what}\n{:#?}", world.leader.status());
}

fn hosts(status: &Status) -> BTreeSet<&str> {
    status.shards.iter().flat_map(|shard| &shard.replicas).map(|it| it.verifier.as_str()).collect()
}

#[test]
fn a_dead_verifiers_replicas_are_rebuilt_on_the_rest() {
    let (mut world, mut ring) = start(1, &THREE, Some(4));
    assert_eq!(hosts(&world.leader.status()).len(), 3);
    world.kill_verifier("b");
    stream_until(&mut world, &mut ring, "repaired", |it| it.redundant && !hosts(it).contains("b"));
}

#[test]
fn a_paused_verifier_holds_up_no_verdict() {
    let (mut world, mut ring) = start(2, &THREE, Some(4));
    world.verifiers.get_mut("a").unwrap().paused = true;
    (0..200).for_each(|_| world.submit(ring.change()));
    // Well under the time after which a verifier is replaced.
    (0..50).for_each(|_| world.tick());
    assert!(world.is_answered());
    ring.check(&mut world);
}

#[test]
fn nothing_is_safe_while_a_shard_has_no_replica() {
    let (mut world, mut ring) = start(3, &THREE[..2], Some(2));
    world.kill_verifier("a");
    world.kill_verifier("b");
    (0..50).for_each(|_| world.submit(ring.change()));
    (0..1000).for_each(|_| world.tick());
    assert!(world.sent.iter().all(|(_, answers)| answers.is_empty()));
    assert!(!world.leader.status().ready);
    world.start_verifier("c", "c");
    ring.check(&mut world);
}

#[test]
fn new_verifiers_get_work_and_a_retired_one_loses_it() {
    let (mut world, mut ring) = start(4, &THREE[..2], None);
    assert_eq!(world.leader.status().shards.len(), 1);
    ["c", "d", "e", "f"].iter().for_each(|name| world.start_verifier(name, name));
    stream_until(&mut world, &mut ring, "spread", |it| it.redundant && hosts(it).len() == 6);
    world.leader.retire("a").unwrap();
    stream_until(&mut world, &mut ring, "retired", |it| it.redundant && !hosts(it).contains("a"));
}

#[test]
fn the_last_verifiers_cannot_be_retired() {
    let (mut world, _) = start(5, &THREE[..2], None);
    assert!(world.leader.retire("a").unwrap_err().contains("add one first"));
    assert!(world.leader.retire("z").unwrap_err().contains("there are a, b"));
}

#[test]
fn replicas_move_apart_once_there_is_a_second_machine() {
    let (mut world, mut ring) = start(6, &[("a1", "a"), ("a2", "a")], Some(4));
    world.start_verifier("b1", "b");
    let is_apart = |status: &Status| {
        let has_b = |it: &hopcheck_cluster::message::ShardStatus| {
            it.replicas.iter().any(|replica| replica.verifier == "b1")
        };
        status.redundant && status.shards.iter().all(has_b)
    };
    stream_until(&mut world, &mut ring, "apart", is_apart);
}

#[test]
fn a_hot_prefix_gets_a_shard_of_its_own_until_it_cools() {
    let (mut world, mut ring) = start(7, &THREE[..2], None);
    world.verifiers.values_mut().for_each(|verifier| verifier.load = 0.9);
    let is_alone = |status: &Status| {
        status.shards.iter().any(|shard| {
            (&*shard.first, &*shard.last, &*shard.state)
                == ("default 10.0.40.0", "default 10.0.40.255", "serving")
        })
    };
    for round in 0.. {
        assert!(round < 3000, "{:#?}", world.leader.status());
        (0..4).for_each(|_| world.submit(ring.change_of(40)));
        world.submit(ring.change());
        world.tick();
        if is_alone(&world.leader.status()) {
            break;
        }
    }
    world.verifiers.values_mut().for_each(|verifier| verifier.load = 0.0);
    stream_until(&mut world, &mut ring, "merged", |it| it.redundant && it.shards.len() == 1);
}

#[test]
fn a_slow_replica_gets_few_steps_to_judge() {
    let (mut world, mut ring) = start(12, &THREE[..2], Some(1));
    world.verifiers.get_mut("a").unwrap().is_slow = true;
    for _ in 0..200 {
        (0..20).for_each(|_| world.submit(ring.change()));
        world.tick();
    }
    ring.check(&mut world);
    let [a, b] = ["a", "b"].map(|name| world.verifiers[name].started);
    assert!(b > 9 * a && b > 400, "{a} and {b}");
}

#[test]
fn a_short_burst_reshapes_nothing() {
    let (mut world, mut ring) = start(13, &THREE[..2], None);
    for tick in 0..1000 {
        let load = if (400..600).contains(&tick) { 1.0 } else { 0.1 };
        world.verifiers.values_mut().for_each(|verifier| verifier.load = load);
        (0..5).for_each(|_| world.submit(ring.change()));
        world.tick();
        assert_eq!(world.leader.status().shards.len(), 1);
    }
}

#[test]
fn a_replica_that_cannot_keep_up_does_not_stop_a_split() {
    let (mut world, mut ring) = start(10, &THREE[..2], None);
    world.verifiers.get_mut("a").unwrap().is_slow = true;
    let lags = |status: &Status| status.shards[0].replicas.iter().any(|it| !it.caught_up);
    for round in 0..3000 {
        if round == 300 {
            assert!(lags(&world.leader.status()));
            world.verifiers.values_mut().for_each(|verifier| verifier.load = 0.9);
        }
        (0..5).for_each(|_| world.submit(ring.change()));
        world.tick();
        if world.leader.status().shards.len() > 1 {
            world.verifiers.get_mut("a").unwrap().is_slow = false;
            return ring.check(&mut world);
        }
    }
    panic!("never split: {:#?}", world.leader.status());
}

#[test]
fn an_audit_outlives_the_replica_that_was_asked() {
    let (mut world, mut ring) = start(8, &THREE, Some(4));
    (0..300).for_each(|_| world.submit(ring.change()));
    ring.check(&mut world);
    world.verifiers.get_mut("a").unwrap().paused = true;
    let id = world.leader.ask(Question::Audit);
    let responses = (0..1000).find_map(|_| {
        world.tick();
        world.leader.take_responses(id)
    });
    let faults = responses.unwrap().parts.into_iter().flat_map(|part| match part {
        Response::Audit(audit) => audit.faults,
        other => panic!("{other:?}"),
    });
    let causes: BTreeSet<String> = faults.map(|fault| fault.cause).collect();
    assert!(!causes.is_empty());
    assert_eq!(causes, ring.causes());
}

#[test]
fn a_full_leader_stops_reading_and_then_recovers() {
    let (mut world, mut ring) = start(9, &THREE[..2], None);
    world.log_is_stalled = true;
    (0..50_000).for_each(|_| world.submit(ring.nothing()));
    (0..10).for_each(|_| world.tick());
    assert!(world.waiting.len() > 10_000);
    world.log_is_stalled = false;
    world.run_until("all is answered", World::is_answered);
    assert!(world.sent.iter().all(|(_, answers)| matches!(answers[..], [Answer::Safe(_)])));
}

#[test]
fn so_does_one_that_holds_64_mib_of_steps_that_are_not_committed() {
    let (mut world, mut ring) = start(14, &THREE[..2], Some(1));
    world.log_is_stalled = true;
    let padding = format!("\"{}\"", "x".repeat(1 << 20));
    for _ in 0..2 * 64 {
        let meta = Some(Meta::parse(&padding).unwrap());
        world.submit(Change { meta, ..ring.change_of(1) });
        world.tick();
    }
    let taken = world.sent.len() - world.waiting.len();
    assert!((60..=66).contains(&taken), "it took {taken}");
    world.log_is_stalled = false;
    ring.check(&mut world);
}

#[test]
fn deaths_in_the_middle_of_moves_change_no_verdict() {
    let (mut taken_over, mut died_mid_move) = (0, 0);
    for seed in 0..12 {
        let (mut world, mut ring) = start(seed, &THREE, None);
        for _ in 0..3000 {
            world.verifiers.values_mut().for_each(|verifier| verifier.load = 0.9);
            (0..world.rng.random_range(0..12)).for_each(|_| world.submit(ring.change()));
            if world.rng.random_bool(0.1) && !world.sent.is_empty() {
                let again = world.rng.random_range(0..world.sent.len());
                world.submit(world.sent[again].0.clone());
            }
            let status = world.leader.status();
            let is_moving = status.shards.iter().any(|it| it.state != "serving");
            taken_over += u32::from(status.shards.iter().any(|it| it.state == "retiring"));
            if world.rng.random_bool(if is_moving { 0.04 } else { 0.002 }) {
                died_mid_move += u32::from(is_moving);
                upset(&mut world);
            }
            world.tick();
        }
        THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        println!("seed {seed}");
        ring.check(&mut world);
    }
    assert!(taken_over > 0 && died_mid_move >= 10, "{taken_over} {died_mid_move}");
}

fn upset(world: &mut World) {
    let name = ["a", "b", "c", "d", "e"][world.rng.random_range(0..5)];
    match world.rng.random_range(0..6) {
        0 | 1 => world.replace_leader(),
        2 => world.kill_verifier(name),
        3 | 4 => world.start_verifier(name, name),
        _ => world.verifiers.get_mut(name).into_iter().for_each(|it| it.paused = !it.paused),
    }
}
