//! Wrong answers that have no fix yet. Each test asks for the right one, and is expected to fail.

use hopcheck_feeds::Format;
use hopcheck_model::{Action, Op, VrfId};

use crate::Model;
use crate::kernel::router;
use crate::tunnels::{checked_overlay, overlay};

impl Model {
    /// After a change that was written by hand, and not imported.
    fn after(mut self, op: Op) -> Model {
        self.import.base.values_mut().next().unwrap().apply(&op);
        Model::of(self.import)
    }
}

#[test]
#[should_panic(expected = "left: \"delivered r:dmz\"")]
fn a_filter_for_two_ports_follows_a_route_that_is_changed_by_hand() {
    let rules = "*filter\n:FORWARD ACCEPT [0:0]\n-A FORWARD -i lan -o dmz -j DROP\nCOMMIT";
    let (dst, action) =
        ("192.0.2.0/24".parse().unwrap(), Action::Ports(["dmz"].into_iter().collect()));
    router("", &[("r/iptables-legacy.txt", rules)])
        .after(Op::SetRoute { vrf: VrfId(0), dst, action })
        .expect(&[("r:lan 192.0.2.1", "denied r")]);
}

#[test]
#[should_panic(expected = "left: \"no_live_port s\"")]
fn a_failover_group_follows_a_port_that_is_shut_by_hand() {
    let groups = " group_id=1,type=ff,bucket=watch_port:2,actions=output:2,bucket=watch_port:3,actions=output:3";
    let ports = " 1(a): addr:0\n 2(b): addr:0\n 3(c): addr:0";
    let files =
        [("s.ports.txt", ports), ("s.flows.txt", " ip actions=group:1"), ("s.groups.txt", groups)];
    Model::new(Format::Ovs, &files)
        .after(Op::SetPort { port: "b".into(), up: false })
        .expect(&[("s:a 10.0.0.1", "delivered s:c")]);
}

#[test]
#[should_panic(expected = "left: \"delivered b:lan\"")]
fn a_vxlan_device_that_checks_sources_drops_one_that_no_tunnel_end_has() {
    checked_overlay([""; 3]).expect(&[("a:lan 10.9.2.7 src=192.0.2.1", "denied b")]);
}

#[test]
#[should_panic(expected = "left: \"delivered r:wan\"")]
fn a_packet_from_the_routers_own_address_is_dropped() {
    router("", &[]).expect(&[("r:lan 192.0.2.1 src=10.2.0.1", "denied r")]);
}

#[test]
#[should_panic(expected = "left: \"delivered r:wan\"")]
fn a_firewall_that_was_not_dumped_is_not_taken_for_none() {
    let rules = "*filter\n:FORWARD DROP [0:0]\nCOMMIT";
    let firewall = [("r/iptables-legacy.txt", rules)];
    router("", &firewall).expect(&[("r:lan 192.0.2.1", "denied r")]);
    router("", &[]).expect(&[("r:lan 192.0.2.1", "unknown")]);
}

#[test]
#[should_panic(expected = "left: \"delivered r:dmz\"")]
fn a_reported_route_out_of_a_management_port_delivers_nothing() {
    let (dst, action) =
        ("192.0.2.0/24".parse().unwrap(), Action::Ports(["dmz"].into_iter().collect()));
    router("", &[("cabling.json", r#"{"management": ["dmz"]}"#)])
        .after(Op::SetRoute { vrf: VrfId(0), dst, action })
        .expect(&[("r:lan 192.0.2.1", "discard r")]);
}

#[test]
#[should_panic(expected = "its stand-in delivers")]
fn a_route_whose_next_hop_is_yet_to_be_told_delivers_nothing() {
    let model = router("10.9.0.0/16 nhid 7", &[]);
    let routes = &model.import.base.values().next().unwrap().routes;
    let action = routes.get(&(VrfId(0), "10.9.0.0/16".parse().unwrap()));
    assert_ne!(action, Some(&Action::Deliver), "its stand-in delivers");
}

#[test]
#[should_panic(expected = "is declared local")]
fn a_subnet_that_has_been_withdrawn_everywhere_is_not_local() {
    let model = overlay(["a/routes.txt", "10.9.2.0/24", "10.9.3.0/24"], &[]);
    let mut local = model.import.base.values().flat_map(|it| it.local.keys());
    assert!(!local.any(|it| it == "default 10.9.2.0/24"), "it is declared local");
}

#[test]
#[should_panic(expected = "left: \"delivered b:lan\"")]
fn a_tunnel_end_with_another_mac_address_is_in_doubt() {
    let neighbours =
        r#"[{"dst": "10.0.0.2", "dev": "br", "lladdr": "02:00:00:00:00:02", "state": ["NOARP"]}]"#;
    let entries = r#"[{"mac": "02:00:00:00:00:02", "dst": "10.0.0.2"}]"#;
    let edit = ["b/interfaces.txt", " bridge\n", " link/ether 02:00:00:00:00:09\n bridge\n"];
    overlay(edit, &[("a/neigh.json", neighbours), ("a/fdb.json", entries)])
        .expect(&[("a:lan 10.9.2.7", "unknown")]);
}
