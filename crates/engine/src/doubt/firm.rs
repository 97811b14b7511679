//! The findings of one class that hold whatever the doubted tables really say.

use std::collections::BTreeMap;

use hopcheck_model::{Header, Kind, Match, Row, SwitchId, Violation};

use super::Doubt;
use crate::sets::{Bdd, Set};
use crate::walk::{
    Analysis, Class, Comparison, Finding, Mask, Masked, State, Tracer, Vertex, Walker,
};

pub(super) fn mask(doubts: &[Doubt]) -> Mask {
    let mut mask = Mask::default();
    for doubt in doubts {
        mask.rules.entry(doubt.switch).or_default().push((doubt.headers, None));
        mask.ports.extend(doubt.ports.then_some(doubt.switch));
    }
    mask.ports.sort_unstable();
    mask
}

/// The headers for which an entry, which must be a root of the graph, firmly has a finding.
pub(super) fn entry_finding(
    bdd: &mut Bdd,
    masked: &Masked,
    kind: Kind,
    row: Row,
    entry: &State,
) -> Set {
    let Masked { firm, unsure } = masked;
    let vertex = firm.graph.id(entry.vertex(firm.view));
    let set = firm.fate(vertex).finding(bdd, kind, row);
    if row == Row::CutsOff { bdd.minus(set, unsure[vertex]) } else { set }
}

/// Every switch, with these first: witnesses start from the first switch that will do.
pub(super) fn all_switches(class: &Class, first: &[SwitchId]) -> Vec<SwitchId> {
    let all = (0..class.plane.network().switch_slots() as u32).map(SwitchId);
    first.iter().copied().chain(all.filter(|switch| first.binary_search(switch).is_err())).collect()
}

pub(super) struct Firm<'a> {
    /// With only some switches, fewer headers are firmly wanted, and causes mean nothing.
    comparison: &'a Comparison<'a>,
    mask: Mask,
    after: Masked<'a>,
    /// Worked out only if a header isn't firmly wanted after the step.
    before: Option<Analysis<'a>>,
    causes: BTreeMap<Kind, BTreeMap<Finding, Set>>,
}

impl<'a> Firm<'a> {
    pub fn new(walker: &mut Walker, comparison: &'a Comparison<'a>, mask: &Mask) -> Self {
        let mask = mask.clone();
        let after = comparison.sides.after.masked(walker, &mask);
        Self { comparison, mask, after, before: None, causes: BTreeMap::new() }
    }

    /// Those of the headers that firmly have the finding after the step.
    pub fn holding(&mut self, walker: &mut Walker, finding: &Finding, headers: Set) -> Set {
        let Finding::Entry { kind, row, entry } = finding else {
            let firm =
                self.causes(walker, finding.kind()).get(finding).copied().unwrap_or_default();
            return walker.bdd.and(firm, headers);
        };
        let set = entry_finding(&mut walker.bdd, &self.after, *kind, *row, entry);
        walker.bdd.and(set, headers)
    }

    /// Those of the headers that a firm path delivers, on either side.
    pub fn wanted(&mut self, walker: &mut Walker, headers: Set) -> Set {
        let Comparison { sides, starts, .. } = self.comparison;
        let mut unwanted = self.after.firm.undelivered(&mut walker.bdd, &starts.after, headers);
        if !unwanted.is_empty() {
            let before =
                self.before.get_or_insert_with(|| sides.before.masked(walker, &self.mask).firm);
            unwanted = before.undelivered(&mut walker.bdd, &starts.before, unwanted);
        }
        walker.bdd.minus(headers, unwanted)
    }

    /// The firm findings of a kind that name no entry.
    pub fn causes(&mut self, walker: &mut Walker, kind: Kind) -> &BTreeMap<Finding, Set> {
        let (comparison, firm) = (self.comparison, &self.after.firm);
        self.causes.entry(kind).or_insert_with(|| match kind {
            Kind::Loop => firm.cycle_steps(walker, &comparison.starts.after),
            Kind::BlackHole => {
                let entries: Vec<_> =
                    comparison.entries.iter().filter_map(|entry| entry.vertices.after).collect();
                firm.losses(&mut walker.bdd, &entries)
            }
            Kind::Inconsistent | Kind::Intent => BTreeMap::new(),
        })
    }

    /// A witness, made of firm paths, for one of the headers that [`Self::holding`] gave.
    pub fn witness(
        &self,
        bdd: &mut Bdd,
        finding: &Finding,
        headers: Set,
        preferred: Set,
    ) -> Option<(Header, Violation)> {
        let firm = &self.after.firm;
        let best = bdd.and(headers, preferred);
        let header = firm.class.pick(bdd, best).or_else(|| firm.class.pick(bdd, headers))?;
        let allowed =
            |vertex: Vertex| vertex.switch().is_none_or(|switch| !self.mask.has_ports_of(switch));
        let tracer = Tracer { allowed: &allowed, ..Tracer::new(firm, bdd, header) };
        let mut witness = self.comparison.witness(&tracer, finding)?;
        witness.addresses = vec![firm.class.addresses(bdd, headers, &header)];
        Some((header, witness))
    }
}

impl Doubt {
    /// Nothing of the switch can be relied on.
    pub fn all_of(switch: SwitchId) -> Self {
        Self { switch, headers: Match::ANY, ports: true }
    }
}
