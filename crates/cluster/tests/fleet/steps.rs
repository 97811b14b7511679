//! The lines of an atomic step share one verdict, on the leader and on the link to a gateway.

use hopcheck_cluster::message::{Answer, GateMode, ToGateway};
use hopcheck_model::{Change, Expect, Kind};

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
