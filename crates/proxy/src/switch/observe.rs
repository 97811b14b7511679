//! Forwards a call, and then reports what the switch has done. The cluster holds up nothing.

use std::time::Instant;

use bytes::Bytes;
use foldhash::HashSet;
use futures::future::OptionFuture;
use hopcheck_client::Span;
use tonic::Status;

use super::{Caller, PATIENCE, Turn, is_rejection};
use crate::grpc::decode;
use crate::mirror::EntryWrite;
use crate::p4::{Atomicity, PipelineAction, UpdateStatus, WriteRequest};

impl Turn<'_> {
    pub(super) async fn observe_write(
        &mut self,
        caller: &Caller,
        request: &WriteRequest,
    ) -> Result<Bytes, Status> {
        drop(self.catch_up().await);
        let (_unreported, sent_at) = (self.switch.record.lapse(), Instant::now());
        let answer = self.switch.forward(caller, caller.message.clone(), PATIENCE).await;
        self.report(caller, sent_at, applied(request, &answer));
        answer
    }

    pub(super) async fn observe_pipeline(
        &mut self,
        caller: &Caller,
        action: PipelineAction,
    ) -> Result<Bytes, Status> {
        let _unreported = self.switch.record.lapse();
        let take_back = match action {
            PipelineAction::VerifyAndSave => Some(self.switch.set_staged(true).await),
            _ => None,
        };
        let answer = self.switch.forward(caller, caller.message.clone(), PATIENCE).await;
        if answer.as_ref().is_err_and(is_rejection) {
            OptionFuture::from(take_back).await;
        } else if action != PipelineAction::Verify {
            if action != PipelineAction::VerifyAndSave && answer.is_ok() {
                drop(self.switch.set_staged(false).await);
            }
            self.lose_track();
            drop(self.catch_up().await);
        }
        answer
    }

    /// As one change, since the order that the switch took them in isn't known.
    pub(super) fn report(
        &mut self,
        caller: &Caller,
        sent_at: Instant,
        writes: Option<Vec<EntryWrite>>,
    ) {
        let (record, is_idle) = (&self.switch.record, writes.as_ref().is_some_and(Vec::is_empty));
        let (Some(writes), Some(mirror), true) =
            (writes, &mut self.known.mirror, record.can_report())
        else {
            if !is_idle {
                record.keep_expected(&caller.origin);
                record.note_missed();
            }
            return self.lose_track();
        };
        let (span, ops) = (Span::until_now(sent_at), mirror.apply(writes));
        if !ops.is_empty() {
            record.report(span, &mirror.names.network, &ops, &caller.origin);
        }
    }
}

/// What a switch that answers so has done, if that can be told.
pub fn applied(request: &WriteRequest, answer: &Result<Bytes, Status>) -> Option<Vec<EntryWrite>> {
    let statuses = match answer {
        Ok(_) => vec![UpdateStatus::default(); request.updates.len()],
        Err(failure) if is_rejection(failure) => Vec::new(),
        Err(failure) => {
            let statuses = UpdateStatus::unpack(failure, request.updates.len())?;
            if request.atomicity() == Atomicity::ContinueOnError { statuses } else { Vec::new() }
        }
    };
    let mut writes = Vec::new();
    for (update, _) in request.updates.iter().zip(statuses).filter(|(_, status)| status.is_ok()) {
        writes.extend(EntryWrite::of(decode(update).ok()?));
    }
    have_distinct_keys(&writes).then_some(writes)
}

/// Otherwise the outcome depends on the order that the switch takes them in.
pub fn have_distinct_keys(writes: &[EntryWrite]) -> bool {
    let mut keys = HashSet::default();
    writes.iter().all(|it| keys.insert(&it.key))
}
