//! The rules that stand for the subnets which opened ports lack, as a ledger's tables have them.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::Error;
use hopcheck_model::{KeyRange, Scope, SwitchId, Tables, Unmodelled};

use crate::Proposed;

/// Adds those for these destinations, and leaves out the switches that have no rule. `all` has the switches'
/// ports, premises and interfaces. Only the routes for those subnets are read.
pub(crate) fn with_missing_routes(
    mut rules: BTreeMap<SwitchId, Vec<Unmodelled>>,
    (cut, within): (&Proposed, &Scope),
    all: &BTreeMap<SwitchId, Tables>,
) -> Result<BTreeMap<SwitchId, Vec<Unmodelled>>, Error> {
    let network = cut.network()?;
    let opened = Vec::from_iter(all.iter().flat_map(|(&switch, tables)| {
        let ports = tables.premises.opened(&tables.down);
        let own = ports.filter_map(|port| tables.interfaces.iter().find(|it| it.name == *port));
        own.map(move |it| (switch, it))
    }));
    let subnets = opened
        .iter()
        .flat_map(|&(switch, own)| own.connected_routes(&network).map(move |key| (switch, key)));
    let subnets = BTreeSet::from_iter(subnets.filter(|&(_, (vrf, dst))| within.touches(vrf, dst)));
    let mut routes = BTreeMap::new();
    if !subnets.is_empty() {
        let scope = subnets.iter().map(|&(_, (vrf, dst))| KeyRange::of(vrf, dst)).collect();
        for part in cut.tables(&scope)? {
            let part = part?;
            for (key, cell) in part.routes().filter(|it| subnets.contains(&(it.1.switch, it.0))) {
                let action = cell.action().map(|it| part.actions[it as usize].clone());
                routes.extend(action.map(|it| ((cell.switch, key), it)));
            }
        }
    }
    for (switch, own) in opened {
        let missing = own.missing_routes(&network, |key| routes.get(&(switch, key)).cloned());
        rules
            .entry(switch)
            .or_default()
            .extend(missing.filter(|it| within.can_match(&it.matching)));
    }
    rules.retain(|_, own| !own.is_empty());
    Ok(rules)
}
