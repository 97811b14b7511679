//! Parses the blocks of a base side by side, and passes them to the leader in order.
//!
//! Nothing is kept for a new leader: the call fails, and the client sends again what is unconfirmed.

use std::collections::VecDeque;

use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use hopcheck_api::{BadLine, LoadRequest, LoadResponse};
use hopcheck_messages::{Load, Reply, Request};
use hopcheck_model::Network;
use hopcheck_model::json::parse_base_line;
use hopcheck_model::rules::Rules;
use tokio::sync::mpsc::Sender;
use tokio::sync::oneshot;
use tonic::Status;

use crate::presence::Presence;
use crate::questions::{Broken, Questions};

const LISTED_BAD_LINES: usize = 100;
const MOST_THREADS: usize = 16;

impl Questions {
    /// With an `announced` id, this returns once the leader has noted which base the load may replace.
    pub async fn load(
        &self,
        announced: Option<u64>,
        client: Presence,
        requests: impl Stream<Item = Result<LoadRequest, Status>> + Send + Unpin + 'static,
    ) -> BoxStream<'static, Result<LoadResponse, Status>> {
        let (questions, (opening, opened)) = (self.clone(), oneshot::channel());
        let announced = announced.map(|id| (id, opening));
        let responses = self.stream(async move |out| {
            questions.relay_load(announced, client, requests, &out).await.map_err(|broken| {
                match broken {
                    Broken::Link(error) => Status::unavailable(format!("lost the leader: {error}")),
                    Broken::Final(status) => status,
                }
            })
        });
        _ = opened.await;
        responses
    }

    async fn relay_load(
        &self,
        announced: Option<(u64, oneshot::Sender<()>)>,
        client: Presence,
        mut requests: impl Stream<Item = Result<LoadRequest, Status>> + Send + Unpin,
        out: &Sender<Result<LoadResponse, Status>>,
    ) -> Result<(), Broken> {
        let (id, opening) = announced.unzip();
        let first = if id.is_some() { None } else { requests.try_next().await? };
        let Some(id) = id.or(first.as_ref().map(|it| it.load_id)) else { return Ok(()) };
        let mut replies = self.open(&Request::Load { id }).await;
        // The leader's network comes ahead of its first reply.
        replies.next().await?;
        // The call may have been given up before the base that the leader has noted was loaded.
        if !client.confirm().await || out.is_closed() {
            return Ok(());
        }
        drop(opening);
        let mut durable = 0;
        let network = replies.network.clone();
        let parse_aside = move |request| {
            let network = network.clone();
            let parsing = tokio::task::spawn_blocking(move || parse(request, &network));
            async { parsing.await.map_err(|_| Status::unavailable("stopping")) }
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let requests = stream::iter(first.map(Ok)).chain(requests);
        let mut parsed = requests.map_ok(parse_aside).try_buffered(threads);
        let (mut unconfirmed, mut has_more) = (VecDeque::<(LoadResponse, bool)>::new(), true);
        while has_more || !unconfirmed.is_empty() {
            tokio::select! {
                next = parsed.try_next(), if has_more => match next? {
                    Some((load, response)) => {
                        has_more = matches!(load, Load::Chunk { .. });
                        unconfirmed.push_back((response, !has_more));
                        replies.exchange.send(&load).await.map_err(Broken::Link)?;
                    }
                    None => has_more = false,
                },
                reply = replies.next() => match reply? {
                    Some(Reply::Loaded { chunks }) => durable = chunks,
                    Some(_) => {}
                    None => durable = u64::MAX,
                },
            }
            let is_confirmed = |(response, is_end): &mut (LoadResponse, bool)| {
                durable == u64::MAX || (!*is_end && response.index < durable)
            };
            while let Some((response, _)) = unconfirmed.pop_front_if(is_confirmed) {
                drop(out.send(Ok(response)).await);
            }
        }
        Ok(())
    }
}

fn parse(request: LoadRequest, network: &Network) -> (Load, LoadResponse) {
    let LoadRequest { index, lines, first_line, finish, abort, .. } = request;
    let mut response = LoadResponse { index, ..LoadResponse::default() };
    if finish || abort {
        let chunks = index;
        return (if abort { Load::Abort { chunks } } else { Load::Finish { chunks } }, response);
    }
    let (mut rules, mut start) = (Rules::default(), 0);
    for (offset, end) in memchr::memchr_iter(b'\n', &lines).chain([lines.len()]).enumerate() {
        let text = lines[std::mem::replace(&mut start, end + 1)..end].trim_ascii_end();
        if text.is_empty() {
            continue;
        }
        match parse_base_line(network, text) {
            Ok(change) => {
                response.operations += change.ops.len() as u64;
                change.ops.iter().for_each(|op| rules.push(change.switch, op));
            }
            Err(error) => {
                response.bad_line_count += 1;
                if response.bad_lines.len() < LISTED_BAD_LINES {
                    let line = first_line.saturating_add(offset as u64);
                    response.bad_lines.push(BadLine { line, reason: error.to_string() });
                }
            }
        }
    }
    let rules = postcard::to_stdvec(&rules).expect("rules are plain data").into();
    (Load::Chunk { index, rules, is_whole: response.bad_line_count == 0 }, response)
}
