//! The main job, on a live fabric.

use super::lab::Lab;
use super::nodes::Nodes;
use super::{FLOWS, arrivals, converged, expired, next_seq, until_blind, until_shown};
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
        pager.alerts.clear();
        end(&mut lab, "leaf2", "agent");
        lab.sh("leaf2", &format!("ip route add {dst} via 10.2.21.0"));
        pager.until("firing", "the tables of leaf2 aren't known");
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

        lab.start_agent("leaf2");
        pager.until("resolved", "the tables of leaf2 aren't known");
        pager.until("firing", dst);
    }
}
