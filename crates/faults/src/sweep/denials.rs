//! Keeps a loss counting when its destination's own switch comes to deny it.
//!
//! Nothing delivers such a header any more, so an audit takes it for unused. Yet its address is still
//! claimed, so it isn't owed. Counting all that is claimed would page for each subnet that is fenced
//! off on purpose. So a sweep counts what a switch may have begun to deny where a loss stood, until
//! no loss is left there. Where it doesn't know either set exactly, it takes a wider one.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::{
    Action, Fault, Footprint, KeyRange, Kind, Match, Moment, Network, Position, Scope, SwitchId,
};

use super::claims::{Claims, Handling};
use super::debts::{Debts, Headers, fields_of};
use super::moves::{FilterMove, Moves, Route};
use super::ranges::{RangeMap, destinations, difference, intersection, prefixes, union};
use crate::probes::listed_prefixes;

/// Past so many sets of other fields, their destinations count as a whole.
const MOST_SETS: usize = 256;

/// Follows the steps since the last sweep.
#[derive(Default)]
pub(super) struct Denials {
    /// Holds every destination that has had a loss so far.
    losing: RangeMap<()>,
    new: Vec<Denial>,
}

/// Headers with a loss that a switch may have stopped delivering.
struct Denial {
    position: Position,
    switch: SwitchId,
    headers: Headers,
    /// It gave them up, perhaps to another that denies them.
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

    pub fn note_moves(&mut self, position: Position, moves: &Moves, network: &Network) {
        let mut note = |switch, matching, scope: Scope, has_left| {
            let lost = scope.ranges().iter().flat_map(|&it| self.losing.within(it));
            let headers = Headers { matching, within: lost.map(|(range, _)| range).collect() };
            if !headers.within.ranges().is_empty() {
                self.new.push(Denial { position, switch, headers, has_left });
            }
        };
        let claims = |route: Option<Route>| route.is_some_and(|it| it.handling == Handling::Claims);
        // A route that still claims them may have taken a port with another ACL.
        for it in moves.routes.iter().filter(|it| claims(it.before)) {
            note(it.switch, Match::ANY, it.range.into(), !claims(it.after));
        }
        for it in &moves.filters {
            for matching in may_deny(it) {
                note(it.switch, matching, destinations(&matching, network), false);
            }
        }
    }

    /// What counts now, with what did at the last sweep. `gained` says when addresses came to be claimed.
    pub fn close(
        self,
        old: &[Headers],
        (claims, claimed): (&Claims, &Scope),
        gained: &RangeMap<Arc<Moment>>,
    ) -> Vec<Headers> {
        let nothing = Scope::default();
        let new = self.new.into_iter().map(|Denial { position, switch, headers, has_left }| {
            let own = claims.by_switch.get(&switch).unwrap_or(&nothing);
            let cut = if has_left { difference } else { intersection };
            let within = cut(&headers.within, own);
            let gains = within.ranges().iter().flat_map(|&it| gained.within(it));
            let later =
                gains.filter(|(_, since)| since.position >= position).map(|(range, _)| range);
            let routes = within.ranges().iter().copied().flat_map(prefixes);
            let local = routes.flat_map(|(vrf, dst)| claims.local.overlapping(vrf, dst));
            let holes = later.chain(local.map(|it| KeyRange::of(it.vrf, it.dst))).collect();
            Headers { within: difference(&within, &holes), ..headers }
        });
        let mut alike = BTreeMap::<Match, Vec<Scope>>::new();
        for Headers { matching, within } in within(new.chain(old.iter().cloned()), claimed) {
            alike.entry(fields_of(&matching)).or_default().push(within);
        }
        if alike.len() > MOST_SETS {
            return vec![Headers { matching: Match::ANY, within: union(alike.values().flatten()) }];
        }
        alike.into_iter().map(|(matching, all)| Headers { matching, within: union(&all) }).collect()
    }
}

/// The match of a new deny, and that of a filter which no longer lets packets pass the denies below it.
fn may_deny(FilterMove { before, after, .. }: &FilterMove) -> impl Iterator<Item = Match> {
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
