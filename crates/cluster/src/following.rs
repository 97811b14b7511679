//! Keeps an index of rules other than routes up with a ledger.

use hopcheck_ledger::{Base, Error, Head, Ledger};
use hopcheck_model::{Position, Step};

/// Past this many steps it is quicker to read the tables.
const MOST_STEPS: u64 = 1 << 20;
const PAGE: u64 = 4096;

/// Whether an index of this base and position is best brought up to date by [`follow`].
pub fn can_follow(ledger: &Ledger, head: &Head, base: Base, position: Position) -> bool {
    base == head.base
        && position >= ledger.oldest()
        && head.position.0.saturating_sub(position.0) <= MOST_STEPS
}

/// Hands over the steps in between, but for plain changes of routes.
pub fn follow(
    ledger: &Ledger,
    (mut after, through): (Position, Position),
    mut take: impl FnMut(Position, &Step),
) -> Result<(), Error> {
    while after < through {
        let last = through.min(Position(after.0 + PAGE));
        let (steps, reached) = ledger.sift_steps(after, last, |_, _, _| false)?;
        if reached == after {
            return Err(Error::Interrupted);
        }
        steps.iter().for_each(|placed| take(placed.position, &placed.step));
        after = reached;
    }
    Ok(())
}
