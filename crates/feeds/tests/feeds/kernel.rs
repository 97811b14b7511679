//! Linux's routes, rules and settings.

use hopcheck_feeds::Format;

use crate::Model;

pub const INTERFACES: &str = "\
1: lo: <LOOPBACK,UP,LOWER_UP>
2: lan: <UP,LOWER_UP>
    veth
    inet 10.1.0.1/24
3: wan: <UP,LOWER_UP>
    inet 10.2.0.1/24
4: dmz: <UP,LOWER_UP>
    inet 10.3.0.1/24
";

pub const ROUTES: &str = "\
default via 10.2.0.9 dev wan
10.1.0.0/24 dev lan proto kernel
10.2.0.0/24 dev wan proto kernel
10.3.0.0/24 dev dmz proto kernel
default via fe80::1 dev wan metric 1024 pref medium
";

pub fn router(more_routes: &str, files: &[(&str, &str)]) -> Model {
    let routes = format!("{ROUTES}{more_routes}");
    Model::new(
        Format::Linux,
        &[&[("r/interfaces.txt", INTERFACES), ("r/routes.txt", &routes)], files].concat(),
    )
}

#[test]
fn the_first_table_with_any_match_decides() {
    let routes = "10.9.0.0/24 via 10.3.0.9 dev dmz table default
local fd00::/16 dev lo table local pref medium
fd00:1::/32 via fe80::2 dev dmz pref medium
throw 10.8.0.0/16
10.8.1.0/24 via 10.3.0.9 dev dmz table default";
    router(routes, &[]).expect(&[
        ("r 10.9.0.1", "delivered r:wan"),
        ("r fd00:1::1", "delivered r"),
        ("r 10.8.1.1", "delivered r:dmz"),
        ("r 10.8.2.1", "discard r"),
    ]);
}

#[test]
fn policy_routing_is_followed_and_a_table_that_no_rule_names_is_idle() {
    let routes = "default via 10.3.0.9 dev dmz table 7\nblackhole default table 8";
    let rules = "0:\tfrom all lookup local
10:\tfrom all lookup main suppress_prefixlength 0
20:\tfrom 10.1.0.128/25 iif lan lookup 7
30:\tnot from all ipproto tcp prohibit
32766:\tfrom all lookup main";
    router(routes, &[("r/rules.txt", rules)]).expect(&[
        ("r:lan 192.0.2.1 src=10.1.0.200", "delivered r:dmz"),
        ("r:lan 10.2.0.5 src=10.1.0.200", "delivered r:wan"),
        ("r:lan 10.3.0.1 src=10.1.0.200", "delivered r"),
        ("r:lan 192.0.2.1 src=10.1.0.2 proto=6", "delivered r:wan"),
        ("r:dmz 192.0.2.1 src=10.1.0.200 proto=17", "denied r"),
    ]);
    router(routes, &[]).expect(&[("r 192.0.2.1", "unknown")]);
}

#[test]
fn the_standard_rules_count_in_the_order_that_they_have() {
    let moved = r#"[{"priority": 5, "src": "all", "table": "main"}, {"priority": 6, "src": "all", "table": "local"}]"#;
    let packet = serde_json::json!({"from": "r", "port": "lan", "dst": "10.2.0.1"});
    let trace = router("", &[("r/rule4.json", moved)]).trace(&packet);
    let ends = trace.paths.iter().map(|it| (it.end, it.hops.last().unwrap().out.clone()));
    assert_eq!(Vec::from_iter(ends), [(hopcheck_model::End::Delivered, Some("wan".into()))]);
    // Such a router answers no ARP.
    assert!(!trace.unmodelled.is_empty());
    let without_main = r#"[{"priority": 5, "src": "all", "table": "local"}]"#;
    router("", &[("r/rule4.json", without_main)]).expect(&[("r:lan 192.0.2.1", "no_route r")]);
    // The kernel misses a deleted rule only once another has been added.
    let only_deleted = r#"[{"priority": 0, "src": "all", "table": "local"}]"#;
    router("", &[("r/rule4.json", only_deleted)])
        .expect(&[("r:lan 192.0.2.1", "unknown"), ("r:lan 10.2.0.1", "delivered r")]);
}

#[test]
fn a_port_may_not_forward_or_may_check_the_reverse_path() {
    let netconf = r#"[{"family": "inet", "interface": "all", "forwarding": true, "rp_filter": "off"},
        {"family": "inet", "interface": "lan", "forwarding": false},
        {"family": "inet", "interface": "dmz", "forwarding": true, "rp_filter": "strict"},
        {"family": "inet6", "interface": "all", "forwarding": false}]"#;
    router("", &[("r/netconf.json", netconf)]).expect(&[
        ("r:lan 192.0.2.1", "discard r"),
        ("r:lan 10.2.0.1", "delivered r"),
        ("r 192.0.2.1", "delivered r:wan"),
        ("r:dmz 2001:db8::1", "discard r"),
        ("r:dmz 192.0.2.1 src=10.3.0.7", "delivered r:wan"),
        ("r:dmz 192.0.2.1 src=10.1.0.7", "denied r"),
    ]);
}

#[test]
fn an_odd_route_casts_doubt_only_on_the_packets_that_take_it() {
    let routes = "10.8.0.0/16 encap seg6local action End.DT4 table 9 dev wan
10.8.1.0/24 via 10.3.0.9 dev dmz mtu lock 1400 rt_offload
10.7.0.0/16 via 10.3.0.9 dev dmz novel 1
10.6.0.0/16 dev lo
10.5.0.0/16 via 10.3.0.9 dev dmz rt_offload_failed
default from fd00::/16 via fe80::2 dev dmz pref medium
100 as to 200 via inet 10.3.0.9 dev dmz
fd01::1 via fe80::2 dev dmz metric 0
    cache
fd02::/16 via fe80::2 dev dmz expires -3sec pref medium";
    router(routes, &[]).expect(&[
        ("r 10.8.0.1", "unknown"),
        ("r 10.8.1.1", "delivered r:dmz"),
        ("r 10.7.0.1", "unknown"),
        ("r 10.6.0.1", "unknown"),
        ("r 10.5.0.1", "unknown"),
        ("r 2001:db8::1 src=fd00::1", "unknown"),
        ("r fd01::1", "delivered r:wan"),
        ("r fd02::1", "delivered r:wan"),
    ]);
    router("what is this", &[]).expect(&[("r 192.0.2.1", "unknown")]);
}

#[test]
fn json_may_repeat_a_key_or_name_only_a_next_hop_object() {
    let routes = r#"[{"dst": "10.8.0.0/16", "encap": "ip", "dst": "192.0.2.1", "tos": 0, "dev": "wan"},
        {"dst": "default", "nhid": 3, "flags": []}]"#;
    let objects = r#"[{"id": 1, "gateway": "10.2.0.9", "dev": "wan"}, {"id": 2, "gateway": "10.3.0.9", "dev": "dmz"},
        {"id": 3, "group": [{"id": 1}, {"id": 2, "weight": 2}]}]"#;
    let files = [("r/route4.json", routes), ("r/nexthop.json", objects)];
    Model::new(Format::Linux, &files)
        .expect(&[("r 10.8.0.1", "unknown"), ("r 192.0.2.1", "delivered r:dmz, delivered r:wan")]);
}

#[test]
fn a_tunnel_is_followed_only_to_an_end_that_the_dumps_show() {
    let node = |own: u8, port: u16| {
        format!("1: up: <UP,LOWER_UP>\n inet 10.0.0.{own}/31\n2: lan: <UP,LOWER_UP>\n3: gre1: <UP,LOWER_UP>\n gre remote 10.0.0.9
4: vx: <UP,LOWER_UP>\n vxlan id 5 local 10.0.0.{own} dstport {port}\n inet 10.70.{own}.0/32")
    };
    let routes = "10.0.0.0/31 dev up\n10.1.0.0/16 via 10.0.0.1 dev vx proto bgp onlink\n10.2.0.0/16 via 10.70.1.0 dev vx onlink\n10.3.0.0/16 dev gre1";
    let with = |far_port| {
        let (a, b) = (node(0, 8472), node(1, far_port));
        let files = [
            ("a/interfaces.txt", &*a),
            ("a/routes.txt", routes),
            ("b/interfaces.txt", &b),
            ("b/routes.txt", "10.0.0.0/8 dev lan"),
        ];
        Model::new(Format::Linux, &files)
    };
    with(8472).expect(&[
        ("a 10.1.0.1", "delivered b:lan"),
        ("a 10.2.0.1", "unknown"),
        ("a 10.3.0.1", "unknown"),
    ]);
    let trace = with(8472).trace(&serde_json::json!({"from": "a", "dst": "10.1.0.1"}));
    assert_eq!(trace.paths[0].hops[1].headers[0].dport, 8472);
    with(4789).expect(&[("a 10.1.0.1", "unknown")]);
}

#[test]
fn a_default_route_with_several_next_hops_shows_its_family_in_any_release() {
    for ending in ["", " pref medium"] {
        let routes = format!(
            "default metric 5\n\tnexthop via fe80::2 dev dmz weight 1\n\tnexthop via fe80::3 dev lan weight 1{ending}"
        );
        router(&routes, &[]).expect(&[
            ("r 2001:db8::1", "delivered r:dmz, delivered r:lan"),
            ("r 192.0.2.1", "delivered r:wan"),
        ]);
    }
}

#[test]
fn a_later_rule_does_not_hide_a_route_that_selects_by_source() {
    let rules = "0:\tfrom all lookup local\n5:\tfrom all lookup main suppress_prefixlength 0\n6:\tfrom fd00::/8 blackhole";
    router("fd01::/16 from fd00::/16 via fe80::2 dev dmz pref medium", &[("r/rules6.txt", rules)])
        .expect(&[
            ("r:lan fd01::1 src=fd00::1", "unknown"),
            ("r:lan fd01::1 src=fd02::1", "discard r"),
        ]);
}

#[test]
fn nor_does_a_longer_route_that_throws_packets_to_one_that_selects_by_tos() {
    router("throw 10.8.0.9\n10.8.0.0/24 tos 0x10 via 10.3.0.9 dev dmz table default", &[])
        .expect(&[("r 10.8.0.9 dscp=4", "unknown"), ("r 10.8.0.9", "discard r")]);
}

#[test]
fn an_l3mdev_rule_is_only_for_packets_in_a_vrf() {
    let interfaces =
        format!("{INTERFACES}5: red: <UP,LOWER_UP>\n vrf table 10\n6: t: <UP,LOWER_UP> master red");
    let routes = format!("{ROUTES}10.8.0.0/16 dev t table 10");
    let with = |more: &str| {
        let rules = format!(
            "1000:\tfrom all lookup [l3mdev-table]\n{more}32765:\tfrom all lookup local\n32766:\tfrom all lookup main"
        );
        Model::new(
            Format::Linux,
            &[
                ("r/interfaces.txt", &interfaces),
                ("r/routes.txt", &routes),
                ("r/rules.txt", &rules),
            ],
        )
    };
    with("").expect(&[
        ("r:t 192.0.2.1 vrf=red", "delivered r:wan"),
        ("r:lan 10.8.0.1", "delivered r:wan"),
    ]);
    with("2000:\tfrom all lookup [l3mdev-table] unreachable\n").expect(&[
        ("r:t 192.0.2.1 vrf=red", "no_route r"),
        ("r:t 10.8.0.1 vrf=red", "delivered r:t"),
        ("r:lan 192.0.2.1", "delivered r:wan"),
    ]);
}
