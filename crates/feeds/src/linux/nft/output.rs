//! The router's own packets that its `output` chains send elsewhere.
//!
//! The kernel routes such a packet both before those chains and after, and the model has one lookup.
//! So the packets that they rewrite, or mark for an `ip rule`, are in doubt. Forwarded packets never meet them.

use std::collections::BTreeSet;

use hopcheck_model::{Action, Fields, Interval};
use serde_json::Value;

use super::unasked::Chains;
use super::{CT_MARK, CT_STATE, CT_STATUS, MARK, PacketSort, TRANSLATED};
use crate::device::Device;
use crate::policy::{Case, ChainExit, ChainRule, Field, OWN, Packet, RuleStep, Walk};

const ID: &str = "the output hook";
const WHY: &str = "it may rewrite or reroute these packets of the router's own";

/// The rules that put those packets in doubt.
pub(super) fn doubts(device: &Device, objects: &[Value]) -> anyhow::Result<Vec<ChainRule>> {
    let mut bases = objects.iter().filter_map(|it| it.get("chain"));
    if !bases.any(|it| it["hook"] == "output" && it["type"] != "filter") {
        return Ok(Vec::new());
    }
    let chains = Chains::read(device, objects, PacketSort::Own)?;
    let read = &BTreeSet::from([MARK, CT_MARK, CT_STATE, CT_STATUS, TRANSLATED]);
    let departures = if chains.names_leaving_ports() { usize::MAX } else { 1 };
    let (own, cases_tried) = (Case::arriving([OWN]).condition, &Default::default());
    let (doubt, mut all) = (RuleStep::unmodelled(WHY), Vec::new());
    let is_steered = steering(device);
    for port in device.interfaces.keys().take(departures) {
        let departure = Some((port, &[][..]));
        let walk = Walk { chains: &chains.called, read, departure, cases_tried };
        let Ok(mut walked) = walk.run(&chains.rules, &own, &Packet::default()) else {
            return Ok(vec![ChainRule::always(ID, [doubt])]);
        };
        while walked.pop_if(|it| !is_steered(&it.then)).is_some() {}
        let rules = walked.into_iter().filter_map(|entry| {
            let steps = match is_steered(&entry.then) {
                true => vec![doubt.clone(), RuleStep::Break],
                false if entry.doubt.is_none() => vec![RuleStep::Break],
                false => return None,
            };
            Some(ChainRule::new(ID, Case { condition: entry.condition, ..Case::default() }, steps))
        });
        let rule = ChainRule::always(ID, [RuleStep::Block(rules.collect())]);
        if !all.contains(&rule) {
            all.push(rule);
        }
    }
    Ok(all)
}

/// Tells whether what the chains have done to a packet can alter its path.
fn steering(device: &Device) -> impl Fn(&(ChainExit, Packet)) -> bool {
    let selectors = device.route_rules.values().flatten().filter_map(|it| it.selects.as_ref());
    let selectors = Vec::from_iter(selectors.flatten());
    let reads_dscp = selectors.iter().any(|it| it.condition.matching.dscp != Interval::ANY_DSCP);
    move |(exit, packet)| {
        let mut tests = selectors.iter().flat_map(|it| &it.tests);
        let set = Fields { dscp: packet.set.dscp.filter(|_| reads_dscp), ..packet.set };
        matches!(exit, ChainExit::End(None | Some(Action::Deliver)))
            || set != Fields::default()
            || packet.scrambled.keys().any(|&it| it != Field::Dscp || reads_dscp)
            || tests.any(|it| packet.passes(it) != Packet::default().passes(it))
    }
}
