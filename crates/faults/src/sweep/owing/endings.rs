//! What a step leaves owed.

use hopcheck_engine::{Fields, Piece};
use hopcheck_model::{KeyRange, Name, Prefix, Scope};

use super::{Account, Condition, Debt, Expected, Occasion};
use crate::sweep::claims::Handling;
use crate::sweep::headers::{fields_of, only};
use crate::sweep::hidden::is_unmodelled;
use crate::sweep::moves::{FilterMove, Moves, RouteMove, leads_on};
use crate::sweep::owed::{Ending, Names};
use crate::sweep::ranges::{
    RangeMap, destinations, difference, host_of, intersection, outside, prefixes, union,
};
use crate::sweep::{Retired, Witnessed};

/// A step whose endings are being noted.
struct Ender<'a> {
    account: &'a mut Account,
    occasion: &'a Occasion<'a>,
    expected: &'a Expected,
    moves: &'a Moves,
}

impl Account {
    /// The `routes` are the moves' own, with what is known of the unmodelled ones.
    pub(super) fn end_deliveries(
        &mut self,
        occasion: &Occasion,
        expected: &Expected,
        (moves, routes): (&Moves, &[RouteMove]),
    ) {
        self.follow_given_up(occasion, &expected.whole, routes);
        let mut ender = Ender { account: self, occasion, expected, moves };
        // To the engine all of an unmodelled route is delivered, even what is known to be unused.
        let unmodelled = moves.routes.iter().filter(|it| is_unmodelled(it.before));
        ender.take_the_engines_word(&unmodelled.map(|it| it.range).collect());
        let (unmodelled, others): (Vec<_>, Vec<_>) =
            routes.iter().filter(|it| ends(it)).partition(|it| is_unmodelled(it.before));
        others.into_iter().for_each(|it| ender.end_claim(it));
        unmodelled.into_iter().for_each(|it| ender.end_unmodelled(it));
        ender.take_the_rules_word(routes);
    }

    /// A change that was never installed gave nothing up, so its retraction owes what isn't back.
    fn follow_given_up(&mut self, occasion: &Occasion, expected: &Scope, routes: &[RouteMove]) {
        let name = |switch| occasion.network.switch_name(switch);
        if !occasion.is_a_retraction {
            // Another change of that switch may expect the same loss.
            for change in &occasion.step.changes {
                let Some(own) = self.given_up.get_mut(name(change.switch)) else { continue };
                expected.ranges().iter().for_each(|&it| own.remove(it));
            }
            return;
        }
        for moved in routes {
            let Some((own, after)) = self.given_up.get_mut(name(moved.switch)).zip(moved.after)
            else {
                continue;
            };
            let parts = Vec::from_iter(own.within(moved.range).map(|it| it.0));
            own.remove(moved.range);
            let debt = occasion.debt(Some(moved.switch), Names::only(after.prefix));
            parts.into_iter().for_each(|it| self.owe(it, Fields::ALL, &debt));
        }
    }

    /// Notes what a switch did with the addresses that an unmodelled route takes over.
    pub(super) fn hide(&mut self, occasion: &Occasion, expected: &Scope, moved: &RouteMove) {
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
        let is_its_own = |it: &Debt| {
            it.switch.as_ref() == Some(switch)
                && it.names.claimed == route
                && it.condition.is_none()
        };
        for &part in self.deliveries(range, is_its_own).ranges() {
            self.pay(part, Fields::ALL);
            self.hidden.note_claimed(switch, part, Names::only(route));
        }
    }

    /// Audits ask for no route to a declared loopback, so each switch owes those that it had.
    pub(super) fn follow_loopbacks(
        &mut self,
        occasion: &Occasion,
        expected: &Scope,
        moved: &RouteMove,
    ) {
        let switch = occasion.network.switch(moved.switch);
        if moved.after.is_some() || !switch.present {
            let is_its_own = |it: &Debt| it.is_a_route && it.switch.as_ref() == Some(&switch.name);
            return self.alter(moved.range, Fields::ALL, |it| is_its_own(it).then_some(None));
        }
        let declared =
            prefixes(moved.range).flat_map(|(vrf, dst)| occasion.local.declarations(vrf, dst));
        for (_, local) in declared.filter(|(by, it)| *by != moved.switch && !it.is_link) {
            let debt = occasion.debt(Some(moved.switch), Names::only(local.dst));
            let debt = Debt { is_a_route: true, ..debt };
            let range = KeyRange::of(local.vrf, local.dst).intersection(&moved.range);
            for part in range.into_iter().flat_map(|it| outside(it, expected)) {
                self.owe(part, Fields::ALL, &debt);
            }
        }
    }
}

impl Ender<'_> {
    /// These headers were delivered before the step. With a debt, it may have ended that.
    fn end(&mut self, range: KeyRange, fields: Fields, debt: Option<&Debt>) {
        for &part in self.news(range).ranges() {
            self.account.pay(part, fields);
            debt.into_iter().for_each(|it| self.charge(part, fields, it));
        }
    }

    /// They may have been. That says nothing of what is owed already.
    fn may_end(&mut self, range: KeyRange, fields: Fields, debt: &Debt) {
        self.news(range).ranges().iter().for_each(|&part| self.charge(part, fields, debt));
    }

    fn news(&self, range: KeyRange) -> Scope {
        match self.occasion.is_a_retraction {
            true => self.account.owed_or_repaid(range),
            false => range.into(),
        }
    }

    /// What it expected is owed only if it shut ports, and once one of those is back.
    fn charge(&mut self, range: KeyRange, fields: Fields, debt: &Debt) {
        for (part, expected) in self.expected.within(range) {
            let (meant, rest) = self.account.sets.split(fields, expected);
            if !rest.is_empty() {
                // An expected shut may not have ended these after all.
                let is_a_guess = |it: &Debt| !it.is_firm && !it.shut.is_empty();
                self.account.alter(part, rest, |it| is_a_guess(it).then_some(None));
                self.account.owe_the_rest(part, rest, debt);
            }
            if !meant.is_empty() {
                let shut = self.moves.shut_for(part, self.occasion.network);
                if !shut.is_empty() {
                    self.account.owe_the_rest(part, meant, &Debt { shut, ..debt.clone() });
                }
            }
        }
    }

    /// A restored log may come to owe what the step has ended on purpose.
    fn note_retired(&mut self, range: KeyRange) {
        let position = self.occasion.moment.position;
        for matching in self.occasion.black_holes() {
            let within =
                intersection(&destinations(matching, self.occasion.network), &range.into());
            if !within.ranges().is_empty() {
                let (fields, length) = (fields_of(matching), 128);
                self.account.retired.push(Retired { position, fields, length, within });
            }
        }
    }

    fn take_the_engines_word(&mut self, except: &Scope) {
        let endings = [Some(Ending::Lost), Some(Ending::Denied), None];
        let all = endings.into_iter().zip(&self.occasion.said.ended);
        for (ending, &Piece { range, fields, prefix }) in
            all.flat_map(|(it, own)| own.iter().map(move |own| (it, own)))
        {
            // A switch on the way may have ended only its own share.
            let homes = self.moves.routes.iter().filter(|it| it.was_at_home());
            homes
                .filter_map(|it| it.range.intersection(&range))
                .for_each(|it| self.note_retired(it));
            let names = self.names(range, prefix);
            for (range, &names) in
                outside(range, except).into_iter().flat_map(|it| names.within(it))
            {
                let debt =
                    |ending| Debt { ending, is_firm: true, ..self.occasion.debt(None, names) };
                self.end(range, fields, ending.map(debt).as_ref());
            }
        }
    }

    /// What an operator would call the destinations of a class with this prefix.
    fn names(&self, range: KeyRange, class: Option<Prefix>) -> RangeMap<Names> {
        let mut names = RangeMap::default();
        for (vrf, dst) in prefixes(range) {
            let own = class.filter(|it| it.length() > 0).unwrap_or(dst);
            names.insert(KeyRange::of(vrf, dst), Names::only(own));
        }
        let filtered = self.moves.matches().filter_map(|it| Some((it, it.dst?.enclosing())));
        let mut filtered = Vec::from_iter(filtered.filter(|it| it.1.length() > 0));
        filtered.sort_by_key(|it| it.1.length());
        for (matching, dst) in filtered {
            let own = destinations(matching, self.occasion.network);
            own.within(range).for_each(|it| names.insert(it, Names::only(dst)));
        }
        for moved in &self.moves.routes {
            let Some((part, own)) = moved.range.intersection(&range).zip(names_of(moved)) else {
                continue;
            };
            // A leak or a default route is far wider than what it delivered.
            if own.lost.length() > 0
                && !moved.before.is_some_and(|it| matches!(it.handling, Handling::Leaks(_)))
            {
                names.insert(part, own);
            }
        }
        names
    }

    fn debt_of(&self, moved: &RouteMove) -> Debt {
        let mut debt =
            self.occasion.debt(Some(moved.switch), names_of(moved).expect("it had a route"));
        if moved.after.is_some_and(|it| it.handling == Handling::Denies) {
            debt.ending = Ending::Denied;
        }
        debt
    }

    fn end_claim(&mut self, moved: &RouteMove) {
        let (Occasion { said, local, network, .. }, account) = (self.occasion, &mut *self.account);
        let others = account.declared_over((local, network), moved.switch, moved.range);
        let own = difference(&moved.range.into(), &others);
        let beyond_links =
            intersection(&own, &self.occasion.beyond_links(moved).into_iter().collect());
        let switch = network.switch_name(moved.switch);
        for &range in own.ranges() {
            moved.before.iter().for_each(|it| account.hidden.handle_loss(range, it.prefix));
        }
        let answer = said.claimed.get(&moved.switch);
        let mut debt = self.debt_of(moved);
        let unproven = self.account.deliveries(moved.range, |it| {
            it.ending == Ending::Unproven && it.switch.as_ref() == Some(switch)
        });
        unproven.ranges().iter().for_each(|&it| self.account.pay(it, Fields::ALL));
        let unproven = union(answer.map(|it| &it.unknown).into_iter().chain([&unproven]));
        for &range in intersection(&unproven, &beyond_links).ranges() {
            self.may_end(range, Fields::ALL, &debt);
        }
        // A safe step that sends them on has only moved them, and their new switch may well deny some.
        debt.is_firm =
            !said.has_no_engine && (self.occasion.may_have_lost || !leads_on(moved.after, 0));
        let Some(answer) = answer else {
            return beyond_links
                .ranges()
                .iter()
                .for_each(|&it| self.give_up(switch, it, Fields::ALL, &debt));
        };
        let [pieces] = &answer.found;
        for piece in pieces.iter().filter(|it| it.range.intersection(&moved.range).is_some()) {
            beyond_links
                .within(piece.range)
                .for_each(|it| self.give_up(switch, it, piece.fields, &debt));
        }
    }

    fn give_up(&mut self, switch: &Name, range: KeyRange, fields: Fields, debt: &Debt) {
        self.end(range, fields, Some(debt));
        self.note_retired(range);
        for part in self.expected.whole.within(range).filter(|_| !self.occasion.is_a_retraction) {
            self.account.given_up.entry(switch.clone()).or_default().insert(part, ());
        }
    }

    /// It may never have delivered them, so it doesn't speak for what is owed already, or for a
    /// retired prefix inside it.
    fn end_unmodelled(&mut self, moved: &RouteMove) {
        let mut debt = self.debt_of(moved);
        let before = moved.before.expect("it was unmodelled");
        // A route that leads on may only spell out what the unmodelled one did.
        if before.handling == Handling::Unused || leads_on(moved.after, before.prefix.length()) {
            debt.condition = Some(Condition::NoSummary);
        }
        for range in self.occasion.beyond_links(moved) {
            self.account.alter(range, Fields::ALL, |it| {
                let yields = !it.is_due() && it.names.claimed.covers(debt.names.claimed);
                (!it.is_a_route && (yields || it.condition.is_some())).then_some(None)
            });
            self.may_end(range, Fields::ALL, &debt);
        }
    }

    /// Where the engine can't say. A rule that only relays may never have worked, so the verdict has to agree.
    fn take_the_rules_word(&mut self, routes: &[RouteMove]) {
        let &Occasion { said, may_have_lost, witness, local, network, .. } = self.occasion;
        for moved in routes.iter().filter(|it| may_have_lost && !ends(it)) {
            let condition = match moved.before.map(|it| it.handling) {
                _ if moved.after.is_some_and(|it| {
                    matches!(it.handling, Handling::Claims | Handling::Unmodelled)
                }) =>
                {
                    continue;
                }
                Some(Handling::Leaks(vrf)) => Some(Condition::ClaimedIn(vrf)),
                Some(Handling::Relays) => None,
                _ => continue,
            };
            let debt = Debt { condition, ..self.debt_of(moved) };
            for range in self.occasion.beyond_links(moved) {
                said.unknown.within(range).for_each(|it| self.may_end(it, Fields::ALL, &debt));
            }
        }
        for FilterMove { switch, before, .. } in self.moves.filters.iter().filter(|_| may_have_lost)
        {
            let Some((filter, Some(Handling::Claims | Handling::Relays))) = before else {
                continue;
            };
            let names = Names::only(filter.matching.dst.expect("it names a prefix").enclosing());
            let (fields, debt) = (
                self.account.sets.of(&filter.matching, &[]),
                self.occasion.debt(Some(*switch), names),
            );
            let own = intersection(&destinations(&filter.matching, network), &said.unknown);
            own.ranges().iter().for_each(|&it| self.may_end(it, fields, &debt));
        }
        // A verdict's witness was delivered, even if no rule seemed to claim it.
        let Some(&Witnessed { header, lost: Some(dst), .. }) = witness else { return };
        let host = host_of(&header);
        let was_unmodelled = |it: &RouteMove| it.range.covers(&host) && is_unmodelled(it.before);
        if said.unknown.holds(host.first)
            && !local.holding(&header).any(|it| it.is_link)
            && !routes.iter().any(was_unmodelled)
        {
            let fields = self.account.sets.of(&only(&header), &[]);
            self.may_end(host, fields, &self.occasion.debt(None, Names::only(dst)));
        }
    }
}

/// Whether the switch gives up addresses that it had as its own, or may have had by an unmodelled route.
fn ends(RouteMove { before, after, .. }: &RouteMove) -> bool {
    let Some(before) = before else { return false };
    match (before.handling, after.map(|it| it.handling)) {
        (_, Some(Handling::Claims | Handling::Unmodelled)) => false,
        // The new route may only spell out what the unmodelled one did.
        (Handling::Unmodelled, Some(Handling::Relays | Handling::Leaks(_)))
        | (Handling::Unused, _) => !leads_on(*after, before.prefix.length()),
        (Handling::Claims | Handling::Unmodelled, _) => true,
        _ => false,
    }
}

fn names_of(moved: &RouteMove) -> Option<Names> {
    let claimed = moved.before?.prefix;
    let longer = moved.after.map(|it| it.prefix).filter(|it| claimed.covers(*it));
    Some(Names { claimed, lost: longer.unwrap_or(claimed) })
}
