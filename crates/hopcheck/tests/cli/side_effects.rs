//! Changes by hand that do more on a router than they say, with an import and no agent.

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Cluster, Run, change, route};

const UP: &str = "UP,LOWER_UP";
const NO_CARRIER: &str = "NO-CARRIER,UP";
/// r1 delivers a prefix. Its next hop makes `p` a link.
const BESIDE_P: &str = "10.7.0.0/24 dev lan\n10.1.2.0/24 via 10.2.1.2 dev p";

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

fn both_open() -> String {
    change("r1", 1, &[set_q(true)]) + &change("r2", 1, &[set_q(true)])
}

#[test]
fn a_link_with_routes_is_opened_at_both_ends() {
    for (dst, status) in [("10.1.1.0/24", 0), ("10.7.0.0/24", 1)] {
        let (dir, opening) = (shut_under(dst), change("r1", 1, &[set_q(true)]));
        assert_ne!(offline(&dir, "plan", &opening).code, 0);
        let cluster = loaded(&dir);
        let gated = cluster.run("submit", &["--if-safe", "-"], &opening);
        for run in [offline(&dir, "check", &opening), gated] {
            let said = run.exits(3).stdout;
            assert!(said.contains("r2: route by q") && said.contains("at both ends"), "{said}");
        }
        assert_eq!(offline(&dir, "plan", &both_open()).code, status);
        cluster.run("submit", &["--if-safe", "--atomic", "-"], &both_open()).exits(status);
    }
}

#[test]
fn one_with_none_is_opened_at_one_and_takes_no_route_until_the_other_is_up() {
    let dir = import(&[("BROADCAST", "default via 10.2.1.2 dev p"), (NO_CARRIER, "")]);
    let cluster = loaded(&dir);
    let gate = |line: String| cluster.run("submit", &["--if-safe", "-"], &line);
    gate(change("r1", 1, &[set_q(true)])).exits(0);
    let back = route("10.1.1.0/24", &["q"]);
    gate(change("r2", 1, std::slice::from_ref(&back))).exits(3);
    gate(change("r2", 1, &[set_q(true), back])).exits(0);
    for dst in ["10.1.1.9", "10.2.2.1"] {
        let said = cluster.run("trace", &["--from", "r2", "--dst", dst], "").exits(0).stdout;
        assert!(said.contains("delivered"), "{said}");
    }
}

#[test]
fn an_opening_that_is_not_gated_leaves_its_link_in_doubt_until_the_far_end_is_up() {
    let mut cluster = loaded(&shut_under("10.7.0.0/24"));
    cluster.submit(&change("r1", 1, &[set_q(true)])).exits(3);
    cluster.stop();
    cluster.resume();
    let trace = |dst| cluster.run("trace", &["--from", "r2", "--dst", dst], "");
    trace("10.7.0.1").exits(3);
    trace("10.1.2.9").exits(0);
    cluster.submit(&change("r2", 1, &[set_q(true)])).exits(3);
    assert!(trace("10.7.0.1").exits(0).stdout.contains("loop"));
}

/// The dumps of the two ends were taken on either side of an opening.
#[test]
fn a_proposal_must_pass_either_way_while_a_links_ends_disagree() {
    let far = "10.7.0.0/24 via 10.2.2.1 dev q linkdown";
    let dir = import(&[(UP, BESIDE_P), (NO_CARRIER, far)]);
    let cluster = loaded(&dir);
    for (action, status) in [(json!({"ports": ["p"]}), 3), (json!("deliver"), 0)] {
        let line = json!({"switch": "r1", "seq": 1, "expect": [{"kind": "black_hole"}],
            "ops": [{"op": "set_route", "dst": "10.7.0.0/24", "action": action}]});
        let tried = cluster.run("submit", &["--dry-run", "-"], &line.to_string());
        for run in [offline(&dir, "check", &line.to_string()), tried] {
            let said = run.exits(status).stdout;
            assert_eq!(said.contains("r2 q may only lack a carrier"), status == 3, "{said}");
        }
    }
}

/// r2's end is reported as down, and r1 has yet to say what it makes of that.
#[test]
fn and_moves_no_traffic_onto_a_choice_that_may_still_use_that_link() {
    let spread = "10.1.2.0/24 proto bgp nexthop via 10.2.1.2 dev p nexthop via 10.2.2.2 dev q";
    let dir = import(&[(UP, spread), (UP, "")]);
    let cluster = loaded(&dir);
    let dumped =
        json!({"op": "set_premise", "id": "flush q", "port": "q", "state": "shut", "why": ""});
    let report =
        json!({"switch": "r2", "ops": [set_q(false), dumped], "expect": [{"kind": "black_hole"}]});
    cluster.run("submit", &["--if-safe", "-"], &report.to_string()).exits(0);
    let onto = json!({"op": "delete_route", "dst": "10.1.2.0/25"});
    cluster.submit(&change("r1", 1, &[route("10.1.2.0/25", &["p"])])).exits(0);
    let said =
        cluster.run("submit", &["--dry-run", "-"], &change("r1", 2, &[onto])).exits(3).stdout;
    assert!(said.contains("r1 q may still take its share"), "{said}");
}

#[test]
fn an_edge_ports_opening_is_judged_with_the_subnet_that_comes_back() {
    let dir = import(&[("BROADCAST", "")]);
    let check = |intent: Value| {
        std::fs::write(dir.path().join("intents.jsonl"), intent.to_string()).unwrap();
        let args = [
            "check",
            "--network",
            "network.json",
            "--base",
            "base.jsonl",
            "--intents",
            "intents.jsonl",
            "-",
        ];
        Run::new(dir.path(), &args, &change("r1", 1, &[set_q(true)]))
    };
    let apart = |dst| json!({"id": "apart", "must": "not_reach", "match": {"dst": dst}});
    check(apart("10.7.0.9")).exits(0);
    assert!(
        check(apart("10.2.2.9")).exits(3).stdout.contains("brings back its route for 10.2.2.0/24")
    );
}

#[test]
fn so_are_later_changes_and_a_trace_to_it_is_in_doubt() {
    let dir = import(&[("BROADCAST", "")]);
    let deny = json!({"op": "set_filter", "id": "f", "priority": 9, "match": {"dst": "10.2.2.0/24"}, "action": "deny"});
    let intent = json!({"id": "apart", "must": "not_reach", "match": {"dst": "10.2.2.9"}});
    std::fs::write(dir.path().join("intents.jsonl"), intent.to_string()).unwrap();
    let opening = change("r1", 1, &[deny]) + &change("r1", 2, &[set_q(true)]);
    let args = "check --network network.json --base base.jsonl --intents intents.jsonl -";
    let check = |lines: &str| Run::new(dir.path(), &Vec::from_iter(args.split(' ')), lines);
    check(&opening).exits(0);
    let lifting = change("r1", 3, &[json!({"op": "delete_filter", "id": "f"})]);
    assert!(check(&(opening + &lifting)).exits(3).stdout.contains("brings back its route"));

    let cluster = loaded(&dir);
    let trace = |dst| cluster.run("trace", &["--from", "r1", "--dst", dst], "");
    trace("10.2.2.9").exits(0);
    cluster.run("submit", &["--if-safe", "-"], &change("r1", 1, &[set_q(true)])).exits(0);
    trace("10.2.2.9").exits(3);
    trace("10.1.1.9").exits(0);
    let subnet = change("r1", 2, &[route("10.2.2.0/24", &["q"])]);
    cluster.run("submit", &["--if-safe", "-"], &subnet).exits(0);
    assert!(trace("10.2.2.9").exits(0).stdout.contains("delivered"));
}

#[test]
fn so_is_a_trace_to_the_far_end_of_a_link_that_was_opened() {
    let cluster = loaded(&shut_under("10.1.1.0/24"));
    cluster.run("submit", &["--if-safe", "--atomic", "-"], &both_open()).exits(0);
    cluster.run("trace", &["--from", "r1", "--dst", "10.2.2.2"], "").exits(3);
    cluster.run("trace", &["--from", "r2", "--dst", "10.2.2.1"], "").exits(0);
}

#[test]
fn a_reopening_must_set_the_subnet_that_the_shut_deleted() {
    let dir = import(&[(UP, "default via 10.1.1.9 dev lan")]);
    let ops = [set_q(false), json!({"op": "delete_route", "dst": "10.2.2.0/24"})];
    let shut = change("r1", 1, &ops);
    let check = |ops: &[Value]| offline(&dir, "check", &(shut.clone() + &change("r1", 2, ops)));
    assert!(check(&[set_q(true)]).exits(3).stdout.contains("brings back its route"));
    check(&[set_q(true), route("10.2.2.0/24", &["q"])]).exits(0);
}

#[test]
fn a_shut_ports_ipv6_address_may_be_gone() {
    let cluster = loaded(&import(&[(UP, "")]));
    let ops = [
        json!({"op": "set_interfaces", "interfaces": [{"name": "q", "addresses": ["2001:db8::1/64"]}]}),
        json!({"op": "set_route", "dst": "2001:db8::1/128", "action": "deliver"}),
    ];
    let trace = || cluster.run("trace", &["--from", "r1", "--dst", "2001:db8::1"], "");
    cluster.submit(&change("r1", 1, &ops));
    trace().exits(0);
    cluster.submit(&change("r1", 2, &[set_q(false)]));
    trace().exits(3);
}

/// The deny's own destinations are link-local, far from those that it cuts off.
#[test]
fn a_deny_that_stops_neighbour_discovery_leaves_its_ports_ipv6_in_doubt() {
    let dir = import(&[(UP, "10.1.2.0/24 via 10.2.1.2 dev p"), (UP, "")]);
    let interfaces = json!({"op": "set_interfaces", "interfaces": [
        {"name": "lan", "addresses": ["10.1.1.1/24", "2001:db8:1::1/64", "fe80::1/64"]},
        {"name": "p", "addresses": ["10.2.1.1/24"]}, {"name": "q", "addresses": ["10.2.2.1/24"]}]});
    let deny = json!({"op": "set_filter", "id": "f", "priority": 9, "ports": ["lan"],
        "match": {"vrf": "default", "dst": "fe80::/10"}, "action": "deny"});
    for order in [[interfaces.clone(), deny.clone()], [deny, interfaces]] {
        let (mut cluster, [first, second]) = (loaded(&dir), order);
        cluster.submit(&change("r1", 1, &[first, route("2001:db8:1::/64", &["lan"])])).exits(0);
        assert!(cluster.submit(&change("r1", 2, &[second])).exits(3).stdout.contains("discovery"));
        cluster.stop();
        cluster.resume();
        let trace = |dst| cluster.run("trace", &["--from", "r1", "--dst", dst], "");
        let dry_run = |dst| {
            cluster.run("submit", &["--dry-run", "-"], &change("r1", 3, &[route(dst, &["lan"])]))
        };
        trace("2001:db8:1::9").exits(3);
        dry_run("2001:db8:7::/64").exits(3);
        trace("10.1.1.9").exits(0);
        dry_run("10.7.0.0/24").exits(0);
        cluster.submit(&change("r1", 3, &[json!({"op": "delete_filter", "id": "f"})]));
        trace("2001:db8:1::9").exits(0);
    }
}

#[test]
fn a_shut_of_a_port_with_no_carrier_must_delete_its_routes_too() {
    let own = "10.7.0.0/24 via 10.2.2.2 dev q linkdown";
    let dir = import(&[(NO_CARRIER, own), ("BROADCAST", "")]);
    let said = offline(&dir, "check", &change("r1", 1, &[set_q(false)])).exits(3).stdout;
    assert!(said.contains("takes its route for 10.7.0.0/24 away"), "{said}");
    let delete = json!({"op": "delete_route", "dst": "10.7.0.0/24"});
    offline(&dir, "check", &change("r1", 1, &[set_q(false), delete])).exits(0);

    let daemons = format!("default via 10.2.1.2 dev p\n{own} proto bgp");
    let dir = import(&[(NO_CARRIER, &daemons), ("BROADCAST", "")]);
    let said = offline(&dir, "check", &change("r1", 1, &[set_q(false)])).exits(3).stdout;
    assert!(said.contains("flushed route"), "{said}");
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
        let reported = loaded(&dir);
        let trace = ["--from", "r1", "--port", "p (to r2 p)", "--dst", "10.1.1.9", "--proto", "6"];
        reported.submit(&line).exits(if is_whole { 0 } else { 3 });
        assert_eq!(reported.run("trace", &trace, "").code == 3, !is_whole);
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
        let (line, cluster) = (change("r1", 1, &[deny]), loaded(&dir));
        for run in [offline(&dir, "check", &line), cluster.submit(&line)] {
            let said = run.exits(if is_in_doubt { 3 } else { 0 }).stdout;
            assert_eq!(said.contains("would see the source"), is_in_doubt, "{said}");
        }
        let trace = [
            "--from", "r1", "--port", "lan", "--src", "10.1.1.9", "--dst", "10.1.2.9", "--proto",
            "6",
        ];
        let said = cluster.run("trace", &trace, "");
        assert_eq!((said.stdout + &said.stderr).contains("would see the source"), is_in_doubt);
    }
}

#[test]
fn the_inverse_of_a_shut_sets_the_static_routes_that_linux_has_flushed() {
    let routes = "10.1.2.0/24 via 10.2.2.2 dev q\n10.1.3.0/24 via 10.2.1.2 dev p";
    for more in ["", "\n10.1.4.0/24 via 10.2.2.2 dev q proto bgp"] {
        let cluster = loaded(&import(&[(UP, &format!("{routes}{more}")), (UP, "")]));
        let shut =
            json!({"switch": "r1", "ops": [set_q(false)], "expect": [{"kind": "black_hole"}]});
        cluster.run("submit", &["--if-safe", "-"], &shut.to_string()).exits(0);
        cluster.run("confirm", &["r1", "1"], "").exits(0);
        cluster.run("undo", &["r1", "1"], "");
        let history = cluster.run("history", &["--switch", "r1"], "").exits(0).stdout;
        let wanted = json!([set_q(true), route("10.1.2.0/24", &["q"])]);
        let last: Value = history.lines().next().unwrap().parse().unwrap();
        assert_eq!(last["ops"], wanted, "{history}");
    }
}

#[test]
fn an_opening_and_a_route_that_loop_together_do_not_both_pass() {
    let far = "10.7.0.0/24 via 10.2.2.1 dev q linkdown";
    let dir = import(&[("BROADCAST", BESIDE_P), (NO_CARRIER, far)]);
    let (cluster, looping) = (loaded(&dir), change("r1", 2, &[route("10.7.0.0/24", &["p"])]));
    let after_one = offline(&dir, "check", &(change("r1", 1, &[set_q(true)]) + &looping)).exits(3);
    assert_eq!(after_one.stdout.matches("unknown r1").count(), 2, "{}", after_one.stdout);
    cluster.run("submit", &["--if-safe", "--atomic", "-"], &both_open()).exits(0);
    assert!(cluster.run("submit", &["--if-safe", "-"], &looping).exits(1).stdout.contains("loop"));
}

fn check_with_intent(dir: &TempDir, intent: &Value, lines: &str) -> Run {
    std::fs::write(dir.path().join("intents.jsonl"), intent.to_string()).unwrap();
    let args = "check --network network.json --base base.jsonl --intents intents.jsonl -";
    Run::new(dir.path(), &Vec::from_iter(args.split(' ')), lines)
}

#[test]
fn a_change_that_is_not_gated_is_judged_with_the_subnets_of_an_opened_port() {
    let deny = json!({"op": "set_filter", "id": "f", "priority": 9, "match": {"dst": "10.2.2.0/24"}, "action": "deny"});
    let intent = json!({"id": "apart", "must": "not_reach", "match": {"dst": "10.2.2.9"}});
    let lifting = json!({"switch": "r1", "seq": 4, "ops": [{"op": "delete_filter", "id": "f"}]});
    let mut report = lifting.clone();
    report["time_us"] = 1.into();
    // The port is dumped as shut, or its shut deletes the route.
    for flags in ["BROADCAST", UP] {
        let dir = import(&[(flags, "")]);
        let shut = [set_q(false), json!({"op": "delete_route", "dst": "10.2.2.0/24"})];
        let opening = change("r1", 1, std::slice::from_ref(&deny))
            + &change("r1", 2, &shut)
            + &change("r1", 3, &[set_q(true)]);
        let checked = check_with_intent(&dir, &intent, &format!("{opening}{report}")).stdout;
        assert!(checked.contains("unknown r1 #4"), "{checked}");

        let cluster = loaded(&dir);
        cluster.submit(&opening);
        cluster.run("intents", &["-"], &intent.to_string());
        let said = cluster.submit(&lifting.to_string()).exits(3).stdout;
        assert!(said.contains("brings back its route for 10.2.2.0/24"), "{said}");
        cluster.submit(&change("r1", 5, &[route("10.7.0.0/24", &["lan"])])).exits(0);
    }
}

#[test]
fn and_raises_no_alarm_that_only_their_lack_would() {
    let dir = import(&[(UP, "10.1.2.0/24 via 10.2.1.2 dev p\n10.1.3.0/24 dev lan"), (UP, "")]);
    let cluster = loaded(&dir);
    let set_lan = |up| json!({"op": "set_port", "port": "lan", "up": up});
    let shut = [set_lan(false), json!({"op": "delete_route", "dst": "10.1.2.0/24"})];
    cluster.submit(&(change("r2", 1, &shut) + &change("r2", 2, &[set_lan(true)])));
    let said = cluster.submit(&change("r2", 3, &[route("10.1.2.0/23", &["p"])]));
    assert!(said.exits(3).stdout.contains("fails only without that"));
}

#[test]
fn so_is_a_change_for_a_links_own_addresses() {
    let dir = import(&[("BROADCAST", "10.1.2.0/24 via 10.2.1.2 dev p"), (NO_CARRIER, "")]);
    let deny = json!({"op": "set_filter", "id": "f", "priority": 9, "match": {"dst": "10.2.2.2"}, "action": "deny"});
    let intent = json!({"id": "apart", "must": "not_reach", "from": [{"switch": "r1"}], "match": {"dst": "10.2.2.2"}});
    let lifting = change("r1", 3, &[json!({"op": "delete_filter", "id": "f"})]);
    let one_end = change("r1", 1, &[deny]) + &change("r1", 2, &[set_q(true)]);
    for opening in [one_end.clone(), one_end + &change("r2", 1, &[set_q(true)])] {
        check_with_intent(&dir, &intent, &opening).exits(0);
        let said = check_with_intent(&dir, &intent, &(opening + &lifting)).exits(3).stdout;
        assert!(said.contains("brings back its route"), "{said}");
    }
}

/// r2's end is reported as down behind a layer-2 switch, and r1's agent has yet to believe it.
#[test]
fn a_trace_is_in_doubt_at_a_choice_whose_links_ends_disagree() {
    let spread = "10.1.2.0/24 proto bgp nexthop via 10.2.1.2 dev p nexthop via 10.2.2.2 dev q";
    let cluster = loaded(&import(&[(UP, spread), (UP, "")]));
    let trace = |dst| cluster.run("trace", &["--from", "r1", "--dst", dst], "");
    let report = |switch, state| {
        let dumped =
            json!({"op": "set_premise", "id": "flush q", "port": "q", "state": state, "why": ""});
        cluster.submit(&change(switch, 1, &[set_q(false), dumped]));
    };
    report("r2", "shut");
    trace("10.1.2.9").exits(3);
    trace("10.2.1.2").exits(0);
    report("r1", "no_carrier");
    trace("10.1.2.9").exits(0);
}

/// r1's `q` is opened, and r2 sends that subnet to r1, whose tables lack the route.
fn opened_without_its_subnet(r1_routes: &str) -> (TempDir, String) {
    let dir = import(&[("BROADCAST", r1_routes), ("BROADCAST", "10.1.1.0/24 via 10.2.1.1 dev p")]);
    (dir, change("r1", 1, &[set_q(true)]) + &change("r2", 1, &[route("10.2.2.0/24", &["p"])]))
}

#[test]
fn an_audit_is_incomplete_while_an_opened_port_lacks_its_subnet() {
    let (dir, _) = opened_without_its_subnet(BESIDE_P);
    let (cluster, opening) = (loaded(&dir), change("r1", 1, &[set_q(true)]));
    let subnet = change("r1", 2, &[route("10.2.2.0/24", &["q"])]);
    let mut so_far = String::new();
    for (line, status) in [(opening, 3), (subnet, 0)] {
        cluster.submit(&line);
        so_far += &line;
        cluster.run("audit", &[], "").exits(status);
        offline(&dir, "audit", &so_far).exits(status);
        let args = "audit --from-scratch --network network.json --base base.jsonl -";
        Run::new(dir.path(), &Vec::from_iter(args.split(' ')), &so_far).exits(status);
    }
}

#[test]
fn and_a_warning_takes_the_place_of_a_page_for_that_subnet() {
    for r1_routes in [BESIDE_P, "10.0.0.0/14 via 10.2.1.2 dev p"] {
        let (dir, lines) = opened_without_its_subnet(r1_routes);
        let cluster = loaded(&dir);
        let mut pager = crate::harness::webhook::Pager::of(&cluster, "0s");
        cluster.submit(&lines).exits(3);
        let warning = pager.until("firing", "HopcheckUnmodelled").to_string();
        assert!(warning.contains("route for 10.2.2.0/24"), "{warning}");
        let paged = |it: &String| it.contains("10.2.2.0/24");
        assert!(!pager.fired().iter().any(paged), "{:?}", pager.fired());

        // A fault that the route doesn't mend pages.
        cluster.submit(&change("r1", 2, &[route("10.2.2.0/24", &["p"])]));
        pager.until("firing", "packets go round");
    }
}
