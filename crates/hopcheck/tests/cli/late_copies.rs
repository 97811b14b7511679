//! A copy of a call that comes late, or again, gets the first outcome and alters nothing.

use std::io::{Read, Write};

use serde_json::{Value, json};

use crate::harness::*;

pub fn post(cluster: &Cluster, path: &str, body: &str) -> Vec<Value> {
    call(cluster, "POST", path, body)
}

fn call(cluster: &Cluster, method: &str, path: &str, body: &str) -> Vec<Value> {
    // After a restore, a call with an `attempt` must say that it is meant for the new log.
    let log = cluster.readiness("gateway1");
    let log = log.lines().find(|line| line.starts_with("hopcheck-lineage"));
    let log = log.map(|line| format!("\r\n{line}")).unwrap_or_default();
    let address = cluster.server.split(',').next().unwrap();
    let (mut socket, mut answer) = (std::net::TcpStream::connect(address).unwrap(), String::new());
    let head = format!(
        "{method} /v1/{path} HTTP/1.0\r\nHost: {address}\r\nContent-Length: {}{log}",
        body.len()
    );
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

#[test]
fn a_line_of_an_atomic_step_passes_again_only_with_the_line_that_replaces_it() {
    let cluster = Cluster::fabric(&[]);
    let (looping, mending) = (route("10.1.1.0/24", &["up1"]), route("10.1.1.0/24", &["h"]));
    let (first, second) = (change("tor1", 1, &[looping]), change("tor1", 2, &[mending]));
    let passed = |more: &str, lines: &[&str]| {
        let answers = post(&cluster, &format!("changes?if_safe=true{more}"), &lines.concat());
        Vec::from_iter(answers.iter().map(|it| it["recorded"] == true && it["undone"] != true))
    };
    for more in ["&atomic=true&key=k", "&atomic=true&key=k", "&atomic=true", "", "&key=new"] {
        assert_eq!(passed(more, &[&first, &second]), [true, true], "{more}");
        assert_eq!(passed(more, &[&first]), [false], "{more}");
        assert_eq!(passed(more, &[&second]), [true], "{more}");
    }
}

#[test]
fn a_file_that_is_not_in_seq_order_passes_again_under_its_key() {
    let cluster = Cluster::fabric(&[]);
    let file = via(3, "up1") + &via(2, "up2") + &via(1, "up1");
    let submit = || cluster.run("submit", &["--if-safe", "--key", "k", "-"], &file);
    assert_eq!(submit().exits(0).json(), submit().exits(0).json());
    cluster.submit(&via(4, "up2")).exits(0);
    assert!(submit().exits(2).json().iter().all(|it| it["result"] == "refused"));
}

#[test]
fn a_later_line_excuses_a_resent_one_only_if_it_passes_again_itself() {
    let cluster = Cluster::fabric(&[]);
    let seq = std::cell::Cell::new(0);
    let line = |routes: &[(u8, &str)]| {
        let ops = routes.iter().map(|(net, port)| route(&format!("10.1.2.{net}/32"), &[port]));
        seq.set(seq.get() + 1);
        change("tor1", seq.get(), &Vec::from_iter(ops))
    };
    let passed = |more: &str, lines: &[String]| {
        let answers = post(&cluster, &format!("changes?if_safe=true{more}"), &lines.concat());
        Vec::from_iter(answers.iter().map(|it| it["recorded"] == true && it["undone"] != true))
    };
    for more in ["", "&key=k"] {
        let file = [
            line(&[(1, "up1")]),
            line(&[(1, "up2"), (2, "up1")]),
            line(&[(2, "up2"), (3, "up1")]),
            line(&[(4, "up1")]),
            line(&[(4, "up2")]),
        ];
        assert_eq!(passed(more, &file), [true; 5]);
        assert_eq!(passed(more, &file), [true; 5], "{more}");
        cluster.submit(&line(&[(3, "up2")])).exits(0);
        assert_eq!(passed(more, &file), [false, false, false, true, true], "{more}");
    }
    let file = [line(&[(5, "up1"), (6, "up1")]), line(&[(5, "up2")]), line(&[(6, "up2")])];
    assert_eq!(passed("", &file), [true; 3]);
    assert_eq!(passed("", &file), [true; 3]);
    let [first, second, third] = file;
    assert_eq!(passed("", &[first.clone(), third.clone()]), [false, true]);
    assert_eq!(passed("", &[first, second, third.replace("2.6/", "2.7/")]), [false, true, false]);
}

/// Reports have no lines in the log, and neither have the keyless gated steps that 0.5.0 recorded.
#[test]
fn a_file_whose_lines_the_log_lacks_passes_again_only_whole() {
    let cluster = Cluster::fabric(&[]);
    let undone = |file: &str| {
        let answers = post(&cluster, "changes?if_safe=true", file);
        Vec::from_iter(answers.iter().map(|it| it["undone"] == true))
    };
    let file = via(1, "up1") + &via(2, "up2");
    cluster.submit(&file).exits(0);
    assert_eq!(undone(&file), [false, false]);
    assert_eq!(undone(&via(1, "up1")), [true]);
    let looping = via(3, "up1") + &change("tor1", 4, &[route("10.1.1.0/24", &["h"])]);
    let unsafe_sequel = change("tor1", 5, &[route("10.1.1.0/24", &["up1"])]);
    cluster.submit(&(looping.clone() + &unsafe_sequel)).exits(1);
    assert_eq!(undone(&(looping + &unsafe_sequel)), [false, true, false]);
}

#[test]
fn a_resent_resync_needs_every_later_line_of_its_file() {
    let cluster = Cluster::fabric(&[]);
    let [own, other] = [route("10.1.1.0/24", &["h"]), route("10.1.2.0/24", &["up1"])];
    let resync = change("tor1", 1, &[json!({"op": "clear"}), own, other]);
    let add = |seq: u64| change("tor1", seq, &[route(&format!("10.1.2.{seq}"), &["up2"])]);
    let undone = |lines: &[&str]| {
        let answers = post(&cluster, "changes?if_safe=true", &lines.concat());
        assert!(answers.iter().all(|it| it["recorded"] == true), "{answers:?}");
        Vec::from_iter(answers.iter().map(|it| it["undone"] == true))
    };
    for _ in 0..2 {
        assert_eq!(undone(&[&resync, &add(2), &add(3)]), [false; 3]);
    }
    assert_eq!(undone(&[&resync, &add(3)]), [true, false]);
}

#[tokio::test]
async fn alert_settings_that_were_replaced_do_not_come_back() {
    let cluster = Cluster::fabric(&[]);
    let address = cluster.server.split(',').next().unwrap();
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut client =
        hopcheck_api::hopcheck_client::HopcheckClient::new(endpoint.connect().await.unwrap());
    let (url, _posts) = webhook::webhook();
    for (attempt, webhook) in [(1, String::new()), (2, url.clone()), (1, String::new())] {
        let request =
            hopcheck_api::AlertsRequest { webhook: Some(webhook), attempt, ..Default::default() };
        client.alerts(request).await.unwrap().into_inner().message().await.unwrap();
    }
    assert_eq!(cluster.run("alerts", &[], "").json()[0]["webhook"], url);
}

fn set_intents(cluster: &Cluster, attempt: u64, id: &str, from: &str) -> Vec<Value> {
    let from = [json!({"switch": from})];
    let intent =
        json!({"id": id, "must": "not_reach", "from": from, "match": {"dst": "9.0.0.0/8"}});
    call(cluster, "PUT", &format!("intents?attempt={attempt}"), &intent.to_string())
}

fn intent_ids(cluster: &Cluster) -> Vec<Value> {
    call(cluster, "GET", "intents", "").iter().map(|it| it["id"].clone()).collect()
}

#[track_caller]
fn assert_rejected(answer: &[Value], why: &str) {
    let error = answer.first().and_then(|it| it["error"].as_str());
    assert!(error.is_some_and(|it| it.contains(why)), "{answer:?}");
}

#[test]
fn rejected_intents_do_not_replace_later_ones_and_recorded_ones_are_not_rejected() {
    let mut cluster = Cluster::fabric(&[]);
    assert_rejected(&set_intents(&cluster, 1, "rejected", "new"), "matches no switch");
    assert!(set_intents(&cluster, 2, "wanted", "tor2").is_empty());
    let add = edits(json!({"op": "add_switch", "switch": "new"}));
    let remove = edits(json!({"op": "remove_switch", "switch": "tor2"}));
    cluster.run("edit", &["-"], &(add + &remove));
    cluster.change_leader();
    assert_rejected(&set_intents(&cluster, 1, "rejected", "new"), "matches no switch");
    assert_eq!(set_intents(&cluster, 2, "wanted", "tor2"), [] as [Value; 0]);
    assert_eq!(intent_ids(&cluster), ["wanted"]);
    assert_eq!(cluster.status()["position"], 2);
    assert!(set_intents(&cluster, 3, "anew", "new").is_empty());
    assert_eq!(intent_ids(&cluster), ["anew"]);
}

#[test]
fn a_rejected_waiver_stays_rejected_and_a_granted_one_granted() {
    let mut cluster = Cluster::fabric(&[]);
    let expect = json!({"kind": "intent", "intent": "web"});
    let body = json!({"expect": expect, "reason": "a test", "seconds": 3600}).to_string();
    let grant = |cluster: &Cluster, n: u64| post(cluster, &format!("waivers?attempt={n}"), &body);
    assert_rejected(&grant(&cluster, 1), "there is no intent");
    // Calls of different kinds may have the same number.
    assert!(set_intents(&cluster, 1, "web", "tor2").is_empty());
    cluster.change_leader();
    assert_rejected(&grant(&cluster, 1), "there is no intent");
    let granted = grant(&cluster, 2);
    assert!(set_intents(&cluster, 2, "other", "tor2").is_empty());
    assert_eq!(grant(&cluster, 2), granted);
    assert_eq!(call(&cluster, "GET", "waivers", ""), granted);
}

#[tokio::test]
async fn an_undo_that_was_rejected_for_its_switch_stays_rejected() {
    let cluster = Cluster::fabric(&[]);
    let address = cluster.server.split(',').next().unwrap();
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut client =
        hopcheck_api::hopcheck_client::HopcheckClient::new(endpoint.connect().await.unwrap());
    let mut undo = async |attempt| {
        let request = hopcheck_api::UndoRequest {
            switch: "new".into(),
            seq: 1,
            attempt,
            not_installed: true,
            will_confirm: false,
        };
        client.undo(request).await?.into_inner().message().await
    };
    assert!(undo(1).await.is_err());
    let add = edits(json!({"op": "add_switch", "switch": "new", "transit": true}));
    cluster.run("edit", &["-"], &add).exits(0);
    cluster.submit(&change("new", 1, &[route("9.0.0.0/8", &["x"])]));
    assert!(undo(1).await.is_err());
    assert_eq!(cluster.status()["position"], 2);
    undo(2).await.unwrap();
    assert_eq!(cluster.status()["position"], 3);
}

#[test]
fn a_file_that_is_not_in_seq_order_passes_again_with_no_key() {
    let cluster = Cluster::fabric(&[]);
    let submit = || cluster.run("submit", &["--if-safe", "-"], &(via(2, "up2") + &via(1, "up1")));
    submit().exits(0);
    let again = submit().exits(0).json();
    assert!(again.iter().map(|it| &it["seq"]).eq([1, 2].iter()), "{again:?}");
    assert!(again.iter().all(|it| it["undone"] != true), "it is called undone");
}

/// Copies are looked up some hundreds at a time, and a call with thousands of unanswered lines isn't read.
#[test]
fn and_so_does_a_long_one() {
    let cluster = Cluster::fabric(&[]);
    let seqs = 1..=12_000;
    let file =
        String::from_iter(seqs.clone().rev().map(|it| via(it, ["up1", "up2"][it as usize % 2])));
    let submit = || cluster.run("submit", &["--if-safe", "-"], &file);
    submit().exits(0);
    let again = submit().exits(0).json();
    let passed = again.iter().filter(|it| it["recorded"] == true && it["undone"] != true);
    assert!(passed.map(|it| it["seq"].as_u64().unwrap()).eq(seqs));
}

#[test]
fn a_held_line_that_comes_again_and_is_refused_holds_up_no_later_one() {
    let cluster = Cluster::fabric(&[]);
    let submit = |awaited: &str| {
        let after = format!(r#"{{"after": {{"{awaited}": 1}}, "#);
        // The last line is refused, so the command doesn't wait for those that are held.
        let file = via(0, "up1").replacen('{', &after, 1) + &via(0, "up2") + "{}\n";
        cluster.run("submit", &["--if-safe", "--key", "k", "-"], &file)
    };
    let first = submit("spine1").exits(2).json();
    assert_eq!(first.iter().filter(|it| it["reason"] == "held").count(), 2);
    eventually("they are dropped", || (cluster.status()["held_count"] == 0).then_some(()));
    let again = submit("typo").exits(2).json();
    assert!(again.iter().any(|it| it["recorded"] == true), "{again:?}");
}
