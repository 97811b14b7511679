//! A log of one node, which is replaced or grows.

use super::members::{FIRST_THREE, run, start, write_file};
use super::{CONFIG, changes, history, wipe};
use crate::harness::{Cluster, eventually, free_ports};
use hopcheck_net::{Config, Role};
use std::fs;
use std::process::Command;

/// It has two changes.
fn cluster_of_one_log_node() -> Cluster {
    let mut cluster = Cluster::fabric(&[]);
    for kept in [2, 1] {
        write_file(&cluster, "next.toml", &FIRST_THREE[..kept]);
        run(&cluster, "log members", "next.toml").exits(0);
    }
    let all = Config::load(&cluster.dir.path().join(CONFIG)).unwrap().nodes;
    all.iter().for_each(|node| cluster.kill(&node.name));
    write_file(&cluster, CONFIG, &FIRST_THREE[..1]);
    let kept = all.iter().filter(|node| node.role != Role::Log || node.name == "log1");
    kept.for_each(|node| cluster.restart(&node.name));
    cluster.submit(&changes(1..=2)).exits(1);
    cluster
}

#[test]
fn a_sole_log_node_is_replaced_by_adding_the_new_one_first() {
    let (mut cluster, (port, _claim)) = (cluster_of_one_log_node(), free_ports());
    let new = ("log4", Some(port));
    write_file(&cluster, "new.toml", &[new]);
    let alone = start(&cluster, "log4", "new.toml");
    eventually("it leads a log of its own", || {
        run(&cluster, "log status", "new.toml").stdout.contains(": leader;").then_some(())
    });
    let refusal = run(&cluster, "log members", "new.toml").exits(2).stderr;
    assert!(refusal.contains("first add the new one beside it"), "{refusal}");
    drop(alone);
    fs::remove_dir_all(cluster.folder().join(format!("log4-{port}"))).unwrap();

    write_file(&cluster, "both.toml", &[FIRST_THREE[0], new]);
    let _log4 = start(&cluster, "log4", "both.toml");
    run(&cluster, "log members", "both.toml").exits(0);
    run(&cluster, "log members", "new.toml").exits(0);
    cluster.kill("log1");
    let run = cluster.run("submit", &["--deadline-ms", "120000", "-"], &changes(3..=3));
    assert_eq!(run.verdicts(), ["spine1 3 unsafe loop"]);
    assert_eq!(history(&cluster).len(), 3);
}

#[test]
fn gateways_and_verifiers_find_the_next_leader_of_a_log_that_has_grown_from_one_node() {
    let (mut cluster, (port, _claim)) = (cluster_of_one_log_node(), free_ports());
    let (mut logs, mut nodes) = (vec![FIRST_THREE[0]], Vec::new());
    for (name, port) in [("log4", port), ("log5", port + 1)] {
        logs.push((name, Some(port)));
        write_file(&cluster, "next.toml", &logs);
        nodes.push(start(&cluster, name, "next.toml"));
        run(&cluster, "log members", "next.toml").exits(0);
    }
    cluster.submit(&changes(3..=3)).exits(1);
    cluster.kill("log1");
    let run = cluster.run("submit", &["--deadline-ms", "120000", "-"], &changes(4..=4));
    assert_eq!(run.verdicts(), ["spine1 4 safe"]);
}

/// Whether `log1` votes or waits, when it has been started with `both.toml`.
fn goes_on(cluster: &Cluster) -> bool {
    eventually("it votes or waits", || {
        let status =
            run(cluster, "log status --json", "both.toml").json().first()?["status"].clone();
        let waits = status["waiting_for"].to_string().contains("This disk has one log node");
        (waits || status["caught_up"] == true).then_some(!waits)
    })
}

#[test]
fn a_sole_log_node_that_restarts_with_a_new_one_in_its_file_names_it_and_waits() {
    let (mut cluster, (port, _claim)) = (cluster_of_one_log_node(), free_ports());
    cluster.kill("log1");
    write_file(&cluster, "both.toml", &[FIRST_THREE[0], ("log4", Some(port))]);
    let _log1 = start(&cluster, "log1", "both.toml");
    assert!(!goes_on(&cluster));
    assert!(run(&cluster, "log status", "both.toml").stdout.contains("no answer yet from log4"));
    let _log4 = start(&cluster, "log4", "both.toml");
    assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
}

/// Its last start has the same disk, file and silence as that of the test above.
#[test]
fn a_copy_of_its_disk_from_before_the_log_grew_loses_nothing() {
    let (mut cluster, (port, _claim)) = (cluster_of_one_log_node(), free_ports());
    cluster.kill("log1");
    let (disk, old) = (cluster.folder().join("log1"), cluster.dir.path().join("old"));
    assert!(Command::new("cp").arg("-r").args([&disk, &old]).status().unwrap().success());
    write_file(&cluster, "both.toml", &[FIRST_THREE[0], ("log4", Some(port))]);
    let both = ["log1", "log4"].map(|name| start(&cluster, name, "both.toml"));
    eventually("there is a leader", || {
        run(&cluster, "log status", "both.toml").stdout.contains(": leader;").then_some(())
    });
    run(&cluster, "log members", "both.toml").exits(0);
    cluster.submit(&changes(3..=3)).exits(1);
    drop(both);

    wipe(&cluster, "log1");
    fs::rename(old, disk).unwrap();
    let _log1 = start(&cluster, "log1", "both.toml");
    assert!(!goes_on(&cluster));
    let _log4 = start(&cluster, "log4", "both.toml");
    assert_eq!(history(&cluster).len(), 3);
}
