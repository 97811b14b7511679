//! Dry runs and atomic steps, which take a whole file at once.

use std::mem::take;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopcheck_api::{BATCH_BYTES, Change, Heading, Key, ProposeOptions, ProposeRequest};
use hopcheck_model::{Verdict, Violation};

use crate::alter::request_for;
use crate::error::Failure;
use crate::gateways::GatewayConnection;
use crate::session::is_untimed_resync;
use crate::{Client, Error, MeantLog};

/// A busy gateway may be silent this long for each line that it is given.
const GRACE_A_LINE: Duration = Duration::from_micros(100);
/// How long a gateway's own answer to a deadline is waited for.
const DEADLINE_GRACE: Duration = Duration::from_millis(250);

/// A verdict's `violations` and `suspected`.
type Witnesses = (Vec<Violation>, Vec<Violation>);

/// How a file is to be judged. Unless it is a dry run, it must be atomic or begin with a `step`, and is recorded if safe.
#[derive(Clone, Debug, Default)]
pub struct Proposal {
    pub dry_run: bool,
    pub atomic: bool,
    /// The lines are reports, so the step is recorded whatever its verdict.
    pub ungated: bool,
    pub deadline: Option<Duration>,
    /// With `ungated`: answer `unknown` (`owed`) if the lines are acknowledged and have no verdict after this long.
    /// Proposing them again without this gives their verdicts.
    pub release: Option<Duration>,
    /// As in [`SessionOptions`](crate::SessionOptions).
    pub key: Option<Key>,
    /// Likewise.
    pub will_confirm: bool,
    /// Fail at any other log. A file with an untimed resync stays with that of its first try in any case.
    pub log: Option<MeantLog>,
}

impl Client {
    /// Returns a verdict for each line, with the line's id and in their order. They all come from one attempt, so
    /// those of a dry run are on one cut.
    pub async fn propose(
        &self,
        proposal: Proposal,
        lines: &[(u64, Bytes)],
    ) -> Result<Vec<(u64, Verdict)>, Error> {
        Ok(self.propose_lazily(proposal, lines).await?.collect())
    }

    /// The same, but an atomic step's witnesses are copied for a line only when that is taken.
    pub async fn propose_lazily(
        &self,
        Proposal { dry_run, atomic, ungated, deadline, release, key, will_confirm, log }: Proposal,
        lines: &[(u64, Bytes)],
    ) -> Result<impl Iterator<Item = (u64, Verdict)> + use<>, Error> {
        let (attempt, key) = (rand::random(), key.map(String::from).unwrap_or_default());
        let options = ProposeOptions {
            dry_run,
            atomic,
            ungated,
            will_confirm,
            attempt,
            key,
            deadline_ms: None,
            release_ms: release.map(crate::millis),
            sending: rand::random(),
            waited_us: 0,
        };
        let mut requests = vec![ProposeRequest { options: Some(options), ..Default::default() }];
        let mut bytes = 0;
        for (id, line) in lines {
            if bytes >= BATCH_BYTES {
                bytes = 0;
                requests.push(ProposeRequest::default());
            }
            bytes += line.len();
            let request = requests.last_mut().expect("there is a first request");
            request.changes.push(Change { id: *id, json: line.clone() });
        }
        requests.push(ProposeRequest { complete: true, ..ProposeRequest::default() });
        // Each of several steps has the whole deadline, which a gateway keeps for as long as it works.
        let each_step = deadline.filter(|_| !atomic && !dry_run);
        requests[0].options.get_or_insert_default().deadline_ms = each_step.map(crate::millis);
        let has_resync = || !dry_run && lines.iter().any(|it| is_untimed_resync(&it.1));
        let log = log.or_else(|| has_resync().then(MeantLog::default));
        let (began, tries) = (Instant::now(), tokio::sync::Notify::new());
        let has_tried = AtomicBool::new(false);
        let attempt = async |mut route: GatewayConnection| {
            tries.notify_waiters();
            let mut requests = requests.clone();
            if has_tried.swap(true, Relaxed) {
                requests[0].options.get_or_insert_default().waited_us =
                    began.elapsed().as_micros() as u64;
            }
            let stream = tokio_stream::iter(requests);
            let request = request_for(log.as_ref(), stream, &mut route.stub).await?;
            let mut responses = route.stub.propose(request).await?.into_inner();
            let mut verdicts: Vec<(u64, Verdict)> = Vec::new();
            let mut shared = Witnesses::default();
            let mut joiner = hopcheck_api::VerdictJoiner::default();
            while (release.is_none() || verdicts.len() < lines.len())
                && let Some(mut response) = responses.message().await?
            {
                joiner.join(&mut response.verdicts);
                for message in response.verdicts.into_iter().filter(|it| !it.settles) {
                    let mut verdict = message.decode_verdict().map_err(Error::from)?;
                    if atomic {
                        shared = (take(&mut verdict.violations), take(&mut verdict.suspected));
                    }
                    verdicts.push((message.id, verdict));
                }
            }
            verdicts.sort_by_key(|(id, _)| *id);
            let is_whole = verdicts.len() == lines.len();
            is_whole.then_some((verdicts, shared)).ok_or_else(Failure::ended_early)
        };
        let grace = GRACE_A_LINE.mul_f64(lines.len() as f64);
        let answered = self.gateways.persist_with(grace, None, attempt);
        let overdue = |(id, line): &(u64, Bytes)| (*id, Heading::past_deadline(line, None, None));
        let is_due = async {
            let Some(patience) = each_step.map(|it| it.saturating_add(DEADLINE_GRACE)) else {
                return tokio::time::sleep(deadline.unwrap_or(Duration::MAX)).await;
            };
            let late_try = async {
                while began.elapsed() < patience {
                    tries.notified().await;
                }
            };
            tokio::select! {
                _ = self.gateways.long_outage(patience) => {}
                () = late_try => {}
            }
        };
        let (verdicts, (violations, suspected)) = tokio::select! {
            biased;
            answered = answered => answered?,
            () = is_due => (lines.iter().map(overdue).collect(), Witnesses::default()),
        };
        Ok(verdicts.into_iter().map(move |(id, mut verdict)| {
            verdict.violations.extend_from_slice(&violations);
            verdict.suspected.extend_from_slice(&suspected);
            (id, verdict)
        }))
    }
}
