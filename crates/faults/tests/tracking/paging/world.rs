//! A small fabric that is broken and mended at random. It has so few headers that each can be followed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_ledger::{Batch, Entry, Ledger, LedgerMachine, Placed, Rules, Settings};
use hopcheck_log::Machine;
use hopcheck_model::input::Input;
use hopcheck_model::{
    Change, Edit, Expect, Header, Judgement, Kind, Match, Network, Op, Position, Prefix, Scope,
    Seq, Step, SwitchId, Targets, VrfId, Waiver, json,
};
use hopcheck_oracle::Oracle;
use rand::prelude::*;
use serde_json::{Value, json};

const NETWORK: &str = r#"{"switches": [{"name": "tor1", "edge_ports": ["h", "h2"]},
    {"name": "tor2", "edge_ports": ["h", "h2"]},
    {"name": "spine1", "transit": true}, {"name": "spine2", "transit": true}],
    "links": [["tor1", "up1", "spine1", "t1"], ["tor1", "up2", "spine2", "t1"],
              ["tor2", "up1", "spine1", "t2"], ["tor2", "up2", "spine2", "t2"]]}"#;
pub const SWITCHES: [&str; 4] = ["tor1", "tor2", "spine1", "spine2"];
const HOST_PORTS: [&str; 2] = ["h", "h2"];
/// tor1 has the first four addresses, and tor2 the next four.
const PREFIXES: [&str; 9] = [
    "10.0.0.0/29",
    "10.0.0.0/30",
    "10.0.0.4/30",
    "10.0.0.0/31",
    "10.0.0.2/31",
    "10.0.0.4/31",
    "10.0.0.6/31",
    "10.0.0.3",
    "10.0.0.5",
];
pub const LINK_SUBNETS: [&str; 2] = ["10.0.0.0", "10.0.0.4"];
/// tor1 may translate it into one of tor2's.
pub const OUTSIDE: &str = "10.0.0.8";
/// By the log's dates, steps are this far apart.
const STEP_US: u64 = 2_000_000;

pub struct World {
    pub rng: StdRng,
    pub oracle: Oracle,
    pub waivers: Vec<Waiver>,
    /// As the log has them, with those that have ended.
    granted: Vec<Waiver>,
    /// Whether host ports go down and up, while other harm comes and goes.
    pub has_flaps: bool,
    /// Whether prefixes also move between racks, and filters, groups and resyncs come in.
    pub is_varied: bool,
    /// The rack whose host port is down.
    down: Option<&'static str>,
    engine: Engine,
    targets: Targets,
    machine: LedgerMachine,
    _dir: tempfile::TempDir,
    entries: u64,
    seqs: BTreeMap<SwitchId, u64>,
    /// What takes back each step that hasn't been.
    undos: Vec<Step>,
}

pub fn headers() -> impl Iterator<Item = Header> {
    let hosts = (0..=8).map(|it| format!("10.0.0.{it}").parse::<Prefix>().unwrap());
    hosts.map(|it| Header::to(VrfId(0), it.family(), it.bits()))
}

/// Retention drops whatever nothing holds.
pub fn forgetful() -> Settings {
    let (time, rewind) = (Duration::ZERO, Duration::ZERO);
    Settings { changes: 0, time, rewind, segment_bytes: 3000, ..Settings::default() }
}

pub fn route(dst: &str, action: Value) -> Value {
    json!({"op": "set_route", "dst": dst, "action": action})
}

/// Its id is its destination.
pub fn null_filter(dst: &str) -> Value {
    json!({"op": "set_filter", "id": dst, "priority": 1, "match": {"dst": dst}, "action": "discard"})
}

pub fn unroute(dst: &str) -> Value {
    json!({"op": "delete_route", "dst": dst})
}

pub fn port(name: &str, up: bool) -> Vec<Value> {
    vec![json!({"op": "set_port", "port": name, "up": up})]
}

pub fn change(network: &Network, switch: &str, ops: Vec<Value>) -> Change {
    let line = json!({"switch": switch, "ops": ops}).to_string();
    json::parse_proposal(network, line.as_bytes()).unwrap()
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self::with(seed, Settings::default())
    }

    pub fn with(seed: u64, settings: Settings) -> Self {
        let network = Arc::new(json::parse_network(NETWORK.as_bytes()).unwrap());
        let mut base = Vec::new();
        for (rack, dst) in [(1, PREFIXES[1]), (2, PREFIXES[2])] {
            let link =
                json!({"op": "set_local", "id": "l", "dst": LINK_SUBNETS[rack - 1], "link": true});
            base.push((SWITCHES[rack - 1], vec![route(dst, json!({"ports": ["h"]})), link]));
            base.push((SWITCHES[2 - rack], vec![route(dst, json!({"ports": ["up1", "up2"]}))]));
            let down = route(dst, json!({"ports": [format!("t{rack}")]}));
            base.extend(SWITCHES[2..].iter().map(|&spine| (spine, vec![down.clone()])));
        }
        if seed.is_multiple_of(3) {
            let translation = json!({"set": {"dst": "10.0.0.6"}, "ports": ["up1"]});
            base.push(("tor1", vec![route(OUTSIDE, translation)]));
            base.push(("tor2", vec![route(OUTSIDE, "deny".into())]));
        }
        Self::of(network, base, seed, settings)
    }

    /// Another network, for a test that makes its own steps.
    pub fn of(
        network: Arc<Network>,
        base: Vec<(&str, Vec<Value>)>,
        seed: u64,
        settings: Settings,
    ) -> Self {
        let (mut rules, mut targets) = (Rules::default(), Targets::default());
        let mut engine = Engine::new(network.clone(), Scope::everything());
        let mut oracle = Oracle::new(network.clone());
        for Change { switch, ops, .. } in base.into_iter().map(|it| change(&network, it.0, it.1)) {
            ops.iter().for_each(|op| rules.push(switch, op));
            targets.note(&ops);
            engine.load(switch, &ops);
            oracle.load(switch, &ops);
        }
        engine.finish_load();
        let start = [Entry::Start(network), Entry::BaseBegin { load: 1 }];
        let (_dir, machine) = crate::store_with(
            [start, [Entry::BaseRules(rules), Entry::BaseDone]].concat(),
            settings,
        );
        let (rng, (waivers, seqs, undos)) = (StdRng::seed_from_u64(seed), Default::default());
        Self {
            rng,
            oracle,
            waivers,
            granted: Vec::new(),
            has_flaps: false,
            is_varied: false,
            down: None,
            engine,
            targets,
            machine,
            _dir,
            entries: 4,
            seqs,
            undos,
        }
    }

    pub fn ledger(&self) -> Ledger {
        self.machine.ledger()
    }

    pub fn inverse(&self, step: &Step) -> Step {
        self.engine.inverse(step)
    }

    /// Whether an audit would list a fault for the header.
    pub fn has_faults(&mut self, header: &Header) -> bool {
        !self.engine.faults_of(header).unwrap().is_empty()
    }

    /// With those that have ended.
    pub fn all_waivers(&self) -> Vec<Waiver> {
        let has_ended = |own: &Waiver| self.waivers.iter().all(|it| it.id != own.id);
        self.granted.iter().map(|it| Waiver { has_ended: has_ended(it), ..it.clone() }).collect()
    }

    /// Grants a waiver, or ends one.
    pub fn toggle_waiver(&mut self, now_ms: u64) {
        if self.rng.random_ratio(self.waivers.len().min(2) as u32, 2) {
            self.waivers.remove(self.rng.random_range(..self.waivers.len()));
            return;
        }
        let expect = self.random_expect();
        self.waive(expect, now_ms);
    }

    pub fn waive(&mut self, expect: Expect, now_ms: u64) {
        let waiver = Waiver {
            id: self.rng.next_u64().to_string().into(),
            expect,
            reason: String::new(),
            after: self.ledger().head().position,
            granted_us: now_ms * 1000,
            expires_us: u64::MAX / 2,
            granted_by: None,
            withdrawn_by: None,
            purpose: hopcheck_model::Purpose::Findings,
            has_ended: false,
        };
        self.waivers.push(waiver.clone());
        self.granted.push(waiver);
        self.log_waivers();
    }

    /// Those that are no longer in force ended with the last step.
    fn log_waivers(&mut self) {
        let now_us = self.ledger().head().position.0 * STEP_US;
        for waiver in self.granted.iter_mut().filter(|it| !self.waivers.contains(it)) {
            waiver.expires_us = waiver.expires_us.min(now_us);
        }
        self.log(Entry::value("waivers", 4, &self.granted));
    }

    /// It must be recorded next.
    pub fn random_step(&mut self) -> Step {
        if self.has_flaps && self.rng.random_ratio(if self.down.is_some() { 2 } else { 1 }, 4) {
            let rack = self.down.unwrap_or(SWITCHES[self.rng.random_range(..2usize)]);
            let ops = port("h", self.down.is_some());
            self.down = self.down.xor(Some(rack));
            return change(self.oracle.network(), rack, ops).into();
        }
        match self.rng.random_ratio(self.undos.len().min(4) as u32, 5) {
            true => self.random_mend(),
            false if self.is_varied && self.rng.random_bool(0.5) => self.random_oddity(),
            false if self.has_flaps && self.rng.random_ratio(4, 5) => self.random_loss(),
            false => self.random_harm(),
        }
    }

    pub fn submit(&mut self, switch: &str, ops: Vec<Value>) -> Judgement {
        self.record(change(self.oracle.network(), switch, ops).into()).1
    }

    /// With an `expect` for the black holes of a match.
    pub fn submit_expecting(&mut self, switch: &str, ops: Vec<Value>, matching: Value) {
        assert!(self.submit_with_expect(switch, ops, matching).is_expected());
    }

    /// The same, for a step that may be safe.
    pub fn submit_with_expect(
        &mut self,
        switch: &str,
        ops: Vec<Value>,
        matching: Value,
    ) -> Judgement {
        let text = json!({"kind": "black_hole", "match": matching}).to_string();
        let expect = json::parse_expect(self.oracle.network(), text.as_bytes()).unwrap();
        let judgement = self.submit_with(switch, ops, Some(expect));
        assert!(judgement.is_expected() || judgement.is_safe(), "{judgement:?}");
        judgement
    }

    pub fn submit_with(
        &mut self,
        switch: &str,
        ops: Vec<Value>,
        expect: Option<Expect>,
    ) -> Judgement {
        let mut own = change(self.oracle.network(), switch, ops);
        own.expect.extend(expect);
        self.record(own.into()).1
    }

    pub fn declare(&mut self, intent: &Value) {
        let input = Input::new("the intent", std::io::Cursor::new(intent.to_string())).unwrap();
        let intents = json::read_intents(self.oracle.network(), input).unwrap();
        self.record(Step { intents: Some(intents.into()), ..Step::default() });
    }

    pub fn edit(&mut self, edits: Vec<Edit>, expect: Vec<Expect>) -> Judgement {
        self.record(Step { edits, expect, ..Step::default() }).1
    }

    /// Returns the step without the waivers, and its verdict.
    pub fn record(&mut self, own: Step) -> (Step, Judgement) {
        if !self.granted.is_empty() {
            self.log_waivers();
        }
        let mut step = own.clone();
        for change in &mut step.changes {
            let seq = self.seqs.entry(change.switch).or_default();
            *seq += 1;
            change.seq = Seq(*seq);
        }
        step.expect.extend(self.waivers.iter().map(|it| it.expect.clone()));
        step.entangled = self.targets.note_step(&step);
        let (position, judgement) =
            (self.ledger().head().position.next(), self.engine.judge(&step));
        self.oracle.apply(&step);
        let own = Step { entangled: step.entangled, ..own };
        let steps = vec![Placed { position, step: Arc::new(step), stamp: None }];
        self.log(Entry::Batch(Batch { unix_us: position.0 * STEP_US, steps }));
        let exception: Option<(Position, _)> =
            (!judgement.is_safe()).then(|| (position, judgement.clone()));
        self.log(Entry::Verdicts { through: position, exceptions: Vec::from_iter(exception) });
        (own, judgement)
    }

    pub fn log(&mut self, entry: Entry) {
        self.entries += 1;
        self.machine.apply(self.entries, entry.encode()).unwrap();
    }

    fn random_expect(&mut self) -> Expect {
        let kind = if self.rng.random_ratio(1, 4) { "loop" } else { "black_hole" };
        let dst = PREFIXES.choose(&mut self.rng).unwrap();
        let matching = if self.rng.random_ratio(1, 8) { json!({}) } else { json!({"dst": dst}) };
        let text = json!({"kind": kind, "match": matching}).to_string();
        json::parse_expect(self.oracle.network(), text.as_bytes()).unwrap()
    }

    /// Takes back the last harm, or one operation of it.
    fn random_mend(&mut self) -> Step {
        let mut undo = self.undos.pop().expect("there is one");
        if let Some(change) = undo.changes.first_mut().filter(|it| it.ops.len() > 1) {
            let one = change.ops.remove(self.rng.random_range(..change.ops.len()));
            let part = Change::new(change.switch, Seq(0), vec![one]);
            self.undos.push(undo);
            return part.into();
        }
        undo
    }

    /// One that pages for nothing by itself: it is expected, or of a rack whose port is down.
    fn random_loss(&mut self) -> Step {
        let (network, rng) = (self.oracle.network().clone(), &mut self.rng);
        let (any, dst) = (*SWITCHES.choose(rng).unwrap(), PREFIXES[1..].choose(rng).unwrap());
        let ways = [route(dst, "discard".into()), route(dst, json!({"ports": []})), unroute(dst)];
        let op = ways.choose(rng).unwrap().clone();
        let mut step = Step::from(change(&network, self.down.unwrap_or(any), vec![op]));
        let matching = Match::route(VrfId(0), dst.parse().unwrap());
        let expect = Expect { kind: Kind::BlackHole, matching, intent: None };
        step.changes[0].expect.extend(self.down.is_none().then_some(expect));
        self.undos.push(self.engine.inverse(&step));
        step
    }

    fn random_oddity(&mut self) -> Step {
        let (network, ledger) = (self.oracle.network().clone(), self.ledger());
        let rng = &mut self.rng;
        let (rack, dst) = (SWITCHES[rng.random_range(..2usize)], PREFIXES.choose(rng).unwrap());
        let group = |ports: &[&str]| json!({"op": "set_group", "id": "g", "ports": ports});
        let (switch, ops) = match rng.random_range(0..8) {
            0 | 1 => (rack, vec![route(dst, json!({"ports": [HOST_PORTS.choose(rng)]}))]),
            2 => (*SWITCHES.choose(rng).unwrap(), vec![null_filter(dst)]),
            3 => (rack, port(HOST_PORTS.choose(rng).unwrap(), false)),
            4 => (rack, vec![route(dst, json!({"group": "g"}))]),
            5 | 6 => (rack, vec![group([&[][..], &["h2"], &["up1"]].choose(rng).unwrap())]),
            _ => (*SWITCHES.choose(rng).unwrap(), Vec::new()),
        };
        let mut own = change(&network, switch, ops);
        if own.ops.is_empty() {
            // A resync that leaves some routes out.
            let mut tables = ledger.switch_tables(own.switch, ledger.head().position).unwrap();
            tables
                .routes
                .retain(|(_, dst), _| *dst == OUTSIDE.parse().unwrap() || rng.random_bool(0.7));
            own.ops = [vec![Op::Clear], tables.to_ops()].concat();
        }
        if self.rng.random_ratio(1, 3) {
            own.expect.push(self.random_expect());
        }
        let step = Step::from(own);
        self.undos.push(self.engine.inverse(&step));
        step
    }

    /// Some of it mends part of an earlier harm, or takes the place of its rules.
    fn random_harm(&mut self) -> Step {
        let (network, rng) = (self.oracle.network().clone(), &mut self.rng);
        let any = *SWITCHES.choose(rng).unwrap();
        let switch = self.down.filter(|_| rng.random_bool(0.5)).unwrap_or(any);
        let ports = if switch.starts_with("tor") { ["up1", "up2"] } else { ["t1", "t2"] };
        let mut dsts = PREFIXES;
        dsts.shuffle(rng);
        let count = rng.random_range(1..=2);
        let ops = dsts[..count].iter().map(|dst| match rng.random_range(0..12) {
            0..3 => route(dst, "discard".into()),
            3..5 => json!({"op": "delete_route", "dst": dst}),
            5 => route(dst, json!({"ports": []})),
            6 => json!({"op": "set_port", "port": ports.choose(rng), "up": false}),
            _ => route(dst, json!({"ports": [ports.choose(rng)]})),
        });
        let mut step = Step::from(change(&network, switch, ops.collect()));
        if let Some(link) = network.links().choose(rng).filter(|_| rng.random_ratio(1, 8)) {
            step.edits.push(Edit::RemoveLink(link.map(|(switch, port)| (switch, port.clone()))));
        }
        if self.rng.random_ratio(if self.has_flaps { 2 } else { 1 }, 4) {
            let expect = self.random_expect();
            step.changes[0].expect.push(expect);
        }
        self.undos.push(self.engine.inverse(&step));
        step
    }
}
