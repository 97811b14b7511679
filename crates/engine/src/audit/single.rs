//! Audits one class: sketches first, then single headers, and sets of headers only if need be.

use hopcheck_model::{Match, SwitchId};

use super::{Auditor, Cause, Sought, Standing};
use crate::sets::Set;
use crate::sketch::{Detail, Leads, MOST_LEADS, Variant};
use crate::store::{Dest, Side};
use crate::walk::{Class, Walker};

/// Tells the parts of one class apart.
pub(super) type Part = (Dest, Option<Match>);

impl Auditor<'_> {
    pub(super) fn single(&mut self, class: &Class) {
        self.counting(class, |auditor| auditor.by_sketches(class));
    }

    fn by_sketches(&mut self, class: &Class) {
        self.begin();
        if class.pick(&mut self.walker.bdd, Set::ALL).is_none() {
            return;
        }
        let delivered = self.delivered_parts(class);
        for part in delivered.iter().flatten() {
            self.walker.hits.audited_where_filters_deliver += 1;
            self.exactly(part);
        }
        // Outside those parts there can be only cycles and dead ends.
        let unwanted = delivered.is_some();
        let variant = Variant { unwanted, surveys: true, ..Variant::default() };
        let (mut survey, open) = self.best_survey(class, variant, self.enough_addresses);
        self.note_suspects(&survey, class);
        self.probe_leads(class, &open, &mut Vec::new());
        let mut settled = Vec::new();
        let has_leads = open.anywhere || !open.matches.is_empty();
        if has_leads && !self.follow_leads(class, variant, &mut settled, MOST_LEADS) {
            let own = self.survey(class, Variant { detail: Detail::OwnClass, ..variant });
            if !own.gave_up {
                let mut probed = Vec::new();
                for (cause, leads) in &own.causes {
                    if !self.witnesses.contains_key(cause) && !self.plane.budget.is_spent() {
                        self.probe_leads(class, leads, &mut probed);
                        self.settle(class, cause, leads, &mut settled);
                    }
                }
                survey = own;
            } else if !self.follow_leads(class, variant, &mut settled, usize::MAX) {
                return self.exactly(class);
            }
        }
        if survey.gave_up {
            survey = self.best_survey(class, variant, 1).0;
        }
        if survey.gave_up {
            let switches = Vec::from_iter(self.plane.network().switches().map(|it| it.0));
            self.look_for(class, Sought::CyclesFrom(&switches));
        } else if let Some(cycles) = survey.cycles {
            self.look_for(class, Sought::CyclesFrom(&cycles.switches));
            if cycles.are_hidden {
                self.hidden_cycles(class, &cycles.switches);
            }
        }
    }

    /// Looks at the headers of each lead to a cause that isn't known yet, which stands for no others.
    /// `false` if there are no such leads to go by, or after too many showed nothing.
    fn follow_leads(
        &mut self,
        class: &Class,
        variant: Variant,
        settled: &mut Vec<Part>,
        mut in_vain: usize,
    ) -> bool {
        let mut probed = Vec::new();
        'leads: loop {
            let (unknown, known) = (self.best_survey(class, variant, 1).1, self.witnesses.len());
            self.probe_leads(class, &unknown, &mut probed);
            if self.witnesses.len() > known {
                continue;
            }
            if unknown.anywhere {
                return false;
            }
            let mut parts = distinct(unknown.parts_of(class));
            parts.retain(|part| !settled.contains(&(part.dest, part.focus)));
            for part in parts {
                if in_vain == 0 || self.plane.budget.is_spent() {
                    return false;
                }
                self.walker.hits.audited_by_lead += 1;
                settled.push((part.dest, part.focus));
                self.exactly(&part);
                if self.witnesses.len() > known {
                    continue 'leads;
                }
                in_vain -= 1;
            }
            return true;
        }
    }

    /// A few parts that hold all of the class's wanted headers, if only filters deliver it.
    fn delivered_parts<'c>(&mut self, class: &Class<'c>) -> Option<Vec<Class<'c>>> {
        let Walker { sketcher, fans, .. } = &mut *self.walker;
        sketcher.no_route_delivers(fans, class).then_some(())?;
        let parts =
            distinct(sketcher.delivering_filters().filter_map(|it| class.meeting(it)).collect());
        (parts.len() <= MOST_LEADS).then_some(parts)
    }

    /// Widens the starts until each cycle through one of these switches is witnessed, or all are tried.
    fn hidden_cycles(&mut self, class: &Class, on_cycles: &[SwitchId]) {
        let view = self.plane.view(Side::After);
        let mut near: Vec<SwitchId> = on_cycles
            .iter()
            .flat_map(|&switch| view.config(switch).peers.iter().copied())
            .collect();
        near.sort_unstable();
        near.dedup();
        for switches in [near, view.network.switches().map(|(switch, _)| switch).collect()] {
            self.begin();
            let possible = Standing::of_every_state(self.walker, class, on_cycles)
                .cycles(&mut self.walker.bdd);
            let bdd = &mut self.walker.bdd;
            let mut possible =
                possible.into_iter().filter(|&(_, set)| class.pick(bdd, set).is_some());
            if possible.all(|(cause, _)| self.witnesses.contains_key(&cause)) && !bdd.exhausted() {
                return;
            }
            self.look_for(class, Sought::CyclesFrom(&switches));
        }
    }

    /// Witnesses the cause, or shows that it doesn't stand in the class.
    fn settle(&mut self, class: &Class, cause: &Cause, leads: &Leads, settled: &mut Vec<Part>) {
        let mut parts = distinct(leads.parts_of(class));
        if leads.anywhere || parts.len() > MOST_LEADS {
            parts = vec![class.clone()];
        }
        for part in &parts {
            let is_settled = |it: &Class| settled.contains(&(it.dest, it.focus));
            if !self.witnesses.contains_key(cause) && !is_settled(class) && !is_settled(part) {
                settled.push((part.dest, part.focus));
                self.exactly(part);
            }
        }
    }

    fn probe_leads(&mut self, class: &Class, leads: &Leads, probed: &mut Vec<Part>) {
        let parts = leads.parts_of(class);
        for part in
            [class].into_iter().filter(|_| leads.anywhere).chain(parts.iter().take(MOST_LEADS))
        {
            if !probed.contains(&(part.dest, part.focus)) {
                probed.push((part.dest, part.focus));
                self.probe(part);
            }
        }
    }

    /// Records the causes of one header of the class. Where even that is too complex, or work is
    /// running short, it records those that a sample of the header's paths shows.
    pub(super) fn probe(&mut self, class: &Class) {
        if self.is_hopeless(class) {
            return;
        }
        let is_hurried = self.plane.budget.is_half_spent();
        if !is_hurried && self.one_header(class) {
            return;
        }
        let mut sufficed = false;
        let lacks_some =
            Walker::sampling(self, |it| it.walker, |it| sufficed = it.one_header(class));
        if !is_hurried || lacks_some || !sufficed {
            self.give_up_on(class);
            self.hopeless = Some((class.dest, class.focus));
        }
    }

    /// Says whether the limits on work allowed it.
    fn one_header(&mut self, class: &Class) -> bool {
        self.begin();
        let Some(header) = class.pick(&mut self.walker.bdd, Set::ALL) else { return true };
        let (shown, only) =
            (class.addresses(&self.walker.bdd, Set::ALL, &header), class.only(&header));
        let standing = Standing::new(self.walker, &only);
        let causes = standing.causes(self.walker);
        self.record(&standing, causes, Some(&shown));
        !self.walker.bdd.exhausted()
    }
}

fn distinct(mut parts: Vec<Class>) -> Vec<Class> {
    parts.sort_by_key(|part| (part.dest, part.focus));
    parts.dedup_by_key(|part| (part.dest, part.focus));
    parts
}
