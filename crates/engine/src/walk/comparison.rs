//! One class's findings on the two sides of a step.

use hopcheck_model::{Kind, SwitchId, Violation};

use super::{
    Analysis, Class, Fate, Finding, State, Tracer, Vertex, VertexId, Walker, entry_ingresses, gains,
};
use crate::sets::{Bdd, Set};
use crate::store::{Ingress, Side, Sided};

/// An entry that stands for all that share its ingresses, and its vertex on each side where it exists.
pub(crate) struct Entry {
    pub state: State,
    pub vertices: Sided<Option<VertexId>>,
}

/// A class's graphs on both sides, from the starts of some switches.
pub(crate) struct Comparison<'a> {
    pub sides: Sided<Analysis<'a>>,
    /// Entries that only have findings that another of these has too are left out.
    pub entries: Vec<Entry>,
    /// The entries' vertices, then the other starts'.
    pub starts: Sided<Vec<VertexId>>,
    entry_counts: Sided<usize>,
    pub switches: &'a [SwitchId],
}

impl<'a> Comparison<'a> {
    /// Findings are exact if `switches` are all there are. Otherwise only those of entries are.
    pub fn new(walker: &mut Walker, class: &'a Class<'a>, switches: &'a [SwitchId]) -> Self {
        let views = Sided::from_fn(|side| class.plane.view(side));
        let exists = Sided::from_fn(|side| views[side].network.has_vrf(class.dest.vrf));
        let mut ingresses: Vec<(State, Sided<Option<Ingress>>)> = Vec::new();
        switches.iter().for_each(|&switch| entry_ingresses(class.plane, switch, &mut ingresses));
        let roots = Sided::from_fn(|side| {
            let entries = ingresses.iter().filter_map(|(_, ingresses)| ingresses[side]);
            let present = switches.iter().filter(|&&switch| views[side].network.has_switch(switch));
            let starts = entries.chain(present.map(|&switch| Ingress { switch, index: 0 }));
            starts.filter(|_| exists[side]).map(Vertex::Ingress).collect::<Vec<_>>()
        });
        let sides = Sided::from_fn(|side| {
            Analysis::new(walker, views[side], class, roots[side].iter().copied())
        });
        let starts = Sided::from_fn(|side| {
            roots[side].iter().map(|&root| sides[side].graph.id(root)).collect::<Vec<_>>()
        });
        let mut entry_counts = Sided::<usize>::default();
        let entries = ingresses.into_iter().map(|(state, ingresses)| {
            let vertices = Sided::from_fn(|side| {
                ingresses[side].filter(|_| exists[side])?;
                entry_counts[side] += 1;
                Some(starts[side][entry_counts[side] - 1])
            });
            Entry { state, vertices }
        });
        Self { entries: entries.collect(), sides, starts, entry_counts, switches }
    }

    /// Each new finding of an entry, for wanted and unwanted headers alike, among these headers.
    pub fn new_from_entries(&self, bdd: &mut Bdd, kind: Kind, among: Set) -> Vec<(Finding, Set)> {
        let mut found = Vec::new();
        for entry in self.entries.iter().take_while(|_| !among.is_empty()) {
            let fates = Sided::from_fn(|side| {
                entry.vertices[side].map_or(Fate::default(), |at| self.sides[side].fate(at))
            });
            for (_, row) in Fate::ROWS
                .into_iter()
                .filter(|&(own, _)| own == kind && fates.before != fates.after)
            {
                let has = Sided::from_fn(|side| fates[side].finding(bdd, kind, row));
                let new = bdd.minus(has.after, has.before);
                let new = bdd.and(new, among);
                found.extend(
                    (!new.is_empty())
                        .then(|| (Finding::Entry { kind, row, entry: entry.state.clone() }, new)),
                );
            }
        }
        found
    }

    /// Likewise, each new finding that names no entry.
    pub fn new_causes(&self, walker: &mut Walker, kind: Kind, among: Set) -> Vec<(Finding, Set)> {
        let mut causes = |side: Side| {
            let count =
                if kind == Kind::Loop { self.starts[side].len() } else { self.entry_counts[side] };
            gains::causes(walker, &self.sides[side], kind, &self.starts[side][..count])
        };
        let after = if among.is_empty() { Default::default() } else { causes(Side::After) };
        let before = if after.is_empty() { Default::default() } else { causes(Side::Before) };
        let new = after.into_iter().map(|(finding, set)| {
            let new = walker.bdd.minus(set, before.get(&finding).copied().unwrap_or_default());
            (finding, walker.bdd.and(new, among))
        });
        new.filter(|(_, new)| !new.is_empty()).collect()
    }

    /// Those of the headers that no path from one of the starts delivers, on either side.
    pub fn unwanted(&self, bdd: &mut Bdd, headers: Set) -> Set {
        let unwanted = self.sides.before.undelivered(bdd, &self.starts.before, headers);
        self.sides.after.undelivered(bdd, &self.starts.after, unwanted)
    }

    /// A witness of a finding that the tracer's header has after the step.
    pub fn witness(&self, tracer: &Tracer, finding: &Finding) -> Option<Violation> {
        let mut starts: Vec<State> = Vec::new();
        if !matches!(finding, Finding::Entry { .. }) {
            starts.extend(
                self.entries
                    .iter()
                    .filter(|entry| entry.vertices.after.is_some())
                    .map(|entry| entry.state.clone()),
            );
        }
        let entry_count = starts.len();
        if matches!(finding, Finding::On(..) | Finding::Inside(_)) {
            let present = self
                .switches
                .iter()
                .filter(|&&switch| self.sides.after.view.network.has_switch(switch));
            starts.extend(present.map(|&switch| State { switch, arrival: None }));
        }
        tracer.witness(finding, &starts[..entry_count], &starts)
    }
}
