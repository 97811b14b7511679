//! Says when an expected change is taken back: when a later step gives a rule, a port or a link the
//! value that it had before.
//!
//! Any other value leaves the change standing, so an ACL may be edited or resynced. What that does to its
//! faults is for the engine to say.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Engine, Site};
use hopcheck_model::{
    Change, Edit, Filter, KeyRange, Name, Network, Op, Port, Scope, Seq, Step, SwitchId, Tables,
    Targets,
};
use serde::{Deserialize, Serialize};

use super::ranges::{as_prefixes, destinations, difference, intersection, union};

/// By the digest of what would take each back, and then by the name of its change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Writes(BTreeMap<u64, BTreeMap<u64, Reach>>);

/// The destinations that a write bears on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Reach(#[serde(with = "as_prefixes")] Scope);

/// What a step really alters.
pub(super) struct Alteration {
    /// As far as the step writes them, before it and after it.
    tables: BTreeMap<SwitchId, [Tables; 2]>,
    edits: Vec<Edit>,
    undoing_edits: Vec<Edit>,
}

#[derive(Default)]
struct Undoing {
    /// The write goes on as these: a filter has only been renamed, or a link's far end is still down.
    heirs: Vec<u64>,
    link: Option<[Name; 2]>,
}

/// A write that has been taken back.
pub(super) struct TakenBack {
    pub reach: Scope,
    /// The switches at the ends of the link that it had shut.
    link: Option<[Name; 2]>,
}

impl Undoing {
    fn of_a_shut(switch: SwitchId, port: &Name, after: &Engine) -> Self {
        let network = after.network();
        let own = network.has_switch(switch).then(|| network.switch(switch).ports.get(port));
        let Some(Some(Port::Link { peer, peer_port })) = own else { return Self::default() };
        let far_up = Op::SetPort { port: peer_port.clone(), up: true };
        Self {
            heirs: Vec::from_iter((!after.has(*peer, &far_up)).then(|| digest(*peer, &far_up))),
            link: Some([switch, *peer].map(|it| network.switch_name(it).clone())),
        }
    }
}

impl TakenBack {
    /// A link that is back brings routes back only to its own switches.
    pub fn bears_on(&self, site: &Site) -> bool {
        match (&self.link, site) {
            (Some(ends), Site::Loss(switch)) => ends.contains(switch),
            _ => true,
        }
    }
}

impl Alteration {
    /// Ask before applying it.
    pub fn of(step: &Step, engine: &Engine) -> Self {
        let known = step.changes.iter().filter(|it| engine.network().has_switch(it.switch));
        let known = known.map(|it| Change::new(it.switch, Seq(0), it.ops.clone()));
        let own = Step { changes: known.collect(), edits: step.edits.clone(), ..Step::default() };
        let (undo, mut tables) = (engine.inverse(&own), BTreeMap::<_, [Tables; 2]>::new());
        // Each of these restores the present state, so a `clear` among them mustn't undo the others.
        for (switch, op) in undo.ops().filter(|it| *it.1 != Op::Clear) {
            tables.entry(switch).or_default().iter_mut().for_each(|it| it.apply(op));
        }
        step.ops().for_each(|(switch, op)| tables.entry(switch).or_default()[1].apply(op));
        Self { tables, edits: step.edits.clone(), undoing_edits: undo.edits }
    }

    /// It may take back writes with these digests.
    fn undoing(&self, after: &Engine) -> Vec<(u64, Undoing)> {
        let plain = |it| (digest_of_edit(it), Undoing::default());
        let mut all = Vec::from_iter(self.edits.iter().map(plain));
        for (&switch, [old, new]) in &self.tables {
            for op in old.ops_to_reach(new) {
                let own = match &op {
                    Op::DeleteFilter { id } => {
                        let added =
                            new.filters.values().filter(|it| !old.filters.contains_key(&it.id));
                        let heirs = added.filter(|it| may_replace(it, &old.filters[id]));
                        let heirs =
                            heirs.map(|it| digest(switch, &Op::DeleteFilter { id: it.id.clone() }));
                        Undoing { heirs: heirs.collect(), link: None }
                    }
                    Op::SetPort { port, up: true } => Undoing::of_a_shut(switch, port, after),
                    _ => Undoing::default(),
                };
                all.push((digest(switch, &op), own));
            }
        }
        all
    }

    /// The digests of what would take it back, each with its own destinations unless it has all.
    fn writes(&self, network: &Network) -> Vec<(u64, Option<Scope>)> {
        let mut all =
            Vec::from_iter(self.undoing_edits.iter().map(|it| (digest_of_edit(it), None)));
        for (&switch, sides @ [old, new]) in &self.tables {
            let of_filter = |id| {
                let both = sides.iter().filter_map(|it| it.filters.get(id));
                union(&Vec::from_iter(both.map(|it| destinations(&it.matching, network))))
            };
            let undoing = new.ops_to_reach(old);
            for op in &undoing {
                let own = match op {
                    &Op::SetRoute { vrf, dst, .. } | &Op::DeleteRoute { vrf, dst } => {
                        Some(KeyRange::of(vrf, dst).into())
                    }
                    Op::SetFilter(filter) => Some(of_filter(&filter.id)),
                    Op::DeleteFilter { id } => Some(of_filter(id)),
                    Op::SetPort { .. } | Op::SetGroup { .. } | Op::DeleteGroup { .. } => None,
                    _ => continue,
                };
                all.push((digest(switch, op), own));
            }
        }
        all
    }
}

fn may_replace(new: &Filter, old: &Filter) -> bool {
    (new.stage, &new.action) == (old.stage, &old.action) && new.matching.overlaps(&old.matching)
}

impl Writes {
    /// Adds an expected step's, for the destinations that it has `touched`. Some of those it reaches only
    /// by rewrites to the `targets`, and some that are `rewritten` it may reach both ways.
    pub fn add(
        &mut self,
        change: u64,
        (alteration, network): (&Alteration, &Network),
        touched: &Scope,
        (targets, rewritten): (&Targets, &Scope),
    ) {
        let all = alteration.writes(network);
        let direct = union(all.iter().filter_map(|it| it.1.as_ref()));
        let indirect = union([&difference(touched, &direct), &intersection(touched, rewritten)]);
        let targets = targets.scope(network.vrf_slots());
        for (digest, own) in all {
            let reach = own.map_or(touched.clone(), |own| {
                let is_a_target = !intersection(&own, &targets).ranges().is_empty();
                union(
                    [&intersection(&own, touched)]
                        .into_iter()
                        .chain(is_a_target.then_some(&indirect)),
                )
            });
            self.insert(digest, change, &reach);
        }
    }

    pub fn insert(&mut self, digest: u64, change: u64, reach: &Scope) {
        if !reach.ranges().is_empty() {
            let Reach(own) = self.0.entry(digest).or_default().entry(change).or_default();
            *own = union([&*own, reach]);
        }
    }

    /// False if it surely takes none back.
    pub fn may_be_taken_back_by(&self, step: &Step) -> bool {
        !self.0.is_empty()
            && (step
                .ops()
                .any(|(switch, op)| *op == Op::Clear || self.0.contains_key(&digest(switch, op)))
                || step.edits.iter().any(|it| self.0.contains_key(&digest_of_edit(it))))
    }

    /// Returns those that a step takes back, by the names of their changes.
    pub fn take_back(
        &mut self,
        alteration: &Alteration,
        after: &Engine,
    ) -> BTreeMap<u64, Vec<TakenBack>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (digest, Undoing { heirs, link }) in alteration.undoing(after) {
            for (change, Reach(reach)) in self.0.remove(&digest).unwrap_or_default() {
                heirs.iter().for_each(|&it| self.insert(it, change, &reach));
                if heirs.is_empty() {
                    all.entry(change).or_default().push(TakenBack { reach, link: link.clone() });
                }
            }
        }
        all
    }

    /// The destinations for which some write of a change stands.
    pub fn reach_of(&self, change: u64) -> Scope {
        union(self.0.values().filter_map(|it| Some(&it.get(&change)?.0)))
    }

    pub fn within(&self, scope: &Scope) -> Self {
        let mut part = Self::default();
        self.each().for_each(|(digest, change, own)| {
            part.insert(digest, change, &intersection(own, scope))
        });
        part
    }

    pub fn merge(&mut self, other: Self) {
        other.each().for_each(|(digest, change, own)| self.insert(digest, change, own));
    }

    pub fn keep(&mut self, changes: &BTreeSet<u64>) {
        self.0.values_mut().for_each(|all| all.retain(|it, _| changes.contains(it)));
        self.0.retain(|_, it| !it.is_empty());
    }

    fn each(&self) -> impl Iterator<Item = (u64, u64, &Scope)> {
        self.0
            .iter()
            .flat_map(|(&digest, all)| all.iter().map(move |(&change, it)| (digest, change, &it.0)))
    }
}

pub(super) fn digest(switch: SwitchId, op: &Op) -> u64 {
    digest_of(&(switch, op))
}

fn digest_of_edit(edit: &Edit) -> u64 {
    let mut edit = edit.clone();
    if let Edit::AddLink(ends) | Edit::RemoveLink(ends) = &mut edit {
        ends.sort();
    }
    digest_of(&("edit", edit))
}

pub(super) fn digest_of(value: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_allocvec(value).expect("it is plain data"))
}
