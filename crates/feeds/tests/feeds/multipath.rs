//! By default the kernel goes on using a next hop that has lost its carrier, and no daemon mends a static route.

use hopcheck_feeds::{Format, import};
use hopcheck_model::Op;
use serde_json::json;

use crate::Model;
use crate::by_hand::via;
use crate::gateways::{edited, edited_dumps};

const ACROSS: &str = "a 10.9.2.7";
const WAN: [&str; 3] =
    ["a/interfaces.txt", "2: up", "3: wan: <UP,LOWER_UP>\n inet 10.4.0.1/24\n2: up"];
const SPREAD: [&str; 3] =
    ["a/routes.txt", "/16 via", "/16 proto static nexthop via 10.4.0.9 dev wan nexthop via"];

fn shut(port: &str) -> [Op; 1] {
    [Op::SetPort { port: port.into(), up: false }]
}

#[test]
fn a_shut_by_hand_under_a_static_multipath_route_is_in_doubt() {
    for (origin, wanted) in [
        ("proto static", "unknown"),
        ("", "unknown"),
        ("proto 77", "unknown"),
        ("proto bgp", "delivered a:wan"),
        ("proto 196", "delivered a:wan"),
        ("nhid 7 proto static", "delivered a:wan"),
    ] {
        edited(&[WAN, SPREAD, ["a/routes.txt", "proto static", origin]], &[])
            .after_on("b", &shut("up"))
            .expect(&[(ACROSS, wanted)]);
    }
    edited(&[WAN, SPREAD], &[]).after_on("a", &shut("wan")).expect(&[(ACROSS, "delivered b:lan")]);
    edited(&[WAN], &[]).after_on("b", &shut("up")).expect(&[(ACROSS, "no_live_port a")]);
}

#[test]
fn unless_the_kernel_ignores_routes_with_linkdown() {
    for (family, interface, wanted) in [
        ("inet", "all", "delivered a:wan"),
        ("inet", "up", "delivered a:wan"),
        ("inet", "wan", "unknown"),
        ("inet6", "up", "unknown"),
    ] {
        let own =
            json!({"family": family, "interface": interface, "ignore_routes_with_linkdown": true});
        let netconf = json!([{"family": "inet", "interface": "all"}, own]).to_string();
        let version = if family == "inet" { 4 } else { 6 };
        let sysctl = format!("net.ipv{version}.conf.{interface}.ignore_routes_with_linkdown = 1");
        for (name, text) in
            [("a/netconf.json", netconf), (&format!("a/sysctl{version}.txt"), sysctl)]
        {
            edited(&[WAN, SPREAD], &[(name, &text)])
                .after_on("b", &shut("up"))
                .expect(&[(ACROSS, wanted)]);
        }
    }
}

#[test]
fn dumps_of_such_a_links_failure_and_repair_break_no_premise_whichever_end_is_first() {
    let down = [
        WAN,
        ["a/interfaces.txt", "up: <UP,LOWER_UP>", "up: <NO-CARRIER,UP>"],
        ["b/interfaces.txt", "up: <UP,LOWER_UP>", "up: <BROADCAST>"],
        ["a/routes.txt", "onlink", "onlink linkdown"],
    ];
    let days = [&[WAN, SPREAD], &[&down[..], &[SPREAD]].concat()[..], &down];
    let [up, failed, drained] = days.map(|it| edited_dumps(it, &[]));
    for days in [[&up, &failed], [&failed, &up], [&up, &drained], [&drained, &up]] {
        for order in [[0, 1], [1, 0]] {
            let mut model = Model::of(import(Format::Linux, &days.map(|it| it.path())).unwrap());
            for end in order {
                let ops = model.import.changes[end].ops.clone();
                model = model.after_on(["a", "b"][end], &ops);
                assert_eq!(model.oracle.unmodelled_switches(), 0, "{ops:?}");
            }
        }
    }
}

#[test]
fn a_shut_is_firm_once_the_link_has_been_drained_by_hand() {
    edited(&[WAN, SPREAD], &[])
        .after_on("a", &[via("10.9.0.0/16", &["wan"])])
        .after_on("b", &shut("up"))
        .expect(&[(ACROSS, "delivered a:wan")]);
}

#[test]
fn a_shut_is_in_doubt_under_a_multipath_route_that_was_written_by_hand() {
    let written = |edits: &[[&str; 3]]| {
        let routes = [via("10.9.0.0/16", &["up", "wan"]), via("192.0.2.0/24", &["wan"])];
        edited(edits, &[]).after_on("a", &routes)
    };
    written(&[WAN]).expect(&[(ACROSS, "delivered a:wan, delivered b:lan")]);
    let beside = ("a 192.0.2.1", "delivered a:wan");
    written(&[WAN]).after_on("b", &shut("up")).expect(&[(ACROSS, "unknown"), beside]);
    written(&[WAN]).after_on("a", &shut("up")).expect(&[(ACROSS, "delivered a:wan")]);

    let no_carrier = ["a/interfaces.txt", "up: <UP,LOWER_UP>", "up: <NO-CARRIER,UP>"];
    written(&[WAN, no_carrier]).expect(&[(ACROSS, "unknown"), beside]);
    for origin in ["/16 proto bgp via", "/16 nhid 7 via"] {
        written(&[WAN, ["a/routes.txt", "/16 via", origin]])
            .after_on("b", &shut("up"))
            .expect(&[(ACROSS, "unknown"), beside]);
    }
}

#[test]
fn so_it_is_beside_a_daemons_routes_by_the_same_ports() {
    let own =
        |dst| format!("{dst} proto bgp nexthop via 10.4.0.9 dev wan nexthop via 10.2.0.2 dev up\n");
    let routes = String::from_iter(["10.9.0.0/24", "10.9.1.0/24", "10.9.2.0/24"].map(own));
    let dumped = edited(&[WAN, ["a/routes.txt", "10.9.0.0/16", &(routes + "10.8.0.0/16")]], &[]);
    let by_hand = ["10.9.3.0/24", "10.9.0.0/23", "10.9.1.0/25"].map(|it| via(it, &["up", "wan"]));
    dumped.after_on("a", &by_hand).after_on("b", &shut("up")).expect(&[
        ("a 10.9.0.1", "delivered a:wan"),
        ("a 10.9.1.200", "delivered a:wan"),
        ("a 10.9.1.1", "unknown"),
        (ACROSS, "delivered a:wan"),
        ("a 10.9.3.1", "unknown"),
    ]);
}

/// The far end's premise is in the base of the second import, which nobody loads.
#[test]
#[should_panic(expected = "a premise is broken")]
fn known_issue_a_drained_link_comes_back_into_use_on_the_base_of_an_earlier_import() {
    let down = [
        WAN,
        ["a/interfaces.txt", "up: <UP,LOWER_UP>", "up: <NO-CARRIER,UP>"],
        ["b/interfaces.txt", "up: <UP,LOWER_UP>", "up: <BROADCAST>"],
    ];
    let days = [&down[..], &[WAN, SPREAD]].map(|it| edited_dumps(it, &[]));
    let changes = import(Format::Linux, &days.each_ref().map(|it| it.path())).unwrap().changes;
    let model = edited(&down, &[]).after_on("a", &changes[0].ops);
    assert_eq!(model.oracle.unmodelled_switches(), 0, "a premise is broken");
}
