//! Follows a switch that no controller writes, by gNMI alone.
//!
//! Its changes are dated by its own timestamps. gNMI has no progress reports, so a notification is taken to
//! come within a stated delay, and the record is vouched for up to that long before the last sign of life.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use crate::aft::Aft;
use crate::config::{Aliases, Config};
use crate::gnmi::{SubscribeResponse, Target};
use crate::grpc::{Messages, decode};
use crate::names::Names;
use crate::record::{Record, UNREAD};

const RESUBSCRIBE_AFTER: Duration = Duration::from_secs(1);
const LEAST_PAUSE: Duration = Duration::from_millis(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Collector {
    pub record: Arc<Record>,
    pub target: Target,
    pub ports: Aliases,
    pub config: Arc<Config>,
}

/// What one subscription has told.
struct Told {
    aft: Aft,
    is_synced: bool,
    /// Some of the switch's states weren't reported, so the record needs a resync.
    has_gap: bool,
    /// When the oldest notification came that hasn't been reported.
    unreported_since: Option<Instant>,
    /// The latest timestamp of those.
    time_us: i64,
}

impl Collector {
    pub async fn follow(self) {
        let record = &self.record;
        loop {
            drop(record.settle().await);
            record.set_horizon(Instant::now() - self.config.gnmi_delay());
            let Err(failure) = self.subscribe().await else { continue };
            record.note_doubt();
            if record.settle().await.is_ok()
                && let Some(reading) = record.begin_reading()
                && record.fail_reading(
                    reading,
                    UNREAD,
                    format!("the proxy can't follow the switch ({:?})", failure.code()),
                )
            {
                tracing::warn!(switch = %record.switch, problem = failure.message(), "no gNMI subscription");
            }
            sleep(RESUBSCRIBE_AFTER).await;
        }
    }

    /// It ends well only to begin afresh, when an edit has altered what the switch's entries mean.
    async fn subscribe(&self) -> Result<(), Status> {
        let (record, delay) = (&self.record, self.config.gnmi_delay());
        let (vrfs, ports) = (self.config.vrfs.clone(), self.ports.clone());
        let names = Names { network: record.cluster.network(), vrfs, ports };
        let aft = Aft::new(record.switch.clone(), names, self.config.gnmi_ignored.clone());
        let mut responses = match self.open(&aft.paths(true)).await {
            Err(refusal) if is_about_a_path(&refusal) => self.open(&aft.paths(false)).await,
            opened => opened,
        }?;
        let mut told =
            Told { aft, is_synced: false, has_gap: true, unreported_since: None, time_us: 0 };
        let alive_at = Mutex::new(Instant::now());
        let probe = async {
            loop {
                sleep(delay / 2).await;
                let asked_at = Instant::now();
                self.target.probe().await?;
                *alive_at.lock() = asked_at;
            }
        };
        let listen = async {
            let mut heard_until = None;
            while told.aft.names.follow(&record.switch, record.cluster.network()) {
                // What waits to be read may be of any age, so only a pause shows that nothing older is left.
                let pause = if heard_until.is_some() { LOOK_EVERY } else { LEAST_PAUSE };
                heard_until = match timeout(pause, responses.try_next()).await {
                    Ok(response) => {
                        let ended = || Status::unavailable("the switch has ended it");
                        told.handle(decode(&response?.ok_or_else(ended)?)?)?;
                        None
                    }
                    Err(_) => Some(*alive_at.lock()),
                };
                self.report(&mut told).await;
                if let Some(until) =
                    heard_until.filter(|_| told.unreported_since.is_none() && !told.has_gap)
                {
                    record.set_horizon(until - delay);
                }
            }
            record.note_doubt();
            Ok(())
        };
        tokio::select! {
            ended = probe => ended,
            ended = listen => ended,
        }
    }

    /// A switch may send its refusal in place of the first response.
    async fn open(&self, paths: &[&str]) -> Result<Messages, Status> {
        let mut responses = self.target.subscribe(paths).await?;
        let first = responses.message().await?;
        Ok(stream::iter(first.map(Ok)).chain(responses).boxed())
    }

    async fn report(&self, told: &mut Told) {
        let record = &self.record;
        let may_wait =
            told.unreported_since.is_some_and(|it| it.elapsed() < self.config.gnmi_delay());
        if !told.is_synced || may_wait && (told.has_gap || told.aft.is_waiting()) {
            return;
        }
        let ops = told.unreported_since.take().map(|_| told.aft.take_change()).unwrap_or_default();
        let (network, time_us) = (&told.aft.names.network, std::mem::take(&mut told.time_us));
        if !record.can_report() {
            drop(record.settle().await);
        }
        told.has_gap |= record.needs_reading() || !record.can_report();
        if told.has_gap
            && let Some(reading) = record.begin_reading()
        {
            record.finish_reading(reading, network, told.aft.rules().iter(), false);
            told.has_gap = false;
            if !record.is_accepted().await {
                sleep(RESUBSCRIBE_AFTER).await;
            }
        } else if !told.has_gap && !ops.is_empty() {
            record.report_at(time_us, network, &ops);
        }
    }
}

fn is_about_a_path(refusal: &Status) -> bool {
    matches!(refusal.code(), Code::Unimplemented | Code::NotFound | Code::InvalidArgument)
}

impl Told {
    fn handle(&mut self, response: SubscribeResponse) -> Result<(), Status> {
        self.is_synced |= response.sync_response;
        self.unreported_since.get_or_insert_with(Instant::now);
        if let Some(notification) = response.update {
            self.time_us = self.time_us.max(notification.timestamp_ns / 1000);
            self.has_gap |= self.aft.handle(notification).map_err(Status::unimplemented)?;
        }
        Ok(())
    }
}
