//! What sketches leave to be looked for, given the causes that are known.
//!
//! Many unrelated lists on parallel paths make a survey huge, and nearly all of it is about lists that
//! are known causes already. Taking denies away only lengthens paths, so a survey that *excuses* those
//! lists still has every other cause. But it suspects a list in vain where an excused one beside it
//! denies the same. So a class with leads is surveyed both ways, and families go the way that last won.

use hopcheck_model::{Match, SwitchId};

use super::{Auditor, Cause, Denier, Deniers};
use crate::sketch::{Leads, Sketch, Survey, Variant};
use crate::walk::{Class, Walker};

impl Auditor<'_> {
    /// A survey that has each cause with fewer than `enough` addresses, and its leads to those.
    pub(super) fn best_survey(
        &mut self,
        class: &Class,
        variant: Variant,
        enough: usize,
    ) -> (Survey, Leads) {
        let look = |auditor: &mut Self, excuses: bool| {
            let excused = &auditor.excused(excuses, enough);
            let survey = auditor.survey(class, Variant { excused, ..variant });
            let open = auditor.open_leads(&survey, enough);
            (survey, open)
        };
        let count = |leads: &Leads| if leads.anywhere { usize::MAX } else { leads.matches.len() };
        // Leads to known causes cost time too.
        let cost = |(survey, open): &(Survey, Leads)| {
            (survey.gave_up, count(open), survey.inconsistent.as_ref().map_or(0, count))
        };
        let first = look(self, self.omits_deniers);
        let is_about_denies = first.0.gave_up || first.0.inconsistent.is_some();
        let is_best = self.omits_deniers && count(&first.1) == 0;
        if !is_about_denies || is_best || self.known_deniers(enough).next().is_none() {
            return first;
        }
        let second = look(self, !self.omits_deniers);
        if cost(&second) >= cost(&first) {
            return first;
        }
        self.omits_deniers = !self.omits_deniers;
        self.walker.hits.audited_without_known_lists += u64::from(self.omits_deniers);
        second
    }

    pub(super) fn survey(&mut self, class: &Class, variant: Variant) -> Survey {
        self.walker.tidy(&self.plane.settings);
        let Walker { sketcher, fans, .. } = &mut *self.walker;
        sketcher.tidy(&self.plane.settings);
        Sketch::new(sketcher, fans, class, &[], variant).survey()
    }

    /// If it `excuses` any, the deniers with `enough` addresses, sorted.
    pub(super) fn excused(&self, excuses: bool, enough: usize) -> Vec<(SwitchId, Denier)> {
        self.known_deniers(enough).take_while(|_| excuses).collect()
    }

    fn known_deniers(&self, enough: usize) -> impl Iterator<Item = (SwitchId, Denier)> {
        self.witnesses.iter().filter_map(move |(cause, witness)| match *cause {
            Cause::Deny(switch, by) if witness.addresses.len() >= enough => Some((switch, by)),
            _ => None,
        })
    }

    /// The headers for which the survey has a cause with fewer than `enough` addresses, cycles apart.
    pub(super) fn open_leads(&mut self, survey: &Survey, enough: usize) -> Leads {
        let mut open = Leads::anywhere_if(survey.gave_up);
        for (_, leads) in
            survey.causes.iter().filter(|(cause, _)| self.addresses_of(cause) < enough)
        {
            open.anywhere |= leads.anywhere;
            open.matches.extend(&leads.matches);
        }
        let mut denials = self.open_denials(survey, enough);
        open.anywhere |= denials.anywhere;
        open.matches.append(&mut denials.matches);
        open
    }

    /// The part of those that may be inconsistent.
    pub(super) fn open_denials(&mut self, survey: &Survey, enough: usize) -> Leads {
        let mut open = Leads::default();
        if let Some(leads) = &survey.inconsistent {
            // A filter that makes a header inconsistent does so with all other denies gone too. So
            // each has a lead of its own, unless something else steers or denies the header.
            let deniers = self.deniers.take().unwrap_or_else(|| Deniers::new(self.plane));
            let is_open = |matching: &&Match| {
                deniers
                    .causes(matching)
                    .any(|cause| cause.is_none_or(|cause| self.addresses_of(&cause) < enough))
            };
            open.anywhere |= leads.anywhere || leads.fenced;
            open.matches.extend(leads.matches.iter().filter(is_open));
            self.deniers = Some(deniers);
        }
        open
    }
}
