//! Posts alerts to the webhook. Each is sent until the webhook has taken it, so one may come twice.

use std::time::Duration;

use hopcheck_cluster::message::AlertSettings;
use hopcheck_ledger::{Entry, Ledger};
use tokio::time::{Instant, sleep};
use ureq::http::Uri;

use super::faults::{self, Background};
use super::inquiries::line;
use super::requests::{Serving, Stop};

const BLOB: &str = "alerts";
const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(10);
/// A URL with this ending is Alertmanager itself, which forgets an alert that isn't repeated.
const ALERTMANAGER_PATH: &str = "/api/v2/alerts";
const REPEAT: Duration = Duration::from_secs(60);

fn settings(ledger: &Ledger) -> AlertSettings {
    ledger.head().blobs.get(BLOB).and_then(|it| serde_json::from_slice(it).ok()).unwrap_or_default()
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
        let entry = Entry::Blob { name: BLOB.into(), value: Some(line(&new).into()) };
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
    let mut repeat_at = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        let settings = settings(&serving.node.ledger);
        if settings.webhook.is_empty() {
            continue;
        }
        let repeat = settings.webhook.ends_with(ALERTMANAGER_PATH) && repeat_at <= Instant::now();
        let failure = match send_due(serving, settings, repeat).await {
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
        } else if repeat {
            repeat_at = Instant::now() + REPEAT;
        }
    }
}

async fn send_due(
    serving: &Background<'_>,
    settings: AlertSettings,
    repeat: bool,
) -> Result<(), Stop> {
    let is_alertmanager = settings.webhook.ends_with(ALERTMANAGER_PATH);
    // A round or an audit may hold the tracker for seconds.
    let Some(register) = serving.office.desk.tracking.latest() else { return Ok(()) };
    let (waivers, now_ms) = faults::in_force(serving).await?;
    let due = register.due_alerts(settings.after_ms, &waivers, repeat, now_ms);
    let Some(due) = due else { return Ok(()) };
    // A leader that has been cut off must not go on speaking for the cluster.
    serving.node.log.read_index(serving.office.term).await?;
    let body = line(&if is_alertmanager { due.for_alertmanager() } else { due.for_receiver() });
    serving.read(move |_| Ok(post(&settings.webhook, body))).await??;
    let mut state = faults::lock(serving).await;
    let mut tracker = state.0.fork();
    tracker.register.note_sent(&due);
    faults::keep(serving, &mut state, tracker).await
}

fn post(url: &str, body: String) -> Result<(), String> {
    let request = ureq::post(url).config().timeout_global(Some(TIMEOUT)).max_redirects(0).build();
    let response =
        request.content_type("application/json").send(body).map_err(|it| it.to_string())?;
    let status = response.status();
    status.is_success().then_some(()).ok_or_else(|| format!("it answered {status}"))
}
