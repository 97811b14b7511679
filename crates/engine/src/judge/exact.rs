//! Compares a class's findings on the two sides of a step.
//!
//! It starts from a few entries near the change, which usually give the witnesses, and widens
//! only while some kind is neither shown nor ruled out.

use hopcheck_model::{Kind, Row, SwitchId, Violation};

use super::Judge;
use super::gains::{self, Suspects};
use super::upstream::Upstream;
use crate::kinds::{KINDS, Kinds};
use crate::sets::{Bdd, Set};
use crate::store::{Door, Side, Sided};
use crate::walk::{
    Analysis, Class, Fate, Finding, State, Tracer, Vertex, VertexId, Walker, entry_doors,
};

/// An entry that stands for all that share its doors, and its vertex on each side where it exists.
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
        let mut doors: Vec<(State, Sided<Option<Door>>)> = Vec::new();
        switches.iter().for_each(|&switch| entry_doors(class.plane, switch, &mut doors));
        let roots = Sided::from_fn(|side| {
            let entries = doors.iter().filter_map(|(_, doors)| doors[side]);
            let present = switches.iter().filter(|&&switch| views[side].network.has_switch(switch));
            let starts = entries.chain(present.map(|&switch| Door { switch, index: 0 }));
            starts.filter(|_| exists[side]).map(Vertex::Door).collect::<Vec<_>>()
        });
        let sides = Sided::from_fn(|side| {
            Analysis::new(walker, views[side], class, roots[side].iter().copied())
        });
        let starts = Sided::from_fn(|side| {
            roots[side].iter().map(|&root| sides[side].graph.id(root)).collect::<Vec<_>>()
        });
        let mut entry_counts = Sided::<usize>::default();
        let entries = doors.into_iter().map(|(state, doors)| {
            let vertices = Sided::from_fn(|side| {
                doors[side].filter(|_| exists[side])?;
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

/// How much of the network a comparison starts from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Extent {
    SomeUpstream,
    AllUpstream,
    Whole,
}

impl Judge<'_> {
    pub(super) fn exactly(&mut self, class: &Class, changed: &[SwitchId], kinds: Kinds) {
        let (settings, network) = (&self.plane.settings, self.plane.network());
        let mut suspects = Suspects::ALL.of_kinds(kinds);
        if settings.shortcuts && !self.plane.delta.edited {
            let pairs = gains::changed_pairs(self.walker, class, changed);
            suspects = gains::suspects(self.walker, class, &pairs).of_kinds(kinds);
            if self.narrow_down(class, &mut suspects) {
                self.walker.hits.nothing_gained += 1;
                return;
            }
            let mut upstream = Upstream::of(changed);
            for most in [settings.fewest_together, network.switch_slots() / 2] {
                let all = upstream.extend(self.walker, class, most);
                let extent = if all { Extent::AllUpstream } else { Extent::SomeUpstream };
                if all || most == settings.fewest_together {
                    let switches = self.with_home(class, &upstream, kinds);
                    self.compare(class, &switches, extent, &mut suspects);
                }
                if self.narrow_down(class, &mut suspects) {
                    self.walker.hits.upstream_entries += u64::from(all);
                    self.walker.hits.nearby_entries += u64::from(!all);
                    return;
                }
                if all {
                    break;
                }
            }
        }
        self.over_the_network(class, changed, suspects);
    }

    /// The nearer looks share one budget with the last, so they may use up what it alone needs. This
    /// gives it a budget of its own, and says whether that sufficed.
    pub(super) fn as_a_last_resort(
        &mut self,
        class: &Class,
        changed: &[SwitchId],
        kinds: Kinds,
    ) -> bool {
        self.walker.tidy(&self.plane.settings);
        self.walker.bdd.allow(self.plane.settings.work_limit);
        self.over_the_network(class, changed, Suspects::ALL.of_kinds(kinds));
        !self.walker.bdd.exhausted()
    }

    fn over_the_network(&mut self, class: &Class, changed: &[SwitchId], mut suspects: Suspects) {
        self.walker.hits.whole_network += 1;
        // Witnesses start from the first switch that will do, and the changed ones tell the most.
        let active =
            active_switches(class, changed).inspect(|_| self.walker.hits.active_switches += 1);
        let slots = self.plane.network().switch_slots() as u32;
        let others = active.unwrap_or_else(|| (0..slots).map(SwitchId).collect());
        let others = others.into_iter().filter(|switch| changed.binary_search(switch).is_err());
        let switches: Vec<SwitchId> = changed.iter().copied().chain(others).collect();
        self.compare(class, &switches, Extent::Whole, &mut suspects);
    }

    /// Records what a few entries upstream of the changed switches show.
    pub(super) fn nearby(&mut self, class: &Class, changed: &[SwitchId], kinds: Kinds) {
        let mut upstream = Upstream::of(changed);
        upstream.extend(self.walker, class, self.plane.settings.fewest_together);
        let switches = self.with_home(class, &upstream, kinds);
        self.compare(class, &switches, Extent::SomeUpstream, &mut Suspects::ALL.of_kinds(kinds));
    }

    /// If the change's own packets are all lost, the switch that delivers the class shows that it is wanted.
    fn with_home(&mut self, class: &Class, upstream: &Upstream, kinds: Kinds) -> Vec<SwitchId> {
        let Walker { sketcher, fans, .. } = &mut *self.walker;
        let home =
            kinds.has(Kind::BlackHole).then(|| sketcher.first_variant(fans, class).home).flatten();
        let home = home.filter(|home| !upstream.switches.contains(home));
        upstream.switches.iter().copied().chain(home).collect()
    }

    /// Keeps the suspects that are sought and really in the class, and says whether none are left.
    fn narrow_down(&mut self, class: &Class, suspects: &mut Suspects) -> bool {
        let bdd = &mut self.walker.bdd;
        for (place, kind) in KINDS.into_iter().enumerate() {
            for set in [&mut suspects.from_entries[place], &mut suspects.causes[place]] {
                if !set.is_empty() {
                    let sought = self.search.sought(bdd, class, kind);
                    *set = bdd.and(*set, sought);
                    *set = class.pick(bdd, *set).map_or(Set::NONE, |_| *set);
                }
            }
        }
        suspects.is_empty() || bdd.exhausted()
    }

    /// Records witnesses, and takes what is ruled out from the suspects.
    fn compare(
        &mut self,
        class: &Class,
        switches: &[SwitchId],
        extent: Extent,
        suspects: &mut Suspects,
    ) {
        let comparison = Comparison::new(self.walker, class, switches);
        for (place, kind) in KINDS.into_iter().enumerate() {
            let among = &mut suspects.from_entries[place];
            let mut found = comparison.new_from_entries(&mut self.walker.bdd, kind, *among);
            // A path that a sample lacks may deliver.
            found.retain(|it| !self.walker.nesting.is_sampling || it.0.row() != Row::CutsOff);
            let unwanted = self.take(&comparison, found);
            if extent != Extent::SomeUpstream {
                // A start that isn't among these may yet deliver them.
                *among = unwanted;
            }
            if self.search.is_settled(kind) {
                continue;
            }
            let among = &mut suspects.causes[place];
            let found = comparison.new_causes(self.walker, kind, *among);
            if extent == Extent::Whole {
                self.take(&comparison, found);
                continue;
            }
            let surely_new = gains::had_by_no_state(self.walker, class, &found);
            self.take(&comparison, surely_new);
            self.walker.hits.new_to_its_switch += u64::from(self.search.is_settled(kind));
            if extent == Extent::AllUpstream {
                // Another entry may have had these all along.
                *among =
                    self.walker.bdd.union(&found.iter().map(|&(_, set)| set).collect::<Vec<_>>());
            }
        }
    }

    /// Records a witness for each of these findings that alters the judgement. Returns the headers
    /// that were passed over as unwanted.
    fn take(&mut self, comparison: &Comparison, found: Vec<(Finding, Set)>) -> Set {
        let after = &comparison.sides.after;
        let mut passed_over = Set::NONE;
        let mut tried = foldhash::HashSet::default();
        for (finding, set) in
            found.into_iter().filter(|(finding, set)| tried.insert((finding.needs_wanted(), *set)))
        {
            let bdd = &mut self.walker.bdd;
            let sought = self.search.sought(bdd, after.class, finding.kind());
            if sought.is_empty() {
                break;
            }
            let mut set = bdd.and(set, sought);
            if finding.needs_wanted() {
                let unwanted = comparison.unwanted(bdd, set);
                bdd.grow_by(&mut passed_over, unwanted);
                set = bdd.minus(set, unwanted);
            }
            let unexpected = self.search.unexpected(bdd, after.class, finding.kind());
            let unexpected = bdd.and(set, unexpected);
            let picked = after.class.pick(bdd, unexpected).map(|header| (header, true));
            let Some((header, unexpected)) =
                picked.or_else(|| Some((after.class.pick(bdd, set)?, false)))
            else {
                continue;
            };
            let witness = self.witness(comparison, &finding, header);
            let Some(mut witness) = witness else {
                assert!(self.walker.has_given_up(), "a finding has a path that shows it");
                continue;
            };
            witness.addresses = vec![
                self.shown
                    .clone()
                    .unwrap_or_else(|| after.class.addresses(&self.walker.bdd, set, &header)),
            ];
            witness.blame =
                super::blame::blame_along(self.plane, self.search.step, &header, &witness.paths);
            self.search.record(witness, unexpected);
        }
        passed_over
    }
}

/// For a class that few switches have a route for, those that can pass it on or deliver it, with their
/// peers. No path comes to any other switch, whose own entries end there alike on both sides.
fn active_switches(class: &Class, changed: &[SwitchId]) -> Option<Vec<SwitchId>> {
    let plane = class.plane;
    let is_sparse = class.levels.iter().all(|level| !level.rules.is_many());
    (is_sparse && plane.settings.shortcuts && !plane.delta.edited && plane.rewrites.is_empty())
        .then_some(())?;
    let view = plane.view(Side::After);
    let routed = class.levels.iter().flat_map(|level| level.rules.iter()).map(|rule| rule.switch);
    let all = (0..view.network.switch_slots() as u32).map(SwitchId);
    plane.budget.charge(view.network.switch_slots() / 8);
    let steering = all.filter(|&switch| !view.config(switch).plain_doors);
    let active = routed.chain(steering).chain(changed.iter().copied());
    let with_peers = |switch| view.config(switch).peers.iter().copied().chain([switch]);
    let mut switches: Vec<SwitchId> = active.flat_map(with_peers).collect();
    switches.sort_unstable();
    switches.dedup();
    Some(switches)
}
