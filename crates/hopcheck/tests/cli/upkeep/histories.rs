//! Disks of different logs in one cluster: second foundings, drills, and restores that compete.

use super::members::{run, start};
use super::relays::Relays;
use super::{CONFIG, await_log_status, changes, history, replace_log, upkeep, wipe};
use crate::harness::{Cluster, change, eventually};
use std::fs;

const LOGS: [&str; 3] = ["log1", "log2", "log3"];
const DIVIDED: &str = "the disks hold different logs";

fn rename(cluster: &Cluster, from: &str, to: &str) {
    fs::rename(cluster.folder().join(from), cluster.folder().join(to)).unwrap();
}

fn assert_nothing_is_set_aside(cluster: &Cluster) {
    for name in LOGS {
        assert!(!cluster.folder().join(name).join("log/set-aside/segments").exists(), "{name}");
    }
}

#[test]
fn disks_that_are_mounted_one_at_a_time_bring_back_every_change() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=10)).exits(1);
    let before = history(&cluster);
    replace_log(&mut cluster, |it| {
        LOGS.iter().for_each(|name| rename(it, name, &format!("{name}.disk")))
    });
    eventually("a new log runs", || (cluster.status()["position"] == 0).then_some(()));

    for name in LOGS {
        cluster.kill(name);
        wipe(&cluster, name);
        rename(&cluster, &format!("{name}.disk"), name);
        cluster.restart(name);
        if name == "log1" {
            await_log_status(&cluster, DIVIDED);
            cluster.run("submit", &["--if-safe", "-"], &change("tor1", 1, &[])).exits(2);
        }
    }
    assert_eq!(cluster.submit(&changes(11..=11)).verdicts(), ["spine1 11 unsafe loop"]);
    assert_eq!(history(&cluster)[..10], before);
    assert_nothing_is_set_aside(&cluster);
}

#[test]
fn a_folder_from_a_drill_displaces_nothing() {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "log backup saved").exits(0);
    let file = fs::read_to_string(cluster.dir.path().join(CONFIG)).unwrap();
    fs::create_dir(cluster.folder().join("spare")).unwrap();
    for (host, seq) in [("127.0.0.2:", 1), ("127.0.0.1:", 3)] {
        cluster.submit(&changes(seq..=seq)).exits(1);
        cluster.stop();
        let spare = "cluster/spare/cluster.toml";
        fs::write(cluster.dir.path().join(spare), file.replace("127.0.0.1:", host)).unwrap();
        run(&cluster, "log restore saved --name log3 --drill", spare).exits(0);
        cluster.resume();
        let before = history(&cluster);

        replace_log(&mut cluster, |it| {
            wipe(it, "log3");
            rename(it, "spare/log3", "log3");
        });
        await_log_status(&cluster, DIVIDED);
        cluster.submit(&changes(seq + 1..=seq + 1)).exits(0);
        assert_eq!(history(&cluster)[..before.len()], before);
        assert_nothing_is_set_aside(&cluster);
        cluster.kill("log3");
        wipe(&cluster, "log3");
        cluster.restart("log3");
        eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    }
}

#[test]
fn a_majority_goes_on_after_a_restore_and_the_third_node_joins_later() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=1)).exits(1);
    upkeep(&cluster, "log backup saved").exits(0);
    cluster.submit(&changes(2..=2)).exits(0);
    LOGS.iter().for_each(|name| cluster.kill(name));
    wipe(&cluster, "log1");
    upkeep(&cluster, "log restore saved --name log1").exits(0);
    ["log1", "log2"].iter().for_each(|name| cluster.restart(name));
    await_log_status(&cluster, "no answer yet from log3. A restored or recovered log begins");
    cluster.kill("log1");
    upkeep(&cluster, "log restore saved --name log1 --give-up log2,log3").exits(0);
    cluster.restart("log1");
    await_log_status(&cluster, ": leader;");
    assert_eq!(history(&cluster).len(), 1);
    cluster.restart("log3");
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    assert_eq!(history(&cluster).len(), 1);
}

/// `drill` leaves a folder in `spare/log2`. That takes the place of one of the two disks which have
/// a later change, and the other is down.
fn assert_a_node_that_lags_keeps_its_log(drill: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "log backup saved").exits(0);
    fs::create_dir(cluster.folder().join("spare")).unwrap();
    LOGS.iter().for_each(|name| cluster.kill(name));
    drill(&mut cluster);
    LOGS.iter().for_each(|name| cluster.restart(name));
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    cluster.kill("log3");
    cluster.submit(&changes(1..=1)).exits(1);
    ["log1", "log2"].iter().for_each(|name| cluster.kill(name));
    wipe(&cluster, "log2");
    rename(&cluster, "spare/log2", "log2");
    ["log2", "log3"].iter().for_each(|name| cluster.restart(name));
    eventually("both wait", || {
        assert_nothing_is_set_aside(&cluster);
        (upkeep(&cluster, "log status").stdout.matches(DIVIDED).count() == 2).then_some(())
    });
    cluster.restart("log1");
    assert_eq!(cluster.submit(&changes(2..=2)).verdicts(), ["spine1 2 safe"]);
    assert_nothing_is_set_aside(&cluster);
}

#[test]
fn a_drills_follower_displaces_nothing_while_a_peer_is_silent() {
    assert_a_node_that_lags_keeps_its_log(|cluster| {
        let spare = "cluster/spare/cluster.toml";
        fs::copy(cluster.dir.path().join(CONFIG), cluster.dir.path().join(spare)).unwrap();
        run(cluster, "log restore saved --name log1", spare).exits(0);
        let _nodes = LOGS.map(|name| start(cluster, name, spare));
        eventually("the drill is whole", || {
            let lines = upkeep(cluster, "log status --json").json();
            let whole = lines.iter().filter(|it| it["status"]["has_recovered"] == true);
            (whole.count() == 3).then_some(())
        });
    });
}

#[test]
fn a_restore_into_a_spare_folder_displaces_nothing_while_a_peer_is_silent() {
    assert_a_node_that_lags_keeps_its_log(|cluster| {
        let (folder, spare) = (cluster.dir.path(), "cluster/spare/cluster.toml");
        fs::copy(folder.join(CONFIG), folder.join(spare)).unwrap();
        run(cluster, "log restore saved --name log2", spare).exits(0);
    });
}

#[test]
fn a_restore_goes_on_beside_a_drills_folder() {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "log backup saved").exits(0);
    LOGS.iter().for_each(|name| cluster.kill(name));
    LOGS.iter().for_each(|name| wipe(&cluster, name));
    upkeep(&cluster, "log restore saved --name log1").exits(0);
    let (folder, spare) = (cluster.dir.path(), "cluster/spare.toml");
    let file = fs::read_to_string(folder.join(CONFIG)).unwrap();
    fs::write(folder.join(spare), file.replace("127.0.0.1:", "127.0.0.2:")).unwrap();
    run(&cluster, "log restore saved --name log3 --drill", spare).exits(0);

    ["log1", "log3"].iter().for_each(|name| cluster.restart(name));
    await_log_status(&cluster, "this disk holds a later one");
    cluster.restart("log2");
    assert_eq!(cluster.submit(&changes(1..=1)).verdicts(), ["spine1 1 unsafe loop"]);
    assert_nothing_is_set_aside(&cluster);
}

#[test]
fn nodes_wait_for_the_new_cluster_file_and_go_on_once_they_have_it() {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "log backup saved").exits(0);
    cluster.submit(&changes(1..=2)).exits(1);
    LOGS.iter().for_each(|name| cluster.kill(name));
    wipe(&cluster, "log1");
    let [old, new] = [CONFIG, "cluster/log1.toml"].map(|it| cluster.dir.path().join(it));
    fs::copy(&old, &new).unwrap();
    let said = run(&cluster, "log restore saved --name log1", "cluster/log1.toml").exits(0).stdout;
    assert!(said.contains("now has `log_id = "), "{said}");
    let _log1 = start(&cluster, "log1", "cluster/log1.toml");
    LOGS[1..].iter().for_each(|name| cluster.restart(name));
    eventually("both wait", || {
        let status = upkeep(&cluster, "log status").stdout;
        (status.matches("cluster file is out of date").count() == 2).then_some(())
    });
    assert_nothing_is_set_aside(&cluster);

    fs::copy(new, old).unwrap();
    assert_eq!(cluster.submit(&change("spine1", 1, &[])).verdicts(), ["spine1 1 safe"]);
}

#[test]
fn of_restores_on_every_node_the_last_wins_and_the_others_are_kept() {
    let mut cluster = Cluster::fabric(&[]);
    for (seq, name) in (1..).zip(LOGS) {
        cluster.submit(&changes(seq..=seq));
        upkeep(&cluster, &format!("log backup of-{name}")).exits(0);
    }
    let all = history(&cluster);
    LOGS.iter().for_each(|name| cluster.kill(name));
    for name in ["log1", "log3", "log2"] {
        wipe(&cluster, name);
        upkeep(&cluster, &format!("log restore of-{name} --name {name} --give-up log3")).exits(0);
    }
    ["log1", "log2"].iter().for_each(|name| cluster.restart(name));
    await_log_status(&cluster, ": leader;");
    cluster.restart("log3");
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    assert_eq!(history(&cluster), all[..2]);

    cluster.stop();
    upkeep(&cluster, "log recover --name log2 --give-up log1,log3").exits(0);
    cluster.resume();
    for aside in ["set-aside", "set-aside.1"] {
        assert!(cluster.folder().join("log3/log").join(aside).join("segments").exists(), "{aside}");
    }
}

#[test]
fn a_recovery_does_not_vouch_for_steps_that_a_deposed_leader_never_committed() {
    let mut cluster = Cluster::fabric(&[]);
    let relays = Relays::insert(&mut cluster, std::time::Duration::ZERO);
    cluster.submit(&changes(1..=1)).exits(1);
    history(&cluster);
    // Its peers can't be reached, but it stays in office for long enough to take a change.
    let file = cluster.dir.path().join(CONFIG);
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    config.log.election_timeout_ms = 5000;
    replace_log(&mut cluster, |_| config.save(&file).unwrap());
    let leader =
        eventually("there is a leader", || Some(cluster.status()["leader"].as_str()?.to_owned()));
    relays.cut(&leader, &LOGS);
    cluster.run("submit", &["--deadline-ms", "2000", "-"], &change("tor1", 1, &[])).exits(3);

    let others: Vec<_> = LOGS.into_iter().filter(|name| *name != leader).collect();
    config.log = Default::default();
    let gateways = ["gateway1", "gateway2"];
    gateways.iter().for_each(|name| cluster.kill(name));
    replace_log(&mut cluster, |it| {
        config.save(&file).unwrap();
        others.iter().for_each(|name| wipe(it, name));
        upkeep(it, &format!("log recover --name {leader} --give-up {}", others.join(","))).exits(0);
        relays.heal();
    });
    gateways.iter().for_each(|name| cluster.restart(name));
    let restore = eventually("it is noted", || cluster.status()["restores"].get(0).cloned());
    assert_eq!(restore["kept_through"], 1);
}
