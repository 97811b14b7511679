//! Rules that need both directions of a flow, under changes by hand to any router's routes.

use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{Cluster, Run, change, route};

const RULES: &str =
    "*filter\n:FORWARD ACCEPT [0:0]\n-A FORWARD -m conntrack --ctstate INVALID -j DROP\nCOMMIT\n";
pub const FILES: [&str; 4] = ["--network", "model/network.json", "--base", "model/base.jsonl"];

/// A name, each port with its address, and each route with its gateway and port.
pub type Router = (&'static str, &'static str, &'static str);

const FIREWALL: Router = (
    "fw",
    "a 10.0.2.1/31 b 10.0.2.3/31 wan 192.0.2.1/24",
    "10.1.1.0/24 10.0.2.0 a 10.1.2.0/24 10.0.2.2 b default 192.0.2.2 wan",
);

/// The leaves `a` and `b` reach each other by `spine`, and the outside by the firewall.
const FABRIC: [Router; 4] = [
    (
        "a",
        "lan 10.1.1.1/24 spine 10.0.1.0/31 fw 10.0.2.0/31",
        "10.1.2.0/24 10.0.1.1 spine default 10.0.2.1 fw",
    ),
    (
        "b",
        "lan 10.1.2.1/24 spine 10.0.1.2/31 fw 10.0.2.2/31",
        "10.1.1.0/24 10.0.1.3 spine default 10.0.2.3 fw",
    ),
    ("spine", "a 10.0.1.1/31 b 10.0.1.3/31", "10.1.1.0/24 10.0.1.0 a 10.1.2.0/24 10.0.1.2 b"),
    FIREWALL,
];

pub fn import(dir: &Path, routers: &[Router]) {
    for &(name, ports, gateways) in routers {
        let [ports, gateways] = [ports, gateways].map(|it| Vec::from_iter(it.split(' ')));
        let (mut interfaces, mut routes) = (String::new(), String::new());
        for (own, index) in ports.chunks(2).zip(2..) {
            interfaces += &format!("{index}: {}: <UP,LOWER_UP>\n    inet {}\n", own[0], own[1]);
            let subnet: hopcheck_model::Prefix = own[1].parse().unwrap();
            routes += &format!("{subnet} dev {}\n", own[0]);
        }
        routes.extend(
            gateways.chunks(3).map(|it| format!("{} via {} dev {}\n", it[0], it[1], it[2])),
        );
        let rules = if name == "fw" { RULES } else { "" };
        let folder = dir.join("dumps").join(name);
        std::fs::create_dir_all(&folder).unwrap();
        for (file, text) in [
            ("interfaces.txt", &*interfaces),
            ("routes.txt", &routes),
            ("iptables-legacy.txt", rules),
        ] {
            std::fs::write(folder.join(file), text).unwrap();
        }
    }
    Run::new(dir, &["import", "linux", "dumps", "--out", "model"], "").exits(0);
}

#[test]
fn a_route_by_hand_that_can_send_one_direction_round_a_firewall_is_unknown() {
    let dir = tempfile::tempdir().unwrap();
    import(dir.path(), &FABRIC);
    let run = |words: &[&str], stdin: &str| Run::new(dir.path(), &[words, &FILES].concat(), stdin);
    run(&["audit"], "").exits(0);
    let [network, base] = [FILES[1], FILES[3]].map(|it| dir.path().join(it));
    let cluster = Cluster::start(&network, &[]);
    cluster.run("load", &[base.to_str().unwrap()], "").exits(0);
    cluster.run("audit", &[], "").exits(0);
    let steering = json!({
        "op": "set_filter", "id": "steer", "priority": 1, "ports": ["lan"],
        "match": {"dst": "10.1.2.0/24", "proto": 6}, "action": {"ports": ["fw"]},
    });
    let unroute = json!({"op": "delete_route", "dst": "10.1.2.0/24"});
    let cases: [(&str, Value, i32); 7] = [
        ("a", route("198.51.100.0/24", &["fw"]), 0),
        ("fw", route("198.51.100.0/24", &["wan"]), 0),
        ("a", route("10.1.2.0/24", &["fw", "spine"]), 3),
        ("a", route("10.1.2.128/25", &["fw"]), 3),
        ("a", unroute.clone(), 3),
        ("a", steering, 3),
        ("fw", route("10.1.2.128/25", &["b"]), 0),
    ];
    for (switch, op, code) in cases {
        let line = change(switch, 1, &[op]);
        println!("{line}");
        run(&["check", "-"], &line).exits(code);
        cluster.run("submit", &["--dry-run", "-"], &line).exits(code);
    }
    // `a` has no route for the new subnet, so it would send its packets by the firewall.
    let moved = change("b", 1, &[route("10.1.3.0/24", &["lan"])])
        + &change("fw", 1, &[route("10.1.3.0/24", &["b"])]);
    let verdicts = run(&["check", "--json", "--atomic", "-"], &moved).exits(3).stdout;
    assert!(verdicts.contains("both directions"), "{verdicts}");

    cluster.submit(&change("a", 1, &[unroute])).exits(3);
    cluster.run("audit", &[], "").exits(3);
    let trace = |proto| {
        let words = ["--from", "a", "--src", "10.1.1.9", "--dst", "10.1.2.9", "--proto", proto];
        cluster.run("trace", &words, "")
    };
    trace("6").exits(3);
    trace("17").exits(0);
    cluster.submit(&change("a", 2, &[route("10.1.2.0/24", &["spine"])]));
    cluster.run("audit", &[], "").exits(0);
    trace("6").exits(0);
}

#[test]
fn so_is_a_link_that_joins_what_only_the_firewall_did() {
    let dir = tempfile::tempdir().unwrap();
    let a = ("a", "lan 10.1.1.1/24 fw 10.0.2.0/31", "default 10.0.2.1 fw");
    let b = ("b", "lan 10.1.2.1/24 fw 10.0.2.2/31", "default 10.0.2.3 fw");
    import(dir.path(), &[a, b, FIREWALL]);
    let check = |far: &str| {
        let edits = json!({"edits": [
            {"op": "add_switch", "switch": "new", "transit": true},
            {"op": "add_link", "link": ["a", "x", far, "x"]},
        ]});
        Run::new(dir.path(), &[&["check", "-"], &FILES[..]].concat(), &edits.to_string())
    };
    check("new").exits(0);
    check("b").exits(3);
}

#[test]
fn so_is_a_second_way_to_the_outside_on_a_far_router() {
    let dir = tempfile::tempdir().unwrap();
    let a = ("a", "lan 10.1.1.1/24 fw 10.0.2.0/31 far 10.0.3.0/31", "default 10.0.2.1 fw");
    let b = ("b", "lan 10.1.2.1/24 fw 10.0.2.2/31", "default 10.0.2.3 fw");
    let far =
        ("far", "isp 198.51.100.1/24 a 10.0.3.1/31", "10.1.0.0/16 10.0.3.0 a default 10.0.3.0 a");
    import(dir.path(), &[a, b, far, FIREWALL]);
    let [network, base] = [FILES[1], FILES[3]].map(|it| dir.path().join(it));
    let cluster = Cluster::start(&network, &[]);
    cluster.run("load", &[base.to_str().unwrap()], "").exits(0);
    let words =
        ["--from", "fw", "--port", "wan", "--src", "8.8.8.8", "--dst", "10.1.1.9", "--proto", "6"];
    let exit = change("far", 1, &[route("0.0.0.0/0", &["isp"])]);
    let run = |words: &[&str], stdin: &str| Run::new(dir.path(), &[words, &FILES].concat(), stdin);
    run(&["check", "-"], &change("far", 1, &[route("8.8.8.0/24", &["isp"])])).exits(0);
    run(&["check", "-"], &exit).exits(3);
    run(&[&["trace"], &words[..]].concat(), "").exits(0);
    run(&[&["trace", "-"], &words[..]].concat(), &exit).exits(3);

    cluster.run("trace", &words, "").exits(0);
    cluster.submit(&exit).exits(3);
    cluster.run("trace", &words, "").exits(3);
    cluster.run("audit", &[], "").exits(3);
    cluster.submit(&change("far", 2, &[route("0.0.0.0/0", &["a"])]));
    cluster.run("trace", &words, "").exits(0);
}
