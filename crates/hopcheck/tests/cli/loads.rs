//! A base that has been confirmed stays, and is what its load sent, whatever comes late or again.

use std::time::Duration;

use hopcheck_api::hopcheck_client::HopcheckClient;
use hopcheck_api::{LoadRequest, LoadResponse};
use nix::sys::signal::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;

fn block(load_id: u64, index: u64, lines: &str) -> LoadRequest {
    LoadRequest { load_id, index, lines: lines.to_owned().into(), ..LoadRequest::default() }
}

fn finish(load_id: u64, index: u64) -> LoadRequest {
    LoadRequest { load_id, index, finish: true, ..LoadRequest::default() }
}

/// The confirmations of one call, and why it failed. It is made again while there is no leader.
async fn call(cluster: &Cluster, requests: &[LoadRequest]) -> (Vec<LoadResponse>, Option<String>) {
    let address = cluster.server.split(',').next().unwrap();
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut client = HopcheckClient::new(endpoint.connect().await.unwrap());
    'again: loop {
        let requests = tonic::codegen::tokio_stream::iter(requests.to_vec());
        let (mut responses, mut all) = (client.load(requests).await.unwrap().into_inner(), vec![]);
        loop {
            match tokio::time::timeout(PATIENCE, responses.message()).await.expect("an answer") {
                Ok(Some(response)) => all.push(response),
                Ok(None) => return (all, None),
                Err(status) if status.code() == tonic::Code::Unavailable => continue 'again,
                Err(status) => return (all, Some(status.message().to_owned())),
            }
        }
    }
}

fn base_for(dst: &str) -> String {
    change("tor1", 0, &[route(dst, &["h"])])
}

#[track_caller]
fn has_only(cluster: &Cluster, dst: &str) {
    let shown = cluster.run("show", &["tor1"], "").exits(0).stdout;
    assert!(shown.contains(dst) && shown.matches("set_route").count() == 1, "{shown}");
}

#[tokio::test]
async fn a_replaced_load_fails_and_leaves_the_later_base() {
    let mut cluster = Cluster::fabric(&[]);
    let first = [block(1, 0, &base_for("10.1.0.0/24")), block(1, 1, ""), finish(1, 2)];
    assert_eq!(call(&cluster, &first[..1]).await.1, None);
    cluster.run("load", &["-"], &base_for("10.2.0.0/24")).exits(0);
    cluster.change_leader();
    // Taken up again, delivered late, and from a load whose start the log never had.
    for requests in [&first[1..], &first[..], &[finish(2, 1)]] {
        let (confirmed, problem) = call(&cluster, requests).await;
        assert!(confirmed.is_empty() && problem.unwrap().contains("replaced"));
        has_only(&cluster, "10.2.0.0/24");
    }
}

#[tokio::test]
async fn an_id_confirms_only_the_lines_that_were_loaded_under_it() {
    let mut cluster = Cluster::fabric(&[]);
    let (one, other) = (base_for("10.1.0.0/24"), base_for("10.2.0.0/24"));
    let own = [block(0, 0, &one), finish(0, 1)];
    assert_eq!(call(&cluster, &own).await.1, None);
    cluster.change_leader();
    let longer = [block(0, 0, &one), block(0, 1, &other), finish(0, 2)];
    for requests in [&[block(0, 0, &other), finish(0, 1)][..], &longer, &[finish(0, 0)]] {
        assert!(call(&cluster, requests).await.1.unwrap().contains("other lines"));
    }
    for requests in [&own[..], &own[1..]] {
        let (confirmed, problem) = call(&cluster, requests).await;
        assert_eq!((confirmed.len(), problem), (requests.len(), None));
    }
    has_only(&cluster, "10.1.0.0/24");
}

#[tokio::test]
async fn a_load_with_a_malformed_line_cannot_be_finished_under_any_leader() {
    let mut cluster = Cluster::fabric(&[]);
    let requests = [block(1, 0, &(base() + &base_for("10.1.0.0/99"))), finish(1, 1)];
    let (confirmed, problem) = call(&cluster, &requests).await;
    assert_eq!(Vec::from_iter(confirmed.iter().map(|it| it.bad_line_count)), [1]);
    assert!(problem.unwrap().contains("malformed"));
    cluster.change_leader();
    assert!(call(&cluster, &requests[1..]).await.1.unwrap().contains("malformed"));
    assert!(cluster.submit(&change("tor1", 1, &[])).exits(2).stdout.contains("no base"));
}

#[tokio::test]
async fn each_of_many_loads_at_once_ends() {
    let cluster = Cluster::fabric(&[]);
    for round in 0..20 {
        let (one, other) = ([block(round, 0, &base())], [block(100 + round, 0, &base())]);
        let (one, other) = tokio::join!(call(&cluster, &one), call(&cluster, &other));
        assert!(one.1.is_none() || other.1.is_none(), "{one:?} {other:?}");
    }
}

#[tokio::test]
async fn a_first_block_that_comes_late_leaves_a_base_that_was_loaded_meanwhile() {
    let cluster = Cluster::fabric(&[]);
    let address = cluster.server.split(',').next().unwrap();
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut client = HopcheckClient::new(endpoint.connect().await.unwrap());
    let (late, blocks) = futures::channel::mpsc::unbounded();
    let mut request = tonic::Request::new(blocks);
    request.metadata_mut().insert(hopcheck_api::LOAD_HEADER, 1.into());
    let mut responses = client.load(request).await.unwrap().into_inner();
    cluster.run("load", &["-"], &base_for("10.2.0.0/24")).exits(0);
    _ = late.unbounded_send(block(1, 0, &base_for("10.1.0.0/24")));
    responses.message().await.unwrap_err();
    has_only(&cluster, "10.2.0.0/24");
}

#[test]
fn so_does_an_unannounced_load_whose_client_hung_up_on_a_paused_gateway() {
    let mut cluster = Cluster::fabric(&[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let address = cluster.server.split(',').next().unwrap();
        let endpoint =
            tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
        let mut client = HopcheckClient::new(endpoint.connect().await.unwrap());
        _ = client.clock(hopcheck_api::ClockRequest {}).await;
        cluster.signal("gateway1", Signal::SIGSTOP);
        let lines = base_for("10.1.0.0/24").repeat(100);
        let blocks = (0..20_000).map(move |index| block(1, index, &lines));
        let call = client.load(tonic::codegen::tokio_stream::iter(blocks));
        tokio::time::timeout(Duration::from_secs(1), call).await.unwrap_err();
    });
    drop(runtime);
    cluster.run("load", &["-"], &base_for("10.2.0.0/24")).exits(0);
    cluster.signal("gateway1", Signal::SIGCONT);
    cluster.server.truncate(cluster.server.find(',').unwrap());
    // Nothing tells that the gateway has dropped the call.
    std::thread::sleep(Duration::from_secs(2));
    has_only(&cluster, "10.2.0.0/24");
}

/// All that a client sends for an unannounced load that gets no answer, short of hanging up.
async fn bytes_of_an_abandoned_load(first: LoadRequest) -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    let channel = tonic::transport::Endpoint::from_shared(address).unwrap().connect_lazy();
    let (lines, (sender, blocks)) = (first.lines.clone(), futures::channel::mpsc::unbounded());
    sender.unbounded_send(first).unwrap();
    let call =
        tokio::spawn(async move { HopcheckClient::new(channel).load(blocks).await.map(drop) });
    let (mut socket, mut bytes) = (listener.accept().await.unwrap().0, Vec::new());
    while !bytes.ends_with(&lines) {
        assert!(socket.read_buf(&mut bytes).await.unwrap() > 0);
    }
    call.abort();
    bytes
}

#[tokio::test]
async fn and_one_that_the_network_delays_however_late_its_hang_up_comes() {
    const DATA: u8 = 0;
    const PING: u8 = 6;
    const CANCEL: &[u8] = b"\0\0\x04\x03\0\0\0\0\x01\0\0\0\x08";
    let cluster = Cluster::fabric(&[]);
    let late = bytes_of_an_abandoned_load(block(1, 0, &base_for("10.1.0.0/24"))).await;
    cluster.run("load", &["-"], &base_for("10.2.0.0/24")).exits(0);
    let mut socket = TcpStream::connect(cluster.server.split(',').next().unwrap()).await.unwrap();
    socket.write_all(&late).await.unwrap();
    // The client has given up only the call, so it answers pings, behind its hang-up.
    let mut hang_up = Some(CANCEL);
    loop {
        let mut header = [0; 9];
        let patience = if hang_up.is_some() { PATIENCE } else { Duration::from_secs(1) };
        let Ok(read) = tokio::time::timeout(patience, socket.read_exact(&mut header)).await else {
            break;
        };
        read.unwrap();
        let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
        socket.read_exact(&mut payload).await.unwrap();
        assert_ne!(header[3], DATA, "the block was confirmed");
        if header[3] == PING {
            if hang_up.is_some() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            header[4] = 1;
            let answer = [hang_up.take().unwrap_or_default(), &header, &payload].concat();
            socket.write_all(&answer).await.unwrap();
        }
    }
    has_only(&cluster, "10.2.0.0/24");
}
