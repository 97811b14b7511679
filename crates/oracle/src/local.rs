//! The losses that an audit doesn't count, except as dead ends.

use crate::bdd::Bdd;
use crate::graph::{Graph, PerNode};
use crate::sets::Sets;
use hopcheck_model::End;

/// The headers whose loss in this way a local prefix excuses, at each node. Either the node's switch
/// declares them, or some switch does, and none that doesn't delivers them.
pub(crate) fn excused(graph: &Graph, sets: &mut Sets, end: End) -> PerNode {
    let declared = graph.cut.tables.iter().map(|table| {
        let excusing = table.local.values().filter(|it| it.excuses(end));
        sets.first_match(excusing.map(|it| (it.matching(), true)))
    });
    let declared = Vec::from_iter(declared);
    let mut everywhere = sets.any(declared.iter().copied());
    if everywhere == Bdd::FALSE {
        return graph.nothing();
    }
    let own = Vec::from_iter(graph.nodes.iter().map(|it| declared[it.state.switch.index()]));
    for (delivered, &own) in deliveries(graph, sets).into_iter().zip(&own) {
        let undeclared = sets.minus(delivered, own);
        everywhere = sets.minus(everywhere, undeclared);
    }
    own.into_iter().map(|own| sets.or(own, everywhere)).collect()
}

/// The headers that come to each node from some start, and are delivered right there.
fn deliveries(graph: &Graph, sets: &mut Sets) -> PerNode {
    let started = graph.reached(sets, graph.starts.iter().map(|it| it.node), Bdd::TRUE);
    let here = graph.ending(sets, |_, end, _| end == End::Delivered);
    started.into_iter().zip(here).map(|(started, here)| sets.and(started, here)).collect()
}
