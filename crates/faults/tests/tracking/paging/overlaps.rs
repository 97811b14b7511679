//! Outages that share a root cause, or grow into each other, are each told until they end.

use hopcheck_model::{Expect, Kind, Match, VrfId};
use serde_json::json;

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

/// A debt is paid once all its packets are denied, and nothing brings it back.
#[test]
#[should_panic(expected = "the outage is back")]
fn known_issue_a_lost_prefix_pages_again_once_a_deny_that_hid_it_is_taken_away() {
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
