//! Rewinds skip steps that the engine's shortcuts call idle, so those must really be.

use hopcheck_compare::{Features, random_case};
use hopcheck_engine::{Engine, Settings};
use hopcheck_model::{KeyRange, Step};
use rayon::prelude::*;

fn idle_steps(seed: u64) -> usize {
    let features = Features { no_intents: true, no_edits: true, ..Features::default() };
    let case = random_case(seed, features);
    let settings = if seed.is_multiple_of(2) { Settings::tiny() } else { Settings::default() };
    let [mut quick, mut exact] = [(); 2].map(|()| {
        let mut engine =
            Engine::with_settings(case.network.clone(), KeyRange::ALL.into(), settings);
        case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        engine
    });
    let steps = case.turns.into_iter().flat_map(|turn| turn.step.changes).map(Step::from);
    let is_idle = |step: &Step| {
        let stirs = quick.stirs();
        let is_idle = quick.judge(step).is_safe() && quick.stirs() == stirs;
        assert!(
            exact.apply_and_is_idle(step, usize::MAX) || !is_idle,
            "seed {seed}: {:?}",
            step.changes[0].ops
        );
        is_idle
    };
    steps.filter(is_idle).count()
}

#[test]
fn a_step_that_stirs_nothing_leaves_every_outcome_as_it_is() {
    assert!(crate::random::seeds(1000).into_par_iter().map(idle_steps).sum::<usize>() > 1000);
}

#[test]
fn even_behind_a_port_that_the_switch_lacks() {
    assert!(idle_steps(61_008_178) > 0);
}
