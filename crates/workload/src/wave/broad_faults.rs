//! Scripts of broad faults. Each runs on one switch that takes no other change, and leaves it as it
//! found it.
//!
//! A repair can be unsafe too: traffic that was lost or denied gets through to the faults that stand.

use super::{BLACK_HOLE, EVERY_KIND, INCONSISTENT, Kinds, LOOP, Planned};
use crate::fabric::{Branch, Fabric, FabricSwitch, Port, Rng, Stub, UPLINK_GROUP};
use crate::rule::{self, UNPLUGGED, dports, priority};
use hopcheck_model::{Action, Family, Filter, Interval, Kind, Match, Op, PortSet, Prefix, Stage};
use rand::Rng as _;
use std::collections::VecDeque;

type Script = Vec<(Vec<Op>, Kinds)>;

const SAFE: Kinds = &[];
/// The black holes aren't new to traffic that was all lost before.
const RECONNECTED: Kinds = &[Kind::Loop, Kind::Inconsistent];
/// The group that only the main space's default uses on a stub.
const DEFAULT_GROUP: &str = "default-out";

pub fn sites(fabric: &Fabric) -> usize {
    (fabric.stubs.len() + fabric.branches.len()).max(1)
}

pub fn script(fabric: &Fabric, site: usize, rng: &mut Rng) -> VecDeque<Planned> {
    let dport = dports::BROAD_FAULT + 2 * site as u16;
    let (switch, steps) = match fabric.stubs.get(site) {
        _ if fabric.plain => plain_script(fabric, rng),
        Some(stub) => (stub.switch, stub_script(fabric, stub, dport, rng)),
        None => {
            let branch = &fabric.branches[site - fabric.stubs.len()];
            (branch.switch, branch_script(fabric, branch, dport, rng))
        }
    };
    steps.into_iter().map(|(ops, kinds)| Planned { kinds, ..Planned::safe(switch, ops) }).collect()
}

/// What a stub has in the base for its scripts to uncover: two rules that each hit a single flow.
pub fn standing_ops(fabric: &Fabric, switch: usize) -> Vec<Op> {
    let Some(stub) = fabric.stubs.iter().find(|stub| stub.switch == switch) else {
        return Vec::new();
    };
    let node = &fabric.nodes[switch];
    let idle = Some(node.port_set(&[stub.idle]));
    vec![
        Op::SetGroup { id: DEFAULT_GROUP.into(), ports: uplinks(node) },
        rule::set(rule::deny("one-flow", Stage::Out, idle, single_flow(fabric, 0))),
        rule::set(rule::filter(
            "old-drop",
            priority::LOW - 1,
            single_flow(fabric, 1),
            Action::Discard,
        )),
        rule::set(allow_all()),
    ]
}

fn allow_all() -> Filter {
    rule::filter("allow-all", priority::LOW, Match::ANY, Action::Permit)
}

/// Flow 0 follows the default: to a host if any does, else out of the network. Flow 1 doesn't, so
/// that letting it through again meets no other broad fault.
fn single_flow(fabric: &Fabric, number: u16) -> Match {
    let main = fabric.main();
    let outside = |last: u128| match main.family {
        Family::V4 => Prefix::host(main.family, (0xcb00_7100 | last) << 96),
        Family::V6 => Prefix::host(main.family, 0x2001_0db8 << 96 | last),
    };
    let host = fabric.blocks.iter().filter(|block| !block.dense).find_map(|block| {
        (0..block.first_spare()).rfind(|&slot| block.has_host(slot)).map(|slot| block.address(slot))
    });
    let routed =
        fabric.blocks.iter().find(|block| block.dense && block.busy && block.space == main);
    let host = if number == 0 { host } else { routed.map(|block| block.address(1)) };
    let flow = Match {
        src: Some(outside(7).into()),
        sport: Interval::only(40_123),
        dscp: Interval::only(10),
        ..Match::route(main.vrf, host.unwrap_or(outside(9)))
    };
    rule::tcp(dports::SINGLE_FLOW + number, flow)
}

fn uplink_ports(node: &FabricSwitch) -> &[Port] {
    &node.default.as_ref().expect("a site has a default").ports
}

fn uplinks(node: &FabricSwitch) -> PortSet {
    node.port_set(uplink_ports(node))
}

fn stub_script(fabric: &Fabric, stub: &Stub, dport: u16, rng: &mut Rng) -> Script {
    let (node, main) = (&fabric.nodes[stub.switch], fabric.main());
    let name = |port: Port| &node.ports[usize::from(port)];
    let restore = vec![rule::set_default(main, Action::Group(UPLINK_GROUP.into()))];
    let by_group = rng.random();
    let also = |port: &str| {
        let ports = rule::with_port(&uplinks(node), port);
        if by_group {
            let route = rule::set_default(main, Action::Group(DEFAULT_GROUP.into()));
            vec![Op::SetGroup { id: DEFAULT_GROUP.into(), ports }, route]
        } else {
            vec![rule::set_default(main, Action::Ports(ports))]
        }
    };
    let deny = |id: &str, stage, ports, dport| {
        let matching = rule::tcp(dport, rule::whole(main));
        let (set, delete) = rule::set_and_delete(rule::deny(id, stage, Some(ports), matching));
        (vec![set], vec![delete])
    };
    match rng.random_range(0..7) {
        0 if fabric.blocks.iter().any(|block| !block.dense) => {
            let delete = Op::DeleteRoute { vrf: main.vrf, dst: Prefix::all(main.family) };
            vec![(vec![delete], BLACK_HOLE), (restore, RECONNECTED)]
        }
        0 | 1 => vec![(also(name(stub.cable)), LOOP), (restore, SAFE)],
        2 => {
            // Two wide denies land while a broad fault stands. The second leaves only its bad path.
            let at_entry = deny("shut-in", Stage::In, node.port_set(&node.edges), dport);
            let at_uplinks = deny("shut-out", Stage::Out, uplinks(node), dport + 1);
            vec![
                (also(UNPLUGGED), BLACK_HOLE),
                (at_entry.0, SAFE),
                (at_uplinks.0, BLACK_HOLE),
                (restore, SAFE),
                (at_entry.1, EVERY_KIND),
                (at_uplinks.1, EVERY_KIND),
            ]
        }
        3 => {
            let one = node.port_set(&uplink_ports(node)[1..2]);
            let (set, delete) = deny("one-sided", Stage::Out, one, dport);
            vec![(set, INCONSISTENT), (delete, SAFE)]
        }
        4 => vec![(also(name(stub.idle)), INCONSISTENT), (restore, SAFE)],
        5 => {
            let (set, delete) = rule::set_and_delete(allow_all());
            vec![(vec![delete], BLACK_HOLE), (vec![set], SAFE)]
        }
        _ => {
            let set = |up| {
                uplink_ports(node).iter().map(move |&p| Op::SetPort { port: name(p).clone(), up })
            };
            vec![(set(false).collect(), BLACK_HOLE), (set(true).collect(), RECONNECTED)]
        }
    }
}

fn branch_script(fabric: &Fabric, branch: &Branch, dport: u16, rng: &mut Rng) -> Script {
    let (node, main) = (&fabric.nodes[branch.switch], fabric.main());
    let restore = (vec![rule::set_default(main, Action::Ports(uplinks(node)))], SAFE);
    let also =
        |port| vec![rule::set_default(main, Action::Ports(rule::with_port(&uplinks(node), port)))];
    match rng.random_range(0..3) {
        0 => vec![(also(&node.ports[usize::from(branch.back)]), LOOP), restore],
        1 => vec![(also(UNPLUGGED), BLACK_HOLE), restore],
        _ => {
            let matching = rule::tcp(dport, rule::whole(main));
            let (set, delete) =
                rule::set_and_delete(rule::deny("one-sided", Stage::In, None, matching));
            vec![(vec![set], INCONSISTENT), (vec![delete], SAFE)]
        }
    }
}

/// On the last rack of a fabric with no defaults: a default route, or a /0 that overrides all.
fn plain_script(fabric: &Fabric, rng: &mut Rng) -> (usize, Script) {
    let (switch, main) = (fabric.nodes.len() - 1, fabric.main());
    let up = Action::Ports(uplinks(&fabric.nodes[switch]));
    let ((set, delete), kinds) = if rng.random() {
        let delete = Op::DeleteRoute { vrf: main.vrf, dst: Prefix::all(main.family) };
        ((rule::set_default(main, up), delete), BLACK_HOLE)
    } else {
        let filter = rule::filter("override", priority::TOP, rule::whole(main), up);
        (rule::set_and_delete(filter), &[Kind::Loop, Kind::BlackHole][..])
    };
    (switch, vec![(vec![set], kinds), (vec![delete], SAFE)])
}
