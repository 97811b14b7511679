//! Open vSwitch: the text of `ovs-ofctl dump-flows`, `dump-groups` and `dump-ports-desc`.

mod actions;
mod flow;

use std::collections::BTreeMap;

use anyhow::Context;
use hopcheck_model::{Action, Match, Name, Prefix, Stage};

use self::actions::Outputs;
use self::flow::Flow;
use crate::device::{DEFAULT_VRF, Device, NextHop, Route, Target};
use crate::files::{self, Dumps};
use crate::policy::{self, Condition, Rule, Then};

/// What follows a port's number and name.
const PORT_LINE: &str = "): addr:";

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    device.is_openflow = true;
    let find = |ending: &str| dumps.paths.iter().find(|path| files::name(path).ends_with(ending));
    let mut outputs = Outputs::default();
    dumps.read(find("ports.txt").context("it has no ports.txt")?, |text| {
        read_ports(device, &mut outputs, text);
        anyhow::ensure!(text.contains(PORT_LINE), "it lists no port; run its command again");
        Ok(())
    })?;
    find("groups.txt").map_or(Ok(()), |path| dumps.read(path, |text| outputs.read_groups(text)))?;
    let path = find("flows.txt").or(find("flows-names.txt")).context("it has no flows.txt")?;
    let mut flows = dumps.read(path, |text| flow::parse(text, &outputs))?;
    flows.sort_by_key(|flow| std::cmp::Reverse(flow.priority));
    let mut tables: BTreeMap<usize, Vec<Flow>> = BTreeMap::new();
    flows.into_iter().for_each(|flow| tables.entry(flow.table).or_default().push(flow));
    install(device, tables);
    Ok(())
}

fn read_ports(device: &mut Device, outputs: &mut Outputs, text: &str) {
    let mut current: Option<Name> = None;
    for line in text.lines().map(str::trim) {
        if let Some((port, _)) = line.split_once(PORT_LINE)
            && let Some((number, name)) = port.split_once('(')
        {
            current = (number != "LOCAL").then(|| name.into());
            outputs.names.extend(current.clone().map(|name| (number.to_owned(), name)));
        }
        if let Some(name) = &current {
            let is_down = line.contains("PORT_DOWN") || line.contains("LINK_DOWN");
            device.interface(name).is_down |= is_down;
            outputs.down.extend(is_down.then(|| name.clone()));
        }
    }
}

/// The last table that is a plain longest-prefix match becomes the routes, and the rest filters.
fn install(device: &mut Device, mut tables: BTreeMap<usize, Vec<Flow>>) {
    let routing =
        tables.iter().rev().find_map(|(&number, flows)| Some((number, as_routes(flows)?)));
    let mut chains: Vec<Vec<Rule>> = vec![Vec::new(); flow::TABLES];
    for (number, chain) in chains.iter_mut().enumerate() {
        let flows = tables.remove(&number).unwrap_or_default();
        let is_routing = routing.as_ref().is_some_and(|(routing, _)| *routing == number);
        chain.extend(flows.into_iter().filter(|_| !is_routing).map(|flow| flow.rule));
        // A packet that no flow matches is dropped, though nobody said so.
        let then = Then::Act(if is_routing { Action::Permit } else { Action::Discard });
        chain.push(Rule {
            id: format!("table {number}"),
            conditions: vec![Condition::default()],
            then,
        });
    }
    device.routes = routing.map(|(_, routes)| routes).unwrap_or_default();
    policy::install(device, Stage::In, policy::flatten(&chains, 0));
}

/// `flows` come highest priority first.
fn as_routes(flows: &[Flow]) -> Option<Vec<Route>> {
    let (mut routes, mut shortest) = (Vec::new(), [u8::MAX; 2]);
    for Flow { rule, .. } in flows {
        let [Condition { matching, arrivals: None, .. }] = &rule.conditions[..] else {
            return None;
        };
        let dst: Prefix =
            matching.dst?.as_prefix().filter(|_| Match { dst: None, ..*matching } == Match::ANY)?;
        let shortest = &mut shortest[dst.family() as usize];
        (dst.length() <= *shortest).then(|| *shortest = dst.length())?;
        let target = match &rule.then {
            Then::Act(Action::Ports(ports)) => Target::Forward(
                ports.iter().map(|it| NextHop { interface: it.into(), gateway: None }).collect(),
            ),
            Then::Act(Action::Deliver) => Target::Deliver,
            Then::Act(Action::Deny) => Target::Deny,
            _ => return None,
        };
        routes.push(Route { vrf: DEFAULT_VRF, dst, metric: 0, target });
    }
    Some(routes)
}
