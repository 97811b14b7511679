//! Streams tables and steps to replicas that are being built or have fallen behind.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::message::Supply;
use hopcheck_cluster::reads;
use hopcheck_net::{Frame, Link};
use hopcheck_uplink::Lineage;
use tokio::time::timeout;

use super::{LogNode, lineage};
use crate::process::blocking_stream;

const WAIT: Duration = Duration::from_millis(200);
/// A stream pins files, so a verifier that has stopped reading isn't waited for without end.
const STALLED: Duration = Duration::from_secs(60);
const UNFIT: &str = "this node can't write, so its tables may be old or never come";

pub async fn serve(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    let (wanted, need): (Lineage, _) = timeout(STALLED, link.receiver.recv()).await??;
    // A node that is cut off from its peers doesn't know that a recovery has given up its steps.
    anyhow::ensure!(wanted == lineage::of(&node), "the replica is of another log");
    // The verifier then asks another. A leader that can't write is replaced, if a peer can.
    let is_fit = || {
        let status = node.log.status();
        status.disk_trouble.is_none() || status.leader.as_ref() == Some(&node.name)
    };
    anyhow::ensure!(is_fit(), UNFIT);
    let ledger = node.ledger.clone();
    let mut queued = blocking_stream(4, move |send| {
        let send = |supply| send(Frame::encode(&supply));
        if let Err(error) = reads::supply(&ledger, need, send) {
            tracing::debug!(%error, "can't supply a replica");
        }
    });
    loop {
        match timeout(WAIT, queued.recv()).await {
            Ok(Some(frame)) => link.sender.feed_frame(&frame),
            Ok(None) => return Ok(()),
            Err(_) if is_fit() => link.sender.feed(&Supply::Wait),
            Err(_) => anyhow::bail!(UNFIT),
        }
        timeout(STALLED, link.sender.flush()).await??;
    }
}
