//! Where alerts go, and how the webhooks are doing.

pub mod lost;
mod sender;
mod unmodelled;
mod web;

use std::time::Duration;

use futures::future::join_all;
use hopcheck_cluster::message::{AlertSettings, WebhookStatus};
use hopcheck_cluster::{Leader, Order, Taken};
use hopcheck_faults::{Notification, Outbox, is_alertmanager};
use hopcheck_ledger::{Entry, Ledger};
use serde_json::json;
use tokio::sync::watch;

pub use self::sender::send;
pub use self::unmodelled::follow_unmodelled;
use super::faults;
use super::inquiries::line;
use super::requests::{Serving, Stop};
use crate::process::blocking;

const BLOB: &str = "alerts";
const OUTBOX_BLOB: &str = "outbox";
const DRILL: &str = "nothing is posted, since this cluster is a drill";
const MOST_WEBHOOKS: usize = 16;
/// A change of the settings waits this long for former webhooks to be tried: for a post that is
/// under way, and the next.
const FAREWELL: Duration = Duration::from_secs(21);

type ByUrl = Vec<(String, WebhookStatus)>;

/// What one term's sender shares with its requests.
#[derive(Default)]
pub struct Delivery {
    /// The URLs of the settings that it follows, and every webhook that it posts to.
    webhooks: watch::Sender<(Vec<String>, ByUrl)>,
    unmodelled: watch::Sender<Option<std::sync::Arc<hopcheck_cluster::UnmodelledIndex>>>,
    /// The URLs that have taken a trial, until the outbox has noted that.
    proved: parking_lot::Mutex<Vec<String>>,
    lost: parking_lot::Mutex<Vec<lost::Handover<Outbox>>>,
}

impl Delivery {
    /// Without their URLs, which may hold secrets. Those of the settings come first, in their order.
    pub fn statuses(&self, ledger: &Ledger) -> Vec<WebhookStatus> {
        self.of(&settings(ledger).urls()).into_iter().map(|it| it.1).collect()
    }

    fn of(&self, urls: &[String]) -> ByUrl {
        let known = &self.webhooks.borrow().1;
        let current = urls.iter().map(|url| {
            let status = known.iter().find(|it| it.0 == *url).map(|it| it.1.clone());
            let status = status.unwrap_or(WebhookStatus { unproved: true, ..Default::default() });
            (url.clone(), WebhookStatus { former: false, ..status })
        });
        let former = known.iter().filter(|(url, it)| it.former && !urls.contains(url));
        current.chain(former.cloned()).collect()
    }
}

pub fn settings(ledger: &Ledger) -> AlertSettings {
    let unknown = || panic!("this release can't read the log's `{BLOB}`; run a newer one");
    ledger.blob(BLOB).map(|it| decode_settings(&it).unwrap_or_else(unknown)).unwrap_or_default()
}

fn decode_settings(bytes: &[u8]) -> Option<AlertSettings> {
    // Up to release 0.4.0 they were JSON alone, which no format byte can be taken for.
    serde_json::from_slice(bytes).ok().or_else(|| hopcheck_faults::stored::decode(bytes))
}

/// Whether a cluster that starts from this snapshot would post alerts.
pub fn has_webhooks(snapshot: &std::path::Path) -> bool {
    let head = hopcheck_ledger::head_of_snapshot(snapshot).ok();
    head.and_then(|it| decode_settings(it.blobs.get(BLOB)?)).is_some_and(|it| !it.urls().is_empty())
}

/// The stored outbox, or what stood for it up to release 0.4.0.
pub fn stored_outbox(ledger: &Ledger) -> Outbox {
    faults::load(ledger, OUTBOX_BLOB).unwrap_or_else(|| {
        let register = faults::load(ledger, faults::BLOB).unwrap_or_default();
        Outbox::inherited(&register, &settings(ledger).urls())
    })
}

/// New settings come with their call's attempt.
pub async fn serve(
    serving: &Serving<'_>,
    new: Option<(AlertSettings, u64)>,
) -> Result<Vec<String>, Stop> {
    let delivery = &serving.leadership.desk.delivery;
    if let Some((new, attempt)) = new {
        check(&new.urls())?;
        let value = Some(hopcheck_faults::stored::encode(&new).into());
        let entry = Entry::Blob { name: BLOB.into(), value };
        let set = move |leader: &mut Leader| {
            leader.log(&entry);
            Ok(Taken::Done)
        };
        serving.obey(Order::Alerts, attempt, set).await?;
        let urls = settings(&serving.node.ledger).urls();
        // Whoever turns alerts off may stop the cluster next.
        let mut webhooks = delivery.webhooks.subscribe();
        let are_tried = webhooks.wait_for(|(followed, all)| {
            *followed == urls && all.iter().all(|(_, it)| !it.former || it.failure.is_some())
        });
        _ = tokio::time::timeout(FAREWELL, are_tried).await;
    }
    let settings = settings(&serving.node.ledger);
    Ok(describe(&settings, &delivery.of(&settings.urls())))
}

/// Posts a trial to each webhook, whose failure then says how that went.
pub async fn test(serving: &Serving<'_>) -> Result<Vec<String>, Stop> {
    let (settings, delivery) = (settings(&serving.node.ledger), &serving.leadership.desk.delivery);
    if settings.urls().is_empty() {
        return Err("alerts are off; set a webhook first".to_owned().into());
    }
    if super::restores::is_drill(serving.node) {
        return Err(DRILL.to_owned().into());
    }
    let (_, now_ms) = faults::in_force(serving).await?;
    let mut all = delivery.of(&settings.urls());
    let trials = all.iter_mut().filter(|(_, it)| !it.former).map(async |(url, status)| {
        let own = url.clone();
        let posted = blocking(move || {
            let mut posts = Notification::trial(is_alertmanager(&own), now_ms).into_iter();
            posts.try_for_each(|body| web::post(&own, line(&body)))
        });
        status.failure = posted.await.unwrap_or_else(|_| Err("the call broke off".into())).err();
        if status.failure.is_none() {
            status.unproved = false;
            delivery.proved.lock().push(url.clone());
        }
    });
    join_all(trials).await;
    Ok(describe(&settings, &all))
}

fn describe(settings: &AlertSettings, all: &ByUrl) -> Vec<String> {
    let failure = all.iter().filter(|it| !it.1.former).find_map(|it| it.1.failure.as_ref());
    let webhooks = all.iter().map(|(url, status)| {
        let mut described = json!(status);
        described["url"] = json!(url);
        described
    });
    vec![line(&json!({
        "webhook": settings.webhook,
        "after_ms": settings.after_ms,
        "failure": failure,
        "webhooks": Vec::from_iter(webhooks),
    }))]
}

fn check(urls: &[String]) -> Result<(), String> {
    if urls.len() > MOST_WEBHOOKS {
        return Err(format!("alerts can go to {MOST_WEBHOOKS} webhooks at most"));
    }
    for (index, url) in urls.iter().enumerate() {
        if !web::is_url(url) {
            return Err("the webhook must be a URL that begins with http:// or https://".into());
        }
        if url.contains(",http://") || url.contains(",https://") {
            return Err("a webhook is one URL; give --webhook once for each".into());
        }
        if urls[..index].contains(url) {
            return Err(format!("the webhook {url} is given twice"));
        }
    }
    Ok(())
}
