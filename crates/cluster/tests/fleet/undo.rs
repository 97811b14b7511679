//! An undo is worked out on one cut, and placed on a later one.

use hopcheck_cluster::message::Undo;
use hopcheck_cluster::{EditOutcome, PendingEdit};
use hopcheck_model::{Op, Position, Seq, SwitchId, VrfId};

use crate::gate_queue::ring_world;
use crate::installs::terms;
use crate::lines::out_of;
use crate::world::World;

pub fn begin(world: &mut World, attempt: u64) -> PendingEdit {
    world
        .leader
        .undo(Undo { switch: "s1".into(), seq: Seq(1), attempt, sender: None }, terms(false))
        .unwrap()
}

pub fn finish(world: &mut World, id: PendingEdit) -> Option<u64> {
    let outcome = (0..10_000).find_map(|_| {
        world.tick();
        id.outcome()
    });
    let EditOutcome::Placed(position) = outcome.unwrap() else { return None };
    world.run_until("it is stored", |it| it.ledger.head().stored >= position);
    Some(position.0)
}

#[test]
fn a_rule_that_is_set_while_the_inverse_is_read_stays() {
    let mut world = ring_world();
    let host = |dst| out_of(dst, "host");
    world.report("s1", 1, &[&host("10.0.3.1"), &host("10.0.3.2")]);
    world.log_is_stalled = true;
    let id = begin(&mut world, 1);
    world.submit(world.change("s1", r#""seq": 2,"#, &[&out_of("10.0.3.1", "right")]));
    world.ticks(3);
    world.log_is_stalled = false;
    assert_eq!(finish(&mut world, id), Some(3));
    let undo = world.ledger.steps(Position(2)).next().unwrap().unwrap().step.changes[0].clone();
    let delete = Op::DeleteRoute { vrf: VrfId(0), dst: "10.0.3.2".parse().unwrap() };
    assert_eq!((undo.seq, undo.ops), (Seq(3), vec![delete]));
}

#[test]
fn copies_of_an_undo_get_its_first_outcome_even_from_another_leader() {
    let mut world = ring_world();
    let early = begin(&mut world, 1);
    assert_eq!(finish(&mut world, early), None);
    world.report("s1", 1, &[&out_of("10.0.3.1", "host")]);
    let together = [begin(&mut world, 2), begin(&mut world, 2)];
    assert_eq!(together.map(|id| finish(&mut world, id)), [Some(2); 2]);
    world.replace_leader();
    let late = [begin(&mut world, 1), begin(&mut world, 2)];
    assert_eq!(late.map(|id| finish(&mut world, id)), [None, Some(2)]);
    assert_eq!(world.leader.last_placed().0, 2);
}

#[test]
fn two_undos_that_are_read_side_by_side_take_both_changes_back() {
    let mut world = ring_world();
    world.report("s1", 1, &[&out_of("10.0.3.1", "host")]);
    world.report("s1", 2, &[&out_of("10.0.3.1", "right")]);
    let second = Undo { switch: "s1".into(), seq: Seq(2), attempt: 2, sender: None };
    let ids = [begin(&mut world, 1), world.leader.undo(second, terms(false)).unwrap()];
    assert_eq!(ids.map(|id| finish(&mut world, id)), [Some(3), Some(4)]);
    assert_eq!(
        world.ledger.switch_tables(SwitchId(1), Position(4)).unwrap(),
        world.ledger.switch_tables(SwitchId(1), Position(0)).unwrap()
    );
}

#[test]
fn its_verdict_can_be_had_while_an_earlier_step_of_another_shard_has_none() {
    let mut world = ring_world();
    world.report("s1", 1, &[&out_of("10.0.63.1", "host")]);
    world.stuck = Some(hopcheck_cluster::ShardId(world.leader.status().shards[0].id));
    world.submit(world.change("s2", r#""seq": 1,"#, &[&out_of("10.0.0.1", "host")]));
    let undo = begin(&mut world, 1);
    world.run_until("it is judged", |it| it.leader.has_stored_verdict(Position(3)));
    assert!(matches!(undo.outcome(), Some(EditOutcome::Placed(Position(3)))));
    let stored = [1, 2, 3].map(|it| world.ledger.verdict(Position(it)).unwrap());
    assert_eq!(stored, [Some(Default::default()), None, Some(Default::default())]);
}
