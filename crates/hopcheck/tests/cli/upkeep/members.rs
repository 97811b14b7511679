//! Commands that are given a cluster file whose log nodes aren't the log's members.

use super::{CONFIG, await_log_status, changes, copy_log_id, history, upkeep, wipe};
use crate::harness::{Background, Cluster, Run, change, eventually, free_ports, hopcheck};
use hopcheck_net::{Config, Node, Role};
use nix::sys::signal::Signal;
use std::collections::BTreeSet;
use std::process::Stdio;
use std::{fs, thread, time};

/// Writes a copy of the cluster file with other log nodes. Those that have a port are new.
pub(super) fn write_file(cluster: &Cluster, file: &str, logs: &[(&str, Option<u16>)]) {
    let mut config = Config::load(&cluster.dir.path().join(CONFIG)).unwrap();
    config.nodes.retain(|it| it.role != Role::Log || logs.contains(&(&it.name, None)));
    for (name, port) in logs.iter().filter_map(|(name, port)| Some((name, (*port)?))) {
        let data_dir = Some(cluster.folder().join(format!("{name}-{port}")));
        let node = Node::new(*name, Role::Log, format!("127.0.0.1:{port}"));
        config.nodes.push(Node { data_dir, ..node });
    }
    config.save(&cluster.dir.path().join(file)).unwrap();
}

pub(super) fn run(cluster: &Cluster, words: &str, file: &str) -> Run {
    let args: Vec<_> = words.split(' ').chain(["--config", file]).collect();
    Run::new(cluster.dir.path(), &args, "")
}

pub(super) fn start(cluster: &Cluster, name: &str, file: &str) -> Background {
    let mut node = hopcheck();
    node.args(["node", "--name", name, "--config"]).arg(cluster.dir.path().join(file));
    Background::start(node.stderr(Stdio::null()))
}

pub(super) const FIRST_THREE: [(&str, Option<u16>); 3] =
    [("log1", None), ("log2", None), ("log3", None)];

#[test]
fn a_file_that_lacks_members_can_neither_stop_the_log_nor_drop_their_changes() {
    let mut cluster = Cluster::fabric(&["--log-nodes", "5"]);
    write_file(&cluster, "three.toml", &FIRST_THREE);
    cluster.submit(&changes(1..=1)).exits(1);
    ["log2", "log3"].iter().for_each(|name| cluster.kill(name));
    let refusal = run(&cluster, "log members", "three.toml").exits(2).stderr;
    assert!(refusal.contains("log2 and log3 are down"), "{refusal}");
    cluster.submit(&changes(2..=2)).exits(0);
    upkeep(&cluster, "log members").exits(0);

    cluster.stop();
    let recover = "log recover --name log1 --give-up log2,log3";
    let refusal = run(&cluster, recover, "three.toml").exits(2).stderr;
    assert!(refusal.contains("log4 votes") && refusal.contains("log5 votes"), "{refusal}");
    run(&cluster, &format!("{recover},log4,log5"), "three.toml").exits(0);
}

#[test]
fn a_recovery_does_not_overlook_a_node_that_a_peer_shows_as_being_added() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    cluster.kill("log1");
    write_file(&cluster, "next.toml", &[&FIRST_THREE[..], &[("log4", Some(port))]].concat());
    let mut members = hopcheck();
    members.current_dir(cluster.dir.path()).args(["log", "members", "--config", "next.toml"]);
    let _members = Background::start(&mut members);
    eventually("log2 knows of log4", || {
        let lines = upkeep(&cluster, "log status --json").json();
        lines.iter().find(|it| it["name"] == "log2" && it.to_string().contains("log4")).map(drop)
    });
    // For all that log2 can tell, the change has been committed since.
    cluster.kill("log3");
    let refusal = eventually("the log has stopped", || {
        let refusal = upkeep(&cluster, "log recover --name log1 --give-up log2,log3").exits(2);
        Some(refusal.stderr).filter(|it| !it.contains("the log is running"))
    });
    assert!(refusal.contains("log4 votes in this log, or is being added"), "{refusal}");
}

#[test]
fn a_leader_with_no_quorum_is_not_said_to_run_the_log() {
    let mut cluster = Cluster::fabric(&["--log-nodes", "5"]);
    cluster.submit(&changes(1..=1)).exits(1);
    let leader = cluster.leader();
    let logs = ["log1", "log2", "log3", "log4", "log5"];
    let others: Vec<_> = logs.into_iter().filter(|name| *name != leader).collect();
    others[..3].iter().for_each(|name| cluster.kill(name));
    await_log_status(&cluster, &format!("{leader}: knows of no leader"));
    // Its one follower hears it half of the time.
    for _ in 0..30 {
        let status = upkeep(&cluster, "log status");
        let claims = status.stdout.contains(": leader;");
        status.exits(if claims { 0 } else { 2 });
        thread::sleep(time::Duration::from_millis(50));
    }
}

#[test]
fn new_nodes_that_found_a_log_of_their_own_are_no_success() {
    let (cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    let new = [("log4", Some(port)), ("log5", Some(port + 1)), ("log6", Some(port + 2))];
    write_file(&cluster, "new.toml", &new);
    let _nodes = new.map(|(name, _)| start(&cluster, name, "new.toml"));
    eventually("they have a leader", || {
        run(&cluster, "log status", "new.toml").stdout.contains(": leader;").then_some(())
    });
    let refusal = run(&cluster, "log members", "new.toml").exits(2).stderr;
    assert!(refusal.contains("founded a log of their own"), "{refusal}");
    // These founders have a base, though no change yet.
    upkeep(&cluster, "log members").exits(0);
}

#[test]
fn a_name_can_be_used_again_at_another_address() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    cluster.submit(&changes(1..=2)).exits(1);
    cluster.kill("log3");
    wipe(&cluster, "log3");
    let mut node = None;
    for new in [("log4", Some(port)), ("log3", Some(port + 1))] {
        write_file(&cluster, "next.toml", &[FIRST_THREE[0], FIRST_THREE[1], new]);
        let started = start(&cluster, new.0, "next.toml");
        run(&cluster, "log members", "next.toml").exits(0);
        drop(node.replace(started));
    }
    // The old file doesn't have the leader's address then.
    eventually("the new node leads", || {
        let leader = cluster.leader();
        (leader == "log3").then_some(()).or_else(|| {
            cluster.signal(&leader, Signal::SIGSTOP);
            eventually("another leads", || (cluster.leader() != leader).then_some(()));
            cluster.signal(&leader, Signal::SIGCONT);
            None
        })
    });
    // It is not moved to another address, even one at which a node of its name answers.
    let _second = start(&cluster, "log3", CONFIG);
    let refusal = upkeep(&cluster, "log members").exits(2).stderr;
    assert!(refusal.contains("give a node at a new address a new name"), "{refusal}");
    cluster.kill("log1");
    assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
    assert_eq!(history(&cluster).len(), 3);
}

#[test]
fn a_name_that_is_used_again_stands_for_the_new_node_although_the_old_one_runs() {
    let (cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    cluster.submit(&changes(1..=2)).exits(1);
    let leader = cluster.leader();
    let moved = FIRST_THREE.iter().map(|it| it.0).find(|name| *name != leader).unwrap();
    let mut logs = Vec::from_iter(FIRST_THREE.into_iter().filter(|it| it.0 != moved));
    write_file(&cluster, "next.toml", &logs);
    run(&cluster, "log members", "next.toml").exits(0);
    logs.push((moved, Some(port)));
    write_file(&cluster, "next.toml", &logs);
    let _new = start(&cluster, moved, "next.toml");
    run(&cluster, "log members", "next.toml").exits(0);
    let lines = run(&cluster, "log status --json", "next.toml").json();
    let new = lines.iter().find(|it| it["name"] == moved).unwrap();
    assert!(new["status"]["last_index"].as_u64() > Some(2), "it votes with no entries: {lines:?}");
}

#[test]
fn a_node_that_is_moved_under_its_name_takes_part_only_once_its_peers_agree() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    cluster.submit(&changes(1..=1)).exits(1);
    write_file(&cluster, "moved.toml", &[FIRST_THREE[0], FIRST_THREE[1], ("log3", Some(port))]);
    cluster.kill("log1");
    let _nodes = ["log1", "log3"].map(|name| start(&cluster, name, "moved.toml"));
    let statuses = |cluster: &Cluster| {
        let lines = run(cluster, "log status --json", "moved.toml").json();
        let of = |name| lines.iter().find(|it| it["name"] == name).map(|it| it["status"].clone());
        ["log1", "log3"].map(|name| of(name).unwrap_or_default())
    };
    eventually("both say why they wait", || {
        let statuses = statuses(&cluster);
        assert!(statuses.iter().all(|it| it["caught_up"] != true), "two may lead: {statuses:?}");
        let why = |it: &serde_json::Value| it["waiting_for"].to_string();
        statuses.iter().all(|it| why(it).contains("and log2 has it at")).then_some(())
    });
    cluster.submit(&changes(2..=2)).exits(0);

    // The old process runs on, and no peer heeds it any more.
    cluster.kill("log2");
    let _log2 = start(&cluster, "log2", "moved.toml");
    eventually("they vote", || {
        statuses(&cluster).iter().all(|it| it["caught_up"] == true).then_some(())
    });
    await_log_status(&cluster, "two processes may have one name");
    assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
    assert_eq!(history(&cluster).len(), 3);
}

#[test]
fn nodes_that_each_dial_their_peers_at_other_addresses_agree_with_one_gone() {
    let mut cluster = Cluster::fabric(&["--log-nodes", "5"]);
    let logs = ["log1", "log2", "log3", "log4", "log5"];
    let file_of = |name: &str| format!("{name}.toml");
    for name in logs {
        cluster.kill(name);
        let mut config = Config::load(&cluster.dir.path().join(CONFIG)).unwrap();
        for peer in config.nodes.iter_mut().filter(|it| it.role == Role::Log && it.name != name) {
            let zeros = "0".repeat(name[3..].parse().unwrap());
            peer.address = peer.address.replace(':', &format!(":{zeros}"));
        }
        config.save(&cluster.dir.path().join(file_of(name))).unwrap();
    }
    let _nodes: Vec<_> = logs[..4].iter().map(|it| start(&cluster, it, &file_of(it))).collect();
    assert_eq!(cluster.submit(&changes(1..=1)).verdicts(), ["spine1 1 unsafe loop"]);
}

/// Recovers on `log1` with two new nodes, while the disks of the other two stay whole. Only
/// `next.toml` names the new log.
fn give_up_two(cluster: &mut Cluster, port: u16) -> [Background; 3] {
    cluster.submit(&changes(1..=2)).exits(1);
    eventually("every log node has them", || {
        let lines = upkeep(cluster, "log status --json").json();
        let ends = BTreeSet::from_iter(lines.iter().map(|it| it["status"]["last_index"].as_u64()));
        (ends.len() == 1).then_some(())
    });
    FIRST_THREE.iter().for_each(|it| cluster.kill(it.0));
    let logs = [FIRST_THREE[0], ("log4", Some(port)), ("log5", Some(port + 1))];
    write_file(cluster, "next.toml", &logs);
    run(cluster, "log recover --name log1 --give-up log2,log3,log4,log5", "next.toml").exits(0);
    let nodes = logs.map(|it| start(cluster, it.0, "next.toml"));
    eventually("the new log runs", || {
        (run(cluster, "log status", "next.toml").code == 0).then_some(())
    });
    nodes
}

#[test]
fn nodes_that_a_recovery_gave_up_stay_out_when_they_come_back() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    let _nodes = give_up_two(&mut cluster, port);
    ["log2", "log3"].iter().for_each(|name| cluster.restart(name));
    let both_wait = |why| {
        eventually(why, || {
            let lines = upkeep(&cluster, "log status --json").json();
            let old = Vec::from_iter(lines.iter().filter(|it| it["name"] != "log1"));
            assert!(
                old.iter().all(|it| it["status"]["caught_up"] != true),
                "two logs run: {old:?}"
            );
            old.iter().all(|it| it.to_string().contains(why)).then_some(())
        });
    };
    both_wait("cluster file is out of date");
    copy_log_id(&cluster, "next.toml", CONFIG);
    both_wait("without this node");
    eventually("the new log is followed", || cluster.status()["restores"].get(0).map(drop));
}

#[test]
fn gateways_do_not_go_over_to_a_log_that_former_members_run() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    cluster.submit(&changes(1..=2)).exits(1);
    let (mut logs, mut nodes) = (Vec::from(FIRST_THREE), Vec::new());
    for (place, name) in ["log4", "log5", "log6"].into_iter().enumerate() {
        let old = std::mem::replace(&mut logs[place], (name, Some(port + place as u16))).0;
        write_file(&cluster, "next.toml", &logs);
        nodes.push(start(&cluster, name, "next.toml"));
        run(&cluster, "log members", "next.toml").exits(0);
        cluster.kill(old);
        wipe(&cluster, old);
    }
    cluster.submit(&changes(3..=3)).exits(1);
    drop(nodes);
    FIRST_THREE.iter().for_each(|it| cluster.restart(it.0));
    eventually("the gateway has heard their leader", || {
        let readiness = cluster.readiness("gateway1");
        assert!(!readiness.contains("no base"), "it follows the empty log");
        readiness.contains("leads another log").then_some(())
    });
    let _nodes = Vec::from_iter(logs.iter().map(|it| start(&cluster, it.0, "next.toml")));
    assert_eq!(cluster.submit(&changes(4..=4)).verdicts(), ["spine1 4 safe"]);
    assert_eq!(history(&cluster).len(), 4);
}

#[test]
fn gateways_that_have_followed_a_log_with_no_base_go_on_to_the_real_one() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    cluster.submit(&changes(1..=2)).exits(1);
    let logs = [FIRST_THREE[0], FIRST_THREE[1], ("log4", Some(port))];
    write_file(&cluster, "next.toml", &logs);
    let log4 = start(&cluster, "log4", "next.toml");
    run(&cluster, "log members", "next.toml").exits(0);
    drop(log4);

    // All else starts again from the old file, with no disk mounted.
    cluster.stop();
    let folder = cluster.folder();
    let disks =
        FIRST_THREE.map(|(name, _)| [folder.join(name), folder.join(format!("{name}.disk"))]);
    disks.iter().for_each(|[mounted, away]| fs::rename(mounted, away).unwrap());
    cluster.resume();
    FIRST_THREE.iter().for_each(|it| cluster.kill(it.0));
    FIRST_THREE.iter().for_each(|it| wipe(&cluster, it.0));
    disks.iter().for_each(|[mounted, away]| fs::rename(away, mounted).unwrap());
    let _nodes = logs.map(|it| start(&cluster, it.0, "next.toml"));
    eventually("the gateway follows the real log", || {
        let readiness = cluster.readiness("gateway1");
        assert!(!readiness.contains("leads another log"), "{readiness}");
        readiness.starts_with("HTTP/1.1 200").then_some(())
    });
    assert_eq!(history(&cluster).len(), 2);
}

#[test]
fn up_leaves_a_file_alone_in_which_a_log_node_was_replaced() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    cluster.stop();
    let file = cluster.dir.path().join(CONFIG);
    let edited = fs::read_to_string(&file).unwrap().replace("log3", "log4");
    fs::write(&file, &edited).unwrap();
    let run = Run::new(cluster.dir.path(), &["up", "--dir=cluster", &format!("--port={port}")], "");
    assert!(run.exits(2).stderr.contains("`log4`, which `up` didn't make"));
    assert_eq!(fs::read_to_string(file).unwrap(), edited);
}

#[test]
fn a_verifier_that_was_retired_and_stopped_is_not_awaited_by_the_next_leader() {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "verifier retire verifier3").exits(0);
    cluster.kill("verifier3");
    let is_listed = |cluster: &Cluster| {
        let nodes = eventually("a status", || cluster.status()["nodes"].as_array().cloned());
        nodes.iter().any(|node| node["name"] == "verifier3")
    };
    eventually("it is forgotten", || (!is_listed(&cluster)).then_some(()));
    // The map that says so is logged ahead of this.
    cluster.submit(&changes(1..=1)).exits(1);
    let leader = cluster.leader();
    cluster.kill(&leader);
    assert!(!is_listed(&cluster));
    cluster.restart("verifier3");
    eventually("it has joined again", || is_listed(&cluster).then_some(()));
}

#[test]
fn gateways_follow_a_restore_although_each_log_node_has_its_own_way_to_its_peers() {
    let mut cluster = Cluster::fabric(&[]);
    let logs = FIRST_THREE.map(|it| it.0);
    for (name, host) in logs.into_iter().zip(["127.1", "127.0.1", "localhost"]) {
        let mut config = Config::load(&cluster.dir.path().join(CONFIG)).unwrap();
        for peer in config.nodes.iter_mut().filter(|it| it.role == Role::Log && it.name != name) {
            peer.address = peer.address.replace("127.0.0.1", host);
        }
        config.save(&cluster.dir.path().join(name)).unwrap();
        cluster.kill(name);
    }
    // It takes a restore after which another node leads, and they are all tried.
    let mut nodes = logs.map(|name| start(&cluster, name, name));
    for (seq, chosen) in (1..).zip(logs) {
        let submit = ["--deadline-ms", "120000", "-"];
        let record = || cluster.run("submit", &submit, &change("tor1", seq, &[])).exits(0);
        upkeep(&cluster, &format!("log backup saved{seq}")).exits(0);
        record();
        drop(nodes);
        logs.iter().for_each(|name| wipe(&cluster, name));
        run(&cluster, &format!("log restore saved{seq} --name {chosen} --take-over"), chosen)
            .exits(0);
        logs.iter().chain(&[CONFIG]).for_each(|file| copy_log_id(&cluster, chosen, file));
        nodes = logs.map(|name| start(&cluster, name, name));
        record();
    }
}

#[test]
fn a_node_can_be_replaced_after_a_restore_at_other_addresses() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    upkeep(&cluster, "log backup saved").exits(0);
    cluster.stop();
    let mut logs = [("log1", Some(port)), ("log2", Some(port + 1)), ("log3", Some(port + 2))];
    write_file(&cluster, "moved.toml", &logs);
    let refusal = run(&cluster, "log restore saved --name log1", "moved.toml").exits(2).stderr;
    assert!(refusal.contains("Give --drill"), "{refusal}");
    run(&cluster, "log restore saved --name log1 --take-over", "moved.toml").exits(0);
    copy_log_id(&cluster, "moved.toml", CONFIG);
    let mut nodes = logs.map(|(name, _)| Some(start(&cluster, name, "moved.toml")));
    let await_whole = |file| {
        eventually("the log is whole", || {
            let lines = run(&cluster, "log status --json", file).json();
            (lines.iter().filter(|it| it["status"]["caught_up"] == true).count() == 3).then_some(())
        });
    };
    await_whole("moved.toml");
    logs[2] = ("log4", Some(port + 3));
    write_file(&cluster, "next.toml", &logs);
    let _new = start(&cluster, "log4", "next.toml");
    // It would hang, so it isn't waited for.
    let mut members = hopcheck();
    members.current_dir(cluster.dir.path()).args(["log", "members", "--config", "next.toml"]);
    let _members = Background::start(&mut members);
    eventually("log4 has taken the place of log3", || {
        // All must say so: until log4 has joined, it lists the members of its own file.
        let lines = run(&cluster, "log status --json", "next.toml").json();
        let lists = lines.iter().filter_map(|it| it["status"]["members"].as_array());
        let names = logs.map(|it| it.0);
        let agreeing = lists.filter(|all| all.iter().map(|it| &it["name"]).eq(names.iter()));
        (agreeing.count() == logs.len()).then_some(())
    });
    await_whole("next.toml");

    // The backup's snapshot, which log2 then copies, has log3 at its first address.
    nodes[1..].fill_with(|| None);
    fs::remove_dir_all(cluster.folder().join(format!("log2-{}", port + 1))).unwrap();
    let _emptied = start(&cluster, "log2", "next.toml");
    await_whole("next.toml");
}
