//! Settings of a Linux router that look harmless, and decide what becomes of a packet.

use hopcheck_feeds::Format;
use serde_json::json;

use crate::Model;
use crate::kernel::{INTERFACES, router};

const OUT: &str = "r:lan 192.0.2.1 src=10.1.0.7";
const FORWARDS: &str =
    r#"[{"family": "inet", "interface": "all", "forwarding": true, "rp_filter": "loose"}]"#;

fn with_interfaces(from: &str, to: &str, more: &[(&str, &str)]) -> Model {
    assert!(INTERFACES.contains(from));
    router("", &[&[("r/interfaces.txt", &INTERFACES.replace(from, to)[..])], more].concat())
}

#[test]
fn a_rule_of_nft_in_a_table_of_iptables_keeps_its_set() {
    let rule = |expr| json!({"rule": {"family": "ip", "table": "filter", "chain": "FORWARD", "expr": expr}});
    let from = json!({"op": "==", "left": {"payload": {"protocol": "ip", "field": "saddr"}}, "right": {"set": ["10.1.0.8", "10.1.0.9"]}});
    let nft = json!({"nftables": [
        {"chain": {"family": "ip", "table": "filter", "name": "FORWARD", "hook": "forward", "policy": "drop"}},
        rule(json!([{"xt": {"type": "match", "name": "conntrack"}}, {"accept": null}])),
        rule(json!([{"match": from}, {"accept": null}])),
    ]});
    let saved = "*filter\n:FORWARD DROP [0:0]\n-A FORWARD -m conntrack --ctstate ESTABLISHED -j ACCEPT\n-A FORWARD -j ACCEPT\nCOMMIT";
    router("", &[("r/nft.json", &nft.to_string()), ("r/iptables.txt", saved)])
        .expect(&[(OUT, "denied r"), ("r:lan 192.0.2.1 src=10.1.0.8", "delivered r:wan")]);
}

#[test]
fn a_loose_check_of_sources_is_strict_on_a_port_with_no_address() {
    let (netconf, stray) = (("r/netconf.json", FORWARDS), "r:lan 192.0.2.1 src=10.3.0.7");
    router("", &[netconf]).expect(&[(stray, "delivered r:wan")]);
    with_interfaces("inet 10.1.0.1/24", "", &[netconf])
        .expect(&[(stray, "denied r"), (OUT, "delivered r:wan")]);
}

#[test]
fn a_rule_may_call_a_port_by_another_name() {
    let rules = "0: from all lookup local\n5: from all iif lan0 prohibit\n9: from all lookup main";
    with_interfaces("veth", "altname lan0", &[("r/rules.txt", rules)])
        .expect(&[(OUT, "denied r"), ("r:dmz 192.0.2.1", "delivered r:wan")]);
}

#[test]
fn a_port_with_no_arp_finds_no_neighbours() {
    with_interfaces("wan: <", "wan: <BROADCAST,NOARP,", &[])
        .expect(&[(OUT, "unknown"), ("r:lan 10.3.0.7", "delivered r:dmz")]);
    with_interfaces("wan: <", "wan: <POINTOPOINT,NOARP,", &[]).expect(&[(OUT, "delivered r:wan")]);
}

#[test]
fn a_management_port_casts_no_doubt_by_its_link_layer() {
    let cabling = ("cabling.json", r#"{"management": ["dmz"]}"#);
    let model = with_interfaces("dmz: <", "dmz: <BROADCAST,NOARP,", &[cabling]);
    assert!(model.import.base.values().all(|it| it.unmodelled.is_empty()));
}

#[test]
fn a_broadcast_address_may_hide_a_host() {
    router(
        "broadcast 10.3.0.255 dev dmz table local\nbroadcast 192.0.2.1 dev dmz table local",
        &[],
    )
    .expect(&[(OUT, "unknown"), ("r:lan 10.3.0.255", "delivered r:dmz")]);
}

#[test]
fn a_bucket_may_be_too_small_for_a_packet() {
    for (burst, wanted) in
        [("50b", "unknown"), ("1599b", "delivered r:wan"), ("32Kb", "delivered r:wan")]
    {
        let qdisc = format!("qdisc tbf 1: dev wan root refcnt 2 rate 1Mbit burst {burst} lat 7ms");
        router("", &[("r/qdisc.txt", &qdisc)]).expect(&[(OUT, wanted)]);
    }
}

#[test]
fn a_port_may_have_ipv6_turned_off() {
    let by = |dumps: &[(&str, &str)], wanted| {
        let interfaces = INTERFACES
            .replace("<UP", "<BROADCAST,UP")
            .replace("inet 10.2", "inet6 fe80::2/64\n inet 10.2");
        router("", &[&[("r/interfaces.txt", &interfaces[..])], dumps].concat()).expect(&[
            ("r:lan 2001:db8::1", wanted),
            ("r:wan 2001:db8::1", "delivered r:wan"),
            (OUT, "delivered r:wan"),
        ])
    };
    by(&[], "unknown");
    by(&[("r/sysctl6.txt", "net.ipv6.conf.lan.disable_ipv6 = 1")], "denied r");
    by(&[("r/sysctl6.txt", "net.ipv6.conf.lan.disable_ipv6 = 0")], "delivered r:wan");
}

#[test]
fn a_port_may_be_exempt_from_ipsec() {
    let policy =
        ("r/xfrm.txt", "src 0.0.0.0/0 dst 192.0.2.0/24\n\tdir fwd action block priority 0");
    router("", &[policy, ("r/sysctl4.txt", "net.ipv4.conf.lan.disable_policy = 1")]).expect(&[
        (OUT, "unknown"),
        ("r:dmz 192.0.2.1", "denied r"),
        ("r:lan 10.3.0.7", "delivered r:dmz"),
    ]);
}

#[test]
fn a_table_that_frr_leaves_out_is_not_empty() {
    let hop = json!({"fib": true, "ip": "10.2.0.9", "interfaceName": "wan"});
    let routes =
        json!({"0.0.0.0/0": [{"prefix": "0.0.0.0/0", "selected": true, "nexthops": [hop]}]});
    let rules =
        "0: from all lookup local\n5: from 10.1.0.0/24 lookup 10000\n9: from all lookup main";
    let files = [
        ("r/interfaces.txt", INTERFACES),
        ("r/routes.json", &routes.to_string()),
        ("r/rules.txt", rules),
    ];
    Model::new(Format::Frr, &files)
        .expect(&[(OUT, "unknown"), ("r:dmz 192.0.2.1 src=10.3.0.7", "delivered r:wan")]);
}

#[test]
fn the_targets_of_nat_to_a_range_are_in_doubt() {
    let nat = "*nat\n:PREROUTING ACCEPT [0:0]\n-A PREROUTING -d 203.0.113.7/32 -j DNAT --to-destination 10.3.0.5-10.3.0.6\nCOMMIT";
    router("", &[("r/iptables-legacy.txt", nat)]).expect(&[
        ("r 10.3.0.5", "unknown"),
        ("r 10.3.0.6", "unknown"),
        ("r 10.3.0.7", "delivered r:dmz"),
    ]);
}

#[test]
fn a_nic_may_have_filters_of_its_own() {
    for (action, wanted) in [
        ("Drop", "unknown"),
        ("Direct to VF 0 queue 1", "unknown"),
        ("Direct to queue 3", "delivered r:wan"),
    ] {
        let rules = format!(
            "dev dmz\nTotal 0 rules\ndev lan\nTotal 1 rules\n\nFilter: 2045\n\tAction: {action}\n"
        );
        router("", &[("r/ethtool.txt", &rules)])
            .expect(&[(OUT, wanted), ("r:dmz 10.1.0.7", "delivered r:lan")]);
    }
}

#[test]
fn a_firewall_that_only_one_of_two_dumps_has_has_not_been_removed() {
    let routes = ("r/routes.txt", "default dev wan");
    let empty = ("r/nft.json", r#"{"nftables": []}"#);
    let changes = |first: &[_], second: &[_]| {
        let [first, second] = [first, second].map(crate::folder);
        let import = hopcheck_feeds::import(Format::Linux, &[first.path(), second.path()]).unwrap();
        Vec::from_iter(import.changes.into_iter().flat_map(|it| it.ops))
    };
    assert_eq!(changes(&[routes], &[routes]), []);
    assert_eq!(changes(&[routes, empty], &[routes, empty]), []);
    assert!(matches!(
        changes(&[routes, empty], &[routes])[..],
        [hopcheck_model::Op::SetUnmodelled(_)]
    ));
}

#[test]
fn an_acl_on_a_port_of_eos_is_unmodelled() {
    let route = |port| json!({"routeType": "connected", "routeAction": "forward", "vias": [{"interface": port}]});
    let routes = json!({"10.1.0.0/24": route("Ethernet1"), "10.2.0.0/24": route("Ethernet2")});
    let routes = json!({"vrfs": {"default": {"routes": routes}}}).to_string();
    for (settings, wanted) in [
        ("interface Ethernet1\n   ip access-group guard in", "unknown"),
        ("interface Ethernet1\n   ipv6 access-group guard in", "delivered r:Ethernet2"),
        ("interface Management1\n   ip access-group guard in", "delivered r:Ethernet2"),
        (
            "interface Ethernet1\nsystem control-plane\n   ip access-group guard in",
            "delivered r:Ethernet2",
        ),
    ] {
        Model::new(Format::Eos, &[("r/routes.json", &routes), ("r/config.txt", settings)])
            .expect(&[("r:Ethernet1 10.2.0.7", wanted)]);
    }
}

#[test]
fn a_port_may_be_forced_to_forward_ipv6() {
    let netconf = r#"[{"family": "inet", "interface": "all"}, {"family": "inet6", "interface": "all", "forwarding": false}]"#;
    let forced = "net.ipv6.conf.all.force_forwarding = 1\nnet.ipv6.conf.dmz.force_forwarding = 0\nnet.ipv6.conf.lan.force_forwarding = 1";
    router("", &[("r/netconf.json", netconf), ("r/sysctl6.txt", forced)])
        .expect(&[("r:lan 2001:db8::1", "delivered r:wan"), ("r:dmz 2001:db8::1", "discard r")]);
}

#[test]
fn a_dormant_port_forwards_if_it_has_a_carrier() {
    for (state, wanted) in [
        ("<NO-CARRIER,UP,LOWER_UP> state DORMANT", "delivered r:wan"),
        ("<NO-CARRIER,UP> state DORMANT", "no_live_port r"),
        ("<NO-CARRIER,UP,LOWER_UP> state DOWN", "no_live_port r"),
    ] {
        with_interfaces("wan: <UP,LOWER_UP>", &format!("wan: {state}"), &[])
            .expect(&[(OUT, wanted)]);
    }
}

#[test]
fn an_address_whose_local_route_is_deleted_is_not_the_routers_to_take() {
    let interfaces = INTERFACES.replace("2: lan", " inet 10.9.0.1/32\n inet 10.9.0.2/32\n2: lan");
    let own =
        ["10.9.0.1", "10.1.0.1"].map(|it| format!("local {it} dev lo table local\n")).concat();
    router(&own, &[("r/interfaces.txt", &interfaces)]).expect(&[
        ("r:lan 10.9.0.1", "delivered r"),
        ("r:lan 10.9.0.2", "delivered r:wan"),
        ("r:lan 10.3.0.1", "unknown"),
        ("r:lan 10.3.0.2", "delivered r:dmz"),
    ]);
    router("", &[("r/interfaces.txt", &interfaces)]).expect(&[("r:lan 10.9.0.2", "delivered r")]);
}
