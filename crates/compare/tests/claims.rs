//! What verdicts rest on, checked finding by finding.

use hopcheck_compare::{
    Case, Features, Scenes, compare_seeds, compare_sequences, compare_thoroughly,
};
use rayon::prelude::*;
use std::path::Path;

fn cases_in(folder: &str) -> Vec<Case> {
    Case::read_all(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(folder)).unwrap()
}

fn thorough() -> Features {
    Features { thorough: true, verdicts_only: true, ..Features::default() }
}

#[test]
fn every_pair_of_a_scenes_operations_has_each_finding_found() {
    let scenes = Scenes(cases_in("scenes"));
    let tally = compare_sequences(0..scenes.count(2), thorough(), &scenes);
    let tally = tally.unwrap_or_else(|it| panic!("{it}"));
    for name in ["verdicts: safe", "new: loop", "new: black_hole", "findings sought one by one"] {
        assert!(tally.get(name) > 100, "{name}\n{tally}");
    }
}

#[test]
fn so_has_every_kept_case() {
    cases_in("cases").par_iter().filter(|it| it.network.switch_slots() <= 32).for_each(|case| {
        compare_thoroughly(case, None).unwrap_or_else(|it| panic!("{case}{it}"));
    });
}

#[test]
fn and_so_have_random_chains_of_rewrites() {
    let tally = compare_seeds(0..200, Features { chains: true, ..thorough() });
    let tally = tally.unwrap_or_else(|it| panic!("{it}"));
    for kind in ["loop", "black_hole", "inconsistent"] {
        assert!(tally.get(&format!("new after a rewrite: {kind}")) > 5, "{kind}\n{tally}");
    }
}

#[test]
fn no_two_sequences_are_the_same() {
    let scenes = Scenes(cases_in("scenes"));
    let all = (0..scenes.count(2)).map(|it| Case { low_thresholds: 0, ..scenes.sequence(it) });
    let mut texts = Vec::from_iter(all.filter(|it| it.turns.len() == 2).map(|it| it.to_string()));
    let count = texts.len();
    texts.sort();
    texts.dedup();
    assert_eq!(texts.len(), count);
    // An edit can't follow itself, and no change can follow its switch's removal.
    let pairs: usize = scenes.0.iter().map(|it| it.turns.len().pow(2)).sum();
    assert!(count > pairs - 20, "{count} of {pairs}");
}
