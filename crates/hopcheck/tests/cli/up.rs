//! `up`, and the nodes of its folder that aren't its children.

use crate::harness::{Cluster, change, eventually};
use nix::sys::signal::Signal;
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
