//! A verdict that has been given stays, whatever the replicas after a failover could decide.

use hopcheck_cluster::message::Answer;
use hopcheck_model::{Outcome, Position, Verdict};

use crate::THREE;
use crate::ring::Ring;
use crate::world::World;

const DISCARDS: &str = r#"{"op": "set_filter", "id": "f", "priority": 1, "action": "discard",
    "match": {"dst": "10.0.1.0/24", "src": "10.9.0.0/16", "dport": [1000, 2000]}}"#;
const EXPECTED: &str = r#""seq": 1,
    "expect": [{"kind": "black_hole", "match": {"src": "10.0.0.0/8", "dport": [999, 1501]}},
        {"kind": "black_hole", "match": {"src": "10.9.0.0/16", "dport": [1400, 2001]}}],"#;

fn start_verifiers(world: &mut World, work_limit: u64) {
    (world.engine.work_limit, world.engine.search_limit) = (work_limit, work_limit);
    THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
}

/// The leader and the verifiers die just after the first verdict. A lower limit stands in for cold caches.
fn verdicts(work_limits: [u64; 2], is_gated: bool) -> [Verdict; 2] {
    let ring = Ring::new(0);
    let mut world = World::new(0, ring.network.clone(), Some(1));
    start_verifiers(&mut world, work_limits[0]);
    world.load(&ring.base);
    let change = world.change("s0", EXPECTED, &[DISCARDS]);
    if is_gated {
        world.submit_if_safe(change.clone())
    } else {
        world.submit(change.clone())
    }
    let first = world.verdict(0);
    world.replace_leader_after(0);
    start_verifiers(&mut world, work_limits[1]);
    world.submit(change);
    [first, world.verdict(1)]
}

#[test]
fn a_verdict_that_was_given_does_not_become_too_complex() {
    for is_gated in [false, true] {
        let all = (0..14).map(|it| verdicts([1 << it, (1 << it) / 2], is_gated));
        let (given, too_complex): (Vec<_>, Vec<_>) = all.partition(|it| it[0].expected);
        assert!(!given.is_empty() && !too_complex.is_empty(), "the limits pass the step's need");
        for [first, again] in given {
            assert_eq!((again.position, again.reason), (first.position, None), "gated: {is_gated}");
            assert!(again.expected);
        }
    }
}

/// No replica can tell how hard a step will be for another, whose past or release differs.
#[test]
fn nor_does_one_that_was_far_from_any_limit() {
    for is_gated in [false, true] {
        let [first, again] = verdicts([1 << 30, 1], is_gated);
        assert!(first.expected && again.expected, "gated: {is_gated}: {again:?}");
    }
}

#[test]
fn every_verdict_that_is_told_is_in_the_ledger_though_an_earlier_step_has_none() {
    let mut ring = Ring::new(0);
    let mut world = World::new(0, ring.network.clone(), Some(2));
    start_verifiers(&mut world, 1 << 30);
    world.load(&ring.base);
    world.stuck = Some(hopcheck_cluster::ShardId(world.leader.status().shards[0].id));
    let mut ahead = 0;
    for _ in 0..300 {
        world.submit(ring.change_among(64));
        world.tick();
        for answer in world.sent.iter().flat_map(|it| &it.1) {
            let (position, outcome) = match answer {
                Answer::Safe(position) => (*position, Outcome::Safe),
                Answer::Judged(it) => (it.position.unwrap_or(Position(0)), it.result),
                _ => continue,
            };
            let stored = world.ledger.verdict(position).unwrap();
            assert_eq!(stored.map(|it| it.outcome()), Some(outcome), "at {position}");
            ahead += usize::from(position > world.ledger.head().stored);
        }
    }
    assert!(ahead > 0);
}
