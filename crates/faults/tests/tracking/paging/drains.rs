//! A rack that its own filter discards is still routed. It did work, so its outage stays critical.

use serde_json::json;

use super::fabric::{AGGREGATE, Fabric, Play, RACKS, VIP};
use super::overlaps::{filter, unfilter};
use super::world::port;

fn drain(play: &mut Play) {
    play.change("leaf1", [filter("drain", json!({"dst": RACKS[0]}), "discard".into())]);
    play.scene.settle();
}

/// 0.7.0 made no debt for what a filter lost.
fn as_if_swept_by_0_7(play: &mut Play) {
    let pages = serde_json::to_string(&play.scene.leader.pages).unwrap();
    let pages = ["owed", "is_exact", "samples"]
        .iter()
        .fold(pages, |pages, it| pages.replace(&format!(r#""{it}":"#), r#""unknown":"#));
    play.scene.leader.pages = serde_json::from_str(&pages).unwrap();
}

#[test]
fn so_it_is_after_its_own_waiver_which_still_retires_it() {
    Fabric::new().play(|play| {
        drain(play);
        play.scene.waive(RACKS[0]);
        play.assert_silent();
        play.scene.leader.fail_over();
        play.scene.world.waivers.clear();
        // The leader looks before a sweep has answered.
        play.scene.leader.is_overtaxed = true;
        play.scene.round();
        play.scene.leader.is_overtaxed = false;
        play.assert_pages(RACKS[0]);
        play.scene.waive(RACKS[0]);
        play.withdraw_everywhere(RACKS[0]);
        play.scene.settle();
        play.scene.world.waivers.clear();
        play.assert_silent();
    });
}

#[test]
fn and_after_a_waiver_that_outlasts_an_upgrade() {
    Fabric::new().play(|play| {
        play.scene.waive(RACKS[0]);
        drain(play);
        as_if_swept_by_0_7(play);
        play.assert_silent();
        play.scene.world.waivers.clear();
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn one_that_paged_before_an_upgrade_is_owed_after_it() {
    Fabric::new().play(|play| {
        drain(play);
        let paged = play.pages_for(RACKS[0]);
        as_if_swept_by_0_7(play);
        assert_eq!(play.pages_for(RACKS[0]), paged);
        play.withdraw_everywhere(RACKS[0]);
        play.change("leaf1", [unfilter("drain")]);
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn so_is_one_that_was_waived_then() {
    Fabric::new().play(|play| {
        play.scene.waive(AGGREGATE);
        drain(play);
        as_if_swept_by_0_7(play);
        play.assert_silent();
        play.withdraw_everywhere(RACKS[0]);
        play.change("leaf1", [unfilter("drain")]);
        play.scene.world.waivers.clear();
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn but_not_the_sources_that_it_has_always_dropped() {
    let attack = json!({"vrf": "default", "dst": VIP, "src": "198.51.100.7"});
    Fabric::new().with_vip().and("leaf2", filter("attack", attack, "discard".into())).play(
        |play| {
            play.change("leaf1", port("h1", false));
            play.assert_pages(VIP);
            as_if_swept_by_0_7(play);
            play.assert_pages(VIP);
            play.change("leaf1", port("h1", true));
            assert_eq!(play.pages_for(VIP), [""; 0]);
        },
    );
}
