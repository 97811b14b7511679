//! Requests to edit the network, and about one switch's recorded changes.

use hopcheck_cluster::message::{EditFile, Reply, Undo, UndoTerms};
use hopcheck_cluster::{EditOutcome, Leader, Order, Taken, changes_of, claim_at, reads};
use hopcheck_ledger::Ledger;
use hopcheck_model::{Change, Origin, Seq, SwitchId};

use super::requests::{Serving, Stop};
use super::watch;

pub async fn edit(serving: &mut Serving<'_>, file: EditFile) -> Result<(), Stop> {
    // It has every acknowledged step, since a quorum has just confirmed that this node leads.
    let came_at = serving.node.ledger.progress().borrow().position;
    let is_gated = file.mode.is_some();
    let (leadership, attempt) = (serving.leadership, file.attempt);
    let pending = leadership.call_when(move |it| it.recalls(attempt), |it| it.edit(file)).await?;
    let outcome = leadership.outcome_of(pending).await?;
    if is_gated
        && let EditOutcome::Placed(position) = outcome
        && let Some(detail) = serving.read(move |it| reads::undoing(it, position, came_at)).await?
    {
        serving.send(Reply::Undone(detail)).await?;
    }
    send_outcome(serving, outcome).await
}

pub async fn undo(serving: &mut Serving<'_>, undo: Undo, terms: UndoTerms) -> Result<(), Stop> {
    let attempt = undo.attempt;
    let begin = move |leader: &mut Leader| leader.undo(undo, terms).map(Taken::AsStep);
    let Taken::AsStep(pending) = serving.obey(Order::Undo, attempt, begin).await? else {
        unreachable!("an undo is a step")
    };
    let outcome = serving.leadership.outcome_of(pending).await?;
    send_outcome(serving, outcome).await
}

async fn send_outcome(serving: &mut Serving<'_>, outcome: EditOutcome) -> Result<(), Stop> {
    match outcome {
        EditOutcome::Placed(position) => watch::serve_step(serving, position).await,
        EditOutcome::NotRecorded(verdict) => serving.send(Reply::NotRecorded(verdict)).await,
    }
}

pub async fn inverse(serving: &mut Serving<'_>, name: &str, seq: Seq) -> Result<(), Stop> {
    let switch = find_switch(serving, name)?;
    let is_whole = serving.leadership.until(move |it| it.needs_whole_inverse(switch, seq)).await?;
    let (change, overtaken) =
        serving.read(move |it| reads::next_inverse(it, (switch, seq), is_whole)).await??;
    serving.send(Reply::Inverse { change: change.into(), overtaken }).await
}

pub async fn changes(
    serving: &mut Serving<'_>,
    name: &str,
    after: Option<Seq>,
) -> Result<(), Stop> {
    let switch = find_switch(serving, name)?;
    let read = move |ledger: &Ledger| {
        let last = ledger.head_and_cut().1.get(switch.index()).copied().unwrap_or_default();
        let changes = after.map(|after| changes_of(ledger, switch, after, last)).transpose()?;
        Ok((last, changes.flatten()))
    };
    let (last, changes) = serving.read(read).await?;
    let mut claim = None;
    if let Some(after) = after
        && let Some(seq) =
            serving.leadership.call(move |leader| leader.latest_claim(switch)).await?
        && after < seq
        && seq <= last
    {
        claim = serving.read(move |ledger| claim_at(ledger, switch, seq)).await?;
    }
    if after.is_some() {
        let ops = changes.iter().flatten().flat_map(|it| &it.ops);
        let routes: std::sync::Arc<[_]> = ops.filter_map(|op| Some(op.route()?.1)).collect();
        let (awaited, rollbacks, (mut is_rewritten_into, may_be)) = (serving.leadership)
            .until(move |it| {
                let is_rewritten_into = routes.iter().any(|&dst| it.rewrites_into(dst));
                let may_be = routes.iter().any(|&dst| it.may_rewrite_into(dst));
                Some((
                    it.awaited_installs(switch)?,
                    it.pending_rollbacks(switch),
                    (is_rewritten_into, may_be),
                ))
            })
            .await?;
        // The leader's targets are merged, and never shrink. Only a proxy needs better, for its own batch.
        if may_be && let Some(batch) = changes.iter().flatten().next().filter(|it| is_a_batch(it)) {
            let batch = batch.clone();
            let read = move |it: &Ledger| hopcheck_cluster::is_rewritten_into(it, &batch);
            is_rewritten_into = serving.read(read).await?.unwrap_or(is_rewritten_into);
        }
        if is_rewritten_into {
            serving.send(Reply::RewrittenInto).await?;
        }
        if !awaited.is_empty() {
            serving.send(Reply::Awaited(awaited)).await?;
        }
        if !rollbacks.is_empty() {
            serving.send(Reply::Rollbacks(rollbacks)).await?;
        }
    }
    serving.send(Reply::Changes { last, changes, claim }).await
}

/// Whether it is several routes that a proxy has gated.
fn is_a_batch(change: &Change) -> bool {
    change.origin == Origin::Proxy && !change.resync && change.ops.len() > 1
}

fn find_switch(serving: &Serving<'_>, name: &str) -> Result<SwitchId, Stop> {
    Ok(serving.network()?.switch_id(name).ok_or_else(|| format!("there is no switch {name:?}"))?)
}
