//! Rewrites that give one header more forms than a graph may hold.

use std::sync::Arc;

use hopcheck_engine::{Engine, Settings};
use hopcheck_model::{Judgement, Kind, Reason, Scope, Step, json};
use hopcheck_oracle::Oracle;
use serde_json::{Value, json};

const HOST: &str = "10.1.2.9";
const WAYS: [&str; 4] = ["w1", "w2", "w3", "w4"];

fn route(dst: &str, action: Value) -> Value {
    json!({"op": "set_route", "dst": dst, "action": action})
}

fn out(ports: &[&str]) -> Value {
    json!({"ports": ports})
}

/// Acts on the host's packets that come by this way.
fn by_way(way: &str, action: Value) -> Value {
    json!({"op": "set_filter", "id": way, "priority": 1, "ports": [format!("from {way}")],
        "match": {"dst": HOST}, "action": action})
}

/// In each VRF but `last`, `m0` sends the host's packets down a row of switches. Each of those sets
/// a field by the link that they came by, and `m4` delivers them.
struct Maze {
    engine: Engine,
    oracle: Oracle,
}

impl Maze {
    fn new(vrfs: usize, settings: Settings) -> Self {
        let more = (1..vrfs).map(|it| format!("v{it}"));
        let vrfs = Vec::from_iter(["default".into()].into_iter().chain(more));
        let everywhere = |op: Value| {
            let within = |vrf: &String| {
                let mut op = op.clone();
                op["vrf"] = json!(vrf);
                op
            };
            Vec::from_iter(vrfs.iter().map(within))
        };
        let mut links = vec![json!(["m4", "back", "m0", "back"])];
        let mut base = vec![("m0".to_owned(), everywhere(route(HOST, out(&WAYS[..3]))))];
        for (place, field) in (1..).zip(["sport", "dport", "dscp", "proto"]) {
            let (from, to) = (format!("m{}", place - 1), format!("m{place}"));
            let onward = if place == 4 { json!("deliver") } else { out(&WAYS) };
            let mut ops = everywhere(route(HOST, onward));
            for (way, value) in WAYS.into_iter().zip(1..) {
                links.push(json!([from, way, to, format!("from {way}")]));
                ops.push(by_way(way, json!({"set": {field: value}})));
            }
            base.push((to, ops));
        }
        let row = (1..5).map(|it| json!({"name": format!("m{it}"), "transit": true}));
        let switches = Vec::from_iter(row.chain([json!({"name": "m0", "edge_ports": ["h"]})]));
        let vrfs = [&vrfs[..], &["last".into()]].concat();
        let network = json!({"vrfs": vrfs, "switches": switches, "links": links}).to_string();
        let network = Arc::new(json::parse_network(network.as_bytes()).unwrap());
        let settings = Settings { graph_limit: 8000, ..settings };
        let mut engine = Engine::with_settings(network.clone(), Scope::everything(), settings);
        engine.finish_load();
        let mut maze = Self { engine, oracle: Oracle::new(network) };
        base.into_iter().for_each(|(switch, ops)| maze.apply(&switch, ops));
        maze
    }

    fn step(&self, switch: &str, ops: Vec<Value>) -> Step {
        let line = json!({"switch": switch, "ops": ops}).to_string();
        json::parse_proposal(self.engine.network(), line.as_bytes()).unwrap().into()
    }

    fn apply(&mut self, switch: &str, ops: Vec<Value>) {
        let step = self.step(switch, ops);
        self.engine.apply(&step);
        self.oracle.apply(&step);
    }

    /// The kinds that a step which is too complex shows. Their witnesses must be true.
    fn suspects(&mut self, switch: &str, ops: Vec<Value>) -> Vec<Kind> {
        let step = self.step(switch, ops);
        let Judgement { violations, suspected, doubt, .. } = self.engine.judge(&step);
        assert_eq!(doubt, Some(Reason::TooComplex));
        let shown = [violations, suspected].concat();
        self.oracle.confirm(&step, &shown).unwrap();
        self.oracle.apply(&step);
        shown.iter().map(|it| it.kind).collect()
    }

    /// Those of an audit that is incomplete. Their witnesses must be true.
    fn causes(&mut self) -> Vec<String> {
        let audit = self.engine.audit();
        assert!(!audit.too_complex.is_empty());
        audit.faults.iter().for_each(|it| _ = self.oracle.confirm_standing(&it.witness).unwrap());
        audit.faults.into_iter().map(|it| it.cause).collect()
    }
}

#[test]
fn a_graph_that_is_too_large_hides_no_fault_of_another_class() {
    let mut maze = Maze::new(1, Settings::default());
    maze.apply("m0", vec![route("10.7.0.0/24", json!({"set": {"dscp": 46}, "ports": ["h"]}))]);
    let ops = vec![route(HOST, out(&WAYS)), route("10.7.0.0/24", json!("discard"))];
    assert_eq!(maze.suspects("m0", ops), [Kind::BlackHole]);
}

#[test]
fn nor_does_it_hide_a_fault_of_its_own_on_any_link() {
    for switch in ["m2", "m3", "m4"] {
        for way in WAYS {
            let mut maze = Maze::new(1, Settings::default());
            maze.apply("m0", vec![route(HOST, out(&WAYS))]);
            assert!(maze.causes().is_empty());
            let discards = by_way(way, json!("discard"));
            assert_eq!(maze.suspects(switch, vec![discards]), [Kind::BlackHole]);
            assert_eq!(maze.causes(), [format!("{switch} has a filter that discards")]);
        }
    }
}

#[test]
fn nor_a_loop_at_its_far_end() {
    let mut maze = Maze::new(1, Settings::default());
    assert_eq!(maze.suspects("m4", vec![route(HOST, out(&["back"]))]), [Kind::Loop]);
    assert_eq!(maze.causes(), ["packets go round m0, m1, m2, m3, m4"]);
}

#[test]
fn nor_a_broken_intent() {
    let (m0, m4) = (json!([{"switch": "m0"}]), json!([{"switch": "m4"}]));
    for (mut intent, switch, op) in [
        (json!({"must": "reach", "to": m4}), "m3", by_way("w4", json!("deny"))),
        (
            json!({"must": "not_reach", "to": [{"switch": "m3"}]}),
            "m3",
            by_way("w2", json!("deliver")),
        ),
        (json!({"must": "pass", "via": m4}), "m2", by_way("w3", json!("deliver"))),
    ] {
        let mut maze = Maze::new(1, Settings::default());
        maze.apply("m0", vec![route(HOST, out(&WAYS))]);
        (intent["id"], intent["from"], intent["match"]) =
            (json!("it"), m0.clone(), json!({"vrf": "default", "dst": HOST}));
        let parsed = json::parse_intent(maze.engine.network(), intent.to_string().as_bytes());
        let step = Step { intents: Some([parsed.unwrap()].into()), ..Step::default() };
        maze.engine.apply(&step);
        maze.oracle.apply(&step);
        assert!(maze.causes().is_empty(), "{intent}");
        assert!(maze.suspects(switch, vec![op]).contains(&Kind::Intent), "{intent}");
        assert!(maze.causes().contains(&"the intent it is broken".into()), "{intent}");
    }
}

#[test]
fn many_vrfs_with_such_a_graph_leave_work_for_the_audit_of_the_last() {
    let mut maze = Maze::new(150, Settings { step_work: 125_000, ..Settings::default() });
    let dead_end =
        json!({"op": "set_route", "vrf": "last", "dst": "20.0.0.0/8", "action": out(&["w1"])});
    maze.apply("m0", vec![dead_end]);
    assert_eq!(maze.causes(), ["m1 has no route"]);
}

fn odd(id: &str, fields: Value, action: Value) -> Value {
    let mut op = json!({"op": "set_filter", "id": id, "priority": 2, "match": fields});
    (op["action"], op["match"]["dst"]) = (action, json!(HOST));
    op
}

#[test]
fn nor_a_fault_that_only_one_combination_of_rewrites_meets() {
    for number in 0..64 {
        let [sport, dport, dscp] = [1, 4, 16].map(|it| 1 + number / it % 4);
        let mut maze = Maze::new(1, Settings::default());
        maze.apply("m0", vec![route(HOST, out(&WAYS))]);
        let fields = json!({"sport": sport, "dport": dport, "dscp": dscp, "src": "9.9.0.0/16"});
        maze.apply("m4", vec![odd("odd", fields, json!("discard"))]);
        assert_eq!(maze.causes(), ["m4 has a filter that discards"], "{number}");
    }
}

/// Such filters can pose any problem of constraints among the fields.
#[test]
#[should_panic = "left: []"]
fn known_issue_nor_one_that_only_a_packet_which_misses_several_filters_meets() {
    let mut maze = Maze::new(1, Settings::default());
    maze.apply("m0", vec![route(HOST, out(&WAYS))]);
    let fields = ["sport", "dport", "dscp"].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 4)]);
    let others = fields.flat_map(|(field, value)| {
        WAYS.into_iter().zip(1..).map(move |(way, proto)| {
            let id = format!("{field} {value} by {way}");
            let mut op = odd(&id, json!({field: value}), json!({"set": {"proto": proto}}));
            op["ports"] = json!([format!("from {way}")]);
            op
        })
    });
    let rest = odd("the rest", json!({}), json!("discard"));
    maze.apply("m4", others.chain([rest]).collect());
    assert_eq!(maze.causes(), ["m4 has a filter that discards"]);
}
