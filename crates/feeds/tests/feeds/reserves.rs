//! What a dump doesn't use, and a change by hand or an edit of the dump would bring into use.

use hopcheck_feeds::{Format, import};
use hopcheck_model::{Edit, LocalPrefixes, Op, VrfId};
use serde_json::json;

use crate::Model;
use crate::by_hand::via;
use crate::cabling::hosts;
use crate::gateways::{edited, edited_dumps};

const ACROSS: &str = "a 10.9.2.7";
const WAN: [&str; 3] =
    ["a/interfaces.txt", "2: up", "3: wan: <UP,LOWER_UP>\n inet 10.4.0.1/24\n2: up"];

fn port(name: &str, up: bool) -> [Op; 1] {
    [Op::SetPort { port: name.into(), up }]
}

#[test]
fn opening_a_link_is_in_doubt_if_it_revives_a_static_next_hop() {
    for (protocol, wanted) in [("static", "unknown"), ("bgp", "delivered a:wan")] {
        let spread = format!("/16 proto {protocol} nexthop via 10.4.0.9 dev wan nexthop via");
        let dumped = edited(
            &[
                WAN,
                ["a/interfaces.txt", "up: <UP,LOWER_UP>", "up: <BROADCAST>"],
                ["a/routes.txt", "/16 via", &spread],
                ["a/routes.txt", "onlink", "onlink dead linkdown"],
            ],
            &[("a/sysctl4.txt", "net.ipv4.conf.all.ignore_routes_with_linkdown = 1")],
        );
        dumped.expect(&[(ACROSS, "delivered a:wan")]);
        dumped.after_on("a", &port("up", true)).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn deleting_a_route_is_in_doubt_if_it_hides_a_different_one() {
    let delete = [Op::DeleteRoute { vrf: VrfId(0), dst: "10.9.2.0/24".parse().unwrap() }];
    for (backup, wanted) in
        [("blackhole 10.9.2.0/24 metric 9\n", "unknown"), ("", "delivered b:lan")]
    {
        let routes = format!(
            "10.9.2.0/24 via 10.4.0.9 dev wan\n{backup}10.9.2.64/26 via 10.4.0.9 dev wan\n10.9.0.0/16"
        );
        let dumped = edited(&[WAN, ["a/routes.txt", "10.9.0.0/16", &routes]], &[]);
        let moved = dumped.after_on("a", &[via("10.9.2.64/26", &["up"])]);
        moved.expect(&[(ACROSS, "delivered a:wan"), ("a 10.9.2.65", "delivered b:lan")]);
        moved.after_on("a", &delete).expect(&[(ACROSS, wanted)]);
    }
}

pub fn delete(dst: &str) -> [Op; 1] {
    [Op::DeleteRoute { vrf: VrfId(0), dst: dst.parse().unwrap() }]
}

/// a has a second port and these further routes, and asks this table before `main`.
fn with_routes(routes: &str, first_table: &str) -> Model {
    let rules = format!(
        "0: from all lookup local\n9: from all lookup {first_table}\n32766: from all lookup main"
    );
    let routes = format!("{routes}\nlocal 10.4.0.1 dev wan table local\n10.9.0.0/16");
    edited(&[WAN, ["a/routes.txt", "10.9.0.0/16", &routes]], &[("a/rules.txt", &rules)])
}

#[test]
fn so_it_is_if_that_has_the_same_next_hop_or_is_in_a_later_table() {
    let own = "10.9.2.0/24 via 10.4.0.9 dev wan";
    for (routes, first_table, wanted) in [
        (format!("{own}\n{own} metric 9"), "7", "unknown"),
        (format!("{own} table 7\n{own}"), "7", "unknown"),
        (format!("{own} table 7\nblackhole 10.9.2.0/26"), "7", "unknown"),
        (format!("{own} table 7\nblackhole 10.9.3.0/26"), "7", "delivered b:lan"),
        (own.into(), "main", "delivered b:lan"),
    ] {
        let dumped = with_routes(&routes, first_table);
        dumped.expect(&[(ACROSS, "delivered a:wan")]);
        dumped.after_on("a", &delete("10.9.2.0/24")).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn of_a_default_route_that_hides_another_only_the_deletion_is_in_doubt() {
    for (routes, wanted) in [
        ("blackhole default\ndefault via 10.4.0.9 dev wan metric 9", "unknown"),
        ("blackhole default\nunreachable default metric 4278198272", "no_route a"),
        ("blackhole default", "no_route a"),
    ] {
        let added = with_routes(routes, "7").after_on("a", &[via("10.7.0.0/16", &["wan"])]);
        added.expect(&[("a 192.0.2.1", "discard a"), ("a 10.7.0.1", "delivered a:wan")]);
        added
            .after_on("a", &delete("0.0.0.0/0"))
            .expect(&[("a 192.0.2.1", wanted), (ACROSS, "delivered b:lan")]);
    }
}

#[test]
fn a_shut_takes_its_ports_routes_away_and_their_packets_fall_to_a_shorter_one() {
    let default = ["b/routes.txt", "blackhole 10.9.0.0/16", "default via 10.2.0.1 dev up"];
    let shut = || edited(&[default], &[]).after_on("b", &port("lan", false));
    shut().expect(&[(ACROSS, "unknown"), ("b 10.0.0.2", "delivered b")]);
    shut().after_on("b", &delete("0.0.0.0/0")).expect(&[(ACROSS, "no_live_port b")]);
    assert_eq!(shut().after_on("b", &delete("10.9.2.0/24")).oracle.unmodelled_switches(), 0);
    // They are lost either way.
    edited(&[], &[]).after_on("b", &port("lan", false)).expect(&[(ACROSS, "no_live_port b")]);
}

#[test]
fn or_to_one_that_they_hid() {
    for dst in ["192.0.2.0/24", "default"] {
        let routes = format!("{dst} via 10.4.0.9 dev wan\n{dst} via 10.2.0.2 dev up metric 9");
        let shut = with_routes(&routes, "7").after_on("a", &port("wan", false));
        shut.expect(&[("a 192.0.2.1", "unknown")]);
    }
}

#[test]
fn or_to_a_later_table_that_only_some_packets_ask() {
    let rules =
        "0: from all lookup local\n32766: from all lookup main\n40000: from 10.0.0.0/8 lookup 7";
    for (own, later, wanted) in [
        ("192.0.2.0/24", "default via 10.2.0.2 dev up", "unknown"),
        ("192.0.2.0/24", "192.0.2.0/25 via 10.2.0.2 dev up", "unknown"),
        ("default", "192.0.2.0/24 via 10.2.0.2 dev up", "unknown"),
        ("192.0.2.0/24", "192.0.3.0/24 via 10.2.0.2 dev up", "no_live_port a"),
        ("192.0.2.0/24", "blackhole default", "no_live_port a"),
    ] {
        let routes = format!("{own} via 10.4.0.9 dev wan\n{later} table 7\n10.9.0.0/16");
        let dumped =
            edited(&[WAN, ["a/routes.txt", "10.9.0.0/16", &routes]], &[("a/rules.txt", rules)]);
        dumped.expect(&[("a 192.0.2.1", "delivered a:wan")]);
        dumped.after_on("a", &port("wan", false)).expect(&[("a 192.0.2.1", wanted)]);
    }
}

#[test]
fn so_do_those_of_the_far_end_if_it_ignores_routes_with_no_carrier() {
    let default = ["a/routes.txt", "10.9.0.0/16", "default via 10.4.0.9 dev wan\n10.9.0.0/16"];
    for (setting, wanted) in [(1, "unknown"), (0, "no_live_port a")] {
        let setting = format!("net.ipv4.conf.all.ignore_routes_with_linkdown = {setting}");
        edited(&[WAN, default], &[("a/sysctl4.txt", &setting)])
            .after_on("b", &port("up", false))
            .expect(&[(ACROSS, wanted)]);
    }
}

/// Each withdraws its route once the link has no carrier, and the default route takes the packets.
#[test]
fn or_has_them_from_a_daemon_or_by_a_next_hop_object() {
    for origin in ["proto bgp", "nhid 7"] {
        let routes =
            format!("default via 10.4.0.9 dev wan\n10.2.0.0/30 dev up\n10.9.0.0/16 {origin}");
        edited(&[WAN, ["a/routes.txt", "10.9.0.0/16", &routes]], &[])
            .after_on("b", &port("up", false))
            .expect(&[(ACROSS, "unknown"), ("a 10.2.0.2", "no_live_port a")]);
    }
}

#[test]
fn a_link_is_in_doubt_while_an_end_that_may_only_lack_a_carrier_waits_for_an_opening_by_hand() {
    let dumped = |far| {
        let flags = |switch, flags| [switch, "up: <UP,LOWER_UP>", flags];
        edited(&[flags("a/interfaces.txt", far), flags("b/interfaces.txt", "up: <BROADCAST>")], &[])
    };
    let waiting = || dumped("up: <NO-CARRIER,UP>");
    waiting().expect(&[(ACROSS, "no_live_port a")]);
    let half_open = || waiting().after_on("b", &port("up", true));
    half_open().expect(&[(ACROSS, "unknown")]);
    half_open().after_on("a", &port("up", true)).expect(&[(ACROSS, "delivered b:lan")]);
    waiting().after_on("a", &port("up", true)).expect(&[(ACROSS, "no_live_port a")]);
    dumped("up: <BROADCAST>")
        .after_on("b", &port("up", true))
        .expect(&[(ACROSS, "no_live_port a")]);
}

#[test]
fn so_is_a_subinterface_once_its_parent_is_opened() {
    let interfaces =
        "1: p: <BROADCAST>\n inet 10.0.0.1/24\n2: p.7@p: <NO-CARRIER,UP>\n inet 10.7.0.1/24";
    let files =
        [("a/interfaces.txt", interfaces), ("a/routes.txt", "10.7.0.0/24 dev p.7 linkdown")];
    let opened = || Model::new(Format::Linux, &files).after_on("a", &port("p", true));
    opened().expect(&[("a 10.7.0.9", "unknown")]);
    opened().after_on("a", &port("p.7", true)).expect(&[("a 10.7.0.9", "delivered a:p.7")]);
}

#[test]
fn a_subnet_is_a_links_only_until_that_is_removed_with_no_interfaces_too() {
    let import = edited(&[], &[]).import;
    let ends = ["a", "b"].map(|it| (import.network.switch_id(it).unwrap(), "up".into()));
    let mut local = LocalPrefixes::new(import.network.into());
    for (&switch, tables) in &import.base {
        tables.local.values().for_each(|it| local.apply(switch, &Op::SetLocal(it.clone())));
    }
    let counts = |local: &LocalPrefixes| {
        let all = local.overlapping(VrfId(0), "10.2.0.0/30".parse().unwrap());
        all.filter(|it| it.is_link).count()
    };
    assert_eq!(counts(&local), 2);
    local.edit(&Edit::RemoveLink(ends.clone()));
    assert_eq!(counts(&local), 0);
    local.edit(&Edit::AddLink(ends.clone()));
    assert_eq!(counts(&local), 2);
    local.edit(&Edit::RemoveSwitch(ends[1].0));
    assert_eq!(counts(&local), 0);
}

#[test]
fn a_port_that_was_dumped_with_no_carrier_keeps_its_routes() {
    let default = ["b/routes.txt", "blackhole 10.9.0.0/16", "default via 10.2.0.1 dev up"];
    edited(&[default, ["b/interfaces.txt", "lan: <UP,LOWER_UP>", "lan: <NO-CARRIER,UP>"]], &[])
        .expect(&[(ACROSS, "no_live_port b")]);
}

#[test]
fn a_route_by_hand_over_a_link_is_in_doubt_if_a_dumped_one_would_be() {
    let entry = |state| json!([{"dst": "10.2.0.2", "dev": "up", "state": [state]}]).to_string();
    for (name, text, wanted) in [
        ("a/neigh.json", entry("STALE"), "delivered b:lan"),
        ("a/neigh.json", entry("FAILED"), "unknown"),
        ("b/sysctl4.txt", "net.ipv4.conf.up.arp_ignore = 8".into(), "unknown"),
    ] {
        let drained = ["a/routes.txt", "10.2.0.2 dev up", "10.4.0.9 dev wan"];
        let dumped = edited(&[WAN, drained], &[(name, &text)]);
        dumped.expect(&[(ACROSS, "delivered a:wan")]);
        dumped.after_on("a", &[via("10.9.0.0/16", &["up"])]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn ip_rules_count_in_the_order_of_their_priorities() {
    let rules = json!([
        {"priority": 0, "src": "all", "table": "local"},
        {"priority": 32766, "src": "all", "table": "main"},
        {"priority": 100, "src": "all", "table": "7"},
    ]);
    let other =
        ["a/routes.txt", "10.9.0.0/16", "10.9.0.0/16 via 10.4.0.9 dev wan table 7\n10.9.0.0/16"];
    edited(&[WAN, other], &[("a/rule4.json", &rules.to_string())])
        .expect(&[(ACROSS, "delivered a:wan")]);
}

#[test]
fn what_nft_would_obey_and_no_listing_has_is_refused() {
    let chain = json!({"chain": {"family": "inet", "table": "t", "name": "c"}});
    let rule = json!({"family": "inet", "table": "t", "chain": "c", "expr": [], "index": 0});
    for (object, is_refused) in [
        (json!({"insert": {"rule": {}}}), true),
        (json!({"element": {}}), true),
        (json!({"rule": rule}), true),
        (json!({"counter": {}}), false),
    ] {
        let listing = json!({"nftables": [chain, object]}).to_string();
        let dumps = edited_dumps(&[], &[("a/nft.json", &listing)]);
        assert_eq!(import(Format::Linux, &[dumps.path()]).is_err(), is_refused, "{object}");
    }
}

#[test]
fn an_interface_on_a_lan_goes_down_and_up_with_its_ports_for_the_neighbours() {
    let a = ("a", "10.0.0.1/24", "10.9.2.0/24 via 10.0.0.2 dev p");
    let lan = || hosts(&[a, ("b", "10.0.0.2/24", ""), ("c", "10.0.0.3/24", "")], &[]);
    lan().expect(&[(ACROSS, "delivered b:lan")]);
    let half_shut = || lan().after_on("a", &port("p", false));
    half_shut().expect(&[(ACROSS, "unknown")]);
    let shut = || half_shut().after_on("a", &port("p (to b p)", false));
    shut().expect(&[(ACROSS, "no_live_port a")]);
    shut().after_on("a", &port("p", true)).expect(&[(ACROSS, "unknown")]);
}

#[test]
fn a_subinterface_goes_down_with_its_parent() {
    let interfaces =
        "1: p: <UP,LOWER_UP>\n inet 10.0.0.1/24\n2: p.7@p: <UP,LOWER_UP>\n inet 10.7.0.1/24";
    let routes = "10.0.0.0/24 dev p\n10.7.0.0/24 dev p.7";
    let files = [("a/interfaces.txt", interfaces), ("a/routes.txt", routes)];
    let shut = |name| Model::new(Format::Linux, &files).after_on("a", &port(name, false));
    shut("p").expect(&[("a 10.7.0.9", "unknown")]);
    shut("p").after_on("a", &port("p.7", false)).expect(&[("a 10.7.0.9", "no_live_port a")]);
    shut("p.7").expect(&[("a 10.0.0.9", "delivered a:p")]);
}
