//! Whatever an unmodelled rule really does, a step that passes with it has no unexpected finding, and
//! one that is unsafe has the findings that it is said to. And how much it leaves unknown is the same
//! in one shard as in several.

use hopcheck_compare::{Case, Features, Shards, Turn, Way, random_case};
use hopcheck_engine::{Engine, Settings};
use hopcheck_model::{Action, Change, Filter, Judgement, Kind, Match, Name, Op, Outcome, Scope};
use hopcheck_model::{Seq, Stage, SwitchId, Unmodelled};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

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
    case.turns.iter().map(|turn| engine.judge(&turn.step)).collect()
}

/// How many steps passed, and how many were unknown. The rule is really a filter of this stage.
fn try_seed(seed: u64, features: Features, stage: Stage) -> (usize, usize) {
    let mut case = random_case(seed, features);
    case.turns.retain(|turn| turn.way != Way::DryRun);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let routes = case.base.iter().flat_map(|line| &line.ops).filter_map(Op::route);
    let matching = routes.choose(rng).map_or(Match::ANY, |(vrf, dst)| Match::route(vrf, dst));
    let (switch, own) = case.network.switches().choose(rng).unwrap();
    let rule = Unmodelled { id: "".into(), matching, why: String::new() };
    let answers = by_engine(&with_rule(&case, switch, Op::SetUnmodelled(rule.into())));
    for _ in 0..REAL_RULES {
        let ports = Action::Ports(own.ports.keys().choose_multiple(rng, 2).into_iter().collect());
        let actions = [ports.clone(), ports, Action::Deliver, Action::Deny, Action::Discard];
        let action = actions.choose(rng).unwrap().clone();
        let action = match action {
            _ if stage == Stage::In => action,
            Action::Deliver => Action::Permit,
            _ => Action::Deny,
        };
        let (id, priority) = ("".into(), i64::MAX);
        let real = Filter { id, stage, priority, ports: None, matching, action };
        let real = with_rule(&case, switch, Op::SetFilter(real.into()));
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
    let counts = seeds(SEEDS).map(|seed| try_seed(seed, Features::default(), Stage::In));
    let (passed, unknown) = counts.reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    assert!(passed > unknown && unknown > 1000, "{passed} passed, {unknown} unknown");
}

#[test]
fn even_if_only_packets_that_leave_a_tunnel_come_to_it() {
    try_seed(14277, Features { only_rewrites: true, ..Features::default() }, Stage::In);
}

#[test]
fn and_if_it_acts_on_packets_as_a_rewrite_sends_them_out() {
    let features = Features { only_rewrites: true, ..Features::default() };
    let passed = seeds(SEEDS / 10).map(|seed| try_seed(seed, features, Stage::Out).0);
    assert!(passed.sum::<usize>() > 1000);
}

/// What one shard says of each turn and what several do, with two unmodelled rules.
fn whole_and_cut_up(seed: u64, features: Features) -> Vec<[Judgement; 2]> {
    let mut case = random_case(seed, features);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let ops = case.base.iter().flat_map(|line| &line.ops);
    let matches = ops.filter_map(|op| match op {
        Op::SetFilter(filter) => Some(filter.matching),
        _ => op.route().map(|(vrf, dst)| Match::route(vrf, dst)),
    });
    for (number, matching) in matches.choose_multiple(rng, 2).into_iter().enumerate() {
        let switch = case.network.switches().choose(rng).unwrap().0;
        let rule = Unmodelled { id: number.to_string().into(), matching, why: String::new() };
        case = with_rule(&case, switch, Op::SetUnmodelled(rule.into()));
    }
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
