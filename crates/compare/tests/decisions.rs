//! The method that an operator is shown for a step fits the step and its verdict.

use hopcheck_compare::{Features, Way, random_case};
use hopcheck_engine::{Engine, Method, Settings};
use hopcheck_model::Scope;

/// The methods that some step of the random cases had.
fn methods(features: Features, settings: Settings) -> Vec<Method> {
    let mut seen = Vec::new();
    for seed in 0..60 {
        let case = random_case(seed, Features { no_edits: true, ..features });
        let mut engine = Engine::with_settings(case.network.clone(), Scope::everything(), settings);
        case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        case.intents_step().inspect(|step| engine.apply(step));
        for turn in case.turns.iter().filter(|turn| turn.way != Way::DryRun) {
            let before = engine.odometer();
            let judgement = engine.judge(&turn.step);
            let decision = engine.decision(before, &judgement);
            let is_cleared = decision.method == Method::Proof;
            let has_fault = judgement.violations.iter().any(|it| it.intent.is_none());
            assert!(!(is_cleared && has_fault), "seed {seed}: {decision:?}, {:?}", turn.step);
            assert_eq!(decision.method == Method::TooComplex, judgement.doubt.is_some());
            seen.push(decision.method);
        }
    }
    Method::ALL.into_iter().filter(|method| seen.contains(method)).collect()
}

#[test]
fn each_method_is_named_where_it_is_needed_and_nowhere_else() {
    let plain = Features { no_intents: true, no_rewrites: true, ..Features::default() };
    let usual = [Method::Proof, Method::Exact];
    let rare = |features, settings| {
        let all = methods(features, settings);
        assert_eq!(all[..2], usual);
        all[2..].to_vec()
    };
    let default = Settings::default();
    assert_eq!(rare(plain, default), []);
    assert_eq!(rare(Features { no_intents: false, ..plain }, default), [Method::Intents]);
    assert_eq!(rare(Features { no_rewrites: false, ..plain }, default), []);

    let unaided = Settings { shortcuts: false, ..default };
    assert_eq!(methods(plain, unaided), [Method::Proof, Method::Exact]);
    assert!(methods(plain, Settings { step_work: 5, ..unaided }).contains(&Method::TooComplex));
}
