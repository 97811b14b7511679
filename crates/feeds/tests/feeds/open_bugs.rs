//! Wrong answers and needless doubts that have no fix yet. Each test asks for the right one, and is expected to fail.

use hopcheck_model::{Action, VrfId};
use serde_json::json;

use crate::kernel::{INTERFACES, router};
use crate::tunnels::overlay;

#[test]
#[should_panic(expected = "left: \"delivered r:wan\"")]
fn known_issue_a_packet_from_the_routers_own_address_is_dropped() {
    router("", &[]).expect(&[("r:lan 192.0.2.1 src=10.2.0.1", "denied r")]);
}

#[test]
#[should_panic(expected = "left: \"delivered r:wan\"")]
fn known_issue_a_firewall_that_was_not_dumped_is_not_taken_for_none() {
    let rules = "*filter\n:FORWARD DROP [0:0]\nCOMMIT";
    let firewall = [("r/iptables-legacy.txt", rules)];
    router("", &firewall).expect(&[("r:lan 192.0.2.1", "denied r")]);
    router("", &[]).expect(&[("r:lan 192.0.2.1", "unknown")]);
}

#[test]
#[should_panic(expected = "its stand-in delivers")]
fn known_issue_a_route_whose_next_hop_is_yet_to_be_told_delivers_nothing() {
    let model = router("10.9.0.0/16 nhid 7", &[]);
    let routes = &model.import.base.values().next().unwrap().routes;
    let action = routes.get(&(VrfId(0), "10.9.0.0/16".parse().unwrap()));
    assert_ne!(action, Some(&Action::Deliver), "its stand-in delivers");
}

#[test]
#[should_panic(expected = "is declared local")]
fn known_issue_a_subnet_that_has_been_withdrawn_everywhere_is_not_local() {
    let model = overlay(["a/routes.txt", "10.9.2.0/24", "10.9.3.0/24"], &[]);
    let mut local = model.import.base.values().flat_map(|it| it.local.keys());
    assert!(!local.any(|it| it == "default 10.9.2.0/24"), "it is declared local");
}

/// A question names no state, so no answer holds for all the packets that it means.
#[test]
#[should_panic(expected = "left: \"delivered r:wan\"")]
fn known_issue_a_rule_for_a_flows_later_packets_is_in_doubt() {
    let rules = "*filter\n:FORWARD ACCEPT [0:0]
-A FORWARD -m conntrack --ctstate ESTABLISHED -j DROP\nCOMMIT";
    router("", &[("r/iptables-legacy.txt", rules)]).expect(&[("r:lan 192.0.2.1", "unknown")]);
}

/// The two hosts may be behind two of the bridge's members, or behind one.
#[test]
#[should_panic(expected = "left: \"delivered r:lan\"")]
fn known_issue_a_chain_for_bridged_frames_is_in_doubt_between_hosts_of_one_subnet() {
    let members =
        "bridge\n inet 10.1.0.1/24\n5: p: <UP,LOWER_UP> master lan\n6: q: <UP,LOWER_UP> master lan";
    let interfaces = INTERFACES.replace("veth\n    inet 10.1.0.1/24", members);
    let chain = json!({"family": "bridge", "table": "t", "name": "c", "type": "filter", "hook": "forward", "prio": 0, "policy": "drop"});
    let rules =
        json!({"nftables": [{"table": {"family": "bridge", "name": "t"}}, {"chain": chain}]});
    router("", &[("r/interfaces.txt", &interfaces), ("r/nft.json", &rules.to_string())])
        .expect(&[("r:lan 10.1.0.8 src=10.1.0.7", "unknown")]);
}

/// These are ufw's rules. A header has no type of ICMP, so no question can name a ping.
#[test]
#[should_panic(expected = "left: \"unknown\"")]
fn known_issue_a_ping_passes_a_chain_that_accepts_only_some_icmp() {
    let rules = "*filter\n:FORWARD DROP [0:0]
-A FORWARD -p icmp -m icmp --icmp-type 8 -j ACCEPT\nCOMMIT";
    router("", &[("r/iptables.txt", rules)])
        .expect(&[("r:lan 192.0.2.1 proto=1", "delivered r:wan")]);
}
