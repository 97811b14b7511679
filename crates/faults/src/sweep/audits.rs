//! The audits of a sweep, on a copy of one shard's tables.
//!
//! | part of the shard | is audited | and gives |
//! |---|---|---|
//! | All that isn't owed | Plainly | A fault for each root cause |
//! | Each step's debts | Plainly, and with the stand-in if that shows no loss | A fault of each kind |
//! | What a deny has ended, and new claims | With the stand-in for what is owed | The faults within them |
//! | Fragile claims | With the stand-in for those too | A mild fault for each destination that no other names |
//! | The caller's watches | In both ways | The faults within them |

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Engine, Excuses, MatchExcept, Site};
use hopcheck_model::{
    End, Expect, Fault, Header, Key, KeyRange, Kind, Match, Moment, Name, Scope, Violation,
};

use super::claims::Claims;
use super::excuses::{BySite, Excuse};
use super::headers::Headers;
use super::hidden::route_over;
use super::owed::{Demand, Owed, Part, step_of};
use super::ranges::{destinations, difference, intersection, union};
use super::{Found, Origin, Watched, lost_by, stand_in};
use crate::probes::listed_prefixes;

/// A sweep tells so many second outages apart. Their root causes speak for the rest.
const MOST_GAINS: usize = 16;
/// A fault names so many of the prefixes that are owed.
const MOST_NAMED: usize = 1024;

/// Destinations that one step made count.
pub(super) struct Gain {
    pub since: Moment,
    pub scope: Scope,
}

/// What is to be audited.
pub(super) struct Agenda<'a> {
    /// Without removed VRFs.
    pub scope: &'a Scope,
    pub claims: &'a Claims,
    pub owed: &'a [Owed],
    /// Headers that did work, and whose losses are listed by root cause all the same.
    pub fenced: &'a [Headers],
    pub gains: &'a [Gain],
    /// What each harmful step moved, oldest first.
    pub harmed: &'a [Scope],
    pub watches: &'a [Scope],
    pub waivers: &'a [Expect],
    pub excuses: &'a [Excuse],
    /// What only seems to be delivered, by an unmodelled summary.
    pub unwanted: &'a [Part],
}

#[derive(Default)]
pub(super) struct Findings {
    pub found: Vec<Found>,
    pub standing: Vec<Fault>,
    /// Witnesses that are neither accepted nor in `standing`. They must be explained now, if they
    /// were expected, since their steps will be gone when their waivers end.
    pub waived: Vec<Fault>,
    pub watched: Vec<Watched>,
    pub grown: Vec<Fault>,
    pub too_complex: BTreeSet<String>,
    /// The indices of the routes that are owed, and that no packet lacks after all.
    pub harmless: BTreeSet<usize>,
    /// The sites of the root causes that count for some header, excused or not.
    pub counted: BTreeSet<Site>,
}

struct Auditor<'a> {
    engine: &'a mut Engine,
    agenda: &'a Agenda<'a>,
    excuses: BySite<'a>,
    findings: Findings,
}

/// The faults in a part of the shard.
struct Listing {
    unexcused: Vec<Fault>,
    /// Excused or not.
    all: Vec<Fault>,
    is_complete: bool,
}

pub(super) fn audit(engine: &mut Engine, agenda: &Agenda) -> Findings {
    Auditor { engine, agenda, excuses: BySite::new(agenda.excuses), findings: Findings::default() }
        .run()
}

impl Auditor<'_> {
    fn run(mut self) -> Findings {
        let Agenda { scope, claims, owed, fenced, watches, .. } = *self.agenda;
        let (mut deliveries, mut routes) = (BTreeMap::<_, Vec<usize>>::new(), Vec::new());
        for (index, it) in owed.iter().enumerate().filter(|it| it.1.is_due()) {
            match it.demand {
                Demand::Delivery(_) => {
                    deliveries.entry(step_of(&it.since)).or_default().push(index)
                }
                Demand::RouteOn(_) => routes.push(index),
            }
        }
        let scope_of =
            |debts: &[usize]| union(&Vec::from_iter(debts.iter().map(|&it| owed[it].scope())));
        let undelivered = union(&Vec::from_iter(deliveries.values().map(|it| scope_of(it))));
        let rest = difference(scope, &undelivered);

        let causes = self.list(&rest).unexcused;
        let plain =
            Vec::from_iter(deliveries.values().map(|it| self.list(&scope_of(it)).unexcused));
        // What may never have worked is no part of a debt's outage.
        let owed_headers = deliveries.values().flatten().map(|&it| owed[it].headers());
        let owed_headers = owed_headers.chain(fenced.iter().cloned());
        let mut wanted = Vec::from_iter(owed_headers.flat_map(|it| it.matches_in(scope)));
        if !wanted.is_empty() {
            stand_in::want(self.engine, wanted.clone());
        }
        for (debts, plain) in deliveries.values().zip(plain) {
            let listing = self.list(&scope_of(debts));
            self.report(debts, &plain, listing.unexcused);
        }
        let mut causes = Vec::from_iter(causes.into_iter().map(|it| Found::new(it, Origin::Cause)));
        let mut shown = BTreeSet::new();
        let denied = intersection(&union(fenced.iter().map(|it| &it.within)), &rest);
        self.list_hidden(&denied, false, (&mut causes, &mut shown));
        self.list_growth(&rest, &causes);
        self.list_gains(&rest);
        let grave = Vec::from_iter(watches.iter().map(|it| self.list(it).unexcused));

        // What only shows from here on may never have worked, or it would be owed.
        let mut fragile = Headers::new(Match::ANY, claims.fragile.clone()).matches_in(scope);
        fragile.extend(claims.fragile_matches.iter().cloned());
        let parts = fragile.iter().map(|it| destinations(&it.matching, self.engine.network()));
        let part = union(&Vec::from_iter(parts));
        if !fragile.is_empty() {
            wanted.append(&mut fragile);
            wanted.sort_unstable();
            wanted.dedup();
            stand_in::want(self.engine, wanted);
        }
        self.list_hidden(&intersection(&part, &rest), true, (&mut causes, &mut shown));
        self.findings.found.append(&mut causes);
        for (watch, grave) in watches.iter().zip(grave) {
            let is_apart = intersection(watch, &part).ranges().is_empty();
            let all = if is_apart { grave.clone() } else { self.list(watch).unexcused };
            self.findings.watched.push(Watched { grave, all });
        }
        self.list_lost_routes(&routes);
        stand_in::remove(self.engine);
        self.findings
    }

    fn list(&mut self, part: &Scope) -> Listing {
        let part = intersection(part, self.agenda.scope);
        if part.ranges().is_empty() {
            return Listing { unexcused: Vec::new(), all: Vec::new(), is_complete: true };
        }
        let audit = self.engine.audit_within(&part);
        let (all, mut too_complex) = (audit.faults, audit.too_complex);
        let mut excuses = Excuses { common: self.agenda.waivers.to_vec(), ..Excuses::default() };
        for fault in &all {
            let accepted = self.excuses.matches(fault, &part).into_iter();
            let unwanted = self.unwanted_at(fault).map(MatchExcept::from);
            excuses.insert(&fault.cause, accepted.chain(unwanted));
        }
        let may_be_excused = |fault: &Fault| {
            let header = self.header_of(fault);
            !excuses.own[&fault.cause].is_empty()
                || !excuses.with_exceptions[&fault.cause].is_empty()
                || excuses.common.iter().any(|it| it.kind == fault.witness.kind)
                || self.agenda.claims.local.holding(&header).any(|it| it.is_link)
        };
        let mut unexcused = all.clone();
        if all.iter().any(may_be_excused) {
            let left = self.engine.audit_within_beyond(&part, &excuses);
            too_complex.extend(left.too_complex);
            unexcused = left.faults;
        }
        let is_waived = |fault: &&Fault| {
            let header = self.header_of(fault);
            let holds = |it: &Expect| it.matching.holds(&header);
            self.agenda.waivers.iter().any(holds) && !excuses.hold(&fault.cause, &header)
        };
        let waived = Vec::from_iter(all.iter().filter(is_waived).cloned());
        self.findings.waived.extend(waived);
        let is_complete = too_complex.is_empty();
        self.findings.too_complex.extend(too_complex);
        self.findings.counted.extend(all.iter().map(Site::of));
        self.findings.standing.extend(unexcused.iter().cloned());
        Listing { unexcused, all, is_complete }
    }

    /// A null route within a summary is there for its unused part.
    fn unwanted_at(&self, fault: &Fault) -> impl Iterator<Item = Match> {
        let reach = reach_of(&self.header_of(fault), &fault.witness);
        let is_within =
            move |it: &&Part| reach.ranges().iter().all(|own| route_over(it).covers(own));
        self.agenda.unwanted.iter().filter(is_within).map(|it| Match::route(it.vrf, it.dst))
    }

    fn header_of(&self, fault: &Fault) -> Header {
        fault.witness.header.resolve(self.engine.network()).expect("the engine named it")
    }

    /// A prefix that is lost everywhere has a root cause on every switch, but is one outage.
    fn report(&mut self, debts: &[usize], plain: &[Fault], faults: Vec<Fault>) {
        let owed = Vec::from_iter(debts.iter().map(|&it| &self.agenda.owed[it]));
        let Owed { since, switch, .. } = owed[0];
        let switch = switch.as_ref().or(since.switch.as_ref());
        for alike in faults.chunk_by(|a, b| a.witness.topic() == b.witness.topic()) {
            let is_plain = |it: &Fault| plain.iter().any(|own| own.cause == it.cause);
            let nearness = |it: &&Fault| (is_plain(it), last_switch(it) == switch);
            let mut fault = alike.iter().rev().max_by_key(nearness).expect("it has one").clone();
            let is_diverted = self.agenda.claims.diverted.holds(Key::of(&self.header_of(&fault)));
            let is_lost_everywhere = !is_plain(&fault) && !is_diverted;
            if is_lost_everywhere {
                fault.cause = lost_by(switch);
                (fault.witness.addresses, fault.prefixes) = Default::default();
            }
            let mut found =
                Found { is_lost_everywhere, ..Found::new(fault, Origin::Owed(since.clone())) };
            self.name_what_is_owed(&mut found, &owed, alike);
            self.findings.found.push(found);
        }
    }

    /// Adds the lost routes, which are what an operator knows, and can waive. Those that are excused,
    /// or have none of the faults that are `alike` it, are left out.
    fn name_what_is_owed(&mut self, found: &mut Found, owed: &[&Owed], alike: &[Fault]) {
        let Found { fault, is_lost_everywhere, .. } = found;
        let own = Key::of(&self.header_of(fault));
        let excuses = self.agenda.waivers.iter().filter(|it| it.kind == fault.witness.kind);
        let in_vrf = |dst| KeyRange::of(own.vrf, dst);
        let broken = alike.iter().flat_map(|it| listed_prefixes(&it.witness));
        let broken = Scope::from_iter(broken.map(in_vrf));
        let named = fault.witness.addresses.iter().filter_map(|it| it.parse().ok());
        let is_cut_short = alike.iter().any(|it| it.prefixes.is_some());
        let unnamed =
            if is_cut_short && *is_lost_everywhere { Scope::everything() } else { broken };
        let unnamed = difference(&unnamed, &named.map(in_vrf).collect());
        // A prefix that is listed less its longer routes says nothing of those.
        let looping = (fault.witness.kind == Kind::Loop).then(|| {
            let all = union(&Vec::from_iter(owed.iter().map(|it| it.scope())));
            self.engine.classes_of(&all, alike.iter().map(|it| &*it.cause))
        });
        let parts = owed.iter().flat_map(|it| &it.parts).filter(|part| {
            let whole = Match::route(part.vrf, part.dst);
            // A list names no VRFs.
            unnamed.touches(own.vrf, part.dst)
                && looping.as_ref().is_none_or(|it| it.touches(part.vrf, part.dst))
                && !excuses.clone().any(|it| it.matching.covers(&whole))
        });
        let mut names = BTreeSet::from_iter(parts.map(|it| it.names.lost));
        listed_prefixes(&fault.witness).for_each(|it| _ = names.remove(&it));
        let all = &mut fault.witness.addresses;
        let count = fault.prefixes.max(Some((all.len() + names.len()) as u64));
        all.extend(names.iter().take(MOST_NAMED).map(ToString::to_string));
        fault.prefixes = count.filter(|&it| it > all.len() as u64);
    }

    /// Adds what the stand-in shows in a part to the root causes so far. Of new ones it takes only those with a
    /// destination that isn't `shown` yet, since a prefix that is lost everywhere has one on every switch.
    fn list_hidden(
        &mut self,
        part: &Scope,
        is_mild: bool,
        (causes, shown): (&mut Vec<Found>, &mut BTreeSet<(Name, String)>),
    ) {
        let mut hidden = self.list(part).unexcused;
        // The fault that is furthest along says most, and switches with no route least.
        let insight =
            |it: &Fault| it.witness.paths.last().map(|it| (it.end != End::NoRoute, it.hops.len()));
        hidden.sort_by_key(|it| std::cmp::Reverse(insight(it)));
        let known = causes.iter().map(|it| it.fault.cause.clone());
        let known = BTreeMap::from_iter(known.zip(0..));
        for fault in hidden {
            match known.get(&fault.cause) {
                Some(&index) if is_mild => causes[index].mild = fault.witness.addresses,
                Some(&index) => {
                    add_names(&mut causes[index].fault, &fault);
                    causes[index].denied = Some(fault);
                }
                None => {
                    let (vrf, count) = (&fault.witness.header.vrf, shown.len());
                    let named = fault.witness.addresses.iter();
                    shown.extend(named.map(|it| (vrf.clone(), it.clone())));
                    if shown.len() > count {
                        let denied = (!is_mild).then(|| fault.clone());
                        causes.push(Found { is_mild, denied, ..Found::new(fault, Origin::Cause) });
                    }
                }
            }
        }
    }

    /// A cause's list that is cut short doesn't show what it has gained, so the steps' own are audited.
    fn list_growth(&mut self, rest: &Scope, causes: &[Found]) {
        let wide = causes.iter().map(|it| &it.fault).filter(|it| it.prefixes.is_some());
        let wide = BTreeSet::from_iter(wide.map(|it| &it.cause));
        if wide.is_empty() {
            return;
        }
        let (older, newest) =
            self.agenda.harmed.split_at(self.agenda.harmed.len().saturating_sub(MOST_GAINS));
        for scope in newest.iter().chain([&union(older)]) {
            let faults = self.list(&intersection(scope, rest)).unexcused.into_iter();
            self.findings.grown.extend(faults.filter(|it| wide.contains(&it.cause)));
        }
    }

    fn list_gains(&mut self, rest: &Scope) {
        let mut left = intersection(&union(self.agenda.gains.iter().map(|it| &it.scope)), rest);
        for _ in 0..MOST_GAINS {
            let faults = self.list(&left).unexcused;
            let Some(first) = faults.first().map(|it| Key::of(&self.header_of(it))) else { return };
            let gain = self.agenda.gains.iter().rfind(|it| it.scope.holds(first));
            let Gain { since, scope } = gain.expect("it is in their union");
            let scope = intersection(scope, &left);
            left = difference(&left, &scope);
            for fault in self.list(&scope).unexcused {
                let origin = Origin::Gained(since.clone(), scope.clone());
                self.findings.found.push(Found::new(fault, origin));
            }
        }
    }

    /// The stand-in declares no loopback, so beside it a missing route counts.
    fn list_lost_routes(&mut self, debts: &[usize]) {
        let owed = self.agenda.owed;
        if !debts.is_empty() {
            let all = debts.iter().flat_map(|&it| owed[it].headers().matches_in(self.agenda.scope));
            stand_in::want(self.engine, all);
        }
        for &index in debts {
            let is_its_own =
                |it: &Fault| lacks_a_route(it) && last_switch(it) == owed[index].switch.as_ref();
            let (standing, counted) =
                (self.findings.standing.len(), std::mem::take(&mut self.findings.counted));
            let Listing { mut unexcused, all, is_complete } = self.list(&owed[index].scope());
            // Other switches may never have had a route.
            unexcused.retain(is_its_own);
            self.findings.standing.splice(standing.., unexcused.iter().cloned());
            self.findings.counted = counted;
            if is_complete && !all.iter().any(is_its_own) {
                self.findings.harmless.insert(index);
            }
            self.report(&[index], &[], unexcused);
        }
    }
}

/// Gives a fault the destinations of another with its root cause.
fn add_names(own: &mut Fault, other: &Fault) {
    let mut new = other.witness.addresses.clone();
    new.retain(|it| !own.witness.addresses.contains(it));
    let count = other.prefix_count().max(own.prefix_count() + new.len() as u64);
    own.witness.addresses.append(&mut new);
    own.prefixes = Some(count).filter(|&it| it > own.witness.addresses.len() as u64);
}

pub(super) fn lacks_a_route(fault: &Fault) -> bool {
    fault.witness.kind == Kind::BlackHole
        && fault.witness.paths.iter().all(|it| it.end == End::NoRoute)
}

/// The destinations that a cause can have: a null route's are its own.
pub(super) fn reach_of(header: &Header, witness: &Violation) -> Scope {
    let path = witness.paths.last().filter(|it| it.end == End::Discard);
    let route = path.and_then(|it| it.hops.last()?.route());
    let own = route.filter(|it| it.holds(header.family, header.dst));
    own.map_or(Scope::everything(), |prefix| KeyRange::of(header.vrf, prefix).into())
}

pub(super) fn last_switch(fault: &Fault) -> Option<&Name> {
    Some(&fault.witness.paths.last()?.hops.last()?.switch)
}
