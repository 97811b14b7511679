//! Faults with more destinations than an audit names.

use serde_json::json;

use super::cases::Scene;
use super::overlaps::{filter, unfilter};
use super::world::{route, unroute};

pub const ALL: &str = "10.64.0.0/10";

pub fn subnets(count: usize) -> Vec<String> {
    (0..count).map(|it| format!("10.{}.{}.0/24", 64 + it / 128, it % 128 * 2)).collect()
}

/// tor2 has them, and tor1 reaches them by spine2. spine1 has no route for them.
pub fn with_subnets(subnets: &[String]) -> Scene {
    let mut scene = Scene::new(Default::default());
    scene.lead("tor2", ALL, &["h"]);
    let routes = subnets.iter().map(|it| route(it, json!({"ports": ["h2"]})));
    scene.world.submit("tor2", routes.collect());
    scene.lead("spine2", ALL, &["t2"]);
    scene.lead("tor1", ALL, &["up2"]);
    assert_eq!(scene.settle(), 0);
    scene
}

/// No time passes, so no new outage can page.
fn pages_after_a_sweep(scene: &mut Scene) -> bool {
    scene.leader.follow(&scene.world.ledger(), &[], scene.now_ms);
    scene.leader.pages.is_paging()
}

#[test]
fn an_alert_lasts_while_a_destination_that_it_never_named_falls_under_a_new_outage() {
    let all = subnets(140);
    let (fresh, old) = all.split_at(40);
    let (unnamed, mended) = old.split_last().unwrap();
    let dead = |it: &String| route(it, json!({"ports": []}));
    for (width, is_swept_between, is_shared) in [
        (2, false, true),
        (2, true, true),
        (40, false, true),
        (40, true, true),
        (2, false, false),
        (2, true, false),
    ] {
        let mut scene = with_subnets(&all);
        scene.world.submit("spine2", old.iter().map(dead).collect());
        assert_eq!(scene.settle(), 1);
        let new = fresh[..width].iter().chain(is_shared.then_some(unnamed));
        scene.world.submit("tor1", new.map(dead).collect());
        if is_swept_between {
            assert!(pages_after_a_sweep(&mut scene));
        }
        scene
            .world
            .submit("spine2", mended.iter().chain([unnamed]).map(|it| unroute(it)).collect());
        assert_eq!(pages_after_a_sweep(&mut scene), is_shared, "{width}, {is_swept_between}");
    }
}

#[test]
fn an_expected_fault_is_silent_although_its_change_covers_a_thousand_scattered_older_ones() {
    let all = subnets(8000);
    let (mut scene, older) = (with_subnets(&all), all[5000..].iter().step_by(3));
    let astray = |it: &String| filter(it, json!({"dst": it}), json!({"ports": ["up1"]}));
    scene.world.submit("tor1", older.clone().map(astray).collect());
    assert_eq!(scene.settle(), 1);
    let moved = vec![route(ALL, json!({"ports": ["up1"]}))];
    scene.world.submit_expecting("tor1", moved, json!({"dst": ALL}));
    assert_ne!(scene.settle(), 0, "the older ones weren't expected");
    let mended = |it: &String| filter(it, json!({"dst": it}), json!({"ports": ["up2"]}));
    scene.world.submit("tor1", older.map(mended).collect());
    assert_eq!(scene.settle(), 0);
    scene.world.submit("tor1", vec![unfilter(&all[5000])]);
    assert_eq!(scene.settle(), 1, "nor is one that comes back");
}
