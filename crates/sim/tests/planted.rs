//! The simulation finds bugs that are planted in it.
//!
//! These start processes, so they stand apart from `seeds`: until it has begun, a child shares the
//! lock on each simulated node's folder, which would keep that node from restarting.

use std::process::Command;

use clap::ValueEnum;
use hopcheck_sim::{Bug, Scenario};

/// Each bug shows in a tenth of the seeds or more, so this doesn't depend on which those are.
/// It must show as a wrong answer or a loss, except where checksums rightly turn it into a halt.
/// Each run is a process, since a bug can trip an assertion of Raft's, which aborts it.
fn assert_found(scenario: Scenario, bug: Bug) {
    let counts = |why: &String| bug == Bug::UnsyncedSnapshot || !why.contains("didn't come back");
    let names = [scenario.to_possible_value().unwrap(), bug.to_possible_value().unwrap()];
    let failure = |seed: u64| {
        let mut sim = Command::new(env!("CARGO_BIN_EXE_hopcheck-sim"));
        sim.args([names[0].get_name(), "--bug", names[1].get_name(), &format!("--seed={seed}")]);
        let said = String::from_utf8(sim.output().unwrap().stdout).unwrap();
        Some(said).filter(|said| said.starts_with("seed ") && !said.contains("a node panicked"))
    };
    let found = (0..200).find_map(|seed| failure(seed).filter(counts));
    println!("{bug:?}: {}", found.expect("no run found the planted bug"));
}

#[test]
fn planted_bugs_in_the_log_are_found() {
    for bug in [
        Bug::AcknowledgeBeforeSync,
        Bug::UnsyncedSnapshot,
        Bug::SnapshotCapturedLate,
        Bug::ReadWithoutQuorum,
    ] {
        assert_found(Scenario::Log, bug);
    }
    assert_found(Scenario::Rejoining, Bug::TrustOwnDisk);
}

#[test]
fn a_planted_bug_that_gives_wrong_verdicts_is_found() {
    assert_found(Scenario::Cluster, Bug::RuleLostInLoad);
}
