//! Posts alerts to the webhook. Each is sent until the webhook has taken it, so one may come twice.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hopcheck_cluster::message::{AlertSettings, BlindSpot};
use hopcheck_faults::{Outbox, Situation};
use hopcheck_ledger::{Entry, Ledger};
use tokio::time::{Instant, sleep};
use ureq::http::Uri;

use super::faults::{self, Background};
use super::inquiries::line;
use super::requests::{Serving, Stop};

const BLOB: &str = "alerts";
const OUTBOX_BLOB: &str = "outbox";
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How often the leader is asked for its blind spots.
const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(10);
/// A URL with this ending is Alertmanager itself, which forgets its alerts when it restarts.
const ALERTMANAGER_PATH: &str = "/api/v2/alerts";
const REPEAT: Duration = Duration::from_secs(60);

pub fn settings(ledger: &Ledger) -> AlertSettings {
    // Up to release 0.4.0 they were JSON alone, which no format byte can be taken for.
    let bare = ledger.head().blobs.get(BLOB).and_then(|it| serde_json::from_slice(it).ok());
    bare.or_else(|| faults::load(ledger, BLOB)).unwrap_or_default()
}

pub async fn serve(serving: &Serving<'_>, new: Option<AlertSettings>) -> Result<Vec<String>, Stop> {
    if let Some(new) = new {
        let is_web =
            |uri: Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.host().is_some();
        if !new.webhook.is_empty() && !new.webhook.parse().is_ok_and(is_web) {
            return Err("the webhook must be a URL that begins with http:// or https://"
                .to_owned()
                .into());
        }
        let entry = Entry::Blob {
            name: BLOB.into(),
            value: Some(hopcheck_faults::stored::encode(&new).into()),
        };
        serving.node.log.propose(serving.office.term, entry.encode()).await?;
    }
    let AlertSettings { webhook, after_ms } = settings(&serving.node.ledger);
    let failure =
        serving.office.desk.alert_failure.borrow().clone().filter(|_| !webhook.is_empty());
    Ok(vec![line(
        &serde_json::json!({"webhook": webhook, "after_ms": after_ms, "failure": failure}),
    )])
}

/// Never returns.
pub async fn send(serving: &Background<'_>) {
    let stored: Option<Outbox> = faults::load(&serving.node.ledger, OUTBOX_BLOB);
    let inherited = async || {
        let register = &faults::lock(serving).await.1;
        Outbox::inherited(register, &settings(&serving.node.ledger).webhook)
    };
    let outbox = if let Some(stored) = &stored { stored.clone() } else { inherited().await };
    let (stored, now) = (Arc::new(stored.unwrap_or_default()), Instant::now());
    let mut sender =
        Sender { outbox, stored, blind_spots: Vec::new(), ask_at: now, repeat_at: now };
    loop {
        sleep(LOOK_EVERY).await;
        let failure = match sender.round(serving).await {
            Ok(()) => None,
            Err(Stop::Failed(reason)) => Some(reason),
            Err(Stop::Retry) => continue,
        };
        let before = serving.office.desk.alert_failure.send_replace(failure.clone());
        if let Some(reason) = &failure {
            if failure != before {
                tracing::warn!(reason, "the webhook isn't taking alerts");
            }
            sleep(RETRY).await;
        }
    }
}

struct Sender {
    outbox: Outbox,
    /// As the log has it.
    stored: Arc<Outbox>,
    blind_spots: Vec<BlindSpot>,
    ask_at: Instant,
    repeat_at: Instant,
}

impl Sender {
    async fn round(&mut self, serving: &Background<'_>) -> Result<(), Stop> {
        let AlertSettings { webhook, after_ms } = settings(&serving.node.ledger);
        if webhook.is_empty() {
            self.outbox.handle_off();
            return self.store(serving).await;
        }
        // Neither a round of the tracker nor an audit holds up a page.
        let tracking = &serving.office.desk.tracking;
        let (Some(register), Some(alarms)) = (tracking.latest(), tracking.alarms.borrow().clone())
        else {
            return Ok(());
        };
        if self.ask_at <= Instant::now() {
            self.blind_spots =
                serving.office.call(|it| it.blind_spots().statuses(it.network())).await?;
            self.ask_at = Instant::now() + ASK_EVERY;
        }
        let (waivers, now_ms) = faults::in_force(serving).await?;
        let (register, alarms, waivers) = (&*register, &*alarms, &waivers[..]);
        let (blind_spots, stored) = (&self.blind_spots[..], serving.node.ledger.head().stored);
        self.outbox.update(
            &webhook,
            &Situation { register, alarms, waivers, blind_spots, stored, after_ms, now_ms },
        );
        tracking.is_awaited.store(self.outbox.awaits_an_audit(register), Ordering::Relaxed);
        self.store(serving).await?;
        let is_alertmanager = webhook.ends_with(ALERTMANAGER_PATH);
        if is_alertmanager && self.repeat_at <= Instant::now() {
            self.outbox.repeat(now_ms);
            self.repeat_at = Instant::now() + REPEAT;
        }
        while let Some(due) = self.outbox.poll_notification(now_ms) {
            // A leader that has been cut off must not go on speaking for the cluster.
            serving.node.log.read_index(serving.office.term).await?;
            let body = if is_alertmanager { due.for_alertmanager() } else { due.for_receiver() };
            let url = webhook.clone();
            serving.read(move |_| Ok(post(&url, line(&body)))).await??;
            self.outbox.handle_sent(due);
        }
        self.store(serving).await
    }

    async fn store(&mut self, serving: &Background<'_>) -> Result<(), Stop> {
        if self.outbox.has_news_for(&self.stored) {
            let copy = Arc::new(self.outbox.clone());
            faults::store(serving, OUTBOX_BLOB, copy.clone()).await?;
            self.stored = copy;
        }
        Ok(())
    }
}

fn post(url: &str, body: String) -> Result<(), String> {
    let request = ureq::post(url).config().timeout_global(Some(TIMEOUT)).max_redirects(0).build();
    let response =
        request.content_type("application/json").send(body).map_err(|it| it.to_string())?;
    let status = response.status();
    status.is_success().then_some(()).ok_or_else(|| format!("it answered {status}"))
}
