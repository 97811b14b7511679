//! Changes by hand that do more on a router than they say, with an import and no agent.

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Cluster, Run, change, route};

const UP: &str = "UP,LOWER_UP";
const NO_CARRIER: &str = "NO-CARRIER,UP";

/// Router N has 10.1.N.0/24 on `lan`, and the address N on `p` (10.2.1.0/24) and on `q` (10.2.2.0/24).
/// Each comes with the flags of its `q`, and its further routes.
fn import(routers: &[(&str, &str)]) -> TempDir {
    import_with_rules(routers, "*filter\n:FORWARD ACCEPT [0:0]\nCOMMIT")
}

fn import_with_rules(routers: &[(&str, &str)], rules: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    for (&(flags, more), n) in routers.iter().zip(1..) {
        let own = dir.path().join(format!("dumps/r{n}"));
        std::fs::create_dir_all(&own).unwrap();
        let interfaces = format!(
            "1: lan: <{UP}>\n inet 10.1.{n}.1/24\n2: p: <{UP}>\n inet 10.2.1.{n}/24\n3: q: <{flags}>\n inet 10.2.2.{n}/24"
        );
        let subnet = if flags.contains("UP") { "10.2.2.0/24 dev q\n" } else { "" };
        let routes = format!("10.1.{n}.0/24 dev lan\n10.2.1.0/24 dev p\n{subnet}{more}");
        std::fs::write(own.join("interfaces.txt"), interfaces).unwrap();
        std::fs::write(own.join("routes.txt"), routes).unwrap();
        std::fs::write(own.join("iptables-legacy.txt"), rules).unwrap();
    }
    Run::new(dir.path(), &["import", "linux", "--out", ".", "dumps"], "").exits(0);
    dir
}

fn offline(dir: &TempDir, command: &str, changes: &str) -> Run {
    let args = [command, "--network", "network.json", "--base", "base.jsonl", "-"];
    Run::new(dir.path(), &args, changes)
}

fn loaded(dir: &TempDir) -> Cluster {
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &[dir.path().join("base.jsonl").to_str().unwrap()], "").exits(0);
    cluster
}

fn set_q(up: bool) -> Value {
    json!({"op": "set_port", "port": "q", "up": up})
}

/// r1 has shut `q`, and has a default route by `p`. r2 has a route by `q` for this prefix.
fn shut_under(dst: &str) -> TempDir {
    let far = format!("{dst} via 10.2.2.1 dev q linkdown");
    import(&[("BROADCAST", "default via 10.2.1.2 dev p"), (NO_CARRIER, &far)])
}

#[test]
fn an_opening_must_pass_with_its_far_end_up() {
    for (dst, status) in [("10.1.1.0/24", 0), ("10.7.0.0/24", 3)] {
        let (dir, opening) = (shut_under(dst), change("r1", 1, &[set_q(true)]));
        assert_eq!(offline(&dir, "plan", &opening).code == 0, status == 0);
        let gated = loaded(&dir).run("submit", &["--if-safe", "-"], &opening);
        for run in [offline(&dir, "check", &opening), gated] {
            let said = run.exits(status).stdout;
            assert_eq!(said.contains("r2 q may only lack a carrier"), status == 3, "{said}");
        }
    }
}

#[test]
#[should_panic(expected = "the far end is still down")]
fn known_issue_a_far_end_with_no_agent_is_recorded_as_up_after_the_opening() {
    let cluster = loaded(&shut_under("10.1.1.0/24"));
    cluster.run("submit", &["--if-safe", "-"], &change("r1", 1, &[set_q(true)])).exits(0);
    let shown = cluster.run("show", &["r2"], "").exits(0).stdout;
    assert!(!shown.contains(r#""set_port","port":"q""#), "the far end is still down");
}

#[test]
fn a_reopening_must_say_what_becomes_of_the_static_routes() {
    let dir =
        import(&[(UP, "10.1.2.0/24 via 10.2.2.2 dev q"), (UP, "10.1.1.0/24 via 10.2.1.1 dev p")]);
    let cluster = loaded(&dir);
    let shut = json!({"switch": "r1", "ops": [set_q(false)], "expect": [{"kind": "black_hole"}]});
    cluster.run("submit", &["--if-safe", "-"], &shut.to_string()).exits(0);
    let dry_run = |ops: &[Value]| cluster.run("submit", &["--dry-run", "-"], &change("r1", 2, ops));
    let said = dry_run(&[set_q(true)]).exits(3).stdout;
    assert!(said.contains("took its route for 10.1.2.0/24 away"), "{said}");
    dry_run(&[set_q(true), route("10.1.2.0/24", &["q"])]).exits(0);
    cluster.run("undo", &["r1", "1"], "").exits(0);
}

#[test]
fn a_filter_on_a_lan_must_name_the_ports_for_its_neighbours() {
    let dir = import(&[(UP, "10.1.2.0/24 via 10.2.1.2 dev p"), (UP, ""), (UP, "")]);
    let cluster = loaded(&dir);
    for (ports, is_whole) in [(&["p"][..], false), (&["p", "p (to r2 p)"], true), (&["q"], true)] {
        let deny = json!({"op": "set_filter", "id": "f", "priority": 9, "ports": ports,
            "match": {"proto": 6}, "action": "deny"});
        let line = change("r1", 1, &[deny]);
        let gated = cluster.run("submit", &["--dry-run", "-"], &line);
        for (run, status) in [(offline(&dir, "check", &line), 3), (gated, 2)] {
            let said = run.exits(if is_whole { 0 } else { status }).stdout;
            assert_eq!(said.contains("is on a LAN"), !is_whole, "{said}");
        }
    }
}

#[test]
fn an_out_deny_by_source_is_in_doubt_behind_source_nat() {
    let nat =
        "*nat\n:POSTROUTING ACCEPT [0:0]\n-A POSTROUTING -s 10.1.1.0/24 -o p -j MASQUERADE\nCOMMIT";
    let dir = import_with_rules(&[(UP, "10.1.2.0/24 via 10.2.1.2 dev p"), (UP, "")], nat);
    let by_source = json!({"src": "10.1.1.0/24", "proto": 6});
    for (stage, port, matching, is_in_doubt) in [
        ("out", "p", &by_source, true),
        ("in", "lan", &by_source, false),
        ("out", "p", &json!({"proto": 6}), false),
    ] {
        let deny = json!({"op": "set_filter", "id": "f", "stage": stage, "priority": 9,
            "ports": [port], "match": matching, "action": "deny"});
        let run = offline(&dir, "check", &change("r1", 1, &[deny]));
        let said = run.exits(if is_in_doubt { 3 } else { 0 }).stdout;
        assert_eq!(said.contains("would see the source"), is_in_doubt, "{said}");
    }
}

#[test]
#[should_panic(expected = "the loop is called safe")]
fn known_issue_an_opening_that_is_not_gated_is_judged_with_its_far_end_up() {
    let run = loaded(&shut_under("10.7.0.0/24")).submit(&change("r1", 1, &[set_q(true)]));
    assert_ne!(run.json()[0]["result"], "safe", "the loop is called safe");
}

#[test]
#[should_panic(expected = "the flushed route is back")]
fn known_issue_the_undo_of_an_installed_shut_brings_no_static_route_back() {
    let cluster = loaded(&import(&[(UP, "10.1.2.0/24 via 10.2.2.2 dev q"), (UP, "")]));
    let shut = json!({"switch": "r1", "ops": [set_q(false)], "expect": [{"kind": "black_hole"}]});
    cluster.run("submit", &["--if-safe", "-"], &shut.to_string()).exits(0);
    cluster.run("confirm", &["r1", "1"], "").exits(0);
    let is_undone = cluster.run("undo", &["r1", "1"], "").code == 0;
    let has_route = cluster.run("show", &["r1"], "").exits(0).stdout.contains("10.1.2.0/24");
    assert!(!(is_undone && has_route), "the flushed route is back");
}

#[test]
#[should_panic(expected = "both pass, and loop together")]
fn known_issue_a_change_after_an_opening_is_judged_with_the_far_end_up() {
    let far = "10.7.0.0/24 via 10.2.2.1 dev q linkdown";
    let dir = import(&[("BROADCAST", "10.7.0.0/24 dev lan"), (NO_CARRIER, far)]);
    let opening = change("r1", 1, &[set_q(true)]);
    offline(&dir, "check", &opening).exits(0);
    let both = opening + &change("r1", 2, &[route("10.7.0.0/24", &["p"])]);
    assert_ne!(offline(&dir, "check", &both).code, 0, "both pass, and loop together");
}
