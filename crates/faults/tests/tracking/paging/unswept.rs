//! The log is lost after a page, and before any sweep has read the step that it was for.

use serde_json::{Value, json};

use super::cases::Scene;
use super::leader::Leader;
use super::restores::{NEW, deliver};
use super::world::{port, route};

type Restoring = fn(&mut Leader, Leader, u64);
const RESTORES: [Restoring; 2] = [Leader::restore_after, Leader::restore_by_an_alertmanager];
const BOTH: [&str; 2] = [NEW, "10.9.2.0/24"];

/// Only the lost log has seen tor2 deliver the prefixes. Both have the `harm`, which pages.
fn restored(restore: Restoring, prefixes: &[&str], harm: impl Fn(&mut Scene)) -> Scene {
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    lost.world.submit("tor2", routes(prefixes, json!({"ports": ["h2"]})));
    lost.settle();
    lost.leader.is_overtaxed = true;
    let before = lost.leader.paged.len();
    [&mut lost, &mut scene].into_iter().for_each(harm);
    assert!(lost.settle() > before);
    scene.now_ms = lost.now_ms;
    restore(&mut scene.leader, lost.leader, scene.now_ms);
    scene.settle();
    assert_ne!(scene.settle(), 0);
    scene
}

fn routes(prefixes: &[&str], action: Value) -> Vec<Value> {
    prefixes.iter().map(|it| route(it, action.clone())).collect()
}

#[test]
fn all_that_the_step_lost_goes_on_paging() {
    for harm in [routes(&BOTH, "discard".into()), port("h2", false)] {
        for (restore, back) in RESTORES.into_iter().flat_map(|it| BOTH.map(|back| (it, back))) {
            let mut scene =
                restored(restore, &BOTH, |it| _ = it.world.submit("tor2", harm.clone()));
            deliver(&mut scene, back);
            assert_eq!(scene.settle(), 1, "the other is still lost: {harm:?}");
            BOTH.iter().for_each(|it| deliver(&mut scene, it));
            assert_eq!(scene.settle(), 0);
        }
    }
}

#[test]
fn so_does_more_than_an_alert_has_room_for() {
    let all =
        Vec::from_iter((0..1100).map(|it| format!("10.{}.{}.0/24", 9 + it / 128, it % 128 * 2)));
    let all = Vec::from_iter(all.iter().map(String::as_str));
    let lose = |it: &mut Scene| _ = it.world.submit("tor2", routes(&all, "discard".into()));
    let mut scene = restored(Leader::restore_after, &all, lose);
    let (last, others) = all.split_last().unwrap();
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
        scene.world.submit(switch, routes(others, json!({"ports": [port]})));
    }
    assert_eq!(scene.settle(), 1);
    deliver(&mut scene, last);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn so_does_a_lost_prefix_that_loops() {
    for (restore, is_dropped_first) in RESTORES.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut scene = restored(restore, &[NEW], |it| {
            it.lead("spine1", NEW, &["t2"]);
            if is_dropped_first {
                it.world.submit("tor2", routes(&[NEW], "discard".into()));
            }
            it.lead("tor2", NEW, &["up1"]);
        });
        scene.world.submit("tor2", routes(&[NEW], "discard".into()));
        assert_ne!(scene.settle(), 0, "it is still lost");
        deliver(&mut scene, NEW);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn what_the_step_expected_to_lose_does_not() {
    for restore in RESTORES {
        let mut scene = restored(restore, &BOTH, |it| {
            let text = json!({"kind": "black_hole", "match": {"dst": BOTH[1]}}).to_string();
            let expect =
                hopcheck_model::json::parse_expect(it.world.oracle.network(), text.as_bytes());
            it.world.submit_with("tor2", routes(&BOTH, "discard".into()), expect.ok());
        });
        deliver(&mut scene, NEW);
        assert_eq!(scene.settle(), 0);
    }
}
