//! A rewind leaves the charts and digests of other addresses alone, which must alter no verdict.

use hopcheck_compare::{Features, random_case};
use hopcheck_engine::{Engine, Settings};
use hopcheck_model::{Footprint, KeyRange, Kind, Scope, Step};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// Holds an engine that goes on detours against the exact core alone. Returns how many steps were
/// unsafe on a detour, and how many after one.
fn compare(seed: u64) -> [usize; 2] {
    let (no_intents, no_rewrites, no_edits, tiers) = (true, true, true, !seed.is_multiple_of(3));
    let features = Features { no_intents, no_rewrites, no_edits, tiers, ..Features::default() };
    let (case, mut rng) = (random_case(seed, features), ChaCha8Rng::seed_from_u64(seed));
    let exact = Settings { shortcuts: false, ..Settings::default() };
    let mut engines = [Settings::tiny(), exact].map(|settings| {
        let mut engine =
            Engine::with_settings(case.network.clone(), KeyRange::ALL.into(), settings);
        case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        engine
    });
    let routes = case.base.iter().flat_map(|line| &line.ops).filter_map(|op| op.route());
    let routes: Vec<_> = routes.collect();
    let (mut done, mut counts) = (Vec::new(), [0, 0]);
    let is_unsafe = |engines: &mut [Engine; 2], step: &Step, scope: &Scope| {
        let [quick, exact] = engines.each_mut().map(|it| it.judge_within(step, scope, &[]).kinds());
        assert_eq!(quick, exact, "seed {seed}: {:?}", step.changes[0].ops);
        usize::from(!exact.is_empty())
    };
    for step in case.turns.into_iter().flat_map(|turn| turn.step.changes).map(Step::from) {
        let undo = engines[0].inverse(&step);
        counts[1] += is_unsafe(&mut engines, &step, &Scope::everything());
        done.push((step, undo));
        let recent = &done[done.len().saturating_sub(rng.random_range(0..8))..];
        let written = recent.iter().take(1).flat_map(|(step, _)| match step.footprint() {
            Footprint::Routes(routes) => routes.to_vec(),
            Footprint::Everything => Vec::new(),
        });
        let prefixes = written.chain(routes.choose(&mut rng).copied());
        let scope: Scope = prefixes.map(|(vrf, dst)| KeyRange::of(vrf, dst)).collect();
        let part: Scope = scope.ranges().iter().take(1).copied().collect();
        let take_back = |engines: &mut [Engine; 2], steps: &[(Step, Step)]| {
            for (_, undo) in steps.iter().rev() {
                engines.iter_mut().for_each(|engine| engine.apply(undo));
            }
        };
        let outer = engines[0].begin_detour(&scope);
        take_back(&mut engines, recent);
        for (index, (step, _)) in recent.iter().enumerate() {
            counts[0] += is_unsafe(&mut engines, step, &scope);
            let (inner, near) = (engines[0].begin_detour(&part), &recent[index / 2..=index]);
            take_back(&mut engines, near);
            near.iter().for_each(|(step, _)| _ = is_unsafe(&mut engines, step, &part));
            engines[0].end_detour(inner);
        }
        engines[0].end_detour(outer);
    }
    counts
}

#[test]
fn verdicts_on_a_detour_and_after_it_are_those_of_the_exact_core() {
    let counts: Vec<_> = crate::random::seeds(300).into_par_iter().map(compare).collect();
    assert!((0..2).all(|index| counts.iter().map(|it| it[index]).sum::<usize>() > 100));
}

#[test]
fn a_kind_that_has_been_told_hides_no_other() {
    let beside_a_told_one = |seed: u64| {
        let features =
            Features { no_edits: true, tiers: !seed.is_multiple_of(3), ..Features::default() };
        let (case, scope) = (random_case(seed, features), Scope::everything());
        let mut engines = [(); 2].map(|()| {
            let mut engine =
                Engine::with_settings(case.network.clone(), scope.clone(), Settings::tiny());
            case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
            engine.finish_load();
            engine
        });
        let mut count = 0;
        for (index, turn) in case.turns.iter().enumerate() {
            let told = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent][index % 3];
            let all = engines[0].judge(&turn.step).kinds();
            let news = engines[1].judge_within(&turn.step, &scope, &[told]).kinds();
            let others: Vec<Kind> = all.iter().copied().filter(|&kind| kind != told).collect();
            assert_eq!(news, others, "seed {seed}, step {index}");
            count += usize::from(!others.is_empty() && others != all);
        }
        count
    };
    assert!(crate::random::seeds(200).into_par_iter().map(beside_a_told_one).sum::<usize>() > 0);
}
