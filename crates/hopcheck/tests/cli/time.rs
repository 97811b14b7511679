//! Timed changes on real processes. On a busy machine any switch may be found stale, so these tests
//! hold to what is promised whatever the delays.

use crate::harness::{
    Background, Cluster, Run, brief, change, eventually, fabric, hopcheck, route,
};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::process::Stdio;
use std::time::{SystemTime, UNIX_EPOCH};

const STALL_MS: i64 = 6000;

pub fn timed(switch: &str, seq: u64, time_us: i64, at_ms: i64, op: Value) -> String {
    format!(
        "{}\n",
        json!({"switch": switch, "seq": seq, "time_us": time_us, "at_us": at_ms * 1000, "ops": [op]})
    )
}

pub fn now_us() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as i64
}

/// Everything that `watch` has, once nothing is under review.
pub fn settled(cluster: &Cluster, is_there: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    eventually("the reviews are over", || {
        let status = cluster.status();
        let is_quiet = status["late_reports"] == 0 && status["suspicions"] == 0;
        let until = status["position"].as_u64().filter(|_| is_quiet)?.to_string();
        Some(cluster.watch(&["--from", "0", "--until", &until]).json())
            .filter(|lines| is_there(lines))
    })
}

fn is_alarm(line: &Value) -> bool {
    line["violations"].as_array().is_some_and(|all| !all.is_empty())
}

/// `spine1` makes a loop that `tor2` ends 20 ms later, and `spine2` takes the second step of a safe
/// migration. The first step of each is reported only after a stall, during which `upset` is called.
fn survives(upset: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::fabric(&[]);
    let trace = timed("tor2", 1, 120_000, 121, route("10.1.1.0/24", &["up2"]))
        + &timed("spine2", 1, 300_000, 301, route("10.1.2.0/24", &["t1"]))
        + &timed("spine1", 1, 100_000, STALL_MS, route("10.1.1.0/24", &["t2"]))
        + &timed("tor1", 1, 200_000, STALL_MS, route("10.1.2.0/24", &["up1"]));
    let (dir, server) = (cluster.dir.path().to_owned(), cluster.server.clone());
    let replay = std::thread::spawn(move || {
        Run::new(&dir, &["replay", "--json", "--server", &server, "-"], &trace)
    });
    let status = eventually("the prompt reports are judged", || {
        Some(cluster.status()).filter(|it| it["stored"].as_u64() >= Some(2))
    });
    if status["position"] == 2 {
        let stale = status["stale"].as_array().unwrap();
        let behind_us = |name: &str| {
            stale.iter().find(|it| it["switch"] == name).map(|it| it["behind_us"].as_u64())
        };
        assert!(behind_us("spine1") > behind_us("tor1") && behind_us("tor1").is_some(), "{status}");
    }
    upset(&mut cluster);
    let verdicts = replay.join().unwrap().json();
    assert_eq!(verdicts.len(), 4);

    let lines = settled(&cluster, |lines| lines.iter().any(is_alarm));
    for alarm in lines.iter().filter(|line| is_alarm(line)) {
        assert_eq!(
            (&alarm["switch"], &alarm["violations"][0]["kind"]),
            (&json!("spine1"), &json!("loop")),
            "{alarm}"
        );
        assert!(alarm["late"] != true || alarm["seqs"] == json!({"spine1": 1}), "{alarm}");
    }
    for verdict in &verdicts {
        let again = lines
            .iter()
            .find(|line| line["result"].is_string() && line["position"] == verdict["position"]);
        assert_eq!(again.map(brief), Some(brief(verdict)));
    }
    let suspect = verdicts.iter().find(|it| it["switch"] == "spine2").unwrap();
    if suspect["result"] != "safe" {
        assert_eq!(brief(suspect), "spine2 1 unknown stale");
        assert_eq!(suspect["suspected"][0]["kind"], "loop");
        assert!(
            lines
                .iter()
                .any(|line| line["switch"] == "spine2" && line["withdrawn"] == json!(["loop"])),
            "{lines:?}"
        );
    }
}

pub fn names_of(cluster: &Cluster, role: &str) -> Vec<String> {
    let nodes = cluster.nodes().into_iter().filter(|node| node["role"] == role);
    nodes.map(|node| node["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_hidden_loop_is_found_and_a_reversed_migration_is_cleared() {
    survives(|_| {});
}

#[test]
fn likewise_with_a_new_leader_and_a_gateway_lost() {
    survives(|cluster| {
        cluster.kill(&cluster.leader());
        cluster.kill(&names_of(cluster, "gateway")[0]);
    });
}

#[test]
fn likewise_with_every_verifier_rebuilt() {
    survives(|cluster| {
        let verifiers = names_of(cluster, "verifier");
        verifiers.iter().for_each(|name| cluster.kill(name));
        verifiers.iter().for_each(|name| cluster.restart(name));
    });
}

#[test]
fn submitted_changes_take_positions_in_time_order() {
    let cluster = Cluster::fabric(&["--max-wait-ms", "60000"]);
    let time_us = now_us();
    let changes = timed("spine2", 1, time_us, 0, route("10.1.2.0/24", &["t1"]))
        + &timed("tor1", 1, time_us - 10_000, 0, route("10.1.2.0/24", &["up1"]));
    let verdicts = cluster.submit(&changes).exits(0).json();
    let position =
        |name: &str| verdicts.iter().find(|it| it["switch"] == name).unwrap()["position"].as_u64();
    assert!(position("tor1") < position("spine2"));
    assert_eq!(cluster.status()["sources"], 0, "the end of the input signs its switches off");
}

#[test]
fn a_report_from_before_the_window_is_unchecked_and_audited() {
    let cluster = Cluster::fabric(&[]);
    let discard = json!({"op": "set_route", "dst": "10.1.1.0/24", "action": "discard"});
    cluster.submit(&change("spine1", 1, &[discard])).exits(1);
    let old = timed("spine2", 1, now_us() - 86_400_000_000, 0, route("10.1.1.0/24", &["t1"]));
    for _ in 0..2 {
        assert_eq!(cluster.submit(&old).exits(3).json()[0]["unchecked"], true);
    }
    cluster.run("submit", &["--junit", "junit.xml", "-"], &old).exits(3);
    let junit = std::fs::read_to_string(cluster.dir.path().join("junit.xml")).unwrap();
    assert!(junit.contains(r#"errors="1""#) && junit.contains(r#"type="unchecked""#), "{junit}");
    let lines = settled(&cluster, |lines| lines.iter().any(|line| line["audit"] == true));
    assert_eq!(lines[2]["violations"][0]["kind"], "black_hole");
}

#[test]
fn a_report_from_before_an_untimed_change_with_no_source_says_so_after_a_restart_too() {
    for restarts in [false, true] {
        let (mut cluster, before_us) = (Cluster::fabric(&["--rewind-s", "600"]), now_us());
        cluster.submit(&change("tor1", 1, &[route("10.1.2.0/24", &["up1"])])).exits(0);
        let after_us = now_us();
        if restarts {
            cluster.stop();
            cluster.resume();
        }
        // It made a loop with `tor1`'s old route.
        cluster.submit(&timed("spine2", 1, before_us, 0, route("10.1.2.0/24", &["t1"]))).exits(0);
        cluster.submit(&timed("spine1", 1, after_us, 0, route("10.1.1.0/24", &["t1"]))).exits(0);
        let lines = settled(&cluster, |lines| lines.iter().any(|it| it["unchecked"] == true));
        let mut unchecked = Vec::from_iter(lines.iter().filter(|it| it["unchecked"] == true));
        unchecked.dedup_by_key(|it| &it["switch"]);
        assert_eq!(unchecked.len(), 1, "{lines:?}");
        assert!(unchecked[0]["switch"] == "spine2" && unchecked[0]["result"].is_null());
    }
}

#[test]
fn a_late_report_of_a_new_tunnel_is_judged_on_the_past_in_a_quiet_shard() {
    let (dir, end, tenant) = (fabric(), "10.255.0.2", "192.168.2.0/24");
    let set = |dst: &str, action| json!({"op": "set_route", "dst": dst, "action": action});
    // These have the shards cut between the tunnel's end and the tenant.
    let ballast =
        Vec::from_iter((0..100).map(|it| set(&format!("172.16.{it}.0/24"), json!("deny"))));
    let base = change("tor1", 0, &[route(end, &["up1"]), set(tenant, json!("deny"))])
        + &change("spine1", 0, &[&ballast[..], &[route(end, &["t1"])]].concat())
        + &change("tor2", 0, &[set(end, json!("decap")), route(tenant, &["h"])]);
    let cluster = Cluster::start_in(dir, &["--shards", "2", "--rewind-s", "600"]);
    cluster.run("load", &["-"], &base).exits(0);
    assert_eq!(cluster.status()["shards"].as_array().unwrap().len(), 2);

    let time_us = now_us();
    cluster.submit(&timed("spine1", 1, time_us, 0, route(end, &["t2"]))).exits(0);
    let tunnel = set(tenant, json!({"encap": {"type": "vxlan", "dst": end}}));
    cluster.submit(&timed("tor1", 1, time_us - 500_000, 0, tunnel)).exits(0);
    let is_loop = |it: &Value| it["switch"] == "tor1" && it["violations"][0]["kind"] == "loop";
    settled(&cluster, |lines| lines.iter().any(is_loop));
}

#[test]
fn a_clock_an_hour_ahead_is_named_and_holds_nothing_up() {
    let cluster = Cluster::fabric(&["--rewind-s", "600"]);
    let ahead = timed("tor1", 1, now_us() + 3_600_000_000, 0, route("10.1.2.0/24", &["up1"]));
    cluster.submit(&ahead).exits(0);
    let usual = timed("spine1", 1, now_us(), 0, route("10.1.1.0/24", &["t1"]));
    cluster.submit(&usual).exits(0);
    let wrong = &cluster.status()["wrong_clocks"][0];
    assert!(
        wrong["switch"] == "tor1"
            && wrong["fault"]["ahead"]["by_us"].as_u64() > Some(3_000_000_000),
        "{wrong}"
    );
}

#[test]
fn progress_reports_go_by_datagram() {
    let cluster = Cluster::fabric(&[]);
    let trace = timed("tor2", 1, 3_000_000, 3001, route("10.1.1.0/24", &["up2"]));
    cluster.run("replay", &["-"], &trace).exits(0);
    let datagrams = |gateway: &str| {
        let mut socket = std::net::TcpStream::connect(gateway).unwrap();
        write!(socket, "GET /metrics HTTP/1.0\r\nHost: {gateway}\r\n\r\n").unwrap();
        let mut page = String::new();
        socket.read_to_string(&mut page).unwrap();
        let line = page.lines().find(|line| line.contains("progress_datagrams_total ")).unwrap();
        line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()
    };
    assert!(cluster.server.split(',').map(datagrams).sum::<f64>() > 0.0);
}

#[test]
fn a_migration_sent_in_reverse_with_no_progress_has_its_alarm_withdrawn() {
    let (cluster, time_us) = (Cluster::fabric(&[]), now_us());
    cluster.submit(&timed("spine2", 1, time_us, 0, route("10.1.2.0/24", &["t1"]))).exits(1);
    cluster.submit(&timed("tor1", 1, time_us - 10_000, 0, route("10.1.2.0/24", &["up1"])));
    let is_withdrawn = |it: &Value| it["switch"] == "spine2" && it["withdrawn"] == json!(["loop"]);
    settled(&cluster, |lines| lines.iter().any(is_withdrawn));
}

#[test]
fn a_killed_agent_stays_stale_through_a_restart_until_an_administrator_speaks() {
    let mut cluster = Cluster::fabric(&["--rewind-s", "1"]);
    let trace = cluster.dir.path().join("trace.jsonl");
    let far_off = |switch| timed(switch, 1, 3_600_000_000, 3_600_001, route("10.9.0.0/24", &[]));
    std::fs::write(&trace, ["tor1", "tor2", "spine1", "spine2"].map(far_off).concat()).unwrap();
    let agents =
        Background::start(hopcheck().args(["replay", "--server", &cluster.server]).arg(trace));
    let all = eventually("there are sources", || {
        let status = cluster.status();
        status["sources"].as_u64().filter(|&it| it == 4 && status["stale"] == json!([]))
    });
    drop(agents);
    let count = |cluster: &Cluster, field: &str| {
        eventually("there is a leader", || cluster.status()[field].as_array().map(Vec::len)) as u64
    };
    eventually("the rewind window has passed twice", || {
        (cluster.status()["stale"][0]["behind_us"].as_u64() > Some(2_000_000)).then_some(())
    });
    let switch = |cluster: &Cluster, args: &[&str]| {
        let args = [&["switch"], args, &["--json", "--server", &cluster.server]].concat();
        Run::new(cluster.dir.path(), &args, "")
    };
    switch(&cluster, &["retire", "--reason", "gone", "tor1", "nobody"]).exits(2);
    assert_eq!(count(&cluster, "stale"), all);
    let gated = change("tor1", 1, &[route("10.1.2.0/24", &["up1"])]);
    cluster.run("submit", &["--if-safe", "-"], &gated).exits(3);

    switch(&cluster, &["retire", "--reason", "gone", "tor1", "tor2"]).exits(0);
    let vouched = switch(&cluster, &["vouch", "--for", "1h", "--reason", "frozen", "spine1"]);
    assert_eq!(vouched.exits(0).json()[0]["trust"]["reason"], "frozen");
    cluster.stop();
    cluster.resume();
    assert_eq!((count(&cluster, "stale"), count(&cluster, "trusted")), (1, 3));
    switch(&cluster, &["vouch", "--for", "1h", "--reason", "frozen", "spine2"]).exits(0);
    cluster.run("submit", &["--if-safe", "-"], &gated).exits(0);
    switch(&cluster, &["unvouch", "spine1"]).exits(0);
    assert_eq!(cluster.status()["stale"][0]["switch"], "spine1");
}

#[test]
fn a_new_leader_doubts_nothing_for_the_resync_of_a_switch_that_was_no_source() {
    let mut cluster = Cluster::fabric(&["--rewind-s", "600"]);
    let tick = |seq| timed("spine2", seq, now_us(), 0, route("10.1.1.0/24", &["t1"]));
    cluster.submit(&tick(1)).exits(0);
    let verifiers = ["verifier1", "verifier2", "verifier3"];
    verifiers.iter().for_each(|it| cluster.kill(it));
    let ops =
        [json!({"op": "clear"}), route("10.1.1.0/24", &["t1"]), route("10.1.2.0/24", &["t2"])];
    let resync = json!({"switch": "spine1", "seq": 9, "resync": true, "ops": ops});
    let log = |position: u64, line: String| {
        let file = cluster.dir.path().join(format!("{position}.jsonl"));
        std::fs::write(&file, line).unwrap();
        let mut submit = hopcheck();
        submit.args(["submit", "--server", &cluster.server]).arg(file);
        let submit = Background::start(submit.stdout(Stdio::null()).stderr(Stdio::null()));
        eventually("it is logged", || (cluster.status()["position"] == position).then_some(()));
        submit
    };
    // A loop through spine1 is left for the next leader, who must weigh it since a timed change follows.
    let _submits = [
        log(2, change("tor2", 1, &[route("10.1.2.0/24", &["up1"])])),
        log(3, format!("{resync}\n")),
        log(4, tick(2)),
    ];
    cluster.change_leader();
    eventually("spine2 has signed off", || (cluster.status()["sources"] == 0).then_some(()));
    verifiers.iter().for_each(|it| cluster.restart(it));
    let verdict = cluster.watch(&["--from", "2", "--until", "2"]).json().remove(0);
    assert_eq!(verdict["result"], "unsafe", "{verdict}");
}

#[test]
fn a_stream_signs_its_switches_off_although_their_gateway_has_died() {
    let mut cluster = Cluster::fabric(&[]);
    let mut submit = Background::start(
        (hopcheck().args(["submit", "-", "--json", "--server", &cluster.server]))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped()),
    );
    let mut input = submit.stdin.take().unwrap();
    let mut verdicts = BufReader::new(submit.stdout.take().unwrap()).lines();
    let line = timed("spine1", 1, now_us(), 0, json!({"op": "delete_group", "id": "unused"}));
    input.write_all(line.as_bytes()).unwrap();
    assert!(verdicts.next().unwrap().unwrap().contains("safe"));
    assert_eq!(cluster.status()["sources"], 1);
    for gateway in ["gateway1", "gateway2"] {
        cluster.kill(gateway);
        cluster.restart(gateway);
    }
    drop(input);
    assert!(submit.wait().unwrap().success());
    eventually("spine1 has signed off", || (cluster.status()["sources"] == 0).then_some(()));
}

#[test]
fn the_clusters_time_outlasts_a_restart_of_all_nodes() {
    const HOUR_US: i64 = 3_600_000_000;
    let mut cluster = Cluster::fabric(&[]);
    let has_lead = |it: &Cluster| it.status()["time"]["lead_us"].as_i64() > Some(HOUR_US / 2);
    let report = |cluster: &Cluster| {
        let line =
            |it| format!("{}\n", json!({"switch": it, "seq": 0, "time_us": now_us() + HOUR_US}));
        let body = String::from_iter(["tor1", "tor2", "spine1"].map(line));
        crate::late_copies::post(cluster, "progress", &body);
    };
    eventually("the time moves up to the sources'", || {
        report(&cluster);
        has_lead(&cluster).then_some(())
    });
    for name in [names_of(&cluster, "log"), names_of(&cluster, "log")].concat() {
        let noted = || std::fs::read(cluster.folder().join(&name).join("time")).ok();
        let before = noted();
        eventually("the node notes the time", || {
            report(&cluster);
            (noted() != before).then_some(())
        });
    }
    cluster.stop();
    cluster.resume();
    assert!(has_lead(&cluster));
}
