//! Log nodes that were paused while a recovery gave them up, and that wake with their old log.

use super::members::{FIRST_THREE, run, start, write_file};
use super::{changes, history, upkeep};
use crate::harness::{Background, Cluster, eventually, free_ports};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::net::TcpListener;

const GIVEN_UP: [&str; 2] = ["log2", "log3"];

/// The new log has three changes, and the old one has the first two.
struct Recovered {
    /// Those of the new log that run, beginning with the chosen `log1`.
    nodes: Vec<Background>,
    cluster: Cluster,
    _ports: TcpListener,
}

impl Recovered {
    /// The new file has `log1` and the nodes of `kept` as they were, and `new` at new addresses.
    fn with(kept: &[&str], new: &[&str]) -> Self {
        let (mut cluster, (port, _ports)) = (Cluster::fabric(&[]), free_ports());
        cluster.submit(&changes(1..=2)).exits(1);
        eventually("every log node has them", || {
            let lines = upkeep(&cluster, "log status --json").json();
            let ends = lines.iter().map(|it| it["status"]["last_index"].as_u64());
            (BTreeSet::from_iter(ends).len() == 1).then_some(())
        });
        GIVEN_UP.iter().for_each(|name| cluster.signal(name, Signal::SIGSTOP));
        cluster.kill("log1");
        let mut logs = vec![FIRST_THREE[0]];
        logs.extend(kept.iter().map(|name| (*name, None)));
        logs.extend(new.iter().copied().zip((port..).map(Some)));
        write_file(&cluster, "next.toml", &logs);
        let gone = Vec::from_iter(BTreeSet::from_iter(GIVEN_UP.iter().chain(new).copied()));
        let recover = format!("log recover --name log1 --give-up {}", gone.join(","));
        run(&cluster, &recover, "next.toml").exits(0);
        let running = ["log1"].iter().chain(new);
        let nodes = running.map(|name| start(&cluster, name, "next.toml")).collect();
        // This waits for every gateway and verifier that has yet to hear of the new log.
        eventually("the new log is followed", || {
            let status = cluster.status();
            let has_all = status["nodes"]
                .as_array()?
                .iter()
                .all(|it| it["caught_up"] == true || kept.iter().any(|name| it["name"] == *name));
            (status["restores"].get(0).is_some() && has_all).then_some(())
        });
        assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
        Self { nodes, cluster, _ports }
    }

    fn wake_the_old(&self) {
        GIVEN_UP.iter().for_each(|name| self.cluster.signal(name, Signal::SIGCONT));
    }

    fn is_ready(&self) -> bool {
        self.cluster.readiness("gateway1").starts_with("HTTP/1.1 200")
    }

    /// Pauses the first `count` of the new nodes, and lets the old ones elect a leader meanwhile.
    fn assert_gateways_wait_for_the_new_log(&self, count: usize) {
        signal(&self.nodes[..count], Signal::SIGSTOP);
        eventually("the gateway has no leader", || (!self.is_ready()).then_some(()));
        self.wake_the_old();
        eventually("the gateway has heard the old log's leader", || {
            assert!(!self.is_ready(), "the gateway follows the old log");
            self.cluster.readiness("gateway1").contains("leads another log").then_some(())
        });
        signal(&self.nodes[..count], Signal::SIGCONT);
        let run = self.cluster.run("submit", &["--deadline-ms", "120000", "-"], &changes(4..=4));
        assert_eq!(run.verdicts(), ["spine1 4 safe"]);
        assert_eq!(history(&self.cluster).len(), 4);
    }
}

fn signal(nodes: &[Background], signal: Signal) {
    nodes.iter().for_each(|node| kill(Pid::from_raw(node.id().cast_signed()), signal).unwrap());
}

#[test]
fn gateways_do_not_go_back_to_old_machines_whose_names_new_ones_have() {
    Recovered::with(&[], &["log2", "log3"]).assert_gateways_wait_for_the_new_log(3);
}

#[test]
fn gateways_do_not_go_back_to_an_old_log_that_has_a_member_of_the_new() {
    let scene = Recovered::with(&["log2"], &["log4"]);
    scene.assert_gateways_wait_for_the_new_log(2);
}

#[test]
fn old_machines_whose_names_new_ones_have_stop_when_they_wake() {
    let mut scene = Recovered::with(&[], &["log2", "log3"]);
    scene.wake_the_old();
    let cluster = &mut scene.cluster;
    let old_statuses = |cluster: &Cluster| {
        let lines = upkeep(cluster, "log status --json").json().into_iter();
        Vec::from_iter(lines.filter(|it| it["name"] != "log1").map(|it| it["status"].clone()))
    };
    let is_gone = |name| {
        let pid = cluster.node(name)["pid"].as_i64().unwrap();
        kill(Pid::from_raw(pid as i32), None).is_err()
    };
    eventually("both have stopped", || GIVEN_UP.into_iter().all(is_gone).then_some(()));
    GIVEN_UP.iter().for_each(|name| cluster.restart(name));
    eventually("both say why they wait", || {
        let says_why = |it: &serde_json::Value| it.to_string().contains("without this node");
        old_statuses(cluster).iter().all(says_why).then_some(())
    });
}
