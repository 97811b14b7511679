//! The asking side of the links between log nodes, as openraft wants it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, Fuse};
use futures::{FutureExt, Stream, StreamExt};
use hopcheck_net::{Link, LinkError};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::applier::Handed;
use crate::error::is_damage;
use crate::raft::{Member, NodeId, Types, Vote};
use crate::replica::Replica;
use crate::wire::{Appended, Declined, RaftRequest, Reply, Request};
use crate::{LogError, transfer};

/// After this much silence a link is dropped, since a new one recovers faster from a partition.
const SILENCE: Duration = Duration::from_secs(2);
/// The slowest that a peer is expected to take in a large request.
const BYTES_PER_MS: u64 = 1 << 10;
const WINDOW_REQUESTS: usize = 256;
const WINDOW_BYTES: usize = 16 << 20;
/// Installing a snapshot includes loading it into the machine.
const INSTALL: Duration = Duration::from_secs(600);

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Declined(#[from] Declined),
    #[error(transparent)]
    Transfer(#[from] io::Error),
    #[error("it didn't answer in time")]
    Silent(#[from] tokio::time::error::Elapsed),
    #[error("this node keeps quiet, so that its peers can elect a leader")]
    Muted,
}

impl CallError {
    /// Whether the cause is a setting or a certificate, rather than an outage.
    pub fn needs_an_operator(&self) -> bool {
        match self {
            CallError::Link(LinkError::Io(error)) => error.kind() == io::ErrorKind::InvalidData,
            CallError::Link(error) => !matches!(error, LinkError::Closed),
            _ => false,
        }
    }
}

impl From<CallError> for RPCError<Types> {
    fn from(error: CallError) -> Self {
        RPCError::Unreachable(Unreachable::new(&error))
    }
}

pub(crate) async fn call<T: DeserializeOwned>(
    link: &mut Link,
    request: &Request,
) -> Result<T, CallError> {
    link.sender.send(request).await?;
    Ok(link.receiver.recv::<Reply<T>>().await??)
}

/// One peer, and a link to it that is kept for as long as it works.
pub(crate) struct Peer {
    replica: Arc<Replica>,
    member: Member,
    idle: Option<Link>,
}

impl Peer {
    pub fn new(replica: Arc<Replica>, member: Member) -> Self {
        Self { replica, member, idle: None }
    }

    async fn take_link(&mut self) -> Result<Link, CallError> {
        if let Some(link) = self.idle.take().or_else(|| self.replica.spares.take(&self.member.name))
        {
            return Ok(link);
        }
        let connecting = self.replica.host.connect(self.replica.node_of(&self.member));
        Ok(timeout(self.silence() / 2, connecting).await??)
    }

    fn silence(&self) -> Duration {
        SILENCE.max(4 * self.replica.election_timeout())
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, CallError> {
        let mut link = self.take_link().await?;
        let reply = timeout(self.silence(), call(&mut link, &request)).await??;
        self.idle = Some(link);
        Ok(reply)
    }

    fn in_history(&self, request: RaftRequest) -> Request {
        Request::Raft(self.replica.history().expect("Raft starts once there is one"), request)
    }

    /// Raft makes a new `Peer` for each of these, so the link is left for the next.
    async fn ask_once<T: DeserializeOwned>(&mut self, request: RaftRequest) -> RpcResult<T> {
        let reply = self.ask(self.in_history(request)).await?;
        self.idle.take().into_iter().for_each(|link| self.replica.spares.keep(link));
        Ok(reply)
    }

    /// Returns once there is no link that has been kept, as when the peer has stopped.
    pub async fn hung_up(&mut self) {
        if let Some(link) = &mut self.idle {
            // It has been asked nothing, so whatever comes is the end.
            drop(link.receiver.recv_frame().await);
            self.idle = None;
        }
    }

    async fn send_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Handed,
    ) -> Result<SnapshotResponse<Types>, CallError> {
        let Handed::Current(snapshot) = snapshot else {
            return Err(Declined::failed("there is no snapshot to send").into());
        };
        let _holds_off_purging = self.replica.transfers.clone();
        let mut link = self.take_link().await?;
        let request = self.in_history(RaftRequest::Snapshot(vote, snapshot.manifest.clone()));
        timeout(self.silence(), call::<()>(&mut link, &request)).await??;
        if let Err(error) = transfer::send(&self.replica.host, &snapshot, &mut link).await {
            if is_damage(&error) {
                self.replica.fail(LogError::stopped(&error));
            }
            return Err(error.into());
        }
        Ok(timeout(INSTALL, link.receiver.recv::<Reply<_>>()).await???)
    }
}

/// Appends that are sent without waiting for the answers to those before them.
struct Pipeline<'a, S> {
    peer: &'a mut Peer,
    link: Link,
    requests: Fuse<S>,
    /// The size of each request that is not yet answered.
    unanswered: VecDeque<usize>,
    deadline: Instant,
}

type Answer = Result<AppendResult<Types>, CallError>;

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<'_, S> {
    /// Ends when every request is answered, and only then keeps the link for another use.
    async fn next(mut self) -> Option<(Answer, Option<Self>)> {
        match self.next_answer().await.transpose() {
            None => {
                self.peer.idle = Some(self.link);
                None
            }
            Some(Ok(Ok(matching))) => Some((Ok(Ok(matching)), Some(self))),
            Some(failure) => Some((failure, None)),
        }
    }

    async fn next_answer(&mut self) -> Result<Option<AppendResult<Types>>, CallError> {
        loop {
            let is_waiting = !self.unanswered.is_empty();
            if !is_waiting && self.requests.is_done() {
                return Ok(None);
            }
            let has_room = self.unanswered.len() < WINDOW_REQUESTS
                && self.unanswered.iter().sum::<usize>() < WINDOW_BYTES;
            tokio::select! {
                biased;
                reply = self.link.receiver.recv::<Reply<Appended>>(), if is_waiting => {
                    self.unanswered.pop_front();
                    self.restart_deadline();
                    return Ok(Some(reply??.into()));
                }
                request = self.requests.next(), if has_room && !self.requests.is_done() => {
                    if let Some(request) = request {
                        self.send(request).await?;
                    }
                }
                () = sleep_until(self.deadline), if is_waiting => {
                    return Err(Declined::failed("it didn't answer in time").into());
                }
            }
        }
    }

    async fn send(&mut self, request: AppendEntriesRequest<Types>) -> Result<(), CallError> {
        if self.peer.replica.is_muted.load(Ordering::Relaxed) {
            return Err(CallError::Muted);
        }
        self.link.sender.feed(&self.peer.in_history(RaftRequest::Append(request.into())));
        self.unanswered.push_back(self.link.sender.unflushed_bytes());
        if self.unanswered.len() == 1 {
            self.restart_deadline();
        }
        Ok(timeout_at(self.allowance(), self.link.sender.flush()).await??)
    }

    fn restart_deadline(&mut self) {
        self.deadline = self.allowance();
    }

    fn allowance(&self) -> Instant {
        let bytes = self.unanswered.iter().max().map_or(0, |bytes| *bytes as u64);
        Instant::now() + self.peer.silence() + Duration::from_millis(bytes / BYTES_PER_MS)
    }
}

type RpcResult<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Handed;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        let mut answers = self.stream_append(stream::iter([request]), option).await?;
        answers.next().await.expect("each request gets an answer or an error")
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        async move {
            let link = self.take_link().await?;
            let (requests, deadline) = (requests.fuse(), Instant::now());
            let pipeline =
                Pipeline { peer: self, link, requests, unanswered: VecDeque::new(), deadline };
            let answers =
                stream::unfold(Some(pipeline), |pipeline| async { pipeline?.next().await });
            Ok(answers.map(|answer| Ok(answer?)).boxed())
        }
        .boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.ask_once(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.ask_once(RaftRequest::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        self.ask_once(RaftRequest::HandOver(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Handed>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot.snapshot) => {
                sent.map_err(|error| Unreachable::new(&error).into())
            }
        }
    }
}

pub(crate) struct Peers(pub Arc<Replica>);

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, _: NodeId, member: &Member) -> Peer {
        Peer::new(self.0.clone(), member.clone())
    }
}
