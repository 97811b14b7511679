//! A shard's replicas are kept in different sites. Each verifier's name begins with its site's.

use std::collections::BTreeSet;

use hopcheck_cluster::message::{ShardStatus, Status};

use crate::{hosts, start, stream_until};

const SIX: [(&str, &str); 6] =
    [("a1", "a/1"), ("a2", "a/2"), ("b1", "b/1"), ("b2", "b/2"), ("c1", "c/1"), ("c2", "c/2")];

fn is_apart(status: &Status) -> bool {
    let spans_two = |shard: &ShardStatus| {
        BTreeSet::from_iter(shard.replicas.iter().map(|it| &it.verifier[..1])).len() > 1
    };
    status.shards.iter().all(spans_two)
}

#[test]
fn the_loss_of_any_site_holds_up_no_verdict() {
    for (seed, site) in [(1, "a"), (2, "b"), (3, "c")] {
        let (mut world, mut ring) = start(seed, &SIX, Some(9));
        assert!(is_apart(&world.leader.status()));
        let lost = || SIX.iter().filter(|(name, _)| name.starts_with(site));
        lost().for_each(|(name, _)| world.kill_verifier(name));
        world.replace_leader();
        (0..200).for_each(|_| world.submit(ring.change()));
        // Well under the time after which a verifier is replaced.
        (0..50).for_each(|_| world.tick());
        assert!(world.is_answered());

        let is_repaired = |it: &Status| it.redundant && hosts(it).len() == 4;
        stream_until(&mut world, &mut ring, "repaired", is_repaired);
        assert!(is_apart(&world.leader.status()));
        lost().for_each(|(name, machine)| world.start_verifier(name, machine));
        stream_until(&mut world, &mut ring, "spread again", |it| {
            assert!(is_apart(it), "{it:#?}");
            it.redundant && hosts(it).len() == 6
        });
    }
}

#[test]
fn shards_in_one_site_are_not_redundant_once_there_is_a_second() {
    let (mut world, mut ring) = start(4, &SIX[..2], Some(4));
    world.run_until("it is redundant", |it| it.leader.status().redundant);
    world.start_verifier("b1", "b/1");
    world.tick();
    assert!(!world.leader.status().redundant);
    stream_until(&mut world, &mut ring, "redundant again", |it| it.redundant);
    let status = world.leader.status();
    assert!(is_apart(&status), "{status:#?}");
    let b1 = status.nodes.iter().find(|it| it.name == "b1").unwrap();
    assert_eq!(b1.site.as_deref(), Some("b"));
}
