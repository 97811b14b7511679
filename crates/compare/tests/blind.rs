//! A step that passes beside blind switches is safe whatever tables those really have.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_compare::{Case, Features, Shards, Way, random_case};
use hopcheck_engine::{Blind, Depth, Engine, Settings};
use hopcheck_model::{Action, Expect, Filter, Kind, Match, Name, Op, Prefix, Stage, Step};
use hopcheck_model::{Network, Rewrite, Scope, SwitchId, VrfId};
use hopcheck_oracle::Oracle;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const TRUE_TABLES: usize = 12;

/// The first so many, unless `HOPCHECK_SEEDS=FIRST..LAST` names others.
fn seeds(count: u64) -> impl ParallelIterator<Item = u64> {
    let named = std::env::var("HOPCHECK_SEEDS").ok().map(|seeds| {
        let (first, last) = seeds.split_once("..").unwrap();
        first.parse().unwrap()..last.parse().unwrap()
    });
    named.unwrap_or(0..count).into_par_iter()
}

/// Draws what a blind switch has done unseen, aimed at the addresses of one step.
struct Unseen<'a> {
    rng: ChaCha8Rng,
    network: &'a Network,
    destinations: Vec<(VrfId, Prefix)>,
    rewrites: &'a [Action],
}

impl Unseen<'_> {
    fn ports(&mut self, switch: SwitchId) -> Vec<Name> {
        let count = self.rng.random_range(1..=3);
        self.network.switch(switch).ports.keys().cloned().choose_multiple(&mut self.rng, count)
    }

    fn action(&mut self, switch: SwitchId) -> Action {
        match self.rng.random_range(0..10) {
            0 => Action::Deliver,
            1 => Action::Deny,
            2 => Action::Discard,
            3 | 4 => self.rewrites.choose(&mut self.rng).cloned().unwrap_or(Action::Deliver),
            _ => Action::Ports(self.ports(switch).iter().collect()),
        }
    }

    fn op(&mut self, switch: SwitchId, number: usize) -> Op {
        let &(vrf, dst) = self.destinations.choose(&mut self.rng).unwrap();
        let (ports, action) = (self.ports(switch), self.action(switch));
        let filter = |stage, action| {
            let (id, matching) = (format!("unseen{number}").into(), Match::route(vrf, dst));
            let ports = Some(ports.iter().collect());
            Op::SetFilter(Arc::new(Filter { id, stage, priority: 1000, ports, matching, action }))
        };
        match (self.rng.random_range(0..8), ports.first()) {
            (0, _) => filter(Stage::In, action),
            (1, _) => filter(Stage::Out, Action::Deny),
            (2, Some(port)) => Op::SetPort { port: port.clone(), up: self.rng.random() },
            _ => Op::SetRoute { vrf, dst, action },
        }
    }

    fn ops(&mut self, switch: SwitchId) -> Vec<Op> {
        let mut ops = Vec::from_iter(self.rng.random_bool(0.5).then_some(Op::Clear));
        if self.rng.random_bool(0.5) {
            let ports = self.network.switch(switch).ports.keys();
            ops.extend(ports.map(|port| Op::SetPort { port: port.clone(), up: true }));
        }
        ops.extend((0..self.rng.random_range(1..8)).map(|number| self.op(switch, number)));
        ops
    }
}

/// An `expect` speaks of a packet as it comes to the change, which a rewrite would blur.
fn with_expects(step: &Step, has_rewrites: bool) -> Step {
    let mut step = step.clone();
    for change in &mut step.changes {
        change.expect.retain(|it| !has_rewrites || it.matching == Match::ANY);
    }
    step
}

#[derive(Default)]
struct Counts {
    /// Steps that pass with no blind switch.
    safe: usize,
    passed: usize,
    wrong: Vec<String>,
}

fn try_case(seed: u64, case: &Case) -> Counts {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut oracle, mut counts) = (case.oracle(), Counts::default());
    let mut shards = Shards::new("in shards", case, Settings::default(), &case.cuts);
    let base = || case.base.iter().flat_map(|line| &line.ops);
    let all = || base().chain(case.turns.iter().flat_map(|it| it.step.ops()).map(|(_, op)| op));
    let has_rewrites = all().any(|op| op.rewrite().is_some());
    let has_intents = !case.intents.is_empty();
    // An intent speaks of a packet as it enters, so beside one a blind switch only tunnels.
    let is_plain_tunnel = |it: &Rewrite| !it.decap && it.set == Default::default();
    let rewrites = base().filter_map(|op| op.rewrite());
    let rewrites = rewrites.filter(|it| !has_intents || is_plain_tunnel(it));
    let rewrites = Vec::from_iter(rewrites.map(|it| Action::Rewrite(it.clone())));
    let routes = Vec::from_iter(BTreeSet::from_iter(base().filter_map(Op::route)));
    for (number, turn) in case.turns.iter().enumerate() {
        let step = with_expects(&turn.step, has_rewrites);
        let network = oracle.network().clone();
        let count = rng.random_range(1..=2);
        let mut blind = network.switches().map(|(id, _)| id).choose_multiple(rng, count);
        blind.sort();
        counts.safe += usize::from(shards.passes_beside(&step, &[]));
        if shards.passes_beside(&step, &blind) {
            counts.passed += 1;
            let own = Vec::from_iter(step.ops().filter_map(|(_, op)| op.route()));
            let others = routes.choose_multiple(rng, if own.is_empty() { 6 } else { 1 }).copied();
            let mut destinations = Vec::from_iter(own.iter().copied().chain(others));
            destinations.retain(|(vrf, _)| network.has_vrf(*vrf));
            let rng = ChaCha8Rng::from_rng(rng);
            let mut unseen = Unseen { rng, network: &network, destinations, rewrites: &rewrites };
            let tries = if unseen.destinations.is_empty() { 0 } else { TRUE_TABLES };
            let wrong = (0..tries).find_map(|_| unsafe_truth(&oracle, &step, &blind, &mut unseen));
            counts.wrong.extend(wrong.map(|it| format!("seed {seed}, turn {number}: {it}")));
        }
        if turn.way != Way::DryRun {
            oracle.apply(&step);
            shards.apply(&step);
        }
    }
    counts
}

fn unsafe_truth(
    recorded: &Oracle,
    step: &Step,
    blind: &[SwitchId],
    unseen: &mut Unseen,
) -> Option<String> {
    let tables = Vec::from_iter(blind.iter().map(|&switch| (switch, unseen.ops(switch))));
    let mut truth = recorded.clone();
    tables.iter().for_each(|(switch, ops)| truth.load(*switch, ops));
    let judgement = truth.judge(step);
    judgement.unexpected.then(|| format!("{step:?}\nbeside {tables:?}\nhas {judgement:?}"))
}

/// At least `least_share` of the safe steps must pass, although these networks are tiny.
fn check(count: u64, features: Features, least_share: f64) {
    let all: Vec<_> = seeds(count).map(|it| try_case(it, &random_case(it, features))).collect();
    let (safe, passed) = all.iter().fold((0, 0), |sum, it| (sum.0 + it.safe, sum.1 + it.passed));
    let wrong = Vec::from_iter(all.iter().flat_map(|it| &it.wrong));
    println!("{passed} of {safe} safe steps passed, and {} of those wrongly", wrong.len());
    assert!(wrong.is_empty(), "{}", wrong.iter().min_by_key(|it| it.len()).unwrap());
    assert!(passed as f64 >= least_share * safe as f64);
}

#[test]
fn with_routes_filters_intents_and_edits() {
    check(400, Features { no_rewrites: true, ..Features::default() }, 0.4);
}

#[test]
fn in_fabrics_that_work() {
    check(40, Features { tiers: true, ..Features::default() }, 0.4);
}

#[test]
fn with_tunnels_and_other_rewrites() {
    check(150, Features { only_rewrites: true, ..Features::default() }, 0.2);
}

/// `x` withdraws a prefix, and expects these kinds. `e` sends it both there and to `spine`. `rack` sends it
/// to `x`, and nothing sends it to `rack`. The other operations are `k`'s, which `rack` has a link to.
fn withdrawal_passes(kinds: &[Kind], blind: &[&str], ops: &str) -> bool {
    let route = |switch, action| {
        let op = format!(r#"{{"op":"set_route","dst":"10.0.0.0/8","action":{action}}}"#);
        format!(r#"base {{"switch":"{switch}","ops":[{op}]}}"#)
    };
    let lines = [
        r#"network {"switches":[{"name":"e"},{"name":"rack"},{"name":"spine","transit":true},
        {"name":"x","transit":true},{"name":"k","transit":true}],"links":[["e","x","x","e"],
        ["e","spine","spine","e"],["rack","x","x","rack"],["rack","k","k","rack"],["k","o","k","i"]]}"#
            .replace('\n', ""),
        route("e", r#"{"ports":["x","spine"]}"#),
        route("rack", r#"{"ports":["x"]}"#),
        route("spine", r#""deliver""#),
        route("x", r#""deliver""#),
        format!(r#"base {{"switch":"k","ops":[{ops}]}}"#),
        "turn Judge".into(),
        route("x", r#""discard""#).replace("base {", r#"change {"seq":1,"#),
    ];
    let case: Case = lines.join("\n").parse().unwrap();
    let mut step = case.turns[0].step.clone();
    let expect = |&kind| Expect { kind, matching: Match::ANY, intent: None };
    step.changes[0].expect = kinds.iter().map(expect).collect();
    let blind = Vec::from_iter(blind.iter().map(|it| case.network.switch_id(it).unwrap()));
    Shards::new("whole", &case, Settings::default(), &[]).passes_beside(&step, &blind)
}

#[test]
fn an_expected_black_hole_covers_no_loop_that_a_blind_switch_may_lead_to() {
    let (loss, both) = ([Kind::BlackHole], [Kind::BlackHole, Kind::Loop]);
    let round = r#"{"op":"set_route","dst":"10.0.0.0/8","action":{"ports":["o"]}}"#;
    for (blind, ops) in [(&["spine"][..], ""), (&["rack"], round), (&["rack", "k"], "")] {
        assert!(withdrawal_passes(&loss, &[], ops));
        assert!(!withdrawal_passes(&loss, blind, ops), "{blind:?}");
        assert!(withdrawal_passes(&both, blind, ops), "{blind:?}");
    }
    // Whatever the rack does, nothing can go round.
    assert!(withdrawal_passes(&loss, &["rack"], ""));
}

/// Each alarm that is called sure beside a blind switch, and whether it stands if that delivers everything.
/// Such tables make every header wanted and have no old fault to hide a new one, so it must.
fn sure_alarms(seed: u64, case: &Case) -> Vec<(String, bool)> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut oracle = Oracle::new(case.network.clone());
    let mut engine = Engine::new(case.network.clone(), Scope::everything());
    for line in &case.base {
        oracle.load(line.switch, &line.ops);
        engine.load(line.switch, &line.ops);
    }
    engine.finish_load();
    let (id, matching, action) = ("all".into(), Match::ANY, Action::Deliver);
    let all = Filter { id, stage: Stage::In, priority: 0, ports: None, matching, action };
    let (delivers, mut alarms) = ([Op::Clear, Op::SetFilter(all.into())], Vec::new());
    for (number, turn) in case.turns.iter().enumerate() {
        let step = Step { intents: None, ..turn.step.clone() };
        let switches = oracle.network().switches().map(|(id, _)| id);
        let unchanged = switches.filter(|&id| step.changes.iter().all(|it| it.switch != id));
        for switch in unchanged.choose_multiple(rng, 2) {
            let (blind, undo) =
                (Blind { switches: vec![switch], may_tunnel: false }, engine.inverse(&step));
            let (judgement, met) = engine.judge_and_meet(&step, Depth::Verdict, &blind);
            engine.apply(&undo);
            if judgement.unexpected && met.is_none() {
                let mut truth = oracle.clone();
                truth.load(switch, &delivers);
                let story = format!("seed {seed}, turn {number}, beside {switch:?}: {judgement:?}");
                alarms.push((story, truth.judge(&step).unexpected));
            }
        }
        if turn.way != Way::DryRun {
            oracle.apply(&step);
            engine.apply(&step);
        }
    }
    alarms
}

#[test]
fn a_sure_alarm_stands_if_the_blind_switch_delivers() {
    let case = |seed| random_case(seed, Features { no_rewrites: true, ..Features::default() });
    let all: Vec<_> = seeds(300).flat_map(|it| sure_alarms(it, &case(it))).collect();
    let wrong = Vec::from_iter(all.iter().filter(|(_, stands)| !stands).map(|(story, _)| story));
    println!("{} alarms were sure, and {} of those wrongly", all.len(), wrong.len());
    assert!(wrong.is_empty(), "{}", wrong.iter().min_by_key(|it| it.len()).unwrap());
    assert!(all.len() >= 5 * seeds(300).count());
}
