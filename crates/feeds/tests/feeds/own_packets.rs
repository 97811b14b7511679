//! What the `output` hook does to a router's own packets.

use serde_json::json;

use crate::kernel::router;

const OUT: &str = "delivered r:wan";

#[test]
fn those_that_it_translates_are_in_doubt_and_no_others() {
    let rules = "*nat\n:OUTPUT ACCEPT
-A OUTPUT -d 10.96.0.1/32 -j RETURN
-A OUTPUT -d 10.96.0.0/24 -j DNAT --to-destination 10.3.0.7
-A OUTPUT -d 10.97.0.0/24 -o wan -j REDIRECT\nCOMMIT
*filter\n:OUTPUT ACCEPT\n-A OUTPUT -d 10.98.0.0/24 -j DROP\nCOMMIT";
    router("", &[("r/iptables.txt", rules)]).expect(&[
        ("r 10.96.0.10", "unknown"),
        ("r 10.97.0.10", "unknown"),
        ("r 10.96.0.1", OUT),
        ("r 10.98.0.10", OUT),
        ("r:lan 10.96.0.10", OUT),
    ]);
}

#[test]
fn so_are_those_that_it_marks_for_an_ip_rule() {
    let marks = "*mangle\n:OUTPUT ACCEPT
-A OUTPUT -d 10.96.0.0/24 -j MARK --set-xmark 0x7/0xffffffff
-A OUTPUT -d 10.97.0.0/24 -j MARK --set-xmark 0x8/0xffffffff\nCOMMIT";
    let rules =
        "0: from all lookup local\n9: from all fwmark 0x7 lookup 7\n32766: from all lookup main";
    let files = [("r/iptables.txt", marks), ("r/rules.txt", rules)];
    router("default via 10.3.0.9 dev dmz table 7", &files).expect(&[
        ("r 10.96.0.10", "unknown"),
        ("r 10.97.0.10", OUT),
        ("r:lan 10.96.0.10", OUT),
    ]);
}

#[test]
fn so_are_those_whose_dscp_it_sets_or_that_a_later_chain_treats_otherwise_for_it() {
    let rules = "*raw\n:OUTPUT ACCEPT\n-A OUTPUT -d 10.95.0.0/24 -j NOTRACK\nCOMMIT
*mangle\n:OUTPUT ACCEPT
-A OUTPUT -d 10.96.0.0/24 -j DSCP --set-dscp 0x2e
-A OUTPUT -d 10.97.0.0/24 -j MARK --set-xmark 0x7/0xffffffff
-A OUTPUT -d 10.98.0.0/24 -j MARK --set-xmark 0x8/0xffffffff\nCOMMIT
*filter\n:FORWARD ACCEPT\n-A FORWARD -m mark --mark 0x8 -j DROP\nCOMMIT
*nat\n:POSTROUTING ACCEPT
-A POSTROUTING -m mark --mark 0x7 -j SNAT --to-source 10.3.0.1\nCOMMIT";
    router("", &[("r/iptables.txt", rules)]).expect(&[
        ("r 10.95.0.10", "unknown"),
        ("r 10.96.0.10", "unknown"),
        ("r 10.97.0.10", "unknown"),
        ("r 10.98.0.10", OUT),
        ("r:lan 10.96.0.10", OUT),
    ]);
}

#[test]
fn a_chain_of_the_type_filter_can_rewrite_them_too() {
    let dst = json!({"payload": {"protocol": "ip", "field": "daddr"}});
    let listing = json!({"nftables": [
        {"chain": {"family": "ip", "table": "t", "name": "c", "type": "filter", "hook": "output"}},
        {"rule": {"family": "ip", "table": "t", "chain": "c", "expr": [
            {"match": {"op": "==", "left": dst, "right": "10.96.0.10"}},
            {"mangle": {"key": dst, "value": "10.3.0.7"}},
        ]}},
    ]});
    router("", &[("r/nft.json", &listing.to_string())])
        .expect(&[("r 10.96.0.10", "unknown"), ("r 10.96.0.11", OUT)]);
}
