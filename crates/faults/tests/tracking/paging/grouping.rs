//! Which findings share an alert, and what it names, in outages too wide for random histories.

use serde_json::{Value, from_str, json, to_string};

use super::cases::Scene;
use super::world::{route, unroute};

/// More than an audit names for one root cause.
fn subnets() -> Vec<String> {
    Vec::from_iter((0..40).map(|it| format!("10.3.{}.0/24", 2 * it)))
}

fn out_of(ports: &[&str], dsts: &[String]) -> Vec<Value> {
    Vec::from_iter(dsts.iter().map(|it| route(it, json!({"ports": ports}))))
}

/// tor2 has the subnets, and tor1 sends to them by these ports.
fn rack(uplinks: &[&str]) -> Scene {
    let mut scene = Scene::new(Default::default());
    for (switch, ports) in
        [("spine1", &["t2"][..]), ("spine2", &["t2"]), ("tor1", uplinks), ("tor2", &["h"])]
    {
        scene.world.submit(switch, out_of(ports, &subnets()));
    }
    assert_eq!(scene.settle(), 0);
    scene
}

#[track_caller]
fn assert_the_same_alerts_go_on(scene: &mut Scene) {
    let labels = Vec::from_iter(scene.leader.paged.keys().cloned());
    for _ in 0..5 {
        // Nothing new comes of age.
        let ledger = scene.world.ledger();
        scene.leader.track(&ledger, &[], scene.now_ms, false);
        scene.leader.follow(&ledger, &[], scene.now_ms);
        scene.leader.send(&ledger, &[], scene.now_ms);
        assert_eq!(Vec::from_iter(scene.leader.paged.keys().cloned()), labels);
    }
}

#[test]
fn an_alert_goes_on_under_a_root_cause_too_broad_to_name_its_destination() {
    let (mut scene, all) = (rack(&["up1"]), subnets());
    scene.lead("spine1", &all[39], &[]);
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor1", out_of(&[], &all));
    scene.lead("spine1", &all[39], &["t2"]);
    assert_the_same_alerts_go_on(&mut scene);
    assert_eq!(scene.settle(), 2, "the wider outage pages too");
    scene.world.submit("tor1", out_of(&["up1"], &all[..39]));
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("destinations"), [&*all[39]].into());
}

#[test]
fn so_it_does_for_a_destination_that_its_own_root_cause_was_too_broad_to_name() {
    let (mut scene, all) = (rack(&["up1"]), subnets());
    scene.world.submit("tor1", out_of(&[], &all));
    assert_eq!(scene.settle(), 1);
    scene.lead("spine1", &all[39], &[]);
    scene.world.submit("tor1", out_of(&["up1"], &all));
    assert_the_same_alerts_go_on(&mut scene);
    assert_eq!(scene.leader.paged("destinations"), [&*all[39]].into());
}

#[test]
fn but_not_for_one_that_it_never_had() {
    let (mut scene, all) = (rack(&["up1"]), subnets());
    scene.lead("tor1", &all[39], &["up2"]);
    scene.world.submit("tor1", out_of(&[], &all[..39]));
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor1", out_of(&["up1"], &all[..39]));
    scene.lead("spine2", &all[39], &[]);
    scene.round();
    // The sweep that looks back comes at once.
    scene.leader.follow(&scene.world.ledger(), &[], scene.now_ms);
    scene.leader.send(&scene.world.ledger(), &[], scene.now_ms);
    assert_eq!(scene.leader.paged.len(), 0);
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_rack_that_switches_withdraw_one_after_another_pages_once() {
    let (mut scene, all) = (rack(&["up1", "up2"]), subnets());
    scene.leader.after_ms *= 3;
    for switch in ["spine1", "spine2"] {
        scene.world.submit(switch, all[..3].iter().map(|it| unroute(it)).collect());
        scene.round();
    }
    scene.settle();
    assert_eq!(scene.settle(), 1);
    scene.world.submit("spine1", out_of(&["t2"], &all));
    assert_the_same_alerts_go_on(&mut scene);
    scene.world.submit("spine2", out_of(&["t2"], &all));
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_receiver_hears_of_each_prefix_of_an_alert_that_is_mended() {
    let (mut scene, all) = (rack(&["up1"]), subnets());
    scene.world.submit("spine1", all[..3].iter().map(|it| unroute(it)).collect());
    for left in [3, 2, 1] {
        assert_eq!(scene.settle(), 1);
        assert_eq!(scene.leader.paged("destinations"), [&*all[..left].join(", ")].into());
        scene.lead("spine1", &all[left - 1], &["t2"]);
    }
    assert_eq!(scene.settle(), 0);
}

#[test]
fn alerts_that_an_earlier_build_stored_go_on() {
    let (mut scene, all) = (rack(&["up1"]), subnets());
    for (earlier, dst) in all[..2].iter().enumerate() {
        scene.lead("spine1", dst, &[]);
        assert_eq!(scene.settle(), earlier + 1);
    }
    let (pages, outbox) = (to_string(&scene.leader.pages), to_string(&scene.leader.outbox));
    let pages =
        pages.unwrap().replace(r#""joined":[],"names_all":true"#, r#""named":["10.3.0.0/24"]"#);
    let outbox = outbox.unwrap().replace(r#","held":null"#, "");
    assert!(!pages.contains("joined") && !outbox.contains("held"));
    (scene.leader.pages, scene.leader.outbox) =
        (from_str(&pages).unwrap(), from_str(&outbox).unwrap());
    assert_the_same_alerts_go_on(&mut scene);
}
