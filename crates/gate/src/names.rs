//! A gateway checks a change against the network that it has, which an edit may since have overtaken.

use hopcheck_model::{Change, Name, Network, Op, VrfId};

/// Says which switch or VRF the change names that the network lacks, if any.
pub fn stray(change: &Change, network: &Network) -> Option<String> {
    let mut switches = change.after.iter().map(|(switch, _)| *switch).chain([change.switch]);
    if let Some(switch) = switches.find(|&it| !network.has_switch(it)) {
        let name = (switch.index() < network.switch_slots()).then(|| network.switch_name(switch));
        return Some(removed("switch", name));
    }
    let expected = change.expect.iter().filter_map(|it| it.matching.vrf);
    let mut vrfs = change.ops.iter().flat_map(vrfs_of).chain(expected);
    let vrf = vrfs.find(|&it| !network.has_vrf(it))?;
    Some(removed("VRF", (vrf.index() < network.vrf_slots()).then(|| network.vrf_name(vrf))))
}

pub(crate) fn vrfs_of(op: &Op) -> impl Iterator<Item = VrfId> {
    let own = match op {
        Op::SetFilter(filter) => filter.matching.vrf,
        Op::SetUnmodelled(rule) => rule.matching.vrf,
        Op::SetLocal(local) => Some(local.vrf),
        Op::SetOwned(owned) => Some(owned.vrf),
        Op::SetPremise(premise) => premise.claim.vrf(),
        _ => op.route().map(|(vrf, _)| vrf),
    };
    let rewrite = op.rewrite().into_iter();
    let led_to = rewrite.flat_map(|it| it.encap.iter().map(|outer| outer.vrf).chain(it.set.vrf));
    let doubted = if let Op::SetPremise(it) = op { it.claim.others() } else { None };
    own.into_iter().chain(led_to).chain(doubted.map(|it| it.0))
}

fn removed(what: &str, name: Option<&Name>) -> String {
    format!("the network no longer has the {what} {:?}", name.map_or("", Name::as_str))
}
