//! Gateways that are out of reach for a cause that shows before their neighbour entries fail.

use super::pair::{H2, Pair, SELDOM};
use crate::harness::eventually;
use hopcheck_needs::needs;

/// No packet is sent, so the kernel finds nothing out.
#[track_caller]
fn until(pair: &Pair, dst: &str, end: &str) {
    eventually(&format!("{dst} is {end}"), || (pair.traced(dst) == end).then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_multipath_route_is_unmodelled_while_a_far_port_is_down_behind_a_switch() {
    let nodes = Pair::wire();
    nodes.segment("h2", "hub", &[["r1", "up3", "10.2.3.1/24"], ["r2", "up3", "10.2.3.2/24"]]);
    nodes.sh(
        "r1",
        "ip route replace 10.1.2.0/24 proto bgp nexthop via 10.2.1.2 nexthop via 10.2.3.2
        ip route add 10.9.0.0/24 via 10.2.3.2",
    );
    ["r1", "r2"].iter().for_each(|router| nodes.until_settled(router));
    let mut pair = Pair::of(nodes);
    ["r1", "r2"].iter().for_each(|router| pair.start_agent_on(router, SELDOM));
    let both_ways = "delivered+delivered";
    until(&pair, H2, both_ways);
    pair.sh("r2", "ip link set up3 down");
    until(&pair, H2, "unmodelled");
    eventually("r1 says so too", || {
        pair.shown().contains("is on a port that is down").then_some(())
    });
    assert_eq!(pair.traced(H2), "unmodelled");
    until(&pair, "10.9.0.1", "no_live_port");
    pair.sh("r2", "ip link set up3 up");
    until(&pair, H2, both_ways);
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gateway_on_a_bridge_is_unmodelled_only_if_it_was_on_the_member_that_died() {
    let nodes = Pair::wire();
    nodes.cable(["r1", "m1", ""], ["h1", "m1", "10.3.0.11/24"]);
    nodes.cable(["r1", "m2", ""], ["h2", "m2", "10.3.0.12/24"]);
    nodes.sh(
        "r1",
        "ip link add name br up type bridge; ip addr add 10.3.0.1/24 dev br
        for n in 1 2; do ip link set m$n master br; ip route add 10.9.$n.0/24 via 10.3.0.1$n; done
        for n in 1 2; do ping -c1 -w30 10.3.0.1$n; done",
    );
    nodes.until_settled("r1");
    let mut pair = Pair::of(nodes);
    pair.start_agent(SELDOM);
    until(&pair, "10.9.1.1", "delivered");
    pair.sh("h1", "ip link set m1 down");
    until(&pair, "10.9.1.1", "unmodelled");
    eventually("the other gateway is placed", || {
        // The kernel drops an idle neighbour after 60 s if the machine has over 128, and a bridge's entry after 300 s.
        pair.sh(
            "r1",
            "mac=$(ip neigh show 10.3.0.12 dev br | awk '/lladdr/ {print $3}')
            bridge fdb show br br brport m2 | grep -q \"^${mac:-none} \" || ping -c1 -w30 10.3.0.12",
        );
        (pair.traced("10.9.2.1") == "delivered").then_some(())
    });
    assert_eq!(pair.traced("10.9.1.1"), "unmodelled");
    pair.sh("h1", "ip link set m1 up");
    until(&pair, "10.9.1.1", "delivered");
}
