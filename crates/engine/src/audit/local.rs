//! The losses of one class that local prefixes excuse.
//!
//! No switch speaks for another's addresses. So a header is excused only if all that claim it declare it.

use std::collections::BTreeMap;

use hopcheck_model::{End, Local, Match, SwitchId};

use crate::sets::Set;
use crate::store::{Side, StackId};
use crate::walk::{Analysis, Packet, VertexId, Walker};

/// The headers that may be lost in this way, short of a dead end.
pub(super) fn excused(
    walker: &mut Walker,
    analysis: &Analysis,
    starts: &[VertexId],
    end: End,
) -> Set {
    let (class, bdd) = (analysis.class, &mut walker.bdd);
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
    let mut overruling = BTreeMap::new();
    for ((switch, stack), taken) in takers(walker, analysis, starts, &declared) {
        let (bdd, seen) =
            (&mut walker.bdd, Packet::of(class, stack).map_or(class.dest, |it| it.dest()));
        for (rule, prefix) in plane.tables.forwarding_matches(switch, &seen.into()) {
            let named = *overruling.entry(prefix).or_insert_with(|| {
                let all =
                    plane.local.overruling(prefix, place, plane.network(), |it| it.excuses(end));
                let others =
                    class.set_of(bdd, &Vec::from_iter(all.into_iter().map(Local::matching)));
                let own = class.set_of(bdd, [&Match::route(place.0, prefix)]);
                bdd.minus(own, others)
            });
            let met = class.outermost_in(bdd, stack, [&rule.matching()]);
            let claimed = [named, met].into_iter().fold(taken, |a, b| bdd.and(a, b));
            excused = bdd.minus(excused, claimed);
        }
    }
    excused
}

/// The declared headers that a switch which doesn't declare them delivers. Each is listed for that switch, as
/// it starts and as it is there, and for those that readdress it on its way.
fn takers(
    walker: &mut Walker,
    analysis: &Analysis,
    starts: &[VertexId],
    declared: &BTreeMap<SwitchId, Set>,
) -> Vec<((SwitchId, StackId), Set)> {
    let (graph, bdd, mut takers) = (&analysis.graph, &mut walker.bdd, Vec::new());
    let all = bdd.union(&Vec::from_iter(declared.values().copied()));
    let (reached, mut seeds) =
        (graph.forward(bdd, starts.iter().map(|&it| (it, all)), |_| true), Vec::new());
    for ending in graph.endings().iter().filter(|it| it.end == End::Delivered) {
        let delivered = bdd.and(reached[ending.vertex], ending.set);
        let undeclared =
            bdd.minus(delivered, declared.get(&ending.switch).copied().unwrap_or_default());
        let stacks = [StackId::PLAIN, graph.vertex(ending.vertex).parts().0];
        takers.extend(stacks.map(|stack| ((ending.switch, stack), undeclared)));
        seeds.push((ending.vertex, undeclared));
    }
    let onward =
        (!analysis.class.plane.rewrites.is_empty()).then(|| graph.backward(bdd, seeds, |_| true));
    for (id, onward) in onward.into_iter().flatten().enumerate() {
        let (vertex, own) = (graph.vertex(id), walker.bdd.and(onward, reached[id]));
        let Some(switch) = vertex.switch().filter(|_| !own.is_empty()) else { continue };
        let (actions, _) = walker.actions_at(analysis.view, analysis.class, vertex);
        for (_, set) in actions.into_iter().filter(|it| it.0.readdresses()) {
            takers.push(((switch, vertex.parts().0), walker.bdd.and(own, set)));
        }
    }
    takers.retain(|it| !it.1.is_empty());
    takers.dedup();
    takers
}
