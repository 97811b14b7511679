//! Rewinds skip steps that the engine's shortcuts call idle, so those must really be.

use hopcheck_compare::{Features, random_case};
use hopcheck_engine::{Ask, Decided, Engine, Settings};
use hopcheck_model::{KeyRange, Scope, Step};
use rayon::prelude::*;

/// How many are idle, and how many more are outside a few prefixes.
fn idle_steps(seed: u64) -> [usize; 2] {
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
    let mut counts = [0; 2];
    for step in steps {
        let Decided { judgement, is_idle, stirred, .. } =
            quick.begin(&step, Ask::default()).finish();
        let stirred = if is_idle { Some(Vec::new()) } else { stirred };
        let Some(stirred) = stirred.filter(|_| judgement.is_safe()) else {
            exact.apply(&step);
            continue;
        };
        let ranges =
            Scope::from_iter(stirred.iter().map(|&(vrf, prefix)| KeyRange::of(vrf, prefix)));
        let cuts = ranges.ranges().iter().flat_map(|it| [Some(it.first), it.last.next()]).flatten();
        let rest =
            KeyRange::cut_at(cuts).into_iter().filter(|it| !ranges.holds(it.first)).collect();
        let is_right = exact.apply_and_is_idle_within(&step, Some(&rest), usize::MAX);
        assert!(is_right, "seed {seed}: {:?} outside {stirred:?}", step.changes[0].ops);
        counts[usize::from(!is_idle)] += 1;
    }
    counts
}

#[test]
fn a_step_leaves_every_outcome_as_it_is_where_it_stirs_nothing() {
    let counts: Vec<_> = crate::random::seeds(1000).into_par_iter().map(idle_steps).collect();
    let [idle, partly] = [0, 1].map(|it| counts.iter().map(|own| own[it]).sum::<usize>());
    println!("{idle} are idle, and {partly} partly");
    assert!(idle > 1000 && partly > 100);
}

#[test]
fn even_behind_a_port_that_the_switch_lacks() {
    assert!(idle_steps(61_008_178)[0] > 0);
}
