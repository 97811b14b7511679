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
/// An end may have the labels of a lost alert, so ends wait for a listing, unless that has failed for
/// this long while posts are taken. A proxy may never let one through.
const LISTING_PATIENCE: Duration = Duration::from_secs(30);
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
    /// When it first and last took a post, but didn't list its alerts.
    unlisted: Option<(Instant, Instant)>,
}

enum Answer {
    Taken,
    Listed(Option<Vec<Listed>>),
    Alive,
}

/// A webhook's URL, and how its call ended.
type Ended = (String, Result<Answer, String>);
type Call = Box<dyn FnOnce(&str) -> Result<Answer, String> + Send>;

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
        if is_restored {
            let last = restores::ancestry(serving.node).restores.pop();
            let kept_through = last.map(|it| it.kept_through).unwrap_or_default();
            self.outbox.handle_generation(lineage.generation, kept_through);
        }
        self.outbox.handle_settings(&urls, now_ms);
        self.outbox.name_cluster(&serving.node.config.cluster);

        let Desk { tracking, pager, delivery, .. } = &*serving.leadership.desk;
        if let Some(paging) = pager.latest().filter(|_| !urls.is_empty()) {
            let accepted = serving.leadership.call(|leader| {
                let active = leader.waivers().iter().filter(|it| it.is_in_force(leader.now_us()));
                Vec::from_iter(
                    active.filter(|it| it.is_for_unmodelled).map(|it| it.expect.matching),
                )
            });
            let accepted = accepted.await?;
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
        for copy in lost {
            if !self.outbox.descends_from(&copy) {
                self.outbox.handle_lost(copy, now_ms);
            }
        }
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
        for (url, call) in calls {
            self.contacts.entry(url.clone()).or_default().is_busy = true;
            let own = url.clone();
            let ended = |it: Result<_, _>| it.unwrap_or_else(|_| Err("the call broke off".into()));
            self.calls.push(blocking(move || call(&own)).map(move |it| (url, ended(it))).boxed());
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

    fn poll_calls(&mut self, node: &LogNode, source: &str, now_ms: u64) -> Vec<(String, Call)> {
        let all = self.outbox.addressees();
        let all =
            Vec::from_iter(all.map(|it| (it.url.to_owned(), it.is_former, it.must_be_listed)));
        self.contacts.retain(|url, it| it.is_busy || all.iter().any(|own| own.0 == *url));
        let mut calls = Vec::<(String, Call)>::new();
        for (url, is_former, must_be_listed) in all {
            let contact = self.contacts.entry(url.clone()).or_default();
            if !contact.is_ready(is_former) {
                continue;
            }
            // A post would replace what it has under the same labels.
            if must_be_listed && contact.is_ready_to_list() {
                calls.push((url, Box::new(|url| web::list(url).map(Answer::Listed))));
                continue;
            }
            let due = match must_be_listed && !is_former && contact.may_yet_list() {
                true => self.outbox.poll_without_ends(&url, now_ms),
                false => self.outbox.poll_notification(&url, now_ms),
            };
            if let Some(mut due) = due {
                let (ledger, log) = (node.ledger.clone(), restores::ancestry(node));
                let (console, source) = (node.config.console_url(), source.to_owned());
                let post = move |url: &str| {
                    due.attribute(&ledger, &log, console.as_deref());
                    let body = match is_alertmanager(url) {
                        true => due.for_alertmanager(&source),
                        false => due.for_receiver(),
                    };
                    web::post(url, line(&body)).map(|()| Answer::Taken)
                };
                calls.push((url, Box::new(post)));
            } else if !is_former && (contact.failure.is_some() || contact.has_rested(PROBE_EVERY)) {
                calls.push((url, Box::new(|url| web::probe(url).map(|()| Answer::Alive))));
            }
        }
        calls
    }

    fn handle_ended(&mut self, (url, answer): Ended, source: &str, now_ms: u64) {
        let (contact, now) = (self.contacts.entry(url.clone()).or_default(), Instant::now());
        let before = contact.failure.take();
        (contact.is_busy, contact.called) = (false, Some(now));
        match answer {
            Ok(Answer::Taken) => self.outbox.handle_sent(&url),
            Ok(Answer::Listed(Some(listed))) => {
                contact.unlisted = None;
                self.outbox.handle_listed(&url, listed, source, now_ms);
            }
            Ok(Answer::Listed(None)) => {
                if contact.unlisted.is_none() {
                    tracing::warn!(
                        "an Alertmanager won't list its alerts, and will be asked again"
                    );
                }
                contact.unlisted = Some((contact.unlisted.map_or(now, |it| it.0), now));
            }
            // An Alertmanager's probe is a post.
            Ok(Answer::Alive) if is_alertmanager(&url) => self.outbox.handle_proved(&url),
            Ok(Answer::Alive) => {}
            Err(reason) => {
                if before.as_ref().is_none_or(|it| it.0 != reason) {
                    tracing::warn!(reason, "a webhook isn't taking alerts");
                }
                contact.failure = Some((reason, before.map_or(now, |it| it.1)));
            }
        }
    }

    fn statuses(&self) -> ByUrl {
        let owed = self.outbox.addressees().filter(|it| !it.is_former || it.owed > 0);
        let statuses = owed.map(|it| {
            let failure = self.contacts.get(it.url).and_then(|it| it.failure.as_ref());
            let status = WebhookStatus {
                failure: failure.map(|it| it.0.clone()),
                failing_s: failure.map_or(0, |it| it.1.elapsed().as_secs()),
                unsent: it.owed as u64,
                former: it.is_former,
                unproved: !it.is_proved,
            };
            (it.url.to_owned(), status)
        });
        statuses.collect()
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

    fn is_ready_to_list(&self) -> bool {
        self.unlisted.is_none_or(|(first, last)| {
            last.elapsed() >= (last - first).clamp(RETRY, LONGEST_RETRY)
        })
    }

    fn may_yet_list(&self) -> bool {
        self.unlisted.is_none_or(|(first, last)| last - first < LISTING_PATIENCE)
    }

    fn has_rested(&self, pause: Duration) -> bool {
        self.called.is_none_or(|at| at.elapsed() >= pause)
    }
}
