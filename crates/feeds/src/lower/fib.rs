//! A device's routing tables, and the one FIB that they make for each VRF and family.
//!
//! The kernel asks one table after another, and the first with any match decides. The tables that it
//! asks for every packet are merged here. `lookup` has those that it asks for only some.

use std::collections::btree_map::Entry::Vacant;
use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Action, Family, KeyRange, Match, Name, Prefix, Rewrite, Scope, VrfId};

use super::Surroundings;
use super::next_hops::NextHops;
use crate::device::{
    DEFAULT_VRF, Device, DeviceRoute, InterfaceKind, LOCAL_TABLE, RouteRule, RuleAction,
};
use crate::device::{RouteTarget, RoutingTable, is_host};
use crate::special_addresses::is_forwarded;

pub(super) const SELECTIVE: &str = "it selects by source or TOS";

#[derive(Clone, Debug, PartialEq)]
pub(super) struct FibEntry {
    pub effect: RouteEffect,
    pub exits: Exits,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum RouteEffect {
    Act(Action),
    Unmodelled(String),
    /// It sends packets to these ports, whose next hops may not take them.
    Doubtful(Action, String),
    /// The lookup ends with no route.
    Missing,
    /// The lookup goes on to the next table.
    Throw,
}

/// The interfaces that a route sends packets out of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Exits {
    None,
    /// They are for the device itself.
    Local,
    By(Vec<Name>),
    Any,
}

impl FibEntry {
    pub const THROW: FibEntry = FibEntry { effect: RouteEffect::Throw, exits: Exits::None };
}

#[derive(Clone, Default)]
pub(super) struct Fib {
    pub routes: BTreeMap<Prefix, FibEntry>,
    /// Each route that takes only some of its prefix's packets: those, unless they have a route longer than this.
    pub selective: Vec<(Prefix, Match, u8)>,
    /// The routes that hide one with a higher metric, or one of a later table.
    pub primaries: BTreeSet<Prefix>,
    /// Under its default route is one that counts as none, and keeps packets from later tables.
    is_closed: bool,
}

impl Fib {
    fn of_all(family: Family, effect: RouteEffect, exits: Exits) -> Fib {
        Fib { routes: [(Prefix::all(family), FibEntry { effect, exits })].into(), ..Fib::default() }
    }

    /// Finds the longest route that holds a prefix.
    pub fn matcher<'a>(&'a self) -> impl Fn(Prefix) -> Option<&'a FibEntry> {
        let lengths = BTreeSet::from_iter(self.routes.keys().map(|it| it.length()));
        move |dst| {
            let mut around = lengths.range(..=dst.length()).rev();
            around
                .find_map(|&length| self.routes.get(&Prefix::new(dst.family(), dst.bits(), length)))
        }
    }

    fn doubt_differences(&mut self, other: &Fib) {
        let why = "it depends on whether an `ip rule` was ever added, which no dump shows";
        let unknown = FibEntry { effect: RouteEffect::Unmodelled(why.into()), exits: Exits::Any };
        let (own, others) = (self.matcher(), other.matcher());
        let entry = |&dst: &Prefix| {
            (dst, own(dst).filter(|&it| Some(it) == others(dst)).unwrap_or(&unknown).clone())
        };
        let routes = self.routes.keys().chain(other.routes.keys()).map(entry).collect();
        drop(own);
        self.routes = routes;
        self.selective.extend(&other.selective);
        self.selective.sort_unstable();
        self.selective.dedup();
    }

    /// Notes the routes whose deletion would uncover some of `rest`, which may have this table again.
    fn hide(&mut self, rest: &Fib, is_asked_again: bool) {
        let is_own = |dst, entry| is_asked_again && self.routes.get(dst) == Some(entry);
        let lengths = BTreeSet::from_iter(self.routes.keys().map(|it| it.length()));
        for (dst, hidden) in rest.routes.iter().filter(|it| !is_own(it.0, it.1)) {
            if dst.length() == 0 && (self.is_closed || hidden.effect == RouteEffect::Missing) {
                continue;
            }
            let own = lengths.range(..=dst.length()).rev().find_map(|&length| {
                self.routes.get_key_value(&Prefix::new(dst.family(), dst.bits(), length))
            });
            // An address's routes all go with it.
            let own =
                own.filter(|it| it.1.effect != RouteEffect::Throw && !is_an_address(*it.0, it.1));
            self.primaries.extend(own.map(|it| *it.0));
        }
    }

    /// The same for a later table that only some packets ask. No route of that is merged with these, so
    /// the outermost ones inside it hide it too.
    fn hide_from_some(&mut self, rest: &Fib) {
        let takes_on = |(dst, entry): &(&Prefix, &FibEntry)| {
            let lost =
                [RouteEffect::Missing, RouteEffect::Throw, RouteEffect::Act(Action::Discard)];
            !lost.contains(&entry.effect) && self.routes.get(dst) != Some(entry)
        };
        let later = rest.routes.iter().filter(takes_on).map(|it| KeyRange::of(VrfId(0), *it.0));
        let (later, mut outermost) = (Scope::from_iter(later), None::<Prefix>);
        for (&dst, entry) in self.routes.iter().filter(|_| !self.is_closed) {
            let is_inside = outermost.is_some_and(|it| it.covers(dst));
            if !is_inside && entry.effect != RouteEffect::Throw && !is_an_address(dst, entry) {
                outermost = Some(dst);
                self.primaries.extend(later.touches(VrfId(0), dst).then_some(dst));
            }
        }
    }

    /// What asking this table first, and then `rest`, comes to.
    fn before(self, mut rest: Fib) -> Fib {
        let thrown = Vec::from_iter(
            self.routes.iter().filter(|it| it.1.effect == RouteEffect::Throw).map(|it| *it.0),
        );
        let caught = thrown.first().map(|_| {
            let longest = rest.matcher();
            let missing = FibEntry { effect: RouteEffect::Missing, exits: Exits::None };
            let entry = |dst| longest(dst).cloned().unwrap_or(missing.clone());
            Vec::from_iter(thrown.iter().map(|&dst| (dst, entry(dst))))
        });
        let longest = self.matcher();
        rest.routes.retain(|&dst, _| longest(dst).is_none_or(|it| it.effect == RouteEffect::Throw));
        drop(longest);
        // A longer route of a later table doesn't win over a selective one.
        let is_pierced = |dst: Prefix| {
            rest.routes
                .range(dst..)
                .map(|it| *it.0)
                .find(|&it| it != dst)
                .is_some_and(|it| dst.covers(it))
        };
        let own = self.selective.iter().map(|&(dst, matching, length)| {
            (dst, matching, if is_pierced(dst) { 128 } else { length })
        });
        // Nor does a route that throws packets to it.
        let later = rest.selective.iter().map(|&(dst, matching, length)| {
            (dst, matching, if thrown.iter().any(|&it| dst.covers(it)) { 128 } else { length })
        });
        let selective = own.chain(later).collect();
        let mut routes = self.routes;
        routes.extend(caught.into_iter().flatten());
        rest.routes.append(&mut routes);
        rest.primaries.extend(self.primaries);
        Fib { selective, ..rest }
    }
}

fn is_an_address(dst: Prefix, entry: &FibEntry) -> bool {
    is_host(dst) && entry.exits == Exits::Local
}

pub(super) struct Fibs<'a> {
    device: &'a Device,
    around: &'a Surroundings,
    /// The lowest metric first.
    tables: BTreeMap<(&'a RoutingTable, Family), Vec<&'a DeviceRoute>>,
    standard_rules: Vec<RouteRule>,
    merged: BTreeMap<(Name, Family), Fib>,
}

impl<'a> Fibs<'a> {
    pub fn new(device: &'a Device, around: &'a Surroundings) -> Fibs<'a> {
        let mut tables: BTreeMap<_, Vec<&DeviceRoute>> = BTreeMap::new();
        for route in device.routes.iter().filter(|it| device.is_openflow || is_forwarded(it.dst)) {
            tables.entry((&route.table, route.dst.family())).or_default().push(route);
        }
        tables.values_mut().for_each(|routes| routes.sort_by_key(|route| route.metric));
        let (standard_rules, merged) = (standard_rules(), BTreeMap::new());
        let mut fibs = Fibs { device, around, tables, standard_rules, merged };
        for (vrf, family) in device.vrfs().iter().flat_map(|vrf| Family::ALL.map(|it| (vrf, it))) {
            let (mut merged, mut later, mut selected) =
                (Fib::default(), BTreeSet::new(), Vec::new());
            // No table hides a selective rule that comes before all but the local one.
            let is_asked_by_all = |it: &RouteRule| {
                it.is_for_all() && it.table(vrf).is_some_and(|table| table != LOCAL_TABLE)
            };
            let rules = fibs.rules(family);
            let first = rules.iter().position(is_asked_by_all).unwrap_or(rules.len());
            let rules = rules.iter().enumerate().filter(|it| it.1.is_for_all() || it.0 > first);
            for (_, rule) in rules.rev() {
                let Some(mut own) = fibs.consulted(rule, vrf, family) else { continue };
                if !rule.is_for_all() {
                    selected.push(own);
                    continue;
                }
                selected.iter().for_each(|it| own.hide_from_some(it));
                own.hide(&merged, rule.table(vrf).is_some_and(|it| !later.insert(it)));
                merged = own.before(merged);
            }
            if let Some(other) = fibs.without_rules(family).filter(|_| *vrf == DEFAULT_VRF) {
                merged.doubt_differences(&other);
            }
            fibs.merged.insert((vrf.clone(), family), merged);
        }
        fibs
    }

    pub fn merged(&self) -> &BTreeMap<(Name, Family), Fib> {
        &self.merged
    }

    pub fn rules(&self, family: Family) -> &[RouteRule] {
        let standard = &self.standard_rules[..if family == Family::V4 { 4 } else { 3 }];
        self.device.route_rules.get(&family).map_or(standard, Vec::as_slice)
    }

    /// Whether a route can hide, or stand in for, one for another prefix.
    pub fn is_layered(&self) -> bool {
        let is_plain = |route: &&DeviceRoute| match (&route.table, &route.target) {
            (_, RouteTarget::Throw | RouteTarget::Selective(_)) => false,
            (RoutingTable::Vrf(_), target) => *target != RouteTarget::Deliver || is_host(route.dst),
            (table, _) => *table == LOCAL_TABLE && is_host(route.dst),
        };
        let suppresses =
            |it: &RouteRule| matches!(it.action, RuleAction::Lookup { shortest: 1.., .. });
        !self.tables.values().flatten().all(is_plain)
            || self.device.route_rules.values().flatten().any(suppresses)
            || Family::ALL.into_iter().any(|it| self.lacks_a_standard_rule(it))
    }

    /// Whether the filters for policy routing repeat the merged table's routes, or make way for them.
    pub fn is_copied_by_rules(&self, vrf: &Name, family: Family) -> bool {
        let rules = self.rules(family);
        let table = |rule: &RouteRule| rule.table(vrf).filter(|it| *it != LOCAL_TABLE);
        let merged = Vec::from_iter(rules.iter().filter(|it| it.is_for_all()).filter_map(table));
        let is_merged = |rule: &RouteRule| table(rule).is_some_and(|it| merged.contains(&it));
        let takes_all = |fib: Fib| {
            fib.routes.contains_key(&Prefix::all(family))
                && fib.routes.values().all(|it| it.effect != RouteEffect::Throw)
        };
        let selective = rules.iter().rposition(|it| !it.is_for_all()).map_or(0, |last| last + 1);
        let mut bearing = rules[..selective]
            .iter()
            .filter(|it| is_merged(it) || matches!(it.action, RuleAction::Goto(_)));
        bearing.next().is_some_and(|first| {
            !first.is_for_all() || !self.consulted(first, vrf, family).is_some_and(takes_all)
        })
    }

    /// What a rule does with the packets of a VRF that it selects. `None` if it asks no table.
    pub fn consulted(&self, rule: &RouteRule, vrf: &Name, family: Family) -> Option<Fib> {
        let is_own_vrf = |it: &RouteRule| matches!(&it.action, RuleAction::OwnVrf(only) if only.as_ref().is_none_or(|it| it == vrf) && *vrf != DEFAULT_VRF);
        let mut earlier = self.rules(family).iter().take_while(|it| !std::ptr::eq(*it, rule));
        let has_missed = earlier.any(|it| is_own_vrf(it) && it.is_for_all());
        Some(match &rule.action {
            RuleAction::OwnVrf(_) if is_own_vrf(rule) => {
                self.table(&RoutingTable::Vrf(vrf.clone()), 0, vrf, family)
            }
            RuleAction::Lookup { .. } if has_missed && rule.is_for_all() => {
                let falls_through = self.device.vrfs_fall_through.contains(&family);
                (falls_through && self.device.kind_of(vrf) == InterfaceKind::Vrf).then_some(())?;
                let lookup = Rewrite::lookup(self.around.vrf(&DEFAULT_VRF).ok()?);
                Fib::of_all(family, RouteEffect::Act(lookup.into()), Exits::Any)
            }
            RuleAction::Lookup { table, shortest } => self.table(table, *shortest, vrf, family),
            RuleAction::End(action) => {
                Fib::of_all(family, RouteEffect::Act(action.clone()), Exits::None)
            }
            RuleAction::Unmodelled(why) => {
                Fib::of_all(family, RouteEffect::Unmodelled(why.clone()), Exits::Any)
            }
            RuleAction::CloseVrfs if *vrf != DEFAULT_VRF => {
                Fib::of_all(family, RouteEffect::Missing, Exits::None)
            }
            RuleAction::OwnVrf(_) | RuleAction::CloseVrfs | RuleAction::Goto(_) => return None,
        })
    }

    fn table(&self, table: &RoutingTable, shortest: u8, vrf: &Name, family: Family) -> Fib {
        let (mut fib, mut neighbours) = (Fib::default(), Vec::new());
        let next_hops = NextHops::new(self.device, self.around, vrf);
        let routes = self.tables.get(&(table, family)).into_iter().flatten();
        for route in routes {
            // IPv4 reports a null route as an error, and only a result is suppressed.
            let is_error = family == Family::V4
                && matches!(
                    route.target,
                    RouteTarget::Discard | RouteTarget::Deny | RouteTarget::Missing
                );
            if route.dst.length() < shortest && !is_error {
                fib.routes.entry(route.dst).or_insert(FibEntry::THROW);
            } else if let RouteTarget::Selective(matches) = &route.target {
                let own = |it: &Match| {
                    (route.dst, Match { dst: Some(route.dst.into()), ..*it }, route.dst.length())
                };
                fib.selective.extend(matches.iter().map(own));
            } else if let Vacant(vacant) = fib.routes.entry(route.dst) {
                vacant.insert(next_hops.entry(route));
                neighbours
                    .extend(next_hops.neighbours(route).into_iter().map(|it| (route.dst, it)));
            } else if route.dst.length() == 0
                && next_hops.entry(route).effect == RouteEffect::Missing
            {
                fib.is_closed = true;
            } else if route.target != RouteTarget::Missing
                && !(is_an_address(route.dst, &fib.routes[&route.dst])
                    && next_hops.entry(route).effect == fib.routes[&route.dst].effect)
            {
                fib.primaries.insert(route.dst);
            }
        }
        // Other readers add routes of their own, which hide none of the device's.
        fib.primaries.retain(|_| self.device.is_linux);
        let floating = self.device.floating.iter().filter(|it| it.0 == *table).map(|it| it.1);
        fib.primaries.extend(floating.filter(|it| fib.routes.contains_key(it)));
        // With a source-specific route beside it, some kernels pass over a plain IPv6 route.
        for (dst, ..) in fib.selective.iter().filter(|it| family == Family::V6 && it.0.length() > 0)
        {
            let unknown =
                FibEntry { effect: RouteEffect::Unmodelled(SELECTIVE.into()), exits: Exits::Any };
            fib.routes.entry(*dst).and_modify(|it| *it = unknown);
        }
        let longest = fib.matcher();
        neighbours.retain(|(subnet, (dst, _))| {
            longest(*dst).is_some_and(|it| std::ptr::eq(it, &fib.routes[subnet]))
        });
        drop(longest);
        fib.routes.extend(neighbours.into_iter().map(|it| it.1));
        fib
    }

    fn lacks_a_standard_rule(&self, family: Family) -> bool {
        let asked =
            self.rules(family).iter().filter(|it| matches!(it.action, RuleAction::Lookup { .. }));
        asked.count() < if family == Family::V4 { 3 } else { 2 }
    }

    /// Until a rule is first added, the kernel doesn't read the rules, even to miss a deleted one. It asks
    /// the standard tables, with IPv4's `local` and `main` as one. `None` if that is past, or comes to the same.
    fn without_rules(&self, family: Family) -> Option<Fib> {
        let is_standard = |it: &RouteRule| {
            let is_its = |own: &RouteRule| (own.priority, &own.action) == (it.priority, &it.action);
            it.is_for_all() && self.standard_rules[1..].iter().any(is_its)
        };
        self.device
            .route_rules
            .get(&family)
            .is_none_or(|all| all.iter().all(is_standard))
            .then_some(())?;
        let local_table = LOCAL_TABLE;
        let mut local = self.tables.get(&(&local_table, family)).into_iter().flatten();
        let is_odd = family == Family::V4
            && local.any(|it| !is_host(it.dst) || it.target == RouteTarget::Throw);
        (is_odd || self.lacks_a_standard_rule(family)).then_some(())?;
        let [mut local, mut main, last] =
            standard_tables().map(|it| self.table(&it, 0, &DEFAULT_VRF, family));
        if family == Family::V6 {
            return Some(local.before(main.before(Fib::default())));
        }
        main.routes.append(&mut local.routes);
        main.selective.append(&mut local.selective);
        Some(main.before(last.before(Fib::default())))
    }
}

impl RouteRule {
    /// The one in which it looks up a VRF's packets.
    fn table(&self, vrf: &Name) -> Option<RoutingTable> {
        match &self.action {
            RuleAction::Lookup { table, .. } => Some(table.clone()),
            RuleAction::OwnVrf(_) => (*vrf != DEFAULT_VRF).then(|| RoutingTable::Vrf(vrf.clone())),
            _ => None,
        }
    }

    pub(crate) fn is_for_all(&self) -> bool {
        self.selects.is_none() && !self.is_inverted && !matches!(self.action, RuleAction::Goto(_))
    }
}

fn standard_tables() -> [RoutingTable; 3] {
    [LOCAL_TABLE, RoutingTable::Vrf(DEFAULT_VRF), RoutingTable::Other("default".into())]
}

/// For a device whose dumps show none. A VRF's own table comes first, and IPv6 never asks `default`.
fn standard_rules() -> Vec<RouteRule> {
    let lookups = standard_tables().map(|table| RuleAction::Lookup { table, shortest: 0 });
    let rule =
        |(action, priority)| RouteRule { priority, selects: None, is_inverted: false, action };
    [RuleAction::OwnVrf(None)]
        .into_iter()
        .chain(lookups)
        .zip([0, 0, 32766, 32767])
        .map(rule)
        .collect()
}

/// Whether there are VRFs, and no rule names this table.
pub(super) fn may_be_a_vrf(rules: &[RouteRule], table: &RoutingTable) -> bool {
    let names_it = |it: &RouteRule| matches!(&it.action, RuleAction::Lookup { table: own, .. } if own == table);
    rules.iter().any(|it| it.action == RuleAction::OwnVrf(None)) && !rules.iter().any(names_it)
}
