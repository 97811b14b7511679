//! What is done to relieve a busy cluster must not add to its work for good.

use std::ops::Range;

use hopcheck_cluster::ShardId;
use hopcheck_cluster::message::Question;
use hopcheck_model::{Change, Meta};

use crate::ring::Ring;
use crate::world::{TICK_US, World};
use crate::{THREE, start};

#[test]
fn replicas_that_are_short_of_cores_seldom_judge_a_step_twice() {
    let (mut world, mut ring) = start(20, &THREE[..2], Some(1));
    for tick in 0..600 {
        (0..100).for_each(|_| world.submit(ring.change()));
        for (turn, verifier) in world.verifiers.values_mut().enumerate() {
            verifier.paused = tick / 9 % 2 == turn;
        }
        world.tick();
    }
    world.verifiers.values_mut().for_each(|verifier| verifier.paused = false);
    ring.check(&mut world);
    let judged = Vec::from_iter(world.verifiers.values().flat_map(|it| &it.judged));
    let distinct = std::collections::BTreeSet::from_iter(&judged).len();
    assert!(distinct > 1000 && judged.len() < distinct * 9 / 8, "{} of {distinct}", judged.len());
}

#[test]
fn a_gated_change_that_outlasts_the_time_between_stalls_is_decided() {
    for stall_ticks in [15, 150] {
        let (mut world, mut ring) = start(29, &THREE[..2], Some(1));
        world.run_until("both replicas are up", |it| it.leader.status().redundant);
        world.verifiers.values_mut().for_each(|it| it.question_ticks = 7 * stall_ticks);
        world.submit_if_safe(ring.nothing());
        world.submit_if_safe(ring.change_of(1));
        for tick in 0..100 * stall_ticks {
            for (turn, verifier) in (0..).zip(world.verifiers.values_mut()) {
                verifier.paused = tick / stall_ticks % 4 == 2 * turn;
            }
            world.tick();
        }
        assert!(world.is_answered(), "with stalls of {stall_ticks} ticks");
    }
}

#[test]
fn an_outage_is_no_part_of_what_an_audit_took() {
    let (mut world, _) = start(30, &THREE[..2], Some(1));
    world.run_until("both replicas are up", |it| it.leader.status().redundant);
    world.verifiers.values_mut().for_each(|it| (it.question_ticks, it.paused) = (50, true));
    let audit = world.leader.ask(Question::Audit);
    (0..9000).for_each(|_| world.tick());
    world.verifiers.values_mut().for_each(|it| it.paused = false);
    (0..1000).for_each(|_| world.tick());
    let took = world.leader.take_responses(audit).unwrap().took;
    assert!((500..2000).contains(&took.as_millis()), "{took:?}");
}

#[test]
fn a_hot_shard_is_cut_only_once_cores_are_free() {
    let (mut world, mut ring) = start(21, &THREE[..2], None);
    for (busy, is_cut) in [(0.9, false), (0.3, true)] {
        world.verifiers.values_mut().for_each(|it| (it.load, it.busy) = (0.9, busy));
        for _ in 0..1000 {
            (0..5).for_each(|_| world.submit(ring.change()));
            world.tick();
        }
        assert_eq!(world.leader.status().shards.len() > 1, is_cut);
    }
}

/// Streams changes of these prefixes for 15 s, and returns each shard's loads.
fn loads_after(world: &mut World, ring: &mut Ring, prefixes: Range<usize>) -> Vec<Vec<f32>> {
    let mut prefixes = prefixes.cycle();
    for _ in 0..15_000_000 / TICK_US {
        prefixes.by_ref().take(6).for_each(|it| world.submit(ring.change_of(it as _)));
        world.tick();
    }
    let shards = world.leader.status().shards;
    shards.iter().map(|it| it.replicas.iter().map(|replica| replica.load).collect()).collect()
}

#[test]
fn shards_follow_a_load_that_shifts_and_keep_their_number() {
    let (mut world, mut ring) = start(22, &THREE, Some(4));
    world.verifiers.values_mut().for_each(|verifier| verifier.load_per_step = 0.0025);
    for prefixes in [1..15, 45..59] {
        let loads = loads_after(&mut world, &mut ring, prefixes);
        // One shard had all of 1.5 cores.
        let totals: Vec<f32> = loads.iter().map(|it| it.iter().sum()).collect();
        assert!(totals.len() == 4 && totals.iter().all(|&it| it < 0.6), "{loads:?}");
    }
    ring.check(&mut world);
}

#[test]
fn slower_verifiers_get_fewer_of_the_steps() {
    let four = ["a", "b", "c", "d"].map(|name| (name, name));
    let (mut world, mut ring) = start(23, &four, Some(2));
    let slow: Vec<_> = world.leader.status().shards[0].replicas.clone();
    for (name, verifier) in &mut world.verifiers {
        let is_slow = slow.iter().any(|replica| replica.verifier == *name);
        verifier.load_per_step = if is_slow { 0.0045 } else { 0.0015 };
    }
    // Verifiers that share no shard are told apart only by how each cut turns out.
    (0..5).for_each(|_| _ = loads_after(&mut world, &mut ring, 1..60));
    let loads = loads_after(&mut world, &mut ring, 1..60);
    let [slow, quick] = [0, 1].map(|index| loads[index].iter().sum::<f32>());
    assert!(slow < 1.6 * quick && quick < 1.6 * slow, "three times as much at first: {loads:?}");
    ring.check(&mut world);
}

#[test]
fn a_shard_that_is_far_behind_is_fed_from_the_ledger_and_stops_no_other() {
    let (mut world, mut ring, [judge, standby]) = leave_a_shard_far_behind();
    // A standby that fell behind would read the log by itself, and might answer everything first.
    world.verifiers.get_mut(&*standby).unwrap().paused = true;
    world.run_until("some is read back", |world| world.feeds_read > 10);
    assert!(!world.is_answered());
    world.kill_verifier(&judge);
    world.pause_verifiers(false);
    ring.check(&mut world);
}

#[test]
fn a_judge_that_is_far_behind_may_die_beside_a_standby_that_is_catching_up_too() {
    let (mut world, mut ring, [judge, _]) = leave_a_shard_far_behind();
    world.run_until("some is read back", |world| world.feeds_read > 0);
    assert!(!world.is_answered());
    world.kill_verifier(&judge);
    ring.check(&mut world);
}

/// Also gives that shard's judge and its standby.
fn leave_a_shard_far_behind() -> (World, Ring, [String; 2]) {
    let (mut world, mut ring) = start(24, &THREE, Some(2));
    world.stuck = Some(ShardId(world.leader.status().shards[0].id));
    // More than the 64 MiB that the leader holds of steps.
    let meta = Some(Meta::parse(&format!("\"{}\"", "x".repeat(1 << 15))).unwrap());
    for round in 0..300 {
        (0..8).for_each(|each| {
            world.submit(Change { meta: meta.clone(), ..ring.change_of(1 + each) })
        });
        world.submit(ring.change_of(50 + round % 8));
        world.tick();
    }
    (0..50).for_each(|_| world.tick());
    let answered = world.sent.iter().filter(|(_, answers)| !answers.is_empty()).count();
    assert_eq!((world.waiting.len(), answered), (0, 300));
    world.stuck = None;
    let replicas = world.leader.status().shards.remove(0).replicas;
    (world, ring, [0, 1].map(|it| replicas[it].verifier.clone()))
}

#[test]
fn a_retired_verifier_that_is_slow_to_reach_the_next_leader_stays_retired() {
    let (mut world, _) = start(4, &THREE, None);
    world.leader.retire("a").unwrap();
    let is_retired = |world: &World| {
        let note = world.leader.status().nodes.into_iter().find_map(|it| it.note);
        note.is_some_and(|note| note.starts_with("retired"))
    };
    world.run_until("retired", is_retired);
    (0..200).for_each(|_| world.tick());
    world.kill_verifier("a");
    world.replace_leader();
    (0..200).for_each(|_| world.tick());
    world.start_verifier("a", "a");
    world.run_until("still retired", is_retired);
}

#[test]
fn one_replica_of_two_is_not_redundant() {
    let (mut world, _) = start(4, &THREE[..1], None);
    world.run_until("ready", |it| it.leader.status().ready);
    for _ in 0..2000 {
        world.tick();
        assert!(!world.leader.status().redundant);
    }
}

#[test]
fn a_retired_verifier_that_was_stopped_while_there_was_no_leader_may_join_again() {
    let (mut world, _) = start(4, &THREE, None);
    world.leader.retire("a").unwrap();
    (0..400).for_each(|_| world.tick());
    world.kill_verifier("a");
    // Each leader lasts for less than the 4 s after which it would forget the verifier.
    for _ in 0..8 {
        world.replace_leader();
        (0..1_000_000 / TICK_US).for_each(|_| world.tick());
    }
    world.start_verifier("a", "a");
    world.tick();
    assert!(world.leader.status().nodes.iter().all(|it| it.note.is_none()), "it stays retired");
}

#[test]
fn a_retirement_is_logged_before_it_is_done_though_the_verifier_has_no_replicas() {
    for is_loading in [false, true] {
        let (mut world, _) = start(4, &THREE, Some(1));
        world.run_until("it is redundant", |it| it.leader.status().redundant);
        if is_loading {
            world.leader.begin_load(99).unwrap();
        }
        world.ticks(400);
        let status = world.leader.status();
        let idle = ["a", "b", "c"].into_iter().find(|it| !crate::hosts(&status).contains(*it));
        world.leader.retire(idle.unwrap()).unwrap();
        world.run_until("it is retired", |it| it.leader.has_retired(idle.unwrap()));
        world.replace_leader();
        assert!(world.leader.status().nodes.iter().any(|it| it.note.is_some()), "{is_loading}");
    }
}

#[test]
fn a_backup_from_while_a_verifier_was_being_emptied_does_not_retire_its_successor() {
    let (mut world, _) = start(4, &THREE, Some(3));
    world.run_until("it is redundant", |it| it.leader.status().redundant);
    let name = world.leader.status().shards[0].replicas[0].verifier.clone();
    let map = |world: &World| world.ledger.head().blobs.get("shard-map").cloned();
    world.ticks(400);
    let before = map(&world);
    world.leader.retire(&name).unwrap();
    world.run_until("it is logged", |it| map(it) != before);
    assert!(!world.leader.has_retired(&name));
    world.restore();
    assert!(world.leader.status().nodes.iter().any(|it| it.note.is_some()), "it still runs");
    world.kill_verifier(&name);
    world.stop_for(std::time::Duration::from_secs(3600));
    world.start_verifier(&name, &name);
    world.tick();
    assert!(world.leader.status().nodes.iter().all(|it| it.note.is_none()), "it is retired again");
}
