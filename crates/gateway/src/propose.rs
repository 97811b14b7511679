//! Reads and answers a gRPC call that brings a whole file.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hopcheck_api::{Change, ProposeOptions, ProposeRequest, SubmitRequest, SubmitResponse};
use tonic::{Status, Streaming};

use crate::core::{Mode, Response, Settings};
use crate::grpc::{FileSize, check_options, micros};
use crate::oversize::{self, Reporters};
use crate::server::Peer;
use crate::{call, steps};

pub(crate) async fn answer(
    peer: Peer,
    requests: Streaming<ProposeRequest>,
) -> Result<BoxStream<'static, Result<SubmitResponse, Status>>, Status> {
    peer.check_meant_log().await?;
    let (options, changes) = read(&peer, requests).await?;
    let ProposeOptions {
        dry_run,
        atomic,
        attempt,
        deadline_ms,
        key,
        sending,
        ungated,
        will_confirm,
        waited_us,
        release_ms,
    } = options;
    let has_steps = !atomic && steps::begin(&changes);
    let mode = match (dry_run, atomic || has_steps) {
        (true, _) => Mode::DryRun { atomic },
        (false, true) if ungated => Mode::RecordStep,
        (false, true) => Mode::Atomic,
        (false, false) => {
            return Err(Status::invalid_argument(
                "set `dry_run` or `atomic`, or begin with a `step`",
            ));
        }
    };
    let settings = peer.settings(mode, attempt, &key, sending, deadline_ms);
    let settings = Settings { will_confirm, release_us: micros(release_ms), ..settings };
    let worker = peer.worker.clone();
    let responses = if has_steps {
        let response = |it| Ok(Response { verdicts: vec![it], rest: SubmitResponse::default() });
        let verdicts = steps::verdicts(worker, settings, changes, (0, waited_us));
        verdicts.map_ok(move |all| stream::iter(all).map(response)).try_flatten().boxed()
    } else {
        let file =
            stream::iter([Ok(SubmitRequest { changes, waited_us, ..SubmitRequest::default() })]);
        call::answer(worker, settings, file).boxed()
    };
    Ok(peer.upload.until_read(call::encode(responses)).boxed())
}

/// If the file is of reports and too large, their switches are blind by the time that this fails.
async fn read(
    peer: &Peer,
    mut requests: Streaming<ProposeRequest>,
) -> Result<(ProposeOptions, Vec<Change>), Status> {
    let (mut options, mut changes, mut size) = (None, Vec::new(), FileSize::default());
    let (failure, has_more) = loop {
        let request = match requests.try_next().await {
            Ok(Some(request)) => request,
            Ok(None) => return Err(Status::invalid_argument("no request said `complete`")),
            Err(failure) if failure.code() == tonic::Code::OutOfRange => break (failure, false),
            Err(failure) => return Err(failure),
        };
        let first = options.get_or_insert_with(|| request.options.clone().unwrap_or_default());
        peer.is_gated.get_or_init(|| !oversize::are_reports(first));
        check_options(first, request.options.as_ref())?;
        let counted = request.changes.iter().try_for_each(|change| size.add(&change.json));
        let count = request.changes.len();
        changes.extend(request.changes);
        if let Err(failure) = counted {
            break (failure, !request.complete);
        }
        peer.upload.add_entries(count)?;
        if request.complete {
            return Ok((options.unwrap_or_default(), changes));
        }
    };
    oversize::search_refused(&failure, oversize::Call::Propose, peer.clone()).await;
    if peer.is_gated.get() == Some(&false) {
        Reporters::of_file(changes, has_more.then_some(requests), peer)
            .await
            .make_blind(peer)
            .await?;
    }
    Err(failure)
}
