//! Whether a neighbour answers for a route's gateway.

use hopcheck_feeds::Format;
use hopcheck_feeds::linux::{IpNextHop, IpRoute};
use hopcheck_model::{Action, Op, VrfId};
use serde_json::json;

use crate::Model;

const ACROSS: &str = "a 10.9.2.7";
const LINK: &str = "10.2.0.2";
const LOOPBACK: &str = "10.0.0.2";
/// On b's end of the link, outside a's subnet.
const STRAY: &str = "10.3.0.2";

/// a routes an aggregate to b, which has a part of it.
fn files(gateway: &str, more: &[(&str, &str)]) -> Vec<(String, String)> {
    let routes = format!("10.9.0.0/16 via {gateway} dev up onlink");
    let files = [
        ("cabling.json", r#"{"links": [["a", "up", "b", "up"]]}"#),
        ("a/interfaces.txt", "2: up: <UP,LOWER_UP>\n inet 10.2.0.1/30"),
        ("a/routes.txt", &routes),
        (
            "b/interfaces.txt",
            "1: lo: <LOOPBACK,UP,LOWER_UP>\n inet 10.0.0.2/32\n2: lan: <UP,LOWER_UP>
3: up: <UP,LOWER_UP>\n inet 10.2.0.2/30\n inet 10.3.0.2/32",
        ),
        ("b/routes.txt", "10.9.2.0/24 dev lan\nblackhole 10.9.0.0/16"),
    ];
    files.iter().chain(more).map(|it| (it.0.into(), it.1.into())).collect()
}

fn pair(gateway: &str, more: &[(&str, &str)]) -> Model {
    Model::of_folder(Format::Linux, crate::folder(&files(gateway, more)).path()).unwrap()
}

#[test]
fn a_neighbours_settings_decide_which_gateways_it_answers_for() {
    for (setting, answered) in [
        ("up.arp_ignore = 0", &[LINK, STRAY, LOOPBACK][..]),
        ("lan.arp_ignore = 1", &[LINK, STRAY, LOOPBACK]),
        ("all.arp_ignore = 1", &[LINK, STRAY]),
        ("up.arp_ignore = 2", &[LINK]),
        ("up.arp_filter = 1", &[LINK]),
        ("up.arp_ignore = 8", &[]),
    ] {
        for gateway in [LINK, STRAY, LOOPBACK] {
            let wanted = if answered.contains(&gateway) { "delivered b:lan" } else { "unknown" };
            pair(gateway, &[("b/sysctl4.txt", &format!("net.ipv4.conf.{setting}"))])
                .expect(&[(ACROSS, wanted)]);
        }
    }
}

#[test]
fn a_failed_entry_counts_wherever_the_gateway_is() {
    for gateway in [LINK, LOOPBACK] {
        for (state, wanted) in [("FAILED", "unknown"), ("STALE", "delivered b:lan")] {
            let entry = format!(r#"[{{"dst": "{gateway}", "dev": "up", "state": ["{state}"]}}]"#);
            pair(gateway, &[("a/neigh.json", &entry)]).expect(&[(ACROSS, wanted)]);
        }
    }
}

#[test]
fn a_noarp_entry_is_static_unless_a_daemon_or_the_kernel_has_made_it() {
    let (own, other) = ("02:00:00:00:00:01", "02:00:00:00:00:02");
    for (flags, mac, more, wanted) in [
        ("UP", other, "", "unknown"),
        ("UP", own, "", "unknown"),
        ("UP", other, r#""extern_learn": null,"#, "delivered r:wan"),
        ("NOARP,UP", own, "", "delivered r:wan"),
    ] {
        let interfaces =
            format!("2: wan: <{flags},LOWER_UP>\n link/ether {own}\n inet 10.2.0.1/24");
        let entry = format!(
            r#"[{{"dst": "{LINK}", "dev": "wan", "lladdr": "{mac}", {more} "state": ["NOARP"]}}]"#
        );
        let files = [
            ("r/interfaces.txt", &*interfaces),
            ("r/routes.txt", "default via 10.2.0.2 dev wan"),
            ("r/neigh.json", &entry),
        ];
        Model::new(Format::Linux, &files).expect(&[("r 192.0.2.1", wanted)]);
    }
}

#[test]
fn a_gateway_that_turns_up_loses_nothing_that_its_route_seemed_to_deliver() {
    let [without, with] = ["10.4.0.2", LINK].map(|it| crate::folder(&files(it, &[])));
    let import = hopcheck_feeds::import(Format::Linux, &[without.path(), with.path()]).unwrap();
    let ops = Vec::from_iter(import.changes.iter().flat_map(|it| &it.ops));
    assert!(matches!(ops[..], [Op::DeleteUnmodelled { .. }]), "{ops:?}");
    Model::of(import).expect(&[(ACROSS, "unknown")]);
}

#[test]
fn a_route_keeps_its_links_when_it_gains_a_port_that_the_network_lacks() {
    let model = pair(LINK, &[]);
    let hop = |port: &str| IpNextHop {
        dev: Some(port.into()),
        gateway: LINK.parse().ok(),
        ..IpNextHop::default()
    };
    let dst = "10.9.0.0/16".parse().unwrap();
    let route = IpRoute { hops: vec![hop("up"), hop("new")], ..IpRoute::to(dst) };
    let interfaces = [("interfaces.txt", "2: up: <UP,LOWER_UP>\n3: new: <UP,LOWER_UP>")];
    let model = model.with_agents_routes("a", &interfaces, [route].into_iter());
    model.expect(&[(ACROSS, "unknown")]);
    let tables = &model.import.base[&model.import.network.switch_id("a").unwrap()];
    assert_eq!(tables.routes[&(VrfId(0), dst)], Action::Ports(["up"].into_iter().collect()));
}

/// b has these routes beside its own.
fn with_routes(routes: &str, more: &[(&str, &str)]) -> Model {
    let mut files = files(LINK, more);
    files.iter_mut().filter(|it| it.0 == "b/routes.txt").for_each(|it| it.1 += routes);
    Model::of_folder(Format::Linux, crate::folder(&files).path()).unwrap()
}

#[test]
fn a_gateway_needs_its_local_route() {
    let local = |it: &&str| format!("\nlocal {it} dev up table local proto kernel scope host");
    for (addresses, wanted) in [
        (&[LOOPBACK, STRAY, LINK][..], "delivered b:lan"),
        (&[LOOPBACK, LINK], "delivered b:lan"),
        (&[LOOPBACK, STRAY], "unknown"),
    ] {
        with_routes(&String::from_iter(addresses.iter().map(local)), &[])
            .expect(&[(ACROSS, wanted), ("b:lan 10.9.2.7", "delivered b:lan")]);
    }
}

#[test]
fn so_does_one_on_another_interface() {
    let local = |it| format!("\nlocal {it} dev up table local proto kernel scope host");
    let routes = format!("{}{}\nblackhole", local(LINK), local(STRAY));
    edited(&[["a/routes.txt", LINK, LOOPBACK], ["b/routes.txt", "\nblackhole", &routes]], &[])
        .expect(&[(ACROSS, "unknown")]);
}

#[test]
fn a_gateway_with_arp_filter_needs_a_route_back_by_the_same_port() {
    for (value, route, wanted) in [
        (1, "", "delivered b:lan"),
        (1, "10.2.0.1 dev up", "delivered b:lan"),
        (1, "10.2.0.0/24 via 10.9.2.9 dev lan", "delivered b:lan"),
        (1, "10.2.0.0/30 via 10.9.2.9 dev lan metric 20", "delivered b:lan"),
        (0, "10.2.0.1 via 10.9.2.9 dev lan", "delivered b:lan"),
        (1, "10.2.0.1 via 10.9.2.9 dev lan", "unknown"),
        (1, "blackhole 10.2.0.1", "unknown"),
    ] {
        let setting = format!("net.ipv4.conf.all.arp_filter = {value}");
        with_routes(&format!("\n10.2.0.0/30 dev up\n{route}"), &[("b/sysctl4.txt", &setting)])
            .expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_gateway_that_the_kernel_is_still_asking_for_has_failed() {
    let asking = format!(r#"[{{"dst": "{LOOPBACK}", "dev": "up", "state": ["INCOMPLETE"]}}]"#);
    pair(LOOPBACK, &[("a/neigh.json", &asking)]).expect(&[(ACROSS, "unknown")]);
}

#[test]
fn a_gateway_checks_the_source_of_an_arp_request_like_any_other() {
    let packet = "a 10.9.2.7 src=10.8.0.1";
    for (mode, route, wanted) in [
        ("strict", "", "delivered b:lan"),
        ("strict", "10.2.0.1 via 10.9.2.9 dev lan", "unknown"),
        ("loose", "10.2.0.1 via 10.9.2.9 dev lan", "delivered b:lan"),
        ("loose", "blackhole 10.2.0.1", "unknown"),
        ("off", "blackhole 10.2.0.1", "delivered b:lan"),
    ] {
        let setting =
            format!(r#"[{{"family": "inet", "interface": "all", "rp_filter": "{mode}"}}]"#);
        let routes = format!("\n10.2.0.0/30 dev up\n10.8.0.0/16 via 10.2.0.1 dev up\n{route}");
        with_routes(&routes, &[("b/netconf.json", &setting)]).expect(&[(packet, wanted)]);
    }
    let more = [
        ("b/sysctl4.txt", "net.ipv4.conf.all.arp_filter = 1"),
        (
            "b/rules.txt",
            "0:\tfrom all lookup local\n10:\tfrom all lookup 7\n32766:\tfrom all lookup main",
        ),
    ];
    with_routes("\n10.2.0.0/30 dev up\n10.2.0.0/24 via 10.9.2.9 dev lan table 7", &more)
        .expect(&[(ACROSS, "unknown")]);
    edited(&[["b/interfaces.txt", " inet 10.0.0.2/32", " inet 10.2.0.1/32"]], &[])
        .expect(&[(ACROSS, "unknown")]);
}

/// Each edit is a file, a text in it and what replaces that.
pub fn edited(edits: &[[&str; 3]], more: &[(&str, &str)]) -> Model {
    Model::of_folder(Format::Linux, edited_dumps(edits, more).path()).unwrap()
}

pub fn edited_dumps(edits: &[[&str; 3]], more: &[(&str, &str)]) -> tempfile::TempDir {
    let mut files = files(LINK, more);
    for [name, old, new] in edits {
        let (_, text) = files.iter_mut().find(|it| it.0 == *name).unwrap();
        assert!(text.contains(old), "{old}");
        *text = text.replace(old, new);
    }
    crate::folder(&files)
}

/// a's route goes to b's link-local address, which b also has on `lan`.
fn by_ipv6(edit: &[[&str; 3]], more: &[(&str, &str)]) -> Model {
    let edits = [
        ["a/routes.txt", LINK, "inet6 fe80::2"],
        [
            "a/interfaces.txt",
            "2: up: <",
            "3: lan: <UP,LOWER_UP>\n inet6 fe80::7/64\n2: up: <BROADCAST,",
        ],
        ["a/interfaces.txt", " inet 10.2", " inet6 fe80::1/64\n inet 10.2"],
        ["b/interfaces.txt", "3: up", " inet 10.9.2.1/24\n inet6 fe80::2/64\n3: up"],
        ["b/interfaces.txt", " inet 10.3", " inet6 fe80::2/64\n inet 10.3"],
    ];
    edited(&[&edits, edit].concat(), more)
}

#[test]
fn an_ipv6_next_hop_needs_neighbour_discovery_at_both_ends() {
    by_ipv6(&[], &[]).expect(&[(ACROSS, "delivered b:lan")]);
    for edit in [
        ["a/interfaces.txt", " inet6 fe80::1/64\n", ""],
        ["b/interfaces.txt", " inet6 fe80::2/64\n inet 10.3", " inet 10.3"],
    ] {
        by_ipv6(&[edit], &[]).expect(&[(ACROSS, "unknown")]);
    }
    let firewall = "*filter\n:INPUT DROP [0:0]\nCOMMIT";
    let blocked = "src ::/0 dst ::/0\n\tdir in action block priority 5\n";
    let passes =
        |kind| format!("src ::/0 dst ::/0 proto ipv6-icmp type {kind}\n\tdir in priority 1\n");
    let exempted = [blocked, &passes(135), &passes(136)].concat();
    for (dump, wanted) in [
        (("a/ip6tables.txt", firewall), "unknown"),
        (("b/ip6tables.txt", firewall), "unknown"),
        (("b/xfrm.txt", blocked), "unknown"),
        (("b/xfrm.txt", &exempted), "delivered b:lan"),
        (("b/xfrm.txt", &[blocked, &passes(135)].concat()), "unknown"),
        (("b/xfrm.txt", &[blocked, &passes(136)].concat()), "unknown"),
        (("b/xfrm.txt", &blocked.replace("dst ::/0", "dst fd07::/16")), "delivered b:lan"),
    ] {
        by_ipv6(&[], &[dump]).expect(&[(ACROSS, wanted)]);
        by_ipv6(&[["a/routes.txt", "inet6 fe80::2", LINK]], &[dump])
            .expect(&[(ACROSS, "delivered b:lan")]);
    }
}

#[test]
fn an_ipsec_policy_meets_discovery_only_with_its_mark_and_its_type() {
    let policy = |selector: &str, action: &str, mark: &str| {
        format!("src ::/0 dst ::/0 {selector}\n\tdir in {action}\n\t{mark}\n")
    };
    let (block, pass, vti) = ("action block priority 5", "priority 1", "mark 0x2a/0xffffffff");
    let (ping, all) = ("proto ipv6-icmp type 128", policy("", block, ""));
    let marks = |what: &str| {
        format!(
            "*mangle\n:INPUT ACCEPT [0:0]\n-A INPUT {what} -j MARK --set-xmark 0x2a/0xffffffff\nCOMMIT"
        )
    };
    for (policies, marked, wanted) in [
        (policy("", block, vti), "-p esp", "delivered b:lan"),
        (policy("", block, vti), "-i up", "unknown"),
        (policy("", block, "mark 0/0xff"), "-p esp", "unknown"),
        (policy(ping, block, ""), "-p esp", "delivered b:lan"),
        (policy("proto ipv6-icmp type 135", block, ""), "-p esp", "unknown"),
        (policy(ping, pass, "") + &all, "-p esp", "unknown"),
        (policy("", pass, vti) + &all, "-p esp", "unknown"),
    ] {
        by_ipv6(&[], &[("b/xfrm.txt", &policies), ("b/ip6tables.txt", &marks(marked))])
            .expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_neighbour_asks_from_its_first_address_in_the_subnet() {
    let (own, shared) = (" inet 10.2.0.1/30", "\n inet 10.2.0.6/29");
    let at_b = ["b/interfaces.txt", "inet 10.2.0.2/30", "inet 10.2.0.2/29\n inet 10.2.0.6/29"];
    for (addresses, wanted) in [
        (format!(" inet 10.2.0.1/29{shared}"), "delivered b:lan"),
        (format!("{shared}\n inet 10.2.0.1/29"), "unknown"),
    ] {
        edited(&[["a/interfaces.txt", own, &addresses], at_b], &[]).expect(&[(ACROSS, wanted)]);
    }
    let floating = [
        ["a/interfaces.txt", own, " inet 10.2.0.1/29\n inet 10.2.0.5/32"],
        ["b/interfaces.txt", "10.2.0.2/30", "10.2.0.2/29"],
        [
            "b/routes.txt",
            "blackhole",
            "10.2.0.0/29 dev up\n10.2.0.5 via 10.9.2.9 dev lan\nblackhole",
        ],
    ];
    edited(&floating, &[("b/sysctl4.txt", "net.ipv4.conf.all.arp_filter = 1")])
        .expect(&[(ACROSS, "delivered b:lan")]);
}

#[test]
fn a_link_local_address_vouches_for_no_mac_address_that_its_port_has_given_up() {
    let (old, new) = ("02:00:00:00:00:01", "02:00:00:00:00:09");
    for (own, named, wanted) in
        [(old, old, "delivered b:lan"), (new, old, "unknown"), (new, new, "delivered b:lan")]
    {
        let port = format!(" link/ether {own}\n inet6 fe80::ff:fe00:1/64\n inet 10.3");
        let entry = format!(
            r#"[{{"dst": "{LINK}", "dev": "up", "lladdr": "{named}", "state": ["PERMANENT"]}}]"#
        );
        edited(&[["b/interfaces.txt", " inet 10.3", &port]], &[("a/neigh.json", &entry)])
            .expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn arp_filter_finds_the_route_back_by_a_rule_for_some_sources() {
    let (astray, back) = ("10.2.0.0/24 via 10.9.2.9 dev lan", "10.2.0.0/30 dev up");
    for (rule, other, wanted) in [
        ("10:\tfrom 10.2.0.2 lookup 7", astray, "unknown"),
        ("10:\tnot from 10.9.0.0/16 lookup 7", astray, "unknown"),
        ("10:\tfrom 10.2.0.2 prohibit", astray, "unknown"),
        ("10:\tfrom 10.2.0.2 lookup 7", back, "delivered b:lan"),
        ("10:\tfrom 10.2.0.2 lookup 7", "192.0.2.0/24 dev lan", "delivered b:lan"),
        ("10:\tfrom 10.9.2.1 lookup 7", astray, "delivered b:lan"),
        ("10:\tfrom 10.2.0.2 iif lan lookup 7", astray, "delivered b:lan"),
        ("10:\tfrom all fwmark 0x1 lookup 7", astray, "delivered b:lan"),
        ("5:\tfrom 10.2.0.2 goto 32766\n10:\tfrom 10.2.0.2 lookup 7", astray, "delivered b:lan"),
    ] {
        let rules = format!("0:\tfrom all lookup local\n{rule}\n32766:\tfrom all lookup main");
        let more = [("b/sysctl4.txt", "net.ipv4.conf.all.arp_filter = 1"), ("b/rules.txt", &rules)];
        with_routes(&format!("\n{back}\n{other} table 7"), &more).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_check_of_sources_needs_a_route_back_to_an_unnumbered_neighbour() {
    let packet = "a 10.9.2.7 src=10.9.1.7";
    let model = |mode: &str, back: &str| {
        let netconf =
            format!(r#"[{{"family": "inet", "interface": "all", "rp_filter": "{mode}"}}]"#);
        let routes = format!("10.9.1.0/24 via 10.0.0.1 dev up onlink\n{back}\nblackhole");
        let edits = [
            ["a/interfaces.txt", "10.2.0.1/30", "10.0.0.1/32"],
            ["a/routes.txt", LINK, LOOPBACK],
            ["b/interfaces.txt", "10.2.0.2/30\n inet 10.3.0.2/32", "10.0.0.2/32"],
            ["b/routes.txt", "blackhole", &routes],
        ];
        edited(&edits, &[("b/netconf.json", &netconf)])
    };
    let (direct, other) = ("10.0.0.1 via 10.0.0.1 dev up onlink", "10.0.0.1 via 10.9.2.9 dev lan");
    for (mode, back, wanted) in [
        ("off", "", "delivered b:lan"),
        ("loose", "", "unknown"),
        ("loose", other, "delivered b:lan"),
        ("strict", other, "unknown"),
        ("strict", direct, "delivered b:lan"),
    ] {
        model(mode, back).expect(&[(packet, wanted)]);
    }
    let by_hand = Op::DeleteRoute { vrf: VrfId(0), dst: "10.0.0.1".parse().unwrap() };
    model("loose", direct).after_on("b", &[by_hand]).expect(&[(packet, "unknown")]);
}

/// a's only next hop is an IPv6 one, so it never asks from the address that b has no route to.
#[test]
fn a_neighbour_that_sends_no_arp_needs_no_route_back() {
    let netconf = r#"[{"family": "inet", "interface": "all", "rp_filter": "loose"}]"#;
    let edits = [
        ["a/interfaces.txt", "10.2.0.1/30", "10.0.0.1/32"],
        ["b/interfaces.txt", "10.2.0.2/30", "10.0.0.2/32"],
        ["b/routes.txt", "blackhole", "10.9.1.0/24 via inet6 fe80::1 dev up\nblackhole"],
    ];
    let packet = "a 10.9.2.7 src=10.9.1.7";
    by_ipv6(&edits, &[]).expect(&[(packet, "delivered b:lan")]);
    for (more, wanted) in [
        ("", "delivered b:lan"),
        ("10.8.0.0/16 via 169.254.0.1 dev up onlink", "delivered b:lan"),
        ("10.8.0.0/16 via 10.0.0.2 dev up onlink", "unknown"),
        ("10.0.0.2 dev up", "unknown"),
    ] {
        let routes = format!("{more}\n10.9.0.0/16");
        let edits = [&edits[..], &[["a/routes.txt", "10.9.0.0/16", &routes]]].concat();
        by_ipv6(&edits, &[("b/netconf.json", netconf)]).expect(&[(packet, wanted)]);
    }
}

#[test]
fn an_unnumbered_neighbour_gets_no_answer_if_it_asks_from_an_anycast_loopback() {
    let (own, anycast) = (" inet 10.0.0.1/32\n", " inet 10.0.0.9/32\n");
    for (first, second, wanted) in [(own, anycast, "delivered b:lan"), (anycast, own, "unknown")] {
        let loopback = format!("\n1: lo: <LOOPBACK,UP,LOWER_UP>\n{first}{second}");
        let edits = [
            ["a/interfaces.txt", "inet 10.2.0.1/30", &loopback],
            ["a/routes.txt", LINK, LOOPBACK],
            ["b/interfaces.txt", "\n inet 10.2.0.2/30\n inet 10.3.0.2/32", ""],
            ["b/interfaces.txt", "2: lan", &format!("{anycast}2: lan")],
        ];
        edited(&edits, &[]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_second_subnet_excuses_a_shared_address_only_if_that_is_anycast() {
    let at_a = ["a/interfaces.txt", "10.2.0.1/30", "10.2.0.1/30\n inet 10.4.0.1/24"];
    for (old, new, wanted) in [
        ("10.3.0.2/32", "10.4.0.1/24", "delivered b:lan"),
        ("10.3.0.2/32", "10.4.0.2/24\n inet 10.2.0.1/32", "unknown"),
    ] {
        edited(&[at_a, ["b/interfaces.txt", old, new]], &[]).expect(&[(ACROSS, wanted)]);
    }
}

/// a's end of the link is a bridge, with the cable's member in this state, and one more.
fn bridged(cable: &str, state: &str, member_with_entry: &str) -> Model {
    let bridge = format!("/30\n bridge\n3: p: <{cable}> master up\n4: vm: <UP,LOWER_UP> master up");
    let mac = "02:00:00:00:00:02";
    let entry = json!([{"dst": LINK, "dev": "up", "lladdr": mac, "state": [state]}]);
    let fdb = json!([{"mac": mac, "ifname": member_with_entry, "master": "up"}]);
    edited(
        &[["a/interfaces.txt", "/30", &bridge], ["cabling.json", r#"["a", "up", "b", "up"]"#, ""]],
        &[("a/neigh.json", &entry.to_string()), ("a/fdb.json", &fdb.to_string())],
    )
}

/// A pulled cable and an idle member give the same dumps, but for the bridge's own entries.
#[test]
fn a_gateway_on_a_bridge_with_a_dead_member_needs_an_entry_on_a_live_one() {
    for (cable, state, member, wanted) in [
        ("NO-CARRIER,UP", "FAILED", "vm", "unknown"),
        ("NO-CARRIER,UP", "STALE", "vm", "delivered b:lan"),
        ("NO-CARRIER,UP", "STALE", "p", "unknown"),
        ("NO-CARRIER,UP", "REACHABLE", "gone", "unknown"),
        ("UP,LOWER_UP", "STALE", "gone", "delivered b:lan"),
        ("UP,LOWER_UP", "FAILED", "p", "unknown"),
    ] {
        bridged(cable, state, member).expect(&[(ACROSS, wanted)]);
    }
}

/// a then asks from its loopback's address, which b has no route to.
#[test]
fn a_check_of_sources_meets_arp_from_a_port_with_no_address() {
    let netconf = r#"[{"family": "inet", "interface": "all", "rp_filter": "loose"}]"#;
    let edits = [
        [
            "a/interfaces.txt",
            "inet 10.2.0.1/30",
            "\n1: lo: <LOOPBACK,UP,LOWER_UP>\n inet 10.0.0.1/32",
        ],
        ["a/routes.txt", LINK, LOOPBACK],
        ["b/interfaces.txt", "10.2.0.2/30\n inet 10.3.0.2/32", "10.0.0.2/32"],
        ["b/routes.txt", "blackhole", "10.9.1.0/24 via 10.0.0.1 dev up onlink\nblackhole"],
    ];
    for (edit, wanted) in [
        (["a/routes.txt", "", ""], "unknown"),
        (["b/routes.txt", "blackhole", "10.0.0.1 dev up\nblackhole"], "delivered b:lan"),
        (["a/routes.txt", LOOPBACK, "169.254.0.1"], "delivered b:lan"),
    ] {
        edited(&[&edits[..], &[edit]].concat(), &[("b/netconf.json", netconf)])
            .expect(&[("a 10.9.2.7 src=10.9.1.7", wanted)]);
    }
}

/// a keeps its carrier, since a layer-2 switch lies between, and goes on sending b its share.
#[test]
fn a_far_end_that_is_down_draws_packets_before_its_entry_has_failed() {
    let edits = [
        ["a/interfaces.txt", "2: up", "3: wan: <UP,LOWER_UP>\n inet 10.4.0.1/24\n2: up"],
        ["a/routes.txt", "/16 via", "/16 nexthop via 10.4.0.9 dev wan nexthop via"],
        ["b/interfaces.txt", "up: <UP,LOWER_UP>", "up: <BROADCAST>"],
    ];
    let failed = format!(r#"[{{"dst": "{LINK}", "dev": "up", "state": ["FAILED"]}}]"#);
    edited(&edits, &[("a/neigh.json", &failed)]).expect(&[(ACROSS, "unknown")]);
    edited(&edits, &[]).expect(&[(ACROSS, "unknown")]);
    // With no other next hop, the packet is surely lost.
    edited(&edits[2..], &[]).expect(&[(ACROSS, "no_live_port a")]);
    edited(&edits[..2], &[]).expect(&[(ACROSS, "delivered a:wan, delivered b:lan")]);
}
