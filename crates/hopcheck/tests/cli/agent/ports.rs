//! The network's ports, the router's own and its gateways, as each changes under an agent.

use super::messages::started;
use super::pair::{H2, H2_V6, Pair, SELDOM};
use crate::harness::{change, eventually};
use hopcheck_needs::needs;
use serde_json::json;

impl Pair {
    fn edit(&self, edits: &str) {
        let said = self.cluster.run("edit", &["-"], &format!(r#"{{"edits": [{edits}]}}"#));
        assert!(said.stdout.contains("position"), "{}{}", said.stdout, said.stderr);
    }

    fn until_shown(&self, text: &str, is_there: bool) {
        eventually(&format!("{text} is shown: {is_there}"), || {
            (self.shown().contains(text) == is_there).then_some(())
        });
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_port_is_unknown_until_the_network_has_it_and_then_as_the_router_has_it() {
    let mut pair = started("");
    // A report of an earlier agent, which no resync undoes while the network lacks the port.
    pair.sh("r1", "ip link add new type veth peer name far");
    pair.until_shown(r#""new""#, true);
    pair.stop("r1", "agent");
    pair.batch("link set far up\nlink set new up\naddr add 10.1.3.1/24 dev new");
    pair.start_agent(SELDOM);
    eventually("it is unknown", || (pair.traced("10.1.3.9") == "unmodelled").then_some(()));
    pair.edit(r#"{"op": "add_edge_port", "switch": "r1", "port": "new"}"#);
    eventually("it is known", || (pair.traced("10.1.3.9") == "delivered").then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_port_that_an_edit_has_linked_is_a_links_by_the_time_that_it_is_numbered() {
    let pair = started("ip link add x type veth peer name y; ip link set x up; ip link set y up");
    pair.edit(r#"{"op": "remove_edge_port", "switch": "r1", "port": "x"}, {"op": "add_link", "link": ["r1", "x", "r2", "x"]}"#);
    pair.batch("addr add 10.3.0.1/24 dev x");
    pair.until_shown(r#""default 10.3.0.0/24""#, true);
    let history = pair.cluster.run("history", &["--switch", "r1"], "").exits(0).stdout;
    assert!(history.contains(r#""dst":"10.3.0.0/24","action":"deliver""#), "{history}");
    assert!(!history.contains(r#""dst":"10.3.0.0/24","action":{"ports""#), "{history}");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_link_that_is_renumbered_gives_up_its_old_subnet_with_no_alarm() {
    let pair = started("ip route add 10.9.0.0/16 via 10.2.1.2");
    let id = r#""default 10.2.2.0/24""#;
    assert!(pair.shown().contains(id));
    pair.batch("addr del 10.2.2.1/24 dev up2");
    pair.until_shown(id, false);
    pair.until_all_is_reported();
    let is_an_alarm = |it: &&serde_json::Value| it["result"] == "unsafe" && it["expected"] != true;
    assert_eq!(pair.verdicts().iter().find(is_an_alarm), None);
    assert!(pair.shown().contains(r#""default 10.2.1.0/24""#));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_management_port_keeps_its_role_while_it_is_gone() {
    let add = "ip link add oob type veth peer name office; ip addr add 192.168.0.2/24 dev oob
        ip link set office up; ip link set oob up; ip route add default via 192.168.0.1";
    let mut pair = Pair::imported(add);
    pair.start_agent(&["--management", "oob"]);
    pair.stop("r1", "agent");
    pair.start_agent(SELDOM);
    pair.batch("link del oob");
    pair.until_shown("192.168.0.2", false);
    pair.stop("r1", "agent");
    pair.sh("r1", add);
    pair.start_agent(SELDOM);
    pair.until_shown("192.168.0.2", true);
    pair.until_traced("192.0.2.1", "no_route");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gateway_that_does_not_answer_is_unknown_until_it_does() {
    let pair = started("echo 50 > /proc/sys/net/ipv4/neigh/host/retrans_time_ms");
    pair.batch("route add 10.9.0.0/24 via 10.1.1.99");
    let until = |end: &str| {
        eventually(&format!("it is {end}"), || {
            pair.pings("10.9.0.1");
            (pair.traced("10.9.0.1") == end).then_some(())
        })
    };
    until("unmodelled");
    pair.until_traced(H2, "delivered");
    pair.sh("h1", "ip addr add 10.1.1.99/24 dev eth");
    until("delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gateway_that_did_not_answer_starts_afresh_once_its_link_has_been_down() {
    let pair = started("echo 50 > /proc/sys/net/ipv4/neigh/host/retrans_time_ms");
    pair.batch("route add 10.9.0.0/24 via 10.1.1.99");
    eventually("it is unmodelled", || {
        pair.pings("10.9.0.1");
        (pair.traced("10.9.0.1") == "unmodelled").then_some(())
    });
    pair.sh("h1", "ip link set eth down");
    eventually("the kernel has seen it", || {
        pair.sh("r1", "ip link show host").contains("NO-CARRIER").then_some(())
    });
    pair.sh("h1", "ip addr add 10.1.1.99/24 dev eth; ip link set eth up");
    pair.sh("r1", "ip neigh flush dev host nud all");
    // No packet is sent to it.
    eventually("it is delivered", || (pair.traced("10.9.0.1") == "delivered").then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_dead_gateway_is_remembered_while_its_route_is_away() {
    let pair = started("echo 50 > /proc/sys/net/ipv4/neigh/host/retrans_time_ms");
    let until_failed = |dst| {
        eventually("it is unmodelled", || {
            pair.pings(dst);
            (pair.traced(dst) == "unmodelled").then_some(())
        })
    };
    pair.batch("route add 10.9.0.0/24 via 10.1.1.99");
    until_failed("10.9.0.1");
    pair.batch("route del 10.9.0.0/24");
    // The kernel may have collected the entry already.
    pair.sh("r1", "ip neigh del 10.1.1.99 dev host || ! ip neigh show 10.1.1.99 | grep .");
    // Each is seen by a later poll, which has heard what to forget.
    pair.batch("route add 10.8.0.0/24 via 10.1.1.98\nroute add 10.7.0.0/24 via 10.1.1.97");
    ["10.8.0.1", "10.7.0.1"].into_iter().for_each(until_failed);
    pair.batch("route add 10.9.0.0/24 via 10.1.1.99");
    pair.until_all_is_reported();
    let firm =
        eventually("r1 is known", || Some(pair.traced("10.9.0.1")).filter(|it| it != "blind"));
    assert_eq!(firm, "unmodelled");
}

#[needs("root", "nft", "ping")]
#[test]
#[should_panic(expected = "the gateway is still doubted")]
fn known_issue_a_gateway_that_has_come_back_is_believed_before_a_packet_is_sent_to_it() {
    let pair = started("echo 50 > /proc/sys/net/ipv4/neigh/host/retrans_time_ms");
    pair.batch("route add 10.9.0.0/24 via 10.1.1.99");
    eventually("it is unmodelled", || {
        pair.pings("10.9.0.1");
        (pair.traced("10.9.0.1") == "unmodelled").then_some(())
    });
    eventually("the kernel has given up", || {
        let entry = pair.sh("r1", "ip neigh show 10.1.1.99");
        (!entry.contains("INCOMPLETE")).then_some(())
    });
    pair.sh("h1", "ip addr add 10.1.1.99/24 dev eth");
    // Ten polls. No longer wait would change the answer.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let firm =
        eventually("r1 is known", || Some(pair.traced("10.9.0.1")).filter(|it| it != "blind"));
    assert_eq!(firm, "delivered", "the gateway is still doubted");
}

fn assert_believed_only_if_right(state: &str) {
    let pair = started("");
    let fix =
        |mac: &str| pair.batch(&format!("neigh replace 10.2.1.2 lladdr {mac} dev up1 nud {state}"));
    fix("02:00:00:00:00:01");
    pair.until_traced(H2, "unmodelled");
    fix(pair.sh("r2", "ip -br link show up1").split_whitespace().nth(2).unwrap());
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_static_neighbour_is_believed_only_if_it_is_seen_to_be_right() {
    assert_believed_only_if_right("permanent");
}

#[needs("root", "nft", "ping")]
#[test]
fn so_is_one_in_the_state_noarp() {
    assert_believed_only_if_right("noarp");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_new_bridge_is_no_fault_while_it_has_only_containers() {
    let mut pair = started("");
    let is_a_fault = |pair: &Pair| {
        pair.until_all_is_reported();
        pair.cluster.run("audit", &[], "").stdout.contains("172.17.0.1/32")
    };
    pair.batch("link add docker0 up type bridge\naddr add 172.17.0.1/16 dev docker0");
    pair.batch("link add veth1 up master docker0 type veth peer name inside");
    pair.until_shown("172.17.0.1/32", true);
    assert!(!is_a_fault(&pair), "its subnet is a fault");

    // With any other member it may be a new rack that nobody has announced.
    pair.batch("link add other master docker0 type vxlan id 9 dstport 4789");
    pair.until_shown("bridge default 172.17.0.0/16", false);
    assert!(is_a_fault(&pair));
    pair.batch("link del other");
    pair.until_shown("bridge default 172.17.0.0/16", true);
    pair.stop("r1", "agent");
    pair.batch("link del docker0");
    pair.start_agent(&[]);
    assert!(!pair.shown().contains("172.17.0.0/16"));
}

#[needs("root", "nft", "ping")]
#[test]
fn an_agent_keeps_what_an_import_has_found_unused() {
    let mut pair =
        Pair::imported("ip link add docker0 up type bridge; ip addr add 172.17.0.1/16 dev docker0");
    // As `import` writes it where another switch has the VRF, which not every kernel can make.
    pair.edit(r#"{"op": "add_vrf", "vrf": "red"}, {"op": "add_vrf", "vrf": "blue"}"#);
    let deny = json!({"op": "set_filter", "id": "no VRF red", "stage": "in", "priority": 0,
        "match": {"vrf": "red"}, "action": "deny"});
    pair.cluster.run("submit", &["-"], &change("r1", 1, &[deny])).exits(0);
    pair.start_agent(SELDOM);
    pair.until_all_is_reported();
    let shown = pair.shown();
    assert!(shown.contains("bridge default 172.17.0.0/16"), "{shown}");
    assert!(shown.contains("no VRF red, by a link") && !shown.contains("no VRF blue"), "{shown}");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_shut_under_a_default_route_is_firm_once_it_deletes_the_ports_routes() {
    let mut pair = Pair::imported("ip route add default via 10.1.1.10");
    pair.start_agent(SELDOM);
    let until_judged = |deleted: &[&str], code| {
        let mut ops = vec![json!({"op": "set_port", "port": "up2", "up": false})];
        ops.extend(deleted.iter().map(|it| json!({"op": "delete_route", "dst": it})));
        let shut = json!({"switch": "r1", "ops": ops, "expect": [{"kind": "black_hole"}]});
        eventually(&format!("the shut exits with {code}"), || {
            let said = pair.cluster.run("submit", &["--dry-run", "-"], &shut.to_string());
            (said.code == code && said.stdout.contains("flushed route") == (code == 3))
                .then_some(())
        })
    };
    until_judged(&[], 3);
    until_judged(&["10.2.2.2/32"], 3);
    until_judged(&["10.2.2.2/32", "10.2.2.0/24"], 0);
    pair.batch("link set up2 down");
    pair.until_all_is_reported();
    assert!(pair.sh("r1", "ip route get 10.2.2.2").contains("via 10.1.1.10"));
    assert_eq!(pair.traced("10.2.2.2"), "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn ipv6_is_denied_on_a_port_that_has_it_turned_off() {
    let pair = started("");
    pair.until_traced(H2_V6, "delivered");
    pair.sh("r1", "echo 1 > /proc/sys/net/ipv6/conf/host/disable_ipv6");
    pair.until_traced(H2_V6, "denied");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn the_gate_passes_no_shut_under_a_static_multipath_route() {
    let mut pair = Pair::imported("");
    pair.sh(
        "r2",
        "ip route replace 10.1.1.0/24 via 10.2.1.1; ip route replace fd01:1::/64 via fd02:1::1",
    );
    let agent = pair.agent("r2", &pair.cluster);
    pair.spawn("r2", "agent", agent);
    pair.start_agent(SELDOM);
    let until_doubted = |is_doubted: bool| {
        eventually(&format!("the shut is doubted: {is_doubted}"), || {
            let shut = r#"{"switch": "r2", "ops": [{"op": "set_port", "port": "up2", "up": false}],
                "expect": [{"kind": "black_hole", "match": {"dst": "10.2.2.0/24"}},
                {"kind": "black_hole", "match": {"dst": "fd02:2::/64"}}]}"#;
            let said = pair.cluster.run("submit", &["--dry-run", "-"], &shut.replace('\n', ""));
            let verdict = said.json().pop()?;
            if is_doubted { verdict["reason"] == "unmodelled" } else { said.code == 0 }
                .then_some(())
        })
    };
    let spread = "route replace 10.1.2.0/24 nexthop via 10.2.1.2 nexthop via 10.2.2.2";
    let ignore =
        |it| format!("echo {it} > /proc/sys/net/ipv4/conf/up2/ignore_routes_with_linkdown");
    for (script, is_doubted) in [
        (format!("ip {spread}"), true),
        (ignore(1), false),
        (ignore(0), true),
        ("ip route replace 10.1.2.0/24 via 10.2.1.2".into(), false),
        (format!("ip {spread}"), true),
    ] {
        pair.sh("r1", &script);
        until_doubted(is_doubted);
    }
    for (state, end) in [("down", "delivered+unlinked_port"), ("up", "delivered+delivered")] {
        pair.sh("r2", &format!("ip link set up2 {state}"));
        eventually(end, || (pair.traced(H2) == end).then_some(()));
        // By this, r2's report breaks no premise of r1's if it comes first.
        eventually("r2 claims to be down only while it is", || {
            let shown = pair.cluster.run("show", &["r2"], "").stdout;
            (shown.contains(r#""port up2""#) == (state == "down")).then_some(())
        });
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_port_that_goes_dormant_still_forwards() {
    let pair = started("");
    pair.batch("link set up1 mode dormant\nlink set up1 state dormant");
    eventually("it is dormant", || {
        pair.sh("r1", "ip link show up1").contains("state DORMANT").then_some(())
    });
    pair.until_all_is_reported();
    assert_eq!(pair.traced(H2), "delivered");
    pair.until_traced(H2, "delivered");
    assert_eq!(pair.verdicts().iter().find(|it| it["result"] == "unsafe"), None);
}

#[needs("root", "nft", "ping")]
#[test]
fn an_address_is_the_routers_own_while_it_has_its_local_route() {
    let pair = started("ip addr add 10.9.9.9/32 dev lo");
    pair.until_traced("10.9.9.9", "delivered");
    pair.batch("route del local 10.9.9.9 table local");
    pair.until_traced("10.9.9.9", "no_route");
    pair.batch("route add blackhole 10.9.9.9");
    pair.until_traced("10.9.9.9", "discard");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_port_that_answers_only_some_arp_requests_is_declared_so() {
    let mut pair = Pair::imported("");
    pair.sh("r1", "echo 1 > /proc/sys/net/ipv4/conf/up1/arp_ignore");
    pair.start_agent(SELDOM);
    pair.until_shown("up1 (ARP for its own)", true);
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_check_of_sources_meets_arp_only_while_the_neighbour_has_a_route_that_needs_it() {
    let nodes = Pair::wire();
    nodes.sh("r1", "ip addr add 10.0.0.1 dev lo; ip addr del 10.2.1.1/24 dev up1; ip route add 10.1.2.0/24 via inet6 fd02:1::2");
    nodes.sh("r2", "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter");
    let mut pair = Pair::of(nodes);
    let agent = pair.agent("r2", &pair.cluster);
    pair.spawn("r2", "agent", agent);
    pair.start_agent(SELDOM);
    pair.until_traced(H2, "delivered");
    let by_arp = "ip route replace 10.1.2.0/24 via 10.2.1.2 dev up1 onlink";
    pair.sh("r1", by_arp);
    pair.until_traced(H2, "unmodelled");
    pair.sh("r1", "ip route replace 10.1.2.0/24 via inet6 fd02:1::2");
    pair.until_shown("asks from", false);
    pair.until_traced(H2, "delivered");
    pair.sh("r2", "ip route add 10.0.0.1 via 10.2.2.1");
    pair.sh("r1", by_arp);
    pair.until_shown("up1 (asks from 10.0.0.1)", true);
    eventually("the gateway answers", || pair.pings(H2).then_some(()));
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gateway_on_the_linked_port_is_unmodelled_while_it_does_not_answer() {
    let pair = started("echo 50 > /proc/sys/net/ipv4/neigh/up1/retrans_time_ms");
    for (arp, end) in [("off", "unmodelled"), ("on", "delivered")] {
        pair.sh("r2", &format!("ip link set up1 arp {arp}"));
        pair.sh("r1", "ip neigh flush dev up1");
        eventually(end, || {
            (pair.pings(H2) == (arp == "on") && pair.traced(H2) == end).then_some(())
        });
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn what_comes_out_of_a_bridged_tunnel_meets_the_check_of_sources_and_the_firewall() {
    let nodes = Pair::wire();
    for (router, own, other) in [("r1", 1, 2), ("r2", 2, 1)] {
        let (end, mac) = (format!("10.0.0.{other}"), format!("02:00:00:00:00:0{other}"));
        nodes.sh(router, &format!(
            "ip addr add 10.0.0.{own} dev lo; ip route add {end} via 10.2.1.{other}
            ip link add name br address 02:00:00:00:00:0{own} up type bridge
            ip link add vx master br up type vxlan id 7 local 10.0.0.{own} dstport 4789 nolearning
            bridge fdb add {mac} dev vx dst {end}; ip neigh add {end} lladdr {mac} dev br nud noarp extern_learn
            ip route replace 10.1.{other}.0/24 via {end} dev br onlink proto bgp
            echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter"
        ));
        nodes.until_settled(router);
    }
    let mut pair = Pair::of(nodes);
    pair.until_traced(H2, "delivered");
    let agent = pair.agent("r2", &pair.cluster);
    pair.spawn("r2", "agent", agent);
    pair.start_agent(SELDOM);
    let chain = "chain c { type filter hook forward priority 0; policy drop; oifname br accept; }";
    let back = "ip route replace 10.1.1.0/24 via 10.0.0.1 dev br onlink proto bgp";
    for (harm, repair) in [
        ("ip route replace 10.1.1.0/24 via 10.2.2.1", back),
        (&format!("nft 'table ip t {{ {chain}; }}'"), "nft add rule ip t c iifname br accept"),
    ] {
        pair.sh("r2", harm);
        pair.until_traced(H2, "denied");
        pair.sh("r2", repair);
        pair.until_traced(H2, "delivered");
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_into_a_tunnel_is_unmodelled_while_its_end_has_another_mac_address() {
    let mut pair = Pair::imported("");
    for (router, own, other) in [("r1", 1, 2), ("r2", 2, 1)] {
        let (end, mac) = (format!("10.0.0.{other}"), format!("02:00:00:00:00:0{other}"));
        pair.sh(router, &format!(
            "ip addr add 10.0.0.{own} dev lo; ip route add {end} via 10.2.1.{other}
            ip link add vx address 02:00:00:00:00:0{own} up type vxlan id 7 local 10.0.0.{own} dstport 4789 nolearning
            bridge fdb add {mac} dev vx dst {end}; ip neigh add {end} lladdr {mac} dev vx nud noarp extern_learn
            ip route replace 10.1.{other}.0/24 via {end} dev vx onlink proto bgp"
        ));
    }
    let agent = pair.agent("r2", &pair.cluster);
    pair.spawn("r2", "agent", agent);
    pair.start_agent(SELDOM);
    pair.until_traced(H2, "delivered");
    pair.sh("r2", "ip link set vx address 02:00:00:00:00:09");
    pair.until_traced(H2, "unmodelled");
    pair.sh("r1", "bridge fdb add 02:00:00:00:00:09 dev vx dst 10.0.0.2; ip neigh replace 10.0.0.2 lladdr 02:00:00:00:00:09 dev vx nud noarp extern_learn");
    // The change of address has flushed r2's own neighbour entry.
    pair.sh(
        "r2",
        "ip neigh replace 10.0.0.1 lladdr 02:00:00:00:00:01 dev vx nud noarp extern_learn",
    );
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_into_a_tunnel_is_unmodelled_while_its_end_has_no_forwarding_entry() {
    let entry = "02:00:00:00:00:02 dev vx dst 10.7.0.1";
    let pair = started(&format!(
        "ip link add vx up type vxlan id 7 local 10.1.1.1 dstport 4789 nolearning; bridge fdb add {entry}
        ip neigh add 10.7.0.1 lladdr 02:00:00:00:00:02 dev vx nud noarp extern_learn
        ip route add 10.7.0.0/24 dev host; ip route add 10.8.0.0/24 via 10.7.0.1 dev vx onlink proto bgp"
    ));
    let until = |end: &str| eventually(end, || (pair.traced("10.8.0.1") == end).then_some(()));
    until("delivered");
    pair.sh("r1", "bridge fdb del 02:00:00:00:00:02 dev vx");
    until("unmodelled");
    pair.sh("r1", &format!("bridge fdb add {entry}"));
    until("delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_tunnel_that_needs_a_session_for_arp_is_doubted_once_the_last_daemons_route_goes() {
    let nodes = Pair::wire();
    nodes.sh("r2", "echo 2 > /proc/sys/net/ipv4/conf/up1/arp_ignore");
    nodes.sh(
        "r1",
        "ip addr add 10.0.0.1 dev lo; ip link add vx up type vxlan id 7 local 10.0.0.1 dstport 4789 nolearning
        for n in 1 2 3; do ip route add 10.1.2.$n via 10.2.1.2 proto bgp; done",
    );
    nodes.until_settled("r1");
    let mut pair = Pair::of(nodes);
    let agent = pair.agent("r2", &pair.cluster);
    pair.spawn("r2", "agent", agent);
    eventually("r2 has declared its setting", || {
        pair.cluster.run("show", &["r2"], "").stdout.contains("up1 (ARP").then_some(())
    });
    pair.start_agent(SELDOM);
    for n in 1..=3 {
        pair.batch(&format!("route del 10.1.2.{n}"));
        pair.until_all_is_reported();
        assert_eq!(pair.shown().contains("ARP from 10.0.0.1 on up1"), n == 3);
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_subnet_is_a_links_no_more_once_an_edit_has_made_its_port_an_edge_port() {
    let pair = started("");
    let is_local = |subnet: &str| pair.shown().contains(&format!(r#""id":"default {subnet}""#));
    assert!(is_local("10.2.2.0/24"));
    let edits = [
        r#"{"op": "remove_switch", "switch": "r2"}"#,
        r#"{"op": "add_edge_port", "switch": "r1", "port": "up2"}"#,
    ];
    pair.edit(&edits.join(", "));
    eventually("its declaration ends", || (!is_local("10.2.2.0/24")).then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn an_opening_is_judged_with_the_far_end_that_only_lacks_a_carrier() {
    let mut pair = Pair::imported("ip route add default via 10.2.1.2");
    pair.start_agent(SELDOM);
    pair.start_agent_on("r2", SELDOM);
    pair.batch("link set up2 down");
    let is_shut = r#""set_port","port":"up2""#;
    let until_far_end = |is_down: bool| {
        eventually("r2 has followed", || {
            let shown = pair.cluster.run("show", &["r2"], "").stdout;
            (shown.contains(is_shut) == is_down).then_some(())
        })
    };
    until_far_end(true);
    pair.until_shown(is_shut, true);
    let opening = |switch| {
        format!(
            "{}\n",
            json!({"switch": switch, "ops": [{"op": "set_port", "port": "up2", "up": true}]})
        )
    };
    let until_judged = |flag, lines: &str, code, text| {
        eventually(&format!("{lines} exits with {code}"), || {
            let said = pair.cluster.run("submit", &[flag, "--atomic", "-"], lines);
            (said.code == code && said.stdout.contains(text)).then_some(())
        })
    };
    let both = opening("r1") + &opening("r2");
    pair.sh("r2", "ip route add 10.7.0.0/24 via 10.2.2.1");
    until_judged("--dry-run", &opening("r1"), 3, "at both ends");
    until_judged("--dry-run", &both, 1, "loop");
    pair.sh("r2", "ip route del 10.7.0.0/24");
    until_judged("--if-safe", &both, 0, "safe");
    let looping = json!({"switch": "r2", "ops": [{"op": "set_route", "dst": "10.7.0.0/24", "action": {"ports": ["up2"]}}]});
    until_judged("--dry-run", &looping.to_string(), 1, "loop");
    pair.batch("link set up2 up");
    for (switch, dumped) in [("r1", r#""state":"shut""#), ("r2", r#""state":"no_carrier""#)] {
        eventually("its agent has reported the port as up", || {
            (!pair.cluster.run("show", &[switch], "").stdout.contains(dumped)).then_some(())
        });
    }
    until_far_end(false);
}

#[needs("root", "nft", "ping")]
#[test]
fn nor_does_a_dry_run_or_a_plan_beside_a_daemon_while_the_route_is_only_proposed() {
    let mut pair = Pair::imported("ip route add 10.9.0.0/24 via 10.1.1.10 proto bgp");
    pair.sh(
        "r2",
        "ip route replace 10.1.1.0/24 via 10.2.1.1; ip route replace fd01:1::/64 via fd02:1::1",
    );
    let agent = pair.agent("r2", &pair.cluster);
    pair.spawn("r2", "agent", agent);
    pair.start_agent(SELDOM);
    let spread =
        json!({"switch": "r1", "ops": [crate::harness::route("10.1.2.0/24", &["up1", "up2"])]});
    let lost = ["10.2.2.0/24", "fd02:2::/64"]
        .map(|it| json!({"kind": "black_hole", "match": {"dst": it}}));
    let shut = json!({"switch": "r2", "ops": [{"op": "set_port", "port": "up2", "up": false}], "expect": lost});
    let dry_run = |lines: &str| pair.cluster.run("submit", &["--dry-run", "-"], lines);
    let plan = |lines: &str| pair.cluster.run("plan", &["-"], lines);
    let until_passed = |line: &serde_json::Value| {
        eventually("it passes alone", || (dry_run(&line.to_string()).code == 0).then_some(()))
    };
    [&spread, &shut].into_iter().for_each(until_passed);
    for both in [format!("{spread}\n{shut}"), format!("{shut}\n{spread}")] {
        assert!(dry_run(&both).exits(3).stdout.contains("a route by hand is static"));
        assert_ne!(plan(&both).code, 0);
    }

    pair.cluster.run("submit", &["--if-safe", "-"], &spread.to_string()).exits(0);
    assert_eq!(dry_run(&shut.to_string()).exits(3).json()[0]["reason"], "pending");
    plan(&shut.to_string()).exits(3);
    pair.batch("route replace 10.1.2.0/24 proto bgp nexthop via 10.2.1.2 nexthop via 10.2.2.2");
    until_passed(&shut);
}
