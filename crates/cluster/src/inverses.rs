//! Reads from the ledger what takes a recorded change back.

use hopcheck_gate::{inverse_change, not_recorded};
use hopcheck_ledger::{Error, Ledger, Placement, Query};
use hopcheck_model::{Change, Inverse, Position, Seq, SwitchId, Tables};

use crate::lookups::search_all;

/// The switch's next change, which would take this one back, and how many keys it leaves alone. The
/// text says why there is none.
pub fn next_inverse(
    ledger: &Ledger,
    (switch, seq): (SwitchId, Seq),
    is_whole: bool,
) -> Result<Result<(Change, u64), String>, Error> {
    let (head, seqs) = ledger.head_and_cut();
    let network = &head.setup.ok_or(Error::NoNetwork)?.network;
    let mut inverse = inverse(ledger, (switch, seq), head.position)?.map(|it| it.0);
    inverse.iter_mut().for_each(|it| it.is_whole = is_whole);
    let change = inverse.map(|it| inverse_change(it, seqs[switch.index()].next(), network));
    Ok(change.ok_or_else(|| not_recorded(network.switch_name(switch), seq)))
}

/// As of the position `through`, with the change itself. `None` if the change wasn't recorded by then, or isn't retained.
/// Nor is there one if a rule might go back to the value of an undone change that isn't retained.
pub fn inverse(
    ledger: &Ledger,
    (switch, seq): (SwitchId, Seq),
    through: Position,
) -> Result<Option<(Inverse, Change)>, Error> {
    let Some((position, own, before)) = find(ledger, (switch, seq), through)? else {
        return Ok(None);
    };
    let mut inverse = Inverse::new(&own, &before);
    let mut unread = position..=through;
    loop {
        let (mut note, read_from) = (inverse.noter(), *unread.start());
        let query = Query { switch: Some(switch), positions: unread, ..Query::default() };
        match search_all(ledger, query, |_, it| it.step.changes.iter().for_each(&mut note)) {
            Err(Error::NotRetained { .. }) => return Ok(None),
            searched => searched?,
        }
        drop(note);
        let needed = inverse.earlier_needed();
        let earliest =
            needed.iter().find_map(|&it| find(ledger, (switch, it), read_from).transpose());
        let Some((position, first, before)) = earliest.transpose()? else {
            for seq in needed {
                if ledger.find(switch, seq)? == Placement::NotRetained {
                    return Ok(None);
                }
            }
            return Ok(Some((inverse, own)));
        };
        inverse.start_at(first.seq, &before);
        unread = position..=read_from;
    }
}

/// A retained change's position, the change, and the switch's tables just before it.
fn find(
    ledger: &Ledger,
    (switch, seq): (SwitchId, Seq),
    through: Position,
) -> Result<Option<(Position, Change, Tables)>, Error> {
    let read = |position: Position| {
        let previous = Position(position.0 - 1);
        let mut before = ledger.switch_tables(switch, previous)?;
        let placed = ledger.steps(previous).next().ok_or(Error::Interrupted)??;
        // An atomic step may hold several changes of the switch.
        let own = || placed.step.changes.iter().filter(|it| it.switch == switch);
        own().filter(|it| it.seq < seq).flat_map(|it| &it.ops).for_each(|op| before.apply(op));
        Ok(own().find(|it| it.seq == seq).map(|it| (position, it.clone(), before)))
    };
    match ledger.find(switch, seq)? {
        Placement::Placed { position, .. } if position <= through => match read(position) {
            Err(Error::NotRetained { .. }) => Ok(None),
            read => read,
        },
        _ => Ok(None),
    }
}
