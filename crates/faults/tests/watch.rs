//! A watch's faults against an audit after every step, on random networks of each sort.

use hopcheck_compare::{Case, Features, Way, random_case};
use hopcheck_engine::{Engine, Settings, Watch};
use hopcheck_model::{Fault, Scope, Step, Targets};
use rayon::prelude::*;

fn causes(faults: impl IntoIterator<Item = Fault>) -> Vec<String> {
    Fault::merge(faults).into_iter().map(|fault| fault.cause).collect()
}

fn load(case: &Case, settings: Settings) -> Engine {
    let mut engine = Engine::with_settings(case.network.clone(), Scope::everything(), settings);
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    case.intents_step().inspect(|step| engine.apply(step));
    engine
}

/// Returns how often the watch took each of its ways. A dry run is followed by its inverse.
fn check(seed: u64, features: Features) -> [u64; 3] {
    let case = random_case(seed, features);
    let settings = if seed.is_multiple_of(4) { Settings::default() } else { Settings::tiny() };
    let (mut plain, mut watch) =
        (load(&case, Settings::default()), Watch::new(load(&case, settings)));
    let mut targets = Targets::default();
    case.base.iter().for_each(|line| _ = targets.note(&line.ops));
    assert_eq!(causes(watch.count().faults), causes(plain.audit().faults), "seed {seed}");
    for (number, turn) in case.turns.iter().enumerate() {
        let inverse = (turn.way == Way::DryRun).then(|| plain.inverse(&turn.step));
        for step in [turn.step.clone()].into_iter().chain(inverse) {
            let step = Step { entangled: targets.note_step(&step), ..step };
            let before = causes(watch.faults());
            plain.apply(&step);
            let (has_news, audit) = (watch.follow(&step), plain.audit());
            if !audit.too_complex.is_empty() || !watch.too_complex().is_empty() {
                return [0; 3];
            }
            let (followed, audited) = (causes(watch.faults()), causes(audit.faults));
            assert_eq!(followed, audited, "seed {seed}, turn {number}: {step:?}");
            assert!(has_news || followed == before, "seed {seed}, turn {number}");
        }
    }
    [watch.ways.cleared_by_charts, watch.ways.from_few_switches, watch.ways.found_elsewhere]
}

fn check_many(features: Features) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first: u64 = number("HOPCHECK_FROM", 0);
    let seeds = (first..first + number("HOPCHECK_SEEDS", 100)).into_par_iter();
    let sum = |a: [u64; 3], b: [u64; 3]| std::array::from_fn(|way| a[way] + b[way]);
    let ways = seeds.map(|seed| check(seed, features)).reduce(|| [0; 3], sum);
    assert!(ways.iter().all(|&count| count > 0), "{ways:?}");
}

#[test]
fn on_any_network() {
    check_many(Features::default());
}

#[test]
fn on_fabrics_that_nearly_work() {
    check_many(Features { tiers: true, ..Features::default() });
}

#[test]
fn on_sound_networks_that_drift() {
    check_many(Features { probing: true, ..Features::default() });
}

#[test]
fn while_an_address_is_handed_over() {
    check_many(Features { handovers: true, ..Features::default() });
}
