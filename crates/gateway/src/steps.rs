//! Takes a file whose lines are marked with a `step`, as `import` writes them, one step after another.
//!
//! Gated steps are one submission, and each is sent only once the one before is known to be recorded. Steps of
//! reports are all sent, since their switches have them whatever became of the others.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use hopcheck_api::{Change, Heading, SubmitRequest, Verdict};
use hopcheck_messages::Attempt;
use hopcheck_model::Reason;
use hopcheck_model::json::{split_into_steps, step_of};
use tonic::Status;

use crate::call;
use crate::core::{LineVerdict, Mode, Settings};
use crate::worker::Worker;

/// How many recorded steps may wait for their verdicts while later ones are sent.
const MOST_OPEN: usize = 1 << 16;

/// Goes by the first line, as a stream must. In any other file, a line with a `step` is refused.
pub(crate) fn begin(changes: &[Change]) -> bool {
    changes.first().is_some_and(|it| step_of(&it.json).is_some())
}

/// A verdict for each line, in any order. `offset` lines of the submission have gone before.
pub(crate) async fn verdicts(
    worker: Arc<Worker>,
    settings: Settings,
    changes: Vec<Change>,
    offset: u64,
) -> Result<Vec<LineVerdict>, Status> {
    let due_us = settings.deadline_us.map(|it| it.saturating_add(worker.now_us()));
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
    let (mut verdicts, mut open, mut line, mut may_go_on) =
        (Vec::new(), VecDeque::new(), offset + 1, true);
    for (index, changes) in steps.into_iter().enumerate() {
        let deadline_us = due_us.map(|it| it.saturating_sub(worker.now_us()));
        if deadline_us == Some(0) && index > 0 {
            verdicts.extend(changes.iter().map(|it| left_open(it, Reason::Deadline)));
            continue;
        } else if !may_go_on {
            verdicts.extend(changes.iter().map(|it| left_open(it, Reason::Held)));
            continue;
        }
        let (attempt, due) = (Attempt { line, ..settings.attempt }, verdicts.len() + changes.len());
        line += changes.len() as u64;
        let own =
            Settings { mode, attempt, deadline_us, acks: mode == Mode::Atomic, ..settings.clone() };
        let request = SubmitRequest { changes, ..SubmitRequest::default() };
        let mut responses = call::answer(worker.clone(), own, stream::iter([Ok(request)])).boxed();
        // The verdict of a step that is sent again may wait for the later one that has replaced it.
        let mut is_recorded = false;
        while !is_recorded && let Some(response) = responses.try_next().await? {
            is_recorded = !response.rest.acks.is_empty();
            verdicts.extend(response.verdicts);
        }
        may_go_on = is_recorded || mode == Mode::RecordStep;
        if verdicts.len() < due {
            open.push_back(responses.map_ok(|it| it.verdicts).try_concat());
        }
        for oldest in open.drain(..open.len().saturating_sub(MOST_OPEN)) {
            verdicts.extend(oldest.await?);
        }
    }
    for rest in open {
        verdicts.extend(rest.await?);
    }
    Ok(verdicts)
}

fn left_open(change: &Change, reason: Reason) -> LineVerdict {
    let detail =
        (reason == Reason::Held).then(|| "waits for an earlier step, which wasn't recorded".into());
    let verdict = Heading::of(&change.json).left_open(reason, detail);
    LineVerdict::Encoded(Verdict::encode_verdict(change.id, &verdict))
}
