//! Two Linux routers with two links between them, and random routes, rules and nftables.

use std::fmt::Write;
use std::net::UdpSocket;
use std::ops::Range;

use hopcheck_feeds::Format;
use hopcheck_model::{End, Path};
use hopcheck_needs::needs;
use tempfile::TempDir;

use super::namespace::{Hosts, Namespace, edge_port, look_at};
use super::probe::{MAC, Probe, payload};
use super::{Draw, Sightings, Tally, iptables, nftables, seeds};
use crate::{Model, folder};

pub const ROUTERS: [&str; 2] = ["r1", "r2"];
/// `br0` is a bridge, whose one member is `m0`.
pub const EDGE_PORTS: [&str; 3] = ["e0", "e1", "br0"];
pub const LINKS: [&str; 2] = ["l0", "l1"];
const PROBES: u32 = 400;

/// The router's address on a port, its prefix length, and the gateway there.
pub fn addresses(router: usize, port: &str, is_v6: bool) -> (String, u8, String) {
    let link = LINKS.iter().position(|it| *it == port);
    let edge = EDGE_PORTS.iter().position(|it| *it == port).unwrap_or(EDGE_PORTS.len());
    match (link, is_v6) {
        (Some(link), false) => {
            (format!("172.16.{link}.{router}"), 31, format!("172.16.{link}.{}", 1 - router))
        }
        (Some(link), true) => {
            (format!("fd16:{link}::{}", 2 + router), 127, format!("fd16:{link}::{}", 3 - router))
        }
        (None, false) => {
            (format!("192.168.1{router}{edge}.1"), 24, format!("192.168.1{router}{edge}.2"))
        }
        (None, true) => {
            (format!("fd92:{router}:{edge}::1"), 64, format!("fd92:{router}:{edge}::2"))
        }
    }
}

/// `down` has no carrier. A router takes packets from its own addresses, as the model does.
/// Neighbours are fixed, since random rules would drop their discovery.
fn wire(routers: &[Namespace; 2], hosts: &Namespace) {
    hosts.sh("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6");
    for namespace in routers {
        namespace.sh("cd /proc/sys/net; echo 0 > ipv6/conf/default/accept_dad; echo 0 > ipv4/conf/default/rp_filter
            echo 0 > ipv4/conf/all/rp_filter; echo 1 > ipv4/conf/all/accept_local
            echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding
            for it in bridge/bridge-nf-call-ip*; do if [ -e $it ]; then echo 0 > $it; fi; done");
    }
    for link in LINKS {
        routers[0].sh(&format!("ip link add name {link} address {MAC} type veth peer name {link} address 02:00:00:00:00:03 netns {}", routers[1].path()));
    }
    for (router, namespace) in routers.iter().enumerate() {
        let mut script = String::from_iter(
            ["e0", "e1", "m0", "down"].map(|it| edge_port(hosts, ROUTERS[router], it)),
        );
        script +=
            "ip link add name br0 type bridge; ip link set m0 master br0 up; ip link set lo up\n";
        for port in EDGE_PORTS.into_iter().chain(LINKS).chain(["down"]) {
            writeln!(script, "ip link set dev {port} up").unwrap();
            for (own, length, gateway) in [false, true].map(|it| addresses(router, port, it)) {
                let mac =
                    if router == 0 || !LINKS.contains(&port) { "02:00:00:00:00:03" } else { MAC };
                writeln!(script, "ip addr add {own}/{length} dev {port}").unwrap();
                for address in [gateway, own] {
                    writeln!(script, "ip neigh add {address} lladdr {mac} dev {port}").unwrap();
                }
            }
        }
        namespace.sh(&script);
        hosts.sh(&String::from_iter(
            ["e0", "e1", "m0"].map(|it| format!("ip link set {}-{it} up\n", ROUTERS[router])),
        ));
    }
    routers.iter().for_each(|it| it.await_links(&["e0", "e1", "m0", "br0", "l0", "l1"]));
}

fn route(draw: &mut Draw, router: usize, table: &str) -> String {
    let is_v6 = draw.chance(0.4);
    let dst = if draw.chance(0.15) { "default".into() } else { draw.prefix(is_v6) };
    let hop = |draw: &mut Draw| {
        let port =
            draw.one_of(&["e0", "e1", "br0", "l0", "l0", "l1", "l1", "e0", "e1", "br0", "down"]);
        format!("via {} dev {port}", addresses(router, port, is_v6).2)
    };
    let rest = match draw.below(40) {
        0..4 => format!("{} {dst}", draw.fill("<blackhole|unreachable|prohibit|throw|throw>")),
        4 if dst != "default" => format!("local {dst} dev lo"),
        5 => format!("{dst} {}", draw.fill("<dev lo|dev l0>")),
        6 if is_v6 => format!("{dst} from {} {}", draw.prefix(true), hop(draw)),
        6 => format!("{dst} tos 0x10 {}", hop(draw)),
        7 => format!(
            "{dst} {} {}",
            hop(draw),
            draw.fill("<mtu 1400|advmss 1000|pref high|proto bgp>")
        ),
        8..14 => format!("{dst} TABLE nexthop {} nexthop {}", hop(draw), hop(draw)),
        _ => format!("{dst} {}", hop(draw)),
    };
    let table = format!("table {table} {}", draw.fill("<||metric 5|metric 2000>"));
    let rest = if rest.contains("TABLE") {
        rest.replace("TABLE", &table)
    } else {
        format!("{rest} {table}")
    };
    format!("ip -{} route append {rest}", if is_v6 { 6 } else { 4 })
}

fn rule(draw: &mut Draw) -> String {
    let is_v6 = draw.chance(0.4);
    let rest = match draw.below(12) {
        0 => draw.fill("del pref <0|32766|32767>"),
        1 => draw
            .fill("add pref <50|40000> lookup <local|main|100|main suppress_prefixlength <0|16>>"),
        _ => {
            let (from, to) = (draw.prefix(is_v6), draw.prefix(is_v6));
            let selector = format!(
                "<from {from}|to {to}|from {from} to {to}|iif <e0|l0|lo|br0>|fwmark <1|2/2>|ipproto tcp|ipproto udp dport 50-90|oif e0|tos 0x10>"
            );
            let action = "<lookup 100|lookup 100|lookup 200|lookup main|prohibit|blackhole|goto <300|32766>|lookup main suppress_prefixlength 8>";
            draw.fill(&format!("add pref <100|200|300|33000> <||||not> {selector} {action}"))
        }
    };
    format!("ip -{} rule {rest}", if is_v6 { 6 } else { 4 })
}

/// The kernel refuses some of these commands, which does no harm.
fn configuration(draw: &mut Draw, router: usize) -> Vec<String> {
    let mut lines = Vec::from_iter((0..24).map(|_| route(draw, router, "main")));
    for _ in 0..draw.one_of(&[0, 0, 2]) {
        let table = draw.one_of(&["default", "local"]);
        lines.push(route(draw, router, table));
    }
    if draw.chance(0.5) {
        lines.extend(["100", "200"].repeat(5).into_iter().map(|table| route(draw, router, table)));
        lines.extend((0..1 + draw.below(6)).map(|_| rule(draw)));
    }
    if draw.chance(0.25) {
        lines.push(draw.fill("cd /proc/sys/net; echo <0 TO ipv4/conf/<e0|l0>/forwarding|0 TO ipv6/conf/all/forwarding|<1|2> TO ipv4/conf/<all|e0|l0>/rp_filter>").replace("TO", ">"));
    }
    if draw.chance(0.8) {
        lines.extend(nftables::ruleset(draw, false).into_iter().map(|it| format!("nft '{it}'")));
    }
    lines
}

/// The same, with iptables and IPsec's policies beside it.
fn with_other_filters(draw: &mut Draw, router: usize) -> Vec<String> {
    let mut lines = configuration(draw, router);
    if draw.chance(0.7) {
        lines.retain(|it| !it.starts_with("nft"));
    }
    lines.extend(iptables::rules(draw));
    lines.extend((0..draw.one_of(&[0, 2, 6])).map(|_| iptables::policy(draw)));
    lines
}

/// They have no loop, so that most packets come to the rules.
pub fn plain_routes(draw: &mut Draw, router: usize) -> Vec<String> {
    let mut lines = Vec::from_iter((0..16).map(|_| route(draw, router, "main")));
    lines.retain(|it| it.contains(" via ") && !it.contains(" tos ") && !it.contains(" from "));
    lines.retain(|it| router == 0 || !it.contains(" dev l"));
    lines
}

fn with_subtle_rules(draw: &mut Draw, router: usize) -> Vec<String> {
    let mut lines = plain_routes(draw, router);
    lines.extend(nftables::ruleset(draw, true).into_iter().map(|it| format!("nft '{it}'")));
    lines
}

pub fn dump(namespace: &Namespace, router: &str, as_text: bool) -> Vec<(String, String)> {
    let json = [
        ("route4.json", "ip -j -4 route show table all"),
        ("route6.json", "ip -j -6 route show table all"),
        ("addr.json", "ip -j -d addr"),
        ("rule4.json", "ip -j -4 rule"),
        ("rule6.json", "ip -j -6 rule"),
    ];
    let text = [
        ("routes.txt", "ip route show table all"),
        ("interfaces.txt", "ip -d addr"),
        ("rules.txt", "ip -4 rule"),
        ("rules6.txt", "ip -6 rule"),
    ];
    let both = [
        ("nft.json", "nft -j list ruleset"),
        ("nftables-bytecode.txt", "nft --debug=netlink list ruleset"),
        ("netconf.json", "ip -j netconf"),
        ("iptables.txt", "iptables-nft-save"),
        ("ip6tables.txt", "ip6tables-nft-save -c"),
        ("iptables-legacy.txt", "iptables-legacy-save"),
        ("ip6tables-legacy.txt", "ip6tables-legacy-save"),
        ("xfrm.txt", if as_text { "ip -s xfrm policy" } else { "ip xfrm policy" }),
        ("xfrm-default.txt", "ip xfrm policy getdefault"),
    ];
    let commands = if as_text { &text[..] } else { &json }.iter().chain(&both);
    commands.map(|(name, command)| (format!("{router}/{name}"), namespace.sh(command))).collect()
}

type Configuration = fn(&mut Draw, usize) -> Vec<String>;

fn try_seed(seed: u64, configuration: Configuration, tally: &mut Tally) {
    if let Err((disagreement, dumps)) = compare(seed, configuration, tally) {
        panic!("{disagreement}, dumped in {}", dumps.keep().display());
    }
}

fn compare(
    seed: u64,
    configuration: Configuration,
    tally: &mut Tally,
) -> Result<(), (String, TempDir)> {
    let (draw, mut lab) = (&mut Draw::new(seed), Lab::new());
    (0..2).for_each(|router| lab.install(router, &configuration(draw, router)));
    let dumps = folder(&lab.dump(seed % 2 == 1));
    let model = Model::of_folder(Format::Linux, dumps.path()).unwrap();
    let judged = lab.probe(draw, &model, 0..PROBES, tally);
    judged.map_err(|disagreement| (format!("{}seed {seed}: {disagreement}", lab.installed), dumps))
}

pub struct Lab {
    routers: [Namespace; 2],
    outside: Namespace,
    /// The commands that the kernel has taken.
    pub installed: String,
}

impl Lab {
    pub fn new() -> Lab {
        let (routers, outside) = ([Namespace::new(), Namespace::new()], Namespace::new());
        wire(&routers, &outside);
        Lab { routers, outside, installed: String::new() }
    }

    pub fn install(&mut self, router: usize, lines: &[String]) {
        let try_line = |line: &String| {
            format!("if ({line}) 2>/dev/null; then echo \"{}\"; fi\n", line.replace('"', ""))
        };
        let taken = self.routers[router].sh(&String::from_iter(lines.iter().map(try_line)));
        write!(self.installed, "# {}\n{taken}", ROUTERS[router]).unwrap();
    }

    pub fn dump(&self, as_text: bool) -> Vec<(String, String)> {
        self.routers.iter().zip(ROUTERS).flat_map(|(it, name)| dump(it, name, as_text)).collect()
    }

    pub fn dump_ipv6_settings(&self) -> impl Iterator<Item = (String, String)> {
        let all = self.routers.iter().zip(ROUTERS);
        all.map(|(it, name)| {
            (format!("{name}/sysctl6.txt"), it.sh("sysctl net.ipv6.conf 2>/dev/null"))
        })
    }

    /// Waits until both ends have seen that a link is up, or that it isn't.
    pub fn await_link(&self, link: &str, is_up: bool) {
        let (test, shown) =
            (if is_up { "until" } else { "while" }, format!("ip link show dev {link}"));
        for router in &self.routers {
            router.sh(&format!("{test} {shown} | grep -q 'state UP'; do sleep 0.01; done"));
        }
    }

    /// Sends a random packet for each id, and holds its end against the model's.
    pub fn probe(
        &self,
        draw: &mut Draw,
        model: &Model,
        ids: Range<u32>,
        tally: &mut Tally,
    ) -> Result<(), String> {
        self.probe_some(draw, model, (ids, true), tally)
    }

    /// The same, with none to or from the routers themselves.
    pub fn probe_forwarding(
        &self,
        draw: &mut Draw,
        model: &Model,
        ids: Range<u32>,
        tally: &mut Tally,
    ) -> Result<(), String> {
        self.probe_some(draw, model, (ids, false), tally)
    }

    fn probe_some(
        &self,
        draw: &mut Draw,
        model: &Model,
        (ids, has_own): (Range<u32>, bool),
        tally: &mut Tally,
    ) -> Result<(), String> {
        let Lab { routers, outside, .. } = self;
        let (hosts, listeners) =
            (Hosts::new(outside), routers.each_ref().map(Namespace::listeners));
        let look = |seen: &mut Sightings| {
            hosts.look(seen);
            listeners.iter().zip(ROUTERS).for_each(|(own, router)| look_at(own, router, seen));
            for places in seen.values_mut() {
                *places = places.iter().map(|it| it.replace("m0", "br0")).collect();
            }
        };
        let (mut probes, mut seen) = (Vec::new(), Sightings::new());
        for id in ids {
            let (router, port) = (draw.below(2), draw.one_of(&EDGE_PORTS));
            let mut probe = Probe::draw(draw, id, ROUTERS[router], port);
            let own = |router, draw: &mut Draw| {
                addresses(router, draw.one_of(&["e0", "l0"]), probe.dst.is_ipv6())
                    .0
                    .parse()
                    .unwrap()
            };
            match draw.below(12) {
                _ if !has_own => {}
                0 => probe.dst = own(draw.below(2), draw),
                1 => {
                    (probe.src, probe.port, probe.proto, probe.dscp) =
                        (own(router, draw), None, 17, 0)
                }
                _ => {}
            }
            // A router's own packet isn't forwarded if it is for that router, and looks forged if it comes back.
            let is_unfit = |path: &Path| {
                let crossings = path
                    .hops
                    .iter()
                    .filter(|it| it.out.as_deref().is_some_and(|it| LINKS.contains(&it)))
                    .count();
                let is_to_itself = probe.port.is_none()
                    && path.hops.iter().all(|it| it.out.is_none())
                    && path.end == End::Delivered;
                is_to_itself || crossings > 1 && probe.port.is_none()
            };
            if model.trace(&probe.packet()).paths.iter().any(is_unfit) {
                tally.unsent += 1;
                continue;
            }
            match probe.port {
                Some(port) => hosts.send(
                    &format!("{}:{}", probe.switch, port.replace("br0", "m0")),
                    &probe.frame(),
                ),
                None => routers[router].within(|| {
                    _ = UdpSocket::bind((probe.src, probe.sport))
                        .and_then(|it| it.send_to(&payload(id), (probe.dst, probe.dport)))
                }),
            }
            if id % 20 == 0 {
                look(&mut seen);
            }
            probes.push(probe);
        }
        tally.judge(model, &probes, false, seen, look)
    }
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn the_kernel_sends_each_packet_where_the_model_does() {
    let mut tally = Tally::default();
    seeds(8).for_each(|seed| try_seed(seed, configuration, &mut tally));
    tally.report("Linux");
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_does_under_iptables_and_ipsec_policies() {
    let mut tally = Tally::default();
    seeds(8).for_each(|seed| try_seed(seed, with_other_filters, &mut tally));
    tally.report("iptables and IPsec");
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_does_where_a_statement_ends_its_rule_or_reads_hidden_bits() {
    let mut tally = Tally::default();
    seeds(16).for_each(|seed| try_seed(seed, with_subtle_rules, &mut tally));
    tally.report("subtle nftables");
}

fn default_route(router: usize, port: &str) -> String {
    format!("ip route add default via {} dev {port}", addresses(router, port, false).2)
}

/// nft 1.0.6 lists these rules without their `meta protocol`.
#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_does_where_a_meta_protocol_contradicts_its_rule() {
    let configuration = |_: &mut Draw, router| {
        let rules = "add table ip t; add chain ip t c { type filter hook forward priority 0; }; \
            add rule ip t c meta protocol ip6 ip daddr 10.0.0.0/8 drop; \
            add rule ip t c meta protocol ip ip daddr 10.1.0.0/16 drop; \
            add table inet t; add chain inet t c { type filter hook forward priority 0; }; \
            add rule inet t c meta protocol ip6 reject with icmp type host-unreachable; \
            add rule inet t c meta protocol ip6 tcp dport 22 reject with tcp reset";
        vec![default_route(router, "e1"), format!("nft '{rules}'")]
    };
    let mut tally = Tally::default();
    compare(0, configuration, &mut tally).unwrap();
    assert!(tally.delivered > 100 && tally.dropped > 100 && tally.unknown < 10);
}

/// NAT's rules see only a flow's first pass.
#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_does_for_a_packet_that_comes_back_to_a_router() {
    let configuration = |_: &mut Draw, router| {
        if router == 1 {
            return vec![default_route(1, "l1")];
        }
        let rules = "add table ip t; add chain ip t c { type nat hook prerouting priority 0; }; \
            add rule ip t c iifname l1 tcp dport 22 dnat to 192.168.100.2";
        vec![
            default_route(0, "l0"),
            default_route(0, "e1") + " table 100",
            "ip route add 192.168.100.0/24 dev e0 table 100".into(),
            "ip rule add pref 100 iif l1 lookup 100".into(),
            format!("nft '{rules}'"),
        ]
    };
    let mut tally = Tally::default();
    compare(0, configuration, &mut tally).unwrap();
    assert!(tally.delivered > 100 && tally.unknown < 50);
}
