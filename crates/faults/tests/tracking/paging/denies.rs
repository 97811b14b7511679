//! A deny hides a loss, and mends nothing.

use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::many::{ALL, subnets, with_subnets};
use super::overlaps::{filter, unfilter};
use super::world::{SWITCHES, port, route, unroute};

fn deny(matching: Value) -> Vec<Value> {
    vec![filter("d", matching, "deny".into())]
}

#[test]
fn each_of_many_losses_goes_on_paging_when_their_own_switch_comes_to_deny_them() {
    let lost = subnets(40);
    for (at_once, last) in [(1, 0), (1, 39), (40, 0), (40, 39)] {
        let mut scene = with_subnets(&lost);
        for some in lost.chunks(at_once) {
            let dead = some.iter().map(|it| route(it, json!({"ports": []})));
            scene.world.submit("tor1", dead.collect());
        }
        assert_ne!(scene.settle(), 0);
        scene.leader.fail_over();
        scene.world.submit("tor2", deny(json!({"dst": ALL})));
        scene.settle();
        let others = lost.iter().filter(|it| **it != lost[last]);
        scene.world.submit("tor1", others.map(|it| unroute(it)).collect());
        assert_ne!(scene.settle(), 0, "{} is silent, with {at_once} in a change", lost[last]);
        assert!(scene.leader.paged("severity").into_iter().all(|it| it == "critical"));
        scene.world.submit("tor1", vec![unroute(&lost[last])]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_subnet_that_is_fenced_off_from_the_start_is_silent_beside_many_losses() {
    let (lost, fenced) = (subnets(40), "192.0.2.0/24");
    let mut scene = with_subnets(&lost);
    scene.lead("tor1", ALL, &[]);
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", deny(json!({"dst": fenced})));
    scene.lead("tor2", fenced, &["h"]);
    assert_eq!(scene.settle(), 1);
    [false, true].into_iter().for_each(|up| _ = scene.world.submit("tor2", port("h", up)));
    scene.lead("tor1", ALL, &["up2"]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn one_delivered_port_does_not_pay_for_the_denied_rest_of_a_lost_prefix() {
    let translation = json!({"set": {"dst": HOSTS[1]}, "ports": ["up1"]});
    for (switch, action) in [("tor2", "deliver".into()), ("tor1", translation)] {
        let mut scene = Scene::new(Default::default());
        scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
        assert_eq!(scene.settle(), 1);
        let [low, high] = [[0, 80], [81, 65535]].map(|it| json!({"dst": HOSTS[0], "dport": it}));
        SWITCHES.iter().for_each(|it| _ = scene.world.submit(it, deny(high.clone())));
        scene.world.submit("tor2", vec![filter("low", low.clone(), "deny".into())]);
        scene.world.submit(switch, vec![filter("low", low, action)]);
        assert_eq!(scene.settle(), 0);
        SWITCHES.iter().for_each(|it| _ = scene.world.submit(it, vec![unfilter("d")]));
        scene.settle();
        assert_eq!(Vec::from_iter(scene.leader.paged("severity")), ["critical"], "by {switch}");
    }
}

#[test]
fn packets_that_were_lost_and_denied_all_along_stay_silent_under_a_new_deny() {
    let subnets = subnets(2);
    let (lost, fenced) = (subnets[0].as_str(), subnets[1].as_str());
    let moved = vec![route(lost, json!({"ports": ["h"]}))];
    for (unused, news) in [
        (json!({"dst": lost, "dport": 23}), deny(json!({"dst": ALL}))),
        (json!({"dst": lost, "dport": 23}), moved),
        (json!({"dst": fenced}), deny(json!({"dst": ALL}))),
    ] {
        let mut scene = with_subnets(&subnets);
        let fence = vec![filter("unused", unused.clone(), "deny".into())];
        scene.world.submit_with_expect("tor2", fence, unused.clone());
        scene.world.submit("tor1", vec![filter("unused", unused.clone(), "discard".into())]);
        assert_eq!(scene.settle(), 0);
        let dead = filter("dead", json!({"dst": lost, "dport": 80}), json!({"ports": []}));
        scene.world.submit("tor1", vec![dead]);
        scene.world.submit("tor2", news);
        assert_ne!(scene.settle(), 0, "port 80 is lost");
        scene.world.submit("tor1", vec![unfilter("dead")]);
        assert_eq!(scene.settle(), 0, "{unused} was given up");
    }
}

#[test]
fn a_subnet_that_is_retired_by_a_deny_and_then_unrouted_is_silent_during_an_outage_of_many_others()
{
    let subnets = subnets(41);
    let (fenced, lost) = subnets.split_last().unwrap();
    let mut scene = with_subnets(&subnets);
    scene.world.submit("tor1", lost.iter().map(|it| route(it, json!({"ports": []}))).collect());
    assert_eq!(scene.settle(), 1);
    scene.world.submit_with_expect("tor2", deny(json!({"dst": fenced})), json!({"dst": fenced}));
    scene.world.submit("tor1", vec![route(fenced, "discard".into())]);
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_loss_goes_on_paging_behind_a_deny_that_came_while_its_host_port_was_down() {
    let subnets = subnets(1);
    let mut scene = with_subnets(&subnets);
    scene.lead("tor1", &subnets[0], &[]);
    assert_eq!(scene.settle(), 1);
    for ops in [port("h2", false), deny(json!({"dst": subnets[0]})), port("h2", true)] {
        scene.world.submit("tor2", ops);
    }
    assert_eq!(scene.settle(), 1);
}

#[test]
fn so_it_does_when_its_own_route_comes_to_deny_it() {
    let subnets = subnets(1);
    let mut scene = with_subnets(&subnets);
    scene.lead("tor1", &subnets[0], &[]);
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", vec![route(&subnets[0], "deny".into())]);
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor1", vec![unroute(&subnets[0])]);
    assert_eq!(scene.settle(), 0);
}
