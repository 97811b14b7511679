//! Changes that are written by hand, on rules that `import` worked out from the routes.

use std::path::Path;

use serde_json::{Value, json};

use crate::harness::webhook::Pager;
use crate::harness::{Cluster, Run, change, route};

const INTERFACES: &str = "\
1: lo: <LOOPBACK,UP,LOWER_UP>
2: lan: <UP,LOWER_UP>
    inet 10.1.0.1/24
3: up1: <UP,LOWER_UP>
    inet 10.2.0.1/24
4: up2: <UP,LOWER_UP>
    inet 10.3.0.1/24
5: oob: <UP,LOWER_UP>
    inet 10.4.0.1/24
";
const ROUTES: &str = "\
default via 10.2.0.9 dev up1
10.1.0.0/24 dev lan proto kernel
10.4.0.0/24 dev oob proto kernel
";
const RULES: &str = "*filter\n:FORWARD ACCEPT [0:0]\n-A FORWARD -i lan -o up2 -j DROP\nCOMMIT";
const FAR: &str = "192.0.2.0/24";

/// Imports a dump for each of these further routes, of a router that drops what goes from `lan` to `up2`.
fn import(more: &[&str]) -> tempfile::TempDir {
    import_with_rules(&Vec::from_iter(more.iter().map(|&it| (it, RULES))))
}

fn import_with_rules(dumps: &[(&str, &str)]) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let days = Vec::from_iter((0..dumps.len()).map(|it| it.to_string()));
    for (day, &(more, rules)) in days.iter().zip(dumps) {
        let own = dir.path().join(day).join("r");
        std::fs::create_dir_all(&own).unwrap();
        for (name, text) in [
            ("interfaces.txt", INTERFACES),
            ("routes.txt", &format!("{ROUTES}{more}")),
            ("iptables-legacy.txt", rules),
            ("../cabling.json", r#"{"management": ["oob"]}"#),
        ] {
            std::fs::write(own.join(name), text).unwrap();
        }
    }
    let mut args = vec!["import", "linux", "--out", "."];
    args.extend(days.iter().map(String::as_str));
    Run::new(dir.path(), &args, "").exits(0);
    dir
}

fn offline(dir: &Path, command: &str, changes: &str) -> Run {
    let args = [command, "--json", "--network", "network.json", "--base", "base.jsonl", "-"];
    Run::new(dir, &args, changes)
}

#[test]
fn only_a_route_that_outdates_a_rule_is_unknown() {
    let dir = import(&[""]);
    let check = |ops: &[Value]| offline(dir.path(), "check", &change("r", 1, ops)).verdicts();
    offline(dir.path(), "audit", "").exits(0);
    for ports in [&["up1", "up2"][..], &["up2"], &["oob"]] {
        assert_eq!(check(&[route(FAR, ports)]), ["r 1 unknown unmodelled"], "{ports:?}");
        offline(dir.path(), "audit", &change("r", 1, &[route(FAR, ports)])).exits(3);
    }
    let group = json!({"op": "set_group", "id": "g", "ports": ["oob"]});
    let by_group = json!({"op": "set_route", "dst": FAR, "action": {"group": "g"}});
    assert_eq!(check(&[group, by_group]), ["r 1 unknown unmodelled"]);
    assert_eq!(check(&[route(FAR, &["lan", "up1"]), route("10.4.0.9", &["oob"])]), ["r 1 safe"]);
    let null = json!({"op": "set_route", "dst": FAR, "action": "discard"});
    assert_eq!(check(&[null]), ["r 1 unsafe black_hole"]);
}

#[test]
fn later_changes_are_unknown_only_for_the_outdated_addresses() {
    let routes = [(FAR, "up2"), ("192.0.2.0/25", "lan"), ("192.0.3.0/24", "lan")];
    let lines = routes.iter().zip(1..).map(|(it, seq)| change("r", seq, &[route(it.0, &[it.1])]));
    assert_eq!(
        offline(import(&[""]).path(), "check", &String::from_iter(lines)).verdicts(),
        ["r 1 unknown unmodelled", "r 2 unknown unmodelled", "r 3 safe"]
    );
}

#[test]
fn the_same_route_from_a_second_dump_has_a_firm_verdict() {
    let dir = import(&["", "192.0.2.0/24 via 10.3.0.9 dev up2", ""]);
    let changes = std::fs::read_to_string(dir.path().join("changes.jsonl")).unwrap();
    assert_eq!(offline(dir.path(), "check", &changes).verdicts(), ["r 1 safe", "r 2 safe"]);
    offline(dir.path(), "audit", &changes).exits(0);
}

#[test]
fn a_cluster_keeps_the_doubt_through_a_restart_until_the_route_is_mended() {
    let dir = import(&[""]);
    let mut cluster = Cluster::start(&dir.path().join("network.json"), &["--shards", "2"]);
    let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
    cluster.run("load", &["-"], &base).exits(0);
    cluster.run("audit", &[], "").exits(0);
    let line = |seq, port| change("r", seq, &[route(FAR, &[port])]);
    let gated = cluster.run("submit", &["--if-safe", "-"], &line(1, "up2")).exits(3);
    assert_eq!(gated.json()[0]["recorded"], false);
    cluster.run("submit", &["--if-safe", "-"], &line(1, "lan")).exits(0);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&line(2, "oob")).exits(3);
    assert_eq!(pager.until("firing", FAR)["labels"]["alertname"], "HopcheckUnmodelled");
    cluster.stop();
    cluster.resume();
    cluster.submit(&line(2, "oob")).exits(3);
    cluster.run("audit", &[], "").exits(3);
    cluster.run("trace", &["--from", "r", "--dst", "192.0.2.1"], "").exits(3);
    cluster.run("trace", &["--from", "r", "--dst", "192.0.3.1"], "").exits(0);
    cluster.submit(&line(3, "up1")).exits(3);
    cluster.run("audit", &[], "").exits(0);
    pager.until("resolved", FAR);
    cluster.submit(&line(4, "lan")).exits(0);
}

#[test]
fn a_filter_to_a_management_port_is_in_doubt_on_a_cluster_until_it_is_mended() {
    let dir = import_with_rules(&[("", "")]);
    let mut cluster = Cluster::start(&dir.path().join("network.json"), &["--shards", "2"]);
    let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
    cluster.run("load", &["-"], &base).exits(0);
    let group = |port| json!({"op": "set_group", "id": "g", "ports": [port]});
    let filter = |action| json!({"op": "set_filter", "id": "f", "priority": 1, "match": {"dst": FAR}, "action": action});
    let lines = [
        (vec![group("up1"), filter(json!({"group": "g"}))], 0, 0),
        (vec![group("oob")], 3, 3),
        (vec![group("up1")], 3, 0),
        (vec![filter(json!({"ports": ["oob"]}))], 3, 3),
        (vec![json!({"op": "delete_filter", "id": "f"})], 3, 0),
    ];
    for ((ops, verdict, audit), seq) in lines.into_iter().zip(1..) {
        cluster.submit(&change("r", seq, &ops)).exits(verdict);
        cluster.run("audit", &[], "").exits(audit);
        if seq == 4 {
            cluster.stop();
            cluster.resume();
        }
    }
}

#[test]
fn the_deletion_of_a_filter_that_a_device_lacks_is_refused() {
    let dir = import_with_rules(&[("", RULES)]);
    let mut cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
    cluster.run("load", &["-"], &base).exits(0);
    let deny = json!({"op": "set_filter", "id": "f", "priority": 0, "match": {"dst": "192.0.2.7"}, "action": "deny"});
    let lifting = |seq| change("r", seq, &[json!({"op": "delete_filter", "id": "f"})]);
    let is_refused = |cluster: &Cluster, seq| {
        let runs = [
            offline(dir.path(), "plan", &lifting(1)),
            cluster.run("submit", &["--dry-run", "-"], &lifting(seq)),
            cluster.run("submit", &["--if-safe", "-"], &lifting(seq)),
        ];
        for run in runs.map(|it| it.exits(2)) {
            assert!((run.stdout + &run.stderr).contains("has no filter"));
        }
    };
    is_refused(&cluster, 1);
    let lines = change("r", 1, &[deny]) + &lifting(2) + &lifting(3);
    let verdicts = cluster.run("submit", &["--if-safe", "-"], &lines).exits(2).json();
    assert_eq!(Vec::from_iter(verdicts.iter().map(|it| &it["recorded"])), [true, true, false]);
    cluster.change_leader();
    is_refused(&cluster, 3);

    // A report states a fact, and a switch that only a controller writes has no other rules.
    cluster.submit(&lifting(3)).exits(0);
    cluster.submit(&change("r", 4, &[json!({"op": "clear"})]));
    cluster.run("submit", &["--if-safe", "-"], &lifting(5)).exits(0);
}

#[test]
fn a_cluster_passes_a_deny_by_hand_and_says_how_to_propose_any_other_filter() {
    let rules = RULES.replace("-i lan -o up2", &format!("-d {FAR}"));
    let dir = import_with_rules(&[
        ("", &rules),
        ("", &RULES.replace("-i lan -o up2", "-d 192.0.3.0/24")),
    ]);
    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let mut cluster = Cluster::start(&dir.path().join("network.json"), &["--shards", "2"]);
    cluster.run("load", &["-"], &read("base.jsonl")).exits(0);
    let filter = |action| json!({"op": "set_filter", "id": "f", "priority": 0, "match": {"dst": "192.0.2.7"}, "action": action});
    let lifting = json!({"op": "delete_filter", "id": "nft legacy filter FORWARD 1"});
    for op in [filter("permit"), lifting.clone()] {
        let line = change("r", 1, &[op]);
        let answers = [
            offline(dir.path(), "check", &line),
            cluster.run("submit", &["--dry-run", "-"], &line),
            cluster.run("submit", &["--if-safe", "-"], &line),
        ];
        for verdict in answers.map(|it| it.exits(3).json().remove(0)) {
            assert!(
                verdict["detail"].as_str().is_some_and(|it| it.contains("--propose")),
                "{verdict}"
            );
        }
    }
    cluster.run("submit", &["--dry-run", "-"], &read("changes.jsonl")).exits(0);
    cluster.run("submit", &["--if-safe", "-"], &change("r", 1, &[filter("deny")])).exits(0);

    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&change("r", 2, &[lifting])).exits(3);
    assert_eq!(pager.until("firing", "by hand")["labels"]["alertname"], "HopcheckUnmodelled");
    cluster.stop();
    cluster.resume();
    cluster.run("audit", &[], "").exits(3);
    cluster.run("trace", &["--from", "r", "--dst", "192.0.2.1"], "").exits(3);
    cluster.run("trace", &["--from", "r", "--dst", "192.0.3.1"], "").exits(0);
    cluster.submit(&change("r", 3, &[route("192.0.2.0/25", &["lan"])])).exits(3);
    cluster.submit(&change("r", 4, &[route("192.0.4.0/24", &["lan"])])).exits(0);
}

/// `a` sends all to a group. `state` is that of its link to `b`.
fn write_bridges(dir: &Path, group: &str, state: &str) {
    let ports = format!(" 1(host): addr:0\n 2(link): addr:0{state}");
    std::fs::create_dir(dir).unwrap();
    for (name, text) in [
        ("a.ports.txt", &format!("{ports}\n 3(other): addr:0")[..]),
        ("a.flows.txt", " ip actions=group:1"),
        ("a.groups.txt", &format!(" group_id=1,type={group}")),
        ("b.ports.txt", &ports),
        ("b.flows.txt", " ip actions=output:1"),
        ("cabling.json", r#"{"links": [["a", "link", "b", "link"]]}"#),
    ] {
        std::fs::write(dir.join(name), text).unwrap();
    }
}

/// `a` spreads its packets over `b` and an edge port, and goes on doing so when the link fails.
#[test]
fn a_link_under_a_group_is_unknown_if_shut_by_hand_and_firm_from_a_second_dump() {
    let dir = tempfile::tempdir().unwrap();
    for (day, state) in [("up", ""), ("down", "\n state: LINK_DOWN")] {
        let group = "select,bucket=actions=output:2,bucket=actions=output:3";
        write_bridges(&dir.path().join(day), group, state);
    }
    Run::new(dir.path(), &["import", "ovs", "up", "down", "up", "--out", "."], "").exits(0);
    for switch in ["a", "b"] {
        let shut = change(switch, 1, &[json!({"op": "set_port", "port": "link", "up": false})]);
        let verdicts = offline(dir.path(), "check", &shut).verdicts();
        assert_eq!(verdicts, [format!("{switch} 1 unknown unmodelled")]);
    }
    let changes = std::fs::read_to_string(dir.path().join("changes.jsonl")).unwrap();
    assert_eq!(
        offline(dir.path(), "check", &changes).verdicts(),
        ["a 1 unsafe black_hole", "b 1 unsafe black_hole", "a 2 safe", "b 2 safe"]
    );
}

fn keep_in_base(dir: &Path, is_kept: impl Fn(&Value) -> bool) {
    let base = std::fs::read_to_string(dir.join("base.jsonl")).unwrap();
    let rest = base.lines().map(|line| {
        let mut line: Value = serde_json::from_str(line).unwrap();
        line["ops"].as_array_mut().unwrap().retain(&is_kept);
        format!("{line}\n")
    });
    std::fs::write(dir.join("base.jsonl"), String::from_iter(rest)).unwrap();
}

/// An earlier release gave its filters other priorities, so the two wouldn't add up.
#[test]
fn a_second_dump_puts_the_filters_of_a_base_with_no_premises_in_doubt() {
    let rules = RULES.replace("-i lan -o up2", "-d 192.0.3.0/24");
    let more = rules.replace("COMMIT", "-A FORWARD -d 192.0.2.0/24 -j DROP\nCOMMIT");
    let dir = import_with_rules(&[("", &rules), ("", &more)]);
    let changes = std::fs::read_to_string(dir.path().join("changes.jsonl")).unwrap();
    assert_eq!(offline(dir.path(), "check", &changes).verdicts(), ["r 1 safe"]);
    keep_in_base(dir.path(), |it| it["op"] != "set_premise");
    assert_eq!(offline(dir.path(), "check", &changes).verdicts(), ["r 1 unknown unmodelled"]);
}

#[test]
fn a_change_by_hand_gets_no_verdict_from_the_filters_of_an_earlier_import() {
    let filter = |priority: i64, action| json!({"op": "set_filter", "id": "f", "priority": priority, "match": {"dst": FAR}, "action": action});
    for has_other_premises in [true, false] {
        let dir = import_with_rules(&[("", &RULES.replace("-i lan -o up2", "-d 192.0.3.0/24"))]);
        let read = || std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
        let mut renewal: Value = read().parse().unwrap();
        renewal["seq"] = 1.into();
        keep_in_base(dir.path(), |it| {
            it["op"] != "set_premise" || has_other_premises && it["subject"].is_string()
        });
        let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
        cluster.run("load", &["-"], &read()).exits(0);
        for (op, is_judged) in [
            (filter(9, "permit"), false),
            (json!({"op": "delete_filter", "id": "nft legacy filter FORWARD 1"}), false),
            (filter(0, "deny"), false),
            (filter(9, "deny"), true),
            (route(FAR, &["lan"]), has_other_premises),
        ] {
            let line = change("r", 1, &[op]);
            let checked = offline(dir.path(), "check", &line).exits(if is_judged { 0 } else { 3 });
            let tried = cluster.run("submit", &["--dry-run", "-"], &line).exits(if is_judged {
                0
            } else {
                2
            });
            assert!(
                [checked, tried]
                    .iter()
                    .all(|it| is_judged || it.stdout.contains("import it again"))
            );
        }
        cluster
            .run("submit", &["--if-safe", "-"], &change("r", 1, &[filter(9, "permit")]))
            .exits(2);
        cluster.run("submit", &["--if-safe", "-"], &renewal.to_string()).exits(0);
        cluster
            .run("submit", &["--if-safe", "-"], &change("r", 2, &[route(FAR, &["lan"])]))
            .exits(0);
    }
}

#[test]
fn a_report_of_a_route_by_a_management_port_pages_after_a_clear() {
    let dir = import(&[""]);
    let mut cluster = Cluster::start(&dir.path().join("network.json"), &["--shards", "2"]);
    cluster
        .run("load", &["-"], &std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap())
        .exits(0);
    let own =
        [json!({"op": "clear"}), route("0.0.0.0/0", &["up1"]), route("10.4.0.0/24", &["oob"])];
    cluster.submit(&change("r", 1, &own)).exits(0);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&change("r", 2, &[route(FAR, &["oob"])])).exits(3);
    assert_eq!(pager.until("firing", FAR)["labels"]["alertname"], "HopcheckUnmodelled");
    cluster.stop();
    cluster.resume();
    cluster.run("audit", &[], "").exits(3);
    cluster.run("trace", &["--from", "r", "--dst", "192.0.2.1"], "").exits(3);
    cluster.submit(&change("r", 3, &[route(FAR, &["lan"])])).exits(3);
    cluster.run("audit", &[], "").exits(0);
}

#[test]
fn a_second_dump_has_a_firm_verdict_on_a_base_with_no_premises_about_routes() {
    let inner = "192.0.2.0/25 via 10.2.0.9 dev up1\n192.0.2.0/24 via 10.3.0.9 dev up2\n";
    let dir = import(&[inner, &format!("{inner}192.0.2.0/23 via 10.3.0.9 dev up2")]);
    keep_in_base(dir.path(), |it| it.get("subject").is_none());
    let changes = std::fs::read_to_string(dir.path().join("changes.jsonl")).unwrap();
    assert_eq!(offline(dir.path(), "check", &changes).verdicts(), ["r 1 safe"]);
    offline(dir.path(), "audit", &changes).exits(0);
}

/// A link fails, its bucket is taken out, and the link is repaired.
#[test]
fn each_days_dump_against_the_day_before_leaves_no_premise_behind() {
    let dir = tempfile::tempdir().unwrap();
    let (first, down) = ("bucket=watch_port:2,actions=output:2,", "\n state: LINK_DOWN");
    for (day, bucket, state) in
        [("1", first, ""), ("2", first, down), ("3", "", down), ("4", "", "")]
    {
        let group = format!("ff,{bucket}bucket=watch_port:3,actions=output:3");
        write_bridges(&dir.path().join(day), &group, state);
    }
    let mut lines = Vec::new();
    for [from, to] in [["1", "2"], ["2", "3"], ["3", "4"]] {
        let out = if from == "1" { "." } else { "later" };
        Run::new(dir.path(), &["import", "ovs", from, to, "--out", out], "").exits(0);
        let text = std::fs::read_to_string(dir.path().join(out).join("changes.jsonl")).unwrap();
        for line in text.lines() {
            let mut line: Value = serde_json::from_str(line).unwrap();
            let own = lines.iter().filter(|it: &&Value| it["switch"] == line["switch"]);
            line["seq"] = (own.count() + 1).into();
            lines.push(line);
        }
        std::fs::remove_dir_all(dir.path().join("later")).ok();
    }
    let changes = String::from_iter(lines.iter().map(|it| format!("{it}\n")));
    let verdicts = offline(dir.path(), "check", &changes).verdicts();
    // What comes in by the spare port can't go back out of it.
    assert_eq!(
        verdicts,
        ["a 1 unsafe black_hole", "b 1 unsafe black_hole", "a 2 safe", "b 2 safe"]
    );
    let faults = offline(dir.path(), "audit", &changes).exits(1).json();
    assert!(faults.iter().all(|it| it["kind"] == "black_hole"), "{faults:?}");
}

#[test]
fn a_broken_premise_pages_beside_another_unmodelled_rule() {
    let dir = import(&["198.51.100.0/24 encap mpls 100 via 10.2.0.9 dev up1"]);
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
    cluster.run("load", &["-"], &base).exits(0);
    let mut pager = Pager::of(&cluster, "0s");
    pager.until("firing", "198.51.100.0/24");
    cluster.submit(&change("r", 1, &[route(FAR, &["oob"])])).exits(3);
    assert_eq!(pager.until("firing", FAR)["labels"]["alertname"], "HopcheckUnmodelled");
}

/// The router checks sources from its base on, from a resync, or from a report with no routes.
#[test]
fn every_shard_doubts_a_check_of_sources_that_a_route_has_outdated() {
    let dir = import(&[""]);
    let check = json!({"op": "set_premise", "id": "from", "subject": "sources", "dst": "0.0.0.0/0",
        "each": [["up1", "lan"]], "never": ["up2"], "why": "rp_filter"});
    let ends = ["1.0.0.0/24", "199.0.0.0/24"];
    let spread = (1..200).map(|it| route(&format!("{it}.0.0.0/24"), &["up1"]));
    let routes = Vec::from_iter(spread.chain([route("0.0.0.0/0", &["up1"])]));
    let all = [&routes[..], std::slice::from_ref(&check)].concat();
    let resync = [&[json!({"op": "clear"})], &all[..]].concat();
    for (base, first) in [(&all, &[][..]), (&routes, &resync), (&routes, &[check])] {
        let mut cluster = Cluster::start(&dir.path().join("network.json"), &["--shards", "3"]);
        cluster.run("load", &["-"], &change("r", 0, base)).exits(0);
        cluster.submit(&change("r", 1, first)).exits(0);
        let mut seq = 1;
        for (moved, other) in [(ends[0], ends[1]), (ends[1], ends[0])] {
            let line = |ahead: u64, dst, port| change("r", seq + ahead, &[route(dst, &[port])]);
            let plan = line(1, moved, "up2") + &line(2, other, "lan");
            let tried = cluster.run("submit", &["--dry-run", "-"], &plan).exits(3).json();
            assert_eq!(tried[1]["result"], "unknown");
            cluster.submit(&line(1, moved, "up2")).exits(3);
            cluster.run("submit", &["--if-safe", "-"], &line(2, other, "lan")).exits(3);
            cluster.stop();
            cluster.resume();
            cluster.submit(&line(2, other, "lan")).exits(3);
            cluster.submit(&line(3, moved, "up1")).exits(3);
            cluster.run("submit", &["--if-safe", "-"], &line(4, other, "up1")).exits(0);
            seq += 4;
        }
    }
}

fn check_of_sources() -> Value {
    json!({"op": "set_premise", "id": "from", "subject": "sources", "dst": "10.1.0.0/24",
        "each": [["lan"]], "never": [], "why": "rp_filter"})
}

#[test]
fn a_diff_admits_a_premise_that_is_broken_on_either_side() {
    let dir = import(&[""]);
    let moved = |port| change("r", 1, &[route("10.1.0.0/24", &[port])]);
    for (before, after, status) in [("lan", "lan", 0), ("lan", "up1", 3), ("up1", "lan", 3)] {
        let base = change("r", 0, &[route("10.1.0.0/24", &[before]), check_of_sources()]);
        std::fs::write(dir.path().join("own.jsonl"), &base).unwrap();
        let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
        cluster.run("load", &["-"], &base).exits(0);
        for narrowed in [&["-"][..], &["--dst", FAR, "-"]] {
            let files = ["diff", "--network", "network.json", "--base", "own.jsonl"];
            Run::new(dir.path(), &[&files, narrowed].concat(), &moved(after)).exits(status);
            cluster.run("diff", narrowed, &moved(after)).exits(status);
        }
    }
}

#[test]
fn a_narrowed_export_has_the_routes_that_its_premises_rest_on() {
    let dir = import(&[""]);
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    let base = [route("10.1.0.0/24", &["lan"]), route(FAR, &["up1"]), check_of_sources()];
    cluster.run("load", &["-"], &change("r", 0, &base)).exits(0);
    cluster.run("export", &["--dst", FAR, "--out", "cut"], "").exits(0);
    let args = ["check", "--network", "network.json", "--base", "base.jsonl", "-"];
    Run::new(&cluster.dir.path().join("cut"), &args, &change("r", 1, &[route(FAR, &["up2"])]))
        .exits(0);
}
