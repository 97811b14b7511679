//! Whether a neighbour answers for a route's gateway.

use hopcheck_feeds::Format;
use hopcheck_feeds::linux::{IpNextHop, IpRoute};
use hopcheck_model::{Action, Op, VrfId};

use crate::Model;

const ACROSS: &str = "a 10.9.2.7";
const LINK: &str = "10.2.0.2";
const LOOPBACK: &str = "10.0.0.2";
/// On b's end of the link, outside a's subnet.
const STRAY: &str = "10.3.0.2";

/// a routes an aggregate to b, which has a part of it.
fn files(gateway: &str, more: &[(&str, &str)]) -> Vec<(String, String)> {
    let routes = format!("10.9.0.0/16 via {gateway} dev up onlink");
    let files = [
        ("cabling.json", r#"{"links": [["a", "up", "b", "up"]]}"#),
        ("a/interfaces.txt", "2: up: <UP,LOWER_UP>\n inet 10.2.0.1/30"),
        ("a/routes.txt", &routes),
        (
            "b/interfaces.txt",
            "1: lo: <LOOPBACK,UP,LOWER_UP>\n inet 10.0.0.2/32\n2: lan: <UP,LOWER_UP>
3: up: <UP,LOWER_UP>\n inet 10.2.0.2/30\n inet 10.3.0.2/32",
        ),
        ("b/routes.txt", "10.9.2.0/24 dev lan\nblackhole 10.9.0.0/16"),
    ];
    files.iter().chain(more).map(|it| (it.0.into(), it.1.into())).collect()
}

fn pair(gateway: &str, more: &[(&str, &str)]) -> Model {
    Model::of_folder(Format::Linux, crate::folder(&files(gateway, more)).path()).unwrap()
}

#[test]
fn a_neighbours_settings_decide_which_gateways_it_answers_for() {
    for (setting, answered) in [
        ("up.arp_ignore = 0", &[LINK, STRAY, LOOPBACK][..]),
        ("lan.arp_ignore = 1", &[LINK, STRAY, LOOPBACK]),
        ("all.arp_ignore = 1", &[LINK, STRAY]),
        ("up.arp_ignore = 2", &[LINK]),
        ("up.arp_filter = 1", &[LINK]),
        ("up.arp_ignore = 8", &[]),
    ] {
        for gateway in [LINK, STRAY, LOOPBACK] {
            let wanted = if answered.contains(&gateway) { "delivered b:lan" } else { "unknown" };
            pair(gateway, &[("b/sysctl4.txt", &format!("net.ipv4.conf.{setting}"))])
                .expect(&[(ACROSS, wanted)]);
        }
    }
}

#[test]
fn a_failed_entry_counts_unless_the_gateway_is_on_the_linked_port() {
    for (gateway, wanted) in [(LINK, "delivered b:lan"), (LOOPBACK, "unknown")] {
        let failed = format!(r#"[{{"dst": "{gateway}", "dev": "up", "state": ["FAILED"]}}]"#);
        pair(gateway, &[("a/neigh.json", &failed)]).expect(&[(ACROSS, wanted)]);
    }
}

#[test]
fn a_gateway_that_turns_up_loses_nothing_that_its_route_seemed_to_deliver() {
    let [without, with] = ["10.4.0.2", LINK].map(|it| crate::folder(&files(it, &[])));
    let import = hopcheck_feeds::import(Format::Linux, &[without.path(), with.path()]).unwrap();
    let ops = Vec::from_iter(import.changes.iter().flat_map(|it| &it.ops));
    assert!(matches!(ops[..], [Op::DeleteUnmodelled { .. }]), "{ops:?}");
    Model::of(import).expect(&[(ACROSS, "unknown")]);
}

#[test]
fn a_route_keeps_its_links_when_it_gains_a_port_that_the_network_lacks() {
    let model = pair(LINK, &[]);
    let hop = |port: &str| IpNextHop {
        dev: Some(port.into()),
        gateway: LINK.parse().ok(),
        ..IpNextHop::default()
    };
    let dst = "10.9.0.0/16".parse().unwrap();
    let route = IpRoute { hops: vec![hop("up"), hop("new")], ..IpRoute::to(dst) };
    let interfaces = [("interfaces.txt", "2: up: <UP,LOWER_UP>\n3: new: <UP,LOWER_UP>")];
    let model = model.with_agents_routes("a", &interfaces, [route].into_iter());
    model.expect(&[(ACROSS, "unknown")]);
    let tables = &model.import.base[&model.import.network.switch_id("a").unwrap()];
    assert_eq!(tables.routes[&(VrfId(0), dst)], Action::Ports(["up"].into_iter().collect()));
}

/// b has these routes beside its own.
fn with_routes(routes: &str, more: &[(&str, &str)]) -> Model {
    let mut files = files(LINK, more);
    files.iter_mut().filter(|it| it.0 == "b/routes.txt").for_each(|it| it.1 += routes);
    Model::of_folder(Format::Linux, crate::folder(&files).path()).unwrap()
}

#[test]
fn a_gateway_needs_its_local_route() {
    let local = |it: &&str| format!("\nlocal {it} dev up table local proto kernel scope host");
    for (addresses, wanted) in [
        (&[LOOPBACK, STRAY, LINK][..], "delivered b:lan"),
        (&[LOOPBACK, LINK], "delivered b:lan"),
        (&[LOOPBACK, STRAY], "unknown"),
    ] {
        with_routes(&String::from_iter(addresses.iter().map(local)), &[])
            .expect(&[(ACROSS, wanted), ("b:lan 10.9.2.7", "delivered b:lan")]);
    }
}

#[test]
fn a_gateway_with_arp_filter_needs_a_route_back_by_the_same_port() {
    for (value, route, wanted) in [
        (1, "", "delivered b:lan"),
        (1, "10.2.0.1 dev up", "delivered b:lan"),
        (1, "10.2.0.0/24 via 10.9.2.9 dev lan", "delivered b:lan"),
        (1, "10.2.0.0/30 via 10.9.2.9 dev lan metric 20", "delivered b:lan"),
        (0, "10.2.0.1 via 10.9.2.9 dev lan", "delivered b:lan"),
        (1, "10.2.0.1 via 10.9.2.9 dev lan", "unknown"),
        (1, "blackhole 10.2.0.1", "unknown"),
    ] {
        let setting = format!("net.ipv4.conf.all.arp_filter = {value}");
        with_routes(&format!("\n10.2.0.0/30 dev up\n{route}"), &[("b/sysctl4.txt", &setting)])
            .expect(&[(ACROSS, wanted)]);
    }
}
