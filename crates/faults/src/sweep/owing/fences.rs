//! Remembers the addresses that were delivered until their own switch came to deny them.
//!
//! Their routes can then go with no packet lost, and the deny can go after those. So each has a debt from
//! the start, which a *fence* keeps from being due while that switch claims the address or denies it.
//!
//! A switch that admits an address only from its links doesn't deliver it when it has it back, so no audit
//! would miss the routes that aren't. Its fence falls once it admits the address again. An expected loss
//! there leaves a debt too, which a *pause* keeps from being due until then.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_engine::{Engine, RuleReader};
use hopcheck_model::{
    Action, Filter, KeyRange, Match, Moment, Name, Network, Op, Prefix, Scope, Stage, SwitchId,
};

use super::{Account, Debt, Occasion, WHOLE};
use crate::sweep::claims::Claims;
use crate::sweep::deliveries::{MOST_VISITS, admitted};
use crate::sweep::headers::fields_of;
use crate::sweep::moves::{FilterMove, RouteMove};
use crate::sweep::owed::{Demand, Names, Retirement};
use crate::sweep::ranges::{RangeMap, destinations, difference, intersection, outside, prefixes};

impl Retirement {
    /// No route is so long, so none ends it.
    fn fence(switch: Name) -> Self {
        Self { switch, length: u8::MAX }
    }

    fn pause(switch: Name) -> Self {
        Self { switch, length: u8::MAX - 1 }
    }

    fn is_a_fence(&self) -> bool {
        self.length == u8::MAX
    }

    /// It is a fence or a pause.
    pub(super) fn is_a_hold(&self) -> bool {
        self.length >= u8::MAX - 1
    }
}

impl Debt {
    fn is_fenced(&self) -> bool {
        self.retired_by.iter().any(Retirement::is_a_fence)
    }

    fn is_held(&self) -> bool {
        self.retired_by.iter().any(Retirement::is_a_hold)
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

    pub(super) fn pause(&mut self, occasion: &Occasion, expected: &Scope) {
        for (&switch, closed) in &occasion.said.paused {
            self.hold(
                occasion.network.switch_name(switch),
                &intersection(closed, expected),
                &occasion.moment,
            );
        }
    }

    /// 0.7.0 owed a claim's end, even if a filter had ended its delivery before. Its record doesn't say which
    /// of those had worked, so each is held like an expected loss, until it is delivered or withdrawn.
    pub(in crate::sweep) fn pause_diverted(
        &mut self,
        claims: &Claims,
        since: Moment,
        network: &Network,
    ) {
        let (since, diverted) = (Arc::new(since), intersection(&claims.diverted, &claims.fragile));
        for (&switch, claimed) in &claims.by_switch {
            self.hold(network.switch_name(switch), &intersection(claimed, &diverted), &since);
        }
    }

    fn hold(&mut self, switch: &Name, scope: &Scope, since: &Arc<Moment>) {
        let debts = self.debts.entry(WHOLE).or_default();
        for (vrf, dst) in scope.ranges().iter().copied().flat_map(prefixes) {
            let mut debt = Debt::new(since.clone(), Some(switch.clone()), Names::only(dst));
            debt.retired_by.push(Retirement::pause(switch.clone()));
            let range = KeyRange::of(vrf, dst);
            let known = debts.within(range).map(|it| it.0).collect();
            outside(range, &known).into_iter().for_each(|it| debts.insert(it, debt.clone()));
        }
    }

    /// A step that takes a deny away and expects a loss there gives up what went behind it.
    pub(super) fn lift_on_purpose(
        &mut self,
        occasion: &Occasion,
        expected: &Scope,
        moved: &FilterMove,
    ) {
        let Some((old, _)) = moved.before.as_ref().filter(|it| it.0.action == Action::Deny) else {
            return;
        };
        let switch = Some(occasion.network.switch_name(moved.switch));
        for &range in
            intersection(expected, &destinations(&old.matching, occasion.network)).ranges()
        {
            self.alter(range, |_, it| {
                (it.is_fenced() && it.switch.as_ref() == switch).then_some(None)
            });
        }
    }

    /// Ends the holds on what their switches admit again. It is due from now, unless it is a link's subnet.
    pub(super) fn release(&mut self, engine: &mut Engine, claims: &Claims, now_ms: u64) {
        let Some(debts) = self.debts.get_mut(&WHOLE) else { return };
        let (mut held, mut visits) = (BTreeMap::<_, Vec<KeyRange>>::new(), MOST_VISITS);
        for (range, debt) in debts.iter().filter(|it| it.1.is_held()) {
            let switch = debt.switch.as_ref().and_then(|it| engine.network().switch_id(it));
            if let Some((&switch, claimed)) =
                switch.and_then(|it| claims.by_switch.get_key_value(&it))
            {
                held.entry(switch).or_default().extend(claimed.within(*range));
            }
        }
        for (switch, ranges) in held {
            let open = admitted(engine, switch, &ranges.into_iter().collect(), &mut visits);
            let local = open.ranges().iter().copied().flat_map(prefixes);
            let local = local.flat_map(|(vrf, dst)| claims.local.declarations(vrf, dst));
            let links = local.filter(|it| it.0 == switch && it.1.is_link);
            let open =
                difference(&open, &links.map(|it| KeyRange::of(it.1.vrf, it.1.dst)).collect());
            let own = open.ranges().iter().flat_map(|&it| debts.within(it));
            for (range, mut debt) in Vec::from_iter(own.map(|(range, debt)| (range, debt.clone())))
            {
                debt.retired_by.retain(|it| !it.is_a_hold());
                Arc::make_mut(&mut debt.since).unix_ms = now_ms;
                debts.insert(range, debt);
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
        let own = own.filter(|(_, it)| it.is_held() && it.switch.as_ref() == Some(switch));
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
