//! What is owed beside plain routes: loopbacks, leaks, tunnels, filters and whole switches.

use hopcheck_faults::sweep::{Debts, Sweep};
use hopcheck_ledger::Settings;
use hopcheck_model::{Edit, Expect, Kind, Match, Position, SwitchId, VrfId};
use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::world::{forgetful, port, route, unroute};

const PAIR: [&str; 2] = ["10.9.0.1", "10.9.0.3"];

fn scene() -> Scene {
    Scene::new(Settings::default())
}

fn each(op: impl Fn(&str) -> Value) -> Vec<Value> {
    PAIR.map(op).into()
}

/// A verdict shows only one of the pair, so whichever comes back first, the other must go on paging.
fn assert_pages_until_both_are_back(lose: impl Fn() -> Scene, mend: impl Fn(&mut Scene, &str)) {
    for order in [PAIR, [PAIR[1], PAIR[0]]] {
        let mut scene = lose();
        for dst in order {
            assert_ne!(scene.settle(), 0, "{dst} is lost");
            assert!(scene.leader.paged("severity").contains("critical"), "{dst}");
            scene.leader.fail_over();
            mend(&mut scene, dst);
        }
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_lost_route_to_a_declared_loopback_pages_but_one_that_was_never_there_does_not() {
    let lose = || {
        let mut scene = scene();
        let declare = |dst: &str| json!({"op": "set_local", "id": dst, "dst": dst});
        scene
            .world
            .submit("spine1", [each(declare), each(|it| route(it, "deliver".into()))].concat());
        PAIR.iter().for_each(|dst| scene.lead("tor1", dst, &["up1"]));
        assert_eq!(scene.settle(), 0, "tor2 never had a route");
        scene.world.submit("tor1", each(unroute));
        scene
    };
    assert_pages_until_both_are_back(lose, |scene, dst| scene.lead("tor1", dst, &["up1"]));
}

#[test]
fn a_lost_leak_owes_just_what_its_target_delivers() {
    let leak = |dst: &str| json!({"op": "set_route", "vrf": "red", "dst": dst, "action": {"lookup": "default"}});
    let lose = || {
        let mut scene = scene();
        scene.world.edit(vec![Edit::AddVrf { id: VrfId(1), name: "red".into() }], Vec::new());
        for (switch, way) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
            PAIR.iter().for_each(|dst| scene.lead(switch, dst, &[way]));
        }
        let deny = json!({"op": "set_route", "vrf": "red", "dst": "0.0.0.0/0", "action": "deny"});
        scene.world.submit("tor2", vec![deny]);
        scene.world.submit("tor1", vec![leak("10.9.0.0/16")]);
        assert_eq!(scene.settle(), 0);
        let unleak = json!({"op": "delete_route", "vrf": "red", "dst": "10.9.0.0/16"});
        scene.world.submit("tor1", vec![unleak]);
        scene
    };
    assert_pages_until_both_are_back(lose, |scene, dst| {
        _ = scene.world.submit("tor1", vec![leak(dst)])
    });
}

fn translate(dst: &str) -> Value {
    route(dst, json!({"set": {"dst": HOSTS[0]}, "ports": ["up1"]}))
}

/// Only tor1 takes traffic for the pair in.
fn behind(ops: Vec<Value>) -> Scene {
    let mut scene = scene();
    scene.world.submit("tor2", vec![route("10.9.0.0/24", "deny".into())]);
    scene.world.submit("tor1", ops);
    scene
}

#[test]
fn a_translation_that_worked_is_owed_whether_a_route_or_a_filter_made_it() {
    let filter = |dst: &str| {
        json!({"op": "set_filter", "id": dst, "priority": 1, "match": {"dst": dst, "dport": 80},
            "action": {"set": {"dst": HOSTS[0]}, "ports": ["up1"]}})
    };
    let unfilter = |dst: &str| json!({"op": "delete_filter", "id": dst});
    for (make, end) in
        [(translate as fn(&str) -> Value, unroute as fn(&str) -> Value), (filter, unfilter)]
    {
        let lose = || {
            let mut scene = behind(each(make));
            assert_eq!(scene.settle(), 0);
            scene.world.submit("tor1", each(end));
            scene
        };
        assert_pages_until_both_are_back(lose, |scene, dst| {
            _ = scene.world.submit("tor1", vec![make(dst)])
        });
    }
}

#[test]
fn one_that_never_worked_is_a_warning_and_its_end_leaves_nothing_owed() {
    let dead = route(PAIR[0], json!({"set": {"dst": "192.0.2.1"}}));
    let mut scene = behind(vec![dead]);
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("severity"), ["warning"].into());
    scene.world.submit("tor1", vec![unroute(PAIR[0])]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_host_behind_a_tunnel_is_owed_although_the_tunnel_stays_unless_its_going_was_expected() {
    let tunnel = |dst: &str| route(dst, json!({"encap": [{"dst": HOSTS[0], "src": "10.0.0.1"}]}));
    let working = || {
        let mut scene = scene();
        let hosts = each(|it| route(it, json!({"ports": ["h"]})));
        scene.world.submit("tor2", [vec![route(HOSTS[0], json!({"decap": true}))], hosts].concat());
        scene.world.submit("tor1", each(tunnel));
        assert_eq!(scene.settle(), 0);
        scene
    };
    let lose = || {
        let mut scene = working();
        scene.world.submit("tor2", each(unroute));
        scene
    };
    assert_pages_until_both_are_back(lose, |scene, dst| scene.lead("tor2", dst, &["h"]));
    let mut scene = working();
    scene.world.submit_expecting("tor2", each(unroute), json!({"dst": "10.9.0.0/24"}));
    assert_eq!(scene.settle(), 0);
    scene.world.submit("tor1", each(unroute));
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_removed_switch_owes_its_prefixes_unless_the_edit_itself_expected_that() {
    let all = Expect { kind: Kind::BlackHole, matching: Match::ANY, intent: None };
    for is_waived in [false, true] {
        let mut scene = scene();
        let own = Vec::from_iter((!is_waived).then(|| all.clone()));
        is_waived.then(|| scene.world.waive(all.clone(), scene.now_ms));
        assert!(scene.world.edit(vec![Edit::RemoveSwitch(SwitchId(1))], own).is_expected());
        assert_eq!(scene.settle(), 0);
        scene.world.waivers.clear();
        // Nothing is sent towards it any more.
        scene.world.submit("tor1", vec![unroute("10.0.0.4/30")]);
        assert_eq!(scene.settle(), usize::from(is_waived));
    }
}

#[test]
fn a_null_route_in_the_place_of_an_unmodelled_one_pages_even_for_a_summary() {
    let whole = "10.9.0.0/16";
    for (is_unmodelled, is_a_summary) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut scene = scene();
        if is_a_summary {
            for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
                scene.lead(switch, "10.9.1.0/24", &[port]);
            }
        }
        let doubt = json!({"op": "set_unmodelled", "id": "u", "match": {"dst": whole}, "why": "?"});
        let ops =
            [route(whole, "deliver".into())].into_iter().chain(is_unmodelled.then_some(doubt));
        scene.world.submit("spine1", ops.collect());
        ["tor1", "tor2"].iter().for_each(|rack| scene.lead(rack, whole, &["up1"]));
        assert_eq!(scene.settle(), 0);
        let known =
            vec![route(whole, "discard".into()), json!({"op": "delete_unmodelled", "id": "u"})];
        scene.world.submit("spine1", known);
        assert_eq!(scene.settle(), 1, "{is_unmodelled} {is_a_summary}");
        scene.waive(whole);
        assert_eq!(scene.settle(), 0);
        scene.world.waivers.clear();
        assert_eq!(scene.settle(), 0);
    }
}

/// That is more classes than a sweep replays.
#[test]
fn an_expect_for_thousands_of_prefixes_holds_until_each_is_mended() {
    let mut scene = scene();
    let all = Vec::from_iter((0..6000).map(|it| format!("10.9.{}.{}", it / 128, it % 128 * 2)));
    let lead = |way: &[&str]| Vec::from_iter(all.iter().map(|it| route(it, json!({"ports": way}))));
    for (switch, way) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
        scene.world.submit(switch, lead(&[way]));
    }
    scene.world.submit_expecting("spine1", port("t2", false), json!({}));
    assert_eq!(scene.settle(), 0);
    scene.world.submit("spine1", port("t2", true));
    assert_eq!(scene.settle(), 0);
    scene.lead("spine1", &all[5999], &[]);
    assert_eq!(scene.settle(), 1);
}

#[test]
fn retention_keeps_what_no_sweep_has_read_unless_the_disk_would_fill() {
    for max_bytes in [u64::MAX, 20_000] {
        let mut scene = Scene::new(Settings { max_bytes, ..forgetful() });
        scene.world.log(Debts::default().hold());
        scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
        let ledger = scene.world.ledger();
        for _ in 0..2000 {
            scene.world.submit("spine2", vec![route("192.0.2.0/24", "deny".into())]);
            while ledger.usage().backlog > 0 {
                std::thread::yield_now();
            }
        }
        let swept = Sweep::new(&ledger, Debts::default(), 0).unwrap().run_on(&ledger, &[]).unwrap();
        let is_kept = max_bytes == u64::MAX;
        assert_eq!(ledger.oldest() == Position(0), is_kept);
        assert_eq!((swept.found.len(), swept.has_gap), (usize::from(is_kept), !is_kept));
    }
}

#[test]
fn an_intent_that_compares_entries_pages_although_no_entry_breaks_it_alone() {
    let mut scene = scene();
    scene.world.declare(&json!({"id": "alike", "must": "agree", "match": {"dst": HOSTS[0]}}));
    assert_eq!(scene.settle(), 0);
    assert!(!scene.world.submit("tor1", vec![route(HOSTS[0], "deny".into())]).is_safe());
    assert_eq!(scene.settle(), 1);
}

#[test]
fn neither_a_waiver_of_its_target_nor_anothers_declaration_hides_a_translated_address() {
    for is_declared in [false, true] {
        let mut scene = behind(vec![translate(PAIR[0])]);
        scene.waive("10.0.0.0/24");
        let lie = json!({"op": "set_local", "id": "l", "dst": PAIR[0], "link": true});
        scene.world.submit("spine2", Vec::from_iter(is_declared.then_some(lie)));
        assert_eq!(scene.settle(), 0);
        scene.world.submit("spine1", port("t2", false));
        scene.world.submit("tor1", port("up1", false));
        scene.world.submit("spine1", port("t2", true));
        assert_eq!(scene.settle(), 1, "{is_declared}");
        assert_eq!(scene.leader.paged("destinations"), ["10.9.0.1/32"].into());
        scene.world.submit("tor1", port("up1", true));
        assert_eq!(scene.settle(), 0);
    }
}
