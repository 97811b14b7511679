//! Restores that follow one another, and recoveries of copied folders.

use super::members::run;
use super::{CONFIG, changes, history, replace_log, upkeep, wipe};
use crate::harness::{Background, Cluster, Run, change, eventually, free_ports, hopcheck};
use serde_json::json;
use std::fs;
use std::process::Stdio;

fn restore(cluster: &mut Cluster, backup: &str) {
    replace_log(cluster, |it| {
        wipe(it, "log1");
        upkeep(it, &format!("log restore {backup} --name log1")).exits(0);
    });
}

#[test]
fn a_second_restore_tells_what_it_lost_since_the_first() {
    let mut cluster = Cluster::fabric(&[]);
    for (seqs, backup) in [(1..=2, "monday"), (3..=6, "tuesday")] {
        cluster.submit(&changes(seqs)).exits(1);
        upkeep(&cluster, &format!("log backup {backup}")).exits(0);
    }
    let await_redundancy = |cluster: &Cluster| {
        eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    };
    restore(&mut cluster, "monday");
    await_redundancy(&cluster);
    cluster.submit(&String::from_iter((1..=6).map(|seq| change("tor1", seq, &[])))).exits(0);
    let list = |cluster: &Cluster, folder| {
        let words = ["log", "lost", folder, "--after=6", "--json"];
        let lines = Run::new(&cluster.folder(), &words, "").json();
        Vec::from_iter(lines.iter().filter_map(|it| it["position"].as_u64()))
    };
    eventually("log2 has them", || (list(&cluster, "log2/log") == [7, 8]).then_some(()));
    restore(&mut cluster, "tuesday");
    await_redundancy(&cluster);
    let lost = json!({"after": 2, "through": 8});
    eventually("the loss is known", || (cluster.status()["lost_branch"] == lost).then_some(()));
    eventually("it is listed", || {
        (list(&cluster, "log2/log/set-aside") == [3, 4, 5, 6, 7, 8]).then_some(())
    });
}

#[test]
fn a_joined_verifier_follows_a_restore() {
    let (mut cluster, (port, _reserved)) = (Cluster::fabric(&[]), free_ports());
    let mut join = hopcheck();
    join.current_dir(cluster.dir.path()).stderr(Stdio::null());
    join.args(["verifier", "join", "extra", "--config", CONFIG]);
    let _extra = Background::start(join.args(["--address", &format!("127.0.0.1:{port}")]));
    let await_extra = |cluster: &Cluster| {
        eventually("it has caught up", || {
            let nodes = cluster.status()["nodes"].as_array()?.clone();
            nodes.into_iter().find(|it| it["name"] == "extra" && it["caught_up"] == true)
        })
    };
    await_extra(&cluster);
    upkeep(&cluster, "log backup saved").exits(0);
    restore(&mut cluster, "saved");
    await_extra(&cluster);
}

#[test]
fn a_folder_that_is_recovered_elsewhere_needs_a_purpose() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.run("alerts", &["--webhook", "http://127.0.0.1:0/hook"], "").exits(0);
    cluster.submit(&changes(1..=2)).exits(1);
    let (before, name) = (history(&cluster), cluster.leader());
    cluster.stop();
    let (file, moved) = (cluster.dir.path().join(CONFIG), "cluster/moved.toml");
    let elsewhere = fs::read_to_string(file).unwrap().replace("127.0.0.1:", "127.0.0.2:");
    fs::write(cluster.dir.path().join(moved), elsewhere).unwrap();
    let recover = format!("log recover --name {name} --give-up log1,log2,log3");
    assert!(run(&cluster, &recover, moved).exits(2).stderr.contains("Give --drill"));
    run(&cluster, &format!("{recover} --drill"), moved).exits(0);
    super::copy_log_id(&cluster, moved, CONFIG);
    cluster.resume();
    crate::webhooks::until_failing(&cluster, "is a drill");
    assert_eq!(history(&cluster), before);
}
