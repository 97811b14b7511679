//! FRR, SONiC and EOS.

use hopcheck_feeds::Format;
use serde_json::{Value, json};

use crate::{Model, with};

#[test]
fn an_frr_entry_that_may_not_be_what_the_kernel_holds_is_unmodelled() {
    let entry = |prefix: &str, more: Value, hop: Value| {
        let mut entry = json!({"prefix": prefix, "protocol": "bgp", "selected": true, "installed": true, "nexthops": [{"fib": true, "interfaceName": "b"}]});
        entry.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        entry["nexthops"][0].as_object_mut().unwrap().extend(hop.as_object().unwrap().clone());
        (prefix.split(' ').next_back().unwrap().to_owned(), json!([entry]))
    };
    let rib = Value::Object(FromIterator::from_iter([
        entry("::/0", json!({}), json!({"interfaceName": "a"})),
        entry("::/0 from fd00::/16", json!({}), json!({})),
        entry("10.1.0.0/16", json!({"installed": false, "failed": true}), json!({})),
        entry("10.2.0.0/16", json!({}), json!({"labels": [3]})),
        entry("10.3.0.0/16", json!({}), json!({"labels": [16]})),
        entry("10.4.0.0/16", json!({}), json!({"interfaceName": "lo"})),
        entry("10.5.0.0/16", json!({}), json!({"novel": true})),
        entry("10.6.0.0/16", json!({"selected": 7}), json!({})),
    ]));
    Model::new(Format::Frr, &[("r/routes.json", &rib.to_string())]).expect(&[
        ("r fd00::1", "delivered r:a"),
        ("r 2001:db8::1 src=fd00::1", "unknown"),
        ("r 10.1.0.1", "unknown"),
        ("r 10.2.0.1", "delivered r:b"),
        ("r 10.3.0.1", "unknown"),
        ("r 10.4.0.1", "unknown"),
        ("r 10.5.0.1", "unknown"),
        ("r 10.6.0.1", "unknown"),
        ("r 10.7.0.1", "no_route r"),
    ]);
}

fn sonic(more: Value, config: Value) -> Model {
    let mut applied = json!({
        "PORT_TABLE:Ethernet0": {"alias": "etp1"}, "PORT_TABLE:Ethernet4": {}, "PORT_TABLE:Ethernet8": {},
        "LAG_MEMBER_TABLE:PortChannel1:Ethernet8": {"status": "enabled"}, "COPP_TABLE:default": {},
        "ROUTE_TABLE:10.0.0.0/8": {"nexthop": "10.0.0.1", "ifname": "Ethernet4"}});
    applied.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    Model::new(
        Format::Sonic,
        &[("s/appl_db.json", &applied.to_string()), ("s/config_db.json", &config.to_string())],
    )
}

#[test]
fn sonic_acls_are_read_from_either_form_of_config_db() {
    let table = json!({"type": "L3", "stage": "ingress", "ports": ["Ethernet0", "PortChannel1"]});
    let allow = json!({"PRIORITY": "9", "SRC_IP": "10.1.0.0/16", "PACKET_ACTION": "FORWARD"});
    let deny = json!({"priority": "1", "ip_protocol": "6", "L4_DST_PORT_RANGE": "20-23", "PACKET_ACTION": "DROP"});
    let redirect = json!({"PRIORITY": "5", "DST_IP": "10.5.0.0/16", "REDIRECT_ACTION": "10.0.0.9"});
    let nested = json!({"ACL_TABLE": {"T": table}, "ACL_RULE": {"T|a": allow, "T|d": deny, "T|r": redirect}});
    let flat = json!({"ACL_TABLE|T": {"value": {"type": "L3", "ports@": "Ethernet0,PortChannel1"}}, "ACL_RULE|T|a": {"value": allow}, "ACL_RULE|T|d": deny, "ACL_RULE|T|r": redirect});
    for config in [nested, flat] {
        sonic(json!({}), config).expect(&[
            ("s:PortChannel1 10.2.0.1 proto=6 dport=22", "denied s"),
            ("s:Ethernet0 10.2.0.1 proto=6 dport=22 src=10.1.0.1", "delivered s:Ethernet4"),
            ("s:Ethernet4 10.2.0.1 proto=6 dport=22", "delivered s:Ethernet4"),
            ("s:Ethernet0 10.5.0.1", "unknown"),
            ("s:Ethernet0 10.5.0.1 src=10.1.0.1", "delivered s:Ethernet4"),
        ]);
    }
}

#[test]
fn sonic_groups_nest_and_its_nat_tables_are_as_narrow_as_their_keys() {
    let more = json!({
        "NEXTHOP_GROUP_TABLE:1": {"nexthop": "10.0.0.1", "ifname": "Ethernet0"},
        "NEXTHOP_GROUP_TABLE:2": {"nexthop": "10.0.0.3", "ifname": "PortChannel1", "mpls_nh": "na"},
        "NEXTHOP_GROUP_TABLE:3": {"nexthop_group": "1,2"},
        "ROUTE_TABLE:10.1.0.0/16": {"nexthop_group": "3"},
        "ROUTE_TABLE:10.2.0.0/16": {"nexthop": "192.0.2.1", "ifname": "eth0"},
        "NAPT_TABLE:TCP:10.3.0.1:80": {"nat_type": "dnat"},
        "NAT_TABLE:10.4.0.1": {"nat_type": "snat"},
        "NAT_TWICE_TABLE:10.5.0.1:10.6.0.1": {}});
    sonic(more, json!({"DEVICE_METADATA": {"localhost": {}}})).expect(&[
        ("s 10.1.0.1", "delivered s:Ethernet0, delivered s:PortChannel1"),
        ("s 10.2.0.1", "delivered s:Ethernet4"),
        ("s 10.3.0.1 proto=6 dport=80", "unknown"),
        ("s 10.3.0.1 proto=6 dport=81", "delivered s:Ethernet4"),
        ("s 10.3.0.1 src=10.4.0.1", "unknown"),
        ("s 10.4.0.1", "delivered s:Ethernet4"),
        ("s 10.6.0.1 src=10.5.0.1", "unknown"),
    ]);
}

#[test]
fn sonic_names_its_ports_in_lldp_by_their_aliases() {
    let heard = json!({"PORT_TABLE:Ethernet4": {}, "LLDP_ENTRY_TABLE:Ethernet4": {"lldp_rem_sys_name": "b", "lldp_rem_port_id": "etp1", "lldp_rem_port_desc": "a:Ethernet4"}});
    let far = json!({"PORT_TABLE:Ethernet0": {"alias": "etp1"}});
    assert_eq!(
        Model::new(Format::Sonic, &[("a.json", &heard.to_string()), ("b.json", &far.to_string())])
            .links(),
        ["a:Ethernet4 b:Ethernet0"]
    );
}

#[test]
fn eos_forwards_nothing_with_routing_disabled_or_by_its_management_port() {
    let switch = |is_disabled: bool| {
        let route = |kind, port| json!({"routeType": kind, "routeAction": "forward", "vias": [{"interface": port}]});
        let routes = json!({"0.0.0.0/0": route("static", "Management1"), "10.1.0.0/16": route("connected", "Ethernet1"), "10.2.0.0/16": {"routeType": 7}});
        let dump = json!({"vrfs": {"default": {"routingDisabled": is_disabled, "routes": routes}}});
        Model::new(Format::Eos, &[("r/routes.json", &dump.to_string())])
    };
    switch(false).expect(&[
        ("r:Ethernet1 10.1.0.9", "delivered r:Ethernet1"),
        ("r:Ethernet1 192.0.2.1", "no_route r"),
        ("r 10.2.0.1", "unknown"),
    ]);
    switch(true)
        .expect(&[("r:Ethernet1 10.1.0.9", "discard r"), ("r 10.1.0.9", "delivered r:Ethernet1")]);
}

/// A table on Ethernet0, whose one rule drops. Each gets the fields that are given, too.
fn sonic_acl(table: Value, rule: Value, mut more: Value) -> Model {
    more["ACL_TABLE|T"] = with(json!({"type": "L3", "ports": ["Ethernet0"]}), table);
    more["ACL_RULE|T|r"] = with(json!({"PRIORITY": "9", "PACKET_ACTION": "DROP"}), rule);
    sonic(json!({}), more)
}

#[test]
fn a_sonic_rule_that_orchagent_may_refuse_is_in_doubt() {
    let (ssh, none) = (json!({"L4_DST_PORT": "22"}), || json!({}));
    let probe = "s:Ethernet0 10.2.0.1 proto=6 dport=22";
    let own_type = |matches: &str, actions: &str| json!({"ACL_TABLE_TYPE|MIRRORING": {"MATCHES": matches, "ACTIONS": actions, "BIND_POINTS": "PORT"}});
    let of_own_type = || json!({"type": "MIRRORING"});
    let status = |it: &str| json!({"ACL_RULE_TABLE|T|r": {"status": it}});
    let (denied, passed) = ("denied s", "delivered s:Ethernet4");
    for (table, rule, more, wanted) in [
        (none(), ssh.clone(), none(), denied),
        (none(), json!({"L4_DST_PORT": "026"}), none(), denied),
        (none(), json!({"L4_DST_PORT": "022"}), none(), passed),
        (none(), none(), none(), passed),
        (none(), json!({"L4_DST_PORT": "22", "PRIORITY": "high"}), none(), passed),
        (none(), json!({"L4_DST_PORT": "22/0xffff"}), none(), "unknown"),
        (none(), json!({"DSCP": "0"}), none(), "unknown"),
        (none(), json!({"DSCP": "0"}), status("Active"), denied),
        (none(), ssh.clone(), status("Inactive"), passed),
        (none(), ssh.clone(), status("Pending creation"), "unknown"),
        (none(), json!({"IN_PORTS": "Ethernet0"}), none(), "unknown"),
        (none(), json!({"NEXT_HEADER": "6"}), none(), "unknown"),
        (none(), json!({"DST_IP": "10.2.0.0/255.255.0.0"}), none(), "unknown"),
        (none(), json!({"IP_PROTOCOL": "6", "TCP_FLAGS": "0x02/0x12"}), none(), denied),
        (none(), json!({"IP_PROTOCOL": "6", "TCP_FLAGS": "0x02/0xff"}), none(), "unknown"),
        (none(), json!({"L4_DST_PORT": "22", "MIRROR_ACTION": "m"}), none(), "unknown"),
        (json!({"type": "L3V6"}), json!({"DST_IP": "10.2.0.0/16"}), none(), "unknown"),
        (json!({"type": "l3"}), ssh.clone(), none(), "unknown"),
        (json!({"type": "L3V4V6"}), ssh.clone(), none(), "unknown"),
        (json!({"type": "MIRROR"}), ssh.clone(), none(), "unknown"),
        (json!({"type": "CTRLPLANE"}), ssh.clone(), none(), passed),
        (json!({"stage": "in"}), ssh.clone(), none(), "unknown"),
        (json!({"description": "x"}), ssh.clone(), none(), "unknown"),
        (json!({"ports": ["Ethernet0", "Ethernet8"]}), ssh.clone(), none(), "unknown"),
        (
            json!({"stage": "egress", "ports": ["Ethernet4"]}),
            ssh.clone(),
            none(),
            "denied s:Ethernet4",
        ),
        (
            json!({"stage": "egress", "ports": ["Ethernet4"]}),
            json!({"L4_DST_PORT_RANGE": "20-23"}),
            none(),
            "unknown",
        ),
        (of_own_type(), ssh.clone(), own_type("L4_DST_PORT", "PACKET_ACTION,COUNTER"), denied),
        (of_own_type(), ssh.clone(), own_type("SRC_IP", ""), "unknown"),
        (of_own_type(), ssh.clone(), own_type("L4_DST_PORT", "REDIRECT_ACTION"), "unknown"),
        (
            of_own_type(),
            json!({"IN_PORTS": "Ethernet0,PortChannel1"}),
            own_type("IN_PORTS", ""),
            "unknown",
        ),
    ] {
        println!("{table} {rule} {more}");
        sonic_acl(table, rule, more).expect(&[(probe, wanted)]);
    }
}

#[test]
fn a_sonic_trunks_acl_acts_on_each_of_its_vlans() {
    let vlans = json!({
        "VLAN_TABLE:Vlan1": {}, "VLAN_TABLE:Vlan2": {},
        "VLAN_MEMBER_TABLE:Vlan1:Ethernet0": {}, "VLAN_MEMBER_TABLE:Vlan2:Ethernet0": {}});
    let acl = json!({
        "ACL_TABLE|T": {"type": "L3", "ports": ["Ethernet0"]},
        "ACL_RULE|T|r": {"PRIORITY": "1", "PACKET_ACTION": "DROP", "ETHER_TYPE": "2048"}});
    sonic(vlans, acl).expect(&[("s:Vlan1 10.2.0.1", "denied s"), ("s:Vlan2 10.2.0.1", "denied s")]);
}

#[test]
fn sonic_holds_back_a_route_with_no_neighbour_and_may_turn_a_family_off() {
    let route = |ip: &str| json!({"nexthop": ip, "ifname": "Ethernet0"});
    let more = json!({
        "NEIGH_TABLE:Ethernet0:10.0.0.1": {},
        "ROUTE_TABLE:10.1.0.0/16": route("10.0.0.1"), "ROUTE_TABLE:10.2.0.0/16": route("10.0.0.9"),
        "VRF_TABLE:VrfA": {"v4": "false"}, "INTF_TABLE:Ethernet12": {"vrf_name": "VrfA"},
        "ROUTE_TABLE:VrfA:10.1.0.0/16": route("10.0.0.1")});
    sonic(more, json!({"DEVICE_METADATA": {"localhost": {}}})).expect(&[
        ("s 10.1.0.1", "delivered s:Ethernet0"),
        ("s 10.2.0.1", "unknown"),
        ("s:Ethernet12 10.1.0.1 vrf=VrfA", "discard s"),
    ]);
}
