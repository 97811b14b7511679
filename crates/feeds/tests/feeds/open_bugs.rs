//! Wrong answers and needless doubts that have no fix yet. Each test asks for the right one, and is expected to fail.

use hopcheck_model::{Action, Edit, LocalPrefixes, Op, VrfId};

use crate::gateways::edited;
use crate::kernel::router;

#[test]
#[should_panic(expected = "its stand-in delivers")]
fn known_issue_a_route_whose_next_hop_is_yet_to_be_told_delivers_nothing() {
    let model = router("10.9.0.0/16 nhid 7", &[]);
    let routes = &model.import.base.values().next().unwrap().routes;
    let action = routes.get(&(VrfId(0), "10.9.0.0/16".parse().unwrap()));
    assert_ne!(action, Some(&Action::Deliver), "its stand-in delivers");
}

/// These are ufw's rules. A header has no type of ICMP, so no question can name a ping.
#[test]
#[should_panic(expected = "left: \"unknown\"")]
fn known_issue_a_ping_passes_a_chain_that_accepts_only_some_icmp() {
    let rules = "*filter\n:FORWARD DROP [0:0]
-A FORWARD -p icmp -m icmp --icmp-type 8 -j ACCEPT\nCOMMIT";
    router("", &[("r/iptables.txt", rules)])
        .expect(&[("r:lan 192.0.2.1 proto=1", "delivered r:wan")]);
}

#[test]
#[should_panic(expected = "it is still a link's")]
fn known_issue_a_subnet_is_a_links_only_until_that_is_removed_with_no_interfaces_too() {
    let import = edited(&[], &[]).import;
    let ends = ["a", "b"].map(|it| (import.network.switch_id(it).unwrap(), "up".into()));
    let mut local = LocalPrefixes::new(import.network.into());
    for (&switch, tables) in &import.base {
        tables.local.values().for_each(|it| local.apply(switch, &Op::SetLocal(it.clone())));
    }
    local.edit(&Edit::RemoveLink(ends));
    let mut all = local.overlapping(VrfId(0), "10.2.0.0/30".parse().unwrap());
    assert!(!all.any(|it| it.is_link), "it is still a link's");
}

/// The daemon withdraws its route once the link has no carrier, and the default route takes the packets.
#[test]
#[should_panic(expected = "no_live_port a")]
fn known_issue_a_shut_is_in_doubt_if_the_far_ends_daemon_withdraws_a_route() {
    let wan = ["a/interfaces.txt", "2: up", "3: wan: <UP,LOWER_UP>\n inet 10.4.0.1/24\n2: up"];
    let routes = "default via 10.4.0.9 dev wan\n10.9.0.0/16 proto bgp";
    edited(&[wan, ["a/routes.txt", "10.9.0.0/16", routes]], &[])
        .after_on("b", &[Op::SetPort { port: "up".into(), up: false }])
        .expect(&[("a 10.9.2.7", "unknown")]);
}
