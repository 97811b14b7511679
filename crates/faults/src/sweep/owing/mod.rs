//! Keeps account of what is owed, from one step to the next.
//!
//! A step that ends the delivery of an address owes it, unless it expected that. The last such event
//! decides, and whatever is delivered at the end is paid. The engine says both, so the result doesn't
//! depend on when sweeps are made.

mod fences;

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{
    Expect, Filter, KeyRange, Kind, Local, LocalPrefixes, Match, Moment, Name, Network, Prefix,
    Scope, Step, SwitchId, VrfId,
};

use super::Witnessed;
use super::claims::{Claims, Handling, undeclared};
use super::debts::Debts;
use super::deliveries::{MOST_VISITS, Said};
use super::headers::{Headers, fields_of, only};
use super::hidden::{Hidden, is_unmodelled};
use super::inherited::Retired;
use super::moves::{FilterMove, Moves, RouteMove, leads_on};
use super::owed::{Demand, Names, Owed, Part, Retirement, step_of};
use super::ranges::{
    RangeMap, destinations, difference, host_of, in_vrf, intersection, outside, prefixes, union,
};

const WHOLE: Demand = Demand::Delivery(Match::ANY);
/// A debt remembers the first so many switches that withdrew it on purpose.
const MOST_RETIREMENTS: usize = 8;

#[derive(Clone)]
struct Debt {
    since: Arc<Moment>,
    switch: Option<Name>,
    names: Names,
    retired_by: Vec<Retirement>,
    is_adopted: bool,
    condition: Option<Condition>,
}

/// What a new debt depends on. The end of its sweep decides that.
#[derive(Clone, Copy)]
enum Condition {
    /// It was leaked to this VRF, and is owed only as far as that has a claim for it.
    ClaimedIn(VrfId),
    /// Its route was unmodelled, and it isn't owed if that is a summary.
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
    /// What its verdict says of black holes. That counts only where the engine can't say more.
    pub may_have_lost: bool,
    pub witness: Option<&'a Witnessed>,
    /// After it.
    pub network: &'a Network,
    /// Before it.
    pub local: &'a LocalPrefixes,
}

#[derive(Default)]
pub(super) struct Account {
    debts: BTreeMap<Demand, RangeMap<Debt>>,
    repaid: Scope,
    given_up: BTreeMap<Name, RangeMap<()>>,
    pub retired: Vec<Retired>,
    pub hidden: Hidden,
    /// What was due when a waiver retired it.
    pub waived: Vec<Headers>,
}

impl Account {
    /// Of two debts for one destination, the later in the list counts.
    pub fn open(debts: &Debts, scope: &Scope) -> Self {
        let mut account = Self {
            hidden: Hidden::open(debts, scope),
            repaid: intersection(&debts.repaid, scope),
            ..Self::default()
        };
        for (switch, all) in &debts.given_up {
            let own = account.given_up.entry(switch.clone()).or_default();
            intersection(all, scope).ranges().iter().for_each(|&it| own.insert(it, ()));
        }
        for Owed { since, switch, demand, retired_by, is_adopted, parts } in &debts.owed {
            let since = Arc::new(since.clone());
            for part in parts {
                let debt = Debt {
                    since: since.clone(),
                    switch: switch.clone(),
                    names: part.names,
                    retired_by: retired_by.clone(),
                    is_adopted: *is_adopted,
                    condition: None,
                };
                scope.within(part.range()).for_each(|range| account.owe(demand, range, &debt));
            }
        }
        account
    }

    pub fn close(self) -> Vec<Owed> {
        let mut all = BTreeMap::<_, Owed>::new();
        for (demand, debts) in &self.debts {
            for (range, Debt { since, switch, names, retired_by, is_adopted, .. }) in debts.iter() {
                let new = || Owed {
                    since: Moment::clone(since),
                    switch: switch.clone(),
                    demand: demand.clone(),
                    retired_by: retired_by.clone(),
                    is_adopted: *is_adopted,
                    parts: Vec::new(),
                };
                let owed = all.entry((step_of(since), switch, demand, retired_by));
                let parts = prefixes(*range).map(|(vrf, dst)| Part { vrf, dst, names: *names });
                owed.or_insert_with(new).parts.extend(parts);
            }
        }
        all.into_values().collect()
    }

    pub fn owed_or_repaid(&self, range: KeyRange) -> Scope {
        self.due(range).chain(self.repaid.within(range)).collect()
    }

    pub fn due(&self, range: KeyRange) -> impl Iterator<Item = KeyRange> {
        let debts = self.debts.values().flat_map(move |it| it.within(range));
        debts.filter(|(_, debt)| debt.retired_by.is_empty()).map(|(part, _)| part)
    }

    fn owe(&mut self, demand: &Demand, range: KeyRange, debt: &Debt) {
        if *demand == WHOLE {
            self.forget(range, is_a_delivery);
        }
        self.debts.entry(demand.clone()).or_default().insert(range, debt.clone());
    }

    fn forget(&mut self, range: KeyRange, is_meant: impl Fn(&Demand) -> bool) {
        self.debts
            .iter_mut()
            .filter(|it| is_meant(it.0))
            .for_each(|(_, debts)| debts.remove(range));
    }

    /// Replaces each debt in a range for which `alter` has an outcome, by that if it is a debt.
    fn alter(&mut self, range: KeyRange, alter: impl Fn(&Demand, &Debt) -> Option<Option<Debt>>) {
        for (demand, debts) in &mut self.debts {
            let altered = debts.within(range).filter_map(|(at, it)| Some((at, alter(demand, it)?)));
            for (part, debt) in Vec::from_iter(altered) {
                match debt {
                    Some(debt) => debts.insert(part, debt),
                    None => debts.remove(part),
                }
            }
        }
    }

    pub fn handle_step(&mut self, occasion: &Occasion, moves: &Moves) {
        let expected = Expected::of(occasion);
        let routes = self.hidden.reveal(&moves.routes, occasion.network);
        for route in &routes {
            self.hide(occasion, &expected.whole, route);
            self.end_retirements(occasion, route);
            self.withdraw(occasion, &expected, route, |_| true);
            self.follow_loopbacks(occasion, &expected.whole, route);
        }
        self.follow_given_up(occasion, &expected.whole, &routes);
        let lost_before = occasion.is_a_retraction.then(|| {
            let witnessed = occasion.witness.map(|it| host_of(&it.header));
            let filtered = (!moves.filters.is_empty()).then_some(KeyRange::ALL);
            let lost = occasion.said.lost.found.values().flat_map(Scope::ranges).copied();
            let ranges =
                routes.iter().map(|it| it.range).chain(witnessed).chain(filtered).chain(lost);
            union(&Vec::from_iter(ranges.map(|it| self.owed_or_repaid(it))))
        });
        let news = |_: &Demand, range: KeyRange| match &lost_before {
            Some(lost) => lost.within(range).collect(),
            None => vec![range],
        };
        for moved in routes.iter().filter(|it| occasion.loses(it)) {
            self.lose_behind_a_fence(occasion, &expected.whole, moved);
        }
        for moved in moves.filters.iter().filter(|it| it.after.is_none()) {
            self.lift_on_purpose(occasion, &expected.whole, moved);
        }
        self.raise_fences(occasion, &expected.whole, news);
        // A switch that gives an address up on purpose doesn't speak for another that loses it.
        let given_up = routes.iter().filter(|it| occasion.loses(it)).flat_map(|it| {
            let all =
                self.delivered_before(occasion, it).into_iter().flat_map(|it| news(&WHOLE, it));
            all.map(|range| RouteMove { range, ..*it })
        });
        let (unmodelled, given_up): (Vec<_>, Vec<_>) =
            given_up.partition(|it| is_unmodelled(it.before));
        given_up.iter().for_each(|it| self.give_up(occasion, &expected.whole, it));
        given_up.iter().for_each(|it| self.lose_route(occasion, &expected.whole, it));
        unmodelled.iter().for_each(|it| self.lose_unmodelled(occasion, &expected.whole, it));
        routes.iter().for_each(|it| self.hidden.handle_move(it));
        moves.filters.iter().for_each(|it| self.lose_filter(occasion, it, news));
        let told = Scope::from_iter(
            routes.iter().filter(|it| is_unmodelled(it.before)).chain(&given_up).map(|it| it.range),
        );
        for (&fields, lost) in &occasion.said.lost.found {
            let ranges = lost.ranges().iter().flat_map(|&it| news(&demand_of(&fields), it));
            self.lose(occasion, moves, Headers::new(fields, difference(&ranges.collect(), &told)));
        }
        self.pause(occasion, &expected.whole);
        routes.iter().for_each(|it| self.deny(occasion, it));
        let unknown = &occasion.said.lost.unknown;
        if let Some(witness) =
            occasion.witness.filter(|it| unknown.holds(host_of(&it.header).first))
        {
            let host = host_of(&witness.header);
            let was_unmodelled =
                |it: &RouteMove| it.range.covers(&host) && is_unmodelled(it.before);
            let is_news = !news(&demand_of(&only(&witness.header)), host).is_empty();
            if is_news && !routes.iter().any(was_unmodelled) {
                self.believe(occasion, witness);
            }
        }
    }

    /// The moves of other VRFs' routes, to which this one's addresses may have been leaked.
    pub fn handle_leaked(&mut self, occasion: &Occasion, moves: &[RouteMove]) {
        if moves.is_empty() {
            return;
        }
        let (expected, is_indirect) = (Expected::of(occasion), |it: &Debt| it.switch.is_none());
        for moved in moves {
            self.withdraw(occasion, &expected, moved, is_indirect);
        }
    }

    pub fn given_up(&self) -> BTreeMap<Name, Scope> {
        self.given_up
            .iter()
            .map(|(switch, own)| (switch.clone(), own.iter().map(|it| it.0).collect()))
            .collect()
    }

    /// A change that was never installed gave nothing up, so its retraction owes what isn't back.
    fn follow_given_up(&mut self, occasion: &Occasion, expected: &Scope, routes: &[RouteMove]) {
        let name = |switch| occasion.network.switch_name(switch);
        // Another change of that switch may expect the same loss.
        for change in occasion.step.changes.iter().filter(|_| !occasion.is_a_retraction) {
            let Some(own) = self.given_up.get_mut(name(change.switch)) else { continue };
            expected.ranges().iter().for_each(|&it| own.remove(it));
        }
        for moved in routes {
            if occasion.is_a_retraction {
                let Some((own, after)) = self.given_up.get_mut(name(moved.switch)).zip(moved.after)
                else {
                    continue;
                };
                let parts = Vec::from_iter(own.within(moved.range).map(|it| it.0));
                own.remove(moved.range);
                let debt = occasion.debt(Some(moved.switch), Names::only(after.prefix));
                parts.into_iter().for_each(|it| self.owe(&WHOLE, it, &debt));
            } else if expected.within(moved.range).next().is_some() && occasion.loses(moved) {
                let delivered = self.delivered_before(occasion, moved).into_iter();
                let parts = delivered
                    .flat_map(|range| occasion.beyond_links(&RouteMove { range, ..*moved }));
                let own = self.given_up.entry(name(moved.switch).clone()).or_default();
                parts
                    .filter(|_| !is_unmodelled(moved.before))
                    .flat_map(|it| expected.within(it))
                    .for_each(|it| own.insert(it, ()));
            }
        }
    }

    /// The addresses of a move that its former route got delivered, as far as [`Self::lose`] isn't told.
    fn delivered_before(&self, occasion: &Occasion, moved: &RouteMove) -> Vec<KeyRange> {
        let Said { idle, lost, .. } = occasion.said;
        if moved
            .before
            .is_some_and(|it| matches!(it.handling, Handling::Relays | Handling::Leaks(_)))
        {
            return lost.unknown.within(moved.range).collect();
        }
        let debts = self.debts.iter().filter(|it| is_a_delivery(it.0));
        let others = debts.flat_map(|it| it.1.within(moved.range)).flat_map(|(range, debt)| {
            debt.declared_over((occasion.local, occasion.network), moved.switch, range)
        });
        let idle = idle.get(&moved.switch).into_iter().flat_map(|it| it.within(moved.range));
        outside(moved.range, &idle.chain(others).collect())
    }

    /// Owes headers that were delivered before the step, and that it has lost everywhere.
    fn lose(&mut self, occasion: &Occasion, moves: &Moves, lost: Headers) {
        let mut names = RangeMap::default();
        for &range in lost.within.ranges() {
            self.forget(range, |it| is_a_delivery(it) && is_within(it, &lost.matching));
            prefixes(range)
                .for_each(|(vrf, dst)| names.insert(KeyRange::of(vrf, dst), Names::only(dst)));
        }
        for &(range, dst) in occasion.said.lost.classes.iter().filter(|it| it.1.length() > 0) {
            lost.within.within(range).for_each(|it| names.insert(it, Names::only(dst)));
        }
        let filtered = moves.matches().filter_map(|it| Some((it, it.dst?.enclosing())));
        let mut filtered = Vec::from_iter(filtered.filter(|it| it.1.length() > 0));
        filtered.sort_by_key(|it| it.1.length());
        for (matching, dst) in filtered {
            let own = intersection(&lost.within, &destinations(matching, occasion.network));
            own.ranges().iter().for_each(|&it| names.insert(it, Names::only(dst)));
        }
        for (moved, own) in moves.routes.iter().filter_map(|it| Some((it, names_of(it)?))) {
            // A leak or a default route is far wider than what it delivered.
            if own.lost.length() > 0
                && moved.before.is_some_and(|it| !matches!(it.handling, Handling::Leaks(_)))
            {
                lost.within.within(moved.range).for_each(|it| names.insert(it, own));
            }
        }
        let mut left = vec![lost.clone()];
        for matching in occasion.black_holes().filter(|it| is_plain(it)) {
            let within = intersection(&lost.within, &destinations(matching, occasion.network));
            within.ranges().iter().for_each(|&it| self.note_given_up(occasion, *matching, it));
            let expected = Headers::new(*matching, within);
            left = left.into_iter().flat_map(|it| it.without(&expected)).collect();
        }
        for Headers { matching, within, .. } in left {
            for (range, &names) in within.ranges().iter().flat_map(|&it| names.within(it)) {
                self.owe(&demand_of(&matching), range, &occasion.debt(None, names));
            }
        }
    }

    /// Notes what a switch did with the addresses that an unmodelled route takes over.
    fn hide(&mut self, occasion: &Occasion, expected: &Scope, moved: &RouteMove) {
        let Some(after) = moved.after.filter(|_| is_unmodelled(moved.after)) else { return };
        let switch = occasion.network.switch_name(moved.switch);
        // A longer route is a new one, with no past.
        if let Some(before) = moved.before.filter(|it| after.prefix.covers(it.prefix)) {
            let names = Names { claimed: before.prefix, lost: after.prefix };
            let own = || difference(&occasion.beyond_links(moved).into_iter().collect(), expected);
            let (claimed, used) = match before.handling {
                Handling::Claims | Handling::Relays | Handling::Unmodelled => (own(), own()),
                // It may have been a summary itself.
                Handling::Leaks(_) if before.prefix == after.prefix => (Scope::default(), own()),
                Handling::Leaks(_) => (own(), own()),
                _ => Default::default(),
            };
            claimed.ranges().iter().for_each(|&it| self.hidden.note_claimed(switch, it, names));
            for range in outside(moved.range, &used) {
                self.hidden.note_unused(switch, range, names);
            }
        }
        self.take_back(switch, moved.range, after.prefix);
    }

    /// An unmodelled route pays only what the same switch owes for just its prefix.
    fn take_back(&mut self, switch: &Name, range: KeyRange, route: Prefix) {
        let Some(debts) = self.debts.get_mut(&WHOLE) else { return };
        let own = debts.within(range).filter(|(_, it)| {
            it.switch.as_ref() == Some(switch)
                && it.names.claimed == route
                && it.condition.is_none()
        });
        for part in Vec::from_iter(own.map(|(part, _)| part)) {
            debts.remove(part);
            self.hidden.note_claimed(switch, part, Names::only(route));
        }
    }

    /// A link's address is given up with no debt. So in a resync that says nothing of what a lost log
    /// owes, which may have seen another switch deliver it afterwards.
    fn give_up(&mut self, occasion: &Occasion, expected: &Scope, moved: &RouteMove) {
        moved.before.iter().for_each(|it| self.hidden.handle_loss(moved.range, it.prefix));
        self.alter(moved.range, |demand, debt| {
            (is_a_delivery(demand) && !debt.is_adopted).then_some(None)
        });
        for range in occasion.beyond_links(moved).into_iter().chain(expected.within(moved.range)) {
            self.forget(range, is_a_delivery);
        }
        match moved.after.is_some_and(|it| it.handling == Handling::Denies) {
            true => self.note_given_up(occasion, Match::ANY, moved.range),
            false => (expected.within(moved.range))
                .for_each(|range| self.note_given_up(occasion, Match::ANY, range)),
        }
    }

    fn note_given_up(&mut self, occasion: &Occasion, matching: Match, range: KeyRange) {
        let (position, fields) = (occasion.moment.position, fields_of(&matching));
        self.retired.push(Retired { position, fields, length: u8::MAX, within: range.into() });
    }

    fn lose_route(&mut self, occasion: &Occasion, expected: &Scope, moved: &RouteMove) {
        let Some((debt, lost)) = occasion.debt_of(moved, expected) else { return };
        lost.ranges().iter().for_each(|&part| self.owe(&WHOLE, part, &debt));
    }

    /// It may never have delivered them, so it doesn't speak for what is owed already, or for a
    /// retired prefix inside it.
    fn lose_unmodelled(&mut self, occasion: &Occasion, expected: &Scope, moved: &RouteMove) {
        let Some((debt, lost)) = occasion.debt_of(moved, expected) else { return };
        let debts = self.debts.entry(WHOLE).or_default();
        let older = debts.within(moved.range).filter(|(_, it)| {
            let yields = !it.retired_by.is_empty() && it.names.claimed.covers(debt.names.claimed);
            it.condition.is_none() && !yields
        });
        let new = difference(&lost, &older.map(|(part, _)| part).collect());
        new.ranges().iter().for_each(|&part| debts.insert(part, debt.clone()));
    }

    fn lose_filter(
        &mut self,
        occasion: &Occasion,
        FilterMove { switch, before, after }: &FilterMove,
        news: impl Fn(&Demand, KeyRange) -> Vec<KeyRange>,
    ) {
        let Some((filter, Some(handling))) = before else { return };
        let Filter { matching, .. } = **filter;
        let goes_on = after.as_ref().is_some_and(|(new, own)| {
            new.matching.covers(&matching)
                && matches!(own, Some(Handling::Claims | Handling::Denies))
        });
        let is_expected = occasion.black_holes().any(|it| it.covers(&matching));
        let is_own = *handling == Handling::Claims
            || *handling == Handling::Relays
                && (occasion.may_have_lost || is_expected && after.is_none());
        let Some(dst) = matching.dst.filter(|_| is_own && !goes_on) else { return };
        let (demand, debt) =
            (demand_of(&matching), occasion.debt(Some(*switch), Names::only(dst.enclosing())));
        let all = destinations(&matching, occasion.network);
        for range in all.ranges().iter().flat_map(|&it| news(&demand, it)) {
            if is_expected {
                self.forget(range, |it| is_within(it, &matching));
                self.note_given_up(occasion, matching, range);
            } else {
                occasion
                    .said
                    .lost
                    .unknown
                    .within(range)
                    .for_each(|it| self.owe(&demand, it, &debt));
            }
        }
    }

    /// A verdict's witness shows that its header was delivered, even if no rule seemed to claim it.
    fn believe(&mut self, occasion: &Occasion, &Witnessed { header, lost, .. }: &Witnessed) {
        let Some(dst) = lost else { return };
        let (host, exact) = (host_of(&header), only(&header));
        let has_it = |(demand, debts): (&Demand, &RangeMap<Debt>)| {
            matches!(demand, Demand::Delivery(it) if it.covers(&exact))
                && debts.within(host).next().is_some()
        };
        let is_known = occasion.black_holes().any(|it| it.holds(&header))
            || occasion.local.holding(&header).any(|it| it.is_link)
            || self.debts.iter().any(has_it);
        if !is_known {
            self.owe(&demand_of(&exact), host, &occasion.debt(None, Names::only(dst)));
        }
    }

    /// A deny in the place of an address's own route retires it, unless packets are still lost on the way.
    fn deny(&mut self, occasion: &Occasion, moved: &RouteMove) {
        let Some(before) = moved.before.filter(|_| moved.comes_to_deny()) else { return };
        let switch = occasion.network.switch_name(moved.switch);
        let is_its_own = |debt: &Debt| {
            debt.names.claimed.covers(before.prefix)
                && (debt.debtor() == Some(switch) || debt.switch.is_none() && moved.was_at_home())
        };
        for range in outside(moved.range, &occasion.said.still_lost) {
            self.alter(range, |demand, debt| {
                (is_a_delivery(demand) && is_its_own(debt)).then_some(None)
            });
        }
    }

    fn withdraw(
        &mut self,
        occasion: &Occasion,
        expected: &Expected,
        moved: &RouteMove,
        is_meant: impl Fn(&Debt) -> bool,
    ) {
        let length = moved.before.map_or(0, |it| it.prefix.length());
        if !moved.is_rerouted || leads_on(moved.after, length) {
            return;
        }
        let switch = occasion.network.switch_name(moved.switch);
        let retirement = Retirement { switch: switch.clone(), length };
        for (range, &matching) in expected.within(moved.range) {
            let expected = Headers::new(matching, range.into());
            self.retire(&expected, (&retirement, moved.was_at_home()), &is_meant);
            if let Some(dst) = matching.dst {
                let (position, fields) = (occasion.moment.position, fields_of(&matching));
                let length = dst.enclosing().length();
                self.retired.push(Retired { position, fields, length, within: range.into() });
            }
        }
    }

    /// A later `expect` retires a debt if its change withdraws the destination: on the switch that
    /// owes it or `was_its_home`, or anywhere if it names no more than the route that was lost.
    fn retire(
        &mut self,
        expected: &Headers,
        (retirement, was_its_home): (&Retirement, bool),
        is_older: impl Fn(&Debt) -> bool,
    ) {
        let (Headers { matching, within, .. }, switch) = (expected, &retirement.switch);
        for &range in within.ranges() {
            self.alter(range, |demand, debt| {
                let is_about_it = debt.debtor() == Some(switch)
                    || debt.switch.is_none() && was_its_home
                    || matching.dst.is_some_and(|it| debt.names.claimed.covers(it.enclosing()));
                let has_room = debt.retired_by.len() < MOST_RETIREMENTS
                    && debt.retired_by.iter().all(|it| it.switch != *switch || it.is_a_hold());
                (is_older(debt) && is_about_it && has_room && is_within(demand, matching)).then(
                    || {
                        let mut debt = debt.clone();
                        debt.retired_by.push(retirement.clone());
                        Some(debt)
                    },
                )
            });
        }
    }

    fn end_retirements(&mut self, occasion: &Occasion, moved: &RouteMove) {
        let switch = occasion.network.switch_name(moved.switch);
        self.alter(moved.range, |_, debt| {
            let is_back =
                |it: &Retirement| it.switch == *switch && leads_on(moved.after, it.length);
            let place = debt.retired_by.iter().position(is_back)?;
            let mut debt = debt.clone();
            debt.retired_by.remove(place);
            Some(Some(debt))
        });
    }

    fn follow_loopbacks(&mut self, occasion: &Occasion, expected: &Scope, moved: &RouteMove) {
        let switch = occasion.network.switch(moved.switch);
        let demand = Demand::RouteOn(switch.name.clone());
        if moved.after.is_some() || !switch.present {
            return self.debts.get_mut(&demand).into_iter().for_each(|it| it.remove(moved.range));
        }
        let declared =
            prefixes(moved.range).flat_map(|(vrf, dst)| occasion.local.declarations(vrf, dst));
        for (_, local) in declared.filter(|(by, it)| *by != moved.switch && !it.is_link) {
            let debt = occasion.debt(Some(moved.switch), Names::only(local.dst));
            let range = KeyRange::of(local.vrf, local.dst).intersection(&moved.range);
            for part in range.into_iter().flat_map(|it| outside(it, expected)) {
                self.owe(&demand, part, &debt);
            }
        }
    }

    /// A waiver for just a lost prefix says that it is meant to be gone.
    pub fn handle_waiver(&mut self, &Expect { kind, matching, .. }: &Expect, network: &Network) {
        if kind == Kind::BlackHole {
            self.waive(&Headers::new(matching, destinations(&matching, network)), |_| true);
        }
    }

    fn waive(
        &mut self,
        Headers { matching, within, .. }: &Headers,
        is_older: impl Fn(&Debt) -> bool,
    ) {
        let Some(dst) = matching.dst.and_then(|it| it.as_prefix()) else { return };
        let is_just_it = |demand: &Demand, debt: &Debt| {
            debt.names.lost.covers(dst) && is_within(demand, matching) && is_older(debt)
        };
        for &range in within.ranges() {
            for (demand, debts) in &self.debts {
                let Demand::Delivery(fields) = *demand else { continue };
                let own = debts.within(range);
                let own = own.filter(|(_, it)| it.retired_by.is_empty() && is_just_it(demand, it));
                self.waived.extend(own.map(|(part, _)| Headers::new(fields, part.into())));
            }
            self.alter(range, |demand, debt| is_just_it(demand, debt).then_some(None));
        }
    }

    /// The destinations whose claims [`Self::check_conditions`] has to know, beyond those that the shard has
    /// `claimed`. They also tell which of the `routes` are summaries.
    pub fn claims_to_read(
        &self,
        routes: impl IntoIterator<Item = KeyRange>,
        claimed: &Scope,
    ) -> Scope {
        let (mut routes, mut leaked) = (Vec::from_iter(routes), Vec::new());
        for (range, debt) in self.debts.values().flat_map(RangeMap::iter) {
            match debt.condition {
                Some(Condition::ClaimedIn(vrf)) => leaked.push(in_vrf(*range, vrf)),
                Some(Condition::NoSummary) => {
                    routes.push(KeyRange::of(range.first.vrf, debt.names.claimed))
                }
                None => {}
            }
        }
        routes.retain(|&it| claimed.within(it).next().is_none());
        routes.into_iter().chain(leaked).collect()
    }

    /// Drops what fails its condition.
    pub fn check_conditions(&mut self, all_claimed: &Scope) {
        for debts in self.debts.values_mut() {
            let failed = debts.iter().flat_map(|&(range, ref debt)| match debt.condition {
                Some(Condition::ClaimedIn(vrf)) => {
                    let there = all_claimed.within(in_vrf(range, vrf));
                    outside(range, &there.map(|it| in_vrf(it, range.first.vrf)).collect())
                }
                Some(Condition::NoSummary)
                    if all_claimed.touches(range.first.vrf, debt.names.claimed) =>
                {
                    vec![range]
                }
                _ => Vec::new(),
            });
            Vec::from_iter(failed).into_iter().for_each(|it| debts.remove(it));
        }
    }

    /// Drops what the engine delivers, and the routes to what is no longer a loopback.
    pub fn settle(&mut self, engine: &mut Engine, claims: &Claims, now_ms: u64) {
        let (network, mut visits) = (engine.network().clone(), MOST_VISITS);
        let (mut left, mut lost) = (Vec::new(), Vec::new());
        for (demand, debts) in &mut self.debts {
            let Demand::Delivery(fields) = *demand else { continue };
            let owed = Scope::from_iter(debts.iter().map(|it| it.0));
            let (mut paid, mut others) = (Vec::new(), Vec::new());
            for (&switch, claimed) in &claims.by_switch {
                let claimed = intersection(claimed, &owed);
                let own = Vec::from_iter(claimed.ranges().iter().flat_map(|&it| debts.within(it)));
                let declared = own
                    .iter()
                    .flat_map(|(at, it)| it.declared_over((&claims.local, &network), switch, *at));
                let declared = Scope::from_iter(declared);
                let mut claimed = difference(&claimed, &declared);
                if !claimed.ranges().is_empty() && engine.has_filters(switch) {
                    // One packet can't pay for others that are known to have been delivered too.
                    let exact = own.iter().filter(|it| it.1.switch.is_none()).map(|it| it.0);
                    let part =
                        difference(&claimed, &intersection(&exact.collect(), &claims.diverted));
                    claimed = union(
                        engine.delivered_by(switch, (fields, &part), &mut visits).found.values(),
                    );
                }
                paid.extend(claimed.ranges());
                others.push(declared);
            }
            paid.into_iter().for_each(|it| debts.remove(it));

            let exact = Scope::from_iter(
                debts
                    .iter()
                    .filter(|it| it.1.switch.is_none() && network.has_vrf(it.0.first.vrf))
                    .map(|it| it.0),
            );
            let exact = difference(&exact, &union(others.iter().chain(claims.unmodelled.values())));
            if exact.ranges().is_empty() {
                continue;
            }
            let unpaid = engine.undelivered((fields, &exact), &mut visits);
            for (fields, within) in &unpaid.found {
                let own = within.ranges().iter().flat_map(|&it| debts.within(it));
                left.extend(own.map(|(range, debt)| (demand_of(fields), range, debt.clone())));
            }
            difference(&exact, &unpaid.unknown).ranges().iter().for_each(|&it| debts.remove(it));
        }
        for (demand, range, debt) in left {
            self.debts.entry(demand).or_default().insert(range, debt);
        }
        self.release(engine, claims, now_ms);
        self.lower_fences(engine, claims, now_ms);
        // The deliveries come first.
        let mut wanted = None;
        for (demand, debts) in &mut self.debts {
            if is_a_delivery(demand) {
                lost.extend(debts.iter().map(|it| it.0));
                continue;
            }
            let wanted = wanted.get_or_insert_with(|| {
                union(claims.by_switch.values().chain([&lost.drain(..).collect()]))
            });
            let gone = debts.iter().flat_map(|it| outside(it.0, wanted)).flat_map(prefixes);
            let gone = gone.filter(|it| claims.local.overlapping(it.0, it.1).all(|it| it.is_link));
            Vec::from_iter(gone)
                .into_iter()
                .for_each(|(vrf, dst)| debts.remove(KeyRange::of(vrf, dst)));
        }
    }
}

impl Debt {
    fn new(since: Arc<Moment>, switch: Option<Name>, names: Names) -> Self {
        Self { since, switch, names, retired_by: Vec::new(), is_adopted: false, condition: None }
    }

    fn debtor(&self) -> Option<&Name> {
        self.switch.as_ref().or(self.since.switch.as_ref())
    }

    /// The parts of a range that another switch has as a local prefix around what was lost. Whatever it
    /// delivers there are other hosts.
    fn declared_over(
        &self,
        (local, network): (&LocalPrefixes, &Network),
        switch: SwitchId,
        range: KeyRange,
    ) -> Vec<KeyRange> {
        let lost = self.names.claimed;
        let all = prefixes(range).flat_map(|(vrf, dst)| local.declarations(vrf, dst));
        let around = all.filter(|(by, it)| {
            *by == switch
                && (self.debtor() != Some(network.switch_name(switch))
                    || self.switch.is_none() && it.is_link)
                && it.dst.covers(lost)
                && (it.dst != lost || it.is_link && lost.length() + 2 < lost.family().width())
        });
        around.filter_map(|(_, it)| KeyRange::of(it.vrf, it.dst).intersection(&range)).collect()
    }
}

impl Occasion<'_> {
    fn debt(&self, switch: Option<SwitchId>, names: Names) -> Debt {
        let switch = switch.map(|it| self.network.switch_name(it).clone());
        Debt::new(self.moment.clone(), switch, names)
    }

    /// What a move that [loses](Self::loses) leaves owed, and where.
    fn debt_of(&self, moved: &RouteMove, expected: &Scope) -> Option<(Debt, Scope)> {
        let RouteMove { before, after, .. } = *moved;
        let before = before.filter(|_| after.is_none_or(|it| it.handling != Handling::Denies))?;
        let names = names_of(moved)?;
        // The new route may only spell out what an unmodelled one did.
        let is_replaced = after.is_some_and(|it| it.prefix == before.prefix)
            || leads_on(after, before.prefix.length());
        let condition = match before.handling {
            Handling::Leaks(vrf) => Some(Condition::ClaimedIn(vrf)),
            Handling::Unmodelled if is_replaced => Some(Condition::NoSummary),
            Handling::Unused => Some(Condition::NoSummary),
            _ => None,
        };
        let lost = difference(&self.beyond_links(moved).into_iter().collect(), expected);
        Some((Debt { condition, ..self.debt(Some(moved.switch), names) }, lost))
    }

    /// The addresses of a move that its former route didn't deliver as a link's.
    fn beyond_links(&self, moved: &RouteMove) -> Vec<KeyRange> {
        let Some(before) = moved.before else { return Vec::new() };
        let counts =
            |it: &Local| it.is_link && !(before.has_ports && it.is_outdated_by(before.prefix));
        undeclared((self.local, self.network), (moved.switch, before.prefix), moved.range, counts)
    }

    fn black_holes(&self) -> impl Iterator<Item = &Match> {
        self.expects.iter().filter(|it| it.kind == Kind::BlackHole).map(|it| &it.matching)
    }

    /// Whether the switch gives up an address that it got delivered. A rule that only relays may
    /// never have worked, so then the verdict has to agree.
    fn loses(&self, RouteMove { before, after, .. }: &RouteMove) -> bool {
        let Some(before) = before else { return false };
        match (before.handling, after.map(|it| it.handling)) {
            (_, Some(Handling::Claims | Handling::Unmodelled)) => false,
            (Handling::Unmodelled, Some(Handling::Relays | Handling::Leaks(_)))
            | (Handling::Unused, _) => !leads_on(*after, before.prefix.length()),
            (Handling::Claims | Handling::Unmodelled, _) => true,
            (Handling::Relays | Handling::Leaks(_), _) => self.may_have_lost,
            _ => false,
        }
    }
}

/// The black holes that a step expects, by destination.
struct Expected<'a> {
    /// Those with no other field to narrow them.
    whole: Scope,
    /// With the narrowest entry of each destination.
    entries: RangeMap<&'a Match>,
}

impl<'a> Expected<'a> {
    fn of(occasion: &'a Occasion) -> Self {
        let mut all = Vec::from_iter(occasion.black_holes().filter(|it| is_plain(it)));
        all.sort_by_key(|it| (demand_of(it) == WHOLE, it.dst.map(|dst| dst.mask)));
        let (mut whole, mut entries) = (Vec::new(), RangeMap::default());
        for matching in all {
            for &range in destinations(matching, occasion.network).ranges() {
                whole.extend((demand_of(matching) == WHOLE).then_some(range));
                entries.insert(range, matching);
            }
        }
        Self { whole: whole.into_iter().collect(), entries }
    }

    fn within(&self, range: KeyRange) -> impl Iterator<Item = (KeyRange, &'a Match)> {
        self.entries.within(range).map(|(part, matching)| (part, *matching))
    }
}

fn is_a_delivery(demand: &Demand) -> bool {
    matches!(demand, Demand::Delivery(_))
}

fn demand_of(matching: &Match) -> Demand {
    Demand::Delivery(fields_of(matching))
}

/// Whether a match holds all the headers of a demand, for the destinations that they share.
fn is_within(demand: &Demand, matching: &Match) -> bool {
    let own = if let Demand::Delivery(own) = demand { own } else { &Match::ANY };
    fields_of(matching).covers(own)
}

fn is_plain(matching: &Match) -> bool {
    matching.dst.is_none_or(|dst| dst.as_prefix().is_some())
}

fn names_of(moved: &RouteMove) -> Option<Names> {
    let claimed = moved.before?.prefix;
    let longer = moved.after.map(|it| it.prefix).filter(|it| claimed.covers(*it));
    Some(Names { claimed, lost: longer.unwrap_or(claimed) })
}
