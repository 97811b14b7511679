//! Finds the marks that nothing leads to, as those of a rack whose uplinks have failed.

use hopcheck_model::SwitchId;
use hopcheck_tables::{Does, LayerId, Side, Tables};

use crate::marks::{Flaws, Mark};

/// A switch with more live links than this is left to the core.
const MOST_LINKS: usize = 16;

/// Whether the route at a mark's switch sends a class nowhere, and no neighbour's sends it there, on
/// either side of the step. Only the switch's own entries then meet the mark, and nothing has changed for them.
pub(super) fn is_apart(tables: &Tables, mark: &Mark, chain: &[LayerId]) -> bool {
    let is_plain = |id: SwitchId| {
        let switch = tables.switch(id);
        !switch.is_touched && !switch.filters.any_forwards()
    };
    let route = |id| Some(tables.switch(id).actions.get(tables.longest(Side::After, chain, id)?.1));
    let wiring = tables.switch(mark.switch).wiring(Side::After);
    let links = wiring.live_links();
    let sends_nowhere = || {
        route(mark.switch).is_none_or(|act| {
            matches!(act.does, Does::Forward | Does::Discard | Does::Deny)
                && act.ports.is_within(&wiring.dead)
        })
    };
    !mark.flaws.intersects(Flaws::UPHILL | Flaws::UNBOUNDED | Flaws::LEAK)
        && links.len() <= MOST_LINKS
        && is_plain(mark.switch)
        && sends_nowhere()
        && links.iter().map(|link| wiring.peer(link)).all(|(peer, port)| {
            is_plain(peer) && route(peer).is_none_or(|act| !act.ports.has(port))
        })
}
