//! Settings that may stop a link or misdirect it, with real neighbour discovery and real connections.

use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use hopcheck_feeds::Format;
use hopcheck_needs::needs;

use super::PATIENCE;
use super::linux::dump;
use super::namespace::Namespace;
use crate::{Model, folder};

/// How long a packet that is meant to be lost is waited for. A slow machine only makes that check weaker.
const MOMENT: Duration = Duration::from_millis(200);
const HOST: &str = "10.1.2.10";
const HOST6: &str = "fd01:2::10";

/// Those whose names begin with `h` aren't dumped. `h1` is on `a`'s port `lan`, and `h2` on `b`'s.
struct Lab(Vec<(&'static str, Namespace)>);

impl Lab {
    fn new(others: &[&'static str]) -> Lab {
        let names = ["a", "b", "h1", "h2"].iter().chain(others);
        let lab = Lab(names.map(|&it| (it, Namespace::new())).collect());
        for (_, node) in &lab.0 {
            node.sh("cd /proc/sys/net; echo 0 > ipv6/conf/default/accept_dad; echo 0 > ipv4/conf/default/rp_filter
                echo 0 > ipv4/conf/all/rp_filter; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding
                ip link set lo up");
        }
        for (n, router, host) in [(1, "a", "h1"), (2, "b", "h2")] {
            let [near, far] = [1, 10].map(|it| format!("10.1.{n}.{it}/24 fd01:{n}::{it}/64"));
            lab.cable([router, "lan", &near], [host, "nic", &far]);
            lab.sh(
                host,
                &format!(
                    "ip route add default via 10.1.{n}.1; ip route add default via fd01:{n}::1"
                ),
            );
        }
        lab
    }

    fn node(&self, name: &str) -> &Namespace {
        &self.0.iter().find(|it| it.0 == name).unwrap().1
    }

    #[track_caller]
    fn sh(&self, node: &str, script: &str) {
        self.node(node).sh(script);
    }

    /// Each end has a node, a port and its addresses.
    fn cable(&self, near: [&str; 3], far: [&str; 3]) {
        let peer = format!("peer name {} netns {}", far[1], self.node(far[0]).path());
        self.sh(near[0], &format!("ip link add name {} type veth {peer}", near[1]));
        for [node, port, addresses] in [near, far] {
            self.sh(node, &format!("ip link set dev {port} up; for it in {addresses}; do ip addr add $it dev {port}; done"));
        }
        [near, far].iter().for_each(|it| self.node(it[0]).await_links(&[it[1]]));
    }

    /// `a`, `b` and `c` share a segment, on which `a` routes to `b`'s address 10.0.0.2.
    fn on_a_segment() -> Lab {
        let lab = Lab::new(&["c", "hub"]);
        lab.sh("hub", "ip link add name br0 type bridge mcast_snooping 0; ip link set dev br0 up");
        for (n, router) in (1..).zip(["a", "b", "c"]) {
            let port = format!("p{n}");
            lab.cable(
                [router, "seg", &format!("10.0.0.1{n}/24 fd00::1{n}/64")],
                ["hub", &port, ""],
            );
            lab.sh("hub", &format!("ip link set dev {port} master br0"));
        }
        lab.sh("a", "ip route add 10.1.2.0/24 via 10.0.0.2; ip route add fd01:2::/64 via fd00::2");
        lab.sh("b", "ip addr add 10.0.0.2/24 dev seg; ip addr add fd00::2/64 dev seg");
        lab
    }

    /// `a`'s end of the link is a bridge, whose one member is `m0`.
    fn on_a_link() -> Lab {
        let lab = Lab::new(&[]);
        lab.cable(["a", "m0", ""], ["b", "seg", "10.0.0.2/24 fd00::2/64"]);
        lab.sh("a", "ip link add name seg type bridge mcast_snooping 0; ip link set dev m0 master seg; ip link set dev seg up
            ip addr add 10.0.0.11/24 dev seg; ip addr add fd00::11/64 dev seg
            ip route add 10.1.2.0/24 via 10.0.0.2; ip route add fd01:2::/64 via fd00::2");
        lab.node("a").await_links(&["seg"]);
        lab
    }

    /// `a` and `b` spread their flows over `s1` and `s2`.
    fn with_two_spines() -> Lab {
        let lab = Lab::new(&["s1", "s2"]);
        for (n, spine) in [(1, "s1"), (2, "s2")] {
            for (leaf, own) in [("a", 0), ("b", 2)] {
                let [near, far] = [own, own + 1].map(|it| format!("10.0.{n}.{it}/31"));
                lab.cable([leaf, spine, &near], [spine, &format!("to-{leaf}"), &far]);
            }
            lab.sh(spine, &format!("ip route add 10.1.1.0/24 via 10.0.{n}.0; ip route add 10.1.2.0/24 via 10.0.{n}.2"));
        }
        for (leaf, rack, end) in [("a", 2, 1), ("b", 1, 3)] {
            lab.sh(
                leaf,
                &format!(
                    "echo 1 > /proc/sys/net/ipv4/fib_multipath_hash_policy
                ip route add 10.1.{rack}.0/24 nexthop via 10.0.1.{end} nexthop via 10.0.2.{end}"
                ),
            );
        }
        lab
    }

    fn model(&self, as_text: bool) -> Model {
        let mut files = Vec::new();
        for (name, node) in self.0.iter().filter(|it| !it.0.starts_with('h')) {
            files.extend(dump(node, name, as_text));
            let more = [
                ("neigh.json", "ip -j neigh show nud all"),
                ("fdb.json", "bridge -j fdb show"),
                ("qdisc.txt", "tc qdisc"),
                ("sysctl4.txt", "sysctl net.ipv4.conf"),
            ];
            files.extend(more.map(|(file, command)| (format!("{name}/{file}"), node.sh(command))));
        }
        Model::of_folder(Format::Linux, folder(&files).path()).unwrap()
    }

    fn delivers(&self, dst: &str, within: Duration) -> bool {
        let bind = |node, at: IpAddr| self.node(node).within(|| UdpSocket::bind((at, 0)).unwrap());
        let any = if dst.contains(':') { "::" } else { "0.0.0.0" }.parse().unwrap();
        let (sender, receiver, began) = (bind("h1", any), bind("h2", any), Instant::now());
        let to = SocketAddr::new(dst.parse().unwrap(), receiver.local_addr().unwrap().port());
        receiver.set_read_timeout(Some(MOMENT / 4)).unwrap();
        while began.elapsed() < within {
            // An ICMP error may come back.
            _ = sender.send_to(b"probe", to);
            if receiver.recv(&mut [0; 8]).is_ok() {
                return true;
            }
        }
        false
    }

    /// Whether all of some connections are made, and accepted. Each takes its two ways by chance.
    fn connects(&self, dst: &str, within: Duration) -> bool {
        let listener = self.node("h2").within(|| TcpListener::bind("0.0.0.0:80").unwrap());
        listener.set_nonblocking(true).unwrap();
        let to = SocketAddr::new(dst.parse().unwrap(), 80);
        self.node("h1").within(|| {
            (0..40).all(|_| {
                let (began, stream) = (Instant::now(), TcpStream::connect_timeout(&to, within));
                let mut tries = (0..).take_while(|_| stream.is_ok() && began.elapsed() < within);
                tries.any(|_| listener.accept().inspect_err(|_| std::thread::yield_now()).is_ok())
            })
        })
    }

    /// Real packets arrive just if `works`. The model is then sure of that, and otherwise in doubt.
    #[track_caller]
    fn must_agree(&self, dst: &str, works: bool, try_it: fn(&Lab, &str, Duration) -> bool) {
        let src = if dst.contains(':') { "fd01:1::10" } else { "10.1.1.10" };
        let packet = format!("a:lan {dst} src={src} proto=6 dport=80");
        // The dumps come first, since a failed neighbour entry would tell on most settings.
        for as_text in [false, true] {
            self.model(as_text)
                .expect(&[(&packet, if works { "delivered b:lan" } else { "unknown" })]);
        }
        assert_eq!(try_it(self, dst, if works { PATIENCE } else { MOMENT }), works, "the scene");
    }
}

/// Each line of a script begins with its node. `send` has a packet go to the host.
fn play(new: fn() -> Lab, dst: &str, works: bool, scripts: &[&str]) {
    for script in scripts {
        println!("{script}");
        let lab = new();
        for line in script.lines().map(str::trim) {
            match line.split_once(": ") {
                Some((node, command)) => lab.sh(node, command),
                None => assert!(line == "send" && lab.delivers(dst, PATIENCE)),
            }
        }
        lab.must_agree(
            dst,
            works,
            if lab.0.iter().any(|it| it.0 == "s1") { Lab::connects } else { Lab::delivers },
        );
    }
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn a_link_is_in_doubt_if_its_queue_its_mode_or_a_routes_type_stops_it() {
    let scripts = [
        "a: tc qdisc add dev seg root bfifo limit 10",
        "a: tc qdisc add dev m0 root tbf rate 1gbit burst 1m limit 1",
        "a: tc qdisc add dev seg root tbf rate 1mbit burst 32k limit 99k peakrate 2mbit mtu 20",
        "a: ip link set dev m0 type bridge_slave proxy_arp on",
        "b: ip link add link seg name mv type macvlan mode passthru",
        "a: ip route add multicast 10.1.2.10 dev lan",
        "a: ip route add anycast 10.1.2.10 dev lan",
    ];
    play(Lab::on_a_link, HOST, false, &scripts);
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn a_link_with_harmless_settings_stays_firm() {
    let scripts = [
        "send",
        "a: tc qdisc add dev seg root bfifo; tc qdisc add dev m0 root tbf rate 1gbit burst 1m limit 1m",
        "a: ip link set dev m0 type bridge_slave hairpin on isolated on neigh_suppress on bcast_flood off",
        "b: ip link add link seg name mv type macvlan mode bridge; ip link set dev mv up
         send",
    ];
    play(Lab::on_a_link, HOST, true, &scripts);
    play(
        Lab::on_a_segment,
        HOST,
        true,
        &["send", "b: sysctl net.ipv6.conf.seg.disable_ipv6=1\nsend"],
    );
    play(Lab::on_a_segment, HOST6, true, &["send"]);
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn a_gateway_is_in_doubt_if_its_entry_has_anothers_mac_address() {
    let entry = |gateway| {
        format!("a: ip neigh replace {gateway} dev seg lladdr 02:00:00:00:00:0c nud reachable")
    };
    let moved = "c: ip link set dev seg address 02:00:00:00:00:0c";
    let scripts = [
        &*format!("{moved}\n{}", entry("10.0.0.2")),
        &format!("b: sysctl net.ipv6.conf.seg.disable_ipv6=1\n{}", entry("10.0.0.2")),
        &format!("{moved}\n{}\nb: ip addr del 10.0.0.2/24 dev seg", entry("10.0.0.2")),
        "send\nb: ip link set dev seg address 02:00:00:00:00:0b",
        "a: ip neigh replace 10.0.0.2 dev seg lladdr ff:ff:ff:ff:ff:ff nud reachable",
    ];
    play(Lab::on_a_segment, HOST, false, &scripts);
    play(Lab::on_a_segment, HOST6, false, &[&entry("fd00::2")]);
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_is_if_its_owner_cannot_use_it_or_its_user_takes_it_for_no_neighbour() {
    let scripts = [
        "b: ip -4 addr flush dev seg; ip addr add 10.0.0.2/24 dev seg scope host
         b: sysctl net.ipv4.conf.seg.arp_ignore=3",
        "a: ip addr add 10.0.0.9/24 brd 10.0.0.2 dev seg",
        "b: ip addr add 10.0.0.3/24 dev seg
         a: ip route replace 10.1.2.0/24 via 10.0.0.3; ip addr add 10.0.0.1/30 dev seg",
        "a: ip route replace 10.1.2.0/24 via 10.0.0.11",
        // Either may answer first. The hub makes sure that it is `c`.
        "c: ip addr add 10.0.0.2/32 dev lo
         hub: ip link set dev p2 type bridge_slave bcast_flood off",
    ];
    play(Lab::on_a_segment, HOST, false, &scripts);
    let tentative = "b: sysctl net.ipv6.conf.seg.accept_dad=1 net.ipv6.conf.seg.dad_transmits=1000
         b: ip addr del fd00::2/64 dev seg; ip addr add fd00::2/64 dev seg";
    play(Lab::on_a_segment, HOST6, false, &[tentative]);
}

fn on_spines(command: &str) -> String {
    format!("s1: {command}\ns2: {command}")
}

fn forward_chain(rules: &str) -> String {
    format!("nft 'table inet t {{ chain c {{ type filter hook forward priority 0; {rules}; }}; }}'")
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn a_rule_that_needs_both_directions_is_in_doubt_beside_ecmp() {
    let scripts = [
        on_spines(&forward_chain("ct state invalid drop")),
        on_spines(&forward_chain(
            "iifname to-a accept; tcp flags & (syn | ack) == syn drop; ct state invalid drop",
        )),
        on_spines(&forward_chain("ct state established accept; iifname to-a accept; drop")),
        on_spines(&forward_chain("ct state vmap { new : accept, established : accept }; drop")),
        on_spines("iptables-legacy -A FORWARD -m conntrack --ctstate INVALID -j DROP"),
        on_spines(&forward_chain("iifname to-a accept; ct direction reply accept; drop")),
        on_spines(&forward_chain("iifname to-a accept; ct status seen-reply accept; drop")),
        on_spines(&forward_chain("iifname to-a ct mark set 1; ct mark 1 accept; drop")),
        on_spines(
            "ipt='iptables-legacy -A FORWARD'; $ipt -i to-a -j CONNMARK --set-mark 2; $ipt -m connmark --mark 2 -j ACCEPT; $ipt -j DROP",
        ),
        format!(
            "s1: {}\na: ip route replace 10.1.2.0/24 via 10.0.1.1",
            forward_chain("ct state invalid drop")
        ),
    ];
    play(Lab::with_two_spines, HOST, false, &scripts.each_ref().map(String::as_str));
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn it_is_firm_on_a_router_that_no_flow_goes_round() {
    let invalid = forward_chain("ct state invalid drop");
    let scripts = [
        on_spines(&forward_chain("ct state invalid counter")),
        on_spines(&forward_chain("ip daddr 10.9.0.0/16 ct state invalid drop")),
        format!("a: {invalid}\nb: {invalid}"),
        format!(
            "s1: {invalid}\na: ip route replace 10.1.2.0/24 via 10.0.1.1\ns2: ip link del to-a\nb: ip route replace 10.1.1.0/24 via 10.0.1.3"
        ),
    ];
    play(Lab::with_two_spines, HOST, true, &scripts.each_ref().map(String::as_str));
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn many_such_rules_for_other_flows_leave_it_firm() {
    let rules = (1..40).map(|it| format!("ip6 daddr fd09:{it}::1 ct state invalid drop"));
    let script = on_spines(&forward_chain(&Vec::from_iter(rules).join("; ")));
    play(Lab::with_two_spines, HOST, true, &[&script]);
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn ecmp_in_another_table_counts_only_if_a_rule_looks_there() {
    let apart = format!(
        "s1: {}
        a: ip route replace 10.1.2.0/24 via 10.0.1.1
        b: ip route replace 10.1.1.0/24 via 10.0.1.3
        b: ip link del s2
        b: ip route add 10.1.1.0/24 table 100 nexthop via 10.0.1.3 nexthop via 10.1.2.10",
        forward_chain("ct state invalid drop")
    );
    play(Lab::with_two_spines, HOST, true, &[&apart]);
    let asked = format!("{apart}\nb: ip rule add lookup 100");
    play(Lab::with_two_spines, HOST, false, &[&asked]);
}

/// `a` sends by `s1`, and `b` by `s2`.
const CROSSED: &str = "a: ip route replace 10.1.2.0/24 via 10.0.1.1
    b: ip route replace 10.1.1.0/24 via 10.0.2.3";

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn it_is_in_doubt_if_single_paths_differ_by_direction() {
    let invalid = format!("s1: {}", forward_chain("ct state invalid drop"));
    let scripts = [
        format!("{invalid}\n{CROSSED}"),
        format!("{invalid}\n{CROSSED}\na: ip route del 10.1.2.0/24; ip route add default via 10.0.1.1"),
        format!(
            "{invalid}\n{CROSSED}\na: ip route add default via 10.0.1.1 table 9; ip rule add iif lan lookup 9
            a: ip route replace 10.1.2.0/24 via 10.0.2.1"
        ),
    ];
    play(Lab::with_two_spines, HOST, false, &scripts.each_ref().map(String::as_str));
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_is_if_the_choice_is_three_switches_away() {
    let lab = Lab::new(&["s1", "m", "n"]);
    let line = ["a", "s1", "m", "n", "b"];
    for (n, pair) in line.windows(2).enumerate() {
        let [near, far] = [0, 1].map(|it| format!("10.0.{n}.{it}/31"));
        lab.cable([pair[0], "east", &near], [pair[1], "west", &far]);
        lab.sh(pair[0], &format!("ip route add 10.1.2.0/24 via 10.0.{n}.1"));
        lab.sh(pair[1], &format!("ip route add 10.1.1.0/24 via 10.0.{n}.0"));
    }
    lab.sh("s1", &forward_chain("ct state invalid drop"));
    lab.must_agree(HOST, true, Lab::connects);
    lab.cable(["a", "short", "10.0.9.0/31"], ["b", "short", "10.0.9.1/31"]);
    lab.sh(
        "b",
        "echo 1 > /proc/sys/net/ipv4/fib_multipath_hash_policy
        ip route replace 10.1.1.0/24 nexthop via 10.0.3.0 nexthop via 10.0.9.0",
    );
    lab.must_agree(HOST, false, Lab::connects);
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_is_if_two_routers_reach_the_same_hosts_or_the_outside() {
    let invalid = forward_chain("ct state invalid drop");
    // `s1` and `b` both lead to `h2`, which stands for the outside.
    let lab = Lab::new(&["s1"]);
    lab.cable(["a", "s1", "10.0.1.0/31"], ["s1", "to-a", "10.0.1.1/31"]);
    lab.cable(["a", "b", "10.0.2.0/31"], ["b", "to-a", "10.0.2.1/31"]);
    lab.cable(["s1", "wan", "10.9.0.1/24"], ["h2", "other", "10.9.0.10/24"]);
    lab.sh("h2", "ip route replace default via 10.9.0.1");
    lab.sh("a", "ip route add default via 10.0.2.1");
    lab.sh("s1", "ip route add 10.1.1.0/24 via 10.0.1.0; ip route add default via 10.9.0.10");
    lab.sh("b", "ip route add 10.1.1.0/24 via 10.0.2.0; ip route add default via 10.1.2.10");
    lab.sh("b", &invalid);
    lab.must_agree(HOST, false, Lab::connects);
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_is_for_what_comes_out_of_a_tunnel_and_goes_into_one() {
    let lab = Lab::with_two_spines();
    let ends = [("a", 1), ("b", 2), ("s1", 3)];
    let underlay = [
        "ip route add 10.9.0.0/24 via 10.0.1.1",
        "ip route add 10.9.0.0/24 via 10.0.1.3",
        "ip route add 10.9.0.1 via 10.0.1.0; ip route add 10.9.0.2 via 10.0.1.2",
    ];
    for ((node, own), routes) in ends.into_iter().zip(underlay) {
        lab.sh(node, &format!("ip addr add 10.9.0.{own}/32 dev lo; {routes}
            ip link add vx address 02:00:00:00:00:0{own} up type vxlan id 7 local 10.9.0.{own} dstport 4789 nolearning"));
        for (_, far) in ends.into_iter().filter(|it| it.0 != node) {
            lab.sh(node, &format!("bridge fdb add 02:00:00:00:00:0{far} dev vx dst 10.9.0.{far}
                ip neigh add 10.9.0.{far} lladdr 02:00:00:00:00:0{far} dev vx nud noarp extern_learn"));
        }
    }
    let tunnel = |node, rack, end| {
        lab.sh(
            node,
            &format!("ip route replace 10.1.{rack}.0/24 via 10.9.0.{end} dev vx onlink proto bgp"),
        );
    };
    [("a", 2, 2), ("b", 1, 1), ("s1", 1, 1), ("s1", 2, 2)]
        .iter()
        .for_each(|it| tunnel(it.0, it.1, it.2));
    ends.iter().for_each(|it| lab.sh(it.0, &forward_chain("ct state invalid drop")));
    lab.must_agree(HOST, true, Lab::connects);
    tunnel("a", 2, 3);
    lab.must_agree(HOST, false, Lab::connects);

    // The same tables, by a route by hand that moves the spine's own subnet into the tunnel.
    let tunnelled = lab.model(false).import;
    lab.sh(
        "s1",
        "ip route del 10.1.2.0/24; ip link add lan up type veth peer name far
        ip link set far up; ip addr add 10.1.2.1/24 dev lan",
    );
    let (own, packet) = (lab.model(false), format!("a:lan {HOST} src=10.1.1.10 proto=6 dport=80"));
    own.expect(&[(&packet, "delivered s1:lan")]);
    let (mut moved, s1) = (own.import, tunnelled.network.switch_id("s1").unwrap());
    let key = (tunnelled.network.vrf_id("default").unwrap(), "10.1.2.0/24".parse().unwrap());
    moved.base.get_mut(&s1).unwrap().routes.insert(key, tunnelled.base[&s1].routes[&key].clone());
    Model::of(moved).expect(&[(&packet, "unknown")]);
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn so_it_is_if_a_computed_mark_shows_the_replies() {
    let scripts = [
        "iifname to-a ct mark set numgen inc mod 3 offset 1 accept; ct mark != 0 accept; drop",
        "iifname to-a meta mark set numgen inc mod 3 offset 1 ct mark set meta mark accept; ct mark != 0 accept; drop",
        "iifname to-a ct mark set ct mark or 1 ct mark set ct mark or 2; ct mark 3 accept; drop",
    ];
    let scripts = scripts.map(|it| on_spines(&forward_chain(it)));
    play(Lab::with_two_spines, HOST, false, &scripts.each_ref().map(String::as_str));
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn a_rule_that_drops_only_replies_is_in_doubt() {
    let scripts = ["ct direction reply drop", "ct status seen-reply drop"]
        .map(|it| format!("b: {}", forward_chain(it)));
    play(Lab::with_two_spines, HOST, false, &scripts.each_ref().map(String::as_str));
}
