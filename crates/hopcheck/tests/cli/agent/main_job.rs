//! The main job, on a live fabric.

use super::imported::{answers_ping, start_agents, until_both};
use super::lab::{Lab, ROUTERS};
use super::nodes::Nodes;
use super::{
    FLOWS, alarm, arrivals, converged, expired, history, next_seq, until_blind, until_shown,
};
use crate::harness::webhook::Pager;
use crate::harness::{change, eventually, route};
use hopcheck_needs::needs;
use serde_json::{Value, json};

pub fn until_clean(lab: &Lab) {
    eventually("the audit is clean", || {
        (lab.cluster.run("audit", &[], "").code == 0).then_some(())
    });
}

/// The gate's answer to a route on spine1 that sends some of h2's addresses back to leaf1.
fn gated_loop(lab: &Lab, dst: &str) -> Value {
    let line = change("spine1", next_seq(lab, "spine1"), &[route(dst, &["down1"])]);
    lab.cluster.run("submit", &["--if-safe", "-"], &line).json().remove(0)
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn a_healthy_fabric_is_quiet_a_loop_is_stopped_or_pages_and_a_silent_switch_stays_blind() {
    let mut lab = converged();
    // Alerts wait while BGP converges, and then look at all that has happened.
    Pager::of(&lab.cluster, "1h");
    until_clean(&lab);
    lab.sh("leaf2", "ip link set up2 down");
    until_shown(&lab, "spine2", "10.1.2.0/24", false);
    eventually("leaf1 avoids spine2", || {
        let flags = ["--from", "leaf1", "--dst", "10.1.2.65"];
        (!lab.cluster.run("trace", &flags, "").stdout.contains("spine2")).then_some(())
    });
    until_clean(&lab);
    let h2 = json!({"dst": "10.1.2.65"});
    eventually("all flows arrive", || (arrivals(&lab, &h2) == FLOWS).then_some(()));
    let mut pager = Pager::of(&lab.cluster, "0s");

    // A busy machine may make an agent stale for a moment, and the gate then says `unknown`.
    let verdict = eventually("the gate decides", || {
        let verdict = gated_loop(&lab, "10.1.2.65");
        assert_ne!(verdict["recorded"], true);
        assert_ne!(verdict["result"], "safe");
        (verdict["result"] == "unsafe").then_some(verdict)
    });
    assert_eq!(
        (&verdict["recorded"], &verdict["violations"][0]["kind"]),
        (&json!(false), &json!("loop"))
    );
    assert_eq!((arrivals(&lab, &h2), expired(&lab, "leaf1") + expired(&lab, "spine1")), (FLOWS, 0));

    lab.configure_frr("spine1", "ip route 10.1.2.65/32 10.2.11.1");
    let alert = pager.until("firing", "packets go round leaf1, spine1");
    assert_eq!(alert["annotations"]["blame"], "spine1 set route 10.1.2.65/32: ports [down1]");
    assert_eq!(arrivals(&lab, &h2), 0);
    assert!(expired(&lab, "leaf1") + expired(&lab, "spine1") > 0);
    lab.configure_frr("spine1", "no ip route 10.1.2.65/32 10.2.11.1");
    pager.until("resolved", "packets go round");
    let faults = pager.fired().into_iter().filter(|it| !it.contains("aren't known"));
    assert_eq!(Vec::from_iter(faults), ["packets go round leaf1, spine1"]);

    // A loopback is local, but this one was reachable.
    lab.sh("leaf2", "ip addr del 10.0.1.2/32 dev lo");
    pager.until("firing", "10.0.1.2/32");

    // Unseen, leaf2 sends one of its addresses back up. A route to leaf2 would close a loop.
    lab.sh("leaf2", "ip route add 10.9.0.0/24 dev host");
    until_shown(&lab, "leaf2", "10.9.0.0/24", true);
    for (end, dst) in
        [(Nodes::kill as fn(&mut Nodes, &str, &str), "10.9.0.66"), (Nodes::stop, "10.9.0.67")]
    {
        end(&mut lab, "leaf2", "agent");
        lab.sh("leaf2", &format!("ip route add {dst} via 10.2.21.0"));
        pager.until_it_stands("firing", "the tables of leaf2 aren't known");
        lab.cluster.stop();
        lab.cluster.resume();
        until_blind(&lab, "spine1", false);
        let line = change("spine1", next_seq(&lab, "spine1"), &[route(dst, &["down2"])]);
        let verdict =
            lab.cluster.run("submit", &["--if-safe", "-"], &line).exits(3).json().remove(0);
        assert_eq!(
            (&verdict["recorded"], &verdict["reason"]),
            (&json!(false), &json!("blind_spot"))
        );
        until_blind(&lab, "leaf2", true);
        pager.until_it_stands("firing", "the tables of leaf2 aren't known");

        lab.start_agent("leaf2");
        pager.until_it_stands("resolved", "the tables of leaf2 aren't known");
        pager.until("firing", dst);
    }
}

/// Until the file `stop` is there, leaf2 announces and withdraws eight subnets of h2 in turn, and
/// leaf1 null-routes one address after another. In the end the even subnets are announced.
fn start_churn(lab: &mut Lab) {
    let stop = lab.path("leaf1", "stop");
    let vtysh = format!(
        "vtysh --vty_socket {} -c configure -c 'router bgp 65002' -c 'address-family ipv4 unicast'",
        lab.path("leaf2", "")
    );
    let each = |subnets, no| {
        format!("for it in {subnets}; do {vtysh} -c \"{no} network 10.9.$it.0/24\"; done")
    };
    let round = [each("0 1 2 3 4 5 6 7", ""), each("0 1 2 3 4 5 6 7", "no")].join("; ");
    let bgp = format!("until [ -e {stop} ]; do {round}; done; {}", each("0 2 4 6", ""));
    let null_routes = format!(
        "it=0; until [ -e {stop} ] || [ $it = 30000 ]; do it=$((it + 1)); echo route add blackhole 10.9.$((128 + it / 256)).$((it % 256)); sleep 0.01; done | ip -batch -"
    );
    for (router, script) in [("leaf2", bgp), ("leaf1", null_routes)] {
        let mut churn = lab.command(router, "sh");
        churn.args(["-c", &script]);
        lab.spawn(router, "churn", churn);
    }
}

/// Waits until the agents have reported a good deal more, which takes several comparisons.
fn until_churned(lab: &Lab) {
    for (router, count) in [("leaf1", 300), ("spine1", 4), ("spine2", 4)] {
        let before = next_seq(lab, router);
        eventually("the routes churn", || (next_seq(lab, router) > before + count).then_some(()));
    }
}

#[needs("root", "/usr/lib/frr/zebra", "nft", "iptables-legacy", "ping")]
#[test]
fn under_route_churn_and_a_failover_traces_agree_with_pings_and_a_loop_is_caught() {
    let mut lab = Lab::imported(true);
    lab.sh("h2", "ip route add local 10.9.0.0/16 dev lo");
    lab.sh("leaf2", "for it in 0 1 2 3 4 5 6 7; do ip route add 10.9.$it.0/24 via 10.1.2.10; done; ip route add 10.9.128.0/17 via 10.1.2.10");
    lab.configure_frr(
        "leaf2",
        "router bgp 65002' -c 'address-family ipv4 unicast' -c 'network 10.9.128.0/17",
    );
    // These make leaf1's readings long.
    lab.sh("leaf1", "for it in $(seq 5000); do echo route add 100.64.$((it / 256)).$((it % 256)) via 10.1.1.10; done | ip -batch -");
    start_agents(&mut lab, &ROUTERS);
    until_both(&lab, "10.9.128.1", true);
    start_churn(&mut lab);
    until_churned(&lab);

    let leader = lab.cluster.leader();
    lab.cluster.kill(&leader);
    lab.sh("spine1", "ip route add 10.1.2.65 via 10.2.11.1");
    lab.sh("spine2", "ip route add 10.1.2.65 via 10.2.12.1");
    alarm(&lab, "loop", "10.1.2.65");
    assert!(!answers_ping(&lab, "10.1.2.65"));
    assert!(ROUTERS.iter().any(|it| expired(&lab, it) > 0));
    lab.cluster.restart(&leader);
    until_churned(&lab);
    std::fs::write(lab.path("leaf1", "stop"), "").unwrap();
    for router in ["leaf1", "leaf2"] {
        eventually("the churn ends", || lab.exit_code(router, "churn"));
    }

    (0..8).for_each(|it| until_both(&lab, &format!("10.9.{it}.1"), it % 2 == 0));
    let null_routes = lab.sh("leaf1", "ip route show type blackhole");
    let null_routes = Vec::from_iter(null_routes.lines().map(|it| it.split(' ').nth(1).unwrap()));
    let last = null_routes[null_routes.len() - 1];
    for (dst, is_delivered) in
        [(last, false), ("10.9.255.1", true), ("10.1.2.65", false), ("10.1.2.10", true)]
    {
        until_both(&lab, dst, is_delivered);
    }
    let shown = super::shown(&lab, "leaf1");
    assert!(!shown.contains("set_unmodelled"));
    assert_eq!(shown.matches("discard").count(), null_routes.len());
    // A later comparison would mend what an earlier one had undone.
    let changes = lab.cluster.run("history", &["--switch", "leaf1", "--limit", "0"], "").json();
    let ops = changes.iter().flat_map(|it| it["ops"].as_array().into_iter().flatten());
    let deleted = Vec::from_iter(
        ops.filter(|op| op["op"] == "delete_route").map(|op| op["dst"].as_str().unwrap()),
    );
    assert!(!deleted.is_empty() && deleted.iter().all(|it| it.ends_with("/24")), "{deleted:?}");
    // Nothing else of the two racks was ever in trouble.
    for witness in history(&lab).iter().filter_map(|it| it["violations"].as_array()).flatten() {
        let dst = witness["header"]["dst"].as_str().unwrap();
        assert!(dst.starts_with("10.9.") || dst == "10.1.2.65", "{witness}");
    }
}
