//! Looks for firm witnesses of the open step's new findings.

use hopcheck_core::Kinds;
use hopcheck_model::{End, Header, Key, Kind, Must, Path, Port, Row, Step, SwitchId, Violation};

use super::firm::{Firm, all_switches};
use super::prior::Prior;
use super::rules::rules;
use crate::area::changed_switches;
use crate::blame::blame;
use crate::judge::Expectations;
use crate::overlay::pieces;
use crate::sets::Set;
use crate::store::{Dest, Plane, Side};
use crate::suspects;
use crate::walk::{Analysis, Class, Comparison, Mask, Vertex, Walker, may_gain};

/// Past this many filters, comparing a whole class across the whole network can take seconds.
pub(super) const MOST_FILTERS_FOR_SETS: usize = 5000;
/// The classes that a brief search looks at, and how many it compares, times the switches.
pub(super) const BRIEF_CLASSES: usize = 1024;
pub(super) const BRIEF_COMPARED: usize = 30_000;

/// How hard to look for firm witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Only the headers of the witnesses at hand.
    Least,
    /// Then others, for some tens of milliseconds. In a small network that is all of them.
    Brief,
    /// Every header, until [`Settings::visits_in_doubt`](crate::Settings::visits_in_doubt) is used up.
    Full,
}

/// A firm witness for each topic of the `open` witnesses that has one.
pub(super) fn weigh(
    plane: &Plane,
    walker: &mut Walker,
    step: &Step,
    doubts: &Mask,
    open: &[Violation],
    effort: Effort,
) -> Vec<Violation> {
    let (rules, kinds, firm) = (rules(plane), Vec::new(), Vec::new());
    let visits_left = plane.settings.visits_in_doubt;
    let expectations = Expectations::of(step);
    let mut scales =
        Scales { plane, walker, step, expectations, doubts, rules, kinds, firm, visits_left };
    let mut headers = Vec::new();
    for witness in open {
        let Some(header) = witness.header.resolve(plane.network()) else { continue };
        if witness.kind == Kind::Intent {
            scales.take_as_it_is(witness, header);
            continue;
        }
        let known = scales.firm.len();
        let mut others = std::mem::replace(&mut scales.kinds, vec![witness.kind]);
        let class = Class::over(plane, Dest::host(Key::of(&header))).only(&header);
        // The witness's own entry usually has a firm one too, which spares a walk from every other.
        let start = witness.hops().next().and_then(|hop| plane.network().switch_id(&hop.switch));
        start.into_iter().for_each(|start| scales.class(&class, Some(start)));
        scales.class(&class, None);
        for firm in &mut scales.firm[known..] {
            firm.addresses.clone_from(&witness.addresses);
        }
        headers.extend(scales.kinds.first().map(|_| header));
        scales.kinds.append(&mut others);
    }
    if effort != Effort::Least && !headers.is_empty() {
        scales.search(&headers, effort);
    }
    scales.firm.sort_by(|a, b| a.topic().cmp(&b.topic()));
    scales.firm
}

struct Scales<'a> {
    plane: &'a Plane,
    walker: &'a mut Walker,
    step: &'a Step,
    expectations: Expectations<'a>,
    doubts: &'a Mask,
    /// The unmodelled rules among them.
    rules: Mask,
    /// Those that have no firm witness yet.
    kinds: Vec<Kind>,
    firm: Vec<Violation>,
    /// Spent on the classes whose firm findings may all have stood before.
    visits_left: usize,
}

impl<'a> Scales<'a> {
    /// Goes through the step's classes. `tried` are headers that have proved doubtful.
    fn search(&mut self, tried: &[Header], effort: Effort) {
        let plane = self.plane;
        let by_sets =
            effort == Effort::Full || plane.tables.filter_count() <= MOST_FILTERS_FOR_SETS;
        let (most_classes, mut comparisons) = match effort {
            Effort::Full => (usize::MAX, usize::MAX),
            _ => (BRIEF_CLASSES, BRIEF_COMPARED.div_ceil(plane.network().switch_slots())),
        };
        let areas = suspects::new(plane, self.kinds.iter().copied().map(Kinds::only).collect());
        let classes = areas.iter().flat_map(|area| area.classes(plane));
        let home = |header: &Header| Class::over(plane, Dest::host(Key::of(header))).id;
        let mut homes: Vec<_> = tried.iter().map(home).collect();
        homes.dedup();
        let first = homes.iter().filter(|_| by_sets).map(|&id| Class::new(plane, id));
        let rest = classes.filter(|class| !homes.contains(&class.id));
        for mut class in first.chain(rest).flat_map(|it| pieces(&it)).take(most_classes) {
            let is_spent = self.visits_left == 0
                || self.walker.nesting.omissions > 0
                || plane.budget.is_spent();
            if self.kinds.is_empty() || comparisons == 0 || is_spent {
                break;
            }
            if !by_sets {
                // The fields that made the first header fail are the best guess for the others.
                self.walker.bdd.allow(plane.settings.work_limit);
                let Some(own) = class.pick(&mut self.walker.bdd, Set::ALL) else { continue };
                let like = tried.iter().find(|header| header.family == own.family);
                class = class.only(&like.map_or(own, |like| Header {
                    vrf: own.vrf,
                    dst: own.dst,
                    ..*like
                }));
            }
            if may_gain(self.walker, &class, &self.kinds) {
                comparisons -= 1;
                self.class(&class, None);
            }
        }
    }

    /// For an intent, only the witness at hand is tried.
    fn take_as_it_is(&mut self, witness: &Violation, header: Header) {
        let rewritten = witness.hops().any(|hop| !hop.headers.is_empty());
        let switches = witness.hops().filter_map(|hop| self.plane.network().switch_id(&hop.switch));
        let mut rules = switches.filter_map(|switch| self.doubts.rules.get(&switch)).flatten();
        if !rules.any(|it| rewritten || it.0.holds(&header))
            && !self.may_go_otherwise(witness, &header)
        {
            self.firm.push(witness.clone());
        }
    }

    /// Whether the finding rests on more than its own paths, and a doubt bears on the others.
    fn may_go_otherwise(&mut self, witness: &Violation, header: &Header) -> bool {
        let mut intents = self.plane.intents.declared.iter();
        let must = intents.find(|it| Some(&it.id) == witness.intent.as_ref()).map(|it| it.must);
        let rests_on_a_link = |path: &Path| match path.end {
            End::Denied => path.hops.last().is_some_and(|hop| hop.out.is_some()),
            end => end == End::NoLivePort,
        };
        if witness.finding != Some(Row::CutsOff)
            && !matches!(must, Some(Must::Agree | Must::Spread | Must::Uplinks))
            && !witness.paths.iter().any(rests_on_a_link)
        {
            return false;
        }
        let (view, walker) = (self.plane.view(Side::After), &mut *self.walker);
        let class = super::class_of(self.plane, walker, header);
        let first_hops = witness.paths.iter().filter_map(|path| path.hops.first());
        let roots = first_hops.filter_map(|hop| {
            Some(Vertex::Ingress(
                view.ingress(view.network.switch_id(&hop.switch)?, hop.arrival.as_ref()),
            ))
        });
        let mask = self.doubts;
        let analysis = Analysis::new(walker, view, &class, roots);
        let denials_in_doubt =
            witness.paths.iter().filter_map(|path| path.hops.last()).any(|hop| {
                let ports =
                    view.network.switch_id(&hop.switch).map(|it| &view.network.switch(it).ports);
                let faced = ports.zip(hop.out.as_ref()).and_then(|(ports, out)| ports.get(out));
                matches!(faced, Some(Port::Link { peer, .. }) if mask.has_ports_of(*peer))
            });
        denials_in_doubt
            || analysis.unsure(walker, mask).iter().any(|set| !set.is_empty())
            || walker.has_given_up()
    }

    /// With `only`, it looks at the findings of that switch's entries alone.
    fn class(&mut self, class: &Class, only: Option<SwitchId>) {
        if self.kinds.is_empty() {
            return;
        }
        let walker = &mut *self.walker;
        walker.tidy(&self.plane.settings);
        walker.bdd.allow(self.plane.settings.work_limit);
        let switches =
            only.map_or_else(|| all_switches(class, &changed_switches(class)), |it| vec![it]);
        let comparison = Comparison::new(walker, class, &switches);
        let mut firm = Firm::new(walker, &comparison, self.doubts);
        let mut prior = None;
        let mut found: Vec<Violation> = Vec::new();
        for &kind in &self.kinds {
            let unexpected = self.expectations.unexpected(&mut walker.bdd, class, kind, None);
            let mut new = comparison.new_from_entries(&mut walker.bdd, kind, Set::ALL);
            if only.is_none() {
                new.extend(comparison.new_causes(walker, kind, Set::ALL));
            }
            let mut unwanted = Set::NONE;
            found.extend(new.into_iter().find_map(|(finding, set)| {
                let mut set = firm.holding(walker, &finding, set);
                if finding.needs_wanted() {
                    let asked = walker.bdd.minus(set, unwanted);
                    set = firm.wanted(walker, asked);
                    let refused = walker.bdd.minus(asked, set);
                    walker.bdd.grow_by(&mut unwanted, refused);
                }
                if !set.is_empty() {
                    let new = || Prior::new(walker, class, &self.rules, &switches);
                    if let Some(prior) = prior.get_or_insert_with(new) {
                        let had = prior.may_have_had(&mut walker.bdd, &finding);
                        set = walker.bdd.minus(set, had);
                    }
                }
                let (header, witness) = firm.witness(&mut walker.bdd, &finding, set, unexpected)?;
                Some(Violation { blame: blame(self.plane, self.step, &header), ..witness })
            }));
        }
        if prior.is_some() && found.is_empty() {
            self.visits_left = self.visits_left.saturating_sub(switches.len());
        }
        if !walker.has_given_up() {
            self.kinds.retain(|&kind| found.iter().all(|witness| witness.kind != kind));
            self.firm.append(&mut found);
        }
    }
}
