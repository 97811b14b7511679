//! Whatever an unmodelled rule really does, a step that passes with it has no unexpected finding.
//! And how much it leaves unknown is the same in one shard as in several.

use hopcheck_compare::{Case, Features, Shards, Turn, Way, random_case};
use hopcheck_engine::{Engine, Settings};
use hopcheck_model::{Action, Change, Filter, Judgement, Match, Op, Outcome, Scope, Seq, Stage};
use hopcheck_model::{SwitchId, Unmodelled};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const SEEDS: u64 = 1500;
const REAL_RULES: usize = 3;

fn passes(judgement: &Judgement) -> bool {
    judgement.is_safe() || judgement.is_expected()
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

/// How many steps passed, and how many were unknown.
fn try_seed(seed: u64, features: Features) -> (usize, usize) {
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
        let (id, stage, priority) = ("".into(), Stage::In, i64::MAX);
        let real = Filter { id, stage, priority, ports: None, matching, action };
        let real = with_rule(&case, switch, Op::SetFilter(real.into()));
        let mut oracle = real.oracle();
        for (number, (turn, answer)) in real.turns.iter().zip(&answers).enumerate() {
            if passes(answer) {
                assert!(passes(&oracle.judge(&turn.step)), "{real}\nseed {seed}, turn {number}");
            } else {
                oracle.apply(&turn.step);
            }
        }
    }
    let unknown = answers.iter().filter(|it| it.outcome() == Outcome::Unknown).count();
    (answers.into_iter().filter(passes).count(), unknown)
}

#[test]
fn a_step_that_passes_does_so_whatever_the_rule_is() {
    let counts = (0..SEEDS).into_par_iter().map(|seed| try_seed(seed, Features::default()));
    let (passed, unknown) = counts.reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    assert!(passed > unknown && unknown > 1000, "{passed} passed, {unknown} unknown");
}

#[test]
fn even_if_only_packets_that_leave_a_tunnel_come_to_it() {
    try_seed(14277, Features { only_rewrites: true, ..Features::default() });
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

#[test]
fn without_rewrites_or_intents_the_result_does_not_depend_on_shards() {
    let features = Features { no_rewrites: true, no_intents: true, ..Features::default() };
    let unknown = (0..SEEDS).into_par_iter().map(|seed| {
        let answers = whole_and_cut_up(seed, features);
        for (number, both) in answers.iter().enumerate() {
            let [one, several] = both.each_ref().map(|it| (it.outcome(), it.kinds(), passes(it)));
            assert_eq!(one, several, "seed {seed}, turn {number}");
        }
        answers.iter().filter(|[one, _]| one.outcome() == Outcome::Unknown).count()
    });
    assert!(unknown.sum::<usize>() > 1000);
}
