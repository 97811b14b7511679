//! FRR's flags: followed where they agree, and doubted where they don't.

use hopcheck_feeds::Format;
use serde_json::{Value, json};

use crate::by_hand::via;
use crate::reserves::delete;
use crate::{Model, with};

const INTERFACES: &str = "Interface a is up, line protocol is up
Interface b is up, line protocol is up
Interface c is down\n";
const BY_A: &str = "delivered r:a";
const BY_B: &str = "delivered r:b";

fn hop(port: &str, more: Value) -> Value {
    let ip = format!("192.0.2.{}", port.as_bytes()[0]);
    with(json!({"ip": ip, "interfaceName": port, "fib": true, "active": true}), more)
}

/// A daemon's route by `b`, unless `more` says otherwise.
fn entry(more: Value) -> Value {
    let hops = [hop("b", json!({}))];
    let entry = json!({"prefix": "10.1.0.0/16", "protocol": "bgp", "distance": 20, "nexthops": hops,
        "selected": true, "destSelected": true, "installed": true});
    with(entry, more)
}

fn loser(more: Value) -> Value {
    let hops = [hop("a", json!({}))];
    entry(with(json!({"selected": false, "destSelected": false, "nexthops": hops}), more))
}

/// The default route is by `a`.
pub(crate) fn rib(entries: &[Value]) -> String {
    let default = entry(json!({"prefix": "0.0.0.0/0", "nexthops": [hop("a", json!({}))]}));
    json!({"0.0.0.0/0": [default], "10.1.0.0/16": entries}).to_string()
}

pub(crate) fn rib_with(more: Value) -> String {
    rib(&[entry(more)])
}

#[track_caller]
fn expect(entries: &[Value], wanted: &str) {
    let files = [("r/routes.json", &*rib(entries)), ("r/interfaces.txt", INTERFACES)];
    Model::new(Format::Frr, &files).expect(&[("r 10.1.0.1", wanted), ("r 10.2.0.1", BY_A)]);
}

#[test]
fn a_route_that_the_chip_or_the_kernel_may_lack_is_unmodelled() {
    expect(&[entry(json!({"offloaded": true, "internalFlags": 0x108}))], BY_B);
    expect(&[entry(json!({"trapped": true}))], BY_B);
    expect(&[entry(json!({"offloaded": false}))], "unknown");
    expect(&[entry(json!({"internalFlags": 0x208}))], "unknown");
    expect(&[entry(json!({"internalFlags": 0x408}))], "unknown");
    // FRR 6's bits for a selected iBGP route of EVPN.
    expect(&[entry(json!({"internalFlags": 0x418}))], BY_B);
}

#[test]
fn a_next_hop_counts_if_it_is_both_active_and_in_the_fib() {
    let beside = |other: Value| [entry(json!({"nexthops": [hop("b", json!({})), other]}))];
    expect(&beside(hop("a", json!({}))), "delivered r:a, delivered r:b");
    expect(&beside(hop("a", json!({"fib": false}))), "unknown");
    expect(&beside(hop("a", json!({"active": false}))), "unknown");
    expect(&beside(hop("a", json!({"fib": false, "active": false}))), BY_B);
    expect(&beside(hop("c", json!({"active": false}))), BY_B);
    expect(&beside(hop("b", json!({"fib": false, "duplicate": true}))), BY_B);
    expect(&beside(hop("a", json!({"fib": false, "duplicate": true}))), "unknown");
    expect(&beside(json!({"ip": "10.9.0.1", "active": true, "recursive": true})), BY_B);
    let stale = hop("b", json!({"active": false, "flags": 2}));
    expect(&[entry(json!({"nexthops": [stale]}))], "unknown");
}

#[test]
fn the_entry_that_forwards_is_the_one_that_the_kernel_prefers() {
    let kernels = |distance: u32| loser(json!({"protocol": "kernel", "distance": distance}));
    expect(&[entry(json!({})), kernels(210)], BY_B);
    expect(&[entry(json!({})), loser(json!({}))], BY_B);
    expect(&[entry(json!({})), kernels(0)], "unknown");
    expect(&[entry(json!({"protocol": "kernel", "distance": 0})), kernels(0)], "unknown");
    let backup = entry(json!({"protocol": "kernel", "distance": 0, "metric": 100}));
    expect(&[backup.clone(), loser(json!({"installed": false}))], BY_B);
    expect(&[backup, loser(json!({}))], "unknown");
    let overridden = loser(json!({"selected": true, "installed": false}));
    expect(&[overridden, entry(json!({"selected": false}))], BY_B);
    expect(&[entry(json!({"selected": false, "destSelected": false}))], "unknown");
    expect(&[loser(json!({"installed": false}))], BY_A);
    let inactive = |port| {
        let hops = [hop(port, json!({"active": false}))];
        loser(json!({"protocol": "kernel", "distance": 0, "installed": false, "nexthops": hops}))
    };
    expect(&[inactive("b")], "unknown");
    expect(&[entry(json!({})), inactive("a")], "unknown");
    expect(&[entry(json!({})), inactive("c")], BY_B);
}

#[test]
fn a_field_with_no_effect_leaves_its_route_firm() {
    let resolved =
        json!({"resolvedVia": 7, "resolvedPrefix": "192.0.2.0", "resolvedPrefixLen": 24});
    expect(&[entry(json!({"nexthops": [hop("b", resolved)]}))], BY_B);
    expect(&[entry(json!({"picNexthopId": 9, "opaque": "x", "novel": false, "more": []}))], BY_B);
    expect(&[entry(json!({"backupNexthops": [hop("a", json!({"fib": false}))]}))], BY_B);
    expect(&[entry(json!({"backupNexthops": [hop("a", json!({}))]}))], "unknown");
}

#[test]
fn a_route_whose_ports_contradict_it_is_unmodelled() {
    let by = |hop: Value| [entry(json!({"nexthops": [hop]}))];
    expect(&by(hop("c", json!({"linkDown": true}))), "no_live_port r");
    expect(&by(hop("c", json!({}))), "unknown");
    let hops = [hop("b", json!({})), hop("c", json!({}))];
    expect(&[entry(json!({"nexthops": hops}))], BY_B);
    expect(&[entry(json!({"nexthops": hops, "protocol": "kernel"}))], "unknown");
    expect(&by(hop("b", json!({"linkDown": true}))), "unknown");
}

#[test]
fn a_tunnel_is_known_by_its_link_layer_where_the_dump_gives_no_kind() {
    let flags = "<UP,POINTOPOINT,RUNNING,NOARP>";
    let frrs = |layer: &str| {
        format!(
            "Interface b is up, line protocol is up\n flags: {flags}\n Type: {layer}\n Interface Type Other"
        )
    };
    for (interfaces, wanted) in [
        (frrs("Unknown"), "unknown"),
        (frrs("IPIP Tunnel"), "unknown"),
        (frrs("IPIP6 Tunnel"), "unknown"),
        (frrs("IPv6-in-IPv4 SIT"), "unknown"),
        (frrs("GRE over IPv6"), "unknown"),
        (frrs("PPP"), BY_B),
        (format!("1: b: {flags}\n link/none"), "unknown"),
        (format!("1: b: {flags}\n link/none promiscuity 0"), BY_B),
    ] {
        println!("{interfaces}");
        let files = [("r/routes.json", &*rib_with(json!({}))), ("r/interfaces.txt", &interfaces)];
        Model::new(Format::Frr, &files).expect(&[("r 10.1.0.1", wanted), ("r 10.2.0.1", BY_A)]);
    }
}

#[test]
fn deleting_a_route_is_in_doubt_if_another_waits_in_the_rib() {
    let floating = loser(json!({"protocol": "static", "distance": 200, "installed": false,
        "nexthops": [hop("b", json!({"fib": false}))]}));
    let both = [entry(json!({})), floating];
    for (entries, wanted) in [(&both[..], "unknown"), (&both[..1], BY_A)] {
        let files = [("r/routes.json", &*rib(entries)), ("r/interfaces.txt", INTERFACES)];
        let dumped = Model::new(Format::Frr, &files);
        dumped.expect(&[("r 10.1.0.1", BY_B)]);
        dumped.after_on("r", &delete("10.1.0.0/16")).expect(&[("r 10.1.0.1", wanted)]);
    }
}

#[test]
fn a_route_is_in_doubt_once_the_route_to_its_gateway_moves_in_another_vrf() {
    let gateway = json!({"ip": "10.9.0.1", "active": true, "recursive": true, "vrf": "default"});
    let leaked = json!({"vrfName": "blue", "vrfId": 7, "nexthops": [gateway, hop("b", json!({}))]});
    let routes = json!({
        "10.1.0.0/16": [entry(leaked)],
        "10.9.0.0/24": [entry(json!({"prefix": "10.9.0.0/24"}))]});
    let files = [("r/routes.json", &*routes.to_string()), ("r/interfaces.txt", INTERFACES)];
    let dumped = Model::new(Format::Frr, &files);
    dumped.expect(&[("r 10.1.0.1 vrf=blue", BY_B)]);
    let moved = dumped.after_on("r", &[via("10.9.0.0/24", &["a"])]);
    moved.expect(&[("r 10.1.0.1 vrf=blue", "unknown"), ("r 10.9.0.7", BY_A)]);
}

#[test]
fn a_recursive_route_is_in_doubt_once_the_route_to_its_gateway_moves() {
    let gateway = json!({"ip": "10.9.0.1", "active": true, "recursive": true});
    let routes = json!({
        "10.1.0.0/16": [entry(json!({"nexthops": [gateway, hop("b", json!({}))]}))],
        "10.2.0.0/16": [entry(json!({"prefix": "10.2.0.0/16"}))],
        "10.9.0.0/24": [entry(json!({"prefix": "10.9.0.0/24"}))]});
    let files = [("r/routes.json", &*routes.to_string()), ("r/interfaces.txt", INTERFACES)];
    for (ops, wanted) in [
        ([via("10.9.0.0/24", &["a"])], "unknown"),
        ([via("10.9.0.1/32", &["a"])], "unknown"),
        (delete("10.9.0.0/24"), "unknown"),
        ([via("10.9.0.2/32", &["a"])], BY_B),
        ([via("10.1.0.0/16", &["a"])], BY_A),
    ] {
        let after = Model::new(Format::Frr, &files).after_on("r", &ops);
        after.expect(&[("r 10.1.0.1", wanted), ("r 10.2.0.1", BY_B)]);
    }
}
