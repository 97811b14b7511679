//! A verdict that is too long for one gRPC message comes in pieces.

use hopcheck_api::hopcheck_client::HopcheckClient;
use hopcheck_api::{Change, SubmitOptions, SubmitRequest, VerdictJoiner, WatchRequest};
use serde_json::json;

use crate::harness::*;
use crate::overload::sizes::stock_client;

/// Sends one line in a call of its own, and returns its verdict.
pub async fn call(
    client: &mut HopcheckClient<tonic::transport::Channel>,
    options: SubmitOptions,
    (id, line): (u64, &str),
) -> tonic::Result<hopcheck_api::Verdict> {
    let changes = vec![Change { id, json: line.trim_end().to_owned().into() }];
    let request =
        SubmitRequest { options: Some(options), changes, give_up_held: true, ..Default::default() };
    let mut responses = client.submit(futures::stream::iter([request])).await?.into_inner();
    let mut joiner = VerdictJoiner::default();
    loop {
        let mut verdicts = responses.message().await?.expect("it is answered").verdicts;
        joiner.join(&mut verdicts);
        if let Some(verdict) = verdicts.pop() {
            return Ok(verdict);
        }
    }
}

#[tokio::test]
async fn a_stock_client_gets_a_verdict_with_very_long_witnesses() {
    const HOPS: usize = 1500;
    let name = |it: usize| format!("{it:0>1024}");
    let (back, on) = ("b".repeat(1024), "o".repeat(1024));
    let switches = (0..HOPS).map(|it| json!({"name": name(it), "transit": it > 0}));
    let links = (0..HOPS).map(|it| json!([name(it), on, name((it + 1) % HOPS), back]));
    let network = json!({"switches": Vec::from_iter(switches), "links": Vec::from_iter(links)});
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("network.json"), network.to_string()).unwrap();
    let cluster = Cluster::start_in(dir, &[]);
    let onward = |it, seq| change(&name(it), seq, &[route("10.1.0.0/24", &[&on])]);
    cluster.run("load", &["-"], &String::from_iter((1..HOPS).map(|it| onward(it, 0)))).exits(0);
    let mut client = stock_client(&cluster).await;
    let verdict = call(&mut client, SubmitOptions::default(), (1, &onward(0, 1))).await.unwrap();
    assert!(verdict.json.len() > 4 << 20);
    let witnesses = json!(verdict.decode_verdict().unwrap().violations);

    let request = WatchRequest { from: Some(1), until: Some(1), ..WatchRequest::default() };
    let mut responses = client.watch(request).await.unwrap().into_inner();
    let (mut joiner, mut watched) = (VerdictJoiner::default(), Vec::new());
    while let Some(mut response) = responses.message().await.unwrap() {
        joiner.join(&mut response.verdicts);
        watched.extend(
            response.verdicts.iter().map(|it| json!(it.decode_verdict().unwrap().violations)),
        );
    }
    assert!(watched == [witnesses.clone()]);

    let by_command = [
        cluster.submit(&onward(0, 1)),
        cluster.run("submit", &["--if-safe", "--atomic", "-"], &onward(0, 1)),
        cluster.run("watch", &["--from", "1", "--until", "1"], ""),
    ];
    assert!(by_command.iter().all(|it| it.json()[0]["violations"] == witnesses));
}
