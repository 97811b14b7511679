//! A later outage has an alert of its own, whatever fires already.

use serde_json::json;

use super::fabric::{Fabric, RACKS, up, via};
use super::overlaps::filter;
use super::world::{route, unroute};

fn subnets(count: usize) -> Vec<String> {
    (0..count).map(|it| format!("10.0.{}.{}/25", it / 2, it % 2 * 128)).collect()
}

#[test]
fn a_total_outage_pages_beside_a_small_one_with_its_root_cause() {
    for (action, switch) in [("deny", "leaf1"), ("discard", "leaf2")] {
        Fabric::new().play(|play| {
            let intent =
                json!({"id": "web", "must": "reach", "match": {"vrf": "default", "dst": RACKS[0]}});
            (action == "deny").then(|| play.scene.world.declare(&intent));
            play.change("leaf2", [filter("small", json!({"dport": 19}), action.into())]);
            let old = play.pages_for(RACKS[0]);
            play.change(switch, [filter("total", json!({"dst": RACKS[0]}), action.into())]);
            assert!(play.pages_for(RACKS[0]).iter().any(|it| !old.contains(it)));
        });
    }
}

#[test]
fn each_of_a_switchs_many_losses_pages() {
    let all = subnets(70);
    let fabric = all.iter().fold(Fabric::new(), |own, it| own.with("leaf1", via(it, &["h1"])));
    let mut scene = fabric.scene();
    for dst in &all {
        let old = scene.leader.paged.clone();
        scene.world.submit("leaf1", vec![route(dst, "discard".into())]);
        (0..3).for_each(|_| scene.round());
        let mut new = scene.leader.paged.iter().filter(|it| !old.contains_key(it.0));
        assert!(
            new.any(|it| it.1["annotations"]["destinations"].to_string().contains(dst)),
            "{dst}"
        );
    }
    for dst in all.iter().rev() {
        scene.round();
        assert!(!scene.leader.paged.is_empty());
        scene.lead("leaf1", dst, &["h1"]);
    }
    assert_eq!(scene.settle(), 0);
}

#[test]
fn one_whose_witness_is_mended_pages_beside_a_wide_alert() {
    let old = subnets(60);
    let fabric = old.iter().fold(Fabric::new(), |own, it| own.with("leaf1", via(it, &["h1"])));
    for [back, lost] in [[RACKS[0], RACKS[2]], [RACKS[2], RACKS[0]]] {
        fabric.play(|play| {
            play.change("leaf2", Vec::from_iter(old.iter().map(|it| unroute(it))));
            assert_eq!(play.scene.settle(), 1);
            play.scene.world.submit("leaf2", vec![unroute(back), unroute(lost)]);
            play.change("leaf2", [up(back)]);
            play.assert_pages(lost);
            assert_eq!(play.scene.settle(), 2);
            play.change("leaf2", [up(lost)]);
            assert_eq!(play.scene.settle(), 1);
        });
    }
}
