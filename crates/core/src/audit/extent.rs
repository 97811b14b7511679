//! How many prefixes a cause affects. This is for people, and takes every path to be as the witness's.

use hopcheck_model::{End, SwitchId};
use hopcheck_tables::{Dest, Tables};

use super::cause::{Cause, Denier};

/// Of a longer cycle, only this many switches are looked at.
const MOST_SWITCHES: usize = 4;

/// The classes within some prefixes, less those for which the cause's switches have longer routes.
pub(super) fn prefixes(tables: &Tables, cause: &Cause, within: &[Dest]) -> u64 {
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
