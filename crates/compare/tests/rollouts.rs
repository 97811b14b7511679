//! The proof and the core, on networks that nearly work.

use hopcheck_compare::{Features, Tally, Waves, compare_seeds, compare_wave};
use rayon::prelude::*;

fn rollouts() -> Features {
    Features { rollouts: true, no_intents: true, ..Features::default() }
}

#[test]
fn jobs_that_are_rolled_out_get_the_checkers_verdicts() {
    let features = Features { verdicts_only: true, ..rollouts() };
    let tally = compare_seeds(0..600, features).unwrap_or_else(|failure| panic!("{failure}"));
    for name in ["verdicts: expected", "new: loop", "new: black_hole", "new: inconsistent"] {
        assert!(tally.get(name) > 500, "{name}\n{tally}");
    }
}

#[test]
fn rewrites_into_and_out_of_filters_get_the_checkers_verdicts() {
    let features = Features { dense: true, verdicts_only: true, ..Features::default() };
    let tally = compare_seeds(0..300, features).unwrap_or_else(|failure| panic!("{failure}"));
    for kind in ["loop", "black_hole", "inconsistent"] {
        assert!(tally.get(&format!("new after a rewrite: {kind}")) > 50, "{kind}\n{tally}");
    }
}

#[test]
fn long_histories_get_the_checkers_verdicts_and_audits() {
    let features = Features { longer: Some(4), no_rewrites: true, ..rollouts() };
    let tally = compare_seeds(0..16, features).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(tally.get("audits: with faults") > 20, "{tally}");
}

#[test]
fn the_proof_clears_only_what_the_core_would_and_keeps_its_size() {
    let waves = Waves { scale: 0.0, shape: None, changes: 60 };
    let tallies = (0..16).into_par_iter().map(|seed| {
        compare_wave(seed, waves).unwrap_or_else(|problem| panic!("seed {seed}: {problem}"))
    });
    let tally = tallies.reduce(Tally::default, Tally::merge);
    assert!(tally.get("cleared by the proof") > 500, "{tally}");
    assert!(tally.get("verdicts: unsafe") > 100, "{tally}");
}
