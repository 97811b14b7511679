//! What a restore says that it lost, and watches that run through one.

use super::{changes, history, replace_log, upkeep, wipe};
use crate::harness::{Background, Cluster, PATIENCE, Run, eventually, hopcheck, route};
use crate::time::{now_us, timed};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::mpsc;

struct Watch(Background, mpsc::Receiver<Value>);

impl Watch {
    fn start(cluster: &Cluster, from: &str) -> Self {
        let mut watch = hopcheck();
        watch.args(["watch", "--json", "--server", &cluster.server, "--from", from]);
        let mut watch = Background::start(watch.stdout(Stdio::piped()).stderr(Stdio::null()));
        let (stdout, (tell, lines)) = (watch.stdout.take().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let mut lines = BufReader::new(stdout).lines().map_while(Result::ok);
            lines.try_for_each(|line| tell.send(serde_json::from_str(&line).unwrap()))
        });
        Self(watch, lines)
    }

    /// The next lines: a verdict's position, or a restore's with the last one that it voids.
    fn next(&self, count: usize) -> Value {
        let brief = |line: Value| match &line["restored"] {
            Value::Null => line["position"].clone(),
            restored => json!([line["position"], restored["void_through"]]),
        };
        (0..count).map(|_| brief(self.1.recv_timeout(PATIENCE).expect("a line"))).collect()
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id().cast_signed()), signal).unwrap();
    }
}

fn restore(cluster: &Cluster, backup: &str) -> Run {
    wipe(cluster, "log1");
    upkeep(cluster, &format!("log restore {backup} --name log1")).exits(0)
}

#[test]
fn a_restore_says_what_it_lost_and_a_running_watch_goes_on() {
    let mut cluster = Cluster::fabric(&[]);
    let watch = Watch::start(&cluster, "0");
    cluster.submit(&changes(1..=2)).exits(1);
    upkeep(&cluster, "log backup saved").exits(0);
    let last_kept = cluster.run("history", &[], "").json()[0]["time"].clone();
    cluster.submit(&changes(3..=6)).exits(1);
    assert_eq!(watch.next(6), json!([1, 2, 3, 4, 5, 6]));

    let mut said = String::new();
    replace_log(&mut cluster, |it| said = restore(it, "saved").stdout);
    cluster.submit(&changes(3..=3)).exits(1);
    assert_eq!(watch.next(2), json!([[2, 6], 3]));
    let second = &last_kept.as_str().unwrap()[..19];
    assert!(said.contains(&format!("through position 2, logged at {second}")), "{said}");
    let lost = eventually("the loss is known", || {
        let restores = cluster.status()["restores"].clone();
        (restores[0]["lost_through"] == 6).then_some(restores)
    });
    assert_eq!((lost.as_array().unwrap().len(), &lost[0]["kept_through"]), (1, &json!(2)));
    let plain = Run::new(cluster.dir.path(), &["status", "--server", &cluster.server], "");
    assert!(plain.stdout.contains("lost positions 3 to 6"), "{plain:?}");

    // A script that has kept a position of the old log is told why nothing comes.
    assert_eq!(Watch::start(&cluster, "7").next(1), json!([[2, null]]));
    cluster.stop();
    cluster.resume();
    cluster.submit(&changes(4..=4)).exits(0);
    cluster.submit(&changes(5..=8)).exits(1);
    assert_eq!(watch.next(5), json!([4, 5, 6, 7, 8]));
    let fourth = cluster.run("history", &["--until=4"], "").json()[0]["time"].clone();
    // So it is once the new log has got that far, but not if its position was given out only once.
    for (from, lines) in [
        ("3", json!([3, 4])),
        ("4", json!([[2, null], 4])),
        ("7", json!([[2, null], 7])),
        ("8", json!([8])),
        (fourth.as_str().unwrap(), json!([4])),
    ] {
        assert_eq!(Watch::start(&cluster, from).next(lines.as_array().unwrap().len()), lines);
    }
    assert_eq!(cluster.status()["restores"], lost);
}

#[test]
fn a_restore_does_not_vouch_for_a_timed_verdict_that_its_backup_lacks() {
    let mut cluster = Cluster::fabric(&[]);
    let verifiers = ["verifier1", "verifier2", "verifier3"];
    verifiers.iter().for_each(|name| cluster.kill(name));
    let timed_loop = timed("spine2", 1, now_us(), 0, route("10.1.2.0/24", &["t1"]));
    for (position, line) in [(1, changes(1..=1)), (2, timed_loop)] {
        eventually("it is recorded, with no verdict", || {
            cluster.run("submit", &["--deadline-ms", "1000", "-"], &line);
            (cluster.status()["position"] == position).then_some(())
        });
    }
    upkeep(&cluster, "log backup saved").exits(0);
    replace_log(&mut cluster, |it| drop(restore(it, "saved")));
    verifiers.iter().for_each(|name| cluster.restart(name));
    let noted = eventually("it is noted", || cluster.status()["restores"].get(0).cloned());
    assert_eq!(noted["kept_through"], 1);
    assert_eq!(cluster.status()["position"], 2);
}

#[test]
fn a_watch_that_was_away_misses_nothing_of_a_log_that_has_outgrown_the_old() {
    let mut cluster = Cluster::fabric(&[]);
    let watch = Watch::start(&cluster, "0");
    for (seqs, backup) in [(1..=1, "early"), (2..=3, "late")] {
        cluster.submit(&changes(seqs));
        upkeep(&cluster, &format!("log backup {backup}")).exits(0);
    }
    assert_eq!(watch.next(3), json!([1, 2, 3]));
    let mut go_back = |backup, seqs| {
        watch.signal(Signal::SIGSTOP);
        cluster.stop();
        restore(&cluster, backup);
        cluster.resume();
        cluster.submit(&changes(seqs)).exits(1);
        history(&cluster);
        watch.signal(Signal::SIGCONT);
    };
    go_back("early", 2..=4);
    assert_eq!(watch.next(4), json!([[1, 3], 2, 3, 4]));
    // This backup's positions 2 and 3 are not those that the watch has last seen.
    go_back("late", 4..=5);
    assert_eq!(watch.next(5), json!([[1, 4], 2, 3, 4, 5]));

    replace_log(&mut cluster, |it| {
        ["log1", "log2", "log3"].iter().for_each(|name| wipe(it, name));
        let file = it.dir.path().join(super::CONFIG);
        let config = hopcheck_net::Config::load(&file).unwrap();
        config.log_id.set(None);
        config.save(&file).unwrap();
    });
    cluster.run("load", &["base.jsonl"], "").exits(0);
    cluster.submit(&changes(1..=1)).exits(1);
    assert_eq!(watch.next(2), json!([[0, 5], 1]));
}
