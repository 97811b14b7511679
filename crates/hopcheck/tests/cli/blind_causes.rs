//! Each cause of blindness ends only by its own cure.

use std::io::Write;
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::*;

pub fn line(switch: &str, more: Value, ops: &[Value]) -> String {
    let mut line = json!({"switch": switch, "ops": ops});
    line.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    format!("{line}\n")
}

fn good(seq: u64) -> String {
    change("spine1", seq, &[route("10.1.2.1", &["t2"])])
}

pub fn bad(switch: &str, seq: u64) -> String {
    change(switch, seq, &[route("10.1.2.0/99", &["t2"])])
}

fn resync(more: Value) -> String {
    let ops =
        [json!({"op": "clear"}), route("10.1.1.0/24", &["t1"]), route("10.1.2.0/24", &["t2"])];
    line("spine1", more, &ops).replacen('{', r#"{"resync": true, "#, 1)
}

/// One whose time shows it to be later than every refusal so far, whatever the clocks' error.
fn later_resync(seq: u64) -> String {
    resync(json!({"seq": seq, "time_us": hopcheck_api::unix_us() + 2_000}))
}

fn listed(cluster: &Cluster, list: &str) -> Vec<String> {
    let status = eventually("there is a leader", || {
        Some(cluster.status()).filter(|it| it["blind_spots"].is_array())
    });
    let all = status[list].as_array().into_iter().flatten();
    all.map(|it| it["switch"].as_str().unwrap().to_owned()).collect()
}

fn blind(cluster: &Cluster) -> Vec<String> {
    listed(cluster, "blind_spots")
}

/// A dry run and then the gate must both end so.
#[track_caller]
pub fn both_exit(cluster: &Cluster, line: &str, code: i32) {
    for flag in ["--dry-run", "--if-safe"] {
        let run = cluster.run("submit", &[flag, "-"], line).exits(code);
        assert_eq!(run.json()[0]["reason"] == "blind_spot", code == 3, "{flag}: {}", run.stdout);
    }
}

fn vouch(cluster: &Cluster) {
    cluster.run("switch vouch", &["--for", "1h", "--reason", "a test", "spine1"], "").exits(0);
}

#[test]
fn a_change_that_the_gate_numbers_is_not_the_missing_report() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&bad("spine1", 1)).exits(2);
    let empty = line("spine1", json!({}), &[]);
    both_exit(&cluster, &empty, 3);
    vouch(&cluster);
    both_exit(&cluster, &empty, 0);
    cluster.run("switch unvouch", &["spine1"], "").exits(0);
    cluster.change_leader();
    cluster.submit(&good(2)).exits(0);
    assert_eq!(blind(&cluster), ["spine1"]);
    cluster.submit(&resync(json!({"seq": 3}))).exits(0);
    assert!(blind(&cluster).is_empty());
}

#[test]
fn a_resync_below_a_held_report_mends_neither_that_nor_a_later_refusal() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&(good(3) + &bad("spine1", 4))).exits(2);
    for mend in [resync(json!({"seq": 1})), good(2) + &good(3), good(4)] {
        assert_eq!(blind(&cluster), ["spine1"], "{mend}");
        cluster.submit(&mend).exits(0);
    }
    assert!(blind(&cluster).is_empty());
}

#[test]
fn each_report_on_a_line_that_has_lost_its_breaks_makes_its_switch_blind() {
    let cluster = Cluster::fabric(&[]);
    let [first, second, third] = ["spine1", "spine2", "tor1"].map(|it| change(it, 1, &[]));
    let cut = &second[..second.len() - 2];
    let joined = format!("{}\u{feff}{}{cut}{third}", change("tor2", 1, &[]), first.trim_end());
    cluster.submit(&joined).exits(2);
    let mut blind_spots = blind(&cluster);
    blind_spots.sort();
    assert_eq!(blind_spots, ["spine1", "spine2", "tor1"]);
    cluster.submit(&(first + &second + &third)).exits(0);
    assert!(blind(&cluster).is_empty());
}

#[test]
fn so_does_one_that_is_laid_out_over_many_lines_or_packed_and_cut() {
    let cluster = Cluster::fabric(&[]);
    let report: Value = change("spine1", 1, &[route("10.1.2.0/24", &["t1"])]).parse().unwrap();
    cluster.submit(&format!("{report:#}\n")).exits(2);
    assert_eq!(blind(&cluster), ["spine1"]);
    // The line that names the switch has neither `seq` nor `ops`.
    cluster.submit(&change("spine1", 1, &[])).exits(0);
    assert_eq!(blind(&cluster), ["spine1"]);
    cluster.submit(&later_resync(2)).exits(0);
    assert!(blind(&cluster).is_empty());

    // A gzip header and one stored block, which isn't the last.
    let line = change("spine2", 1, &[]);
    let length = line.len() as u8;
    let packed =
        [&[0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3, 0, length, 0, !length, 0xff], line.as_bytes()]
            .concat();
    let mut socket = TcpStream::connect(cluster.server.split(',').next().unwrap()).unwrap();
    let head = format!("host: localhost\r\nconnection: close\r\ncontent-length: {}", packed.len());
    write!(socket, "POST /v1/changes HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    socket.write_all(&packed).unwrap();
    let reply = std::io::read_to_string(socket).unwrap();
    assert!(reply.starts_with("HTTP/1.1 400"), "{reply}");
    assert_eq!(blind(&cluster), ["spine2"]);
}

#[test]
fn a_resync_that_a_refused_report_has_overtaken_does_not_mend_it() {
    const GARBLED: u64 = 4_000_000_000;
    let mut cluster = Cluster::fabric(&[]);
    let at = |seq: u64| resync(json!({"seq": seq}));
    let cases = [
        (bad("spine1", 2), at(1), good(2)),
        (bad("spine1", 50_002), at(50_000), at(50_003)),
        (bad("spine1", 50_004) + &bad("spine1", 50_006), at(50_004), at(50_006)),
        (bad("spine1", 3_000_000), at(50_007), at(3_000_001)),
    ];
    for (refused, older, mend) in cases {
        cluster.submit(&refused).exits(2);
        cluster.change_leader();
        cluster.submit(&older).exits(0);
        assert_eq!(blind(&cluster), ["spine1"], "{refused}");
        let next = good(older.parse::<Value>().unwrap()["seq"].as_u64().unwrap() + 1);
        // In the first case that is the missing report itself.
        let proposal = if next == mend { line("spine1", json!({}), &[]) } else { next };
        both_exit(&cluster, &proposal, 3);
        cluster.submit(&mend).exits(0);
        assert!(blind(&cluster).is_empty(), "{refused}");
    }
    cluster.submit(&bad("spine1", GARBLED)).exits(2);
    cluster.submit(&at(3_000_002)).exits(0);
    assert_eq!(blind(&cluster), ["spine1"]);
    cluster.submit(&later_resync(3_000_003)).exits(0);
    assert!(blind(&cluster).is_empty());
}

/// A report that differs from those with other numbers.
fn numbered(seq: u64) -> String {
    change("spine1", seq, &[route(&format!("10.1.2.{seq}"), &["t2"])])
}

fn quoted(seq: u64) -> String {
    numbered(seq).replace(&format!(r#""seq":{seq}"#), &format!(r#""seq":"{seq}""#))
}

#[test]
fn each_report_with_its_seq_in_quotes_needs_one_of_its_own_however_often_it_is_sent() {
    let mut cluster = Cluster::fabric(&[]);
    for _ in 0..2 {
        cluster.submit(&(quoted(1) + &quoted(2))).exits(2);
    }
    cluster.submit(&(numbered(1) + &quoted(2))).exits(2);
    cluster.submit(&quoted(3)).exits(2);
    cluster.change_leader();
    cluster.submit(&numbered(2)).exits(0);
    assert_eq!(blind(&cluster), ["spine1"]);
    cluster.submit(&numbered(3)).exits(0);
    assert!(blind(&cluster).is_empty());
}

#[test]
fn an_earlier_report_does_not_mend_a_refused_one_with_no_readable_seq() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&quoted(2)).exits(2);
    cluster.submit(&numbered(1)).exits(0);
    assert_eq!(blind(&cluster), ["spine1"]);
    cluster.submit(&numbered(2)).exits(0);
    assert!(blind(&cluster).is_empty());

    // With unreadable operations too, nothing can show which report it was.
    cluster.submit(&bad("spine1", 4).replace(r#""seq":4"#, r#""seq":"four""#)).exits(2);
    for earlier in [numbered(3), resync(json!({"seq": 4}))] {
        cluster.submit(&earlier).exits(0);
        assert_eq!(blind(&cluster), ["spine1"]);
    }
    cluster.submit(&later_resync(5)).exits(0);
    assert!(blind(&cluster).is_empty());
}

/// spine1 sets a route, alters it and sets it back. The third report comes first, with no `seq`.
fn third_report_comes_first(times_us: [Option<i64>; 3]) -> (Cluster, String) {
    let cluster = Cluster::fabric(&[]);
    let reports = (1..).zip(["t2", "t1", "t2"]).zip(times_us).map(|((seq, port), time_us)| {
        let more = time_us.map_or(json!({"seq": seq}), |it| json!({"seq": seq, "time_us": it}));
        line("spine1", more, &[route("10.1.9.1", &[port])])
    });
    let reports = Vec::from_iter(reports);
    cluster.submit(&reports[2].replace(r#""seq":3"#, r#""seq":"three""#)).exits(2);
    cluster.submit(&reports[..2].concat());
    (cluster, reports[2].clone())
}

/// A timed switch is soon stale too.
fn lacks_a_report(cluster: &Cluster) -> bool {
    cluster.status()["blind_spots"][0]["cause"] == "refused"
}

#[test]
fn nor_does_one_with_the_same_ops_and_another_time() {
    let now_us = hopcheck_api::unix_us();
    let (cluster, third) = third_report_comes_first([3, 2, 1].map(|it| Some(now_us - it * 10_000)));
    assert!(lacks_a_report(&cluster));
    cluster.submit(&third);
    assert!(!lacks_a_report(&cluster));
}

/// The cluster gets the same lines from a switch that mends the `seq` of its first report.
#[test]
fn nor_does_one_with_the_same_ops_and_no_time() {
    let (cluster, third) = third_report_comes_first([None; 3]);
    assert!(lacks_a_report(&cluster));
    cluster.submit(&third).exits(0);
    assert!(lacks_a_report(&cluster));
    vouch(&cluster);
    assert!(blind(&cluster).is_empty());
}

#[test]
fn nor_does_an_earlier_resync() {
    let now_us = hopcheck_api::unix_us();
    for (refused, earlier) in [
        (json!({"seq": "2"}), json!({"seq": 1})),
        (json!({"seq": "two"}), json!({"seq": 1})),
        (json!({"time_us": now_us - 10_000}), json!({"seq": 1, "time_us": now_us - 20_000})),
    ] {
        let cluster = Cluster::fabric(&[]);
        cluster.submit(&line("spine1", refused.clone(), &[route("10.1.2.2", &["t2"])])).exits(2);
        cluster.submit(&resync(earlier));
        assert!(lacks_a_report(&cluster), "{refused}");
        cluster.submit(&later_resync(3));
        assert!(!lacks_a_report(&cluster), "{refused}");
    }
}

#[test]
fn a_file_with_some_garbled_seqs_is_mended_by_the_same_file_without() {
    let cluster = Cluster::fabric(&[]);
    cluster
        .submit(&[numbered(1), quoted(2), numbered(3), quoted(4), numbered(5)].concat())
        .exits(2);
    cluster.submit(&[1, 2, 3, 4, 5].map(numbered).concat()).exits(0);
    assert!(blind(&cluster).is_empty());
}

#[test]
fn a_garbled_file_that_was_sent_to_two_leaders_is_mended_by_its_reports_or_by_a_resync() {
    for mend in [[1, 2, 3].map(numbered).concat(), resync(json!({"seq": 3}))] {
        let mut cluster = Cluster::fabric(&[]);
        let file = [1, 2, 3].map(quoted).concat();
        cluster.submit(&file).exits(2);
        cluster.change_leader();
        cluster.submit(&file).exits(2);
        cluster.submit(&mend).exits(0);
        assert!(blind(&cluster).is_empty(), "{mend}");
    }
}

#[test]
fn a_garbled_resync_that_is_sent_again_does_not_mend_the_garbled_reports_after_it() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&(resync(json!({"seq": "1"})) + &quoted(2))).exits(2);
    cluster.change_leader();
    for mend in [resync(json!({"seq": 1})), numbered(2)] {
        assert_eq!(blind(&cluster), ["spine1"], "{mend}");
        cluster.submit(&mend).exits(0);
    }
    assert!(blind(&cluster).is_empty());

    // These are too many to be mended one by one.
    cluster
        .submit(&(resync(json!({"seq": "3"})) + &String::from_iter((4..99).map(quoted))))
        .exits(2);
    for seq in [3, 99] {
        assert_eq!(blind(&cluster), ["spine1"], "before resync {seq}");
        cluster.submit(&resync(json!({"seq": seq}))).exits(0);
    }
    assert!(blind(&cluster).is_empty());
}

#[test]
fn nor_does_a_resync_that_clashed_mend_the_clashes_after_it() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&[1, 2, 3].map(good).concat()).exits(0);
    cluster.submit(&(numbered(1) + &resync(json!({"seq": 2})) + &numbered(3))).exits(2);
    cluster.change_leader();
    for mend in [resync(json!({"seq": 4})), numbered(3).replace(r#""seq":3"#, r#""seq":5"#)] {
        assert_eq!(blind(&cluster), ["spine1"], "{mend}");
        cluster.submit(&mend).exits(0);
    }
    assert!(blind(&cluster).is_empty());
}

/// spine1's collector begins again at `seq` 1, with a resync. It then resends it all from 5 on.
#[test]
fn a_switch_is_blind_until_the_last_of_its_refused_reports_has_been_resent() {
    let report = |place: usize, seq: usize| match place {
        0 => resync(json!({"seq": seq})),
        _ => change("spine1", seq as u64, &[route(&format!("10.1.2.{}", place % 2), &["t2"])]),
    };
    for (count, whole, spoilt) in [
        (4, "", ""),
        (2, r#""seq":1"#, r#""seq":"1""#),
        (2, r#""seq":2"#, r#""seq":"2""#),
        (2, r#""seq":2"#, r#""seq":2,"vendor":1"#),
    ] {
        let cluster = Cluster::fabric(&[]);
        cluster.submit(&[1, 2, 3, 4].map(|seq| change("spine1", seq, &[])).concat()).exits(0);
        for place in 0..count {
            cluster.submit(&report(place, place + 1).replace(whole, spoilt)).exits(2);
        }
        for place in 0..count {
            assert_eq!(blind(&cluster), ["spine1"], "{spoilt} before {place}");
            cluster.submit(&report(place, place + 5)).exits(0);
        }
        assert!(blind(&cluster).is_empty(), "{spoilt}");
    }
}

/// Whether spine1 is blind once these have been refused for its used `seq`s, and those recorded.
fn is_blind_after(refused: &[String], recorded: &str) -> bool {
    let used = refused.len() as u64;
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&String::from_iter((1..=used).map(|seq| change("spine1", seq, &[])))).exits(0);
    refused.iter().for_each(|line| _ = cluster.submit(line).exits(2));
    cluster.submit(recorded).exits(0);
    !blind(&cluster).is_empty()
}

/// A route for each of the hosts, from this `seq` on.
fn reports(hosts: &[u64], first: u64) -> Vec<String> {
    let report = |(host, seq)| change("spine1", seq, &[route(&format!("10.1.2.{host}"), &["t2"])]);
    hosts.iter().zip(first..).map(report).collect()
}

#[test]
fn different_reports_that_clashed_may_be_resent_in_any_order() {
    assert!(!is_blind_after(&reports(&[1, 2], 1), &reports(&[2, 1], 3).concat()));
    assert!(!is_blind_after(&reports(&[1, 2, 2], 1), &reports(&[2, 1, 2], 4).concat()));
}

#[test]
fn a_report_that_got_in_ahead_of_a_resent_one_for_its_route_is_needed_again() {
    let report = |seq, port| change("spine1", seq, &[route("10.1.9.1", &[port])]);
    let (refused, mut recorded) = ([report(1, "t1")], report(2, "t2") + &report(3, "t1"));
    assert!(is_blind_after(&refused, &recorded));
    recorded += &report(4, "t2");
    assert!(!is_blind_after(&refused, &recorded));
    assert!(!is_blind_after(&refused, &(numbered(2) + &report(3, "t1"))));
}

#[test]
fn but_none_is_mended_by_its_earlier_twin() {
    let mut refused = reports(&[1, 2, 1], 1);
    refused[0] = quoted(1);
    assert!(is_blind_after(&refused, &reports(&[1, 2], 4).concat()));
    assert!(!is_blind_after(&refused, &reports(&[1, 2, 1], 4).concat()));
    let flaps = Vec::from_iter((1..=30).flat_map(|it| [it, it + 100, it]));
    assert!(is_blind_after(&reports(&flaps, 1), &reports(&flaps[..89], 91).concat()));
    assert!(!is_blind_after(&reports(&flaps, 1), &reports(&flaps, 91).concat()));
}

#[test]
fn a_malformed_resync_that_is_resent_mends_no_later_clash() {
    let refused = [resync(json!({"seq": 1, "vendor": 1})), numbered(2)];
    assert!(is_blind_after(&refused, &resync(json!({"seq": 3}))));
}

#[test]
fn a_resync_that_was_malformed_and_then_clashed_mends_both() {
    let refused = [json!({"seq": 1, "vendor": 1}), json!({"seq": 1})].map(resync);
    assert!(!is_blind_after(&refused, &resync(json!({"seq": 3}))));
}

#[test]
fn two_garbled_reports_with_one_text_count_as_two_if_another_came_between() {
    let cluster = Cluster::fabric(&[]);
    let now_us = hopcheck_api::unix_us();
    let report = |place: i64, mut more: Value| {
        more["time_us"] = json!(now_us - 10_000 * (4 - place));
        line("spine1", more, &[route("10.1.9.1", &[["t1", "t2"][place as usize % 2]])])
    };
    (1..=3).for_each(|place| _ = cluster.submit(&report(place, json!({}))).exits(2));
    for place in 1..=3 {
        assert!(lacks_a_report(&cluster), "report {place} is missing");
        cluster.submit(&report(place, json!({"seq": place})));
    }
    assert!(!lacks_a_report(&cluster));
}

#[test]
fn a_resync_from_before_a_refusal_does_not_mend_it_under_a_new_leader() {
    let mut cluster = Cluster::fabric(&[]);
    let early = resync(json!({"seq": 1, "after": {"spine2": 1}}));
    cluster.submit(&(early.clone() + &bad("spine1", 2))).exits(2);
    cluster.change_leader();
    cluster.submit(&(change("spine2", 1, &[]) + &early)).exits(0);
    assert_eq!(blind(&cluster), ["spine1"]);
}

#[test]
fn the_missing_report_does_not_stand_in_for_an_agent_and_any_report_ends_a_retirement() {
    let cluster = Cluster::fabric(&[]);
    let ops = [json!({"op": "clear"}), json!({"op": "set_interfaces", "interfaces": []})];
    let more = json!({"seq": 1, "resync": true, "time_us": hopcheck_api::unix_us()});
    cluster.submit(&line("spine2", more, &ops));
    cluster.run("switch agentless", &["--reason", "a test", "tor1", "tor2"], "").exits(0);
    cluster.submit(&bad("spine1", 1)).exits(2);
    both_exit(&cluster, &good(1), 3);
    cluster.run("switch retire", &["--reason", "a test", "spine1"], "").exits(0);
    assert!(blind(&cluster).is_empty());
    cluster.submit(&good(1)).exits(0);
    assert!(listed(&cluster, "trusted").is_empty());
    assert_eq!(blind(&cluster), ["spine1"]);
}

#[test]
fn a_report_that_is_too_long_makes_its_switch_blind_wherever_it_names_it() {
    let cluster = Cluster::fabric(&[]);
    let ops = format!(r#""ops": [{}{{"op": "clear"}}]"#, r#"{"op": "clear"}, "#.repeat(4 << 20));
    cluster.submit(&format!(r#"{{"switch": "spine1", "seq": 1, {ops}}}"#)).exits(2);
    cluster
        .submit(&format!(
            r#"{{{ops}, "seq": 1, "switch": "spine2", "meta": {{"a": 1, "switch": "tor1"}}}}"#
        ))
        .exits(2);
    assert_eq!(blind(&cluster), ["spine1", "spine2"]);
}

#[test]
fn a_body_of_reports_that_is_too_large_makes_its_switches_blind() {
    let cluster = Cluster::fabric(&[]);
    let long = line("spine1", json!({"seq": 1, "meta": "x".repeat(1 << 19)}), &[]).repeat(513);
    let many = change("tor1", 1, &[]).repeat(1_000_001);
    let fails = |path, body: String| {
        let answer = crate::late_copies::post(&cluster, path, &body);
        assert!(answer[0]["error"].as_str().unwrap().contains("split them"), "{answer:?}");
    };
    fails("changes?if_safe=true", many.clone());
    assert!(blind(&cluster).is_empty());
    fails("changes", many);
    fails("changes", long + &change("spine2", 1, &[]));
    let mut all = blind(&cluster);
    all.sort();
    assert_eq!(all, ["spine1", "spine2", "tor1"]);
    cluster.submit(&["spine1", "spine2", "tor1"].map(|it| change(it, 1, &[])).concat()).exits(0);
    assert!(blind(&cluster).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_of_reports_that_is_too_large_makes_its_switches_blind() {
    use hopcheck_api::{Change, SubmitOptions, SubmitRequest, bare};
    use prost::Message;
    use std::io::{Read, Write};

    let cluster = Cluster::fabric(&[]);
    let address = cluster.server.split(',').next().unwrap();
    let opening = |if_safe| SubmitRequest {
        options: Some(SubmitOptions { if_safe, ..Default::default() }),
        ..Default::default()
    };
    let large = |switch: &str, first: SubmitRequest| {
        let json =
            format!(r#"{{"meta": "{}", "switch": "{switch}", "seq": 1}}"#, "x".repeat(81 << 20));
        SubmitRequest { changes: vec![Change { id: 1, json: json.into() }], ..first }
    };
    let calls = [
        vec![large("tor1", opening(true))],
        vec![opening(true), large("tor1", SubmitRequest::default())],
        vec![large("spine1", opening(false))],
        vec![opening(false), large("spine2", SubmitRequest::default())],
    ];
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut client =
        hopcheck_api::hopcheck_client::HopcheckClient::new(endpoint.connect().await.unwrap());
    for requests in calls {
        let answer = async {
            client.submit(futures::stream::iter(requests)).await?.into_inner().message().await
        };
        assert_eq!(answer.await.unwrap_err().code(), tonic::Code::OutOfRange);
    }
    assert_eq!(blind(&cluster), ["spine1", "spine2"]);

    let mut socket = std::net::TcpStream::connect(address).unwrap();
    let message = large("tor2", opening(false)).encode_to_vec();
    _ = socket
        .write_all(&[&bare::PREFACE[..], &(message.len() as u32).to_be_bytes(), &message].concat());
    _ = socket.read_to_end(&mut Vec::new());
    assert!(blind(&cluster).contains(&"tor2".into()));
}

#[test]
fn a_switch_that_reported_before_it_was_added_is_blind_until_that_report_comes() {
    let mut cluster = Cluster::fabric(&[]);
    let report = change("spine3", 1, &[route("10.1.2.0/24", &["t1"])]);
    cluster.submit(&report).exits(2);
    cluster.change_leader();
    let add = json!({"edits": [{"op": "add_switch", "switch": "spine3", "transit": true}]});
    cluster.run("edit", &["-"], &add.to_string()).exits(0);
    cluster.change_leader();
    assert_eq!(blind(&cluster), ["spine3"]);
    cluster.submit(&report).exits(0);
    assert!(blind(&cluster).is_empty());
}
