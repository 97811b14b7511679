//! The lines of an atomic step share one verdict, on the leader and on the link to a gateway.
//! Large steps reach a replica in small messages.

use hopcheck_cluster::message::{Answer, Assignment, GateMode, Need, Supply, ToGateway};
use hopcheck_cluster::{ShardId, changes_of, reads};
use hopcheck_model::{Change, Expect, KeyRange, Kind, Meta, Position, Seq, SwitchId};

use crate::gate_queue::{ring_world, route};
use crate::world::World;

const LINES: u64 = 500;

#[track_caller]
fn ask(world: &mut World, mode: GateMode, step: &[Change]) {
    let first = world.sent.len();
    world.submit_step(mode, step.to_vec());
    world.run_until("it is answered", World::is_answered);
    let answers = Vec::from_iter((0..).zip(world.sent[first..].iter().map(|it| it.1[0].clone())));
    assert!(matches!(&answers[0].1, Answer::Judged(it) if it.kinds().contains(&Kind::Loop)));
    let encode = |some: &[_]| postcard::to_stdvec(&ToGateway::Answers(some.to_vec())).unwrap();
    let (one, all) = (encode(&answers[..1]), encode(&answers));
    assert!(all.len() < one.len() + 4 * answers.len(), "{} bytes", all.len());
    let Ok(ToGateway::Answers(read)) = postcard::from_bytes(&all) else { panic!() };
    assert!(read == answers && read.iter().all(|(_, it)| it.shares_with(&read[0].1)));
}

#[test]
fn a_steps_witnesses_are_kept_and_sent_once() {
    let mut world = ring_world();
    let mut step = Vec::from_iter((1..=LINES).map(|seq| route(2, seq, "10.0.3.0/24", "left")));
    ask(&mut world, GateMode::DryRun, &step);
    ask(&mut world, GateMode::IfSafe, &step);
    let expect = |kind| Expect { kind, intent: None, matching: Default::default() };
    step[0].expect = [Kind::Loop, Kind::BlackHole].map(expect).into();
    // It is recorded, and then repeated before and after its verdict is stored.
    (0..2).for_each(|_| ask(&mut world, GateMode::IfSafe, &step));
    world.run_until("it is stored", |it| it.leader.status().stored.0 == 1);
    ask(&mut world, GateMode::IfSafe, &step);
}

fn world_with_large_steps() -> World {
    let mut world = ring_world();
    let meta = Meta::parse(&format!("{:?}", "x".repeat(500_000))).ok();
    for seq in 1..=60 {
        world.submit(Change { meta: meta.clone(), ..route(1, seq, "10.0.8.0/24", "host") });
        world.run_until("it is answered", World::is_answered);
    }
    world
}

#[test]
fn a_switchs_changes_are_not_gathered_past_what_can_be_passed_on() {
    let world = world_with_large_steps();
    let count = |after| {
        changes_of(&world.ledger, SwitchId(1), Seq(after), Seq(60)).unwrap().map(|it| it.len())
    };
    assert_eq!((count(52), count(0)), (Some(8), None));
}

#[test]
fn a_replica_that_is_behind_gets_large_steps_a_few_at_a_time() {
    let world = world_with_large_steps();
    let assignment = Assignment { shard: ShardId(0), range: KeyRange::ALL, base: Some(7) };
    let (mut reached, mut sizes) = (Position(0), Vec::new());
    let take = |supply| {
        if let Supply::Feed(feed) = supply {
            assert_eq!(std::mem::replace(&mut reached, feed.through), feed.after);
            sizes.push(feed.steps.len());
        }
        true
    };
    reads::supply(&world.ledger, Need::Steps(assignment, Position(0), Default::default()), take)
        .unwrap();
    assert_eq!((reached, sizes.iter().sum::<usize>() / 500_000), (Position(60), 60));
    assert!(sizes.iter().all(|&bytes| bytes < 8 << 20), "{sizes:?}");
}

#[test]
fn a_line_with_no_seq_keeps_its_place_in_an_atomic_dry_run() {
    let mut world = ring_world();
    let turn = |seq, port| route(2, seq, "10.0.3.0/24", port);
    ask(&mut world, GateMode::DryRun, &[turn(1, "right"), turn(0, "left")]);
}
