//! What a waiver or a later `expect` retires of a loss that has paged, and what it doesn't.

use serde_json::json;

use super::cases::{HOSTS, Scene};
use super::world::{port, route};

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
#[should_panic = "each has been waived"]
fn known_issue_two_prefixes_of_one_change_are_not_retired_in_turn() {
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
#[should_panic = "what is left was expected"]
fn known_issue_an_expected_loss_keeps_the_alert_of_an_older_one_up() {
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
