//! An `expect` silences all that it covered, and nothing else.

use hopcheck_model::{Edit, Kind, SwitchId};
use serde_json::{Value, json};

use super::fabric::{AGGREGATE, Fabric, Play, RACKS, SPINES, expect, up, via};
use super::overlaps::{filter, unfilter};
use super::world::{port, route, unroute};

#[test]
fn each_port_that_a_mistake_denies_pages_beside_an_expected_break() {
    for [first, second] in [["80", "443"], ["443", "80"]] {
        Fabric::new().play(|play| {
            let intent =
                json!({"id": "web", "must": "reach", "match": {"vrf": "default", "dst": RACKS[0]}});
            play.scene.world.declare(&intent);
            play.mean("leaf2", [route(RACKS[0], "deny".into())], expect(Kind::Intent, RACKS[0]));
            let deny = |it: u16| {
                filter(&it.to_string(), json!({"dst": RACKS[0], "dport": it}), "deny".into())
            };
            play.change("leaf3", [80, 443].map(deny));
            play.change("leaf3", [unfilter(first)]);
            play.assert_pages(RACKS[0]);
            play.change("leaf3", [unfilter(second)]);
            play.assert_silent();
        });
    }
}

#[test]
fn so_does_the_middle_of_a_range_whose_ends_are_mended() {
    Fabric::new().play(|play| {
        let intent =
            json!({"id": "web", "must": "reach", "match": {"vrf": "default", "dst": RACKS[0]}});
        play.scene.world.declare(&intent);
        play.mean("leaf2", [route(RACKS[0], "deny".into())], expect(Kind::Intent, RACKS[0]));
        for ports in [[80, 90], [81, 89], [84, 86]] {
            let matching = json!({"dst": RACKS[0], "dport": ports});
            play.change("leaf3", [filter("f", matching, "deny".into())]);
        }
        play.assert_pages(RACKS[0]);
        play.change("leaf3", [unfilter("f")]);
        play.assert_silent();
    });
}

#[test]
fn so_does_it_beside_an_expected_black_hole() {
    let fabric = Fabric::new().and("leaf3", via(RACKS[0], &["up2"]));
    fabric.play(|play| {
        let null = [route(RACKS[0], "discard".into())];
        play.mean("spine1", null, expect(Kind::BlackHole, RACKS[0]));
        for ports in [[80, 90], [84, 86]] {
            let matching = json!({"vrf": "default", "dst": RACKS[0], "dport": ports});
            play.change("leaf3", [filter("f", matching, json!({"ports": ["up1"]}))]);
        }
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn an_expect_that_joins_a_break_which_pages_excuses_nothing_until_it_is_repeated() {
    Fabric::new().play(|play| {
        let intent =
            json!({"id": "web", "must": "reach", "match": {"vrf": "default", "dst": RACKS[0]}});
        play.scene.world.declare(&intent);
        let (deny, meant) = ([route(RACKS[0], "deny".into())], expect(Kind::Intent, RACKS[0]));
        play.change("leaf3", deny.clone());
        play.mean("leaf2", deny.clone(), meant.clone());
        play.assert_pages(RACKS[0]);
        play.change("leaf3", [up(RACKS[0])]);
        play.assert_pages(RACKS[0]);
        play.change("leaf2", [up(RACKS[0])]);
        play.mean("leaf2", deny, meant);
        play.assert_silent();
    });
}

#[test]
fn traffic_that_comes_to_an_expected_null_route_by_way_of_another_fault_pages() {
    let fabric = Fabric::new().and("leaf2", via(RACKS[0], &["up1"]));
    let fabric =
        fabric.and("leaf3", route(RACKS[0], "deny".into())).and("spine2", via(RACKS[0], &[]));
    for ports in [&["up1", "up2"][..], &["up2"]] {
        fabric.play(|play| {
            let null = [route(RACKS[0], "discard".into())];
            play.mean("spine1", null, expect(Kind::BlackHole, RACKS[0]));
            play.change("leaf3", [via(RACKS[0], ports)]);
            play.change("leaf3", [via(RACKS[0], &["up1"])]);
            play.assert_pages(RACKS[0]);
            play.change("leaf3", [route(RACKS[0], "deny".into())]);
            play.assert_silent();
        });
    }
}

#[test]
fn a_new_switch_that_is_expected_to_have_no_routes_is_silent() {
    Fabric::new().play(|play| {
        let (id, name) = (SwitchId(5), "leaf4".into());
        let edit = Edit::AddSwitch { id, name, transit: false, u_turns: true };
        assert!(play.edit(edit, Some(expect(Kind::BlackHole, AGGREGATE))).is_expected());
        play.assert_silent();
    });
}

#[test]
fn so_is_an_expected_dead_end_at_an_entry() {
    Fabric::new().play(|play| {
        let dst = "10.1.9.0/24";
        for spine in SPINES {
            play.mean(spine, [via(dst, &["d1"])], expect(Kind::BlackHole, dst));
        }
        play.mean("leaf2", [up(dst)], expect(Kind::BlackHole, dst));
        play.assert_silent();
    });
}

#[test]
fn a_route_that_is_not_back_after_an_expected_shut_pages() {
    Fabric::new().play(|play| {
        play.mean("leaf1", port("h1", false), expect(Kind::BlackHole, RACKS[0]));
        SPINES.iter().for_each(|it| _ = play.change(it, [unroute(RACKS[0])]));
        play.assert_silent();
        play.scene.leader.fail_over();
        play.change("leaf1", port("h1", true));
        play.change("spine1", [via(RACKS[0], &["d1"])]);
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn so_does_one_that_is_not_back_after_an_expected_shut_of_its_link() {
    Fabric::new().play(|play| {
        play.mean("spine1", port("d1", false), expect(Kind::BlackHole, RACKS[0]));
        play.change("spine1", [unroute(RACKS[0])]);
        play.change("spine1", port("d1", true));
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn but_only_once_both_ends_are_up_and_the_route_has_had_its_time() {
    Fabric::new().play(|play| {
        play.mean("spine1", port("d1", false), expect(Kind::BlackHole, AGGREGATE));
        play.change("leaf1", port("up1", false));
        play.change("spine1", [unroute(RACKS[0])]);
        play.change("spine1", port("d1", true));
        play.assert_silent();
        play.scene.leader.fail_over();
        play.scene.world.submit("leaf1", port("up1", true));
        play.scene.round();
        assert_eq!(play.scene.leader.paged.len(), 0);
        play.assert_pages(RACKS[0]);
        play.mend();
    });
}

#[test]
fn a_host_port_stays_shut_on_purpose_when_the_links_that_were_shut_with_it_return() {
    Fabric::new().play(|play| {
        let ports = |all: &[&str], up| Vec::from_iter(all.iter().flat_map(|it| port(it, up)));
        play.mean(
            "leaf1",
            ports(&["h1", "up1", "up2"], false),
            expect(Kind::BlackHole, "0.0.0.0/0"),
        );
        play.change("leaf1", ports(&["up1", "up2"], true));
        play.assert_silent();
    });
}

#[test]
fn a_route_that_is_not_back_pages_while_another_link_of_that_shut_is_down() {
    Fabric::new().play(|play| {
        let both = [port("d1", false), port("d2", false)].concat();
        play.mean("spine1", both, expect(Kind::BlackHole, AGGREGATE));
        play.change("spine1", [unroute(RACKS[0]), unroute(RACKS[1])]);
        play.mean("spine1", port("d1", true), expect(Kind::BlackHole, RACKS[1]));
        play.assert_pages(RACKS[0]);
        assert_eq!(play.pages_for(RACKS[1]), [""; 0]);
    });
}

#[test]
fn so_it_does_while_a_host_port_or_its_other_way_is_still_shut() {
    for other in [&["up2"][..], &["up2", "h2"]] {
        Fabric::new().play(|play| {
            let all = other.iter().chain(&["up1"]).flat_map(|it| port(it, false));
            play.mean("leaf1", Vec::from_iter(all), expect(Kind::BlackHole, AGGREGATE));
            play.change("leaf1", [unroute(RACKS[1])]);
            play.change("spine2", [unroute(RACKS[0])]);
            play.assert_silent();
            play.scene.leader.fail_over();
            play.change("leaf1", port("up1", true));
            play.assert_pages(RACKS[1]);
            assert_eq!(play.pages_for(RACKS[0]), [""; 0]);
        });
    }
}

#[test]
fn a_route_that_is_moved_to_another_shut_link_waits_for_that_if_it_says_so() {
    for is_meant in [true, false] {
        Fabric::new().play(|play| {
            for link in ["d1", "d2"] {
                play.mean("spine1", port(link, false), expect(Kind::BlackHole, AGGREGATE));
            }
            let expected = is_meant.then(|| expect(Kind::BlackHole, RACKS[0]));
            play.scene.world.submit_with("spine1", vec![via(RACKS[0], &["d2"])], expected);
            play.change("spine1", port("d1", true));
            assert_eq!(play.pages_for(RACKS[0]).is_empty(), is_meant);
        });
    }
}

#[test]
fn so_it_does_beside_an_expected_loop() {
    let fabric = Fabric::new().and("leaf3", via(RACKS[0], &["up2"]));
    fabric.play(|play| {
        play.mean("spine1", [via(RACKS[0], &["d2"])], expect(Kind::Loop, RACKS[0]));
        for ports in [[80, 90], [81, 89], [84, 86]] {
            let matching = json!({"vrf": "default", "dst": RACKS[0], "dport": ports});
            play.change("leaf3", [filter("f", matching, json!({"ports": ["up1"]}))]);
        }
        play.assert_pages(RACKS[0]);
        play.change("leaf3", [unfilter("f")]);
        play.assert_silent();
    });
}

#[test]
fn an_expected_filter_stays_excused_when_it_is_renamed_resynced_or_narrowed() {
    let fabric = Fabric::new();
    let null = |id, dport| filter(id, json!({"dst": RACKS[0], "dport": dport}), "discard".into());
    fabric.play(|play| {
        play.mean("spine1", [null("gated", [80, 90])], expect(Kind::BlackHole, RACKS[0]));
        play.change("spine1", [unfilter("gated"), null("own", [80, 90])]);
        play.assert_silent();
        let base = fabric.tables.iter().find(|it| it.0 == "spine1").unwrap().1.clone();
        play.change("spine1", [vec![json!({"op": "clear"}), null("own", [80, 90])], base].concat());
        play.change("spine1", [null("own", [80, 85])]);
        play.assert_silent();
        play.change("spine1", [null("mistake", [80, 85])]);
        play.change("spine1", [route(RACKS[0], "discard".into())]);
        play.change("spine1", [via(RACKS[0], &["d1"])]);
        play.assert_silent();
        play.change("spine1", [unfilter("own")]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn an_expected_null_route_is_silent_through_a_drain_that_hides_it() {
    Fabric::new().play(|play| {
        play.mean("spine1", [route(RACKS[0], "discard".into())], expect(Kind::BlackHole, RACKS[0]));
        let uplinks = |up| [port("up1", up), port("up2", up)].concat();
        play.mean("leaf2", uplinks(false), expect(Kind::BlackHole, "0.0.0.0/0"));
        play.assert_silent();
        play.scene.leader.fail_over();
        play.change("leaf2", uplinks(true));
        play.assert_silent();
    });
}

#[test]
fn traffic_that_is_sent_into_an_expected_fault_while_nothing_delivers_it_pages_once_something_does()
{
    let fabric = Fabric::new().and("leaf3", via(RACKS[0], &["up2"]));
    fabric.play(|play| {
        play.mean("spine1", [route(RACKS[0], "discard".into())], expect(Kind::BlackHole, RACKS[0]));
        play.change("leaf1", [filter("f", json!({"dst": RACKS[0], "dport": 22}), "deny".into())]);
        let matching = json!({"vrf": "default", "dst": RACKS[0], "dport": 22});
        let astray = filter("f", matching, json!({"ports": ["up1"]}));
        assert!(play.change("leaf3", [astray]).is_safe());
        play.change("leaf1", [unfilter("f")]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn an_expected_break_pages_once_its_intent_asks_for_more() {
    Fabric::new().and("leaf3", route(RACKS[0], "deny".into())).play(|play| {
        let intent = |from| {
            json!({"id": "web", "must": "reach", "from": [{"switch": from}],
                "match": {"vrf": "default", "dst": RACKS[0]}})
        };
        play.scene.world.declare(&intent("leaf2"));
        play.mean("leaf2", [route(RACKS[0], "deny".into())], expect(Kind::Intent, RACKS[0]));
        play.scene.world.declare(&intent("leaf2"));
        play.assert_silent();
        play.scene.world.declare(&intent("leaf*"));
        play.assert_pages(RACKS[0]);
    });
}

/// leaf3 sends the rack's packets by spine2, where a filter can turn them to spine1's expected null route.
fn beside_a_null_route(scene: impl Fn(&mut Play)) {
    let fabric = Fabric::new().and("leaf2", via(RACKS[0], &["up1"]));
    fabric.and("leaf3", via(RACKS[0], &["up2"])).play(|play| {
        play.mean("spine1", [route(RACKS[0], "discard".into())], expect(Kind::BlackHole, RACKS[0]));
        scene(play);
    });
}

fn turn(dport: u16, way: &str) -> [Value; 1] {
    let matching = json!({"vrf": "default", "dst": RACKS[0], "dport": dport});
    [filter(&dport.to_string(), matching, json!({"ports": [way]}))]
}

#[test]
fn a_loss_that_returns_as_it_was_expected_pages_after_a_mistake() {
    beside_a_null_route(|play| {
        play.change("leaf3", turn(80, "up1"));
        play.change("leaf3", [unfilter("80")]);
        play.change("leaf2", turn(80, "up2"));
        play.change("leaf2", [unfilter("80")]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn so_it_does_if_nothing_delivers_its_packets_when_it_returns() {
    beside_a_null_route(|play| {
        play.change("leaf3", turn(80, "up1"));
        play.change("leaf3", [unfilter("80")]);
        play.change("leaf2", turn(80, "up2"));
        play.change("leaf1", [filter("f", json!({"dst": RACKS[0], "dport": 80}), "deny".into())]);
        assert!(play.change("leaf2", [unfilter("80")]).is_safe());
        play.change("leaf1", [unfilter("f")]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn so_it_does_if_the_mistake_was_for_another_port_and_still_stood() {
    beside_a_null_route(|play| {
        play.change("leaf3", turn(80, "up1"));
        play.change("leaf2", turn(443, "up2"));
        play.change("leaf2", [unfilter("443")]);
        play.change("leaf3", [unfilter("80")]);
        play.assert_pages(RACKS[0]);
    });
}

#[test]
fn mistakes_for_two_ports_leave_an_expected_fault_silent_however_they_interleave() {
    for mended in [["80", "443"], ["443", "80"]] {
        beside_a_null_route(|play| {
            play.change("leaf3", turn(80, "up1"));
            play.change("leaf3", turn(22, "up2"));
            play.change("leaf3", turn(443, "up1"));
            play.change("leaf3", [unfilter(mended[0])]);
            play.assert_pages(RACKS[0]);
            play.change("leaf3", [unfilter(mended[1])]);
            play.assert_silent();
        });
    }
}
