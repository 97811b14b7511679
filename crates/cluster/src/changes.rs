//! Reads what was recorded for one switch.

use hopcheck_ledger::{Error, Ledger, Placement};
use hopcheck_model::{Change, Position, Seq, SwitchId};

/// A switch's changes in `(after, last]`, unless they are too many, too large or no longer retained.
pub fn changes_of(
    ledger: &Ledger,
    switch: SwitchId,
    after: Seq,
    last: Seq,
) -> Result<Option<Vec<Change>>, Error> {
    const MOST_CHANGES: u64 = 10_000;
    /// Well past what a gateway passes on, which it measures as JSON.
    const MOST_BYTES: usize = 16 << 20;
    if after > last || last.0 - after.0 > MOST_CHANGES {
        return Ok(None);
    }
    let (mut changes, mut bytes) = (Vec::<Change>::new(), 0);
    for seq in (after.0 + 1..=last.0).map(Seq) {
        // An atomic step is read once for all its changes.
        if changes.last().is_some_and(|it| seq <= it.seq) {
            continue;
        }
        let position = match ledger.find(switch, seq)? {
            Placement::Placed { position, .. } => position,
            Placement::Skipped => continue,
            _ => return Ok(None),
        };
        let step = ledger.steps(Position(position.0 - 1)).next().ok_or(Error::Interrupted)??.step;
        for change in step.changes.iter().filter(|it| it.switch == switch && it.seq >= seq) {
            bytes += postcard::to_stdvec(change).expect("a change is plain data").len();
            if bytes > MOST_BYTES {
                return Ok(None);
            }
            changes.push(change.clone());
        }
    }
    Ok(Some(changes))
}
