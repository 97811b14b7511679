//! A later change may expect the loss of the very prefix that an alarm follows, as when that is
//! withdrawn while its port is down. The finding then stands as it did, so only the steps tell.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Kind, Position};

use super::Alarms;
use super::alarm::Phase;
use crate::cuts::MOST_REPLAYED;
use crate::network_of;

impl Alarms {
    /// Has the alarms examined again whose loss a step after `after` expects, on their own switches.
    pub(super) fn note_retirements(
        &mut self,
        ledger: &Ledger,
        (after, now): (Position, Position),
    ) -> Result<(), Error> {
        let network = network_of(ledger)?;
        let standing = self.alarms.values_mut().filter(|it| it.phase == Phase::Standing);
        let standing = standing.filter_map(|it| {
            Some((it.sequel.clone()?, it.header().resolve(&network)?, &mut it.phase))
        });
        let mut standing = Vec::from_iter(standing);
        let Some(read) = standing.iter().map(|it| it.0.through).min() else { return Ok(()) };
        let after = after.max(read).max(Position(now.0.saturating_sub(MOST_REPLAYED)));
        let after = after.max(ledger.oldest());
        for placed in ledger.steps(after).take(now.0.saturating_sub(after.0) as usize) {
            let placed = placed?;
            for change in &placed.step.changes {
                for meant in change.expect.iter().filter(|it| it.kind == Kind::BlackHole) {
                    for (sequel, header, phase) in &mut standing {
                        if sequel.has(change.switch)
                            && sequel.through < placed.position
                            && meant.matching.holds(header)
                        {
                            **phase = Phase::Due;
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
