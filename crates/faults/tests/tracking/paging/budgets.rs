//! However many classes and steps a sweep has, no outage is silent, and nothing else pages.

use hopcheck_model::Kind;
use serde_json::json;

use super::cases::Scene;
use super::fabric::{Fabric, LEAVES, RACKS, SPINES, expect, via};
use super::many::{ALL, overlap, subnets, with_subnets};
use super::overlaps::{filter, unfilter};
use super::world::{port, route, unroute};

/// leaf3 has many subnets.
fn fabric(subnets: &[String]) -> Scene {
    let fabric =
        subnets.iter().fold(Fabric::new(), |own, it| own.with(LEAVES[2], via(it, &["h1"])));
    fabric.scene()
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
fn one_sweep_tells_expected_headers_from_older_ones() {
    let mut scene = with_subnets(&subnets(200));
    let web = |way| filter("web", json!({"dst": ALL, "dport": 80}), json!({"ports": [way]}));
    scene.world.submit("tor1", vec![web("up1")]);
    assert_eq!(scene.settle(), 1);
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
    assert!(!scene.leader.is_unchecked);
    scene.world.submit("tor1", vec![web("up2")]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn one_reviews_a_whole_overlap() {
    let mut scene = overlap(with_subnets(&subnets(2600)), true);
    scene.world.submit("tor1", vec![unfilter("all")]);
    assert_ne!(scene.settle(), 0, "a few prefixes still have the mistake");
    scene.world.submit("tor1", vec![unfilter("few")]);
    assert_eq!(scene.settle(), 0);
}

fn is_critical(scene: &mut Scene) -> bool {
    scene.settle();
    scene.leader.paged("severity").contains("critical")
}

fn host(number: usize) -> String {
    format!("10.64.{}.{}/32", number / 256, number % 256)
}

/// leaf2 translates so many addresses to a host of leaf1.
fn translating(count: usize) -> Fabric {
    let nat = |it| route(&host(it), json!({"set": {"dst": "10.1.1.5"}}));
    let fabric = Fabric::new().with("leaf2", route(ALL, "deny".into()));
    (0..count).fold(fabric, |own, it| own.and("leaf2", nat(it)))
}

#[test]
fn a_port_that_never_worked_is_not_owed_after_hundreds_of_outages_in_one_sweep() {
    let dead = filter("dead", json!({"dst": ALL, "dport": 80}), "discard".into());
    let mut scene = translating(400).with_firewall().and("leaf2", dead).scene();
    assert!(!is_critical(&mut scene));
    for is_up in [false, true].repeat(150).into_iter().chain([false]) {
        scene.world.submit("leaf1", port("h1", is_up));
    }
    assert!(is_critical(&mut scene));
    scene.world.submit("leaf1", port("h1", true));
    assert!(!is_critical(&mut scene));
    assert!(!scene.leader.is_unchecked);
}

#[test]
fn the_last_of_very_many_translations_is_owed_behind_a_deny_that_names_no_destination() {
    const COUNT: usize = 20_000;
    let mut scene = translating(COUNT).with_firewall().scene();
    let mut deny = filter("deny", json!({"dport": 443}), "deny".into());
    deny["priority"] = 50.into();
    scene.world.submit("leaf1", vec![deny]);
    assert!(!is_critical(&mut scene));
    scene.world.submit("leaf2", vec![route(&host(COUNT - 1), "discard".into())]);
    assert!(is_critical(&mut scene));
}

/// leaf3 has all addresses, in very many classes.
fn wide() -> (Fabric, Vec<String>) {
    let all = Vec::from_iter((0..20_000).map(host).chain([ALL.into()]));
    let fabric = Fabric::new().with("leaf3", via(ALL, &["h1"]));
    (all.iter().fold(fabric, |own, it| own.and("leaf3", via(it, &["h1"]))), all)
}

#[test]
fn traffic_that_is_let_into_a_wide_expected_fault_while_nothing_delivers_it_pages_later() {
    let ((fabric, all), meant) = (wide(), Some(expect(Kind::BlackHole, ALL)));
    let fence = filter("fence", json!({"dst": all[19_999]}), "deny".into());
    let mut scene = fabric.and("leaf2", fence).scene();
    for spine in SPINES {
        scene.world.submit_with(spine, vec![route(ALL, "discard".into())], meant.clone());
    }
    scene.world.submit_with("leaf3", vec![route(&all[19_999], "deny".into())], meant);
    assert_eq!(scene.settle(), 0);
    assert!(scene.world.submit("leaf2", vec![unfilter("fence")]).violations.is_empty());
    assert_eq!(scene.settle(), 0);
    assert!(scene.world.submit("leaf3", vec![via(&all[19_999], &["h1"])]).violations.is_empty());
    assert!(is_critical(&mut scene));
}

#[test]
fn a_wide_expected_dead_end_stays_silent_when_a_safe_step_moves_it() {
    let mut scene = wide().0.scene();
    scene.world.submit_with("leaf3", port("h1", false), Some(expect(Kind::BlackHole, "0.0.0.0/0")));
    assert_eq!(scene.settle(), 0);
    for spine in SPINES {
        assert!(scene.world.submit(spine, vec![unroute(ALL)]).violations.is_empty());
        assert_eq!(scene.settle(), 0);
    }
}
