//! Counts the prefixes that each cause affects, where they are too many to witness one by one.
//!
//! A class counts for the causes that were witnessed in it, and for those that its sketch leaves room
//! for. So one may count although filters keep all its packets from the cause.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::Match;

use super::{Auditor, Cause, Deniers};
use crate::sketch::Survey;
use crate::store::Dest;
use crate::walk::Class;

#[derive(Default)]
pub(super) struct Tally {
    counts: BTreeMap<Cause, u64>,
    /// Those of the class that is being audited.
    pub own: BTreeSet<Cause>,
}

impl Tally {
    pub fn of(&self, cause: &Cause) -> u64 {
        self.counts.get(cause).copied().unwrap_or(0)
    }

    pub fn add(&mut self, cause: &Cause, classes: usize) {
        *self.counts.entry(cause.clone()).or_default() += classes as u64;
    }
}

impl Auditor<'_> {
    /// Audits a class by `look`, and counts it for its causes.
    pub(super) fn counting(&mut self, class: &Class, look: impl FnOnce(&mut Self)) {
        self.tally.own.clear();
        look(self);
        let Tally { counts, own } = &mut self.tally;
        // A class that several shards share counts in one.
        for cause in own.iter().filter(|_| self.plane.scope.holds(class.dest.first())) {
            *counts.entry(cause.clone()).or_default() += 1;
        }
    }

    /// Takes it that the class has the causes that its survey leaves room for, unless it would be
    /// witnessed for them.
    pub(super) fn note_suspects(&mut self, survey: &Survey, class: &Class) {
        for (cause, _) in self.suspects(survey, &[class.dest]) {
            if self.addresses_of(&cause) >= self.enough_addresses {
                self.tally.own.insert(cause);
            }
        }
    }

    /// Counts the classes that a survey stood for, and that weren't audited by themselves.
    pub(super) fn count_kin(&mut self, survey: &Survey, mut dests: Vec<Dest>) {
        dests.sort_unstable();
        self.suspects(survey, &dests).iter().for_each(|(cause, own)| self.tally.add(cause, *own));
    }

    /// The losses and denies of a survey, each with how many of these sorted prefixes may have it.
    fn suspects(&mut self, survey: &Survey, dests: &[Dest]) -> Vec<(Cause, usize)> {
        let mut leads = BTreeMap::<Cause, Vec<&Match>>::new();
        for (cause, own) in survey.causes.iter().filter(|_| !survey.gave_up) {
            let matches = if own.anywhere { &[Match::ANY][..] } else { &own.matches };
            leads.entry(cause.clone()).or_default().extend(matches);
        }
        if let Some(own) = survey.inconsistent.as_ref().filter(|_| !survey.gave_up) {
            let deniers = self.deniers.get_or_insert_with(|| Deniers::new(self.plane));
            for matching in own.matches.iter().filter(|_| !own.fenced) {
                let causes = deniers.causes(matching).flatten();
                causes.for_each(|cause| leads.entry(cause).or_default().push(matching));
            }
        }
        let counts = leads.into_iter().map(|(cause, matches)| (cause, named(dests, &matches)));
        counts.filter(|&(_, count)| count > 0).collect()
    }
}

/// How many of these sorted prefixes, which are of one VRF and family, some match names.
fn named(dests: &[Dest], matches: &[&Match]) -> usize {
    let Some(&first) = dests.first() else { return 0 };
    let mut places = Vec::new();
    for matching in matches {
        let Some(dst) = matching.dst.filter(|dst| dst.mask != 0) else {
            if first.is_named_by(matching) {
                return dests.len();
            }
            continue;
        };
        let around = Dest { prefix: dst.enclosing(), ..first };
        let start = dests.partition_point(|&dest| dest < around);
        let inside = dests[start..].partition_point(|&dest| around.contains(dest));
        // The one before may hold the match.
        let near = start.saturating_sub(1)..start + inside;
        places.extend(near.filter(|&place| dests[place].is_named_by(matching)));
    }
    places.sort_unstable();
    places.dedup();
    places.len()
}
