//! What each restore or recovery of the log kept and lost, and the halt of a log that was rolled back.

use std::collections::BTreeSet;
use std::path::Path;

use bytes::Bytes;
use hopcheck_cluster::BlindSpots;
use hopcheck_cluster::message::{Ancestry, LostBranch, Restore};
use hopcheck_faults::stored;
use hopcheck_ledger::{Entry, Error, Head, Ledger, head_of_snapshot};
use hopcheck_log::{Deposed, Term};
use hopcheck_model::Position;
use hopcheck_net::{Config, Role};
use hopcheck_uplink::{LastStep, Reached};
use serde::Deserialize;

use super::leadership::{Event, Leadership};
use super::{LogNode, lineage};
use crate::process::blocking;

const BLOB: &str = "restores";
const LOST_BRANCH: &str = "lost-branch";
const DRILL: &str = "drill";
/// What a gateway or a verifier had heard of this log before its disks went back.
const ROLLED_BACK: &str = "rolled-back";
const FORMAT_VERSION: u8 = 1;

/// The entry that makes a restored log a drill, or the real one again.
pub fn drill_mark(is_drill: bool) -> Bytes {
    Entry::value(DRILL, FORMAT_VERSION, &is_drill).encode()
}

/// What release 0.6.0 kept in its outbox of the cluster that last posted.
#[derive(Deserialize)]
struct Poster {
    generation: u64,
    home: Home,
}

#[derive(Deserialize)]
struct Home {
    cluster: String,
    addresses: BTreeSet<String>,
}

impl Poster {
    fn of(head: &Head) -> Option<Self> {
        stored::decode(head.blobs.get("outbox")?)
    }

    /// Whether the log has been restored elsewhere since, and so was silent under that release.
    fn is_left(&self, config: &Config, generation: u64) -> bool {
        let Home { cluster, addresses } = &self.home;
        let is_home = *cluster == config.cluster
            && config.nodes_with(Role::Log).any(|it| addresses.contains(&it.address));
        self.generation != generation && !is_home
    }
}

/// The cluster that a snapshot of release 0.6.0 is of.
pub fn cluster_named_in(snapshot: &Path) -> Option<String> {
    Some(Poster::of(&head_of_snapshot(snapshot).ok()?)?.home.cluster)
}

/// A drill must not speak for the cluster that it is a copy of.
pub fn is_drill(node: &LogNode) -> bool {
    is_drill_in(&node.ledger.head())
}

pub fn is_drill_in(head: &Head) -> bool {
    head.value(DRILL, FORMAT_VERSION).unwrap_or(false)
}

pub fn ancestry(node: &LogNode) -> Ancestry {
    ancestry_in(&node.ledger.head())
}

pub fn ancestry_in(head: &Head) -> Ancestry {
    let restores = head.value(BLOB, FORMAT_VERSION).unwrap_or_default();
    Ancestry { founded_us: lineage::founded_us(head), restores }
}

/// That of the last restore.
pub fn lost_branch(node: &LogNode) -> Option<LostBranch> {
    let (unix_s, branch): (u64, _) = node.ledger.head().value(LOST_BRANCH, FORMAT_VERSION)?;
    (ancestry(node).restores.last()?.unix_s == unix_s).then_some(branch)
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
    if unix_s > 0 && !head.blobs.contains_key(DRILL) {
        let is_drill = Poster::of(&head).is_some_and(|it| it.is_left(&node.config, unix_s));
        node.log.propose(term, drill_mark(is_drill)).await?;
    }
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
    let head = ledger.head();
    let owed = ledger.owed();
    let is_open = |position| position > head.stored || owed.binary_search(&position).is_ok();
    let steps = ledger.steps(head.settled()).map_while(Result::ok);
    let sure = steps.take_while(|it| it.stamp.is_none() || !is_open(it.position));
    sure.last().map_or(head.settled(), |it| it.position)
}

/// Hears how far a gateway or a verifier knows a log to have got, before anything else that it sends.
/// If this very log lacks that step, the term ends, and no leader serves the log again.
pub async fn hear(
    node: &LogNode,
    leadership: &Leadership,
    reached: Reached,
    its_ancestry: Option<Ancestry>,
) -> Result<(), Deposed> {
    if reached.lineage != lineage::of(node) {
        return note_loss(node, leadership.term, reached, its_ancestry).await;
    }
    if !lacks(node, reached.last).await {
        return Ok(());
    }
    // This leader may have been deposed, and the peer have heard its successor.
    node.log.read_index(leadership.term).await?;
    if lacks(node, reached.last).await {
        let entry = Entry::value(ROLLED_BACK, FORMAT_VERSION, &reached);
        let logging = node.log.propose(leadership.term, entry.encode());
        leadership.send(Event::Failed(Error::Interrupted)).await?;
        logging.await?;
        tracing::error!("{}", halt(node).unwrap_or_default());
        return Err(Deposed);
    }
    Ok(())
}

/// Whether the log ends before this step, or has another at its position. A step whose time isn't
/// known, or can't be read, proves nothing.
async fn lacks(node: &LogNode, step: LastStep) -> bool {
    let (ledger, position) = (node.ledger.clone(), Position(step.position));
    if Some(position) > ledger.reached() {
        return true;
    }
    let Some(heard_us) = step.logged_us else { return false };
    let logged_us = blocking(move || ledger.logged_us(position)).await;
    matches!(logged_us, Ok(Ok(Some(logged_us))) if logged_us != heard_us)
}

/// Why the log can't be served. A recovery or a restore ends that, since it begins another lineage.
pub fn halt(node: &LogNode) -> Option<String> {
    node.ledger.blob(ROLLED_BACK)?;
    let reached: Reached = node.ledger.head().value(ROLLED_BACK, FORMAT_VERSION)?;
    (reached.lineage == lineage::of(node)).then(|| {
        format!(
            "the log nodes' disks have been rolled back: the log had reached position {}, and has \
             lost acknowledged changes. Stop every log node, and give each its current disk or an \
             empty one, even if it is down now. To go on without those changes, see `hopcheck log recover --help`",
            reached.last.position
        )
    })
}

/// Notes how far the log that this one has replaced had got.
async fn note_loss(
    node: &LogNode,
    term: Term,
    old: Reached,
    its_ancestry: Option<Ancestry>,
) -> Result<(), Deposed> {
    let _turn = node.noting_loss.lock().await;
    let (own, through) = (ancestry(node), Position(old.last.position));
    if let Some(after) = its_ancestry.and_then(|it| own.early_fork(&it))
        && let Some(last) = own.restores.last()
        && through > lost_branch(node).map_or(after, |it| it.through)
    {
        let entry = Entry::value(
            LOST_BRANCH,
            FORMAT_VERSION,
            &(last.unix_s, LostBranch { after, through }),
        );
        node.log.propose(term, entry.encode()).await?;
    }
    let Ancestry { founded_us, mut restores } = own;
    if let Some(last) = restores.last_mut()
        && old.lineage.founded_us == founded_us
        && old.lineage.generation < last.unix_s
        && through > last.lost_through.unwrap_or(last.kept_through)
    {
        last.lost_through = Some(through);
        tracing::warn!(after = %last.kept_through, %through, "these positions were lost");
        log(node, term, &restores).await?;
    }
    Ok(())
}
