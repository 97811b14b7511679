//! Takes a file whose lines are marked with a `step`, as `import` writes them, one step after another.
//!
//! Gated steps are one submission, and each is sent only once the one before is known to be recorded. Steps of
//! reports are all sent, since their switches have them whatever became of the others.
//!
//! Each step has the whole deadline, from its turn. With one for the file, a retry would spend it on the steps that
//! are recorded already. After a step that is still undecided then, the rest get `deadline` at once.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt, future, stream};
use hopcheck_api::{Change, Heading, SubmitRequest, Verdict};
use hopcheck_messages::Attempt;
use hopcheck_model::Reason;
use hopcheck_model::json::{split_into_steps, step_of};
use tonic::Status;

use crate::call;
use crate::core::{LineVerdict, Mode, Response, Settings};
use crate::withheld::{Batches, Withheld, batches};
use crate::worker::Worker;

/// How many recorded steps may wait for their verdicts while later ones are sent.
const MOST_OPEN: usize = 1 << 16;

/// Goes by the first line, as a stream must. In any other file, a line with a `step` is refused.
pub(crate) fn begin(changes: &[Change]) -> bool {
    changes.first().is_some_and(|it| step_of(&it.json).is_some())
}

/// `offset` lines of the submission have gone before, and `waited_us` is as in a [`SubmitRequest`].
pub(crate) fn verdicts(
    worker: Arc<Worker>,
    settings: Settings,
    changes: Vec<Change>,
    (offset, waited_us): (u64, u64),
) -> Batches {
    batches(changes.len(), (worker.clone(), settings.clone()), move |verdicts| async move {
        let (open, rests) = mpsc::channel(0);
        let sending = send((&worker, &settings), changes, (offset, waited_us), &verdicts, open);
        let reading =
            rests.map(Ok).try_for_each_concurrent(MOST_OPEN, |it| verdicts.gather(it)).boxed();
        future::try_join(sending, reading).await.map(drop)
    })
}

/// Gives each step's further responses to `open`, once it is recorded.
async fn send(
    (worker, settings): (&Arc<Worker>, &Settings),
    changes: Vec<Change>,
    (offset, waited_us): (u64, u64),
    verdicts: &Withheld,
    mut open: mpsc::Sender<BoxStream<'static, Result<Response, Status>>>,
) -> Result<(), Status> {
    let split = move || {
        Vec::from_iter(split_into_steps(&changes, |it| &it.json).into_iter().map(Vec::from))
    };
    let steps = tokio::task::spawn_blocking(split).await.expect("it doesn't panic");
    let mode = match settings.mode {
        Mode::DryRun { .. } if steps.len() > 1 => {
            return Err(Status::invalid_argument(
                "there are several steps, and a dry run takes one",
            ));
        }
        Mode::DryRun { .. } => Mode::DryRun { atomic: true },
        Mode::Record | Mode::RecordStep => Mode::RecordStep,
        Mode::IfSafe | Mode::Atomic => Mode::Atomic,
    };
    let (mut line, mut stopped_for) = (offset + 1, None);
    for changes in steps {
        if let Some(reason) = stopped_for {
            verdicts.extend(changes.iter().map(|it| left_open(it, reason)));
            continue;
        }
        let due_us = settings.deadline_us.map(|it| it.saturating_add(worker.now_us()));
        let attempt = Attempt { line, ..settings.attempt };
        line += changes.len() as u64;
        let own = Settings { mode, attempt, acks: true, ..settings.clone() };
        let request = SubmitRequest { changes, waited_us, ..SubmitRequest::default() };
        let mut responses = call::answer(worker.clone(), own, stream::iter([Ok(request)])).boxed();
        // The verdict of a step that is sent again may wait for the later one that has replaced it.
        let mut is_recorded = false;
        while !is_recorded && let Some(response) = responses.try_next().await? {
            is_recorded = !response.rest.acks.is_empty();
            verdicts.extend(response.verdicts);
        }
        stopped_for = match due_us {
            _ if is_recorded => None,
            Some(due_us) if due_us <= worker.now_us() => Some(Reason::Deadline),
            _ => (mode != Mode::RecordStep).then_some(Reason::Held),
        };
        if is_recorded {
            open.send(responses).await.expect("they are read for as long as this runs");
        }
    }
    Ok(())
}

fn left_open(change: &Change, reason: Reason) -> LineVerdict {
    let detail =
        (reason == Reason::Held).then(|| "waits for an earlier step, which wasn't recorded".into());
    let verdict = Heading::of(&change.json).left_open(reason, detail);
    LineVerdict::Encoded(Verdict::encode_verdict(change.id, &verdict))
}
