//! The engine against the checker, where some routed prefixes are declared local.

use hopcheck_compare::{Features, compare, random_case};
use rayon::prelude::*;

#[test]
fn local_prefixes_excuse_the_same_losses_in_both_audits() {
    (0..150).into_par_iter().for_each(|seed| {
        let case = random_case(
            seed,
            Features { tiers: seed % 2 == 0, local: true, ..Features::default() },
        );
        compare(&case).unwrap_or_else(|mismatch| panic!("seed {seed}: {mismatch}"));
    });
}
