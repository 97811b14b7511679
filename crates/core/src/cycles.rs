//! The steps of cycles.

use foldhash::HashMap;
use hopcheck_tables::{PortId, Side};

use crate::graph::{Arc, Ends, Graph, NodeId};

/// An arc that lies on a cycle, or a rewrite that overflows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CycleStep {
    pub from: NodeId,
    /// `None` for an overflow.
    pub arc: Option<Arc>,
}

impl CycleStep {
    pub fn port(self) -> Option<PortId> {
        self.arc.and_then(|arc| arc.port)
    }
}

pub(crate) fn depth(graph: &Graph, id: NodeId) -> usize {
    graph.packet(graph.node(id).packet).outer.len()
}

/// The steps among nodes that lead only to each other. A step counts only on a cycle on which the
/// stack of headers gets no lower than it is before the step.
pub(crate) fn cycle_steps(graph: &mut Graph, side: Side, nodes: &[NodeId]) -> Vec<CycleStep> {
    let places: HashMap<NodeId, usize> = nodes.iter().copied().zip(0..).collect();
    let arcs: Vec<_> = nodes.iter().map(|&id| graph.arcs(side, id)).collect();
    let depths: Vec<usize> = nodes.iter().map(|&id| depth(graph, id)).collect();
    let overflows = nodes.iter().filter(|&&id| graph.hop(side, id).ends.contains(Ends::OVERFLOW));
    let mut steps: Vec<_> = overflows.map(|&from| CycleStep { from, arc: None }).collect();
    for floor in 0..=depths.iter().copied().max().unwrap_or(0) {
        let next = |place: usize| {
            let all = arcs[place].iter().map(|arc| places[&arc.to]);
            all.filter(|&to| depths[to] >= floor)
        };
        let component = components(nodes.len(), next);
        for place in (0..nodes.len()).filter(|&place| depths[place] == floor) {
            let is_round = |arc: &&Arc| {
                depths[places[&arc.to]] >= floor && component[places[&arc.to]] == component[place]
            };
            let round = arcs[place].iter().filter(is_round);
            steps.extend(round.map(|&arc| CycleStep { from: nodes[place], arc: Some(arc) }));
        }
    }
    steps
}

/// Tarjan's strongly connected components: for each vertex, one that names its component.
pub(crate) fn components<I: Iterator<Item = usize>>(
    count: usize,
    next: impl Fn(usize) -> I,
) -> Vec<usize> {
    const UNSET: usize = usize::MAX;
    let (mut order, mut low, mut component) =
        (vec![UNSET; count], vec![0; count], vec![UNSET; count]);
    let (mut open, mut path, mut entered) = (Vec::new(), Vec::<(usize, I)>::new(), 0);
    for root in 0..count {
        let mut entering = Some(root).filter(|&root| order[root] == UNSET);
        loop {
            if let Some(vertex) = entering.take() {
                (order[vertex], low[vertex], entered) = (entered, entered, entered + 1);
                open.push(vertex);
                path.push((vertex, next(vertex)));
            }
            let Some((vertex, rest)) = path.last_mut() else { break };
            let vertex = *vertex;
            match rest.next() {
                Some(to) if order[to] == UNSET => entering = Some(to),
                Some(to) if component[to] == UNSET => low[vertex] = low[vertex].min(order[to]),
                Some(_) => {}
                None => {
                    path.pop();
                    path.last().into_iter().for_each(|it| low[it.0] = low[it.0].min(low[vertex]));
                    while low[vertex] == order[vertex] && component[vertex] == UNSET {
                        component[open.pop().expect("the vertex itself is open")] = vertex;
                    }
                }
            }
        }
    }
    component
}
