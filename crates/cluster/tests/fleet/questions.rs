//! Questions are answered on snapshots, in the pool, and hold up no verdict.

use std::collections::BTreeSet;

use hopcheck_cluster::message::{GateMode, Packed, Question, Response, Role, Trial};
use hopcheck_cluster::{QuestionId, Responses};
use hopcheck_model::Position;

use crate::gate::unrecorded;
use crate::gate_queue::route;
use crate::ring::Ring;
use crate::world::World;
use crate::{THREE, start};

/// One replica, whose pool does nothing for now.
fn lone_replica(seed: u64) -> (World, Ring) {
    let (mut world, ring) = start(seed, &THREE[..1], Some(1));
    world.run_until("it is ready", |it| it.leader.is_ready());
    world.set_pools(0);
    (world, ring)
}

fn dry_run(ring: &mut Ring, steps: usize) -> Question {
    let steps = (0..steps).map(|id| (Packed::new(&ring.change().into()), Role::Judged(id)));
    Question::DryRun(Trial { steps: steps.collect(), ..Trial::default() })
}

fn responses(world: &mut World, id: QuestionId) -> Responses {
    world.run_until("the shards have responded", |it| it.leader.has_responses(id));
    world.leader.take_responses(id).unwrap()
}

fn jobs(world: &World) -> usize {
    world.verifiers["a"].pool.jobs()
}

#[test]
fn verdicts_pass_the_questions_that_their_only_replica_is_answering() {
    let (mut world, mut ring) = lone_replica(1);
    let asked = [Question::Audit, dry_run(&mut ring, 500)].map(|it| world.leader.ask(it));
    world.submit_if_safe(route(2, 1, "10.0.3.0/24", "left"));
    world.run_until("all three are in the pool", |it| jobs(it) == 3);
    (1..=200).for_each(|seq| world.submit(route(1, seq, "10.0.8.0/24", "right")));
    world.run_until("the reports are answered", |it| it.sent[1..].iter().all(|it| it.1.len() == 1));
    assert_eq!(jobs(&world), 3);
    world.set_pools(usize::MAX);
    assert_eq!(asked.map(|id| responses(&mut world, id).position), [Position(0); 2]);
}

#[test]
fn an_audit_sees_its_own_cut_and_those_who_ask_meanwhile_share_the_next() {
    let (mut world, mut ring) = lone_replica(2);
    let first = world.leader.ask(Question::Audit);
    world.run_until("it is in the pool", |it| jobs(it) == 1);
    let later = [(); 5].map(|()| world.leader.ask(Question::Audit));
    world.ticks(10);
    assert_eq!(jobs(&world), 1);
    (0..300).for_each(|_| world.submit(ring.change()));
    world.ticks(50);
    world.set_pools(usize::MAX);
    ring.check(&mut world);
    let mut causes = |id| match &responses(&mut world, id).parts[..] {
        [Response::Audit(audit)] => {
            BTreeSet::from_iter(audit.faults.iter().map(|it| it.cause.clone()))
        }
        other => panic!("{other:?}"),
    };
    assert!(causes(first).is_empty() && !ring.causes().is_empty());
    later.into_iter().for_each(|id| assert_eq!(causes(id), ring.causes()));
}

#[test]
fn a_short_dry_run_passes_long_ones_of_which_few_hold_snapshots() {
    let (mut world, mut ring) = lone_replica(3);
    let long = [(); 8].map(|()| world.leader.ask(dry_run(&mut ring, 2000)));
    world.ticks(10);
    assert_eq!(jobs(&world), 3);
    let short = world.leader.ask(dry_run(&mut ring, 100));
    world.set_pools(20);
    responses(&mut world, short);
    assert!(long.iter().all(|&id| !world.leader.has_responses(id)));
    long.into_iter().for_each(|id| _ = responses(&mut world, id));
}

#[test]
fn short_dry_runs_pass_a_long_one_but_not_for_ever() {
    let (mut world, mut ring) = lone_replica(3);
    world.set_pools(20);
    let long = world.leader.ask(dry_run(&mut ring, 2000));
    // More come than the pool can take.
    let mut short = Vec::new();
    while !world.leader.has_responses(long) {
        short.extend([8, 100].map(|steps| world.leader.ask(dry_run(&mut ring, steps))));
        assert!(short.len() < 6_000, "it starves");
        world.tick();
    }
    let passed = short.iter().filter(|&&id| world.leader.has_responses(id)).count();
    assert!((1..short.len()).contains(&passed), "{passed}");
}

#[test]
fn a_dry_run_whose_client_has_gone_is_cancelled() {
    let (mut world, mut ring) = lone_replica(4);
    let abandoned = world.leader.ask(dry_run(&mut ring, 100));
    world.run_until("it is in the pool", |it| jobs(it) == 1);
    world.leader.forget_question(abandoned);
    world.run_until("it is cancelled", |it| jobs(it) == 0);
}

#[test]
fn a_long_dry_run_says_what_its_changes_then_get() {
    let (mut world, mut ring) = start(5, &THREE, Some(3));
    let changes = Vec::from_iter((0..700).map(|_| ring.change()));
    world.submit_lines(GateMode::DryRun, false, changes.clone());
    world.run_until("it is answered", World::is_answered);
    let foreseen = std::mem::take(&mut world.sent);
    changes.into_iter().for_each(|change| world.submit(change));
    ring.check(&mut world);
    for (ticket, (change, answers)) in foreseen.iter().enumerate() {
        assert_eq!(
            unrecorded(answers).unwrap().kinds(),
            world.verdict(ticket).kinds(),
            "{change:?}"
        );
    }
}
