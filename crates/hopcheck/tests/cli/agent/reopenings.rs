//! Ports that are shut and opened again by hand, on imported routers with no agent.

use hopcheck_needs::needs;
use serde_json::json;

use super::pair::{H2, H2_V6, Pair};
use crate::harness::{Run, change, eventually};

impl Pair {
    /// Submits the change, and makes it if it is recorded.
    fn set_port(&self, flags: &[&str], (router, port): (&str, &str), up: bool) -> Run {
        let line = json!({"switch": router, "seq": self.seq_of(router) + 1, "expect": [{"kind": "black_hole"}],
            "ops": [{"op": "set_port", "port": port, "up": up}]});
        let said = self.cluster.run("submit", &[flags, &["-"]].concat(), &line.to_string());
        if flags.is_empty() || said.code == 0 {
            self.sh(router, &format!("ip link set {port} {}", if up { "up" } else { "down" }));
        }
        said
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_reopened_ports_ipv6_is_in_doubt_until_its_addresses_are_put_back() {
    let mut pair = Pair::imported("");
    pair.set_port(&[], ("r2", "host"), false);
    let said = pair.set_port(&["--if-safe"], ("r2", "host"), true).exits(3).stdout;
    assert!(said.contains("IPv6 addresses"), "{said}");
    pair.set_port(&[], ("r2", "host"), true).exits(3);
    pair.cluster.stop();
    pair.cluster.resume();
    pair.until_traced(H2, "delivered");
    for dst in [H2_V6, "fd01:2::1"] {
        assert_eq!((pair.traced(dst), pair.pings(dst)), ("unmodelled".into(), false));
    }
    let elsewhere = json!({"op": "set_route", "dst": "fd01:2::/80", "action": {"ports": ["up2"]}});
    pair.cluster.run("submit", &["--dry-run", "-"], &change("r1", 1, &[elsewhere])).exits(3);

    pair.sh("r2", "ip addr add fd01:2::1/64 dev host");
    let unshut = json!({"op": "set_premise", "id": "unshut host", "unshut": true, "why": ""});
    pair.cluster.submit(&change("r2", 3, &[unshut]));
    pair.until_traced(H2_V6, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn it_is_firm_if_the_port_keeps_them() {
    let nodes = Pair::wire();
    nodes.sh("r2", "echo 1 > /proc/sys/net/ipv6/conf/host/keep_addr_on_down");
    let pair = Pair::of(nodes);
    pair.set_port(&[], ("r2", "host"), false);
    pair.set_port(&["--if-safe"], ("r2", "host"), true).exits(0);
    pair.until_traced(H2_V6, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn or_if_the_shut_was_never_installed() {
    let pair = Pair::imported("");
    let shut = json!({"switch": "r2", "expect": [{"kind": "black_hole"}],
        "ops": [{"op": "set_port", "port": "host", "up": false}]});
    pair.cluster.run("submit", &["--if-safe", "-"], &shut.to_string()).exits(0);
    pair.cluster.run("undo", &["r2", "1", "--not-installed"], "");
    assert_eq!(pair.traced(H2_V6), "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_by_a_next_hop_object_is_in_doubt_once_either_end_has_been_shut() {
    for router in ["r1", "r2"] {
        let pair = Pair::imported(
            "ip nexthop add id 7 via 10.2.1.2 dev up1; ip route replace 10.1.2.0/24 nhid 7",
        );
        pair.until_traced(H2, "delivered");
        pair.set_port(&[], (router, "up1"), false);
        eventually("the object is gone", || pair.sh("r1", "ip nexthop").is_empty().then_some(()));
        pair.set_port(&[], (router, "up1"), true).exits(3);
        assert_eq!((pair.traced(H2), pair.pings(H2)), ("unmodelled".into(), false));
        assert_eq!(pair.traced("10.1.1.9"), "delivered");
    }
}
