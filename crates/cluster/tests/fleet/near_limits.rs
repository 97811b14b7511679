//! A step that takes nearly all the work that it may, and is judged again after a failover.

use hopcheck_model::Verdict;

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

/// The leader and the verifiers die just after the first verdict. Half the limit stands in for cold caches.
fn verdicts(work_limit: u64, is_gated: bool) -> [Verdict; 2] {
    let ring = Ring::new(0);
    let mut world = World::new(0, ring.network.clone(), Some(1));
    start_verifiers(&mut world, work_limit);
    world.load(&ring.base);
    let change = world.change("s0", EXPECTED, &[DISCARDS]);
    if is_gated {
        world.submit_if_safe(change.clone())
    } else {
        world.submit(change.clone())
    }
    let first = world.verdict(0);
    world.replace_leader_after(0);
    start_verifiers(&mut world, work_limit / 2);
    world.submit(change);
    [first, world.verdict(1)]
}

#[test]
fn a_verdict_that_was_given_does_not_become_too_complex() {
    for is_gated in [false, true] {
        let all = (0..14).map(|it| verdicts(1 << it, is_gated));
        let (given, too_complex): (Vec<_>, Vec<_>) = all.partition(|it| it[0].expected);
        assert!(!given.is_empty() && !too_complex.is_empty(), "the limits pass the step's need");
        for [first, again] in given {
            assert_eq!((again.position, again.reason), (first.position, None), "gated: {is_gated}");
            assert!(again.expected);
        }
    }
}

#[test]
fn nor_does_it_change_in_an_upgrade_to_an_engine_that_judges_otherwise() {
    let stays = |do_engines_differ| {
        let ring = Ring::new(0);
        let mut world = World::new(0, ring.network.clone(), Some(1));
        start_verifiers(&mut world, 1 << 30);
        world.load(&ring.base);
        world.leader.set_engines_differ(do_engines_differ);
        let change = world.change("s0", EXPECTED, &[DISCARDS]);
        world.submit(change.clone());
        assert!(world.verdict(0).expected);
        world.replace_leader_after(0);
        start_verifiers(&mut world, 1);
        world.submit(change);
        world.verdict(1).expected
    };
    assert_eq!([false, true].map(stays), [false, true]);
}
