//! Reads a log that no node runs: where it ends, and what it has that a restore or a rollback lost.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use hopcheck_ledger::{Entry, Ledger, LedgerMachine, Placed, Settings};
use hopcheck_log::{StoppedNode, overwritten_in, replay_folder};
use hopcheck_model::json::Json;
use hopcheck_model::{Change, Edit, Expect, Network, Position, Scope};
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
    /// The step's own, beside its changes'.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    expect: Vec<Json<'a, Expect>>,
    /// A later leader has given its position to another step.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    overwritten: bool,
}

impl<'a> Line<'a> {
    fn of(
        network: &'a Network,
        Placed { position, step, .. }: &'a Placed,
        overwritten: bool,
    ) -> Self {
        Self {
            position: *position,
            changes: step.changes.iter().map(|it| Json(network, it)).collect(),
            edits: step.edits.iter().map(|it| Json(network, it)).collect(),
            sets_intents: step.intents.is_some(),
            expect: step.expect.iter().map(|it| Json(network, it)).collect(),
            overwritten,
        }
    }
}

/// Where a list of lost steps began, and what they expected.
#[derive(Default)]
pub struct Listed {
    pub after: Position,
    /// Where the copy's own last restore began, if that is earlier, and may be no part of the new log.
    pub doubt: Option<Position>,
    /// The options of `hopcheck waive` for each.
    pub waivers: BTreeSet<Vec<String>>,
}

impl Listed {
    fn add(
        &mut self,
        network: &Network,
        placed: &Placed,
        is_overwritten: bool,
    ) -> anyhow::Result<String> {
        let step = &placed.step;
        for expect in step.changes.iter().flat_map(|it| &it.expect).chain(&step.expect) {
            let matching = Json(network, &expect.matching).to_string();
            let mut options =
                vec![format!("--kind={}", expect.kind), format!("--match={matching}")];
            options.extend(expect.intent.iter().map(|it| format!("--intent={it}")));
            self.waivers.insert(options);
        }
        Ok(serde_json::to_string(&Line::of(network, placed, is_overwritten))?)
    }
}

fn replayed(folder: &Path, scratch: &Path) -> anyhow::Result<LedgerMachine> {
    let keep_all = Settings { changes: u64::MAX, max_bytes: u64::MAX, ..Settings::default() };
    let mut machine = LedgerMachine::open(scratch, keep_all)?;
    replay_folder(folder, &mut machine)?;
    Ok(machine)
}

/// The log which has set `folder` aside. Its node may be replacing files meanwhile.
fn replayed_around(folder: &Path, scratch: &Path) -> Option<LedgerMachine> {
    (0..3).find_map(|_| replayed(&folder.join(".."), &scratch.join("new")).ok())
}

/// Gives `take` a line of JSON for each step after a position in a log's folder, the oldest first.
/// If that is the last that the new log kept, and the two parted earlier, it begins there. Then come
/// the steps that later leaders have overwritten. The ledgers are built in `scratch`.
pub fn lost_lines(
    folder: &Path,
    after: Position,
    scratch: &Path,
    mut take: impl FnMut(String) -> anyhow::Result<()>,
) -> anyhow::Result<Listed> {
    let runs = overwritten_in(folder)?;
    let is_a_copy = folder.join("segments").is_dir() && folder.join("snapshots").is_dir();
    ensure!(
        is_a_copy || !runs.is_empty(),
        "{} is no copy of a log: it lacks `segments` or `snapshots`",
        folder.display()
    );
    let mut listed = match is_a_copy {
        true => list_copy(folder, after, scratch, &mut take)?,
        false => Listed { after, ..Listed::default() },
    };
    let runs: Vec<_> = runs.iter().map(|it| steps_in(it)).collect::<anyhow::Result<_>>()?;
    let mut around = None;
    for run in runs.iter().filter(|run| run.last().is_some_and(|it| it.position > after)) {
        around = around.or_else(|| replayed_around(folder, scratch));
        let around = around.as_ref().context("the log around this folder can't be read")?;
        let mut network = network_before(&around.ledger(), run[0].position)?;
        for placed in run {
            placed.step.edits.iter().try_for_each(|it| network.apply(it).map(drop))?;
            let is_named = |it: &Change| it.switch.index() < network.switch_slots();
            ensure!(placed.step.changes.iter().all(is_named), "these steps are of another log");
            if placed.position > after {
                take(listed.add(&network, placed, true)?)?;
            }
        }
    }
    Ok(listed)
}

fn steps_in(entries: &[bytes::Bytes]) -> anyhow::Result<Vec<Placed>> {
    let mut steps = Vec::new();
    for entry in entries {
        if let Entry::Batch(batch) | Entry::SentBatch(_, batch) = Entry::decode(entry)? {
            steps.extend(batch.steps);
        }
    }
    Ok(steps)
}

/// If that isn't retained, the latest names every id that it did.
fn network_before(ledger: &Ledger, position: Position) -> anyhow::Result<Network> {
    let then = ledger.tables(&Scope::default(), Position(position.0 - 1)).ok();
    let setup = then.map(|it| it.setup).or(ledger.head().setup).context("its log is empty")?;
    Ok(Network::clone(&setup.network))
}

fn list_copy(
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
        && let Some(new) =
            replayed_around(folder, scratch).map(|it| ancestry_in(&it.ledger().head()))
        && new.has_replaced(&old)
    {
        let is_last_kept = new.restores.last().is_some_and(|it| it.kept_through == after);
        (after, doubt) = (new.early_fork(&old).filter(|_| is_last_kept).unwrap_or(after), None);
    }
    let network = ledger.head().setup.context("this copy of the log is empty")?.network;
    let oldest = ledger.oldest();
    ensure!(after >= oldest, "this copy no longer has the steps through position {oldest}");
    let mut listed = Listed { after, doubt, ..Listed::default() };
    for placed in ledger.steps(after) {
        take(listed.add(&network, &placed?, false)?)?;
    }
    Ok(listed)
}
