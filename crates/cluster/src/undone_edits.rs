//! Tells whether a gated edit that is sent again still stands.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Edit, Name, Network, Position, Scope, SwitchId};

use crate::undoings::undoing_of;

/// How the steps up to `through` have undone the one at `position`, in a user's words.
pub fn undoing(
    ledger: &Ledger,
    position: Position,
    through: Position,
) -> Result<Option<String>, Error> {
    const ADVICE: &str = "don't install it, or have it judged afresh as a new edit";
    if through <= position {
        return Ok(None);
    }
    let step = ledger.steps(Position(position.0 - 1)).next().ok_or(Error::Interrupted)??.step;
    let network_at = |at| ledger.tables(&Scope::default(), at).map(|it| it.setup.network.clone());
    let (then, now) = (network_at(position)?, network_at(through)?);
    if let Some(what) = step.edits.iter().find_map(|it| altered(it, &then, &now)) {
        return Ok(Some(format!("it was recorded, but a later edit has altered {what}; {ADVICE}")));
    }
    Ok(undoing_of(ledger, step, through)?.map(|it| format!("{}; {ADVICE}", it.describe(&now))))
}

/// Something that the edit sets, and that the two networks have differently.
fn altered(edit: &Edit, then: &Network, now: &Network) -> Option<String> {
    let port = |id: SwitchId, name: &Name| {
        (then.switch(id).ports.get(name) != now.switch(id).ports.get(name))
            .then(|| format!("port {name} of {}", now.switch_name(id)))
    };
    match edit {
        Edit::AddSwitch { id, .. } | Edit::RemoveSwitch(id) => {
            let [before, after] =
                [then, now].map(|it| it.switch(*id)).map(|it| (it.present, it.transit, it.u_turns));
            (before != after).then(|| format!("the switch {}", now.switch_name(*id)))
        }
        Edit::AddLink(ends) | Edit::RemoveLink(ends) => {
            ends.iter().find_map(|(id, name)| port(*id, name))
        }
        Edit::AddEdgePort(id, name) | Edit::RemoveEdgePort(id, name) => port(*id, name),
        Edit::AddVrf { id, .. } | Edit::RemoveVrf(id) => (then.has_vrf(*id) != now.has_vrf(*id))
            .then(|| format!("the VRF {}", now.vrf_name(*id))),
    }
}
