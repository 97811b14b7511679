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
    let (plane, place) = (class.plane, (class.dest.vrf, class.dest.prefix));
    let counts = |switch, local: &Local| {
        let is_outdated = class.route(Side::After, switch).is_some_and(|(rule, route)| {
            let ports = plane.tables.live_ports(Side::After, switch, rule.action);
            local.is_outdated_by(route.dest.prefix)
                && ports.meets(&analysis.view.wiring(switch).edges)
        });
        local.excuses(end) && !is_outdated
    };
    let mut matches = BTreeMap::<SwitchId, Vec<Match>>::new();
    let local = plane.local.declarations(place.0, place.1);
    for (switch, local) in local.filter(|it| counts(it.0, it.1)) {
        matches.entry(switch).or_default().push(local.matching());
    }
    if matches.is_empty() {
        return Set::NONE;
    }
    let declared = matches.into_iter().map(|(switch, it)| (switch, class.set_of(bdd, &it)));
    let declared = BTreeMap::from_iter(declared);
    let mut excused = bdd.union(&Vec::from_iter(declared.values().copied()));
    let reached = graph.forward(bdd, starts.iter().map(|&it| (it, excused)), |_| true);
    let mut overruling = BTreeMap::new();
    for ending in graph.endings().iter().filter(|it| it.end == End::Delivered) {
        let Some((_, route)) = class.route(Side::After, ending.switch) else { continue };
        let delivered = bdd.and(reached[ending.vertex], ending.set);
        let own = declared.get(&ending.switch).copied().unwrap_or_default();
        let undeclared = bdd.minus(delivered, own);
        if undeclared.is_empty() {
            continue;
        }
        let others = *overruling.entry(route.dest.prefix).or_insert_with_key(|&route| {
            let all = plane.local.overruling(route, place, plane.network(), |it| it.excuses(end));
            class.set_of(bdd, &Vec::from_iter(all.into_iter().map(Local::matching)))
        });
        let claimed = bdd.minus(undeclared, others);
        excused = bdd.minus(excused, claimed);
    }
    excused
}
