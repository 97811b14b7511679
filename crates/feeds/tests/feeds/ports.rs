//! Where a router's ports aren't simply the network's, and where a link is more than its two ends.

use hopcheck_feeds::Format;

use crate::Model;

const DROPS_LEAVING: &str =
    "*filter\n:FORWARD ACCEPT [0:0]\n-A FORWARD -o p -d 10.0.0.0/28 -j DROP\nCOMMIT\n";

fn interfaces(own: u8, port: &str) -> String {
    format!(
        "1: lan: <UP,LOWER_UP>\n veth\n inet 10.9.{own}.1/24\n2: {port}\n inet 10.0.0.{own}/24\n"
    )
}

/// `a` and `b` share a /24 on `p`. Later files replace earlier ones.
fn pair(routes_of_a: &str, more: &[(&str, &str)]) -> Model {
    let [a, b] = [1, 2].map(|it| interfaces(it, "p: <UP,LOWER_UP>"));
    let routes = format!("10.0.0.0/24 dev p\n{routes_of_a}");
    let files = [
        ("a/interfaces.txt", &a[..]),
        ("a/routes.txt", &routes),
        ("b/interfaces.txt", &b),
        ("b/routes.txt", "10.0.0.0/24 dev p\n10.9.2.0/24 dev lan"),
    ];
    Model::new(Format::Linux, &[&files, more].concat())
}

fn linked(more: &[(&str, &str)]) -> Model {
    pair("10.9.2.0/24 via 10.0.0.2 dev p", more)
}

#[test]
fn a_lan_with_two_routers_is_no_link() {
    let lan = pair("", &[]);
    assert_eq!(lan.links(), [""; 0]);
    lan.expect(&[("a:lan 10.0.0.9", "delivered a:p")]);
    assert_eq!(linked(&[]).links(), ["a:p b:p"]);
}

#[test]
fn hosts_on_a_link_are_behind_its_filters_and_its_port() {
    linked(&[("a/iptables-legacy.txt", DROPS_LEAVING)]).expect(&[
        ("a:lan 10.0.0.9 src=10.9.1.7", "denied a"),
        ("a:lan 10.0.0.1 src=10.9.1.7", "delivered a"),
        ("a:lan 10.0.0.99 src=10.9.1.7", "delivered a"),
        ("a:lan 10.9.2.7 src=10.9.1.7", "delivered b:lan"),
    ]);
    linked(&[("a/interfaces.txt", &interfaces(1, "p: <NO-CARRIER,UP>"))])
        .expect(&[("a:lan 10.0.0.9", "no_live_port a")]);
}

#[test]
fn a_port_that_is_gone_is_down_unless_it_may_have_another_name() {
    let with = |interfaces: &str, wanted| {
        let model = linked(&[]).under_agent(
            "b",
            &[("interfaces.txt", interfaces)],
            &[("10.9.2.0/24", "lan")],
        );
        model.expect(&[("a:lan 10.9.2.7", wanted), ("b:lan 10.9.2.7", "delivered b:lan")]);
    };
    with(&interfaces(2, "p: <UP,LOWER_UP>"), "delivered b:lan");
    with("1: lan: <UP,LOWER_UP>", "no_live_port a");
    with(&interfaces(2, "wan: <BROADCAST>"), "no_live_port a");
    with(&interfaces(2, "wan: <UP,LOWER_UP>"), "unknown");
    with(&interfaces(2, "p: <UP,LOWER_UP> master lan"), "unknown");
}

#[test]
fn what_leaves_by_a_port_that_the_network_lacks_is_unknown() {
    let interfaces = interfaces(2, "p: <UP,LOWER_UP>") + "3: new: <UP,LOWER_UP>";
    let routes = [("10.9.2.0/24", "lan"), ("10.9.2.128/25", "new")];
    linked(&[])
        .under_agent("b", &[("interfaces.txt", &interfaces)], &routes)
        .expect(&[("a:lan 10.9.2.200", "unknown"), ("a:lan 10.9.2.7", "delivered b:lan")]);
}

#[test]
fn a_rule_on_a_shared_segment_meets_what_is_routed_over_it() {
    let c = interfaces(3, "p: <UP,LOWER_UP>");
    let third = [("c/interfaces.txt", &c[..]), ("c/routes.txt", "10.0.0.0/24 dev p")];
    linked(&third).expect(&[("a:lan 10.9.2.7", "delivered b:lan")]);
    let tc = ("b/qdisc.txt", "qdisc ingress ffff: dev p parent ffff:fff1");
    linked(&[&third[..], &[tc]].concat()).expect(&[("a:lan 10.9.2.7", "unknown")]);
}

#[test]
fn a_cable_leads_to_the_macvlan_that_has_the_address() {
    let b = interfaces(2, "m@p: <UP,LOWER_UP>\n macvlan mode vepa") + "3: p: <UP,LOWER_UP>";
    linked(&[
        ("cabling.json", r#"{"links": [["a", "p", "b", "p"]]}"#),
        ("b/interfaces.txt", &b),
        ("b/routes.txt", "10.9.2.0/24 dev lan"),
        (
            "b/rules.txt",
            "0: from all lookup local\n5: from all iif m prohibit\n9: from all lookup main",
        ),
    ])
    .expect(&[("a:lan 10.9.2.7", "denied b")]);
}

#[test]
fn a_multipath_route_needs_gateways_to_cross_a_link() {
    let routes = "10.9.2.0/25 via 10.0.0.2 dev p\n10.9.2.128/25 nexthop dev p nexthop dev lan";
    pair(routes, &[]).expect(&[("a 10.9.2.200", "unknown"), ("a 10.9.2.7", "delivered b:lan")]);
}

#[test]
fn a_bridges_member_may_be_up_and_take_nothing() {
    for (member, wanted) in [
        ("forwarding locked off", "delivered b:lan"),
        ("blocking locked off", "delivered b:lan"),
        ("disabled locked off", "unknown"),
        ("forwarding locked on", "unknown"),
        ("forwarding learning on flood off", "delivered b:lan"),
        ("forwarding learning off flood on", "delivered b:lan"),
        ("forwarding learning off flood off", "unknown"),
    ] {
        let b = interfaces(2, "p: <UP,LOWER_UP>\n bridge")
            + &format!("3: m: <UP,LOWER_UP> master p\n bridge_slave state {member}");
        linked(&[("b/interfaces.txt", &b)]).expect(&[("a:lan 10.9.2.7", wanted)]);
    }
}

#[test]
fn a_gateway_may_be_dead_or_have_a_wrong_static_entry() {
    let b = interfaces(2, "p: <UP,LOWER_UP>\n inet6 fe80::ff:fe00:2/64");
    let routes = "10.9.2.0/24 via 10.0.0.2 dev p\ndefault via 10.9.1.9 dev lan";
    for (dst, dev, state, mac, wanted) in [
        ("10.9.1.9", "lan", "STALE", 9, ["delivered a:lan", "delivered b:lan"]),
        ("10.9.1.8", "lan", "FAILED", 0, ["delivered a:lan", "delivered b:lan"]),
        ("10.9.1.9", "lan", "FAILED", 0, ["unknown", "delivered b:lan"]),
        ("10.0.0.2", "p", "PERMANENT", 2, ["delivered a:lan", "delivered b:lan"]),
        ("10.0.0.2", "p", "PERMANENT", 3, ["delivered a:lan", "unknown"]),
    ] {
        let entry = serde_json::json!([{"dst": dst, "dev": dev, "lladdr": format!("02:00:00:00:00:0{mac}"), "state": [state]}]);
        pair(routes, &[("b/interfaces.txt", &b), ("a/neigh.json", &entry.to_string())])
            .expect(&[("a 192.0.2.1", wanted[0]), ("a 10.9.2.7", wanted[1])]);
    }
}

#[test]
fn a_tunnel_is_no_cable() {
    let bridged = "p: <UP,LOWER_UP>\n bridge\n inet 10.0.0.N/24\n3: vx: <UP,LOWER_UP> master p\n vxlan id 1\n4: x: <UP>";
    for port in ["p: <POINTOPOINT,UP,LOWER_UP>\n tun type tun\n inet 10.0.0.N/24", bridged] {
        let [a, b] = ["1", "2"].map(|it| {
            format!("1: lan: <UP,LOWER_UP>\n2: {}", port.replace("0.N", &format!("0.{it}")))
        });
        linked(&[("a/interfaces.txt", &a), ("b/interfaces.txt", &b)])
            .expect(&[("a:lan 10.9.2.7", "unknown"), ("b:lan 10.9.2.7", "delivered b:lan")]);
    }
}

#[test]
fn a_rule_ahead_of_the_local_table_may_keep_arp_from_being_answered() {
    for (rule, wanted) in [
        ("9: from all iif p lookup 7", "delivered b:lan"),
        ("3: from all iif lan fwmark 0x1 lookup 7", "delivered b:lan"),
        ("3: from all to 10.9.2.128/25 lookup 7", "delivered b:lan"),
        ("3: from all iif p lookup 7", "unknown"),
    ] {
        let rules = format!("{rule}\n5: from all lookup local\n32766: from all lookup main");
        let routes = "10.0.0.0/24 dev p\n10.9.2.0/24 dev lan\ndefault via 10.9.2.9 dev lan table 7";
        linked(&[("b/rules.txt", &rules), ("b/routes.txt", routes)])
            .expect(&[("a:lan 10.9.2.7", wanted)]);
    }
}
