//! Data folders and backups that released versions wrote, which this version must open whole.
//!
//! `tests/stored/` has an archive for each. Never change one: add another, as `docs/storage.md` says.

use crate::harness::webhook::Pager;
use crate::harness::{Cluster, Run, change, eventually, free_ports, route};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::Command;

const BACKUP: &str = "backup";
const CONFIG: &str = "--config=cluster/cluster.toml";
const ANSWERS: &str = "answers.json";
/// Archives of 0.5.0 and earlier lack it.
const MEMORIES: &str = "memories.json";
/// Archives of 0.6.0 and earlier lack it.
const UNFINISHED: &str = "unfinished.json";
/// Nothing can listen there, so alerts stay in the outbox.
const DEAD_WEBHOOK: &str = "http://127.0.0.1:0/hook";

fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored")
}

fn tar(args: &[&str], archive: &Path, dir: &Path) {
    assert!(
        Command::new("tar")
            .arg("-f")
            .arg(archive)
            .arg("-C")
            .arg(dir)
            .args(args)
            .status()
            .unwrap()
            .success()
    );
}

/// Every sort of operation and action, a fault, a repeat's digest and a resync's gap.
fn changes() -> String {
    let filter = json!({"op": "set_filter", "id": "f", "stage": "out", "priority": 1, "ports": ["h"], "action": "deny",
        "match": {"src": "10.0.0.1/255.0.0.255", "proto": 6, "dport": [22, 23]}});
    let action = |dst, action| json!({"op": "set_route", "dst": dst, "action": action});
    let ops = [
        filter,
        json!({"op": "set_group", "id": "g", "ports": ["up1", "up2"]}),
        action("10.1.2.0/24", json!({"group": "g"})),
        action("2001:db8::/32", json!("discard")),
        action("10.5.0.0/16", json!({"set": {"dst": "10.1.2.9"}})),
        json!({"op": "set_port", "port": "spare", "up": false}),
        json!({"op": "set_unmodelled", "id": "u", "why": "a test", "match": {"dst": "198.51.100.0/24"}}),
    ];
    let resync = json!({"switch": "spine2", "seq": 5, "resync": true, "after": {"spine1": 1}, "meta": {"ticket": 1},
        "expect": [{"kind": "black_hole"}], "ops": [{"op": "clear"}, route("10.1.2.0/24", &["t2"])]});
    change("tor1", 1, &ops)
        + &change("spine1", 1, &[route("10.1.2.0/24", &["t1"])])
        + &format!("{resync}\n")
}

/// What users can read back, less the texts that may change.
fn answers(cluster: &Cluster) -> Value {
    let last = cluster.status()["position"].to_string();
    let lines = |command, args: &[&str]| cluster.run(command, args, "").json();
    let of = |lines: Vec<Value>, field: &str| {
        lines.iter().map(|it| it[field].clone()).collect::<Vec<_>>()
    };
    let watch = || lines("watch", &["--from", "0", "--until", &last]);
    let waiver = |it: &Value| ["id", "expect", "reason", "expires"].map(|field| it[field].clone());
    json!({
        "waivers": lines("waivers", &[]).iter().map(waiver).collect::<Vec<_>>(),
        "verdicts": watch().iter().map(crate::harness::brief).collect::<Vec<_>>(),
        "positions": of(watch(), "position"),
        "meta": of(watch(), "meta"),
        "cut": lines("cut", &[&last]),
        "tables": (["tor1", "spine2"].map(|switch| lines("show", &[switch]))),
        "first tables": lines("show", &["spine2", "--at", "0"]),
        "intents": lines("intents", &[]),
        "faults": of(lines("audit", &[]), "kind"),
        "repeats": cluster.submit(&changes()).verdicts(),
    })
}

/// The gate's answers to a keyed submission that passes, and to one that is turned down.
fn keyed(cluster: &Cluster) -> Vec<Value> {
    let gate = |key, op| {
        let line = json!({"switch": "tor2", "ops": [op]}).to_string();
        let verdict = cluster.run("submit", &["--if-safe", "--key", key, "-"], &line).json();
        json!(["seq", "position", "result", "recorded"].map(|field| &verdict[0][field]))
    };
    vec![gate("passes", route("10.1.2.200", &["h"])), gate("fails", route("10.1.1.0/24", &[]))]
}

/// What the leader remembers beside the tables and the history.
fn memories(cluster: &Cluster) -> Value {
    let status = cluster.status();
    json!({
        "keyed": keyed(cluster),
        "first restore": status["restores"][0]["kept_through"],
        "blind": status["blind_spots"].as_array().unwrap().iter().any(|it| it["switch"] == "spine1"),
        "alerts": cluster.run("alerts", &[], "").stdout.contains("127.0.0.1:0"),
    })
}

/// On switches of their own: a broken premise, a refused step of reports, and a pending install.
fn leave_work_unfinished(cluster: &Cluster) {
    let add = |switch| json!({"op": "add_switch", "switch": switch, "transit": true});
    let edits = json!({"edits": (["imported", "gapped", "gated"].map(add))});
    cluster.run("edit", &["-"], &edits.to_string());
    let premises = [
        json!({"op": "set_premise", "id": "l", "lowered": true, "why": "a test"}),
        json!({"op": "set_premise", "id": "f", "priority": 1, "match": {"dport": 22}, "action": "deny", "why": "a test"}),
        json!({"op": "set_premise", "id": "m", "port": "p", "up": true, "multipath": true, "why": "a test"}),
    ];
    cluster.submit(&change("imported", 1, &premises));
    // Since the restore, it is blind until it has had a resync.
    let resync = json!({"switch": "gapped", "seq": 1, "resync": true, "ops": [{"op": "clear"}],
        "time_us": crate::time::now_us()});
    cluster.submit(&resync.to_string()).exits(0);
    cluster.run("submit", &["--atomic", "-"], &change("gapped", 3, &[])).exits(2);
    cluster.run("switch vouch", &["--for=1h", "--reason=a test", "gated"], "").exits(0);
    let group = json!({"op": "set_group", "id": "g", "ports": []});
    cluster.run("submit", &["--if-safe", "-"], &change("gated", 1, &[group])).exits(0);
}

/// After a restore it waits for its switches. They are left blind, and the alert goes on.
fn let_the_outage_page(cluster: &Cluster) {
    let switches = ["tor1", "tor2", "spine1", "spine2"];
    for switch in switches {
        cluster.run("switch vouch", &["--for=1h", "--reason=a test", switch], "").exits(0);
    }
    Pager::of(cluster, "0s").until("firing", "10.1.7.0/24");
    cluster.run("alerts", &["--webhook", DEAD_WEBHOOK, "--after", "0s"], "").exits(0);
    for switch in switches {
        cluster.run("switch unvouch", &[switch], "").exits(0);
    }
}

fn unfinished(cluster: &Cluster) -> Value {
    let status = cluster.status();
    let spot = status["blind_spots"].as_array().unwrap().iter().find(|it| it["switch"] == "gapped");
    json!({
        "premises": cluster.run("show", &["imported"], "").json(),
        "verdict": cluster.run("history", &["--switch=imported"], "").json(),
        "blind since": spot.unwrap()["since_us"],
        "install": cluster.run("wait", &["gated", "1"], "").json(),
    })
}

fn assert_remembers(cluster: &Cluster, archive: &Path) {
    let written: Value =
        serde_json::from_slice(&std::fs::read(cluster.dir.path().join(MEMORIES)).unwrap()).unwrap();
    assert_eq!(memories(cluster), written, "{}", archive.display());
    // A backup's outages wait for their switches.
    if cluster.status()["restores"][1].is_object() {
        for switch in ["tor1", "tor2", "spine1", "spine2"] {
            cluster.run("switch vouch", &["--for=1h", "--reason=a test", switch], "").exits(0);
        }
    }
    Pager::of(cluster, "0s").until("firing", "10.1.7.0/24");
}

/// Each archive, unpacked.
fn unpacked() -> impl Iterator<Item = (PathBuf, tempfile::TempDir)> {
    std::fs::read_dir(archives()).unwrap().map(|entry| {
        let (archive, dir) = (entry.unwrap().path(), tempfile::tempdir().unwrap());
        tar(&["-xz"], &archive, dir.path());
        (archive, dir)
    })
}

/// An older archive has fewer sorts of answer.
fn assert_is_whole(cluster: &Cluster, archive: &Path) {
    let written = std::fs::read(cluster.dir.path().join(ANSWERS)).unwrap();
    let (written, found): (Value, _) =
        (serde_json::from_slice(&written).unwrap(), answers(cluster));
    for (sort, written) in written.as_object().unwrap() {
        assert_eq!(found[sort], *written, "the {sort} of {}", archive.display());
    }
    if let Ok(written) = std::fs::read(cluster.dir.path().join(UNFINISHED)) {
        let written: Value = serde_json::from_slice(&written).unwrap();
        assert_eq!(unfinished(cluster), written, "{}", archive.display());
    }
    if cluster.dir.path().join(MEMORIES).exists() {
        assert_remembers(cluster, archive);
    }
    assert_eq!(cluster.submit(&change("spine2", 3, &[])).verdicts(), ["spine2 3 refused"]);
    assert_eq!(cluster.submit(&change("spine3", 1, &[])).verdicts(), ["spine3 1 safe"]);

    let search = |args: &[&str]| {
        let lines = cluster.run("history", args, "").json();
        lines.iter().map(crate::harness::brief).collect::<Vec<_>>()
    };
    let mut all = search(&["--limit=0"]).into_iter().rev();
    let watched = written["verdicts"].as_array().unwrap().iter();
    watched.for_each(|verdict| assert!(all.any(|it| it == *verdict), "{verdict}"));
    assert_eq!(search(&["--prefix=10.1.2.77", "--exact"]), ["tor2 77 safe"]);
    assert_eq!(search(&["--switch=spine1", "--result=unsafe"]).len(), 1);
    assert_eq!(search(&["--from=1h ago"])[0], "spine3 1 safe");
}

fn restore(dir: &Path) {
    for name in ["log1", "log2", "log3"] {
        std::fs::remove_dir_all(dir.join("cluster").join(name)).unwrap();
    }
    let restore = ["log", "restore", CONFIG, BACKUP, "--name=log1", "--give-up=log2,log3"];
    Run::new(dir, &[&restore[..], &["--take-over"]].concat(), "").exits(0);
}

#[test]
fn folders_of_earlier_releases_open_whole() {
    let opened =
        unpacked().map(|(archive, dir)| assert_is_whole(&Cluster::start_in(dir, &[]), &archive));
    assert!(opened.count() > 0);
}

/// The ports in its file may be another test's by now, and `restore` would ask at them.
fn move_to_free_ports(dir: &Path) -> std::net::TcpListener {
    let (file, (port, reserved)) = (dir.join("cluster/cluster.toml"), free_ports());
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    for (node, port) in config.nodes.iter_mut().zip(port..) {
        node.address = format!("127.0.0.1:{port}");
    }
    config.save(&file).unwrap();
    reserved
}

#[tokio::test]
async fn a_drill_of_0_6_0_stays_silent() {
    let dir = tempfile::tempdir().unwrap();
    tar(&["-xz"], &archives().join("0.6.0.tar.gz"), dir.path());
    let file = dir.path().join("cluster/cluster.toml");
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    config.cluster = "practice".into();
    config.save(&file).unwrap();
    for name in ["log1", "log2", "log3"] {
        std::fs::remove_dir_all(file.with_file_name(name)).unwrap();
    }
    // That release's restores left no mark.
    let mut node = hopcheck_log::StoppedNode::open(&config, "log1").unwrap();
    node.restore(&dir.path().join(BACKUP), Default::default()).unwrap();
    drop(node);
    crate::webhooks::until_failing(&Cluster::start_in(dir, &[]), "is a drill");
}

#[test]
fn a_backup_that_has_webhooks_and_no_name_is_not_restored_unasked() {
    let dir = tempfile::tempdir().unwrap();
    tar(&["-xz"], &archives().join("0.5.0-09f60b3.tar.gz"), dir.path());
    let restore = ["log", "restore", CONFIG, BACKUP, "--name=nobody"];
    let refusal = Run::new(dir.path(), &restore, "").exits(2).stderr;
    assert!(refusal.contains("too old to name its cluster"), "{refusal}");
}

#[test]
fn backups_of_earlier_releases_are_restored_whole() {
    let with_backups = unpacked().filter(|(_, dir)| dir.path().join(BACKUP).exists());
    let restored = with_backups.map(|(archive, dir)| {
        let _reserved = move_to_free_ports(dir.path());
        restore(dir.path());
        assert_is_whole(&Cluster::start_in(dir, &[]), &archive);
    });
    assert!(restored.count() > 0);
}

#[test]
fn a_backup_of_0_6_0_is_not_restored_unasked_under_another_cluster_name() {
    let dir = tempfile::tempdir().unwrap();
    tar(&["-xz"], &archives().join("0.6.0.tar.gz"), dir.path());
    // With no such node, it stops before it asks at the file's ports, which may be another test's.
    let restore = ["log", "restore", CONFIG, BACKUP, "--name=nobody"];
    let refusal = || Run::new(dir.path(), &restore, "").exits(2).stderr;
    assert!(refusal().contains("nobody"), "{}", refusal());

    let file = dir.path().join("cluster/cluster.toml");
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    let name = std::mem::replace(&mut config.cluster, "practice".into());
    config.save(&file).unwrap();
    assert!(refusal().contains(&format!("the backup is of the cluster {name:?}")), "{}", refusal());
}

#[test]
#[ignore = "run once for a release that changes what is stored"]
fn write_archive() {
    let name = std::env::var("HOPCHECK_ARCHIVE").unwrap_or(env!("CARGO_PKG_VERSION").into());
    let archive = archives().join(format!("{name}.tar.gz"));
    assert!(
        !archive.exists(),
        "{} exists; give another name in HOPCHECK_ARCHIVE",
        archive.display()
    );
    let mut cluster = Cluster::fabric(&[]);
    cluster.stop();
    // With frequent snapshots, the folder has checkpoints and history files as well as a log.
    let file = cluster.folder().join("cluster.toml");
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    config.log.snapshot_after_kib = 8;
    config.save(&file).unwrap();
    cluster.resume();
    cluster.run("intents", &["-"], r#"{"id": "web", "must": "reach", "from": [{"switch": "tor*"}], "match": {"dst": "10.1.2.0/24"}}"#).exits(0);
    cluster.run("waive", &["--kind", "loop", "--reason", "a test", "--for", "1h"], "").exits(0);
    cluster.submit(&changes());
    cluster
        .run("submit", &["--if-safe", "-"], &change("tor2", 1, &[route("10.1.1.0/24", &[])]))
        .exits(1);
    for seq in 1..=150 {
        cluster.submit(&change("tor2", seq, &[route(&format!("10.1.2.{seq}"), &["h"])])).exits(0);
    }
    keyed(&cluster);
    Run::new(cluster.dir.path(), &["log", "backup", CONFIG, BACKUP], "").exits(0);
    cluster.stop();
    restore(cluster.dir.path());
    std::fs::remove_dir_all(cluster.dir.path().join(BACKUP)).unwrap();
    cluster.resume();
    cluster.run("alerts", &["--webhook", DEAD_WEBHOOK, "--after", "0s"], "").exits(0);
    let declared = [
        json!({"op": "set_local", "id": "lo", "dst": "10.255.0.1/32"}),
        json!({"op": "set_interfaces", "interfaces": [{"name": "eth0", "role": "management"}]}),
        json!({"op": "set_premise", "id": "p", "port": "spare", "up": false, "why": "a test"}),
        route("10.1.7.0/24", &["h"]),
    ];
    cluster.submit(&change("tor1", 2, &declared)).exits(0);
    cluster.submit(&change("tor1", 3, &[route("10.1.7.0/24", &[])])).exits(1);
    let_the_outage_page(&cluster);
    let now_us = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let timed = json!({"switch": "tor2", "seq": 152, "time_us": now_us, "ops": []});
    cluster.submit(&timed.to_string()).exits(0);
    cluster.run(
        "edit",
        &["-"],
        r#"{"edits": [{"op": "add_switch", "switch": "spine3", "transit": true}]}"#,
    );
    cluster.submit(&change("spine1", 2, &[json!({"op": "no such"})])).exits(2);
    leave_work_unfinished(&cluster);
    std::fs::write(cluster.dir.path().join(UNFINISHED), unfinished(&cluster).to_string()).unwrap();
    eventually("an alert waits", || {
        Some(cluster.status()).filter(|it| it["webhooks"][0]["unsent"].as_u64() > Some(1))
    });
    std::fs::write(cluster.dir.path().join(MEMORIES), memories(&cluster).to_string()).unwrap();
    eventually("every verdict is stored", || {
        Some(cluster.status()).filter(|it| it["stored"] == it["position"])
    });
    std::fs::write(cluster.dir.path().join(ANSWERS), answers(&cluster).to_string()).unwrap();
    Run::new(cluster.dir.path(), &["log", "backup", CONFIG, BACKUP], "").exits(0);
    cluster.stop();
    let contents = [
        "-cz",
        "--owner=0",
        "--group=0",
        "--exclude=logs",
        "--exclude=nodes.json",
        ANSWERS,
        MEMORIES,
        UNFINISHED,
        BACKUP,
        "network.json",
        "cluster",
    ];
    tar(&contents, &archive, cluster.dir.path());
}
