//! Finds a step's new findings class by class, with sets of headers.
//!
//! Its work grows with the classes and the switches, where the core's grows with the ways in which
//! filters overlap. It takes nothing from the proof but the suspects' headers.

use hopcheck_core::{KINDS, Kinds};
use hopcheck_model::{Judgement, SwitchId};

use super::sought::Sought;
use crate::area::{Area, changed_switches};
use crate::sets::Set;
use crate::store::Plane;
use crate::suspects;
use crate::walk::gains::{self, Suspects};
use crate::walk::{Class, Comparison, Finding, HALVING_FACTOR, Tracer, Walker};

/// Classes in one step whose pieces together take more than the work limit.
const MOST_OVERSIZED: usize = 4;

/// A walk takes up to 10 µs for each. With 6,000 switches, that allows 40 classes.
const MOST_VISITS: usize = 250_000;

/// A walk builds sets from the filters at each switch, and so many of those cost as much as a visit.
const FILTERS_PER_VISIT: usize = 2;

/// What a walk of the suspected classes costs, in visits to plain switches, unless they are too many to walk.
pub(super) fn visits(plane: &Plane) -> Option<u64> {
    let (layers, switches) = (&plane.tables.layers, plane.network().switch_slots().max(1));
    let most = MOST_VISITS / switches;
    let (mut dests, mut suspects) = (foldhash::HashSet::default(), plane.suspects().all.iter());
    suspects.all(|it| !dests.insert(it.cube.dest()) || dests.len() <= most).then_some(())?;
    let add = |count: usize, area: Area| {
        let inside = layers.count_inside(area.dest, layers.over(area.dest), most);
        Some(count + 1 + inside).filter(|&it| it <= most)
    };

    let each = switches + plane.tables.filter_count() / FILTERS_PER_VISIT;
    areas(plane).try_fold(0, add).map(|classes| (classes * each) as u64)
}

fn areas(plane: &Plane) -> impl Iterator<Item = Area> {
    let areas = suspects::new(plane, Kinds::all()).into_iter();
    areas.filter(|area| plane.network().has_vrf(area.dest.vrf))
}

pub(super) fn new_findings(plane: &Plane, walker: &mut Walker, sought: Sought) -> Judgement {
    let mut judge = Judge { plane, walker, sought, oversized: 0 };
    for class in areas(plane).flat_map(|area| area.classes(plane)) {
        if judge.sought.is_over() || judge.walker.has_stopped() {
            break;
        }
        judge.class(&class);
    }
    judge.sought.finish()
}

struct Judge<'a> {
    plane: &'a Plane,
    walker: &'a mut Walker,
    sought: Sought<'a>,
    /// How many classes were within the work limit only piece by piece.
    oversized: usize,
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
        let steps = self.walker.bdd.steps();
        let cuts = class.in_pieces(HALVING_FACTOR, |piece, steps| {
            self.walker.tidy(&plane.settings);
            self.walker.bdd.allow(steps);
            if !self.sought.is_over() {
                self.piece(piece, &changed);
            }
            !self.walker.bdd.exhausted()
        });
        // Each takes about a second, and a step mustn't hold up its shard for minutes.
        let is_oversized = self.walker.bdd.steps() - steps > plane.settings.work_limit;
        self.oversized += usize::from(is_oversized || cuts.is_none());
        if cuts.is_none() && !plane.budget.is_spent() {
            self.sample(class, &changed);
            self.sought.pass_over_a_class();
        }
        let is_spent = self.oversized > MOST_OVERSIZED || self.walker.nesting.omissions > 0;
        if (is_spent || plane.budget.is_spent()) && !self.sought.is_over() {
            self.sought.give_up();
        }
    }

    /// Shows what to suspect in a class that is too complex. It rules nothing out.
    fn sample(&mut self, class: &Class, changed: &[SwitchId]) {
        let settings = &self.plane.settings;
        self.walker.tidy(settings);
        self.walker.bdd.allow(settings.work_limit);
        let Some(header) = class.pick(&mut self.walker.bdd, Set::ALL) else { return };
        Walker::sampling(self, |it| it.walker, |it| it.piece(&class.only(&header), changed));
    }

    fn piece(&mut self, class: &Class, changed: &[SwitchId]) {
        let Some(suspects) = self.suspects(class, changed) else { return };
        // Witnesses start from the first switch that will do, and the changed ones tell the most.
        let others = self.plane.tables.switch_ids().filter(|it| changed.binary_search(it).is_err());
        let switches: Vec<SwitchId> = changed.iter().copied().chain(others).collect();
        let comparison = Comparison::new(self.walker, class, &switches);
        for (place, kind) in KINDS.into_iter().enumerate() {
            let among = suspects.from_entries[place];
            let found = comparison.new_from_entries(&mut self.walker.bdd, kind, among);
            self.take(&comparison, found);
            if !self.sought.headers(&mut self.walker.bdd, class, kind).is_empty() {
                let found = comparison.new_causes(self.walker, kind, suspects.causes[place]);
                self.take(&comparison, found);
            }
        }
    }

    /// The sought headers for which a changed state is worse off. `None` if the class has none.
    fn suspects(&mut self, class: &Class, changed: &[SwitchId]) -> Option<Suspects> {
        let mut suspects = Suspects { from_entries: [Set::ALL; 3], causes: [Set::ALL; 3] };
        if self.plane.settings.shortcuts && !self.plane.is_edited() {
            let pairs = gains::changed_pairs(self.walker, class, changed);
            suspects = gains::suspects(self.walker, class, &pairs);
        }
        let (bdd, mut has_any) = (&mut self.walker.bdd, false);
        for (place, kind) in KINDS.into_iter().enumerate() {
            let sought = self.sought.headers(bdd, class, kind);
            for set in [&mut suspects.from_entries[place], &mut suspects.causes[place]] {
                *set = bdd.and(*set, sought);
                *set = class.pick(bdd, *set).map_or(Set::NONE, |_| *set);
                has_any |= !set.is_empty();
            }
        }
        (has_any && !bdd.exhausted()).then_some(suspects)
    }

    /// Records a witness for each of these findings that alters the judgement.
    fn take(&mut self, comparison: &Comparison, mut found: Vec<(Finding, Set)>) {
        let (after, bdd) = (&comparison.sides.after, &mut self.walker.bdd);
        let (class, mut tried) = (after.class, foldhash::HashSet::default());
        found.retain(|(finding, set)| tried.insert((finding.needs_wanted(), *set)));
        for (finding, set) in found {
            let sought = self.sought.headers(bdd, class, finding.kind());
            let mut set = bdd.and(set, sought);
            if finding.needs_wanted() {
                let unwanted = comparison.unwanted(bdd, set);
                set = bdd.minus(set, unwanted);
            }
            let unexpected = self.sought.unexpected(bdd, class, finding.kind());
            let unexpected = bdd.and(set, unexpected);
            let picked = class.pick(bdd, unexpected).map(|header| (header, true));
            let Some((header, is_unexpected)) =
                picked.or_else(|| Some((class.pick(bdd, set)?, false)))
            else {
                continue;
            };
            if bdd.exhausted() {
                return;
            }
            let witness = comparison.witness(&Tracer::new(after, bdd, header), &finding);
            // A walk that leaves paths out may leave this one's out.
            let Some(mut witness) = witness else {
                assert!(self.walker.nesting.omissions > 0, "a finding has a path that shows it");
                continue;
            };
            witness.addresses = vec![class.addresses(bdd, set, &header)];
            self.sought.record(witness, is_unexpected);
        }
    }
}
