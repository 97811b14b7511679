//! Runs the alarms through one term: a round on a background thread, then retrials on the shards,
//! then a pause. With alerts off it does nothing until the history is half full: no audit would
//! find a prefix that is lost everywhere, once its verdict has been dropped.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_faults::Alarms;
use tokio::time::sleep;

use super::alerts::settings;
use super::faults::{Background, in_force, load, store};
use super::requests::Stop;
use super::retrials::Retrials;
use crate::process::{in_background, thread_time};

const BLOB: &str = "alarms";
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A round is followed by a pause this many times its processor time.
const PAUSE_FACTOR: u32 = 2;
/// Once the history is half full, a verdict is looked at when it is this old, whatever alerts ask.
const EARLY_MS: u64 = 10_000;

/// Never returns.
pub async fn follow(serving: &Background<'_>) {
    let mut alarms: Alarms = load(&serving.node.ledger, BLOB).unwrap_or_default();
    let mut stored = Arc::new(alarms.clone());
    let mut retrials = Retrials::default();
    loop {
        serving.office.desk.tracking.alarms.send_replace(Some(Arc::new(alarms.clone())));
        sleep(LOOK_EVERY).await;
        let mut next = alarms.clone();
        let round = async {
            let pause = work(serving, &mut next, &mut retrials).await?;
            if next.has_news_for(&stored) {
                let copy = Arc::new(next.clone());
                store(serving, BLOB, copy.clone()).await?;
                stored = copy;
            }
            Ok(pause)
        };
        match round.await {
            Ok(pause) => {
                alarms = next;
                serving.office.desk.tracking.alarms.send_replace(Some(Arc::new(alarms.clone())));
                sleep(pause).await;
            }
            Err(Stop::Failed(reason)) => {
                tracing::warn!(reason, "alarms couldn't be followed, and will be tried again");
                sleep(10 * LOOK_EVERY).await;
            }
            Err(Stop::Retry) => {}
        }
    }
}

/// Returns how long to pause.
async fn work<'a>(
    serving: &Background<'a>,
    alarms: &mut Alarms,
    retrials: &mut Retrials<'a>,
) -> Result<Duration, Stop> {
    let (head, settings) = (serving.node.ledger.head(), settings(&serving.node.ledger));
    let is_off = settings.urls().is_empty();
    if is_off && !serving.node.ledger.is_half_full() || head.is_loading() {
        alarms.handle_off();
        *retrials = Retrials::default();
        return Ok(Duration::ZERO);
    }
    let (waivers, now_ms) = in_force(serving).await?;
    match is_off {
        true => alarms.handle_progress_while_off(&head, now_ms),
        false => alarms.handle_progress(&head, now_ms),
    }
    if serving.node.ledger.is_half_full() {
        alarms.handle_short_history(now_ms.saturating_sub(EARLY_MS));
    }
    serving.office.desk.tracking.latest().inspect(|it| alarms.handle_dates(it));
    let pause = retrials.make(serving, alarms).await?;
    let old_ms = now_ms.saturating_sub(if is_off { EARLY_MS } else { settings.after_ms });
    let orphans = serving.office.desk.tracking.orphans.borrow().clone();
    let orphans = orphans.filter(|it| !is_off && it.batch != alarms.adopted());
    let register = serving.office.desk.tracking.latest().filter(|it| alarms.can_learn_from(it));
    if register.is_none() && orphans.is_none() && !alarms.has_work(&head, &waivers, old_ms) {
        return Ok(pause);
    }
    let (ledger, mut own) = (serving.node.ledger.clone(), std::mem::take(alarms));
    let round = in_background("alarms".into(), STACK_BYTES, async move {
        let _held = ledger.hold_history();
        register.iter().try_for_each(|it| own.learn_from(&ledger, it, old_ms))?;
        orphans.iter().try_for_each(|it| own.adopt(&ledger, it))?;
        own.round(&ledger, (&waivers, old_ms), &thread_time).map(|()| (own, thread_time()))
    });
    let (own, spent) = round.await.ok_or(Stop::Retry)??;
    *alarms = own;
    Ok(pause.max(spent * PAUSE_FACTOR))
}
