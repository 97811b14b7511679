//! Requests to edit the network, and about one switch's recorded changes.

use hopcheck_cluster::message::{EditFile, Reply, Undo};
use hopcheck_cluster::{EditId, EditOutcome, reads};
use hopcheck_ledger::{Error, Ledger, Placement};
use hopcheck_model::{Change, Position, Seq, SwitchId};

use super::requests::{Serving, Stop};
use super::watch;

pub async fn edit(serving: &mut Serving<'_>, file: EditFile) -> Result<(), Stop> {
    let id = serving.office.call(move |leader| leader.edit(file)).await?;
    send_outcome(serving, id).await
}

pub async fn undo(serving: &mut Serving<'_>, undo: Undo) -> Result<(), Stop> {
    // A copy of an undo that is recorded gets its verdict, whatever an edit has removed since.
    let switch = serving.network()?.past_switch_id(&undo.switch);
    let switch = switch.ok_or_else(|| no_switch(&undo.switch))?;
    let id = serving.office.call(move |leader| leader.undo(switch, undo)).await?;
    send_outcome(serving, id).await
}

async fn send_outcome(serving: &mut Serving<'_>, id: EditId) -> Result<(), Stop> {
    match serving.office.until(move |leader| leader.take_edit_outcome(id)).await? {
        EditOutcome::Placed(position) => watch::serve(serving, position, Some(position)).await,
        EditOutcome::NotRecorded(verdict) => serving.send(Reply::NotRecorded(verdict)).await,
    }
}

pub async fn inverse(serving: &mut Serving<'_>, name: &str, seq: Seq) -> Result<(), Stop> {
    let switch = find_switch(serving, name)?;
    let (change, overtaken) =
        serving.read(move |it| reads::next_inverse(it, (switch, seq))).await??;
    serving.send(Reply::Inverse { change: change.into(), overtaken }).await
}

pub async fn changes(
    serving: &mut Serving<'_>,
    name: &str,
    after: Option<Seq>,
) -> Result<(), Stop> {
    const MOST_CHANGES: u64 = 10_000;
    let switch = find_switch(serving, name)?;
    let read = move |ledger: &Ledger| {
        let last = ledger.head_and_cut().1.get(switch.index()).copied().unwrap_or_default();
        let Some(after) = after.filter(|after| *after <= last && last.0 - after.0 <= MOST_CHANGES)
        else {
            return Ok(Reply::Changes { last, changes: None });
        };
        let mut changes: Vec<Change> = Vec::new();
        for seq in (after.0 + 1..=last.0).map(Seq) {
            // An atomic step is read once for all its changes.
            if changes.last().is_some_and(|it| seq <= it.seq) {
                continue;
            }
            match ledger.find(switch, seq)? {
                Placement::Placed { position, .. } => {
                    let mut steps = ledger.steps(Position(position.0 - 1));
                    let step = steps.next().ok_or(Error::Interrupted)??.step;
                    let own = step.changes.iter().filter(|it| it.switch == switch && it.seq >= seq);
                    changes.extend(own.cloned());
                }
                Placement::Skipped => {}
                _ => return Ok(Reply::Changes { last, changes: None }),
            }
        }
        Ok(Reply::Changes { last, changes: Some(changes) })
    };
    let reply = serving.read(read).await?;
    serving.send(reply).await
}

fn find_switch(serving: &Serving<'_>, name: &str) -> Result<SwitchId, Stop> {
    Ok(serving.network()?.switch_id(name).ok_or_else(|| no_switch(name))?)
}

fn no_switch(name: &str) -> String {
    format!("there is no switch {name:?}")
}
