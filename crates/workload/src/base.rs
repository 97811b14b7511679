//! The starting state, in parts that can be made and loaded in any order.

use crate::fabric::{Fabric, Hops, SwitchState, UPLINK_GROUP, id};
use crate::overlay::Overlay;
use crate::wave::{Preset, standing_ops};
use crate::{acl, rule};
use foldhash::HashMap;
use hopcheck_model::{Action, Change, Op, Seq};
use std::collections::BTreeMap;

/// Blocks whose host routes make one part.
const BLOCKS_PER_PART: usize = 48;
/// Keeps a line of the base file to a few megabytes.
const OPS_PER_LINE: usize = 20_000;

pub fn parts(fabric: &Fabric) -> usize {
    underlay_parts(fabric) + fabric.overlay.as_ref().map_or(0, Overlay::parts)
}

fn underlay_parts(fabric: &Fabric) -> usize {
    fabric.nodes.len() + fabric.blocks.len().div_ceil(BLOCKS_PER_PART)
}

pub fn part(fabric: &Fabric, preset: &Preset, index: usize) -> Vec<Change> {
    if let Some((overlay, index)) =
        fabric.overlay.as_ref().zip(index.checked_sub(underlay_parts(fabric)))
    {
        return overlay.part(fabric, index);
    }
    let Some(batch) = index.checked_sub(fabric.nodes.len()) else {
        return lines(index, switch_ops(fabric, index).into_iter().chain(preset.ops(index)));
    };
    let mut ops = BTreeMap::<usize, Vec<Op>>::new();
    let first = batch * BLOCKS_PER_PART;
    for (number, block) in fabric.blocks.iter().enumerate().skip(first).take(BLOCKS_PER_PART) {
        for slot in (0..block.slots()).filter(|&slot| block.hosts > 0 && block.has_host(slot)) {
            for (switch, hops) in fabric.host_rules(number, slot) {
                let action = fabric.nodes[switch].forward(&hops);
                let route = rule::set_route(block.space.vrf, block.address(slot), action);
                ops.entry(switch).or_default().push(route);
            }
        }
        // A standing fault may replace a host's rule, so it comes after it, in the same part.
        for (switch, planted) in preset.faults_in(number) {
            ops.entry(switch).or_default().extend(planted.iter().cloned());
        }
    }
    ops.into_iter().map(|(switch, ops)| Change::new(id(switch), Seq(0), ops)).collect()
}

pub fn lines(switch: usize, ops: impl IntoIterator<Item = Op>) -> Vec<Change> {
    let (mut ops, mut lines) = (ops.into_iter().peekable(), Vec::new());
    while ops.peek().is_some() {
        lines.push(Change::new(id(switch), Seq(0), ops.by_ref().take(OPS_PER_LINE).collect()));
    }
    lines
}

fn switch_ops(fabric: &Fabric, switch: usize) -> Vec<Op> {
    let node = &fabric.nodes[switch];
    if node.state == SwitchState::Empty {
        return Vec::new();
    }
    let mut ops = if fabric.plain { Vec::new() } else { acl::filters(fabric, switch) };
    ops.extend(standing_ops(fabric, switch));
    if node.state == SwitchState::Down {
        let names = node.linked().into_iter().map(|port| node.ports[usize::from(port)].clone());
        ops.extend(names.map(|port| Op::SetPort { port, up: false }));
    }
    let mut actions = HashMap::<Hops, Action>::default();
    let mut action = |hops: Option<Hops>| match hops {
        Some(hops) => actions.entry(hops).or_insert_with_key(|hops| node.base_action(hops)).clone(),
        None => Action::Discard,
    };
    if let Some(default) = node.default.as_ref().filter(|_| !fabric.plain) {
        if node.grouped {
            ops.push(Op::SetGroup {
                id: UPLINK_GROUP.into(),
                ports: node.port_set(&default.ports),
            });
        }
        let uplinks = action(Some(default.clone()));
        ops.extend(fabric.spaces.iter().map(|&space| rule::set_default(space, uplinks.clone())));
    }
    for (vrf, dst, hops) in &node.routes {
        ops.push(rule::set_route(*vrf, *dst, action(hops.clone())));
    }
    for block in fabric.blocks.iter().filter(|block| fabric.routing.carries(switch, block)) {
        ops.push(rule::set_route(
            block.space.vrf,
            block.prefix,
            action(fabric.hops(switch, block)),
        ));
    }
    ops
}
