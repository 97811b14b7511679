//! What a switch had as its own before an unmodelled route took its place.
//!
//! Such a route seems to deliver all its addresses, even the unused ones of an aggregate, so its end
//! alone shows no loss. But what the switch claimed until then counts as claimed all along.

use std::collections::BTreeMap;

use hopcheck_model::{KeyRange, Name, Network, Prefix, Scope};

use super::claims::Handling;
use super::debts::{Names, Part};
use super::moves::{Route, RouteMove};
use super::ranges::{RangeMap, outside, prefixes};

/// By switch, each with the route that claimed it.
#[derive(Default)]
pub(super) struct HiddenClaims(BTreeMap<Name, RangeMap<Prefix>>);

impl HiddenClaims {
    pub fn open(stored: &BTreeMap<Name, Vec<Part>>, scope: &Scope) -> Self {
        let mut own = Self::default();
        for (switch, parts) in stored {
            for part in parts {
                scope.within(part.range()).for_each(|it| own.hide(switch, it, part.names.claimed));
            }
        }
        own
    }

    pub fn close(self) -> BTreeMap<Name, Vec<Part>> {
        let mut stored = BTreeMap::<_, Vec<_>>::new();
        for (switch, claims) in &self.0 {
            for &(range, route) in claims.iter() {
                let part = |(vrf, dst)| Part { vrf, dst, names: Names::only(route) };
                stored.entry(switch.clone()).or_default().extend(prefixes(range).map(part));
            }
        }
        stored
    }

    pub fn hide(&mut self, switch: &Name, range: KeyRange, route: Prefix) {
        self.0.entry(switch.clone()).or_default().insert(range, route);
    }

    /// The same moves, but where one ends an unmodelled route, it starts from the claim that this hid.
    pub fn reveal(&mut self, moves: &[RouteMove], network: &Network) -> Vec<RouteMove> {
        let mut all = Vec::with_capacity(moves.len());
        for moved in moves {
            let claims = self.0.get_mut(network.switch_name(moved.switch));
            let Some(claims) = claims.filter(|_| !is_unmodelled(moved.after)) else {
                all.push(*moved);
                continue;
            };
            let hidden = claims.within(moved.range).filter(|_| is_unmodelled(moved.before));
            let revealed = Vec::from_iter(hidden.map(|(range, &prefix)| {
                let claim = |it| Route { prefix, handling: Handling::Claims, ..it };
                RouteMove { range, before: moved.before.map(claim), ..*moved }
            }));
            let rest = outside(moved.range, &revealed.iter().map(|it| it.range).collect());
            all.extend(rest.into_iter().map(|range| RouteMove { range, ..*moved }).chain(revealed));
            claims.remove(moved.range);
        }
        all
    }
}

pub(super) fn is_unmodelled(route: Option<Route>) -> bool {
    route.is_some_and(|it| it.handling == Handling::Unmodelled)
}
