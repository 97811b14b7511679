//! Remembers the addresses that were delivered until their own switch came to deny them.
//!
//! Their routes can then go with no packet lost, and the deny can go after those. So each has a debt from
//! the start, which a *fence* keeps from being due while that switch claims the address or denies it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_engine::{Engine, RuleReader};
use hopcheck_model::{
    Action, Filter, KeyRange, Match, Name, Network, Op, Prefix, Scope, Stage, SwitchId,
};

use super::{Account, Debt, Occasion, WHOLE};
use crate::sweep::claims::Claims;
use crate::sweep::debts::{Demand, Names, Retirement, fields_of};
use crate::sweep::moves::RouteMove;
use crate::sweep::ranges::{RangeMap, destinations, difference, intersection, outside, prefixes};

impl Retirement {
    /// No route is so long, so none ends it.
    fn fence(switch: Name) -> Self {
        Self { switch, length: u8::MAX }
    }

    pub(super) fn is_a_fence(&self) -> bool {
        self.length == u8::MAX
    }
}

impl Debt {
    fn is_fenced(&self) -> bool {
        self.retired_by.iter().any(Retirement::is_a_fence)
    }

    fn behind_a_fence(mut self) -> Self {
        self.retired_by.extend(self.switch.clone().map(Retirement::fence));
        self
    }
}

impl Account {
    pub(super) fn raise_fences(
        &mut self,
        occasion: &Occasion,
        expected: &Scope,
        news: impl Fn(&Demand, KeyRange) -> Vec<KeyRange>,
    ) {
        for (&switch, denied) in &occasion.said.fenced {
            let denied = difference(denied, expected);
            let all = denied.ranges().iter().flat_map(|&it| news(&WHOLE, it));
            for (vrf, dst) in all.flat_map(prefixes) {
                let debt = occasion.debt(Some(switch), Names::only(dst)).behind_a_fence();
                self.debts.entry(WHOLE).or_default().insert(KeyRange::of(vrf, dst), debt);
            }
        }
    }

    /// The step that ends the claim is to blame, and may give it up as it could have with no deny.
    pub(super) fn lose_behind_a_fence(
        &mut self,
        occasion: &Occasion,
        expected: &Scope,
        moved: &RouteMove,
    ) {
        let Some(debts) = self.debts.get_mut(&WHOLE) else { return };
        let switch = occasion.network.switch_name(moved.switch);
        let own = debts.within(moved.range);
        let own = own.filter(|(_, it)| it.is_fenced() && it.switch.as_ref() == Some(switch));
        for range in Vec::from_iter(own.map(|it| it.0)) {
            debts.remove(range);
            if let Some((debt, lost)) = occasion.debt_of(&RouteMove { range, ..*moved }, expected) {
                let debt = debt.behind_a_fence();
                lost.ranges().iter().for_each(|&it| debts.insert(it, debt.clone()));
            }
        }
    }

    /// Takes away the fences of what their switches neither would deliver, nor deny. It is due from now.
    pub(super) fn lower_fences(&mut self, engine: &Engine, claims: &Claims, now_ms: u64) {
        let Some(debts) = self.debts.get_mut(&WHOLE) else { return };
        let switch_of = |debt: &Debt| engine.network().switch_id(debt.switch.as_ref()?);
        let mut unclaimed = Vec::new();
        for (range, debt) in debts.iter().filter(|it| it.1.is_fenced()) {
            let own = switch_of(debt).and_then(|it| claims.by_switch.get(&it));
            let own = own.map(|it| intersection(it, &(*range).into())).unwrap_or_default();
            let parts = outside(*range, &difference(&own, &claims.diverted));
            unclaimed.extend(parts.into_iter().map(|it| (it, debt.clone())));
        }
        if unclaimed.is_empty() {
            return;
        }
        let switches = unclaimed.iter().filter_map(|it| switch_of(&it.1)).collect();
        let mut acls = Acls { switches, filters: BTreeMap::new() };
        engine.read_rules(&Scope::default(), &mut acls);
        let denied = acls.denied(engine.network());
        for (range, mut debt) in unclaimed {
            let own = switch_of(&debt).and_then(|it| denied.get(&it)).into_iter().flatten();
            // One for some egress ports is taken for another port's, unless it lies within the lost route.
            let route = KeyRange::of(range.first.vrf, debt.names.claimed);
            let own = own.filter(|(whole, is_bound, _)| {
                !is_bound
                    || whole.is_some_and(|it| route.covers(&KeyRange::of(range.first.vrf, it)))
            });
            let fenced = own.flat_map(|it| it.2.within(range)).collect();
            debt.retired_by.retain(|it| !it.is_a_fence());
            Arc::make_mut(&mut debt.since).unix_ms = now_ms;
            outside(range, &fenced).into_iter().for_each(|it| debts.insert(it, debt.clone()));
        }
    }
}

/// Gathers some switches' filters.
struct Acls {
    switches: BTreeSet<SwitchId>,
    filters: BTreeMap<SwitchId, Vec<Arc<Filter>>>,
}

/// A deny's prefix, whether it is for some egress ports only, and the destinations that it stops.
type Denied = (Option<Prefix>, bool, Scope);

impl Acls {
    /// The denies for whole addresses, less what an earlier filter lets pass.
    fn denied(self, network: &Network) -> BTreeMap<SwitchId, Vec<Denied>> {
        let denied = |mut filters: Vec<Arc<Filter>>| {
            filters.sort_by_key(|it| Reverse(it.priority));
            let (mut all, mut passed) = (Vec::new(), [RangeMap::default(), RangeMap::default()]);
            for Filter { matching, action, stage, ports, .. } in filters.iter().map(Arc::as_ref) {
                let (own, is_out) = (destinations(matching, network), *stage == Stage::Out);
                let passed = &mut passed[usize::from(is_out)];
                if *action != Action::Deny {
                    own.ranges().iter().for_each(|&it| passed.insert(it, ()));
                } else if fields_of(matching) == Match::ANY && (ports.is_none() || is_out) {
                    let holes =
                        own.ranges().iter().flat_map(|&it| passed.within(it)).map(|it| it.0);
                    let dst = matching.dst.map(|it| it.enclosing());
                    all.push((dst, ports.is_some(), difference(&own, &holes.collect())));
                }
            }
            all
        };
        self.filters.into_iter().map(|(switch, own)| (switch, denied(own))).collect()
    }
}

impl RuleReader for Acls {
    fn take(&mut self, switch: SwitchId, rule: &Op) {
        if let Op::SetFilter(it) = rule
            && self.switches.contains(&switch)
        {
            self.filters.entry(switch).or_default().push(it.clone());
        }
    }

    fn needs_acl_entry(&self, switch: SwitchId, _: &Name) -> bool {
        self.switches.contains(&switch)
    }
}
