//! A controller gates changes of a switch that has an agent.

use super::pair::{H2, Pair, SELDOM};
use crate::harness::webhook::Pager;
use crate::harness::{change, eventually, route};
use hopcheck_needs::needs;
use serde_json::{Value, json};

pub fn gate(pair: &Pair, op: Value) {
    gate_together(pair, &[op]);
}

pub fn gate_together(pair: &Pair, ops: &[Value]) {
    eventually("the gate passes it", || {
        let line = change("r1", pair.seq() + 1, ops);
        (pair.cluster.run("submit", &["--if-safe", "-"], &line).code == 0).then_some(())
    });
}

#[needs("root", "nft", "ping")]
#[test]
fn what_the_router_does_to_a_gated_prefix_is_reported_at_once() {
    let mut pair = Pair::imported("");
    pair.start_agent(&[SELDOM, &["--install-within-s", "3600"]].concat());
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    pair.batch("route replace blackhole 10.1.2.0/24");
    pair.until_traced(H2, "discard");
    eventually("the loss is certain", || {
        pair.verdicts().into_iter().find(|it| it["violations"][0]["kind"] == "black_hole")
    });
    pair.batch("route replace 10.1.2.0/24 via 10.2.2.2");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gated_filter_keeps_its_id_and_only_a_missing_one_is_flagged() {
    let mut pair = Pair::imported(
        "nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; }'",
    );
    let ban = |id, dst| json!({"op": "set_filter", "id": id, "priority": 0, "match": {"dst": dst}, "action": "deny"});
    let until_gone = |pair: &Pair, id| {
        eventually("it is deleted", || (!pair.shown().contains(id)).then_some(()))
    };
    let is_flagged = |pair: &Pair| pair.verdicts().iter().any(|it| it["meta"]["agent"].is_string());

    pair.start_agent(&["--compare-every-s", "1", "--install-within-s", "3600"]);
    let by_source = json!({"op": "set_filter", "id": "by source", "priority": 7, "match": {"src": "10.7.0.0/16"}, "action": "deny"});
    gate(&pair, by_source);
    gate(&pair, ban("installed", H2));
    pair.sh("r1", &format!("nft 'add rule inet t c ip saddr 10.7.0.0/16 drop; add rule inet t c ip daddr {H2} drop'"));
    let denials = || {
        let ops = pair.shown().parse::<Value>().unwrap()["ops"].as_array().unwrap().clone();
        Vec::from_iter(ops.into_iter().filter(|it| it["action"] == "deny"))
    };
    pair.until_all_is_reported();
    eventually("the agent's copies stand in their place", || {
        let all = denials();
        let is_own = |it: &Value| it["priority"] == 7 && it["id"] == "by source";
        (all.len() == 2 && all.iter().any(is_own) && all.iter().any(|it| it["id"] == "installed"))
            .then_some(())
    });
    pair.until_traced(H2, "denied");
    pair.until_known();
    // The gate judges what the router will do, and the agent doesn't put the rule back meanwhile.
    gate(&pair, json!({"op": "delete_filter", "id": "installed"}));
    pair.until_all_is_reported();
    assert_eq!(denials().len(), 1);
    pair.sh("r1", "nft flush chain inet t c");
    until_gone(&pair, "by source");
    assert!(!is_flagged(&pair));

    pair.stop("r1", "agent");
    pair.start_agent(&["--compare-every-s", "1", "--install-within-s", "1"]);
    gate(&pair, ban("missing", "10.1.2.11"));
    until_gone(&pair, "missing");
    eventually("it is flagged", || is_flagged(&pair).then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gated_out_filter_keeps_its_id_beside_rp_filter() {
    let mut pair = Pair::imported(
        "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter
        nft 'add table inet t; add chain inet t c { type filter hook forward priority 0; }'",
    );
    pair.start_agent(PATIENT);
    let guard = json!({"op": "set_filter", "id": "guard", "stage": "out", "priority": 0,
        "ports": ["up1"], "match": {"dst": H2}, "action": "deny"});
    gate(&pair, guard);
    pair.sh("r1", &format!("nft add rule inet t c oifname up1 ip daddr {H2} drop"));
    pair.until_all_is_reported();
    pair.until_traced(H2, "denied");
    gate(&pair, json!({"op": "delete_filter", "id": "guard"}));
    let firm = eventually("r1 is known", || Some(pair.traced(H2)).filter(|it| it != "blind"));
    assert_eq!(firm, "delivered", "the gate has judged the lifting");
}

const GATED: &str = "10.7.0.0/24";
pub const PATIENT: &[&str] = &["--compare-every-s", "3600", "--install-within-s", "3600"];

fn null(dst: &str) -> Value {
    json!({"op": "set_route", "dst": dst, "action": "discard"})
}

/// What the cluster has for the gated prefix.
fn recorded(pair: &Pair) -> Value {
    let shown = pair.cluster.run("show", &["r1", "--dst", GATED], "").exits(0).json();
    let ops = shown.iter().flat_map(|it| it["ops"].as_array().cloned().unwrap_or(vec![it.clone()]));
    ops.into_iter().find(|it| it["dst"] == GATED).map_or(Value::Null, |it| it["action"].clone())
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gated_change_that_is_yet_to_be_installed_outlasts_the_agents_restarts() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    gate(&pair, null(GATED));
    for _ in 0..2 {
        pair.stop("r1", "agent");
        pair.start_agent(PATIENT);
        pair.until_all_is_reported();
        assert_eq!(recorded(&pair), "discard");
    }
    pair.stop("r1", "agent");
    pair.start_agent(&["--compare-every-s", "1", "--install-within-s", "1"]);
    eventually("it is given up", || recorded(&pair).is_null().then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn installing_a_gated_step_leaves_the_next_one_for_its_prefix() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    // The first round's report collides with the controller's. By the second the agent reads first.
    for _ in 0..2 {
        gate(&pair, null("10.8.0.0/24"));
        gate(&pair, null(GATED));
        gate(&pair, json!({"op": "set_route", "dst": GATED, "action": "deny"}));
        pair.batch(&format!("route add blackhole {GATED}"));
        pair.until_all_is_reported();
        assert_eq!(recorded(&pair), "deny");
        pair.batch(&format!("route replace prohibit {GATED}\nroute del {GATED}"));
        pair.until_all_is_reported();
        assert_eq!(recorded(&pair), Value::Null);
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn installing_a_gated_change_of_several_rules_leaves_no_blind_spot() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    let resyncs = || {
        let all = pair.cluster.run("history", &["--switch", "r1"], "").json();
        all.iter().filter(|it| it["ops"][0]["op"] == "clear").count()
    };
    let mut after_first = None;
    for round in 0..3 {
        let dsts = [1, 2].map(|it| format!("10.7.{round}.{it}/32"));
        eventually("the gate passes it", || {
            let line = change("r1", pair.seq() + 1, &dsts.each_ref().map(|it| null(it)));
            (pair.cluster.run("submit", &["--if-safe", "-"], &line).code == 0).then_some(())
        });
        dsts.iter().for_each(|it| pair.batch(&format!("route add blackhole {it}")));
        pair.until_all_is_reported();
        pair.until_known();
        assert_eq!(*after_first.get_or_insert_with(resyncs), resyncs(), "only the first collides");
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn an_operators_local_prefix_is_not_awaited() {
    let mut pair = Pair::imported("");
    pair.start_agent(&["--compare-every-s", "1", "--install-within-s", "1"]);
    gate(&pair, json!({"op": "set_local", "id": "ours", "dst": "10.9.0.0/24"}));
    gate(&pair, null(GATED));
    eventually("the route is given up", || recorded(&pair).is_null().then_some(()));
    assert!(pair.shown().contains("ours"));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_goes_on_by_a_controllers_group() {
    let mut pair = Pair::imported(
        "ip nexthop add id 1 via 10.2.1.2 dev up1; ip nexthop add id 2 via 10.2.2.2 dev up2; ip nexthop add id 9 group 1",
    );
    let (dst, group) =
        ("10.1.2.0/25", |port| json!({"op": "set_group", "id": "g", "ports": [port]}));
    let is_by = |pair: &Pair, port: &str| {
        pair.until_all_is_reported();
        pair.until_known();
        let ops = pair.shown().parse::<Value>().unwrap()["ops"].as_array().unwrap().clone();
        ops.contains(&group(port.to_owned()))
            && ops.iter().any(|it| it["dst"] == dst && it["action"]["group"] == "g")
    };
    pair.start_agent(PATIENT);
    gate(&pair, group("up1".into()));
    gate(&pair, json!({"op": "set_route", "dst": dst, "action": {"group": "g"}}));
    pair.batch(&format!("route add {dst} nhid 9"));
    assert!(is_by(&pair, "up1"));
    gate(&pair, group("up2".into()));
    assert!(is_by(&pair, "up2"));
    pair.batch("nexthop replace id 9 group 2");
    assert!(is_by(&pair, "up2"));
    pair.stop("r1", "agent");
    pair.start_agent(&["--install-within-s", "0"]);
    assert!(is_by(&pair, "up2"));
    pair.batch("nexthop replace id 9 group 1");
    pair.until_all_is_reported();
    assert!(pair.shown().contains(&format!(r#""dst":"{dst}","action":{{"ports":["up1"]}}"#)));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_group_loses_the_next_hop_that_the_router_deletes_with_its_link() {
    let mut pair = Pair::imported(
        "ip nexthop add id 1 via 10.2.1.2 dev up1; ip nexthop add id 2 via 10.2.2.2 dev up2; ip nexthop add id 9 group 1/2",
    );
    let group = |ports: &[&str]| json!({"op": "set_group", "id": "g", "ports": ports});
    pair.start_agent(PATIENT);
    gate(&pair, group(&["up1", "up2"]));
    gate(&pair, json!({"op": "set_route", "dst": "10.1.2.0/25", "action": {"group": "g"}}));
    pair.batch("route add 10.1.2.0/25 nhid 9");
    pair.until_all_is_reported();
    pair.batch("link set up1 down");
    pair.until_all_is_reported();
    let shown: Value = pair.shown().parse().unwrap();
    let ops = shown["ops"].as_array().unwrap();
    assert!(ops.contains(&group(&["up2"])), "{shown}");
    assert!(ops.iter().any(|it| it["action"]["group"] == "g"), "{shown}");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gated_filter_keeps_its_id_through_a_restart() {
    let mut pair = Pair::imported(
        "nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; }'",
    );
    pair.start_agent(PATIENT);
    gate(
        &pair,
        json!({"op": "set_filter", "id": "installed", "priority": 0, "match": {"dst": H2}, "action": "deny"}),
    );
    pair.sh("r1", &format!("nft add rule inet t c ip daddr {H2} drop"));
    pair.stop("r1", "agent");
    pair.start_agent(&["--install-within-s", "0"]);
    assert!(pair.shown().contains("installed"), "the controller's id is gone");
    // Nor does a restart put the rule back while its deletion is yet to be installed.
    gate(&pair, json!({"op": "delete_filter", "id": "installed"}));
    pair.stop("r1", "agent");
    pair.start_agent(PATIENT);
    pair.until_all_is_reported();
    assert!(!pair.shown().contains("deny"));
}

#[needs("root", "nft", "ping")]
#[test]
fn an_earlier_agents_id_for_a_filter_is_not_kept() {
    let rule = format!("nft add rule inet t c ip daddr {H2} drop");
    let mut pair = Pair::imported(&format!(
        "nft 'add table inet t; add chain inet t c {{ type filter hook prerouting priority 0; }}'; {rule}"
    ));
    assert!(pair.shown().contains("nft t c 2"));
    pair.sh("r1", &format!("nft flush chain inet t c; {rule}"));
    pair.start_agent(PATIENT);
    assert!(pair.shown().contains("nft t c 3"));
}

#[needs("root", "nft", "ping")]
#[test]
fn what_the_router_did_to_a_gated_prefix_while_no_agent_ran_is_in_the_resync() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    pair.stop("r1", "agent");
    pair.start_agent(PATIENT);
    assert!(pair.shown().contains(r#""dst":"10.1.2.0/24","action":{"ports":["up2"]}"#));
    pair.stop("r1", "agent");
    pair.batch("route replace blackhole 10.1.2.0/24");
    pair.start_agent(PATIENT);
    pair.until_traced(H2, "discard");
}

#[needs("root", "nft", "ping")]
#[test]
fn the_gate_is_unsure_of_a_route_between_steps_that_end_where_the_router_stood() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    gate(&pair, route("10.1.2.0/24", &["up1"]));
    pair.until_all_is_reported();
    pair.batch("route replace 10.1.2.0/24 via 10.2.2.2");
    eventually("it is in doubt", || (pair.traced(H2) == "unmodelled").then_some(()));
    assert!(pair.shown().contains(r#""dst":"10.1.2.0/24","action":{"ports":["up2"]}"#));
    pair.batch("route replace 10.1.2.0/24 via 10.2.1.2");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn an_unsafe_step_pages_and_the_gate_stays_unsure_of_the_next() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    let mut pager = Pager::of(&pair.cluster, "2s");
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    gate(&pair, route("10.1.2.0/24", &["up1"]));
    pair.until_all_is_reported();
    // Since the steps passed, r2 has begun to send back what comes by that link.
    let back = json!({"op": "set_filter", "id": "back", "priority": 0, "ports": ["up2"],
        "match": {"dst": H2}, "action": {"ports": ["up2"]}});
    pair.cluster.run("submit", &["-"], &change("r2", 1, &[back])).exits(0);
    pair.until_known();
    pair.batch("route replace 10.1.2.0/24 via 10.2.2.2");
    pager.until("firing", "packets go round r1, r2");
    pair.until_all_is_reported();

    // This mends that loop, and makes another with the second step.
    let moved = json!({"op": "set_filter", "id": "back", "priority": 0, "ports": ["up1"],
        "match": {"dst": H2}, "action": {"ports": ["up1"]}});
    let verdict = eventually("the gate decides", || {
        let line = change("r2", 2, std::slice::from_ref(&moved));
        let verdict = pair.cluster.run("submit", &["--if-safe", "-"], &line).json().remove(0);
        (verdict["reason"] != "blind_spot").then_some(verdict)
    });
    assert_eq!((&verdict["recorded"], &verdict["reason"]), (&json!(false), &json!("unmodelled")));
    pair.batch("route replace 10.1.2.0/24 via 10.2.1.2");
    pager.until("resolved", "packets go round r1, r2");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_fault_pages_while_gated_steps_have_its_packets_in_doubt_and_after_a_restart() {
    for restarts in [false, true] {
        let mut pair = Pair::imported("");
        pair.start_agent(PATIENT);
        let mut pager = Pager::of(&pair.cluster, "2s");
        gate(&pair, route("10.1.2.0/24", &["up2"]));
        gate(&pair, route("10.1.2.0/24", &["up1"]));
        pair.until_all_is_reported();
        pair.batch("route replace 10.1.2.0/24 via 10.2.2.2");
        let until_in_doubt = |pair: &Pair| {
            eventually("it is in doubt", || (pair.traced(H2) == "unmodelled").then_some(()))
        };
        until_in_doubt(&pair);
        if restarts {
            pair.stop("r1", "agent");
            pair.start_agent(PATIENT);
            until_in_doubt(&pair);
        }
        pair.batch(&format!("route add blackhole {H2}"));
        pager.until("firing", H2);
        let back = json!({"op": "set_filter", "id": "back", "priority": 0, "ports": ["up2"],
            "match": {"dst": "10.1.2.20"}, "action": {"ports": ["up2"]}});
        pair.cluster.run("submit", &["-"], &change("r2", 1, &[back]));
        pager.until("firing", "packets go round r1, r2");
        assert!(pair.shown().contains("gated steps"), "the doubt has stood throughout");
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn the_gate_is_unsure_of_a_filter_between_such_steps_and_through_a_restart() {
    let mut pair = Pair::imported(
        "nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; }'",
    );
    pair.start_agent(PATIENT);
    gate(
        &pair,
        json!({"op": "set_filter", "id": "route guard", "priority": 0, "match": {"dst": H2}, "action": "deny"}),
    );
    gate(&pair, json!({"op": "delete_filter", "id": "route guard"}));
    pair.stop("r1", "agent");
    pair.start_agent(PATIENT);
    pair.until_traced(H2, "delivered");
    pair.sh("r1", &format!("nft add rule inet t c ip daddr {H2} drop"));
    eventually("it is in doubt", || pair.shown().contains("gated steps").then_some(()));
    assert!(pair.shown().contains("route guard"));
    pair.until_traced("10.1.2.1", "delivered");
    pair.sh("r1", "nft flush chain inet t c");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn an_agent_that_starts_afresh_after_an_edit_marks_the_time_between() {
    let mut pair = Pair::imported("");
    pair.start_agent(&["--compare-every-s", "1"]);
    // So it isn't stale, however long the start takes.
    pair.cluster.run("switch vouch", &["--for", "1h", "--reason", "a test", "r1"], "").exits(0);
    let count = |is_wanted: &dyn Fn(&Value) -> bool| {
        let all = pair.cluster.run("history", &["--switch", "r1"], "").json();
        all.iter().filter(|it| is_wanted(&it["ops"][0])).count()
    };
    for round in 1..=4 {
        let marks = || count(&|op| op["op"] == "set_unmodelled" && op["id"] == "unchecked");
        let before = marks();
        let edit = json!({"edits": [{"op": "add_vrf", "vrf": format!("vrf{round}")}]});
        pair.cluster.run("edit", &["-"], &edit.to_string()).exits(0);
        eventually("it has resynced", || (count(&|op| op["op"] == "clear") > round).then_some(()));
        assert_eq!(marks(), before + 1);
    }
}

/// The plan is r2's: drain link 2, shut it, bring it up, and move the route back.
#[needs("root", "nft", "ping")]
#[test]
#[should_panic = "the router never had this black hole"]
fn known_issue_the_far_end_of_a_link_is_not_reported_on_top_of_the_plan_that_shuts_it() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    let port = |up| json!({"op": "set_port", "port": "up2", "up": up});
    let via = |port| route("10.1.1.0/24", &[port]);
    let expect =
        ["10.2.2.0/24", "::/0"].map(|it| json!({"kind": "black_hole", "match": {"dst": it}}));
    for (seq, op) in (1..).zip([via("up1"), port(false), port(true), via("up2")]) {
        let line = json!({"switch": "r2", "seq": seq, "ops": [op], "expect": expect}).to_string();
        eventually("the gate passes it", || {
            (pair.cluster.run("submit", &["--if-safe", "-"], &line).code == 0).then_some(())
        });
    }
    pair.sh("r2", "ip route replace 10.1.1.0/24 via 10.2.1.1; ip link set up2 down");
    eventually("r1 reports its end", || {
        let shown: Value = pair.shown().parse().ok()?;
        shown["ops"].as_array()?.contains(&port(false)).then_some(())
    });
    eventually("a ping is answered", || pair.pings(H2).then_some(()));
    let trace = eventually("r1 is known", || {
        let flags = ["--from", "r2", "--port", "host", "--dst", "10.1.1.10"];
        Some(pair.cluster.run("trace", &flags, "")).filter(|it| it.code != 3)
    });
    assert!(!trace.stdout.contains("no_live_port"), "the router never had this black hole");
}
