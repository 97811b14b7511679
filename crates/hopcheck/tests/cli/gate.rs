//! The gate, dry runs, edits and `undo`, on a running cluster.

use crate::harness::{Cluster, Run, change, eventually, route};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Barrier;

fn bounce(seq: u64) -> String {
    change("spine1", seq, &[route("10.1.2.0/24", &["t1"])])
}

fn mend(seq: u64) -> String {
    change("spine1", seq, &[route("10.1.2.0/24", &["t2"])])
}

fn gate(cluster: &Cluster, flags: &[&str], lines: &[String]) -> Run {
    cluster.run("submit", &[flags, &["-"]].concat(), &lines.concat())
}

fn recorded(run: &Run) -> Vec<Option<bool>> {
    run.json().iter().map(|verdict| verdict["recorded"].as_bool()).collect()
}

#[test]
fn only_what_is_safe_is_recorded_and_the_seq_stays_free() {
    let cluster = Cluster::fabric(&["--shards", "2"]);
    let run = gate(&cluster, &["--if-safe"], &[mend(1), bounce(2), mend(3)]).exits(1);
    assert_eq!(run.verdicts(), ["spine1 1 safe", "spine1 2 unsafe loop", "spine1 3 unknown held"]);
    assert_eq!(recorded(&run), [Some(true), Some(false), None]);

    let dry = gate(&cluster, &["--dry-run"], &[bounce(2), bounce(3), mend(4)]).exits(1);
    assert_eq!(dry.verdicts(), ["spine1 2 unsafe loop", "spine1 3 safe", "spine1 4 safe"]);
    assert!(dry.json().iter().all(|verdict| verdict["position"] == run.json()[0]["position"]));

    let atomic = ["--if-safe", "--atomic"];
    assert_eq!(
        recorded(&gate(&cluster, &atomic, &[mend(2), bounce(3)]).exits(1)),
        [Some(false); 2]
    );
    let step = gate(&cluster, &atomic, &[bounce(2), mend(3)]).exits(0);
    assert_eq!(step.json()[0]["position"], step.json()[1]["position"]);
    assert_eq!(gate(&cluster, &atomic, &[bounce(2), mend(3)]).exits(0).stdout, step.stdout);

    let mut meant: Value = serde_json::from_str(&bounce(4)).unwrap();
    meant["expect"] = json!([{"kind": "loop"}]);
    assert_eq!(
        recorded(&gate(&cluster, &["--if-safe"], &[meant.to_string()]).exits(0)),
        [Some(true)]
    );
    cluster.run("audit", &[], "").exits(1);
    assert_eq!(cluster.run("undo", &["spine1", "4"], "").exits(0).verdicts(), ["spine1 5 safe"]);
    cluster.run("audit", &[], "").exits(0);
}

#[test]
fn the_lines_of_an_atomic_step_may_come_in_any_order() {
    let cluster = Cluster::fabric(&[]);
    let first = json!({"switch": "tor1", "seq": 1, "after": {"spine1": 2}, "ops": []});
    let lines = [format!("{first}\n"), mend(2), bounce(1)];
    for flag in ["--dry-run", "--if-safe"] {
        let verdicts = gate(&cluster, &[flag, "--atomic"], &lines).exits(0).verdicts();
        assert_eq!(verdicts, ["tor1 1 safe", "spine1 2 safe", "spine1 1 safe"]);
    }
}

#[test]
fn a_blind_switch_closes_the_gate_for_paths_through_it_even_after_a_failover() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&change("spine1", 1, &[route("10.1.2.0/99", &[])])).exits(2);
    let is_blind = |cluster: &Cluster| cluster.status()["blind_spots"][0]["switch"] == "spine1";
    eventually("spine1 is blind", || is_blind(&cluster).then_some(()));
    let through_it = [change("tor1", 1, &[route("10.1.2.0/24", &["up1"])])];
    let answer = gate(&cluster, &["--if-safe"], &through_it).exits(3);
    assert_eq!(answer.verdicts(), ["tor1 1 unknown blind_spot"]);
    assert!(answer.json()[0]["detail"].as_str().unwrap().contains("spine1"));
    gate(&cluster, &["--if-safe"], &[change("tor2", 1, &[route("10.1.2.7", &["h"])])]).exits(0);

    cluster.kill(&cluster.leader());
    gate(&cluster, &["--if-safe"], &through_it).exits(3);
    cluster.submit(&mend(1)).exits(0);
    gate(&cluster, &["--if-safe"], &through_it).exits(0);
}

#[test]
fn edits_are_tried_gated_recorded_and_outlive_a_restart() {
    let mut cluster = Cluster::fabric(&["--shards", "2"]);
    let edit = |flags: &[&str], text: &str| cluster.run("edit", &[flags, &["-"]].concat(), text);
    let unplug = json!({"edits": [{"op": "remove_link", "link": ["tor2", "up1", "spine1", "t2"]}]});
    for flag in ["--dry-run", "--if-safe"] {
        assert_eq!(
            edit(&[flag], &unplug.to_string()).exits(1).verdicts(),
            ["null unsafe black_hole"]
        );
    }
    cluster.run("audit", &[], "").exits(0);

    let spine = |name: &str| {
        let link = |tor: &str| json!({"op": "add_link", "link": [tor, "up3", name, tor]});
        let add = json!({"op": "add_switch", "switch": name, "transit": true});
        let routes = [route("10.1.1.0/24", &["tor1"]), route("10.1.2.0/24", &["tor2"])];
        format!(
            "{}\n{}",
            json!({"edits": [add, link("tor1"), link("tor2")]}),
            change(name, 1, &routes)
        )
    };
    edit(&["--dry-run"], &spine("tried")).exits(0);
    assert_eq!(recorded(&edit(&["--if-safe"], &spine("spine3")).exits(0)), [Some(true)]);
    edit(&[], &spine("spine3")).exits(2);
    cluster.submit(&change("tor1", 1, &[route("10.1.2.0/24", &["up3"])])).exits(0);
    edit(&[], &json!({"edits": [{"op": "add_vrf", "vrf": "blue"}]}).to_string()).exits(0);

    cluster.stop();
    cluster.resume();
    let back = change("spine3", 2, &[route("10.1.2.0/24", &["tor1"])]);
    assert_eq!(cluster.submit(&back).verdicts(), ["spine3 2 unsafe loop"]);
}

/// Two switches can each reach a prefix directly, or safely through the other, but not both at once.
#[test]
fn changes_that_loop_only_together_are_never_both_recorded_while_nodes_die() {
    const ROUNDS: u64 = 24;
    let dir = tempfile::tempdir().unwrap();
    let network = json!({"switches": [{"name": "a", "edge_ports": ["h"]}, {"name": "b", "edge_ports": ["h"]}, {"name": "c", "transit": true}],
        "links": [["a", "x", "b", "x"]]});
    std::fs::write(dir.path().join("network.json"), network.to_string()).unwrap();
    let mut cluster = Cluster::start(&dir.path().join("network.json"), &["--shards", "4"]);
    let direct: Vec<Value> =
        (0..ROUNDS).map(|it| route(&format!("10.{it}.0.0/16"), &["h"])).collect();
    cluster.run("load", &["-"], &(change("a", 0, &direct) + &change("b", 0, &direct))).exits(0);
    let gateways: Vec<String> = cluster.server.split(',').map(str::to_owned).collect();
    let (mut seqs, mut passed) = ([0, 0], BTreeSet::new());
    for round in 0..ROUNDS {
        let victim = (round % 4 == 3).then(|| match round % 8 {
            3 => cluster.leader(),
            _ => format!("verifier{}", 1 + round % 3),
        });
        let start = Barrier::new(3);
        let race = |side: usize| {
            // One names a longer prefix, so that overlap, and not equality, has to be seen.
            let dst = format!("10.{round}.0.0/{}", 16 + 8 * side);
            let line = change(["a", "b"][side], seqs[side] + 1, &[route(&dst, &["x"])]);
            start.wait();
            Run::new(
                dir.path(),
                &["submit", "--json", "--if-safe", "--server", &gateways[side], "-"],
                &line,
            )
        };
        let runs = std::thread::scope(|scope| {
            let racers = [0, 1].map(|side| scope.spawn(move || race(side)));
            start.wait();
            victim.iter().for_each(|name| cluster.kill(name));
            let ungated = json!({"op": "delete_filter", "id": "none"});
            cluster.submit(&change("c", round + 1, &[ungated])).exits(0);
            racers.map(|racer| racer.join().unwrap())
        });
        let winners: Vec<usize> =
            (0..2).filter(|&side| recorded(&runs[side]) == [Some(true)]).collect();
        let [winner] = winners[..] else { panic!("round {round}: {runs:?}") };
        seqs[winner] += 1;
        passed.insert(runs[winner].json()[0]["position"].as_u64().unwrap());
        if let Some(name) = victim {
            cluster.restart(&name);
            let is_whole = |it: Value| {
                it["nodes"]
                    .as_array()
                    .is_some_and(|all| all.iter().all(|it| it["caught_up"] == true))
            };
            eventually("every node is back", || is_whole(cluster.status()).then_some(()));
        }
    }
    let last = cluster.status()["position"].to_string();
    let history = cluster.watch(&["--from", "0", "--until", &last]).exits(0).json();
    let gated = history.iter().filter(|verdict| verdict["switch"] != "c");
    assert_eq!(gated.map(|it| it["position"].as_u64().unwrap()).collect::<BTreeSet<_>>(), passed);
    cluster.run("audit", &[], "").exits(0);
}

#[test]
fn a_file_far_larger_than_a_calls_window_is_dry_run_and_gated_whole() {
    const LINES: u64 = 50_000;
    let cluster = Cluster::fabric(&[]);
    let lines: Vec<String> = (1..=LINES).map(mend).collect();
    for flags in [&["--dry-run"][..], &["--if-safe", "--atomic"]] {
        let run = gate(&cluster, &[flags, &["--deadline-ms", "170000"]].concat(), &lines);
        assert_eq!(run.exits(0).stdout.lines().count() as u64, LINES);
    }
}

#[test]
fn controllers_that_share_a_switch_get_its_seqs_from_the_gate_and_can_retry_under_any_leader() {
    let mut cluster = Cluster::fabric(&[]);
    let file = |controller: usize| -> String {
        let host = |it| format!("10.1.1.{}", controller * 25 + it);
        (0..25).map(|it| change("tor1", 0, &[route(&host(it), &["h"])])).collect()
    };
    let submit = |cluster: &Cluster, controller: usize| -> Vec<(u64, u64)> {
        let key = format!("controller {controller}");
        let verdicts = cluster.run("submit", &["--if-safe", "--key", &key, "-"], &file(controller));
        let number = |it: &Value| (it["seq"].as_u64().unwrap(), it["position"].as_u64().unwrap());
        verdicts.exits(0).json().iter().map(number).collect()
    };
    let first: Vec<_> = std::thread::scope(|scope| {
        let (cluster, submit) = (&cluster, &submit);
        let threads = [0, 1, 2, 3].map(|it| scope.spawn(move || submit(cluster, it)));
        threads.map(|thread| thread.join().unwrap()).into()
    });
    assert!(first.iter().all(|own| own.is_sorted()));
    let mut all = first.concat();
    all.sort_unstable();
    assert_eq!(all, Vec::from_iter((1..=100).map(|it| (it, it))));
    cluster.kill(&cluster.leader());
    (0..4).for_each(|it| assert_eq!(submit(&cluster, it), first[it]));

    // One that is turned down takes no seq, and holds nothing up.
    let (looping, fine) =
        (change("tor1", 0, &[route("10.1.1.0/24", &["up1"])]), change("tor1", 0, &[]));
    let run =
        cluster.run("submit", &["--if-safe", "--key", "controller 0", "-"], &(looping + &fine));
    assert_eq!(run.exits(1).verdicts(), ["tor1 null unsafe loop", "tor1 101 safe"]);
    let step = fine.repeat(2) + &change("tor2", 0, &[]);
    for _ in 0..2 {
        let run = cluster.run("submit", &["--if-safe", "--atomic", "--key", "step", "-"], &step);
        assert_eq!(run.exits(0).verdicts(), ["tor1 102 safe", "tor1 103 safe", "tor2 1 safe"]);
    }
    // A report has a seq of its own.
    cluster.submit(&fine).exits(2);
}

#[test]
fn a_retry_under_a_key_is_refused_once_its_change_is_undone_even_after_a_failover() {
    let mut cluster = Cluster::fabric(&[]);
    let line = |switch: &str, port: &str| {
        format!("{}\n", json!({"switch": switch, "ops": [route("10.1.2.7", &[port])]}))
    };
    // tor1 may send the host to spine1 only while spine1 doesn't send it back.
    let (up, back) = ([line("tor1", "up1")], [line("spine1", "t1")]);
    cluster.submit(&change("tor1", 1, &[route("10.1.2.7", &["up2"])])).exits(0);
    for (flags, seq) in [(&["--key", "one"][..], "2"), (&["--key", "all", "--atomic"], "4")] {
        let flags = &[&["--if-safe"], flags].concat();
        let first = gate(&cluster, flags, &up).exits(0);
        let turned_down = gate(&cluster, flags, &back).exits(1);
        assert_eq!(gate(&cluster, flags, &up).exits(0).stdout, first.stdout);
        cluster.run("undo", &["tor1", seq], "").exits(0);
        if seq == "4" {
            cluster.kill(&cluster.leader());
        }
        assert_eq!(gate(&cluster, flags, &back).exits(1).stdout, turned_down.stdout);
        let retry = gate(&cluster, flags, &up).exits(2);
        assert_eq!(recorded(&retry), [Some(false)]);
        assert!(retry.stdout.contains(&format!("recorded as tor1 seq {seq}")), "{}", retry.stdout);
    }
    assert_eq!(cluster.run("history", &["--turned-down"], "").json().len(), 2);
}

#[test]
fn a_proposal_with_a_typo_is_refused_and_a_report_is_not() {
    let cluster = Cluster::fabric(&[]);
    let shut = |port: &str| json!({"op": "set_port", "port": port, "up": false});
    let acl = |ports: &[&str], dport: [u16; 2]| {
        json!({"op": "set_filter", "id": "acl", "priority": 1, "ports": ports,
               "match": {"dst": "10.99.0.0/16", "dport": dport}, "action": "deny"})
    };
    let typos = [
        (shut("Up2"), r#"did you mean \"up2\""#),
        (acl(&["up1", "mgmt"], [80, 443]), r#"no port \"mgmt\""#),
        (acl(&["up1"], [443, 80]), "ops[0].match.dport: runs backwards"),
    ];
    let ways: [&[&str]; 4] =
        [&["--if-safe"], &["--if-safe", "--atomic"], &["--dry-run"], &["--dry-run", "--atomic"]];
    for (op, cause) in &typos {
        let lines = [change("tor1", 1, std::slice::from_ref(op))];
        for flags in ways {
            let run = gate(&cluster, flags, &lines).exits(2);
            assert!(run.stdout.contains(cause), "{flags:?}: {}", run.stdout);
        }
        let cause = cause.replace('\\', "");
        let files = ["plan", "--network", "network.json", "--base", "base.jsonl", "-"];
        for run in [
            cluster.run("plan", &["-"], &lines[0]),
            Run::new(cluster.dir.path(), &files, &lines[0]),
        ] {
            let run = run.exits(2);
            assert!(run.stderr.contains(&cause), "{}", run.stderr);
        }
        for flag in ["--dry-run", "--if-safe"] {
            cluster.run("edit", &[flag, "-"], &lines[0]).exits(2);
        }
    }
    let lines = [change("tor1", 1, &[shut("Up2")]), bounce(1)];
    let dry = gate(&cluster, &["--dry-run"], &lines).exits(2).json();
    assert_eq!([&dry[0]["result"], &dry[1]["result"]], ["refused", "unsafe"]);

    // An earlier line makes the port known, and so do the tables, whichever rule names it.
    let group = json!({"op": "set_group", "id": "spare", "ports": ["mgmt"]});
    let lines = [change("tor1", 1, &[group]), change("tor1", 2, &[acl(&["mgmt"], [80, 443])])];
    cluster.run("plan", &["-"], &lines.concat()).exits(0);
    gate(&cluster, &["--dry-run"], &lines).exits(0);
    gate(&cluster, &["--if-safe"], &lines).exits(0);
    cluster.submit(&change("tor1", 3, &[route("10.98.0.0/16", &["wan"])])).exits(1);
    gate(&cluster, &["--if-safe"], &[change("tor1", 4, &[acl(&["wan"], [1, 2])])]).exits(0);
    gate(&cluster, &["--if-safe"], &[change("tor2", 1, &[shut("wan")])]).exits(2);

    cluster.submit(&change("tor2", 1, &typos.map(|(op, _)| op))).exits(0);
    assert!(cluster.run("history", &["--turned-down"], "").json().is_empty());
}

#[test]
fn a_proposal_that_sends_a_rack_out_of_a_management_port_is_refused() {
    let mut cluster = Cluster::fabric(&[]);
    let declare = |role: &str| {
        json!({"op": "set_interfaces", "interfaces": [
            {"name": "h", "role": role, "addresses": ["10.1.1.1/24"]}, {"name": "up1"}]})
    };
    let base = crate::harness::base() + &change("tor1", 0, &[declare("management")]);
    cluster.run("load", &["-"], &base).exits(0);
    std::fs::write(cluster.dir.path().join("base.jsonl"), base).unwrap();
    let stray = route("10.1.2.0/24", &["h"]);
    let refused = |cluster: &Cluster, seq, op: &serde_json::Value| {
        let lines = [change("tor1", seq, std::slice::from_ref(op))];
        for flags in [&["--dry-run"][..], &["--dry-run", "--atomic"], &["--if-safe"]] {
            let run = gate(cluster, flags, &lines).exits(2);
            assert!(run.stdout.contains("is a management port"), "{flags:?}: {}", run.stdout);
        }
        cluster.run("plan", &["-"], &lines[0]).exits(2);
    };
    refused(&cluster, 1, &stray);
    refused(&cluster, 1, &json!({"op": "set_group", "id": "up", "ports": ["up1", "h"]}));
    let files = ["plan", "--network", "network.json", "--base", "base.jsonl", "-"];
    let line = change("tor1", 1, std::slice::from_ref(&stray));
    assert!(Run::new(cluster.dir.path(), &files, &line).exits(2).stderr.contains("management"));

    // Its own subnet passes, and the gate follows the roles as they change.
    gate(&cluster, &["--if-safe"], &[change("tor1", 1, &[route("10.1.1.0/25", &["h"])])]).exits(0);
    cluster.submit(&change("tor1", 2, &[declare("data")])).exits(0);
    gate(&cluster, &["--dry-run"], &[line]).exits(0);
    cluster.submit(&change("tor1", 3, &[declare("management")])).exits(0);
    refused(&cluster, 4, &stray);
    cluster.kill(&cluster.leader());
    refused(&cluster, 4, &stray);
}

#[test]
fn a_deny_that_would_stop_neighbour_discovery_does_not_pass() {
    let cluster = Cluster::fabric(&[]);
    let declare = |switch, own: &str| {
        let all = json!([
            {"name": "h", "addresses": ["10.1.1.1/24", own]},
            {"name": "up1", "addresses": ["10.2.0.1/31", "fe80::1/64"]}]);
        change(switch, 0, &[json!({"op": "set_interfaces", "interfaces": all})])
    };
    let base = crate::harness::base()
        + &declare("tor1", "2001:db8:1::1/64")
        + &declare("tor2", "fe80::2/64");
    cluster.run("load", &["-"], &base).exits(0);
    std::fs::write(cluster.dir.path().join("base.jsonl"), base).unwrap();
    for (switch, port, matching, stops_it) in [
        ("tor1", "h", json!({"proto": 58}), true),
        ("tor1", "up1", json!({"proto": 58}), true),
        ("tor1", "h", json!({"src": "2001:db8::/32"}), true),
        ("tor1", "h", json!({"dst": "ff00::/8"}), true),
        ("tor1", "up1", json!({"src": "2001:db8::/32"}), false),
        ("tor1", "h", json!({"proto": 58, "dst": "2001:db8:2::/64"}), false),
        ("tor1", "h", json!({"proto": 6}), false),
        ("tor1", "h", json!({"dport": [0, 1023]}), false),
        ("tor1", "h", json!({"src": "2001:db8:1::66"}), false),
        ("tor1", "up1", json!({"src": "fe80::66"}), true),
        // It has no IPv6 to lose.
        ("tor2", "h", json!({"proto": 58}), false),
    ] {
        let deny = json!({"op": "set_filter", "id": "f", "priority": 9, "ports": [port], "match": matching, "action": "deny"});
        let line = change(switch, 1, &[deny]);
        let files = ["check", "--network", "network.json", "--base", "base.jsonl", "-"];
        let checked = Run::new(cluster.dir.path(), &files, &line);
        for (run, status) in [(checked, 3), (gate(&cluster, &["--dry-run"], &[line]), 2)] {
            let run = run.exits(if stops_it { status } else { 0 });
            assert_eq!(run.stdout.contains("neighbour discovery"), stops_it, "{}", run.stdout);
        }
    }
}

#[test]
fn check_finds_such_a_deny_on_a_switch_that_an_edit_has_added() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(
        dir.path().join("network.json"),
        r#"{"switches": [{"name": "a"}], "links": []}"#,
    )
    .unwrap();
    std::fs::write(dir.path().join("base.jsonl"), "").unwrap();
    let edit = json!({"edits": [{"op": "add_switch", "switch": "b", "edge_ports": ["h"]}]});
    let own = json!([{"name": "h", "addresses": ["2001:db8::1/64"]}]);
    let deny = json!({"op": "set_filter", "id": "f", "priority": 9, "ports": ["h"], "match": {"proto": 58}, "action": "deny"});
    let lines = format!("{edit}\n")
        + &change("b", 1, &[json!({"op": "set_interfaces", "interfaces": own})])
        + &change("b", 2, &[deny]);
    let args = ["check", "--network", "network.json", "--base", "base.jsonl", "-"];
    assert!(Run::new(dir.path(), &args, &lines).exits(3).stdout.contains("neighbour discovery"));
}

#[test]
fn the_gate_passes_no_pipe_that_is_empty() {
    let cluster = Cluster::fabric(&[]);
    for flags in [&["--if-safe"][..], &["--if-safe", "--atomic"]] {
        assert!(gate(&cluster, flags, &[]).exits(2).stderr.contains("no changes"));
    }
    gate(&cluster, &[], &[]).exits(0);
    std::fs::write(cluster.dir.path().join("none.jsonl"), "").unwrap();
    cluster.run("submit", &["--if-safe", "none.jsonl"], "").exits(0);
}
