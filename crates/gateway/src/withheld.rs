//! Withholds a call's verdicts until each line has one, and keeps its recorded changes pending meanwhile.
//!
//! A change's time runs from its verdict. Its sender can't wait for it before it has that.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use hopcheck_api::{Install, SubmitRequest};
use parking_lot::Mutex;

use crate::call;
use crate::core::{LineVerdict, Mode, Response, Settings};
use crate::worker::Worker;

const RENEW_EVERY: Duration = Duration::from_secs(5);

/// First an answer for each line, in any order, and then the lines that settle those that were `owed`.
pub(crate) type Batches = BoxStream<'static, Result<Vec<LineVerdict>, tonic::Status>>;

/// The verdicts of a call so far.
#[derive(Default)]
pub(crate) struct Withheld {
    first: Mutex<Vec<LineVerdict>>,
    settling: Mutex<Vec<LineVerdict>>,
}

/// What the `work` gathers for so many lines.
pub(crate) fn batches<F: Future<Output = Result<(), tonic::Status>> + Send + 'static>(
    lines: usize,
    (worker, settings): (Arc<Worker>, Settings),
    work: impl FnOnce(Arc<Withheld>) -> F,
) -> Batches {
    let own = Arc::<Withheld>::default();
    let releases = settings.release_us.is_some() && settings.mode.takes_reports();
    let (work, shared) = (work(own.clone()), own.clone());
    let mut work = Some(async move { shared.until(work, (&worker, &settings)).await }.boxed());
    let mut has_begun = false;
    let next = move |context: &mut std::task::Context| {
        if let Some(Poll::Ready(ended)) = work.as_mut().map(|it| it.poll_unpin(context)) {
            work = None;
            ended.inspect_err(|_| has_begun = true)?;
        }
        if !has_begun && (work.is_none() || releases && own.first.lock().len() == lines) {
            has_begun = true;
            return Poll::Ready(Some(Ok(std::mem::take(&mut *own.first.lock()))));
        }
        let settling = &mut *own.settling.lock();
        if has_begun && !settling.is_empty() {
            return Poll::Ready(Some(Ok(std::mem::take(settling))));
        }
        if work.is_some() { Poll::Pending } else { Poll::Ready(None) }
    };
    stream::poll_fn(next).boxed()
}

impl Withheld {
    pub fn extend(&self, verdicts: impl IntoIterator<Item = LineVerdict>) {
        for verdict in verdicts {
            if verdict.settles() { &self.settling } else { &self.first }.lock().push(verdict);
        }
    }

    pub async fn gather(
        &self,
        responses: impl Stream<Item = Result<Response, tonic::Status>>,
    ) -> Result<(), tonic::Status> {
        responses.map_ok(|it| self.extend(it.verdicts)).try_collect().await
    }

    async fn until(
        &self,
        work: impl Future<Output = Result<(), tonic::Status>>,
        (worker, settings): (&Arc<Worker>, &Settings),
    ) -> Result<(), tonic::Status> {
        let is_gated = matches!(settings.mode, Mode::IfSafe | Mode::Atomic);
        tokio::select! {
            ended = work => ended,
            never = self.keep_pending(worker, settings), if is_gated => match never {},
        }
    }

    async fn keep_pending(&self, worker: &Arc<Worker>, settings: &Settings) -> Infallible {
        let (mut recorded, mut read) = (Vec::new(), 0);
        loop {
            tokio::time::sleep(RENEW_EVERY).await;
            let new = |all: &[LineVerdict]| Vec::from_iter(all[read..].iter().map(recorded_by));
            let new = new(&self.first.lock());
            read += new.len();
            recorded.extend(new.into_iter().flatten());
            let request = SubmitRequest { withheld: recorded.clone(), ..SubmitRequest::default() };
            let settings = Settings { mode: Mode::IfSafe, deadline_us: None, ..settings.clone() };
            call::answer(worker.clone(), settings, stream::iter([Ok(request)])).count().await;
        }
    }
}

fn recorded_by(verdict: &LineVerdict) -> Option<Install> {
    let verdict = match verdict {
        LineVerdict::Safe { .. } => return None,
        LineVerdict::Encoded(it) => it.decode_verdict().ok()?,
        LineVerdict::Witnessed { own, .. } | LineVerdict::Packed { own, .. } => *own.clone(),
    };
    let (switch, seq) =
        verdict.switch.zip(verdict.seq).filter(|_| verdict.recorded == Some(true))?;
    Some(Install { id: 0, switch: switch.to_string(), seq: seq.0 })
}
