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

#[test]
fn an_alert_that_outlasts_its_first_root_cause_marks_the_other_and_adds_no_line() {
    for (mended, way) in [(RACKS[0], "d1"), (RACKS[1], "d2")] {
        let mut scene = Fabric::new().scene();
        scene
            .world
            .submit("spine1", RACKS[..2].iter().map(|it| route(it, "discard".into())).collect());
        assert_eq!(scene.settle(), 1);
        scene.lead("spine1", mended, &[way]);
        // The tracker is ahead of the sweeps at first.
        scene.leader.track(&scene.world.ledger(), &[], scene.now_ms, false);
        for _ in 0..2 {
            let open = scene.leader.open_faults(&scene.world.ledger(), &[]);
            assert_eq!(
                Vec::from_iter(open.iter().map(|it| (it.pages, it.beyond_audit))),
                [(true, false)]
            );
            assert_eq!(scene.settle(), 1);
        }
    }
}
