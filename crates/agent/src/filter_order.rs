//! Where a controller's filters may stand among the switch's, with no packet's fate altered.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{Action, Filter, Hook, Match, Name, Stage, Tables};

/// Each one that is raised is compared with all the others, at every report.
const MOST_RAISED: usize = 1024;

/// Gives some filters these priorities, unless the switch has them in another order that matters.
pub fn set_priorities(tables: &mut Tables, gated: BTreeMap<Name, i64>) {
    let Some(priorities) = with_inbound_raised(tables, gated) else { return };
    let wanted = |it: &Filter| priorities.get(&it.id).copied().unwrap_or(it.priority);
    let keeps_its_place = |own: &Filter| {
        let keeps_order = |other: &Filter| {
            acts_before(own, other)
                == ((Reverse(wanted(own)), &own.id) < (Reverse(wanted(other)), &other.id))
        };
        rivals(tables, own).filter(|it| it.action != own.action).all(keeps_order)
            && doubts(tables, own).all(|it| (own.priority > it) == (wanted(own) > it))
    };
    if priorities.keys().all(|id| keeps_its_place(&tables.filters[id])) {
        for filter in tables.filters.values_mut().filter(|it| wanted(it) != it.priority) {
            let priority = wanted(filter);
            Arc::make_mut(filter).priority = priority;
        }
    }
}

/// Packets for the switch itself meet no forward chain, so the lowering puts filters for them before its
/// rules. Adds the lowest priorities that keep those there. `None` if another filter is in the way.
fn with_inbound_raised(
    tables: &Tables,
    mut priorities: BTreeMap<Name, i64>,
) -> Option<BTreeMap<Name, i64>> {
    let delivered = tables.routes.iter().filter(|it| *it.1 == Action::Deliver);
    let addresses =
        LazyCell::new(|| Vec::from_iter(delivered.map(|(&(vrf, dst), _)| Match::route(vrf, dst))));
    let is_inbound = |it: &Filter| {
        let is_within = |own: &Match| Match { vrf: None, ..*own }.covers(&it.matching);
        it.id.starts_with("route ") || addresses.iter().any(is_within)
    };
    let gated = BTreeSet::from_iter(priorities.keys().cloned());
    // The last to act comes first, so each has its final priority when it is taken.
    let mut rest = BTreeSet::from_iter(gated.iter().map(|id| (tables.filters[id].priority, id)));
    while let Some((_, id)) = rest.pop_first() {
        let (own, wanted) = (&tables.filters[id], priorities[id]);
        let before =
            rivals(tables, own).filter(|it| it.action != own.action && acts_before(it, own));
        for other in before.filter(|it| !gated.contains(&it.id)) {
            let priority = priorities.get(&other.id).copied().unwrap_or(other.priority);
            if (Reverse(priority), &other.id) < (Reverse(wanted), id) {
                continue;
            }
            if !is_inbound(other) || priorities.len() > gated.len() + MOST_RAISED {
                return None;
            }
            priorities.insert(other.id.clone(), wanted.checked_add(1)?);
            rest.insert((other.priority, &other.id));
        }
    }
    Some(priorities)
}

/// The filter as it may be added to the tables, if it is **idle** there: it lies under a wider one, or
/// permits what nothing would stop. The lowering leaves such rules out, so the switch may well have it.
pub fn as_idle(tables: &Tables, own: &Filter, ports: &[Name]) -> Option<Filter> {
    let has = |it: &Filter, port: &Name| it.ports.as_ref().is_none_or(|all| all.contains(port));
    let covers = |it: &&Filter| {
        it.matching.covers(&in_vrf_of(own, it))
            && ports.iter().all(|port| has(it, port) || !has(own, port))
    };
    let (before, mut after): (Vec<_>, Vec<_>) =
        rivals(tables, own).partition(|it| acts_before(it, own));
    // None of its packets gets past a wider one below it.
    after.sort_by_key(|&it| (Reverse(it.priority), &it.id));
    let wider = after.iter().position(covers);
    after.truncate(wider.map_or(after.len(), |at| at + 1));
    let lowest = wider.map_or(i64::MIN, |at| after[at].priority);
    let under = |wider: &Filter| {
        let ports = own.ports.clone().or(wider.ports.clone());
        Filter { matching: in_vrf_of(own, wider), ports, ..own.clone() }
    };
    let stops_nothing = own.action == Action::Permit
        && after.iter().all(|it| it.action == Action::Permit)
        && doubts(tables, own).all(|it| it >= own.priority || it < lowest);
    match stops_nothing {
        true => Some(wider.map_or_else(|| own.clone(), |at| under(after[at]))),
        false => before.into_iter().find(covers).map(under),
    }
}

/// The agent names the VRF where a controller leaves it out.
fn in_vrf_of(filter: &Filter, other: &Filter) -> Match {
    Match { vrf: filter.matching.vrf.or(other.matching.vrf), ..filter.matching }
}

fn acts_before(a: &Filter, b: &Filter) -> bool {
    (Reverse(a.priority), &a.id) < (Reverse(b.priority), &b.id)
}

/// The filters that may match one of its packets.
fn rivals<'a>(tables: &'a Tables, own: &Filter) -> impl Iterator<Item = &'a Filter> {
    let all = tables.filters.values().map(|it| &**it);
    let shares_a_port = |it: &Filter| match (&it.ports, &own.ports) {
        (Some(a), Some(b)) => a.iter().any(|port| b.contains(port)),
        _ => true,
    };
    all.filter(move |it| {
        it.stage == own.stage && it.matching.overlaps(&own.matching) && shares_a_port(it)
    })
}

/// The priorities of the unmodelled rules that may.
fn doubts(tables: &Tables, own: &Filter) -> impl Iterator<Item = i64> {
    let priority = |hook: &Hook, wanted: Stage| match *hook {
        Hook::Filter { stage, priority, .. } if stage == wanted => Some(priority),
        _ => None,
    };
    let all = tables.unmodelled.values().filter(|it| it.matching.overlaps(&own.matching));
    all.filter_map(move |it| priority(it.hook.as_ref()?, own.stage))
}
