//! Dumps that a switch lacks, and what no dump can show.

use hopcheck_feeds::{Format, import};
use serde_json::json;

use crate::kernel::{INTERFACES, ROUTES, router};
use crate::tunnels::overlay;
use crate::{Model, folder_of_just, frr};

/// Two routers with nothing between them, of which `r` has one more dump.
fn pair(more: (&str, &str), for_both: bool) -> Model {
    let mut files = Vec::new();
    for switch in ["r", "s"] {
        let own = [("interfaces.txt", INTERFACES), ("routes.txt", ROUTES)].into_iter();
        let own = own.chain((switch == "r" || for_both).then_some(more));
        let subnets = if switch == "r" { "10." } else { "11." };
        files.extend(own.map(|it| (format!("{switch}/{}", it.0), it.1.replace("10.", subnets))));
    }
    Model::of_folder(Format::Linux, folder_of_just(&files).path()).unwrap()
}

#[test]
fn a_dump_that_only_other_switches_have_casts_doubt_on_what_it_could_hold() {
    let (out, unknown) = ("delivered s:wan", "unknown");
    for (dump, v4) in [
        (("nft.json", r#"{"nftables": []}"#), unknown),
        (("xfrm.txt", ""), unknown),
        (("ipvs.txt", ""), unknown),
        (("iptables-legacy.txt", ""), unknown),
        (("ip6tables-legacy.txt", ""), out),
        (("rules6.txt", "0: from all lookup local\n32766: from all lookup main"), out),
        (("fdb.json", "[]"), out),
        (("ebtables-legacy.txt", ""), out),
    ] {
        println!("{dump:?}");
        pair(dump, false)
            .expect(&[("s:lan 192.0.2.1", v4), ("r:lan 192.0.2.1", "delivered r:wan")]);
        pair(dump, true).expect(&[("s:lan 192.0.2.1", out)]);
    }
}

#[test]
fn so_does_one_that_only_another_folder_has() {
    let files = [("r/interfaces.txt", INTERFACES), ("r/routes.txt", ROUTES), ("r/xfrm.txt", "")];
    let [without, with] = [&files[..2], &files].map(folder_of_just);
    Model::of(import(Format::Linux, &[without.path(), with.path()]).unwrap())
        .expect(&[("r:lan 192.0.2.1", "unknown")]);
}

#[test]
fn a_dump_that_no_switch_has_is_taken_to_list_nothing() {
    let model = router("", &[]);
    model.expect(&[("r:lan 192.0.2.1", "delivered r:wan")]);
    assert!(
        model.import.notes.contains("these switches have no nft.json, so they filter nothing: r")
    );
}

/// Its dumps are those of a subnet that was never announced.
#[test]
fn a_subnet_that_has_been_withdrawn_everywhere_is_taken_to_be_local() {
    let model = overlay(["a/routes.txt", "10.9.2.0/24", "10.9.3.0/24"], &[]);
    let mut local = model.import.base.values().flat_map(|it| it.local.keys());
    assert!(local.any(|it| it == "default 10.9.2.0/24"));
    assert!(
        model.import.notes.iter().any(|it| it.contains("no other") && it.contains("10.9.2.0/24"))
    );
}

#[test]
fn a_vrf_with_a_live_port_and_no_dumped_route_is_in_doubt_in_every_format() {
    let interfaces = "1: red: <UP,LOWER_UP>\n vrf table 7
2: Ethernet4: <UP,LOWER_UP> master red\n inet 10.7.0.1/24\n3: a: <UP,LOWER_UP>";
    let config = json!({"PORT": {"Ethernet4": {}},
        "INTERFACE": {"Ethernet4": {"vrf_name": "red"}, "Ethernet4|10.7.0.1/24": {}}});
    let (config, rib) = (config.to_string(), frr::rib(&[]));
    let (interfaces, rib) = (("r/interfaces.txt", interfaces), ("r/routes.json", &*rib));
    let in_red = ("r:Ethernet4 10.7.0.9 vrf=red", "unknown");
    for (format, files) in [
        (Format::Sonic, [("r/config_db.json", &*config), rib]),
        (Format::Frr, [interfaces, rib]),
        (Format::Linux, [interfaces, ("r/routes.txt", "default via 192.0.2.97 dev a")]),
    ] {
        Model::new(format, &files).expect(&[in_red, ("r 10.7.0.9", "delivered r:a")]);
    }
    Model::new(Format::Sonic, &[("r/config_db.json", &config), ("r/routes.json", "{}")])
        .expect(&[in_red]);
}

#[test]
fn a_sonic_switch_is_in_doubt_for_the_family_or_database_that_only_others_have() {
    let hops = [json!({"ip": "2001:db8::1", "interfaceName": "a", "fib": true, "active": true})];
    let v6 = json!({"::/0": [{"prefix": "::/0", "protocol": "bgp", "nexthops": hops,
        "selected": true, "destSelected": true, "installed": true}]});
    let (v4, v6) = (frr::rib(&[]), v6.to_string());
    let with = |more: &[(&str, &str)]| {
        let files = [("r/a.json", &*v4), ("r/b.json", &v6), ("s/a.json", &v4)];
        Model::new(Format::Sonic, &[&files, more].concat())
    };
    with(&[]).expect(&[("s 2001:db8::7", "unknown"), ("s 10.2.0.1", "delivered s:a")]);
    with(&[("s/b.json", "{}")]).expect(&[("s 2001:db8::7", "no_route s")]);
    with(&[("r/c.json", r#"{"PORT_TABLE:a": {}}"#)]).expect(&[("s 10.2.0.1", "unknown")]);
}

#[test]
fn a_dump_of_iptables_stands_in_only_for_one_of_its_own_backend() {
    for (heading, lacking_legacy, lacking_plain) in [
        ("iptables-save v1.8.9 (nf_tables)", "unknown", "delivered s:wan"),
        ("xtables-save v1.8.2", "unknown", "delivered s:wan"),
        ("iptables-save v1.8.7", "unknown", "unknown"),
        ("iptables-save v1.8.10", "delivered s:wan", "unknown"),
        ("iptables-save v1.6.1", "delivered s:wan", "unknown"),
    ] {
        let saved = format!("# Generated by {heading} on Monday\n*filter\n:FORWARD ACCEPT\nCOMMIT");
        let [interfaces, routes] = [INTERFACES, ROUTES].map(|it| it.replace("10.", "11."));
        let nft = r#"{"nftables": []}"#;
        let expect = |more: &[(&str, &str)], wanted| {
            let r =
                [("r/interfaces.txt", INTERFACES), ("r/routes.txt", ROUTES), ("r/nft.json", nft)];
            let s = [
                ("s/interfaces.txt", &*interfaces),
                ("s/routes.txt", &routes),
                ("s/nft.json", nft),
            ];
            let folder = folder_of_just(&[&r, &s, more].concat());
            let model = Model::of_folder(Format::Linux, folder.path()).unwrap();
            model.expect(&[("s:lan 192.0.2.1", wanted)]);
        };
        println!("{heading}");
        expect(&[("r/iptables-legacy.txt", ""), ("s/iptables.txt", &saved)], lacking_legacy);
        expect(&[("r/iptables.txt", &saved)], lacking_plain);
    }
}

#[test]
fn a_text_dump_with_no_ipv6_route_is_no_dump_of_them_if_a_port_has_such_an_address() {
    let numbered =
        INTERFACES.replace("inet 10.1.0.1/24", "inet 10.1.0.1/24\n inet6 2001:db8::1/64");
    for (interfaces, wanted) in [(&*numbered, "unknown"), (INTERFACES, "no_route r")] {
        let files = [
            ("r/interfaces.txt", interfaces),
            ("r/routes.txt", "10.1.0.0/24 dev lan"),
            ("s/interfaces.txt", "1: lo: <LOOPBACK,UP,LOWER_UP>"),
            ("s/route4.json", "[]"),
            ("s/route6.json", "[]"),
        ];
        let model = Model::of_folder(Format::Linux, folder_of_just(&files).path()).unwrap();
        model.expect(&[("r 2001:db8:7::1", wanted), ("r 10.1.0.7", "delivered r:lan")]);
    }
}

#[test]
fn a_dump_of_the_main_table_alone_casts_doubt_on_one_that_a_rule_names() {
    let rules =
        "0: from all lookup local\n9: from 10.1.0.0/24 lookup 7\n32766: from all lookup main";
    for (more, wanted) in
        [("", "unknown"), ("local 10.1.0.1 dev lan table local", "delivered r:wan")]
    {
        router(more, &[("r/rules.txt", rules)]).expect(&[
            ("r:lan 192.0.2.1 src=10.1.0.7", wanted),
            ("r:lan 192.0.2.1 src=10.9.0.7", "delivered r:wan"),
        ]);
    }
}

#[test]
fn but_not_in_a_family_in_which_the_router_has_no_address() {
    let rules = "0: from all lookup local\n9: from all lookup 7\n32766: from all lookup main";
    assert_eq!(router("", &[("r/rules6.txt", rules)]).oracle.unmodelled_switches(), 0);
}
