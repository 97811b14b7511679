//! Keeps a loss counting when its destination's own switch comes to deny it.
//!
//! Nothing delivers such a header any more, so an audit takes it for unused. Yet its address is still
//! claimed, so it isn't owed. Counting all that is claimed would page for each subnet that is fenced
//! off on purpose. So a sweep counts the headers that a switch ceased to deliver while their class had
//! a loss, until no loss is left there. A step's rules tell which those may be, and a replay which are.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_engine::{Deliveries, MatchExcept};
use hopcheck_model::{
    Action, Fault, Footprint, KeyRange, Kind, Match, Moment, Network, Position, Scope, SwitchId,
};

use super::claims::{Claims, Handling};
use super::debts::Debts;
use super::headers::{Headers, fields_of};
use super::moves::{FilterMove, Moves, Route};
use super::ranges::{RangeMap, destinations, difference, intersection, prefixes, union};
use super::stand_in;
use super::supply::{Source, Supplier, Unsupplied, Window};
use crate::probes::listed_prefixes;

/// Past so many sets of other fields, their destinations count as a whole.
const MOST_SETS: usize = 4096;

/// Follows the steps since the last sweep.
#[derive(Default)]
pub(super) struct Denials {
    /// Holds every destination that has had a loss so far.
    losing: RangeMap<()>,
    new: Vec<Denial>,
    waived: Vec<Headers>,
}

/// Headers with a loss that a switch may have stopped delivering.
struct Denial {
    position: Position,
    switch: SwitchId,
    headers: Headers,
    /// Its route denies them.
    has_left: bool,
}

impl Denials {
    pub fn after(debts: &Debts) -> Self {
        let mut own = Self::default();
        debts.losing.ranges().iter().for_each(|&range| own.losing.insert(range, ()));
        own
    }

    /// For a step that brought a black hole, or may have.
    pub fn note_loss(&mut self, footprint: Footprint) {
        let Footprint::Routes(routes) = footprint else {
            return self.losing.insert(KeyRange::ALL, ());
        };
        routes.into_iter().for_each(|(vrf, dst)| self.losing.insert(KeyRange::of(vrf, dst), ()));
    }

    /// These did work. So while a rule still leads to them, their loss is no mere warning.
    pub fn note_waived(&mut self, retired: Vec<Headers>) {
        self.waived = retired;
    }

    pub fn note_moves(&mut self, position: Position, moves: &Moves, network: &Network) {
        let mut note = |switch, matching: Match, scope: Scope, has_left| {
            let lost = scope.ranges().iter().flat_map(|&it| self.losing.within(it));
            let headers = Headers::new(matching, lost.map(|(range, _)| range).collect());
            if !headers.within.ranges().is_empty() {
                self.new.push(Denial { position, switch, headers, has_left });
            }
        };
        let claims = |route: Option<Route>| route.is_some_and(|it| it.handling == Handling::Claims);
        // A route that still claims them may have taken a port with another ACL.
        let keeps = |route: Option<Route>| {
            route.is_some_and(|it| matches!(it.handling, Handling::Claims | Handling::Denies))
        };
        for it in moves.routes.iter().filter(|it| claims(it.before) && keeps(it.after)) {
            note(it.switch, Match::ANY, it.range.into(), !claims(it.after));
        }
        for it in &moves.filters {
            for matching in may_deny(it) {
                note(it.switch, matching, destinations(&matching, network), false);
            }
        }
    }

    /// What counts now, with what did at the last sweep. `gained` says when addresses came to be claimed.
    pub async fn close(
        mut self,
        source: &mut Source<'_, impl Supplier>,
        (window, last): (&Window, &Debts),
        (claims, claimed): (&Claims, &Scope),
        gained: &RangeMap<Arc<Moment>>,
    ) -> Result<Vec<Headers>, Unsupplied> {
        // A route that denies hides a loss as a filter does.
        let claimed = &union([claimed, &claims.denied]);
        for denial in &mut self.new {
            denial.headers.within = intersection(&denial.still_claimed(claims, gained), claimed);
        }
        self.new.retain(|it| !it.headers.within.ranges().is_empty());
        let new = replay(source, (window, last.swept), &self.new).await?;
        let waived = within(self.waived, &claims.fragile);
        let all = new.into_iter().chain(waived).chain(last.denied.iter().cloned());
        let mut alike = BTreeMap::<MatchExcept, Vec<Scope>>::new();
        for Headers { matching, within, except } in within(all, &union([claimed, &claims.fragile]))
        {
            let fields = MatchExcept { matching: fields_of(&matching), except };
            alike.entry(fields).or_default().push(within);
        }
        if alike.len() > MOST_SETS {
            alike = [(Match::ANY.into(), alike.into_values().flatten().collect())].into();
        }
        Ok(alike.into_iter().map(|(fields, all)| Headers::new(fields, union(&all))).collect())
    }
}

impl Denial {
    /// Its destinations, less those that have changed hands since, and local prefixes.
    fn still_claimed(&self, claims: &Claims, gained: &RangeMap<Arc<Moment>>) -> Scope {
        let nothing = Scope::default();
        let own = claims.by_switch.get(&self.switch).unwrap_or(&nothing);
        let cut = if self.has_left { difference } else { intersection };
        let within = cut(&self.headers.within, own);
        let gains = within.ranges().iter().flat_map(|&it| gained.within(it));
        let later =
            gains.filter(|(_, since)| since.position >= self.position).map(|(range, _)| range);
        let routes = within.ranges().iter().copied().flat_map(prefixes);
        let local = routes.flat_map(|(vrf, dst)| claims.local.overlapping(vrf, dst));
        let holes = later.chain(local.map(|it| KeyRange::of(it.vrf, it.dst))).collect();
        difference(&within, &holes)
    }
}

/// Those of the denials' headers that their switches did cease to deliver, in classes with a loss.
async fn replay(
    source: &mut Source<'_, impl Supplier>,
    (window, from): (&Window, Position),
    mut denials: &[Denial],
) -> Result<Vec<Headers>, Unsupplied> {
    let mut denied = Vec::new();
    if denials.is_empty() {
        return Ok(denied);
    }
    let scope = union(denials.iter().map(|it| &it.headers.within));
    let mut engine = source.engine(scope.clone(), from, window).await?;
    for placed in window.steps() {
        let own;
        (own, denials) =
            denials.split_at(denials.partition_point(|it| it.position <= placed.position));
        let watched = own.iter().map(|it| {
            let matches = it.headers.matches_in(&scope).into_iter().map(|it| it.matching);
            Deliveries { switch: it.switch, matches: matches.collect() }
        });
        stand_in::make_way_for(&mut engine, &placed.step);
        let ended =
            engine.apply_watching(&placed.step, &Vec::from_iter(watched)).into_iter().flatten();
        let ended = Vec::from_iter(ended.map(|(fields, within)| Headers::new(fields, within)));
        if !ended.is_empty() {
            let part = union(ended.iter().map(|it| &it.within));
            stand_in::want(&mut engine, ended.iter().flat_map(|it| it.matches_in(&part)));
            denied.extend(within(
                ended,
                &engine.classes_with(&part, |kind, _| kind == Kind::BlackHole),
            ));
            stand_in::want(&mut engine, []);
        }
        if denials.is_empty() {
            break;
        }
    }
    Ok(denied)
}

/// The match of a new deny, and that of a filter which no longer lets packets pass the denies below it.
pub(super) fn may_deny(
    FilterMove { before, after, .. }: &FilterMove,
) -> impl Iterator<Item = Match> {
    let [old, new] = [before, after].map(|it| it.as_ref().map(|(filter, _)| filter));
    let is_renumbered = old.zip(new).is_some_and(|(old, new)| {
        (&old.action, old.stage, &old.ports) == (&new.action, new.stage, &new.ports)
            && old.matching == new.matching
            && match new.action {
                Action::Deny => new.priority <= old.priority,
                _ => new.priority >= old.priority,
            }
    });
    let gone = old.filter(|it| it.action != Action::Deny);
    let all = gone.into_iter().chain(new.filter(|it| it.action == Action::Deny));
    all.filter(move |_| !is_renumbered).map(|it| it.matching)
}

/// Holds every destination for which one of the faults is a black hole.
pub(super) fn losing<'a>(faults: impl Iterator<Item = &'a Fault>, network: &Network) -> Scope {
    let mut ranges = Vec::new();
    for fault in faults.filter(|it| it.witness.kind == Kind::BlackHole) {
        if fault.prefixes.is_some() {
            return Scope::everything();
        }
        // Its list names no VRFs.
        for dst in listed_prefixes(&fault.witness) {
            ranges.extend(network.vrfs().map(|(vrf, _)| KeyRange::of(vrf, dst)));
        }
    }
    ranges.into_iter().collect()
}

pub(super) fn within(sets: impl IntoIterator<Item = Headers>, scope: &Scope) -> Vec<Headers> {
    let cut = |it: Headers| Headers { within: intersection(&it.within, scope), ..it };
    sets.into_iter().map(cut).filter(|it| !it.within.ranges().is_empty()).collect()
}
