//! The engine at its settings in service, against the from-scratch checker on hundreds of switches.

use hopcheck_compare::{Features, compare_seeds};

#[test]
fn networks_of_hundreds_of_switches_get_the_same_answers() {
    let large = Features { large: true, ..Features::default() };
    // The checker takes up to a minute over some seeds, and seconds over these.
    let tally = compare_seeds(4..11, large).unwrap_or_else(|failure| panic!("{failure}"));
    for name in [
        "verdicts: safe",
        "new: loop",
        "new: black_hole",
        "new: inconsistent",
        "audits: with faults",
        "engine: exact_classes",
    ] {
        assert!(tally.get(name) > 10, "{name}\n{tally}");
    }
}
