//! What a VXLAN tunnel between two Linux routers needs of its ends.

use hopcheck_feeds::Format;
use hopcheck_feeds::linux::{IpNextHop, IpRoute};
use hopcheck_model::{Action, Edit, Filter, Interval, Op};
use serde_json::json;

use crate::Model;
use crate::by_hand::via;

const ACROSS: &str = "a:lan 10.9.2.7";

/// `edit` is a file, a text in it and what replaces that.
pub fn overlay(edit: [&str; 3], more: &[(&str, &str)]) -> Model {
    edited(&[edit], more)
}

/// With no bridges, and `rp_filter` loose on b.
fn checked_overlay(edit: [&str; 3]) -> Model {
    let netconf = r#"[{"family": "inet", "interface": "all", "rp_filter": "loose"}]"#;
    let edits = [
        ["interfaces.txt", "4: br: <UP,LOWER_UP>\n bridge\n", ""],
        ["interfaces.txt", " master br", ""],
        ["routes.txt", "dev br", "dev vx"],
        ["a/interfaces.txt", "3: up", " inet 10.9.1.1/24\n3: up"],
        ["b/interfaces.txt", "3: up", " inet 10.9.2.1/24\n3: up"],
        ["b/routes.txt", "10.0.0.1 via", "10.2.0.0/30 dev up\n10.0.0.1 via"],
        edit,
    ];
    edited(&edits, &[("b/netconf.json", netconf)])
}

fn edited(edits: &[[&str; 3]], more: &[(&str, &str)]) -> Model {
    let mut files = Vec::new();
    for (name, own, other) in [("a", 1, 2), ("b", 2, 1)] {
        let interfaces = format!(
            "1: lo: <LOOPBACK,UP,LOWER_UP>\n inet 10.0.0.{own}/32\n2: lan: <UP,LOWER_UP>
3: up: <UP,LOWER_UP>\n inet 10.2.0.{own}/30\n4: br: <UP,LOWER_UP>\n bridge
5: vx: <UP,LOWER_UP> master br\n vxlan id 7 local 10.0.0.{own} srcport 0 0 dstport 4789"
        );
        let routes = format!(
            "10.0.0.{other} via 10.2.0.{other} dev up\n10.9.{own}.0/24 dev lan
10.9.{other}.0/24 via 10.0.0.{other} dev br proto bgp onlink"
        );
        files.extend([
            (format!("{name}/interfaces.txt"), interfaces),
            (format!("{name}/routes.txt"), routes),
        ]);
    }
    for [file, old, new] in edits {
        for (_, text) in files.iter_mut().filter(|it| it.0.ends_with(file)) {
            assert!(text.contains(old));
            *text = text.replace(old, new);
        }
    }
    Model::new(
        Format::Linux,
        &[&Vec::from_iter(files.iter().map(|it| (&*it.0, &*it.1))), more].concat(),
    )
}

fn drops(chain: &str, rule: &str) -> String {
    format!("*mangle\n:{chain} ACCEPT [0:0]\n-A {chain} {rule} -j DROP\nCOMMIT")
}

#[test]
fn both_ends_must_be_up_and_have_their_addresses() {
    for (edit, wanted) in [
        (["", "", ""], "delivered b:lan"),
        (["a/interfaces.txt", "vx: <UP,LOWER_UP>", "vx: <BROADCAST>"], "discard a"),
        (["b/interfaces.txt", "vx: <UP,LOWER_UP>", "vx: <BROADCAST>"], "unknown"),
        (["b/interfaces.txt", "br: <UP,LOWER_UP>", "br: <BROADCAST>"], "unknown"),
        (["a/interfaces.txt", "inet 10.0.0.1/32", ""], "unknown"),
    ] {
        overlay(edit, &[]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn the_routers_own_chains_see_a_tunnels_packets() {
    for (file, chain, port, wanted) in [
        ("b/iptables-legacy.txt", "INPUT", 4789, "denied b"),
        ("b/iptables-legacy.txt", "INPUT", 4788, "delivered b:lan"),
        ("a/iptables-legacy.txt", "OUTPUT", 4789, "unknown"),
        ("a/iptables-legacy.txt", "OUTPUT", 4788, "delivered b:lan"),
    ] {
        let rules = drops(chain, &format!("-p udp -m udp --dport {port}"));
        overlay([""; 3], &[(file, &rules)]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_tunnels_end_asks_for_its_gateway_from_the_tunnels_address() {
    for (own, far, origin, wanted) in [
        ("all.arp_announce = 0", "arp_ignore = 2", "static", "unknown"),
        ("lan.arp_announce = 2", "arp_ignore = 2", "static", "unknown"),
        ("all.arp_announce = 2", "arp_ignore = 2", "static", "delivered b:lan"),
        ("all.arp_announce = 0", "arp_ignore = 2", "bgp", "delivered b:lan"),
        ("all.arp_announce = 0", "arp_ignore = 1", "static", "delivered b:lan"),
        ("all.arp_announce = 0", "arp_filter = 1", "static", "delivered b:lan"),
    ] {
        let edit = ["a/routes.txt", "dev up", &format!("dev up proto {origin}")];
        let [own, far] = [format!("net.ipv4.conf.{own}"), format!("net.ipv4.conf.all.{far}")];
        overlay(edit, &[("a/sysctl4.txt", &own), ("b/sysctl4.txt", &far)])
            .expect(&[(ACROSS, wanted), ("b:lan 10.9.1.7", "delivered a:lan")]);
    }
}

#[test]
fn the_outer_header_has_the_devices_tos_and_one_of_its_source_ports() {
    for (settings, sport, dscp) in
        [("srcport 0 0", 32768, 0), ("srcport 100 200 tos 0x28", 100, 10)]
    {
        let model = overlay(["a/interfaces.txt", "srcport 0 0", settings], &[]);
        let trace = json!(model.trace(&json!({"from": "a", "dst": "10.9.2.7"}))).to_string();
        assert!(trace.contains(&format!("\"sport\":{sport}")), "{trace}");
        assert!(trace.contains(&format!("\"dscp\":{dscp}")), "{trace}");
    }
}

#[test]
fn a_filter_for_the_upper_source_ports_is_in_doubt() {
    let edit = ["a/interfaces.txt", "srcport 0 0", "srcport 100 200"];
    let excepted = "--dport 4789 -j ACCEPT\n-A INPUT -p udp -m udp --sport 150:200";
    for (ports, wanted) in [
        ("--sport 150:200", "unknown"),
        ("--sport 50:150", "unknown"),
        ("--sport 100:199", "denied b"),
        ("--sport 200:300", "delivered b:lan"),
        ("--sport 150:200 --dport 53", "delivered b:lan"),
        (excepted, "delivered b:lan"),
    ] {
        let rules = drops("INPUT", &format!("-p udp -m udp {ports}"));
        overlay(edit, &[("b/iptables-legacy.txt", &rules)]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn such_a_filter_casts_no_doubt_on_what_an_earlier_one_takes() {
    let edit = ["a/interfaces.txt", "srcport 0 0", "srcport 100 200"];
    for (chain, first, wanted) in [
        ("INPUT", "-d 10.0.0.0/24", "delivered b:lan"),
        ("INPUT", "-d 10.0.1.0/24", "unknown"),
        ("INPUT", "-d 10.0.0.0/24 -p udp -m udp --sport 0:160", "unknown"),
        ("FORWARD", "-d 10.0.1.0/24", "delivered b:lan"),
    ] {
        let rule = format!("{first} -j ACCEPT\n-A {chain} -p udp -m udp --sport 150:200");
        overlay(edit, &[("b/iptables-legacy.txt", &drops(chain, &rule))])
            .expect(&[(ACROSS, wanted)]);
    }
}

/// b drops the tunnel's upper source ports, after these rules. Also gives its first filter with this action.
fn split_by_source_port(first: &str, action: Action) -> (Model, Filter) {
    let edit = ["a/interfaces.txt", "srcport 0 0", "srcport 100 200"];
    let rule = "-p udp -m udp --sport 150:200 -j DROP\n-A PREROUTING -p tcp -j DROP\n-A PREROUTING -p icmp";
    let rules = drops("PREROUTING", &format!("{first}{rule}"));
    let model = overlay(edit, &[("b/iptables-legacy.txt", &rules)]);
    let filters = model.import.base.values().flat_map(|it| it.filters.values());
    let filter = filters.filter(|it| it.action == action).max_by_key(|it| it.priority);
    let filter = Filter::clone(filter.unwrap());
    (model, filter)
}

#[test]
fn a_permit_by_hand_below_such_a_filter_leaves_the_doubt() {
    let (model, mut filter) = split_by_source_port("", Action::Deny);
    (filter.id, filter.action) = ("by hand".into(), Action::Permit);
    (filter.priority, filter.matching.sport) = (filter.priority - 1, Interval::ANY_PORT);
    model.after_on("b", &[Op::SetFilter(filter.into())]).expect(&[(ACROSS, "unknown")]);
}

#[test]
fn such_a_filter_is_in_doubt_once_the_accept_above_it_is_lifted() {
    let first = "-p udp -m udp --dport 4789 -j ACCEPT\n-A PREROUTING ";
    let (model, Filter { id, .. }) = split_by_source_port(first, Action::Permit);
    model.after_on("b", &[Op::DeleteFilter { id }]).expect(&[(ACROSS, "unknown")]);
}

#[test]
fn a_leaf_beside_a_neighbour_that_answers_only_its_subnet_is_still_lowered_route_by_route() {
    let model = overlay([""; 3], &[("b/sysctl4.txt", "net.ipv4.conf.all.arp_ignore = 2")]);
    let interfaces = "3: up: <UP,LOWER_UP>\n inet 10.2.0.1/30
5: vx: <UP,LOWER_UP>\n vxlan id 7 local 10.0.0.1 dstport 4789";
    for (protocol, is_doubted) in [("bgp", false), ("static", true)] {
        let hop = IpNextHop {
            dev: Some("up".into()),
            gateway: "10.2.0.2".parse().ok(),
            ..IpNextHop::default()
        };
        let dst = "10.0.0.2".parse().unwrap();
        let route = IpRoute { protocol: protocol.into(), hops: vec![hop], ..IpRoute::to(dst) };
        let lowered =
            model.lowered_by_agent("a", &[("interfaces.txt", interfaces)], [route].into_iter());
        assert!(!lowered.is_interdependent);
        assert_eq!(lowered.daemon_hops["up"], usize::from(!is_doubted));
    }
}

#[test]
fn a_tunnel_by_an_ipv6_next_hop_needs_no_arp() {
    let edits = [
        ["a/routes.txt", "via 10.2.0.2", "via inet6 fe80::2"],
        ["a/interfaces.txt", "/30", "/30\n inet6 fe80::1/64"],
        ["b/interfaces.txt", "/30", "/30\n inet6 fe80::2/64"],
    ];
    edited(&edits, &[("b/sysctl4.txt", "net.ipv4.conf.all.arp_ignore = 2")])
        .expect(&[(ACROSS, "delivered b:lan")]);
}

#[test]
fn the_outer_header_may_inherit_its_tos() {
    let rules = drops("INPUT", "-p udp -m dscp --dscp 0x0a");
    let model = |tos: &str| {
        let edit = ["a/interfaces.txt", "srcport 0 0", &format!("srcport 0 0 tos {tos}")];
        overlay(edit, &[("b/iptables-legacy.txt", &rules)])
    };
    let packet = json!({"from": "a", "dst": "10.9.2.7"});
    assert!(json!(model("0x28").trace(&packet)).to_string().contains("denied"));
    for (tos, wanted) in [("inherit", "unknown"), ("0x1", "unknown"), ("0x10", "delivered b:lan")] {
        model(tos).expect(&[("a:lan 10.9.2.7 dscp=10", wanted)]);
    }
    let inherits = ["a/interfaces.txt", "srcport 0 0", "srcport 0 0 tos inherit"];
    let by_tos = ["a/routes.txt", "onlink", "onlink\n10.0.0.2 tos 0x28 dev lan"];
    edited(&[inherits], &[]).expect(&[(ACROSS, "delivered b:lan")]);
    edited(&[by_tos], &[]).expect(&[(ACROSS, "delivered b:lan")]);
    edited(&[inherits, by_tos], &[]).expect(&[("a:lan 10.9.2.7 dscp=10", "unknown")]);
}

#[test]
fn a_vxlan_device_that_has_left_its_bridge_is_in_doubt() {
    overlay(["b/interfaces.txt", " master br", ""], &[]).expect(&[(ACROSS, "unknown")]);
}

#[test]
fn a_tunnel_end_with_no_neighbour_entry_is_in_doubt_once_it_has_failed_to_answer() {
    for (state, wanted) in [("NOARP", "delivered b:lan"), ("FAILED", "unknown")] {
        let entry = json!([{"dst": "10.0.0.2", "dev": "br", "state": [state]}]).to_string();
        overlay([""; 3], &[("a/neigh.json", &entry)]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_vxlan_device_that_checks_sources_needs_a_route_back_by_it() {
    let (there, back) = ("a:lan 10.9.2.7 src=10.9.1.7", "b:lan 10.9.1.7 src=10.9.2.7");
    let healthy = checked_overlay([""; 3]);
    healthy.expect(&[(there, "delivered b:lan"), (back, "delivered a:lan")]);
    assert!(healthy.import.base.values().all(|it| it.unmodelled.is_empty()));
    let by_tunnel = "10.9.1.0/24 via 10.0.0.1 dev vx proto bgp onlink";
    checked_overlay(["b/routes.txt", by_tunnel, "10.9.1.0/24 via 10.2.0.1 dev up"])
        .expect(&[(there, "denied b"), (back, "delivered a:lan")]);
    checked_overlay(["b/routes.txt", by_tunnel, &format!("{by_tunnel}\nblackhole 10.9.1.7")])
        .expect(&[(there, "denied b"), ("a:lan 10.9.2.7 src=10.9.1.8", "delivered b:lan")]);
}

#[test]
fn a_vxlan_device_that_checks_sources_drops_one_that_no_tunnel_end_has() {
    checked_overlay([""; 3]).expect(&[("a:lan 10.9.2.7 src=192.0.2.1", "denied b")]);
}

/// With `rp_filter` loose on b, which has these interfaces too.
fn checked_bridge(interfaces: &str) -> Model {
    let netconf = r#"[{"family": "inet", "interface": "all", "rp_filter": "loose"}]"#;
    let edits = [
        ["b/routes.txt", "10.0.0.1 via", "10.2.0.0/30 dev up\n10.0.0.1 via"],
        ["b/interfaces.txt", "3: up", &format!(" inet 10.9.2.1/24\n{interfaces}3: up")],
    ];
    edited(&edits, &[("b/netconf.json", netconf)])
}

#[test]
fn a_bridge_that_checks_sources_passes_one_that_is_routed_back_by_it() {
    let model = checked_bridge("");
    model.expect(&[
        ("a:lan 10.9.2.7 src=10.9.1.7", "delivered b:lan"),
        ("b:lan 10.9.1.7 src=10.9.2.7", "delivered a:lan"),
        ("a:lan 10.9.2.7 src=10.9.2.8", "denied b"),
        ("a:lan 10.9.2.7 src=192.0.2.1", "denied b"),
        ("a 10.0.0.2 src=10.2.0.1", "delivered b"),
    ]);
    assert_eq!(model.oracle.unmodelled_switches(), 0);
    model
        .after_on("b", &[via("10.9.1.0/24", &["up"])])
        .expect(&[("a:lan 10.9.2.7 src=10.9.1.7", "unknown")]);
}

#[test]
fn a_second_vni_casts_doubt_where_it_differs_unless_it_only_bridges_hosts() {
    let second =
        "6: vy: <UP,LOWER_UP> master bs\n vxlan id 8 local 10.0.0.2 srcport 0 0 dstport 4789
7: bs: <UP,LOWER_UP>\n bridge\n";
    let hosts = format!("{second} inet 10.8.0.1/24\n8: vm: <UP,LOWER_UP> master bs\n");
    let (there, stray) = ("a:lan 10.9.2.7 src=10.9.1.7", "a:lan 10.9.2.7 src=192.0.2.1");
    checked_bridge(second).expect(&[(there, "unknown"), (stray, "denied b")]);
    let model = checked_bridge(&hosts);
    model.expect(&[(there, "delivered b:lan"), (stray, "denied b")]);
    assert_eq!(model.oracle.unmodelled_switches(), 0);
}

#[test]
fn each_vrfs_packets_meet_the_rules_for_its_own_vni() {
    let red = "6: red: <UP,LOWER_UP>\n vrf table 5\n7: bs: <UP,LOWER_UP> master red\n bridge
8: vm: <UP,LOWER_UP> master red\n9: vy: <UP,LOWER_UP> master bs\n vxlan id 8 local END srcport 0 0 dstport 4789\n3: up";
    let edits = [
        ["a/interfaces.txt", "3: up", &red.replace("END", "10.0.0.1")],
        ["b/interfaces.txt", "3: up", &red.replace("END", "10.0.0.2")],
        [
            "a/routes.txt",
            "onlink",
            "onlink\n10.9.2.0/24 via 10.0.0.2 dev bs table 5 proto bgp onlink",
        ],
        ["b/routes.txt", "onlink", "onlink\n10.9.2.0/24 dev vm table 5\nblackhole default table 5"],
    ];
    for (bridge, default, red) in
        [("br", "denied b", "delivered b:vm"), ("bs", "delivered b:lan", "denied b")]
    {
        let checks = json!([
            {"family": "inet", "interface": "all"},
            {"family": "inet", "interface": bridge, "rp_filter": "strict"},
        ]);
        edited(&edits, &[("b/netconf.json", &checks.to_string())])
            .expect(&[(ACROSS, default), ("a:vm 10.9.2.7 vrf=red", red)]);
    }
}

#[test]
fn a_network_with_no_link_for_decap_has_doubts_in_place_of_those_filters() {
    let interfaces = "1: lo: <LOOPBACK,UP,LOWER_UP>\n inet 10.0.0.2/32\n2: lan: <UP,LOWER_UP>\n inet 10.9.2.1/24
3: up: <UP,LOWER_UP>\n inet 10.2.0.2/30\n5: vx: <UP,LOWER_UP>\n vxlan id 7 local 10.0.0.2 dstport 4789";
    let routes = [("10.9.2.0/24", "lan"), ("10.2.0.0/30", "up"), ("10.0.0.1/32", "up")];
    let checks = r#"[{"family": "inet", "interface": "all", "rp_filter": "loose"}]"#;
    let with_way_back = [&routes[..], &[("10.9.1.0/24", "vx")]].concat();
    for (dump, routes, wanted) in [
        (("xfrm.txt", ""), &routes[..], "delivered b:lan"),
        (("netconf.json", checks), &routes, "unknown"),
        (("netconf.json", checks), &with_way_back, "unknown"),
        (("iptables-legacy.txt", &drops("PREROUTING", "-i vx")), &routes, "unknown"),
    ] {
        let mut model = checked_overlay([""; 3]);
        let b = model.import.network.switch_id("b").unwrap();
        let link = ["decap (out)", "decap (in)"].map(|port| (b, port.into()));
        model.import.network.apply(&Edit::RemoveLink(link)).unwrap();
        model
            .under_agent("b", &[("interfaces.txt", interfaces), dump], routes)
            .expect(&[("a:lan 10.9.2.7 src=10.9.1.7", wanted)]);
    }
}

#[test]
fn a_chain_that_drops_by_default_passes_what_it_accepts_from_a_tunnel() {
    let rules = "*filter\n:FORWARD DROP [0:0]\n-A FORWARD -i br -o lan -p tcp -j ACCEPT\nCOMMIT";
    let model = overlay([""; 3], &[("b/iptables-legacy.txt", rules)]);
    model.expect(&[("a:lan 10.9.2.7 proto=6", "delivered b:lan"), (ACROSS, "denied b")]);
    assert_eq!(model.oracle.unmodelled_switches(), 0);
}

#[test]
fn a_tunnel_end_needs_a_forwarding_entry() {
    let (mac, any) = ("02:00:00:00:00:02", "00:00:00:00:00:00");
    let neighbours = json!([{"dst": "10.0.0.2", "dev": "br", "lladdr": mac, "state": ["NOARP"]}]);
    for (entries, wanted) in [
        (json!([{"mac": mac, "master": "br"}, {"mac": mac, "dst": "10.0.0.2"}]), "delivered b:lan"),
        (json!([{"mac": any, "dst": "10.0.0.2"}]), "delivered b:lan"),
        (json!([{"mac": any, "dst": "10.0.0.2"}, {"mac": mac, "dst": "10.0.0.3"}]), "unknown"),
        (json!([{"mac": mac, "master": "br"}]), "unknown"),
    ] {
        let [neighbours, entries] = [&neighbours, &entries].map(|it| it.to_string());
        overlay([""; 3], &[("a/neigh.json", &neighbours), ("a/fdb.json", &entries)])
            .expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_forwarding_entry_with_its_own_vni_or_port_is_in_doubt() {
    let (mac, dst) = ("02:00:00:00:00:02", "10.0.0.2");
    let neighbours = json!([{"dst": dst, "dev": "br", "lladdr": mac, "state": ["NOARP"]}]);
    let plain = json!({"mac": mac, "dst": dst});
    for (entries, wanted) in [
        (json!([{"mac": mac, "dst": dst, "src_vni": 7, "vni": 7}]), "delivered b:lan"),
        (json!([plain, {"mac": "02:00:00:00:00:03", "dst": dst, "vni": 8}]), "delivered b:lan"),
        (json!([{"mac": mac, "dst": dst, "vni": 8}]), "unknown"),
        (json!([{"mac": mac, "dst": dst, "port": 8472}]), "unknown"),
        // The plain one may be another device's.
        (json!([plain, {"mac": mac, "dst": dst, "vni": 8}]), "unknown"),
    ] {
        let [neighbours, entries] = [&neighbours, &entries].map(|it| it.to_string());
        overlay([""; 3], &[("a/neigh.json", &neighbours), ("a/fdb.json", &entries)])
            .expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_tunnel_end_must_have_the_mac_address_that_its_frames_are_sent_to() {
    let (named, other) = ("02:00:00:00:00:02", "02:00:00:00:00:09");
    let anycast = format!("6: gw@br: <UP,LOWER_UP>\n link/ether {named}\n macvlan mode private\n");
    let member = "6: p: <UP,LOWER_UP> master br\n";
    for (bridge, master, more, wanted) in [
        (named, " master br", "", "delivered b:lan"),
        (other, " master br", "", "unknown"),
        (other, " master br", &anycast, "delivered b:lan"),
        (other, " master br", &anycast.replace("UP,LOWER_UP", "BROADCAST"), "unknown"),
        (named, " master br", member, "delivered b:lan"),
        (named, "", member, "unknown"),
    ] {
        let devices = format!(
            " link/ether {bridge}\n bridge\n{more}5: vx: <UP,LOWER_UP>{master}\n link/ether 02:00:00:00:00:05\n"
        );
        let edit = ["b/interfaces.txt", " bridge\n5: vx: <UP,LOWER_UP> master br\n", &devices];
        for state in ["NOARP", "PERMANENT"] {
            let entry =
                json!([{"dst": "10.0.0.2", "dev": "br", "lladdr": named, "state": [state]}]);
            overlay(edit, &[("a/neigh.json", &entry.to_string())]).expect(&[(ACROSS, wanted)]);
        }
    }
}

#[test]
fn a_bridges_mac_addresses_are_declared_once_for_all_its_vxlan_devices() {
    const COUNT: usize = 50;
    let pair = |it: usize| {
        format!(
            "{}: v{it}: <UP,LOWER_UP> master br\n link/ether 02:00:00:00:01:{it:02x}
 vxlan id {} local 10.0.0.2 srcport 0 0 dstport 4789
{}: g{it}@br: <UP,LOWER_UP>\n link/ether 02:00:00:00:02:{it:02x}\n macvlan mode private\n",
            100 + it,
            100 + it,
            200 + it
        )
    };
    let devices = format!(
        " link/ether 02:00:00:00:00:02\n bridge\n{}5: vx: <UP,LOWER_UP> master br\n link/ether 02:00:00:00:00:05\n",
        String::from_iter((0..COUNT).map(pair))
    );
    let edit = ["b/interfaces.txt", " bridge\n5: vx: <UP,LOWER_UP> master br\n", &devices];
    for (mac, wanted) in
        [("02:00:00:00:02:07", "delivered b:lan"), ("02:00:00:00:01:07", "unknown")]
    {
        let entry = json!([{"dst": "10.0.0.2", "dev": "br", "lladdr": mac, "state": ["NOARP"]}]);
        let model = overlay(edit, &[("a/neigh.json", &entry.to_string())]);
        model.expect(&[(ACROSS, wanted)]);
        assert!(model.import.base.values().all(|it| it.interfaces.len() < 6 * COUNT));
    }
}

#[test]
fn the_forwarding_entry_must_be_the_routes_own_devices_whoever_has_set_the_neighbour() {
    let (mac, dst) = ("02:00:00:00:00:02", "10.0.0.2");
    for (entries, wanted) in [
        (json!([{"mac": mac, "ifname": "vx", "dst": dst}]), "delivered b:lan"),
        (
            json!([{"mac": mac, "ifname": "vx", "dst": dst}, {"mac": mac, "ifname": "vy", "dst": dst, "vni": 8}]),
            "delivered b:lan",
        ),
        (
            json!([{"mac": "00:00:00:00:00:00", "ifname": "vx", "dst": dst, "viaIf": "up"}]),
            "delivered b:lan",
        ),
        (json!([{"mac": mac, "ifname": "vx", "dst": dst, "viaIf": "up"}]), "delivered b:lan"),
        (
            json!([{"mac": "00:00:00:00:00:00", "ifname": "vx", "dst": dst, "viaIf": "lan"}]),
            "unknown",
        ),
        (json!([{"mac": mac, "ifname": "vy", "dst": dst}]), "unknown"),
        (json!([{"mac": mac, "ifname": "vx", "dst": dst, "viaIf": "lan"}]), "unknown"),
        (json!([]), "unknown"),
    ] {
        for state in ["NOARP", "PERMANENT"] {
            let neighbours = json!([{"dst": dst, "dev": "br", "lladdr": mac, "state": [state]}]);
            let [neighbours, entries] = [&neighbours, &entries].map(|it| it.to_string());
            overlay([""; 3], &[("a/neigh.json", &neighbours), ("a/fdb.json", &entries)])
                .expect(&[(ACROSS, wanted)]);
        }
    }
}

#[test]
fn a_forwarding_entry_is_needed_on_the_right_one_of_a_bridges_vxlan_devices() {
    let (mac, dst) = ("02:00:00:00:00:02", "10.0.0.2");
    let bridged = |on, vlan| json!({"mac": mac, "ifname": on, "master": "br", "vlan": vlan});
    let sent = |by| json!({"mac": mac, "ifname": by, "dst": dst});
    let more = "6: vy: <UP,LOWER_UP> master br\n vxlan id 8 local 10.0.0.1 srcport 0 0 dstport 4789
7: v10@br: <UP,LOWER_UP>\n vlan protocol 802.1Q id 10\n5: vx";
    for (by, entries, wanted) in [
        ("br", json!([bridged("vx", None), sent("vy")]), "unknown"),
        ("br", json!([bridged("vx", None), sent("vx")]), "delivered b:lan"),
        ("br", json!([sent("vx")]), "delivered b:lan"),
        (
            "v10",
            json!([bridged("vx", Some(10)), sent("vx"), bridged("vy", Some(20))]),
            "delivered b:lan",
        ),
        ("v10", json!([bridged("vx", Some(10)), sent("vy"), bridged("vy", Some(20))]), "unknown"),
        ("v10", json!([sent("vy"), bridged("vy", Some(20))]), "unknown"),
    ] {
        let neighbours = json!([{"dst": dst, "dev": by, "lladdr": mac, "state": ["NOARP"]}]);
        let [neighbours, entries] = [&neighbours, &entries].map(|it| it.to_string());
        edited(
            &[
                ["a/interfaces.txt", "5: vx", more],
                ["a/routes.txt", "dev br", &format!("dev {by}")],
            ],
            &[("a/neigh.json", &neighbours), ("a/fdb.json", &entries)],
        )
        .expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn two_tunnel_ends_must_not_have_one_mac_address() {
    let mac = |last| format!("\n link/ether 02:00:00:00:00:0{last}\n");
    for (bridge, device, entry, wanted) in [
        (2, 2, 2, "delivered b:lan"),
        (1, 1, 1, "unknown"),
        (2, 1, 2, "unknown"),
        (1, 2, 1, "unknown"),
    ] {
        let edits = [
            ["a/interfaces.txt", "\n bridge", &format!("{} bridge", mac(1))],
            ["b/interfaces.txt", "\n bridge", &format!("{} bridge", mac(bridge))],
            ["b/interfaces.txt", "\n vxlan", &format!("{} vxlan", mac(device))],
        ];
        let lladdr = format!("02:00:00:00:00:0{entry}");
        let entry = json!([{"dst": "10.0.0.2", "dev": "br", "lladdr": lladdr, "state": ["NOARP"]}]);
        edited(&edits, &[("a/neigh.json", &entry.to_string())]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_route_by_hand_must_keep_to_the_port_that_a_forwarding_entry_names() {
    let (mac, dst) = ("02:00:00:00:00:02", "10.0.0.2");
    let neighbours = json!([{"dst": dst, "dev": "br", "lladdr": mac, "state": ["NOARP"]}]);
    let entries = json!([{"mac": mac, "ifname": "vx", "dst": dst, "viaIf": "up"}]);
    let [neighbours, entries] = [&neighbours, &entries].map(|it| it.to_string());
    for (moved, wanted) in [(dst, "unknown"), ("10.0.0.0/8", "delivered b:lan")] {
        overlay([""; 3], &[("a/neigh.json", &neighbours), ("a/fdb.json", &entries)])
            .after_on("a", &[via(moved, &["lan"])])
            .expect(&[(ACROSS, wanted)]);
    }
}

/// The router `m` lies between the two ends.
#[test]
fn a_ttl_that_ends_before_the_far_end_is_in_doubt() {
    let ports = "2: a: <UP,LOWER_UP>\n inet 10.2.0.2/30\n3: b: <UP,LOWER_UP>\n inet 10.3.0.1/30";
    let routes = "10.0.0.1 via 10.2.0.1 dev a\n10.0.0.2 via 10.3.0.2 dev b";
    for (ttl, wanted) in [("1", "unknown"), ("2", "delivered b:lan"), ("auto", "delivered b:lan")] {
        let edits = [
            ["a/interfaces.txt", "dstport 4789", &format!("dstport 4789 ttl {ttl}")],
            ["b/interfaces.txt", "10.2.0.2", "10.3.0.2"],
            ["b/routes.txt", "10.2.0.1", "10.3.0.1"],
        ];
        edited(&edits, &[("m/interfaces.txt", ports), ("m/routes.txt", routes)])
            .expect(&[(ACROSS, wanted)]);
    }
    overlay(["a/interfaces.txt", "dstport 4789", "dstport 4789 ttl 1"], &[])
        .expect(&[(ACROSS, "delivered b:lan")]);
}
