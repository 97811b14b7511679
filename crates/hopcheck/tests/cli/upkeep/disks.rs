//! One log node that can't write, lags far behind, freezes, or is short of open files.

use super::relays::Relays;
use super::{CONFIG, await_log_status, changes, replace_log, upkeep};
use crate::harness::{Background, Cluster, PATIENCE, change, eventually, fabric, hopcheck, route};
use hopcheck_needs::needs;
use nix::sys::signal::Signal;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const LOGS: [&str; 3] = ["log1", "log2", "log3"];

fn a_follower(cluster: &Cluster) -> &'static str {
    let leader = cluster.leader();
    LOGS.into_iter().find(|name| *name != leader).unwrap()
}

#[test]
fn a_base_is_loaded_although_one_node_cannot_write_its_ledger() {
    for is_leader in [false, true] {
        let cluster = Cluster::start_in(fabric(), &["--shards", "2", "--replicas", "1"]);
        let stuck = if is_leader { cluster.leader() } else { a_follower(&cluster).into() };
        // No segment can be created under the name that it is written by.
        let draft = cluster.folder().join(&stuck).join("ledger/1/unfinished.segment");
        eventually("its name is free", || fs::create_dir(&draft).ok());
        cluster.run("load", &["base.jsonl"], "").exits(0);
        assert_eq!(cluster.submit(&changes(1..=1)).verdicts(), ["spine1 1 unsafe loop"]);
        await_log_status(&cluster, "the disk is full, failing or stalled");
        eventually("it is missed", || (cluster.status()["redundant"] == false).then_some(()));

        fs::remove_dir(draft).unwrap();
        eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    }
}

#[test]
fn verifiers_are_rebuilt_although_a_follower_lags_by_more_than_is_retained() {
    let mut cluster = Cluster::fabric(&["--log-nodes", "5", "--shards", "2", "--rewind-s", "1"]);
    let file = cluster.dir.path().join(CONFIG);
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    (config.retention.changes, config.retention.hours) = (1000, 0);
    config.log.snapshot_after_kib = 16;
    config.save(&file).unwrap();
    let relays = Relays::insert(&mut cluster, Duration::ZERO);
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    let (logs, lagging) = ([&LOGS[..], &["log4", "log5"]].concat(), a_follower(&cluster));
    relays.cut(lagging, &logs);

    // A group goes to every shard.
    let group = [serde_json::json!({"op": "set_group", "id": "g", "ports": ["t1"]})];
    let mut seqs = 1..;
    eventually("its position is no longer retained", || {
        let same = |seq| change("spine1", seq, &group);
        cluster.submit(&seqs.by_ref().take(100).map(same).collect::<String>()).exits(0);
        // With a margin, since each node drops history at its own time.
        (cluster.status()["retained_from"].as_u64()? > 3000).then_some(())
    });
    let verifiers = ["verifier1", "verifier2", "verifier3"];
    verifiers.iter().for_each(|name| cluster.kill(name));
    // This leader could still feed them from its memory.
    cluster.kill(&cluster.leader());
    // So the one that lags is the only follower that they can ask.
    let leader = cluster.leader();
    let others = logs.iter().filter(|name| **name != leader && **name != lagging);
    others.for_each(|name| relays.cut(name, &verifiers));
    verifiers.iter().for_each(|name| cluster.restart(name));
    let run = cluster.run("submit", &["--deadline-ms", "120000", "-"], &change("tor1", 1, &group));
    assert_eq!(run.verdicts(), ["tor1 1 safe"]);
}

#[test]
fn a_backup_goes_on_with_the_next_leader_if_its_own_freezes() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=1)).exits(1);
    let leader = cluster.leader();
    let snapshots = cluster.folder().join(&leader).join("log/snapshots");
    let names = || fs::read_dir(&snapshots).unwrap().flatten().map(|it| it.file_name());
    let before: Vec<_> = names().collect();
    let mut backup = hopcheck();
    backup.args(["log", "backup", "saved", "--config", CONFIG]).current_dir(cluster.dir.path());
    let mut backup = Background::start(&mut backup);
    // It answers no sooner than 100 ms after it has begun the snapshot.
    while names().eq(before.iter().cloned()) && backup.try_wait().unwrap().is_none() {
        std::thread::yield_now();
    }
    cluster.signal(&leader, Signal::SIGSTOP);
    let status = eventually("the backup ends", || backup.try_wait().unwrap());
    assert!(status.success() && cluster.dir.path().join("saved/manifest").exists());
}

#[test]
fn after_a_restore_verifiers_that_the_cluster_lacks_are_forgotten() {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "log backup saved").exits(0);
    cluster.kill("verifier3");
    let file = cluster.dir.path().join(CONFIG);
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    config.nodes.retain(|node| node.name != "verifier3");
    replace_log(&mut cluster, |it| {
        config.save(&file).unwrap();
        super::wipe(it, "log1");
        upkeep(it, "log restore saved --name log1").exits(0);
    });
    eventually("every node has caught up", || {
        let status = cluster.status();
        status["nodes"].as_array()?.iter().all(|it| it["caught_up"] == true).then_some(())
    });

    // A metric is a double, in which a restored log's whole term would never seem to change.
    let http = cluster.node("log1")["http"].as_str().unwrap().to_owned();
    let metrics = crate::webhooks::get(&http, "/metrics").unwrap();
    let term = metrics.lines().find_map(|line| line.strip_prefix("hopcheck_log_term "));
    assert!((1.0..1000.0).contains(&term.unwrap().parse::<f64>().unwrap()), "{term:?}");
}

#[test]
fn watches_leave_a_log_node_the_files_that_it_needs() {
    let mut cluster = Cluster::fabric(&[]);
    let mut nodes = LOGS.map(|name| {
        cluster.kill(name);
        let command = cluster.node(name)["command"].clone();
        let words = command.as_array().unwrap().iter().map(|word| word.as_str().unwrap());
        let mut limited = Command::new("sh");
        limited.args(["-c", r#"ulimit -Sn 100 && ulimit -Hn 400 && exec "$@""#, "sh"]).args(words);
        Background::start(limited.stderr(Stdio::null()))
    });
    cluster.submit(&changes(1..=1)).exits(1);
    let gateway = cluster.server.split(',').next().unwrap();
    let watch = |_| {
        let mut socket = TcpStream::connect(gateway).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        write!(socket, "GET /v1/watch?from=0 HTTP/1.0\r\nHost: {gateway}\r\n\r\n").unwrap();
        let mut lines = BufReader::new(&socket).lines().map(Result::unwrap);
        let first = lines.find(|line| line.starts_with('{')).unwrap();
        assert!(
            first.contains("spine1") || first.contains("already serves 150 watches"),
            "{first}"
        );
        first.contains("spine1").then_some(socket)
    };
    let watches: Vec<_> = (0..420).filter_map(watch).collect();
    assert!(watches.len() >= 140, "{}", watches.len());

    upkeep(&cluster, "log backup saved").exits(0);
    assert_eq!(cluster.submit(&changes(2..=2)).verdicts(), ["spine1 2 safe"]);
    assert_eq!(cluster.status()["position"], 2);
    assert_eq!(cluster.run("undo", &["spine1", "2"], "").json()[0]["position"], 3);
    assert!(nodes.iter_mut().all(|node| node.try_wait().unwrap().is_none()));
}

#[needs("root", "mount")]
#[test]
fn a_lower_max_mib_frees_disks_that_the_history_has_filled() {
    let dir = fabric();
    // Only this thread, and what it starts, sees these mounts.
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
    let run = |words: &str| {
        let mut shell = Command::new("sh");
        assert!(shell.args(["-ec", words]).current_dir(&dir).status().unwrap().success());
    };
    run("mount --make-rprivate /");
    for name in LOGS {
        run(&format!("mkdir -p cluster/{name}; mount -t tmpfs -o size=32m disk cluster/{name}"));
    }
    let mut cluster = Cluster::start_in(dir, &["--rewind-s", "1"]);
    cluster.run("load", &["base.jsonl"], "").exits(0);
    let file = cluster.dir.path().join(CONFIG);
    let set_max_mib = |cluster: &mut Cluster, max_mib| {
        cluster.stop();
        let mut config = hopcheck_net::Config::load(&file).unwrap();
        (config.log.snapshot_after_kib, config.retention.max_mib) = (256, max_mib);
        config.save(&file).unwrap();
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| cluster.restart(node["name"].as_str().unwrap()));
    };
    // It doesn't compress, and each brings a checkpoint nearer.
    let is_recorded = |cluster: &Cluster, seq: u64, bytes: usize, deadline: &str| {
        let meta = String::from_iter((0..bytes).map(|_| rand::random_range('#'..='Z')));
        let ops = [route("10.1.1.0/24", &["h"])];
        let line = serde_json::json!({"switch": "tor1", "seq": seq, "ops": ops, "meta": meta});
        cluster.run("submit", &["--deadline-ms", deadline, "-"], &line.to_string()).code == 0
    };
    set_max_mib(&mut cluster, 1024);
    let mut seqs = 1..;
    let mut record = |cluster: &Cluster, bytes| {
        assert!(is_recorded(cluster, seqs.next().unwrap(), bytes, "120000"), "the log has stopped");
    };
    (0..150).for_each(|_| record(&cluster, 100_000));
    // Nothing within the rewind window and its margin may be dropped.
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(17) {
        record(&cluster, 0);
        std::thread::sleep(Duration::from_millis(500));
    }
    let mut seq = seqs.start;
    eventually("most disks are full", || {
        seq += u64::from(is_recorded(&cluster, seq, 100_000, "1000"));
        (upkeep(&cluster, "log status").stdout.matches("the disk is full").count() > 1)
            .then_some(())
    });

    set_max_mib(&mut cluster, 8);
    // The last one may have been recorded, and would then be refused as another change of its `seq`.
    let next = eventually("the log runs", || {
        cluster.run("cut", &[], "").json().pop()?["seqs"]["tor1"].as_u64()
    });
    assert!(next + 1 >= seq);
    for seq in next + 1..next + 40 {
        assert!(is_recorded(&cluster, seq, 100_000, "120000"), "the log has stopped");
    }
    cluster.stop();
    let disks = LOGS.map(|name| cluster.folder().join(name));
    assert!(Command::new("umount").arg("-l").args(disks).status().unwrap().success());
}
