//! What the failure of each link or switch would do, in today's tables.
//!
//! An entry loses a packet by a failure just if that lies on all the paths that deliver it. So one pass over
//! a class's graph answers for every failure at once, and none is ever applied.
//!
//! | module | job |
//! |---|---|
//! | `alike` | sorts the classes into groups that forward alike |
//! | `elements` | numbers the failures, and knows whose addresses and cables they take |
//! | `dominators` | what lies on all of a vertex's delivering paths |
//! | `exposure` | what one graph says of each failure |
//!
//! A group is *screened* once, with only the filters that can tell its paths apart. That may overstate harm,
//! but never understates it. Only a walk with all filters gives an outcome, and a group gets one only while
//! its screening shows something graver than is known.

mod alike;
mod dominators;
mod elements;
mod exposure;

use std::collections::BTreeMap;

use hopcheck_model::{Casualty, Consequence, Failures, Network, Radius, Survival, SwitchId};
use serde::{Deserialize, Serialize};

use self::alike::Group;
use self::elements::{Element, Elements};
use self::exposure::{Exposure, Survey};
use crate::Engine;
use crate::audit::unfinished;
use crate::budget::Job;
use crate::store::Plane;
use crate::walk::{Class, Mask, Walker};

/// Single headers are far cheaper to walk than a class, and one nearly always bears out all its screening.
const MOST_HEADERS: usize = 4;

/// The work of one question, in pieces that any fork of its engine can do, in any order.
pub struct WhatIf {
    elements: Elements,
    groups: Vec<Group>,
    /// What isn't modelled or known, and the same for every packet that comes to those switches.
    doubts: Mask,
    wider_doubts: Mask,
    blind: Vec<SwitchId>,
}

/// From the least grave to the gravest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Grade {
    #[default]
    Harmless,
    /// It survives, but loses packets until routing has reacted.
    Lossy,
    Unknown,
    NeedsNewRoutes,
    CutsOff,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Harm {
    grade: Grade,
    witness: Option<Casualty>,
    /// Why it is unknown.
    reason: Option<String>,
    lost: Radius,
    in_doubt: Radius,
}

/// What has been found so far, in one shard or in several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Harms {
    by_failure: BTreeMap<Element, Harm>,
    /// A destination that couldn't even be screened, so that no failure is known to be harmless.
    too_complex: Option<String>,
}

impl Engine {
    /// `blind` are the switches whose tables aren't known, in id order.
    pub fn what_if(&mut self, failures: &Failures, blind: &[SwitchId]) -> WhatIf {
        let mut doubts = crate::doubt::rules(&self.plane);
        for (switch, rule) in self.missing_routes() {
            doubts.rules.entry(switch).or_default().push((rule.matching, rule.hook));
        }
        doubts.ports = blind.to_vec();
        doubts.rules.extend(blind.iter().map(|&it| (it, vec![(hopcheck_model::Match::ANY, None)])));
        let mut wider_doubts = doubts.clone();
        wider_doubts.rules.values_mut().flatten().for_each(|(_, hook)| *hook = None);
        let groups = Job::Audit.run(&self.plane, &mut self.walker, |plane, walker| {
            alike::groups(plane, walker, &doubts)
        });
        let elements = Elements::new(self.network(), failures);
        WhatIf { elements, groups, doubts, wider_doubts, blind: blind.to_vec() }
    }
}

impl WhatIf {
    pub fn pieces(&self) -> usize {
        self.groups.len()
    }

    /// The engine must be as it was when it made this, or a fork of that.
    pub fn work_on(&self, piece: usize, engine: &mut Engine, harms: &mut Harms) {
        let group = &self.groups[piece];
        let Some(mut open) = engine.between_steps(|plane, walker| self.screen(plane, walker, group))
        else {
            harms.too_complex = Some(unfinished(&engine.plane, engine.plane.dest_of(group.classes[0])));
            return;
        };
        open.iter().for_each(|it| harms.count(it, group.counted));
        let mut tried = Vec::new();
        while harms.keep_graver(&mut open)
            && tried.len() < MOST_HEADERS
            && let Some(header) = open.iter().filter_map(|it| it.header).find(|it| !tried.contains(it))
        {
            tried.push(header);
            engine.between_steps(|plane, walker| {
                self.walk(walker, &Class::new(plane, group.classes[0]).only(&header), harms)
            });
        }
        for &id in &group.classes {
            if !harms.keep_graver(&mut open) {
                break;
            }
            if !engine.between_steps(|plane, walker| self.walk(walker, &Class::new(plane, id), harms)) {
                let dest = unfinished(&engine.plane, engine.plane.dest_of(id));
                open.drain(..).for_each(|it| harms.give_up_on(&it, &dest));
            }
        }
    }

    /// `None` if it is too complex.
    fn screen(&self, plane: &Plane, walker: &mut Walker, group: &Group) -> Option<Vec<Exposure>> {
        let class = Class::new(plane, group.classes[0]);
        walker.heeded = group.heeded.clone();
        let found = walker.within_limits(plane, |walker| {
            Some(Survey::new(walker, &class, &self.elements, &self.wider_doubts).at_worst(walker))
        });
        walker.heeded = None;
        found
    }

    /// Notes what it finds. False if it is too complex.
    fn walk(&self, walker: &mut Walker, class: &Class, harms: &mut Harms) -> bool {
        let found = walker.within_limits(class.plane, |walker| {
            let survey = Survey::new(walker, class, &self.elements, &self.doubts);
            let mut found = survey.exactly(walker);
            found.retain(|it| it.header.is_some());
            harms.keep_graver(&mut found);
            let shown = |it: Exposure| {
                let (witness, doubted) = survey.witness(&walker.bdd, &it)?;
                Some((it, witness, doubted))
            };
            (!walker.bdd.exhausted()).then(|| Vec::from_iter(found.into_iter().filter_map(shown)))
        });
        let Some(found) = found else { return false };
        for (Exposure { failure, grade, .. }, witness, doubted) in found {
            let reason = doubted.map(|it| self.why_in_doubt(class.plane.network(), it));
            harms.raise(failure, Harm { grade, witness, reason, ..Harm::default() });
        }
        true
    }

    fn why_in_doubt(&self, network: &Network, switch: SwitchId) -> String {
        let name = network.switch_name(switch);
        match self.blind.contains(&switch) {
            true => format!("the tables of {name} aren't known"),
            false if self.doubts.rules.contains_key(&switch) => format!("{name} has an unmodelled rule"),
            false => format!("a link of {name} leads to a switch whose ports aren't known"),
        }
    }
}

impl Harms {
    pub fn merge(&mut self, other: Harms) {
        self.too_complex = self.too_complex.take().or(other.too_complex);
        other.by_failure.into_iter().for_each(|(failure, harm)| self.raise(failure, harm));
    }

    /// One for each failure, the most harmful first.
    pub fn into_consequences(mut self, network: &Network, failures: &Failures) -> Vec<Consequence> {
        let consequence = |(number, fails)| {
            let Harm { grade, witness, mut reason, lost, in_doubt } =
                self.by_failure.remove(&number).unwrap_or_default();
            let (outcome, blast) = match (grade, &self.too_complex) {
                (Grade::CutsOff, _) => (Survival::CutsOff, Some(lost)),
                (Grade::NeedsNewRoutes, _) => (Survival::NeedsNewRoutes, Some(lost)),
                (Grade::Unknown, _) if lost.pairs > in_doubt.pairs => (Survival::Unknown, Some(lost)),
                (Grade::Unknown, _) => (Survival::Unknown, Some(in_doubt)),
                (_, Some(dest)) => {
                    reason = Some(format!("{dest} is too complex"));
                    (Survival::Unknown, None)
                }
                (_, None) => (Survival::Survives, None),
            };
            // The shard in which a prefix begins counts it, but may have none of its addresses.
            let blast = blast.map(|it| Radius { prefixes: it.prefixes.max(1), pairs: it.pairs.max(it.entries), ..it });
            let loses_packets = (outcome == Survival::Survives).then_some(grade == Grade::Lossy);
            Consequence { fails, outcome, loses_packets, reason, witness, blast }
        };
        let mut all = Vec::from_iter((0..).zip(failures.list(network)).map(consequence));
        all.sort_by_key(Consequence::rank);
        all
    }

    fn raise(&mut self, failure: Element, other: Harm) {
        let own = self.by_failure.entry(failure).or_default();
        own.lost.add(other.lost);
        own.in_doubt.add(other.in_doubt);
        if other.grade > own.grade {
            (own.grade, own.witness, own.reason) = (other.grade, other.witness, other.reason);
        }
    }

    /// Keeps those that are graver than what is known. Says whether any is left.
    fn keep_graver(&self, all: &mut Vec<Exposure>) -> bool {
        all.retain(|it| self.by_failure.get(&it.failure).is_none_or(|known| it.grade > known.grade));
        !all.is_empty()
    }

    fn count(&mut self, exposure: &Exposure, prefixes: u64) {
        let entries = exposure.entries;
        let radius = Radius { prefixes, entries, pairs: prefixes * entries };
        match exposure.grade {
            _ if entries == 0 => {}
            Grade::Unknown => self.by_failure.entry(exposure.failure).or_default().in_doubt.add(radius),
            _ => self.by_failure.entry(exposure.failure).or_default().lost.add(radius),
        }
    }

    /// That packets may be lost for a while is the safe thing to say, and anything graver is unknown.
    fn give_up_on(&mut self, exposure: &Exposure, dest: &str) {
        let grade = exposure.grade.min(Grade::Unknown);
        let reason = (grade == Grade::Unknown).then(|| format!("{dest} is too complex"));
        self.raise(exposure.failure, Harm { grade, reason, ..Harm::default() });
    }
}
