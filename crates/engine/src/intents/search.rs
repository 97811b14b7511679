//! Goes through the intents and classes that a step has to look at.

use std::cell::Cell;
use std::collections::BTreeMap;

use hopcheck_model::{Intent, Judgement, Kind, Must, Name, Step, SwitchId, Violation};

use super::findings::{Case, Sought};
use super::moved::{may_meet, moved_classes};
use super::ranges::acting_switches;
use super::set::Watched;
use super::sift::{Look, sift};
use crate::judge::{Area, Expectations, HALVING_FACTOR, areas, blame, changed_switches};
use crate::store::{Dest, Plane};
use crate::walk::{Class, Mask, Walker};

/// What a look at one intent in one class is taken to cost, in the visits of a [`Pace`](crate::hurry::Pace).
const CLASS_VISITS: usize = 256;
/// A step that is too complex gets so many looks at one intent in one class.
const MOST_SAMPLES: usize = 64;

/// Adds a witness for each intent of which the open step makes a finding new. Once the step is too
/// complex, those are only suspected, from samples.
pub(crate) fn judge(plane: &Plane, walker: &mut Walker, step: &Step, judgement: &mut Judgement) {
    if plane.intents.is_empty() {
        return;
    }
    let (expectations, witnesses) = (&Expectations::of(step), BTreeMap::new());
    let samples = &mut Samples { left: MOST_SAMPLES, witnesses: BTreeMap::new() };
    let search = Search { walker, step, expectations, judgement, again: None, witnesses, samples };
    let witnesses = search.run(plane);
    judgement.violations.extend(witnesses);
    if !samples.witnesses.is_empty() {
        let suspected = std::mem::take(&mut samples.witnesses).into_values().collect();
        judgement.merge(Judgement { suspected, ..Judgement::too_complex() });
    }
}

/// For each of the witnesses' intents that has one, a witness of a finding that is new whatever
/// these unmodelled rules do.
pub(crate) fn surely_broken(
    plane: &Plane,
    walker: &mut Walker,
    step: &Step,
    rules: &Mask,
    broken: &[Violation],
) -> Vec<Violation> {
    if broken.is_empty() {
        return Vec::new();
    }
    let visits_left = &Cell::new(plane.settings.visits_in_doubt);
    let (judgement, again) =
        (&mut Judgement::default(), Some(Again { rules, broken, visits_left }));
    let (expectations, witnesses) = (&Expectations::of(step), BTreeMap::new());
    let samples = &mut Samples::default();
    Search { walker, step, expectations, judgement, again, witnesses, samples }.run(plane)
}

#[derive(Default)]
struct Samples {
    left: usize,
    witnesses: BTreeMap<Name, Violation>,
}

/// A second search, which allows for unmodelled rules.
#[derive(Clone, Copy)]
struct Again<'a> {
    rules: &'a Mask,
    /// What the first one found.
    broken: &'a [Violation],
    /// Spent on the classes that have only doubtful findings.
    visits_left: &'a Cell<usize>,
}

struct Search<'a> {
    walker: &'a mut Walker,
    step: &'a Step,
    expectations: &'a Expectations<'a>,
    judgement: &'a mut Judgement,
    again: Option<Again<'a>>,
    witnesses: BTreeMap<Name, Violation>,
    samples: &'a mut Samples,
}

impl Search<'_> {
    fn run(mut self, plane: &Plane) -> Vec<Violation> {
        areas(plane).into_iter().for_each(|area| self.area(plane, area));
        self.witnesses.into_values().collect()
    }

    fn area(&mut self, plane: &Plane, area: Area) {
        let mut overlapping = plane.intents.within(area).peekable();
        if overlapping.peek().is_none() || !plane.network().has_vrf(area.dest.vrf) {
            return;
        }
        let (acting, mut pending) =
            (acting_switches(plane, &area), BTreeMap::<Dest, Vec<_>>::new());
        for (watched, part) in overlapping {
            if self.walker.sketcher.pace.has_stopped() {
                return;
            }
            plane.budget.charge(1);
            match sift(plane, self.walker, watched, part, &acting) {
                Look::Nowhere => {}
                Look::WhereMoved => pending.entry(part.dest).or_default().push(watched.number),
                Look::Everywhere => {
                    for class in part.classes(plane) {
                        if self.is_settled(watched) {
                            break;
                        }
                        self.class(&class, watched);
                    }
                }
            }
        }
        if pending.len() > plane.settings.fewest_together.pow(2) {
            pending = [(area.dest, pending.into_values().flatten().collect())].into();
        }
        for (dest, mut numbers) in pending {
            numbers.sort_unstable();
            self.where_moved(&Class::over(plane, dest), &numbers);
        }
    }

    /// Looks at these intents in those of the head's classes whose fate may move against them.
    fn where_moved(&mut self, head: &Class, numbers: &[usize]) {
        let (plane, Search { walker, step, expectations, judgement, again, witnesses, samples }) =
            (head.plane, self);
        moved_classes(walker, head, &mut |walker, class, moves| {
            let mut search = Search {
                walker,
                step,
                expectations,
                judgement,
                again: *again,
                witnesses: std::mem::take(witnesses),
                samples,
            };
            for (watched, part) in plane.intents.within(Area { dest: class.dest, focus: None }) {
                let Intent { must, matching, .. } = &watched.intent;
                let is_against = *must != Must::NotReach
                    && may_meet(moves.worse.as_ref(), matching)
                    || *must != Must::Reach && may_meet(moves.better.as_ref(), matching);
                if is_against
                    && numbers.binary_search(&watched.number).is_ok()
                    && !search.is_settled(watched)
                {
                    // An entry is worse off only by way of a state that its packets come to.
                    if !moves.switches.iter().any(|&it| plane.intents.ranges.may_meet(watched, it))
                    {
                        search.walker.hits.intent_moved_elsewhere += 1;
                        continue;
                    }
                    let own = part.first_class(plane);
                    if own.id == class.id {
                        search.class(&own, watched);
                    }
                }
            }
            *witnesses = search.witnesses;
        });
    }

    fn is_too_complex(&self) -> bool {
        self.judgement.doubt.is_some() || self.walker.nesting.omissions > 0
    }

    /// Whether no finding of the intent, in any class, can alter the judgement.
    fn is_settled(&self, watched: &Watched) -> bool {
        let is_own = |it: &Violation| it.intent.as_ref() == Some(&watched.intent.id);
        let is_shown = [&self.witnesses, &self.samples.witnesses]
            .iter()
            .any(|it| it.contains_key(&watched.intent.id));
        self.is_too_complex() && (is_shown || self.samples.left == 0)
            || self
                .again
                .is_some_and(|it| it.visits_left.get() == 0 || !it.broken.iter().any(is_own))
            || self.walker.sketcher.pace.has_stopped()
            || self.judgement.unexpected && self.witnesses.contains_key(&watched.intent.id)
    }

    fn class(&mut self, class: &Class, watched: &Watched) {
        let plane = class.plane;
        let changed = changed_switches(class);
        if changed.is_empty() && !plane.delta.edited || !plane.network().has_vrf(class.dest.vrf) {
            return;
        }
        if self.walker.sketcher.pace.allow(CLASS_VISITS).is_break() {
            return;
        }
        self.walker.sketcher.pace.spend(CLASS_VISITS);
        self.walker.hits.intent_classes += 1;
        let attempt = |piece: &Class, steps| {
            self.is_too_complex()
                || self.is_settled(watched)
                || self.attempt(piece, watched, &changed, steps)
                || self.walker.sketcher.pace.allow_slow().is_break()
        };
        match class.in_pieces(HALVING_FACTOR, attempt) {
            Some(cuts) => self.walker.hits.intent_in_halves += cuts as u64,
            None => self.judgement.doubt = Judgement::too_complex().doubt,
        }
        if self.is_too_complex() && !self.is_settled(watched) {
            self.sample(class, watched);
        }
    }

    fn sample(&mut self, class: &Class, watched: &Watched) {
        let plane = class.plane;
        self.samples.left -= 1;
        self.walker.tidy(&plane.settings);
        self.walker.bdd.allow(plane.settings.work_limit);
        let headers = watched.headers(&mut self.walker.bdd, class);
        let case = Case { class, watched, only_new: true, rules: None };
        if let Some(witness) = case.sampled(self.walker, headers) {
            let witness = self.blamed(plane, witness);
            self.samples.witnesses.insert(watched.intent.id.clone(), witness);
        }
    }

    fn blamed(&self, plane: &Plane, witness: Violation) -> Violation {
        let header = witness.header.resolve(plane.network());
        Violation { blame: header.and_then(|header| blame(plane, self.step, &header)), ..witness }
    }

    /// Records a new finding if there is one, and says whether that took no more than these steps.
    fn attempt(
        &mut self,
        class: &Class,
        watched: &Watched,
        changed: &[SwitchId],
        steps: u64,
    ) -> bool {
        let (plane, id) = (class.plane, &watched.intent.id);
        self.walker.tidy(&plane.settings);
        let bdd = &mut self.walker.bdd;
        bdd.allow(steps);
        let preferred = self.expectations.unexpected(bdd, class, Kind::Intent, Some(id));
        let headers = watched.headers(bdd, class);
        let any =
            if self.witnesses.contains_key(id) { bdd.and(headers, preferred) } else { headers };
        let case = Case { class, watched, only_new: true, rules: self.again.map(|it| it.rules) };
        let sought = Sought { any, preferred };
        let found =
            if any.is_empty() { None } else { case.new_finding(self.walker, changed, sought) };
        if let Some(Again { visits_left, .. }) =
            self.again.filter(|_| found.is_none() && !any.is_empty())
            && (Case { rules: None, ..case }).new_finding(self.walker, changed, sought).is_some()
        {
            visits_left.set(visits_left.get().saturating_sub(plane.network().switch_slots()));
        }
        if self.walker.bdd.exhausted() {
            return false;
        }
        if let Some((witness, unexpected)) = found {
            self.witnesses.insert(id.clone(), self.blamed(plane, witness));
            self.judgement.unexpected |= unexpected;
        }
        true
    }
}
