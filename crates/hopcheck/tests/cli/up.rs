//! `up`: who may ask its nodes, and those of its folder that aren't its children.

use crate::harness::{Cluster, base, change, eventually};
use nix::sys::signal::Signal;
use std::io::{Read, Write};
use std::net::TcpStream;

#[test]
fn up_resumes_after_it_was_killed_and_leaves_another_cluster_alone() {
    let (mut cluster, other) = (Cluster::fabric(&[]), Cluster::fabric(&[]));
    cluster.submit(&change("tor1", 1, &[])).exits(0);
    cluster.end_up(Signal::SIGKILL);
    cluster.resume();
    assert_eq!(cluster.run("cut", &[], "").exits(0).json()[0]["seqs"]["tor1"], 1);
    other.run("cut", &[], "").exits(0);
}

#[test]
fn up_stops_a_node_that_was_started_again_from_its_command() {
    let mut cluster = Cluster::fabric(&[]);
    let address = cluster.node("log2")["address"].as_str().unwrap().to_owned();
    cluster.kill("log2");
    cluster.restart("log2");
    eventually("the node listens", || TcpStream::connect(&address).ok());
    cluster.end_up(Signal::SIGTERM);
    assert!(TcpStream::connect(&address).is_err());
}

#[test]
fn without_tls_every_nodes_metrics_answer_only_to_local_names() {
    let cluster = Cluster::fabric(&[]);
    for name in ["gateway1", "log1", "verifier1"] {
        let node = cluster.node(name);
        let address = node["http"].as_str().or(node["address"].as_str()).unwrap().to_owned();
        let status = |path: &str, host: &str| {
            let (mut socket, mut answer) = (TcpStream::connect(&address).unwrap(), String::new());
            write!(socket, "GET {path} HTTP/1.0\r\nHost: {host}\r\n\r\n").unwrap();
            socket.read_to_string(&mut answer).unwrap();
            answer.split(' ').nth(1).unwrap().to_owned()
        };
        assert_eq!(status("/metrics", &address), "200", "{name}");
        assert_eq!(status("/metrics", "localhost:1"), "200", "{name}");
        assert_eq!(status("/metrics", "other.example"), "403", "{name}");
        assert_eq!(status("/healthz", "other.example"), "200", "{name}");
    }
}

#[test]
fn up_gets_ready_after_a_failed_load() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.run("load", &["-"], &(base() + "{}\n")).exits(2);
    cluster.stop();
    cluster.resume();
    cluster.run("load", &["-"], &base()).exits(0);
}
