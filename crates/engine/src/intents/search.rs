//! Goes through the intents and classes that a step has to look at.

use std::cell::{Cell, LazyCell};
use std::collections::BTreeMap;

use hopcheck_model::{Judgement, Kind, Name, Step, SwitchId, Violation};
use hopcheck_tables::Cube;

use super::findings::{Case, Sought};
use super::ranges::acting_switches;
use super::set::Watched;
use super::sift::{Look, sift};
use crate::area::changed_switches;
use crate::blame::blame;
use crate::moved::Moved;
use crate::store::Plane;
use crate::suspects;
use crate::walk::{Class, HALVING_FACTOR, Mask, Walker};

/// What a look at one intent in one class is taken to cost, in visits to switches.
const CLASS_VISITS: usize = 256;
/// A guess for a class that has to be cut up, which is more than a quick step has.
const SLOW_VISITS: usize = 16_384;

/// Adds a witness for each intent of which the open step makes a finding new.
pub(crate) fn judge(plane: &Plane, walker: &mut Walker, step: &Step, judgement: &mut Judgement) {
    if plane.intents.is_empty() || judgement.doubt.is_some() || walker.is_left() {
        return;
    }
    let search = Search { walker, step, judgement, again: None, witnesses: BTreeMap::new() };
    let witnesses = search.run(plane);
    judgement.violations.extend(witnesses);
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
    Search { walker, step, judgement, again, witnesses: BTreeMap::new() }.run(plane)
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
    judgement: &'a mut Judgement,
    again: Option<Again<'a>>,
    witnesses: BTreeMap<Name, Violation>,
}

impl Search<'_> {
    fn run(mut self, plane: &Plane) -> Vec<Violation> {
        let moved = LazyCell::new(|| Moved::new(plane));
        for area in suspects::meets(plane).iter().filter(|it| plane.network().has_vrf(it.dest.vrf))
        {
            let acting = LazyCell::new(|| acting_switches(plane, area));
            for (watched, part) in plane.intents.within(*area) {
                match sift(plane, self.walker, watched, part, &acting) {
                    Look::Nowhere => {}
                    Look::WhereMoved(range) => {
                        let Some(headers) = Cube::of(&watched.intent.matching) else { continue };
                        let is_near = |switch| range.may_meet(watched, switch);
                        self.classes(moved.classes(part, headers, is_near), watched);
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

    /// Whether no finding of the intent, in any class, can alter the judgement.
    fn is_settled(&self, watched: &Watched) -> bool {
        let is_own = |it: &Violation| it.intent.as_ref() == Some(&watched.intent.id);
        self.judgement.doubt.is_some()
            || self
                .again
                .is_some_and(|it| it.visits_left.get() == 0 || !it.broken.iter().any(is_own))
            || self.walker.is_left()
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
            self.is_settled(watched)
                || self.attempt(piece, watched, &changed, steps)
                || self.walker.budget.spend(SLOW_VISITS).is_err()
        };
        match class.in_pieces(HALVING_FACTOR, attempt) {
            Some(cuts) => self.walker.hits.intent_in_halves += cuts as u64,
            None => self.judgement.doubt = Judgement::too_complex().doubt,
        }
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
        let expected = self.step.expectations().filter(|expect| {
            expect.kind == Kind::Intent && expect.intent.as_ref().is_none_or(|own| own == id)
        });
        let preferred = !class.set_of(bdd, expected.map(|expect| &expect.matching));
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
        if let Some((mut witness, unexpected)) = found {
            let header = witness.header.resolve(plane.network());
            witness.blame = header.and_then(|header| blame(plane, self.step, &header));
            self.witnesses.insert(id.clone(), witness);
            self.judgement.unexpected |= unexpected;
        }
        true
    }
}
