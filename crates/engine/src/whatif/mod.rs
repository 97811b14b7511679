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
//! | `narrowed` | whether a route that takes next hops away alters that |
//!
//! A group is *screened* once, with only the filters that can tell its paths apart. That may overstate harm,
//! but never understates it. Only a walk with all filters gives an outcome, and a group gets one only while
//! its screening shows something graver than is known.

mod alike;
mod dominators;
mod elements;
mod exposure;
mod narrowed;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{
    Casualty, Consequence, Failures, Header, Network, Radius, Survival, SwitchId,
};
use serde::{Deserialize, Serialize};

use self::alike::Group;
use self::elements::{Element, Elements};
use self::exposure::{Exposure, Survey};
use self::narrowed::Scales;
use crate::Engine;
use crate::audit::unfinished;
use crate::budget::Job;
use crate::store::{LayerId, Plane};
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

/// What a screening speaks for.
#[derive(Clone, Copy)]
struct Part<'a> {
    classes: &'a [LayerId],
    /// The switches whose entries it is about. With none, it is about all.
    sources: &'a [SwitchId],
    heeded: &'a Option<Arc<[SwitchId]>>,
}

struct Screened {
    found: Vec<Exposure>,
    some_sources: Vec<SwitchId>,
    deliverers: Vec<SwitchId>,
    /// The classes that need a screening of their own, each with its [`Part::sources`].
    others: Vec<(LayerId, Vec<SwitchId>)>,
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
        let Group { classes, counted, heeded } = &self.groups[piece];
        let Some(screened) = engine
            .between_steps(|plane, walker| self.screen_all(plane, walker, &self.groups[piece]))
        else {
            return harms.give_up_on_all(&engine.plane, classes[0]);
        };
        let Screened { mut found, some_sources, deliverers, others } = screened;
        let known = BTreeSet::from_iter(found.iter().map(|it| (it.failure, it.grade)));
        found.iter().for_each(|it| harms.count(it, *counted));
        // Their paths take in most of those near the destination, at a small part of the cost.
        if harms.keep_graver(&mut found)
            && let Some(header) = found[0].header
        {
            self.walk_one(engine, &header, Part { classes, sources: &some_sources, heeded }, harms);
        }
        self.bear_out(found, Part { classes, sources: &[], heeded }, engine, harms);
        for (class, sources) in others {
            let part = Part { classes: &[class], sources: &sources, heeded };
            let Some(found) =
                engine.between_steps(|plane, walker| self.screen(plane, walker, part, &deliverers))
            else {
                return harms.give_up_on_all(&engine.plane, class);
            };
            let counted = u64::from(engine.scope().holds(engine.plane.dest_of(class).first()));
            let new = found.iter().filter(|it| !known.contains(&(it.failure, it.grade)));
            new.for_each(|it| harms.count(it, counted));
            self.bear_out(found, part, engine, harms);
        }
    }

    /// Screens a group without its narrowing routes, and weighs those. `None` if it is too complex.
    fn screen_all(&self, plane: &Plane, walker: &mut Walker, group: &Group) -> Option<Screened> {
        let narrowings = |id| {
            group
                .heeded
                .as_ref()
                .map(|it| alike::narrowings(&Class::new(plane, id), it))
                .unwrap_or_default()
        };
        let narrowed = Vec::from_iter(narrowings(group.classes[0]).iter().map(|it| it.switch));
        let class = Class::new(plane, group.classes[0]).without_own_routes(&narrowed);
        heeding(plane, walker, &group.heeded, |walker| {
            let survey = Survey::new(walker, &class, &[], &self.elements, &self.wider_doubts);
            let (found, scales) = (survey.at_worst(walker), LazyCell::new(|| Scales::new(&survey)));
            let mut others = Vec::new();
            for &id in &group.classes {
                let routes = narrowings(id);
                if routes.is_empty() || walker.bdd.exhausted() {
                    continue;
                }
                walker.bdd.allow(plane.settings.work_limit);
                let affected = scales.affected(&mut walker.bdd, &routes);
                if affected.as_ref().is_none_or(|it| !it.is_empty()) {
                    others.push((id, affected.unwrap_or_default()));
                }
            }
            Screened {
                found,
                some_sources: survey.some_sources(),
                deliverers: survey.deliverers(),
                others,
            }
        })
    }

    fn screen(
        &self,
        plane: &Plane,
        walker: &mut Walker,
        part: Part,
        deliverers: &[SwitchId],
    ) -> Option<Vec<Exposure>> {
        let class = Class::new(plane, part.classes[0]);
        heeding(plane, walker, part.heeded, |walker| {
            let mut survey =
                Survey::new(walker, &class, part.sources, &self.elements, &self.wider_doubts);
            survey.allow_for(deliverers);
            survey.at_worst(walker)
        })
    }

    /// Walks with all filters until nothing that a screening has found is graver than what is known.
    fn bear_out(
        &self,
        mut open: Vec<Exposure>,
        part: Part,
        engine: &mut Engine,
        harms: &mut Harms,
    ) {
        let mut tried = Vec::new();
        while harms.keep_graver(&mut open)
            && tried.len() < MOST_HEADERS
            && let Some(header) =
                open.iter().filter_map(|it| it.header).find(|it| !tried.contains(it))
        {
            tried.push(header);
            self.walk_one(engine, &header, part, harms);
        }
        for &id in part.classes {
            if !harms.keep_graver(&mut open) {
                break;
            }
            let whole = Part { sources: &[], ..part };
            if !engine.between_steps(|plane, walker| {
                self.walk(walker, &Class::new(plane, id), whole, harms)
            }) {
                let dest = unfinished(&engine.plane, engine.plane.dest_of(id));
                open.drain(..).for_each(|it| harms.give_up_on(&it, &dest));
            }
        }
    }

    fn walk_one(&self, engine: &mut Engine, header: &Header, part: Part, harms: &mut Harms) {
        engine.between_steps(|plane, walker| {
            self.walk(walker, &Class::new(plane, part.classes[0]).only(header), part, harms)
        });
    }

    /// Notes what it finds. False if it is too complex.
    fn walk(&self, walker: &mut Walker, class: &Class, part: Part, harms: &mut Harms) -> bool {
        // Only all entries' paths tell who else delivers, and what a switch's filters make its own.
        let is_heeded = |it: &SwitchId| part.heeded.as_ref().is_none_or(|all| all.contains(it));
        let is_sure = |it: &Exposure| {
            part.sources.is_empty()
                || it.grade != Grade::CutsOff
                    && !self.elements.switches(it.failure).iter().any(is_heeded)
        };
        let found = walker.within_limits(class.plane, |walker| {
            let survey = Survey::new(walker, class, part.sources, &self.elements, &self.doubts);
            let mut found = survey.exactly(walker);
            found.retain(|it| it.header.is_some() && is_sure(it));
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
            false if self.doubts.rules.contains_key(&switch) => {
                format!("{name} has an unmodelled rule")
            }
            false => format!("a link of {name} leads to a switch whose ports aren't known"),
        }
    }
}

/// Does the work with only these switches' filters. `None` if it is too complex.
fn heeding<T>(
    plane: &Plane,
    walker: &mut Walker,
    heeded: &Option<Arc<[SwitchId]>>,
    work: impl FnOnce(&mut Walker) -> T,
) -> Option<T> {
    walker.heeded = heeded.clone();
    let done = walker.within_limits(plane, |walker| Some(work(walker)));
    walker.heeded = None;
    done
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
                (Grade::Unknown, _) if lost.pairs > in_doubt.pairs => {
                    (Survival::Unknown, Some(lost))
                }
                (Grade::Unknown, _) => (Survival::Unknown, Some(in_doubt)),
                (_, Some(dest)) => {
                    reason = Some(format!("{dest} is too complex"));
                    (Survival::Unknown, None)
                }
                (_, None) => (Survival::Survives, None),
            };
            // The shard in which a prefix begins counts it, but may have none of its addresses.
            let blast = blast.map(|it| Radius {
                prefixes: it.prefixes.max(1),
                pairs: it.pairs.max(it.entries),
                ..it
            });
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
        all.retain(|it| {
            self.by_failure.get(&it.failure).is_none_or(|known| it.grade > known.grade)
        });
        !all.is_empty()
    }

    fn count(&mut self, exposure: &Exposure, prefixes: u64) {
        let entries = exposure.entries;
        let radius = Radius { prefixes, entries, pairs: prefixes * entries };
        match exposure.grade {
            _ if entries == 0 => {}
            Grade::Unknown => {
                self.by_failure.entry(exposure.failure).or_default().in_doubt.add(radius)
            }
            _ => self.by_failure.entry(exposure.failure).or_default().lost.add(radius),
        }
    }

    fn give_up_on_all(&mut self, plane: &Plane, class: LayerId) {
        self.too_complex = Some(unfinished(plane, plane.dest_of(class)));
    }

    /// That packets may be lost for a while is the safe thing to say, and anything graver is unknown.
    fn give_up_on(&mut self, exposure: &Exposure, dest: &str) {
        let grade = exposure.grade.min(Grade::Unknown);
        let reason = (grade == Grade::Unknown).then(|| format!("{dest} is too complex"));
        self.raise(exposure.failure, Harm { grade, reason, ..Harm::default() });
    }
}
