//! Packets that a question can't tell from a flow's first routed one.

use serde_json::{Value, json};

use crate::Model;
use crate::kernel::{INTERFACES, router};

const OUT: &str = "delivered r:wan";

#[test]
fn a_packet_that_arrives_from_the_routers_own_address_is_in_doubt() {
    router("", &[]).expect(&[
        ("r:lan 192.0.2.1 src=10.2.0.1", "unknown"),
        ("r:lan 192.0.2.1 src=10.2.0.2", OUT),
        ("r 192.0.2.1 src=10.2.0.1", OUT),
    ]);
}

#[test]
fn so_is_one_from_an_address_that_no_host_can_have() {
    let model = router("", &[]);
    for src in ["127.0.0.1", "224.0.0.5", "255.255.255.255", "10.1.0.255"] {
        model.expect(&[(&format!("r:lan 192.0.2.1 src={src}"), "unknown")]);
    }
    model.expect(&[("r:lan 192.0.2.1 src=240.0.0.1", OUT), ("r:lan 192.0.2.1", OUT)]);
}

fn with_rules(rules: &str) -> Model {
    let rules = rules.replace("STATE", "-m conntrack --ctstate");
    let text = format!(
        "*filter\n:FORWARD ACCEPT [0:0]\n:block - [0:0]\n-A block -j DROP\n{rules}\nCOMMIT"
    );
    router("", &[("r/iptables-legacy.txt", &text)])
}

#[test]
fn a_rule_that_drops_only_a_flows_later_packets_is_in_doubt_for_its_match() {
    let dmz = "delivered r:dmz";
    for (rules, to_wan, to_dmz) in [
        ("-A FORWARD STATE ESTABLISHED -j DROP", "unknown", "unknown"),
        ("-A FORWARD STATE RELATED -d 10.3.0.0/24 -j REJECT", OUT, "unknown"),
        ("-A FORWARD STATE ESTABLISHED -o wan -j DROP", "unknown", dmz),
        ("-A FORWARD STATE ESTABLISHED -i dmz -j DROP", OUT, dmz),
        (
            "-A FORWARD -p tcp -j block\n-A FORWARD STATE ESTABLISHED -o dmz -j block",
            OUT,
            "unknown",
        ),
        ("-A FORWARD STATE NEW -j ACCEPT\n-A FORWARD -j DROP", "unknown", "unknown"),
        ("-A FORWARD STATE INVALID -j DROP", OUT, dmz),
        ("-A FORWARD STATE ESTABLISHED -j ACCEPT\n-A FORWARD STATE ESTABLISHED -j DROP", OUT, dmz),
        (
            "-A FORWARD STATE ESTABLISHED,RELATED -j ACCEPT\n-A FORWARD -o wan -j ACCEPT\n-A FORWARD -j DROP",
            OUT,
            "denied r:dmz",
        ),
        ("-A FORWARD STATE NEW,ESTABLISHED -d 10.3.0.0/24 -j DROP", OUT, "denied r"),
    ] {
        println!("{rules}");
        with_rules(rules).expect(&[("r:lan 192.0.2.1", to_wan), ("r:lan 10.3.0.9", to_dmz)]);
    }
}

/// `lan` is a bridge with these members, and a `forward` chain.
fn bridge(members: &[&str], policy: &str, rule: Value) -> Model {
    let line = |name: &&str| format!("\n5: {name}: <UP,LOWER_UP> master lan");
    let lan = format!("bridge\n inet 10.1.0.1/24{}", String::from_iter(members.iter().map(line)));
    let interfaces = INTERFACES.replace("veth\n    inet 10.1.0.1/24", &lan);
    let chain = json!({"family": "bridge", "table": "t", "name": "c", "type": "filter", "hook": "forward", "prio": 0, "policy": policy});
    let rule = json!({"family": "bridge", "table": "t", "chain": "c", "handle": 2, "expr": rule});
    let rules = json!({"nftables": [{"table": {"family": "bridge", "name": "t"}}, {"chain": chain}, {"rule": rule}]});
    router("", &[("r/interfaces.txt", &interfaces), ("r/nft.json", &rules.to_string())])
}

#[test]
fn a_chain_for_bridged_frames_is_in_doubt_between_hosts_of_one_subnet() {
    let rule = |left: Value, right: &str, verdict: &str| json!([{"match": {"op": "==", "left": left, "right": right}}, {verdict: null}]);
    let to_eight = |verdict| {
        rule(json!({"payload": {"protocol": "ip", "field": "daddr"}}), "10.1.0.8", verdict)
    };
    let from = |member| rule(json!({"meta": {"key": "iifname"}}), member, "drop");
    let (lan, both) = ("delivered r:lan", &["p", "q"][..]);
    for (members, policy, rule, eight, nine) in [
        (both, "drop", json!([]), "unknown", "unknown"),
        (both, "accept", json!([{"counter": null}]), lan, lan),
        (both, "accept", to_eight("drop"), "unknown", lan),
        // The policy drops their ARP.
        (both, "drop", to_eight("accept"), "unknown", "unknown"),
        (both, "accept", from("p"), "unknown", "unknown"),
        (both, "accept", from("elsewhere"), lan, lan),
        (&["p"], "drop", json!([]), lan, lan),
    ] {
        println!("{members:?} {policy} {rule}");
        bridge(members, policy, rule).expect(&[
            ("r:lan 10.1.0.8 src=10.1.0.7", eight),
            ("r:lan 10.1.0.9 src=10.1.0.7", nine),
            ("r:lan 192.0.2.1 src=10.1.0.7", OUT),
            ("r:wan 10.1.0.8", lan),
        ]);
    }
}
