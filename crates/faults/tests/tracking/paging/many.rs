//! Faults with more destinations than an audit names.

use std::net::Ipv4Addr;
use std::ops::Range;

use hopcheck_model::Kind;
use serde_json::{Value, json};

use super::cases::Scene;
use super::fabric::expect;
use super::overlaps::{filter, unfilter};
use super::world::{null_filter, port, route, unroute};

pub const ALL: &str = "10.64.0.0/10";

pub fn subnets(count: usize) -> Vec<String> {
    (0..count).map(|it| format!("10.{}.{}.0/24", 64 + it / 128, it % 128 * 2)).collect()
}

/// tor2 has them, and tor1 reaches them by spine2. spine1 has no route for them.
pub fn with_subnets(subnets: &[String]) -> Scene {
    with_subnets_in(Scene::new(Default::default()), subnets)
}

pub fn with_subnets_in(mut scene: Scene, subnets: &[String]) -> Scene {
    scene.lead("tor2", ALL, &["h"]);
    let routes = subnets.iter().map(|it| route(it, json!({"ports": ["h2"]})));
    scene.world.submit("tor2", routes.collect());
    scene.lead("spine2", ALL, &["t2"]);
    scene.lead("tor1", ALL, &["up2"]);
    assert_eq!(scene.settle(), 0);
    scene
}

/// And after the one that looks back. No time passes, so no new outage can page.
fn pages_after_a_sweep(scene: &mut Scene) -> bool {
    let ledger = scene.world.ledger();
    (0..2).for_each(|_| scene.leader.follow(&ledger, &[], scene.now_ms));
    scene.leader.pages.is_paging()
}

#[test]
fn an_alert_lasts_while_a_destination_that_it_never_named_falls_under_a_new_outage() {
    let all = subnets(140);
    let (fresh, old) = all.split_at(40);
    let (unnamed, mended) = old.split_last().unwrap();
    let dead = |it: &String| route(it, json!({"ports": []}));
    for (width, is_swept_between, is_shared) in [
        (2, false, true),
        (2, true, true),
        (40, false, true),
        (40, true, true),
        (2, false, false),
        (2, true, false),
    ] {
        let mut scene = with_subnets(&all);
        scene.world.submit("spine2", old.iter().map(dead).collect());
        assert_eq!(scene.settle(), 1);
        let new = fresh[..width].iter().chain(is_shared.then_some(unnamed));
        scene.world.submit("tor1", new.map(dead).collect());
        if is_swept_between {
            assert!(pages_after_a_sweep(&mut scene));
        }
        scene
            .world
            .submit("spine2", mended.iter().chain([unnamed]).map(|it| unroute(it)).collect());
        assert_eq!(pages_after_a_sweep(&mut scene), is_shared, "{width}, {is_swept_between}");
    }
}

#[test]
fn so_it_does_if_the_two_outages_share_only_some_ports_or_hosts_of_that_destination() {
    let all = subnets(100);
    let (unnamed, named) = all.split_last().unwrap();
    let host = unnamed.replace("0/24", "77");
    let (by_port, by_host) =
        (json!({"dst": unnamed, "proto": 6, "dport": 443}), json!({"dst": host}));
    for (shared, fails_over) in [(&by_port, false), (&by_host, false), (&by_port, true)] {
        let mut scene = with_subnets(&all);
        let dead = |id: &str, matching| filter(id, matching, json!({"ports": []}));
        let old = named.iter().map(|it| dead(it, json!({"dst": it})));
        scene.world.submit("spine2", old.chain([dead(unnamed, shared.clone())]).collect());
        assert_eq!(scene.settle(), 1);
        scene.lead("tor1", unnamed, &[]);
        scene.world.submit("spine2", all.iter().map(|it| unfilter(it)).collect());
        if fails_over {
            scene.leader.follow(&scene.world.ledger(), &[], scene.now_ms);
            scene.leader.fail_over();
        }
        assert!(pages_after_a_sweep(&mut scene), "{shared}");
        scene.world.submit("tor1", vec![unroute(unnamed)]);
        assert!(!pages_after_a_sweep(&mut scene), "{shared}");
    }
}

/// Only the verdict showed that the addresses had ever worked, so without it the first alert is a warning.
#[test]
fn an_alert_whose_change_retention_has_dropped_lasts_into_a_graver_outage() {
    let mut scene = Scene::forgetful();
    scene.world.submit("tor2", vec![null_filter("10.0.0.4/31")]);
    scene.age();
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", port("h", false));
    assert!(pages_after_a_sweep(&mut scene));
}

#[test]
fn an_expected_fault_is_silent_although_its_change_covers_a_thousand_scattered_older_ones() {
    let all = subnets(8000);
    let (mut scene, older) = (with_subnets(&all), all[5000..].iter().step_by(3));
    let astray = |it: &String| filter(it, json!({"dst": it}), json!({"ports": ["up1"]}));
    scene.world.submit("tor1", older.clone().map(astray).collect());
    assert_eq!(scene.settle(), 1);
    let moved = vec![route(ALL, json!({"ports": ["up1"]}))];
    scene.world.submit_expecting("tor1", moved, json!({"dst": ALL}));
    assert_ne!(scene.settle(), 0, "the older ones weren't expected");
    let mended = |it: &String| filter(it, json!({"dst": it}), json!({"ports": ["up2"]}));
    scene.world.submit("tor1", older.map(mended).collect());
    assert_eq!(scene.settle(), 0);
    scene.world.submit("tor1", vec![unfilter(&all[5000])]);
    assert_eq!(scene.settle(), 1, "nor is one that comes back");
}

#[test]
fn so_it_is_if_many_filters_pick_the_older_ones_by_their_ports() {
    let mut scene = with_subnets(&subnets(2));
    let picked = |way: &str, number: u16| {
        let matching = json!({"dst": ALL, "dport": 10 + 2 * number, "sport": 10 + 2 * number});
        filter(&number.to_string(), matching, json!({"ports": [way]}))
    };
    scene.world.submit("tor1", (0..400).map(|it| picked("up1", it)).collect());
    assert_eq!(scene.settle(), 1);
    let moved = vec![route(ALL, json!({"ports": ["up1"]}))];
    scene.world.submit_expecting("tor1", moved, json!({"dst": ALL}));
    assert_ne!(scene.settle(), 0, "the older ones weren't expected");
    scene.world.submit("tor1", (1..400).map(|it| picked("up2", it)).collect());
    assert_ne!(scene.settle(), 0, "one of them is left");
    scene.world.submit("tor1", vec![picked("up2", 0)]);
    assert_eq!(scene.settle(), 0);
}

/// More prefixes than a sweep replays meet a null route from one port, as expected. A mistake then sends
/// them there from all, by the filters `all` and `few`.
pub fn overlap(mut scene: Scene, is_swept_between: bool) -> Scene {
    scene.world.submit("spine1", vec![route(ALL, "discard".into())]);
    let astray = |id, dst| filter(id, json!({"dst": dst}), json!({"ports": ["up1"]}));
    let mut meant = astray("meant", ALL);
    meant["ports"] = json!(["h"]);
    scene.world.submit_expecting("tor1", vec![meant], json!({"dst": ALL}));
    if is_swept_between {
        assert_eq!(scene.settle(), 0);
    }
    scene.world.submit("tor1", vec![astray("all", ALL)]);
    scene.world.submit("tor1", vec![astray("few", "10.83.192.0/22")]);
    assert_ne!(scene.settle(), 0);
    scene
}

#[test]
fn an_expected_fault_of_very_many_prefixes_pages_just_until_all_of_an_overlap_is_mended() {
    for is_swept_between in [true, false] {
        let mut scene = overlap(with_subnets(&subnets(2600)), is_swept_between);
        scene.leader.fail_over();
        scene.world.submit("tor1", vec![unfilter("all")]);
        assert_ne!(scene.settle(), 0, "prefixes that no sweep replays still have the mistake");
        scene.world.submit("tor1", vec![unfilter("few")]);
        assert_eq!(scene.settle(), 0, "it was expected");
    }
}

#[test]
fn one_sweep_of_a_long_backlog_tells_what_was_expected_however_old_it_is() {
    let all = subnets(4);
    let [oldest, later, returning, flapping] = &all[..] else { unreachable!() };
    let mut scene = with_subnets(&all);
    let dead = |dst: &str| vec![filter(dst, json!({"dst": dst}), json!({"ports": []}))];
    let break_it = |scene: &mut Scene, dst: &str| {
        scene.world.submit_expecting("tor1", dead(dst), json!({"dst": dst}));
    };
    for dst in [oldest, returning, later] {
        break_it(&mut scene, dst);
        for _ in 0..50 {
            break_it(&mut scene, flapping);
            scene.world.submit("tor1", vec![unfilter(flapping)]);
        }
    }
    scene.world.submit("tor1", vec![unfilter(returning)]);
    scene.world.submit("tor1", dead(returning));
    break_it(&mut scene, flapping);
    assert_eq!(scene.settle(), 1, "one has come back with no `expect`");
    scene.world.submit("tor1", vec![unfilter(returning)]);
    assert_eq!(scene.settle(), 0);
}

/// Each picks a source that shares no prefix with another's, so they take over 4,096 matches.
fn by_source(numbers: Range<u32>, action: Value) -> Vec<Value> {
    let picked = |number: u32| {
        let src = Ipv4Addr::from(number.wrapping_mul(2_654_435_761)).to_string();
        filter(&number.to_string(), json!({"dst": ALL, "src": src}), action.clone())
    };
    numbers.map(picked).collect()
}

#[test]
fn an_expected_fault_is_told_from_an_older_one_of_thousands_of_sources() {
    let (mut scene, way) = (with_subnets(&subnets(2)), |port| json!({"ports": [port]}));
    scene.leader.tracker.limits.whole = 0;
    scene.world.submit("tor1", by_source(1..5000, way("up1")));
    assert_eq!(scene.settle(), 1);
    scene.world.submit_expecting("tor1", vec![route(ALL, way("up1"))], json!({"dst": ALL}));
    assert_ne!(scene.settle(), 0, "the older ones weren't expected");
    scene.leader.fail_over();
    scene.world.submit("tor1", by_source(2..5000, way("up2")));
    assert_ne!(scene.settle(), 0, "one of them is left");
    scene.world.submit("tor1", by_source(1..2, way("up2")));
    assert_eq!(scene.settle(), 0);
    assert!(!scene.leader.is_unchecked);
    scene.world.submit("tor1", vec![unfilter("4000")]);
    assert_eq!(scene.settle(), 1, "nor is one that comes back");
}

#[test]
fn an_expected_loop_that_shrinks_is_silent_behind_thousands_of_denied_sources() {
    let mut scene = with_subnets(&subnets(2));
    scene.leader.tracker.limits.whole = 0;
    scene.world.submit("tor1", by_source(1..5000, "deny".into()));
    scene.lead("spine1", ALL, &["t1"]);
    scene.lead("tor1", ALL, &["up2"]);
    let both = vec![route(ALL, json!({"ports": ["up1", "up2"]}))];
    let meant = || Some(expect(Kind::Loop, ALL));
    scene.world.submit_with("spine2", vec![route(ALL, json!({"ports": ["t1"]}))], meant());
    scene.world.submit_with("tor1", both, meant());
    assert_eq!(scene.settle(), 0);
    assert!(scene.world.submit("tor1", vec![route(ALL, json!({"ports": ["up1"]}))]).is_safe());
    assert_eq!(scene.settle(), 0);
    assert!(!scene.leader.is_unchecked);
}
