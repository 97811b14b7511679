//! A step is read against the network after its edits, and a removal erases nothing.

use hopcheck_cluster::message::{Gate, GateMode, ToLeader};
use hopcheck_model::{Outcome, Reason};

use crate::gate_queue::{ring_world, run_with_stall};
use crate::lines::{DECLARE, line, out_of, via};
use crate::world::{GATEWAY, World};

const ADD: &str = r#"{"edits": [{"op": "add_switch", "switch": "new", "edge_ports": ["host"]},
    {"op": "add_link", "link": ["s1", "spur", "new", "up"]}]}"#;
const REMOVE: &str = r#"{"edits": [{"op": "remove_switch", "switch": "new"}]}"#;
const MODES: [Option<GateMode>; 2] = [Some(GateMode::DryRun), Some(GateMode::IfSafe)];

/// With a switch off the ring, which delivers everything.
fn spur_world() -> World {
    let mut world = ring_world();
    world.edit(None, &[ADD, &line("new", r#""seq": 1,"#, &[&out_of("10.0.0.0/8", "host")])]);
    world
}

fn assert_is_blind_when_added_again(world: &mut World) {
    assert_eq!(world.leader.status().blind_spots.len(), 0);
    let used = line("s1", r#""seq": 1,"#, &[&out_of("10.0.3.0/24", "spur")]);
    for mode in MODES {
        let verdict = world.edit(mode, &[ADD, &used]).expect("it isn't recorded");
        assert_eq!(verdict.unknown_reason(), Some(Reason::BlindSpot), "{mode:?}");
        assert!(verdict.detail.unwrap().contains("the tables of new"));
    }
    world.edit(None, &[ADD]);
    assert!(world.leader.status().blind_spots.iter().any(|it| it.switch.as_str() == "new"));
}

#[test]
fn an_edit_whose_change_for_a_new_switch_cannot_be_placed_is_refused() {
    let mut world = ring_world();
    let first = line("new", r#""seq": 1,"#, &[]);
    let files = [
        (vec![line("new", r#""seq": 2,"#, &[])], "waits for new seq 1"),
        (vec![line("s0", r#""seq": 1, "after": {"new": 1},"#, &[])], "waits for new seq 1"),
        (vec![first.clone(), first], "new seq 1 is used up or comes twice"),
    ];
    for mode in [None, Some(GateMode::IfSafe)] {
        for (changes, why) in &files {
            let lines = Vec::from_iter([ADD].into_iter().chain(changes.iter().map(|it| &**it)));
            let reason = world.edit(mode, &lines).unwrap().reason.unwrap();
            assert!(reason.contains(why), "{reason}");
        }
    }
    assert_eq!(world.leader.last_placed().0, 0);
}

#[test]
fn a_switch_with_a_missing_report_is_blind_to_the_edit_that_adds_it_again() {
    for is_removed_first in [false, true] {
        let mut world = spur_world();
        let report = world.change("new", r#""seq": 3,"#, &[]);
        is_removed_first.then(|| world.edit(None, &[REMOVE]));
        world.submit(report);
        world.run_until("it is held or refused", |it| it.is_answered() || !it.holds.is_empty());
        (!is_removed_first).then(|| world.edit(None, &[REMOVE]));
        assert_is_blind_when_added_again(&mut world);
    }
}

#[test]
fn a_silent_source_is_blind_when_it_is_added_again_and_delays_nobody_meanwhile() {
    for fails_over in [false, true] {
        let mut world = spur_world();
        run_with_stall(&mut world, 10, (9, 0));
        world.edit(None, &[REMOVE]);
        run_with_stall(&mut world, 2_000, (9, 0));
        if fails_over {
            world.replace_leader();
            run_with_stall(&mut world, 2_000, (9, 0));
        }
        let status = world.leader.status();
        assert_eq!((status.sources, status.stale.len()), (4, 0));
        for switch in ["s0", "s1", "s2", "s3"] {
            let switch = world.leader.network().switch_id(switch).unwrap();
            let sign_off = hopcheck_order::Progress::end_of_input(switch, Default::default());
            let sign_off = hopcheck_order::Progress { time_us: world.leader.now_us(), ..sign_off };
            world.leader.handle_gateway(GATEWAY, ToLeader::Progress(vec![sign_off]));
        }
        assert_is_blind_when_added_again(&mut world);
    }
}

#[test]
fn a_new_switch_with_no_agent_is_blind_to_the_edit_that_adds_it() {
    let mut world = ring_world();
    world.ticks(10);
    let first = format!(r#""seq": 1, "resync": true, "time_us": {},"#, world.leader.now_us());
    world.submit(world.change("s3", &first, &[r#"{"op": "clear"}"#, DECLARE]));
    run_with_stall(&mut world, 100, (9, 0));
    let routes = line("new", r#""seq": 1,"#, &[&out_of("10.0.0.0/8", "host")]);
    for mode in MODES {
        let verdict = world.edit(mode, &[ADD, &routes]).expect("it isn't recorded");
        assert!(verdict.detail.unwrap().contains("new aren't known, since it has never had"));
    }
}

#[test]
fn a_switch_that_is_added_again_has_its_management_port() {
    let mut world = spur_world();
    world.report("new", 2, &[DECLARE]);
    world.edit(None, &[REMOVE]);
    world.edit(None, &[ADD]);
    let ticket = world.gate("new", "", &[&out_of("10.0.3.0/24", "host")]);
    assert_eq!(world.fate(ticket), Err(Outcome::Refused));
}

#[test]
fn a_line_for_a_removed_switch_is_refused_alone_in_a_dry_run() {
    let mut world = spur_world();
    let changes = [
        world.change("s1", "", &[&out_of("10.0.3.0/25", "right")]),
        world.change("new", "", &[]),
        world.change("s1", "", &[&via("10.0.3.0/24", r#""discard""#)]),
    ];
    world.edit(None, &[REMOVE]);
    world.sent.extend(changes.iter().map(|it| (it.clone(), Vec::new())));
    let changes = (0..).map(|ticket| (ticket, ticket)).zip(changes).collect();
    let gate = Gate { mode: GateMode::DryRun, atomic: false, attempt: Default::default(), changes };
    world.leader.handle_gateway(GATEWAY, ToLeader::Gate(gate));
    let results = [0, 1, 2].map(|it| world.verdict(it).result);
    assert_eq!(results, [Outcome::Safe, Outcome::Refused, Outcome::Unsafe]);
}
