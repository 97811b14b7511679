//! Which ports are linked, and which next hops are followed.

mod healthy;

use hopcheck_feeds::Format;
use serde_json::json;

use crate::{Model, folder};

/// Each host has these addresses on `p` and `eth0`, and these routes. `more` are other files.
pub fn hosts(all: &[(&str, &str, &str)], more: &[(&str, &str)]) -> Model {
    let mut files = Vec::new();
    for (number, (name, address, routes)) in (1..).zip(all) {
        let interfaces = format!(
            "1: p: <UP,LOWER_UP>\n link/ether 02:00:00:00:00:0{number}\n inet {address}\n2: lan: <UP,LOWER_UP>"
        );
        files.push((format!("{name}/interfaces.txt"), interfaces));
        files.push((
            format!("{name}/routes.txt"),
            format!("{address} dev p\n10.9.{number}.0/24 dev lan\n{routes}"),
        ));
    }
    Model::new(
        Format::Linux,
        &[&Vec::from_iter(files.iter().map(|it| (&*it.0, &*it.1))), more].concat(),
    )
}

#[test]
fn a_next_hop_on_a_shared_segment_leads_to_whoever_has_its_address() {
    let routes = "default via 10.0.0.254 dev p\n10.9.2.0/24 via 10.0.0.2 dev p\n10.9.3.0/24 via 10.0.0.3 dev p";
    let (a, b) =
        (("a", "10.0.0.1/24", routes), ("b", "10.0.0.2/24", "default via 10.0.0.254 dev p"));
    hosts(&[a, b], &[]).expect(&[
        ("a 192.0.2.1", "delivered a:p"),
        ("a 10.0.0.2", "delivered b"),
        ("a 10.9.2.1", "delivered b:lan"),
    ]);
    hosts(&[a, b, ("c", "10.0.0.3/24", "")], &[])
        .expect(&[("a 10.9.2.1", "delivered b:lan"), ("a 10.9.3.1", "delivered c:lan")]);
    // Two have the address, so either may answer.
    hosts(&[a, b, ("c", "10.0.0.2/24", "")], &[]).expect(&[("a 10.9.2.1", "unknown")]);
}

#[test]
fn a_gateway_that_fails_on_a_shared_segment_leaves_its_routes_as_they_were() {
    let a = ("a", "10.0.0.1/24", "default via 10.0.0.2 dev p");
    let all = [a, ("b", "10.0.0.2/24", ""), ("c", "10.0.0.3/24", "")];
    let entry = r#"[{"dst": "10.0.0.2", "dev": "p", "state": ["FAILED"]}]"#;
    let failed = hosts(&all, &[("a/neigh.json", entry)]);
    failed.expect(&[("a 10.9.2.1", "unknown")]);
    let routes = |it: Model| Vec::from_iter(it.import.base.into_values().map(|it| it.routes));
    assert_eq!(routes(failed), routes(hosts(&all, &[])));
}

#[test]
fn a_lan_that_two_routers_route_across_is_no_link_if_a_host_has_answered_there() {
    let (whole, parts) = ("a:p b:p", "a:p (to b p) b:p (to a p)");
    let (stranger, peer) = ("02:00:00:00:00:77", "02:00:00:00:00:02");
    for (dst, mac, state, link, end) in [
        ("10.0.0.77", stranger, "STALE", parts, "delivered a:p"),
        ("10.0.0.2", peer, "REACHABLE", whole, "delivered a"),
        ("10.0.0.77", peer, "REACHABLE", whole, "delivered a"),
        ("10.0.0.77", "", "FAILED", whole, "delivered a"),
        ("10.0.0.255", "ff:ff:ff:ff:ff:ff", "NOARP", whole, "delivered a"),
    ] {
        let entry = json!([{"dst": dst, "dev": "p", "lladdr": mac, "state": [state]}]).to_string();
        let a = ("a", "10.0.0.1/24", "10.9.2.0/24 via 10.0.0.2 dev p");
        let model = hosts(&[a, ("b", "10.0.0.2/24", "")], &[("a/neigh.json", &entry)]);
        assert_eq!(model.links(), [link]);
        model.expect(&[("a 10.0.0.77", end), ("a 10.9.2.1", "delivered b:lan")]);
        let mut local = model.import.base.values().flat_map(|it| it.local.values());
        assert_eq!(local.any(|it| it.is_link), link == whole);
    }
}

/// A host that has sent nothing is in no dump.
#[test]
fn a_lan_whose_hosts_no_dump_lists_is_taken_for_a_link() {
    let a = ("a", "10.0.0.1/24", "10.9.2.0/24 via 10.0.0.2 dev p");
    hosts(&[a, ("b", "10.0.0.2/24", "")], &[]).expect(&[("a 10.0.0.77", "delivered a")]);
    let cable = ("cabling.json", r#"{"links": [["a", "p", "lan", "1"]]}"#);
    hosts(&[a, ("b", "10.0.0.2/24", "")], &[cable])
        .expect(&[("a 10.0.0.77", "delivered a:p"), ("a 10.9.2.1", "delivered b:lan")]);
}

#[test]
fn over_a_cable_the_neighbour_must_have_the_next_hops_address() {
    let routes =
        "10.9.2.0/25 via 10.0.0.2 dev p\n10.9.2.128/25 via 10.0.0.7 dev p\n10.8.0.0/16 dev p";
    let cable = ("cabling.json", r#"{"links": [["a", "p", "b", "p"]]}"#);
    hosts(&[("a", "10.0.0.1/24", routes), ("b", "10.0.0.2/24", "")], &[cable]).expect(&[
        ("a 10.9.2.1", "delivered b:lan"),
        ("a 10.9.2.200", "unknown"),
        ("a 10.8.0.1", "unknown"),
    ]);
}

#[test]
fn lldp_is_read_in_each_form_and_may_be_empty() {
    let links = |file: &str, text: &str| {
        hosts(
            &[("a", "10.0.0.1/32", ""), ("b", "10.0.0.2/32", ""), ("c", "10.0.0.3/32", "")],
            &[(file, text), ("b/lldp.txt", "")],
        )
        .links()
    };
    let heard = |system: &str, id: &str| json!({"p": {"chassis": {system: {"id": {}}}, "port": {"id": {"type": "mac", "value": id}, "descr": "lab"}}});
    let json = |interface| json!({"lldp": {"interface": interface}}).to_string();
    let json0 = json!({"lldp": [{"interface": [{"name": "p", "chassis": [{"name": [{"value": "B.example"}]}], "port": [{"id": [{"value": "p"}]}]}]}]});
    assert_eq!(links("a/lldp.json", &json0.to_string()), ["a:p b:p"]);
    assert_eq!(links("a/lldp.json", &json(heard("b", "02:00:00:00:00:02"))), ["a:p b:p"]);
    assert_eq!(
        links(
            "a/lldp.txt",
            "Interface: p, via: LLDP\n SysName: c\n PortID: local 7\n PortDescr: lan"
        ),
        ["a:p c:lan"]
    );
    // Neither a port that the neighbour lacks, nor one of two neighbours, is a cable.
    assert_eq!(links("a/lldp.json", &json(heard("b", "02:00:00:00:00:09"))), [""; 0]);
    assert_eq!(links("a/lldp.json", &json(json!([heard("b", "p"), heard("c", "p")]))), [""; 0]);
}

#[test]
fn a_route_by_the_management_port_delivers_no_traffic() {
    let fabric = |cabling: &str| {
        let mut files = vec![("cabling.json".to_owned(), cabling.to_owned())];
        for (name, own) in [("a", 1), ("b", 2), ("c", 5), ("d", 6)] {
            let interfaces = format!(
                "1: eth0: <UP,LOWER_UP>\n inet 172.20.0.{own}/24\n2: up: <UP,LOWER_UP>\n inet 10.0.0.{own}/30\n3: lan: <UP,LOWER_UP>"
            );
            let routes = "default via 172.20.0.254 dev eth0\n172.20.0.0/24 dev eth0".into();
            files.extend([
                (format!("{name}/interfaces.txt"), interfaces),
                (format!("{name}/routes.txt"), routes),
            ]);
        }
        Model::of_folder(Format::Linux, folder(&files).path()).unwrap()
    };
    for cabling in [r#"{"links": []}"#, r#"{"management": ["eth0"]}"#] {
        fabric(cabling)
            .expect(&[("a:lan 10.9.0.1", "no_route a"), ("a 172.20.0.9", "delivered a:eth0")]);
    }
    fabric(r#"{"management": []}"#).expect(&[("a:lan 10.9.0.1", "delivered a:eth0")]);
}

#[test]
fn with_no_gateway_a_management_port_delivers_only_its_own_subnet() {
    let interfaces = "1: eth0: <UP,LOWER_UP>\n inet 172.20.0.1/24\n inet6 2001:db8::1/128\n2: lan: <UP,LOWER_UP>";
    let routes =
        "default dev eth0\n10.8.0.0/16 dev eth0\n172.20.0.0/24 dev eth0\n2001:db8::/64 dev eth0";
    let files = [
        ("cabling.json", r#"{"management": ["eth0"]}"#),
        ("a/interfaces.txt", interfaces),
        ("a/routes.txt", routes),
    ];
    let files = files.map(|(name, text)| (name.to_owned(), text.to_owned()));
    Model::of_folder(Format::Linux, folder(&files).path()).unwrap().expect(&[
        ("a:lan 10.9.0.1", "no_route a"),
        ("a:lan 10.8.0.1", "discard a"),
        ("a 172.20.0.9", "delivered a:eth0"),
        ("a 2001:db8::9", "delivered a:eth0"),
    ]);
}

#[test]
fn a_misspelt_key_of_the_cabling_gets_a_note() {
    let cabling = ("cabling.json", r#"{"links": [], "managment": ["p"]}"#);
    let notes = hosts(&[("a", "10.0.0.1/24", "")], &[cabling]).import.notes;
    assert!(notes.contains("these keys of cabling.json were passed over: managment"));
}
