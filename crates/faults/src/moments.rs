//! The moments at which faults open and clear.

use hopcheck_ledger::Placed;
use hopcheck_model::{Moment, Network, Position};

/// The step at this position, or some step before it. At 0 that is the base.
pub(crate) fn before(position: Position, unix_ms: u64) -> Moment {
    Moment { position, or_before: position > Position(0), unix_ms, ..Moment::default() }
}

pub(crate) fn moment_of(placed: &Placed, network: &Network, unix_ms: u64) -> Moment {
    let change = placed.step.changes.first();
    Moment {
        position: placed.position,
        switch: change.map(|change| network.switch_name(change.switch).clone()),
        seq: change.map(|change| change.seq),
        meta: Moment::meta_of(change.and_then(|change| change.meta.as_ref())),
        unix_ms,
        ..Moment::default()
    }
}
