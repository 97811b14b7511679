//! What was expected, or is gone, doesn't page, and an excuse hides nothing else.

use hopcheck_ledger::Settings;
use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::world::{port, route};

fn lose_on_purpose(scene: &mut Scene, dst: &str) {
    let ops = vec![route(dst, json!({"ports": []}))];
    scene.world.submit_expecting("spine1", ops, json!({"dst": dst}));
}

#[test]
fn an_expect_that_adds_to_an_open_cause_outlives_its_change_and_the_leader() {
    let mut scene = Scene::forgetful();
    for host in HOSTS {
        lose_on_purpose(&mut scene, host);
        assert_eq!(scene.settle(), 0);
    }
    scene.age();
    scene.leader.crash();
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_blanket_expect_excuses_more_than_a_cause_lists_but_not_what_stood_before() {
    for mut scene in Scene::of_both_sizes() {
        let ways = [("tor2", "h"), ("spine2", "t2"), ("spine1", "t2"), ("tor1", "up1")];
        for (switch, way) in ways {
            let route = |it| route(&format!("10.{it}.0.0/24"), json!({"ports": [way]}));
            scene.world.submit(switch, (1..100).map(route).collect());
        }
        scene.settle();
        scene.lead("spine1", "10.0.0.5", &[]);
        assert_eq!(scene.settle(), 1);
        scene.world.submit_expecting("spine1", port("t2", false), json!({}));
        assert_eq!(scene.settle(), 1);
        assert!(scene.leader.faults(&[]).contains("spine1 has no live port"));
        scene.lead("tor1", "10.0.0.5", &["up2"]);
        assert_eq!(scene.settle(), 0, "{}", scene.leader.faults(&[]));
        scene.lead("tor1", "10.0.0.5", &["up1"]);
        assert_eq!(scene.settle(), 1);
    }
}

/// A port is shut with a blanket `expect` while its root cause has more prefixes than it lists. So many
/// steps later those are mended. Returns how many alerts then fire.
fn mend_what_stood_before_a_blanket_expect(mut scene: Scene, steps: usize) -> usize {
    let routes = |count: usize, action: Value| {
        Vec::from_iter((1..count).map(|it| route(&format!("10.{it}.0.0/24"), action.clone())))
    };
    for (switch, way) in [("tor2", "h"), ("spine2", "t2"), ("spine1", "t2"), ("tor1", "up1")] {
        scene.world.submit(switch, routes(100, json!({"ports": [way]})));
    }
    scene.audit();
    scene.world.submit("spine1", routes(50, json!({"ports": []})));
    assert_eq!(scene.audit(), 1);
    scene.world.submit_with_expect("spine1", port("t2", false), json!({}));
    assert_eq!(scene.audit(), 1);
    (0..steps).for_each(|_| scene.lead("tor1", "10.0.0.0/30", &["h"]));
    scene.audit();
    scene.world.submit("tor1", routes(50, json!({"ports": ["up2"]})));
    let left = scene.audit();
    scene.lead("tor1", "10.49.0.0/24", &["up1"]);
    assert_ne!(scene.audit(), 0);
    left
}

#[test]
fn a_blanket_expect_excuses_all_that_it_adds_to_a_cause_with_more_prefixes_than_that_lists() {
    for scene in Scene::of_both_sizes() {
        assert_eq!(mend_what_stood_before_a_blanket_expect(scene, 0), 0);
    }
}

#[test]
fn so_it_does_long_after_its_change() {
    let left = mend_what_stood_before_a_blanket_expect(Scene::new(Settings::default()), 20_001);
    assert_eq!(left, 0);
}

#[test]
fn a_prefix_that_a_waiver_spared_pages_when_that_ends_although_its_sibling_is_retired() {
    let mut scene = Scene::new(Settings::default());
    scene.waive(HOSTS[1]);
    scene.lose_both("tor2", "discard".into());
    assert_eq!(scene.settle(), 1);
    scene.waive(HOSTS[0]);
    assert_eq!(scene.settle(), 0);
    scene.world.waivers.remove(0);
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("destinations"), ["10.0.0.7/32"].into());
    scene.lead("tor2", HOSTS[1], &["h"]);
    scene.world.waivers.clear();
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_lost_prefix_pages_again_after_a_waiver_for_more_than_that() {
    for (waived, pages) in [("0.0.0.0/0", 1), ("10.0.0.4/30", 1), (HOSTS[0], 0)] {
        let mut scene = Scene::new(Settings::default());
        scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
        assert_eq!(scene.settle(), 1);
        scene.waive(waived);
        assert_eq!(scene.settle(), 0);
        scene.world.waivers.clear();
        assert_eq!(scene.settle(), pages, "{waived}");
    }
}

#[test]
fn a_port_that_a_later_change_sends_into_an_expected_fault_pages_and_the_others_do_not() {
    let deny = |dport: u16| {
        json!({"op": "set_filter", "id": dport.to_string(), "priority": 1, "action": "deny",
            "match": {"dst": "10.0.0.6/31", "dport": dport}})
    };
    let allow = |dport: u16| json!({"op": "delete_filter", "id": dport.to_string()});
    for is_slow in [false, true] {
        let mut scene = Scene::new(Settings::default());
        scene.world.submit("tor1", vec![deny(22), deny(23)]);
        lose_on_purpose(&mut scene, "10.0.0.6/31");
        assert!(!is_slow || scene.settle() == 0);
        let shown =
            scene.world.submit("tor1", vec![allow(22), allow(23)]).violations[0].header.dport;
        for dport in [shown, 22 + 23 - shown] {
            assert_eq!(scene.settle(), 1, "{dport} {is_slow}");
            scene.world.submit("tor1", vec![deny(dport)]);
        }
        assert_eq!(scene.settle(), 0, "{is_slow}");
    }
}

#[test]
fn a_blanket_expect_does_not_excuse_an_older_fault_by_giving_it_another_cause() {
    for (matching, pages) in [(json!({}), 1), (json!({"dst": HOSTS[0]}), 0)] {
        let mut scene = Scene::new(Settings::default());
        scene.lead("tor1", HOSTS[0], &[]);
        assert_eq!(scene.settle(), 1);
        scene.world.submit_with_expect("tor1", vec![route(HOSTS[0], "discard".into())], matching);
        assert_eq!(scene.settle(), pages);
    }
}

#[test]
fn but_it_covers_a_wider_loss_that_takes_a_mistakes_place() {
    let mut scene = Scene::new(Settings::default());
    scene.lead("spine1", HOSTS[0], &[]);
    assert_eq!(scene.settle(), 1);
    scene.world.submit_expecting("tor1", vec![route(HOSTS[0], "discard".into())], json!({}));
    scene.lead("tor1", HOSTS[0], &[]);
    assert_eq!(scene.settle(), 0, "no packet comes to the mistake");
    scene.lead("tor1", HOSTS[0], &["up1", "up2"]);
    assert_eq!(scene.settle(), 1);
}
