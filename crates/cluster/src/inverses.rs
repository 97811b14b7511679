//! Reads from the ledger what takes a recorded change back.

use hopcheck_gate::{inverse_change, not_recorded};
use hopcheck_ledger::{Error, Ledger, Placement, Query};
use hopcheck_model::{Change, Inverse, Position, Seq, SwitchId};

use crate::lookups::search_all;

/// The switch's next change, which would take this one back, and how many keys it leaves alone. The
/// text says why there is none.
pub fn next_inverse(
    ledger: &Ledger,
    (switch, seq): (SwitchId, Seq),
) -> Result<Result<(Change, u64), String>, Error> {
    let (head, seqs) = ledger.head_and_cut();
    let network = &head.setup.ok_or(Error::NoNetwork)?.network;
    let inverse = inverse(ledger, (switch, seq), head.position)?;
    let change = inverse.map(|it| inverse_change(it, seqs[switch.index()].next(), network));
    Ok(change.ok_or_else(|| not_recorded(network.switch_name(switch), seq)))
}

/// As of the position `through`. `None` if the change wasn't recorded by then, or isn't retained.
pub fn inverse(
    ledger: &Ledger,
    (switch, seq): (SwitchId, Seq),
    through: Position,
) -> Result<Option<Inverse>, Error> {
    match ledger.find(switch, seq)? {
        Placement::Placed { position, .. } if position <= through => {
            match read(ledger, (switch, seq), position, through) {
                Err(Error::NotRetained { .. }) => Ok(None),
                read => read.map(Some),
            }
        }
        _ => Ok(None),
    }
}

fn read(
    ledger: &Ledger,
    (switch, seq): (SwitchId, Seq),
    position: Position,
    through: Position,
) -> Result<Inverse, Error> {
    let previous = Position(position.0 - 1);
    let mut before = ledger.switch_tables(switch, previous)?;
    let placed = ledger.steps(previous).next().ok_or(Error::Interrupted)??;
    // An atomic step may hold several changes of the switch.
    let own = || placed.step.changes.iter().filter(|it| it.switch == switch);
    own().filter(|it| it.seq < seq).flat_map(|it| &it.ops).for_each(|op| before.apply(op));
    let mut after = before.clone();
    own().filter(|it| it.seq == seq).flat_map(|it| &it.ops).for_each(|op| after.apply(op));

    let mut inverse = Inverse::new(switch, seq, &before, &after);
    let mut overtaking = inverse.overtaking();
    // An undo that left some keys alone doesn't cancel its change for those.
    overtaking.note_ops(&after.ops_to_reach(&ledger.switch_tables(switch, through)?));
    let query = Query { switch: Some(switch), positions: position..=through, ..Query::default() };
    search_all(ledger, query, |_, record| {
        record.step.changes.iter().rev().for_each(|change| overtaking.note_change(change));
    })?;
    inverse.leave_out(overtaking.finish());
    Ok(inverse)
}
