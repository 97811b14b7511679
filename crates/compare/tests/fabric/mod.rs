//! A fabric that works, for tests to add rules to.

#![allow(dead_code, reason = "each test file uses a part")]

use hopcheck_compare::Case;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Scope, json};
use serde_json::{Value, json};

pub fn route(dst: &str, action: Value) -> Value {
    json!({"op": "set_route", "dst": dst, "action": action})
}

pub fn out(port: &str) -> Value {
    json!({"ports": [port]})
}

pub fn filter(id: &str, priority: usize, matching: Value, action: Value) -> Value {
    json!({"op": "set_filter", "id": id, "priority": priority, "match": matching, "action": action})
}

pub fn with(mut op: Value, key: &str, value: impl Into<Value>) -> Value {
    op[key] = value.into();
    op
}

/// None is a rack's.
pub fn subnet(number: usize) -> String {
    format!("{}.{}.{}.0/24", 11 + number / 65536, number / 256 % 256, number % 256)
}

/// Leaf `N` has 10.0.`N`.0/24 behind its port `h`, and a spare edge port `g`. A link's port is named after
/// its peer. All VRFs but the first are empty.
pub fn fabric(leaves: usize, spines: usize, vrfs: usize) -> Case {
    fabric_with_ports(leaves, spines, vrfs, 0)
}

/// Each leaf has so many more edge ports, from `p0` on.
pub fn fabric_with_ports(leaves: usize, spines: usize, vrfs: usize, ports: usize) -> Case {
    let names = |stem, count| Vec::from_iter((0..count).map(|it| format!("{stem}{it}")));
    let (leaves, spines, mut vrfs) =
        (names("leaf", leaves), names("spine", spines), names("vrf", vrfs));
    vrfs[0] = "default".into();
    let edges = [vec!["h".into(), "g".into()], names("p", ports)].concat();
    let switches = leaves.iter().map(|it| json!({"name": it, "edge_ports": edges}));
    let switches = switches.chain(spines.iter().map(|it| json!({"name": it, "transit": true})));
    let links = leaves.iter().flat_map(|a| spines.iter().map(move |b| [a, b, b, a]));
    let mut case = empty(
        json!({"vrfs": vrfs, "switches": Vec::from_iter(switches), "links": Vec::from_iter(links)}),
    );
    let rack = |number| format!("10.{}.{}.0/24", number / 256, number % 256);
    for (number, leaf) in leaves.iter().enumerate() {
        add(
            &mut case,
            leaf,
            [route("10.0.0.0/8", json!({"ports": spines})), route(&rack(number), out("h"))],
        );
    }
    for spine in &spines {
        let racks = leaves.iter().enumerate().map(|(number, it)| route(&rack(number), out(it)));
        add(&mut case, spine, racks.chain([route("10.0.0.0/8", json!("discard"))]));
    }
    case
}

pub fn empty(network: Value) -> Case {
    format!("network {network}").parse().unwrap()
}

pub fn change(case: &Case, switch: &str, ops: impl IntoIterator<Item = Value>) -> Change {
    let line = json!({"switch": switch, "ops": Vec::from_iter(ops)});
    json::parse_proposal(&case.network, line.to_string().as_bytes()).unwrap()
}

/// To the base.
pub fn add(case: &mut Case, switch: &str, ops: impl IntoIterator<Item = Value>) {
    case.base.push(change(case, switch, ops));
}

pub fn loaded(case: &Case) -> Engine {
    let mut engine = Engine::new(case.network.clone(), Scope::everything());
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    engine
}
