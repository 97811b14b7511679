//! Small cases that the engine once got wrong, or gets wrong without one of its guards. Each file opens by
//! saying what it shows.

use hopcheck_compare::{
    Case, Features, compare, compare_on_a_low_budget, compare_variations, random_case,
};
use std::path::Path;

#[test]
fn cases_that_once_failed_get_the_same_answers() {
    let folder = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases"));
    let failures = folder.unwrap().filter_map(|entry| {
        let path = entry.unwrap().path();
        let case: Case = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        assert!(!case.turns.is_empty(), "{}", path.display());
        compare(&case).err().map(|mismatch| format!("{}: {mismatch}\n", path.display()))
    });
    let failures: String = failures.collect();
    assert!(failures.is_empty(), "{failures}");
}

#[test]
fn so_do_variations_of_them() {
    let cases = Case::read_all(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases")).unwrap();
    let features = Features { verdicts_only: true, ..Features::default() };
    let tally = compare_variations(0..1500, features, &cases).unwrap_or_else(|it| panic!("{it}"));
    for name in ["verdicts: safe", "new: loop", "new: black_hole", "new: inconsistent"] {
        assert!(tally.get(name) > 500, "{name}\n{tally}");
    }
}

#[test]
fn and_so_they_do_when_each_verdict_turns_on_one_class() {
    let cases = Case::read_all(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases")).unwrap();
    let features = Features { verdicts_only: true, focus: true, ..Features::default() };
    let tally = compare_variations(0..500, features, &cases).unwrap_or_else(|it| panic!("{it}"));
    for name in ["verdicts: expected", "verdicts: unsafe"] {
        assert!(tally.get(name) > 500, "{name}\n{tally}");
    }
}

#[test]
fn on_a_low_budget_their_answers_are_the_same_or_too_complex() {
    let cases = Case::read_all(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases")).unwrap();
    for case in cases.iter().filter(|it| it.network.switch_slots() <= 32) {
        for seed in 0..11 {
            compare_on_a_low_budget(case, seed).unwrap_or_else(|it| panic!("{case}{seed}: {it}"));
        }
    }
}

#[test]
fn a_case_is_read_back_as_it_was_printed() {
    for seed in 0..20 {
        let text = random_case(
            seed,
            Features { rollouts: true, no_edits: true, no_rewrites: true, ..Features::default() },
        );
        let text = text.to_string();
        assert_eq!(text.parse::<Case>().unwrap().to_string(), text);
    }
}
