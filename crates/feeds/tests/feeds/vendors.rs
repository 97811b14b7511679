//! FRR, SONiC and EOS.

use hopcheck_feeds::Format;
use serde_json::{Value, json};

use crate::Model;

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
