//! An alert goes on while anything that its change cut off stays so, whatever else happens meanwhile.

use hopcheck_ledger::Settings;
use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::world::{LINK_SUBNETS, World, port, route, unroute};

fn subnets(second: usize, count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|it| format!("10.{second}.{}.0/24", 2 * it)))
}

fn out_of(way: &str, dsts: &[String]) -> Vec<Value> {
    Vec::from_iter(dsts.iter().map(|it| route(it, json!({"ports": [way]}))))
}

/// tor2 has these subnets, each list behind one port. What is withdrawn meets a null route.
fn rack(ports: &[(&str, &[String])]) -> Scene {
    let mut scene = Scene::new(Settings::default());
    for switch in ["tor1", "tor2", "spine1", "spine2"] {
        scene.world.submit(switch, vec![route("10.0.0.0/8", "discard".into())]);
    }
    for (host, dsts) in ports {
        for (switch, way) in [("spine1", "t2"), ("spine2", "t2"), ("tor1", "up1"), ("tor2", host)] {
            scene.world.submit(switch, out_of(way, dsts));
        }
    }
    assert_eq!(scene.settle(), 0);
    scene
}

#[test]
fn prefixes_that_come_back_as_fast_as_they_are_looked_at_page_until_the_last_is_back() {
    let all = subnets(3, 40);
    let mut scene = rack(&[("h", &all)]);
    scene.world.submit("tor2", all.iter().map(|it| unroute(it)).collect());
    assert_eq!(scene.settle(), 1);
    for dst in &all[..39] {
        scene.round_with(|scene| scene.lead("tor2", dst, &["h"]));
    }
    assert_eq!(scene.settle(), 1);
    scene.lead("tor2", &all[39], &["h"]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn another_port_that_is_shut_ends_no_alert_and_keeps_none_up() {
    let (pair, others) = (subnets(9, 2), subnets(2, 30));
    let mut scene = rack(&[("h", &pair), ("h2", &others)]);
    scene.world.submit("tor2", pair.iter().map(|it| unroute(it)).collect());
    assert_eq!(scene.settle(), 1);
    scene.world.submit_with_expect("tor2", port("h2", false), json!({"dst": "10.2.0.0/16"}));
    for (dst, left) in pair.iter().zip([1, 0]) {
        scene.lead("tor2", dst, &["h"]);
        assert_eq!(scene.settle(), left);
    }
}

#[test]
fn a_route_that_goes_in_a_flap_pages_behind_the_losses_of_other_changes() {
    let (pair, others) = (subnets(9, 2), subnets(2, 30));
    let withdrawn = Vec::from_iter(others.iter().map(|it| unroute(it)));
    for [harm, mend] in [[port("h2", false), port("h2", true)], [withdrawn, out_of("h2", &others)]]
    {
        let mut scene = rack(&[("h", &pair), ("h2", &others)]);
        scene.world.submit_with_expect("tor2", vec![unroute("10.0.0.4/30")], json!({}));
        for ops in [port("h", false), harm, vec![unroute(&pair[1])], port("h", true), mend] {
            scene.world.submit("tor2", ops);
            assert_ne!(scene.settle(), 0);
        }
        scene.lead("tor2", &pair[1], &["h"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn so_does_a_filter_that_goes_in_a_flap() {
    let pair = subnets(9, 2);
    for lost in &pair {
        let mut scene = rack(&[("h2", &pair)]);
        let filter = |dst: &String| {
            json!({"op": "set_filter", "id": dst, "priority": 1, "match": {"dst": dst},
                "action": {"ports": ["h2"]}})
        };
        scene.world.submit("tor2", pair.iter().flat_map(|it| [filter(it), unroute(it)]).collect());
        scene.world.submit("tor2", port("h2", false));
        assert_eq!(scene.settle(), 1);
        scene.world.submit("tor2", vec![json!({"op": "delete_filter", "id": lost})]);
        scene.world.submit("tor2", port("h2", true));
        assert_eq!(scene.settle(), 1, "{lost}");
    }
}

#[test]
fn so_does_a_route_that_a_transit_switch_withdraws_while_its_link_is_down() {
    let pair = subnets(9, 2);
    for lost in &pair {
        let mut scene = rack(&[]);
        scene.world.submit("tor2", out_of("up1", &pair));
        for switch in ["tor1", "spine2"] {
            scene.world.submit(switch, pair.iter().map(|it| route(it, "deny".into())).collect());
        }
        scene.world.submit("spine1", pair.iter().map(|it| route(it, "deliver".into())).collect());
        assert_eq!(scene.settle(), 0);
        scene.world.submit("tor2", port("up1", false));
        assert_ne!(scene.settle(), 0);
        scene.world.submit("spine1", vec![unroute(lost)]);
        scene.world.submit("tor2", port("up1", true));
        assert_eq!(scene.settle(), 1, "{lost}");
    }
}

#[test]
fn a_prefix_that_is_retired_with_an_expect_in_a_flap_pages_no_one_after_a_resync() {
    let pair = subnets(9, 2);
    for is_retired_by_it in [true, false] {
        let mut scene = rack(&[("h2", &pair)]);
        scene.world.submit("tor2", port("h2", false));
        assert_eq!(scene.settle(), 1);
        let mut resync = vec![json!({"op": "clear"}), route("10.0.0.0/8", "discard".into())];
        resync.extend(out_of("h2", &pair[..1]));
        resync.extend(out_of("h", &["10.0.0.4/30".into()]));
        resync.push(route("10.0.0.0/30", json!({"ports": ["up1", "up2"]})));
        if is_retired_by_it {
            scene.world.submit_with_expect("tor2", resync, json!({"dst": pair[1]}));
        } else {
            scene.world.submit_with_expect(
                "tor2",
                vec![unroute(&pair[1])],
                json!({"dst": pair[1]}),
            );
            scene.world.submit("tor2", resync);
        }
        scene.world.submit("tor2", port("h2", true));
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_prefix_pages_until_it_is_delivered_however_loops_and_losses_take_turns() {
    let one = subnets(9, 1);
    let (looped, gone) = (out_of("up1", &one), vec![unroute(&one[0])]);
    let policy = json!({"op": "set_filter", "id": "f", "priority": 1, "match": {"dst": one[0]},
        "action": {"ports": ["up1"]}});
    let no_policy = json!({"op": "delete_filter", "id": "f"});
    let flap = [false, true].map(|up| ("tor1", port("h", up)));
    let on_tor2 = |ops: &[Value]| ("tor2", ops.to_vec());
    for steps in [
        [&[on_tor2(&looped)][..], &flap, &[on_tor2(&gone)]].concat(),
        [&port("h2", false), &looped, &gone, &looped, &gone].map(|it| on_tor2(it)).into(),
        vec![on_tor2(&[policy]), on_tor2(&gone), on_tor2(&[no_policy])],
    ] {
        let mut scene = rack(&[("h2", &one)]);
        for (switch, ops) in steps {
            scene.world.submit(switch, ops);
            assert_ne!(scene.settle(), 0);
        }
        assert_eq!(scene.settle(), 1);
        assert_eq!(scene.leader.paged("kind"), ["black_hole"].into());
        scene.world.submit("tor2", [port("h2", true), out_of("h2", &one)].concat());
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_links_subnet_that_loops_as_it_is_retired_and_is_then_dropped_pages_no_one() {
    let mut scene = Scene::new(Settings::default());
    let looped = route(LINK_SUBNETS[1], json!({"ports": ["up1", "up2"]}));
    scene.world.submit("tor2", vec![looped, json!({"op": "delete_local", "id": "l"})]);
    scene.world.submit("tor2", vec![route(LINK_SUBNETS[1], "discard".into())]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_null_route_has_the_expect_of_its_own_change_however_many_ports_flap_afterwards() {
    for (is_meant, switch) in [(false, "tor1"), (true, "tor1"), (false, "tor2"), (true, "tor2")] {
        for mut scene in Scene::of_both_sizes() {
            scene.world.submit("tor2", port("h", false));
            assert_eq!(scene.audit(), 1);
            let mut submit = |switch, ops, expects| match expects {
                true => _ = scene.world.submit_with_expect(switch, ops, json!({})),
                false => _ = scene.world.submit(switch, ops),
            };
            submit(["tor1", "spine1"][usize::from(is_meant)], null(), is_meant);
            (0..60).for_each(|it| submit(switch, port("h2", it % 2 == 1), !is_meant));
            scene.world.submit("tor2", port("h", true));
            assert_eq!(scene.audit(), usize::from(!is_meant), "{is_meant} {switch}");
        }
    }
    fn null() -> Vec<Value> {
        vec![route(HOSTS[0], "discard".into())]
    }
}

#[test]
fn a_route_out_of_an_undeclared_port_becomes_critical_once_its_prefix_is_delivered() {
    let pair = subnets(9, 2);
    for live in pair.chunks(1) {
        let mut scene = rack(&[]);
        scene.world.submit("tor1", out_of("eth9", &pair));
        assert_eq!(scene.settle(), 1);
        assert_eq!(scene.leader.paged("severity"), ["warning"].into());
        for (switch, way) in [("spine1", "t2"), ("spine2", "t2"), ("tor2", "h")] {
            scene.world.submit(switch, out_of(way, live));
        }
        scene.audit();
        assert!(scene.leader.paged("severity").contains("critical"), "{live:?}");
        scene.world.submit("tor1", vec![unroute(&pair[0]), unroute(&pair[1])]);
        scene.world.submit("tor1", out_of("up1", live));
        assert_eq!(scene.audit(), 0);
    }
}

#[test]
fn a_loss_that_ends_a_loop_and_has_a_verdict_of_its_own_waits_its_time() {
    let mut scene = Scene::new(Settings::default());
    scene.lead("tor1", HOSTS[0], &["up2"]);
    scene.lead("spine2", HOSTS[0], &["t1"]);
    assert_eq!(scene.settle(), 1);
    assert!(!scene.world.submit("spine2", vec![route(HOSTS[0], "discard".into())]).is_safe());
    let ledger = scene.world.ledger();
    for _ in 0..5 {
        scene.leader.track(&ledger, &[], scene.now_ms, false);
        scene.leader.follow(&ledger, &[], scene.now_ms);
        scene.leader.send(&ledger, &[], scene.now_ms);
        assert!(!scene.leader.paged("kind").contains("black_hole"));
    }
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("kind"), ["black_hole"].into());
}

#[test]
fn the_prefix_that_an_alert_shows_can_be_retired_with_an_expect_in_a_flap_too() {
    let one = subnets(9, 1);
    let mut scene = rack(&[("h2", &one)]);
    scene.world.submit("tor2", port("h2", false));
    assert_eq!(scene.settle(), 1);
    scene.world.submit_with_expect("tor2", vec![unroute(&one[0])], json!({"dst": one[0]}));
    scene.world.submit("tor2", port("h2", true));
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_later_expect_excuses_neither_another_prefix_nor_a_loss_that_it_only_repeats() {
    let pair = subnets(9, 2);
    for [retired, lost] in [[&pair[0], &pair[1]], [&pair[1], &pair[0]]] {
        let mut scene = rack(&[("h2", &pair)]);
        scene.world.submit("tor2", port("h2", false));
        assert_eq!(scene.settle(), 1);
        scene.world.submit("tor2", vec![unroute(lost)]);
        scene.world.submit_with_expect("tor2", vec![unroute(retired)], json!({"dst": retired}));
        assert_eq!(scene.settle(), 1);
        scene.world.submit("tor2", port("h2", true));
        assert_eq!(scene.settle(), 1);
        scene.world.submit_with_expect("tor2", vec![unroute(lost)], json!({}));
        assert_eq!(scene.settle(), 1, "{lost}");
        scene.lead("tor2", lost, &["h2"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn withdrawn_prefixes_page_until_the_last_is_back_or_waived() {
    let all = subnets(3, 3);
    for (last, has_paged) in all.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = rack(&[("h", &all)]);
        scene.world.submit("tor2", all.iter().map(|it| unroute(it)).collect());
        assert!(!has_paged || scene.settle() == 1);
        // By another port, so that something is left of the change.
        all.iter().filter(|it| *it != last).for_each(|it| scene.lead("tor2", it, &["h2"]));
        assert_eq!(scene.settle(), 1, "{last}");
        scene.leader.fail_over();
        assert_eq!(scene.settle(), 1, "{last}");
        match has_paged {
            true => scene.lead("tor2", last, &["h2"]),
            false => scene.waive(last),
        }
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_route_that_goes_in_a_flap_pages_behind_hundreds_of_other_losses() {
    let (pair, others) = (subnets(9, 2), [2, 3, 4].map(|it| subnets(it, 100)).concat());
    let mut scene = rack(&[("h", &pair), ("h2", &others)]);
    scene.world.submit_with_expect("tor2", vec![unroute("10.0.0.4/30")], json!({}));
    let withdrawn = Vec::from_iter(others.iter().map(|it| unroute(it)));
    let mend = out_of("h2", &others);
    for ops in [port("h", false), withdrawn, vec![unroute(&pair[1])], port("h", true), mend] {
        scene.world.submit("tor2", ops);
        assert_ne!(scene.settle(), 0);
    }
    scene.lead("tor2", &pair[1], &["h"]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn an_alert_names_what_is_still_lost_once_the_prefix_that_it_showed_is_back() {
    let mut scene = Scene::new(Settings::default());
    let [shown, other] = scene.lose_both("tor2", "discard".into());
    assert_eq!(scene.settle(), 1);
    scene.lead("tor2", shown, &["h"]);
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("destinations"), [&*format!("{other}/32")].into());
}

/// Only tor1 sends to the address that it translates, and only through spine1.
#[test]
fn a_second_break_on_the_only_way_to_an_address_does_not_hide_the_first() {
    let mut scene = break_twice(0);
    assert_eq!(scene.settle(), 1, "it is cut off");
    scene.leader.fail_over();
    scene.world.submit("spine1", port("t2", true));
    scene.settle();
    assert!(scene.leader.paged("destinations").contains("10.0.0.8/32"));
    scene.world.submit("tor1", port("up1", true));
    assert_eq!(scene.settle(), 0);
}

#[test]
fn nor_does_it_in_a_busy_log() {
    assert_ne!(break_twice(5000).settle(), 0, "it is cut off");
}

fn break_twice(later_changes: usize) -> Scene {
    let mut scene = Scene { world: World::new(3), ..Scene::new(Settings::default()) };
    assert!(!scene.world.submit("spine1", port("t2", false)).is_safe());
    assert!(scene.world.submit("tor1", port("up1", false)).is_safe());
    (0..later_changes).for_each(|_| scene.lead("tor1", "10.0.0.0/30", &["h"]));
    scene
}

#[test]
fn a_loss_of_two_ports_pages_until_both_are_back() {
    let mend_one = || {
        let dsts = subnets(3, 1);
        let mut scene = rack(&[("h", &dsts)]);
        let filters = [22, 23].map(|dport| {
            json!({"op": "set_filter", "id": dport.to_string(), "priority": 1, "action": "discard",
                "match": {"dst": dsts[0], "dport": dport}})
        });
        let shown = scene.world.submit("tor2", filters.into()).violations[0].header.dport;
        assert_eq!(scene.settle(), 1);
        scene.world.submit("tor2", vec![json!({"op": "delete_filter", "id": shown.to_string()})]);
        scene.settle()
    };
    assert_eq!(mend_one(), 1, "the other port is still lost");
}

#[test]
fn so_does_one_of_two_ports_that_only_older_filters_tell_apart() {
    let dsts = subnets(3, 1);
    let mut scene = rack(&[("h", &dsts)]);
    let filters = [22, 23].map(|dport| {
        json!({"op": "set_filter", "id": dport.to_string(), "priority": 1, "action": "discard",
            "match": {"dst": dsts[0], "dport": dport}})
    });
    let permit = json!({"op": "set_filter", "id": "p", "priority": 2, "action": "permit"});
    scene.world.submit("tor2", [&filters[..], &[permit]].concat());
    let delete = |id: &str| vec![json!({"op": "delete_filter", "id": id})];
    let shown = scene.world.submit("tor2", delete("p")).violations[0].header.dport;
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", delete(&shown.to_string()));
    assert_eq!(scene.settle(), 1, "the other port is still lost");
}

#[test]
fn a_wide_outage_is_resolved_promptly_if_it_comes_back_on_another_port() {
    let dsts = Vec::from_iter((2..12).flat_map(|it| subnets(it, 100)));
    let mut scene = rack(&[("h", &dsts)]);
    scene.world.submit("tor2", dsts.iter().map(|it| route(it, "discard".into())).collect());
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", out_of("h2", &dsts));
    (0..4).for_each(|_| scene.round());
    assert_eq!(scene.leader.paged.len(), 0);
}
