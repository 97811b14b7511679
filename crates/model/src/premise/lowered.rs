//! Filters that were worked out from a device's own rules.
//!
//! Lowering multiplies chains, splits rules and leaves out idle ones, so no edit of its filters is
//! known to match an edit of the rules. The exception is a deny above them all, and they have negative
//! priorities to leave it room. Any other edit puts its headers in doubt, unless the premises change with it.
//!
//! The filters that come of one rule are its *pieces*, and their ids say so. A device can't lose one
//! piece alone, so an edit of any puts them all in doubt.
//!
//! Even a deny does more than it says behind source NAT, and any filter does on a LAN.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{Claim, Premises};
use crate::{Action, Filter, Hook, Match, Name, Stage, TO, Unmodelled};

const LEAVING: &str = ", leaving";

impl Filter {
    /// The id of a rule's piece. Those of each stage count from 1.
    pub fn piece_id(rule: &str, stage: Stage, number: u32) -> Name {
        let suffix = if stage == Stage::Out { LEAVING } else { "" };
        match number {
            1 => format!("{rule}{suffix}").into(),
            _ => format!("{rule}{suffix} ({number})").into(),
        }
    }

    /// The rule that a [piece's id](Self::piece_id) names.
    pub fn rule_of(id: &str) -> &str {
        let numbered = id.strip_suffix(')').and_then(|it| it.rsplit_once(" ("));
        let first = numbered.filter(|it| it.1.parse::<u32>().is_ok()).map_or(id, |it| it.0);
        first.strip_suffix(LEAVING).unwrap_or(first)
    }

    pub fn may_be_a_piece(&self) -> bool {
        self.priority < 0
    }

    /// Whether every shard must know that the switch has it, whatever it matches.
    pub fn concerns_every_shard(&self) -> bool {
        self.may_be_a_piece() || self.may_stop_discovery()
    }

    /// Whether it is a deny that lies above every lowered filter.
    pub fn is_deny_on_top(&self) -> bool {
        self.action == Action::Deny && self.priority >= 0
    }

    /// Those of these ports that stand for a neighbour of one of its own, and that it leaves out.
    /// Lowered filters tell those apart by right.
    pub(crate) fn missed_parts<'a>(
        &self,
        all: impl Iterator<Item = &'a Name>,
    ) -> impl Iterator<Item = &'a Name> {
        let own = self.ports.clone().filter(|_| !self.may_be_a_piece()).unwrap_or_default();
        all.filter(move |it| {
            it.split_once(TO).is_some_and(|it| own.contains(it.0)) && !own.contains(it)
        })
    }

    pub fn translates_sources(&self) -> bool {
        self.action.rewrite().is_some_and(|it| it.set.src.is_some() || it.set.sport.is_some())
    }

    /// Whether a deny on top sees another source as an `out` filter than it does ahead of this one.
    fn differs_behind(&self, nat: &Filter) -> bool {
        let (Some(rewrite), Match { src, sport, dst, .. }) = (nat.action.rewrite(), self.matching)
        else {
            return false;
        };
        let tells_apart = src.is_some() && rewrite.set.src.is_some()
            || sport != Match::ANY.sport && rewrite.set.sport.is_some();
        let dst = dst.filter(|_| rewrite.set.dst.is_none());
        tells_apart && nat.matching.overlaps(&Match { dst, ..Match::ANY })
    }
}

impl Premises {
    pub fn is_lowered(&self) -> bool {
        !self.lowered.is_empty()
    }

    /// Whether an edit of a filter can bring a rule.
    pub fn bear_on_filters(&self) -> bool {
        self.is_lowered()
            || self.is_a_dumped_router()
            || self.carried_ports().any(|it| it.0.contains(TO))
    }

    /// The rules for what a filter by hand does beyond its match and its ports.
    fn beyond(&self, filter: &Filter) -> Vec<Unmodelled> {
        let rule = |what: String, matching, ports, why: &str| {
            let hook = Some(Hook::Filter { stage: filter.stage, priority: i64::MAX, ports });
            Unmodelled {
                id: format!("filter {}, {what}", filter.id).into(),
                matching,
                hook,
                why: why.into(),
            }
        };
        let parts = filter.missed_parts(self.carried_ports().map(|it| it.0));
        let mut rules = Vec::from_iter(BTreeSet::from_iter(parts).into_iter().map(|part| {
            let why = "its interface is on a LAN, so it also meets this port's packets; add the port to `ports`";
            rule(format!("on {part}"), filter.matching, Some([part].into_iter().collect()), why)
        }));
        let is_an_out_deny = filter.stage == Stage::Out && filter.is_deny_on_top();
        let mut all = self.lowered_filters().take_while(|_| is_an_out_deny);
        rules.extend(all.find(|it| filter.differs_behind(it)).map(|nat| {
            let why = "it would see the source that NAT sets, and a rule above the switch's own the first; \
                deny at `in`, or use `hopcheck agent --propose`";
            let family = filter.matching.src.map(|it| crate::Prefix::all(it.enclosing().family()).into());
            let matching = Match { src: family, sport: Match::ANY.sport, ..filter.matching };
            rule(format!("behind {}", nat.id), matching, filter.ports.clone(), why)
        }));
        rules
    }

    /// The value that lowering gave the filter with this id.
    pub fn lowered_filter(&self, id: &Name) -> Option<&Arc<Filter>> {
        self.by_id.get(id)?.claim.filter()
    }

    pub fn lowered_filters(&self) -> impl Iterator<Item = &Arc<Filter>> {
        self.by_id.values().filter_map(|it| it.claim.filter())
    }

    /// The rules that stand for an edit of one filter, which is `present` now. `is_held` says
    /// whether the caller would have a filter with a given match, if the switch did.
    pub fn broken_by_edit(
        &self,
        id: &Name,
        present: Option<&Filter>,
        is_held: impl Fn(&Match) -> bool,
    ) -> Vec<Unmodelled> {
        let lowered = self.lowered_filter(id).map(|it| &**it);
        if lowered == present {
            return Vec::new();
        }
        let mut beyond = present.map(|it| self.beyond(it)).unwrap_or_default();
        beyond.retain(|it| !it.matching.is_empty() && is_held(&it.matching));
        let Some(premise) = self.lowered.values().next() else { return beyond };
        let sides = [("removed", lowered), ("added", present.filter(|it| !it.is_deny_on_top()))];
        let rules = sides.into_iter().filter_map(|(how, filter)| {
            let matching =
                filter.map(|it| it.matching).filter(|it| !it.is_empty() && is_held(it))?;
            // The real rule may act at another stage, and on other ports.
            let rule = premise.rule(matching, None);
            Some(Unmodelled { id: format!("filter {id}, {how} by hand").into(), ..rule })
        });
        rules.chain(beyond).collect()
    }

    /// The rules that stand for the pieces that are left of a rule, unless the switch `has` them all.
    pub fn broken_by_missing_piece(
        &self,
        rule: &str,
        has: impl Fn(&Filter) -> bool,
        is_held: impl Fn(&Match) -> bool,
    ) -> Vec<Unmodelled> {
        let alike = self.by_id.range(Name::from(rule)..).take_while(|it| it.0.starts_with(rule));
        let filters = alike.filter_map(|it| it.1.claim.filter());
        let pieces = filters.filter(|it| it.may_be_a_piece() && Filter::rule_of(&it.id) == rule);
        let premise = self.lowered.values().next();
        let Some(premise) = premise.filter(|_| !pieces.clone().all(|it| has(it))) else {
            return Vec::new();
        };
        let left = pieces.filter(|it| has(it) && is_held(&it.matching));
        let rules = left.map(|it| Unmodelled {
            id: format!("filter {}, whose rule was edited by hand", it.id).into(),
            ..premise.rule(it.matching, None)
        });
        rules.collect()
    }

    /// Both of those, given all of a switch's filters, held or not.
    pub fn broken_by_edits<'a>(
        &self,
        filters: impl IntoIterator<Item = &'a Filter>,
        is_held: impl Fn(&Match) -> bool,
    ) -> Vec<Unmodelled> {
        if !self.bear_on_filters() {
            return Vec::new();
        }
        let present = BTreeMap::from_iter(filters.into_iter().map(|it| (&it.id, it)));
        let has = |it: &Filter| present.get(&it.id) == Some(&it);
        let missing = Vec::from_iter(self.lowered_filters().filter(|it| !has(it)).map(|it| &it.id));
        let mut rules = Vec::new();
        for id in present.keys().chain(missing.iter().filter(|it| !present.contains_key(*it))) {
            rules.extend(self.broken_by_edit(id, present.get(id).copied(), &is_held));
        }
        for rule in BTreeSet::from_iter(missing.iter().map(|it| Filter::rule_of(it))) {
            rules.extend(self.broken_by_missing_piece(rule, has, &is_held));
        }
        rules
    }
}

impl Claim {
    pub fn filter(&self) -> Option<&Arc<Filter>> {
        if let Claim::Filter(filter) = self { Some(filter) } else { None }
    }
}
