//! An address is owed if packets were delivered to it, and paid when they are again.

use hopcheck_model::{Edit, Kind, VrfId};
use serde_json::json;

use super::fabric::{Fabric, LEAVES, RACKS, TUNNELLED, VIP, expect, in_blue, tunnel, up, via};
use super::overlaps::{filter, unfilter};
use super::world::{port, route, unroute};

#[test]
fn a_default_route_behind_an_acl_pays_for_no_lost_rack() {
    Fabric::new().with_border().play(|play| {
        play.change("leaf1", port("h1", false));
        play.withdraw_everywhere(RACKS[0]);
        play.assert_pages(RACKS[0]);
        play.mean("border", port("isp", false), expect(Kind::BlackHole, "0.0.0.0/0"));
        play.change("border", port("isp", true));
        play.assert_pages(RACKS[0]);
        play.change("leaf1", port("h1", true));
        play.mend();
    });
}

#[test]
fn nor_does_another_switchs_declared_bridge() {
    Fabric::new().with_bridge().play(|play| {
        play.withdraw_everywhere(RACKS[0]);
        play.assert_pages(RACKS[0]);
        play.change("leaf3", [route(RACKS[0], "discard".into())]);
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn what_an_acl_always_denied_is_never_owed() {
    Fabric::new().with_border().play(|play| {
        assert!(play.change("border", [route("10.200.0.0/16", "discard".into())]).is_safe());
        play.assert_silent();
    });
}

#[test]
fn nor_is_a_dead_translation_that_goes_beside_an_expected_loss() {
    Fabric::new().and("leaf2", route(VIP, json!({"set": {"dst": "10.7.7.7"}}))).play(|play| {
        let ops = [unroute(VIP), route(RACKS[0], "discard".into())];
        play.mean("leaf2", ops, expect(Kind::BlackHole, RACKS[0]));
        play.assert_silent();
    });
}

#[test]
fn a_translated_address_that_is_withdrawn_in_its_servers_outage_stays_owed() {
    Fabric::new().with_vip().play(|play| {
        play.change("leaf1", port("h1", false));
        play.withdraw_everywhere(VIP);
        play.change("leaf1", port("h1", true));
        play.assert_pages(VIP);
        play.mend();
    });
}

#[test]
fn unless_its_translation_goes_with_an_expect() {
    Fabric::new().with_vip().play(|play| {
        play.change("leaf1", port("h1", false));
        play.mean("leaf2", [unroute(VIP)], expect(Kind::BlackHole, "203.0.113.0/24"));
        play.withdraw_everywhere(VIP);
        play.change("leaf1", port("h1", true));
        play.assert_silent();
    });
}

#[test]
fn each_wide_tunnel_that_a_change_loses_is_owed() {
    for [back, lost] in [TUNNELLED, [TUNNELLED[1], TUNNELLED[0]]] {
        Fabric::new().with_tunnels().play(|play| {
            LEAVES.iter().for_each(|it| _ = play.change(it, TUNNELLED.map(unroute)));
            LEAVES.iter().for_each(|it| _ = play.change(it, [tunnel(back)]));
            play.assert_pages(lost);
            play.mend();
        });
    }
}

#[test]
fn a_rack_that_its_own_filter_discards_is_critical_however_long_it_was_waived() {
    Fabric::new().play(|play| {
        play.scene.waive(RACKS[0]);
        play.change("leaf1", [filter("f", json!({"dst": RACKS[0]}), "discard".into())]);
        play.assert_silent();
        assert_ne!(play.scene.leader.pages.debts().owed_by(hopcheck_model::Position(1)).count(), 0);
        play.scene.world.waivers.clear();
        play.assert_pages(RACKS[0]);
        play.change("leaf1", [unfilter("f")]);
        play.assert_silent();
    });
}

#[test]
fn so_is_one_that_an_edit_cuts_off() {
    for is_whole in [false, true] {
        Fabric::new().play(|play| {
            let id = play.id("leaf1");
            let port = Edit::RemoveEdgePort(id, "h1".into());
            play.edit(if is_whole { Edit::RemoveSwitch(id) } else { port }, None);
            play.assert_pages(RACKS[0]);
            assert_eq!(play.scene.settle(), 1);
        });
    }
}

#[test]
fn the_routes_to_a_loopback_stay_owed_while_that_is_gone() {
    let dst = "10.255.0.1/32";
    let own = route(dst, "deliver".into());
    let local = json!({"op": "set_local", "id": "lo", "dst": dst});
    Fabric::new().with("leaf1", own.clone()).and("leaf1", local).play(|play| {
        play.change("leaf3", [unroute(dst)]);
        play.withdraw_everywhere(dst);
        play.assert_pages(dst);
        play.change("leaf1", [own.clone()]);
        play.assert_pages(dst);
        ["spine1", "spine2"].iter().for_each(|it| _ = play.change(it, [via(dst, &["d1"])]));
        play.change("leaf2", [up(dst)]);
        play.assert_pages(dst);
        play.mend();
    });
}

#[test]
fn what_is_owed_and_expected_in_a_vrf_outlasts_its_removal() {
    Fabric::new().with_blue().play(|play| {
        let discard = |dst| [in_blue(route(dst, "discard".into()))];
        play.change("leaf1", discard(RACKS[0]));
        play.mean("spine1", discard(RACKS[1]), expect(Kind::BlackHole, RACKS[1]));
        play.edit(Edit::RemoveVrf(VrfId(1)), None);
        play.assert_silent();
        play.edit(Edit::AddVrf { id: VrfId(1), name: "blue".into() }, None);
        play.assert_pages(RACKS[0]);
        play.change("leaf1", [in_blue(via(RACKS[0], &["h1"]))]);
        play.assert_silent();
    });
}

#[test]
fn a_waiver_retires_nothing_for_another_vrfs_page() {
    Fabric::new().with_blue().play(|play| {
        play.change("spine1", [in_blue(route(RACKS[0], "discard".into()))]);
        assert_eq!(play.scene.settle(), 1);
        play.scene.waive(RACKS[0]);
        play.change("leaf1", [route(RACKS[0], "discard".into())]);
        assert_eq!(play.scene.settle(), 1);
        play.scene.waive(RACKS[0]);
        assert_eq!(play.scene.settle(), 1);
        play.scene.world.waivers.clear();
        assert_eq!(play.scene.settle(), 2);
    });
}
