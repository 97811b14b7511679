//! A request of reports that is too large fails as a whole. Its switches have installed them all the
//! same, so it is searched for their names, and each is made blind before the failure is answered.

mod grpc;
mod message;

use std::collections::BTreeMap;
use std::error::Error;
use std::future::ready;
use std::io::Cursor;

use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use hopcheck_api::{Change, SubmitRequest, TooManyEntries};
use hopcheck_model::json::{identity_of, reporters_of};
use hopcheck_model::{Name, Seq};
use tonic::Status;

pub(crate) use self::grpc::Submissions;
pub(crate) use self::message::search;
use crate::call;
use crate::core::Mode;
use crate::server::Peer;

const MOST_SWITCHES: usize = 100_000;

/// A call's requests. Their entries count towards what the gateway has in hand, and one with too many is searched.
pub(crate) fn bounded(
    requests: impl Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin,
    peer: Peer,
) -> impl Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin {
    requests.then(move |request| {
        let failure = request.as_ref().err().and_then(Error::source);
        if let Some(TooManyEntries(message)) = failure.and_then(|it| it.downcast_ref()) {
            let search = search(Cursor::new(message.clone()), message.len(), peer.clone());
            return search.map(|()| request).boxed().left_future();
        }
        let count = |it: SubmitRequest| {
            peer.upload.add_entries(it.changes.len() + it.progress.len()).map(|()| it)
        };
        ready(request.and_then(count)).right_future()
    })
}

/// Each switch with its highest `seq`.
#[derive(Default)]
pub(crate) struct Reporters(BTreeMap<Name, Option<Seq>>);

impl Reporters {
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
