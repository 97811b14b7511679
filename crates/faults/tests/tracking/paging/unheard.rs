//! A prefix that is newer than the backup, and is lost under a waiver, pages when that ends.

use hopcheck_model::{Expect, Kind, Match, VrfId};
use serde_json::{Value, json};

use super::cases::Scene;
use super::world::{null_filter, port, route};

const BOTH: [&str; 2] = ["10.9.0.0/24", "10.9.2.0/24"];

fn both(action: Value) -> Vec<Value> {
    BOTH.map(|it| route(it, action.clone())).into()
}

/// What the backup has.
fn waived() -> Scene {
    let mut scene = Scene::new(Default::default());
    for kind in [Kind::Loop, Kind::BlackHole] {
        let matching = Match::route(VrfId(0), "10.0.0.0/8".parse().unwrap());
        scene.world.waive(Expect { kind, matching, intent: None }, scene.now_ms);
    }
    scene.world.submit("spine1", both(json!({"ports": ["t2"]})));
    scene
}

/// tor2 gains both, and then makes these changes.
fn after(changes: &[Vec<Value>]) -> Scene {
    let mut scene = waived();
    // In a short log each step has every alarm examined again.
    (0..40).for_each(|_| _ = scene.world.submit("tor2", both(json!({"ports": ["h2"]}))));
    for ops in changes {
        scene.world.submit("tor2", ops.clone());
        assert_eq!(scene.settle(), 0);
    }
    scene
}

fn restored(lost: Scene, changes: &[Vec<Value>]) -> Scene {
    let mut scene = Scene { now_ms: lost.now_ms, ..waived() };
    scene.world.submit("tor2", changes.concat());
    scene.settle();
    scene.leader.restore_after(lost.leader, scene.now_ms);
    scene.settle();
    assert_eq!(scene.settle(), 0);
    scene
}

#[track_caller]
fn assert_pages_for_the_second(mut scene: Scene) {
    let mend = |scene: &mut Scene, dst| {
        scene.lead("tor1", dst, &["up1"]);
        scene.lead("tor2", dst, &["h2"]);
        scene.world.submit("tor2", vec![json!({"op": "delete_filter", "id": dst})]);
    };
    mend(&mut scene, BOTH[0]);
    scene.world.waivers.clear();
    assert_ne!(scene.settle(), 0, "the second is still lost");
    mend(&mut scene, BOTH[1]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn so_it_does_if_the_one_that_its_verdict_showed_came_back_before_the_restore() {
    let changes = [both("discard".into()), vec![route(BOTH[0], json!({"ports": ["h2"]}))]];
    assert_pages_for_the_second(restored(after(&changes), &changes));
}

#[test]
fn so_it_does_if_it_began_as_a_loop() {
    let changes = [both(json!({"ports": ["up1"]})), both("discard".into())];
    for before in [&changes[..1], &changes] {
        let mut scene = restored(after(before), before);
        scene.world.submit("tor2", changes[1].clone());
        scene.settle();
        assert_pages_for_the_second(scene);
    }
}

#[test]
fn so_it_does_after_a_second_restore() {
    let changes = [both("discard".into())];
    assert_pages_for_the_second(restored(restored(after(&changes), &changes), &changes));
}

#[test]
fn so_does_a_loop_that_an_expected_shut_had_stopped_for_a_while() {
    let mut lost = after(&[both(json!({"ports": ["up1"]}))]);
    BOTH.iter().for_each(|dst| lost.lead("tor1", dst, &["up1"]));
    lost.world.waivers.clear();
    assert_eq!(lost.settle(), 1);
    lost.world.submit_with_expect("tor2", port("up1", false), json!({}));
    assert_eq!(lost.settle(), 0);
    let mut scene = restored(lost, &[both(json!({"ports": ["up1"]})), port("up1", false)]);
    for ops in [both("discard".into()), port("up1", true)] {
        scene.world.submit("tor2", ops);
        scene.settle();
    }
    assert_pages_for_the_second(scene);
}

#[test]
fn it_does_not_if_a_change_has_retired_it() {
    for has_paged in [false, true] {
        let changes = [port("h2", false), both("discard".into())];
        let mut lost = after(&changes[..1]);
        if has_paged {
            let waivers = std::mem::take(&mut lost.world.waivers);
            assert_eq!(lost.settle(), 1);
            waivers.into_iter().for_each(|it| lost.world.waive(it.expect, lost.now_ms));
            lost.settle();
        }
        for dst in BOTH {
            let null = vec![route(dst, "discard".into())];
            lost.world.submit_with_expect("tor2", null, json!({"dst": dst}));
            lost.settle();
        }
        let mut scene = restored(lost, &changes);
        scene.world.waivers.clear();
        assert_eq!(scene.settle(), 0, "{has_paged}");
    }
}

#[test]
fn an_expected_withdrawal_is_put_back_after_a_restore() {
    let changes = [both(json!({"ports": ["up1"]}))];
    let mut lost = after(&changes);
    let null = vec![route(BOTH[1], "discard".into())];
    lost.world.submit_with_expect("tor1", null, json!({"dst": BOTH[1]}));
    lost.world.waivers.clear();
    // tor1 has no route to what loops, and that is owed.
    assert_eq!(lost.settle(), 2);
    let mut scene = restored(lost, &changes);
    scene.lead("tor1", BOTH[1], &["up1"]);
    scene.world.submit("tor2", both("discard".into()));
    assert_pages_for_the_second(scene);
}

#[test]
fn a_filter_has_lost_it_again_just_before_the_restore() {
    let changes = [both("discard".into()), vec![null_filter(BOTH[1])]];
    assert_pages_for_the_second(restored(after(&changes), &changes));
}

/// Three are lost, and come back in two parts. One of those is retired as soon as it is back.
fn pages_after_retiring(index: usize, meant: &str) -> usize {
    let all = [BOTH[0], "10.9.4.0/24", "10.9.6.0/24"];
    let parts = [&all[..1], &all[1..]];
    let (retired, live) = (parts[index], parts[1 - index]);
    let (up, null) = (json!({"ports": ["h2"]}), json!("discard"));
    let each =
        |own: &[&str], to: &Value| Vec::from_iter(own.iter().map(|it| route(it, to.clone())));
    let mut lost = after(&[each(&all, &up), each(&all, &null)]);
    for part in parts {
        lost.world.submit("tor2", each(part, &up));
        lost.settle();
        if part == retired {
            lost.world.submit_with_expect("tor2", each(part, &null), json!({"dst": meant}));
            lost.settle();
        }
    }
    let mut scene = restored(lost, &[each(retired, &null), each(live, &up)]);
    for dst in live {
        scene.lead("spine1", dst, &["t2"]);
        scene.lead("tor1", dst, &["up1"]);
    }
    scene.world.waivers.clear();
    scene.settle()
}

#[test]
fn it_does_not_if_it_came_back_and_was_then_retired() {
    assert_eq!(pages_after_retiring(0, BOTH[0]), 0, "it is retired");
}

#[test]
fn two_that_came_back_page_although_one_change_retired_them() {
    assert_eq!(pages_after_retiring(1, "10.9.4.0/22"), 0, "both are retired");
}

#[test]
fn an_expected_drain_that_is_put_back_retires_no_waived_loss_inside_it() {
    let (whole, parts) = ("10.0.0.4/30", ["10.0.0.5", "10.0.0.7"]);
    let up = || vec![route(whole, json!({"ports": ["h2"]}))];
    for drains in [false, true] {
        let mut scene = after(&[up(), parts.map(|it| route(it, "discard".into())).into()]);
        scene.world.submit("tor2", vec![super::world::unroute(parts[0])]);
        scene.settle();
        if drains {
            let null = vec![route(whole, "discard".into())];
            scene.world.submit_with_expect("tor2", null, json!({"dst": whole}));
            scene.settle();
            scene.world.submit("tor2", up());
            scene.settle();
        }
        scene.world.waivers.clear();
        scene.settle();
        let pages = scene.leader.paged("summary").iter().any(|it| it.starts_with("tor2"));
        assert!(pages, "after a drain: {drains}");
    }
}
