//! Each format's traps, on small dumps. The tables are compared as lines of text.

use hopcheck_feeds::{Format, Import};
use hopcheck_model::json::Json;
use serde_json::{Value, json};

fn read(format: Format, files: &[(&str, &str)]) -> Import {
    try_read(format, files).unwrap()
}

fn try_read(format: Format, files: &[(&str, &str)]) -> anyhow::Result<Import> {
    crate::Model::try_new(format, files).map(|it| it.import)
}

/// A switch's routes, its filters from the highest priority down, and its unmodelled rules.
fn tables(import: &Import, switch: &str) -> Vec<String> {
    let network = &import.network;
    let tables = &import.base[&network.switch_id(switch).unwrap()];
    let routes = tables.routes.iter().map(|((vrf, dst), action)| {
        format!("{} {dst} {}", network.vrf_name(*vrf), Json(network, action))
    });
    let mut filters: Vec<_> = tables.filters.values().collect();
    filters.sort_by_key(|filter| -filter.priority);
    let filters = filters.into_iter().map(|it| {
        let ports = it.ports.as_ref().map_or("*".into(), ToString::to_string);
        format!("{:?} {ports} {} {}", it.stage, Json(network, &it.matching), it.action)
    });
    let gaps =
        tables.unmodelled.values().map(|it| format!("unmodelled {}", Json(network, &it.matching)));
    routes.chain(filters).chain(gaps).map(|line| line.replace('"', "")).collect()
}

const ADDRESSES: &str = "\
1: lo: <LOOPBACK,UP,LOWER_UP> mtu 65536
    inet 10.9.9.1/32 scope global lo
2: a: <UP,LOWER_UP> mtu 1500
    inet 10.0.0.1/29 scope global a
3: b: <UP,LOWER_UP> mtu 1500 master red state UP
4: red: <MASTER,UP,LOWER_UP> mtu 65536
    vrf table 10
5: vx: <UP,LOWER_UP> mtu 1500 master br
    vxlan id 7 local 10.9.9.1 dstport 4789
6: br: <UP,LOWER_UP> mtu 1500 master red
";

#[test]
fn kernel_routes_go_by_type_metric_and_table() {
    let routes = "\u{feff}default via 10.0.0.2 dev a metric 20\r
blackhole default metric 30\r
10.0.0.0/29 dev a proto kernel scope link\r
10.5.0.0/16 proto bgp\r
\tnexthop via inet6 fe80::2 dev a weight 1\r
\tnexthop via 10.0.0.3 dev c weight 1 dead\r
unreachable default table red metric 4278198272\r
10.6.0.0/16 dev red\r
10.7.0.0/16 via 10.9.9.2 dev br table 10 proto bgp onlink\r
10.8.0.0/16 encap mpls 100 via 10.0.0.2 dev a\r
10.4.0.0/16 dev a table 77\r
fe80::/64 dev a metric 256 pref medium\r
prohibit default dev lo metric 1024 pref medium\r
";
    let peer = "2: x: <UP,LOWER_UP> mtu 1500\n    inet 10.0.0.2/29\n    inet6 fe80::2/64\n";
    let files = [
        ("r/routes.txt", routes),
        ("r/interfaces.txt", ADDRESSES),
        ("s/route4.json", "[]"),
        ("s/interfaces.txt", peer),
    ];
    let wanted = [
        "default 0.0.0.0/0 {ports:[a]}",
        "default 10.0.0.0/29 deliver",
        "default 10.0.0.1/32 deliver",
        "default 10.0.0.2/32 {ports:[a]}",
        "default 10.5.0.0/16 {ports:[a]}",
        "default 10.6.0.0/16 {lookup:red}",
        "default 10.8.0.0/16 deliver",
        "default 10.9.9.1/32 {decap:true,ports:[decap (out)]}",
        "default ::/0 deny",
        "red 10.7.0.0/16 {encap:[{vrf:default,dst:10.9.9.2,src:10.9.9.1,proto:17,sport:32768,dport:4789,dscp:0}]}",
        "red ::/0 {lookup:default}",
        "unmodelled {dst:10.4.0.0/16}",
        "unmodelled {vrf:default,dst:10.8.0.0/16}",
    ];
    assert_eq!(tables(&read(Format::Linux, &files), "r"), wanted);
}

#[test]
fn a_next_hop_without_carrier_draws_packets_unless_it_is_dead() {
    let routes = "\
10.1.0.0/16 nexthop via 10.0.1.2 dev a linkdown nexthop via 10.0.2.2 dev b
10.2.0.0/16 nexthop via 10.0.1.2 dev a dead linkdown nexthop via 10.0.2.2 dev b
10.3.0.0/16 via 10.0.1.2 dev a linkdown
10.3.0.0/16 via 10.0.2.2 dev b metric 9
10.4.0.0/16 via 10.0.1.2 dev a dead linkdown
10.4.0.0/16 via 10.0.2.2 dev b metric 9
10.5.0.0/16 via 10.0.1.2 dev a dead linkdown";
    let import = read(Format::Linux, &[("r/routes.txt", routes)]);
    let wanted = [
        "default 10.1.0.0/16 {ports:[a (dead),b]}",
        "default 10.2.0.0/16 {ports:[b]}",
        "default 10.3.0.0/16 {ports:[a]}",
        "default 10.4.0.0/16 {ports:[b]}",
    ];
    assert_eq!(tables(&import, "r"), wanted);
    let switch = import.network.switch(import.network.switch_id("r").unwrap());
    assert_eq!(Vec::from_iter(switch.ports.keys()), ["a", "b"]);
}

#[test]
fn an_old_kernel_lists_each_ipv6_path_as_a_route() {
    let routes = "\
fd01::/64 via fe80::1 dev a proto bgp metric 20 pref medium
fd01::/64 via fe80::2 dev b proto bgp metric 20 pref medium
fd01::/64 via fe80::3 dev c proto bgp metric 30 pref medium
fd02::/64 via fe80::1 dev a proto ra metric 20 pref medium
fd02::/64 via fe80::2 dev b proto ra metric 20 pref medium";
    let wanted = [
        "default fd01::/64 {ports:[a,b]}",
        "default fd02::/64 deliver",
        "unmodelled {vrf:default,dst:fd02::/64}",
    ];
    assert_eq!(tables(&read(Format::Linux, &[("r/routes.txt", routes)]), "r"), wanted);
}

#[test]
fn lone_carriage_returns_end_lines() {
    let routes = "blackhole 10.1.0.0/16\rblackhole 10.2.0.0/16\r";
    let import = read(Format::Linux, &[("r/routes.txt", routes)]);
    let wanted = ["default 10.1.0.0/16 discard", "default 10.2.0.0/16 discard"];
    assert_eq!(tables(&import, "r"), wanted);
}

#[test]
fn an_empty_dump_is_a_failed_command_and_no_empty_table() {
    for (format, file) in [(Format::Linux, "r/routes.txt"), (Format::Frr, "r/routes.json")] {
        let error = try_read(format, &[(file, "\n")]).err().unwrap();
        assert!(format!("{error:#}").contains(&format!("{file} is empty")));
    }
}

#[test]
fn so_is_text_that_has_nothing_of_its_format_or_is_coloured() {
    let fails = |format, files: &[(&str, &str)], words: &str| {
        assert!(format!("{:#}", try_read(format, files).err().unwrap()).contains(words), "{words}");
    };
    let (routes, failed) = (("r/route4.json", "[]"), "sh: command not found");
    fails(Format::Linux, &[routes, ("r/interfaces.txt", failed)], "lists no interface");
    let coloured = "2: a: <UP>\n    \x1b[35minet 10.0.0.1/29\x1b[0m";
    fails(Format::Linux, &[routes, ("r/interfaces.txt", coloured)], "colour codes");
    fails(Format::Ovs, &[("s.ports.txt", failed)], "lists no port");
    fails(Format::Linux, &[routes, ("r/lldp.txt", failed)], "not what `lldpctl` prints");
    fails(Format::Linux, &[("r/route4.json", r#"[{"dst": "default", "dev": "a\u0000"}]"#)], "NUL");
    let stray = r#"{"nftables": [{"rule": {"family": "ip", "table": "t", "chain": "c"}}]}"#;
    fails(Format::Linux, &[routes, ("r/nft.json", stray)], "in no chain");
}

#[test]
fn misnamed_and_missing_dumps_are_named() {
    let (routes, nft) = ("blackhole 10.1.0.0/16", r#"{"nftables": []}"#);
    let files = [
        ("r/routes.txt", routes),
        ("r/nft.json", nft),
        ("s/routes.txt", routes),
        ("s/nftables.json", nft),
    ];
    let cabled = [&files[..], &[("cabling.json", r#"{"links": [["r", "a", "s", "b"]]}"#)]].concat();
    assert!(
        read(Format::Linux, &cabled).notes.contains("a cable ends at r's a, which its dumps lack")
    );
    let wanted = [
        "s: nft.json is unmodelled: the import has this dump elsewhere; collect it here too, even if it lists nothing",
        "these files were passed over: nftables.json",
        "these switches have no iptables-legacy.txt, so they have no `iptables-legacy` rules: r, s",
        "these switches have no link, so their cabling may be missing: r, s",
        "these switches have no netconf.json, so they forward, and check no reverse path: r, s",
        "these switches have no qdisc.txt, so `tc` does nothing there: r, s",
        "these switches have no rule4.json, so they have the standard `ip rule`s: r, s",
        "these switches have no xfrm.txt, so they have no IPsec policies: r, s",
    ];
    let import = hopcheck_feeds::import(Format::Linux, &[crate::folder_of_just(&files).path()]);
    assert_eq!(Vec::from_iter(import.unwrap().notes), wanted);
}

#[test]
fn an_unnumbered_neighbour_is_outside_only_if_the_cabling_says_so() {
    let routes = "10.1.0.0/16 via 169.254.0.1 dev a onlink";
    let with = |cables: &str| {
        let cabling = format!(r#"{{"links": [{cables}]}}"#);
        let files =
            [("r/routes.txt", routes), ("s/routes.txt", routes), ("cabling.json", &cabling)];
        tables(&read(Format::Linux, &files), "r").pop().unwrap()
    };
    assert_eq!(with(""), "unmodelled {vrf:default,dst:10.1.0.0/16}");
    assert_eq!(with(r#"["r", "a", "s", "a"]"#), "default 10.1.0.0/16 {ports:[a]}");
    assert_eq!(with(r#"["r", "a", "isp", "x"]"#), "default 10.1.0.0/16 {ports:[a]}");
}

fn nft(rules: &[(&str, Value)]) -> Vec<String> {
    nft_with_flags(json!([]), rules)
}

fn nft_with_flags(flags: Value, rules: &[(&str, Value)]) -> Vec<String> {
    let object = |more: Value| {
        let mut object = json!({"family": "inet", "table": "t"});
        object.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        object
    };
    let mut all = vec![
        json!({"table": {"family": "inet", "name": "t", "flags": flags}}),
        json!({"chain": object(json!({"name": "main", "hook": "forward", "prio": 0, "policy": "accept"}))}),
        json!({"chain": object(json!({"name": "side"}))}),
        json!({"chain": object(json!({"name": "later", "hook": "forward", "prio": 5, "policy": "accept"}))}),
        json!({"set": object(json!({"name": "bad", "elem": [{"range": ["192.0.2.1", "192.0.2.3"]}]}))}),
    ];
    all.extend(rules.iter().zip(1..).map(|((chain, expr), handle)| json!({"rule": object(json!({"chain": chain, "handle": handle, "expr": expr}))})));
    let interfaces = "2: a: <UP,LOWER_UP>\n3: b: <UP,LOWER_UP>\n";
    let ruleset = json!({ "nftables": all }).to_string();
    tables(
        &read(
            Format::Linux,
            &[("r/route4.json", "[]"), ("r/interfaces.txt", interfaces), ("r/nft.json", &ruleset)],
        ),
        "r",
    )
}

fn is(op: &str, protocol: &str, field: &str, right: Value) -> Value {
    let left = match protocol {
        "meta" | "ct" => json!({protocol: {"key": field}}),
        _ => json!({"payload": {"protocol": protocol, "field": field}}),
    };
    json!({"match": {"op": op, "left": left, "right": right}})
}

#[test]
fn nftables_chains_are_flattened_in_order() {
    let rules = [
        ("main", json!([is("in", "ct", "state", json!(["established"])), {"accept": null}])),
        ("main", json!([is("==", "meta", "iifname", json!("a")), {"jump": {"target": "side"}}])),
        ("main", json!([is("==", "ip", "saddr", json!("@bad")), {"counter": {}}, {"drop": null}])),
        ("side", json!([is("==", "udp", "dport", json!(53)), {"accept": null}])),
        ("later", json!([is(">", "udp", "sport", json!(65000)), {"reject": null}])),
    ];
    let wanted = [
        "In a {proto:17,sport:[65001,65535],dport:53} deny",
        "In a {proto:17,dport:53} permit",
        "In a,b {dst:0.0.0.0/0,src:192.0.2.1/32} deny",
        "In a,b {dst:0.0.0.0/0,src:192.0.2.2/31} deny",
        "In a,b {proto:17,sport:[65001,65535]} deny",
    ];
    assert_eq!(nft(&rules), wanted);
}

#[test]
fn nftables_leaving_ports_make_out_filters_and_the_unknown_is_declared() {
    let rules = [
        (
            "main",
            json!([is("!=", "meta", "oifname", json!("a")), is("==", "meta", "l4proto", json!("icmp")), {"drop": null}]),
        ),
        (
            "main",
            json!([is("==", "tcp", "dport", json!(80)), is("==", "tcp", "window", json!(0)), {"drop": null}]),
        ),
    ];
    assert_eq!(
        nft(&rules),
        ["Out b {proto:1} deny", "unmodelled {proto:6,dport:80}", "unmodelled {proto:6,dport:80}"]
    );
}

#[test]
fn an_nftables_verdict_does_not_hide_an_unknown_statement() {
    let port = |number: u16| is("==", "tcp", "dport", json!(number));
    let xt = |name: &str| json!({"xt": {"type": "match", "name": name}});
    let rules = [
        ("main", json!([xt("conntrack"), port(1), {"drop": null}])),
        (
            "main",
            json!([port(2), {"mangle": {}}, is("==", "ip", "dscp", json!(1)), {"accept": null}]),
        ),
        ("main", json!([xt("comment"), port(3), {"drop": null}])),
    ];
    let wanted = [
        "In a,b {proto:6,dport:3} deny",
        "unmodelled {proto:6,dport:1}",
        "unmodelled {proto:6,dport:2}",
    ];
    assert_eq!(nft(&rules), wanted);
    // An `accept` matters only ahead of a rule that would drop the packet.
    let rules = [
        ("main", json!([xt("conntrack"), port(1), {"accept": null}])),
        ("main", json!([port(1), {"drop": null}])),
    ];
    assert!(nft(&rules).contains(&"unmodelled {proto:6,dport:1}".to_owned()));
}

#[test]
fn an_nftables_chain_beneath_a_port_is_unmodelled() {
    let on = |dev: &str| {
        let chain = json!({"family": "netdev", "table": "t", "name": "c", "hook": "ingress", "dev": dev, "policy": "drop"});
        let ruleset = json!({"nftables": [{"chain": chain}]}).to_string();
        let interfaces = "2: a: <UP,LOWER_UP> master bond\n3: bond: <UP,LOWER_UP>\n";
        let files =
            [("r/route4.json", "[]"), ("r/interfaces.txt", interfaces), ("r/nft.json", &ruleset)];
        tables(&read(Format::Linux, &files), "r")
    };
    assert_eq!(on("bond")[0], "In bond {} deny");
    assert_eq!(on("a"), ["unmodelled {}"]);
}

#[test]
fn a_dormant_nftables_table_filters_nothing() {
    let rules = [("main", json!([{"drop": null}]))];
    assert_eq!(nft_with_flags(json!("owner"), &rules), ["In a,b {} deny"]);
    assert_eq!(nft_with_flags(json!("dormant"), &rules), [""; 0]);
    assert_eq!(nft_with_flags(json!("t"), &rules), ["unmodelled {}"]);
}

#[test]
fn frr_gives_only_what_is_selected_and_installed() {
    let entry = |selected, hops: Value| json!({"prefix": "10.1.0.0/16", "protocol": "bgp", "selected": selected, "installed": true, "nexthops": hops});
    let hops = json!([{"fib": true, "recursive": true, "ip": "10.9.0.1"}, {"fib": true, "interfaceName": "a"}, {"interfaceName": "b"}]);
    let rib = json!({"10.1.0.0/16": [entry(false, json!([{"fib": true, "unreachable": true}])), entry(true, hops)]});
    for text in [format!("{rib}\n{{}}"), json!({ "default": rib }).to_string()] {
        assert_eq!(
            tables(&read(Format::Frr, &[("r/routes.json", &text)]), "r"),
            ["default 10.1.0.0/16 {ports:[a]}"]
        );
    }
}

#[test]
fn sonic_keys_and_parallel_lists() {
    let database = json!({
        "INTF_TABLE:Ethernet4:10.0.0.0/31": {},
        "ROUTE_TABLE:Vrf1:2001:db8::5/64": {"blackhole": "true"},
        "ROUTE_TABLE:10.1.0.0/16": {"nexthop": "10.0.0.1,10.0.0.3", "ifname": ",Ethernet4"},
        "ROUTE_TABLE:10.3.0.0/16": {"nexthop": "10.0.0.1", "ifname": ""},
        "ROUTE_TABLE:10.4.0.0/16": {"nexthop": "10.0.0.1", "ifname": "Ethernet4"},
        "ROUTE_TABLE:10.2.0.9": {"value": {"nexthop_group": "g"}},
        "NEXTHOP_GROUP_TABLE:g": {"nexthop": "", "ifname": "Ethernet8,Ethernet4"},
        "SOME_NEW_TABLE:t:r": {}});
    let wanted = [
        "default 10.0.0.0/32 deliver",
        "default 10.1.0.0/16 deliver",
        "default 10.2.0.9/32 {ports:[Ethernet4,Ethernet8]}",
        "default 10.3.0.0/16 deliver",
        "default 10.4.0.0/16 {ports:[Ethernet4]}",
        "Vrf1 2001:db8::/64 discard",
        "unmodelled {}",
        "unmodelled {vrf:default,dst:10.1.0.0/16}",
        "unmodelled {vrf:default,dst:10.3.0.0/16}",
    ];
    assert_eq!(tables(&read(Format::Sonic, &[("r.json", &database.to_string())]), "r"), wanted);
}

#[test]
fn openflow_groups_know_which_buckets_are_live() {
    let ports = " 1(a): addr:0\n state: LINK_DOWN\n 2(b): addr:0\n state: LIVE\n";
    let groups = " group_id=1,type=select,bucket=actions=output:1,bucket=actions=output:2
 group_id=2,type=ff,bucket=watch_port:1,actions=output:1,bucket=watch_port:2,actions=output:2";
    let flows = " udp,tp_dst=0x10/0xfff0 actions=drop
 priority=9,tcp actions=CONTROLLER:65535
 priority=1,ip actions=resubmit(,1)
 table=1, priority=8,ip,nw_dst=10.0.0.0/8 actions=group:1
 table=1, priority=16,ip,nw_dst=10.1.0.0/16 actions=dec_ttl,group:2";
    let wanted = [
        "default 10.0.0.0/8 {ports:[a (dead),b]}",
        "default 10.1.0.0/16 {ports:[b]}",
        "In * {dst:0.0.0.0/0,proto:17,dport:[16,31]} deny",
        "In * {dst:10.1.0.0/16} permit",
        "In b {dst:10.0.0.0/8} ports [a (dead),b (dead)]",
        "In * {dst:0.0.0.0/0} permit",
        "In * {} discard",
        "unmodelled {dst:0.0.0.0/0,proto:6}",
    ];
    assert_eq!(
        tables(
            &read(
                Format::Ovs,
                &[("s.ports.txt", ports), ("s.groups.txt", groups), ("s.flows.txt", flows)]
            ),
            "s"
        ),
        wanted
    );
}

#[test]
fn an_eos_route_that_the_hardware_lacks_is_unmodelled() {
    let route = |port| json!({"routeType": "eBGP", "routeAction": "forward", "hardwareProgrammed": false, "vias": [{"interface": port}]});
    let routes = json!({"10.1.0.0/16": route("Ethernet1"), "10.2.0.0/16": route("Management1")});
    let dump = json!({"vrfs": {"default": {"routes": routes}}}).to_string();
    let tables = tables(&read(Format::Eos, &[("r/routes.json", &dump)]), "r");
    let wanted =
        ["default 10.2.0.0/16 {ports:[Management1]}", "unmodelled {vrf:default,dst:10.1.0.0/16}"];
    assert_eq!(tables[1..], wanted);
}

#[test]
fn eos_is_cabled_from_containerlab_and_a_link_between_vrfs_changes_the_vrf() {
    let routes = |vrf: &str| {
        let route = |kind| json!({"routeType": kind, "routeAction": "forward", "directlyConnected": true, "vias": [{"interface": "Ethernet1"}]});
        json!({"vrfs": {vrf: {"routes": {"10.0.0.0/31": route("connected"), "10.1.0.1/32": route("OSPF")}}}}).to_string()
    };
    let lab = "topology:\n  links:\n    - endpoints: [\"A:eth1\", \"b:eth1\"]\n";
    let import = read(
        Format::Eos,
        &[
            ("a/routes.json", &routes("default")),
            ("b/routes.json", &routes("red")),
            ("x.clab.yml", lab),
        ],
    );
    assert_eq!(tables(&import, "a")[1], "default 10.1.0.1/32 {lookup:red,ports:[Ethernet1]}");
}
