//! Looking after a cluster: old and lost disks, backups, replacing a log node, and certificates.

mod access;
mod balancer;
mod clocks;
mod copies;
mod disks;
mod given_up;
mod growth;
mod histories;
mod lineage;
mod losses;
mod members;
mod old_attempts;
mod outages;
mod relays;
mod restores;
mod revocation;
mod rights;

use crate::harness::{
    Background, Cluster, Run, change, eventually, fabric, free_ports, hopcheck, route,
};
use hopcheck_net::Config;
use serde_json::Value;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

const CONFIG: &str = "cluster/cluster.toml";

/// Odd changes make a loop at `spine1`, and even ones mend it.
fn changes(seqs: std::ops::RangeInclusive<u64>) -> String {
    let port = |seq| if seq % 2 == 1 { "t2" } else { "t1" };
    seqs.map(|seq| change("spine1", seq, &[route("10.1.1.0/24", &[port(seq)])])).collect()
}

fn history(cluster: &Cluster) -> Vec<(Value, Value, Value)> {
    let last = eventually("there is a status", || cluster.status()["position"].as_u64());
    let watched = cluster.watch(&["--from", "0", "--until", &last.to_string()]).json();
    watched
        .iter()
        .map(|it| (it["position"].clone(), it["seq"].clone(), it["result"].clone()))
        .collect()
}

/// Runs `hopcheck WORDS --config FILE`.
fn upkeep(cluster: &Cluster, words: &str) -> Run {
    let args: Vec<_> = words.split(' ').chain(["--config", CONFIG]).collect();
    Run::new(cluster.dir.path(), &args, "")
}

fn await_log_status(cluster: &Cluster, words: &str) {
    eventually(words, || upkeep(cluster, "log status").stdout.contains(words).then_some(()));
}

fn wipe(cluster: &Cluster, name: &str) {
    fs::remove_dir_all(cluster.folder().join(name)).unwrap();
}

/// Has the cluster file `to` name the log that `from` does.
fn copy_log_id(cluster: &Cluster, from: &str, to: &str) {
    let [from, to] = [from, to].map(|file| cluster.dir.path().join(file));
    let id = Config::load(&from).unwrap().log_id.get().expect("it names a log");
    Config::write_log_id(&to, id).unwrap();
}

#[test]
fn a_log_node_back_on_an_old_disk_loses_no_acknowledged_change() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=4)).exits(1);
    cluster.stop();
    let (disk, old) = (cluster.folder().join("log2"), cluster.dir.path().join("old"));
    assert!(Command::new("cp").arg("-r").args([&disk, &old]).status().unwrap().success());
    cluster.resume();

    cluster.kill("log3");
    cluster.submit(&changes(5..=50)).exits(1);
    let before = history(&cluster);
    cluster.kill("log1");
    cluster.kill("log2");
    wipe(&cluster, "log2");
    fs::rename(old, disk).unwrap();
    cluster.restart("log2");
    cluster.restart("log3");
    await_log_status(&cluster, "no answer yet from log1,");
    let forked = change("spine1", 5, &[]);
    cluster.run("submit", &["--deadline-ms", "1500", "-"], &forked).exits(3);

    cluster.restart("log1");
    assert_eq!(cluster.submit(&forked).exits(2).verdicts(), ["spine1 5 refused"]);
    assert_eq!(history(&cluster), before);
}

#[test]
fn a_cluster_comes_back_from_two_lost_disks_and_from_a_backup() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=10)).exits(1);
    let backed_up = history(&cluster);
    upkeep(&cluster, "log backup saved").exits(0);
    cluster.submit(&changes(11..=20)).exits(1);
    let all = history(&cluster);

    let kept = cluster.leader();
    let lost: Vec<_> = ["log1", "log2", "log3"].into_iter().filter(|name| *name != kept).collect();
    let recover = format!("log recover --name {kept}");
    assert!(upkeep(&cluster, &recover).exits(2).stderr.contains("in use by a running node"));
    cluster.stop();
    lost.iter().for_each(|name| wipe(&cluster, name));
    assert!(upkeep(&cluster, &recover).exits(2).stderr.contains("may have a more complete log"));
    let recovered = upkeep(&cluster, &format!("{recover} --give-up {}", lost.join(","))).exits(0);
    assert!(recovered.stdout.contains("through position 20,"), "{recovered:?}");
    cluster.resume();
    assert_eq!(history(&cluster), all);

    cluster.stop();
    let restore = "log restore saved --name log2";
    assert!(upkeep(&cluster, restore).exits(2).stderr.contains("holds a log already"));
    wipe(&cluster, "log2");
    upkeep(&cluster, restore).exits(0);
    cluster.resume();
    assert_eq!(history(&cluster), backed_up);
    assert_eq!(cluster.submit(&changes(11..=11)).verdicts(), ["spine1 11 unsafe loop"]);
}

/// Stops the log nodes alone, has `replace` deal with their disks, and starts them again.
fn replace_log(cluster: &mut Cluster, replace: impl FnOnce(&Cluster)) {
    let logs = ["log1", "log2", "log3"];
    logs.iter().for_each(|name| cluster.kill(name));
    replace(cluster);
    logs.iter().for_each(|name| cluster.restart(name));
}

#[test]
fn verifiers_that_run_through_a_restore_forget_the_changes_that_it_lost() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=2)).exits(1);
    upkeep(&cluster, "log backup saved").exits(0);
    cluster.submit(&changes(3..=3)).exits(1);
    replace_log(&mut cluster, |cluster| {
        wipe(cluster, "log1");
        upkeep(cluster, "log restore saved --name log1").exits(0);
    });
    // On top of the lost change, this loop wouldn't be new.
    let again = change("spine1", 3, &[]) + &change("spine1", 4, &[route("10.1.1.0/24", &["t2"])]);
    let run = cluster.run("submit", &["--deadline-ms", "60000", "-"], &again);
    assert_eq!(run.verdicts(), ["spine1 3 safe", "spine1 4 unsafe loop"]);
}

#[test]
fn after_a_restore_every_switch_is_blind_until_it_resyncs() {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "log backup saved").exits(0);
    replace_log(&mut cluster, |cluster| {
        wipe(cluster, "log1");
        upkeep(cluster, "log restore saved --name log1").exits(0);
    });
    let proposal = change("tor1", 0, &[route("10.1.2.0/24", &["up1"])]);
    for line in crate::harness::base()
        .lines()
        .map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap())
        .rev()
        .take(4)
    {
        let run = cluster.run("submit", &["--dry-run", "-"], &proposal);
        let blind = cluster.status()["blind_spots"].clone();
        assert!(
            blind
                .as_array()
                .unwrap()
                .iter()
                .any(|it| it["switch"] == line["switch"] && it["cause"] == "restored")
        );
        assert_eq!(run.exits(3).json()[0]["reason"], "blind_spot");
        cluster.run("audit", &[], "").exits(3);
        // A later leader of the same log knows who has resynced.
        let tables = cluster.run("show", &[line["switch"].as_str().unwrap()], "").exits(0).json();
        let mut ops = vec![serde_json::json!({"op": "clear"})];
        ops.extend(tables.iter().flat_map(|it| it["ops"].as_array().unwrap().clone()));
        let resync = serde_json::json!({"switch": line["switch"], "seq": 5, "resync": true, "ops": ops,
            "time_us": crate::time::now_us()});
        cluster.submit(&resync.to_string()).exits(0);
        if line["switch"] == "spine1" {
            cluster.stop();
            cluster.resume();
        }
    }
    cluster.run("submit", &["--dry-run", "-"], &proposal).exits(0);
    cluster.run("audit", &[], "").exits(0);
}

/// Passes on only the links by which verifiers fetch tables, for as long as the test runs.
fn relay_supply(port: u16, to: String) {
    let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
    let relay = move |mut near: TcpStream| {
        let mut greeting = [0; 256];
        let length = near.read(&mut greeting)?;
        if greeting[..length].ends_with(b"supply") {
            let mut far = TcpStream::connect(&to)?;
            far.write_all(&greeting[..length])?;
            for (mut from, mut to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
                std::thread::spawn(move || {
                    _ = io::copy(&mut from, &mut to);
                    _ = to.shutdown(Shutdown::Both);
                });
            }
        }
        io::Result::Ok(())
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|near| _ = relay(near)));
}

#[test]
fn a_log_node_that_has_not_heard_of_a_restore_builds_no_replica() {
    let mut cluster = Cluster::fabric(&["--shards", "2", "--replicas", "1"]);
    upkeep(&cluster, "log backup saved").exits(0);
    let loops = [route("10.1.1.0/24", &["t2"]), route("10.1.2.0/24", &["t1"])];
    cluster.kill("log3");
    fs::copy(cluster.dir.path().join(CONFIG), cluster.folder().join("old.toml")).unwrap();
    let _log3 = members::start(&cluster, "log3", "cluster/old.toml");
    cluster.submit(&change("spine1", 1, &loops)).exits(1);
    history(&cluster);
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
    let moved = ["log1", "log2", "gateway1", "gateway2", "verifier1", "verifier2", "verifier3"];
    moved.iter().for_each(|name| cluster.kill(name));

    // log3 runs on with the old file, and only the verifiers can reach it.
    let (path, (port, _reserved)) = (cluster.dir.path().join(CONFIG), free_ports());
    let address = |name| cluster.node(name)["address"].as_str().unwrap().to_owned();
    let moves = ["log3", "log1", "log2"].into_iter().zip(port..);
    let config = moves.fold(fs::read_to_string(&path).unwrap(), |config, (name, port)| {
        config.replace(&address(name), &format!("127.0.0.1:{port}"))
    });
    fs::write(path, config).unwrap();
    relay_supply(port, address("log3"));
    moved[..2].iter().for_each(|name| wipe(&cluster, name));
    upkeep(&cluster, "log restore saved --name log1 --take-over --give-up log3").exits(0);
    moved.iter().for_each(|name| cluster.restart(name));

    let again = [
        change("spine1", 1, &[]),
        change("spine1", 2, &loops[..1]),
        change("spine1", 3, &loops[1..]),
    ];
    let run = cluster.run("submit", &["--deadline-ms", "60000", "-"], &again.concat());
    assert_eq!(run.verdicts(), ["spine1 1 safe", "spine1 2 unsafe loop", "spine1 3 unsafe loop"]);
}

#[test]
fn verifiers_that_outlive_every_disk_forget_the_old_log() {
    let mut cluster = Cluster::start_in(fabric(), &[]);
    cluster.run("load", &["-"], "").exits(0);
    let (there, back) = (route("10.9.0.0/16", &["up1"]), route("10.9.0.0/16", &["t1"]));
    cluster.submit(&change("tor1", 1, std::slice::from_ref(&there)));
    cluster.submit(&change("spine1", 1, &[back]));
    replace_log(&mut cluster, |it| ["log1", "log2", "log3"].iter().for_each(|name| wipe(it, name)));
    cluster.run("submit", &["--if-safe", "-"], &change("tor1", 1, &[])).exits(2);
    cluster.run("load", &["-"], "").exits(0);
    let again = [change("tor1", 1, &[]), change("tor1", 2, &[]), change("tor1", 3, &[there])];
    let run = cluster.run("submit", &["--deadline-ms", "60000", "-"], &again.concat());
    assert_eq!(run.verdicts(), ["tor1 1 safe", "tor1 2 safe", "tor1 3 unsafe black_hole"]);
}

#[test]
fn a_node_started_on_anothers_folder_leaves_its_files_alone() {
    let cluster = Cluster::fabric(&[]);
    let (port, _reserved) = free_ports();
    let other = format!(
        r#"cluster = "other"
        network = "network.json"
        nodes = [{{ name = "a", role = "log", address = "127.0.0.1:{port}", data_dir = "cluster/log1" }}]"#
    );
    fs::write(cluster.dir.path().join("other.toml"), other).unwrap();
    let in_use = fs::read_dir(cluster.folder().join("log1/ledger")).unwrap().next().unwrap();
    let run = Run::new(cluster.dir.path(), &["node", "--config", "other.toml", "--name", "a"], "");
    assert!(run.exits(2).stderr.contains("in use by a running node"));
    assert!(in_use.unwrap().path().exists());
}

#[test]
fn up_replaces_neither_a_deployments_cluster_file_nor_another_network() {
    let deployed = r#"cluster = "east"
        network = "network.json"
        nodes = [{ name = "log1", role = "log", address = "127.0.0.1:1", data_dir = "disk" }]"#;
    let other = r#"{"switches": [], "links": []}"#;
    for (name, text, why) in [
        ("cluster.toml", deployed, "wasn't written by `up`"),
        ("network.json", other, "would be lost"),
    ] {
        let (dir, (port, _reserved)) = (fabric(), free_ports());
        let file = dir.path().join("mine").join(name);
        fs::create_dir(dir.path().join("mine")).unwrap();
        fs::write(&file, text).unwrap();
        let args = ["up", "--dir=mine", "--network=network.json", &format!("--port={port}")];
        assert!(Run::new(dir.path(), &args, "").exits(2).stderr.contains(why));
        assert_eq!(fs::read_to_string(file).unwrap(), text);
    }
}

#[test]
fn other_users_can_read_neither_a_nodes_data_nor_a_backup() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.stop();
    for folder in ["log2/log", "log2/ledger"] {
        // As earlier releases left them.
        let open = fs::Permissions::from_mode(0o755);
        fs::set_permissions(cluster.folder().join(folder), open).unwrap();
    }
    cluster.resume();
    upkeep(&cluster, "log backup saved").exits(0);
    for folder in [
        "cluster/log2/log",
        "cluster/log2/ledger",
        "cluster/log1/log",
        "cluster/log1/ledger",
        "saved/files",
    ] {
        let mode = fs::metadata(cluster.dir.path().join(folder)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{folder}");
    }
}

#[test]
fn a_dead_log_node_is_replaced_while_the_cluster_runs() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=10)).exits(1);
    cluster.kill("log1");
    let (port, _claim) = free_ports();
    let file = cluster.dir.path().join(CONFIG);
    let old_address = cluster.node("log1")["address"].as_str().unwrap().to_owned();
    let text = fs::read_to_string(&file).unwrap().replace("log1", "log4");
    fs::write(&file, text.replace(&old_address, &format!("127.0.0.1:{port}"))).unwrap();
    let mut node = hopcheck();
    node.args(["node", "--name", "log4", "--config"]).arg(file).stderr(Stdio::null());
    let _log4 = Background::start(&mut node);

    assert!(upkeep(&cluster, "log members").exits(0).stdout.contains("log4, log2, log3"));
    cluster.kill("log2");
    assert_eq!(cluster.submit(&changes(11..=11)).verdicts(), ["spine1 11 unsafe loop"]);
    assert_eq!(history(&cluster).len(), 11);
}

#[test]
fn with_certificates_each_client_does_only_what_its_credential_allows() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.stop();
    upkeep(&cluster, "certs").exits(0);
    upkeep(&cluster, "certs --client viewer --read-only").exits(0);
    upkeep(&cluster, "certs --client spines --switches spine*").exits(0);
    upkeep(&cluster, "certs --client spines --admin").exits(2);
    cluster.resume();

    let run_as = |holder: &str, command: &str, args: &[&str], stdin: &str| {
        let credential = format!("cluster/tls/{holder}.pem");
        cluster.run(command, &[&["--credential", &credential], args].concat(), stdin)
    };
    let submit = |holder, lines: &str| run_as(holder, "submit", &["-"], lines);
    submit("viewer", &changes(1..=1)).exits(2);
    submit("spines", &change("tor1", 1, &[])).exits(2);
    run_as("spines", "load", &["base.jsonl"], "").exits(2);
    assert_eq!(submit("spines", &changes(1..=1)).verdicts(), ["spine1 1 unsafe loop"]);
    assert_eq!(submit("admin", &change("tor1", 1, &[])).verdicts(), ["tor1 1 safe"]);
    assert_eq!(run_as("viewer", "cut", &["2"], "").exits(0).json()[0]["seqs"]["spine1"], 1);
    cluster.run("status", &[], "").exits(2);
    await_log_status(&cluster, "leader");
    assert!(upkeep(&cluster, "log status --as viewer").exits(2).stdout.contains("gateways only"));
}
