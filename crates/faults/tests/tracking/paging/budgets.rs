//! With more classes than a sweep can walk, no outage is silent, and what was expected comes to be.

use hopcheck_model::Kind;
use serde_json::json;

use super::cases::Scene;
use super::fabric::{Fabric, LEAVES, RACKS, expect, via};
use super::many::{ALL, overlap, subnets, with_subnets};
use super::overlaps::{filter, unfilter};
use super::world::{port, route, unroute};

/// Enough for a few dozen classes.
const VISITS: Option<usize> = Some(1000);

/// leaf3 has many subnets.
fn fabric(subnets: &[String]) -> Scene {
    let fabric =
        subnets.iter().fold(Fabric::new(), |own, it| own.with(LEAVES[2], via(it, &["h1"])));
    let mut scene = fabric.scene();
    scene.leader.visits = VISITS;
    scene
}

fn uplinks(up: bool) -> Vec<serde_json::Value> {
    [port("up1", up), port("up2", up)].concat()
}

fn summaries(scene: &mut Scene) -> Vec<String> {
    scene.settle();
    scene.leader.paged("summary").into_iter().map(str::to_owned).collect()
}

#[test]
fn every_route_that_goes_during_an_expected_shut_pages_once_one_link_is_back() {
    let all = subnets(300);
    for missing in [0, 150, 299] {
        let mut scene = fabric(&all);
        let shut = [uplinks(false), port("h2", false)].concat();
        scene.world.submit_with("leaf1", shut, Some(expect(Kind::BlackHole, "0.0.0.0/0")));
        scene.world.submit("leaf1", all.iter().map(|it| unroute(it)).collect());
        assert_eq!(scene.settle(), 0);
        scene.leader.fail_over();
        scene.world.submit("leaf1", port("up1", true));
        let back = all.iter().filter(|it| **it != all[missing]);
        scene.world.submit("leaf1", back.map(|it| via(it, &["up1"])).collect());
        assert_eq!(summaries(&mut scene), ["leaf1 has no route"]);
        assert_eq!(scene.leader.paged("destinations"), [&*all[missing]].into());
    }
}

#[test]
fn a_drained_leaf_is_silent_beside_a_dead_rack_whichever_came_first() {
    for order in [["leaf1", "leaf2"], ["leaf2", "leaf1"]] {
        let mut scene = fabric(&subnets(300));
        for leaf in order {
            let meant = (leaf == "leaf1").then(|| expect(Kind::BlackHole, "0.0.0.0/0"));
            scene.world.submit_with(leaf, uplinks(false), meant);
            scene.settle();
        }
        let faults = scene.leader.open_faults(&scene.world.ledger(), &[]);
        let pages = |cause: &str| faults.iter().any(|it| it.pages && it.fault.cause == cause);
        assert!(pages("leaf2 has no live port") && !pages("leaf1 has no live port"), "{faults:#?}");
        scene.world.submit("leaf2", uplinks(true));
        assert_eq!(summaries(&mut scene), [""; 0], "{order:?}");
    }
}

#[test]
fn a_prefix_that_comes_into_use_does_not_page_for_a_drained_leaf() {
    let (new, mut scene) = ("10.200.0.0/24", fabric(&subnets(300)));
    scene.world.submit("leaf1", vec![via("0.0.0.0/0", &["up1"])]);
    scene.world.submit_with("leaf1", uplinks(false), Some(expect(Kind::BlackHole, "0.0.0.0/0")));
    assert_eq!(scene.settle(), 0);
    for (switch, way) in [("leaf3", "h1"), ("spine1", "d3"), ("leaf2", "up1")] {
        scene.world.submit(switch, vec![via(new, &[way])]);
    }
    assert_eq!(scene.settle(), 0);
    scene.world.submit("spine1", vec![route(RACKS[1], "discard".into())]);
    assert_eq!(scene.settle(), 1);
}

#[test]
fn later_sweeps_finish_telling_expected_headers_from_older_ones() {
    let mut scene = with_subnets(&subnets(200));
    let web = |way| filter("web", json!({"dst": ALL, "dport": 80}), json!({"ports": [way]}));
    scene.world.submit("tor1", vec![web("up1")]);
    assert_eq!(scene.settle(), 1);
    scene.leader.visits = VISITS;
    scene.world.submit_expecting(
        "tor1",
        vec![route(ALL, json!({"ports": ["up1"]}))],
        json!({"dst": ALL}),
    );
    scene.round();
    scene.leader.fail_over();
    for _ in 0..20 {
        scene.round();
        assert_ne!(scene.leader.paged.len(), 0, "port 80 was lost before");
    }
    assert!(scene.leader.is_unchecked, "one sweep wasn't enough");
    scene.world.submit("tor1", vec![web("up2")]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn and_reviewing_an_overlap() {
    let mut scene = with_subnets(&subnets(2600));
    scene.leader.visits = VISITS;
    let mut scene = overlap(scene, true);
    scene.world.submit("tor1", vec![unfilter("all")]);
    assert_ne!(scene.settle(), 0, "a few prefixes still have the mistake");
    scene.world.submit("tor1", vec![unfilter("few")]);
    assert_eq!(scene.settle(), 0);
}
