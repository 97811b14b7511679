//! Accepts connections, finds out who is calling, and serves every protocol on the one port.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::response::Response;
use futures::FutureExt;
use hopcheck_api::bare::PREFACE;
use hopcheck_api::hopcheck_server::HopcheckServer;
use hopcheck_api::{
    CONNECTION_WINDOW_BYTES, LINEAGE_HEADER, MAX_MESSAGE_BYTES, REDIALS_HEADER, STREAM_WINDOW_BYTES,
};
use hopcheck_monitor::{Door, HostNames, authenticate};
use hopcheck_net::{Caller, FIRST_BYTE_OF_TLS, Node, Revocations, Transport};
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Request, Version};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tower::{BoxError, ServiceExt};

use crate::bound_log::BoundLog;
use crate::inflow::{MeteredBody, Pools, Upload};
use crate::oversize::{self, Submissions};
use crate::presence::Presence;
use crate::worker::Worker;
use crate::{Gateway, bare, bearer, grpc, http, long_errors, standing};

const KEEPALIVE: Duration = Duration::from_secs(30);
/// hyper's own limit on the wait for a request begins only after this.
const FIRST_BYTE_WAIT: Duration = Duration::from_secs(30);
/// One connection may carry all the sessions of a process while they fail over.
const CALLS_A_CONNECTION: u32 = 100_000;
const MOST_CONNECTIONS: u64 = 1 << 20;
const BACKLOG_BYTES: usize = 128 << 20;
/// Room for two of the largest files.
const UPLOAD_BYTES: usize = 2 * grpc::FILE_BYTES;

/// Who made a request.
#[derive(Clone)]
pub(crate) struct Peer {
    pub caller: Arc<Caller>,
    /// The worker whose thread serves the connection.
    pub worker: Arc<Worker>,
    /// To be kept for as long as the request's body is, in any form.
    pub upload: Upload,
    /// Whether a gRPC call's lines are anything but reports, once its first message has said.
    pub is_gated: Arc<OnceLock<bool>>,
    pub log: BoundLog,
    /// The log under which the client first made this call, if it says.
    pub meant_log: Option<HeaderValue>,
}

impl Peer {
    fn new(caller: Arc<Caller>, worker: Arc<Worker>, upload: Upload, log: BoundLog) -> Self {
        Self { caller, worker, upload, is_gated: Arc::default(), log, meant_log: None }
    }
}

/// Keeps connections within the process's limit on open files, and their input in memory.
pub(crate) struct Connections {
    room: Arc<Semaphore>,
    limit: usize,
    pub pools: Pools,
}

impl Connections {
    pub fn new() -> Self {
        let files = rlimit::increase_nofile_limit(MOST_CONNECTIONS).unwrap_or(1024) as usize;
        // The rest is for links to the leader.
        let limit = files - (files / 8).min(1024);
        let pools = Pools::new(BACKLOG_BYTES, UPLOAD_BYTES);
        Self { room: Arc::new(Semaphore::new(limit)), limit, pools }
    }

    /// How many more connections switches may open for themselves. Past that they share one, which
    /// leaves room for other clients.
    pub fn spare(&self) -> usize {
        self.room.available_permits().saturating_sub((self.limit / 2).min(2048))
    }
}

struct Server {
    gateway: Arc<Gateway>,
    door: Door,
    revocations: Revocations,
    grpc: HopcheckServer<grpc::Service>,
    http: axum::Router,
    protocols: Builder<TokioExecutor>,
}

pub(crate) async fn accept(
    listener: TcpListener,
    node: &Node,
    transport: &Transport,
    gateway: Arc<Gateway>,
) -> anyhow::Result<()> {
    let server = Arc::new(Server::new(node, transport, &gateway));
    let mut log = BoundLog::current(&gateway.workers[0].directory);
    loop {
        let room = gateway.connections.room.clone().acquire_owned().await?;
        let socket = match next_socket(&listener, &mut log, &gateway).await {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                sleep(Duration::from_millis(50)).await;
                continue;
            }
        };
        let worker = gateway.workers.iter().min_by_key(|it| it.connections.load(Relaxed));
        let (server, worker) = (server.clone(), worker.expect("there is a worker").clone());
        worker.connections.fetch_add(1, Relaxed);
        let log = log.clone();
        worker.runtime.clone().spawn(async move {
            if let Err(error) = server.serve(socket, &worker, log).await {
                tracing::debug!(%error, "a connection failed");
            }
            worker.connections.fetch_sub(1, Relaxed);
            drop(room);
        });
    }
}

/// Moves `log` on once no connection from before a restore is left to accept.
async fn next_socket(
    listener: &TcpListener,
    log: &mut BoundLog,
    gateway: &Gateway,
) -> io::Result<std::net::TcpStream> {
    loop {
        tokio::select! {
            biased;
            () = log.replaced() => {}
            accepted = listener.accept() => return accepted?.0.into_std(),
        }
        let next = BoundLog::current(&gateway.workers[0].directory);
        // Only the kernel can tell, since the runtime may not have looked since a pause.
        match SockRef::from(listener).accept() {
            Ok((socket, _)) => return socket.set_nonblocking(true).map(|()| socket.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => *log = next,
            Err(error) => return Err(error),
        }
    }
}

impl Server {
    fn new(node: &Node, transport: &Transport, gateway: &Arc<Gateway>) -> Self {
        let mut protocols = Builder::new(TokioExecutor::new());
        protocols.http1().timer(TokioTimer::new());
        protocols
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEPALIVE)
            .keep_alive_timeout(KEEPALIVE)
            .max_concurrent_streams(CALLS_A_CONNECTION)
            .max_pending_accept_reset_streams(CALLS_A_CONNECTION as usize)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let grpc = HopcheckServer::new(grpc::Service(gateway.clone()))
            .max_decoding_message_size(MAX_MESSAGE_BYTES);
        let http = http::routes(gateway, HostNames::new(&node.address, transport.credential()));
        let (door, revocations) = (Door::new(transport), transport.revocations().clone());
        Self { gateway: gateway.clone(), door, revocations, grpc, http, protocols }
    }

    async fn serve(
        self: &Arc<Self>,
        socket: std::net::TcpStream,
        worker: &Arc<Worker>,
        log: BoundLog,
    ) -> Result<(), BoxError> {
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        let (stream, caller) = self.door.admit(TcpStream::from_std(socket)?).await?;
        // One that has lapsed already stays connected, to be told so at each request.
        let valid = caller.clone().filter(|it| it.check().is_ok());
        let is_tls = matches!(stream, Either::Right(_));
        let may_sign_in = is_tls && caller.is_none() && self.gateway.verifier.is_some();
        // A task of its own, so that watching the credential costs nothing for each message.
        let talk =
            tokio::spawn(self.clone().talk(stream, (caller, may_sign_in), worker.clone(), log));
        let talk = AbortOnDropHandle::new(talk);
        let Some(valid) = valid else { return talk.await? };
        tokio::select! {
            ended = talk => ended?,
            lapse = valid.lapsed() => Err(lapse.into()),
        }
    }

    async fn talk(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        (caller, may_sign_in): (Option<Arc<Caller>>, bool),
        worker: Arc<Worker>,
        log: BoundLog,
    ) -> Result<(), BoxError> {
        let mut stream = BufReader::with_capacity(1, stream);
        let first = timeout(FIRST_BYTE_WAIT, stream.fill_buf()).await??.first().copied();
        // Even for a caller that has lapsed, which goes no further without it and must be told why.
        let has_a_name = caller.as_ref().is_some_and(|it| it.name().is_some());
        if first == Some(FIRST_BYTE_OF_TLS) && (has_a_name || may_sign_in) {
            return Ok(Box::pin(standing::serve(stream, &self.gateway, !has_a_name)).await?);
        }
        if first != Some(PREFACE[0]) {
            return Box::pin(self.serve_http(stream, (caller, may_sign_in), &worker, log)).await;
        }
        let caller = authenticate(caller.as_ref())?.clone();
        let upload = self.gateway.connections.pools.upload();
        // Behind a load balancer, a client can't tell which gateway this connection has reached.
        let gateway = self.gateway.clone();
        let cut_off = AbortOnDropHandle::new(tokio::spawn(async move { gateway.cut_off().await }));
        tokio::select! {
            biased;
            ended = bare::serve(stream, Peer::new(caller, worker, upload, log)) => ended,
            _ = cut_off => Err(self.gateway.why_leaderless().into()),
        }
    }

    async fn serve_http(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        (caller, may_sign_in): (Option<Arc<Caller>>, bool),
        worker: &Arc<Worker>,
        log: BoundLog,
    ) -> Result<(), BoxError> {
        let (stream, inflow) = self.gateway.connections.pools.meter(stream);
        let (stream, presence) = Presence::of(stream);
        let redials = Notify::new();
        let route = |request: Request<Incoming>| {
            let (mut parts, body) = request.into_parts();
            parts.extensions.insert(presence.clone());
            if parts.headers.contains_key(REDIALS_HEADER) {
                redials.notify_one();
            }
            let (body, upload) = inflow.meter(body);
            let meant_log = parts.headers.get(LINEAGE_HEADER).cloned();
            let (worker, own, log) = (worker.clone(), log.clone(), log.clone());
            let peer = move |caller| Peer { meant_log, ..Peer::new(caller, worker, upload, own) };
            let request = Request::from_parts(parts, body);
            self.clone().admit(request, (caller.clone(), may_sign_in), peer).map(
                move |mut response| {
                    if let Some(name) = log.offer() {
                        response.headers_mut().insert(LINEAGE_HEADER, name);
                    }
                    Ok::<_, Infallible>(response)
                },
            )
        };
        let service = hyper::service::service_fn(route);
        let mut connection = pin!(self.protocols.serve_connection(TokioIo::new(stream), service));
        let replaced = async {
            log.replaced().await;
            // A call that has come gets its refusal, since a client would repeat one that is cut off.
            tokio::task::yield_now().await;
        };
        tokio::select! {
            biased;
            ended = connection.as_mut() => return ended,
            () = redials.notified().then(|()| self.gateway.cut_off()) => {
                return Err(self.gateway.why_leaderless().into());
            }
            () = replaced => connection.as_mut().graceful_shutdown(),
        }
        connection.await
    }

    /// A connection's certificate speaks for all its requests. Without one, each may have a token.
    async fn admit(
        self: Arc<Self>,
        mut request: Request<MeteredBody<Incoming>>,
        (caller, may_sign_in): (Option<Arc<Caller>>, bool),
        peer: impl FnOnce(Arc<Caller>) -> Peer,
    ) -> Response {
        let kind = request.headers().get(CONTENT_TYPE);
        // Browsers speak no HTTP/2 without TLS, so no web page can get past `http`'s guard this way.
        let is_grpc = request.version() == Version::HTTP_2
            && kind.is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"));
        let route = |request, peer| self.route(request, peer, is_grpc).map(|Ok(it)| it);
        let Some(verifier) = self.gateway.verifier.as_ref().filter(|_| may_sign_in) else {
            return route(request, caller.map(peer)).await;
        };
        match bearer::identify((verifier, &self.revocations), request.headers(), is_grpc).await {
            Ok(caller) => {
                let answer = route(request, Some(peer(caller.clone())));
                Box::pin(bearer::until_lapsed(caller, is_grpc, answer)).await
            }
            Err(turned_away) if is_grpc => turned_away.status().into_http(),
            Err(turned_away) => {
                request.extensions_mut().insert(turned_away);
                route(request, None).await
            }
        }
    }

    async fn route(
        &self,
        mut request: Request<MeteredBody<Incoming>>,
        peer: Option<Peer>,
        is_grpc: bool,
    ) -> Result<Response, Infallible> {
        if is_grpc && let Err(why) = authenticate(peer.as_ref().map(|it| &it.caller)) {
            return Ok(Status::unauthenticated(why).into_http());
        }
        let submitter =
            peer.clone().filter(|_| is_grpc).zip(oversize::Call::at(request.uri().path()));
        if let Some(peer) = peer {
            request.extensions_mut().insert(peer.caller.clone());
            request.extensions_mut().insert(peer);
        }
        if let Some((peer, call)) = submitter {
            let request = request.map(|body| Submissions::new(body, call, peer));
            Ok(long_errors::shorten(self.grpc.clone().oneshot(request).await?))
        } else if is_grpc {
            Ok(long_errors::shorten(self.grpc.clone().oneshot(request).await?))
        } else {
            self.http.clone().oneshot(request).await
        }
    }
}
