//! Reads what was recorded for one switch.

use hopcheck_ledger::{Error, Ledger, Placement};
use hopcheck_model::{Change, Name, Op, Position, Scope, Seq, SwitchId, Targets};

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

/// An agent's claim, with the name that it gives if that is still retained. `None` if another
/// change has its `seq`, as when the claim was lost with a leader.
pub fn claim_at(
    ledger: &Ledger,
    switch: SwitchId,
    seq: Seq,
) -> Result<Option<(Seq, Option<Name>)>, Error> {
    let position = match ledger.find(switch, seq)? {
        Placement::Placed { position, .. } => position,
        Placement::Skipped => return Ok(None),
        _ => return Ok(Some((seq, None))),
    };
    let step = ledger.steps(Position(position.0 - 1)).next().ok_or(Error::Interrupted)??.step;
    let change = step.changes.iter().find(|it| it.switch == switch && it.seq == seq);
    let name = |op: &Op| if let Op::DeleteUnmodelled { id } = op { Some(id.clone()) } else { None };
    let claim = change.filter(|it| it.is_an_agents_resync());
    Ok(claim.map(|it| (seq, it.ops.iter().rev().find_map(name))))
}

/// Whether a rewrite that stood when this change was placed gives packets an address in one of its routes.
/// It reads all the rules, since any may be that rewrite. `None` if the change isn't placed.
pub fn is_rewritten_into(ledger: &Ledger, change: &Change) -> Result<Option<bool>, Error> {
    let Placement::Placed { position, .. } = ledger.find(change.switch, change.seq)? else {
        return Ok(None);
    };
    let mut addresses = Targets::default();
    for rules in ledger.tables(&Scope::everything(), position)? {
        let rules = rules?;
        if !rules.others.is_empty() || rules.actions.iter().any(|it| it.rewrite().is_some()) {
            let targets = rules.iter().flat_map(|(_, op)| op.targets()).map(|it| it.0);
            addresses.extend(targets.filter(|it| it.dst.length() == it.dst.family().width()));
        }
    }
    Ok(Some(change.ops.iter().filter_map(Op::route).any(|it| addresses.has_an_address_in(it.1))))
}
