//! A list that is far too long is refused as it is read, and takes no node's memory.

use std::io::{Read, Write};
use std::net::TcpStream;

use futures::stream;
use hopcheck_api::{Change, EditRequest, MOST_ENTRIES, Progress, SubmitRequest, TrustRequest};
use prost::Message;
use tonic::Code;

use super::sizes::stock_client;
use crate::harness::*;

/// Parsed whole, any of these lists takes more.
const MOST_MIB: u64 = 400;

fn list(entry: &str, count: usize) -> String {
    format!("[{}{entry}]", format!("{entry},").repeat(count - 1))
}

#[track_caller]
fn assert_lean(cluster: &Cluster, what: &str) {
    for node in cluster.nodes() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node["pid"])).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let mib = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10;
        assert!(mib < MOST_MIB, "{} took {mib} MiB for {what}", node["name"]);
    }
}

fn connect(cluster: &Cluster) -> TcpStream {
    let socket = TcpStream::connect(cluster.server.split(',').next().unwrap()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn call(cluster: &Cluster, call: &str, body: &str) -> String {
    let (mut socket, mut answer) = (connect(cluster), Vec::new());
    let head = format!("{call} HTTP/1.0\r\nhost: localhost\r\ncontent-length: {}", body.len());
    // A refusal needn't wait for the whole body, and the connection may then be reset.
    _ = write!(socket, "{head}\r\n\r\n{body}");
    _ = socket.read_to_end(&mut answer);
    String::from_utf8(answer).unwrap()
}

#[test]
fn in_a_line_of_json() {
    let cluster = Cluster::fabric(&[]);
    let (objects, names) = (list("{}", 5_000_000), list(r#""""#, 12_000_000));
    let route = |action: String| format!(r#"[{{"op":"set_route","dst":"::","action":{action}}}]"#);
    for (field, value, problem) in [
        ("ops", objects.clone(), "ops: has 5000000 entries, and the limit is 1000000"),
        ("ops", list("{}", 1_000_000), "ops[0].op: is missing"),
        ("expect", objects.clone(), "expect: has 5000000 entries, and the limit is 100000"),
        ("ops", route(format!(r#"{{"encap":{objects}}}"#)), "encap: has 5000000 entries"),
        ("ops", route(format!(r#"{{"ports":{names}}}"#)), "ports: has 12000000 entries"),
        ("ops", format!(r#"[{{"op":"set_group","ports":{names}}}]"#), "ports: has 12000000"),
    ] {
        let line = format!(r#"{{"switch":"tor1","{field}":{value}}}"#);
        for path in ["changes?dry_run=true", "plan"] {
            let answer = call(&cluster, &format!("POST /v1/{path}"), &line);
            assert_lean(&cluster, problem);
            assert!(answer.contains(problem), "{path}: {answer}");
        }
    }
}

#[test]
fn in_a_waiver_a_vouch_intents_or_a_plan() {
    let cluster = Cluster::fabric(&[]);
    let intent = |id| format!(r#"{{"id":"{id}","must":"reach","except":{}}}"#, list("{}", 100_000));
    let clears = format!(r#"{{"switch":"tor1","ops":{}}}"#, list(r#"{"op":"clear"}"#, 1_000_000));
    for (path, body, problem) in [
        ("POST /v1/plan", (clears + "\n").repeat(6), "over 6000000 JSON objects"),
        (
            "POST /v1/waivers",
            format!(r#"{{"reason":"a","seconds":5,"expect":{}}}"#, list("{}", 9 << 20)),
            " 413 ",
        ),
        (
            "POST /v1/trust",
            format!(r#"{{"reason":"a","seconds":5,"switches":{}}}"#, list(r#""c""#, 9 << 20)),
            " 413 ",
        ),
        (
            "PUT /v1/intents",
            String::from_iter((0..90).map(|id| intent(id) + "\n")),
            "line 11: the intents may have",
        ),
    ] {
        let answer = call(&cluster, path, &body);
        assert_lean(&cluster, path);
        assert!(answer.contains(problem), "{path}: {answer}");
    }
}

fn blind_switches(cluster: &Cluster) -> Vec<String> {
    let status = cluster.status();
    let spots = status["blind_spots"].as_array().unwrap().iter();
    spots.map(|it| it["switch"].as_str().unwrap().to_owned()).collect()
}

/// The worker answers the gateway's pings while the test blocks. After a minute without, it would hang up.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn in_a_message_whose_switches_are_then_blind() {
    let cluster = Cluster::fabric(&[]);
    let request = |switch| SubmitRequest {
        changes: vec![Change { id: 1, json: change(switch, 1, &[]).into() }],
        progress: vec![Progress::default(); 2 * MOST_ENTRIES],
        ..SubmitRequest::default()
    };
    let mut client = stock_client(&cluster).await;
    let responses = client.submit(stream::iter([request("tor1")])).await;
    let refusal = responses.unwrap().into_inner().message().await.unwrap_err();
    assert_eq!(refusal.code(), Code::OutOfRange, "{refusal}");
    assert_eq!(blind_switches(&cluster), ["tor1"]);

    let (mut bare, message) = (connect(&cluster), request("tor2").encode_to_vec());
    let length = (message.len() as u32).to_be_bytes();
    bare.write_all(&[hopcheck_api::bare::PREFACE, &length[..], &message].concat()).unwrap();
    _ = bare.read_to_end(&mut Vec::new());
    assert_eq!(blind_switches(&cluster), ["tor1", "tor2"]);

    let lines = vec![Change::default(); 8 * MOST_ENTRIES];
    let edit = client.edit(EditRequest { lines, ..EditRequest::default() }).await;
    assert_eq!(edit.unwrap_err().code(), Code::OutOfRange);
    let switches = vec!["a-switch".into(); MOST_ENTRIES];
    let trust = client.trust(TrustRequest { switches, ..TrustRequest::default() }).await;
    assert_eq!(trust.unwrap_err().code(), Code::OutOfRange);
    assert_lean(&cluster, "those messages");
}

#[test]
fn a_client_that_says_nothing_loses_its_connection() {
    let cluster = Cluster::fabric(&[]);
    assert_eq!(connect(&cluster).read(&mut [0]).unwrap(), 0);
}
