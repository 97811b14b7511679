//! Keeps account of what is owed, from one step to the next.
//!
//! A header is owed from its last delivery until its next, unless an `expect` or a waiver retires it. No step
//! needs to know whether a delivery that it ends is the last: each replaces the debts before it, and whatever
//! is delivered at the end is paid.
//!
//! | module | job |
//! |---|---|
//! | `endings` | what a step leaves owed |
//! | `retirements` | what an `expect` or a waiver retires, and for how long |
//! | `settlement` | what is paid at the end |
//! | `earlier` | the debts that earlier releases stored |

mod earlier;
mod endings;
mod retirements;
mod settlement;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_engine::{FieldSets, Fields, MatchExcept};
use hopcheck_model::{
    Expect, Family, KeyRange, Kind, Local, LocalPrefixes, Match, Moment, Name, Network, Scope,
    Step, SwitchId, VrfId,
};

use super::claims::{Claims, undeclared};
use super::deliveries::Said;
use super::hidden::Hidden;
use super::moves::{Moves, RouteMove};
use super::owed::{Demand, Ending, Names, Owed, Part, Retirement};
use super::ranges::{RangeMap, destinations, intersection, outside, prefixes};
use super::{Debts, Retired, Witnessed};

/// A debt whose headers take more matches than this is kept for its whole destinations.
const MOST_MATCHES: usize = 4096;

/// What [`Owed`] says of its headers.
#[derive(Clone, PartialEq)]
struct Debt {
    since: Arc<Moment>,
    switch: Option<Name>,
    /// Only a route on that switch is owed.
    is_a_route: bool,
    ending: Ending,
    is_firm: bool,
    names: Names,
    retired_by: Vec<Retirement>,
    shut: Vec<(Name, Name)>,
    is_adopted: bool,
    condition: Option<Condition>,
}

/// What a new debt depends on. The end of its sweep decides that.
#[derive(Clone, Copy, PartialEq)]
enum Condition {
    /// It was leaked to this VRF, and is owed only as far as that has a claim for it.
    ClaimedIn(VrfId),
    /// It may never have been in use under its unmodelled route, and isn't owed if that is a summary.
    NoSummary,
}

/// A step, as far as debts depend on it.
pub(super) struct Occasion<'a> {
    pub moment: Arc<Moment>,
    pub step: &'a Step,
    /// Its own, without the waivers.
    pub expects: &'a [Expect],
    /// It takes back a change that was never installed, so it loses only what was lost before that.
    pub is_a_retraction: bool,
    pub said: &'a Said,
    /// What its verdict says of black holes.
    pub may_have_lost: bool,
    pub witness: Option<&'a Witnessed>,
    /// After it.
    pub network: &'a Network,
    /// Before it.
    pub local: &'a LocalPrefixes,
}

#[derive(Default)]
pub(super) struct Account {
    sets: FieldSets,
    /// The deliveries that a range is owed have disjoint headers.
    debts: RangeMap<Vec<(Fields, Debt)>>,
    /// Holds the ports that any of them waits for.
    shut: BTreeSet<(Name, Name)>,
    repaid: Scope,
    given_up: BTreeMap<Name, RangeMap<()>>,
    pub hidden: Hidden,
    pub retired: Vec<Retired>,
}

impl Account {
    /// Of two debts for one header, the later in the list counts. The `sets` are those of the engine's answers.
    pub fn open(debts: &Debts, scope: &Scope, sets: FieldSets, now: (&Claims, &Network)) -> Self {
        let (hidden, repaid) = (Hidden::open(debts, scope), intersection(&debts.repaid, scope));
        let mut account = Self { sets, hidden, repaid, ..Self::default() };
        for (switch, all) in &debts.given_up {
            let own = account.given_up.entry(switch.clone()).or_default();
            intersection(all, scope).ranges().iter().for_each(|&it| own.insert(it, ()));
        }
        for owed in earlier::all_owed(debts, now) {
            let Owed {
                since,
                switch,
                demand,
                except,
                ending,
                is_firm,
                retired_by,
                shut,
                is_adopted,
                parts,
            } = owed;
            let ranges =
                parts.iter().flat_map(|it| scope.within(it.range()).map(|own| (own, it.names)));
            let ranges = Vec::from_iter(ranges);
            let Some(&(_, names)) = ranges.first() else { continue };
            let (fields, is_a_route) = match demand {
                Demand::Delivery(matching) => (account.sets.of(&matching, &except), false),
                Demand::RouteOn(_) => (Fields::ALL, true),
            };
            let (since, condition) = (since.into(), None);
            let debt = Debt {
                since,
                switch,
                is_a_route,
                ending,
                is_firm,
                names,
                retired_by,
                shut,
                is_adopted,
                condition,
            };
            for (range, names) in ranges {
                account.owe(range, fields, &Debt { names, ..debt.clone() });
            }
        }
        account
    }

    pub fn close(mut self) -> Vec<Owed> {
        let (mut all, mut known) =
            (BTreeMap::<_, Owed>::new(), BTreeMap::<(Fields, Family), _>::new());
        for (range, own) in self.debts.iter() {
            for ((fields, debt), (vrf, dst)) in
                own.iter().flat_map(|it| prefixes(*range).map(move |at| (it, at)))
            {
                let matches: &Option<Vec<MatchExcept>> = known
                    .entry((*fields, dst.family()))
                    .or_insert_with(|| self.sets.matches(*fields, dst.family(), MOST_MATCHES));
                let whole = [Match::ANY.into()];
                for it in matches.as_deref().unwrap_or(&whole) {
                    let new = debt.owed(it, matches.is_some());
                    let owed = all.entry(new.key()).or_insert(new);
                    owed.parts.push(Part { vrf, dst, names: debt.names });
                }
            }
        }
        all.into_values().collect()
    }

    pub fn owed_or_repaid(&self, range: KeyRange) -> Scope {
        self.due(range).chain(self.repaid.within(range)).collect()
    }

    pub fn due(&self, range: KeyRange) -> impl Iterator<Item = KeyRange> {
        let all = self.debts.within(range);
        all.filter(|(_, own)| own.iter().any(|it| it.1.is_due())).map(|(part, _)| part)
    }

    pub fn given_up(&self) -> BTreeMap<Name, Scope> {
        let all = self.given_up.iter();
        all.map(|(switch, own)| (switch.clone(), own.iter().map(|it| it.0).collect())).collect()
    }

    pub fn handle_step(&mut self, occasion: &Occasion, moves: &Moves) {
        let routes = self.hidden.reveal(&moves.routes, occasion.network);
        let expected = Expected::of(occasion, &mut self.sets);
        self.end_shuts(occasion, &expected, moves);
        for route in &routes {
            self.hide(occasion, &expected.whole, route);
            self.end_retirements(occasion, route);
            self.withdraw(occasion, route, |_| true);
            self.follow_loopbacks(occasion, &expected.whole, route);
        }
        self.end_deliveries(occasion, &expected, (moves, &routes));
        routes.iter().for_each(|it| self.hidden.handle_move(it));
    }

    /// It takes the place of what else those headers are owed.
    fn owe(&mut self, range: KeyRange, fields: Fields, debt: &Debt) {
        self.alter(range, fields, |it| debt.competes_with(it).then_some(None));
        self.owe_the_rest(range, fields, debt);
    }

    /// The same for the headers that aren't owed yet.
    fn owe_the_rest(&mut self, range: KeyRange, fields: Fields, debt: &Debt) {
        self.shut.extend(debt.shut.iter().cloned());
        let mut parts = Vec::from_iter(self.debts.within(range).map(|(at, own)| (at, own.clone())));
        let free = outside(range, &parts.iter().map(|it| it.0).collect());
        parts.extend(free.into_iter().map(|it| (it, Vec::new())));
        for (part, mut own) in parts {
            let others = own.iter().filter(|it| debt.competes_with(&it.1));
            let rest = others.fold(fields, |rest, it| self.sets.minus(rest, it.0));
            if rest.is_empty() {
                continue;
            }
            match own.iter_mut().find(|it| it.1 == *debt) {
                Some((known, _)) => *known = self.sets.union(*known, rest),
                None => own.push((rest, debt.clone())),
            }
            self.debts.insert(part, own);
        }
    }

    /// For some headers, replaces each debt for which `alter` has an outcome, by that if it is a debt.
    fn alter(
        &mut self,
        range: KeyRange,
        fields: Fields,
        alter: impl Fn(&Debt) -> Option<Option<Debt>>,
    ) {
        let mut altered = Vec::new();
        for (part, own) in self.debts.within(range) {
            let (mut new, mut is_altered) = (Vec::new(), false);
            for (all, debt) in own {
                let outcome = alter(debt);
                let (inside, rest) = match outcome {
                    Some(_) => self.sets.split(*all, fields),
                    None => (Fields::NONE, *all),
                };
                is_altered |= !inside.is_empty();
                new.extend((!rest.is_empty()).then(|| (rest, debt.clone())));
                new.extend(outcome.flatten().filter(|_| !inside.is_empty()).map(|it| (inside, it)));
            }
            altered.extend(is_altered.then_some((part, new)));
        }
        for (part, new) in altered {
            match new.is_empty() {
                true => self.debts.remove(part),
                false => self.debts.insert(part, new),
            }
        }
    }

    /// These headers are delivered.
    fn pay(&mut self, range: KeyRange, fields: Fields) {
        self.alter(range, fields, |it| (!it.is_a_route).then_some(None));
    }

    /// The destinations of the deliveries that are owed, and meet a condition.
    fn deliveries(&self, range: KeyRange, is_meant: impl Fn(&Debt) -> bool) -> Scope {
        let all = self.debts.within(range);
        all.filter(|(_, own)| own.iter().any(|(_, it)| !it.is_a_route && is_meant(it)))
            .map(|it| it.0)
            .collect()
    }

    /// The parts of a range that a switch has as a local prefix around what another has lost. Whatever it
    /// delivers there are other hosts.
    fn declared_over(
        &self,
        (local, network): (&LocalPrefixes, &Network),
        switch: SwitchId,
        range: KeyRange,
    ) -> Scope {
        let mut all = Vec::new();
        for (range, own) in self.debts.within(range) {
            let declared = prefixes(range).flat_map(|(vrf, dst)| local.declarations(vrf, dst));
            for (_, it) in declared.filter(|it| it.0 == switch) {
                let is_around = |(_, debt): &(_, Debt)| {
                    let lost = debt.names.claimed;
                    !debt.is_a_route
                        && (debt.debtor() != Some(network.switch_name(switch))
                            || debt.switch.is_none() && it.is_link)
                        && it.dst.covers(lost)
                        && (it.dst != lost
                            || it.is_link && lost.length() + 2 < lost.family().width())
                };
                let part = KeyRange::of(it.vrf, it.dst).intersection(&range);
                all.extend(part.filter(|_| own.iter().any(is_around)));
            }
        }
        all.into_iter().collect()
    }
}

impl Debt {
    fn debtor(&self) -> Option<&Name> {
        self.switch.as_ref().or(self.since.switch.as_ref())
    }

    fn is_due(&self) -> bool {
        self.retired_by.is_empty() && self.shut.is_empty() && self.ending.is_due()
    }

    fn competes_with(&self, other: &Self) -> bool {
        self.is_a_route == other.is_a_route && (!self.is_a_route || self.switch == other.switch)
    }

    fn owed(&self, fields: &MatchExcept, is_exact: bool) -> Owed {
        let route = self.switch.clone().filter(|_| self.is_a_route).map(Demand::RouteOn);
        Owed {
            since: Moment::clone(&self.since),
            switch: self.switch.clone(),
            demand: route.unwrap_or(Demand::Delivery(fields.matching)),
            except: fields.except.clone(),
            ending: self.ending,
            is_firm: self.is_firm && is_exact,
            retired_by: self.retired_by.clone(),
            shut: self.shut.clone(),
            is_adopted: self.is_adopted,
            parts: Vec::new(),
        }
    }
}

impl Occasion<'_> {
    fn debt(&self, switch: Option<SwitchId>, names: Names) -> Debt {
        Debt {
            since: self.moment.clone(),
            switch: switch.map(|it| self.network.switch_name(it).clone()),
            is_a_route: false,
            ending: Ending::Lost,
            is_firm: false,
            names,
            retired_by: Vec::new(),
            shut: Vec::new(),
            is_adopted: false,
            condition: None,
        }
    }

    /// The addresses of a move that its former route didn't deliver as a link's.
    pub fn beyond_links(&self, moved: &RouteMove) -> Vec<KeyRange> {
        let Some(before) = moved.before else { return Vec::new() };
        let counts =
            |it: &Local| it.is_link && !(before.has_ports && it.is_outdated_by(before.prefix));
        undeclared((self.local, self.network), (moved.switch, before.prefix), moved.range, counts)
    }

    /// The black holes that it expects. A mask with gaps has no ranges, so it retires nothing.
    fn black_holes(&self) -> impl Iterator<Item = &Match> {
        let all =
            self.expects.iter().filter(|it| it.kind == Kind::BlackHole).map(|it| &it.matching);
        all.filter(|it| it.dst.is_none_or(|dst| dst.as_prefix().is_some()))
    }
}

/// The black holes that a step expects.
#[derive(Default)]
struct Expected {
    /// The destinations of those with no other field to narrow them.
    whole: Scope,
    fields: RangeMap<Fields>,
}

impl Expected {
    fn of(occasion: &Occasion, sets: &mut FieldSets) -> Self {
        let mut own = Self::default();
        for matching in occasion.black_holes() {
            let new = sets.of(matching, &[]);
            for &range in destinations(matching, occasion.network).ranges() {
                for (part, known) in own.within(range) {
                    own.fields.insert(part, sets.union(known, new));
                }
            }
        }
        own.whole = own.fields.iter().filter(|it| it.1 == Fields::ALL).map(|it| it.0).collect();
        own
    }

    /// All the parts of a range, each with what is expected there.
    fn within(&self, range: KeyRange) -> Vec<(KeyRange, Fields)> {
        let mut all = Vec::from_iter(self.fields.within(range).map(|(part, &own)| (part, own)));
        let others = outside(range, &all.iter().map(|it| it.0).collect());
        all.extend(others.into_iter().map(|it| (it, Fields::NONE)));
        all
    }
}
