//! What a router's neighbours make of its next hops and its rules.

use super::pair::{H2, Pair, SELDOM};
use crate::harness::eventually;
use hopcheck_needs::needs;

#[needs("root", "nft", "ping")]
#[test]
fn a_route_is_in_doubt_while_its_gateways_entry_is_stale() {
    let mut pair = Pair::imported("true");
    pair.start_agent(SELDOM);
    pair.until_traced(H2, "delivered");
    pair.sh(
        "r1",
        "sysctl net.ipv4.neigh.up1.base_reachable_time_ms=3600000
        ip neigh replace 10.2.1.2 dev up1 lladdr 02:00:00:00:00:99 nud reachable",
    );
    pair.until_traced(H2, "unmodelled");
    pair.sh("r1", "ip neigh flush dev up1");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_stateful_rule_is_in_doubt_once_a_neighbour_spreads_the_replies() {
    let chain = "chain c { type filter hook forward priority 0; ct state invalid drop; }";
    let mut pair = Pair::imported(&format!("nft 'table inet t {{ {chain}; }}'"));
    ["r1", "r2"].iter().for_each(|it| pair.start_agent_on(it, SELDOM));
    pair.until_traced(H2, "delivered");
    pair.sh(
        "r2",
        "ip route replace 10.1.1.0/24 proto bgp nexthop via 10.2.1.1 nexthop via 10.1.2.10",
    );
    eventually("it is in doubt", || (pair.traced(H2) == "unmodelled").then_some(()));
}
