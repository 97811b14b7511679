//! Open bugs: the ways to lose an acknowledged change. Each test is expected to fail.

use super::{CONFIG, changes, history, replace_log, upkeep, wipe};
use crate::harness::{Cluster, Run, eventually};
use std::fs;
use std::process::Command;

const LOGS: [&str; 3] = ["log1", "log2", "log3"];

/// Records one change, calls `before`, and records another. `lose` is called with all nodes stopped.
fn assert_both_are_kept(before: impl FnOnce(&mut Cluster), lose: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=1)).exits(1);
    before(&mut cluster);
    cluster.submit(&changes(2..=2)).exits(0);
    cluster.stop();
    lose(&cluster);
    cluster.resume();
    assert!(history(&cluster).len() == 2, "an acknowledged change is lost");
}

fn back_up(cluster: &mut Cluster) {
    upkeep(cluster, "log backup saved").exits(0);
}

#[test]
#[should_panic = "an acknowledged change is lost"]
fn old_copies_of_most_disks_lose_nothing() {
    let copy_all = |cluster: &Cluster| {
        for name in LOGS {
            let mut copy = Command::new("cp");
            copy.args(["-r", name, &format!("{name}.old")]).current_dir(cluster.folder());
            assert!(copy.status().unwrap().success());
        }
    };
    let put_back = |cluster: &Cluster| {
        for name in LOGS {
            wipe(cluster, name);
            let folder = cluster.folder().join(name);
            fs::rename(folder.with_extension("old"), folder).unwrap();
        }
    };
    assert_both_are_kept(|cluster| replace_log(cluster, copy_all), put_back);
}

#[test]
#[should_panic = "an acknowledged change is lost"]
fn a_recovery_from_a_minority_loses_nothing() {
    let stop_the_first = |cluster: &mut Cluster| {
        eventually("all have the base", || (cluster.status()["redundant"] == true).then_some(()));
        cluster.kill("log1");
    };
    assert_both_are_kept(stop_the_first, |cluster| {
        ["log2", "log3"].iter().for_each(|name| wipe(cluster, name));
        upkeep(cluster, "log recover --name log1 --give-up log2,log3").exits(0);
    });
}

#[test]
#[should_panic = "an acknowledged change is lost"]
fn a_restore_loses_nothing() {
    assert_both_are_kept(back_up, |cluster| {
        LOGS.iter().for_each(|name| wipe(cluster, name));
        upkeep(cluster, "log restore saved --name log1").exits(0);
    });
}

#[test]
#[should_panic = "an acknowledged change is lost"]
fn a_drill_at_the_clusters_own_addresses_displaces_nothing_that_is_older_than_it() {
    assert_both_are_kept(back_up, |cluster| {
        let (folder, spare) = (cluster.dir.path(), "cluster/spare/cluster.toml");
        fs::create_dir(cluster.folder().join("spare")).unwrap();
        fs::copy(folder.join(CONFIG), folder.join(spare)).unwrap();
        Run::new(folder, &["log", "restore", "saved", "--name", "log3", "--config", spare], "")
            .exits(0);
        wipe(cluster, "log3");
        fs::rename(cluster.folder().join("spare/log3"), cluster.folder().join("log3")).unwrap();
    });
}
