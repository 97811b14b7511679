//! A leader's stream of appends to one peer.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::Fuse;
use futures::{Stream, StreamExt};
use hopcheck_net::Link;
use openraft::raft::{AppendEntriesRequest, AppendResult};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::delays::{MEMORY, STALL};
use crate::peer::{CallError, Peer};
use crate::raft::{Types, node_id};
use crate::wire::{Appended, Declined, RaftRequest, Reply};

/// The slowest that a peer is expected to take in a large request.
const BYTES_PER_MS: u64 = 1 << 10;
const SMALL_BYTES: usize = 64 << 10;
const WINDOW_REQUESTS: usize = 256;
const WINDOW_BYTES: usize = 16 << 20;

/// Appends that are sent without waiting for the answers to those before them.
pub(crate) struct Pipeline<'a, S> {
    peer: &'a mut Peer,
    pub link: Link,
    requests: Fuse<S>,
    /// The size of each request that is not yet answered.
    unanswered: VecDeque<usize>,
    /// Since when the oldest of them has been waited for, and until when it will be.
    waiting: Range<Instant>,
    has_sent: bool,
}

pub(crate) type Answer = Result<AppendResult<Types>, CallError>;

impl<'a, S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<'a, S> {
    pub fn new(peer: &'a mut Peer, link: Link, requests: S) -> Self {
        let (requests, now) = (requests.fuse(), Instant::now());
        Self {
            peer,
            link,
            requests,
            unanswered: VecDeque::new(),
            waiting: now..now,
            has_sent: false,
        }
    }

    /// Ends when every request is answered, and only then keeps the link for another use.
    pub async fn next(mut self) -> Option<(Answer, Option<Self>)> {
        match self.next_answer().await.transpose() {
            None => {
                self.peer.idle = Some(self.link);
                None
            }
            Some(Ok(Ok(matching))) => Some((Ok(Ok(matching)), Some(self))),
            Some(failure) => Some((failure, None)),
        }
    }

    pub async fn next_answer(&mut self) -> Result<Option<AppendResult<Types>>, CallError> {
        loop {
            let is_waiting = !self.unanswered.is_empty();
            if !is_waiting && self.requests.is_done() {
                return Ok(None);
            }
            let has_room = self.unanswered.len() < WINDOW_REQUESTS
                && self.unanswered.iter().sum::<usize>() < WINDOW_BYTES;
            let check_at =
                self.waiting.end.min(Instant::now() + self.peer.replica.election_timeout() / 2);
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
                () = sleep_until(check_at), if is_waiting => {}
            }
            if is_waiting && self.may_be_syncing() {
                self.peer.slow_at = Some(Instant::now());
            }
            if is_waiting && self.is_dead() {
                return Err(Declined::failed("it didn't answer in time").into());
            }
        }
    }

    /// The first time, the link is given up all the same, since it may be dead instead.
    fn may_be_syncing(&self) -> bool {
        let Peer { replica, member, .. } = &*self.peer;
        self.waiting.start.elapsed() >= self.peer.silence()
            && replica.recent_report(node_id(&member.name)).is_some()
    }

    /// A large request is slow on any link, so a quicker answer on another says nothing about it.
    fn is_dead(&self) -> bool {
        let Peer { replica, member, .. } = &*self.peer;
        Instant::now() >= self.waiting.end
            || self.unanswered.front().is_some_and(|bytes| *bytes < SMALL_BYTES)
                && replica.spares.is_relinked_since(&member.name, self.waiting.start)
    }

    async fn send(&mut self, request: AppendEntriesRequest<Types>) -> Result<(), CallError> {
        if self.peer.replica.is_muted.load(Ordering::Relaxed) {
            return Err(CallError::Muted);
        }
        let is_first = !std::mem::replace(&mut self.has_sent, true);
        self.link.sender.feed(&self.peer.in_history(RaftRequest::Append(request.into()), is_first));
        self.unanswered.push_back(self.link.sender.unflushed_bytes());
        if self.unanswered.len() == 1 {
            self.restart_deadline();
        }
        Ok(timeout_at(self.allowance(), self.link.sender.flush()).await??)
    }

    fn restart_deadline(&mut self) {
        self.waiting = Instant::now()..self.allowance();
    }

    fn allowance(&self) -> Instant {
        let bytes = self.unanswered.iter().max().map_or(0, |bytes| *bytes as u64);
        // An append may wait for another write, and for a new segment.
        let is_slow = self.peer.slow_at.is_some_and(|at| at.elapsed() < MEMORY);
        let syncs = if is_slow { 4 * STALL } else { Duration::ZERO };
        Instant::now() + self.peer.silence() + syncs + Duration::from_millis(bytes / BYTES_PER_MS)
    }
}
