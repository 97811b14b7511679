//! What a waiver or a later `expect` retires of a loss that has paged, and what it doesn't.

use serde_json::json;

use super::cases::{HOSTS, Scene};
use super::world::{null_filter, port, route};

#[test]
fn a_shorter_route_over_a_lost_prefix_lets_no_wide_waiver_retire_it() {
    let null = vec![route(HOSTS[0], "discard".into())];
    let over = vec![route("10.0.0.0/8", "discard".into())];
    for loss in [null, port("h", false)] {
        for steps in [vec![loss.clone(), over.clone()], vec![[loss, over.clone()].concat()]] {
            let mut scene = Scene::new(Default::default());
            for ops in &steps {
                scene.world.submit("tor2", ops.clone());
            }
            assert_eq!(scene.settle(), 1);
            scene.waive("10.0.0.0/16");
            assert_eq!(scene.settle(), 0);
            scene.world.waivers.clear();
            assert_eq!(scene.settle(), 1, "{steps:?}");
        }
    }
}

#[test]
fn nor_does_one_over_a_prefix_that_a_filter_has_lost() {
    let mut scene = Scene::new(Default::default());
    scene.lead("tor2", "0.0.0.0/0", &["h2"]);
    scene.world.submit("tor2", vec![null_filter(HOSTS[0])]);
    let pages = scene.settle();
    scene.lead("tor2", "0.0.0.0/0", &["h", "h2"]);
    scene.settle();
    scene.waive("10.0.0.0/8");
    assert!(scene.settle() < pages);
    scene.world.waivers.clear();
    assert_eq!(scene.settle(), pages);
}

#[test]
fn its_own_waiver_retires_a_prefix_that_a_wide_one_has_silenced() {
    let mut scene = Scene::new(Default::default());
    scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
    assert_eq!(scene.settle(), 1);
    for waived in ["10.0.0.0/8", HOSTS[0]] {
        scene.waive(waived);
        assert_eq!(scene.settle(), 0);
    }
    scene.leader.fail_over();
    scene.world.waivers.clear();
    assert_eq!(scene.settle(), 0);
}

#[test]
fn two_prefixes_of_one_change_are_retired_together() {
    let mut scene = Scene::new(Default::default());
    scene.lose_both("tor2", "discard".into());
    assert_eq!(scene.settle(), 1);
    HOSTS.iter().for_each(|it| scene.waive(it));
    assert_eq!(scene.settle(), 0);
    scene.world.waivers.clear();
    assert_eq!(scene.settle(), 0);
}

#[test]
fn or_in_turn() {
    let mut scene = Scene::new(Default::default());
    scene.lose_both("tor2", "discard".into());
    assert_eq!(scene.settle(), 1);
    for host in HOSTS {
        scene.waive(host);
        scene.settle();
        scene.world.waivers.clear();
        scene.settle();
    }
    assert_eq!(scene.settle(), 0, "each has been waived");
}

#[test]
fn an_expected_loss_keeps_no_alert_of_an_older_one_up() {
    let mut scene = Scene::forgetful();
    let [shown, other] = scene.lose_both("tor2", "discard".into());
    assert_eq!(scene.settle(), 1);
    scene.lead("tor2", other, &["h"]);
    scene.world.submit_expecting(
        "tor2",
        vec![route(other, "discard".into())],
        json!({"dst": other}),
    );
    scene.settle();
    scene.age();
    scene.lead("tor2", shown, &["h"]);
    assert_eq!(scene.settle(), 0, "what is left was expected");
}
