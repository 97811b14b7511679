//! NAT that the model can't follow: to a target that is picked at random, and at a packet's second pass.

use hopcheck_feeds::Format;
use hopcheck_model::{Op, VrfId};
use serde_json::json;

use crate::Model;
use crate::by_hand::via;
use crate::kernel::{INTERFACES, ROUTES, router};

#[test]
fn the_targets_of_a_map_with_a_random_key_are_in_doubt() {
    let targets =
        json!({"set": [[0, {"concat": ["10.3.0.5", 8080]}], [1, {"concat": ["10.3.0.6", 8080]}]]});
    let map = json!({"map": {"key": {"numgen": {"mode": "random", "mod": 2}}, "data": targets}});
    let service = json!({"match": {"op": "==", "left": {"payload": {"protocol": "tcp", "field": "dport"}}, "right": 80}});
    let chain = json!({"family": "ip", "table": "t", "name": "c", "type": "nat", "hook": "prerouting", "prio": -100, "policy": "accept"});
    let rule = json!({"family": "ip", "table": "t", "chain": "c", "handle": 2, "expr": [service, {"dnat": {"addr": map}}]});
    let rules = json!({"nftables": [{"table": {"family": "ip", "name": "t"}}, {"chain": chain}, {"rule": rule}]});
    router("", &[("r/nft.json", &rules.to_string())]).expect(&[
        ("r:wan 203.0.113.7 proto=6 dport=80", "unknown"),
        ("r:wan 10.3.0.5 proto=6 dport=8080", "unknown"),
        ("r:wan 10.3.0.6 proto=6 dport=8080", "unknown"),
        ("r:wan 10.3.0.6 proto=6 dport=22", "delivered r:dmz"),
        ("r:wan 10.3.0.7 proto=6 dport=8080", "delivered r:dmz"),
    ]);
}

/// r's `wan`, which has its default route, is a link.
fn behind_a_link(selector: &str, more_routes: &str) -> Model {
    let rules = format!(
        "*nat\n:PREROUTING ACCEPT [0:0]
-A PREROUTING {selector} -p tcp -m tcp --dport 80 -j DNAT --to-destination 10.3.0.5\nCOMMIT"
    );
    let files = [
        ("cabling.json", r#"{"links": [["r", "wan", "isp", "down"]]}"#),
        ("r/interfaces.txt", INTERFACES),
        ("r/routes.txt", &format!("{ROUTES}{more_routes}")),
        ("r/iptables-legacy.txt", &rules),
        ("isp/interfaces.txt", "2: down: <UP,LOWER_UP>\n inet 10.2.0.9/24"),
        ("isp/routes.txt", "default via 10.2.0.1 dev down"),
    ];
    Model::new(Format::Linux, &files)
}

#[test]
fn nat_is_in_doubt_only_for_packets_that_can_leave_untranslated_and_come_back() {
    let (served, service) = ("delivered r:dmz", "isp 203.0.113.7 proto=6 dport=80");
    for (selector, routes, wanted) in [
        ("-i wan -d 203.0.113.7", "", "unknown"),
        ("-i wan", "", "unknown"),
        ("-d 203.0.113.7", "", served),
        ("-i wan -d 203.0.113.7", "blackhole 203.0.113.0/24", served),
        ("-i wan -d 203.0.113.7", "203.0.113.0/24 dev dmz", served),
    ] {
        println!("{selector} {routes}");
        behind_a_link(selector, routes).expect(&[(service, wanted)]);
    }
    for selector in ["-i wan", "-i wan -d 10.2.0.1", ""] {
        behind_a_link(selector, "").expect(&[("isp 10.2.0.1 proto=6 dport=80", served)]);
    }
    behind_a_link("-i lan -d 203.0.113.7", "")
        .expect(&[("r:lan 203.0.113.7 proto=6 dport=80", served)]);
}

#[test]
fn so_it_is_once_a_route_is_moved_onto_a_link_by_hand() {
    let (served, dst) = ("delivered r:dmz", "203.0.113.0/24");
    let withdrawal = Op::DeleteRoute { vrf: VrfId(0), dst: dst.parse().unwrap() };
    for (op, wanted) in [
        (via(dst, &["wan"]), "unknown"),
        (via("203.0.113.0/25", &["dmz", "wan"]), "unknown"),
        (withdrawal, "unknown"),
        (via(dst, &["lan"]), served),
        (via("203.0.113.128/25", &["wan"]), served),
    ] {
        println!("{op:?}");
        let model = behind_a_link("-i wan -d 203.0.113.7", "203.0.113.0/24 dev dmz");
        model.after_on("r", &[op]).expect(&[
            ("isp 203.0.113.7 proto=6 dport=80", wanted),
            ("isp 10.3.0.7 proto=6 dport=80", served),
        ]);
    }
}
