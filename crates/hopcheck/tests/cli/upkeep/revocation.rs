//! A revocation holds through restarts, old disks and restores, and against a gateway.

use super::access::{certs, credential, get, run_as, secured};
use super::members::run;
use super::{replace_log, upkeep, wipe};
use crate::harness::{Cluster, Run, change, eventually};
use hopcheck_needs::needs;
use hopcheck_net::Credential;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::mpsc;

const LOGS: [&str; 3] = ["log1", "log2", "log3"];

/// As from another machine than the nodes', which then have no copy of the administrator's list.
fn revoke(cluster: &Cluster, name: &str) {
    certs(cluster, &format!("--revoke {name}")).exits(0);
    fs::rename(cluster.folder().join("tls/revoked.json"), cluster.dir.path().join("list")).unwrap();
}

fn log_status(cluster: &Cluster, holder: &str, node: &str) -> String {
    let stdout = upkeep(cluster, &format!("log status --as {holder}")).stdout;
    stdout.lines().find(|line| line.starts_with(node)).unwrap().into()
}

fn await_refusal(cluster: &Cluster, holder: &str, node: &str) {
    eventually("it is refused", || {
        log_status(cluster, holder, node).contains("revoked").then_some(())
    });
}

fn await_file(cluster: &Cluster, node: &str) {
    let file = cluster.folder().join(node).join("revoked.json");
    eventually("it is on disk", || file.exists().then_some(()));
}

/// The administrator `leaver` is revoked, which the copy of log1's disk doesn't know.
fn revoked_after_copying_log1() -> Cluster {
    let mut cluster = secured();
    certs(&cluster, "--client leaver --admin").exits(0);
    cluster.stop();
    let (disk, old) = (cluster.folder().join("log1"), cluster.dir.path().join("old"));
    assert!(Command::new("cp").arg("-r").args([&disk, &old]).status().unwrap().success());
    cluster.resume();
    revoke(&cluster, "leaver");
    await_file(&cluster, "log2");
    cluster
}

fn roll_back_log1(cluster: &Cluster) {
    wipe(cluster, "log1");
    fs::rename(cluster.dir.path().join("old"), cluster.folder().join("log1")).unwrap();
}

fn assert_refused_at_each_gateway(cluster: &Cluster, holder: &str) {
    let (path, line) = (credential(cluster, holder), change("spine1", 1, &[]));
    for gateway in cluster.server.split(',') {
        let args = ["submit", "-", "--server", gateway, "--credential", path.to_str().unwrap()];
        assert!(Run::new(cluster.dir.path(), &args, &line).exits(2).stderr.contains("revoked"));
    }
}

#[test]
fn a_log_node_that_restarts_alone_refuses_a_revoked_credential() {
    let mut cluster = secured();
    certs(&cluster, "--client leaver --admin").exits(0);
    revoke(&cluster, "leaver");
    await_refusal(&cluster, "leaver", "log1");
    await_file(&cluster, "log1");
    LOGS.iter().for_each(|name| cluster.kill(name));
    cluster.restart("log1");
    let is_up = || log_status(&cluster, "admin", "log1").contains("waiting").then_some(());
    eventually("it answers an administrator", is_up);
    assert!(log_status(&cluster, "leaver", "log1").contains("`leaver` has been revoked"));
}

#[test]
fn nodes_on_an_old_disk_or_with_none_serve_no_revoked_credential() {
    let mut cluster = revoked_after_copying_log1();
    let nodes = ["log1", "gateway1", "verifier1"];
    ["log2", "log3"].iter().chain(&nodes).for_each(|name| cluster.kill(name));
    roll_back_log1(&cluster);
    nodes.iter().for_each(|name| cluster.restart(name));

    let config = hopcheck_net::Config::load(&cluster.dir.path().join(super::CONFIG)).unwrap();
    let metrics = |cluster: &Cluster, holder: &str, name: &str| {
        let (node, holder) = (config.node(name).unwrap(), credential(cluster, holder));
        let (address, holder) = (node.http.as_ref(), Credential::load(&holder).unwrap());
        let reply = || get(address.unwrap_or(&node.address), "/metrics", &holder).0;
        eventually("it listens", || reply().split(' ').nth(1).map(str::to_owned))
    };
    assert_eq!(nodes.map(|name| metrics(&cluster, "leaver", name)), ["503"; 3]);
    // One peer is too few for the log to go on, but enough to hear of it.
    cluster.restart("log2");
    await_refusal(&cluster, "leaver", "log1");
    cluster.restart("log3");
    for name in nodes {
        eventually("it serves", || (metrics(&cluster, "admin", name) == "200").then_some(()));
        assert_eq!(metrics(&cluster, "leaver", name), "401");
    }
}

#[needs("root", "ip")]
#[test]
fn a_lone_log_node_on_an_old_disk_answers_administrators_only_on_its_own_machine() {
    // In a network of this thread's own, calls to 192.0.2.1 seem to come from another machine.
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).unwrap();
    let script = "ip link set lo up; ip addr add 192.0.2.1 dev lo; ip addr add 192.0.2.2 dev lo
        ip route replace local 192.0.2.1 dev lo src 192.0.2.2 table local";
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success());
    let mut cluster = revoked_after_copying_log1();
    cluster.stop();
    roll_back_log1(&cluster);
    let [file, afar] = [super::CONFIG, "cluster/afar.toml"].map(|it| cluster.dir.path().join(it));
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    for node in &mut config.nodes {
        node.listen = Some(node.address.replace("127.0.0.1", "0.0.0.0"));
    }
    config.save(&file).unwrap();
    fs::write(afar, fs::read_to_string(file).unwrap().replace("127.0.0.1", "192.0.2.1")).unwrap();
    let from_afar = |cluster: &Cluster, holder| {
        let run = run(cluster, &format!("log status --as {holder}"), "cluster/afar.toml");
        run.stdout.lines().next().unwrap().to_owned()
    };

    cluster.restart("log1");
    eventually("it answers", || {
        log_status(&cluster, "admin", "log1").contains("waiting").then_some(())
    });
    assert!(from_afar(&cluster, "leaver").contains("ask on its own machine"));
    cluster.restart("log2");
    eventually("it answers", || from_afar(&cluster, "admin").contains("waiting").then_some(()));
    assert!(from_afar(&cluster, "leaver").contains("has been revoked"));
}

#[needs("openssl")]
#[test]
fn a_stock_client_with_the_list_of_revocations_refuses_a_revoked_gateway() {
    let cluster = secured();
    ["gateway2", "spines", "spines"].iter().for_each(|name| revoke(&cluster, name));
    for (name, is_good) in [("gateway1", true), ("gateway2", false), ("spines", false)] {
        let mut verify = Command::new("openssl");
        verify.args("verify -crl_check -CAfile authority.crt -CRLfile revoked.crl".split(' '));
        let said = verify.arg(format!("{name}.pem")).current_dir(cluster.folder().join("tls"));
        let said = said.output().unwrap();
        let is_revoked = String::from_utf8_lossy(&said.stderr).contains("certificate revoked");
        assert_eq!((said.status.success(), is_revoked), (is_good, !is_good), "{said:?}");
    }
}

/// Revokes `spines` after a backup, and has `restore` put that in the log's place.
fn assert_outlasts(restore: impl FnOnce(&mut Cluster)) {
    let mut cluster = secured();
    upkeep(&cluster, "log backup saved").exits(0);
    revoke(&cluster, "spines");
    LOGS.iter().for_each(|name| await_file(&cluster, name));
    restore(&mut cluster);
    LOGS.iter().for_each(|name| await_file(&cluster, name));
    for name in ["gateway1", "gateway2"] {
        cluster.kill(name);
        cluster.restart(name);
    }
    assert_refused_at_each_gateway(&cluster, "spines");
}

fn restore_on_empty_disks(cluster: &Cluster, lost: &[&str]) {
    lost.iter().for_each(|name| wipe(cluster, name));
    upkeep(cluster, "log restore saved --name log1").exits(0);
}

#[test]
fn a_revocation_outlasts_a_restore_if_another_log_nodes_disk_is_left() {
    assert_outlasts(|cluster| {
        cluster.stop();
        restore_on_empty_disks(cluster, &LOGS[..2]);
        cluster.resume();
    });
}

#[test]
fn a_revocation_outlasts_a_restore_if_gateways_run_through_it() {
    assert_outlasts(|cluster| replace_log(cluster, |it| restore_on_empty_disks(it, &LOGS)));
}

#[test]
fn a_revocation_outlasts_a_restore_if_only_the_administrator_has_it() {
    assert_outlasts(|cluster| {
        cluster.stop();
        restore_on_empty_disks(cluster, &LOGS);
        cluster.resume();
        let list = cluster.folder().join("tls/revoked.json");
        fs::rename(cluster.dir.path().join("list"), &list).unwrap();
        eventually("the log has it", || {
            upkeep(cluster, "log status");
            cluster.folder().join("log1/revoked.json").exists().then_some(())
        });
        fs::remove_file(list).unwrap();
    });
}

#[test]
fn a_revocation_outlasts_the_loss_of_every_disk_if_the_list_is_beside_the_credentials() {
    let mut cluster = secured();
    upkeep(&cluster, "log backup saved").exits(0);
    revoke(&cluster, "spines");
    cluster.stop();
    restore_on_empty_disks(&cluster, &LOGS);
    fs::rename(cluster.dir.path().join("list"), cluster.folder().join("tls/revoked.json")).unwrap();
    cluster.resume();
    let run = run_as(&cluster, "spines", "submit -", &change("spine1", 1, &[]));
    assert!(run.stderr.contains("revoked"), "a revoked credential is served: {run:?}");
}

/// A server with a node's credential, which answers nothing. Gives the first byte that each
/// connection sends inside TLS.
fn stand_in(credential: &Credential) -> (String, mpsc::Receiver<u8>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (tell, first_bytes)) = (listener.local_addr().unwrap(), mpsc::channel());
    let config = credential.server_config();
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let (session, tell) = (rustls::ServerConnection::new(config.clone()), tell.clone());
            std::thread::spawn(move || {
                let mut stream = rustls::StreamOwned::new(session.unwrap(), socket);
                let mut request = [0; 4096];
                if stream.read(&mut request).is_ok_and(|read| read > 0) {
                    _ = tell.send(request[0]);
                    stream.conn.send_close_notify();
                    _ = stream.flush();
                }
            });
        }
    });
    (address.to_string(), first_bytes)
}

#[test]
fn clients_send_nothing_to_a_revoked_gateway_and_take_its_successor() {
    let mut cluster = secured();
    revoke(&cluster, "gateway1");
    let (address, first_bytes) =
        stand_in(&Credential::load(&credential(&cluster, "gateway1")).unwrap());
    let submit = |cluster: &Cluster, servers: &str, seq, flags: &[&str]| {
        let args =
            ["submit", "--json", "-", "--credential=cluster/tls/spines.pem", "--server", servers];
        Run::new(cluster.dir.path(), &[&args, flags].concat(), &change("spine1", seq, &[]))
    };
    let all = format!("{address},{}", cluster.server);
    assert_eq!(submit(&cluster, &all, 1, &[]).verdicts(), ["spine1 1 safe"]);
    submit(&cluster, &address, 2, &["--deadline-ms=1000"]).exits(3);
    let sent: Vec<u8> = first_bytes.recv().into_iter().chain(first_bytes.try_iter()).collect();
    assert!(sent.iter().all(|it| *it == hopcheck_net::FIRST_BYTE_OF_TLS), "{sent:?}");

    let revoked = cluster.server.split(',').next().unwrap().to_owned();
    let args = ["status", "--server", &revoked, "--credential=cluster/tls/spines.pem"];
    let run = Run::new(cluster.dir.path(), &args, "").exits(2);
    assert!(run.stderr.contains("`gateway1` has been revoked"), "{run:?}");
    cluster.kill("gateway1");
    fs::remove_file(credential(&cluster, "gateway1")).unwrap();
    certs(&cluster, "").exits(0);
    cluster.restart("gateway1");
    assert_eq!(submit(&cluster, &revoked, 2, &[]).verdicts(), ["spine1 2 safe"]);
}
