//! Runs [`Pages`] through one term: it looks at samples here, and has the shards sweep meanwhile.
//!
//! The record is in the log before anyone hears of what it says. No look waits for a sweep.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use hopcheck_cluster::message::Question;
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_cluster::{Responses, Uninstalled, has_base};
use hopcheck_faults::sweep::Swept;
use hopcheck_faults::{Conditions, Errand, LostAlert, Pages, Paging};
use hopcheck_ledger::{Base, Entry, Head};
use hopcheck_model::Position;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::alerts::lost::Handover;
use super::alerts::{settings, stored_outbox};
use super::faults::{self, AUDIT_EVERY, AUDIT_PAUSE_FACTOR, Background, load};
use super::requests::Stop;
use super::restores::ancestry;
use crate::process::{contained, on_own_thread, thread_time};

pub const BLOB: &str = "pages";
const RETIREMENTS_BLOB: &str = "retirements";
/// What release 0.6.0 had in its place.
const ALARMS_BLOB: &str = "alarms";
const ROUND_EVERY: Duration = Duration::from_millis(200);
/// A look seeks breaks for this much processor time, and is followed by a pause this many times its own.
const LOOK: Duration = Duration::from_secs(1);
const LOOK_PAUSE_FACTOR: u32 = 2;
/// While an alert fires, a sweep is followed by a pause this many times as long as the shards were at it.
const PAGING_PAUSE_FACTOR: u32 = 2;
/// While alerts are on, no pause is longer, so that none makes a sweep overdue.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(1);
/// With no news, the record is still stored this often, so that retention can let history go.
const STORE_EVERY: Duration = Duration::from_secs(5);
/// A list of faults counts as whole while the sweeps are no further behind.
const FRESH: Duration = Duration::from_secs(2);
const MOST_UNSWEPT: usize = 4096;

/// What one term's pages share with its other tasks.
#[derive(Default)]
pub struct Pager {
    latest: watch::Sender<Option<Arc<Paging>>>,
    /// When the log had got to each position that no sweep has, oldest first.
    unswept: Mutex<VecDeque<(Instant, Position)>>,
    /// Those who wait for a sweep that begins from now on.
    waiting: Mutex<Vec<oneshot::Sender<()>>>,
    /// Whether someone has been told that sweeps are behind.
    is_missed: AtomicBool,
    lost: Mutex<Vec<Handover<Lost>>>,
    bell: Notify,
}

/// What a part of the log had that a restore has lost.
enum Lost {
    Record(Box<Pages>),
    Alerts(Vec<LostAlert>),
}

impl Pager {
    pub fn latest(&self) -> Option<Arc<Paging>> {
        self.latest.borrow().clone()
    }

    /// For how long the log has had a step that no sweep has seen.
    pub fn unswept_for(&self) -> Option<Duration> {
        self.unswept.lock().front().map(|(since, _)| since.elapsed())
    }

    pub fn is_behind(&self, base: Base) -> bool {
        self.latest().and_then(|it| it.swept).is_none_or(|(own, _)| own != base)
            || self.unswept_for().is_some_and(|it| it > FRESH)
    }

    /// Has the next sweep wait for no calm.
    pub fn miss(&self) {
        self.is_missed.store(true, Ordering::Relaxed);
    }

    /// Returns once [`Self::latest`] allows for all verdicts and waivers so far.
    pub async fn await_a_sweep(&self) {
        let (giver, given) = oneshot::channel();
        self.waiting.lock().push(giver);
        self.bell.notify_one();
        _ = given.await;
    }

    /// Takes a copy from before a restore. `taken` hears once its debts are in the log.
    pub fn hand_over(&self, lost: Pages, taken: oneshot::Sender<()>) {
        self.lost.lock().push((Lost::Record(lost.into()), taken));
    }

    /// Likewise what the lost alerts were about. Returns once that is in the log.
    pub async fn hand_over_losses(&self, losses: Vec<LostAlert>) -> Result<(), Stop> {
        if losses.is_empty() {
            return Ok(());
        }
        let (giver, taken) = oneshot::channel();
        self.lost.lock().push((Lost::Alerts(losses), giver));
        self.bell.notify_one();
        taken.await.map_err(|_| Stop::Retry)
    }

    fn note_progress(&self, head: &Head) {
        let swept = self.latest().and_then(|it| it.swept).filter(|(base, _)| *base == head.base);
        let is_swept = |position: Position| swept.is_some_and(|(_, at)| position <= at);
        let mut unswept = self.unswept.lock();
        let is_new = unswept.back().is_none_or(|&(_, last)| last < head.position);
        if is_new && unswept.len() < MOST_UNSWEPT {
            unswept.push_back((Instant::now(), head.position));
        }
        unswept.retain(|&(_, position)| !is_swept(position) && is_sweepable(head));
    }
}

fn is_sweepable(head: &Head) -> bool {
    has_base(head.base, head.position) && !head.is_loading()
}

/// Returns once the log has the record, if an earlier release has stored what it is made from.
pub async fn upgrade(serving: &Background<'_>) {
    let has = |name| serving.node.ledger.blob(name).is_some();
    while !has(BLOB) && (has(ALARMS_BLOB) || has(faults::BLOB)) {
        let upgraded = serving.read(|ledger| {
            let alarms = load(ledger, ALARMS_BLOB).unwrap_or_default();
            let excuses = load(ledger, faults::BLOB).unwrap_or_default();
            Pages::upgraded(ledger, alarms, excuses, &stored_outbox(ledger))
        });
        match async { store(serving, upgraded.await?).await }.await {
            Ok(_) => return,
            Err(_) => sleep(RETRY).await,
        }
    }
}

/// Never returns.
pub async fn follow(serving: &Background<'_>) {
    let (ledger, now) = (&serving.node.ledger, Instant::now());
    let stored: Pages = load(ledger, BLOB).unwrap_or_default();
    let stored = stored.with_retirements(load(ledger, RETIREMENTS_BLOB).unwrap_or_default());
    // Nobody may hear of a backup's outages.
    let mut pages = stored.clone();
    pages.assume_log(ancestry(serving.node), stored_outbox(ledger).generation());
    pages.handle_log(ancestry(serving.node));
    serving.leadership.desk.pager.latest.send_replace(Some(pages.paging(&ledger.head()).into()));
    let mut driver = Driver {
        stored,
        pages: Arc::new(pages.into()),
        stored_at: now,
        has_changed: false,
        look_at: now,
        sweep: None,
        waiting: Vec::new(),
        answered: Vec::new(),
        swept_at: now,
        sweep_took: Duration::ZERO,
    };
    loop {
        let swept = tokio::select! {
            biased;
            Some(swept) = OptionFuture::from(driver.sweep.as_mut()) => Some(swept),
            () = serving.leadership.desk.pager.bell.notified() => None,
            () = sleep(ROUND_EVERY) => None,
        };
        if let Err(stop) = driver.round(serving, swept).await {
            if let Stop::Failed(reason) = stop {
                tracing::warn!(reason, "faults couldn't be swept, and will be tried again");
            }
            sleep(ROUND_EVERY).await;
        }
    }
}

/// A sweep's answer, and how long the shards were at it.
type Answer = Result<((Swept, Uninstalled), Duration), Stop>;

struct Driver<'a> {
    /// It is lent to a thread for each look.
    pages: Arc<Mutex<Pages>>,
    /// As the log has it, and since when.
    stored: Pages,
    stored_at: Instant,
    /// Since it was last published.
    has_changed: bool,
    look_at: Instant,
    sweep: Option<BoxFuture<'a, Answer>>,
    /// Those who wait for that sweep, and those who only wait for the record to be published.
    waiting: Vec<oneshot::Sender<()>>,
    answered: Vec<oneshot::Sender<()>>,
    swept_at: Instant,
    sweep_took: Duration,
}

impl<'a> Driver<'a> {
    async fn round(
        &mut self,
        serving: &'a Background<'_>,
        answer: Option<Answer>,
    ) -> Result<(), Stop> {
        let (ledger, pager) = (&serving.node.ledger, &serving.leadership.desk.pager);
        let mut swept = None;
        if let Some(answer) = answer {
            (self.sweep, self.swept_at) = (None, Instant::now());
            // They wait for the next, unless this one has an answer.
            let waiting = std::mem::take(&mut self.waiting);
            match answer {
                Ok(_) => self.answered.extend(waiting),
                Err(_) => pager.waiting.lock().extend(waiting),
            }
            let (own, took) = answer?;
            (swept, self.sweep_took) = (Some(own), took);
        }
        self.pages.lock().handle_log(ancestry(serving.node));
        for (lost, giver) in pager.lost.lock().drain(..) {
            let mut pages = self.pages.lock();
            match lost {
                Lost::Record(lost) => pages.handle_lost(*lost),
                Lost::Alerts(all) => pages.handle_lost_alerts(&all),
            }
            self.answered.push(giver);
            self.has_changed = true;
        }
        // The blind spots must be as new as the verdicts that are sampled.
        let head = ledger.head();
        let conditions = conditions(serving, &self.pages).await?;
        if is_sweepable(&head) {
            self.look(serving, (&head, &conditions), swept).await?;
        }
        self.publish(serving).await?;
        pager.note_progress(&head);
        self.answered.drain(..).for_each(|it| _ = it.send(()));
        if self.sweep.is_none() && is_sweepable(&head) {
            self.consider_a_sweep(serving).await?;
        }
        Ok(())
    }

    /// Takes in a sweep's answer, and looks at the samples that are due.
    async fn look(
        &mut self,
        serving: &Background<'_>,
        (head, conditions): (&Head, &Conditions),
        swept: Option<(Swept, Uninstalled)>,
    ) -> Result<(), Stop> {
        let (ledger, started) = (serving.node.ledger.clone(), Instant::now());
        let has_work = {
            let mut pages = self.pages.lock();
            let was_paging = pages.is_paging();
            pages.handle_progress(head, conditions);
            self.has_changed |= was_paging != pages.is_paging();
            self.look_at <= started && pages.has_work(&ledger, conditions)
        };
        if !has_work && swept.is_none() {
            return Ok(());
        }
        self.has_changed = true;
        let (pages, conditions) = (self.pages.clone(), conditions.clone());
        // It holds history while it runs, so it gives way by its pauses, and not by priority.
        let looked = on_own_thread(
            "pages".into(),
            STACK_BYTES,
            contained(async move {
                let mut pages = pages.lock();
                swept.into_iter().try_for_each(|it| pages.handle_swept(&ledger, it.0, it.1))?;
                let start = thread_time();
                pages.look(&ledger, &conditions, &|| thread_time() > start + LOOK)?;
                // This is done once for each page, and mustn't put off the next.
                let spent = thread_time();
                pages.account_ahead(&ledger, conditions.now_ms).map(|()| spent)
            }),
        );
        let Some(spent) = looked.await.ok_or(Stop::Retry)? else {
            // They may be half updated, so it goes on as a new leader would.
            *self.pages.lock() = Pages::clone(&self.stored);
            return Err(Stop::panicked());
        };
        let spent = spent?;
        self.look_at = Instant::now() + spent * LOOK_PAUSE_FACTOR;
        Ok(())
    }

    async fn publish(&mut self, serving: &Background<'_>) -> Result<(), Stop> {
        let has_moved = self.pages.lock().debts().swept() != self.stored.debts().swept();
        let is_due = has_moved && self.stored_at.elapsed() >= STORE_EVERY;
        if is_due || self.has_changed && self.pages.lock().has_news_for(&self.stored) {
            let copy = self.pages.lock().clone();
            if copy.retirements() != self.stored.retirements() {
                faults::store(serving, RETIREMENTS_BLOB, copy.retirements().clone()).await?;
            }
            (self.stored, self.stored_at) = (store(serving, copy).await?, Instant::now());
        }
        if std::mem::take(&mut self.has_changed) {
            let paging = self.pages.lock().paging(&serving.node.ledger.head());
            serving.leadership.desk.pager.latest.send_replace(Some(paging.into()));
        }
        Ok(())
    }

    async fn consider_a_sweep(&mut self, serving: &'a Background<'_>) -> Result<(), Stop> {
        let (ledger, desk) = (&serving.node.ledger, &serving.leadership.desk);
        // They are taken first, so that the sweep has all that they have seen.
        self.waiting.append(&mut desk.pager.waiting.lock());
        self.waiting.retain(|it| !it.is_closed());
        let (head, conditions) = (ledger.head(), conditions(serving, &self.pages).await?);
        let mut pages = self.pages.lock();
        if !pages.needs_a_sweep(&head, &conditions) {
            self.waiting.drain(..).for_each(|it| _ = it.send(()));
            return Ok(());
        }
        let pause = match conditions.after_ms {
            _ if !self.waiting.is_empty() => Duration::ZERO,
            Some(_) if pages.has_other_terms(&head, &conditions) => Duration::ZERO,
            Some(_) if pages.is_paging() => {
                (self.sweep_took * PAGING_PAUSE_FACTOR).min(LONGEST_PAUSE)
            }
            Some(_) => (self.sweep_took * AUDIT_PAUSE_FACTOR).min(LONGEST_PAUSE),
            None if desk.tracking.is_calm.load(Ordering::Relaxed)
                || desk.pager.is_missed.load(Ordering::Relaxed)
                || ledger.is_half_full() =>
            {
                (self.sweep_took * AUDIT_PAUSE_FACTOR).min(AUDIT_EVERY)
            }
            None => AUDIT_EVERY,
        };
        let least = if self.waiting.is_empty() { ROUND_EVERY } else { Duration::ZERO };
        if self.swept_at.elapsed() >= pause.max(least) {
            desk.pager.is_missed.store(false, Ordering::Relaxed);
            self.sweep = Some(sweep(serving, pages.begin_sweep(&head, &conditions)).boxed());
        }
        Ok(())
    }
}

/// One that fails takes a while to, so that the next isn't asked at once.
async fn sweep(serving: &Background<'_>, errand: Errand) -> Answer {
    let (_held, started) = (serving.node.ledger.hold_present(), Instant::now());
    let answer = async {
        // What a sweep finds to be owed lasts, so it goes by real verdicts. No snapshot waits for a whole backlog.
        let (mut progress, stored) =
            (serving.node.ledger.progress(), serving.node.ledger.head().stored);
        progress.wait_for(|it| it.settled >= stored).await.map(drop).map_err(|_| Stop::Retry)?;
        let at = serving.ask(Question::Snapshot).await?.position;
        progress.wait_for(|it| it.settled >= at).await.map(drop).map_err(|_| Stop::Retry)?;
        let stored_at = Instant::now();
        let swept = errand.swept();
        let uninstalled = serving.leadership.until(move |it| it.uninstalled(swept, at)).await?;
        let (question, uninstalled) = serving
            .read(move |it| Ok((errand.into_sweep(it, at, &uninstalled)?.question(), uninstalled)))
            .await?;
        let reading = stored_at.elapsed();
        let Responses { parts, took, .. } = serving.ask(question).await?;
        let swept = serving.read(|_| Ok(Swept::merge(parts))).await??;
        Ok(((swept, uninstalled), reading + took))
    };
    let answer = answer.await;
    if answer.is_err() {
        sleep_until(started + RETRY).await;
    }
    answer
}

async fn conditions(serving: &Background<'_>, pages: &Mutex<Pages>) -> Result<Conditions, Stop> {
    let settings = settings(&serving.node.ledger);
    let after_ms = (!settings.urls().is_empty()).then_some(settings.after_ms);
    // Listing the blind switches takes the leader's time.
    let lists = pages.lock().needs_blind_spots();
    let conditions = serving.leadership.call(move |leader| Conditions {
        waivers: leader.waivers().iter().filter(|it| it.is_for_findings()).cloned().collect(),
        after_ms,
        blind: (lists || leader.awaits_resyncs())
            .then(|| (leader.blind_statuses(), leader.last_placed())),
        retractions: leader.retractions(),
        now_ms: leader.now_us() / 1000,
    });
    Ok(conditions.await?)
}

/// Logs the record, and then how much history the next sweep needs. Returns what it has logged.
async fn store(serving: &Background<'_>, pages: Pages) -> Result<Pages, Stop> {
    let (value, pages) = serving.read(move |_| Ok((pages.encode(), pages))).await?;
    let record = Entry::Blob { name: BLOB.into(), value: Some(value.into()) };
    let has_alarms = serving.node.ledger.blob(ALARMS_BLOB).is_some();
    let alarms = has_alarms.then(|| Entry::Blob { name: ALARMS_BLOB.into(), value: None });
    for entry in [record, pages.debts().hold()].into_iter().chain(alarms) {
        serving.node.log.propose(serving.leadership.term, entry.encode()).await?;
    }
    Ok(pages)
}
