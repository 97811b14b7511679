//! What goes on beside a wave: a node's outage, and engineers' dry runs.

use super::firewall;
use super::rig::{POLL, status};
use crate::commands::measure::drive;
use crate::commands::measure::local::Process;
use crate::commands::measure::waits::Wait;
use anyhow::Context;
use bytes::Bytes;
use hopcheck_client::{Client, Proposal};
use hopcheck_model::{Action, Op, Outcome};
use hopcheck_workload::{Event, Scenario, Workload};
use nix::sys::signal::Signal;
use serde::Serialize;
use std::time::{Duration, Instant};
use tokio::time::{sleep, sleep_until, timeout};

/// How long a cluster gets to restore its replicas, or to answer a question.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Victim {
    /// The log's leader
    Leader,
    /// Another log node
    Follower,
    Verifier,
    Gateway,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    Killed,
    Paused,
    CutOff,
}

impl Harm {
    pub fn name(self) -> &'static str {
        match self {
            Harm::Killed => "killed",
            Harm::Paused => "paused",
            Harm::CutOff => "cut off",
        }
    }

    fn begin(self, process: &Process) -> anyhow::Result<()> {
        match self {
            Harm::Killed => Ok(process.signal(Signal::SIGKILL)?),
            Harm::Paused => Ok(process.signal(Signal::SIGSTOP)?),
            Harm::CutOff => {
                firewall::cut_off(&[process.gid.context("the node has no group id")?])
            }
        }
    }

    fn end(self, process: &Process) -> anyhow::Result<()> {
        match self {
            Harm::Killed => Ok(()),
            Harm::Paused => Ok(process.signal(Signal::SIGCONT)?),
            Harm::CutOff => firewall::heal(),
        }
    }
}

#[derive(Serialize)]
pub struct Outage {
    pub node: String,
    pub harm: Harm,
    pub at_s: f64,
    /// For a verifier, how long until every shard had all its replicas again. `None` is never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub redundant_after_s: Option<Option<f64>>,
}

impl Outage {
    /// In a wave that lasts for `span`. That of a verifier goes on until all replicas are back.
    pub fn span_s(&self, span: Duration) -> std::ops::Range<f64> {
        let after_s = self.redundant_after_s.map_or(0.0, |it| it.unwrap_or(f64::INFINITY));
        self.at_s..(self.at_s + after_s).max((span * 2 / 3).as_secs_f64())
    }

    /// Strikes the victim, if there is one, in a wave that begins at `start` and lasts for `span`.
    pub async fn cause(
        outage: Option<(Victim, Harm)>,
        client: &Client,
        processes: &[Process],
        start: Instant,
        span: Duration,
    ) -> anyhow::Result<Option<Outage>> {
        let Some((victim, harm)) = outage else { return Ok(None) };
        // Other trouble may keep the cluster from saying who leads when the time has come.
        let process = choose(victim, client, processes).await?;
        sleep_until((start + span / 3).into()).await;
        harm.begin(&process)?;
        let struck = Instant::now();
        let wake = async {
            sleep_until((start + span * 2 / 3).into()).await;
            harm.end(&process)
        };
        let restored = async {
            if victim != Victim::Verifier {
                return None;
            }
            let restored = timeout(PATIENCE, until_restored(client, &process.name)).await;
            Some(restored.ok().map(|()| struck.elapsed().as_secs_f64()))
        };
        let (woken, redundant_after_s) = tokio::join!(wake, restored);
        woken?;
        let at_s = (struck - start).as_secs_f64();
        Ok(Some(Outage { node: process.name, harm, at_s, redundant_after_s }))
    }
}

pub async fn choose(
    victim: Victim,
    client: &Client,
    processes: &[Process],
) -> anyhow::Result<Process> {
    let leader = status(client).await?.leader;
    let suits = |process: &&Process| match victim {
        Victim::Leader => process.name == leader,
        Victim::Follower => process.role == "log" && process.name != leader,
        Victim::Verifier => process.role == "verifier",
        Victim::Gateway => process.role == "gateway",
    };
    processes.iter().find(suits).cloned().context("the cluster has no such node")
}

/// The cluster must first be seen to have noticed, or its old word that all is well would count.
async fn until_restored(client: &Client, name: &str) {
    let mut noticed = false;
    loop {
        if let Ok(status) = status(client).await {
            if noticed && status.redundant {
                return;
            }
            noticed |= !status.redundant || status.nodes.iter().any(|it| it.name == name && !it.up);
        }
        sleep(POLL).await;
    }
}

/// Changes that are safe on any cut of the wave, each with its time: routes set to working ports.
pub fn dry_run_lines(workload: &Workload, per_s: u32, span: Duration) -> Vec<(Duration, Bytes)> {
    if per_s == 0 {
        return Vec::new();
    }
    let (rate, seconds) = (f64::from(per_s), span.as_secs_f64());
    let scenario =
        Scenario { rate: 4.0 * rate, broad: 0.06, faults: 0.0, ..Scenario::wave(seconds) };
    let sets_route = |event: &&Event| {
        event.kinds.is_empty()
            && event.open.is_empty()
            && matches!(event.change.ops[..], [Op::SetRoute { action: Action::Ports(_), .. }])
    };
    let events = workload.wave().run(&scenario);
    let lines =
        events.iter().filter(sets_route).map(|event| drive::line(workload.network(), event));
    let times = (0..).map(|number| Duration::from_secs_f64(f64::from(number) / rate));
    times.take_while(|&time| time < span).zip(lines).collect()
}

/// Asks open loop, and returns each result with its wait.
pub async fn dry_runs(
    client: &Client,
    lines: Vec<(Duration, Bytes)>,
    start: Instant,
) -> Option<Vec<(Outcome, Wait)>> {
    let ask = async |(after, line)| {
        let due = start + after;
        sleep_until(Instant::into(due)).await;
        let proposal = Proposal { dry_run: true, deadline: Some(PATIENCE), ..Proposal::default() };
        let answered = client.propose(proposal, &[(0, line)]).await;
        match answered.ok().and_then(|mut verdicts| verdicts.pop()).map(|it| it.1.result) {
            Some(result @ (Outcome::Safe | Outcome::Unsafe)) => (result, due.elapsed().into()),
            other => (other.unwrap_or(Outcome::Refused), Wait::ENDLESS),
        }
    };
    Some(futures::future::join_all(lines.into_iter().map(&ask)).await)
        .filter(|runs| !runs.is_empty())
}
