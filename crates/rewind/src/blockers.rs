//! Names the stale switches that a suspicion waits for, so that the others don't bring it back.

use hopcheck_engine::Engine;
use hopcheck_model::{Kind, Row, SwitchId, Violation};
use hopcheck_order::review::Review;

/// Those on the witness's paths, or those that alone make its header wanted. Otherwise it may be any.
pub(crate) fn of(
    witness: &Violation,
    until_us: u64,
    review: &Review,
    engine: &Engine,
) -> Vec<SwitchId> {
    let stale: Vec<_> = review.unsure.iter().filter(|it| it.1 < until_us).map(|it| it.0).collect();
    let network = engine.network();
    let hops = witness.hops().filter_map(|hop| network.switch_id(&hop.switch));
    let passed: Vec<SwitchId> = hops.filter(|it| stale.contains(it)).collect();
    if !passed.is_empty() {
        return passed;
    }
    let needs_wanted = witness.kind == Kind::BlackHole && witness.finding != Some(Row::DeadEnd);
    let header = witness.header.resolve(network).filter(|_| needs_wanted && !engine.has_rewrites());
    let homes = header.map_or(Vec::new(), |header| engine.deliverers(&header));
    if !homes.is_empty() && homes.iter().all(|it| stale.contains(it)) { homes } else { stale }
}
