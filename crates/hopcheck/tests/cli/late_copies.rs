//! A copy of a call that comes late, or again, gets the first outcome and alters nothing.

use std::io::{Read, Write};

use serde_json::{Value, json};

use crate::harness::*;

pub fn post(cluster: &Cluster, path: &str, body: &str) -> Vec<Value> {
    let address = cluster.server.split(',').next().unwrap();
    let (mut socket, mut answer) = (std::net::TcpStream::connect(address).unwrap(), String::new());
    let head =
        format!("POST /v1/{path} HTTP/1.0\r\nHost: {address}\r\nContent-Length: {}", body.len());
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    socket.read_to_string(&mut answer).unwrap();
    let (_, text) = answer.split_once("\r\n\r\n").unwrap();
    text.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
}

pub fn edits(edit: Value) -> String {
    format!("{}\n", json!({"edits": [edit]}))
}

pub fn via(seq: u64, port: &str) -> String {
    change("tor1", seq, &[route("10.1.2.0/24", &[port])])
}

#[test]
fn what_was_refused_stays_refused_once_the_ground_has_gone() {
    let mut cluster = Cluster::start_in(fabric(), &[]);
    let port = |name| edits(json!({"op": "add_edge_port", "switch": "tor1", "port": name}));
    let calls = [
        ("edits?attempt=1", port("early")),
        ("edits?attempt=2", edits(json!({"op": "add_link", "link": ["tor1", "x", "new", "x"]}))),
        ("edits?attempt=3", port("held") + &via(2, "up1")),
        (
            "changes?if_safe=true&key=k",
            via(0, "up1").replacen('{', r#"{"after": {"tor1": 1}, "#, 1),
        ),
    ];
    let is_refused = |cluster: &Cluster, (path, body): &(&str, String)| {
        let answer = post(cluster, path, body);
        assert_eq!(answer[0]["result"], "refused", "{path}: {answer:?}");
    };
    is_refused(&cluster, &calls[0]);
    cluster.run("load", &["-"], &base()).exits(0);
    calls[1..].iter().for_each(|call| is_refused(&cluster, call));
    cluster
        .run("edit", &["-"], &edits(json!({"op": "add_switch", "switch": "new", "transit": true})))
        .exits(0);
    cluster.submit(&via(1, "up2")).exits(0);
    cluster.change_leader();
    calls.iter().for_each(|call| is_refused(&cluster, call));
    assert_eq!(cluster.status()["position"], 2);
}

#[test]
fn a_keyed_line_that_was_refused_for_a_name_is_not_recorded_after_a_later_line() {
    let mut cluster = Cluster::fabric(&[]);
    let edit = |cluster: &Cluster, op: Value| cluster.run("edit", &["-"], &edits(op)).exits(0);
    let add = |name| json!({"op": "add_switch", "switch": name, "transit": true});
    // The gateway refuses a name that there never was, and the leader one that has been removed.
    edit(&cluster, add("old"));
    edit(&cluster, json!({"op": "remove_switch", "switch": "old"}));
    let after = |name| via(0, "up1").replacen('{', &format!(r#"{{"after": {{"{name}": 1}}, "#), 1);
    let file = after("new") + &after("old") + &via(0, "up2");
    let recorded = |cluster: &Cluster, key| {
        let answers = cluster.run("submit", &["--if-safe", "--key", key, "-"], &file).json();
        assert_eq!(answers.len(), 3);
        answers.iter().filter(|it| it["recorded"] == true).count()
    };
    assert_eq!(recorded(&cluster, "k"), 1);
    for name in ["new", "old"] {
        edit(&cluster, add(name));
        cluster.submit(&change(name, 1, &[])).exits(0);
    }
    cluster.change_leader();
    assert_eq!(recorded(&cluster, "k"), 1);
    assert_eq!(cluster.run("cut", &[], "").json()[0]["seqs"]["tor1"], 1);
    assert_eq!(recorded(&cluster, "another"), 3);
}

#[test]
fn a_vouch_that_was_withdrawn_does_not_come_back() {
    let mut cluster = Cluster::fabric(&[]);
    let vouch = json!({"switches": ["tor1"], "reason": "a test", "seconds": 3600}).to_string();
    assert_eq!(post(&cluster, "trust?attempt=1", &vouch)[0]["switch"], "tor1");
    cluster.run("switch unvouch", &["tor1"], "").exits(0);
    cluster.change_leader();
    assert!(post(&cluster, "trust?attempt=1", &vouch).is_empty());
    assert_eq!(post(&cluster, "trust?attempt=2", &vouch)[0]["switch"], "tor1");
}

#[test]
fn a_retry_under_a_key_is_known_whatever_its_blank_lines_its_slices_and_later_edits() {
    let cluster = Cluster::fabric(&[]);
    let (one, other) = (via(0, "up1"), change("tor2", 0, &[route("10.1.1.0/24", &["up1"])]));
    cluster.run("submit", &["--if-safe", "--key", "k", "-"], &format!("{one}\n{other}")).exits(0);
    let positions = |more: &str, body: &str| {
        let answer = post(&cluster, &format!("changes?if_safe=true&key=k{more}"), body);
        Vec::from_iter(answer.iter().map(|it| it["position"].as_u64()))
    };
    assert_eq!(positions("", &format!("\n{one}\n\n{other}")), [Some(1), Some(2)]);
    assert_eq!(positions("&offset=1", &other), [Some(2)]);
    cluster.run("edit", &["-"], &edits(json!({"op": "remove_switch", "switch": "tor1"})));
    assert_eq!(positions("", &one), [Some(1)]);
    let refusal = post(&cluster, "changes?if_safe=true", "\n{}\n\n{}\n").remove(1);
    assert!(refusal["reason"].as_str().unwrap().starts_with("line 4:"), "{refusal}");
}

#[test]
fn a_gated_line_that_is_sent_again_says_if_another_submission_has_undone_it() {
    let mut cluster = Cluster::fabric(&[]);
    let file = via(1, "up1") + &via(2, "up2");
    cluster.run("submit", &["--if-safe", "-"], &file).exits(0);
    cluster.change_leader();
    cluster.run("submit", &["--if-safe", "-"], &file).exits(0);
    cluster.submit(&via(3, "up1")).exits(0);
    let again =
        cluster.run("submit", &["--if-safe", "-"], &via(2, "up2")).exits(2).json().remove(0);
    let fields = ["position", "result", "recorded", "undone"].map(|it| again[it].clone());
    assert_eq!(fields, [json!(2), json!("safe"), json!(true), json!(true)]);
    cluster.submit(&file).exits(0);
}

#[test]
fn a_gated_edit_that_is_sent_again_says_if_it_has_been_undone() {
    let cluster = Cluster::fabric(&[]);
    let link = |op, peer| edits(json!({"op": op, "link": ["tor1", "x", peer, "x"]}));
    let vrf = |op| edits(json!({"op": op, "vrf": "blue"}));
    let port = |name: &str| edits(json!({"op": "add_edge_port", "switch": "tor1", "port": name}));
    let cases = [
        (link("add_link", "spine1"), link("remove_link", "spine1") + &link("add_link", "spine2")),
        (link("remove_link", "spine2"), link("add_link", "spine2")),
        (vrf("add_vrf"), vrf("remove_vrf")),
        (port("spare") + &via(1, "up1"), port("another") + &via(2, "up2")),
    ];
    for (attempt, (edit, undoing)) in (1..).zip(cases) {
        let gate =
            || post(&cluster, &format!("edits?if_safe=true&attempt={attempt}"), &edit).remove(0);
        let first = gate();
        assert_eq!(first["recorded"], true, "{first}");
        cluster.run("edit", &["-"], &port(&format!("unrelated{attempt}"))).exits(0);
        assert_eq!(gate(), first);
        cluster.run("edit", &["-"], &undoing).exits(0);
        let again = gate();
        assert_eq!((&again["position"], &again["undone"]), (&first["position"], &json!(true)));
    }
}

#[test]
fn a_gated_line_that_its_own_submission_has_undone_passes_again_only_ahead_of_the_undoing() {
    let cluster = Cluster::fabric(&[]);
    let (first, second) = (via(1, "up1"), via(2, "up2"));
    let undone = |lines: &[&str]| {
        let answers = post(&cluster, "changes?if_safe=true", &lines.concat());
        assert!(answers.iter().all(|it| it["recorded"] == true), "{answers:?}");
        Vec::from_iter(answers.iter().map(|it| it["undone"] == true))
    };
    assert_eq!(undone(&[&first, &second]), [false, false]);
    assert_eq!(undone(&[&first]), [true]);
    assert_eq!(undone(&[&second, &first]), [false, true]);
    assert_eq!(undone(&[&first, &second, &first]), [false, false, true]);
}

#[tokio::test]
async fn alert_settings_that_were_replaced_do_not_come_back() {
    let cluster = Cluster::fabric(&[]);
    let address = cluster.server.split(',').next().unwrap();
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut client = hopcheck_client::Stub::new(endpoint.connect().await.unwrap());
    let (url, _posts) = webhook::webhook();
    for (attempt, webhook) in [(1, String::new()), (2, url.clone()), (1, String::new())] {
        let request =
            hopcheck_api::AlertsRequest { webhook: Some(webhook), attempt, ..Default::default() };
        client.alerts(request).await.unwrap().into_inner().message().await.unwrap();
    }
    assert_eq!(cluster.run("alerts", &[], "").json()[0]["webhook"], url);
}
