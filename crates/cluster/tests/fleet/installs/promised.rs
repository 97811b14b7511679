//! Senders that say that they will confirm, and then stop or undo.

use super::*;

const A: &str = "10.0.8.1";

fn promised(ops: &[&str]) -> World {
    let mut world = ring_world();
    let ticket = world.promise("s0", "", ops);
    world.fate(ticket).unwrap();
    world
}

/// What a new change of s1 is told, once the others' time is over.
fn told_later(world: &mut World) -> InstallAnswer {
    world.ticks(31 * SECOND);
    world.pass("s1", A);
    let behind = world.wait("s1", 1);
    world.told(behind)
}

#[test]
fn a_change_whose_sender_stops_before_its_wait_never_counts_as_installed() {
    for pause in [None, Some(0), Some(SECOND), Some(31 * SECOND)] {
        let mut world = promised(&[&out_of(A, "host")]);
        if let Some(pause) = pause {
            world.ticks(pause);
            world.replace_leader_after(0);
        }
        assert_eq!(told_later(&mut world), gate_again("s0 seq 1, which wasn't confirmed in time"));
        assert_eq!(world.leader.status().overdue, [("s0".into(), Seq(1))]);
        // It was never clear, so its sender's word counts however late.
        ["s1", "s0"].into_iter().for_each(|it| world.take_back(it, 1));
        world.pass("s1", A);
        world.must_be_clear("s1", 3);
    }
}

#[test]
fn nor_does_its_inverse() {
    for (is_confirmed, fails_over) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = promised(&[&out_of(A, "host")]);
        world.must_be_clear("s0", 1);
        is_confirmed.then(|| world.confirm("s0", 1));
        world.roll_back("s0", 1);
        fails_over.then(|| world.replace_leader_after(0));
        assert_eq!(told_later(&mut world), gate_again("s0 seq 2, which wasn't confirmed in time"));
        // Whoever finds it overdue can still wait for it.
        world.must_be_clear("s0", 2);
        assert_eq!(world.leader.status().overdue_count, 0);
        world.ticks(31 * SECOND);
        assert!(world.leader.status().overdue.contains(&("s0".into(), Seq(2))));
    }
}

#[test]
fn an_overdue_inverse_is_not_clear_under_any_leader_if_a_change_that_it_counted_on_has_failed() {
    let mut world = promised(&[&out_of(A, "host")]);
    world.confirm("s0", 1);
    world.pass("s1", A);
    world.must_be_clear("s1", 1);
    world.roll_back("s0", 1);
    world.take_back("s1", 1);
    world.ticks(32 * SECOND);
    world.replace_leader_after(0);
    let inverse = world.wait("s0", 2);
    assert_eq!(world.told(inverse), gate_again("s1 seq 1, which has been undone"));
}

#[test]
fn an_undo_can_say_so_of_any_inverse() {
    for will_confirm in [false, true] {
        let mut world = ring_world();
        world.report("s0", 1, &[&out_of(A, "host")]);
        let undo = Undo { switch: "s0".into(), seq: Seq(1), attempt: 1 << 50, sender: None };
        let undo = world.leader.undo(undo, UndoTerms { will_confirm, ..terms(false) }).unwrap();
        crate::undo::finish(&mut world, undo).unwrap();
        assert_eq!(told_later(&mut world) == InstallAnswer::Clear, !will_confirm);
    }
}

/// s0's first change is installed, and its second is pending.
fn begin_undo_behind(second: &str, is_clear: bool) -> (World, PendingEdit) {
    let mut world = promised(&[&out_of(A, "host")]);
    world.confirm("s0", 1);
    let ticket = world.promise("s0", super::random::EXPECT, &[second]);
    world.fate(ticket).unwrap();
    is_clear.then(|| world.must_be_clear("s0", 2));
    let undo = world.undo_saying(Sender::SaysNothing, ("s0", Seq(1)), 1 << 51);
    world.ticks(SECOND);
    (world, undo)
}

fn ops_at(world: &World, position: u64) -> usize {
    world.ledger.steps(Position(position - 1)).next().unwrap().unwrap().step.ops().count()
}

#[test]
fn an_installed_change_is_undone_once_a_later_one_of_its_rule_has_made_way() {
    let (mut world, undo) = begin_undo_behind(&out_of(A, "right"), false);
    assert!(undo.outcome().is_none());
    let later = world.wait("s0", 2);
    assert_eq!(world.told(later), gate_again("s0 seq 1, which is being undone"));
    world.take_back("s0", 2);
    assert_eq!((crate::undo::finish(&mut world, undo), ops_at(&world, 4)), (Some(4), 1));
    world.must_be_clear("s0", 4);
}

#[test]
fn or_has_been_installed() {
    let (mut world, undo) = begin_undo_behind(&out_of(A, "right"), true);
    assert!(undo.outcome().is_none());
    world.must_be_clear("s0", 2);
    world.confirm("s0", 2);
    assert_eq!((crate::undo::finish(&mut world, undo), ops_at(&world, 3)), (Some(3), 0));
}

#[test]
fn otherwise_the_undo_is_refused_and_names_that() {
    let (mut world, undo) = begin_undo_behind(&out_of(A, "right"), true);
    world.ticks(10 * SECOND);
    let Some(EditOutcome::NotRecorded(verdict)) = undo.outcome() else { panic!("it is recorded") };
    assert!(verdict.reason.unwrap().starts_with("s0 seq 2 writes the same rule"));
}

#[test]
fn it_waits_for_no_change_of_another_rule_nor_if_nothing_was_installed() {
    let (_, undo) = begin_undo_behind(&out_of("10.0.8.2", "host"), true);
    assert!(matches!(undo.outcome(), Some(EditOutcome::Placed(_))));

    let mut world = promised(&[&out_of(A, "host")]);
    let second = world.promise("s0", super::random::EXPECT, &[&out_of(A, "right")]);
    world.fate(second).unwrap();
    world.must_be_clear("s0", 1);
    let undo = world.undo("s0", Seq(1), 1 << 51);
    world.ticks(SECOND);
    assert!(matches!(undo.outcome(), Some(EditOutcome::Placed(_))));
}

#[test]
fn no_gated_change_takes_the_place_of_an_installed_ones_inverse() {
    let mut world = promised(&[&out_of(A, "host")]);
    world.confirm("s0", 1);
    world.roll_back("s0", 1);
    world.pass("s0", A);
    let behind = world.wait("s0", 3);
    assert!(world.still_waits(behind));
    world.confirm("s0", 2);
    assert_eq!(world.told(behind), InstallAnswer::Clear);
}
