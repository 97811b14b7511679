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
    eventually("the gate passes it", || (verdict_of(pair, ops)["recorded"] == true).then_some(()));
}

/// The gate's answer to one attempt, once r1 is known.
pub fn verdict_of(pair: &Pair, ops: &[Value]) -> Value {
    eventually("r1 is known", || {
        let line = change("r1", pair.seq() + 1, ops);
        let verdict = pair.cluster.run("submit", &["--if-safe", "-"], &line).json().remove(0);
        let is_blind = verdict["reason"] == "blind_spot" || verdict["reason"] == "stale";
        (!is_blind && verdict["seq"].as_u64() >= Some(pair.seq())).then_some(verdict)
    })
}

pub fn is_flagged(pair: &Pair) -> bool {
    pair.verdicts().iter().any(|it| it["meta"]["agent"].is_string())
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
        pair.until_known();
        assert_eq!([pair.traced("10.7.0.1"), pair.traced(H2)], ["unmodelled", "delivered"]);
    }
    pair.stop("r1", "agent");
    pair.start_agent(&["--compare-every-s", "1", "--install-within-s", "1"]);
    eventually("it is given up", || recorded(&pair).is_null().then_some(()));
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

#[needs("root", "nft", "ping")]
#[test]
fn installs_take_no_seq_so_a_controller_can_count_for_itself() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    let first = pair.seq() + 1;
    for (seq, verb) in (first..).zip(["add", "del", "add", "del"]) {
        let dsts = ["10.7.0.1/32", "10.7.0.2/32"];
        let op =
            |dst| if verb == "add" { null(dst) } else { json!({"op": "delete_route", "dst": dst}) };
        gate_together(&pair, &dsts.map(op));
        assert_eq!(pair.seq(), seq);
        dsts.iter().for_each(|it| pair.batch(&format!("route {verb} blackhole {it}")));
    }
    pair.until_all_is_reported();
    // On a busy machine it is read late, and comes after two marks.
    let history = pair.cluster.run("history", &[], "").json();
    let marks = history.iter().filter(|it| super::pair::is_undated(it));
    let marks = marks.filter(|it| it["seq"].as_u64() >= Some(first)).count().min(2) as u64;
    assert_eq!(pair.seq(), first + 4 + marks, "only the last route is reported");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_prefixs_next_step_passes_only_once_the_last_is_installed() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    let back = route("10.1.2.0/24", &["up1"]);
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    assert_eq!(verdict_of(&pair, std::slice::from_ref(&back))["result"], "unknown");
    gate(&pair, null(GATED));
    pair.batch("route replace 10.1.2.0/24 via 10.2.2.2");
    gate(&pair, back);
    pair.batch("route replace 10.1.2.0/24 via 10.2.1.2");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_value_that_needs_no_install_frees_its_key() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    gate(&pair, route("10.1.2.0/24", &["up1"]));
    gate(&pair, route("10.1.2.0/24", &["up2"]));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_group_is_refused_since_the_router_has_no_such_name() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    let group = json!({"op": "set_group", "id": "g", "ports": ["up1"]});
    assert_eq!(verdict_of(&pair, &[group])["result"], "refused");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gated_route_that_is_put_back_while_no_agent_runs_is_unmodelled_until_it_expires() {
    let mut pair = Pair::imported("ip route replace prohibit 10.1.2.0/24");
    pair.start_agent(PATIENT);
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    pair.batch("route replace 10.1.2.0/24 via 10.2.2.2");
    pair.until_traced(H2, "delivered");
    pair.stop("r1", "agent");
    pair.batch("route replace prohibit 10.1.2.0/24");
    pair.start_agent(PATIENT);
    assert_eq!(
        eventually("r1 is known", || Some(pair.traced(H2)).filter(|it| it != "blind")),
        "unmodelled"
    );
    pair.stop("r1", "agent");
    pair.start_agent(&["--install-within-s", "2"]);
    pair.until_traced(H2, "denied");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_fault_pages_while_a_restart_has_its_packets_in_doubt() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    let mut pager = Pager::of(&pair.cluster, "2s");
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    pair.stop("r1", "agent");
    pair.start_agent(PATIENT);
    eventually("it is in doubt", || (pair.traced(H2) == "unmodelled").then_some(()));
    pair.batch(&format!("route add blackhole {H2}"));
    pager.until("firing", H2);
    assert!(pair.shown().contains("pending 1"), "the doubt has stood throughout");
}

/// The plan is to drain link 2, shut it, bring it up, and move the route back.
#[needs("root", "nft", "ping")]
#[test]
fn the_far_end_of_a_link_is_not_reported_on_top_of_the_plan_that_shuts_it() {
    let mut pair = Pair::imported("");
    pair.start_agent(PATIENT);
    pair.start_agent_on("r2", PATIENT);
    let port = |up| json!({"op": "set_port", "port": "up2", "up": up});
    let via = |port| route("10.1.1.0/24", &[port]);
    let expect =
        ["10.2.2.0/24", "::/0"].map(|it| json!({"kind": "black_hole", "match": {"dst": it}}));
    let gate = |op: &Value| {
        let line = json!({"switch": "r2", "ops": [op], "expect": expect}).to_string();
        pair.cluster.run("submit", &["--if-safe", "-"], &line).code == 0
    };
    for op in [via("up1"), port(false)] {
        eventually("the gate passes it", || gate(&op).then_some(()));
    }
    assert!(!gate(&port(true)) && !gate(&via("up2")), "the first steps aren't installed");
    pair.sh("r2", "ip route replace 10.1.1.0/24 via 10.2.1.1; ip link set up2 down");
    eventually("r1 reports its end", || {
        let shown: Value = pair.shown().parse().ok()?;
        shown["ops"].as_array()?.contains(&port(false)).then_some(())
    });
    eventually("a ping is answered", || pair.pings(H2).then_some(()));
    let trace = eventually("both are known", || {
        let flags = ["--from", "r2", "--port", "host", "--dst", "10.1.1.10"];
        Some(pair.cluster.run("trace", &flags, "")).filter(|it| it.code != 3)
    });
    assert!(!trace.stdout.contains("no_live_port"), "the router never had this black hole");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_lost_carrier_is_not_the_install_of_a_shut() {
    for shut_on in ["r2", "r1"] {
        let mut pair = Pair::imported("");
        pair.start_agent(PATIENT);
        let shut = json!({"op": "set_port", "port": "up2", "up": false});
        let line = json!({"switch": "r1", "ops": [shut], "expect": [{"kind": "black_hole"}]});
        let seq = eventually("the gate passes it", || {
            let answer = pair.cluster.run("submit", &["--if-safe", "-"], &line.to_string());
            Some(answer.json().remove(0)).filter(|it| it["recorded"] == true)?["seq"].as_u64()
        });
        let is_pending = || pair.cluster.run("wait", &["r1", &seq.to_string()], "").code == 0;
        assert!(is_pending());
        pair.sh(shut_on, "ip link set up2 down");
        if shut_on == "r1" {
            eventually("the agent confirms it", || (!is_pending()).then_some(()));
            continue;
        }
        eventually("the kernel has noticed", || {
            pair.sh("r1", "ip link show up2").contains("NO-CARRIER").then_some(())
        });
        pair.until_all_is_reported();
        assert!(is_pending());
    }
}
