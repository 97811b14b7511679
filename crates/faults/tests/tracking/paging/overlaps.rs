//! Outages that share a root cause, or grow into each other, are each told until they end.

use hopcheck_model::{Expect, Kind, Match, VrfId};
use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::world::{SWITCHES, route};

/// What each firing alert names, in order.
fn named(scene: &mut Scene) -> Vec<String> {
    scene.settle();
    let alerts = scene.leader.paged.values();
    let names = alerts.map(|it| it["annotations"]["destinations"].as_str().unwrap());
    let mut all = Vec::from_iter(names.map(|it| it.replace("/32", "")));
    all.sort();
    all
}

#[test]
fn a_second_outage_pages_although_a_sweep_saw_it_first_and_took_it_for_its_witness() {
    for [first, second] in [HOSTS, [HOSTS[1], HOSTS[0]]] {
        let mut scene = Scene::new(Default::default());
        scene.lead("spine1", first, &[]);
        assert_eq!(named(&mut scene), [first]);
        scene.lead("spine1", second, &[]);
        scene.round_with(|_| {});
        assert_eq!(named(&mut scene), HOSTS);
        scene.lead("spine1", first, &["t2"]);
        assert_eq!(named(&mut scene), [second]);
    }
}

#[test]
fn an_outage_keeps_its_alert_when_its_root_cause_becomes_that_of_another() {
    for [first, second] in [HOSTS, [HOSTS[1], HOSTS[0]]] {
        let mut scene = Scene::new(Default::default());
        scene.lead("spine1", first, &["t1"]);
        assert_eq!(named(&mut scene), [first]);
        scene.lead("spine2", second, &["t1"]);
        assert_eq!(named(&mut scene), HOSTS);
        scene.lead("spine1", second, &["t1"]);
        scene.settle();
        scene.lead("spine2", second, &["t2"]);
        assert_eq!(named(&mut scene), HOSTS);
        scene.lead("spine1", second, &["t2"]);
        assert_eq!(named(&mut scene), [first]);
    }
}

#[test]
fn an_expected_change_that_enlarges_or_shrinks_a_loop_excuses_it_only_if_that_was_expected_too() {
    for was_expected in [false, true] {
        let mut scene = Scene::new(Default::default());
        let matching = Match::route(VrfId(0), HOSTS[0].parse().unwrap());
        let expect = Expect { kind: Kind::Loop, matching, intent: None };
        let back = || vec![route(HOSTS[0], json!({"ports": ["t1"]}))];
        scene.world.submit_with("spine1", back(), was_expected.then(|| expect.clone()));
        assert_eq!(scene.settle(), usize::from(!was_expected));
        assert!(scene.world.submit_with("spine2", back(), Some(expect.clone())).is_expected());
        assert_eq!(scene.settle(), usize::from(!was_expected));
        let on = vec![route(HOSTS[0], json!({"ports": ["t2"]}))];
        scene.world.submit_with("spine2", on, Some(expect));
        assert_eq!(scene.settle(), usize::from(!was_expected));
        scene.lead("spine1", HOSTS[0], &["t2"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_lost_prefix_pages_again_once_a_deny_that_hid_it_is_taken_away() {
    let mut scene = Scene::new(Default::default());
    scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
    assert_eq!(scene.settle(), 1);
    let deny = json!({"op": "set_filter", "id": "d", "priority": 1, "match": {"dst": HOSTS[0]},
        "action": "deny"});
    for (op, pages) in [(deny, 0), (json!({"op": "delete_filter", "id": "d"}), 1)] {
        SWITCHES.iter().for_each(|it| _ = scene.world.submit(it, vec![op.clone()]));
        assert_eq!(scene.settle(), pages, "{}", ["it is denied", "the outage is back"][pages]);
    }
}

pub fn filter(id: &str, matching: Value, action: Value) -> Value {
    json!({"op": "set_filter", "id": id, "priority": 1, "match": matching, "action": action})
}

pub fn unfilter(id: &str) -> Value {
    json!({"op": "delete_filter", "id": id})
}

#[test]
fn a_loss_on_the_way_goes_on_paging_when_its_destination_comes_to_deny_it() {
    let mut scene = Scene::new(Default::default());
    scene.world.submit("tor1", vec![route(HOSTS[0], "discard".into())]);
    assert_eq!(scene.settle(), 1);
    let labels = Vec::from_iter(scene.leader.paged.keys().cloned());
    scene.world.submit("tor2", vec![filter("d", json!({"dst": HOSTS[0]}), "deny".into())]);
    scene.settle();
    assert!(scene.leader.paged.keys().eq(&labels));
    scene.lead("tor1", HOSTS[0], &["up1"]);
    assert_eq!(scene.settle(), 0);
    scene.world.submit("tor1", vec![route(HOSTS[0], "discard".into())]);
    assert_eq!(scene.settle(), 1, "a deny retires nothing");
}

#[test]
fn an_expected_loop_is_silent_once_an_unexpected_one_that_overlapped_it_is_mended() {
    for order in [["spine1", "spine2"], ["spine2", "spine1"]] {
        for (mended, pages) in [("spine2", 0), ("spine1", 1)] {
            let mut scene = Scene::new(Default::default());
            let matching = Match::route(VrfId(0), HOSTS[0].parse().unwrap());
            for spine in order {
                let expect = Expect { kind: Kind::Loop, matching, intent: None };
                let back = vec![route(HOSTS[0], json!({"ports": ["t1"]}))];
                scene.world.submit_with(spine, back, (spine == "spine1").then_some(expect));
                scene.settle();
            }
            assert_eq!(scene.settle(), 1);
            scene.leader.fail_over();
            scene.lead(mended, HOSTS[0], &["t2"]);
            // An `expect` that joins a loop which pages excuses nothing.
            let pages = pages.max(usize::from(order[0] == "spine2"));
            assert_eq!(scene.settle(), pages, "{order:?}, and then {mended} is mended");
        }
    }
}

#[test]
fn an_expected_null_route_is_silent_once_all_that_was_sent_into_it_by_mistake_has_left() {
    for mended in [["22", "80"], ["80", "22"]] {
        let mut scene = Scene::new(Default::default());
        let null = vec![route(HOSTS[0], "discard".into())];
        scene.world.submit_expecting("spine1", null, json!({"dst": HOSTS[0]}));
        assert_eq!(scene.settle(), 0);
        for port in [22, 80] {
            let matching = json!({"dst": HOSTS[0], "dport": port});
            let astray = filter(&port.to_string(), matching, json!({"ports": ["up1"]}));
            scene.world.submit("tor1", vec![astray]);
            assert_ne!(scene.settle(), 0);
        }
        for (id, pages) in mended.into_iter().zip([true, false]) {
            scene.world.submit("tor1", vec![unfilter(id)]);
            assert_eq!(scene.settle() > 0, pages, "{id} of {mended:?}");
        }
    }
}

#[test]
fn an_expect_does_not_excuse_an_older_fault_of_one_port_with_the_same_root_cause() {
    let mut scene = Scene::new(Default::default());
    scene.lead("tor1", HOSTS[0], &["up2"]);
    scene.lead("spine1", HOSTS[0], &[]);
    let astray = filter("web", json!({"dst": HOSTS[0], "dport": 80}), json!({"ports": ["up1"]}));
    scene.world.submit("tor1", vec![astray]);
    assert_eq!(scene.settle(), 1);
    let rest = vec![route(HOSTS[0], json!({"ports": ["up1"]}))];
    scene.world.submit_expecting("tor1", rest, json!({"dst": HOSTS[0]}));
    assert_eq!(scene.settle(), 1, "port 80 was lost before");
    let mended = filter("web", json!({"dst": HOSTS[0], "dport": 80}), json!({"ports": ["up2"]}));
    scene.world.submit("tor1", vec![mended]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn nor_one_among_more_prefixes_than_a_sweep_replays() {
    let (mut scene, all) = (Scene::new(Default::default()), "10.64.0.0/10");
    let subnets =
        Vec::from_iter((0..6000).map(|it| format!("10.{}.{}.0/24", 64 + it / 256, it % 256)));
    scene.lead("tor2", all, &["h"]);
    scene
        .world
        .submit("tor2", subnets.iter().map(|it| route(it, json!({"ports": ["h2"]}))).collect());
    scene.lead("spine2", all, &["t2"]);
    scene.lead("tor1", all, &["up2"]);
    // spine1 has no route for any of them.
    let older = subnets[5900].as_str();
    scene.world.submit("tor1", vec![filter("f", json!({"dst": older}), json!({"ports": ["up1"]}))]);
    assert_eq!(named(&mut scene), [older]);
    let moved = vec![route(all, json!({"ports": ["up1"]}))];
    scene.world.submit_expecting("tor1", moved, json!({"dst": all}));
    assert_eq!(named(&mut scene), [older], "it was lost before");
    scene.world.submit("tor1", vec![filter("f", json!({"dst": older}), json!({"ports": ["up2"]}))]);
    assert_eq!(scene.settle(), 0);
}
