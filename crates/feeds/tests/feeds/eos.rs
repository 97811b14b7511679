//! EOS's configuration: each line is read, is harmless, or makes what it may touch unmodelled.

use hopcheck_feeds::Format;
use serde_json::{Value, json};

use crate::reserves::delete;
use crate::{Model, with};

/// What an ordinary leaf has, none of which changes a path.
const ORDINARY: &str = "leaf#show running-config
! device: leaf (cEOS)
no aaa root
username admin privilege 15 role network-admin nopassword
daemon TerminAttr
   exec /usr/bin/TerminAttr
   no shutdown
banner login
Keep out.
EOF
vlan internal order ascending range 1006 1199
spanning-tree mode mstp
vlan 10,20
   name servers
system control-plane
   ip access-group COPP in
ip access-list COPP
   10 deny ip any any
policy-map type quality-of-service MARK
   class voice
      set cos 5
interface Ethernet1
   description ip nat source static
   mtu 9214
   no switchport
   service-policy type qos input MARK
   ip ospf area 0.0.0.0
interface Ethernet3
   switchport access vlan 10
   spanning-tree portfast
interface Ethernet4
   channel-group 4 mode active
interface Port-Channel4
   switchport trunk allowed vlan 20-29
   switchport mode trunk
   mlag 4
interface Management1
   ip access-group COPP in
ip routing
no ip routing vrf MGMT
router bgp 65001
   neighbor 10.0.1.2 remote-as 65002
";

fn route(kind: &str, port: &str, gateway: &str) -> Value {
    let vias = [json!({"interface": port, "nexthopAddr": gateway})];
    json!({"routeType": kind, "routeAction": "forward", "vias": vias})
}

fn routed(address: &str, length: u8) -> Value {
    json!({"forwardingModel": "routed", "interfaceAddress": [{"primaryIp": {"address": address, "maskLen": length}}]})
}

/// Each routed port with the number N has the subnet 10.0.N.0/24.
fn leaf(config: &str, more_routes: Value) -> Model {
    let bridged = json!({"forwardingModel": "bridged"});
    let mut interfaces = json!({"Ethernet3": bridged, "Port-Channel4": bridged,
        "Ethernet4": {"interfaceMembership": "Member of Port-Channel4"}});
    let mut routes = json!({"0.0.0.0/0": route("static", "Ethernet1", "10.0.1.2")});
    for (port, number) in [("Ethernet1", 1), ("Ethernet2", 2), ("Vlan10", 10), ("Vlan20", 20)] {
        interfaces[port] = routed(&format!("10.0.{number}.1"), 24);
        routes[format!("10.0.{number}.0/24")] = route("connected", port, "");
    }
    let routes = json!({"vrfs": {"default": {"routes": with(routes, more_routes)}}});
    let files = [
        ("r/interfaces.json", &*json!({"interfaces": interfaces}).to_string()),
        ("r/routes.json", &routes.to_string()),
        ("r/config.txt", &format!("{ORDINARY}{config}\nend\n")),
    ];
    Model::new(Format::Eos, &files)
}

/// The ports for which a host's packets are in doubt, as they come from it and as they go to it.
fn doubted(config: &str) -> String {
    let model = leaf(config, json!({}));
    let mut all = Vec::new();
    for (port, number) in [("Ethernet2", 2), ("Vlan10", 10), ("Vlan20", 20)] {
        let from = json!({"from": "r", "port": port, "dst": "192.0.2.1"});
        let to = json!({"from": "r", "port": "Ethernet1", "dst": format!("10.0.{number}.9")});
        for (word, packet) in [("from", from), ("to", to)] {
            all.extend(
                (!model.trace(&packet).unmodelled.is_empty()).then(|| format!("{word} {port}")),
            );
        }
    }
    if all.len() == 6 { "all".into() } else { all.join(", ") }
}

#[test]
fn a_line_that_is_not_known_to_be_harmless_casts_doubt_on_what_it_may_touch() {
    let (vlan_10, port) = ("from Vlan10, to Vlan10", "from Ethernet2, to Ethernet2");
    for (config, wanted) in [
        ("", ""),
        ("interface Ethernet2\n   novel feature", port),
        ("interface Ethernet2\n   no novel feature", port),
        ("interface Ethernet2\n   ipv6 novel feature", ""),
        ("interface Ethernet2\n   no ip verify unicast", ""),
        ("interface Ethernet2\n   ip access-group A out", "to Ethernet2"),
        ("interface Ethernet2\n   vrf selection policy P", "from Ethernet2"),
        ("interface Ethernet2\n   ip nat source dynamic access-list A overload", port),
        ("interface Ethernet3\n   ip access-group A in", "from Vlan10"),
        ("interface Ethernet4\n   traffic-policy output P", "to Vlan20"),
        ("interface profile P\n   command ip access-group A in", ""),
        (
            "interface profile P\n   command ip access-group A in\ninterface Vlan20\n   profile P",
            "from Vlan20",
        ),
        (
            "policy-map type quality-of-service Q\n   class c\n      drop\ninterface Ethernet2\n   service-policy type qos input Q",
            port,
        ),
        ("vlan 5-10\n   private-vlan isolated primary vlan 20", vlan_10),
        ("mac address-table static 0200.0000.0001 vlan 10 drop", vlan_10),
        ("monitor session 1 source Ethernet1\nmonitor session 1 destination Ethernet2", port),
        (
            "traffic-policies\n   vrf default\n      cpu traffic-policy P fallback traffic-policy none",
            "",
        ),
        ("traffic-policies\n   vrf default\n      traffic-policy input P physical", "all"),
        ("monitor session 1 destination Ethernet1-2", "all"),
        ("monitor session 1 destination Cpu", ""),
        ("monitor session 1 destination tunnel mode gre source 10.0.1.1 destination 10.9.0.1", ""),
        ("interface Et2\n   ip access-group A in", "all"),
        ("interface Ethernet1-2\n   ip access-group A in", "all"),
        ("interface Ethernet1-2\n   mtu 9000", ""),
        ("interface Ethernet9\n   no switchport\n   ip access-group A in", ""),
        ("interface Ethernet2\n   tcp mss ceiling ipv4 1400", ""),
        (
            "policy-map type pbr P\n   class c\n      set nexthop 10.0.1.2\ninterface Ethernet2\n   service-policy input P",
            port,
        ),
        ("patch panel\n   patch p\n      connector 1 interface Ethernet2", port),
        ("directflow", ""),
        ("no ip routing", "all"),
        ("directflow\n   shutdown", ""),
        ("directflow\n   no shutdown", "all"),
        ("novel feature", "all"),
        ("ip decap-group G\n   tunnel type gre\n   tunnel decap-ip 10.9.0.1", ""),
    ] {
        assert_eq!(doubted(config), wanted, "{config}");
    }
    leaf("ip decap-group G\n   tunnel decap-ip 10.9.0.1", json!({}))
        .expect(&[("r:Ethernet2 10.9.0.1", "unknown")]);
    leaf("arp 10.0.1.2 02:00:00:00:00:01 arpa", json!({}))
        .expect(&[("r 192.0.2.1", "unknown"), ("r 10.0.2.9", "delivered r:Ethernet2")]);
}

#[test]
fn static_nat_casts_doubt_on_its_two_addresses_alone() {
    for rule in ["source static 10.0.2.7 203.0.113.7", "destination static 203.0.113.7 10.0.2.7"] {
        leaf(&format!("interface Ethernet1\n   ip nat {rule}"), json!({})).expect(&[
            ("r:Ethernet1 203.0.113.7", "unknown"),
            ("r:Ethernet2 192.0.2.1 src=10.0.2.7", "unknown"),
            ("r:Vlan10 10.0.2.7", "unknown"),
            ("r:Ethernet1 10.0.2.8", "delivered r:Ethernet2"),
            ("r:Ethernet2 192.0.2.1 src=10.0.2.8", "delivered r:Ethernet1"),
        ]);
    }
}

#[test]
fn a_virtual_address_is_the_routers_own() {
    let config = "interface Vlan10\n   ip virtual-router address 10.0.10.254
interface Vlan20\n   vrrp 1 priority-level 200\n   vrrp 1 ipv4 10.0.20.254";
    leaf("interface Vlan10\n   ip address virtual 10.0.10.254/24", json!({}))
        .expect(&[("r:Ethernet1 10.0.10.254", "delivered r")]);
    leaf(config, json!({})).expect(&[
        ("r:Ethernet1 10.0.10.254", "delivered r"),
        ("r:Ethernet1 10.0.20.254", "unknown"),
        ("r:Ethernet1 10.0.20.9", "delivered r:Vlan20"),
    ]);
}

#[test]
fn a_banner_that_never_ends_hides_no_line() {
    let config = "interface Ethernet1\nbanner motd ^C hi ^C\ninterface Ethernet2\n   shutdown";
    let files = [("r/routes.json", r#"{"routes": {}}"#), ("r/config.txt", config)];
    let problem = Model::try_new(Format::Eos, &files).err().unwrap();
    assert!(format!("{problem:#}").contains("no `EOF`"));
}

#[test]
fn a_vrf_that_the_dump_of_routes_lacks_is_unmodelled() {
    let routes = json!({"10.0.2.0/24": route("static", "Ethernet1", "10.0.1.2")});
    leaf("interface Ethernet2\n   vrf red", routes)
        .expect(&[("r:Ethernet2 10.0.2.9 vrf=red", "unknown")]);
}

#[test]
fn a_backup_route_has_no_effect_until_its_primary_is_shut() {
    let backup = json!({"backupVias": [{"interface": "Ethernet1", "nexthopAddr": "10.0.1.2"}]});
    let routes = json!({"10.1.0.0/16": with(route("ISIS", "Ethernet2", "10.0.2.2"), backup)});
    leaf("", routes.clone()).expect(&[("r 10.1.0.1", "delivered r:Ethernet2")]);
    leaf("", routes).with_port_down("r", "Ethernet2").expect(&[("r 10.1.0.1", "unknown")]);
}

/// A cable joins `a` and `b`. Each has the subinterfaces .1 and .2, in these subnets and perhaps these
/// VLANs. `a` routes 10.9.0.0/16 by its .1.
fn trunk(subnets: [[u8; 2]; 2], vlans: Option<[[u16; 2]; 2]>) -> Model {
    let cabling = json!({"links": [["a", "Ethernet1", "b", "Ethernet1"]]});
    let mut files = vec![("cabling.json".to_owned(), cabling.to_string())];
    for (side, switch) in ["a", "b"].into_iter().enumerate() {
        let mut interfaces = json!({"Ethernet1": {"forwardingModel": "routed"}});
        let mut config = String::new();
        for (index, port) in ["Ethernet1.1", "Ethernet1.2"].into_iter().enumerate() {
            interfaces[port] = routed(&format!("10.0.{}.{side}", subnets[side][index]), 31);
            let tag = vlans.map_or(0, |it| it[side][index]);
            config += &format!("interface {port}\n   encapsulation dot1q vlan {tag}\n");
        }
        let routes = match side {
            0 => {
                json!({"10.9.0.0/16": route("static", "Ethernet1.1", &format!("10.0.{}.1", subnets[0][0]))})
            }
            _ => json!({}),
        };
        files.push((format!("{switch}/routes.json"), json!({"routes": routes}).to_string()));
        files.push((
            format!("{switch}/interfaces.json"),
            json!({"interfaces": interfaces}).to_string(),
        ));
        files.extend(vlans.map(|_| (format!("{switch}/config.txt"), config)));
    }
    Model::of_folder(Format::Eos, crate::folder(&files).path()).unwrap()
}

#[test]
fn subinterfaces_are_joined_by_their_vlans_and_never_by_their_names() {
    let crossed =
        ["a:Ethernet1 b:Ethernet1", "a:Ethernet1.1 b:Ethernet1.2", "a:Ethernet1.2 b:Ethernet1.1"];
    for model in [trunk([[1, 1]; 2], Some([[10, 20], [20, 10]])), trunk([[1, 2], [2, 1]], None)] {
        assert_eq!(model.links(), crossed);
        model.expect(&[("a 10.9.0.1", "no_route b")]);
    }
    trunk([[1, 1]; 2], None).expect(&[("a 10.9.0.1", "unknown")]);
    trunk([[1, 2]; 2], Some([[10, 20], [11, 20]])).expect(&[("a 10.9.0.1", "unknown")]);
}

/// A cable joins switched ports of `a` and `b`, which have these settings. `a` routes to `b` in VLAN 10.
fn switched(settings: [&str; 2]) -> Model {
    let cabling = json!({"links": [["a", "Ethernet1", "b", "Ethernet1"]]});
    let mut files = vec![("cabling.json".to_owned(), cabling.to_string())];
    let routes = [json!({"10.9.0.0/16": route("static", "Vlan10", "10.0.0.1")}), json!({})];
    for (side, switch) in ["a", "b"].into_iter().enumerate() {
        let vlan = routed(&format!("10.0.0.{side}"), 31);
        let interfaces = json!({"Ethernet1": {"forwardingModel": "bridged"}, "Vlan10": vlan});
        let config = settings[side].replace("- ", "\n   switchport ");
        files.extend([
            (format!("{switch}/routes.json"), json!({"routes": routes[side]}).to_string()),
            (format!("{switch}/interfaces.json"), json!({"interfaces": interfaces}).to_string()),
            (format!("{switch}/config.txt"), format!("interface Ethernet1{config}")),
        ]);
    }
    Model::of_folder(Format::Eos, crate::folder(&files).path()).unwrap()
}

#[test]
fn a_gateway_in_a_vlan_that_the_cable_does_not_carry_is_unmodelled() {
    let (crosses, access) = ("no_route b", "- access vlan 10");
    let group = "\nvlan 10\n   trunk group peers";
    for (near, far, wanted) in [
        ("- mode trunk", "- mode trunk", crosses),
        (
            "- mode trunk",
            "- mode trunk- trunk allowed vlan 2-5- trunk allowed vlan add 10",
            crosses,
        ),
        ("- mode trunk", "- mode trunk- trunk allowed vlan 20", "unknown"),
        ("- mode trunk", access, "unknown"),
        ("- mode trunk- trunk native vlan 10", access, crosses),
        (access, access, crosses),
        (access, "", "unknown"),
        ("- mode trunk", &format!("- mode trunk{group}"), "unknown"),
        ("- mode trunk", &format!("- mode trunk- trunk group peers{group}"), crosses),
    ] {
        println!("{near} | {far}");
        switched([near, far]).expect(&[("a 10.9.0.1", wanted)]);
    }
}

#[test]
fn a_deletion_above_a_floating_route_is_in_doubt_and_so_is_a_shut_under_the_default() {
    let dumped =
        |config| leaf(config, json!({"10.1.0.0/16": route("eBGP", "Ethernet2", "10.0.2.2")}));
    for (config, wanted) in [
        ("ip route 10.1.0.0/16 Null0 200 name spare", "unknown"),
        ("ip route vrf red 10.1.0.0/16 Null0 200", "delivered r:Ethernet1"),
        ("ip route 10.1.0.0/16 10.0.2.2 tag 200", "delivered r:Ethernet1"),
    ] {
        dumped(config).expect(&[("r 10.1.0.1", "delivered r:Ethernet2")]);
        dumped(config).after_on("r", &delete("10.1.0.0/16")).expect(&[("r 10.1.0.1", wanted)]);
    }
    dumped("").with_port_down("r", "Ethernet2").expect(&[("r 10.1.0.1", "unknown")]);
}

#[test]
fn a_configuration_that_is_cut_short_is_refused() {
    let interfaces = json!({"interfaces": {"Ethernet1": routed("10.0.1.1", 24)}}).to_string();
    let routes = json!({"vrfs": {"default": {"routes": {}}}}).to_string();
    for (end, is_whole) in [("!\nend\n", true), ("", false)] {
        let config = format!("! Command: show running-config\n{ORDINARY}{end}");
        let files = [
            ("r/interfaces.json", &*interfaces),
            ("r/routes.json", &routes),
            ("r/config.txt", &config),
        ];
        let problem = Model::try_new(Format::Eos, &files).err().map(|it| format!("{it:#}"));
        assert_eq!(problem.is_none(), is_whole, "{problem:?}");
        assert!(problem.is_none_or(|it| it.contains("stops short")));
    }
}
