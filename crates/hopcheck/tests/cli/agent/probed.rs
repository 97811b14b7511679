//! A router is configured at random under its agent, with no pause for the agent's readings. The
//! cluster must then have what a fresh import has, and real packets must end where `trace` says.
//!
//! `HOPCHECK_SEEDS=FIRST..LAST` names other seeds.

use super::messages::started;
use super::pair::{H2, H2_V6, Pair};
use super::random::{choose, operations, seeds};
use crate::harness::eventually;
use hopcheck_needs::needs;
use rand::prelude::*;
use std::collections::BTreeSet;
use std::net::UdpSocket;

const ROUNDS: usize = 6;
const PORTS: [u16; 2] = [53, 123];
const CABLING: &str = r#"{"links": [["r1", "up1", "r2", "up1"], ["r1", "up2", "r2", "up2"]]}"#;
const COMMANDS: &[&str] = &[
    "ip route <replace|replace|append> <10.1.2.0/24|10.1.0.0/16|10.1.2.10> via 10.2.<1|2>.2 <||metric 9|table 100>",
    "ip route replace <fd01:2::/64|fd01::/16|fd01:2::10> via fd02:<1|2>::2 <||metric 9|table 100>",
    "ip route replace 10.1.2.0/24 nexthop via 10.2.1.2 nexthop via 10.2.2.2",
    "ip route <replace <blackhole|prohibit|throw> <10.1.2.0/24|fd01:2::/64>|append blackhole 10.1.2.0/24> <|table 100>",
    "ip route replace <blackhole|unreachable|prohibit> <10.1.2.10|fd01:2::10>",
    "nft insert rule inet t f <|iifname host|oifname up2> udp dport <53|123> drop",
    "ip route del <10.1.2.0/24|10.1.2.10|fd01:2::/64|fd01:2::10> <|table 100>",
    "ip nexthop <replace id 1 via 10.2.2.2 dev up2|del id 1>; ip route replace 10.1.2.0/24 nhid 1",
    "ip link set up2 down; ip link set up2 up; ip addr add fd02:2::1/64 dev up2 nodad",
    "ip <-4|-6> rule <add|del> pref 100 iif host <|ipproto udp dport 53> lookup 100",
    "nft <add rule inet t f <ip daddr 10.1.0.0/16|ip6 daddr fd01::/16|oifname up1> udp dport <53|123> <drop|accept>|flush chain inet t f>",
    "ip addr <add|del> 10.9.9.9/32 dev lo",
];

fn until_as_imported(pair: &Pair, done: &str) {
    let own = |lines: &str| {
        let all = operations(lines, false).into_iter();
        BTreeSet::from_iter(all.filter(|it| it.starts_with(r#""r1""#)))
    };
    eventually(&format!("the agent has what import has after\n{done}"), || {
        let base = pair.import(&["r1", "r2"], Some(CABLING)).join("base.jsonl");
        (own(&std::fs::read_to_string(base).unwrap()) == own(&pair.shown())).then_some(())
    });
}

/// Whether each path reaches h2. The answer must be firm, since the model can express every command.
fn traced(pair: &Pair, dst: &str, port: u16, done: &str) -> BTreeSet<bool> {
    let src = if dst == H2 { "10.1.1.10" } else { "fd01:1::10" };
    let flags = format!("--from r1 --port host --dst {dst} --src {src} --proto 17 --dport {port}");
    let trace = eventually(&format!("{dst} is known after\n{done}"), || {
        let trace = pair.cluster.run("trace", &Vec::from_iter(flags.split(' ')), "");
        (trace.code != 3).then(|| trace.json().remove(0))
    });
    trace["paths"].as_array().unwrap().iter().map(|it| it["end"] == "delivered").collect()
}

#[needs("root", "nft", "ping")]
#[test]
fn the_agents_model_is_a_fresh_imports_and_real_packets_follow_it() {
    let (mut delivered, mut dropped) = (0, 0);
    for seed in seeds() {
        let pair = started(
            "nft 'add table inet t; add chain inet t f { type filter hook forward priority 0; }'",
        );
        let (rng, mut done) = (&mut StdRng::seed_from_u64(seed), format!("seed {seed}\n"));
        let receivers = PORTS.map(|it| pair.within("h2", || UdpSocket::bind(("::", it)).unwrap()));
        receivers.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        let (mut numbers, mut arrived, mut lost) = (0u8.., BTreeSet::new(), BTreeSet::new());
        let mut probe = |dst: &str, port, number| {
            pair.within("h1", || UdpSocket::bind("[::]:0")?.send_to(&[number], (dst, port)))
                .unwrap();
            let mut payload = [0];
            while receivers.iter().any(|it| it.recv(&mut payload).is_ok()) {
                arrived.insert(payload[0]);
            }
            arrived.clone()
        };
        // The last round mends it all, so that its probes come in behind any that should have been lost.
        for round in 0..=ROUNDS {
            let command = |_| {
                let text = COMMANDS.choose(rng).unwrap().to_string();
                format!("({}) > /dev/null 2>&1 || true\n", choose(rng, text))
            };
            let script = match round {
                ROUNDS => format!(
                    "nft flush chain inet t f; ip -4 rule flush table 100; ip -6 rule flush table 100
                    ip route replace {H2} via 10.2.1.2; ip route replace {H2_V6} via fd02:1::2\n"
                ),
                _ => (0..6).map(command).collect(),
            };
            done += &script;
            pair.sh("r1", &script);
            ["r1", "r2"].iter().for_each(|it| pair.until_settled(it));
            pair.until_all_is_reported();
            until_as_imported(&pair, &done);
            for (dst, port) in [H2, H2_V6].into_iter().flat_map(|dst| PORTS.map(|it| (dst, it))) {
                let (number, ends) = (numbers.next().unwrap(), traced(&pair, dst, port, &done));
                if !ends.contains(&false) {
                    let what = format!("{dst} gets a packet for port {port} after\n{done}");
                    eventually(&what, || probe(dst, port, number).contains(&number).then_some(()));
                    delivered += 1;
                } else if !ends.contains(&true) {
                    probe(dst, port, number);
                    lost.insert(number);
                }
            }
        }
        assert!(
            lost.is_disjoint(&arrived),
            "of {lost:?}, some are among {arrived:?} after\n{done}"
        );
        dropped += lost.len();
    }
    assert!(delivered > dropped / 4 && dropped > delivered / 4, "{delivered} and {dropped}");
}
