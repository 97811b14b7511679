//! What a tunnel or a leak delivered is owed, named and retired as a rack is.

use hopcheck_model::{Key, Kind, VrfId};
use serde_json::json;

use super::fabric::{AGGREGATE, Fabric, LEAVES, RACKS, SPINES, expect, in_blue, tunnel, via};
use super::world::{port, route, unroute};

fn leaking(dst: &str, leaves: &[&str]) -> Fabric {
    LEAVES.iter().fold(Fabric::new(), |fabric, leaf| {
        let action =
            if leaves.contains(leaf) { json!({"lookup": "default"}) } else { "deny".into() };
        fabric.and(leaf, in_blue(route(dst, action)))
    })
}

#[test]
fn a_rack_that_is_retired_is_so_in_a_vrf_that_leaks_to_it() {
    let blue = Key { vrf: VrfId(1), ..Key::MIN };
    for cuts in [vec![], vec![blue]] {
        leaking(AGGREGATE, &LEAVES).play(|play| {
            play.scene.leader.cuts = cuts.clone();
            play.change("leaf1", port("h1", false));
            let others = SPINES.iter().chain(&LEAVES[1..]);
            others.for_each(|it| _ = play.change(it, [unroute(RACKS[0])]));
            play.assert_pages(RACKS[0]);
            play.mean("leaf1", [unroute(RACKS[0])], expect(Kind::BlackHole, RACKS[0]));
            play.assert_silent();
        });
    }
}

#[test]
fn a_route_that_denies_retires_it_there_just_if_it_does_at_home() {
    for is_meant in [false, true] {
        leaking(AGGREGATE, &LEAVES).play(|play| {
            play.scene.leader.cuts = vec![Key { vrf: VrfId(1), ..Key::MIN }];
            play.change("leaf1", port("h1", false));
            let deny = [route(RACKS[0], "deny".into())];
            match is_meant {
                true => play.mean("leaf1", deny, expect(Kind::BlackHole, RACKS[0])),
                false => _ = play.change("leaf1", deny),
            }
            play.assert_silent();
            let others = SPINES.iter().chain(&LEAVES[1..]);
            others.for_each(|it| _ = play.change(it, [unroute(RACKS[0])]));
            assert_eq!(play.scene.settle() == 0, is_meant);
        });
    }
}

#[test]
fn unless_the_expect_leaves_that_vrf_out() {
    leaking(AGGREGATE, &LEAVES).play(|play| {
        play.change("leaf1", port("h1", false));
        let mut own = expect(Kind::BlackHole, RACKS[0]);
        own.matching.vrf = Some(VrfId(0));
        play.mean("leaf1", [unroute(RACKS[0])], own);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn nor_is_it_in_one_that_has_other_hosts_at_those_addresses() {
    let dst = "10.1.2.0/24";
    let fabric = Fabric::new()
        .with_blue()
        .and("leaf1", in_blue(route("10.9.0.0/16", json!({"lookup": "default"}))));
    // The default VRF is a leak's target for these addresses, but not blue's.
    let fabric = fabric.and("leaf3", route("10.8.0.0/16", json!({"set": {"dst": "10.1.2.7"}})));
    let tunnelled =
        LEAVES.iter().fold(fabric, |it, leaf| it.and(leaf, in_blue(tunnel("10.1.2.7/32"))));
    tunnelled.play(|play| {
        let null = [in_blue(route("10.1.2.7/32", "discard".into()))];
        SPINES.iter().for_each(|it| _ = play.change(it, null.clone()));
        play.change("leaf2", [in_blue(route(dst, "deny".into()))]);
        LEAVES.iter().for_each(|it| _ = play.change(it, null.clone()));
        play.assert_pages("10.1.2.7");
        let ops = [unroute(dst), route("10.1.2.7/32", "discard".into())];
        play.mean("leaf2", ops, expect(Kind::BlackHole, "0.0.0.0/0"));
        play.assert_pages("10.1.2.7");
    });
}

#[test]
fn a_links_subnet_is_not_owed_in_a_vrf_that_leaks_to_it() {
    let (link, ends) = ("10.9.0.0/31", ["leaf1", "spine1"]);
    let local = json!({"op": "set_local", "id": "link", "dst": link, "link": true});
    let fabric = ends.iter().fold(leaking("10.0.0.0/8", &["leaf1"]), |fabric, end| {
        fabric.and(end, route(link, "deliver".into())).and(end, local.clone())
    });
    fabric.play(|play| {
        ends.iter().for_each(|it| _ = play.change(it, [unroute(link)]));
        for _ in 0..6 {
            play.scene.round();
            assert_eq!(play.scene.leader.paged.len(), 0);
        }
        play.change("leaf1", [via(RACKS[0], &[])]);
        play.change("leaf1", [unroute(RACKS[0])]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn another_switchs_bridge_hides_no_lost_tunnel() {
    let dst = "10.1.77.0/24";
    let fabric =
        LEAVES.iter().fold(Fabric::new().with_bridge(), |it, leaf| it.and(leaf, tunnel(dst)));
    for order in [LEAVES, [LEAVES[2], LEAVES[1], LEAVES[0]]] {
        fabric.play(|play| {
            order.iter().for_each(|it| _ = play.change(it, [unroute(dst)]));
            play.assert_pages(dst);
            play.mend();
            for leaf in order {
                play.mean(leaf, [unroute(dst)], expect(Kind::BlackHole, dst));
            }
            play.assert_silent();
        });
    }
}

#[test]
fn its_own_waiver_retires_a_tunnelled_prefix_with_a_longer_route_inside() {
    let dst = "172.17.0.0/16";
    let fabric = LEAVES.iter().fold(Fabric::new(), |fabric, leaf| {
        fabric.and(leaf, tunnel(dst)).and(leaf, route("172.17.5.0/24", "deny".into()))
    });
    fabric.play(|play| {
        play.change("leaf1", port("h1", false));
        play.withdraw_everywhere(dst);
        play.change("leaf1", port("h1", true));
        assert_ne!(play.scene.settle(), 0);
        play.scene.waive(dst);
        play.assert_silent();
        play.scene.world.waivers.clear();
        play.assert_silent();
    });
}
