//! Junos's JSON.

use std::path::Path;

use hopcheck_feeds::Format;
use hopcheck_needs::needs;
use serde_json::{Value, json};

use crate::Model;

/// Makes each element a list, and each text a `data`.
fn as_junos(value: Value) -> Value {
    match value {
        Value::Object(all) => {
            let listed = |it: Value| if it.is_array() { it } else { json!([it]) };
            all.into_iter().map(|(name, it)| (name, as_junos(listed(it)))).collect()
        }
        Value::Array(all) => all.into_iter().map(as_junos).collect(),
        text => json!({"data": text}),
    }
}

fn dumps() -> [String; 2] {
    let port = |number: u8| {
        let address = json!({"ifa-destination": format!("10.0.{number}/24"), "ifa-local": format!("10.0.{number}.1")});
        let family = json!({"address-family-name": "inet", "interface-address": address});
        let unit = json!({"name": format!("ge-0/0/{number}.0"), "address-family": family});
        json!({"name": format!("ge-0/0/{number}"), "oper-status": "up", "logical-interface": unit})
    };
    let hop =
        |number: u8| json!({"to": format!("10.0.{number}.9"), "via": format!("ge-0/0/{number}.0")});
    let selected = crate::with(hop(1), json!({"selected-next-hop": ""}));
    let routes = json!([
        {"rt-destination": "10.1.0.0/16", "rt-entry": {"active-tag": "*", "nh": [selected, hop(2)]}},
        {"rt-destination": "10.2.0.0/16", "rt-entry": [{"active-tag": "@", "nh": hop(1)}, {"active-tag": "#", "nh": hop(2)}]},
        {"rt-destination": "10.3.0.0/16", "rt-entry": {"active-tag": "*", "nh-type": "Reject"}},
        {"rt-destination": "10.4.0.0/16", "rt-entry": {"active-tag": "*", "nh": crate::with(hop(1), json!({"mpls-label": "Push 16"}))}},
        {"rt-destination": "10.5.0.0/16", "rt-entry": {"nh": hop(1)}},
    ]);
    let table = json!({"table-name": "inet.0", "active-route-count": "4", "rt": routes});
    let routes = as_junos(json!({"route-information": {"route-table": table}}));
    let ports = json!({"interface-information": {"physical-interface": [port(1), port(2)]}});
    [format!("{routes}\n{{master:0}}\n"), as_junos(ports).to_string()]
}

fn router(routes: &str, config: &str) -> anyhow::Result<Model> {
    let files = [
        ("r/show_route.json", routes),
        ("r/show_interfaces.json", &dumps()[1]),
        ("r/config.txt", config),
    ];
    Model::try_new(Format::Junos, &files)
}

#[test]
fn a_route_forwards_by_what_is_installed() {
    router(&dumps()[0], "set system host-name r").unwrap().expect(&[
        ("r 10.1.0.1", "delivered r:ge-0/0/1"),
        ("r 10.2.0.1", "delivered r:ge-0/0/2"),
        ("r 10.3.0.1", "discard r"),
        ("r 10.4.0.1", "unknown"),
        ("r 10.5.0.1", "no_route r"),
        ("r 10.0.2.1", "delivered r"),
    ]);
    let balanced = "routing-options {\n forwarding-table {\n export all;\n }\n}\n\
        policy-options {\n policy-statement all {\n then {\n load-balance per-packet;\n }\n }\n}";
    let both = "delivered r:ge-0/0/1, delivered r:ge-0/0/2";
    router(&dumps()[0], balanced).unwrap().expect(&[("r 10.1.0.1", both)]);
}

#[test]
fn a_filter_puts_its_ports_packets_in_doubt() {
    let config = "set interfaces ge-0/0/2 unit 0 family inet filter input EDGE";
    router(&dumps()[0], config).unwrap().expect(&[
        ("r:ge-0/0/2 10.1.0.1", "unknown"),
        ("r:ge-0/0/1 10.2.0.1", "delivered r:ge-0/0/2"),
    ]);
}

#[test]
fn a_dump_that_is_cut_off_foreign_or_partial_is_named() {
    let [routes, interfaces] = dumps();
    for bad in [&routes[..routes.len() / 2], &interfaces, &routes.replace(r#""4""#, r#""40""#)] {
        let error = router(bad, "set system host-name r").err().unwrap();
        assert!(format!("{error:#}").contains("show_route.json"), "{error:#}");
    }
}

#[needs("../shared/vendors")]
#[test]
fn real_labs_are_followed_as_far_as_their_dumps_show() {
    let lab = |name| {
        let all = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/vendors/junos");
        Model::of_folder(Format::Junos, &all.join(name)).unwrap()
    };
    lab("l3vpn").expect(&[
        ("pe1 10.255.0.2", "delivered pe2"),
        ("pe2 10.100.1.9 vrf=CUSTOMERS", "unknown"),
    ]);
    lab("destination-address-excluded").expect(&[("fw:ge-0/0/0 10.0.2.2", "unknown")]);
    lab("suzieq-junos").expect(&[
        ("leaf02 10.0.0.11", "delivered leaf01"),
        ("leaf01 172.16.1.101 vrf=evpn-vrf", "delivered leaf01:irb.10"),
        ("leaf01 172.16.2.201 vrf=evpn-vrf", "unknown"),
    ]);
}
