//! The losses of one class that local prefixes excuse.
//!
//! No switch speaks for another's addresses. So a header is excused only if all that claim it declare it.

use std::collections::BTreeMap;

use hopcheck_model::{End, Local, Match, SwitchId};

use crate::sets::{Bdd, Set};
use crate::store::Side;
use crate::walk::{Analysis, VertexId};

/// The headers that may be lost in this way, short of a dead end.
pub(super) fn excused(bdd: &mut Bdd, analysis: &Analysis, starts: &[VertexId], end: End) -> Set {
    let (class, graph) = (analysis.class, &analysis.graph);
    let mut matches = BTreeMap::<SwitchId, Vec<Match>>::new();
    let local = class.plane.local.declarations(class.dest.vrf, class.dest.prefix);
    for (switch, local) in local.filter(|it| it.1.excuses(end)) {
        matches.entry(switch).or_default().push(local.matching());
    }
    if matches.is_empty() {
        return Set::NONE;
    }
    let whole = Match::route(class.dest.vrf, class.dest.prefix);
    let around = Vec::from_iter(matches.values().flatten().copied().filter(|it| it.covers(&whole)));
    let declared = matches.into_iter().map(|(switch, it)| (switch, class.set_of(bdd, &it)));
    let declared = BTreeMap::from_iter(declared);
    let mut excused = bdd.union(&Vec::from_iter(declared.values().copied()));
    let reached = graph.forward(bdd, starts.iter().map(|&it| (it, excused)), |_| true);
    let claims = |switch| {
        class.route(Side::After, switch).is_some_and(|(_, route)| {
            let route = (class.dest.vrf, route.dest.prefix);
            Local::is_claimed_by(route, around.iter().copied())
                || class.plane.local.fill(route, |it| it.excuses(end))
        })
    };
    for ending in graph.endings().iter().filter(|it| it.end == End::Delivered && claims(it.switch))
    {
        let delivered = bdd.and(reached[ending.vertex], ending.set);
        let own = declared.get(&ending.switch).copied().unwrap_or_default();
        let undeclared = bdd.minus(delivered, own);
        excused = bdd.minus(excused, undeclared);
    }
    excused
}
