//! A prefix that loops and is then dropped pages until it is back, whatever comes between.

use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::world::{null_filter, port, route};

fn each(hosts: &[&str], action: Value) -> Vec<Value> {
    Vec::from_iter(hosts.iter().map(|it| route(it, action.clone())))
}

/// tor2 sends these hosts' packets back, and that pages.
fn make_a_loop(scene: &mut Scene, hosts: &[&str]) {
    scene.world.submit("tor2", each(hosts, json!({"ports": ["up1"]})));
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_dead_end_in_between_ends_no_outage() {
    let astray = ("tor2", each(&HOSTS[..1], json!({"ports": ["eth9"]})));
    let flap = [false, true].map(|up| ("spine1", port("t2", up)));
    for (steps, is_slow) in
        [&flap[..], &[astray]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut scene = Scene::new(Default::default());
        make_a_loop(&mut scene, &HOSTS[..1]);
        for (switch, ops) in steps {
            scene.world.submit(switch, ops.clone());
            assert!(!is_slow || scene.settle() > 0);
        }
        scene.world.submit("tor2", each(&HOSTS[..1], "discard".into()));
        assert_ne!(scene.settle(), 0, "{steps:?} {is_slow}");
        scene.lead("tor2", HOSTS[0], &["h"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn nor_does_the_end_of_the_history() {
    for switch in ["tor2", "spine1"] {
        let mut scene = Scene::forgetful();
        make_a_loop(&mut scene, &HOSTS[..1]);
        let back = if switch == "tor2" { "up1" } else { "t2" };
        for action in ["discard".into(), json!({"ports": [back]}), "discard".into()] {
            scene.age();
            scene.leader.fail_over();
            scene.world.submit(switch, each(&HOSTS[..1], action));
            assert_ne!(scene.settle(), 0, "{switch}");
        }
        scene.lead("spine1", HOSTS[0], &["t2"]);
        scene.lead("tor2", HOSTS[0], &["h"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn each_prefix_of_a_loop_pages_until_it_is_back_unless_its_null_route_is_expected() {
    for ([first, last], is_meant) in
        [HOSTS, [HOSTS[1], HOSTS[0]]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut scene = Scene::new(Default::default());
        make_a_loop(&mut scene, &HOSTS);
        let null = each(&HOSTS, "discard".into());
        match is_meant {
            true => _ = scene.world.submit_with_expect("tor2", null, json!({"dst": last})),
            false => _ = scene.world.submit("tor2", null),
        }
        assert_eq!(scene.settle(), 1);
        scene.lead("tor2", first, &["h"]);
        assert_eq!(scene.settle(), usize::from(!is_meant), "{first}");
        scene.lead("tor2", last, &["h"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn an_old_loop_that_is_stopped_while_its_port_is_down_goes_on_paging() {
    let mut scene = Scene::forgetful();
    make_a_loop(&mut scene, &HOSTS[..1]);
    scene.world.submit_with_expect("tor2", port("h", false), json!({}));
    scene.settle();
    scene.age();
    scene.leader.fail_over();
    scene.world.submit("tor2", each(&HOSTS[..1], "discard".into()));
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", port("h", true));
    scene.lead("tor2", HOSTS[0], &["h"]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_prefix_that_was_retired_long_ago_does_not_page_when_its_loop_ends() {
    for [retired, other] in [HOSTS, [HOSTS[1], HOSTS[0]]] {
        let mut scene = Scene::forgetful();
        make_a_loop(&mut scene, &HOSTS);
        let null = each(&[retired], "discard".into());
        scene.world.submit_with_expect("tor2", null, json!({"dst": retired}));
        assert_eq!(scene.settle(), 1);
        scene.age();
        scene.leader.fail_over();
        scene.lead("tor2", other, &["h"]);
        assert_eq!(scene.settle(), 0, "{retired}");
    }
}

#[test]
fn a_stopped_loop_pages_apart_from_an_earlier_loss_of_its_switch() {
    let mut scene = Scene::new(Default::default());
    scene.world.submit("tor2", each(&HOSTS[..1], "discard".into()));
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", each(&HOSTS[1..], json!({"ports": ["up1"]})));
    assert_eq!(scene.settle(), 2);
    scene.world.submit("tor2", each(&HOSTS[1..], "discard".into()));
    assert_eq!(scene.settle(), 2);
    assert_eq!(scene.leader.paged("destinations"), ["10.0.0.6/32", "10.0.0.7/32"].into());
}

#[test]
fn each_prefix_pages_until_it_is_back_however_loops_and_null_routes_take_turns() {
    let (looped, null) = (json!({"ports": ["up1"]}), Value::from("discard"));
    let turns = [&looped, &null, &looped, &null];
    for ([first, last], turns) in [HOSTS, [HOSTS[1], HOSTS[0]]]
        .into_iter()
        .flat_map(|it| [(it, &turns[..]), (it, &turns[1..])])
    {
        for ages in [false, true] {
            let mut scene = if ages { Scene::forgetful() } else { Scene::new(Default::default()) };
            for &action in turns {
                scene.world.submit("tor2", each(&HOSTS, action.clone()));
                assert_eq!(scene.settle(), 1);
                ages.then(|| scene.age());
                scene.leader.fail_over();
            }
            scene.lead("tor2", first, &["h"]);
            assert_eq!(scene.settle(), 1, "{last} is lost");
            scene.lead("tor2", last, &["h"]);
            assert_eq!(scene.settle(), 0);
        }
    }
}

/// Two subnets under one route.
const WIDE: &str = "10.9.0.0/23";
const HALVES: [&str; 2] = ["10.9.0.0/24", "10.9.1.0/24"];

/// tor2 has `WIDE`, and tor1 a route for each half. That loops, and a null route stops it.
fn stop_a_wide_loop() -> Scene {
    let mut scene = Scene::new(Default::default());
    scene.lead("tor2", WIDE, &["h"]);
    scene.lead("spine1", WIDE, &["t2"]);
    HALVES.iter().for_each(|it| scene.lead("tor1", it, &["up1"]));
    assert_eq!(scene.settle(), 0);
    make_a_loop(&mut scene, &[WIDE]);
    scene.world.submit("tor2", each(&[WIDE], "discard".into()));
    assert_eq!(scene.settle(), 1);
    scene
}

#[test]
fn a_waiver_for_just_the_route_of_a_stopped_loop_retires_it() {
    for (waived, pages) in [(WIDE, 0), ("10.9.0.0/16", 1)] {
        let mut scene = stop_a_wide_loop();
        scene.waive(waived);
        assert_eq!(scene.settle(), 0);
        scene.world.waivers.clear();
        assert_eq!(scene.settle(), pages, "{waived}");
    }
}

#[test]
fn a_waiver_for_a_part_of_it_leaves_the_rest_to_page() {
    for part in HALVES {
        let mut scene = stop_a_wide_loop();
        scene.waive(part);
        assert_eq!(scene.settle(), 1);
        scene.world.waivers.clear();
        assert_eq!(scene.settle(), 1);
    }
}

#[test]
fn a_stopped_loop_pages_until_each_subnet_of_its_route_is_back() {
    for [first, last] in [HALVES, [HALVES[1], HALVES[0]]] {
        let mut scene = stop_a_wide_loop();
        let labels = Vec::from_iter(scene.leader.paged.keys().cloned());
        scene.leader.fail_over();
        scene.lead("tor2", first, &["h"]);
        for _ in 0..10 {
            scene.round();
            assert!(scene.leader.paged.keys().eq(&labels), "the other half is lost");
        }
        scene.lead("tor2", last, &["h"]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_loop_that_is_stopped_before_it_pages_is_not_forgotten_with_its_witness() {
    let mend = |scene: &mut Scene, dst| {
        let ops =
            vec![route(dst, json!({"ports": ["h"]})), json!({"op": "delete_filter", "id": dst})];
        scene.world.submit("tor2", ops);
    };
    for stop in [each(&HOSTS, "discard".into()), HOSTS.map(null_filter).into()] {
        for [first, last] in [HOSTS, [HOSTS[1], HOSTS[0]]] {
            let mut scene = Scene::new(Default::default());
            scene.world.submit("tor2", each(&HOSTS, json!({"ports": ["up1"]})));
            scene.world.submit("tor2", stop.clone());
            mend(&mut scene, first);
            assert_eq!(scene.settle(), 1, "{last} is lost");
            mend(&mut scene, last);
            assert_eq!(scene.settle(), 0);
        }
    }
}

#[test]
fn a_filter_for_another_prefix_excuses_no_stopped_loop() {
    let wide = [json!({}), json!({"dst": "10.0.0.0/8"}), json!({"vrf": "default"})];
    for (matching, ages) in wide.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = if ages { Scene::forgetful() } else { Scene::new(Default::default()) };
        make_a_loop(&mut scene, &HOSTS[..1]);
        scene.world.submit_expecting("tor2", vec![null_filter(HOSTS[1])], matching.clone());
        assert_eq!(scene.settle(), 1);
        ages.then(|| scene.age());
        scene.leader.fail_over();
        scene.world.submit("tor2", each(&HOSTS[..1], "discard".into()));
        assert_eq!(scene.settle(), 1, "it is still lost: {matching} {ages}");
        scene.lead("tor2", HOSTS[0], &["h"]);
        assert_eq!(scene.settle(), 0, "{matching} {ages}");
    }
}

#[test]
fn a_filter_that_stops_a_loop_and_expects_the_loss_leaves_no_page() {
    for matching in [json!({}), json!({"dst": "10.0.0.0/8"}), json!({"dst": HOSTS[0]})] {
        let mut scene = Scene::new(Default::default());
        make_a_loop(&mut scene, &HOSTS[..1]);
        scene.world.submit_with_expect("tor2", vec![null_filter(HOSTS[0])], matching.clone());
        assert_eq!(scene.settle(), 0, "{matching}");
    }
}

#[test]
fn an_alert_of_two_prefixes_goes_on_for_one_whose_loop_an_expected_change_stopped() {
    for [looped, other] in [HOSTS, [HOSTS[1], HOSTS[0]]] {
        let mut scene = Scene::new(Default::default());
        scene.lose_both("tor2", "discard".into());
        assert_eq!(scene.settle(), 1);
        scene.lead("tor2", looped, &["up1"]);
        scene.settle();
        let null = each(&[looped], "discard".into());
        scene.world.submit_with_expect("tor2", null, json!({"dst": looped}));
        scene.settle();
        scene.lead("tor2", other, &["h"]);
        assert_eq!(scene.settle(), 0, "only an expected loss is left");
    }
}

#[test]
fn it_goes_on_if_that_change_expected_another_loss_or_only_repeated_this_one() {
    for [looped, other] in [HOSTS, [HOSTS[1], HOSTS[0]]] {
        for (loops, meant) in [(true, other), (false, looped)] {
            let mut scene = Scene::new(Default::default());
            scene.lose_both("tor2", "discard".into());
            assert_eq!(scene.settle(), 1);
            if loops {
                scene.lead("tor2", looped, &["up1"]);
            }
            scene.settle();
            let null = each(&[looped], "discard".into());
            scene.world.submit_with_expect("tor2", null, json!({"dst": meant}));
            scene.settle();
            scene.lead("tor2", other, &["h"]);
            assert_ne!(scene.settle(), 0, "{looped} {loops}");
        }
    }
}

#[test]
fn it_goes_on_if_that_change_is_rolled_back() {
    for [looped, other] in [HOSTS, [HOSTS[1], HOSTS[0]]] {
        let mut scene = Scene::new(Default::default());
        scene.lose_both("tor2", "discard".into());
        assert_eq!(scene.settle(), 1);
        for is_meant in [true, false] {
            scene.lead("tor2", looped, &["up1"]);
            scene.settle();
            let null = each(&[looped], "discard".into());
            match is_meant {
                true => _ = scene.world.submit_with_expect("tor2", null, json!({"dst": looped})),
                false => _ = scene.world.submit("tor2", null),
            }
            scene.settle();
        }
        scene.lead("tor2", other, &["h"]);
        assert_ne!(scene.settle(), 0, "{looped} is still lost");
    }
}

#[test]
fn it_goes_on_for_a_longer_route_inside_the_one_whose_loop_was_stopped() {
    let (wide, inner) = ("10.0.0.4/30", "10.0.0.5");
    let mut scene = Scene::new(Default::default());
    scene.lead("tor2", inner, &["h"]);
    scene.world.submit("tor2", each(&[wide, inner], "discard".into()));
    assert_eq!(scene.settle(), 1);
    scene.lead("tor2", wide, &["up1"]);
    scene.settle();
    scene.world.submit_with_expect("tor2", each(&[wide], "discard".into()), json!({"dst": wide}));
    scene.settle();
    scene.lead("tor2", wide, &["h"]);
    assert_ne!(scene.settle(), 0, "{inner} is still lost");
}
