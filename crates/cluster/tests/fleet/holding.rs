//! Holding refuses nothing for room, and a refusal holds for every copy.

use hopcheck_cluster::message::{Answer, ToLeader};
use hopcheck_model::{Change, Op, Outcome, Position, Seq, SwitchId};

use crate::world::{GATEWAY, HELD_CHANGES, World};
use crate::{THREE, start};

fn change(switch: u32, seq: u64) -> Change {
    Change::new(SwitchId(switch), Seq(seq), Vec::new())
}

/// Holds one change too many, which all wait for switch 0's first.
fn crowd(world: &mut World) {
    (2..=HELD_CHANGES as u64 + 2).for_each(|seq| world.submit(change(0, seq)));
    world.run_until("gateways are told", |it| it.is_crowded);
}

fn assert_all_recorded(world: &mut World) {
    world.run_until("all are answered", World::is_answered);
    assert!(world.sent.iter().all(|(_, answers)| matches!(answers[..], [Answer::Safe(_)])));
}

#[test]
fn past_the_limit_gateways_are_told_and_every_change_is_still_recorded_a_few_at_a_time() {
    let (mut world, _) = start(40, &THREE, Some(2));
    crowd(&mut world);
    [change(1, 2), change(1, 1), change(0, 1)].into_iter().for_each(|it| world.submit(it));
    world.tick();
    assert!((3..10_000).contains(&world.leader.last_placed().0) && !world.leader.wants_changes());
    assert_all_recorded(&mut world);
    assert!(!world.is_crowded);
}

#[test]
fn copies_crowd_nobody_and_are_all_answered() {
    let (mut world, _) = start(41, &THREE, Some(2));
    (0..20).for_each(|_| (2..3002).for_each(|seq| world.submit(change(0, seq))));
    world.run_until("all are held", |it| it.holds.len() == 60_000);
    assert_eq!((world.is_crowded, world.leader.status().held_count), (false, 3000));
    world.submit(change(0, 1));
    assert_all_recorded(&mut world);
}

#[test]
fn changes_whose_senders_have_gone_make_room_and_the_rest_are_recorded() {
    let (mut world, _) = start(42, &THREE, Some(2));
    crowd(&mut world);
    let lines = (0..).zip(&world.sent).map(|(ticket, (it, _))| (ticket, it.switch, it.seq));
    world.leader.handle_gateway(GATEWAY, ToLeader::Abandon(lines.collect()));
    world.tick();
    let kept = world.leader.status().held_count;
    assert_eq!((world.is_crowded, kept), (false, HELD_CHANGES as u64 * 7 / 8));
    world.submit(change(0, 1));
    world.run_until("they are recorded", |it| it.leader.committed() == Position(kept + 1));
    // The switch has installed what was dropped.
    assert_eq!(world.leader.status().blind_spots.len(), 1);
}

#[test]
fn a_late_copy_of_a_refused_change_is_refused_by_a_leader_that_would_have_taken_it() {
    let after = |it: Change, switch| Change {
        after: [(SwitchId(switch), Seq(1))].into_iter().collect(),
        ..it
    };
    let clash = Change { ops: vec![Op::DeleteGroup { id: "g".into() }], ..change(0, 1) };
    for refused in [after(change(1, 1), 0), clash] {
        let (mut world, _) = start(43, &THREE, Some(2));
        world.submit(after(change(0, 1), 1));
        world.submit(refused.clone());
        world.run_until("it is refused", |it| it.sent[1].1.len() == 1);
        world.replace_leader();
        // The change that stood in its way is lost with the leader.
        world.waiting = [1].into();
        world.run_until("the copy is answered", |it| it.sent[1].1.len() == 2);
        let [Answer::Judged(first), Answer::Judged(copy)] = &world.sent[1].1[..] else { panic!() };
        assert_eq!((copy.result, &copy.reason), (Outcome::Refused, &first.reason));
        let unblocking = (refused.switch != SwitchId(0)).then(|| change(0, 1));
        [refused].into_iter().chain(unblocking).for_each(|it| world.submit(it));
        world.run_until("it is sent again", |it| matches!(it.sent[2].1[..], [Answer::Safe(_)]));
    }
}
