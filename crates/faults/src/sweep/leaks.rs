//! What a VRF owes by way of a leak is retired where the address has its route: in the other VRF.
//!
//! That may be another shard's, so a sweep follows those routes too, for just such debts.

use std::collections::BTreeMap;

use hopcheck_model::{KeyRange, Position, Scope, VrfId};

use super::Sweep;
use super::claims::Claims;
use super::deliveries::Said;
use super::moves::{Moves, RouteMove};
use super::ranges::{in_vrf, intersection, prefixes, union};

pub(super) struct Leaks {
    own: Scope,
    /// For each VRF that owes, the same addresses in the others that it leaks them to.
    homes: BTreeMap<VrfId, Scope>,
}

impl Leaks {
    pub fn new(
        sweep: &Sweep,
        (said, claims): (&BTreeMap<Position, Said>, &Claims),
        own: &Scope,
    ) -> Self {
        let old = sweep.debts.owed.iter().filter(|it| it.switch.is_none()).map(|it| it.scope());
        let new = Scope::from_iter(said.values().flat_map(Said::destinations));
        let owed = intersection(&union(Vec::from_iter(old).iter().chain([&new])), own);
        let mut homes = BTreeMap::<_, Vec<KeyRange>>::new();
        for &(range, to) in &claims.leaks {
            for (vrf, dst) in owed.within(range).flat_map(prefixes) {
                homes.entry(vrf).or_default().push(KeyRange::of(to, dst));
            }
        }
        let homes = homes.into_iter().map(|(vrf, all)| (vrf, all.into_iter().collect())).collect();
        Self { own: own.clone(), homes }
    }

    /// The destinations whose routes are to be followed.
    pub fn scope(&self) -> Scope {
        union(self.homes.values().chain([&self.own]))
    }

    /// Leaves the shard's own moves, and returns those that its leaks lead to, as if in their own VRFs.
    pub fn split(&self, moves: &mut Moves) -> Vec<RouteMove> {
        let cut = |scope: &Scope| {
            let parts = |it: &RouteMove| {
                Vec::from_iter(scope.within(it.range).map(|range| RouteMove { range, ..*it }))
            };
            Vec::from_iter(moves.routes.iter().flat_map(parts))
        };
        let leaked = self.homes.iter().flat_map(|(&vrf, homes)| {
            cut(homes).into_iter().map(move |it| RouteMove { range: in_vrf(it.range, vrf), ..it })
        });
        let leaked = Vec::from_iter(leaked);
        if !self.homes.is_empty() {
            moves.routes = cut(&self.own);
        }
        leaked
    }
}
