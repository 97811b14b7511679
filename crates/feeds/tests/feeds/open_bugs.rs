//! Wrong answers that have no fix yet. Each test asks for the right one, and is expected to fail.

use hopcheck_model::{Action, VrfId};

use crate::kernel::router;
use crate::tunnels::overlay;

#[test]
#[should_panic(expected = "left: \"delivered r:wan\"")]
fn known_issue_a_packet_from_the_routers_own_address_is_dropped() {
    router("", &[]).expect(&[("r:lan 192.0.2.1 src=10.2.0.1", "denied r")]);
}

#[test]
#[should_panic(expected = "left: \"delivered r:wan\"")]
fn known_issue_a_firewall_that_was_not_dumped_is_not_taken_for_none() {
    let rules = "*filter\n:FORWARD DROP [0:0]\nCOMMIT";
    let firewall = [("r/iptables-legacy.txt", rules)];
    router("", &firewall).expect(&[("r:lan 192.0.2.1", "denied r")]);
    router("", &[]).expect(&[("r:lan 192.0.2.1", "unknown")]);
}

#[test]
#[should_panic(expected = "its stand-in delivers")]
fn known_issue_a_route_whose_next_hop_is_yet_to_be_told_delivers_nothing() {
    let model = router("10.9.0.0/16 nhid 7", &[]);
    let routes = &model.import.base.values().next().unwrap().routes;
    let action = routes.get(&(VrfId(0), "10.9.0.0/16".parse().unwrap()));
    assert_ne!(action, Some(&Action::Deliver), "its stand-in delivers");
}

#[test]
#[should_panic(expected = "is declared local")]
fn known_issue_a_subnet_that_has_been_withdrawn_everywhere_is_not_local() {
    let model = overlay(["a/routes.txt", "10.9.2.0/24", "10.9.3.0/24"], &[]);
    let mut local = model.import.base.values().flat_map(|it| it.local.keys());
    assert!(!local.any(|it| it == "default 10.9.2.0/24"), "it is declared local");
}
