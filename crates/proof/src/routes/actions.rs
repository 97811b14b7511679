//! What an action does at its own switch, whatever lies beyond it.

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Does, Side, Switch, Tables};

use crate::marks::Flaws;

/// What an action does wrong by itself, wherever it leads.
pub(crate) fn local_flaws(switch: &Switch, action: ActionId) -> Flaws {
    let (act, wiring) = (switch.actions.get(action), switch.wiring(Side::After));
    match act.does {
        Does::Nothing => Flaws::STUCK,
        Does::Deliver | Does::Permit => Flaws::empty(),
        Does::Deny => Flaws::UNEVEN | Flaws::QUIET,
        Does::Discard => Flaws::LOSS | Flaws::QUIET,
        Does::Rewrite if switch.actions.rewrite(action).only_decaps() => Flaws::empty(),
        Does::Rewrite => Flaws::REWRITE,
        Does::Forward => {
            let is_unlinked = !act.ports.is_within(&wiring.links)
                && !act.ports.minus(&wiring.links).is_within(&wiring.edges);
            Flaws::STUCK.when(is_unlinked || act.ports.is_within(&wiring.dead))
                | Flaws::UNLINKED.when(is_unlinked)
        }
    }
}

/// Whether an action may deliver.
pub(crate) fn is_exit(switch: &Switch, action: ActionId) -> bool {
    let act = switch.actions.get(action);
    matches!(act.does, Does::Deliver | Does::Rewrite)
        || act.ports.meets(&switch.wiring(Side::After).edges)
}

/// Whether an action only sends packets over links, and has one that is up.
#[inline]
pub(crate) fn only_relays(
    tables: &Tables,
    side: Side,
    id: SwitchId,
    action: Option<ActionId>,
) -> bool {
    let (switch, wiring) = (tables.switch(id), tables.switch(id).wiring(side));
    action.is_some_and(|action| {
        let ports = tables.ports(side, id, action);
        switch.actions.get(action).does == Does::Forward
            && ports.is_within(&wiring.links)
            && !ports.is_within(&wiring.dead)
    })
}
