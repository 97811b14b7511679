//! A webhook on loopback, which times the page for an incident.

use crate::commands::measure::waits::Wait;
use foldhash::HashSet;
use hopcheck_api::AlertsRequest;
use hopcheck_client::Client;
use hopcheck_model::Op;
use hopcheck_workload::Event;
use parking_lot::Mutex;
use serde::Deserialize;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// How long a fault must stand. The default would use up all of the 10 s in which a lost pod is to page.
const AFTER_MS: u64 = 5000;

type Posts = Arc<Mutex<Vec<(Instant, Vec<Alert>)>>>;

/// It listens until it is dropped.
pub struct Pager {
    posts: Posts,
    _listener: JoinSet<()>,
}

#[derive(Deserialize)]
struct Post {
    alerts: Vec<Alert>,
}

#[derive(Deserialize)]
struct Alert {
    annotations: Annotations,
}

#[derive(Deserialize)]
struct Annotations {
    #[serde(default)]
    destinations: String,
}

impl Pager {
    /// Has the cluster's alerts posted here.
    pub async fn start(client: &Client) -> anyhow::Result<Self> {
        let (socket, posts) = (TcpListener::bind("127.0.0.1:0").await?, Posts::default());
        let webhook = Some(format!("http://{}/", socket.local_addr()?));
        let (mut listener, shared) = (JoinSet::new(), posts.clone());
        listener.spawn(async move {
            while let Ok((stream, _)) = socket.accept().await {
                // A leader may be killed in the middle of a post, which the next one makes again.
                tokio::spawn(take_post(stream, shared.clone()));
            }
        });
        let attempt = rand::random();
        let request = AlertsRequest { attempt, webhook, after_ms: AFTER_MS, ..Default::default() };
        client.alter(request, async |mut stub, it| stub.alerts(it).await).await?;
        Ok(Self { posts, _listener: listener })
    }

    /// From the incident's first change until an alert names a prefix that the incident withdraws.
    pub fn finish(self, start: Instant, events: &[Event]) -> Option<Wait> {
        let own = || events.iter().filter(|it| it.incident);
        let began = start + Duration::from_micros(own().map(|it| it.installed_us).min()?);
        let ops = own().flat_map(|it| &it.change.ops);
        let withdrawn = ops.filter(|op| matches!(op, Op::DeleteRoute { .. })).filter_map(Op::route);
        let withdrawn = HashSet::from_iter(withdrawn.map(|it| it.1));
        let is_about_it = |alert: &Alert| {
            let words = alert.annotations.destinations.split([',', ' ']);
            words.filter_map(|it| it.parse().ok()).any(|it| withdrawn.contains(&it))
        };
        let posts = self.posts.lock();
        let page = posts.iter().find(|it| it.0 >= began && it.1.iter().any(is_about_it));
        let wait = page.map_or(Wait::ENDLESS, |it| (it.0 - began).into());
        (!withdrawn.is_empty()).then_some(wait)
    }
}

async fn take_post(stream: TcpStream, posts: Posts) -> anyhow::Result<()> {
    let (mut stream, mut line, mut length) = (BufReader::new(stream), String::new(), 0);
    while stream.read_line(&mut line).await? > "\r\n".len() {
        if let Some(value) = line.to_ascii_lowercase().strip_prefix("content-length:") {
            length = value.trim().parse()?;
        }
        line.clear();
    }
    let mut body = Vec::new();
    (&mut stream).take(length).read_to_end(&mut body).await?;
    let Post { alerts } = serde_json::from_slice(&body)?;
    posts.lock().push((Instant::now(), alerts));
    Ok(stream
        .write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
        .await?)
}
