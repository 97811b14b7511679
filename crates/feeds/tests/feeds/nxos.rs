//! NX-OS's JSON.

use std::path::Path;

use hopcheck_feeds::Format;
use hopcheck_needs::needs;
use serde_json::{Value, json};

use crate::{Model, with};

const PLAIN: &str = "banner motd ^\ninterface none\n^\nvrf context red\ninterface Ethernet1/1\n  no switchport\nline vty\n";

fn table(name: &str, rows: Value) -> Value {
    json!({format!("TABLE_{name}"): {format!("ROW_{name}"): rows}})
}

fn routes() -> String {
    let path = |number: u8, is_best: bool| json!({"ipnexthop": format!("10.0.{number}.9"), "ifname": format!("Eth1/{number}"), "ubest": is_best.to_string()});
    let route = |dst: &str, count: u8, paths| {
        with(table("path", paths), json!({"ipprefix": dst, "ucast-nhops": count.to_string()}))
    };
    let own = json!({"ipnexthop": "10.0.2.1", "clientname": "direct"});
    let all = json!([
        route("10.0.2.0/24", 1, with(path(2, true), own)),
        route("10.1.0.0/16", 1, json!([path(2, false), path(1, true)])),
        route("10.2.0.0/16", 1, json!({"ipnexthop": "10.0.2.7", "ubest": "true"})),
        route("10.3.0.0/16", 1, json!({"ifname": "Null0", "ubest": "true"})),
        route("10.4.0.0/16", 1, with(path(1, true), json!({"mpls-label": 16}))),
        route("10.5.0.0/16", 2, path(1, true)),
        route("10.6.0.0/16", 1, with(path(1, true), json!({"nexthop-vrf-name": "red"}))),
    ]);
    let family = table("addrf", table("prefix", all));
    table("vrf", with(family, json!({"vrf-name-out": "default"}))).to_string()
}

fn switch(routes: &str, config: &str) -> anyhow::Result<Model> {
    let brief =
        |it| json!({"interface": format!("Ethernet1/{it}"), "state": "up", "portmode": "routed"});
    let numbered = |it| json!({"intf-name": format!("Ethernet1/{it}"), "vrf-name-out": "default", "proto-state": "up", "prefix": format!("10.0.{it}.1"), "masklen": 24});
    let [brief, numbered] =
        [table("interface", json!([1, 2].map(brief))), table("intf", json!([1, 2].map(numbered)))];
    let files = [
        ("s/show_ip_route_vrf_all.json", routes),
        ("s/show_interface_brief.json", &brief.to_string()),
        ("s/show_ip_interface_vrf_all.json", &numbered.to_string()),
        ("s/config.txt", config),
    ];
    Model::try_new(Format::Nxos, &files)
}

#[test]
fn only_best_paths_forward_and_what_is_not_understood_is_unknown() {
    switch(&routes(), PLAIN).unwrap().expect(&[
        ("s 10.1.0.1", "delivered s:Ethernet1/1"),
        ("s 10.2.0.1", "delivered s:Ethernet1/2"),
        ("s 10.3.0.1", "discard s"),
        ("s 10.4.0.1", "unknown"),
        ("s 10.5.0.1", "unknown"),
        ("s 10.6.0.1", "unknown"),
    ]);
}

#[test]
fn a_line_that_is_not_read_puts_its_port_or_its_switch_in_doubt() {
    let with_line = |old: &str, new: &str| switch(&routes(), &PLAIN.replace(old, new)).unwrap();
    with_line("no switchport", "ip access-group web out")
        .expect(&[("s 10.1.0.1", "unknown"), ("s 10.2.0.1", "delivered s:Ethernet1/2")]);
    with_line("line vty", "line vty\nvlan filter drops vlan-list 10")
        .expect(&[("s 10.2.0.1", "unknown")]);
    with_line("no switchport", "ipv6 address fd00::1/64")
        .expect(&[("s fd00::9", "unknown"), ("s 10.1.0.1", "delivered s:Ethernet1/1")]);
}

#[test]
fn a_file_that_is_cut_off_or_of_another_command_is_named() {
    let whole = routes();
    for (routes, config, name) in [
        (&whole[..whole.len() / 2], PLAIN, "show_ip_route_vrf_all.json"),
        ("{}", PLAIN, "show_ip_route_vrf_all.json"),
        (&whole, PLAIN.trim_end_matches("line vty\n"), "config.txt"),
    ] {
        let error = format!("{:#}", switch(routes, config).err().unwrap());
        assert!(error.contains(name), "{error}");
    }
}

#[needs("../shared/vendors")]
#[test]
fn a_real_labs_packets_cross_the_underlay_and_its_tunnels() {
    let lab =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/vendors/nxos/suzieq-nxos");
    let model = Model::of_folder(Format::Nxos, &lab).unwrap();
    assert!(
        model.import.base.values().all(|it| it.unmodelled.is_empty()),
        "{:#?}",
        model.import.notes
    );
    model.expect(&[
        ("leaf04 10.0.0.11", "delivered leaf01"),
        ("leaf01 172.16.2.201 vrf=evpn-vrf", "delivered leaf03:Vlan20, delivered leaf04:Vlan20"),
        ("leaf01 8.8.8.8 vrf=evpn-vrf", "delivered exit01:Ethernet1/3.3"),
    ]);
}
