//! Faults that open and clear.

use crate::harness::webhook::Pager;
use crate::harness::{Cluster, Run, change, eventually, fabric, route};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use std::net::Ipv6Addr;

pub fn null(switch: &str, seq: u64, dst: &str) -> String {
    change(switch, seq, &[json!({"op": "set_route", "dst": dst, "action": "discard"})])
}

pub fn delete(switch: &str, seq: u64, dst: &str) -> String {
    change(switch, seq, &[json!({"op": "delete_route", "dst": dst})])
}

/// Each fault's cause, and the changes that opened and cleared it.
pub fn lives(cluster: &Cluster, flags: &[&str]) -> Vec<String> {
    let by = |at: &Value| {
        format!("{}#{}", at["switch"].as_str().unwrap_or("-"), at["seq"].as_u64().unwrap_or(0))
    };
    let life = |it: &Value| {
        format!("{}: {} {}", it["cause"].as_str().unwrap(), by(&it["opened"]), by(&it["cleared"]))
    };
    cluster.run("faults", flags, "").json().iter().map(life).collect()
}

#[track_caller]
fn assert_faults_are_the_audit(cluster: &Cluster) {
    let causes = |command| {
        let mut causes: Vec<String> =
            cluster.run(command, &[], "").json().iter().map(|it| it["cause"].to_string()).collect();
        causes.sort();
        causes
    };
    assert_eq!(causes("faults"), causes("audit"));
}

/// `ballast` healthy prefixes make the tables too large for the tracker to hold.
fn faults_keep_their_history(ballast: u32) {
    let mut cluster = Cluster::fabric(&[]);
    let mut base = crate::harness::base() + &null("spine2", 0, "10.1.1.99");
    for thousand in 0..ballast / 1000 {
        let dst = |it| format!("2001:db8:{thousand:x}:{it:x}::/64");
        let deliver = |it| json!({"op": "set_route", "dst": dst(it), "action": "deliver"});
        for switch in ["tor1", "tor2"] {
            base += &change(switch, 0, &(0..1000).map(deliver).collect::<Vec<_>>());
        }
    }
    cluster.run("load", &["-"], &base).exits(0);
    // The base's fault is listed, or the list says that it may lack some.
    let quick = ["faults", "--quick", "--server", &cluster.server];
    let quick = Run::new(cluster.dir.path(), &quick, "");
    let last = (quick.code, quick.stdout.lines().last().unwrap());
    let (listed, unknown) =
        (["Open faults: 1.", "Open faults: at least 1."], "Open faults: not known.");
    assert!(last.0 == 1 && listed.contains(&last.1) || last == (3, unknown), "{quick:?}");
    let script = [
        null("spine1", 1, "10.1.2.1"),
        change("spine1", 2, &[]),
        delete("spine1", 3, "10.1.2.1"),
        change("spine1", 4, &[route("10.1.2.0/25", &["t1"])]),
        change("spine1", 5, &[route("10.1.2.128/25", &["t1"])]),
    ];
    cluster.submit(&script.concat()).exits(1);
    cluster.submit(&null("tor2", 1, "10.1.1.7")).exits(1);
    let open = [
        "tor2 has a null route for 10.1.1.7/32 in default: tor2#1 -#0",
        "packets go round spine1, tor1: spine1#4 -#0",
        "spine2 has a null route for 10.1.1.99/32 in default: -#0 -#0",
    ];
    assert_eq!(lives(&cluster, &[]), open);
    let first = cluster.run("faults", &[], "").exits(1).json();
    assert_eq!(first[0]["blast"], json!({"prefixes": 1, "entries": 2, "cut_off": 2}));
    assert_eq!(first[1]["blast"], json!({"prefixes": 2, "entries": 2, "cut_off": 0}));
    assert_eq!(
        (&first[2]["opened"]["position"], &first[2]["opened"]["or_before"]),
        (&json!(0), &Value::Null)
    );
    assert_faults_are_the_audit(&cluster);

    cluster.submit(&delete("spine1", 6, "10.1.2.0/25")).exits(0);
    cluster.kill(&cluster.leader());
    cluster.kill("verifier1");
    assert_eq!(lives(&cluster, &[]), open);
    cluster.submit(&delete("spine1", 7, "10.1.2.128/25")).exits(0);
    cluster.stop();
    cluster.resume();
    let cleared = [
        "packets go round spine1, tor1: spine1#4 spine1#7",
        "spine1 has a null route for 10.1.2.1/32 in default: spine1#1 spine1#3",
    ];
    assert_eq!(lives(&cluster, &["--cleared"]), cleared);
    let last = cluster.run("faults", &[], "").json();
    assert_eq!((&last[0]["id"], &last[0]["opened"]), (&first[0]["id"], &first[0]["opened"]));
    assert_eq!((last.len(), &cluster.status()["open_faults"]), (2, &json!(2)));

    // This changes the cause, but is safe: the packets were already lost there.
    cluster.submit(&change("tor2", 2, &[route("10.1.1.7", &[])])).exits(0);
    assert_eq!(lives(&cluster, &[])[0], "tor2 has no live port: tor2#2 -#0");
    assert_faults_are_the_audit(&cluster);

    // A quick list has such a change before long, or says that it may lack it.
    cluster.submit(&null("tor2", 3, "10.1.1.7")).exits(0);
    let mut seqs = 1..;
    eventually("a quick list is true", || {
        // An audit may come by itself at any time, so each try has a step of its own.
        cluster.submit(&change("tor1", seqs.next().unwrap(), &[route("10.1.1.0/24", &["h"])]));
        let lines = cluster.run("faults", &["--quick"], "");
        let admits = lines.stderr.contains("the last audit was at position");
        let is_listed = lines.stdout.contains("tor2 has a null route");
        let is_flagged = cluster.status()["faults_may_be_missing"] == true;
        (if ballast == 0 { is_listed && !admits && !is_flagged } else { admits && is_flagged })
            .then_some(())
    });
    let latest = "tor2 has a null route for 10.1.1.7/32 in default: tor2#3 -#0";
    assert_eq!(lives(&cluster, &[])[0], latest);
    assert_faults_are_the_audit(&cluster);
}

#[test]
fn faults_in_small_tables_keep_their_history_through_failures() {
    faults_keep_their_history(0);
}

#[test]
fn faults_in_large_tables_keep_their_history_through_failures() {
    faults_keep_their_history(126_000);
}

#[test]
fn a_loop_blames_the_rule_that_makes_it_now() {
    let cluster = Cluster::fabric(&[]);
    let blames = || {
        let mut all = cluster.run("faults", &[], "").json();
        all.retain(|it| it["kind"] == "loop");
        all.sort_by_key(|it| it["cause"].to_string());
        Vec::from_iter(all.iter().map(|it| it["blame"].as_str().unwrap().to_owned()))
    };
    cluster.submit(&change("spine1", 1, &[route("10.1.2.0/24", &["t1"])])).exits(1);
    cluster.submit(&change("tor1", 1, &[route("10.1.1.0/24", &["up1"])])).exits(1);
    cluster.submit(&change("spine1", 2, &[route("10.1.2.0/24", &["t2"])])).exits(0);
    assert_eq!(blames(), ["tor1 set route 10.1.1.0/24: ports [up1]"]);
    cluster.submit(&change("tor1", 2, &[route("10.1.1.0/24", &["h"])])).exits(0);

    // One change makes two loops, and its verdict has a witness of one.
    let both = [route("10.1.1.1", &["up1"]), route("10.1.1.2", &["up2"])];
    cluster.submit(&change("tor1", 3, &both)).exits(1);
    let blames = blames();
    assert!(blames[0].contains("10.1.1.1/32") && blames[1].contains("10.1.1.2/32"), "{blames:?}");
}

#[test]
fn an_audit_that_is_too_complex_is_unknown_in_files_and_on_a_cluster() {
    // Each filter ties a bit of `dst` to a bit of `src`, so the diagram doubles with every one. The
    // two lists deny the same, in other words.
    let tied = |switch, last_proto: u8| {
        let filter = |bit: u32| {
            let bit = format!("{0}/{0}", Ipv6Addr::from_bits(1 << bit));
            json!({"op": "set_filter", "id": bit, "priority": 1, "action": "permit",
                "match": {"dst": bit, "src": bit, "proto": [0, last_proto]}})
        };
        let rest = [
            json!({"op": "set_filter", "id": "tcp", "priority": 0, "match": {"proto": 6}, "action": "deny"}),
            json!({"op": "set_route", "dst": "::/0", "action": "deliver"}),
        ];
        change(switch, 0, &Vec::from_iter((0..64).map(filter).chain(rest)))
    };
    let spread = change("tor1", 0, &[route("::/0", &["up1", "up2"])]);
    let nowhere = change("tor2", 0, &[json!({"op": "set_route", "dst": "::/0", "action": "deny"})]);
    let base = [tied("spine1", 254), tied("spine2", 255), spread, nowhere].concat();
    let (dir, cluster) = (fabric(), Cluster::fabric(&[]));
    cluster.run("load", &["-"], &base).exits(0);
    let args = ["audit", "--network", "network.json", "--base", "-", "--intents", "intents.jsonl"];
    Run::new(dir.path(), &args[..5], &base).exits(0);
    cluster.run("audit", &[], "").exits(0);

    // The lists are compared entry by entry, but an intent needs the whole diagram.
    let intent =
        r#"{"id": "v6", "must": "reach", "from": [{"switch": "tor1"}], "match": {"dst": "::/0"}}"#;
    std::fs::write(dir.path().join("intents.jsonl"), intent).unwrap();
    cluster.run("intents", &["-"], intent).exits(3);
    for run in [Run::new(dir.path(), &args, &base), cluster.run("audit", &[], "")] {
        assert!(run.exits(3).stderr.contains("::/0 in default is too complex to audit"));
    }
}

#[test]
fn a_prefix_that_is_lost_everywhere_is_listed_under_its_alerts_id() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&null("tor1", 1, "10.1.1.0/24")).exits(1);
    cluster.run("audit", &[], "").exits(0);
    let unheard = cluster.run("faults", &[], "").exits(1).json();
    assert_eq!((unheard.len(), &unheard[0]["pages"]), (1, &Value::Null));
    let mut pager = Pager::of(&cluster, "0s");
    let alert = pager.until("firing", "10.1.1.0/24");
    for flags in [&[][..], &["--quick"]] {
        let listed = cluster.run("faults", flags, "").exits(1).json().remove(0);
        assert_eq!((&listed["id"], &listed["id"]), (&alert["labels"]["fault"], &unheard[0]["id"]));
        assert_eq!((&listed["pages"], &listed["beyond_audit"]), (&json!(true), &json!(true)));
        assert_eq!(listed["opened"]["switch"], "tor1");
    }
    assert_eq!(cluster.status()["open_faults"], 1);
    cluster.submit(&change("tor1", 2, &[route("10.1.1.0/24", &["h"])])).exits(0);
    cluster.run("faults", &[], "").exits(0);
}

#[test]
fn a_quick_list_is_not_known_while_the_verifiers_are_dead_or_behind() {
    let mut cluster = Cluster::fabric(&["--verifiers", "1", "--replicas", "1"]);
    let quick = |cluster: &Cluster| {
        let run =
            Run::new(cluster.dir.path(), &["faults", "--quick", "--server", &cluster.server], "");
        (run.code, run.stdout.lines().last().unwrap().to_owned())
    };
    let until = |cluster: &Cluster, code, count: &str| {
        let due = (code, format!("Open faults: {count}."));
        eventually(&due.1, || (quick(cluster) == due).then_some(()));
    };
    let unknown = (3, "Open faults: not known.".to_owned());
    until(&cluster, 0, "0");
    cluster.signal("verifier1", Signal::SIGSTOP);
    let line = null("spine1", 1, "10.1.2.0/24");
    cluster.run("submit", &["--deadline-ms", "100", "-"], &line).exits(3);
    assert_eq!(quick(&cluster), unknown);
    cluster.kill("verifier1");
    assert_eq!(quick(&cluster), unknown);
    assert_eq!(cluster.status()["faults_may_be_missing"], true);
    cluster.restart("verifier1");
    until(&cluster, 1, "1");
}
