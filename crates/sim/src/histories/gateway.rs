//! The real uplink, asking whichever leader it follows for one entry after another.

use std::sync::Arc;

use hopcheck_log::{LeaderState, Log};
use hopcheck_net::{Config, HistoryId, Link, Role, Transport};
use hopcheck_uplink::{BEAT, Downward, Event, Lead, Lineage, Reached, Uplink};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::node::{Record, propose};
use crate::Failures;

pub const SERVICE: &str = "entries";

/// Fails the run if another log than its cluster file names acknowledges anything through it.
pub async fn run(name: String, config: Config, record: Arc<Mutex<Record>>, failures: Failures) {
    let transport = Transport::new(&config, &name).expect("there is no TLS");
    let mut uplink = Uplink::<(), HistoryId>::open(transport, &config, SERVICE);
    let mut leader = None;
    loop {
        let before = config.log_id.get();
        match uplink.next().await {
            Event::Lead(queue) => leader = Some(queue),
            Event::Message(log) => {
                if before.is_some_and(|it| it != log) && before == config.log_id.get() {
                    failures.report(format!("{name} follows another log than its file names"));
                }
                record.lock().followed.insert(name.clone(), log);
            }
            Event::Beat | Event::Lost => continue,
        }
        _ = leader.as_ref().map(|queue| queue.try_send(()));
    }
}

/// A log node's end of the link, which lasts for at most one term.
pub async fn serve(
    mut link: Link,
    log: Log,
    config: Config,
    record: Arc<Mutex<Record>>,
) -> Option<()> {
    let term = loop {
        sleep(BEAT).await;
        if let LeaderState::Leading(term) = log.leadership().borrow().clone() {
            break term;
        }
        link.sender.send(&Downward::<()>::Beat).await.ok()?;
    };
    let history = log.status().history?;
    let lead = Lead {
        term: term.0,
        lineage: Lineage { began_us: history.began_us, ..Lineage::default() },
        is_named: config.log_id.get().is_some(),
        members: config.nodes_with(Role::Log).cloned().collect(),
        position: Some(0),
    };
    link.sender.send(&Downward::<()>::Lead(lead)).await.ok()?;
    link.receiver.recv::<Option<Reached>>().await.ok()?;
    loop {
        link.receiver.recv::<()>().await.ok()?;
        sleep(BEAT).await;
        let acknowledged = propose(&log, term, &record).await?;
        link.sender.send(&Downward::Message(acknowledged)).await.ok()?;
    }
}
