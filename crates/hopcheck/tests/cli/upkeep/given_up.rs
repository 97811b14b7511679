//! Log nodes that were paused while a recovery gave them up, and that wake with their old log.

use super::members::{FIRST_THREE, run, start, write_file};
use super::{CONFIG, changes, copy_log_id, history, upkeep};
use crate::harness::{Background, Cluster, Run, eventually, free_ports};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::net::{TcpListener, TcpStream};

const GIVEN_UP: [&str; 2] = ["log2", "log3"];
const OLD_FILE: &str = "cluster/old.toml";

/// The new log has three changes, and the old one has the first two. The machines that were given up
/// have the file from before, `OLD_FILE`.
struct Recovered {
    /// Those of the new log that run, beginning with the chosen `log1`.
    nodes: Vec<Background>,
    old: [Background; 2],
    cluster: Cluster,
    _ports: TcpListener,
}

impl Recovered {
    /// The new file has `log1` and the nodes of `kept` as they were, and `new` at new addresses.
    fn with(kept: &[&str], new: &[&str]) -> Self {
        let (mut cluster, (port, _ports)) = (Cluster::fabric(&[]), free_ports());
        std::fs::copy(cluster.dir.path().join(CONFIG), cluster.dir.path().join(OLD_FILE)).unwrap();
        GIVEN_UP.iter().for_each(|name| cluster.kill(name));
        let old = GIVEN_UP.map(|name| start(&cluster, name, OLD_FILE));
        cluster.submit(&changes(1..=2)).exits(1);
        eventually("every log node has them", || {
            let lines = upkeep(&cluster, "log status --json").json();
            let ends = lines.iter().map(|it| it["status"]["last_index"].as_u64());
            (BTreeSet::from_iter(ends).len() == 1).then_some(())
        });
        signal(&old, Signal::SIGSTOP);
        cluster.kill("log1");
        let mut logs = vec![FIRST_THREE[0]];
        logs.extend(kept.iter().map(|name| (*name, None)));
        logs.extend(new.iter().copied().zip((port..).map(Some)));
        write_file(&cluster, "next.toml", &logs);
        let mut nodes = Vec::from_iter(new.iter().map(|name| start(&cluster, name, "next.toml")));
        eventually("the new nodes answer", || {
            let lines = run(&cluster, "log status --json", "next.toml").json();
            (lines.iter().filter(|it| it["status"].is_object()).count() == new.len()).then_some(())
        });
        let gone = Vec::from_iter(BTreeSet::from_iter(GIVEN_UP.iter().chain(new).copied()));
        let recover = format!("log recover --name log1 --give-up {}", gone.join(","));
        run(&cluster, &recover, "next.toml").exits(0);
        copy_log_id(&cluster, "next.toml", CONFIG);
        nodes.insert(0, start(&cluster, "log1", "next.toml"));
        for gateway in cluster.server.split(',') {
            eventually("the gateway follows the new log", || {
                let status =
                    Run::new(cluster.dir.path(), &["status", "--json", "--server", gateway], "");
                status.json().pop()?["restores"].get(0).map(drop)
            });
        }
        assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
        Self { nodes, old, cluster, _ports }
    }

    fn wake_the_old(&self) {
        signal(&self.old, Signal::SIGCONT);
    }

    fn is_ready(&self) -> bool {
        self.cluster.readiness("gateway1").starts_with("HTTP/1.1 200")
    }

    /// Pauses the first `count` of the new nodes, and lets the old ones elect a leader.
    fn let_the_old_log_run(&self, count: usize) {
        signal(&self.nodes[..count], Signal::SIGSTOP);
        eventually("the gateway has no leader", || (!self.is_ready()).then_some(()));
        self.wake_the_old();
    }

    fn await_refusal(&self) {
        eventually("the gateway has heard the old log's leader", || {
            assert!(!self.is_ready(), "the gateway follows the old log");
            self.cluster.readiness("gateway1").contains("leads another log").then_some(())
        });
    }

    fn assert_the_new_log_goes_on(&self) {
        signal(&self.nodes, Signal::SIGCONT);
        let run = self.cluster.run("submit", &["--deadline-ms", "120000", "-"], &changes(4..=4));
        assert_eq!(run.verdicts(), ["spine1 4 safe"]);
        assert_eq!(history(&self.cluster).len(), 4);
    }

    fn start_the_old_again_once_they_stop(&mut self, why: &str) {
        for node in &mut self.old {
            eventually("it has stopped", || node.try_wait().unwrap());
        }
        let _old = GIVEN_UP.map(|name| start(&self.cluster, name, OLD_FILE));
        eventually("both say why they wait", || {
            (upkeep(&self.cluster, "log status").stdout.matches(why).count() == 2).then_some(())
        });
    }

    fn restart_gateway(&mut self, file: &str) -> Background {
        self.cluster.kill("gateway1");
        let gateway = start(&self.cluster, "gateway1", file);
        let address = self.cluster.node("gateway1")["address"].as_str().unwrap().to_owned();
        eventually("it listens", || TcpStream::connect(&address).ok());
        gateway
    }
}

fn signal(nodes: &[Background], signal: Signal) {
    nodes.iter().for_each(|node| kill(Pid::from_raw(node.id().cast_signed()), signal).unwrap());
}

#[test]
fn gateways_do_not_go_back_to_old_machines_whose_names_new_ones_have() {
    let scene = Recovered::with(&[], &["log2", "log3"]);
    scene.let_the_old_log_run(3);
    scene.await_refusal();
    scene.assert_the_new_log_goes_on();
}

#[test]
fn gateways_do_not_go_back_to_an_old_log_that_a_member_of_the_new_leads() {
    let scene = Recovered::with(&GIVEN_UP, &["log4", "log5"]);
    scene.let_the_old_log_run(1);
    scene.await_refusal();
    scene.assert_the_new_log_goes_on();
}

#[test]
fn nor_does_a_gateway_that_starts_while_it_can_reach_a_node_of_the_new_log() {
    let mut scene = Recovered::with(&GIVEN_UP, &["log4", "log5"]);
    scene.let_the_old_log_run(1);
    let _gateway = scene.restart_gateway("next.toml");
    scene.await_refusal();
    scene.assert_the_new_log_goes_on();
}

#[test]
fn nor_does_one_that_starts_while_it_can_reach_only_the_old_log() {
    let mut scene = Recovered::with(&[], &["log2", "log3"]);
    scene.let_the_old_log_run(3);
    let _gateway = scene.restart_gateway(CONFIG);
    scene.await_refusal();
    scene.assert_the_new_log_goes_on();
}

#[test]
fn old_machines_that_get_the_new_file_stop_although_they_hear_no_holder_of_the_new_log() {
    let mut scene = Recovered::with(&[], &["log2", "log3"]);
    scene.let_the_old_log_run(3);
    scene.await_refusal();
    copy_log_id(&scene.cluster, "next.toml", OLD_FILE);
    scene.start_the_old_again_once_they_stop("no node within reach holds the log");
}

#[test]
fn old_machines_whose_names_new_ones_have_stop_when_they_wake() {
    let mut scene = Recovered::with(&[], &["log2", "log3"]);
    scene.wake_the_old();
    scene.start_the_old_again_once_they_stop("cluster file is out of date");
}
