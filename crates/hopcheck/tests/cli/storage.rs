//! History that has gone to the ledger's files, across a restart and damage.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hopcheck_net::Config;
use serde_json::Value;

use crate::harness::{Cluster, Run, change, eventually, route};

fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    // A running node may remove a folder while it is being listed.
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_wanted = |path: &Path| path.extension().is_some_and(|it| it == extension);
    paths.flat_map(|it| if is_wanted(&it) { vec![it] } else { files(&it, extension) }).collect()
}

/// Those of finished snapshots. The node is still reading a draft's, for their checksums.
fn segments(dir: &Path) -> Vec<PathBuf> {
    let is_in_draft = |path: &PathBuf| path.to_string_lossy().contains("/draft-");
    files(dir, "segment").into_iter().filter(|it| !is_in_draft(it)).collect()
}

/// Repeats, `watch` and `cut`. Witnesses may differ, and are left out.
fn history(cluster: &Cluster, changes: &str) -> Vec<Value> {
    let mut lines = cluster.submit(changes).exits(1).json();
    let positions = [lines.len() / 2, lines.len() - 1].map(|i| lines[i]["position"].to_string());
    lines.extend(cluster.watch(&["--from", "0", "--until", &positions[1]]).json());
    lines.extend(cluster.run("cut", &[&positions[0]], "").exits(0).json());
    for line in &mut lines {
        line.as_object_mut().unwrap().remove("violations");
    }
    lines
}

#[test]
fn a_node_with_damaged_files_is_mended_and_history_is_unchanged() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.stop();
    let path = cluster.folder().join("cluster.toml");
    let config = fs::read_to_string(&path).unwrap();
    let small = config.replace("snapshot_after_kib = 131072", "snapshot_after_kib = 8");
    assert_ne!(small, config);
    fs::write(path, small).unwrap();
    cluster.resume();

    // Every other change makes a loop, and the next mends it.
    let flip =
        |seq| change("spine1", seq, &[route("10.1.1.0/24", &[["t1", "t2"][seq as usize % 2]])]);
    let changes: String = (1..=1000).map(flip).collect();
    let expected = history(&cluster, &changes);
    assert_eq!(expected.len(), 2001);

    let logs: Vec<_> = cluster.nodes().into_iter().filter(|node| node["role"] == "log").collect();
    let snapshots = Path::new(logs[0]["data_dir"].as_str().unwrap()).join("log");
    eventually("steps are in a snapshot", || (segments(&snapshots).len() > 1).then_some(()));
    cluster.stop();
    for path in segments(&snapshots) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    cluster.resume();
    assert_eq!(history(&cluster, &changes), expected);

    // The mended node is now needed for a quorum.
    cluster.kill(logs[1]["name"].as_str().unwrap());
    assert_eq!(history(&cluster, &changes), expected);
    assert_eq!(cluster.submit(&flip(1001)).exits(1).verdicts().len(), 1);
}

#[test]
fn damage_that_nothing_reads_is_found_and_mended_once_the_peers_are_whole() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.stop();
    let path = cluster.folder().join("cluster.toml");
    let mut config = Config::load(&path).unwrap();
    config.log.scrub_every_s = 1;
    config.save(&path).unwrap();
    cluster.resume();
    let leader = cluster.leader();
    let [victim, peer] = <[_; 2]>::try_from(Vec::from_iter(
        ["log1", "log2", "log3"].into_iter().filter(|name| *name != leader),
    ))
    .unwrap();
    let (folder, log) =
        (cluster.folder().join(victim).join("log"), cluster.node(victim)["log"].clone());
    let said = |words| fs::read_to_string(log.as_str().unwrap()).unwrap().matches(words).count();
    eventually("the base's segments have been read for a checkpoint", || {
        let all = files(&folder.with_file_name("ledger"), "checkpoint");
        all.into_iter().find(|it| !it.ends_with("unfinished.checkpoint"))
    });

    for (seq, is_in_snapshot) in [(1, true), (2, false)] {
        eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
        cluster.submit(&change("tor1", seq, &[])).exits(0);
        cluster.kill(peer);
        eventually("it is missed", || (cluster.status()["redundant"] == false).then_some(()));
        eventually("the damage is found", || {
            let in_log =
                fs::read_dir(folder.join("segments")).unwrap().map(|it| it.unwrap().path());
            let files =
                if is_in_snapshot { segments(&folder.join("snapshots")) } else { in_log.collect() };
            // A snapshot may be replaced meanwhile.
            let open = files.iter().filter_map(|it| fs::File::options().write(true).open(it).ok());
            open.for_each(|file| file.write_all_at(b"rot", 20).unwrap());
            (said("will stop to be mended") == seq as usize).then_some(())
        });
        // Without it, there would be no quorum.
        cluster.submit(&change("tor2", seq, &[])).exits(0);
        cluster.restart(peer);
        eventually("it has stopped", || (said("the log stopped") == seq as usize).then_some(()));
        cluster.reap(victim);
        cluster.restart(victim);
    }
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    assert!(folder.join("set-aside.1").exists());
}

#[test]
fn a_node_whose_snapshot_meets_damage_votes_until_its_peers_are_whole() {
    let mut cluster = Cluster::fabric(&[]);
    let victim = cluster.leader();
    let peer = ["log1", "log2"].into_iter().find(|name| *name != victim).unwrap();
    let (ledger, log) =
        (cluster.folder().join(&victim).join("ledger"), cluster.node(&victim)["log"].clone());
    let has_said = |words| fs::read_to_string(log.as_str().unwrap()).unwrap().contains(words);
    eventually("the base's segments have been read for a checkpoint", || {
        files(&ledger, "checkpoint").into_iter().find(|it| !it.ends_with("unfinished.checkpoint"))
    });
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    cluster.kill(peer);

    // The segments go once the checkpoint has taken their place.
    let paths = [segments(&ledger), files(&ledger, "checkpoint")].concat();
    let open = paths.iter().filter_map(|it| fs::File::options().write(true).open(it).ok());
    open.for_each(|file| file.write_all_at(b"rot", 20).unwrap());
    // The scrub is a day away, and this takes the first snapshot. It comes from the other node, which
    // can neither be elected nor commit a change without the victim's vote.
    Run::new(cluster.dir.path(), &["log", "backup", "--config=cluster/cluster.toml", "backup"], "")
        .exits(0);
    assert!(has_said("will stop to be mended"));
    cluster.submit(&change("tor1", 1, &[])).exits(0);
    assert!(!has_said("the log stopped"));

    cluster.restart(peer);
    eventually("it has stopped", || has_said("the log stopped").then_some(()));
    cluster.reap(&victim);
    cluster.restart(&victim);
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    cluster.kill(peer);
    cluster.submit(&change("tor1", 2, &[])).exits(0);
}

#[test]
fn status_says_when_max_mib_cuts_the_history_short() {
    let mut cluster = Cluster::fabric(&["--rewind-s", "1"]);
    assert_eq!(cluster.status()["history_cut_short"], false);
    cluster.stop();
    let path = cluster.folder().join("cluster.toml");
    let mut config = Config::load(&path).unwrap();
    (config.retention.max_mib, config.log.snapshot_after_kib) = (0, 1);
    config.save(&path).unwrap();
    cluster.resume();
    let mut seqs = 1..;
    let status = eventually("history is dropped", || {
        cluster.submit(&change("tor1", seqs.next()?, &[route("10.1.1.0/24", &["h"])])).exits(0);
        Some(cluster.status()).filter(|it| it["retained_from"] != 0)
    });
    assert_eq!(status["history_cut_short"], true);
}
