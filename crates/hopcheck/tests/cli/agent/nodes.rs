//! Network namespaces, each with a folder, and the processes that run in them.

use crate::harness::{Cluster, eventually, hopcheck};
use nix::sched::{CloneFlags, setns};
use nix::sys::signal::Signal;
use std::collections::HashMap;
use std::fs::{self, File};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

/// What the manual says to collect.
const DUMPS: &str = r#"
ip -j -4 route show table all > route4.json; ip -j -6 route show table all > route6.json
ip -j -d addr > addr.json; ip -j -4 rule > rule4.json; ip -j -6 rule > rule6.json
ip -j netconf > netconf.json; nft -j list ruleset > nft.json; ip -j neigh show nud all > neigh.json
(cd /proc/sys; grep -H . net/ipv6/conf/*/disable_ipv6 net/ipv6/conf/*/keep_addr_on_down) | tr / . | sed 's/:/ = /' > sysctl6.txt
nft --debug=netlink list ruleset > nftables-bytecode.txt
iptables-nft-save > iptables.txt; ip6tables-nft-save > ip6tables.txt
iptables-legacy-save > iptables-legacy.txt; ip6tables-legacy-save > ip6tables-legacy.txt
ip xfrm policy > xfrm.txt; ip xfrm policy getdefault > xfrm-default.txt; tc qdisc > qdisc.txt
for dev in $(ls /sys/class/net); do for at in ingress egress root; do
  echo dev $dev $at; tc filter show dev $dev $at
done; done > tc-filters.txt
"#;

pub struct Nodes {
    pub dir: tempfile::TempDir,
    names: Vec<&'static str>,
    prefix: String,
    processes: HashMap<String, Child>,
}

impl Nodes {
    /// Each forwards, checks no reverse path, and calls routing table 200 `blue`.
    pub fn new(names: &[&'static str]) -> Nodes {
        let prefix = format!("hopcheck-{:08x}-", rand::random::<u32>());
        let dir = tempfile::tempdir().unwrap();
        fs::set_permissions(&dir, fs::Permissions::from_mode(0o777)).unwrap();
        fs::write(dir.path().join("rt_tables"), "255 local\n254 main\n253 default\n200 blue\n")
            .unwrap();
        let nodes = Nodes { dir, names: names.into(), prefix, processes: HashMap::new() };
        for node in names {
            fs::create_dir(nodes.path(node, "")).unwrap();
            fs::set_permissions(nodes.path(node, ""), fs::Permissions::from_mode(0o777)).unwrap();
            let add = ["netns", "add", &format!("{}{node}", nodes.prefix)];
            assert!(Command::new("ip").args(add).status().unwrap().success());
            nodes.sh(node, "ip link set lo up; cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 1 > ../ipv6/conf/all/forwarding; echo 1 > fib_multipath_hash_policy; echo 0 > conf/all/rp_filter; echo 0 > conf/default/rp_filter");
        }
        nodes
    }

    /// Each end is a node, its port, and the port's addresses with spaces between.
    pub fn cable(&self, a: [&str; 3], b: [&str; 3]) {
        self.sh(
            a[0],
            &format!(
                "ip link add name {} type veth peer name {} netns {}{}",
                a[1], b[1], self.prefix, b[0]
            ),
        );
        for [node, port, addresses] in [a, b] {
            self.sh(node, &format!("for it in {addresses}; do ip addr add $it dev {port} nodad 2> /dev/null; done; ip link set {port} up"));
        }
    }

    /// Puts the ends on one bridge, which is in the node `hub`.
    pub fn segment(&self, hub: &str, bridge: &str, ends: &[[&str; 3]]) {
        self.sh(hub, &format!("ip link add {bridge} type bridge; ip link set {bridge} up"));
        for &end in ends {
            let port = format!("{bridge}-{}", end[0]);
            self.cable(end, [hub, &port, ""]);
            self.sh(hub, &format!("ip link set {port} master {bridge}"));
        }
    }

    /// Waits until each port has its carrier and a checked link-local address. Those come a second or
    /// two after a cable, and an agent may have to call that time unchecked.
    pub fn until_settled(&self, node: &str) {
        eventually("the links have settled", || {
            let all = self.sh(node, "ip addr");
            let has_all = all.matches("inet6 fe80:").count() >= all.matches("link/ether").count();
            (has_all && !all.contains("tentative") && !all.contains("NO-CARRIER")).then_some(())
        });
    }

    /// Dumps the routers and imports them. Returns the folder with `network.json` and `base.jsonl`.
    pub fn import(&self, routers: &[&str], cabling: Option<&str>) -> PathBuf {
        let dir = tempfile::tempdir_in(&self.dir).unwrap().keep();
        for router in routers {
            let own = dir.join("dumps").join(router);
            fs::create_dir_all(&own).unwrap();
            self.sh(router, &format!("cd {}{DUMPS}", own.display()));
        }
        cabling.into_iter().for_each(|it| fs::write(dir.join("dumps/cabling.json"), it).unwrap());
        let import = ["import", "linux", "dumps", "--out", "model"];
        let output = hopcheck().current_dir(&dir).args(import).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        dir.join("model")
    }

    /// The command that runs the router's agent.
    pub fn agent(&self, router: &str, cluster: &Cluster) -> Command {
        let mut agent = self.command(router, hopcheck().get_program().to_str().unwrap());
        agent.args(["agent", "--json", "--switch", router, "--server", &cluster.server]);
        agent
    }

    /// Runs a shell command in a node, and returns what it prints.
    #[track_caller]
    pub fn sh(&self, node: &str, script: &str) -> String {
        let output = self.command(node, "sh").args(["-ec", script]).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs a function in a node's namespace. Sockets that it opens stay there.
    pub fn within<T: Send>(&self, node: &str, work: impl FnOnce() -> T + Send) -> T {
        let namespace = File::open(format!("/run/netns/{}{node}", self.prefix)).unwrap();
        let enter = || setns(namespace, CloneFlags::CLONE_NEWNET).map(|()| work()).unwrap();
        std::thread::scope(|scope| scope.spawn(enter).join().unwrap())
    }

    pub fn kill(&mut self, router: &str, name: &str) {
        let mut process = self.processes.remove(&format!("{router} {name}")).unwrap();
        process.kill().and_then(|()| process.wait()).unwrap();
    }

    pub fn signal(&self, router: &str, name: &str, signal: Signal) {
        let id = self.processes[&format!("{router} {name}")].id();
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(id.cast_signed()), signal).unwrap();
    }

    pub fn is_stopped(&self, router: &str, name: &str) -> bool {
        let id = self.processes[&format!("{router} {name}")].id();
        fs::read_to_string(format!("/proc/{id}/stat")).unwrap().contains(") T ")
    }

    /// `None` while it runs.
    pub fn exit_code(&mut self, router: &str, name: &str) -> Option<i32> {
        self.processes.get_mut(&format!("{router} {name}")).unwrap().try_wait().unwrap()?.code()
    }

    /// Stops a process as a service manager does, and waits until it has ended.
    pub fn stop(&mut self, router: &str, name: &str) {
        self.signal(router, name, Signal::SIGTERM);
        self.processes.remove(&format!("{router} {name}")).unwrap().wait().unwrap();
    }

    pub fn path(&self, router: &str, name: &str) -> String {
        format!("{}/{router}/{name}", self.dir.path().display())
    }

    pub fn spawn(&mut self, router: &str, name: &str, mut command: Command) {
        let file = |ending| File::create(self.path(router, &format!("{name}.{ending}"))).unwrap();
        let child =
            command.stdin(Stdio::null()).stdout(file("out")).stderr(file("err")).spawn().unwrap();
        self.processes.insert(format!("{router} {name}"), child);
    }

    pub fn command(&self, node: &str, program: &str) -> Command {
        let mut command = Command::new("ip");
        // The mount is this command's own.
        let names = self.dir.path().join("rt_tables");
        let mount =
            format!(r#"mount --bind {} /etc/iproute2/rt_tables; exec "$0" "$@""#, names.display());
        command.args([
            "netns",
            "exec",
            &format!("{}{node}", self.prefix),
            "sh",
            "-c",
            &mount,
            program,
        ]);
        command
    }

    /// Makes the gateways' loopback addresses work in the router's namespace too.
    pub fn relay(&self, router: &str, cluster: &Cluster) {
        for address in cluster.server.split(',').map(str::to_owned) {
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

impl Drop for Nodes {
    fn drop(&mut self) {
        for process in self.processes.values_mut() {
            _ = process.kill().and_then(|()| process.wait());
        }
        for node in &self.names {
            _ = Command::new("ip")
                .args(["netns", "del", &format!("{}{node}", self.prefix)])
                .status();
        }
        for router in self.names.iter().filter(|_| std::thread::panicking()) {
            eprintln!(
                "--- {router}\n{}",
                fs::read_to_string(self.path(router, "agent.err")).unwrap_or_default()
            );
        }
    }
}
