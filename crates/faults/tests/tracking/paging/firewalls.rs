//! An ACL hides no loss of an address that was delivered, and makes none of one that wasn't.

use hopcheck_model::{Key, Kind, Prefix};
use serde_json::{Value, json};

use super::fabric::{
    AGGREGATE, Fabric, LEAVES, Play, RACKS, SPINES, VIP, blocked_source, expect, via,
};
use super::overlaps::{filter, unfilter};
use super::world::{port, route, unroute};

fn fence(dst: &str) -> Value {
    filter("fence", json!({"dst": dst}), "deny".into())
}

fn firewalled() -> Fabric {
    Fabric::new().with_firewall()
}

#[test]
fn a_rack_that_admits_only_its_uplinks_pages_when_it_is_wholly_cut_off() {
    for fabric in [firewalled(), firewalled().with_bridge()] {
        fabric.play(|play| {
            SPINES.iter().for_each(|it| _ = play.change(it, [route(RACKS[0], "discard".into())]));
            play.assert_pages(RACKS[0]);
            play.mend();
        });
    }
}

#[test]
fn so_it_does_when_its_own_switch_is_the_last_to_withdraw_it() {
    firewalled().play(|play| {
        let all = SPINES.iter().chain(LEAVES.iter().rev());
        all.for_each(|it| _ = play.change(it, [unroute(RACKS[0])]));
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn unless_its_loss_was_expected() {
    firewalled().play(|play| {
        for spine in SPINES {
            play.mean(spine, [unroute(RACKS[0])], expect(Kind::BlackHole, RACKS[0]));
        }
        play.withdraw_everywhere(RACKS[0]);
        play.change("leaf1", [unfilter("web"), unfilter("rest")]);
        play.assert_silent();
    });
}

#[test]
fn routes_that_are_lost_behind_a_deny_page_whether_or_not_it_is_lifted() {
    for deny in [fence(RACKS[0]), route(RACKS[0], "deny".into())] {
        Fabric::new().play(|play| {
            play.change("leaf1", [deny.clone()]);
            play.assert_silent();
            play.scene.leader.fail_over();
            withdraw_elsewhere(play);
            play.assert_pages(RACKS[0]);
            play.change("leaf1", [unfilter("fence"), unroute(RACKS[0])]);
            play.assert_pages(RACKS[0]);
            play.mend();
        });
    }
}

#[test]
fn so_does_a_translation_unless_it_was_retired() {
    for is_meant in [false, true] {
        Fabric::new().with_vip().play(|play| {
            play.change("leaf2", [fence(VIP)]);
            if is_meant {
                play.mean("leaf2", [unroute(VIP)], expect(Kind::BlackHole, VIP));
            }
            play.withdraw_everywhere(VIP);
            match is_meant {
                true => play.assert_silent(),
                false => play.assert_pages(VIP),
            }
            play.change("leaf2", [unfilter("fence")]);
            assert_eq!(play.pages_for(VIP).is_empty(), is_meant);
            play.mend();
        });
    }
}

#[test]
fn so_does_one_that_goes_while_its_server_is_denied() {
    let mut web = filter("fence", json!({"dport": 443}), "deny".into());
    web["priority"] = 50.into();
    for (fabric, switches, deny) in [
        (Fabric::new(), &LEAVES[..1], fence(RACKS[0])),
        (Fabric::new(), &SPINES[..], fence(RACKS[0])),
        (firewalled(), &LEAVES[..1], web.clone()),
        (firewalled(), &SPINES[..], web),
    ] {
        for cut in [None, Some("128.0.0.0")] {
            fabric.clone().with_vip().play(|play| {
                play.scene.leader.cuts.extend(cut.map(key_of));
                switches.iter().for_each(|it| _ = play.change(it, [deny.clone()]));
                play.assert_silent();
                play.withdraw_everywhere(VIP);
                switches.iter().for_each(|it| _ = play.change(it, [unfilter("fence")]));
                play.assert_pages(VIP);
                play.mend();
            });
        }
    }
}

fn key_of(address: &str) -> Key {
    let dst: Prefix = address.parse().unwrap();
    Key { family: dst.family(), dst: dst.bits(), ..Key::MIN }
}

#[test]
fn a_deny_that_a_permit_no_longer_hides_is_a_fence_too() {
    let permit =
        json!({"op": "set_filter", "id": "all", "priority": 2, "match": {}, "action": "permit"});
    Fabric::new().and("leaf1", fence(RACKS[0])).and("leaf1", permit).play(|play| {
        play.change("leaf1", [unfilter("all")]);
        play.withdraw_everywhere(RACKS[0]);
        play.change("leaf1", [unfilter("fence")]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn but_not_if_they_never_delivered_or_were_retired() {
    Fabric::new().and("leaf1", fence(RACKS[0])).play(|play| {
        play.change("leaf2", [fence(RACKS[1])]);
        play.change("leaf3", [fence(RACKS[2])]);
        play.mean("leaf2", [unroute(RACKS[1])], expect(Kind::BlackHole, RACKS[1]));
        play.mean("leaf3", [route(RACKS[2], "deny".into())], expect(Kind::BlackHole, RACKS[2]));
        RACKS.iter().for_each(|it| play.withdraw_everywhere(it));
        LEAVES.iter().for_each(|it| _ = play.change(it, [unfilter("fence")]));
        play.assert_silent();
    });
}

#[test]
fn a_blocked_host_can_be_null_routed_as_well() {
    Fabric::new().with_border().play(|play| {
        play.change("border", [fence("198.51.100.9/32")]);
        assert!(play.change("border", [route("198.51.100.9/32", "discard".into())]).is_safe());
        play.assert_silent();
    });
}

#[test]
fn a_translated_address_stays_owed_however_many_sources_its_server_blocks() {
    for count in [20, 300] {
        Fabric::new().with_vip().with_blocklist(count).play(|play| {
            play.change("leaf1", port("h1", false));
            play.withdraw_everywhere(VIP);
            play.change("leaf1", port("h1", true));
            play.assert_pages(VIP);
            play.mend();
            play.mean("leaf2", [unroute(VIP)], expect(Kind::BlackHole, VIP));
            play.assert_silent();
            assert!(!play.scene.leader.is_unchecked);
        });
    }
}

#[test]
fn a_route_that_denies_retires_an_address_only_with_an_expect() {
    for (dst, home, is_meant) in
        [false, true].into_iter().flat_map(|it| [(VIP, "leaf2", it), (RACKS[0], "leaf1", it)])
    {
        let fabric = if dst == VIP { Fabric::new().with_vip() } else { Fabric::new() };
        for (has_an_outage, is_fenced) in [(false, false), (true, false), (true, dst != VIP)] {
            fabric.play(|play| {
                play.change("leaf1", port("h1", !has_an_outage));
                if is_fenced {
                    play.change("leaf1", [port("h1", true), vec![fence(dst)]].concat());
                }
                let deny = [route(dst, "deny".into())];
                match is_meant {
                    true => play.mean(home, deny, expect(Kind::BlackHole, dst)),
                    false => _ = play.change(home, deny),
                }
                play.change("leaf1", port("h1", true));
                play.assert_silent();
                for other in LEAVES.iter().chain(&SPINES).filter(|it| **it != home) {
                    assert!(play.change(other, [unroute(dst)]).is_safe());
                }
                assert_eq!(play.pages_for(dst).is_empty(), is_meant, "{dst} {has_an_outage}");
            });
        }
    }
}

#[test]
fn so_it_ends_the_page_of_no_loss_that_still_stands() {
    Fabric::new().play(|play| {
        play.change("leaf1", port("h1", false));
        play.change("spine1", [unroute(RACKS[0])]);
        play.change("leaf2", [via(RACKS[0], &["up2"])]);
        play.change("leaf3", [route(RACKS[0], "discard".into())]);
        play.change("leaf1", [route(RACKS[0], "deny".into())]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn no_other_deny_stands_in_for_a_fence_that_is_lifted() {
    let rule = |id: &str, priority: i64, matching: Value, action: &str| json!({"op": "set_filter", "id": id, "priority": priority, "match": matching, "action": action});
    let mut egress = rule("private", 1, json!({"dst": "10.0.0.0/8"}), "deny");
    (egress["stage"], egress["ports"]) = (json!("out"), json!(["h2"]));
    for other in [rule("rest", -2, json!({}), "deny"), egress] {
        let ours = rule("ours", -1, json!({"dst": "10.0.0.0/8"}), "permit");
        Fabric::new().and("leaf1", ours).and("leaf1", other).play(|play| {
            play.change("leaf1", [fence(RACKS[0])]);
            play.withdraw_everywhere(RACKS[0]);
            play.assert_pages(RACKS[0]);
            play.change("leaf1", [unfilter("fence")]);
            play.assert_pages(RACKS[0]);
        });
    }
}

#[test]
fn a_loss_behind_an_old_deny_has_its_time_to_converge() {
    Fabric::new().play(|play| {
        play.change("leaf1", [fence(RACKS[0])]);
        play.assert_silent();
        play.scene.world.submit("spine1", vec![unroute(RACKS[0])]);
        play.scene.round();
        assert_eq!(play.scene.leader.paged.len(), 0);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn sources_that_were_always_dropped_keep_no_mended_translation_critical() {
    let fabric = (0..20).fold(Fabric::new().with_vip(), |fabric, it| {
        let src = format!("{}.{}.3.{it}", 20 + it * 5, it * 7);
        fabric.and(
            "leaf2",
            filter(&src, json!({"vrf": "default", "dst": VIP, "src": src}), "discard".into()),
        )
    });
    fabric.play(|play| {
        play.change("leaf1", port("h1", false));
        play.assert_pages(VIP);
        play.change("leaf1", port("h1", true));
        assert_eq!(play.pages_for(VIP), [""; 0]);
    });
}

#[test]
fn a_firewalled_rack_pages_if_the_other_leaves_withdraw_it_before_the_spines() {
    firewalled().play(|play| {
        let all = LEAVES[1..].iter().chain(&SPINES).chain(&LEAVES[..1]);
        all.for_each(|it| _ = play.change(it, [unroute(RACKS[0])]));
        play.assert_pages(RACKS[0]);
    });
}

fn withdraw_elsewhere(play: &mut Play) {
    SPINES.iter().chain(&LEAVES[1..]).for_each(|it| _ = play.change(it, [unroute(RACKS[0])]));
}

#[test]
fn or_behind_a_deny() {
    for is_lifted_first in [false, true] {
        firewalled().play(|play| {
            let mut deny = fence(RACKS[0]);
            deny["priority"] = 50.into();
            play.change("leaf1", [deny]);
            if !is_lifted_first {
                withdraw_elsewhere(play);
                play.assert_pages(RACKS[0]);
            }
            play.change("leaf1", [unfilter("fence")]);
            withdraw_elsewhere(play);
            play.assert_pages(RACKS[0]);
            play.mend();
        });
    }
}

#[test]
fn or_during_an_expected_shut_once_that_is_over() {
    for (switch, ports) in [("leaf1", &["h1"][..]), ("leaf1", &["up1", "up2"]), ("spine2", &["d1"])]
    {
        let set = |up| Vec::from_iter(ports.iter().flat_map(|it| port(it, up)));
        firewalled().play(|play| {
            if switch == "spine2" {
                play.mean("spine1", set(false), expect(Kind::BlackHole, AGGREGATE));
            }
            play.mean(switch, set(false), expect(Kind::BlackHole, AGGREGATE));
            withdraw_elsewhere(play);
            play.assert_silent();
            play.scene.leader.fail_over();
            play.change(switch, set(true));
            play.assert_pages(RACKS[0]);
            play.change("spine1", port("d1", true));
            play.mend();
        });
    }
}

#[test]
fn unless_it_was_retired_meanwhile_or_never_worked() {
    let unreached = filter("new", json!({"dst": "10.1.9.0/24"}), "deny".into());
    firewalled().and("leaf1", via("10.1.9.0/24", &["h1"])).and("leaf1", unreached).play(|play| {
        play.mean("leaf1", port("h1", false), expect(Kind::BlackHole, AGGREGATE));
        for other in SPINES.iter().chain(&LEAVES[1..]) {
            play.mean(other, [unroute(RACKS[0])], expect(Kind::BlackHole, RACKS[0]));
        }
        play.change("leaf1", port("h1", true));
        play.assert_silent();
    });
}

#[test]
fn another_switchs_bridge_hides_no_firewalled_rack() {
    firewalled().with_bridge().play(|play| {
        withdraw_elsewhere(play);
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn nor_do_other_switches_denies() {
    firewalled().play(|play| {
        SPINES.iter().for_each(|it| _ = play.change(it, [fence(RACKS[0])]));
        play.assert_silent();
        withdraw_elsewhere(play);
        SPINES.iter().for_each(|it| _ = play.change(it, [unfilter("fence")]));
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn a_deny_with_an_expect_retires_what_it_ends() {
    Fabric::new().play(|play| {
        play.mean("leaf1", [fence(RACKS[0])], expect(Kind::BlackHole, AGGREGATE));
        play.change("leaf2", [fence(RACKS[1])]);
        RACKS[..2].iter().for_each(|it| play.withdraw_everywhere(it));
        play.assert_pages(RACKS[1]);
        assert_eq!(play.pages_for(RACKS[0]), [""; 0]);
    });
}

#[test]
fn a_firewalled_rack_that_goes_behind_an_expected_shut_is_silent_until_an_uplink_is_back() {
    let set = |up| [port("up1", up), port("up2", up)].concat();
    firewalled().play(|play| {
        play.mean("leaf1", set(false), expect(Kind::BlackHole, AGGREGATE));
        play.withdraw_everywhere(RACKS[0]);
        play.assert_silent();
        play.scene.leader.fail_over();
        play.change("leaf1", set(true));
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn of_racks_that_were_shut_together_only_that_of_the_opened_port_falls_due() {
    let other = "10.1.9.0/24";
    Fabric::new().with("leaf1", via(other, &["h2"])).play(|play| {
        let shut = [port("h1", false), port("h2", false)].concat();
        play.mean("leaf1", shut, expect(Kind::BlackHole, AGGREGATE));
        [RACKS[0], other].iter().for_each(|it| play.withdraw_everywhere(it));
        play.assert_silent();
        play.change("leaf1", port("h2", true));
        play.assert_pages(other);
        assert_eq!(play.pages_for(RACKS[0]), [""; 0]);
    });
}

#[test]
fn a_port_that_a_firewall_always_denied_is_not_critical_once_an_outage_is_over() {
    firewalled().play(|play| {
        play.change("leaf1", port("h1", false));
        play.change(
            "spine1",
            [filter("http", json!({"dst": RACKS[0], "dport": 80}), "discard".into())],
        );
        play.assert_pages(RACKS[0]);
        play.change("leaf1", port("h1", true));
        play.assert_silent();
        play.withdraw_everywhere(RACKS[0]);
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn nor_is_one_of_many_denied_sources_of_a_translated_address() {
    Fabric::new().with_vip().with_blocklist(300).play(|play| {
        play.change("leaf1", port("h1", false));
        play.assert_pages(VIP);
        play.change("leaf1", port("h1", true));
        play.change(
            "spine1",
            [filter("drop", json!({"src": blocked_source(1), "dst": VIP}), "discard".into())],
        );
        assert_eq!(play.pages_for(VIP), [""; 0]);
    });
}

#[test]
fn a_translated_address_stays_owed_beside_many_dropped_sources() {
    let fabric = (0..300).fold(Fabric::new().with_vip(), |fabric, it| {
        let src = blocked_source(it);
        fabric.and("leaf2", filter(&src, json!({"dst": VIP, "src": src}), "discard".into()))
    });
    fabric.play(|play| {
        play.change("leaf1", port("h1", false));
        play.withdraw_everywhere(VIP);
        play.change("leaf1", port("h1", true));
        play.assert_pages(VIP);
        assert!(!play.scene.leader.is_unchecked);
        play.change("leaf2", [route(VIP, json!({"set": {"dst": "10.1.1.5"}}))]);
        SPINES.iter().for_each(|it| _ = play.change(it, [via(VIP, &["d2"])]));
        [LEAVES[0], LEAVES[2]].iter().for_each(|it| _ = play.change(it, [via(VIP, &["up1"])]));
        assert_eq!(play.pages_for(VIP), [""; 0]);
    });
}
