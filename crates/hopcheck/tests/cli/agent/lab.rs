//! Two leaves under two spines, running FRR in network namespaces, with a host on each leaf.
//!
//! Host N has 10.1.N.10, and 10.1.N.64/26 too. The link between leaf L and spine S is
//! 10.2.LS.0/31, with the spine at `.0`, and 2001:db8:LS::/64. No link is announced. Leaf L announces
//! its loopback 10.0.1.L, and spine S keeps 10.0.0.S to itself.

use crate::harness::{Cluster, eventually, hopcheck};
use nix::sched::{CloneFlags, setns};
use serde_json::json;
use std::collections::HashMap;
use std::fs::{self, File};
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};

pub const ROUTERS: [&str; 4] = ["leaf1", "leaf2", "spine1", "spine2"];
/// Its agent listens to zebra instead of the kernel.
pub const FPM_ROUTER: &str = "spine2";
const DAEMONS: [&str; 3] = ["zebra", "staticd", "bgpd"];

pub struct Lab {
    pub cluster: Cluster,
    dir: tempfile::TempDir,
    prefix: String,
    processes: HashMap<String, Child>,
    receivers: parking_lot::Mutex<HashMap<u16, UdpSocket>>,
}

impl Lab {
    pub fn start() -> Lab {
        let prefix = format!("hopcheck-{:08x}-", rand::random::<u32>());
        let dir = tempfile::tempdir().unwrap();
        fs::set_permissions(&dir, fs::Permissions::from_mode(0o777)).unwrap();
        let link = |(l, s)| {
            json!([format!("leaf{l}"), format!("up{s}"), format!("spine{s}"), format!("down{l}")])
        };
        let switch = |name: &str| json!({"name": name, "transit": name.starts_with("spine"), "edge_ports": if name.starts_with("leaf") { vec!["host"] } else { vec![] }});
        let network = json!({"switches": ROUTERS.map(switch), "links": ([(1, 1), (1, 2), (2, 1), (2, 2)].map(link))});
        fs::write(dir.path().join("network.json"), network.to_string()).unwrap();
        let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
        cluster.run("load", &["-"], "").exits(0);
        let mut lab =
            Lab { cluster, dir, prefix, processes: HashMap::new(), receivers: Default::default() };
        lab.wire();
        for router in ROUTERS {
            lab.configure(router);
            DAEMONS.iter().for_each(|daemon| lab.start_daemon(router, daemon));
            lab.relay(router);
            lab.start_agent(router);
        }
        lab
    }

    /// Runs a shell command in a node, and returns what it prints.
    #[track_caller]
    pub fn sh(&self, node: &str, script: &str) -> String {
        let output = self.command(node, "sh").args(["-ec", script]).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn configure_frr(&self, router: &str, line: &str) {
        self.sh(
            router,
            &format!("vtysh --vty_socket {} -c configure -c '{line}'", self.path(router, "")),
        );
    }

    /// Runs a function in a node's namespace. Sockets that it opens stay there.
    pub fn within<T: Send>(&self, node: &str, work: impl FnOnce() -> T + Send) -> T {
        let namespace = File::open(format!("/run/netns/{}{node}", self.prefix)).unwrap();
        let enter = || setns(namespace, CloneFlags::CLONE_NEWNET).map(|()| work()).unwrap();
        std::thread::scope(|scope| scope.spawn(enter).join().unwrap())
    }

    /// A socket on h2. It is bound only once, since a process that another test is starting may
    /// hold a closed socket's port for a moment.
    pub fn receiver(&self, port: u16) -> UdpSocket {
        let bind = || self.within("h2", || UdpSocket::bind(("0.0.0.0", port)).unwrap());
        let receiver = self.receivers.lock().entry(port).or_insert_with(bind).try_clone().unwrap();
        receiver.set_read_timeout(Some(std::time::Duration::from_millis(500))).unwrap();
        receiver
    }

    /// Its verdicts go to the file that [`Lab::path`] gives for `agent.out`.
    pub fn start_agent(&mut self, router: &str) {
        let mut agent = self.command(router, hopcheck().get_program().to_str().unwrap());
        agent.args(["agent", "--json", "--switch", router, "--server", &self.cluster.server]);
        agent.args(["--compare-every-s", "1", "--install-within-s", "5"]);
        agent.args(["--fpm", "127.0.0.1:2620"].iter().filter(|_| router == FPM_ROUTER));
        self.spawn(router, "agent", agent);
    }

    pub fn start_daemon(&mut self, router: &str, daemon: &str) {
        let mut command = self.command(router, &format!("/usr/lib/frr/{daemon}"));
        let path = |name: &str| self.path(router, name);
        command.args(["-P", "0", "--vty_socket", &path(""), "-z", &path("zserv")]);
        command.args([
            "-f",
            &path(&format!("{daemon}.conf")),
            "-i",
            &path(&format!("{daemon}.pid")),
        ]);
        command.args(
            ["-M", "dplane_fpm_nl"].iter().filter(|_| (router, daemon) == (FPM_ROUTER, "zebra")),
        );
        let socket = path(&format!("{daemon}.vty"));
        self.spawn(router, daemon, command);
        eventually("the daemon listens", || std::os::unix::net::UnixStream::connect(&socket).ok());
    }

    pub fn kill(&mut self, router: &str, name: &str) {
        let mut process = self.processes.remove(&format!("{router} {name}")).unwrap();
        process.kill().and_then(|()| process.wait()).unwrap();
    }

    /// Stops a process as a service manager does, and waits until it has ended.
    pub fn stop(&mut self, router: &str, name: &str) {
        let mut process = self.processes.remove(&format!("{router} {name}")).unwrap();
        let pid = nix::unistd::Pid::from_raw(process.id().cast_signed());
        nix::sys::signal::kill(pid, nix::sys::signal::Signal::SIGTERM).unwrap();
        process.wait().unwrap();
    }

    pub fn path(&self, router: &str, name: &str) -> String {
        format!("{}/{router}/{name}", self.dir.path().display())
    }

    fn spawn(&mut self, router: &str, name: &str, mut command: Command) {
        let file = |ending| File::create(self.path(router, &format!("{name}.{ending}"))).unwrap();
        let child =
            command.stdin(Stdio::null()).stdout(file("out")).stderr(file("err")).spawn().unwrap();
        self.processes.insert(format!("{router} {name}"), child);
    }

    fn command(&self, node: &str, program: &str) -> Command {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &format!("{}{node}", self.prefix), program]);
        command
    }

    fn wire(&self) {
        for node in ROUTERS.iter().chain(&["h1", "h2"]) {
            assert!(
                Command::new("ip")
                    .args(["netns", "add", &format!("{}{node}", self.prefix)])
                    .status()
                    .unwrap()
                    .success()
            );
            self.sh(node, "ip link set lo up; cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 1 > ../ipv6/conf/all/forwarding; echo 1 > fib_multipath_hash_policy; echo 0 > conf/all/rp_filter; echo 0 > conf/default/rp_filter");
        }
        let cable = |[a, a_port, a_address]: [&str; 3], [b, b_port, b_address]: [&str; 3]| {
            self.sh(
                a,
                &format!(
                    "ip link add {a_port} type veth peer name {b_port} netns {}{b}",
                    self.prefix
                ),
            );
            for (node, port, address) in [(a, a_port, a_address), (b, b_port, b_address)] {
                self.sh(node, &format!("ip addr add {address} dev {port}; ip link set {port} up"));
            }
        };
        for l in 1..=2 {
            let (leaf, host) = (format!("leaf{l}"), format!("h{l}"));
            cable(
                [&leaf, "host", &format!("10.1.{l}.1/24")],
                [&host, "eth0", &format!("10.1.{l}.10/24")],
            );
            self.sh(
                &host,
                &format!(
                    "ip route add default via 10.1.{l}.1; ip route add local 10.1.{l}.64/26 dev lo"
                ),
            );
            self.sh(&leaf, &format!("ip addr add 10.0.1.{l}/32 dev lo"));
            self.sh(&format!("spine{l}"), &format!("ip addr add 10.0.0.{l}/32 dev lo"));
            for s in 1..=2 {
                cable(
                    [&leaf, &format!("up{s}"), &format!("10.2.{l}{s}.1/31")],
                    [&format!("spine{s}"), &format!("down{l}"), &format!("10.2.{l}{s}.0/31")],
                );
                self.sh(&leaf, &format!("ip addr add 2001:db8:{l}{s}::1/64 dev up{s} nodad"));
                self.sh(
                    &format!("spine{s}"),
                    &format!("ip addr add 2001:db8:{l}{s}::2/64 dev down{l} nodad"),
                );
            }
        }
    }

    fn configure(&self, router: &str) {
        fs::create_dir(self.path(router, "")).unwrap();
        fs::set_permissions(self.path(router, ""), fs::Permissions::from_mode(0o777)).unwrap();
        let (is_leaf, own) = (router.starts_with("leaf"), &router[router.len() - 1..]);
        let mut bgp = format!(
            "router bgp 6500{}\n no bgp ebgp-requires-policy\n",
            if is_leaf { own } else { "0" }
        );
        for other in 1..=2 {
            let neighbour = if is_leaf {
                format!("10.2.{own}{other}.0")
            } else {
                format!("10.2.{other}{own}.1")
            };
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
            fs::write(self.path(router, &format!("{daemon}.conf")), text).unwrap();
        }
    }

    /// Makes the gateways' loopback addresses work in the router's namespace too.
    fn relay(&self, router: &str) {
        for address in self.cluster.server.split(',').map(str::to_owned) {
            let listener = self.within(router, || TcpListener::bind(&address).unwrap());
            std::thread::spawn(move || {
                for inner in listener.incoming().flatten() {
                    let Ok(outer) = TcpStream::connect(&address) else { continue };
                    for (mut from, mut to) in [(&inner, &outer), (&outer, &inner)]
                        .map(|(a, b)| (a.try_clone().unwrap(), b.try_clone().unwrap()))
                    {
                        to.set_nodelay(true).unwrap();
                        std::thread::spawn(move || {
                            (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))
                        });
                    }
                }
            });
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        for process in self.processes.values_mut() {
            _ = process.kill().and_then(|()| process.wait());
        }
        for node in ROUTERS.iter().chain(&["h1", "h2"]) {
            _ = Command::new("ip")
                .args(["netns", "del", &format!("{}{node}", self.prefix)])
                .status();
        }
        for router in ROUTERS.iter().filter(|_| std::thread::panicking()) {
            eprintln!(
                "--- {router}\n{}",
                fs::read_to_string(self.path(router, "agent.err")).unwrap_or_default()
            );
        }
    }
}
