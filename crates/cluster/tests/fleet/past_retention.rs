//! Repeats and undos that reach back past the retained history.

use std::time::Duration;

use hopcheck_cluster::message::Undo;
use hopcheck_ledger::Settings;
use hopcheck_model::{Outcome, Position, Reason, Seq, Verdict};

use crate::gate_queue::ring_world_retaining;
use crate::installs::terms;
use crate::lines::out_of;
use crate::undo::{begin, finish};
use crate::world::World;

const HOUR: Duration = Duration::from_secs(3600);

/// Switch 1 sets a route as `seq` 1. Retention drops that only after `meanwhile`, and keeps the rest.
fn after_the_first_is_dropped(meanwhile: impl FnOnce(&mut World)) -> World {
    let retention = Settings { changes: 0, time: HOUR, segment_bytes: 1, ..Settings::default() };
    let (mut world, mut seqs) = (ring_world_retaining(retention), 1..);
    let mut go_on = |world: &mut World| {
        world.report("s2", seqs.next().unwrap(), &[]);
        while world.ledger.usage().backlog > 0 {
            std::thread::yield_now();
        }
    };
    let held = world.ledger.hold_history();
    world.report("s1", 1, &[&out_of("10.0.3.1", "host")]);
    (0..70).for_each(|_| go_on(&mut world));
    world.stop_for(2 * HOUR);
    meanwhile(&mut world);
    drop(held);
    go_on(&mut world);
    assert!(world.ledger.oldest() >= Position(1));
    world
}

/// The answer to a report with `seq` 1, and whether its switch is blind afterwards.
fn report_again(world: &mut World, port: &str) -> (Verdict, bool) {
    world.report("s1", 1, &[&out_of("10.0.3.1", port)]);
    (world.verdict(world.sent.len() - 1), !world.leader.status().blind_spots.is_empty())
}

#[test]
fn a_report_that_the_tables_agree_with_is_not_refused_unless_another_is_missing() {
    let mut world = after_the_first_is_dropped(|_| {});
    let (verdict, is_blind) = report_again(&mut world, "host");
    assert_eq!((verdict.unknown_reason(), is_blind), (Some(Reason::NotRetained), false));
    for port in ["right", "host"] {
        let (verdict, is_blind) = report_again(&mut world, port);
        assert_eq!((verdict.result, is_blind), (Outcome::Refused, true));
    }
}

/// No bounded store can tell it from the report of a switch that has begun its numbers afresh.
#[test]
fn a_repeat_that_has_since_been_replaced_is_taken_for_a_new_report() {
    let mut world =
        after_the_first_is_dropped(|it| it.report("s1", 2, &[&out_of("10.0.3.1", "right")]));
    let (verdict, is_blind) = report_again(&mut world, "host");
    assert_eq!((verdict.result, is_blind), (Outcome::Refused, true));
    world.report("s1", 3, &[&out_of("10.0.3.1", "host")]);
    assert!(world.leader.status().blind_spots.is_empty());
}

#[test]
fn an_undo_is_refused_if_it_replaced_an_undone_change_that_is_no_longer_retained() {
    let mut world = after_the_first_is_dropped(|world| {
        world.report("s1", 2, &[&out_of("10.0.3.1", "right")]);
        let first = begin(world, 1);
        assert!(finish(world, first).is_some());
        world.report("s1", 4, &[&out_of("10.0.3.2", "host")]);
    });
    let mut undo = |seq| {
        let undo = Undo { switch: "s1".into(), seq: Seq(seq), attempt: seq, sender: None };
        let id = world.leader.undo(undo, terms(false)).unwrap();
        finish(&mut world, id).is_some()
    };
    assert_eq!([undo(2), undo(4)], [false, true]);
}
