//! Changes that write several nested prefixes of one switch at once.
//!
//! A class leaves much to the proof of the prefixes around it. When one step changes both, each half may hide
//! the other from the proof's upkeep. The other generators seldom draw such a step.

use super::{Draw, Features};
use crate::Case;
use hopcheck_model::{Action, Change, Name, Op, Prefix, Seq, SwitchId, VrfId};
use rand::prelude::*;

/// Adds such routes to a case's base, and to many of its changes.
pub(crate) fn add_nested_routes(case: &mut Case, seed: u64) {
    let mut draw = Draw::new(SeedableRng::seed_from_u64(!seed), seed, Features::default());
    let routes = case.base.iter().flat_map(|it| &it.ops).filter_map(Op::route);
    let mut routes = Vec::from_iter(routes);
    routes.sort_unstable();
    routes.dedup();
    let Some((&(vrf, middle), networks)) = routes.choose(&mut draw.rng).zip(case.networks()) else {
        return;
    };
    routes.retain(|it| it.0 == vrf && (it.1.covers(middle) || middle.covers(it.1)));
    routes.shuffle(&mut draw.rng);
    let count = draw.one_of(&[2, 3, 3, 4]);
    let mut prefixes = Vec::from_iter(routes.iter().take(count).map(|it| it.1));
    while prefixes.len() < count {
        let outer = draw.one_of(&prefixes);
        prefixes.push(draw.inside(outer));
    }

    draw.network = (*case.network).clone();
    for switch in draw.several(0, 5, Draw::switch) {
        case.base.push(Change::new(switch, Seq(0), draw.nested_ops(switch, vrf, &prefixes)));
    }
    let share = draw.one_of(&[0.2, 0.6, 1.0]);
    for (turn, network) in case.turns.iter_mut().zip(networks) {
        draw.network = network;
        for change in &mut turn.step.changes {
            if draw.network.has_vrf(vrf) && draw.chance(share) {
                change.ops.extend(draw.nested_ops(change.switch, vrf, &prefixes));
            }
        }
    }
}

impl Draw {
    fn nested_ops(&mut self, switch: SwitchId, vrf: VrfId, prefixes: &[Prefix]) -> Vec<Op> {
        let op = |&dst| match self.below(3) {
            0 => None,
            1 => Some(Op::DeleteRoute { vrf, dst }),
            _ => Some(Op::SetRoute { vrf, dst, action: self.end_or_link(switch) }),
        };
        prefixes.iter().filter_map(op).collect()
    }

    fn end_or_link(&mut self, switch: SwitchId) -> Action {
        let ports: Vec<Name> = match self.below(10) {
            0 | 1 => return Action::Discard,
            2 => return Action::Deny,
            3 => return Action::Deliver,
            4..7 => self.network.switch(switch).edge_ports().cloned().collect(),
            _ => self.links(switch).into_iter().map(|it| it.0).collect(),
        };
        if ports.is_empty() { Action::Deliver } else { Action::Ports(self.some_of(&ports)) }
    }
}
