//! Open vSwitch: the text of `ovs-ofctl dump-flows`, `dump-groups` and `dump-ports-desc`.
//!
//! Each table is a chain. The last that is a plain longest-prefix match also becomes the routes, and
//! packets that come to it unchanged are left to those.

mod actions;
mod flow;
mod switch;
mod tags;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context;
use hopcheck_model::{Action, Name, Prefix};

use self::flow::FlowEntry;
use self::switch::OpenFlowSwitch;
use self::tags::TAGGED;
use crate::device::{
    DEFAULT_VRF, Device, DeviceRoute, Devices, LinkEnd, NextHop, RouteTarget, is_dead,
};
use crate::files::{self, Dumps};
use crate::policy::{self, Case, ChainRule, Hooks, Policy, RuleStep, Test, Value};

/// Not zero once a packet has been changed or sent, or has actions still to come.
const TOUCHED: Name = Name::new_static("touched");
/// Not zero if the last table that a packet came to had no flow for it.
const MISSED: Name = Name::new_static("missed");

/// How the name of its dump ends.
pub const SPANNING_TREE: &str = "stp.txt";
const MARK: Name = Name::new_static("pkt_mark");

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    device.is_openflow = true;
    let find = |ending: &str| dumps.paths.iter().find(|path| files::name(path).ends_with(ending));
    let mut switch = OpenFlowSwitch::default();
    dumps.read(find("ports.txt").context("it has no ports.txt")?, |text| {
        switch.read_ports(device, text)
    })?;
    for path in dumps.paths.iter().filter(|path| files::name(path).ends_with(SPANNING_TREE)) {
        dumps.used.borrow_mut().insert(SPANNING_TREE.into());
        switch.read_spanning_tree(device, &dumps.read(path, |text| Ok(text.to_owned()))?);
    }
    find("groups.txt").map_or(Ok(()), |path| dumps.read(path, |text| switch.read_groups(text)))?;
    let path = find("flows.txt").or(find("flows-names.txt")).context("it has no flows.txt")?;
    let mut tables: BTreeMap<usize, Vec<FlowEntry>> = BTreeMap::new();
    for flow in dumps.read(path, |text| flow::parse(text, &mut switch))? {
        match flow {
            Ok(flow) => tables.entry(flow.table).or_default().push(flow),
            Err(line) => files::add_unread(device, "flows", &line),
        }
    }
    anyhow::ensure!(
        tables.contains_key(&0) || !switch.has_named_tables(),
        "its first table can't be told by name; dump the flows with `--no-names`"
    );
    tables
        .values_mut()
        .for_each(|flows| flows.sort_by_key(|flow| std::cmp::Reverse(flow.priority)));
    let routing =
        tables.iter().rev().find_map(|(&number, flows)| Some((number, as_routes(flows)?)));
    let mut chains = Vec::new();
    for number in 0..switch.table_count() {
        let (id, flows) =
            (Name::from(format!("table {number}")), tables.remove(&number).unwrap_or_default());
        let routes = routing
            .as_ref()
            .filter(|it| it.0 == number)
            .map(|it| left_to_routes(&id, &flows, &it.1));
        device
            .routing_flows
            .extend(routes.iter().flat_map(|_| &flows).map(|it| it.rule.id.clone()));
        let guard = tags::guard(&flows);
        let flows = policy::by_priority(
            flows.into_iter().map(|it| (it.priority.into(), it.rule)).collect(),
        );
        chains.push(
            guard
                .into_iter()
                .chain(routes)
                .chain(flows)
                .chain([ChainRule::always(id, [RuleStep::assign(MISSED, 1)])])
                .collect(),
        );
    }
    device.watched_ports = switch.watched.take();
    device.watched_ports.retain(|it| device.interfaces.contains_key(it));
    device.routes = routing.map(|(_, routes)| routes).unwrap_or_default();
    let arriving = vec![
        ChainRule::new(
            "the port receives nothing",
            Case::arriving(switch.deaf.iter().cloned()),
            [RuleStep::End(Action::Discard)],
        ),
        ChainRule::always(
            "table 0",
            [
                RuleStep::Call(0),
                RuleStep::Block(vec![
                    // A packet that no flow matches is dropped, though nobody said so.
                    ChainRule::new(
                        "",
                        Test::equals(MISSED, 1, 1),
                        [RuleStep::Emit(Action::Discard)],
                    ),
                    ChainRule::always("", [RuleStep::Emit(Action::Deny)]),
                ]),
            ],
        ),
    ];
    device.policy = Policy { chains, orders: vec![Hooks { arriving, ..Hooks::default() }] }.into();
    Ok(())
}

/// Unlike a register, a VLAN tag stays with a packet over a link, and so does `pkt_mark` between bridges of one host.
pub fn let_marks_cross(devices: &mut Devices, links: &BTreeSet<[LinkEnd; 2]>) {
    for (variable, value) in [(MARK, Value::Unknown), (TAGGED, Value::Constant(1))] {
        let marks = |device: &&Device| {
            let is_marking = |it: &RuleStep| matches!(it, RuleStep::Assign { variable: own, value, .. } if *own == variable && *value != Value::Constant(0));
            let mut marks = false;
            device.policy.visit(|rule| marks |= rule.steps.iter().any(is_marking));
            marks
        };
        let marking = Vec::from_iter(devices.values().filter(marks).map(|it| it.name.clone()));
        let step = RuleStep::Assign { variable, mask: u128::MAX, value };
        for device in devices.values_mut().filter(|_| !marking.is_empty()) {
            let by_another = marking.iter().any(|name| *name != device.name);
            let own = links.iter().filter(|link| link.iter().any(|it| it.switch == device.name));
            let marked = own.filter(|link| by_another || is_in_a_cycle(link, links));
            let linked =
                marked.flatten().filter(|it| it.switch == device.name).map(|it| it.port.clone());
            let rule = ChainRule::new("", Case::arriving(linked), [step.clone()]);
            Arc::make_mut(&mut device.policy).orders[0].arriving.insert(0, rule);
        }
    }
}

/// Only then can a packet come back by it, since no switch sends one out of the port that it came by.
fn is_in_a_cycle(link: &[LinkEnd; 2], links: &BTreeSet<[LinkEnd; 2]>) -> bool {
    let (mut reached, mut count) = (BTreeSet::from([&link[0].switch]), 0);
    while std::mem::replace(&mut count, reached.len()) < reached.len() {
        for ends in links.iter().filter(|it| *it != link) {
            let [one, other] = ends.each_ref().map(|end| &end.switch);
            if reached.contains(one) || reached.contains(other) {
                reached.extend([one, other]);
            }
        }
    }
    reached.contains(&link[1].switch)
}

/// `flows` come highest priority first.
fn as_routes(flows: &[FlowEntry]) -> Option<Vec<DeviceRoute>> {
    let (mut routes, mut lowest) = (Vec::new(), BTreeMap::<Prefix, u16>::new());
    for FlowEntry { rule, priority, plain, .. } in flows {
        let [case] = &rule.cases[..] else { return None };
        let dst: Prefix =
            case.condition.matching.dst?.as_prefix().filter(|&it| *case == it.into())?;
        let target = match plain.as_ref()? {
            Action::Ports(ports) => RouteTarget::Forward(
                ports.iter().map(|it| NextHop { interface: it.into(), gateway: None }).collect(),
            ),
            Action::Deliver => RouteTarget::Deliver,
            Action::Discard => RouteTarget::Discard,
            _ => RouteTarget::Deny,
        };
        lowest.entry(dst).or_insert(*priority);
        routes.push(DeviceRoute::new(DEFAULT_VRF, dst, target));
    }
    let wins_over_shorter = |(dst, priority): (&Prefix, &u16)| {
        shorter(*dst).filter_map(|it| lowest.get(&it)).all(|other| other < priority)
    };
    lowest.iter().all(wins_over_shorter).then_some(routes)
}

/// A route leaves out the port that a packet came in on, whereas a select group loses that share.
fn left_to_routes(id: &Name, flows: &[FlowEntry], routes: &[DeviceRoute]) -> ChainRule {
    let permit = || [RuleStep::End(Action::Permit)];
    let selecting =
        BTreeSet::from_iter(flows.iter().zip(routes).filter(|it| it.0.selects).map(|it| it.1.dst));
    let mut rules = Vec::new();
    for (flow, DeviceRoute { dst, target, .. }) in flows.iter().zip(routes) {
        let ports = target.interfaces().into_iter().filter(|it| flow.selects && !is_dead(it));
        let cases = policy::both(&[(*dst).into()], &[Case::arriving(ports.cloned())]);
        rules.extend((!cases.is_empty()).then(|| ChainRule { cases, ..flow.rule.clone() }));
        let is_inside = shorter(*dst).any(|it| selecting.contains(&it));
        rules.extend(is_inside.then(|| ChainRule::new(id.clone(), *dst, permit())));
    }
    rules.push(ChainRule::always(id.clone(), permit()));
    ChainRule::new(id.clone(), Test::equals(TOUCHED, 1, 0), [RuleStep::Block(rules)])
}

/// The prefixes around one.
fn shorter(dst: Prefix) -> impl Iterator<Item = Prefix> {
    (0..dst.length()).map(move |length| Prefix::new(dst.family(), dst.bits(), length))
}
