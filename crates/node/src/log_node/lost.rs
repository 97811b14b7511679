//! Reads a log that no node runs: where it ends, and what it has that a restore lost.

use std::path::Path;

use anyhow::{Context, ensure};
use hopcheck_cluster::message::Ancestry;
use hopcheck_ledger::{LedgerMachine, Placed, Settings};
use hopcheck_log::{StoppedNode, replay_folder};
use hopcheck_model::json::Json;
use hopcheck_model::{Change, Edit, Network, Position};
use hopcheck_net::Config;
use serde::Serialize;

use super::restores::ancestry_in;

/// How a stopped node's log ends.
pub struct Kept {
    pub position: Position,
    /// When it was logged, if there is one and that is known.
    pub unix_us: Option<u64>,
    pub has_webhooks: bool,
}

/// Applies the log of the node `name`, to see where it ends.
pub fn kept_by(config: &Config, name: &str, stopped: &StoppedNode) -> anyhow::Result<Kept> {
    let data_dir = config.node(name)?.data_dir.as_ref().context("it has no `data_dir`")?;
    let mut machine = super::open_ledger(config, data_dir)?;
    stopped.replay(&mut machine)?;
    let ledger = machine.ledger();
    let position = ledger.head().position;
    let has_webhooks = !super::alerts::settings(&ledger).urls().is_empty();
    Ok(Kept { position, unix_us: ledger.logged_us(position)?, has_webhooks })
}

#[derive(Serialize)]
struct Line<'a> {
    position: Position,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    changes: Vec<Json<'a, Change>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    edits: Vec<Json<'a, Edit>>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    sets_intents: bool,
}

impl<'a> Line<'a> {
    fn of(network: &'a Network, Placed { position, step, .. }: &'a Placed) -> Self {
        Self {
            position: *position,
            changes: step.changes.iter().map(|it| Json(network, it)).collect(),
            edits: step.edits.iter().map(|it| Json(network, it)).collect(),
            sets_intents: step.intents.is_some(),
        }
    }
}

/// Where a list of lost steps began.
pub struct Listed {
    pub after: Position,
    /// Where the copy's own last restore began, if that is earlier, and may be no part of the new log.
    pub doubt: Option<Position>,
}

fn replayed(folder: &Path, scratch: &Path) -> anyhow::Result<LedgerMachine> {
    let keep_all = Settings { changes: u64::MAX, max_bytes: u64::MAX, ..Settings::default() };
    let mut machine = LedgerMachine::open(scratch, keep_all)?;
    replay_folder(folder, &mut machine)?;
    Ok(machine)
}

/// That of the log which has set `folder` aside. Its node may be replacing files meanwhile.
fn ancestry_around(folder: &Path, scratch: &Path) -> Option<Ancestry> {
    let machine = (0..3).find_map(|_| replayed(&folder.join(".."), scratch).ok())?;
    Some(ancestry_in(&machine.ledger().head()))
}

/// Gives `take` a line of JSON for each step after a position in a log's folder, the oldest first.
/// If that is the last that the new log kept, and the two parted earlier, it begins there. The ledgers
/// are built in `scratch`.
pub fn lost_lines(
    folder: &Path,
    mut after: Position,
    scratch: &Path,
    mut take: impl FnMut(String) -> anyhow::Result<()>,
) -> anyhow::Result<Listed> {
    let machine = replayed(folder, scratch)?;
    let ledger = machine.ledger();
    let old = ancestry_in(&ledger.head());
    let mut doubt = old.restores.last().map(|it| it.kept_through).filter(|it| *it < after);
    if !old.restores.is_empty()
        && let Some(new) = ancestry_around(folder, &scratch.join("new"))
        && new.has_replaced(&old)
    {
        let is_last_kept = new.restores.last().is_some_and(|it| it.kept_through == after);
        (after, doubt) = (new.early_fork(&old).filter(|_| is_last_kept).unwrap_or(after), None);
    }
    let network = ledger.head().setup.context("this copy of the log is empty")?.network;
    let oldest = ledger.oldest();
    ensure!(after >= oldest, "this copy no longer has the steps through position {oldest}");
    for placed in ledger.steps(after) {
        take(serde_json::to_string(&Line::of(&network, &placed?))?)?;
    }
    Ok(Listed { after, doubt })
}
