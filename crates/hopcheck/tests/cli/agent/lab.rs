//! Two leaves under two spines, running FRR in network namespaces, with a host on each leaf.
//!
//! Host N has 10.1.N.10, and 10.1.N.64/26 too. The link between leaf L and spine S is
//! 10.2.LS.0/31, with the spine at `.0`, and 2001:db8:LS::/64. No link is announced. Leaf L announces
//! its loopback 10.0.1.L, and spine S keeps 10.0.0.S to itself.

use super::nodes::Nodes;
use crate::harness::{Cluster, eventually};
use serde_json::json;
use std::collections::HashMap;
use std::fs;
use std::net::UdpSocket;
use std::ops::{Deref, DerefMut};
use std::path::Path;

pub const ROUTERS: [&str; 4] = ["leaf1", "leaf2", "spine1", "spine2"];
/// Its agent listens to zebra instead of the kernel.
pub const FPM_ROUTER: &str = "spine2";
const DAEMONS: [&str; 3] = ["zebra", "staticd", "bgpd"];

pub struct Lab {
    nodes: Nodes,
    pub cluster: Cluster,
    receivers: parking_lot::Mutex<HashMap<u16, UdpSocket>>,
}

impl Deref for Lab {
    type Target = Nodes;

    fn deref(&self) -> &Nodes {
        &self.nodes
    }
}

impl DerefMut for Lab {
    fn deref_mut(&mut self) -> &mut Nodes {
        &mut self.nodes
    }
}

impl Lab {
    /// With a network file that is written by hand, an empty base, and an agent on each router.
    pub fn start() -> Lab {
        let mut nodes = wire();
        let link = |(l, s)| {
            json!([format!("leaf{l}"), format!("up{s}"), format!("spine{s}"), format!("down{l}")])
        };
        let switch = |name: &str| json!({"name": name, "transit": name.starts_with("spine"), "edge_ports": if name.starts_with("leaf") { vec!["host"] } else { vec![] }});
        let network = json!({"switches": ROUTERS.map(switch), "links": ([(1, 1), (1, 2), (2, 1), (2, 2)].map(link))});
        let path = nodes.dir.path().join("network.json");
        fs::write(&path, network.to_string()).unwrap();
        start_frr(&mut nodes);
        let mut lab = Lab::of(nodes, &path, "");
        ROUTERS.iter().for_each(|router| lab.start_agent(router));
        lab
    }

    /// Each router also has a default route on a management port. Once BGP has converged they are
    /// imported, and the cluster gets that network and, `with_base`, their tables. No agent runs yet.
    pub fn imported(with_base: bool) -> Lab {
        let mut nodes = wire();
        let addresses = [1, 2, 3, 4].map(|it| format!("192.168.0.{it}/24"));
        let ends = ROUTERS.iter().zip(&addresses).map(|(router, it)| [router, "eth0", it]);
        nodes.segment("office", "oob", &Vec::from_iter(ends));
        nodes.sh("office", "ip addr add 192.168.0.254/24 dev oob");
        start_frr(&mut nodes);
        for router in ROUTERS {
            nodes.sh(router, "ip route add default via 192.168.0.254");
            let count = if router.starts_with("leaf") { 6 } else { 4 };
            eventually("BGP has converged", || {
                (nodes.sh(router, "ip route show proto bgp").lines().count() == count).then_some(())
            });
        }
        let model = nodes.import(&ROUTERS, None);
        let base = fs::read_to_string(model.join("base.jsonl")).unwrap();
        Lab::of(nodes, &model.join("network.json"), if with_base { &base } else { "" })
    }

    fn of(nodes: Nodes, network: &Path, base: &str) -> Lab {
        let cluster = Cluster::start(network, &[]);
        cluster.run("load", &["-"], base).exits(0);
        ROUTERS.iter().for_each(|router| nodes.relay(router, &cluster));
        Lab { nodes, cluster, receivers: Default::default() }
    }

    pub fn configure_frr(&self, router: &str, line: &str) {
        self.sh(
            router,
            &format!("vtysh --vty_socket {} -c configure -c '{line}'", self.path(router, "")),
        );
    }

    /// A socket on h2. It is bound only once, since a process that another test is starting may
    /// hold a closed socket's port for a moment.
    pub fn receiver(&self, port: u16) -> UdpSocket {
        let bind = || self.within("h2", || UdpSocket::bind(("0.0.0.0", port)).unwrap());
        let receiver = self.receivers.lock().entry(port).or_insert_with(bind).try_clone().unwrap();
        receiver.set_read_timeout(Some(std::time::Duration::from_millis(500))).unwrap();
        receiver
    }

    /// Its verdicts go to the file that [`Nodes::path`] gives for `agent.out`.
    pub fn start_agent(&mut self, router: &str) {
        let mut agent = self.agent(router, &self.cluster);
        agent.args(["--compare-every-s", "1", "--install-within-s", "5"]);
        agent.args(["--fpm", "127.0.0.1:2620"].iter().filter(|_| router == FPM_ROUTER));
        self.spawn(router, "agent", agent);
    }

    pub fn start_daemon(&mut self, router: &str, daemon: &str) {
        start_daemon(self, router, daemon);
    }
}

fn start_frr(nodes: &mut Nodes) {
    for router in ROUTERS {
        configure(nodes, router);
        DAEMONS.iter().for_each(|daemon| start_daemon(nodes, router, daemon));
    }
}

fn start_daemon(nodes: &mut Nodes, router: &str, daemon: &str) {
    let mut command = nodes.command(router, &format!("/usr/lib/frr/{daemon}"));
    let path = |name: &str| nodes.path(router, name);
    command.args(["-P", "0", "--vty_socket", &path(""), "-z", &path("zserv")]);
    command.args(["-f", &path(&format!("{daemon}.conf")), "-i", &path(&format!("{daemon}.pid"))]);
    command
        .args(["-M", "dplane_fpm_nl"].iter().filter(|_| (router, daemon) == (FPM_ROUTER, "zebra")));
    let socket = path(&format!("{daemon}.vty"));
    nodes.spawn(router, daemon, command);
    eventually("the daemon listens", || std::os::unix::net::UnixStream::connect(&socket).ok());
}

fn wire() -> Nodes {
    let nodes = Nodes::new(&[&ROUTERS[..], &["h1", "h2", "office"]].concat());
    for l in 1..=2 {
        let (leaf, host) = (format!("leaf{l}"), format!("h{l}"));
        nodes.cable(
            [&leaf, "host", &format!("10.1.{l}.1/24")],
            [&host, "eth0", &format!("10.1.{l}.10/24")],
        );
        nodes.sh(
            &host,
            &format!(
                "ip route add default via 10.1.{l}.1; ip route add local 10.1.{l}.64/26 dev lo"
            ),
        );
        nodes.sh(&leaf, &format!("ip addr add 10.0.1.{l}/32 dev lo"));
        nodes.sh(&format!("spine{l}"), &format!("ip addr add 10.0.0.{l}/32 dev lo"));
        for s in 1..=2 {
            nodes.cable(
                [&leaf, &format!("up{s}"), &format!("10.2.{l}{s}.1/31")],
                [&format!("spine{s}"), &format!("down{l}"), &format!("10.2.{l}{s}.0/31")],
            );
            nodes.sh(&leaf, &format!("ip addr add 2001:db8:{l}{s}::1/64 dev up{s} nodad"));
            nodes.sh(
                &format!("spine{s}"),
                &format!("ip addr add 2001:db8:{l}{s}::2/64 dev down{l} nodad"),
            );
        }
    }
    ROUTERS.iter().for_each(|router| nodes.until_settled(router));
    nodes
}

fn configure(nodes: &Nodes, router: &str) {
    let (is_leaf, own) = (router.starts_with("leaf"), &router[router.len() - 1..]);
    let mut bgp = format!(
        "router bgp 6500{}\n no bgp ebgp-requires-policy\n",
        if is_leaf { own } else { "0" }
    );
    for other in 1..=2 {
        let neighbour =
            if is_leaf { format!("10.2.{own}{other}.0") } else { format!("10.2.{other}{own}.1") };
        bgp += &format!(
            " neighbor {neighbour} remote-as external\n neighbor {neighbour} timers connect 1\n"
        );
    }
    if is_leaf {
        bgp += &format!(
            " address-family ipv4 unicast\n  network 10.1.{own}.0/24\n  network 10.0.1.{own}/32\n"
        );
    }
    let zebra = if router == FPM_ROUTER { "fpm address 127.0.0.1\n" } else { "" };
    for (daemon, text) in DAEMONS.into_iter().zip([zebra, "", &bgp]) {
        fs::write(nodes.path(router, &format!("{daemon}.conf")), text).unwrap();
    }
}
