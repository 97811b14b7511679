//! Remembers the addresses that were delivered until their own switch came to deny them.
//!
//! Their routes can then go with no packet lost, and the deny can go after those. So each has a debt from
//! the start, which a *fence* keeps from being due while that switch claims the address or denies it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Engine, RuleReader};
use hopcheck_model::{Action, KeyRange, Match, Name, Op, Scope, Stage, SwitchId};

use super::{Account, Debt, Occasion, WHOLE};
use crate::sweep::claims::Claims;
use crate::sweep::debts::{Demand, Names, Retirement, fields_of};
use crate::sweep::moves::RouteMove;
use crate::sweep::ranges::{destinations, difference, intersection, outside, prefixes, union};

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

    /// Takes away the fences of what their switches neither would deliver, nor deny.
    pub(super) fn lower_fences(&mut self, engine: &Engine, claims: &Claims) {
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
        let mut denies = Denies { switches, matches: BTreeMap::new() };
        engine.read_rules(&Scope::default(), &mut denies);
        let denied = BTreeMap::from_iter(denies.matches.into_iter().map(|(switch, all)| {
            (
                switch,
                union(&Vec::from_iter(all.iter().map(|it| destinations(it, engine.network())))),
            )
        }));
        for (range, mut debt) in unclaimed {
            let own = switch_of(&debt).and_then(|it| denied.get(&it));
            debt.retired_by.retain(|it| !it.is_a_fence());
            for part in own.map_or(vec![range], |it| outside(range, it)) {
                debts.insert(part, debt.clone());
            }
        }
    }
}

/// Gathers the filters by which some switches deny whole addresses.
struct Denies {
    switches: BTreeSet<SwitchId>,
    matches: BTreeMap<SwitchId, Vec<Match>>,
}

impl RuleReader for Denies {
    fn take(&mut self, switch: SwitchId, rule: &Op) {
        if let Op::SetFilter(it) = rule
            && it.action == Action::Deny
            && fields_of(&it.matching) == Match::ANY
            && (it.ports.is_none() || it.stage == Stage::Out)
        {
            self.matches.entry(switch).or_default().push(it.matching);
        }
    }

    fn needs_acl_entry(&self, switch: SwitchId, _: &Name) -> bool {
        self.switches.contains(&switch)
    }
}
