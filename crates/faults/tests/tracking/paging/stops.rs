//! An `expect` for a port, a group or a deleted filter excuses only the loss that its change brings.

use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::world::{null_filter, port, route, unroute};

/// Each has the match of a wide `expect`, and whether its history is dropped.
fn scenes() -> impl Iterator<Item = (Scene, Value, bool)> {
    let wide = [json!({}), json!({"dst": "10.0.0.0/8"})];
    wide.into_iter().flat_map(|it| {
        [(Scene::new(Default::default()), it.clone(), false), (Scene::forgetful(), it, true)]
    })
}

fn both(action: Value) -> Vec<Value> {
    HOSTS.map(|it| route(it, action.clone())).into()
}

fn group(ports: &[&str]) -> Value {
    json!({"op": "set_group", "id": "g", "ports": ports})
}

fn delete_filter(id: &str) -> Value {
    json!({"op": "delete_filter", "id": id})
}

fn settle(scene: &mut Scene, ages: bool) -> usize {
    scene.settle();
    ages.then(|| scene.age());
    scene.leader.fail_over();
    scene.settle()
}

fn assert_pages_until_both_are_back(scene: &mut Scene, case: &str) {
    for host in HOSTS {
        assert_ne!(scene.settle(), 0, "{host} is still lost: {case}");
        scene.lead("tor2", host, &["h"]);
    }
    assert_eq!(scene.settle(), 0, "{case}");
}

#[test]
fn one_that_has_no_part_in_a_loop_does_not_excuse_its_null_route() {
    let other = "192.0.2.1";
    let delete_group = json!({"op": "delete_group", "id": "g"});
    for ops in [port("h2", false), vec![group(&[])], vec![delete_group], vec![delete_filter(other)]]
    {
        for (mut scene, matching, ages) in scenes() {
            scene.world.submit("tor2", vec![group(&["h2"]), null_filter(other)]);
            scene.world.submit("tor2", both(json!({"ports": ["up1"]})));
            assert_eq!(scene.settle(), 1);
            scene.world.submit_with_expect("tor2", ops.clone(), matching.clone());
            assert_eq!(settle(&mut scene, ages), 1);
            scene.world.submit("tor2", both("discard".into()));
            assert_pages_until_both_are_back(&mut scene, &format!("{ops:?} {matching} {ages}"));
        }
    }
}

#[test]
fn one_that_stops_a_loop_with_a_dead_end_excuses_the_loss_while_that_lasts() {
    for [stop, back] in
        [[false, true].map(|it| port("up1", it)), [vec![group(&[])], vec![group(&["up1"])]]]
    {
        for loops_again in [false, true] {
            for (mut scene, matching, ages) in scenes() {
                let case = format!("{stop:?} {matching} {ages} {loops_again}");
                scene.world.submit("tor2", vec![group(&["up1"])]);
                scene.world.submit("tor2", both(json!({"group": "g"})));
                assert_eq!(settle(&mut scene, ages), 1);
                scene.world.submit_with_expect("tor2", stop.clone(), matching);
                assert_eq!(settle(&mut scene, ages), 0, "{case}");
                if loops_again {
                    scene.world.submit("tor2", back.clone());
                    assert_eq!(scene.settle(), 1, "{case}");
                }
                scene.world.submit("tor2", both("discard".into()));
                scene.world.submit("tor2", back.clone());
                assert_pages_until_both_are_back(&mut scene, &case);
            }
        }
    }
}

#[test]
fn a_deleted_filter_that_stops_a_loop_and_expects_the_loss_leaves_no_page() {
    for (mut scene, matching, ages) in scenes() {
        let permit = json!({"op": "set_filter", "id": "p", "priority": 2, "action": "permit",
            "match": {"dst": "10.0.0.6/31"}});
        scene.world.submit("tor2", vec![permit, null_filter("10.0.0.6/31")]);
        scene.world.submit("tor2", both(json!({"ports": ["up1"]})));
        assert_eq!(settle(&mut scene, ages), 1);
        scene.world.submit_with_expect("tor2", vec![delete_filter("p")], matching.clone());
        assert_eq!(settle(&mut scene, ages), 0, "{matching} {ages}");
    }
}

fn with_a_part_of_a_loop_stopped() -> Scene {
    let mut scene = Scene::forgetful();
    let permit = json!({"op": "set_filter", "id": "p", "priority": 2, "action": "permit",
        "match": {"dst": HOSTS[0]}});
    scene.world.submit("tor2", vec![permit, null_filter(HOSTS[0])]);
    scene.world.submit("tor2", both(json!({"ports": ["up1"]})));
    assert_eq!(scene.settle(), 1);
    scene.world.submit_with_expect("tor2", vec![delete_filter("p")], json!({}));
    scene
}

#[test]
fn its_own_loss_stays_quiet_although_retention_has_passed_the_tracker() {
    let mut scene = with_a_part_of_a_loop_stopped();
    assert_eq!(scene.settle(), 1);
    scene.age();
    scene.world.submit("spine2", vec![route("192.0.2.0/24", "deny".into())]);
    scene.leader.fail_over();
    assert_eq!(scene.settle(), 1, "the expected loss pages");
}

#[test]
fn nor_does_one_that_stopped_a_part_of_a_loop_long_ago() {
    let mut scene = with_a_part_of_a_loop_stopped();
    assert_eq!(settle(&mut scene, true), 1);
    scene.lead("tor2", HOSTS[1], &["h"]);
    assert_eq!(scene.settle(), 0, "only an expected loss is left");
}

#[test]
fn an_expected_withdrawal_at_an_ingress_excuses_a_stopped_loop_until_it_is_put_back() {
    let backs =
        [both(json!({"ports": ["up1"]})), HOSTS.map(unroute).into(), both("discard".into())];
    for (back, is_put_back) in backs.into_iter().zip([true, true, false]) {
        for (mut scene, _, ages) in scenes().take(2) {
            scene.world.submit("tor2", both(json!({"ports": ["up1"]})));
            assert_eq!(scene.settle(), 1);
            scene.world.submit_with_expect(
                "tor1",
                both("discard".into()),
                json!({"dst": "10.0.0.6/31"}),
            );
            settle(&mut scene, ages);
            scene.world.submit("tor1", back.clone());
            settle(&mut scene, ages);
            scene.world.submit("tor2", both("discard".into()));
            match is_put_back {
                true => assert_pages_until_both_are_back(&mut scene, &format!("{back:?} {ages}")),
                false => assert_eq!(scene.settle(), 0, "{ages}"),
            }
        }
    }
}

/// Otherwise one rack's decommissioning would end the alerts of every other's lost prefixes.
#[test]
fn a_wide_expect_on_another_switch_retires_nothing() {
    for (mut scene, matching, ages) in scenes() {
        scene.world.submit("tor2", both("discard".into()));
        assert_eq!(scene.settle(), 1);
        scene.world.submit_with_expect("tor1", vec![json!({"op": "clear"})], matching.clone());
        assert_eq!(settle(&mut scene, ages), 1);
        assert_pages_until_both_are_back(&mut scene, &format!("{matching} {ages}"));
    }
}

/// tor2 loops both, and tor1 withdraws them on purpose.
fn withdrawn_from_a_loop() -> Scene {
    let mut scene = Scene::new(Default::default());
    scene.world.submit("tor2", both(json!({"ports": ["up1"]})));
    assert_eq!(scene.settle(), 1);
    scene.world.submit_with_expect("tor1", both("discard".into()), json!({"dst": "10.0.0.6/31"}));
    scene.settle();
    scene
}

fn play(scene: &mut Scene, changes: impl IntoIterator<Item = (&'static str, Vec<Value>)>) {
    for (switch, ops) in changes {
        scene.world.submit(switch, ops);
        scene.settle();
    }
}

#[test]
fn a_resync_without_it_puts_it_back_too() {
    for keeps_it in [false, true] {
        let mut scene = withdrawn_from_a_loop();
        let mut tables = vec![
            json!({"op": "clear"}),
            route("10.0.0.0/30", json!({"ports": ["h"]})),
            route("10.0.0.4/30", json!({"ports": ["up1", "up2"]})),
        ];
        tables.extend(both("discard".into()).into_iter().filter(|_| keeps_it));
        play(&mut scene, [("tor1", tables), ("tor2", both("discard".into()))]);
        match keeps_it {
            false => assert_pages_until_both_are_back(&mut scene, "after a resync"),
            true => assert_eq!(scene.settle(), 0),
        }
    }
}

#[test]
fn once_it_is_put_back_it_excuses_no_dead_end_either() {
    let mut scene = withdrawn_from_a_loop();
    play(&mut scene, [("tor1", HOSTS.map(unroute).into())]);
    let stop = [port("up1", false), both("discard".into()), port("up1", true)];
    play(&mut scene, stop.map(|it| ("tor2", it)));
    assert_pages_until_both_are_back(&mut scene, "after a shut");
}

#[test]
fn the_looping_switch_puts_its_own_back_by_a_route_that_leads_on() {
    for (back, paged) in [(route(HOSTS[1], json!({"ports": ["up1"]})), 1), (unroute(HOSTS[1]), 0)] {
        let mut scene = Scene::new(Default::default());
        let null = route(HOSTS[1], "discard".into());
        play(&mut scene, [("tor2", both(json!({"ports": ["h"]})))]);
        let covering = vec![route("10.0.0.6/31", "discard".into())];
        play(&mut scene, [("tor2", covering), ("tor2", both(json!({"ports": ["up1"]})))]);
        scene.world.submit_with_expect("tor2", vec![null.clone()], json!({"dst": HOSTS[1]}));
        scene.settle();
        let stop = vec![route(HOSTS[0], json!({"ports": ["h"]})), null];
        play(&mut scene, [("tor2", vec![back]), ("tor2", stop)]);
        assert_eq!(scene.settle(), paged);
    }
}

#[test]
fn a_withdrawal_is_put_back_after_the_loop_was_stopped() {
    let mut scene = withdrawn_from_a_loop();
    play(&mut scene, [("tor2", both("discard".into())), ("tor1", HOSTS.map(unroute).into())]);
    assert_pages_until_both_are_back(&mut scene, "it was put back late");
}

/// tor2 loops both, retires the second by this action, and mends the first after the later changes.
fn pages_after_a_retirement(action: Value, later: Vec<(&'static str, Vec<Value>)>) -> usize {
    let mut scene = Scene::new(Default::default());
    play(&mut scene, [("tor2", vec![group(&[])]), ("tor2", both(json!({"ports": ["up1"]})))]);
    scene.world.submit_with_expect("tor2", vec![route(HOSTS[1], action)], json!({"dst": HOSTS[1]}));
    scene.settle();
    play(&mut scene, later);
    scene.lead("tor2", HOSTS[0], &["h"]);
    scene.settle()
}

#[test]
fn a_route_to_a_group_that_is_filled_later_puts_a_withdrawal_back() {
    let steps = [
        vec![group(&[]), route(HOSTS[1], json!({"group": "g"}))],
        vec![group(&["up1"])],
        vec![route(HOSTS[1], "discard".into())],
    ];
    assert_eq!(pages_after_a_retirement("discard".into(), steps.map(|it| ("tor2", it)).into()), 1);
}

#[test]
fn a_resync_puts_back_no_route_to_a_group_that_stays_empty() {
    for (ports, paged) in [(&["up1"][..], 1), (&[], 0)] {
        let tables = vec![
            json!({"op": "clear"}),
            group(ports),
            route("10.0.0.0/30", json!({"ports": ["up1", "up2"]})),
            route("10.0.0.4/30", json!({"ports": ["h"]})),
            route(HOSTS[0], json!({"ports": ["up1"]})),
            route(HOSTS[1], json!({"group": "g"})),
        ];
        let later = vec![("tor2", tables), ("tor2", vec![route(HOSTS[1], "discard".into())])];
        assert_eq!(
            pages_after_a_retirement(json!({"group": "g"}), later),
            paged,
            "with the ports {ports:?}"
        );
    }
}

#[test]
fn a_prefix_stays_retired_when_its_null_route_moves_with_an_expect() {
    for is_meant in [true, false] {
        let mut scene = Scene::new(Default::default());
        let null = || vec![route(HOSTS[1], "discard".into())];
        play(&mut scene, [("tor2", vec![route(HOSTS[1], json!({"ports": ["up1"]}))])]);
        scene.world.submit_with_expect("tor2", null(), json!({"dst": HOSTS[1]}));
        assert_eq!(scene.settle(), 0);
        let meant = if is_meant { HOSTS[1] } else { HOSTS[0] };
        scene.world.submit_with_expect("spine1", null(), json!({"dst": meant}));
        assert_eq!(scene.settle(), 0);
        scene.lead("tor2", HOSTS[1], &["up1"]);
        assert_eq!(scene.settle(), usize::from(!is_meant), "the first is put back");
    }
}

#[test]
fn a_prefix_stays_retired_when_the_spines_resync_without_its_null_route() {
    for keeps_it in [true, false] {
        let mut scene = Scene::new(Default::default());
        play(&mut scene, [("tor2", both(json!({"ports": ["up1"]})))]);
        let null = route(HOSTS[1], "discard".into());
        for spine in ["spine1", "spine2"] {
            scene.world.submit_with_expect(spine, vec![null.clone()], json!({"dst": HOSTS[1]}));
        }
        scene.settle();
        let mut tables =
            vec![json!({"op": "clear"}), route("10.0.0.0/30", json!({"ports": ["t1"]}))];
        tables.extend(["10.0.0.4/31", HOSTS[0]].map(|it| route(it, json!({"ports": ["t2"]}))));
        tables.extend(keeps_it.then_some(null.clone()));
        play(&mut scene, [("spine1", tables.clone()), ("spine2", tables)]);
        scene.lead("tor2", HOSTS[0], &["h"]);
        scene.settle();
        // The racks still send it to the spines, and a dead end counts for any header.
        let dead_ends = ["spine1 has no route", "spine2 has no route"].into_iter();
        for dead_end in dead_ends {
            assert_eq!(
                scene.leader.paged("summary"),
                (!keeps_it).then_some(dead_end).into_iter().collect()
            );
            scene.world.submit("spine1", vec![null.clone()]);
            scene.settle();
        }
        play(&mut scene, ["tor1", "tor2"].map(|it| (it, vec![null.clone()])));
        assert_eq!(scene.settle(), 0, "it is retired");
    }
}
