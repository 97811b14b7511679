//! Real HTTP/2 connections in memory, on a clock that moves only once everything is stuck.

use std::convert::Infallible;

use axum::body::{Body as AnyBody, to_bytes};
use futures::StreamExt;
use futures::future::pending;
use hopcheck_api::STREAM_WINDOW_BYTES;
use hyper::body::Incoming;
use hyper::{Request, Response, client, server, service};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::backlog::RETRY;
use super::*;

const MIB: usize = 1 << 20;

/// Sends a request on a new connection, and returns its body as a handler gets it.
async fn request(pools: &Pools, bytes: usize) -> (AnyBody, Upload) {
    request_with(pools, AnyBody::from(vec![7; bytes])).await
}

async fn request_with(pools: &Pools, body: AnyBody) -> (AnyBody, Upload) {
    let (near, far) = tokio::io::duplex(8 << 10);
    let (stream, inflow) = pools.meter(far);
    let (tell, mut bodies) = mpsc::unbounded_channel();
    let handle = move |request: Request<Incoming>| {
        drop(tell.send(inflow.meter(request.into_body())));
        pending::<Result<Response<AnyBody>, Infallible>>()
    };
    let mut server = server::conn::http2::Builder::new(TokioExecutor::new());
    server.initial_stream_window_size(STREAM_WINDOW_BYTES);
    tokio::spawn(server.serve_connection(TokioIo::new(stream), service::service_fn(handle)));
    let opening = client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(near));
    let (mut sender, connection) = opening.await.unwrap();
    tokio::spawn(connection);
    let request = Request::post("http://gateway/").body(body).unwrap();
    tokio::spawn(async move { sender.send_request(request).await });
    let (body, upload) = bodies.recv().await.unwrap();
    (AnyBody::new(body), upload)
}

#[tokio::test(start_paused = true)]
async fn calls_without_room_share_one_backlog_and_lose_nothing() {
    let pools = Pools::new(2 * MIB, 2 * MIB);
    let mut stalled = Vec::new();
    for _ in 0..20 {
        stalled.push(request(&pools, MIB).await);
    }
    sleep(10 * RETRY).await;
    // Their windows would let in all 20 MiB.
    assert!((2 * MIB..3 * MIB).contains(&pools.backlog_bytes()), "{}", pools.backlog_bytes());

    let (other, upload) = request(&pools, MIB).await;
    assert_eq!(to_bytes(other, MIB).await.unwrap().len(), MIB);
    drop(upload);
    for (body, _upload) in stalled.into_iter().rev() {
        assert_eq!(to_bytes(body, MIB).await.unwrap(), vec![7; MIB]);
    }
    sleep(RETRY).await;
    assert_eq!(pools.backlog_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_is_refused_while_others_fill_the_pool_and_a_small_one_never() {
    let pools = Pools::new(64 * MIB, 3 * MIB);
    let upload = async |bytes| {
        let (body, upload) = request(&pools, bytes).await;
        to_bytes(body, usize::MAX).await.map(|_| upload).map_err(|error| error.to_string())
    };
    let first = upload(3 * MIB).await.unwrap();
    assert!(upload(MIB).await.is_err_and(|error| error.contains(BUSY)));
    assert!(upload(FREE_UPLOAD_BYTES).await.is_ok());
    drop(first);
    assert!(upload(MIB).await.is_ok());

    let (body, upload) = request(&pools, 20 * MIB).await;
    let messages = upload.by_message(body.into_data_stream());
    assert_eq!(messages.fold(0, async |sum, it| sum + it.unwrap().len()).await, 20 * MIB);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_upload_keeps_its_room_only_while_nobody_else_needs_it() {
    let (pools, long) = (Pools::new(64 * MIB, 3 * MIB), std::time::Duration::from_secs(60));
    let start = futures::stream::iter([Ok::<_, Infallible>(vec![7; 3 * MIB])]);
    let (body, _) =
        request_with(&pools, AnyBody::from_stream(start.chain(futures::stream::pending()))).await;
    let stalled = tokio::spawn(to_bytes(body, usize::MAX));
    sleep(long).await;
    assert!(!stalled.is_finished());
    assert!(to_bytes(request(&pools, MIB).await.0, MIB).await.is_err());
    sleep(long).await;
    assert!(to_bytes(request(&pools, MIB).await.0, MIB).await.is_ok());
    assert!(stalled.await.unwrap().unwrap_err().to_string().contains(BUSY));
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_answers_are_not_read() {
    let (pools, long) = (Pools::new(64 * MIB, 3 * MIB), std::time::Duration::from_secs(60));
    let answers = || {
        let upload = pools.upload();
        upload.count(3 * MIB).unwrap();
        upload.until_read(futures::stream::iter([1, 2, 3].map(Ok)))
    };
    let unread = answers();
    sleep(long).await;
    assert_eq!(unread.map(Result::unwrap).collect::<Vec<_>>().await, [1, 2, 3]);
    let unread = answers();
    sleep(long).await;
    assert!(pools.upload().count(MIB).is_err());
    sleep(long).await;
    assert!(pools.upload().count(MIB).is_ok());
    let ends = unread.map(|it| it.map_err(|failure| failure.message() == BUSY));
    assert_eq!(ends.collect::<Vec<_>>().await, [Ok(1), Err(true)]);
    drop(answers());
    sleep(long).await;
    assert!(pools.upload().count(MIB).is_ok());
}
