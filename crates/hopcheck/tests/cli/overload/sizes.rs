//! Large changes, steps and files get their answers, in messages that a stock client takes.

use hopcheck_api::hopcheck_client::HopcheckClient;
use hopcheck_api::{InverseRequest, WatchRequest};
use serde_json::{Value, json};

use super::{WINDOW, cluster_with_little_room};
use crate::harness::*;

/// With tonic's own limit of 4 MiB on a message.
pub async fn stock_client(cluster: &Cluster) -> HopcheckClient<tonic::transport::Channel> {
    let address = cluster.server.split(',').next().unwrap();
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    HopcheckClient::new(endpoint.connect().await.unwrap())
}

#[tokio::test]
async fn a_watch_can_be_resumed_after_any_message_of_a_large_step() {
    let cluster = Cluster::fabric(&[]);
    let line = |seq: u64| {
        let (ops, expect) = ([route("10.1.2.0/24", &["t1"])], [json!({"kind": "loop"})]);
        let meta = "x".repeat(100_000);
        json!({"switch": "spine1", "seq": seq, "ops": ops, "expect": expect, "meta": meta})
            .to_string()
            + "\n"
    };
    cluster.run("submit", &["--if-safe", "--atomic", "-"], &String::from_iter((1..=50).map(line)));
    cluster.submit(&String::from_iter((51..=100).map(line))).exits(0);
    let mut client = stock_client(&cluster).await;
    let (mut request, mut seen) =
        (WatchRequest { from: Some(1), until: Some(51), ..Default::default() }, Vec::new());
    while seen.len() < 100 {
        let mut responses = client.watch(request).await.unwrap().into_inner();
        let response = loop {
            let response = responses.message().await.unwrap().unwrap();
            if !response.verdicts.is_empty() {
                break response;
            }
        };
        let verdicts = response.verdicts.iter().map(|it| it.decode_verdict().unwrap());
        seen.extend(verdicts.map(|it| (it.seq.unwrap().0, it.violations.len())));
        request = response.resume.unwrap();
    }
    assert_eq!(seen, Vec::from_iter((1..=100).map(|seq| (seq, usize::from(seq <= 50)))));
}

#[tokio::test]
async fn a_large_inverse_comes_in_pieces() {
    const ROUTES: usize = 100_000;
    let cluster = Cluster::fabric(&[]);
    let deny = |it: usize| {
        let dst = format!("12.{}.{}.{}", it >> 16, it >> 8 & 255, it & 255);
        json!({"op": "set_route", "dst": dst, "action": "deny"})
    };
    cluster.submit(&change("tor1", 1, &Vec::from_iter((0..ROUTES).map(deny)))).exits(0);
    let (mut client, request) =
        (stock_client(&cluster).await, InverseRequest { switch: "tor1".into(), seq: 1 });
    let refusal = client.inverse(request.clone()).await.unwrap_err();
    assert!(refusal.message().contains("InverseInPieces"), "{refusal}");
    let (mut pieces, mut text) =
        (client.inverse_in_pieces(request).await.unwrap().into_inner(), String::new());
    while let Some(piece) = pieces.message().await.unwrap() {
        text += &piece.change;
    }
    let inverse: Value = text.parse().unwrap();
    assert_eq!(inverse["ops"].as_array().unwrap().len(), ROUTES);
    assert!(cluster.run("undo", &["--print", "tor1", "1"], "").exits(0).json() == [inverse]);
}

#[test]
fn more_lines_behind_a_typo_than_a_gateway_holds_are_all_answered() {
    let (cluster, count) = (cluster_with_little_room(), 3 * WINDOW);
    let typo = change("tor1", 1, &[route("10.9.0.0/33", &["h"])]);
    let file = typo + &String::from_iter((2..=count).map(|seq| change("tor1", seq, &[])));
    let deadline_ms = PATIENCE.as_millis().to_string();
    let verdicts = cluster.run("submit", &["--deadline-ms", &deadline_ms, "-"], &file).exits(2);
    let held = (2..=count).map(|seq| format!("tor1 {seq} unknown held"));
    let verdicts = verdicts.verdicts();
    let due = ["tor1 1 refused".into()].into_iter().chain(held);
    assert_eq!(verdicts.iter().zip(due).find(|(got, due)| *got != due), None);
    assert_eq!(verdicts.len() as u64, count);
}
