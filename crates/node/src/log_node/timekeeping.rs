//! Keeps the leader in step with the nodes' time, and the nodes with the sources' lead.

use std::time::Duration;

use hopcheck_log::{Deposed, Log};
use hopcheck_order::REMEASURED_US;
use hopcheck_uplink::{BEAT, Timekeeper};
use tokio::time::{Instant, sleep};

use super::office::Office;

/// The leader's own clock never steps, so it takes a new term to follow the nodes' further than this.
const MOST_ERROR_US: u64 = 1_000_000;
/// Only the leader that saw the time jump knows that sources have yet to follow, so it stays until they have.
const HANDOVER_DELAY: Duration = Duration::from_micros(REMEASURED_US);

pub async fn follow(keeper: Timekeeper, office: Office, log: Log) -> Result<(), Deposed> {
    let mut right_at = Instant::now();
    while right_at.elapsed() < HANDOVER_DELAY {
        let ahead_us = keeper.nodes_ahead_us();
        let leads = office.call(move |leader| {
            leader.handle_nodes_time(ahead_us);
            (leader.told_lead_us(), leader.proven_lead_us())
        });
        let (told_us, proven_us) = leads.await?;
        keeper.set_leads(told_us, proven_us);
        if ahead_us.unsigned_abs() <= MOST_ERROR_US {
            right_at = Instant::now();
        }
        sleep(BEAT).await;
    }
    log.end_term(office.term);
    Ok(())
}
