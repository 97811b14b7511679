//! Revoked credentials. They are kept in the log, so every log node has them, and passes them on to
//! the gateways and verifiers.
//!
//! A node that has just started has applied only its last snapshot, and a restore takes the log
//! back. So each also keeps them in a file beside its log, and a leader logs any that the log lacks.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::{Leader, Order, Taken};
use hopcheck_ledger::Entry;
use hopcheck_log::LeaderState;
use hopcheck_model::Name;
use hopcheck_net::{Link, Revoked, unix_s};

use super::LogNode;
use super::requests::{Serving, Stop};
use crate::process::blocking;

/// Each name has a value of its own, so that two revocations at once don't overwrite each other.
const BLOB_PREFIX: &str = "revoked/";
const FORMAT_VERSION: u8 = 1;
const MOST_NAMES: usize = 16_384;
/// A revocation dated further ahead would void credentials that have yet to be made.
const MOST_AHEAD_S: u64 = 300;
const REREAD: Duration = Duration::from_millis(200);
/// Gateways and verifiers wait for a node that has just started.
const REREAD_AT_FIRST: Duration = Duration::from_millis(10);

fn logged(node: &LogNode) -> Revoked {
    let head = node.ledger.head();
    let names = head.blobs.keys().filter_map(|key| Some((key, key.strip_prefix(BLOB_PREFIX)?)));
    let read = |(key, name): (&Name, &str)| Some((name.into(), head.value(key, FORMAT_VERSION)?));
    names.filter_map(read).collect()
}

pub fn refresh(node: &LogNode) {
    node.transport.revocations().extend(logged(node));
}

fn entry(name: &str, through_s: u64) -> Entry {
    Entry::value(&format!("{BLOB_PREFIX}{name}"), FORMAT_VERSION, &through_s)
}

/// A failure stops nothing, as the log has them too.
async fn save(node: &LogNode) -> bool {
    let (folder, revocations) = (node.data_dir.clone(), node.transport.revocations().clone());
    let saved = blocking(move || revocations.save(&folder)).await;
    saved.is_ok_and(|it| it.inspect_err(|error| tracing::warn!(%error, "can't save")).is_ok())
}

pub async fn follow(node: &LogNode) -> Infallible {
    let revocations = node.transport.revocations();
    let mut saved = Revoked::new();
    while node.config.tls.is_some() {
        let has_recovered = node.log.status().has_recovered;
        let logged = logged(node);
        revocations.extend(logged.clone());
        if has_recovered {
            revocations.mark_complete();
        }
        let known = revocations.known();
        if known != saved && save(node).await {
            saved = known.clone();
        }
        let leadership = node.log.leadership().borrow().clone();
        if let LeaderState::Leading(term) = leadership {
            let lacking = known.iter().filter(|(name, at)| logged.get(*name) < Some(at));
            let entries = lacking.map(|(name, at)| entry(name, *at).encode());
            if let Some(last) = entries.fold(None, |_, it| Some(node.log.propose(term, it))) {
                _ = last.await;
            }
        }
        tokio::time::sleep(if revocations.is_complete() { REREAD } else { REREAD_AT_FIRST }).await;
    }
    std::future::pending().await
}

pub async fn serve(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    let (name, through_s): (Name, u64) = link.receiver.recv().await?;
    let Some(leadership) = node.leadership.borrow().clone() else { return Ok(()) };
    let known = logged(&node);
    let checked = if through_s > unix_s() + MOST_AHEAD_S {
        Err("this machine's clock is over five minutes ahead of the cluster's".to_owned())
    } else if known.len() >= MOST_NAMES && !known.contains_key(&name) {
        Err(format!("{MOST_NAMES} names are revoked already; make a new authority"))
    } else {
        Ok(entry(&name, known.get(&name).map_or(through_s, |known| through_s.max(*known))))
    };
    let revoke = |leader: &mut Leader| checked.map(|it| leader.log(&it)).map(|()| Taken::Done);
    // Every copy has the time at which its command began.
    let attempt = xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), through_s);
    let serving = Serving { node: &node, leadership: &leadership, sender: () };
    let answer = match serving.obey(Order::Revocation, attempt, revoke).await {
        Ok(_) => Ok(()),
        Err(Stop::Failed(why)) => Err(why),
        Err(Stop::Retry) => return Ok(()),
    };
    if answer.is_ok() {
        tracing::info!(%name, by = link.peer, "revoked a credential");
    }
    // First, since an administrator who revokes its own name then loses this link.
    let sent = link.sender.send(&answer).await;
    node.transport.revocations().extend(answer.map(|()| (name, through_s)).into_iter().collect());
    Ok(sent?)
}

/// Tells clients, through a gateway, whether a gateway's credential stands.
pub async fn serve_standing(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    loop {
        let hello: Vec<u8> = link.receiver.recv().await?;
        anyhow::ensure!(node.leadership.borrow().is_some(), "this node doesn't lead");
        link.sender.send(&node.transport.answer_standing(&hello)).await?;
    }
}
