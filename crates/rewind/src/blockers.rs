//! Names the stale switches that a suspicion waits for, so that the others don't bring it back.

use hopcheck_engine::Engine;
use hopcheck_model::{Kind, Row, SwitchId, Violation};
use hopcheck_order::review::{Found, Review, Task};

use crate::history::History;

/// No longer prefix spans many shards.
const WIDE_BITS: u8 = 8;

impl History {
    pub(crate) fn name_blockers(&self, found: &mut [Found], review: &Review, engine: &Engine) {
        for Found { position, judgement, blockers, is_wide, .. } in found {
            let Some(own) = self.get(*position).map(|it| it.unpack()) else { continue };
            *is_wide = own
                .reach
                .iter()
                .any(|it| it.dst.is_none_or(|dst| dst.enclosing().length() <= WIDE_BITS));
            let stale = review.stale_for(own.stamp.at_us);
            for witness in &judgement.suspected {
                let named = surely_blocking(witness, &stale, engine);
                blockers.extend(match review.task {
                    Task::Rewind { .. } => named.unwrap_or_else(|| stale.clone()),
                    // In time order it may be firm already, and then waits only for its own switch.
                    _ => named.filter(|_| !own.stamp.is_late()).unwrap_or_else(|| {
                        own.step.changes.iter().map(|change| change.switch).collect()
                    }),
                });
            }
        }
    }
}

/// The stale switches on the witness's paths, or else those that alone make its header wanted.
fn surely_blocking(
    witness: &Violation,
    stale: &[SwitchId],
    engine: &Engine,
) -> Option<Vec<SwitchId>> {
    let network = engine.network();
    let hops = witness.hops().filter_map(|hop| network.switch_id(&hop.switch));
    let passed: Vec<SwitchId> = hops.filter(|it| stale.contains(it)).collect();
    if !passed.is_empty() {
        return Some(passed);
    }
    let needs_wanted = witness.kind == Kind::BlackHole && witness.finding != Some(Row::DeadEnd);
    let header =
        witness.header.resolve(network).filter(|_| needs_wanted && !engine.has_rewrites())?;
    let homes = engine.deliverers(&header);
    (!homes.is_empty() && homes.iter().all(|it| stale.contains(it))).then_some(homes)
}
