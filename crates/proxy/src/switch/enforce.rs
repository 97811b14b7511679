//! Forwards a call only once the gate has passed it and it is clear.
//!
//! Whatever the gate records ends in a confirmation, an undo or a resync.

use std::time::Duration;

use bytes::Bytes;
use hopcheck_api::{InstallResult, InstallState};
use hopcheck_model::{Op, Outcome, Seq, Verdict};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::batch::{Parsed, independent_run};
use super::observe::{applied, have_distinct_keys};
use super::{Caller, Turn, is_rejection};
use crate::config::OnUnknown;
use crate::mirror::Mirror;
use crate::p4::{Atomicity, PipelineAction, UpdateStatus, WriteRequest};

/// A change is pending for 30 s from when it is clear, and may first have to let one write finish.
pub const WRITE_WITHIN: Duration = Duration::from_secs(12);
/// How often a change is gated, at most.
pub const TRIES: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A change that is clear has this long to spare, beside a write.
const ASK_WITHIN: Duration = Duration::from_secs(12);
const ANY_ORDER: &str = "packets may see these updates in any order, which hopcheck can't judge; \
                         use DATAPLANE_ATOMIC or CONTINUE_ON_ERROR";
/// Clients may cap a call's trailers at 8 KB.
const WITNESS_BYTES: usize = 2000;

/// Why a change isn't forwarded, for the controller.
#[derive(Clone)]
pub enum Stop {
    Unsafe(String),
    Refused(String),
    /// The verdict is `unknown`, or hasn't come in time.
    Undecided(String),
    /// A change that it counted on has failed.
    Overtaken(String),
}

impl Stop {
    pub fn status(self) -> UpdateStatus {
        match self {
            Self::Unsafe(why) => UpdateStatus::new(Code::FailedPrecondition, why),
            Self::Refused(why) => UpdateStatus::new(Code::InvalidArgument, why),
            Self::Undecided(why) | Self::Overtaken(why) => {
                UpdateStatus::new(Code::Unavailable, why)
            }
        }
    }

    pub fn unless_clear(waited: Result<InstallResult, hopcheck_client::Error>) -> Result<(), Self> {
        match waited {
            Ok(result) if result.state() == InstallState::Clear => Ok(()),
            Ok(result) => {
                Err(Self::Overtaken(format!("hopcheck: never clear to install: {}", result.detail)))
            }
            Err(error) => Err(Self::Overtaken(format!("hopcheck: {error}"))),
        }
    }

    fn unsettled() -> Self {
        Self::Undecided("hopcheck: an earlier write to this switch may still land".into())
    }

    fn no_verdict() -> Self {
        Self::Undecided("hopcheck: the cluster hasn't answered in time".into())
    }
}

/// Others that were overtaken too may have yet to undo their changes.
pub async fn pause_after(tries: u32) {
    sleep((FIRST_PAUSE * (1 << tries)).mul_f64(rand::random_range(0.5..1.0))).await;
}

impl Turn<'_> {
    pub(super) async fn enforce_write(
        &mut self,
        caller: &Caller,
        request: &WriteRequest,
    ) -> Result<Bytes, Status> {
        let updates: Vec<_> = request.updates.iter().map(Parsed::new).collect::<Result<_, _>>()?;
        if let Err(stop) = self.prepare().await {
            return self.stop_whole(stop, caller, request).await;
        }
        if self.mirror().pipeline.tables.is_empty() {
            // One may have been set past the proxy.
            self.switch.record.note_doubt();
            return Err(Status::failed_precondition(
                "the switch has no forwarding pipeline config",
            ));
        }
        match Atomicity::try_from(request.atomicity) {
            Ok(Atomicity::ContinueOnError) => self.write_each(caller, request, &updates).await,
            Ok(_) => self.write_whole(caller, request, &updates).await,
            Err(_) => Err(Status::unimplemented("the proxy doesn't know this atomicity")),
        }
    }

    pub(super) async fn enforce_pipeline(
        &mut self,
        caller: &Caller,
        action: PipelineAction,
    ) -> Result<Bytes, Status> {
        let gated = match action {
            PipelineAction::VerifyAndSave => {
                let problem =
                    "hopcheck can't judge a pipeline that is committed later; commit it at once";
                return Err(Status::unimplemented(problem));
            }
            PipelineAction::VerifyAndCommit | PipelineAction::Commit => {
                let empty =
                    |mirror: &mut Mirror| [vec![Op::Clear], mirror.rules().cloned().collect()];
                self.gate_until_clear(caller, empty).await
            }
            _ => Ok(None),
        };
        let gated = match gated {
            // It was saved while the proxy only observed, and the switch can't be read until this has passed.
            Err(_) if action == PipelineAction::Commit && self.switch.is_staged() => None,
            Err(stop) if !self.forwards(&stop) => {
                let UpdateStatus { canonical_code, message } = stop.status();
                return Err(Status::new(canonical_code.into(), message));
            }
            gated => gated.unwrap_or_default(),
        };
        let Some((seq, inverse)) = gated else {
            return self.observe_pipeline(caller, action).await;
        };
        let record = &self.switch.record;
        let keep_pending = async {
            loop {
                sleep(WRITE_WITHIN).await;
                drop(record.wait(seq));
            }
        };
        let answer = tokio::select! {
            answer = self.observe_pipeline(caller, action) => answer,
            never = keep_pending => never,
        };
        if answer.as_ref().is_err_and(is_rejection) {
            self.undo(seq, &inverse);
        }
        answer
    }

    /// For a batch that the switch applies either whole or not at all.
    async fn write_whole(
        &mut self,
        caller: &Caller,
        request: &WriteRequest,
        updates: &[Parsed],
    ) -> Result<Bytes, Status> {
        let mirror = self.mirror();
        let writes = Vec::from_iter(updates.iter().filter_map(|it| it.write.clone()));
        if !have_distinct_keys(&writes) {
            return Err(Status::invalid_argument(
                "the batch writes an entry twice, in no certain order",
            ));
        }
        if let Some((index, problem)) =
            updates.iter().enumerate().find_map(|(at, it)| Some((at, it.problem(mirror)?)))
        {
            return fail_all(updates.len(), index, problem);
        }
        let is_unordered = request.atomicity() == Atomicity::RollbackOnError && updates.len() > 1;
        if is_unordered && !commute(mirror, updates) {
            return Err(Status::unimplemented(ANY_ORDER));
        }
        let gated =
            match self.gate_until_clear(caller, |mirror| mirror.preview(writes.clone())).await {
                Ok(gated) => gated,
                Err(stop) => return self.stop_whole(stop, caller, request).await,
            };
        // Only now that it is clear can no rewrite come in before it.
        if let Some((seq, inverse)) = gated.as_ref().filter(|it| is_unordered && it.1.len() > 1) {
            match self.is_rewritten_into(*seq).await {
                Ok(false) => {}
                Ok(true) => {
                    self.undo(*seq, inverse);
                    return Err(Status::unimplemented(ANY_ORDER));
                }
                Err(stop) => return self.stop_whole(stop, caller, request).await,
            }
        }
        let answer = self.switch.forward(caller, caller.message.clone(), WRITE_WITHIN).await;
        match (applied(request, &answer), gated) {
            (None, _) => self.lose_track(),
            (Some(_), Some((seq, inverse))) if answer.is_err() => self.undo(seq, &inverse),
            (Some(writes), gated) => {
                self.mirror().apply(writes);
                gated.into_iter().for_each(|(seq, _)| self.switch.record.confirm(seq));
            }
        }
        answer
    }

    /// Whether a packet may meet one of the change's routes after it has been given another address.
    async fn is_rewritten_into(&mut self, seq: Seq) -> Result<bool, Stop> {
        let record = &self.switch.record;
        let deadline = self.switch.shared.config.deadline().min(ASK_WITHIN);
        let ask = record.cluster.client.changes_and_claim(&record.switch, Some(Seq(seq.0 - 1)));
        match timeout(deadline, ask).await {
            Ok(Ok(recorded)) => Ok(recorded.rewritten_into),
            _ => Err(self.give_up()),
        }
    }

    async fn stop_whole(
        &mut self,
        stop: Stop,
        caller: &Caller,
        request: &WriteRequest,
    ) -> Result<Bytes, Status> {
        match self.forwards(&stop) {
            true => self.observe_write(caller, request).await,
            false => {
                let mut statuses = vec![stop.status(); request.updates.len()];
                statuses.iter_mut().skip(1).for_each(|it| it.message.clear());
                UpdateStatus::pack(&statuses)
            }
        }
    }

    /// `change` gives its operations and their inverse. Returns its `seq` and that inverse, unless it is empty.
    async fn gate_until_clear(
        &mut self,
        caller: &Caller,
        change: impl Fn(&mut Mirror) -> [Vec<Op>; 2],
    ) -> Result<Option<(Seq, Vec<Op>)>, Stop> {
        let mut tries = 0;
        loop {
            self.prepare().await?;
            let [ops, inverse] = change(self.mirror());
            let Some(verdict) = self.gate(caller, &ops) else { return Ok(None) };
            let stop = match self.decision(verdict).await {
                Ok(seq) => {
                    let waited = self.unless_cut_off(self.switch.record.wait(seq)).await?;
                    let Err(stop) = Stop::unless_clear(waited) else {
                        return Ok(Some((seq, inverse)));
                    };
                    self.undo(seq, &inverse);
                    stop
                }
                // The next try begins with a resync, which takes the change back.
                Err(stop @ Stop::Overtaken(_)) => stop,
                Err(stop) => return Err(stop),
            };
            tries += 1;
            if tries == TRIES {
                return Err(stop);
            }
            pause_after(tries).await;
        }
    }

    /// Afterwards there is a mirror, and the record has its rules. The gate also knows every switch's earlier writes.
    pub(super) async fn prepare(&mut self) -> Result<(), Stop> {
        let record = &self.switch.record;
        let deadline = self.switch.shared.config.deadline();
        record.end_installs();
        let prepare = async {
            record.cluster.reports_placed().await;
            loop {
                record.lapses_over().await;
                self.switch.settle().await.map_err(|it| it.to_string())?;
                if self.known.mirror.is_some() && !record.needs_reading() {
                    return Ok(());
                }
                self.catch_up().await.map_err(|it| it.message().to_owned())?;
            }
        };
        let prepared = timeout(deadline, prepare).await;
        prepared
            .map_err(|_| if record.has_lapse() { Stop::unsettled() } else { Stop::no_verdict() })?
            .map_err(|why: String| Stop::Undecided(format!("hopcheck: {why}")))
    }

    pub(super) fn mirror(&mut self) -> &mut Mirror {
        self.known.mirror.as_mut().expect("the turn has been prepared")
    }

    /// `None` if there is nothing to judge.
    pub(super) fn gate(
        &mut self,
        caller: &Caller,
        ops: &[Op],
    ) -> Option<oneshot::Receiver<Verdict>> {
        let record = &self.switch.record;
        (!ops.is_empty()).then(|| record.gate(&self.mirror().names.network, ops, &caller.origin))
    }

    /// A change that misses the deadline may yet be recorded, so the turn then has no mirror any more.
    pub(super) async fn decision(
        &mut self,
        verdict: oneshot::Receiver<Verdict>,
    ) -> Result<Seq, Stop> {
        let Ok(Ok(verdict)) = timeout(self.switch.shared.config.deadline(), verdict).await else {
            return Err(self.give_up());
        };
        if self.switch.record.is_outdated() {
            // It could wait for a change that only the resync after this turn takes back.
            self.known.mirror = None;
            return Err(Stop::Overtaken(
                "hopcheck: its record of the switch was out of date".into(),
            ));
        }
        if let (Some(seq), Some(true)) = (verdict.seq, verdict.recorded) {
            return Ok(seq);
        }
        let mut why = format!("hopcheck: {}", (self.switch.record.cluster.describe)(&verdict));
        why.truncate(why.floor_char_boundary(WITNESS_BYTES));
        Err(match verdict.result {
            Outcome::Unsafe => Stop::Unsafe(why),
            Outcome::Refused => Stop::Refused(why),
            Outcome::Unknown | Outcome::Safe => Stop::Undecided(why),
        })
    }

    /// Others' installs may take long, so a wait has no deadline for as long as the cluster answers.
    pub(super) async fn unless_cut_off<T>(
        &mut self,
        wait: impl Future<Output = T>,
    ) -> Result<T, Stop> {
        let (record, deadline) = (&self.switch.record, self.switch.shared.config.deadline());
        let silence = async {
            loop {
                sleep(PROBE_EVERY).await;
                if timeout(deadline, record.cluster.last_seq(&record.switch)).await.is_err() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            ended = wait => Ok(ended),
            () = silence => Err(self.give_up()),
        }
    }

    /// A resync takes back whatever the gate has passed, or yet passes.
    fn give_up(&mut self) -> Stop {
        self.known.mirror = None;
        self.switch.record.abandon_installs();
        Stop::no_verdict()
    }

    pub(super) fn undo(&mut self, seq: Seq, inverse: &[Op]) {
        let record = &self.switch.record;
        record.undo(seq, &self.mirror().names.network, inverse);
    }

    pub(super) fn forwards(&self, stop: &Stop) -> bool {
        matches!(stop, Stop::Undecided(_))
            && self.switch.shared.config.unknown == OnUnknown::Forward
    }
}

fn fail_all(count: usize, index: usize, problem: UpdateStatus) -> Result<Bytes, Status> {
    let mut statuses = vec![UpdateStatus::new(Code::Aborted, ""); count];
    statuses[index] = problem;
    UpdateStatus::pack(&statuses)
}

/// Whether each packet sees at most one of the updates, so that no state between the first and the last is new.
fn commute(mirror: &mut Mirror, updates: &[Parsed]) -> bool {
    if independent_run(mirror, updates.iter()) < updates.len() {
        return false;
    }
    let [ops, _] = mirror.preview(updates.iter().filter_map(|it| it.write.clone()).collect());
    // A packet that comes back to the switch may have another VRF.
    let prefixes: Option<Vec<_>> = ops.iter().map(|it| Some(it.route()?.1)).collect();
    prefixes.is_some_and(|mut prefixes| {
        prefixes.sort_unstable();
        prefixes.is_sorted_by(|dst, next| !dst.covers(*next))
    })
}
