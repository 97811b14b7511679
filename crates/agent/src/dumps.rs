//! Runs the commands whose output `import` takes, for all of a router but its routes.

mod ipsec;
mod nics;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::retry::thrice;
use crate::{bpf, netlink};

const REQUIRED: [(&str, &str); 6] = [
    ("addr.json", "ip -j -d addr"),
    ("rule4.json", "ip -j -4 rule"),
    ("rule6.json", "ip -j -6 rule"),
    ("netconf.json", "ip -j netconf"),
    ("qdisc.txt", "tc qdisc"),
    ("nft.json", "nft -j list ruleset"),
];
/// Each with the file in which the kernel lists the tables that are in use.
const LEGACY_TABLES: [(&str, &str, &str); 2] = [
    ("iptables-legacy.txt", "iptables-legacy-save", "/proc/net/ip_tables_names"),
    ("ip6tables-legacy.txt", "ip6tables-legacy-save", "/proc/net/ip6_tables_names"),
];
const LEGACY_ARP_TABLES: (&str, &str, &str) =
    ("arptables-legacy.txt", "arptables-legacy-save", "/proc/net/arp_tables_names");
const LEGACY_BRIDGE_TABLES: (&str, &str) = ("ebtables-legacy.txt", "ebtables-legacy-save");
/// These can have no filters.
const CLASSLESS: [&str; 8] = ["noqueue", "noop", "pfifo_fast", "pfifo", "bfifo", "mq", "fq", "tbf"];

/// A command that takes longer has failed.
const LONGEST: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
pub struct Dumps {
    /// Each with the name of its file.
    pub texts: Vec<(&'static str, String)>,
    /// What is there and couldn't be dumped, and why.
    pub unread: Vec<(&'static str, String)>,
    /// `nexthop_compat_mode` is 0.
    pub hides_next_hops: bool,
    /// Only to notice a change. `ip` lists them too.
    xdp: Vec<(u32, Vec<u8>)>,
}

impl Dumps {
    /// Those of which the kernel announces each change, and the legacy iptables, whose changes are noticed as soon.
    pub fn of_announced() -> anyhow::Result<Dumps> {
        let mut dumps = Dumps::default();
        for (name, command) in REQUIRED {
            dumps.texts.push((name, output(command)?));
        }
        LEGACY_TABLES.into_iter().for_each(|it| dumps.add_legacy_if_listed(it));
        dumps.texts.push(("tc-filters.txt", tc_filters(dumps.text("qdisc.txt"))?));
        if dumps.text("nft.json").contains(r#""rule":"#) {
            let bytecode = output("nft --debug=netlink list ruleset")?;
            dumps.texts.push(("nftables-bytecode.txt", bytecode));
        }
        // nft lists only the names of iptables's extensions, so without these they are unmodelled.
        for (name, command, family) in [
            ("iptables.txt", "iptables-nft-save", r#""family": "ip""#),
            ("ip6tables.txt", "ip6tables-nft-save", r#""family": "ip6""#),
        ] {
            if dumps.text("nft.json").contains(family) {
                let text = output_if(command, &["isn't on the PATH", "incompatible"]);
                dumps.texts.extend(text.ok().flatten().map(|text| (name, text)));
            }
        }
        // Each change of `disable_ipv6` adds or deletes an address, unless the port has none either way.
        let keys = ["disable_ipv6", "disable_policy", "force_forwarding"];
        dumps.texts.push(("sysctl6.txt", settings("ipv6", &keys)));
        let keys = ["arp_announce", "arp_ignore", "arp_filter", "disable_policy", "disable_xfrm"];
        dumps.texts.push(("sysctl4.txt", settings("ipv4", &keys)));
        if netlink::has_ipsec() {
            dumps.texts.push(("xfrm.txt", ipsec::listing()?));
            // Before Linux 5.15 there is no default but to accept.
            let default = output_if(
                "ip xfrm policy getdefault",
                &["is unknown", "Invalid argument", "not supported"],
            )?;
            dumps.texts.extend(default.map(|text| ("xfrm-default.txt", text)));
        }
        Ok(dumps)
    }

    /// Those that have to be polled. A command runs only if the kernel may have something for it to list.
    pub fn of_unannounced(links: &mut bpf::BpfLinks) -> Dumps {
        let mut dumps = Dumps::default();
        let file = |path| std::fs::read_to_string(path).ok().filter(|it| !it.is_empty());
        dumps.add_legacy_if_listed(LEGACY_ARP_TABLES);
        if file("/proc/modules").is_some_and(|it| it.contains("ebtable_")) {
            dumps.add_legacy(LEGACY_BRIDGE_TABLES);
        }
        let netfilter = links.netfilter_listing().unwrap_or_else(|why| {
            dumps.unread.push(("BPF on netfilter's hooks", why.into()));
            ""
        });
        match bpf::tcx_listing() {
            Ok(text) => dumps.texts.push(("bpf.txt", text + netfilter)),
            Err(error) => {
                dumps.unread.push(("tcx", format!("the agent may not call bpf(2): {error}")))
            }
        }
        match netlink::xdp_programs() {
            Ok(programs) => dumps.xdp = programs,
            Err(error) => dumps.unread.push(("XDP", format!("{error:#}"))),
        }
        match nics::listing() {
            Ok(text) if text.is_empty() => {}
            Ok(text) => dumps.texts.push(("ethtool.txt", text)),
            Err(error) => dumps.unread.push(("NIC filters", format!("{error:#}"))),
        }
        dumps.texts.extend(file("/proc/net/ip_vs").map(|text| ("ipvs.txt", text)));
        let mode = file("/proc/sys/net/ipv4/nexthop_compat_mode");
        dumps.hides_next_hops = mode.is_some_and(|it| it.trim() == "0");
        dumps
    }

    fn add_legacy_if_listed(&mut self, (name, command, list): (&'static str, &'static str, &str)) {
        // A list that only root may read could have anything.
        let lists_some = match std::fs::read_to_string(list) {
            Ok(tables) => !tables.is_empty(),
            Err(error) => error.kind() != ErrorKind::NotFound,
        };
        if lists_some {
            self.add_legacy((name, command));
        }
    }

    fn add_legacy(&mut self, (name, command): (&'static str, &'static str)) {
        match output(command) {
            Ok(text) => self.texts.push((name, text)),
            Err(error) => self.unread.push((command, format!("{error:#}"))),
        }
    }

    pub fn extend(&mut self, other: &Dumps) {
        self.texts.extend_from_slice(&other.texts);
        self.unread.extend_from_slice(&other.unread);
        self.hides_next_hops |= other.hides_next_hops;
    }

    /// How long it is at least until a member of an nftables set times out.
    pub fn shortest_lifetime(&self) -> Option<Duration> {
        let seconds = |rest: &str| {
            rest.trim_start().split(|it: char| !it.is_ascii_digit()).next()?.parse::<u32>().ok()
        };
        let all = self.text("nft.json").split(r#""expires":"#).skip(1).filter_map(seconds);
        all.min().map(|it| Duration::from_secs(it.into()))
    }

    /// Whether they differ only in dates, counters and the weights of IPVS's real servers.
    pub fn has_the_rules_of(&self, other: &Dumps) -> bool {
        (&self.unread, &self.xdp, self.hides_next_hops)
            == (&other.unread, &other.xdp, other.hides_next_hops)
            && self.rules().eq(other.rules())
    }

    fn rules(&self) -> impl Iterator<Item = &str> {
        let lines =
            self.texts.iter().flat_map(|(name, text)| [*name].into_iter().chain(text.lines()));
        let lines = lines.filter(|it| !it.starts_with('#')).map(|line| {
            let server = line.trim_start().strip_prefix("-> ");
            server.and_then(|it| it.split(' ').next()).unwrap_or(line)
        });
        lines.map(|it| it.rsplit_once(" [").filter(|_| it.starts_with(':')).map_or(it, |it| it.0))
    }

    /// The numbers of the routing tables that `ip rule` shows by an administrator's names.
    pub fn table_names(&self) -> anyhow::Result<BTreeMap<u32, String>> {
        let tables = |text: &str| {
            let rules: Vec<Value> = serde_json::from_str(text)?;
            anyhow::Ok(Vec::from_iter(
                rules.iter().map(|it| it["table"].as_str().map(String::from)),
            ))
        };
        let is_own = |name: &String| {
            name.parse::<u32>().is_err() && !matches!(name.as_str(), "local" | "main" | "default")
        };
        let mut names = BTreeMap::new();
        for (dump, command) in
            [("rule4.json", "ip -N -j -4 rule"), ("rule6.json", "ip -N -j -6 rule")]
        {
            let named = tables(self.text(dump))?;
            if named.iter().flatten().any(is_own) {
                // If the rules have changed in between, another reading follows.
                let pairs = tables(&output(command)?)?.into_iter().zip(named);
                names.extend(pairs.filter_map(|(number, name)| {
                    Some((number?.parse::<u32>().ok()?, name.filter(is_own)?))
                }));
            }
        }
        Ok(names)
    }

    fn text(&self, name: &str) -> &str {
        self.texts.iter().find(|it| it.0 == name).map_or("", |it| &it.1)
    }
}

/// Each interface's values of these keys, as `sysctl` prints them.
fn settings(family: &str, keys: &[&str]) -> String {
    let ports = std::fs::read_dir(format!("/proc/sys/net/{family}/conf"));
    let mut text = String::new();
    for port in ports.into_iter().flatten().flatten() {
        let name = port.file_name().to_string_lossy().replace('.', "/");
        for key in keys {
            let value = std::fs::read_to_string(port.path().join(key));
            text.extend(value.map(|value| format!("net.{family}.conf.{name}.{key} = {value}")));
        }
    }
    text
}

/// The filters of each qdisc, after a line that says whose they are.
fn tc_filters(qdiscs: &str) -> anyhow::Result<String> {
    let (mut places, mut leaves) = (BTreeSet::new(), String::new());
    for line in qdiscs.lines() {
        let ["qdisc", kind, handle, "dev", name, parent, ..] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            continue;
        };
        let own = match (kind, handle, parent) {
            ("ingress", ..) => vec!["ingress".into()],
            ("clsact", ..) => vec!["ingress".into(), "egress".into()],
            _ if CLASSLESS.contains(&kind) => vec![],
            // `tc filter show dev eth1 root` lists nothing.
            (_, "0:", "root") => vec![String::new()],
            (_, "0:", _) => vec![],
            ("htb", ..) => {
                let [inner, others] = htb_classes(name, handle)?;
                // No packet meets a leaf's filters.
                leaves.extend(others.iter().map(|it| format!("dev {name} parent {it}\n")));
                inner.iter().map(|it| format!("parent {it}")).collect()
            }
            _ => vec![format!("parent {handle}")],
        };
        places
            .extend(own.iter().map(|it: &String| format!("dev {name} {it}").trim_end().to_owned()));
    }
    // Most routers have none, which one process can show.
    let batch = String::from_iter(places.iter().map(|it| format!("filter show {it}\n")));
    if places.is_empty() || run("tc -batch -", &batch).is_ok_and(|it| it.is_empty()) {
        return Ok(String::from_iter(places.iter().map(|it| format!("{it}\n"))));
    }
    let listing = |place: &String| {
        // If it has gone, another reading follows.
        let text = output_if(&format!("tc filter show {place}"), &["Cannot find device"])?;
        Ok(text.map(|text| format!("{place}\n{text}")).unwrap_or_default())
    };
    places.iter().map(listing).chain([Ok(leaves)]).collect()
}

/// The qdisc with those of its classes that have others inside, and then its leaves.
fn htb_classes(name: &str, handle: &str) -> anyhow::Result<[BTreeSet<String>; 2]> {
    let classes = output_if(&format!("tc class show dev {name}"), &["Cannot find device"])?;
    let (mut inner, mut all) = (BTreeSet::from([handle.to_owned()]), BTreeSet::new());
    for line in classes.iter().flat_map(|it| it.lines()) {
        if let ["class", "htb", class, place, parent, ..] =
            Vec::from_iter(line.split_whitespace())[..]
        {
            all.insert(class.to_owned());
            inner.extend((place == "parent").then(|| parent.to_owned()));
        }
    }
    let leaves = &all - &inner;
    Ok([inner, leaves])
}

fn output(command: &str) -> anyhow::Result<String> {
    thrice(|| run(command, ""))
}

/// `None` if it fails with one of these excuses.
fn output_if(command: &str, excuses: &[&str]) -> anyhow::Result<Option<String>> {
    thrice(|| match run(command, "") {
        Err(error) if excuses.iter().any(|it| error.to_string().contains(it)) => Ok(None),
        done => done.map(Some),
    })
}

fn run(command: &str, input: &str) -> anyhow::Result<String> {
    let mut words = command.split(' ');
    let program = words.next().unwrap_or_default();
    let mut process = Command::new(program);
    process
        .args(words)
        .env("LC_ALL", "C")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut child = match process.spawn() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let package = match program {
                "ip" | "tc" => "iproute2",
                "nft" => "nftables",
                _ => program.split('-').next().unwrap_or_default(),
            };
            bail!("`{program}` isn't on the PATH; install {}", package.replace('6', ""))
        }
        child => child.with_context(|| format!("can't run `{program}`"))?,
    };
    let mut stdin = child.stdin.take().expect("it is piped");
    let output = std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input.as_bytes()));
        let (pid, (_running, ended)) =
            (Pid::from_raw(child.id().cast_signed()), mpsc::channel::<()>());
        scope.spawn(move || {
            if ended.recv_timeout(LONGEST) == Err(mpsc::RecvTimeoutError::Timeout) {
                _ = kill(pid, Signal::SIGKILL);
            }
        });
        child.wait_with_output()
    })?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`{command}` failed ({}): {}",
        output.status,
        complaint.trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
