//! What can drop or divert a packet, and is only noticed.

use hopcheck_feeds::Format;
use serde_json::json;

use crate::Model;
use crate::kernel::{INTERFACES, ROUTES};

type Files<'a> = &'a [(&'a str, &'a str)];

const BRIDGE: &str = "5: br0: <UP,LOWER_UP>\n    bridge\n    inet 10.4.0.1/24\n6: m0: <UP,LOWER_UP> master br0\n    veth\n";

/// The ways through a router with these dumps that meet an unmodelled rule.
fn doubted(dumps: Files) -> Vec<String> {
    let (interfaces, routes) =
        (format!("{INTERFACES}{BRIDGE}"), format!("{ROUTES}10.4.0.0/24 dev br0\n"));
    let own = [("r/interfaces.txt", &interfaces[..]), ("r/routes.txt", &routes)];
    let model = Model::new(Format::Linux, &[&own, dumps].concat());
    let ways = [("lan", "10.2.0.7"), ("wan", "10.1.0.7"), ("dmz", "10.4.0.7")].into_iter();
    let is_doubted = |(port, dst): &(&str, &str)| {
        !model.trace(&json!({"from": "r", "port": port, "dst": dst})).unmodelled.is_empty()
    };
    ways.filter(is_doubted).map(|(port, dst)| format!("{port} {dst}")).collect()
}

#[test]
fn only_the_packets_that_meet_it_are_doubted() {
    let (from_lan, to_lan, to_bridge) = ("lan 10.2.0.7", "wan 10.1.0.7", "dmz 10.4.0.7");
    let clsact = ("r/qdisc.txt", "qdisc clsact ffff: dev lan parent ffff:fff1\n");
    let filters = |text| [clsact, ("r/tc-filters.txt", text)];
    let queue = "qdisc fq_codel 0: dev lan root refcnt 2 limit 10240p\nqdisc netem 1: dev wan root limit 1000 delay 5ms\n";
    let ipvs = "Prot LocalAddress:Port Scheduler Flags\nTCP  0A020007:0050 rr\n  -> 0A030009:0050      Masq    1      0          0\n";
    let cases: [(Files, &[&str]); 12] = [
        (&[("r/qdisc.txt", queue)], &[]),
        (&[("r/qdisc.txt", "qdisc netem 1: dev lan root limit 1000 loss 100%\n")], &[to_lan]),
        (&[("r/qdisc.txt", "qdisc blackhole 1: dev m0 root\n")], &[to_bridge]),
        (&[clsact], &[from_lan, to_lan]),
        (
            &filters("dev lan ingress\ndev lan egress\nfilter protocol ip pref 1 u32 flowid 1:1\n"),
            &[],
        ),
        (
            &filters(
                "dev lan egress\ndev lan ingress\nfilter pref 1 matchall\n\taction order 1: gact action drop\n",
            ),
            &[from_lan],
        ),
        (
            &filters(
                "dev lan ingress\ndev lan egress\nfilter pref 1 bpf handle 0x1 direct-action id 7\n",
            ),
            &[to_lan],
        ),
        (
            &[("r/bpf.txt", "xdp:\n\ntc:\nlan(2) tcx/ingress guard prog_id 7\n\nnetfilter:\n\n")],
            &[from_lan],
        ),
        (&[("r/ebtables-legacy.txt", "*filter\n:INPUT ACCEPT\n")], &[]),
        (&[("r/ebtables-legacy.txt", "*filter\n:OUTPUT DROP\n")], &[to_bridge]),
        (
            &[("r/arptables-legacy.txt", "*filter\n-A INPUT -j DROP\n")],
            &[from_lan, to_lan, to_bridge],
        ),
        (&[("r/ipvs.txt", ipvs)], &[from_lan]),
    ];
    for (dumps, wanted) in cases {
        assert_eq!(doubted(dumps), wanted, "{dumps:?}");
    }
}

#[test]
fn the_servers_that_ipvs_sends_packets_to_are_doubted() {
    let ipvs = "Prot LocalAddress:Port Scheduler Flags\n  -> RemoteAddress:Port Forward Weight ActiveConn InActConn
TCP  0A020007:0050 rr\n  -> 0A030009:0050      Masq    1      0          0\n";
    crate::kernel::router("", &[("r/ipvs.txt", ipvs)])
        .expect(&[("r:lan 10.3.0.9", "unknown"), ("r:lan 10.3.0.8", "delivered r:dmz")]);
}

#[test]
fn an_ipv6_next_hop_must_be_on_the_neighbours_own_port() {
    let port = |own| {
        format!(
            "1: lo: <LOOPBACK,UP,LOWER_UP>\n    inet6 fd01::{own}0/128\n2: up: <UP,LOWER_UP>\n    inet6 fd01::{own}/64\n    inet6 fe80::{own}/64\n"
        )
    };
    let routes =
        "fd07::/64 via fd01::2 dev up pref medium\nfd08::/64 via fd01::20 dev up pref medium\n";
    let files = [
        ("cabling.json", r#"{"links": [["a", "up", "b", "up"]]}"#),
        ("a/interfaces.txt", &port(1)),
        ("a/routes.txt", routes),
        ("b/interfaces.txt", &port(2)),
        ("b/routes.txt", "fd01::/64 dev up pref medium\n"),
    ];
    let model = Model::new(Format::Linux, &files);
    let is_doubted = |dst| !model.trace(&json!({"from": "a", "dst": dst})).unmodelled.is_empty();
    assert_eq!(["fd07::1", "fd08::1"].map(is_doubted), [false, true]);
}

#[test]
fn a_hook_whose_filters_are_not_listed_may_have_any() {
    let (from_lan, to_lan) = ("lan 10.2.0.7", "wan 10.1.0.7");
    let (clsact, prio) = ("clsact ffff: dev lan parent ffff:fff1", "prio 1: dev lan root bands 3");
    let htb = "htb 1: dev lan root r2q 10 default 0 direct_packets_stat 0 direct_qlen 1000";
    for (qdisc, filters, wanted) in [
        (clsact, "dev lan ingress", &[to_lan][..]),
        (clsact, "dev wan ingress\ndev lan egress", &[from_lan]),
        (clsact, "dev wan ingress", &[from_lan, to_lan]),
        (
            "ingress ffff: dev lan parent ffff:fff1",
            "dev lan parent ffff:\n action drop",
            &[from_lan],
        ),
        (prio, "dev lan ingress", &[to_lan]),
        (prio, "dev lan root", &[to_lan]),
        (prio, "dev lan parent 1:", &[]),
        (prio, "dev lan", &[]),
        ("fq_codel 1: dev lan root limit 10240p", "dev wan", &[to_lan]),
        ("fq_codel 0: dev lan root limit 10240p", "dev wan", &[to_lan]),
        ("fq_codel 0: dev lan root limit 10240p memory_limit 32Mb", "dev lan", &[]),
        ("fq_codel 0: dev lan parent :1 limit 10240p", "dev wan", &[]),
        ("fq_codel 0: dev lan parent :1 limit 10240p memory_limit 1b", "dev wan", &[to_lan]),
        ("bfifo 1: dev lan root limit 10b", "dev lan", &[to_lan]),
        ("cake 1: dev lan root bandwidth unlimited diffserv3", "dev lan", &[]),
        ("cake 1: dev lan root bandwidth 8bit diffserv3", "dev lan", &[to_lan]),
        ("netem 1: dev lan root limit 1000 delay 10s", "dev lan", &[to_lan]),
        ("netem 1: dev lan root limit 1000 slot 9s 9s", "dev lan", &[to_lan]),
        (htb, "dev lan parent 1:\nfilter pref 1 u32 *flowid 1:7", &[to_lan]),
        (htb, "dev lan parent 1:\nfilter pref 1 u32 *flowid 1:7\ndev lan parent 1:7", &[]),
    ] {
        let dumps = [("r/qdisc.txt", &*format!("qdisc {qdisc}")), ("r/tc-filters.txt", filters)];
        assert_eq!(doubted(&dumps), wanted, "{dumps:?}");
    }
}
