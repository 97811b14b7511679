//! Audits a prefix together with the classes inside it, as a step is judged over a family.

use foldhash::HashMap;
use hopcheck_model::Match;

use super::{Auditor, Cause};
use crate::sets::Set;
use crate::sketch::{Kin, Leads, MOST_LEADS, Question, Sketch, Survey, Variant, classes_of};
use crate::store::{Cell, ClassId, Side};
use crate::walk::{Class, GuardId, Walker};

impl<'a> Auditor<'a> {
    pub(super) fn family(&mut self, head: &Class<'a>) {
        let (routes, budget) = (&self.plane.routes, &self.plane.budget);
        if budget.is_spent() {
            return;
        }
        if !matches!(head.id, ClassId::Trunk(trunk) if routes.trunk(trunk).inner) {
            return self.single(head);
        }
        let (mut kin, mut own_sketches) = (Kin::default(), Vec::new());
        routes.visit_trunks_inside(head.dest, |id| {
            let is_kin = !Kin::is_too_large(self.plane, id);
            if is_kin { &mut kin.trunks } else { &mut own_sketches }.push(id);
            kin.apart.extend((!is_kin && routes.trunk(id).inner).then_some(id));
            is_kin
        });

        let Walker { sketcher, fans, .. } = &mut *self.walker;
        let mut variant = sketcher.first_variant(fans, head);
        // Where no route delivers, only the classes that a delivering filter names can be wanted.
        let mut wanted = Leads::default();
        if !variant.unwanted && sketcher.no_route_delivers(fans, head) {
            wanted
                .matches
                .extend(sketcher.delivering_filters().filter(|it| head.restrict(it).is_some()));
            variant.unwanted = true;
        }
        let (survey, plain) = self.survey_kin(head, variant, &mut kin);
        let trunks = kin.trunks.iter().map(|&id| ClassId::Trunk(id));
        self.suspects_among(
            head,
            &survey,
            &wanted,
            [head.id].into_iter().chain(trunks).chain(classes_of(&plain)),
        );
        while !budget.is_spent()
            && let Some(takeover) =
                kin.common_takeover(&self.walker.digests, self.plane.settings.fewest_together)
        {
            let (survey, group) = self.survey_kin(head, takeover.variant(), &mut kin);
            self.suspects_among(head, &survey, &Leads::default(), classes_of(&group));
        }
        kin.left_over()
            .take_while(|_| !budget.is_spent())
            .for_each(|leaf| self.single(&head.inside(leaf)));
        for id in Kin::outermost(self.plane, [own_sketches, kin.strangers].concat()) {
            self.family(&head.inside(ClassId::Trunk(id)));
        }
    }

    /// Whether the family is worth a few more sketches.
    pub(super) fn is_large(&self, head: &Class) -> bool {
        let blocks = self.plane.routes.leaves().ranks_between(head.dest.first(), head.dest.last());
        blocks.len() > self.plane.settings.fewest_together
    }

    fn survey_kin(&mut self, head: &Class, variant: Variant, kin: &mut Kin) -> (Survey, Vec<Cell>) {
        // The wrong way would have each class audited by itself.
        if self.is_large(head) {
            self.best_survey(head, Variant { surveys: true, ..variant }, self.enough_addresses);
        }
        self.walker.tidy(&self.plane.settings);
        let is_doubtful = |survey: &Survey| {
            let has_many = |leads: &Leads| leads.fenced || leads.matches.len() > MOST_LEADS;
            survey.cycles.is_some()
                || survey
                    .causes
                    .iter()
                    .map(|(_, leads)| leads)
                    .chain(&survey.inconsistent)
                    .any(has_many)
        };
        let ask = |sketch: &mut Sketch| sketch.survey();
        let question = Question { rerouted: &[], ask: &ask, is_doubtful: &is_doubtful };
        let excused = &self.excused(self.omits_deniers, self.enough_addresses);
        self.walker.sketch_kin(head, Variant { surveys: true, excused, ..variant }, &question, kin)
    }

    /// Audits those of a survey's classes in which it leaves room for something worth knowing,
    /// and those that are `also` named.
    fn suspects_among(
        &mut self,
        head: &Class<'a>,
        survey: &Survey,
        also: &Leads,
        classes: impl Iterator<Item = ClassId>,
    ) {
        let mut open = self.open_leads(survey, self.enough_addresses);
        let is_sound = survey.causes.is_empty() && survey.inconsistent.is_none();
        if is_sound && !survey.gave_up && also.matches.is_empty() && survey.cycles.is_none() {
            return;
        }
        // The cycles that were found under each set of guards, and how many more classes have those.
        let mut cycles_seen = HashMap::<Vec<GuardId>, (Vec<Cause>, usize)>::default();
        let mut passed_over = Vec::new();
        for id in classes.take_while(|_| !head.plane.budget.is_spent()) {
            let dest =
                if id == head.id { head.dest } else { self.plane.routes.dest_and_rules(id).0 };
            let class = || if id == head.id { head.clone() } else { head.inside(id) };
            let guards = survey.cycles.as_ref().and_then(|_| self.cycle_guards(survey, &class()));
            let seen = guards.as_ref().and_then(|guards| cycles_seen.get_mut(guards));
            let has_new_cycles = survey.cycles.is_some() && seen.is_none();
            // A cycle may have been excused in the classes that had it so far.
            let lacks_a_witness = seen.iter().flat_map(|it| &it.0).any(|cycle| {
                !self.witnesses.contains_key(cycle) && !self.is_excused(cycle, dest, &Match::ANY)
            });
            let has_leads = open.may_name(dest) && !self.has_only_excused_leads(survey, dest);
            if has_new_cycles || lacks_a_witness || has_leads || also.may_name(dest) {
                self.single(&class());
                open = self.open_leads(survey, self.enough_addresses);
                let cycles = self.tally.own.iter().filter(|it| matches!(it, Cause::Cycle(_)));
                let first = guards.filter(|_| has_new_cycles);
                cycles_seen.extend(first.map(|it| (it, (cycles.cloned().collect(), 0))));
                continue;
            }
            self.walker.hits.audited_as_kin += 1;
            if self.plane.scope.holds(dest.first()) {
                seen.into_iter().for_each(|(_, more)| *more += 1);
                passed_over.push(dest);
            }
        }
        self.count_kin(survey, passed_over);
        for (cycles, more) in cycles_seen.values() {
            cycles.iter().for_each(|cause| self.tally.add(cause, *more));
        }
    }

    /// Two of a survey's classes with the same answer here have the same cycles.
    fn cycle_guards(&mut self, survey: &Survey, class: &Class) -> Option<Vec<GuardId>> {
        let cycles = survey.cycles.as_ref().filter(|cycles| !cycles.are_hidden)?;
        let mut sample = class.pick(&mut self.walker.bdd, Set::ALL).map(|_| Vec::new())?;
        for &(stage, door) in &cycles.doors {
            let guard = self.walker.guard(self.plane.view(Side::After), class, stage, door);
            sample.push(Some(guard).filter(|&guard| !self.walker.guards.names_dst(guard))?);
        }
        Some(sample)
    }
}
