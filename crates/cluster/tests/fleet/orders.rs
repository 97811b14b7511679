//! An administrator's call has one outcome, wherever its copies meet the gate and failovers.

use std::sync::Arc;

use hopcheck_cluster::message::{EditFile, TrustOrder, TrustTerm};
use hopcheck_cluster::{EditOutcome, Order, PendingEdit, Taken};

use crate::gate_queue::{ring_world, route};
use crate::world::World;

fn obey(
    world: &mut World,
    (order, attempt): (Order, u64),
    obey: impl FnOnce(&mut hopcheck_cluster::Leader) -> Result<Taken, String>,
) -> Result<Taken, String> {
    let is_ready =
        (0..10_000).any(|_| world.leader.can_obey(order, attempt) || (world.tick(), false).1);
    assert!(is_ready);
    world.leader.obey_once(order, attempt, obey)
}

fn add_vrf(world: &mut World, attempt: u64) -> PendingEdit {
    let lines = vec![(1, r#"{"edits": [{"op": "add_vrf", "vrf": "blue"}]}"#.into())];
    world.leader.edit(EditFile { mode: None, attempt, lines, sender: None, intents: None })
}

#[test]
fn no_outcome_is_lost_when_thousands_of_edits_end_at_once() {
    let mut world = ring_world();
    let edits = Vec::from_iter((1..=3_000).map(|attempt| add_vrf(&mut world, attempt)));
    world.run_until("the last is answered", |_| edits[2_999].outcome().is_some());
    let is_placed = |it: &PendingEdit| matches!(it.outcome().unwrap(), EditOutcome::Placed(_));
    assert_eq!(edits.iter().filter(|it| is_placed(it)).count(), 1);
}

#[test]
fn a_copy_of_intents_is_not_rejected_while_the_gate_has_its_original() {
    let mut world = ring_world();
    world.submit_if_safe(route(1, 1, "10.0.8.0/24", "host"));
    world.tick();
    let positions = [Ok((Arc::from([]), None)), Err("there is no such switch now".into())]
        .map(|read| obey(&mut world, (Order::Intents, 77), |it| it.declare(77, read, None)))
        .map(|taken| match taken {
            Ok(Taken::AsStep(step)) => format!("{:?}", step.outcome()),
            _ => panic!("it is no step"),
        });
    assert_eq!(positions, ["Some(Placed(Position(2)))"; 2]);
}

#[test]
fn a_failover_keeps_an_order_with_its_attempt_or_neither() {
    let mut world = ring_world();
    let mut kept = [0, 0];
    for attempt in 1..=40 {
        world.ticks(50);
        let (switches, term) = (vec!["s1".into()], TrustTerm::Seconds(3600));
        let reason = format!("attempt {attempt}");
        let order = TrustOrder { attempt, switches, term, reason: reason.clone(), sender: None };
        let vouch = |it: &mut hopcheck_cluster::Leader| it.set_trust(order).map(|()| Taken::Done);
        assert!(obey(&mut world, (Order::Trust, attempt), vouch).is_ok());
        world.log_is_stalled = true;
        world.tick();
        world.replace_leader();
        world.log_is_stalled = false;
        let is_kept = world.leader.status().trusted.iter().any(|it| it.trust.reason == reason);
        let copy = obey(&mut world, (Order::Trust, attempt), |_| Err("its ground has gone".into()));
        assert_eq!(copy.is_ok(), is_kept, "{reason}");
        kept[usize::from(is_kept)] += 1;
    }
    assert!(!kept.contains(&0));
}
