//! Which of SONiC's routes `orchagent` gives to the chip.

use hopcheck_feeds::Format;
use serde_json::{Value, json};

use crate::reserves::delete;
use crate::{Model, frr, with};

const BY_DEFAULT: &str = "delivered s:Ethernet8";
const BY_0: &str = "delivered s:Ethernet0";
const BY_BOTH: &str = "delivered s:Ethernet0, delivered s:Ethernet4";

/// `EthernetN` has the subnet 10.0.N.0/24, and a neighbour at its second address.
fn applied(route: Value, more: Value) -> String {
    let mut all = json!({"ROUTE_TABLE:0.0.0.0/0": by(&[8]), "ROUTE_TABLE:10.1.0.0/16": route});
    for port in [0, 4, 8] {
        all[format!("PORT_TABLE:Ethernet{port}")] = json!({"oper_status": "up"});
        all[format!("INTF_TABLE:Ethernet{port}:10.0.{port}.1/24")] = json!({});
        all[format!("NEIGH_TABLE:Ethernet{port}:10.0.{port}.2")] =
            json!({"neigh": "02:00:00:00:00:01"});
    }
    with(all, more).to_string()
}

fn by(ports: &[u8]) -> Value {
    let list = |text: fn(&u8) -> String| Vec::from_iter(ports.iter().map(text)).join(",");
    json!({"nexthop": list(|it| format!("10.0.{it}.2")), "ifname": list(|it| format!("Ethernet{it}"))})
}

fn switch(route: Value, more: Value) -> Model {
    Model::new(Format::Sonic, &[("s/appl_db.json", &applied(route, more))])
}

#[track_caller]
fn expect(route: Value, more: Value, wanted: &str) {
    switch(route, more).expect(&[("s 10.1.0.1", wanted), ("s 10.2.0.1", BY_DEFAULT)]);
}

#[test]
fn only_the_routes_that_orchagent_skips_are_left_out() {
    for (nexthop, ifname, wanted) in [
        ("0.0.0.0", "tun0", BY_DEFAULT),
        ("0.0.0.0", "unknown", BY_DEFAULT),
        ("0.0.0.0", "VrfRed", BY_DEFAULT),
        ("0.0.0.0", "Loopback0", BY_DEFAULT),
        ("10.0.0.2,192.0.2.1", "Ethernet0,eth0", BY_DEFAULT),
        ("", "Ethernet0,Ethernet4", BY_DEFAULT),
        ("10.0.0.2", "tun0", "unknown"),
        ("10.0.0.2,10.0.0.3", "Ethernet0,tun0", "unknown"),
        ("10.0.0.2,0.0.0.0", "Ethernet0,tun0", "unknown"),
        ("10.0.0.2,0.0.0.0", "Ethernet0,Ethernet4", "unknown"),
        ("0.0.0.0", "lo1", "unknown"),
        ("0.0.0.0", "Ethernet0", BY_0),
    ] {
        println!("{nexthop} {ifname}");
        expect(json!({"nexthop": nexthop, "ifname": ifname}), json!({}), wanted);
    }
    expect(json!({"blackhole": "true"}), json!({}), "discard s");
    expect(json!({"blackhole": "true", "ifname": "lo"}), json!({}), BY_DEFAULT);
    let into_loopback = json!({"INTF_TABLE:Loopback0:10.9.0.1/32": {},
        "ROUTE_TABLE:10.9.0.1": {"ifname": "Loopback0"}, "ROUTE_TABLE:10.9.0.2": {"ifname": "Loopback0"}});
    switch(by(&[0]), into_loopback)
        .expect(&[("s 10.9.0.1", "delivered s"), ("s 10.9.0.2", BY_DEFAULT)]);
}

#[test]
fn a_route_that_orchagent_refuses_or_holds_back_is_unmodelled() {
    let groups = || {
        json!({"NEXTHOP_GROUP_TABLE:leaf": by(&[0]), "NEXTHOP_GROUP_TABLE:two": {"nexthop_group": "leaf"},
            "NEXTHOP_GROUP_TABLE:three": {"nexthop_group": "two"},
            "NEXTHOP_GROUP_TABLE:mixed": {"nexthop": "10.0.0.2,192.0.2.1", "ifname": "Ethernet0,eth0"}})
    };
    expect(json!({"nexthop_group": "two", "nexthop": "", "ifname": ""}), groups(), BY_0);
    expect(json!({"nexthop_group": "three"}), groups(), "unknown");
    expect(json!({"nexthop_group": "mixed"}), groups(), "unknown");
    expect(with(by(&[4]), json!({"nexthop_group": "leaf"})), groups(), "unknown");
    let silent = json!({"NEIGH_TABLE:Ethernet0:10.0.0.2": {"neigh": "00:00:00:00:00:00"}});
    expect(by(&[0]), silent, "unknown");
    expect(by(&[0]), json!({"STATIC_ROUTE:default:10.1.0.0/16": {"nexthop": "10.0.0.2"}}), BY_0);
}

#[test]
fn a_backup_has_no_effect_while_a_primary_is_up() {
    let primaries = |count: &str| with(by(&[0, 4]), json!({"primary_nh_count": count}));
    let falling_back = || with(by(&[0, 4]), json!({"fallback_to_default_route": "true"}));
    let down = |port: u8| json!({format!("PORT_TABLE:Ethernet{port}"): {"oper_status": "down"}});
    for (count, wanted) in [("1", BY_0), ("2", BY_BOTH), ("0", "unknown"), ("3", "unknown")] {
        expect(primaries(count), json!({}), wanted);
    }
    for (labels, wanted) in [("na,push16005", BY_0), ("push16005,na", "unknown")] {
        expect(with(primaries("1"), json!({"mpls_nh": labels})), json!({}), wanted);
    }
    expect(primaries("1"), down(4), BY_0);
    expect(primaries("1"), down(0), "unknown");
    expect(falling_back(), json!({}), BY_BOTH);
    expect(falling_back(), down(4), BY_0);
    expect(falling_back(), with(down(0), down(4)), "unknown");

    let shut = |route, port| switch(route, json!({})).with_port_down("s", port);
    shut(primaries("1"), "Ethernet0").expect(&[("s 10.1.0.1", "unknown")]);
    shut(primaries("1"), "Ethernet0")
        .after_on("s", &delete("0.0.0.0/0"))
        .expect(&[("s 10.1.0.1", "unknown")]);
    shut(primaries("1"), "Ethernet4").expect(&[("s 10.1.0.1", BY_0)]);
    shut(by(&[0]), "Ethernet0")
        .after_on("s", &delete("0.0.0.0/0"))
        .expect(&[("s 10.1.0.1", "no_live_port s")]);
}

#[test]
fn tables_of_queues_and_of_failed_neighbours_change_no_path() {
    for key in ["NEIGH_FAILED_TABLE:Ethernet4:10.0.4.9", "DSCP_TO_TC_MAP_TABLE:AZURE"] {
        expect(by(&[0]), json!({key: {"NULL": "NULL"}}), BY_0);
    }
}

#[test]
fn a_neighbour_is_reached_whatever_route_holds_its_address() {
    switch(by(&[0]), json!({})).expect(&[("s 10.0.0.2", BY_0), ("s 10.0.0.3", BY_DEFAULT)]);
}

#[test]
fn frrs_dump_shows_what_the_chip_lacks() {
    let beside_appl_db = |more| {
        let (applied, rib) = (applied(by(&[0]), json!({})), frr::rib_with(more));
        Model::new(Format::Sonic, &[("s/appl_db.json", &applied), ("s/routes.json", &rib)])
    };
    beside_appl_db(json!({"offloaded": true})).expect(&[("s 10.1.0.1", BY_0)]);
    beside_appl_db(json!({"offloaded": false}))
        .expect(&[("s 10.1.0.1", "unknown"), ("s 10.2.0.1", BY_DEFAULT)]);
    let managed = json!({"nexthops": [{"ip": "192.0.2.1", "interfaceName": "eth0", "fib": true}]});
    Model::new(Format::Sonic, &[("s/routes.json", &frr::rib_with(managed))])
        .expect(&[("s 10.1.0.1", "delivered s:a")]);
}

#[test]
fn deleting_a_route_is_in_doubt_if_a_floating_one_is_configured() {
    for (distance, wanted) in [("200", "unknown"), ("0", BY_DEFAULT)] {
        switch(by(&[0]), json!({"STATIC_ROUTE|default|10.1.0.0/16": {"distance": distance}}))
            .after_on("s", &delete("10.1.0.0/16"))
            .expect(&[("s 10.1.0.1", wanted)]);
    }
}

#[test]
fn so_is_a_shut_whose_routes_fall_to_the_default() {
    let shut = switch(by(&[0]), json!({})).with_port_down("s", "Ethernet0");
    shut.expect(&[("s 10.1.0.1", "unknown"), ("s 10.2.0.1", BY_DEFAULT)]);
}
