//! The rules that stand for broken premises, as a ledger's tables have them.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::Error;
use hopcheck_model::{DoubtedExits, Match, Target, Unmodelled};
use hopcheck_model::{KeyRange, Name, Op, Prefix, Premises, Scope, SwitchId, Tables};

use crate::Proposed;

/// By switch, those for its ports and those that put these destinations in doubt. Each has an id of its
/// own. Unless no premise is about routes, it reads all the routes in the scope, and those that the
/// premises which reach far are about.
pub fn outdated(
    cut: &Proposed,
    within: &Scope,
) -> Result<BTreeMap<SwitchId, Vec<Unmodelled>>, Error> {
    let (mut all, network) = (BTreeMap::<SwitchId, Tables>::new(), cut.network()?);
    let mut routed = within.ranges().to_vec();
    let is_within = |(vrf, dst)| within.touches(vrf, dst);
    let is_held = |matching: &Match| {
        Target::around(matching).any(|it| it.vrf.is_none_or(|vrf| is_within((vrf, it.dst))))
    };
    for rules in cut.tables(&Scope::default())? {
        rules?.for_each(|switch, op| match op {
            Op::SetPremise(it) if it.claim.reaches_far() => {
                routed.extend(it.claim.key().map(|(vrf, dst)| KeyRange::of(vrf, dst)));
                all.entry(switch).or_default().apply(op);
            }
            Op::SetPremise(it) if !it.claim.key().is_none_or(is_within) => {}
            Op::SetFilter(it) if it.action.steers() && is_held(&it.matching) => {
                all.entry(switch).or_default().apply(op);
            }
            Op::SetPremise(_) | Op::SetGroup { .. } | Op::SetPort { .. } | Op::SetInterfaces(_) => {
                all.entry(switch).or_default().apply(op);
            }
            _ => {}
        });
    }
    if all.values().any(|it| it.premises.bear_on_filters()) {
        add_filters(cut.tables(&Scope::default())?, &mut all)?;
    }
    let none = Tables::default();
    let exits = BTreeMap::from_iter(all.iter().map(|(&switch, tables)| {
        let of = |at| states_of(&all, at, &none);
        (switch, DoubtedExits::of((&network, switch), &tables.interfaces, of))
    }));
    let defaults = all.values().flat_map(|it| it.premises.watched_defaults());
    let mut defaults = BTreeMap::from_iter(defaults.map(|it| (it, BTreeSet::new())));
    if !defaults.is_empty() {
        for rules in cut.tables(within)? {
            let rules = rules?;
            for (key, cell) in rules.routes() {
                let Some((exits, action)) = defaults.get_mut(&key).zip(cell.action()) else {
                    continue;
                };
                let Tables { interfaces, groups, .. } = all.get(&cell.switch).unwrap_or(&none);
                let (switch, action) =
                    (network.switch(cell.switch), &rules.actions[action as usize]);
                exits.extend(
                    switch.leads_outside(interfaces, action, groups).then_some(cell.switch),
                );
            }
        }
    }
    if all.iter().any(|(switch, it)| it.premises.bear_on_routes() || !exits[switch].is_empty()) {
        add_routes(cut.tables(&routed.into_iter().collect())?, &exits, &mut all)?;
    }
    let of = |at| states_of(&all, at, &none);
    let broken = all.iter().map(|(&switch, tables)| {
        let mut rules = Premises::broken_by_ports((&network, switch), &tables.interfaces, of);
        let all = || tables.filters.values().map(|it| &**it);
        let filters = || all().filter(|it| is_held(&it.matching));
        rules.extend(tables.premises.broken_by_filters(filters(), &tables.groups));
        rules.extend(tables.premises.broken_by_edits(all(), is_held));
        let by_deny =
            |it| tables.premises.broken_by_deny(it, &tables.interfaces, (&network, switch));
        rules.extend(all().flat_map(by_deny).filter(|it| is_held(&it.matching)));
        rules.extend(exits[&switch].taken_by_filters(filters(), &tables.groups));
        rules.extend(
            tables.premises.broken_by_exits((&network, switch), |it| defaults[&it].clone()),
        );
        let of_routes = broken_by_routes(tables, &exits[&switch]).into_iter();
        rules.extend(of_routes.filter(|it| within.can_match(&it.matching)));
        (switch, rules)
    });
    crate::subnets::with_missing_routes(broken.collect(), (cut, within), &all)
}

/// A switch's ports that are down, and its premises.
fn states_of<'a>(
    all: &'a BTreeMap<SwitchId, Tables>,
    switch: SwitchId,
    none: &'a Tables,
) -> (&'a BTreeSet<Name>, &'a Premises) {
    let tables = all.get(&switch).unwrap_or(none);
    (&tables.down, &tables.premises)
}

/// Only those that premises bear on, since all might not fit in memory.
fn add_filters(
    parts: impl Iterator<Item = Result<hopcheck_model::rules::Rules, Error>>,
    all: &mut BTreeMap<SwitchId, Tables>,
) -> Result<(), Error> {
    for rules in parts {
        rules?.for_each(|switch, op| {
            if let (Op::SetFilter(_), Some(tables)) = (op, all.get_mut(&switch))
                && tables.premises.bear_on_filters()
            {
                tables.apply(op);
            }
        });
    }
    Ok(())
}

/// Only those that break a premise or lie around one, since all might not fit in memory. Any may lie
/// around a flushed route.
fn add_routes(
    parts: impl Iterator<Item = Result<hopcheck_model::rules::Rules, Error>>,
    exits: &BTreeMap<SwitchId, DoubtedExits>,
    all: &mut BTreeMap<SwitchId, Tables>,
) -> Result<(), Error> {
    for rules in parts {
        let rules = rules?;
        for (key @ (vrf, dst), cell) in rules.routes() {
            let Some((tables, action)) = all.get_mut(&cell.switch).zip(cell.action()) else {
                continue;
            };
            let (action, premises) = (&rules.actions[action as usize], &tables.premises);
            let exits = &exits[&cell.switch];
            if premises.keys_within(vrf, dst).next().is_some()
                || !premises.broken_at(key, Some((dst, action)), &tables.groups).is_empty()
                || exits.bypasses.keys_within(vrf, dst).next().is_some()
                || !exits.bypasses.broken_at(key, Some((dst, action)), &tables.groups).is_empty()
                || exits.has_flushed_any()
                || exits.taken_by_route(key, action, &tables.groups, |_| None).is_some()
            {
                tables.routes.insert(key, action.clone());
            }
        }
    }
    Ok(())
}

fn broken_by_routes(
    Tables { premises, routes, groups, .. }: &Tables,
    exits: &DoubtedExits,
) -> Vec<Unmodelled> {
    let keys = premises.keys().chain(exits.bypasses.keys());
    let places = BTreeSet::from_iter(keys.chain(routes.keys().copied()));
    let broken = places.into_iter().flat_map(|place @ (vrf, at)| {
        let mut around = (0..=at.length()).rev().map(|it| Prefix::new(at.family(), at.bits(), it));
        let route = around.find_map(|dst| Some((dst, routes.get(&(vrf, dst))?)));
        let own = |dst| routes.get(&(vrf, dst)).cloned();
        let taken = routes.get(&place).and_then(|it| exits.taken_by_route(place, it, groups, own));
        let rules = premises.broken_at(place, route, groups).into_iter().chain(taken);
        let rules = rules.chain(exits.bypasses.broken_at(place, route, groups));
        rules.map(move |it| Unmodelled { id: format!("{}, at {at}", it.id).into(), ..it })
    });
    broken.collect()
}
