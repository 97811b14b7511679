//! Two routers with static routes, two links between them, and a host on each. r2 needs no agent.
//!
//! Host N has 10.1.N.10 and fd01:N::10. Link L is 10.2.L.0/24 and fd02:L::/64, with router N at `N`.
//! Packets go to h2 by link 1, and come back by link 2.

use super::nodes::Nodes;
use crate::harness::{Cluster, eventually};
use serde_json::Value;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

pub const H2: &str = "10.1.2.10";
pub const H2_V6: &str = "fd01:2::10";
/// No comparison mends what the agent gets wrong.
pub const SELDOM: &[&str] = &["--compare-every-s", "3600"];

pub struct Pair {
    nodes: Nodes,
    pub cluster: Cluster,
    last_marker: AtomicU16,
}

impl Deref for Pair {
    type Target = Nodes;

    fn deref(&self) -> &Nodes {
        &self.nodes
    }
}

impl DerefMut for Pair {
    fn deref_mut(&mut self) -> &mut Nodes {
        &mut self.nodes
    }
}

impl Pair {
    pub fn wire() -> Nodes {
        let nodes = Nodes::new(&["r1", "r2", "h1", "h2"]);
        for node in ["r1", "r2", "h1", "h2"] {
            nodes.sh(node, "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad");
        }
        for l in 1..=2 {
            let [near, far] = [1, 2].map(|n| format!("10.2.{l}.{n}/24 fd02:{l}::{n}/64"));
            nodes.cable(["r1", &format!("up{l}"), &near], ["r2", &format!("up{l}"), &far]);
        }
        for (n, other) in [(1, 2), (2, 1)] {
            let (router, host) = (format!("r{n}"), format!("h{n}"));
            let [near, far] = [1, 10].map(|it| format!("10.1.{n}.{it}/24 fd01:{n}::{it}/64"));
            nodes.cable([&router, "host", &near], [&host, "eth", &far]);
            nodes.sh(
                &host,
                &format!(
                    "ip route add default via 10.1.{n}.1; ip route add default via fd01:{n}::1"
                ),
            );
            nodes.sh(&router, &format!("ip route add 10.1.{other}.0/24 via 10.2.{n}.{other}; ip route add fd01:{other}::/64 via fd02:{n}::{other}"));
        }
        ["r1", "r2"].iter().for_each(|router| nodes.until_settled(router));
        nodes
    }

    /// Runs a script on r1, and imports both routers. No agent runs yet.
    pub fn imported(script: &str) -> Pair {
        let nodes = Self::wire();
        nodes.sh("r1", script);
        Self::of(nodes)
    }

    /// Imports both routers as they are.
    pub fn of(nodes: Nodes) -> Pair {
        let model = nodes.import(&["r1", "r2"], None);
        let cluster = Cluster::start(&model.join("network.json"), &[]);
        cluster.run("load", &[model.join("base.jsonl").to_str().unwrap()], "").exits(0);
        let agentless = ["switch", "agentless", "--reason", "static", "r2", "--server"];
        let said =
            crate::harness::hopcheck().args(agentless).arg(&cluster.server).output().unwrap();
        assert!(said.status.success(), "{said:?}");
        ["r1", "r2"].iter().for_each(|router| nodes.relay(router, &cluster));
        Pair { nodes, cluster, last_marker: 0.into() }
    }

    /// Starts r1's agent, and waits until it has reported the tables.
    pub fn start_agent(&mut self, flags: &[&str]) {
        self.start_agent_on("r1", flags);
    }

    pub fn start_agent_on(&mut self, router: &str, flags: &[&str]) {
        let before = self.seq_of(router);
        let mut agent = self.agent(router, &self.cluster);
        agent.args(flags);
        self.spawn(router, "agent", agent);
        eventually("the agent has resynced", || {
            let last =
                self.cluster.run("history", &["--switch", router, "--limit", "20"], "").json();
            last.into_iter()
                .find(|it| it["seq"].as_u64() > Some(before) && it["ops"][0]["op"] == "clear")
        });
        self.until_known();
    }

    /// Runs `ip` commands on r1, one a line.
    pub fn batch(&self, commands: &str) {
        let path = self.path("r1", "batch");
        std::fs::write(&path, format!("{commands}\n")).unwrap();
        self.sh("r1", &format!("ip -batch {path}"));
    }

    /// Makes one more change, and waits until that has its verdict.
    pub fn until_all_is_reported(&self) {
        let dst = format!("fd99::{:x}/128", self.last_marker.fetch_add(1, Relaxed) + 1);
        self.batch(&format!("route add blackhole {dst}"));
        eventually("the last route is reported", || {
            self.cluster.run("show", &["r1", "--dst", &dst], "").stdout.contains(&dst).then_some(())
        });
        let position = self.cluster.status()["position"].as_u64();
        eventually("it is judged", || {
            (self.cluster.status()["stored"].as_u64() >= position).then_some(())
        });
    }

    /// Any change may be read late on a busy machine. But its doubt must have ended, and an agent that
    /// keeps up must date its changes.
    pub fn assert_dates_what_it_reads_in_time(&self) {
        eventually("a route is reported with no word about its time", || {
            let before = self.seq();
            self.until_all_is_reported();
            (self.seq() == before + 1).then_some(())
        });
        assert!(!self.shown().contains("undated"), "{}", self.shown());
    }

    pub fn shown(&self) -> String {
        self.cluster.run("show", &["r1"], "").exits(0).stdout
    }

    /// With the late findings.
    pub fn verdicts(&self) -> Vec<Value> {
        super::watched(&self.cluster)
    }

    pub fn seq(&self) -> u64 {
        self.seq_of("r1")
    }

    pub fn seq_of(&self, router: &str) -> u64 {
        let cut = self.cluster.run("cut", &[], "").exits(0).json();
        cut[0]["seqs"][router].as_u64().unwrap_or_default()
    }

    pub fn is_blind(&self) -> bool {
        self.cluster.status()["blind_spots"].as_array().is_some_and(|it| !it.is_empty())
    }

    pub fn until_known(&self) {
        eventually("no switch is blind", || (!self.is_blind()).then_some(()));
    }

    /// What `trace` says of a ping from h1: how its paths end, or `unmodelled` or `blind`.
    pub fn traced(&self, dst: &str) -> String {
        let (src, proto) =
            if dst.contains(':') { ("fd01:1::10", "58") } else { ("10.1.1.10", "1") };
        let flags =
            ["--from", "r1", "--port", "host", "--dst", dst, "--src", src, "--proto", proto];
        let trace = self.cluster.run("trace", &flags, "").json().remove(0);
        let list = |key: &str| trace[key].as_array().cloned().unwrap_or_default();
        let end = |path: &Value| path["end"].as_str().unwrap().to_owned();
        match () {
            () if !list("blind_spots").is_empty() => "blind".into(),
            () if !list("unmodelled").is_empty() => "unmodelled".into(),
            () => Vec::from_iter(list("paths").iter().map(end)).join("+"),
        }
    }

    pub fn pings(&self, dst: &str) -> bool {
        self.command("h1", "ping").args(["-c1", "-W1", dst]).output().unwrap().status.success()
    }

    /// Waits until `trace` says this, and a real ping arrives just if that is `delivered`.
    #[track_caller]
    pub fn until_traced(&self, dst: &str, end: &str) {
        eventually(&format!("{dst} is {end}"), || {
            (self.traced(dst) == end && self.pings(dst) == (end == "delivered")).then_some(())
        });
    }
}

/// Whether it says that a change was read late, as any may be on a busy machine.
pub fn is_undated(line: &Value) -> bool {
    line["meta"]["unchecked"].as_str().is_some_and(|it| it.contains("just when"))
}

/// Whether the agent says more than that: mostly, that it couldn't tell the router's states.
pub fn is_a_gap(line: &Value) -> bool {
    !line["meta"].is_null() && !is_undated(line)
}
