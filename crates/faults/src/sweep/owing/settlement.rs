//! Drops, at the end of a sweep, the debts that are paid or were never due.

use hopcheck_engine::{Bounded, Engine, FieldSets, Fields};
use hopcheck_model::{KeyRange, Scope};

use super::{Account, Condition, Debt};
use crate::sweep::claims::Claims;
use crate::sweep::deliveries::with_a_loss;
use crate::sweep::owed::Ending;
use crate::sweep::ranges::{difference, in_vrf, intersection, outside, prefixes, union};

impl Account {
    fn conditions(&self) -> impl Iterator<Item = (KeyRange, &Debt, Condition)> {
        let all = self.debts.iter().flat_map(|(range, own)| own.iter().map(|it| (*range, &it.1)));
        all.filter_map(|(range, debt)| Some((range, debt, debt.condition?)))
    }

    /// The destinations whose claims [`Self::check_conditions`] has to know, beyond those that the shard has
    /// `claimed`. They also tell which of the `routes` are summaries.
    pub fn claims_to_read(
        &self,
        routes: impl IntoIterator<Item = KeyRange>,
        claimed: &Scope,
    ) -> Scope {
        let (mut routes, mut leaked) = (Vec::from_iter(routes), Vec::new());
        for (range, debt, condition) in self.conditions() {
            match condition {
                Condition::ClaimedIn(vrf) => leaked.push(in_vrf(range, vrf)),
                Condition::NoSummary => {
                    routes.push(KeyRange::of(range.first.vrf, debt.names.claimed))
                }
            }
        }
        routes.retain(|&it| claimed.within(it).next().is_none());
        routes.into_iter().chain(leaked).collect()
    }

    /// Drops what fails its condition.
    pub fn check_conditions(&mut self, all_claimed: &Scope) {
        let failed = self.conditions().flat_map(|(range, debt, condition)| {
            let parts = match condition {
                Condition::ClaimedIn(vrf) => {
                    let there = all_claimed.within(in_vrf(range, vrf));
                    outside(range, &there.map(|it| in_vrf(it, range.first.vrf)).collect())
                }
                Condition::NoSummary => Vec::from_iter(
                    all_claimed.touches(range.first.vrf, debt.names.claimed).then_some(range),
                ),
            };
            parts.into_iter().map(move |it| (it, condition))
        });
        for (range, condition) in Vec::from_iter(failed) {
            self.alter(range, Fields::ALL, |it| (it.condition == Some(condition)).then_some(None));
        }
    }

    pub fn settle(&mut self, engine: &mut Engine, claims: &Claims) {
        let network = engine.network().clone();
        let mut used = Vec::new();
        // What is near is quick to ask, and mostly leaves nothing.
        for ask in [Engine::delivered_near, Engine::delivered_by] {
            for (&switch, claimed) in &claims.by_switch {
                let own = claimed.ranges().iter().flat_map(|&range| {
                    let others = self.declared_over((&claims.local, &network), switch, range);
                    difference(&self.deliveries(range, |_| true), &others).ranges().to_vec()
                });
                let own = Scope::from_iter(own);
                match engine.has_filters(switch) {
                    true => self.pay_by(&own, &mut used, |it| ask(engine, switch, &own, it)),
                    false => own.ranges().iter().for_each(|&it| self.pay(it, Fields::ALL)),
                }
            }
        }
        // An unmodelled route may only hide a loss.
        let unmodelled = union(claims.unmodelled.values());
        let unpaid = |account: &Self, scope: &Scope| {
            let owed = account.deliveries(KeyRange::ALL, |_| true);
            difference(&intersection(&owed, scope), &unmodelled)
        };
        for (&switch, relayed) in &claims.relayed {
            let own = Scope::from_iter(
                relayed
                    .ranges()
                    .iter()
                    .flat_map(|&it| self.deliveries(it, |_| true).ranges().to_vec()),
            );
            let own = difference(&own, &union([&unmodelled, &claims.links_of(switch, &own)]));
            self.pay_by(&own, &mut used, |it| engine.delivered_near(switch, &own, it));
        }
        let own = unpaid(self, &union([&claims.rewritten, &claims.diverting]));
        self.pay_by(&own, &mut used, |it| engine.delivered(&own, it));

        let is_open = |it: &Debt| !it.is_firm || it.ending == Ending::Lost;
        let used =
            intersection(&used.into_iter().collect(), &self.deliveries(KeyRange::ALL, is_open));
        let denied = |it: &Debt| Debt { ending: Ending::Denied, ..it.clone() };
        for &range in difference(&used, &with_a_loss(engine, &used)).ranges() {
            self.alter(range, Fields::ALL, |it| {
                (!it.is_a_route && is_open(it)).then(|| it.is_firm.then(|| denied(it)))
            });
        }
        // What is left of the others may never have been delivered, so it is no outage of their steps.
        for &range in used.ranges() {
            let is_meant = |it: &Debt| !it.is_a_route && !it.is_firm && it.ending == Ending::Lost;
            self.alter(range, Fields::ALL, |it| is_meant(it).then(|| Some(denied(it))));
        }
        self.drop_the_pointless(claims);
    }

    /// `used` gets the destinations that have some header delivered.
    fn pay_by(
        &mut self,
        part: &Scope,
        used: &mut Vec<KeyRange>,
        ask: impl FnOnce(&mut FieldSets) -> Bounded<1>,
    ) {
        if part.ranges().is_empty() {
            return;
        }
        let [pieces] = ask(&mut self.sets).found;
        pieces.iter().for_each(|it| self.pay(it.range, it.fields));
        used.extend(pieces.iter().map(|it| it.range));
    }

    /// What is waived and has no rule left, and the routes to what is no longer a loopback.
    fn drop_the_pointless(&mut self, claims: &Claims) {
        let waived = self.deliveries(KeyRange::ALL, |it| it.ending == Ending::Waived);
        for &range in difference(&waived, &claims.fragile).ranges() {
            self.alter(range, Fields::ALL, |it| (it.ending == Ending::Waived).then_some(None));
        }
        let routes = self.debts.iter().filter(|it| it.1.iter().any(|own| own.1.is_a_route));
        let routes = Scope::from_iter(routes.map(|it| it.0));
        if routes.ranges().is_empty() {
            return;
        }
        let wanted = union(
            claims
                .by_switch
                .values()
                .chain([&self.deliveries(KeyRange::ALL, |it| it.ending != Ending::Waived)]),
        );
        for (vrf, dst) in difference(&routes, &wanted).ranges().iter().copied().flat_map(prefixes) {
            if claims.local.overlapping(vrf, dst).all(|it| it.is_link) {
                self.alter(KeyRange::of(vrf, dst), Fields::ALL, |it| it.is_a_route.then_some(None));
            }
        }
    }
}
