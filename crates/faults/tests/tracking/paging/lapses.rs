//! An overlap ends for more prefixes than a sweep replays, and all isn't as it was before.

use hopcheck_ledger::Ledger;
use hopcheck_model::{Edit, Expect, Kind, Match, SwitchId, VrfId};
use serde_json::{Value, json};

use super::cases::Scene;
use super::fabric::expect;
use super::many::{ALL, overlap, subnets, with_subnets, with_subnets_in};
use super::overlaps::{filter, unfilter};
use super::world::route;

/// That of the filter `few`. No sweep replays its subnets.
const FEW: &str = "10.83.192.0/22";
/// More subnets than can be set aside one by one.
const LAST: [&str; 2] = ["10.83.128.0/17", "10.84.0.0/16"];

fn overlapped() -> Scene {
    overlap(with_subnets(&subnets(2600)), true)
}

/// It comes before the mistake's filters, for the port that only the mistake had led astray.
fn dead(dst: &str) -> Value {
    let mut dead = filter(dst, json!({"dst": dst}), json!({"ports": []}));
    (dead["ports"], dead["priority"]) = (json!(["h2"]), json!(100));
    dead
}

fn lose_on_purpose(scene: &mut Scene, switch: &str, dst: &str) {
    scene.world.submit_with_expect(switch, vec![dead(dst)], json!({"dst": dst}));
}

#[test]
fn an_expected_fault_is_silent_after_an_overlap_although_its_prefixes_have_a_newer_one() {
    for newer in [&[FEW][..], &LAST, &[ALL]] {
        let mut scene = overlapped();
        newer.iter().for_each(|dst| lose_on_purpose(&mut scene, "tor2", dst));
        scene.world.submit("tor1", vec![unfilter("all")]);
        assert_ne!(scene.settle(), 0, "some of the mistake is left beside {newer:?}");
        scene.world.submit("tor1", vec![unfilter("few")]);
        assert_eq!(scene.settle(), 0, "it was expected, and so was that of {newer:?}");
    }
}

#[test]
fn a_mistake_that_a_newer_fault_only_hid_pages_again_when_that_ends() {
    let mut scene = overlapped();
    let mut narrowed = filter("few", json!({"dst": FEW}), json!({"ports": ["up1"]}));
    narrowed["ports"] = json!(["h2"]);
    scene.world.submit("tor1", vec![narrowed]);
    lose_on_purpose(&mut scene, "tor1", FEW);
    scene.world.submit("tor1", vec![unfilter("all")]);
    assert_eq!(scene.settle(), 0, "each packet is lost where that was expected");
    assert!(scene.world.submit("tor1", vec![unfilter(FEW)]).is_safe());
    assert_ne!(scene.settle(), 0);
}

/// Sends packets that come by these ports out of the last of them.
fn turn(id: &str, dst: &str, ports: &[&str]) -> Value {
    let mut own = filter(id, json!({"dst": dst}), json!({"ports": [ports.last()]}));
    own["ports"] = json!(ports);
    own
}

fn loop_on_purpose(scene: &mut Scene, switch: &str, rule: Value) {
    let matching = Match::route(VrfId(0), ALL.parse().unwrap());
    let expect = Expect { kind: Kind::Loop, matching, intent: None };
    let judgement = scene.world.submit_with(switch, vec![rule], Some(expect));
    assert!(judgement.is_expected());
}

/// What comes to tor1 by `h` goes round it and spine1, as expected. The filters `all` and `few` send
/// what comes by `h2` there too.
fn overlapped_loop() -> Scene {
    let mut scene = with_subnets(&subnets(2600));
    scene.world.submit("spine1", ["t1", "t2"].map(|it| turn(it, ALL, &[it])).into());
    loop_on_purpose(&mut scene, "tor1", turn("meant", ALL, &["h", "up1"]));
    assert_eq!(scene.settle(), 0);
    for (id, dst) in [("all", ALL), ("few", FEW)] {
        scene.world.submit("tor1", vec![turn(id, dst, &["h2", "up1"])]);
    }
    assert_ne!(scene.settle(), 0);
    scene
}

#[test]
fn an_expected_loop_is_silent_after_an_overlap_although_its_prefixes_have_a_newer_one() {
    let mut scene = overlapped_loop();
    loop_on_purpose(&mut scene, "tor2", turn("newer", FEW, &["h2", "up1"]));
    scene.world.submit("tor1", vec![unfilter("all")]);
    assert_ne!(scene.settle(), 0, "some of the mistake is left");
    scene.world.submit("tor1", vec![unfilter("few")]);
    assert_eq!(scene.settle(), 0, "both were expected");
    let mut joining = turn("t2", ALL, &["t2"]);
    joining["action"] = json!({"ports": ["t1"]});
    assert!(scene.world.submit("spine1", vec![joining]).is_safe());
    assert_eq!(scene.settle(), 0, "an entry moves from one expected loop to the other");
    scene.world.submit("tor2", vec![turn("astray", FEW, &["h", "up1"])]);
    assert_ne!(scene.settle(), 0, "another comes to it by mistake");
}

fn overlapped_beyond_the_history() -> Scene {
    let mut scene = overlap(with_subnets_in(Scene::forgetful(), &subnets(2600)), true);
    let (ledger, mistake) = (scene.world.ledger(), scene.world.ledger().head().position);
    while ledger.oldest() <= mistake {
        let harmless = (0..256).map(|it| route(&format!("192.0.2.{it}"), "deny".into()));
        scene.world.submit("spine2", harmless.collect());
        scene.leader.follow(&ledger, &[], scene.now_ms);
        // As on a full disk, there is room only for the steps that no sweep has read.
        scene.world.log(Ledger::hold_for_sweeps(scene.leader.pages.debts().swept()));
    }
    assert_ne!(scene.settle(), 0, "the mistake stands");
    scene.world.submit("tor1", vec![unfilter("all"), unfilter("few")]);
    scene
}

#[test]
fn an_overlap_that_outlasts_the_history_goes_on_paging_with_a_warning() {
    let mut scene = overlapped_beyond_the_history();
    assert_ne!(scene.settle(), 0, "nothing shows any more what was expected");
    assert!(scene.leader.is_unchecked);
    scene.leader.fail_over();
    for (minutes, is_unchecked) in [(10, true), (5, false)] {
        scene.now_ms += minutes * 60_000;
        scene.settle();
        assert_eq!(scene.leader.is_unchecked, is_unchecked);
    }
}

#[test]
fn an_expected_fault_that_shares_many_prefixes_with_a_newer_one_is_silent_on_many_switches_too() {
    let mut scene = with_subnets(&subnets(600));
    let spare = |it: u32| Edit::AddSwitch {
        id: SwitchId(4 + it),
        name: format!("spare{it}").into(),
        transit: true,
        u_turns: true,
    };
    scene.world.edit((0..1000).map(spare).collect(), Vec::new());
    let mut scene = overlap(scene, true);
    lose_on_purpose(&mut scene, "tor2", ALL);
    scene.world.submit("tor1", vec![unfilter("all"), unfilter("few")]);
    assert_eq!(scene.settle(), 0, "both were expected");
}

#[test]
fn two_expected_breaks_of_one_intent_are_silent_after_an_overlap() {
    let mut scene = with_subnets(&subnets(2600));
    scene.world.declare(&json!({"id": "all", "must": "reach", "match": {"dst": ALL}}));
    let deny = |port: &str| {
        let mut own = filter(port, json!({"dst": ALL}), "deny".into());
        own["ports"] = json!([port]);
        vec![own]
    };
    let meant = || Some(expect(Kind::Intent, ALL));
    scene.world.submit_with("tor1", deny("h"), meant());
    assert_eq!(scene.settle(), 0);
    scene.world.submit_with("tor2", deny("h"), meant());
    scene.world.submit("tor1", deny("h2"));
    assert_ne!(scene.settle(), 0);
    scene.world.submit("tor1", vec![unfilter("h2")]);
    assert_eq!(scene.settle(), 0, "both were expected");
}
