//! A few seeds of each scenario. The `hopcheck-sim` program runs more.

use hopcheck_sim::{Drill, Outcome, Scenario, drill, in_parallel, run};

/// Returns the counts of all the runs together.
fn pass(scenario: Scenario, seeds: std::ops::Range<u64>) -> Outcome {
    let outcomes = in_parallel(seeds, |seed| run(scenario, seed, None).unwrap());
    outcomes.into_iter().fold(Outcome::default(), Outcome::merge)
}

fn assert_reached(outcome: &Outcome, names: &str) {
    for name in names.split_whitespace() {
        assert!(outcome.counts.get(name).is_some_and(|count| *count > 0), "no run had {name}");
    }
}

#[test]
fn the_log_keeps_its_entries_under_every_fault() {
    let outcome = pass(Scenario::Log, 0..16);
    assert_reached(&outcome, "acknowledged reads restores replacements");
    assert_reached(&outcome, "Kill Terminate PowerLoss PowerLossInAWrite PowerLossOfAll Pause");
    assert_reached(&outcome, "Isolate Deafen Mute CutOneLink ResetLinks BadWeather");
    assert_reached(&outcome, "SlowDisk FullDisk EmptyDisk OldDisk DamagedDisk");
}

#[test]
fn a_disk_that_is_damaged_between_its_first_vote_and_its_history_rejoins() {
    assert_reached(&pass(Scenario::Log, 208..209), "EmptyDisk DamagedDisk");
}

#[test]
fn a_restarted_node_neither_breaks_a_forgotten_promise_nor_waits_for_ever() {
    let outcome = pass(Scenario::Rejoining, 0..64);
    assert_reached(&outcome, "forgotten_entries forgotten_votes dead_holders full_holders");
}

#[test]
fn a_disk_that_is_short_of_room_holds_up_neither_the_log_nor_its_own_return() {
    assert_reached(&pass(Scenario::Room, 0..18), "synced_holders small_disks needed_copies");
}

#[test]
fn a_snapshot_replaces_a_damaged_file_that_it_would_have_linked() {
    assert_reached(&pass(Scenario::Damage, 0..24), "damaged_links");
}

#[test]
fn whoever_grants_a_pre_vote_takes_on_the_askers_term() {
    assert_reached(&pass(Scenario::PreVotes, 0..8), "unseen_campaigns");
}

#[test]
fn a_node_that_has_just_voted_does_not_campaign() {
    assert_reached(&pass(Scenario::Elections, 0..12), "elections");
}

#[test]
fn one_disk_or_link_that_hangs_is_noticed_and_stops_nothing() {
    let outcome = pass(Scenario::Stalls, 0..20);
    assert_reached(&outcome, "stalled_leaders stalled_followers full_starts dead_links");
}

#[test]
fn the_lead_is_handed_on_to_a_node_that_the_leader_cannot_reach() {
    assert_reached(&pass(Scenario::Heirs, 0..20), "distant_heirs");
}

#[test]
fn disks_that_are_slow_but_not_stalled_elect_a_leader() {
    let outcome = pass(Scenario::SlowDisks, 0..8);
    assert_reached(&outcome, "three_slow_disks five_slow_disks one_slow_disk two_slow_disks");
}

#[test]
fn messages_that_keep_coming_late_end_few_terms_and_slow_no_later_failover() {
    let outcome = pass(Scenario::Congestion, 0..6);
    assert_reached(&outcome, "kills_in_congestion pauses_after_congestion repeated_kills");
}

#[test]
fn a_node_can_be_taken_away_as_soon_as_it_is_shown_as_replaced() {
    assert_reached(&pass(Scenario::Members, 0..12), "hasty_removals");
}

#[test]
fn logs_of_different_histories_neither_mix_nor_erase_each_other() {
    let outcome = pass(Scenario::Histories, 0..48);
    assert_reached(&outcome, "second_foundings drills restores restores_in_any_order");
    assert_reached(&outcome, "restores_by_a_majority");
    assert_reached(&outcome, "named_restores recoveries drill_folders old_disks");
    assert!(outcome.recovery_ms > 0);
}

#[test]
fn no_crash_or_failed_sync_loses_an_entry_or_hides_damage() {
    let outcome = pass(Scenario::Disks, 0..16);
    assert_reached(&outcome, "failed_syncs failed_ledger_syncs interrupted_starts damaged_starts");
}

#[test]
fn a_restore_can_be_cut_short_anywhere_and_its_disk_outvotes_no_later_entry() {
    let outcome = pass(Scenario::Restores, 0..28);
    assert_reached(&outcome, "interrupted_restores interrupted_recoveries interrupted_set_asides");
    assert_reached(&outcome, "stale_chosen_disks old_chosen_copies unnoted_commits");
    assert_reached(&outcome, "smaller_restores");
}

#[test]
fn a_restored_disk_stands_for_peers_that_have_yet_to_copy_it_but_not_for_lost_ones() {
    let outcome = pass(Scenario::LostDisks, 0..18);
    assert_reached(&outcome, "lone_chosen_disks chosen_disks_of_five interrupted_first_copies");
}

#[test]
fn an_entry_that_a_run_on_older_copies_overwrites_is_set_aside() {
    assert_reached(&pass(Scenario::Rollbacks, 0..8), "truncated_commits commits_under_snapshots");
}

#[test]
fn the_cluster_keeps_its_promises() {
    assert_reached(
        &pass(Scenario::Cluster, 0..8),
        "safe unsafe repeats cuts audits gated turned_down",
    );
}

#[test]
fn what_is_owed_is_settled_whatever_fails_meanwhile() {
    assert_reached(&pass(Scenario::Debts, 0..8), "released owed owed_alarms gated retirements");
}

/// A refusal fails a run, as does a change that is never answered.
#[test]
fn a_cluster_with_no_room_to_hold_changes_records_them_all() {
    assert_reached(&pass(Scenario::Overload, 0..6), "safe unsafe crowds");
}

/// The limit is in simulated time, so the machine's speed doesn't matter.
fn assert_rides_out(outage: Drill, seeds: std::ops::Range<u64>, most_ms: u64) {
    let waits = in_parallel(seeds, |seed| drill(outage, seed).unwrap());
    assert!(waits.iter().all(|ms| *ms <= most_ms), "{outage:?}: waits of {waits:?} ms");
}

#[test]
fn five_log_nodes_ride_out_a_restart_and_a_power_cut_with_one_gone() {
    assert_rides_out(Drill::RestartWithOneGone, 0..2, 500);
    // It takes 2 s to give up a link whose other end has lost power.
    assert_rides_out(Drill::PowerCutWithOneGone, 0..2, 2500);
}

#[test]
fn a_leader_that_no_gateway_or_no_verifier_reaches_hands_over() {
    assert_rides_out(Drill::LeaderCutFromGateways, 0..3, 750);
    assert_rides_out(Drill::LeaderCutFromVerifiers, 0..3, 750);
}

#[test]
fn no_replica_waits_for_a_leader_that_is_cut_off() {
    assert_rides_out(Drill::LeaderCutOff, 0..8, 500);
}

#[test]
fn a_failover_between_sites_is_quick() {
    assert_rides_out(Drill::LeaderLostAcrossSites, 0..3, 750);
}

#[cfg(tokio_unstable)]
#[test]
fn a_seed_replays_its_run() {
    let [first, again, other] = [1, 1, 2].map(|seed| run(Scenario::Log, seed, None).unwrap());
    assert_eq!(first, again);
    assert_ne!(first.fingerprint, other.fingerprint);
}
