//! Classes, and how many of them a cause affects.

use hopcheck_model::{End, SwitchId};
use hopcheck_tables::{Dest, LayerId, Tables};

use super::cause::{Cause, Denier};

/// Of a longer cycle, only this many switches are looked at.
const MOST_SWITCHES: usize = 4;

/// The proof keeps some layers that no switch has a route for. Those are none.
fn is_class(tables: &Tables, id: LayerId) -> bool {
    tables.layers[id].dest.is_root() || tables.layers[id].members().any(|it| it.route().is_some())
}

/// The longest routed prefix that holds all of this one.
pub(super) fn class_over(tables: &Tables, dest: Dest) -> Dest {
    let mut outward = tables.layers.outward(tables.layers.over(dest));
    tables.layers[outward.find(|&id| is_class(tables, id)).expect("a /0 is a class")].dest
}

pub(super) fn has_longer_routes(tables: &Tables, dest: Dest) -> bool {
    tables.layers.inside(dest).any(|(_, id)| is_class(tables, id))
}

/// The classes in which it was `found`, and those in which it wasn't sought although its rules act.
pub(super) fn estimate(
    tables: &Tables,
    cause: &Cause,
    found: impl Iterator<Item = Dest>,
    mut unsought: Vec<Dest>,
) -> u64 {
    let estimated = classes_within(tables, cause, &unsought);
    unsought.sort_unstable();
    unsought.dedup_by(|inner, outer| outer.contains(*inner));
    let is_estimated = |class: &Dest| {
        let earlier = &unsought[..unsought.partition_point(|it| it <= class)];
        earlier.last().is_some_and(|it| it.contains(*class))
    };
    let (inside, outside): (Vec<_>, Vec<_>) = found.partition(is_estimated);
    estimated.max(inside.len() as u64) + outside.len() as u64
}

/// The classes within some prefixes, less those for which the cause's switches have longer routes.
fn classes_within(tables: &Tables, cause: &Cause, within: &[Dest]) -> u64 {
    let layers = &tables.layers;
    let size = |dest: Dest| {
        let over = layers.over(dest);
        let inner = layers.count_inside(dest, over, usize::MAX);
        (inner + usize::from(inner == 0 || layers[over].dest == dest)) as u64
    };
    let mut all = Vec::from_iter(within.iter().map(|&dest| (dest, true)));
    if within.iter().any(|&dest| size(dest) > 1) {
        let routes = routing(cause).iter().take(MOST_SWITCHES).flat_map(|&it| tables.routes_of(it));
        all.extend(routes.map(|(layer, _)| (layers[layer].dest, false)));
    }
    all.sort_unstable_by_key(|&(dest, counts)| (dest, !counts));
    all.dedup_by_key(|it| it.0);
    let (mut around, mut count) = (Vec::<(Dest, bool)>::new(), 0u64);
    for (dest, counts) in all {
        while around.pop_if(|it| !it.0.contains(dest)).is_some() {}
        match (around.last().is_some_and(|it| it.1), counts) {
            (false, true) => count += size(dest),
            (true, false) => count = count.saturating_sub(size(dest)),
            _ => {}
        }
        around.push((dest, counts));
    }
    count
}

/// The switches whose routes may make it.
fn routing(cause: &Cause) -> &[SwitchId] {
    match cause {
        Cause::Cycle(switches) => switches,
        Cause::Loss(_, End::Discard, None) | Cause::LeakedLoss(_) => &[],
        Cause::Deny(_, Denier::InFilter) => &[],
        Cause::Loss(switch, ..) | Cause::Deny(switch, _) => std::slice::from_ref(switch),
    }
}
