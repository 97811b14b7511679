//! `status` and the metrics say how changes were decided, and which were slowest.

use crate::harness::{Cluster, change, eventually, route};
use serde_json::{Value, json};
use std::io::{Read, Write};

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().unwrap().iter()
}

/// The entry of a change among the slowest of some shard, if `method` decided it there.
fn listed(cluster: &Cluster, switch: &str, method: &str) -> Value {
    eventually("the change is listed", || {
        let status = cluster.status();
        let mut steps = items(&status["shards"]).flat_map(|shard| items(&shard["slowest"]));
        steps.find(|it| it["switch"] == switch && it["method"] == method).cloned()
    })
}

/// Summed over the verifiers.
fn metric(cluster: &Cluster, name: &str, method: &str) -> f64 {
    let start = format!("hopcheck_verifier_{name}_total{{method=\"{method}\"}} ");
    let read = |node: &Value| -> f64 {
        let (address, mut page) = (node["http"].as_str().unwrap(), String::new());
        let mut socket = std::net::TcpStream::connect(address).unwrap();
        write!(socket, "GET /metrics HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
        socket.read_to_string(&mut page).unwrap();
        page.lines().find_map(|line| line.strip_prefix(&start)).expect(&page).parse().unwrap()
    };
    cluster.nodes().iter().filter(|node| node["role"] == "verifier").map(read).sum()
}

#[test]
fn status_and_metrics_say_how_each_change_was_decided() {
    let cluster = Cluster::fabric(&[]);
    eventually("the shards are settled", || (cluster.status()["redundant"] == true).then_some(()));
    assert_eq!(metric(&cluster, "decided", "exact"), 0.0);

    cluster.submit(&change("tor1", 1, &[route("10.1.2.0/24", &["up1"])])).exits(0);
    assert_eq!(listed(&cluster, "tor1", "proof")["classes"], 0);

    let looped = cluster.submit(&change("spine1", 1, &[route("10.1.2.0/24", &["t1"])])).exits(1);
    let step = listed(&cluster, "spine1", "exact");
    assert_eq!(step["seq"], 1, "{step}");
    assert_eq!(step["position"], looped.json()[0]["position"]);
    for size in ["took_us", "classes"] {
        assert!(step[size].as_u64().unwrap() > 0, "{step}");
    }

    let null = json!({"op": "set_route", "dst": "10.1.1.0/24", "action": "discard"});
    cluster.run("submit", &["--dry-run", "-"], &change("spine2", 1, &[null])).exits(1);
    assert_eq!(listed(&cluster, "spine2", "exact")["position"], Value::Null);

    for method in ["proof", "exact"] {
        let status = cluster.status();
        let decided = items(&status["decided"]).find(|it| it["method"] == method).unwrap();
        assert!(decided["steps"].as_u64() > Some(0) && decided["seconds"].as_f64() > Some(0.0));
        assert!(metric(&cluster, "decided", method) >= 1.0);
        assert!(metric(&cluster, "deciding_seconds", method) > 0.0);
    }
    assert_eq!(metric(&cluster, "decided", "too_complex"), 0.0);

    let args = ["status", "--server", &cluster.server];
    let text = crate::harness::Run::new(&cluster.folder(), &args, "").exits(0).stdout;
    let has_row = |words: &[&str]| text.lines().any(|row| words.iter().all(|it| row.contains(it)));
    assert!(has_row(&["spine1 seq 1", "exact"]) && has_row(&["proof", "%"]), "{text}");
}
