//! The losses of one class that local prefixes excuse.
//!
//! A declaration speaks for its own switch: for what that loses, and for what it delivers. So another
//! switch's loss is excused only if every switch that delivers the header declares it.

use std::collections::BTreeMap;

use hopcheck_model::{End, Match, SwitchId};

use crate::sets::{Bdd, Set};
use crate::walk::{Analysis, VertexId};

/// For one way of being lost, short of a dead end.
#[derive(Default)]
pub(super) struct Excused {
    everywhere: Set,
    declared: BTreeMap<SwitchId, Set>,
}

impl Excused {
    pub fn new(bdd: &mut Bdd, analysis: &Analysis, starts: &[VertexId], end: End) -> Self {
        let (class, graph) = (analysis.class, &analysis.graph);
        let mut matches = BTreeMap::<SwitchId, Vec<Match>>::new();
        let local = class.plane.local.declarations(class.dest.vrf, class.dest.prefix);
        for (switch, local) in local.filter(|it| it.1.excuses(end)) {
            matches.entry(switch).or_default().push(local.matching());
        }
        if matches.is_empty() {
            return Self::default();
        }
        let declared = matches.into_iter().map(|(switch, it)| (switch, class.set_of(bdd, &it)));
        let declared = BTreeMap::from_iter(declared);
        let mut everywhere = bdd.union(&Vec::from_iter(declared.values().copied()));
        let reached = graph.forward(bdd, starts.iter().map(|&it| (it, everywhere)), |_| true);
        for ending in graph.endings().iter().filter(|it| it.end == End::Delivered) {
            let delivered = bdd.and(reached[ending.vertex], ending.set);
            let own = declared.get(&ending.switch).copied().unwrap_or_default();
            let undeclared = bdd.minus(delivered, own);
            everywhere = bdd.minus(everywhere, undeclared);
        }
        Self { everywhere, declared }
    }

    /// The headers that a switch may lose are those of either set.
    pub fn at(&self, switch: SwitchId) -> [Set; 2] {
        [self.everywhere, self.declared.get(&switch).copied().unwrap_or_default()]
    }
}
