//! Revoked credentials. They are kept in the log, so every log node has them, and passes them on to
//! the gateways and verifiers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_ledger::Entry;
use hopcheck_log::Leadership;
use hopcheck_model::Name;
use hopcheck_net::{Link, Revoked, unix_s};

use super::LogNode;

/// Each name has a value of its own, so that two revocations at once don't overwrite each other.
const BLOB_PREFIX: &str = "revoked/";
const FORMAT_VERSION: u8 = 1;
const MOST_NAMES: usize = 16_384;
/// A revocation dated further ahead would void credentials that have yet to be made.
const MOST_AHEAD_S: u64 = 300;
const REREAD: Duration = Duration::from_millis(200);

fn logged(node: &LogNode) -> Revoked {
    let head = node.ledger.head();
    let names = head.blobs.keys().filter_map(|key| Some((key, key.strip_prefix(BLOB_PREFIX)?)));
    let read = |(key, name): (&Name, &str)| Some((name.into(), head.value(key, FORMAT_VERSION)?));
    names.filter_map(read).collect()
}

pub fn refresh(node: &LogNode) {
    node.revocations.extend(logged(node));
}

pub async fn follow(node: &LogNode) -> Infallible {
    while node.config.tls.is_some() {
        refresh(node);
        tokio::time::sleep(REREAD).await;
    }
    std::future::pending().await
}

pub async fn serve(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    let (name, through_s): (Name, u64) = link.receiver.recv().await?;
    let Leadership::Leading(term) = node.log.leadership().borrow().clone() else { return Ok(()) };
    let known = logged(&node);
    let answer = if through_s > unix_s() + MOST_AHEAD_S {
        Err("this machine's clock is over five minutes ahead of the cluster's".to_owned())
    } else if known.len() >= MOST_NAMES && !known.contains_key(&name) {
        Err(format!("{MOST_NAMES} names are revoked already; make a new authority"))
    } else {
        let through_s = known.get(&name).map_or(through_s, |known| through_s.max(*known));
        let entry = Entry::value(&format!("{BLOB_PREFIX}{name}"), FORMAT_VERSION, &through_s);
        node.log.propose(term, entry.encode()).await?;
        tracing::info!(%name, by = link.peer, "revoked a credential");
        Ok(())
    };
    link.sender.send(&answer).await?;
    refresh(&node);
    Ok(())
}
