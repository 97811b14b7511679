//! Replicas keep few steps open, and judge the rest from the log. Verdicts are those of plain judging.

use hopcheck_cluster::Room;
use hopcheck_engine::Settings;
use hopcheck_model::{Change, Expect, Kind, Match, Op, Position};
use rand::Rng;

use crate::gate_queue::route;
use crate::ring::Ring;
use crate::world::{Verifier, World};
use crate::{THREE, upset};

const TINY: Room = Room { kept: 1, tried: 2, wide: 1, replayed: 2 };

/// Every step is left to the pool, and some take many slices.
pub fn start(seed: u64, verifiers: usize, shards: Option<usize>, room: Room) -> (World, Ring) {
    start_with(seed, verifiers, shards, (Settings { work_in_order: 0, ..Settings::tiny() }, room))
}

fn start_with(
    seed: u64,
    verifiers: usize,
    shards: Option<usize>,
    limits: (Settings, Room),
) -> (World, Ring) {
    let ring = Ring::new(seed);
    let mut world = World::new(seed, ring.network.clone(), shards);
    (world.engine, world.room) = limits;
    THREE[..verifiers].iter().for_each(|(name, machine)| world.start_verifier(name, machine));
    world.load(&ring.base);
    world.run_until("it is redundant", |it| it.leader.status().redundant);
    (world, ring)
}

fn sum(world: &World, count: impl Fn(&Verifier) -> usize) -> usize {
    world.verifiers.values().map(count).sum()
}

/// One shard's two replicas have taken 2,000 steps, and judged none.
fn with_a_backlog(seed: u64, room: Room) -> (World, Ring) {
    let (mut world, mut ring) = start(seed, 2, Some(1), room);
    world.set_pools(0);
    (0..2000).for_each(|_| world.submit(ring.change()));
    world.ticks(100);
    let status = world.leader.status();
    assert_eq!(status.lag, 2000);
    assert!(status.shards[0].replicas.iter().all(|it| it.lag == Some(0)), "{status:#?}");
    (world, ring)
}

#[test]
fn the_feed_waits_for_no_pool_and_one_fork_judges_what_was_parked() {
    let room = Room::default();
    let (mut world, mut ring) = with_a_backlog(1, room);
    world.set_pools(200);
    ring.check(&mut world);
    let most = room.kept + room.tried + room.replayed;
    assert!(world.verifiers.values().all(|it| it.most_open <= most));
    assert_eq!(sum(&world, |it| usize::from(it.trails_fed > 0)), 1);
    assert_eq!(sum(&world, |it| it.trails_built), 0);
}

#[test]
fn a_fresh_loop_passes_the_backlog() {
    let (mut world, _) = start(2, 2, Some(1), Room::default());
    world.set_pools(0);
    let flap = |seq| vec![Op::SetPort { port: "right".into(), up: seq % 2 == 0 }];
    (1..=2000).for_each(|seq| {
        world.submit(Change { ops: flap(seq), ..route(0, seq, "10.0.0.0/24", "host") })
    });
    world.ticks(100);
    world.set_pools(20);
    world.submit(route(2, 1, "10.0.3.0/24", "left"));
    assert!(world.verdict(2000).kinds().contains(&Kind::Loop));
    assert!(world.leader.status().lag > 1900);
}

#[test]
fn a_new_leader_goes_on_with_the_same_trail() {
    let (mut world, mut ring) = with_a_backlog(3, TINY);
    world.set_pools(20);
    let mut leaders = 0;
    while !world.is_answered() {
        world.ticks(50);
        world.replace_leader();
        leaders += 1;
        assert!(leaders < 200, "{:#?}", world.leader.status());
    }
    ring.check(&mut world);
    assert!(leaders >= 5, "{leaders}");
    assert_eq!(sum(&world, |it| it.trails_built), 0);
}

#[test]
fn a_partner_takes_a_backlog_over_with_tables_from_the_log() {
    let (mut world, mut ring) = with_a_backlog(4, TINY);
    world.set_pools(5);
    world.ticks(400);
    let busy = world.verifiers.iter().find(|it| it.1.trails_fed > 0).unwrap().0.to_string();
    assert!(world.leader.status().lag > 500);
    world.kill_verifier(&busy);
    world.set_pools(usize::MAX);
    ring.check(&mut world);
    assert_eq!(sum(&world, |it| it.trails_built), 1);
}

/// Sends a prefix's packets to another's address, which is mostly in another shard.
fn rewrite(world: &mut World, ring: &mut Ring) -> Change {
    let [from, to] = [(); 2].map(|()| world.rng.random_range(0..64));
    let op = format!(
        r#"{{"op": "set_route", "dst": "10.0.{from}.0/24",
            "action": {{"set": {{"dst": "10.0.{to}.1"}}}}}}"#
    );
    ring.number(world.change("s0", r#""seq": 1,"#, &[&op]).ops)
}

/// Returns how often trails were fed, trails were built, shards were taken over from, and a node died at work.
fn upset_a_backlog(seed: u64, has_rewrites: bool) -> [usize; 4] {
    println!("seed {seed}");
    let (mut world, mut ring) = start(seed, 3, None, TINY);
    let mut counts = [0; 4];
    for tick in 0..2400 {
        // A backlog puts off new cuts, so it comes in waves.
        let is_calm = tick % 800 < 500;
        for _ in 0..world.rng.random_range(0..if is_calm { 2 } else { 5 }) {
            let is_rewrite = has_rewrites && world.rng.random_bool(0.01);
            let change =
                if is_rewrite { rewrite(&mut world, &mut ring) } else { ring.change_among(64) };
            world.submit(change);
        }
        let status = world.leader.status();
        let is_moving = status.shards.iter().any(|it| it.state != "serving");
        counts[2] += usize::from(status.shards.iter().any(|it| it.state == "retiring"));
        for verifier in world.verifiers.values_mut().filter(|_| tick % 10 == 0) {
            let slices = [0, 0, 10, 50][world.rng.random_range(0..4)];
            verifier.slices_a_tick = if is_calm && !is_moving { usize::MAX } else { slices };
            (verifier.load, verifier.trail_loss) = (0.9, 0.05);
            counts[0] += std::mem::take(&mut verifier.trails_fed);
            counts[1] += std::mem::take(&mut verifier.trails_built);
            assert!(verifier.most_open <= 2 * (TINY.kept + TINY.tried + TINY.replayed));
        }
        if (is_moving || !is_calm) && world.rng.random_bool(0.02) {
            counts[3] += usize::from(status.lag > 20);
            upset(&mut world);
        }
        // Its partner has given up its fork by then.
        if tick % 800 == 799 {
            world.set_pools(0);
            world.ticks(400);
            let busiest = world.verifiers.iter().max_by_key(|it| it.1.pool.jobs());
            let name = busiest.map_or("a".into(), |it| it.0.to_string());
            world.start_verifier(&name, &name);
        }
        world.tick();
    }
    THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
    world.set_pools(usize::MAX);
    ring.check(&mut world);
    counts
}

fn upset_backlogs(has_rewrites: bool) {
    let seeds = 0..std::env::var("HOPCHECK_SEEDS").map_or(8, |it| it.parse().unwrap());
    let add = |all: [usize; 4], own: [usize; 4]| std::array::from_fn(|it| all[it] + own[it]);
    let counts = seeds.map(|seed| upset_a_backlog(seed, has_rewrites)).fold([0; 4], add);
    assert!(counts.iter().all(|&it| it >= 10), "{counts:?}");
}

#[test]
fn deaths_and_new_cuts_in_a_backlog_change_no_verdict() {
    upset_backlogs(false);
}

#[test]
fn nor_beside_rewrites_into_other_shards() {
    upset_backlogs(true);
}

/// Gated steps are applied ahead of their positions, and rewrites bring tables that no step has.
#[test]
fn nor_does_a_fork_that_proves_afresh_and_takes_the_engines_place() {
    let mut reproved = 0;
    for seed in 0..std::env::var("HOPCHECK_SEEDS").map_or(12, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let engine = Settings { reproved_in_order: 0, ..Settings::tiny() };
        let (mut world, mut ring) = start_with(seed, 3, Some(3), (engine, Room::default()));
        for tick in 0..600 {
            for _ in 0..world.rng.random_range(0..if tick % 100 < 10 { 30 } else { 3 }) {
                let is_rewrite = seed % 2 == 1 && world.rng.random_bool(0.01);
                let change =
                    if is_rewrite { rewrite(&mut world, &mut ring) } else { ring.change_among(64) };
                if seed % 3 == 0 && change.switch.0 < 2 {
                    let expect = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent]
                        .map(|kind| Expect { kind, matching: Match::ANY, intent: None });
                    world.submit_if_safe(Change { expect: expect.into(), ..change });
                } else {
                    world.submit(change);
                }
            }
            for verifier in world.verifiers.values_mut().filter(|_| tick % 10 == 0) {
                verifier.slices_a_tick = [0, 2000, 2000][world.rng.random_range(0..3)];
            }
            world.tick();
        }
        world.set_pools(usize::MAX);
        ring.check(&mut world);
        reproved += sum(&world, |it| it.reproved);
    }
    assert!(reproved > 500, "{reproved}");
}

#[test]
fn a_backlog_of_alarms_is_judged_no_faster_than_it_is_stored() {
    const CHANGES: u64 = 30_000;
    let engine = Settings { work_in_order: 0, ..Settings::default() };
    let (mut world, _) = start_with(5, 2, Some(1), (engine, Room::default()));
    world.set_pools(0);
    for seq in 1..=CHANGES {
        world.submit(route(2, seq, "10.0.3.0/24", ["right", "left"][seq as usize % 2]));
    }
    world.run_until("all are owed", |it| it.ledger.head().stored == Position(CHANGES));
    assert_eq!(world.leader.status().lag, CHANGES);
    world.log_is_stalled = true;
    world.set_pools(usize::MAX);
    world.ticks(600);
    let found = sum(&world, |it| it.found.len()) as u64;
    assert!((1000..CHANGES / 2).contains(&found), "{found}");
    world.ticks(100);
    assert_eq!(sum(&world, |it| it.found.len()) as u64, found);
    world.log_is_stalled = false;
    world.run_until("all are answered", World::is_answered);
}
