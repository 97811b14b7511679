//! Follows the unmodelled rules while alerts are on. It is apart from the sender, so that reading
//! large tables holds up no page.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::UnmodelledIndex;
use tokio::time::Instant;

use super::settings;
use crate::log_node::faults::Background;
use crate::log_node::requests::Stop;

const READ_EVERY: Duration = Duration::from_secs(1);

/// Never returns.
pub async fn follow_unmodelled(serving: &Background<'_>) {
    let shared = &serving.leadership.desk.delivery.unmodelled;
    let mut routes_due = Instant::now();
    loop {
        let old = shared.borrow().clone();
        match read(serving, old, &mut routes_due).await {
            Ok(index) => _ = shared.send_replace(index),
            Err(Stop::Failed(reason)) => tracing::debug!(reason, "can't read the unmodelled rules"),
            Err(_) => {}
        }
        tokio::time::sleep(READ_EVERY).await;
    }
}

async fn read(
    serving: &Background<'_>,
    old: Option<Arc<UnmodelledIndex>>,
    routes_due: &mut Instant,
) -> Result<Option<Arc<UnmodelledIndex>>, Stop> {
    if settings(&serving.node.ledger).urls().is_empty() {
        return Ok(None);
    }
    let now_ms = serving.leadership.call(|leader| leader.now_us()).await? / 1000;
    let switches = serving.leadership.call(|leader| leader.status().unmodelled_switches).await?;
    let started = Instant::now();
    let reads_routes =
        started >= *routes_due && old.as_ref().is_none_or(|it| it.may_lack_outdated(switches));
    let index =
        serving.read(move |it| UnmodelledIndex::of(it, (old.as_deref(), reads_routes), now_ms));
    let index = index.await?;
    if reads_routes {
        // That keeps it to a tenth of a core.
        *routes_due = started + 10 * started.elapsed();
    }
    Ok(Some(index.into()))
}
