//! After a restore, a switch is blind until its resync, whatever else is done first.

use hopcheck_cluster::message::{BlindCause, TrustOrder, TrustTerm};
use hopcheck_model::Op;

use crate::early_intents::declare;
use crate::world::World;
use crate::{THREE, start};

fn is_blind(world: &World, switch: &str) -> bool {
    world.leader.status().blind_spots.iter().any(|it| &*it.switch == switch)
}

fn vouch(world: &mut World, attempt: u64) {
    let (switches, term, reason) = (vec!["s1".into()], TrustTerm::Seconds(3600), "a test".into());
    world.leader.set_trust(TrustOrder { attempt, switches, term, reason, sender: None }).unwrap();
    world.ticks(100);
}

#[test]
fn a_vouch_counts_only_if_it_is_given_afterwards() {
    let (mut world, _) = start(1, &THREE, Some(2));
    vouch(&mut world, 1);
    world.restore();
    assert!(is_blind(&world, "s1"));
    vouch(&mut world, 2);
    world.replace_leader();
    assert!(!is_blind(&world, "s1"));
}

#[test]
fn a_switch_that_was_out_of_the_network_comes_back_blind() {
    let (mut world, _) = start(1, &THREE, Some(2));
    let edit = |op| format!(r#"{{"edits": [{{"op": "{op}_switch", "switch": "s1"}}]}}"#);
    assert_eq!(world.edit(None, &[&edit("remove")]), None);
    world.restore();
    assert_eq!(world.edit(None, &[&edit("add")]), None);
    assert!(is_blind(&world, "s1"));
}

#[test]
fn a_switch_that_the_lost_history_may_have_had_is_added_blind() {
    let (mut world, _) = start(1, &THREE, Some(2));
    let add = |name| {
        format!(r#"{{"edits": [{{"op": "add_switch", "switch": "{name}", "transit": true}}]}}"#)
    };
    world.restore();
    let time_us = world.leader.now_us();
    let resync = |name| {
        let line = format!(r#""switch": "{name}", "seq": 1, "time_us": {time_us}"#);
        format!(r#"{{{line}, "resync": true, "ops": [{{"op": "clear"}}]}}"#)
    };
    world.ticks(300);
    world.replace_leader();
    assert_eq!(world.edit(None, &[&add("lost")]), None);
    assert!(is_blind(&world, "lost"));
    world.replace_leader();
    assert!(is_blind(&world, "lost"));
    assert_eq!(world.edit(None, &[&resync("lost"), &add("whole"), &resync("whole")]), None);
    assert!(!is_blind(&world, "lost") && !is_blind(&world, "whole"));
}

#[test]
fn a_switch_that_the_lost_history_had_is_added_blind_however_late() {
    let (mut world, _) = start(1, &THREE, Some(2));
    world.restore();
    world.ticks(100);
    world.stop_for(std::time::Duration::from_secs(8 * 86_400));
    let add = r#"{"edits": [{"op": "add_switch", "switch": "lost", "transit": true}]}"#;
    assert_eq!(world.edit(None, &[add]), None);
    assert!(is_blind(&world, "lost"), "the switch is trusted");
}

#[test]
fn with_no_restore_a_new_switch_is_known() {
    let (mut world, _) = start(1, &THREE, Some(2));
    world.replace_leader();
    let add = r#"{"edits": [{"op": "add_switch", "switch": "new", "transit": true}]}"#;
    assert_eq!(world.edit(None, &[add]), None);
    assert!(!is_blind(&world, "new"));
}

#[test]
fn intents_on_an_empty_base_are_no_new_base() {
    let (mut world, _) = start(1, &THREE, Some(2));
    world.load_as(8, &[]);
    world.restore();
    declare(&mut world, "web", 1);
    assert!(is_blind(&world, "s1"));
}

/// Its sender may have hung before its first try, and an agent's may have a pending value that is lost.
#[test]
fn only_a_resync_that_is_dated_after_the_restore_ends_the_blind_spot() {
    for (is_timed, is_an_agents) in [(false, false), (true, false), (true, true)] {
        let (mut world, _) = start(1, &THREE, Some(2));
        let read = |seq, world: &World, is_timed: bool| {
            let mut resync = crate::gate_blind::resync(seq);
            resync.time_us = is_timed.then_some(world.leader.now_us() as i64);
            resync.ops.extend(is_an_agents.then(|| Op::SetInterfaces(Default::default())));
            resync
        };
        let old = read(1, &world, is_timed);
        world.ticks(300);
        world.restore();
        for (resync, stays_blind) in [(old, true), (read(2, &world, true), false)] {
            world.submit(resync);
            world.verdict(world.sent.len() - 1);
            let spots = world.leader.status().blind_spots;
            let is_blind =
                spots.iter().any(|it| &*it.switch == "s1" && it.cause == BlindCause::Restored);
            assert_eq!(is_blind, stays_blind, "timed: {is_timed}, an agent's: {is_an_agents}");
        }
    }
}

#[test]
fn the_present_time_counts_though_the_nodes_clocks_have_been_set_back_since() {
    let (mut world, _) = start(1, &THREE, Some(2));
    world.stop_for(std::time::Duration::from_secs(7200));
    world.restore();
    world.ticks(100);
    world.replace_leader_by_a_slow_one(std::time::Duration::from_secs(3600));
    let time_us = Some(world.leader.now_us() as i64);
    world.submit(hopcheck_model::Change { time_us, ..crate::gate_blind::resync(1) });
    world.verdict(world.sent.len() - 1);
    let spots = world.leader.status().blind_spots;
    assert!(!spots.iter().any(|it| &*it.switch == "s1" && it.cause == BlindCause::Restored));
}
