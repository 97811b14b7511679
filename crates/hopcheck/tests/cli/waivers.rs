//! A waiver keeps a fault from paging only while it lasts.

use crate::alerts::{others_that_paged, waive_black_hole};
use crate::faults::{delete, null};
use crate::harness::webhook::Pager;
use crate::harness::{Cluster, change, route};
use serde_json::{Value, json};

fn withdraw(cluster: &Cluster, id: &str) {
    cluster.run("waivers", &["--withdraw", id], "").exits(0);
}

#[test]
fn a_fault_that_outlasts_its_waiver_pages_once_unless_it_was_mended_or_meant() {
    let mut cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let flags = ["--kind", "black_hole", "--reason", "r", "--for", "1h", "--match"];
    let matching = r#"{"vrf": "default", "dst": "10.1.2.0/24"}"#;
    let waiver = cluster.run("waive", &[&flags[..], &[matching]].concat(), "").json().remove(0);
    let mut meant: Value = null("spine1", 1, "10.1.2.1").parse().unwrap();
    meant["expect"] = json!([{"kind": "black_hole"}]);
    let script = [
        format!("{meant}\n"),
        null("spine1", 2, "10.1.2.2"),
        null("spine1", 3, "10.1.2.3"),
        delete("spine1", 4, "10.1.2.2"),
    ];
    cluster.submit(&script.concat()).exits(0);
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
    cluster.kill(&cluster.leader());
    withdraw(&cluster, waiver["id"].as_str().unwrap());
    let alert = pager.until("firing", "10.1.2.3");
    assert_eq!(alert["annotations"]["opened"], "by spine1 #3 at position 3");
    let faults = cluster.run("faults", &[], "").json();
    let expected = faults.iter().filter(|it| it["expected"] == true).map(|it| &it["opened"]["seq"]);
    assert_eq!(Vec::from_iter(expected), [1]);
    let excused = json!({"position": 1, "kind": "black_hole", "has_more": false,
        "causes": ["spine1 has a null route for 10.1.2.1/32 in default"],
        "destinations": ["10.1.2.1/32 in default"]});
    assert_eq!(cluster.run("waivers", &["--expected"], "").json(), [excused]);
    cluster.submit(&delete("spine1", 5, "10.1.2.3")).exits(0);
    pager.until("resolved", "10.1.2.3");
    let others = pager.fired().into_iter().filter(|it| it.starts_with("spine1"));
    assert_eq!(Vec::from_iter(others), ["spine1 has a null route for 10.1.2.3/32 in default"]);
}

#[test]
fn a_rack_that_never_comes_back_pages_when_its_waiver_expires() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let first = waive_black_hole(&cluster, "10.1.2.0/24");
    let lost = ["tor2", "spine1", "spine2", "tor1"].map(|it| delete(it, 1, "10.1.2.0/24"));
    cluster.submit(&lost.concat()).exits(0);
    cluster.run("audit", &[], "").exits(0);
    // The window is made longer, and then runs out.
    cluster.run("waive", &["--kind", "black_hole", "--reason", "r", "--for", "2s"], "").exits(0);
    withdraw(&cluster, &first);
    pager.until("firing", "tor2 has lost a destination that was reachable");
}

#[test]
fn what_a_waiver_covered_of_a_change_pages_at_its_end_although_the_witness_was_mended() {
    let dsts = ["10.1.2.1", "10.1.2.2"];
    for covers_all in [false, true] {
        let cluster = Cluster::fabric(&[]);
        let mut pager = Pager::of(&cluster, "0s");
        let waiver = waive_black_hole(&cluster, if covers_all { "10.1.2.0/24" } else { dsts[1] });
        let verdict = cluster.submit(&change("tor1", 1, &dsts.map(|dst| route(dst, &[])))).json();
        let shown = verdict[0]["violations"][0]["header"]["dst"].as_str().unwrap();
        if !covers_all {
            pager.until("firing", "by tor1 #1");
        }
        cluster.submit(&delete("tor1", 2, shown)).exits(0);
        if !covers_all {
            pager.until("resolved", "by tor1 #1");
        }
        pager.alerts.clear();
        assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
        withdraw(&cluster, &waiver);
        let left = dsts.into_iter().find(|&dst| dst != shown).unwrap();
        let alert = pager.until("firing", "by tor1 #1");
        assert_eq!(alert["annotations"]["destinations"], format!("{left}/32"));
    }
}

#[test]
fn an_edit_that_outlasts_its_waiver_pages() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let waiver = waive_black_hole(&cluster, "10.1.2.0/24");
    let edit = json!({"op": "remove_edge_port", "switch": "tor2", "port": "h"});
    cluster.run("edit", &["-"], &json!({"edits": [edit]}).to_string()).exits(0);
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
    withdraw(&cluster, &waiver);
    pager.until("firing", "by the edit of the network");
}

#[test]
fn more_waived_faults_than_are_followed_hold_up_no_page_and_all_page_at_the_end() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let waiver = waive_black_hole(&cluster, "10.2.0.0/16");
    let dsts = Vec::from_iter((0..2100).map(|it| format!("10.2.{}.{}", it / 256, it % 256)));
    let deliver = |dst: &String| json!({"op": "set_route", "dst": dst, "action": "deliver"});
    for switch in ["tor1", "tor2"] {
        cluster.submit(&change(switch, 1, &Vec::from_iter(dsts.iter().map(deliver)))).exits(0);
        // Between the two, tor2 has no route to any of them.
        if switch == "tor1" {
            let fault = cluster.run("faults", &[], "").json().remove(0);
            assert_eq!((&fault["prefixes"], &fault["waiver"]), (&json!(2100), &json!(waiver)));
            cluster.submit(&null("spine1", 1, "10.1.1.200")).exits(1);
            pager.until("firing", "10.1.1.200");
            cluster.submit(&delete("spine1", 2, "10.1.1.200")).exits(0);
            pager.until("resolved", "10.1.1.200");
            assert_eq!(pager.fired(), ["spine1 has a null route for 10.1.1.200/32 in default"]);
            pager.alerts.clear();
        }
    }
    let lost = (2..).zip(&dsts).map(|(seq, dst)| null("tor1", seq, dst));
    cluster.submit(&String::from_iter(lost)).exits(0);
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
    withdraw(&cluster, &waiver);
    let mut silent =
        std::collections::BTreeSet::from_iter(dsts.iter().map(|it| format!("{it}/32")));
    while let Some(dst) = silent.first() {
        pager.until("firing", dst);
        for alert in pager.alerts.drain(..) {
            silent.remove(alert["annotations"]["destinations"].as_str().unwrap());
        }
    }
}

#[test]
fn waivers_for_some_ports_silence_a_fault_only_if_they_leave_none_out() {
    let mut cluster = Cluster::fabric(&[]);
    let base = crate::harness::base() + &null("spine1", 0, "10.1.2.1");
    cluster.run("load", &["-"], &base).exits(0);
    let waive = |cluster: &Cluster, ports: Value| {
        let matching = json!({"dst": "10.1.2.0/24", "dport": ports}).to_string();
        let flags = ["--kind", "black_hole", "--match", &matching, "--reason", "r", "--for", "1h"];
        cluster.run("waive", &flags, "").exits(0);
    };
    let is_waived = |it: &Cluster| it.run("faults", &[], "").json()[0]["waiver"].is_string();
    waive(&cluster, json!([0, 1023]));
    waive(&cluster, json!([1025, 65535]));
    assert!(!is_waived(&cluster));
    cluster.change_leader();
    assert!(!is_waived(&cluster), "a new leader disagrees");
    let mut pager = Pager::of(&cluster, "0s");
    pager.until("firing", "spine1 has a null route");
    waive(&cluster, json!(1024));
    pager.until("resolved", "spine1 has a null route");
    assert!(is_waived(&cluster));
}

#[test]
fn a_waiver_must_name_an_intent_that_the_cluster_has() {
    let cluster = Cluster::fabric(&[]);
    let intent = r#"{"id": "web", "must": "reach", "match": {"dst": "10.1.1.0/24"}}"#;
    cluster.run("intents", &["-"], intent).exits(0);
    let waive = |id| {
        let flags = ["--kind", "intent", "--intent", id, "--reason", "r", "--for", "1h"];
        cluster.run("waive", &flags, "")
    };
    assert!(waive("wbe").exits(2).stderr.contains(r#"there is no intent "wbe""#));
    waive("web").exits(0);
}

#[test]
fn an_edit_keeps_its_own_expect_just_after_an_equal_waiver() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let expect = json!([{"kind": "black_hole", "match": {"dst": "10.1.2.0/24"}}]);
    let edit = json!({"op": "remove_edge_port", "switch": "tor2", "port": "h"});
    withdraw(&cluster, &waive_black_hole(&cluster, "10.1.2.0/24"));
    cluster.run("edit", &["-"], &json!({"edits": [edit], "expect": expect}).to_string()).exits(0);
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
}
