//! Reports a Linux router's tables to a cluster as they change.
//!
//! Threads read the kernel's and zebra's sockets as fast as they fill, so the router never waits.
//! The `observer` turns what they read into operations, the `mirror` says what the
//! cluster's record needs of those, and the `reporter` numbers and sends that.

mod bpf;
mod cut_off;
mod doubts;
mod dumps;
mod events;
mod fpm;
mod gateways;
mod inputs;
mod ipv6_dumps;
mod kernel;
mod key;
mod legacy;
mod mirror;
mod neighbours;
mod netlink;
mod next_hops;
mod observer;
mod owner;
mod process;
mod propose;
mod record;
mod reporter;
mod retry;
mod route;
mod router;
mod routes;
mod socket_owner;
mod vty;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hopcheck_client::{Client, ClusterClock, Event, Mark, SessionOptions};
use hopcheck_model::json::{self, Json};
use hopcheck_model::{Name, Network, Op, Outcome, Port, Prefix, Seq, Switch, Verdict};
use record::Fetched;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};
use tokio_util::task::AbortOnDropHandle;

pub use self::fpm::FpmSettings as Fpm;
use self::inputs::{Input, Inputs};
use self::mirror::Mirror;
use self::neighbours::{Answer, NeighbourNews, Neighbours};
use self::observer::{Observation, Observer};
use self::owner::OwnerClaim;
pub use self::propose::propose;
use self::reporter::{Observed, Reporter, SentThrough};
pub use self::vty::Vty;

/// How long a stopping agent waits for its last verdicts.
const FAREWELL: Duration = Duration::from_secs(2);
/// A refusal that nothing explains must not become a busy loop.
const RETRY: Duration = Duration::from_millis(200);
/// An agent that has ended counts as reporting for a second. This many more tries outlast that.
const HANDOVER_TRIES: u32 = 20;
/// An agent that lost the race for the switch has left it blind, so the first comparison is this soon.
const FIRST_COMPARISON: Duration = Duration::from_secs(5);
const MOST_BETWEEN_LOOKS: Duration = Duration::from_secs(10);
const MOST_OBSERVATIONS: usize = 4096;

pub struct Settings {
    pub switch: Name,
    /// Take routes from zebra instead of from the kernel.
    pub fpm: Option<Fpm>,
    /// The management ports. With `None`, they are as `import` found them, or would.
    pub management: Option<Vec<Name>>,
    pub compare_every: Duration,
    /// How long a change that a controller recorded may take to show up on the switch, unless its sender
    /// gets more time by waiting for it.
    pub install_within: Duration,
    /// On stopping, have the switch's tables taken to be as last reported. Otherwise it goes stale.
    pub signs_off: bool,
    /// Take this router for the switch, whatever its addresses.
    pub is_renumbered: bool,
    /// Take netfilter's hooks to have no BPF program if they can't be listed, which keeps verdicts firm.
    /// It is off because one that is there then goes unseen. Turn it on where none is ever loaded, and
    /// neither way to list them can be had. See `journal/agent-small-fixes.md`.
    pub has_no_netfilter_bpf: bool,
}

enum Ended {
    Stopped,
    /// Its reports had come this far.
    Outdated(Option<SentThrough>),
}

/// Runs until `stop` ends. `tell` gets the verdict of each change.
pub async fn run(
    client: &Client,
    settings: Settings,
    stop: impl Future<Output = ()>,
    mut tell: impl FnMut(&Verdict) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let links = bpf::BpfLinks::new(settings.has_no_netfilter_bpf);
    let (inputs, queue, polled) = Inputs::listen(settings.fpm.as_ref(), links)?;
    let observer = Observer::new(settings.fpm.is_some(), polled)?;
    settings.management.iter().flatten().try_for_each(|port| observer.must_have(port))?;
    let (claim, addresses) = (OwnerClaim::of_this_process(), observer.addresses());
    let (mut stop, (end, observed)) = (std::pin::pin!(stop), oneshot::channel());
    std::thread::spawn(move || end.send(observer.run(queue)));
    let reporting = async {
        tokio::select! {
            alone = be_alone(client, &settings, &addresses) => alone?,
            () = &mut stop => return Ok(()),
        }
        let mut reported = None;
        while let Ended::Outdated(so_far) =
            report(client, (&settings, &claim), &inputs, reported, stop.as_mut(), &mut tell).await?
        {
            reported = so_far;
        }
        Ok(())
    };
    tokio::select! {
        done = reporting => done,
        failed = observed => failed.context("the observer has stopped")?,
    }
}

async fn report(
    client: &Client,
    (settings, claim): (&Settings, &OwnerClaim),
    inputs: &Inputs,
    reported: Option<SentThrough>,
    mut stop: std::pin::Pin<&mut impl Future<Output = ()>>,
    mut tell: impl FnMut(&Verdict) -> std::io::Result<()>,
) -> anyhow::Result<Ended> {
    let meeting = async {
        let met = meet(client, &settings.switch).await?;
        let lineage = client.lineage().await?;
        let own = (settings.switch.as_str(), met.0.clone());
        let latest = record::latest_changes(client, own, met.1, settings.install_within).await;
        let recorded = record::routeless_tables(client, &settings.switch, &met.0).await.readable();
        let stale_us = record::unseen_since_us(client, &settings.switch, &met.3).await;
        anyhow::Ok((met, (lineage, latest, recorded), stale_us))
    };
    let ((network, last_seq, interfaces, mut clock), (mut lineage, latest, recorded), stale_us) = tokio::select! {
        met = meeting => met?,
        () = &mut stop => return Ok(Ended::Stopped),
    };
    // The edit may be one that a restore has lost. The resync then skips the lost changes, and their time.
    let lost_seq = reported.map(|it| it.seq).filter(|&it| it > last_seq);
    let last_seq = lost_seq.unwrap_or(last_seq);
    let switch = network.switch_id(&settings.switch).expect("the cluster knows it");
    let began = std::time::Instant::now();
    let (observe, mut observations) = mpsc::channel(MOST_OBSERVATIONS);
    let (cursor, doubt, new_log) = (interfaces.0.next.clone(), Notify::new(), Notify::new());
    let (edited, mut wants_network, mut numbered) = (Notify::new(), false, None);
    let following =
        neighbours::follow(client, (&network, switch), cursor, &doubt, [&new_log, &edited], inputs);
    let mut following = std::pin::pin!(following);
    let neighbours = Neighbours::new(
        network.clone(),
        switch,
        settings.management.clone(),
        interfaces,
        &recorded,
    );
    inputs.send(Input::Begin(neighbours.into(), observe));
    let (hear, mut events) = mpsc::unbounded_channel();
    let options = SessionOptions {
        acks: true,
        release: Some(hopcheck_client::USUAL_RELEASE),
        own_connection: Some(switch.index()),
        ..SessionOptions::default()
    };
    let (session, driver) = client.session(options, move |event| drop(hear.send(event)));
    let mut driver = AbortOnDropHandle::new(tokio::spawn(driver));
    let mut mirror = Mirror::new(recorded, settings.install_within.as_micros().try_into()?);
    latest.iter().for_each(|it| mirror.handle_recorded(it, clock.time_us(began)));
    let mut reporter = Reporter::new(
        switch,
        network.switch(switch).ports.keys().cloned().collect(),
        last_seq,
        mirror,
        claim.op(),
        {
            let network = network.clone();
            Box::new(move |op| Json(&network, op).to_string().len())
        },
    );
    let mut comparisons =
        interval_at(Instant::now() + settings.compare_every, settings.compare_every);
    comparisons.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mark = |reporter: &Reporter, SentThrough { time_us, seq }| Mark {
        installed: Some(reporter.installed()),
        installed_us: Some(reporter.installed_us()),
        is_quiet: reporter.is_quiet(),
        is_measured: true,
        ..Mark::new(settings.switch.clone(), time_us, seq)
    };
    // From here on it is a source, and so a blind spot until its tables have been read.
    if let Some(stale_us) = stale_us.filter(|_| lost_seq.is_none()) {
        reporter.handle_unseen_at_least_since(stale_us);
    } else {
        let reported = reported.filter(|_| lost_seq.is_none());
        reported.into_iter().for_each(|it| reporter.handle_unseen_since(it.time_us + 1));
        let at_start = SentThrough { time_us: clock.time_us(began), seq: last_seq };
        session.mark(mark(&reporter, reporter.progress().unwrap_or(at_start)));
    }
    let measure = || Box::pin(measure_later(client));
    // A gated change that the router has no need to install is noticed only by looking.
    let look_every = neighbours::pause_in(&network).min(MOST_BETWEEN_LOOKS);
    let look = |pause, had| Box::pin(look_later(client, &settings.switch, pause, had));
    let (mut fetch, mut measurement, mut looking) = (None, measure(), look(look_every, last_seq));
    let (mut held, mut lookup, mut installer) = (None, None, None);
    let mut first_comparison = Some(Box::pin(tokio::time::sleep(FIRST_COMPARISON)));
    loop {
        tokio::select! {
            () = &mut stop => break,
            error = client.rejected() => return Err(error.into()),
            ended = &mut driver => return Ok(ended?.map(|()| Ended::Stopped)?),
            () = &mut following => {}
            // It may be a restored one, which needs a resync.
            () = new_log.notified() => comparisons.reset_immediately(),
            () = edited.notified() => wants_network = true,
            Some(Observation { since, span, ops, has_new_rules, has_lost_carrier }) = observations.recv() => {
                // A next hop may be at an address that is newer than what is known here.
                if ops.iter().any(|op| matches!(op, Op::SetUnmodelled(_))) {
                    doubt.notify_one();
                }
                // An edit may have made the port a link's, and its subnet would then seem to loop.
                if let Some(now) = subnets_on_edge_ports(network.switch(switch), &ops) {
                    wants_network |= numbered.is_some_and(|before| !now.is_subset(&before));
                    numbered = Some(now);
                }
                let (time_us, span_us) = clock.date(span);
                let observed = Observed { time_us, span_us, ops, has_new_rules, has_lost_carrier };
                match since {
                    Some(since) => reporter.handle_undated(clock.time_us(since), observed),
                    None => reporter.handle_observed(observed),
                }
            }
            measured = &mut measurement => {
                measured.into_iter().for_each(|it| clock.correct(it));
                measurement = measure();
            }
            (last_seq, had) = &mut looking => {
                last_seq.into_iter().for_each(|it| reporter.handle_last_seq(it));
                if last_seq.is_some_and(|it| it < had) {
                    reporter.handle_log_lost();
                }
                looking = look(look_every, reporter.acknowledged_seq());
            }
            () = async { first_comparison.as_mut().expect("it is set").await }, if first_comparison.is_some() => {
                first_comparison = None;
                reporter.handle_review_due();
            }
            // A refusal that came first counts first.
            looked_up = async { lookup.as_mut().expect("it is set").await }, if lookup.is_some() && events.is_empty() => {
                lookup = None;
                if let Some((id, last_seq)) = looked_up {
                    reporter.handle_lookup(id, last_seq);
                }
            }
            Some(event) = events.recv() => match event {
                Event::Acked { id, .. } => reporter.handle_recorded(id),
                Event::Answered { id, verdict } if verdict.result == Outcome::Refused => {
                    tracing::info!(reason = verdict.reason, "a report was refused; comparing tables");
                    reporter.handle_refused(id);
                    wants_network = true;
                }
                Event::Answered { id, verdict } => {
                    reporter.handle_recorded(id);
                    tell(&verdict)?;
                }
                Event::Settled { verdict, .. } => tell(&verdict)?,
                Event::Held { id, .. } => {
                    // The log may have lost the reports before it.
                    if !held.replace(id).is_some_and(|it| reporter.is_under_way(it)) {
                        looking = look(Duration::ZERO, reporter.acknowledged_seq());
                    }
                }
            },
            _ = comparisons.tick() => {
                // A refusal's gap is filled at once. One that lasts is of a log that was restored.
                if held.take().is_some_and(|id| reporter.is_under_way(id)) {
                    reporter.handle_resync_needed();
                }
                reporter.handle_review_due();
                inputs.offer(Input::Compare);
            }
            (fetched, of_log) = async { fetch.as_mut().expect("it is set").await }, if fetch.is_some() => {
                fetch = None;
                let Fetched { network: latest, last_seq, changes, is_whole, claim: last_claim, awaited, rollbacks, blindness } = fetched;
                claim.must_stand(&settings.switch, last_claim)?;
                if let Some(latest) = latest {
                    // Tables hold ids, which an edit of the network may have renumbered.
                    if !same_surroundings(&network, &latest, &settings.switch) {
                        tracing::info!("the network has been edited; starting afresh");
                        return Ok(Ended::Outdated(reporter.progress()));
                    }
                    inputs.offer(Input::Neighbours(NeighbourNews::Network(latest.into())));
                }
                let now_us = clock.time_us(std::time::Instant::now());
                if std::mem::replace(&mut lineage, of_log) != lineage {
                    reporter.handle_new_log();
                    installer = None;
                }
                reporter.handle_read(last_seq, &changes, is_whole, now_us);
                reporter.handle_pending(&awaited, &rollbacks, now_us);
                blindness.held.into_iter().for_each(|it| reporter.handle_held(it));
                if blindness.needs_resync {
                    reporter.handle_resync_needed();
                }
            }
        }
        if wants_network {
            reporter.handle_reading_due();
        }
        while let Some((id, change)) = reporter.poll_change() {
            session.send(id, Json(&network, change).to_string().into());
        }
        for seq in reporter.poll_confirmations() {
            // In a restored log, the `seq` may be another change's.
            let new = || client.installer_for(lineage.parse().ok());
            drop(installer.get_or_insert_with(new).confirm(&settings.switch, seq));
        }
        if let Some(id) = reporter.poll_lookup() {
            let (received, answer) = (session.sync(), client.changes(&settings.switch, None));
            lookup = Some(Box::pin(async move {
                received.await;
                Some((id, answer.await.ok()?.0))
            }));
        }
        if let Some(reading) = reporter.poll_fetch() {
            let wants_network = std::mem::take(&mut wants_network) || reading.asks_if_blind;
            let own = (settings.switch.as_str(), network.clone());
            let (asked, log) =
                ((reading, wants_network), (lineage.clone(), reporter.has_pending()));
            fetch = Some(Box::pin(record::fetch_and_lineage(client, own, asked, log)));
        }
        reporter
            .progress()
            .into_iter()
            .for_each(|progress| session.mark(mark(&reporter, progress)));
    }
    if let Some(progress) = reporter.progress() {
        session.mark(Mark { sign_off: settings.signs_off, ..mark(&reporter, progress) });
    }
    session.finish(true);
    drop(timeout(FAREWELL, driver).await);
    Ok(Ended::Stopped)
}

/// `None` unless the operations declare the interfaces.
fn subnets_on_edge_ports(switch: &Switch, ops: &[Op]) -> Option<BTreeSet<Prefix>> {
    let all =
        ops.iter().find_map(|op| if let Op::SetInterfaces(all) = op { Some(all) } else { None })?;
    let edges = all.iter().filter(|it| switch.ports.get(&it.name) == Some(&Port::Edge));
    let subnets = edges.flat_map(|it| &it.addresses).map(|it| it.subnet());
    Some(subnets.filter(|&it| hopcheck_feeds::is_forwarded(it)).collect())
}

/// Whether the switch's tables would be lowered alike in both networks.
fn same_surroundings(a: &Network, b: &Network, switch: &str) -> bool {
    let place = |network: &Network| {
        let own = network.switch(network.switch_id(switch)?);
        let far = |port: &Port| match port {
            Port::Link { peer, peer_port } => {
                Some((network.switch_name(*peer).clone(), peer_port.clone()))
            }
            Port::Edge => None,
        };
        let ports = own.ports.iter().map(|(name, port)| (name.clone(), far(port)));
        Some((own.transit, Vec::from_iter(ports)))
    };
    a.vrfs().eq(b.vrfs()) && place(a) == place(b)
}

/// The network, the switch's last `seq`, all switches' interfaces, and the cluster's clock.
async fn meet(
    client: &Client,
    switch: &str,
) -> anyhow::Result<(Arc<Network>, Seq, Answer, ClusterClock)> {
    client.working().await?;
    let last_seq = client.changes(switch, None).await?.0;
    // Its cursor tells of any edit that the network lacks.
    let interfaces = interfaces(client).await;
    let network = json::parse_network(client.network().await?.as_bytes())?;
    Ok((Arc::new(network), last_seq, interfaces, ClusterClock::measure(client).await?))
}

/// Waits until nothing else reports for the switch, since a resync would replace its tables.
async fn be_alone(
    client: &Client,
    Settings { switch, is_renumbered, .. }: &Settings,
    addresses: &BTreeSet<IpAddr>,
) -> anyhow::Result<()> {
    client.working().await?;
    client.changes(switch, None).await?;
    for _ in 0..HANDOVER_TRIES {
        let (heading, declared) = interfaces(client).await;
        if !is_renumbered {
            owner::must_be_the_switch(switch, addresses, &declared)?;
        }
        if !heading.reporting.contains(switch) {
            return Ok(());
        }
        tokio::time::sleep(RETRY).await;
    }
    anyhow::bail!("another agent is reporting for {switch:?}; check --switch, or stop that one")
}

async fn interfaces(client: &Client) -> Answer {
    loop {
        match client.interfaces("").await {
            Ok(interfaces) => return interfaces,
            Err(error) => {
                tracing::warn!(%error, "can't read the switches' interfaces; trying again")
            }
        }
        tokio::time::sleep(5 * RETRY).await;
    }
}

async fn measure_later(client: &Client) -> Option<ClusterClock> {
    tokio::time::sleep(ClusterClock::MEASURE_EVERY).await;
    ClusterClock::measure(client).await.ok()
}

/// The switch's last `seq`, and the one that it `had` before that was read.
async fn look_later(
    client: &Client,
    switch: &str,
    pause: Duration,
    had: Seq,
) -> (Option<Seq>, Seq) {
    tokio::time::sleep(pause).await;
    (client.changes(switch, None).await.ok().map(|it| it.0), had)
}
