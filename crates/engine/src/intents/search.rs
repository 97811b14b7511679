//! Goes through the intents and classes that a step has to look at.

use std::cell::{Cell, LazyCell};
use std::collections::BTreeMap;

use hopcheck_model::{Judgement, Kind, Name, Step, SwitchId, Violation};
use hopcheck_tables::Cube;

use super::findings::{Case, Sought};
use super::ranges::acting_switches;
use super::sift::{Look, sift};
use super::watched::Watched;
use crate::area::changed_switches;
use crate::blame::blame;
use crate::judge::Expectations;
use crate::moved::Moved;
use crate::store::Plane;
use crate::suspects;
use crate::walk::{Class, HALVING_FACTOR, Mask, Walker};

/// What a look at one intent in one class is taken to cost, in visits to switches.
const CLASS_VISITS: usize = 256;
/// A guess for a class that has to be cut up, which is more than a quick step has.
const SLOW_VISITS: usize = 16_384;
/// A step that is too complex gets so many looks at one intent in one class.
const MOST_SAMPLES: usize = 64;

/// Adds a witness for each intent of which the open step makes a finding new. Once the step is too
/// complex, those are only suspected, from samples. Returns the unexpected ones about forged sources.
pub(crate) fn judge(
    plane: &Plane,
    walker: &mut Walker,
    step: &Step,
    judgement: &mut Judgement,
) -> Vec<Violation> {
    if plane.intents.is_empty() || walker.has_stopped() {
        return Vec::new();
    }
    let (expectations, witnesses) = (&Expectations::of(step), BTreeMap::new());
    let samples = &mut Samples { left: MOST_SAMPLES, witnesses: BTreeMap::new() };
    let forged = &mut BTreeMap::new();
    let search =
        Search { walker, step, expectations, judgement, again: None, witnesses, samples, forged };
    let witnesses = search.run(plane);
    judgement.violations.extend(witnesses);
    if !samples.witnesses.is_empty() {
        let suspected = std::mem::take(&mut samples.witnesses).into_values().collect();
        judgement.merge(Judgement { suspected, ..Judgement::too_complex() });
    }
    std::mem::take(forged).into_values().collect()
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
    let (samples, forged) = (&mut Samples::default(), &mut BTreeMap::new());
    Search { walker, step, expectations, judgement, again, witnesses, samples, forged }.run(plane)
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
    forged: &'a mut BTreeMap<Name, Violation>,
}

impl Search<'_> {
    fn run(mut self, plane: &Plane) -> Vec<Violation> {
        let moved = LazyCell::new(|| Moved::new(plane));
        for area in suspects::meets(plane).iter().filter(|it| plane.network().has_vrf(it.dest.vrf))
        {
            let acting = LazyCell::new(|| acting_switches(plane, area));
            for (watched, part) in plane.intents.within(*area) {
                if self.walker.has_stopped() {
                    return self.witnesses.into_values().collect();
                }
                plane.budget.charge(1);
                match sift(plane, self.walker, watched, part, &acting) {
                    Look::Nowhere => {}
                    Look::WhereMoved(range) => {
                        let Some(headers) = Cube::of(&watched.intent.matching) else { continue };
                        let is_near = |switch| range.may_meet(watched, switch);
                        self.classes(moved.classes(part, headers, is_near), watched);
                    }
                    Look::WhereExposed => {
                        let is_exposed = |it: &Class| plane.intents.owned.exposes(watched, it);
                        self.classes(part.classes(plane).filter(is_exposed), watched);
                    }
                    Look::Everywhere => self.classes(part.classes(plane), watched),
                }
            }
        }
        self.witnesses.into_values().collect()
    }

    fn classes<'p>(&mut self, classes: impl Iterator<Item = Class<'p>>, watched: &Watched) {
        for class in classes {
            if self.is_settled(watched) {
                break;
            }
            self.class(&class, watched);
        }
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
            || self.walker.has_stopped()
            || self.judgement.unexpected && self.witnesses.contains_key(&watched.intent.id)
    }

    fn class(&mut self, class: &Class, watched: &Watched) {
        let plane = class.plane;
        let changed = changed_switches(class);
        if changed.is_empty() && !plane.is_edited() || !plane.network().has_vrf(class.dest.vrf) {
            return;
        }
        if self.walker.budget.spend(CLASS_VISITS).is_err() {
            return;
        }
        self.walker.hits.intent_classes += 1;
        let attempt = |piece: &Class, steps| {
            self.is_too_complex()
                || self.is_settled(watched)
                || self.attempt(piece, watched, &changed, steps)
                || self.walker.budget.spend(SLOW_VISITS).is_err()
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
        let mut any =
            if self.witnesses.contains_key(id) { bdd.and(headers, preferred) } else { headers };
        if self.forged.contains_key(id) {
            any = bdd.minus(any, preferred);
        }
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
            if unexpected && watched.is_of_forged_sources(plane) {
                self.forged.insert(id.clone(), self.blamed(plane, witness));
                // The class may have an expected finding too.
                return self.attempt(class, watched, changed, steps);
            }
            self.witnesses.insert(id.clone(), self.blamed(plane, witness));
            self.judgement.unexpected |= unexpected;
        }
        true
    }
}
