//! Three routers are configured at random, again and again. Their agents must report just what `import` reads.
//!
//! `HOPCHECK_SEEDS=FIRST..LAST` names other seeds.

use super::nodes::Nodes;
use crate::harness::{Cluster, PATIENCE};
use hopcheck_needs::needs;
use rand::prelude::*;
use serde_json::Value;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

const ROUTERS: [&str; 3] = ["r0", "r1", "r2"];
const CABLING: &str = r#"{"links": [["r0", "next", "r1", "prev"], ["r1", "next", "r2", "prev"], ["r2", "next", "r0", "prev"]]}"#;
const ROUNDS: usize = 4;

/// `@` is the router's number, `+` the next one's, and `~` the last one's. One choice is drawn from each
/// `<a|b>`. The kernel refuses some, which does no harm.
const COMMANDS: &[&str] = &[
    "ip route <add|replace|append> DST4 TABLE VIA4",
    "ip route <add|replace|append> DST4 TABLE VIA4",
    "ip route replace DST4 TABLE nexthop VIA4 nexthop VIA4",
    "ip -6 route <add|replace|append> DST6 TABLE VIA6",
    "ip -6 route replace DST6 TABLE nexthop VIA6 nexthop VIA6",
    "ip route replace DST4 via inet6 fe80::<+|7>:1 dev next",
    "ip <-4 route add KIND DST4|-6 route add KIND DST6> TABLE",
    "ip route replace DST4 <dev <next|host|lo|eth0|vx>|tos 0x10 VIA4|via 10.0.0.<0|1|2|9> dev vx onlink proto bgp>",
    "ip <-4 route del DST4|-6 route del DST6> TABLE",
    "ip nexthop replace id <1|2> VIA4; ip nexthop replace id 3 group 1/2; ip route replace DST4 nhid <1|3>",
    "ip nexthop del id <1|2>",
    "ip addr <add|add|del> <172.16.~.9/24 dev prev|10.9.9.@/32 dev lo>",
    "ip addr <add|add|del> fd16:~::9/64 dev <prev|prev|lo> nodad",
    "ip <-4 rule <add|add|del> pref <100|200> <to|from> DST4|-6 rule add pref 100 iif host> <lookup 100|lookup 200|prohibit>",
    "ip link set spare <up|down>",
    "echo <0|1|2> | tee /proc/sys/net/ipv4/conf/host/<rp_filter|forwarding>",
    "nft 'add table inet t; add chain inet t f { type filter hook forward priority 0; }; add rule inet t f <ip daddr 10.<1|2>.0.0/16|iifname host|oifname <next|lan>> <|tcp dport 22|limit rate 5/second> <drop|accept>'",
    "<iptables-legacy|iptables-nft> <-A FORWARD -d 10.<1|2>.0.0/16 <|-p udp --dport 53> -j <DROP|ACCEPT>|-F>",
    "ip xfrm policy <add src 10.1.0.0/16 dst 10.<2|3>.0.0/16 dir <fwd|out> <action block|tmpl proto esp>|flush>",
    "tc qdisc <add|add|del> dev <host|next> <clsact|root pfifo limit <0|100>>",
    "tc filter add dev host <ingress|egress> u32 match u8 0 0 <flowid 1:1|action mirred egress redirect dev spare>",
];
/// Routes that a message alone hardly tells apart, and those that have a say in a neighbour's.
const RIVALS: &[&str] = &[
    "ip route <append|prepend|del> 10.<1|2>.0.0/16 via <172.16.@.2|172.16.~.1> <||mtu 1400|proto static>",
    "ip route <append|prepend|del> KIND 10.<1|2>.0.0/16",
    "ip route <add|replace|del> 10.<1|2>.0.0/16 tos <0x10|0x08> via 172.16.@.2",
    "ip -6 route <add|append|del> fd00:<1|2>::/32 <||from fd09::/64> <via fd16:@::2|via fd16:~::1|dev host>",
    "ip route <add|del> <blackhole 172.16.@.<0/30|2>|172.16.@.<0/25|2> dev next>",
    "ip -6 route <add|del> blackhole fd16:@::<0/126|2>",
    "ip nexthop replace id <1|2> <blackhole|via 172.16.@.2 dev next>; ip route <append|replace> 10.<1|2>.0.0/16 nhid <1|2>",
    "sleep 0.0<1|3>",
];
const WORDS: [(&str, &str); 6] = [
    ("DST4", "<0.0.0.0/0|10.0.0.0/8|10.<1|2|3>.0.0/16|10.<1|2|3>.<0|1>.0/24|10.<1|2>.0.9>"),
    ("DST6", "<::/0|fd00::/16|fd00:<1|2|3>::/32|fd00:<1|2>::9>"),
    (
        "VIA4",
        "via <172.16.@.<2|2|9>|172.16.~.1|172.17.0.1<+|~|9>|192.168.0.254|192.168.1@.2|192.168.2@.2|10.9.9.+ dev host onlink>",
    ),
    ("VIA6", "via <fd16:@::<2|2|9>|fd16:~::1|fd17::1<+|~>|fe80::+:1 dev next|fd92:@::2>"),
    ("TABLE", "<|||metric 9|table 100|table 200>"),
    ("KIND", "<blackhole|unreachable|prohibit|throw>"),
];

fn numbered(text: &str, router: usize) -> String {
    let number = |offset: usize| ((router + offset) % 3).to_string();
    text.replace('@', &number(0)).replace('+', &number(1)).replace('~', &number(2))
}

fn draw(rng: &mut StdRng, commands: &[&str], router: usize) -> String {
    let command = commands.choose(rng).unwrap().to_string();
    let text = WORDS.iter().fold(command, |text, (word, choices)| text.replace(word, choices));
    numbered(&choose(rng, text), router)
}

/// Draws one choice from each `<a|b>`.
pub fn choose(rng: &mut StdRng, mut text: String) -> String {
    while let Some(start) = text.rfind('<') {
        let end = start + text[start..].find('>').unwrap();
        let chosen = text[start + 1..end].split('|').choose(rng).unwrap().to_owned();
        text.replace_range(start..=end, &chosen);
    }
    text
}

/// A ring of links, a segment that all share, a management network, a VXLAN tunnel, and two edge ports each.
fn wire() -> Nodes {
    let nodes = Nodes::new(&["r0", "r1", "r2", "hub"]);
    for (number, router) in ROUTERS.into_iter().enumerate() {
        let own = |text| numbered(text, number);
        nodes.sh(router, "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad; ip link add vx type vxlan id 7 dstport 4789 local 10.0.0.@; ip link set vx up; ip addr add 10.0.0.@ dev lo".replace('@', &own("@")).as_str());
        nodes.cable(
            [router, "host", &own("192.168.1@.1/24 fd92:@::1/64")],
            ["hub", &own("host@"), ""],
        );
        nodes.cable([router, "spare", &own("192.168.2@.1/24")], ["hub", &own("spare@"), ""]);
        nodes.sh(router, "echo 1 > /proc/sys/net/ipv6/conf/spare/disable_ipv6");
    }
    for (number, router) in ROUTERS.into_iter().enumerate() {
        let [near, far] = ["172.16.@.1/24 fd16:@::1/64", "172.16.@.2/24 fd16:@::2/64 fe80::+:1/64"]
            .map(|it| numbered(it, number));
        nodes.cable([router, "next", &near], [ROUTERS[(number + 1) % 3], "prev", &far]);
    }
    for (bridge, port, addresses) in
        [("lan", "lan", "172.17.0.1@/24 fd17::1@/64"), ("oob", "eth0", "192.168.0.1@/24")]
    {
        let addresses = [0, 1, 2].map(|it| numbered(addresses, it));
        nodes.segment("hub", bridge, &[0, 1, 2].map(|it| [ROUTERS[it], port, &addresses[it]]));
    }
    // Each has a port for each neighbour on the segment, whatever is drawn.
    for (number, router) in ROUTERS.into_iter().enumerate() {
        nodes.sh(router, &numbered("ip route add 198.18.0.0/24 via 172.17.0.1+; ip route add default via 192.168.0.254 metric 50", number));
    }
    nodes
}

fn configure(nodes: &Nodes, rng: &mut StdRng, commands: &[&str], count: usize, done: &mut String) {
    for (number, router) in ROUTERS.into_iter().enumerate() {
        let script = String::from_iter(
            (0..count)
                .map(|_| format!("({}) > /dev/null 2>&1 || true\n", draw(rng, commands, number))),
        );
        *done += &format!("# {router}\n{script}");
        nodes.sh(router, &script);
    }
}

pub fn operations(lines: &str, with_local: bool) -> BTreeSet<String> {
    let of_line = |line: &str| {
        let change: Value = serde_json::from_str(line).unwrap();
        let ops = change["ops"].as_array().unwrap().iter();
        let ops = ops.filter(|it| with_local || it["op"] != "set_local");
        let ops = ops.filter(|it| with_local || it["op"] != "set_owned");
        // Only an agent says that of a router with no rules.
        let ops = ops.filter(|it| it["lowered"] != true);
        // Only an import lists a daemon's routes, and remembers shuts.
        let imported = ["daemon", "unshut", "lose_addresses"];
        let ops = ops.filter(|it| imported.iter().all(|key| it.get(key).is_none()));
        Vec::from_iter(ops.map(|op| format!("{} {op}", change["switch"])))
    };
    lines.lines().flat_map(of_line).collect()
}

/// Only the first import declares local prefixes. Returns the operations.
fn until_alike(
    nodes: &Nodes,
    cluster: &Cluster,
    first: &Path,
    is_first: bool,
    done: &str,
) -> BTreeSet<String> {
    let read = |model: &Path, name| std::fs::read_to_string(model.join(name)).unwrap();
    let deadline = Instant::now() + PATIENCE;
    loop {
        let model = nodes.import(&ROUTERS, Some(CABLING));
        assert_eq!(read(&model, "network.json"), read(first, "network.json"), "{done}");
        let imported = operations(&read(&model, "base.jsonl"), is_first);
        let shown = ROUTERS.map(|it| cluster.run("show", &[it], "").exits(0).stdout);
        let mut reported = operations(&shown.concat(), is_first);
        // An agent that had no import also owns the subnets that aren't announced.
        reported.retain(|it| !it.contains("set_owned") || imported.contains(it));
        if imported == reported {
            return imported;
        }
        let only = |a: &BTreeSet<String>, b| Vec::from_iter(a.difference(b).cloned()).join("\n");
        assert!(
            Instant::now() < deadline,
            "{done}only imported:\n{}\nonly reported:\n{}",
            only(&imported, &reported),
            only(&reported, &imported)
        );
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// The agents compare every `period_s`. Each round has `count` commands for each router.
fn try_seed(
    seed: u64,
    commands: &[&str],
    period_s: &str,
    (rounds, count): (usize, usize),
) -> BTreeSet<String> {
    let (mut nodes, rng) = (wire(), &mut StdRng::seed_from_u64(seed));
    let mut done = format!("seed {seed}\n");
    configure(&nodes, rng, commands, 30, &mut done);
    let model = nodes.import(&ROUTERS, Some(CABLING));
    let cluster = Cluster::start(&model.join("network.json"), &[]);
    cluster.run("load", &[model.join("base.jsonl").to_str().unwrap()], "").exits(0);
    for router in ROUTERS {
        nodes.relay(router, &cluster);
        let mut agent = nodes.agent(router, &cluster);
        agent.args(["--compare-every-s", period_s]);
        nodes.spawn(router, "agent", agent);
        crate::harness::eventually("the agent has reported", || {
            std::fs::read(nodes.path(router, "agent.out")).ok().filter(|it| !it.is_empty())
        });
    }
    let mut seen = until_alike(&nodes, &cluster, &model, true, &done);
    for _ in 0..rounds {
        configure(&nodes, rng, commands, count, &mut done);
        seen.extend(until_alike(&nodes, &cluster, &model, false, &done));
    }
    seen
}

pub fn seeds() -> std::ops::Range<u64> {
    let named = std::env::var("HOPCHECK_SEEDS").unwrap_or("0..3".into());
    let (first, last) = named.split_once("..").unwrap();
    first.parse().unwrap()..last.parse().unwrap()
}

#[needs("root", "nft", "tc", "iptables-legacy")]
#[test]
fn agents_need_no_comparison_to_get_rival_routes_right() {
    // The rounds are short, since any reading would mend a mistake before it is looked for.
    for (seed, others) in seeds().zip([0, 0, 6].into_iter().cycle()) {
        try_seed(seed, &[RIVALS, &COMMANDS[..others]].concat(), "3600", (12, 6));
    }
}

#[needs("root", "nft", "tc", "iptables-legacy")]
#[test]
fn agents_report_what_import_reads() {
    let seen = seeds().flat_map(|seed| try_seed(seed, COMMANDS, "60", (ROUNDS, 12)));
    let seen = Vec::from_iter(seen).concat();
    for sort in
        ["management", "lan (to r", "doesn't have its next hop", "set_filter", "tc on", "encap"]
    {
        assert!(seen.contains(sort), "no router had {sort}");
    }
}
