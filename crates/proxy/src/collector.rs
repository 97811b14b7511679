//! Follows a switch that no controller writes, by gNMI alone.
//!
//! Its changes are ordered and dated by its own timestamps. gNMI has no progress reports, so a notification is taken to
//! come within a stated delay, and the record is vouched for up to that long before the last sign of life.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use hopcheck_model::Op;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::aft::{Aft, Held, Unconfirmed, Written};
use crate::config::{Aliases, Config};
use crate::gnmi::{Notification, SubscribeResponse, Target};
use crate::names::Names;
use crate::record::{Record, UNREAD};
use crate::used::TablesInUse;

const RESYNC_AFTER: Duration = Duration::from_secs(1);
const LEAST_PAUSE: Duration = Duration::from_millis(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);
const MOST_WITHHELD: usize = 100_000;

pub struct Collector {
    pub record: Arc<Record>,
    pub target: Target,
    pub ports: Aliases,
    pub config: Arc<Config>,
    pub in_use: watch::Receiver<Arc<TablesInUse>>,
}

/// With its `time_us`.
type Change = (i64, Vec<Op>);

/// What one subscription has told.
struct Told {
    aft: Aft,
    /// When the first reading ended, by both of this machine's clocks.
    synced_at: Option<(Instant, i64)>,
    /// When all that were then on their way had been read.
    drained_at: Option<Instant>,
    /// That reading's latest timestamp.
    read_ns: i64,
    /// A notification that is older than that counts as news, if another reading confirms it.
    is_afresh: bool,
    unconfirmed: Unconfirmed,
    /// The changes that have yet to be reported. They wait while any write is unconfirmed.
    withheld: Vec<Change>,
    /// Some of the switch's states weren't reported, so the record needs a resync.
    has_gap: bool,
    held: Held,
    /// The last notification was read late, so more may be waiting at the switch.
    is_behind: bool,
}

impl Collector {
    pub async fn follow(mut self) {
        let (record, mut is_afresh) = (self.record.clone(), false);
        // The delay itself, the pause between probes, and another after a late notification.
        let probe_pause = self.config.gnmi_probe_pause();
        record.declare_lag(self.config.gnmi_delay() + 2 * probe_pause + LOOK_EVERY);
        loop {
            drop(record.settle().await);
            record.set_horizon(Instant::now() - self.config.gnmi_delay(), None);
            let ended = self.subscribe(is_afresh).await;
            is_afresh = ended.is_ok();
            let Err(failure) = ended else { continue };
            record.note_doubt();
            if self.target.has_left_out_paths_for(&failure).await {
                continue;
            }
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
            self.target.back_off(&failure).await;
        }
    }

    /// It ends well only to begin afresh, when an edit has altered what the switch's entries mean, or
    /// a notification has come too late to be put in order.
    ///
    /// One that is older than the first reading may be outdated by it or not, depending on when the switch
    /// stamps that. Another reading tells. A busy switch always has some, so then a reading beside the
    /// subscription checks just those, before they are reported.
    async fn subscribe(&self, is_afresh: bool) -> Result<(), Status> {
        let (record, delay) = (&self.record, self.config.gnmi_delay());
        let (vrfs, ports) = (self.config.vrfs.clone(), self.ports.clone());
        let names = Names { network: record.cluster.network(), vrfs, ports };
        let in_use = || self.in_use.borrow().clone();
        let aft =
            Aft::new(record.switch.clone(), names, self.config.gnmi_ignored.clone(), in_use());
        let mut responses = self.target.subscribe().await?;
        let mut told = Told {
            aft,
            synced_at: None,
            drained_at: None,
            read_ns: i64::MIN,
            is_afresh,
            unconfirmed: Unconfirmed::default(),
            withheld: Vec::new(),
            has_gap: true,
            held: Held::default(),
            is_behind: false,
        };
        let alive_at = Mutex::new(Instant::now());
        let probe = async {
            loop {
                sleep(self.config.gnmi_probe_pause()).await;
                let asked_at = self.target.probe().await?;
                *alive_at.lock() = asked_at;
            }
        };
        let listen = async {
            let (mut is_quiet, mut listening_since) = (false, Instant::now());
            let mut read_again_at = Instant::now();
            while told.aft.follow(record.cluster.network(), in_use()) {
                let pause = if is_quiet { LOOK_EVERY } else { LEAST_PAUSE };
                let response = timeout(pause, responses.next()).await;
                is_quiet = response.is_err();
                if let Ok(response) = response {
                    if !told.handle(response?, delay)? {
                        break;
                    }
                    listening_since = Instant::now();
                }
                // What waits to be read may be of any age, so only a pause shows that nothing older is
                // left. In a backlog, flow control makes short ones.
                let heard_until = Some(*alive_at.lock()).filter(|&it| {
                    is_quiet && (!told.is_behind || it > listening_since + delay / 2)
                });
                if heard_until.zip(told.synced_at).is_some_and(|(it, (at, _))| it > at + delay) {
                    told.drained_at.get_or_insert_with(Instant::now);
                }
                self.report(&mut told).await?;
                // The stream isn't read during a reading, so a backlog would need one for each notification.
                if is_quiet && told.unconfirmed.needs_reading() {
                    self.read_again(&mut told).await?;
                    (read_again_at, told.is_behind) = (Instant::now(), true);
                    listening_since = read_again_at;
                }
                let Some(until) = heard_until else { continue };
                if told.unconfirmed.is_empty() {
                    if !told.has_gap && told.withheld.is_empty() {
                        record.set_horizon(until - delay, told.held.earliest_us());
                    }
                } else if until > read_again_at + 2 * delay {
                    // A change that explains the difference would have come, and been let go.
                    break;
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

    async fn read_again(&self, told: &mut Told) -> Result<(), Status> {
        let mut responses = self.target.subscribe().await?;
        loop {
            let response = responses.next().await?;
            response.update.iter().for_each(|it| told.unconfirmed.handle_read(it));
            if response.sync_response {
                told.unconfirmed.finish_reading();
                return Ok(());
            }
        }
    }

    async fn report(&self, told: &mut Told) -> Result<(), Status> {
        let (record, delay) = (&self.record, self.config.gnmi_delay());
        let released_at = Instant::now();
        told.held.release(released_at, delay);
        self.report_withheld(told).await;
        while let Some(changes) = told.next_changes()? {
            told.withheld.extend(changes.into_iter().filter(|it| !it.1.is_empty()));
            self.report_withheld(told).await;
        }
        told.distrust_future(released_at, delay);
        told.has_gap |= record.needs_reading();
        if told.synced_at.is_some() && told.has_gap && told.unconfirmed.is_empty() {
            self.resync(told).await?;
        }
        Ok(())
    }

    async fn report_withheld(&self, told: &mut Told) {
        let record = &self.record;
        told.has_gap |= told.withheld.len() > MOST_WITHHELD;
        if !told.has_gap && !told.unconfirmed.is_empty() {
            return;
        }
        for (time_us, ops) in std::mem::take(&mut told.withheld) {
            if !told.has_gap && !record.can_report() {
                drop(record.settle().await);
            }
            told.has_gap |= record.needs_reading() || !record.can_report();
            if !told.has_gap {
                record.report_at(time_us, &told.aft.names.network, &ops);
            }
        }
    }

    async fn resync(&self, told: &mut Told) -> Result<(), Status> {
        let record = &self.record;
        if !record.can_report() {
            drop(record.settle().await);
        }
        let Some(reading) = record.begin_reading() else { return Ok(()) };
        // It counts from now, so it has all that has come.
        told.apply_held()?;
        if !told.unconfirmed.is_empty() {
            return Ok(());
        }
        told.aft.take_change();
        record.finish_reading(reading, &told.aft.names.network, told.aft.rules().iter(), false);
        told.has_gap = false;
        if !record.is_accepted().await {
            sleep(RESYNC_AFTER).await;
        }
        Ok(())
    }
}

impl Told {
    /// Says whether it has come in time.
    fn handle(&mut self, response: SubscribeResponse, delay: Duration) -> Result<bool, Status> {
        if response.sync_response && self.synced_at.is_none() {
            let now_ns = hopcheck_api::unix_us() * 1000;
            self.synced_at = Some((Instant::now(), now_ns));
            self.held = Held::after((!self.is_afresh).then_some(self.read_ns.min(now_ns)));
        }
        let Some(notification) = response.update else { return Ok(true) };
        if self.synced_at.is_none() {
            self.read_ns = self.read_ns.max(notification.timestamp_ns);
            return self.apply(notification).map(|()| true);
        }
        let timestamp = Duration::from_nanos(notification.timestamp_ns.max(0) as u64);
        self.is_behind = SystemTime::UNIX_EPOCH + timestamp + delay < SystemTime::now();
        Ok(self.held.push(notification, Instant::now()))
    }

    /// A leaf of the first reading may be stamped in the future, if the switch's clock has been set back
    /// since. That bears on nothing, once the notifications that were then on their way have been let go.
    fn distrust_future(&mut self, released_at: Instant, delay: Duration) {
        if let Some((_, now_ns)) = self.synced_at
            && self.drained_at.is_some_and(|it| it + delay <= released_at)
        {
            self.read_ns = self.read_ns.min(now_ns);
        }
    }

    /// The way to the switch's next state that can be put in order, with the times. A route counts from
    /// when its last part came, or from when it changed if it still lacks one.
    fn next_changes(&mut self) -> Result<Option<[Change; 2]>, Status> {
        let Some(first) = self.held.pop_released() else { return Ok(None) };
        let (first_ns, mut last_ns) = (first.timestamp_ns, None);
        let (mut next, mut written) = (Some(first), Written::default());
        while let Some(notification) = next {
            if last_ns.replace(notification.timestamp_ns) != last_ns {
                written = Written::default();
                written.admit(&notification);
            }
            self.apply(notification)?;
            next = self.held.pop_if(|it| match Some(it.timestamp_ns) == last_ns {
                true => written.admit(it),
                false => self.aft.may_be_completed_by(it),
            });
        }
        let last_ns = last_ns.unwrap_or(first_ns);
        let unfinished = if first_ns < last_ns { self.aft.take_waiting() } else { Vec::new() };
        Ok(Some([(first_ns / 1000, unfinished), (last_ns / 1000, self.aft.take_change())]))
    }

    /// Applies all that are held, with no report.
    fn apply_held(&mut self) -> Result<(), Status> {
        self.held.release(Instant::now(), Duration::ZERO);
        while let Some(notification) = self.held.pop_released() {
            self.apply(notification)?;
        }
        Ok(())
    }

    fn apply(&mut self, notification: Notification) -> Result<(), Status> {
        if self.synced_at.is_some() && notification.timestamp_ns < self.read_ns {
            self.unconfirmed.handle_older(&notification);
        } else {
            self.unconfirmed.handle_newer(&notification);
        }
        self.has_gap |= self.unconfirmed.take_replaced();
        self.has_gap |= self.aft.handle(notification).map_err(Status::failed_precondition)?;
        Ok(())
    }
}
