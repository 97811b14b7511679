//! Keeps the leader in step with the nodes' time, and the nodes with the cluster's.

pub mod file;

use std::time::Duration;

use hopcheck_log::{Deposed, LeaderState, Log};
use hopcheck_net::Node;
use hopcheck_order::HandedTime;
use hopcheck_uplink::{BEAT, Timekeeper, ToldTime};
use tokio::time::{Instant, sleep};

use super::LogNode;
use super::leadership::Leadership;

/// The leader's own clock never steps, so it takes a new term to follow the nodes' further than this.
const MOST_ERROR_US: u64 = 1_000_000;
/// Machines' clocks are set one by one, and one new term is enough for all.
const HANDOVER_DELAY: Duration = Duration::from_secs(12);

/// The last leader's time, held against this one's clock.
pub fn handed_time(keeper: &Timekeeper, node: &LogNode) -> Option<HandedTime> {
    let decode = |told: ToldTime| {
        let mut time: HandedTime = postcard::from_bytes(&told.note).ok()?;
        time.told_ahead_us = told.ahead_us;
        Some(time)
    };
    match keeper.last_told() {
        Some(told) => decode(told),
        None => decode(file::read(&node.data_dir, keeper.clock())?)?
            .over_a_restart(node.config.time.clock_error_us),
    }
}

/// The other node that leads, and so tells the time.
pub fn followed(node: &LogNode) -> Option<Node> {
    match &*node.log.leadership().borrow() {
        LeaderState::Following(leader) => Some(leader.clone()),
        _ => None,
    }
}

pub async fn follow(keeper: Timekeeper, leadership: Leadership, log: Log) -> Result<(), Deposed> {
    let mut right_at = Instant::now();
    while right_at.elapsed() < HANDOVER_DELAY {
        let ahead_us = keeper.nodes_ahead_us();
        let time = leadership.call(move |leader| {
            leader.handle_nodes_time(ahead_us);
            leader.handed_time()
        });
        let time = time.await?;
        let note = postcard::to_stdvec(&time).expect("it is plain data");
        keeper.tell(ToldTime { ahead_us: time.told_ahead_us, note });
        if ahead_us.unsigned_abs() <= MOST_ERROR_US {
            right_at = Instant::now();
        }
        sleep(BEAT).await;
    }
    log.end_term(leadership.term);
    Ok(())
}
