//! Keeps a call's recorded changes pending for as long as the call withholds their verdicts.
//!
//! A change's time runs from its verdict. Its sender can't wait for it before it has that.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use hopcheck_api::{Install, SubmitRequest};
use parking_lot::Mutex;

use crate::call;
use crate::core::{LineVerdict, Mode, Response, Settings};
use crate::worker::Worker;

const RENEW_EVERY: Duration = Duration::from_secs(5);

/// The verdicts of a call so far.
#[derive(Default)]
pub(crate) struct Withheld(Mutex<Vec<LineVerdict>>);

impl Withheld {
    pub fn extend(&self, verdicts: impl IntoIterator<Item = LineVerdict>) {
        self.0.lock().extend(verdicts);
    }

    pub async fn gather(
        &self,
        responses: impl Stream<Item = Result<Response, tonic::Status>>,
    ) -> Result<(), tonic::Status> {
        responses.map_ok(|it| self.extend(it.verdicts)).try_collect().await
    }

    /// Returns them once the `work` that gathers them has ended.
    pub async fn until(
        &self,
        work: impl Future<Output = Result<(), tonic::Status>>,
        (worker, settings): (&Arc<Worker>, &Settings),
    ) -> Result<Vec<LineVerdict>, tonic::Status> {
        let is_gated = matches!(settings.mode, Mode::IfSafe | Mode::Atomic);
        tokio::select! {
            ended = work => ended.map(|()| std::mem::take(&mut *self.0.lock())),
            never = self.keep_pending(worker, settings), if is_gated => match never {},
        }
    }

    async fn keep_pending(&self, worker: &Arc<Worker>, settings: &Settings) -> Infallible {
        let (mut recorded, mut read) = (Vec::new(), 0);
        loop {
            tokio::time::sleep(RENEW_EVERY).await;
            let new = |all: &[LineVerdict]| Vec::from_iter(all[read..].iter().map(recorded_by));
            let new = new(&self.0.lock());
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
