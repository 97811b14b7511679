//! Whatever an unmodelled rule really does, a step that passes with it has no unexpected finding, and
//! one that is unsafe has the findings that it is said to. And how much it leaves unknown is the same
//! in one shard as in several.

use hopcheck_compare::{Case, Features, Shards, Turn, Way, random_case};
use hopcheck_engine::{Ask, Engine, Settings};
use hopcheck_model::{Action, Change, Filter, Judgement, Kind, Match, Name, Op, Outcome, Scope};
use hopcheck_model::{Hook, PortSet, Prefix, Seq, Stage, Step, SwitchId, Unmodelled};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::json;
use std::collections::BTreeSet;

const SEEDS: u64 = 1500;
const REAL_RULES: usize = 3;

fn passes(judgement: &Judgement) -> bool {
    judgement.is_safe() || judgement.is_expected()
}

fn topics(judgement: &Judgement) -> Vec<(Kind, Option<Name>)> {
    judgement.violations.iter().map(|it| (it.kind, it.intent.clone())).collect()
}

/// The first so many, unless `HOPCHECK_SEEDS=FIRST..LAST` names others.
fn seeds(count: u64) -> impl ParallelIterator<Item = u64> {
    let named = std::env::var("HOPCHECK_SEEDS").ok().map(|seeds| {
        let (first, last) = seeds.split_once("..").unwrap();
        first.parse().unwrap()..last.parse().unwrap()
    });
    named.unwrap_or(0..count).into_par_iter()
}

fn with_rule(case: &Case, switch: SwitchId, op: Op) -> Case {
    let mut case = case.clone();
    case.base.push(Change::new(switch, Seq(0), vec![op]));
    case
}

fn by_engine(case: &Case) -> Vec<Judgement> {
    let mut engine = Engine::new(case.network.clone(), Scope::everything());
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    case.intents_step().inspect(|step| engine.apply(step));
    let mut deferring = engine.snapshot();
    let both_ways = |Turn { step, .. }: &Turn| {
        let (in_order, deferred) =
            (engine.judge(step), deferring.begin(step, Ask::default()).finish());
        let gist = |it: &Judgement| (topics(it), it.unexpected, it.doubt);
        assert_eq!(gist(&in_order), gist(&deferred.judgement), "it differs off the line");
        in_order
    };
    case.turns.iter().map(both_ways).collect()
}

/// What the rule really is.
#[derive(Clone, Copy, PartialEq)]
enum Really {
    /// The first filter of this stage, which is declared with no hook.
    First(Stage),
    /// Any filter or route, which is declared with its place.
    Hooked,
}

fn random_hook(case: &Case, switch: SwitchId, matching: &Match, rng: &mut impl Rng) -> Hook {
    let ports = case.network.switch(switch).ports.keys().choose_multiple(rng, 2);
    let ports = rng.random_bool(0.6).then(|| PortSet::from_iter(ports));
    let priority = *[-2, -1, 5, 7, 10, 11].choose(rng).unwrap();
    match (rng.random_range(0..3), matching.vrf.and(matching.dst)) {
        (0, Some(dst)) => Hook::Route { length: dst.enclosing().length() },
        (1, _) => Hook::Filter { stage: Stage::Out, priority, ports },
        _ => Hook::Filter { stage: Stage::In, priority, ports },
    }
}

/// How many steps passed, and how many were unknown.
fn try_seed(seed: u64, features: Features, really: Really) -> (usize, usize) {
    let mut case = random_case(seed, features);
    case.turns.retain(|turn| turn.way != Way::DryRun);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let routes = case.base.iter().flat_map(|line| &line.ops).filter_map(Op::route);
    let mut route = routes.choose(rng);
    if really == Really::Hooked && rng.random_bool(0.5) {
        let around = |dst: Prefix| Prefix::new(dst.family(), dst.bits(), dst.length() / 3);
        route = route.map(|(vrf, dst)| (vrf, around(dst)));
    }
    let matching = route.map_or(Match::ANY, |(vrf, dst)| Match::route(vrf, dst));
    let network = case.network.clone();
    let (switch, own) = network.switches().choose(rng).unwrap();
    let hook = match really {
        Really::First(stage) => Hook::Filter { stage, priority: i64::MAX, ports: None },
        Really::Hooked => random_hook(&case, switch, &matching, rng),
    };
    // A step that wrote the real route would change the unmodelled rule without saying so.
    let changes = case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes);
    for change in changes.filter(|it| it.switch == switch && matches!(hook, Hook::Route { .. })) {
        change.ops.retain(|op| op.route() != route);
    }
    let declared = (really == Really::Hooked).then(|| hook.clone());
    let rule = Unmodelled { id: "".into(), matching, hook: declared, why: String::new() };
    let answers = by_engine(&with_rule(&case, switch, Op::SetUnmodelled(rule.into())));
    for _ in 0..REAL_RULES {
        let ports = Action::Ports(own.ports.keys().choose_multiple(rng, 2).into_iter().collect());
        let actions = [ports.clone(), ports, Action::Deliver, Action::Deny, Action::Discard];
        let action = actions.choose(rng).unwrap().clone();
        let real = match hook.clone() {
            Hook::Filter { stage, priority, ports } => {
                let action = match action {
                    _ if stage == Stage::In => action,
                    Action::Deliver => Action::Permit,
                    _ => Action::Deny,
                };
                Op::SetFilter(
                    Filter { id: "".into(), stage, priority, ports, matching, action }.into(),
                )
            }
            Hook::Route { .. } => {
                route.map(|(vrf, dst)| Op::SetRoute { vrf, dst, action }).unwrap()
            }
        };
        let real = with_rule(&case, switch, real);
        let mut oracle = real.oracle();
        for (number, (turn, answer)) in real.turns.iter().zip(&answers).enumerate() {
            if passes(answer) {
                assert!(passes(&oracle.judge(&turn.step)), "{real}\nseed {seed}, turn {number}");
            } else if answer.outcome() == Outcome::Unsafe {
                let found = topics(&oracle.judge(&turn.step));
                let is_true = topics(answer).iter().all(|topic| found.contains(topic));
                assert!(is_true, "{real}\na false alarm for seed {seed}, turn {number}");
            } else {
                oracle.apply(&turn.step);
            }
        }
    }
    let unknown = answers.iter().filter(|it| it.outcome() == Outcome::Unknown).count();
    (answers.into_iter().filter(passes).count(), unknown)
}

#[test]
fn a_known_result_holds_whatever_the_rule_is() {
    let counts =
        seeds(SEEDS).map(|seed| try_seed(seed, Features::default(), Really::First(Stage::In)));
    let (passed, unknown) = counts.reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    assert!(passed > unknown && unknown > 1000, "{passed} passed, {unknown} unknown");
}

#[test]
fn even_if_only_packets_that_leave_a_tunnel_come_to_it() {
    try_seed(
        14277,
        Features { only_rewrites: true, ..Features::default() },
        Really::First(Stage::In),
    );
}

#[test]
fn and_if_it_acts_on_packets_as_a_rewrite_sends_them_out() {
    let features = Features { only_rewrites: true, ..Features::default() };
    let passed =
        seeds(SEEDS / 10).map(|seed| try_seed(seed, features, Really::First(Stage::Out)).0);
    assert!(passed.sum::<usize>() > 1000);
}

#[test]
fn and_wherever_it_stands_among_the_filters_and_routes() {
    let all = Features::default();
    let (rewrites, few_u_turns) =
        (Features { only_rewrites: true, ..all }, Features { few_u_turns: true, ..all });
    for (count, features) in [(SEEDS, all), (SEEDS / 5, rewrites), (SEEDS / 5, few_u_turns)] {
        let counts = seeds(count).map(|seed| try_seed(seed, features, Really::Hooked));
        let (passed, unknown) = counts.reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        assert!(passed > unknown && unknown > 100, "{passed} passed, {unknown} unknown");
    }
}

#[test]
fn a_rule_that_no_packet_comes_to_changes_no_verdict() {
    seeds(SEEDS / 3).for_each(|seed| {
        let mut case = random_case(seed, Features { no_intents: true, ..Features::default() });
        case.turns.retain(|turn| turn.way != Way::DryRun);
        let changes = case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes);
        changes.for_each(|change| change.ops.retain(|op| *op != Op::Clear));
        let switch =
            case.network.switches().choose(&mut ChaCha8Rng::seed_from_u64(seed)).unwrap().0;
        let (stage, matching) = ([Stage::In, Stage::Out][seed as usize % 2], Match::ANY);
        let (priority, ports) = match seed % 3 {
            0 => (i64::MAX, Some(PortSet::from_iter(["absent"]))),
            _ => (-100, None),
        };
        let above = Filter {
            id: "".into(),
            stage,
            priority: -99,
            ports: None,
            matching,
            action: Action::Permit,
        };
        let case = with_rule(&case, switch, Op::SetFilter(above.into()));
        let hook = Some(Hook::Filter { stage, priority, ports });
        let rule = Unmodelled { id: "".into(), matching, hook, why: String::new() };
        let ruled = by_engine(&with_rule(&case, switch, Op::SetUnmodelled(rule.into())));
        for (number, both) in ruled.iter().zip(&by_engine(&case)).enumerate() {
            let [with, without] = [both.0, both.1].map(|it| (it.outcome(), topics(it)));
            assert_eq!(with, without, "seed {seed}, turn {number}");
        }
    });
}

#[test]
fn rules_that_come_and_go_change_no_path() {
    seeds(SEEDS / 3).for_each(|seed| {
        let case = random_case(
            seed,
            Features { no_edits: true, tiers: seed % 8 == 0, ..Features::default() },
        );
        let (mut with, mut without) = (case.clone(), by_engine(&case).into_iter());
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        with.turns.clear();
        for turn in &case.turns {
            let switch = case.network.switches().choose(rng).unwrap().0;
            let (id, matching) = (Name::default(), Match::ANY);
            let hook = Some(random_hook(&case, switch, &matching, rng));
            let op = match rng.random_bool(0.5) {
                true => {
                    Op::SetUnmodelled(Unmodelled { id, matching, hook, why: String::new() }.into())
                }
                false => Op::DeleteUnmodelled { id },
            };
            let step = Step::from(Change::new(switch, Seq(0), vec![op]));
            with.turns.extend([Turn { way: Way::Judge, step }, turn.clone()]);
        }
        for (number, mut answer) in by_engine(&with).into_iter().skip(1).step_by(2).enumerate() {
            answer.violations.append(&mut answer.suspected);
            let [with, without] =
                [answer, without.next().unwrap()].map(|it| BTreeSet::from_iter(topics(&it)));
            assert_eq!(with, without, "seed {seed}, turn {number}");
        }
    });
}

fn with_two_rules(seed: u64, features: Features) -> Case {
    let mut case = random_case(seed, features);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let ops = case.base.iter().flat_map(|line| &line.ops);
    let matches = ops.filter_map(|op| match op {
        Op::SetFilter(filter) => Some(filter.matching),
        _ => op.route().map(|(vrf, dst)| Match::route(vrf, dst)),
    });
    for (number, matching) in matches.choose_multiple(rng, 2).into_iter().enumerate() {
        let switch = case.network.switches().choose(rng).unwrap().0;
        let hook = (seed % 2 == 1).then(|| random_hook(&case, switch, &matching, rng));
        let rule = Unmodelled { id: number.to_string().into(), matching, hook, why: String::new() };
        case = with_rule(&case, switch, Op::SetUnmodelled(rule.into()));
    }
    case
}

#[test]
fn weighing_every_class_gives_the_same_results() {
    let plain = Features { no_rewrites: true, no_intents: true, ..Features::default() };
    seeds(SEEDS).for_each(|seed| {
        let features = match seed / 2 % 8 {
            0 => Features::default(),
            1 => Features { only_rewrites: true, ..Features::default() },
            2 => Features { no_intents: false, ..plain },
            3 => Features { few_u_turns: true, ..plain },
            4 | 5 => Features { tiers: true, ..plain },
            6 => Features { rollouts: true, ..plain },
            _ => plain,
        };
        let case = with_two_rules(seed, features);
        let every_class = Settings { proof: None, sweeping: None, ..Settings::default() };
        let mut set_ups = [Settings::default(), Settings::tiny(), every_class]
            .map(|it| Shards::new("", &case, it, &[]));
        for (number, Turn { way, step }) in case.turns.iter().enumerate() {
            let answers = set_ups.each_mut().map(|it| it.judge(step, *way == Way::DryRun));
            let [sifted, listed, all] = answers.map(|it| (it.outcome(), topics(&it), passes(&it)));
            assert_eq!([&sifted, &listed], [&all; 2], "{case}\nseed {seed}, turn {number}");
        }
    });
}

/// What one shard says of each turn and what several do, with two unmodelled rules.
fn whole_and_cut_up(seed: u64, features: Features) -> Vec<[Judgement; 2]> {
    let case = with_two_rules(seed, features);
    let mut set_ups =
        [&[][..], &case.cuts].map(|cuts| Shards::new("", &case, Settings::default(), cuts));
    let judge = |Turn { way, step }: &Turn| {
        set_ups.each_mut().map(|shards| shards.judge(step, *way == Way::DryRun))
    };
    case.turns.iter().map(judge).collect()
}

/// Returns how many steps were unknown, and how many there were.
fn assert_shards_agree(
    seeds: impl ParallelIterator<Item = u64>,
    features: Features,
) -> (usize, usize) {
    let counts = seeds.map(|seed| {
        let answers = whole_and_cut_up(seed, features);
        for (number, both) in answers.iter().enumerate() {
            let [one, several] = both.each_ref().map(|it| (it.outcome(), topics(it), passes(it)));
            assert_eq!(one, several, "seed {seed}, turn {number}");
        }
        let unknown = answers.iter().filter(|[one, _]| one.outcome() == Outcome::Unknown);
        (unknown.count(), answers.len())
    });
    counts.reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
}

#[test]
fn the_result_does_not_depend_on_shards() {
    let features = Features { no_rewrites: true, no_intents: true, ..Features::default() };
    assert!(assert_shards_agree(seeds(SEEDS), features).0 > 1000);
}

#[test]
fn nor_does_it_with_intents() {
    let features = Features { no_rewrites: true, ..Features::default() };
    assert!(assert_shards_agree(seeds(SEEDS), features).0 > 1000);
}

#[test]
fn nor_with_rewrites_and_most_results_are_still_known() {
    let rewrites = Features { only_rewrites: true, ..Features::default() };
    let tenants = Features { tenants: true, ..Features::default() };
    for (count, features) in [(SEEDS / 5, rewrites), (SEEDS / 25, tenants)] {
        let (unknown, all) = assert_shards_agree(seeds(count), features);
        assert!(all / 10 < unknown && unknown < all / 3, "{unknown} of {all} were unknown");
    }
}

#[test]
fn nor_if_an_edit_comes_with_a_group_that_only_another_shard_uses() {
    let features = Features { only_rewrites: true, ..Features::default() };
    assert_shards_agree([7_000_296].into_par_iter(), features);
}

/// Only the rule can bring packets to `s`. Neither of its next hops leads to a mark, but they differ.
#[test]
fn an_uneven_fork_that_only_a_rule_may_lead_to_is_in_doubt() {
    let route = |ports: &str| json!({"op": "set_route", "dst": "0.0.0.0/0", "action": {"ports": Vec::from_iter(ports.split(' '))}});
    let deny = |dport: u16| json!({"op": "set_filter", "id": dport.to_string(), "priority": 1, "match": {"dport": dport}, "action": "deny"});
    let host =
        |it| json!({"op": "set_route", "dst": format!("10.0.0.{it}"), "action": {"ports": ["h"]}});
    let switches = ["s", "a", "b", "x"].map(|it| json!({"name": it, "transit": true, "edge_ports": Vec::from_iter((it == "x").then_some("h"))}));
    let links = [["e", "s"], ["e", "x"], ["s", "a"], ["s", "b"], ["a", "x"], ["b", "x"]]
        .map(|[a, b]| [a, b, b, a]);
    let switches = [&switches[..], &[json!({"name": "e"})]].concat();
    let mut lines = vec![format!("network {}", json!({"switches": switches, "links": links}))];
    for (switch, ops) in [
        ("e", vec![route("x")]),
        ("s", vec![route("a")]),
        ("a", vec![route("x")]),
        ("b", vec![route("x"), deny(10), deny(12), deny(14)]),
        ("x", vec![route("h")]),
        // With so many prefixes inside it, the default route isn't proved afresh at once.
        ("x", (0..20).map(host).collect()),
    ] {
        lines.push(format!("base {}", json!({"switch": switch, "ops": ops})));
    }
    lines.push(format!(
        "turn Judge\nchange {}",
        json!({"switch": "s", "seq": 1, "ops": [route("a b")]})
    ));
    let case: Case = lines.join("\n").parse().unwrap();
    let rule = Unmodelled { id: "".into(), matching: Match::ANY, hook: None, why: String::new() };
    let ruled =
        with_rule(&case, case.network.switch_id("e").unwrap(), Op::SetUnmodelled(rule.into()));
    assert_eq!(
        [case, ruled].map(|it| by_engine(&it)[0].outcome()),
        [Outcome::Safe, Outcome::Unknown]
    );
}
