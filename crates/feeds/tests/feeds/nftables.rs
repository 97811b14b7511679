//! What nftables's chains do. `packets` tries many more rules against the kernel itself.

use hopcheck_feeds::Format;
use serde_json::{Value, json};

use crate::Model;
use crate::kernel::{INTERFACES, ROUTES};

/// Each chain is a family, a hook and a priority, with its rules. `wan` leads to `isp`, which takes only `r`'s own address.
fn router(chains: &[(&str, &str, i64, Vec<Value>)]) -> Model {
    let ruleset = |chains: &[(&str, &str, i64, Vec<Value>)]| {
        let mut all = Vec::new();
        for (number, (family, hook, priority, rules)) in chains.iter().enumerate() {
            let (name, kind) = (
                number.to_string(),
                if json!(rules).to_string().contains("masq") || *priority == -100 {
                    "nat"
                } else {
                    "filter"
                },
            );
            all.push(json!({"chain": {"family": family, "table": "t", "name": name, "type": kind, "hook": hook, "prio": priority}}));
            all.extend(rules.iter().map(|it| json!({"rule": {"family": family, "table": "t", "chain": name, "handle": 1, "expr": it}})));
        }
        json!({"nftables": all}).to_string()
    };
    let only_own = json!([is("!=", field("ip", "saddr"), json!("10.2.0.1")), is("==", field("udp", "dport"), json!(9)), {"drop": null}]);
    let interfaces = format!("{INTERFACES}    bridge\n5: m: <UP,LOWER_UP> master dmz\n");
    Model::new(
        Format::Linux,
        &[
            ("r/interfaces.txt", &interfaces),
            ("r/routes.txt", ROUTES),
            ("r/nft.json", &ruleset(chains)),
            (
                "isp/interfaces.txt",
                "1: in: <UP,LOWER_UP>\n inet 10.2.0.9/24\n2: out: <UP,LOWER_UP>",
            ),
            ("isp/routes.txt", "default dev out\ndefault dev out pref medium"),
            ("isp/nft.json", &ruleset(&[("inet", "forward", 0, vec![only_own])])),
            ("cabling.json", r#"{"links": [["r", "wan", "isp", "in"]]}"#),
        ],
    )
}

fn field(protocol: &str, name: &str) -> Value {
    match protocol {
        "meta" | "ct" => json!({protocol: {"key": name}}),
        _ => json!({"payload": {"protocol": protocol, "field": name}}),
    }
}

fn is(op: &str, left: Value, right: Value) -> Value {
    json!({"match": {"op": op, "left": left, "right": right}})
}

fn port(side: &str, name: &str) -> Value {
    is("==", field("meta", side), json!(name))
}

#[test]
fn a_first_packet_is_new_unless_it_is_untracked_or_not_yet_tracked() {
    let state = |op, states: Value, verdict: &str| json!([is(op, field("ct", "state"), states), {verdict: null}]);
    let untrack = json!([is("==", field("udp", "dport"), json!(53)), {"notrack": null}]);
    router(&[("inet", "forward", 0, vec![state("!", json!(["established", "related"]), "drop")])])
        .expect(&[("r:lan 10.3.0.7", "denied r")]);
    router(&[("inet", "prerouting", -300, vec![state("in", json!("invalid"), "drop")])])
        .expect(&[("r:lan 10.3.0.7", "denied r")]);
    let map = json!([{"vmap": {"key": field("ct", "state"), "data": {"set": [["invalid", {"accept": null}], ["untracked", {"drop": null}]]}}}]);
    router(&[("inet", "prerouting", -300, vec![untrack]), ("inet", "forward", 0, vec![map])])
        .expect(&[
            ("r:lan 10.3.0.7 proto=17 dport=53", "denied r"),
            ("r:lan 10.3.0.7 proto=17", "delivered r:dmz"),
        ]);
}

#[test]
fn a_rule_may_name_both_of_its_ports_or_several_fields_at_once() {
    let pair = json!({"concat": [field("ip", "daddr"), field("tcp", "dport")]});
    let rules = vec![
        json!([is("==", pair, json!({"set": [{"concat": ["10.3.0.7", {"range": [80, 89]}]}]})), {"accept": null}]),
        json!([port("iifname", "lan"), port("oifname", "dmz"), {"drop": null}]),
    ];
    router(&[("inet", "forward", 0, rules)]).expect(&[
        ("r:lan 10.3.0.7", "denied r"),
        ("r:lan 10.3.0.7 proto=6 dport=85", "delivered r:dmz"),
        ("r:lan 10.3.0.1", "delivered r"),
        ("r:lan 192.0.2.1", "delivered isp:out"),
        ("r:wan 10.3.0.7", "delivered r:dmz"),
    ]);
}

#[test]
fn nat_rewrites_what_later_rules_and_switches_see() {
    let masquerade = |name| {
        ("ip", "postrouting", 100, vec![json!([port("oifname", name), {"masquerade": null}])])
    };
    let probe = "r:lan 192.0.2.1 src=10.1.0.7 proto=17 dport=9";
    router(&[masquerade("wan")])
        .expect(&[(probe, "delivered isp:out"), ("r:dmz 10.1.0.7", "delivered r:lan")]);
    let at_the_edge = router(&[masquerade("dmz")]);
    at_the_edge.expect(&[(probe, "denied isp")]);
    let tables = &at_the_edge.import.base[&at_the_edge.import.network.switch_id("r").unwrap()];
    assert!(tables.filters.is_empty() && tables.unmodelled.is_empty());

    let forward = json!([is("==", field("tcp", "dport"), json!(80)), {"dnat": {"family": "ip", "addr": "10.3.0.7"}}]);
    let only_forwarded = json!([is("!", field("ct", "status"), json!("dnat")), {"drop": null}]);
    router(&[
        ("inet", "prerouting", -100, vec![forward]),
        ("inet", "forward", 0, vec![only_forwarded]),
    ])
    .expect(&[
        ("r:wan 10.2.0.1 proto=6 dport=80", "delivered r:dmz"),
        ("r:wan 10.3.0.7 proto=6 dport=81", "denied r"),
    ]);
}

#[test]
fn a_reject_implies_the_family_or_protocol_of_its_answer() {
    let reject = |tables, kind: &str| {
        router(&[(tables, "forward", 0, vec![json!([{"reject": {"type": kind}}])])])
    };
    // nft lists it alike if it is for one family.
    reject("inet", "tcp reset").expect(&[
        ("r:lan 192.0.2.1 proto=6", "unknown"),
        ("r:lan 192.0.2.1", "delivered isp:out"),
    ]);
    reject("inet", "icmp")
        .expect(&[("r:lan 192.0.2.1", "denied r"), ("r:lan 2001:db8::1", "delivered isp:out")]);
    reject("ip", "tcp reset").expect(&[
        ("r:lan 192.0.2.1 proto=6", "denied r"),
        ("r:lan 192.0.2.1", "delivered isp:out"),
    ]);
}

#[test]
fn a_bridges_chains_see_what_is_routed_by_it() {
    let ip = is("==", field("ether", "type"), json!("ip"));
    let drop = |hook| router(&[("bridge", hook, 0, vec![json!([ip, {"drop": null}])])]);
    drop("prerouting")
        .expect(&[("r:dmz 10.1.0.7", "denied r"), ("r:lan 10.3.0.7", "delivered r:dmz")]);
    drop("output")
        .expect(&[("r:dmz 10.1.0.7", "delivered r:lan"), ("r:lan 10.3.0.7", "denied r:dmz")]);
    drop("forward").expect(&[("r:dmz 10.1.0.7", "delivered r:lan")]);
}

#[test]
fn doubt_reaches_only_the_packets_whose_fate_it_can_change() {
    let (dns, limit) = (is("==", field("udp", "dport"), json!(53)), json!({"limit": {"rate": 5}}));
    let rules = vec![
        json!([is("==", field("ip", "saddr"), json!("10.1.0.7")), {"accept": null}]),
        json!([port("iifname", "lan"), dns, limit, {"drop": null}]),
        json!([limit, {"accept": null}]),
    ];
    router(&[("inet", "forward", 0, rules)]).expect(&[
        ("r:lan 10.3.0.7 proto=17 dport=53", "unknown"),
        ("r:lan 10.3.0.7 proto=17 dport=53 src=10.1.0.7", "delivered r:dmz"),
        ("r:wan 10.3.0.7 proto=17 dport=53", "delivered r:dmz"),
    ]);
    // Some releases of nft don't list an ingress chain's device.
    router(&[("netdev", "ingress", 0, vec![json!([dns, {"drop": null}])])]).expect(&[
        ("r:lan 10.3.0.7 proto=17 dport=53", "unknown"),
        ("r:lan 10.3.0.7", "delivered r:dmz"),
    ]);
}

#[test]
fn rules_for_a_tunnels_own_packets_are_declared_and_those_for_its_inner_ones_act() {
    let with = |hook: &str, rule: Value| {
        let chain = json!({"family": "ip", "table": "t", "name": "c", "hook": hook, "prio": 0});
        let rule =
            json!({"family": "ip", "table": "t", "chain": "c", "expr": [rule, {"drop": null}]});
        let ruleset = json!({"nftables": [{"chain": chain}, {"rule": rule}]}).to_string();
        let interfaces =
            format!("{INTERFACES}5: vx: <UP,LOWER_UP>\n vxlan id 1 local 10.2.0.1 dstport 4789");
        let routes = format!("{ROUTES}10.7.0.0/16 via 192.0.2.7 dev vx proto bgp onlink");
        Model::new(
            Format::Linux,
            &[
                ("r/interfaces.txt", &interfaces),
                ("r/routes.txt", &routes),
                ("r/nft.json", &ruleset),
            ],
        )
    };
    let dport = |number: u16| is("==", field("udp", "dport"), json!(number));
    with("postrouting", dport(4789))
        .expect(&[("r:lan 10.7.0.1", "unknown"), ("r:lan 10.3.0.7", "delivered r:dmz")]);
    let inner = with("forward", dport(53));
    inner.expect(&[
        ("r:lan 10.7.0.1", "delivered r:wan"),
        ("r:lan 10.3.0.7 proto=17 dport=53", "denied r"),
    ]);
    assert_eq!(inner.oracle.unmodelled_switches(), 0);
    for (dport, end) in [(53, "denied"), (54, "delivered")] {
        let packet = json!({"from": "r", "port": "decap (in)", "dst": "10.3.0.7", "proto": 17, "dport": dport});
        assert_eq!(json!(inner.trace(&packet).paths[0].end), end);
    }
}

fn map(key: Value, members: Value) -> Value {
    json!({"key": key, "data": {"set": members}})
}

#[test]
fn a_statement_that_cannot_get_its_value_ends_its_rule() {
    let known =
        |value: Value| json!({"map": map(field("ip", "saddr"), json!([["10.1.0.7", value]]))});
    let set = |key, value| json!({"mangle": {"key": key, "value": value}});
    let then_drop =
        |first: Value| router(&[("inet", "forward", 0, vec![json!([first, {"drop": null}])])]);
    for statement in [
        set(field("meta", "mark"), known(json!(1))),
        set(field("ct", "mark"), known(json!(1))),
        set(field("meta", "priority"), known(json!("1:1"))),
        json!({"counter": known(json!("bytes"))}),
        json!({"ct helper": known(json!("ftp"))}),
        json!({"vmap": known(json!({"continue": null}))["map"]}),
    ] {
        then_drop(statement).expect(&[
            ("r:lan 10.3.0.7 src=10.1.0.7", "denied r"),
            ("r:lan 10.3.0.7 src=10.1.0.8", "delivered r:dmz"),
        ]);
    }
    let mss = json!({"tcp option": {"name": "maxseg", "field": "size"}});
    let add = json!({"set": {"op": "add", "elem": field("tcp", "dport"), "set": "@seen"}});
    for statement in [json!({"reset": mss}), set(mss, json!({"rt": {"key": "mtu"}})), add] {
        then_drop(statement).expect(&[
            ("r:lan 10.3.0.7 proto=6", "denied r"),
            ("r:lan 10.3.0.7 proto=17", "delivered r:dmz"),
        ]);
    }
    then_drop(json!({"flow": {"op": "add", "flowtable": "@f"}}))
        .expect(&[("r:lan 10.3.0.7 proto=17", "delivered r:dmz")]);
    let limited = json!({"set": [{"elem": {"val": "10.3.0.7", "limit": {"rate": 5}}}]});
    for statement in [
        set(field("meta", "mark"), field("meta", "skuid")),
        is("==", json!({"tcp option": {"name": "maxseg"}}), json!(false)),
        is("==", field("ip", "daddr"), limited),
    ] {
        then_drop(statement).expect(&[("r:lan 10.3.0.7 proto=17", "unknown")]);
    }
}

#[test]
fn a_status_has_bits_with_no_name_and_shows_only_nat_that_changed_something() {
    let with = |op, status: Value| {
        let forward = json!([is("==", field("tcp", "dport"), json!(80)), {"dnat": {"family": "ip", "addr": "10.3.0.7"}}]);
        let drop = json!([is(op, field("ct", "status"), status), {"drop": null}]);
        router(&[("inet", "prerouting", -100, vec![forward]), ("inet", "forward", 0, vec![drop])])
    };
    let (translated, same) = ("r:wan 10.2.0.1 proto=6 dport=80", "r:wan 10.3.0.7 proto=6 dport=80");
    with("in", json!("dnat")).expect(&[(translated, "denied r"), (same, "delivered r:dmz")]);
    with("==", json!("dnat")).expect(&[(translated, "delivered r:dmz")]);
    with("==", json!({"set": ["dnat", "snat"]})).expect(&[(translated, "delivered r:dmz")]);
    with("!=", json!("dnat")).expect(&[(translated, "denied r")]);
    with("==", json!(0)).expect(&[(translated, "delivered r:dmz"), ("r:wan 10.3.0.7", "unknown")]);
}

#[test]
fn a_rejects_hidden_condition_may_keep_packets_from_the_statements_before_it() {
    let drop = json!({"vmap": map(field("udp", "dport"), json!([[53, {"drop": null}]]))});
    router(&[("inet", "forward", 0, vec![json!([drop, {"reject": {"type": "icmp"}}])])]).expect(&[
        ("r:lan 192.0.2.1 proto=17 dport=53", "denied r"),
        ("r:lan 2001:db8::1 proto=17 dport=53", "unknown"),
        ("r:lan 2001:db8::1 proto=17", "delivered isp:out"),
    ]);
}
