//! What was read from one log isn't used in another that has replaced it.

use std::io::{Read, Write};
use std::net::TcpStream;

use hopcheck_api::trust_request::Term;
use hopcheck_api::{HistoryRequest, TrustRequest};
use hopcheck_client::{Client, Error, Target};

use super::members::{run, start, write_file};
use super::{changes, replace_log, upkeep, wipe};
use crate::harness::{Cluster, eventually, free_ports};

fn page(cluster: &Cluster, cursor: &str) -> Result<Vec<String>, Error> {
    let request = HistoryRequest { limit: 2, cursor: cursor.into(), ..Default::default() };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(&Target::new(&cluster.server).unwrap());
        client.lines(async |mut stub| stub.history(request.clone()).await).await
    })
}

#[test]
fn a_search_doesnt_go_on_in_another_log() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&changes(1..=1)).exits(1);
    upkeep(&cluster, "log backup saved").exits(0);
    cluster.submit(&changes(2..=6)).exits(1);
    let next = |cluster: &Cluster| {
        let last: serde_json::Value = page(cluster, "").unwrap()[2].parse().unwrap();
        last["next"].as_str().unwrap().to_owned()
    };
    let old = next(&cluster);
    assert!(page(&cluster, &old).unwrap()[0].contains(r#""position":4"#));
    replace_log(&mut cluster, |cluster| {
        wipe(cluster, "log1");
        upkeep(cluster, "log restore saved --name log1").exits(0);
    });
    cluster.submit(&changes(2..=6)).exits(1);
    assert!(page(&cluster, &old).unwrap_err().to_string().contains("search again"));
    assert!(page(&cluster, &next(&cluster)).unwrap()[0].contains(r#""position":4"#));
}

#[test]
fn a_vouch_that_waits_in_a_gateway_is_not_given_to_a_restored_log() {
    let mut cluster = Cluster::fabric(&[]);
    upkeep(&cluster, "log backup saved").exits(0);
    let address = cluster.server.split(',').next().unwrap().to_owned();
    let mut call = TcpStream::connect(&address).unwrap();
    replace_log(&mut cluster, |cluster| {
        let vouch = r#"{"switches": ["spine1"], "seconds": 3600, "reason": "upgrade"}"#;
        let head = format!("Host: {address}\r\nConnection: close\r\nExpect: 100-continue");
        let length = format!("Content-Length: {}", vouch.len());
        write!(call, "POST /v1/trust HTTP/1.1\r\n{head}\r\n{length}\r\n\r\n").unwrap();
        // The gateway says this once it is serving the call.
        call.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
        call.write_all(vouch.as_bytes()).unwrap();
        wipe(cluster, "log1");
        upkeep(cluster, "log restore saved --name log1").exits(0);
    });
    let answer = std::io::read_to_string(call).unwrap();
    // After a 503, clients would send it again by themselves.
    assert!(
        answer.starts_with("HTTP/1.1 409")
            && answer.contains(r#"{"error""#)
            && answer.contains("restored"),
        "{answer}"
    );
}

/// Returns once the first gateway follows the restored log.
fn restore(cluster: &mut Cluster) {
    replace_log(cluster, |cluster| {
        wipe(cluster, "log1");
        upkeep(cluster, "log restore saved --name log1").exits(0);
    });
    eventually("the log is restored", || cluster.status().get("restores").map(drop));
}

#[test]
fn nor_is_one_that_the_gateway_reads_only_afterwards() {
    let mut cluster = Cluster::fabric(&["--gateways", "1"]);
    upkeep(&cluster, "log backup saved").exits(0);
    let mut call = TcpStream::connect(&cluster.server).unwrap();
    let vouch = r#"{"switches": ["spine1"], "seconds": 3600, "reason": "upgrade"}"#;
    let head = format!("Host: {}\r\nContent-Length: {}", cluster.server, vouch.len());
    write!(call, "POST /v1/trust HTTP/1.1\r\n{head}\r\nConnection: close").unwrap();
    restore(&mut cluster);
    // The gateway may have closed the connection.
    let answer = write!(call, "\r\n\r\n{vouch}").and_then(|()| std::io::read_to_string(call));
    let blind_spots = cluster.status()["blind_spots"].to_string();
    assert!(blind_spots.contains("spine1"), "{answer:?}");
}

fn vouch() -> TrustRequest {
    let (switches, term) = (vec!["spine1".into()], Some(Term::Seconds(3600)));
    TrustRequest { switches, term, reason: "upgrade".into(), attempt: 1 }
}

#[test]
fn nor_is_one_that_its_client_sends_again_afterwards() {
    let mut cluster = Cluster::fabric(&["--gateways", "1"]);
    upkeep(&cluster, "log backup saved").exits(0);
    let target = Target::new(&cluster.server).unwrap();
    let unrestored = std::cell::Cell::new(Some(&mut cluster));
    let call = async |mut stub: hopcheck_client::Stub, request| match unrestored.take().map(restore)
    {
        Some(()) => Err(tonic::Status::unavailable("the gateway has died")),
        None => stub.trust(request).await,
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let answer = runtime.block_on(async { Client::new(&target).alter(vouch(), call).await });
    assert!(answer.unwrap_err().to_string().contains("restored"));
}

#[test]
fn a_client_that_has_run_through_a_restore_can_vouch() {
    let mut cluster = Cluster::fabric(&["--gateways", "1"]);
    upkeep(&cluster, "log backup saved").exits(0);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::new(&Target::new(&cluster.server).unwrap()) });
    runtime.block_on(client.status()).unwrap();
    restore(&mut cluster);
    runtime.block_on(client.status()).unwrap();
    runtime.block_on(client.alter(vouch(), async |mut stub, it| stub.trust(it).await)).unwrap();
    assert!(!cluster.status()["blind_spots"].to_string().contains("spine1"));
    // With no `attempt`, it is no copy of an earlier call.
    let new = || TrustRequest { attempt: 0, ..vouch() };
    runtime.block_on(client.lines(async |mut stub| stub.trust(new()).await)).unwrap();
}

#[test]
fn a_gateway_that_has_missed_a_restore_gets_no_new_call_refused() {
    let (mut cluster, (port, _claim)) = (Cluster::fabric(&[]), free_ports());
    upkeep(&cluster, "log backup saved").exits(0);
    let moved = ["gateway2", "verifier1", "verifier2", "verifier3"];
    ["log1", "log2", "log3"].iter().chain(&moved).for_each(|name| cluster.kill(name));
    write_file(&cluster, "next.toml", &[("log4", Some(port))]);
    run(&cluster, "log restore saved --name log4 --take-over", "next.toml").exits(0);
    let _log = start(&cluster, "log4", "next.toml");
    let _others = moved.map(|name| start(&cluster, name, "next.toml"));
    eventually("only gateway2 is ready", || {
        let is_ready = |name| cluster.readiness(name).starts_with("HTTP/1.1 200");
        TcpStream::connect(cluster.node("gateway2")["address"].as_str()?).ok()?;
        (is_ready("gateway2") && !is_ready("gateway1")).then_some(())
    });
    // Each command hears the gateways in another order.
    for _ in 0..12 {
        cluster.run("switch vouch", &["--for", "1h", "--reason", "a test", "spine1"], "").exits(0);
    }
}

#[test]
fn nor_is_a_copy_that_names_no_log() {
    let mut cluster = Cluster::fabric(&["--gateways", "1"]);
    upkeep(&cluster, "log backup saved").exits(0);
    let target = Target::new(&cluster.server).unwrap();
    let send = async || Client::new(&target).lines(async |mut it| it.trust(vouch()).await).await;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(send()).unwrap();
    restore(&mut cluster);
    let refusal = runtime.block_on(send()).unwrap_err().to_string();
    assert!(refusal.contains("the header `hopcheck-lineage`"), "{refusal}");
}

#[test]
fn a_gateway_with_no_leader_names_no_log_and_a_client_waits_for_one_that_does() {
    let mut cluster = Cluster::fabric(&["--gateways", "1"]);
    let names_the_log = |it: &Cluster| it.readiness("gateway1").contains("hopcheck-lineage");
    assert!(names_the_log(&cluster));
    let target = Target::new(&cluster.server).unwrap();
    let vouching = std::cell::OnceCell::new();
    replace_log(&mut cluster, |cluster| {
        eventually("it has no leader", || {
            cluster.readiness("gateway1").starts_with("HTTP/1.1 503").then_some(())
        });
        assert!(!names_the_log(cluster));
        let call = async |mut stub: hopcheck_client::Stub, request: tonic::Request<_>| {
            assert!(request.metadata().contains_key("hopcheck-lineage"));
            stub.trust(request).await
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let vouch =
            move || runtime.block_on(async { Client::new(&target).alter(vouch(), call).await });
        vouching.set(std::thread::spawn(vouch)).unwrap();
    });
    vouching.into_inner().unwrap().join().unwrap().unwrap();
}
