//! A prefix that is newer than the backup goes on paging after a restore.

use hopcheck_model::{Expect, Interval, Kind, Match, VrfId};
use serde_json::json;

use super::cases::{HOSTS, Scene};
use super::leader::Leader;
use super::world::route;

pub const NEW: &str = "10.9.0.0/24";

#[test]
fn an_older_prefix_of_its_switch_does_not_take_its_alert() {
    let mut lost = Scene::new(Default::default());
    lost.lead("tor2", NEW, &["h"]);
    lost.world.submit("tor2", vec![route(NEW, "discard".into())]);
    assert_eq!(lost.settle(), 1);
    let mut scene = Scene { now_ms: lost.now_ms, ..Scene::new(Default::default()) };
    scene.settle();
    scene.world.submit("tor2", [NEW, HOSTS[0]].map(|it| route(it, "discard".into())).into());
    scene.leader.restore_after(lost.leader, scene.now_ms);
    scene.settle();
    assert_ne!(scene.settle(), 0);
    scene.lead("tor2", HOSTS[0], &["h"]);
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("destinations"), [NEW].into());
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
        scene.lead(switch, NEW, &[port]);
    }
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_loss_that_the_resync_shows_again_keeps_its_one_alert() {
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    for each in [&mut lost, &mut scene] {
        each.settle();
        each.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
    }
    assert_eq!(lost.settle(), 1);
    let labels = Vec::from_iter(lost.leader.paged.keys().cloned());
    scene.now_ms = lost.now_ms;
    scene.leader.restore_after(lost.leader, scene.now_ms);
    scene.settle();
    scene.settle();
    assert!(scene.leader.paged.keys().eq(&labels));
}

#[test]
fn a_null_route_does_not_end_the_alert_of_a_loop_that_has_lasted_through_a_restore() {
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    deliver(&mut lost, NEW);
    for each in [&mut lost, &mut scene] {
        each.settle();
        each.lead("spine1", NEW, &["t2"]);
        each.lead("tor1", NEW, &["up1"]);
        each.world.submit("tor2", vec![route(NEW, json!({"ports": ["up1"]}))]);
    }
    assert_eq!(lost.settle(), 1);
    scene.now_ms = lost.now_ms;
    scene.leader.restore_after(lost.leader, scene.now_ms);
    scene.settle();
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", vec![route(NEW, "discard".into())]);
    assert_eq!(scene.settle(), 1, "it is still lost");
    deliver(&mut scene, NEW);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn every_prefix_of_a_lost_alert_is_followed() {
    let both = [NEW, "10.9.2.0/24"];
    for back in both {
        let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
        lost.world.submit("tor2", both.map(|it| route(it, json!({"ports": ["h"]}))).into());
        for each in [&mut lost, &mut scene] {
            each.world.submit("tor2", both.map(|it| route(it, "discard".into())).into());
            each.settle();
        }
        scene.now_ms = lost.now_ms;
        scene.leader.restore_after(lost.leader, scene.now_ms);
        scene.settle();
        assert_eq!(scene.settle(), 1);
        for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
            scene.lead(switch, back, &[port]);
        }
        assert_eq!(scene.settle(), 1, "the other is still lost");
        both.iter().for_each(|it| deliver(&mut scene, it));
        assert_eq!(scene.settle(), 0);
    }
}

pub fn deliver(scene: &mut Scene, dst: &str) {
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
        scene.lead(switch, dst, &[port]);
    }
}

/// tor2 gains a prefix and loses it, which pages. The backup has what `before` does, and the lost
/// part of the log what `after` does.
fn restore_a_loss(dst: &str, before: impl Fn(&mut Scene), after: impl Fn(&mut Scene)) -> Scene {
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    lost.lead("tor2", dst, &["h"]);
    before(&mut scene);
    for each in [&mut lost, &mut scene] {
        each.world.submit("tor2", vec![route(dst, "discard".into())]);
        each.settle();
    }
    assert_eq!(lost.settle(), 1);
    after(&mut lost);
    scene.now_ms = scene.now_ms.max(lost.now_ms);
    scene.leader.restore_after(lost.leader, scene.now_ms);
    scene
}

#[test]
fn a_waiver_for_a_part_of_a_restored_loss_leaves_the_rest_to_page() {
    let mut scene = restore_a_loss(NEW, |_| (), |_| ());
    scene.settle();
    assert_eq!(scene.settle(), 1);
    scene.waive("10.9.0.0/25");
    assert_eq!(scene.settle(), 1);
    scene.world.waivers.clear();
    scene.leader.fail_over();
    assert_eq!(scene.settle(), 1);
    scene.waive("10.9.0.128/25");
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_loss_pages_again_if_the_restore_has_lost_its_waiver() {
    let waive = |lost: &mut Scene| {
        lost.waive("10.0.0.0/8");
        assert_eq!(lost.settle(), 0);
    };
    let mut scene = restore_a_loss(NEW, |_| (), waive);
    scene.settle();
    assert_eq!(scene.settle(), 1);
    deliver(&mut scene, NEW);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn an_alert_of_the_backup_hides_no_later_one_with_its_labels() {
    // The second holds the older prefix.
    for newer in [NEW, "10.0.0.0/20"] {
        let lose =
            |it: &mut Scene| _ = it.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
        let mut scene = restore_a_loss(newer, lose, |_| ());
        scene.lead("tor2", HOSTS[0], &["h"]);
        scene.settle();
        assert_eq!(scene.settle(), 1, "{newer}");
        deliver(&mut scene, newer);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_copy_of_the_lost_alerts_is_heeded_although_it_comes_after_the_resyncs() {
    let mut scene = restore_a_loss("10.8.0.0/24", |_| (), |_| ());
    scene.settle();
    assert_eq!(scene.settle(), 1);
    let mut late = Scene { now_ms: scene.now_ms, ..Scene::new(Default::default()) };
    late.leader.begin_generation(Default::default(), &[], 1000);
    late.lead("tor1", NEW, &["h"]);
    for each in [&mut late, &mut scene] {
        each.world.submit("tor1", vec![route(NEW, "discard".into())]);
        each.settle();
    }
    late.leader.paged.append(&mut scene.leader.paged);
    scene.leader.restore_after(late.leader, scene.now_ms);
    scene.settle();
    assert_eq!(scene.settle(), 2);
}

#[test]
fn a_lost_alert_comes_back_if_its_webhook_is_newer_than_the_backup() {
    let mut lost = Scene::new(Default::default());
    lost.lead("tor2", NEW, &["h"]);
    lost.world.submit("tor2", vec![route(NEW, "discard".into())]);
    assert_eq!(lost.settle(), 1);
    let mut scene = Scene { now_ms: lost.now_ms, ..Scene::new(Default::default()) };
    scene.leader.is_off = true;
    scene.leader.restore_after(lost.leader, scene.now_ms);
    scene.leader.fail_over();
    scene.leader.is_off = false;
    scene.world.submit("tor2", vec![route(NEW, "discard".into())]);
    scene.settle();
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_lost_alert_goes_on_although_the_restored_log_has_no_change_at_all() {
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    lost.lead("tor2", NEW, &["h"]);
    lost.world.submit("tor2", vec![route(NEW, "discard".into())]);
    assert_eq!(lost.settle(), 1);
    scene.now_ms = lost.now_ms;
    scene.leader.restore_after(lost.leader, scene.now_ms);
    scene.settle();
    assert_eq!(scene.settle(), 1);
}

#[test]
fn so_does_one_that_fired_before_any_sweep_had_seen_its_loss() {
    for restore in [Leader::restore_after, Leader::restore_by_an_alertmanager] {
        let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
        lost.settle();
        lost.leader.is_overtaxed = true;
        lost.lead("tor2", NEW, &["h"]);
        for each in [&mut lost, &mut scene] {
            each.world.submit("tor2", vec![route(NEW, "discard".into())]);
        }
        assert_eq!(lost.settle(), 1);
        scene.now_ms = lost.now_ms;
        restore(&mut scene.leader, lost.leader, scene.now_ms);
        scene.settle();
        assert_eq!(scene.settle(), 1, "it is still lost");
        assert_eq!(scene.leader.paged("destinations"), [NEW].into());
        deliver(&mut scene, NEW);
        assert_eq!(scene.settle(), 0);
    }
}

/// tor2 gains so many prefixes and loses them in one change. After a restore all come back but
/// one. Returns how many alerts fire then.
fn mend_all_but(left: usize, count: usize) -> usize {
    mend_all_after(Leader::restore_after, left, count)
}

fn mend_all_after(restore: fn(&mut Leader, Leader, u64), left: usize, count: usize) -> usize {
    let (mut scene, all) = restore_a_large_loss(restore, count);
    all.iter().filter(|it| **it != all[left]).for_each(|it| deliver(&mut scene, it));
    scene.settle()
}

/// Also returns the lost prefixes.
fn restore_a_large_loss(
    restore: fn(&mut Leader, Leader, u64),
    count: usize,
) -> (Scene, Vec<String>) {
    let subnet = |it: usize| format!("10.{}.{}.0/24", 9 + it / 128, 2 * (it % 128));
    let all = Vec::from_iter((0..count).map(subnet));
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    lost.world.submit("tor2", all.iter().map(|it| route(it, json!({"ports": ["h"]}))).collect());
    for each in [&mut lost, &mut scene] {
        each.world.submit("tor2", all.iter().map(|it| route(it, "discard".into())).collect());
        each.settle();
    }
    scene.now_ms = lost.now_ms;
    restore(&mut scene.leader, lost.leader, scene.now_ms);
    scene.settle();
    assert_eq!(scene.settle(), 1);
    (scene, all)
}

#[test]
fn a_prefix_past_the_64th_operation_of_a_lost_alert_is_followed() {
    assert_eq!(mend_all_but(63, 64), 1);
    assert_eq!(mend_all_but(64, 65), 1, "it is still lost");
    assert_eq!(mend_all_but(127, 128), 1, "it is still lost");
}

/// Returns how many alerts fire once a restore has dropped the waiver.
fn restore_a_waived_loss(restore: fn(&mut Leader, Leader, u64)) -> usize {
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    lost.lead("tor2", NEW, &["h"]);
    for each in [&mut lost, &mut scene] {
        each.world.submit("tor2", vec![route(NEW, "discard".into())]);
    }
    lost.waive("10.0.0.0/8");
    assert_eq!(lost.settle(), 0);
    scene.now_ms = lost.now_ms;
    restore(&mut scene.leader, lost.leader, scene.now_ms);
    scene.settle();
    scene.settle()
}

#[test]
fn a_loss_that_was_waived_before_it_paged_outlasts_a_restore() {
    assert_eq!(restore_a_waived_loss(Leader::restore_after), 1, "its waiver is gone");
}

#[test]
fn each_prefix_of_it_pages_when_a_waiver_of_the_backup_ends() {
    let both = [NEW, "10.9.2.0/24"];
    for [first, last] in [both, [both[1], both[0]]] {
        let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
        both.iter().for_each(|it| lost.lead("tor2", it, &["h"]));
        for each in [&mut lost, &mut scene] {
            each.waive("10.0.0.0/8");
            each.world.submit("tor2", both.map(|it| route(it, "discard".into())).into());
            assert_eq!(each.settle(), 0);
        }
        scene.now_ms = lost.now_ms;
        scene.leader.restore_after(lost.leader, scene.now_ms);
        scene.settle();
        assert_eq!(scene.settle(), 0);
        deliver(&mut scene, first);
        scene.world.waivers.clear();
        assert_eq!(scene.settle(), 1, "{last} is lost");
        deliver(&mut scene, last);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn all_of_a_large_change_is_followed_if_only_an_alertmanager_has_its_alert() {
    assert_eq!(mend_all_but(319, 320), 1);
    let by_an_alertmanager = Leader::restore_by_an_alertmanager;
    assert_eq!(mend_all_after(by_an_alertmanager, 64, 65), 1);
    let left = mend_all_after(by_an_alertmanager, 319, 320);
    assert_eq!(left, 1, "it is past what the annotation holds");
}

#[test]
fn an_alert_that_was_cut_short_ends_only_by_a_waiver_for_all_of_its_first_prefix() {
    let (mut scene, all) = restore_a_large_loss(Leader::restore_by_an_alertmanager, 1100);
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
        let routes = all.iter().map(|it| route(it, json!({"ports": [port]})));
        scene.world.submit(switch, routes.collect());
    }
    let first = Match::route(VrfId(0), NEW.parse().unwrap());
    for (matching, firing) in [
        (Match { vrf: Some(VrfId(1)), ..first }, 1),
        (Match { dport: Interval::only(80), ..first }, 1),
        (Match::route(VrfId(0), "10.9.0.0/25".parse().unwrap()), 1),
        (first, 0),
    ] {
        scene.world.waive(Expect { kind: Kind::BlackHole, matching, intent: None }, scene.now_ms);
        assert_eq!(scene.settle(), firing, "{matching:?}");
    }
}
