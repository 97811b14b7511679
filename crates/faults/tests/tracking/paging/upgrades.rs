//! What an earlier release stored goes on paging, or being excused, under this one.

use hopcheck_ledger::Settings;
use hopcheck_model::{Judgement, Match, VrfId};
use serde_json::{Value, json};

use super::cases::{HOSTS, Scene};
use super::world::{route, unroute};

/// Gives the next leader the blobs of 0.6.0: an alarm for each of the verdicts' first witnesses, with
/// the alert that fires, and each open fault with the headers that were meant. 0.5.0 had no `meant`.
fn upgrade(scene: &mut Scene, verdicts: &[(u64, Judgement, Value)], meant: Option<&[&str]>) {
    let (ledger, outbox) = (scene.world.ledger(), json!(scene.leader.outbox));
    let alerts = outbox["alerts"].as_object().unwrap().values().map(|it| &it["alert"]);
    let alarms = verdicts.iter().map(|(position, judgement, more)| {
        let mut alarm = json!({
            "opened": {"position": position, "switch": "tor2", "unix_ms": 1},
            "witness": judgement.violations[0], "starts": ["tor1"], "findings": [["cuts_off", "tor1", "h"]],
            "alert": alerts.clone().find(|it| it["position"] == *position),
        });
        alarm.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        (position.to_string(), alarm)
    });
    let alarms = Value::from_iter(alarms);
    let route = |it: &&str| Match::route(VrfId(0), it.parse().unwrap());
    let meant = serde_json::to_string(&meant.map(|all| Vec::from_iter(all.iter().map(route))));
    let faults = serde_json::to_string(&scene.leader.tracker.register).unwrap();
    let faults =
        faults.replace(r#""probes":"#, &format!(r#""meant":{},"probes":"#, meant.unwrap()));
    scene.leader.upgrade(
        &ledger,
        json!({"through": ledger.head().stored, "alarms": alarms}),
        &faults,
    );
}

fn each(hosts: &[&str], action: Value) -> Vec<Value> {
    Vec::from_iter(hosts.iter().map(|it| route(it, action.clone())))
}

/// The hosts had no routes of their own before.
fn undo(hosts: &[&str]) -> Value {
    let ops = Vec::from_iter(hosts.iter().map(|it| unroute(it)));
    json!({"undo": [json!({"switch": "tor2", "seq": 1, "ops": ops}).to_string()]})
}

#[test]
fn an_alarms_alert_keeps_its_labels_until_all_that_its_change_lost_is_back() {
    for hosts in [HOSTS, [HOSTS[1], HOSTS[0]]] {
        let mut scene = Scene::forgetful();
        let verdict = scene.world.submit("tor2", each(&HOSTS, "discard".into()));
        assert_eq!(scene.settle(), 1);
        let labels = Vec::from_iter(scene.leader.paged.keys().cloned());
        scene.age();
        upgrade(&mut scene, &[(1, verdict, undo(&HOSTS))], Some(&[]));
        for host in hosts {
            for _ in 0..5 {
                scene.round();
                assert!(scene.leader.paged.keys().eq(&labels), "{host} is still lost");
            }
            scene.lead("tor2", host, &["h"]);
        }
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_loss_that_was_waived_pages_when_its_waiver_ends() {
    let mut scene = Scene::forgetful();
    scene.waive("10.0.0.0/8");
    let verdict = scene.world.submit("tor2", each(&HOSTS[..1], "discard".into()));
    assert_eq!(scene.settle(), 0);
    scene.age();
    upgrade(&mut scene, &[(1, verdict, json!({}))], Some(&[]));
    assert_eq!(scene.settle(), 0);
    scene.world.waivers.clear();
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_null_route_does_not_end_the_alert_of_a_loop_that_had_aged_out() {
    let mut scene = Scene::forgetful();
    let verdict = scene.world.submit("tor2", each(&HOSTS[..1], json!({"ports": ["up1"]})));
    assert_eq!(scene.settle(), 1);
    scene.age();
    upgrade(&mut scene, &[(1, verdict, undo(&HOSTS[..1]))], Some(&[]));
    scene.world.submit("tor2", each(&HOSTS[..1], "discard".into()));
    assert_ne!(scene.settle(), 0, "it is still lost");
    scene.lead("tor2", HOSTS[0], &["h"]);
    assert_eq!(scene.settle(), 0);
}

/// A mistake opens a root cause, and an expected change adds to it.
fn with_an_expected_loss(mut scene: Scene, is_mended: bool) -> Scene {
    scene.lead("spine1", HOSTS[0], &[]);
    let ops = each(&HOSTS[1..], json!({"ports": []}));
    scene.world.submit_expecting("spine1", ops, json!({"dst": HOSTS[1]}));
    if is_mended {
        scene.lead("spine1", HOSTS[0], &["t2"]);
    }
    assert_eq!(scene.settle(), usize::from(!is_mended));
    scene
}

#[test]
fn a_cause_pages_only_for_what_was_not_meant() {
    for is_mended in [true, false] {
        let mut scene = with_an_expected_loss(Scene::forgetful(), is_mended);
        scene.age();
        upgrade(&mut scene, &[], Some(&HOSTS[1..]));
        assert_eq!(scene.settle(), usize::from(!is_mended));
    }
}

#[test]
fn what_0_5_0_did_not_store_of_that_is_read_from_the_history() {
    for is_mended in [true, false] {
        let mut scene = with_an_expected_loss(Scene::new(Settings::default()), is_mended);
        upgrade(&mut scene, &[], None);
        assert_eq!(scene.settle(), usize::from(!is_mended));
    }
}

/// Nothing else has its `expect`.
#[test]
fn if_the_history_has_dropped_it_too_it_pages_until_it_is_waived() {
    let mut scene = with_an_expected_loss(Scene::forgetful(), true);
    scene.age();
    upgrade(&mut scene, &[], None);
    assert_eq!(scene.settle(), 1);
    scene.waive(HOSTS[1]);
    assert_eq!(scene.settle(), 0);
}

/// An audit lists no fault for unused addresses, so 0.6.0 kept no record of this one.
#[test]
fn a_null_route_for_unused_addresses_pages_when_they_come_into_use_only_if_it_was_not_expected() {
    const UNUSED: &str = "10.0.1.0/24";
    for is_expected in [true, false] {
        let mut scene = Scene::new(Settings::default());
        scene.world.submit("tor2", each(&[UNUSED], "discard".into()));
        scene.lead("spine1", UNUSED, &["t2"]);
        scene.lead("spine2", UNUSED, &["t2"]);
        scene.lead("tor1", UNUSED, &["up1", "up2"]);
        let null = each(&[UNUSED], "discard".into());
        match is_expected {
            true => scene.world.submit_with_expect("spine1", null.clone(), json!({"dst": UNUSED})),
            false => scene.world.submit("spine1", null.clone()),
        };
        assert_eq!(scene.settle(), 0);
        upgrade(&mut scene, &[], Some(&[]));
        assert_eq!(scene.settle(), 0);
        let hosts = each(&[UNUSED], json!({"ports": ["h"]}));
        scene.world.submit_with_expect("tor2", hosts, json!({"dst": UNUSED}));
        assert_eq!(scene.settle(), usize::from(!is_expected));
        scene.world.submit("spine2", null);
        assert_ne!(scene.settle(), 0, "nobody expected the second");
    }
}
