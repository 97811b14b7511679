//! What each restore or recovery of the log kept, and what it lost.

use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::Context;
use hopcheck_cluster::BlindSpots;
use hopcheck_cluster::message::{Ancestry, Restore};
use hopcheck_ledger::{Entry, Ledger, Query};
use hopcheck_log::{Deposed, Leadership, StoppedNode, Term};
use hopcheck_model::Position;
use hopcheck_net::{Config, Link};
use hopcheck_uplink::Lineage;

use super::{LogNode, lineage};

const BLOB: &str = "restores";
const FORMAT_VERSION: u8 = 1;

pub fn ancestry(node: &LogNode) -> Ancestry {
    let restores = node.ledger.head().value(BLOB, FORMAT_VERSION).unwrap_or_default();
    Ancestry { founded_us: lineage::of(node).founded_us, restores }
}

async fn log(node: &LogNode, term: Term, restores: &[Restore]) -> Result<(), Deposed> {
    let entry = Entry::value(BLOB, FORMAT_VERSION, &restores);
    node.log.propose(term, entry.encode()).await.map(drop)
}

/// Has the first leader after a restore log where that left off, before it gives out a position.
pub async fn note(node: &LogNode, term: Term) -> Result<(), Deposed> {
    let (head, mut restores) = (node.ledger.head(), ancestry(node).restores);
    // Release 0.5.0 noted only the blind spots, and the log has since moved on.
    let noted = restores.last().map_or(0, |it| it.unix_s).max(BlindSpots::generation(&head.blobs));
    let status = node.log.status();
    let unix_s = status.generation();
    if unix_s > noted {
        // A recovered disk's last steps may never have been committed, and the old log have given
        // their positions to others. A verdict is logged only once its step is committed.
        let is_recovery = status.history.is_some_and(|it| it.is_recovery);
        let kept_through = if is_recovery { head.stored } else { settled_through(&node.ledger) };
        tracing::warn!(%kept_through, "the log was restored or recovered; later changes are lost");
        restores.push(Restore { unix_s, kept_through, lost_through: None });
        log(node, term, &restores).await?;
    }
    Ok(())
}

/// The last position whose verdict is stored, or follows from the log. That of a timed step depends
/// on what other switches have reported by then, so the old log may have given it another.
fn settled_through(ledger: &Ledger) -> Position {
    let stored = ledger.head().stored;
    let untimed = ledger.steps(stored).map_while(Result::ok).take_while(|it| it.stamp.is_none());
    untimed.last().map_or(stored, |it| it.position)
}

/// Hears from a gateway or a verifier how far the log that this one has replaced had got.
pub async fn serve_loss(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    let (old, reached): (Lineage, u64) = link.receiver.recv().await?;
    let _turn = node.noting_loss.lock().await;
    let Leadership::Leading(term) = node.log.leadership().borrow().clone() else { return Ok(()) };
    let Ancestry { founded_us, mut restores } = ancestry(&node);
    if let Some(last) = restores.last_mut()
        && old.founded_us == founded_us
        && old.generation < last.unix_s
        && Position(reached) > last.lost_through.unwrap_or(last.kept_through)
    {
        last.lost_through = Some(Position(reached));
        tracing::warn!(after = %last.kept_through, through = reached, "these positions were lost");
        log(&node, term, &restores).await?;
    }
    Ok(())
}

/// The last step of a stopped node's log.
pub struct Kept {
    pub position: Position,
    /// When it was logged, if there is one and that is known.
    pub unix_us: Option<u64>,
}

/// Applies the log of the node `name`, to see where it ends.
pub fn kept_by(config: &Config, name: &str, stopped: &StoppedNode) -> anyhow::Result<Kept> {
    let data_dir = config.node(name)?.data_dir.as_ref().context("it has no `data_dir`")?;
    let mut machine = super::open_ledger(config, data_dir)?;
    stopped.replay(&mut machine)?;
    let (ledger, mut unix_us) = (machine.ledger(), None);
    let position = ledger.head().position;
    let last = Query { positions: position..=position, ..Query::default() };
    ledger.search(&last, |_, record| {
        unix_us = record.unix_us;
        ControlFlow::Break(())
    })?;
    Ok(Kept { position, unix_us })
}
