//! Joins a client's stream of requests to a worker's core, as one stream of responses.
//!
//! Requests are read only while the responses are, and while the core has room. That is all the
//! push-back there is: the rest is HTTP/2's flow control.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::{Stream, StreamExt, TryStreamExt};
use hopcheck_api::{Change, REORDER_HEADER, SubmitRequest, SubmitResponse};
use hopcheck_messages::InstallStage;
use tonic::Status;

use crate::core::{CallId, Failure, Forbidden, Line, Response, Settings};
use crate::worker::{State, Worker};

/// A request past this size is parsed on another thread, so that it delays no other client.
pub(crate) const INLINE_BYTES: usize = 512 << 10;

/// A call that is open in a worker's core until this is dropped.
struct Call {
    worker: Arc<Worker>,
    id: CallId,
    needs_seq: bool,
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut state = self.worker.state.lock();
        state.core.close(self.id);
        state.wakers.remove(&self.id);
        self.worker.stirred.notify_one();
    }
}

enum Happened {
    Request(Option<Result<SubmitRequest, Status>>),
    Response(Option<Response>),
    Failure(Failure),
}

/// Answers `requests`. The stream ends after they have, once every change has its verdict.
pub(crate) fn answer<S>(
    worker: Arc<Worker>,
    settings: Settings,
    requests: S,
) -> impl Stream<Item = Result<Response, Status>> + Send + use<S>
where
    S: Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin,
{
    let needs_seq = settings.needs_seq();
    let id = worker.state.lock().core.open(settings);
    futures::stream::try_unfold(
        (Call { worker, id, needs_seq }, Some(requests)),
        async |(call, mut requests)| {
            loop {
                match poll_fn(|context| call.poll(&mut requests, context)).await {
                    Happened::Response(response) => {
                        return Ok(response.map(|it| (it, (call, requests))));
                    }
                    Happened::Failure(
                        it @ (Failure::Stuck | Failure::Unread | Failure::Replaced),
                    ) => {
                        return Err(Status::unavailable(it.to_string()));
                    }
                    Happened::Failure(it @ Failure::OutOfOrder(_)) => {
                        let mut status = Status::failed_precondition(it.to_string());
                        let yes = tonic::metadata::MetadataValue::from_static("true");
                        status.metadata_mut().insert(REORDER_HEADER, yes);
                        return Err(status);
                    }
                    Happened::Failure(it) => return Err(Status::unauthenticated(it.to_string())),
                    Happened::Request(Some(request)) => call.take(request?).await?,
                    Happened::Request(None) => {
                        requests = None;
                        call.worker.state.lock().core.handle_end(call.id);
                    }
                }
                call.worker.stirred.notify_one();
            }
        },
    )
}

/// As messages that a stock client accepts.
pub(crate) fn encode(
    responses: impl Stream<Item = Result<Response, Status>> + Send,
) -> impl Stream<Item = Result<SubmitResponse, Status>> + Send {
    responses.map_ok(|it| futures::stream::iter(it.encode().split().map(Ok))).try_flatten()
}

impl Call {
    fn poll(
        &self,
        requests: &mut Option<impl Stream<Item = Result<SubmitRequest, Status>> + Unpin>,
        context: &mut Context,
    ) -> Poll<Happened> {
        let mut state = self.worker.state.lock();
        if let Some(failure) = state.core.failure(self.id) {
            return Poll::Ready(Happened::Failure(failure.clone()));
        }
        let response = state.core.poll_response(self.id);
        if response.is_some() || state.core.is_done(self.id) {
            return Poll::Ready(Happened::Response(response));
        }
        let waker = state.wakers.entry(self.id).or_insert_with(|| context.waker().clone());
        waker.clone_from(context.waker());
        let requests = requests.as_mut().filter(|_| state.core.has_room(self.id));
        drop(state);
        requests.map_or(Poll::Pending, |it| it.poll_next_unpin(context).map(Happened::Request))
    }

    async fn take(&self, request: SubmitRequest) -> Result<(), Status> {
        let lines = self.lines(request.changes).await;
        let State { core, messages, .. } = &mut *self.worker.state.lock();
        *messages += 1;
        core.handle_lines(
            self.id,
            lines,
            (request.time_offset_us, request.waited_us),
            self.worker.now_us(),
        );
        let wish = request.progress.last().filter(|_| request.wants_beacon).cloned();
        core.handle_progress(self.id, request.progress).map_err(|Forbidden(switch)| {
            Status::permission_denied(format!("this credential may not report for `{switch}`"))
        })?;
        wish.into_iter().for_each(|report| core.handle_beacon_wish(self.id, &report));
        core.handle_installs(self.id, request.installed, InstallStage::Installed);
        core.handle_installs(self.id, request.waits, InstallStage::Waiting);
        core.handle_installs(self.id, request.withheld, InstallStage::Withheld);
        if request.sync {
            core.handle_sync(self.id);
        }
        if request.give_up_held {
            core.handle_give_up(self.id);
        }
        Ok(())
    }

    async fn lines(&self, changes: Vec<Change>) -> Vec<Line> {
        let mut lines: Vec<Line> = changes.into_iter().map(Line::from).collect();
        if lines.iter().map(|line| line.json.len()).sum::<usize>() <= INLINE_BYTES {
            return lines;
        }
        let Some(parser) = self.worker.state.lock().core.parser().cloned() else { return lines };
        let needs_seq = self.needs_seq;
        let parse = move || {
            for line in &mut lines {
                line.parsed = Some(Box::new(parser.parse(&line.json, needs_seq)));
            }
            lines
        };
        tokio::task::spawn_blocking(parse).await.expect("the parser doesn't panic")
    }
}
