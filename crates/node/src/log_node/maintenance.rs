//! Works out what a maintenance window covers.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Action, Family, MaintenanceWindow, Name, Network, Op, Prefix, Switch, SwitchId, VrfId,
    fits_pattern,
};

use super::requests::{Serving, Stop};

const MOST_SWITCHES: usize = 1024;
/// The narrowest are left out past this, and so their loss pages.
const MOST_SUBNETS: usize = 4096;

/// The inner error says what is wrong with the patterns.
pub async fn window(
    serving: &Serving<'_>,
    patterns: Vec<String>,
) -> Result<Result<MaintenanceWindow, String>, Stop> {
    let (network, position) = (serving.network()?, serving.node.ledger.head().stored);
    serving
        .read(move |ledger| {
            let switches = match named_by(&patterns, &network) {
                Ok(switches) => switches,
                Err(problem) => return Ok(Err(problem)),
            };
            let mut subnets = Vec::new();
            for &id in &switches {
                let rules = ledger.switch_tables(id, position)?.to_ops();
                subnets.extend(delivered(network.switch(id), &rules));
                keep_widest(&mut subnets);
            }
            let named = |(vrf, dst)| (network.vrf_name(vrf).clone(), dst);
            Ok(Ok(MaintenanceWindow {
                switches: switches.iter().map(|&id| network.switch_name(id).clone()).collect(),
                subnets: subnets.into_iter().map(named).collect(),
            }))
        })
        .await
}

fn named_by(patterns: &[String], network: &Network) -> Result<BTreeSet<SwitchId>, String> {
    let too_many = || Err(format!("a window may have up to {MOST_SWITCHES} switches"));
    if patterns.len() > MOST_SWITCHES {
        return too_many();
    }
    let mut all = BTreeSet::new();
    for pattern in patterns {
        let fitting = network.switches().filter(|(_, it)| fits_pattern(pattern, &it.name));
        let fitting = Vec::from_iter(fitting.map(|(id, _)| id));
        if fitting.is_empty() {
            return Err(format!("there is no switch {pattern:?}"));
        }
        all.extend(fitting);
    }
    if all.len() > MOST_SWITCHES { too_many() } else { Ok(all) }
}

/// The routes that end at the switch. A default route or a summary holds other switches' subnets too.
fn delivered(switch: &Switch, rules: &[Op]) -> Vec<(VrfId, Prefix)> {
    let edges = BTreeSet::from_iter(switch.edge_ports().map(Name::as_str));
    let groups = BTreeMap::from_iter(rules.iter().filter_map(|op| match op {
        Op::SetGroup { id, ports } => Some((id, ports)),
        _ => None,
    }));
    let own = rules.iter().filter_map(|op| {
        let Op::SetRoute { vrf, dst, action } = op else { return None };
        let is_summary = dst.length() <= if dst.family() == Family::V4 { 16 } else { 48 };
        let ports = match action {
            Action::Ports(ports) => Some(ports),
            Action::Group(id) => groups.get(id).copied(),
            _ => None,
        };
        let ends_here = *action == Action::Deliver
            || ports.is_some_and(|all| all.iter().any(|it| edges.contains(it)));
        (ends_here && !is_summary).then_some((*vrf, *dst))
    });
    own.collect()
}

/// Drops those that lie inside another, and then the narrowest that there is no room for.
fn keep_widest(subnets: &mut Vec<(VrfId, Prefix)>) {
    subnets.sort_unstable_by_key(|(vrf, dst)| (*vrf, dst.family(), dst.bits(), dst.length()));
    subnets.dedup_by(|next, last| last.0 == next.0 && last.1.covers(next.1));
    subnets.sort_by_key(|(_, dst)| dst.length());
    subnets.truncate(MOST_SUBNETS);
}
