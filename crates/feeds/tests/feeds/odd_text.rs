//! Free text, odd names and large tables, none of which may stop an import or an agent.

use hopcheck_feeds::Format;
use serde_json::json;

use crate::kernel::{INTERFACES, router};
use crate::patience::unless_it_hangs;
use crate::{Model, folder};

const COMMENTED: &str = "*filter\n:FORWARD ACCEPT [0:0]
-A FORWARD -d 10.3.0.7/32 -m comment --comment \"a \\\"ticket\\\"\nCOMMIT \x1b[1m\" -j DROP\nCOMMIT\n";
const DESCRIBED: &str = "[{\"ifname\": \"lan\", \"ifalias\": \"to \x1b[1m\tspine\n\"}]";

#[test]
fn a_comment_or_a_description_may_have_any_characters() {
    let wanted = [("r:lan 10.3.0.7", "denied r"), ("r:lan 10.3.0.8", "delivered r:dmz")];
    let interfaces = INTERFACES.replace("veth", "alias \x1b[1m");
    let dumps =
        [("iptables.txt", COMMENTED), ("addr.json", DESCRIBED), ("interfaces.txt", &interfaces)];
    let names = dumps.map(|it| format!("r/{}", it.0));
    let model = router("", &Vec::from_iter(names.iter().zip(dumps).map(|it| (&it.0[..], it.1.1))));
    model.expect(&wanted);
    model.under_agent("r", &dumps, &[("10.3.0.0/24", "dmz")]).expect(&wanted);
}

#[test]
fn under_an_agent_a_policy_that_cannot_be_read_is_unmodelled() {
    let dumps = [("interfaces.txt", INTERFACES), ("nft.json", "{\"nftables\": [")];
    router("", &[])
        .under_agent("r", &dumps, &[("10.3.0.0/24", "dmz")])
        .expect(&[("r:lan 10.3.0.7", "unknown")]);
}

#[test]
fn a_switchs_name_may_have_dots() {
    let dump =
        |route| json!({"PORT_TABLE:Ethernet0": {}, "ROUTE_TABLE:10.1.2.0/24": route}).to_string();
    let files = [
        ("leaf.dc1.json", &dump(json!({"blackhole": "true"}))[..]),
        ("leaf.dc2.appl_db.json", &dump(json!({"nexthop": "0.0.0.0", "ifname": "Ethernet0"}))),
    ];
    Model::new(Format::Sonic, &files).expect(&[
        ("leaf.dc1 10.1.2.1", "discard leaf.dc1"),
        ("leaf.dc2 10.1.2.1", "delivered leaf.dc2:Ethernet0"),
    ]);
}

#[test]
fn sonics_state_does_not_pass_for_its_configuration() {
    let says_so = |dump: &str| {
        let routes = r#"{"ROUTE_TABLE:10.1.2.0/24": {"blackhole": "true"}}"#;
        let model = Model::new(Format::Sonic, &[("r/a.json", routes), ("r/b.json", dump)]);
        model.import.notes.iter().any(|it| it.contains("none of its ACLs"))
    };
    assert!(says_so(r#"{"ACL_RULE_TABLE|T|r": {"status": "Active"}}"#));
    assert!(!says_so(r#"{"PORT|Ethernet0": {}}"#));
}

/// A search of all earlier prefixes for each one takes many minutes here, and the import a few seconds.
#[test]
fn a_large_table_that_one_router_alone_has_is_imported() {
    const COUNT: u32 = 300_000;
    let route = |it: u32| {
        format!("{}/24 via 192.0.2.9 dev isp\n", std::net::Ipv4Addr::from((20 << 24) + (it << 8)))
    };
    let routes = String::from_iter((0..COUNT).map(route));
    let dir =
        folder(&[("border/routes.txt", &routes[..]), ("core/routes.txt", "10.0.0.0/8 dev lan")]);
    unless_it_hangs(move || {
        // All the work is then on the thread whose time is measured.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
        let import = || hopcheck_feeds::import(Format::Linux, &[dir.path()]).unwrap();
        let base = pool.unwrap().install(import).base;
        assert_eq!(base.values().map(|it| it.local.len()).max(), Some(COUNT as usize));
    });
}

#[test]
fn a_route_with_a_number_for_its_type_is_refused_and_a_label_is_not() {
    for line in ["6 10.1.2.0/25", "8 default", "2 ::1 dev lo table 255"] {
        let files = [("r/routes.txt", format!("10.1.0.0/16 dev lan\n{line}"))];
        let error = hopcheck_feeds::import(Format::Linux, &[folder(&files).path()]).err().unwrap();
        assert!(format!("{error:#}").contains("without `-N`"), "{error:#}");
    }
    router("100 via inet 10.2.0.9 dev wan", &[]).expect(&[("r 192.0.2.1", "delivered r:wan")]);
}

#[test]
fn a_chains_name_may_begin_like_a_comment() {
    let rules = "*filter\n:FORWARD ACCEPT\n:#1 -\n-A FORWARD -i lan -j #1\n-A #1 -j DROP\nCOMMIT";
    crate::kernel::router("", &[("r/iptables.txt", rules)])
        .expect(&[("r:lan 192.0.2.1", "denied r"), ("r:dmz 192.0.2.1", "delivered r:wan")]);
}
