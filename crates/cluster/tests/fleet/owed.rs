//! The stored mark passes slow steps, and whoever leads settles them.

use hopcheck_cluster::Room;
use hopcheck_cluster::message::Answer;
use hopcheck_model::{Op, Outcome, Position};
use rand::Rng;

use crate::trail::start;
use crate::upset;
use crate::world::World;

fn run_until_passed(world: &mut World) {
    let has_passed = |it: &World| {
        let head = it.ledger.head();
        head.stored.0 > 0 && head.stored == head.position && it.waiting.is_empty()
    };
    world.ticks(10);
    world.run_until("the mark has passed them", has_passed);
}

#[test]
fn a_step_is_owed_after_a_second_and_outlasts_its_leader_and_all_its_replicas() {
    let (mut world, mut ring) = start(1, 2, Some(2), Room::default());
    world.set_pools(0);
    (0..200).for_each(|_| world.submit(ring.change()));
    world.ticks(95);
    assert_eq!(world.ledger.owed(), []);
    run_until_passed(&mut world);
    let (owed, status) = (world.ledger.owed(), world.leader.status());
    let told = status.owed.unwrap();
    assert_eq!((told.steps, told.first, told.done_in_us), (owed.len() as u64, owed[0], None));
    assert!(status.lag == told.steps && told.age_us >= 1_000_000, "{status:#?}");
    assert!(world.sent.iter().filter(|it| it.1.is_empty()).count() == owed.len());
    assert!(!world.leader.has_stored_verdict(owed[0]));

    ["a", "b"].into_iter().for_each(|it| world.kill_verifier(it));
    world.replace_leader();
    world.ticks(1);
    assert!(world.leader.status().owed.is_some_and(|it| it.age_us >= told.age_us));
    world.start_verifier("c", "c");
    ring.check(&mut world);
    assert_eq!(world.leader.status().owed, None);
    let first = world.ledger.first_verdicts(Position(0)).map(Result::unwrap);
    assert_eq!(Vec::from_iter(first.filter(|it| it.1.is_owed()).map(|it| it.0.position)), owed);
    let notices = world.ledger.notices(Position(0), 0, usize::MAX).unwrap();
    let mut settled = Vec::from_iter(notices.into_iter().flat_map(|it| it.notice.settled));
    settled.sort();
    assert_eq!(settled, owed);
}

#[test]
fn a_repeat_of_an_owed_change_waits_for_its_verdict_even_at_the_gate() {
    let (mut world, mut ring) = start(2, 2, Some(1), Room::default());
    world.set_pools(0);
    (0..20).for_each(|_| world.submit(ring.change()));
    run_until_passed(&mut world);
    world.replace_leader();
    let mut change = world.sent.iter().find(|it| it.1.is_empty()).unwrap().0.clone();
    world.submit(change.clone());
    world.submit_if_safe(change.clone());
    world.ticks(300);
    assert!(world.sent[20..].iter().all(|it| it.1.is_empty()));

    change.ops.push(Op::Clear);
    world.submit(change);
    world.run_until("other operations are refused", |it| !it.sent[22].1.is_empty());
    let answers = world.sent.pop().unwrap().1;
    assert!(
        matches!(&answers[..], [Answer::Judged(it)] if it.result == Outcome::Refused),
        "{answers:?}"
    );
    world.set_pools(usize::MAX);
    ring.check(&mut world);
}

#[test]
fn what_is_owed_gets_the_whole_engines_verdicts_whatever_is_upset() {
    for seed in 0..12 {
        let (mut world, mut ring) = start(seed, 3, None, Room::default());
        let mut most_owed = 0;
        for round in 0..24 {
            (0..20).for_each(|_| world.submit(ring.change()));
            world.set_pools(if round % 8 < 6 { 0 } else { 2 });
            let ticks = world.rng.random_range(1..120);
            world.ticks(ticks);
            most_owed = most_owed.max(world.ledger.owed().len());
            upset(&mut world);
        }
        ["a", "b"].into_iter().for_each(|it| world.start_verifier(it, it));
        world.verifiers.values_mut().for_each(|it| it.paused = false);
        world.set_pools(usize::MAX);
        ring.check(&mut world);
        assert!(most_owed > 0, "seed {seed}");
    }
}
