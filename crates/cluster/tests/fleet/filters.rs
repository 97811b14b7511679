//! A filter goes only to the shards in which it, or the one that it replaces, can match.

use hopcheck_model::{Action, Change, Filter, Match, Op, Stage, VrfId};
use rand::Rng;

use crate::ring::{Ring, set_route};
use crate::world::{REPLICAS, World};
use crate::{THREE, start};

const SHARDS: usize = 4;

/// Few ids serve all prefixes, so most filters replace one that lies in another shard.
fn random_op(world: &mut World) -> Op {
    let rng = &mut world.rng;
    let id = format!("f{}", rng.random_range(0..12)).into();
    let prefix = format!("10.0.{}.0/24", rng.random_range(0..64));
    let own = Match::route(VrfId(0), prefix.parse().unwrap());
    let matching = match rng.random_range(0..100) {
        0 => return Op::Clear,
        1..20 => return Op::DeleteFilter { id },
        20..30 => return set_route(&prefix, "right"),
        30 => Match { dst: None, ..own },
        31 => Match { vrf: None, ..own },
        32..36 => Match::route(VrfId(0), "10.0.16.0/20".parse().unwrap()),
        _ => own,
    };
    let action = match ["left", "right", "host", ""][rng.random_range(0..4)] {
        "" => Action::Deny,
        port => Action::Ports([port].into_iter().collect()),
    };
    let priority = rng.random_range(0..1000);
    Op::SetFilter(Filter { id, stage: Stage::In, priority, ports: None, matching, action }.into())
}

fn random_change(world: &mut World, ring: &mut Ring) -> Change {
    let count = if world.rng.random_bool(0.1) { 3 } else { 1 };
    ring.number((0..count).map(|_| random_op(world)).collect())
}

#[test]
fn filters_that_move_between_shards_get_the_whole_engines_verdicts_from_fewer_shards() {
    for seed in 30..34 {
        let (mut world, mut ring) = start(seed, &THREE, Some(SHARDS));
        for tick in 1..=600 {
            for _ in 0..4 {
                let change = random_change(&mut world, &mut ring);
                world.submit(change);
            }
            world.tick();
            if tick % 150 == 0 {
                world.replace_leader();
            }
        }
        ring.check(&mut world);
        let judged = world.verifiers.values().map(|it| it.applied).sum::<usize>() / REPLICAS;
        // Nine in ten have a filter, which would otherwise be judged in every shard.
        assert!(judged < world.sent.len() * SHARDS * 2 / 3, "{judged} for {}", world.sent.len());
    }
}
