//! What is done to relieve a busy cluster must not add to its work for good.

use crate::{THREE, start};

#[test]
fn replicas_that_are_short_of_cores_seldom_go_back() {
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
    let gone_back: u64 = world.verifiers.values().map(|verifier| verifier.gone_back).sum();
    // An eighth of the steps, 2,000 a second, and what can be saved and owed. Unrationed, 45,000.
    assert!((1000..25_000).contains(&gone_back), "{gone_back}");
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

#[test]
fn cold_shards_are_merged_to_pay_for_the_parts_of_a_hot_one() {
    let (mut world, mut ring) = start(22, &THREE, Some(4));
    world.verifiers.values_mut().for_each(|verifier| verifier.load_per_step = 0.005);
    let mut counts = vec![4];
    for tick in 0..9000 {
        (0..4).for_each(|each| world.submit(ring.change_of((4 * tick + each) % 14 + 1)));
        world.tick();
        counts.push(world.leader.status().shards.iter().filter(|it| it.state == "serving").count());
        counts.dedup();
    }
    ring.check(&mut world);
    assert!(counts.len() > 2 && counts[1] > 4 && counts.last() < Some(&counts[1]), "{counts:?}");
    let shards = world.leader.status().shards;
    let busy = shards.iter().filter(|it| it.replicas.iter().any(|replica| replica.load > 0.05));
    assert!(busy.count() > 1, "{shards:#?}");
}
