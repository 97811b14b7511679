//! What is asked of the leader on a link of its own. gRPC and HTTP both go through here.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{OptionFuture, pending};
use futures::stream::{BoxStream, StreamExt};
use hopcheck_messages::{
    self as message, Inquiry, REQUEST_SERVICE, Reply, Request, Undo, UndoTerms,
};
use hopcheck_model::json::Json;
use hopcheck_model::{Network, Position};
use hopcheck_net::{Caller, LinkError, Retention, unix_s};
use hopcheck_uplink::{BEAT, Directory, Exchange, Lineage};
use hyper::header::HeaderValue;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use crate::bound_log::{BoundLog, name_of};
use crate::equal_questions::EqualQuestions;
use crate::server::Peer;
use crate::watch::Feed;

const REPLACED: &str =
    "the cluster's log has been restored or replaced; make the call again if it still holds";

const UNNAMED: &str = "the cluster's log was restored lately, and this call may be a copy of one that \
    was meant for the old log; send it with the header `hopcheck-lineage`, as a response of `Clock` or \
    /healthz has it";

/// Lines of JSON, or why there are none.
pub(crate) type Lines = Result<Vec<String>, Status>;

/// Why a request has ended without its answer.
pub(crate) enum Broken {
    /// Leadership has moved. Ask again.
    Link(LinkError),
    Final(Status),
}

impl From<Status> for Broken {
    fn from(status: Status) -> Self {
        Broken::Final(status)
    }
}

/// The replies to one request.
pub(crate) struct Replies {
    pub exchange: Exchange,
    /// Names the ids in the replies so far.
    pub network: Arc<Network>,
}

impl Replies {
    /// The next reply, or `None` after the last. Can be cancelled, and loses nothing.
    pub async fn next(&mut self) -> Result<Option<Reply>, Broken> {
        loop {
            match self.exchange.recv().await.map_err(Broken::Link)? {
                Reply::Network(network) => self.network = network,
                Reply::Done => return Ok(None),
                Reply::Failed(reason) => return Err(Status::failed_precondition(reason).into()),
                reply => return Ok(Some(reply)),
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct Questions {
    directory: Directory,
    /// Has threads to spare, so that a long reply delays no worker.
    runtime: Handle,
    caller: Option<Arc<Caller>>,
    log: Option<BoundLog>,
    meant_log: Option<HeaderValue>,
    /// For how long an attempt's outcome is promised, and so its client may send it again.
    retry_window_s: u64,
    pub feed: Arc<Feed>,
    equal: Arc<EqualQuestions>,
}

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("replies are plain data")
}

impl Peer {
    /// Fails if the call names another log than the one that its worker follows.
    pub fn check_meant_log(&self) -> impl Future<Output = Result<(), Status>> + use<> {
        let (meant, directory) = (self.meant_log.clone(), self.worker.directory.clone());
        async move {
            match meant {
                Some(it) if it != name_of(directory.lineage_after(None).await) => {
                    Err(Status::failed_precondition(REPLACED))
                }
                _ => Ok(()),
            }
        }
    }
}

impl Questions {
    pub fn new(directory: Directory, retention: Retention) -> Self {
        Self {
            directory,
            runtime: Handle::current(),
            caller: None,
            log: None,
            meant_log: None,
            feed: Arc::default(),
            equal: Arc::default(),
            retry_window_s: retention.hours.max(1).saturating_mul(3600),
        }
    }

    /// For requests that alter something, which are logged with their sender.
    pub fn of(&self, peer: &Peer) -> Self {
        Self {
            caller: Some(peer.caller.clone()),
            log: Some(peer.log.clone()),
            meant_log: peer.meant_log.clone(),
            ..self.clone()
        }
    }

    pub fn undo_request(&self, undo: Undo, is_not_installed: bool, will_confirm: bool) -> Request {
        let may_expect_anything =
            self.caller.as_ref().is_none_or(|it| it.access.may_expect_anything());
        Request::Undo(undo, UndoTerms { may_expect_anything, is_not_installed, will_confirm })
    }

    pub fn sender(&self) -> Option<hopcheck_model::Name> {
        self.caller.as_ref()?.name()
    }

    /// The number of a call that alters the log. A client that gives one may be sending it again, and
    /// a restored log has forgotten that it was answered, and perhaps undone since.
    pub async fn attempt(&self, given: u64) -> Result<u64, Status> {
        if given == 0 {
            // Two clients that give no number are not making the same attempt.
            return Ok(rand::random());
        }
        if let (Some(bound), None) = (&self.log, &self.meant_log) {
            // A generation is the time of its restore, or 0 for a founding.
            let restored_s = bound.lineage().await.generation;
            if restored_s > 0 && unix_s() < restored_s.saturating_add(self.retry_window_s) {
                return Err(Status::failed_precondition(UNNAMED));
            }
        }
        Ok(given)
    }

    /// Sends a request to the leader. Waits through any outage.
    pub async fn open(&self, request: &Request) -> Replies {
        self.open_in(None, request).await.expect("any log will do")
    }

    async fn open_in(&self, log: Option<Lineage>, request: &Request) -> Option<Replies> {
        // A revocation comes before its leader is followed. The caller's connection then closes.
        let exchange = tokio::select! {
            biased;
            Some(_) = OptionFuture::from(self.caller.as_ref().map(|it| it.lapsed())) => pending().await,
            exchange = self.directory.ask_in(log, REQUEST_SERVICE, request) => exchange?,
        };
        Some(Replies { exchange, network: Arc::default() })
    }

    /// Asks until a leader has answered in full, and returns what `read` makes of the replies.
    pub async fn ask<T: Send + 'static>(
        &self,
        request: Request,
        read: impl FnOnce(&Network, Vec<Reply>) -> T + Send + 'static,
    ) -> Result<T, Status> {
        let questions = self.clone();
        let asking = self.runtime.spawn(async move {
            let bound = questions.log.as_ref().filter(|_| request.may_alter());
            let log = OptionFuture::from(bound.map(BoundLog::lineage)).await;
            if log.zip(questions.meant_log.as_ref()).is_some_and(|(log, it)| name_of(log) != it) {
                return Err(Status::failed_precondition(REPLACED));
            }
            loop {
                let replies = questions.open_in(log, &request).await;
                let (mut replies, mut all) =
                    (replies.ok_or_else(|| Status::failed_precondition(REPLACED))?, Vec::new());
                loop {
                    match replies.next().await {
                        Ok(Some(reply)) => all.push(reply),
                        Ok(None) => return Ok(read(&replies.network, all)),
                        Err(Broken::Final(status)) => return Err(status),
                        Err(Broken::Link(_)) => break tokio::time::sleep(BEAT).await,
                    }
                }
            }
        });
        AbortOnDropHandle::new(asking).await.map_err(|_| Status::unavailable("stopping"))?
    }

    /// Runs `produce` away from the workers, for as long as the stream that it feeds is read.
    pub fn stream<T: Send + 'static, F: Future<Output = Result<(), Status>> + Send + 'static>(
        &self,
        produce: impl FnOnce(mpsc::Sender<Result<T, Status>>) -> F,
    ) -> BoxStream<'static, Result<T, Status>> {
        let (sender, items) = mpsc::channel(4);
        let producing = produce(sender.clone());
        self.runtime.spawn(async move {
            tokio::select! {
                ended = producing => if let Err(status) = ended {
                    drop(sender.send(Err(status)).await);
                },
                () = sender.closed() => {}
            }
        });
        ReceiverStream::new(items).boxed()
    }

    pub async fn status(&self) -> Result<message::Status, Status> {
        let pick = |reply| if let Reply::Status(status) = reply { Some(*status) } else { None };
        let status = self.ask(Request::Status, move |_, all| all.into_iter().find_map(pick));
        status.await?.ok_or_else(|| Status::internal("the leader sent no status"))
    }

    pub async fn network(&self, with_removed: bool) -> Lines {
        self.ask(Request::Cut(None), move |network, _| vec![network_line(network, with_removed)])
            .await
    }

    pub async fn cut(&self, position: Option<Position>) -> Lines {
        #[derive(Serialize)]
        struct Cut<'a> {
            position: Position,
            seqs: BTreeMap<&'a str, u64>,
        }
        self.ask(Request::Cut(position), |network, replies| {
            let line = |reply| {
                let Reply::Cut { position, seqs } = reply else { return None };
                let zeros = network.switches().map(|(_, switch)| (switch.name.as_str(), 0));
                let seqs = seqs.iter().map(|(id, seq)| (network.switch_name(*id).as_str(), seq.0));
                let mut cut = Cut { position, seqs: zeros.collect() };
                cut.seqs.extend(seqs);
                Some(json(&cut))
            };
            replies.into_iter().filter_map(line).collect()
        })
        .await
    }

    pub async fn audit(&self) -> Lines {
        self.lines(Request::Audit).await
    }

    pub async fn lines(&self, request: Request) -> Lines {
        // The leader shares audits itself.
        let may_share = match &request {
            Request::Inquire(Inquiry::Diff { proposed, .. }) => proposed.is_empty(),
            Request::Inquire(Inquiry::Trace { .. } | Inquiry::History(_)) => true,
            _ => false,
        };
        let question = may_share.then(|| postcard::to_stdvec(&request).expect("it is plain data"));
        let lines = |reply| match reply {
            Reply::Faults { faults, .. } => faults.iter().map(json).collect(),
            Reply::Lines(lines) => lines,
            _ => Vec::new(),
        };
        let questions = self.clone();
        let ask = async move {
            questions.ask(request, move |_, all| all.into_iter().flat_map(lines).collect()).await
        };
        match question {
            Some(question) => self.equal.share(question, Box::pin(ask)).await,
            None => ask.await,
        }
    }
}

pub(crate) fn network_line(network: &Network, with_removed: bool) -> String {
    let network = if with_removed { network } else { &network.without_removed() };
    json(&Json(network, network))
}
