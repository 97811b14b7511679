//! A request of reports that is too large fails as a whole. Its switches have installed them all the
//! same, so it is searched for their names, and each is made blind before the failure is answered.

mod grpc;
mod message;

use std::collections::BTreeMap;
use std::error::Error;
use std::future::ready;
use std::io::Cursor;

use futures::future::OptionFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use hopcheck_api::{Change, ProposeOptions, ProposeRequest, SubmitRequest, TooManyEntries};
use hopcheck_model::json::{identity_of, reporters_of};
use hopcheck_model::{Name, Seq};
use tonic::{Status, Streaming};

pub(crate) use self::grpc::Submissions;
pub(crate) use self::message::search;
use crate::call;
use crate::core::Mode;
use crate::server::Peer;

const MOST_SWITCHES: usize = 100_000;
/// An input may be endless, so its search ends after this much, packed or unpacked, with no new report.
pub(crate) const MOST_IDLE_BYTES: usize = 1 << 30;

/// The gRPC calls that can bring reports.
#[derive(Clone, Copy)]
pub(crate) enum Call {
    Submit,
    Propose,
}

impl Call {
    pub fn at(path: &str) -> Option<Self> {
        match path.rsplit('/').next()? {
            "Submit" => Some(Self::Submit),
            "Propose" => Some(Self::Propose),
            _ => None,
        }
    }
}

pub(crate) fn are_reports(options: &ProposeOptions) -> bool {
    options.ungated && !options.dry_run
}

/// A call's requests. Their entries count towards what the gateway has in hand, and one with too many is searched.
pub(crate) fn bounded(
    requests: impl Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin,
    peer: Peer,
) -> impl Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin {
    requests.then(move |request| {
        if let Err(failure) = &request {
            let search = search_refused(failure, Call::Submit, peer.clone());
            return search.map(|()| request).boxed().left_future();
        }
        let count = |it: SubmitRequest| {
            peer.upload.add_entries(it.changes.len() + it.progress.len()).map(|()| it)
        };
        ready(request.and_then(count)).right_future()
    })
}

/// Searches the message that a call has failed for, if that had too many entries.
pub(crate) fn search_refused(
    failure: &Status,
    call: Call,
    peer: Peer,
) -> impl Future<Output = ()> + use<> {
    let refused = failure.source().and_then(|it| it.downcast_ref::<TooManyEntries>());
    let search = refused.map(|it| search(Cursor::new(it.0.clone()), it.0.len(), call, peer));
    OptionFuture::from(search).map(drop)
}

/// Each switch with its highest `seq`.
#[derive(Default)]
pub(crate) struct Reporters(BTreeMap<Name, Option<Seq>>);

impl Reporters {
    /// Those of the lines that have been read, and of the `rest`.
    pub async fn of_file(
        mut lines: Vec<Change>,
        mut rest: Option<Streaming<ProposeRequest>>,
        peer: &Peer,
    ) -> Self {
        let (mut all, mut idle_bytes) = (Self::default(), 0);
        loop {
            let search = move || {
                for Change { json, .. } in lines {
                    idle_bytes = if all.note(&json) {
                        0
                    } else {
                        idle_bytes + json.len() + size_of::<Change>()
                    };
                }
                (all, idle_bytes)
            };
            (all, idle_bytes) =
                tokio::task::spawn_blocking(search).await.expect("it doesn't panic");
            _ = peer.upload.count(0);
            let Some(requests) = rest.as_mut().filter(|_| idle_bytes <= MOST_IDLE_BYTES) else {
                return all;
            };
            let request = match requests.try_next().await {
                Ok(Some(request)) => request,
                Ok(None) => return all,
                Err(failure) => {
                    search_refused(&failure, Call::Propose, peer.clone()).await;
                    return all;
                }
            };
            rest.take_if(|_| request.complete);
            lines = request.changes;
        }
    }

    /// Says whether the line has a new switch, or a higher `seq`.
    pub fn note(&mut self, line: &[u8]) -> bool {
        let (switch, seq) = identity_of(line);
        let reports = switch.map(|it| (it, seq)).into_iter().chain(reporters_of(line));
        reports.filter(|(switch, seq)| self.note_report(switch.clone(), *seq)).count() > 0
    }

    fn note_report(&mut self, switch: Name, seq: Option<Seq>) -> bool {
        let is_news = self.0.get(&switch).map_or(self.0.len() < MOST_SWITCHES, |last| *last < seq);
        if is_news {
            self.0.insert(switch, seq);
        }
        is_news
    }

    /// A malformed report stands in for each switch's. It is answered once the blind spot is logged.
    pub async fn make_blind(self, peer: &Peer) -> Result<(), Status> {
        let malformed = |(id, (switch, seq))| {
            let json = serde_json::json!({"switch": switch, "seq": seq, "ops": "unread"});
            Change { id, json: json.to_string().into() }
        };
        let changes = (1..).zip(self.0).map(malformed).collect();
        let request = SubmitRequest { changes, ..SubmitRequest::default() };
        let settings = peer.settings(Mode::Record, 0, "", 0, None);
        let responses = call::answer(peer.worker.clone(), settings, stream::iter([Ok(request)]));
        responses.try_for_each(|_| ready(Ok(()))).await
    }
}
