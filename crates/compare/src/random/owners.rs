//! Has switches declare some of a case's routed prefixes as their own.

use crate::Case;
use hopcheck_model::{Action, Intent, Match, Must, Op, Owned, Port, Prefix};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(super) fn declare(case: &mut Case, seed: u64) {
    let (mut rng, network) = (ChaCha8Rng::seed_from_u64(seed), case.network.clone());
    let spreads = case.intents.iter_mut().filter(|it| it.must == Must::Spread && it.ports > 1);
    spreads.for_each(|it| it.must = Must::Uplinks);
    if seed.is_multiple_of(5) {
        let (id, must, matching) = ("uplinks".into(), Must::Uplinks, Match::ANY);
        let (from, except, to, via) = Default::default();
        case.intents.push(Intent { id, must, from, matching, except, to, via, ports: 2 });
    }
    let steps = case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes);
    for change in case.base.iter_mut().chain(steps) {
        let is_edge = |port| {
            network.has_switch(change.switch)
                && network.switch(change.switch).ports.get(port) == Some(&Port::Edge)
        };
        let mut declared = Vec::new();
        for op in &change.ops {
            let &Op::SetRoute { vrf, dst, ref action } = op else { continue };
            let delivers = match action {
                Action::Ports(ports) => ports.iter().any(is_edge),
                other => *other == Action::Deliver,
            };
            // Mostly the true owners, so that a step can still break the intent.
            if dst.length() > 0 && rng.random_ratio(if delivers { 24 } else { 1 }, 32) {
                let shorter = dst.length() - u8::from(rng.random_ratio(1, 8));
                let dst = Prefix::new(dst.family(), dst.bits(), shorter);
                let id = rng.random_range(0..6).to_string().into();
                declared.push(Op::SetOwned(Owned { id, vrf, dst }.into()));
            }
        }
        if rng.random_ratio(1, 8) {
            declared.push(Op::DeleteOwned { id: rng.random_range(0..6).to_string().into() });
        }
        change.ops.extend(declared);
    }
}
