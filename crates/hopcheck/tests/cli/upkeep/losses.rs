//! The ways to lose an acknowledged change, and how each loss shows.

use super::{await_log_status, changes, history, replace_log, upkeep, wipe};
use crate::harness::{Cluster, Run, change, eventually};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use std::fs;
use std::process::Command;

const LOGS: [&str; 3] = ["log1", "log2", "log3"];

/// It has recorded one change before `between`, and another since.
fn with_two_changes(between: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=1)).exits(1);
    between(&mut cluster);
    // So the first gateway knows of it. The others hear with the leader's next beat.
    let first = cluster.server.split(',').next().unwrap();
    Run::new(cluster.dir.path(), &["submit", "--server", first, "-"], &changes(2..=2)).exits(0);
    cluster
}

/// The steps after position 1 in a copy of the log.
fn lost_in(cluster: &Cluster, folder: &str) -> Vec<Value> {
    Run::new(&cluster.folder(), &["log", "lost", folder, "--after=1", "--json"], "").exits(0).json()
}

fn second_step() -> [Value; 1] {
    [json!({"position": 2, "changes": [changes(2..=2).parse::<Value>().unwrap()]})]
}

fn await_loss_of_the_second(cluster: &Cluster) {
    eventually("the loss is known", || {
        let restore = cluster.status()["restores"][0].clone();
        (restore["kept_through"] == 1 && restore["lost_through"] == 2).then_some(())
    });
    assert_eq!(history(cluster).len(), 1);
}

/// The folders `log1.old` and so on have only the first of its two changes.
fn with_old_copies() -> Cluster {
    with_two_changes(|cluster| {
        history(cluster);
        replace_log(cluster, |cluster| {
            for name in LOGS {
                let mut copy = Command::new("cp");
                copy.args(["-r", name, &format!("{name}.old")]).current_dir(cluster.folder());
                assert!(copy.status().unwrap().success());
            }
        });
    })
}

/// Leaves the current disks as `log1.new` and so on.
fn roll_back(cluster: &mut Cluster) {
    replace_log(cluster, |cluster| {
        for name in LOGS {
            let folder = cluster.folder().join(name);
            fs::rename(&folder, folder.with_extension("new")).unwrap();
            fs::rename(folder.with_extension("old"), folder).unwrap();
        }
    });
}

#[test]
fn a_rollback_is_noticed_after_the_log_has_passed_its_old_end() {
    let mut cluster = with_old_copies();
    let others = ["gateway2", "verifier1", "verifier2", "verifier3"];
    cluster.signal("gateway1", Signal::SIGSTOP);
    others.iter().for_each(|name| cluster.kill(name));
    roll_back(&mut cluster);
    others.iter().for_each(|name| cluster.restart(name));
    let forked = change("spine1", 2, &[]) + &change("spine1", 3, &[]);
    let second = cluster.server.split(',').nth(1).unwrap();
    let run = Run::new(cluster.dir.path(), &["submit", "--json", "--server", second, "-"], &forked);
    assert_eq!(run.verdicts(), ["spine1 2 safe", "spine1 3 safe"]);
    // Nor does it matter who leads by then.
    replace_log(&mut cluster, |_| {});
    cluster.signal("gateway1", Signal::SIGCONT);
    await_log_status(&cluster, "rolled back: the log had reached position 2");
}

#[test]
fn a_log_whose_disks_were_all_rolled_back_stops_until_it_is_recovered() {
    let mut cluster = with_old_copies();
    roll_back(&mut cluster);
    eventually("the gateway says why", || {
        let readiness = cluster.readiness("gateway1");
        readiness.contains("rolled back: the log had reached position 2").then_some(())
    });
    // No restart ends that, even of those who noticed.
    let others = ["gateway1", "gateway2", "verifier1", "verifier2", "verifier3"];
    others[1..].iter().for_each(|name| cluster.kill(name));
    cluster.signal("gateway1", Signal::SIGSTOP);
    replace_log(&mut cluster, |_| {});
    others[1..].iter().for_each(|name| cluster.restart(name));
    await_log_status(&cluster, "rolled back");
    upkeep(&cluster, "log status").exits(2);
    let (forked, second) = (change("spine1", 2, &[]), cluster.server.split(',').nth(1).unwrap());
    let submit = ["submit", "--server", second, "--deadline-ms=1500", "-"];
    Run::new(cluster.dir.path(), &submit, &forked).exits(3);
    // It may still have that change.
    cluster.kill("gateway2");
    cluster.signal("gateway1", Signal::SIGCONT);

    replace_log(&mut cluster, |it| {
        upkeep(it, "log recover --name log1 --give-up log2,log3").exits(0);
    });
    await_loss_of_the_second(&cluster);
    assert_eq!(cluster.submit(&forked).verdicts(), ["spine1 2 safe"]);
}

/// Gives these nodes their current disks.
fn put_back(cluster: &Cluster, names: &[&str]) {
    for name in names {
        wipe(cluster, name);
        let folder = cluster.folder().join(name);
        fs::rename(folder.with_extension("new"), folder).unwrap();
    }
}

fn least_term(cluster: &Cluster) -> Option<u64> {
    let lines = upkeep(cluster, "log status --json").json();
    lines.iter().map(|it| it["status"]["last_term"].as_u64()).min().flatten()
}

/// Lets the rolled-back log win more elections than the current one had. Then the first `count`
/// nodes get their current disks back, and `rest` says what becomes of the other old disks.
fn with_current_disks_back(count: usize, rest: impl FnOnce(&Cluster)) -> Cluster {
    let mut cluster = with_old_copies();
    let current_term = eventually("all answer", || least_term(&cluster));
    roll_back(&mut cluster);
    eventually("every node has halted", || {
        let said = upkeep(&cluster, "log status").stdout;
        (said.matches("the log had reached position 2").count() == LOGS.len()).then_some(())
    });
    while least_term(&cluster) < Some(current_term + 4) {
        replace_log(&mut cluster, |_| {});
        await_log_status(&cluster, "rolled back");
    }
    replace_log(&mut cluster, |cluster| {
        put_back(cluster, &LOGS[..count]);
        rest(cluster);
    });
    cluster
}

#[test]
fn a_rolled_back_log_goes_on_with_most_current_disks_and_an_empty_one() {
    let cluster = with_current_disks_back(2, |cluster| wipe(cluster, "log3"));
    assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
    assert_eq!(history(&cluster).len(), 3);
}

fn assert_nothing_is_lost_and_log3_can_rejoin(cluster: &mut Cluster) {
    assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
    assert_eq!(history(cluster).len(), 3);

    cluster.kill("log3");
    wipe(cluster, "log3");
    cluster.restart("log3");
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
}

/// Raft alone would take the old disk's later terms for the more complete log.
#[test]
fn a_rolled_back_disk_that_stays_does_not_overwrite_the_current_ones() {
    let mut cluster = with_current_disks_back(2, |_| {});
    await_log_status(&cluster, "the data of log3 was rolled back");
    assert_nothing_is_lost_and_log3_can_rejoin(&mut cluster);
}

#[test]
fn a_sole_current_disk_waits_beside_rolled_back_ones_and_can_be_recovered_from() {
    let mut cluster = with_current_disks_back(1, |_| {});
    await_log_status(&cluster, "the data of log2 and log3 was rolled back");
    await_log_status(&cluster, "the log had reached position 2");
    replace_log(&mut cluster, |it| {
        upkeep(it, "log recover --name log1 --give-up log2,log3").exits(0);
    });
    assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
    assert_eq!(history(&cluster).len(), 3);
}

/// log3 follows the rolled-back log into later terms than the current one had, and is down when
/// that halts. So its disk has no mark.
fn with_a_halt_that_log3_missed() -> Cluster {
    let mut cluster = with_old_copies();
    let current_term = eventually("all answer", || least_term(&cluster));
    let witnesses = ["gateway1", "gateway2", "verifier1", "verifier2", "verifier3"];
    witnesses.iter().for_each(|name| cluster.signal(name, Signal::SIGSTOP));
    roll_back(&mut cluster);
    let all_follow = |cluster: &Cluster| {
        let lines = upkeep(cluster, "log status --json").json();
        let follows = |it: &Value| it["leader"].is_string() && it["has_recovered"] == true;
        least_term(cluster).filter(|_| lines.iter().all(|it| follows(&it["status"])))
    };
    while eventually("all follow a leader", || all_follow(&cluster)) < current_term + 4 {
        replace_log(&mut cluster, |_| {});
    }
    cluster.kill("log3");
    witnesses.iter().for_each(|name| cluster.signal(name, Signal::SIGCONT));
    eventually("the other two have halted", || {
        let said = upkeep(&cluster, "log status").stdout;
        (said.matches("the log had reached position 2").count() == 2).then_some(())
    });
    LOGS[..2].iter().for_each(|name| cluster.kill(name));
    cluster
}

#[test]
fn an_old_disk_that_missed_the_halt_does_not_overwrite_the_current_ones() {
    let mut cluster = with_a_halt_that_log3_missed();
    put_back(&cluster, &LOGS[..2]);
    LOGS.iter().for_each(|name| cluster.restart(name));
    await_log_status(&cluster, "this disk contradicts the data of log1 and log2");
    assert_nothing_is_lost_and_log3_can_rejoin(&mut cluster);
}

#[test]
fn nor_does_a_disk_that_missed_the_halt_overwrite_a_sole_current_one() {
    let mut cluster = with_a_halt_that_log3_missed();
    put_back(&cluster, &["log1"]);
    wipe(&cluster, "log2");
    LOGS.iter().for_each(|name| cluster.restart(name));
    await_log_status(&cluster, "this disk contradicts the data of log3");
    replace_log(&mut cluster, |it| {
        upkeep(it, "log recover --name log1 --give-up log2,log3").exits(0);
    });
    assert_eq!(cluster.submit(&changes(3..=3)).verdicts(), ["spine1 3 unsafe loop"]);
    assert_eq!(history(&cluster).len(), 3);
}

#[test]
fn a_recovery_from_a_minority_says_what_it_lost() {
    let mut cluster = with_two_changes(|cluster| {
        history(cluster);
        eventually("all have the change", || {
            let lines = upkeep(cluster, "log status --json").json();
            let ends = Vec::from_iter(lines.iter().map(|it| &it["status"]["last_index"]));
            ends.iter().all(|it| *it == ends[0]).then_some(())
        });
        cluster.kill("log1");
    });
    LOGS[1..].iter().for_each(|name| cluster.kill(name));
    fs::rename(cluster.folder().join("log2"), cluster.folder().join("moved")).unwrap();
    wipe(&cluster, "log3");
    upkeep(&cluster, "log recover --name log1 --give-up log2,log3").exits(0);
    LOGS.iter().for_each(|name| cluster.restart(name));
    await_loss_of_the_second(&cluster);
    assert_eq!(lost_in(&cluster, "moved/log"), second_step());
}

#[test]
fn what_a_restore_lost_is_listed_from_the_data_that_was_set_aside() {
    let mut cluster = with_two_changes(|cluster| _ = upkeep(cluster, "log backup saved").exits(0));
    let leader = cluster.leader();
    let chosen = LOGS.into_iter().find(|name| *name != leader).unwrap();
    replace_log(&mut cluster, |it| {
        wipe(it, chosen);
        upkeep(it, &format!("log restore saved --name {chosen}")).exits(0);
    });
    await_loss_of_the_second(&cluster);
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    assert_eq!(lost_in(&cluster, &format!("{leader}/log/set-aside")), second_step());
}

#[test]
fn a_change_that_a_later_leader_overwrites_is_listed_with_a_waiver_for_what_it_expected() {
    let mut cluster = Cluster::fabric(&[]);
    let is_whole = |it: &Cluster| (it.status()["redundant"] == true).then_some(());
    let lists =
        |lines: Vec<Value>, line: &Value| lines.into_iter().find(|it| it["changes"][0] == *line);
    let expect = json!([{"kind": "black_hole", "match": {"dst": "10.9.0.0/16"}}]);
    cluster.submit(&change("tor1", 1, &[])).exits(0);
    // A leader that is left alone takes a change only until it notices that.
    let mut seqs = 2..;
    let (leader, line) = eventually("a leader alone has stored a change", || {
        eventually("it is whole", || is_whole(&cluster));
        let line = json!({"switch": "tor1", "seq": seqs.next(), "ops": [], "expect": expect});
        let leader = cluster.leader();
        LOGS.iter().filter(|it| **it != leader).for_each(|it| cluster.signal(it, Signal::SIGSTOP));
        crate::late_copies::post(&cluster, "changes?deadline_ms=500", &line.to_string());
        LOGS.iter().for_each(|name| cluster.kill(name));
        let is_stored = lists(lost_in(&cluster, &format!("{leader}/log")), &line).is_some();
        if is_stored {
            let folder = cluster.folder().join(&leader);
            fs::rename(&folder, folder.with_extension("new")).unwrap();
        }
        LOGS.iter().for_each(|name| cluster.restart(name));
        if !is_stored {
            // Or the next try would be held behind this `seq`.
            cluster.submit(&line.to_string()).exits(0);
        }
        is_stored.then_some((leader, line))
    });
    eventually("the others have gone on", || is_whole(&cluster));
    cluster.kill(&leader);
    put_back(&cluster, &[&leader]);
    cluster.restart(&leader);

    let aside = format!("{leader}/log/set-aside");
    let list = |more: &[&str]| {
        Run::new(&cluster.folder(), &[&["log", "lost", &aside, "--after=0"], more].concat(), "")
    };
    let lost = eventually("it is listed", || lists(list(&["--json"]).json(), &line));
    assert_eq!(lost["overwritten"], true);
    let text = list(&[]).exits(0).stdout;
    let waive = text.lines().find_map(|it| it.strip_prefix("hopcheck waive ")).expect(&text);
    let options = Vec::from_iter(waive.split(' ').take(3).map(|it| it.trim_matches('\'')));
    cluster.run("waive", &[&options[..], &["--reason=lost"]].concat(), "").exits(0);
    assert!(cluster.run("waivers", &[], "").exits(0).stdout.contains("10.9.0.0/16"));
}
