//! What every node shows of itself over HTTP: `/healthz`, `/readyz` and `/metrics`.
//!
//! Nothing is counted here. A node is asked for its [`Readings`] at each scrape.

mod door;
mod host;
mod process;
mod readings;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use hopcheck_net::{Caller, LinkError, Node, Transport, simulation};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::task::JoinSet;

pub use door::{Door, authenticate};
pub use host::{HostNames, NEEDS_LOCAL_NAME};
pub use process::{
    count_allocation, cpu_seconds, machine_memory_bytes, machine_ticks, memory_bytes,
};
pub use readings::Readings;

pub const NO_BASE: &str = "no base is loaded";
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A metrics port serves a few scrapers and probes, and must not use up the node's descriptors.
const MOST_CONNECTIONS: usize = 64;

/// A node, as its operators see it.
pub trait Monitored: Send + Sync + 'static {
    /// Why the node can't do its job now, if it can't. [`NO_BASE`] comes after any other reason.
    fn obstacle(&self) -> Option<String>;

    fn measure(&self, readings: &mut Readings) -> impl Future<Output = ()> + Send;
}

/// The three routes. `/metrics` wants the caller's `Arc<Caller>` as an extension of the request.
pub fn routes<M: Monitored>(node: Arc<M>, names: HostNames) -> Router {
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(readiness::<M>))
        .route("/metrics", get(metrics::<M>).layer(Extension(names)))
        .with_state(node)
}

/// A load balancer asks with `?exclude=base`, since the base has to come through it.
async fn readiness<M: Monitored>(State(node): State<Arc<M>>, uri: Uri) -> (StatusCode, String) {
    match node.obstacle().filter(|it| it != NO_BASE || uri.query() != Some("exclude=base")) {
        Some(obstacle) => (StatusCode::SERVICE_UNAVAILABLE, obstacle + "\n"),
        None => (StatusCode::OK, "ready\n".into()),
    }
}

async fn metrics<M: Monitored>(
    State(node): State<Arc<M>>,
    Extension(names): Extension<HostNames>,
    request: Request,
) -> Response {
    let caller = request.extensions().get::<Arc<Caller>>();
    // Read first, so that the check below is by the whole list.
    let is_vetted = caller.is_some_and(|it| it.is_vetted());
    if let Err(why) = authenticate(caller) {
        return (StatusCode::UNAUTHORIZED, why).into_response();
    }
    if !is_vetted {
        let why = "this node hasn't heard from the log which credentials are revoked; see /readyz";
        return (StatusCode::SERVICE_UNAVAILABLE, why).into_response();
    }
    if names.named_by(&request).is_none() {
        return (StatusCode::FORBIDDEN, NEEDS_LOCAL_NAME).into_response();
    }
    let mut readings = Readings::default();
    readings.gauge("ready", "Whether the node can do its job", node.obstacle().is_none());
    readings.gauge("memory_bytes", "The node's resident memory", memory_bytes());
    readings.counter("cpu_seconds", "The processor time that the node has used", cpu_seconds());
    readings.counter("allocations", "Blocks of memory taken", process::allocations());
    readings.counter("link_sent_bytes", "Bytes sent to other nodes", hopcheck_net::sent_bytes());
    node.measure(&mut readings).await;
    ([(header::CONTENT_TYPE, METRICS_TYPE)], readings.encode()).into_response()
}

/// Serves the routes at the node's `http` address, if it has one, until the future is dropped.
pub async fn serve(
    transport: &Transport,
    own: &Node,
    node: Arc<impl Monitored>,
) -> Result<std::convert::Infallible, LinkError> {
    let address = own.http.as_ref().filter(|_| !simulation::is_active());
    let Some(address) = address else { return std::future::pending().await };
    let listener = transport.bind(&Node::new(&own.name, own.role, address)).await?;
    let credential = transport.credential();
    let (door, routes) = (Door::new(transport), routes(node, HostNames::new(address, credential)));
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= MOST_CONNECTIONS {
            connections.join_next().await;
        }
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (door, mut routes) = (door.clone(), routes.clone());
        connections.spawn(async move {
            let Ok((stream, caller)) = door.admit(socket).await else { return };
            if let Some(caller) = caller {
                routes = routes.layer(Extension(caller));
            }
            let mut protocols = Builder::new(TokioExecutor::new());
            protocols.http1().timer(TokioTimer::new());
            let service = TowerToHyperService::new(routes);
            if let Err(error) = protocols.serve_connection(TokioIo::new(stream), service).await {
                tracing::debug!(%error, "a connection failed");
            }
        });
    }
}
