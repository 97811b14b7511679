//! A healthy network audits clean, and its harmless steps are read firmly.

use hopcheck_feeds::linux::Configuration;
use hopcheck_feeds::{Format, import};
use hopcheck_model::{Op, Role};
use tempfile::TempDir;

use crate::{Model, folder};

/// A router's name, its ports with their addresses, and its routes beyond their subnets.
type Router<'a> = (&'a str, &'a [(&'a str, &'a str)], &'a str);

const A: Router =
    ("a", &[("lan", "10.1.0.1/24"), ("up", "10.9.1.1/30")], "10.2.0.0/24 via 10.9.1.2 dev up");
const B: Router =
    ("b", &[("lan", "10.2.0.1/24"), ("up", "10.9.1.2/30")], "10.1.0.0/24 via 10.9.1.1 dev up");

/// A port whose name begins with `!` has no carrier.
fn dumps(routers: &[Router], more: &[(&str, &str)]) -> TempDir {
    let mut files = Vec::from_iter(more.iter().map(|it| (it.0.to_owned(), it.1.to_owned())));
    for (name, ports, routes) in routers {
        let (mut interfaces, mut routes) = (String::new(), routes.to_string());
        for (number, (port, address)) in (1..).zip(*ports) {
            let (port, flags) =
                port.strip_prefix('!').map_or((*port, "UP,LOWER_UP"), |it| (it, "UP"));
            interfaces += &format!("{number}: {port}: <{flags}>\n");
            if !address.is_empty() {
                interfaces += &format!(" inet {address}\n");
                routes += &format!("\n{address} dev {port} proto kernel");
            }
        }
        files.push((format!("{name}/interfaces.txt"), interfaces));
        files.push((format!("{name}/routes.txt"), routes));
    }
    folder(&files)
}

fn imported(folders: &[TempDir]) -> Model {
    Model::of(import(Format::Linux, &Vec::from_iter(folders.iter().map(TempDir::path))).unwrap())
}

#[test]
fn a_spine_with_an_unused_port_is_no_source_of_traffic() {
    let fabric = |third: (&str, &str), more: &str| {
        let ports = [("a", "10.9.1.2/30"), ("b", "10.9.2.2/30"), third];
        let routes =
            format!("10.1.0.0/24 via 10.9.1.1 dev a\n10.2.0.0/24 via 10.9.2.1 dev b\n{more}");
        let b = [B.1[0], ("up", "10.9.2.1/30")];
        dumps(&[A, ("b", &b, "10.1.0.0/24 via 10.9.2.2 dev up"), ("s", &ports, &routes)], &[])
    };
    let spine = |folders: &[TempDir]| {
        let network = imported(folders).import.network;
        let spine = network.switch(network.switch_id("s").unwrap());
        (spine.transit, spine.edge_ports().count())
    };
    assert_eq!(spine(&[fabric(("!c", ""), "")]), (true, 0));
    assert_eq!(spine(&[fabric(("c", "fe80::1/64"), "")]), (false, 1));
    assert_eq!(spine(&[fabric(("c", ""), ""), fabric(("!c", ""), "")]), (false, 1));
    assert_eq!(spine(&[fabric(("c", ""), "10.3.0.7 dev c")]), (false, 1));
    assert_eq!(spine(&[fabric(("!c", ""), ""), fabric(("c", "10.3.0.1/24"), "")]), (false, 1));
}

#[test]
fn a_port_that_does_not_route_is_a_black_hole_unless_it_is_for_management() {
    let with = |cabling| {
        let ports = [A.1[0], A.1[1], ("oob", "192.168.0.1/24")];
        let settings = r#"[{"family": "inet", "interface": "all", "forwarding": true},
            {"family": "inet", "interface": "oob", "forwarding": false}]"#;
        let more = [("cabling.json", cabling), ("a/netconf.json", settings)];
        imported(&[dumps(&[("a", &ports, A.2), B], &more)])
    };
    let model = with(r#"{"management": ["oob"]}"#);
    assert_eq!(model.oracle.audit().len(), 0);
    model.expect(&[("a:oob 192.168.0.1", "delivered a"), ("a:oob 10.2.0.7", "denied a")]);
    assert_ne!(with(r#"{"management": []}"#).oracle.audit().len(), 0);
}

#[test]
fn a_link_that_a_later_folder_brings_is_local_and_its_loss_is_expected() {
    let with = |port| {
        let a = [A.1[0], A.1[1], (port, "10.9.3.1/30"), ("dmz", "10.4.0.1/24")];
        dumps(&[("a", &a, A.2), ("b", &[B.1[0], B.1[1], (port, "10.9.3.2/30")], B.2)], &[])
    };
    let changes = imported(&[dumps(&[A, B], &[]), with("new"), with("!new")]).import.changes;
    let link: hopcheck_model::Prefix = "10.9.3.0/30".parse().unwrap();
    let local = |op: &Op| if let Op::SetLocal(it) = op { Some(it.dst) } else { None };
    assert_eq!(Vec::from_iter(changes[0].ops.iter().filter_map(local)), [link]);
    assert!(changes[2].expect.iter().any(|it| it.matching.dst == Some(link.into())));
}

#[test]
fn a_subnet_that_has_moved_from_a_link_to_a_rack_is_local_no_more() {
    let with = |port: (&str, &str), routes: &str, other: (&str, &str)| {
        dumps(&[("a", &[A.1[0], A.1[1], port], routes), ("b", &[B.1[0], B.1[1], other], B.2)], &[])
    };
    let (spare, rack) = (("!x", ""), ("rack", "10.3.0.1/30"));
    let changes = imported(&[
        with(("x", "10.3.0.1/30"), A.2, ("x", "10.3.0.2/30")),
        with(spare, &format!("{}\n10.3.0.0/30 via 10.9.1.2 dev up", A.2), rack),
        with(spare, A.2, rack),
    ])
    .import
    .changes;
    assert_eq!(changes.last().unwrap().expect, []);
    assert!(changes[0].ops.contains(&Op::DeleteLocal { id: "default 10.3.0.0/30".into() }));
    let link: hopcheck_model::Prefix = "10.3.0.0/30".parse().unwrap();
    assert!(changes[0].expect.iter().any(|it| it.matching.dst == Some(link.into())));
}

#[test]
fn a_segment_that_a_later_folder_shows_to_be_a_lan_is_one_in_all() {
    let links = |length: u8, later_host: u8, route: &str| {
        let folder = |host: u8, route: &str| {
            let [own, other] = [1, host].map(|it| format!("10.9.1.{it}/{length}"));
            let routes = format!("{}\n{route}", A.2);
            dumps(&[("a", &[("up", &own)], &routes), ("b", &[("up", &other)], B.2)], &[])
        };
        imported(&[folder(2, ""), folder(later_host, route)]).links()
    };
    let (third, whole) = ("10.3.0.0/24 via 10.9.1.3 dev up", "a:up b:up".to_owned());
    assert_eq!(links(24, 2, third), ["a:up (to b up) b:up (to a up)"]);
    assert!(links(30, 2, third).contains(&whole));
    assert!(links(24, 5, "").contains(&whole));
}

#[test]
fn eth0_beside_swp_ports_is_for_management_only_if_no_list_is_declared() {
    let a: Router = (
        "a",
        &[("swp0", "10.1.0.1/24"), ("eth0", "10.9.1.1/30")],
        "10.2.0.0/24 via 10.9.1.2 dev eth0",
    );
    let declared = imported(&[dumps(&[a, B], &[("cabling.json", r#"{"management": []}"#)])]);
    declared.expect(&[("a:swp0 10.2.0.7", "delivered b:lan")]);
    let guessed = imported(&[dumps(&[a, B], &[])]);
    guessed.expect(&[("a:swp0 10.2.0.7", "discard a")]);
    assert!(guessed.import.notes.iter().any(|it| it.contains("eth0 is taken for management")));
}

#[test]
fn an_agent_guesses_the_same_unless_eth0_has_been_given_a_role() {
    let dumps = vec![("interfaces.txt", "1: eth0: <UP>\n2: swp1: <UP>".to_owned())];
    let router = Configuration::read(dumps, &[]).unwrap();
    let network = imported(&[self::dumps(&[A], &[])]).import.network;
    let switch = network.switch(network.switch_id("a").unwrap());
    let role = |given| router.routeless().declaration(switch, |_| given)[0].role;
    assert_eq!([Role::Port, Role::Data].map(role), [Role::Management, Role::Data]);
}
