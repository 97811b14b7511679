//! The router's own packets that its `output` chains send elsewhere.
//!
//! The kernel routes such a packet both before those chains and after, and the model has one lookup.
//! So the packets that they rewrite, or mark for an `ip rule` or a later chain, are in doubt.
//! Forwarded packets never meet them.

use std::collections::BTreeSet;

use hopcheck_model::{Action, Fields};
use serde_json::Value;

use super::unasked::Chains;
use super::{CT_MARK, CT_STATE, CT_STATUS, MARK, NEW, PacketSort, TRANSLATED};
use crate::device::Device;
use crate::policy::{self, Case, ChainExit, ChainRule, OWN, Packet, Policy, RuleStep, Test, Walk};

const ID: &str = "the output hook";
const WHY: &str = "it may rewrite or reroute these packets of the router's own";

/// The rules that put those packets in doubt.
pub(super) fn doubts(
    device: &Device,
    policy: &Policy,
    objects: &[Value],
) -> anyhow::Result<Vec<ChainRule>> {
    let chains = Chains::read(device, objects, PacketSort::Own)?;
    if !chains.writes {
        return Ok(Vec::new());
    }
    let read = &BTreeSet::from([MARK, CT_MARK, CT_STATE, CT_STATUS, TRANSLATED]);
    let departures = if chains.names_leaving_ports() { usize::MAX } else { 1 };
    let (own, cases_tried) = (Case::arriving([OWN]).condition, &Default::default());
    let (doubt, mut all) = (RuleStep::unmodelled(WHY), Vec::new());
    let is_steered = steering(device, policy);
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
fn steering(device: &Device, policy: &Policy) -> impl Fn(&(ChainExit, Packet)) -> bool {
    let tests = later_tests(device, policy);
    let untouched = |test: &Test| test.passes(if test.variable == CT_STATE { NEW } else { 0 }, 0);
    move |(exit, packet)| {
        matches!(exit, ChainExit::End(None | Some(Action::Deliver)))
            || packet.set != Fields::default()
            || !packet.scrambled.is_empty()
            || tests.iter().any(|it| packet.passes(it) != untouched(it))
    }
}

/// What the `ip rule`s and the later hooks ask of a packet's marks, and of whether it is tracked.
fn later_tests(device: &Device, policy: &Policy) -> Vec<Test> {
    let selectors = device.route_rules.values().flatten().filter_map(|it| it.selects.as_ref());
    let mut tests = Vec::from_iter(selectors.flatten().flat_map(|it| it.tests.clone()));
    for base in policy.orders.iter().flat_map(|it| &it.leaving) {
        base.visit_reached(&policy.chains, |rule| {
            tests.extend(rule.cases.iter().flat_map(|it| it.tests.clone()));
            for step in &rule.steps {
                if let RuleStep::Assign { value, .. } = step
                    && let policy::Value::Of(source) | policy::Value::Moved(source, _) = value
                {
                    tests.push(Test::equals(source.clone(), u128::MAX, 0));
                }
            }
        });
    }
    tests.retain(|it| [MARK, CT_MARK, CT_STATE].contains(&it.variable));
    tests
}
