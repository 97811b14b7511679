//! Routes that are unmodelled for a while. An import has such a route deliver, under a rule that says so.

use hopcheck_ledger::Settings;
use hopcheck_model::{Expect, Kind, Match};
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
