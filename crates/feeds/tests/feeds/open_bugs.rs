//! Wrong answers and needless doubts that have no fix yet. Each test asks for the right one, and is expected to fail.

use hopcheck_model::{Action, VrfId};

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
