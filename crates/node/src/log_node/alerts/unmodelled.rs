//! Follows the unmodelled rules while alerts are on. It is apart from the sender, so that reading
//! large tables holds up no page.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::UnmodelledIndex;

use super::settings;
use crate::log_node::faults::Background;
use crate::log_node::requests::Stop;

const READ_EVERY: Duration = Duration::from_secs(1);

/// Never returns.
pub async fn follow_unmodelled(serving: &Background<'_>) {
    let shared = &serving.office.desk.delivery.unmodelled;
    loop {
        let old = shared.borrow().clone();
        match read(serving, old).await {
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
) -> Result<Option<Arc<UnmodelledIndex>>, Stop> {
    if settings(&serving.node.ledger).urls().is_empty() {
        return Ok(None);
    }
    let now_ms = serving.office.call(|leader| leader.now_us()).await? / 1000;
    let index = serving.read(move |ledger| UnmodelledIndex::of(ledger, old.as_deref(), now_ms));
    Ok(Some(index.await?.into()))
}
