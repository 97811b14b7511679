//! An alert is critical just for destinations that had worked, whatever else shares their root cause.

use hopcheck_model::Step;
use serde_json::{Value, json};

use super::cases::Scene;
use super::fabric::{Fabric, LEAVES, Play, RACKS, SPINES, VIP, up};
use super::overlaps::{filter, unfilter};
use super::world::{change, port, unroute};

fn discard(dst: &str, dport: u16) -> Value {
    filter(dst, json!({"dst": dst, "dport": dport}), "discard".into())
}

fn severities(play: &mut Play) -> Vec<String> {
    play.scene.settle();
    play.scene.leader.paged("severity").into_iter().map(String::from).collect()
}

#[test]
fn an_outage_does_not_go_on_for_a_port_that_never_worked() {
    Fabric::new().with_vip().with_firewall().play(|play| {
        play.change("leaf1", port("h1", false));
        play.assert_pages(VIP);
        play.change("spine1", [discard(RACKS[2], 80), discard(VIP, 80)]);
        play.change("leaf1", port("h1", true));
        play.assert_pages(RACKS[2]);
        assert_eq!(play.pages_for(VIP), play.pages_for(RACKS[2]), "only that alert names it");
        play.change("spine1", [unfilter(RACKS[2])]);
        assert_eq!(severities(play), ["warning"]);
    });
}

#[test]
fn nor_does_such_a_port_page_when_it_joins_a_root_cause() {
    Fabric::new().with_vip().with_firewall().play(|play| {
        play.change("spine1", [discard(RACKS[2], 80)]);
        let own = play.pages_for(RACKS[2]);
        play.change("spine1", [discard(VIP, 80)]);
        play.scene.settle();
        assert!(play.scene.leader.paged.keys().eq(&own), "{:#?}", play.scene.leader.paged);
    });
}

/// Both spines lack routes for many prefixes that leaf2 sends them, and for all unused addresses.
fn with_a_wide_fault(count: usize) -> Fabric {
    let all = (0..count).map(|it| format!("10.0.{}.0/24", 2 * it)).chain(["0.0.0.0/0".into()]);
    all.fold(Fabric::new(), |own, dst| own.and("leaf2", up(&dst)))
}

fn lose_behind_a_deny(scene: &mut Scene, dst: &str) {
    let network = scene.world.oracle.network();
    let all = LEAVES.iter().chain(&SPINES).map(|it| change(network, it, vec![unroute(dst)]));
    scene.world.record(Step { changes: all.collect(), ..Step::default() });
}

fn names(scene: &mut Scene, dst: &str) -> bool {
    scene.settle();
    scene.leader.paged.values().any(|it| {
        it["labels"]["severity"] == "critical"
            && it["annotations"]["destinations"].as_str().unwrap().contains(dst)
    })
}

#[test]
fn a_loss_behind_a_deny_is_named_after_a_restore_beside_a_wide_fault_with_its_root_cause() {
    for (count, is_lost_before) in [(10, false), (10, true), (100, false), (100, true)] {
        let mut fabric = with_a_wide_fault(count);
        // Its loss then has no other root cause.
        for leaf in [LEAVES[0], LEAVES[2]] {
            fabric = fabric.and(leaf, up("0.0.0.0/0"));
        }
        let mut lost = fabric.scene();
        let deny = filter("all", json!({"dst": RACKS[0]}), "deny".into());
        lost.world.submit("leaf1", vec![deny]);
        assert!(!names(&mut lost, RACKS[0]));
        if is_lost_before {
            lose_behind_a_deny(&mut lost, RACKS[0]);
            assert!(names(&mut lost, RACKS[0]));
        }
        // The backup is older than the rack.
        let routes = fabric.tables.iter_mut().map(|it| &mut it.1);
        routes.for_each(|own| own.retain(|it| it["dst"] != RACKS[0]));
        let scene = &mut fabric.scene();
        scene.now_ms = lost.now_ms;
        scene.leader.restore_after(lost.leader, scene.now_ms);
        for _ in 0..2 {
            assert!(names(scene, RACKS[0]), "{count} {is_lost_before}: {:#?}", scene.leader.paged);
            scene.leader.fail_over();
        }
        for (switch, ops) in Fabric::new().tables {
            scene.world.submit(switch, ops);
        }
        assert!(!names(scene, RACKS[0]));
    }
}
