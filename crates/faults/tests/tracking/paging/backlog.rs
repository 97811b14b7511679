//! However much there is to look at, a new outage pages at once, and an old one in the end.

use hopcheck_ledger::Settings;
use serde_json::json;

use super::cases::{HOSTS, Scene};
use super::world::{null_filter, port, route, unroute};

/// Breaks and mends one route this many times.
fn flap(scene: &mut Scene, times: usize) {
    for _ in 0..times {
        scene.lead("spine1", "10.0.0.2", &[]);
        scene.lead("spine1", "10.0.0.2", &["t1"]);
    }
}

/// A filter takes the place of the null route, so the unsafe change looks like one of a flap.
fn lose_by_a_rule_that_goes(scene: &mut Scene, dst: &str) {
    for op in [route(dst, "discard".into()), null_filter(dst), unroute(dst)] {
        scene.world.submit("tor2", vec![op]);
    }
}

#[test]
fn a_prefix_that_was_lost_everywhere_long_before_alerts_were_turned_on_pages() {
    let mut scene = Scene::new(Settings::default());
    scene.lose_both("tor2", "discard".into());
    (0..10_000).for_each(|_| scene.lead("tor1", "10.0.0.0/30", &["h"]));
    flap(&mut scene, 300);
    assert_eq!(scene.settle(), 1);
}

#[test]
fn so_it_does_if_its_change_had_left_the_history_by_then() {
    let mut scene = Scene::forgetful();
    scene.leader.is_off = true;
    let hosts = scene.lose_both("tor2", "discard".into());
    scene.settle();
    // It hasn't paged, so a waiver doesn't retire it.
    scene.waive("10.0.0.4/30");
    scene.settle();
    scene.world.waivers.clear();
    scene.settle();
    scene.age();
    scene.leader.fail_over();
    scene.lead("tor2", hosts[0], &["h"]);
    scene.settle();
    scene.leader.is_off = false;
    assert_eq!(scene.settle(), 1);
    scene.lead("tor2", hosts[1], &["h"]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn an_outage_after_a_storm_of_unsafe_changes_pages_at_once_and_those_within_it_page_once() {
    let mut scene = Scene::new(Settings::default());
    scene.settle();
    lose_by_a_rule_that_goes(&mut scene, HOSTS[0]);
    scene.lead("spine2", "10.0.0.5", &[]);
    flap(&mut scene, 1500);
    scene.world.submit("tor2", vec![route(HOSTS[1], "discard".into())]);
    (0..2).for_each(|_| scene.round());
    assert_eq!(
        scene.leader.paged("destinations"),
        ["10.0.0.5/32", "10.0.0.6/32", "10.0.0.7/32"].into()
    );
    scene.leader.fail_over();
    assert_eq!(scene.settle(), 3);
}

fn assert_pages_at_once_amid_a_storm(outage: impl FnOnce(&mut Scene)) {
    let mut scene = Scene::new(Settings::default());
    scene.settle();
    flap(&mut scene, 750);
    outage(&mut scene);
    flap(&mut scene, 750);
    (0..2).for_each(|_| scene.round());
    let at_once = scene.leader.paged.len();
    scene.leader.fail_over();
    assert_eq!(scene.settle(), 1);
    assert_eq!(at_once, 1, "it waits behind the storm");
}

#[test]
fn an_outage_in_the_midst_of_a_storm_pages_at_once_too() {
    let null = route(HOSTS[0], "discard".into());
    for ops in [vec![null], vec![null_filter(HOSTS[0])], port("h", false)] {
        assert_pages_at_once_amid_a_storm(|scene| {
            scene.world.submit("tor2", vec![json!({"op": "delete_local", "id": "l"})]);
            // A repeat leaves its rule there.
            (0..2).for_each(|_| _ = scene.world.submit("tor2", ops.clone()));
        });
    }
}

#[test]
fn so_does_one_whose_rule_has_been_replaced() {
    assert_pages_at_once_amid_a_storm(|scene| lose_by_a_rule_that_goes(scene, HOSTS[0]));
}

#[test]
fn a_first_page_waits_for_no_sweep_and_an_end_does() {
    let mut scene = Scene::new(Settings::default());
    scene.settle();
    scene.leader.is_overtaxed = true;
    scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
    flap(&mut scene, 100);
    scene.lead("spine1", HOSTS[1], &[]);
    (0..2).for_each(|_| scene.round());
    assert_eq!(scene.leader.paged("destinations"), ["10.0.0.6/32", "10.0.0.7/32"].into());
    let labels = Vec::from_iter(scene.leader.paged.keys().cloned());
    scene.lead("spine1", HOSTS[1], &["t2"]);
    assert_eq!(scene.settle(), 2);
    scene.leader.is_overtaxed = false;
    assert_eq!(scene.settle(), 1);
    assert!(scene.leader.paged.keys().all(|it| labels.contains(it)));
}

#[test]
fn times_by_a_clock_that_was_ahead_hold_up_no_page() {
    for fails_over in [false, true] {
        let mut scene = Scene::new(Settings::default());
        scene.settle();
        scene.now_ms += 3_600_000;
        scene.lead("spine1", "10.0.0.5", &[]);
        scene.round();
        // Its mark is stored with the first alert. No verdict reports this one.
        scene.lead("tor2", "10.7.0.0/24", &["h"]);
        scene.round();
        assert_eq!(scene.leader.paged.len(), 1);
        scene.now_ms -= 3_600_000;
        if fails_over {
            scene.leader.fail_over();
        }
        scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
        assert_eq!(scene.settle(), 3);
    }
}

#[test]
fn what_was_followed_while_alerts_were_off_waits_for_the_time_that_they_ask() {
    let mut scene = Scene::new(Settings::default());
    scene.leader.is_off = true;
    scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
    scene.settle();
    (scene.leader.is_off, scene.leader.after_ms) = (false, 300_000);
    assert_eq!(scene.settle(), 0);
    scene.now_ms += 300_000;
    assert_eq!(scene.settle(), 1);
}
