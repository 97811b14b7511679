//! An overlap ends for more prefixes than a sweep replays, and all isn't as it was before.

use hopcheck_ledger::Ledger;
use serde_json::{Value, json};

use super::cases::Scene;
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

#[test]
#[should_panic = "it was expected"]
fn an_expected_fault_is_silent_after_an_overlap_that_outlasts_the_history() {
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
    assert_eq!(scene.settle(), 0, "it was expected");
}
