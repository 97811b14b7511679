//! Which faults a sketch can't rule out, with no step open.

use std::collections::BTreeMap;

use hopcheck_model::{Stage, SwitchId};

use super::atoms::FENCED;
use super::marks::Mark;
use super::outcome::Outcome;
use super::{Leads, Sketch, Sketcher};
use crate::audit::Cause;
use crate::sets::Set;
use crate::store::{Door, Side};

/// Where the cycles lie. Both lists may hold too many.
#[derive(Default)]
pub(crate) struct Cycles {
    /// Every cycle can be reached from one of these.
    pub switches: Vec<SwitchId>,
    /// The doors with filters that decide which cycles a header has.
    pub doors: Vec<(Stage, Door)>,
    /// Whether doors on the way to a cycle decide that too.
    pub are_hidden: bool,
}

#[derive(Default)]
pub(crate) struct Survey {
    /// The losses that may stand, and with [`Detail::OwnClass`](super::Detail) the denies too.
    pub causes: Vec<(Cause, Leads)>,
    pub inconsistent: Option<Leads>,
    pub cycles: Option<Cycles>,
    /// Nothing above means anything.
    pub gave_up: bool,
}

impl Sketch<'_> {
    /// The sketch must be of a variant that `surveys`.
    pub fn survey(&mut self) -> Survey {
        let (view, dest) = (self.views.after, self.class.dest);
        let switches = || (0..view.network.switch_slots() as u32).map(SwitchId);
        // An entry's own denies make no fault, and joining them in would multiply the formulas.
        let entries = self.entry_outcomes(switches(), false);
        self.is_whole = true;
        let mut looping = Outcome::default();
        for switch in switches() {
            if !view.network.has_switch(switch) || self.is_known_not_to_loop(switch) {
                continue;
            }
            let routes = self.settled(|sketch| sketch.routes(Side::After, switch));
            let start = self.settled(|sketch| sketch.door(Side::After, Door { switch, index: 0 }));
            looping = [routes, start]
                .iter()
                .fold(looping, |so_far, &value| self.with_loops(so_far, self.outcome(value)));
        }
        looping =
            entries.iter().fold(looping, |so_far, entry| self.with_loops(so_far, entry.after));

        let mut cycles = self.surveyed.replace(Cycles::default()).expect("the variant surveys");
        let Sketcher { outcomes, labels, marks, .. } = &mut *self.sketcher;
        let bdd = &mut outcomes.bdd;
        // A union over all entries could be exponential, and leads need none.
        let (mut by_cause, mut inconsistent) =
            (BTreeMap::<Cause, Vec<(Set, bool)>>::new(), Vec::new());
        for Outcome { fate, causes, .. } in entries.iter().map(|entry| entry.after) {
            let both = bdd.and(fate.denied, fate.delivered);
            inconsistent.extend((!both.is_empty()).then_some(both));
            let delivered_too =
                if both.is_empty() { Set::NONE } else { bdd.and(causes, fate.delivered) };
            let lost = if fate.lost.is_empty() && !self.unwanted { Set::NONE } else { causes };
            for (set, denies) in
                [(lost, false), (delivered_too, true)].into_iter().filter(|_| !bdd.exhausted())
            {
                marks.split(bdd, set, &mut |mark, set, fenced| match mark {
                    Mark::Cause(cause) if matches!(cause, Cause::Deny(..)) == denies => {
                        by_cause.entry(cause.clone()).or_default().push((set, fenced))
                    }
                    _ => {}
                });
            }
        }
        let causes = by_cause.into_iter().map(|(cause, parts)| {
            let sets: Vec<Set> = parts
                .into_iter()
                .map(|(set, fenced)| if fenced { bdd.branch(FENCED, Set::NONE, set) } else { set })
                .collect();
            (cause, labels.leads(bdd, &sets, dest))
        });
        let causes = causes.collect();
        cycles.switches.sort_unstable();
        cycles.switches.dedup();
        cycles.doors.sort_unstable();
        cycles.doors.dedup();
        cycles.are_hidden = !looping.hidden.is_empty();
        Survey {
            causes,
            inconsistent: (!inconsistent.is_empty())
                .then(|| labels.leads(bdd, &inconsistent, dest)),
            cycles: (!looping.fate.looping.is_empty()).then_some(cycles),
            gave_up: bdd.exhausted(),
        }
    }

    /// Whether the walks from the entries have shown that the switch's start doesn't loop.
    fn is_known_not_to_loop(&mut self, switch: SwitchId) -> bool {
        let config = self.views.after.config(switch);
        if !self.has_visited(switch) || self.has_cycles || !config.plain_doors {
            return false;
        }
        // A walk that a door denies altogether visits the switch, but never comes to its routes.
        if !self.sketcher.has_entry(switch) && config.acls().next().is_some() {
            self.settled(|sketch| sketch.routes(Side::After, switch));
        }
        !self.has_cycles
    }

    fn with_loops(&mut self, mut so_far: Outcome, more: Outcome) -> Outcome {
        // Only whether there are any matters.
        so_far.fate.looping = so_far.fate.looping.max(more.fate.looping);
        so_far.hidden = so_far.hidden.max(more.hidden);
        so_far
    }
}
