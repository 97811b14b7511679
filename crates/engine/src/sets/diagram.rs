//! Sets of headers that take too many matches of any sort.

use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::Header;
use serde::{Deserialize, Serialize};

use super::bdd::{Bdd, Level, Set};

/// A decision diagram that outlives its [`Bdd`], for headers of one VRF and family.
///
/// It is stored, so the numbers of the levels are a format. Each node is its level and its two branches, and
/// comes after those. They count from 1, since 0 is the empty set.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Diagram {
    nodes: Arc<[(Level, Branch, Branch)]>,
    root: Branch,
}

/// Twice a node's number, and one more for its complement.
type Branch = u32;

impl Diagram {
    pub fn holds(&self, header: &Header) -> bool {
        let mut bdd = Bdd::new();
        let set = bdd.import(self);
        bdd.holds(set, header)
    }

    pub(crate) fn size(&self) -> usize {
        self.nodes.len()
    }
}

impl Bdd {
    /// Equal sets give equal diagrams.
    pub fn export(&self, set: Set) -> Diagram {
        let mut nodes = Vec::new();
        let mut known = HashMap::from_iter([(Set::NONE, 0), (Set::ALL, 1)]);
        let root = self.number(set, &mut nodes, &mut known);
        Diagram { nodes: nodes.into(), root }
    }

    fn number(
        &self,
        set: Set,
        nodes: &mut Vec<(Level, Branch, Branch)>,
        known: &mut HashMap<Set, Branch>,
    ) -> Branch {
        if let Some(&own) = known.get(&set) {
            return own;
        }
        let level = self.level(set);
        let (low, high) = self.branches(set, level);
        let [low, high] = [low, high].map(|it| self.number(it, nodes, known));
        nodes.push((level, low, high));
        let own = 2 * nodes.len() as Branch;
        known.extend([(set, own), (!set, own + 1)]);
        own
    }

    pub fn import(&mut self, diagram: &Diagram) -> Set {
        let set_of = |all: &[Set], branch: Branch| {
            let own = all[branch as usize / 2];
            if branch % 2 == 1 { !own } else { own }
        };
        let mut all = vec![Set::NONE];
        for &(level, low, high) in &*diagram.nodes {
            all.push(self.branch(level, set_of(&all, low), set_of(&all, high)));
        }
        self.spend(diagram.size());
        set_of(&all, diagram.root)
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Family, Interval, Match, Prefix, VrfId};

    use super::*;

    #[test]
    fn a_stored_diagram_keeps_its_meaning() {
        // The first bit of each field in turn is set, unless it is that of `dscp`.
        let nodes = [(296, 1, 0), (280, 0, 2), (264, 0, 4), (256, 0, 6), (128, 0, 8), (0, 0, 10)];
        let stored = Diagram { nodes: nodes.into(), root: 12 };
        let upper = Some(Prefix::new(Family::V4, 1 << 127, 1).into());
        let ports = Interval::new(0x8000, 0xffff);
        let (proto, dscp) = (Interval::new(128, 255), Interval::new(0, 31));
        let matching =
            Match { vrf: None, dst: upper, src: upper, proto, dport: ports, sport: ports, dscp };
        let bdd = &mut Bdd::new();
        let set = bdd.matching(&matching);
        assert_eq!((bdd.import(&stored), bdd.export(set)), (set, stored.clone()));
        let header = bdd.least_header(set, Header::to(VrfId(0), Family::V4, 1 << 127));
        assert!(stored.holds(&header) && !stored.holds(&Header { dscp: 32, ..header }));
    }
}
