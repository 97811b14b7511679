//! Gated filters, which the router names and shapes its own way.

use super::controllers::{PATIENT, gate, is_flagged, verdict_of};
use super::pair::{H2, Pair};
use crate::harness::eventually;
use hopcheck_needs::needs;
use serde_json::{Value, json};

const CHAIN: &str =
    "nft 'add table inet t; add chain inet t c { type filter hook forward priority 0; }'";
const NAT: &str =
    "nft 'add table ip n; add chain ip n c { type nat hook postrouting priority 100; }
    add rule ip n c oifname up2 snat to 10.2.2.1'";
const POLICY: &str =
    "ip route add 10.9.0.0/24 via 10.2.2.2 table 7; ip rule add from 10.8.0.0/24 table 7";
const RP_FILTER: &str = "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter";
const RACK: &str = "10.1.2.0/24";

fn ban(id: &str, dst: &str) -> Value {
    json!({"op": "set_filter", "id": id, "priority": 0, "match": {"dst": dst}, "action": "deny"})
}

fn filters(pair: &Pair) -> Vec<Value> {
    let shown: Value = pair.shown().parse().unwrap();
    shown["ops"].as_array().unwrap().iter().filter(|it| it["op"] == "set_filter").cloned().collect()
}

/// Waits until all filters are the router's own.
fn until_none_is_pending(pair: &Pair) {
    eventually("no filter is pending", || {
        filters(pair).iter().all(|it| it["priority"].as_i64() < Some(0)).then_some(())
    });
}

/// The router has installed a gated filter for what leaves by link 1.
fn guarded(script: &str) -> Pair {
    let mut pair = Pair::imported(&format!("{CHAIN}\n{script}"));
    pair.start_agent(PATIENT);
    let mut guard = ban("guard", RACK);
    (guard["stage"], guard["ports"]) = (json!("out"), json!(["up1"]));
    gate(&pair, guard);
    pair.sh("r1", &format!("nft add rule inet t c oifname up1 ip daddr {RACK} drop"));
    until_none_is_pending(&pair);
    pair.until_traced(H2, "denied");
    pair
}

/// Beside NAT the lowering turns that rule into a filter for each route.
fn in_pieces() -> String {
    format!(
        "{NAT}; ip route add 10.1.2.128/25 via 10.2.2.2; ip route add 10.1.2.192/26 via 10.2.1.2"
    )
}

#[needs("root", "nft", "ping")]
#[test]
fn an_installed_deny_is_not_lifted_or_narrowed_by_its_id_whatever_its_shape() {
    for script in ["", RP_FILTER, POLICY, &in_pieces()] {
        let mut pair = guarded(script);
        for restarts in [false, true] {
            if restarts {
                pair.stop("r1", "agent");
                pair.start_agent(&["--install-within-s", "0"]);
            }
            for op in [json!({"op": "delete_filter", "id": "guard"}), ban("guard", "10.1.2.99")] {
                let verdict = verdict_of(&pair, &[op]);
                assert_eq!(verdict["reason"], "unmodelled", "{script}, {restarts}: {verdict}");
            }
        }
        pair.until_traced(H2, "denied");
        pair.sh("r1", "nft flush chain inet t c");
        pair.until_traced(H2, "delivered");
        assert!(!is_flagged(&pair));
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn routes_that_move_those_pieces_get_firm_verdicts() {
    let pair = guarded(&in_pieces());
    let (before, seq) = (filters(&pair), pair.seq());
    for route in ["10.1.2.224/27 via 10.2.2.2", "10.1.2.64/27 via 10.2.2.2"] {
        pair.batch(&format!("route add {route}"));
        pair.until_all_is_reported();
    }
    assert_ne!(filters(&pair), before);
    let is_new = |it: &Value| it["switch"] == "r1" && it["seq"].as_u64() > Some(seq);
    let verdicts = Vec::from_iter(pair.verdicts().into_iter().filter(is_new));
    assert!(verdicts.len() >= 4, "{verdicts:?}");
    assert!(verdicts.iter().all(|it| it["reason"] != "unmodelled"), "{verdicts:?}");
}

#[needs("root", "nft", "ping", "iptables-legacy")]
#[test]
fn an_idle_deny_gives_way_once_it_is_listed_and_leaves_nothing_behind() {
    for (wide, narrow, flush) in [
        (
            format!("{CHAIN}; nft add rule inet t c ip daddr {RACK} drop"),
            format!("nft add rule inet t c ip daddr {H2} drop"),
            "nft flush chain inet t c",
        ),
        (
            format!("iptables-legacy -A FORWARD -d {RACK} -j DROP"),
            format!("iptables-legacy -A FORWARD -d {H2} -j DROP"),
            "iptables-legacy -F",
        ),
    ] {
        let mut pair = Pair::imported(&wide);
        pair.start_agent(PATIENT);
        gate(&pair, ban("idle", H2));
        pair.sh("r1", &narrow);
        until_none_is_pending(&pair);
        pair.sh("r1", flush);
        pair.until_traced(H2, "delivered");
        assert!(filters(&pair).is_empty() && !is_flagged(&pair));
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_deny_that_is_never_installed_is_flagged_although_it_is_idle() {
    let mut pair = Pair::imported(&format!("{CHAIN}; nft add rule inet t c ip daddr {RACK} drop"));
    pair.start_agent(&["--compare-every-s", "3600", "--install-within-s", "1"]);
    gate(&pair, ban("missing", H2));
    until_none_is_pending(&pair);
    eventually("it is flagged", || is_flagged(&pair).then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_deny_stays_pending_while_routes_move_the_routers_filters() {
    let mut pair = Pair::imported(&format!("{CHAIN}; {RP_FILTER}"));
    pair.start_agent(PATIENT);
    gate(&pair, ban("ban", H2));
    let before = filters(&pair);
    pair.batch("route add 10.7.0.0/24 via 10.2.2.2");
    pair.until_all_is_reported();
    let after = filters(&pair);
    assert!(after != before && after.iter().any(|it| it["id"] == "ban" && it["priority"] == 0));
}
