//! Runs the outbox through one term. Each webhook has its own calls, so one that hangs holds up no
//! other. An alert is sent until it has been taken, so one may come twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hopcheck_cluster::message::{BlindSpot, WebhookStatus};
use hopcheck_faults::{Listed, Outbox, Situation, is_alertmanager};
use hopcheck_model::Position;
use tokio::time::{Instant, sleep};

use super::{ByUrl, DRILL, OUTBOX_BLOB, settings, stored_outbox, web};
use crate::log_node::faults::{self, Background};
use crate::log_node::inquiries::line;
use crate::log_node::leadership::Desk;
use crate::log_node::requests::Stop;
use crate::log_node::{LogNode, lineage, restores};
use crate::process::blocking;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How often the leader is asked for its blind spots.
const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_secs(2);
/// A former webhook, or a listing, is tried ever more seldom, down to this.
const LONGEST_RETRY: Duration = Duration::from_secs(60);
/// A listing is followed by a pause of this, and of four times what it took.
const LISTING_PAUSE: Duration = Duration::from_secs(1);
/// A webhook with nothing to take is probed, so that it isn't first found dead in an outage.
const PROBE_EVERY: Duration = Duration::from_secs(15);
const REPEAT: Duration = Duration::from_secs(60);

/// Never returns.
pub async fn send(serving: &Background<'_>) {
    let stored: Option<Outbox> = faults::load(&serving.node.ledger, OUTBOX_BLOB);
    let outbox = stored_outbox(&serving.node.ledger);
    let (stored, now) = (Arc::new(stored.unwrap_or_default()), Instant::now());
    let (contacts, calls, blind_spots, placed) = Default::default();
    let mut sender = Sender {
        outbox,
        stored,
        contacts,
        calls,
        blind_spots,
        placed,
        ask_at: now,
        repeat_at: now,
        began: now,
    };
    loop {
        let ended = tokio::select! {
            biased;
            Some(ended) = sender.calls.next() => Some(ended),
            () = sleep(LOOK_EVERY) => None,
        };
        if let Err(Stop::Failed(reason)) = sender.round(serving, ended).await {
            tracing::warn!(reason, "alerts couldn't be sent, and will be tried again");
            sleep(RETRY).await;
        }
    }
}

struct Sender {
    outbox: Outbox,
    /// As the log has it.
    stored: Arc<Outbox>,
    /// By URL.
    contacts: BTreeMap<String, Contact>,
    calls: FuturesUnordered<BoxFuture<'static, Ended>>,
    blind_spots: Vec<BlindSpot>,
    placed: Position,
    ask_at: Instant,
    repeat_at: Instant,
    began: Instant,
}

/// How the calls to one webhook have gone.
#[derive(Default)]
struct Contact {
    is_busy: bool,
    /// When the last one ended.
    called: Option<Instant>,
    /// Why that failed, and since when they have.
    failure: Option<(String, Instant)>,
    /// Since when it has dropped alerts whose posts it took.
    dropping: Option<Instant>,
    listing: Listing,
}

/// An Alertmanager is listed beside the posts, so that a slow listing holds up no page.
#[derive(Default)]
struct Listing {
    /// When the one under way began.
    began: Option<Instant>,
    next: Option<Instant>,
    /// It has said what it has, or that it won't.
    has_answered: bool,
    refused_since: Option<Instant>,
}

enum Answer {
    Taken,
    Alive,
    Failed(String),
    Listed(Result<Option<Vec<Listed>>, String>),
}

/// A webhook's URL, and how its call ended.
type Ended = (String, Answer);
type Call = Box<dyn FnOnce(&str) -> Answer + Send>;

impl Sender {
    async fn round(&mut self, serving: &Background<'_>, ended: Option<Ended>) -> Result<(), Stop> {
        let lineage = lineage::of(serving.node);
        let settings = settings(&serving.node.ledger);
        let (urls, source) = (settings.urls(), format!("hopcheck {:x}", lineage.founded_us));
        let (waivers, now_ms) = faults::in_force(serving).await?;
        ended.into_iter().for_each(|ended| self.handle_ended(ended, &source, now_ms));
        if restores::is_drill(serving.node) {
            self.show_a_drill(serving, urls);
            return Ok(());
        }
        let is_restored = self.outbox.generation() != lineage.generation;
        if !urls.is_empty() && self.ask_at <= Instant::now() || is_restored {
            let listed = serving.leadership.call(|it| (it.blind_statuses(), it.last_placed()));
            (self.blind_spots, self.placed) = listed.await?;
            self.ask_at = Instant::now() + ASK_EVERY;
        }
        self.outbox.handle_generation(lineage.generation);
        self.outbox.handle_settings(&urls, now_ms);
        self.outbox.name_cluster(&serving.node.config.cluster);

        let Desk { tracking, pager, delivery, .. } = &*serving.leadership.desk;
        if let Some(paging) = pager.latest().filter(|_| !urls.is_empty()) {
            let accepted = serving.leadership.call(|leader| {
                let active = leader.waivers().iter().filter(|it| it.is_in_force(leader.now_us()));
                let windows = Vec::from_iter(active.clone().filter_map(|it| it.window()).cloned());
                let accepted =
                    active.filter(|it| it.purpose == hopcheck_model::Purpose::Unmodelled);
                (Vec::from_iter(accepted.map(|it| it.expect.matching)), windows)
            });
            let (accepted, windows) = accepted.await?;
            let unmodelled = delivery.unmodelled.borrow().clone();
            self.outbox.update(&Situation {
                paging: &paging,
                network: serving.node.ledger.head().setup.as_ref().map(|it| &*it.network),
                unswept_ms: pager
                    .unswept_for()
                    .map(|it| now_ms.saturating_sub(it.as_millis() as u64)),
                register: &tracking.latest().unwrap_or_default(),
                waivers: &waivers,
                accepted: &accepted,
                windows: &windows,
                blind_spots: &self.blind_spots,
                placed: self.placed,
                unmodelled: unmodelled.as_deref(),
                stored: serving.node.ledger.head().stored,
                after_ms: settings.after_ms,
                now_ms,
            });
        }
        delivery.proved.lock().drain(..).for_each(|url| self.outbox.handle_proved(&url));
        let (lost, givers): (Vec<_>, Vec<_>) = delivery.lost.lock().drain(..).unzip();
        lost.into_iter().for_each(|copy| self.outbox.handle_lost(copy, now_ms));
        if self.outbox.has_losses() {
            let mut outbox = self.outbox.clone();
            let taken = serving.read(move |it| Ok((outbox.take_losses(it)?, outbox)));
            let (losses, outbox) = taken.await?;
            pager.hand_over_losses(losses).await?;
            self.outbox = outbox;
        }
        if self.outbox.has_news_for(&self.stored) {
            let copy = Arc::new(self.outbox.clone());
            faults::store(serving, OUTBOX_BLOB, copy.clone()).await?;
            self.stored = copy;
        }
        givers.into_iter().for_each(|giver| _ = giver.send(()));
        if self.repeat_at <= Instant::now() {
            self.outbox.repeat(now_ms);
            self.repeat_at = Instant::now() + REPEAT;
        }
        delivery.webhooks.send_replace((urls, self.statuses()));

        let calls = self.poll_calls(serving.node, &source, now_ms);
        if !calls.is_empty() {
            // A leader that has been cut off must not go on speaking for the cluster.
            serving.node.log.read_index(serving.leadership.term).await?;
        }
        for (url, is_listing, call) in calls {
            let contact = self.contacts.entry(url.clone()).or_default();
            if is_listing {
                contact.listing.began = Some(Instant::now());
                self.outbox.begin_listing(&url);
            } else {
                contact.is_busy = true;
            }
            let broken = move |_| match (is_listing, "the call broke off".into()) {
                (true, reason) => Answer::Listed(Err(reason)),
                (false, reason) => Answer::Failed(reason),
            };
            let own = url.clone();
            let answer = blocking(move || call(&own)).map(move |it| it.unwrap_or_else(broken));
            self.calls.push(answer.map(move |it| (url, it)).boxed());
        }
        Ok(())
    }

    /// Each webhook shows as failing.
    fn show_a_drill(&self, serving: &Background<'_>, urls: Vec<String>) {
        let failure = Some(DRILL.to_owned());
        let failing_s = self.began.elapsed().as_secs();
        let status = WebhookStatus { failure, failing_s, ..Default::default() };
        let statuses = urls.iter().map(|url| (url.clone(), status.clone())).collect();
        serving.leadership.desk.delivery.webhooks.send_replace((urls, statuses));
    }

    /// Each comes with its URL, and whether it is a listing.
    fn poll_calls(
        &mut self,
        node: &LogNode,
        source: &str,
        now_ms: u64,
    ) -> Vec<(String, bool, Call)> {
        let all = self.outbox.addressees();
        let all = Vec::from_iter(
            all.map(|it| (it.url.to_owned(), it.is_former, it.must_be_listed, it.wants_listing)),
        );
        self.contacts.retain(|url, it| {
            it.is_busy || it.listing.began.is_some() || all.iter().any(|own| own.0 == *url)
        });
        let mut calls = Vec::<(String, bool, Call)>::new();
        for (url, is_former, must_be_listed, wants_listing) in all {
            let contact = self.contacts.entry(url.clone()).or_default();
            if wants_listing && contact.listing.is_ready() {
                calls.push((url.clone(), true, Box::new(|url| Answer::Listed(web::list(url)))));
            }
            if !contact.is_ready(is_former) {
                continue;
            }
            // An alert with no serial would replace a later one that has its labels.
            let may_post = is_former || !must_be_listed || contact.listing.has_answered;
            let due = may_post.then(|| self.outbox.poll_notification(&url, now_ms)).flatten();
            if let Some(mut due) = due {
                let (ledger, log) = (node.ledger.clone(), restores::ancestry(node));
                let (console, source) = (node.config.console_url(), source.to_owned());
                let post = move |url: &str| {
                    due.attribute(&ledger, &log, console.as_deref());
                    let body = match is_alertmanager(url) {
                        true => due.for_alertmanager(&source),
                        false => due.for_receiver(),
                    };
                    web::post(url, line(&body)).map_or_else(Answer::Failed, |()| Answer::Taken)
                };
                calls.push((url, false, Box::new(post)));
            } else if !is_former && (contact.failure.is_some() || contact.has_rested(PROBE_EVERY)) {
                let probe =
                    |url: &str| web::probe(url).map_or_else(Answer::Failed, |()| Answer::Alive);
                calls.push((url, false, Box::new(probe)));
            }
        }
        calls
    }

    fn handle_ended(&mut self, (url, answer): Ended, source: &str, now_ms: u64) {
        let (contact, now) = (self.contacts.entry(url.clone()).or_default(), Instant::now());
        if let Answer::Listed(listed) = answer {
            contact.listing.handle_ended(listed.as_ref().map(Option::is_some).ok());
            if let Ok(Some(listed)) = listed {
                self.outbox.handle_listed(&url, listed, source, now_ms);
            }
            return;
        }
        let before = contact.failure.take();
        (contact.is_busy, contact.called) = (false, Some(now));
        match answer {
            Answer::Taken => self.outbox.handle_sent(&url),
            Answer::Failed(reason) => {
                if before.as_ref().is_none_or(|it| it.0 != reason) {
                    tracing::warn!(reason, "a webhook isn't taking alerts");
                }
                contact.failure = Some((reason, before.map_or(now, |it| it.1)));
            }
            // An Alertmanager's probe is a post.
            _ if is_alertmanager(&url) => self.outbox.handle_proved(&url),
            _ => {}
        }
    }

    fn statuses(&mut self) -> ByUrl {
        let owed = self.outbox.addressees().filter(|it| !it.is_former || it.owed > 0);
        let statuses = owed.map(|it| {
            let contact = self.contacts.entry(it.url.into()).or_default();
            let failure = contact.dropping(it.dropped);
            let failure = contact.failure.clone().or(failure);
            let status = WebhookStatus {
                failing_s: failure.as_ref().map_or(0, |it| it.1.elapsed().as_secs()),
                failure: failure.map(|it| it.0),
                unsent: it.owed as u64,
                former: it.is_former,
                unproved: !it.is_proved,
            };
            (it.url.to_owned(), status)
        });
        statuses.collect()
    }
}

impl Listing {
    fn is_ready(&self) -> bool {
        self.began.is_none() && self.next.is_none_or(|it| it <= Instant::now())
    }

    /// With `None`, the Alertmanager wasn't reached.
    fn handle_ended(&mut self, has_listed: Option<bool>) {
        let (took, now) = (self.began.take().map(|it| it.elapsed()), Instant::now());
        self.has_answered |= has_listed.is_some();
        let pause = match has_listed {
            Some(true) => {
                self.refused_since = None;
                LISTING_PAUSE + 4 * took.unwrap_or_default()
            }
            Some(false) => {
                if self.refused_since.is_none() {
                    tracing::warn!(
                        "an Alertmanager won't list its alerts, and will be asked again"
                    );
                }
                (now - *self.refused_since.get_or_insert(now)).clamp(RETRY, LONGEST_RETRY)
            }
            None => RETRY,
        };
        self.next = Some(now + pause);
    }
}

impl Contact {
    fn is_ready(&self, is_former: bool) -> bool {
        let pause = match self.failure.as_ref().zip(self.called) {
            Some(((_, since), last)) if is_former => (last - *since).clamp(RETRY, LONGEST_RETRY),
            Some(_) => RETRY,
            None => Duration::ZERO,
        };
        !self.is_busy && self.has_rested(pause)
    }

    /// The failure that it is to have dropped so many alerts, if any.
    fn dropping(&mut self, count: usize) -> Option<(String, Instant)> {
        if count > 0 && self.dropping.is_none() {
            tracing::warn!(count, "an Alertmanager drops alerts");
        }
        self.dropping = (count > 0).then(|| self.dropping.unwrap_or_else(Instant::now));
        let reason = "alerts whose posts it took; raise its --alerts.per-alertname-limit";
        self.dropping.map(|since| (format!("it has dropped {count} {reason}"), since))
    }

    fn has_rested(&self, pause: Duration) -> bool {
        self.called.is_none_or(|at| at.elapsed() >= pause)
    }
}
