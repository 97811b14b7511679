//! Wrong answers and needless doubts that have no fix yet. Each test asks for the right one, and is expected to fail.

use hopcheck_feeds::Format;
use hopcheck_model::{Action, VrfId};

use crate::kernel::router;
use crate::{Model, folder};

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

/// Two routers that each reach the other's hosts. Each has these further interfaces and routes, and these
/// words after its ports' flags and after its routes.
fn faults_of_a_pair(routers: [[&str; 4]; 2]) -> usize {
    let mut files = Vec::new();
    for (own, [interfaces, routes, master, table]) in (1..).zip(routers) {
        let other = 3 - own;
        let interfaces = format!(
            "1: up: <UP,LOWER_UP> {master}\n inet 10.9.0.{own}/30
2: lan: <UP,LOWER_UP> {master}\n inet 10.{own}.0.1/24\n{interfaces}"
        );
        let routes = format!(
            "10.9.0.0/30 dev up {table}\n10.{own}.0.0/24 dev lan {table}
10.{other}.0.0/24 via 10.9.0.{other} dev up {table}\n{routes}"
        );
        files.push((format!("r{own}/interfaces.txt"), interfaces));
        files.push((format!("r{own}/routes.txt"), routes));
    }
    Model::of_folder(Format::Linux, folder(&files).path()).unwrap().oracle.audit().len()
}

#[test]
#[should_panic(expected = "a healthy network has faults")]
fn known_issue_a_switch_is_no_source_in_a_vrf_that_it_lacks() {
    assert_eq!(faults_of_a_pair([[""; 4]; 2]), 0);
    let in_red = ["3: red: <UP,LOWER_UP>\n vrf table 7", "", "master red", "table 7"];
    assert_eq!(faults_of_a_pair([in_red, [""; 4]]), 0, "a healthy network has faults");
}

#[test]
#[should_panic(expected = "a healthy network has faults")]
fn known_issue_an_idle_bridge_for_containers_is_no_fault() {
    let [busy, idle] = ["UP,LOWER_UP", "UP"]
        .map(|flags| format!("3: docker0: <{flags}>\n bridge\n inet 172.17.0.1/16"));
    let [busy, idle] = [&busy, &idle].map(|it| [it.as_str(), "172.17.0.0/16 dev docker0", "", ""]);
    assert_eq!(faults_of_a_pair([busy, busy]), 0);
    assert_eq!(faults_of_a_pair([idle, busy]), 0, "a healthy network has faults");
}
