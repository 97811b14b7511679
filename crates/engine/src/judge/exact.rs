//! Compares a class's findings on the two sides of a step.
//!
//! It starts from a few entries near the change, which usually give the witnesses, and widens
//! only while some kind is neither shown nor ruled out.

use hopcheck_core::{KINDS, Kinds};
use hopcheck_model::{Judgement, SwitchId};

use super::Search;
use crate::area::changed_switches;
use crate::blame::blame_along;
use crate::sets::Set;
use crate::store::Plane;
use crate::suspects;
use crate::walk::gains::{self, Suspects};
use crate::walk::{Class, Comparison, Finding, HALVING_FACTOR, Tracer, Upstream, Walker};

/// Classes in one step whose pieces together take more than the work limit.
const MOST_OVERSIZED: usize = 4;

pub(super) fn new_findings(plane: &Plane, walker: &mut Walker, search: Search) -> Judgement {
    let areas = suspects::new(plane, search.unsettled(Kinds::all()));
    let mut judge = Judge { plane, walker, search, oversized: 0 };
    let existing = areas.iter().filter(|area| plane.network().has_vrf(area.dest.vrf));
    for class in existing.flat_map(|area| area.classes(plane)) {
        judge.class(&class);
        if judge.search.is_over() || judge.walker.is_left() {
            break;
        }
    }
    judge.search.finish()
}

struct Judge<'a> {
    plane: &'a Plane,
    walker: &'a mut Walker,
    search: Search<'a>,
    /// How many classes were within the work limit only piece by piece.
    oversized: usize,
}

/// How much of the network a comparison starts from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Extent {
    SomeUpstream,
    AllUpstream,
    Whole,
}

impl Judge<'_> {
    fn class(&mut self, class: &Class) {
        let (plane, changed) = (self.plane, changed_switches(class));
        if changed.is_empty() && !plane.is_edited()
            || self.walker.budget.spend(plane.network().switch_slots()).is_err()
        {
            return;
        }
        self.walker.hits.exact_classes += 1;
        let (steps, kinds) = (self.walker.bdd.steps(), self.search.unsettled(Kinds::all()));
        let cuts = class.in_pieces(HALVING_FACTOR, |piece, steps| {
            self.walker.tidy(&plane.settings);
            self.walker.bdd.allow(steps);
            if !self.search.has_settled(kinds) {
                self.exactly(piece, &changed, kinds);
            }
            !self.walker.bdd.exhausted()
        });
        let is_decided = cuts.is_some()
            || plane.settings.shortcuts && self.as_a_last_resort(class, &changed, kinds);
        self.walker.hits.judged_in_halves += cuts.unwrap_or(0) as u64;
        // Each takes about a second, and a step mustn't hold up its shard for minutes.
        self.oversized += usize::from(self.walker.bdd.steps() - steps > plane.settings.work_limit);
        if !is_decided || self.oversized > MOST_OVERSIZED && !self.search.is_over() {
            self.search.give_up();
        }
    }

    fn exactly(&mut self, class: &Class, changed: &[SwitchId], kinds: Kinds) {
        let (settings, network) = (&self.plane.settings, self.plane.network());
        let mut suspects = Suspects::ALL.of_kinds(kinds);
        if settings.shortcuts && !self.plane.is_edited() {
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
                    self.compare(class, &upstream.switches, extent, &mut suspects);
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
    fn as_a_last_resort(&mut self, class: &Class, changed: &[SwitchId], kinds: Kinds) -> bool {
        self.walker.tidy(&self.plane.settings);
        self.walker.bdd.allow(self.plane.settings.work_limit);
        self.over_the_network(class, changed, Suspects::ALL.of_kinds(kinds));
        !self.walker.bdd.exhausted()
    }

    fn over_the_network(&mut self, class: &Class, changed: &[SwitchId], mut suspects: Suspects) {
        self.walker.hits.whole_network += 1;
        // Witnesses start from the first switch that will do, and the changed ones tell the most.
        let all = self.plane.tables.switch_ids();
        let others = all.filter(|switch| changed.binary_search(switch).is_err());
        let switches: Vec<SwitchId> = changed.iter().copied().chain(others).collect();
        self.compare(class, &switches, Extent::Whole, &mut suspects);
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
            let found = comparison.new_from_entries(&mut self.walker.bdd, kind, *among);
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
            let witness = comparison.witness(&Tracer::new(after, bdd, header), &finding);
            let mut witness = witness.expect("a finding has a path that shows it");
            witness.addresses = vec![after.class.addresses(bdd, set, &header)];
            witness.blame = blame_along(self.plane, self.search.step, &header, &witness.paths);
            self.search.record(witness, unexpected);
        }
        passed_over
    }
}
