//! Routes that are unmodelled for a while. An import has such a route deliver, under a rule that says so.

use hopcheck_ledger::Settings;
use hopcheck_model::{Edit, Expect, Header, Key, Kind, Match, Prefix, Step, VrfId};
use serde_json::{Value, json};

use super::cases::Scene;
use super::world::{SWITCHES, route, unroute};

/// The racks use little of it.
const AGGREGATE: &str = "10.0.0.0/16";
const RACK: &str = "10.0.9.0/24";

fn unmodel(dst: &str) -> Vec<Value> {
    let length: u8 = dst.split_once('/').unwrap().1.parse().unwrap();
    let rule = json!({"op": "set_unmodelled", "id": dst, "match": {"dst": dst}, "why": "?",
        "stage": "route", "priority": length});
    vec![route(dst, "deliver".into()), rule]
}

/// Ends the rule, as the operation replaces or deletes its route.
fn model(op: Value) -> Vec<Value> {
    vec![json!({"op": "delete_unmodelled", "id": op["dst"]}), op]
}

/// The spines discard it, and the racks send it to them.
fn aggregate(switch: &str) -> Value {
    let is_a_rack = switch.starts_with("tor");
    route(AGGREGATE, if is_a_rack { json!({"ports": ["up1", "up2"]}) } else { "discard".into() })
}

fn with_the_aggregate() -> Scene {
    let mut scene = Scene::new(Settings::default());
    SWITCHES.iter().rev().for_each(|it| _ = scene.world.submit(it, vec![aggregate(it)]));
    assert_eq!(scene.settle(), 0);
    scene
}

#[test]
fn the_unused_part_of_an_aggregate_is_not_lost_when_its_routes_are_modelled_again() {
    let groups: [&[&str]; 5] =
        [&["tor1"], &["spine1"], &["tor1", "tor2"], &["spine1", "spine2"], &["spine1", "tor1"]];
    for (switches, is_swept) in groups.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = with_the_aggregate();
        let beginnings = switches.iter().map(|it| (it, unmodel(AGGREGATE)));
        for (switch, ops) in beginnings.chain(switches.iter().map(|it| (it, model(aggregate(it)))))
        {
            scene.world.submit(switch, ops);
            is_swept.then(|| scene.settle());
        }
        assert_eq!(scene.settle(), 0, "{switches:?}, {is_swept}");
    }
}

/// With the aggregate, and with [`RACK`] on tor2.
fn with_a_rack() -> Scene {
    let mut scene = with_the_aggregate();
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("spine2", "t2")] {
        scene.lead(switch, RACK, &[port]);
    }
    assert_eq!(scene.settle(), 0);
    scene
}

#[test]
fn a_prefix_that_was_delivered_before_it_was_unmodelled_is_lost_when_its_route_goes() {
    for (is_swept, is_expected) in [(false, false), (true, false), (true, true)] {
        let mut scene = with_a_rack();
        scene.world.submit("tor2", unmodel(RACK));
        if is_swept {
            assert_eq!(scene.settle(), 0);
            scene.leader.fail_over();
        }
        let all = Expect { kind: Kind::BlackHole, matching: Match::ANY, intent: None };
        let end = model(route(RACK, "discard".into()));
        scene.world.submit_with("tor2", end, is_expected.then_some(all));
        assert_eq!(scene.settle(), usize::from(!is_expected), "{is_swept}");
        scene.lead("tor2", RACK, &["h"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn one_that_fell_to_an_unmodelled_aggregate_is_lost_without_the_rest_of_that() {
    let mut scene = with_a_rack();
    scene.world.submit("tor2", unmodel(AGGREGATE));
    scene.world.submit("tor2", vec![unroute(RACK)]);
    scene.world.submit("tor2", model(route(AGGREGATE, "discard".into())));
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("destinations"), [RACK].into());
    scene.lead("tor2", RACK, &["h"]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_lost_prefix_that_an_unmodelled_aggregate_hid_for_a_while_pages_again() {
    let (mut scene, spines) = (with_a_rack(), &SWITCHES[2..]);
    SWITCHES[1..].iter().rev().for_each(|it| _ = scene.world.submit(it, vec![unroute(RACK)]));
    assert_ne!(scene.settle(), 0);
    spines.iter().for_each(|it| _ = scene.world.submit(it, unmodel(AGGREGATE)));
    scene.settle();
    spines.iter().for_each(|it| _ = scene.world.submit(it, model(aggregate(it))));
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("destinations"), [RACK].into());
}

fn header_to(dst: &str) -> Header {
    let dst: Prefix = dst.parse().unwrap();
    Header::to(VrfId(0), dst.family(), dst.bits())
}

fn black_hole(dst: &str) -> Option<Expect> {
    let matching = Match::route(VrfId(0), dst.parse().unwrap());
    Some(Expect { kind: Kind::BlackHole, matching, intent: None })
}

/// Each is a switch's change, with what that expects.
type Steps = Vec<(&'static str, Vec<Value>, Option<Expect>)>;

fn on(switch: &'static str, ops: Vec<Value>) -> Steps {
    vec![(switch, ops, None)]
}

fn on_spines(op: Value) -> Steps {
    SWITCHES[2..].iter().flat_map(|it| on(it, vec![op.clone()])).collect()
}

fn by_port(dst: &str, port: &str) -> Value {
    route(dst, json!({"ports": [port]}))
}

/// Plays them within one sweep, and with sweeps and a failover after each. The last time, one shard
/// has nothing but unused addresses of the aggregate.
fn after(start: fn() -> Scene, steps: &[Steps]) -> [Scene; 3] {
    [(false, None), (true, None), (true, Some("10.0.128.0"))].map(|(is_swept, cut)| {
        let mut scene = start();
        scene.leader.cuts.extend(cut.map(|it| Key::of(&header_to(it))));
        for (switch, ops, expect) in steps.concat() {
            scene.world.submit_with(switch, ops, expect);
            if is_swept {
                scene.settle();
                scene.leader.fail_over();
            }
        }
        scene.settle();
        scene
    })
}

#[track_caller]
fn assert_paged(scenes: &[Scene], destinations: &[&str]) {
    for scene in scenes {
        assert_eq!(Vec::from_iter(scene.leader.paged("destinations")), destinations);
    }
}

/// With the aggregate, and with [`RACK`] behind a route of tor2's that was never modelled.
/// tor2 discards the aggregate too, so no loop or dead end gives the rack's loss away.
fn with_a_tunnel() -> Scene {
    let mut scene = with_the_aggregate();
    scene.world.submit("tor2", [unmodel(RACK), vec![aggregate("spine1")]].concat());
    SWITCHES[2..].iter().for_each(|it| scene.lead(it, RACK, &["t2"]));
    assert_eq!(scene.settle(), 0);
    scene
}

#[test]
fn a_route_that_was_never_modelled_is_lost_however_it_ends() {
    let ends = [
        on("tor2", model(unroute(RACK))),
        on("tor2", model(route(RACK, "discard".into()))),
        [on("tor2", model(by_port(RACK, "up1"))), on("tor2", vec![unroute(RACK)])].concat(),
    ];
    for end in ends {
        let scenes = after(with_a_tunnel, &[end]);
        assert_paged(&scenes, &[RACK]);
        for mut scene in scenes {
            scene.world.submit("tor2", unmodel(RACK));
            assert_eq!(scene.settle(), 0);
            assert_eq!(scene.leader.pages.debts().owed_since(&header_to(RACK)), None);
        }
    }
}

#[test]
fn its_withdrawal_can_be_expected() {
    let end = vec![("tor2", model(unroute(RACK)), black_hole(RACK))];
    assert_paged(&after(with_a_tunnel, &[end]), &[]);
}

#[test]
fn a_route_that_became_unmodelled_with_the_same_action_is_lost() {
    for action in [json!("deliver"), json!({"ports": ["h"]})] {
        for end in [unroute(RACK), route(RACK, "discard".into())] {
            let steps = [
                on("tor2", model(route(RACK, action.clone()))),
                on("tor2", vec![route("10.0.9.1", "deliver".into())]),
                on("tor2", unmodel(RACK).split_off(1)),
                on("tor2", model(end)),
            ];
            assert_paged(&after(with_a_tunnel, &steps), &[RACK]);
        }
    }
}

#[test]
fn an_unmodelled_route_that_replaced_a_leak_is_lost() {
    let with_a_leak = || {
        let mut scene = with_a_tunnel();
        let edits = vec![Edit::AddVrf { id: VrfId(1), name: "red".into() }];
        scene.world.record(Step { edits, ..Step::default() });
        let mut there = by_port(RACK, "h");
        there["vrf"] = "red".into();
        let mut denied = route(RACK, "deny".into());
        denied["vrf"] = "red".into();
        scene.world.submit("tor1", vec![denied]);
        let leak = model(route(RACK, json!({"lookup": "red"})));
        scene.world.submit("tor2", [vec![there], leak].concat());
        assert_eq!(scene.settle(), 0);
        scene
    };
    let steps = [on("tor2", unmodel(RACK)), on("tor2", model(unroute(RACK)))];
    assert_paged(&after(with_a_leak, &steps), &[RACK]);
}

#[test]
fn so_is_one_that_came_and_went_over_a_floating_null_route() {
    let null = model(route(RACK, "discard".into()));
    let down = vec![("tor2", null.clone(), black_hole(RACK))];
    let steps = [down, on("tor2", unmodel(RACK)), on("tor2", null)];
    assert_paged(&after(with_a_tunnel, &steps), &[RACK]);
}

fn bare() -> Scene {
    Scene::new(Settings::default())
}

#[test]
fn an_aggregate_that_is_modelled_at_last_is_lost_only_to_a_null_route_and_hides_no_loss() {
    for switch in ["tor1", "spine1"] {
        let others = SWITCHES.into_iter().rev().filter(|it| *it != switch);
        let others = others.flat_map(|it| on(it, vec![aggregate(it)])).collect();
        let start = [on(switch, unmodel(AGGREGATE)), others].concat();
        let end = on(switch, model(aggregate(switch)));
        for scene in after(bare, &[start.clone(), end.clone()]) {
            assert_eq!(scene.leader.paged.is_empty(), switch == "tor1");
        }
        let loss = [by_port(RACK, "h"), unroute(RACK)].map(|it| on("tor2", vec![it])).concat();
        for scene in after(bare, &[start, loss, end]) {
            assert!(scene.leader.paged("destinations").iter().any(|it| it.contains(RACK)));
        }
    }
}

#[test]
fn the_unused_part_of_an_aggregate_never_pages_while_a_route_of_it_is_unmodelled() {
    for switch in ["tor1", "spine1"] {
        let steps = [on(switch, unmodel(AGGREGATE)), on("spine2", vec![by_port("10.0.0.3", "t1")])];
        assert_paged(&after(with_a_rack, &steps), &[]);
        let mut unswept = with_a_rack();
        unswept.leader.is_overtaxed = true;
        unswept.world.submit(switch, unmodel(AGGREGATE));
        assert_eq!(unswept.settle(), 0, "{switch}");
    }
}

#[test]
fn a_rack_in_it_that_a_spine_discards_pages_meanwhile() {
    let (lost, new) = ([on_spines(unroute(RACK)), on("tor2", vec![unroute(RACK)])], "10.0.8.0/24");
    for (harm, dst) in [
        (on("spine1", vec![unroute(RACK)]), RACK),
        (lost.concat(), RACK),
        (on("tor2", vec![by_port(new, "h")]), new),
        (on("tor2", unmodel(new)), new),
    ] {
        assert_paged(&after(with_a_rack, &[on("spine2", unmodel(AGGREGATE)), harm]), &[dst]);
    }
}

#[test]
fn so_does_a_prefix_that_it_sent_to_the_unmodelled_route() {
    let far = "10.0.8.0/24";
    let steps = [
        on_spines(by_port(far, "t1")),
        on("tor1", unmodel(AGGREGATE)),
        on("spine1", vec![unroute(far)]),
    ];
    assert_paged(&after(with_a_rack, &steps), &[far]);
}

#[test]
fn a_rack_that_is_retired_meanwhile_is_silent_after_a_sweep() {
    let retirement = vec![("tor2", vec![unroute(RACK)], black_hole(RACK))];
    let steps = [on("tor1", unmodel(AGGREGATE)), retirement, on_spines(unroute(RACK))];
    assert_paged(&after(with_a_rack, &steps), &[]);
}

#[test]
fn an_aggregate_is_in_use_once_others_send_it_to_the_unmodelled_route() {
    let start = [on("tor1", unmodel(AGGREGATE)), on_spines(by_port(AGGREGATE, "t1"))].concat();
    let null = aggregate("spine1");
    let withdrawal = [model(unroute(AGGREGATE)), vec![route("10.0.0.0/8", "discard".into())]];
    for harm in [on("spine1", vec![null]), on("tor1", withdrawal.concat())] {
        for scene in after(with_a_rack, &[start.clone(), harm.clone()]) {
            assert!(!scene.leader.paged.is_empty(), "{harm:?}");
        }
    }
}

#[test]
fn a_prefix_that_fell_to_an_unmodelled_aggregate_can_be_retired_where_it_has_moved() {
    let (fall, claim) = (on("tor2", vec![unroute(RACK)]), on("tor1", vec![by_port(RACK, "h")]));
    for moving in [[fall.clone(), claim.clone()], [claim, fall]] {
        for (expect, pages) in [(black_hole(RACK), false), (None, true)] {
            let steps = [
                on("tor2", unmodel(AGGREGATE)),
                moving.concat(),
                on_spines(by_port(RACK, "t1")),
                vec![("tor1", vec![unroute(RACK)], expect)],
                on_spines(unroute(RACK)),
                on("tor2", model(aggregate("tor2"))),
            ];
            for scene in after(with_a_rack, &steps) {
                assert_eq!(!scene.leader.paged.is_empty(), pages);
            }
        }
    }
}

#[test]
fn a_switch_that_retires_a_prefix_does_not_speak_for_an_unmodelled_route_of_just_that() {
    let steps = [
        on("tor1", vec![by_port(RACK, "h")]),
        on("tor2", unmodel(RACK)),
        vec![("tor1", vec![unroute(RACK)], black_hole(RACK))],
        on("tor2", model(route(RACK, "discard".into()))),
    ];
    assert_paged(&after(with_a_rack, &steps), &[RACK]);
}
