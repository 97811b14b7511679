//! Reports a Linux router's tables to a cluster as they change.
//!
//! Threads read the kernel's and zebra's sockets as fast as they fill, so the router never waits.
//! The `observer` turns what they read into operations, and the `reporter` numbers and sends those.

mod fpm;
mod netlink;
mod observer;
mod reporter;
mod router;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hopcheck_client::{Client, Event, Mark, SessionOptions};
use hopcheck_model::json::{self, Json};
use hopcheck_model::{Name, Network, Outcome, Port, Seq, Verdict};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::observer::{Input, Inputs, Observation};
use self::reporter::Reporter;

/// How long a stopping agent waits for its last verdicts.
const FAREWELL: Duration = Duration::from_secs(2);
/// A refusal that nothing explains must not become a busy loop.
const RETRY: Duration = Duration::from_millis(200);

pub struct Settings {
    pub switch: Name,
    /// Take routes from zebra, which connects here, instead of from the kernel.
    pub fpm: Option<SocketAddr>,
    pub compare_every: Duration,
    /// How long a change that a controller recorded may take to show up on the switch.
    pub install_within: Duration,
}

enum Ended {
    Stopped,
    Outdated,
}

/// Runs until `stop` ends. `tell` gets the verdict of each change.
pub async fn run(
    client: &Client,
    settings: Settings,
    stop: impl Future<Output = ()>,
    mut tell: impl FnMut(&Verdict) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let (mut stop, inputs) = (std::pin::pin!(stop), Inputs::listen(settings.fpm)?);
    while let Ended::Outdated = report(client, &settings, &inputs, stop.as_mut(), &mut tell).await?
    {
    }
    Ok(())
}

async fn report(
    client: &Client,
    settings: &Settings,
    inputs: &Inputs,
    mut stop: std::pin::Pin<&mut impl Future<Output = ()>>,
    mut tell: impl FnMut(&Verdict) -> std::io::Result<()>,
) -> anyhow::Result<Ended> {
    let (network, last_seq, offset_us) = tokio::select! {
        met = meet(client, &settings.switch) => met?,
        () = &mut stop => return Ok(Ended::Stopped),
    };
    let switch = network.switch_id(&settings.switch).expect("the cluster knows it");
    let (observe, mut observations) = mpsc::unbounded_channel();
    inputs.send(Input::Begin(network.clone(), switch, observe));
    let (hear, mut events) = mpsc::unbounded_channel();
    let options = SessionOptions {
        acks: true,
        own_connection: Some(switch.index()),
        ..SessionOptions::default()
    };
    let (session, driver) = client.session(options, move |event| drop(hear.send(event)));
    let mut driver = AbortOnDropHandle::new(tokio::spawn(driver));
    let mut reporter = Reporter::new(
        switch,
        network.switch(switch).ports.keys().cloned().collect(),
        last_seq,
        settings.install_within,
    );
    let mut comparisons =
        interval_at(Instant::now() + settings.compare_every, settings.compare_every);
    comparisons.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mark = |(time_us, seq): (i64, Seq), sign_off| Mark {
        switch: settings.switch.clone(),
        time_us,
        seq,
        sign_off,
    };
    let mut fetch = None;
    loop {
        tokio::select! {
            () = &mut stop => break,
            error = client.rejected() => return Err(error.into()),
            ended = &mut driver => return Ok(ended?.map(|()| Ended::Stopped)?),
            observation = observations.recv() => {
                let Observation { time_us, ops } = observation.context("the observer has stopped")??;
                reporter.handle_observed(time_us + offset_us, ops);
            }
            Some(event) = events.recv() => match event {
                Event::Acked { id, .. } => reporter.handle_recorded(id),
                Event::Answered { id, verdict } if verdict.result == Outcome::Refused => {
                    tracing::info!(reason = verdict.reason, "a report was refused; comparing tables");
                    reporter.handle_refused(id);
                }
                Event::Answered { id, verdict } => {
                    reporter.handle_recorded(id);
                    tell(&verdict)?;
                }
                // Only a refused report leaves a gap, which the next one fills.
                Event::Held { .. } => {}
            },
            _ = comparisons.tick() => {
                reporter.handle_comparison_due();
                inputs.send(Input::Reread);
            }
            fetched = async { fetch.as_mut().expect("it is set").await }, if fetch.is_some() => {
                fetch = None;
                let (latest, last_seq, changes): Fetched = fetched;
                // Tables hold ids, which an edit of the network may have renumbered.
                if !same_surroundings(&network, &latest, &settings.switch) {
                    tracing::info!("the network has been edited; starting afresh");
                    return Ok(Ended::Outdated);
                }
                reporter.handle_recorded_changes(last_seq, changes, std::time::Instant::now());
            }
        }
        if let Some((after, is_retry)) = reporter.poll_fetch() {
            fetch = Some(Box::pin(fetch_changes(
                client,
                &settings.switch,
                network.clone(),
                after,
                is_retry,
            )));
        }
        while let Some((id, change)) = reporter.poll_change() {
            session.send(id, Json(&network, change).to_string().into());
        }
        reporter.progress().into_iter().for_each(|progress| session.mark(mark(progress, false)));
    }
    reporter.progress().into_iter().for_each(|progress| session.mark(mark(progress, true)));
    session.finish(true);
    drop(timeout(FAREWELL, driver).await);
    Ok(Ended::Stopped)
}

/// Whether the switch's tables would be lowered alike in both networks.
fn same_surroundings(a: &Network, b: &Network, switch: &str) -> bool {
    let ports = |network: &Network| {
        let ports = network.switch_id(switch).map(|id| &network.switch(id).ports);
        let linked = ports.into_iter().flatten().filter(|(_, port)| **port != Port::Edge);
        linked.map(|(name, _)| name.clone()).collect::<Vec<_>>()
    };
    b.switch_id(switch).is_some() && a.vrfs().eq(b.vrfs()) && ports(a) == ports(b)
}

/// The network, the switch's last `seq`, and how far the cluster's clock is ahead.
async fn meet(client: &Client, switch: &str) -> anyhow::Result<(Arc<Network>, Seq, i64)> {
    client.working().await?;
    let last_seq = client.changes(switch, None).await?.0;
    let network = json::parse_network(client.network().await?.as_bytes())?;
    Ok((Arc::new(network), last_seq, client.clock_offset_us().await?.0))
}

/// The network, the switch's last `seq`, and its changes since, if they can be had.
type Fetched = (Network, Seq, Option<Vec<hopcheck_model::Change>>);

async fn fetch_changes(
    client: &Client,
    switch: &str,
    known: Arc<Network>,
    after: Seq,
    is_retry: bool,
) -> Fetched {
    if is_retry {
        tokio::time::sleep(RETRY).await;
    }
    let attempt = async || {
        let (last_seq, lines) = client.changes(switch, Some(after)).await?;
        let latest = json::parse_network(client.network().await?.as_bytes())?;
        let changes = lines.map(|lines| {
            lines.iter().map(|line| json::parse_change(&known, line.as_bytes()).ok()).collect()
        });
        anyhow::Ok((latest, last_seq, changes.flatten()))
    };
    loop {
        match attempt().await {
            Ok(fetched) => return fetched,
            Err(error) => tracing::warn!(%error, "can't read this switch's changes; trying again"),
        }
        tokio::time::sleep(5 * RETRY).await;
    }
}
