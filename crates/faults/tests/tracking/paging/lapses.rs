//! An overlap ends for more prefixes than a sweep replays, and all isn't as it was before.

use hopcheck_cluster::reads;
use hopcheck_engine::Engine;
use hopcheck_ledger::Ledger;
use hopcheck_model::{Edit, Expect, Fault, Header, Key, Kind, Match, Scope, Step, SwitchId, VrfId};
use hopcheck_oracle::{Finding, Site};
use serde_json::{Value, json};

use super::cases::Scene;
use super::fabric::expect;
use super::many::{ALL, overlap, subnets, with_subnets, with_subnets_in};
use super::overlaps::{filter, unfilter};
use super::world::{SWITCHES, World, headers, route};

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
    assert_ne!(scene.settle(), 0, "another entry comes to the older loop");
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
#[should_panic = "it was expected"]
fn an_expected_fault_is_silent_after_an_overlap_that_outlasts_the_history() {
    assert_eq!(overlapped_beyond_the_history().settle(), 0, "it was expected");
}

#[test]
fn until_it_is_a_warning_says_that_its_page_may_be_needless() {
    let mut scene = overlapped_beyond_the_history();
    scene.settle();
    assert!(scene.leader.is_unchecked);
}

#[test]
fn so_one_does_if_it_shares_too_many_prefixes_with_a_newer_fault() {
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
    assert!(!scene.leader.is_unchecked);
    scene.world.submit("tor1", vec![unfilter("all"), unfilter("few")]);
    scene.settle();
    // Those steps were too much to replay as well, and that warning is over by then.
    scene.now_ms += 20 * 60_000;
    scene.world.submit("spine2", vec![route("192.0.2.0/24", "deny".into())]);
    assert_ne!(scene.settle(), 0, "the page that the warning is about");
    assert!(scene.leader.is_unchecked);
}

#[test]
#[should_panic = "both were expected"]
fn known_issue_two_expected_breaks_of_one_intent_are_silent_after_an_overlap() {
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
    scene.world.submit("tor1", deny("h2"));
    assert_ne!(scene.settle(), 0);
    scene.world.submit_with("tor2", deny("h"), meant());
    scene.world.submit("tor1", vec![unfilter("h2")]);
    assert_eq!(scene.settle(), 0, "both were expected");
}

/// By the oracle, the black holes of each rack that loses the header at a switch.
fn losses_at(world: &World, header: &Header, switch: &str) -> Vec<Finding> {
    let id = |name| world.oracle.network().switch_id(name).unwrap();
    let of_racks =
        SWITCHES[..2].iter().map(|it| world.oracle.findings_from(header, &[id(it)]).unwrap());
    let own = of_racks.filter(|all| all.iter().any(|it| it.site == Site::Switch(id(switch))));
    own.flatten()
        .filter(|it| it.kind == Kind::BlackHole && matches!(it.site, Site::Entry(..)))
        .collect()
}

#[test]
fn no_loss_is_spared_by_a_random_step_that_leads_an_entry_into_it() {
    let (mut worsened, mut spared_beside_harm, all) = (0, 0, Scope::everything());
    for seed in 0..std::env::var("HOPCHECK_SEEDS").map_or(60, |it| it.parse().unwrap()) {
        let mut world = World::new(seed);
        for _ in 0..20 {
            let (ledger, head) = (world.ledger(), world.ledger().head());
            let before =
                reads::engine_at(&ledger, head.stored, &all, &head.targets, |_| true).unwrap();
            let places = headers().flat_map(|header| SWITCHES.map(|switch| (header, switch)));
            let old = Vec::from_iter(places.map(|it| (it, losses_at(&world, &it.0, it.1))));
            let ((step, judgement), mut after) = (world.step(), before.snapshot());
            after.apply(&step);
            for ((header, switch), old) in old {
                let mut faults = after.faults_of(&header).unwrap();
                faults.retain(|it| {
                    it.witness.kind == Kind::BlackHole && it.cause.starts_with(switch)
                });
                let [fault] = &faults[..] else { continue };
                let is_spared = spares(&before, &step, fault, &header);
                let is_worse =
                    losses_at(&world, &header, switch).iter().any(|it| !old.contains(it));
                assert!(!(is_spared && is_worse), "seed {seed}: {} for {header:?}", fault.cause);
                worsened += usize::from(is_worse);
                spared_beside_harm += usize::from(is_spared && !judgement.is_safe());
            }
        }
    }
    assert!(worsened > 200 && spared_beside_harm > 200, "{worsened}, {spared_beside_harm}");
}

/// By the oracle, the findings of a header's loops.
fn loops_of(world: &World, header: &Header) -> Vec<Finding> {
    let mut all = world.oracle.all_findings_of(header);
    all.retain(|it| it.kind == Kind::Loop);
    all
}

#[test]
fn nor_is_a_loop_that_it_gives_a_new_finding() {
    let (mut worsened, mut spared_count, all) = (0, 0, Scope::everything());
    for seed in 0..std::env::var("HOPCHECK_SEEDS").map_or(60, |it| it.parse().unwrap()) {
        let mut world = World::new(seed);
        for _ in 0..20 {
            let (ledger, head) = (world.ledger(), world.ledger().head());
            let before =
                reads::engine_at(&ledger, head.stored, &all, &head.targets, |_| true).unwrap();
            let old = Vec::from_iter(headers().map(|it| (it, loops_of(&world, &it))));
            let ((step, _), mut after) = (world.step(), before.snapshot());
            after.apply(&step);
            for (header, old) in old {
                let mut faults = after.faults_of(&header).unwrap();
                faults.retain(|it| it.witness.kind == Kind::Loop);
                let [fault] = &faults[..] else { continue };
                let is_spared = spares(&before, &step, fault, &header);
                let is_worse = loops_of(&world, &header).iter().any(|it| !old.contains(it));
                assert!(!(is_spared && is_worse), "seed {seed}: {} for {header:?}", fault.cause);
                worsened += usize::from(is_worse);
                spared_count += usize::from(is_spared);
            }
        }
    }
    assert!(worsened > 100 && spared_count > 100, "{worsened}, {spared_count}");
}

fn spares(before: &Engine, step: &Step, fault: &Fault, header: &Header) -> bool {
    let (cause, all) = ((fault.witness.kind, &*fault.cause), Scope::everything());
    let spared = before.snapshot().apply_sparing(step, cause, &all, &mut 1000);
    spared.iter().any(|(fields, within)| fields.holds(header) && within.holds(Key::of(header)))
}
