//! Gated filters that the lowering leaves out, or gives another shape.

use super::controllers::{PATIENT, gate, gate_together};
use super::pair::{H2, Pair};
use crate::harness::eventually;
use hopcheck_needs::needs;
use serde_json::{Value, json};

const CHAIN: &str =
    "nft 'add table inet t; add chain inet t c { type filter hook forward priority 0; }'";
const HASTY: &[&str] = &["--compare-every-s", "1", "--install-within-s", "0"];

fn has(pair: &Pair, id: &str) -> bool {
    pair.shown().contains(&format!(r#""id":"{id}""#))
}

fn permit(id: &str, priority: i64, dst: &str) -> Value {
    json!({"op": "set_filter", "id": id, "priority": priority, "match": {"dst": dst}, "action": "permit"})
}

/// The router has policy routing or NAT, and has installed a gated filter for what leaves by link 1.
fn guarded(script: &str, dst: &str) -> Pair {
    let mut pair = Pair::imported(&format!("{CHAIN}\n{script}"));
    pair.start_agent(PATIENT);
    gate(
        &pair,
        json!({"op": "set_filter", "id": "guard", "stage": "out", "priority": 0,
        "ports": ["up1"], "match": {"dst": dst}, "action": "deny"}),
    );
    pair.sh("r1", &format!("nft add rule inet t c oifname up1 ip daddr {dst} drop"));
    pair.until_all_is_reported();
    pair.until_traced(H2, "denied");
    pair
}

/// What becomes of a ping once the lifting has passed the gate.
fn once_lifted(pair: &Pair) -> String {
    gate(pair, json!({"op": "delete_filter", "id": "guard"}));
    eventually("r1 is known", || Some(pair.traced(H2)).filter(|it| it != "blind"))
}

const NAT: &str =
    "nft 'add table ip n; add chain ip n c { type nat hook postrouting priority 100; }
    add rule ip n c oifname up2 snat to 10.2.2.1'";

#[needs("root", "nft", "ping")]
#[test]
fn an_out_filter_is_lifted_by_its_id_beside_nat_or_policy_routing() {
    let policy =
        "ip route add 10.9.0.0/24 via 10.2.2.2 table 7; ip rule add from 10.8.0.0/24 table 7";
    for (script, restarts) in [(NAT, false), (policy, true)] {
        let mut pair = guarded(script, H2);
        if restarts {
            pair.stop("r1", "agent");
            pair.start_agent(HASTY);
            pair.stop("r1", "agent");
            pair.start_agent(PATIENT);
        }
        assert_eq!(once_lifted(&pair), "delivered", "the gate has judged the lifting");
    }
}

#[needs("root", "nft", "ping")]
#[test]
#[should_panic = "the gate has judged only one piece"]
fn known_issue_a_filter_that_is_in_several_pieces_is_lifted_as_a_whole() {
    assert_eq!(once_lifted(&in_pieces()), "delivered", "the gate has judged only one piece");
}

fn in_pieces() -> Pair {
    let routes = "ip route add 10.1.2.128/25 via 10.2.2.2; ip route add 10.1.2.192/26 via 10.2.1.2";
    guarded(&format!("{NAT}; {routes}"), "10.1.2.0/24")
}

fn filters(pair: &Pair) -> Vec<Value> {
    let shown: Value = pair.shown().parse().unwrap();
    shown["ops"].as_array().unwrap().iter().filter(|it| it["op"] == "set_filter").cloned().collect()
}

#[needs("root", "nft", "ping")]
#[test]
fn a_filter_that_is_in_several_pieces_is_lifted_by_the_ids_that_show_lists() {
    let pair = in_pieces();
    let pieces = filters(&pair).into_iter().filter(|it| it["action"] == "deny");
    let all = Vec::from_iter(pieces.map(|it| json!({"op": "delete_filter", "id": it["id"]})));
    assert!(all.len() > 1, "{all:?}");
    gate_together(&pair, &all);
    pair.until_all_is_reported();
    let firm = eventually("r1 is known", || Some(pair.traced(H2)).filter(|it| it != "blind"));
    assert_eq!(firm, "delivered", "the gate has judged the whole lifting");
    pair.sh("r1", "nft flush chain inet t c");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn routes_that_move_those_pieces_get_firm_verdicts() {
    let pair = in_pieces();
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

#[needs("root", "nft", "ping")]
#[test]
fn filters_keep_their_priorities_although_a_deny_covers_the_routers_own_address() {
    let mut pair = Pair::imported(CHAIN);
    pair.start_agent(PATIENT);
    let mut block = permit("block", 50, "10.1.0.0/16");
    block["action"] = "deny".into();
    gate_together(&pair, &[permit("host", 100, H2), block]);
    pair.sh(
        "r1",
        &format!("nft 'add rule inet t c ip daddr {H2} accept; add rule inet t c ip daddr 10.1.0.0/16 drop'"),
    );
    eventually("it is reported", || has(&pair, "route 10.1.1.1/32").then_some(()));
    let ranking = filters(&pair).into_iter().map(|it| json!([it["id"], it["priority"]]));
    assert_eq!(
        Value::from_iter(ranking),
        json!([["block", 50], ["host", 100], ["route 10.1.1.1/32", 51]])
    );
}

#[needs("root", "nft", "ping")]
#[test]
fn an_idle_permit_outlasts_a_restart_and_goes_with_its_rule() {
    let mut pair = Pair::imported(CHAIN);
    pair.start_agent(PATIENT);
    gate(&pair, permit("allow", 100, H2));
    pair.sh("r1", &format!("nft add rule inet t c ip daddr {H2} accept"));
    pair.stop("r1", "agent");
    pair.start_agent(HASTY);
    pair.until_all_is_reported();
    assert!(has(&pair, "allow"), "it has left the cut");
    pair.sh("r1", "nft flush chain inet t c");
    eventually("it leaves the cut", || (!has(&pair, "allow")).then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
#[should_panic = "it has left the cut"]
fn known_issue_a_permit_stays_beside_rp_filter() {
    let mut pair =
        Pair::imported(&format!("{CHAIN}; echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter"));
    pair.sh("r1", &format!("nft add rule inet t c ip daddr {H2} accept"));
    pair.start_agent(HASTY);
    gate(&pair, permit("allow", 100, H2));
    (0..2).for_each(|_| pair.until_all_is_reported());
    assert!(has(&pair, "allow"), "it has left the cut");
}

#[needs("root", "nft", "ping", "iptables-legacy")]
#[test]
fn a_permit_goes_with_its_legacy_rule_although_a_wider_one_moves_up() {
    let mut pair = Pair::imported(&format!(
        "iptables-legacy -A FORWARD -d {H2} -j ACCEPT; iptables-legacy -A FORWARD -d 10.1.2.0/25 -j ACCEPT"
    ));
    pair.start_agent(HASTY);
    gate(&pair, permit("allow", 100, H2));
    pair.until_all_is_reported();
    assert!(has(&pair, "allow"), "it has left the cut");
    pair.sh("r1", "iptables-legacy -D FORWARD 1");
    eventually("it leaves the cut", || (!has(&pair, "allow")).then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
#[should_panic = "it is still in the cut"]
fn known_issue_a_permit_goes_when_a_new_wider_rule_takes_its_handle() {
    let mut pair = Pair::imported(&format!("{CHAIN}; nft add rule inet t c ip daddr {H2} accept"));
    pair.start_agent(HASTY);
    gate(&pair, permit("allow", 100, H2));
    pair.until_all_is_reported();
    assert!(has(&pair, "allow"), "it has left the cut");
    pair.sh("r1", "nft replace rule inet t c handle 2 ip daddr 10.1.2.0/25 accept");
    // Once this is reported, the agent has read the replacement.
    pair.sh("r1", "nft add rule inet t c ip daddr 192.0.2.7 drop");
    eventually("the deny is reported", || pair.shown().contains("192.0.2.7").then_some(()));
    pair.until_all_is_reported();
    assert!(!has(&pair, "allow"), "it is still in the cut");
}
