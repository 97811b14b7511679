//! `load`, `submit`, `cut`, `watch`, `status` and `audit --server`, on a cluster.

use crate::harness::*;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

/// Sends rack 2's prefix from spine1 back to rack 1.
fn loop_at_spine(seq: u64) -> String {
    change("spine1", seq, &[route("10.1.2.0/24", &["t1"])])
}

fn sorted(run: &Run) -> Vec<String> {
    let mut verdicts = run.verdicts();
    verdicts.sort();
    verdicts
}

#[test]
fn watchers_of_a_gateway_get_every_verdict_once_and_the_leader_sends_it_once() {
    const EACH: u64 = 300;
    let mut cluster = Cluster::fabric(&[]);
    let gateway = cluster.server.split(',').next().unwrap().to_owned();
    let watch = |_| {
        let mut socket = std::net::TcpStream::connect(&gateway).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        write!(socket, "GET /v1/watch?from=0 HTTP/1.0\r\nHost: {gateway}\r\n\r\n").unwrap();
        let lines = BufReader::new(socket).lines().map(Result::unwrap);
        lines.filter_map(|line| serde_json::from_str::<Value>(&line).ok()?["position"].as_u64())
    };
    let (mut watchers, mut last) = (Vec::new(), 0);
    // Returns what the leader has sent meanwhile.
    let mut go_on = |cluster: &Cluster, newcomers| {
        let leader = cluster.node(&cluster.leader());
        let before = sent_bytes(&leader);
        watchers.extend((0..newcomers).map(watch).map(|it| (it, 0)));
        let line = |seq| change("spine1", seq, &[route("10.1.2.0/24", &["t2"])]);
        cluster.submit(&(last + 1..=last + EACH).map(line).collect::<String>()).exits(0);
        last += EACH;
        for (positions, seen) in &mut watchers {
            assert!(positions.take((last - *seen) as usize).eq(*seen + 1..=last));
            *seen = last;
        }
        sent_bytes(&leader) - before
    };
    let with_one = go_on(&cluster, 1);
    go_on(&cluster, 25);
    cluster.change_leader();
    go_on(&cluster, 25);
    let with_many = (0..3).map(|_| go_on(&cluster, 0)).fold(f64::MAX, f64::min);
    assert!(with_many < 2.0 * with_one, "{with_many} bytes, and {with_one} with one watcher");
}

fn sent_bytes(node: &Value) -> f64 {
    let mut socket = std::net::TcpStream::connect(node["http"].as_str().unwrap()).unwrap();
    write!(socket, "GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
    lines.find_map(|it| it.strip_prefix("hopcheck_link_sent_bytes_total ")?.parse().ok()).unwrap()
}

#[test]
fn a_cluster_answers_as_check_does_and_remembers_its_answers() {
    let cluster = Cluster::fabric(&[]);
    assert_eq!(cluster.run("audit", &[], "").exits(0).stdout, "");
    let tagged = json!({"switch": "tor1", "seq": 2, "ops": [], "meta": {"ticket": 7}});
    let changes = change("tor1", 1, &[]) + &loop_at_spine(1) + &format!("{tagged}\n");
    let files = ["--json", "--network", "network.json", "--base", "base.jsonl", "-"];
    let checked = Run::new(cluster.dir.path(), &[&["check"], &files[..]].concat(), &changes);
    let first = cluster.submit(&changes).exits(1);
    assert_eq!(sorted(&first), sorted(&checked));

    let by_position = |run: &Run| {
        let mut verdicts = run.json();
        verdicts.sort_by_key(|it| it["position"].as_u64());
        verdicts
    };
    let verdicts = by_position(&first);
    assert_eq!(verdicts[2]["meta"], json!({"ticket": 7}));
    assert_eq!(by_position(&cluster.submit(&changes).exits(1)), verdicts);
    let [second, last] = [1, 2].map(|index| verdicts[index]["position"].to_string());
    let watched = cluster.watch(&["--from", "0", "--until", &last]).exits(1);
    assert_eq!(watched.json(), verdicts);
    let watched = cluster.watch(&["--from", &last, "--until", &last]).exits(0);
    assert_eq!(watched.json(), verdicts[2..]);

    let cut = cluster.run("cut", &[&second], "").exits(0).json().remove(0);
    assert_eq!(cut["seqs"], json!({"spine1": 1, "spine2": 0, "tor1": 1, "tor2": 0}));
    cluster.run("cut", &["999"], "").exits(2);
    assert_eq!(cluster.run("audit", &[], "").exits(1).json()[0]["kind"], "loop");
    let other_ops = cluster.submit(&change("spine1", 1, &[])).exits(2);
    assert_eq!(other_ops.verdicts(), ["spine1 1 refused"]);
    assert!(cluster.run("load", &["base.jsonl"], "").exits(2).stderr.contains("change"));
}

#[test]
fn a_refusal_names_its_line_and_submit_does_not_wait_for_its_gap() {
    let cluster = Cluster::fabric(&[]);
    let bad = change("tor1", 1, &[route("10.1.2.0/33", &["up1"])]);
    let changes = bad + "\nnot JSON\n" + &change("tor1", 2, &[]) + &change("tor2", 1, &[]);
    let run = cluster.submit(&changes).exits(2);
    let expected = ["null refused", "tor1 1 refused", "tor1 2 unknown held", "tor2 1 safe"];
    assert_eq!(sorted(&run), expected);
    assert!(run.stderr.contains("standard input, line 1: ops[0].dst"), "{}", run.stderr);
    assert!(run.stderr.contains("standard input, line 3: "), "{}", run.stderr);

    let plain = Run::new(cluster.dir.path(), &["status", "--server", &cluster.server], "").exits(0);
    assert!(plain.stdout.contains("tor1 seq 2 waits for tor1 seq 1"), "{}", plain.stdout);
    let mended = cluster.submit(&change("tor1", 1, &[])).exits(0).json().remove(0);
    let next = (mended["position"].as_u64().unwrap() + 1).to_string();
    let watched = cluster.watch(&["--from", &next, "--until", &next]);
    assert_eq!(watched.verdicts(), ["tor1 2 safe"]);
}

#[test]
fn submit_answers_each_line_as_it_comes_and_waits_for_an_early_one() {
    let cluster = Cluster::fabric(&[]);
    let mut command = hopcheck();
    command.args(["submit", "--json", "--server", &cluster.server, "-"]);
    let mut child = Background::start(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    let mut input = child.stdin.take().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut answers =
        lines.map(|line| brief(&serde_json::from_str::<Value>(&line.unwrap()).unwrap()));
    input.write_all((change("tor2", 2, &[]) + &change("tor1", 1, &[])).as_bytes()).unwrap();
    assert_eq!(answers.next().unwrap(), "tor1 1 safe");
    drop(input);
    let overdue = cluster.run("submit", &["--deadline-ms", "50", "-"], &change("tor2", 3, &[]));
    assert_eq!(overdue.exits(3).verdicts(), ["tor2 3 unknown deadline"]);
    cluster.submit(&change("tor2", 1, &[])).exits(0);
    assert_eq!(answers.collect::<Vec<_>>(), ["tor2 2 safe"]);
    assert!(child.wait().unwrap().success());
}

#[test]
fn a_file_in_reverse_order_and_longer_than_any_window_is_answered_in_seq_order() {
    let cluster = Cluster::fabric(&[]);
    let changes: String = (1..=40_000).rev().map(|seq| change("tor1", seq, &[])).collect();
    let expected: Vec<_> = (1..=40_000).map(|seq| format!("tor1 {seq} safe")).collect();
    assert!(cluster.submit(&changes).exits(0).verdicts() == expected);
}

#[test]
fn a_base_with_a_bad_line_loads_nothing_and_can_be_loaded_again() {
    let dir = fabric();
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    // Long enough for several blocks, each of which must count its lines from the right place.
    let filler = change("tor1", 0, &[route("10.9.0.0/16", &["h"])]).repeat(60_000);
    let run = cluster.run("load", &["-"], &(filler.clone() + "\r\n\n" + &change("tor9", 0, &[])));
    assert!(run.exits(2).stderr.contains("standard input, line 60003: switch"));
    assert_eq!(cluster.status()["ready"], false);
    assert_eq!(cluster.submit(&loop_at_spine(1)).exits(2).verdicts(), ["spine1 1 refused"]);
    let dry_run = cluster.run("submit", &["--dry-run", "-"], &loop_at_spine(1));
    assert_eq!(dry_run.exits(2).verdicts(), ["spine1 1 refused"]);
    cluster.run("audit", &[], "").exits(2);

    // The last word on a key stands, whichever block it is in.
    let removal = change("tor1", 0, &[json!({"op": "delete_route", "dst": "10.9.0.0/16"})]);
    let loaded = cluster.run("load", &["-"], &(base() + &filler + &removal)).exits(0);
    assert_eq!(loaded.json()[0]["operations"], 60_009);
    // The report that was refused meanwhile is still missing.
    assert_eq!(cluster.run("audit", &[], "").exits(3).stdout, "");
    cluster.submit(&change("spine1", 1, &[])).exits(0);
    cluster.run("audit", &[], "").exits(0);
    assert_eq!(cluster.submit(&loop_at_spine(2)).exits(1).json()[0]["result"], "unsafe");
}

#[test]
fn with_no_cluster_a_deadline_is_kept_and_a_question_fails() {
    let (dir, (port, _claim)) = (fabric(), free_ports());
    let server = format!("127.0.0.1:{port}");
    let submit = ["submit", "--json", "--server", &server, "--deadline-ms", "20", "-"];
    let run = Run::new(dir.path(), &submit, &change("tor1", 1, &[])).exits(3);
    assert_eq!(run.verdicts(), ["tor1 1 unknown deadline"]);
    let lines = change("tor1", 1, &[route("10.0.0.0/33", &[])]) + &change("tor2", 1, &[]);
    // A refusal would be final, although no log has its blind spot.
    for flags in [&[][..], &["--dry-run"], &["--if-safe"], &["--if-safe", "--atomic"]] {
        let run = Run::new(dir.path(), &[&submit, flags].concat(), &lines).exits(3);
        assert_eq!(run.verdicts(), ["tor1 1 unknown deadline", "tor2 1 unknown deadline"]);
    }
    let run = Run::new(dir.path(), &["status", "--server", &server], "").exits(2);
    assert!(run.stderr.contains(&format!("{server}: Connection refused")), "{}", run.stderr);
    let run = Run::new(dir.path(), &["status", "--server", "localhost"], "").exits(2);
    assert!(run.stderr.contains("host:port"), "{}", run.stderr);
}

#[test]
fn a_cluster_with_no_base_judges_nothing_and_an_early_change_does_not_spoil_the_load() {
    let mut cluster = Cluster::start_in(fabric(), &[]);
    let is_ready = |cluster: &Cluster, node| cluster.readiness(node).starts_with("HTTP/1.1 200");
    // Intents may come first, and are no base.
    cluster.run("intents", &["-"], r#"{"id": "a", "must": "agree"}"#).exits(0);
    for flags in [&["-"][..], &["--if-safe", "-"], &["--dry-run", "-"]] {
        let run = cluster.run("submit", flags, &loop_at_spine(1)).exits(2);
        assert!(run.json()[0]["reason"].as_str().unwrap().contains("no base"), "{run:?}");
    }
    cluster.stop();
    cluster.resume();
    cluster.run("edit", &["-"], r#"{"edits": [{"op": "add_vrf", "vrf": "blue"}]}"#).exits(2);
    for (command, args) in
        [("audit", &[][..]), ("faults", &[]), ("trace", &["--from", "tor1", "--dst", "10.1.2.1"])]
    {
        assert!(cluster.run(command, args, "").exits(2).stderr.contains("no base"), "{command}");
    }
    assert_eq!(cluster.status()["ready"], false);
    assert!(!is_ready(&cluster, "gateway1") && !is_ready(&cluster, "log1"));

    cluster.run("load", &["-"], "").exits(0);
    assert_eq!(cluster.status()["ready"], true);
    cluster.run("load", &["base.jsonl"], "").exits(0);
    for node in ["gateway1", "log1"] {
        eventually("it is ready", || is_ready(&cluster, node).then_some(()));
    }
    assert_eq!(cluster.run("intents", &[], "").json().len(), 1);
    assert_eq!(cluster.submit(&loop_at_spine(1)).exits(1).json()[0]["position"], 1);
}
