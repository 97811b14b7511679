//! Follows all of a step's new findings of one topic through the states that come after it.
//!
//! A close change may end the finding of one header or entry and leave another's, so one witness
//! can't tell whether any of them lasted.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hopcheck_core::Kinds;
use hopcheck_model::{Edit, Key, Kind, Match, Name, Op, Scope, Step, SwitchId, Violation};

use super::firm::{all_switches, entry_finding};
use super::prior::Prior;
use super::weigh::{BRIEF_CLASSES, BRIEF_COMPARED, Effort, MOST_FILTERS_FOR_SETS, weigh};
use super::{Doubt, rules, with_unmodelled};
use crate::area::{Area, changed_switches};
use crate::blame::blame;
use crate::intents::{Breach, Breaches};
use crate::sets::{Bdd, Set};
use crate::store::{Dest, Plane, Side};
use crate::walk::{
    Analysis, Class, Fate, Finding, Mask, Masked, State, Tracer, Vertex, Walker, may_gain,
};
use crate::{Engine, suspects};

/// Whose findings to follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Among {
    /// The witness's own header, from the switch where it starts. That spares a walk from every other.
    ItsEntry,
    /// The witness's own header.
    ItsHeader,
    /// Every header, within the limits of [`Effort::Brief`].
    AllHeaders,
}

/// A finding, less its header.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Core(Finding),
    Intent(Breach),
}

/// The firm new findings of a step, by class.
pub struct NewFindings {
    query: Query,
    /// The engine's own sets don't outlive a step.
    bdd: Bdd,
    classes: Vec<(Area, Vec<Fact>)>,
    /// The prefixes that close steps write, which may split those classes. Each is before those in it.
    written: Vec<Dest>,
    is_whole: bool,
}

impl NewFindings {
    /// False if a limit on work may have hidden some of those that were asked for.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }
}

/// For each of some [`NewFindings`], the headers that have had it in every state so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Standing(Vec<Vec<Set>>);

impl Standing {
    pub fn is_empty(&self) -> bool {
        self.0.iter().flatten().all(|set| set.is_empty())
    }
}

struct Query {
    kind: Kind,
    intent: Option<Name>,
    doubts: Mask,
    /// The unmodelled rules among them.
    rules: Mask,
    /// The switches whose filters or edge ports may change, so that none of their entries stands for another.
    detailed: Vec<SwitchId>,
    /// Only the findings that name one of this switch's entries are wanted.
    only: Option<SwitchId>,
}

impl Engine {
    /// Applies a step, and lists its new findings of the witness's topic. `close` has the step and
    /// all that may be applied or taken back while they are followed.
    pub fn new_findings<'s>(
        &mut self,
        (step, scope): (&Step, &Scope),
        (witness, among): (&Violation, Among),
        doubts: &[Doubt],
        close: impl Iterator<Item = &'s Step>,
    ) -> (NewFindings, Standing) {
        let (mut detailed, mut written) = (Vec::new(), Vec::new());
        for step in close {
            for (switch, op) in step.ops() {
                match op.route() {
                    Some((vrf, prefix)) => written.push(Dest { vrf, prefix }),
                    None if matches!(op, Op::SetPort { .. }) => {}
                    None => detailed.push(switch),
                }
            }
            detailed.extend(step.edits.iter().filter_map(|edit| match edit {
                Edit::AddEdgePort(switch, _) | Edit::RemoveEdgePort(switch, _) => Some(switch),
                _ => None,
            }));
        }
        detailed.sort_unstable();
        written.sort_unstable();
        written.dedup();
        let (kind, intent) = (witness.kind, witness.intent.clone());
        let first = witness.hops().next().filter(|_| among == Among::ItsEntry);
        let only = first.and_then(|hop| self.network().switch_id(&hop.switch));
        self.across_within(step, Some(scope), |plane, walker| {
            let doubts = with_unmodelled(plane, doubts);
            let query = Query { kind, intent, doubts, rules: rules::rules(plane), detailed, only };
            let (all, is_whole) = classes(plane, walker, witness, among);
            let (bdd, mut standing) = (Bdd::new(), Standing(Vec::new()));
            let mut new = NewFindings { query, bdd, classes: Vec::new(), written, is_whole };
            for class in all {
                let found = new.query.new_in(walker, &class);
                new.is_whole &= !walker.has_given_up();
                let sets = import(&mut new.bdd, &walker.bdd, found.values().copied());
                let area = Area { dest: class.dest, focus: class.focus };
                if !found.is_empty() {
                    new.classes.push((area, found.into_keys().collect()));
                    standing.0.push(sets);
                }
            }
            new.is_whole &= !plane.budget.is_spent();
            (new, standing)
        })
    }

    /// Keeps of the findings those that firmly hold now.
    pub fn keep_standing(&mut self, new: &mut NewFindings, standing: &mut Standing) {
        self.between_steps(|plane, walker| {
            let classes = new.classes.iter().zip(&mut standing.0);
            for ((area, facts), sets) in classes.filter(|it| it.1.iter().any(|set| !set.is_empty()))
            {
                let inner =
                    new.written.iter().filter(|&&it| it != area.dest && area.dest.contains(it));
                let (whole, mut holding) = (area.first_class(plane), vec![Set::NONE; facts.len()]);
                for &dest in [&area.dest].into_iter().chain(inner) {
                    prepare(plane, walker);
                    let class = Area { dest, ..*area }.first_class(plane);
                    let (found, _) = new.query.list(walker, &class, Side::After, &new.query.doubts);
                    new.is_whole &= !walker.has_given_up();
                    let own = facts.iter().map(|fact| found.get(fact).copied().unwrap_or_default());
                    let (own, bdd) = (import(&mut new.bdd, &walker.bdd, own), &mut new.bdd);
                    let part = whole.set_of(bdd, [&Match::route(dest.vrf, dest.prefix)]);
                    for (holding, own) in holding.iter_mut().zip(own) {
                        let (inside, outside) = (bdd.and(own, part), bdd.minus(*holding, part));
                        *holding = bdd.or(inside, outside);
                    }
                }
                sets.iter_mut()
                    .zip(holding)
                    .for_each(|(set, holds)| *set = new.bdd.and(*set, holds));
            }
        });
    }

    /// Applies the step again, on the same cut, and shows one of the findings that still stand.
    pub fn witness_of(
        &mut self,
        (step, scope): (&Step, &Scope),
        new: &mut NewFindings,
        standing: &Standing,
    ) -> Option<Violation> {
        self.across_within(step, Some(scope), |plane, walker| {
            let NewFindings { query, bdd, classes, is_whole, .. } = new;
            classes.iter().zip(&standing.0).find_map(|((area, facts), sets)| {
                let class = area.first_class(plane);
                facts.iter().zip(sets).find_map(|(fact, &set)| {
                    let header = class.pick(bdd, set)?;
                    prepare(plane, walker);
                    let witness = query.witness(walker, step, &class.only(&header), fact);
                    *is_whole &= !walker.has_given_up();
                    let witness = witness?;
                    let addresses = vec![class.addresses(bdd, set, &header)];
                    Some(Violation { addresses, blame: blame(plane, step, &header), ..witness })
                })
            })
        })
    }
}

/// Those that may have a new finding of the witness's topic, and whether that is all of them.
fn classes<'p>(
    plane: &'p Plane,
    walker: &mut Walker,
    witness: &Violation,
    among: Among,
) -> (Vec<Class<'p>>, bool) {
    if among != Among::AllHeaders {
        let only = |header| Class::over(plane, Dest::host(Key::of(&header))).only(&header);
        return (witness.header.resolve(plane.network()).map(only).into_iter().collect(), true);
    }
    let most = if plane.tables.filter_count() <= MOST_FILTERS_FOR_SETS { BRIEF_CLASSES } else { 0 };
    let areas = match witness.kind {
        Kind::Intent => suspects::meets(plane),
        kind => suspects::new(plane, Kinds::only(kind)),
    };
    let mut classes = areas.iter().flat_map(|area| area.classes(plane));
    let may_have = |class: &Class| match witness.kind {
        Kind::Intent => plane.is_edited() || !changed_switches(class).is_empty(),
        kind => may_gain(walker, class, &[kind]),
    };
    let compared = BRIEF_COMPARED.div_ceil(plane.network().switch_slots());
    let chosen = classes.by_ref().take(most).filter(may_have).take(compared).collect();
    (chosen, classes.next().is_none())
}

impl Query {
    fn new_in(&self, walker: &mut Walker, class: &Class) -> BTreeMap<Fact, Set> {
        prepare(class.plane, walker);
        let (mut found, wanted_after) = self.list(walker, class, Side::After, &self.doubts);
        let (before, mut wanted) = self.list(walker, class, Side::Before, &Mask::default());
        if !self.doubts.rules.is_empty() && self.kind == Kind::BlackHole {
            wanted = self.list(walker, class, Side::Before, &self.doubts).1;
        }
        let prior = (self.intent.is_none() && !self.rules.rules.is_empty()).then(|| {
            let switches = self.only.map_or_else(|| all_switches(class, &[]), |it| vec![it]);
            Prior::new(walker, class, &self.rules, &switches)
        });
        let bdd = &mut walker.bdd;
        bdd.grow_by(&mut wanted, wanted_after);
        found.retain(|fact, set| {
            *set = bdd.minus(*set, before.get(fact).copied().unwrap_or_default());
            if let (Fact::Core(finding), Some(Some(prior))) = (fact, &prior) {
                let had = prior.may_have_had(bdd, finding);
                *set = bdd.minus(*set, had);
            }
            if matches!(fact, Fact::Core(finding) if finding.needs_wanted()) {
                *set = bdd.and(*set, wanted);
            }
            !set.is_empty()
        });
        found
    }

    /// The firm findings on one side, and the headers that are firmly wanted there. Whether an
    /// intent's finding is firm is left to its witness.
    fn list(
        &self,
        walker: &mut Walker,
        class: &Class,
        side: Side,
        doubts: &Mask,
    ) -> (BTreeMap<Fact, Set>, Set) {
        if let Some(id) = &self.intent {
            let found = Breaches::of(class, id, &self.detailed).map(|it| it.on(walker, side));
            let found = found.into_iter().flatten().map(|(it, set)| (Fact::Intent(it), set));
            return (found.collect(), Set::NONE);
        }
        let Walk { starts, entries, masked, .. } = self.walk(walker, class, side, doubts);
        let firm = &masked.firm;
        let ids: Vec<_> = starts.iter().map(|it| firm.graph.id(it.vertex(firm.view))).collect();
        let mut found = match self.kind {
            _ if self.only.is_some() => BTreeMap::new(),
            Kind::Loop => firm.cycle_steps(walker, &ids),
            Kind::BlackHole => firm.losses(&mut walker.bdd, &ids[..entries]),
            Kind::Inconsistent | Kind::Intent => BTreeMap::new(),
        };
        for (kind, row) in Fate::ROWS.into_iter().filter(|it| it.0 == self.kind) {
            for entry in &starts[..entries] {
                let set = entry_finding(&mut walker.bdd, &masked, kind, row, entry);
                if !set.is_empty() {
                    found.insert(Finding::Entry { kind, row, entry: entry.clone() }, set);
                }
            }
        }
        let wanted = !firm.undelivered(&mut walker.bdd, &ids, Set::ALL);
        (found.into_iter().map(|(finding, set)| (Fact::Core(finding), set)).collect(), wanted)
    }

    fn walk<'a>(
        &self,
        walker: &mut Walker,
        class: &'a Class<'a>,
        side: Side,
        doubts: &Mask,
    ) -> Walk<'a> {
        let (view, mut starts) = (class.plane.view(side), Vec::new());
        let all = self.only.map_or(0..view.network.switch_slots() as u32, |it| it.0..it.0 + 1);
        let all = all.map(SwitchId);
        let switches = all.filter(|&switch| view.network.has_switch(switch));
        for switch in switches.clone() {
            let state = |arrival: Option<&Name>| State { switch, arrival: arrival.cloned() };
            if self.detailed.binary_search(&switch).is_ok() {
                starts.extend(view.entry_ports(switch).map(state));
            } else {
                let leading = view.config(switch).leading_entries();
                starts.extend(leading.iter().map(|(_, arrival)| state(arrival.as_ref())));
            }
        }
        let entries = starts.len();
        starts.extend(switches.map(|switch| State { switch, arrival: None }));
        let mask = doubts.clone();
        let roots = starts.iter().map(|start| start.vertex(view));
        let masked = Analysis::new(walker, view, class, roots).masked(walker, &mask);
        Walk { starts, entries, masked, mask }
    }

    /// `class` is one header, which has the finding after the open step.
    fn witness(
        &self,
        walker: &mut Walker,
        step: &Step,
        class: &Class,
        fact: &Fact,
    ) -> Option<Violation> {
        match fact {
            Fact::Intent(breach) => {
                let breaches = Breaches::of(class, self.intent.as_ref()?, &self.detailed)?;
                let witness = breaches.witness(walker, breach)?;
                weigh(class.plane, walker, step, &self.doubts, &[witness], Effort::Least).pop()
            }
            Fact::Core(finding) => {
                let Walk { starts, entries, masked, mask } =
                    self.walk(walker, class, Side::After, &self.doubts);
                let header = class.pick(&mut walker.bdd, Set::ALL)?;
                let allowed = |at: Vertex| at.switch().is_none_or(|it| !mask.has_ports_of(it));
                let tracer = Tracer::new(&masked.firm, &walker.bdd, header);
                Tracer { allowed: &allowed, ..tracer }.witness(finding, &starts[..entries], &starts)
            }
        }
    }
}

/// A class's firm paths from every start. The first starts are the entries.
struct Walk<'a> {
    starts: Vec<State>,
    entries: usize,
    masked: Masked<'a>,
    mask: Mask,
}

fn prepare(plane: &Plane, walker: &mut Walker) {
    walker.tidy(&plane.settings);
    walker.bdd.allow(plane.settings.work_limit);
}

/// The same sets in another manager, or empty ones if the work on them was given up.
fn import(into: &mut Bdd, from: &Bdd, sets: impl Iterator<Item = Set>) -> Vec<Set> {
    fn copy(into: &mut Bdd, from: &Bdd, set: Set, known: &mut HashMap<Set, Set>) -> Set {
        if set.is_constant() {
            return set;
        }
        known.get(&set).copied().unwrap_or_else(|| {
            let level = from.level(set);
            let sides = <[Set; 2]>::from(from.branches(set, level));
            let [low, high] = sides.map(|side| copy(into, from, side, known));
            *known.entry(set).or_insert(into.branch(level, low, high))
        })
    }
    let mut known = HashMap::default();
    sets.map(|set| if from.exhausted() { Set::NONE } else { copy(into, from, set, &mut known) })
        .collect()
}
