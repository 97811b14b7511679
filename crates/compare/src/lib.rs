//! Compares the engine with the from-scratch checker.
//!
//! A seed makes a [`Case`]: a network, a base and some steps. [`compare`] runs it through the
//! checker and through the engine in several set-ups, and [`shrink`] cuts a failing case down.

mod audits;
mod case;
mod claims;
mod deferring;
mod named;
mod random;
mod run;
mod sequences;
mod shards;
mod shrink;
mod tally;
mod text;
mod thresholds;
mod waves;

pub use case::{Case, Turn, Way, shared_folder};
pub use random::{Features, focus, random_case, variation};
pub use run::{
    Mismatch, compare, compare_at_low_limits, compare_on_a_low_budget, compare_thoroughly,
    compare_verdicts, low_budget,
};
pub use sequences::Scenes;
pub use shards::Shards;
pub use shrink::shrink;
pub use tally::Tally;
pub use waves::{Waves, compare_wave};

use rayon::prelude::*;
use std::ops::Range;

/// A case with more switches than this would take most of the time, so it isn't varied.
const MOST_VARIED: usize = 32;

/// The first seed that fails, with its case shrunk.
pub struct Failure {
    pub seed: u64,
    pub case: Case,
    pub mismatch: Mismatch,
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}seed {}: {}", self.case, self.seed, self.mismatch)
    }
}

/// Compares the cases of these seeds, on all cores. A mismatch is printed at once, and then shrunk.
pub fn compare_seeds(seeds: Range<u64>, features: Features) -> Result<Tally, Box<Failure>> {
    compare_cases(seeds, features, |seed| random_case(seed, features))
}

/// Likewise for variations of some cases, which take turns.
pub fn compare_variations(
    seeds: Range<u64>,
    features: Features,
    cases: &[Case],
) -> Result<Tally, Box<Failure>> {
    let small = Vec::from_iter(cases.iter().filter(|it| it.network.switch_slots() <= MOST_VARIED));
    compare_cases(seeds, features, |seed| variation(small[seed as usize % small.len()], seed))
}

/// Likewise for the sequences of some scenes that have these numbers.
pub fn compare_sequences(
    numbers: Range<u64>,
    features: Features,
    scenes: &Scenes,
) -> Result<Tally, Box<Failure>> {
    compare_cases(numbers, features, |number| scenes.sequence(number))
}

fn compare_cases(
    seeds: Range<u64>,
    features: Features,
    make: impl Fn(u64) -> Case + Sync,
) -> Result<Tally, Box<Failure>> {
    let compare = |case: &Case, seed| match features.verdicts_only {
        lots if features.thorough => compare_thoroughly(case, lots.then_some(seed)),
        true => compare_verdicts(case, seed),
        false if features.low_limits => compare_at_low_limits(case, seed),
        false if features.low_budget => compare_on_a_low_budget(case, seed),
        false => compare(case),
    };
    let outcomes = seeds.into_par_iter().map(|seed| {
        let mut case = make(seed);
        if features.nested {
            random::add_nested_routes(&mut case, seed);
        }
        if features.focus {
            focus(&mut case, seed);
        }
        compare(&case, seed).map_err(|mismatch| Box::new(Failure { seed, case, mismatch }))
    });
    outcomes.try_reduce(Tally::default, |a, b| Ok(a.merge(b))).map_err(|failure| {
        let Failure { seed, mut case, mismatch } = *failure;
        case.turns.truncate(mismatch.turn + 1);
        eprintln!("seed {seed}: {mismatch}\nshrinking its case, which can take minutes");
        let case = shrink(case, |case| compare(case, seed).is_err());
        let mismatch =
            compare(&case, seed).expect_err("the engine and the checker are deterministic");
        Box::new(Failure { seed, case, mismatch })
    })
}
