//! The proof and the core, on random networks and on those that nearly work.

use hopcheck_compare::{Features, compare_seeds};
use std::ops::Range;

fn agrees(seeds: Range<u64>, features: Features, fewest: u64) {
    let features = Features { successor: true, no_intents: true, ..features };
    let tally = compare_seeds(seeds, features).unwrap_or_else(|failure| panic!("{failure}"));
    for name in ["new: loop", "new: black_hole", "new: inconsistent"] {
        assert!(tally.get(name) > fewest, "{name}\n{tally}");
    }
}

#[test]
fn jobs_that_are_rolled_out_get_the_checkers_verdicts() {
    agrees(0..600, Features { rollouts: true, ..Features::default() }, 500);
}

#[test]
fn random_changes_get_the_checkers_verdicts() {
    agrees(0..600, Features { no_rewrites: true, ..Features::default() }, 100);
}
