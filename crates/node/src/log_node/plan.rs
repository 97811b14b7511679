//! Plans an order for some changes on the shards, which have the tables already.

use std::sync::{Arc, mpsc as sync};

use bytes::Bytes;
use hopcheck_cluster::message::{EditFile, GateMode, Question, Response};
use hopcheck_cluster::{EditOutcome, Leader, PendingEdit};
use hopcheck_engine::Blind;
use hopcheck_model::{Expect, Judgement, Outcome, Step, SwitchId, Targets, json};
use hopcheck_plan::{Move, Report, Results, Script, Tables, Wanted};
use tokio::sync::mpsc;

use super::inquiries::line;
use super::requests::{Serving, Stop};

/// The planner's end of the way to the shards.
struct Shards {
    scripts: mpsc::Sender<(Script, sync::Sender<Results>)>,
    targets: Targets,
    blind: Blind,
    waived: Vec<Expect>,
}

impl Tables for Shards {
    fn run(&mut self, steps: &[Step], applied: &[usize], moves: &[Move]) -> Results {
        if moves.iter().all(|it| matches!(it, Move::Apply(_) | Move::TakeBack(_))) {
            return Results::default();
        }
        let mut script = Script::new(steps, applied, moves, self.blind.clone());
        hopcheck_cluster::entangle(&self.targets, script.steps.values_mut());
        let (reply, replied) = sync::channel();
        let answered =
            self.scripts.blocking_send((script, reply)).ok().and_then(|()| replied.recv().ok());
        // The asker has gone. Nothing passes from here on, which ends the search.
        answered.unwrap_or_else(|| Results {
            judged: vec![(Judgement::too_complex(), true); moves.len()],
            has_failed: true,
            left_out: Vec::new(),
        })
    }

    fn waived(&self) -> &[Expect] {
        &self.waived
    }

    fn overlook_blind(&mut self) -> bool {
        !std::mem::take(&mut self.blind).switches.is_empty()
    }
}

pub async fn serve(
    serving: &Serving<'_>,
    lines: Vec<(u64, Bytes)>,
    effort: u64,
) -> Result<Vec<String>, Stop> {
    let network = serving.network()?;
    let read = lines.iter().map(|(number, line)| {
        let change =
            json::parse_proposal(&network, line).and_then(|it| it.check_ranges().map(|()| it));
        Ok((change.map_err(|error| format!("line {number}: {error}"))?, *number))
    });
    let wanted = Wanted::new(read.collect::<Result<_, String>>()?);
    let mode = Some(GateMode::DryRun);
    let file = EditFile { mode, attempt: 0, lines, sender: None, intents: None };
    if let Some(report) = blind_spot(serving, move |leader| leader.edit(file)).await? {
        return Ok(vec![line(&report)]);
    }
    let switches =
        serving.lasting_blind_spots().await?.filter_map(|it| network.switch_id(&it.switch));
    let switches = switches.collect();
    let _turn = serving.leadership.desk.plans.acquire().await;
    let (head, seqs) = serving.node.ledger.head_and_cut();
    let (scripts, mut asked) = mpsc::channel(1);
    let (names, targets) = (network.clone(), head.targets.clone());
    let whole = Step { changes: wanted.changes.clone().into(), ..Step::default() };
    let all = whole.clone();
    let waived = serving.leadership.call(move |it| it.waived_for(&all)).await?;
    let planner = crate::process::blocking(move || {
        let blind = Blind { switches, may_tunnel: head.targets.may_tunnel() };
        let mut shards = Shards { scripts, targets: head.targets.clone(), blind, waived };
        let last_seq = |switch: SwitchId| seqs.get(switch.index()).copied().unwrap_or_default();
        wanted.plan(&mut shards, (&network, head.targets), effort, last_seq)
    });
    let relay = async {
        while let Some((script, reply)) = asked.recv().await {
            let mut results = Results::default();
            for part in serving.ask(Question::Plan(Arc::new(script))).await?.parts {
                let Response::Planned(own) = part else {
                    unreachable!("a script is answered as one")
                };
                results.merge(own);
            }
            _ = reply.send(results);
        }
        Ok(())
    };
    let (reports, ()) = tokio::try_join!(async { planner.await.map_err(|_| Stop::Retry) }, relay)?;
    // Trials see the latest cut, so a rewrite that came meanwhile may have tied more changes together.
    let latest = serving.node.ledger.head().targets;
    if latest != targets && latest.is_written_by(&whole) {
        return Err(Stop::Retry);
    }
    let mut reports = reports?;
    if let [Report { changes: Some(ordered), .. }] = &reports[..]
        && !ordered.is_empty()
    {
        let read = |it: &str| json::parse_proposal(&names, it.as_bytes());
        let ordered: Result<_, _> = ordered.iter().map(|it| read(it.get())).collect();
        let ordered = ordered.map_err(|error| error.to_string())?;
        let blind = blind_spot(serving, move |leader| leader.try_in_order(ordered)).await?;
        reports = blind.map_or(reports, |it| vec![it]);
    }
    Ok(reports.iter().map(line).collect())
}

/// A dry run waits for the stalled switches that matter.
async fn blind_spot(
    serving: &Serving<'_>,
    dry_run: impl FnOnce(&mut Leader) -> PendingEdit + Send + 'static,
) -> Result<Option<Report>, Stop> {
    let pending = serving.leadership.call(dry_run).await?;
    match serving.leadership.outcome_of(pending).await? {
        EditOutcome::NotRecorded(it) if it.result == Outcome::Refused => {
            Err(it.reason.unwrap_or_default().into())
        }
        EditOutcome::NotRecorded(verdict) => Ok(Report::of_blind_spot(*verdict)),
        EditOutcome::Placed(_) => unreachable!("a dry run isn't recorded"),
    }
}
