//! The proxy's calls to the cluster, which all its switches share.
//!
//! All reports go by one session. Each has the span in which its switch made the change, however late it arrives.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopcheck_api::{Destination, Numbered, TablesRequest, TablesResponse};
use hopcheck_client::{
    Client, ClusterClock, Error, Event, Installer, Mark, Session, SessionOptions, Span,
};
use hopcheck_model::{Network, Outcome, Seq, Tables, Verdict, json};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, sleep};

use crate::Console;
use crate::record::{Progress, Record};

/// Each takes a connection from a gateway to the leader.
const QUESTIONS_AT_ONCE: usize = 32;
/// Well within the 50 ms after which a cluster, by default, takes a source to be stale.
const PROGRESS_EVERY: Duration = Duration::from_millis(20);
/// The gate waits for progress from after a write came. So more is sent just after one, at pauses that double
/// from this for each switch.
const FIRST_PAUSE_PER_SWITCH: Duration = Duration::from_micros(20);

/// It gets `None` for a report that is held, which only a resync will release.
type OnAnswer = Box<dyn FnOnce(Option<Verdict>) + Send>;

pub struct Cluster {
    pub client: Client,
    questions: Semaphore,
    pub installer: Installer,
    pub describe: fn(&Verdict) -> String,
    /// Each change then says so, and another simulation may replace it.
    pub is_simulated: bool,
    /// It is empty until [`Self::fetch_network`].
    network: watch::Sender<Arc<Network>>,
    /// It is there once questions are allowed.
    clock: Mutex<Option<ClusterClock>>,
    reports: Session,
    gate: Session,
    unanswered: Arc<Mutex<Numbered<OnAnswer>>>,
    /// The reports that may yet get a position.
    unplaced: watch::Sender<BTreeSet<u64>>,
    has_gated: Notify,
}

impl Cluster {
    /// The future ends if the cluster turns the proxy away.
    pub fn new(
        client: Client,
        is_simulated: bool,
        Console { verdicts, describe }: Console,
    ) -> (Arc<Self>, impl Future<Output = anyhow::Result<()>>) {
        let (unanswered, mut drivers) =
            (Arc::<Mutex<Numbered<OnAnswer>>>::default(), JoinSet::new());
        let unplaced = watch::Sender::<BTreeSet<u64>>::default();
        let [reports, gate] = [false, true].map(|if_safe| {
            let (unanswered, verdicts) = (unanswered.clone(), verdicts.clone());
            let unplaced = unplaced.clone();
            let take = move |event| {
                let (Event::Held { id, .. }
                | Event::Acked { id, .. }
                | Event::Answered { id, .. }
                | Event::Settled { id, .. }) = &event;
                unplaced.send_if_modified(|it| it.remove(id));
                let (id, verdict) = match event {
                    Event::Answered { id, verdict } | Event::Settled { id, verdict } => {
                        (id, Some(verdict))
                    }
                    Event::Held { id, .. } if !if_safe => (id, None),
                    _ => return,
                };
                if let Some(verdict) =
                    verdict.as_ref().filter(|it| it.result != Outcome::Safe && !it.is_owed())
                {
                    drop(verdicts.try_send(verdict.clone()));
                }
                let on_answer = unanswered.lock().remove(id);
                if let Some(on_answer) = on_answer {
                    on_answer(verdict);
                }
            };
            let (will_confirm, release) = (if_safe, Some(hopcheck_client::USUAL_RELEASE));
            let (session, driver) = client.session(
                SessionOptions { if_safe, will_confirm, release, ..Default::default() },
                take,
            );
            drivers.spawn(driver);
            session
        });
        let installer = client.installer();
        let cluster = Self {
            client,
            questions: Semaphore::new(0),
            installer,
            describe,
            is_simulated,
            network: watch::Sender::default(),
            clock: Mutex::default(),
            reports,
            gate,
            unanswered,
            unplaced,
            has_gated: Notify::new(),
        };
        (cluster.into(), async move { Ok(drivers.join_next().await.expect("there are two")??) })
    }

    /// Waits through any outage.
    pub async fn fetch_network(&self) -> anyhow::Result<()> {
        let text = self.persist(async || self.client.network().await).await?;
        self.network.send_replace(json::parse_network(text.as_bytes())?.into());
        Ok(())
    }

    /// No record can be settled before this, so no switch is read.
    pub async fn allow_questions(&self) -> Result<(), Error> {
        let clock = self.persist(async || ClusterClock::measure(&self.client).await).await?;
        *self.clock.lock() = Some(clock);
        self.questions.add_permits(QUESTIONS_AT_ONCE);
        Ok(())
    }

    pub fn time_us(&self, at: Instant) -> Option<i64> {
        self.clock.lock().map(|it| it.time_us(at))
    }

    /// As [`ClusterClock::date`].
    pub fn date(&self, span: Span) -> Option<(i64, u32)> {
        self.clock.lock().map(|it| it.date(span))
    }

    /// A question gives up on a cluster that is out of reach.
    pub async fn persist<T>(&self, ask: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        loop {
            self.client.working().await?;
            match ask().await {
                Err(Error::Unreachable(_)) => {}
                answer => return answer,
            }
        }
    }

    /// The reason of the unmodelled rule with this id, if the switch's record has one.
    pub async fn why_unmodelled(&self, switch: &str, id: &str) -> anyhow::Result<Option<String>> {
        let _turn = self.questions.acquire().await;
        let within = vec![Destination { vrf: String::new(), prefix: "0.0.0.0/32".into() }];
        let request = TablesRequest { switch: switch.into(), within, ..Default::default() };
        let mut ops = Vec::new();
        for line in self.persist(async || self.base_lines(request.clone()).await).await? {
            ops.extend(json::parse_base_line(&self.network(), line.as_bytes())?.ops);
        }
        Ok(Tables::from_iter(&ops).unmodelled.get(id).map(|it| it.why.clone()))
    }

    pub async fn base_lines(&self, request: TablesRequest) -> Result<Vec<String>, Error> {
        let mut lines = Vec::new();
        let take = |response: TablesResponse| {
            lines.extend(response.base);
            Ok(())
        };
        self.client.tables(request, take).await?;
        Ok(lines)
    }

    pub fn network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    pub fn edits(&self) -> watch::Receiver<Arc<Network>> {
        self.network.subscribe()
    }

    pub async fn last_seq(&self, switch: &str) -> Result<Seq, hopcheck_client::Error> {
        let _turn = self.questions.acquire().await;
        Ok(self.client.changes(switch, None).await?.0)
    }

    pub fn send(
        &self,
        is_gated: bool,
        line: Bytes,
        on_answer: impl FnOnce(Option<Verdict>) + Send + 'static,
    ) {
        let id = self.unanswered.lock().push(Box::new(on_answer));
        self.unplaced.send_if_modified(|it| !is_gated && it.insert(id));
        if is_gated { &self.gate } else { &self.reports }.send(id, line);
        is_gated.then(|| self.has_gated.notify_one());
    }

    /// Waits until the gate can see the reports so far. One with a time first waits for its turn.
    pub async fn reports_placed(&self) {
        let Some(last) = self.unplaced.borrow().last().copied() else { return };
        drop(self.unplaced.subscribe().wait_for(|it| it.range(..=last).next().is_none()).await);
    }

    /// Tells the cluster, again and again, up to when each record is complete.
    pub async fn report_progress(&self, records: &[Arc<Record>]) -> anyhow::Result<()> {
        let measure = async {
            loop {
                sleep(ClusterClock::MEASURE_EVERY).await;
                let new = ClusterClock::measure(&self.client).await;
                new.into_iter().for_each(|it| self.clock.lock().get_or_insert(it).correct(it));
            }
        };
        let report = async {
            let mut ticks = tokio::time::interval(PROGRESS_EVERY);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            let first_pause =
                (FIRST_PAUSE_PER_SWITCH * records.len() as u32).max(Duration::from_millis(1));
            let mut pause = PROGRESS_EVERY;
            loop {
                tokio::select! {
                    _ = ticks.tick() => {}
                    () = sleep(pause), if pause < PROGRESS_EVERY => pause *= 2,
                    () = self.has_gated.notified(), if first_pause < PROGRESS_EVERY => {
                        pause = first_pause;
                        sleep(pause).await;
                    }
                }
                let Some(clock) = *self.clock.lock() else { continue };
                for record in records {
                    if let Some(Progress { at, before_us, seq, lag }) = record.poll_progress() {
                        let time_us =
                            clock.time_us(at).min(before_us.map_or(i64::MAX, |it| it - 1));
                        let lag_ms = lag.as_millis().try_into().unwrap_or(u32::MAX);
                        let mark = Mark::new(record.switch.clone(), time_us, seq);
                        self.reports.mark(Mark { is_measured: true, lag_ms, ..mark });
                    }
                }
            }
        };
        tokio::select! {
            never = measure => never,
            never = report => never,
        }
    }
}
